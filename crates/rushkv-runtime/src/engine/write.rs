//! Writes and compaction.
//!
//! A batch is already sorted, so it is written as one table file and ingested. Ingestion is atomic
//! and durable, and bypasses the memtable and the write-ahead log, which both stay empty. The measurements
//! behind this choice are in `journal/engine-writes.md`.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rushkv_types::storage::{PartSource, StorageError, StorageResult};
use rust_rocksdb::{DB, DBCompressionType, IngestExternalFileOptions, Options};

use super::reclaim::TableReclaimer;
use super::table_writer::{TableOutput, WRITEBACK_BYTES, write_table};
use super::{EngineSettings, RocksEngine, convert_error, convert_io_error};
use crate::system::lower_thread_priority;

/// The names of tables before their ingestion. RocksDB ignores files whose names it does not recognize. Only
/// earlier versions write the second.
const STAGING_FILE_PREFIXES: [&str; 2] = ["import.", "batch.staging"];
/// Ingestion is exempt from the write stalls of RocksDB, so a write waits here for compaction.
const MAX_LEVEL_ZERO_FILES: u64 = 32;
/// The longest wait of one write for compaction, which cannot make progress on a full disk.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(2);
/// Compaction has the priority of checkpoints. At the lowest one it would starve on saturated cores, also while
/// it holds a mutex that reads need.
const COMPACTION_NICE_INCREMENT: i32 = 5;

/// The limit of compaction writes starts low and rises to this many bytes per second while it is reached. Servers
/// under equal load compact at the same time, and without a limit those bursts saturate the cores of a host.
const MAX_COMPACTION_RATE: i64 = 400 << 20;
const COMPACTION_REFILL_MICROSECONDS: i64 = 5_000;
/// With a smaller memory budget, checkpoints are small, and level 0 fills faster than the limit rises.
const MIN_RATE_LIMITED_CACHE_BYTES: usize = 64 << 20;

impl RocksEngine {
    /// Writes `parts` as one table and ingests it, unless it is empty.
    pub(super) fn ingest_table(&self, parts: PartSource<'_>, output: TableOutput) -> StorageResult<()> {
        let index = self.staging_file_count.fetch_add(1, Ordering::Relaxed);
        let path = &self.database.path().join(format!("{}{index}", STAGING_FILE_PREFIXES[0]));
        self.wait_for_compaction();
        let result = write_table(&self.options, path, parts, output)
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
        self.database.ingest_external_file_opts(&options, vec![path]).map_err(convert_error)
    }

    fn wait_for_compaction(&self) {
        let deadline = Instant::now() + COMPACTION_TIMEOUT;
        let count_files = || self.database.property_int_value("rocksdb.num-files-at-level0").ok().flatten();
        while count_files().is_some_and(|count| count >= MAX_LEVEL_ZERO_FILES) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
    }
}

pub(super) fn open_database(path: &Path, options: &Options, settings: EngineSettings) -> StorageResult<DB> {
    // The background threads of RocksDB inherit the priority of the thread that opens it.
    let open_database = || {
        // Only compaction is limited. Checkpoints are written with `options`, which has no limiter.
        let mut options = options.clone();
        if settings.block_cache_bytes >= MIN_RATE_LIMITED_CACHE_BYTES {
            options.set_auto_tuned_ratelimiter(MAX_COMPACTION_RATE, COMPACTION_REFILL_MICROSECONDS, 10);
        }
        lower_thread_priority(COMPACTION_NICE_INCREMENT);
        options.add_event_listener(TableReclaimer::start().map_err(convert_io_error)?);
        DB::open(&options, path).map_err(convert_error)
    };
    let database = thread::scope(|scope| scope.spawn(open_database).join());
    database.expect("opening the engine does not panic")
}

pub(super) fn set_write_options(options: &mut Options, settings: EngineSettings) {
    options.set_use_direct_io_for_flush_and_compaction(settings.uses_direct_io);
    // Each input of a compaction has a buffer of this size.
    options.set_compaction_readahead_size(256 << 10);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_max_background_jobs(2);
    // Every checkpoint spans the whole key range, so each level-0 compaction rewrites the base level.
    options.set_level_zero_file_num_compaction_trigger(8);
    options.set_max_bytes_for_level_base(512 << 20);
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
