//! How long replicas keep their committed entries, and positions among those entries.

use serde::{Deserialize, Serialize};

use crate::extension::Extension;
use crate::history::HistoryPoint;
use crate::{ClusterMap, EntryId, Epoch};

/// The bounds of the retained log of each partition. An entry is deleted when it exceeds either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRetention {
    /// The age in milliseconds.
    pub duration_ms: u64,
    /// The size of the payloads.
    pub max_bytes: u64,
}

impl Default for LogRetention {
    fn default() -> Self {
        Self { duration_ms: 3_600_000, max_bytes: 512 << 20 }
    }
}

/// The settings of the continuous backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivePolicy {
    /// The archive can restore any time of this many milliseconds.
    pub retention_ms: u64,
    /// The time between two uploads of a partition's log, in milliseconds.
    pub interval_ms: u64,
}

/// The extension of a map whose cluster has ever retained its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPolicy {
    /// Without it, replicas delete their retained logs.
    pub log: Option<LogRetention>,
    /// It needs `log`.
    pub archive: Option<ArchivePolicy>,
}

impl Extension for RetentionPolicy {
    const TAG: &'static str = "map-retention";
}

impl RetentionPolicy {
    /// Returns the policy in `map`, unless it has never had one.
    pub fn read_from(map: &ClusterMap) -> Option<Self> {
        map.extensions.get().ok().flatten()
    }
}

/// The point after a committed entry that ends a write. It is the same on all members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogCursor {
    /// The latest recovery with data loss before the entry was read.
    pub recovery_epoch: Epoch,
    /// The entry.
    pub entry: EntryId,
    /// The map of the primary that has read the entry. Entry ids repeat after a rollback, and points do not.
    pub point: HistoryPoint,
}

/// Why the entries after a [`LogCursor`] cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum LogGap {
    /// They are no longer retained.
    #[error("the writes after the cursor are no longer retained")]
    Trimmed,
    /// A recovery or a rollback has changed the history of the partition.
    #[error("the partition has lost writes in a recovery or a rollback since the cursor")]
    Diverged,
}
