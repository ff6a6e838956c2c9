//! An object store with faults, and the oracle of the continuous backup.
//!
//! Every time that the archive claims to restore must yield a state of the partition's committed log: the one with exactly
//! the writes up to that time, or an earlier one if the archived log ends there. In a healthy cluster it must catch up.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use rushkv_archive::{
    ArchiveError, ArchiveProgress, ArchiveResult, KeySelection, ObjectStore, PartitionDirectory,
    PartitionListing, list_clusters,
};
use rushkv_manager::admin::AdminRequest;
use rushkv_store::{MemoryEngine, PageCursor, WriteApplier, WriteReader};
use rushkv_types::feed::FeedWrite;
use rushkv_types::retention::ArchivePolicy;
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{PartitionId, Random, ReplicaId, Version, WallTime};

use crate::driver::{MILLISECOND, SECOND, Time};
use crate::faults::MAX_WALL_CLOCK_SKEW_MS;
use crate::plan::{FaultKind, Plan};
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

const REPLICA: ReplicaId = ReplicaId(1);
/// The time within which the archive of a healthy cluster must have all writes.
const ARCHIVE_DEADLINE: Time = 15 * SECOND;
const MAX_CLOCK_ERROR_MS: u64 = 2 * MAX_WALL_CLOCK_SKEW_MS;

#[derive(Debug)]
struct StoreState {
    objects: BTreeMap<String, Vec<u8>>,
    /// Writes that have timed out, and take effect during a later call.
    late_writes: Vec<(String, Vec<u8>)>,
    /// Every version of the progress objects, with its name.
    progress_history: Vec<(String, Vec<u8>)>,
    random: Random,
    failure_percent: u64,
    has_lost_objects: bool,
}

/// The store that all servers share.
#[derive(Debug)]
pub struct SimulatedStore(Mutex<StoreState>);

impl SimulatedStore {
    /// Creates an empty store without faults.
    pub fn new(seed: u64) -> Self {
        let random = Random::new(seed);
        Self(Mutex::new(StoreState {
            objects: BTreeMap::new(),
            late_writes: Vec::new(),
            progress_history: Vec::new(),
            random,
            failure_percent: 0,
            has_lost_objects: false,
        }))
    }

    fn lock_state(&self) -> MutexGuard<'_, StoreState> {
        self.0.lock().expect("a panic ends the run")
    }

    /// Makes this share of the calls fail, before or after their effect. All late writes take effect now.
    pub fn set_failure_percent(&self, failure_percent: u64) {
        let state = &mut *self.lock_state();
        state.objects.extend(state.late_writes.drain(..));
        state.failure_percent = failure_percent;
    }

    /// Returns the names that contain `pattern`.
    pub fn list_names(&self, pattern: &str) -> Vec<String> {
        self.lock_state().objects.keys().filter(|name| name.contains(pattern)).cloned().collect()
    }

    /// Removes the objects whose name contains `pattern`.
    pub fn remove_objects(&self, pattern: &str) {
        let mut state = self.lock_state();
        state.objects.retain(|name, _| !name.contains(pattern));
        state.has_lost_objects = true;
    }

    fn begin_call(&self) -> (MutexGuard<'_, StoreState>, ArchiveResult<()>) {
        let mut state = self.lock_state();
        if !state.late_writes.is_empty() && state.random.draw_chance(1, 8) {
            let (name, bytes) = state.late_writes.remove(0);
            state.objects.insert(name, bytes);
        }
        let failure_percent = state.failure_percent;
        let has_failed = failure_percent > 0 && state.random.draw_chance(failure_percent, 100);
        (
            state,
            if has_failed {
                Err(ArchiveError::Store("the simulated store has failed".to_owned()))
            } else {
                Ok(())
            },
        )
    }
}

impl ObjectStore for SimulatedStore {
    fn put_object(&self, name: &str, bytes: Vec<u8>) -> ArchiveResult<()> {
        let (mut state, result) = self.begin_call();
        if name.starts_with("progress/") {
            state.progress_history.push((name.to_owned(), bytes.clone()));
        }
        match if result.is_ok() { 0 } else { state.random.draw_below(3) } {
            0 => _ = state.objects.insert(name.to_owned(), bytes),
            1 => state.late_writes.push((name.to_owned(), bytes)),
            _ => {}
        }
        result
    }

    fn get_objects(&self, names: &[String]) -> ArchiveResult<Vec<Option<Vec<u8>>>> {
        let (state, result) = self.begin_call();
        result.map(|()| names.iter().map(|name| state.objects.get(name).cloned()).collect())
    }

