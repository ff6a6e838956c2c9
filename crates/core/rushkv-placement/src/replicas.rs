//! Copies that spread replicas over failure domains and even out their number and size.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rushkv_types::REPLICA_COUNT;
use rushkv_types::storage::SpaceLevel;

use crate::MoveReason;
use crate::groups::{GroupId, list_groups};
use crate::model::{Model, Store, StoreList};
use crate::repair::choose_preferred;

/// The bound on the replicas that the count pass examines in one plan.
const MAX_EXAMINED_COUNT: usize = 2_000_000;
/// The number of movable replicas among which the one with the least pair sharing is chosen.
const CANDIDATE_COUNT: usize = 32;
/// A zone is skipped after this many of its stores have found no donor.
const MAX_ZONE_FAILURE_COUNT: u32 = 4;

/// A full disk whose replicas are within its capacity starts no further move while this much is leaving it.
const MAX_LEAVING_BYTES: u64 = 128 << 20;

/// A store is too large when it exceeds the mean by this share and by [`MIN_EXCESS_BYTES`].
const EXCESS_BYTES_PERCENT: u64 = 20;
const MIN_EXCESS_BYTES: u64 = 1 << 30;
/// The smallest size difference for which two replicas are exchanged.
const MIN_EXCHANGE_BYTES: u64 = 128 << 20;

/// Moves a replica of each partition that could use more hosts or zones than it does.
pub fn spread_replicas(model: &mut Model) {
    let balanced = model.list_balanced_stores();
    let open_hosts: BTreeSet<_> = balanced.iter().map(|store| model.stores[*store].host).collect();
    let open_stores = balanced.iter().filter(|store| !model.is_overfull(**store));
    let open_zones: BTreeSet<_> = open_stores.map(|store| model.stores[*store].zone).collect();
    for index in 0..model.partitions.len() {
        let partition = &model.partitions[index];
        if !partition.is_settled || partition.members.len() != REPLICA_COUNT || model.is_plan_full() {
            continue;
        }
        if can_spread(model, index, &open_hosts, |store| store.host)
            || can_spread(model, index, &open_zones, |store| store.zone)
        {
            spread_partition(model, index);
        }
    }
}

/// Returns whether an open domain has at least two replicas fewer than the partition's fullest domain.
fn can_spread(
    model: &Model,
    index: usize,
    open_domains: &BTreeSet<usize>,
    get_domain: fn(&Store) -> usize,
) -> bool {
    let domains = model.partitions[index].targets.iter().map(|store| get_domain(&model.stores[*store]));
    let count_replicas = |domain: usize| domains.clone().filter(|other| *other == domain).count();
    let highest_count = domains.clone().map(count_replicas).max().unwrap_or(0);
    highest_count > 1 && open_domains.iter().any(|domain| count_replicas(*domain) + 2 <= highest_count)
}

fn spread_partition(model: &mut Model, index: usize) {
    let partition = &model.partitions[index];
    let donor = partition.targets.iter().copied().max_by_key(|&store| {
        let cost = model.compute_domain_cost(store, partition.targets.iter().copied());
        (cost, store != partition.primary, model.stores[store].partitions.len())
    });
    let Some(donor) = donor else { return };
    let others: StoreList = partition.targets.iter().copied().filter(|store| *store != donor).collect();
    let size_bytes = partition.size_bytes;
    let filter = |candidate: usize, store: &Store| {
        candidate != donor && store.is_balanced() && store.has_room(size_bytes)
    };
    let Some(receiver) = model.choose_receiver(index, &others, false, filter) else { return };
    let old_cost = model.compute_domain_cost(donor, others.iter().copied());
    let new_cost = model.compute_domain_cost(receiver, others.iter().copied());
    let is_better = new_cost.0 < old_cost.0 || new_cost < old_cost && !model.is_overfull(receiver);
    if is_better && !model.is_unreachable(index, receiver) {
        let targets = model.replace_target(index, donor, receiver);
        let preferred = choose_preferred(model, index, &targets);
        let is_ready = model.has_copy_capacity(index, &targets);
        model.record_move(index, targets, preferred, MoveReason::Spread, is_ready);
    }
}

