//! Turns noisy rate samples into estimates that stay constant while the load does.
//!
//! The planner settles only on constant input. An estimate is therefore the mean of the first samples after
//! a change, and is then frozen until a moving average leaves the range that Poisson noise can explain.
//!
//! Each role swap leaves a cold cache, so the planner must not chase a burst. It receives the estimates of all
//! partitions together, and only once the load has been steady for several seconds.

use rushkv_placement::PartitionLoad;
use rushkv_types::control::PrimaryReport;
use rushkv_types::{Duration, Epoch, Instant};

/// The number of samples after which an estimate is frozen.
const ESTIMATE_SAMPLE_COUNT: u64 = 12;
/// The inverse weight of a new sample in the moving average.
const AVERAGE_WINDOW: u64 = 8;
/// An estimate is steady once it has this many samples.
const STEADY_SAMPLE_COUNT: u64 = 6;
/// The estimates are published while those that are not steady have at most this share of the load.
const MAX_UNSTEADY_PERCENT: u64 = 10;
/// A load that never becomes steady is published at this interval.
const MAX_PUBLICATION_DELAY: Duration = Duration::from_secs(60);
/// Rates are kept in this fixed-point scale.
const SCALE: u64 = 256;

#[derive(Clone, Copy, Debug, Default)]
struct Estimator {
    estimate: u64,
    published_rate: u64,
    moving_average: u64,
    sample_count: u64,
    epoch: Epoch,
    size_bytes: u64,
    recent_rate: Option<u64>,
}

impl Estimator {
    fn add_sample(&mut self, rate: u64) {
        let sample = rate * SCALE;
        self.moving_average = (self.moving_average * (AVERAGE_WINDOW - 1) + sample) / AVERAGE_WINDOW;
        // About five standard deviations of the difference, plus 3% for noise that is not Poisson.
        let tolerance = (2 * (self.estimate * SCALE).isqrt()) + self.estimate * 3 / 100 + 2 * SCALE;
        if self.sample_count == 0 || self.moving_average.abs_diff(self.estimate) > tolerance {
            (self.estimate, self.moving_average, self.sample_count) = (sample, sample, 1);
        } else if self.sample_count < ESTIMATE_SAMPLE_COUNT {
            self.estimate = (self.estimate * self.sample_count + sample) / (self.sample_count + 1);
            self.moving_average = self.estimate;
            self.sample_count += 1;
        }
    }
}

/// The load estimates of all partitions.
#[derive(Default)]
pub struct LoadTable {
    estimators: Vec<Estimator>,
    published_at: Option<Instant>,
    was_steady: bool,
}

impl LoadTable {
    /// Records the report of a partition's current primary. `is_sample` is false if its rates do not show
    /// the demand.
    pub fn record_report(&mut self, report: &PrimaryReport, is_sample: bool) {
        let index = report.partition.to_index();
        if self.estimators.len() <= index {
            self.estimators.resize(index + 1, Estimator::default());
        }
        let estimator = &mut self.estimators[index];
        estimator.size_bytes = report.size_bytes.min(1 << 44);
        // The rate across a reconfiguration includes time in which this primary did not serve.
        if std::mem::replace(&mut estimator.epoch, report.epoch) == report.epoch
            && report.is_serving
            && is_sample
        {
            estimator.add_sample(u64::from(report.read_rate) + u64::from(report.write_rate));
        }
    }

    /// Records the rate of the latest report of a partition for the status. An early report would magnify a burst.
    pub fn record_recent_rate(&mut self, report: &PrimaryReport) {
        self.estimators[report.partition].recent_rate =
            Some(u64::from(report.read_rate) + u64::from(report.write_rate));
    }

    /// Returns the rates of [`Self::record_recent_rate`] by partition.
    pub fn list_recent_rates(&self) -> Vec<Option<u64>> {
        self.estimators.iter().map(|estimator| estimator.recent_rate).collect()
    }

