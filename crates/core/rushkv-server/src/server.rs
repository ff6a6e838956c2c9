//! The server's state, and the order of work within a turn.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_commands::{ScriptEngine, SharedBuffer};
use rushkv_replication::{CommittedEntries, EntryRange, Notification, Replicator};
use rushkv_store::{JobMemory, PayloadSource, Store, StoreEvent, UnappliedEntries, apply_payloads};
use rushkv_types::driver::{ConnectionId, Event, Host, JobOutput, Node};
use rushkv_types::frame::{FrameKind, split_frame};
use rushkv_types::storage::{Storage, StorageResult};
use rushkv_types::{Duration, Instant, PartitionId, Random, TurnShare};

use crate::admin::exports::{ExportCompletion, Exports};
use crate::admin::hot_keys::HotKeySampler;
use crate::admin::monitoring::Monitor;
use crate::admin::slow_log::SlowLog;
use crate::compat::forwarded_scans::ForwardedScans;
use crate::compat::late_writes::ArrivalClock;
use crate::compat::lost_watches::LostWatches;
use crate::compat::pop_receipts::PopReceipts;
use crate::compat::reply_timeouts::ReplyTimeouts;
use crate::compat::scan_cursors::ScanCursors;
use crate::compat::superseded_writes::SupersededWrites;
use crate::compat::undelivered_items::UndeliveredItems;

use crate::executor::commits::UncommittedReplies;
use crate::executor::forced_recoveries::UncheckedRecoveries;
use crate::executor::held_reads::HeldReads;
use crate::executor::request::Origin;
use crate::executor::waiting::{Wait, WaitingRequests};
use crate::forwarding::Forwarding;
use crate::frontend::clients::Clients;
use crate::frontend::departures::Departures;
use crate::frontend::local::CommandResult;
use crate::frontend::topology::Topology;
use crate::pubsub::PubSub;
use crate::retention::archiver::Archiver;
use crate::retention::feed::Feeds;
use crate::retention::transfer::{LogReads, Uploads};
use crate::{HashMap, ServerCounters, ServerSettings, ServerStatistics, create_hash_map};

/// The resolution of request timeouts. No sweep is scheduled while no request waits.
const SWEEP_INTERVAL: Duration = Duration::from_millis(50);
/// The size of the replies of reads after which a turn yields. Writing them costs more than executing the reads.
const REPLY_BYTES_PER_TURN: usize = 1 << 20;
pub(crate) const NO_MAP_REASON: &str =
    "the cluster is not initialized, or this server has not reached a manager";

/// The phase of the server's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Commands that need the map wait for it, for at most `hold_timeout` after the first turn.
    AwaitingMap,
    Running,
    /// The server passes its primaries on, until the given time at the latest.
    HandingOver(Instant),
    /// The server answers with redirects until the given time.
    Lingering(Instant),
    /// The server next looks for finished connections at the given time. See [`crate::frontend::shutdown`].
    Draining(Instant),
    Stopped,
}

/// The client work done in the current turn.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TurnUsage {
    started_at: Option<Instant>,
    request_count: usize,
    duration: Duration,
    pub reply_bytes: usize,
    /// The part of `request_count` and `duration` that woken requests have used.
    woken_count: usize,
    woken_duration: Duration,
}

