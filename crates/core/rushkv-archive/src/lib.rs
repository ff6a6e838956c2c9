//! The continuous backup: snapshots and the log of each partition as immutable objects.
//!
//! ```text
//! progress/CLUSTER-STORE                     up to when each partition's log is archived
//! progress/pin.CLUSTER.RESTORE.EXPIRY        suspends the pruning
//! CLUSTER/PARTITION/snapshots/GENERATION-…   lists the pages of a snapshot, and is written after them
//! CLUSTER/PARTITION/snapshots/CAUSE-…        a period that is not restorable
//! CLUSTER/PARTITION/pages/GENERATION-…       keys, as the write that creates them
//! CLUSTER/PARTITION/log/GENERATION-…         consecutive writes
//! ```
//!
//! A *generation* is one uninterrupted log with its snapshots. A primary that cannot continue the latest one starts
//! another. The listing is the only state, and objects with overlapping versions hold the same writes, so primaries need no
//! lock. All functions block on an [`ObjectStore`], and run in jobs. See `journal/continuous-backup.md`.

mod encoding;
mod exclusion;
mod listing;
mod names;
mod pins;
mod progress;
mod prune;
mod rebuild;
#[cfg(test)]
mod tests;
mod upload;

use rushkv_types::WallTime;
use rushkv_types::storage::StorageError;

pub use exclusion::{Exclusion, ExclusionCause};
pub use listing::{Chain, PartitionListing, TimeRange, intersect_ranges};
pub use names::{Generation, LogName, PartitionDirectory, SnapshotName};
pub use pins::Pin;
pub use progress::{
    ArchiveProgress, DIRECTORY as PROGRESS_DIRECTORY, list_clusters, list_servers, read_store_time,
};
pub use rebuild::{KeySelection, RestoreEnd, RestorePlan};
pub use upload::{SnapshotUpload, upload_log};

/// The reason why an operation on the archive failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    /// The store has failed or has not answered. A write may still take effect.
    #[error("{0}")]
    Store(String),
    /// An object is missing, or fails its validation.
    #[error("the archive is damaged: {0}")]
    Damaged(String),
    /// The partition cannot be restored to this time.
    #[error(
        "the archive cannot restore this time, because {0}; `rushkv admin archive status` shows which it can"
    )]
    Excluded(ExclusionCause),
    /// The local engine has failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// The result of an operation on the archive.
pub type ArchiveResult<T> = Result<T, ArchiveError>;

/// A directory or a bucket. Names have `/` as their separator.
pub trait ObjectStore: Send + Sync + std::fmt::Debug {
    /// Creates or replaces an object atomically and durably.
    fn put_object(&self, name: &str, bytes: Vec<u8>) -> ArchiveResult<()>;
    /// Reads objects concurrently. One that does not exist is `None`.
    fn get_objects(&self, names: &[String]) -> ArchiveResult<Vec<Option<Vec<u8>>>>;
    /// Returns the name within `directory` and the size of each object whose name is above `offset`, in any order.
    /// It fails instead of omitting an object.
    fn list_objects(&self, directory: &str, offset: &str) -> ArchiveResult<Vec<(String, u64)>>;
    /// Returns when an object was written by the store's clock, if it exists.
    fn read_modification_time(&self, name: &str) -> ArchiveResult<Option<WallTime>>;
    /// Deletes those of the objects that exist.
    fn delete_objects(&self, names: &[String]) -> ArchiveResult<()>;
}
