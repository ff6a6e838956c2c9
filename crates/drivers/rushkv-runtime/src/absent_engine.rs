//! The engine of a node that stores only a log.

use rushkv_types::storage::{Engine, PartSource, Scan, SnapshotId, StorageError, StorageResult};

/// An engine whose every read and write fails. Managers use it, so they start no RocksDB instance.
pub struct AbsentEngine;

fn report_absence<T>() -> StorageResult<T> {
    Err(StorageError::Io("this node has no storage engine".to_owned()))
}

impl Engine for AbsentEngine {
    fn get_value(&self, _: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        report_absence()
    }

    fn scan_range(&self, _: Scan<'_>, _: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> StorageResult<()> {
        report_absence()
    }

    fn write_parts(&self, _: PartSource<'_>) -> StorageResult<()> {
        report_absence()
    }

    fn open_snapshot(&self) -> SnapshotId {
        0
    }

    fn close_snapshot(&self, _: SnapshotId) {}

    fn estimate_size(&self, _: &[u8], _: &[u8]) -> u64 {
        0
    }
}

impl crate::DeviceEngine for AbsentEngine {}
