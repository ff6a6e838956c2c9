//! The stored format. All integers are little-endian.
//!
//! ```text
//! batch  = header, record*, zero padding to a multiple of SECTOR_BYTES
//! header = "RKVL", format version u32, run id u64, batch number u64, payload length u64,
//!          next segment u64, payload CRC32C u32, header CRC32C u32
//! record = length u32, bytes
//! ```
//!
//! The header checksum also covers the segment id and the offset, so a misplaced batch is invalid.

use rushkv_types::storage::{StorageError, StorageResult};
use serde::{Deserialize, Serialize};

use crate::BatchNumber;

/// Batches are aligned to this size, so a write never touches a sector that holds synced data.
pub const SECTOR_BYTES: usize = 4096;
pub(crate) const HEADER_BYTES: usize = 48;
const MAGIC: &[u8; 4] = b"RKVL";
const FORMAT_VERSION: u32 = 1;
const SEGMENT_PREFIX: &str = "log-";

/// The random id in a segment's file name.
pub(crate) type SegmentId = u64;

pub(crate) fn format_segment_name(segment: SegmentId) -> String {
    format!("{SEGMENT_PREFIX}{segment:016x}")
}

pub(crate) fn parse_segment_name(name: &str) -> Option<SegmentId> {
    let segment = SegmentId::from_str_radix(name.strip_prefix(SEGMENT_PREFIX)?, 16).ok()?;
    (format_segment_name(segment) == name).then_some(segment)
}

/// Returns whether `name` is that of a segment's file.
pub fn is_segment_name(name: &str) -> bool {
    parse_segment_name(name).is_some()
}

/// Identifies a batch and says where it is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BatchLocation {
    pub run_id: u64,
    pub number: BatchNumber,
    pub segment: SegmentId,
    pub offset: u64,
}

impl BatchLocation {
    /// Returns the offset that follows this batch and its padding.
    pub fn compute_end_offset(&self, payload_bytes: usize) -> u64 {
        self.offset + (HEADER_BYTES + payload_bytes).next_multiple_of(SECTOR_BYTES) as u64
    }

    /// Returns the location of the next batch.
    pub fn compute_successor(&self, payload_bytes: usize, next_segment: SegmentId) -> Self {
        let offset = if next_segment == self.segment { self.compute_end_offset(payload_bytes) } else { 0 };
        Self { run_id: self.run_id, number: self.number + 1, segment: next_segment, offset }
    }
}

/// A header whose checksum is valid.
pub(crate) struct BatchHeader {
    pub location: BatchLocation,
    pub next_segment: SegmentId,
    payload_bytes: u64,
    payload_checksum: u32,
}

fn compute_header_checksum(fields: &[u8], segment: SegmentId, offset: u64) -> u32 {
    let checksum = crc32c::crc32c_append(crc32c::crc32c(fields), &segment.to_le_bytes());
    crc32c::crc32c_append(checksum, &offset.to_le_bytes())
}

/// Fills in the header at the front of `buffer`, whose remainder is the payload, and adds the padding.
pub(crate) fn seal_batch(buffer: &mut Vec<u8>, location: BatchLocation, next_segment: SegmentId) {
    let (header, payload) = buffer.split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(MAGIC);
    header[4..8].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    let fields = [location.run_id, location.number, payload.len() as u64, next_segment];
    for (destination, field) in header[8..40].chunks_exact_mut(8).zip(fields) {
        destination.copy_from_slice(&field.to_le_bytes());
    }
    header[40..44].copy_from_slice(&crc32c::crc32c(payload).to_le_bytes());
    let checksum = compute_header_checksum(&header[..44], location.segment, location.offset);
    header[44..].copy_from_slice(&checksum.to_le_bytes());
    buffer.resize(buffer.len().next_multiple_of(SECTOR_BYTES), 0);
}

/// Changes the payload of the batch in `bytes`, which were read at `offset` of the file `name`, and corrects its
/// checksums. Returns false if `bytes` hold no whole batch. Tests use it to reach the decoders of the records.
pub fn edit_batch(name: &str, offset: u64, bytes: &mut Vec<u8>, edit: impl FnOnce(&mut Vec<u8>)) -> bool {
    let Some(segment) = parse_segment_name(name) else { return false };
    let contents = SegmentContents { segment, bytes: [&vec![0; offset as usize], &bytes[..]].concat() };
    let Ok(Some(header)) = contents.decode_header(offset) else { return false };
    let Some(mut payload) = contents.get_payload(&header).map(<[u8]>::to_vec) else { return false };
    edit(&mut payload);
    bytes.splice(HEADER_BYTES.., payload);
    seal_batch(bytes, header.location, header.next_segment);
    true
}

