//! Compares the scans within one object, which read the table files directly, with a model.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rushkv_engine::{EngineSettings, RocksEngine};
use rushkv_runtime::ScanRunner;
use rushkv_types::Random;
use rushkv_types::driver::{AttemptScan, JobOutput, ScanJob, ScanOutcome};
use rushkv_types::storage::{Engine, OBJECT_PREFIX_BYTES, Scan, StorageError, WriteBatch};
use tempfile::TempDir;

type Entries = Vec<(Vec<u8>, Vec<u8>)>;

/// Enough for several partitions of a filter.
const OBJECT_COUNT: u64 = 6_000;
/// One object in this many spans several blocks.
const LARGE_OBJECT_INTERVAL: u64 = 500;
const ELEMENT_END: u64 = 1_000;
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(90);
const MAX_WRITE_COUNT: usize = 1_000;

fn build_key(object: u64, element: u64) -> Vec<u8> {
    [&[1; OBJECT_PREFIX_BYTES - 8][..], &object.to_be_bytes(), &element.to_be_bytes()].concat()
}

fn get_element_count(object: u64) -> u64 {
    if object.is_multiple_of(LARGE_OBJECT_INTERVAL) { 600 } else { 1 + object % 5 }
}

fn push_entry(entries: &mut Entries, limit: usize, key: &[u8], value: &[u8]) -> bool {
    entries.push((key.to_vec(), value.to_vec()));
    entries.len() < limit
}

/// Collects the first `limit` entries of `keys`, without a blocking scan.
struct EntryScan {
    keys: Range<Vec<u8>>,
    limit: usize,
    entries: Entries,
}

impl ScanJob for EntryScan {
    fn get_scan_count(&self) -> usize {
        1
    }

    fn attempt_scan(&mut self, _: usize, attempt: AttemptScan<'_>) -> ScanOutcome {
        self.entries.clear();
        let scan = Scan { start: &self.keys.start, end: &self.keys.end, is_reverse: false, snapshot: None };
        attempt(scan, &mut |key, value| push_entry(&mut self.entries, self.limit, key, value))
    }

    fn finish_job(self: Box<Self>, _: Option<&dyn Engine>) -> JobOutput {
        Box::new(self.entries)
    }
}

struct Fixture {
    runner: RefCell<ScanRunner>,
    engine: Arc<RocksEngine>,
    directory: TempDir,
    model: BTreeMap<Vec<u8>, Vec<u8>>,
    random: Random,
}

impl Fixture {
    fn new(metadata_bytes: usize, uses_direct_io: bool) -> Self {
        // A file system in memory does not support reads that fail instead of blocking.
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let settings = EngineSettings {
            block_cache_bytes: 4 << 20,
            metadata_bytes,
            checkpoint_bytes: 4 << 20,
            uses_direct_io,
        };
        let engine = Arc::new(RocksEngine::open(directory.path(), settings).unwrap());
        Self {
            runner: RefCell::new(ScanRunner::new(engine.clone(), true)),
            engine,
            directory,
            model: BTreeMap::new(),
            random: Random::new(1),
        }
    }

    /// Sets or deletes `percent` of the elements in `keys`, and returns the batch that does so.
    fn draw_batch(&mut self, keys: Range<Vec<u8>>, percent: u64) -> WriteBatch {
        let mut batch = WriteBatch::default();
        let all_keys = (0..OBJECT_COUNT)
            .flat_map(|object| (0..get_element_count(object)).map(move |element| build_key(object, element)));
        for key in all_keys.filter(|key| keys.contains(key)) {
            if self.random.draw_chance(percent, 100) {
                let value = self.random.draw_u64().to_le_bytes().repeat(self.random.draw_below(50) as usize);
                let value = self.random.draw_chance(5, 6).then_some(value);
                batch.push_operation(&[&key], value.as_deref());
                match value {
                    Some(value) => self.model.insert(key, value),
                    None => self.model.remove(&key),
                };
            }
        }
        batch
    }

