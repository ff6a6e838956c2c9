//! The placement of a new cluster.

use std::collections::BTreeMap;

use rushkv_types::{ClusterMap, Configuration, EntryId, Epoch, REPLICA_COUNT, StoreId, StoreRecord};

use crate::groups::{assign_groups, list_groups};
use crate::model::{Model, Partition, StoreList};
use crate::regrouping::Quotas;
use crate::{Availability, GroupAssignment, PlanInput, plan_moves};

/// The bound on the planner runs that refine the greedy placement.
const MAX_REFINEMENT_COUNT: usize = 16;

/// The placement of a new cluster.
pub struct Placement {
    /// The stores of each partition, primary first.
    pub partitions: Vec<Vec<StoreId>>,
    /// The placement groups.
    pub groups: GroupAssignment,
}

/// Places the partitions on `stores`, which must be active and at least two. See [`PlanInput::group_size`].
pub fn place_partitions(stores: &[StoreRecord], partition_count: u32, group_size: usize) -> Placement {
    assert!(stores.len() >= 2, "a placement needs two stores, not {}", stores.len());
    let stores = stores.iter().map(|record| (record.member.store, record.clone())).collect();
    let mut map = ClusterMap { stores, ..ClusterMap::default() };
    let availability = map.stores.keys().map(|store| (*store, Availability::Stable)).collect();
    let former_members = BTreeMap::new();
    let empty_map = ClusterMap::default();
    let input = PlanInput {
        primary_limits: &Default::default(),
        lost_links: &Default::default(),
        disks: &BTreeMap::new(),
        map: &empty_map,
        availability: &availability,
        loads: &[],
        former_members: &former_members,
        failed_stores: &Default::default(),
        groups: &GroupAssignment::new(),
        group_size,
        is_balance_paused: false,
    };
    let mut model = Model::new(PlanInput { map: &map, ..input });
    let groups = assign_groups(&mut model, group_size);
    let mut placement = place_greedily(model, partition_count as usize);
    // Moves cost nothing yet, so the cluster starts in the state in which the planner would leave it.
    for _ in 0..MAX_REFINEMENT_COUNT {
        map.partitions = placement.iter().map(|stores| build_first_configuration(&map, stores)).collect();
        let plan = plan_moves(PlanInput { map: &map, groups: &groups, ..input });
        if plan.ready.is_empty() {
            break;
        }
        for planned in plan.ready.into_iter().chain(plan.deferred) {
            let stores = &mut placement[planned.partition];
            let primary = planned.preferred_primary.unwrap_or(stores[0]);
            *stores = planned.targets;
            stores.sort_by_key(|store| *store != primary);
        }
    }
    Placement { partitions: placement, groups }
}

fn place_greedily(mut model: Model, partition_count: usize) -> Vec<Vec<StoreId>> {
    model.set_partition_count(partition_count);
    let mut quotas = Quotas::new(&model, &list_groups(&model), partition_count);
    for index in 0..partition_count {
        let home = Some(quotas.reserve_any());
        let mut targets = StoreList::new();
        while targets.len() < REPLICA_COUNT
            && let Some(store) = model.choose_receiver(index, &targets, false, |_, store| store.group == home)
        {
            targets.push(store);
        }
        targets.sort_by_key(|store| model.stores[*store].primaries.len());
        model.add_partition(Partition { primary: targets[0], targets, ..Partition::default() });
    }
    let list_ids =
        |partition: &Partition| partition.targets.iter().map(|store| model.stores[*store].id).collect();
    model.partitions.iter().map(list_ids).collect()
}

/// Returns the first configuration of a partition on `stores`, primary first.
pub fn build_first_configuration(map: &ClusterMap, stores: &[StoreId]) -> Configuration {
    Configuration {
        epoch: Epoch::FIRST,
        primary_epoch: Epoch::FIRST,
        recovery_epoch: Epoch::NONE,
        primary: map.stores[&stores[0]].member,
        backups: stores[1..].iter().map(|store| map.stores[store].member).collect(),
        targets: stores.to_vec(),
        log_replicas: Vec::new(),
        preferred_primary: None,
        extensions: Default::default(),
        committed: EntryId::default(),
    }
}
