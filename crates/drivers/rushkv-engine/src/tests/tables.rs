//! The tables that a write makes, their formats, and the return of their space.

use std::cell::Cell;
use std::fs;

use rushkv_types::Random;
use rushkv_types::storage::{Engine, PartWriter, StorageError, WriteBatch};
use xxhash_rust::xxh3::xxh3_64;

use super::{RocksEngine, build_key, list_files, open_engine, write_value};
use crate::garbage::WriteGarbage;
use crate::shards::{Boundaries, Table};

#[test]
fn long_keys_within_a_deleted_range_are_divided_among_tables() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    let build_long_key = |index: u16| build_key(1, &[&[7; 60_000][..], &index.to_be_bytes()].concat());
    write_value(&engine, &build_long_key(101), b"deleted").unwrap();
    let write_operations = |writer: &mut PartWriter<'_>| {
        writer.delete_range(build_key(1, &[])..build_key(2, &[]));
        (0..=1_000)
            .step_by(2)
            .try_for_each(|index| writer.push_operation(&[&build_long_key(index)], Some(&[])))
    };
    engine.write_parts(&mut |append_part| PartWriter::write_parts(append_part, 0, write_operations)).unwrap();
    let sizes = list_files(directory.path(), ".sst").into_iter().map(|path| path.metadata().unwrap().len());
    assert!(sizes.max() < Some(40 << 20));
    assert!(list_files(directory.path(), ".sst").len() < 5, "each table keeps two keys in memory");
    assert!(engine.get_compactor().get_layout().boundaries.0.is_empty());
    for index in [0, 101, 510, 512, 514, 516, 1_000] {
        assert_eq!(
            engine.get_value(&build_long_key(index)).unwrap().is_some(),
            index % 2 == 0,
            "key {index}"
        );
    }
}

/// Gives the table `contents` a valid footer of `version`.
pub(super) fn set_format_version(contents: &mut [u8], version: u8) {
    // The checksum is at offset 5 of the footer, and the version at 41. A constant is added to the hash.
    let hash_footer = |footer: &[u8; 53]| {
        xxh3_64(&[&footer[..5], &[0; 4], &footer[9..52]].concat()) as u32
            ^ u32::from(footer[52]).wrapping_mul(0x6b90_83d9)
    };
    let old_hash = hash_footer(contents.last_chunk().unwrap());
    contents.last_chunk_mut::<53>().unwrap()[41] = version;
    let footer = contents.last_chunk_mut().unwrap();
    let checksum = u32::from_le_bytes(*footer[5..].first_chunk().unwrap());
    let checksum = checksum.wrapping_sub(old_hash).wrapping_add(hash_footer(footer));
    footer[5..9].copy_from_slice(&checksum.to_le_bytes());
}

#[test]
fn a_table_of_a_newer_format_is_no_damage_unless_its_checksum_is_wrong() {
    let directory = tempfile::tempdir().unwrap();
    write_value(&open_engine(directory.path()).unwrap(), &build_key(1, &[]), b"value").unwrap();
    let path = list_files(directory.path(), ".sst").pop().unwrap();
    let mut contents = fs::read(&path).unwrap();
    let read_error = |contents: &[u8]| {
        fs::write(&path, contents).unwrap();
        open_engine(directory.path()).and_then(|engine| engine.get_value(&build_key(1, &[]))).unwrap_err()
    };
    let mut damaged_contents = contents.clone();
    damaged_contents.last_chunk_mut::<53>().unwrap()[41] = 99;
    assert!(matches!(read_error(&damaged_contents), StorageError::DamagedTable(_)));
    set_format_version(&mut contents, 99);
    assert!(
        matches!(read_error(&contents), StorageError::Io(message) if message.contains("format_version 99"))
    );
}

/// Writes 4,000 keys, of which ten have a value of 256 KiB.
fn write_mixed_values(engine: &RocksEngine) {
    let (mut batch, mut random) = (WriteBatch::default(), Random::new(1));
    for index in 0..4_000_u16 {
        let word_count = if index % 400 == 398 { 32 << 10 } else { 1 };
        let value: Vec<_> = (0..word_count).flat_map(|_| random.draw_u64().to_le_bytes()).collect();
        batch.push_operation(&[&build_key(1, &index.to_be_bytes())], Some(&value));
    }
    engine.write_batch(&batch).unwrap();
}

/// Runs all compactions that are due, and returns the size of the tables.
fn run_compactions(engine: &RocksEngine) -> usize {
    let compactor = engine.get_compactor();
    while let Some(job) = compactor.start_job() {
        compactor.finish_job(&job, Ok(compactor.run_job(&job).unwrap()));
    }
    engine.database.live_files().unwrap().iter().map(|table| table.size).sum()
}

