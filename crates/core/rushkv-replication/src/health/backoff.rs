//! A count of recent failures, from which a delay grows.

use rushkv_types::Duration;

use crate::clock::RunTime;

/// How a [`Backoff`] grows and decays.
pub(crate) struct BackoffRule {
    /// The number of failures that cause no delay.
    pub free_count: u32,
    /// The number of delays, of which each is twice the previous one.
    pub step_count: u32,
    /// One failure is forgotten per period of this length without a failure.
    pub decay_period: Duration,
    /// Failures within this time of a counted one are the same failure.
    pub merge_period: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backoff {
    failure_count: u32,
    failed_at: RunTime,
}

impl Backoff {
    pub fn record_failure(&mut self, rule: &BackoffRule, now: RunTime) {
        if self.failure_count == 0 || now - self.failed_at >= rule.merge_period {
            let failure_count = (self.count_failures(rule, now) + 1).min(rule.free_count + rule.step_count);
            *self = Self { failure_count, failed_at: now };
        }
    }

    /// Returns zero, or `first_delay` doubled for each further failure.
    pub fn compute_delay(&self, rule: &BackoffRule, first_delay: Duration, now: RunTime) -> Duration {
        let exponent = self.count_failures(rule, now).checked_sub(rule.free_count + 1);
        exponent.map_or(Duration::ZERO, |exponent| first_delay * (1 << exponent))
    }

    pub fn count_failures(&self, rule: &BackoffRule, now: RunTime) -> u32 {
        let forgotten_count = (now - self.failed_at).as_secs() / rule.decay_period.as_secs();
        u64::from(self.failure_count).saturating_sub(forgotten_count) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_its_bound_and_decays() {
        let rule = BackoffRule {
            free_count: 1,
            step_count: 3,
            decay_period: Duration::from_secs(4),
            merge_period: Duration::from_millis(250),
        };
        let (mut backoff, mut now) = (Backoff::default(), RunTime::default());
        let first_delay = Duration::from_millis(100);
        for expected_ms in [0, 100, 200, 400, 400] {
            now = now + Duration::from_secs(1);
            backoff.record_failure(&rule, now);
            backoff.record_failure(&rule, now + Duration::from_millis(10));
            assert_eq!(backoff.compute_delay(&rule, first_delay, now).as_millis(), expected_ms);
        }
        assert_eq!(backoff.compute_delay(&rule, first_delay, now + Duration::from_secs(8)), first_delay);
    }
}
