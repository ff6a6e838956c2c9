//! The entry points through which a server drives replication.

use rushkv_log::{Log, LogCompletion};
use rushkv_types::driver::{Host, JobOutput};
use rushkv_types::frame::{FrameError, FrameKind, split_frame, take_value};
use rushkv_types::storage::{ApplyPayloads, Storage, StorageError, StorageResult};
use rushkv_types::{Duration, Instant, Member, PartitionId, Random, StoreId};

use crate::catalog::UNKNOWN_INCARNATION;
use crate::clock::RunTime;
use crate::context::Context;
use crate::jobs::Completion;
use crate::map_relay::MapRelay;
use crate::messages::{Envelope, FrameHeader};
use crate::peers::LocalState;
use crate::quarantine::write_store_marker;
use crate::replica::{Replica, Replicas, Role};
use crate::shared_log::SharedLog;
use crate::survey::Promise;
use crate::{ReplicationSettings, mark_damage, read_store};

/// Readings of two clocks that are closer than this count as simultaneous.
const MAX_READING_GAP: Duration = Duration::from_millis(1);
const MAX_WALL_CLOCK_ATTEMPTS: usize = 4;

/// Replicates every partition that one server holds.
///
/// In each turn the server passes on frames and job outputs, calls [`Self::run_timers`], and finally
/// [`Self::flush_output`]. It drains [`Self::poll_notification`] before it executes a request.
pub struct Replicator {
    pub(crate) context: Context,
    pub(crate) replicas: Replicas,
    pub(crate) apply_payloads: ApplyPayloads,
    pub(crate) boot_id: u64,
    pub(crate) map_relay: MapRelay,
    pub(crate) promise: Promise,
    pub(crate) ticked_at: Instant,
    /// When the links were last checked for overdue answers.
    pub(crate) links_checked_at: RunTime,
    pub(crate) next_tick_at: Instant,
    pub(crate) next_housekeeping_at: RunTime,
    pub(crate) announced_unfit: bool,
    /// The time and the partition of the last background comparison.
    pub(crate) compared_at: RunTime,
    pub(crate) compared_partition: PartitionId,
}

impl Replicator {
    /// Recovers or formats the store. `seed` must differ between starts. A store that has the
    /// [`crate::DAMAGED_MARKER`] needs a [`crate::Quarantine`] instead.
    pub fn open(
        settings: ReplicationSettings,
        apply_payloads: ApplyPayloads,
        storage: Storage<'_>,
        seed: u64,
    ) -> StorageResult<Self> {
        Self::recover_store(settings, apply_payloads, storage, seed)
            .inspect_err(|error| mark_damage(storage.disk, error))
    }

    fn recover_store(
        settings: ReplicationSettings,
        apply_payloads: ApplyPayloads,
        storage: Storage<'_>,
        seed: u64,
    ) -> StorageResult<Self> {
        settings.assert_valid();
        let mut random = Random::new(seed);
        let recovered = read_store(storage)?;
        if recovered.first_intact_incarnation == UNKNOWN_INCARNATION {
            tracing::warn!("the log is damaged; replicas will be repaired from other members");
        }
        let (log, log_position) =
            Log::create(storage.disk, settings.log, random.draw_u64(), recovered.log_position)?;
        let member = Member { store: recovered.store.unwrap_or(StoreId(random.draw_u64())), incarnation: 0 };
        let mut replicator = Self {
            boot_id: random.draw_u64(),
            context: Context::new(settings, member, SharedLog::new(log), random),
            replicas: Replicas::default(),
            map_relay: MapRelay::default(),
            promise: Promise::read_from(storage.disk)?,
            apply_payloads,
            ticked_at: Instant::ZERO,
            links_checked_at: RunTime::default(),
            next_tick_at: Instant::ZERO,
            next_housekeeping_at: RunTime::default(),
            announced_unfit: false,
            compared_at: RunTime::default(),
            compared_partition: 0,
        };
        let context = &mut replicator.context;
        context.checkpoint.first_intact_incarnation = recovered.first_intact_incarnation;
        context.checkpoint.cluster = recovered.cluster;
        let ids = recovered.replicas.values().map(|state| state.id).chain(recovered.retired.iter().copied());
        context.last_replica_id = ids.max().unwrap_or_default();
        recovered.retired.into_iter().for_each(|replica| context.checkpoint.retire_replica(replica));
        for (partition, state) in recovered.replicas {
            let replica = replicator.replicas.create_replica(partition);
            replica.id = state.id;
            replica.log_generation = context.log.start_generation();
            replica.durable_version = state.log.get_last().version;
            replica.commit_version = state.commit_version;
            replica.applied_version = state.log.get_base().version;
            replica.recovery_epoch = state.recovery_epoch;
            replica.log = state.log;
            replica.is_dirty = true;
        }
        let checkpoint = replicator.capture_checkpoint(log_position);
        let snapshots = checkpoint.write_to(storage.engine, apply_payloads)?;
        replicator.finish_checkpoint(checkpoint, snapshots);
        write_store_marker(storage.disk, member.store)?;
        Ok(replicator)
    }

