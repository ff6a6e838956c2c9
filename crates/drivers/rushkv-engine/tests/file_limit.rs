//! The engine under a low limit on open files. The limit applies to the whole process, so this file has one test.

use std::fs::File;

use rushkv_engine::{EngineSettings, RocksEngine};
use rushkv_runtime::compute_max_clients;
use rushkv_types::Random;
use rushkv_types::storage::{Engine, OBJECT_PREFIX_BYTES, Scan, WriteBatch};

const FILE_LIMIT: u64 = 512;
/// Each value fills a table.
const KEY_COUNT: u16 = 600;
const VALUE_BYTES: usize = 20_000;
const SETTINGS: EngineSettings = EngineSettings {
    block_cache_bytes: 4 << 20,
    metadata_bytes: 4 << 20,
    checkpoint_bytes: 1 << 10,
    uses_direct_io: false,
};

fn build_key(index: u16) -> Vec<u8> {
    [&[1; OBJECT_PREFIX_BYTES - 2][..], &index.to_be_bytes()].concat()
}

#[test]
fn tables_fit_beside_the_largest_number_of_clients() {
    // SAFETY: the call receives a pointer to a valid `rlimit`.
    let status = unsafe {
        libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: FILE_LIMIT, rlim_max: FILE_LIMIT })
    };
    assert_eq!(status, 0);
    let directory = tempfile::tempdir().unwrap();
    let _clients: Vec<_> =
        (0..compute_max_clients(FILE_LIMIT)).map(|_| File::open(directory.path()).unwrap()).collect();
    let engine = RocksEngine::open(directory.path(), SETTINGS).unwrap();
    let (mut batch, mut random) = (WriteBatch::default(), Random::new(1));
    for index in 0..KEY_COUNT {
        let value: Vec<_> = (0..VALUE_BYTES / 8).flat_map(|_| random.draw_u64().to_le_bytes()).collect();
        batch.push_operation(&[&build_key(index)], Some(&value));
    }
    engine.write_batch(&batch).unwrap();
    assert!(std::fs::read_dir(directory.path()).unwrap().count() as u64 > FILE_LIMIT / 2);
    for start in (0..KEY_COUNT).map(build_key) {
        let (end, mut lengths) = ([&start[..], &[0]].concat(), Vec::new());
        let mut push_length = |_: &[u8], value: &[u8]| {
            lengths.push(value.len());
            true
        };
        engine
            .scan_range(
                Scan { start: &start, end: &end, is_reverse: false, snapshot: None },
                &mut push_length,
            )
            .unwrap();
        assert_eq!(lengths, [VALUE_BYTES]);
    }
}
