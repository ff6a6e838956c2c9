//! Chooses the tables of each compaction: size-tiered within a shard.
//!
//! A shard with too many runs merges the newest ones. Old runs are rewritten only when enough of them is garbage, so a
//! bulk load writes each byte about three times at any size. The alternatives are in `journal/compaction-shape.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::shards::{Boundaries, LAST_LEVEL, MAX_SHALLOW_LEVEL, Table};

/// A shard is compacted when it has more runs than this. Each costs a load one filter lookup.
pub(super) const MAX_RUNS: usize = 8;
/// The same during a bulk load, because wider merges rewrite less.
pub(super) const MAX_BACKLOG_RUNS: usize = 9;
/// A merge frees the levels below the runs that arrive meanwhile. Those are moved down while they are still small,
/// unless the empty levels below them number at most this.
const MAX_EMPTY_LEVELS: usize = 12;
/// While a shard waits for a large merge, its small runs are merged when there are more than this.
const MAX_SMALL_RUNS: usize = 3;
pub(super) const MIN_GARBAGE_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 1 << 20 };

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Compaction {
    pub input_names: Vec<String>,
    pub input_bytes: u64,
    /// The estimated memory, which is large only with long keys or large values.
    pub buffer_bytes: u64,
    pub output_level: usize,
    /// `None` if the inputs are not the newest runs of one shard.
    pub shard_index: Option<usize>,
    /// All garbage of the shard if the inputs are all its runs, and otherwise 0.
    pub garbage_bytes: u64,
}

#[derive(Clone, Copy)]
pub(super) struct PickerLimits {
    pub max_runs: usize,
    /// Whole shards are compacted while all shards together have this much garbage.
    pub max_garbage_bytes: u64,
    /// A larger compaction is replaced by steps, if its tables allow that.
    pub max_input_bytes: u64,
    /// A larger compaction must wait, so that small ones always have a thread.
    pub max_start_bytes: u64,
    /// The disk space for the output.
    pub max_output_bytes: u64,
    /// The limit of [`Compaction::buffer_bytes`].
    pub max_buffer_bytes: u64,
}

impl PickerLimits {
    fn can_start(self, compaction: &Compaction) -> bool {
        compaction.input_bytes <= self.max_start_bytes
            && compaction.buffer_bytes <= self.max_buffer_bytes
            && compaction.input_bytes.saturating_sub(compaction.garbage_bytes) <= self.max_output_bytes
    }
}

/// The tables of one level within a shard.
#[derive(Default)]
struct Run<'a> {
    level: usize,
    tables: Vec<&'a Table>,
    byte_count: u64,
    is_busy: bool,
    /// A table extends into another shard.
    is_crossing: bool,
}

struct Shard<'a> {
    index: usize,
    /// The levels above 0, from the newest to the oldest.
    runs: Vec<Run<'a>>,
    byte_count: u64,
    garbage_bytes: u64,
}

