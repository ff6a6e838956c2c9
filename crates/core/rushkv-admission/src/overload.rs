//! Distinguishes an overload from a backlog that ends by itself.
//!
//! A burst and an outage leave a backlog that only shrinks. A caller with a fixed concurrency adds no more work than is served.
//! Only an overload makes the backlog grow for several periods while it is being served.

use rushkv_types::{Duration, Instant};

use crate::tuning::{FAST_GROWTH, GrowthRule, SHEDDING_TIMEOUT, SLOW_GROWTH};

/// The state of the server behind a queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Capacity {
    /// It serves as much as before, so a backlog is due to more demand.
    #[default]
    Normal,
    /// It serves less than before, and may recover or be replaced soon.
    Degraded,
}

#[derive(Clone, Copy, Default)]
struct Growth {
    started_at: Instant,
    arrived_count: u64,
    served_count: u64,
    /// The number and the total duration of the consecutive periods of growth.
    period_count: u32,
    duration: Duration,
}

impl Growth {
    /// Ends the period if it is over at `now`. Returns whether the backlog has satisfied `rule`.
    fn advance_period(&mut self, rule: &GrowthRule, is_eligible: bool, now: Instant) -> bool {
        let elapsed = now - self.started_at;
        let is_due = elapsed >= rule.period
            || (elapsed >= rule.period / 2 && self.duration + elapsed >= rule.duration);
        if is_due && (self.served_count >= rule.min_served_count || elapsed >= SLOW_GROWTH.period) {
            let has_grown = is_eligible
                && self.served_count > 0
                && self.arrived_count * 100 >= self.served_count * rule.min_load_percent;
            let (period_count, duration) = match has_grown {
                true => (self.period_count + 1, self.duration + elapsed),
                false => Default::default(),
            };
            *self = Self { started_at: now, period_count, duration, ..Self::default() };
        }
        self.period_count >= 2 && self.duration >= rule.duration
    }
}

/// Decides whether one queue sheds load. The work may be counted in any unit.
#[derive(Clone, Copy, Default)]
pub struct OverloadDetector {
    /// For the fast rule and [`SLOW_GROWTH`].
    growths: [Growth; 2],
    /// While it sheds, the time of the latest refusal.
    refused_at: Option<Instant>,
}

impl OverloadDetector {
    /// Forgets the growth so far, because a new backlog starts at `now`.
    #[inline]
    pub fn restart_observation(&mut self, now: Instant) {
        self.growths = [Growth { started_at: now, ..Growth::default() }; 2];
    }

    /// Records new work.
    #[inline]
    pub fn record_arrival(&mut self, count: u64) {
        self.growths.iter_mut().for_each(|growth| growth.arrived_count += count);
    }

    /// Records finished work.
    #[inline]
    pub fn record_service(&mut self, count: u64) {
        self.growths.iter_mut().for_each(|growth| growth.served_count += count);
    }

    /// Records that work has been shed, which keeps the shedding on.
    pub fn record_refusal(&mut self, now: Instant) {
        self.refused_at = Some(now);
    }

    /// Updates the decision. A period counts as growth only if the caller's own conditions hold at its end, which `is_eligible`
    /// states. Without a `fast_rule`, only [`SLOW_GROWTH`] applies.
    #[inline]
    pub fn update_state(&mut self, is_eligible: bool, fast_rule: Option<&GrowthRule>, now: Instant) {
        let [fast, slow] = &mut self.growths;
        if fast.advance_period(fast_rule.unwrap_or(&FAST_GROWTH), is_eligible && fast_rule.is_some(), now)
            | slow.advance_period(&SLOW_GROWTH, is_eligible, now)
        {
            self.restart_observation(now);
            self.refused_at = Some(now);
        }
    }

    /// Returns whether work that has waited too long must be refused.
    #[inline]
    pub fn is_shedding(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|time| now - time < SHEDDING_TIMEOUT)
    }

    /// Returns whether the backlog has grown in the last period of either rule.
    #[inline]
    pub fn is_growing(&self) -> bool {
        self.growths.iter().any(|growth| growth.period_count > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::get_time;

    /// Returns the millisecond at which shedding starts. `get_work` yields the arrived and the served work of each.
    fn find_shedding_start(
        fast_rule: Option<&GrowthRule>,
        get_work: impl Fn(u64) -> (u64, u64),
    ) -> Option<u64> {
        let mut detector = OverloadDetector::default();
        (1..10_000).find(|&time_ms| {
            let (arrived_count, served_count) = get_work(time_ms);
            detector.record_arrival(arrived_count);
            detector.record_service(served_count);
            detector.update_state(true, fast_rule, get_time(time_ms));
            detector.is_shedding(get_time(time_ms))
        })
    }

    #[test]
    fn surge_is_shed_early_and_any_other_overload_late() {
        assert_eq!(find_shedding_start(Some(&FAST_GROWTH), |_| (300, 100)), Some(100));
        assert_eq!(find_shedding_start(Some(&FAST_GROWTH), |_| (110, 100)), Some(2_000));
        let serve_in_rounds = |time_ms| (300, if time_ms % 90 == 0 { 9_000 } else { 0 });
        assert_eq!(find_shedding_start(Some(&FAST_GROWTH), serve_in_rounds), Some(180));
        assert_eq!(find_shedding_start(None, |_| (300, 100)), Some(2_000));
    }

    #[test]
    fn burst_outage_and_fixed_concurrency_are_not_shed() {
        let burst = |time_ms| (if time_ms < 80 { 10_000 } else { 0 }, 100);
        let outage = |time_ms| (80, if (20..5_020).contains(&time_ms) { 0 } else { 100 });
        let fixed_concurrency = |time_ms| (if time_ms == 1 { 500_000 } else { 100 }, 100);
        assert_eq!(find_shedding_start(Some(&FAST_GROWTH), burst), None);
        assert_eq!(find_shedding_start(Some(&FAST_GROWTH), outage), None);
        assert_eq!(find_shedding_start(Some(&FAST_GROWTH), fixed_concurrency), None);
    }
}
