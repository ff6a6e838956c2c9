//! The values that a [`crate::Replicator`] exchanges with the server around it.

use rushkv_types::{Duration, EntryId, Epoch, Instant, PartitionId, ReplicaId, StoreId, Version};

use crate::EntryRange;

/// What to do with a request for a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Execute it. A reply that logs nothing also needs [`crate::Replicator::confirm_read`].
    Serve,
    /// Keep it until [`Notification::RouteChanged`] or [`Notification::MapChanged`].
    Hold,
    /// Like [`Self::Hold`], for a read at a serving primary. It lacks only a confirmation.
    AwaitConfirmation,
    /// Send the client to this store, which is never the local one.
    Redirect(StoreId),
}

/// What to do with a read at a server that does not serve its partition as the primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupRoute {
    /// Answer it from the backup's cache.
    Serve,
    /// The same, unless one of [`crate::Replicator::iter_uncommitted_payloads`] touches it. Then hold it.
    ServeUntouched,
    /// Keep it until [`Notification::RouteChanged`].
    AwaitConfirmation,
    /// The read is a hedge, there is no cache for it, and the primary is not silent.
    NeedsPrimary,
    /// The server is no full member.
    NotMember,
}

/// The time at which a request had arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrival {
    /// A later reading of the clock.
    pub time: Instant,
    /// The number of the turn. Its frames, and those of later turns, are sent after the arrival.
    pub round: u64,
}

/// The committed entries of a replica that its engine may lack.
#[derive(Debug)]
pub struct CommittedEntries {
    /// The partition.
    pub partition: PartitionId,
    /// The replica whose engine keys hold the data.
    pub replica: ReplicaId,
    /// The engine holds at least the entries up to this version.
    pub applied_version: Version,
    /// The later entries. Some payloads are empty.
    pub entries: EntryRange,
}

/// The fate of an entry that this server appended before it was demoted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    /// Not known yet.
    Pending,
    /// The entry committed.
    Committed,
    /// The entry can never commit.
    Discarded,
    /// This server no longer has the information.
    Unknown,
}

/// The digests of all members of a partition at one version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verification {
    /// The version at which the digests were taken.
    pub version: Version,
    /// One digest per member.
    pub digests: Vec<(StoreId, u64)>,
}

/// A change that the server must process, in order, before it executes another request.
#[derive(Debug)]
pub enum Notification {
    /// This server has reconciled the partition as its primary. A backup's cache has all the entries, and stays in use.
    Promoted(CommittedEntries),
    /// A partition that is not promoted needs a backup's cache.
    BackupOpened(CommittedEntries),
    /// The next entry of a backup's cache has committed.
    BackupCommitted {
        /// The partition.
        partition: PartitionId,
        /// The version of the entry.
        version: Version,
        /// Its payload.
        payload: Vec<u8>,
    },
    /// A peer or the manager has shown that the local monotonic clock stopped. Further frames and peers may report the same stop.
    ClockStopped(ClockStop),

    /// A backup's cache must be dropped.
    BackupClosed(PartitionId),
    /// A promoted partition is about to pass to a backup. Call [`crate::Replicator::send_succession_hint`].
    SuccessorChosen(PartitionId),
    /// This server is about to be promoted. Fill the backup's cache, and call [`crate::Replicator::confirm_preparation`].
    PromotionExpected {
        /// The partition.
        partition: PartitionId,
        /// What the primary's server has sent.
        hint: Vec<u8>,
    },
    /// A promoted partition committed all entries up to `version`.
    Committed {
        /// The partition.
        partition: PartitionId,
        /// The new commit point.
        version: Version,
    },
    /// The engine durably holds the entries up to `version` of a partition that is promoted or has a backup's cache.
    Persisted {
        /// The partition.
        partition: PartitionId,
        /// The new applied version.
        version: Version,
    },
    /// A promoted partition has another primary. See [`crate::Replicator::get_write_outcome`].
    Demoted {
        /// The partition.
        partition: PartitionId,
        /// Whether this server had begun to hand it over for a role swap, a drain or a stop.
        is_planned: bool,
    },
    /// The partition's route, its capacity for writes or the outcome of an earlier write may have changed.
    RouteChanged(PartitionId),
    /// The map changed.
    MapChanged(rushkv_types::change_log::MapChange),
    /// The answer to [`crate::Replicator::send_admin_request`].
    AdminReply {
        /// The id that the call returned.
        request_id: u64,
        /// The JSON reply, or `None` if no manager answered in time.
        body: Option<String>,
    },
    /// The answer to [`crate::Replicator::start_verification`], or to a background comparison.
    Verified {
        /// The partition.
        partition: PartitionId,
        /// The digests, or `None` if the comparison was interrupted and can be retried.
        verification: Option<Verification>,
    },
}

/// The part that a replica plays in its partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaRole {
    /// The primary.
    Primary,
    /// A verified backup.
    Backup,
    /// A target that is catching up.
    Learner,
    /// A replica that only keeps its data.
    Detached,
}

/// A summary of one replica, for monitoring and for invariant checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    /// The replica whose engine keys hold the data.
    pub replica: ReplicaId,
    /// The role.
    pub role: ReplicaRole,
    /// The epoch in this server's map, or 0.
    pub epoch: Epoch,
    /// The last entry in the log.
    pub last_entry: EntryId,
    /// The last version that is synced locally.
    pub durable_version: Version,
    /// The last version known to be committed.
    pub commit_version: Version,
    /// The last version that the engine holds.
    pub applied_version: Version,
    /// The latest recovery with data loss that the replica's history includes.
    pub recovery_epoch: Epoch,
    /// The replica has the log from `applied_version` on, but no snapshot.
    pub is_log_replica: bool,
    /// The replica is a primary whose first entry has committed.
    pub is_reconciled: bool,
    /// The latest arrival time of a read that this process has answered from the replica.
    pub last_read_arrival: Instant,
    /// The reads that this process has answered from the replica as its primary.
    pub read_count: u64,
    /// The latest arrival time of a read that it has answered otherwise, and the last entry that the answer considered.
    pub last_backup_read: Option<(Instant, EntryId)>,
}

/// Delays a planned change of primary for a moment, until it is dropped. See [`crate::Replicator::begin_transaction`].
#[derive(Clone, Debug, Default)]
pub struct TransactionToken(std::sync::Arc<()>);

impl TransactionToken {
    pub(crate) fn has_clones(&self) -> bool {
        std::sync::Arc::strong_count(&self.0) > 1
    }
}

/// A stop of the local monotonic clock, as measured by the clock of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockStop {
    /// A reading of the local clock from before the stop.
    pub earliest_start: Instant,
    /// How much further the peer's clock has advanced since then.
    pub duration: Duration,
}
