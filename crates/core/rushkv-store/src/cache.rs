//! The objects of one partition, and their eviction.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use rushkv_commands::{Header, Key, Keyspace, Mutation};
use rushkv_types::storage::StorageResult;
use rushkv_types::{Version, prefetch_start, prefetch_value};

use crate::elements::Elements;
use crate::garbage::Garbage;
use crate::object::{Object, Workspace};
use crate::payload::{PartitionState, Payload};
use crate::pin::Horizon;
use crate::table::{Shard, Table};

/// The number of segments of a large collection that one eviction step examines.
const SEGMENTS_PER_STEP: usize = 16;

/// Eviction prefetches the allocations of the object this many buckets ahead, and those of its chunk at half the distance.
const PREFETCH_BUCKETS: usize = 16;

/// The cached objects of one keyspace.
#[derive(Default)]
struct ObjectSet {
    table: Table<Object>,
    object_bytes: usize,
    /// Every existing key has an object, so a key without one is absent and needs no load.
    is_complete: bool,
}

impl ObjectSet {
    /// Prefetches what later steps of the eviction read or free. The processor's cache has none of it.
    #[inline]
    fn prefetch_for_eviction(&self) {
        if let Some(object) = self.table.get_entry_ahead(PREFETCH_BUCKETS) {
            prefetch_start(object.get_bytes(), 1);
            object.elements.as_deref().into_iter().for_each(prefetch_value);
        }
        let object =
            self.table.get_entry_ahead(PREFETCH_BUCKETS / 2).filter(|object| !object.is_referenced.get());
        object
            .and_then(|object| object.elements.as_deref())
            .into_iter()
            .for_each(Elements::prefetch_for_drop);
    }
}

/// Locates the bucket of a key in one [`Cache`].
#[derive(Clone, Copy)]
pub(crate) struct KeyHash {
    keyspace: Keyspace,
    pub value: u64,
}

/// The result of [`Cache::run_eviction_step`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct EvictionStep {
    pub evicted_count: u64,
    /// The size of an object that only a checkpoint can make evictable.
    pub unpersisted_bytes: usize,
    /// The number of objects and segments that the step may have examined.
    pub cost: usize,
    /// The clock hand has passed the last object of the partition.
    pub is_revolution_complete: bool,
}

/// The committed state of one partition as far as it is known, with the overlays of pending writes.
pub(crate) struct Cache {
    /// The committed partition state.
    pub state: PartitionState,
    /// No absent user key whose object lacks a write version was deleted after this version.
    pub deletion_floor: Version,
    hasher: FixedState,
    /// Indexed by keyspace.
    sets: [ObjectSet; 2],
    /// The index of the set that has the clock hand.
    hand_index: usize,
}

