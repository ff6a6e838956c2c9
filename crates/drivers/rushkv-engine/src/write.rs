//! Writes, and the options of compaction.
//!
//! A batch is already sorted, so it is written as table files and ingested. Ingestion is atomic
//! and durable, and bypasses the memtable and the write-ahead log, which both stay empty. The measurements
//! behind this choice are in `journal/engine-writes.md`.

use std::path::PathBuf;

use rushkv_types::storage::{PartSource, StorageError, StorageResult};
use rust_rocksdb::event_listener::{
    BackgroundErrorStatus, DBBackgroundErrorReason, EventListener, MutableStatus,
};
use rust_rocksdb::{DBCompressionType, IngestExternalFileOptions, Options};

use super::shards::{LEVEL_COUNT, Table};
use super::table_file::WRITEBACK_BYTES;
use super::table_writer::{StagingFiles, TableOutput, write_tables};
use super::{EngineSettings, QUOTA_MESSAGE, RocksEngine, convert_error, lock_mutex};

/// A shard has about this fraction of all tables. A split rewrites it, so the first large write reaches this count.
const SHARD_COUNT: u64 = 32;
/// A shard is split at twice its size, and grows further until its compaction starts.
const SHARDS_PER_COMPACTION: u64 = 3;
const MIN_SHARD_BYTES: u64 = 2 << 20;
/// Each run of each shard has a table, whose first and last key are in memory several times. So if those keys are longer
/// than this on average, a shard has at least [`MIN_SHARD_KEY_RATIO`] times the excess.
pub(super) const MAX_SHORT_KEY_BYTES: usize = 512;
const MIN_SHARD_KEY_RATIO: u64 = 4_096;
/// Each table needs a descriptor, and loads are slower beyond their limit.
const MAX_TABLE_BYTES: u64 = 64 << 20;
const MIN_BURST_BYTES: u64 = 128 << 20;
/// A lower limit would divide a large store into too many shards.
const MIN_COMPACTION_BYTES: u64 = 640 << 20;

impl RocksEngine {
    /// Writes `parts` as tables and ingests them, unless it is empty.
    pub(super) fn ingest_tables(&self, parts: PartSource<'_>, output: TableOutput<'_>) -> StorageResult<()> {
        let mut files = StagingFiles::new(self.database.path());
        let result =
            write_tables(&mut files, parts, output).and_then(|()| self.ingest_files(files.get_paths()));
        drop(files);
        if result == Err(StorageError::NoSpace) {
            // A compaction or a manifest write that ran out of space stops all writes until this succeeds.
            match self.database.resume() {
                // RocksDB regards this as fatal, so only a restart resumes the writes.
                Err(error) if error.as_ref().contains(QUOTA_MESSAGE) => {
                    return Err(StorageError::Io(error.into_string()));
                }
                Err(error) => tracing::debug!(%error, "the engine cannot resume writes yet"),
                Ok(()) => {}
            }
        }
        result
    }

    fn ingest_files(&self, paths: &[PathBuf]) -> StorageResult<()> {
        if paths.is_empty() {
            return Ok(());
        }
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        // A failed ingestion can be removed only from the `MANIFEST` that the marker names.
        lock_mutex(&self.marker).record_commits(&self.database)?;
        // Without an open snapshot, a table that overlaps nothing gets the sequence number 0. A snapshot that is opened
        // meanwhile would then see a part of the write, and compactions mistake a snapshot at 0 for none.
        let snapshot = self.database.snapshot();
        let result = self.database.ingest_external_file_opts(&options, paths.iter().collect());
        drop(snapshot);
        self.tables.refresh_tables();
        // A compaction may have started another `MANIFEST` since, so this also follows a failure.
        let marker_result = lock_mutex(&self.marker).record_commits(&self.database);
        result.map_err(convert_error)?;
        // `NoSpace` would promise that the write is absent.
        marker_result.map_err(|error| StorageError::Io(format!("cannot record a finished write: {error}")))
    }
}

