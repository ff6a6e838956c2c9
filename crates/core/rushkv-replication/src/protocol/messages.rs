//! The body of a peer frame: one [`FrameHeader`], then any number of [`Envelope`]s.

use rushkv_types::{EntryId, Epoch, Instant, Member, PartitionId, StoreId, Version, WallTime};
use serde::{Deserialize, Serialize};

use super::lease::{Grant, LeaseRequest};
use crate::health::peer::{Echo, SelfReport};
use crate::snapshot::messages::{SnapshotChunk, SnapshotOffer, SnapshotRequest};

/// The per-pair state that every frame carries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FrameHeader {
    pub sender: Member,
    pub receiver: Member,
    /// The sender's clock, read before the frame was sent.
    pub sent_at: Instant,
    pub map_revision: u64,
    pub lease_request: Option<LeaseRequest>,
    pub grant: Grant,
    pub echo: Echo,
    pub report: SelfReport,
    pub wall_time: WallTime,
}

/// A message between the primary appointed at `primary_epoch` and one of its followers.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Envelope<'a> {
    pub partition: PartitionId,
    pub primary_epoch: Epoch,
    #[serde(borrow)]
    pub message: Message<'a>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    /// The entry that follows `previous`.
    Prepare {
        previous: EntryId,
        commit_version: Version,
        epoch: Epoch,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// Asks whether the follower has `previous`, and spreads the commit point.
    Probe {
        previous: EntryId,
        commit_version: Version,
    },
    Acknowledge(Acknowledgement),
    Position(Position),
    SnapshotOffer(SnapshotOffer),
    SnapshotRequest(SnapshotRequest),
    #[serde(borrow)]
    SnapshotChunk(SnapshotChunk<'a>),
    DigestRequest {
        version: Version,
    },
    /// `digest` is absent if the follower has already applied a later version.
    DigestReply {
        version: Version,
        digest: Option<u64>,
    },
    /// Asks a backup to prepare for its promotion.
    SuccessionHint(#[serde(with = "serde_bytes")] &'a [u8]),
    SuccessorReady,
    /// Asks a learner that needs a snapshot to become a log replica whose log follows `base`.
    StartLog {
        base: EntryId,
    },
    /// Asks for a [`Self::Commit`] with this round.
    ConfirmationRequest {
        round: u64,
    },
    /// The primary's last committed entry. Unless `round` is 0, its lease covers the arrival of that request.
    Commit {
        entry: EntryId,
        round: u64,
    },
    /// See [`rushkv_clock::WallClock::get_disputed_time`]. It concerns no partition.
    DisputedTime(WallTime),
    /// The follower's digest at `version` differs from another, and no two independent members confirm it.
    DigestMismatch {
        version: Version,
    },
    /// The receiver should check this store too. It concerns no partition.
    Suspicion(Suspicion),
    /// From feature version 2 on, the [`Self::DigestReply`] of a [`crate::storage::copy_origin::UnverifiedCopy`].
    CopyDigestReply {
        version: Version,
        digest: u64,
        source: Option<StoreId>,
    },
    /// Answers [`Self::CopyDigestReply`] if all of at least three members have the same digest at `version`.
    DigestMatch {
        version: Version,
    },
}

/// A store that the sender has found unreachable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Suspicion {
    pub store: StoreId,
    /// The sender's own link works and its timeout is reliable, so the receiver may shorten its own.
    pub is_accusation: bool,
}

/// A follower's progress.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Acknowledgement {
    /// The epoch in the follower's map. The follower keeps its data at least until it sees a later one.
    pub epoch: Epoch,
    /// The follower's log equals the primary's up to this version.
    pub matched_version: Version,
    /// The synced part of the matched prefix.
    pub durable_version: Version,
    pub commit_version: Version,
    /// On a log replica, the version that its snapshot must reach.
    pub log_start: Option<Version>,
    /// What a log replica may still store, once the log replicas of its server have used half of their bound.
    pub free_log_bytes: Option<u64>,
}

/// Where a follower's log ends. Sent to a new primary, and when a message does not connect to the log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Position {
    pub last_entry: EntryId,
    pub commit_version: Version,
    /// The `previous` version of the message that did not connect.
    pub rejected_version: Option<Version>,
    /// The replica predates a recovery with data loss, so even its committed entries may differ.
    pub is_obsolete: bool,
}
