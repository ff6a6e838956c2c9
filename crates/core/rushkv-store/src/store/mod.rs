//! The facade that the server uses.

mod backup;
mod clearing;
mod fragmenting;
mod internal;
mod job_loads;
mod jobs;
mod loads;
mod maintenance;
mod memory_queue;
mod offload;
mod prefetch;
mod standby;
mod warm_up;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rushkv_commands::notifications::Event;
use rushkv_commands::publications::Publication;
use rushkv_commands::{Environment, HashRepair, Keyspace, MutationBuffer, Request, RequestBody};
use rushkv_types::driver::Host;
use rushkv_types::{JobProgress, PartitionId, Random, Version, WallTime};

pub use self::backup::{compute_untouched_time, iter_written_keys};
pub(crate) use self::offload::Execution;
use self::offload::Offload;
pub use self::prefetch::PREFETCH_KEYS;
pub(crate) use self::prefetch::prefetch_writes;
pub use self::standby::{CONTROL_KEY, MalformedPayload};
use crate::cache::Cache;
use crate::job_memory::JobMemory;
use crate::object::Workspace;
use crate::partition::{Partition, PreparedWrite, Promotion, Waiter, is_large_write};
use crate::payload::{Mode, PartitionState};
use crate::sweep::{Cleanup, push_orphan_deletion};
use crate::view::{CacheView, ViewLimits};
use crate::{Call, Outcome, StoreEvent, StoreSettings, StoreStatistics, Ticket};

/// The buffers keep at most this capacity after a large request.
const MAX_BUFFER_BYTES: usize = 1 << 20;
/// A request that still misses after this many loads without a wait lets other requests run.
const MAX_IMMEDIATE_LOADS: u32 = 3;
/// A transaction with more commands runs in a job, without an attempt on the event loop.
const MAX_INLINE_COMMANDS: usize = 4_096;

/// The cached data and the pending writes of all partitions that one server answers reads for.
pub struct Store {
    settings: StoreSettings,
    random: Random,
    /// Indexed by partition id.
    partitions: Vec<Option<Box<Partition>>>,
    /// Includes those that have a backup's cache.
    promoted_partitions: BTreeSet<PartitionId>,
    last_generation: u64,
    last_ticket: Ticket,
    /// The events for the server, each with the partition of its ticket.
    events: VecDeque<(PartitionId, StoreEvent)>,
    /// The tickets that end with this turn unless their requests wait again.
    ready_tickets: Vec<(PartitionId, Ticket)>,
    loads: loads::LoadQueue,
    submitted_reads: Vec<JobProgress>,
    /// The caches that the end of this turn hands to jobs.
    queued_offloads: Vec<(Promotion, Box<Cache>, Offload)>,
    job_memory: JobMemory,
    memory_queue: memory_queue::MemoryQueue,
    /// The flags that cancel the key scans in flight.
    scan_cancellations: BTreeMap<Ticket, Arc<AtomicBool>>,
    fragmented_writes: BTreeMap<PartitionId, fragmenting::FragmentedWrite>,
    /// The entry that the last [`Outcome::Write`] of a fragmented write refers to.
    last_fragment: Vec<u8>,
    mutations: MutationBuffer,
    reply_version: Version,
    /// Those of the last reply or sweep.
    publications: Vec<Publication>,
    workspace: Workspace,
    statistics: StoreStatistics,
    /// The number of partitions that have unpersisted writes.
    dirty_partition_count: usize,
    eviction: maintenance::EvictionState,
    sweep: maintenance::SweepState,
    warm_up: warm_up::WarmUp,
}

impl Call {
    #[inline]
    fn create_environment(self, now: WallTime, partition: &Partition, seed: u64) -> Environment {
        let Self { latest_wall_time, is_doubt_new, is_doubt_indefinite, is_time_unconfirmed, .. } = self;
        let next_version = self.next_version.unwrap_or(Version::NONE);
        Environment {
            now,
            latest_wall_time,
            is_doubt_new,
            is_doubt_indefinite,
            is_time_unconfirmed,
            partition_time: partition.cache.state.time,
            next_version,
            version_offset: partition.pending_state.version_offset,
            feature_version: self.feature_version,
            seed,
        }
    }
}

