//! The learner's side of a snapshot copy.
//!
//! Chunks are gathered into pieces and written to the engine under a new replica id. When the last piece
//! is durable, one log record makes that replica the partition's. Until then the old replica is intact.

use rushkv_types::driver::JobLane;
use rushkv_types::frame::take_value;
use rushkv_types::storage::{Engine, StorageError, StorageResult, WriteBatch, get_replica_prefix};
use rushkv_types::{Duration, PartitionId, ReplicaId};
use xxhash_rust::xxh3::xxh3_64;

use crate::Replicator;
use crate::catalog::{ReplicaRecord, build_replica_key, encode_record};
use crate::clock::RunTime;
use crate::context::Context;
use crate::copy_pacing::{RECEIVER_SLOTS, acquire_slots, compute_slot_count};
use crate::copy_sender::{COPY_TIMEOUT, WINDOW_CHUNKS};
use crate::jobs::Completion;
use crate::messages::{Message, SnapshotChunk, SnapshotOffer, SnapshotRecord, SnapshotRequest};
use crate::replica::{Replica, Role};

const PIECE_CHUNKS: usize = 32;
/// Small pieces wait this long after the previous write. Each write adds a table to the engine, and many tables
/// start a compaction.
const SMALL_WRITE_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

struct Piece {
    partition: PartitionId,
    replica: ReplicaId,
    /// The first piece also writes the catalog record through which recovery finds an unfinished copy.
    is_first: bool,
    /// Each chunk with its checksum.
    chunks: Vec<(Vec<u8>, u64)>,
}

/// Pieces that wait for the engine. Those of different copies share one write.
#[derive(Default)]
pub(crate) struct PieceQueue {
    pieces: Vec<Piece>,
    is_writing: bool,
    next_write_at: RunTime,
}

pub(crate) struct IncomingCopy {
    offer: SnapshotOffer,
    replica: ReplicaId,
    chunks: Vec<(Vec<u8>, u64)>,
    next_index: u64,
    limit_index: u64,
    has_last_chunk: bool,
    is_piece_pending: bool,
    heard_at: RunTime,
    /// When the last chunk arrived or the last retry was sent.
    progressed_at: RunTime,
}

impl IncomingCopy {
    fn release_slots(&self, context: &mut Context) {
        context.copies.used_receiver_slots -= compute_slot_count(self.offer.size_bytes);
    }

    pub fn abort_copy(self, context: &mut Context) {
        context.count_event("replication_copy_aborted");
        self.release_slots(context);
        context.pieces.pieces.retain(|piece| piece.replica != self.replica);
        context.checkpoint.retire_replica(self.replica);
    }
}

/// Writes the pieces whose checksums match, and reports for each piece whether they did.
fn write_pieces(engine: &dyn Engine, mut pieces: Vec<Piece>) -> Completion {
    pieces.sort_by_key(|piece| piece.replica);
    let is_intact = |piece: &Piece| piece.chunks.iter().all(|(bytes, checksum)| xxh3_64(bytes) == *checksum);
    let outcomes: Vec<_> =
        pieces.iter().map(|piece| (piece.partition, piece.replica, is_intact(piece))).collect();
    let intact_pieces = pieces.iter().zip(&outcomes).filter(|(_, outcome)| outcome.2).map(|(piece, _)| piece);
    let result = build_batch(intact_pieces).and_then(|batch| engine.write_batch(&batch));
    Completion::PiecesWritten(outcomes, result)
}

fn build_batch<'a>(pieces: impl Iterator<Item = &'a Piece> + Clone) -> StorageResult<WriteBatch> {
    let chunk_bytes: usize =
        pieces.clone().flat_map(|piece| &piece.chunks).map(|(bytes, _)| bytes.len()).sum();
    // Each key also gets its replica prefix.
    let mut batch = WriteBatch::with_capacity(chunk_bytes + chunk_bytes / 4);
    for piece in pieces.clone().filter(|piece| piece.is_first) {
        batch.push_operation(
            &[&build_replica_key(piece.replica)],
            Some(&encode_record(&ReplicaRecord::Staging)),
        );
    }
    for piece in pieces {
        let prefix = get_replica_prefix(piece.replica);
        for (bytes, _) in &piece.chunks {
            let mut input = &bytes[..];
            while !input.is_empty() {
                let record: SnapshotRecord<'_> = take_value(&mut input)
                    .map_err(|error| StorageError::Corrupt(format!("snapshot chunk: {error}")))?;
                batch.push_operation(&[&prefix, record.key_suffix], Some(record.value));
            }
        }
    }
    Ok(batch)
}

