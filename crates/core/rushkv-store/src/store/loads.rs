//! The loads of the requests that run on the event loop, within the bounds of [`crate::load_memory`].

use std::collections::VecDeque;

use rushkv_types::JobProgress;
use rushkv_types::PartitionId;
use rushkv_types::driver::{Host, JobLane};

use super::jobs::{Completion, submit_job};
use super::{Store, get_partition, get_partition_mut};
use crate::load::{Load, Loaded};
use crate::load_memory::{LoadCharge, LoadMemory};
use crate::partition::Promotion;
use crate::{Call, Ticket};

/// The loads of one turn are spread over this many jobs, so that a slow read delays few others.
const LOAD_JOBS_PER_TURN: usize = 8;
const MAX_LOADS_PER_JOB: usize = 32;
/// A turn with more loads than this leaves all of them to jobs. The event loop is then busy.
const MAX_INLINE_LOADS: usize = 32;
/// While loads need no device read, waking a thread for fewer than this many costs more than it saves.
const MIN_CACHED_LOADS_PER_JOB: usize = 16;
/// Enough to occupy every thread of the read lane. Further loads wait in the store, which can still reorder them.
const MAX_SUBMITTED_LOADS: usize = 512;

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
    /// The last attempt to run loads on the event loop completed all of them.
    are_cached: bool,
    /// The job that may exceed the budget of `memory` is in flight.
    has_overdraft_job: bool,
    memory: LoadMemory,
}

impl LoadQueue {
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            queue: VecDeque::new(),
            submitted_count: 0,
            is_unsorted: false,
            are_cached: false,
            has_overdraft_job: false,
            memory: LoadMemory::new(budget_bytes),
        }
    }
}

/// The output of a job of loads.
pub(super) struct LoadJobResult {
    results: Vec<(QueuedLoad, Loaded)>,
    /// The loads that the job has left out for lack of memory.
    remaining_loads: Vec<QueuedLoad>,
    has_overdraft: bool,
    _charge: LoadCharge,
    /// The job counts as unfinished until its output has been handled.
    _progress: JobProgress,
}

impl Store {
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

    /// Performs the queued loads that need no device read, which saves each of them two wake-ups of a thread. Returns
    /// whether there were any.
    pub(super) fn run_inline_loads(&mut self, host: &mut dyn Host) -> bool {
        let queued_count = self.loads.queue.len();
        if !(1..=MAX_INLINE_LOADS).contains(&queued_count) {
            return false;
        }
        for _ in 0..queued_count {
            let queued = self.loads.queue.pop_front().expect("each queued load is visited once");
            match queued.load.read_inline(host, queued.promotion.replica, self.settings.whole_load_elements) {
                Some(loaded) => self.finish_load(queued.promotion, queued.load, loaded),
                None => self.loads.queue.push_back(queued),
            }
        }
        let loaded_count = queued_count - self.loads.queue.len();
        self.statistics.inline_load_count += loaded_count as u64;
        self.loads.are_cached = loaded_count == queued_count;
        loaded_count > 0
    }

    pub(super) fn submit_loads(&mut self, host: &mut dyn Host) {
        let has_overdraft = self.loads.memory.is_over_budget();
        if self.loads.queue.is_empty() || (has_overdraft && self.loads.has_overdraft_job) {
            return;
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
        let min_job_size = if self.loads.are_cached { MIN_CACHED_LOADS_PER_JOB } else { 1 };
        let job_size = match has_overdraft {
            true => MAX_LOADS_PER_JOB,
            false => loads.len().div_ceil(LOAD_JOBS_PER_TURN).clamp(min_job_size, MAX_LOADS_PER_JOB),
        };
        let mut loads = loads.into_iter();
        while loads.len() > 0 {
            self.submit_load_job(host, loads.by_ref().take(job_size).collect(), has_overdraft);
        }
    }

    pub(super) fn finish_load_job(&mut self, result: LoadJobResult) {
        self.loads.submitted_count -= result.results.len() + result.remaining_loads.len();
        self.loads.has_overdraft_job &= !result.has_overdraft;
        self.loads.is_unsorted |= !result.remaining_loads.is_empty();
        result.remaining_loads.into_iter().rev().for_each(|queued| self.loads.queue.push_front(queued));
        for (queued, loaded) in result.results {
            self.finish_load(queued.promotion, queued.load, loaded);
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

    fn submit_load_job(&mut self, host: &mut dyn Host, loads: Vec<QueuedLoad>, has_overdraft: bool) {
        self.loads.has_overdraft_job |= has_overdraft;
        let (memory, whole_load_elements) = (self.loads.memory.clone(), self.settings.whole_load_elements);
        let max_bytes = self.settings.get_max_load_job_bytes();
        let progress = JobProgress::default();
        self.submitted_reads.push(progress.clone());
        submit_job(host, JobLane::Read, move |engine| {
            let (mut results, mut charge) = (Vec::with_capacity(loads.len()), memory.create_charge(0));
            let mut loads = loads.into_iter();
            while charge.get_byte_count() <= max_bytes
                && (has_overdraft || !memory.is_over_budget())
                && let Some(queued) = loads.next()
            {
                progress.begin_step();
                let loaded =
                    queued.load.read_engine(engine, queued.promotion.replica, whole_load_elements)?;
                charge.add_bytes(loaded.get_byte_count());
                results.push((queued, loaded));
            }
            Ok(Completion::Loaded(LoadJobResult {
                results,
                remaining_loads: loads.collect(),
                has_overdraft,
                _charge: charge,
                _progress: progress,
            }))
        });
    }
}
