//! Evens out primaries by role swaps.
//!
//! The stores form a graph with an edge from each partition's primary to each of its backups. A path in
//! that graph moves one primary from its first store to its last, while every store between them gives one
//! and receives one. Breadth-first search finds the path with the fewest swaps, as in the successive
//! shortest path algorithm for minimum-cost flow. Partitions are indivisible and unequal, so the search also
//! checks that no store on the path ends above a load ceiling.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use rushkv_types::StoreState;

use crate::model::Model;
use crate::{Availability, GroupId, MoveReason};

/// The load limit, relative to the larger of the mean store load and the hottest partition.
const LIMIT_PERCENT: u64 = 104;
/// A store is relieved only when it exceeds the limit by this margin. It then sheds down to the limit.
const TRIGGER_PERCENT: u64 = 103;
/// In an [incomplete group](list_incomplete_groups), a store must exceed the trigger, or the least count, by this further share.
const INCOMPLETE_LOAD_MARGIN_PERCENT: u64 = 25;
const INCOMPLETE_COUNT_MARGIN_PERCENT: usize = 40;
/// If the limit is out of reach, a path must still lower the store's load by this share of the limit.
const MIN_GAIN_PERCENT: u64 = 2;
/// Below this rate on every store, measured load is noise and only the counts matter.
pub const MIN_RELEVANT_RATE: u64 = 1_000;

/// The swaps in progress. Every store that one of them involves receives the map changes of all, so the
/// manager's output, and with it the pause of each swap, grows with the square of this number.
const MAX_CONCURRENT_SWAP_COUNT: usize = 32;
/// The swaps in progress toward one store. Each starts with a cold cache, whose loads delay other requests.
const MAX_INCOMING_SWAP_COUNT: usize = 8;
/// The bound on the partitions that the searches of one plan examine.
const MAX_EXAMINED_COUNT: usize = 2_000_000;

/// One swap: the partition and its new primary.
type Hop = (usize, usize);

#[derive(Clone, Copy)]
enum Goal {
    /// End at any store that can absorb the load. The first partition must carry at least `min_load`.
    ShedLoad { min_load: u64 },
    /// End at a store with at least `min_gap` primaries fewer than the source.
    ShedCount { min_gap: usize },
}

struct Balancer<'a> {
    model: &'a mut Model,
    limit: u64,
    incomplete_groups: BTreeSet<Option<GroupId>>,
    free_swap_count: usize,
    /// The swaps that are in progress or ready, by receiving store.
    incoming_counts: Vec<usize>,
    examined_count: usize,
}

/// Plans the swaps that even out load, and then the swaps that even out counts within the load limit.
pub fn balance_primaries(model: &mut Model) {
    let mut stores = list_receivers(model);
    let mut incoming_counts = vec![0; model.stores.len()];
    model
        .partitions
        .iter()
        .filter_map(|partition| partition.preferred)
        .for_each(|store| incoming_counts[store] += 1);
    let swap_count = incoming_counts.iter().sum();
    let free_swap_count = MAX_CONCURRENT_SWAP_COUNT.saturating_sub(swap_count);
    let incomplete_groups = list_incomplete_groups(model);
    let mut balancer = Balancer {
        model,
        limit: u64::MAX,
        incomplete_groups,
        free_swap_count,
        incoming_counts,
        examined_count: 0,
    };
    (0..balancer.model.stores.len()).for_each(|store| balancer.enforce_primary_limit(store));
    (0..balancer.model.stores.len()).for_each(|store| balancer.fill_primary_limit(store));
    let limit = compute_load_limit(balancer.model, &stores);
    balancer.limit = limit;
    stores.sort_by_key(|store| Reverse(balancer.model.stores[*store].load));
    for &store in &stores {
        let margin_percent =
            if balancer.is_in_incomplete_group(store) { INCOMPLETE_LOAD_MARGIN_PERCENT } else { 0 };
        if is_overloaded(balancer.model.stores[store].load * 100 / (100 + margin_percent), limit) {
            balancer.shed_load(store);
        }
    }
    balancer.balance_counts(&stores);
}

