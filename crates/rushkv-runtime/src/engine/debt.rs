//! The compaction debt, and the rates of writes and of compaction that follow from it.
//!
//! Ingestion is exempt from the write stalls of RocksDB. Instead, debt gradually lowers the rate at which tables
//! may be written, and raises the rate of compaction. Any overload thus settles where the two balance, without a
//! threshold at which writes stop. The measurements are in `journal/compaction-debt.md`.

use std::time::{Duration, Instant};

/// Level 0 is compacted from this many tables on. Each such compaction rewrites the base level, and each table
/// costs every load a filter lookup.
pub(super) const LEVEL_ZERO_TRIGGER: usize = 6;
pub(super) const LEVEL_COUNT: usize = 7;
pub(super) const LEVEL_MULTIPLIER: u64 = 10;
/// Level 0 grows to about this many tables while one compaction of it runs.
const MAX_NORMAL_LEVEL_ZERO_TABLES: usize = 2 * LEVEL_ZERO_TRIGGER;
const LEVEL_ZERO_TABLES_PER_UNIT: f64 = 4.0;
/// One unit of debt is an excess of one base level, but at least this, so that a small server absorbs bursts too.
const MIN_UNIT_BYTES: u64 = 512 << 20;
/// From this many tables on, compaction has no rate limit, however little is written.
const URGENT_LEVEL_ZERO_TABLES: usize = 24;

/// The rates are in bytes per second.
const DEBT_FREE_WRITE_RATE: f64 = (256 << 20) as f64;
const MIN_WRITE_RATE: f64 = (1 << 20) as f64;
pub(super) const MIN_COMPACTION_RATE: f64 = (8 << 20) as f64;
/// Without debt, compaction may process this many bytes per byte written. Each unit of debt adds two.
const MIN_WRITE_AMPLIFICATION: f64 = 4.0;
/// The time constant of the averages. A compaction lowers the debt in one step, which writers must not see.
const SMOOTHING_TIME: Duration = Duration::from_secs(3);

/// The shape of the tree.
#[derive(Clone, Debug, Default)]
pub(super) struct TreeShape {
    pub level_zero_table_count: usize,
    /// The size of each level, from level 0 on.
    pub level_bytes: Vec<u64>,
}

impl TreeShape {
    /// Returns the bytes by which the upper levels together exceed the targets that RocksDB derives from the last one.
    /// A compaction from one of them into the next does not change it.
    fn compute_excess_bytes(&self, base_level_bytes: u64) -> u64 {
        let Some((&last_bytes, upper_levels)) = self.level_bytes.split_last() else { return 0 };
        let targets =
            std::iter::successors(Some(last_bytes), |byte_count| Some(byte_count / LEVEL_MULTIPLIER));
        let target_bytes: u64 = targets.skip(1).take_while(|&byte_count| byte_count > base_level_bytes).sum();
        // Level 0 and the base level may each have `base_level_bytes`.
        upper_levels.iter().sum::<u64>().saturating_sub(target_bytes + 2 * base_level_bytes)
    }
}

pub(super) struct Debt {
    base_level_bytes: u64,
    level_zero_table_count: usize,
    pub table_bytes: u64,
    /// The usual output of one compaction, at most.
    pub compaction_bytes: u64,
    /// The debt of the last recorded shape, and its average.
    latest_units: f64,
    average_units: f64,
    /// The average rate at which tables are written.
    write_rate: f64,
    updated_at: Instant,
}

impl Debt {
    pub fn new(base_level_bytes: u64, now: Instant) -> Self {
        Self {
            base_level_bytes,
            level_zero_table_count: 0,
            table_bytes: 0,
            compaction_bytes: 0,
            latest_units: 0.0,
            average_units: 0.0,
            write_rate: 0.0,
            updated_at: now,
        }
    }

