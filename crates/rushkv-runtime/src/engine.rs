//! The [`Engine`] implementation on RocksDB.
//!
//! A [`WriteBatch`] is already sorted, so it is written as one table file and ingested. Ingestion is atomic
//! and durable, and bypasses the memtable and the write-ahead log, which both stay empty. The measurements
//! behind this choice are in `journal/engine-writes.md`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rushkv_types::storage::{
    Engine, OBJECT_PREFIX_BYTES, Scan, SnapshotId, StorageError, StorageResult, WriteBatch,
};
use rust_rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, ErrorKind,
    IngestExternalFileOptions, LogLevel, Options, Range, ReadOptions, SliceTransform, Snapshot,
    SstFileWriter,
};

use crate::system::lower_thread_priority;

/// The table file under construction. RocksDB ignores files whose names it does not recognize.
const STAGING_FILE_NAME: &str = "batch.staging";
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
/// The size of one write to the device. A sync of the log may have to wait behind it.
const WRITEBACK_BYTES: u64 = 256 << 10;

/// The settings of a [`RocksEngine`].
#[derive(Clone, Copy, Debug)]
pub struct EngineSettings {
    /// The size of the block cache, which also holds the indexes and the filters.
    pub block_cache_bytes: usize,
    /// Bypass the page cache, so that the memory budget covers all cached data. It is off by default, because
    /// spare memory makes loads several times faster. Turn it on when the machine is shared, or to measure
    /// reads from the device. See `journal/cold-reads.md`.
    pub uses_direct_io: bool,
}

/// One RocksDB instance with one column family.
pub struct RocksEngine {
    // Declared before `database`, because the snapshots borrow from it and must be dropped first.
    snapshots: Mutex<SnapshotTable>,
    database: Box<DB>,
    options: Options,
    /// The lock serializes writers, which share the staging file.
    staging_path: Mutex<PathBuf>,
}

#[derive(Default)]
struct SnapshotTable {
    last_id: SnapshotId,
    open: BTreeMap<SnapshotId, Arc<Snapshot<'static>>>,
}

impl RocksEngine {
    /// Opens or creates the engine in the directory `path`.
    pub fn open(path: &Path, settings: EngineSettings) -> StorageResult<Self> {
        fs::create_dir_all(path).map_err(convert_io_error)?;
        let options = build_options(settings);
        // The background threads of RocksDB inherit the priority of the thread that opens it.
        let open_database = || {
            // Only compaction is limited. Checkpoints are written with `options`, which has no limiter.
            let mut options = options.clone();
            if settings.block_cache_bytes >= MIN_RATE_LIMITED_CACHE_BYTES {
                options.set_auto_tuned_ratelimiter(MAX_COMPACTION_RATE, COMPACTION_REFILL_MICROSECONDS, 10);
            }
            lower_thread_priority(COMPACTION_NICE_INCREMENT);
            DB::open(&options, path).map_err(convert_error)
        };
        let database = thread::scope(|scope| scope.spawn(open_database).join());
        let database = Box::new(database.expect("opening the engine does not panic")?);
        let staging_path = Mutex::new(path.join(STAGING_FILE_NAME));
        Ok(Self { snapshots: Mutex::default(), database, options, staging_path })
    }

    fn write_table(&self, path: &Path, batch: &WriteBatch) -> Result<(), rust_rocksdb::Error> {
        let mut writer = SstFileWriter::create(&self.options);
        writer.open(path)?;
        // A range deletion does not cover the point operations of its own file.
        for range in batch.get_deleted_ranges().iter().filter(|range| !range.is_empty()) {
            writer.delete_range(&range.start, &range.end)?;
        }
        for (key, value) in batch.iter_operations() {
            match value {
                Some(value) => writer.put(key, value)?,
                None => writer.delete(key)?,
            }
        }
        writer.finish()
    }

    fn ingest_table(&self, path: &Path) -> Result<(), rust_rocksdb::Error> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.database.ingest_external_file_opts(&options, vec![path])
    }

    fn wait_for_compaction(&self) {
        let deadline = Instant::now() + COMPACTION_TIMEOUT;
        let count_files = || self.database.property_int_value("rocksdb.num-files-at-level0").ok().flatten();
        while count_files().is_some_and(|count| count >= MAX_LEVEL_ZERO_FILES) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
    }

    fn find_snapshot(&self, id: SnapshotId) -> StorageResult<Arc<Snapshot<'static>>> {
        let snapshot = lock_mutex(&self.snapshots).open.get(&id).cloned();
        snapshot.ok_or_else(|| StorageError::Io(format!("snapshot {id} is not open")))
    }
}

impl Engine for RocksEngine {
    fn get_value(&self, key: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        self.database.get(key).map_err(convert_error)
    }

