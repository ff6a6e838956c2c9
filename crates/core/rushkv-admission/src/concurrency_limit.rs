//! Limits the requests that one connection has in progress, so that the queues that it shares with others stay short.
//!
//! The limit falls multiplicatively while those queues are long, and otherwise rises. The backlog then stays in the connection's
//! own input.

use rushkv_types::Instant;

use crate::tuning::{CONCURRENCY_PERIOD, MIN_CONCURRENCY, RECOVERY_DELAY};

/// The limit of one connection. It starts without any.
#[derive(Clone, Copy)]
pub struct ConcurrencyLimit {
    max_request_count: usize,
    /// The most requests in progress since `updated_at`. Replies arrive in batches, so the current number is often far lower.
    peak_count: usize,
    updated_at: Instant,
    congested_at: Instant,
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self {
            max_request_count: usize::MAX,
            peak_count: 0,
            updated_at: Instant::ZERO,
            congested_at: Instant::ZERO,
        }
    }
}

impl ConcurrencyLimit {
    /// Records that the connection has `request_count` requests in progress.
    #[inline]
    pub fn record_count(&mut self, request_count: usize) {
        self.peak_count = self.peak_count.max(request_count);
    }

    /// Records that the connection sheds. Its limit then rises only slowly, because any further request would just wait.
    #[inline]
    pub fn record_overload(&mut self, now: Instant) {
        self.congested_at = now;
    }

    /// Returns the limit for a connection with `request_count` requests in progress. It does not fall below `min_count`.
    /// `detect_congestion` returns whether the shared queues are long, and is called at most once per period.
    #[inline]
    pub fn update_limit(
        &mut self,
        request_count: usize,
        min_count: usize,
        now: Instant,
        detect_congestion: impl FnOnce() -> bool,
    ) -> usize {
        self.record_count(request_count);
        if now - self.updated_at >= CONCURRENCY_PERIOD {
            let peak_count = std::mem::take(&mut self.peak_count);
            let (limit, calm_duration) = (self.max_request_count, now - self.congested_at);
            let is_congested = peak_count >= MIN_CONCURRENCY && detect_congestion();
            self.max_request_count = match is_congested {
                // The previous decrease has not taken effect yet.
                true if request_count > limit => limit,
                true => (limit.min(peak_count + peak_count / 4) * 3 / 4).max(MIN_CONCURRENCY.max(min_count)),
                false if peak_count < limit && calm_duration >= 4 * RECOVERY_DELAY => usize::MAX,
                // Hundreds of connections could otherwise save up for the same burst.
                false if peak_count < limit => limit,
                false if calm_duration >= RECOVERY_DELAY => limit.saturating_mul(2),
                false => limit.saturating_add(limit / 16 + 1),
            };
            (self.updated_at, self.congested_at) = (now, if is_congested { now } else { self.congested_at });
        }
        self.max_request_count
    }
}
