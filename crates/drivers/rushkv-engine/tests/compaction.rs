//! Compares an engine of many small shards with a model, while it is compacted.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use rushkv_engine::{EngineSettings, RocksEngine};
use rushkv_types::Random;
use rushkv_types::storage::{Engine, OBJECT_PREFIX_BYTES, Scan, SnapshotId, WriteBatch};
use rust_rocksdb::{CompactionOptions, DB, Options};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

/// Shards have 32 KiB at first.
const SETTINGS: EngineSettings = EngineSettings {
    block_cache_bytes: 4 << 20,
    metadata_bytes: 4 << 20,
    checkpoint_bytes: 2 << 10,
    uses_direct_io: false,
};
const LAST_LEVEL: i32 = 127;
const KEY_COUNT: u64 = 600;
const VALUE_BYTES: u64 = 2_000;

fn build_key(index: u64) -> Vec<u8> {
    [&[1; OBJECT_PREFIX_BYTES - 8][..], &index.to_be_bytes()].concat()
}

fn draw_value(random: &mut Random) -> Vec<u8> {
    (0..VALUE_BYTES / 8).flat_map(|_| random.draw_u64().to_le_bytes()).collect()
}

/// Writes a random batch, whose deleted range often spans several shards.
fn write_random_batch(engine: &RocksEngine, model: &mut Model, random: &mut Random) {
    let mut batch = WriteBatch::default();
    if random.draw_chance(1, 2) {
        let start = random.draw_below(KEY_COUNT);
        let range = build_key(start)..build_key(start + random.draw_below(KEY_COUNT / 4));
        model.retain(|key, _| !range.contains(key));
        batch.delete_range(range);
    }
    for key in (0..KEY_COUNT).map(build_key) {
        if random.draw_chance(1, 4) {
            let value = random.draw_chance(7, 8).then(|| draw_value(random));
            batch.push_operation(&[&key], value.as_deref());
            match value {
                Some(value) => model.insert(key, value),
                None => model.remove(&key),
            };
        }
    }
    engine.write_batch(&batch).unwrap();
}

/// Checks one scan of all keys, and without a snapshot also the load of each object.
fn check_contents(engine: &RocksEngine, snapshot: Option<SnapshotId>, model: &Model) {
    let read_range = |start: &[u8], end: &[u8], entries: &mut Model| {
        let mut visit = |key: &[u8], value: &[u8]| entries.insert(key.to_vec(), value.to_vec()).is_none();
        engine.scan_range(Scan { start, end, is_reverse: false, snapshot }, &mut visit).unwrap();
    };
    let (mut scanned_entries, mut loaded_entries) = (Model::new(), Model::new());
    read_range(&[1], &[2], &mut scanned_entries);
    assert!(scanned_entries == *model, "the scan differs from the model");
    for key in (0..KEY_COUNT).map(build_key) {
        read_range(&key, &[&key[..], &[1]].concat(), &mut loaded_entries);
    }
    assert!(loaded_entries == *model, "the loads differ from the model");
}

/// Returns the level and the size of each table, or `None` if a compaction has interfered.
fn list_tables(directory: &Path) -> Option<Vec<(i32, u64)>> {
    let mut options = Options::default();
    options.set_num_levels(LAST_LEVEL + 1);
    let tables = DB::open_for_read_only(&options, directory, false).ok()?.live_files().ok()?;
    Some(tables.iter().map(|table| (table.level, table.size as u64)).collect())
}

fn wait_for_tables(directory: &Path, is_expected: impl Fn(&[(i32, u64)]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !list_tables(directory).is_some_and(|tables| is_expected(&tables)) {
        assert!(Instant::now() < deadline, "unexpected levels and sizes: {:?}", list_tables(directory));
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn shards_keep_all_data_through_compactions_and_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let (mut random, mut model) = (Random::new(1), Model::new());
    for _ in 0..3 {
        let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
        check_contents(&engine, None, &model);
        for _ in 0..2 {
            let (snapshot, snapshot_model) = (engine.open_snapshot(), model.clone());
            for _ in 0..8 {
                write_random_batch(&engine, &mut model, &mut random);
                check_contents(&engine, None, &model);
            }
            check_contents(&engine, Some(snapshot), &snapshot_model);
            engine.close_snapshot(snapshot);
            // Checkpoints that are not divided would leave fewer tables above the last level.
            wait_for_tables(directory.path(), |tables| {
                tables.iter().filter(|table| table.0 == LAST_LEVEL).count() > 8
            });
        }
    }
    let upper_count =
        list_tables(directory.path()).unwrap().iter().filter(|table| table.0 < LAST_LEVEL).count();
    assert!(upper_count > 16, "only {upper_count} tables are above the last level");
}

#[test]
fn a_leveled_tree_with_a_long_level_zero_moves_to_the_last_levels() {
    let directory = tempfile::tempdir().unwrap();
    let (mut random, mut model) = (Random::new(2), Model::new());
    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_disable_auto_compactions(true);
    let database = DB::open(&options, directory.path()).unwrap();
    for round in 0..30 {
        for key in (0..KEY_COUNT / 8).map(|_| build_key(random.draw_below(KEY_COUNT))).collect::<Vec<_>>() {
            let value = draw_value(&mut random);
            database.put(&key, &value).unwrap();
            model.insert(key, value);
        }
        database.flush().unwrap();
        if let Some(output_level) =
            [(10, 6), (14, 5)].iter().find_map(|&(last_round, level)| (round == last_round).then_some(level))
        {
            let tables = database.live_files().unwrap();
            let names = tables.iter().filter(|table| table.level == 0).map(|table| &table.name);
            let mut options = CompactionOptions::default();
            options.set_output_file_size_limit(64 << 10);
            database.compact_files(&options, names, output_level).unwrap();
        }
    }
    drop(database);
    let list_files = || std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
    let old_tables: Vec<_> = list_files().filter(|path| path.extension() == Some("sst".as_ref())).collect();
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    assert!(old_tables.iter().all(|path| path.exists()), "opening rewrote a table");
    assert!(list_tables(directory.path()).unwrap().iter().all(|table| table.0 == 0 || table.0 > 120));
    for _ in 0..4 {
        check_contents(&engine, None, &model);
        write_random_batch(&engine, &mut model, &mut random);
    }
    wait_for_tables(directory.path(), |tables| tables.iter().all(|table| table.0 > 6));
    check_contents(&engine, None, &model);
}
