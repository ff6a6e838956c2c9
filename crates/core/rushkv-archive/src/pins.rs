//! Pins, which suspend the pruning while a restore needs the archive.
//!
//! A pin is an empty object, whose name has its expiry. It is beside the progress objects, because the servers own that
//! directory, and could not read one that another account has created.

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
    /// Equal for the runs that continue each other.
    pub restore_id: u64,
}

/// Returns the full name, the restore id and the expiry of each pin of `cluster`.
fn list_pins(store: &dyn ObjectStore, cluster: ClusterId) -> ArchiveResult<Vec<(String, u64, WallTime)>> {
    let prefix = format!("pin.{cluster}.");
    let parse_name = |(name, _): (String, u64)| {
        let (restore_id, expiry) = name.strip_prefix(&prefix)?.split_once('.')?;
        Some((format!("{DIRECTORY}/{name}"), restore_id.parse().ok()?, expiry.parse().ok()?))
    };
    Ok(store.list_objects(DIRECTORY, "")?.into_iter().filter_map(parse_name).collect())
}

impl Pin {
    /// Creates the pin, or extends it.
    pub fn create_object(self, store: &dyn ObjectStore, now: WallTime) -> ArchiveResult<()> {
        let (Self { cluster, restore_id }, expiry) = (self, now + PIN_DURATION_MS);
        store.put_object(&format!("{DIRECTORY}/pin.{cluster}.{restore_id}.{expiry}"), Vec::new())
    }

    /// Deletes the objects of all runs.
    pub fn delete_objects(self, store: &dyn ObjectStore) -> ArchiveResult<()> {
        let pins = list_pins(store, self.cluster)?.into_iter().filter(|(_, id, _)| *id == self.restore_id);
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
