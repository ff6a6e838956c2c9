//! What the names of a partition's objects show: which snapshots the log continues, and for how long.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rushkv_types::retention::LogCursor;
use rushkv_types::{Version, WallTime};

use crate::names::PageName;
use crate::{
    ArchiveProgress, ArchiveResult, Exclusion, Generation, LogName, ObjectStore, PartitionDirectory,
    SnapshotName,
};

/// Restorable times.
pub type TimeRange = RangeInclusive<WallTime>;

/// The snapshots and the log objects of a partition, each sorted by generation and version.
pub struct PartitionListing {
    pub(crate) directory: PartitionDirectory,
    /// Those whose pages are all listed.
    pub(crate) snapshots: Vec<SnapshotName>,
    pub(crate) incomplete_snapshots: Vec<SnapshotName>,
    pub(crate) pages: Vec<PageName>,
    pub(crate) exclusions: Vec<Exclusion>,
    pub(crate) logs: Vec<LogName>,
}

/// A snapshot, and the log that follows it without a gap.
#[derive(Clone, Debug)]
pub struct Chain {
    /// The snapshot.
    pub snapshot: SnapshotName,
    /// Consecutive objects, which may overlap.
    pub logs: Vec<LogName>,
    /// The log has every write that was acknowledged up to this time.
    pub end_time: WallTime,
    /// The first version of a log object that was uploaded and is missing.
    pub missing_version: Option<Version>,
}

impl Chain {
    /// Returns the cursor after the last write.
    pub fn get_cursor(&self) -> LogCursor {
        self.logs.last().map_or(self.snapshot.cursor, |log| log.cursor)
    }

    /// Returns the times that it can restore, which may be none.
    pub fn get_range(&self) -> TimeRange {
        self.snapshot.time..=self.end_time
    }
}

impl PartitionListing {
    /// Lists all snapshots and the whole log.
    pub fn read_all(store: &dyn ObjectStore, directory: PartitionDirectory) -> ArchiveResult<Self> {
        Self::read_snapshots(store, directory)?.read_logs(store, "")
    }

    /// Lists all snapshots, and only the log that [`Self::list_last_chains`] needs for `generation`, or for all.
    pub fn read_recent(
        store: &dyn ObjectStore,
        directory: PartitionDirectory,
        generation: Option<Generation>,
    ) -> ArchiveResult<Self> {
        let listing = Self::read_snapshots(store, directory)?;
        let chains = listing.list_last_chains().into_iter();
        let first_snapshot = chains
            .map(|chain| chain.snapshot)
            .find(|snapshot| generation.is_none_or(|generation| snapshot.generation == generation));
        let offset =
            first_snapshot.map(|snapshot| snapshot.generation.format_prefix(snapshot.cursor.entry.version));
        listing.read_logs(store, &offset.unwrap_or_default())
    }

    /// Returns the chain of each generation's latest complete snapshot, without an end time.
    pub fn list_last_chains(&self) -> Vec<Chain> {
        let generations = self.snapshots.chunk_by(|left, right| left.generation == right.generation);
        let snapshots = generations.filter_map(<[_]>::last);
        snapshots.map(|&snapshot| self.follow_snapshot(snapshot, &ArchiveProgress::default())).collect()
    }

    /// Returns the highest [`Generation::sequence`] of any object, or 0.
    pub fn get_max_sequence(&self) -> u64 {
        let generations =
            (self.snapshots.iter().chain(&self.incomplete_snapshots).map(|name| name.generation))
                .chain(self.pages.iter().map(|name| name.generation))
                .chain(self.logs.iter().map(|name| name.generation));
        generations.max().unwrap_or_default().sequence
    }

    /// Returns whether a snapshot lacks a page.
    pub fn has_incomplete_snapshot(&self) -> bool {
        !self.incomplete_snapshots.is_empty()
    }

    fn read_snapshots(store: &dyn ObjectStore, directory: PartitionDirectory) -> ArchiveResult<Self> {
        let names = store.list_objects(&directory.format_directory("snapshots"), "")?;
        let mut snapshots: Vec<_> =
            names.iter().filter_map(|(name, _)| SnapshotName::parse_name(name)).collect();
        snapshots.sort_by_key(|name| (name.generation, name.cursor.entry.version, name.time));
        // The pages are written before their snapshot, so they are listed after it.
        let (mut pages, mut byte_counts) = (Vec::new(), BTreeMap::<_, u64>::new());
        for (name, byte_count) in store.list_objects(&directory.format_directory("pages"), "")? {
            let Some(page) = PageName::parse_name(&name) else { continue };
            *byte_counts.entry(PageName { index: 0, ..page }).or_default() += byte_count;
            pages.push(page);
        }
        let (snapshots, incomplete_snapshots) = snapshots.into_iter().partition(|snapshot| {
            byte_counts.get(&snapshot.get_page_name(0)).copied().unwrap_or(0) >= snapshot.byte_count
        });
        let exclusions = names.iter().filter_map(|(name, _)| Exclusion::parse_name(name)).collect();
        Ok(Self { directory, snapshots, incomplete_snapshots, pages, exclusions, logs: Vec::new() })
    }

    fn read_logs(mut self, store: &dyn ObjectStore, offset: &str) -> ArchiveResult<Self> {
        let names = store.list_objects(&self.directory.format_directory("log"), offset)?;
        self.logs =
            names.iter().filter_map(|(name, byte_count)| LogName::parse_name(name, *byte_count)).collect();
        self.logs.sort_by_key(|name| (name.generation, name.cursor.entry.version, name.previous_version));
        Ok(self)
    }

    /// Returns the stored size of the snapshots and the log.
    pub fn get_byte_count(&self) -> u64 {
        let snapshot_bytes: u64 = self.snapshots.iter().map(|name| name.byte_count).sum();
        snapshot_bytes + self.logs.iter().map(|name| name.byte_count).sum::<u64>()
    }