    /// Raises the published rate of the partition of `report` to its rate, without waiting for a steady load.
    pub fn publish_report(&mut self, report: &PrimaryReport) {
        if let Some(estimator) = self.estimators.get_mut(report.partition.to_index()) {
            estimator.published_rate = estimator.published_rate.max(estimator.recent_rate.unwrap_or(0));
        }
    }

    /// Makes the next publication wait for a full set of new samples.
    pub fn discard_samples(&mut self, now: Instant) {
        self.published_at = Some(now);
        self.estimators.iter_mut().for_each(|estimator| estimator.sample_count = 0);
    }

    fn is_steady(&self) -> bool {
        let get_weight = |estimator: &Estimator| (estimator.estimate / SCALE).max(estimator.published_rate);
        let unsteady =
            self.estimators.iter().filter(|estimator| estimator.sample_count < STEADY_SAMPLE_COUNT);
        unsteady.map(get_weight).sum::<u64>() * 100
            <= self.estimators.iter().map(get_weight).sum::<u64>() * MAX_UNSTEADY_PERCENT
    }

    /// Returns the current size and the latest steady rate of each partition.
    pub fn publish_loads(&mut self, now: Instant) -> Vec<PartitionLoad> {
        let is_steady = self.is_steady();
        // A shift also changes many rates by about their tolerance. Those would stay stale, and then be noticed
        // one at a time, causing moves long after the shift. All rates are therefore measured again.
        if std::mem::replace(&mut self.was_steady, is_steady) && !is_steady {
            self.estimators.iter_mut().for_each(|estimator| estimator.sample_count = 0);
        }
        if now - *self.published_at.get_or_insert(now) >= MAX_PUBLICATION_DELAY || is_steady {
            self.published_at = Some(now);
            self.estimators
                .iter_mut()
                .for_each(|estimator| estimator.published_rate = (estimator.estimate + SCALE / 2) / SCALE);
        }
        let convert = |estimator: &Estimator| PartitionLoad {
            operation_rate: estimator.published_rate,
            size_bytes: estimator.size_bytes,
        };
        self.estimators.iter().map(convert).collect()
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::Random;

    use super::*;

    /// Draws a binomial approximation of a Poisson variable.
    fn draw_rate(random: &mut Random, mean: u64) -> u64 {
        (0..mean * 20).filter(|_| random.draw_chance(1, 20)).count() as u64
    }

    #[test]
    fn burst_is_not_published_and_a_lasting_shift_is() {
        let (mut table, mut now) = (LoadTable::default(), Instant::ZERO);
        let mut report_rate = |read_rate: u32, second_count: usize| -> Vec<u64> {
            let report = PrimaryReport { is_serving: true, read_rate, ..PrimaryReport::default() };
            let mut report_second = || {
                now += Duration::from_secs(1);
                table.record_report(&report, true);
                table.publish_loads(now)[0].operation_rate
            };
            (0..second_count).map(|_| report_second()).collect()
        };
        assert_eq!(report_rate(1000, 20).last(), Some(&1000));
        assert_eq!(report_rate(9000, 6), [1000; 6]);
        assert_eq!(report_rate(1000, 20), [1000; 20]);
        assert_eq!(report_rate(9000, 10).last(), Some(&9000));
    }

    #[test]
    fn estimate_is_constant_under_steady_load_and_follows_a_shift() {
        for (seed, mean) in [(1, 5), (2, 40), (3, 400)] {
            let mut random = Random::new(seed);
            let mut estimator = Estimator::default();
            (0..40).for_each(|_| estimator.add_sample(draw_rate(&mut random, mean)));
            let frozen_estimate = estimator.estimate;
            (0..600).for_each(|_| estimator.add_sample(draw_rate(&mut random, mean)));
            assert_eq!(estimator.estimate, frozen_estimate, "mean {mean}");
            (0..4).for_each(|_| estimator.add_sample(draw_rate(&mut random, 10 * mean)));
            assert!((estimator.estimate / SCALE).abs_diff(10 * mean) < 3 * mean, "mean {mean}");
        }
    }
}
