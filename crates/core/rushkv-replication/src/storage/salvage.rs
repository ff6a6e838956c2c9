//! Reduces a store that has lost tables to the replicas that are provably complete.
//!
//! A replica is kept whole or discarded whole. The store then counts as one with a damaged log, so it is no witness, and a
//! partition that has no other copy waits for an operator.

use rushkv_log::Log;
use rushkv_types::storage::{
    Engine, LostTables, Scan, Storage, StorageError, StorageResult, WriteBatch, get_replica_range,
};
use rushkv_types::{ClusterMap, JobProgress, PartitionId, ReplicaId};

use super::catalog::{REPLICA_KEY_PREFIX, STORE_KEY, StoreRecord, UNKNOWN_INCARNATION};
use super::checkpoint::{Checkpoint, ReplicaUpdate};
use super::recovery::{RecoveredReplica, read_incomplete_store};
use crate::settings::ReplicationSettings;

/// Deletes each replica whose keys or catalog record `lost_tables` may have held, and returns the partitions of the others.
/// Its writes are not atomic, so the engine must be a copy. `seed` must differ between calls.
pub fn discard_incomplete_replicas(
    settings: &ReplicationSettings,
    storage: Storage<'_>,
    lost_tables: &dyn LostTables,
    seed: u64,
) -> StorageResult<Vec<PartitionId>> {
    let build_refusal = || StorageError::DamagedTable("no replica is known to be complete".to_owned());
    if lost_tables.may_hold_latest_value(STORE_KEY)? {
        return Err(build_refusal());
    }
    delete_outdated_records(storage.engine, lost_tables)?;
    let mut recovered = read_incomplete_store(storage)?;
    let (mut updates, mut retired) = (Vec::new(), recovered.retired);
    for (partition, replica) in recovered.replicas {
        match lost_tables.overlaps_range(&get_replica_range(replica.id)) {
            true => retired.push(replica.id),
            false => updates.push(build_update(partition, &replica)),
        }
    }
    let store = recovered.store.filter(|_| !updates.is_empty()).ok_or_else(build_refusal)?;
    let partitions = updates.iter().map(|update| update.partition).collect();
    updates.sort_by_key(|update| update.replica);
    delete_other_replicas(storage.engine, &updates)?;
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
        superseded: recovered.superseded,
        retired,
        tombstone_budget_bytes: 0,
    };
    // No update has committed entries.
    checkpoint.write_to(storage.engine, |_, _, _, _| Ok(()), &JobProgress::default())?;
    Ok(partitions)
}

/// Returns the update that stores all entries of `replica` as its tail.
fn build_update(partition: PartitionId, replica: &RecoveredReplica) -> ReplicaUpdate {
    let applied = replica.log.get_base();
    ReplicaUpdate {
        partition,
        replica: replica.id,
        recovery_epoch: replica.recovery_epoch,
        applied,
        log_start: replica.log_start,
        committed_entries: replica.log.get_range(applied.version, applied.version),
        tail: replica.log.get_range(applied.version, replica.log.get_last().version),
        needs_digest: false,
        extensions: replica.extensions.clone(),
    }
}

fn delete_outdated_records(engine: &dyn Engine, lost_tables: &dyn LostTables) -> StorageResult<()> {
    let (mut keys, mut batch) = (Vec::new(), WriteBatch::default());
    let scan = Scan { start: REPLICA_KEY_PREFIX, end: STORE_KEY, is_reverse: false, snapshot: None };
    engine.scan_range(scan, &mut |key, _| {
        keys.push(key.to_vec());
        true
    })?;
    for key in keys {
        if lost_tables.may_hold_latest_value(&key)? {
            batch.push_operation(&[&key], None);
        }
    }
    engine.write_batch(&batch)
}

/// Deletes the keys between the replicas of `updates`. A new replica may get the id of one whose record is lost.
fn delete_other_replicas(engine: &dyn Engine, updates: &[ReplicaUpdate]) -> StorageResult<()> {
    let (mut start, mut batch) = (get_replica_range(ReplicaId(0)).start, WriteBatch::default());
    for replica in updates.iter().map(|update| update.replica).chain([ReplicaId(u64::MAX)]) {
        let range = get_replica_range(replica);
        if start < range.start {
            batch.delete_range(start..range.start);
        }
        start = range.end;
    }
    engine.write_batch(&batch)
}
