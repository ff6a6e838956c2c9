//! Deletes the objects that no restorable time within the retention needs.

use rushkv_types::{Version, WallTime};

use crate::names::PageName;
use crate::{ArchiveResult, Generation, ObjectStore, PartitionDirectory, PartitionListing};

/// No upload of a snapshot takes this long, so older pages without a snapshot are abandoned.
const MAX_UPLOAD_MS: u64 = 24 * 3_600_000;

impl PartitionListing {
    /// Returns the version before which `generation` is not needed from `min_time` on, or `None` if it is not at all.
    fn find_needed_version(
        &self,
        generation: Generation,
        own_generation: Generation,
        min_time: WallTime,
    ) -> Option<Version> {
        let mut snapshots = self.snapshots.iter().filter(|snapshot| snapshot.generation == generation);
        // A deposed primary may have started a later generation that nobody continues.
        let is_replaced = self.snapshots.iter().any(|snapshot| {
            generation < snapshot.generation
                && snapshot.generation <= own_generation
                && snapshot.time <= min_time
        });
        let has_recent_object = snapshots.clone().any(|snapshot| snapshot.time > min_time)
            || self.logs.iter().any(|log| log.generation == generation && log.last_time > min_time);
        let base = snapshots.rfind(|snapshot| snapshot.time <= min_time);
        (has_recent_object || !is_replaced)
            .then(|| base.map_or(Version::NONE, |snapshot| snapshot.cursor.entry.version))
    }
}

/// Keeps what restores the times from `now - retention_ms` on. The caller writes `own_generation`.
pub fn prune_partition(
    store: &dyn ObjectStore,
    (directory, own_generation): (PartitionDirectory, Generation),
    now: WallTime,
    retention_ms: u64,
) -> ArchiveResult<()> {
    let (listing, min_time) =
        (PartitionListing::read_all(store, directory)?, now.saturating_sub(retention_ms));
    let generations = listing
        .snapshots
        .iter()
        .map(|name| name.generation)
        .chain(listing.logs.iter().map(|name| name.generation));
    let needed_versions: std::collections::BTreeMap<_, _> =
        std::collections::BTreeSet::from_iter(generations)
            .into_iter()
            .map(|generation| (generation, listing.find_needed_version(generation, own_generation, min_time)))
            .collect();
    let (kept_snapshots, old_snapshots): (Vec<_>, Vec<_>) = (listing.snapshots.iter()).partition(|name| {
        needed_versions[&name.generation].is_some_and(|version| name.cursor.entry.version >= version)
    });
    // No listed snapshot may lack a page or its log.
    store.delete_objects(
        &old_snapshots.iter().map(|name| directory.format_snapshot(name)).collect::<Vec<_>>(),
    )?;
    let old_logs = (listing.logs.iter()).filter(|name| {
        needed_versions[&name.generation].is_none_or(|version| name.cursor.entry.version <= version)
    });
    let pages = store.list_objects(&directory.format_directory("pages"), "")?;
    let old_pages = pages.iter().filter_map(|(name, _)| PageName::parse_name(name)).filter(|page| {
        old_snapshots.iter().any(|snapshot| page.belongs_to(snapshot))
            || page.time + MAX_UPLOAD_MS < now
                && !kept_snapshots.iter().any(|snapshot| page.belongs_to(snapshot))
    });
    let names = old_logs
        .map(|name| directory.format_log(name))
        .chain(old_pages.map(|page| directory.format_page(page)));
    store.delete_objects(&names.collect::<Vec<_>>())
}
