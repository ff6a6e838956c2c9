//! The part of the status that alerts and operators rely on: redundancy, lasting outages, and postponed balancing.

use std::collections::BTreeMap;

use rushkv_placement::{Availability, Plan};
use rushkv_types::control::Heartbeat;
use rushkv_types::{Address, ClusterMap, Duration, Instant, Member, PartitionId, REPLICA_COUNT};

use super::status::join_addresses;
use super::{ClusterStatus, PartitionStatus};
use crate::view::ClusterView;

/// Primaries report once a second, so a partition without a report of service for this long is out of service. A new
/// leader and a new primary both start without a report.
const UNAVAILABILITY_TIMEOUT: Duration = Duration::from_millis(2_500);
const MAX_NAMED_SERVER_COUNT: usize = 5;

/// When each partition was last reported as serving. This is soft state of one leader.
#[derive(Default)]
pub struct ServiceTimes {
    served_at: Vec<Instant>,
}

impl ServiceTimes {
    /// Records the report in a heartbeat of `sender`, if there is one.
    pub fn record_heartbeat(
        &mut self,
        map: &ClusterMap,
        sender: Member,
        heartbeat: &Heartbeat,
        now: Instant,
    ) {
        self.served_at.resize(map.partitions.len(), now);
        let reports = heartbeat.report.iter().flat_map(|report| &report.primaries);
        for index in reports.filter(|report| report.is_serving).map(|report| report.partition.to_index()) {
            if map.partitions.get(index).is_some_and(|configuration| configuration.primary == sender) {
                self.served_at[index] = now;
            }
        }
    }

    /// Returns, for each partition, whether its report is overdue after this leader has listened for `listening_duration`.
    pub fn list_overdue_reports(&self, listening_duration: Duration, now: Instant) -> Vec<bool> {
        let is_overdue = |&time: &Instant| listening_duration.min(now - time) >= UNAVAILABILITY_TIMEOUT;
        self.served_at.iter().map(is_overdue).collect()
    }
}

/// The condition of a partition, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PartitionHealth {
    /// It serves with all its copies.
    Healthy,
    /// It has all its copies, and its primary or the manager leader has changed too recently for a report.
    Changing,
    /// It lacks a copy, or its copies differ.
    Degraded,
    /// It has not served for some seconds.
    Unavailable,
}

impl PartitionStatus {
    /// Returns the condition that the status page, `admin status` and the metrics show.
    pub fn get_health(&self) -> PartitionHealth {
        match self {
            Self { is_unavailable: true, .. } => PartitionHealth::Unavailable,
            Self { problem: None, .. } => PartitionHealth::Healthy,
            Self { is_serving: false, .. } if self.full_copy_count >= REPLICA_COUNT => {
                PartitionHealth::Changing
            }
            Self { .. } => PartitionHealth::Degraded,
        }
    }

    /// Returns whether only one working server holds all of the partition's data.
    pub fn has_single_copy(&self) -> bool {
        self.full_copy_count == 1
    }
}

/// The snapshot copies in progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyTotals {
    /// The number of copies.
    pub count: u64,
    /// The bytes sent so far.
    pub sent_bytes: u64,
    /// The approximate size of their partitions.
    pub size_bytes: u64,
}

impl ClusterStatus {
    /// Returns the totals of the copies in progress.
    pub fn sum_copies(&self) -> CopyTotals {
        let mut totals = CopyTotals::default();
        for partition in &self.partitions {
            for copy in &partition.copies {
                totals.count += 1;
                totals.sent_bytes += copy.sent_bytes;
                totals.size_bytes += partition.size_bytes.max(copy.sent_bytes);
            }
        }
        totals
    }

    /// Returns the client addresses of the servers that have been neither replaced nor removed.
    pub fn list_current_servers(&self) -> Vec<Address> {
        let servers = self.servers.iter().filter(|server| !matches!(&*server.state, "replaced" | "removed"));
        servers.map(|server| server.address.clone()).collect()
    }

    /// Returns the operations per second of all servers, unless a new leader has not heard of them yet.
    pub fn sum_operation_rates(&self) -> Option<u64> {
        (!self.is_load_unknown).then(|| self.servers.iter().map(|server| server.operation_rate).sum())
    }

    /// Returns the number of partitions with `health`.
    pub fn count_partitions(&self, health: PartitionHealth) -> usize {
        self.partitions.iter().filter(|partition| partition.get_health() == health).count()
    }
}