    /// Fills the last level with tables that start and end inside objects.
    fn import_objects(&mut self) {
        let bounds = [(0, 0), (500, 200), (500, 400), (5_004, 2), (OBJECT_COUNT, 0)]
            .map(|(object, element)| build_key(object, element));
        for range in bounds.windows(2) {
            let batch = self.draw_batch(range[0].clone()..range[1].clone(), 90);
            self.engine.import_parts(&mut |append_part| append_part(&batch), None).unwrap();
        }
    }

    fn write_objects(&mut self, percent: u64) {
        let batch = self.draw_batch(vec![0]..vec![2], percent);
        self.engine.write_batch(&batch).unwrap();
    }

    /// Returns the first `limit` entries of `keys` from a blocking scan, and from an inline scan unless that declines.
    fn scan_keys(
        &self,
        keys: &Range<Vec<u8>>,
        limit: usize,
    ) -> (Result<Entries, StorageError>, Option<Entries>) {
        let scan = Scan { start: &keys.start, end: &keys.end, is_reverse: false, snapshot: None };
        let mut entries = Vec::new();
        let result =
            self.engine.scan_range(scan, &mut |key, value| push_entry(&mut entries, limit, key, value));
        let attempted = self.runner.borrow_mut().run_job(Box::new(EntryScan {
            keys: keys.clone(),
            limit,
            entries: Vec::new(),
        }));
        let inline_entries = *attempted.job.finish_job(None).downcast().unwrap();
        (result.map(|()| entries), (!attempted.has_declined_scan).then_some(inline_entries))
    }

    /// Scans every object in `objects`, and returns the percentage of inline scans that were not declined.
    fn check_objects(&mut self, objects: Range<u64>) -> usize {
        let mut inline_results = Vec::new();
        for object in objects {
            let scan_count = 1 + get_element_count(object) / 30;
            for _ in 0..scan_count {
                let bounds = [0, ELEMENT_END].map(|whole_bound| match self.random.draw_chance(2, 3) {
                    true => build_key(object, whole_bound),
                    false => build_key(object, self.random.draw_below(get_element_count(object) + 1)),
                });
                let keys = bounds.iter().min().unwrap().clone()..bounds.iter().max().unwrap().clone();
                let limit = [1, 40, usize::MAX][self.random.draw_below(3) as usize];
                let expected: Entries = self
                    .model
                    .range(keys.clone())
                    .take(limit)
                    .map(|(key, value)| (key.clone(), value.clone()))
                    .collect();
                let (entries, inline_entries) = self.scan_keys(&keys, limit);
                assert!(entries.as_ref() == Ok(&expected), "blocking scan of {keys:?}, limit {limit}");
                inline_results.push(inline_entries.is_some());
                assert!(
                    inline_entries.is_none_or(|entries| entries == expected),
                    "inline scan of {keys:?}, limit {limit}"
                );
            }
        }
        inline_results.iter().filter(|&&is_inline| is_inline).count() * 100 / inline_results.len()
    }

    fn list_tables(&self) -> Vec<std::path::PathBuf> {
        let paths = std::fs::read_dir(self.directory.path()).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension() == Some("sst".as_ref())).collect()
    }
}

