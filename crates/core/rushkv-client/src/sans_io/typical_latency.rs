//! The latency that the client currently sees from most servers.
//!
//! Pings, hints, hedges, retries and new subscriptions react to a late answer or a refusal, and each costs packets. With fixed timeouts, a congested
//! cluster would get them from every client for every call, and would stay congested. So each of those timeouts is at least
//! a multiple of this latency. See `journal/backlog-or-surge.md`.

use rushkv_types::{Duration, Instant};

/// The late replies that one server sends at once after a pause count as one sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const MIN_LATENCY: Duration = Duration::from_millis(1);
const MAX_LATENCY: Duration = Duration::from_millis(500);
/// Bounds the first estimate, because a handshake also waits while its server starts.
const MAX_INITIAL_LATENCY: Duration = Duration::from_millis(100);
/// An answer is late after this multiple of the latency.
const TIMEOUT_FACTOR: u32 = 4;

/// An estimate that moves toward each sample by a limited factor, and so stays a little below the median.
#[derive(Default)]
pub(super) struct TypicalLatency {
    latency: Duration,
    next_sample_at: Instant,
}

impl TypicalLatency {
    /// Takes the first estimate from the `duration` of a handshake, which is at least two round trips.
    pub fn record_handshake(&mut self, duration: Duration) {
        if self.latency.is_zero() {
            self.latency = (duration / 2).min(MAX_INITIAL_LATENCY);
        }
    }

    /// Records the `latency` of a read or a ping.
    #[inline]
    pub fn record_latency(&mut self, latency: Duration, now: Instant) {
        if now >= self.next_sample_at {
            self.next_sample_at = now + SAMPLE_INTERVAL;
            let previous = self.latency.max(MIN_LATENCY);
            self.latency = latency.clamp(previous / 2, previous * 3 / 2).min(MAX_LATENCY);
        }
    }

    /// Returns the time before which no answer counts as late.
    #[inline]
    pub fn get_min_timeout(&self) -> Duration {
        self.latency * TIMEOUT_FACTOR
    }
}
