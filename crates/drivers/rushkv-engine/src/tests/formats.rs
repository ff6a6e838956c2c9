//! The tables of our builder and of our merge, as RocksDB reads them.

use std::collections::BTreeMap;
use std::fs;

use rushkv_runtime::{DeviceEngine, FetchedBlocks};
use rushkv_types::Random;
use rushkv_types::storage::{Engine, OBJECT_PREFIX_BYTES, Scan, SnapshotId, StorageError, WriteBatch};

use super::{RocksEngine, SETTINGS, build_key, list_files, open_engine, write_value};
use crate::{EngineSettings, convert_error};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const OBJECT_COUNT: u32 = 12_000;

fn build_object_key(object: u32, element: &[u8]) -> Vec<u8> {
    [&[1; OBJECT_PREFIX_BYTES - 4][..], &object.to_be_bytes(), element].concat()
}

/// Sets or deletes a half of the objects. Some span several blocks, and some keys are shorter than a prefix.
fn draw_batch(random: &mut Random, model: &mut Model) -> WriteBatch {
    let mut keys = vec![vec![0, 1], vec![0, 2]];
    for object in 0..OBJECT_COUNT {
        let element_count =
            random.draw_below(2) * [1, 8, 400][(object % 2 + u32::from(object % 500 == 1)) as usize];
        keys.extend(
            (0..element_count as u16).map(|element| build_object_key(object, &element.to_be_bytes())),
        );
    }
    let mut batch = WriteBatch::default();
    for key in keys {
        let value =
            random.draw_chance(7, 8).then(|| random.draw_u64().to_le_bytes().repeat(key.len() % 7 * 2));
        batch.push_operation(&[&key], value.as_deref());
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
    batch
}

/// Compares scans of all keys, and of each object in both directions. Only RocksDB scans a snapshot.
fn check_contents(engine: &RocksEngine, model: &Model, snapshot: Option<SnapshotId>) {
    let objects =
        (0..OBJECT_COUNT).map(|object| build_object_key(object, &[])..build_object_key(object, &[0xff]));
    for (range, is_reverse) in
        objects.chain([vec![]..vec![2]]).flat_map(|range| [(range.clone(), false), (range, true)])
    {
        let (scan, mut entries) =
            (Scan { start: &range.start, end: &range.end, is_reverse, snapshot }, Model::new());
        engine
            .scan_range(scan, &mut |key, value| entries.insert(key.to_vec(), value.to_vec()).is_none())
            .unwrap();
        assert!(entries.iter().eq(model.range(range.clone())), "wrong entries in {scan:?}");
    }
}

/// Returns the number of tables that our builder has written, and that of all tables.
fn count_own_tables(engine: &RocksEngine) -> (usize, usize) {
    let tables = engine.database.live_files().unwrap();
    let paths = tables.iter().map(|table| engine.database.path().join(&table.name[1..]));
    (paths.filter_map(|path| crate::tables::read_max_value_bytes(&path)).count(), tables.len())
}

fn run_compaction(engine: &RocksEngine) -> Result<u64, StorageError> {
    let job = engine.get_compactor().start_job().expect("a compaction is due");
    let result = engine.get_compactor().run_job(&job);
    engine.get_compactor().finish_job(&job, result.clone());
    result.map_err(convert_error)
}

#[test]
fn rocksdb_reads_the_partitioned_tables_of_imports_and_merges() {
    for uses_direct_io in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let settings = EngineSettings { checkpoint_bytes: 32 << 20, uses_direct_io, ..SETTINGS };
        let engine = RocksEngine::open_with_threads(directory.path(), settings, 0).unwrap();
        let (mut random, mut model) = (Random::new(1), Model::new());
        let batch = draw_batch(&mut random, &mut model);
        engine.import_parts(&mut |append_part| append_part(&batch), None).unwrap();
        let (snapshot, old_model) = (engine.open_snapshot(), model.clone());
        (0..10).for_each(|_| engine.write_batch(&draw_batch(&mut random, &mut model)).unwrap());
        let old_count = count_own_tables(&engine).1;
        run_compaction(&engine).unwrap();
        let (own_count, table_count) = count_own_tables(&engine);
        assert!(own_count == table_count && table_count < old_count, "{own_count} of {table_count} tables");
        check_contents(&engine, &old_model, Some(snapshot));
        check_contents(&engine, &model, None);
    }
}

