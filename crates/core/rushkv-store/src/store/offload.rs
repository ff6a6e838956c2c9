//! Work that is too long for the event loop: a request that visits many elements or writes many bytes, and the commit of many mutations.
//!
//! The partition closes, and a job takes ownership of its cache. Other partitions and the replication protocol
//! continue. While the partition is closed, its requests wait, and its commits and finished loads are deferred.
//!
//! A request in a job sees pending writes. A checkpoint may apply those writes to the engine while the job
//! reads from it, and the overlays hide exactly the parts that can change. After a demotion anything can change, so
//! the job ends before it uses what it has read since.
//!
//! A read must not need a commit, which frozen backups prevent. If it has depended on a write that is still pending, or if
//! a write without overlays is pending, it runs as a *committed read*, which ignores pending writes. The commit of any of
//! them cancels that job like a demotion and invalidates its result, so the reply is that of the current committed state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rushkv_commands::publications::Publication;
use rushkv_commands::{Environment, MutationBuffer, OwnedRequest, Request};
use rushkv_types::driver::{Host, JobLane};
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{JobProgress, PartitionId, Version};

use super::job_loads::JobLoader;
use super::jobs::{Completion, submit_job};
use super::{Store, count_argument_bytes, get_partition, get_partition_mut};
use crate::cache::Cache;
use crate::count_loads::CountLoads;
use crate::direct_loads::DirectLoads;
use crate::fragments::encode_fragment;
use crate::job_memory::Reservation;
use crate::load::Load;
use crate::object::Workspace;
use crate::partition::{PendingWrite, PreparedWrite, Promotion};
use crate::payload::PartitionState;
use crate::pin::Horizon;
use crate::view::{CacheView, ViewLimits};
use crate::{Call, Outcome, StoreSettings, Ticket};

/// The number of elements that a job reads at least when it scans a range that is not cached.
const JOB_PAGE_FACTOR: usize = 16;
/// A run with fewer misses than this reveals little of what its request reads.
const MIN_BATCHED_LOADS: usize = 1024;
/// After this many such runs, the request loads at each miss. See [`crate::direct_loads`].
const MAX_SPARSE_RUNS: usize = if cfg!(test) { 1 } else { 3 };
/// The mutations of a few large values exceed their reservation by less than this.
const MUTATION_MARGIN_BYTES: usize = 16 << 10;
/// A count adds at most this fraction of the budget to the cache.
const COUNT_CACHE_DIVISOR: usize = 8;

/// The work for which a job takes the cache.
pub(super) enum Offload {
    Request(Box<OffloadedRequest>),
    Commit(Vec<PendingWrite>),
}

pub(super) struct OffloadedRequest {
    request: OwnedRequest,
    environment: Environment,
    pending_state: PartitionState,
    ticket: Ticket,
    horizon: Horizon,
    written_version: Version,
    first_ignored_version: Option<Version>,
    is_demoted: Arc<AtomicBool>,
    reservation: Arc<Reservation>,
    allows_committed_read: bool,
}

/// How the job of a request has ended.
pub(super) struct RequestResult {
    pub ticket: Ticket,
    /// `None` if the request was cancelled, or did not fit in memory.
    pub execution: Option<Execution>,
    /// It lasts until the store counts the loads as a part of the cache.
    pub reservation: Arc<Reservation>,
    pub allows_committed_read: bool,
}

/// The result of a request that ran in a job. It waits for the request's next attempt.
pub(crate) struct Execution {
    reply: Vec<u8>,
    reply_version: Version,
    publications: Vec<Publication>,
    is_time_doubtful: bool,
    /// The doubt may have ended with a confirmation of the time.
    needs_confirmed_time: bool,
    /// The newest pending write that the request read, or 0.
    dependency: Version,
    /// The last write at the time of the execution.
    pub written_version: Version,
    /// For a committed read, the version whose commit invalidates the reply.
    first_ignored_version: Option<Version>,
    /// The version that the execution assumed, and the write, if the request changes something.
    write: Option<(Version, PreparedWrite)>,
    /// The memory of `write`, until its last fragment is logged.
    reservation: Option<Arc<Reservation>>,
}

impl Execution {
    /// Returns the execution of a `write` without a reply, which follows `written_version` and ends at `last_version`.
    pub fn from_write(written_version: Version, last_version: Version, write: PreparedWrite) -> Self {
        Self {
            publications: Vec::new(),
            reply: Vec::new(),
            reply_version: Version::NONE,
            is_time_doubtful: false,
            needs_confirmed_time: false,
            dependency: Version::NONE,
            written_version,
            first_ignored_version: None,
            write: Some((last_version, write)),
            reservation: None,
        }
    }

