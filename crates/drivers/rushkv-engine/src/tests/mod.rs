//! Tests of the real engine that control its compactions and its syncs.

mod failing_opens;
mod failing_syncs;
mod formats;
mod manifest;
mod randomized;
mod snapshots;
mod table_check;
mod tables;

use std::fs;
use std::path::{Path, PathBuf};

use rushkv_types::storage::{Engine, OBJECT_PREFIX_BYTES, StorageResult, WriteBatch};

use super::{EngineSettings, RocksEngine};

/// Shards have 32 KiB at first.
const SETTINGS: EngineSettings = EngineSettings {
    block_cache_bytes: 4 << 20,
    metadata_bytes: 4 << 20,
    checkpoint_bytes: 2 << 10,
    uses_direct_io: false,
};

/// Opens an engine whose compactions run only when the test starts them.
fn open_engine(path: &Path) -> StorageResult<RocksEngine> {
    RocksEngine::open_with_threads(path, SETTINGS, 0)
}

fn build_key(object: u8, element: &[u8]) -> Vec<u8> {
    [&[1; OBJECT_PREFIX_BYTES - 1][..], &[object], element].concat()
}

fn write_value(engine: &RocksEngine, key: &[u8], value: &[u8]) -> StorageResult<()> {
    let mut batch = WriteBatch::default();
    batch.push_operation(&[key], Some(value));
    engine.write_batch(&batch)
}

fn list_files(directory: &Path, name_part: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().contains(name_part));
    let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
    paths.sort();
    paths
}
