//! Writes log objects and snapshots.

use std::ops::RangeInclusive;

use rushkv_replication::RetainedLog;
use rushkv_store::{PageCursor, Reservation, StoredProgress, read_stored_progress};
use rushkv_types::retention::{LogCursor, LogGap};
use rushkv_types::standby::UncopiedPeriod;
use rushkv_types::storage::{Engine, SnapshotId, StorageResult};
use rushkv_types::{ReplicaId, Slot, Version, WallTime};

use crate::encoding::put_value;
use crate::{
    ArchiveProgress, ArchiveResult, Exclusion, ExclusionCause, Generation, LogName, ObjectStore,
    PartitionDirectory, SnapshotName,
};

/// The value of a snapshot's object: the slots of the keys in each page. From release 0.5.0 on, the highest version that a key
/// can have had follows it, which release 0.4.0 ignores.
pub(crate) type Manifest = Vec<RangeInclusive<Slot>>;

/// Uploads about `max_bytes` from the start of `log` as one object. `get_max_time` returns a time that no clock had
/// reached when a version was committed.
/// Returns `None` if `reservation` is denied.
pub fn upload_log(
    (store, engine): (&dyn ObjectStore, &dyn Engine),
    (directory, generation): (PartitionDirectory, Generation),
    (log, reservation): (RetainedLog, &Reservation),
    (max_bytes, get_max_time): (usize, impl Fn(Version) -> WallTime),
) -> ArchiveResult<Result<Option<LogName>, LogGap>> {
    let mut reader = rushkv_store::WriteReader::default();
    let start = match log.visit_entries(engine, &mut |entry, payload| {
        Ok(reservation.reserve_writes(reader.byte_count + payload.len())
            && reader.push_bounded(entry, payload, max_bytes, |_| true)?)
    })? {
        Ok(start) => start,
        Err(gap) => return Ok(Err(gap)),
    };
    if reservation.is_denied() {
        return Ok(Ok(None));
    }
    // The request to the store can take long, and a checkpoint may trim these entries meanwhile.
    drop(log);
    let last_entry = reader.last_entry.unwrap_or(start.entry);
    if let Some(start) = reader.seeding_time {
        // A page has the writes up to the time at which it was read. The next object may start with the end of the seeding.
        let max_time = get_max_time(reader.seeding_end.unwrap_or(last_entry.version + 1));
        Exclusion { cause: ExclusionCause::Seeding, start, end: max_time.max(start) }
            .upload_object(store, directory)?;
    }
    for period in &reader.uncopied_periods {
        exclude_period(store, (directory, generation), start.entry.version, *period)?;
    }
    let name = LogName {
        generation,
        previous_version: start.entry.version,
        cursor: LogCursor { entry: last_entry, ..start },
        last_time: reader.writes.last().map_or(0, |write| write.time),
        byte_count: 0,
    };
    let byte_count = put_value(store, &directory.format_log(&name), reader.writes)?;
    Ok(Ok(Some(LogName { byte_count, ..name })))
}

/// Excludes `period`, which an entry after `version` has ended.
fn exclude_period(
    store: &dyn ObjectStore,
    (directory, generation): (PartitionDirectory, Generation),
    version: Version,
    UncopiedPeriod { mut start, end, was_inactive }: UncopiedPeriod,
) -> ArchiveResult<()> {
    // Only the marks show for how long an idle partition has been up to date.
    if was_inactive
        && let (progress, _) = ArchiveProgress::read_cluster(store, directory.cluster)?
        && let Some((time, marked_version)) = progress.find_mark(directory.partition, generation)
        && marked_version <= version
    {
        start = start.max(time + 1).min(end);
    }
    Exclusion { cause: ExclusionCause::Uncopied, start, end }.upload_object(store, directory)
}

