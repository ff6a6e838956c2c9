//! Keeps the keys and the log entries of the replicas that a salvage cannot continue, as superseded replicas.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rushkv_log::visit_intact_records;
use rushkv_types::frame::take_value;
use rushkv_types::storage::{
    Disk, Engine, PartWriter, REPLICA_PREFIX_BYTES, Scan, StorageResult, build_entry_key, get_replica_range,
    parse_entry_key,
};
use rushkv_types::superseded::{SupersededReplica, SupersessionReason};
use rushkv_types::{EntryId, Epoch, PartitionId, ReplicaId, Version};

use super::catalog::{ReplicaRecord, decode_record};
use super::shared_log::LogRecord;

/// Log entries by partition, which may have gaps and several entries of one version.
#[derive(Default)]
pub(super) struct UnlistedEntries(BTreeMap<PartitionId, Payloads>);

type Payloads = BTreeMap<(Version, Reverse<Epoch>), Vec<u8>>;

impl UnlistedEntries {
    pub fn insert_entry(&mut self, partition: PartitionId, entry: EntryId, payload: &[u8]) {
        self.0.entry(partition).or_default().insert((entry.version, Reverse(entry.epoch)), payload.to_vec());
    }

    /// Adds the entries in the catalog record `value`.
    pub fn insert_tail(&mut self, value: &[u8]) -> StorageResult<()> {
        if let ReplicaRecord::Installed { partition, applied: base, tail, .. }
        | ReplicaRecord::Log { partition, base, tail, .. } = decode_record::<ReplicaRecord>(value)?.0
        {
            for ((epoch, payload), offset) in tail.into_iter().zip(1..) {
                self.insert_entry(partition, EntryId { epoch, version: base.version + offset }, &payload);
            }
        }
        Ok(())
    }

    /// Adds the entries in all intact batches of the log, except those of the partitions that `is_listed` accepts.
    pub fn insert_log(
        &mut self,
        disk: &dyn Disk,
        is_listed: impl Fn(PartitionId) -> bool,
    ) -> StorageResult<()> {
        self.0.retain(|&partition, _| !is_listed(partition));
        visit_intact_records(disk, &mut |mut bytes| {
            if let Ok(LogRecord::Append { partition, entry, .. }) = take_value(&mut bytes)
                && !is_listed(partition)
            {
                self.insert_entry(partition, entry, bytes);
            }
        })
    }

    /// Stores the entries as logs with the ids after `last_id`. The first log of a partition has the latest entry of each
    /// version, and any further one those that it has replaced.
    pub fn write_logs(
        self,
        engine: &dyn Engine,
        last_id: &mut ReplicaId,
    ) -> StorageResult<Vec<SupersededReplica>> {
        let mut logs = Vec::new();
        for (partition, mut entries) in self.0 {
            while !entries.is_empty() {
                let mut last_version = None;
                let is_latest = |&(version, _): &_, _: &mut _| last_version.replace(version) != Some(version);
                let log: Vec<_> = entries.extract_if(.., is_latest).collect();
                let (((first_version, _), _), ((version, Reverse(epoch)), _)) =
                    (&log[0], &log[log.len() - 1]);
                last_id.0 += 1;
                let replica = SupersededReplica {
                    partition,
                    log_start: Some(*first_version - 1),
                    last_entry: EntryId { epoch: *epoch, version: *version },
                    ..describe_unlisted(*last_id)
                };
                logs.push((replica, log));
            }
        }
        engine.write_parts(&mut |append_part| {
            PartWriter::write_parts(append_part, 0, |writer| {
                logs.iter().try_for_each(|(replica, log)| {
                    log.iter().try_for_each(|((version, _), payload)| {
                        writer.push_operation(&[&build_entry_key(replica.id, *version)], Some(payload))
                    })
                })
            })
        })?;
        Ok(logs.into_iter().map(|(replica, _)| replica).collect())
    }
}

fn describe_unlisted(id: ReplicaId) -> SupersededReplica {
    SupersededReplica {
        id,
        partition: PartitionId::FIRST,
        reason: SupersessionReason::LostCatalog,
        log_start: None,
        last_entry: EntryId::default(),
        is_unconfirmed: false,
    }
}

/// Describes each replica that has keys in `engine`, unless `is_listed` accepts its id.
pub(super) fn find_unlisted_replicas(
    engine: &dyn Engine,
    is_listed: impl Fn(ReplicaId) -> bool,
) -> StorageResult<Vec<SupersededReplica>> {
    let (mut start, end) =
        (get_replica_range(ReplicaId(0)).start, get_replica_range(ReplicaId(u64::MAX)).end);
    let mut replicas = Vec::new();
    loop {
        let mut first_key = None;
        engine.scan_range(
            Scan { start: &start, end: &end, is_reverse: false, snapshot: None },
            &mut |key, _| {
                first_key = Some(key.to_vec());
                false
            },
        )?;
        let Some(key) = first_key else { return Ok(replicas) };
        let id = key[1..REPLICA_PREFIX_BYTES].try_into().expect("a replica prefix has an id");
        let id = ReplicaId(u64::from_be_bytes(id));
        if !is_listed(id) {
            let log_start = parse_entry_key(&key).map(|version| version - 1);
            replicas.push(SupersededReplica { log_start, ..describe_unlisted(id) });
        }
        start = get_replica_range(id).end;
    }
}