    #[inline]
    pub(crate) fn read_clock(&mut self, host: &mut dyn Host) {
        let tolerance = self.context.settings.get_tick_interval();
        if self.context.clock.advance_to(host.read_clock(), self.next_tick_at, tolerance) {
            // The monotonic clock may have drifted during the pause.
            self.read_wall_clock(host);
        }
    }

    /// Pairs a reading of the wall clock with one of the monotonic clock. A pause between them would look like a step.
    pub(crate) fn read_wall_clock(&mut self, host: &mut dyn Host) {
        let mut previous = self.context.clock.now;
        for _ in 0..MAX_WALL_CLOCK_ATTEMPTS {
            let (wall_time, now) = (host.read_wall_clock(), host.read_clock());
            if now - std::mem::replace(&mut previous, now) < MAX_READING_GAP {
                return self.context.clock.wall.set_local_time(wall_time, now);
            }
        }
    }

    /// Processes a frame from a server or a manager.
    pub fn handle_frame(&mut self, host: &mut dyn Host, frame: &[u8]) {
        self.read_clock(host);
        let result = split_frame(frame).and_then(|(kind, mut body)| match kind {
            FrameKind::Peer => self.handle_peer_frame(body),
            FrameKind::FromManager => {
                take_value(&mut body).map(|message| self.handle_manager_message(host, message))
            }
            FrameKind::MapRelay => self.handle_relay_frame(host, body),
            _ => Err(FrameError::InvalidEnvelope),
        });
        if let Err(error) = result {
            tracing::debug!(%error, "dropping a frame");
            host.count_event("replication_invalid_frame");
        }
    }

    fn handle_peer_frame(&mut self, mut body: &[u8]) -> Result<(), FrameError> {
        let header: FrameHeader = take_value(&mut body)?;
        let context = &mut self.context;
        if header.receiver != context.member {
            return Ok(());
        }
        let Some(peer) = context.peers.resolve_sender(header.sender, &context.map, context.clock.run_time)
        else {
            return Ok(());
        };
        let changes = context.peers[peer].handle_header(
            &header,
            &context.clock,
            &context.health.link,
            &context.settings,
        );
        if changes.needs_wall_clock_vote {
            self.update_wall_clock();
        }
        if changes.has_new_generation || changes.has_become_unfit {
            self.request_immediate_tick(true);
        }
        while !body.is_empty() {
            let Envelope { partition, primary_epoch, message } = take_value(&mut body)?;
            let replica = self.replicas.get_mut(partition);
            let Some(replica) = replica.filter(|replica| replica.primary_epoch == primary_epoch) else {
                continue;
            };
            if !replica.check_message(&mut self.context, &message) {
                return Err(FrameError::InvalidValue);
            }
            match replica.role {
                Role::Primary(_) => {
                    replica.handle_primary_message(&mut self.context, peer, header.generation, message)
                }
                Role::Follower(_) => replica.handle_follower_message(&mut self.context, peer, message),
                Role::Detached => {}
            }
        }
        Ok(())
    }

    /// Treats the peers at `address` as suspects until they are heard from again.
    pub fn handle_peer_unreachable(&mut self, host: &mut dyn Host, address: &str) {
        self.read_clock(host);
        if self.context.peers.mark_unreachable(address) {
            self.request_immediate_tick(false);
        }
    }

    /// Processes the output of a job, or returns it if the replicator did not submit that job.
    pub fn handle_job(&mut self, host: &mut dyn Host, output: JobOutput) -> Option<JobOutput> {
        match output.downcast::<LogCompletion>() {
            Ok(completion) => self.handle_log_completion(host, completion),
            Err(output) => match output.downcast::<Completion>() {
                Ok(completion) => self.handle_completion(host, *completion),
                Err(output) => return Some(output),
            },
        }
        None
    }

    fn handle_log_completion(&mut self, host: &mut dyn Host, completion: Box<LogCompletion>) {
        self.read_clock(host);
        let context = &mut self.context;
        if let Err(error) = context.log.file.handle_completion(host, completion) {
            context.fail_store(error);
            return self.request_immediate_tick(false);
        }
        let now = context.get_run_time();
        while let Some(latency) = context.log.pop_synced_latency(now) {
            // The long turns of a saturated server delay its completions, whatever the disk does.
            context
                .health
                .disk
                .record_latency(latency / context.health.saturation.get_tolerance_factor(now), now);
            if latency <= context.settings.max_eviction_timeout {
                context.log.latency_peak.record_latency(latency, now);
                context.copies.record_log_latency(latency);
            }
        }
        while let Some(mark) = context.log.pop_synced_mark() {
            if let Some(replica) = self.replicas.get_mut(mark.partition) {
                replica.handle_sync(context, mark);
            }
        }
    }

