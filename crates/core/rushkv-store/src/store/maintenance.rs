//! What a [`Store`] does at the end of a turn: bounded eviction and deallocation, and the paced expiry sweep.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use rushkv_commands::{Key, Keyspace};
use rushkv_types::driver::{Host, JobLane};
use rushkv_types::{Duration, Instant, PartitionId, Version, WallTime};

use super::jobs::{Completion, submit_job};
use super::{Store, get_partition, get_partition_mut};
use crate::sweep::{SweepPage, SweepStep, find_expired_keys};
use crate::{Mode, StoreEvent, Ticket};

/// The number of buckets that eviction examines in one turn, which takes about 100 µs. It is four times as many
/// while the cache exceeds its budget.
const EVICTION_COST_PER_TURN: usize = 512;
/// The pause of eviction after it has found everything pinned.
const EVICTION_BACKOFF: Duration = Duration::from_millis(50);
/// The number of partitions that the sweep examines for keys with an expiry in one turn.
const SWEEP_PARTITIONS_PER_TURN: usize = 64;
/// An unfinished pass gets up to this many steps in a row, so a large keyspace gets more steps than a small one.
const MAX_CONSECUTIVE_SWEEP_STEPS: usize = 32;
/// The pause after a step of the sweep in which at least a tenth of the keys had expired. No pause is shorter.
const URGENT_SWEEP_INTERVAL: Duration = Duration::from_millis(1);
/// The number of steps after an expired user key for which the sweep aims at [`crate::StoreSettings::sweep_pass_duration`].
const PACED_STEPS_PER_EXPIRY: usize = 64;
/// The least time between two checkpoints that listings of deadlines request, because subscribers can start any number of those.
const LISTING_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);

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
    /// The start of the last step, and [`crate::StoreStatistics::miss_count`] at that time.
    step_start: (Instant, u64),
    /// The number of steps that still aim at the duration of a pass.
    paced_step_count: usize,
    lists_deadlines: bool,
    /// The partitions whose deadlines are unknown to the server. Their steps precede all others.
    listings: BTreeMap<PartitionId, DeadlineListing>,
    /// A listing waits for a checkpoint that has not been requested, and the earliest time of that request.
    needs_checkpoint: bool,
    next_checkpoint_at: Instant,
}

/// The search for all deadlines of one partition.
struct DeadlineListing {
    /// The engine must have this version. The server knows the deadlines of later writes.
    version: Version,
    /// It starts at 2, because the first pass may have begun earlier or at a random key.
    remaining_pass_count: u8,
}

