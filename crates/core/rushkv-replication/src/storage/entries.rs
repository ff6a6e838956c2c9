//! The in-memory log of one replica.
//!
//! Payloads are stored back to back in reference-counted blocks, so an append does not allocate and a
//! checkpoint takes its share of the log without touching each entry. The block that is being filled is not
//! shared, which saves an append two cache misses and an atomic operation.

use std::collections::VecDeque;
use std::sync::Arc;

use rushkv_types::control::LogSuffix;
use rushkv_types::storage::is_continued_payload;
use rushkv_types::{EntryId, Epoch, Version, prefetch_tail};

/// Leaves room for every increment of a version.
pub(crate) const MAX_VERSION: Version = Version(u64::MAX / 2);
const MAX_BLOCK_BYTES: usize = 64 << 10;
/// A payload of this size gets a block that it fills. Equal ones could otherwise leave half of each block unused.
const MIN_UNSHARED_BYTES: usize = MAX_BLOCK_BYTES / 8;
/// Covers the payload of a typical write.
const PREFETCHED_PAYLOAD_BYTES: usize = 256;

/// Consecutive entries of one epoch. A block is never empty.
#[derive(Clone, Debug)]
struct Block {
    epoch: Epoch,
    first_version: Version,
    /// The total size of all earlier payloads.
    start_offset: u64,
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl Block {
    fn push_payload(&mut self, payload: &[u8]) {
        self.bytes.extend_from_slice(payload);
        self.ends.push(self.bytes.len() as u32);
    }

    fn get_last_version(&self) -> Version {
        self.first_version + self.ends.len() as u64 - 1
    }

    fn get_end(&self, version: Version) -> usize {
        version.0.checked_sub(self.first_version.0).map_or(0, |index| self.ends[index as usize] as usize)
    }

    fn get_payload(&self, version: Version) -> &[u8] {
        &self.bytes[self.get_end(version - 1)..self.get_end(version)]
    }
}

/// An immutable run of consecutive entries.
#[derive(Clone, Debug, Default)]
pub struct EntryRange {
    blocks: Vec<Arc<Block>>,
    after: Version,
    last: Version,
}

impl EntryRange {
    /// Returns the version of the last entry, or the version before the range if it is empty.
    pub fn get_last_version(&self) -> Version {
        self.last
    }

    /// Iterates over the entries in version order.
    pub fn iter_entries(&self) -> impl Iterator<Item = (EntryId, &[u8])> {
        self.blocks.iter().flat_map(|block| {
            let last = block.get_last_version().min(self.last);
            let versions = block.first_version.max(self.after + 1).iter_through(last);
            versions.map(|version| (EntryId { epoch: block.epoch, version }, block.get_payload(version)))
        })
    }
}

/// The entries that follow `base`.
#[derive(Debug, Default)]
pub(crate) struct EntryLog {
    base: EntryId,
    last: EntryId,
    base_offset: u64,
    end_offset: u64,
    blocks: VecDeque<Arc<Block>>,
    /// Follows `blocks`.
    open_block: Option<Block>,
}

impl EntryLog {
    pub fn new(base: EntryId) -> Self {
        Self { base, last: base, ..Self::default() }
    }

    /// Returns the last entry that is no longer in memory.
    pub fn get_base(&self) -> EntryId {
        self.base
    }

    pub fn get_last(&self) -> EntryId {
        self.last
    }

    /// Returns the size of the payloads up to `version` that are still in memory.
    pub fn get_bytes_through(&self, version: Version) -> u64 {
        if version >= self.last.version {
            return self.end_offset - self.base_offset;
        }
        let block = self.find_block(version);
        block.map_or(0, |block| block.start_offset + block.get_end(version) as u64 - self.base_offset)
    }

    /// Returns the size of the payloads since the creation of this log, whether or not they are still in memory.
    pub fn get_total_bytes(&self) -> u64 {
        self.end_offset
    }

    /// Returns the size of the payloads after `version`.
    pub fn get_bytes_after(&self, version: Version) -> u64 {
        self.end_offset - self.base_offset - self.get_bytes_through(version)
    }

    /// Returns the id of the entry at `version`, if it is the base or in memory.
    pub fn get_id(&self, version: Version) -> Option<EntryId> {
        if version == self.last.version {
            Some(self.last)
        } else if version == self.base.version {
            Some(self.base)
        } else {
            self.find_block(version).map(|block| EntryId { epoch: block.epoch, version })
        }
    }

