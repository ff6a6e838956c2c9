//! The threads that run compactions, and the state of the tree that they share with writers.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rushkv_runtime::lower_thread_priority;
use rushkv_runtime::{compute_working_bytes, read_free_bytes};
use rushkv_types::storage::StorageError;
use rust_rocksdb::{CompactionOptions, DB, ErrorKind};

use super::debt::TreeShape;
use super::garbage::{GarbageLedger, WriteGarbage};
use super::garbage_file::write_estimates;
use super::manifest::ManifestMarker;
use super::merge_service::{MergeContext, run_with_context};
use super::pacing::Pacer;
use super::picker::{Compaction, MAX_BACKLOG_RUNS, MAX_RUNS, MIN_GARBAGE_BYTES, Picker, PickerLimits};
use super::reclaim::TableReclaimer;
use super::shards::{Boundaries, Table};
use super::tables::{TableReader, read_max_value_bytes};
use super::{EngineSettings, convert_error, lock_mutex};

pub(super) const THREAD_COUNT: usize = 4;
/// Unless compaction is urgent or keeps up with a bulk load, only this many may exceed the size of a checkpoint. They can
/// take minutes, during which new runs keep arriving in all shards.
const MAX_LARGE_COMPACTIONS: usize = 2;
/// Outside `SCHED_IDLE`, all threads together have about the weight of a checkpoint. With more, the scheduler balances them by
/// putting two event loops on one core. See `journal/bugs/0.4.0-U2-false-failovers-under-load.md`.
const NICE_INCREMENT: i32 = 10;
/// This fraction of the tables may be garbage. A byte of it then costs about four bytes of compaction.
const GARBAGE_DIVISOR: u64 = 8;
/// The same for an idle server, and the fraction of the free space on a full disk.
const MIN_GARBAGE_DIVISOR: u64 = 20;
/// A compaction of this size may start beside others on an almost full disk.
const SMALL_COMPACTION_BYTES: u64 = 64 << 20;
/// The buffers of all compactions may have this multiple of the block cache. One compaction may exceed it, and those with
/// at most [`USUAL_BUFFER_BYTES`] never wait.
const BUFFER_BUDGET_FACTOR: usize = 2;
const USUAL_BUFFER_BYTES: u64 = 2 << 20;
/// Free space, snapshots and the write rate change without a notification.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const CONFLICT_DELAY: Duration = Duration::from_millis(100);
const ERROR_DELAY: Duration = Duration::from_secs(5);

/// How a write is divided into tables, and the estimate of its garbage, which is still empty.
pub(super) struct WriteLayout {
    pub boundaries: Boundaries,
    /// `None` for a single table: while level 0 has a table of several shards, all new ones enter it.
    pub table_bytes: Option<u64>,
    pub garbage: WriteGarbage,
}

pub(super) struct Job {
    pub compaction: Compaction,
    pub is_collection: bool,
    table_bytes: u64,
    /// The disk space for the output at the start.
    max_output_bytes: u64,
    /// The end of the shard, whose index may change meanwhile.
    shard_end: Option<Vec<u8>>,
}

struct State {
    /// In the order that [`Picker`] needs.
    tables: Vec<Table>,
    boundaries: Boundaries,
    garbage: GarbageLedger,
    jobs: Vec<Arc<Job>>,
    /// `None` until the first write, which is that of recovery. No debt may slow it, and on a full disk it needs the space first.
    resumes_at: Option<Instant>,
    /// An idle server has reached its limit of garbage, and now collects down to a [`GARBAGE_DIVISOR`]th of that.
    is_purging: bool,
}

impl State {
    fn sum_table_bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.byte_count).sum()
    }

    fn balance_shards(&mut self, shard_bytes: u64) {
        let old_boundaries = self.boundaries.clone();
        self.boundaries.balance_shards(&self.tables, shard_bytes);
        self.garbage.move_to_shards(&old_boundaries, &self.boundaries);
    }
}