/// Copies a partition from each store that no swap can relieve to a lightly loaded store, which then
/// becomes its primary. That store is in the same group if possible.
pub fn copy_hot_partitions(model: &mut Model) {
    let mut stores = list_receivers(model);
    let limit = compute_load_limit(model, &stores);
    stores.sort_by_key(|store| model.stores[*store].load);
    let incomplete_groups = list_incomplete_groups(model);
    while let Some(source) = stores.pop().filter(|store| is_overloaded(model.stores[*store].load, limit)) {
        if incomplete_groups.contains(&model.stores[source].group) {
            continue;
        }
        let min_gain = get_min_gain(limit);
        let ceiling = model.stores[source].load - min_gain;
        let mut indexes = model.stores[source].primaries.clone();
        indexes.retain(|index| model.partitions[*index].load >= min_gain);
        indexes.sort_by_key(|index| Reverse(model.partitions[*index].load));
        let find_copy = |index: usize, may_leave_group: bool| {
            let partition = &model.partitions[index];
            let mut receivers = stores
                .iter()
                .take_while(|store| model.stores[**store].load + partition.load <= ceiling)
                .filter(|store| may_leave_group || model.stores[**store].group == model.stores[source].group);
            receivers.find_map(|&receiver| {
                let donors =
                    partition.targets.iter().filter(|donor| model.can_move_backup(index, **donor, receiver));
                donors
                    .max_by_key(|donor| model.stores[**donor].partitions.len())
                    .map(|donor| (index, *donor, receiver))
            })
        };
        let copy = [false, true]
            .into_iter()
            .find_map(|may_leave_group| indexes.iter().find_map(|&index| find_copy(index, may_leave_group)));
        let Some((index, donor, receiver)) = copy else { continue };
        stores.retain(|store| *store != receiver);
        let targets = model.replace_target(index, donor, receiver);
        let is_ready = model.has_copy_capacity(index, &targets);
        model.record_move(index, targets, Some(receiver), MoveReason::PrimaryLoad, is_ready);
    }
}

/// Returns the highest load at which a store is not relieved.
pub fn compute_max_load(model: &Model) -> u64 {
    compute_load_limit(model, &list_receivers(model)).saturating_mul(TRIGGER_PERCENT) / 100
}

/// Returns the groups with a store that accepts no primaries now, but is expected to later. Its return would undo the swaps
/// and copies that spread its primaries further.
fn list_incomplete_groups(model: &Model) -> BTreeSet<Option<GroupId>> {
    let stores = model.stores.iter().filter(|store| {
        store.state == StoreState::Active
            && store.availability != Availability::Lost
            && !store.accepts_primaries()
    });
    stores.map(|store| store.group).collect()
}

fn list_receivers(model: &Model) -> Vec<usize> {
    (0..model.stores.len()).filter(|store| model.stores[*store].accepts_primaries()).collect()
}

/// Returns the load that no swap may put on a store, or `u64::MAX` if load is irrelevant.
fn compute_load_limit(model: &Model, stores: &[usize]) -> u64 {
    let stores = stores.iter().map(|store| &model.stores[*store]);
    let total_load: u64 = stores.clone().map(|store| store.load).sum();
    if stores.clone().all(|store| store.load < MIN_RELEVANT_RATE) {
        return u64::MAX;
    }
    let loads = stores.clone().flat_map(|store| &store.primaries).map(|index| model.partitions[*index].load);
    let (store_count, primary_count) = (stores.len() as u64, loads.clone().count() as u64);
    let lower_bound = loads.max().unwrap_or(0).max(total_load / store_count);
    // With few partitions per store, even counts of equal partitions exceed the mean by up to one of them.
    let even_count_load = total_load * primary_count.div_ceil(store_count) / primary_count;
    (lower_bound * LIMIT_PERCENT / 100).max(even_count_load * TRIGGER_PERCENT / 100).max(MIN_RELEVANT_RATE)
}

fn is_overloaded(load: u64, limit: u64) -> bool {
    load > limit.saturating_mul(TRIGGER_PERCENT) / 100
}

