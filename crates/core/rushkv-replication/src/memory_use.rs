//! The memory that the replicas of a server hold and that no checkpoint frees.
//!
//! Each tick measures it again, and then wakes the partitions that hold a write. None of them therefore gets new capacity
//! before the others.

#[derive(Default)]
pub(crate) struct MemoryUse {
    /// The sum of `Peer::unacknowledged_bytes`. Writes add to both between two ticks.
    pub unacknowledged_bytes: u64,
    /// The entries that the local primaries keep for learners that make progress.
    pub learner_log_bytes: u64,
    /// The partitions that have such a learner.
    pub learner_partition_count: u64,
    /// The entries of the local log replicas.
    pub log_replica_bytes: u64,
    pub log_replica_count: u64,
}
