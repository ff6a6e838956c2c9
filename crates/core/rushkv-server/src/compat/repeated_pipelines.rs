//! Pipelines that their library would repeat although a part has been applied, or in another order.
//!
//! redis-rs sends a whole pipeline again if any reply is a redirect or a retryable error. So the requests behind a logged write of
//! their pipeline get `TIMEDOUT` instead. RESP does not mark the end of a pipeline, but those of redis-rs have one slot. A pipeline
//! therefore ends before a request for another slot, or when its connection has neither input nor an unanswered request.
//! If its latest requests can have filled a TCP segment, the next segment may be in flight, so it stays open for [`MAX_SEGMENT_GAP`].
//! Conversely, once a request has got such a reply, the primary answers the rest of its pipeline with `TRYAGAIN`.
//!
//! ioredis and GLIDE send each write to a random server if the primary in their slot map is gone, and the redirects then arrive in any
//! order. So a server that gets several such writes of one slot together redirects only the first. It cannot see those at other servers.
//!
//! redis-py repeats the redirected requests of a pipeline after its end, one at a time. So a server that becomes the primary after such a
//! redirect answers the further requests of that partition with `TRYAGAIN`, until it receives one of them alone for the second time.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::Command;
use rushkv_replication::Route;
use rushkv_resp::native::ReadMode;
use rushkv_types::driver::Host;
use rushkv_types::{Duration, Instant, PartitionId, Slot};
use sha2::{Digest, Sha256};

use crate::Server;
use crate::compat::stock_redirects::matches_library;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, Request, RequestHeader, WatchRole};
use crate::frontend::clients::LARGE_TRANSFER_BYTES;

/// Misrouted writes that arrive within this time count as sent together. ioredis repeats a single one after 100 ms.
const MISROUTING_WINDOW: Duration = Duration::from_millis(50);
/// The longest assumed time between two requests of one pipeline and partition.
const MAX_PIPELINE_GAP: Duration = Duration::from_secs(2);
/// The longest time from a redirect to the last refusal, for a client that repeats nothing.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(30);
/// The number of single requests that are compared with the next one. Threads that share a pool can interleave their retries.
const MAX_DIGEST_COUNT: usize = 16;
/// A lower bound of the payload of a full TCP segment.
const MIN_SEGMENT_BYTES: usize = 512;
/// The longest assumed time between two TCP segments of a pipeline. The refusals for redis-rs count it from the last logged write or first retryable reply.
const MAX_SEGMENT_GAP: Duration = Duration::from_millis(500);

/// A pipeline of redis-py that may still be arriving, and of which a request has been redirected.
#[derive(Default)]
struct RedirectedPipeline {
    redirected_at: Instant,
    /// The time of its latest redirect or refusal.
    failed_at: Instant,
    /// The digests of the latest refused requests, if each arrived after the replies to all earlier ones had been sent.
    request_digests: Vec<[u8; 32]>,
}

/// The relation of a request to the writes of its pipeline that must not be repeated.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PipelineRole {
    /// The library of the request repeats no pipelines.
    None,
    /// No such write precedes the request or is the request, in the pipeline with this id.
    Prefix(u64),
    /// The request is the first such write of the pipeline with this id.
    FirstWrite(u64),
    /// The request follows that write.
    Successor(u64),
    /// The request is a write that its library repeats separately from the others.
    SeparateWrite,
}

/// Returns the id of the redis-rs pipeline that receives the reply to the request of `origin`.
#[inline]
fn get_pipeline_id(origin: Origin) -> Option<u64> {
    match (origin.pipeline_role, origin.destination) {
        (
            PipelineRole::Prefix(id) | PipelineRole::FirstWrite(id) | PipelineRole::Successor(id),
            Destination::Next | Destination::Reserved(_),
        ) => Some(id),
        _ => None,
    }
}

/// The pipelines of one connection.
#[derive(Default)]
pub(crate) struct Pipelines {
    /// The id of the latest pipeline.
    last_id: u64,
    /// Its slot, until it ends.
    open_slot: Option<Slot>,
    /// The id of the latest pipeline with a write.
    last_write_id: u64,
    /// For each partition, the latest pipeline with a redirect or a retryable error.
    repeated_ids: BTreeMap<PartitionId, u64>,
    /// For each partition, the latest pipeline with a logged write. Requests execute in order within a partition.
    logged_ids: BTreeMap<PartitionId, u64>,
    /// The count and total size of the latest pipeline's requests since the connection was last idle.
    burst_request_count: usize,
    burst_bytes: usize,
    /// Whether the connection is idle, but its latest pipeline may continue until `continuation_deadline`.
    is_suspended: bool,
    continuation_deadline: Instant,

