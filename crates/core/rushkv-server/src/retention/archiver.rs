//! Uploads the log and the snapshots of the partitions that this server leads. [`rushkv_archive`] has the format.
//!
//! A *round* of a partition confirms that this server is its primary, and then uploads what has committed. That proves the
//! archive complete up to the start of the round. No failure of the store can delay a request.
//!
//! A *check* verifies against a listing that the store still has the chain of a partition. Otherwise the primary starts over as after
//! a promotion: it continues what is intact from its retained log, or takes a new snapshot.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rushkv_archive::{
    ArchiveError, ArchiveProgress, ArchiveResult, Chain, Generation, LogName, ObjectStore,
    PartitionDirectory, PartitionListing, SnapshotName, SnapshotUpload, list_servers, read_store_time,
    upload_log,
};
use rushkv_replication::{Arrival, LogProgress, Replicator};
use rushkv_store::{JobMemory, Mode, Reservation, Store, StoredProgress};
use rushkv_types::driver::{Host, JobLane};
use rushkv_types::retention::{ArchivePolicy, LogCursor, LogGap};
use rushkv_types::storage::{Engine, SnapshotId, StorageError, StorageResult};
use rushkv_types::{ClusterId, Duration, Instant, PartitionId, ReplicaId, StoreId, Version, WallTime};

use super::archive_health::ArchiveHealth;
use super::commit_times::CommitTimes;
use super::tuning::archive as tuning;
use super::write_times::{ExclusionUpdate, WriteTimes};

/// The state of the uploads of one server.
pub(crate) struct Archiver {
    store: Option<Arc<dyn ObjectStore>>,
    policy: Option<ArchivePolicy>,
    /// The promoted partitions, while there is a policy.
    partitions: BTreeMap<PartitionId, PartitionArchive>,
    last_promotion: u64,
    next_tick_at: Instant,
    /// The next tick starts here, so that a limit on jobs starves no partition.
    next_partition: PartitionId,
    /// The jobs of rounds.
    job_count: usize,
    /// The memory of the uploads of logs. It is not that of requests, because the store can block an upload for long.
    memory: JobMemory,
    /// The partitions whose uploads wait for the overdraft of `memory`. They keep [`PartitionArchive::has_job`].
    memory_queue: VecDeque<Owner>,
    /// An upload has failed, and none of `progress` has succeeded since. The overdraft is withheld until then.
    is_store_failing: bool,
    /// The snapshots that wait until the log has been uploaded through their cursor. A successor continues the log from the latest
    /// snapshot, so an earlier upload would leave a gap before it.
    early_snapshots: Vec<(Owner, Box<SnapshotUpload>)>,
    /// The snapshots that wait for the rate limit, and the number of all that are in progress.
    idle_snapshots: Vec<(Owner, Box<SnapshotUpload>)>,
    snapshot_count: usize,
    next_page_at: Instant,
    is_checking: bool,
    progress: ArchiveProgress,
    /// When `progress` is uploaded next. It is [`Instant::NEVER`] during an upload.
    next_progress_at: Instant,
    has_new_progress: bool,
    /// What the last successful upload has stored.
    stored_progress: Option<Arc<ArchiveProgress>>,
    health: ArchiveHealth,
    next_warning_at: Instant,
    pub gap_count: u64,
}

/// One promotion of a partition. The results of jobs for an earlier one are ignored.
#[derive(Clone, Copy)]
struct Owner {
    partition: PartitionId,
    promotion: u64,
}

struct Round {
    arrival: Arrival,
    time: WallTime,
    /// The version to upload, once the primary is confirmed.
    target_version: Option<Version>,
    /// The exclusions had changed at `time`, and the store does not have that yet.
    needs_exclusion: bool,
}

/// The generation that a primary continues.
struct Upload {
    generation: Generation,
    cursor: LogCursor,
    snapshot: Option<SnapshotName>,
    /// The log objects since `snapshot`.
    log_bytes: u64,
    log_count: usize,
    /// The local log is known to contain `cursor`.
    is_verified: bool,
}

struct PartitionArchive {
    promotion: u64,
    /// Absent until the archive has been listed.
    upload: Option<Upload>,
    round: Option<Round>,
    /// When the next round starts, or a failed job is repeated.
    next_attempt_at: Instant,
    has_job: bool,
    /// The counter of the log at the start of the last round.
    logged_bytes: u64,
    write_times: WriteTimes,
    commit_times: CommitTimes,
    /// An inactive partition has all writes that its source has acknowledged before this time.
    source_time: WallTime,
    has_finished_round: bool,
    /// [`Instant::NEVER`] while a snapshot is in progress.
    next_snapshot_at: Instant,
    next_check_at: Instant,
    next_prune_at: Instant,
    /// The highest sequence of the generations that this primary has seen.
    max_sequence: u64,
    /// A check has failed during this promotion.
    has_failed_check: bool,
    /// The pin of a restore has prevented the last pruning, so each check repeats that.
    is_pinned: bool,
    /// The start of the last round that is restorable, or else the last time at which this server reached the store.
    archived_at: Instant,
}

