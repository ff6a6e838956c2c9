//! Takes roles from a store that has less capacity than the others, and returns them step by step.
//!
//! | Outlier | Evidence | Loses |
//! |---|---|---|
//! | Starved | Its event loop waits for a core | All primaries, and its other roles if that lasts |
//! | Slow | It is saturated, although it serves less than most stores do without saturation | The primaries beyond its capacity |
//!
//! A hot partition is neither. No store becomes an outlier unless most others have spare CPU time, and the number of
//! outliers is bounded. See `journal/slow-servers.md`.

use std::collections::BTreeMap;

use rushkv_placement::MIN_RELEVANT_RATE;
use rushkv_types::control::StoreReport;
use rushkv_types::starvation::CpuDeficit;
use rushkv_types::{Duration, Instant, Member, StoreId};

/// One store in this many may have a limit, and one in this many may be excluded. One always may.
const STORES_PER_LIMIT: usize = 4;
const STORES_PER_EXCLUSION: usize = 10;
/// Below this rate of the whole cluster, a starved store delays too few requests to be worth a change.
const MIN_CLUSTER_RATE: u64 = 100;
/// A store must look slow for this long. A cold cache is over sooner.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(3);
/// A slow store serves less than this share of the median rate.
const MAX_SLOW_RATE_PERCENT: u64 = 90;
/// A limit leaves a slow store this share of the rate that saturated it.
const TARGET_UTILIZATION_PERCENT: u64 = 75;
/// Only more load shows whether a store has recovered. Its limit reaches the mean count in this many steps.
const RAISE_STEP_COUNT: u64 = 4;
/// A store must have spare CPU time for this long before each step. Each relapse doubles that.
const RAISE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RELAPSE_COUNT: u32 = 7;
/// The relapses are forgotten after this time without a limit.
const RELAPSE_RETENTION: Duration = Duration::from_secs(600);

/// The latest report of one running store.
#[derive(Clone, Copy)]
pub struct StoreSample {
    member: Member,
    primary_count: u64,
    rate: u64,
    is_saturated: bool,
    /// One of its primaries does not serve.
    has_outage: bool,
    deficit: CpuDeficit,
}

impl StoreSample {
    /// Summarizes the `report` of `member`, which also answers `backup_read_rate` reads per second as a backup.
    pub fn new(member: Member, report: &StoreReport, backup_read_rate: u32, deficit: CpuDeficit) -> Self {
        let rates = report.primaries.iter().flat_map(|primary| [primary.read_rate, primary.write_rate]);
        let rate = rates.chain([backup_read_rate]).map(u64::from).sum();
        let primary_count = report.primaries.len() as u64;
        let has_outage = report.primaries.iter().any(|primary| !primary.is_serving);
        Self { member, primary_count, rate, is_saturated: report.is_saturated, has_outage, deficit }
    }

    fn has_spare_cpu(&self) -> bool {
        !self.is_saturated && self.deficit < CpuDeficit::NEGLIGIBLE
    }
}

/// What the leader has decided about one store.
#[derive(Default)]
struct Outlier {
    /// The largest number of its primaries. It is absent once the store has fully returned.
    limit: Option<u64>,
    is_excluded: bool,
    /// The limit has risen since it was last lowered.
    was_raised: bool,
    relapse_count: u32,
    /// The last time at which the limit changed, or the store was below it or had no spare CPU time.
    changed_at: Instant,
}

impl Outlier {
    fn lower_limit(&mut self, limit: u64, now: Instant) {
        let is_relapse = std::mem::take(&mut self.was_raised);
        self.relapse_count = (self.relapse_count + u32::from(is_relapse)).min(MAX_RELAPSE_COUNT);
        (self.limit, self.changed_at) = (Some(self.limit.map_or(limit, |old| old.min(limit))), now);
    }

    fn raise_limit(&mut self, sample: &StoreSample, mean_count: u64, now: Instant) {
        let Some(limit) = self.limit else { return };
        if !sample.has_spare_cpu() || sample.primary_count < limit {
            self.changed_at = now;
        } else if now - self.changed_at >= RAISE_INTERVAL * (1 << self.relapse_count) {
            self.limit =
                Some(limit + mean_count.div_ceil(RAISE_STEP_COUNT)).filter(|limit| *limit < mean_count);
            (self.was_raised, self.changed_at) = (true, now);
        }
    }
}

