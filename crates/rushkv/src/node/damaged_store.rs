//! The file operations of the repair of a damaged store. [`rushkv_replication::Quarantine`] decides when it is safe.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Context;
use rushkv_replication::{RELEASED_MARKER, has_marker};
use rushkv_runtime::FileDisk;
use rushkv_types::storage::Disk;

/// Empties the store if the managers have released it. The marker goes last, so an interrupted call is repeated.
pub(super) fn empty_released_store(disk: &FileDisk, engine_path: &Path) -> anyhow::Result<()> {
    if !has_marker(disk, RELEASED_MARKER)? {
        return Ok(());
    }
    tracing::warn!("emptying the damaged store; its replicas will be copied from other members");
    for entry in fs::read_dir(engine_path)? {
        let path = entry?.path();
        // A mount point has the subdirectory `lost+found`.
        if !path.is_dir() {
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
    }
    File::open(engine_path)?.sync_all()?;
    for (name, _) in disk.list_files()?.into_iter().filter(|(name, _)| name != RELEASED_MARKER) {
        disk.remove_file(&name)?;
    }
    disk.sync_directory()?;
    disk.remove_file(RELEASED_MARKER)?;
    Ok(disk.sync_directory()?)
}
