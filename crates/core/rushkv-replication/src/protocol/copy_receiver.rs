//! The learner's side of a snapshot copy.
//!
//! Chunks are gathered into pieces and written to the engine under a new replica id. When the last piece
//! is durable, one log record makes that replica the partition's. Until then the old replica is intact. A log replica
//! keeps the entries that follow the snapshot.
//!
//! The first piece carries the catalog record through which recovery finds an unfinished copy, so the others wait
//! for it. They are then imported in any order, and several at once if the copy is urgent.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{Duration, FeatureVersion, ReplicaId, Version};

use super::context::Context;
use super::follower::Follower;
use super::messages::Message;
use super::state::ReplicaState;
use crate::jobs::Completion;
use crate::snapshot::incoming::{IncomingCopy, Piece, compute_import_rate, import_piece};
use crate::snapshot::messages::{SnapshotChunk, SnapshotOffer, SnapshotRequest};
use crate::snapshot::pacing::{BUFFER_SLOTS, LARGE_COPY_BYTES, MAX_UNRESERVED_BYTES};
use crate::snapshot::pacing::{COPY_TIMEOUT, WINDOW_CHUNKS, compute_buffer_bytes, get_window_chunks};
use crate::snapshot::pacing::{RECEIVER_SLOTS, acquire_slots, compute_slot_count, select_copy_lane};
use crate::storage::copy_origin::UnverifiedCopy;

const PIECE_CHUNKS: usize = 32;
/// Every copy may have one import in progress. An urgent copy adds more until the server has this many.
const MAX_IMPORT_COUNT: usize = 3;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_BACKOFF_FACTOR: u32 = 4;
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(3200);

impl IncomingCopy {
    /// Returns whether the copy must write a piece before it confirms or requests another chunk.
    fn is_buffer_full(&self, context: &Context) -> bool {
        let piece_bytes = compute_buffer_bytes(PIECE_CHUNKS as u64, context.settings.chunk_bytes);
        let buffered_bytes: usize = self.chunks.iter().map(|(bytes, _)| bytes.len()).sum();
        self.chunks.len() >= PIECE_CHUNKS || buffered_bytes >= piece_bytes
    }

    /// Returns whether the server has memory for another chunk of this copy.
    fn acquire_buffer(&mut self, context: &mut Context) -> bool {
        let requested_bytes = self.limit_index * context.settings.chunk_bytes as u64;
        if self.offer.size_bytes >= LARGE_COPY_BYTES || requested_bytes < MAX_UNRESERVED_BYTES {
            return true;
        }
        // Most small copies end within the chunks that they have requested.
        self.has_buffer_slot = self.has_buffer_slot
            || (self.next_index == self.limit_index
                && acquire_slots(
                    &mut context.copies.used_buffer_slots,
                    1,
                    BUFFER_SLOTS,
                    self.offer.is_urgent,
                ));
        self.has_buffer_slot
    }

    /// Returns what the request of a chunk costs. A small snapshot is charged its own size, not a whole window of chunks.
    fn estimate_chunk_bytes(&self, context: &Context) -> usize {
        context.settings.chunk_bytes.min((self.offer.size_bytes / WINDOW_CHUNKS) as usize)
    }

    fn release_slots(&self, context: &mut Context) {
        context.copies.used_receiver_slots -= compute_slot_count(self.offer.size_bytes);
        context.copies.used_buffer_slots -= u32::from(self.has_buffer_slot);
    }

    pub fn abort_copy(self, context: &mut Context) {
        context.count_event("replication_copy_aborted");
        self.release_slots(context);
        context.pieces.pieces.retain(|piece| piece.replica != self.replica);
        context.retire_aborted_replica(self.replica);
    }
}

impl Context {
    /// Does nothing while `replica` has an import in progress, whose keys could outlast the deletion.
    pub fn retire_aborted_replica(&mut self, replica: ReplicaId) {
        if !self.pieces.importing_replicas.contains(&replica) {
            self.checkpoint.retire_replica(replica);
        }
    }
}

