//! The engine records that describe the store and its replicas. Checkpoints write them with the data.

use rushkv_log::LogPosition;
use rushkv_types::extension::Extensions;
use rushkv_types::frame::{append_value, take_value};
use rushkv_types::storage::{StorageError, StorageResult};
use rushkv_types::superseded::SupersededReplica;
use rushkv_types::{ClusterId, EntryId, Epoch, PartitionId, ReplicaId, StoreId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// The version of the catalog, of the log records and of the engine's key layout. It is the first byte of every
/// catalog value.
const FORMAT_VERSION: u8 = 5;
/// The version of a record that has no extensions. From feature version 1 on, the store record always has one.
const PLAIN_FORMAT_VERSION: u8 = 4;
/// Version 3 lacks [`ReplicaRecord::Incomplete`], and version 2 also the records of log replicas.
const MIN_FORMAT_VERSION: u8 = 2;

/// Prefixes the replica records. It sorts before [`STORE_KEY`].
pub(crate) const REPLICA_KEY_PREFIX: &[u8] = b"\0r";
pub(crate) const STORE_KEY: &[u8] = b"\0s";

pub(crate) const UNKNOWN_INCARNATION: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StoreRecord {
    pub store: StoreId,
    pub cluster: Option<ClusterId>,
    /// Replay starts here. The replica records include everything logged earlier.
    pub log_position: LogPosition,
    /// Earlier incarnations have lost synced log data. It is [`UNKNOWN_INCARNATION`] from the discovery of the
    /// damage until the next registration.
    pub first_intact_incarnation: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct LogStart {
    /// The last entry of the outdated data that the engine still holds. Only a recovery with data loss uses it.
    pub stored_entry: EntryId,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ReplicaRecord<Payload = ByteBuf> {
    /// The replica's keys are a snapshot. Recovery deletes them unless the log installs them. From format version 4 on, all
    /// pieces of the snapshot are durable.
    Staging,
    Installed {
        partition: PartitionId,
        applied: EntryId,
        recovery_epoch: Epoch,
        /// The entries after `applied`. Keeping them here means that no partition pins the log.
        tail: Vec<(Epoch, Payload)>,
    },
    /// A log replica. Its keys hold the entries up to `stored`, and `tail` follows the later entry `base`.
    Log {
        partition: PartitionId,
        stored: EntryId,
        base: EntryId,
        recovery_epoch: Epoch,
        tail: Vec<(Epoch, Payload)>,
    },
    /// The replica's keys are some pieces of a snapshot. Recovery deletes them.
    Incomplete,
    /// Only an operator deletes the replica's keys. It needs feature version 1.
    Superseded(SupersededReplica),
}

pub(crate) fn build_replica_key(replica: ReplicaId) -> Vec<u8> {
    [REPLICA_KEY_PREFIX, &replica.0.to_be_bytes()].concat()
}

pub(crate) fn parse_replica_key(key: &[u8]) -> StorageResult<ReplicaId> {
    let bytes = key[REPLICA_KEY_PREFIX.len()..].try_into();
    let bytes =
        bytes.map_err(|_| StorageError::Corrupt(format!("catalog key {key:?} has the wrong length")))?;
    Ok(ReplicaId(u64::from_be_bytes(bytes)))
}

pub(crate) fn encode_record<T: Serialize>(record: &T, extensions: &Extensions) -> Vec<u8> {
    encode_large_record(record, extensions, 0)
}

/// Like [`encode_record`], in a buffer that need not grow up to `capacity`.
pub(crate) fn encode_large_record<T: Serialize>(
    record: &T,
    extensions: &Extensions,
    capacity: usize,
) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(capacity);
    bytes.push(if extensions.is_empty() { PLAIN_FORMAT_VERSION } else { FORMAT_VERSION });
    append_value(&mut bytes, &(record, extensions));
    bytes
}

/// Encodes the record of an incoming snapshot. `is_complete` means that the engine has all its pieces.
pub(crate) fn encode_staging_record(is_complete: bool) -> Vec<u8> {
    let record: ReplicaRecord = if is_complete { ReplicaRecord::Staging } else { ReplicaRecord::Incomplete };
    encode_record(&record, &Extensions::default())
}

pub(crate) fn decode_record<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> StorageResult<(T, Extensions)> {
    match bytes.split_first() {
        Some((MIN_FORMAT_VERSION..=FORMAT_VERSION, mut body)) => {
            take_value(&mut body).map_err(|error| StorageError::Corrupt(format!("catalog record: {error}")))
        }
        other => Err(StorageError::Corrupt(format!(
            "the catalog has format version {}; this build supports versions {MIN_FORMAT_VERSION} to {FORMAT_VERSION}",
            other.map_or(0, |(&version, _)| version)
        ))),
    }
}
