//! Reduces a store that has lost tables or blocks to the slots that are provably complete.
//!
//! The removal of a table uncovers older values of its keys. So the remaining keys of each slot in its range become a
//! superseded replica, which an operator can export. The replica that lacks those slots has diverged, and the store counts
//! as one with a damaged log. A partition that has no other copy therefore waits until an operator accepts the loss.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_log::Log;
use rushkv_types::storage::{
    ApplyPayloads, Engine, LostTables, PartWriter, RemoveDamagedSlots, Scan, Storage, StorageError,
    StorageResult, WriteBatch, get_replica_range,
};
use rushkv_types::superseded::{RemovedSlots, SupersededReplica, SupersessionReason};
use rushkv_types::{ClusterMap, ClusterVersions, FeatureVersion, JobProgress, PartitionId, ReplicaId};

use super::catalog::{REPLICA_KEY_PREFIX, STORE_KEY, StoreRecord, UNKNOWN_INCARNATION, decode_record};
use super::catalog_copy::read_catalog_copy;
use super::checkpoint::{Checkpoint, ReplicaUpdate};
use super::entries::{EntryLog, EntryRange};
use super::quarantine::read_store_marker;
use super::recovery::{RecoveredReplica, RecoveredStore, read_incomplete_store};
use super::stored_map::StoredMap;
use super::superseded::SupersededUpdate;
use super::unlisted::{UnlistedEntries, find_unlisted_replicas};
use crate::settings::ReplicationSettings;

/// The functions that know the format of payloads and the layout of a replica's keys.
#[derive(Clone, Copy)]
pub struct DataModel {
    /// Applies committed entries.
    pub apply_payloads: ApplyPayloads,
    /// Separates the slots that a lost table affects.
    pub remove_damaged_slots: RemoveDamagedSlots,
}

/// Removes from each replica what `lost_tables` may have held, and returns the partitions of the complete replicas. It
/// deletes no key and no entry that another replica lacks. Its writes are not atomic, so the engine must be a copy. `seed`
/// must differ between calls.
pub fn salvage_replicas(
    settings: &ReplicationSettings,
    model: DataModel,
    storage: Storage<'_>,
    lost_tables: &dyn LostTables,
    seed: u64,
) -> StorageResult<Vec<PartitionId>> {
    let (mut recovered, mut last_id) = recover_catalog(storage, lost_tables)?;
    let store = recovered.store.ok_or_else(|| {
        StorageError::DamagedTable("neither engine/ nor log/ has the id of the store".to_owned())
    })?;
    let is_damaged = |id| lost_tables.overlaps_range(&get_replica_range(id));
    for update in &mut recovered.superseded {
        if is_damaged(update.replica.id) && update.replica.reason != SupersessionReason::LostCatalog {
            update.replica.reason = SupersessionReason::DamagedTable;
        }
    }
    let (mut partitions, mut updates) = (Vec::new(), Vec::new());
    for (partition, mut replica) in recovered.replicas {
        if is_damaged(replica.id) {
            last_id.0 += 1;
            let superseded =
                separate_damage(model, storage.engine, lost_tables, (partition, &mut replica), last_id)?;
            recovered.superseded.extend(
                superseded.map(|replica| SupersededUpdate { replica, entries: EntryRange::default() }),
            );
        } else {
            partitions.push(partition);
        }
        updates.push(build_update(partition, &replica));
    }
    updates.sort_by_key(|update| update.replica);
    if !recovered.superseded.is_empty() {
        // Release 0.3.0 cannot read their records, and must refuse the directory.
        recovered.versions.prepared = recovered.versions.prepared.max(FeatureVersion::V1);
    }
    // The old log has records of the discarded replicas, so the catalog takes over the entries of the others.
    let (_, log_position) = Log::create(storage.disk, settings.log, seed, recovered.log_position)?;
    let store_record = StoreRecord {
        store,
        cluster: recovered.cluster,
        log_position,
        first_intact_incarnation: UNKNOWN_INCARNATION,
    };
    let checkpoint = Checkpoint {
        store_record,
        versions: recovered.versions,
        map: recovered.map.capture_update(&ClusterMap::default()),
        extensions: recovered.extensions,
        updates,
        retention: None,
        superseded: recovered.superseded,
        retired: recovered.retired,
        tombstone_budget_bytes: 0,
    };
    checkpoint.write_to(storage.engine, model.apply_payloads, &JobProgress::default())?;
    Ok(partitions)
}