impl Follower {
    pub fn handle_snapshot_offer(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        offer: SnapshotOffer,
    ) {
        if self.acknowledge_if_contained(state, context, offer) {
            return;
        }
        let now = context.get_run_time();
        if let Some(copy) = self.copy.as_mut().filter(|copy| copy.offer.attempt == offer.attempt) {
            copy.offer.is_urgent = offer.is_urgent;
            copy.heard_at = now;
            return self.request_chunks(state, context, true);
        }
        if offer.attempt <= self.last_copy_attempt
            || (self.succession_index.is_some() && state.log_start.is_none())
        {
            return context.count_event("replication_stale_copy_message_ignored");
        }
        if let Some(copy) = self.copy.take() {
            copy.abort_copy(context);
        }
        let slot_count = compute_slot_count(offer.size_bytes);
        if !acquire_slots(
            &mut context.copies.used_receiver_slots,
            slot_count,
            RECEIVER_SLOTS,
            offer.is_urgent,
        ) {
            // An empty request keeps the offer open.
            let request =
                SnapshotRequest { attempt: offer.attempt, next_index: 0, limit_index: 0, is_retry: false };
            let peer = self.primary;
            return state.send_message(context, peer, Message::SnapshotRequest(request));
        }
        self.last_copy_attempt = offer.attempt;
        self.copy = Some(Box::new(IncomingCopy {
            offer,
            replica: context.allocate_replica_id(),
            chunks: Vec::new(),
            early_chunks: BTreeMap::new(),
            retried_indexes: BTreeSet::new(),
            has_buffer_slot: false,
            confirmed_index: 0,
            next_index: 0,
            limit_index: 0,
            has_last_chunk: false,
            is_first_piece_pending: false,
            is_completion_queued: false,
            heard_at: now,
            received_at: now,
            progressed_at: now,
            retry_interval: MIN_RETRY_INTERVAL,
        }));
        self.request_chunks(state, context, true);
        state.request_tick(context);
    }

    /// Declines a snapshot that the log already covers, and returns whether it did.
    fn acknowledge_if_contained(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        offer: SnapshotOffer,
    ) -> bool {
        // A log replica needs any snapshot that reaches its first entry.
        let is_useful = state.log_start.is_some() && offer.last_entry.version >= state.applied_version;
        let is_contained = !is_useful && state.contains_entry(context, offer.last_entry);
        if is_contained {
            self.record_match(state, context, offer.last_entry.version, offer.last_entry.version);
            self.send_acknowledgement(state, context);
        }
        is_contained
    }

    pub fn handle_snapshot_chunk(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        chunk: &SnapshotChunk<'_>,
    ) {
        let Some(copy) = &mut self.copy else { return };
        if copy.offer.attempt != chunk.attempt {
            return context.count_event("replication_stale_copy_message_ignored");
        }
        if chunk.index < copy.next_index {
            // The chunk that seemed lost had been queued behind those of other copies. Further retries would fill the link
            // with duplicates.
            if copy.retried_indexes.remove(&chunk.index) {
                copy.retry_interval = (copy.retry_interval * RETRY_BACKOFF_FACTOR).min(MAX_RETRY_INTERVAL);
            }
            // The missing chunks may be queued behind this one.
            copy.progressed_at = context.get_run_time();
            return context.count_event("replication_duplicate_chunk_received");
        }
        if chunk.index >= copy.limit_index || copy.early_chunks.contains_key(&chunk.index) {
            return;
        }
        let excess_bytes = chunk.bytes.len().saturating_sub(copy.estimate_chunk_bytes(context));
        context.copies.charge_bandwidth(excess_bytes, copy.offer.is_urgent);
        copy.early_chunks.insert(chunk.index, (chunk.bytes.to_vec(), chunk.checksum, chunk.is_last));
        (copy.received_at, copy.progressed_at) = (context.get_run_time(), context.get_run_time());
        context.copies.chunk_times.insert(context.peers[self.primary].member.store, copy.received_at);
        if chunk.index > copy.next_index {
            return;
        }
        while let Some((bytes, checksum, is_last)) = copy.early_chunks.remove(&copy.next_index) {
            copy.chunks.push((bytes, checksum));
            copy.next_index += 1;
            copy.has_last_chunk = is_last;
        }
        self.queue_piece(state, context);
        self.request_chunks(state, context, true);
    }

    /// Widens the window as far as memory and pacing allow, and tells the primary if it grew or if
    /// `is_reply` is set.
    fn request_chunks(&mut self, state: &mut ReplicaState, context: &mut Context, is_reply: bool) {
        let now = context.get_run_time();

        let Some(copy) = &mut self.copy else { return };
        let is_full = copy.is_buffer_full(context);
        let is_waiting = copy.next_index < copy.limit_index && !copy.has_last_chunk && !is_full;
        // A gap shows that a chunk is lost, and not just late.
        let retry_interval =
            copy.retry_interval / if copy.early_chunks.is_empty() { 1 } else { RETRY_BACKOFF_FACTOR };
        let is_retry = is_waiting && now - copy.progressed_at >= retry_interval;
        if is_retry || !is_waiting {
            copy.progressed_at = now;
        }
        if is_retry {
            copy.retried_indexes.insert(copy.next_index);
            // The backoff of an earlier congestion would otherwise last for the whole copy over a lossy link.
            if !copy.early_chunks.is_empty() {
                copy.retry_interval = (copy.retry_interval / 2).max(MIN_RETRY_INTERVAL);
            }
        }
        let previous_indexes = (copy.confirmed_index, copy.limit_index);
        if !is_full {
            copy.confirmed_index = copy.next_index;
        }
        let chunk_bytes = copy.estimate_chunk_bytes(context);
        while copy.limit_index < copy.next_index + get_window_chunks(copy.offer.is_urgent)
            && !copy.has_last_chunk
            && !is_full
            && copy.acquire_buffer(context)
            && context.copies.acquire_bandwidth(chunk_bytes, copy.offer.is_urgent)
        {
            copy.limit_index += 1;
        }
        if is_reply || is_retry || (copy.confirmed_index, copy.limit_index) != previous_indexes {
            let IncomingCopy { confirmed_index: next_index, limit_index, .. } = **copy;
            // Without a gap, all chunks may just be late, and a window of duplicates would delay them further.
            let limit_index =
                if is_retry && copy.early_chunks.is_empty() { next_index + 1 } else { limit_index };
            let request = SnapshotRequest { attempt: copy.offer.attempt, next_index, limit_index, is_retry };
            let peer = self.primary;
            state.send_message(context, peer, Message::SnapshotRequest(request));
        }
    }