    fn list_objects(&self, directory: &str, offset: &str) -> ArchiveResult<Vec<(String, u64)>> {
        let ((state, result), prefix) = (self.begin_call(), format!("{directory}/"));
        let objects = state.objects.range(format!("{prefix}{offset}")..);
        let objects = objects
            .map_while(|(name, bytes)| Some((name.strip_prefix(&prefix)?.to_owned(), bytes.len() as u64)));
        result.map(|()| objects.collect())
    }

    /// The store has no clock, so only those of the servers limit the pruning.
    fn read_modification_time(&self, name: &str) -> ArchiveResult<Option<WallTime>> {
        let (state, result) = self.begin_call();
        result.map(|()| state.objects.contains_key(name).then_some(WallTime::MAX))
    }

    fn delete_objects(&self, names: &[String]) -> ArchiveResult<()> {
        let (mut state, result) = self.begin_call();
        for name in names {
            if result.is_ok() || state.random.draw_chance(1, 2) {
                state.objects.remove(name);
            }
        }
        result
    }
}

/// Returns all user keys of [`REPLICA`] as mutations.
fn read_keys(engine: &MemoryEngine) -> StorageResult<Option<Vec<u8>>> {
    let page = PageCursor::new(REPLICA, engine.open_snapshot()).read_page(engine, usize::MAX)?;
    Ok(page.map(|page| page.mutations.into_vec()))
}

fn replay_writes<'a>(writes: impl Iterator<Item = &'a FeedWrite>) -> StorageResult<Option<Vec<u8>>> {
    let engine = MemoryEngine::new();
    let mut applier = WriteApplier::new(&engine, REPLICA, None);
    for write in writes {
        applier.push_write(write.clears_partition, &write.mutations)?;
        applier.flush_writes()?;
    }
    read_keys(&engine)
}

impl Simulation {
    /// Turns the continuous backup on, and waits until all running servers know that.
    pub fn enable_archive(&mut self, policy: ArchivePolicy) -> Result<(), Violation> {
        self.change_retention(&AdminRequest::SetArchive { policy: Some(policy) })
    }

    /// Returns the progress and the listing of `partition`. The store must have no faults.
    pub fn read_archive(&self, partition: PartitionId) -> ArchiveResult<(ArchiveProgress, PartitionListing)> {
        let mut replicators =
            self.cluster.get_servers().filter_map(|machine| self.cluster.get_replicator(machine));
        let cluster = replicators.find_map(|replicator| replicator.get_cluster()).expect("a server runs");
        let (store, directory) = (&*self.cluster.archive_store, PartitionDirectory { cluster, partition });
        Ok((ArchiveProgress::read_cluster(store, cluster)?.0, PartitionListing::read_all(store, directory)?))
    }

    fn list_committed_writes(&self, partition: PartitionId) -> StorageResult<Vec<FeedWrite>> {
        let (mut reader, payloads) = (WriteReader::default(), self.oracles.get_reference_payloads(partition));
        for (entry, payload) in self.oracles.get_reference_entries(partition).iter().zip(payloads) {
            reader.push_entry(entry.id, payload, |_| true)?;
        }
        Ok(reader.writes)
    }

    /// Restores `partition` to `time`, compares it with `writes`, and returns the last version of the archived log.
    fn check_restore(
        &self,
        partition: PartitionId,
        time: Option<WallTime>,
        writes: &[FeedWrite],
    ) -> Result<Option<Version>, String> {
        let check = || {
            let (progress, listing) = self.read_archive(partition)?;
            let Some(plan) = listing.plan_restore(&progress, time)? else {
                return Ok((None, time.is_none()));
            };
            let cursor = plan.chain.get_cursor();
            if cursor.recovery_epoch != self.oracles.get_recovery_epoch(partition) {
                return Ok((None, true));
            }
            let engine = MemoryEngine::new();
            plan.rebuild_keys(&*self.cluster.archive_store, &KeySelection::All, (&engine, REPLICA))?;
            let is_included = |write: &&FeedWrite| {
                write.version <= cursor.entry.version && time.is_none_or(|time| write.time <= time)
            };
            let is_equal = read_keys(&engine)? == replay_writes(writes.iter().filter(is_included))?;
            ArchiveResult::Ok((Some(cursor.entry.version), is_equal))
        };
        match check() {
            Ok((version, true)) => Ok(version),
            Ok((version, false)) => Err(format!(
                "the restore to {time:?} from a log up to {version:?} differs from the committed writes"
            )),
            Err(error) => Err(format!("the restore to {time:?} fails: {error}")),
        }
    }

