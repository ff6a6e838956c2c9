//! Reading a store back after a restart: the catalog, then the shared log.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_log::{LogPosition, replay_log};
use rushkv_types::extension::Extensions;
use rushkv_types::frame::take_value;
use rushkv_types::storage::{Scan, Storage, StorageError, StorageResult};
use rushkv_types::superseded::{SupersededReplica, SupersessionReason};
use rushkv_types::{ClusterId, ClusterVersions, EntryId, Epoch, PartitionId, ReplicaId, StoreId, Version};

use crate::storage::catalog::{
    LogStart, REPLICA_KEY_PREFIX, ReplicaRecord, STORE_KEY, StoreRecord, UNKNOWN_INCARNATION, decode_record,
    parse_replica_key,
};
use crate::storage::copy_origin::{UnverifiedCopy, record_origin};
use crate::storage::entries::{EntryLog, EntryRange, MAX_VERSION};
use crate::storage::shared_log::LogRecord;
use crate::storage::stored_map::StoredMap;
use crate::storage::superseded::SupersededUpdate;

pub(crate) struct RecoveredReplica {
    pub id: ReplicaId,
    /// The base is the applied entry.
    pub log: EntryLog,
    pub commit_version: Version,
    pub recovery_epoch: Epoch,
    pub log_start: Option<LogStart>,
    pub extensions: Extensions,
}

impl RecoveredReplica {
    fn new(id: ReplicaId, applied: EntryId, recovery_epoch: Epoch) -> Self {
        Self {
            id,
            log: EntryLog::new(applied),
            commit_version: applied.version,
            recovery_epoch,
            log_start: None,
            extensions: Extensions::default(),
        }
    }

    fn append_entries(mut self, entries: impl Iterator<Item = (Epoch, impl AsRef<[u8]>)>) -> Self {
        entries.for_each(|(epoch, payload)| _ = self.log.push_entry(epoch, payload.as_ref()));
        self
    }
}

/// The durable state of a store.
#[derive(Default)]
pub struct RecoveredStore {
    /// The store id, or `None` for an empty data directory.
    pub store: Option<StoreId>,
    /// The cluster that the store has joined.
    pub cluster: Option<ClusterId>,
    /// The feature versions that the store has learned.
    pub versions: ClusterVersions,
    /// The extensions of the store record.
    pub extensions: Extensions,
    /// Earlier incarnations have lost synced log data, and may lack entries that they acknowledged.
    pub(crate) first_intact_incarnation: u64,
    /// See [`rushkv_log::Replay::has_dropped_tail`].
    pub(crate) has_dropped_tail: bool,
    pub(crate) log_position: Option<LogPosition>,
    pub(crate) replicas: BTreeMap<PartitionId, RecoveredReplica>,
    pub(crate) retired: Vec<ReplicaId>,
    /// Those that only the log supersedes have entries.
    pub(crate) superseded: Vec<SupersededUpdate>,
    pub(crate) map: StoredMap,
    /// The snapshots that the log may install.
    complete_snapshots: BTreeSet<ReplicaId>,
    /// The engine is older than the log, which is then usable only up to the first snapshot that the engine lacks.
    lacks_snapshot: bool,
    /// The log has begun to empty the store, which then is no witness for what it had acknowledged.
    has_forked_history: bool,
}

impl RecoveredStore {
    /// Returns the last applied entry of the replica of `partition`, and the entries after it.
    pub fn get_entries(&self, partition: PartitionId) -> Option<(EntryId, EntryRange)> {
        let log = &self.replicas.get(&partition)?.log;
        Some((log.get_base(), log.get_range(log.get_base().version, log.get_last().version)))
    }

    /// Returns whether the replica of `partition` lacks the data before its entries.
    pub fn is_log_replica(&self, partition: PartitionId) -> bool {
        self.replicas.get(&partition).is_some_and(|replica| replica.log_start.is_some())
    }

    /// Iterates over the superseded replicas.
    pub fn iter_superseded(&self) -> impl Iterator<Item = SupersededReplica> {
        self.superseded.iter().map(|update| update.replica)
    }

    fn load_catalog_record(&mut self, key: &[u8], value: &[u8]) -> StorageResult<()> {
        let id = parse_replica_key(key)?;
        let (record, extensions) = decode_record::<ReplicaRecord>(value)?;
        match record {
            ReplicaRecord::Staging => {
                self.retired.push(id);
                self.complete_snapshots.insert(id);
            }
            ReplicaRecord::Incomplete => self.retired.push(id),
            ReplicaRecord::Superseded(replica) => {
                self.superseded.push(SupersededUpdate { replica, entries: EntryRange::default() })
            }
            ReplicaRecord::Installed { partition, applied, recovery_epoch, tail } => {
                let replica =
                    RecoveredReplica::new(id, applied, recovery_epoch).append_entries(tail.into_iter());
                self.replicas.insert(partition, RecoveredReplica { extensions, ..replica });
            }
            ReplicaRecord::Log { partition, stored, base, recovery_epoch, tail } => {
                let replica =
                    RecoveredReplica::new(id, base, recovery_epoch).append_entries(tail.into_iter());
                let log_start = Some(LogStart { stored_entry: stored });
                self.replicas.insert(partition, RecoveredReplica { log_start, extensions, ..replica });
            }
        }
        Ok(())
    }