/// The outliers of one leader. This is soft state, and a restart of a store ends its limit.
#[derive(Default)]
pub struct Outliers {
    by_member: BTreeMap<Member, Outlier>,
    slow_since: BTreeMap<Member, Instant>,
}

impl Outliers {
    /// Returns whether `member` should leave all configurations.
    pub fn is_excluded(&self, member: Member) -> bool {
        self.by_member.get(&member).is_some_and(|outlier| outlier.is_excluded)
    }

    /// Records the `samples` of all running stores, and returns the limits of primaries.
    pub fn update_limits(&mut self, samples: &[StoreSample], now: Instant) -> BTreeMap<StoreId, usize> {
        self.release_stores(samples, now);
        self.detect_outliers(samples, now);
        // The planner uses no unfit store, but a partition without service may need this one.
        if samples.iter().any(|sample| sample.has_outage) {
            self.by_member.values_mut().for_each(|outlier| outlier.is_excluded = false);
        }
        let limits = self
            .by_member
            .iter()
            .filter_map(|(member, outlier)| Some((member.store, outlier.limit? as usize)));
        limits.collect()
    }

    fn release_stores(&mut self, samples: &[StoreSample], now: Instant) {
        let primary_count: u64 = samples.iter().map(|sample| sample.primary_count).sum();
        let mean_count = primary_count / samples.len().max(1) as u64;
        self.by_member.retain(|member, outlier| {
            let sample = samples.iter().find(|sample| sample.member.store == member.store);
            outlier.is_excluded &= sample.is_some_and(|sample| sample.deficit >= CpuDeficit::NEGLIGIBLE);
            sample.inspect(|sample| outlier.raise_limit(sample, mean_count, now));
            sample.is_none_or(|sample| sample.member == *member)
                && now - outlier.changed_at < RELAPSE_RETENTION
        });
    }

    fn detect_outliers(&mut self, samples: &[StoreSample], now: Instant) {
        let slow_since = std::mem::take(&mut self.slow_since);
        let mut normal_samples: Vec<_> = samples.iter().filter(|sample| sample.has_spare_cpu()).collect();
        if 2 * normal_samples.len() <= samples.len()
            || samples.iter().map(|sample| sample.rate).sum::<u64>() < MIN_CLUSTER_RATE
        {
            return;
        }
        let middle = normal_samples.len() / 2;
        let median = **normal_samples.select_nth_unstable_by_key(middle, |sample| sample.rate).1;
        for sample in samples {
            if sample.deficit >= CpuDeficit::STARVED {
                self.limit_store(sample, 0, samples.len(), now);
            } else if sample.is_saturated
                && sample.primary_count > 0
                && median.rate >= MIN_RELEVANT_RATE
                && sample.rate * 100 < median.rate * MAX_SLOW_RATE_PERCENT
            {
                let since = slow_since.get(&sample.member).copied().unwrap_or(now);
                if now - since < MIN_SLOW_DURATION {
                    self.slow_since.insert(sample.member, since);
                    continue;
                }
                let capacity = (sample.primary_count * median.rate).min(sample.rate * median.primary_count);
                let limit = capacity / 100 * TARGET_UTILIZATION_PERCENT / median.rate;
                self.limit_store(sample, limit, samples.len(), now);
            }
        }
    }

