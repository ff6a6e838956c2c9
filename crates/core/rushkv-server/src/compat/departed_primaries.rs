//! The partitions whose former primary has left the slot map, for [`crate::compat::repeated_pipelines`].

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{ClusterMap, Duration, Instant, PartitionId, StoreId};

/// The time for which a library may keep the slot map from before a departure.
const DEPARTURE_WINDOW: Duration = Duration::from_secs(60);

pub(crate) struct DepartedPrimaries {
    /// The replicas at the start of this process, until its first map.
    recovered_partitions: BTreeSet<PartitionId>,
    /// The primary of each partition in the last map.
    primaries: Vec<StoreId>,
    /// The partitions that each other store has lost since it last entered the slot map.
    losses: BTreeMap<StoreId, BTreeSet<PartitionId>>,
    /// The map revision and the time of the latest departure, unless this server has lost the partition since.
    departures: BTreeMap<PartitionId, (u64, Instant)>,
}

impl DepartedPrimaries {
    pub(crate) fn new(recovered_partitions: BTreeSet<PartitionId>) -> Self {
        let (primaries, losses, departures) = Default::default();
        Self { recovered_partitions, primaries, losses, departures }
    }

    /// Records a `map` in which a primary has changed.
    pub(crate) fn record_map(&mut self, map: &ClusterMap, own_store: StoreId, now: Instant) {
        // A restarted server does not know which servers have left.
        let recovered_partitions = std::mem::take(&mut self.recovered_partitions);
        if !recovered_partitions.is_empty() {
            let partitions = map.iter_partition_ids().filter(|id| !recovered_partitions.contains(id));
            self.departures.extend(partitions.map(|partition| (partition, (map.revision, now))));
        }
        let primaries: Vec<_> =
            map.partitions.iter().map(|configuration| configuration.primary.store).collect();
        for (partition, (&former, &current)) in
            map.iter_partition_ids().zip(self.primaries.iter().zip(&primaries))
        {
            if former != current && former == own_store {
                self.departures.remove(&partition);
            } else if former != current {
                self.losses.entry(former).or_default().insert(partition);
            }
        }
        let listed_stores = BTreeSet::from_iter(&primaries);
        for (_, partitions) in self.losses.extract_if(.., |store, _| !listed_stores.contains(store)) {
            self.departures.extend(partitions.into_iter().map(|partition| (partition, (map.revision, now))));
        }
        self.primaries = primaries;
    }

    /// Returns the map revision of a departure for `partition` within [`DEPARTURE_WINDOW`].
    pub(crate) fn find_foreign_departure(&self, partition: PartitionId, now: Instant) -> Option<u64> {
        let &(revision, time) = self.departures.get(&partition)?;
        (now - time < DEPARTURE_WINDOW).then_some(revision)
    }
}
