//! The file operations of the repair of a damaged store. [`rushkv_replication::Quarantine`] decides when it is safe.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Context;
use rushkv_engine::{EngineSettings, RocksEngine, remove_lost_tables};
use rushkv_replication::{
    DAMAGED_MARKER, DataModel, RELEASED_MARKER, ReplicationSettings, SALVAGE_MARKER, check_store_marker,
    has_marker, remove_catalog_copy, salvage_replicas,
};
use rushkv_runtime::{FileDisk, generate_random_bytes};
use rushkv_store::{apply_payloads, decode_version, remove_damaged_slots};
use rushkv_types::storage::{Disk, Storage, StorageError, StorageResult};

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
    // No member has the saved items of a pop without a receipt.
    let kept_names = [RELEASED_MARKER, rushkv_server::SAVED_RETURNS_FILE_NAME];
    for (name, _) in disk.list_files()?.into_iter().filter(|(name, _)| !kept_names.contains(&name.as_str())) {
        disk.remove_file(&name)?;
    }
    disk.sync_directory()?;
    disk.remove_file(RELEASED_MARKER)?;
    Ok(disk.sync_directory()?)
}

/// Removes the slots of damaged tables, if an operator has asked for it. If the damage prevents that,
/// the store returns to its quarantine unchanged.
pub(super) fn salvage_store(
    disk: &FileDisk,
    engine_path: &Path,
    engine_settings: EngineSettings,
    settings: &ReplicationSettings,
) -> anyhow::Result<()> {
    if !has_marker(disk, SALVAGE_MARKER)? {
        return Ok(());
    }
    let seed = u64::from_le_bytes(generate_random_bytes());
    let result = remove_lost_tables(engine_path, engine_settings, decode_version, |engine, lost_tables| {
        let model = DataModel { apply_payloads, remove_damaged_slots };
        let partitions = salvage_replicas(settings, model, Storage { disk, engine }, lost_tables, seed)?;
        let partitions = partitions.iter().map(ToString::to_string).collect::<Vec<_>>().join(",");
        tracing::warn!(%partitions, "the replicas of these partitions are complete");
        Ok(())
    });
    match result {
        Ok(()) => remove_catalog_copy(disk).and_then(|()| disk.remove_file(SALVAGE_MARKER))?,
        Err(StorageError::DamagedTable(_)) => disk.rename_file(SALVAGE_MARKER, DAMAGED_MARKER)?,
        Err(_) => {}
    }
    Ok(result.and(disk.sync_directory())?)
}

/// Opens the engine. It creates none for the log of an existing store, so that the missing files can be put back.
pub(super) fn open_engine(
    disk: &FileDisk,
    engine_path: &Path,
    settings: EngineSettings,
) -> StorageResult<RocksEngine> {
    if matches!(engine_path.join("CURRENT").try_exists(), Ok(false)) {
        check_store_marker(disk, None)?;
    }
    RocksEngine::open(engine_path, settings)
}
