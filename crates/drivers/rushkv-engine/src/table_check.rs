//! Finds the live tables that are missing, truncated or of an unknown format, before a read needs them.
//!
//! RocksDB opens only a few tables at a start, and an open descriptor hides the deletion of a file.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rushkv_types::storage::{StorageError, StorageResult};
use rust_rocksdb::DB;

use super::damage::is_read_damage;
use super::tables::{FORMAT_VERSION, read_format_version};
use super::{convert_error, convert_io_error};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Shows that the store has been in quarantine. RocksDB ignores files whose names it does not recognize.
const QUARANTINE_MARKER: &str = "quarantined";

/// Records that the store with the engine directory `directory` is in quarantine. Only an operator ends that without
/// emptying the directory, in order to use a last copy. The engine must then open despite its damaged tables.
pub fn record_quarantine(directory: &Path) -> io::Result<()> {
    File::create(directory.join(QUARANTINE_MARKER)).map(drop)
}

/// Owns the thread that repeats the check of the sizes. It must be dropped before the database.
pub(super) struct TableMonitor {
    damage: Arc<OnceLock<StorageError>>,
    stop_sender: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl TableMonitor {
    /// Checks the size and the footer of every table. Returns `None` if an operator has accepted their damage.
    pub fn start(database: &'static DB) -> StorageResult<Option<Self>> {
        let marker_path = database.path().join(QUARANTINE_MARKER);
        match check_tables(database, check_table) {
            Err(error @ StorageError::DamagedTable(_)) if marker_path.exists() => {
                tracing::warn!(%error, "opening a damaged store whose quarantine an operator has ended");
                return Ok(None);
            }
            result => result?,
        }
        if marker_path.exists() {
            fs::remove_file(marker_path).map_err(convert_io_error)?;
        }
        let (damage, (stop_sender, stop_receiver)) = (Arc::new(OnceLock::new()), channel());
        let reported_damage = damage.clone();
        let run_checks = move || {
            while stop_receiver.recv_timeout(CHECK_INTERVAL).is_err() {
                if let Err(error @ StorageError::DamagedTable(_)) = check_tables(database, check_size) {
                    reported_damage.get_or_init(|| error);
                }
            }
        };
        let thread = thread::Builder::new().name("table-check".to_owned()).spawn(run_checks);
        Ok(Some(Self { damage, stop_sender, thread: Some(thread.map_err(convert_io_error)?) }))
    }

    pub fn get_damage(&self) -> Option<StorageError> {
        self.damage.get().cloned()
    }
}

impl Drop for TableMonitor {
    fn drop(&mut self) {
        self.stop_sender.send(()).ok();
        if let Some(thread) = self.thread.take() {
            thread.join().expect("the check of the tables does not panic");
        }
    }
}

/// Calls `check_table` with the path and the recorded size of each live table, until one fails.
fn check_tables(database: &DB, check_table: impl Fn(&Path, u64) -> StorageResult<()>) -> StorageResult<()> {
    let list_tables = || database.live_files().map_err(convert_error);
    for table in list_tables()? {
        let result =
            check_table(&database.path().join(table.name.trim_start_matches('/')), table.size as u64);
        // A compaction may have deleted the table meanwhile. No name is used twice.
        if result.is_err() && list_tables()?.iter().any(|other| other.name == table.name) {
            return result;
        }
    }
    Ok(())
}

/// Checks the size and the footer of the table at `path`.
pub(super) fn check_table(path: &Path, expected_bytes: u64) -> StorageResult<()> {
    check_size(path, expected_bytes).and_then(|()| check_footer(path))
}

fn check_size(path: &Path, expected_bytes: u64) -> StorageResult<()> {
    match fs::metadata(path).map_err(|error| convert_read_error(path, &error))?.len() {
        byte_count if byte_count == expected_bytes => Ok(()),
        byte_count => Err(StorageError::DamagedTable(format!(
            "{} has {byte_count} bytes, expected {expected_bytes}",
            path.display()
        ))),
    }
}

fn check_footer(path: &Path) -> StorageResult<()> {
    match read_format_version(path).map_err(|error| convert_read_error(path, &error))? {
        Some(..=FORMAT_VERSION) => Ok(()),
        Some(version) => Err(StorageError::Io(format!(
            "{} has format_version {version}, expected at most {FORMAT_VERSION}",
            path.display()
        ))),
        None => Err(StorageError::DamagedTable(format!("{} has no valid footer", path.display()))),
    }
}

fn convert_read_error(path: &Path, error: &io::Error) -> StorageError {
    let message = format!("cannot read {}: {error}", path.display());
    match is_read_damage(error) {
        true => StorageError::DamagedTable(message),
        false => StorageError::Io(message),
    }
}
