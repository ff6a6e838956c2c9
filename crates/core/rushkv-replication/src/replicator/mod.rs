//! The entry points through which a server drives replication.

mod backup_reads;
mod checkpoints;
mod clock_votes;
mod completions;
mod configurations;
mod feature_version;
mod frame_relay;
mod history;
mod link_check;
mod log_markers;
mod map_relay;
mod memory_use;
mod proposal_relay;
mod registration;
mod requests;
mod retained_log;
mod server_details;
mod superseded;
mod survey;
mod timers;

use rushkv_log::Log;
use rushkv_types::control::ManagerRequest;
use rushkv_types::driver::Host;
use rushkv_types::frame::{FrameError, FrameKind, split_frame, take_value};
use rushkv_types::storage::{
    ApplyPayloads, MAX_START_RESERVE_BYTES, Storage, StorageError, StorageResult, compute_tombstone_budget,
};
use rushkv_types::{
    Duration, Instant, JobProgress, Member, PartitionId, Random, StoreId, WallTime, prefetch_start,
    prefetch_value,
};
use smallvec::SmallVec;

use self::link_check::LinkCheck;
use self::log_markers::LogMarkers;
pub use self::retained_log::LogProgress;
use self::retained_log::TrimSchedule;
use crate::clock::RunTime;
use crate::cluster::map_relay::MapRelay;
use crate::cluster::promise::Promise;
use crate::health::classifier::Health;
use crate::protocol::context::Context;
use crate::protocol::follower::Follower;
use crate::protocol::messages::{Envelope, FrameHeader, Message};
use crate::protocol::peers::Sender;
use crate::protocol::replica::{Replica, Replicas, Role};
use crate::settings::TICK_INTERVAL;
use crate::storage::catalog::UNKNOWN_INCARNATION;
use crate::storage::quarantine::write_store_marker;
use crate::storage::shared_log::SharedLog;
use crate::{Notification, ReplicationSettings, check_store_marker, mark_damage, read_store};

const PREFETCHED_MESSAGES: usize = 16;

/// Readings of two clocks that are closer than this count as simultaneous.
const MAX_READING_GAP: Duration = Duration::from_millis(1);
const MAX_WALL_CLOCK_ATTEMPTS: usize = 4;

/// Replicates every partition that one server holds.
///
/// In each turn the server passes on frames and job outputs, calls [`Self::run_timers`], and finally
/// [`Self::flush_output`]. It drains [`Self::poll_notification`] before it executes a request.
pub struct Replicator {
    /// The requests of each user that have been shed since the last report.
    shed_counts: std::collections::BTreeMap<String, u64>,
    pub(crate) context: Context,
    pub(crate) replicas: Replicas,
    pub(crate) apply_payloads: ApplyPayloads,
    pub(crate) boot_id: u64,
    pub(crate) map_relay: MapRelay,
    pub(crate) promise: Promise,
    log_markers: LogMarkers,
    link_check: LinkCheck,
    trim_schedule: TrimSchedule,
    pub(crate) ticked_at: Instant,

