//! Separates the slots of a replica that a lost table may have affected from the others.

use std::ops::Range;

use rushkv_commands::recovery::{LOST_RECORDS_KEY, LostRecords};
use rushkv_commands::{Header, Key, Keyspace, ONCE_RETENTION_MS, ObjectType};
use rushkv_types::retention::LogGap;
use rushkv_types::standby::{
    ControlHistory, ControlRecord, Location, Role, decode_extended, encode_extended,
};
use rushkv_types::storage::{
    Engine, LostTables, PartWriter, REPLICA_PREFIX_BYTES, Scan, StorageResult, WriteBatch, get_replica_prefix,
};
use rushkv_types::{ReplicaId, SLOT_COUNT, Slot, Version};

use crate::partition::read_stored_state;
use crate::payload::{Mode, PartitionState};
use crate::{CONTROL_KEY, layout};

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

/// The [`rushkv_types::storage::RemoveDamagedSlots`] function for the replicas of a [`crate::Store`]. The partition keeps its
/// mode and its version offset. The hidden keys in the range of a lost table are deleted, and recorded as [`LostRecords`].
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
    let mut state = read_stored_state(engine, replica)?;
    let is_state_lost = lost_tables.may_hold_latest_value(&layout::build_state_key(replica))?;
    let hidden_slots = list_damaged_slots(replica, Keyspace::Hidden, lost_tables);
    let mut batch = WriteBatch::default();
    for (keyspace, ranges) in [(Keyspace::User, &damaged_slots), (Keyspace::Hidden, &hidden_slots)] {
        ranges.iter().for_each(|slots| batch.delete_range(build_key_range(replica, keyspace, slots)));
    }
    let mut records = WriteBatch::default();
    salvage_control_record(engine, replica, lost_tables, (&mut state, is_state_lost), &mut records)?;
    if !hidden_slots.is_empty() {
        let key = build_header_key(replica, LOST_RECORDS_KEY);
        let value = engine.get_value(&key)?;
        let header = value.as_deref().map(layout::decode_header).transpose()?;
        let mut lost_records = header.as_ref().map(LostRecords::decode_header).unwrap_or_default();
        lost_records.slots.extend(hidden_slots);
        lost_records.expires_at = (!is_state_lost).then_some(state.time.saturating_add(ONCE_RETENTION_MS));
        lost_records.encode_header(Version::NONE, |header| push_header(&mut records, &key, header));
    }
    engine.write_batch(&batch)?;
    engine.write_batch(&records)?;
    recount_keys(engine, replica, state, is_state_lost)?;
    Ok((damaged_slots, has_keys))
}

fn build_header_key(replica: ReplicaId, key: Key<'_>) -> Vec<u8> {
    let mut engine_key = Vec::new();
    layout::write_header_key(&mut engine_key, replica, key, layout::compute_position(key.name));
    engine_key
}

fn push_header(batch: &mut WriteBatch, engine_key: &[u8], header: Header<'_>) {
    let mut value = Vec::new();
    header.encode_into(&mut value);
    batch.push_operation(&[engine_key], Some(&value));
}

/// Makes the mode in `state` and the control record agree, although either may be outdated. An inactive partition gets a role
/// that does not claim an exact copy.
fn salvage_control_record(
    engine: &dyn Engine,
    replica: ReplicaId,
    lost_tables: &dyn LostTables,
    (state, is_state_lost): (&mut PartitionState, bool),
    batch: &mut WriteBatch,
) -> StorageResult<()> {
    let key = build_header_key(replica, CONTROL_KEY);
    let (value, is_record_lost) = (engine.get_value(&key)?, lost_tables.may_hold_latest_value(&key)?);
    let header = value.as_deref().map(layout::decode_header).transpose()?;
    let stored: Option<(ControlRecord, ControlHistory)> =
        header.and_then(|header| decode_extended(header.value));
    let is_record_active = stored.as_ref().is_none_or(|(record, _)| matches!(record.role, Role::Active(_)));
    let is_active = match (is_state_lost, is_record_lost) {
        (false, _) => state.mode == Mode::Active,
        (true, false) => is_record_active,
        (true, true) => state.mode == Mode::Active && is_record_active,
    };
    if is_active {
        state.mode = Mode::Active;
        // A record that contradicts the mode is outdated, and is deleted with its slot.
        if let Some(header) = header.filter(|_| is_record_active) {
            push_header(batch, &key, header);
        }
        return Ok(());
    }
    let unknown_record =
        ControlRecord { sequence: 0, generation: 0, peer: Location::UNKNOWN, role: Role::Superseded };
    let (mut record, history) = stored.unwrap_or((unknown_record, ControlHistory::default()));
    record.role = match record.role {
        _ if is_record_lost => Role::Superseded,
        Role::Empty => Role::Empty,
        Role::Copying { start, .. } | Role::CatchingUp(start) => {
            Role::Copying { start, next_key: Default::default() }
        }
        Role::Following(position) | Role::Drained(position) => Role::Stranded(position, LogGap::Trimmed),
        role @ Role::Stranded(..) => role,
        Role::Active(_) | Role::Sealed | Role::Superseded => Role::Superseded,
    };
    state.mode = if record.role == Role::Empty { Mode::Reset } else { Mode::Inactive };
    record.sequence += 1;
    let (value, version) =
        (&encode_extended(&record, &history), header.map_or(Version::NONE, |header| header.version));
    push_header(
        batch,
        &key,
        Header { object_type: ObjectType::String, expires_at: None, version, member_count: 0, value },
    );
    Ok(())
}

/// Stores `old_state` with the counts of the remaining keys. If `is_state_lost`, the offset also covers their versions.
fn recount_keys(
    engine: &dyn Engine,
    replica: ReplicaId,
    old_state: PartitionState,
    is_state_lost: bool,
) -> StorageResult<()> {
    let mut state = PartitionState { key_count: 0, expiring_key_count: 0, hidden_key_count: 0, ..old_state };
    let mut max_version = Version::NONE;
    for keyspace in [Keyspace::User, Keyspace::Hidden] {
        visit_range(engine, &layout::build_keyspace_range(replica, keyspace, 0), |engine_key, value| {
            if let Some((_, name)) = layout::decode_header_key(engine_key)? {
                let header = layout::decode_header(value)?;
                state.count_header(Key { keyspace, name }, &header, 1);
                max_version = max_version.max(header.version);
            }
            Ok(())
        })?;
    }
    state.version_offset = old_state.version_offset.max(if is_state_lost { max_version.0 } else { 0 });
    let mut batch = WriteBatch::default();
    batch.push_operation(&[&layout::build_state_key(replica)], Some(&state.encode_value()));
    engine.write_batch(&batch)
}

/// Returns the version in `value` if `engine_key` is that of a header.
pub fn decode_version(engine_key: &[u8], value: &[u8]) -> Option<Version> {
    layout::decode_header_key(engine_key).ok()??;
    Some(layout::decode_header(value).ok()?.version)
}