/// The state machine of one storage server. See the [crate documentation](crate).
pub struct Server {
    pub(crate) settings: ServerSettings,
    pub(crate) replicator: Replicator,
    pub(crate) store: Store,
    pub(crate) clients: Clients,
    pub(crate) waiting: WaitingRequests,
    /// For each partition whose long requests yield to short ones, the time at which it became free.
    pub(crate) long_queue_idle_times: BTreeMap<PartitionId, Instant>,
    pub(crate) uncommitted: UncommittedReplies,
    pub(crate) held_reads: HeldReads,
    pub(crate) reply_timeouts: ReplyTimeouts,
    pub(crate) superseded_writes: SupersededWrites,
    pub(crate) undelivered_items: UndeliveredItems,
    pub(crate) pop_receipts: PopReceipts,
    pub(crate) topology: Topology,
    pub(crate) forwarding: Forwarding,
    pub(crate) scan_cursors: ScanCursors,
    pub(crate) forwarded_scans: ForwardedScans,
    pub(crate) lost_watches: LostWatches,
    pub(crate) departures: Departures,
    /// The partitions between [`Notification::Promoted`] and [`Notification::Demoted`].
    pub(crate) promoted_partitions: BTreeSet<PartitionId>,
    /// The latest time at which `promoted_partitions` stopped being empty.
    pub(crate) first_promoted_at: Instant,
    pub(crate) admin_requests: HashMap<u64, Origin>,
    pub(crate) verifications: BTreeMap<PartitionId, Vec<Origin>>,
    pub(crate) exports: Exports,
    pub(crate) feeds: Feeds,
    pub(crate) uploads: Uploads,
    pub(crate) log_reads: LogReads,
    pub(crate) unchecked_recoveries: UncheckedRecoveries,
    pub(crate) pubsub: PubSub,
    pub(crate) archiver: Archiver,
    pub(crate) hot_keys: HotKeySampler,
    pub(crate) slow_log: SlowLog,
    pub(crate) monitor: Monitor,
    pub(crate) scripts: ScriptEngine,
    pub(crate) counters: ServerCounters,
    /// The reply of the request that is executing.
    pub(crate) reply_buffer: Vec<u8>,
    /// The input that is executing, if it is large.
    pub(crate) shared_input: Option<SharedBuffer>,
    /// The request that is executing, if a job has parsed it.
    pub(crate) parsed_request: Option<(SharedBuffer, crate::frontend::parsing_jobs::Authorization)>,
    /// The latest clock reading.
    pub(crate) now: Instant,
    pub(crate) arrival_clock: ArrivalClock,
    /// The estimated age of the request that is being parsed.
    pub(crate) input_age: Duration,
    /// The adjusted time of its estimated arrival.
    pub(crate) input_arrived_at: Instant,
    pub(crate) started_at: Option<Instant>,
    pub(crate) phase: Phase,
    /// The closed connections whose unacknowledged replies delay the exit.
    pub(crate) unacknowledged_connections: Vec<ConnectionId>,
    pub(crate) turn: TurnUsage,
    turn_share: TurnShare,
    next_sweep: Instant,
}

impl Server {
    /// Recovers the server from `storage`. `seed` must differ between runs, and is the only randomness.
    pub fn open(settings: ServerSettings, storage: Storage<'_>, seed: u64) -> StorageResult<Self> {
        assert!(settings.max_requests_per_turn > 0, "max_requests_per_turn must be positive");
        assert!(settings.max_waiting_requests > 0, "max_waiting_requests must be positive");
        let mut random = Random::new(seed);
        let mut replicator =
            Replicator::open(settings.replication.clone(), apply_payloads, storage, random.draw_u64())?;
        replicator.set_users_digest(crate::frontend::users::compute_users_digest(&settings.users));
        Ok(Self {
            replicator,
            store: Store::new(settings.store.clone(), random.draw_u64()),
            clients: Clients::new(&settings, random.draw_u64()),
            waiting: WaitingRequests::new(random.draw_u64()),
            long_queue_idle_times: BTreeMap::new(),
            uncommitted: UncommittedReplies::new(random.draw_u64()),
            topology: Topology::new(settings.replica_port_offset),
            departures: Departures::default(),
            reply_timeouts: ReplyTimeouts::default(),
            superseded_writes: SupersededWrites::new(),
            undelivered_items: UndeliveredItems::open(storage.disk)?,
            pop_receipts: PopReceipts::default(),
            promoted_partitions: BTreeSet::new(),
            first_promoted_at: Instant::ZERO,
            admin_requests: create_hash_map(random.draw_u64()),
            verifications: BTreeMap::new(),
            exports: Exports::default(),
            feeds: Feeds::default(),
            uploads: Uploads::default(),
            log_reads: LogReads::new(JobMemory::new(settings.store.get_transient_bytes())),
            unchecked_recoveries: UncheckedRecoveries::new(),
            pubsub: PubSub::new(),
            archiver: Archiver::new(
                settings.archive.clone(),
                JobMemory::new(settings.store.get_transient_bytes()),
            ),
            hot_keys: HotKeySampler::new(random.fork_stream()),
            forwarded_scans: ForwardedScans::new(random.fork_stream()),
            scan_cursors: ScanCursors::new(random.fork_stream()),
            lost_watches: LostWatches::new(random.fork_stream()),
            forwarding: Forwarding::new(random.fork_stream()),
            held_reads: HeldReads::new(seed),
            slow_log: SlowLog::default(),
            monitor: Monitor::default(),
            scripts: ScriptEngine::default(),
            counters: ServerCounters::default(),
            reply_buffer: Vec::new(),
            shared_input: None,
            parsed_request: None,
            now: Instant::ZERO,
            arrival_clock: ArrivalClock::default(),
            input_age: Duration::ZERO,
            input_arrived_at: Instant::ZERO,
            started_at: None,
            unacknowledged_connections: Vec::new(),
            phase: Phase::AwaitingMap,
            turn: TurnUsage::default(),
            turn_share: TurnShare::default(),
            next_sweep: Instant::ZERO,
            settings,
        })
    }

