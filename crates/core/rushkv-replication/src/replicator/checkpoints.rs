//! Captures and submits checkpoints, and trims the logs after them.

use rushkv_log::LogPosition;
use rushkv_types::driver::{Host, JobLane};
use rushkv_types::storage::{SnapshotId, StorageError, StorageResult, get_replica_range};
use rushkv_types::{Duration, JobProgress, Version};

use crate::clock::RunTime;
use crate::jobs::Completion;
use crate::protocol::context::Context;
use crate::protocol::progress::Progress;
use crate::protocol::replica::Replica;
use crate::protocol::roles::is_fully_replicated;
use crate::protocol::state::ReplicaState;
use crate::snapshot::digest::DigestJob;
use crate::storage::catalog::{StoreRecord, UNKNOWN_INCARNATION};
use crate::storage::checkpoint::{Checkpoint, ReplicaUpdate};
use crate::storage::checkpoint_schedule::Stage;
use crate::storage::write_limit::WriteLimit;
use crate::{Notification, Replicator};

/// A longer checkpoint has met a fault, and predicts nothing about the next.
const MAX_EXPECTED_DURATION: Duration = Duration::from_secs(10);
const NO_SPACE_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A new primary replays its unapplied entries before it serves. A replica with more than this many starts a
/// checkpoint once the previous one is `REPLAY_DELAY` old.
const MAX_REPLAY_ENTRIES: u64 = 2048;
const REPLAY_DELAY: Duration = Duration::from_secs(8);
/// An estimate of one replica's size takes about 100 µs, so this spacing limits them to 1% of a core.
const ESTIMATION_INTERVAL_PER_REPLICA: Duration = Duration::from_millis(10);

impl ReplicaState {
    fn capture_update(&mut self) -> Option<ReplicaUpdate> {
        let digest_version = self.digest.take_due_version(self.commit_version);
        if !self.is_dirty && digest_version.is_none() {
            return None;
        }
        let version = match self.log_start {
            Some(_) => self.applied_version,
            None => digest_version.unwrap_or_else(|| self.find_last_complete_version()),
        };
        self.is_dirty = version < self.commit_version && self.log_start.is_none();
        self.applying_version = version;
        self.log.close_block();
        Some(ReplicaUpdate {
            partition: self.partition,
            replica: self.id,
            recovery_epoch: self.recovery_epoch,
            applied: self.log.get_id(version).expect("unapplied entries are in the log"),
            previously_applied: self
                .log
                .get_id(self.applied_version)
                .expect("the applied entry is in the log"),
            log_start: self.log_start,
            committed_entries: self.log.get_range(self.applied_version, version),
            tail: self.log.get_range(version, self.log.get_last().version),
            needs_digest: digest_version.is_some(),
            retained_bytes: Default::default(),
            extensions: self.extensions.clone(),
        })
    }
}

impl Replica {
    /// Returns the version through which the log can be freed without forcing a new snapshot on a
    /// learner that is catching up.
    fn get_learner_floor(&self) -> Version {
        let followers = self.as_primary().into_iter().flat_map(|primary| &primary.followers);
        followers.filter_map(Progress::get_log_floor).min().unwrap_or(Version::MAX)
    }

    fn has_working_learner(&self, context: &Context) -> bool {
        let mut followers = self.as_primary().into_iter().flat_map(|primary| &primary.followers);
        followers.any(|follower| !follower.is_required() && follower.get_health(context).is_working())
    }
}

impl Replicator {
    pub(crate) fn capture_checkpoint(&mut self, log_position: LogPosition) -> Box<Checkpoint> {
        let (retention, mut updates, mut has_changes) = (self.capture_retention(), Vec::new(), false);
        self.replicas.visit_all(|replica| {
            updates.extend(replica.state.capture_update());
            has_changes |= replica.state.is_dirty;
        });
        updates.sort_by_key(|update: &ReplicaUpdate| update.replica);
        let context = &mut self.context;
        let state = &mut context.checkpoint;
        state.captured_bytes = std::mem::take(&mut state.logged_bytes);
        state.log_space.captured_offset = context.log.file.get_appended_bytes();
        state.captured_at = context.clock.run_time;
        state.jitter_percent = context.random.draw_below(50) as u32;
        state.has_changes = has_changes;
        (state.is_requested, state.has_due_digest) = (false, false);
        let (store, first_intact_incarnation) = (context.member.store, state.first_intact_incarnation);
        let store_record =
            StoreRecord { store, cluster: state.cluster, log_position, first_intact_incarnation };
        let tombstone_budget_bytes = state.update_tombstone_budget();
        Box::new(Checkpoint {
            store_record,
            versions: state.versions,
            map: context.log.map.capture_update(&context.map),
            extensions: state.extensions.clone(),
            updates,
            retention,
            superseded: std::mem::take(&mut state.superseded),
            retired: std::mem::take(&mut state.retired),
            tombstone_budget_bytes,
        })
    }

