//! Pruning and the planning of restores, on a store in memory.

use std::collections::BTreeMap;
use std::sync::Mutex;

use rushkv_commands::{Change, Header, Key, MutationBuffer, ObjectType};
use rushkv_store::{MemoryEngine, WriteApplier};
use rushkv_types::retention::LogCursor;
use rushkv_types::storage::Engine;
use rushkv_types::{ClusterId, EntryId, Epoch, PartitionId, ReplicaId, StoreId, Version};

use super::*;

const MAX_OBJECT_COUNT: usize = 8;
const DAY_MS: u64 = 86_400_000;
const DIRECTORY: PartitionDirectory =
    PartitionDirectory { cluster: ClusterId(1), partition: PartitionId::FIRST };

#[derive(Debug, Default)]
struct MemoryStore(Mutex<BTreeMap<String, Vec<u8>>>);

impl ObjectStore for MemoryStore {
    fn put_object(&self, name: &str, bytes: Vec<u8>) -> ArchiveResult<()> {
        let mut objects = self.0.lock().unwrap();
        if objects.len() == MAX_OBJECT_COUNT {
            return Err(ArchiveError::Store("the store is full".to_owned()));
        }
        objects.insert(name.to_owned(), bytes);
        Ok(())
    }

    fn get_objects(&self, names: &[String]) -> ArchiveResult<Vec<Option<Vec<u8>>>> {
        Ok(names.iter().map(|name| self.0.lock().unwrap().get(name).cloned()).collect())
    }

    fn list_objects(&self, directory: &str, offset: &str) -> ArchiveResult<Vec<(String, u64)>> {
        let (objects, prefix) = (self.0.lock().unwrap(), format!("{directory}/"));
        let objects = (objects.iter())
            .filter_map(|(name, bytes)| Some((name.strip_prefix(&prefix)?.to_owned(), bytes.len() as u64)));
        Ok(objects.filter(|(name, _)| name.as_str() > offset).collect())
    }

    fn read_modification_time(&self, _: &str) -> ArchiveResult<Option<WallTime>> {
        Ok(None)
    }

    fn delete_objects(&self, names: &[String]) -> ArchiveResult<()> {
        self.0.lock().unwrap().retain(|name, _| !names.contains(name));
        Ok(())
    }
}

fn build_generation(sequence: u64) -> Generation {
    Generation { sequence, epoch: Epoch::FIRST }
}

fn build_cursor(version: u64) -> LogCursor {
    LogCursor { entry: EntryId { epoch: Epoch::FIRST, version: Version(version) }, ..LogCursor::default() }
}

/// The time of each write is its version in days.
impl MemoryStore {
    /// Returns the names of the snapshot and of its page.
    fn add_snapshot(&self, sequence: u64, version: u64) -> [String; 2] {
        let (generation, cursor) = (build_generation(sequence), build_cursor(version));
        let snapshot = SnapshotName { generation, cursor, time: version * DAY_MS, byte_count: 1 };
        let names = [DIRECTORY.format_snapshot(&snapshot), DIRECTORY.format_page(snapshot.get_page_name(0))];
        names.iter().for_each(|name| self.put_object(name, vec![0]).unwrap());
        names
    }

    fn add_log(&self, sequence: u64, previous_version: u64, version: u64) {
        let (generation, previous_version) = (build_generation(sequence), Version(previous_version));
        let (cursor, last_time) = (build_cursor(version), version * DAY_MS);
        let name = LogName { generation, previous_version, cursor, last_time, byte_count: 0 };
        self.put_object(&DIRECTORY.format_log(&name), Vec::new()).unwrap();
    }

    fn read_listing(&self) -> PartitionListing {
        PartitionListing::read_all(self, DIRECTORY).unwrap()
    }

    /// Prunes with a retention of two days, and returns the number of remaining objects.
    fn prune_on_day(&self, day: u64) -> usize {
        self.read_listing().prune_objects(self, build_generation(1), day * DAY_MS, 2 * DAY_MS).unwrap();
        self.0.lock().unwrap().len()
    }
}

#[test]
fn pruning_keeps_the_pages_of_a_snapshot_that_the_listing_lacks() {
    let store = MemoryStore::default();
    let [snapshot, _] = store.add_snapshot(1, 1);
    store.delete_objects(&[snapshot]).unwrap();
    assert_eq!(store.prune_on_day(20), 1);
    store.add_snapshot(1, 5);
    assert_eq!(store.prune_on_day(20), 2);
}

#[test]
fn snapshot_without_its_pages_is_not_restorable_and_replaces_nothing() {
    let store = MemoryStore::default();
    let ([_, first_page], [_, second_page]) = (store.add_snapshot(1, 1), store.add_snapshot(1, 5));
    store.add_log(1, 1, 5);
    store.add_log(1, 5, 9);
    store.delete_objects(&[second_page]).unwrap();
    assert_eq!(store.prune_on_day(20), 5);
    let progress = ArchiveProgress::default();
    let plan = store.read_listing().plan_restore(&progress, Some(7 * DAY_MS)).unwrap().unwrap();
    assert_eq!(plan.chain.snapshot.cursor, build_cursor(1));
    store.delete_objects(&[first_page]).unwrap();
    assert_eq!(store.read_listing().list_ranges(&progress), []);
}

