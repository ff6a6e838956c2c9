//! Takes roles from a store that has less capacity than the others, and returns them step by step.
//!
//! | Outlier | Evidence | Loses |
//! |---|---|---|
//! | Starved | Its event loop waits for a core much longer than three quarters of the stores | All primaries. If that lasts without a high load, also its other roles |
//! | Saturated | It has a lasting backlog, and sheds requests or is never idle | The primaries beyond its capacity, except those of hot partitions |
//!
//! No store becomes an outlier unless most others lack that evidence, and the number of outliers is bounded. See
//! `journal/slow-servers.md`.

use std::collections::BTreeMap;

use rushkv_placement::MIN_RELEVANT_RATE;
use rushkv_types::control::{PrimaryReport, StoreReport};
use rushkv_types::extension::Extensions;
use rushkv_types::starvation::{CpuDeficit, CpuUsage, Exclusion, WaitTolerance};
use rushkv_types::{Duration, Instant, Member, StoreId};

/// A store has no spare CPU time from this [`CpuUsage::busy_percent`] on. It is saturated if it also sheds requests, or reaches
/// the second value, as with clients that wait instead.
pub const MIN_BUSY_PERCENT: u8 = 50;
const MIN_SATURATED_PERCENT: u8 = 98;
/// The tolerated share of the wait for a core is twice the upper quartile plus this margin.
const WAIT_MARGIN_PERCENT: u8 = 10;
/// A store with this multiple of the median rate may cause its wait itself, as its network shares its cores.
const HOT_RATE_FACTOR: u64 = 2;
/// One store in this many may have a limit, and one in this many may be excluded. One always may.
const STORES_PER_LIMIT: usize = 4;
const STORES_PER_EXCLUSION: usize = 10;
/// New outliers are this far apart, so that the tolerated wait can follow a general shortage first.
const DETECTION_INTERVAL: Duration = Duration::from_millis(250);
/// Below this rate of the whole cluster, a starved store delays too few requests to be worth a change.
const MIN_CLUSTER_RATE: u64 = 100;
/// A store must be saturated for this long after its first such report, which covers one second. A cold cache is over sooner.
const MIN_SATURATION_DURATION: Duration = Duration::from_secs(2);
/// A limit leaves a saturated store this share of the rate that saturated it.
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
pub struct StoreSample<'a> {
    member: Member,
    primaries: &'a [PrimaryReport],
    primary_count: u64,
    /// The requests per second as a primary, and the reads and entries per second as a backup.
    primary_rate: u64,
    backup_rate: u64,
    usage: CpuUsage,
    deficit: CpuDeficit,
    is_saturated: bool,
}

fn get_rate(primary: &PrimaryReport) -> u64 {
    u64::from(primary.read_rate) + u64::from(primary.write_rate)
}

impl<'a> StoreSample<'a> {
    /// Summarizes the `report` of `member`, which also answers `backup_read_rate` reads per second as a backup.
    pub fn new(
        member: Member,
        report: &'a StoreReport,
        backup_read_rate: u32,
        usage: CpuUsage,
        deficit: CpuDeficit,
        is_shedding: bool,
    ) -> Self {
        let primaries = &report.primaries[..];
        let (primary_count, primary_rate) = (primaries.len() as u64, primaries.iter().map(get_rate).sum());
        let backup_rate = u64::from(backup_read_rate) + u64::from(usage.backup_write_rate);
        let is_saturated =
            usage.busy_percent >= if is_shedding { MIN_BUSY_PERCENT } else { MIN_SATURATED_PERCENT };
        Self { member, primaries, primary_count, primary_rate, backup_rate, usage, deficit, is_saturated }
    }

    fn get_total_rate(&self) -> u64 {
        self.primary_rate + self.backup_rate
    }

    fn has_spare_cpu(&self) -> bool {
        self.usage.busy_percent < MIN_BUSY_PERCENT && self.deficit < CpuDeficit::NEGLIGIBLE
    }