    /// Returns the replication state, for monitoring and for invariant checks.
    pub fn get_replicator(&self) -> &Replicator {
        &self.replicator
    }

    /// Returns whether any request has arrived, and has not executed or is a read without a confirmation.
    pub fn has_waiting_request(&self) -> bool {
        self.waiting.get_request_count() > 0 || !self.held_reads.is_empty()
    }

    /// Returns whether the server has joined an initialized cluster and is not stopping.
    pub fn is_ready(&self) -> bool {
        let map = self.replicator.get_map();
        self.phase == Phase::Running
            && !map.partitions.is_empty()
            && map.is_current(self.replicator.get_member())
    }

    pub(crate) fn is_stopping(&self) -> bool {
        !matches!(self.phase, Phase::AwaitingMap | Phase::Running)
    }

    /// Returns the counters and gauges. The cost is linear in the number of replicas.
    pub fn get_statistics(&self) -> ServerStatistics {
        let store = self.store.get_statistics();
        ServerStatistics {
            counters: self.counters,
            store,
            output_bytes: self.clients.output_bytes,
            connection_count: self.clients.get_connection_count(),
            client_buffer_bytes: self.clients.memory.total.get_used_bytes(),
            parked_request_count: self.waiting.get_request_count() + self.held_reads.get_read_count(),
            primary_count: self.promoted_partitions.len(),
            replica_count: self.replicator.iter_partitions().count(),
            key_count: store.key_count,
            archive_lag_seconds: self.archiver.compute_lag(self.now).as_secs(),
            has_archive_store: self.settings.archive.is_some(),
            pending_return_count: self.undelivered_items.get_return_count(),
            archive_gap_count: self.archiver.gap_count,
            map_revision: self.replicator.get_map().revision,
        }
    }

    /// Returns the number of partitions, or the error for clients if there is no map.
    #[inline]
    pub(crate) fn get_partition_count(&self) -> CommandResult<u32> {
        match self.replicator.get_map().partitions.len() {
            0 => Err(format!("CLUSTERDOWN {NO_MAP_REASON}").into()),
            partition_count => Ok(partition_count as u32),
        }
    }

    /// Iterates over the partitions from `first_partition` on whose primary in the map is this store.
    pub(crate) fn iter_led_partitions(
        &self,
        first_partition: PartitionId,
    ) -> impl Iterator<Item = PartitionId> {
        let partitions =
            (first_partition.0..self.replicator.get_map().get_partition_count()).map(PartitionId);
        partitions.filter(|&partition| self.is_map_primary(partition))
    }

    /// Returns whether the map names this store as the primary of `partition`.
    pub(crate) fn is_map_primary(&self, partition: PartitionId) -> bool {
        self.replicator.get_map().partitions[partition].primary.store == self.replicator.get_member().store
    }

