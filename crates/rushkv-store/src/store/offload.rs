//! Work that is too long for the event loop: a request that visits many elements or writes many bytes, and the commit of many mutations.
//!
//! The partition closes, and a job takes ownership of its cache. Other partitions and the replication protocol
//! continue. While the partition is closed, its requests wait, and its commits and finished loads are deferred.
//!
//! A request in a job always sees pending writes. A checkpoint may apply those writes to the engine while the job
//! reads from it, and the overlays hide exactly the parts that can change. After a demotion anything can change, so
//! the job ends before it uses what it has read since.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rushkv_commands::{Environment, Keyspace, MutationBuffer, OwnedRequest, Request};
use rushkv_resp::limits::check_limit;
use rushkv_types::driver::{Host, JobLane};
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{PartitionId, Version};

use super::jobs::{Completion, submit_job};
use super::{Store, get_partition, get_partition_mut};
use crate::cache::Cache;
use crate::fragments::encode_fragment;
use crate::object::Workspace;
use crate::partition::{PendingWrite, PreparedWrite, Promotion};
use crate::payload::PartitionState;
use crate::view::{CacheView, ViewLimits};
use crate::{Call, Outcome, StoreSettings, Ticket};

/// The number of elements that a job reads at least when it scans a range that is not cached.
const JOB_PAGE_FACTOR: usize = 16;
/// A request may load as much as the cache holds, but at least this much. Beyond that it is refused.
const MIN_LOAD_LIMIT_BYTES: usize = if cfg!(test) { 4 << 20 } else { 32 << 20 };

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
    written_version: Version,
    is_demoted: Arc<AtomicBool>,
    cancellation: Arc<AtomicBool>,
}

/// The result of a request that ran in a job. It waits for the request's next attempt.
pub(crate) struct Execution {
    reply: Vec<u8>,
    reply_version: Version,
    /// The newest pending write that the request read, or 0.
    dependency: Version,
    /// The last write at the time of the execution.
    written_version: Version,
    /// The version that the execution assumed, and the write, if the request changes something.
    write: Option<(Version, PreparedWrite)>,
}