    /// Returns an entry of this log that cannot be in one log with `entry`. Epochs never decrease along a log, so the
    /// base also excludes every earlier version of a later epoch.
    pub fn find_conflict(&self, entry: EntryId) -> Option<EntryId> {
        if entry.version < self.base.version {
            return (entry.epoch > self.base.epoch).then_some(self.base);
        }
        self.get_id(entry.version).filter(|&own| own != entry)
    }

    /// Describes the log from `version` on, or from the base if `version` is not in memory.
    pub fn describe_suffix(&self, version: Version) -> LogSuffix {
        let first_entry = self.get_id(version).unwrap_or(self.base);
        let blocks = self.blocks.iter().map(Arc::as_ref).chain(&self.open_block).rev();
        let mut epoch_ends: Vec<_> = blocks
            .map(|block| EntryId { epoch: block.epoch, version: block.get_last_version() })
            .take_while(|end| end.version > first_entry.version)
            .collect();
        epoch_ends.dedup_by_key(|end| end.epoch);
        epoch_ends.reverse();
        LogSuffix { first_entry, epoch_ends }
    }

    pub fn get_entry(&self, version: Version) -> Option<(Epoch, &[u8])> {
        self.find_block(version).map(|block| (block.epoch, block.get_payload(version)))
    }

    /// Iterates over the payloads in `after + 1..=last`, which must be in memory.
    pub fn iter_payloads(&self, after: Version, last: Version) -> impl Iterator<Item = (Version, &[u8])> {
        let get_payload = |version| self.get_entry(version).expect("the entry is in memory").1;
        (after + 1).iter_through(last).map(move |version| (version, get_payload(version)))
    }

    /// Returns the entries in `after + 1..=last`. Those of the open block are copied.
    pub fn get_range(&self, after: Version, last: Version) -> EntryRange {
        assert!(self.base.version <= after && last <= self.last.version, "range is outside the log");
        let overlaps =
            |block: &Block| after < last.min(block.get_last_version()) && block.first_version <= last;
        let shared_blocks = self.blocks.iter().filter(|block| overlaps(block)).cloned();
        let open_block = self.open_block.iter().filter(|block| overlaps(block)).cloned().map(Arc::new);
        EntryRange { blocks: shared_blocks.chain(open_block).collect(), after, last }
    }

    /// Returns the entries that follow `after`, committed or not, through the last complete write, and the last of them.
    pub fn collect_whole_writes(&self, after: Version) -> (EntryRange, EntryId) {
        let is_complete =
            |&version: &Version| !self.get_entry(version).is_some_and(|entry| is_continued_payload(entry.1));
        let version = after.iter_through(self.get_last().version).rfind(is_complete).unwrap_or(after);
        (self.get_range(after, version), self.get_id(version).expect("the version is in the log"))
    }

    /// Closes the open block, so that it can be shared and trimmed.
    pub fn close_block(&mut self) {
        self.blocks.extend(self.open_block.take().map(Arc::new));
    }

    /// Prefetches the memory that the next [`Self::push_entry`] writes.
    #[inline]
    pub fn prefetch_end(&self) {
        if let Some(block) = &self.open_block {
            prefetch_tail(&block.bytes, PREFETCHED_PAYLOAD_BYTES);
            prefetch_tail(&block.ends, size_of::<u32>());
        }
    }

    #[inline]
    pub fn push_entry(&mut self, epoch: Epoch, payload: &[u8]) -> EntryId {
        assert!(epoch >= self.last.epoch, "epoch {epoch} follows entry {:?}", self.last);
        self.last = EntryId { epoch, version: self.last.version + 1 };
        match &mut self.open_block {
            Some(block)
                if block.epoch == epoch && block.bytes.capacity() - block.bytes.len() >= payload.len() =>
            {
                block.push_payload(payload)
            }
            _ => self.start_block(payload),
        }
        self.end_offset += payload.len() as u64;
        self.last
    }