    /// Returns whether this turn may execute another request.
    #[inline]
    pub(crate) fn has_turn_budget(&self) -> bool {
        self.is_within_budget(self.turn.request_count, self.turn.duration, self.turn.reply_bytes)
    }

    /// Returns whether the work since the usage was `start` has taken less than half of the turn's budget.
    #[inline]
    pub(crate) fn has_half_budget(&self, start: TurnUsage) -> bool {
        self.is_within_budget(
            (self.turn.request_count - start.request_count) * 2,
            (self.turn.duration - start.duration) * 2,
            (self.turn.reply_bytes - start.reply_bytes) * 2,
        )
    }

    #[inline]
    fn is_within_budget(&self, request_count: usize, duration: Duration, reply_bytes: usize) -> bool {
        let (settings, factor) = (&self.settings, self.turn_share.get_factor());
        request_count < settings.max_requests_per_turn * factor as usize
            && reply_bytes < REPLY_BYTES_PER_TURN * factor as usize
            && duration.as_nanos() <= settings.max_turn_duration.as_nanos() * u128::from(factor)
    }

    /// Retries woken requests until they have used 7/8 of the turn's budget. After an outage they can be seconds of
    /// work, which must not stop new input. With a larger share, new input would park requests faster than they are retried.
    #[inline]
    pub(crate) fn resume_woken_share(&mut self, host: &mut dyn Host) {
        let mut prefetched_count = 0_usize;
        while self.waiting.has_woken()
            && self.is_within_budget(
                (self.turn.woken_count * 8).div_ceil(7),
                self.turn.woken_duration * 8 / 7,
                0,
            )
        {
            if prefetched_count == 0 {
                prefetched_count = self.prefetch_runnable_requests();
            }
            prefetched_count = prefetched_count.saturating_sub(1);
            let start = self.now;
            self.resume_woken_request(host);
            self.turn.woken_count += 1;
            self.turn.woken_duration += self.now - start;
        }
    }

    /// Charges one request that ran from `start` to the latest clock reading.
    #[inline]
    pub(crate) fn charge_turn(&mut self, start: Instant) {
        self.turn.request_count += 1;
        self.turn.duration += self.now - start;
    }

    /// Processes everything that the replicator and the store report. Returns whether there was anything.
    pub(crate) fn process_notifications(&mut self, host: &mut dyn Host) -> bool {
        let mut has_processed = false;
        let mut prefetched_count = 0;
        loop {
            if prefetched_count == 0 && self.replicator.iter_notifications().len() > 0 {
                prefetched_count = self.prefetch_commits();
            }
            if let Some(notification) = self.replicator.poll_notification() {
                prefetched_count -= 1;
                self.handle_notification(host, notification);
            } else if let Some(event) = self.store.poll_event() {
                self.handle_store_event(host, event);
            } else {
                return has_processed;
            }
            has_processed = true;
        }
    }

