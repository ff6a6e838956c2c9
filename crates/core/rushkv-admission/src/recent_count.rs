//! Turns a total of finished work into a limit that follows its rate.

use rushkv_types::{Duration, Instant};

/// The work of about one period: the larger of that in the previous period and that in the current one.
#[derive(Clone, Copy, Default)]
pub struct RecentCount {
    /// The start of the current period, and the total then.
    period_start: (Instant, u64),
    previous_count: u64,
}

impl RecentCount {
    /// Returns the recent part of `total_count`. `period` must be the same in all calls.
    #[inline]
    pub fn update_count(&mut self, total_count: u64, period: Duration, now: Instant) -> usize {
        let (duration, count) = (now - self.period_start.0, total_count.saturating_sub(self.period_start.1));
        if duration < period {
            return self.previous_count.max(count) as usize;
        }
        self.previous_count = (u128::from(count) * period.as_nanos() / duration.as_nanos()) as u64;
        self.period_start = (now, total_count);
        self.previous_count as usize
    }
}
