//! The partitions that `SCAN` and `KEYS` cover on this server, and the checks of `DBSIZE` and `FLUSHALL`.
//!
//! A stock client sends these commands to one server after another, from a list that may be outdated. A partition that moves
//! to a server which the client has passed, or does not know, would be missed. So a scan also covers the partitions that
//! this server has *lost*, and [`crate::forwarded_scans`] fetches their keys. That returns some keys twice, which `SCAN`
//! permits. A count or a flush cannot be repeated harmlessly, so they fail instead. See `journal/cluster-scans.md`.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{ClusterMap, Duration, Instant, Member, PartitionId, StoreId};

/// A scan covers the partitions that were lost this long before it started, even if its connection is newer.
const SCAN_WINDOW: Duration = Duration::from_secs(600);
/// The longest time that a client is assumed to need for `DBSIZE` or `FLUSHALL` on all servers.
pub(crate) const BROADCAST_WINDOW: Duration = Duration::from_secs(2);

/// A `SCAN` cursor is a position, in this many bits, and above it the scan's start revision.
const POSITION_BITS: u32 = 46;
/// The start revision is stored as 1 plus its remainder by this. 0 stands for the oldest revision.
const REVISION_MODULUS: u64 = (1 << 17) - 1;

/// What the client of a connection is known to have seen, as revisions of the map.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClientRevisions {
    /// The revision at the connection's start, or at its last request for the slot map.
    pub topology: u64,
    /// The revision at the connection's start, or at the end of its last scan.
    pub scan: u64,
    /// The revision at which the connection was last told that its slot map is outdated.
    pub warning: u64,
}

#[derive(Clone, Copy)]
struct Loss {
    revision: u64,
    time: Instant,
}

/// The history of this server's primaries.
#[derive(Default)]
pub(crate) struct ScanCoverage {
    led_partitions: BTreeSet<PartitionId>,
    /// The partitions that an earlier process may have led. They count as lost at the registration of this one.
    inherited_partitions: Option<BTreeSet<PartitionId>>,
    /// The latest loss of each partition.
    losses: BTreeMap<PartitionId, Loss>,
    /// For each store that leads a partition, the revision since which it has been in the slot map, or 0 if that is unknown.
    join_revisions: BTreeMap<StoreId, u64>,
    changed_at: Option<Instant>,
}

impl ScanCoverage {
    /// Starts the history of a process that has found replicas of `stored_partitions`.
    pub(crate) fn new(stored_partitions: impl Iterator<Item = PartitionId>) -> Self {
        Self { inherited_partitions: Some(stored_partitions.collect()), ..Self::default() }
    }

    /// Returns whether [`Self::record_map`] needs every map, and not only those in which a primary has changed.
    pub(crate) fn is_awaiting_registration(&self) -> bool {
        self.inherited_partitions.is_some()
    }

    /// Records the primaries of `map`. `own_address` is the client address of this server.
    pub(crate) fn record_map(
        &mut self,
        map: &ClusterMap,
        own_member: Member,
        own_address: &str,
        now: Instant,
    ) {
        let is_first_map = self.join_revisions.is_empty();
        let mut join_revisions = BTreeMap::new();
        let mut led_partitions = BTreeSet::new();
        for (partition, configuration) in map.partitions.iter().enumerate() {
            let store = configuration.primary.store;
            let revision = if is_first_map { 0 } else { map.revision };
            join_revisions
                .entry(store)
                .or_insert_with(|| *self.join_revisions.get(&store).unwrap_or(&revision));
            led_partitions.extend((store == own_member.store).then_some(PartitionId::from_index(partition)));
        }
        self.join_revisions = join_revisions;
        if let Some(inherited_partitions) = &mut self.inherited_partitions {
            // The replicas of the store that this one has replaced are unknown.
            let mut records = map.stores.values().filter(|record| record.member.store != own_member.store);
            if inherited_partitions.is_empty()
                && records.any(|record| record.info.client_address == own_address)
            {
                inherited_partitions.extend(map.iter_partition_ids());
            }
            match map.is_current(own_member) {
                true => self.led_partitions.extend(self.inherited_partitions.take().into_iter().flatten()),
                false => led_partitions.extend(inherited_partitions.iter()),
            }
        }
        let loss = Loss { revision: map.revision, time: now };
        self.losses
            .extend(self.led_partitions.difference(&led_partitions).map(|&partition| (partition, loss)));
        if !is_first_map && led_partitions != self.led_partitions {
            self.changed_at = Some(now);
        }
        self.led_partitions = led_partitions;
    }

