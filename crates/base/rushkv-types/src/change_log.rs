//! What a node remembers about the changes of its map, so that it can bring any earlier map of that history up to date.
//!
//! The manager leader, a server that relays the map and a server that stores it all build their deltas here. A delta has the
//! recent [patches](crate::patch) as they were received. For an older base, it has the records that have changed since.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::extension::Extension;
use crate::frame::FrameError;
use crate::patch::{ChangedRecords, Patch, Patches};
use crate::{Address, ClusterMap, FeatureVersion, MapDelta, PartitionId, StoreId};

/// The retained patches have at most this size, which covers a restart of all servers.
const MIN_RETAINED_BYTES: usize = 16 << 10;
const RETAINED_BYTES_PER_RECORD: usize = 32;
/// The approximate size of an encoded store record or configuration.
const RECORD_BYTES: usize = 100;

/// The extension of a delta that asks its receiver to update further servers: their peer addresses and revisions.
#[derive(Default, Serialize, Deserialize)]
pub struct Recipients(pub Vec<(Address, u64)>);

impl Extension for Recipients {
    const TAG: &'static str = "recipients";
}

/// A valid delta that applies to the map that has checked it.
pub struct CheckedDelta {
    /// The delta, with records instead of patches.
    pub delta: MapDelta,
    patches: Vec<Patch>,
}

/// The effect of a [`CheckedDelta`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MapChange {
    /// The partitions whose epoch has changed, in ascending order.
    pub partitions: Vec<PartitionId>,
    /// Some record of a store has changed.
    pub has_store_changes: bool,
    /// A store has joined or left the cluster, or has a new [`crate::StoreInfo`].
    pub has_roster_changes: bool,
    /// The stores that have a new client address.
    pub readdressed_stores: Vec<StoreId>,
}

impl ClusterMap {
    /// Returns the update that `delta` yields, or `None` if it does not lead from this map to a later one of its history.
    /// Fails if no manager can have sent it.
    pub fn check_delta(&self, mut delta: MapDelta) -> Result<Option<CheckedDelta>, FrameError> {
        if !self.is_delta_applicable(&delta) {
            return Ok(None);
        }
        let mut patches = Vec::new();
        if let Some(Patches(all_patches)) = delta.extensions.get()? {
            patches.extend(all_patches.into_iter().skip_while(|patch| patch.base_revision != self.revision));
            if patches.is_empty() {
                return Ok(None);
            }
            let (mut records, mut revision) = (ChangedRecords::default(), self.revision);
            for patch in &patches {
                let is_consecutive = std::mem::replace(&mut revision, patch.revision) == patch.base_revision
                    && patch.base_revision < patch.revision;
                patch
                    .decode_changes(self, &mut records)
                    .filter(|()| is_consecutive)
                    .ok_or(FrameError::InvalidValue)?;
            }
            if revision != delta.revision {
                return Err(FrameError::InvalidValue);
            }
            delta.extensions.remove::<Patches>();
            delta.stores = records.stores.into_values().collect();
            delta.partitions = records.partitions.into_iter().collect();
        }
        self.is_delta_valid(&delta)
            .then_some(Some(CheckedDelta { delta, patches }))
            .ok_or(FrameError::InvalidValue)
    }
}

/// The changes that have led to one map.
#[derive(Default)]
pub struct ChangeLog {
    /// No record has changed after its revision here.
    partition_revisions: Vec<u64>,
    store_revisions: BTreeMap<StoreId, u64>,
    /// Consecutive patches that end at the map's revision, each with the value of `total_bytes` before it.
    patches: VecDeque<(usize, Patch)>,
    total_bytes: usize,
}

impl ChangeLog {
    /// Creates the log of a map whose records have last changed at the given revisions.
    pub fn new(partition_revisions: Vec<u64>, store_revisions: BTreeMap<StoreId, u64>) -> Self {
        Self { partition_revisions, store_revisions, ..Self::default() }
    }

    /// Applies `update` to `map`, which has checked it, and records the change.
    pub fn apply_update(
        &mut self,
        map: &mut ClusterMap,
        CheckedDelta { delta, patches }: CheckedDelta,
    ) -> MapChange {
        let (mut change, deletion_revision) = (MapChange::default(), map.get_deletion_revision());
        for record in &delta.stores {
            let (store, former) = (record.member.store, map.stores.get(&record.member.store));
            // An equal record may have changed and changed back, and another map may be at a revision in between.
            self.store_revisions.insert(store, delta.revision);
            if former != Some(record) {
                change.has_store_changes = true;
                change.has_roster_changes |=
                    former.is_none_or(|former| (&former.info, former.state) != (&record.info, record.state));
                let is_readdressed =
                    former.is_some_and(|former| former.info.client_address != record.info.client_address);
                change.readdressed_stores.extend(is_readdressed.then_some(store));
            }
        }
        change.partitions = map.apply_delta(delta).expect("the map has checked the update");
        if map.get_deletion_revision() != deletion_revision {
            self.store_revisions.retain(|store, _| map.stores.contains_key(store));
            (change.has_store_changes, change.has_roster_changes) = (true, true);
        }
        self.partition_revisions.resize(map.partitions.len(), 0);
        change.partitions.iter().for_each(|&partition| self.partition_revisions[partition] = map.revision);
        self.append_patches(map, patches);
        change
    }