/// The output of an archive job.
pub(crate) struct ArchiveCompletion(Outcome);

enum Outcome {
    Listed(Owner, ArchiveResult<PartitionListing>),
    ExclusionUploaded(Owner, ArchiveResult<ExclusionUpdate>),
    /// Has the exclusions that were written before the log object.
    LogUploaded(Owner, ExclusionUpdate, ArchiveResult<Result<Option<LogName>, LogGap>>, Reservation),
    SnapshotOpened(Owner, ReplicaId, StorageResult<(SnapshotId, StoredProgress)>),
    PageUploaded(Owner, Box<SnapshotUpload>, ArchiveResult<(usize, Option<SnapshotName>)>),
    SnapshotClosed,
    /// Has the end of the chain, unless that is broken, and whether a pin has prevented the pruning.
    Checked(Owner, ArchiveResult<(Option<LogCursor>, bool)>),
    ProgressUploaded(Instant, ArchiveResult<UploadedProgress>),
}

struct UploadedProgress {
    progress: ArchiveProgress,
    /// The store had the previous upload.
    is_expected: bool,
    servers: Option<BTreeSet<StoreId>>,
}

/// What the archiver needs of its server.
pub(crate) struct Scope<'a> {
    pub host: &'a mut dyn Host,
    pub replicator: &'a mut Replicator,
    pub data: &'a Store,
    pub now: Instant,
}

impl Scope<'_> {
    fn get_directory(&self, partition: PartitionId) -> PartitionDirectory {
        PartitionDirectory {
            cluster: self.replicator.get_cluster().expect("the server has joined a cluster"),
            partition,
        }
    }

    fn get_server(&self) -> (ClusterId, StoreId) {
        (self.get_directory(PartitionId::FIRST).cluster, self.replicator.get_member().store)
    }

    /// Returns a time that no correct clock has reached.
    fn get_max_time(&self) -> WallTime {
        self.replicator.get_wall_clock().get_latest_time(self.now).saturating_add(tuning::MAX_TIME_ERROR_MS)
    }

    fn get_earliest_time(&self) -> WallTime {
        self.replicator.get_wall_clock().get_earliest_time(self.now)
    }

    /// Returns whether the log of `partition` may continue `cursor`.
    fn can_continue(&self, partition: PartitionId, cursor: LogCursor) -> bool {
        !matches!(
            self.replicator.locate_cursor(partition, cursor),
            LogProgress::Ahead | LogProgress::Diverged
        )
    }

    fn submit_job(&mut self, lane: JobLane, job: impl FnOnce(&dyn Engine) -> Outcome + Send + 'static) {
        self.host.submit_job(lane, Box::new(move |storage| Box::new(ArchiveCompletion(job(storage.engine)))));
    }

    fn close_snapshot(&mut self, snapshot: SnapshotId) {
        self.submit_job(JobLane::Bulk, move |engine| {
            engine.close_snapshot(snapshot);
            Outcome::SnapshotClosed
        });
    }
}

impl Upload {
    fn needs_snapshot(&self, policy: ArchivePolicy, now: WallTime) -> bool {
        self.snapshot.is_none_or(|snapshot| {
            self.log_bytes > snapshot.byte_count.max(tuning::MIN_SNAPSHOT_LOG_BYTES)
                || self.log_count > tuning::MAX_SNAPSHOT_LOG_COUNT
                // Only a later snapshot lets the log expire.
                || self.log_count > 0 && now.saturating_sub(snapshot.time) > policy.retention_ms
        })
    }
}

impl PartitionArchive {
    /// Continues with a generation that starts at the applied entry, which no later snapshot precedes.
    fn start_generation(&mut self, scope: &Scope<'_>, partition: PartitionId) {
        self.max_sequence += 1;
        let generation = Generation {
            sequence: self.max_sequence,
            epoch: scope.replicator.get_commit_cursor(partition).entry.epoch,
        };
        let cursor = scope.replicator.get_applied_cursor(partition);
        self.upload = Some(Upload {
            generation,
            cursor,
            snapshot: None,
            log_bytes: 0,
            log_count: 0,
            is_verified: true,
        });
    }

