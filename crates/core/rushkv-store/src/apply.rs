//! Turns the committed payloads of one replica into sorted engine operations.
//!
//! Every replica pays for this, so it avoids comparisons of keys: the writes are sorted by the integer position
//! of their key, and only the elements of one key are compared as bytes. Only the last write of a header or an
//! element reaches the engine. The resulting engine contents depend on the payloads alone, not on how they were
//! divided into checkpoints.

use std::borrow::Cow;
use std::ops::Range;

use rushkv_commands::{Change, Header, KeyChanges, Keyspace};
use rushkv_types::ReplicaId;
use rushkv_types::storage::{Engine, PartWriter, Scan, StorageResult};

use crate::fragments::join_fragments;
use crate::layout::{self, ELEMENT_TAG, POSITION_BITS};
use crate::payload::{PartitionState, Payload};

/// A cleared collection with at most this many stored elements is deleted element by element, within the
/// [`PartWriter::tombstone_budget_bytes`]. A range deletion costs memory, and slows reads, until it is compacted.
const MAX_POINT_DELETIONS: usize = if cfg!(test) { 8 } else { 512 };
/// The same limit for the bytes of their keys.
const MAX_POINT_DELETION_BYTES: usize = 1 << 20;

/// Consecutive changes of one key, and their order.
pub(crate) struct KeyWrite<'a> {
    pub changes: KeyChanges<'a>,
    /// The keyspace and the position.
    order: u64,
    /// It rises with the version.
    sequence_number: usize,
}

impl KeyWrite<'_> {
    pub fn get_position(&self) -> u64 {
        self.order & ((1 << POSITION_BITS) - 1)
    }
}

/// The writes of consecutive payloads, in engine order and then in version order.
#[derive(Default)]
pub(crate) struct SortedWrites<'a> {
    writes: Vec<KeyWrite<'a>>,
    /// The state after the last payload.
    pub state: Option<PartitionState>,
    /// The user keys that existed before the payloads were all deleted.
    pub is_cleared: bool,
    /// The same for the hidden keys.
    is_reset: bool,
}

impl<'a> SortedWrites<'a> {
    pub fn new(payloads: &'a [Cow<'_, [u8]>]) -> StorageResult<Self> {
        let mut sorted = Self::default();
        for payload in payloads {
            sorted.push_payload(Payload::decode_payload(payload)?)?;
        }
        sorted.writes.sort_unstable_by_key(|write| (write.order, write.sequence_number));
        for run in sorted.writes.chunk_by_mut(|a, b| a.order == b.order) {
            if run[1..].iter().any(|write| write.changes.key != run[0].changes.key) {
                run.sort_by_key(|write| (write.changes.key.name.len(), write.changes.key.name));
            }
        }
        Ok(sorted)
    }

    /// Iterates over the writes of each key.
    pub fn iter_keys(&self) -> impl Iterator<Item = &[KeyWrite<'a>]> {
        self.writes.chunk_by(|a, b| a.order == b.order && a.changes.key == b.changes.key)
    }

    fn push_payload(&mut self, payload: Payload<'a>) -> StorageResult<()> {
        self.state = Some(payload.state);
        for &keyspace in payload.get_cleared_keyspaces() {
            self.writes.retain(|write| write.changes.key.keyspace != keyspace);
            (self.is_cleared, self.is_reset) = (true, self.is_reset || keyspace == Keyspace::Hidden);
        }
        let push_write = |changes: KeyChanges<'a>| {
            let order =
                (changes.key.keyspace as u64) << POSITION_BITS | layout::compute_position(changes.key.name);
            let sequence_number = self.writes.last().map_or(0, |write| write.sequence_number + 1);
            self.writes.push(KeyWrite { changes, order, sequence_number });
        };
        KeyChanges::visit_runs(payload.mutations, push_write)
            .map_err(|_| layout::build_corruption("a mutation"))
    }
}

/// Returns the last header that the `writes` of one key set: `Some(None)` if they delete it.
pub(crate) fn find_last_header<'a>(writes: &[KeyWrite<'a>]) -> Option<Option<Header<'a>>> {
    writes.iter().rev().find_map(|write| write.changes.find_last_header())
}

pub(crate) fn iter_changes<'a>(writes: &[KeyWrite<'a>]) -> impl Iterator<Item = Change<'a>> + Clone {
    writes.iter().flat_map(|write| write.changes.iter_changes())
}

/// The [`rushkv_types::storage::ApplyPayloads`] function for the payloads of a [`crate::Store`].
pub fn apply_payloads(
    engine: &dyn Engine,
    replica: ReplicaId,
    payloads: &[&[u8]],
    writer: &mut PartWriter<'_>,
) -> StorageResult<()> {
    let payloads = join_fragments(payloads.iter().copied())?;
    let sorted = SortedWrites::new(&payloads)?;
    for (is_cleared, keyspace) in [(sorted.is_cleared, Keyspace::User), (sorted.is_reset, Keyspace::Hidden)] {
        if is_cleared {
            delete_stored_keys(engine, layout::build_keyspace_range(replica, keyspace, 0), writer)?;
        }
    }
    if let Some(state) = sorted.state {
        writer.push_operation(&[&layout::build_state_key(replica)], Some(&state.encode_value()))?;
    }
    let (mut prefix, mut value) = (Vec::new(), Vec::new());
    for writes in sorted.iter_keys() {
        let key = writes[0].changes.key;
        layout::write_header_key(&mut prefix, replica, key, writes[0].get_position());
        if let Some(header) = find_last_header(writes) {
            value.clear();
            header.inspect(|header| header.encode_into(&mut value));
            writer.push_operation(&[&prefix], header.map(|_| value.as_slice()))?;
        }
        if writes.iter().any(|write| write.changes.has_elements) {
            prefix.push(ELEMENT_TAG);
            let is_range_deleted = sorted.is_reset || sorted.is_cleared && key.keyspace == Keyspace::User;
            apply_elements(engine, &prefix, &ElementWrites::new(writes), is_range_deleted, writer)?;
        }
    }
    Ok(())
}

