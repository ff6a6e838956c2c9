//! Deletes the records of the stores that have been gone the longest, so that the map does not grow with the cluster's age.
//!
//! The record of a removed store lets an operator reverse the removal, so the latest ones stay. A deletion sends all
//! remaining records to every server, so it happens in batches. A store whose record is deleted cannot return with its data.

use std::collections::BTreeSet;

use rushkv_types::{DeletionRevision, FeatureVersion};

use super::recovery_points::get_points;
use super::{ClusterState, Effects};

/// The number of records that a deletion keeps. It starts at twice that number.
const RETAINED_RECORD_COUNT: usize = 64;

impl ClusterState {
    /// Deletes dead records if there are too many, except those that anything refers to.
    pub(super) fn delete_dead_records(&mut self, effects: &mut Effects) {
        let is_dead = |store: &_| self.map.get_current_member(*store).is_none();
        let mut stores: Vec<_> = self.map.stores.keys().copied().filter(is_dead).collect();
        if stores.len() < 2 * RETAINED_RECORD_COUNT || self.get_feature_version() < FeatureVersion::V1 {
            return;
        }
        let mut needed_stores: BTreeSet<_> = self.get_kept_data().into_keys().collect();
        for configuration in &self.map.partitions {
            let point_stores = get_points(configuration).0.into_iter().map(|point| point.member.store);
            needed_stores.extend(configuration.iter_stores().chain(point_stores).filter(is_dead));
        }
        stores.retain(|store| !needed_stores.contains(store));
        if stores.len() < 2 * RETAINED_RECORD_COUNT {
            return;
        }
        stores.sort_by_key(|store| self.store_revisions[store]);
        for store in &stores[..stores.len() - RETAINED_RECORD_COUNT] {
            self.map.stores.remove(store);
            self.store_revisions.remove(store);
            self.snapshot_counts.remove(store);
        }
        self.former_members.retain(|_, stores| {
            stores.retain(|store| self.map.stores.contains_key(store));
            !stores.is_empty()
        });
        self.map.revision += 1;
        self.map.extensions.set(&DeletionRevision(self.map.revision));
        effects.event_names.push("manager_dead_records_deleted");
    }
}
