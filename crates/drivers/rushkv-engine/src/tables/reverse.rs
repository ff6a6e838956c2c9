//! A reverse scan that never blocks, as forward scans of short windows.
//!
//! A window ends where the previous one began, and begins at the nearest boundary of a block. It therefore needs one block per
//! run, and their reads overlap. The result is the same for any choice of the windows.

use rushkv_runtime::FetchedBlocks;
use rushkv_types::storage::{Scan, Visit};

use super::MAX_FETCHED_BYTES;
use super::block::ReadMode;
use super::cursor::merge_runs;
use super::table::{Access, Table};
use super::table_set::TableSet;

/// A longer scan is declined.
const MAX_WINDOW_COUNT: usize = 4;

/// Calls `visit` with the entries of `scan` in descending order until it returns false. Returns `None` to decline.
pub(super) fn merge_runs_backward(
    tables: &TableSet,
    scan: Scan<'_>,
    blocks: &mut FetchedBlocks,
    visit: Visit<'_>,
) -> Option<()> {
    let mut end = scan.end.to_vec();
    for _ in 0..MAX_WINDOW_COUNT {
        let mode = &mut ReadMode::Fetching { remaining_bytes: MAX_FETCHED_BYTES, blocks };
        let mut start = scan.start.to_vec();
        for candidate in tables.find_candidates(scan.start) {
            let run = tables.get_remaining_tables(candidate).iter();
            if let Some(table) = run.take_while(|table| table.smallest_key < end).last() {
                start = start.max(find_block_start(table, &end, mode)?);
            }
        }
        let (mut bytes, mut lengths) = (Vec::new(), Vec::new());
        let mut push_entry = |key: &[u8], value: &[u8]| {
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value);
            lengths.push((key.len(), value.len()));
            true
        };
        let window = Scan { start: &start, end: &end, is_reverse: false, snapshot: None };
        merge_runs(tables, window, mode, &mut push_entry).ok()?;
        let mut rest = &bytes[..];
        for (key_length, value_length) in lengths.into_iter().rev() {
            let (key, value) = rest.split_off(rest.len() - key_length - value_length..)?.split_at(key_length);
            if !visit(key, value) {
                return Some(());
            }
        }
        if start == scan.start {
            return Some(());
        }
        end = start;
    }
    None
}

/// Returns a key below `end` from which `table` has only one block before `end`. The table must start before `end`.
fn find_block_start(table: &Table, end: &[u8], mode: &mut ReadMode) -> Option<Vec<u8>> {
    let open_table = table.open_table(mode)?;
    // The bound of a block is its own key, so the next block starts at the successor of that.
    let last_key = end.strip_suffix(&[0]).unwrap_or(end).min(&table.largest_key);
    let access = &mut Access { mode, is_oldest_run: true };
    let last_partition_index = open_table.search_index_partition(last_key);
    for partition_index in (last_partition_index.saturating_sub(1)..=last_partition_index).rev() {
        if let Some(partition) = open_table.read_index_partition(partition_index, access)?
            && let Some(block_index) = partition.search_key(last_key).checked_sub(1)
        {
            return Some([&partition.build_key(block_index)[..], &[0]].concat());
        }
    }
    Some(table.smallest_key.clone())
}