/// The contents of one segment.
pub(crate) struct SegmentContents {
    pub segment: SegmentId,
    pub bytes: Vec<u8>,
}

impl SegmentContents {
    /// Returns the header at `offset`, or `None` if the bytes there are not a valid header.
    pub fn decode_header(&self, offset: u64) -> StorageResult<Option<BatchHeader>> {
        let Some(header) = self.bytes.get(offset as usize..).and_then(<[u8]>::first_chunk::<HEADER_BYTES>)
        else {
            return Ok(None);
        };
        let read_u32 = |start: usize| u32::from_le_bytes(std::array::from_fn(|index| header[start + index]));
        let read_u64 = |start: usize| u64::from_le_bytes(std::array::from_fn(|index| header[start + index]));
        if !header.starts_with(MAGIC)
            || read_u32(44) != compute_header_checksum(&header[..44], self.segment, offset)
        {
            return Ok(None);
        }
        if read_u32(4) != FORMAT_VERSION {
            return Err(StorageError::Corrupt(format!(
                "{} has log format version {}; this build supports version {FORMAT_VERSION}",
                format_segment_name(self.segment),
                read_u32(4)
            )));
        }
        Ok(Some(BatchHeader {
            location: BatchLocation {
                run_id: read_u64(8),
                number: read_u64(16),
                segment: self.segment,
                offset,
            },
            payload_bytes: read_u64(24),
            next_segment: read_u64(32),
            payload_checksum: read_u32(40),
        }))
    }

    /// Returns the payload that follows `header`, if it is complete and its checksum is valid.
    pub fn get_payload(&self, header: &BatchHeader) -> Option<&[u8]> {
        let rest = &self.bytes[header.location.offset as usize + HEADER_BYTES..];
        let payload = rest.get(..header.payload_bytes as usize)?;
        (crc32c::crc32c(payload) == header.payload_checksum).then_some(payload)
    }

    /// Returns whether the bytes at `location` are the header of that batch, intact or with damage in one of two parts:
    /// its run id and number, or the rest.
    pub fn has_header_remains(&self, location: BatchLocation) -> bool {
        let bytes = self.bytes.get(location.offset as usize..);
        let Some(mut header) = bytes.and_then(<[u8]>::first_chunk::<HEADER_BYTES>).copied() else {
            return false;
        };
        let identity = [location.run_id.to_le_bytes(), location.number.to_le_bytes()].concat();
        let has_identity = header[8..24] == identity;
        header[8..24].copy_from_slice(&identity);
        has_identity
            || header[44..]
                == compute_header_checksum(&header[..44], self.segment, location.offset).to_le_bytes()
    }

    /// Returns true if any sector starts with a header of run `run_id` numbered `first_number` or higher.
    pub fn has_batch_from(&self, run_id: u64, first_number: BatchNumber) -> StorageResult<bool> {
        for offset in (0..self.bytes.len() as u64).step_by(SECTOR_BYTES) {
            if let Some(BatchHeader { location, .. }) = self.decode_header(offset)?
                && location.run_id == run_id
                && location.number >= first_number
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Appends one record, the concatenation of `parts`, to a batch.
#[inline]
pub(crate) fn encode_record(buffer: &mut Vec<u8>, parts: &[&[u8]]) {
    let record_bytes: usize = parts.iter().map(|part| part.len()).sum();
    assert!(
        record_bytes <= crate::MAX_RECORD_BYTES,
        "record of {record_bytes} bytes exceeds MAX_RECORD_BYTES"
    );
    buffer.extend_from_slice(&(record_bytes as u32).to_le_bytes());
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
}

/// Calls `visit` with each record in `payload`. Returns `None` if the payload is malformed.
pub(crate) fn decode_records(mut payload: &[u8], visit: &mut dyn FnMut(&[u8])) -> Option<()> {
    while !payload.is_empty() {
        let (length, rest) = payload.split_first_chunk()?;
        let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        visit(record);
        payload = rest;
    }
    Some(())
}