    /// Returns the number of primaries that this saturated store can keep. Its rates show its capacity, so the demand of its
    /// partitions is at least that of the partitions of the `median` store.
    fn compute_capacity(&self, median: &Self) -> u64 {
        let hot_rates = self.primaries.iter().map(get_rate).filter(|&rate| rate > median.primary_rate);
        let (hot_count, hot_rate) = (hot_rates.clone().count() as u64, hot_rates.sum::<u64>());
        let fixed_rate = hot_rate + self.backup_rate.saturating_sub(median.backup_rate);
        let free_rate = (self.primary_rate + fixed_rate - hot_rate) * TARGET_UTILIZATION_PERCENT / 100;
        let (other_count, other_rate) = (self.primary_count - hot_count, self.primary_rate - hot_rate);
        let partition_rate =
            (other_rate / other_count.max(1)).max(median.primary_rate / median.primary_count.max(1));
        hot_count + free_rate.saturating_sub(fixed_rate) / partition_rate.max(1)
    }
}

/// Returns the one of `samples` whose `key` is at the `percentile`, rounded down.
fn find_percentile<'a, Key: Ord>(
    samples: impl Iterator<Item = &'a StoreSample<'a>>,
    percentile: usize,
    key: impl Fn(&StoreSample) -> Key,
) -> Option<&'a StoreSample<'a>> {
    let mut samples: Vec<_> = samples.collect();
    let index = samples.len().checked_sub(1)? * percentile / 100;
    Some(*samples.select_nth_unstable_by_key(index, |sample| key(sample)).1)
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
    saturated_since: BTreeMap<Member, Instant>,
    wait_tolerance: WaitTolerance,
    next_detection_at: Instant,
}

impl Outliers {
    /// Adds the decisions that concern `member` to the `extensions` of the reply to its heartbeat.
    pub fn write_extensions(&self, member: Member, extensions: &mut Extensions) {
        if self.is_excluded(member) {
            extensions.set(&Exclusion);
        }
        if self.wait_tolerance != WaitTolerance::default() {
            extensions.set(&self.wait_tolerance);
        }
    }

    /// Returns whether `member` should leave all configurations.
    fn is_excluded(&self, member: Member) -> bool {
        self.by_member.get(&member).is_some_and(|outlier| outlier.is_excluded)
    }

    /// Makes no further store an outlier before `time`.
    pub fn postpone_detection(&mut self, time: Instant) {
        self.next_detection_at = self.next_detection_at.max(time);
    }

