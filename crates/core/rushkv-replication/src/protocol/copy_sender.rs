//! The primary's side of a snapshot copy.
//!
//! The primary opens an engine snapshot and offers it. The learner then requests numbered chunks within a
//! window, and asks again from the first missing chunk after a loss. Meanwhile the primary keeps the later
//! entries in memory, unless the receiver is a log replica and so has them. The copy ends when the receiver
//! acknowledges with a snapshot.
//!
//! An urgent copy divides the snapshot into segments, and reads several at once. Chunks are always sent in key order.

use std::collections::VecDeque;

use rushkv_types::driver::JobLane;
use rushkv_types::storage::{Scan, SnapshotId, StorageResult, get_replica_range};
use rushkv_types::{Duration, EntryId};

use super::context::Context;
use super::messages::{Envelope, Message};
use super::primary::Primary;
use super::progress::{Progress, Stream};
use super::state::ReplicaState;
use crate::health::classifier::Health;
use crate::jobs::Completion;
use crate::snapshot::messages::{SnapshotChunk, SnapshotOffer, SnapshotRequest};
use crate::snapshot::outgoing::{Chunk, OutgoingCopy, Segment, list_segments, read_segment};
use crate::snapshot::pacing::{COPY_TIMEOUT, WINDOW_CHUNKS, compute_buffer_bytes, get_window_chunks};
use crate::snapshot::pacing::{SENDER_SLOTS, acquire_slots, compute_slot_count, select_copy_lane};

/// The reads in progress of one urgent copy. A paced copy has one.
const URGENT_READ_COUNT: usize = 3;
/// The stored size of a segment, in chunks. An urgent read has twice as many, because the engine compresses.
const SEGMENT_CHUNKS: usize = 16;
/// A larger snapshot has larger segments, because each boundary costs a size estimate of about 100 µs.
const MAX_SEGMENT_COUNT: u64 = 1024;
const OFFER_INTERVAL: Duration = Duration::from_millis(50);

impl Context {
    pub fn close_snapshot(&mut self, snapshot: SnapshotId) {
        self.submit_job(JobLane::Bulk, move |storage| {
            storage.engine.close_snapshot(snapshot);
            Completion::Released
        });
    }
}

impl ReplicaState {
    /// Returns the last entry in a snapshot whose job on [`JobLane::EngineWrite`] has just completed.
    pub fn get_snapshot_entry(&self, context: &Context) -> Option<EntryId> {
        // A checkpoint that failed may still have reached the engine, which is then ahead of `applied_version`.
        let get_applied = || self.log.get_id(self.applied_version).expect("the applied entry is in the log");
        (context.health.failure.is_none() && self.log_start.is_none() && self.divergence.is_none())
            .then(get_applied)
    }
}

impl Progress {
    /// Frees the slots and the snapshot of the copy, if there is one.
    pub fn release_copy(&mut self, context: &mut Context) {
        if let Some(copy) = self.copy.take() {
            context.copies.used_sender_slots -= copy.slot_count;
            if let Some((snapshot, ..)) = copy.snapshot {
                context.close_snapshot(snapshot);
            }
        }
    }

    /// Continues or abandons the copy, if there is one.
    fn advance_copy(&mut self, state: &ReplicaState, context: &mut Context, is_urgent: bool) {
        let Some(copy) = &self.copy else { return };
        let is_disconnected = self.stream == Stream::Disconnected;
        let min_version =
            if is_disconnected { Some(state.log.get_base().version) } else { self.acknowledged.log_start };
        let is_outdated = copy.get_snapshot_version().is_some_and(|version| Some(version) < min_version);
        if !is_outdated && context.get_run_time() - copy.heard_at <= COPY_TIMEOUT {
            // A faster copy ends before the writes of its partition have to slow down.
            let is_outrun = is_disconnected
                && self.is_progressing(context.get_run_time())
                && context.is_learner_log_above(1);
            return self.transmit_copy(state, context, is_urgent || is_outrun);
        }
        context.count_event("replication_copy_abandoned");
        self.release_copy(context);
        if is_disconnected {
            self.stream = Stream::Probing;
        }
    }

