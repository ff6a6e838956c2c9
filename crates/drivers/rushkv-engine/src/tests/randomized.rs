//! Compares the engine with a model. A few values fill a shard, so shards split and join at almost every step.
//!
//! The test runs each compaction itself, and puts other steps between its choice, its execution and its end. Only the
//! time, on which the limits of compactions depend, is not determined by the seed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;

use rushkv_types::Random;
use rushkv_types::storage::{AppendPart, Engine, Scan, SnapshotId, StorageError, WriteBatch};

use super::failing_syncs::{SyncFault, run_with_fault};
use super::{RocksEngine, SETTINGS, build_key};
use crate::compactor::Job;
use crate::shards::LAST_LEVEL;
use crate::{EngineSettings, lock_mutex};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;
/// The number of times that each event has occurred.
type Coverage = BTreeMap<&'static str, u64>;
type JobResult = Result<u64, rust_rocksdb::Error>;

const STEP_COUNT: u64 = 300;
const DEFAULT_SEED_COUNT: u64 = 32;
const THREAD_COUNT: u64 = 4;
const MAX_RUNNING_JOBS: usize = 3;
/// Some elements are the immediate successors of others, as the start of a clipped range is.
const ELEMENTS: [&[u8]; 5] = [&[], &[0], &[0, 0], &[0, 5], &[0xff]];
const EXPECTED_EVENTS: [&str; 11] = [
    "shard split",
    "shard join",
    "tables with one last key",
    "merge above the last level",
    "merge into the last level",
    "collection",
    "import",
    "restart",
    "failed write",
    "failed compaction",
    "retry after no space",
];

struct Simulation<'a> {
    path: &'a Path,
    random: Random,
    /// All keys that the steps use, in ascending order.
    keys: Vec<Vec<u8>>,
    /// One value in this many has several blocks.
    large_value_interval: u64,
    model: Model,
    snapshots: Vec<(SnapshotId, Model)>,
    /// The compactions that have been chosen, and the results of those that have run.
    jobs: Vec<(Arc<Job>, Option<JobResult>)>,
    coverage: &'a Mutex<Coverage>,
}

