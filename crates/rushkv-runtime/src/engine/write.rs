//! Writes and compaction.
//!
//! A batch is already sorted, so it is written as one table file and ingested. Ingestion is atomic
//! and durable, and bypasses the memtable and the write-ahead log, which both stay empty. The measurements
//! behind this choice are in `journal/engine-writes.md`.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::{fs, io, thread};

use rushkv_types::storage::{PartSource, StorageError, StorageResult};
use rust_rocksdb::{DB, DBCompressionType, IngestExternalFileOptions, Options};

use super::debt::{LEVEL_COUNT, LEVEL_MULTIPLIER, LEVEL_ZERO_TRIGGER};
use super::reclaim::TableReclaimer;
use super::table_writer::{TableOutput, WRITEBACK_BYTES, write_table};
use super::{EngineSettings, RocksEngine, convert_error, convert_io_error};
use crate::system::lower_thread_priority;

/// The names of tables before their ingestion. RocksDB ignores files whose names it does not recognize. Only
/// earlier versions write the second.
const STAGING_FILE_PREFIXES: [&str; 2] = ["import.", "batch.staging"];
/// The level that level 0 is compacted into has about the size of one such compaction, but at least this.
const MIN_BASE_LEVEL_BYTES: u64 = 128 << 20;
/// A compaction of one table rewrites about ten of the next level, and needs their size in free space.
const TABLE_BYTES: u64 = 32 << 20;
/// RocksDB runs three quarters of this many compactions at once, and only one while its debt is small.
const MAX_BACKGROUND_JOBS: i32 = 6;
/// Only one compaction of level 0 runs at a time, so it is divided among this many threads.
const MAX_SUBCOMPACTIONS: u32 = 3;
/// Outside `SCHED_IDLE`, compaction has the priority of checkpoints.
const COMPACTION_NICE_INCREMENT: i32 = 5;
/// With smaller checkpoints, the memory budget has no room for the buffers of subcompactions.
const MIN_SUBCOMPACTION_CHECKPOINT_BYTES: u64 = 16 << 20;

impl RocksEngine {
    /// Writes `parts` as one table and ingests it, unless it is empty.
    pub(super) fn ingest_table(&self, parts: PartSource<'_>, output: TableOutput<'_>) -> StorageResult<()> {
        let index = self.staging_file_count.fetch_add(1, Ordering::Relaxed);
        let path = &self.database.path().join(format!("{}{index}", STAGING_FILE_PREFIXES[0]));
        let result = write_table(path, parts, output)
            .and_then(|is_valid| if is_valid { self.ingest_file(path) } else { remove_staging_file(path) });
        if result == Err(StorageError::NoSpace) {
            remove_staging_file(path)?;
            // A compaction or a manifest write that ran out of space stops all writes until this succeeds.
            if let Err(error) = self.database.resume() {
                tracing::debug!(%error, "the engine cannot resume writes yet");
            }
        }
        result
    }

    fn ingest_file(&self, path: &Path) -> StorageResult<()> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.pacer.permit_compactions(&self.database);
        let result = self.database.ingest_external_file_opts(&options, vec![path]);
        self.tables.refresh_tables();
        self.pacer.measure_debt(&self.database);
        result.map_err(convert_error)
    }
}

pub(super) fn open_database(path: &Path, mut options: Options) -> StorageResult<DB> {
    options.add_event_listener(TableReclaimer::start().map_err(convert_io_error)?);
    // The background threads of RocksDB inherit the priority of the thread that opens it.
    let open_database = || {
        lower_thread_priority(COMPACTION_NICE_INCREMENT);
        DB::open(&options, path).map_err(convert_error)
    };
    let database = thread::scope(|scope| scope.spawn(open_database).join());
    database.expect("opening the engine does not panic")
}

impl EngineSettings {
    /// Returns the free space that the checkpoints and compactions in progress may need at once.
    pub fn get_max_working_bytes(self) -> u64 {
        2 * compute_base_level_bytes(self) + compute_max_compaction_bytes(self)
    }
}

fn compute_max_compaction_bytes(settings: EngineSettings) -> u64 {
    compute_base_level_bytes(settings).max(2 * LEVEL_MULTIPLIER * TABLE_BYTES)
}

pub(super) fn compute_base_level_bytes(settings: EngineSettings) -> u64 {
    (settings.checkpoint_bytes * 8).max(MIN_BASE_LEVEL_BYTES)
}

pub(super) fn set_write_options(options: &mut Options, settings: EngineSettings) {
    options.set_use_direct_io_for_flush_and_compaction(settings.uses_direct_io);
    // Each input of a compaction has a buffer of this size.
    options.set_compaction_readahead_size(256 << 10);
    // The last level has nine tenths of the data, and receives less than half of the writes.
    options.set_compression_type(DBCompressionType::None);
    options.set_bottommost_compression_type(DBCompressionType::Lz4);
    // See `Pacer::permit_compactions`.
    options.set_disable_auto_compactions(true);
    options.set_max_background_jobs(MAX_BACKGROUND_JOBS);
    if settings.checkpoint_bytes >= MIN_SUBCOMPACTION_CHECKPOINT_BYTES {
        options.set_max_subcompactions(MAX_SUBCOMPACTIONS);
    }
    options.set_num_levels(LEVEL_COUNT as i32);
    options.set_level_zero_file_num_compaction_trigger(LEVEL_ZERO_TRIGGER as i32);
    let base_level_bytes = compute_base_level_bytes(settings);
    options.set_max_bytes_for_level_base(base_level_bytes);
    options.set_max_bytes_for_level_multiplier(LEVEL_MULTIPLIER as f64);
    options.set_target_file_size_base(TABLE_BYTES);
    options.set_max_compaction_bytes(compute_max_compaction_bytes(settings));
    // No memtable is used. The filters of level-0 tables of up to 1.5 times this size are pinned.
    options.set_write_buffer_size(2 * settings.checkpoint_bytes as usize);
    // Incremental writeback keeps the final sync of a table from delaying the syncs of the log.
    options.set_bytes_per_sync(WRITEBACK_BYTES);
    options.set_writable_file_max_buffer_size(WRITEBACK_BYTES);
    options.set_allow_fallocate(false);
}

/// Removes the files of writes that a crash interrupted. One may be a hard link to a live table, so it must not
/// be written again.
pub(super) fn remove_staging_files(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if STAGING_FILE_PREFIXES.iter().any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix))
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn remove_staging_file(path: &Path) -> StorageResult<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(convert_io_error(error)),
        _ => Ok(()),
    }
}
