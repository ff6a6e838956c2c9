//! Estimates the stored bytes that later writes have deleted or overwritten, by shard.

use std::collections::VecDeque;

use rushkv_types::storage::{Engine, WriteBatch};
use rust_rocksdb::DB;
use xxhash_rust::xxh3::xxh3_64;

use super::RocksEngine;
use super::garbage_file::read_estimates;
use super::read::estimate_size;
use super::shards::{Boundaries, Table};
use super::tables::{Deletions, count_shared_bytes, read_deletions};

/// Each part of a write reads this many of the keys that it deletes in a shard, and as many of those that it sets.
const SAMPLE_COUNT: usize = 5;
/// The sequence number and the lengths of a stored entry.
const ENTRY_OVERHEAD_BYTES: usize = 11;
/// A sample would miss a few values of this size among many small ones, so they are searched for.
const LARGE_VALUE_BYTES: usize = 128 << 10;
/// The reads and size estimates that one write may spend on that search. Each large value needs about 16.
const MAX_PROBE_COUNT: usize = 16_384;
/// The search among overwritten keys ends after this many reads that found no large value. Scattered keys have many
/// stored bytes between them, so it would otherwise read all keys of an ordinary checkpoint.
const MAX_OVERWRITE_MISS_COUNT: usize = 32;
/// A probe counts again for each this many bytes of its key, because the index that it reads grows with the keys.
const PROBE_KEY_BYTES: usize = 128;
/// At a start, the size of only this many deleted ranges per table is measured.
const MAX_MEASURED_RANGES: usize = 256;

/// What a search for large values may still spend.
struct SearchBudget {
    probe_count: usize,
    miss_count: usize,
}

impl SearchBudget {
    fn take_probe(&mut self, key: &[u8], are_writers_held: &dyn Fn() -> bool) -> bool {
        let remaining_count = (self.probe_count.checked_sub(1 + key.len() / PROBE_KEY_BYTES))
            .filter(|_| self.miss_count > 0 && !are_writers_held());
        self.probe_count = remaining_count.unwrap_or(0);
        remaining_count.is_some()
    }
}

/// Finds the large stored values of some keys.
struct LargeValueSearch<'a> {
    engine: &'a RocksEngine,
    budget: &'a mut SearchBudget,
    are_writers_held: &'a dyn Fn() -> bool,
    record_value: &'a mut dyn FnMut(usize),
}

impl LargeValueSearch<'_> {
    /// Records the large values of all `keys` but the last, by bisection of the stored bytes between them.
    fn bisect_keys(&mut self, keys: &[&[u8]]) {
        let [first_key, .., last_key] = keys else { return };
        if !self.budget.take_probe(first_key, self.are_writers_held)
            || self.engine.estimate_size(first_key, last_key) < LARGE_VALUE_BYTES as u64
        {
            return;
        }
        if keys.len() == 2 {
            let is_large = self.probe_value(first_key);
            self.budget.miss_count = self.budget.miss_count.saturating_sub(usize::from(!is_large));
            return;
        }
        self.bisect_keys(&keys[..=keys.len() / 2]);
        self.bisect_keys(&keys[keys.len() / 2..]);
    }

    /// Records the value of `key` if it is large, and returns whether it is.
    fn probe_value(&mut self, key: &[u8]) -> bool {
        if self.budget.take_probe(key, self.are_writers_held)
            && let Some(byte_count) = self.engine.measure_value(key)
            && byte_count >= LARGE_VALUE_BYTES
        {
            (self.record_value)(byte_count);
            return true;
        }
        false
    }
}

/// The garbage that one write makes.
pub(super) struct WriteGarbage {
    boundaries: Boundaries,
    shard_bytes: Vec<u64>,
    /// Whether each shard may have a value of [`LARGE_VALUE_BYTES`].
    has_large_values: Vec<bool>,
    /// The searches among deleted and among overwritten keys.
    searches: [SearchBudget; 2],
}

impl WriteGarbage {
    pub fn new(boundaries: Boundaries, tables: &[Table]) -> Self {
        let has_large_value = |shard: &Vec<(&Table, u64)>| {
            shard.iter().any(|(table, _)| table.max_value_bytes >= LARGE_VALUE_BYTES)
        };
        Self {
            shard_bytes: vec![0; boundaries.0.len() + 1],
            has_large_values: boundaries.group_tables(tables).iter().map(has_large_value).collect(),
            boundaries,
            searches: [usize::MAX, MAX_OVERWRITE_MISS_COUNT]
                .map(|miss_count| SearchBudget { probe_count: MAX_PROBE_COUNT, miss_count }),
        }
    }