impl Default for SweepState {
    fn default() -> Self {
        Self {
            hand: (PartitionId::FIRST, Keyspace::Hidden),
            step_count: 0,
            interrupted_pass: None,
            ticket: None,
            deadline: Instant::ZERO,
            step_start: (Instant::ZERO, 0),
            paced_step_count: 0,
            lists_deadlines: false,
            listings: BTreeMap::new(),
            needs_checkpoint: false,
            next_checkpoint_at: Instant::ZERO,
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
    fn compute_pause_after_pass(&self, header_count: usize) -> Duration {
        let is_pass_waiting = self.sweep.interrupted_pass.is_some_and(|pass| self.is_pass_open(pass));
        let step_headers = self.settings.sweep_headers;
        let charged_count = if is_pass_waiting { header_count.min(step_headers) } else { step_headers };
        self.settings.sweep_interval * charged_count as u32 / step_headers as u32
    }

    /// Returns the pause after the step in partition `id` that has read `page` and found `expired_count` keys to clean up.
    pub(super) fn choose_sweep_pause(
        &mut self,
        host: &mut dyn Host,
        id: PartitionId,
        page: &SweepPage,
        expired_count: usize,
    ) -> Duration {
        let (interval, has_user_keys) = (self.settings.sweep_interval, page.keyspace == Keyspace::User);
        let mut pause =
            if page.next_cursor == 0 { self.compute_pause_after_pass(page.header_count) } else { interval };
        // The sweep reads for at most half of the time, and for less the more loads have competed with this step.
        let (started_at, miss_count) = self.sweep.step_start;
        let load_count = u32::try_from(self.statistics.miss_count - miss_count).unwrap_or(u32::MAX);
        let min_pause = (host.read_clock() - started_at).saturating_mul(load_count.saturating_add(1));
        self.sweep.paced_step_count = match has_user_keys && expired_count > 0 {
            true => PACED_STEPS_PER_EXPIRY,
            false => self.sweep.paced_step_count.saturating_sub(1),
        };
        if self.sweep.paced_step_count > 0 {
            let step_count = self.count_swept_keys() / page.header_count.max(1) as u64;
            let divisor = u32::try_from(step_count.max(1)).unwrap_or(u32::MAX);
            pause = pause.min(min_pause.max(self.settings.sweep_pass_duration / divisor));
        }
        if has_user_keys && self.is_listing_deadlines(id) {
            let listing = self.sweep.listings.get_mut(&id).expect("the partition has a listing");
            listing.remaining_pass_count -= u8::from(page.next_cursor == 0);
            pause = pause.min(min_pause);
        }
        if expired_count > 0 && expired_count * 10 >= page.header_count {
            host.count_event("store_sweep_accelerated");
            pause = Duration::ZERO;
        }
        pause.max(URGENT_SWEEP_INTERVAL.min(interval))
    }

    /// Returns the number of user keys in the partitions that have expiring ones and are no backups.
    fn count_swept_keys(&self) -> u64 {
        let partitions = self.promoted_partitions.iter().map(|&id| get_partition(&self.partitions, id));
        let states = partitions.filter(|each| !each.is_backup()).map(|each| each.get_committed_state());
        states.filter(|state| state.expiring_key_count > 0).map(|state| state.key_count).sum()
    }

    /// Makes the sweep send [`StoreEvent::DeadlinesFound`] while `is_enabled`. It then reads all keys of each primary as soon as the
    /// engine has them. Returns whether the server should start a checkpoint for that.
    pub fn update_deadline_listing(&mut self, is_enabled: bool, now: Instant) -> bool {
        if std::mem::replace(&mut self.sweep.lists_deadlines, is_enabled) != is_enabled {
            self.sweep.listings.clear();
            for id in self.promoted_partitions.clone() {
                self.queue_deadline_listing(id, get_partition(&self.partitions, id).written_version);
            }
        }
        let is_due = self.sweep.needs_checkpoint && now >= self.sweep.next_checkpoint_at;
        if is_due {
            (self.sweep.needs_checkpoint, self.sweep.next_checkpoint_at) =
                (false, now + LISTING_CHECKPOINT_INTERVAL);
        }
        is_due
    }

    /// Schedules the search for the deadlines of partition `id` up to `version`, if the server needs them.
    pub(super) fn queue_deadline_listing(&mut self, id: PartitionId, version: Version) {
        if self.sweep.lists_deadlines {
            self.sweep.listings.insert(id, DeadlineListing { version, remaining_pass_count: 2 });
            self.sweep.needs_checkpoint = true;
        }
    }

    /// Returns whether a step in the promoted partition `id` advances its listing.
    fn is_listing_deadlines(&self, id: PartitionId) -> bool {
        let partition = get_partition(&self.partitions, id);
        let listing = self.sweep.listings.get(&id);
        partition.is_open
            && listing.is_some_and(|each| {
                each.remaining_pass_count > 0 && partition.persisted_version >= each.version
            })
    }

    /// Removes the listings that have ended or can find nothing, and returns the partition of one that can advance.
    fn find_listed_partition(&mut self) -> Option<PartitionId> {
        self.sweep.listings.retain(|id, listing| {
            let partition = self.partitions[*id].as_ref().filter(|partition| !partition.is_backup());
            listing.remaining_pass_count > 0
                && partition.is_some_and(|partition| {
                    let state = partition.cache.state;
                    !partition.is_open
                        || partition.committed_version < listing.version
                        || (state.expiring_key_count > 0 && state.mode == Mode::Active)
                })
        });
        self.sweep.listings.keys().copied().find(|&id| self.is_listing_deadlines(id))
    }

    /// Reports the stored `deadlines` of partition `id`, or those of later writes that the cache knows.
    pub(super) fn report_deadlines(&mut self, id: PartitionId, mut deadlines: Vec<(Vec<u8>, WallTime)>) {
        let cache = &get_partition(&self.partitions, id).cache;
        deadlines.retain_mut(|(name, deadline)| {
            let header = cache.find_pending_header(Key::from_user(name));
            header.is_none_or(|header| header.get_next_deadline().map(|each| *deadline = each).is_some())
        });
        if !deadlines.is_empty() {
            self.events.push_back((id, StoreEvent::DeadlinesFound(deadlines)));
        }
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
        if let Some(id) = self.find_listed_partition() {
            (self.sweep.hand, continues_pass) = ((id, Keyspace::User), true);
        }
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
            (self.sweep.ticket, self.sweep.step_start) = (Some(ticket), (now, self.statistics.miss_count));
            let lists_deadlines = self.sweep.lists_deadlines && keyspace == Keyspace::User;
            let (replica, header_count) = (promotion.replica, self.settings.sweep_headers);
            let step = SweepStep {
                replica,
                keyspace,
                cursor,
                start_fraction,
                header_count,
                time,
                audits_hashes,
                lists_deadlines,
            };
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
