//! Messages between servers and managers. Any message may be lost, duplicated or reordered.
//!
//! A server sends to the manager that last answered it, and to all managers when that one is late. Only
//! the leader answers, except for the administrative requests that create or rescue a cluster.

use serde::{Deserialize, Serialize};

use crate::extension::{Extension, Extensions};
use crate::history::HistoryPoint;
use crate::storage::DiskSpace;
use crate::survey::{SurveyReport, SurveyRequest};
use crate::{
    Address, ClusterId, Duration, EntryId, Epoch, Instant, MapDelta, Member, PartitionId, StoreId, StoreInfo,
    WallTime,
};

/// The size of the largest manager group.
pub const MAX_MANAGER_COUNT: usize = 15;

/// A message from a server to a manager.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ToManager {
    /// The cluster that the store has durably joined.
    pub cluster: Option<ClusterId>,
    /// The sender. The incarnation is 0 until the sender has registered.
    pub sender: Member,
    /// The sender's peer address.
    pub reply_address: Address,
    /// The revision of the sender's map. The manager answers an older revision with a delta.
    pub map_revision: u64,
    /// The request.
    pub request: ManagerRequest,
}

/// The body of a [`ToManager`] message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ManagerRequest {
    /// Sent periodically from the start of the process.
    Heartbeat(Heartbeat),
    /// Asks for the next incarnation. The server has registered once its map shows `boot_id`.
    Register {
        /// Addresses and failure domains.
        info: StoreInfo,
        /// A random number that identifies the process.
        boot_id: u64,
        /// The store's incarnation in the sender's map, or 0. The request is ignored if that has changed.
        previous_incarnation: u64,
        /// Tagged additions.
        extensions: Extensions,
    },
    /// Asks for configuration changes.
    Propose(Vec<Proposal>),
    /// Asks whether the sender's damaged store may be deleted. Only a yes is answered, once it has committed.
    Release {
        /// A random id, constant across retransmissions.
        request_id: u64,
    },
    /// Forwards an administrative request.
    Admin {
        /// A random id, constant across retransmissions.
        request_id: u64,
        /// The JSON request.
        body: String,
    },
    /// Answers [`ManagerReply::Survey`].
    SurveyReport(Box<SurveyReport>),
    /// Asks for [`ManagerReply::Confirmation`], on behalf of the reads that arrived before this request was sent.
    Confirmation {
        /// Increases with each request of one incarnation.
        round: u64,
        /// Tagged additions, which include the point of the sender's map.
        extensions: Extensions,
    },
}

/// Soft state that a server reports.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's clock, echoed in the reply.
    pub sent_at: Instant,
    /// The server is stopping, or its disk is stalled, full or failed.
    pub is_unfit: bool,
    /// Present about once per second, and sooner after the set of serving primaries changes.
    pub report: Option<StoreReport>,
    /// The log position of every partition in which the store is an unverified member, a log replica, or a
    /// non-member with data. Reported only after every lease granted by an earlier incarnation has ended.
    pub positions: Vec<ReplicaPosition>,
    /// The revision of the map for which `positions` was collected, or 0 while the server withholds all positions.
    pub positions_revision: u64,
    /// The partitions that `positions` omits because their logs are not synced, as is usual for a learner under load.
    pub unsynced_partitions: Vec<PartitionId>,
    /// The server has promised a rebuild of the managers' state to accept no map with a lower revision.
    pub min_revision: u64,
    /// Describes the logs of `positions` further.
    pub log_details: LogDetails,
    /// The learners that do not answer the sender's primaries.
    pub unreachable_learners: Vec<StoreId>,
    /// With `report`, the reads per second that the server has answered as a backup.
    pub backup_read_rate: u32,
    /// The result of the latest link check. Every sender includes it.
    pub link_report: Option<LinkReport>,
    /// The sender's primaries refuse the requests that depend on which wall clock is correct.
    pub has_clock_disagreement: bool,
    /// One element for each of `positions`.
    pub log_suffixes: Vec<(PartitionId, LogSuffix)>,
    /// Tagged additions.
    pub extensions: Extensions,
}

