//! Recognizes the failures of RocksDB after which its files must be rebuilt from other members.
//!
//! Damage empties a store, so it needs evidence: invalid bytes, or a read error that [`is_read_damage`] accepts. A check
//! that fails with any other error has no result, and must return that error.

use std::path::Path;
use std::{fs, io};

use rushkv_runtime::{DAMAGE_ERRNOS, is_unreadable};
use rushkv_types::storage::{StorageError, StorageResult};
use rust_rocksdb::ErrorKind;

use super::convert_io_error;
use super::tables::read_format_version;

/// RocksDB reports a failed system call only as text. These are the starts of its descriptions of reads.
const READ_OPERATIONS: [&str; 5] = [
    "While pread",
    "While reading",
    "While open a file for random read",
    "While opening a file for sequentially reading",
    "while stat a file",
];

/// Returns whether `error` of a read shows that the file is missing, or that the device cannot read it.
pub(super) fn is_read_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound || is_unreadable(error)
}

/// Returns whether `error` reports a bad checksum, or a file that is missing or that the device cannot read. A failed
/// write, a lack of permission, a lack of descriptors and an unknown format leave the stored data intact.
pub(super) fn is_damage(error: &rust_rocksdb::Error) -> bool {
    let message = error.as_ref();
    let has_errno = |errno| {
        let text = io::Error::from_raw_os_error(errno).to_string();
        text.split(" (os error").next().is_some_and(|description| message.contains(description))
    };
    error.kind() == ErrorKind::Corruption && !is_unknown_format(message)
        || READ_OPERATIONS.iter().any(|operation| message.contains(operation))
            && DAMAGE_ERRNOS.into_iter().chain([libc::ENOENT]).any(has_errno)
}

/// Returns whether `message` may report a table that a newer RocksDB has written. It has the same text if the version is
/// damaged, because RocksDB checks that before the checksum.
fn is_unknown_format(message: &str) -> bool {
    let find_path = || {
        let (_, rest) = message.split_once("unsupported format_version")?.1.split_once(" in ")?;
        rest.split_inclusive(".sst").next()
    };
    find_path().is_some_and(|path| match read_format_version(path.as_ref()) {
        Ok(version) => version.is_some(),
        Err(error) => !is_read_damage(&error),
    })
}

/// Fails if `directory` has tables but no `CURRENT` file. RocksDB would create a new database, and delete the tables.
pub(super) fn check_current_file(directory: &Path) -> StorageResult<()> {
    let entries: Vec<_> = fs::read_dir(directory).and_then(Iterator::collect).map_err(convert_io_error)?;
    if entries.iter().any(|entry| entry.path().extension() == Some("sst".as_ref()))
        && !directory.join("CURRENT").try_exists().map_err(convert_io_error)?
    {
        return Err(StorageError::DamagedTable(format!(
            "{} has tables but no CURRENT file",
            directory.display()
        )));
    }
    Ok(())
}
