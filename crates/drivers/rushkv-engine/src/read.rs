//! Reads, and the table format and caches that serve them. The measurements are in `journal/cold-reads.md`.

use std::borrow::Cow;
use std::sync::Arc;

use rushkv_types::storage::{OBJECT_PREFIX_BYTES, Scan, SnapshotId, StorageError, StorageResult};
use rust_rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, ErrorKind, Options, Range, ReadOptions,
    SliceTransform, Snapshot,
};

use super::descriptors::DescriptorLimits;
use super::tables::{FORMAT_VERSION, is_object_scan, is_within_object};
use super::{EngineSettings, RocksEngine, convert_error, lock_mutex};

/// A load copies, verifies and decompresses whole blocks. Smaller ones enlarge the indexes and slow compaction.
pub(super) const BLOCK_BYTES: usize = 8 << 10;

impl RocksEngine {
    /// Returns false if it has met more than `max_skipped_count` deleted or overwritten entries in a row, unless that is 0.
    pub(super) fn scan_tables(
        &self,
        scan: Scan<'_>,
        max_skipped_count: u64,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> StorageResult<bool> {
        let snapshot = scan.snapshot.map(|id| self.find_snapshot(id)).transpose()?;
        if scan.start >= scan.end {
            return Ok(true);
        }
        let start = match is_object_scan(scan).then(|| self.tables.scan_object(scan, visit)) {
            Some(Ok(())) => return Ok(true),
            Some(Err(next_key)) => Cow::Owned(next_key),
            None => Cow::Borrowed(scan.start),
        };
        let mut options = ReadOptions::default();
        options.set_iterate_lower_bound(&*start);
        options.set_iterate_upper_bound(scan.end);
        options.set_max_skippable_internal_keys(max_skipped_count);
        // A scan within one object skips the tables whose filters lack it.
        match is_within_object(scan) {
            true => options.set_prefix_same_as_start(true),
            false => options.set_total_order_seek(true),
        }
        if let Some(snapshot) = &snapshot {
            options.set_snapshot(snapshot);
            options.fill_cache(false);
        }
        let mut iterator = self.database.raw_iterator_opt(options);
        if scan.is_reverse {
            iterator.seek_for_prev(scan.end)
        } else {
            iterator.seek(start)
        }
        while iterator.item().is_some_and(|(key, value)| visit(key, value)) {
            if scan.is_reverse { iterator.prev() } else { iterator.next() }
        }
        match iterator.status() {
            Err(error) if error.kind() == ErrorKind::Incomplete && max_skipped_count > 0 => Ok(false),
            result => result.map(|()| true).map_err(convert_error),
        }
    }

    /// Returns the size of the value of `key` without copying it, or `None` if it is absent or unreadable.
    pub(super) fn measure_value(&self, key: &[u8]) -> Option<usize> {
        Some(self.database.get_pinned(key).ok()??.len())
    }

    fn find_snapshot(&self, id: SnapshotId) -> StorageResult<Arc<Snapshot<'static>>> {
        let snapshot = lock_mutex(&self.snapshots).open.get(&id).cloned();
        snapshot.ok_or_else(|| StorageError::Io(format!("snapshot {id} is not open")))
    }
}

/// See [`rushkv_types::storage::Engine::estimate_size`].
pub(super) fn estimate_size(database: &DB, start: &[u8], end: &[u8]) -> u64 {
    database.get_approximate_sizes(&[Range::new(start, end)]).map_or(0, |sizes| sizes.iter().sum())
}

pub(super) fn set_read_options(options: &mut Options, settings: EngineSettings) {
    // This is the format of the compactions that RocksDB runs itself.
    let mut table = BlockBasedOptions::default();
    table.set_format_version(FORMAT_VERSION as i32);
    table.set_block_size(BLOCK_BYTES);
    table.set_bloom_filter(16.0, false);
    table.set_whole_key_filtering(false);
    // This cache has no locks, which a preempted background thread could hold.
    table.set_block_cache(&Cache::new_hyper_clock_cache(settings.block_cache_bytes, 0));
    // Partitioned indexes and filters keep a cache miss small when the data is much larger than the memory.
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_cache_index_and_filter_blocks(true);
    // A top level is small and hot, unless keys have tens of kilobytes. Then it is as large as its table.
    table.set_pin_top_level_index_and_filter(false);

    options.set_prefix_extractor(SliceTransform::create_fixed_prefix(OBJECT_PREFIX_BYTES));
    options.set_use_direct_reads(settings.uses_direct_io);
    options.set_block_based_table_factory(&table);
    options.set_max_file_opening_threads(2);
    // Each shard of the table cache rounds its capacity up.
    let cached_count = DescriptorLimits::from_file_limit().cached_count;
    options.set_max_open_files(cached_count as i32);
    options.set_table_cache_num_shard_bits((cached_count / 64).clamp(1, 64).ilog2() as i32);
}
