//! Turns the committed payloads of one replica into sorted engine operations.
//!
//! Every replica pays for this, so it avoids comparisons of keys: the writes are sorted by the integer position
//! of their key, and only the elements of one key are compared as bytes. Only the last write of a header or an
//! element reaches the engine. The resulting engine contents depend on the payloads alone, not on how they were
//! divided into checkpoints.

use std::borrow::Cow;
use std::ops::Range;

use rushkv_commands::{Change, Header, Key, Keyspace};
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

/// Consecutive changes of one key.
pub(crate) struct KeyWrite<'a> {
    pub key: Key<'a>,
    /// The keyspace and the position.
    order: u64,
    /// Indexes into [`SortedWrites::changes`].
    changes: Range<usize>,
    has_elements: bool,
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
    changes: Vec<Change<'a>>,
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
        sorted.writes.sort_unstable_by_key(|write| (write.order, write.changes.start));
        for run in sorted.writes.chunk_by_mut(|a, b| a.order == b.order) {
            if run[1..].iter().any(|write| write.key != run[0].key) {
                run.sort_by_key(|write| (write.key.name.len(), write.key.name));
            }
        }
        Ok(sorted)
    }

    /// Iterates over the writes of each key.
    pub fn iter_keys(&self) -> impl Iterator<Item = &[KeyWrite<'a>]> {
        self.writes.chunk_by(|a, b| a.order == b.order && a.key == b.key)
    }

    /// Returns the last header that the `writes` of one key set: `Some(None)` if they delete it.
    pub fn find_last_header(&self, writes: &[KeyWrite<'a>]) -> Option<Option<Header<'a>>> {
        self.iter_changes(writes).rev().find_map(|change| match *change {
            Change::PutHeader(header) => Some(Some(header)),
            Change::DeleteHeader => Some(None),
            _ => None,
        })
    }

    pub fn iter_changes(&self, writes: &[KeyWrite<'a>]) -> impl DoubleEndedIterator<Item = &Change<'a>> {
        writes.iter().flat_map(|write| &self.changes[write.changes.clone()])
    }

    fn push_payload(&mut self, payload: Payload<'a>) -> StorageResult<()> {
        self.state = Some(payload.state);
        for &keyspace in payload.get_cleared_keyspaces() {
            self.writes.retain(|write| write.key.keyspace != keyspace);
            (self.is_cleared, self.is_reset) = (true, self.is_reset || keyspace == Keyspace::Hidden);
        }
        let mut last_key = None;
        for mutation in payload.iter_mutations() {
            let (key, change) = mutation.map(|mutation| (mutation.key, mutation.change))?;
            if last_key.replace(key) != Some(key) {
                let order = (key.keyspace as u64) << POSITION_BITS | layout::compute_position(key.name);
                let changes = self.changes.len()..self.changes.len();
                self.writes.push(KeyWrite { key, order, changes, has_elements: false });
            }
            let write = self.writes.last_mut().expect("the first mutation starts a write");
            write.changes.end += 1;
            write.has_elements |= !matches!(change, Change::PutHeader(_) | Change::DeleteHeader);
            self.changes.push(change);
        }
        Ok(())
    }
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
    if sorted.is_cleared {
        writer.delete_range(layout::build_keyspace_range(replica, Keyspace::User, 0));
    }
    if sorted.is_reset {
        writer.delete_range(layout::build_keyspace_range(replica, Keyspace::Hidden, 0));
    }
    if let Some(state) = sorted.state {
        writer.push_operation(&[&layout::build_state_key(replica)], Some(&state.encode_value()))?;
    }
    let (mut prefix, mut value) = (Vec::new(), Vec::new());
    for writes in sorted.iter_keys() {
        layout::write_header_key(&mut prefix, replica, writes[0].key, writes[0].get_position());
        if let Some(header) = sorted.find_last_header(writes) {
            value.clear();
            header.inspect(|header| header.encode_into(&mut value));
            writer.push_operation(&[&prefix], header.map(|_| value.as_slice()))?;
        }
        if writes.iter().any(|write| write.has_elements) {
            prefix.push(ELEMENT_TAG);
            let is_range_deleted =
                sorted.is_reset || sorted.is_cleared && writes[0].key.keyspace == Keyspace::User;
            apply_elements(engine, &prefix, sorted.iter_changes(writes), is_range_deleted, writer)?;
        }
    }
    Ok(())
}

/// Adds the element operations of one key, whose engine keys start with `prefix`.
fn apply_elements<'a>(
    engine: &dyn Engine,
    prefix: &[u8],
    changes: impl Iterator<Item = &'a Change<'a>>,
    is_range_deleted: bool,
    writer: &mut PartWriter<'_>,
) -> StorageResult<()> {
    let stored_keys;
    let (mut elements, is_cleared) = collect_element_writes(changes);
    if is_cleared && !is_range_deleted {
        stored_keys = list_point_deletions(engine, prefix, &mut writer.tombstone_budget_bytes)?;
        match &stored_keys {
            Some(keys) => drop(elements.splice(..0, keys.iter().map(|key| (key.as_slice(), None)))),
            None => writer.delete_range(prefix.to_vec()..layout::build_prefix_end(prefix)),
        }
    }
    for (key, value) in keep_last_writes(elements) {
        writer.push_operation(&[prefix, key], value)?;
    }
    Ok(())
}

pub(crate) type ElementWrite<'a> = (&'a [u8], Option<&'a [u8]>);

/// Returns the writes of elements after the last deletion of all elements, and whether `changes` have one.
pub(crate) fn collect_element_writes<'a: 'b, 'b>(
    changes: impl Iterator<Item = &'b Change<'a>>,
) -> (Vec<ElementWrite<'a>>, bool) {
    let (mut elements, mut is_cleared) = (Vec::new(), false);
    for change in changes {
        match *change {
            Change::PutHeader(_) | Change::DeleteHeader => {}
            Change::PutElement { element, value } => elements.push((element, Some(value))),
            Change::DeleteElement { element } => elements.push((element, None)),
            Change::ClearElements { .. } => {
                elements.clear();
                is_cleared = true;
            }
        }
    }
    (elements, is_cleared)
}

/// Sorts `elements`, which are in version order, by key and keeps the last write of each.
pub(crate) fn keep_last_writes(mut elements: Vec<ElementWrite<'_>>) -> Vec<ElementWrite<'_>> {
    elements.sort_by_key(|&(key, _)| key);
    elements.dedup_by(|later, kept| {
        let is_duplicate = later.0 == kept.0;
        if is_duplicate {
            *kept = *later;
        }
        is_duplicate
    });
    elements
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