    fn handle_completion(&mut self, host: &mut dyn Host, completion: Completion) {
        self.read_clock(host);
        let context = &mut self.context;
        context.pending_job_count -= 1;
        match completion {
            Completion::Checkpoint(checkpoint, result) => self.handle_checkpoint_result(checkpoint, result),
            Completion::PieceImported { partition, replica, result } => {
                self.handle_piece_imported(partition, replica, result)
            }
            Completion::PiecesWritten(pieces, result) => self.handle_pieces_written(pieces, result),
            Completion::SnapshotOpened { partition, attempt, snapshot, size_bytes, segments } => {
                let replica = self.replicas.get_mut(partition);
                if !replica.is_some_and(|replica| {
                    replica.handle_snapshot_opened(context, attempt, snapshot, size_bytes, segments)
                }) {
                    context.close_snapshot(snapshot);
                }
            }
            Completion::SegmentRead { partition, attempt, result } => {
                if let Some(replica) = self.replicas.get_mut(partition) {
                    replica.handle_segment_read(context, attempt, result);
                }
            }
            Completion::DigestComputed { result: Err(error), .. } => context.fail_store(error),
            Completion::DigestComputed { partition, replica: id, version, result: Ok(digest) } => {
                if let Some(replica) = self.replicas.get_mut(partition).filter(|replica| replica.id == id) {
                    replica.handle_local_digest(context, version, digest);
                }
            }
            Completion::SizesEstimated(sizes) => {
                for (partition, size_bytes) in sizes {
                    if let Some(replica) = self.replicas.get_mut(partition) {
                        replica.size_bytes = size_bytes;
                    }
                }
            }
            Completion::DamageMarked => context.health.is_marking_damage = false,
            Completion::PromiseStored(revision, result) => self.handle_promise_stored(revision, result),
            Completion::Released => {}
        }
    }

    /// Submits the turn's log write, frames and jobs, and returns the time of the next timer.
    pub fn flush_output(&mut self, host: &mut dyn Host) -> Instant {
        self.advance_checkpoint(host);
        self.submit_pieces();
        let context = &mut self.context;
        let now = context.get_run_time();
        let mut deadline = Instant::NEVER;
        if context.health.failure.is_none() {
            context.log.file.flush_batch(host);
            deadline = context.log.file.get_deadline();
        }
        let local = LocalState {
            member: context.member,
            is_unfit: context.health.unfit_since.is_some(),
            disk_latency_ms: context.health.disk.get_announced_latency_ms(),
            is_saturated: context.health.saturation.is_saturated(now),
            is_backlogged: context.checkpoint.is_backlogged(&context.settings),
            network_slack: context.health.link.get_announced_slack(context.member.incarnation > 1),
            is_idle: context.health.link.is_idle(),
            is_impaired: context.health.link.is_impaired,
            is_isolated: context.is_cut_off() || context.health.link.is_degraded,
        };
        context.peers.flush_output(host, &context.clock, local);
        context.jobs.drain(..).for_each(|(lane, job)| host.submit_job(lane, job));
        context.events.drain(..).for_each(|name| host.count_event(name));
        if !context.watched.is_empty() {
            self.next_tick_at = self.next_tick_at.min(self.ticked_at + context.settings.get_tick_interval());
        }
        for (request, is_broadcast) in context.manager.take_requests(now) {
            self.send_to_manager(host, request, is_broadcast);
        }
        deadline.min(self.next_tick_at)
    }

    /// Takes the store out of service: it hands over its partitions, and then stops the node.
    pub fn fail_store(&mut self, error: StorageError) {
        self.context.fail_store(error);
        self.request_immediate_tick(false);
    }

    /// Starts handing over all primaries and leaving all configurations.
    pub fn begin_shutdown(&mut self) {
        self.context.health.is_stopping = true;
        self.context.manager.request_contact();
        self.request_immediate_tick(false);
    }

    /// Returns whether every partition that can do without this server has released it.
    pub fn is_shutdown_complete(&self) -> bool {
        let context = &self.context;
        let is_released = |replica: &Replica| match &replica.role {
            Role::Primary(primary) => {
                let mut backups = primary.followers.iter().filter(|follower| follower.is_required());
                replica.proposal.is_none() && backups.all(|backup| context.peers[backup.peer].is_suspect)
            }
            Role::Follower(follower) => {
                follower.succession_index.is_none()
                    || context.peers[follower.primary].is_suspect
                    || context.map.partitions[replica.partition as usize].backups.len() == 1
            }
            Role::Detached => true,
        };
        self.replicas.iter().all(is_released)
    }
}
