//! The merge of the sorted runs of a tree. Every function returns `None` to decline.

use std::borrow::Cow;
use std::sync::Arc;

use rushkv_types::prefetch_value;
use rushkv_types::storage::{Scan, Visit};

use super::block::{BlockCursor, DELETION_TYPE, KEY_SUFFIX_BYTES, ReadMode, VALUE_TYPE};
use super::filter::PrefixHash;
use super::table::{Access, BlockIndex, OpenTable, Table, get_object_head};
use super::table_set::{Candidate, TableSet};

/// Iterates over the entries of one table. The versions of a key are ordered from the newest to the oldest.
struct TableCursor<'a> {
    table: &'a OpenTable,
    partition: Cow<'a, BlockIndex>,
    partition_index: usize,
    next_block_index: usize,
    entry: BlockCursor,
}

impl<'a> TableCursor<'a> {
    /// Returns a cursor at the first entry from the start of `scan` on, if there is one.
    fn seek_key(table: &'a OpenTable, scan: Scan<'_>, access: &mut Access<'_, '_>) -> Option<Option<Self>> {
        let (start, partition_index) = (scan.start, table.search_index_partition(scan.start));
        let Some(partition) = table.read_index_partition(partition_index, access)? else { return Some(None) };
        partition.prefetch_heads();
        let next_block_index = partition.search_key(start);
        let mut cursor =
            Self { table, partition, partition_index, next_block_index, entry: BlockCursor::default() };
        let result = cursor.read_next_block(access);
        // If the scan continues beyond a block that it waits for, both reads overlap.
        if result.is_none()
            && matches!(access.mode, ReadMode::Fetching { .. })
            && let Some(&handle) = cursor.partition.get_value(cursor.next_block_index + 1)
            && cursor.partition.compare_key(cursor.next_block_index, scan.end).is_lt()
        {
            table.file.read_block(handle, access.mode);
        }
        if !result? {
            return Some(None);
        }
        cursor.entry.skip_towards(start)?;
        while cursor.advance_entry(scan.end, access)? {
            if cursor.entry.get_user_key() >= start {
                return Some(Some(cursor));
            }
        }
        Some(None)
    }

    /// Moves to the next entry, and returns whether there is one. It reads no block whose keys all follow `end`.
    #[inline]
    fn advance_entry(&mut self, end: &[u8], access: &mut Access<'_, '_>) -> Option<bool> {
        Some(
            self.entry.advance_entry()?
                || self.partition.compare_key(self.next_block_index - 1, end).is_lt()
                    && self.read_next_block(access)?
                    && self.entry.advance_entry()?,
        )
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
    /// The tables after that of `cursor`.
    later_tables: &'a [Arc<Table>],
    is_oldest_run: bool,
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
    tables: &TableSet,
    scan: Scan<'_>,
    mode: &mut ReadMode,
    visit: Visit<'_>,
) -> Result<(), Vec<u8>> {
    let mut merge =
        Merge { scan, hash: PrefixHash::new(scan.start), mode, cursors: Vec::new(), last_key: None };
    let result = merge.visit_entries(tables, visit);
    result.ok_or_else(|| merge.last_key.map_or_else(|| scan.start.to_vec(), |key| [&key[..], &[0]].concat()))
}

impl<'a> Merge<'a, '_, '_> {
    /// Returns the partition of the filter in each open table of `candidates`, and prefetches its line. Each step misses the
    /// processor's cache, and the misses of all tables overlap.
    fn search_filters(&self, candidates: &[Candidate]) -> Vec<Option<usize>> {
        candidates.iter().for_each(|candidate| prefetch_value(&*candidate.table));
        let tables = candidates.iter().map(|candidate| candidate.table.get_open_table());
        tables.clone().flatten().for_each(OpenTable::prefetch_filter_partitions);
        let indexes: Vec<_> =
            tables.clone().map(|table| Some(table?.search_filter_partition(self.scan.start))).collect();
        for (table, index) in tables.zip(&indexes).filter_map(|(table, index)| table.zip(*index)) {
            table.prefetch_filter_line(index, self.hash);
        }
        indexes
    }

    fn visit_entries(&mut self, tables: &'a TableSet, visit: Visit<'_>) -> Option<()> {
        let (candidates, head) = (tables.find_candidates(self.scan.start), get_object_head(self.scan.start));
        let mut is_declined = false;
        for (index, (candidate, filter_index)) in
            candidates.iter().zip(self.search_filters(candidates)).enumerate()
        {
            let is_oldest_run = index + 1 == candidates.len();
            let result = match candidate.table.surrounds_head(head) {
                true => self.seek_table(&candidate.table, filter_index, is_oldest_run, &[]),
                false => self.seek_run(tables.get_remaining_tables(candidate), is_oldest_run),
            };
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

    /// Returns a cursor at the first entry of the scan in `tables`, which are a part of one run, if there is one.
    fn seek_run(
        &mut self,
        mut tables: &'a [Arc<Table>],
        is_oldest_run: bool,
    ) -> Option<Option<RunCursor<'a>>> {
        while let Some(table) = tables.split_off_first().filter(|table| *table.smallest_key < *self.scan.end)
        {
            if let Some(cursor) = self.seek_table(table, None, is_oldest_run, tables)? {
                return Some(Some(cursor));
            }
        }
        Some(None)
    }

    /// The same for one table. `filter_index` is the partition of its filter, if that has been searched.
    fn seek_table(
        &mut self,
        table: &'a Table,
        filter_index: Option<usize>,
        is_oldest_run: bool,
        later_tables: &'a [Arc<Table>],
    ) -> Option<Option<RunCursor<'a>>> {
        let table = table.open_table(self.mode).filter(|table| !table.has_deleted_range(self.scan))?;
        let filter_index = filter_index.unwrap_or_else(|| table.search_filter_partition(self.scan.start));
        let access = &mut Access { mode: self.mode, is_oldest_run };
        if !table.may_contain(filter_index, self.hash, access)? {
            return Some(None);
        }
        let cursor = TableCursor::seek_key(table, self.scan, access)?;
        let cursor = cursor.filter(|cursor| cursor.entry.get_user_key() < self.scan.end);
        Some(cursor.map(|cursor| RunCursor { later_tables, is_oldest_run, cursor }))
    }

    /// Moves all cursors beyond the last key.
    #[inline]
    fn skip_last_key(&mut self) -> Option<()> {
        let mut index = 0;
        while let Some(RunCursor { later_tables, is_oldest_run, cursor }) = self.cursors.get_mut(index) {
            if self.last_key.as_deref() != Some(cursor.entry.get_user_key()) {
                index += 1;
            } else if !cursor.advance_entry(
                self.scan.end,
                &mut Access { mode: self.mode, is_oldest_run: *is_oldest_run },
            )? {
                let (later_tables, is_oldest_run) = (*later_tables, *is_oldest_run);
                let next_cursor = self.seek_run(later_tables, is_oldest_run)?;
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