struct Tree {
    database: &'static DB,
    settings: EngineSettings,
    pacer: Pacer,
    reclaimer: TableReclaimer,
    reader: Arc<TableReader>,
    marker: Arc<Mutex<ManifestMarker>>,
    state: Mutex<State>,
    work_signal: Condvar,
    /// It is set under the lock of `state`.
    is_stopping: Arc<AtomicBool>,
}

/// Owns the threads. It must be dropped before the database.
pub(super) struct Compactor {
    tree: Arc<Tree>,
    threads: Vec<JoinHandle<()>>,
}

impl Compactor {
    pub fn start(
        database: &'static DB,
        settings: EngineSettings,
        pacer: Pacer,
        reader: Arc<TableReader>,
        marker: Arc<Mutex<ManifestMarker>>,
        thread_count: usize,
    ) -> io::Result<Self> {
        let tables = list_tables(database, &[], &[]).map_err(io::Error::other)?;
        let boundaries = Boundaries::from_tables(&tables);
        let garbage = GarbageLedger::estimate_from_tables(database, &tables, &boundaries);
        let (jobs, resumes_at) = (Vec::new(), None);
        let state = Mutex::new(State { tables, boundaries, garbage, jobs, resumes_at, is_purging: false });
        let (reclaimer, work_signal, is_stopping) =
            (TableReclaimer::start()?, Condvar::new(), Arc::default());
        let tree = Arc::new(Tree {
            database,
            settings,
            pacer,
            reclaimer,
            reader,
            marker,
            state,
            work_signal,
            is_stopping,
        });
        tree.refresh_state(&mut lock_mutex(&tree.state));
        let mut compactor = Self { tree, threads: Vec::new() };
        for index in 0..thread_count {
            let (tree, timeout) =
                (compactor.tree.clone(), if index == 0 { POLL_INTERVAL } else { Duration::MAX });
            let builder = thread::Builder::new().name("compaction".to_owned());
            compactor.threads.push(builder.spawn(move || tree.run_worker(timeout))?);
        }
        Ok(compactor)
    }

    pub fn get_layout(&self) -> WriteLayout {
        let state = lock_mutex(&self.tree.state);
        let mut level_zero = state.tables.iter().take_while(|table| table.level == 0);
        let is_sharded = level_zero.all(|table| state.boundaries.count_crossings(table) == 0);
        let table_bytes = self.tree.settings.compute_table_bytes(&state.tables);
        WriteLayout {
            boundaries: state.boundaries.clone(),
            table_bytes: is_sharded.then_some(table_bytes),
            garbage: WriteGarbage::new(state.boundaries.clone(), &state.tables),
        }
    }

    /// Records a finished write.
    pub fn record_write(&self, garbage: Option<WriteGarbage>) {
        let mut state = lock_mutex(&self.tree.state);
        if let Some(garbage) = garbage {
            state.garbage.add_write(self.tree.database.latest_sequence_number(), garbage);
        }
        state.resumes_at.get_or_insert_with(Instant::now);
        self.tree.refresh_state(&mut state);
        self.tree.report_shape(&mut state);
        self.tree.save_garbage(&state);
        self.tree.work_signal.notify_one();
    }
}

/// The steps of a worker, for a test that takes the place of the threads.
#[cfg(test)]
impl Compactor {
    pub fn start_job(&self) -> Option<Arc<Job>> {
        let mut state = lock_mutex(&self.tree.state);
        state.resumes_at = Some(Instant::now());
        self.tree.start_job(&mut state)
    }

    pub fn balance_shards(&self, shard_bytes: u64) {
        lock_mutex(&self.tree.state).balance_shards(shard_bytes);
    }

    pub fn run_job(&self, job: &Job) -> Result<u64, rust_rocksdb::Error> {
        self.tree.run_compaction(job)
    }

