//! Deletes the objects that no restorable time within the retention needs.
//!
//! Only a complete snapshot in the listing proves an object unnecessary. The absence of an object proves nothing.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use rushkv_types::{Version, WallTime};

use crate::pins::expire_pins;
use crate::{ArchiveResult, Generation, ObjectStore, PartitionListing, SnapshotName};

/// No upload of a snapshot takes this long, so older pages without a snapshot are abandoned.
const MAX_UPLOAD_MS: u64 = 24 * 3_600_000;

impl PartitionListing {
    /// Returns `None` if `generation` is not needed from `min_time` on. Otherwise it returns the version of its *base*, which is
    /// the latest snapshot up to that time, if there is one.
    fn find_needed_version(
        &self,
        generation: Generation,
        own_generation: Generation,
        min_time: WallTime,
    ) -> Option<Option<Version>> {
        let mut snapshots = self.snapshots.iter().filter(|snapshot| snapshot.generation == generation);
        // A deposed primary may have started another generation that nobody continues.
        let is_replaced = generation < own_generation
            && (self.snapshots.iter())
                .any(|snapshot| snapshot.generation == own_generation && snapshot.time <= min_time);
        let has_recent_object = snapshots.clone().any(|snapshot| snapshot.time > min_time)
            || self.logs.iter().any(|log| log.generation == generation && log.last_time > min_time);
        let base = snapshots.rfind(|snapshot| snapshot.time <= min_time);
        (has_recent_object || !is_replaced).then(|| base.map(|snapshot| snapshot.cursor.entry.version))
    }

    /// Keeps what restores the times from `now - retention_ms` on, and everything while a restore has a pin. The listing
    /// must be that of [`Self::read_all`], and show the unbroken chain of `own_generation`, which the caller writes.
    /// Returns whether a pin has kept objects.
    pub fn prune_objects(
        &self,
        store: &dyn ObjectStore,
        own_generation: Generation,
        now: WallTime,
        retention_ms: u64,
    ) -> ArchiveResult<bool> {
        let (directory, min_time) = (self.directory, now.saturating_sub(retention_ms));
        let mut needed_versions = BTreeMap::new();
        let mut compare_with_base = |generation: Generation, version: Version| {
            let find_version = || self.find_needed_version(generation, own_generation, min_time);
            match *needed_versions.entry(generation).or_insert_with(find_version) {
                None => Ordering::Less,
                Some(None) => Ordering::Greater,
                Some(Some(base_version)) => version.cmp(&base_version),
            }
        };
        let (old_snapshots, kept_snapshots): (Vec<&SnapshotName>, Vec<_>) = (self.snapshots.iter())
            .chain(&self.incomplete_snapshots)
            .partition(|name| compare_with_base(name.generation, name.cursor.entry.version).is_lt());
        let old_logs = (self.logs.iter())
            .filter(|name| compare_with_base(name.generation, name.cursor.entry.version).is_le());
        let mut names: Vec<_> = old_logs.map(|name| directory.format_log(name)).collect();
        let old_pages = self.pages.iter().filter(|page| {
            // A snapshot with the version of the base has the same keys.
            old_snapshots.iter().any(|snapshot| page.belongs_to(snapshot))
                || page.time + MAX_UPLOAD_MS.max(retention_ms) < now
                    && compare_with_base(page.generation, page.version).is_le()
                    && !kept_snapshots.iter().any(|snapshot| page.belongs_to(snapshot))
        });
        names.extend(old_pages.map(|page| directory.format_page(*page)));
        let old_exclusions = self.exclusions.iter().filter(|exclusion| {
            exclusion.end < min_time && kept_snapshots.iter().all(|snapshot| exclusion.end < snapshot.time)
        });
        names.extend(old_exclusions.map(|exclusion| exclusion.format_name(directory)));
        // A restore lists the archive after it has created its pin, so the pins are read last.
        let has_old_objects = !names.is_empty() || !old_snapshots.is_empty();
        if !has_old_objects || expire_pins(store, directory.cluster, now)? {
            return Ok(has_old_objects);
        }
        // No listed snapshot may lack a page or its log.
        store.delete_objects(
            &old_snapshots.iter().map(|name| directory.format_snapshot(name)).collect::<Vec<_>>(),
        )?;
        store.delete_objects(&names).map(|()| false)
    }
}