    /// Uploads the pending exclusions, and then the log of `generation` after `cursor`.
    fn submit_log_upload(
        &mut self,
        scope: &mut Scope<'_>,
        store: Arc<dyn ObjectStore>,
        owner: Owner,
        (generation, cursor): (Generation, LogCursor),
        reservation: Reservation,
    ) {
        let directory = scope.get_directory(owner.partition);
        let log = scope.replicator.open_retained_log(owner.partition, Some(cursor));
        let log = log.and_then(Result::ok).expect("the cursor belongs to this log");
        let (commit_times, max_time) = (self.commit_times.clone(), scope.get_max_time());
        let get_max_time = move |version| commit_times.find_max_time(version).unwrap_or(max_time);
        let (update, limits) = (self.write_times.start_update(), (tuning::OBJECT_BYTES, get_max_time));
        scope.submit_job(JobLane::Archive, move |engine| {
            let result = update.write_objects(&*store, directory);
            let result = result.and_then(|()| {
                upload_log((&*store, engine), (directory, generation), (log, &reservation), limits)
            });
            Outcome::LogUploaded(owner, update, result, reservation)
        });
    }

    /// Returns the generation, if a round has shown that this log continues it.
    fn find_continued_generation(&self) -> Option<Generation> {
        self.upload.as_ref().filter(|upload| upload.is_verified).map(|upload| upload.generation)
    }
}

impl Archiver {
    pub fn new(store: Option<Arc<dyn ObjectStore>>, memory: JobMemory) -> Self {
        Self {
            store,
            policy: None,
            partitions: BTreeMap::new(),
            last_promotion: 0,
            next_tick_at: Instant::NEVER,
            next_partition: PartitionId::FIRST,
            job_count: 0,
            memory,
            memory_queue: VecDeque::new(),
            is_store_failing: false,
            early_snapshots: Vec::new(),
            idle_snapshots: Vec::new(),
            snapshot_count: 0,
            next_page_at: Instant::ZERO,
            is_checking: false,
            progress: ArchiveProgress::default(),
            next_progress_at: Instant::ZERO,
            has_new_progress: false,
            stored_progress: None,
            health: ArchiveHealth::new(Instant::ZERO),
            next_warning_at: Instant::ZERO,
            gap_count: 0,
        }
    }

    /// Follows the `policy` of a new map.
    pub fn set_policy(
        &mut self,
        policy: Option<ArchivePolicy>,
        promoted: impl Iterator<Item = PartitionId>,
        now: Instant,
    ) {
        let old_policy = std::mem::replace(&mut self.policy, policy);
        if old_policy != policy {
            // The next rounds were scheduled with the old interval.
            self.partitions.values_mut().for_each(|archive| archive.next_attempt_at = now);
            if self.next_progress_at != Instant::NEVER {
                self.next_progress_at = now;
            }
        }
        if old_policy.is_some() != policy.is_some() {
            self.partitions.clear();
            self.health = ArchiveHealth::new(now);
            promoted.for_each(|partition| self.record_role(partition, true, now));
            self.next_tick_at = now;
        }
    }

    /// Records the promotion or the demotion of `partition`.
    pub fn record_role(&mut self, partition: PartitionId, is_promoted: bool, now: Instant) {
        self.partitions.remove(&partition);
        if is_promoted && self.policy.is_some() {
            self.last_promotion += 1;
            let archive = PartitionArchive {
                promotion: self.last_promotion,
                upload: None,
                round: None,
                next_attempt_at: now,
                has_job: false,
                logged_bytes: 0,
                write_times: WriteTimes::default(),
                commit_times: CommitTimes::default(),
                source_time: 0,
                has_finished_round: false,
                next_snapshot_at: now,
                next_check_at: now,
                next_prune_at: now,
                max_sequence: 0,
                has_failed_check: false,
                is_pinned: false,
                // A store that fails here has probably failed for the predecessor too.
                archived_at: self.health.reached_at,
            };
            self.partitions.insert(partition, archive);
        }
    }

    /// Records that the inactive `partition` has committed all writes that its source has acknowledged before `time`.
    pub fn record_source_time(&mut self, partition: PartitionId, time: WallTime) {
        if let Some(archive) = self.partitions.get_mut(&partition) {
            archive.source_time = time;
        }
    }

    /// Returns the age of the oldest write that may not be restorable.
    pub fn compute_lag(&self, now: Instant) -> Duration {
        self.partitions
            .values()
            .map(|archive| now - archive.archived_at.min(self.health.reached_at))
            .max()
            .unwrap_or_default()
    }

    /// Starts the jobs that are due, and returns the time of the next call.
    #[inline]
    pub fn advance_uploads(&mut self, scope: &mut Scope<'_>) -> Instant {
        if scope.now >= self.next_tick_at {
            self.run_tick(scope);
        }
        self.next_tick_at
    }