impl Shard<'_> {
    /// Returns the number of runs once the compactions in progress have ended.
    fn count_runs(&self) -> usize {
        let idle_count = self.runs.iter().filter(|run| !run.is_busy).count();
        idle_count + usize::from(idle_count < self.runs.len())
    }

    fn compute_garbage_share(&self) -> f64 {
        self.garbage_bytes as f64 / self.byte_count.max(1) as f64
    }

    fn is_mostly_garbage(&self) -> bool {
        self.garbage_bytes >= MIN_GARBAGE_BYTES.max(self.byte_count / 3 * 2)
    }

    /// Returns whether only a compaction of the whole shard lets later ones be small.
    fn needs_alignment(&self) -> bool {
        let Some((_, newer_runs)) = self.runs.split_last() else { return false };
        self.runs[0].level <= MAX_SHALLOW_LEVEL || newer_runs.iter().any(|run| run.is_crossing)
    }

    /// Returns how many of the newest runs have too many empty levels below them.
    fn count_detached_runs(&self) -> usize {
        let Some(oldest_run) = self.runs.last().filter(|_| !self.runs.iter().any(|run| run.is_busy)) else {
            return 0;
        };
        let is_detached =
            |(depth, run): &(usize, &Run<'_>)| run.level + depth + MAX_EMPTY_LEVELS < oldest_run.level;
        self.runs.iter().rev().enumerate().filter(is_detached).count()
    }

    /// Returns the number of newest runs that a merge can take without making a table that crosses a boundary.
    fn count_inner_runs(&self) -> usize {
        self.runs.iter().take_while(|run| !run.is_busy && !run.is_crossing).count()
    }

    /// Returns the element of `run_counts` whose merge moves the most bytes per byte of its oldest run. The root favors
    /// new runs, which are merged more often.
    fn find_best_count(&self, run_counts: impl Iterator<Item = usize>) -> Option<usize> {
        let compute_score = |&run_count: &usize| {
            let (oldest_run, newer_runs) = self.runs[..run_count].split_last().expect("the count is above 1");
            let newer_bytes: u64 = newer_runs.iter().map(|run| run.byte_count).sum();
            newer_bytes as f64 / oldest_run.byte_count.max(1) as f64 / (newer_runs.len() as f64).sqrt()
        };
        let run_counts = run_counts.filter(|&run_count| run_count > 1);
        run_counts.max_by(|left, right| compute_score(left).total_cmp(&compute_score(right)))
    }

    /// Returns how many of the newest runs to merge, which is at least enough to leave `max_runs`.
    fn choose_run_count(&self, max_runs: usize) -> Option<usize> {
        let excess_count = self.count_runs().saturating_sub(max_runs);
        // A table that arrives above level 1 enters level 0, which has no shards.
        let excess_count = excess_count.max(usize::from(self.runs.first()?.level == 1));
        let inner_count = self.count_inner_runs();
        let detached_count = self.count_detached_runs().min(inner_count);
        if excess_count == 0 {
            return Some(detached_count).filter(|&run_count| run_count > 0);
        }
        let whole_count = self.runs.iter().all(|run| !run.is_busy).then_some(self.runs.len());
        self.find_best_count(
            ((excess_count + 1).max(detached_count).min(inner_count)..=inner_count).chain(whole_count),
        )
    }

    /// Like [`Self::choose_run_count`], among the newest runs that together have at most `max_bytes`.
    fn choose_small_run_count(&self, max_bytes: u64) -> Option<usize> {
        let mut byte_count = 0;
        let small_runs = self.runs[..self.count_inner_runs()].iter().take_while(|run| {
            byte_count += run.byte_count;
            byte_count <= max_bytes
        });
        let small_count = small_runs.count();
        let excess_count = small_count.checked_sub(MAX_SMALL_RUNS).filter(|&count| count > 0)?;
        self.find_best_count(excess_count + 1..=small_count)
    }
}

/// A view of all tables by shard.
pub(super) struct Picker<'a> {
    /// By level. Level 0 is ordered from the newest to the oldest table.
    tables: &'a [Table],
    boundaries: &'a Boundaries,
    shards: Vec<Shard<'a>>,
}