    fn get_replica(&mut self, partition: PartitionId) -> StorageResult<&mut RecoveredReplica> {
        self.replicas.get_mut(&partition).ok_or_else(|| {
            StorageError::Corrupt(format!("log record names partition {partition}, which has no replica"))
        })
    }

    fn install_replica(
        &mut self,
        partition: PartitionId,
        mut replica: RecoveredReplica,
        payload: &[u8],
    ) -> StorageResult<()> {
        let (id, applied) = (replica.id, replica.log.get_base());
        if applied.version > MAX_VERSION || self.replicas.values().any(|replica| replica.id == id) {
            let message =
                format!("log record installs replica {id:?} twice, or at the invalid entry {applied:?}");
            return Err(StorageError::Corrupt(message));
        }
        record_origin(&mut replica.extensions, applied, UnverifiedCopy::decode_payload(payload));
        self.retired.retain(|&retired| retired != id);
        self.retired.extend(self.replicas.insert(partition, replica).map(|replica| replica.id));
        Ok(())
    }

    fn supersede_replica(&mut self, replica: SupersededReplica) -> StorageResult<()> {
        let RecoveredReplica { id, log, log_start, .. } = self.get_replica(replica.partition)?;
        let (after, last) = (replica.log_start.unwrap_or(log.get_base().version), replica.last_entry);
        let entries = match replica.log_start {
            None if replica.id == *id && log_start.is_some() => EntryRange::default(),
            start
                if start.is_none() == (replica.id == *id)
                    && (log.get_base().version..=last.version).contains(&after)
                    && log.get_id(last.version) == Some(last) =>
            {
                log.get_range(after, last.version)
            }
            _ => {
                return Err(StorageError::Corrupt(format!(
                    "log record names {replica:?}, which the store lacks"
                )));
            }
        };
        if replica.log_start.is_none() {
            self.replicas.remove(&replica.partition);
        }
        self.superseded.push(SupersededUpdate { replica, entries });
        self.has_forked_history |= replica.reason == SupersessionReason::ForkedHistory;
        Ok(())
    }

    /// Returns whether the engine has what `record` refers to. If it lacks a snapshot, the replay ends, or a salvage discards
    /// that partition's replica.
    fn admit_record(&mut self, record: &LogRecord, is_catalog_complete: bool) -> bool {
        match *record {
            _ if self.lacks_snapshot => {}
            LogRecord::Append { partition, .. }
            | LogRecord::Adopt { partition, .. }
            | LogRecord::StartLog { partition, .. }
            | LogRecord::Supersede(SupersededReplica { partition, .. })
            | LogRecord::Attach { partition, .. }
                if !is_catalog_complete && !self.replicas.contains_key(&partition) => {}
            LogRecord::Install { partition, replica, applied, .. }
            | LogRecord::Attach { partition, replica, applied }
                if applied.version > Version::NONE && !self.complete_snapshots.contains(&replica) =>
            {
                match is_catalog_complete {
                    true => self.lacks_snapshot = true,
                    false => self.retired.extend(self.replicas.remove(&partition).map(|replica| replica.id)),
                }
            }
            _ => return true,
        }
        false
    }

    fn replay_record(&mut self, mut bytes: &[u8], is_catalog_complete: bool) -> StorageResult<()> {
        let record =
            take_value(&mut bytes).map_err(|error| StorageError::Corrupt(format!("log record: {error}")))?;
        match record {
            _ if !self.admit_record(&record, is_catalog_complete) => {}
            LogRecord::Install { partition, replica: id, applied, recovery_epoch } => {
                self.install_replica(partition, RecoveredReplica::new(id, applied, recovery_epoch), bytes)?
            }
            LogRecord::Adopt { partition, recovery_epoch } => {
                let replica = self.get_replica(partition)?;
                if let Some(start) = replica.log_start {
                    *replica = RecoveredReplica::new(replica.id, start.stored_entry, recovery_epoch);
                }
                replica.recovery_epoch = recovery_epoch;
            }
            LogRecord::StartLog { base, .. } if base.version > MAX_VERSION => {
                return Err(StorageError::Corrupt(format!(
                    "log record starts a log at the invalid entry {base:?}"
                )));
            }
            LogRecord::StartLog { partition, base, recovery_epoch } => {
                let replica = self.get_replica(partition)?;
                let log_start = replica.log_start.or(Some(LogStart { stored_entry: replica.log.get_base() }));
                *replica =
                    RecoveredReplica { log_start, ..RecoveredReplica::new(replica.id, base, recovery_epoch) };
            }
            LogRecord::Attach { partition, replica: id, applied } => {
                let RecoveredReplica { log, recovery_epoch, .. } = self.get_replica(partition)?;
                if log.get_id(applied.version) != Some(applied) {
                    let message =
                        format!("the log of partition {partition} lacks the snapshot's entry {applied:?}");
                    return Err(StorageError::Corrupt(message));
                }
                let tail = log.get_range(applied.version, log.get_last().version);
                let tail = tail.iter_entries().map(|(entry, payload)| (entry.epoch, payload));
                let replica = RecoveredReplica::new(id, applied, *recovery_epoch).append_entries(tail);
                self.install_replica(partition, replica, bytes)?
            }
            LogRecord::Supersede(replica) => self.supersede_replica(replica)?,
            LogRecord::Probe => {}
            LogRecord::Map => self.map.replay_delta(bytes)?,
            LogRecord::Append { partition, entry, commit_version } => {
                let is_connected = |replica: &&mut RecoveredReplica| {
                    entry.version > replica.commit_version.max(commit_version)
                        && replica
                            .log
                            .get_id(entry.version - 1)
                            .is_some_and(|previous| previous.epoch <= entry.epoch)
                };
                let Some(replica) = self.replicas.get_mut(&partition).filter(is_connected) else {
                    let message = format!("log entry {entry:?} of partition {partition} has no predecessor");
                    return Err(StorageError::Corrupt(message));
                };
                if entry.version <= replica.log.get_last().version {
                    replica.log.truncate_after(entry.version - 1);
                }
                replica.log.push_entry(entry.epoch, bytes);
                replica.commit_version = replica.commit_version.max(commit_version);
            }
        }
        Ok(())
    }
}

