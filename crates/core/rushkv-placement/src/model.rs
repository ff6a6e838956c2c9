//! The planner's working copy of the cluster, with dense indexes and running totals.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::storage::{DiskSpace, SpaceLevel};
use rushkv_types::{
    Configuration, Epoch, PartitionId, REPLICA_COUNT, Random, StoreId, StoreState, normalize_label,
};
use smallvec::SmallVec;

use crate::{Availability, GroupAssignment, GroupId, Move, MoveReason, Plan, PlanInput};

/// A store takes part in several copies only while they total at most this size. They share its rate limit, so
/// large ones would all finish later than in sequence.
const COPY_BUDGET_BYTES: u64 = 512 << 20;
/// The charge for a small partition, which limits a store to 64 copies.
const MIN_COPY_BYTES: u64 = 8 << 20;
/// The bound on the moves of one plan. Urgent repairs are exempt.
const MAX_MOVE_COUNT: usize = 2048;

/// A store gives replicas away above this percentage of its capacity, at which its server warns too.
const MAX_FILL_PERCENT: u64 = 80;
/// A store receives a replica up to this percentage. Only a repair or a drain without another receiver exceeds it.
const MAX_RECEIVER_FILL_PERCENT: u64 = 70;

/// Indexes into [`Model::stores`].
pub type StoreList = SmallVec<[usize; 4]>;

/// The number of replica pairs on one host, and in one zone.
pub type DomainCost = (u32, u32);

/// The copies that a store sends or receives.
#[derive(Clone, Copy, Default)]
pub struct CopyBudget {
    bytes: u64,
}

impl CopyBudget {
    pub fn has_capacity(self, size_bytes: u64) -> bool {
        self.bytes == 0 || self.bytes + size_bytes.max(MIN_COPY_BYTES) <= COPY_BUDGET_BYTES
    }

    fn add_copy(&mut self, size_bytes: u64) {
        self.bytes += size_bytes.max(MIN_COPY_BYTES);
    }
}

pub struct Store {
    pub id: StoreId,
    pub host: usize,
    pub zone: usize,
    /// Absent for a store that has left its group, or waits for one.
    pub group: Option<GroupId>,
    pub availability: Availability,
    pub state: StoreState,
    /// The partitions that list the store as a target.
    pub partitions: Vec<usize>,
    /// The partitions of which the store is, or is about to be, the primary.
    pub primaries: Vec<usize>,
    /// See [`PlanInput::primary_limits`].
    pub primary_limit: Option<usize>,
    pub load: u64,
    pub bytes: u64,
    /// The replicas that are no longer in `bytes`, but stay on the disk until their moves have finished.
    pub leaving_bytes: u64,
    pub disk: DiskSpace,
    pub copies: CopyBudget,
}

impl Store {
    pub fn is_working(&self) -> bool {
        self.availability.is_working()
    }

    pub fn is_gone(&self) -> bool {
        matches!(self.state, StoreState::Replaced | StoreState::Removed)
    }

    /// Returns whether the store may receive a repaired replica.
    pub fn accepts_repairs(&self) -> bool {
        self.is_working() && self.state == StoreState::Active
    }

    fn exceeds_fill(&self, added_bytes: u64, percent: u64) -> bool {
        self.disk
            .capacity_bytes
            .is_some_and(|capacity_bytes| self.bytes + added_bytes > capacity_bytes / 100 * percent)
    }

    /// Returns whether the store should give replicas away. The sizes of the replicas decide, because the free space
    /// follows a move only after a compaction.
    pub fn is_almost_full(&self) -> bool {
        self.exceeds_fill(0, MAX_FILL_PERCENT)
    }

    /// Returns whether the store has ample space after receiving `size_bytes`.
    pub fn has_room(&self, size_bytes: u64) -> bool {
        self.disk.level == SpaceLevel::Ample
            && !self.exceeds_fill(self.leaving_bytes + size_bytes, MAX_RECEIVER_FILL_PERCENT)
    }

