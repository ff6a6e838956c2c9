//! The [`Engine`] implementation on RocksDB.

mod compactor;
mod damage;
mod debt;
mod descriptors;
mod garbage;
mod garbage_file;
mod manifest;
mod merge_service;
mod metrics;
mod pacing;
mod picker;
mod read;
mod reclaim;
mod salvage;
mod shallow_levels;
mod shards;
mod table_check;
mod table_file;
mod table_writer;
mod tables;
#[cfg(test)]
mod tests;
mod write;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

use rushkv_runtime::{DeviceEngine, FetchedBlocks};
use rushkv_types::storage::{
    AppendPart, Engine, PartSource, Scan, SnapshotId, StorageError, StorageResult, Visit,
};
use rust_rocksdb::{DB, LogLevel, Options, Snapshot};

use self::compactor::{Compactor, WriteLayout};
use self::manifest::ManifestMarker;
use self::pacing::{Pacer, WritePacing};
pub use self::salvage::remove_lost_tables;
use self::shards::Boundaries;
use self::table_check::TableMonitor;
pub use self::table_check::record_quarantine;
use self::table_file::{MAX_DIRECT_WRITE_BYTES, WRITEBACK_BYTES};
use self::table_writer::{TableOutput, remove_staging_files};
pub use self::tables::TableFuzzer;
use self::tables::{TableOrigin, TableReader};

/// [`Engine::scan_until_deletions`] skips this many entries in a row, which takes about a millisecond.
const MAX_SKIPPED_ENTRIES: u64 = 4_096;
/// The text of `EDQUOT`, for which RocksDB has no error code.
const QUOTA_MESSAGE: &str = "Disk quota exceeded";

/// The settings of a [`RocksEngine`].
#[derive(Clone, Copy, Debug)]
pub struct EngineSettings {
    /// The size of RocksDB's block cache, which serves the scans that the table reader does not.
    pub block_cache_bytes: usize,
    /// The most memory for the indexes and filters of the table reader. It takes only what loads have needed.
    pub metadata_bytes: usize,
    /// The size of the largest usual write, from which the size of a compaction follows.
    pub checkpoint_bytes: u64,
    /// Keep tables out of the page cache, so that the memory budget covers all cached data. It is off by default,
    /// because spare memory makes loads several times faster. Turn it on when the machine is shared, or to measure
    /// reads from the device. See `journal/cold-reads.md`.
    pub uses_direct_io: bool,
}

/// One RocksDB instance with one column family.
pub struct RocksEngine {
    // Declared before `database`, because these three borrow from it and must be dropped first.
    table_monitor: Option<TableMonitor>,
    compactor: Option<Compactor>,
    snapshots: Mutex<SnapshotTable>,
    database: Box<DB>,
    marker: Arc<Mutex<ManifestMarker>>,
    tables: Arc<TableReader>,
    pacer: Pacer,
    uses_direct_io: bool,
}

#[derive(Default)]
struct SnapshotTable {
    last_id: SnapshotId,
    open: BTreeMap<SnapshotId, Arc<Snapshot<'static>>>,
}

impl RocksEngine {
    /// Opens or creates the engine in the directory `path`.
    pub fn open(path: &Path, settings: EngineSettings) -> StorageResult<Self> {
        Self::open_with_threads(path, settings, compactor::THREAD_COUNT)
    }

    fn open_with_threads(path: &Path, settings: EngineSettings, thread_count: usize) -> StorageResult<Self> {
        fs::create_dir_all(path).map_err(convert_io_error)?;
        let mut marker = ManifestMarker::open(path).map_err(convert_io_error)?;
        damage::check_current_file(path)?;
        marker.recover_manifest()?;
        let options = build_options(settings);
        let tables = Arc::new(TableReader::new(settings.metadata_bytes, settings.uses_direct_io));
        let pacer = Pacer::new();
        let database =
            Box::new(shallow_levels::open_database(path, &options, &pacer).map_err(convert_error)?);
        remove_staging_files(path).map_err(convert_io_error)?;
        marker.record_commits(&database)?;
        let mut engine = Self {
            table_monitor: None,
            compactor: None,
            snapshots: Mutex::default(),
            database,
            marker: Arc::new(Mutex::new(marker)),
            tables,
            pacer,
            uses_direct_io: settings.uses_direct_io,
        };
        engine.table_monitor = TableMonitor::start(engine.borrow_database())?;
        engine.tables.set_database(Some(engine.borrow_database()));
        engine.tables.open_tables();
        let compactor = Compactor::start(
            engine.borrow_database(),
            settings,
            engine.pacer.clone(),
            engine.tables.clone(),
            engine.marker.clone(),
            thread_count,
        );
        engine.compactor = Some(compactor.map_err(convert_io_error)?);
        Ok(engine)
    }

