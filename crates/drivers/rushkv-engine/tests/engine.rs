//! The contract of [`Engine`], checked for RocksDB and for the in-memory engine that the simulator uses.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rushkv_engine::{EngineSettings, RocksEngine};
use rushkv_runtime::{DeviceEngine, FetchedBlocks};
use rushkv_store::MemoryEngine;
use rushkv_types::Random;
use rushkv_types::storage::{AppendPart, Engine, OBJECT_PREFIX_BYTES, Scan, SnapshotId, WriteBatch};
use rustix::fs::{Advice, fadvise};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const SETTINGS: EngineSettings = EngineSettings {
    block_cache_bytes: 4 << 20,
    metadata_bytes: 4 << 20,
    checkpoint_bytes: 4 << 20,
    uses_direct_io: false,
};

/// Half of the keys are about as long as an object prefix, so that some scans stay within one prefix.
fn draw_key(random: &mut Random) -> Vec<u8> {
    let mut key = vec![1; random.draw_below(2) as usize * (OBJECT_PREFIX_BYTES - 1)];
    key.extend((0..random.draw_between(1, 4)).map(|_| [0, 1, 7, 0xff][random.draw_below(4) as usize]));
    key
}

/// Returns a random batch, possibly empty, and applies it to `model`.
fn draw_batch(random: &mut Random, model: &mut Model) -> WriteBatch {
    let mut batch = WriteBatch::default();
    for _ in 0..random.draw_below(5).saturating_sub(2) {
        let range = draw_key(random)..draw_key(random);
        model.retain(|key, _| !range.contains(key));
        batch.delete_range(range);
    }
    let mut operations = BTreeMap::new();
    for _ in 0..random.draw_below(4) * 15 {
        let value = vec![random.draw_u64() as u8; random.draw_below(50) as usize];
        operations.insert(draw_key(random), random.draw_chance(3, 4).then_some(value));
    }
    for (key, value) in operations {
        batch.push_operation(&[&key], value.as_deref());
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
    batch
}

fn check_scans(engine: &dyn Engine, snapshot: Option<SnapshotId>, model: &Model, random: &mut Random) {
    for _ in 0..100 {
        let (start, end) = (draw_key(random), draw_key(random));
        let (is_reverse, limit) = (random.draw_chance(1, 2), random.draw_between(1, 100) as usize);
        let mut expected: Vec<_> =
            model.clone().into_iter().filter(|(key, _)| start <= *key && *key < end).collect();
        if is_reverse {
            expected.reverse();
        }
        expected.truncate(limit);
        let mut actual = Vec::new();
        let mut collect_entry = |key: &[u8], value: &[u8]| {
            actual.push((key.to_vec(), value.to_vec()));
            actual.len() < limit
        };
        engine
            .scan_range(Scan { start: &start, end: &end, is_reverse, snapshot }, &mut collect_entry)
            .unwrap();
        assert_eq!(actual, expected, "scan of {start:?}..{end:?}, is_reverse {is_reverse}");
    }
}

/// Checks random batches, reads and snapshots against a model, and returns the final contents.
fn check_contract(engine: &dyn Engine) -> Model {
    let (mut random, mut model) = (Random::new(1), Model::new());
    for _ in 0..10 {
        let (snapshot, snapshot_model) = (engine.open_snapshot(), model.clone());
        for index in 0..10 {
            let batch = draw_batch(&mut random, &mut model);
            if index % 4 == 3 {
                engine.import_parts(&mut |append_part| append_part(&batch), None).unwrap();
            } else {
                engine.write_batch(&batch).unwrap();
            }
            check_scans(engine, None, &model, &mut random);
            for key in (0..50).map(|_| draw_key(&mut random)) {
                assert_eq!(engine.get_value(&key).unwrap().as_ref(), model.get(&key), "value of {key:?}");
            }
        }
        check_scans(engine, Some(snapshot), &snapshot_model, &mut random);
        engine.close_snapshot(snapshot);
        let scan = Scan { start: &[0], end: &[9], is_reverse: false, snapshot: Some(snapshot) };
        assert!(engine.scan_range(scan, &mut |_, _| true).is_err());
    }
    check_size_estimate(engine, &mut random, &mut model);
    model
}

fn check_size_estimate(engine: &dyn Engine, random: &mut Random, model: &mut Model) {
    let mut batch = WriteBatch::default();
    for index in 0..1000_u16 {
        let key = [&[3][..], &index.to_be_bytes()].concat();
        let value: Vec<u8> = (0..1000).map(|_| random.draw_u64() as u8).collect();
        batch.push_operation(&[&key], Some(&value));
        model.insert(key, value);
    }
    engine.write_batch(&batch).unwrap();
    assert!((800_000..1_200_000).contains(&engine.estimate_size(&[3], &[4])));
    assert!(engine.estimate_size(&[5], &[6]) < 100_000);
}

#[test]
fn memory_engine_meets_the_contract() {
    let engine = MemoryEngine::new();
    let model = check_contract(&engine);
    check_scans(&engine.clone(), None, &model, &mut Random::new(2));
}

#[test]
fn rocks_engine_meets_the_contract_and_survives_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    let model = check_contract(&engine);
    assert!(RocksEngine::open(directory.path(), SETTINGS).is_err(), "the directory is locked");
    engine.open_snapshot();
    drop(engine);
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    check_scans(&engine, None, &model, &mut Random::new(2));
}

