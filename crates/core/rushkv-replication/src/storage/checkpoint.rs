//! A checkpoint: one atomic engine write that applies the committed entries of all replicas, updates the catalog and
//! deletes retired replicas.

use std::cell::Cell;

use crate::EntryRange;
use crate::storage::catalog::{
    LogStart, ReplicaRecord, STORE_KEY, StoreRecord, build_replica_key, encode_large_record, encode_record,
};
use crate::storage::catalog_copy::{MAX_COPY_BYTES, remove_catalog_copy, write_catalog_copy};
use crate::storage::retained_log::RetentionUpdate;
use crate::storage::stored_map::MapUpdate;
use crate::storage::superseded::SupersededUpdate;
use rushkv_types::extension::Extensions;
use rushkv_types::storage::{
    ApplyPayloads, Engine, PartWriter, SnapshotId, Storage, StorageResult, WriteBatch, get_replica_range,
};
use rushkv_types::{ClusterVersions, EntryId, Epoch, JobProgress, PartitionId, ReplicaId};
use serde_bytes::Bytes;

/// Exceeds the epoch and the length of an entry, and the other fields of a replica record without extensions.
const ENCODING_OVERHEAD_BYTES: usize = 64;

pub(crate) struct ReplicaUpdate {
    pub partition: PartitionId,
    pub replica: ReplicaId,
    pub recovery_epoch: Epoch,
    pub applied: EntryId,
    /// The entry before `committed_entries`.
    pub previously_applied: EntryId,
    pub log_start: Option<LogStart>,
    pub committed_entries: EntryRange,
    pub tail: EntryRange,
    pub needs_digest: bool,
    /// Writing the checkpoint sets it to the size of the retained log.
    pub retained_bytes: Cell<u64>,
    pub extensions: Extensions,
}

impl ReplicaUpdate {
    fn encode_record(&self, extensions: &Extensions) -> Vec<u8> {
        let Self { partition, applied, recovery_epoch, .. } = *self;
        let tail: Vec<_> =
            self.tail.iter_entries().map(|(entry, payload)| (entry.epoch, Bytes::new(payload))).collect();
        let capacity = tail
            .iter()
            .fold(ENCODING_OVERHEAD_BYTES, |sum, entry| sum + entry.1.len() + ENCODING_OVERHEAD_BYTES);
        let record = match self.log_start {
            None => ReplicaRecord::Installed { partition, applied, recovery_epoch, tail },
            Some(start) => ReplicaRecord::Log {
                partition,
                stored: start.stored_entry,
                base: applied,
                recovery_epoch,
                tail,
            },
        };
        encode_large_record(&record, extensions, capacity)
    }
}