    /// Reduces `reservation` to the memory of the write, and keeps it while that is logged.
    pub fn keep_reservation(&mut self, reservation: Arc<Reservation>) {
        reservation.start_logging(self.get_payload().map_or(0, <[u8]>::len));
        self.reservation = Some(reservation);
    }

    pub fn is_write(&self) -> bool {
        self.write.is_some()
    }

    /// Returns whether this is a read that depends on a write after `committed_version`.
    pub fn is_uncommitted_read(&self, committed_version: Version) -> bool {
        !self.is_write() && self.dependency > committed_version
    }

    pub fn get_payload(&self) -> Option<&[u8]> {
        self.write.as_ref().map(|(_, write)| write.payload.as_slice())
    }

    /// Returns the version of the first fragment, if the request is a write that had a version.
    pub fn get_first_version(&self, fragment_count: usize) -> Option<Version> {
        let (Version(last_version), ..) = self.write.as_ref()?;
        (last_version + 1).checked_sub(fragment_count as u64).map(Version)
    }
}

/// Returns a buffer that need not grow for a write of large values. Doubling would take three times their size.
fn create_mutation_buffer(reservation: &Reservation) -> MutationBuffer {
    match reservation.is_write {
        true => MutationBuffer::with_capacity(reservation.get_write_bytes() + MUTATION_MARGIN_BYTES),
        false => MutationBuffer::default(),
    }
}

impl OffloadedRequest {
    fn execute_request(
        self,
        engine: &dyn Engine,
        progress: &JobProgress,
        promotion: Promotion,
        cache: &mut Cache,
        settings: &StoreSettings,
        workspace: &mut Workspace,
    ) -> StorageResult<Option<Execution>> {
        let (mut reply, mut mutations) = (Vec::new(), MutationBuffer::default());
        let limits = ViewLimits::for_job(JOB_PAGE_FACTOR * settings.page_elements, settings);
        let first_ignored_version = self.first_ignored_version;
        let sees_pending = first_ignored_version.is_none();
        let mut loader = JobLoader {
            engine,
            progress,
            replica: promotion.replica,
            settings,
            ticket: self.ticket,
            is_demoted: if sees_pending { &self.is_demoted } else { &self.reservation.cancellation },
            reservation: &self.reservation,
            initial_bytes: cache.get_byte_count(),
            read_ahead_bytes: 0,
            horizon: Some(self.horizon),
            evicted_bytes: 0,
        };
        let result = self.request.visit_request(|request| {
            mutations = create_mutation_buffer(&self.reservation);
            let mut sparse_run_count = 0;
            while !self.reservation.is_cancelled() {
                let load_error = loader.check_loaded_bytes(cache).err();
                // After an error, the read misses, and `run_loads` repeats it.
                let read_load = |load: &Load| loader.read_load(load).ok().flatten();
                let direct_loads = DirectLoads::new(&read_load);
                let max_kept_bytes = load_error.map_or(settings.memory_bytes / COUNT_CACHE_DIVISOR, |_| 0);
                let count_loads = CountLoads::new(&read_load, &self.reservation, max_kept_bytes);
                let mut view = CacheView::new(cache, sees_pending, limits);
                view.count_loads = Some(&count_loads);
                (view.load_error, view.reservation) = (load_error.as_ref(), Some(&self.reservation));
                view.direct_loads =
                    (sparse_run_count >= MAX_SPARSE_RUNS && load_error.is_none()).then_some(&direct_loads);
                let result = rushkv_commands::execute_request(
                    &view,
                    request,
                    &self.environment,
                    &mut reply,
                    &mut mutations,
                );
                let (dependency, loads) = (view.dependency.get(), view.take_loads());
                // The flag may have changed the reply or the mutations, which must then not be used.
                let is_cancelled = self.reservation.is_cancelled();
                let results = direct_loads.into_results().into_iter().chain(count_loads.into_results());
                results.for_each(|(load, loaded)| loader.merge_load(cache, &load, &loaded, workspace));
                if let Ok(outcome) = result {
                    return StorageResult::Ok((!is_cancelled).then_some((outcome, dependency)));
                }
                sparse_run_count += usize::from(loads.len() < MIN_BATCHED_LOADS);
                loader.run_loads(cache, loads, workspace)?;
            }
            Ok(None)
        })?;
        let Some((outcome, dependency)) = result else { return Ok(None) };
        // The deletion of an expired key must follow the pending writes.
        let is_allowed = sees_pending || mutations.is_empty();
        if !is_allowed || !self.reservation.reserve_writes(mutations.as_bytes().len()) {
            return Ok(None);
        }
        let state = PartitionState { time: self.environment.now, ..self.pending_state };
        let write = (!mutations.is_empty())
            .then(|| (self.environment.next_version, PreparedWrite::new(cache, state, &mut mutations)));
        Ok(Some(Execution {
            reply,
            reply_version: outcome.version,
            publications: mutations.take_publications(),
            is_time_doubtful: outcome.is_time_doubtful,
            needs_confirmed_time: outcome.is_time_doubtful && self.environment.is_time_unconfirmed,
            dependency,
            written_version: self.written_version,
            first_ignored_version,
            write,
            reservation: None,
        }))
    }
}

