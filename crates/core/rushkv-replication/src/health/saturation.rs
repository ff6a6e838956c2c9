//! Detects that clients send more requests than the server can execute.
//!
//! Under overload every member lags now and then. An eviction would shorten no client's wait, and its catch-up
//! would add work, so a saturated server tolerates more lag, and so do its primaries. See
//! `journal/overload.md`.

use rushkv_types::Duration;

use crate::clock::RunTime;

/// The server is saturated if it has a backlog for half of such a window.
const WINDOW: Duration = Duration::from_millis(100);
/// Backpressure makes an overloaded server idle at times, so the state outlasts the window.
const HOLD_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct SaturationDetector {
    turn_ended_at: RunTime,
    window_started_at: RunTime,
    backlog_duration: Duration,
    had_backlog: bool,
    saturated_until: RunTime,
    was_saturated: bool,
}

impl SaturationDetector {
    #[inline]
    pub fn record_turn(&mut self, has_backlog: bool, now: RunTime) {
        let duration = now - std::mem::replace(&mut self.turn_ended_at, now);
        let had_backlog = std::mem::replace(&mut self.had_backlog, has_backlog);
        if !has_backlog {
            return;
        }
        // A window holds too few long turns to decide, so it lasts for as long as each of them has a backlog.
        let is_undecided = had_backlog && self.backlog_duration < WINDOW / 2;
        if now - self.window_started_at > WINDOW && !is_undecided {
            (self.window_started_at, self.backlog_duration) = (now, Duration::ZERO);
        }
        // One long request, or one burst after an idle period, is not saturation.
        self.backlog_duration += duration.min(WINDOW / 10);
        if self.backlog_duration >= WINDOW / 2 {
            self.saturated_until = now + HOLD_PERIOD;
        }
    }

    pub fn is_saturated(&self, now: RunTime) -> bool {
        now < self.saturated_until
    }

    /// Returns whether [`Self::is_saturated`] has changed since the previous call.
    pub fn take_change(&mut self, now: RunTime) -> bool {
        let is_saturated = self.is_saturated(now);
        std::mem::replace(&mut self.was_saturated, is_saturated) != is_saturated
    }

    /// Returns the factor by which the tolerated latencies are longer than usual.
    pub fn get_tolerance_factor(&self, now: RunTime) -> u32 {
        if self.is_saturated(now) { 4 } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sustained_backlog_is_saturation_and_bursts_are_not() {
        let (mut detector, mut now) = (SaturationDetector::default(), RunTime::default());
        for turn_index in 0..1000 {
            now = now + Duration::from_millis(1);
            detector.record_turn(turn_index % 100 < 20, now);
            assert!(!detector.is_saturated(now));
        }
        for _ in 0..100 {
            now = now + Duration::from_millis(1);
            detector.record_turn(true, now);
        }
        assert!(detector.is_saturated(now));
        assert!(!detector.is_saturated(now + HOLD_PERIOD));
    }

    #[test]
    fn consecutive_long_turns_are_saturation() {
        let (mut detector, mut now) = (SaturationDetector::default(), RunTime::default());
        for _ in 0..5 {
            now = now + Duration::from_millis(40);
            detector.record_turn(true, now);
        }
        assert!(detector.is_saturated(now));
    }
}
