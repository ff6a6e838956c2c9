//! Separates the steps of the local wall clock from its drift against the monotonic clock.

use rushkv_types::{Instant, WallTime};

use crate::offset_range::{compute_offset, is_step};
use crate::timeouts::{ERRATIC_STEP_COUNT, MAX_SAMPLE_AGE};

/// How the offset of the local wall clock has changed, in milliseconds.
pub enum OffsetChange {
    Drift(i64),
    /// Either the wall clock was set, or the monotonic clock has stopped.
    Step(i64),
}

#[derive(Debug, Default)]
pub struct LocalClock {
    pub offset: i64,
    /// Absent before the first reading.
    read_at: Option<Instant>,
    /// The latest step, and the length of its series.
    stepped_at: Instant,
    step_count: u32,
}

impl LocalClock {
    /// Records that the clock shows `wall_time` at `now`. An erratic clock yields no change.
    pub fn record_reading(&mut self, wall_time: WallTime, now: Instant) -> OffsetChange {
        let (has_stepped, is_ignored) = (self.has_stepped(wall_time, now), self.is_erratic());
        let previous_offset = std::mem::replace(&mut self.offset, compute_offset(wall_time, now));
        if now - self.stepped_at > MAX_SAMPLE_AGE {
            self.step_count = 0;
        }
        if has_stepped {
            (self.stepped_at, self.step_count) = (now, self.step_count.saturating_add(1));
        }
        match self.read_at.replace(now) {
            Some(_) if !is_ignored && has_stepped => OffsetChange::Step(self.offset - previous_offset),
            Some(_) if !is_ignored => OffsetChange::Drift(self.offset - previous_offset),
            _ => OffsetChange::Drift(0),
        }
    }

    #[inline]
    pub fn has_stepped(&self, wall_time: WallTime, now: Instant) -> bool {
        self.read_at.is_some_and(|time| is_step(compute_offset(wall_time, now) - self.offset, now - time))
    }

    #[inline]
    pub fn is_erratic(&self) -> bool {
        self.step_count >= ERRATIC_STEP_COUNT
    }
}