impl Execution {
    pub fn is_write(&self) -> bool {
        self.write.is_some()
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

impl OffloadedRequest {
    fn execute_request(
        self,
        engine: &dyn Engine,
        promotion: Promotion,
        cache: &mut Cache,
        settings: &StoreSettings,
        workspace: &mut Workspace,
    ) -> StorageResult<Option<(Ticket, Execution)>> {
        let (mut reply, mut mutations) = (Vec::new(), MutationBuffer::default());
        let limits = ViewLimits::for_job(JOB_PAGE_FACTOR * settings.page_elements);
        let (initial_bytes, max_bytes) =
            (cache.get_byte_count(), settings.memory_bytes.max(MIN_LOAD_LIMIT_BYTES));
        let check_loaded_bytes = |cache: &Cache| {
            check_limit("uncached data", cache.get_byte_count().saturating_sub(initial_bytes), max_bytes)
        };
        let result = self.request.visit_request(|request| {
            loop {
                let load_error = check_loaded_bytes(cache).err();
                let mut view = CacheView::new(cache, true, limits);
                (view.load_error, view.cancellation) = (load_error.as_ref(), Some(&self.cancellation));
                let result = rushkv_commands::execute_request(
                    &view,
                    request,
                    &self.environment,
                    &mut reply,
                    &mut mutations,
                );
                let (dependency, mut loads) = (view.dependency.get(), view.take_loads());
                if let Ok(outcome) = result {
                    return StorageResult::Ok(Some((outcome, dependency)));
                }
                // In key order, the read-ahead of one load makes the next ones unnecessary.
                loads.sort();
                for load in loads {
                    let mut next_load = Some(load).filter(|load| !load.is_cached(cache));
                    // A refused request still needs its exactly-once record.
                    while let Some(load) = next_load
                        .filter(|load| load.keyspace == Keyspace::Hidden || check_loaded_bytes(cache).is_ok())
                    {
                        let loaded =
                            load.read_engine(engine, promotion.replica, settings.whole_load_elements)?;
                        if self.is_demoted.load(Ordering::SeqCst) {
                            return Ok(None);
                        }
                        loaded.merge_into(cache, load.get_key(), self.ticket, workspace);
                        next_load = load.continue_after(loaded);
                    }
                }
            }
        })?;
        let Some((outcome, dependency)) = result else { return Ok(None) };
        let state = PartitionState { time: self.environment.now, ..self.pending_state };
        let write = (!mutations.is_empty())
            .then(|| (self.environment.next_version, PreparedWrite::new(cache, state, &mutations)));
        let (reply_version, written_version) = (outcome.version, self.written_version);
        Ok(Some((self.ticket, Execution { reply, reply_version, dependency, written_version, write })))
    }
}

impl Store {
    /// Closes the partition, and makes `request` wait for its execution in a job, if `call` permits that.
    #[cold]
    pub(super) fn offload_request(
        &mut self,
        call: Call,
        request: &Request<'_>,
        seed: u64,
    ) -> Outcome<'static> {
        if !call.allows_long_request {
            return Outcome::LongRequestRefused;
        }
        let partition = get_partition(&self.partitions, call.partition);
        if !partition.is_writable() {
            return Outcome::Waiting(self.block_request(call));
        }
        let (pending_state, written_version) = (partition.pending_state, partition.written_version);
        let is_demoted = partition.is_demoted.clone();
        let environment = Environment {
            now: call.wall_time.max(pending_state.time),
            latest_wall_time: call.latest_wall_time,
            partition_time: partition.cache.state.time,
            next_version: call
                .next_version
                .map_or(Version::NONE, |version| version + self.settings.fragment_count as u64 - 1),
            seed,
        };
        let (request, ticket) = (OwnedRequest::new(request), self.begin_wait(call.partition, call.ticket, 1));
        let cancellation = Arc::<AtomicBool>::default();
        get_partition_mut(&mut self.partitions, call.partition).cancellation =
            Some((ticket, cancellation.clone()));
        let offloaded = OffloadedRequest {
            request,
            environment,
            pending_state,
            ticket,
            written_version,
            is_demoted,
            cancellation,
        };
        self.close_partition(call.partition, Offload::Request(Box::new(offloaded)));
        Outcome::Waiting(ticket)
    }

    /// Ends the script of the request with `ticket`, if a job runs one. The request must not run again.
    pub fn cancel_request(&self, id: PartitionId, ticket: Ticket) {
        let cancellation = self
            .partitions
            .get(id.to_index())
            .and_then(|partition| partition.as_ref()?.cancellation.as_ref());
        if let Some((_, flag)) = cancellation.filter(|(offloaded_ticket, _)| *offloaded_ticket == ticket) {
            flag.store(true, Ordering::Relaxed);
        }
    }

    /// Takes the cache for a job, which the end of the turn submits.
    #[cold]
    pub(super) fn close_partition(&mut self, id: PartitionId, offload: Offload) {
        let (promotion, cache) =
            self.update_partition(id, |partition, _| (partition.promotion, partition.take_cache()));
        self.queued_offloads.push((promotion, cache, offload));
    }

    pub(super) fn submit_offloads(&mut self, host: &mut dyn Host) {
        for (promotion, mut cache, offload) in std::mem::take(&mut self.queued_offloads) {
            let is_request = matches!(offload, Offload::Request(_));
            host.count_event(if is_request { "store_request_offloaded" } else { "store_commit_offloaded" });
            let settings = self.settings.clone();
            let has_script =
                matches!(&offload, Offload::Request(offloaded) if offloaded.request.has_script());
            submit_job(host, if has_script { JobLane::Script } else { JobLane::Read }, move |engine| {
                let mut workspace = Workspace::new(settings.chunk_entries);
                let execution = match offload {
                    Offload::Request(request) => {
                        request.execute_request(engine, promotion, &mut cache, &settings, &mut workspace)?
                    }
                    Offload::Commit(writes) => {
                        for write in writes {
                            cache.commit_payload(&write.payload, write.version, &mut workspace)?;
                        }
                        None
                    }
                };
                Ok(Completion::Opened(promotion, cache, execution.map(Box::new)))
            });
        }
    }

    /// Removes the result of a job from `ticket`, and returns it unless the log has grown since the execution.
    #[cold]
    pub(super) fn take_execution(&mut self, call: Call, ticket: Ticket) -> Option<Execution> {
        let partition = get_partition_mut(&mut self.partitions, call.partition);
        let execution = *partition.waiters.get_mut(&ticket)?.execution.take()?;
        let has_fragments = self
            .fragmented_writes
            .get(&call.partition)
            .is_some_and(|write| write.is_continued_by(ticket, call.next_version));
        (execution.written_version == partition.written_version && (has_fragments || !execution.is_write()))
            .then_some(execution)
    }

    /// Turns a valid `execution` into the outcome of its request.
    #[cold]
    pub(super) fn accept_execution(
        &mut self,
        call: Call,
        execution: Execution,
        reply: &mut Vec<u8>,
    ) -> Outcome<'_> {
        if reply.is_empty() {
            *reply = execution.reply;
        } else {
            reply.extend_from_slice(&execution.reply);
        }
        self.reply_version = execution.reply_version;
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
