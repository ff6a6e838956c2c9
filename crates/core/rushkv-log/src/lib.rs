//! A write-ahead log with group commit, shared by all replicas of a server and also used by the manager.
//!
//! Records accumulate in a *batch* while the previous batch is being written. Each batch costs one write
//! and one sync, starts on a sector boundary, and carries checksums, so it is recovered entirely or not at
//! all. At most one batch is in flight. A valid batch therefore proves that all earlier batches were
//! synced, which is how replay distinguishes damage from a torn tail.
//!
//! Batches are stored in *segments*: files that were filled with zeros in advance or used before, so that a
//! sync changes no file system metadata. Each batch names the segment that holds its successor, so segments
//! are never renamed and a missing segment is detected. When no spare segment is ready, the current one
//! grows; a write never waits for segment preparation.
//!
//! Each start of the owner begins a new *run* with a random id. Run ids and batch numbers make the stale
//! contents of a recycled segment invalid. The owner starts as follows:
//!
//! 1. [`replay_log`] from the position that it stored last.
//! 2. [`Log::create`], which leaves the old run intact.
//! 3. Durably store the recovered state together with the new position.
//! 4. [`Log::trim_segments`] with that position, which recycles the old run.

mod format;
mod replay;
mod segments;
mod writer;

use serde::{Deserialize, Serialize};

pub use format::{SECTOR_BYTES, edit_batch, is_segment_name};
pub use replay::{Replay, replay_log, visit_intact_records};
pub use writer::{Log, LogCompletion};

/// Numbers the batches of one run. The first batch is 1.
pub type BatchNumber = u64;

/// The largest record that [`Log::append_record`] accepts.
pub const MAX_RECORD_BYTES: usize = 64 << 20;

/// The sizes of the log's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogSettings {
    /// The largest size at which a segment is prepared.
    pub segment_bytes: u64,
    /// The size of the first segment. Sizes double up to `segment_bytes`, so an idle log stays small.
    pub initial_segment_bytes: u64,
    /// The largest number of segments that are kept for reuse.
    pub max_spare_segments: usize,
}

impl Default for LogSettings {
    fn default() -> Self {
        Self { segment_bytes: 8 << 20, initial_segment_bytes: 256 << 10, max_spare_segments: 64 }
    }
}

/// A point between two records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    location: format::BatchLocation,
    /// The number of payload bytes in the batch that precede the position.
    payload_offset: u64,
}
