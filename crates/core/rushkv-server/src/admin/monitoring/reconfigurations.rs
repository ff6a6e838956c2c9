//! Measures the outage of each reconfiguration, at the primary of the new configuration.
//!
//! After a change of primary, the outage lasts from the first probe that the former primary left unanswered until the new one has
//! reconciled. After either kind of change, it is at least the longest wait of a request for a commit or a lease.

use std::collections::BTreeMap;

use rushkv_metrics::{DurationHistogram, Report};
use rushkv_replication::Replicator;
use rushkv_types::{Duration, Instant, Member, PartitionId};

/// The requests that a change has delayed are answered within this time after the partition serves again.
const SETTLING_PERIOD: Duration = Duration::from_secs(1);
const OUTAGE_BOUNDS_US: [u64; 11] =
    [5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000, 5_000_000, 10_000_000];

/// A change whose outage is being measured.
pub(super) struct Change {
    is_primary_change: bool,
    pub description: String,
    pub started_at: Instant,
    pub outage: Duration,
    /// It is [`Instant::NEVER`] until the partition serves.
    settled_at: Instant,
}

pub(crate) struct Reconfigurations {
    /// The members, primary first, of each partition of which this store is a member.
    members: BTreeMap<PartitionId, Vec<Member>>,
    changes: BTreeMap<PartitionId, Change>,
    /// The earliest `settled_at` of `changes`, or earlier.
    next_settled_at: Instant,
    /// Indexed by `is_primary_change`.
    outages: [DurationHistogram; 2],
}

impl Default for Reconfigurations {
    fn default() -> Self {
        let help = "The outage of one partition during a change of its primary, or the removal of a backup.";
        let create_histogram = |change| {
            DurationHistogram::new(
                "reconfiguration_outage_seconds",
                help,
                &[("change", change)],
                &OUTAGE_BOUNDS_US,
            )
        };
        Self {
            members: BTreeMap::new(),
            changes: BTreeMap::new(),
            next_settled_at: Instant::NEVER,
            outages: ["backup", "primary"].map(create_histogram),
        }
    }
}

impl Reconfigurations {
    /// Starts to measure those of the changed `partitions` of which this server is the primary.
    pub(crate) fn record_map(&mut self, replicator: &Replicator, partitions: &[PartitionId], now: Instant) {
        let (map, own_member) = (replicator.get_map(), replicator.get_member());
        for &partition in partitions {
            let configuration = &map.partitions[partition];
            let former_members = match configuration.contains_store(own_member.store) {
                true => self.members.insert(partition, configuration.iter_members().collect()),
                false => self.members.remove(&partition),
            };
            if configuration.primary != own_member {
                self.changes
                    .extract_if(partition..=partition, |_, change| change.settled_at == Instant::NEVER)
                    .count();
                continue;
            }
            let Some([former_primary, former_backups @ ..]) = former_members.as_deref() else { continue };
            let get_address = |member: &Member| {
                map.stores.get(&member.store).map_or("a removed server", |record| &record.info.client_address)
            };
            let change = if *former_primary != own_member {
                let silence = replicator.get_peer_silence(*former_primary).unwrap_or_default();
                Change {
                    is_primary_change: true,
                    description: format!("took over as primary from {}", get_address(former_primary)),
                    started_at: Instant(now.0.saturating_sub(silence.as_nanos() as u64)),
                    outage: Duration::ZERO,
                    settled_at: Instant::NEVER,
                }
            } else if let Some(backup) =
                former_backups.iter().find(|backup| !configuration.backups.contains(backup))
            {
                Change {
                    is_primary_change: false,
                    description: format!("waited for the backup {}, and removed it", get_address(backup)),
                    started_at: now,
                    outage: Duration::ZERO,
                    settled_at: now + SETTLING_PERIOD,
                }
            } else {
                continue;
            };
            self.next_settled_at = self.next_settled_at.min(change.settled_at);
            // A change that follows another one at once is part of the same outage.
            let open_change = self.changes.get(&partition);
            if open_change.is_none_or(|open| change.is_primary_change && !open.is_primary_change) {
                self.changes.insert(partition, change);
            }
        }
    }

    /// Records that this server has reconciled `partition` as its primary.
    pub(crate) fn record_promotion(&mut self, partition: PartitionId, now: Instant) {
        if let Some(change) =
            self.changes.get_mut(&partition).filter(|change| change.settled_at == Instant::NEVER)
        {
            change.outage = change.outage.max(now - change.started_at);
            change.settled_at = now + SETTLING_PERIOD;
            self.next_settled_at = self.next_settled_at.min(change.settled_at);
        }
    }

    /// Records a request that waited for a commit or a lease of `partition`.
    pub(super) fn record_wait(&mut self, partition: PartitionId, arrived_at: Instant, now: Instant) {
        if let Some(change) = self.changes.get_mut(&partition) {
            change.started_at = change.started_at.min(arrived_at);
            change.outage = change.outage.max(now - arrived_at);
        }
    }

    /// Ends and returns the measurements that are complete at `now`.
    #[inline]
    pub(super) fn take_settled_changes(&mut self, now: Instant) -> Vec<Change> {
        if now < self.next_settled_at {
            return Vec::new();
        }
        let settled =
            self.changes.extract_if(.., |_, change| change.settled_at <= now).map(|(_, change)| change);
        let settled: Vec<_> = settled.collect();
        for change in &settled {
            self.outages[usize::from(change.is_primary_change)].record_duration(change.outage);
        }
        self.next_settled_at =
            self.changes.values().map(|change| change.settled_at).min().unwrap_or(Instant::NEVER);
        settled
    }

    pub(super) fn describe_outages(&self, report: &mut Report) {
        self.outages.iter().for_each(|histogram| histogram.describe_histogram(report));
    }
}