fn get_min_gain(limit: u64) -> u64 {
    limit * MIN_GAIN_PERCENT / 100
}

impl Balancer<'_> {
    fn is_in_incomplete_group(&self, store: usize) -> bool {
        self.incomplete_groups.contains(&self.model.stores[store].group)
    }

    /// Passes the hottest primaries of `source` to their least loaded backups, until it is within its limit. One that exceeds the
    /// mean load of a store goes last, because it would saturate its next primary too.
    fn enforce_primary_limit(&mut self, source: usize) {
        let Some(primary_limit) = self.model.stores[source].primary_limit else { return };
        let mut indexes = self.model.stores[source].primaries.clone();
        let total_load: u64 = self.model.stores.iter().map(|store| store.load).sum();
        let mean_load = total_load / self.model.stores.len() as u64;
        indexes.sort_by_key(|index| {
            let load = self.model.partitions[*index].load;
            (load > mean_load, Reverse(load))
        });
        for index in indexes {
            let (stores, partition) = (&self.model.stores, &self.model.partitions[index]);
            if stores[source].primaries.len() <= primary_limit || self.model.is_plan_full() {
                return;
            }
            let receivers =
                partition.members.iter().copied().filter(|store| stores[*store].accepts_primaries());
            let receiver =
                receivers.min_by_key(|store| (stores[*store].load, stores[*store].primaries.len()));
            if let Some(receiver) = receiver.filter(|_| partition.is_settled) {
                // Like a failover, relief waits for no budget. Swaps toward saturated stores may have used it up.
                self.record_swap((index, receiver), MoveReason::PrimaryLoad, true);
            }
        }
    }

    /// Gives `receiver` the lightest primaries of stores that have more, until it has reached its limit.
    fn fill_primary_limit(&mut self, receiver: usize) {
        let store = &self.model.stores[receiver];
        let Some(primary_limit) = store.primary_limit.filter(|_| store.is_balanced()) else { return };
        let mut indexes = store.partitions.clone();
        indexes.sort_by_key(|index| self.model.partitions[*index].load);
        for index in indexes {
            let (stores, partition) = (&self.model.stores, &self.model.partitions[index]);
            let primary_count = stores[receiver].primaries.len();
            if primary_count >= primary_limit || self.model.is_plan_full() {
                return;
            }
            if partition.is_settled
                && partition.members.contains(&receiver)
                && stores[partition.primary].primaries.len() >= primary_count + 2
            {
                self.record_path(&[(index, receiver)], MoveReason::PrimaryCount);
            }
        }
    }

    fn shed_load(&mut self, source: usize) {
        let min_gain = get_min_gain(self.limit);
        while self.model.stores[source].load > self.limit {
            let relaxed_ceiling = self.model.stores[source].load - min_gain;
            let path = self.find_path(source, Goal::ShedLoad { min_load: 1 }, self.limit).or_else(|| {
                let goal = Goal::ShedLoad { min_load: min_gain };
                (relaxed_ceiling > self.limit).then(|| self.find_path(source, goal, relaxed_ceiling))?
            });
            let Some(path) = path else { return };
            self.record_path(&path, MoveReason::PrimaryLoad);
        }
    }

    fn balance_counts(&mut self, stores: &[usize]) {
        let mut sources = stores.to_vec();
        loop {
            let get_count = |store: &usize| self.model.stores[*store].primaries.len();
            let lowest_count = stores.iter().map(get_count).min().unwrap_or(0);
            let source = sources.iter().copied().max_by_key(get_count);
            let Some(source) = source.filter(|source| get_count(source) >= lowest_count + 2) else { return };
            let mean_count = self.model.partitions.len() / stores.len();
            let margin = (mean_count * INCOMPLETE_COUNT_MARGIN_PERCENT).div_ceil(100);
            let min_gap = 2 + if self.is_in_incomplete_group(source) { margin } else { 0 };
            let goal =
                Some(Goal::ShedCount { min_gap }).filter(|_| get_count(&source) >= lowest_count + min_gap);
            match goal.and_then(|goal| self.find_path(source, goal, self.limit)) {
                Some(path) => self.record_path(&path, MoveReason::PrimaryCount),
                None => sources.retain(|store| *store != source),
            }
        }
    }

    fn record_path(&mut self, path: &[Hop], reason: MoveReason) {
        // Later paths assume that this one finishes, so they wait whenever it does.
        if path.iter().any(|&(_, receiver)| self.incoming_counts[receiver] >= MAX_INCOMING_SWAP_COUNT) {
            self.free_swap_count = 0;
        }
        let is_ready = self.free_swap_count > 0;
        path.iter().for_each(|&hop| self.record_swap(hop, reason, is_ready));
    }

    fn record_swap(&mut self, (index, receiver): Hop, reason: MoveReason, is_ready: bool) {
        self.free_swap_count = self.free_swap_count.saturating_sub(1);
        self.incoming_counts[receiver] += 1;
        let targets = self.model.partitions[index].targets.clone();
        self.model.record_move(index, targets, Some(receiver), reason, is_ready);
    }

    /// Returns the shortest path from `source` to `goal` that raises no store's load above `ceiling`.
    fn find_path(&mut self, source: usize, goal: Goal, ceiling: u64) -> Option<Vec<Hop>> {
        if self.examined_count >= MAX_EXAMINED_COUNT || self.model.is_plan_full() {
            return None;
        }
        let (stores, partitions) = (&self.model.stores, &self.model.partitions);
        // The lightest partition through which each reached store would receive a primary.
        let mut arrivals: Vec<Option<usize>> = vec![None; stores.len()];
        let mut is_expanded = vec![false; stores.len()];
        let mut queue = VecDeque::from([source]);
        while let Some(store) = queue.pop_front() {
            is_expanded[store] = true;
            self.examined_count += stores[store].primaries.len() + 1;
            let min_load = match (arrivals[store], goal) {
                (Some(index), _) => (stores[store].load + partitions[index].load)
                    .saturating_sub(ceiling.max(stores[store].load)),
                (None, Goal::ShedLoad { min_load }) => min_load,
                (None, Goal::ShedCount { .. }) => 0,
            };
            let mut best: Option<((u64, u64), Hop)> = None;
            for &index in &stores[store].primaries {
                let partition = &partitions[index];
                if !partition.is_settled || partition.load < min_load {
                    continue;
                }
                for &receiver in &partition.members {
                    if is_expanded[receiver] || !stores[receiver].accepts_primaries() {
                        continue;
                    }
                    if let Some(rank) = self.rank_last_hop(source, goal, ceiling, (index, receiver)) {
                        best = best.into_iter().chain([(rank, (index, receiver))]).min();
                    }
                    match arrivals[receiver] {
                        None => queue.push_back(receiver),
                        Some(other) if partitions[other].load <= partition.load => continue,
                        Some(_) => {}
                    }
                    arrivals[receiver] = Some(index);
                }
            }
            if let Some((_, last_hop)) = best {
                let get_previous_hop = |&(index, _): &Hop| {
                    let sender = partitions[index].primary;
                    arrivals[sender].map(|previous| (previous, sender))
                };
                return Some(std::iter::successors(Some(last_hop), get_previous_hop).collect());
            }
        }
        None
    }

    /// Returns how good `hop` is as the end of a path, lowest first, or `None` if it cannot be the end.
    fn rank_last_hop(
        &self,
        source: usize,
        goal: Goal,
        ceiling: u64,
        (index, receiver): Hop,
    ) -> Option<(u64, u64)> {
        let (source, receiver) = (&self.model.stores[source], &self.model.stores[receiver]);
        let load = self.model.partitions[index].load;
        if load > 0 && receiver.load + load > ceiling {
            return None;
        }
        match goal {
            Goal::ShedLoad { .. } => {
                Some((source.load.saturating_sub(load).max(receiver.load + load), receiver.load))
            }
            Goal::ShedCount { min_gap } => {
                let count = receiver.primaries.len();
                (count + min_gap <= source.primaries.len()).then_some((count as u64, load))
            }
        }
    }
}