    /// Adds the operations of `batch`, which has not been written yet. Each probe may wait for the device, so the
    /// search for large values ends as soon as `are_writers_held` returns true.
    pub fn record_batch(
        &mut self,
        engine: &RocksEngine,
        batch: &WriteBatch,
        are_writers_held: &dyn Fn() -> bool,
    ) {
        for range in batch.get_deleted_ranges() {
            for (index, mut part) in self.boundaries.split_range(range) {
                // The write also deletes the boundary at the end of a part.
                part.end.extend((part.end != range.end).then_some(0));
                self.shard_bytes[index] += engine.estimate_size(&part.start, &part.end);
            }
        }
        for is_put in [false, true] {
            let operations = batch.iter_operations().filter(|(_, value)| value.is_some() == is_put);
            let keys: Vec<_> = operations.map(|(key, _)| key).collect();
            let mut keys = &keys[..];
            while let Some(index) = keys.first().map(|key| self.boundaries.find_shard(key)) {
                let count = keys.partition_point(|key| !self.boundaries.is_beyond_shard(index, key));
                let shard_keys = keys.split_off(..count).expect("the count is within the keys");
                let budget = &mut self.searches[usize::from(is_put)];
                if self.has_large_values[index] {
                    let record_value = &mut |byte_count| self.shard_bytes[index] += byte_count as u64;
                    let mut search = LargeValueSearch { engine, budget, are_writers_held, record_value };
                    search.bisect_keys(shard_keys);
                    search.probe_value(shard_keys[count - 1]);
                }
                let max_value_bytes = if budget.probe_count > 0 { LARGE_VALUE_BYTES } else { usize::MAX };
                self.shard_bytes[index] += sample_garbage(engine, shard_keys, is_put, max_value_bytes);
            }
        }
    }
}

/// Estimates the garbage that a write of `keys` makes, from the stored values of some. Those from `max_value_bytes` on are ignored.
fn sample_garbage(engine: &RocksEngine, keys: &[&[u8]], is_put: bool, max_value_bytes: usize) -> u64 {
    let sample_chunk = |keys: &[&[u8]]| {
        // A fixed position could coincide with the period of equal collections.
        let index = xxh3_64(keys[0]) as usize % keys.len();
        let old_bytes =
            engine.measure_value(keys[index]).filter(|&byte_count| byte_count < max_value_bytes)?;
        let shared_bytes =
            index.checked_sub(1).map_or(0, |previous| count_shared_bytes(keys[previous], keys[index]));
        // A deletion is garbage too.
        let key_bytes =
            (keys[index].len() - shared_bytes + ENTRY_OVERHEAD_BYTES) * (1 + usize::from(!is_put));
        Some((keys.len() * (key_bytes + old_bytes)) as u64)
    };
    keys.chunks(keys.len().div_ceil(SAMPLE_COUNT)).filter_map(sample_chunk).sum()
}

/// The garbage in the tables.
pub(super) struct GarbageLedger {
    /// What a compaction of each whole shard would drop.
    shard_bytes: Vec<u64>,
    /// The garbage that an open snapshot may still read, with the sequence number of its write.
    retained_writes: VecDeque<(u64, WriteGarbage)>,
}

impl GarbageLedger {
    /// Estimates the deletions that an earlier process has not compacted: those of keys from the mean size of a value, and
    /// those of ranges from the bytes within them. If that process has stored a higher estimate, that counts.
    pub fn estimate_from_tables(database: &DB, tables: &[Table], boundaries: &Boundaries) -> Self {
        let mut shard_bytes = vec![0; boundaries.0.len() + 1];
        let (mut deletion_counts, mut total_value_count) = (shard_bytes.clone(), 0);
        for table in tables {
            let path = database.path().join(table.name.trim_start_matches('/'));
            let Some(Deletions { deletion_count, value_count, ranges }) = read_deletions(&path) else {
                continue;
            };
            deletion_counts[boundaries.find_shard(&table.last_key)] +=
                deletion_count.saturating_sub(ranges.len()) as u64;
            total_value_count += value_count as u64;
            let weight = ranges.len().div_ceil(MAX_MEASURED_RANGES).max(1);
            for (index, range) in
                ranges.iter().step_by(weight).flat_map(|range| boundaries.split_range(range))
            {
                shard_bytes[index] += weight as u64 * estimate_size(database, &range.start, &range.end);
            }
        }
        let value_bytes = tables.iter().map(|table| table.byte_count).sum::<u64>() / total_value_count.max(1);
        shard_bytes.iter_mut().zip(deletion_counts).for_each(|(bytes, count)| *bytes += count * value_bytes);
        let mut ledger = Self { shard_bytes: vec![0; shard_bytes.len()], retained_writes: VecDeque::new() };
        if let Some((old_boundaries, old_bytes)) = read_estimates(database.path()) {
            distribute_bytes(&mut ledger.shard_bytes, &old_bytes, &old_boundaries, boundaries);
        }
        ledger
            .shard_bytes
            .iter_mut()
            .zip(shard_bytes)
            .for_each(|(bytes, deleted_bytes)| *bytes = deleted_bytes.max(*bytes));
        ledger
    }

