//! Prints the CPU time of one load from the page cache, by the number of entries of the object.
//!
//! The argument is the `engine` directory of a stopped server.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use rushkv_engine::{EngineSettings, RocksEngine};
use rushkv_runtime::{DeviceEngine, FetchedBlocks};
use rushkv_types::Random;
use rushkv_types::storage::{Engine, OBJECT_PREFIX_BYTES, Scan};

/// One object in this many is loaded.
const SAMPLE_INTERVAL: u64 = 16;

fn read_cpu_time() -> Duration {
    let statistics =
        std::fs::read_to_string("/proc/thread-self/schedstat").expect("Linux provides this file");
    Duration::from_nanos(
        statistics.split(' ').next().and_then(|field| field.parse().ok()).expect("it starts with a number"),
    )
}

/// Returns the first key and the number of entries of random objects, in random order.
fn sample_objects(engine: &RocksEngine) -> Vec<(Vec<u8>, usize)> {
    let (mut random, mut objects) = (Random::new(1), Vec::<(Vec<u8>, usize)>::new());
    let (mut last_prefix, mut is_sampled) = (Vec::new(), false);
    let scan = Scan { start: &[], end: &[0xff], is_reverse: false, snapshot: Some(engine.open_snapshot()) };
    let mut visit_entry = |key: &[u8], _: &[u8]| {
        let Some(prefix) = key.get(..OBJECT_PREFIX_BYTES) else { return true };
        if prefix != last_prefix {
            prefix.clone_into(&mut last_prefix);
            is_sampled = random.draw_chance(1, SAMPLE_INTERVAL);
            objects.extend(is_sampled.then(|| (key.to_vec(), 0)));
        }
        objects.last_mut().into_iter().for_each(|object| object.1 += usize::from(is_sampled));
        true
    };
    engine.scan_range(scan, &mut visit_entry).expect("the tables are readable");
    objects.sort_by_cached_key(|_| random.draw_u64());
    objects
}

fn main() {
    let path = PathBuf::from(std::env::args().nth(1).expect("the argument is the directory of an engine"));
    let settings = EngineSettings {
        block_cache_bytes: 32 << 20,
        metadata_bytes: 1 << 30,
        checkpoint_bytes: 32 << 20,
        uses_direct_io: false,
    };
    let engine = RocksEngine::open(&path, settings).expect("the directory holds an engine");
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (key, entry_count) in sample_objects(&engine) {
        groups.entry(entry_count.ilog(8)).or_default().push((key, entry_count));
    }
    for round_index in 0..4 {
        for objects in groups.values() {
            let start_time = read_cpu_time();
            for (key, entry_count) in objects {
                let scan =
                    Scan { start: key, end: &[key, &[1][..]].concat(), is_reverse: false, snapshot: None };
                // Only the load of a string ends at its first entry. The first round opens the tables.
                let visit = &mut |_: &[u8], _: &[u8]| *entry_count > 1;
                if round_index == 0 || !engine.scan_fetched_object(scan, &mut FetchedBlocks::default(), visit)
                {
                    engine.scan_range(scan, visit).expect("the tables are readable");
                }
            }
            let cost = (read_cpu_time() - start_time).as_secs_f64() * 1e6 / objects.len() as f64;
            let mean_count = objects.iter().map(|object| object.1).sum::<usize>() / objects.len();
            println!(
                "round {round_index}: {} objects of {mean_count} entries, {cost:.1} us each",
                objects.len()
            );
        }
    }
}