#[test]
fn a_staging_link_left_by_a_crash_does_not_damage_the_live_table() {
    let directory = tempfile::tempdir().unwrap();
    let write_key = |key: &[u8], is_import: bool| {
        let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
        let mut batch = WriteBatch::default();
        batch.push_operation(&[key], Some(b"value"));
        if is_import {
            engine.import_parts(&mut |append_part| append_part(&batch), None).unwrap();
        } else {
            engine.write_batch(&batch).unwrap();
        }
    };
    write_key(b"first", false);
    let table_path = list_tables(directory.path()).remove(0);
    for (file_name, is_import) in [("batch.staging", false), ("import.0", true)] {
        std::fs::hard_link(&table_path, directory.path().join(file_name)).unwrap();
        write_key(b"second", is_import);
    }
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    assert_eq!(engine.get_value(b"first").unwrap().as_deref(), Some(&b"value"[..]));
}

/// Imports 20 parts of 100 kB whose keys start with `prefix`.
fn import_values(engine: &RocksEngine, prefix: u8, max_rate: Option<u64>) {
    let mut append_parts = |append_part: AppendPart<'_>| {
        (0..20).try_for_each(|index| {
            let mut batch = WriteBatch::default();
            batch.push_operation(&[&[prefix, index]], Some(&[prefix ^ index; 100_000]));
            append_part(&batch)
        })
    };
    engine.import_parts(&mut append_parts, max_rate).unwrap();
}

#[test]
fn concurrent_imports_survive_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    std::thread::scope(|scope| {
        let engine = &engine;
        (0..8).for_each(|prefix| _ = scope.spawn(move || import_values(engine, prefix, None)));
    });
    drop(engine);
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    for (prefix, index) in (0..8).flat_map(|prefix| (0..20).map(move |index| (prefix, index))) {
        assert!(engine.get_value(&[prefix, index]).unwrap() == Some(vec![prefix ^ index; 100_000]));
    }
}

#[test]
fn import_respects_its_rate_limit() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    let start_time = Instant::now();
    import_values(&engine, 1, Some(10_000_000));
    assert!(start_time.elapsed().as_millis() >= 190);
}

fn build_object_key(index: u32) -> Vec<u8> {
    [&[1; OBJECT_PREFIX_BYTES - 4][..], &index.to_be_bytes(), &[1]].concat()
}

/// Sets each object of `indexes` to incompressible bytes that depend on `seed`, or deletes it without one.
fn write_objects(engine: &RocksEngine, indexes: impl Iterator<Item = u32>, seed: Option<u64>) {
    let (mut batch, mut random) = (WriteBatch::default(), seed.map(Random::new));
    for index in indexes {
        let value: Option<Vec<u8>> =
            random.as_mut().map(|random| (0..128).flat_map(|_| random.draw_u64().to_le_bytes()).collect());
        batch.push_operation(&[&build_object_key(index)], value.as_deref());
    }
    engine.write_batch(&batch).unwrap();
}