impl Simulation<'_> {
    fn count_event(&mut self, event: &'static str, has_occurred: bool) {
        *lock_mutex(self.coverage).entry(event).or_default() += u64::from(has_occurred);
    }

    /// Returns indexes into `keys`. Short ranges are the most frequent.
    fn draw_indexes(&mut self) -> Range<usize> {
        let start = self.random.draw_below(self.keys.len() as u64);
        let max_length = (self.keys.len() as u64 - start).min(1 << self.random.draw_below(7));
        start as usize..(start + 1 + self.random.draw_below(max_length)) as usize
    }

    fn draw_value(&mut self) -> Vec<u8> {
        let is_large = self.random.draw_chance(1, self.large_value_interval);
        let word_count = self.random.draw_below(if is_large { 12_000 } else { 40 });
        (0..word_count).flat_map(|_| self.random.draw_u64().to_le_bytes()).collect()
    }

    /// Returns the parts of a write, and the model after it.
    fn draw_write(&mut self) -> (Vec<WriteBatch>, Model) {
        let (mut ranges, mut model) = (Vec::new(), self.model.clone());
        while self.random.draw_chance(1, 3) {
            let Range { start, end } = self.draw_indexes();
            let range = self.keys[start].clone()..self.keys.get(end).cloned().unwrap_or(vec![2]);
            model.retain(|key, _| !range.contains(key));
            ranges.push(range);
        }
        let indexes: BTreeSet<_> = (0..self.random.draw_below(3)).flat_map(|_| self.draw_indexes()).collect();
        let mut parts = vec![WriteBatch::default()];
        for index in indexes {
            let key = self.keys[index].clone();
            let part = parts.last_mut().unwrap();
            ranges.extract_if(.., |range| range.start <= key).for_each(|range| part.delete_range(range));
            if self.random.draw_chance(3, 4) {
                let value = self.random.draw_chance(4, 5).then(|| self.draw_value());
                part.push_operation(&[&key], value.as_deref());
                match value {
                    Some(value) => model.insert(key, value),
                    None => model.remove(&key),
                };
            }
            parts.extend(self.random.draw_chance(1, 4).then(WriteBatch::default));
        }
        ranges.into_iter().for_each(|range| parts.last_mut().unwrap().delete_range(range));
        (parts, model)
    }

    fn draw_fault(&mut self) -> SyncFault {
        SyncFault {
            skipped_count: self.random.draw_below(10),
            failed_count: if self.random.draw_chance(1, 12) {
                [1, 2, 100][self.random.draw_below(3) as usize]
            } else {
                0
            },
            errno: if self.random.draw_chance(1, 2) { libc::EIO } else { libc::ENOSPC },
        }
    }

    /// Returns the model with the write if the engine must be reopened, and may then have it.
    fn run_write(&mut self, engine: &RocksEngine) -> Option<Model> {
        let ((parts, new_model), is_import) = (self.draw_write(), self.random.draw_chance(1, 6));
        self.count_event("import", is_import);
        loop {
            let mut append_parts = |append_part: AppendPart<'_>| parts.iter().try_for_each(append_part);
            let (result, has_failed) = run_with_fault(self.draw_fault(), || match is_import {
                true => engine.import_parts(&mut append_parts, None),
                false => engine.write_parts(&mut append_parts),
            });
            self.count_event("failed write", has_failed);
            match result {
                Ok(()) => {
                    self.model = new_model;
                    return None;
                }
                Err(StorageError::NoSpace) if self.random.draw_chance(1, 4) => {
                    return Some(self.model.clone());
                }
                Err(StorageError::NoSpace) => self.count_event("retry after no space", true),
                Err(StorageError::Io(_)) if has_failed || engine.database.resume().is_err() => {
                    return Some(new_model);
                }
                Err(error) => panic!("a write failed: {error}"),
            }
            self.check_contents(engine);
        }
    }

    fn advance_compaction(&mut self, engine: &RocksEngine) {
        let compactor = engine.get_compactor();
        if self.jobs.len() < MAX_RUNNING_JOBS && (self.jobs.is_empty() || self.random.draw_chance(1, 4)) {
            self.jobs.extend(compactor.start_job().map(|job| (job, None)));
            return;
        }
        let index = self.random.draw_below(self.jobs.len() as u64) as usize;
        match self.jobs.swap_remove(index) {
            (job, Some(result)) => compactor.finish_job(&job, result),
            (job, None) => {
                let (result, has_failed) = run_with_fault(self.draw_fault(), || compactor.run_job(&job));
                self.count_event("failed compaction", has_failed);
                let event = match (job.is_collection, job.compaction.output_level) {
                    (true, _) => "collection",
                    (false, LAST_LEVEL) => "merge into the last level",
                    (false, _) => "merge above the last level",
                };
                self.count_event(event, result.is_ok());
                self.jobs.push((job, Some(result)));
            }
        }
    }

    fn toggle_snapshot(&mut self, engine: &RocksEngine) {
        if self.snapshots.len() < 2 && self.random.draw_chance(1, 3) {
            self.snapshots.push((engine.open_snapshot(), self.model.clone()));
        } else if let Some((snapshot, _)) = self.snapshots.pop() {
            engine.close_snapshot(snapshot);
        }
    }

    /// Checks every way to read: RocksDB's iterator and lookup, and the table reader.
    fn check_contents(&mut self, engine: &RocksEngine) {
        let snapshots = self.snapshots.iter().map(|(snapshot, model)| (Some(*snapshot), model));
        for (snapshot, model) in snapshots.chain([(None, &self.model)]) {
            let entries = read_range(engine, &[1], &[2], self.random.draw_chance(1, 2), snapshot);
            for key in &self.keys {
                let [actual, expected] = [&entries, model].map(|entries| entries.get(key));
                assert!(
                    actual == expected,
                    "{key:?} has {:?} bytes in the snapshot {snapshot:?}, expected {:?}",
                    actual.map(Vec::len),
                    expected.map(Vec::len)
                );
            }
        }
        for index in self.draw_indexes() {
            let key = &self.keys[index];
            assert!(engine.get_value(key).unwrap().as_ref() == self.model.get(key), "wrong value of {key:?}");
            let end = [&self.keys[index - index % ELEMENTS.len()][..], &[0xff, 0]].concat();
            let entries = read_range(engine, key, &end, false, None);
            assert!(entries.iter().eq(self.model.range(key.clone()..end)), "wrong load from {key:?}");
        }
    }

    fn record_shape(&mut self, engine: &RocksEngine, old_boundaries: &[Vec<u8>]) {
        let boundaries = engine.get_compactor().get_layout().boundaries.0;
        self.count_event("shard split", boundaries.iter().any(|key| !old_boundaries.contains(key)));
        self.count_event("shard join", old_boundaries.iter().any(|key| !boundaries.contains(key)));
        let tables = engine.database.live_files().unwrap();
        let ends: BTreeSet<_> = tables.iter().map(|table| (table.level, &table.end_key)).collect();
        self.count_event("tables with one last key", ends.len() < tables.len());
    }

    fn open_engine(&mut self) -> RocksEngine {
        let settings = EngineSettings { checkpoint_bytes: 256 << self.random.draw_below(5), ..SETTINGS };
        RocksEngine::open_with_threads(self.path, settings, 0).unwrap()
    }

    fn run_steps(&mut self) {
        let mut engine = self.open_engine();
        for _ in 0..STEP_COUNT {
            let old_boundaries = engine.get_compactor().get_layout().boundaries.0;
            let possible_model = match self.random.draw_below(100) {
                0 => Some(self.model.clone()),
                1..8 => {
                    self.toggle_snapshot(&engine);
                    None
                }
                // Any boundaries must be correct. These are the ones of a store that has grown or shrunk suddenly.
                8..30 => {
                    for _ in 0..2 {
                        engine.get_compactor().balance_shards(1 << self.random.draw_between(10, 22));
                    }
                    None
                }
                _ => self.run_write(&engine),
            };
            if let Some(possible_model) = possible_model {
                self.count_event("restart", true);
                drop(engine);
                (self.jobs, self.snapshots) = Default::default();
                engine = self.open_engine();
                if read_range(&engine, &[1], &[2], false, None) == possible_model {
                    self.model = possible_model;
                }
            }
            for _ in 0..self.random.draw_below(7) {
                self.advance_compaction(&engine);
            }
            self.record_shape(&engine, &old_boundaries);
            self.check_contents(&engine);
        }
    }
}