/// The result of a server's latest check of its links.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkReport {
    /// The `link_check_id` of [`ManagerReply::Heartbeat`], or 0 before the first check has finished.
    pub check_id: u64,
    /// The other members of the sender's partitions that have answered no probe since the check started.
    pub silent_stores: Vec<StoreId>,
    /// The age of the sender's first heartbeat since the latest answer of any manager. It is updated between checks too.
    pub unanswered_duration: Duration,
}

/// Describes the logs of [`Heartbeat::positions`] further.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogDetails {
    /// The entry that precedes the log of each log replica.
    pub log_bases: Vec<(PartitionId, EntryId)>,
    /// A start has dropped an invalid last batch, which an earlier incarnation may have acknowledged.
    pub has_dropped_tail: bool,
}

/// The entries at which one log can be joined to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSuffix {
    /// The entry that precedes the log of a log replica, or the last committed entry of a full copy.
    pub first_entry: EntryId,
    /// The last entry of each epoch after `first_entry`, in version order.
    pub epoch_ends: Vec<EntryId>,
}

impl LogSuffix {
    /// Returns whether both suffixes contain one entry. An entry id identifies the whole prefix before it.
    pub fn has_common_entry(&self, other: &Self) -> bool {
        self.contains_entry(other.first_entry) || other.contains_entry(self.first_entry)
    }

    fn contains_entry(&self, entry: EntryId) -> bool {
        if entry.version <= self.first_entry.version {
            return entry == self.first_entry;
        }
        let epoch_end = self.epoch_ends.iter().find(|end| end.version >= entry.version);
        epoch_end.is_some_and(|end| end.epoch == entry.epoch)
    }
}

/// The state of every partition of which the server is the primary.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreReport {
    /// One element per primary.
    pub primaries: Vec<PrimaryReport>,
    /// The number of snapshots that this incarnation has installed over an existing replica.
    pub replaced_replica_count: u64,
    /// Clients send more than the server can execute, so the rates show its capacity and not the demand.
    pub is_saturated: bool,
    /// The state of the disk.
    pub disk_space: DiskSpace,
}

/// The state of one partition, as its primary sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PrimaryReport {
    /// The partition.
    pub partition: PartitionId,
    /// The epoch that the primary knows.
    pub epoch: Epoch,
    /// The last committed entry.
    pub committed: EntryId,
    /// The primary has reconciled and reaches all backups.
    pub is_serving: bool,
    /// The members and targets that do not work for this primary. It is empty unless the partition needs another target.
    pub failed_stores: Vec<StoreId>,
    /// Reads per second since the previous report.
    pub read_rate: u32,
    /// Writes per second since the previous report.
    pub write_rate: u32,
    /// The approximate size in the engine.
    pub size_bytes: u64,
    /// The receiver and the bytes sent so far, for each snapshot in progress.
    pub copies: Vec<(StoreId, u64)>,
    /// The latest digest comparison found a difference.
    pub has_digest_mismatch: bool,
}

/// The end of one replica's durable log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaPosition {
    /// The partition.
    pub partition: PartitionId,
    /// The epoch that the sender knows. Automatic recovery uses only reports at the current epoch.
    pub epoch: Epoch,
    /// The last entry, or the default value if the store has no data for the partition.
    pub last_entry: EntryId,
    /// On a log replica, the last entry of the outdated data in its engine.
    pub stored_entry: Option<EntryId>,
    /// Recovery found damage in synced data, so the log may lack committed entries.
    pub is_damaged: bool,
}

impl ReplicaPosition {
    /// Returns the last entry of the state that the store can serve without any other.
    pub fn get_last_usable_entry(&self) -> EntryId {
        self.stored_entry.unwrap_or(self.last_entry)
    }
}

/// Why a server proposes a configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeReason {
    /// The primary removes a late, silent, restarted or unfit backup.
    Eviction,
    /// The primary admits a learner, possibly replacing other members.
    Admission,
    /// The primary removes a member that is no longer a target.
    Retirement,
    /// A backup replaces a primary that does not answer or does not work.
    Failover,
    /// The primary passes its role to the preferred primary.
    RoleSwap,
    /// The primary passes its role on because it is stopping or its disk is unfit.
    Handover,
    /// A log replica has received its snapshot.
    SnapshotInstalled,
}