impl<'a> Picker<'a> {
    pub fn new(tables: &'a [Table], boundaries: &'a Boundaries, garbage_bytes: &[u64]) -> Self {
        let build_shard = |(index, tables): (usize, Vec<(&'a Table, u64)>)| {
            let mut runs = BTreeMap::new();
            for (table, byte_count) in tables.into_iter().filter(|(table, _)| table.level > 0) {
                let run = runs.entry(table.level).or_insert(Run { level: table.level, ..Run::default() });
                run.tables.push(table);
                run.byte_count += byte_count;
                run.is_busy |= table.is_busy;
                run.is_crossing |= byte_count < table.byte_count;
            }
            let byte_count = runs.values().map(|run| run.byte_count).sum();
            let garbage_bytes = garbage_bytes[index].min(byte_count);
            Shard { index, runs: runs.into_values().collect(), byte_count, garbage_bytes }
        };
        Self {
            tables,
            boundaries,
            shards: boundaries.group_tables(tables).into_iter().enumerate().map(build_shard).collect(),
        }
    }

    /// Returns the largest number of runs that a shard will have once the compactions in progress have ended.
    pub fn count_runs(&self) -> usize {
        self.tables.partition_point(|table| table.level == 0)
            + self.shards.iter().map(Shard::count_runs).max().unwrap_or(0)
    }

    pub fn sum_garbage_bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.garbage_bytes).sum()
    }

    /// Returns the input of the merges that would leave each shard with `MAX_RUNS`.
    pub fn estimate_pending_bytes(&self) -> u64 {
        let sum_inputs = |shard: &'_ Shard<'a>| -> u64 {
            shard.runs[..shard.choose_run_count(MAX_RUNS).unwrap_or(0)].iter().map(|run| run.byte_count).sum()
        };
        let level_zero = self.tables.iter().take_while(|table| table.level == 0);
        self.shards.iter().map(sum_inputs).chain(level_zero.map(|table| table.byte_count)).sum()
    }

    /// Returns a compaction that lowers the number of runs.
    pub fn pick_merge(&self, limits: PickerLimits) -> Option<Compaction> {
        let mut shards: Vec<_> = self.shards.iter().collect();
        shards.sort_by_key(|shard| Reverse(shard.count_runs()));
        let can_start = |compaction: &Compaction| limits.can_start(compaction);
        let merge_runs = |shard: &Shard<'a>| {
            let merge =
                self.merge_runs(shard, shard.choose_run_count(limits.max_runs)?, limits).filter(can_start);
            let max_bytes = limits.max_start_bytes.min(limits.max_output_bytes);
            merge.or_else(|| {
                let merge = self.merge_runs(shard, shard.choose_small_run_count(max_bytes)?, limits);
                merge.filter(|merge| merge.buffer_bytes <= limits.max_buffer_bytes)
            })
        };
        self.pick_level_zero(limits).filter(can_start).or_else(|| shards.into_iter().find_map(merge_runs))
    }

    /// Returns a compaction that returns space, or aligns the tables with the shards.
    pub fn pick_collection(&self, limits: PickerLimits) -> Option<Compaction> {
        let garbage_bytes = self.sum_garbage_bytes();
        let mean_share =
            garbage_bytes as f64 / self.shards.iter().map(|shard| shard.byte_count).sum::<u64>() as f64;
        let is_due = |shard: &&Shard<'a>| {
            garbage_bytes >= limits.max_garbage_bytes && shard.compute_garbage_share() > mean_share / 2.0
                || shard.is_mostly_garbage()
                || shard.needs_alignment()
        };
        let mut shards: Vec<_> = self.shards.iter().filter(is_due).collect();
        shards.sort_by(|left, right| right.compute_garbage_share().total_cmp(&left.compute_garbage_share()));
        let mut compactions =
            shards.iter().filter_map(|shard| self.merge_runs(shard, shard.runs.len(), limits));
        compactions.find(|compaction| limits.can_start(compaction))
    }

    /// Moves the oldest tables of level 0 down. RocksDB lets no newer one pass them, even of another shard.
    fn pick_level_zero(&self, limits: PickerLimits) -> Option<Compaction> {
        let mut tables = self.tables.iter().filter(|table| table.level == 0).rev().peekable();
        let (oldest, mut input_bytes) = (*tables.peek()?, 0);
        let inputs = tables.take_while(|table| {
            input_bytes += table.byte_count;
            input_bytes - table.byte_count < limits.max_input_bytes / 2
                && table.overlaps(&oldest.first_key, &oldest.last_key)
        });
        // If level 1 is large, its shards are compacted first.
        self.build_compaction(inputs.collect(), 1)
            .filter(|compaction| compaction.input_bytes <= limits.max_input_bytes)
    }

    fn merge_runs(&self, shard: &Shard<'a>, run_count: usize, limits: PickerLimits) -> Option<Compaction> {
        let runs = &shard.runs[..run_count];
        let inputs = runs.iter().flat_map(|run| run.tables.iter().copied());
        let compaction = self.build_compaction(inputs.clone().collect(), runs.last()?.level)?;
        // A table that spans many shards first moves down by one run, which divides it into narrower ones.
        if compaction.input_bytes > limits.max_input_bytes {
            let count_boundaries = |table: &Table| self.boundaries.count_crossings(table);
            let find_step = |table: &'a Table| {
                let mut lower_tables = self.tables.iter().filter(|lower| lower.level > table.level);
                Some((
                    table,
                    lower_tables.find(|lower| lower.overlaps(&table.first_key, &table.last_key))?.level,
                ))
            };
            let steps = inputs.filter(|table| count_boundaries(table) > 0).filter_map(find_step);
            if let Some((table, level)) = steps.max_by_key(|(table, _)| count_boundaries(table)) {
                return self.build_compaction(vec![table], level);
            }
        }
        let garbage_bytes = if run_count == shard.runs.len() { shard.garbage_bytes } else { 0 };
        Some(Compaction { shard_index: Some(shard.index), garbage_bytes, ..compaction })
    }

    /// Adds the tables that overlap `seeds` down to `last_level`, as RocksDB would. The output goes to the deepest
    /// level above all other tables. Returns `None` if an input is busy.
    fn build_compaction(&self, seeds: Vec<&'a Table>, last_level: usize) -> Option<Compaction> {
        let (mut inputs, mut output_level) = (Vec::new(), LAST_LEVEL);
        for tables in self.tables.chunk_by(|left, right| left.level == right.level) {
            let level = tables[0].level;
            let extent = (!inputs.is_empty()).then(|| compute_extent(&inputs));
            let is_input = |table: &&Table| {
                extent.is_some_and(|(first_key, last_key)| table.overlaps(first_key, last_key))
                    || seeds.iter().any(|seed| std::ptr::eq(*seed, *table))
            };
            let mut overlapping = tables.iter().filter(is_input).peekable();
            if level > last_level && overlapping.peek().is_some() {
                output_level = level - 1;
                break;
            }
            inputs.extend(overlapping);
        }
        let input_bytes = inputs.iter().map(|table| table.byte_count).sum();
        (!inputs.is_empty() && inputs.iter().all(|table| !table.is_busy)).then(|| Compaction {
            input_names: inputs.iter().map(|table| table.name.clone()).collect(),
            input_bytes,
            buffer_bytes: estimate_buffer_bytes(&inputs),
            output_level,
            shard_index: None,
            garbage_bytes: 0,
        })
    }
}

