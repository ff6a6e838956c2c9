//! Writes one table in RocksDB's block-based format, at a fraction of the CPU time of RocksDB's writer.
//!
//! Blocks end between objects where they can, so that a load reads only one. See `journal/table-builder.md`.

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;

use rushkv_types::storage::OBJECT_PREFIX_BYTES;
use xxhash_rust::xxh3::xxh3_128;

use super::block::{BlockHandle, DELETION_TYPE, FORMAT_VERSION, RANGE_DELETION_TYPE, VALUE_TYPE};
use super::block_builder::{BlockBuilder, count_shared_bytes, push_varint};
use super::block_writer::BlockWriter;
use super::filter::{PrefixHash, encode_filter};
use crate::table_file::TableFile;

/// A block with this many bytes after its first key ends before the next object. A load copies, verifies and decompresses
/// whole blocks, but smaller ones enlarge the index and compress less.
const MIN_BLOCK_BYTES: usize = 6 << 10;
/// A block ends before any value with which it would exceed this size.
const MAX_BLOCK_BYTES: usize = 12 << 10;
/// The index and the filter are divided when a partition of either has this size.
const PARTITION_BYTES: usize = 8 << 10;
/// A value of this size in an uncompressed table goes to the file without a copy in its block.
const MIN_UNBUFFERED_BYTES: usize = 256 << 10;
const DATABASE_ID: &str = "rushkv";
/// Stands for any column family.
const UNKNOWN_COLUMN_FAMILY: u64 = i32::MAX as u64;

/// The operation that writes a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TableOrigin {
    /// The table is not compressed, and its filter has no partitions, because every load consults it and it lasts briefly.
    Checkpoint,
    Import,
    /// Unlike the others, the table is not ingested, and so stores the sequence number of each entry.
    Compaction,
}

/// What RocksDB's manifest records about a table that has point operations.
pub(crate) struct TableSummary {
    pub byte_count: u64,
    pub data_bytes: u64,
    pub entry_count: u64,
    /// Each with its suffix.
    pub first_key: Vec<u8>,
    pub last_key: Vec<u8>,
    pub min_sequence: u64,
    pub max_sequence: u64,
    pub unique_id: [u64; 2],
}

/// A finished part of the index and of the filter.
struct Partition {
    upper_bound: Vec<u8>,
    index: Vec<u8>,
    filter: Vec<u8>,
}

/// See the module documentation.
pub(crate) struct TableBuilder {
    origin: TableOrigin,
    writer: BlockWriter,
    block: BlockBuilder,
    /// The length of the first key of `block`. A long key alone does not fill a block.
    first_key_length: usize,
    /// A written block whose entry in the index needs the next key.
    unindexed_block: Option<BlockHandle>,
    /// The contents of the current partition.
    index: BlockBuilder,
    hashes: Vec<PrefixHash>,
    partitions: Vec<Partition>,
    partition_bytes: usize,
    deleted_ranges: BlockBuilder,
    /// The latest key, and the suffix that has its sequence number and its type.
    last_key: Vec<u8>,
    last_suffix: u64,
    summary: TableSummary,
    block_count: u64,
    deletion_count: u64,
    range_count: u64,
    key_bytes: u64,
    value_bytes: u64,
    max_value_bytes: usize,
}

fn append_suffix(key: &[u8], suffix: u64) -> Vec<u8> {
    [key, &suffix.to_le_bytes()].concat()
}

/// Returns a short key in `last_key..next_key`. If they belong to different objects, it usually follows all possible keys of
/// the first, so that a load needs no look at the next block.
fn build_separator(last_key: &[u8], next_key: &[u8], shared_length: usize) -> Vec<u8> {
    let separator =
        last_key.get(shared_length).map(|byte| [&last_key[..shared_length], &[byte + 1]].concat());
    separator.filter(|separator| **separator < *next_key).unwrap_or_else(|| last_key.to_vec())
}

