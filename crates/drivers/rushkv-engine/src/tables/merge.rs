//! Merges the input tables of a compaction. Every function returns `None` to decline, which leaves the compaction to RocksDB.

use std::path::PathBuf;

use bytes::Bytes;

use super::block::{
    BlockCursor, BlockFile, BlockHandle, DELETION_TYPE, KEY_SUFFIX_BYTES, ReadMode, SequentialReader,
    VALUE_TYPE, visit_index_entries,
};
use super::table::TableDescription;

/// A run that waits for others frees a block of this size, and reads it again. So a merge holds one large value at a time.
const MIN_RELEASED_BLOCK_BYTES: usize = if cfg!(test) { 32 << 10 } else { 2 << 20 };

/// A key, its sequence number, and its value unless it is a deletion.
type Entry<'a> = (&'a [u8], u64, Option<&'a [u8]>);

/// One input of a compaction.
pub(crate) struct InputTable {
    pub path: PathBuf,
    /// The largest sequence number according to the manifest. All entries of an ingested table have it.
    pub max_sequence: u64,
}

/// The versions of a key that a compaction must keep.
pub(crate) struct Retention {
    /// The sequence numbers of the open snapshots, in ascending order.
    pub snapshots: Vec<u64>,
    /// No older table overlaps the inputs.
    pub is_bottommost: bool,
}

/// The data blocks of one table that have not been read.
struct TableBlocks {
    file: BlockFile,
    reader: SequentialReader,
    handles: std::vec::IntoIter<BlockHandle>,
    /// The sequence number of all entries, if the table was ingested.
    global_sequence: Option<u64>,
}

fn read_description(table: &InputTable, uses_direct_io: bool) -> Option<TableDescription> {
    let description = TableDescription::read_from(&table.path, uses_direct_io)?;
    (description.is_supported() && description.find_handle("rocksdb.range_del").is_none())
        .then_some(description)
}

/// Returns the handles in the `blocks` of an index.
fn read_handles(file: &BlockFile, blocks: &[BlockHandle]) -> Option<Vec<BlockHandle>> {
    let (mut reader, mut handles) = (SequentialReader::default(), Vec::new());
    for &block in blocks {
        visit_index_entries(&reader.read_block(file, block)?, |_, handle| {
            handles.push(handle);
            Some(())
        })?;
    }
    Some(handles)
}

impl TableBlocks {
    fn open(table: &InputTable, uses_direct_io: bool) -> Option<Self> {
        let description = read_description(table, uses_direct_io)?;
        let global_sequence = description.is_ingested().then_some(table.max_sequence);
        let mut handles = read_handles(&description.file, &[description.find_handle("rocksdb.index")?])?;
        if description.has_index_type(2) {
            handles = read_handles(&description.file, &handles)?;
        }
        let (file, reader) = (description.file, SequentialReader::default());
        Some(Self { file, reader, handles: handles.into_iter(), global_sequence })
    }
}

/// Iterates over the entries of tables that do not overlap.
struct RunReader<'a> {
    /// 0 for the newest run.
    index: usize,
    later_tables: &'a [InputTable],
    table: Option<TableBlocks>,
    entry: BlockCursor,
    /// The block of `entry`.
    handle: BlockHandle,
    uses_direct_io: bool,
}

