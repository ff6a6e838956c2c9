//! The end of a run, for a library that may repeat a whole pipeline after a retryable error.
//!
//! No run of such a library may have both an applied write and a retryable error. A client of one slot has one endless run, but must
//! get `MOVED` when the server cannot forward, and must be served when a server that has redirected it becomes the primary.
//!
//! So the server holds the requests of that run. A client that waits for their replies then falls silent, which ends the run: the held
//! requests are treated like its earlier ones, and the next request starts a new run. If the client keeps sending, its requests get
//! `TIMEDOUT`, which it does not repeat. Either way, the applied write and the error are [`crate::ServerSettings::pipeline_silence`] apart.

use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_types::driver::Host;

use super::pipelines::PipelinePosition;
use crate::Server;
use crate::executor::request::RequestHeader;
use crate::executor::waiting::Wait;

impl Server {
    /// Waits for a silence behind the request at `position`, and continues with whether there was one.
    #[cold]
    pub(super) fn await_silence(
        &mut self,
        host: &mut dyn Host,
        &RequestHeader { origin, partition, received_at, .. }: &RequestHeader,
        position: PipelinePosition,
    ) -> ControlFlow<Option<Wait>, bool> {
        let is_draining = self.is_draining();
        let Some(connection) = self.clients.modify_connection(origin.connection) else {
            return Continue(true);
        };
        if connection.pipelines.precedes_silence(position) {
            return Continue(true);
        }
        let has_input = connection.has_backlog
            || !connection.input.is_empty()
            || host.has_unread_input(origin.connection);
        let silence = self.settings.pipeline_silence;
        if !has_input && self.now - connection.description.last_read_at >= silence {
            host.count_event("server_run_ended_by_silence");
            connection.pipelines.record_silence();
            return Continue(true);
        }
        // A backlog hides every silence, so each window of parked requests would delay the exit by another timeout.
        let is_futile = is_draining && connection.has_backlog && connection.pipelines.has_silence_timeout;
        // Other tasks that share the connection may still send a request each.
        if self.now - received_at < silence * 7 / 5 && !is_futile {
            return Break(Some(self.forwarding.begin_wait(partition)));
        }
        connection.pipelines.has_silence_timeout = true;
        Continue(false)
    }

    /// Continues once the run of the request at `position` has ended. Otherwise returns the reason to wait, or `None` after an error.
    #[cold]
    pub(super) fn await_run_end(
        &mut self,
        host: &mut dyn Host,
        header @ &RequestHeader { origin, partition, .. }: &RequestHeader,
        position: PipelinePosition,
    ) -> ControlFlow<Option<Wait>> {
        let Some(pipelines) = self.get_pipelines(origin) else { return Continue(()) };
        if !pipelines.is_run_refused(position) {
            if pipelines.has_run_ended(position) || self.await_silence(host, header, position)? {
                return Continue(());
            }
            let connection = self.clients.modify_connection(origin.connection).expect("it has pipelines");
            connection.pipelines.refuse_run(self.now);
        }
        self.record_rejection(origin, false);
        self.send_refusal(host, origin, partition, "changed its primary during a pipeline", false);
        Break(None)
    }
}
