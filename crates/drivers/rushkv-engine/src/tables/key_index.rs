//! A sorted array of keys whose search mostly compares integers.

/// Values by ascending key.
#[derive(Clone)]
pub(super) struct KeyIndex<T> {
    /// The first 16 bytes of each key, padded with zeros.
    heads: Vec<u128>,
    key_bytes: Vec<u8>,
    /// The end of each key in `key_bytes`, and its value.
    entries: Vec<(usize, T)>,
}

impl<T> Default for KeyIndex<T> {
    fn default() -> Self {
        Self { heads: Vec::new(), key_bytes: Vec::new(), entries: Vec::new() }
    }
}

fn get_head(key: &[u8]) -> u128 {
    let pad_with_zeros = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(pad_with_zeros))
}

impl<T> KeyIndex<T> {
    /// Appends an entry whose `key` is not below any other.
    pub fn push_entry(&mut self, key: &[u8], value: T) {
        self.heads.push(get_head(key));
        self.key_bytes.extend_from_slice(key);
        self.entries.push((self.key_bytes.len(), value));
    }

    /// Returns the index of the first entry whose key is at least `key`, or else the number of entries.
    pub fn search_key(&self, key: &[u8]) -> usize {
        let head = get_head(key);
        let mut start = self.heads.partition_point(|&other| other < head);
        if self.heads.get(start) != Some(&head) {
            return start;
        }
        let mut end = start + self.heads[start..].partition_point(|&other| other == head);
        while start < end {
            let middle = start.midpoint(end);
            if self.get_key(middle) < key { start = middle + 1 } else { end = middle }
        }
        start
    }

    pub fn get_key(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.entries[previous].0);
        &self.key_bytes[start..self.entries[index].0]
    }

    pub fn get_value(&self, index: usize) -> Option<&T> {
        self.entries.get(index).map(|entry| &entry.1)
    }

    pub fn iter_values(&self) -> impl Iterator<Item = &T> {
        self.entries.iter().map(|entry| &entry.1)
    }

    /// Returns the size of the heap allocations, without those of the values.
    pub fn get_byte_count(&self) -> usize {
        self.heads.capacity() * size_of::<u128>()
            + self.key_bytes.capacity()
            + self.entries.capacity() * size_of::<(usize, T)>()
    }
}
