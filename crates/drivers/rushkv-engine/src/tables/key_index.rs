//! A sorted array of keys whose search mostly compares integers, and whose size does not grow with shared prefixes.

use std::cmp::Ordering;

use rushkv_types::prefetch_start;

use super::block_builder::count_shared_bytes;

/// A search of more heads than fit in this size waits for further cache misses.
const MAX_PREFETCH_BYTES: usize = 1024;

/// The first `shared_length` bytes at `base_start`, followed by the bytes from the end of the previous key to `end`.
#[derive(Clone, Copy)]
struct StoredKey {
    base_start: u32,
    shared_length: u32,
    end: u32,
}

/// Values by ascending key.
#[derive(Clone)]
pub(super) struct KeyIndex<T> {
    /// All keys start with this many bytes of `key_bytes`.
    prefix_length: usize,
    /// The next 8 bytes of each key, padded with zeros.
    heads: Box<[u64]>,
    values: Box<[T]>,
    keys: Box<[StoredKey]>,
    key_bytes: Box<[u8]>,
}

/// Collects the entries of a [`KeyIndex`].
pub(super) struct KeyIndexBuilder<T> {
    prefix_length: usize,
    values: Vec<T>,
    keys: Vec<StoredKey>,
    key_bytes: Vec<u8>,
    /// The position of the last key that is stored whole.
    base: std::ops::Range<usize>,
}

#[inline]
fn get_head(bytes: &[u8]) -> u64 {
    let pad_with_zeros = || std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0));
    u64::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(pad_with_zeros))
}

impl<T> KeyIndexBuilder<T> {
    pub fn new() -> Self {
        Self {
            prefix_length: usize::MAX,
            values: Vec::new(),
            keys: Vec::new(),
            key_bytes: Vec::new(),
            base: 0..0,
        }
    }

    /// Appends an entry whose `key` is not below any other.
    pub fn push_entry(&mut self, key: &[u8], value: T) {
        let mut shared_length = count_shared_bytes(&self.key_bytes[self.base.clone()], key);
        self.prefix_length =
            self.prefix_length.min(if self.keys.is_empty() { key.len() } else { shared_length });
        if 2 * shared_length < key.len() {
            (self.base, shared_length) = (self.key_bytes.len()..self.key_bytes.len() + key.len(), 0);
        }
        self.key_bytes.extend_from_slice(&key[shared_length..]);
        let [base_start, shared_length, end] = [self.base.start, shared_length, self.key_bytes.len()]
            .map(|number| u32::try_from(number).expect("the keys of an index have less than 4 GiB"));
        self.keys.push(StoredKey { base_start, shared_length, end });
        self.values.push(value);
    }

    pub fn finish_index(mut self) -> KeyIndex<T> {
        // These copies have no spare capacity, which an allocator may keep after a reallocation.
        let mut values = Vec::with_capacity(self.values.len());
        values.append(&mut self.values);
        let mut index = KeyIndex {
            prefix_length: self.prefix_length.min(self.key_bytes.len()),
            heads: Box::default(),
            values: values.into(),
            keys: self.keys.as_slice().into(),
            key_bytes: self.key_bytes.as_slice().into(),
        };
        let compute_head = |position| {
            let [shared, suffix] = index.get_key_parts(position);
            let mut bytes = shared.iter().chain(suffix).skip(index.prefix_length);
            u64::from_be_bytes(std::array::from_fn(|_| bytes.next().copied().unwrap_or(0)))
        };
        index.heads = (0..index.keys.len()).map(compute_head).collect();
        index
    }
}

impl<K: AsRef<[u8]>, T> FromIterator<(K, T)> for KeyIndex<T> {
    fn from_iter<I: IntoIterator<Item = (K, T)>>(entries: I) -> Self {
        let mut builder = KeyIndexBuilder::new();
        entries.into_iter().for_each(|(key, value)| builder.push_entry(key.as_ref(), value));
        builder.finish_index()
    }
}

