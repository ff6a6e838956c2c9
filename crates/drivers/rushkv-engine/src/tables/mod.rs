//! Reads one object directly from RocksDB's table files.
//!
//! An iterator of RocksDB costs 40 µs per load, and cannot be told never to block. This reader costs a fraction of that,
//! because every key has the same prefix length and the memtable is always empty. It *declines* whatever else it meets:
//! a range deletion, an unknown format, a failed read, a wrong checksum or a lack of descriptors.
//! RocksDB then continues the scan, and reports any
//! error. The measurements are in `journal/table-reader.md`.

mod block;
mod block_builder;
mod block_writer;
mod builder;
mod cursor;
mod filter;
mod fuzzing;
mod intact_blocks;
mod key_index;
mod merge;
mod table;
mod table_set;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::thread;

use rushkv_runtime::FetchedBlocks;
use rushkv_types::storage::{OBJECT_PREFIX_BYTES, Scan, Visit};
use rust_rocksdb::{ColumnFamilyMetaDataOptions, DB};

use self::block::ReadMode;

pub(super) use self::block::{FORMAT_VERSION, read_format_version};
pub(super) use self::block_builder::count_shared_bytes;
pub(super) use self::builder::{TableBuilder, TableOrigin, TableSummary};
use self::cursor::merge_runs;
pub use self::fuzzing::TableFuzzer;
pub(super) use self::intact_blocks::IntactBlocks;
pub(super) use self::merge::{InputTable, Retention, merge_tables};
pub(super) use self::table::{Deletions, merge_ranges, read_deletions, read_max_value_bytes};
use self::table::{MetadataBudget, Table};
use self::table_set::{Run, TableSet};
use super::descriptors::{DescriptorLimits, DescriptorPool};
use super::lock_mutex;

/// A scan that does not block, and may run on the event loop, uses at most this many bytes.
const MAX_FETCHED_BYTES: usize = 256 << 10;

/// An open consists of about six reads that depend on each other.
const OPENING_THREAD_COUNT: usize = 8;

/// See the module documentation. It keeps the tables open, so [`Self::refresh_tables`] must follow each change of them.
pub(super) struct TableReader {
    /// The event loop scans under the read lock, so it never closes a file.
    tables: RwLock<Arc<TableSet>>,
    /// `None` while the database is not open. The lock also orders the refreshes.
    database: Mutex<Option<&'static DB>>,
    budget: Arc<MetadataBudget>,
    uses_direct_io: bool,
}

/// Returns whether `scan` visits, in ascending order, the latest keys of a range within one object.
pub(super) fn is_object_scan(scan: Scan<'_>) -> bool {
    !scan.is_reverse && scan.snapshot.is_none() && is_within_object(scan)
}

pub(super) fn is_within_object(scan: Scan<'_>) -> bool {
    scan.start.get(..OBJECT_PREFIX_BYTES).is_some_and(|prefix| scan.end.starts_with(prefix))
}

impl TableReader {
    /// `metadata_bytes` is the budget for the partitions of indexes and filters.
    pub fn new(metadata_bytes: usize, uses_direct_io: bool) -> Self {
        Self {
            tables: RwLock::default(),
            database: Mutex::default(),
            budget: Arc::new(MetadataBudget::new(
                metadata_bytes,
                DescriptorPool::new(DescriptorLimits::from_file_limit().cached_count),
            )),
            uses_direct_io,
        }
    }

    /// Sets the database whose tables are read. Call it with `None` before that is dropped.
    pub fn set_database(&self, database: Option<&'static DB>) {
        *lock_mutex(&self.database) = database;
        self.refresh_tables();
    }

    /// Makes later scans see the current tables of the database.
    pub fn refresh_tables(&self) {
        let database = lock_mutex(&self.database);
        let old_tables = self.get_tables();
        let runs = database.map_or_else(Vec::new, |database| self.list_runs(database, &old_tables));
        let tables = Arc::new(TableSet::new(runs));
        *self.tables.write().unwrap_or_else(PoisonError::into_inner) = tables;
    }

    /// Opens the tables from the newest run on, while they use little of the budget. After a start, every request is a load,
    /// and the opens would delay hundreds of them until clients shed further ones.
    pub fn open_tables(&self) {
        let tables = self.get_tables();
        let remaining_tables =
            Mutex::new(tables.iter_tables().take_while(|_| self.budget.is_mostly_unused()));
        let open_remaining_tables = || {
            while let Some(table) = { lock_mutex(&remaining_tables).next() } {
                table.open_table(&ReadMode::Blocking);
            }
        };
        thread::scope(|scope| {
            // Loads open the tables if no thread can start.
            (0..OPENING_THREAD_COUNT)
                .for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, open_remaining_tables))
        });
    }

    /// Runs an object scan. If it declines, it returns the key from which the scan must continue.
    pub fn scan_object(&self, scan: Scan<'_>, visit: Visit<'_>) -> Result<(), Vec<u8>> {
        merge_runs(&self.get_tables(), scan, &mut ReadMode::Blocking, visit)
    }

    /// Like [`Self::scan_object`], but returns false instead of waiting for anything.
    pub fn scan_fetched_object(&self, scan: Scan<'_>, blocks: &mut FetchedBlocks, visit: Visit<'_>) -> bool {
        let mode = &mut ReadMode::Fetching { remaining_bytes: MAX_FETCHED_BYTES, blocks };
        self.tables.try_read().is_ok_and(|tables| merge_runs(&tables, scan, mode, visit).is_ok())
    }

    fn get_tables(&self) -> Arc<TableSet> {
        self.tables.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Returns the runs of `database`. They share the tables that `old_tables` already has. A new table among the keys that loads
    /// have needed is opened here, so that no load waits for that.
    fn list_runs(&self, database: &DB, old_tables: &TableSet) -> Vec<Run> {
        let open_tables: Vec<_> =
            old_tables.iter_tables().filter(|table| table.get_open_table().is_some()).collect();
        let old_tables: HashMap<_, _> =
            old_tables.iter_tables().map(|table| (table.path.as_os_str(), table)).collect();
        let mut runs = Vec::new();
        for level in database.get_column_family_metadata_with_options(&ColumnFamilyMetaDataOptions::new()) {
            for (index, file) in level.sst_files().enumerate() {
                // The tables of level 0 overlap, and are listed from the newest to the oldest.
                if index == 0 || level.level() == 0 {
                    runs.push(Run::default());
                }
                let path = database.path().join(file.relative_filename().trim_start_matches('/'));
                let table = old_tables.get(path.as_os_str()).copied().cloned().unwrap_or_else(|| {
                    let keys = [file.smallest_key(), file.largest_key()];
                    let table = Table::new(path, keys, self.budget.clone(), self.uses_direct_io);
                    if open_tables.iter().any(|other| other.overlaps(&table)) {
                        table.open_table(&ReadMode::Blocking);
                    }
                    Arc::new(table)
                });
                runs.last_mut().expect("the first table starts a run").push(table);
            }
        }
        runs
    }
}