    /// Starts a checkpoint if one is due, and submits it once the log has reached its position.
    pub(crate) fn advance_checkpoint(&mut self, host: &mut dyn Host) {
        let now = self.context.get_run_time();
        if self.context.health.failure.is_some() {
            return;
        }
        self.estimate_sizes(now);
        let state = &mut self.context.checkpoint;
        let old_level = std::mem::replace(&mut state.disk_space, host.get_disk_space()).level;
        if old_level != state.disk_space.level {
            self.context.peers.queue_frames_to_all();
        }
        if let Some(log_position) = state.stored_position.take() {
            self.context.log.file.trim_segments(host, log_position);
        }
        let get_commit_version = |partition| Some(self.replicas.get(partition)?.state.commit_version);
        let ended_bytes = state.incomplete_writes.remove_ended_writes(now, get_commit_version);
        state.record_ended_write(ended_bytes, &self.context.settings);
        if matches!(state.stage, Stage::Idle) && state.is_due(now, &self.context.settings) {
            self.log_deferred_map();
            let (log_position, batch) = self.context.log.file.mark_position();
            self.context.checkpoint.stage = Stage::Waiting(self.capture_checkpoint(log_position), batch, now);
        }
        let context = &mut self.context;
        let synced_batch = context.log.file.get_synced_batch();
        context.checkpoint.stage = match std::mem::take(&mut context.checkpoint.stage) {
            Stage::Waiting(checkpoint, batch, start_at) if batch <= synced_batch && now >= start_at => {
                let (apply_payloads, progress) = (self.apply_payloads, JobProgress::default());
                context.health.engine.observe_checkpoint(progress.clone(), now);
                context.submit_job(JobLane::EngineWrite, move |storage| {
                    let result = checkpoint.write_with_catalog_copy(storage, apply_payloads, &progress);
                    Completion::Checkpoint(checkpoint, result, progress)
                });
                Stage::Writing
            }
            stage => stage,
        };
        let old_limit = context.checkpoint.compute_write_limit(&context.settings);
        context.checkpoint.release_memory(now, &context.settings);
        let max_log_bytes = context.checkpoint.disk_space.max_log_bytes;
        context.checkpoint.log_space.update_usage(context.log.file.get_appended_bytes(), max_log_bytes);
        if old_limit.is_some() {
            host.record_engine_backlog();
        }
        if old_limit.is_some_and(WriteLimit::is_zero)
            && context.checkpoint.compute_write_limit(&context.settings) != old_limit
        {
            context.peers.queue_frames_to_all();
            self.request_immediate_tick(false);
        }
    }

    pub(crate) fn handle_checkpoint_result(
        &mut self,
        mut checkpoint: Box<Checkpoint>,
        result: StorageResult<Vec<SnapshotId>>,
    ) {
        let context = &mut self.context;
        context.checkpoint.is_out_of_space = result == Err(StorageError::NoSpace);
        match result {
            Ok(snapshots) => self.finish_checkpoint(checkpoint, snapshots),
            Err(StorageError::NoSpace) => {
                context.count_event("replication_checkpoint_no_space");
                checkpoint.tombstone_budget_bytes = 0;
                let retry_at = context.get_run_time() + NO_SPACE_RETRY_DELAY;
                context.checkpoint.stage = Stage::Waiting(checkpoint, 0, retry_at);
            }
            Err(error) => context.fail_store(error),
        }
    }