    /// Returns whether the store still accepts writes after receiving `size_bytes`.
    pub fn can_hold(&self, size_bytes: u64) -> bool {
        self.disk.level != SpaceLevel::Full && !self.exceeds_fill(size_bytes, 100)
    }

    /// Returns whether the store takes part in the balancing of primaries.
    pub fn accepts_primaries(&self) -> bool {
        self.is_balanced() && self.primary_limit.is_none()
    }

    /// Returns whether the store takes part in balancing.
    pub fn is_balanced(&self) -> bool {
        self.availability == Availability::Stable && self.state == StoreState::Active
    }
}

#[derive(Default)]
pub struct Partition {
    pub epoch: Epoch,
    pub targets: StoreList,
    /// The verified members that work.
    pub members: StoreList,
    /// All members, and evicted stores that kept the data.
    pub holders: StoreList,
    pub primary: usize,
    /// The primary has not restarted or been removed, although it may be absent or unfit.
    pub is_primary_verified: bool,
    pub preferred: Option<usize>,
    pub load: u64,
    pub size_bytes: u64,
    /// The primary works, and no move is in progress or planned.
    pub is_settled: bool,
    /// See [`PlanInput::failed_stores`].
    pub failed_stores: StoreList,
    /// The members that have no snapshot yet.
    pub log_replicas: StoreList,
}

impl Partition {
    pub fn get_planned_primary(&self) -> usize {
        self.preferred.unwrap_or(self.primary)
    }

    /// Returns whether a working primary is copying its data to a working log replica.
    pub fn is_filling_log_replica(&self) -> bool {
        self.members.contains(&self.primary)
            && self.log_replicas.iter().any(|store| self.members.contains(store))
            && !self.log_replicas.contains(&self.primary)
    }
}

pub struct Model {
    pub stores: Vec<Store>,
    pub partitions: Vec<Partition>,
    pub plan: Plan,
    /// The replica count of an evenly loaded store, rounded up.
    pub fair_share: usize,
    /// The number of partitions that each pair of stores shares. Empty until a copy is considered.
    shared_counts: Vec<u16>,
    lost_links: BTreeSet<(StoreId, StoreId)>,
}

impl Model {
    pub fn new(input: PlanInput<'_>) -> Self {
        let stores = build_stores(input);
        let mut model = Self {
            stores,
            partitions: Vec::new(),
            plan: Plan::default(),
            fair_share: 0,
            shared_counts: Vec::new(),
            lost_links: input.lost_links.clone(),
        };
        model.set_partition_count(input.map.partitions.len());
        let members: Vec<_> = input.map.stores.values().map(|record| record.member).collect();
        for (index, configuration) in input.map.partitions.iter().enumerate() {
            let partition = model.convert_partition(input, &members, index, configuration);
            model.add_partition(partition);
        }
        model
    }

    /// Applies `groups`. If it is empty, all stores form one group.
    pub fn set_groups(&mut self, groups: &GroupAssignment) {
        for store in &mut self.stores {
            store.group = if groups.is_empty() { Some(0) } else { groups.get(&store.id).copied() };
        }
    }

    pub fn set_partition_count(&mut self, partition_count: usize) {
        let store_count = self.stores.iter().filter(|store| store.accepts_repairs()).count();
        self.fair_share = (REPLICA_COUNT * partition_count).div_ceil(store_count.max(1));
    }

    pub fn add_partition(&mut self, partition: Partition) {
        let index = self.partitions.len();
        self.partitions.push(partition);
        self.attach_partition(index);
        self.charge_copies(index, &[]);
        self.charge_departures(index, &self.partitions[index].members.clone());
    }

    pub fn is_idle(&self) -> bool {
        self.plan.in_progress_count + self.plan.ready.len() + self.plan.deferred.len() == 0
    }

    pub fn is_plan_full(&self) -> bool {
        self.plan.ready.len() + self.plan.deferred.len() >= MAX_MOVE_COUNT
    }