    pub fn finish_job(&self, job: &Arc<Job>, result: Result<u64, rust_rocksdb::Error>) {
        drop(self.tree.finish_job(job, result));
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        let state = lock_mutex(&self.tree.state);
        self.tree.is_stopping.store(true, Ordering::Relaxed);
        drop(state);
        self.tree.work_signal.notify_all();
        self.tree.database.cancel_all_background_work(false);
        self.threads.drain(..).for_each(|thread| thread.join().expect("a compaction does not panic"));
    }
}

fn list_tables(
    database: &DB,
    old_tables: &[Table],
    jobs: &[Arc<Job>],
) -> Result<Vec<Table>, rust_rocksdb::Error> {
    let busy_names: HashSet<_> = jobs.iter().flat_map(|job| &job.compaction.input_names).collect();
    let old_sizes: HashMap<_, _> =
        old_tables.iter().map(|table| (&table.name, table.max_value_bytes)).collect();
    let read_size = |name: &str| read_max_value_bytes(&database.path().join(name.trim_start_matches('/')));
    let tables = database.live_files()?.into_iter().map(|file| Table {
        is_busy: busy_names.contains(&file.name),
        max_value_bytes: (old_sizes.get(&file.name).copied())
            .or_else(|| read_size(&file.name))
            .unwrap_or(usize::MAX),
        name: file.name,
        level: file.level as usize,
        byte_count: file.size as u64,
        entry_count: file.num_entries,
        first_key: file.start_key.unwrap_or_default(),
        last_key: file.end_key.unwrap_or_default(),
    });
    Ok(tables.collect())
}

impl Tree {
    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    fn refresh_state(&self, state: &mut State) {
        match list_tables(self.database, &state.tables, &state.jobs) {
            Ok(tables) => state.tables = tables,
            Err(error) => tracing::warn!(%error, "cannot list the tables"),
        }
        state.balance_shards(self.settings.compute_shard_bytes(&state.tables));
    }

    /// Stores the garbage that a restart would find, which ends all snapshots and compactions.
    fn save_garbage(&self, state: &State) {
        let mut shard_bytes = state.garbage.sum_with_retained_writes(&state.boundaries);
        for job in &state.jobs {
            shard_bytes[state.boundaries.find_shard_by_end(job.shard_end.as_ref())] +=
                job.compaction.garbage_bytes;
        }
        write_estimates(self.database.path(), &state.boundaries, &shard_bytes);
    }

    fn compute_limits(&self, state: &State) -> PickerLimits {
        let table_bytes = state.sum_table_bytes();
        let free_bytes = read_free_bytes(self.database.path()).unwrap_or(u64::MAX);
        let spare_bytes = free_bytes
            .saturating_sub(compute_working_bytes(table_bytes, self.settings.get_max_working_bytes()));
        let pacer = self.pacer.lock_state();
        let (is_idle, is_bulk_load) = (pacer.debt.is_idle(), pacer.debt.is_bulk_load());
        let is_urgent = pacer.debt.get_compaction_rate(self.pacer.are_writers_held()).is_none();
        drop(pacer);
        let usual_garbage_bytes = match is_idle {
            true => table_bytes / MIN_GARBAGE_DIVISOR,
            false => (table_bytes / GARBAGE_DIVISOR).max(self.settings.get_burst_bytes()),
        };
        // A compaction keeps all tables that existed at its start, also those that others have replaced since.
        let held_bytes: u64 = state.jobs.iter().map(|job| 2 * job.compaction.input_bytes).sum();
        let small_bytes = free_bytes.saturating_sub(held_bytes).min(SMALL_COMPACTION_BYTES);
        let large_jobs =
            state.jobs.iter().filter(|job| job.compaction.input_bytes > self.settings.checkpoint_bytes);
        let allows_large = is_urgent || is_bulk_load || large_jobs.count() < MAX_LARGE_COMPACTIONS;
        let buffer_bytes: u64 = state.jobs.iter().map(|job| job.compaction.buffer_bytes).sum();
        let buffer_budget = (BUFFER_BUDGET_FACTOR * self.settings.block_cache_bytes) as u64;
        PickerLimits {
            max_buffer_bytes: match buffer_bytes <= THREAD_COUNT as u64 * USUAL_BUFFER_BYTES {
                true => u64::MAX,
                false => buffer_budget.saturating_sub(buffer_bytes).max(USUAL_BUFFER_BYTES),
            },
            max_start_bytes: if allows_large { u64::MAX } else { self.settings.checkpoint_bytes },
            max_runs: if self.pacer.are_writers_held() || is_bulk_load { MAX_BACKLOG_RUNS } else { MAX_RUNS },
            max_garbage_bytes: usual_garbage_bytes
                .min((spare_bytes / 2).max(free_bytes / MIN_GARBAGE_DIVISOR))
                .max(MIN_GARBAGE_BYTES),
            max_input_bytes: self.settings.get_max_compaction_bytes(),
            max_output_bytes: match held_bytes {
                0 => free_bytes,
                _ => spare_bytes.saturating_sub(held_bytes).max(small_bytes),
            },
        }
    }

