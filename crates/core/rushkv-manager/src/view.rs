//! An immutable view of the replicated state and the soft state, for work that scans every partition.
//!
//! Planning, recovery and status replies run as background jobs on such a view, so they never delay a
//! proposal. Their results carry epochs, and are ignored if the map has changed in the meantime.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rushkv_placement::{PartitionLoad, Plan, PlanInput, plan_moves};
use rushkv_types::control::{PrimaryReport, ReplicaPosition};
use rushkv_types::{FeatureVersion, Member, PartitionId, Random, StoreId};

use crate::broken_links::LinkView;
use crate::link_checks::LinkResults;
use crate::liveness::StoreView;
use crate::recovery::find_full_copy;
use crate::state::ClusterState;
use crate::upgrade::VersionReports;

/// Selects the reported positions that count.
pub type FindPosition = fn(&StoreView, PartitionId) -> Option<&ReplicaPosition>;

/// The cluster at one moment.
#[derive(Clone)]
pub struct ClusterView {
    pub state: Arc<ClusterState>,
    /// One element for every store in the map.
    pub stores: BTreeMap<StoreId, StoreView>,
    pub loads: Vec<PartitionLoad>,
    /// See [`PlanInput::primary_limits`].
    pub primary_limits: BTreeMap<StoreId, usize>,
    /// For each partition, whether it has not been reported as serving for some seconds.
    pub overdue_reports: Vec<bool>,
    /// The working targets that have not come closer to their admission for some time.
    pub stuck_learners: BTreeSet<(PartitionId, StoreId)>,
    /// For each partition, the rate in its latest report that covered a whole interval.
    pub recent_rates: Vec<Option<u64>>,
    /// See [`PlanInput::failed_stores`].
    pub failed_stores: BTreeMap<PartitionId, Vec<StoreId>>,
    pub links: LinkView,
    pub link_results: LinkResults,
    /// The registrations that are refused for their client address.
    pub registration_warnings: Vec<String>,
    /// The servers of another history, and those that a change of members waits for.
    pub history_warnings: Vec<String>,
    /// The partitions that lack two witnesses of the latest restart of all managers.
    pub unwitnessed_partitions: BTreeSet<PartitionId>,
    /// The broken links that a successor of this leader would need.
    pub follower_warnings: Vec<String>,
    /// The leader has listened long enough for silence to mean absence.
    pub is_complete: bool,
    pub version_reports: VersionReports,
    pub placement_group_size: usize,
}

impl ClusterView {
    /// Returns whether `member` is verified and its store works.
    pub fn is_working_member(&self, member: Member) -> bool {
        self.stores[&member.store].availability.is_working() && self.state.map.is_current(member)
    }

    /// Returns the latest report of the current primary of `partition`.
    pub fn find_report(&self, partition: PartitionId) -> Option<&PrimaryReport> {
        let configuration = &self.state.map.partitions[partition];
        let store = &self.stores[&configuration.primary.store];
        let reports = &store.report.primaries;
        let report = &reports[reports.binary_search_by_key(&partition, |report| report.partition).ok()?];
        let is_current =
            self.is_working_member(configuration.primary) && report.epoch >= configuration.primary_epoch;
        (store.is_up && is_current).then_some(report)
    }

    /// Returns whether the primary of `partition` reports that it serves, and a backup works.
    pub fn is_serving(&self, partition: PartitionId) -> bool {
        let backups = &self.state.map.partitions[partition].backups;
        self.find_report(partition).is_some_and(|report| report.is_serving)
            && backups.iter().any(|backup| self.is_working_member(*backup))
    }

    /// Returns whether `store` has been silent for the absence timeout.
    pub fn is_down(&self, store: StoreId) -> bool {
        !self.stores[&store].is_up && !self.stores[&store].availability.is_working()
    }

    /// Iterates over all partitions.
    pub fn iter_partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        self.state.map.iter_partition_ids()
    }

    /// Iterates over the positions of `partition` on the stores whose data is not gone.
    pub fn iter_positions(
        &self,
        partition: PartitionId,
        find_position: FindPosition,
    ) -> impl Iterator<Item = (Member, &ReplicaPosition)> {
        self.stores.iter().filter_map(move |(&store, view)| {
            let position = find_position(view, partition)?;
            Some((self.state.map.get_current_member(store)?, position))
        })
    }

    /// Returns the former members, and each other store that can complete a log replica that is the primary.
    fn list_holders(&self) -> BTreeMap<PartitionId, Vec<StoreId>> {
        let mut holders = self.state.former_members.clone();
        for (partition, configuration) in self.state.map.iter_configurations() {
            let primary = configuration.primary.store;
            if configuration.log_replicas.contains(&primary)
                && let Some(store) = find_full_copy(self, primary, partition, StoreView::find_position)
                && !configuration.contains_store(store)
                && holders.get(&partition).is_none_or(|stores| !stores.contains(&store))
            {
                holders.entry(partition).or_default().push(store);
            }
        }
        holders
    }

    /// Returns a hash of the planner's input, in which sizes are rounded to 64 MiB and capacities to 1 GiB.
    pub fn hash_plan_input(&self) -> u64 {
        let header = [self.state.map.revision, u64::from(self.state.is_balance_paused)];
        let stores = self.stores.values().flat_map(|store| {
            let disk = store.report.disk_space;
            [store.availability as u64, disk.level as u64, disk.capacity_bytes.unwrap_or(0) >> 30]
        });
        let loads = self.loads.iter().flat_map(|load| [load.operation_rate, load.size_bytes >> 26]);
        let holders = self.list_holders();
        header
            .into_iter()
            .chain(stores)
            .chain(loads)
            .chain(self.primary_limits.iter().flat_map(|(store, limit)| [store.0, *limit as u64]))
            .chain(self.links.lost.iter().flat_map(|(primary, learner)| [primary.0, learner.0]))
            .chain(self.failed_stores.iter().chain(&holders).flat_map(|(&partition, stores)| {
                stores.iter().map(move |store| store.0 ^ u64::from(partition.0))
            }))
            .fold(0, |hash, value| Random::new(hash ^ value).draw_u64())
    }

    /// Returns [`PlanInput::group_size`]. Release 0.3.0 knows no groups.
    pub fn get_group_size(&self) -> usize {
        if self.state.get_feature_version() >= FeatureVersion::V1 {
            self.placement_group_size
        } else {
            usize::MAX
        }
    }

    /// Runs the planner.
    pub fn compute_plan(&self, is_balance_paused: bool) -> Plan {
        plan_moves(PlanInput {
            map: &self.state.map,
            availability: &self.stores.iter().map(|(store, view)| (*store, view.availability)).collect(),
            disks: &self.stores.iter().map(|(store, view)| (*store, view.report.disk_space)).collect(),
            loads: &self.loads,
            primary_limits: &self.primary_limits,
            failed_stores: &self.failed_stores,
            lost_links: &self.links.lost,
            former_members: &self.list_holders(),
            groups: &self.state.get_placement_groups(),
            group_size: self.get_group_size(),
            is_balance_paused,
        })
    }
}