    /// Returns whether the store already has so many replicas that it should get no more for zone spread.
    pub fn is_overfull(&self, store: usize) -> bool {
        2 * self.stores[store].partitions.len() >= 3 * self.fair_share + 2
    }

    /// Returns whether the primary of a partition has long been unable to make `store` a member.
    pub fn is_unreachable(&self, index: usize, store: usize) -> bool {
        !self.lost_links.is_empty()
            && self.partitions.get(index).is_some_and(|partition| {
                !partition.members.contains(&store)
                    && self.lost_links.contains(&(self.stores[partition.primary].id, self.stores[store].id))
            })
    }

    pub fn list_balanced_stores(&self) -> Vec<usize> {
        (0..self.stores.len()).filter(|store| self.stores[*store].is_balanced()).collect()
    }

    /// Returns the domain cost that `store` adds to a partition that is also on `others`.
    pub fn compute_domain_cost(&self, store: usize, others: impl IntoIterator<Item = usize>) -> DomainCost {
        let store = &self.stores[store];
        others.into_iter().map(|other| &self.stores[other]).fold((0, 0), |(hosts, zones), other| {
            (hosts + u32::from(other.host == store.host), zones + u32::from(other.zone == store.zone))
        })
    }

    /// Returns whether `receiver` has room for the replica of `donor` in a partition, without a higher domain cost.
    pub fn can_move_replica(&self, index: usize, donor: usize, receiver: usize) -> bool {
        let partition = &self.partitions[index];
        let others = partition.targets.iter().copied().filter(|store| *store != donor);
        partition.is_settled
            && partition.members.len() == REPLICA_COUNT
            && !partition.targets.contains(&receiver)
            && !self.is_unreachable(index, receiver)
            && self.stores[receiver].has_room(partition.size_bytes)
            && self.compute_domain_cost(receiver, others.clone()) <= self.compute_domain_cost(donor, others)
    }

    pub fn can_move_backup(&self, index: usize, donor: usize, receiver: usize) -> bool {
        self.partitions[index].primary != donor && self.can_move_replica(index, donor, receiver)
    }

    /// Builds the table that [`Self::count_shared_partitions`] reads.
    pub fn prepare_shared_counts(&mut self) {
        if self.shared_counts.is_empty() {
            self.shared_counts = vec![0; self.stores.len() * self.stores.len()];
            (0..self.partitions.len()).for_each(|index| self.update_shared_counts(index, 1));
        }
    }

    pub fn count_shared_partitions(&self, store: usize, others: impl IntoIterator<Item = usize>) -> u32 {
        others.into_iter().map(|other| u32::from(self.shared_counts[other * self.stores.len() + store])).sum()
    }

    /// Returns the best store to join `others` in a partition, among the non-targets that pass `filter`.
    /// With `prefers_idle`, a store with a free copy budget beats an emptier one without.
    pub fn choose_receiver(
        &mut self,
        index: usize,
        others: &[usize],
        prefers_idle: bool,
        filter: impl Fn(usize, &Store) -> bool,
    ) -> Option<usize> {
        self.prepare_shared_counts();
        let unplaced = Partition::default();
        let partition = self.partitions.get(index).unwrap_or(&unplaced);
        let mut tie_breaker = Random::new(index as u64);
        let candidates = self.stores.iter().enumerate().filter(|(candidate, store)| {
            store.accepts_repairs()
                && !others.contains(candidate)
                && !partition.failed_stores.contains(candidate)
                && filter(*candidate, store)
        });
        let best = candidates.min_by_key(|&(candidate, store)| {
            let (host_cost, zone_cost) = self.compute_domain_cost(candidate, others.iter().copied());
            let is_copy = !partition.holders.contains(&candidate);
            (
                (
                    self.is_unreachable(index, candidate),
                    is_copy && !store.can_hold(partition.size_bytes),
                    host_cost,
                    is_copy,
                    !store.has_room(partition.size_bytes),
                ),
                self.is_overfull(candidate),
                zone_cost,
                store.partitions.len() >= self.fair_share,
                prefers_idle && !store.copies.has_capacity(partition.size_bytes),
                others.iter().all(|&other| self.stores[other].group != store.group),
                store.partitions.len(),
                self.count_shared_partitions(candidate, others.iter().copied()),
                tie_breaker.draw_u64(),
            )
        });
        best.map(|(candidate, _)| candidate)
    }