    /// Makes `map` equal to the later `source`, in which only `stores` and the ascending `partitions` differ.
    pub fn copy_changes(
        &mut self,
        map: &mut ClusterMap,
        source: &ClusterMap,
        stores: &[StoreId],
        partitions: &[PartitionId],
    ) {
        let has_patch = source.get_feature_version() >= FeatureVersion::V1
            && source.get_deletion_revision() <= map.revision;
        let patches =
            Vec::from_iter(has_patch.then(|| Patch::encode_changes(map, source, stores, partitions)));
        let delta = source.build_delta(map.revision, stores.iter().copied(), partitions.iter().copied());
        self.apply_update(map, CheckedDelta { delta, patches });
    }

    /// Returns whether the delta from `base_revision` consists of patches.
    pub fn has_patches_from(&self, base_revision: u64) -> bool {
        self.find_patch(base_revision).is_some()
    }

    /// Returns the approximate size of the delta from `base_revision` to `map`.
    pub fn estimate_delta_bytes(&self, map: &ClusterMap, base_revision: u64) -> usize {
        let record_count = (map.stores.len() + map.partitions.len()) as u64;
        match self.find_patch(base_revision) {
            Some(index) => self.total_bytes - self.patches[index].0,
            None if base_revision == 0 => RECORD_BYTES * record_count as usize,
            None => RECORD_BYTES * record_count.min(map.revision.saturating_sub(base_revision)) as usize,
        }
    }

    /// Returns the delta from `base_revision` to `map`.
    pub fn build_delta(&self, map: &ClusterMap, base_revision: u64) -> MapDelta {
        let first_patch = self.find_patch(base_revision);
        if first_patch.is_some() || base_revision >= map.revision {
            let mut delta = map.build_delta(base_revision, [].into_iter(), [].into_iter());
            first_patch.inspect(|&index| {
                delta
                    .extensions
                    .set(&Patches(self.patches.range(index..).map(|(_, patch)| patch.clone()).collect()))
            });
            return delta;
        }
        let stores = self.store_revisions.iter().filter(|(_, revision)| **revision > base_revision);
        let partitions =
            map.iter_partition_ids().filter(|&partition| self.partition_revisions[partition] > base_revision);
        map.build_delta(base_revision, stores.map(|(store, _)| *store), partitions)
    }

    fn find_patch(&self, base_revision: u64) -> Option<usize> {
        self.patches.binary_search_by_key(&base_revision, |(_, patch)| patch.base_revision).ok()
    }

    /// Appends the `patches` that have led to `map`. Without any, the earlier ones no longer reach it.
    fn append_patches(&mut self, map: &ClusterMap, patches: Vec<Patch>) {
        let max_bytes = match patches.len() {
            0 => 0,
            _ => MIN_RETAINED_BYTES + RETAINED_BYTES_PER_RECORD * (map.stores.len() + map.partitions.len()),
        };
        let new_count = patches.len();
        for patch in patches {
            let offset = self.total_bytes;
            self.total_bytes += size_of::<Patch>() + patch.bytes.len();
            self.patches.push_back((offset, patch));
        }
        while self.patches.len() > new_count && self.total_bytes - self.patches[0].0 > max_bytes {
            self.patches.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, StoreInfo, StoreRecord, StoreState};

    #[test]
    fn relayed_delta_has_a_record_that_has_changed_back() {
        let build_delta = |base_revision, revision, state| {
            let member = Member { store: StoreId(1), incarnation: 1 };
            let stores = vec![StoreRecord { member, boot_id: 1, info: StoreInfo::default(), state }];
            MapDelta { base_revision, revision, stores, ..MapDelta::default() }
        };
        let apply_delta = |(map, changes): &mut (ClusterMap, ChangeLog), delta| {
            let update = map.check_delta(delta).unwrap().unwrap();
            changes.apply_update(map, update);
        };
        let (mut relay, mut receiver) = Default::default();
        apply_delta(&mut relay, build_delta(0, 1, StoreState::Active));
        apply_delta(&mut relay, build_delta(1, 3, StoreState::Active));
        apply_delta(&mut receiver, build_delta(0, 2, StoreState::Draining));
        apply_delta(&mut receiver, relay.1.build_delta(&relay.0, 2));
        assert_eq!(receiver.0, relay.0);
    }
}
