//! Spreads out the starts of planned work that the manager assigns to many partitions at once.

use rushkv_types::Duration;

use crate::clock::RunTime;

/// Each change of primary starts with a list of keys for the successor. At this interval, a server passes all its
/// primaries on in about a second.
pub(crate) const SWAP_INTERVAL: Duration = Duration::from_millis(4);
/// Small copies end before the rate limit of `copy_pacing` has any effect.
pub(crate) const COPY_INTERVAL: Duration = Duration::from_millis(40);
/// One start is allowed per interval for this many replicas, so the total time does not grow with their number.
const REPLICAS_PER_START: usize = 640;

pub(crate) struct StartPacer {
    interval: Duration,
    budget: usize,
    next_refill_at: RunTime,
}

impl StartPacer {
    pub fn new(interval: Duration) -> Self {
        Self { interval, budget: 0, next_refill_at: RunTime::default() }
    }

    pub fn refill_budget(&mut self, replica_count: usize, now: RunTime) {
        if now >= self.next_refill_at {
            self.next_refill_at = now + self.interval;
            self.budget = replica_count.div_ceil(REPLICAS_PER_START);
        }
    }

    /// Returns whether one more may start now, and if so counts it.
    pub fn acquire_start(&mut self) -> bool {
        self.budget.checked_sub(1).map(|budget| self.budget = budget).is_some()
    }
}