    fn run_tick(&mut self, scope: &mut Scope<'_>) {
        self.next_tick_at = Instant::NEVER;
        let lag = self.compute_lag(scope.now);
        let build_report = |policy: ArchivePolicy| {
            let is_pinned = self.partitions.values().any(|archive| archive.is_pinned);
            self.health.build_report(scope.now, lag, Duration::from_millis(policy.interval_ms), is_pinned)
        };
        scope.replicator.set_archive_report(self.policy.and_then(build_report));
        let Some(policy) = self.policy else {
            return self
                .idle_snapshots
                .drain(..)
                .chain(self.early_snapshots.drain(..))
                .for_each(|(_, upload)| scope.close_snapshot(upload.snapshot));
        };
        let interval = Duration::from_millis(policy.interval_ms);
        self.next_tick_at = scope.now + (interval / 4).min(tuning::TICK_INTERVAL);
        let Some(store) = self.store.clone() else {
            return self.report_error(
                scope,
                &ArchiveError::Store("this server lacks the option --archive".to_owned()),
            );
        };
        self.sample_logs(scope);
        self.assign_overdraft(scope, &store, interval);
        let (earlier, later) =
            (self.partitions.range(..self.next_partition), self.partitions.range(self.next_partition..));
        let is_due = |archive: &PartitionArchive| !archive.has_job && scope.now >= archive.next_attempt_at;
        let due: Vec<_> = later
            .chain(earlier)
            .filter(|(_, archive)| is_due(archive))
            .map(|(&partition, _)| partition)
            .collect();
        for partition in due {
            if self.job_count == tuning::MAX_JOB_COUNT {
                self.next_partition = partition;
                break;
            }
            self.advance_round(scope, &store, partition, interval, None);
        }
        self.advance_snapshots(scope, &store, policy);
        self.start_check(scope, &store, policy);
        // A server without partitions uploads too, so that it knows the state of the store when it is promoted.
        if scope.now >= self.next_progress_at
            && scope.replicator.get_cluster().is_some()
            && (self.has_new_progress || scope.now >= self.health.reached_at + interval)
        {
            self.upload_progress(scope, store, policy);
        }
    }

    /// Repeats the first upload that has lacked memory, if the overdraft is free.
    fn assign_overdraft(&mut self, scope: &mut Scope<'_>, store: &Arc<dyn ObjectStore>, interval: Duration) {
        while self.job_count < tuning::MAX_JOB_COUNT
            && !self.is_store_failing
            && let Some(&owner) = self.memory_queue.front()
            && let Some(reservation) = self.memory.reserve_overdraft(false)
        {
            self.memory_queue.pop_front();
            if let Some(archive) = self.find_archive(owner) {
                archive.has_job = false;
                self.advance_round(scope, store, owner.partition, interval, Some(reservation));
            }
        }
        self.memory.set_overdraft_offered(self.memory_queue.is_empty() && !self.is_store_failing);
    }

    /// Examines what the partitions have logged since the last tick.
    fn sample_logs(&mut self, scope: &Scope<'_>) {
        let max_bytes =
            (scope.replicator.compute_guaranteed_log_bytes() / 2).max(tuning::MIN_EARLY_ROUND_BYTES);
        for (&partition, archive) in &mut self.partitions {
            let (logged_bytes, time) =
                (scope.replicator.count_logged_bytes(partition), scope.data.get_partition_time(partition));
            if scope.data.get_mode(partition) != Mode::Active {
                archive.commit_times.record_sample(
                    archive.upload.as_ref().map_or(Version::NONE, |upload| upload.cursor.entry.version),
                    scope.replicator.get_commit_cursor(partition).entry.version,
                    scope.get_max_time(),
                );
            }
            archive.write_times.record_sample(
                logged_bytes,
                time,
                scope.replicator.get_wall_clock(),
                scope.now,
            );
            // A round that waits for a retry has not ended.
            let is_idle = archive.upload.is_some() && archive.round.is_none();
            if is_idle && logged_bytes.saturating_sub(archive.logged_bytes) >= max_bytes {
                archive.next_attempt_at = scope.now;
            }
        }
    }

    fn upload_progress(&mut self, scope: &mut Scope<'_>, store: Arc<dyn ObjectStore>, policy: ArchivePolicy) {
        (self.has_new_progress, self.next_progress_at) = (false, Instant::NEVER);
        self.progress.partition_count = scope.replicator.get_map().get_partition_count();
        let min_time = scope.get_earliest_time().saturating_sub(policy.retention_ms);
        self.progress.merge_marks(ArchiveProgress::default(), min_time);
        self.progress.remove_future_marks(scope.get_max_time());
        let (server, now, is_shared) = (scope.get_server(), scope.now, self.health.is_shared);
        let (mut progress, expected) = (self.progress.clone(), self.stored_progress.clone());
        let upload = move || {
            let is_expected = progress.upload_marks(&*store, server, expected.as_deref())?;
            let servers =
                (!is_expected || !is_shared).then(|| list_servers(&*store, server.0)).transpose()?;
            Ok(UploadedProgress { progress, is_expected, servers })
        };
        scope.submit_job(JobLane::Archive, move |_| Outcome::ProgressUploaded(now, upload()));
    }

