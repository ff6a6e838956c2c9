//! Loads the objects of several requests or commits into the processor's cache before the first of them runs.
//!
//! A lookup follows a chain of five or more pointers, and most of them miss the processor's cache. Following
//! the chains of a batch level by level overlaps those misses. No level branches on a value that it has loaded.

use rushkv_commands::Key;
use rushkv_types::{PartitionId, Version, prefetch_start, prefetch_value};
use smallvec::SmallVec;

use super::Store;
use crate::cache::KeyHash;
use crate::chunk::Chunk;
use crate::elements::Elements;
use crate::partition::{Partition, PendingWrite};

/// The number of keys up to which [`Store::prefetch_objects`] does not allocate.
pub const PREFETCH_KEYS: usize = 32;
/// The most bytes that are prefetched from one buffer. The processor follows longer ones by itself.
const MAX_PREFETCH_BYTES: usize = 512;

type Batch<T> = SmallVec<[T; PREFETCH_KEYS]>;

impl Store {
    /// Prefetches the cached objects of `keys`, each with whether its request is a write. It changes no state.
    pub fn prefetch_objects<'a>(&self, keys: impl Iterator<Item = (PartitionId, Key<'a>, bool)>) {
        let partitions = self.prefetch_partitions(keys.map(|(id, key, is_write)| (id, (key, is_write))));
        let hashes: Batch<_> = partitions
            .iter()
            .map(|&(partition, (key, is_write))| (partition, partition.cache.hash_key(key), is_write))
            .collect();
        prefetch_hashes(&hashes);
    }

    /// Prefetches what [`Self::commit_version`] needs for each of `commits`, up to [`PREFETCH_KEYS`] writes. It
    /// changes no state.
    pub fn prefetch_commits(&self, commits: impl Iterator<Item = (PartitionId, Version)>) {
        let partitions = self.prefetch_partitions(commits.take(PREFETCH_KEYS));
        partitions
            .iter()
            .filter_map(|(partition, _)| partition.iter_pending_writes().next())
            .for_each(prefetch_value);
        let writes = partitions.iter().flat_map(|&(partition, version)| {
            let writes = partition.iter_pending_writes().take_while(move |write| write.version <= version);
            writes.map(move |write| (partition, write))
        });
        prefetch_writes(writes);
    }

    #[inline]
    fn prefetch_partitions<T>(
        &self,
        items: impl Iterator<Item = (PartitionId, T)>,
    ) -> Batch<(&Partition, T)> {
        let mut partitions = Batch::new();
        for (id, item) in items {
            if let Some(Some(partition)) = self.partitions.get(id.to_index()) {
                prefetch_value(&**partition);
                partitions.push((&**partition, item));
            }
        }
        partitions
    }
}

/// Prefetches what the commit of the first [`PREFETCH_KEYS`] of `writes` needs.
pub(crate) fn prefetch_writes<'a>(writes: impl Iterator<Item = (&'a Partition, &'a PendingWrite)>) {
    let mut hashes = SmallVec::<[_; 2 * PREFETCH_KEYS]>::new();
    for (partition, write) in writes.take(PREFETCH_KEYS) {
        prefetch_start(&write.payload[..], MAX_PREFETCH_BYTES);
        write.key_hashes.iter().flatten().for_each(|&hash| hashes.push((partition, hash, true)));
    }
    hashes.chunks(PREFETCH_KEYS).for_each(prefetch_hashes);
}

/// Prefetches the object of each of `hashes`, for a write or a read.
fn prefetch_hashes(hashes: &[(&Partition, KeyHash, bool)]) {
    let shards: Batch<_> =
        hashes.iter().map(|&(partition, hash, _)| partition.cache.get_shard(hash)).collect();
    // Creating an iterator loads the control bytes of its bucket group.
    let mut probes: Batch<_> =
        shards.iter().zip(hashes).map(|(shard, (_, hash, _))| shard.iter_hash(hash.value)).collect();
    let mut objects = Batch::new();
    for (probe, &(.., is_write)) in probes.iter_mut().zip(hashes) {
        if let Some(entry) = probe.next() {
            prefetch_value(entry);
            objects.push((&entry.1, is_write));
        }
    }
    let mut collections = Batch::new();
    for (object, is_write) in objects {
        prefetch_start(object.get_bytes(), MAX_PREFETCH_BYTES);
        object.overlay.iter().for_each(|overlay| overlay.prefetch_fields());
        if let Some(elements) = object.elements.as_deref() {
            prefetch_value(elements);
            collections.push((elements, is_write));
        }
    }
    prefetch_collections(&collections);
}

/// Prefetches the last chunk of each of `collections`, for a write or a read.
fn prefetch_collections(collections: &[(&Elements, bool)]) {
    let prefetch_chunk =
        |chunk: &Chunk, is_write| if is_write { chunk.prefetch_for_write() } else { chunk.prefetch_end() };
    let mut lists = Batch::new();
    for &(elements, is_write) in collections {
        match elements.get_later_segments() {
            None => prefetch_chunk(elements.get_last_chunk(), is_write),
            Some(segments) => {
                prefetch_value(segments);
                // A write of a sorted set also has a member element.
                if is_write {
                    elements.get_first_chunk().prefetch_slots();
                }
                lists.push((segments, elements, is_write));
            }
        }
    }
    lists.iter().for_each(|(segments, ..)| segments.prefetch_blocks());
    lists.iter().for_each(|(segments, ..)| segments.prefetch_last_block());
    lists.iter().for_each(|&(_, elements, is_write)| prefetch_chunk(elements.get_last_chunk(), is_write));
}