/// Returns the values of an object, or `None` if `is_inline` is set and the scan needs a worker.
fn scan_object(engine: &RocksEngine, index: u32, is_inline: bool) -> Option<Vec<Vec<u8>>> {
    let (start, mut values) = (build_object_key(index), Vec::new());
    let end = [&start[..OBJECT_PREFIX_BYTES], &[2]].concat();
    let scan = Scan { start: &start, end: &end, is_reverse: false, snapshot: None };
    let mut collect_value = |_: &[u8], value: &[u8]| {
        values.push(value.to_vec());
        true
    };
    let is_complete = match is_inline {
        true => engine.scan_fetched_object(scan, &mut FetchedBlocks::default(), &mut collect_value),
        false => engine.scan_range(scan, &mut collect_value).is_ok(),
    };
    is_complete.then_some(values)
}

fn list_tables(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some("sst".as_ref())).collect()
}

#[test]
fn object_scans_see_every_finished_write() {
    // A file system in memory does not support reads that fail instead of blocking.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (engine, mut inline_count) = (RocksEngine::open(directory.path(), SETTINGS).unwrap(), 0);
    for seed in 0..30 {
        write_objects(&engine, 0..20, (seed % 4 != 3).then_some(seed));
        for index in 0..20 {
            let inline_values = scan_object(&engine, index, true);
            let expected = Vec::from_iter(engine.get_value(&build_object_key(index)).unwrap());
            assert_eq!(scan_object(&engine, index, false).as_ref(), Some(&expected));
            inline_count +=
                usize::from(inline_values.inspect(|values| assert_eq!(*values, expected)).is_some());
        }
    }
    assert!(inline_count >= 300, "only {inline_count} of 600 scans ran inline");
}

#[test]
fn an_inline_scan_refuses_data_outside_the_page_cache() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    write_objects(&engine, 0..20_000, Some(1));
    let mut refusal_count = 0;
    // The read that a refused scan starts may finish before the kernel gives up on it.
    for index in (0..20_000).step_by(1_000) {
        scan_object(&engine, index + 500, false).unwrap();
        for path in list_tables(directory.path()) {
            fadvise(File::open(path).unwrap(), 0, None, Advice::DontNeed).unwrap();
        }
        refusal_count += usize::from(scan_object(&engine, index, true).is_none());
        assert_eq!(scan_object(&engine, index, false).unwrap().len(), 1);
    }
    assert!(refusal_count > 0);
}

#[test]
fn an_idle_engine_returns_the_space_of_deleted_data() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    let wait_for_size = |max_bytes: u64| {
        let measure_bytes = || -> u64 {
            list_tables(directory.path()).iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum()
        };
        let deadline = Instant::now() + Duration::from_secs(90);
        while measure_bytes() > max_bytes {
            assert!(
                Instant::now() < deadline,
                "the tables have {} bytes, expected {max_bytes}",
                measure_bytes()
            );
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    write_objects(&engine, 0..9_000, Some(1));
    write_objects(&engine, (0..9_000).step_by(2), None);
    wait_for_size(5_000_000);
    let mut batch = WriteBatch::default();
    batch.delete_range(build_object_key(2_000)..build_object_key(9_000));
    engine.write_batch(&batch).unwrap();
    wait_for_size(1_500_000);
    let value_counts = [0, 1, 2_001].map(|index| scan_object(&engine, index, false).unwrap().len());
    assert_eq!(value_counts, [0, 1, 0]);
}

#[test]
fn a_scan_can_give_up_at_many_deletions() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    write_objects(&engine, 0..6_000, Some(1));
    // This snapshot keeps the deletions from being compacted.
    engine.open_snapshot();
    write_objects(&engine, 10..5_990, None);
    let (start, end) = (build_object_key(0), build_object_key(6_000));
    let scan = Scan { start: &start, end: &end, is_reverse: false, snapshot: None };
    let mut entry_count = 0;
    let mut count_entry = |_: &[u8], _: &[u8]| {
        entry_count += 1;
        true
    };
    assert_eq!(engine.scan_until_deletions(scan, &mut count_entry), Ok(false));
    engine.scan_range(scan, &mut count_entry).unwrap();
    assert_eq!(entry_count, 10 + 20);
}
