//! Encodes the blocks that [`super::block`] decodes.

use super::block::{BlockHandle, KEY_SUFFIX_BYTES};

/// A block of data stores a whole key after this many entries. A search decodes half as many.
const DATA_RESTART_INTERVAL: usize = 16;

#[inline]
pub(super) fn push_varint(bytes: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}

/// Returns the length of the longest common prefix.
#[inline]
pub(crate) fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let mut count = 0;
    for (left, right) in left.as_chunks().0.iter().zip(right.as_chunks().0) {
        let difference = u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right);
        if difference != 0 {
            return count + difference.trailing_zeros() as usize / 8;
        }
        count += 8;
    }
    count + left[count..].iter().zip(&right[count..]).take_while(|(left, right)| left == right).count()
}

/// Collects the entries of one block, in ascending order of their keys.
#[derive(Default)]
pub(super) struct BlockBuilder {
    bytes: Vec<u8>,
    /// The offsets of the entries with whole keys, without that of the first.
    restart_offsets: Vec<u32>,
    /// The entries since the last whole key, and the offset at which that key ends.
    delta_count: usize,
    whole_key_end: usize,
}

impl BlockBuilder {
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    fn push_restart(&mut self) {
        if !self.bytes.is_empty() {
            self.restart_offsets.push(self.bytes.len() as u32);
        }
    }

    /// Appends an entry of a data block up to its value, which [`Self::push_value`] adds. `shared_length` bytes of `key` equal
    /// those of the previous key. Whole keys take at most a third of a block, apart from its first.
    #[inline]
    pub fn push_key(&mut self, key: &[u8], mut shared_length: usize, suffix: u64, value_length: usize) {
        self.delta_count += 1;
        let is_restart = self.bytes.is_empty()
            || self.delta_count >= DATA_RESTART_INTERVAL
                && self.bytes.len() - self.whole_key_end >= 2 * key.len();
        if is_restart {
            self.push_restart();
            (shared_length, self.delta_count, self.whole_key_end) = (0, 0, self.bytes.len() + key.len());
        }
        for length in [shared_length, key.len() - shared_length + KEY_SUFFIX_BYTES, value_length] {
            push_varint(&mut self.bytes, length as u64);
        }
        self.bytes.extend_from_slice(&key[shared_length..]);
        self.bytes.extend_from_slice(&suffix.to_le_bytes());
    }

    #[inline]
    pub fn push_value(&mut self, value: &[u8]) {
        // The buffer of a large value must not double for the restart points.
        self.bytes.reserve(value.len() + size_of::<u32>() * (self.restart_offsets.len() + 2));
        self.bytes.extend_from_slice(value);
    }

    /// Appends an entry with a whole key.
    pub fn push_whole_entry(&mut self, key: &[u8], value: &[u8]) {
        self.push_restart();
        [0, key.len(), value.len()].into_iter().for_each(|each| push_varint(&mut self.bytes, each as u64));
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
    }

    /// Appends an entry of an index, which omits the length of its value.
    pub fn push_index_entry(&mut self, key: &[u8], handle: BlockHandle) {
        self.push_restart();
        [0, key.len()].into_iter().for_each(|each| push_varint(&mut self.bytes, each as u64));
        self.bytes.extend_from_slice(key);
        handle.encode_into(&mut self.bytes);
    }

    /// Appends the restart points, and returns the block. The length of its entries is the second value.
    pub fn finish_block(&mut self) -> (&[u8], usize) {
        let (entry_bytes, restart_count) = (self.bytes.len(), self.restart_offsets.len() as u32 + 1);
        for number in [0].into_iter().chain(self.restart_offsets.drain(..)).chain([restart_count]) {
            self.bytes.extend_from_slice(&number.to_le_bytes());
        }
        (&self.bytes, entry_bytes)
    }

    /// Removes all entries of a finished block, and keeps the capacity.
    pub fn clear(&mut self) {
        self.bytes.clear();
    }
}
