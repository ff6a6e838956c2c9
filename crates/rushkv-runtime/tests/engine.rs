//! The contract of [`Engine`], checked for RocksDB and for the in-memory engine that the simulator uses.

use std::collections::BTreeMap;

use rushkv_runtime::{EngineSettings, RocksEngine};
use rushkv_store::MemoryEngine;
use rushkv_types::Random;
use rushkv_types::storage::{AppendPart, Engine, OBJECT_PREFIX_BYTES, Scan, SnapshotId, WriteBatch};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const SETTINGS: EngineSettings = EngineSettings { block_cache_bytes: 8 << 20, uses_direct_io: false };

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
    let mut paths = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
    let table_path = paths.find(|path| path.extension().is_some_and(|extension| extension == "sst")).unwrap();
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
    let start_time = std::time::Instant::now();
    import_values(&engine, 1, Some(10_000_000));
    assert!(start_time.elapsed().as_millis() >= 190);
}