impl Cache {
    /// Returns a cache that knows only `state`, which is the state at `version`.
    pub fn new(state: PartitionState, version: Version, hash_seed: u64) -> Self {
        let sets = [state.key_count, state.hidden_key_count]
            .map(|key_count| ObjectSet { is_complete: key_count == 0, ..ObjectSet::default() });
        Self { state, deletion_floor: version, hasher: FixedState::with_seed(hash_seed), sets, hand_index: 0 }
    }

    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.sets.iter().map(|set| set.object_bytes + set.table.get_bucket_bytes()).sum()
    }

    pub fn get_object_count(&self) -> usize {
        self.sets.iter().map(|set| set.table.get_entry_count()).sum()
    }

    pub fn discard_into(self, garbage: &mut Garbage) {
        self.sets.into_iter().for_each(|set| garbage.discard_table(set.table));
    }

    /// Iterates over the objects, the hidden ones first.
    pub fn iter_objects(&self) -> impl Iterator<Item = (Keyspace, &Object)> {
        [Keyspace::Hidden, Keyspace::User].into_iter().flat_map(|keyspace| {
            self.sets[keyspace as usize].table.iter_entries().map(move |object| (keyspace, object))
        })
    }

    /// Returns whether a key of `keyspace` that has no object is absent.
    pub fn is_complete(&self, keyspace: Keyspace) -> bool {
        self.sets[keyspace as usize].is_complete
    }

    #[inline]
    pub fn find_object(&self, key: Key<'_>) -> Option<&Object> {
        let hash = self.hasher.hash_one(key.name);
        self.sets[key.keyspace as usize].table.find_entry(hash, |object| object.get_name() == key.name)
    }

    #[inline]
    pub fn hash_key(&self, key: Key<'_>) -> KeyHash {
        KeyHash { keyspace: key.keyspace, value: self.hasher.hash_one(key.name) }
    }

    /// Returns the shard that would hold the object with `hash`.
    #[inline]
    pub fn get_shard(&self, hash: KeyHash) -> &Shard<Object> {
        self.sets[hash.keyspace as usize].table.get_shard(hash.value)
    }

    /// Runs `update` on the object of `key`, which it creates if necessary, and keeps the byte count.
    #[inline]
    pub fn update_object(&mut self, key: Key<'_>, update: impl FnOnce(&mut Object)) {
        let hash = self.hasher.hash_one(key.name);
        let set = &mut self.sets[key.keyspace as usize];
        let object = match set.table.find_entry_mut(hash, |object| object.get_name() == key.name) {
            Some(object) => {
                set.object_bytes -= object.get_byte_count();
                object
            }
            None => set
                .table
                .insert_entry(hash, Object::new(key.name, set.is_complete.then_some(self.deletion_floor))),
        };
        update(object);
        set.object_bytes += object.get_byte_count();
    }

    /// Returns the header of `key` after all pending writes, if it is known to exist.
    pub fn find_pending_header(&self, key: Key<'_>) -> Option<Header<'_>> {
        self.find_object(key)?.get_pending_header().ok()?
    }

    /// Applies the committed payload of `version`. Nothing has to be known about the keys that it changes.
    pub fn commit_payload(
        &mut self,
        payload: &[u8],
        version: Version,
        workspace: &mut Workspace,
    ) -> StorageResult<()> {
        let payload = Payload::decode_payload(payload)?;
        self.state = payload.state;
        for &keyspace in payload.get_cleared_keyspaces() {
            // The set stays complete until this version is persisted, because all its objects will be newer.
            let empty_set = ObjectSet { is_complete: true, ..ObjectSet::default() };
            let old_set = std::mem::replace(&mut self.sets[keyspace as usize], empty_set);
            workspace.garbage.discard_table(old_set.table);
            self.deletion_floor = version;
        }
        let mut mutations = payload.iter_mutations().peekable();
        while let Some(Mutation { key, change }) = mutations.next().transpose()? {
            self.update_object(key, |object| {
                object.commit_change(change, version, workspace);
                while let Some(Ok(next)) =
                    mutations.next_if(|next| next.as_ref().is_ok_and(|next| next.key == key))
                {
                    object.commit_change(next.change, version, workspace);
                }
            });
        }
        Ok(())
    }

    /// Examines the bucket under the clock hand. An object that has not been read since the last revolution is
    /// evicted whole. A large collection loses its cold segments instead, until it is small.
    pub fn run_eviction_step(&mut self, horizon: Horizon, workspace: &Workspace) -> EvictionStep {
        let set = &mut self.sets[self.hand_index];
        let mut step = EvictionStep { cost: 1, ..EvictionStep::default() };
        set.prefetch_for_eviction();
        if let Some(object) = set.table.get_hand_entry() {
            let byte_count = object.get_byte_count();
            if let Some(elements) =
                object.elements.as_mut().filter(|elements| elements.get_segment_count() > 1)
            {
                let (evicted_count, is_finished) =
                    elements.evict_segments(horizon, SEGMENTS_PER_STEP, workspace.chunk_entries);
                step = EvictionStep { evicted_count, cost: 16 * SEGMENTS_PER_STEP, ..step };
                set.object_bytes = set.object_bytes - byte_count + object.get_byte_count();
                if !is_finished {
                    return step;
                }
            } else if !object.is_referenced.replace(false)
                && object.overlay.is_none()
                && horizon.is_evictable(object.pin)
            {
                let object = set.table.remove_hand_entry();
                set.object_bytes -= byte_count;
                set.is_complete &= object.is_absent();
                if object.is_absent() && self.hand_index == Keyspace::User as usize {
                    self.deletion_floor = self.deletion_floor.max(object.pin.version);
                }
                step.evicted_count = 1;
            } else if object.pin.version > horizon.persisted_version {
                step.unpersisted_bytes = byte_count;
            }
        }
        if set.table.advance_hand() {
            self.hand_index = (self.hand_index + 1) % self.sets.len();
            step.is_revolution_complete = self.hand_index == 0;
        }
        step
    }
}
