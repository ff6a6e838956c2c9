//! The last phase of a stopping server: it starts no request, and closes each connection once it has written all replies.
//!
//! The proxy closes its connections by the same rule, [`rushkv_session::ResendRisk::permits_close`]. The driver limits the duration.

use rushkv_replication::Route;
use rushkv_session::UnfinishedWork;
use rushkv_types::driver::Host;

use crate::Server;
use crate::executor::request::RequestHeader;
use crate::executor::waiting::Wait;
use crate::server::Phase;

impl Server {
    /// Returns whether the server answers every request with a redirect or a refusal.
    #[inline]
    pub(crate) fn is_draining(&self) -> bool {
        matches!(self.phase, Phase::Draining(_))
    }

    /// Ends the blocked commands and the messages of the partitions that could not be handed over.
    pub(crate) fn begin_draining(&mut self, host: &mut dyn Host) {
        self.phase = Phase::Draining(self.now);
        for partition in self.promoted_partitions.clone() {
            self.wake_blocked_partition(partition);
            self.abandon_publications(host, partition);
        }
    }

    /// Redirects or refuses a request that has not started. It never waits, so it returns `None`.
    #[cold]
    pub(crate) fn refuse_during_drain(
        &mut self,
        host: &mut dyn Host,
        header: &RequestHeader,
        route: Route,
    ) -> Option<Wait> {
        let RequestHeader { origin, partition, slot, .. } = *header;
        match route {
            Route::Redirect(_) => self.redirect_request(host, origin, partition, slot),
            _ => self.refuse_request(host, origin, partition, "is not served by this stopping server"),
        }
        None
    }

    /// Closes the RESP connections that are finished, and returns whether the server may exit. A native client repeats
    /// its calls exactly once, so it needs no reply.
    pub(crate) fn close_finished_connections(&mut self, host: &mut dyn Host) -> bool {
        for (request_id, origin) in self.admin_requests.drain().collect::<Vec<_>>() {
            self.replicator.cancel_admin_request(request_id);
            self.send_error(host, origin, "UNCERTAIN the server has stopped before a manager answered");
        }
        let connections = self.clients.iter_connections().filter(|(_, connection)| !connection.is_native);
        let (finished, unfinished): (Vec<_>, Vec<_>) = connections.partition(|&(id, connection)| {
            let reservation_count = connection.output.get_reservation_count();
            // The hub may wait for servers that have stopped. A library subscribes again after a close, but not after an error.
            let awaits_only_hub = connection.hub_reservation.is_some()
                && reservation_count == 1
                && !connection.resend_risk.has_write();
            let work = UnfinishedWork {
                has_replies: ((connection.has_backlog || reservation_count > 0) && !awaits_only_hub)
                    || connection.output.has_unacknowledged_pop
                    || connection.output.get_sendable_bytes() > 0,
                has_input: !connection.input.is_empty() || host.has_unread_input(id),
                has_input_ended: connection.has_input_ended,
            };
            connection.resend_risk.permits_close(work, self.now)
        });
        let is_drained = unfinished.is_empty();
        for id in finished.into_iter().map(|(id, _)| id).collect::<Vec<_>>() {
            // Only the exit waits for the acknowledgment. A busy client sends that with its next request, which would get no reply.
            if host.has_undelivered_output(id) {
                self.unacknowledged_connections.push(id);
            }
            self.clients.close_connection(host, id);
        }
        self.unacknowledged_connections.retain(|&id| host.has_undelivered_output(id));
        is_drained && self.unacknowledged_connections.is_empty() && self.conclude_item_returns(host)
    }
}