    /// The slots of the misrouted writes since `misrouted_at`.
    misrouted_slots: BTreeSet<Slot>,
    misrouted_at: Instant,
    /// The revision of the map at the latest refusal of a misrouted write.
    refusal_revision: u64,
    redirected_pipelines: BTreeMap<PartitionId, RedirectedPipeline>,
    /// The time of the latest redirect or refusal in any of these.
    last_failed_at: Instant,
}

impl Pipelines {
    #[inline]
    pub(crate) fn has_open_pipeline(&self) -> bool {
        self.open_slot.is_some()
    }

    /// Returns whether a write or an error would affect later requests until [`Self::end_pipelines`].
    #[inline]
    pub(crate) fn has_write_or_error(&self) -> bool {
        self.last_write_id != 0 || !self.repeated_ids.is_empty()
    }

    /// Records that the connection has neither input nor an unanswered request.
    pub(crate) fn record_idle_connection(&mut self) {
        // A single request ends at a segment boundary too rarely to justify errors for independent commands.
        self.is_suspended = self.has_write_or_error()
            && self.burst_request_count > 1
            && self.burst_bytes >= MIN_SEGMENT_BYTES;
        if !self.is_suspended {
            self.end_pipelines();
        }
    }

    /// Adds a request of `request_bytes` for `slot` to the open pipeline, or starts the next one with it.
    fn add_request(&mut self, slot: Slot, request_bytes: usize, now: Instant) {
        let was_suspended = std::mem::take(&mut self.is_suspended);
        if was_suspended && now >= self.continuation_deadline {
            self.end_pipelines();
        }
        let starts_pipeline = self.open_slot.replace(slot) != Some(slot);
        if was_suspended || starts_pipeline {
            (self.burst_request_count, self.burst_bytes) = (0, 0);
        }
        self.last_id += u64::from(starts_pipeline);
        self.burst_request_count += 1;
        self.burst_bytes += request_bytes;
    }

    /// Ends all pipelines. The connection must have no unanswered request.
    fn end_pipelines(&mut self) {
        (self.last_id, self.open_slot, self.last_write_id, self.repeated_ids, self.logged_ids) =
            Default::default();
    }

    #[inline]
    pub(crate) fn record_logged_write(&mut self, role: PipelineRole, partition: PartitionId, now: Instant) {
        if let PipelineRole::FirstWrite(id) | PipelineRole::Successor(id) = role {
            self.logged_ids.insert(partition, id);
            self.continuation_deadline = now + MAX_SEGMENT_GAP;
        }
    }
}

impl Server {
    /// Adds `submission`, whose keys are in `slot`, to the pipelines of its connection.
    #[inline]
    pub(crate) fn assign_pipeline_role(&mut self, submission: &Submission<'_>, slot: Slot) -> PipelineRole {
        let connection = self.clients.modify_connection(submission.origin.connection);
        let Some(connection) = connection.filter(|connection| !connection.is_native) else {
            return PipelineRole::None;
        };
        let library_name = &connection.description.library_name;
        if !matches_library(library_name, &["redis-rs"]) {
            // ioredis does not know the key of an `RKV.` command, and sends it to a random server at any time.
            let is_routed_write =
                |command: &Command<'_>| command.is_write() && !command.spec.name.starts_with("rkv.");
            let is_separate = matches_library(library_name, &["ioredis", "iovalkey", "Glide"])
                && submission.commands.iter().any(is_routed_write);
            return if is_separate { PipelineRole::SeparateWrite } else { PipelineRole::None };
        }
        connection.pipelines.add_request(slot, submission.frames.len(), self.now);
        let Pipelines { last_id, last_write_id, .. } = &mut connection.pipelines;
        if last_write_id == last_id {
            return PipelineRole::Successor(*last_id);
        }
        let is_unrepeatable = |command: &Command<'_>| command.is_write() && !command.is_once();
        if !submission.commands.iter().any(is_unrepeatable) {
            return PipelineRole::Prefix(*last_id);
        }
        *last_write_id = *last_id;
        PipelineRole::FirstWrite(*last_id)
    }

    /// Records that the request of `origin` has got a reply after which redis-rs repeats its pipeline.
    pub(crate) fn record_retryable_reply(&mut self, origin: Origin, partition: PartitionId) {
        if let Some(id) = get_pipeline_id(origin)
            && let Some(connection) = self.clients.modify_connection(origin.connection)
            && connection.pipelines.repeated_ids.insert(partition, id) != Some(id)
        {
            connection.pipelines.continuation_deadline = self.now + MAX_SEGMENT_GAP;
        }
    }

