//! Removes the tables that are missing or truncated from a database.
//!
//! That uncovers older values of their keys, which must never be served. So the work is done in a copy that consists of
//! hard links, and the copy replaces the database atomically once the caller has deleted those keys.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::Path;

use rushkv_types::storage::{Engine, LostTables, StorageError, StorageResult};
use rust_rocksdb::{DB, LiveFile};

use super::manifest::{ManifestMarker, append_table_removals};
use super::table_check::check_table;
use super::{EngineSettings, RocksEngine, build_options, convert_error, convert_io_error, damage};

const COPY_DIRECTORY_NAME: &str = "salvage";

struct DamagedDatabase {
    /// Is read-only, and still lists the lost tables. Its directory lacks them, because a read error can be intermittent.
    database: DB,
    lost_tables: Vec<LiveFile>,
}

impl LostTables for DamagedDatabase {
    fn overlaps_range(&self, range: &Range<Vec<u8>>) -> bool {
        self.lost_tables.iter().any(|table| {
            table.start_key.as_ref().is_none_or(|key| *key < range.end)
                && table.end_key.as_ref().is_none_or(|key| *key >= range.start)
        })
    }

    fn may_hold_latest_value(&self, key: &[u8]) -> StorageResult<bool> {
        // A lookup visits the tables from the newest on, so it fails unless a newer table has the key.
        match self.database.get_pinned(key).map_err(convert_error) {
            Err(StorageError::DamagedTable(_)) => Ok(true),
            result => result.map(|_| false),
        }
    }
}

/// Removes the lost tables of the database in `path`, if it has any. `discard_keys` must delete the keys that they may have
/// held. After an error or a crash, either nothing or everything has changed.
pub fn remove_lost_tables(
    path: &Path,
    settings: EngineSettings,
    discard_keys: impl FnOnce(&dyn Engine, &dyn LostTables) -> StorageResult<()>,
) -> StorageResult<()> {
    let marker = ManifestMarker::open(path).map_err(convert_io_error)?;
    damage::check_current_file(path)?;
    marker.recover_manifest()?;
    let copy_path = path.join(COPY_DIRECTORY_NAME);
    if copy_path.try_exists().map_err(convert_io_error)? {
        fs::remove_dir_all(&copy_path).map_err(convert_io_error)?;
    }
    let mut options = build_options(settings);
    // RocksDB then reports a lost table only when a read needs it.
    options.set_paranoid_checks(false);
    let open_read_only = |path: &Path| DB::open_for_read_only(&options, path, false).map_err(convert_error);
    let lost_tables = list_lost_tables(&open_read_only(path)?)?;
    if lost_tables.is_empty() {
        return Ok(());
    }
    let replace_database = || {
        copy_database(path, &copy_path, &lost_tables).map_err(convert_io_error)?;
        // This starts a new `MANIFEST`, which has no torn record at its end.
        drop(DB::open(&options, &copy_path).map_err(convert_error)?);
        let damaged = DamagedDatabase { database: open_read_only(&copy_path)?, lost_tables };
        append_table_removals(&copy_path, &damaged.lost_tables).map_err(convert_io_error)?;
        discard_keys(&RocksEngine::open_with_threads(&copy_path, settings, 0)?, &damaged)?;
        move_database(&copy_path, path).map_err(convert_io_error)
    };
    replace_database().and(fs::remove_dir_all(&copy_path).map_err(convert_io_error))
}

fn list_lost_tables(database: &DB) -> StorageResult<Vec<LiveFile>> {
    let mut lost_tables = Vec::new();
    for table in database.live_files().map_err(convert_error)? {
        match check_table(&database.path().join(table.name.trim_start_matches('/')), table.size as u64) {
            Err(error @ StorageError::DamagedTable(_)) => {
                tracing::warn!(%error, "salvaging the store without this table");
                lost_tables.push(table);
            }
            result => result?,
        }
    }
    Ok(lost_tables)
}

fn list_file_names(directory: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn copy_database(source: &Path, destination: &Path, lost_tables: &[LiveFile]) -> io::Result<()> {
    fs::create_dir(destination)?;
    for name in list_file_names(source)? {
        let is_lost = lost_tables.iter().any(|table| table.name.trim_start_matches('/') == name);
        if name.ends_with(".sst") && !is_lost {
            fs::hard_link(source.join(&name), destination.join(&name))?;
        } else if name == "CURRENT" || name.starts_with("MANIFEST-") {
            fs::copy(source.join(&name), destination.join(&name))?;
        }
    }
    Ok(())
}

/// The new files of `source` have numbers that no live file of `destination` has, so only `CURRENT` changes its state.
fn move_database(source: &Path, destination: &Path) -> io::Result<()> {
    for name in list_file_names(source)? {
        if name.ends_with(".sst") || name.starts_with("MANIFEST-") {
            fs::rename(source.join(&name), destination.join(&name))?;
        }
    }
    let directory = File::open(destination)?;
    directory.sync_all()?;
    fs::rename(source.join("CURRENT"), destination.join("CURRENT"))?;
    directory.sync_all()
}