impl EngineSettings {
    /// Returns the free space that the checkpoints and compactions in progress may need at once.
    pub fn get_max_working_bytes(self) -> u64 {
        self.get_burst_bytes() + self.get_max_compaction_bytes()
    }

    /// Returns the size of the writes that may arrive during one compaction.
    pub(super) fn get_burst_bytes(self) -> u64 {
        (self.checkpoint_bytes * 8).max(MIN_BURST_BYTES)
    }

    /// Returns the size at which a write or a compaction starts a new table, so that a shard can be split between two.
    pub(super) fn compute_table_bytes(self, tables: &[Table]) -> u64 {
        (self.compute_shard_bytes(tables) / 2).min(MAX_TABLE_BYTES)
    }

    pub(super) fn compute_shard_bytes(self, tables: &[Table]) -> u64 {
        let total_bytes: u64 = tables.iter().map(|table| table.byte_count).sum();
        let key_bytes = tables.iter().map(|table| table.last_key.len()).sum::<usize>() / tables.len().max(1);
        let long_key_bytes = key_bytes.saturating_sub(MAX_SHORT_KEY_BYTES) as u64 * MIN_SHARD_KEY_RATIO;
        let min_bytes = (self.checkpoint_bytes * 16).min(MIN_SHARD_BYTES);
        (total_bytes / SHARD_COUNT)
            .max(long_key_bytes)
            .clamp(min_bytes, self.get_max_compaction_bytes() / SHARDS_PER_COMPACTION)
    }

    pub(super) fn get_max_compaction_bytes(self) -> u64 {
        self.get_burst_bytes() + self.get_burst_bytes().max(MIN_COMPACTION_BYTES)
    }
}

/// Turns off RocksDB's own recovery from a full disk. Each failed write and compaction resumes the database itself, and a
/// thread that races with those can leave a recovery marked as running, for which closing the database waits for ever.
struct ManualRecovery;

impl EventListener for ManualRecovery {
    /// An exceeded quota would stop all writes for good, although a compaction without its output has changed nothing.
    fn on_background_error(&self, reason: DBBackgroundErrorReason, status: MutableStatus) {
        if matches!(reason, DBBackgroundErrorReason::KCompaction)
            && let Err(error) = status.result()
            && error.as_ref().contains(&format!(".sst: {QUOTA_MESSAGE}"))
        {
            status.reset();
        }
    }

    fn on_error_recovery_begin(
        &self,
        _: DBBackgroundErrorReason,
        _: &BackgroundErrorStatus,
        is_automatic: &mut bool,
    ) {
        *is_automatic = false;
    }
}

pub(super) fn set_write_options(options: &mut Options, settings: EngineSettings) {
    options.add_event_listener(ManualRecovery);
    options.set_use_direct_io_for_flush_and_compaction(settings.uses_direct_io);
    // Each input of a compaction has a buffer of this size.
    options.set_compaction_readahead_size(256 << 10);
    // After a bulk load, most data is above the last level. Only the tables of checkpoints are not compressed.
    options.set_compression_type(DBCompressionType::Lz4);
    // See `super::picker`.
    options.set_disable_auto_compactions(true);
    options.set_level_compaction_dynamic_level_bytes(false);
    // The size of an output then includes its index, which stays in memory until the table ends.
    options.set_target_file_size_is_upper_bound(true);
    options.set_num_levels(LEVEL_COUNT as i32);
    // Small compactions are frequent, and a restart replays the record of each.
    options.set_max_manifest_file_size(4 << 20);
    // Incremental writeback keeps the final sync of a table from delaying the syncs of the log.
    options.set_bytes_per_sync(WRITEBACK_BYTES);
    options.set_strict_bytes_per_sync(true);
    options.set_writable_file_max_buffer_size(WRITEBACK_BYTES);
    options.set_allow_fallocate(false);
}