    pub(crate) fn follow_snapshot(&self, snapshot: SnapshotName, progress: &ArchiveProgress) -> Chain {
        let (generation, mut version) = (snapshot.generation, snapshot.cursor.entry.version);
        let first_index = self
            .logs
            .partition_point(|log| (log.generation, log.cursor.entry.version) <= (generation, version));
        let mut chain = Chain { snapshot, logs: Vec::new(), end_time: 0, missing_version: None };
        let mut uploaded_version = version;
        // An object that does not connect now ends before any later one that does.
        for log in self.logs[first_index..].iter().take_while(|log| log.generation == generation) {
            uploaded_version = log.cursor.entry.version;
            if log.previous_version <= version && version < uploaded_version {
                // A later write may have the same time.
                (version, chain.end_time) =
                    (uploaded_version, chain.end_time.max(log.last_time.saturating_sub(1)));
                chain.logs.push(*log);
            }
        }
        match progress.find_mark(self.directory.partition, generation) {
            Some((time, marked_version)) if marked_version <= version => {
                chain.end_time = chain.end_time.max(time)
            }
            Some((_, marked_version)) => uploaded_version = marked_version,
            None => {}
        }
        Chain { missing_version: (uploaded_version > version).then_some(version + 1), ..chain }
    }

    /// Iterates over the chain of each snapshot, from the earliest on.
    pub fn iter_chains<'a>(
        &'a self,
        progress: &'a ArchiveProgress,
    ) -> impl DoubleEndedIterator<Item = Chain> + 'a {
        self.snapshots.iter().map(|&snapshot| self.follow_snapshot(snapshot, progress))
    }

    /// Returns the restorable times as sorted and disjoint ranges.
    pub fn list_ranges(&self, progress: &ArchiveProgress) -> Vec<TimeRange> {
        let mut ranges: Vec<_> = self.iter_chains(progress).map(|chain| chain.get_range()).collect();
        ranges.retain(|range| !range.is_empty());
        ranges.sort_by_key(|range| *range.start());
        ranges.dedup_by(|later, kept| {
            let is_connected = *later.start() <= kept.end() + 1;
            if is_connected {
                *kept = *kept.start()..=*kept.end().max(later.end());
            }
            is_connected
        });
        self.exclusions.iter().fold(ranges, |ranges, exclusion| {
            ranges.iter().flat_map(|range| exclusion.split_range(range)).collect()
        })
    }
}

/// Returns the times that are in both lists of sorted and disjoint ranges.
pub fn intersect_ranges(left: &[TimeRange], right: &[TimeRange]) -> Vec<TimeRange> {
    let intersect =
        |left: &TimeRange, right: &TimeRange| *left.start().max(right.start())..=*left.end().min(right.end());
    let ranges = left.iter().flat_map(|left| right.iter().map(move |right| intersect(left, right)));
    ranges.filter(|range| !range.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use rushkv_types::{EntryId, Epoch, PartitionId};

    use super::*;

    fn build_cursor(version: u64) -> LogCursor {
        LogCursor {
            entry: EntryId { epoch: Epoch::FIRST, version: Version(version) },
            ..LogCursor::default()
        }
    }

    /// Builds a listing in which the time of each write is ten times its version.
    fn build_listing(snapshot_versions: &[u64], logs: &[(u64, u64)]) -> PartitionListing {
        let generation = Generation::default();
        let build_snapshot = |&version: &u64| SnapshotName {
            generation,
            cursor: build_cursor(version),
            time: version * 10,
            byte_count: 0,
        };
        let build_log = |&(previous, last): &(u64, u64)| LogName {
            generation,
            previous_version: Version(previous),
            cursor: build_cursor(last),
            last_time: last * 10,
            byte_count: 0,
        };
        PartitionListing {
            directory: PartitionDirectory {
                cluster: rushkv_types::ClusterId(1),
                partition: PartitionId::FIRST,
            },
            snapshots: snapshot_versions.iter().map(build_snapshot).collect(),
            incomplete_snapshots: Vec::new(),
            pages: Vec::new(),
            exclusions: Vec::new(),
            logs: logs.iter().map(build_log).collect(),
        }
    }

    #[test]
    fn no_range_spans_a_missing_object() {
        let listing = build_listing(&[2, 25], &[(0, 5), (3, 8), (5, 10), (15, 20), (20, 30)]);
        let mut progress = ArchiveProgress::default();
        progress.record_mark(PartitionId::FIRST, Generation::default(), 500, Version(30));
        assert_eq!(listing.list_ranges(&progress), [20..=99, 250..=500]);
        let missing_versions: Vec<_> =
            listing.iter_chains(&progress).map(|chain| chain.missing_version).collect();
        assert_eq!(missing_versions, [Some(Version(11)), None]);
    }

    #[test]
    fn end_of_the_archive_follows_the_snapshot_with_the_highest_version() {
        let mut listing = build_listing(&[5, 10], &[(10, 12)]);
        listing.snapshots[0].time = 1_000;
        let plan = listing.plan_restore(&ArchiveProgress::default(), None).unwrap().unwrap();
        assert_eq!(plan.chain.get_cursor(), build_cursor(12));
    }

    #[test]
    fn progress_reveals_the_loss_of_the_last_object() {
        let (listing, mut progress) = (build_listing(&[0], &[(0, 5)]), ArchiveProgress::default());
        progress.record_mark(PartitionId::FIRST, Generation::default(), 500, Version(9));
        assert_eq!(listing.list_ranges(&progress), [0..=49]);
        assert_eq!(listing.iter_chains(&progress).next().unwrap().missing_version, Some(Version(6)));
    }
}
