//! Damage of the `MANIFEST`, and failures of its syncs.

use std::fs;

use rushkv_types::storage::{Engine, StorageError};

use super::failing_syncs::{SyncFault, run_with_fault};
use super::{build_key, list_files, open_engine, write_value};

#[test]
fn a_manifest_that_lacks_a_successful_write_is_damage_and_no_table_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    let manifest_path = list_files(directory.path(), "MANIFEST").pop().unwrap();
    write_value(&engine, &build_key(1, &[]), b"first").unwrap();
    let first_length = fs::metadata(&manifest_path).unwrap().len() as usize;
    write_value(&engine, &build_key(2, &[]), b"second").unwrap();
    drop(engine);
    let contents = fs::read(&manifest_path).unwrap();
    let mut long_record = contents.clone();
    long_record[first_length + 5] ^= 0x40;
    for damaged_contents in [&contents[..first_length], &contents[..contents.len() - 1], &long_record] {
        fs::write(&manifest_path, damaged_contents).unwrap();
        assert!(matches!(open_engine(directory.path()).err(), Some(StorageError::DamagedTable(_))));
        assert_eq!(list_files(directory.path(), ".sst").len(), 2);
    }
    fs::write(&manifest_path, contents).unwrap();
    assert!(open_engine(directory.path()).unwrap().get_value(&build_key(2, &[])).unwrap().is_some());
}

#[test]
fn a_manifest_that_lacks_a_finished_compaction_is_damage_and_no_table_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    (0..12).for_each(|value| write_value(&engine, &build_key(1, &[]), &[value]).unwrap());
    let compactor = engine.get_compactor();
    let job = compactor.start_job().unwrap();
    compactor.finish_job(&job, Ok(compactor.run_job(&job).unwrap()));
    drop(engine);
    let manifest_path = list_files(directory.path(), "MANIFEST").pop().unwrap();
    let (contents, table_paths) = (fs::read(&manifest_path).unwrap(), list_files(directory.path(), ".sst"));
    fs::write(&manifest_path, &contents[..contents.len() - 1]).unwrap();
    // RocksDB itself finds a missing input only if that is among the few tables that it opens at a start.
    let error = open_engine(directory.path()).err();
    assert!(
        matches!(&error, Some(StorageError::DamagedTable(message)) if message.contains("have changed")),
        "{error:?}"
    );
    assert_eq!(list_files(directory.path(), ".sst"), table_paths);
}

#[test]
fn a_directory_without_a_marker_opens() {
    let directory = tempfile::tempdir().unwrap();
    write_value(&open_engine(directory.path()).unwrap(), &build_key(1, &[]), b"value").unwrap();
    fs::remove_file(list_files(directory.path(), "committed-").pop().unwrap()).unwrap();
    assert!(open_engine(directory.path()).unwrap().get_value(&build_key(1, &[])).unwrap().is_some());
}

#[test]
fn the_engine_reopens_after_a_failure_of_each_sync_of_a_write() {
    for (errno, failed_count) in [(libc::EIO, 1), (libc::EIO, u64::MAX), (libc::ENOSPC, u64::MAX)] {
        for skipped_count in 0.. {
            let directory = tempfile::tempdir().unwrap();
            let engine = open_engine(directory.path()).unwrap();
            let key = build_key(1, &[]);
            write_value(&engine, &key, b"old").unwrap();
            let fault = SyncFault { skipped_count, failed_count, errno };
            let (result, has_failed) = run_with_fault(fault, || write_value(&engine, &key, b"new"));
            drop(engine);
            let value = open_engine(directory.path()).and_then(|engine| engine.get_value(&key));
            let value = value.unwrap_or_else(|error| panic!("{fault:?}: {error}")).unwrap();
            match result {
                Ok(()) => assert_eq!(value, b"new", "{fault:?}"),
                Err(StorageError::NoSpace) => assert_eq!(value, b"old", "{fault:?}"),
                Err(error) => assert!(matches!(error, StorageError::Io(_)), "{fault:?}: {error}"),
            }
            if !has_failed {
                assert!(
                    skipped_count >= 4,
                    "a write syncs its table, the directory, the MANIFEST and the marker"
                );
                break;
            }
        }
    }
}

#[test]
fn a_missing_table_of_a_successful_write_is_not_rolled_back() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    let key = build_key(1, &[]);
    write_value(&engine, &key, b"old").unwrap();
    write_value(&engine, &key, b"new").unwrap();
    let table_path = list_files(directory.path(), ".sst").pop().unwrap();
    // The record of this write follows the marker.
    let is_unrecorded = |skipped_count| {
        let manifest_path = list_files(directory.path(), "MANIFEST").pop().unwrap();
        let old_length = fs::metadata(&manifest_path).unwrap().len();
        let fault = SyncFault { skipped_count, failed_count: 1, errno: libc::EIO };
        run_with_fault(fault, || write_value(&engine, &key, b"failed")).0.unwrap_err();
        fs::metadata(&manifest_path).unwrap().len() > old_length
    };
    assert!((0..8).any(is_unrecorded));
    drop(engine);
    fs::remove_file(table_path).unwrap();
    let result = open_engine(directory.path()).and_then(|engine| engine.get_value(&key));
    assert!(matches!(result, Err(StorageError::DamagedTable(_))), "{result:?}");
}

#[test]
fn writes_resume_or_fail_the_store_after_a_compaction_has_exceeded_the_quota() {
    let key = build_key(1, &[]);
    for skipped_count in 0.. {
        let directory = tempfile::tempdir().unwrap();
        let engine = open_engine(directory.path()).unwrap();
        (0..12).for_each(|value| write_value(&engine, &key, &[value]).unwrap());
        let compactor = engine.get_compactor();
        let job = compactor.start_job().unwrap();
        let fault = SyncFault { skipped_count, failed_count: u64::MAX, errno: libc::EDQUOT };
        let ((), has_failed) = run_with_fault(fault, || compactor.finish_job(&job, compactor.run_job(&job)));
        let result = write_value(&engine, &key, b"new");
        // The first sync is that of the output.
        let may_fail = skipped_count > 0 && matches!(result, Err(StorageError::Io(_)));
        assert!(result.is_ok() || may_fail, "{fault:?}: {result:?}");
        drop(engine);
        let value = open_engine(directory.path()).unwrap().get_value(&key).unwrap().unwrap();
        assert_eq!(value, if result.is_ok() { &b"new"[..] } else { &[11] }, "{fault:?}");
        if !has_failed {
            assert!(skipped_count >= 2, "a compaction syncs its output and the MANIFEST");
            break;
        }
    }
}