#[derive(Clone, Copy)]
enum ReplicaChange<'a> {
    Update(&'a ReplicaUpdate),
    Supersession(&'a SupersededUpdate),
    Retirement,
}

pub(crate) struct Checkpoint {
    pub store_record: StoreRecord,
    pub versions: ClusterVersions,
    /// The extensions of the store record.
    pub extensions: Extensions,
    pub map: MapUpdate,
    /// Sorted by replica id.
    pub updates: Vec<ReplicaUpdate>,
    /// Absent if the cluster has never retained its log.
    pub retention: Option<RetentionUpdate>,
    pub superseded: Vec<SupersededUpdate>,
    pub retired: Vec<ReplicaId>,
    /// See [`PartWriter::tombstone_budget_bytes`]. It is 0 after the disk has lacked space for this checkpoint.
    pub tombstone_budget_bytes: usize,
}

impl Checkpoint {
    /// Calls [`Self::write_to`], and keeps the copy of the catalog current.
    pub fn write_with_catalog_copy(
        &self,
        storage: Storage<'_>,
        apply_payloads: ApplyPayloads,
        progress: &JobProgress,
    ) -> StorageResult<Vec<SnapshotId>> {
        let tails = self.updates.iter().flat_map(|update| update.tail.iter_entries());
        let needs_copy = self.versions.has_extensible_storage()
            && tails.map(|(_, payload)| payload.len()).sum::<usize>() <= MAX_COPY_BYTES;
        if !needs_copy || !self.retired.is_empty() {
            remove_catalog_copy(storage.disk)?;
        }
        let snapshots = self.write_to(storage.engine, apply_payloads, progress)?;
        if needs_copy {
            write_catalog_copy(storage)?;
        }
        Ok(snapshots)
    }

    /// Writes the checkpoint, and opens a snapshot for each digest that it serves. Each part is a step of `progress`.
    pub fn write_to(
        &self,
        engine: &dyn Engine,
        apply_payloads: ApplyPayloads,
        progress: &JobProgress,
    ) -> StorageResult<Vec<SnapshotId>> {
        let changes = self.list_changes();
        engine.write_parts(&mut |append_part| {
            let append_part = &mut |part: &WriteBatch| {
                progress.begin_step();
                append_part(part)
            };
            let mut payloads = Vec::new();
            PartWriter::write_parts(append_part, 0, |writer| self.write_catalog(&changes, writer))?;
            PartWriter::write_parts(append_part, self.tombstone_budget_bytes, |writer| {
                changes.iter().try_for_each(|(replica, change)| match change {
                    ReplicaChange::Update(update) => {
                        payloads.clear();
                        payloads.extend(update.committed_entries.iter_entries().map(|(_, payload)| payload));
                        apply_payloads(engine, *replica, &payloads, writer)?;
                        let entries = (update.previously_applied, &update.committed_entries);
                        (self.retention.iter().filter(|_| update.log_start.is_none())).try_for_each(
                            |retention| {
                                update
                                    .retained_bytes
                                    .set(retention.write_entries(engine, *replica, entries, writer)?);
                                Ok(())
                            },
                        )
                    }
                    ReplicaChange::Supersession(update) => {
                        update.write_entries(engine, apply_payloads, writer)
                    }
                    ReplicaChange::Retirement => Ok(()),
                })
            })
        })?;
        Ok(self.updates.iter().filter(|update| update.needs_digest).map(|_| engine.open_snapshot()).collect())
    }

    /// Returns the change of each replica, sorted by its id.
    fn list_changes(&self) -> Vec<(ReplicaId, ReplicaChange<'_>)> {
        let updates = self.updates.iter().map(|update| (update.replica, ReplicaChange::Update(update)));
        let supersessions =
            self.superseded.iter().map(|update| (update.replica.id, ReplicaChange::Supersession(update)));
        let retirements = self.retired.iter().map(|&replica| (replica, ReplicaChange::Retirement));
        let mut changes: Vec<_> = updates.chain(supersessions).chain(retirements).collect();
        changes.sort_by_key(|&(replica, _)| replica);
        changes
    }

    /// Encodes one record at a time, because the tails of all replicas together can be large.
    fn write_catalog(
        &self,
        changes: &[(ReplicaId, ReplicaChange<'_>)],
        writer: &mut PartWriter<'_>,
    ) -> StorageResult<()> {
        self.retired.iter().for_each(|&replica| writer.delete_range(get_replica_range(replica)));
        self.map.write_to(writer)?;
        for &(replica, change) in changes {
            let value = match change {
                ReplicaChange::Update(update) => {
                    Some(update.encode_record(&self.filter_extensions(&update.extensions)))
                }
                ReplicaChange::Supersession(update) => {
                    Some(encode_record(&<ReplicaRecord>::Superseded(update.replica), &Extensions::default()))
                }
                ReplicaChange::Retirement => None,
            };
            writer.push_operation(&[&build_replica_key(replica)], value.as_deref())?;
        }
        let mut extensions = self.filter_extensions(&self.extensions);
        self.versions.write_to(&mut extensions);
        writer.push_operation(&[STORE_KEY], Some(&encode_record(&self.store_record, &extensions)))
    }

    /// Returns the part of `extensions` that this checkpoint stores, which is none at feature version 0.
    pub fn filter_extensions(&self, extensions: &Extensions) -> Extensions {
        if self.versions.has_extensible_storage() { extensions.clone() } else { Extensions::default() }
    }
}
