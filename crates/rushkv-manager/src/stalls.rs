//! Finds the partitions that do not serve although their primary works.
//!
//! Two servers may both reach the manager but not each other. The planner then sees two working targets and adds
//! none, and if both are members they take the role of primary from each other after every grace period. A stalled
//! partition therefore gets a third working target, and its primary keeps the role for long enough to fill it. If
//! that target does not end the outage either, for whatever reason, the partition gets a fourth.

use std::collections::BTreeMap;

use rushkv_types::control::PrimaryReport;
use rushkv_types::{Duration, Instant, PartitionId};

/// How long a partition must have been out of service, and the shortest tenure of its primary from then on.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a partition must serve before its outage is forgotten.
const RELAPSE_PERIOD: Duration = Duration::from_secs(4);

const MAX_EXTRA_TARGET_COUNT: usize = 2;
/// Reports are a second apart, so a slower unpaced copy has a faulty link or disk.
const MIN_COPY_BYTES_PER_REPORT: u64 = 1 << 20;

struct Outage {
    started_at: Instant,
    /// One for each [`STALL_TIMEOUT`] without progress.
    extra_target_count: usize,
    /// The bytes that the current primary has reported for its copies.
    copied_bytes: Option<u64>,
    /// Until this time, a copy counts as making progress.
    copying_until: Instant,
    next_failover_at: Instant,
    /// When the partition was last seen out of service.
    observed_at: Instant,
    /// It has served since. A member on a lossy link allows that now and then, so a relapse continues the outage.
    is_paused: bool,
}

/// The partitions that are out of service, or were so recently. This is soft state.
#[derive(Default)]
pub struct StallDetector {
    outages: BTreeMap<PartitionId, Outage>,
}

impl StallDetector {
    /// Records a report of the current primary.
    pub fn record_report(&mut self, report: &PrimaryReport, now: Instant) {
        if report.is_serving && !report.is_blocked {
            return self.record_service(report.partition, now);
        }
        let copied_bytes =
            report.copies.iter().map(|(_, byte_count)| *byte_count).reduce(u64::saturating_add);
        // A fast copy explains the outage. It counts before the timeout, because another target would halve its rate.
        if let Some(outage) = self.outages.get_mut(&report.partition)
            && copied_bytes.unwrap_or(0).saturating_sub(outage.copied_bytes.unwrap_or(0))
                >= MIN_COPY_BYTES_PER_REPORT
        {
            outage.started_at = now;
        }
        let outage = self.record_outage(report.partition, now);
        if copied_bytes > std::mem::replace(&mut outage.copied_bytes, copied_bytes) {
            outage.copying_until = now + STALL_TIMEOUT;
        }
    }

    /// Returns whether a backup that has no other backup may replace a working primary now. A delay is always
    /// safe, and the proposer retransmits.
    pub fn permits_failover(&mut self, partition: PartitionId, now: Instant) -> bool {
        let outage = self.record_outage(partition, now);
        let is_permitted =
            now >= outage.copying_until && (outage.extra_target_count == 0 || now >= outage.next_failover_at);
        if is_permitted {
            (outage.copied_bytes, outage.next_failover_at) = (None, now + STALL_TIMEOUT);
        }
        is_permitted
    }

    /// Returns the partitions that need more than two working targets, and how many more.
    pub fn list_stalled_partitions(&self) -> BTreeMap<PartitionId, usize> {
        let stalled =
            self.outages.iter().filter(|(_, outage)| !outage.is_paused && outage.extra_target_count > 0);
        stalled.map(|(partition, outage)| (*partition, outage.extra_target_count)).collect()
    }

    fn record_service(&mut self, partition: PartitionId, now: Instant) {
        let Some(outage) = self.outages.get_mut(&partition) else { return };
        *outage = Outage {
            is_paused: true,
            copied_bytes: None,
            copying_until: now,
            next_failover_at: now,
            ..*outage
        };
        if now - outage.observed_at >= RELAPSE_PERIOD {
            self.outages.remove(&partition);
        }
    }

    fn record_outage(&mut self, partition: PartitionId, now: Instant) -> &mut Outage {
        let new_outage = Outage {
            started_at: now,
            extra_target_count: 0,
            copied_bytes: None,
            copying_until: now,
            next_failover_at: now,
            observed_at: now,
            is_paused: false,
        };
        let outage = self.outages.entry(partition).or_insert(new_outage);
        if std::mem::take(&mut outage.is_paused) {
            outage.started_at = now.min(outage.started_at + (now - outage.observed_at));
        }
        outage.observed_at = now;
        let timeout_count = ((now - outage.started_at).as_millis() / STALL_TIMEOUT.as_millis()) as usize;
        outage.extra_target_count = timeout_count.clamp(outage.extra_target_count, MAX_EXTRA_TARGET_COUNT);
        outage
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relapse_continues_an_outage_but_the_time_in_service_does_not_count() {
        // Each character is one report per second: `s` is serving, and `x` is not.
        for (reports, is_stalled) in
            [("xxxs", false), ("xxxsx", true), ("xxsxx", true), ("xsxsxsx", false), ("xxxssssx", false)]
        {
            let mut detector = StallDetector::default();
            for (seconds, state) in (0..).zip(reports.chars()) {
                let report = PrimaryReport { is_serving: state == 's', ..Default::default() };
                detector.record_report(&report, Instant::ZERO + Duration::from_secs(seconds));
            }
            assert_eq!(detector.list_stalled_partitions().len(), usize::from(is_stalled), "{reports}");
        }
    }

    #[test]
    fn fast_copy_in_the_report_at_the_timeout_prevents_an_extra_target() {
        for (final_bytes, expected_count) in
            [(MIN_COPY_BYTES_PER_REPORT, 0), (MIN_COPY_BYTES_PER_REPORT - 1, 1)]
        {
            let mut detector = StallDetector::default();
            for (elapsed, byte_count) in [(Duration::ZERO, 0), (STALL_TIMEOUT, final_bytes)] {
                let report =
                    PrimaryReport { copies: vec![(Default::default(), byte_count)], ..Default::default() };
                detector.record_report(&report, Instant::ZERO + elapsed);
            }
            assert_eq!(detector.list_stalled_partitions().len(), expected_count, "{final_bytes} bytes");
        }
    }
}