/// Moves replicas off each almost full disk, the largest backups first, to the stores with the fewest replicas.
pub fn relieve_full_disks(model: &mut Model) {
    let mut receivers = model.list_balanced_stores();
    for donor in receivers.clone() {
        if !model.stores[donor].is_almost_full() && model.stores[donor].disk.level != SpaceLevel::Full {
            continue;
        }
        let mut indexes = model.stores[donor].partitions.clone();
        indexes.sort_by_key(|&index| {
            (model.partitions[index].primary == donor, Reverse(model.partitions[index].size_bytes))
        });
        receivers.retain(|&store| model.stores[store].has_room(0));
        for index in indexes {
            let store = &model.stores[donor];
            // A full disk refuses the writes of every partition, however small. Its level lags behind the moves.
            let must_move = store.is_almost_full() && model.partitions[index].size_bytes > 0
                || store.disk.level == SpaceLevel::Full
                    && (store.leaving_bytes < MAX_LEAVING_BYTES || model.partitions[index].size_bytes == 0);
            if !must_move || model.is_plan_full() {
                continue;
            }
            let candidates =
                receivers.iter().filter(|&&receiver| model.can_move_replica(index, donor, receiver));
            if let Some(&receiver) = candidates.min_by_key(|&&store| {
                (model.stores[store].group != model.stores[donor].group, model.stores[store].partitions.len())
            }) {
                let targets = model.replace_target(index, donor, receiver);
                let preferred = choose_preferred(model, index, &targets);
                let is_ready = model.has_copy_capacity(index, &targets);
                model.record_move(index, targets, preferred, MoveReason::Space, is_ready);
            }
        }
    }
}

/// Evens out the replica counts within each group, except in `busy_groups`, whose counts are about to change.
pub fn balance_replica_counts(model: &mut Model, busy_groups: &BTreeSet<GroupId>) {
    for (group, stores) in list_groups(model) {
        if !busy_groups.contains(&group) {
            balance_group_counts(model, stores);
        }
    }
}

/// Moves backups from the fullest of `stores` to the emptiest. No store both gives and receives in an even
/// group that has grown, so the number of copies is minimal.
fn balance_group_counts(model: &mut Model, mut stores: Vec<usize>) {
    stores.retain(|&store| model.stores[store].is_balanced());
    let get_key = |model: &Model, store: usize| (model.stores[store].partitions.len(), store);
    let mut donors: BTreeSet<_> = stores.into_iter().map(|store| get_key(model, store)).collect();
    let mut receivers = donors.clone();
    let mut zone_failure_counts = vec![0; model.stores.len()];
    let mut examined_count = 0;
    while let Some((count, receiver)) = receivers.pop_first()
        && donors.last().is_some_and(|fullest| fullest.0 >= count + 2)
        && examined_count < MAX_EXAMINED_COUNT
        && !model.is_plan_full()
    {
        let failure_count = &mut zone_failure_counts[model.stores[receiver].zone];
        let store = &model.stores[receiver];
        // A lack of space says nothing about the other stores of the zone.
        let has_usual_room = store.has_room(store.bytes / count.max(1) as u64);
        if *failure_count >= MAX_ZONE_FAILURE_COUNT || !store.has_room(0) {
            continue;
        }
        model.prepare_shared_counts();
        let found = donors.range((count + 2, 0)..).rev().find_map(|&(_, donor)| {
            choose_backup(model, donor, receiver, &mut examined_count).map(|index| (donor, index))
        });
        let Some((donor, index)) = found else {
            *failure_count += u32::from(has_usual_room);
            continue;
        };
        for store in [donor, receiver] {
            donors.remove(&get_key(model, store));
            receivers.remove(&get_key(model, store));
        }
        let targets = model.replace_target(index, donor, receiver);
        let is_ready = model.has_copy_capacity(index, &targets);
        model.record_move(index, targets, None, MoveReason::ReplicaCount, is_ready);
        donors.extend([get_key(model, donor), get_key(model, receiver)]);
        receivers.extend([get_key(model, donor), get_key(model, receiver)]);
    }
}