/// Returns the number of working members that hold all the data of `partition`. Every figure of redundancy comes from here.
fn count_full_copies(view: &ClusterView, partition: PartitionId) -> usize {
    let configuration = &view.state.map.partitions[partition];
    configuration.iter_full_members().filter(|member| view.is_working_member(*member)).count()
}

/// Completes `status`, which was built from `view` and `plan`.
pub fn add_health(view: &ClusterView, plan: &Plan, mut status: ClusterStatus) -> ClusterStatus {
    for partition in &mut status.partitions {
        partition.full_copy_count = count_full_copies(view, partition.id);
        let is_overdue =
            view.overdue_reports.get(partition.id.to_index()).copied().unwrap_or(view.is_complete);
        partition.is_unavailable = !partition.is_serving && (is_overdue || partition.full_copy_count < 2);
    }
    let down_servers = status.servers.iter().filter(|server| server.state == "down");
    let addresses: Vec<_> = down_servers.map(|server| server.address.as_str()).collect();
    status.warnings.extend(describe_down_servers(&addresses));
    let unfit_servers = status.servers.iter().filter(|server| server.state == "unfit");
    status.warnings.extend(unfit_servers.take(MAX_NAMED_SERVER_COUNT).map(|server| {
        format!(
            "server {} runs but is unfit; its log names the cause, such as a disk, a link or its CPU",
            server.address
        )
    }));
    status.warnings.extend(view.primary_limits.iter().take(MAX_NAMED_SERVER_COUNT).map(|(store, limit)| {
        format!(
            "server {} has recently lacked CPU time, so it gets at most {limit} primaries. \
             Check its CPU quota, the other load of its host and its hot keys",
            view.state.get_address(*store)
        )
    }));
    if let Some(warning) = describe_clock_disagreement(view) {
        status.healthy = false;
        status.warnings.push(warning);
    }
    let unstable_stores =
        view.stores.iter().filter(|(_, store)| store.availability == Availability::Unstable);
    let stable_times: BTreeMap<_, _> =
        unstable_stores.map(|(id, store)| (id.to_string(), store.stable_in.as_secs() + 1)).collect();
    for server in &mut status.servers {
        server.stable_in_seconds = stable_times.get(&server.store).copied();
    }
    if !stable_times.is_empty() && !status.is_balance_paused {
        status.postponed_moves = count_postponed_moves(view, plan);
    }
    status
}

/// Names the primaries that refuse requests with a doubtful expiry. A backup leaves such requests to its primary.
fn describe_clock_disagreement(view: &ClusterView) -> Option<String> {
    let stores: Vec<_> = (view.stores.iter())
        .filter(|(_, store)| store.has_clock_disagreement && !store.report.primaries.is_empty())
        .map(|(&id, _)| id)
        .collect();
    (!stores.is_empty()).then(|| {
        format!(
            "requests near a deadline fail on {}{} because wall clocks disagree; synchronize the clocks of all servers and managers",
            join_addresses(view, &stores[..stores.len().min(MAX_NAMED_SERVER_COUNT)]),
            if stores.len() > MAX_NAMED_SERVER_COUNT { ", ..." } else { "" }
        )
    })
}

/// Returns the number of further moves that the planner would make if every working server counted as stable.
fn count_postponed_moves(view: &ClusterView, plan: &Plan) -> u64 {
    let mut view = view.clone();
    for store in view.stores.values_mut().filter(|store| store.availability.is_working()) {
        store.availability = Availability::Stable;
    }
    let count_moves = |plan: &Plan| (plan.ready.len() + plan.deferred.len()) as u64;
    count_moves(&view.compute_plan(false)).saturating_sub(count_moves(plan))
}

/// A server stays a problem after its replicas have been rebuilt, because the cluster has lost its capacity.
fn describe_down_servers(addresses: &[&str]) -> Option<String> {
    let named = addresses[..addresses.len().min(MAX_NAMED_SERVER_COUNT)].join(", ");
    match addresses.len() {
        0 => None,
        1 => Some(format!(
            "server {named} is down or cannot reach the managers; start it, repair its network, or `rushkv admin remove {named}` if it is gone for good"
        )),
        count => Some(format!(
            "{count} servers are down or cannot reach the managers: {named}{}; start them, repair their network, or `rushkv admin remove` each that is gone for good",
            if count > MAX_NAMED_SERVER_COUNT { ", ..." } else { "" }
        )),
    }
}