    fn finish_progress(&mut self, scope: &Scope<'_>, started_at: Instant, uploaded: UploadedProgress) {
        self.health.record_upload(started_at, uploaded.servers, scope.replicator.get_map());
        if !uploaded.is_expected {
            self.progress.merge_marks(uploaded.progress.clone(), 0);
            // The store may have been emptied, or mounted over another.
            self.partitions.values_mut().for_each(|archive| archive.next_check_at = scope.now);
        }
        self.stored_progress = Some(Arc::new(uploaded.progress));
    }

    fn report_gap(&mut self, scope: &mut Scope<'_>, partition: PartitionId, cause: &dyn std::fmt::Display) {
        tracing::warn!(partition = partition.0, "the archive has a gap: {cause}");
        scope.host.count_event("server_archive_gap");
        self.gap_count += 1;
        self.health.record_gap(scope.now);
    }

    fn finish_exclusion_update(&mut self, scope: &mut Scope<'_>, owner: Owner, update: &ExclusionUpdate) {
        self.find_archive(owner).expect("the partition is promoted").write_times.finish_update(update);
        if let Some(exclusion) = update.permanent {
            self.report_gap(scope, owner.partition, &exclusion.cause);
        }
    }

    /// Starts a new generation, because the promoted `partition` cannot continue one.
    fn handle_gap(&mut self, scope: &mut Scope<'_>, partition: PartitionId, cause: &dyn std::fmt::Display) {
        self.report_gap(scope, partition, cause);
        self.partitions
            .get_mut(&partition)
            .expect("the partition is promoted")
            .start_generation(scope, partition);
    }

    /// Continues the chain in `listing` that has most of this log. A deposed primary may have started a later one.
    fn adopt_listing(&mut self, scope: &mut Scope<'_>, partition: PartitionId, listing: &PartitionListing) {
        let archive = self.partitions.get_mut(&partition).expect("the partition is promoted");
        archive.max_sequence = archive.max_sequence.max(listing.get_max_sequence());
        let rank_chain = |chain: &Chain| {
            (scope.can_continue(partition, chain.get_cursor()), chain.get_cursor().entry.version)
        };
        let Some(chain) = listing.list_last_chains().into_iter().max_by_key(rank_chain) else {
            archive.archived_at = self.health.enabled_at;
            return if archive.has_failed_check || listing.has_incomplete_snapshot() {
                self.handle_gap(scope, partition, &"the store has lost its snapshots")
            } else {
                archive.start_generation(scope, partition)
            };
        };
        archive.upload = Some(Upload {
            generation: chain.snapshot.generation,
            cursor: chain.get_cursor(),
            snapshot: Some(chain.snapshot),
            log_bytes: chain.logs.iter().map(|log| log.byte_count).sum(),
            log_count: chain.logs.len(),
            is_verified: false,
        });
    }

    fn advance_round(
        &mut self,
        scope: &mut Scope<'_>,
        store: &Arc<dyn ObjectStore>,
        partition: PartitionId,
        interval: Duration,
        overdraft: Option<Reservation>,
    ) {
        let archive = self.partitions.get_mut(&partition).expect("the partition is promoted");
        let (owner, directory, store) = (
            Owner { partition, promotion: archive.promotion },
            scope.get_directory(partition),
            store.clone(),
        );
        let Some(upload) = &mut archive.upload else {
            (archive.has_job, self.job_count) = (true, self.job_count + 1);
            return scope.submit_job(JobLane::Archive, move |_| {
                Outcome::Listed(owner, PartitionListing::read_recent(&*store, directory, None))
            });
        };
        let round = archive.round.get_or_insert_with(|| {
            archive.logged_bytes = scope.replicator.count_logged_bytes(partition);
            let max_time = if scope.data.get_mode(partition) == Mode::Active {
                WallTime::MAX
            } else {
                archive.source_time
            };
            Round {
                arrival: scope.replicator.get_arrival(scope.now),
                // A later write can have the same time.
                time: scope.get_earliest_time().min(max_time).saturating_sub(1),
                target_version: None,
                needs_exclusion: archive.write_times.needs_update(),
            }
        });
        if round.target_version.is_none() && scope.replicator.confirm_primary(partition, round.arrival) {
            round.target_version = Some(scope.replicator.get_commit_cursor(partition).entry.version);
        }
        let Some(target_version) = round.target_version else { return };
        let (generation, cursor) = (upload.generation, upload.cursor);
        match scope.replicator.locate_cursor(partition, cursor) {
            // The listing precedes the confirmation, so no successor has written it.
            LogProgress::Ahead | LogProgress::Diverged => {
                self.handle_gap(scope, partition, &LogGap::Diverged)
            }
            _ if round.needs_exclusion => {
                let update = archive.write_times.start_update();
                (archive.has_job, self.job_count) = (true, self.job_count + 1);
                scope.submit_job(JobLane::Archive, move |_| {
                    Outcome::ExclusionUploaded(
                        owner,
                        update.write_objects(&*store, directory).map(|()| update),
                    )
                });
            }
            _ if cursor.entry.version < target_version => {
                (archive.has_job, self.job_count) = (true, self.job_count + 1);
                let reservation = overdraft.unwrap_or_else(|| self.memory.create_reservation(false));
                archive.submit_log_upload(scope, store, owner, (generation, cursor), reservation);
            }
            _ => {
                archive.write_times.record_mark(round.time);
                self.progress.record_mark(partition, generation, round.time, cursor.entry.version);
                (self.has_new_progress, upload.is_verified) = (true, true);
                if upload.snapshot.is_some() && self.health.is_shared {
                    archive.archived_at = round.arrival.time;
                }
                // The first round is shortened, so that the partitions of one server do not upload at the same moment.
                let share = if std::mem::replace(&mut archive.has_finished_round, true) {
                    16
                } else {
                    partition.0 % 16 + 1
                };
                (archive.next_attempt_at, archive.round) = (round.arrival.time + interval * share / 16, None);
            }
        }
    }