    /// Returns whether the budgets allow the copies that `targets` would start.
    pub fn has_copy_capacity(&self, index: usize, targets: &[usize]) -> bool {
        let partition = &self.partitions[index];
        let mut receivers = targets
            .iter()
            .filter(|store| !partition.targets.contains(store) && !partition.holders.contains(store));
        receivers.all(|receiver| {
            self.stores[*receiver].copies.has_capacity(partition.size_bytes)
                && self.stores[partition.primary].copies.has_capacity(partition.size_bytes)
        })
    }

    /// Returns the targets of a partition with `receiver` instead of `donor`.
    pub fn replace_target(&self, index: usize, donor: usize, receiver: usize) -> StoreList {
        self.partitions[index]
            .targets
            .iter()
            .map(|&store| if store == donor { receiver } else { store })
            .collect()
    }

    /// Adds a move to the plan, and updates the totals as if it had finished.
    pub fn record_move(
        &mut self,
        index: usize,
        targets: StoreList,
        preferred: Option<usize>,
        reason: MoveReason,
        is_ready: bool,
    ) {
        let planned = Move {
            partition: PartitionId::from_index(index),
            base_epoch: self.partitions[index].epoch,
            targets: targets.iter().map(|store| self.stores[*store].id).collect(),
            preferred_primary: preferred.map(|store| self.stores[store].id),
            reason,
        };
        self.detach_partition(index);
        let partition = &mut self.partitions[index];
        let old_targets = std::mem::replace(&mut partition.targets, targets);
        partition.preferred = preferred;
        partition.is_settled = false;
        self.attach_partition(index);
        self.charge_departures(index, &old_targets);
        if is_ready {
            self.charge_copies(index, &old_targets);
            self.plan.ready.push(planned);
        } else {
            self.plan.deferred.push(planned);
        }
    }

    fn convert_partition(
        &mut self,
        input: PlanInput<'_>,
        current_members: &[rushkv_types::Member],
        index: usize,
        configuration: &Configuration,
    ) -> Partition {
        let find_store = |id: StoreId| {
            current_members
                .binary_search_by_key(&id, |member| member.store)
                .expect("the map lists every store")
        };
        let load = input.loads.get(index).copied().unwrap_or_default();
        let mut partition = Partition {
            epoch: configuration.epoch,
            targets: configuration.targets.iter().copied().map(find_store).collect(),
            primary: find_store(configuration.primary.store),
            is_primary_verified: input.map.is_current(configuration.primary),
            preferred: configuration.preferred_primary.map(find_store),
            load: load.operation_rate,
            size_bytes: load.size_bytes,
            failed_stores: (input.failed_stores.get(&PartitionId::from_index(index)).into_iter().flatten())
                .filter(|&&store| {
                    store != configuration.primary.store && input.map.stores.contains_key(&store)
                })
                .map(|&store| find_store(store))
                .collect(),
            log_replicas: configuration.log_replicas.iter().copied().map(find_store).collect(),
            ..Partition::default()
        };
        for member in configuration.iter_members() {
            let store = find_store(member.store);
            partition.holders.push(store);
            if current_members[store] == member && self.stores[store].is_working() {
                partition.members.push(store);
            }
        }
        let former_members = input.former_members.get(&PartitionId::from_index(index));
        partition.holders.extend(former_members.into_iter().flatten().copied().map(find_store));
        let Partition { targets, members, .. } = &partition;
        let is_moving = partition.preferred.is_some()
            || partition.is_filling_log_replica()
            || members.iter().any(|store| !targets.contains(store))
            || targets.iter().any(|store| self.stores[*store].is_working() && !members.contains(store));
        partition.is_settled = !is_moving && members.contains(&partition.primary);
        self.plan.in_progress_count += usize::from(is_moving && !partition.members.is_empty());
        partition
    }