fn read_range(
    engine: &RocksEngine,
    start: &[u8],
    end: &[u8],
    is_reverse: bool,
    snapshot: Option<SnapshotId>,
) -> Model {
    let mut entries = Model::new();
    let mut insert_entry = |key: &[u8], value: &[u8]| {
        assert!(entries.insert(key.to_vec(), value.to_vec()).is_none(), "the scan repeats {key:?}");
        true
    };
    engine.scan_range(Scan { start, end, is_reverse, snapshot }, &mut insert_entry).unwrap();
    entries
}

fn run_seed(seed: u64, coverage: &Mutex<Coverage>) {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), Random::new(seed));
    let objects = 0..random.draw_between(2, 10) as u8;
    let mut simulation = Simulation {
        path: directory.path(),
        keys: objects.flat_map(|object| ELEMENTS.map(|element| build_key(object, element))).collect(),
        large_value_interval: 1 << random.draw_between(1, 4),
        random,
        model: Model::new(),
        snapshots: Vec::new(),
        jobs: Vec::new(),
        coverage,
    };
    run_with_fault(SyncFault::default(), || simulation.run_steps());
}

/// `RUSHKV_ENGINE_SEEDS=start..end` selects other seeds.
#[test]
fn random_steps_match_the_model() {
    let seeds = std::env::var("RUSHKV_ENGINE_SEEDS").map_or(0..DEFAULT_SEED_COUNT, |text| {
        let (start, end) = text.split_once("..").expect("RUSHKV_ENGINE_SEEDS has the form start..end");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let (seeds, coverage) = (Mutex::new(seeds), Mutex::default());
    let run_seeds = || {
        while let Some(seed) = { lock_mutex(&seeds).next() } {
            // A panic prints the name of its thread.
            let builder = thread::Builder::new().name(format!("seed {seed}"));
            thread::scope(|scope| drop(builder.spawn_scoped(scope, || run_seed(seed, &coverage)).unwrap()));
        }
    };
    thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| drop(scope.spawn(run_seeds))));
    let coverage = coverage.into_inner().unwrap();
    println!("{coverage:?}");
    for event in EXPECTED_EVENTS {
        assert!(coverage.get(event) > Some(&0), "no step had the event {event:?}");
    }
}