impl Store {
    /// Creates a store without partitions. `seed` determines the hash functions and the random commands.
    pub fn new(settings: StoreSettings, seed: u64) -> Self {
        assert!(settings.chunk_entries >= 2, "chunk_entries is {}, below 2", settings.chunk_entries);
        assert!(settings.fragment_count >= 2, "fragment_count is {}, below 2", settings.fragment_count);
        assert!(settings.page_elements >= 1, "page_elements is 0");
        let transient_bytes = settings.get_transient_bytes();
        Self {
            workspace: Workspace::new(settings.chunk_entries),
            settings,
            random: Random::new(seed),
            partitions: Vec::new(),
            promoted_partitions: BTreeSet::new(),
            last_generation: 0,
            last_ticket: 0,
            events: VecDeque::new(),
            ready_tickets: Vec::new(),
            loads: loads::LoadQueue::new(transient_bytes),
            submitted_reads: Vec::new(),
            queued_offloads: Vec::new(),
            job_memory: JobMemory::new(transient_bytes),
            memory_queue: memory_queue::MemoryQueue::default(),
            scan_cancellations: BTreeMap::new(),
            fragmented_writes: BTreeMap::new(),
            last_fragment: Vec::new(),
            mutations: MutationBuffer::default(),
            reply_version: Version::NONE,
            publications: Vec::new(),
            statistics: StoreStatistics::default(),
            dirty_partition_count: 0,
            eviction: maintenance::EvictionState::default(),
            sweep: maintenance::SweepState::default(),
            warm_up: warm_up::WarmUp::default(),
        }
    }

    /// Runs `request` and, unless the outcome says that there is none, appends its reply to `reply`.
    #[inline]
    pub fn execute_request(&mut self, call: Call, request: &Request<'_>, reply: &mut Vec<u8>) -> Outcome<'_> {
        self.attempt_request(None, call, request, reply)
    }

    /// Like [`Self::execute_request`], but a request that lacks one object continues at once if `host` reads that without waiting.
    #[inline]
    pub fn execute_with_loads(
        &mut self,
        host: &mut dyn Host,
        call: Call,
        request: &Request<'_>,
        reply: &mut Vec<u8>,
    ) -> Outcome<'_> {
        self.attempt_request(Some(host), call, request, reply)
    }

