//! Turns noisy rate samples into estimates that stay constant while the load does.
//!
//! The planner settles only on constant input. An estimate is therefore the mean of the first samples after
//! a change, and is then frozen until a moving average leaves the range that Poisson noise can explain.

use rushkv_placement::PartitionLoad;
use rushkv_types::Epoch;
use rushkv_types::control::PrimaryReport;

/// The number of samples after which an estimate is frozen.
const ESTIMATE_SAMPLE_COUNT: u64 = 16;
/// The inverse weight of a new sample in the moving average.
const AVERAGE_WINDOW: u64 = 8;
/// Rates are kept in this fixed-point scale.
const SCALE: u64 = 256;

#[derive(Clone, Copy, Debug, Default)]
struct Estimator {
    estimate: u64,
    moving_average: u64,
    sample_count: u64,
    epoch: Epoch,
    size_bytes: u64,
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
}

impl LoadTable {
    /// Records the report of a partition's current primary. `is_full_interval` is false for a report that
    /// covers too short a time to be a sample.
    pub fn record_report(&mut self, report: &PrimaryReport, is_full_interval: bool) {
        let index = report.partition as usize;
        if self.estimators.len() <= index {
            self.estimators.resize(index + 1, Estimator::default());
        }
        let estimator = &mut self.estimators[index];
        estimator.size_bytes = report.size_bytes.min(1 << 44);
        // The rate across a reconfiguration includes time in which this primary did not serve.
        if std::mem::replace(&mut estimator.epoch, report.epoch) == report.epoch
            && report.is_serving
            && is_full_interval
        {
            estimator.add_sample(u64::from(report.read_rate) + u64::from(report.write_rate));
        }
    }

    /// Returns the load of each partition.
    pub fn list_loads(&self) -> Vec<PartitionLoad> {
        let convert = |estimator: &Estimator| PartitionLoad {
            operation_rate: estimator.estimate / SCALE,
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