    /// Returns the garbage of each shard once no snapshot is open.
    pub fn sum_with_retained_writes(&self, boundaries: &Boundaries) -> Vec<u64> {
        let mut shard_bytes = self.shard_bytes.clone();
        for (_, garbage) in &self.retained_writes {
            distribute_bytes(&mut shard_bytes, &garbage.shard_bytes, &garbage.boundaries, boundaries);
        }
        shard_bytes
    }

    pub fn get_shard_bytes(&self) -> &[u64] {
        &self.shard_bytes
    }

    pub fn add_write(&mut self, sequence: u64, garbage: WriteGarbage) {
        self.retained_writes.push_back((sequence, garbage));
    }

    /// Counts the garbage of the writes that the snapshot at `oldest_sequence` already sees.
    pub fn release_writes(&mut self, oldest_sequence: Option<u64>, boundaries: &Boundaries) {
        let is_released =
            |(sequence, _): &mut (u64, _)| oldest_sequence.is_none_or(|oldest| *sequence <= oldest);
        while let Some((_, garbage)) = self.retained_writes.pop_front_if(is_released) {
            distribute_bytes(&mut self.shard_bytes, &garbage.shard_bytes, &garbage.boundaries, boundaries);
        }
    }

    pub fn remove_bytes(&mut self, shard_index: usize, byte_count: u64) {
        self.shard_bytes[shard_index] = self.shard_bytes[shard_index].saturating_sub(byte_count);
    }

    pub fn restore_bytes(&mut self, shard_index: usize, byte_count: u64) {
        self.shard_bytes[shard_index] += byte_count;
    }

    pub fn move_to_shards(&mut self, old_boundaries: &Boundaries, boundaries: &Boundaries) {
        let old_bytes = std::mem::replace(&mut self.shard_bytes, vec![0; boundaries.0.len() + 1]);
        distribute_bytes(&mut self.shard_bytes, &old_bytes, old_boundaries, boundaries);
    }
}

/// Divides each of `old_bytes` evenly among the elements of `new_bytes` whose shards overlap its former one.
fn distribute_bytes(
    new_bytes: &mut [u64],
    old_bytes: &[u64],
    old_boundaries: &Boundaries,
    boundaries: &Boundaries,
) {
    let mut first_index = 0;
    for (old_index, byte_count) in old_bytes.iter().enumerate() {
        let end_key = old_boundaries.0.get(old_index);
        let last_index = boundaries.find_shard_by_end(end_key);
        let shards = &mut new_bytes[first_index..=last_index];
        let share = byte_count / shards.len() as u64;
        shards.iter_mut().for_each(|shard_bytes| *shard_bytes += share);
        first_index = last_index + usize::from(boundaries.0.get(last_index) == end_key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_boundaries(keys: &[u8]) -> Boundaries {
        Boundaries(keys.iter().map(|key| vec![*key]).collect())
    }

    #[test]
    fn garbage_follows_splits_and_joins() {
        let mut ledger = GarbageLedger { shard_bytes: vec![10, 20, 40], retained_writes: VecDeque::new() };
        ledger.move_to_shards(&create_boundaries(&[2, 4]), &create_boundaries(&[4, 6]));
        assert_eq!(ledger.get_shard_bytes(), [30, 20, 20]);
    }

    #[test]
    fn garbage_counts_once_no_snapshot_can_read_it() {
        let mut ledger = GarbageLedger { shard_bytes: vec![0], retained_writes: VecDeque::new() };
        for sequence in [5, 7] {
            ledger.add_write(
                sequence,
                WriteGarbage { shard_bytes: vec![1], ..WriteGarbage::new(Boundaries::default(), &[]) },
            );
        }
        for (oldest_sequence, expected_bytes) in [(Some(4), 0), (Some(5), 1), (None, 2)] {
            ledger.release_writes(oldest_sequence, &Boundaries::default());
            assert_eq!(ledger.get_shard_bytes(), [expected_bytes]);
        }
    }
}
