//! The bounds of a search, and the rules that it can break.

use clap::{Args, ValueEnum, value_parser};

use crate::state::{MAX_CHANGE_COUNT, MAX_OTHER_CHANGE_COUNT, MAX_STORE_COUNT, MAX_WRITE_COUNT};

/// The limits of a search. At the start, store 0 serves, and all members have one committed entry.
#[derive(Args, Clone, Copy, Debug, Default)]
pub struct Bounds {
    /// The number of stores. Those that are no members start as empty learners.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(2..=MAX_STORE_COUNT as i64))]
    pub store_count: u8,
    /// The number of members at the start.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(2..=MAX_STORE_COUNT as i64))]
    pub member_count: u8,
    /// The number of configuration changes, including recoveries.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(..=MAX_CHANGE_COUNT as i64))]
    pub change_count: u8,
    /// The number of changes of a second partition's primary.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=MAX_OTHER_CHANGE_COUNT as i64))]
    pub other_change_count: u8,
    /// The number of writes.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=MAX_WRITE_COUNT as i64))]
    pub write_count: u8,
    /// The number of stores that restart.
    #[arg(long, default_value_t = 0)]
    pub restart_count: u8,
    /// The number of restarts with an old disk. The protocol tolerates one.
    #[arg(long, default_value_t = 0)]
    pub old_disk_count: u8,
    /// The number of started log replicas and received snapshots, together.
    #[arg(long, default_value_t = 0)]
    pub copy_count: u8,
    /// The number of replicas that learners delete.
    #[arg(long, default_value_t = 0)]
    pub deletion_count: u8,
    /// The member that receives a read: the index of a store, plus 4 for the run after its restart.
    #[arg(long, value_parser = value_parser!(u8).range(..2 * MAX_STORE_COUNT as i64))]
    pub reader: Option<u8>,
    /// Leases have the length zero.
    #[arg(long)]
    pub has_zero_lease: bool,
    /// A primary may execute the read before it is confirmed, and hold the reply.
    #[arg(long, requires = "reader")]
    pub holds_reply: bool,
    /// Who confirms the read. Without one, the reader is a primary and uses its lease.
    #[arg(long, requires = "reader")]
    pub confirmer: Option<Confirmer>,
    /// How a write changes the answer to a confirmed read.
    #[arg(long, value_enum, default_value_t)]
    pub write_effect: WriteEffect,
}

/// The source of a confirmation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Confirmer {
    /// The reader is a primary. Under its lease it answers, or confirms the read for any other store.
    Primary,
    /// The manager confirms, and the reader answers in any role.
    Manager,
}

/// The effect of every write on the read. These differ only in the rule that detects them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum WriteEffect {
    /// It mutates the key.
    #[default]
    Mutation,
    /// It clears the partition.
    Flush,
    /// It mutates another key, and its time has passed the deadline of the key.
    Expiry,
    /// It creates another key, and the read counts the keys.
    KeyCount,
}

/// A rule that safety depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rule {
    /// A read needs a grant from every backup.
    LeaseNeedsEveryBackup,
    /// A read needs a grant from every member that a proposal adds.
    LeaseNeedsProposedMembers,
    /// The grantor counts a lease for longer than the holder does.
    GrantorOutlastsHolder,
    /// A lease of length zero covers only a read that arrived before its request was sent.
    ZeroLeaseFollowsArrival,
    /// After a follower learns of a new primary, its grants to the former one need a map that is at least as new.
    NewPrimaryRevokesLease,
    /// An appointment of the holder in another partition does not undo a revocation.
    RevocationOutlastsOtherPartitions,
    /// A new primary commits nothing during a fence.
    FenceDelaysCommit,
    /// A new primary proposes no member during a fence.
    FenceDelaysAdmission,
    /// A fence remains when the primary changes again.
    FenceOutlastsLaterChanges,
    /// Only a frame that names the revision of the revocation, or a later one, ends a fence early.
    AcknowledgementNamesRevision,
    /// A new primary reads, and confirms reads, only after its first entry has committed.
    ReadFollowsReconciliation,
    /// A read whose reply is held executes only after its arrival.
    ExecutionFollowsArrival,
    /// A held reply needs a grant from every member that a proposal had added at its execution.
    HeldReplyNeedsProposedMembers,
    /// A primary that learns of its successor discards the held reply.
    DemotionDiscardsHeldReply,
    /// A commit needs every backup.
    CommitNeedsEveryBackup,
    /// A commit needs every member that a proposal adds.
    CommitNeedsProposedMembers,
    /// A proposed member stays required when the primary drops or replaces its proposal.
    ProposedMemberStaysRequired,
    /// A proposal is a compare-and-swap on the epoch.
    ProposalEndsWithEpoch,
    /// A proposed member has the primary's committed entries.
    LearnerHasCommittedEntries,
    /// A proposed member has the entries that the primary inherited.
    LearnerHasInheritedEntries,
    /// A proposed member has acknowledged at the current epoch, and so has not deleted its replica since.
    LearnerAcknowledgedAtEpoch,
    /// Only a member becomes the primary.
    PrimaryWasMember,
    /// A log replica serves nothing.
    LogReplicaServesNothing,
    /// A log replica supplies no snapshot.
    LogReplicaSuppliesNoSnapshot,
    /// A log replica replicates only to a store whose log reaches its own.
    FollowerReachesLogStart,
    /// A delayed request to start a log does nothing to a log that has that entry.
    LogStartKeepsLongerLog,
    /// The snapshot of a log replica reaches the start of its log.
    SnapshotReachesLogStart,
    /// A log replica keeps the entries that follow its snapshot.
    SnapshotKeepsLaterEntries,
    /// A recovery compares two logs.
    RecoveryNeedsTwoLogs,
    /// A recovery appoints the store with the latest log.
    RecoveryTakesLatestLog,
    /// A restarted store reports its log only after the leases of its previous run have expired.
    ReportFollowsLeaseExpiry,
    /// A read uses only a confirmation that was requested after its arrival.
    ConfirmationFollowsArrival,
    /// A primary confirms a read only under its lease.
    ConfirmationNeedsLease,
    /// A confirmation names the epoch of the committed entry, so that it commits no divergent tail.
    ConfirmationNamesEpoch,
    /// A store answers only if its log has the entry that the primary has named.
    ReaderHasNamedEntry,
    /// The manager's answer reflects every change that preceded the arrival.
    ManagerReadFollowsArrival,
    /// Another backup confirms nothing, even if the reader has its epoch and all its entries.
    BackupConfirmsNothing,
    /// The reader's map has the epoch that the manager has confirmed, or a later one.
    ReaderHasConfirmedEpoch,
    /// The reader is a member in that map.
    ReaderIsMember,
    /// The membership of its previous run does not count.
    MembershipNamesIncarnation,
    /// The reader takes its read version, or its value, only while those three rules hold.
    ReadVersionFollowsAdmission,
    /// A read version ends with the replica from whose log it was taken.
    ReadVersionEndsWithReplica,
    /// An entry touches the keys that it mutates.
    MutationTouchesKey,
    /// A flush touches every key.
    FlushTouchesEveryKey,
    /// An entry touches every key that expires by its time.
    TimeTouchesExpiringKey,
    /// Every write touches a read without a key.
    WriteTouchesKeylessRead,
    /// The entries of former primaries touch a read too, although the current one has not matched them.
    InheritedEntryTouchesRead,
    /// Only the time of a committed entry, and not the reader's clock, shows a key as expired.
    ExpiryNeedsCommittedTime,
}
