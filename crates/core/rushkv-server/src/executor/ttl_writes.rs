//! Writes that may start a TTL or that depend on a future deadline, and therefore wait for a round trip to the backups.
//!
//! Only the backups' clocks can show that both local clocks have stopped. The writes of all partitions with the same backups
//! share one queue, so the wait needs no replica. That queue only decides when a write is attempted again: each attempt checks
//! the round trip for its own partition. See `journal/ttl-round-trip.md`.

use rushkv_types::driver::Host;

use crate::Server;
use crate::executor::request::{Request, RequestHeader};
use crate::executor::waiting::Wait;

impl Server {
    /// Returns the reason to wait if `request` may start a TTL or a delivery, and the backups have not confirmed the time since its
    /// arrival. A woken request must not wait itself, because all writes of its slot would queue behind each such round trip.
    #[inline]
    pub(crate) fn check_ttl_origin(
        &mut self,
        Request { header, commands, .. }: &Request<'_>,
    ) -> Option<Wait> {
        if !commands.iter().any(|command| command.is_write() && command.may_start_ttl())
            && !self.waiting.blocked.may_wake_group_read(header.slot, commands)
        {
            return None;
        }
        self.await_round_trip(header)
    }

    /// Returns the reason to wait for a write whose execution has met a future deadline, or needed a timestamp, while the time was unconfirmed.
    pub(crate) fn confirm_time(&mut self, host: &mut dyn Host, header: &RequestHeader) -> Option<Wait> {
        host.count_event("server_deadline_awaits_round_trip");
        Some(self.await_round_trip(header).expect("a required follower has not answered"))
    }

    /// Returns the reason to wait unless the backups have confirmed the time since the arrival of the request of `header`.
    #[inline]
    fn await_round_trip(&mut self, header: &RequestHeader) -> Option<Wait> {
        let (partition, arrival) = (header.partition, header.ready_at);
        match self.replicator.find_read_group(partition, arrival) {
            Some(group) if !self.replicator.has_group_answered(group, arrival) => {
                Some(Wait::RoundTrip(group))
            }
            _ => (!self.replicator.confirm_ttl_origin(partition, arrival)).then_some(Wait::Route(partition)),
        }
    }

    /// Retries the writes whose round trip has ended.
    #[inline]
    pub(crate) fn wake_answered_writes(&mut self) {
        self.waiting.wake_round_trips(|group, arrival| self.replicator.has_group_answered(group, arrival));
    }

    /// Starts the round trips for the writes that wait. It must precede the flush of the replicator.
    #[inline]
    pub(crate) fn request_round_trips(&mut self) {
        for (group, arrival) in self.waiting.iter_round_trips() {
            self.replicator.request_round_trip(group, arrival);
        }
    }
}
