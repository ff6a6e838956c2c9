//! A model cluster in which every released move finishes before the next plan.

use std::collections::BTreeMap;

use rushkv_placement::{
    Availability, GroupAssignment, PartitionLoad, Plan, PlanInput, build_first_configuration,
    place_partitions, plan_moves,
};
use rushkv_types::storage::DiskSpace;
use rushkv_types::{ClusterMap, Member, PartitionId, Random, StoreId, StoreInfo, StoreRecord, StoreState};

#[derive(Clone)]
pub struct Fleet {
    pub map: ClusterMap,
    pub availability: BTreeMap<StoreId, Availability>,
    pub disks: BTreeMap<StoreId, DiskSpace>,
    pub primary_limits: BTreeMap<StoreId, usize>,
    pub former_members: BTreeMap<PartitionId, Vec<StoreId>>,
    pub groups: GroupAssignment,
    pub group_size: usize,
    pub loads: Vec<PartitionLoad>,
    /// The stores in the order of their creation.
    pub stores: Vec<StoreId>,
    pub random: Random,
    pub zone_count: usize,
    pub stores_per_host: usize,
}

/// What it took to settle.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub copy_count: usize,
    pub swap_count: usize,
    /// The largest number of copies that one plan sent to one store.
    pub max_incoming_count: usize,
    /// The number of plans, each of which takes as long as one copy.
    pub round_count: usize,
}

impl Fleet {
    /// Creates a cluster that is one placement group.
    pub fn new(
        seed: u64,
        store_count: usize,
        partition_count: u32,
        zone_count: usize,
        stores_per_host: usize,
    ) -> Self {
        Self::with_groups(seed, (store_count, partition_count), (zone_count, stores_per_host), usize::MAX)
    }

    pub fn with_groups(
        seed: u64,
        (store_count, partition_count): (usize, u32),
        (zone_count, stores_per_host): (usize, usize),
        group_size: usize,
    ) -> Self {
        let mut fleet = Self {
            map: ClusterMap::default(),
            availability: BTreeMap::new(),
            disks: BTreeMap::new(),
            primary_limits: BTreeMap::new(),
            former_members: BTreeMap::new(),
            groups: GroupAssignment::new(),
            group_size,
            loads: vec![
                PartitionLoad { operation_rate: 0, size_bytes: 1_500 << 20 };
                partition_count as usize
            ],
            stores: Vec::new(),
            random: Random::new(seed),
            zone_count,
            stores_per_host,
        };
        fleet.add_stores(store_count);
        let records: Vec<_> = fleet.map.stores.values().cloned().collect();
        let placement = place_partitions(&records, partition_count, group_size);
        fleet.groups = placement.groups;
        fleet.map.partitions =
            placement.partitions.iter().map(|stores| build_first_configuration(&fleet.map, stores)).collect();
        fleet
    }

    pub fn add_stores(&mut self, count: usize) {
        for _ in 0..count {
            let (store, host) = (StoreId(self.random.draw_u64()), self.stores.len() / self.stores_per_host);
            let info = StoreInfo {
                host: host.to_string(),
                zone: (host % self.zone_count).to_string(),
                ..Default::default()
            };
            let member = Member { store, incarnation: 1 };
            self.map
                .stores
                .insert(store, StoreRecord { member, boot_id: 0, info, state: StoreState::Active });
            self.availability.insert(store, Availability::Stable);
            self.stores.push(store);
        }
    }

    pub fn compute_plan(&self) -> Plan {
        plan_moves(PlanInput {
            failed_stores: &Default::default(),
            lost_links: &Default::default(),
            map: &self.map,
            availability: &self.availability,
            disks: &self.disks,
            loads: &self.loads,
            primary_limits: &self.primary_limits,
            former_members: &self.former_members,
            groups: &self.groups,
            group_size: self.group_size,
            is_balance_paused: false,
        })
    }