    /// Reports the shape of the tree to the pacer, and returns the limits that now apply.
    fn report_shape(&self, state: &mut State) -> PickerLimits {
        let oldest_snapshot = self.database.property_int_value("rocksdb.oldest-snapshot-sequence");
        state.garbage.release_writes(
            oldest_snapshot.ok().flatten().filter(|sequence| *sequence > 0),
            &state.boundaries,
        );
        let (mut limits, garbage_bytes) = (self.compute_limits(state), state.garbage.get_shard_bytes());
        let picker = Picker::new(&state.tables, &state.boundaries, garbage_bytes);
        let collected_bytes: u64 = state.jobs.iter().map(|job| job.compaction.garbage_bytes).sum();
        let garbage_bytes = picker.sum_garbage_bytes() + collected_bytes;
        let low_bytes = limits.max_garbage_bytes / GARBAGE_DIVISOR;
        state.is_purging = self.pacer.lock_state().debt.is_idle()
            && garbage_bytes >= if state.is_purging { low_bytes } else { limits.max_garbage_bytes };
        if state.is_purging {
            limits.max_garbage_bytes = low_bytes;
        }
        let shape = TreeShape {
            run_count: picker.count_runs(),
            pending_bytes: picker.estimate_pending_bytes(),
            garbage_ratio: garbage_bytes as f64 / limits.max_garbage_bytes as f64,
        };
        self.pacer.lock_state().debt.shape = shape;
        limits
    }

    /// Chooses the next compaction, and reserves its inputs.
    fn start_job(&self, state: &mut State) -> Option<Arc<Job>> {
        let resumes_at = state.resumes_at?;
        let limits = self.report_shape(state);
        let picker = Picker::new(&state.tables, &state.boundaries, state.garbage.get_shard_bytes());
        let is_urgent =
            self.pacer.lock_state().debt.get_compaction_rate(self.pacer.are_writers_held()).is_none();
        if Instant::now() < resumes_at {
            return None;
        }
        let may_collect = state.jobs.iter().filter(|job| job.is_collection).count() <= usize::from(is_urgent);
        let collection = may_collect.then(|| picker.pick_collection(limits)).flatten();
        let is_collection = collection.is_some();
        let compaction = collection.or_else(|| picker.pick_merge(limits))?;
        for table in &mut state.tables {
            table.is_busy |= compaction.input_names.contains(&table.name);
        }
        if let Some(index) = compaction.shard_index.filter(|_| compaction.garbage_bytes > 0) {
            // The estimate may exceed the size of the shard.
            state.garbage.remove_bytes(index, u64::MAX);
        }
        let shard_end = compaction.shard_index.and_then(|index| state.boundaries.0.get(index).cloned());
        let table_bytes = self.settings.compute_table_bytes(&state.tables);
        state.jobs.push(Arc::new(Job {
            compaction,
            is_collection,
            table_bytes,
            max_output_bytes: limits.max_output_bytes,
            shard_end,
        }));
        state.jobs.last().cloned()
    }

