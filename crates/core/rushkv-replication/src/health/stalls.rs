//! The stalls of one link: whether they are chronic, and how long they have been.
//!
//! A link that pauses or loses packets has a normal floor, and its timeout grows until it outlasts the stalls. A link with little
//! traffic has too few samples to learn a timeout. See `journal/failure-detection.md` and `journal/timeouts.md`.

use rushkv_types::Duration;

use crate::clock::RunTime;

const PERIOD: Duration = Duration::from_millis(250);
/// The stalls are chronic from this many of the last eight periods with a stall, until fewer than the second count remain.
const ONSET_PERIOD_COUNT: u32 = 6;
const MIN_PERIOD_COUNT: u32 = 2;

/// A [`StallPeak`] falls to zero within this time, unless it recurs.
const PEAK_LIFETIME: Duration = Duration::from_secs(120);

/// The longest stall of the last minutes.
#[derive(Debug, Default)]
pub(crate) struct StallPeak {
    latency: Duration,
    recorded_at: RunTime,
}

impl StallPeak {
    pub fn record_stall(&mut self, latency: Duration, now: RunTime) {
        if latency >= self.get_latency(now) {
            *self = Self { latency, recorded_at: now };
        }
    }

    pub fn get_latency(&self, now: RunTime) -> Duration {
        let remaining_ms = PEAK_LIFETIME.saturating_sub(now - self.recorded_at).as_millis() as u32;
        if self.latency.is_zero() {
            Duration::ZERO
        } else {
            self.latency * remaining_ms / PEAK_LIFETIME.as_millis() as u32
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct StallHistory {
    /// One bit per period, of which the lowest is the latest.
    stalled_periods: u8,
    period_started_at: RunTime,
    is_chronic: bool,
}

impl StallHistory {
    pub fn record_stall(&mut self, now: RunTime) {
        self.advance_periods(now);
        self.stalled_periods |= 1;
    }

    pub fn detect_chronic_stalls(&mut self, now: RunTime) -> bool {
        self.advance_periods(now);
        let threshold = if self.is_chronic { MIN_PERIOD_COUNT } else { ONSET_PERIOD_COUNT };
        self.is_chronic = self.stalled_periods.count_ones() >= threshold;
        self.is_chronic
    }

    fn advance_periods(&mut self, now: RunTime) {
        while self.stalled_periods != 0 && now - self.period_started_at >= PERIOD {
            self.stalled_periods <<= 1;
            self.period_started_at = self.period_started_at + PERIOD;
        }
        if self.stalled_periods == 0 {
            self.period_started_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the stalls are chronic after `periods`, in which `x` is one with a stall.
    fn detect_after(periods: &str) -> bool {
        let (mut history, mut now) = (StallHistory::default(), RunTime::default());
        let record_period = |period| {
            now = now + PERIOD;
            if period == 'x' {
                history.record_stall(now);
            }
            history.detect_chronic_stalls(now)
        };
        periods.chars().map(record_period).fold(false, |_, is_chronic| is_chronic)
    }

    #[test]
    fn stalls_are_chronic_only_in_most_periods_and_until_they_have_almost_ended() {
        assert!(!detect_after("x.x.x.x.x.x.x.xx"));
        assert!(detect_after("xxx..xxx"));
        assert!(detect_after("xxxxxx......"));
        assert!(!detect_after("xxxxxx......."));
    }
}