impl RunReader<'_> {
    /// Moves to the next entry, and returns whether there is one.
    #[inline]
    fn advance_entry(&mut self) -> Option<bool> {
        Some(self.entry.advance_entry()? || self.read_next_block()?)
    }

    /// Moves to the first entry of the next block, and returns whether there is one.
    fn read_next_block(&mut self) -> Option<bool> {
        self.entry = BlockCursor::default();
        loop {
            if let Some(table) = &mut self.table
                && let Some(handle) = table.handles.next()
            {
                (self.entry, self.handle) =
                    (BlockCursor::new(table.reader.read_block(&table.file, handle)?)?, handle);
                return self.entry.advance_entry()?.then_some(true);
            }
            self.table = None;
            let Some(table) = self.later_tables.split_off_first() else { return Some(false) };
            self.table = Some(TableBlocks::open(table, self.uses_direct_io)?);
        }
    }

    #[inline]
    fn release_large_block(&mut self) {
        if self.entry.get_block_bytes() >= MIN_RELEASED_BLOCK_BYTES {
            self.entry.replace_block(Bytes::new());
        }
    }

    #[inline]
    fn decode_entry(&mut self) -> Option<Entry<'_>> {
        if self.entry.get_block_bytes() == 0 {
            self.entry
                .replace_block(self.table.as_ref()?.file.read_block(self.handle, &mut ReadMode::Blocking)?);
        }
        let (key, &suffix) = self.entry.key.split_last_chunk::<KEY_SUFFIX_BYTES>()?;
        let sequence = self.table.as_ref()?.global_sequence.unwrap_or(u64::from_le_bytes(suffix) >> 8);
        match suffix[0] {
            VALUE_TYPE => Some((key, sequence, Some(self.entry.get_value()))),
            DELETION_TYPE => Some((key, sequence, None)),
            _ => None,
        }
    }

    #[inline]
    fn precedes(&self, other: &Self) -> bool {
        (self.entry.get_user_key(), self.index) < (other.entry.get_user_key(), other.index)
    }
}

/// Restores the descending order of `readers` after a change of the last one.
#[inline]
fn sort_last_reader(readers: &mut [Box<RunReader<'_>>]) {
    let mut index = readers.len() - 1;
    while index > 0 && readers[index - 1].precedes(&readers[index]) {
        readers[index].release_large_block();
        readers.swap(index - 1, index);
        index -= 1;
    }
}

/// Calls `write_entry` with the key, the sequence number and the value of each entry that `retention` keeps, and `record_input`
/// with the size of each entry that it reads. `runs` are ordered from the newest to the oldest. Returns the number of those entries.
pub(crate) fn merge_tables(
    runs: &[Vec<InputTable>],
    retention: &Retention,
    uses_direct_io: bool,
    mut record_input: impl FnMut(usize) -> Option<()>,
    mut write_entry: impl FnMut(&[u8], u64, Option<&[u8]>) -> Option<()>,
) -> Option<u64> {
    // A later table must not decline after most of the work is done.
    let mut later_tables = runs.iter().flat_map(|run| run.iter().skip(1));
    later_tables.try_for_each(|table| read_description(table, uses_direct_io).map(drop))?;
    let mut readers = Vec::new();
    for (index, later_tables) in runs.iter().enumerate() {
        let mut reader = RunReader {
            index,
            later_tables,
            table: None,
            entry: BlockCursor::default(),
            handle: BlockHandle::default(),
            uses_direct_io,
        };
        if reader.read_next_block()? {
            reader.release_large_block();
            readers.push(Box::new(reader));
            sort_last_reader(&mut readers);
        }
    }
    let (mut last_key, mut last_snapshot_index, mut entry_count) = (Vec::new(), usize::MAX, 0);
    while let Some(reader) = readers.last_mut() {
        let (key, sequence, value) = reader.decode_entry()?;
        record_input(key.len() + value.map_or(0, <[u8]>::len))?;
        entry_count += 1;
        // The oldest snapshot that sees this entry. If that also sees a newer version, no reader sees this one.
        let snapshot_index = retention.snapshots.partition_point(|&snapshot| snapshot < sequence);
        if snapshot_index != last_snapshot_index || key != last_key {
            last_snapshot_index = snapshot_index;
            key.clone_into(&mut last_key);
            if !retention.is_bottommost || snapshot_index > 0 {
                write_entry(key, sequence, value)?;
            } else if value.is_some() {
                // No version is older, and 0 compresses best.
                write_entry(key, 0, value)?;
            }
        }
        if reader.advance_entry()? {
            sort_last_reader(&mut readers);
        } else {
            readers.pop();
        }
    }
    Some(entry_count)
}
