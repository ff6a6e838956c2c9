//! Recovery: follows the chain of batches, then looks for evidence that the chain ended too early.

use std::collections::BTreeSet;

use rushkv_types::storage::{Disk, StorageResult};

use crate::LogPosition;
use crate::format::{SECTOR_BYTES, SegmentContents, SegmentId, decode_records};
use crate::segments::{list_segments, read_segment};

/// The outcome of [`replay_log`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Replay {
    /// Synced records were lost. The visited records are still a correct prefix of the log.
    pub is_damaged: bool,
    /// The log ends with an invalid batch. Either its write was torn, or it was synced and has been damaged since.
    pub has_dropped_tail: bool,
}

/// Calls `visit` with each record after `from`, in order, until a torn tail or damage. If `from` is `None`,
/// no position was ever stored and nothing is visited.
pub fn replay_log(
    disk: &dyn Disk,
    from: Option<LogPosition>,
    visit: &mut dyn FnMut(&[u8]),
) -> StorageResult<Replay> {
    const DAMAGED: Replay = Replay { is_damaged: true, has_dropped_tail: false };
    let Some(mut position) = from else { return Ok(Replay::default()) };
    let mut unread: BTreeSet<SegmentId> = list_segments(disk)?.iter().map(|segment| segment.id).collect();
    let last_contents = loop {
        if !unread.remove(&position.location.segment) {
            return Ok(DAMAGED);
        }
        let contents = read_segment(disk, position.location.segment)?;
        replay_segment(&contents, &mut position, visit)?;
        if position.location.segment == contents.segment {
            break contents;
        }
    };
    let end = position.location;
    // A position inside a batch is stored only after that batch was synced, and the file reaches at least
    // the last sector of a valid batch, whose padding may be torn.
    if position.payload_offset > 0
        || end.offset > last_contents.bytes.len().next_multiple_of(SECTOR_BYTES) as u64
        || last_contents.has_batch_from(end.run_id, end.number + 1)?
    {
        return Ok(DAMAGED);
    }
    for segment in unread {
        if read_segment(disk, segment)?.has_batch_from(end.run_id, end.number + 1)? {
            return Ok(DAMAGED);
        }
    }
    Ok(Replay { is_damaged: false, has_dropped_tail: last_contents.has_header_remains(end) })
}

/// Advances `position` until it leaves the segment or reaches an invalid batch.
fn replay_segment(
    contents: &SegmentContents,
    position: &mut LogPosition,
    visit: &mut dyn FnMut(&[u8]),
) -> StorageResult<()> {
    while position.location.segment == contents.segment
        && let Some(header) = contents.decode_header(position.location.offset)?
        && header.location == position.location
        && let Some(payload) = contents.get_payload(&header)
        && let Some(records) = payload.get(position.payload_offset as usize..)
        && decode_records(records, visit).is_some()
    {
        let location = header.location.compute_successor(payload.len(), header.next_segment);
        *position = LogPosition { location, payload_offset: 0 };
    }
    Ok(())
}

/// Calls `visit` with the records of every batch that has correct checksums, in no order. It needs no position, and so also
/// finds the batches after damage, and the trimmed ones that have not been overwritten.
pub fn visit_intact_records(disk: &dyn Disk, visit: &mut dyn FnMut(&[u8])) -> StorageResult<()> {
    for segment in list_segments(disk)? {
        let contents = read_segment(disk, segment.id)?;
        for offset in (0..contents.bytes.len() as u64).step_by(SECTOR_BYTES) {
            if let Some(payload) =
                contents.decode_header(offset)?.and_then(|header| contents.get_payload(&header))
            {
                decode_records(payload, visit);
            }
        }
    }
    Ok(())
}
