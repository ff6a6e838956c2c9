//! The compaction debt, and the rates of writes and of compaction that follow from it.
//!
//! Ingestion is exempt from the write stalls of RocksDB. Instead, debt gradually lowers the rate at which tables
//! may be written, and raises the rate of compaction. Any overload thus settles where the two balance, without a
//! threshold at which writes stop. The measurements are in `journal/compaction-debt.md`.

use std::time::{Duration, Instant};

use super::picker::{MAX_BACKLOG_RUNS, MAX_RUNS};

/// The debt is the excess of runs over this number, in units of [`RUNS_PER_UNIT`].
const MAX_DEBT_FREE_RUNS: usize = MAX_BACKLOG_RUNS + 1;
const RUNS_PER_UNIT: f64 = 3.0;
/// From this many runs on, compaction has no rate limit, however little is written.
const URGENT_RUNS: usize = 20;

/// The rates are in bytes per second.
const DEBT_FREE_WRITE_RATE: f64 = (256 << 20) as f64;
const MIN_WRITE_RATE: f64 = (1 << 20) as f64;
pub(super) const MIN_COMPACTION_RATE: f64 = (8 << 20) as f64;
const MIN_BULK_WRITE_RATE: f64 = (12 << 20) as f64;
/// Below this rate of writes, space is returned at [`IDLE_COMPACTION_RATE`].
const MAX_IDLE_WRITE_RATE: f64 = (64 << 10) as f64;
const IDLE_COMPACTION_RATE: f64 = (128 << 20) as f64;
/// Without debt, compaction may process this many bytes per byte written. Each unit of debt adds two.
const MIN_WRITE_AMPLIFICATION: f64 = 4.0;
/// The rate of compaction grows with the square of the garbage, up to this multiple of its limit.
const MAX_GARBAGE_RATIO: f64 = 4.0;
/// The time constant of the averages. A compaction lowers the debt in one step, which writers must not see.
const SMOOTHING_TIME: Duration = Duration::from_secs(3);
/// The same for recognizing an idle server and a bulk load. It bridges the interval between checkpoints.
const IDLE_SMOOTHING_TIME: Duration = Duration::from_secs(8);

/// The shape of the tree.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TreeShape {
    /// The sorted runs of the shard that has the most.
    pub run_count: usize,
    /// The input of the compactions that are due.
    pub pending_bytes: u64,
    /// The garbage, as a multiple of the amount at which it is collected.
    pub garbage_ratio: f64,
}

pub(super) struct Debt {
    pub shape: TreeShape,
    average_units: f64,
    /// The average rates at which tables are written, for [`SMOOTHING_TIME`] and [`IDLE_SMOOTHING_TIME`].
    write_rate: f64,
    slow_write_rate: f64,
    updated_at: Instant,
}

impl Debt {
    pub fn new(now: Instant) -> Self {
        // A server that has just started is about to receive requests, and so is not idle.
        let slow_write_rate = MIN_WRITE_RATE;
        Self {
            shape: TreeShape::default(),
            average_units: 0.0,
            write_rate: 0.0,
            slow_write_rate,
            updated_at: now,
        }
    }

