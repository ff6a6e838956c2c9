//! What the status says about the servers' disk space.

use rushkv_types::storage::SpaceLevel;
use rushkv_types::{PartitionId, StoreId};

use super::status::join_addresses;
use crate::view::ClusterView;

fn has_level(view: &ClusterView, store: StoreId, level: SpaceLevel) -> bool {
    view.stores[&store].is_up && view.stores[&store].report.disk_space.level == level
}

/// Returns a warning about the servers whose disks are full, and one about those that soon will be.
pub fn list_space_warnings(view: &ClusterView) -> impl Iterator<Item = String> {
    let conditions = [
        (SpaceLevel::Full, "full, so their partitions refuse writes that add data"),
        (SpaceLevel::Low, "almost full"),
    ];
    conditions.into_iter().filter_map(|(level, condition)| {
        let stores: Vec<_> =
            view.stores.keys().copied().filter(|&store| has_level(view, store, level)).collect();
        let addresses = (!stores.is_empty()).then(|| join_addresses(view, &stores))?;
        Some(format!("the disks of {addresses} are {condition}; free space, delete keys, or add servers"))
    })
}

/// Returns whether a member of `partition` has a full disk.
pub fn has_full_disk(view: &ClusterView, partition: PartitionId) -> bool {
    view.state.map.partitions[partition]
        .iter_members()
        .any(|member| has_level(view, member.store, SpaceLevel::Full))
}

/// Names the targets of `partition` that run, but cannot write because even their reserve is used up.
pub fn describe_exhausted_disks(view: &ClusterView, partition: PartitionId) -> Option<String> {
    let targets = view.state.map.partitions[partition].targets.iter().copied();
    let stores: Vec<_> = targets
        .filter(|&store| view.stores[&store].is_unfit && has_level(view, store, SpaceLevel::Full))
        .collect();
    (!stores.is_empty())
        .then(|| format!("no disk space is left on {}; free some there", join_addresses(view, &stores)))
}