/// Reads the replicas that have a current catalog record, and supersedes all other keys and entries. Also returns the
/// highest replica id.
fn recover_catalog(
    storage: Storage<'_>,
    lost_tables: &dyn LostTables,
) -> StorageResult<(RecoveredStore, ReplicaId)> {
    let mut entries = UnlistedEntries::default();
    let mut recovered = match restore_catalog(storage, lost_tables, &mut entries)? {
        true => read_incomplete_store(storage)?,
        false => read_outdated_store(storage)?,
    };
    let mut has_unlisted_entries =
        lost_tables.overlaps_range(&(REPLICA_KEY_PREFIX.to_vec()..[STORE_KEY, &[0]].concat()));
    if recovered.versions.active < FeatureVersion::V1 {
        // The managers would not know which slots a replica lacks.
        let is_damaged = |_: &_, replica: &mut RecoveredReplica| {
            lost_tables.overlaps_range(&get_replica_range(replica.id))
        };
        for (partition, RecoveredReplica { log, .. }) in recovered.replicas.extract_if(.., is_damaged) {
            let range = log.get_range(log.get_base().version, log.get_last().version);
            range.iter_entries().for_each(|(entry, payload)| entries.insert_entry(partition, entry, payload));
            has_unlisted_entries = true;
        }
    }
    if has_unlisted_entries {
        entries.insert_log(storage.disk, |partition| recovered.replicas.contains_key(&partition))?;
    }
    let superseded_ids = recovered.superseded.iter().map(|update| update.replica.id);
    let ids = recovered.replicas.values().map(|replica| replica.id).chain(superseded_ids);
    let ids: BTreeSet<_> = ids.chain(recovered.retired.iter().copied()).collect();
    let mut unlisted = find_unlisted_replicas(storage.engine, |id| ids.contains(&id))?;
    let mut last_id = unlisted.iter().map(|replica| replica.id).chain(ids).max().unwrap_or_default();
    unlisted.extend(entries.write_logs(storage.engine, &mut last_id)?);
    let build_update = |replica| SupersededUpdate { replica, entries: EntryRange::default() };
    recovered.superseded.extend(unlisted.into_iter().map(build_update));
    Ok((recovered, last_id))
}

/// Returns a store without replicas, with what an outdated store record and the log directory tell about it.
fn read_outdated_store(storage: Storage<'_>) -> StorageResult<RecoveredStore> {
    let mut recovered = RecoveredStore::default();
    recovered.map = StoredMap::read_from(storage.engine)?;
    recovered.store = read_store_marker(storage.disk)?;
    if let Some(value) = storage.engine.get_value(STORE_KEY)? {
        let (record, extensions): (StoreRecord, _) = decode_record(&value)?;
        (recovered.store, recovered.cluster) = (Some(record.store), record.cluster);
        recovered.versions = ClusterVersions::read_from(&extensions).unwrap_or_default();
    }
    Ok(recovered)
}

