//! Compares the CPU cost of a checkpoint by table ingestion and by memtable insertion with a flush.
//! Usage: `engine_writes ingest|memtable DIRECTORY`.

use std::path::Path;
use std::time::{Duration, Instant};

use rushkv_runtime::RocksEngine;
use rushkv_types::Random;
use rushkv_types::storage::{Engine, WriteBatch};

fn read_cpu_seconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid destination.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn build_batch(random: &mut Random) -> WriteBatch {
    let mut indexes: Vec<u64> = (0..150_000).map(|_| random.draw_below(3_000_000)).collect();
    indexes.sort_unstable();
    indexes.dedup();
    let mut batch = WriteBatch::default();
    for index in indexes {
        let value: Vec<u8> = (0..20).flat_map(|_| random.draw_u64().to_le_bytes()).collect();
        batch.push_operation(&[&[1; 10], &index.to_be_bytes(), b"{user:1234567}:session"], Some(&value));
    }
    batch
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let engine = RocksEngine::open(Path::new(&arguments[2]), 64 << 20).unwrap();
    let mut random = Random::new(1);
    let batches: Vec<_> = (0..24).map(|_| build_batch(&mut random)).collect();
    let operation_count: usize = batches.iter().map(|batch| batch.iter_operations().len()).sum();
    let (start_cpu, mut elapsed) = (read_cpu_seconds(), Duration::ZERO);
    for batch in &batches {
        let start = Instant::now();
        match arguments[1].as_str() {
            "ingest" => engine.write_batch(batch).unwrap(),
            _ => engine.write_through_memtable(batch).unwrap(),
        }
        elapsed += start.elapsed();
        std::thread::sleep(Duration::from_millis(200));
    }
    std::thread::sleep(Duration::from_secs(4));
    let cpu_ns = (read_cpu_seconds() - start_cpu) * 1e9 / operation_count as f64;
    println!("{}: {cpu_ns:.0} CPU ns per operation, {:?} per batch", arguments[1], elapsed / 24);
}