    fn handle_notification(&mut self, host: &mut dyn Host, notification: Notification) {
        match notification {
            Notification::Committed { partition, version } => {
                self.store.commit_version(partition, version);
                self.feeds.record_commit(partition);
                self.release_committed_replies(host, partition, version);
                self.release_sweep_events(host, partition, version);
            }
            Notification::Persisted { partition, version } => {
                self.store.mark_persisted(partition, version);
                self.waiting.wake_partition(partition);
            }
            Notification::Promoted(entries) => self.handle_promotion(host, entries),
            Notification::SuccessorChosen(partition) => {
                self.replicator.send_succession_hint(partition, &self.store.list_cached_keys(partition));
            }
            Notification::PromotionExpected { partition, hint } => {
                self.expect_forwarded_requests(partition);
                self.store.load_keys(partition, hint)
            }
            Notification::BackupOpened(entries @ CommittedEntries { partition, .. }) => {
                self.store.open_backup(host, partition, create_unapplied_entries(entries));
                self.waiting.wake_partition(partition);
            }
            Notification::BackupCommitted { partition, version, payload } => {
                self.store.commit_backup_entry(partition, version, payload)
            }
            Notification::ClockStopped(stop) => self.arrival_clock.record_stop(stop, self.now),

            Notification::BackupClosed(partition) => {
                self.store.demote_partition(partition);
                self.waiting.wake_partition(partition);
            }
            Notification::Demoted { partition, is_planned } => {
                self.handle_demotion(host, partition, is_planned)
            }
            Notification::RouteChanged(partition) => {
                self.waiting.wake_partition(partition);
                self.delete_expired_keys(partition);
            }
            Notification::MapChanged(change) => {
                let partitions = &change.partitions;
                self.monitor.reconfigurations.record_map(&self.replicator, partitions, self.now);
                self.update_log_readers(host, change.has_store_changes);
                partitions.iter().for_each(|&partition| self.waiting.wake_partition(partition));
                self.waiting.wake_all_round_trips();
                self.publish_routes(&change);
                self.pubsub.record_map_change(&change, self.replicator.get_map().get_partition_count());
                if !partitions.is_empty() {
                    self.publish_members(self.clients.subscribers.clone(), partitions.iter().copied());
                }
            }
            Notification::AdminReply { request_id, body } => {
                self.finish_admin_request(host, request_id, body)
            }
            Notification::Verified { partition, verification } => {
                self.finish_verification(host, partition, verification);
            }
        }
    }

    fn handle_promotion(&mut self, host: &mut dyn Host, entries: CommittedEntries) {
        let partition = entries.partition;
        let predecessor = self.take_predecessor(partition);
        self.superseded_writes.record_promotion(partition, predecessor, self.now);
        self.store.promote_partition(host, partition, create_unapplied_entries(entries));
        if self.promoted_partitions.is_empty() {
            self.first_promoted_at = self.now;
        }
        self.promoted_partitions.insert(partition);
        self.begin_recovery_check(partition);
        self.clients.scheduler.record_promotion(self.now);
        self.announce_role(partition, true);
        self.lost_watches.handle_promotion(partition, self.now);
        self.monitor.reconfigurations.record_promotion(partition, self.now);
        self.waiting.wake_partition(partition);
    }

    fn handle_demotion(&mut self, host: &mut dyn Host, partition: PartitionId, is_planned: bool) {
        if is_planned {
            self.abandon_publications(host, partition);
        }
        self.recall_demoted_reads(host, partition);
        self.departures.partitions.insert(partition);
        self.forwarding.demotion_count += 1;
        self.store.demote_partition(partition);
        self.promoted_partitions.remove(&partition);
        self.unchecked_recoveries.remove(&partition);
        self.announce_role(partition, false);
        self.lost_watches.handle_demotion(partition);
        self.discard_sweep_events(partition);
        self.orphan_uncommitted_replies(host, partition);
        self.waiting.wake_whole_queue(Wait::LongQueue(partition));
        self.waiting.wake_whole_queue(Wait::Clocks);
        self.waiting.wake_all_round_trips();
        self.wake_blocked_partition(partition);
        self.waiting.wake_partition(partition);
    }

    fn handle_store_event(&mut self, host: &mut dyn Host, event: StoreEvent) {
        match event {
            StoreEvent::Ready(ticket) => {
                // Under overload, the oldest request gets the memory just before its timeout, and no job would finish.
                if self.store.has_overdraft_grant(ticket) {
                    self.waiting.record_progress(ticket, self.now);
                }
                self.resume_receipt_scan(ticket);
                self.advance_recovery_checks(Some(ticket));
                self.resume_loaded_request(host, ticket)
            }
            StoreEvent::KeysScanned(ticket, page) => self.finish_key_scan(host, ticket, page),
            StoreEvent::KeysExpired(partition) => self.delete_expired_keys(partition),
            StoreEvent::DeadlinesFound(deadlines) => {
                deadlines.iter().for_each(|(key, time)| self.pubsub.expiry_timers.set_deadline(key, *time))
            }
            StoreEvent::KeysLoaded(partition) => self.replicator.confirm_preparation(partition),
            StoreEvent::Failed(error) => self.replicator.fail_store(error),
        }
    }