    fn advance_snapshots(
        &mut self,
        scope: &mut Scope<'_>,
        store: &Arc<dyn ObjectStore>,
        policy: ArchivePolicy,
    ) {
        let wall_time = scope.get_earliest_time();
        // A partition that has no snapshot goes first.
        for needs_first_snapshot in [true, false] {
            for (&partition, archive) in &mut self.partitions {
                let is_due = |upload: &Upload| {
                    upload.is_verified
                        && upload.snapshot.is_none() == needs_first_snapshot
                        && upload.needs_snapshot(policy, wall_time)
                };
                if self.snapshot_count == tuning::MAX_SNAPSHOT_COUNT {
                    break;
                }
                if scope.now >= archive.next_snapshot_at && archive.upload.as_ref().is_some_and(is_due) {
                    (archive.next_snapshot_at, self.snapshot_count) =
                        (Instant::NEVER, self.snapshot_count + 1);
                    let owner = Owner { partition, promotion: archive.promotion };
                    let replica =
                        scope.replicator.inspect_replica(partition).expect("a primary has a replica").replica;
                    // This lane orders the job among checkpoints.
                    scope.submit_job(JobLane::EngineWrite, move |engine| {
                        Outcome::SnapshotOpened(
                            owner,
                            replica,
                            SnapshotUpload::open_snapshot(engine, replica),
                        )
                    });
                }
            }
        }
        self.release_early_snapshots(scope);
        while scope.now >= self.next_page_at && !self.idle_snapshots.is_empty() {
            self.next_page_at = scope.now;
            let ((owner, mut upload), store) = (self.idle_snapshots.remove(0), store.clone());
            scope.submit_job(JobLane::Archive, move |engine| {
                let result = upload.upload_page(&*store, engine, tuning::OBJECT_BYTES);
                Outcome::PageUploaded(owner, upload, result)
            });
        }
        if !self.idle_snapshots.is_empty() {
            self.next_tick_at = self.next_tick_at.min(self.next_page_at);
        }
    }

    fn release_early_snapshots(&mut self, scope: &mut Scope<'_>) {
        for (owner, snapshot) in std::mem::take(&mut self.early_snapshots) {
            let SnapshotName { generation, cursor, .. } = snapshot.get_name();
            let Some(archive) = self.find_archive(owner) else {
                scope.close_snapshot(snapshot.snapshot);
                continue;
            };
            match archive.upload.as_ref().filter(|upload| upload.generation == generation) {
                Some(upload)
                    if upload.snapshot.is_none() || upload.cursor.entry.version >= cursor.entry.version =>
                {
                    self.idle_snapshots.push((owner, snapshot))
                }
                Some(_) => {
                    if archive.round.is_none() {
                        archive.next_attempt_at = scope.now;
                    }
                    self.early_snapshots.push((owner, snapshot));
                }
                None => {
                    archive.next_snapshot_at = scope.now;
                    scope.close_snapshot(snapshot.snapshot);
                }
            }
        }
    }

