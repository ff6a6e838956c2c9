//! The blocking storage interfaces that jobs use: a directory of files and an ordered key-value engine.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ReplicaId, Slot, Version};

/// The reason why a storage operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// The disk is full. The operation may be retried.
    #[error("the disk is full")]
    NoSpace,
    /// Stored data failed validation.
    #[error("stored data is invalid: {0}")]
    Corrupt(String),
    /// A file of the engine is missing or failed its checksum, or the device cannot read a file.
    /// The store must be rebuilt from other members.
    #[error("a table is damaged: {0}")]
    DamagedTable(String),
    /// Any other failure, including a failed sync. It takes the store out of service.
    #[error("storage I/O failed: {0}")]
    Io(String),
}

/// The result of a storage operation.
pub type StorageResult<T> = Result<T, StorageError>;

/// The storage of one node.
#[derive(Clone, Copy)]
pub struct Storage<'a> {
    /// The log directory.
    pub disk: &'a dyn Disk,
    /// The key-value engine.
    pub engine: &'a dyn Engine,
}

/// A flat directory of files. Contents are durable after [`Disk::sync_file`]; creations, renames and
/// removals are durable after [`Disk::sync_directory`].
pub trait Disk {
    /// Returns the name and the size of every file, sorted by name.
    fn list_files(&self) -> StorageResult<Vec<(String, u64)>>;
    /// Returns the contents of a file.
    fn read_file(&self, name: &str) -> StorageResult<Vec<u8>>;
    /// Writes `bytes` at `offset`, creating or extending the file if necessary.
    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> StorageResult<()>;
    /// Makes the file's contents and size durable.
    fn sync_file(&self, name: &str) -> StorageResult<()>;
    /// Renames a file, replacing `new_name` if it exists.
    fn rename_file(&self, old_name: &str, new_name: &str) -> StorageResult<()>;
    /// Removes a file.
    fn remove_file(&self, name: &str) -> StorageResult<()>;
    /// Makes all earlier directory operations durable.
    fn sync_directory(&self) -> StorageResult<()>;
    /// Returns the free bytes of the file system, or `None` if they are unknown.
    fn read_free_bytes(&self) -> Option<u64> {
        None
    }
}

/// How close the disk of a server is to being full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpaceLevel {
    /// There is room to grow.
    #[default]
    Ample,
    /// The data can grow by less than a quarter.
    Low,
    /// Only the reserve for deletions, compactions and restarts is left, so writes that add data are refused.
    Full,
}

/// The latest measurement of the disk of a server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    /// The assessment.
    pub level: SpaceLevel,
    /// The free bytes of the file system, or `None` if the driver does not measure them.
    pub free_bytes: Option<u64>,
    /// The size of the tables at which the disk would be full, or `None` likewise. Compactions do not change it.
    pub capacity_bytes: Option<u64>,
    /// The most bytes that the log may write between its oldest needed position and its end, or `None` likewise. It is not reported.
    #[serde(skip)]
    pub max_log_bytes: Option<u64>,
}

/// Identifies a point-in-time view of the engine. It does not survive a restart.
pub type SnapshotId = u64;

/// The parameters of [`Engine::scan_range`].
#[derive(Clone, Copy, Debug)]
pub struct Scan<'a> {
    /// The inclusive lower bound.
    pub start: &'a [u8],
    /// The exclusive upper bound.
    pub end: &'a [u8],
    /// Visit keys in descending order.
    pub is_reverse: bool,
    /// Read from this snapshot, without filling the block cache, instead of the latest state. During a write, either of
    /// the two may be ahead, so reads that depend on each other must share a snapshot.
    pub snapshot: Option<SnapshotId>,
}

/// Receives each key and value of a scan, and returns whether to continue.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

/// Adds one part to an engine write. Its keys and its deleted ranges follow the keys of the earlier parts.
pub type AppendPart<'a> = &'a mut dyn FnMut(&WriteBatch) -> StorageResult<()>;

