//! Data that every replica appears to hold, but that no engine stores.
//!
//! A snapshot scan of a replica yields its stored records and then padding records, up to the accounted
//! size. The product's copy code reads, checksums, paces, sends and writes them like any others, and the
//! receiving device charges their bytes and discards them. Other reads never see padding.

use rushkv_types::storage::{Engine, REPLICA_PREFIX_BYTES, Scan, StorageResult, WriteBatch};
use serde::{Deserialize, Serialize};

/// The accounted size of one padding record.
const RECORD_BYTES: u64 = 128 << 10;
/// The key suffix and the length prefixes of a record in a snapshot chunk.
const RECORD_OVERHEAD_BYTES: u64 = 7;
/// The byte that follows the replica prefix. It sorts after every stored key.
const AREA: u8 = 0xfe;
static VALUE: [u8; RECORD_BYTES as usize] = [0; RECORD_BYTES as usize];

/// The accounted size of the replicas.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Padding {
    /// The size of one replica.
    pub replica_bytes: u64,
    /// The number of bytes that the disk, the link and the CPU are charged for each byte of a snapshot.
    /// The servers' chunk size and copy rates must be divided by it, which keeps the number and the timing
    /// of the chunks. It is a power of two of at most 1,024.
    pub scale: u64,
}

fn parse_record_index(key: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(key.get(REPLICA_PREFIX_BYTES..)?.strip_prefix(&[AREA])?.try_into().ok()?))
}

/// Returns whether `key` is the upper bound of a replica's range.
pub(super) fn is_replica_end(key: &[u8]) -> bool {
    key.get(REPLICA_PREFIX_BYTES..) == Some(&[0xff])
}

impl Padding {
    /// Runs a snapshot `scan` to the end of a replica. Returns the accounted bytes that `visit` accepted.
    pub(super) fn scan_snapshot(
        self,
        engine: &dyn Engine,
        scan: Scan<'_>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> StorageResult<u64> {
        let (mut byte_count, mut is_accepted) = (0, true);
        let mut visit_record = |key: &[u8], value: &[u8]| {
            let is_accepted = visit(key, value);
            byte_count += if is_accepted { self.compute_accounted_bytes(key, value) } else { 0 };
            is_accepted
        };
        let prefix = &scan.start[..REPLICA_PREFIX_BYTES];
        let first_index = if let Some(index) = parse_record_index(scan.start) {
            index
        } else {
            engine.scan_range(scan, &mut |key, value| {
                is_accepted = visit_record(key, value);
                is_accepted
            })?;
            if !is_accepted {
                return Ok(byte_count);
            }
            let mut stored_bytes = 0;
            engine.scan_range(Scan { start: prefix, ..scan }, &mut |key, value| {
                stored_bytes += self.compute_accounted_bytes(key, value);
                true
            })?;
            (stored_bytes / RECORD_BYTES) as u32
        };
        let value = &VALUE[..(RECORD_BYTES / self.scale - RECORD_OVERHEAD_BYTES) as usize];
        let mut key = [prefix, &[AREA; 5]].concat();
        for index in first_index..self.replica_bytes.div_ceil(RECORD_BYTES) as u32 {
            key[REPLICA_PREFIX_BYTES + 1..].copy_from_slice(&index.to_be_bytes());
            if !visit_record(&key, value) {
                break;
            }
        }
        Ok(byte_count)
    }

    fn compute_accounted_bytes(self, key: &[u8], value: &[u8]) -> u64 {
        (key.len() - REPLICA_PREFIX_BYTES + value.len() + 2) as u64 * self.scale
    }
}

/// Returns `batch` without its padding records and their accounted bytes, or `None` if it has none.
pub(super) fn remove_padding(batch: &WriteBatch) -> Option<(WriteBatch, u64)> {
    let is_padding = |key: &[u8]| key[0] != 0 && parse_record_index(key).is_some();
    let record_count = batch.iter_operations().filter(|(key, _)| is_padding(key)).count() as u64;
    (record_count > 0).then(|| {
        let mut remainder = WriteBatch::default();
        batch.get_deleted_ranges().iter().for_each(|range| remainder.delete_range(range.clone()));
        let operations = batch.iter_operations().filter(|(key, _)| !is_padding(key));
        operations.for_each(|(key, value)| remainder.push_operation(&[key], value));
        (remainder, record_count * RECORD_BYTES)
    })
}

#[cfg(test)]
mod tests {
    use rushkv_types::ReplicaId;
    use rushkv_types::storage::get_replica_range;

    use super::*;
    use crate::driver::Device;

    #[test]
    fn copy_is_charged_the_accounted_size_and_stores_only_real_records() {
        for scale in [1, 256] {
            let padding = Some(Padding { replica_bytes: 100 * RECORD_BYTES, scale });
            let (mut source, mut destination) = (Device::default(), Device::default());
            (source.padding, destination.padding) = (padding, padding);
            let (range, mut batch) = (get_replica_range(ReplicaId(7)), WriteBatch::default());
            batch.push_operation(&[&range.start, b"\x01key"], Some(&[1; 600]));
            source.get_engine().write_batch(&batch).unwrap();
            let (snapshot, mut next_key) = (Some(source.open_snapshot()), Some(range.start.clone()));
            while let Some(start) = next_key.take() {
                let mut chunk = WriteBatch::default();
                let scan = Scan { start: &start, end: &range.end, is_reverse: false, snapshot };
                let mut visit = |key: &[u8], value: &[u8]| {
                    next_key = (chunk.iter_operations().len() == 3).then(|| key.to_vec());
                    next_key.is_none().then(|| chunk.push_operation(&[key], Some(value))).is_some()
                };
                source.scan_range(scan, &mut visit).unwrap();
                destination.write_batch(&chunk).unwrap();
            }
            for device in [&source, &destination] {
                assert!(device.take_usage().byte_count.abs_diff(100 * RECORD_BYTES) <= RECORD_BYTES);
                assert_eq!(device.estimate_size(&range.start, &range.end), 100 * RECORD_BYTES);
                assert_eq!(device.get_engine().estimate_size(&range.start, &range.end), 613);
            }
        }
    }
}
