//! The loads of the requests that run on the event loop, within the bounds of [`crate::load_memory`].
//!
//! Most misses need one load from the page cache. That is *immediate*: it ends within the attempt of its request, which needs
//! no ticket, no further turn and no further confirmation. Nothing is evicted before the request has used it.

use std::collections::VecDeque;

use rushkv_types::JobProgress;
use rushkv_types::PartitionId;
use rushkv_types::driver::{AttemptScan, Host, JobOutput, ScanJob, ScanOutcome};
use rushkv_types::storage::{Engine, StorageResult};

use super::jobs::Completion;
use super::{Store, get_partition, get_partition_mut};
use crate::load::{Load, Loaded};
use crate::load_memory::{LoadCharge, LoadMemory};
use crate::partition::Promotion;
use crate::{Call, Ticket};

/// The loads of one turn are spread over this many jobs, so that a slow read delays few others.
const LOAD_JOBS_PER_TURN: usize = 8;
const MAX_LOADS_PER_JOB: usize = 32;
/// Waking a thread for fewer loads than this costs more than it saves. Their device reads overlap.
const MIN_LOADS_PER_JOB: usize = 16;
/// Enough to occupy every thread of the read lane. Further loads wait in the store, which can still reorder them.
const MAX_SUBMITTED_LOADS: usize = 512;
/// After a turn with more than [`crate::StoreSettings::max_inline_loads`], this many have no immediate load. A saturated event
/// loop thus leaves its loads to other cores.
const PAUSED_TURN_COUNT: usize = 16;

struct QueuedLoad {
    /// The first request that has waited for it.
    ticket: Ticket,
    promotion: Promotion,
    load: Load,
}

/// The loads of all partitions that have not finished.
pub(super) struct LoadQueue {
    /// The loads that have not been submitted, and the number of those that jobs have.
    queue: VecDeque<QueuedLoad>,
    submitted_count: usize,
    /// A job has returned loads to the front of the queue, which may have passed older ones.
    is_unsorted: bool,
    /// The job that may exceed the budget of `memory` is in flight.
    has_overdraft_job: bool,
    memory: LoadMemory,
    /// The loads of this turn that were attempted as immediate ones.
    immediate_count: usize,
    /// The remaining turns without immediate loads.
    paused_turn_count: usize,
}

impl LoadQueue {
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            queue: VecDeque::new(),
            submitted_count: 0,
            is_unsorted: false,
            has_overdraft_job: false,
            memory: LoadMemory::new(budget_bytes),
            immediate_count: 0,
            paused_turn_count: 0,
        }
    }
}

enum LoadState {
    Unread,
    Loaded(Loaded),
    /// The job has left the load out for lack of memory.
    Skipped,
}

/// A job of loads, and then its output.
pub(super) struct LoadJob {
    loads: Vec<(QueuedLoad, LoadState)>,
    whole_load_elements: usize,
    /// The size from which the job starts no further load.
    max_bytes: usize,
    has_overdraft: bool,
    memory: LoadMemory,
    charge: LoadCharge,
    /// The job counts as unfinished until its output has been handled.
    progress: JobProgress,
}

impl LoadJob {
    /// Performs the load at `index` with `read_load`, unless it is finished or the memory is exhausted.
    fn run_load<E>(
        &mut self,
        index: usize,
        read_load: impl FnOnce(&QueuedLoad, usize) -> Result<Loaded, E>,
    ) -> Result<(), E> {
        let (queued, state @ LoadState::Unread) = &mut self.loads[index] else { return Ok(()) };
        if self.charge.get_byte_count() > self.max_bytes
            || (!self.has_overdraft && self.memory.is_over_budget())
        {
            *state = LoadState::Skipped;
            return Ok(());
        }
        self.progress.begin_step();
        let loaded = read_load(queued, self.whole_load_elements)?;
        self.charge.add_bytes(loaded.get_byte_count());
        *state = LoadState::Loaded(loaded);
        Ok(())
    }
}

impl ScanJob for LoadJob {
    fn get_scan_count(&self) -> usize {
        self.loads.len()
    }

    fn attempt_scan(&mut self, index: usize, attempt: AttemptScan<'_>) -> ScanOutcome {
        let result = self.run_load(index, |queued, whole_load_elements| {
            queued.load.attempt_read(attempt, queued.promotion.replica, whole_load_elements)
        });
        if result == Err(ScanOutcome::Declined) && self.loads.len() == 1 {
            // The wait for a thread is no step that could hang.
            self.progress.run_step(|| ());
        }
        result.err().unwrap_or(ScanOutcome::Complete)
    }

