//! Reads the blocks of a table that have a correct checksum, for a salvage.

use std::ops::Range;
use std::path::Path;

use rushkv_types::storage::StorageResult;

use super::block::{BlockCursor, BlockHandle, KEY_SUFFIX_BYTES, ReadMode, VALUE_TYPE, decode_index};
use super::table::{BlockIndex, TableDescription, visit_block};

/// A table whose footer, properties, range deletions and top-level index are intact.
pub(crate) struct IntactBlocks {
    description: TableDescription,
    /// An upper bound of the keys of each data block, and its handle. A corrupt partition of the index has no handle.
    blocks: Vec<(Vec<u8>, Option<BlockHandle>)>,
    /// Each with its sequence number.
    deleted_ranges: Vec<(Range<Vec<u8>>, u64)>,
}

fn get_sequence_number(entry: &BlockCursor) -> u64 {
    entry.key.last_chunk().map_or(0, |suffix| u64::from_le_bytes(*suffix) >> 8)
}

fn list_entries(index: &BlockIndex) -> Vec<(Vec<u8>, Option<BlockHandle>)> {
    let entries = index.iter_values().enumerate();
    entries.map(|(position, handle)| (index.build_key(position), Some(*handle))).collect()
}

impl IntactBlocks {
    /// Returns `None` if the blocks of the table at `path` cannot be located.
    pub fn open(path: &Path) -> Option<Self> {
        let description = TableDescription::read_from(path, false)?;
        let read_index = |handle| {
            let block = description.file.read_block(handle, &mut ReadMode::Blocking)?;
            Some(list_entries(&decode_index(&block, description.get_suffix_bytes())?))
        };
        let mut blocks = read_index(description.find_handle("rocksdb.index")?)?;
        if description.has_index_type(2) {
            let read_partition = |(key, handle): (_, Option<_>)| {
                handle.and_then(read_index).unwrap_or_else(|| vec![(key, None)])
            };
            blocks = blocks.into_iter().flat_map(read_partition).collect();
        }
        let mut deleted_ranges = Vec::new();
        if let Some(handle) = description.find_handle("rocksdb.range_del") {
            visit_block(&description.file, handle, |entry| {
                let range = entry.get_user_key().to_vec()..entry.get_value().to_vec();
                deleted_ranges.push((range, get_sequence_number(entry)));
            })?;
        }
        Some(Self { description, blocks, deleted_ranges })
    }

    /// Iterates over the range deletions, which may extend beyond the table.
    pub fn iter_deleted_ranges(&self) -> impl Iterator<Item = &Range<Vec<u8>>> {
        self.deleted_ranges.iter().map(|(range, _)| range)
    }

    /// Returns whether the filter, which holds no data, has correct checksums.
    pub fn is_filter_intact(&self) -> bool {
        let read_block = |handle| self.description.file.read_block(handle, &mut ReadMode::Blocking);
        match self.description.find_filter_handles() {
            [Some(handle), _] => read_block(handle)
                .and_then(|block| decode_index::<BlockHandle>(&block, self.description.get_suffix_bytes()))
                .is_some_and(|index| index.iter_values().all(|&handle| read_block(handle).is_some())),
            [None, handle] => handle.is_none_or(|handle| read_block(handle).is_some()),
        }
    }

    /// Calls `visit` with the latest value or deletion of each key in `range` that an intact block has. Returns the key
    /// ranges of the corrupt blocks, of which the first may start at the empty key.
    pub fn visit_entries(
        &self,
        range: &Range<Vec<u8>>,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> StorageResult<()>,
    ) -> StorageResult<Vec<Range<Vec<u8>>>> {
        let (mut corrupt_ranges, mut last_key, mut result) = (Vec::new(), Vec::new(), Ok(()));
        let first_index = self.blocks.partition_point(|(bound, _)| *bound < range.start);
        let mut lower_bound = first_index.checked_sub(1).map_or(&[][..], |index| &self.blocks[index].0);
        for (upper_bound, handle) in &self.blocks[first_index..] {
            if *lower_bound >= *range.end {
                break;
            }
            let visit_entry = |entry: &BlockCursor| {
                let key = entry.get_user_key();
                if result.is_ok() && *key > *last_key && *range.start <= *key && *key < *range.end {
                    key.clone_into(&mut last_key);
                    result = visit(key, self.has_value(entry).then(|| entry.get_value()));
                }
            };
            if handle.and_then(|handle| visit_block(&self.description.file, handle, visit_entry)).is_none() {
                corrupt_ranges.push(lower_bound.to_vec()..[upper_bound, &[0][..]].concat());
            }
            lower_bound = upper_bound;
        }
        result.map(|()| corrupt_ranges)
    }

    fn has_value(&self, entry: &BlockCursor) -> bool {
        let (key, sequence_number) = (entry.get_user_key(), get_sequence_number(entry));
        let is_deleting = |(range, number): &(Range<Vec<u8>>, u64)| {
            *number > sequence_number && *range.start <= *key && *key < *range.end
        };
        entry.key.iter().nth_back(KEY_SUFFIX_BYTES - 1) == Some(&VALUE_TYPE)
            && !self.deleted_ranges.iter().any(is_deleting)
    }
}