    /// Returns the *start revision* of a scan that starts now. It covers every partition that was lost at or after it.
    pub(crate) fn compute_start_revision(&self, client: ClientRevisions, now: Instant) -> u64 {
        let recent_losses = self.losses.values().filter(|loss| now - loss.time < SCAN_WINDOW);
        recent_losses.map(|loss| loss.revision).fold(client.scan + 1, u64::min)
    }

    /// Returns whether a scan with `start_revision` covers `partition`.
    pub(crate) fn is_covered(
        &self,
        map: &ClusterMap,
        partition: PartitionId,
        start_revision: u64,
        client: ClientRevisions,
    ) -> bool {
        self.led_partitions.contains(&partition)
            || self.losses.get(&partition).is_some_and(|loss| loss.revision >= start_revision)
            || self.is_lost_to_unknown_server(map, partition, client.topology)
    }

    /// Returns whether this server has lost a partition to one that the slot map of `revision` lacks.
    pub(crate) fn has_loss_to_unknown_server(&self, map: &ClusterMap, revision: u64) -> bool {
        self.losses.keys().any(|&partition| self.is_lost_to_unknown_server(map, partition, revision))
    }

    /// Returns whether this server has gained or lost a partition within [`BROADCAST_WINDOW`].
    pub(crate) fn has_recent_change(&self, now: Instant) -> bool {
        self.changed_at.is_some_and(|time| now - time < BROADCAST_WINDOW)
    }

    fn is_lost_to_unknown_server(&self, map: &ClusterMap, partition: PartitionId, revision: u64) -> bool {
        self.losses.get(&partition).is_some_and(|loss| loss.revision > revision)
            && !self.led_partitions.contains(&partition)
            && map.find_configuration(partition).is_some_and(|configuration| {
                self.join_revisions.get(&configuration.primary.store).is_none_or(|&joined| joined > revision)
            })
    }
}

/// Returns the cursor for `position`, which is not 0, when the map is at `map_revision`.
pub(crate) fn encode_cursor(position: u64, start_revision: u64, map_revision: u64) -> u64 {
    let is_representable = map_revision.saturating_sub(start_revision) < REVISION_MODULUS / 2;
    let tag = if is_representable { 1 + start_revision % REVISION_MODULUS } else { 0 };
    position | (tag << POSITION_BITS)
}

/// Returns the position and the start revision in `cursor`, or `None` if no scan returns it.
pub(crate) fn decode_cursor(cursor: u64, map_revision: u64) -> Option<(u64, u64)> {
    let start_revision = match cursor >> POSITION_BITS {
        0 => 0,
        tag @ ..=REVISION_MODULUS => {
            let latest_revision = map_revision + 1;
            let age = (latest_revision % REVISION_MODULUS + REVISION_MODULUS + 1 - tag) % REVISION_MODULUS;
            latest_revision.saturating_sub(age)
        }
        _ => return None,
    };
    Some((cursor % (1 << POSITION_BITS), start_revision))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_keeps_its_start_revision_or_an_older_one() {
        let position = (1 << POSITION_BITS) - 1;
        for start_revision in [0, 1, REVISION_MODULUS - 1, REVISION_MODULUS, 5 * REVISION_MODULUS + 7] {
            for (age, expected) in [(0, start_revision), (60_000, start_revision), (70_000, 0)] {
                let cursor = encode_cursor(position, start_revision, start_revision + age);
                assert!(i64::try_from(cursor).is_ok());
                assert_eq!(decode_cursor(cursor, start_revision + age + 60_000), Some((position, expected)));
            }
        }
        assert_eq!(decode_cursor(encode_cursor(5, 8, 7), 7), Some((5, 8)));
    }
}
