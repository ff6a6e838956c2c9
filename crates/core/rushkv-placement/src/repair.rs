//! Restores redundancy, empties draining stores, and cancels moves that events have overtaken.
//!
//! An urgent repair adds a target and keeps the absent ones. If one of them returns first, it catches up
//! from the log and the copy is cancelled.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rushkv_types::{REPLICA_COUNT, StoreState};

use crate::model::{Model, Partition, Store, StoreList};
use crate::{Availability, MoveReason};

const MAX_TARGET_COUNT: usize = 5;
/// The number of working targets without which a partition does not serve.
const MIN_WORKING_COUNT: usize = 2;

/// Absent stores count as a mass failure when they are at least this many, and this share of all.
const MASS_FAILURE_COUNT: usize = 3;
const MASS_FAILURE_PERCENT: usize = 15;

/// Plans the repair of every partition that has a member which can admit others, fewest members first.
pub fn repair_partitions(model: &mut Model) {
    model.plan.is_repair_suspended = detect_mass_failure(model);
    let is_intact = |index: usize| {
        let partition = &model.partitions[index];
        partition.is_settled
            && partition.failed_stores.is_empty()
            && partition.targets.len() == REPLICA_COUNT
            && partition.targets.iter().all(|store| model.stores[*store].accepts_repairs())
    };
    // An unfit primary does not count as working, but needs a target in order to hand over.
    let can_admit = |partition: &Partition| {
        let needs_target = !partition.failed_stores.is_empty()
            || partition.targets.iter().any(|store| model.stores[*store].is_gone());
        !partition.members.is_empty() || partition.is_primary_verified && needs_target
    };
    let mut indexes: Vec<_> = (0..model.partitions.len())
        .filter(|index| !is_intact(*index) && can_admit(&model.partitions[*index]))
        .collect();
    indexes.sort_by_key(|index| model.partitions[*index].members.len());
    for index in indexes {
        repair_partition(model, index);
    }
}

/// Returns whether so many stores are absent that rebuilding their replicas would harm the rest.
fn detect_mass_failure(model: &Model) -> bool {
    let mut zones: BTreeMap<usize, (usize, usize)> = BTreeMap::new();
    for store in model.stores.iter().filter(|store| !store.is_gone() && !store.partitions.is_empty()) {
        let (absent_count, total_count) = zones.entry(store.zone).or_default();
        *absent_count += usize::from(!store.is_working());
        *total_count += 1;
    }
    let (absent_count, total_count) =
        zones.values().fold((0, 0), |totals, zone| (totals.0 + zone.0, totals.1 + zone.1));
    let is_zone_lost =
        zones.values().any(|&(absent_count, total_count)| absent_count == total_count && total_count > 1);
    is_zone_lost
        || absent_count >= MASS_FAILURE_COUNT && 100 * absent_count >= MASS_FAILURE_PERCENT * total_count
}

fn repair_partition(model: &mut Model, index: usize) {
    let mut targets = model.partitions[index].targets.clone();
    reinstate_holders(model, index, &mut targets);
    trim_targets(model, index, &mut targets);
    let mut reason = MoveReason::Cancellation;
    let mut is_ready = true;
    if select_working(model, index, &targets).len() < MIN_WORKING_COUNT {
        reason = MoveReason::UrgentRepair;
        replace_targets(model, index, &mut targets, MoveReason::Repair);
        add_urgent_target(model, index, &mut targets);
    } else if targets == model.partitions[index].targets && !model.is_plan_full() {
        // A draining primary first passes its role on, which needs no copy.
        let is_swapping = choose_preferred(model, index, &targets) != model.partitions[index].preferred;
        if replace_targets(model, index, &mut targets, MoveReason::Repair) {
            reason = MoveReason::Repair;
        } else if !is_swapping && replace_targets(model, index, &mut targets, MoveReason::Drain) {
            reason = MoveReason::Drain;
        }
        is_ready = model.has_copy_capacity(index, &targets);
    }
    let preferred = choose_preferred(model, index, &targets);
    let partition = &model.partitions[index];
    if targets == partition.targets {
        if preferred == partition.preferred {
            return;
        }
        reason = if preferred.is_some() { MoveReason::Drain } else { MoveReason::Cancellation };
    }
    model.record_move(index, targets, preferred, reason, is_ready);
}

fn is_usable(model: &Model, index: usize, store: usize) -> bool {
    model.stores[store].is_working() && !model.partitions[index].failed_stores.contains(&store)
}

fn select_working(model: &Model, index: usize, targets: &[usize]) -> StoreList {
    targets.iter().copied().filter(|&store| is_usable(model, index, store)).collect()
}

fn is_lost(model: &Model, store: usize) -> bool {
    let store = &model.stores[store];
    store.is_gone() || store.availability == Availability::Lost && !model.plan.is_repair_suspended
}

/// Lists a store that has the data again, instead of a target that lacks it or does not work.
fn reinstate_holders(model: &Model, index: usize, targets: &mut StoreList) {
    let partition = &model.partitions[index];
    for &holder in &partition.holders {
        // While only log replicas work, a draining holder may be the only store that can end the outage.
        let has_only_logs = !partition.log_replicas.is_empty()
            && partition.members.iter().all(|member| partition.log_replicas.contains(member));
        let is_needed = (has_only_logs || partition.log_replicas.contains(&partition.primary))
            && model.stores[holder].is_working();
        if targets.contains(&holder) || !(is_needed || model.stores[holder].accepts_repairs()) {
            continue;
        }
        // If the primary fails, only such a store can complete a log replica.
        if !partition.log_replicas.is_empty() && targets.len() < MAX_TARGET_COUNT {
            targets.push(holder);
            continue;
        }
        if !is_usable(model, index, holder) || !is_needed && model.is_unreachable(index, holder) {
            continue;
        }
        // A working member that is not a target is the donor of a move, which continues unless its receiver fails or is full.
        let has_returned = !partition.members.contains(&holder);
        let replaceable = targets.iter().position(|store| {
            let receiver = &model.stores[*store];
            !partition.holders.contains(store)
                && (has_returned || !receiver.is_working() || !receiver.can_hold(0))
        });
        // The partition does not serve, so a holder that works is worth more than one that does not.
        let find_absent = || targets.iter().position(|&store| is_needed && !is_usable(model, index, store));
        if let Some(position) = replaceable.or_else(find_absent) {
            targets[position] = holder;
        }
    }
}

