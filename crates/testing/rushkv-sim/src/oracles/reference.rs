//! The committed log of one partition, and the state that it yields at every version.
//!
//! The reference applies one entry at a time and never restarts, whereas replicas apply merged batches, replay
//! logs and install snapshots. The digest is a sum over keys, so each entry updates it incrementally.

use rushkv_store::{MemoryEngine, apply_payloads};
use rushkv_types::storage::{
    Engine, REPLICA_PREFIX_BYTES, Scan, StorageResult, WriteBatch, get_replica_data_range,
    is_continued_payload,
};
use rushkv_types::{EntryId, ReplicaId, Version};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::driver::Time;

const REFERENCE_REPLICA: ReplicaId = ReplicaId(1);

/// One entry of a [`ReferenceLog`].
#[derive(Clone)]
pub struct CommittedEntry {
    /// The epoch and the version.
    pub id: EntryId,
    /// The start of the turn in which a replica first committed the entry.
    pub commit_time: Time,
    /// The entry is neither empty nor an incomplete part of a write.
    pub completes_write: bool,
    payload_hash: u64,
    /// The digest of the state after the entry.
    digest: u64,
}

impl CommittedEntry {
    /// Returns whether the data of `replica` in `engine` is the state after this entry.
    pub fn matches_engine(&self, engine: &dyn Engine, replica: ReplicaId) -> bool {
        compute_replica_digest(engine, replica) == Ok(self.digest)
    }
}

#[derive(Default)]
pub(super) struct ReferenceLog {
    /// The entry of version `v` is at index `v - 1`.
    pub entries: Vec<CommittedEntry>,
    engine: MemoryEngine,
    /// The last entries, while they are incomplete parts of a write.
    pub fragments: Vec<Vec<u8>>,
    /// The payload of each entry, if the log can be truncated.
    pub payloads: Option<Vec<Vec<u8>>>,
}

fn hash_pair(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(&key[REPLICA_PREFIX_BYTES..]))
}

fn compute_digest(engine: &dyn Engine, start: &[u8], end: &[u8]) -> StorageResult<u64> {
    let mut digest = 0_u64;
    engine.scan_range(Scan { start, end, is_reverse: false, snapshot: None }, &mut |key, value| {
        digest = digest.wrapping_add(hash_pair(key, value));
        true
    })?;
    Ok(digest)
}

fn compute_replica_digest(engine: &dyn Engine, replica: ReplicaId) -> StorageResult<u64> {
    let range = get_replica_data_range(replica);
    compute_digest(engine, &range.start, &range.end)
}

impl ReferenceLog {
    pub fn new(is_truncatable: bool) -> Self {
        Self { payloads: is_truncatable.then(Vec::new), ..Self::default() }
    }

    /// Returns a log without the entries after `version`, which a recovery with data loss has abandoned.
    pub fn copy_prefix(&self, version: Version) -> Self {
        let mut prefix = Self::new(true);
        let payloads = self.payloads.as_ref().expect("no fleet scenario accepts data loss");
        for (entry, payload) in self.entries.iter().zip(payloads).take(version.0 as usize) {
            prefix
                .record_commit(entry.id, payload, entry.commit_time)
                .expect("the entry was recorded before");
        }
        prefix
    }

    pub fn get_last_entry(&self) -> EntryId {
        self.entries.last().map_or_else(EntryId::default, |entry| entry.id)
    }

    /// Records that a replica has committed an entry. Returns whether it is the first to do so.
    pub fn record_commit(&mut self, id: EntryId, payload: &[u8], commit_time: Time) -> Result<bool, String> {
        let (payload_hash, last) = (xxh3_64(payload), self.get_last_entry());
        match self.entries.get(id.version.0 as usize - 1) {
            Some(known) if known.id != id => {
                Err(format!("committed {id:?}, but {:?} was committed first", known.id))
            }
            Some(known) if known.payload_hash != payload_hash => {
                Err(format!("committed another payload as {id:?}"))
            }
            Some(_) => Ok(false),
            None if id.version != last.version + 1 || id.epoch < last.epoch => {
                Err(format!("committed {id:?} directly after {last:?}"))
            }
            None => {
                let digest =
                    self.apply_payload(payload).map_err(|error| format!("committed {id:?}: {error}"))?;
                let completes_write = !payload.is_empty() && !is_continued_payload(payload);
                self.entries.push(CommittedEntry { id, commit_time, completes_write, payload_hash, digest });
                self.payloads.iter_mut().for_each(|payloads| payloads.push(payload.to_vec()));
                Ok(true)
            }
        }
    }

    /// Applies `payload` and returns the new digest.
    fn apply_payload(&mut self, payload: &[u8]) -> StorageResult<u64> {
        let mut digest = self.entries.last().map_or(0, |entry| entry.digest);
        if is_continued_payload(payload) {
            self.fragments.push(payload.to_vec());
            return Ok(digest);
        }
        let fragments = std::mem::take(&mut self.fragments);
        let payloads: Vec<_> = fragments.iter().map(Vec::as_slice).chain([payload]).collect();
        let batch = WriteBatch::collect_operations(|writer| {
            apply_payloads(&self.engine, REFERENCE_REPLICA, &payloads, writer)
        })?;
        let mut deletion = WriteBatch::default();
        for range in batch.get_deleted_ranges() {
            digest = digest.wrapping_sub(compute_digest(&self.engine, &range.start, &range.end)?);
            deletion.delete_range(range.clone());
            self.engine.write_batch(&deletion)?;
        }
        for (key, value) in batch.iter_operations() {
            digest = digest.wrapping_sub(self.engine.get_value(key)?.map_or(0, |old| hash_pair(key, &old)));
            digest = digest.wrapping_add(value.map_or(0, |value| hash_pair(key, value)));
        }
        self.engine.write_batch(&batch)?;
        Ok(digest)
    }

    /// Returns whether the data of `replica` in `engine` is the state at `version`.
    pub fn matches_engine(&self, version: Version, engine: &dyn Engine, replica: ReplicaId) -> bool {
        let expected =
            version.0.checked_sub(1).map_or(Some(0), |index| Some(self.entries.get(index as usize)?.digest));
        expected.is_some_and(|digest| compute_replica_digest(engine, replica) == Ok(digest))
    }
}
