//! The JSON requests and replies of `RKV.ADMIN`.
//!
//! Every request is answered promptly. A long operation is followed by repeating the request
//! ([`AdminRequest::Init`]) or by polling [`AdminRequest::Status`].

use std::collections::BTreeSet;
use std::ops::Range;

use rushkv_types::retention::{ArchivePolicy, LogRetention, RetentionPolicy};
use rushkv_types::superseded::SupersessionReason;
use rushkv_types::{Address, Epoch, FeatureVersion, PartitionId, Slot, Version, WallTime};
use serde::{Deserialize, Serialize};

/// An administrative request. A `server` is a client address, a peer address or a store id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
pub enum AdminRequest {
    /// Creates the cluster. Repeat it until the reply is [`AdminReply::Done`]; it never changes an
    /// existing cluster.
    Init {
        /// The number of partitions, from 1 to 16,384.
        partition_count: u32,
        /// The number of servers to wait for before the initial placement, at least 2.
        server_count: u32,
    },
    /// Returns [`AdminReply::Status`].
    Status,
    /// Starts to move all replicas off a server.
    Drain {
        /// The server.
        server: String,
    },
    /// Lets a draining or removed server receive replicas again.
    Activate {
        /// The server.
        server: String,
    },
    /// Declares the data of a server or manager gone. It must be down, or drained.
    Remove {
        /// The server, or a manager's address.
        server: String,
    },
    /// Like [`AdminRequest::Remove`], also for a stopped server that has superseded replicas.
    Abandon {
        /// The server.
        server: String,
    },
    /// Returns [`AdminReply::Recovery`] for partitions that cannot recover automatically.
    Recover {
        /// The partitions; empty selects all that cannot recover.
        partitions: Vec<PartitionId>,
        /// Must be false. Only [`AdminRequest::ConfirmRecovery`] performs the recovery.
        accept_data_loss: bool,
    },
    /// Performs the recovery that [`AdminRequest::Recover`] has described, unless it would now keep other entries.
    ConfirmRecovery {
        /// The partitions of the preview's request.
        partitions: Vec<PartitionId>,
        /// The plan id of the preview.
        plan: String,
    },
    /// Rebuilds the managers' state from the servers, when no manager leads.
    RecoverManagers(RebuildOptions),
    /// Returns [`AdminReply::Plan`].
    PlanBalance,
    /// Pauses or resumes the balancer. Repairs and drains continue.
    SetBalancePaused {
        /// The new state.
        is_paused: bool,
    },
    /// Raises the feature version to the latest one, which ends the possibility of a rollback. Repeat it until the reply is
    /// [`AdminReply::Done`].
    FinalizeUpgrade,
    /// Sets the bounds of the log that each replica retains for the change feed.
    SetLogRetention {
        /// Without it, the replicas retain nothing.
        retention: Option<LogRetention>,
    },
    /// Starts, changes or stops the continuous backup.
    SetArchive {
        /// Without it, the servers upload nothing.
        policy: Option<ArchivePolicy>,
    },
}

/// What an operator states for a rebuild of the managers' state. Release 0.3.0 sends further fields, which are ignored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RebuildOptions {
    /// The new managers, if the server that forwards the request does not know them.
    pub manager_addresses: Vec<Address>,
    /// Stopped servers whose data is lost.
    pub gone_servers: BTreeSet<String>,
    /// Rebuilds even if servers that do not answer may have been the only members of a partition.
    pub accept_data_loss: bool,
}