    /// Advances the averages to `now`.
    pub fn advance_time(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.updated_at);
        let decay = (-elapsed.div_duration_f64(SMOOTHING_TIME)).exp();
        self.average_units = self.latest_units + (self.average_units - self.latest_units) * decay;
        self.write_rate *= decay;
        self.updated_at += elapsed;
    }

    pub fn record_shape(&mut self, shape: &TreeShape) {
        self.level_zero_table_count = shape.level_zero_table_count;
        self.table_bytes = shape.level_bytes.iter().sum();
        self.compaction_bytes = self.table_bytes.min(2 * self.base_level_bytes);
        let excess_table_count = shape.level_zero_table_count.saturating_sub(MAX_NORMAL_LEVEL_ZERO_TABLES);
        self.latest_units = excess_table_count as f64 / LEVEL_ZERO_TABLES_PER_UNIT
            + shape.compute_excess_bytes(self.base_level_bytes) as f64
                / self.base_level_bytes.max(MIN_UNIT_BYTES) as f64;
    }

    pub fn record_write(&mut self, byte_count: u64) {
        self.write_rate += byte_count as f64 / SMOOTHING_TIME.as_secs_f64();
    }

    pub fn get_write_rate(&self) -> f64 {
        self.write_rate
    }

    pub fn get_max_write_rate(&self) -> f64 {
        (DEBT_FREE_WRITE_RATE / (1.0 + self.average_units).powi(2)).max(MIN_WRITE_RATE)
    }

    /// Returns the rate of all compactions together, or `None` if the debt is urgent because it slows writers or
    /// loads. Any other debt, such as that of a finished bulk load, is paid slowly.
    pub fn get_compaction_rate(&self, are_writers_held: bool) -> Option<f64> {
        let is_urgent = self.level_zero_table_count >= URGENT_LEVEL_ZERO_TABLES || are_writers_held;
        let waiting_table_count = self.level_zero_table_count.saturating_sub(LEVEL_ZERO_TRIGGER) as f64;
        let base_rate = MIN_COMPACTION_RATE * (1.0 + waiting_table_count / 2.0);
        (!is_urgent)
            .then_some(base_rate + self.write_rate * (MIN_WRITE_AMPLIFICATION + 2.0 * self.average_units))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE_LEVEL_BYTES: u64 = 512 << 20;

    fn create_shape(level_zero_table_count: usize, level_mib: [u64; 4]) -> TreeShape {
        TreeShape { level_zero_table_count, level_bytes: level_mib.map(|mib| mib << 20).to_vec() }
    }

    fn create_settled_debt(shape: &TreeShape) -> Debt {
        let mut debt = Debt::new(BASE_LEVEL_BYTES, Instant::now());
        debt.record_shape(shape);
        debt.advance_time(debt.updated_at + 100 * SMOOTHING_TIME);
        debt
    }

    #[test]
    fn the_write_rate_falls_with_the_square_of_the_debt() {
        let get_rate_mib = |shape| create_settled_debt(&shape).get_max_write_rate() as u64 >> 20;
        assert_eq!(get_rate_mib(create_shape(12, [512, 512, 3_000, 30_000])), 256);
        assert_eq!(get_rate_mib(create_shape(16, [512, 512, 3_000, 30_000])), 64);
        assert_eq!(get_rate_mib(create_shape(12, [1_536, 512, 3_512, 30_000])), 16);
        assert_eq!(get_rate_mib(create_shape(5_000, [512, 300, 3_000, 30_000])), 1);
    }

    #[test]
    fn compaction_is_urgent_only_while_the_debt_limits_writers_or_loads() {
        let mut debt = create_settled_debt(&create_shape(6, [512, 4_608, 3_000, 30_000]));
        debt.record_write(90 << 20);
        assert_eq!(debt.get_compaction_rate(true), None);
        assert!(debt.get_compaction_rate(false).is_some_and(|rate| rate > 10.0 * MIN_COMPACTION_RATE));
        debt.advance_time(debt.updated_at + 10 * SMOOTHING_TIME);
        assert!(debt.get_compaction_rate(false).is_some_and(|rate| rate < 1.1 * MIN_COMPACTION_RATE));
        debt.record_shape(&create_shape(URGENT_LEVEL_ZERO_TABLES, [1, 0, 0, 0]));
        assert_eq!(debt.get_compaction_rate(false), None);
    }

    #[test]
    fn an_overload_settles_at_the_speed_of_compaction() {
        for drain_rate in [4 << 20, 20 << 20, 100 << 20] {
            let mut debt = Debt::new(BASE_LEVEL_BYTES, Instant::now());
            let mut shape = create_shape(0, [0, 256, 0, 1_000]);
            for step_index in 0..60_000 {
                let write_rate = debt.get_max_write_rate() as u64;
                shape.level_bytes[1] =
                    (shape.level_bytes[1] + write_rate / 10).saturating_sub(drain_rate / 10);
                debt.record_shape(&shape);
                debt.advance_time(debt.updated_at + Duration::from_millis(100));
                let is_settled = write_rate.abs_diff(drain_rate) < drain_rate / 10;
                assert!(
                    step_index < 55_000 || is_settled,
                    "write_rate {write_rate}, drain_rate {drain_rate}"
                );
            }
        }
    }
}