    /// Checks that no server has ever called an archive complete up to a time at which a later write had committed.
    fn check_progress_marks(&self, plan: &Plan) -> Result<(), Violation> {
        if self.oracles.ignores_replicas
            || plan.faults.iter().any(|fault| matches!(fault.kind, FaultKind::ShiftWallClockMs(_)))
        {
            return Ok(());
        }
        let clock = &self.world.clocks[self.operator.endpoint];
        for (name, bytes) in std::mem::take(&mut self.cluster.archive_store.lock_state().progress_history) {
            let store = SimulatedStore::new(0);
            store.lock_state().objects.insert(name, bytes);
            let cluster = list_clusters(&store)
                .ok()
                .and_then(|mut clusters| clusters.pop_first())
                .expect("the name is valid");
            let progress = ArchiveProgress::read_cluster(&store, cluster).expect("the store works").0;
            for (partition, time, version) in progress.iter_marks() {
                let next_entry = self
                    .oracles
                    .get_reference_entries(partition)
                    .get(version.0 as usize..)
                    .unwrap_or_default();
                let commit_time = next_entry
                    .iter()
                    .find(|entry| entry.completes_write)
                    .map(|entry| clock.read_wall(entry.commit_time));
                if commit_time.is_some_and(|commit_time| commit_time + MAX_CLOCK_ERROR_MS < time) {
                    let message = format!(
                        "archive: version {version} is called the last at {time}, but the next committed at {commit_time:?}"
                    );
                    return Err(Violation::new(ViolationKind::State, Some(partition), message));
                }
            }
        }
        Ok(())
    }

    /// Ends the faults of the store, and checks the archive. In some runs the store then loses objects, which must be replaced.
    pub fn finish_archive(&mut self, plan: &Plan) -> Result<(), Violation> {
        self.cluster.archive_store.set_failure_percent(0);
        self.check_progress_marks(plan)?;
        let mut random = Random::new(plan.seed);
        self.check_archive(&mut random)?;
        if random.draw_chance(1, 4) {
            self.cluster
                .archive_store
                .remove_objects(["/log/", "/pages/", "/snapshots/", "/"][random.draw_below(4) as usize]);
            let interval = plan.archive.map_or(0, |archive| archive.policy.interval_ms) * MILLISECOND;
            // Each primary checks its chains after 30 intervals, and at most every 10 s.
            self.run_until(self.world.now + (30 * interval).max(10 * SECOND) + 3 * SECOND)?;
            self.check_archive(&mut random)?;
        }
        Ok(())
    }

    /// Waits until the archive has all writes, and checks restores.
    fn check_archive(&mut self, random: &mut Random) -> Result<(), Violation> {
        let deadline = self.world.now + ARCHIVE_DEADLINE;
        for partition in self
            .cluster
            .map
            .iter_partition_ids()
            .filter(|_| !self.oracles.ignores_replicas)
            .collect::<Vec<_>>()
        {
            let create_violation = |message: String| {
                Violation::new(ViolationKind::State, Some(partition), format!("archive: {message}"))
            };
            let list_writes = |simulation: &Self| {
                simulation.list_committed_writes(partition).expect("the reference is valid")
            };
            let get_last_version = |simulation: &Self| {
                list_writes(simulation).last().map_or(Version::NONE, |write| write.version)
            };
            let last_version = get_last_version(self);
            let ranges = loop {
                let (progress, listing) =
                    self.read_archive(partition).map_err(|error| create_violation(error.to_string()))?;
                if listing.has_incomplete_snapshot()
                    && !self.cluster.archive_store.lock_state().has_lost_objects
                {
                    return Err(create_violation(
                        "a server has deleted the page of a listed snapshot".to_owned(),
                    ));
                }
                let has_version = |version| {
                    listing.iter_chains(&progress).map(|chain| chain.get_cursor()).any(|cursor| {
                        cursor.entry.version >= version
                            && cursor.recovery_epoch == self.oracles.get_recovery_epoch(partition)
                    })
                };
                // A write that commits during this wait can be uploaded before the snapshot that precedes it. The restore of the
                // end must be refused until a chain has that write.
                if has_version(last_version) {
                    if listing.plan_restore(&progress, None).is_ok() || has_version(get_last_version(self)) {
                        break listing.list_ranges(&progress);
                    }
                    self.world.count_probe("sim_archive_end_awaits_snapshot", 0, self.world.now);
                }
                if self.world.now > deadline {
                    return Err(create_violation(format!(
                        "no snapshot and log reach version {last_version} and the later uploaded writes"
                    )));
                }
                self.run_until(self.world.now + 100 * MILLISECOND)?;
            };
            let writes = list_writes(self);
            self.check_restore(partition, None, &writes).map_err(create_violation)?;
            for (start, end) in ranges.into_iter().map(std::ops::RangeInclusive::into_inner) {
                for time in [start, random.draw_between(start, end), end] {
                    self.world.count_probe("sim_archive_restored", 0, self.world.now);
                    self.check_restore(partition, Some(time), &writes).map_err(create_violation)?;
                }
            }
        }
        Ok(())
    }
}