/// The answer to an [`AdminRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum AdminReply {
    /// The request took effect.
    Done {
        /// A description of the effect.
        message: String,
    },
    /// The request has not taken effect yet, and should be repeated.
    Pending {
        /// What the request waits for.
        message: String,
    },
    /// The request was refused.
    Error {
        /// The cause.
        message: String,
    },
    /// The state of the cluster.
    Status(Box<ClusterStatus>),
    /// The moves that the planner would make next.
    Plan {
        /// The balancer is paused.
        is_paused: bool,
        /// The moves, in priority order.
        moves: Vec<PlannedMove>,
    },
    /// The outcome, or the preview, of a recovery that accepts data loss.
    Recovery {
        /// The recovery was performed.
        is_applied: bool,
        /// One element per partition.
        partitions: Vec<PartitionRecovery>,
        /// In a preview that can be confirmed, the id for [`AdminRequest::ConfirmRecovery`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        plan: Option<String>,
        /// The servers that may have a later log. The recovery is refused until each answers or is removed.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        silent_servers: Vec<Address>,
    },
}

/// The state of the cluster, as the manager leader sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The cluster id.
    pub cluster: String,
    /// The map revision.
    pub revision: u64,
    /// The active feature version.
    #[serde(default)]
    pub feature_version: FeatureVersion,
    /// The version that every node must support. It exceeds `feature_version` during a finalization.
    #[serde(default)]
    pub prepared_feature_version: FeatureVersion,
    /// Every partition serves with three members, and no manager is joining, stalled or missing from the group.
    pub healthy: bool,
    /// Copies and role swaps that are in progress or planned.
    pub pending_moves: u64,
    /// Further moves that wait until the servers with `stable_in_seconds` are stable.
    #[serde(default)]
    pub postponed_moves: u64,
    /// The balancer is paused.
    pub is_balance_paused: bool,
    /// Some partition has reported no rate to this leader yet, so the rates are too low.
    #[serde(default)]
    pub is_load_unknown: bool,
    /// The address of the manager leader.
    pub manager_leader: Address,
    /// Conditions that need an operator and belong to no single partition.
    pub warnings: Vec<String>,
    /// Totals since the creation of the cluster.
    pub counters: Counters,
    /// The manager group.
    pub managers: Vec<ManagerStatus>,
    /// Every server, except replaced and removed ones that no partition names.
    pub servers: Vec<ServerStatus>,
    /// Every partition.
    pub partitions: Vec<PartitionStatus>,
    /// The superseded replicas that servers have reported to this leader.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub superseded: Vec<SupersededStatus>,
    /// What the cluster keeps of its log.
    #[serde(default)]
    pub retention: RetentionPolicy,
    /// The last settings of the archive, while it is disabled.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disabled_archive: Option<ArchivePolicy>,
    /// The latest reconfigurations, oldest first.
    pub events: Vec<ClusterEvent>,
}

/// Totals since the creation of the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Backups removed because they were late, restarted or unfit.
    pub evictions: u64,
    /// Primaries replaced without their cooperation, including recoveries.
    pub failovers: u64,
    /// Primaries that passed their role on.
    pub role_swaps: u64,
    /// Replicas placed on a store that did not have them, or sent as a snapshot.
    pub copies: u64,
}

/// One manager.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManagerStatus {
    /// The manager's address.
    pub address: Address,
    /// `leader`, `follower`, `learner`, `unverified`, `stalled` or `down`.
    pub state: String,
    /// The highest feature version that its release supports, if it answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_feature_version: Option<FeatureVersion>,
}

/// One server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// The client address.
    pub address: Address,
    /// The peer address.
    pub peer_address: Address,
    /// The store id.
    pub store: String,
    /// The host failure domain.
    pub host: String,
    /// The zone failure domain.
    pub zone: String,
    /// `up`, `down`, `unfit`, `draining`, `drained`, `replaced` or `removed`.
    pub state: String,
    /// The number of partitions of which the server is the primary.
    pub primary_count: u32,
    /// The number of partitions of which the server is a member.
    pub replica_count: u32,
    /// The reads and writes per second that it answers, also as a backup.
    pub operation_rate: u64,
    /// The approximate size of its replicas.
    pub size_bytes: u64,
    /// The free space of its disk, while it is up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub free_bytes: Option<u64>,
    /// How much longer a server that started or failed recently must work before the balancer uses it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stable_in_seconds: Option<u64>,
    /// The number of pops with undelivered items that it has last reported.
    #[serde(default)]
    pub pending_return_count: u32,
    /// The highest feature version that its release supports, if it has reported to this leader.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_feature_version: Option<FeatureVersion>,
}

