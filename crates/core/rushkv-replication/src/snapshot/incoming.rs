//! A copy that this server receives, and the jobs that write its chunks to the engine.

use crate::clock::RunTime;
use crate::snapshot::messages::{SnapshotOffer, SnapshotRecord};
use crate::storage::catalog::{build_replica_key, encode_staging_record};
use rushkv_types::frame::take_value;
use rushkv_types::storage::{
    AppendPart, Engine, StorageError, StorageResult, WriteBatch, get_replica_prefix,
};
use rushkv_types::{Duration, PartitionId, ReplicaId};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// A paced import occupies a thread of [`JobLane::Bulk`]. At this rate, it does so for at most 125 ms.
const MIN_IMPORT_RATE: u64 = 64 << 20;

pub(crate) struct Piece {
    pub partition: PartitionId,
    pub replica: ReplicaId,
    /// Each chunk with its checksum.
    pub chunks: Vec<(Vec<u8>, u64)>,
    /// All other pieces of the snapshot are durable.
    pub completes_snapshot: bool,
}

/// The pieces of all incoming copies that are not durable yet.
#[derive(Default)]
pub(crate) struct PieceQueue {
    /// First pieces that wait for the engine. They share one write.
    pub pieces: Vec<Piece>,
    pub is_writing: bool,
    pub next_write_at: RunTime,
    /// The replica of each import in progress.
    pub importing_replicas: Vec<ReplicaId>,
}

pub(crate) struct IncomingCopy {
    pub offer: SnapshotOffer,
    pub replica: ReplicaId,
    pub chunks: Vec<(Vec<u8>, u64)>,
    /// The chunks that follow a lost one, by index, each with its checksum and whether it is the last.
    pub early_chunks: BTreeMap<u64, (Vec<u8>, u64, bool)>,
    /// The first chunk of each retry, until it has arrived twice.
    pub retried_indexes: BTreeSet<u64>,
    /// The copy is small, and counts in `CopyScheduler::used_buffer_slots`.
    pub has_buffer_slot: bool,
    /// The `next_index` of the last request. It stays behind while the buffer is full, which stops the sender.
    pub confirmed_index: u64,
    pub next_index: u64,
    pub limit_index: u64,
    pub has_last_chunk: bool,
    /// The first piece has been queued, and is not durable yet.
    pub is_first_piece_pending: bool,
    /// The piece that completes the snapshot has been queued.
    pub is_completion_queued: bool,
    pub heard_at: RunTime,
    /// When the offer or the last chunk arrived.
    pub received_at: RunTime,
    /// When the last chunk arrived or the last retry was sent.
    pub progressed_at: RunTime,
    pub retry_interval: Duration,
}

impl Piece {
    fn is_intact(&self) -> bool {
        self.chunks.iter().all(|(bytes, checksum)| xxh3_64(bytes) == *checksum)
    }

    /// Passes the records of each chunk to `append_part`.
    fn append_chunks(&self, append_part: AppendPart<'_>) -> StorageResult<()> {
        let (prefix, mut batch) = (get_replica_prefix(self.replica), WriteBatch::default());
        for (bytes, _) in &self.chunks {
            batch.clear();
            let mut input = &bytes[..];
            while !input.is_empty() {
                let record: SnapshotRecord<'_> = take_value(&mut input)
                    .map_err(|error| StorageError::Corrupt(format!("snapshot chunk: {error}")))?;
                batch.push_operation(&[&prefix, record.key_suffix], Some(record.value));
            }
            append_part(&batch)?;
        }
        Ok(())
    }
}

/// Writes the first pieces whose checksums match, and reports for each piece whether they did.
pub(crate) fn write_first_pieces(
    engine: &dyn Engine,
    mut pieces: Vec<Piece>,
) -> (Vec<(PartitionId, ReplicaId, bool)>, StorageResult<()>) {
    pieces.sort_by_key(|piece| piece.replica);
    let outcomes: Vec<_> =
        pieces.iter().map(|piece| (piece.partition, piece.replica, piece.is_intact())).collect();
    let intact_pieces = pieces.iter().zip(&outcomes).filter(|(_, outcome)| outcome.2).map(|(piece, _)| piece);
    let mut catalog = WriteBatch::default();
    for piece in intact_pieces.clone() {
        let record = encode_staging_record(piece.completes_snapshot);
        catalog.push_operation(&[&build_replica_key(piece.replica)], Some(&record));
    }
    let result = engine.write_parts(&mut |append_part| {
        append_part(&catalog)?;
        intact_pieces.clone().try_for_each(|piece| piece.append_chunks(append_part))
    });
    (outcomes, result)
}

/// Returns the write rate of a paced import. A burst would delay the syncs of the log, and the excess over
/// `max_copy_rate` leaves time for the ingestion of the table.
pub(crate) fn compute_import_rate(max_copy_rate: u64) -> u64 {
    (max_copy_rate.saturating_mul(13) / 10).max(MIN_IMPORT_RATE)
}

/// Writes a later piece if its checksums match, and returns whether they did.
pub(crate) fn import_piece(engine: &dyn Engine, piece: &Piece, max_rate: Option<u64>) -> StorageResult<bool> {
    if !piece.is_intact() {
        return Ok(false);
    }
    let mut append_parts = |append_part: AppendPart<'_>| {
        if piece.completes_snapshot {
            let mut catalog = WriteBatch::default();
            catalog.push_operation(&[&build_replica_key(piece.replica)], Some(&encode_staging_record(true)));
            append_part(&catalog)?;
        }
        piece.append_chunks(append_part)
    };
    engine.import_parts(&mut append_parts, max_rate).map(|()| true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn low_copy_rate_does_not_make_an_import_occupy_its_thread_for_long() {
        let piece_bytes = 8 << 20;
        assert!(piece_bytes * 1000 / compute_import_rate(1 << 20) <= 125);
    }
}
