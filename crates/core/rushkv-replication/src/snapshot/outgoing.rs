//! A copy that this server sends, and the jobs that read its snapshot as chunks.

use crate::clock::RunTime;
use crate::snapshot::messages::SnapshotRecord;
use crate::snapshot::pacing::compute_buffer_bytes;
use rushkv_types::frame::append_value;
use rushkv_types::storage::{
    Engine, REPLICA_PREFIX_BYTES, Scan, SnapshotId, StorageResult, get_replica_prefix, get_replica_range,
};
use rushkv_types::{EntryId, ReplicaId, Version};
use std::collections::VecDeque;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) struct Chunk {
    pub bytes: Vec<u8>,
    pub checksum: u64,
    pub is_last: bool,
}

/// A key range of a snapshot.
pub(crate) struct Segment {
    /// The chunks that have been read, and wait for those of earlier segments.
    pub chunks: Vec<Chunk>,
    /// Where the next read starts. It is `None` during a read, and equals `end` after the last one.
    pub next_key: Option<Vec<u8>>,
    pub end: Vec<u8>,
}

impl Segment {
    pub fn is_finished(&self) -> bool {
        self.next_key.as_ref() == Some(&self.end)
    }
}

pub(crate) struct OutgoingCopy {
    pub attempt: u64,
    pub slot_count: u32,
    /// The open snapshot, the last entry that it holds, and its size.
    pub snapshot: Option<(SnapshotId, EntryId, u64)>,
    /// The segments that follow `chunks`.
    pub segments: VecDeque<Segment>,
    /// The chunks from `first_index` on that have been read and not yet confirmed.
    pub chunks: VecDeque<Chunk>,
    pub first_index: u64,
    pub next_index: u64,
    pub limit_index: u64,
    /// The chunks that have been sent, and that the last retry did not ask for.
    pub skipped_indexes: Range<u64>,
    pub heard_at: RunTime,
    pub next_offer_at: RunTime,
    pub sent_bytes: u64,
}

impl OutgoingCopy {
    /// Returns the last version in the snapshot, once it is open.
    pub fn get_snapshot_version(&self) -> Option<Version> {
        self.snapshot.map(|(_, entry, _)| entry.version)
    }

    /// Sets `next_index` to the first chunk from `index` on that is not in `skipped_indexes`.
    pub fn advance_next_index(&mut self, index: u64) {
        self.next_index =
            if self.skipped_indexes.contains(&index) { self.skipped_indexes.end } else { index };
    }

    /// Returns the size of the unconfirmed chunks before `end_index`.
    pub fn count_bytes_before(&self, end_index: u64) -> usize {
        self.chunks.iter().take((end_index - self.first_index) as usize).map(|chunk| chunk.bytes.len()).sum()
    }
}

/// Divides a replica of `size_bytes` into segments of at most about `segment_bytes`. An object is never divided.
pub(crate) fn list_segments(
    engine: &dyn Engine,
    replica: ReplicaId,
    size_bytes: u64,
    segment_bytes: u64,
) -> VecDeque<Segment> {
    let build_key = |position: u64| [&get_replica_prefix(replica)[..], &position.to_be_bytes()].concat();
    let build_segment = |start, end| Segment { chunks: Vec::new(), next_key: Some(start), end };
    let (mut segments, mut remainder, mut gathered_bytes) = (VecDeque::new(), get_replica_range(replica), 0);
    // Bisects the eight bytes after the replica prefix. Each element has two inclusive bounds and a size.
    // The error of the estimates collects in the highest interval, which must still lie within the replica's range.
    let mut stack = vec![(0, (0xff << 56) - 1, size_bytes)];
    while let Some((first, last, byte_count)) = stack.pop() {
        if byte_count > segment_bytes && first < last {
            let middle = u64::midpoint(first, last);
            let lower_bytes = engine.estimate_size(&build_key(first), &build_key(middle + 1)).min(byte_count);
            stack.extend([(middle + 1, last, byte_count - lower_bytes), (first, middle, lower_bytes)]);
        } else if byte_count > 0 {
            if gathered_bytes > 0 && gathered_bytes + byte_count > segment_bytes {
                let start = std::mem::replace(&mut remainder.start, build_key(first));
                segments.push_back(build_segment(start, build_key(first)));
                gathered_bytes = 0;
            }
            gathered_bytes += byte_count;
        }
    }
    segments.push_back(build_segment(remainder.start, remainder.end));
    assert!(
        segments.iter().is_sorted_by(|lower, upper| lower.end < upper.end),
        "the segments of replica {replica:?} overlap"
    );
    segments
}

/// Reads at most `chunk_count` chunks of `scan`, or fewer that fill their buffer, and returns them as the new state of its segment.
pub(crate) fn read_segment(
    engine: &dyn Engine,
    replica: ReplicaId,
    scan: Scan<'_>,
    chunk_bytes: usize,
    chunk_count: usize,
) -> StorageResult<Segment> {
    let build_chunk = |bytes: Vec<u8>, is_last| Chunk { checksum: xxh3_64(&bytes), bytes, is_last };
    let (mut chunks, mut bytes, mut next_key) = (Vec::new(), Vec::new(), None);
    let mut free_bytes = compute_buffer_bytes(chunk_count as u64, chunk_bytes);
    engine.scan_range(scan, &mut |key, value| {
        if bytes.len() >= chunk_bytes {
            free_bytes = free_bytes.saturating_sub(bytes.len());
            chunks.push(build_chunk(std::mem::take(&mut bytes), false));
            if chunks.len() == chunk_count || free_bytes == 0 {
                next_key = Some(key.to_vec());
                return false;
            }
        }
        if bytes.is_empty() {
            bytes.reserve(chunk_bytes + chunk_bytes / 8);
        }
        append_value(&mut bytes, &SnapshotRecord { key_suffix: &key[REPLICA_PREFIX_BYTES..], value });
        true
    })?;
    let is_last = next_key.is_none() && scan.end == get_replica_range(replica).end;
    if is_last || !bytes.is_empty() {
        chunks.push(build_chunk(bytes, is_last));
    }
    Ok(Segment { chunks, next_key: next_key.or_else(|| Some(scan.end.to_vec())), end: scan.end.to_vec() })
}