/// One partition. Servers are named by client address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionStatus {
    /// The partition.
    pub id: PartitionId,
    /// The epoch of its configuration.
    pub epoch: Epoch,
    /// It rises with each forced recovery.
    #[serde(default)]
    pub recovery_epoch: Epoch,
    /// The primary.
    pub primary: Address,
    /// The backups, in succession order.
    pub backups: Vec<Address>,
    /// The primary reports that it serves, and it has a working backup.
    pub is_serving: bool,
    /// It does not serve, and not merely because its primary or the manager leader has just changed.
    #[serde(default)]
    pub is_unavailable: bool,
    /// Its backups work and keep a primary that the managers do not hear, so it may serve despite `is_unavailable`.
    #[serde(default)]
    pub is_service_unknown: bool,
    /// It is the standby of another cluster, and serves no client.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_inactive: bool,
    /// A member's disk is full, so it refuses writes that add data.
    #[serde(default)]
    pub has_full_disk: bool,
    /// The working members that hold all its data.
    #[serde(default)]
    pub full_copy_count: usize,
    /// Reads and writes per second at its primary.
    pub operation_rate: u64,
    /// Reads per second at its backups.
    #[serde(default)]
    pub backup_read_rate: u64,
    /// The servers that should hold it, but are no members.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_members: Vec<Address>,
    /// The approximate size of one replica.
    pub size_bytes: u64,
    /// Snapshots in progress.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub copies: Vec<CopyStatus>,
    /// What is wrong and what to do about it. Absent for a healthy partition.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
}

/// One [`rushkv_types::superseded::SupersededReplica`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupersededStatus {
    /// The store id and the replica id, joined by a hyphen.
    pub id: String,
    /// The client address of its server.
    pub server: Address,
    /// The partition.
    pub partition: PartitionId,
    /// The cause.
    pub reason: SupersessionReason,
    /// If present, it has only the writes after this version.
    pub log_start: Option<Version>,
    /// The last version that it includes.
    pub last_version: Version,
    /// The epoch of that version.
    pub last_epoch: Epoch,
    /// Its writes were not known to be committed.
    pub is_unconfirmed: bool,
}

/// One snapshot in progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyStatus {
    /// The receiver.
    pub receiver: Address,
    /// The bytes sent so far.
    pub sent_bytes: u64,
}

/// One entry of the reconfiguration log. Consecutive changes with one description share an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterEvent {
    /// The leader's wall clock at the first change.
    pub time_ms: WallTime,
    /// The change and its reason.
    pub description: String,
    /// The number of partitions changed.
    pub partition_count: u32,
    /// The first few of those partitions.
    pub partitions: Vec<PartitionId>,
}

/// One planned copy or role swap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedMove {
    /// The partition.
    pub partition: PartitionId,
    /// The cause.
    pub reason: String,
    /// Servers that lose their replica.
    pub removed: Vec<Address>,
    /// Servers that receive a replica.
    pub added: Vec<Address>,
    /// The server that becomes the primary.
    pub new_primary: Option<Address>,
}

/// The recovery of one partition with possible data loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionRecovery {
    /// The partition.
    pub partition: PartitionId,
    /// The server that becomes the primary.
    pub primary: Address,
    /// The server that has the earlier data, if `primary` has only the recent log. It receives that log, and takes over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub full_copy: Option<Address>,
    /// The last version that the server holds. Every later write is lost.
    pub last_version: Version,
    /// The epoch of that version. A write that was acknowledged in a later epoch may be lost, whatever its version.
    pub last_epoch: Epoch,
    /// The highest version that the manager knows to be committed. Later ones may be committed too.
    pub known_committed_version: Version,
    /// In a preview, the slots that become empty because a salvage has removed them. Each end is exclusive.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_slots: Vec<Range<Slot>>,
}
