//! Pauses the log after each sync, so that the next one carries more entries.
//!
//! A busy log otherwise syncs without interruption, which can cost a machine as much as its server. The pause is bounded
//! by the round trip, which every write pays twice, and by the cost of the sync that it saves. It is therefore zero on a
//! fast network or disk, and it is over before the next write of a client that waits for each reply. See
//! `journal/packets-and-syncs.md`.

use rushkv_types::{Duration, Instant};

/// A shorter pause saves less than its timer costs.
const MIN_PAUSE: Duration = Duration::from_micros(250);
const MAX_PAUSE: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct SyncPacer {
    pause: Duration,
    resumes_at: Instant,
}

impl SyncPacer {
    /// Sets the pause from the shortest recent round trip to a typical peer, and the shortest recent log write.
    pub fn update_pause(&mut self, round_trip: Duration, sync_latency: Duration) {
        let pause = round_trip.min(sync_latency * 2).min(MAX_PAUSE);
        self.pause = if pause < MIN_PAUSE { Duration::ZERO } else { pause };
    }

    pub fn record_sync(&mut self, now: Instant) {
        self.resumes_at = now + self.pause;
    }

    /// Returns the earliest time of the next log write.
    #[inline]
    pub fn get_resume_time(&self) -> Instant {
        self.resumes_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_needs_both_a_slow_network_and_a_slow_disk() {
        for (round_trip_us, sync_us, expected_us) in
            [(70, 800, 0), (1_500, 50, 0), (1_500, 800, 1_500), (1_500, 200, 400), (50_000, 9_000, 2_000)]
        {
            let mut pacer = SyncPacer::default();
            pacer.update_pause(Duration::from_micros(round_trip_us), Duration::from_micros(sync_us));
            pacer.record_sync(Instant::ZERO);
            assert_eq!((pacer.get_resume_time() - Instant::ZERO).as_micros(), expected_us);
        }
    }
}