/// Calls its argument with each part of an engine write.
pub type PartSource<'a> = &'a mut dyn FnMut(AppendPart<'_>) -> StorageResult<()>;

/// An ordered key-value store.
pub trait Engine {
    /// Returns the latest value of `key`.
    fn get_value(&self, key: &[u8]) -> StorageResult<Option<Vec<u8>>>;
    /// Calls `visit` with each key and value in the range, until it returns false.
    fn scan_range(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> StorageResult<()>;
    /// Like [`Self::scan_range`], but gives up and returns false at a long sequence of deleted entries.
    fn scan_until_deletions(&self, scan: Scan<'_>, visit: Visit<'_>) -> StorageResult<bool> {
        self.scan_range(scan, visit).map(|()| true)
    }
    /// Applies all `parts` as one atomic write, which is durable on success and absent after `NoSpace`. Parts keep
    /// the memory of a large write small. While `parts` runs, reads see the state before the write.
    fn write_parts(&self, parts: PartSource<'_>) -> StorageResult<()>;
    /// Calls [`Self::write_parts`] with one part. No engine overrides it.
    fn write_batch(&self, batch: &WriteBatch) -> StorageResult<()> {
        self.write_parts(&mut |append_part| append_part(batch))
    }
    /// Like [`Self::write_parts`], for data that will not be read soon, written at up to `max_rate` bytes per second.
    /// It may run concurrently with other writes, which must not touch its keys.
    fn import_parts(&self, parts: PartSource<'_>, _max_rate: Option<u64>) -> StorageResult<()> {
        self.write_parts(parts)
    }
    /// Opens a snapshot of the latest state.
    fn open_snapshot(&self) -> SnapshotId;
    /// Releases a snapshot. A later scan of it returns an error.
    fn close_snapshot(&self, snapshot: SnapshotId);
    /// Returns the approximate number of stored bytes in `start..end`, with deleted entries that it still stores.
    fn estimate_size(&self, start: &[u8], end: &[u8]) -> u64;
    /// Returns the damage that a background check has found. It does not block.
    fn get_damage(&self) -> Option<StorageError> {
        None
    }
    /// Records that clients wait for engine writes, so that these and compaction get priority. It does not block.
    fn record_backlog(&self) {}
}

/// The tables and blocks that an engine has lost. Only the bounds of their keys are known.
pub trait LostTables {
    /// Returns whether one of them may have held a key or a deletion within `range`.
    fn overlaps_range(&self, range: &Range<Vec<u8>>) -> bool;
    /// Returns whether one of them may have held the latest value or deletion of `key`.
    fn may_hold_latest_value(&self, key: &[u8]) -> StorageResult<bool>;
}

/// Moves the remaining keys of each slot of the first replica that the lost tables may have held to the second, which has
/// no keys. Returns those slots, and whether it has moved any key.
pub type RemoveDamagedSlots =
    fn(&dyn Engine, ReplicaId, ReplicaId, &dyn LostTables) -> StorageResult<(Vec<Range<Slot>>, bool)>;

/// The length of the prefix that [`get_replica_prefix`] returns.
pub const REPLICA_PREFIX_BYTES: usize = 9;

/// The length of the prefix that all engine keys of one object share. An engine may index its filters by it.
pub const OBJECT_PREFIX_BYTES: usize = REPLICA_PREFIX_BYTES + 8;

/// Returns the prefix of all engine keys of `replica`. Keys that start with byte 0 belong to the replica
/// catalog. The byte that follows the prefix must be below `0xff`.
pub fn get_replica_prefix(replica: ReplicaId) -> [u8; REPLICA_PREFIX_BYTES] {
    let mut prefix = [1; REPLICA_PREFIX_BYTES];
    prefix[1..].copy_from_slice(&replica.0.to_be_bytes());
    prefix
}

/// Returns the range that holds all engine keys of `replica`.
pub fn get_replica_range(replica: ReplicaId) -> Range<Vec<u8>> {
    let prefix = get_replica_prefix(replica);
    prefix.to_vec()..[&prefix[..], &[0xff]].concat()
}

/// Returns the part of [`get_replica_range`] that is equal on all members. The retained log follows it.
pub fn get_replica_data_range(replica: ReplicaId) -> Range<Vec<u8>> {
    let prefix = get_replica_prefix(replica);
    prefix.to_vec()..[&prefix[..], &[0xfe]].concat()
}

/// Returns the engine key of the entry at `version` of a superseded log. Its value is the payload.
pub fn build_entry_key(replica: ReplicaId, version: Version) -> Vec<u8> {
    [&get_replica_prefix(replica)[..], &version.0.to_be_bytes()].concat()
}

/// Returns the version in a key of [`build_entry_key`], or `None` for a key of a replica's data.
pub fn parse_entry_key(key: &[u8]) -> Option<Version> {
    key.get(REPLICA_PREFIX_BYTES..)?.try_into().ok().map(u64::from_be_bytes).map(Version)
}

/// The smallest first byte of a payload that the next entry continues.
pub const MIN_CONTINUED_TAG: u8 = 0xfe;

/// Returns whether `payload` is an incomplete part of a write. A checkpoint must not end with its entry.
#[inline]
pub fn is_continued_payload(payload: &[u8]) -> bool {
    payload.first().is_some_and(|&tag| tag >= MIN_CONTINUED_TAG)
}

/// Returns whether `payload` is a part of a write other than its first. A reader of a log must not start with its entry.
#[inline]
pub fn is_continuation_payload(payload: &[u8]) -> bool {
    payload.first().is_some_and(|tag| (MIN_CONTINUED_TAG - 1..=MIN_CONTINUED_TAG).contains(tag))
}

/// Adds the effects of committed log payloads, given in version order, to a write in key order. Runs on
/// [`crate::driver::JobLane::EngineWrite`]. Empty payloads have no effect.
pub type ApplyPayloads = fn(&dyn Engine, ReplicaId, &[&[u8]], &mut PartWriter<'_>) -> StorageResult<()>;

/// The least [`PartWriter::tombstone_budget_bytes`] of a disk that is not full: a quarter of the smallest working space of a disk.
pub const TOMBSTONE_BUDGET_BYTES: usize = 8 << 20;
/// The tombstones of one checkpoint may use this fraction of the free space.
const TOMBSTONE_SPACE_DIVISOR: u64 = 16;
/// At least the space that a full disk reserves for the checkpoint of a start.
pub const MAX_START_RESERVE_BYTES: u64 = 1 << 30;
/// A [`PartWriter`] ends a part at this size.
const PART_BYTES: usize = 1 << 20;

/// Returns the [`PartWriter::tombstone_budget_bytes`] of a disk with `free_bytes`. The budget protects only the disk, and is as
/// large as that allows, because the engine keeps each range deletion in memory until a compaction drops it.
pub fn compute_tombstone_budget(free_bytes: Option<u64>) -> usize {
    (free_bytes.unwrap_or(0) / TOMBSTONE_SPACE_DIVISOR) as usize
}

/// Divides the operations of one engine write into parts, so that its memory does not depend on its size.
pub struct PartWriter<'a> {
    part: WriteBatch,
    append_part: AppendPart<'a>,
    /// The bytes by which the point deletions of cleared collections may still exceed the range deletions that could
    /// replace them. A short payload can clear a large collection, so no other limit bounds them.
    pub tombstone_budget_bytes: usize,
}

impl<'a> PartWriter<'a> {
    /// Passes the operations that `write_operations` adds to `append_part`.
    pub fn write_parts(
        append_part: AppendPart<'a>,
        tombstone_budget_bytes: usize,
        write_operations: impl FnOnce(&mut Self) -> StorageResult<()>,
    ) -> StorageResult<()> {
        let mut writer = Self { part: WriteBatch::default(), append_part, tombstone_budget_bytes };
        write_operations(&mut writer)?;
        (writer.append_part)(&writer.part)
    }

    /// See [`WriteBatch::delete_range`]. `range` must follow the keys of all earlier point operations.
    pub fn delete_range(&mut self, range: Range<Vec<u8>>) {
        self.part.delete_range(range);
    }

    /// See [`WriteBatch::push_operation`].
    #[inline]
    pub fn push_operation(&mut self, key_parts: &[&[u8]], value: Option<&[u8]>) -> StorageResult<()> {
        self.part.push_operation(key_parts, value);
        if self.part.get_byte_count() >= PART_BYTES {
            (self.append_part)(&self.part)?;
            self.part.clear();
        }
        Ok(())
    }
}

/// An atomic engine write: range deletions, followed by point operations in strictly ascending key order.
#[derive(Clone, Debug, Default)]
pub struct WriteBatch {
    deleted_ranges: Vec<Range<Vec<u8>>>,
    bytes: Vec<u8>,
    operations: Vec<Operation>,
}

#[derive(Clone, Copy, Debug)]
struct Operation {
    offset: usize,
    key_length: u32,
    value_length: Option<u32>,
}

impl WriteBatch {
    /// Returns one batch with the operations of all `parts`.
    pub fn join_parts(parts: PartSource<'_>) -> StorageResult<Self> {
        let mut batch = Self::default();
        parts(&mut |part| {
            batch.deleted_ranges.extend_from_slice(&part.deleted_ranges);
            batch.bytes.reserve(part.bytes.len());
            part.iter_operations().for_each(|(key, value)| batch.push_operation(&[key], value));
            Ok(())
        })?;
        Ok(batch)
    }

    /// Returns one batch with the operations that `write_operations` adds, with the usual budget for tombstones.
    pub fn collect_operations(
        mut write_operations: impl FnMut(&mut PartWriter<'_>) -> StorageResult<()>,
    ) -> StorageResult<Self> {
        Self::join_parts(&mut |append_part| {
            PartWriter::write_parts(append_part, TOMBSTONE_BUDGET_BYTES, &mut write_operations)
        })
    }

    /// Deletes the keys that exist in `range` before the batch.
    pub fn delete_range(&mut self, range: Range<Vec<u8>>) {
        self.deleted_ranges.push(range);
    }

    /// Sets the key formed by concatenating `key_parts`, or deletes it if `value` is `None`.
    pub fn push_operation(&mut self, key_parts: &[&[u8]], value: Option<&[u8]>) {
        let offset = self.bytes.len();
        key_parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        if let Some(&previous) = self.operations.last() {
            assert!(self.decode_operation(previous).0 < &self.bytes[offset..], "batch keys must ascend");
        }
        let key_length = (self.bytes.len() - offset) as u32;
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.operations.push(Operation { offset, key_length, value_length: value.map(|v| v.len() as u32) });
    }

    /// Removes all operations, and keeps the capacity.
    pub fn clear(&mut self) {
        self.deleted_ranges.clear();
        self.bytes.clear();
        self.operations.clear();
    }

    /// Returns the range deletions.
    pub fn get_deleted_ranges(&self) -> &[Range<Vec<u8>>] {
        &self.deleted_ranges
    }

    /// Iterates over the point operations in key order. A value of `None` is a deletion.
    pub fn iter_operations(&self) -> impl ExactSizeIterator<Item = (&[u8], Option<&[u8]>)> {
        self.operations.iter().map(|&operation| self.decode_operation(operation))
    }

    /// Returns the total size of the keys and values of the point operations.
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    fn decode_operation(&self, operation: Operation) -> (&[u8], Option<&[u8]>) {
        let (key, rest) = self.bytes[operation.offset..].split_at(operation.key_length as usize);
        (key, operation.value_length.map(|length| &rest[..length as usize]))
    }
}