    /// Starts the check that is due first. If that finds the chain intact, it may also prune the partition.
    fn start_check(&mut self, scope: &mut Scope<'_>, store: &Arc<dyn ObjectStore>, policy: ArchivePolicy) {
        if self.is_checking || self.stored_progress.is_none() {
            return;
        }
        let candidates = self.partitions.iter_mut().filter_map(|(&partition, archive)| {
            let upload =
                archive.upload.as_ref().filter(|upload| upload.is_verified && upload.snapshot.is_some())?;
            let (due_at, end) =
                (archive.next_check_at.min(archive.next_prune_at), (upload.generation, upload.cursor));
            (due_at <= scope.now).then_some((due_at, partition, end, archive))
        });
        let Some((_, partition, (generation, cursor), archive)) =
            candidates.min_by_key(|candidate| candidate.0)
        else {
            return;
        };
        let interval = Duration::from_millis(policy.interval_ms) * tuning::ROUNDS_PER_CHECK;
        (archive.next_check_at, self.is_checking) =
            (scope.now + interval.max(tuning::MIN_CHECK_INTERVAL), true);
        let should_prune = scope.now >= archive.next_prune_at || archive.is_pinned;
        if should_prune {
            archive.next_prune_at =
                scope.now + Duration::from_millis(policy.retention_ms / tuning::PRUNES_PER_RETENTION);
        }
        let (owner, store) = (Owner { partition, promotion: archive.promotion }, store.clone());
        let (directory, server, now) =
            (scope.get_directory(partition), scope.get_server(), scope.get_earliest_time());
        let check = move || {
            let listing = if should_prune {
                PartitionListing::read_all(&*store, directory)?
            } else {
                PartitionListing::read_recent(&*store, directory, Some(generation))?
            };
            let chain =
                listing.list_last_chains().into_iter().find(|chain| chain.snapshot.generation == generation);
            let end =
                chain.map(|chain| chain.get_cursor()).filter(|end| end.entry.version >= cursor.entry.version);
            if !should_prune || end.is_none() {
                return Ok((end, false));
            }
            // The clocks of all servers can be ahead after a boot, and a deletion is final.
            let now = now.min(read_store_time(&*store, server)?);
            Ok((end, listing.prune_objects(&*store, generation, now, policy.retention_ms)?))
        };
        scope.submit_job(JobLane::Archive, move |_| Outcome::Checked(owner, check()));
    }

    /// Starts over unless the chain has an `end` that belongs to this log.
    fn finish_check(
        &mut self,
        scope: &mut Scope<'_>,
        owner: Owner,
        (end, is_pinned): (Option<LogCursor>, bool),
    ) {
        let partition = owner.partition;
        let Some(archive) = self.find_archive(owner) else { return };
        archive.is_pinned = is_pinned;
        let PartitionArchive { max_sequence, archived_at, .. } = *archive;
        if end.is_some_and(|end| scope.can_continue(partition, end)) {
            return;
        }
        tracing::warn!(
            partition = partition.0,
            "the archive has lost objects, or has those of another primary"
        );
        scope.host.count_event("server_archive_check_failed");
        self.record_role(partition, true, scope.now);
        let archive = self.partitions.get_mut(&partition).expect("the partition is promoted");
        (archive.max_sequence, archive.archived_at, archive.has_failed_check) =
            (max_sequence, archived_at, true);
    }

    fn find_archive(&mut self, Owner { partition, promotion }: Owner) -> Option<&mut PartitionArchive> {
        self.partitions.get_mut(&partition).filter(|archive| archive.promotion == promotion)
    }

    fn report_error(&mut self, scope: &mut Scope<'_>, error: &ArchiveError) {
        scope.host.count_event("server_archive_error");
        self.health.record_error(scope.now, error.to_string());
        match error {
            // The tables of a corrupt value are intact, so a restart would change nothing.
            ArchiveError::Storage(error) if !matches!(error, StorageError::Corrupt(_)) => {
                scope.replicator.fail_store(error.clone())
            }
            _ if scope.now < self.next_warning_at => {}
            _ => {
                self.next_warning_at = scope.now + tuning::WARNING_INTERVAL;
                tracing::warn!(%error, "cannot write the archive");
            }
        }
    }

    /// Ends the job of a round, and returns its value unless it has failed or its partition was demoted.
    fn finish_round_job<T>(
        &mut self,
        scope: &mut Scope<'_>,
        owner: Owner,
        result: ArchiveResult<T>,
    ) -> Option<(&mut PartitionArchive, T)> {
        self.job_count -= 1;
        if result.is_err() {
            // The upload of the progress tests the store.
            (self.is_store_failing, self.has_new_progress) = (true, true);
        }
        let result = result.inspect_err(|error| self.report_error(scope, error));
        let archive = self.find_archive(owner)?;
        archive.has_job = false;
        if result.is_err() {
            archive.next_attempt_at = scope.now + tuning::RETRY_DELAY;
        }
        Some((archive, result.ok()?))
    }

