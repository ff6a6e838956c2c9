//! The policy values of the readers of the retained log.

use rushkv_types::Duration;

/// The least time between two replies with writes on one connection, so that each covers many commits.
pub(super) const REPLY_INTERVAL: Duration = Duration::from_millis(2);
/// The event loop reads at most about this many bytes of entries for one reply. A job reads a larger backlog.
pub(super) const MAX_INLINE_BYTES: u64 = 256 << 10;
/// A job ends with the write that reaches this size.
pub(super) const MAX_JOB_BYTES: usize = 2 << 20;
/// The most partitions of one job.
pub(super) const MAX_JOB_PARTITIONS: usize = 64;
/// The most jobs of all consumers. It bounds their share of the memory, the disk and the workers.
pub(super) const MAX_JOB_COUNT: usize = 2;
