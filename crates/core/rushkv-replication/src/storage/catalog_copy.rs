//! A copy of the store record and the replica records in the log directory, for a salvage that has lost their table.
//!
//! It follows each checkpoint, before the log is trimmed. After a crash it can be one checkpoint old, which is harmless
//! because the log still has those entries, and applying them twice changes nothing. A checkpoint that deletes a replica
//! first removes the copy, which would otherwise describe keys that no longer exist.

use rushkv_types::frame::{append_value, take_value};
use rushkv_types::storage::{Disk, Scan, Storage, StorageError, StorageResult};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64;

use super::catalog::{REPLICA_KEY_PREFIX, STORE_KEY};
use super::quarantine::has_marker;

const COPY_FILE: &str = "catalog";
const TEMPORARY_FILE: &str = "catalog.new";
/// A catalog with more entries than this has no copy, whose sync would delay those of the log.
pub(super) const MAX_COPY_BYTES: usize = 4 << 20;

/// Keys and values in key order. Each value has its own format version.
pub(super) type CatalogRecords = Vec<(ByteBuf, ByteBuf)>;

/// Replaces the copy with the catalog in the engine. On a full disk it removes the copy instead.
pub(super) fn write_catalog_copy(storage: Storage<'_>) -> StorageResult<()> {
    let (disk, end) = (storage.disk, [STORE_KEY, &[0]].concat());
    let (mut records, mut byte_count) = (CatalogRecords::new(), 0);
    let scan = Scan { start: REPLICA_KEY_PREFIX, end: &end, is_reverse: false, snapshot: None };
    storage.engine.scan_range(scan, &mut |key, value| {
        byte_count += value.len();
        if byte_count <= MAX_COPY_BYTES {
            records.push((ByteBuf::from(key), ByteBuf::from(value)));
        }
        byte_count <= MAX_COPY_BYTES
    })?;
    if byte_count > MAX_COPY_BYTES {
        return remove_catalog_copy(disk);
    }
    let mut bytes = Vec::new();
    append_value(&mut bytes, &records);
    bytes.extend_from_slice(&xxh3_64(&bytes).to_le_bytes());
    let write_file = || {
        if has_marker(disk, TEMPORARY_FILE)? {
            disk.remove_file(TEMPORARY_FILE)?;
        }
        disk.write_at(TEMPORARY_FILE, 0, &bytes)?;
        disk.sync_file(TEMPORARY_FILE)?;
        disk.rename_file(TEMPORARY_FILE, COPY_FILE)?;
        disk.sync_directory()
    };
    match write_file() {
        Err(StorageError::NoSpace) => remove_catalog_copy(disk),
        result => result,
    }
}

/// Durably removes the copy of the catalog, if there is one.
pub fn remove_catalog_copy(disk: &dyn Disk) -> StorageResult<()> {
    if !has_marker(disk, COPY_FILE)? {
        return Ok(());
    }
    disk.remove_file(COPY_FILE)?;
    disk.sync_directory()
}

/// Returns the records of the copy, unless it is absent or damaged.
pub(super) fn read_catalog_copy(disk: &dyn Disk) -> StorageResult<Option<CatalogRecords>> {
    if !has_marker(disk, COPY_FILE)? {
        return Ok(None);
    }
    let bytes = match disk.read_file(COPY_FILE) {
        Err(StorageError::DamagedTable(_)) => return Ok(None),
        result => result?,
    };
    let body = bytes.split_last_chunk().filter(|(body, hash)| xxh3_64(body).to_le_bytes() == **hash);
    Ok(body.and_then(|(mut body, _)| take_value(&mut body).ok()))
}
