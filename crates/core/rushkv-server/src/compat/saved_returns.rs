//! The file with the unfinished returns of [`super::undelivered_items`], which a restarted server continues.
//!
//! It has a CRC-32C and a list of [`SavedReturn`]. An outdated file is harmless, because a return may be repeated.

use rushkv_types::EntryId;
use rushkv_types::frame::{append_value, take_value};
use rushkv_types::storage::{Disk, StorageResult};
use rushkv_types::{PartitionId, Slot};
use serde::{Deserialize, Serialize};

/// The file with the popped items that a server must still return. It depends on no other file of its store.
pub const SAVED_RETURNS_FILE_NAME: &str = "item-returns-1";
const TEMPORARY_FILE_NAME: &str = "item-returns.tmp";

#[derive(Serialize, Deserialize)]
pub(super) struct SavedReturn {
    pub id: u64,
    pub partition: PartitionId,
    pub entry: EntryId,
    pub precedes_finalization: bool,
    pub slot: Slot,
    pub command: Vec<u8>,
}

fn has_file(disk: &dyn Disk, file_name: &str) -> StorageResult<bool> {
    Ok(disk.list_files()?.iter().any(|(name, _)| name == file_name))
}

/// Returns the saved returns. A damaged file has none, because it must not keep the replicas of the server from serving.
pub(super) fn read_returns(disk: &dyn Disk) -> StorageResult<Vec<SavedReturn>> {
    if !has_file(disk, SAVED_RETURNS_FILE_NAME)? {
        return Ok(Vec::new());
    }
    let bytes = disk.read_file(SAVED_RETURNS_FILE_NAME)?;
    let returns = (bytes.split_first_chunk())
        .filter(|&(&checksum, body)| u32::from_le_bytes(checksum) == crc32c::crc32c(body))
        .and_then(|(_, mut body)| take_value(&mut body).ok());
    Ok(returns.unwrap_or_else(|| {
        tracing::warn!(
            file = SAVED_RETURNS_FILE_NAME,
            "cannot put back the items of pops, because their file is damaged"
        );
        Vec::new()
    }))
}

/// Replaces the file atomically.
pub(super) fn write_returns(disk: &dyn Disk, returns: &[SavedReturn]) -> StorageResult<()> {
    let mut body = Vec::new();
    append_value(&mut body, returns);
    if has_file(disk, TEMPORARY_FILE_NAME)? {
        disk.remove_file(TEMPORARY_FILE_NAME)?;
    }
    disk.write_at(TEMPORARY_FILE_NAME, 0, &[&crc32c::crc32c(&body).to_le_bytes()[..], &body].concat())?;
    disk.sync_file(TEMPORARY_FILE_NAME)?;
    disk.rename_file(TEMPORARY_FILE_NAME, SAVED_RETURNS_FILE_NAME)?;
    disk.sync_directory()
}
