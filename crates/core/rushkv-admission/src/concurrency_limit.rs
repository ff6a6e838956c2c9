//! Limits the requests that one connection has in progress, so that the queues that it shares with others stay short.
//!
//! The limit falls multiplicatively while those queues are long, and otherwise rises. The backlog then stays in the connection's
//! own input.

use rushkv_types::Instant;

use crate::tuning::{CONCURRENCY_PERIOD, MIN_CONCURRENCY, PACING_PERIOD, RECOVERY_DELAY};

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

    /// Returns the limit for a connection with `request_count` requests in progress. `detect_congestion` returns whether the shared
    /// queues are long, and is called at most once per period.
    #[inline]
    pub fn update_limit(
        &mut self,
        request_count: usize,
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
                true => (limit.min(peak_count + peak_count / 4) * 3 / 4).max(MIN_CONCURRENCY),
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

/// The limit of a connection whose service rate may be very low. It starts at one request, because a single burst could be seconds
/// of work, during which the other connections of its user would get no reply.
#[derive(Clone, Copy, Default)]
pub struct PacingWindow {
    /// The start of the current period, and the total of finished requests then.
    period_start: (Instant, u64),
    previous_count: u64,
}

impl PacingWindow {
    /// Returns the limit for a connection that has finished `total_count` requests.
    pub fn update_limit(&mut self, total_count: u64, now: Instant) -> usize {
        let (duration, count) = (now - self.period_start.0, total_count.saturating_sub(self.period_start.1));
        if duration < PACING_PERIOD {
            return 1 + self.previous_count.max(count) as usize;
        }
        self.previous_count = (u128::from(count) * PACING_PERIOD.as_nanos() / duration.as_nanos()) as u64;
        self.period_start = (now, total_count);
        1 + self.previous_count as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::get_time;

    #[test]
    fn limit_follows_the_work_that_fits_without_a_queue() {
        let (mut limit, mut request_count) = (ConcurrencyLimit::default(), 60_000_usize);
        for (start_ms, fitting_count) in [(0, 1_000), (1_000, 8_000)] {
            for time_ms in start_ms..start_ms + 1_000 {
                let is_congested = request_count > fitting_count;
                request_count =
                    limit.update_limit(request_count, get_time(time_ms), || is_congested).min(60_000);
            }
            assert!(
                (fitting_count * 2 / 3..fitting_count * 3 / 2).contains(&request_count),
                "{request_count}"
            );
        }
    }
}
