//! The tables of the database, arranged so that one search finds all that may hold an object.
//!
//! Each shard uses its own levels, so most runs have no table at a given key.

use std::ops::Range;
use std::sync::Arc;

use rushkv_types::storage::OBJECT_PREFIX_BYTES;

use super::key_index::KeyIndex;
use super::table::Table;

/// Tables that do not overlap, in ascending order: a level, or one table of level 0.
pub(super) type Run = Vec<Arc<Table>>;

/// The first table of a run that may have a key of a scan.
pub(super) struct Candidate {
    pub table: Arc<Table>,
    /// Indexes into the runs.
    run_index: u32,
    table_index: u32,
}

/// See the module documentation.
pub(super) struct TableSet {
    /// From the newest to the oldest.
    runs: Vec<Run>,
    /// The candidates for the scans that start in each interval, which ends at the largest key of a table.
    intervals: KeyIndex<Range<usize>>,
    candidates: Vec<Candidate>,
}

fn get_object_prefix(key: &[u8]) -> &[u8] {
    &key[..key.len().min(OBJECT_PREFIX_BYTES)]
}

impl TableSet {
    pub fn new(runs: Vec<Run>) -> Self {
        let mut ends: Vec<_> = runs.iter().flatten().map(|table| table.largest_key.as_slice()).collect();
        ends.sort();
        ends.dedup();
        let (mut candidates, mut table_indexes) = (Vec::new(), vec![0; runs.len()]);
        let list_candidates = |end: &[u8]| {
            let first_index = candidates.len();
            for (run_index, (run, table_index)) in runs.iter().zip(&mut table_indexes).enumerate() {
                *table_index +=
                    run[*table_index..].iter().take_while(|table| *table.largest_key < *end).count();
                if let Some(table) = run.get(*table_index)
                    && get_object_prefix(&table.smallest_key) <= get_object_prefix(end)
                {
                    let (run_index, table_index) = (run_index as u32, *table_index as u32);
                    candidates.push(Candidate { table: table.clone(), run_index, table_index });
                }
            }
            first_index..candidates.len()
        };
        let intervals = ends.iter().zip(ends.iter().copied().map(list_candidates)).collect();
        Self { runs, intervals, candidates }
    }

    pub fn iter_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.iter().flatten()
    }

    /// Returns a candidate for each run that may have a key of the object of `start` from there on, the newest first.
    pub fn find_candidates(&self, start: &[u8]) -> &[Candidate] {
        let range = self.intervals.get_value(self.intervals.search_key(start));
        range.map_or(&[], |range| &self.candidates[range.clone()])
    }

    /// Returns the tables of the run of `candidate` from its own on.
    pub fn get_remaining_tables(&self, candidate: &Candidate) -> &[Arc<Table>] {
        &self.runs[candidate.run_index as usize][candidate.table_index as usize..]
    }
}

impl Default for TableSet {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}