    fn start_copy(&mut self, state: &ReplicaState, context: &mut Context, is_urgent: bool) {
        // An earlier primary may have started the log replica at a later version than this one has applied.
        if let Some(version) = self.acknowledged.log_start.filter(|&version| version > state.applied_version)
        {
            context.checkpoint.is_requested |=
                state.applying_version < version && version <= state.commit_version;
            return;
        }
        let slot_count = compute_slot_count(state.size_bytes);
        if !(is_urgent || context.copy_pacer.acquire_start())
            || !acquire_slots(&mut context.copies.used_sender_slots, slot_count, SENDER_SLOTS, is_urgent)
        {
            return;
        }
        context.copies.last_attempt += 1;
        context.count_event("replication_copy_started");
        let (partition, attempt, range) =
            (state.partition, context.copies.last_attempt, get_replica_range(state.id));
        tracing::debug!(partition = partition.0, attempt, is_urgent, "starting a snapshot copy");
        self.copy = Some(Box::new(OutgoingCopy {
            attempt,
            slot_count,
            snapshot: None,
            segments: VecDeque::new(),
            chunks: VecDeque::new(),
            first_index: 0,
            next_index: 0,
            limit_index: 0,
            skipped_indexes: 0..0,
            heard_at: context.get_run_time(),
            next_offer_at: context.get_run_time(),
            sent_bytes: 0,
        }));
        let (replica, segment_bytes) = (state.id, (SEGMENT_CHUNKS * context.settings.chunk_bytes) as u64);
        // This lane orders the job among checkpoints, so at its completion the snapshot holds exactly
        // `applied_version`.
        context.submit_job(JobLane::EngineWrite, move |storage| {
            let size_bytes = storage.engine.estimate_size(&range.start, &range.end);
            let segment_bytes =
                if is_urgent { segment_bytes.max(size_bytes / MAX_SEGMENT_COUNT) } else { size_bytes };
            Completion::SnapshotOpened {
                partition,
                attempt,
                snapshot: storage.engine.open_snapshot(),
                size_bytes,
                segments: list_segments(storage.engine, replica, size_bytes, segment_bytes),
            }
        });
    }

    fn transmit_copy(&mut self, state: &ReplicaState, context: &mut Context, is_urgent: bool) {
        let (partition, primary_epoch, replica, now) =
            (state.partition, state.primary_epoch, state.id, context.get_run_time());
        let Some(copy) = &mut self.copy else { return };
        context.record_activity(self.peer);
        let Some((snapshot, last_entry, size_bytes)) = copy.snapshot else { return };
        let attempt = copy.attempt;
        if now >= copy.next_offer_at {
            copy.next_offer_at = now + OFFER_INTERVAL;
            let message =
                Message::SnapshotOffer(SnapshotOffer { attempt, last_entry, size_bytes, is_urgent });
            context.peers.queue_message(self.peer, &Envelope { partition, primary_epoch, message });
        }
        // Several large copies together already keep the cores and the link busy, and would each hold five times the memory.
        let uses_large_buffers = is_urgent && context.copies.used_sender_slots <= SENDER_SLOTS;
        let (window_chunks, chunk_bytes) =
            (get_window_chunks(uses_large_buffers), context.settings.chunk_bytes);
        while copy.next_index < copy.limit_index
            && copy.count_bytes_before(copy.next_index) < compute_buffer_bytes(window_chunks, chunk_bytes)
            && let Some(chunk) = copy.chunks.get((copy.next_index - copy.first_index) as usize)
            && context.copies.acquire_bandwidth(chunk.bytes.len(), is_urgent)
        {
            let Chunk { bytes, checksum, is_last } = chunk;
            let chunk = SnapshotChunk {
                attempt,
                index: copy.next_index,
                is_last: *is_last,
                checksum: *checksum,
                bytes,
            };
            let envelope = Envelope { partition, primary_epoch, message: Message::SnapshotChunk(chunk) };
            context.peers.queue_bulk_message(self.peer, &envelope);
            copy.advance_next_index(copy.next_index + 1);
            // A burst of chunks would hold up the requests behind it. The learner's reply releases the next one.
            if !is_urgent {
                break;
            }
        }
        let max_chunk_count = window_chunks + WINDOW_CHUNKS;
        if copy.chunks.len() as u64 >= max_chunk_count
            || copy.count_bytes_before(u64::MAX) >= compute_buffer_bytes(max_chunk_count, chunk_bytes)
        {
            return;
        }
        let (read_count, chunk_count) = if uses_large_buffers {
            (URGENT_READ_COUNT, 2 * SEGMENT_CHUNKS)
        } else {
            (1, WINDOW_CHUNKS as usize)
        };
        for segment in copy.segments.iter_mut().take(read_count) {
            if segment.chunks.is_empty()
                && !segment.is_finished()
                && let Some(start) = segment.next_key.take()
            {
                let end = segment.end.clone();
                context.submit_job(select_copy_lane(is_urgent), move |storage| {
                    let scan = Scan { start: &start, end: &end, is_reverse: false, snapshot: Some(snapshot) };
                    let result = read_segment(storage.engine, replica, scan, chunk_bytes, chunk_count);
                    Completion::SegmentRead { partition, attempt, result }
                });
            }
        }
    }
}