/// A compare-and-swap on one partition's configuration.
///
/// The proposer treats the outcome as unknown, and retransmits, until its map shows an epoch above
/// `base_epoch`. To reject a proposal at the current epoch, the manager increments the epoch and leaves
/// the members unchanged. A delayed duplicate can therefore never succeed after a rejection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The partition.
    pub partition: PartitionId,
    /// The epoch that the proposal replaces.
    pub base_epoch: Epoch,
    /// The proposed primary.
    pub primary: Member,
    /// The proposed backups. There is at least one, even if it is known to be down.
    pub backups: Vec<Member>,
    /// The proposed members that have no snapshot.
    pub log_replicas: Vec<StoreId>,
    /// The proposer's last committed entry.
    pub committed: EntryId,
    /// The cause.
    pub reason: ChangeReason,
}

/// A message from a manager to a server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FromManager {
    /// The manager's cluster, absent before `admin init`.
    pub cluster: Option<ClusterId>,
    /// The manager's address.
    pub sender: Address,
    /// The reply.
    pub reply: ManagerReply,
}

/// The body of a [`FromManager`] message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ManagerReply {
    /// Answers a heartbeat. A leader also sends it to a store of another cluster, which then stops.
    Heartbeat {
        /// The heartbeat's sender. Another store may run at its address by now.
        store: StoreId,
        /// The heartbeat's `sent_at`.
        sent_at: Instant,
        /// The stores that are silent, unfit or blocked. Their idle peers check them.
        suspects: Vec<StoreId>,
        /// The manager's wall clock.
        wall_time: WallTime,
        /// The manager group.
        group: ManagerGroup,
        /// A new value asks for a [`LinkReport`].
        link_check_id: Option<u64>,
        /// Tagged additions.
        extensions: Extensions,
    },
    /// Committed changes, pushed as they happen and in answer to an old `map_revision`.
    Map(MapDelta),
    /// Refuses a process that has not registered, because its store runs at another address.
    StoreInUse {
        /// The store.
        store: StoreId,
        /// The peer address of the registered process.
        address: Address,
    },
    /// No partition needs the damaged store.
    Release {
        /// The request's id.
        request_id: u64,
    },
    /// Answers an administrative request.
    Admin {
        /// The request's id.
        request_id: u64,
        /// The JSON reply.
        body: String,
    },
    /// Asks for what a rebuild of the managers' state needs. Its sender is no leader.
    Survey(SurveyRequest),
    /// The result of a linearizable read of the map's revision.
    Confirmation {
        /// The sender of the request.
        member: Member,
        /// The request's round.
        round: u64,
        /// No later revision had committed when the request arrived.
        revision: u64,
        /// Tagged additions, which include [`ConfirmationDetails`].
        extensions: Extensions,
    },
    /// Answers a heartbeat whose point the managers' history lacks.
    Fork {
        /// The heartbeat's sender.
        store: StoreId,
        /// The heartbeat's point.
        point: HistoryPoint,
        /// Every partition has two working members without the sender, so it may abandon its history.
        may_rejoin: bool,
    },
    /// Asks a server to pass `health` on.
    RelayHealth {
        /// The peer addresses of the receivers.
        addresses: Vec<Address>,
        /// The report.
        health: ClusterHealth,
    },
}

/// The extension of [`ManagerReply::Confirmation`] that makes its cost independent of the cluster's size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ConfirmationDetails {
    /// No later revision up to that of the reply has changed the record of the receiver or a partition that has named it.
    pub own_revision: u64,
    /// The least time between this request and the next. It grows with the number of servers that ask.
    pub min_interval: Duration,
}

impl Extension for ConfirmationDetails {
    const TAG: &'static str = "details";
}

/// What a leader tells the servers about the managers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ManagerGroup {
    /// The addresses of all members.
    pub addresses: Vec<Address>,
    /// Asks the servers to send every message to all managers, so that these can compare what they receive.
    pub needs_broadcast: bool,
}

/// What the manager leader tells all servers for their status replies. No decision depends on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterHealth {
    /// The manager's cluster.
    pub cluster: ClusterId,
    /// The stores that send no heartbeats.
    pub down_stores: Vec<StoreId>,
    /// The number of slots whose partition does not serve.
    pub failed_slot_count: u32,
}