/// Deletes `range`, unless it is empty, as before a restore. A range deletion slows the loads and compactions of its shard.
fn delete_stored_keys(
    engine: &dyn Engine,
    range: Range<Vec<u8>>,
    writer: &mut PartWriter<'_>,
) -> StorageResult<()> {
    let (scan, mut has_key) =
        (Scan { start: &range.start, end: &range.end, is_reverse: false, snapshot: None }, false);
    let is_complete = engine.scan_until_deletions(scan, &mut |_, _| {
        has_key = true;
        false
    })?;
    if has_key || !is_complete {
        writer.delete_range(range);
    }
    Ok(())
}

/// Adds the element operations of one key, whose engine keys start with `prefix`.
fn apply_elements(
    engine: &dyn Engine,
    prefix: &[u8],
    elements: &ElementWrites<'_, '_>,
    is_range_deleted: bool,
    writer: &mut PartWriter<'_>,
) -> StorageResult<()> {
    let mut deleted_keys = Vec::new();
    if elements.is_cleared() && !is_range_deleted {
        match list_point_deletions(engine, prefix, &mut writer.tombstone_budget_bytes)? {
            Some(keys) => deleted_keys = keys,
            None => writer.delete_range(prefix.to_vec()..layout::build_prefix_end(prefix)),
        }
    }
    let mut deleted_keys = deleted_keys.iter().map(Vec::as_slice).peekable();
    elements.visit_last_writes(|key, value| {
        while let Some(deleted_key) = deleted_keys.next_if(|&deleted_key| deleted_key <= key) {
            if deleted_key < key {
                writer.push_operation(&[prefix, deleted_key], None)?;
            }
        }
        writer.push_operation(&[prefix, key], value)
    })?;
    deleted_keys.try_for_each(|key| writer.push_operation(&[prefix, key], None))
}

/// The writes of the elements of one key after the last deletion of all of them.
pub(crate) struct ElementWrites<'a, 'b> {
    writes: &'b [KeyWrite<'a>],
    /// The number of changes up to and including that deletion.
    skipped_count: usize,
    element_count: usize,
    /// The keys strictly ascend, like those of a `RESTORE`, so they need no memory for sorting.
    is_sorted: bool,
}

fn get_element_write(change: Change<'_>) -> Option<(&[u8], Option<&[u8]>)> {
    match change {
        Change::PutElement { element, value } => Some((element, Some(value))),
        Change::DeleteElement { element } => Some((element, None)),
        _ => None,
    }
}

impl<'a, 'b> ElementWrites<'a, 'b> {
    pub fn new(writes: &'b [KeyWrite<'a>]) -> Self {
        let empty = |skipped_count| Self { writes, skipped_count, element_count: 0, is_sorted: true };
        let (mut elements, mut last_key) = (empty(0), None);
        for (index, change) in iter_changes(writes).enumerate() {
            if let Change::ClearElements { .. } = change {
                (elements, last_key) = (empty(index + 1), None);
            } else if let Some((key, _)) = get_element_write(change) {
                elements.is_sorted = elements.is_sorted && last_key.replace(key) < Some(key);
                elements.element_count += 1;
            }
        }
        elements
    }

    pub fn is_cleared(&self) -> bool {
        self.skipped_count > 0
    }

    /// Calls `visit` with the key and the last value of each element, in key order.
    pub fn visit_last_writes(
        &self,
        mut visit: impl FnMut(&'a [u8], Option<&'a [u8]>) -> StorageResult<()>,
    ) -> StorageResult<()> {
        let mut elements = iter_changes(self.writes).skip(self.skipped_count).filter_map(get_element_write);
        if self.is_sorted {
            return elements.try_for_each(|(key, value)| visit(key, value));
        }
        let mut sorted = Vec::with_capacity(self.element_count);
        sorted.extend(elements);
        sorted.sort_by_key(|&(key, _)| key);
        let mut last_writes = sorted.chunk_by(|left, right| left.0 == right.0).filter_map(<[_]>::last);
        last_writes.try_for_each(|&(key, value)| visit(key, value))
    }
}

/// Returns the stored elements under `prefix`, and charges their deletion to `budget_bytes`. Returns `None` if they
/// exceed that or [`MAX_POINT_DELETIONS`].
fn list_point_deletions(
    engine: &dyn Engine,
    prefix: &[u8],
    budget_bytes: &mut usize,
) -> StorageResult<Option<Vec<Vec<u8>>>> {
    let (mut keys, mut byte_count, mut is_within_limits) = (Vec::new(), 0, true);
    let range_bytes = 2 * prefix.len();
    let scan =
        Scan { start: prefix, end: &layout::build_prefix_end(prefix), is_reverse: false, snapshot: None };
    engine.scan_range(scan, &mut |key, _| {
        keys.push(key[prefix.len()..].to_vec());
        byte_count += key.len();
        is_within_limits = keys.len() <= MAX_POINT_DELETIONS
            && byte_count <= MAX_POINT_DELETION_BYTES.min(*budget_bytes) + range_bytes;
        is_within_limits
    })?;
    if is_within_limits {
        *budget_bytes -= byte_count.saturating_sub(range_bytes);
    }
    Ok(is_within_limits.then_some(keys))
}