    fn charge_copies(&mut self, index: usize, charged_targets: &[usize]) {
        let partition = &self.partitions[index];
        for &store in &partition.targets {
            let is_copy = (!partition.holders.contains(&store) || partition.log_replicas.contains(&store))
                && !charged_targets.contains(&store);
            if is_copy && self.stores[store].is_working() && partition.members.contains(&partition.primary) {
                self.stores[store].copies.add_copy(partition.size_bytes);
                self.stores[partition.primary].copies.add_copy(partition.size_bytes);
            }
        }
    }

    fn charge_departures(&mut self, index: usize, former_stores: &[usize]) {
        let partition = &self.partitions[index];
        for &store in former_stores.iter().filter(|store| !partition.targets.contains(store)) {
            self.stores[store].leaving_bytes += partition.size_bytes;
        }
    }

    fn attach_partition(&mut self, index: usize) {
        let partition = &self.partitions[index];
        for &store in &partition.targets {
            self.stores[store].partitions.push(index);
            self.stores[store].bytes += partition.size_bytes;
        }
        let primary = &mut self.stores[partition.get_planned_primary()];
        primary.primaries.push(index);
        primary.load += partition.load;
        self.update_shared_counts(index, 1);
    }

    fn detach_partition(&mut self, index: usize) {
        let remove_index = |indexes: &mut Vec<usize>| {
            indexes.swap_remove(
                indexes.iter().position(|other| *other == index).expect("the partition is attached"),
            );
        };
        let partition = &self.partitions[index];
        for &store in &partition.targets {
            remove_index(&mut self.stores[store].partitions);
            self.stores[store].bytes -= partition.size_bytes;
        }
        let primary = &mut self.stores[partition.get_planned_primary()];
        remove_index(&mut primary.primaries);
        primary.load -= partition.load;
        self.update_shared_counts(index, -1);
    }

    fn update_shared_counts(&mut self, index: usize, change: i16) {
        if self.shared_counts.is_empty() {
            return;
        }
        let targets = &self.partitions[index].targets;
        for (first, second) in
            targets.iter().flat_map(|first| targets.iter().map(move |second| (first, second)))
        {
            let count = &mut self.shared_counts[first * self.stores.len() + second];
            *count = count.saturating_add_signed(change);
        }
    }
}

fn build_stores(input: PlanInput<'_>) -> Vec<Store> {
    let (mut hosts, mut zones) = (BTreeMap::new(), BTreeMap::new());
    let records = input.map.stores.values().enumerate();
    let stores = records.map(|(index, record)| {
        let (id, info) = (record.member.store, &record.info);
        let availability = match record.state {
            StoreState::Replaced | StoreState::Removed => Availability::Lost,
            _ => input.availability.get(&id).copied().unwrap_or(Availability::Absent),
        };
        Store {
            id,
            // A domain is named by the index of its first store. A store without a host is its own host.
            host: if info.host.is_empty() {
                index
            } else {
                *hosts.entry(normalize_label(&info.host)).or_insert(index)
            },
            zone: *zones.entry(normalize_label(&info.zone)).or_insert(index),
            group: input.groups.get(&id).copied(),
            availability,
            state: record.state,
            partitions: Vec::new(),
            primaries: Vec::new(),
            primary_limit: input.primary_limits.get(&id).copied(),
            load: 0,
            bytes: 0,
            leaving_bytes: 0,
            disk: input.disks.get(&id).copied().unwrap_or_default(),
            copies: CopyBudget::default(),
        }
    });
    stores.collect()
}
