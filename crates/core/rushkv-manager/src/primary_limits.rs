//! Limits the primaries of a store that has less capacity than the others.
//!
//! The reported rates count served requests, so such a store looks the least busy. It is *slow* while it is saturated
//! although it serves less than most stores do without saturation. A hot partition or a general overload is not.

use std::collections::BTreeMap;

use rushkv_placement::MIN_RELEVANT_RATE;
use rushkv_types::control::StoreReport;
use rushkv_types::{Duration, Instant, Member, StoreId};

/// The interval of the servers' reports.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The slow samples that lower a limit. A cold cache causes fewer.
const REQUIRED_SAMPLE_COUNT: u32 = 5;
/// A slow store serves less than this share of the median rate.
const MAX_SLOW_RATE_PERCENT: u64 = 90;
/// A limit leaves a store this share of the rate that saturated it.
const TARGET_UTILIZATION_PERCENT: u64 = 75;
/// Only more load shows whether a store has recovered, so a limit ends after this time.
const MAX_LIMIT_DURATION: Duration = Duration::from_secs(600);
/// A limit ends after this time if most other stores are saturated.
const MIN_LIMIT_DURATION: Duration = Duration::from_secs(30);

/// The latest report of one working store.
#[derive(Clone, Copy)]
pub struct StoreSample {
    member: Member,
    primary_count: u64,
    rate: u64,
    is_saturated: bool,
}

impl StoreSample {
    /// Summarizes the `report` of `member`, which also answers `backup_read_rate` reads per second as a backup.
    pub fn new(member: Member, report: &StoreReport, backup_read_rate: u32) -> Self {
        let rates = report.primaries.iter().flat_map(|primary| [primary.read_rate, primary.write_rate]);
        let rate = rates.chain([backup_read_rate]).map(u64::from).sum();
        Self { member, primary_count: report.primaries.len() as u64, rate, is_saturated: report.is_saturated }
    }
}

/// The limits of one leader. This is soft state, and a restart of its store ends a limit.
#[derive(Default)]
pub struct PrimaryLimits {
    /// The number of recent slow samples, and the primary count of the latest.
    slow_counts: BTreeMap<Member, (u32, u64)>,
    /// Each limit, and the time at which it was set.
    limits: BTreeMap<Member, (u64, Instant)>,
    next_sample_at: Instant,
}

impl PrimaryLimits {
    /// Records the `samples` of all working stores if they are due, and returns the limits.
    pub fn update_limits(&mut self, samples: &[StoreSample], now: Instant) -> BTreeMap<StoreId, usize> {
        if now >= self.next_sample_at {
            self.next_sample_at = now + SAMPLE_INTERVAL;
            self.record_samples(samples, now);
        }
        self.limits.iter().map(|(member, (limit, _))| (member.store, *limit as usize)).collect()
    }

    fn record_samples(&mut self, samples: &[StoreSample], now: Instant) {
        let mut unsaturated: Vec<_> = samples.iter().filter(|sample| !sample.is_saturated).collect();
        let has_spare_capacity = 2 * unsaturated.len() > samples.len();
        let duration = if has_spare_capacity { MAX_LIMIT_DURATION } else { MIN_LIMIT_DURATION };
        let has_restarted = |member: &Member| {
            samples.iter().any(|sample| sample.member.store == member.store && sample.member != *member)
        };
        self.limits.retain(|member, (_, set_at)| now - *set_at < duration && !has_restarted(member));
        self.slow_counts.retain(|member, (count, _)| *count > 0 && !has_restarted(member));
        unsaturated.sort_by_key(|sample| sample.rate);
        let median = unsaturated.get(unsaturated.len() / 2);
        let Some(median) = median.filter(|median| has_spare_capacity && median.rate >= MIN_RELEVANT_RATE)
        else {
            return;
        };
        for &StoreSample { member, primary_count, rate, is_saturated } in samples {
            if !is_saturated || primary_count == 0 || rate * 100 >= median.rate * MAX_SLOW_RATE_PERCENT {
                // A store that a failover has relieved has not shown that it can serve its earlier load.
                if let Some((count, earlier_primary_count)) = self.slow_counts.get_mut(&member) {
                    *count -= u32::from(primary_count + 1 >= *earlier_primary_count);
                }
                continue;
            }
            let count = self.slow_counts.remove(&member).map_or(1, |(count, _)| count + 1);
            if count < REQUIRED_SAMPLE_COUNT {
                self.slow_counts.insert(member, (count, primary_count));
            // A partition with expensive requests makes each of its primaries look slow, so most stores stay unlimited.
            } else if self.limits.contains_key(&member) || self.limits.len() < (samples.len() / 4).max(1) {
                let capacity = (primary_count * median.rate).min(rate * median.primary_count);
                let limit = capacity / 100 * TARGET_UTILIZATION_PERCENT / median.rate;
                tracing::warn!(store = %member.store, rate, median_rate = median.rate, limit, "limiting the primaries of a slow server");
                self.limits.insert(member, (limit, now));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The primary count, the rate and the saturation of a store.
    type Load = (u64, u64, bool);
    const NORMAL: Load = (8, 4_000, false);
    const SLOW: Load = (8, 2_000, true);

    /// Returns the limits after `phases`, each of which has a duration in seconds and the loads of four stores.
    fn compute_limits(phases: &[(usize, [Load; 4])]) -> Vec<(u64, usize)> {
        let (mut limits, mut now, mut result) = (PrimaryLimits::default(), Instant::ZERO, BTreeMap::new());
        for loads in phases.iter().flat_map(|&(seconds, loads)| std::iter::repeat_n(loads, seconds)) {
            let samples = (0..).zip(loads).map(|(index, (primary_count, rate, is_saturated))| {
                let member = Member { store: StoreId(index), incarnation: 1 };
                StoreSample { member, primary_count, rate, is_saturated }
            });
            now += SAMPLE_INTERVAL;
            result = limits.update_limits(&samples.collect::<Vec<_>>(), now);
        }
        result.into_iter().map(|(store, limit)| (store.0, limit)).collect()
    }

    #[test]
    fn slow_store_is_limited_across_a_failover_until_the_limit_expires() {
        let (slow, relieved) = ([SLOW, NORMAL, NORMAL, NORMAL], [(0, 0, false), NORMAL, NORMAL, NORMAL]);
        assert_eq!(compute_limits(&[(3, slow), (10, relieved), (2, slow), (500, relieved)]), [(0, 3)]);
        assert_eq!(compute_limits(&[(5, slow), (600, relieved)]), []);
        assert_eq!(compute_limits(&[(5, slow), (30, [NORMAL, SLOW, SLOW, SLOW])]), []);
        assert_eq!(compute_limits(&[(5, slow), (20, [NORMAL, SLOW, NORMAL, NORMAL])]), [(0, 3)]);
    }

    #[test]
    fn burst_hot_partition_and_general_overload_cause_no_limit() {
        let burst = (4, [SLOW, NORMAL, NORMAL, NORMAL]);
        assert_eq!(compute_limits(&[burst, (4, [NORMAL; 4]), burst]), []);
        assert_eq!(compute_limits(&[(20, [(8, 9_000, true), NORMAL, NORMAL, NORMAL])]), []);
        assert_eq!(compute_limits(&[(20, [SLOW, SLOW, NORMAL, NORMAL])]), []);
    }
}
