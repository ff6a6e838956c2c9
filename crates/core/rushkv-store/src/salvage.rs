//! Separates the slots of a replica that a lost table may have affected from the others.

use std::ops::Range;

use rushkv_commands::{Key, Keyspace};
use rushkv_types::storage::{
    Engine, LostTables, PartWriter, REPLICA_PREFIX_BYTES, Scan, StorageResult, WriteBatch, get_replica_prefix,
};
use rushkv_types::{ReplicaId, SLOT_COUNT, Slot, Version};

use crate::layout;
use crate::payload::{PartitionState, Payload};

fn build_key_range(replica: ReplicaId, keyspace: Keyspace, slots: &Range<Slot>) -> Range<Vec<u8>> {
    let build_key = |slot: Slot| layout::build_keyspace_range(replica, keyspace, u64::from(slot) << 32).start;
    build_key(slots.start)..build_key(slots.end)
}

fn list_damaged_slots(
    replica: ReplicaId,
    keyspace: Keyspace,
    lost_tables: &dyn LostTables,
) -> Vec<Range<Slot>> {
    let mut ranges: Vec<Range<Slot>> = Vec::new();
    let slots = (0..SLOT_COUNT as Slot).map(|slot| slot..slot + 1);
    for slots in slots.filter(|slots| lost_tables.overlaps_range(&build_key_range(replica, keyspace, slots)))
    {
        match ranges.last_mut() {
            Some(last) if last.end == slots.start => last.end = slots.end,
            _ => ranges.push(slots),
        }
    }
    ranges
}

fn visit_range(
    engine: &dyn Engine,
    range: &Range<Vec<u8>>,
    mut visit: impl FnMut(&[u8], &[u8]) -> StorageResult<()>,
) -> StorageResult<()> {
    let (scan, mut result) =
        (Scan { start: &range.start, end: &range.end, is_reverse: false, snapshot: None }, Ok(()));
    engine.scan_range(scan, &mut |key, value| {
        result = visit(key, value);
        result.is_ok()
    })?;
    result
}

/// The [`rushkv_types::storage::RemoveDamagedSlots`] function for the replicas of a [`crate::Store`]. Exactly-once records
/// in the range of a lost table are deleted.
pub fn remove_damaged_slots(
    engine: &dyn Engine,
    replica: ReplicaId,
    destination: ReplicaId,
    lost_tables: &dyn LostTables,
) -> StorageResult<(Vec<Range<Slot>>, bool)> {
    let (damaged_slots, mut has_keys) = (list_damaged_slots(replica, Keyspace::User, lost_tables), false);
    let prefix = get_replica_prefix(destination);
    engine.write_parts(&mut |append_part| {
        PartWriter::write_parts(append_part, 0, |writer| {
            damaged_slots.iter().try_for_each(|slots| {
                visit_range(engine, &build_key_range(replica, Keyspace::User, slots), |key, value| {
                    has_keys = true;
                    writer.push_operation(&[&prefix, &key[REPLICA_PREFIX_BYTES..]], Some(value))
                })
            })
        })
    })?;
    let mut deletions = WriteBatch::default();
    for keyspace in [Keyspace::User, Keyspace::Hidden] {
        for slots in list_damaged_slots(replica, keyspace, lost_tables) {
            deletions.delete_range(build_key_range(replica, keyspace, &slots));
        }
    }
    engine.write_batch(&deletions)?;
    recount_keys(engine, replica)?;
    Ok((damaged_slots, has_keys))
}

fn recount_keys(engine: &dyn Engine, replica: ReplicaId) -> StorageResult<()> {
    let (state_key, mut state) = (layout::build_state_key(replica), PartitionState::default());
    if let Some(value) = engine.get_value(&state_key)? {
        state.time = Payload::decode_payload(&value)?.state.time;
    }
    for keyspace in [Keyspace::User, Keyspace::Hidden] {
        visit_range(engine, &layout::build_keyspace_range(replica, keyspace, 0), |engine_key, value| {
            if let Some((_, name)) = layout::decode_header_key(engine_key)? {
                state.count_header(Key { keyspace, name }, &layout::decode_header(value)?, 1);
            }
            Ok(())
        })?;
    }
    let mut batch = WriteBatch::default();
    batch.push_operation(&[&state_key], Some(&state.encode_value()));
    engine.write_batch(&batch)
}

/// Returns the version in `value` if `engine_key` is that of a header.
pub fn decode_version(engine_key: &[u8], value: &[u8]) -> Option<Version> {
    layout::decode_header_key(engine_key).ok()??;
    Some(layout::decode_header(value).ok()?.version)
}