    fn queue_piece(&mut self, state: &mut ReplicaState, context: &mut Context) {
        let Some(copy) = &mut self.copy else { return };
        let is_complete = !copy.chunks.is_empty() && (copy.has_last_chunk || copy.is_buffer_full(context));
        let imports = &mut context.pieces.importing_replicas;
        let is_importing = imports.contains(&copy.replica);
        let has_capacity = !is_importing || (copy.offer.is_urgent && imports.len() < MAX_IMPORT_COUNT);
        // Concurrent imports end in any order, so a piece without chunks may have to follow them.
        let completes_snapshot = copy.has_last_chunk && !is_importing && !copy.is_completion_queued;
        if !(is_complete || completes_snapshot) || !has_capacity || copy.is_first_piece_pending {
            return;
        }
        copy.is_completion_queued |= completes_snapshot;
        let (partition, replica) = (state.partition, copy.replica);
        let piece =
            Piece { partition, replica, chunks: std::mem::take(&mut copy.chunks), completes_snapshot };
        if piece.chunks.len() as u64 == copy.next_index {
            copy.is_first_piece_pending = true;
            if copy.offer.is_urgent || !copy.has_last_chunk || copy.has_buffer_slot {
                context.pieces.next_write_at = context.clock.run_time;
            }
            return context.pieces.pieces.push(piece);
        }
        imports.push(replica);
        if is_importing {
            context.count_event("replication_concurrent_import_started");
        }
        let max_rate = (!copy.offer.is_urgent).then_some(compute_import_rate(context.settings.max_copy_rate));
        context.submit_job(select_copy_lane(copy.offer.is_urgent), move |storage| {
            let result = import_piece(storage.engine, &piece, max_rate);
            Completion::PieceImported { partition, replica, result }
        });
    }

    /// Runs the timers of an incoming copy, and returns whether one is in progress.
    pub fn drive_incoming_copy(&mut self, state: &mut ReplicaState, context: &mut Context) -> bool {
        let now = context.get_run_time();
        if let Some(copy) = self.copy.take_if(|copy| now - copy.heard_at > COPY_TIMEOUT) {
            copy.abort_copy(context);
        }
        let is_copying = self.copy.is_some();
        self.request_chunks(state, context, false);
        is_copying
    }

    pub fn is_receiving(&self, replica: ReplicaId) -> bool {
        self.copy.as_ref().is_some_and(|copy| copy.replica == replica)
    }

    pub fn handle_piece_written(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        replica: ReplicaId,
        is_written: bool,
    ) {
        let Some(mut copy) = self.copy.take_if(|copy| copy.replica == replica) else { return };
        let is_importing = context.pieces.importing_replicas.contains(&replica);
        if is_written && (is_importing || !copy.is_completion_queued || !copy.chunks.is_empty()) {
            copy.is_first_piece_pending = false;
            self.copy = Some(copy);
            self.queue_piece(state, context);
            return self.request_chunks(state, context, false);
        }
        // Delayed prepares may have carried the log past the snapshot, and those are acknowledged.
        if !is_written || self.acknowledge_if_contained(state, context, copy.offer) {
            return copy.abort_copy(context);
        }
        let last_entry = copy.offer.last_entry;
        let (partition, version) = (state.partition.0, last_entry.version.0);
        tracing::debug!(partition, version, "installing a snapshot");
        context.count_event("replication_snapshot_installed");
        copy.release_slots(context);
        state.size_bytes = copy.offer.size_bytes;
        let records_source = context.get_feature_version() >= FeatureVersion::V2;
        let origin =
            UnverifiedCopy { source: records_source.then_some(context.peers[self.primary].member.store) };
        if state.contains_entry(context, last_entry) {
            self.record_match(state, context, last_entry.version, last_entry.version);
            return state.attach_snapshot(context, replica, last_entry, origin);
        }
        context.copies.replaced_replica_count += u64::from(state.log.get_last().version > Version::NONE);
        state.install_state(
            context,
            replica,
            last_entry,
            state.get_configuration(context).recovery_epoch,
            origin,
        );
        self.matched_version = Some(last_entry.version);
        self.send_acknowledgement(state, context);
    }
}
