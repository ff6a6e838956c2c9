//! Ranks a resource by its latency, in comparison with the others of its kind.

use rushkv_types::Duration;
use smallvec::SmallVec;

use super::backoff::{Backoff, BackoffRule};
use super::window::{LatencyWindow, MAX_WORKING_LATENCY};
use crate::clock::RunTime;

/// An outlier takes this many times as long as the median of its kind.
const OUTLIER_FACTOR: u32 = 4;
/// From its third failure, a resource counts as flapping for 1 to 16 times the takeover delay.
const FLAP_RULE: BackoffRule = BackoffRule {
    free_count: 2,
    step_count: 5,
    decay_period: Duration::from_secs(8),
    merge_period: Duration::from_millis(250),
};

/// The state of a resource, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    #[default]
    Healthy,
    /// It works now, but has failed repeatedly.
    Flapping,
    /// It answers, but would delay every write.
    Slow,
    Unreachable,
}

impl Health {
    /// Returns whether a partition can serve at full speed with this resource.
    pub fn is_working(self) -> bool {
        self <= Self::Flapping
    }
}

/// The health of one resource, given its recent failures.
#[derive(Debug, Default)]
pub(crate) struct HealthRecord {
    pub health: Health,
    failed_at: RunTime,
    recovered_at: Option<RunTime>,
    backoff: Backoff,
    flapping_until: RunTime,
}

impl HealthRecord {
    /// Returns for how long the resource has not worked, or `None` if it works.
    pub fn get_failure_duration(&self, now: RunTime) -> Option<Duration> {
        (!self.health.is_working()).then(|| now - self.failed_at)
    }

    /// Returns whether a failure lasts, or has ended within `period`.
    pub fn has_failed_within(&self, period: Duration, now: RunTime) -> bool {
        !self.health.is_working() || self.recovered_at.is_some_and(|time| now - time <= period)
    }

    /// Records a classification. If the resource has resumed working, returns how long it had failed.
    pub fn record_health(
        &mut self,
        observed: Health,
        takeover_delay: Duration,
        now: RunTime,
    ) -> Option<Duration> {
        let failure_duration = self.get_failure_duration(now).filter(|_| observed.is_working());
        if failure_duration.is_some() {
            self.backoff.record_failure(&FLAP_RULE, now);
            self.recovered_at = Some(now);
            self.flapping_until = now + self.backoff.compute_delay(&FLAP_RULE, takeover_delay, now);
        } else if self.health.is_working() {
            self.failed_at = now;
        }
        self.health =
            observed.max(if now < self.flapping_until { Health::Flapping } else { Health::Healthy });
        failure_duration
    }
}

/// What is normal for one kind of resource.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Baseline {
    /// The time for which an answer may be pending, in addition to the resource's own floor.
    pub timeout: Duration,
    /// A resource whose floor exceeds this is an outlier.
    pub max_floor: Duration,
}

/// Returns the lower median, so that one slow resource of two does not set the norm. It is zero without `latencies`.
pub(crate) fn compute_median(latencies: impl Iterator<Item = Duration>) -> Duration {
    let mut latencies: SmallVec<[Duration; 64]> = latencies.collect();
    let middle = latencies.len().checked_sub(1).map(|last| last / 2);
    middle.map_or(Duration::ZERO, |middle| *latencies.select_nth_unstable(middle).1)
}

/// Returns the floor above which a resource is an outlier among `floors`. None below `harmless_floor` is.
pub(crate) fn compute_max_floor(
    floors: impl Iterator<Item = Duration>,
    harmless_floor: Duration,
) -> Duration {
    (compute_median(floors) * OUTLIER_FACTOR).max(harmless_floor)
}

/// Returns the latency above which the resource of `window` is unreachable.
fn compute_max_latency(window: &LatencyWindow, baseline: Baseline) -> Duration {
    baseline.timeout + (window.get_floor() * 2).min(MAX_WORKING_LATENCY)
}

/// Returns the time until the pending request of `window` is overdue, or `None` if it has none or already is.
pub(crate) fn compute_remaining_timeout(
    window: &LatencyWindow,
    baseline: Baseline,
    now: RunTime,
) -> Option<Duration> {
    compute_max_latency(window, baseline).checked_sub(now - window.pending_since?)
}

/// Returns the health that `window` shows now. It is never [`Health::Flapping`].
pub(crate) fn classify_resource(window: &LatencyWindow, baseline: Baseline, now: RunTime) -> Health {
    let floor = window.get_floor();
    if window.get_pending_duration(now).max(floor) > compute_max_latency(window, baseline) {
        Health::Unreachable
    } else if floor > baseline.max_floor {
        Health::Slow
    } else {
        Health::Healthy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resource_is_slow_only_as_an_outlier_and_unreachable_when_overdue() {
        let cases: [(u64, u64, &[u64], Health); 6] = [
            (1, 20, &[1, 1], Health::Healthy),
            (1, 30, &[1, 1], Health::Unreachable),
            (90, 100, &[1, 1], Health::Healthy),
            (200, 100, &[1], Health::Slow),
            (200, 100, &[1, 150], Health::Healthy),
            (2_000, 0, &[2_000, 2_000], Health::Unreachable),
        ];
        for (floor_ms, pending_ms, other_floors_ms, expected) in cases {
            let (mut window, mut now) = (LatencyWindow::default(), RunTime::default());
            for _ in 0..3 {
                now = now + Duration::from_secs(1);
                window.record_sample(Duration::from_millis(floor_ms), now);
            }
            window.pending_since = Some(now);
            let floors = other_floors_ms.iter().chain([&floor_ms]).copied().map(Duration::from_millis);
            let max_floor = compute_max_floor(floors, Duration::from_millis(120));
            let baseline = Baseline { timeout: Duration::from_millis(24), max_floor };
            let health = classify_resource(&window, baseline, now + Duration::from_millis(pending_ms));
            assert_eq!(health, expected, "floor {floor_ms} ms, pending for {pending_ms} ms");
        }
    }
}
