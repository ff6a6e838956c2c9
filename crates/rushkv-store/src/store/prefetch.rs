//! Loads the objects of several requests into the processor's cache before the first of them runs.
//!
//! A lookup follows a chain of five or more pointers, and most of them miss the processor's cache. Following
//! the chains of a batch level by level overlaps those misses.

use rushkv_commands::Key;
use rushkv_types::{PartitionId, prefetch_value};
use smallvec::SmallVec;

use super::Store;

/// The number of keys up to which [`Store::prefetch_objects`] does not allocate.
pub const PREFETCH_KEYS: usize = 32;
/// The most bytes that are prefetched from one buffer. The processor follows longer ones by itself.
const MAX_PREFETCH_BYTES: usize = 512;

type Batch<T> = SmallVec<[T; PREFETCH_KEYS]>;

impl Store {
    /// Prefetches the cached objects of `keys`. It changes no state.
    pub fn prefetch_objects<'a>(&self, keys: impl Iterator<Item = (PartitionId, Key<'a>)>) {
        let find_partition =
            |(id, key): (PartitionId, _)| Some((self.partitions.get(id as usize)?.as_deref()?, key));
        let partitions: Batch<_> = keys.filter_map(find_partition).collect();
        partitions.iter().for_each(|(partition, _)| prefetch_value(*partition));
        let shards: Batch<_> =
            partitions.iter().map(|(partition, key)| partition.cache.find_shard(*key)).collect();
        shards.iter().for_each(|(shard, _)| prefetch_value(*shard));
        let entries = shards.iter().filter_map(|(shard, hash)| shard.iter_hash(*hash).next());
        let objects: Batch<_> =
            entries.inspect(|entry| prefetch_value(*entry)).map(|entry| &entry.1).collect();
        let mut collections = Batch::new();
        for object in objects {
            let bytes = object.get_bytes();
            prefetch_value(&bytes[..bytes.len().min(MAX_PREFETCH_BYTES)]);
            collections.extend(object.elements.as_deref().inspect(|elements| prefetch_value(*elements)));
        }
        collections.iter().for_each(|elements| elements.prefetch_last_chunk());
    }
}
