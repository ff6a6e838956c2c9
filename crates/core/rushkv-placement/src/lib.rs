//! The placement planner: a pure function from the map, liveness and load to moves.
//!
//! A move changes only the `targets` and the `preferred_primary` of a partition; its primary does the rest.
//! Its only state is the [`GroupAssignment`]. It treats the moves in progress as finished, computes the remaining ones,
//! and releases those that fit the copy budgets. The passes run in priority order:
//!
//! | Pass | Acts when | Cost that each move lowers |
//! |---|---|---|
//! | Repair | a target is lost or draining, or fewer than two work | missing replicas |
//! | Spread | two replicas share a host or a zone | pairs in one host, then in one zone |
//! | Space | the replicas of a store exceed 80% of its disk | the bytes above that limit |
//! | Primary limit | a slow store differs from its limit | the distance from that limit |
//! | Primary load | a store exceeds the load limit by a margin | the sorted loads above the limit |
//! | Primary count | two stores differ by two primaries | the sum of squared primary counts |
//! | Group | a replica is outside its partition's placement group | the replicas outside their groups |
//! | Replica count | two stores of a group differ by two replicas | the sum of squared replica counts |
//! | Bytes | a store exceeds the mean size by a margin | the sum of squared sizes |
//!
//! No pass raises the cost of an earlier one: swaps move no replica, the count pass keeps every load within
//! the limit, no copy for balance adds a shared domain or fills a disk beyond 70%, the last two passes move only backups, within a group, and the byte pass exchanges
//! replicas in pairs. The costs are integers in lexicographic order, so with constant input the moves end.

mod groups;
mod initial;
mod model;
mod primaries;
mod regrouping;
mod repair;
mod replicas;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use rushkv_types::storage::DiskSpace;
use rushkv_types::{ClusterMap, Epoch, PartitionId, StoreId};
use serde::{Deserialize, Serialize};

pub use groups::{DEFAULT_GROUP_SIZE, GroupAssignment, GroupId};
pub use initial::{Placement, build_first_configuration, place_partitions};
use model::{Model, Partition};
pub use primaries::MIN_RELEVANT_RATE;

/// How far the manager relies on a store, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Availability {
    /// The store has worked long enough to take part in balancing.
    Stable,
    /// The store works, but started or failed recently.
    Unstable,
    /// The store is down or unfit, and is expected to return.
    Absent,
    /// The store has been absent for longer than the replacement timeout.
    Lost,
}

impl Availability {
    /// Returns whether the store can serve a replica now.
    pub fn is_working(self) -> bool {
        self <= Self::Unstable
    }
}

/// The measured weight of one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PartitionLoad {
    /// Reads and writes per second.
    pub operation_rate: u64,
    /// The size of one replica.
    pub size_bytes: u64,
}

/// The input of [`plan_moves`].
#[derive(Clone, Copy)]
pub struct PlanInput<'a> {
    /// The current map.
    pub map: &'a ClusterMap,
    /// The availability of each store. A missing store is absent.
    pub availability: &'a BTreeMap<StoreId, Availability>,
    /// The disk of each store. A missing store has unlimited space.
    pub disks: &'a BTreeMap<StoreId, DiskSpace>,
    /// The load, indexed by partition. Missing partitions have none.
    pub loads: &'a [PartitionLoad],
    /// The largest number of primaries of each store that is slower than the others. Load moves none to it.
    pub primary_limits: &'a BTreeMap<StoreId, usize>,
    /// Evicted stores that still hold a partition's data.
    pub former_members: &'a BTreeMap<PartitionId, Vec<StoreId>>,
    /// The stores that do not work for the primary of a partition, although the manager may reach them.
    pub failed_stores: &'a BTreeMap<PartitionId, Vec<StoreId>>,
    /// The pairs of a primary and a working store that it has not reached for the replacement timeout.
    pub lost_links: &'a BTreeSet<(StoreId, StoreId)>,
    /// The groups of the previous plan.
    pub groups: &'a GroupAssignment,
    /// The usual number of stores in a group. `usize::MAX` keeps the cluster one group.
    pub group_size: usize,
    /// Plan only repairs and drains.
    pub is_balance_paused: bool,
}

/// Why a partition moves. The manager stores the index of the variant, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveReason {
    /// Fewer than two targets work.
    UrgentRepair,
    /// A target is lost, replaced or removed.
    Repair,
    /// A target or the primary is leaving.
    Drain,
    /// An earlier move is no longer needed or possible.
    Cancellation,
    /// Two replicas share a host or a zone.
    Spread,
    /// A store serves too much load.
    PrimaryLoad,
    /// Primary counts are uneven.
    PrimaryCount,
    /// Replica counts are uneven.
    ReplicaCount,
    /// Stored bytes are uneven.
    Bytes,
    /// The disk of a store is almost full.
    Space,
    /// A replica is outside the placement group of its partition.
    Group,
}

impl fmt::Display for MoveReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::UrgentRepair => "urgent repair, fewer than two replicas work",
            Self::Repair => "repair of a lost replica",
            Self::Drain => "move off a departing server",
            Self::Cancellation => "cancellation of a move that is not needed or not possible",
            Self::Spread => "spread over hosts and zones",
            Self::Space => "move off an almost full disk",
            Self::Group => "move into a placement group",
            Self::PrimaryLoad => "balance of primary load",
            Self::PrimaryCount => "balance of primary counts",
            Self::ReplicaCount => "balance of replica counts",
            Self::Bytes => "balance of stored bytes",
        })
    }
}

/// New `targets` and a new `preferred_primary` for one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The partition.
    pub partition: PartitionId,
    /// The epoch from which the move was planned.
    pub base_epoch: Epoch,
    /// The stores that should hold the partition.
    pub targets: Vec<StoreId>,
    /// The store that should become the primary.
    pub preferred_primary: Option<StoreId>,
    /// The cause.
    pub reason: MoveReason,
}

/// The output of [`plan_moves`]. It has at most one move per partition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// Moves to start now.
    pub ready: Vec<Move>,
    /// Moves that wait for a copy budget or a swap budget.
    pub deferred: Vec<Move>,
    /// The number of partitions whose earlier move has not finished.
    pub in_progress_count: usize,
    /// So many stores are absent that only urgent repairs run.
    pub is_repair_suspended: bool,
    /// The groups that the moves assume, if they differ from [`PlanInput::groups`].
    pub groups: Option<GroupAssignment>,
}

/// Returns the moves that bring the cluster closer to a redundant and balanced placement.
pub fn plan_moves(input: PlanInput<'_>) -> Plan {
    let mut model = Model::new(input);
    let groups = groups::assign_groups(&mut model, input.group_size);
    model.plan.groups = (groups != *input.groups).then_some(groups);
    repair::repair_partitions(&mut model);
    // The copy to a log replica restores redundancy, so nothing competes with it.
    if !input.is_balance_paused && !model.partitions.iter().any(Partition::is_filling_log_replica) {
        replicas::spread_replicas(&mut model);
        replicas::relieve_full_disks(&mut model);
        primaries::balance_primaries(&mut model);
        let busy_groups = regrouping::gather_replicas(&mut model);
        replicas::balance_replica_counts(&mut model, &busy_groups);
        // These copies are a last resort, so they wait until all other moves have finished.
        if model.is_idle() {
            primaries::copy_hot_partitions(&mut model);
        }
        if model.is_idle() {
            replicas::balance_bytes(&mut model);
        }
    }
    model.plan
}