    #[inline]
    pub(crate) fn receive_client_data(&mut self, host: &mut dyn Host, id: ConnectionId, bytes: &[u8]) {
        self.replicator.check_clocks(host, self.now);

        // Notifications wait until a request could observe them, so that commits form larger batches.
        self.process_notifications(host);
        // Held requests run before any new input, so that they get the write capacity that was just freed.
        self.resume_woken_share(host);
        self.check_deliveries(host, id);
        self.handle_client_data(host, id, bytes)
    }

    fn handle_job(&mut self, host: &mut dyn Host, output: JobOutput) {
        let foreign_output = self.replicator.handle_job(host, output);
        let foreign_output = foreign_output.and_then(|output| self.store.handle_job(host, output));
        let foreign_output = foreign_output.and_then(|output| self.undelivered_items.handle_job(output));
        let foreign_output = foreign_output.and_then(|output| self.handle_parsing_job(output));
        if let Some(output) = foreign_output.and_then(|output| self.handle_reader_job(host, output)) {
            let completion = output.downcast::<ExportCompletion>().expect("every job output has an owner");
            self.handle_export_completion(host, *completion);
        }
    }

    fn begin_shutdown(&mut self) {
        if matches!(self.phase, Phase::AwaitingMap | Phase::Running) {
            tracing::info!(primary_count = self.promoted_partitions.len(), "handing over before stopping");
            self.replicator.begin_shutdown();
            self.clients.release_map_waiters();
            self.phase = Phase::HandingOver(self.now + self.settings.handover_timeout);
        }
    }

    /// Moves to the next phase if the current one is over, and returns the time at which that one ends.
    fn advance_phase(&mut self, host: &mut dyn Host) -> Instant {
        let map_deadline = *self.started_at.get_or_insert(self.now) + self.settings.hold_timeout;
        match self.phase {
            Phase::AwaitingMap if self.now < map_deadline && self.get_partition_count().is_err() => {
                return map_deadline;
            }
            Phase::AwaitingMap => {
                self.phase = Phase::Running;
                self.clients.release_map_waiters();
            }
            Phase::HandingOver(end) if self.now < end && !self.replicator.is_shutdown_complete() => {
                return end;
            }
            Phase::HandingOver(_) => {
                let end = self.now + self.settings.shutdown_linger;
                self.phase = Phase::Lingering(end);
                return self.now;
            }
            Phase::Lingering(end) if self.now < end && self.clients.get_connection_count() > 0 => return end,
            Phase::Lingering(_) => {
                self.begin_draining(host);
                return self.now;
            }
            Phase::Draining(check_at) if self.now < check_at => return check_at,
            Phase::Draining(_) => {
                if !self.close_finished_connections(host) {
                    self.phase = Phase::Draining(self.now + SWEEP_INTERVAL);
                    return self.now + SWEEP_INTERVAL;
                }
                self.phase = Phase::Stopped;
                self.expire_waiting_requests(host, Instant::NEVER);
                self.expire_uncommitted_replies(host, Instant::NEVER);
                host.stop_node(Ok(()));
            }
            Phase::Running | Phase::Stopped => {}
        }
        Instant::NEVER
    }

    /// Applies the timeouts if a sweep is due.
    fn sweep_timeouts(&mut self, host: &mut dyn Host) {
        if self.now < self.next_sweep {
            return;
        }
        self.next_sweep = self.now + SWEEP_INTERVAL;
        self.clients.expire_reset_connections(self.now);
        self.superseded_writes.retain_connections(host, |id| self.clients.get_connection(id).is_some());
        self.advance_reply_timeouts();
        self.wake_clock_checks();
        self.report_activity_changes();
        self.recall_stalled_reads(host);
        self.expire_waiting_requests(host, self.now);
        self.expire_uncommitted_replies(host, self.now);
        self.mark_stalled_replies();
        self.sweep_throttled_connections(host);
        self.cancel_abandoned_admin_requests(host);
        self.retransmit_forwarded_scans(host);
        self.topology.start_health_timeout(self.now);
        self.clients.detect_stalls(self.arrival_clock.adjust_time(self.now));
        while let Some((unauthenticated_since, id)) = self.clients.get_oldest_unauthenticated()
            && self.now - unauthenticated_since >= self.settings.authentication_timeout
        {
            host.count_event("server_authentication_timeout");
            self.clients.close_connection(host, id);
        }
    }

