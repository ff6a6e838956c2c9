//! The write of a client that has ended its input starts only after the backups and the manager have answered since that end.
//!
//! Only their clocks can show that it has waited through a stop of both local clocks, which makes it [late](super::late_writes).
//! The later writes of its slot wait behind it, because they would [supersede](super::superseded_writes) it.

use crate::Server;
use crate::executor::request::RequestHeader;
use crate::executor::waiting::Wait;

impl Server {
    /// Returns the reason to wait if the write of `header`, or an earlier one of its slot, needs the answers.
    #[inline]
    pub(crate) fn check_write_age(&mut self, header: &RequestHeader) -> Option<Wait> {
        if !self.superseded_writes.has_ended_input() || header.has_long_work() {
            return None;
        }
        let wait = Wait::ClockCheck(header.slot);
        let end_time = self.superseded_writes.find_end_time(header.origin.connection);
        let needs_answers =
            end_time.is_some_and(|time| !self.replicator.compare_clocks(header.partition, time));
        (needs_answers || self.waiting.has_earlier_arrival(wait, header.received_at)).then_some(wait)
    }

    /// Retries the writes that wait for the answers. Any frame may be one.
    #[inline]
    pub(crate) fn wake_clock_checks(&mut self) {
        if self.superseded_writes.has_ended_input() {
            self.waiting.wake_clock_checks();
        }
    }
}