/// Returns the memory of a compaction of `inputs`, which are ordered by level. It reads one table of each run at a time.
fn estimate_buffer_bytes(inputs: &[&Table]) -> u64 {
    let runs = inputs.chunk_by(|left, right| left.level == right.level && left.level > 0);
    let run_bytes = runs.filter_map(|run| run.iter().map(|table| table.estimate_buffer_bytes()).max());
    run_bytes.clone().sum::<u64>() + 2 * run_bytes.max().unwrap_or(0)
}

/// Returns the first and the last key of `tables`, which is not empty.
fn compute_extent<'a>(tables: &[&'a Table]) -> (&'a [u8], &'a [u8]) {
    let first_key = tables.iter().map(|table| table.first_key.as_slice()).min();
    first_key.zip(tables.iter().map(|table| table.last_key.as_slice()).max()).expect("there is a table")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shards::tests::create_table;

    const LIMITS: PickerLimits = PickerLimits {
        max_runs: MAX_RUNS,
        max_garbage_bytes: 100 << 20,
        max_input_bytes: u64::MAX,
        max_start_bytes: u64::MAX,
        max_output_bytes: u64::MAX,
        max_buffer_bytes: u64::MAX,
    };

    /// Returns one table per run, which all cover the keys `first_key..=last_key`.
    fn create_stack(run_mebibytes: &[u64], first_key: u8, last_key: u8) -> Vec<Table> {
        let levels = LAST_LEVEL + 1 - run_mebibytes.len()..;
        levels
            .zip(run_mebibytes)
            .map(|(level, size)| create_table(level, *size, first_key, last_key))
            .collect()
    }

    fn join_stacks(stacks: &[Vec<Table>]) -> Vec<Table> {
        let mut tables = stacks.concat();
        tables.sort_by_key(|table| table.level);
        tables
    }

    #[test]
    fn a_load_of_240_checkpoints_writes_each_byte_under_four_times() {
        let (mut tables, mut written_bytes, boundaries) = (Vec::<Table>::new(), 0, Boundaries::default());
        for _ in 0..240 {
            tables
                .insert(0, create_table(tables.first().map_or(LAST_LEVEL, |table| table.level - 1), 1, 0, 9));
            written_bytes += 1 << 20;
            while let Some(merge) = Picker::new(&tables, &boundaries, &[0]).pick_merge(LIMITS) {
                let output = create_table(merge.output_level, merge.input_bytes >> 20, 0, 9);
                tables.splice(..merge.input_names.len(), [output]);
                written_bytes += merge.input_bytes;
            }
            assert!(tables.len() <= MAX_RUNS);
        }
        assert!(written_bytes < 4 * (240 << 20), "{written_bytes} bytes were written");
    }

    #[test]
    fn a_merge_takes_only_runs_above_a_busy_one() {
        let mut tables = create_stack(&[1; MAX_RUNS + 2], 0, 9);
        tables[MAX_RUNS..].iter_mut().for_each(|table| table.is_busy = true);
        let merge = Picker::new(&tables, &Boundaries::default(), &[0]).pick_merge(LIMITS).unwrap();
        assert_eq!((merge.input_names.len(), merge.output_level), (MAX_RUNS, LAST_LEVEL - 2));
    }

    #[test]
    fn small_runs_are_merged_while_a_large_merge_waits() {
        let count_inputs = |small_count: usize, max_start_bytes| {
            let tables = create_stack(&[vec![1; small_count], vec![50; 9]].concat(), 0, 9);
            let limits = PickerLimits { max_start_bytes, ..LIMITS };
            Some(Picker::new(&tables, &Boundaries::default(), &[0]).pick_merge(limits)?.input_names.len())
        };
        assert_eq!(
            [count_inputs(4, u64::MAX), count_inputs(4, 40 << 20), count_inputs(3, 40 << 20)],
            [Some(13), Some(4), None]
        );
    }

    #[test]
    fn a_merge_of_large_values_waits_for_memory() {
        let can_start = |entry_count| {
            let mut tables = create_stack(&[16; MAX_RUNS + 1], 0, 9);
            tables.iter_mut().for_each(|table| table.entry_count = entry_count);
            let limits = PickerLimits { max_buffer_bytes: 4 << 20, ..LIMITS };
            Picker::new(&tables, &Boundaries::default(), &[0]).pick_merge(limits).is_some()
        };
        assert_eq!([can_start(100_000), can_start(2)], [true, false]);
    }

    #[test]
    fn runs_that_arrived_during_a_long_merge_move_down() {
        let tables = [(104, 1), (105, 1), (119, 50), (LAST_LEVEL, 500)]
            .map(|(level, size)| create_table(level, size, 0, 9));
        let merge = Picker::new(&tables, &Boundaries::default(), &[0]).pick_merge(LIMITS).unwrap();
        assert_eq!((merge.input_names.len(), merge.output_level), (2, 118));
    }

    #[test]
    fn garbage_is_collected_from_the_shard_with_the_highest_share_if_its_output_fits() {
        let tables = join_stacks(&[create_stack(&[50, 500], 0, 4), create_stack(&[50, 200], 5, 9)]);
        let pick_shard = |garbage_mebibytes: [u64; 2], max_output_bytes| {
            let (boundaries, garbage_bytes) =
                (Boundaries(vec![vec![4]]), garbage_mebibytes.map(|size| size << 20));
            let limits = PickerLimits { max_output_bytes, ..LIMITS };
            Picker::new(&tables, &boundaries, &garbage_bytes).pick_collection(limits)?.shard_index
        };
        assert_eq!(pick_shard([49, 50], u64::MAX), None);
        assert_eq!(pick_shard([50, 50], 200 << 20), Some(1));
        assert_eq!(pick_shard([50, 50], 199 << 20), None);
        assert_eq!(pick_shard([550, 0], 0), Some(0));
    }

    #[test]
    fn a_leveled_tree_moves_down_in_bounded_steps() {
        let last_level = (0..100).map(|key| create_table(6, 32, key, key));
        let middle_level = (0..10).map(|index| create_table(5, 32, index * 10, index * 10 + 9));
        let tables: Vec<_> =
            [create_table(4, 32, 0, 99)].into_iter().chain(middle_level).chain(last_level).collect();
        let boundaries = Boundaries((1..10).map(|index| vec![index * 10 - 1]).collect());
        let limits = PickerLimits { max_input_bytes: 1 << 30, ..LIMITS };
        let step = Picker::new(&tables, &boundaries, &[0; 10]).pick_collection(limits).unwrap();
        assert_eq!((step.input_names.len(), step.output_level), (11, 5));
        let step = Picker::new(&tables[1..], &boundaries, &[0; 10]).pick_collection(limits).unwrap();
        assert_eq!((step.input_names.len(), step.output_level), (11, LAST_LEVEL));
    }
}