    /// Lowers the limit of the store of `sample`, and excludes it if its deficit lasts, as far as the budgets allow.
    fn limit_store(&mut self, sample: &StoreSample, limit: u64, store_count: usize, now: Instant) {
        let has_budget = |is_counted: fn(&Outlier) -> bool, stores_per_outlier: usize| {
            let others = self
                .by_member
                .iter()
                .filter(|(member, outlier)| **member != sample.member && is_counted(outlier));
            others.count() < (store_count / stores_per_outlier).max(1)
        };
        // A partition with expensive requests makes each of its primaries look slow.
        if !has_budget(|outlier| outlier.limit.is_some(), STORES_PER_LIMIT) {
            return;
        }
        let is_excluded = sample.deficit >= CpuDeficit::LASTING
            && has_budget(|outlier| outlier.is_excluded, STORES_PER_EXCLUSION);
        let outlier = self.by_member.entry(sample.member).or_default();
        if outlier.limit.is_none_or(|old| limit < old) || is_excluded && !outlier.is_excluded {
            let StoreSample { member, rate, deficit, .. } = *sample;
            tracing::warn!(store = %member.store, rate, ?deficit, limit, is_excluded, "relieving a slow server");
        }
        outlier.is_excluded |= is_excluded;
        outlier.lower_limit(limit, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The primary count, the rate, the saturation and the deficit in milliseconds of a store. A rate of 0 is an outage.
    type Load = (u64, u64, bool, u64);
    const NORMAL: Load = (8, 4_000, false, 0);
    const SLOW: Load = (8, 2_000, true, 0);
    const STARVED: Load = (8, 4_000, false, 300);
    const PAUSING: Load = (8, 4_000, false, 1_000);

    /// Returns the store, the limit and the exclusion of each outlier after `phases`. Each has a number of samples, which are
    /// 1 s apart, and the loads of the first stores. The others of eight are normal.
    fn find_outliers(phases: &[(usize, &[Load])]) -> Vec<(u64, usize, bool)> {
        let (mut outliers, mut now, mut limits) = (Outliers::default(), Instant::ZERO, BTreeMap::new());
        let create_member = |index| Member { store: StoreId(index), incarnation: 1 };
        for loads in phases.iter().flat_map(|&(sample_count, loads)| std::iter::repeat_n(loads, sample_count))
        {
            let loads = (0..8).zip(loads.iter().chain([&NORMAL; 8]));
            let samples = loads.map(|(index, &(primary_count, rate, is_saturated, deficit_ms))| {
                let deficit = CpuDeficit(Duration::from_millis(deficit_ms));
                StoreSample {
                    member: create_member(index),
                    primary_count,
                    rate,
                    is_saturated,
                    has_outage: rate == 0,
                    deficit,
                }
            });
            now += Duration::from_secs(1);
            limits = outliers.update_limits(&samples.collect::<Vec<_>>(), now);
        }
        limits
            .into_iter()
            .map(|(store, limit)| (store.0, limit, outliers.is_excluded(create_member(store.0))))
            .collect()
    }

    #[test]
    fn starved_store_loses_its_primaries_at_once_and_regains_them_in_steps() {
        let starved: (usize, &[Load]) = (1, &[STARVED]);
        assert_eq!(find_outliers(&[starved]), [(0, 0, false)]);
        assert_eq!(find_outliers(&[starved, (4, &[])]), [(0, 4, false)]);
        assert_eq!(find_outliers(&[starved, (20, &[(0, 9_000, true, 0)])]), [(0, 0, false)]);
        assert_eq!(find_outliers(&[starved, (8, &[])]), []);
        assert_eq!(find_outliers(&[starved, (8, &[]), starved, (8, &[])]), [(0, 4, false)]);
    }

    #[test]
    fn slow_store_keeps_the_primaries_that_it_can_serve() {
        assert_eq!(find_outliers(&[(4, &[SLOW])]), [(0, 3, false)]);
    }

    #[test]
    fn budgets_bound_the_limits_and_the_exclusions() {
        assert_eq!(find_outliers(&[(9, &[PAUSING; 3])]), [(0, 0, true), (1, 0, false)]);
        assert_eq!(find_outliers(&[(1, &[PAUSING]), (1, &[STARVED])]), [(0, 0, true)]);
        assert_eq!(find_outliers(&[(1, &[PAUSING]), (1, &[])]), [(0, 0, false)]);
    }

    #[test]
    fn outage_of_any_partition_suspends_an_exclusion() {
        let outage: (usize, &[Load]) = (1, &[PAUSING, (8, 0, false, 0)]);
        assert_eq!(find_outliers(&[(1, &[PAUSING]), outage]), [(0, 0, false)]);
        assert_eq!(find_outliers(&[outage, (1, &[PAUSING])]), [(0, 0, true)]);
    }

    #[test]
    fn burst_hot_partition_and_general_overload_make_no_outlier() {
        assert_eq!(find_outliers(&[(3, &[SLOW]), (1, &[]), (3, &[SLOW])]), []);
        assert_eq!(find_outliers(&[(20, &[(8, 9_000, true, 0)])]), []);
        assert_eq!(find_outliers(&[(20, &[SLOW; 4])]), []);
        assert_eq!(find_outliers(&[(20, &[PAUSING, SLOW, SLOW, STARVED])]), []);
    }
}