    /// Evicts and fails over as the servers would, then applies plans until there is no move.
    pub fn run_until_settled(&mut self) -> Totals {
        let mut totals = Totals::default();
        for _ in 0..5_000 {
            self.update_members();
            let mut plan = self.compute_plan();
            if let Some(groups) = plan.groups.take() {
                self.groups = groups;
            }
            if plan.ready.is_empty() {
                assert_eq!((plan.deferred.len(), plan.in_progress_count), (0, 0));
                return totals;
            }
            totals.round_count += 1;
            let mut incoming_counts: BTreeMap<StoreId, usize> = BTreeMap::new();
            for planned in plan.ready {
                let configuration = &mut self.map.partitions[planned.partition];
                assert_eq!(planned.base_epoch, configuration.epoch, "one move per partition");
                for store in planned.targets.iter().filter(|store| !configuration.targets.contains(store)) {
                    *incoming_counts.entry(*store).or_default() += 1;
                    totals.copy_count += 1;
                }
                totals.swap_count += usize::from(planned.preferred_primary.is_some());
                configuration.epoch += 1;
                configuration.targets = planned.targets;
                configuration.preferred_primary = planned.preferred_primary;
            }
            totals.max_incoming_count =
                incoming_counts.into_values().fold(totals.max_incoming_count, usize::max);
        }
        panic!("the planner does not settle: {:?}", self.compute_plan());
    }

    /// Returns the number of primaries, the number of replicas and the load of each stable active store.
    pub fn list_totals(&self) -> Vec<(u64, u64, u64)> {
        let is_balanced = |store: &&StoreId| {
            self.availability[store] == Availability::Stable
                && self.map.stores[store].state == StoreState::Active
        };
        let mut totals: BTreeMap<_, _> =
            self.stores.iter().filter(is_balanced).map(|store| (*store, (0, 0, 0))).collect();
        for (configuration, load) in self.map.partitions.iter().zip(&self.loads) {
            for member in configuration.iter_members() {
                let is_primary = u64::from(member == configuration.primary);
                totals.entry(member.store).and_modify(|total| {
                    *total = (total.0 + is_primary, total.1 + 1, total.2 + is_primary * load.operation_rate);
                });
            }
        }
        totals.into_values().collect()
    }

    /// Returns the spread between the highest and the lowest primary count, and the same for replicas.
    pub fn compute_count_spreads(&self) -> (u64, u64) {
        let totals = self.list_totals();
        let compute_spread = |select: fn(&(u64, u64, u64)) -> u64| {
            totals.iter().map(select).max().unwrap() - totals.iter().map(select).min().unwrap()
        };
        (compute_spread(|total| total.0), compute_spread(|total| total.1))
    }

    fn update_members(&mut self) {
        let stores = &self.map.stores;
        let is_working = |store: &StoreId| {
            self.availability[store].is_working()
                && matches!(stores[store].state, StoreState::Active | StoreState::Draining)
        };
        for configuration in &mut self.map.partitions {
            let mut members: Vec<_> = configuration.targets.iter().copied().filter(is_working).collect();
            if members.len() < 2 || !configuration.iter_members().any(|member| is_working(&member.store)) {
                // A lone working backup takes over and keeps the absent members.
                if let Some(backup) =
                    configuration.backups.iter_mut().find(|backup| is_working(&backup.store))
                {
                    std::mem::swap(backup, &mut configuration.primary);
                }
                continue;
            }
            let primary = configuration.preferred_primary.take().unwrap_or(configuration.primary.store);
            members.sort_by_key(|store| *store != primary);
            configuration.primary = stores[&members[0]].member;
            configuration.backups = members[1..].iter().map(|store| stores[store].member).collect();
        }
    }
}

impl std::ops::Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            copy_count: self.copy_count + other.copy_count,
            swap_count: self.swap_count + other.swap_count,
            max_incoming_count: self.max_incoming_count.max(other.max_incoming_count),
            round_count: self.round_count + other.round_count,
        }
    }
}