impl Replica {
    pub fn handle_snapshot_offer(&mut self, context: &mut Context, offer: SnapshotOffer) {
        if self.acknowledge_if_contained(context, offer) {
            return;
        }
        let now = context.get_run_time();
        let follower = self.role.expect_follower();
        if let Some(copy) = follower.copy.as_mut().filter(|copy| copy.offer.attempt == offer.attempt) {
            copy.offer.is_urgent = offer.is_urgent;
            copy.heard_at = now;
            return self.request_chunks(context, true);
        }
        if offer.attempt <= follower.last_copy_attempt || follower.succession_index.is_some() {
            return context.count_event("replication_stale_copy_message_ignored");
        }
        if let Some(copy) = follower.copy.take() {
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
            let peer = follower.primary;
            return self.send_message(context, peer, Message::SnapshotRequest(request));
        }
        follower.last_copy_attempt = offer.attempt;
        follower.copy = Some(Box::new(IncomingCopy {
            offer,
            replica: context.allocate_replica_id(),
            chunks: Vec::new(),
            next_index: 0,
            limit_index: 0,
            has_last_chunk: false,
            is_piece_pending: false,
            heard_at: now,
            progressed_at: now,
        }));
        self.request_chunks(context, true);
        self.request_tick(context);
    }

    /// Declines a snapshot that the log already covers, and returns whether it did.
    fn acknowledge_if_contained(&mut self, context: &mut Context, offer: SnapshotOffer) -> bool {
        let is_contained = self.contains_entry(context, offer.last_entry);
        if is_contained {
            self.record_match(context, offer.last_entry.version, offer.last_entry.version);
            self.send_acknowledgement(context);
        }
        is_contained
    }

    pub fn handle_snapshot_chunk(&mut self, context: &mut Context, chunk: &SnapshotChunk<'_>) {
        let Some(copy) = &mut self.role.expect_follower().copy else { return };
        if copy.offer.attempt != chunk.attempt {
            return context.count_event("replication_stale_copy_message_ignored");
        }
        if copy.next_index != chunk.index {
            return;
        }
        copy.chunks.push((chunk.bytes.to_vec(), chunk.checksum));
        copy.next_index += 1;
        copy.has_last_chunk = chunk.is_last;
        copy.progressed_at = context.get_run_time();
        self.queue_piece(context);
        self.request_chunks(context, true);
    }

    /// Widens the window as far as memory and pacing allow, and tells the primary if it grew or if
    /// `is_reply` is set.
    fn request_chunks(&mut self, context: &mut Context, is_reply: bool) {
        let now = context.get_run_time();
        let follower = self.role.expect_follower();
        let Some(copy) = &mut follower.copy else { return };
        let is_waiting = copy.next_index < copy.limit_index && !copy.has_last_chunk;
        let is_retry = is_waiting && now - copy.progressed_at >= RETRY_INTERVAL;
        if is_retry || !is_waiting {
            copy.progressed_at = now;
        }
        let previous_limit = copy.limit_index;
        // A small snapshot is charged its own size, not a whole window of chunks.
        let chunk_bytes = context.settings.chunk_bytes.min((copy.offer.size_bytes / WINDOW_CHUNKS) as usize);
        // Each engine write has a fixed cost, so an urgent copy gathers more while the previous piece is written.
        let urgent_chunks = context.settings.checkpoint_bytes as usize / 2 / context.settings.chunk_bytes;
        let max_chunks = PIECE_CHUNKS.max(if copy.offer.is_urgent { urgent_chunks } else { 0 });
        while copy.limit_index < copy.next_index + WINDOW_CHUNKS
            && !copy.has_last_chunk
            && copy.chunks.len() < max_chunks
            && context.copies.acquire_bandwidth(chunk_bytes, copy.offer.is_urgent)
        {
            copy.limit_index += 1;
        }
        if is_reply || is_retry || copy.limit_index > previous_limit {
            let IncomingCopy { next_index, limit_index, .. } = **copy;
            let request = SnapshotRequest { attempt: copy.offer.attempt, next_index, limit_index, is_retry };
            let peer = follower.primary;
            self.send_message(context, peer, Message::SnapshotRequest(request));
        }
    }