impl<T> KeyIndex<T> {
    /// Prefetches what [`Self::search_key`] usually reads.
    #[inline]
    pub fn prefetch_heads(&self) {
        prefetch_start(&self.key_bytes[..], 1);
        prefetch_start(&self.heads[..], MAX_PREFETCH_BYTES);
    }

    /// Returns the index of the first entry whose key is at least `key`, or else the number of entries.
    pub fn search_key(&self, key: &[u8]) -> usize {
        let prefix = &self.key_bytes[..self.prefix_length];
        let Some(head) = key.strip_prefix(prefix).map(get_head) else {
            return if key < prefix { 0 } else { self.heads.len() };
        };
        let mut start = self.heads.partition_point(|&other| other < head);
        if self.heads.get(start) != Some(&head) {
            return start;
        }
        let mut end = start + self.heads[start..].partition_point(|&other| other == head);
        while start < end {
            let middle = start.midpoint(end);
            if self.compare_key(middle, key).is_lt() { start = middle + 1 } else { end = middle }
        }
        start
    }

    /// Compares the key at `index` with `key`.
    pub fn compare_key(&self, index: usize, key: &[u8]) -> Ordering {
        let [shared, suffix] = self.get_key_parts(index);
        let (start, rest) = key.split_at(shared.len().min(key.len()));
        shared.cmp(start).then_with(|| suffix.cmp(rest))
    }

    pub fn build_key(&self, index: usize) -> Vec<u8> {
        self.get_key_parts(index).concat()
    }

    fn get_key_parts(&self, index: usize) -> [&[u8]; 2] {
        let StoredKey { base_start, shared_length, end } = self.keys[index];
        let start = index.checked_sub(1).map_or(0, |previous| self.keys[previous].end);
        [
            &self.key_bytes[base_start as usize..][..shared_length as usize],
            &self.key_bytes[start as usize..end as usize],
        ]
    }

    #[inline]
    pub fn get_value(&self, index: usize) -> Option<&T> {
        self.values.get(index)
    }

    pub fn iter_values(&self) -> impl Iterator<Item = &T> {
        self.values.iter()
    }

    /// Returns the size of the heap allocations, without those of the values.
    pub fn get_byte_count(&self) -> usize {
        size_of_val(&*self.heads)
            + size_of_val(&*self.values)
            + size_of_val(&*self.keys)
            + self.key_bytes.len()
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::Random;

    use super::*;

    #[test]
    fn searches_match_those_of_a_sorted_array() {
        let mut random = Random::new(1);
        for _ in 0..2_000 {
            let (prefix_length, key_count) = (random.draw_below(20) as usize, random.draw_below(30));
            let mut draw_key = |prefix_length| {
                let suffix = (0..random.draw_below(14)).map(|_| u8::from(random.draw_chance(1, 5)));
                std::iter::repeat_n(1, prefix_length).chain(suffix).collect::<Vec<_>>()
            };
            let mut keys: Vec<_> = (0..key_count).map(|_| draw_key(prefix_length)).collect();
            keys.sort();
            let index: KeyIndex<()> = keys.iter().map(|key| (key, ())).collect();
            assert!(keys.iter().enumerate().all(|(position, key)| index.build_key(position) == *key));
            for key in (0..=prefix_length + 1).map(draw_key).chain(keys.clone()) {
                assert_eq!(
                    index.search_key(&key),
                    keys.partition_point(|other| *other < key),
                    "{key:?} in {keys:?}"
                );
            }
        }
    }

    #[test]
    fn a_long_shared_prefix_is_stored_once() {
        let keys = (0..2_000_u16)
            .map(|number| [&[(number / 1_000) as u8; 17_000][..], &number.to_be_bytes()].concat());
        assert!(keys.map(|key| (key, ())).collect::<KeyIndex<()>>().get_byte_count() < 100_000);
    }
}
