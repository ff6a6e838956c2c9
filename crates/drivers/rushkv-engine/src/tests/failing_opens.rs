//! Operations during which one `open` fails with `ENFILE`. This file replaces that function of the test executable.

use std::cell::Cell;
use std::fs;
use std::path::Path;

use libc::{c_char, c_int, mode_t};
use rushkv_types::storage::{Engine, StorageError, StorageResult};

use super::failing_syncs::{SyncFault, run_with_fault};
use super::tables::set_format_version;
use super::{build_key, list_files, open_engine, write_value};
use crate::{RocksEngine, convert_error};

thread_local! {
    /// The number of calls of this thread that succeed before the one that fails.
    static REMAINING_OPEN_COUNT: Cell<Option<u64>> = const { Cell::new(None) };
}

#[unsafe(no_mangle)]
extern "C" fn open64(path: *const c_char, flags: c_int, mode: mode_t) -> c_int {
    let remaining_count = REMAINING_OPEN_COUNT.get();
    REMAINING_OPEN_COUNT.set(remaining_count.and_then(|count| count.checked_sub(1)));
    if remaining_count == Some(0) {
        // SAFETY: the pointer is valid for the life of the thread.
        unsafe { *libc::__errno_location() = libc::ENFILE };
        return -1;
    }
    // SAFETY: the kernel validates `path`, and ignores `mode` unless `flags` create a file.
    unsafe { libc::syscall(libc::SYS_openat, libc::AT_FDCWD, path, flags, mode) as c_int }
}

#[unsafe(no_mangle)]
extern "C" fn open(path: *const c_char, flags: c_int, mode: mode_t) -> c_int {
    open64(path, flags, mode)
}

/// Fails each `open` of `use_engine` in turn, on a new directory that `prepare_directory` has filled. No run may report
/// damage, and `check_directory` must pass after each.
fn fail_each_open(
    prepare_directory: impl Fn(&Path),
    use_engine: impl Fn(&Path) -> StorageResult<RocksEngine>,
    check_directory: impl Fn(&Path),
) {
    run_with_fault(SyncFault::default(), || {
        for open_index in 0.. {
            let directory = tempfile::tempdir().unwrap();
            prepare_directory(directory.path());
            REMAINING_OPEN_COUNT.set(Some(open_index));
            let error = use_engine(directory.path()).err();
            let has_failed = REMAINING_OPEN_COUNT.take().is_none();
            assert!(matches!(error, None | Some(StorageError::Io(_))), "open {open_index}: {error:?}");
            check_directory(directory.path());
            if !has_failed {
                assert!(open_index >= 10, "use_engine had {open_index} opens, expected at least 10");
                break;
            }
        }
    });
}

fn write_table(directory: &Path) {
    write_value(&open_engine(directory).unwrap(), &build_key(1, &[]), b"value").unwrap();
}

fn check_value(directory: &Path) {
    assert_eq!(open_engine(directory).unwrap().get_value(&build_key(1, &[])).unwrap().unwrap(), b"value");
}

#[test]
fn a_lack_of_descriptors_is_no_damage() {
    fail_each_open(write_table, open_engine, check_value);
}

#[test]
fn a_lack_of_descriptors_does_not_turn_an_unknown_format_into_damage() {
    let write_newer_table = |directory: &Path| {
        write_table(directory);
        let path = list_files(directory, ".sst").pop().unwrap();
        let mut contents = fs::read(&path).unwrap();
        set_format_version(&mut contents, 99);
        fs::write(path, contents).unwrap();
    };
    fail_each_open(write_newer_table, open_engine, |directory| {
        assert_eq!(list_files(directory, ".sst").len(), 1)
    });
}

#[test]
fn a_lack_of_descriptors_does_not_skip_the_rollback_of_a_failed_write() {
    let write_failed_record = |directory: &Path| {
        write_table(directory);
        let engine = open_engine(directory).unwrap();
        let manifest_path = list_files(directory, "MANIFEST").pop().unwrap();
        let old_length = fs::metadata(&manifest_path).unwrap().len();
        assert!((0..8).any(|skipped_count| {
            let fault = SyncFault { skipped_count, failed_count: 1, errno: libc::EIO };
            run_with_fault(fault, || write_value(&engine, &build_key(2, &[]), b"failed")).0.unwrap_err();
            fs::metadata(&manifest_path).unwrap().len() > old_length
        }));
    };
    fail_each_open(write_failed_record, open_engine, check_value);
}

#[test]
fn a_lack_of_descriptors_in_a_write_or_a_compaction_is_no_damage() {
    let write_tables = |directory: &Path| {
        let engine = open_engine(directory).unwrap();
        (0..24).for_each(|_| write_value(&engine, &build_key(1, &[]), b"value").unwrap());
    };
    let compact_tables = |directory: &Path| {
        let engine = open_engine(directory)?;
        write_value(&engine, &build_key(1, &[]), b"value")?;
        let job = engine.get_compactor().start_job().unwrap();
        engine.get_compactor().run_job(&job).map_err(convert_error)?;
        Ok(engine)
    };
    fail_each_open(write_tables, compact_tables, check_value);
}