    /// Advances the averages to `now`.
    pub fn advance_time(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.updated_at);
        let decay = (-elapsed.div_duration_f64(SMOOTHING_TIME)).exp();
        let units = self.shape.run_count.saturating_sub(MAX_DEBT_FREE_RUNS) as f64 / RUNS_PER_UNIT;
        self.average_units = units + (self.average_units - units) * decay;
        self.write_rate *= decay;
        self.slow_write_rate *= (-elapsed.div_duration_f64(IDLE_SMOOTHING_TIME)).exp();
        self.updated_at += elapsed;
    }

    pub fn record_write(&mut self, byte_count: u64) {
        self.write_rate += byte_count as f64 / SMOOTHING_TIME.as_secs_f64();
        self.slow_write_rate += byte_count as f64 / IDLE_SMOOTHING_TIME.as_secs_f64();
    }

    pub fn is_idle(&self) -> bool {
        self.slow_write_rate < MAX_IDLE_WRITE_RATE
    }

    pub fn is_bulk_load(&self) -> bool {
        self.slow_write_rate > MIN_BULK_WRITE_RATE
    }

    pub fn get_max_write_rate(&self) -> f64 {
        (DEBT_FREE_WRITE_RATE / (1.0 + self.average_units).powi(2)).max(MIN_WRITE_RATE)
    }

    /// Returns the rate of all compactions together, or `None` if the debt is urgent because it slows writers or
    /// loads. Any other debt, such as that of a finished bulk load, is paid slowly.
    pub fn get_compaction_rate(&self, are_writers_held: bool) -> Option<f64> {
        let TreeShape { run_count, garbage_ratio, .. } = self.shape;
        let base_rate = match self.is_idle() && garbage_ratio >= 1.0 {
            true => IDLE_COMPACTION_RATE,
            false => MIN_COMPACTION_RATE * (1.0 + run_count.saturating_sub(MAX_RUNS + 1) as f64 / 4.0),
        };
        let rate = base_rate + self.write_rate * (MIN_WRITE_AMPLIFICATION + 2.0 * self.average_units);
        let garbage_factor =
            if self.is_idle() { 1.0 } else { garbage_ratio.clamp(1.0, MAX_GARBAGE_RATIO).powi(2) };
        (run_count < URGENT_RUNS && !are_writers_held).then_some(rate * garbage_factor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_settled_debt(run_count: usize, garbage_ratio: f64) -> Debt {
        let mut debt = Debt::new(Instant::now());
        debt.shape = TreeShape { run_count, pending_bytes: 0, garbage_ratio };
        debt.advance_time(debt.updated_at + 100 * SMOOTHING_TIME);
        debt
    }

    #[test]
    fn the_write_rate_falls_with_the_square_of_the_debt() {
        let get_rate_mib = |run_count| create_settled_debt(run_count, 0.0).get_max_write_rate() as u64 >> 20;
        assert_eq!([10, 13, 19, 5_000].map(get_rate_mib), [256, 64, 16, 1]);
    }

    #[test]
    fn compaction_is_urgent_only_while_the_debt_limits_writers_or_loads() {
        let mut debt = create_settled_debt(MAX_RUNS + 1, 0.0);
        debt.record_write(90 << 20);
        assert_eq!(debt.get_compaction_rate(true), None);
        assert!(debt.get_compaction_rate(false).is_some_and(|rate| rate > 10.0 * MIN_COMPACTION_RATE));
        debt.advance_time(debt.updated_at + 10 * SMOOTHING_TIME);
        assert!(debt.get_compaction_rate(false).is_some_and(|rate| rate < 1.1 * MIN_COMPACTION_RATE));
        assert_eq!(create_settled_debt(URGENT_RUNS, 0.0).get_compaction_rate(false), None);
    }

    #[test]
    fn an_overload_settles_at_the_rate_of_compaction() {
        const RUN_BYTES: f64 = (128 << 20) as f64;
        for drain_rate in [4e6, 20e6, 100e6] {
            let (mut debt, mut run_count, mut late_bytes) = (create_settled_debt(0, 0.0), 0.0_f64, 0.0);
            for step_index in 0..60_000 {
                let write_rate = debt.get_max_write_rate();
                run_count = (run_count + (write_rate - drain_rate) / 10.0 / RUN_BYTES).max(0.0);
                debt.shape.run_count = run_count as usize;
                debt.advance_time(debt.updated_at + Duration::from_millis(100));
                if step_index >= 50_000 {
                    assert!(
                        (0.7..1.4).contains(&(write_rate / drain_rate)),
                        "{write_rate} against {drain_rate}"
                    );
                    late_bytes += write_rate / 10.0;
                }
            }
            assert!((0.9..1.1).contains(&(late_bytes / 1000.0 / drain_rate)), "{late_bytes} at {drain_rate}");
        }
    }

    #[test]
    fn garbage_is_collected_quickly_if_the_server_is_idle_or_has_far_too_much() {
        let get_rate_mib = |garbage_ratio, written_bytes| {
            let mut debt = create_settled_debt(MAX_RUNS, garbage_ratio);
            debt.record_write(written_bytes);
            debt.advance_time(debt.updated_at + 5 * SMOOTHING_TIME);
            debt.get_compaction_rate(false).unwrap() as u64 >> 20
        };
        assert_eq!(
            [get_rate_mib(1.0, 0), get_rate_mib(1.0, 5 << 20), get_rate_mib(9.0, 5 << 20)],
            [128, 8, 128]
        );
    }
}