#[test]
fn the_space_of_a_deleted_range_returns_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    write_mixed_values(&engine);
    let mut batch = WriteBatch::default();
    batch.delete_range(build_key(1, &[])..build_key(2, &[]));
    engine.write_batch(&batch).unwrap();
    drop(engine);
    assert!(run_compactions(&open_engine(directory.path()).unwrap()) < 256 << 10);
}

#[test]
fn the_space_of_large_values_returns_when_they_are_deleted_with_many_small_ones() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    write_mixed_values(&engine);
    let mut batch = WriteBatch::default();
    (0..4_000_u16).for_each(|index| batch.push_operation(&[&build_key(1, &index.to_be_bytes())], None));
    engine.write_batch(&batch).unwrap();
    assert!(run_compactions(&engine) < 256 << 10);
}

fn build_small_overwrites() -> WriteBatch {
    let mut batch = WriteBatch::default();
    (0..4_000_u16).for_each(|index| batch.push_operation(&[&build_key(1, &index.to_be_bytes())], Some(b"x")));
    batch
}

#[test]
fn the_space_of_large_values_returns_when_they_are_overwritten_with_many_small_ones() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    write_mixed_values(&engine);
    engine.write_batch(&build_small_overwrites()).unwrap();
    assert!(run_compactions(&engine) < 256 << 10);
}

#[test]
fn the_space_of_overwritten_values_returns_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    write_mixed_values(&engine);
    engine.write_batch(&build_small_overwrites()).unwrap();
    drop(engine);
    let byte_count = run_compactions(&open_engine(directory.path()).unwrap());
    assert!(byte_count < 256 << 10, "the tables still have {byte_count} bytes");
}

#[test]
#[should_panic(expected = "the overwritten values remain")]
fn known_issue_scattered_overwrites_keep_the_space_of_large_values() {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    write_mixed_values(&engine);
    let (mut batch, mut overwrites, mut random) =
        (WriteBatch::default(), WriteBatch::default(), Random::new(2));
    // Live values of 160 KiB separate the first overwritten keys, which exhausts `MAX_OVERWRITE_MISS_COUNT`.
    for index in 0..120 {
        let value: Vec<_> = (0..20 << 10).flat_map(|_| random.draw_u64().to_le_bytes()).collect();
        batch.push_operation(&[&build_key(0, &[index, 0])], Some(b"old"));
        batch.push_operation(&[&build_key(0, &[index, 1])], Some(&value));
        overwrites.push_operation(&[&build_key(0, &[index, 0])], Some(b"new"));
    }
    engine.write_batch(&batch).unwrap();
    run_compactions(&engine);
    build_small_overwrites()
        .iter_operations()
        .for_each(|(key, value)| overwrites.push_operation(&[key], value));
    engine.write_batch(&overwrites).unwrap();
    let garbage_bytes = run_compactions(&engine) - 120 * (160 << 10);
    assert!(garbage_bytes < 512 << 10, "the overwritten values remain: {garbage_bytes} bytes");
}

/// Returns how many probes the deletion of 400 values of 128 KiB attempts, if writers are held from `held_from_probe` on.
fn count_probes(name_bytes: usize, held_from_probe: usize) -> usize {
    let directory = tempfile::tempdir().unwrap();
    let engine = open_engine(directory.path()).unwrap();
    let build_batch = |value: Option<&[u8]>| {
        let (name, mut batch) = (build_key(1, &vec![7; name_bytes]), WriteBatch::default());
        (0..400_u16).for_each(|index| batch.push_operation(&[&name, &index.to_be_bytes()], value));
        batch
    };
    engine.write_batch(&build_batch(Some(&vec![0; 128 << 10]))).unwrap();
    let probe_count = Cell::new(0);
    let are_writers_held = || probe_count.replace(probe_count.get() + 1) + 1 >= held_from_probe;
    let tables = [Table { max_value_bytes: usize::MAX, ..Table::default() }];
    WriteGarbage::new(Boundaries::default(), &tables).record_batch(
        &engine,
        &build_batch(None),
        &are_writers_held,
    );
    probe_count.get()
}

#[test]
fn the_search_for_large_values_ends_when_writers_are_held() {
    assert!(count_probes(0, usize::MAX) > 400);
    assert_eq!(count_probes(0, 10), 10);
}

#[test]
fn the_search_for_large_values_has_fewer_probes_for_long_keys() {
    assert!(count_probes(16 << 10, usize::MAX) <= 128);
}