    /// Tells the engine and the checkpoints if the store waits for them.
    fn report_store_backlog(&mut self, host: &mut dyn Host) {
        if self.store.is_write_throttled() {
            host.record_engine_backlog();
        }
        if self.store.is_mostly_unpersisted() {
            self.replicator.ensure_checkpoint();
        }
    }

    /// Writes the replies of this turn, and passes the memory that this frees to whatever waits for it.
    fn flush_clients(&mut self, host: &mut dyn Host) {
        self.clients.flush_connections(host, self.now, |id| self.waiting.wake_output_waiters(id, self.now));
        self.clients.admit_large_requests(host, self.now, self.waiting.has_memory_waiters());
        self.superseded_writes.has_delayed_input = self.clients.memory.has_delayed_request();
        self.waiting.wake_memory_waiters(self.clients.memory.find_reply_limit(0));
    }

    fn get_client_deadline(&self) -> Instant {
        self.get_sweep_deadline().min(self.get_throttle_deadline()).min(self.get_receipt_deadline())
    }

    fn get_sweep_deadline(&self) -> Instant {
        if self.has_waiting_request()
            || self.uncommitted.get_reply_count() > 0
            || self.forwarded_scans.has_sent_request()
            || self.clients.has_paused_connection()
            || self.clients.scheduler.has_throttled()
            || !self.undelivered_items.is_empty()
        {
            return self.next_sweep;
        }
        let oldest = self.clients.get_oldest_unauthenticated();
        oldest.map_or(Instant::NEVER, |(start, _)| {
            self.next_sweep.max(start + self.settings.authentication_timeout)
        })
    }
}

impl Node for Server {
    fn handle_event(&mut self, host: &mut dyn Host, event: Event<'_>) {
        self.now = host.read_clock();
        self.turn.started_at.get_or_insert(self.now);
        self.monitor.begin_turn(self.now);
        self.arrival_clock.record_readings(self.now, host.read_wall_clock());
        match event {
            Event::ClientData(id, bytes) => self.receive_client_data(host, id, bytes),
            Event::Frame(frame) => match split_frame(frame) {
                Ok((FrameKind::KeyScan, body)) => {
                    self.process_notifications(host);
                    self.handle_scan_frame(host, body)
                }
                Ok((FrameKind::Forwarding, body)) => self.handle_forwarding_frame(host, body),
                Ok((FrameKind::Health, body)) => {
                    self.topology.record_health(body, self.replicator.get_cluster(), self.now)
                }
                _ => {
                    self.replicator.handle_frame(host, frame);
                    self.wake_clock_checks()
                }
            },
            Event::PeerUnreachable(address) => {
                self.forget_forwarding_peer(host, address);
                self.replicator.handle_peer_unreachable(host, address)
            }
            Event::JobFinished(output) => self.handle_job(host, output),
            Event::ClientConnected(id, address) => self.accept_connection(host, id, address),
            Event::ClientWritable(id) => {
                if let Some(connection) = self.clients.modify_connection(id) {
                    (connection.is_write_blocked, connection.unblocked_at) =
                        (false, Some(self.arrival_clock.adjust_time(self.now)));
                }
            }
            Event::ClientInputEnding(id) => self.record_input_end(host, id),
            Event::ClientInputEnded(id) => self.handle_input_end(host, id),
            Event::ClientClosed(id) => {
                self.clients.reset_connection(id, self.now + self.settings.late_write_timeout)
            }
            Event::ShutdownRequested => self.begin_shutdown(),
        }
    }