    pub(crate) next_tick_at: Instant,
    pub(crate) next_housekeeping_at: RunTime,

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
        let support =
            settings.max_feature_version.check_support(recovered.versions.prepared, "the data directory");
        support.map_err(StorageError::Corrupt)?;
        check_store_marker(storage.disk, recovered.store)?;
        if recovered.first_intact_incarnation == UNKNOWN_INCARNATION {
            tracing::warn!("the log is damaged; replicas will be repaired from other members");
        }
        let log_markers = LogMarkers::open_markers(storage.disk, &recovered)?;
        let (log, log_position) =
            Log::create(storage.disk, settings.log, random.draw_u64(), recovered.log_position)?;
        let member = Member { store: recovered.store.unwrap_or(StoreId(random.draw_u64())), incarnation: 0 };
        let mut replicator = Self {
            boot_id: random.draw_u64(),
            shed_counts: Default::default(),
            context: Context::new(settings, member, SharedLog::new(log, recovered.map), random),
            replicas: Replicas::default(),
            map_relay: MapRelay::default(),
            promise: Promise::read_from(storage.disk)?,
            log_markers,
            link_check: LinkCheck::default(),
            trim_schedule: TrimSchedule::default(),
            apply_payloads,
            ticked_at: Instant::ZERO,

            next_tick_at: Instant::ZERO,
            next_housekeeping_at: RunTime::default(),

            compared_at: RunTime::default(),
            compared_partition: PartitionId::FIRST,
        };
        let context = &mut replicator.context;
        context.checkpoint.first_intact_incarnation = recovered.first_intact_incarnation;
        context.checkpoint.cluster = recovered.cluster;
        (context.checkpoint.versions, context.checkpoint.extensions) =
            (recovered.versions, recovered.extensions);
        let ids = recovered.replicas.values().map(|state| state.id).chain(recovered.retired.iter().copied());
        let superseded_ids = recovered.superseded.iter().map(|update| update.replica.id);
        context.last_replica_id = ids.chain(superseded_ids).max().unwrap_or_default();
        context.checkpoint.superseded = recovered.superseded;
        recovered.retired.into_iter().for_each(|replica| context.checkpoint.retire_replica(replica));
        for (partition, state) in recovered.replicas {
            let replica = &mut replicator.replicas.create_replica(partition).state;
            replica.log_start = state.log_start;
            replica.id = state.id;
            replica.log_generation = context.log.start_generation();
            replica.durable_version = state.log.get_last().version;
            replica.commit_version = state.commit_version;
            replica.applied_version = state.log.get_base().version;
            replica.applying_version = replica.applied_version;
            replica.recovery_epoch = state.recovery_epoch;
            replica.log = state.log;
            replica.divergence = (state.extensions.get())
                .map_err(|error| StorageError::Corrupt(format!("catalog record: {error}")))?;
            replica.extensions = state.extensions;
            replica.is_dirty = true;
        }
        let mut checkpoint = replicator.capture_checkpoint(log_position);
        // A start must fit into the reserve of a full disk.
        let spare_bytes =
            storage.disk.read_free_bytes().map(|bytes| bytes.saturating_sub(MAX_START_RESERVE_BYTES));
        checkpoint.tombstone_budget_bytes = compute_tombstone_budget(spare_bytes);
        let snapshots =
            checkpoint.write_with_catalog_copy(storage, apply_payloads, &JobProgress::default())?;
        replicator.finish_checkpoint(checkpoint, snapshots);
        write_store_marker(storage.disk, member.store)?;
        Ok(replicator)
    }

    #[inline]
    pub(crate) fn read_clock(&mut self, host: &mut dyn Host) {
        if self.context.clock.advance_to(host.read_clock(), self.next_tick_at, TICK_INTERVAL) {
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
                if self.is_clock_stop_suspected(wall_time, now) {
                    self.drop_leases();
                    self.request_clock_samples();
                }
                let clock = &mut self.context.clock;
                return clock.wall.record_local_time(wall_time, now, clock.now);
            }
        }
    }

    /// Drops all leases if the wall clock shows that the monotonic clock may have stopped. Call it with a fresh reading
    /// of the monotonic clock whenever requests have arrived.
    #[inline]
    pub fn check_clocks(&mut self, host: &mut dyn Host, now: Instant) {
        if self.is_clock_stop_suspected(host.read_wall_clock(), now) {
            self.drop_leases();
            self.request_immediate_tick(false);
        }
        // The probes of these requests would otherwise start their timeouts at the previous tick of an idle server.
        if now - self.context.clock.now >= MAX_READING_GAP {
            self.read_clock(host);
        }
    }

    /// Returns whether a wall clock that shows `wall_time` at `now` ends all leases.
    #[inline]
    fn is_clock_stop_suspected(&self, wall_time: WallTime, now: Instant) -> bool {
        self.has_clock_stepped(wall_time, now) && !self.context.clock.wall.is_local_clock_erratic()
    }

    /// Returns whether a wall clock that shows `wall_time` at `now` has stepped since its last reading.
    #[inline]
    pub fn has_clock_stepped(&self, wall_time: WallTime, now: Instant) -> bool {
        self.context.clock.wall.has_stepped(wall_time, now)
    }

    #[cold]
    fn drop_leases(&mut self) {
        self.context.count_event("replication_leases_dropped");
        self.context.peers.drop_leases();
        self.replicas.visit_all(|replica| {
            if let Role::Primary(primary) = &mut replica.role {
                primary.lease_deadline = Instant::ZERO;
            }
        });
    }

    /// Processes a frame from a server or a manager.
    pub fn handle_frame(&mut self, host: &mut dyn Host, frame: &[u8]) {
        self.read_clock(host);
        let result = split_frame(frame).and_then(|(kind, mut body)| match kind {
            FrameKind::Peer => self.handle_peer_frame(host, body),
            FrameKind::FromManager => {
                take_value(&mut body).map(|message| self.handle_manager_message(host, message))
            }
            FrameKind::FrameRelay => self.handle_relayed_frame(host, frame, body),
            FrameKind::MapRelay => self.handle_relay_frame(host, body),
            _ => Err(FrameError::InvalidEnvelope),
        });
        if let Err(error) = result {
            tracing::debug!(%error, "dropping a frame");
            host.count_event("replication_invalid_frame");
        }
    }

    fn handle_peer_frame(&mut self, host: &mut dyn Host, mut body: &[u8]) -> Result<(), FrameError> {
        let header: FrameHeader = take_value(&mut body)?;
        let context = &mut self.context;
        if header.receiver != context.member {
            return Ok(());
        }
        let revision = context.map.revision;
        let Some(peer) = context.peers.resolve_sender(header.sender, &context.map) else {
            self.fetch_map(host, &header);
            return Ok(());
        };
        let changes = context.peers[peer].handle_header(&header, &mut context.clock, revision);
        context.health.has_watched_peer |= header.echo.is_active;
        if header.echo.is_probe {
            context.peers.queue_frame(peer);
        }
        let mut needs_map = header.grant.get_min_revision() > revision || !context.is_manager_responsive();
        if let Some(stop) = changes.local_clock_stop {
            self.context.notify_server(Notification::ClockStopped(stop));
            self.context.clock.wall.record_stop(stop.duration, self.context.clock.now);
            self.drop_leases();
            self.request_clock_samples();
        }
        self.apply_sample_effect(changes.sample_effect);
        if changes.has_health_change {
            self.request_immediate_tick(true);
        }
        while !body.is_empty() {
            for Envelope { partition, primary_epoch, message } in self.take_envelopes(&mut body) {
                if let Message::Suspicion(suspicion) = message {
                    if self.context.handle_suspicion(suspicion) {
                        self.request_immediate_tick(false);
                    }
                    continue;
                }
                if let Message::DisputedTime(time) = message {
                    self.handle_disputed_time(time, header.echo.time);
                    continue;
                }
                if matches!(message, Message::ConfirmationRequest { .. }) {
                    self.check_clocks(host, self.context.clock.now);
                }
                match self.replicas.get_mut(partition) {
                    Some(replica) if replica.state.primary_epoch == primary_epoch => {
                        if !replica.check_message(&mut self.context, &message) {
                            return Err(FrameError::InvalidValue);
                        }
                        replica.handle_message(&mut self.context, peer, message);
                    }
                    replica => {
                        needs_map |= replica.is_none_or(|replica| replica.state.primary_epoch < primary_epoch)
                    }
                }
            }
        }
        if changes.has_progress && !self.context.header_waiters.is_empty() {
            self.resume_header_waiters();
        }
        if needs_map {
            self.fetch_map(host, &header);
        }
        Ok(())
    }

    /// Takes the next messages from the `body` of a frame and prefetches their replicas, so that those cache misses overlap.
    fn take_envelopes<'a>(&mut self, body: &mut &'a [u8]) -> SmallVec<[Envelope<'a>; PREFETCHED_MESSAGES]> {
        let mut envelopes = SmallVec::<[Envelope<'_>; _]>::new();
        while !body.is_empty() && envelopes.len() < PREFETCHED_MESSAGES {
            let Ok(envelope) = take_value::<Envelope<'_>>(body) else {
                // A later release may append messages that this one does not know.
                self.context.count_event("replication_unknown_message_ignored");
                *body = &[];
                break;
            };
            self.prefetch_receiver(&envelope);
            envelopes.push(envelope);
        }
        for envelope in
            envelopes.iter().filter(|envelope| matches!(envelope.message, Message::Prepare { .. }))
        {
            self.prefetch_log_end(envelope.partition);
        }
        envelopes
    }

    /// Prefetches the state that the handler of `envelope` needs.
    #[inline]
    fn prefetch_receiver(&self, &Envelope { partition, ref message, .. }: &Envelope<'_>) {
        match message {
            Message::Acknowledge(_) => self.prefetch_replica(partition, true),
            _ => self.prefetch_follower(partition),
        }
    }

    /// Prefetches the state that a follower of `partition` needs. Most of the size of a replica is that of a primary's role.
    #[inline]
    fn prefetch_follower(&self, partition: PartitionId) {
        let Some(replica) = self.replicas.get(partition) else { return };
        prefetch_value(&replica.state);
        prefetch_start(&replica.role, size_of::<Follower>());
        self.context.map.find_configuration(partition).inspect(|each| prefetch_value(&each.recovery_epoch));
    }

    fn resume_header_waiters(&mut self) {
        let context = &mut self.context;
        for partition in std::mem::take(&mut context.header_waiters) {
            let Some(Replica { state, role }) = self.replicas.get_mut(partition) else { continue };
            state.is_awaiting_header = false;
            if let Role::Primary(primary) = role {
                primary.advance_commit(state, context);
                primary.release_held_requests(state, context);
            }
        }
    }

    /// Ranks the peers at `address` as slow until they are heard from again.
    pub fn handle_peer_unreachable(&mut self, host: &mut dyn Host, address: &str) {
        self.read_clock(host);
        if self.context.peers.mark_reset(address, self.context.clock.run_time) {
            self.request_immediate_tick(false);
        }
    }

    /// Submits the turn's log write, frames and jobs, and returns the time of the next timer.
    pub fn flush_output(&mut self, host: &mut dyn Host) -> Instant {
        self.advance_checkpoint(host);
        self.submit_pieces();
        let frame_deadline =
            self.context.peers.delay_frames(self.context.settings.frame_pacing, &self.context.clock);
        // A lease of length zero covers only the reads that arrived before its frame's send time.
        if self.context.peers.has_output() {
            self.read_clock(host);
            self.queue_disputed_time();
        }
        let context = &mut self.context;
        let now = context.get_run_time();
        let mut deadline = Instant::NEVER;
        if context.health.failure.is_none() {
            let resume_time = context.log.pacer.get_resume_time();
            if context.clock.now >= resume_time {
                context.log.file.flush_batch(host);
            }
            deadline = context.log.file.get_deadline().max(resume_time);
        }
        if context.peers.has_output() {
            let (member, map_revision, report) =
                (context.member, context.map.revision, context.build_self_report());
            let sender =
                Sender { member, map_revision, report, clock: &context.clock, settings: &context.settings };
            context.peers.flush_output(host, &sender);
        }
        context.jobs.drain(..).for_each(|(lane, job)| host.submit_job(lane, job));
        context.events.drain(..).for_each(|name| host.count_event(name));
        for (request, is_broadcast) in context.manager.take_requests(now) {
            if let ManagerRequest::Propose(proposals) = &request {
                self.send_to_forwarder(host, proposals);
            }
            self.send_to_manager(host, request, is_broadcast);
        }
        deadline.min(frame_deadline).min(self.finish_round(host)).min(self.schedule_tick())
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
            Role::Primary(primary) => primary.iter_required().all(|backup| {
                !backup.get_health(context).is_working() || backup.is_log_replica(&replica.state, context)
            }),
            Role::Follower(follower) => {
                follower.succession_index.is_none()
                    || context.peers[follower.primary].health >= Health::Slow
                    || replica.state.get_configuration(context).backups.len() == 1
            }
            Role::Detached => true,
        };
        self.replicas.iter().all(is_released)
    }
}
