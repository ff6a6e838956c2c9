//! What a [`Store`] does at the end of a turn: bounded eviction and deallocation, and the paced expiry sweep.

use std::ops::Bound::{Excluded, Unbounded};

use rushkv_commands::Keyspace;
use rushkv_types::driver::{Host, JobLane};
use rushkv_types::{Duration, Instant, PartitionId, WallTime};

use super::jobs::{Completion, submit_job};
use super::{Store, get_partition_mut};
use crate::sweep::{SweepStep, find_expired_keys};
use crate::{Mode, Ticket};

/// The number of buckets that eviction examines in one turn, which takes about 100 µs. It is four times as many
/// while the cache exceeds its budget.
const EVICTION_COST_PER_TURN: usize = 512;
/// The pause of eviction after it has found everything pinned.
const EVICTION_BACKOFF: Duration = Duration::from_millis(50);
/// The number of partitions that the sweep examines for keys with an expiry in one turn.
const SWEEP_PARTITIONS_PER_TURN: usize = 64;
/// An unfinished pass gets up to this many steps in a row, so a large keyspace gets more steps than a small one.
const MAX_CONSECUTIVE_SWEEP_STEPS: usize = 32;

/// The position of the clock hand among the partitions.
#[derive(Default)]
pub(super) struct EvictionState {
    partition: PartitionId,
    /// The number of partitions that the hand has left since it last evicted something.
    idle_partition_count: usize,
    pub paused_until: Instant,
    /// The size of the unpersisted objects that the hand has passed in this revolution, since the last checkpoint.
    pub unpersisted_bytes: usize,
}

/// The progress of the sweep, which visits both keyspaces of each partition in turn with one job at a time.
pub(super) struct SweepState {
    hand: (PartitionId, Keyspace),
    /// The number of steps since the hand has moved.
    step_count: usize,
    /// The latest keyspace that the hand has left in the middle of a pass.
    interrupted_pass: Option<(PartitionId, Keyspace)>,
    /// The ticket of the job in flight.
    pub ticket: Option<Ticket>,
    pub deadline: Instant,
}

impl Default for SweepState {
    fn default() -> Self {
        Self {
            hand: (PartitionId::FIRST, Keyspace::Hidden),
            step_count: 0,
            interrupted_pass: None,
            ticket: None,
            deadline: Instant::ZERO,
        }
    }
}

impl Store {
    /// Runs or submits the loads of this turn, evicts and sweeps. Returns the time by which it must be called again.
    pub fn finish_turn(&mut self, host: &mut dyn Host, wall_time: WallTime) -> Instant {
        for (id, ticket) in self.ready_tickets.drain(..) {
            self.memory_queue.grant.take_if(|(granted_ticket, _)| *granted_ticket == ticket);
            if let Some(partition) = &mut self.partitions[id]
                && partition.waiters.get(&ticket).is_some_and(|waiter| waiter.wait_count == 0)
            {
                partition.waiters.remove(&ticket);
                partition.pinned_loads.remove_request(ticket);
            }
        }
        let has_loaded = self.submit_loads(host);
        let now = host.read_clock();
        self.assign_overdraft(now);
        self.submit_offloads(host);
        let deadline = self.evict_objects(host, now).min(self.start_sweep_step(host, now, wall_time));
        self.advance_warm_up(host);
        if self.workspace.garbage.free_items() || has_loaded || !self.events.is_empty() {
            now
        } else {
            deadline
        }
    }

    /// Returns whether eviction has found three quarters of the budget pinned by unpersisted writes. A checkpoint
    /// should then start, so that it ends before [`Self::is_write_throttled`] holds writes.
    #[inline]
    pub fn is_mostly_unpersisted(&self) -> bool {
        self.eviction.unpersisted_bytes > self.settings.get_budget_bytes() / 4 * 3
            && self.dirty_partition_count > 0
    }

    /// Returns the first promoted partition after `id`, in circular order.
    fn find_next_partition(&self, id: PartitionId) -> Option<PartitionId> {
        let mut later = self.promoted_partitions.range((Excluded(id), Unbounded));
        later.next().or(self.promoted_partitions.first()).copied()
    }