    fn attempt_request(
        &mut self,
        mut host: Option<&mut dyn Host>,
        call: Call,
        request: &Request<'_>,
        reply: &mut Vec<u8>,
    ) -> Outcome<'_> {
        let (reply_length, new_seed, mut load_count) = (reply.len(), self.random.draw_u64(), 0);
        let mut sees_pending = call.sees_pending || request.is_write();
        loop {
            if let Some(outcome) = self.check_partition(call, sees_pending) {
                return outcome;
            }
            let partition = get_partition(&self.partitions, call.partition);
            let waiter = call.ticket.and_then(|ticket| partition.waiters.get(&ticket));
            if let Some((ticket, execution)) =
                call.ticket.zip(waiter.and_then(|waiter| waiter.execution.as_ref()))
            {
                // A read that logs an expiry comes back with a version, and must find its result again.
                if execution.is_write() && call.next_version.is_none() {
                    return Outcome::WriteRefused;
                }
                if self.needs_committed_read(call, request, execution) {
                    return self.start_request_job(call, request, new_seed, false, 0);
                }
                match self.take_execution(call, ticket) {
                    Some(execution) => return self.accept_execution(call, execution, reply),
                    None => continue,
                }
            }
            let seed = waiter.and_then(|waiter| waiter.seed).unwrap_or(new_seed);
            if self.needs_job(call, request) {
                return self.offload_request(call, request, seed, 0);
            }
            // A key that only a pending write's time has expired is deleted again, which makes the reply wait.
            let partition_time = partition.cache.state.time;
            let now =
                call.wall_time.max(if sees_pending { partition.pending_state.time } else { partition_time });
            let environment = call.create_environment(now, partition, seed);
            let wait_count = waiter.map_or(load_count, |waiter| waiter.attempt_count);
            let limits = ViewLimits::for_event_loop(wait_count, &self.settings);
            let view = CacheView::new(&partition.cache, sees_pending, limits);
            let result =
                rushkv_commands::execute_request(&view, request, &environment, reply, &mut self.mutations);
            if result.is_err() && (view.is_exhausted() || self.has_loaded_too_much(call)) {
                return self.offload_request(call, request, seed, view.write_bytes.get());
            }
            let dependency = view.dependency.get();
            let Ok(outcome) = result else {
                let loads = view.take_loads();
                let host = host.as_deref_mut().filter(|_| load_count < MAX_IMMEDIATE_LOADS);
                match self.start_loads(host, call, loads, seed) {
                    Some(ticket) => return Outcome::Waiting(ticket),
                    None => load_count += 1,
                }
                continue;
            };
            if self.mutations.as_bytes().len() > self.settings.max_inline_bytes {
                reply.truncate(reply_length);
                return self.offload_request(call, request, seed, self.mutations.as_bytes().len());
            }
            (self.reply_version, self.publications) = (outcome.version, self.mutations.take_publications());
            if !self.mutations.is_empty() && !sees_pending {
                reply.truncate(reply_length);
                sees_pending = true;
                continue;
            }
            self.statistics.hit_count += 1;
            if self.mutations.is_empty() {
                return classify_read(outcome.is_time_doubtful, dependency);
            }
            let separator_count = outcome.version - environment.get_write_version();
            let outcome = self.attempt_write(call, separator_count, reply.len() - reply_length);
            if !matches!(outcome, Outcome::Write(_)) {
                reply.truncate(reply_length);
            }
            return outcome;
        }
    }

    /// Returns the outcome of a request if its partition cannot run it now.
    #[inline(always)]
    fn check_partition(&mut self, call: Call, sees_pending: bool) -> Option<Outcome<'static>> {
        let partition = get_partition(&self.partitions, call.partition);
        if sees_pending && !partition.is_writable() {
            return Some(Outcome::Waiting(self.block_request(call)));
        }
        if !partition.is_open {
            return Some(Outcome::Waiting(self.block_read(call)));
        }
        if partition.pending_state.mode != Mode::Active {
            return Some(Outcome::WriteRefused);
        }
        None
    }

    /// Returns whether `request` is known to be too long for the event loop.
    #[inline]
    fn needs_job(&self, call: Call, request: &Request<'_>) -> bool {
        self.memory_queue.is_granted(call.ticket)
            || (request.is_write() && count_argument_bytes(request) > self.settings.max_inline_bytes)
            || matches!(request.body, RequestBody::Transaction { commands, .. } if commands.len() > MAX_INLINE_COMMANDS)
    }

    /// Returns whether the request of `call` has loaded more than one that runs on the event loop may pin.
    pub fn has_loaded_too_much(&self, call: Call) -> bool {
        call.ticket.is_some_and(|ticket| self.exceeds_inline_loads(call.partition, ticket))
    }

    /// Returns the limits of an attempt on the event loop. `waiter` is that of the request, if it has waited before.
    #[inline]
    fn compute_view_limits(&self, waiter: Option<&Waiter>) -> ViewLimits {
        ViewLimits::for_event_loop(waiter.map_or(0, |waiter| waiter.attempt_count), &self.settings)
    }

    /// Stages the mutations of the request that has just run, if `call` permits that. They follow `separator_count` empty entries.
    #[inline]
    fn attempt_write(&mut self, call: Call, separator_count: u64, reply_bytes: usize) -> Outcome<'_> {
        let has_memory = call.write_reply_limit_bytes.is_none_or(|limit_bytes| reply_bytes < limit_bytes);
        let Some(version) = call.next_version.filter(|_| has_memory) else { return Outcome::WriteRefused };
        let is_large = is_large_write(&self.mutations, self.settings.max_inline_work);
        if is_large && !call.allows_long_request {
            // The buffer may exceed `MAX_BUFFER_BYTES`.
            self.mutations = MutationBuffer::default();
            return Outcome::LongRequestRefused;
        }
        Outcome::Write(self.stage_mutations(call, version + separator_count, is_large))
    }

    /// Returns the version that belongs to the last reply of [`Self::execute_request`]: that of its write, that of
    /// the original write if an enveloped request was repeated, or else 0.
    pub fn get_reply_version(&self) -> Version {
        self.reply_version
    }

    /// Returns whether the last reply of [`Self::execute_request`], or the last [`Self::delete_expired_keys`], has publications.
    #[inline]
    pub fn has_publications(&self) -> bool {
        !self.publications.is_empty()
    }

    /// Removes and returns those publications.
    pub fn take_publications(&mut self) -> Vec<Publication> {
        std::mem::take(&mut self.publications)
    }

    /// Returns whether [`Self::delete_expired_keys`] has not been called since a [`StoreEvent::KeysExpired`].
    pub fn has_expired_keys(&self, id: PartitionId) -> bool {
        let partition = self.partitions.get(id.to_index()).and_then(Option::as_ref);
        partition.is_some_and(|partition| !partition.expired_keys.is_empty())
    }

    /// Deletes the keys and fields that [`StoreEvent::KeysExpired`] announced, unless they have been written meanwhile.
    /// Returns a payload that the caller must append at [`Call::next_version`].
    pub fn delete_expired_keys(&mut self, call: Call, lists_events: bool) -> Option<&[u8]> {
        self.publications.clear();
        let partition = self.partitions.get_mut(call.partition.to_index())?.as_mut()?;
        let expired_keys = std::mem::take(&mut partition.expired_keys);
        let version = call
            .next_version
            .filter(|_| partition.is_writable() && partition.pending_state.mode == Mode::Active)?;
        let now = call.wall_time.max(partition.pending_state.time);
        let horizon = partition.record_horizon.time;
        // The horizon of an idle partition advances only with a commit.
        let needs_commit =
            expired_keys.first().is_some_and(|each| each.get_key().keyspace == Keyspace::Hidden)
                && partition.pending_state.time <= horizon
                && now > horizon;
        self.mutations.clear();
        let write_version = call.create_environment(now, partition, 0).get_write_version();
        for expired_key in &expired_keys {
            let key = expired_key.get_key();
            if matches!(expired_key.cleanup, Cleanup::OrphanDeletion) {
                push_orphan_deletion(&partition.cache, key, (write_version, now), &mut self.mutations);
                continue;
            }
            let Some(header) = partition.cache.find_pending_header(key) else { continue };
            let is_notified = lists_events && key.keyspace == Keyspace::User;
            if header.is_expired(if key.keyspace == Keyspace::Hidden { horizon } else { now }) {
                self.mutations.push_key_deletion(key, &header);
                self.statistics.swept_key_count += 1;
                if is_notified {
                    self.publications.extend(Event::iter_expiry_events(key.name, &header));
                }
            } else if let Cleanup::Purge(purge) = &expired_key.cleanup
                && header.version == expired_key.version
                && purge.get_time() <= now
            {
                purge.push_mutations(key, header, write_version, &mut self.mutations);
                self.publications.extend(is_notified.then(|| Event::create_field_expiry(key.name)));
            } else if let Cleanup::Repair(repair) = &expired_key.cleanup {
                match header.version == expired_key.version {
                    true => repair.push_mutations(key, header, write_version, &mut self.mutations),
                    false => HashRepair::push_request(key, header, write_version, &mut self.mutations),
                }
            }
        }
        let is_large = is_large_write(&self.mutations, self.settings.max_inline_work);
        (needs_commit || !self.mutations.is_empty()).then(|| self.stage_mutations(call, version, is_large))
    }

    /// Returns a ticket that is ready after the next commit, and a payload that only advances the partition's time, which
    /// the caller must append at `version`. While writes are blocked, there is no payload, and the ticket waits like them.
    pub fn commit_time(&mut self, call: Call, version: Version) -> (Ticket, Option<&[u8]>) {
        let is_writable = get_partition(&self.partitions, call.partition).is_writable();
        self.mutations.clear();
        (self.block_request(call), is_writable.then(|| self.stage_mutations(call, version, false)))
    }

    /// Makes the writes of a promoted partition up to `version` visible to reads. Call it before a checkpoint has them.
    pub fn commit_version(&mut self, partition_id: PartitionId, version: Version) {
        let max_work_units = self.settings.max_inline_work;
        let remaining_writes = self.update_partition(partition_id, |partition, workspace| {
            partition.committed_version = partition.committed_version.max(version);
            partition.cancel_outdated_read();
            partition.apply_committed_writes(workspace, max_work_units)
        });
        if !remaining_writes.is_empty() {
            self.close_partition(partition_id, Offload::Commit(remaining_writes));
        }
        self.unblock_requests(partition_id);
    }

    /// Records that the engine holds the writes of a promoted partition up to `version`, so they can be evicted.
    pub fn mark_persisted(&mut self, partition_id: PartitionId, version: Version) {
        self.eviction.unpersisted_bytes = 0;
        self.update_partition(partition_id, |partition, _| {
            assert!(
                version <= partition.committed_version,
                "version {version} is persisted but not committed"
            );
            partition.persisted_version = partition.persisted_version.max(version);
        });
    }

    /// Returns the committed number of user keys, including expired keys that have not been deleted yet.
    /// Returns `None` unless the partition is promoted and open.
    pub fn get_key_count(&self, partition_id: PartitionId) -> Option<u64> {
        let partition = self.partitions.get(partition_id.to_index())?.as_ref()?;
        (partition.is_open && !partition.is_backup()).then_some(partition.cache.state.key_count)
    }

    /// Returns whether a job or an exclusive write keeps the writes of a partition waiting.
    pub fn is_partition_occupied(&self, partition_id: PartitionId) -> bool {
        let partition = self.partitions.get(partition_id.to_index()).and_then(Option::as_ref);
        partition.is_some_and(|partition| !partition.is_writable())
    }

    /// Returns whether the store has a cache of the partition that no job holds.
    pub fn is_partition_open(&self, partition_id: PartitionId) -> bool {
        let partition = self.partitions.get(partition_id.to_index()).and_then(Option::as_ref);
        partition.is_some_and(|partition| partition.is_open)
    }

    /// Returns the next event. Events arise in [`Self::handle_job`], [`Self::commit_version`], [`Self::finish_turn`] and
    /// [`Self::demote_partition`].
    #[inline]
    pub fn poll_event(&mut self) -> Option<StoreEvent> {
        let (partition_id, event) = self.events.pop_front()?;
        if let StoreEvent::Ready(ticket) = event {
            self.ready_tickets.push((partition_id, ticket));
        }
        Some(event)
    }

    /// Returns whether the cache is far over its budget while it has unpersisted writes. The server should then
    /// hold writes and start a checkpoint.
    #[inline]
    pub fn is_write_throttled(&self) -> bool {
        let budget = self.settings.get_budget_bytes();
        self.statistics.used_bytes > budget + budget / 4 + MAX_BUFFER_BYTES && self.dirty_partition_count > 0
    }

    /// Returns the size and the counters of the cache. It visits every promoted partition.
    pub fn get_statistics(&self) -> StoreStatistics {
        let count_objects = |&id: &PartitionId| get_partition(&self.partitions, id).cache.get_object_count();
        let partitions = self.promoted_partitions.iter().map(|&id| get_partition(&self.partitions, id));
        let states =
            partitions.filter(|partition| !partition.is_backup()).map(Partition::get_committed_state);
        let (key_count, expiring_key_count) = states.fold((0, 0), |(key_count, expiring_count), state| {
            (key_count + state.key_count, expiring_count + state.expiring_key_count)
        });
        StoreStatistics {
            key_count,
            expiring_key_count,
            budget_bytes: self.settings.get_budget_bytes(),
            object_count: self.promoted_partitions.iter().map(count_objects).sum(),
            backup_count: self.promoted_partitions.iter().filter(|&&id| self.has_backup(id)).count(),
            ..self.statistics
        }
    }

    fn stage_mutations(&mut self, call: Call, version: Version, is_large: bool) -> &[u8] {
        let mut mutations = std::mem::take(&mut self.mutations);
        self.update_partition(call.partition, |partition, workspace| {
            if is_large {
                let time = partition.pending_state.time.max(call.wall_time);
                let state = PartitionState { time, ..partition.pending_state };
                partition.stage_exclusive_write(
                    version,
                    PreparedWrite::new(&partition.cache, state, &mut mutations),
                );
            } else {
                partition.stage_mutations(&mutations, version, call.wall_time, workspace);
            }
        });
        if mutations.as_bytes().len() <= MAX_BUFFER_BYTES {
            self.mutations = mutations;
        }
        get_partition(&self.partitions, call.partition).get_last_payload()
    }

    /// Runs `update` on a promoted partition, and keeps the totals of the store.
    #[inline]
    fn update_partition<T>(
        &mut self,
        id: PartitionId,
        update: impl FnOnce(&mut Partition, &mut Workspace) -> T,
    ) -> T {
        let partition = get_partition_mut(&mut self.partitions, id);
        self.statistics.used_bytes -= partition.get_byte_count();
        self.dirty_partition_count -= usize::from(partition.has_unpersisted_writes());
        let result = update(partition, &mut self.workspace);
        self.statistics.used_bytes += partition.get_byte_count();
        self.dirty_partition_count += usize::from(partition.has_unpersisted_writes());
        result
    }

    /// Makes a request wait for `wait_count` events, under its previous ticket if that is still live.
    fn begin_wait(&mut self, id: PartitionId, ticket: Option<Ticket>, wait_count: usize) -> Ticket {
        let partition = get_partition_mut(&mut self.partitions, id);
        let is_reusable =
            |ticket: &Ticket| partition.waiters.get(ticket).is_some_and(|waiter| waiter.wait_count == 0);
        let ticket = ticket.filter(is_reusable).unwrap_or_else(|| {
            self.last_ticket += 1;
            self.last_ticket
        });
        let new_waiter = Waiter {
            persisted_version: partition.persisted_version,
            wait_count: 0,
            attempt_count: 0,
            seed: None,
            execution: None,
            has_failed_committed_read: false,
        };
        let waiter = partition.waiters.entry(ticket).or_insert(new_waiter);
        waiter.wait_count = wait_count;
        waiter.attempt_count += 1;
        ticket
    }

    /// Counts one of the events that `ticket` waits for.
    fn finish_wait(&mut self, id: PartitionId, ticket: Ticket) {
        let waiter = get_partition_mut(&mut self.partitions, id).waiters.get_mut(&ticket);
        let waiter = waiter.expect("a ticket is live while it waits");
        waiter.wait_count -= 1;
        if waiter.wait_count == 0 {
            self.events.push_back((id, StoreEvent::Ready(ticket)));
        }
    }

    #[cold]
    fn block_request(&mut self, call: Call) -> Ticket {
        self.enqueue_ticket(call, |partition| &mut partition.blocked_tickets)
    }

    #[cold]
    fn block_read(&mut self, call: Call) -> Ticket {
        self.enqueue_ticket(call, |partition| &mut partition.blocked_read_tickets)
    }

    fn enqueue_ticket(&mut self, call: Call, get_queue: fn(&mut Partition) -> &mut Vec<Ticket>) -> Ticket {
        let ticket = self.begin_wait(call.partition, call.ticket, 1);
        let partition = get_partition_mut(&mut self.partitions, call.partition);
        partition.pinned_loads.remove_request(ticket);
        get_queue(partition).push(ticket);
        ticket
    }

    fn unblock_requests(&mut self, id: PartitionId) {
        let partition = get_partition_mut(&mut self.partitions, id);
        if !partition.is_open
            || (partition.blocked_tickets.is_empty() && partition.blocked_read_tickets.is_empty())
        {
            return;
        }
        // A read must not wait for the commit of an exclusive write, which frozen backups prevent.
        let mut tickets = std::mem::take(&mut partition.blocked_read_tickets);
        if partition.is_writable() {
            tickets.extend(std::mem::take(&mut partition.blocked_tickets));
        }
        // Oldest first. Otherwise each load of a request would put it behind all later arrivals.
        tickets.sort_unstable();
        tickets.into_iter().for_each(|ticket| self.finish_wait(id, ticket));
    }
}