/// Removes the doubtful keys from `replica`, and describes them unless there are none. `unused_id` has no keys.
fn separate_damage(
    model: DataModel,
    engine: &dyn Engine,
    lost_tables: &dyn LostTables,
    (partition, replica): (PartitionId, &mut RecoveredReplica),
    unused_id: ReplicaId,
) -> StorageResult<Option<SupersededReplica>> {
    let reason = SupersessionReason::DamagedTable;
    let describe_keys = |id, last_entry| SupersededReplica {
        id,
        partition,
        reason,
        log_start: None,
        last_entry,
        is_unconfirmed: false,
    };
    if let Some(start) = &mut replica.log_start {
        // Its log does not depend on its outdated keys.
        let (id, last_entry) =
            (std::mem::replace(&mut replica.id, unused_id), std::mem::take(&mut start.stored_entry));
        return Ok(Some(describe_keys(id, last_entry)));
    }
    // Payloads hold absolute key counts, so none may follow the removal.
    let (entries, last_entry) = replica.log.collect_whole_writes(replica.log.get_base().version);
    let payloads: Vec<_> = entries.iter_entries().map(|(_, payload)| payload).collect();
    engine.write_parts(&mut |append_part| {
        PartWriter::write_parts(append_part, 0, |writer| {
            (model.apply_payloads)(engine, replica.id, &payloads, writer)
        })
    })?;
    replica.log = EntryLog::new(last_entry);
    let (slots, has_keys) = (model.remove_damaged_slots)(engine, replica.id, unused_id, lost_tables)?;
    tracing::warn!(partition = partition.0, ?slots, "removing these slots from the replica");
    let earlier_slots =
        replica.extensions.get().ok().flatten().map_or(Vec::new(), |RemovedSlots(slots)| slots);
    replica.extensions.set(&RemovedSlots([earlier_slots, slots].concat()));
    replica.extensions.set(&reason);
    Ok(has_keys.then(|| describe_keys(unused_id, last_entry)))
}

/// Returns the update that stores all entries of `replica` as its tail.
fn build_update(partition: PartitionId, replica: &RecoveredReplica) -> ReplicaUpdate {
    let applied = replica.log.get_base();
    ReplicaUpdate {
        partition,
        replica: replica.id,
        recovery_epoch: replica.recovery_epoch,
        applied,
        previously_applied: applied,
        log_start: replica.log_start,
        committed_entries: replica.log.get_range(applied.version, applied.version),
        tail: replica.log.get_range(applied.version, replica.log.get_last().version),
        needs_digest: false,
        retained_bytes: Default::default(),
        extensions: replica.extensions.clone(),
    }
}

/// Replaces each catalog record that may be outdated with that of the copy, or else moves its entries to `entries` and deletes
/// it. Returns false if the store record may be outdated. It then stays, and no replica record does.
fn restore_catalog(
    storage: Storage<'_>,
    lost_tables: &dyn LostTables,
    entries: &mut UnlistedEntries,
) -> StorageResult<bool> {
    let copy = read_catalog_copy(storage.disk)?.unwrap_or_default();
    let is_store_record_lost = lost_tables.may_hold_latest_value(STORE_KEY)?;
    let is_catalog_lost = is_store_record_lost && copy.is_empty();
    let stored_record = storage.engine.get_value(STORE_KEY)?;
    let is_copy_current = copy.last().map(|(_, value)| value.as_slice()) == stored_record.as_deref();
    let mut records: BTreeMap<_, _> = BTreeMap::new();
    let scan = Scan { start: REPLICA_KEY_PREFIX, end: STORE_KEY, is_reverse: false, snapshot: None };
    storage.engine.scan_range(scan, &mut |key, _| {
        records.insert(key.to_vec(), None);
        true
    })?;
    // The store record names its checkpoint, and records of different checkpoints do not fit one log position.
    if is_store_record_lost || is_copy_current {
        records.extend(copy.iter().map(|(key, value)| (key.to_vec(), Some(value.as_slice()))));
    }
    let mut batch = WriteBatch::default();
    for (key, value) in records {
        if is_catalog_lost || lost_tables.may_hold_latest_value(&key)? {
            if value.is_none() {
                storage.engine.get_value(&key)?.map(|value| entries.insert_tail(&value)).transpose()?;
            }
            batch.push_operation(&[&key], value);
        }
    }
    storage.engine.write_batch(&batch).map(|()| !is_catalog_lost)
}
