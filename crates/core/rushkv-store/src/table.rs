//! A hash table that grows without a pause.
//!
//! Rehashing a million entries at once would block the event loop for tens of milliseconds. This table is a list
//! of small shards under linear hashing: when the average shard is full, one shard is split in two.

use hashbrown::HashTable;
use smallvec::{SmallVec, smallvec};

/// The average number of entries per shard at which a shard is split. Rehashing one takes about 100 µs at most.
const SHARD_ENTRIES: usize = if cfg!(test) { 8 } else { 1024 };

/// Entries are inline, which saves a cache miss per lookup. The stored hash makes rehashing sequential.
pub(crate) type Shard<T> = HashTable<(u64, T)>;

/// See the module documentation. The caller supplies the hashes.
pub(crate) struct Table<T> {
    /// The only shard of a small table is inline, which saves a cache miss per lookup.
    shards: SmallVec<[Shard<T>; 1]>,
    entry_count: usize,
    bucket_bytes: usize,
    /// The shard and the bucket at which the clock hand points.
    hand: (usize, usize),
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { shards: smallvec![Shard::new()], entry_count: 0, bucket_bytes: 0, hand: (0, 0) }
    }
}

impl<T> Table<T> {
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the size of the buckets, which contain the entries.
    pub fn get_bucket_bytes(&self) -> usize {
        self.bucket_bytes
    }

    #[inline]
    pub fn get_shard(&self, hash: u64) -> &Shard<T> {
        &self.shards[self.get_shard_index(hash)]
    }

    #[inline]
    pub fn find_entry(&self, hash: u64, is_match: impl Fn(&T) -> bool) -> Option<&T> {
        self.get_shard(hash).find(hash, |entry| entry.0 == hash && is_match(&entry.1)).map(|entry| &entry.1)
    }

    #[inline]
    pub fn find_entry_mut(&mut self, hash: u64, is_match: impl Fn(&T) -> bool) -> Option<&mut T> {
        let index = self.get_shard_index(hash);
        self.shards[index]
            .find_mut(hash, |entry| entry.0 == hash && is_match(&entry.1))
            .map(|entry| &mut entry.1)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &T> {
        self.shards.iter().flatten().map(|entry| &entry.1)
    }

    pub fn into_entries(self) -> impl Iterator<Item = T> {
        self.shards.into_iter().flatten().map(|entry| entry.1)
    }

    /// Inserts an entry that is not in the table.
    pub fn insert_entry(&mut self, hash: u64, entry: T) -> &mut T {
        if self.entry_count >= self.shards.len() * SHARD_ENTRIES {
            self.split_shard();
        }
        self.entry_count += 1;
        let index = self.get_shard_index(hash);
        self.resize_shard(index, |shard| shard.reserve(1, |entry| entry.0));
        &mut self.shards[index].insert_unique(hash, (hash, entry), |entry| entry.0).into_mut().1
    }

    /// Returns the entry under the clock hand, if that bucket is occupied.
    pub fn get_hand_entry(&mut self) -> Option<&mut T> {
        self.shards[self.hand.0].get_bucket_mut(self.hand.1).map(|entry| &mut entry.1)
    }

    /// Returns the entry `distance` buckets ahead of the clock hand in its shard, if that bucket is occupied.
    #[inline]
    pub fn get_entry_ahead(&self, distance: usize) -> Option<&T> {
        self.shards[self.hand.0].get_bucket(self.hand.1 + distance).map(|entry| &entry.1)
    }

    /// Removes the entry that [`Self::get_hand_entry`] returned.
    pub fn remove_hand_entry(&mut self) -> T {
        let Ok(entry) = self.shards[self.hand.0].get_bucket_entry(self.hand.1) else {
            panic!("the bucket under the clock hand is empty");
        };
        self.entry_count -= 1;
        entry.remove().0.1
    }

    /// Moves the clock hand to the next bucket. Returns true when it completes a revolution.
    pub fn advance_hand(&mut self) -> bool {
        let (index, bucket) = self.hand;
        let shard = &self.shards[index];
        if bucket + 1 < shard.num_buckets() {
            self.hand.1 += 1;
            return false;
        }
        if shard.len() * 4 < shard.num_buckets() {
            self.resize_shard(index, |shard| shard.shrink_to_fit(|entry| entry.0));
        }
        self.hand = ((index + 1) % self.shards.len(), 0);
        self.hand.0 == 0
    }

    /// Uses the bits from 24 up, because a shard uses the lowest bits and the highest seven.
    #[inline]
    fn get_shard_index(&self, hash: u64) -> usize {
        let modulus = self.shards.len().next_power_of_two();
        let index = (hash >> 24) as usize & (modulus - 1);
        if index < self.shards.len() { index } else { index - modulus / 2 }
    }

    fn resize_shard(&mut self, index: usize, resize: impl FnOnce(&mut Shard<T>)) {
        self.bucket_bytes -= self.shards[index].allocation_size();
        resize(&mut self.shards[index]);
        self.bucket_bytes += self.shards[index].allocation_size();
    }

    fn split_shard(&mut self) {
        let new_index = self.shards.len();
        let old_index = new_index - (new_index + 1).next_power_of_two() / 2;
        let old_shard = std::mem::take(&mut self.shards[old_index]);
        self.bucket_bytes -= old_shard.allocation_size();
        self.shards.push(Shard::new());
        for index in [old_index, new_index] {
            self.resize_shard(index, |shard| shard.reserve(old_shard.len() / 2, |entry| entry.0));
        }
        for entry in old_shard {
            let index = self.get_shard_index(entry.0);
            self.resize_shard(index, |shard| {
                shard.insert_unique(entry.0, entry, |entry| entry.0);
            });
        }
    }
}