    fn get_compactor(&self) -> &Compactor {
        self.compactor.as_ref().expect("an open engine has a compactor")
    }

    /// Returns the database for a value that is stored in `self`.
    fn borrow_database(&self) -> &'static DB {
        // SAFETY: the database is boxed, so its address is stable. The field order drops the threads and the
        // snapshots before it, and `drop` takes it from the table reader.
        unsafe { &*std::ptr::from_ref(&*self.database) }
    }
}

impl Drop for RocksEngine {
    fn drop(&mut self) {
        self.tables.set_database(None);
    }
}

impl DeviceEngine for RocksEngine {
    fn scan_fetched_object(&self, scan: Scan<'_>, blocks: &mut FetchedBlocks, visit: Visit<'_>) -> bool {
        tables::is_object_scan(scan) && self.tables.scan_fetched_object(scan, blocks, visit)
    }
}

impl Engine for RocksEngine {
    fn get_value(&self, key: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        self.database.get(key).map_err(convert_error)
    }

    fn scan_range(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> StorageResult<()> {
        self.scan_tables(scan, 0, visit).map(drop)
    }

    fn scan_until_deletions(&self, scan: Scan<'_>, visit: Visit<'_>) -> StorageResult<bool> {
        self.scan_tables(scan, MAX_SKIPPED_ENTRIES, visit)
    }

    fn write_parts(&self, parts: PartSource<'_>) -> StorageResult<()> {
        let direct_write_bytes = self.uses_direct_io.then_some(WRITEBACK_BYTES);
        let pacing = Some(WritePacing::start(&self.pacer));
        let origin = TableOrigin::Checkpoint;
        let WriteLayout { boundaries, table_bytes, mut garbage } = self.get_compactor().get_layout();
        let (boundaries, table_bytes) =
            table_bytes.map_or((Boundaries::default(), u64::MAX), |size| (boundaries, size));
        let mut measured_parts = |append_part: AppendPart<'_>| {
            parts(&mut |batch| {
                garbage.record_batch(self, batch, &|| self.pacer.are_writers_held());
                append_part(batch)
            })
        };
        let output =
            TableOutput { origin, direct_write_bytes, max_rate: None, pacing, boundaries, table_bytes };
        self.ingest_tables(&mut measured_parts, output)?;
        self.get_compactor().record_write(Some(garbage));
        Ok(())
    }

    fn import_parts(&self, parts: PartSource<'_>, max_rate: Option<u64>) -> StorageResult<()> {
        // The data of a new backup must not displace that of the primaries from the page cache.
        let direct_write_bytes =
            Some(if max_rate.is_some() { WRITEBACK_BYTES } else { MAX_DIRECT_WRITE_BYTES });
        // An import usually enters the last level, and then adds no debt.
        let max_write_rate = self.pacer.lock_state().debt.get_max_write_rate() as u64;
        let (origin, max_rate) = (TableOrigin::Import, max_rate.map(|rate| rate.min(max_write_rate)));
        let (boundaries, table_bytes) = (self.get_compactor().get_layout().boundaries, u64::MAX);
        self.ingest_tables(
            parts,
            TableOutput { origin, direct_write_bytes, max_rate, pacing: None, boundaries, table_bytes },
        )?;
        self.get_compactor().record_write(None);
        Ok(())
    }

    fn open_snapshot(&self) -> SnapshotId {
        let snapshot = Arc::new(self.borrow_database().snapshot());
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
        read::estimate_size(&self.database, start, end)
    }

    fn get_damage(&self) -> Option<StorageError> {
        self.table_monitor.as_ref()?.get_damage()
    }

    fn record_backlog(&self) {
        self.pacer.record_backlog();
    }
}

fn build_options(settings: EngineSettings) -> Options {
    let mut options = Options::default();
    options.create_if_missing(true);
    read::set_read_options(&mut options, settings);
    write::set_write_options(&mut options, settings);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(4 << 20);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds an engine lock")
}

fn convert_io_error(error: io::Error) -> StorageError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StorageError::NoSpace,
        _ => StorageError::Io(error.to_string()),
    }
}

fn convert_error(error: rust_rocksdb::Error) -> StorageError {
    let is_damage = damage::is_damage(&error);
    let message = error.into_string();
    if message.contains("No space left on device") || message.contains(QUOTA_MESSAGE) {
        StorageError::NoSpace
    } else if is_damage {
        StorageError::DamagedTable(message)
    } else {
        StorageError::Io(message)
    }
}
