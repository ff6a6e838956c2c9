//! The choice among forwarding, `MOVED` and an error. See [`super::pipelines`] for runs and bursts.
//!
//! Libraries reload their slot map only after `MOVED`, so some request must get it.
//!
//! - **Duplicates.** It gets `MOVED` only if no earlier write of its run has been executed or forwarded. The later requests of its
//!   slot then get `MOVED` too. So no pipeline that a library repeats as a whole has been applied in part.
//! - **Order.** A library can send new requests to the primary before it repeats all redirected ones. So a connection with
//!   overlapping requests is observed first, and gets `MOVED` only for a slot whose requests have not overlapped.
//!
//! A request that cannot be forwarded gets `MOVED`, or `TIMEDOUT` if it may share a pipeline with an applied write.

use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_resp::native::ReadMode;
use rushkv_session::RetryStyle;
use rushkv_types::driver::Host;
use rushkv_types::{FeatureVersion, PartitionId};

use super::pipelines::{PipelinePosition, Pipelines};
use super::tunnel::is_tunnel;
use crate::Server;
use crate::executor::request::{Destination, Operation, Origin, Request, RequestHeader, WatchRole};
use crate::executor::waiting::Wait;
use crate::server::Phase;

/// The number of forwarded requests that show in which slots the requests of a connection overlap.
const OBSERVED_REQUEST_COUNT: u32 = 128;
/// The same at a stopping server. A library that learns of the stop from another server can drop the requests in flight to this one.
const STOPPING_OBSERVED_REQUEST_COUNT: u32 = 8;
/// The quarters of `shutdown_linger` for which a stopping server forwards concurrent writes. The default of 1.5 s lets a library that
/// reloads its slot map each second move without a redirect.
const RELOAD_QUARTER_COUNT: u32 = 12;

impl Server {
    /// Keeps the request behind the earlier ones of its client that were forwarded or rejected. Unless it may continue to its route,
    /// returns the reason to wait, or `None` after it has been forwarded or answered.
    #[inline]
    pub(crate) fn check_pipeline_order(
        &mut self,
        host: &mut dyn Host,
        request @ Request { header, .. }: &Request<'_>,
    ) -> ControlFlow<Option<Wait>> {
        let RequestHeader { origin, partition, slot, .. } = *header;
        let Some(position) = origin.pipeline_position else {
            if is_tunnel(origin.connection) && request.is_write() {
                self.record_forwarded_write(header);
            }
            return Continue(());
        };
        // A request with a ticket has passed these checks, and may have logged fragments.
        if header.ticket.is_some() {
            return Continue(());
        }
        if position.follows_write && self.must_end_written_run(host, request, position) {
            self.await_run_end(host, header, position)?;
        }
        if self.forwarding.sessions.find_slot_load(origin.connection, slot).is_some() {
            let is_forwarded =
                !self.is_map_primary(partition) && self.should_forward(host, request, position);
            return Break(match is_forwarded {
                true => self.forward_in_order(host, request),
                false => Some(self.forwarding.begin_wait(partition)),
            });
        }
        if self.get_pipelines(origin).is_some_and(|pipelines| pipelines.has_rejection(slot)) {
            self.check_rejected_slot(host, request, position)?;
        }
        if self.forwarding.barriers.has_forwarders() && !self.pass_barrier(header) {
            return Break(Some(self.forwarding.begin_wait(partition)));
        }
        Continue(())
    }

    /// Returns whether the client of `request`, which follows a write of its run, needs a redirect that would repeat that write.
    #[inline]
    fn must_end_written_run(
        &self,
        host: &mut dyn Host,
        request: &Request<'_>,
        position: PipelinePosition,
    ) -> bool {
        let RequestHeader { origin, partition, .. } = request.header;
        let must_redirect = match self.is_map_primary(partition) {
            true => self.is_draining() || self.is_isolated_primary(partition),
            false => self.has_stopped_forwarding(origin) || !self.should_forward(host, request, position),
        };
        must_redirect
            && self.get_retry_style(origin).may_repeat_applied_writes()
            && self.follows_applied_write(origin)
    }

