//! Snapshots beside tables that overlap no other, which RocksDB would give the sequence number 0.

use std::thread;
use std::time::Duration;

use rushkv_types::storage::{Engine, Scan, SnapshotId, WriteBatch};

use super::{RocksEngine, build_key, open_engine, write_value};

fn count_keys(engine: &RocksEngine, snapshot: SnapshotId) -> usize {
    let mut key_count = 0;
    let mut count_key = |_: &[u8], _: &[u8]| {
        key_count += 1;
        true
    };
    let scan = Scan { start: &[1], end: &[2], is_reverse: false, snapshot: Some(snapshot) };
    engine.scan_range(scan, &mut count_key).unwrap();
    key_count
}

#[test]
fn a_snapshot_of_the_first_write_survives_a_compaction() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    write_value(&engine, &build_key(1, &[]), b"value").unwrap();
    let (snapshot, mut batch) = (engine.open_snapshot(), WriteBatch::default());
    batch.push_operation(&[&build_key(1, &[])], None);
    engine.write_batch(&batch).unwrap();
    engine.database.compact_range(None::<&[u8]>, None::<&[u8]>);
    assert_eq!(count_keys(&engine, snapshot), 1);
}

#[test]
fn a_snapshot_that_is_opened_during_a_write_never_changes() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    for object in 0..100 {
        let (snapshot, key_count) = thread::scope(|scope| {
            scope.spawn(|| write_value(&engine, &build_key(object, &[]), b"value").unwrap());
            thread::sleep(Duration::from_micros(u64::from(object).pow(2)));
            let snapshot = engine.open_snapshot();
            (snapshot, count_keys(&engine, snapshot))
        });
        assert_eq!(count_keys(&engine, snapshot), key_count);
        engine.close_snapshot(snapshot);
    }
}