    /// Returns the size of the output.
    fn run_compaction(&self, Job { compaction, table_bytes, .. }: &Job) -> Result<u64, rust_rocksdb::Error> {
        let mut options = CompactionOptions::default();
        options.set_output_file_size_limit(*table_bytes);
        let inputs = self.reclaimer.open_tables(self.database.path(), &compaction.input_names);
        let context = MergeContext {
            database: self.database,
            pacer: self.pacer.clone(),
            boundaries: lock_mutex(&self.state).boundaries.clone(),
            table_bytes: *table_bytes,
            uses_direct_io: self.settings.uses_direct_io,
            is_cancelled: self.is_stopping.clone(),
        };
        let result = run_with_context(context, || {
            self.database.compact_files(&options, &compaction.input_names, compaction.output_level as i32)
        })?;
        self.reader.refresh_tables();
        self.reclaimer.reclaim_tables(inputs);
        // The inputs are gone, so a start without this compaction's record would delete the only copy of their data.
        if let Err(error) = lock_mutex(&self.marker).record_commits(self.database) {
            tracing::warn!(%error, "cannot record a finished compaction; the next write records it");
        }
        Ok(result.output_files.iter().filter_map(|path| Some(std::fs::metadata(path).ok()?.len())).sum())
    }

    fn finish_job(&self, job: &Arc<Job>, result: Result<u64, rust_rocksdb::Error>) -> MutexGuard<'_, State> {
        // A compaction that ran out of space stops all writes and compactions until this call.
        if result.is_err() && !self.is_stopping() {
            self.database.resume().ok();
        }
        let mut state = lock_mutex(&self.state);
        let Compaction { input_bytes, garbage_bytes, shard_index, .. } = job.compaction;
        tracing::debug!(
            input_count = job.compaction.input_names.len(),
            input_bytes,
            garbage_bytes,
            output_level = job.compaction.output_level,
            job.is_collection,
            shard_count = state.boundaries.0.len() + 1,
            ?result,
            "a compaction ended"
        );
        let index = shard_index.map(|_| state.boundaries.find_shard_by_end(job.shard_end.as_ref()));
        match (result, index) {
            (Ok(output_bytes), Some(index)) if garbage_bytes == 0 => {
                state.garbage.remove_bytes(index, input_bytes.saturating_sub(output_bytes))
            }
            (Ok(_), _) => {}
            (Err(error), _) => {
                // An output that did not fit shows that the estimate was too high. Each repetition would fill the disk.
                let garbage_bytes = match input_bytes.checked_sub(job.max_output_bytes.saturating_add(1)) {
                    Some(max_bytes) if convert_error(error.clone()) == StorageError::NoSpace => {
                        garbage_bytes.min(max_bytes)
                    }
                    _ => garbage_bytes,
                };
                index.inspect(|&index| state.garbage.restore_bytes(index, garbage_bytes));
                // RocksDB may add inputs, which can be busy.
                let is_conflict = error.kind() == ErrorKind::Aborted;
                if !is_conflict && !self.is_stopping() {
                    tracing::warn!(%error, input_bytes, "a compaction failed");
                }
                state.resumes_at =
                    Some(Instant::now() + if is_conflict { CONFLICT_DELAY } else { ERROR_DELAY });
            }
        }
        state.jobs.retain(|other| !Arc::ptr_eq(other, job));
        self.refresh_state(&mut state);
        self.save_garbage(&state);
        state
    }

    fn run_worker(&self, idle_timeout: Duration) {
        lower_thread_priority(NICE_INCREMENT);
        let mut state = lock_mutex(&self.state);
        while !self.is_stopping() {
            state = match self.start_job(&mut state) {
                Some(job) => {
                    drop(state);
                    self.work_signal.notify_one();
                    self.finish_job(&job, self.run_compaction(&job))
                }
                None => {
                    self.work_signal.wait_timeout(state, idle_timeout).expect("the lock is not poisoned").0
                }
            };
        }
    }
}
