//! One table: its file, and the parts of its index and its filter that have been read.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use rushkv_types::prefetch_value;
use rushkv_types::storage::{OBJECT_PREFIX_BYTES, Scan};

use super::block::{
    BlockCursor, BlockFile, BlockHandle, KEY_SUFFIX_BYTES, ReadMode, SequentialReader, decode_index,
    take_varint,
};
use super::filter::{Filter, PrefixHash};
use super::key_index::KeyIndex;
use crate::descriptors::{DescriptorPermit, DescriptorPool};
use crate::lock_mutex;

/// An open table keeps its index, or the top level of that, in memory. With keys of kilobytes that share little, either is
/// about as large as the data, so a table with more than this per data block is left to RocksDB, whose cache is bounded.
const MAX_INDEX_ENTRY_BYTES: usize = 1024;
/// Only one thread at a time opens a table whose stored index exceeds this size.
const LARGE_INDEX_BYTES: usize = 1 << 20;

/// The memory for the partitions of all indexes and filters. Keys are hashed, so each partition of a level is as likely
/// to be needed as any other, and evicting one gains nothing. One that does not fit is read again by each load.
pub(super) struct MetadataBudget {
    max_bytes: usize,
    used_bytes: AtomicUsize,
    /// One for each open table.
    descriptors: DescriptorPool,
    /// See [`LARGE_INDEX_BYTES`].
    large_index_lock: Mutex<()>,
}

impl MetadataBudget {
    pub fn new(max_bytes: usize, descriptors: DescriptorPool) -> Self {
        Self { max_bytes, used_bytes: AtomicUsize::new(0), descriptors, large_index_lock: Mutex::default() }
    }

    /// Returns whether there is room for tables that may belong to backups. Those of the primaries need a third as much.
    pub fn is_mostly_unused(&self) -> bool {
        self.used_bytes.load(Ordering::Relaxed) < self.max_bytes / 3
    }

    /// The oldest run is the largest, and so has the coldest partitions. It leaves a quarter to the others.
    fn has_room(&self, is_oldest_run: bool) -> bool {
        self.used_bytes.load(Ordering::Relaxed)
            < if is_oldest_run { self.max_bytes / 4 * 3 } else { self.max_bytes }
    }
}

/// The part of a [`MetadataBudget`] that one table uses until it is dropped.
struct BudgetShare {
    budget: Arc<MetadataBudget>,
    byte_count: AtomicUsize,
}

impl BudgetShare {
    fn add_bytes(&self, byte_count: usize) {
        self.byte_count.fetch_add(byte_count, Ordering::Relaxed);
        self.budget.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }
}

impl Drop for BudgetShare {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(*self.byte_count.get_mut(), Ordering::Relaxed);
    }
}

/// The handles of data blocks, by an upper bound of their keys.
pub(super) type BlockIndex = KeyIndex<BlockHandle>;

/// The contents of an index or of a filter.
trait Metadata: Clone {
    fn decode_block(block: &[u8], suffix_bytes: usize) -> Option<Self>;
    fn get_byte_count(&self) -> usize;
}

impl Metadata for BlockIndex {
    fn decode_block(block: &[u8], suffix_bytes: usize) -> Option<Self> {
        decode_index(block, suffix_bytes)
    }

    fn get_byte_count(&self) -> usize {
        self.get_byte_count()
    }
}

impl Metadata for Filter {
    fn decode_block(block: &[u8], _: usize) -> Option<Self> {
        Some(Self::decode_block(block))
    }

    fn get_byte_count(&self) -> usize {
        self.get_byte_count()
    }
}

struct Partition<T>(BlockHandle, OnceLock<T>);

impl<T> From<BlockHandle> for Partition<T> {
    fn from(handle: BlockHandle) -> Self {
        Self(handle, OnceLock::new())
    }
}

/// An index or a filter.
enum Directory<T> {
    Whole(T),
    /// The partitions by an upper bound of their keys.
    Partitioned(KeyIndex<Partition<T>>),
}