    fn start_block(&mut self, payload: &[u8]) {
        self.close_block();
        // A block never grows, since that would copy it. Its size follows the partition's write rate.
        let previous_bytes = self.blocks.back().map_or(0, |block| block.bytes.len());
        let capacity = match payload.len() {
            ..MIN_UNSHARED_BYTES => (2 * previous_bytes).min(MAX_BLOCK_BYTES).max(payload.len()),
            byte_count => byte_count,
        };
        let block = self.open_block.insert(Block {
            epoch: self.last.epoch,
            first_version: self.last.version,
            start_offset: self.end_offset,
            bytes: Vec::with_capacity(capacity),
            ends: Vec::with_capacity(capacity.min(MAX_BLOCK_BYTES) / 128),
        });
        block.push_payload(payload);
    }

    /// Removes the entries after `version`.
    pub fn truncate_after(&mut self, version: Version) {
        let last = self.get_id(version).expect("truncation point is in the log");
        self.end_offset = self.base_offset + self.get_bytes_through(version);
        self.last = last;
        self.close_block();
        while self.blocks.pop_back_if(|block| block.first_version > version).is_some() {}
        if let Some(block) = self.blocks.back_mut().map(Arc::make_mut) {
            block.bytes.truncate(block.get_end(version));
            block.ends.truncate((version + 1 - block.first_version) as usize);
        }
    }

    /// Frees the closed blocks that end at or before `version`.
    pub fn trim_through(&mut self, version: Version) {
        while let Some(block) = self.blocks.pop_front_if(|block| block.get_last_version() <= version) {
            self.base = EntryId { epoch: block.epoch, version: block.get_last_version() };
            self.base_offset += block.bytes.len() as u64;
        }
    }

    #[inline]
    fn find_block(&self, version: Version) -> Option<&Block> {
        if version <= self.base.version || version > self.last.version {
            return None;
        }
        let open_block = self.open_block.as_ref().filter(|block| block.first_version <= version);
        Some(open_block.unwrap_or_else(|| {
            &self.blocks[self.blocks.partition_point(|block| block.first_version <= version) - 1]
        }))
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::Random;

    use super::*;

    #[test]
    fn trimmed_log_conflicts_with_an_earlier_version_of_a_later_epoch() {
        let build_id = |epoch, version| EntryId { epoch: Epoch(epoch), version: Version(version) };
        let mut log = EntryLog::new(build_id(2, 10));
        log.push_entry(Epoch(3), &[]);
        assert_eq!(log.find_conflict(build_id(3, 9)), Some(build_id(2, 10)));
        assert_eq!(log.find_conflict(build_id(4, 11)), Some(build_id(3, 11)));
        for entry in [build_id(1, 5), build_id(2, 9), build_id(2, 10), build_id(3, 11), build_id(4, 12)] {
            assert_eq!(log.find_conflict(entry), None, "{entry:?}");
        }
    }

    #[test]
    fn random_operations_match_a_vector() {
        let mut random = Random::new(1);
        let mut log = EntryLog::default();
        let mut model: Vec<(Epoch, Vec<u8>)> = Vec::new();
        let mut held_range = EntryRange::default();
        let mut held_entries = Vec::new();
        let mut epoch = Epoch::FIRST;
        for step in 0..20_000_u64 {
            let version = Version(random.draw_between(log.get_base().version.0, model.len() as u64));
            match random.draw_below(20) {
                0 => {
                    log.truncate_after(version);
                    model.truncate(version.0 as usize);
                    epoch += 1;
                }
                1 => log.trim_through(version),
                2 => {
                    let entries = held_range.iter_entries().map(|(id, payload)| (id.epoch, payload.to_vec()));
                    assert_eq!(entries.collect::<Vec<_>>(), held_entries);
                    held_range = log.get_range(version, Version(model.len() as u64));
                    held_entries = model[version.0 as usize..].to_vec();
                }
                3 => {
                    let expected: usize = model[version.0 as usize..].iter().map(|entry| entry.1.len()).sum();
                    assert_eq!(log.get_bytes_after(version), expected as u64);
                }
                _ => {
                    let payload = vec![step as u8; random.draw_below(3) as usize * 9000];
                    log.push_entry(epoch, &payload);
                    model.push((epoch, payload));
                }
            }
            assert_eq!(log.get_last().version, Version(model.len() as u64));
            if version > log.get_base().version {
                let expected = &model[version.0 as usize - 1];
                assert_eq!(log.get_entry(version), Some((expected.0, &expected.1[..])));
            }
        }
    }
}