    /// Keeps a request behind the rejected ones of its slot, which its library may still repeat.
    #[cold]
    fn check_rejected_slot(
        &mut self,
        host: &mut dyn Host,
        Request { header, frames, .. }: &Request<'_>,
        position: PipelinePosition,
    ) -> ControlFlow<Option<Wait>> {
        let RequestHeader { origin, operation, partition, slot, .. } = *header;
        let is_primary = self.is_map_primary(partition);
        let style = match self.get_retry_style(origin) {
            // Such a library sends a transaction by itself, and does not repeat it after `TRYAGAIN`.
            RetryStyle::FailedRequests if operation != Operation::Command => RetryStyle::Immediate,
            style if is_primary && origin.watch_role == WatchRole::None => style,
            _ => RetryStyle::Immediate,
        };
        let connection = self.clients.modify_connection(origin.connection).expect("it has a rejection");
        let pipelines = &mut connection.pipelines;
        let follows_rejection = pipelines.follows_rejection(position, style, self.now);
        // A rejection outlasts the reads of its pipeline.
        if follows_rejection && !pipelines.conflicts_with_rejection(position) {
            return Continue(());
        }
        let has_pipeline_ended = match style {
            _ if !follows_rejection => true,
            RetryStyle::FailedRequests => pipelines.detect_retry(position, frames),
            RetryStyle::Unknown => {
                pipelines.detect_retry_after_silence(position, frames, operation != Operation::Command)
            }
            _ => false,
        };
        if has_pipeline_ended {
            if is_primary {
                pipelines.end_rejection(slot);
            }
            return Continue(());
        }
        if !is_primary {
            self.redirect_request(host, origin, partition, slot);
            return Break(None);
        }
        let has_overlapped = pipelines.has_overlapped;
        pipelines.extend_rejection(position, self.now);
        if self.redirect_if_isolated(host, header) {
            return Break(None);
        }
        let reason = "did not serve an earlier request of the pipeline";
        match style {
            RetryStyle::WholePipeline => {
                self.await_run_end(host, header, position)?;
                // The writes that wait behind the request are refused too, or belong to another pipeline.
                self.send_refusal(host, origin, partition, reason, true);
            }
            RetryStyle::Unknown => {
                // A planned change keeps the order of concurrent requests, and a repeated one could be passed.
                let may_be_passed = has_overlapped && self.forwarding.barriers.has_forwarders();
                let has_ended = self.await_silence(host, header, position)?;
                let is_retryable = has_ended && !may_be_passed && !self.follows_applied_write(origin);
                self.send_refusal(host, origin, partition, reason, is_retryable);
            }
            _ => self.refuse_request(host, origin, partition, reason),
        }
        Break(None)
    }

    /// Forwards or redirects a request whose primary is another server, or returns the reason to wait.
    #[cold]
    pub(crate) fn handle_misrouted_request(
        &mut self,
        host: &mut dyn Host,
        request: &Request<'_>,
    ) -> Option<Wait> {
        let RequestHeader { origin, partition, slot, .. } = request.header;
        let is_forwarded = match origin.pipeline_position {
            Some(position) => self.should_forward(host, request, position),
            None if matches!(origin.destination, Destination::Relay(_)) => true,
            // No client would repeat the return of popped items.
            None => matches!(origin.destination, Destination::Return(_)) && self.can_return_items(partition),
        };
        if is_forwarded {
            return self.forward_in_order(host, request);
        }
        self.redirect_request(host, origin, partition, slot);
        None
    }

    /// Forwards `request`, unless it must wait for the outcome of earlier writes that this server has logged.
    fn forward_in_order(&mut self, host: &mut dyn Host, request: &Request<'_>) -> Option<Wait> {
        let RequestHeader { origin, partition, .. } = request.header;
        if self.waiting.get_predecessors(origin, partition).is_any_uncommitted {
            return Some(self.forwarding.begin_wait(partition));
        }
        self.forward_request(host, request);
        if let Phase::Lingering(end) = self.phase
            && self.may_reorder_redirects(origin)
            && !self.has_stopped_forwarding(origin)
        {
            self.phase = Phase::Lingering(end.max(self.now + self.settings.shutdown_linger / 2));
        }
        None
    }

    fn should_forward(&self, host: &mut dyn Host, request: &Request<'_>, position: PipelinePosition) -> bool {
        let RequestHeader { origin, slot, .. } = request.header;
        let Some(pipelines) = self.get_pipelines(origin).filter(|_| self.can_forward(host, request)) else {
            return false;
        };
        if self.is_replica_request(host, &request.header) {
            // After `MOVED`, the library would choose a replica again, or split its pipeline among the members.
            return true;
        }
        if pipelines.has_rejection(slot) {
            return false;
        }
        if self.has_stopped_forwarding(origin) {
            return position.continues_written_pipeline(self.get_retry_style(origin));
        }
        // Libraries send it to any server, so a new slot map would not help.
        if matches!(request.commands, [command] if command.spec.name == "publish") {
            return true;
        }
        let load = self.forwarding.sessions.find_slot_load(origin.connection, slot);
        let observed_count =
            if self.is_stopping() { STOPPING_OBSERVED_REQUEST_COUNT } else { OBSERVED_REQUEST_COUNT };
        let is_observed = pipelines.get_forwarded_count(self.forwarding.demotion_count) >= observed_count;
        position.follows_write
            || load.is_some_and(|load| load.has_write || position.is_write)
            || pipelines.concurrent_slots.contains(&slot)
            || (pipelines.has_overlapped && !is_observed)
    }