impl<T: Metadata> Directory<T> {
    fn decode_block(block: &[u8], suffix_bytes: usize, is_partitioned: bool) -> Option<Self> {
        match is_partitioned {
            true => decode_index(block, suffix_bytes).map(Self::Partitioned),
            false => T::decode_block(block, suffix_bytes).map(Self::Whole),
        }
    }

    fn get_byte_count(&self) -> usize {
        match self {
            Self::Whole(contents) => contents.get_byte_count(),
            Self::Partitioned(partitions) => partitions.get_byte_count(),
        }
    }

    /// Returns the index of the first partition that may have a key from `key` on.
    fn search_partition(&self, key: &[u8]) -> usize {
        match self {
            Self::Whole(_) => 0,
            Self::Partitioned(partitions) => partitions.search_key(key),
        }
    }
}

/// Returns the first 16 bytes of `key`, padded with zeros. They have the order of the keys, and an object has only one value.
pub(super) fn get_object_head(key: &[u8]) -> u128 {
    let pad_with_zeros = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(pad_with_zeros))
}

/// A table of the database. The first blocking scan opens it, unless the start has, or it overlaps an open table.
pub(super) struct Table {
    pub path: PathBuf,
    pub smallest_key: Vec<u8>,
    pub largest_key: Vec<u8>,
    /// [`get_object_head`] of both keys.
    heads: [u128; 2],
    budget: Arc<MetadataBudget>,
    uses_direct_io: bool,
    /// It holds `None` if the table is left to RocksDB.
    contents: OnceLock<Option<OpenTable>>,
    /// Keeps concurrent scans from repeating the reads of an open.
    open_lock: Mutex<()>,
}

impl Table {
    /// `keys` are the smallest and the largest key.
    pub fn new(path: PathBuf, keys: [Vec<u8>; 2], budget: Arc<MetadataBudget>, uses_direct_io: bool) -> Self {
        let heads = keys.each_ref().map(|key| get_object_head(key));
        let [smallest_key, largest_key] = keys;
        Self {
            path,
            smallest_key,
            largest_key,
            heads,
            budget,
            uses_direct_io,
            contents: OnceLock::new(),
            open_lock: Mutex::default(),
        }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.smallest_key <= other.largest_key && other.smallest_key <= self.largest_key
    }

    /// Returns true only if all keys with `head` lie between the bounds of this table.
    #[inline]
    pub fn surrounds_head(&self, head: u128) -> bool {
        self.heads[0] < head && head < self.heads[1]
    }

    #[inline]
    pub fn get_open_table(&self) -> Option<&OpenTable> {
        self.contents.get()?.as_ref()
    }

    #[inline]
    pub fn open_table(&self, mode: &ReadMode) -> Option<&OpenTable> {
        if self.contents.get().is_none() && matches!(mode, ReadMode::Blocking) {
            self.read_contents()?;
        }
        self.get_open_table()
    }

    /// Sets `contents`, unless a read fails or no descriptor is free.
    #[cold]
    fn read_contents(&self) -> Option<()> {
        let _open_guard = lock_mutex(&self.open_lock);
        if self.contents.get().is_some() {
            return Some(());
        }
        let permit = self.budget.descriptors.acquire_permit()?;
        let description = TableDescription::read_from(&self.path, self.uses_direct_io)?;
        let is_large = description.find_number("rocksdb.index.size")? > LARGE_INDEX_BYTES;
        let _index_guard = is_large.then(|| lock_mutex(&self.budget.large_index_lock));
        let block_count = description.find_number("rocksdb.num.data.blocks")?;
        let max_bytes = block_count.saturating_mul(MAX_INDEX_ENTRY_BYTES).max(LARGE_INDEX_BYTES / 4);
        let table = Some(OpenTable::open(description, permit, &self.budget)?);
        let table = table.filter(|table| table.index.get_byte_count() <= max_bytes);
        if let Some(table) = table.as_ref().filter(|_| !is_large) {
            let mut reader = SequentialReader::default();
            table.read_all_partitions(&table.filter, &mut reader);
            table.read_all_partitions(&table.index, &mut reader);
        }
        self.contents.set(table).ok();
        Some(())
    }
}