    pub fn handle_completion(
        &mut self,
        scope: &mut Scope<'_>,
        ArchiveCompletion(outcome): ArchiveCompletion,
    ) {
        self.next_tick_at = self.next_tick_at.min(scope.now + tuning::COMPLETION_DELAY);
        match outcome {
            Outcome::Listed(owner, result) => {
                if let Some((_, listing)) = self.finish_round_job(scope, owner, result) {
                    self.adopt_listing(scope, owner.partition, &listing)
                }
            }
            Outcome::ExclusionUploaded(owner, result) => {
                if let Some((archive, update)) = self.finish_round_job(scope, owner, result) {
                    archive.round.iter_mut().for_each(|round| round.needs_exclusion = false);
                    self.finish_exclusion_update(scope, owner, &update);
                }
            }
            Outcome::LogUploaded(owner, update, result, _reservation) => {
                match self.finish_round_job(scope, owner, result) {
                    Some((PartitionArchive { upload: Some(upload), .. }, Ok(Some(name)))) => {
                        upload.cursor = name.cursor;
                        (upload.log_bytes, upload.log_count) =
                            (upload.log_bytes + name.byte_count, upload.log_count + 1);
                        self.finish_exclusion_update(scope, owner, &update);
                    }
                    Some((archive, Ok(None))) => {
                        scope.host.count_event("server_archive_waits_for_memory");
                        archive.has_job = true;
                        self.memory_queue.push_back(owner);
                    }
                    Some((_, Err(gap))) => self.handle_gap(scope, owner.partition, &gap),
                    _ => {}
                }
            }
            Outcome::SnapshotOpened(owner, replica, Ok(opened)) => {
                self.start_snapshot(scope, owner, replica, opened)
            }
            Outcome::SnapshotOpened(_, _, Err(error)) => {
                self.snapshot_count -= 1;
                scope.replicator.fail_store(error)
            }
            Outcome::PageUploaded(owner, upload, result) => self.finish_page(scope, owner, upload, result),
            Outcome::SnapshotClosed => self.snapshot_count -= 1,
            Outcome::Checked(owner, result) => {
                self.is_checking = false;
                match result {
                    Ok(check) => self.finish_check(scope, owner, check),
                    Err(error) => self.report_error(scope, &error),
                }
            }
            Outcome::ProgressUploaded(started_at, result) => {
                self.is_store_failing = result.is_err();
                let interval_ms = self.policy.map_or(0, |policy| policy.interval_ms);
                self.next_progress_at =
                    scope.now + Duration::from_millis(interval_ms / tuning::PROGRESS_UPLOADS_PER_ROUND);
                match result {
                    Ok(uploaded) => self.finish_progress(scope, started_at, uploaded),
                    Err(error) => {
                        self.has_new_progress = true;
                        self.report_error(scope, &error)
                    }
                }
            }
        }
    }

    fn start_snapshot(
        &mut self,
        scope: &mut Scope<'_>,
        owner: Owner,
        replica: ReplicaId,
        (snapshot, progress): (SnapshotId, StoredProgress),
    ) {
        let partition = owner.partition;
        let Some(archive) = self.find_archive(owner) else { return scope.close_snapshot(snapshot) };
        let generation = archive.find_continued_generation();
        let Some(generation) =
            generation.filter(|_| scope.replicator.get_snapshot_version(partition, replica).is_some())
        else {
            archive.next_snapshot_at = scope.now + tuning::RETRY_DELAY;
            return scope.close_snapshot(snapshot);
        };
        let (directory, cursor) =
            (scope.get_directory(partition), scope.replicator.get_applied_cursor(partition));
        let times = (progress, scope.get_earliest_time()..=scope.get_max_time());
        self.early_snapshots.push((
            owner,
            Box::new(SnapshotUpload::new((directory, generation), (replica, snapshot), cursor, times)),
        ));
    }

    fn finish_page(
        &mut self,
        scope: &mut Scope<'_>,
        owner: Owner,
        upload: Box<SnapshotUpload>,
        result: ArchiveResult<(usize, Option<SnapshotName>)>,
    ) {
        let page_bytes = result.as_ref().map_or(0, |(page_bytes, _)| *page_bytes);
        let has_gap = |archive: &PartitionArchive| {
            archive.upload.as_ref().is_none_or(|upload| upload.snapshot.is_none())
        };
        let rate = if self.partitions.values().any(has_gap) {
            tuning::FIRST_SNAPSHOT_RATE
        } else {
            tuning::SNAPSHOT_RATE
        };
        let duration = Duration::from_secs_f64(page_bytes as f64 / rate);
        self.next_page_at += duration;
        // A snapshot stays valid after a demotion, so frequent changes of primary cannot prevent all of them.
        let name = match result.inspect_err(|error| self.report_error(scope, error)) {
            Ok((_, None)) => return self.idle_snapshots.push((owner, upload)),
            result => result.ok().and_then(|(_, name)| name),
        };
        scope.close_snapshot(upload.snapshot);
        let Some(archive) = self.find_archive(owner) else { return };
        archive.next_snapshot_at = scope.now + tuning::RETRY_DELAY;
        if let Some(upload) = &mut archive.upload
            && name.is_some_and(|name| name.generation == upload.generation)
        {
            scope.host.count_event("server_archive_snapshot_written");
            (upload.snapshot, upload.log_bytes, upload.log_count) = (name, 0, 0);
        }
    }
}
