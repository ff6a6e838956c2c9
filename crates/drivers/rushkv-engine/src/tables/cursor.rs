//! The merge of the sorted runs of a tree. Every function returns `None` to decline.

use std::borrow::Cow;
use std::sync::Arc;

use rushkv_types::storage::{Scan, Visit};

use super::block::{BlockCursor, KEY_SUFFIX_BYTES, ReadMode};
use super::filter::PrefixHash;
use super::key_index::KeyIndex;
use super::table::{Access, BlockIndex, OpenTable, Table};

const DELETION_TYPE: u8 = 0;
pub(super) const VALUE_TYPE: u8 = 1;

/// Tables that do not overlap, by their largest key: a level, or one table of level 0.
pub(super) type Run = KeyIndex<Arc<Table>>;

/// Iterates over the entries of one table. The versions of a key are ordered from the newest to the oldest.
struct TableCursor<'a> {
    table: &'a OpenTable,
    partition: Cow<'a, BlockIndex>,
    partition_index: usize,
    next_block_index: usize,
    entry: BlockCursor,
}

impl<'a> TableCursor<'a> {
    /// Returns a cursor at the first entry from `start` on, if there is one.
    fn seek_key(table: &'a OpenTable, start: &[u8], access: &mut Access<'_, '_>) -> Option<Option<Self>> {
        let partition_index = table.search_index_partition(start);
        let Some(partition) = table.read_index_partition(partition_index, access)? else { return Some(None) };
        let next_block_index = partition.search_key(start);
        let mut cursor =
            Self { table, partition, partition_index, next_block_index, entry: BlockCursor::default() };
        if !cursor.read_next_block(access)? {
            return Some(None);
        }
        cursor.entry.skip_towards(start)?;
        while cursor.advance_entry(access)? {
            if cursor.entry.get_user_key() >= start {
                return Some(Some(cursor));
            }
        }
        Some(None)
    }

    /// Moves to the next entry, and returns whether there is one.
    #[inline]
    fn advance_entry(&mut self, access: &mut Access<'_, '_>) -> Option<bool> {
        Some(self.entry.advance_entry()? || self.read_next_block(access)? && self.entry.advance_entry()?)
    }

    fn read_next_block(&mut self, access: &mut Access<'_, '_>) -> Option<bool> {
        if self.partition.get_value(self.next_block_index).is_none() {
            let Some(partition) = self.table.read_index_partition(self.partition_index + 1, access)? else {
                return Some(false);
            };
            (self.partition, self.partition_index, self.next_block_index) =
                (partition, self.partition_index + 1, 0);
        }
        let handle = *self.partition.get_value(self.next_block_index)?;
        self.entry = BlockCursor::new(self.table.file.read_block(handle, access.mode)?)?;
        self.next_block_index += 1;
        Some(true)
    }
}

/// Iterates over the entries of one run that are within a scan.
struct RunCursor<'a> {
    run: &'a Run,
    is_oldest_run: bool,
    table_index: usize,
    cursor: TableCursor<'a>,
}

/// The state of one scan.
struct Merge<'a, 'b, 'c> {
    scan: Scan<'b>,
    hash: PrefixHash,
    mode: &'b mut ReadMode<'c>,
    /// The runs that have entries left, from the newest to the oldest.
    cursors: Vec<RunCursor<'a>>,
    /// The last key that was visited, or found to be deleted.
    last_key: Option<Vec<u8>>,
}

/// Calls `visit` with the entries of an object scan until it returns false. If that is declined, returns the
/// key from which the scan must continue.
pub(super) fn merge_runs(
    runs: &[Run],
    scan: Scan<'_>,
    mode: &mut ReadMode,
    visit: Visit<'_>,
) -> Result<(), Vec<u8>> {
    let mut merge =
        Merge { scan, hash: PrefixHash::new(scan.start), mode, cursors: Vec::new(), last_key: None };
    let result = merge.visit_entries(runs, visit);
    result.ok_or_else(|| merge.last_key.map_or_else(|| scan.start.to_vec(), |key| [&key[..], &[0]].concat()))
}