pub(super) struct OpenTable {
    pub file: BlockFile,
    /// Sorted and disjoint.
    deleted_ranges: Vec<Range<Vec<u8>>>,
    filter: Directory<Filter>,
    index: Directory<BlockIndex>,
    /// The length of the suffixes of the keys in the index. They have one if a key spans two blocks.
    suffix_bytes: usize,
    share: BudgetShare,
    _permit: DescriptorPermit,
}

/// Calls `visit` at each entry of a block.
pub(super) fn visit_block(
    file: &BlockFile,
    handle: BlockHandle,
    mut visit: impl FnMut(&BlockCursor),
) -> Option<()> {
    let mut cursor = BlockCursor::new(file.read_block(handle, &mut ReadMode::Blocking)?)?;
    while cursor.advance_entry()? {
        visit(&cursor);
    }
    Some(())
}

fn read_names(file: &BlockFile, handle: BlockHandle) -> Option<HashMap<String, Vec<u8>>> {
    let mut values = HashMap::new();
    visit_block(file, handle, |entry| {
        values.insert(String::from_utf8_lossy(&entry.key).into_owned(), entry.get_value().to_vec());
    })?;
    Some(values)
}

fn read_deleted_ranges(file: &BlockFile, handle: BlockHandle) -> Option<Vec<Range<Vec<u8>>>> {
    let mut ranges = Vec::new();
    visit_block(file, handle, |entry| {
        ranges.push(entry.get_user_key().to_vec()..entry.get_value().to_vec())
    })?;
    Some(merge_ranges(ranges))
}

/// Returns the union of `ranges` as sorted and disjoint ranges.
pub(crate) fn merge_ranges(mut ranges: Vec<Range<Vec<u8>>>) -> Vec<Range<Vec<u8>>> {
    ranges.sort_by(|a, b| a.start.cmp(&b.start));
    ranges.dedup_by(|later, kept| {
        let is_overlapping = later.start <= kept.end;
        if is_overlapping && later.end > kept.end {
            kept.end = std::mem::take(&mut later.end);
        }
        is_overlapping
    });
    ranges
}

/// A file, with the handles of its metadata blocks and its properties by name.
pub(super) struct TableDescription {
    pub file: BlockFile,
    blocks: HashMap<String, Vec<u8>>,
    properties: HashMap<String, Vec<u8>>,
}

impl TableDescription {
    pub fn read_from(path: &Path, uses_direct_io: bool) -> Option<Self> {
        let (file, handle) = BlockFile::open(path, uses_direct_io)?;
        let mut description = Self { blocks: read_names(&file, handle)?, file, properties: HashMap::new() };
        description.properties =
            read_names(&description.file, description.find_handle("rocksdb.properties")?)?;
        Some(description)
    }

    pub fn find_handle(&self, name: &str) -> Option<BlockHandle> {
        BlockHandle::take_handle(&mut self.blocks.get(name)?.as_slice())
    }

    /// Returns the handles of a partitioned and of a whole filter.
    pub fn find_filter_handles(&self) -> [Option<BlockHandle>; 2] {
        ["partitionedfilter", "fullfilter"]
            .map(|kind| self.find_handle(&format!("{kind}.rocksdb.BuiltinBloomFilter")))
    }

    fn has_property(&self, name: &str, expected: &[u8]) -> bool {
        self.properties.get(name).is_some_and(|value| value == expected)
    }

    pub fn has_index_type(&self, number: u32) -> bool {
        self.has_property("rocksdb.block.based.table.index.type", &number.to_le_bytes())
    }