    fn finish_turn(&mut self, host: &mut dyn Host) -> Instant {
        self.now = host.read_clock();
        let started_at = self.turn.started_at.unwrap_or(self.now);
        self.monitor.begin_turn(self.now);
        self.arrival_clock.record_readings(self.now, host.read_wall_clock());
        self.replicator.run_timers(host);
        self.process_notifications(host);
        self.advance_recovery_checks(None);
        let has_due_fragments = self.append_fragments();
        // The request whose fragments are complete logs its last one before any other write runs.
        self.process_notifications(host);
        // Under a backlog, the requests behind those reads would take the budget of the connections in the fair queue.
        if !self.clients.has_scheduled() {
            self.release_granted_reads(host);
        }
        self.resolve_orphaned_replies(host);
        self.sweep_timeouts(host);
        self.start_item_returns(host);
        self.advance_pop_receipts(host);
        let export_deadline = self.exports.expire_idle(host, self.now);
        let phase_deadline = self.advance_phase(host);
        self.wake_answered_writes();
        self.run_scheduled_connections(host);
        self.poll_map_confirmations(host);
        self.report_store_backlog(host);

        self.process_notifications(host);
        let read_deadline = self.release_held_reads(host);
        self.request_round_trips();
        // Prepares leave before client replies, because a write waits for the slowest of its backups.
        let replication_deadline = self.replicator.flush_output(host);
        let has_late_notifications = self.process_notifications(host);
        let reader_deadline = self.advance_log_readers(host).min(self.advance_pubsub(host));
        self.start_long_requests();
        let departure_deadline = self.announce_departures();
        let watch_deadline = self.update_lost_watches(host);
        let forwarding_deadline = self.advance_forwarding(host);
        self.flush_clients(host);
        // No output of this turn waits for its loads and its eviction.
        let store_deadline = self.store.finish_turn(host, self.replicator.get_wall_time(self.now));

        let turn_duration = host.read_clock() - started_at;
        // Frames and large replies can saturate a server whose execution stays within its budget.
        let has_backlog = !self.has_turn_budget()
            || self.turn.request_count > 0 && turn_duration > self.settings.max_turn_duration * 2;
        self.replicator.record_turn(has_backlog, self.waiting.has_pending_load());
        let is_write_throttled = self.store.is_write_throttled();
        self.replicator.observe_store(self.store.take_submitted_reads(), is_write_throttled);
        let client_duration = self.turn.duration + std::mem::take(&mut self.clients.large_output_duration);
        self.turn_share
            .record_turn(turn_duration.saturating_sub(client_duration), self.settings.max_turn_duration);
        self.turn = TurnUsage::default();
        let has_more_work = has_late_notifications
            || has_due_fragments
            || self.has_pubsub_work()
            || self.clients.has_scheduled()
            || self.clients.has_unflushed_output()
            || self.waiting.has_woken();
        let client_deadline = self.get_client_deadline().min(self.clients.memory.stall_deadline);
        let deadline = replication_deadline
            .min(read_deadline)
            .min(store_deadline)
            .min(phase_deadline)
            .min(export_deadline)
            .min(reader_deadline.min(departure_deadline))
            .min(watch_deadline)
            .min(forwarding_deadline)
            .min(client_deadline);
        let deadline = if has_more_work { self.now } else { deadline };
        if host.has_pending_input() {
            self.arrival_clock.record_input(started_at + turn_duration);
        }
        let deadline = self.arrival_clock.finish_turn(started_at + turn_duration, deadline);
        self.record_turn(started_at + turn_duration, deadline);
        self.replicator.measure_starvation(host, started_at..started_at + turn_duration, deadline);
        deadline
    }
}

fn create_unapplied_entries(
    CommittedEntries { replica, applied_version, entries, .. }: CommittedEntries,
) -> UnappliedEntries {
    let last_version = entries.get_last_version();
    UnappliedEntries { replica, applied_version, last_version, payloads: create_payload_source(entries) }
}

/// Adapts log entries to the form in which the store replays them.
pub(crate) fn create_payload_source(entries: EntryRange) -> PayloadSource {
    Box::new(move |visit| entries.iter_entries().for_each(|(id, payload)| visit(id.version, payload)))
}