    fn finish_job(mut self: Box<Self>, engine: Option<&dyn Engine>) -> JobOutput {
        let result = (0..self.loads.len()).try_for_each(|index| {
            self.run_load(index, |queued, whole_load_elements| {
                let engine = engine.expect("a job with an unread load gets the engine");
                queued.load.read_engine(engine, queued.promotion.replica, whole_load_elements)
            })
        });
        Box::<StorageResult<Completion>>::new(result.map(|()| Completion::Loaded(self)))
    }
}

impl Store {
    /// Returns the ticket under which the request waits for `loads`, or `None` if they are already in the cache.
    pub(super) fn start_loads(
        &mut self,
        host: Option<&mut (dyn Host + '_)>,
        call: Call,
        loads: Vec<Load>,
        seed: u64,
    ) -> Option<Ticket> {
        let partition = get_partition(&self.partitions, call.partition);
        // A request that has waited keeps its loads pinned, so it makes progress however small the cache is.
        if let (Some(host), [load], None) = (host, &loads[..], call.ticket)
            && self.loads.paused_turn_count == 0
            && self.loads.immediate_count < self.settings.max_inline_loads
            && self.loads.submitted_count < MAX_SUBMITTED_LOADS
            && !self.loads.memory.is_over_budget()
            && !partition.loads.contains_key(load)
        {
            let queued = QueuedLoad {
                ticket: self.last_ticket + 1,
                promotion: partition.promotion,
                load: load.clone(),
            };
            self.loads.immediate_count += 1;
            let (job, progress) = self.create_load_job([queued].into_iter(), false);
            match host.run_scan_job(job, true).map(JobOutput::downcast::<StorageResult<Completion>>) {
                Some(output) => {
                    if let Ok(Ok(Completion::Loaded(job))) = output.map(|output| *output)
                        && let [(_, LoadState::Loaded(loaded))] = &job.loads[..]
                    {
                        self.statistics.miss_count += 1;
                        self.statistics.inline_load_count += 1;
                        self.update_partition(call.partition, |partition, workspace| {
                            loaded.merge_into(&mut partition.cache, load.get_key(), 0, workspace)
                        });
                        return None;
                    }
                }
                None => {
                    self.loads.submitted_count += 1;
                    self.submitted_reads.push(progress);
                    let partition = get_partition_mut(&mut self.partitions, call.partition);
                    partition.loads.insert(load.clone(), Default::default());
                }
            }
        }
        Some(self.wait_for_loads(call, loads, seed))
    }

    pub(super) fn wait_for_loads(&mut self, call: Call, loads: Vec<Load>, seed: u64) -> Ticket {
        assert!(!loads.is_empty(), "a miss names what is missing");
        self.statistics.miss_count += 1;
        let ticket = self.begin_wait(call.partition, call.ticket, loads.len());
        let partition = get_partition_mut(&mut self.partitions, call.partition);
        let waiter = partition.waiters.get_mut(&ticket).expect("the wait has begun");
        waiter.seed = Some(seed);
        partition.pinned_loads.insert_request(ticket, &self.loads.memory);
        // A request that needs several rounds of loads must not wait for a backlog in each of them.
        let has_waited = waiter.attempt_count > 1;
        for load in loads {
            let tickets = partition.loads.entry(load).or_insert_with_key(|load| {
                let queued = QueuedLoad { ticket, promotion: partition.promotion, load: load.clone() };
                match has_waited {
                    true => self.loads.queue.push_front(queued),
                    false => self.loads.queue.push_back(queued),
                }
                Default::default()
            });
            tickets.push(ticket);
        }
        ticket
    }

    /// Returns whether the request with `ticket` has loaded so much that it must continue in a job.
    #[inline]
    pub(super) fn exceeds_inline_loads(&self, id: PartitionId, ticket: Ticket) -> bool {
        get_partition(&self.partitions, id).pinned_loads.get_loaded_bytes(ticket)
            > self.settings.get_max_inline_load_bytes()
    }

    /// Starts the queued loads, and returns whether any has already finished.
    pub(super) fn submit_loads(&mut self, host: &mut dyn Host) -> bool {
        let (queued_count, max_inline_count) = (self.loads.queue.len(), self.settings.max_inline_loads);
        let load_count = std::mem::take(&mut self.loads.immediate_count) + queued_count;
        // One queued load is that of a pipeline, whose later requests wait for it. A thread would only delay them.
        let is_busy = load_count > max_inline_count && queued_count > max_inline_count.min(1);
        self.loads.paused_turn_count =
            if is_busy { PAUSED_TURN_COUNT } else { self.loads.paused_turn_count.saturating_sub(1) };
        let has_overdraft = self.loads.memory.is_over_budget();
        if self.loads.queue.is_empty() || (has_overdraft && self.loads.has_overdraft_job) {
            return false;
        }
        // What a request loads stays pinned until all older requests have finished.
        if std::mem::take(&mut self.loads.is_unsorted) {
            self.loads.queue.make_contiguous().sort_by_key(|queued| queued.ticket);
        }
        let max_count = match has_overdraft {
            true => MAX_LOADS_PER_JOB,
            false => MAX_SUBMITTED_LOADS.saturating_sub(self.loads.submitted_count),
        };
        let loads: Vec<_> = std::iter::from_fn(|| self.pop_needed_load()).take(max_count).collect();
        self.loads.submitted_count += loads.len();
        // A few loads are cheapest on the event loop, where each saves two wake-ups of a thread.
        let may_run_inline = !is_busy && !has_overdraft;
        let job_size = match has_overdraft {
            _ if may_run_inline => 1,
            true => MAX_LOADS_PER_JOB,
            false => loads.len().div_ceil(LOAD_JOBS_PER_TURN).clamp(MIN_LOADS_PER_JOB, MAX_LOADS_PER_JOB),
        };
        let (mut loads, mut has_loaded) = (loads.into_iter(), false);
        while loads.len() > 0 {
            self.loads.has_overdraft_job |= has_overdraft;
            let (job, progress) = self.create_load_job(loads.by_ref().take(job_size), has_overdraft);
            match host.run_scan_job(job, may_run_inline) {
                Some(output) => {
                    (has_loaded, self.statistics.inline_load_count) =
                        (true, self.statistics.inline_load_count + 1);
                    self.handle_job(host, output);
                }
                None => self.submitted_reads.push(progress),
            }
        }
        has_loaded
    }

    fn create_load_job(
        &self,
        loads: impl Iterator<Item = QueuedLoad>,
        has_overdraft: bool,
    ) -> (Box<LoadJob>, JobProgress) {
        let progress = JobProgress::default();
        let job = Box::new(LoadJob {
            loads: loads.map(|queued| (queued, LoadState::Unread)).collect(),
            whole_load_elements: self.settings.whole_load_elements,
            max_bytes: self.settings.get_max_load_job_bytes(),
            has_overdraft,
            memory: self.loads.memory.clone(),
            charge: self.loads.memory.create_charge(0),
            progress: progress.clone(),
        });
        (job, progress)
    }

    pub(super) fn finish_load_job(&mut self, job: LoadJob) {
        self.loads.submitted_count -= job.loads.len();
        self.loads.has_overdraft_job &= !job.has_overdraft;
        let mut skipped_count = 0;
        for (queued, state) in job.loads {
            if let LoadState::Loaded(loaded) = state {
                self.finish_load(queued.promotion, queued.load, loaded);
            } else {
                self.loads.queue.insert(skipped_count, queued);
                (skipped_count, self.loads.is_unsorted) = (skipped_count + 1, true);
            }
        }
    }

    pub(super) fn finish_load(&mut self, promotion: Promotion, load: Load, loaded: Loaded) {
        if !self.is_current(promotion) {
            return;
        }
        let (id, byte_count) = (promotion.partition, loaded.get_byte_count());
        let partition = get_partition_mut(&mut self.partitions, id);
        if !partition.is_open {
            // The job that has the cache may take seconds, for which deferred loads must not use up the budget.
            if self.loads.memory.is_over_budget() {
                return self.abandon_load(id, &load);
            }
            return partition.deferred_loads.push((
                load,
                loaded,
                self.loads.memory.create_charge(byte_count),
            ));
        }
        let tickets = self.update_partition(id, |partition, workspace| {
            let tickets = partition.loads.remove(&load).expect("a load in flight is registered");
            let newest_ticket = *tickets.iter().max().expect("a request waits for each load");
            loaded.merge_into(&mut partition.cache, load.get_key(), newest_ticket, workspace);
            partition.pinned_loads.record_load(&tickets, newest_ticket, byte_count);
            tickets
        });
        tickets.into_iter().for_each(|ticket| self.finish_wait(id, ticket));
    }

    /// Removes the next load from the queue. It abandons those whose requests have all loaded too much.
    fn pop_needed_load(&mut self) -> Option<QueuedLoad> {
        loop {
            let queued = self.loads.queue.pop_front()?;
            let id = queued.promotion.partition;
            let is_unneeded = self.loads.memory.get_used_bytes() > self.settings.get_max_inline_load_bytes()
                && self.is_current(queued.promotion)
                && get_partition(&self.partitions, id).loads[&queued.load]
                    .iter()
                    .all(|&ticket| self.exceeds_inline_loads(id, ticket));
            if !is_unneeded {
                return Some(queued);
            }
            self.abandon_load(id, &queued.load);
        }
    }

    /// Ends the wait for `load` without its data. The next attempt of each request finds what it still lacks.
    fn abandon_load(&mut self, id: PartitionId, load: &Load) {
        let tickets = get_partition_mut(&mut self.partitions, id).loads.remove(load);
        tickets
            .expect("a load in flight is registered")
            .into_iter()
            .for_each(|ticket| self.finish_wait(id, ticket));
    }
}
