//! Pins, which suspend the pruning while a restore needs the archive.
//!
//! A pin is an empty object, whose name has its expiry. It is beside the progress objects, because the servers own that
//! directory, and could not read one that another account has created.

use std::collections::BTreeSet;

use rushkv_types::{ClusterId, WallTime};

use crate::progress::DIRECTORY;
use crate::{ArchiveResult, ObjectStore};

/// An interrupted restore can be continued for this long.
const PIN_DURATION_MS: u64 = 7 * 86_400_000;

/// The pin of one restore.
#[derive(Clone, Copy, Debug)]
pub struct Pin {
    /// The source cluster.
    pub cluster: ClusterId,
    /// The cluster whose keys the restore replaces.
    pub target: ClusterId,
    /// Equal for the runs that continue each other.
    pub restore_id: u64,
}

/// Returns the full name, the value and the expiry of each pin of `cluster`.
fn list_pins(store: &dyn ObjectStore, cluster: ClusterId) -> ArchiveResult<Vec<(String, Pin, WallTime)>> {
    let prefix = format!("pin.{cluster}.");
    let parse_name = |(name, _): (String, u64)| {
        let (target, rest) = name.strip_prefix(&prefix)?.split_once('.')?;
        let (restore_id, expiry) = rest.split_once('.')?;
        let pin = Pin { cluster, target: target.parse().ok()?, restore_id: restore_id.parse().ok()? };
        Some((format!("{DIRECTORY}/{name}"), pin, expiry.parse().ok()?))
    };
    Ok(store.list_objects(DIRECTORY, "")?.into_iter().filter_map(parse_name).collect())
}

impl Pin {
    /// Creates the pin, or extends it.
    pub fn create_object(self, store: &dyn ObjectStore, now: WallTime) -> ArchiveResult<()> {
        let (Self { cluster, target, restore_id }, expiry) = (self, now + PIN_DURATION_MS);
        store.put_object(&format!("{DIRECTORY}/pin.{cluster}.{target}.{restore_id}.{expiry}"), Vec::new())
    }

    /// Returns the ids of the unfinished restores from the archive of `cluster` into `target`.
    pub fn list_restore_ids(
        store: &dyn ObjectStore,
        cluster: ClusterId,
        target: ClusterId,
    ) -> ArchiveResult<BTreeSet<u64>> {
        let pins = list_pins(store, cluster)?.into_iter().filter(|(_, pin, _)| pin.target == target);
        Ok(pins.map(|(_, pin, _)| pin.restore_id).collect())
    }

    /// Deletes the objects of all runs.
    pub fn delete_objects(self, store: &dyn ObjectStore) -> ArchiveResult<()> {
        let pins = list_pins(store, self.cluster)?
            .into_iter()
            .filter(|(_, pin, _)| pin.restore_id == self.restore_id);
        store.delete_objects(&pins.map(|(name, ..)| name).collect::<Vec<_>>())
    }
}

/// Deletes the pins of `cluster` that have expired at `now`, and returns whether another one remains.
pub(crate) fn expire_pins(store: &dyn ObjectStore, cluster: ClusterId, now: WallTime) -> ArchiveResult<bool> {
    let (expired, valid): (Vec<_>, Vec<_>) =
        list_pins(store, cluster)?.into_iter().partition(|(.., expiry)| *expiry < now);
    if valid.is_empty() && !expired.is_empty() {
        store.delete_objects(&expired.into_iter().map(|(name, ..)| name).collect::<Vec<_>>())?;
    }
    Ok(!valid.is_empty())
}