impl Primary {
    /// Returns whether no other working member has the data.
    pub fn is_copy_urgent(&self, state: &ReplicaState, context: &Context) -> bool {
        self.iter_required()
            .all(|member| !member.get_health(context).is_working() || member.is_log_replica(state, context))
    }

    /// Starts, continues or abandons the copies of this partition. Returns whether they need a tick.
    pub fn drive_copies(&mut self, state: &ReplicaState, context: &mut Context) -> bool {
        if !self.followers.iter().any(Progress::needs_snapshot) || state.log_start.is_some() {
            return false;
        }
        let is_urgent = self.is_copy_urgent(state, context);
        let max_health = if is_urgent { Health::Slow } else { Health::Flapping };
        let rank_receiver = |follower: &Progress, context: &Context| {
            let health = follower.get_health(context);
            (follower.needs_snapshot() && health <= max_health).then_some((
                !health.is_working(),
                !follower.is_required(),
                follower.copy.is_none(),
            ))
        };
        // An urgent copy ends soonest alone.
        let best = (self.followers.iter().enumerate())
            .filter_map(|(index, follower)| Some((rank_receiver(follower, context)?, index)))
            .min();
        for (index, follower) in self.followers.iter_mut().enumerate() {
            let is_chosen = best.is_some_and(|best| best.1 == index);
            if follower.copy.is_some() {
                follower.advance_copy(state, context, is_urgent);
            } else if is_chosen || (!is_urgent && rank_receiver(follower, context).is_some()) {
                follower.start_copy(state, context, is_urgent);
            }
        }
        best.is_some() || self.followers.iter().any(|follower| follower.copy.is_some())
    }

    fn find_copy(&mut self, attempt: u64) -> Option<(usize, &mut OutgoingCopy)> {
        self.followers.iter_mut().enumerate().find_map(|(index, follower)| {
            Some((index, follower.copy.as_deref_mut().filter(|copy| copy.attempt == attempt)?))
        })
    }

    fn advance_copy(&mut self, state: &ReplicaState, context: &mut Context, index: usize) {
        let is_urgent = self.is_copy_urgent(state, context);
        self.followers[index].advance_copy(state, context, is_urgent);
    }

    /// Returns whether a copy took ownership of `snapshot`.
    pub fn handle_snapshot_opened(
        &mut self,
        state: &ReplicaState,
        context: &mut Context,
        attempt: u64,
        snapshot: SnapshotId,
        size_bytes: u64,
        segments: VecDeque<Segment>,
    ) -> bool {
        let Some(applied) = state.get_snapshot_entry(context) else { return false };
        let Some((index, copy)) = self.find_copy(attempt) else { return false };
        copy.snapshot = Some((snapshot, applied, size_bytes));
        copy.segments = segments;
        copy.heard_at = context.get_run_time();
        self.advance_copy(state, context, index);
        true
    }

    pub fn handle_segment_read(
        &mut self,
        state: &ReplicaState,
        context: &mut Context,
        attempt: u64,
        result: StorageResult<Segment>,
    ) {
        let Some((index, copy)) = self.find_copy(attempt) else { return };
        let segment = match result {
            Ok(segment) => segment,
            Err(error) => return context.fail_store(error),
        };
        let segment_index = (copy.segments.binary_search_by(|other| other.end.cmp(&segment.end)))
            .expect("a segment stays listed until its read has completed");
        if segment_index > 0 {
            context.count_event("replication_segment_read_out_of_order");
        }
        copy.segments[segment_index] = segment;
        while let Some(first) = copy.segments.front_mut() {
            copy.chunks.extend(first.chunks.drain(..));
            if !first.is_finished() {
                break;
            }
            copy.segments.pop_front();
        }
        self.advance_copy(state, context, index);
    }

    pub fn handle_snapshot_request(
        &mut self,
        state: &ReplicaState,
        context: &mut Context,
        request: SnapshotRequest,
    ) {
        let Some((index, copy)) = self.find_copy(request.attempt) else { return };
        if request.next_index < copy.first_index {
            return;
        }
        copy.heard_at = context.get_run_time();
        let has_progress = request.next_index > copy.first_index;
        while copy.first_index < request.next_index
            && let Some(chunk) = copy.chunks.pop_front()
        {
            copy.sent_bytes += chunk.bytes.len() as u64;
            copy.first_index += 1;
        }
        if request.is_retry {
            copy.skipped_indexes = request.limit_index..copy.next_index.max(copy.skipped_indexes.end);
            copy.next_index = copy.first_index;
        }
        copy.advance_next_index(copy.next_index.max(copy.first_index));
        copy.limit_index = copy.limit_index.max(request.limit_index);
        if has_progress {
            self.followers[index].progressed_at = Some(context.get_run_time());
        }
        self.advance_copy(state, context, index);
    }
}