    /// Refuses the request of `header` if it has not started and follows such a reply in its pipeline. Returns whether it did.
    /// Reads count too, because a stream of them could otherwise keep the pipeline from ending.
    #[inline]
    pub(crate) fn refuse_repeated_pipeline(&mut self, host: &mut dyn Host, header: &RequestHeader) -> bool {
        let Some(id) = get_pipeline_id(header.origin).filter(|_| header.ticket.is_none()) else {
            return false;
        };
        let connection = self.clients.get_connection(header.origin.connection);
        let is_repeated = connection
            .and_then(|connection| connection.pipelines.repeated_ids.get(&header.partition))
            == Some(&id);
        if is_repeated {
            let reason = "did not serve an earlier request of the pipeline";
            self.refuse_request(host, header.origin, header.partition, reason);
        }
        is_repeated
    }

    /// Records a request for `slot` that this server must redirect. Returns whether it is a write that could then pass an earlier one.
    pub(crate) fn detect_scattered_write(
        &mut self,
        origin: Origin,
        partition: PartitionId,
        slot: Slot,
    ) -> bool {
        let (PipelineRole::SeparateWrite, Some(departure_revision), Some(connection)) = (
            origin.pipeline_role,
            self.departed_primaries.find_foreign_departure(partition, self.now),
            self.clients.modify_connection(origin.connection),
        ) else {
            return false;
        };
        let Pipelines { misrouted_slots, misrouted_at, refusal_revision, .. } = &mut connection.pipelines;
        if self.now - *misrouted_at >= MISROUTING_WINDOW {
            // ioredis reloads its slot map after a pipeline only if all errors are equal, so each further pipeline would fail too.
            if *refusal_revision >= departure_revision
                && !matches_library(&connection.description.library_name, &["Glide"])
            {
                return false;
            }
            (*misrouted_slots, *misrouted_at) = (BTreeSet::new(), self.now);
        }
        let is_scattered = !misrouted_slots.insert(slot);
        if is_scattered {
            *refusal_revision = self.replicator.get_map().revision;
        }
        is_scattered
    }

    /// Records that the RESP request of `origin` has been redirected to the primary of `partition`, or has got `TRYAGAIN` ahead of further input.
    pub(crate) fn record_redirect(&mut self, origin: Origin, partition: PartitionId) {
        if let Some(connection) = self.clients.modify_connection(origin.connection)
            && matches_library(&connection.description.library_name, &["redis-py", "valkey-py"])
        {
            let pipeline = connection.pipelines.redirected_pipelines.entry(partition).or_default();
            (pipeline.redirected_at, pipeline.failed_at) = (self.now, self.now);
            connection.pipelines.last_failed_at = self.now;
        }
    }

    /// Returns whether the new `request` must be refused, because it would pass a redirected request of its pipeline.
    #[inline]
    pub(crate) fn detect_redirected_predecessor(&mut self, request: &Request<'_>) -> bool {
        let RequestHeader { origin, operation, partition, ready_at, .. } = request.header;
        let is_plain_command = origin.destination == Destination::Next
            && operation == Operation::Command
            && origin.watch_role == WatchRole::None
            && origin.read_mode == ReadMode::Primary;
        if !is_plain_command {
            return false;
        }
        let Some(connection) = self.clients.modify_connection(origin.connection) else { return false };
        let Pipelines { redirected_pipelines, last_failed_at, .. } = &mut connection.pipelines;
        if !redirected_pipelines.is_empty() && self.now - *last_failed_at >= MAX_PIPELINE_GAP {
            redirected_pipelines.clear();
        }
        let Some(pipeline) = redirected_pipelines.get_mut(&partition) else { return false };
        if self.now - pipeline.failed_at >= MAX_PIPELINE_GAP
            || self.now - pipeline.redirected_at >= MAX_REFUSAL_DURATION
            || matches!(
                self.replicator.get_route(partition, ready_at, request.is_write()),
                Route::Redirect(_)
            )
        {
            return false;
        }
        if connection.output.get_reservation_count() > 0 || connection.output.get_sendable_bytes() > 0 {
            pipeline.request_digests.clear();
        } else {
            let digest =
                Sha256::digest(&request.frames[..request.frames.len().min(LARGE_TRANSFER_BYTES)]).into();
            if pipeline.request_digests.contains(&digest) {
                redirected_pipelines.remove(&partition);
                return false;
            }
            pipeline.request_digests.insert(0, digest);
            pipeline.request_digests.truncate(MAX_DIGEST_COUNT);
        }
        (pipeline.failed_at, *last_failed_at) = (self.now, self.now);
        true
    }

    /// Returns whether a retryable error for the request of `origin` could make its library repeat a write of `partition`.
    pub(crate) fn follows_logged_write(&self, origin: Origin, partition: PartitionId) -> bool {
        let PipelineRole::Successor(id) = origin.pipeline_role else { return false };
        let connection = self.clients.get_connection(origin.connection);
        connection.and_then(|connection| connection.pipelines.logged_ids.get(&partition)) >= Some(&id)
    }
}
