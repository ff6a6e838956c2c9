//! Builds the payloads that copy a partition to a standby cluster: pages of the engine, and batches of the log.
//!
//! Unlike those of the change feed, they have the hidden keys and the partition state.

use rushkv_commands::{Change, Key, Keyspace, MutationBuffer};
use rushkv_types::storage::{Engine, REPLICA_PREFIX_BYTES, Scan, StorageResult, is_continued_payload};
use rushkv_types::{EntryId, ReplicaId, WallTime};

use crate::batch_index::BatchIndex;
use crate::fragments::FragmentJoiner;
use crate::layout;
use crate::payload::{PartitionState, Payload};

/// Returns the key with `name` in the keyspace of `engine_key`.
fn get_key<'a>(engine_key: &[u8], name: &'a [u8]) -> Key<'a> {
    if engine_key[REPLICA_PREFIX_BYTES + 1] == Keyspace::User as u8 {
        Key::from_user(name)
    } else {
        Key::from_hidden(name)
    }
}

/// Returns a payload that puts about `max_bytes` of the keys from `next_key` on, and the position of the next page unless there is none.
///
/// It needs no snapshot: the log that is replayed over the pages repeats every write that can run concurrently.
pub fn read_transfer_page(
    engine: &dyn Engine,
    replica: ReplicaId,
    next_key: &[u8],
    max_bytes: usize,
) -> StorageResult<(Vec<u8>, Option<Vec<u8>>)> {
    let prefix = layout::build_object_prefix(replica);
    let (start, end) = ([&prefix, next_key].concat(), layout::build_prefix_end(&prefix));
    let (mut mutations, mut next_key, mut result) = (MutationBuffer::default(), None, Ok(true));
    // A change feed of the standby needs the header of each collection in a write. A position that is no engine key has none.
    if let Ok((name, Some(element))) = layout::split_object_key(&start)
        && let Some(header) = engine.get_value(&start[..start.len() - element.len() - 1])?
    {
        mutations.push_change(get_key(&start, name), Change::PutHeader(layout::decode_header(&header)?));
    }
    let start_bytes = mutations.as_bytes().len();
    let mut add_entry = |engine_key: &[u8], value: &[u8]| {
        // A large value starts a page, so that the writes of other keys do not change that page while it is read in parts.
        let page_bytes = mutations.as_bytes().len() - start_bytes;
        if page_bytes > 0 && page_bytes.max(value.len()) >= max_bytes {
            next_key = Some(engine_key[prefix.len()..].to_vec());
            return Ok(false);
        }
        let (name, element) = layout::split_object_key(engine_key)?;

        let change = match element {
            Some(element) => Change::PutElement { element, value },
            None => Change::PutHeader(layout::decode_header(value)?),
        };
        mutations.push_change(get_key(engine_key, name), change);
        StorageResult::Ok(true)
    };
    engine.scan_range(
        Scan { start: &start, end: &end, is_reverse: false, snapshot: None },
        &mut |key, value| {
            result = add_entry(key, value);
            result == Ok(true)
        },
    )?;
    result?;
    let payload = Payload {
        state: PartitionState::default(),
        clears_partition: false,
        mutations: mutations.as_bytes(),
    };
    Ok((payload.encode_payload(), next_key))
}

/// Merges consecutive log entries, of which the first starts a write, into one payload.
#[derive(Clone)]
pub struct LogBatch {
    /// The last entry that has ended or abandoned a write of the batch.
    pub last_entry: Option<EntryId>,
    /// The state after the last write. The initial value counts if there is none, so it must be that at the end of the log.
    state: PartitionState,
    has_write: bool,
    clears_partition: bool,
    mutations: Vec<u8>,
    index: BatchIndex,
    max_bytes: usize,
    joiner: FragmentJoiner,
}

impl LogBatch {
    pub(crate) fn new(state: PartitionState, max_bytes: usize) -> Self {
        let (mutations, index, joiner) = Default::default();
        Self {
            last_entry: None,
            state,
            has_write: false,
            clears_partition: false,
            mutations,
            index,
            max_bytes,
            joiner,
        }
    }

    /// Takes the next entry, unless it must start another batch. Returns whether the batch takes further ones.
    pub fn push_entry(&mut self, entry: EntryId, bytes: &[u8]) -> StorageResult<bool> {
        if let Some(payload) = self.joiner.push_entry(bytes)? {
            let payload = Payload::decode_payload(&payload)?;
            // A payload clears its partition before all of its mutations.
            if self.has_write && (payload.clears_partition || payload.mutations.len() > self.max_bytes) {
                return Ok(false);
            }
            (self.state, self.has_write) = (payload.state, true);
            self.clears_partition |= payload.clears_partition;
            self.mutations.extend_from_slice(payload.mutations);
            self.index.push_write(&payload);
        }
        if !is_continued_payload(bytes) {
            self.last_entry = Some(entry);
        }
        Ok(!self.has_write || self.mutations.len() < self.max_bytes)
    }

    /// Returns the payload and its partition time.
    pub fn into_payload(self) -> (Vec<u8>, WallTime) {
        let mutations = &self.index.prepend_to(&self.mutations);
        drop(self.mutations);
        let payload = Payload { state: self.state, clears_partition: self.clears_partition, mutations };
        (payload.encode_payload(), self.state.time)
    }
}