/// The upload of one engine snapshot, page by page.
pub struct SnapshotUpload {
    directory: PartitionDirectory,
    name: SnapshotName,
    pages: PageCursor,
    manifest: Manifest,
    max_key_version: Version,
    /// Is written before the first page.
    exclusion: Option<Exclusion>,
    /// The snapshot, which the caller closes.
    pub snapshot: SnapshotId,
}

impl SnapshotUpload {
    /// Prepares the upload of `replica`, whose keys in `snapshot` hold exactly the writes before `cursor`. The true time is
    /// within `clock_times`.
    pub fn new(
        (directory, generation): (PartitionDirectory, Generation),
        (replica, snapshot): (ReplicaId, SnapshotId),
        cursor: LogCursor,
        (progress, clock_times): (StoredProgress, RangeInclusive<WallTime>),
    ) -> Self {
        let time = progress.time.max(*clock_times.start());
        // The archive may lack the entries of this seeding, from which `upload_log` would exclude it.
        let exclusion = progress.is_seeding.then(|| Exclusion {
            cause: ExclusionCause::Seeding,
            start: progress.time,
            end: time.max(*clock_times.end()),
        });
        let name = SnapshotName { generation, cursor, time, byte_count: 0 };
        Self {
            directory,
            name,
            pages: PageCursor::new(replica, snapshot),
            manifest: Manifest::new(),
            max_key_version: cursor.entry.version + progress.version_offset,
            exclusion,
            snapshot,
        }
    }

    /// Returns the name, without the size until the upload has ended.
    pub fn get_name(&self) -> SnapshotName {
        self.name
    }

    /// Opens a snapshot of `engine`, and returns it with the progress of `replica`.
    pub fn open_snapshot(
        engine: &dyn Engine,
        replica: ReplicaId,
    ) -> StorageResult<(SnapshotId, StoredProgress)> {
        read_stored_progress(engine, replica).map(|progress| (engine.open_snapshot(), progress))
    }

    /// Deletes the pages so far, unless an earlier attempt with the same name is complete.
    fn delete_pages(&self, store: &dyn ObjectStore) -> ArchiveResult<()> {
        let snapshots = store.list_objects(&self.directory.format_directory("snapshots"), "")?;
        let mut snapshots = snapshots.iter().filter_map(|(name, _)| SnapshotName::parse_name(name));
        if snapshots.any(|snapshot| self.name.get_page_name(0).belongs_to(&snapshot)) {
            return Ok(());
        }
        let pages = (0..=self.manifest.len() as u64).map(|index| self.name.get_page_name(index));
        store.delete_objects(&pages.map(|page| self.directory.format_page(page)).collect::<Vec<_>>())
    }

    /// Uploads the next page of about `max_bytes`, and returns its uncompressed size. After the last page it completes the
    /// snapshot, and also returns its name. It cannot continue after an error.
    pub fn upload_page(
        &mut self,
        store: &dyn ObjectStore,
        engine: &dyn Engine,
        max_bytes: usize,
    ) -> ArchiveResult<(usize, Option<SnapshotName>)> {
        self.exclusion.take().map_or(Ok(()), |exclusion| exclusion.upload_object(store, self.directory))?;
        let page = self.pages.read_page(engine, max_bytes)?;
        let page_bytes = page.as_ref().map_or(0, |page| page.mutations.len());
        if let Some(page) = page {
            let name = self.directory.format_page(self.name.get_page_name(self.manifest.len() as u64));
            // The pages of repeated attempts would keep a full store full. Pruning deletes those that remain.
            self.name.byte_count +=
                put_value(store, &name, page.mutations).inspect_err(|_| _ = self.delete_pages(store))?;
            self.manifest.push(page.slots);
        }
        if !self.pages.is_finished() {
            return Ok((page_bytes, None));
        }
        put_value(
            store,
            &self.directory.format_snapshot(&self.name),
            (&self.manifest, self.max_key_version),
        )?;
        Ok((page_bytes, Some(self.name)))
    }
}