impl<'a> Merge<'a, '_, '_> {
    fn visit_entries(&mut self, runs: &'a [Run], visit: Visit<'_>) -> Option<()> {
        let mut table_indexes = Vec::with_capacity(runs.len());
        // Each filter misses the processor's cache. These misses overlap.
        for run in runs {
            let table_index = run.search_key(self.scan.start);
            run.get_value(table_index).inspect(|table| table.prefetch_filter(self.scan.start, self.hash));
            table_indexes.push(table_index);
        }
        let mut is_declined = false;
        for (index, run) in runs.iter().enumerate() {
            let result = self.seek_run(run, index + 1 == runs.len(), table_indexes[index]);
            // A collection needs a block of each run that has it, so all of them are requested together.
            let requests_other_runs =
                self.last_key.is_some() && matches!(self.mode, ReadMode::Fetching { .. });
            is_declined |= result.is_none();
            let Some(cursor) = result.or(requests_other_runs.then_some(None))? else { continue };
            // No older run can have an earlier entry. A string, which is only this one, thus needs none of them.
            let is_first = self.last_key.is_none() && cursor.cursor.entry.get_user_key() == self.scan.start;
            if is_first && !visit_entry(&cursor.cursor.entry, &mut self.last_key, visit)? {
                return Some(());
            }
            self.cursors.push(cursor);
        }
        if is_declined {
            return None;
        }
        loop {
            self.skip_last_key()?;
            let entries = self.cursors.iter().map(|cursor| &cursor.cursor.entry);
            let Some(entry) = entries.min_by_key(|entry| entry.get_user_key()) else { return Some(()) };
            if !visit_entry(entry, &mut self.last_key, visit)? {
                return Some(());
            }
        }
    }

    /// Returns a cursor at the first entry of the scan in the tables of `run` from `first_index` on, if there is one.
    fn seek_run(
        &mut self,
        run: &'a Run,
        is_oldest_run: bool,
        first_index: usize,
    ) -> Option<Option<RunCursor<'a>>> {
        let Scan { start, end, .. } = self.scan;
        let mut table_index = first_index;
        while let Some(table) = run.get_value(table_index).filter(|table| table.smallest_key.as_slice() < end)
        {
            let table = table.open_table(self.mode).filter(|table| !table.has_deleted_range(self.scan))?;
            let access = &mut Access { mode: self.mode, is_oldest_run };
            if table.may_contain(start, self.hash, access)?
                && let Some(cursor) = TableCursor::seek_key(table, start, access)?
            {
                let is_in_range = cursor.entry.get_user_key() < end;
                return Some(is_in_range.then_some(RunCursor { run, is_oldest_run, table_index, cursor }));
            }
            table_index += 1;
        }
        Some(None)
    }

    /// Moves all cursors beyond the last key.
    #[inline]
    fn skip_last_key(&mut self) -> Option<()> {
        let mut index = 0;
        while let Some(RunCursor { run, is_oldest_run, table_index, cursor }) = self.cursors.get_mut(index) {
            if self.last_key.as_deref() != Some(cursor.entry.get_user_key()) {
                index += 1;
            } else if !cursor.advance_entry(&mut Access { mode: self.mode, is_oldest_run: *is_oldest_run })? {
                let (run, is_oldest_run, next_index) = (*run, *is_oldest_run, *table_index + 1);
                let next_cursor = self.seek_run(run, is_oldest_run, next_index)?;
                self.cursors.splice(index..=index, next_cursor);
            } else if cursor.entry.get_user_key() >= self.scan.end {
                self.cursors.remove(index);
            }
        }
        Some(())
    }
}

/// Records the key of `entry` in `last_key`, visits it unless it is a deletion, and returns whether to continue.
#[inline]
fn visit_entry(entry: &BlockCursor, last_key: &mut Option<Vec<u8>>, visit: Visit<'_>) -> Option<bool> {
    let (key, &[entry_type @ (DELETION_TYPE | VALUE_TYPE), ..]) =
        entry.key.split_last_chunk::<KEY_SUFFIX_BYTES>()?
    else {
        return None;
    };
    key.clone_into(last_key.get_or_insert_with(|| Vec::with_capacity(128)));
    Some(entry_type == DELETION_TYPE || visit(key, entry.get_value()))
}