#[test]
fn a_load_of_a_small_object_reads_one_block() {
    let directory = tempfile::tempdir().unwrap();
    let settings = EngineSettings { checkpoint_bytes: 32 << 20, ..SETTINGS };
    let engine = RocksEngine::open_with_threads(directory.path(), settings, 0).unwrap();
    let mut batch = WriteBatch::default();
    for (object, element) in (0..200).flat_map(|object| (0..30).map(move |element| (object, element))) {
        batch.push_operation(&[&build_object_key(2 * object, &[element])], Some(&[element; 100]));
    }
    engine.write_batch(&batch).unwrap();
    for object in 0..200 {
        let [start, end] = [&[][..], &[0xff]].map(|element| build_object_key(2 * object, element));
        let (scan, mut blocks) =
            (Scan { start: &start, end: &end, is_reverse: false, snapshot: None }, FetchedBlocks::default());
        // This opens the table.
        engine.scan_range(scan, &mut |_, _| true).unwrap();
        engine.scan_fetched_object(scan, &mut blocks, &mut |_, _| true);
        assert_eq!(blocks.get_block_count(), 1, "object {object}");
    }
}

#[test]
fn the_members_of_a_collection_share_its_long_name() {
    let directory = tempfile::tempdir().unwrap();
    let (engine, mut batch) = (open_engine(directory.path()).unwrap(), WriteBatch::default());
    let name = build_key(1, &[7; 17_000]);
    (0..8_000_u16).for_each(|member| batch.push_operation(&[&name, &member.to_be_bytes()], Some(&[])));
    engine.write_batch(&batch).unwrap();
    let byte_count: usize = engine.database.live_files().unwrap().iter().map(|table| table.size).sum();
    assert!(byte_count < 1 << 20, "the tables have {byte_count} bytes");
}

#[test]
fn a_merge_of_a_damaged_table_reports_the_damage_and_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    (0..24).for_each(|_| write_value(&engine, &build_key(1, &[]), b"value").unwrap());
    drop(engine);
    let paths = list_files(directory.path(), ".sst");
    let mut contents = fs::read(&paths[20]).unwrap();
    contents[5] ^= 1;
    fs::write(&paths[20], contents).unwrap();
    let engine = open_engine(directory.path()).unwrap();
    assert!(matches!(run_compaction(&engine), Err(StorageError::DamagedTable(_))));
    assert!(paths.iter().all(|path| path.exists()) && list_files(directory.path(), "import.").is_empty());
}

/// Returns the most blocks that a load of an absent object reads without blocking, or `None` if one is declined.
fn count_blocks_of_absent_objects(engine: &RocksEngine) -> Option<usize> {
    let count_blocks = |object: u32| {
        let [start, end] = [&[][..], &[0xff]].map(|element| build_object_key(2 * object + 1, element));
        let (scan, mut blocks) =
            (Scan { start: &start, end: &end, is_reverse: false, snapshot: None }, FetchedBlocks::default());
        engine.scan_fetched_object(scan, &mut blocks, &mut |_, _| true).then(|| blocks.get_block_count())
    };
    (0..10)
        .map(|index| count_blocks(index * 3_000))
        .try_fold(0, |max_count, count| Some(count?.max(max_count)))
}

#[test]
fn one_load_or_a_start_reads_all_filters_of_the_tables_and_of_their_successors() {
    let directory = tempfile::tempdir().unwrap();
    let settings = EngineSettings { checkpoint_bytes: 32 << 20, ..SETTINGS };
    let (engine, mut batch) =
        (RocksEngine::open_with_threads(directory.path(), settings, 0).unwrap(), WriteBatch::default());
    (0..30_000).for_each(|object| batch.push_operation(&[&build_object_key(2 * object, &[0])], Some(&[])));
    engine.import_parts(&mut |append_part| append_part(&batch), None).unwrap();
    assert_eq!(count_blocks_of_absent_objects(&engine), None, "a table that no load needs uses memory");
    let [start, end] = [&[][..], &[0xff]].map(|element| build_object_key(2, element));
    engine
        .scan_range(Scan { start: &start, end: &end, is_reverse: false, snapshot: None }, &mut |_, _| true)
        .unwrap();
    assert_eq!(count_blocks_of_absent_objects(&engine), Some(0));
    (0..10).for_each(|_| engine.write_batch(&batch).unwrap());
    run_compaction(&engine).unwrap();
    assert_eq!(count_blocks_of_absent_objects(&engine), Some(0));
    drop(engine);
    assert_eq!(count_blocks_of_absent_objects(&open_engine(directory.path()).unwrap()), Some(0));
}
