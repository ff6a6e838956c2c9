//! Damage to tables that no read has needed.

use std::fs;
use std::path::{Path, PathBuf};

use rushkv_types::storage::{Engine, StorageError};

use super::tables::set_format_version;
use super::{build_key, list_files, open_engine, write_value};
use crate::record_quarantine;

/// Writes more tables than RocksDB opens at a start, and returns the path of one that it does not open.
fn write_tables(directory: &Path) -> PathBuf {
    let engine = open_engine(directory).unwrap();
    (0..64).for_each(|object| write_value(&engine, &build_key(object, &[]), b"value").unwrap());
    list_files(directory, ".sst").swap_remove(48)
}

#[test]
fn a_start_checks_every_table() {
    let directory = tempfile::tempdir().unwrap();
    let path = write_tables(directory.path());
    let mut contents = fs::read(&path).unwrap();
    let is_damaged = || matches!(open_engine(directory.path()).err(), Some(StorageError::DamagedTable(_)));
    fs::remove_file(&path).unwrap();
    assert!(is_damaged(), "the table is missing");
    fs::write(&path, &contents[..100]).unwrap();
    assert!(is_damaged(), "the table is truncated");
    fs::write(&path, vec![0; contents.len()]).unwrap();
    assert!(is_damaged(), "the table is zeroed");
    fs::write(&path, &contents).unwrap();
    open_engine(directory.path()).unwrap();
    set_format_version(&mut contents, 99);
    fs::write(&path, &contents).unwrap();
    let error = open_engine(directory.path()).err();
    assert!(
        matches!(&error, Some(StorageError::Io(message)) if message.contains("format_version 99")),
        "{error:?}"
    );
}

#[test]
fn a_missing_table_is_accepted_after_a_quarantine_until_all_tables_are_intact() {
    let directory = tempfile::tempdir().unwrap();
    let path = write_tables(directory.path());
    let contents = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    record_quarantine(directory.path()).unwrap();
    assert!(open_engine(directory.path()).unwrap().get_value(&build_key(0, &[])).unwrap().is_some());
    fs::write(&path, contents).unwrap();
    open_engine(directory.path()).unwrap();
    fs::remove_file(&path).unwrap();
    assert!(matches!(open_engine(directory.path()).err(), Some(StorageError::DamagedTable(_))));
}
