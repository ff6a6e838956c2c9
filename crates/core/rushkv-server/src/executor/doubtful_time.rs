//! Requests whose result depends on which wall clock is correct. They have had no effect, and run again at every sweep.

use rushkv_types::driver::Host;
use rushkv_types::{Instant, WallTime};

use crate::Server;
use crate::executor::request::RequestHeader;
use crate::executor::waiting::Wait;

impl Server {
    /// Returns the reason to wait for such a request, or refuses it, so that it does not delay the rest of its pipeline.
    #[cold]
    pub(crate) fn hold_doubtful_request(
        &mut self,
        host: &mut dyn Host,
        header: &RequestHeader,
    ) -> Option<Wait> {
        host.count_event("server_doubtful_time");
        let age = self.now - header.received_at;
        // The proxy must get this reason before its own reply timeout, after which a write would be uncertain.
        let is_overdue = !header.origin.is_ordered() && age >= self.settings.reply_timeout * 3 / 4;
        if !is_overdue && self.replicator.get_wall_clock().may_doubt_end_soon(age) {
            // The interval may be wide only because an idle server compares no clocks.
            self.replicator.watch_peers();
            return Some(Wait::Clocks);
        }
        self.refuse_request(host, header.origin, header.partition, Wait::Clocks.describe_reason());
        None
    }

    /// Returns the time at which a key scan from `received_at` omits expired keys, and the end of the doubt after it.
    ///
    /// With the current time, each repetition of the step could find further keys expired.
    pub(crate) fn compute_scan_times(&self, received_at: Instant) -> (WallTime, WallTime) {
        let clock = self.replicator.get_wall_clock();
        if !clock.is_uncertain() {
            return (clock.get_earliest_time(received_at), 0);
        }
        let doubt_end = clock.get_latest_time(received_at);
        (clock.get_earliest_time(self.now).min(doubt_end), doubt_end)
    }
}
