//! Divides the stores into placement groups. A partition's replicas share a group, which bounds each store's peers.
//!
//! A new store joins the group in which its zone is scarcest, and otherwise the largest one, so most groups keep the
//! configured size. A group of twice that size splits, and one of less than two thirds of it dissolves.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{REPLICA_COUNT, StoreId, StoreState};

use crate::Availability;
use crate::model::{Model, Store};

/// Three stores in each of three zones, so each has six peers. `journal/placement-groups.md` compares other sizes.
pub const DEFAULT_GROUP_SIZE: usize = 9;

/// Identifies a placement group.
pub type GroupId = u32;

/// The group of each store. It is empty while the cluster is one group.
pub type GroupAssignment = BTreeMap<StoreId, GroupId>;

/// The stores of each group, as indexes into [`Model::stores`].
pub type Groups = BTreeMap<GroupId, Vec<usize>>;

/// Returns the groups. A cluster without an assignment is one group.
pub fn list_groups(model: &Model) -> Groups {
    let mut groups = Groups::new();
    for (index, store) in model.stores.iter().enumerate() {
        if let Some(group) = store.group {
            groups.entry(group).or_default().push(index);
        }
    }
    groups
}

/// Gives a group to each store that needs one, and returns the new assignment.
pub fn assign_groups(model: &mut Model, group_size: usize) -> GroupAssignment {
    let mut groups = list_groups(model);
    groups.retain(|_, stores| {
        stores.retain(|&store| !model.stores[store].is_gone());
        stores.len() >= REPLICA_COUNT.max(group_size - group_size / 3)
    });
    let assigned_stores: BTreeSet<_> = groups.values().flatten().copied().collect();
    let new_stores = (0..model.stores.len())
        .filter(|store| !assigned_stores.contains(store) && is_permanent(&model.stores[*store]));
    if groups.is_empty() {
        groups.insert(0, new_stores.collect());
    } else {
        let zone_count = count_zones(model);
        new_stores.for_each(|store| join_group(model, &mut groups, store, (group_size, zone_count)));
    }
    for group in Vec::from_iter(groups.keys().copied()) {
        for stores in split_group(model, groups.get_mut(&group).expect("the group exists"), group_size) {
            let last_group = *groups.last_key_value().expect("a group exists").0;
            groups.insert(last_group + 1, stores);
        }
    }
    let pairs = groups.iter().flat_map(|(&group, stores)| stores.iter().map(move |&store| (store, group)));
    let assignment = match groups.len() {
        1 => GroupAssignment::new(),
        _ => pairs.map(|(store, group)| (model.stores[store].id, group)).collect(),
    };
    model.set_groups(&assignment);
    assignment
}

/// Returns whether the store is expected to keep its replicas.
fn is_permanent(store: &Store) -> bool {
    store.state == StoreState::Active && store.availability != Availability::Lost
}

/// Returns the number of zones that have an active store.
pub fn count_zones(model: &Model) -> usize {
    let stores = model.stores.iter().filter(|store| store.state == StoreState::Active);
    stores.map(|store| store.zone).collect::<BTreeSet<_>>().len()
}

/// Adds `store` to a group, instead of a lost or draining store of its zone if there is one.
fn join_group(model: &Model, groups: &mut Groups, store: usize, (group_size, zone_count): (usize, usize)) {
    let Store { zone, host, .. } = model.stores[store];
    let is_replaceable =
        |other: usize| model.stores[other].zone == zone && !is_permanent(&model.stores[other]);
    if let Some(other) = groups.values_mut().flatten().find(|other| is_replaceable(**other)) {
        return *other = store;
    }
    let stores = groups.values_mut().min_by_key(|stores| {
        let members = stores.iter().map(|&other| &model.stores[other]);
        let zone_surplus = (members.clone().filter(|other| other.zone == zone).count() * zone_count) as i64
            - stores.len() as i64;
        let host_count = members.filter(|other| other.host == host).count();
        (zone_surplus, stores.len() >= group_size, host_count, Reverse(stores.len()))
    });
    stores.expect("a group exists").push(store);
}

/// Takes groups of `group_size` out of `stores` until fewer than twice that many remain.
fn split_group(model: &mut Model, stores: &mut Vec<usize>, group_size: usize) -> Vec<Vec<usize>> {
    if stores.len() / 2 < group_size {
        return Vec::new();
    }
    model.prepare_shared_counts();
    // New stores come first, and then those that already share their partitions with few others.
    stores.sort_by_cached_key(|&store| {
        let partitions = model.stores[store].partitions.iter().map(|&index| &model.partitions[index]);
        partitions.flat_map(|partition| &partition.targets).collect::<BTreeSet<_>>().len()
    });
    let mut groups = Vec::new();
    while stores.len() / 2 >= group_size {
        groups.push(take_group(model, stores, group_size));
    }
    groups
}

/// Removes `group_size` elements from `stores`: zones in proportion, distinct hosts, and many shared partitions.
fn take_group(model: &Model, stores: &mut Vec<usize>, group_size: usize) -> Vec<usize> {
    // The stores that each zone still owes to the group, in units of 1 / `total_count`.
    let (total_count, mut zone_debts) = (stores.len() as i64, vec![0; model.stores.len()]);
    stores.iter().for_each(|&store| zone_debts[model.stores[store].zone] += group_size as i64);
    let mut host_counts = vec![0; model.stores.len()];
    stores.iter().for_each(|&store| host_counts[model.stores[store].host] += 1);
    let mut group: Vec<usize> = Vec::new();
    while group.len() < group_size {
        let positions = 0..stores.len();
        let position = positions.min_by_key(|&position| {
            let store = &model.stores[stores[position]];
            (
                Reverse(zone_debts[store.zone]),
                model.compute_domain_cost(stores[position], group.iter().copied()).0,
                Reverse(model.count_shared_partitions(stores[position], group.iter().copied())),
                !store.partitions.is_empty(),
                Reverse(host_counts[store.host]),
            )
        });
        let store = stores.remove(position.expect("enough stores remain"));
        zone_debts[model.stores[store].zone] -= total_count;
        group.push(store);
    }
    group
}