    /// Returns whether a stopping server must redirect the client of `origin`. The exit would close the connection, after which
    /// a library also repeats its requests, or reports errors.
    fn has_stopped_forwarding(&self, origin: Origin) -> bool {
        self.forwarding.stopping_since.is_some_and(|time| {
            let quarter_count = match self.get_retry_style(origin).may_repeat_applied_writes() {
                // The wait for the end of a run takes another quarter.
                true => 1,
                false if self.may_reorder_redirects(origin) => RELOAD_QUARTER_COUNT,
                false => 2,
            };
            self.now - time >= self.settings.shutdown_linger * quarter_count / 4
        })
    }

    /// Returns whether the client of `origin` has concurrent forwarded writes, which its library would repeat in any order.
    fn may_reorder_redirects(&self, origin: Origin) -> bool {
        self.get_retry_style(origin) == RetryStyle::Immediate
            && self.get_pipelines(origin).is_some_and(|pipelines| !pipelines.concurrent_slots.is_empty())
    }

    /// Returns whether the primary would execute `request` as if it had received it, and is probably reachable.
    fn can_forward(&self, host: &mut dyn Host, request: &Request<'_>) -> bool {
        let RequestHeader { origin, operation, partition, .. } = request.header;
        let is_plain_request = match operation {
            // Only the server that holds the connection can see a blocked client leave.
            Operation::Command => !request.can_block(),
            _ => matches!(operation, Operation::Transaction(_)) && request.watches.is_empty(),
        };
        is_plain_request
            && origin.destination != Destination::Task
            && origin.watch_role == WatchRole::None
            && self.can_reach_primary(partition)
            && !self.is_late(host, origin)
            // The client may have given up, and only the primary could tell whether the write would undo a later one.
            && !(request.is_write() && origin.is_ordered() && host.has_received_input_end(origin.connection))
    }

    /// Returns whether a request that this server forwards to the primary of `partition` will probably arrive.
    pub(crate) fn can_reach_primary(&self, partition: PartitionId) -> bool {
        let epoch = self.replicator.get_map().partitions[partition].epoch;
        self.replicator.get_feature_version() >= FeatureVersion::V1
            && !self.topology.is_health_outdated(self.now)
            && self.forwarding.failed_epochs.get(&partition) != Some(&epoch)
            && !self.is_draining()
    }

    /// Returns whether the client has sent the request of `header` to this server as to one of the replicas in the slot map.
    fn is_replica_request(&self, host: &mut dyn Host, header: &RequestHeader) -> bool {
        let mut members = self.replicator.get_map().partitions[header.partition].iter_full_members();
        (header.origin.read_mode == ReadMode::Spread || host.is_replica_port(header.origin.connection))
            && members.any(|member| member == self.replicator.get_member())
    }

    #[inline]
    pub(super) fn get_pipelines(&self, origin: Origin) -> Option<&Pipelines> {
        Some(&self.clients.get_connection(origin.connection)?.pipelines)
    }

    fn get_retry_style(&self, origin: Origin) -> RetryStyle {
        let connection = self.clients.get_connection(origin.connection);
        RetryStyle::from_library_name(connection.map_or("", |each| &each.session.library_name))
    }

    /// Returns whether a retryable error for the request of `origin` could make its library repeat an applied write.
    pub(crate) fn follows_applied_write(&self, origin: Origin) -> bool {
        (self.get_pipelines(origin).zip(origin.pipeline_position)).is_some_and(|(pipelines, position)| {
            pipelines.follows_applied_write(position, self.get_retry_style(origin))
        })
    }

    /// Records that the request of `origin` has got an error, after which its library repeats it if `is_repeated`.
    /// The later requests of its slot are not forwarded.
    pub(crate) fn record_rejection(&mut self, origin: Origin, is_repeated: bool) {
        if let Some(position) = origin.pipeline_position
            && let Some(connection) = self.clients.modify_connection(origin.connection)
        {
            connection.pipelines.record_rejection(position, is_repeated, self.now);
        }
    }
}
