//! Gives each partition a home among the [placement groups](crate::groups), and moves its replicas there one at a time.
//!
//! Each group is the home of a number of partitions that follows its size. A partition prefers the group that has most of
//! its replicas, so the choice needs no state, and a move that has begun continues in the next plan.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::REPLICA_COUNT;

use crate::MoveReason;
use crate::groups::{GroupId, Groups, count_zones, list_groups};
use crate::model::{Model, Partition, Store, StoreList};
use crate::primaries::compute_max_load;

/// The number of further partitions whose home each group can be.
pub struct Quotas {
    free_counts: BTreeMap<GroupId, usize>,
    /// The groups that may still round their share up, and how many of them may.
    roundable_groups: BTreeSet<GroupId>,
    remainder: usize,
}

impl Quotas {
    pub fn new(model: &Model, groups: &Groups, partition_count: usize) -> Self {
        let zone_count = count_zones(model);
        let weights: Vec<_> =
            groups.values().map(|stores| compute_weight(model, stores, zone_count)).collect();
        let total_weight: usize = weights.iter().sum();
        let shares = groups.keys().copied().zip(weights.iter().map(|weight| weight * partition_count));
        let free_counts: BTreeMap<_, _> =
            shares.clone().map(|(group, share)| (group, share / total_weight)).collect();
        Self {
            roundable_groups: shares
                .filter(|(_, share)| share % total_weight > 0)
                .map(|(group, _)| group)
                .collect(),
            remainder: partition_count - free_counts.values().sum::<usize>(),
            free_counts,
        }
    }

    /// Counts a partition toward `group`, unless its quota is exhausted.
    fn try_reserve(&mut self, group: GroupId) -> bool {
        let free_count = self.free_counts.get_mut(&group).expect("the group has a quota");
        if *free_count > 0 {
            *free_count -= 1;
            return true;
        }
        let can_round_up = self.remainder > 0 && self.roundable_groups.remove(&group);
        self.remainder -= usize::from(can_round_up);
        can_round_up
    }

    /// Counts a partition toward the group with the largest free quota, and returns that group.
    pub fn reserve_any(&mut self) -> GroupId {
        let best = self
            .free_counts
            .iter()
            .max_by_key(|(group, count)| (**count, self.roundable_groups.contains(group)));
        let group = *best.expect("a group exists").0;
        assert!(self.try_reserve(group), "the quotas add up to the number of partitions");
        group
    }
}

/// Returns 18 times the number of partitions that `stores` can hold in distinct zones, at one replica per store. As in
/// [`Model::is_overfull`], a scarce zone costs at most a third of the capacity.
fn compute_weight(model: &Model, stores: &[usize], zone_count: usize) -> usize {
    let mut zone_sizes = BTreeMap::<usize, usize>::new();
    stores.iter().for_each(|&store| *zone_sizes.entry(model.stores[store].zone).or_default() += 1);
    let mut sizes: Vec<_> = zone_sizes.into_values().chain([0]).collect();
    sizes.sort_by_key(|size| Reverse(*size));
    let outside_count = stores.len() - sizes[0];
    let zone_limit = match zone_count {
        0 | 1 => usize::MAX,
        2 => 18 * outside_count,
        _ => (9 * outside_count).min(18 * (outside_count - sizes[1])),
    };
    zone_limit.clamp(4 * stores.len(), 6 * stores.len())
}

/// Moves one replica of each partition that is not wholly in its home. Returns the groups that such moves still affect.
pub fn gather_replicas(model: &mut Model) -> BTreeSet<GroupId> {
    let (groups, mut busy_groups) = (list_groups(model), BTreeSet::new());
    if groups.len() < 2 {
        return busy_groups;
    }
    let max_load = compute_max_load(model);
    for (index, home) in choose_homes(model, &groups).into_iter().enumerate() {
        let targets = model.partitions[index].targets.clone();
        // The replicas of an absent store would crowd the rest of its group.
        if targets.iter().all(|&store| model.stores[store].group == Some(home))
            || !groups[&home].iter().all(|&store| model.stores[store].is_balanced())
        {
            continue;
        }
        if !model.partitions[index].is_settled
            || model.is_plan_full()
            || move_replica(model, index, home, max_load)
        {
            busy_groups.extend(targets.iter().filter_map(|&store| model.stores[store].group).chain([home]));
        }
    }
    busy_groups
}