    fn scan_range(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> StorageResult<()> {
        let snapshot = scan.snapshot.map(|id| self.find_snapshot(id)).transpose()?;
        if scan.start >= scan.end {
            return Ok(());
        }
        let mut options = ReadOptions::default();
        options.set_iterate_lower_bound(scan.start);
        options.set_iterate_upper_bound(scan.end);
        // A scan within one object skips the tables whose filters lack it.
        match scan.start.get(..OBJECT_PREFIX_BYTES).filter(|_| !scan.is_reverse) {
            Some(prefix) if scan.end.starts_with(prefix) => options.set_prefix_same_as_start(true),
            _ => options.set_total_order_seek(true),
        }
        if let Some(snapshot) = &snapshot {
            options.set_snapshot(snapshot);
            options.fill_cache(false);
        }
        let mut iterator = self.database.raw_iterator_opt(options);
        if scan.is_reverse {
            iterator.seek_to_last()
        } else {
            iterator.seek(scan.start)
        }
        while iterator.item().is_some_and(|(key, value)| visit(key, value)) {
            if scan.is_reverse { iterator.prev() } else { iterator.next() }
        }
        iterator.status().map_err(convert_error)
    }

    fn write_batch(&self, batch: &WriteBatch) -> StorageResult<()> {
        if batch.iter_operations().len() == 0
            && batch.get_deleted_ranges().iter().all(|range| range.is_empty())
        {
            return Ok(());
        }
        let path = lock_mutex(&self.staging_path);
        self.wait_for_compaction();
        // After a crash the staging name may still be a hard link to a live table, which must not be truncated.
        remove_staging_file(&path)?;
        let result = self.write_table(&path, batch).and_then(|()| self.ingest_table(&path));
        let result = result.map_err(convert_error);
        if result == Err(StorageError::NoSpace) {
            remove_staging_file(&path)?;
            // A compaction or a manifest write that ran out of space stops all writes until this succeeds.
            if let Err(error) = self.database.resume() {
                tracing::debug!(%error, "the engine cannot resume writes yet");
            }
        }
        result
    }

    fn open_snapshot(&self) -> SnapshotId {
        // SAFETY: the database is boxed, so its address is stable. Snapshots are reachable only through `self`,
        // and the field order drops them before the database.
        let database: &'static DB = unsafe { &*std::ptr::from_ref(&*self.database) };
        let snapshot = Arc::new(database.snapshot());
        let mut table = lock_mutex(&self.snapshots);
        table.last_id += 1;
        let id = table.last_id;
        table.open.insert(id, snapshot);
        id
    }

    fn close_snapshot(&self, snapshot: SnapshotId) {
        lock_mutex(&self.snapshots).open.remove(&snapshot);
    }

    fn estimate_size(&self, start: &[u8], end: &[u8]) -> u64 {
        let sizes = self.database.get_approximate_sizes(&[Range::new(start, end)]);
        sizes.map_or(0, |sizes| sizes.iter().sum())
    }
}

fn build_options(settings: EngineSettings) -> Options {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&Cache::new_lru_cache(settings.block_cache_bytes));
    table.set_block_size(8 << 10);
    // The filters have one entry per object, not per element. Level 0 alone has several to consult per load.
    table.set_bloom_filter(12.0, false);
    table.set_whole_key_filtering(false);
    // Partitioned indexes and filters keep a cache miss small when the data is much larger than the memory.
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_top_level_index_and_filter(true);

    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_prefix_extractor(SliceTransform::create_fixed_prefix(OBJECT_PREFIX_BYTES));
    options.set_use_direct_reads(settings.uses_direct_io);
    options.set_use_direct_io_for_flush_and_compaction(settings.uses_direct_io);
    // Each input of a compaction has a buffer of this size.
    options.set_compaction_readahead_size(256 << 10);
    options.set_block_based_table_factory(&table);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_max_background_jobs(2);
    options.set_max_file_opening_threads(2);
    options.set_max_open_files(2048);
    // Every checkpoint spans the whole key range, so each level-0 compaction rewrites the base level.
    options.set_level_zero_file_num_compaction_trigger(8);
    options.set_max_bytes_for_level_base(512 << 20);
    // Incremental writeback keeps the final sync of a table from delaying the syncs of the log.
    options.set_bytes_per_sync(WRITEBACK_BYTES);
    options.set_writable_file_max_buffer_size(WRITEBACK_BYTES);
    options.set_allow_fallocate(false);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds an engine lock")
}

fn remove_staging_file(path: &Path) -> StorageResult<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(convert_io_error(error)),
        _ => Ok(()),
    }
}

fn convert_io_error(error: io::Error) -> StorageError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StorageError::NoSpace,
        _ => StorageError::Io(error.to_string()),
    }
}

fn convert_error(error: rust_rocksdb::Error) -> StorageError {
    let is_corruption = error.kind() == ErrorKind::Corruption;
    let message = error.into_string();
    if message.contains("No space left on device") || message.contains("Disk quota exceeded") {
        StorageError::NoSpace
    } else if is_corruption {
        StorageError::Corrupt(message)
    } else {
        StorageError::Io(message)
    }
}
