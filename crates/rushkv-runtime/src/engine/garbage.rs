//! Returns the space of deleted data. RocksDB compacts only as further writes arrive, so an idle server would keep it.

use std::io;
use std::ops::Range;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rushkv_types::storage::{Engine, WriteBatch};
use rust_rocksdb::{BottommostLevelCompaction, CompactOptions, DB};

use super::pacing::Pacer;
use crate::space::read_free_bytes;

/// All levels are compacted once this fraction of the tables, or of the free space if that is less, is deleted data.
const GARBAGE_DIVISOR: u64 = 20;
const MIN_GARBAGE_BYTES: u64 = 1 << 20;
/// A deleted range with this fraction of the tables, such as a large replica, is compacted by itself.
const RANGE_DIVISOR: u64 = 64;
/// Above this many bytes per second, writes cause enough compaction.
const MAX_WRITE_RATE: f64 = (4 << 20) as f64;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(15);
/// Each sample stands for this fraction of the point deletions before it, so a million need about 200 reads.
const SAMPLE_DIVISOR: u64 = 16;

/// An estimate of the stored data that writes delete.
#[derive(Default)]
pub(super) struct Garbage {
    point_bytes: u64,
    ranges: Vec<(Range<Vec<u8>>, u64)>,
    deletion_count: u64,
    sampled_count: u64,
}

impl Garbage {
    /// Adds the deletions of `batch`, which has not been written yet.
    pub fn record_batch(&mut self, engine: &dyn Engine, batch: &WriteBatch) {
        for range in batch.get_deleted_ranges().iter().filter(|range| !range.is_empty()) {
            self.ranges.push((range.clone(), engine.estimate_size(&range.start, &range.end)));
        }
        for (key, _) in batch.iter_operations().filter(|(_, value)| value.is_none()) {
            self.deletion_count += 1;
            let weight = self.deletion_count - self.sampled_count;
            if weight > self.sampled_count / SAMPLE_DIVISOR {
                self.sampled_count = self.deletion_count;
                let value = engine.get_value(key).ok().flatten();
                self.point_bytes += weight * value.map_or(0, |value| key.len() + value.len()) as u64;
            }
        }
    }

    /// Estimates the deletions that an earlier process has not compacted, from the mean size of an entry.
    fn estimate_from_tables(database: &DB) -> Self {
        let tables = database.live_files().unwrap_or_default();
        let byte_count: u64 = tables.iter().map(|table| table.size as u64).sum();
        let entry_count: u64 = tables.iter().map(|table| table.num_entries).sum();
        let deletion_count: u64 = tables.iter().map(|table| table.num_deletions).sum();
        Self { point_bytes: deletion_count * (byte_count / entry_count.max(1)), ..Self::default() }
    }
}

/// Owns the thread that compacts deleted data. It must be dropped before the database.
pub(super) struct GarbageCollector {
    database: &'static DB,
    /// `None` only during `drop`.
    worker: Option<(Sender<Garbage>, JoinHandle<()>)>,
}

impl GarbageCollector {
    pub fn start(database: &'static DB, pacer: Pacer) -> io::Result<Self> {
        let (sender, receiver) = channel();
        sender.send(Garbage::estimate_from_tables(database)).expect("the receiver exists");
        let run_thread = move || collect_garbage(database, &pacer, &receiver);
        let thread = thread::Builder::new().name("garbage".to_owned()).spawn(run_thread)?;
        Ok(Self { database, worker: Some((sender, thread)) })
    }

    /// Reports the deletions of a finished write.
    pub fn add_garbage(&self, garbage: Garbage) {
        if let Some((sender, _)) = &self.worker {
            sender.send(garbage).expect("the collector runs until it is dropped");
        }
    }
}

impl Drop for GarbageCollector {
    fn drop(&mut self) {
        self.database.disable_manual_compaction();
        if let Some((sender, thread)) = self.worker.take() {
            drop(sender);
            thread.join().expect("the collector does not panic");
        }
    }
}

fn count_background_errors(database: &DB) -> Option<u64> {
    database.property_int_value("rocksdb.background-errors").ok().flatten()
}

fn collect_garbage(database: &DB, pacer: &Pacer, receiver: &Receiver<Garbage>) {
    pacer.permit_compactions(database);
    let mut options = CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    options.set_bottommost_level_compaction(BottommostLevelCompaction::Skip);
    let (mut garbage_bytes, mut large_ranges, mut retry_time) = (0, Vec::new(), Instant::now());
    loop {
        let timeout = if garbage_bytes >= MIN_GARBAGE_BYTES { CHECK_INTERVAL } else { Duration::MAX };
        let message = receiver.recv_timeout(timeout);
        let state = pacer.lock_state();
        let (table_bytes, write_rate) = (state.debt.table_bytes, state.debt.get_write_rate());
        drop(state);
        match message {
            Err(RecvTimeoutError::Disconnected) => return,
            Err(RecvTimeoutError::Timeout) => {}
            Ok(garbage) => {
                garbage_bytes += garbage.point_bytes;
                for (range, byte_count) in garbage.ranges {
                    match byte_count >= (table_bytes / RANGE_DIVISOR).max(MIN_GARBAGE_BYTES) {
                        true => large_ranges.push(range),
                        false => garbage_bytes += byte_count,
                    }
                }
            }
        }
        let free_bytes = read_free_bytes(database.path()).unwrap_or(u64::MAX);
        let threshold_bytes = (table_bytes.min(free_bytes) / GARBAGE_DIVISOR).max(MIN_GARBAGE_BYTES);
        if !large_ranges.is_empty() {
            for range in large_ranges.drain(..) {
                database.compact_range_opt(Some(range.start), Some(range.end), &options);
            }
        } else if write_rate <= MAX_WRITE_RATE
            && garbage_bytes >= threshold_bytes
            && Instant::now() >= retry_time
        {
            // A compaction that ran out of space stops all later ones until this call.
            let is_resumed = database.resume().is_ok();
            let error_count = count_background_errors(database);
            database.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
            if is_resumed && count_background_errors(database) == error_count {
                garbage_bytes = 0;
            } else {
                retry_time = Instant::now() + RETRY_INTERVAL;
            }
        } else {
            continue;
        }
        pacer.measure_debt(database);
        pacer.permit_compactions(database);
    }
}
