//! The results of the replicator's storage jobs.

use std::collections::VecDeque;

use rushkv_types::storage::{SnapshotId, StorageResult};
use rushkv_types::{JobProgress, PartitionId, ReplicaId, Version};

use crate::snapshot::outgoing::Segment;
use crate::storage::checkpoint::Checkpoint;

pub(crate) enum Completion {
    /// On success, one snapshot for each of the checkpoint's digests.
    Checkpoint(Box<Checkpoint>, StorageResult<Vec<SnapshotId>>, JobProgress),
    SnapshotOpened {
        partition: PartitionId,
        attempt: u64,
        snapshot: SnapshotId,
        size_bytes: u64,
        segments: VecDeque<Segment>,
    },
    SegmentRead {
        partition: PartitionId,
        attempt: u64,
        result: StorageResult<Segment>,
    },
    /// For each first piece: its replica, and whether its chunks were valid.
    PiecesWritten(Vec<(PartitionId, ReplicaId, bool)>, StorageResult<()>),
    /// On success, whether the chunks of the piece were valid.
    PieceImported {
        partition: PartitionId,
        replica: ReplicaId,
        result: StorageResult<bool>,
    },
    DigestComputed {
        partition: PartitionId,
        replica: ReplicaId,
        version: Version,
        result: StorageResult<u64>,
    },
    SizesEstimated(Vec<(PartitionId, u64)>),
    DamageMarked,
    /// The promised revision.
    PromiseStored(u64, StorageResult<()>),
    /// The job only freed a resource.
    Released,
}