/// Returns the backup of `donor` that `receiver` should take.
fn choose_backup(model: &Model, donor: usize, receiver: usize, examined_count: &mut usize) -> Option<usize> {
    let indexes = model.stores[donor].partitions.iter().copied().inspect(|_| *examined_count += 1);
    indexes.filter(|index| model.can_move_backup(*index, donor, receiver)).take(CANDIDATE_COUNT).min_by_key(
        |index| {
            let partition = &model.partitions[*index];
            let others = partition.targets.iter().copied().filter(|store| *store != donor);
            let is_source_busy = !model.stores[partition.primary].copies.has_capacity(partition.size_bytes);
            (model.count_shared_partitions(receiver, others), is_source_busy)
        },
    )
}

/// Exchanges a large backup of each oversized store for a small backup of a small store.
pub fn balance_bytes(model: &mut Model) {
    let mut stores = model.list_balanced_stores();
    let total_bytes: u64 = stores.iter().map(|store| model.stores[*store].bytes).sum();
    let mean_bytes = total_bytes / stores.len().max(1) as u64;
    let limit_bytes = mean_bytes + (mean_bytes * EXCESS_BYTES_PERCENT / 100).max(MIN_EXCESS_BYTES);
    stores.sort_by_key(|store| model.stores[*store].bytes);
    while let Some(large_store) = stores.pop().filter(|store| model.stores[*store].bytes > limit_bytes) {
        let group = model.stores[large_store].group;
        let candidates = stores.iter().enumerate().filter(|(_, store)| model.stores[**store].group == group);
        let found = candidates.take(CANDIDATE_COUNT).find_map(|(position, &small_store)| {
            choose_exchange(model, large_store, small_store).map(|exchange| (position, exchange))
        });
        let Some((position, (large_index, small_index))) = found else { continue };
        let small_store = stores.remove(position);
        let large_targets = model.replace_target(large_index, large_store, small_store);
        let small_targets = model.replace_target(small_index, small_store, large_store);
        let is_ready = model.has_copy_capacity(large_index, &large_targets)
            && model.has_copy_capacity(small_index, &small_targets);
        model.record_move(large_index, large_targets, None, MoveReason::Bytes, is_ready);
        model.record_move(small_index, small_targets, None, MoveReason::Bytes, is_ready);
    }
}

/// Returns the pair of backups whose exchange narrows the size gap of two stores most.
fn choose_exchange(model: &Model, large_store: usize, small_store: usize) -> Option<(usize, usize)> {
    let list_movable = |donor: usize, receiver: usize| {
        let indexes = model.stores[donor].partitions.iter().copied();
        indexes.filter(move |index| model.can_move_backup(*index, donor, receiver))
    };
    let get_size = |index: usize| model.partitions[index].size_bytes;
    let gap_bytes = model.stores[large_store].bytes - model.stores[small_store].bytes;
    let small_index = list_movable(small_store, large_store).min_by_key(|index| get_size(*index))?;
    let get_difference = |index: usize| get_size(index).saturating_sub(get_size(small_index));
    let useful_range = MIN_EXCHANGE_BYTES..=gap_bytes.saturating_sub(MIN_EXCHANGE_BYTES);
    let large_index = list_movable(large_store, small_store)
        .filter(|index| useful_range.contains(&get_difference(*index)))
        .max_by_key(|index| Reverse(get_difference(*index).abs_diff(gap_bytes / 2)))?;
    Some((large_index, small_index))
}