fn hash_object(key: &[u8]) -> Option<PrefixHash> {
    (key.len() >= OBJECT_PREFIX_BYTES).then(|| PrefixHash::new(key))
}

impl TableBuilder {
    pub fn new(file: TableFile, origin: TableOrigin) -> Self {
        // RocksDB derives its cache keys from this random session number. The file number is always 1.
        let session_number = RandomState::new().hash_one(0) >> 2 | 1;
        let unique_id = [session_number, (xxh3_128(DATABASE_ID.as_bytes()) >> 64) as u64 ^ 1];
        Self {
            origin,
            writer: BlockWriter::new(file, session_number as u32),
            block: BlockBuilder::default(),
            first_key_length: 0,
            unindexed_block: None,
            index: BlockBuilder::default(),
            hashes: Vec::new(),
            partitions: Vec::new(),
            partition_bytes: 0,
            deleted_ranges: BlockBuilder::default(),
            last_key: Vec::new(),
            last_suffix: 0,
            summary: TableSummary {
                byte_count: 0,
                data_bytes: 0,
                entry_count: 0,
                first_key: Vec::new(),
                last_key: Vec::new(),
                min_sequence: u64::MAX,
                max_sequence: 0,
                unique_id,
            },
            block_count: 0,
            deletion_count: 0,
            range_count: 0,
            key_bytes: 0,
            value_bytes: 0,
            max_value_bytes: 0,
        }
    }

    /// Returns the size of the blocks that have been written.
    #[inline]
    pub fn get_data_bytes(&self) -> u64 {
        self.writer.get_byte_count()
    }

    /// Returns the size of the index and the filter, which stay in memory until the table ends.
    #[inline]
    pub fn get_metadata_bytes(&self) -> usize {
        self.partition_bytes + self.index.get_byte_count()
    }

    /// Returns the key of the latest point operation.
    #[inline]
    pub fn get_last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// Appends a value, or a deletion. The keys must ascend, and the sequence numbers of one key must descend.
    #[inline]
    pub fn push_entry(&mut self, key: &[u8], sequence: u64, value: Option<&[u8]>) -> io::Result<()> {
        let suffix = sequence << 8 | u64::from(if value.is_some() { VALUE_TYPE } else { DELETION_TYPE });
        let (shared_length, bytes) = (count_shared_bytes(&self.last_key, key), value.unwrap_or_default());
        let (is_new_object, order) = (
            shared_length < OBJECT_PREFIX_BYTES,
            self.last_key.get(shared_length).cmp(&key.get(shared_length)),
        );
        if self.summary.entry_count == 0 {
            self.summary.first_key = append_suffix(key, suffix);
        } else if order.then((self.last_suffix >> 8).cmp(&sequence).reverse()).is_ge() {
            return Err(io::Error::other(format!("the key {key:?} at {sequence} is out of order")));
        } else if order.is_lt() {
            // The versions of a key share a block, so the index needs no suffixes.
            let block_bytes = self.block.get_byte_count().saturating_sub(self.first_key_length);
            if (is_new_object && block_bytes >= MIN_BLOCK_BYTES)
                || block_bytes + bytes.len() > MAX_BLOCK_BYTES
            {
                self.write_data_block(&[])?;
            }
            if let Some(handle) = self.unindexed_block.take() {
                self.index_block(handle, key, shared_length);
            }
        }
        if is_new_object {
            self.hashes.extend(hash_object(key));
        }
        if self.block.get_byte_count() == 0 {
            self.first_key_length = key.len();
        }
        self.block.push_key(key, shared_length, suffix, bytes.len());
        if bytes.len() >= MIN_UNBUFFERED_BYTES && self.origin == TableOrigin::Checkpoint {
            self.write_data_block(bytes)?;
        } else {
            self.block.push_value(bytes);
        }
        self.last_key.truncate(shared_length);
        self.last_key.extend_from_slice(&key[shared_length..]);
        self.last_suffix = suffix;
        self.summary.entry_count += 1;
        self.summary.min_sequence = self.summary.min_sequence.min(sequence);
        self.summary.max_sequence = self.summary.max_sequence.max(sequence);
        self.deletion_count += u64::from(value.is_none());
        self.key_bytes += (key.len() + size_of_val(&suffix)) as u64;
        self.value_bytes += bytes.len() as u64;
        self.max_value_bytes = self.max_value_bytes.max(bytes.len());
        Ok(())
    }