#[test]
fn scans_match_the_model_before_during_and_after_a_compaction() {
    // The second budget has no room for any partition.
    for (metadata_bytes, uses_direct_io) in [(8 << 20, false), (64, false), (8 << 20, true)] {
        let mut fixture = Fixture::new(metadata_bytes, uses_direct_io);
        let check_all_objects = |fixture: &mut Fixture| {
            let inline_percent =
                fixture.check_objects(0..if uses_direct_io { 600 } else { OBJECT_COUNT + 1 });
            assert!(inline_percent >= 90, "only {inline_percent}% of the scans ran inline");
        };
        fixture.import_objects();
        check_all_objects(&mut fixture);
        fixture.write_objects(20);
        check_all_objects(&mut fixture);
        let old_tables = fixture.list_tables();
        // Merges reach those after 2 to about 200 writes, so the timeout applies to each compaction.
        let (mut tables, mut compacted_at, mut write_count) = (old_tables.clone(), Instant::now(), 0);
        while old_tables.iter().all(|path| path.exists()) {
            if tables.iter().any(|path| !path.exists()) {
                compacted_at = Instant::now();
            }
            assert!(
                compacted_at.elapsed() < COMPACTION_TIMEOUT,
                "no compaction has replaced any of {tables:?}"
            );
            assert!(write_count < MAX_WRITE_COUNT, "no compaction has replaced any of {old_tables:?}");
            (tables, write_count) = (fixture.list_tables(), write_count + 1);
            // With open snapshots, the compaction keeps several versions of a key, also in different blocks.
            fixture.engine.open_snapshot();
            fixture.write_objects(5);
            fixture.check_objects(0..600);
        }
        check_all_objects(&mut fixture);
    }
}

#[test]
fn a_scan_that_meets_a_range_deletion_continues_in_rocksdb() {
    let mut fixture = Fixture::new(8 << 20, false);
    fixture.import_objects();
    let mut batch = WriteBatch::default();
    for range in [(500, 0, 500, 300), (500, 100, 500, 150), (500, 450, 900, 1), (990, 0, 990, 1)] {
        let range = build_key(range.0, range.1)..build_key(range.2, range.3);
        fixture.model.retain(|key, _| !range.contains(key));
        batch.delete_range(range);
    }
    fixture.engine.write_batch(&batch).unwrap();
    // A first key in this table is visited before the scan reaches the deletions.
    fixture.write_objects(50);
    fixture.check_objects(0..1_000);
    assert!(fixture.check_objects(1_001..2_000) >= 90);
}

#[test]
fn filters_spare_absent_objects_their_blocks_and_a_damaged_block_is_an_error() {
    let mut fixture = Fixture::new(8 << 20, false);
    let get_keys = |object| build_key(object, 0)..build_key(object, ELEMENT_END);
    // Objects 78 and 80 are in the fifth block.
    let mut batch = WriteBatch::default();
    (0..200).step_by(2).for_each(|object| batch.push_operation(&[&build_key(object, 0)], Some(&[0; 1_000])));
    fixture.engine.write_batch(&batch).unwrap();
    OpenOptions::new()
        .write(true)
        .open(&fixture.list_tables()[0])
        .unwrap()
        .write_all_at(b"damage", 40_000)
        .unwrap();
    let (result, inline_entries) = fixture.scan_keys(&get_keys(78), 1);
    assert!(matches!(result, Err(StorageError::DamagedTable(_))), "{result:?}");
    assert_eq!(inline_entries, None);
    assert_eq!(fixture.check_objects(79..80), 100);
}

/// The filters list only objects, so the test for a new member reads a block of each run that has a part of its collection.
#[test]
#[should_panic(expected = "the lookup has read a block")]
fn known_issue_filters_spare_an_absent_element_no_block() {
    let fixture = Fixture::new(8 << 20, false);
    // Elements 78 and 80 are in the fifth block.
    let mut batch = WriteBatch::default();
    (0..ELEMENT_END)
        .step_by(2)
        .for_each(|element| batch.push_operation(&[&build_key(1, element)], Some(&[0; 1_000])));
    fixture.engine.write_batch(&batch).unwrap();
    let table = OpenOptions::new().write(true).open(&fixture.list_tables()[0]).unwrap();
    table.write_all_at(b"damage", 40_000).unwrap();
    let (result, _) = fixture.scan_keys(&(build_key(1, 79)..build_key(1, 80)), 1);
    assert!(!matches!(result, Err(StorageError::DamagedTable(_))), "the lookup has read a block");
}