/// Reads the durable state of a store without changing it.
pub fn read_store(storage: Storage<'_>) -> StorageResult<RecoveredStore> {
    read_catalog_and_log(storage, true)
}

/// Like [`read_store`], but skips the log records of the replicas that the catalog lacks.
pub(super) fn read_incomplete_store(storage: Storage<'_>) -> StorageResult<RecoveredStore> {
    read_catalog_and_log(storage, false)
}

fn read_catalog_and_log(storage: Storage<'_>, is_catalog_complete: bool) -> StorageResult<RecoveredStore> {
    let Some(value) = storage.engine.get_value(STORE_KEY)? else { return Ok(RecoveredStore::default()) };
    let (record, extensions): (StoreRecord, _) = decode_record(&value)?;
    let versions = ClusterVersions::read_from(&extensions)
        .map_err(|error| StorageError::Corrupt(format!("catalog record: {error}")))?;
    let mut recovered = RecoveredStore {
        store: Some(record.store),
        cluster: record.cluster,
        versions,
        extensions,
        log_position: Some(record.log_position),
        map: StoredMap::read_from(storage.engine)?,
        ..RecoveredStore::default()
    };
    let mut result = Ok(());
    let scan = Scan { start: REPLICA_KEY_PREFIX, end: STORE_KEY, is_reverse: false, snapshot: None };
    storage.engine.scan_range(scan, &mut |key, value| {
        result = recovered.load_catalog_record(key, value);
        result.is_ok()
    })?;
    let replay = replay_log(storage.disk, recovered.log_position, &mut |bytes| {
        if result.is_ok() {
            result = recovered.replay_record(bytes, is_catalog_complete);
        }
    })?;
    result?;
    recovered.has_dropped_tail = replay.has_dropped_tail;
    recovered.first_intact_incarnation =
        if replay.is_damaged || recovered.lacks_snapshot || recovered.has_forked_history {
            UNKNOWN_INCARNATION
        } else {
            record.first_intact_incarnation
        };
    Ok(recovered)
}

#[cfg(test)]
mod tests {
    use rushkv_types::frame::append_value;

    use super::*;
    use crate::storage::catalog::{build_replica_key, encode_staging_record};

    #[test]
    fn replay_ends_at_a_snapshot_that_is_absent_or_incomplete() {
        let (partition, replica, recovery_epoch) = (PartitionId::FIRST, ReplicaId(2), Epoch::FIRST);
        let applied = EntryId { epoch: Epoch::FIRST, version: Version(5) };
        let entry = EntryId { version: Version(6), ..applied };
        for (is_complete, is_attached) in
            [None, Some(false), Some(true)].into_iter().flat_map(|state| [(state, false), (state, true)])
        {
            let mut store = RecoveredStore::default();
            if let Some(is_complete) = is_complete {
                store
                    .load_catalog_record(&build_replica_key(replica), &encode_staging_record(is_complete))
                    .unwrap();
            }
            for record in [
                LogRecord::Install {
                    partition,
                    replica: ReplicaId(1),
                    applied: EntryId::default(),
                    recovery_epoch,
                },
                LogRecord::StartLog { partition, base: applied, recovery_epoch },
                match is_attached {
                    true => LogRecord::Attach { partition, replica, applied },
                    false => LogRecord::Install { partition, replica, applied, recovery_epoch },
                },
                LogRecord::Append { partition, entry, commit_version: applied.version },
            ] {
                let mut bytes = Vec::new();
                append_value(&mut bytes, &record);
                store.replay_record(&bytes, true).unwrap();
            }
            let recovered = &store.replicas[&partition];
            let expected = if is_complete == Some(true) {
                (false, replica, entry)
            } else {
                (true, ReplicaId(1), applied)
            };
            assert_eq!((store.lacks_snapshot, recovered.id, recovered.log.get_last()), expected);
        }
    }
}