    /// Records the `samples` of all running stores, and returns the limits of primaries.
    pub fn update_limits(&mut self, samples: &[StoreSample], now: Instant) -> BTreeMap<StoreId, usize> {
        let quartile = find_percentile(samples.iter(), 75, |sample| sample.usage.wait_percent);
        let percent =
            quartile.map_or(0, |sample| sample.usage.wait_percent.min(100) * 2 + WAIT_MARGIN_PERCENT);
        self.wait_tolerance = WaitTolerance(percent).max(WaitTolerance::default());
        self.release_stores(samples, now);
        self.detect_outliers(samples, now);
        // The planner uses no unfit store, but a partition without service may need this one.
        if samples.iter().flat_map(|sample| sample.primaries).any(|primary| !primary.is_serving) {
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
        let saturated_since = std::mem::take(&mut self.saturated_since);
        if samples.iter().map(|sample| sample.primary_rate).sum::<u64>() < MIN_CLUSTER_RATE {
            return;
        }
        let find_normal_median = |is_normal: fn(&&StoreSample) -> bool| {
            let normal_samples = samples.iter().filter(is_normal);
            let is_majority = 2 * normal_samples.clone().count() > samples.len();
            find_percentile(normal_samples, 50, |sample| sample.primary_rate).filter(|_| is_majority)
        };
        // The backlog that a starved store causes at its peers must not hide it.
        let Some(unstarved_median) = find_normal_median(|sample| sample.deficit < CpuDeficit::NEGLIGIBLE)
        else {
            return;
        };
        let unsaturated_median = find_normal_median(|sample| sample.has_spare_cpu());
        for sample in samples {
            if sample.deficit >= CpuDeficit::STARVED {
                // The threads of a copy can cause the wait too, and an exclusion would abort it.
                let may_exclude = sample.deficit >= CpuDeficit::LASTING
                    && sample.primaries.iter().all(|primary| primary.copies.is_empty())
                    && sample.get_total_rate() <= unstarved_median.get_total_rate() * HOT_RATE_FACTOR;
                self.limit_store(sample, 0, may_exclude, samples, now);
            } else if sample.is_saturated
                && sample.primary_count > 0
                && let Some(median) = unsaturated_median
                && median.primary_rate.max(sample.get_total_rate()) >= MIN_RELEVANT_RATE
            {
                match saturated_since.get(&sample.member).copied().unwrap_or(now) {
                    since if now - since < MIN_SATURATION_DURATION || now < self.next_detection_at => {
                        self.saturated_since.insert(sample.member, since);
                    }
                    _ => self.limit_store(sample, sample.compute_capacity(median), false, samples, now),
                }
            }
        }
    }

    /// Returns whether fewer than one in `stores_per_outlier` of `store_count` stores, besides `member`, satisfy `is_counted`.
    fn has_budget(
        &self,
        member: Member,
        is_counted: fn(&Outlier) -> bool,
        store_count: usize,
        stores_per_outlier: usize,
    ) -> bool {
        let others =
            self.by_member.iter().filter(|(other, outlier)| **other != member && is_counted(outlier));
        others.count() < (store_count / stores_per_outlier).max(1)
    }

    /// Lowers the limit of the store of `sample`, and excludes it if it `may_exclude`, as far as the budgets allow.
    fn limit_store(
        &mut self,
        sample: &StoreSample,
        limit: u64,
        may_exclude: bool,
        samples: &[StoreSample],
        now: Instant,
    ) {
        let StoreSample { member, primary_rate, backup_rate, usage, deficit, .. } = *sample;
        if self.by_member.get(&member).is_none_or(|outlier| outlier.limit.is_none()) {
            if now < self.next_detection_at {
                return;
            }
            self.next_detection_at = now + DETECTION_INTERVAL;
        }
        // A partition with expensive requests saturates each of its primaries, so only a starved store replaces an outlier.
        if !self.has_budget(member, |outlier| outlier.limit.is_some(), samples.len(), STORES_PER_LIMIT) {
            let has_recovered = |other: &&StoreSample| {
                deficit >= CpuDeficit::STARVED
                    && other.deficit < CpuDeficit::NEGLIGIBLE
                    && self.by_member.get(&other.member).is_some_and(|outlier| outlier.limit.is_some())
            };
            let Some(recovered) = samples.iter().find(has_recovered) else { return };
            self.by_member.entry(recovered.member).or_default().limit = None;
        }
        let is_excluded = may_exclude
            && self.has_budget(member, |outlier| outlier.is_excluded, samples.len(), STORES_PER_EXCLUSION);
        let outlier = self.by_member.entry(member).or_default();
        if outlier.limit.is_none_or(|old| limit < old) || is_excluded && !outlier.is_excluded {
            let store = member.store;
            tracing::warn!(%store, primary_rate, backup_rate, ?usage, ?deficit, limit, is_excluded, "relieving a server");
        }
        outlier.is_excluded |= is_excluded;
        outlier.lower_limit(limit, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rates of the primaries of a store, its rate as a backup, its busy percentage and its deficit in milliseconds.
    /// A rate of 0 is an outage.
    type Load = (&'static [u32], u32, u8, u64);
    const NORMAL: Load = (&[500; 8], 1_000, 0, 0);
    const SLOW: Load = (&[250; 8], 1_000, 100, 0);
    const STARVED: Load = (&[500; 8], 1_000, 0, 300);
    const PAUSING: Load = (&[500; 8], 1_000, 0, 1_000);

    fn create_member(index: u64) -> Member {
        Member { store: StoreId(index), incarnation: 1 }
    }

    /// Returns the store, the limit and the exclusion of each outlier after `phases`. Each has a number of samples, which are
    /// 1 s apart, and the loads of the first stores. The others of eight are normal.
    fn find_outliers(phases: &[(usize, &[Load])]) -> Vec<(u64, usize, bool)> {
        let (mut outliers, mut now, mut limits) = (Outliers::default(), Instant::ZERO, BTreeMap::new());
        let create_primary =
            |&read_rate: &u32| PrimaryReport { read_rate, is_serving: read_rate > 0, ..Default::default() };
        for loads in phases.iter().flat_map(|&(sample_count, loads)| std::iter::repeat_n(loads, sample_count))
        {
            let loads = loads.iter().chain([&NORMAL; 8]).take(8);
            let create_report = |load: &Load| StoreReport {
                primaries: load.0.iter().map(create_primary).collect(),
                ..Default::default()
            };
            let reports: Vec<_> = loads.clone().map(create_report).collect();
            let samples = (0..).zip(loads).zip(&reports).map(|((index, load), report)| {
                let (_, backup_write_rate, busy_percent, deficit_ms) = *load;
                let usage = CpuUsage { wait_percent: 0, busy_percent, backup_write_rate };
                let deficit = CpuDeficit(Duration::from_millis(deficit_ms));
                StoreSample::new(create_member(index), report, 0, usage, deficit, false)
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
        assert_eq!(find_outliers(&[starved, (20, &[(&[], 9_000, 100, 0)])]), [(0, 0, false)]);
        assert_eq!(find_outliers(&[starved, (8, &[])]), []);
        assert_eq!(find_outliers(&[starved, (8, &[]), starved, (8, &[])]), [(0, 4, false)]);
    }

    #[test]
    fn backlog_of_its_peers_does_not_hide_a_starved_store() {
        assert_eq!(find_outliers(&[(1, &[STARVED, SLOW, SLOW, SLOW, SLOW, SLOW])]), [(0, 0, false)]);
    }

    #[test]
    fn saturated_store_keeps_its_hot_partitions_and_the_others_that_it_can_serve() {
        assert_eq!(find_outliers(&[(3, &[SLOW])]), [(0, 3, false)]);
        assert_eq!(find_outliers(&[(3, &[(&[19_000, 500, 500, 500], 1_000, 100, 0)])]), [(0, 1, false)]);
        assert_eq!(find_outliers(&[(3, &[(&[500; 8], 5_000, 100, 0)])]), [(0, 4, false)]);
    }

    #[test]
    fn starved_store_with_a_high_load_stays_a_backup() {
        assert_eq!(find_outliers(&[(9, &[(&[19_000, 500], 1_000, 0, 1_000)])]), [(0, 0, false)]);
        assert_eq!(find_outliers(&[(9, &[(&[], 12_000, 0, 1_000)])]), [(0, 0, false)]);
    }

    #[test]
    fn budgets_bound_the_limits_and_the_exclusions() {
        assert_eq!(find_outliers(&[(1, &[PAUSING; 3])]), [(0, 0, true)]);
        assert_eq!(find_outliers(&[(9, &[PAUSING; 3])]), [(0, 0, true), (1, 0, false)]);
        assert_eq!(find_outliers(&[(1, &[PAUSING]), (1, &[STARVED])]), [(0, 0, true)]);
        assert_eq!(find_outliers(&[(1, &[PAUSING]), (1, &[])]), [(0, 0, false)]);
    }

    #[test]
    fn recovered_store_yields_its_part_of_the_budget_to_a_starved_one() {
        let phases: [(usize, &[Load]); 2] = [(2, &[STARVED; 2]), (1, &[NORMAL, STARVED, STARVED])];
        assert_eq!(find_outliers(&phases), [(1, 0, false), (2, 0, false)]);
    }

    #[test]
    fn outage_of_any_partition_suspends_an_exclusion() {
        let outage: (usize, &[Load]) = (1, &[PAUSING, (&[0], 0, 0, 0)]);
        assert_eq!(find_outliers(&[(1, &[PAUSING]), outage]), [(0, 0, false)]);
        assert_eq!(find_outliers(&[outage, (1, &[PAUSING])]), [(0, 0, true)]);
    }

    #[test]
    fn bursts_and_general_overload_make_no_outlier() {
        assert_eq!(find_outliers(&[(2, &[SLOW]), (1, &[]), (2, &[SLOW])]), []);
        assert_eq!(find_outliers(&[(20, &[(&[250; 8], 1_000, 90, 0)])]), []);
        assert_eq!(find_outliers(&[(20, &[SLOW; 4])]), []);
        assert_eq!(find_outliers(&[(20, &[PAUSING, PAUSING, STARVED, STARVED])]), []);
    }

    #[test]
    fn tolerated_wait_follows_the_upper_quartile() {
        for (wait_percents, expected_percent) in [([2, 2, 5, 75], 30), ([0, 0, 25, 75], 60)] {
            let (report, mut outliers) = (StoreReport::default(), Outliers::default());
            let samples = (0..).zip(wait_percents).map(|(index, wait_percent)| {
                let usage = CpuUsage { wait_percent, ..CpuUsage::default() };
                StoreSample::new(create_member(index), &report, 0, usage, CpuDeficit::default(), false)
            });
            outliers.update_limits(&samples.collect::<Vec<_>>(), Instant::ZERO);
            assert_eq!(outliers.wait_tolerance, WaitTolerance(expected_percent));
        }
    }
}