/// Removes the targets that an urgent repair left over, as soon as they are not needed.
fn trim_targets(model: &Model, index: usize, targets: &mut StoreList) {
    let partition = &model.partitions[index];
    while targets.len() > REPLICA_COUNT {
        let working = select_working(model, index, targets);
        let holder_count = working.iter().filter(|store| partition.holders.contains(store)).count();
        let member_count = working.iter().filter(|store| partition.members.contains(store)).count();
        let is_surplus = |store: &usize| {
            is_lost(model, *store)
                || !partition.holders.contains(store) && holder_count >= MIN_WORKING_COUNT
                || member_count >= REPLICA_COUNT
                    && *store != partition.primary
                    && (partition.log_replicas.is_empty()
                        || member_count > REPLICA_COUNT
                        || !partition.holders.contains(store))
        };
        let surplus = targets.iter().copied().filter(is_surplus).max_by_key(|&store| {
            (
                is_lost(model, store),
                !partition.members.contains(&store),
                partition.log_replicas.contains(&store),
                model.stores[store].state != StoreState::Active,
                model.compute_domain_cost(store, targets.iter().copied()),
                model.stores[store].partitions.len(),
            )
        });
        let Some(surplus) = surplus else { return };
        targets.retain(|store| *store != surplus);
    }
}

/// Replaces the lost targets, or for [`MoveReason::Drain`] the draining ones. Returns whether any changed.
fn replace_targets(model: &mut Model, index: usize, targets: &mut StoreList, reason: MoveReason) -> bool {
    let is_repair = reason == MoveReason::Repair;
    // With fewer members, the urgent repair adds targets and keeps the others.
    let is_cut_off = |model: &Model, store: usize| {
        model.partitions[index].members.len() >= MIN_WORKING_COUNT && model.is_unreachable(index, store)
    };
    let is_leaving = |model: &Model, store: usize| match is_repair {
        true => is_lost(model, store) || is_cut_off(model, store),
        false => model.stores[store].state == StoreState::Draining,
    };
    let mut staying: StoreList = targets.iter().copied().filter(|store| !is_leaving(model, *store)).collect();
    let mut leaving: StoreList = targets.iter().copied().filter(|store| is_leaving(model, *store)).collect();
    let kept_count = staying.len();
    while staying.len() < REPLICA_COUNT && (is_repair || !leaving.is_empty()) {
        // A full member would make the partition refuse writes, which a missing one does not.
        let Partition { holders, size_bytes, .. } = &model.partitions[index];
        let (holders, size_bytes) = (holders.clone(), *size_bytes);
        let has_space = |candidate, store: &Store| holders.contains(&candidate) || store.can_hold(size_bytes);
        let Some(receiver) = model.choose_receiver(index, &staying, is_repair, has_space) else { break };
        // One unreachable store is no better than another.
        if model.is_unreachable(index, receiver) && leaving.iter().any(|&store| is_cut_off(model, store)) {
            break;
        }
        staying.push(receiver);
        leaving.pop();
    }
    let has_changed = staying.len() > kept_count;
    if has_changed {
        staying.extend(leaving);
        *targets = staying;
    }
    has_changed
}

fn add_urgent_target(model: &mut Model, index: usize, targets: &mut StoreList) {
    let working = select_working(model, index, targets);
    if working.len() >= MIN_WORKING_COUNT {
        return;
    }
    let receiver = model.choose_receiver(index, &working, true, |_, _| true);
    let holders = &model.partitions[index].holders;
    // A draining store is the last resort, preferably one that still has the data.
    let is_candidate = |store: &usize| is_usable(model, index, *store) && !working.contains(store);
    let find_draining = || holders.iter().copied().chain(0..model.stores.len()).find(is_candidate);
    let Some(receiver) = receiver.or_else(find_draining) else { return };
    let absent = targets.iter().copied().filter(|store| !working.contains(store));
    if let Some(least_useful) =
        absent.max_by_key(|store| (!holders.contains(store), model.stores[*store].availability))
        && (targets.len() >= MAX_TARGET_COUNT || !holders.contains(&least_useful))
    {
        targets.retain(|store| *store != least_useful);
    }
    targets.push(receiver);
}

/// Keeps a requested swap that is still sensible, and requests one if the primary is leaving.
pub fn choose_preferred(model: &Model, index: usize, targets: &[usize]) -> Option<usize> {
    let partition = &model.partitions[index];
    let is_leaving =
        !targets.contains(&partition.primary) || model.stores[partition.primary].state != StoreState::Active;
    let is_eligible = |store: &usize| {
        let record = &model.stores[*store];
        targets.contains(store) && (record.is_balanced() || is_leaving && record.accepts_repairs())
    };
    let requested = partition.preferred.filter(is_eligible);
    if requested.is_some() || !is_leaving || !partition.members.contains(&partition.primary) {
        return requested;
    }
    partition.members.iter().copied().filter(is_eligible).max_by_key(|store| {
        let store = &model.stores[*store];
        (store.accepts_primaries(), Reverse((store.load, store.primaries.len())))
    })
}