    /// Returns whether this module can read the index, the filter and the blocks.
    pub fn is_supported(&self) -> bool {
        (self.has_index_type(0) || self.has_index_type(2))
            && self.has_property("rocksdb.index.value.is.delta.encoded", &[1])
            && self.has_property(
                "rocksdb.prefix.extractor.name",
                format!("rocksdb.FixedPrefix.{OBJECT_PREFIX_BYTES}").as_bytes(),
            )
            && !self.blocks.contains_key("rocksdb.compression_dict")
    }

    /// Returns whether the manifest has the sequence number of all entries, which store 0.
    pub fn is_ingested(&self) -> bool {
        self.properties.contains_key("rocksdb.external_sst_file.version")
    }

    /// See [`OpenTable::suffix_bytes`].
    pub fn get_suffix_bytes(&self) -> usize {
        if self.has_property("rocksdb.index.key.is.user.key", &[1]) { 0 } else { KEY_SUFFIX_BYTES }
    }

    fn find_number(&self, property: &str) -> Option<usize> {
        take_varint(&mut self.properties.get(property)?.as_slice())
    }

    fn read_deleted_ranges(&self) -> Option<Vec<Range<Vec<u8>>>> {
        self.find_handle("rocksdb.range_del")
            .map_or(Some(Vec::new()), |handle| read_deleted_ranges(&self.file, handle))
    }
}

/// What one table deletes.
pub(crate) struct Deletions {
    /// The entries that delete a key or a range.
    pub deletion_count: usize,
    pub value_count: usize,
    pub ranges: Vec<Range<Vec<u8>>>,
}

/// Reads the deletions of the table at `path`. After a restart, RocksDB has counted those of only a few tables.
pub(crate) fn read_deletions(path: &Path) -> Option<Deletions> {
    let description = TableDescription::read_from(path, false)?;
    let deletion_count = description.find_number("rocksdb.deleted.keys")?;
    let value_count = description.find_number("rocksdb.num.entries")?.checked_sub(deletion_count)?;
    Some(Deletions { deletion_count, value_count, ranges: description.read_deleted_ranges()? })
}

/// Returns the size of the largest value of the table at `path`. RocksDB's own builder does not record it.
pub(crate) fn read_max_value_bytes(path: &Path) -> Option<usize> {
    TableDescription::read_from(path, false)?.find_number("rocksdb.rushkv.max.value.size")
}

impl OpenTable {
    fn open(
        description: TableDescription,
        _permit: DescriptorPermit,
        budget: &Arc<MetadataBudget>,
    ) -> Option<Self> {
        let file = &description.file;
        let find_handle = |name: &str| description.find_handle(name);
        let read_block = |handle| file.read_block(handle, &mut ReadMode::Blocking);
        if !description.is_supported() {
            return None;
        }
        let suffix_bytes = description.get_suffix_bytes();
        let index = Directory::decode_block(
            &read_block(find_handle("rocksdb.index")?)?,
            suffix_bytes,
            description.has_index_type(2),
        )?;
        let filter = match description.find_filter_handles() {
            [Some(handle), _] => Directory::decode_block(&read_block(handle)?, suffix_bytes, true)?,
            [None, Some(handle)] => Directory::decode_block(&read_block(handle)?, suffix_bytes, false)?,
            [None, None] => Directory::Whole(Filter::default()),
        };
        let deleted_ranges = description.read_deleted_ranges()?;
        let share = BudgetShare { budget: budget.clone(), byte_count: AtomicUsize::new(0) };
        share.add_bytes(index.get_byte_count() + filter.get_byte_count());
        Some(Self { file: description.file, deleted_ranges, filter, index, suffix_bytes, share, _permit })
    }

    /// Returns whether a range deletion of this table covers a key of `scan`.
    pub fn has_deleted_range(&self, scan: Scan<'_>) -> bool {
        let index = self.deleted_ranges.partition_point(|range| range.end.as_slice() <= scan.start);
        self.deleted_ranges.get(index).is_some_and(|range| range.start.as_slice() < scan.end)
    }