#[test]
fn pin_suspends_the_pruning_until_it_is_deleted_or_expires() {
    for should_delete in [true, false] {
        let (store, pin) =
            (MemoryStore::default(), Pin { cluster: DIRECTORY.cluster, target: ClusterId(2), restore_id: 7 });
        store.add_snapshot(1, 1);
        store.add_log(1, 1, 5);
        store.add_snapshot(1, 5);
        pin.create_object(&store, 20 * DAY_MS).unwrap();
        assert_eq!((store.prune_on_day(20), list_clusters(&store).unwrap().len()), (6, 0));
        if should_delete {
            pin.delete_objects(&store).unwrap();
        }
        assert_eq!(store.prune_on_day(if should_delete { 20 } else { 28 }), 2);
    }
}

#[test]
fn resumption_ignores_what_was_archived_after_the_first_run() {
    let store = MemoryStore::default();
    store.add_snapshot(1, 1);
    store.add_log(1, 1, 5);
    let end =
        store.read_listing().plan_restore(&ArchiveProgress::default(), None).unwrap().unwrap().get_end();
    store.add_log(1, 5, 9);
    store.add_snapshot(1, 9);
    let plan = store.read_listing().plan_resumption(None, end).unwrap();
    assert_eq!((plan.get_end(), plan.chain.get_cursor()), (end, build_cursor(5)));
}

#[test]
fn damaged_snapshot_is_replaced_by_an_earlier_one_whose_log_has_the_same_end() {
    let store = MemoryStore::default();
    let [first, _] = [1, 5].map(|version| {
        let (generation, cursor) = (build_generation(1), build_cursor(version));
        let name = SnapshotName { generation, cursor, time: version * DAY_MS, byte_count: 0 };
        store.put_object(&DIRECTORY.format_snapshot(&name), vec![0]).unwrap();
        name
    });
    let (generation, cursor) = (first.generation, build_cursor(5));
    let log =
        LogName { generation, previous_version: Version(1), cursor, last_time: 5 * DAY_MS, byte_count: 0 };
    encoding::put_value(&store, &DIRECTORY.format_log(&log), Vec::<u8>::new()).unwrap();
    let plan_restore = || {
        let listing = store.read_listing();
        let plan = listing.plan_restore(&ArchiveProgress::default(), None).unwrap().unwrap();
        listing.find_intact_plan(&store, &KeySelection::All, plan)
    };
    assert!(matches!(plan_restore(), Err(ArchiveError::Damaged(_))));
    encoding::put_value(&store, &DIRECTORY.format_snapshot(&first), upload::Manifest::new()).unwrap();
    let (plan, _) = plan_restore().unwrap();
    assert_eq!((plan.chain.snapshot, plan.get_end().version), (first, Version(5)));
}

#[test]
fn end_of_the_archive_is_refused_if_later_writes_have_no_snapshot() {
    let store = MemoryStore::default();
    store.add_snapshot(1, 1);
    store.add_log(1, 1, 5);
    store.add_log(2, 7, 9);
    let error = store.read_listing().plan_restore(&ArchiveProgress::default(), None).unwrap_err();
    assert!(error.to_string().contains("no snapshot precedes"), "{error}");
}

#[test]
fn damaged_progress_object_is_skipped() {
    let (store, mut progress) = (MemoryStore::default(), ArchiveProgress::default());
    progress.partition_count = 4;
    assert!(progress.upload_marks(&store, (DIRECTORY.cluster, StoreId(1)), None).unwrap());
    store.put_object(&format!("progress/{}-{}", DIRECTORY.cluster, StoreId(2)), Vec::new()).unwrap();
    let (stored, errors) = ArchiveProgress::read_cluster(&store, DIRECTORY.cluster).unwrap();
    assert_eq!((stored, errors.len()), (progress, 1));
}

#[test]
fn time_that_two_generations_cover_has_the_first_and_an_overlap() {
    let (store, progress) = (MemoryStore::default(), ArchiveProgress::default());
    store.add_snapshot(1, 1);
    store.add_log(1, 1, 9);
    store.add_snapshot(2, 3);
    store.add_log(2, 3, 6);
    let listing = store.read_listing();
    for (day, expected) in
        [(Some(2), vec![]), (Some(4), vec![[1, 2]]), (Some(7), vec![]), (None, vec![[1, 2]])]
    {
        let plan = listing.plan_restore(&progress, day.map(|day| day * DAY_MS)).unwrap().unwrap();
        assert_eq!(plan.get_end().generation, build_generation(1));
        let overlaps = listing.list_overlaps(&progress, &plan).into_iter();
        let sequences: Vec<_> =
            overlaps.map(|pair| pair.map(|plan| plan.get_end().generation.sequence)).collect();
        assert_eq!(sequences, expected, "{day:?}");
    }
}

#[test]
fn snapshot_that_fills_the_store_deletes_its_pages() {
    let (store, engine, replica) = (MemoryStore::default(), MemoryEngine::new(), ReplicaId(1));
    let (mut applier, mut mutations) = (WriteApplier::new(&engine, replica, None), MutationBuffer::default());
    for index in 0..2 * MAX_OBJECT_COUNT {
        let header = Header {
            object_type: ObjectType::String,
            expires_at: None,
            version: Version(1),
            member_count: 0,
            value: b"value",
        };
        mutations.push_change(Key::from_user(index.to_string().as_bytes()), Change::PutHeader(header));
    }
    applier.push_write(false, mutations.as_bytes()).and_then(|()| applier.flush_writes()).unwrap();
    let mut upload = SnapshotUpload::new(
        (DIRECTORY, build_generation(1)),
        (replica, engine.open_snapshot()),
        build_cursor(1),
        (Default::default(), DAY_MS..=DAY_MS),
    );
    let page_count =
        std::iter::repeat_with(|| upload.upload_page(&store, &engine, 1)).take_while(Result::is_ok).count();
    assert_eq!((page_count, store.0.lock().unwrap().len()), (MAX_OBJECT_COUNT, 0));
}