impl Store {
    /// Closes the partition, and makes `request` wait for its execution in a job, if `call` permits that. An attempt on the event
    /// loop has found `write_bytes` of mutations.
    #[cold]
    pub(super) fn offload_request(
        &mut self,
        call: Call,
        request: &Request<'_>,
        seed: u64,
        write_bytes: usize,
    ) -> Outcome<'static> {
        if write_bytes > 0 {
            self.mutations = MutationBuffer::default();
        }
        if !call.allows_long_request {
            return Outcome::LongRequestRefused;
        }
        let partition = get_partition(&self.partitions, call.partition);
        let sees_pending = partition.is_writable();
        if !sees_pending && !self.allows_committed_read(call, request) {
            return Outcome::Waiting(self.block_request(call));
        }
        self.start_request_job(call, request, seed, sees_pending, write_bytes)
    }

    fn allows_committed_read(&self, call: Call, request: &Request<'_>) -> bool {
        let waiter = call
            .ticket
            .and_then(|ticket| get_partition(&self.partitions, call.partition).waiters.get(&ticket));
        call.allows_long_request
            && !call.sees_pending
            && !request.is_write()
            && waiter.is_none_or(|waiter| !waiter.has_failed_committed_read)
    }

    /// Returns whether `request` must run again as a committed read, because `execution` would wait for a commit.
    #[cold]
    pub(super) fn needs_committed_read(
        &self,
        call: Call,
        request: &Request<'_>,
        execution: &Execution,
    ) -> bool {
        execution.is_uncommitted_read(get_partition(&self.partitions, call.partition).committed_version)
            && self.allows_committed_read(call, request)
    }

    /// Closes the partition for the job of `request`. An earlier execution stays in its waiter, in case the job has no result.
    #[cold]
    pub(super) fn start_request_job(
        &mut self,
        call: Call,
        request: &Request<'_>,
        seed: u64,
        sees_pending: bool,
        write_bytes: usize,
    ) -> Outcome<'static> {
        let reservation = match self
            .reserve_memory(call, request.is_write().then(|| write_bytes.max(count_argument_bytes(request))))
        {
            Ok(reservation) => reservation,
            Err(ticket) => return Outcome::Waiting(ticket),
        };
        let partition = get_partition(&self.partitions, call.partition);
        let first_ignored_version = (!sees_pending).then(|| partition.get_first_pending_version());
        let (pending_state, written_version) = (partition.pending_state, partition.written_version);
        let is_demoted = partition.is_demoted.clone();
        let environment = Environment {
            next_version: call
                .next_version
                .map_or(Version::NONE, |version| version + self.settings.fragment_count as u64 - 1),
            ..call.create_environment(
                call.wall_time.max(if sees_pending {
                    pending_state.time
                } else {
                    partition.cache.state.time
                }),
                partition,
                seed,
            )
        };
        let allows_committed_read = self.allows_committed_read(call, request);
        let (request, ticket) = (OwnedRequest::new(request), self.begin_wait(call.partition, call.ticket, 1));
        let partition = get_partition_mut(&mut self.partitions, call.partition);
        partition.pinned_loads.remove_request(ticket);
        partition.cancellation = Some((ticket, reservation.cancellation.clone()));
        partition.has_committed_read = !sees_pending;
        let offloaded = OffloadedRequest {
            request,
            environment,
            pending_state,
            ticket,
            horizon: partition.get_horizon(),
            written_version,
            first_ignored_version,
            is_demoted,
            reservation,
            allows_committed_read,
        };
        self.close_partition(call.partition, Offload::Request(Box::new(offloaded)));
        Outcome::Waiting(ticket)
    }

    /// Ends the job that runs the request or the key scan with `ticket`, if there is one. The request must not run again.
    pub fn cancel_request(&self, id: PartitionId, ticket: Ticket) {
        let cancellation = self
            .partitions
            .get(id.to_index())
            .and_then(|partition| partition.as_ref()?.cancellation.as_ref());
        let flag =
            cancellation.filter(|(offloaded_ticket, _)| *offloaded_ticket == ticket).map(|(_, flag)| flag);
        if let Some(flag) = flag.or(self.scan_cancellations.get(&ticket)) {
            flag.store(true, Ordering::Relaxed);
        }
    }

    /// Takes the cache for a job, which the end of the turn submits.
    #[cold]
    pub(super) fn close_partition(&mut self, id: PartitionId, offload: Offload) {
        let (promotion, cache) =
            self.update_partition(id, |partition, _| (partition.promotion, partition.take_cache()));
        if let Offload::Commit(writes) = &offload
            && let Some(write) = writes.last()
        {
            get_partition_mut(&mut self.partitions, id).cache.state = write.decode_state();
        }
        self.queued_offloads.push((promotion, cache, offload));
    }

    pub(super) fn submit_offloads(&mut self, host: &mut dyn Host) {
        for (promotion, mut cache, offload) in std::mem::take(&mut self.queued_offloads) {
            let is_request = matches!(offload, Offload::Request(_));
            host.count_event(if is_request { "store_request_offloaded" } else { "store_commit_offloaded" });
            let (settings, progress) = (self.settings.clone(), JobProgress::default());
            self.submitted_reads.push(progress.clone());
            submit_job(host, if is_request { JobLane::Script } else { JobLane::Read }, move |engine| {
                let mut workspace = Workspace::new(settings.chunk_entries);
                let result = match offload {
                    Offload::Request(request) => {
                        let (ticket, reservation) = (request.ticket, request.reservation.clone());
                        let allows_committed_read = request.allows_committed_read;
                        let execution = request.execute_request(
                            engine,
                            &progress,
                            promotion,
                            &mut cache,
                            &settings,
                            &mut workspace,
                        )?;
                        Some(Box::new(RequestResult {
                            ticket,
                            execution,
                            reservation,
                            allows_committed_read,
                        }))
                    }
                    Offload::Commit(writes) => {
                        for write in writes {
                            cache.commit_payload(&write.payload, write.version, &mut workspace)?;
                        }
                        None
                    }
                };
                Ok(Completion::Opened(promotion, cache, result))
            });
        }
    }

    /// Removes the result of a job from `ticket`, and returns it unless the state that it has read has changed.
    #[cold]
    pub(super) fn take_execution(&mut self, call: Call, ticket: Ticket) -> Option<Execution> {
        let partition = get_partition_mut(&mut self.partitions, call.partition);
        let execution = *partition.waiters.get_mut(&ticket)?.execution.take()?;
        let has_fragments = self
            .fragmented_writes
            .get(&call.partition)
            .is_some_and(|write| write.is_continued_by(ticket, call.next_version));
        let is_current = execution.written_version == partition.written_version
            && (call.is_time_unconfirmed || !execution.needs_confirmed_time)
            && execution
                .first_ignored_version
                .is_none_or(|version| !call.sees_pending && partition.committed_version < version);
        (is_current && (has_fragments || !execution.is_write())).then_some(execution)
    }

    /// Turns a valid `execution` into the outcome of its request.
    #[cold]
    pub(super) fn accept_execution(
        &mut self,
        call: Call,
        execution: Execution,
        reply: &mut Vec<u8>,
    ) -> Outcome<'_> {
        if execution.is_time_doubtful {
            return Outcome::DoubtfulTime;
        }
        if reply.is_empty() {
            *reply = execution.reply;
        } else {
            reply.extend_from_slice(&execution.reply);
        }
        (self.reply_version, self.publications) = (execution.reply_version, execution.publications);
        if let Some((version, write)) = execution.write {
            let fragment_count = self.settings.fragment_count;
            self.last_fragment = encode_fragment(&write.payload, fragment_count - 1, fragment_count);
            self.fragmented_writes.remove(&call.partition);
            self.update_partition(call.partition, |partition, _| {
                partition.stage_exclusive_write(version, write)
            });
            return Outcome::Write(&self.last_fragment);
        }
        let is_committed =
            execution.dependency <= get_partition(&self.partitions, call.partition).committed_version;
        if is_committed { Outcome::Read } else { Outcome::WaitForCommit(execution.dependency) }
    }
}
