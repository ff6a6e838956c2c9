//! The end of a run, for a library that repeats a whole pipeline after a retryable error.
//!
//! No run of such a library may have both an applied write and a retryable error. A client of one slot has one endless run, but must
//! get `MOVED` when the server cannot forward, and must be served when a server that has redirected it becomes the primary.
//!
//! So the server holds the requests of that run. A client that waits for their replies then falls silent, which ends the run: the held
//! requests are treated like its earlier ones, and the next request starts a new run. If the client keeps sending, its requests get
//! `TIMEDOUT`, which it does not repeat. Either way, the applied write and the error are [`MIN_SILENCE_DURATION`] apart.

use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_types::Duration;
use rushkv_types::driver::Host;

use super::pipelines::PipelinePosition;
use crate::Server;
use crate::executor::request::RequestHeader;
use crate::executor::waiting::Wait;

/// The time without input that ends a run. It exceeds TCP's retransmission timeout of 200 ms, and fits into a stop.
const MIN_SILENCE_DURATION: Duration = Duration::from_millis(250);
/// The longest wait for that silence. Other tasks that share the connection may still send a request each.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(350);

impl Server {
    /// Continues once the run of the request at `position` has ended. Otherwise returns the reason to wait, or `None` after an error.
    #[cold]
    pub(super) fn await_run_end(
        &mut self,
        host: &mut dyn Host,
        &RequestHeader { origin, partition, received_at, .. }: &RequestHeader,
        position: PipelinePosition,
    ) -> ControlFlow<Option<Wait>> {
        // Requests that time out one by one would neither end the run nor refuse it, and so would wait without end.
        let may_hold = self.settings.reply_timeout > MAX_HOLD_DURATION;
        let Some(connection) = self.clients.modify_connection(origin.connection) else { return Continue(()) };
        let has_input = connection.has_backlog
            || !connection.input.is_empty()
            || host.has_unread_input(origin.connection);
        let pipelines = &mut connection.pipelines;
        if !pipelines.is_run_refused(position) {
            if pipelines.has_run_ended(position) {
                return Continue(());
            }
            if !has_input && self.now - connection.description.last_read_at >= MIN_SILENCE_DURATION {
                host.count_event("server_run_ended_by_silence");
                pipelines.end_run();
                return Continue(());
            }
            if may_hold && self.now - received_at < MAX_HOLD_DURATION {
                return Break(Some(self.forwarding.begin_wait(partition)));
            }
            pipelines.refuse_run(self.now);
        }
        self.record_rejection(origin, false);
        self.send_refusal(host, origin, partition, "changed its primary during a pipeline", false);
        Break(None)
    }
}