    /// Adds a range deletion, which covers no entry of this table.
    pub fn delete_range(&mut self, range: &Range<Vec<u8>>) {
        assert_ne!(
            self.origin,
            TableOrigin::Compaction,
            "a range deletion has the sequence number of its ingestion"
        );
        self.deleted_ranges
            .push_whole_entry(&append_suffix(&range.start, RANGE_DELETION_TYPE.into()), &range.end);
        self.range_count += 1;
    }

    /// Writes the current block, unless it is empty. `last_value` completes its last entry.
    fn write_data_block(&mut self, last_value: &[u8]) -> io::Result<()> {
        if self.block.get_byte_count() == 0 {
            return Ok(());
        }
        let (block, entry_bytes) = self.block.finish_block();
        self.unindexed_block = Some(match self.origin {
            TableOrigin::Checkpoint if last_value.is_empty() => self.writer.write_block(block)?,
            TableOrigin::Checkpoint => {
                self.writer.write_block_parts(&[&block[..entry_bytes], last_value, &block[entry_bytes..]])?
            }
            _ => self.writer.write_compressed_block(block)?,
        });
        self.block.clear();
        self.block_count += 1;
        Ok(())
    }

    /// Adds the block before `next_key` to the index.
    fn index_block(&mut self, handle: BlockHandle, next_key: &[u8], shared_length: usize) {
        let separator = build_separator(&self.last_key, next_key, shared_length);
        self.index.push_index_entry(&separator, handle);
        let byte_count =
            self.index.get_byte_count().saturating_sub(separator.len()).max(2 * self.hashes.len());
        if self.origin != TableOrigin::Checkpoint && byte_count >= PARTITION_BYTES {
            // A scan in either direction consults only the partition of its start.
            self.hashes.extend(hash_object(next_key));
            self.finish_partition(separator);
            self.hashes.extend(hash_object(&self.last_key));
        }
    }

    fn finish_partition(&mut self, upper_bound: Vec<u8>) {
        let (index, filter) = (self.index.finish_block().0.to_vec(), encode_filter(&self.hashes));
        self.index.clear();
        self.hashes.clear();
        self.partition_bytes += index.len() + filter.len() + upper_bound.len();
        self.partitions.push(Partition { upper_bound, index, filter });
    }

    /// Writes the index or the filter. Returns the handle of its top level, which is its only partition if it has no more.
    fn write_directory(&mut self, get_block: fn(&Partition) -> &[u8]) -> io::Result<BlockHandle> {
        if let [partition] = &self.partitions[..] {
            return self.writer.write_block(get_block(partition));
        }
        let mut top_level = BlockBuilder::default();
        for partition in &self.partitions {
            top_level
                .push_index_entry(&partition.upper_bound, self.writer.write_block(get_block(partition))?);
        }
        self.writer.write_block(top_level.finish_block().0)
    }