    pub(crate) fn finish_checkpoint(&mut self, checkpoint: Box<Checkpoint>, snapshots: Vec<SnapshotId>) {
        let context = &mut self.context;
        context.checkpoint.stage = Stage::Idle;
        (context.checkpoint.captured_bytes, context.checkpoint.withheld_bytes) = (0, 0);
        let duration = (context.clock.run_time - context.checkpoint.captured_at).min(MAX_EXPECTED_DURATION);
        context.checkpoint.expected_duration = duration.max(context.checkpoint.expected_duration / 2);
        context.checkpoint.has_changed_sizes = true;
        context.checkpoint.log_space.stored_offset = context.checkpoint.log_space.captured_offset;
        context.checkpoint.stored_cluster = checkpoint.store_record.cluster;
        context.checkpoint.stored_version = checkpoint.versions.prepared;
        context.checkpoint.stored_extensions = checkpoint.filter_extensions(&checkpoint.extensions);
        context.checkpoint.has_unbounded_damage =
            checkpoint.store_record.first_intact_incarnation == UNKNOWN_INCARNATION;
        context.checkpoint.stored_position = Some(checkpoint.store_record.log_position);
        let mut snapshots = snapshots.into_iter();
        for update @ &ReplicaUpdate { partition, replica: id, applied, needs_digest, .. } in
            &checkpoint.updates
        {
            let version = applied.version;
            if needs_digest {
                let snapshot = snapshots.next().expect("each digest has a snapshot");
                context.submit_digest_job(DigestJob { partition, replica: id, version, snapshot });
            }
            let Some(replica) = self.replicas.get_mut(partition).filter(|replica| replica.state.id == id)
            else {
                continue;
            };
            replica.state.retained_bytes = update.retained_bytes.get();
            // The replica may have restarted its log since the capture.
            replica.state.applied_version = replica.state.applying_version;
            if replica.state.cache.is_some() || replica.as_primary().is_some_and(|primary| primary.is_serving)
            {
                let version = replica.state.applied_version;
                context.notify_server(Notification::Persisted { partition, version });
            }
        }
        self.update_superseded(&checkpoint);
        self.trim_entries();
        // The checkpoint now holds the last reference to most entries, and freeing them takes time. This lane
        // frees them before it writes the next checkpoint, so they never accumulate.
        self.context.submit_job(JobLane::EngineWrite, move |_| {
            drop(checkpoint);
            Completion::Released
        });
    }

    /// Like [`Self::request_checkpoint`], but does nothing while a checkpoint is in progress.
    pub fn ensure_checkpoint(&mut self) {
        if matches!(self.context.checkpoint.stage, Stage::Idle) {
            self.request_checkpoint();
        }
    }

    /// Starts a checkpoint if a change of primary would have to replay too many entries.
    pub(crate) fn limit_replay(&mut self) {
        let is_long = |Replica { state, .. }: &Replica| {
            state.commit_version - state.applying_version > MAX_REPLAY_ENTRIES && state.log_start.is_none()
        };
        let (state, now) = (&mut self.context.checkpoint, self.context.clock.run_time);
        state.is_requested |= state.has_reached_age(now, REPLAY_DELAY) && self.replicas.iter().any(is_long);
    }

    /// Frees applied entries, except those that an absent or lagging replica may still need.
    pub(crate) fn trim_entries(&mut self) {
        let context = &self.context;
        let mut retained_bytes = 0;
        self.replicas.visit_all(|replica| {
            let configuration = context.map.find_configuration(replica.state.partition);
            let Some(configuration) = configuration else { return };
            if is_fully_replicated(context, configuration) {
                replica
                    .state
                    .log
                    .trim_through(replica.state.applied_version.min(replica.get_learner_floor()));
            }
            retained_bytes += replica.state.log.get_bytes_through(replica.state.applied_version);
        });
        // Over budget, entries go in the order: unused by a working learner, unused by one that makes progress, then all.
        let (now, settings) = (context.get_run_time(), &context.settings);
        let get_progressing_floor = |replica: &Replica| {
            replica
                .as_primary()
                .and_then(|primary| primary.find_progressing_floor(now))
                .unwrap_or(Version::MAX)
        };
        let get_working_floor = |replica: &Replica| match replica.has_working_learner(context) {
            true => replica.get_learner_floor(),
            false => get_progressing_floor(replica),
        };
        let mut trim_above = |max_bytes: u64, get_floor: &dyn Fn(&Replica) -> Version| {
            self.replicas.visit_all(|replica| {
                if retained_bytes > max_bytes {
                    let (floor, state) = (get_floor(replica), &mut replica.state);
                    retained_bytes -= state.log.get_bytes_through(state.applied_version);
                    state.log.trim_through(state.applied_version.min(floor));
                    retained_bytes += state.log.get_bytes_through(state.applied_version);
                }
            });
        };
        trim_above(settings.retained_log_bytes, &get_working_floor);
        trim_above(settings.retained_log_bytes, &get_progressing_floor);
        trim_above(settings.get_max_learner_log_bytes(), &|_| Version::MAX);
    }

    fn estimate_sizes(&mut self, now: RunTime) {
        let state = &mut self.context.checkpoint;
        if now < state.estimation_time || !std::mem::take(&mut state.has_changed_sizes) {
            return;
        }
        state.estimation_time = now + ESTIMATION_INTERVAL_PER_REPLICA * self.replicas.get_count() as u32;
        let replicas: Vec<_> =
            self.replicas.iter().map(|replica| (replica.state.partition, replica.state.id)).collect();
        self.context.submit_job(JobLane::Bulk, move |storage| {
            let estimate_size = |(partition, replica)| {
                let range = get_replica_range(replica);
                (partition, storage.engine.estimate_size(&range.start, &range.end))
            };
            Completion::SizesEstimated(replicas.into_iter().map(estimate_size).collect())
        });
    }
}