    /// Prefetches what [`Self::search_filter_partition`] reads.
    #[inline]
    pub fn prefetch_filter_partitions(&self) {
        if let Directory::Partitioned(partitions) = &self.filter {
            partitions.prefetch_heads();
        }
    }

    /// Returns the partition of the filter for a scan from `start`, and prefetches what [`Self::prefetch_filter_line`] reads.
    #[inline]
    pub fn search_filter_partition(&self, start: &[u8]) -> usize {
        let index = self.filter.search_partition(start);
        if let Directory::Partitioned(partitions) = &self.filter {
            partitions.get_value(index).into_iter().for_each(prefetch_value);
        }
        index
    }

    /// Prefetches what [`Self::may_contain`] reads, as far as it is in memory.
    #[inline]
    pub fn prefetch_filter_line(&self, partition_index: usize, hash: PrefixHash) {
        let filter = match &self.filter {
            Directory::Whole(filter) => Some(filter),
            Directory::Partitioned(partitions) => {
                partitions.get_value(partition_index).and_then(|each| each.1.get())
            }
        };
        filter.inspect(|filter| filter.prefetch_line(hash));
    }

    /// Returns false if the object with `hash` has no key from the start of a scan on. The partition of that start decides
    /// this, because it also has the first prefix of the next one.
    pub fn may_contain(
        &self,
        partition_index: usize,
        hash: PrefixHash,
        access: &mut Access<'_, '_>,
    ) -> Option<bool> {
        let filter = self.read_partition(&self.filter, partition_index, access)?;
        Some(filter.is_none_or(|filter| filter.may_contain(hash)))
    }

    pub fn search_index_partition(&self, key: &[u8]) -> usize {
        if let Directory::Partitioned(partitions) = &self.index {
            partitions.prefetch_heads();
        }
        self.index.search_partition(key)
    }

    /// Returns `Some(None)` beyond the last partition.
    pub fn read_index_partition(
        &self,
        index: usize,
        access: &mut Access<'_, '_>,
    ) -> Option<Option<Cow<'_, BlockIndex>>> {
        self.read_partition(&self.index, index, access)
    }

    /// Reads the partitions of `directory` as far as the budget has room. Loads would soon need all of them, and would wait for
    /// one read of the device per run. They read those that this leaves out.
    fn read_all_partitions<T: Metadata>(
        &self,
        directory: &Directory<T>,
        reader: &mut SequentialReader,
    ) -> Option<()> {
        let Directory::Partitioned(partitions) = directory else { return Some(()) };
        for Partition(handle, cached) in
            partitions.iter_values().take_while(|_| self.share.budget.has_room(true))
        {
            let contents = T::decode_block(&reader.read_block(&self.file, *handle)?, self.suffix_bytes)?;
            self.share.add_bytes(contents.get_byte_count());
            cached.set(contents).ok();
        }
        Some(())
    }

    fn read_partition<'a, T: Metadata>(
        &self,
        directory: &'a Directory<T>,
        index: usize,
        access: &mut Access<'_, '_>,
    ) -> Option<Option<Cow<'a, T>>> {
        let partition = match directory {
            Directory::Whole(contents) => return Some((index == 0).then_some(Cow::Borrowed(contents))),
            Directory::Partitioned(partitions) => partitions.get_value(index),
        };
        let Some(Partition(handle, cached)) = partition else { return Some(None) };
        if let Some(contents) = cached.get() {
            return Some(Some(Cow::Borrowed(contents)));
        }
        let contents = T::decode_block(&self.file.read_block(*handle, access.mode)?, self.suffix_bytes)?;
        if !self.share.budget.has_room(access.is_oldest_run) {
            return Some(Some(Cow::Owned(contents)));
        }
        Some(Some(Cow::Borrowed(cached.get_or_init(|| {
            self.share.add_bytes(contents.get_byte_count());
            contents
        }))))
    }
}

/// How a scan reads one table.
pub(super) struct Access<'a, 'b> {
    pub mode: &'a mut ReadMode<'b>,
    pub is_oldest_run: bool,
}