/// Returns the home of each partition.
fn choose_homes(model: &Model, groups: &Groups) -> Vec<GroupId> {
    let mut quotas = Quotas::new(model, groups, model.partitions.len());
    let mut homes = vec![None; model.partitions.len()];
    let count_targets = |index: usize, group: GroupId| {
        model.partitions[index]
            .targets
            .iter()
            .filter(|&&store| model.stores[store].group == Some(group))
            .count()
    };
    for (&group, stores) in groups {
        let indexes: BTreeSet<_> = stores.iter().flat_map(|&store| &model.stores[store].partitions).collect();
        let is_inside = |index: &usize| {
            homes[*index].is_none() && count_targets(*index, group) == model.partitions[*index].targets.len()
        };
        let mut indexes: Vec<_> = indexes.into_iter().copied().filter(is_inside).collect();
        let kept_count = indexes.iter().take_while(|_| quotas.try_reserve(group)).count();
        remove_surplus(model, &mut indexes, kept_count);
        indexes.into_iter().for_each(|index| homes[index] = Some(group));
    }
    for min_count in (1..=REPLICA_COUNT).rev() {
        for (index, home) in homes.iter_mut().enumerate().filter(|(_, home)| home.is_none()) {
            // The primary's group comes first, because a backup moves without a change of roles.
            let partition = &model.partitions[index];
            let stores =
                [partition.get_planned_primary()].into_iter().chain(partition.targets.iter().copied());
            *home = stores
                .filter_map(|store| model.stores[store].group)
                .find(|&group| count_targets(index, group) >= min_count && quotas.try_reserve(group));
        }
    }
    homes.into_iter().map(|home| home.unwrap_or_else(|| quotas.reserve_any())).collect()
}

/// Shortens `indexes` to `kept_count`, by removing the partitions of the fullest stores.
fn remove_surplus(model: &Model, indexes: &mut Vec<usize>, kept_count: usize) {
    if indexes.len() == kept_count {
        return;
    }
    let get_targets = |index: usize| &model.partitions[index].targets;
    let mut replica_counts = BTreeMap::<usize, usize>::new();
    indexes
        .iter()
        .flat_map(|&index| get_targets(index))
        .for_each(|&store| *replica_counts.entry(store).or_default() += 1);
    while indexes.len() > kept_count {
        let position = (0..indexes.len()).max_by_key(|&position| {
            let replica_count: usize =
                get_targets(indexes[position]).iter().map(|store| replica_counts[store]).sum();
            (replica_count, Reverse(model.partitions[indexes[position]].load))
        });
        for store in get_targets(indexes.swap_remove(position.expect("a partition remains"))) {
            replica_counts.entry(*store).and_modify(|count| *count -= 1);
        }
    }
}

/// Moves one replica of a partition to `home`, backups first, and returns whether that was possible. The primary moves
/// only if its successor stays within `max_load`, so a hot partition that has left its group does not return.
fn move_replica(model: &mut Model, index: usize, home: GroupId, max_load: u64) -> bool {
    let Partition { primary, load, size_bytes, ref targets, .. } = model.partitions[index];
    let (targets, mut donors) = (targets.clone(), targets.clone());
    donors.retain(|store| model.stores[*store].group != Some(home));
    donors.sort_by_key(|&store| (store == primary, Reverse(model.stores[store].partitions.len())));
    let can_succeed = |store: &Store| store.accepts_primaries() && store.load + load <= max_load;
    for donor in donors {
        let others: StoreList = targets.iter().copied().filter(|store| *store != donor).collect();
        let successors =
            others.iter().copied().filter(|&store| donor == primary && can_succeed(&model.stores[store]));
        let successor =
            successors.min_by_key(|&store| (model.stores[store].load, model.stores[store].primaries.len()));
        let is_receiver_successor = donor == primary && successor.is_none();
        let filter = |_, store: &Store| {
            store.group == Some(home)
                && store.has_room(size_bytes)
                && (!is_receiver_successor || can_succeed(store))
        };
        let receiver = model.choose_receiver(index, &others, false, filter);
        if let Some(receiver) =
            receiver.filter(|&store| model.can_move_replica(index, donor, store) && !model.is_overfull(store))
        {
            let targets = model.replace_target(index, donor, receiver);
            let is_ready = model.has_copy_capacity(index, &targets);
            let preferred = successor.or(is_receiver_successor.then_some(receiver));
            model.record_move(index, targets, preferred, MoveReason::Group, is_ready);
            return true;
        }
    }
    false
}