    fn queue_piece(&mut self, context: &mut Context) {
        let Some(copy) = &mut self.role.expect_follower().copy else { return };
        if !copy.is_piece_pending && (copy.has_last_chunk || copy.chunks.len() >= PIECE_CHUNKS) {
            copy.is_piece_pending = true;
            let is_first = copy.chunks.len() as u64 == copy.next_index;
            let chunks = std::mem::take(&mut copy.chunks);
            if copy.offer.is_urgent || !(is_first && copy.has_last_chunk) {
                context.pieces.next_write_at = context.clock.run_time;
            }
            context.pieces.pieces.push(Piece {
                partition: self.partition,
                replica: copy.replica,
                is_first,
                chunks,
            });
        }
    }

    /// Runs the timers of an incoming copy, and returns whether one is in progress.
    pub fn drive_incoming_copy(&mut self, context: &mut Context) -> bool {
        let (now, follower) = (context.get_run_time(), self.role.expect_follower());
        if let Some(copy) = follower.copy.take_if(|copy| now - copy.heard_at > COPY_TIMEOUT) {
            copy.abort_copy(context);
        }
        let is_copying = follower.copy.is_some();
        self.request_chunks(context, false);
        is_copying
    }

    fn handle_piece_written(&mut self, context: &mut Context, replica: ReplicaId, is_written: bool) {
        let Role::Follower(follower) = &mut self.role else { return };
        let Some(mut copy) = follower.copy.take_if(|copy| copy.replica == replica) else { return };
        if is_written && !(copy.has_last_chunk && copy.chunks.is_empty()) {
            copy.is_piece_pending = false;
            follower.copy = Some(copy);
            self.queue_piece(context);
            return self.request_chunks(context, false);
        }
        // Delayed prepares may have carried the log past the snapshot, and those are acknowledged.
        if !is_written || self.acknowledge_if_contained(context, copy.offer) {
            return copy.abort_copy(context);
        }
        let last_entry = copy.offer.last_entry;
        tracing::debug!(partition = self.partition, version = last_entry.version, "installing a snapshot");
        context.count_event("replication_snapshot_installed");
        context.copies.replaced_replica_count += u64::from(self.log.get_last().version > 0);
        copy.release_slots(context);
        let recovery_epoch = context.map.partitions[self.partition as usize].recovery_epoch;
        self.install_state(context, replica, last_entry, recovery_epoch);
        self.size_bytes = copy.offer.size_bytes;
        self.role.expect_follower().matched_version = Some(last_entry.version);
        self.send_acknowledgement(context);
    }
}

impl Replicator {
    pub(crate) fn submit_pieces(&mut self) {
        let (queue, now) = (&mut self.context.pieces, self.context.clock.run_time);
        if !queue.is_writing && !queue.pieces.is_empty() && now >= queue.next_write_at {
            (queue.is_writing, queue.next_write_at) = (true, now + SMALL_WRITE_INTERVAL);
            let pieces = std::mem::take(&mut queue.pieces);
            self.context.submit_job(JobLane::EngineWrite, |storage| write_pieces(storage.engine, pieces));
        }
    }

    pub(crate) fn handle_pieces_written(
        &mut self,
        pieces: Vec<(PartitionId, ReplicaId, bool)>,
        result: StorageResult<()>,
    ) {
        self.context.pieces.is_writing = false;
        for (partition, id, is_intact) in pieces {
            if let Some(replica) = self.replicas.get_mut(partition) {
                replica.handle_piece_written(&mut self.context, id, is_intact && result.is_ok());
            }
        }
        if let Some(error) = result.err().filter(|error| *error != StorageError::NoSpace) {
            self.context.fail_store(error);
        }
    }
}
