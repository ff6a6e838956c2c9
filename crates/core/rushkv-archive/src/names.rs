//! The names of objects. Each is a list of numbers, and sorts by its generation and its version.

use rushkv_types::history::HistoryPoint;
use rushkv_types::retention::LogCursor;
use rushkv_types::{ClusterId, EntryId, Epoch, PartitionId, Version, WallTime};
use serde::{Deserialize, Serialize};

/// Identifies one uninterrupted log of a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    /// Exceeds that of the generations which its first primary has seen.
    pub sequence: u64,
    /// The epoch of that primary, which separates it from a concurrent one.
    pub epoch: Epoch,
}

impl Generation {
    /// Returns the start of the names of this generation's objects with `version`.
    pub(crate) fn format_prefix(self, version: Version) -> String {
        format!("{:010}-{:020}-{:020}", self.sequence, self.epoch.0, version.0)
    }
}

/// Returns the generation, the version and the `N` further numbers in `name`.
fn parse_fields<const N: usize>(name: &str) -> Option<(Generation, Version, [u64; N])> {
    let fields = name.split('-').map(|field| field.parse().ok()).collect::<Option<Vec<u64>>>()?;
    let (&[sequence, epoch, version], rest) = fields.split_first_chunk()?;
    Some((Generation { sequence, epoch: Epoch(epoch) }, Version(version), rest.try_into().ok()?))
}

fn format_cursor(generation: Generation, LogCursor { recovery_epoch, entry, point }: LogCursor) -> String {
    let (prefix, HistoryPoint { revision, term_id }) = (generation.format_prefix(entry.version), point);
    format!("{prefix}-{}-{}-{revision}-{term_id}", entry.epoch.0, recovery_epoch.0)
}

/// Returns the generation, the cursor and the two further numbers in `name`.
fn parse_cursor(name: &str) -> Option<(Generation, LogCursor, [u64; 2])> {
    let (generation, version, [epoch, recovery_epoch, revision, term_id, rest @ ..]) =
        parse_fields::<6>(name)?;
    let (entry, point) = (EntryId { epoch: Epoch(epoch), version }, HistoryPoint { revision, term_id });
    Some((generation, LogCursor { recovery_epoch: Epoch(recovery_epoch), entry, point }, rest))
}

/// Describes a complete snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotName {
    /// The generation whose log continues it.
    pub generation: Generation,
    /// It holds exactly the writes before this.
    pub cursor: LogCursor,
    /// When it was taken. None of its writes is later.
    pub time: WallTime,
    /// The stored size of its pages.
    pub byte_count: u64,
}

impl SnapshotName {
    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        let (generation, cursor, [time, byte_count]) = parse_cursor(name)?;
        Some(Self { generation, cursor, time, byte_count })
    }

    pub(crate) fn get_page_name(&self, index: u64) -> PageName {
        PageName { generation: self.generation, version: self.cursor.entry.version, time: self.time, index }
    }
}

/// Describes a part of a snapshot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PageName {
    pub generation: Generation,
    pub version: Version,
    pub time: WallTime,
    pub index: u64,
}

impl PageName {
    pub fn parse_name(name: &str) -> Option<Self> {
        let (generation, version, [time, index]) = parse_fields(name)?;
        Some(Self { generation, version, time, index })
    }

    pub fn belongs_to(&self, snapshot: &SnapshotName) -> bool {
        (self.generation, self.version, self.time)
            == (snapshot.generation, snapshot.cursor.entry.version, snapshot.time)
    }
}

/// Describes consecutive writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogName {
    /// The generation.
    pub generation: Generation,
    /// The version before its writes.
    pub previous_version: Version,
    /// Follows its writes.
    pub cursor: LogCursor,
    /// The time of its last write, or 0 if it has none.
    pub last_time: WallTime,
    /// The stored size, which is no part of the name.
    pub byte_count: u64,
}

impl LogName {
    pub(crate) fn parse_name(name: &str, byte_count: u64) -> Option<Self> {
        let (generation, cursor, [previous_version, last_time]) = parse_cursor(name)?;
        Some(Self { generation, previous_version: Version(previous_version), cursor, last_time, byte_count })
    }
}

/// The objects of one partition.
#[derive(Clone, Copy, Debug)]
pub struct PartitionDirectory {
    /// The source cluster.
    pub cluster: ClusterId,
    /// The partition.
    pub partition: PartitionId,
}

impl PartitionDirectory {
    /// Returns the directory `kind`, which is `snapshots`, `pages` or `log`.
    pub(crate) fn format_directory(self, kind: &str) -> String {
        format!("{}/{:05}/{kind}", self.cluster, self.partition.0)
    }

    pub(crate) fn format_snapshot(self, name: &SnapshotName) -> String {
        let (directory, cursor) =
            (self.format_directory("snapshots"), format_cursor(name.generation, name.cursor));
        format!("{directory}/{cursor}-{}-{}", name.time, name.byte_count)
    }

    pub(crate) fn format_page(self, PageName { generation, version, time, index }: PageName) -> String {
        format!("{}/{}-{time}-{index}", self.format_directory("pages"), generation.format_prefix(version))
    }

    pub(crate) fn format_log(self, name: &LogName) -> String {
        let (directory, cursor) = (self.format_directory("log"), format_cursor(name.generation, name.cursor));
        format!("{directory}/{cursor}-{}-{}", name.previous_version, name.last_time)
    }
}
