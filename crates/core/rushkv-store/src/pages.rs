//! Copies the user keys of a replica as mutations, which do not depend on the engine's layout.

use std::ops::RangeInclusive;

use rushkv_commands::{Change, Key, Keyspace, MutationBuffer, decode_mutations};
use rushkv_types::standby::{ControlRecord, decode_message};
use rushkv_types::storage::{Engine, PartWriter, Scan, SnapshotId, StorageResult, TOMBSTONE_BUDGET_BYTES};
use rushkv_types::{ReplicaId, Slot, Version, WallTime, compute_slot};
use serde_bytes::ByteBuf;

use crate::apply_payloads;
use crate::layout::{self, build_corruption};
use crate::partition::read_stored_state;
use crate::payload::{PartitionState, Payload};
use crate::store::CONTROL_KEY;

/// A [`WriteApplier`] writes to its engine whenever it has collected this much.
const APPLY_BYTES: usize = if cfg!(test) { 256 } else { 16 << 20 };

/// Consecutive headers and elements. A collection can span pages.
pub struct Page {
    /// Puts them.
    pub mutations: ByteBuf,
    /// The slots of the first and the last key.
    pub slots: RangeInclusive<Slot>,
}

/// The position of a copy within an engine snapshot.
pub struct PageCursor {
    snapshot: SnapshotId,
    /// The engine keys that have not been read. It is empty at the end.
    range: std::ops::Range<Vec<u8>>,
}

impl PageCursor {
    /// Returns a cursor at the first key of `replica`.
    pub fn new(replica: ReplicaId, snapshot: SnapshotId) -> Self {
        Self { snapshot, range: layout::build_keyspace_range(replica, Keyspace::User, 0) }
    }

    /// Returns whether all keys have been read.
    pub fn is_finished(&self) -> bool {
        self.range.is_empty()
    }

    /// Returns the next page of about `max_bytes`, unless no key is left.
    pub fn read_page(&mut self, engine: &dyn Engine, max_bytes: usize) -> StorageResult<Option<Page>> {
        let (mut mutations, mut first_slot, mut last_name) = (MutationBuffer::default(), None, Vec::new());
        let (mut next_key, mut result) = (self.range.end.clone(), Ok(true));
        let mut add_entry = |engine_key: &[u8], value: &[u8]| {
            if mutations.as_bytes().len() >= max_bytes {
                next_key = engine_key.to_vec();
                return Ok(false);
            }
            let (name, element) = layout::split_object_key(engine_key)?;
            let change = match element {
                Some(element) => Change::PutElement { element, value },
                None => Change::PutHeader(layout::decode_header(value)?),
            };
            mutations.push_change(Key::from_user(name), change);
            first_slot.get_or_insert_with(|| compute_slot(name));
            name.clone_into(&mut last_name);
            Ok(true)
        };
        let scan = Scan {
            start: &self.range.start,
            end: &self.range.end,
            is_reverse: false,
            snapshot: Some(self.snapshot),
        };
        engine.scan_range(scan, &mut |engine_key, value| {
            result = add_entry(engine_key, value);
            result == Ok(true)
        })?;
        result?;
        self.range.start = next_key;
        let slots = first_slot.map(|first_slot| first_slot..=compute_slot(&last_name));
        Ok(slots.map(|slots| Page { mutations: mutations.as_bytes().to_vec().into(), slots }))
    }
}

/// How far the stored data of a replica reaches.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoredProgress {
    /// The time of its last write.
    pub time: WallTime,
    /// It is an incomplete copy of another cluster's partition.
    pub is_seeding: bool,
    /// See [`rushkv_commands::Environment::version_offset`].
    pub version_offset: u64,
}

/// Returns the progress of `replica` in `engine`.
pub fn read_stored_progress(engine: &dyn Engine, replica: ReplicaId) -> StorageResult<StoredProgress> {
    let mut key = Vec::new();
    layout::write_header_key(&mut key, replica, CONTROL_KEY, layout::compute_position(CONTROL_KEY.name));
    let value = engine.get_value(&key)?;
    let header = value.as_deref().map(layout::decode_header).transpose()?;
    let record = header.and_then(|header| decode_message::<ControlRecord>(header.value));
    let is_seeding = record.is_some_and(|record| record.role.is_seeding());
    let PartitionState { time, version_offset, .. } = read_stored_state(engine, replica)?;
    Ok(StoredProgress { time, is_seeding, version_offset })
}

/// Returns the highest version of a key in the `mutations` of a page or a write.
pub fn find_max_key_version(mutations: &[u8]) -> StorageResult<Version> {
    decode_mutations(mutations).try_fold(Version::NONE, |max_version, mutation| {
        Ok(match mutation.map_err(|_| build_corruption("a mutation"))?.change {
            Change::PutHeader(header) => max_version.max(header.version),
            _ => max_version,
        })
    })
}

/// Returns whether the `mutations` of a page or a write may change a key that `is_selected` accepts.
pub fn has_selected_key(mutations: &[u8], is_selected: impl Fn(&[u8]) -> bool) -> bool {
    decode_mutations(mutations)
        .any(|mutation| mutation.ok().is_none_or(|mutation| is_selected(mutation.key.name)))
}

type KeyFilter<'a> = &'a dyn Fn(&[u8]) -> bool;

/// Applies pages and writes to a replica that no server uses. It keeps no key counts.
pub struct WriteApplier<'a> {
    engine: &'a dyn Engine,
    replica: ReplicaId,
    filter: Option<KeyFilter<'a>>,
    payloads: Vec<Vec<u8>>,
    byte_count: usize,
}

impl<'a> WriteApplier<'a> {
    /// Creates an applier that omits the keys which `filter` rejects.
    pub fn new(engine: &'a dyn Engine, replica: ReplicaId, filter: Option<KeyFilter<'a>>) -> Self {
        Self { engine, replica, filter, payloads: Vec::new(), byte_count: 0 }
    }

    /// Adds the next write, which takes effect by [`Self::flush_writes`] at the latest.
    pub fn push_write(&mut self, clears_partition: bool, mutations: &[u8]) -> StorageResult<()> {
        let mut selected = MutationBuffer::default();
        if let Some(is_selected) = self.filter {
            for mutation in decode_mutations(mutations) {
                let mutation = mutation.map_err(|_| build_corruption("a mutation"))?;
                if is_selected(mutation.key.name) {
                    selected.push_change(mutation.key, mutation.change);
                }
            }
        }
        let mutations = if self.filter.is_some() { selected.as_bytes() } else { mutations };
        if clears_partition || !mutations.is_empty() {
            let payload =
                Payload { state: PartitionState::default(), clears_partition, mutations }.encode_payload();
            self.byte_count += payload.len();
            self.payloads.push(payload);
        }
        if self.byte_count >= APPLY_BYTES { self.flush_writes() } else { Ok(()) }
    }

    /// Writes what has been added to the engine.
    pub fn flush_writes(&mut self) -> StorageResult<()> {
        let payloads: Vec<_> = self.payloads.iter().map(Vec::as_slice).collect();
        self.engine.write_parts(&mut |append_part| {
            PartWriter::write_parts(append_part, TOMBSTONE_BUDGET_BYTES, |writer| {
                apply_payloads(self.engine, self.replica, &payloads, writer)
            })
        })?;
        (self.payloads, self.byte_count) = (Vec::new(), 0);
        Ok(())
    }
}