    /// Writes the rest of the table, and returns its file, which still needs a sync.
    pub fn finish_table(mut self) -> io::Result<(File, TableSummary)> {
        self.write_data_block(&[])?;
        if let Some(handle) = self.unindexed_block {
            self.index.push_index_entry(&self.last_key, handle);
        }
        self.finish_partition(self.last_key.clone());
        self.summary.data_bytes = self.get_data_bytes();
        let filter_name = match self.partitions.len() {
            1 => "fullfilter.rocksdb.BuiltinBloomFilter",
            _ => "partitionedfilter.rocksdb.BuiltinBloomFilter",
        };
        let mut handles = BTreeMap::from([(filter_name, self.write_directory(|each| &each.filter)?)]);
        let index_offset = self.writer.get_byte_count();
        handles.insert("rocksdb.index", self.write_directory(|each| &each.index)?);
        let mut properties = self.encode_properties(index_offset);
        if self.range_count > 0 {
            handles
                .insert("rocksdb.range_del", self.writer.write_block(self.deleted_ranges.finish_block().0)?);
        }
        handles.insert("rocksdb.properties", self.writer.write_block(properties.finish_block().0)?);
        let mut names = BlockBuilder::default();
        for (name, handle) in handles {
            let mut value = Vec::new();
            handle.encode_into(&mut value);
            names.push_whole_entry(name.as_bytes(), &value);
        }
        let (file, byte_count) = self.writer.finish_file(names.finish_block().0)?;
        let last_key = append_suffix(&self.last_key, self.last_suffix);
        Ok((file, TableSummary { byte_count, last_key, ..self.summary }))
    }

    /// Returns the block of properties. The index has just been written, from `index_offset` on.
    fn encode_properties(&self, index_offset: u64) -> BlockBuilder {
        let TableSummary { data_bytes, entry_count, min_sequence, max_sequence, unique_id, .. } =
            self.summary;
        let numbers = [
            ("column.family.id", UNKNOWN_COLUMN_FAMILY),
            ("data.size", data_bytes),
            ("deleted.keys", self.deletion_count + self.range_count),
            ("filter.size", index_offset - data_bytes),
            ("format.version", FORMAT_VERSION.into()),
            ("index.key.is.user.key", 1),
            ("index.size", self.writer.get_byte_count() - index_offset),
            ("index.value.is.delta.encoded", 1),
            ("key.largest.seqno", max_sequence),
            ("key.smallest.seqno", min_sequence.min(max_sequence)),
            ("num.data.blocks", self.block_count),
            ("num.entries", entry_count + self.range_count),
            ("num.range-deletions", self.range_count),
            ("original.file.number", 1),
            ("raw.key.size", self.key_bytes),
            ("raw.value.size", self.value_bytes),
            ("rushkv.max.value.size", self.max_value_bytes as u64),
            ("tail.start.offset", data_bytes),
        ];
        let encode_number = |(name, number)| {
            let mut bytes = Vec::new();
            push_varint(&mut bytes, number);
            (name, bytes)
        };
        let get_digit = |position| char::from_digit((unique_id[0] / 36_u64.pow(position) % 36) as u32, 36);
        let session_id: String = (0..12).rev().filter_map(get_digit).collect();
        let mut properties = BTreeMap::from(numbers.map(encode_number));
        properties.extend([
            ("block.based.table.index.type", vec![if self.partitions.len() == 1 { 0 } else { 2 }, 0, 0, 0]),
            ("block.based.table.prefix.filtering", "1".into()),
            ("block.based.table.whole.key.filtering", "0".into()),
            ("comparator", "leveldb.BytewiseComparator".into()),
            (
                "compression",
                if self.origin == TableOrigin::Checkpoint { ";;" } else { "BuiltinV2;04;" }.into(),
            ),
            ("creating.db.identity", DATABASE_ID.into()),
            ("creating.session.identity", format!("{:0>20}", session_id.to_uppercase()).into()),
            ("filter.policy", "bloomfilter".into()),
            ("prefix.extractor.name", format!("rocksdb.FixedPrefix.{OBJECT_PREFIX_BYTES}").into()),
        ]);
        if self.origin != TableOrigin::Compaction {
            properties.insert("external_sst_file.global_seqno", vec![0; 8]);
            properties.insert("external_sst_file.version", vec![2, 0, 0, 0]);
        }
        let mut block = BlockBuilder::default();
        for (name, value) in properties {
            block.push_whole_entry(format!("rocksdb.{name}").as_bytes(), &value);
        }
        block
    }
}
