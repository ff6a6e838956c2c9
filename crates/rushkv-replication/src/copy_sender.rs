//! The primary's side of a snapshot copy.
//!
//! The primary opens an engine snapshot and offers it. The learner then requests numbered chunks within a
//! window, and asks again from the first missing chunk after a loss. Meanwhile the primary keeps the later
//! entries in memory; the learner's first acknowledgement ends the copy and starts the log stream.

use std::collections::VecDeque;

use rushkv_types::driver::JobLane;
use rushkv_types::frame::append_value;
use rushkv_types::storage::{
    Engine, REPLICA_PREFIX_BYTES, Scan, SnapshotId, StorageResult, get_replica_range,
};
use rushkv_types::{Duration, EntryId, ReplicaId, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::RunTime;
use crate::context::Context;
use crate::copy_pacing::{SENDER_SLOTS, acquire_slots, compute_slot_count};
use crate::jobs::Completion;
use crate::messages::{Envelope, Message, SnapshotChunk, SnapshotOffer, SnapshotRecord, SnapshotRequest};
use crate::primary::Stream;
use crate::replica::{Replica, Role};

/// The number of chunks that may be requested but not yet received.
pub(crate) const WINDOW_CHUNKS: u64 = 8;
/// One read is in flight per copy, so it must be long compared with a round trip through the event loop.
const CHUNKS_PER_READ: usize = 8;
/// Either side abandons a copy after this long without a message from the other.
pub(crate) const COPY_TIMEOUT: Duration = Duration::from_secs(5);
const OFFER_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Chunk {
    bytes: Vec<u8>,
    checksum: u64,
    /// The first key of the next chunk, or `None` for the last chunk.
    next_key: Option<Vec<u8>>,
}

pub(crate) struct OutgoingCopy {
    attempt: u64,
    slot_count: u32,
    /// The open snapshot, the last entry that it holds, and its size.
    snapshot: Option<(SnapshotId, EntryId, u64)>,
    /// Where the next read starts. It is `None` during a read and after the last one.
    next_key: Option<Vec<u8>>,
    /// The chunks from `first_index` on that have been read and not yet confirmed.
    chunks: VecDeque<Chunk>,
    first_index: u64,
    next_index: u64,
    limit_index: u64,
    heard_at: RunTime,
    next_offer_at: RunTime,
    pub sent_bytes: u64,
}

impl OutgoingCopy {
    /// Returns the version after which the learner will need the log.
    pub fn get_snapshot_version(&self) -> Version {
        self.snapshot.map_or(0, |(_, entry, _)| entry.version)
    }
}

impl Stream {
    /// Frees the slots and the snapshot of a copy. Every stream that is replaced passes through here.
    pub fn release_copy(self, context: &mut Context) {
        if let Stream::Copying(copy) = self {
            context.copies.used_sender_slots -= copy.slot_count;
            if let Some((snapshot, ..)) = copy.snapshot {
                context.close_snapshot(snapshot);
            }
        }
    }
}

impl Context {
    pub fn close_snapshot(&mut self, snapshot: SnapshotId) {
        self.submit_job(JobLane::Bulk, move |storage| {
            storage.engine.close_snapshot(snapshot);
            Completion::Released
        });
    }
}

/// Reads the next [`CHUNKS_PER_READ`] chunks, or all that remain.
fn read_chunks(
    engine: &dyn Engine,
    replica: ReplicaId,
    snapshot: SnapshotId,
    start: &[u8],
    chunk_bytes: usize,
) -> StorageResult<Vec<Chunk>> {
    let build_chunk = |bytes: Vec<u8>, next_key| Chunk { checksum: xxh3_64(&bytes), bytes, next_key };
    let (mut chunks, mut bytes) = (Vec::new(), Vec::new());
    let end = get_replica_range(replica).end;
    engine.scan_range(
        Scan { start, end: &end, is_reverse: false, snapshot: Some(snapshot) },
        &mut |key, value| {
            if bytes.len() >= chunk_bytes {
                chunks.push(build_chunk(std::mem::take(&mut bytes), Some(key.to_vec())));
                if chunks.len() == CHUNKS_PER_READ {
                    return false;
                }
            }
            append_value(&mut bytes, &SnapshotRecord { key_suffix: &key[REPLICA_PREFIX_BYTES..], value });
            true
        },
    )?;
    if chunks.len() < CHUNKS_PER_READ {
        chunks.push(build_chunk(bytes, None));
    }
    Ok(chunks)
}

impl Replica {
    pub fn has_responsive_learner(&self, context: &Context) -> bool {
        let Role::Primary(primary) = &self.role else { return false };
        primary
            .followers
            .iter()
            .any(|follower| !follower.is_required() && !context.peers[follower.peer].is_suspect)
    }

    /// Returns whether the partition cannot commit until a learner joins.
    pub fn is_copy_urgent(&self, context: &Context) -> bool {
        let Role::Primary(primary) = &self.role else { return false };
        primary
            .followers
            .iter()
            .all(|follower| !follower.is_required() || context.peers[follower.peer].is_suspect)
    }

    /// Starts, continues or abandons the copy to the follower at `index`. Returns whether it needs a tick.
    pub fn advance_copy(&mut self, context: &mut Context, index: usize) -> bool {
        let (now, is_urgent) = (context.get_run_time(), self.is_copy_urgent(context));
        let follower = &mut self.role.expect_primary().followers[index];
        match &follower.stream {
            Stream::AwaitingSnapshot if context.peers[follower.peer].is_suspect => return false,
            Stream::AwaitingSnapshot => self.start_copy(context, index, is_urgent),
            Stream::Copying(copy) => {
                let has_lost_tail =
                    copy.snapshot.is_some() && copy.get_snapshot_version() < self.log.get_base().version;
                if has_lost_tail || now - copy.heard_at > COPY_TIMEOUT {
                    context.count_event("replication_copy_abandoned");
                    std::mem::replace(&mut follower.stream, Stream::Probing).release_copy(context);
                } else {
                    self.transmit_copy(context, index, is_urgent);
                }
            }
            Stream::Probing | Stream::Replicating => {}
        }
        true
    }

    fn start_copy(&mut self, context: &mut Context, index: usize, is_urgent: bool) {
        let slot_count = compute_slot_count(self.size_bytes);
        if !(is_urgent || context.copy_pacer.acquire_start())
            || !acquire_slots(&mut context.copies.used_sender_slots, slot_count, SENDER_SLOTS, is_urgent)
        {
            return;
        }
        context.copies.last_attempt += 1;
        context.count_event("replication_copy_started");
        let (partition, attempt, range) =
            (self.partition, context.copies.last_attempt, get_replica_range(self.id));
        tracing::debug!(partition, attempt, is_urgent, "starting a snapshot copy");
        self.role.expect_primary().followers[index].stream = Stream::Copying(Box::new(OutgoingCopy {
            attempt,
            slot_count,
            snapshot: None,
            next_key: Some(range.start.clone()),
            chunks: VecDeque::new(),
            first_index: 0,
            next_index: 0,
            limit_index: 0,
            heard_at: context.get_run_time(),
            next_offer_at: context.get_run_time(),
            sent_bytes: 0,
        }));
        // This lane orders the job among checkpoints, so at its completion the snapshot holds exactly
        // `applied_version`.
        context.submit_job(JobLane::EngineWrite, move |storage| {
            let size_bytes = storage.engine.estimate_size(&range.start, &range.end);
            Completion::SnapshotOpened {
                partition,
                attempt,
                snapshot: storage.engine.open_snapshot(),
                size_bytes,
            }
        });
    }

    fn transmit_copy(&mut self, context: &mut Context, index: usize, is_urgent: bool) {
        let (partition, primary_epoch, replica, now) =
            (self.partition, self.primary_epoch, self.id, context.get_run_time());
        let follower = &mut self.role.expect_primary().followers[index];
        let Stream::Copying(copy) = &mut follower.stream else { return };
        let Some((snapshot, last_entry, size_bytes)) = copy.snapshot else { return };
        let attempt = copy.attempt;
        if now >= copy.next_offer_at {
            copy.next_offer_at = now + OFFER_INTERVAL;
            let message =
                Message::SnapshotOffer(SnapshotOffer { attempt, last_entry, size_bytes, is_urgent });
            context.peers.queue_message(follower.peer, &Envelope { partition, primary_epoch, message });
        }
        while copy.next_index < copy.limit_index
            && let Some(chunk) = copy.chunks.get((copy.next_index - copy.first_index) as usize)
            && context.copies.acquire_bandwidth(chunk.bytes.len(), is_urgent)
        {
            let Chunk { bytes, checksum, next_key } = chunk;
            let chunk = SnapshotChunk {
                attempt,
                index: copy.next_index,
                is_last: next_key.is_none(),
                checksum: *checksum,
                bytes,
            };
            let envelope = Envelope { partition, primary_epoch, message: Message::SnapshotChunk(chunk) };
            context.peers.queue_bulk_message(follower.peer, &envelope);
            copy.next_index += 1;
            // A burst of chunks would hold up the requests behind it. The learner's reply releases the next one.
            if !is_urgent {
                break;
            }
        }
        if copy.chunks.len() < WINDOW_CHUNKS as usize + CHUNKS_PER_READ
            && let Some(start) = copy.next_key.take()
        {
            let chunk_bytes = context.settings.chunk_bytes;
            context.submit_job(JobLane::Bulk, move |storage| {
                let result = read_chunks(storage.engine, replica, snapshot, &start, chunk_bytes);
                Completion::ChunkRead { partition, attempt, result }
            });
        }
    }

    fn find_copy(&mut self, attempt: u64) -> Option<(usize, &mut OutgoingCopy)> {
        let Role::Primary(primary) = &mut self.role else { return None };
        primary.followers.iter_mut().enumerate().find_map(|(index, follower)| match &mut follower.stream {
            Stream::Copying(copy) if copy.attempt == attempt => Some((index, &mut **copy)),
            _ => None,
        })
    }

    /// Returns the last entry in a snapshot whose job on [`JobLane::EngineWrite`] has just completed.
    pub fn get_snapshot_entry(&self, context: &Context) -> Option<EntryId> {
        // A checkpoint that failed may still have reached the engine, which is then ahead of `applied_version`.
        let get_applied = || self.log.get_id(self.applied_version).expect("the applied entry is in the log");
        context.health.failure.is_none().then(get_applied)
    }

    /// Returns whether a copy took ownership of `snapshot`.
    pub fn handle_snapshot_opened(
        &mut self,
        context: &mut Context,
        attempt: u64,
        snapshot: SnapshotId,
        size_bytes: u64,
    ) -> bool {
        let Some(applied) = self.get_snapshot_entry(context) else { return false };
        let Some((index, copy)) = self.find_copy(attempt) else { return false };
        copy.snapshot = Some((snapshot, applied, size_bytes));
        copy.heard_at = context.get_run_time();
        self.advance_copy(context, index);
        true
    }

    pub fn handle_chunk_read(
        &mut self,
        context: &mut Context,
        attempt: u64,
        result: StorageResult<Vec<Chunk>>,
    ) {
        let Some((index, copy)) = self.find_copy(attempt) else { return };
        match result {
            Ok(chunks) => {
                copy.next_key = chunks.last().and_then(|chunk| chunk.next_key.clone());
                copy.chunks.extend(chunks);
                self.advance_copy(context, index);
            }
            Err(error) => context.fail_store(error),
        }
    }

    pub fn handle_snapshot_request(&mut self, context: &mut Context, request: SnapshotRequest) {
        let Some((index, copy)) = self.find_copy(request.attempt) else { return };
        if request.next_index < copy.first_index {
            return;
        }
        copy.heard_at = context.get_run_time();
        while copy.first_index < request.next_index
            && let Some(chunk) = copy.chunks.pop_front()
        {
            copy.sent_bytes += chunk.bytes.len() as u64;
            copy.first_index += 1;
        }
        copy.next_index =
            if request.is_retry { copy.first_index } else { copy.next_index.max(copy.first_index) };
        copy.limit_index = copy.limit_index.max(request.limit_index);
        self.advance_copy(context, index);
    }
}