/// Returns the outcome of a request without mutations. `dependency` is the newest pending write that it has read.
#[inline]
fn classify_read(is_time_doubtful: bool, dependency: Version) -> Outcome<'static> {
    match dependency {
        _ if is_time_doubtful => Outcome::DoubtfulTime,
        Version::NONE => Outcome::Read,
        version => Outcome::WaitForCommit(version),
    }
}

#[inline]
fn count_argument_bytes(request: &Request<'_>) -> usize {
    // The arguments of a parsed buffer are too many for the event loop.
    if let Some(buffer) = request.options.buffer.filter(|buffer| buffer.get_commands().is_some()) {
        return buffer.0.len();
    }
    let arguments = request.body.get_commands().iter().flat_map(|command| command.arguments);
    arguments.map(|argument| argument.len()).sum()
}

#[inline]
fn get_partition(partitions: &[Option<Box<Partition>>], id: PartitionId) -> &Partition {
    let partition = partitions.get(id.to_index()).and_then(Option::as_deref);
    partition.unwrap_or_else(|| panic!("partition {id} is not promoted"))
}

#[inline]
fn get_partition_mut(partitions: &mut [Option<Box<Partition>>], id: PartitionId) -> &mut Partition {
    let partition = partitions.get_mut(id.to_index()).and_then(Option::as_deref_mut);
    partition.unwrap_or_else(|| panic!("partition {id} is not promoted"))
}