    /// Starts a little below the budget, because a revolution may only clear reference bits.
    fn evict_objects(&mut self, host: &mut dyn Host, now: Instant) -> Instant {
        let budget_bytes = self.settings.get_budget_bytes();
        // The cache makes room for what the requests in jobs hold.
        let budget_bytes =
            budget_bytes.saturating_sub(self.job_memory.get_used_bytes()).max(budget_bytes / 8);
        let target_bytes = budget_bytes / 16 * 15;
        let max_cost = EVICTION_COST_PER_TURN * if self.statistics.used_bytes > budget_bytes { 4 } else { 1 };
        let mut cost = 0;
        while self.statistics.used_bytes > target_bytes {
            if now < self.eviction.paused_until || cost >= max_cost {
                return self.eviction.paused_until.max(now);
            }
            let id = self.eviction.partition;
            let mut is_revolution_complete = true;
            if self.partitions.get(id.to_index()).is_some_and(Option::is_some) {
                let step = self.update_partition(id, |partition, workspace| {
                    partition.cache.run_eviction_step(partition.get_horizon(), workspace)
                });
                cost += step.cost;
                self.eviction.unpersisted_bytes += step.unpersisted_bytes;
                is_revolution_complete = step.is_revolution_complete;
                self.statistics.eviction_count += step.evicted_count;
                if step.evicted_count > 0 {
                    self.eviction.idle_partition_count = 0;
                }
            }
            if is_revolution_complete {
                self.eviction.partition = self.find_next_partition(id).expect("only partitions use memory");
                self.eviction.idle_partition_count += 1;
                if self.eviction.partition <= id && !self.is_mostly_unpersisted() {
                    self.eviction.unpersisted_bytes = 0;
                }
            }
            if self.eviction.idle_partition_count > 2 * self.promoted_partitions.len() + 1 {
                host.count_event("store_cache_pinned");
                (self.eviction.idle_partition_count, self.eviction.paused_until) =
                    (0, now + EVICTION_BACKOFF);
            }
        }
        Instant::NEVER
    }

    /// Returns whether the sweep has read only a part of a keyspace that needs it.
    fn is_pass_open(&self, (id, keyspace): (PartitionId, Keyspace)) -> bool {
        self.partitions.get(id.to_index()).and_then(Option::as_ref).is_some_and(|partition| {
            partition.sweep.cursors[keyspace as usize] != 0
                && partition.sweep.needs_pass(keyspace, &partition.cache.state)
        })
    }

    fn advance_sweep_hand(&mut self) {
        if self.is_pass_open(self.sweep.hand) {
            self.sweep.interrupted_pass = Some(self.sweep.hand);
        }
        self.sweep.step_count = 0;
        self.sweep.hand = match self.sweep.hand {
            (id, Keyspace::User) if self.promoted_partitions.contains(&id) => (id, Keyspace::Hidden),
            (id, _) => (self.find_next_partition(id).expect("a partition is promoted"), Keyspace::User),
        };
    }

    /// Returns the pause after a step that has ended its pass with `header_count` headers. While a longer pass waits, that
    /// step is charged only for what it has read.
    pub(super) fn compute_pause_after_pass(&self, header_count: usize) -> Duration {
        let is_pass_waiting = self.sweep.interrupted_pass.is_some_and(|pass| self.is_pass_open(pass));
        let step_headers = self.settings.sweep_headers;
        let charged_count = if is_pass_waiting { header_count.min(step_headers) } else { step_headers };
        self.settings.sweep_interval * charged_count as u32 / step_headers as u32
    }

    fn start_sweep_step(&mut self, host: &mut dyn Host, now: Instant, wall_time: WallTime) -> Instant {
        if self.sweep.ticket.is_some() || self.promoted_partitions.is_empty() {
            return Instant::NEVER;
        }
        if now < self.sweep.deadline {
            return self.sweep.deadline;
        }
        let mut continues_pass =
            self.sweep.step_count < MAX_CONSECUTIVE_SWEEP_STEPS && self.is_pass_open(self.sweep.hand);
        for _ in 0..2 * self.promoted_partitions.len().min(SWEEP_PARTITIONS_PER_TURN) {
            if !std::mem::take(&mut continues_pass) {
                self.advance_sweep_hand();
            }
            let (id, keyspace) = self.sweep.hand;
            let partition = get_partition_mut(&mut self.partitions, id);
            let (promotion, state) = (partition.promotion, partition.cache.state);
            if !partition.is_open || partition.is_backup() || state.mode != Mode::Active {
                continue;
            }
            partition.sweep.update_audit(&state, partition.committed_version, partition.persisted_version);
            if !partition.sweep.needs_pass(keyspace, &state) {
                continue;
            }
            self.sweep.step_count += 1;
            let (cursor, audits_hashes) =
                (partition.sweep.cursors[keyspace as usize], !partition.sweep.is_audited);
            let time = match keyspace {
                Keyspace::Hidden => partition.record_horizon.begin_step(
                    state.time,
                    wall_time,
                    now,
                    self.settings.record_grace_period,
                ),
                Keyspace::User => wall_time.max(state.time),
            };
            let step_count = state.key_count / self.settings.sweep_headers as u64;
            let start_fraction = (keyspace == Keyspace::User
                && partition.sweep.take_random_start(step_count))
            .then(|| self.random.draw_u64() as u16);
            let ticket = self.begin_wait(id, None, 1);
            self.sweep.ticket = Some(ticket);
            let (replica, header_count) = (promotion.replica, self.settings.sweep_headers);
            let step =
                SweepStep { replica, keyspace, cursor, start_fraction, header_count, time, audits_hashes };
            submit_job(host, JobLane::Bulk, move |engine| {
                let page = find_expired_keys(engine, step)?;
                Ok(Completion::Swept(promotion, ticket, page))
            });
            return Instant::NEVER;
        }
        self.sweep.deadline = now + self.settings.sweep_interval;
        self.sweep.deadline
    }
}
