//! The calls that the server makes on behalf of client requests.

use rushkv_clock::WallClock;
use rushkv_types::{
    ClusterMap, Duration, EntryId, Instant, JobProgress, Member, PartitionId, ReplicaId, StoreId, Version,
    WallTime, prefetch_value,
};

use crate::protocol::messages::Message;
use crate::protocol::primary::Primary;
use crate::protocol::reads::subtract_write_margin;
use crate::protocol::replica::{Replica, Role};
use crate::{
    Arrival, EntryRange, Notification, ReadGroup, ReplicaRole, ReplicaStatus, Replicator, Route, SizeClass,
    WriteOutcome,
};

impl Replicator {
    /// Returns the next notification. The server drains them before it runs a request, and in every turn.
    #[inline]
    pub fn poll_notification(&mut self) -> Option<Notification> {
        self.context.notifications.pop_front()
    }

    /// Iterates over the notifications that [`Self::poll_notification`] will return.
    #[inline]
    pub fn iter_notifications(&self) -> impl ExactSizeIterator<Item = &Notification> {
        self.context.notifications.iter()
    }

    /// Returns this server's copy of the map.
    #[inline]
    pub fn get_map(&self) -> &ClusterMap {
        &self.context.map
    }

    /// Returns this server's identity. The incarnation is 0 until it has registered.
    pub fn get_member(&self) -> Member {
        self.context.member
    }

    /// Returns an estimate of the wall time at `now`. Decisions about expiry need [`Self::get_wall_clock`] instead.
    #[inline]
    pub fn get_wall_time(&self, now: Instant) -> WallTime {
        self.context.clock.wall.get_estimated_time(now)
    }

    /// Returns the interval of wall time that the clocks of the cluster allow.
    #[inline]
    pub fn get_wall_clock(&self) -> &WallClock {
        &self.context.clock.wall
    }

    /// Starts loading the state that a request for `partition` needs into the processor's cache.
    #[inline]
    pub fn prefetch_replica(&self, partition: PartitionId, is_write: bool) {
        // A held read needs no replica.
        if is_write || !self.context.settings.lease_period.is_zero() {
            self.replicas.get(partition).inspect(|replica| prefetch_value(*replica));
        }
        if !is_write {
            self.context.reads.prefetch_state(partition);
        }
    }

    /// Starts loading the memory that the next entry of `partition` needs. Call it some time after [`Self::prefetch_replica`].
    #[inline]
    pub fn prefetch_log_end(&self, partition: PartitionId) {
        if let Some(replica) = self.replicas.get(partition) {
            replica.state.log.prefetch_end();
        }
    }

    /// Decides what to do with a request that had arrived at `arrival`. `partition` must be in the map.
    #[inline]
    pub fn get_route(&mut self, partition: PartitionId, arrival: Arrival, is_write: bool) -> Route {
        let context = &mut self.context;
        match self.replicas.get_mut(partition).map(|replica| (&mut replica.role, &mut replica.state)) {
            Some((Role::Primary(primary), state)) if is_write => {
                let time = subtract_write_margin(arrival.time);
                return if primary.require_lease(state, context, time) { Route::Serve } else { Route::Hold };
            }
            Some((Role::Primary(primary), state)) => {
                return match primary.require_confirmation(state, context, arrival) {
                    true => Route::Serve,
                    false if primary.is_serving => Route::AwaitConfirmation,
                    false => Route::Hold,
                };
            }
            Some((Role::Follower(follower), state)) => {
                // The client may have come here because the primary does not answer it.
                context.watch_peer(follower.primary);
                if follower.expects_failover(context) {
                    follower.has_held_request = true;
                    state.request_tick(context);
                    return Route::Hold;
                }
            }
            _ => {}
        }
        let primary = context.map.partitions[partition].primary.store;
        if primary == context.member.store { Route::Hold } else { Route::Redirect(primary) }
    }

    /// Returns whether the committed state may answer a request that arrived before the clock reading `arrival`.
    #[inline]
    pub fn has_lease(&self, partition: PartitionId, arrival: Instant) -> bool {
        let primary = self.replicas.get(partition).and_then(Replica::as_primary);
        primary.is_some_and(|primary| primary.is_covered(&self.context, arrival))
    }

    /// Returns whether this server is the primary of `partition`, and a request waits for at most a renewal of its lease.
    pub fn is_serving(&self, partition: PartitionId) -> bool {
        self.replicas
            .get(partition)
            .and_then(Replica::as_primary)
            .is_some_and(|primary| primary.is_available(&self.context))
    }

    /// Returns how long `member` has left a probe unanswered. For monitoring.
    pub fn get_peer_silence(&self, member: Member) -> Option<Duration> {
        let peer = &self.context.peers[self.context.peers.find_peer(member)?];
        Some(peer.monitor.window.get_pending_duration(self.context.get_run_time()))
    }

    /// Probes every peer that shares a partition with this server, so that [`Self::get_peer_silence`] covers idle ones.
    pub fn watch_peers(&mut self) {
        self.context.watch_linked_peers();
    }

    /// Returns whether the primary may answer the read of `arrival`, and counts it. If it returns false, [`Notification::RouteChanged`] or
    /// [`Notification::MapChanged`] follows.
    #[inline]
    pub fn confirm_read(&mut self, partition: PartitionId, arrival: Arrival) -> bool {
        let Some((primary, state)) = self.replicas.find_primary(partition) else { return false };
        let is_covered = primary.require_confirmation(state, &mut self.context, arrival);
        if is_covered {
            self.record_read(partition, arrival);
        }
        is_covered
    }

    /// Returns the group whose confirmation a read of `arrival` needs if it executes now. Returns `None` if it needs
    /// none, or [`Self::get_route`] must decide because the partition is not served or its followers are late.
    #[inline]
    pub fn find_read_group(&mut self, partition: PartitionId, arrival: Arrival) -> Option<ReadGroup> {
        let group = &mut self.context.reads.modify_state(partition).group;
        if group.is_none() {
            *group = self.replicas.get(partition)?.as_primary()?.find_read_group();
        }
        (*group).filter(|&group| self.context.is_renewal_expected(group, arrival.time))
    }

    /// Succeeds if the reads of `group` up to `arrival` may be answered, unless their partition has been demoted since they
    /// executed. Otherwise call it again before each [`Self::flush_output`], and by the returned time.
    #[inline]
    pub fn confirm_read_group(&mut self, group: ReadGroup, arrival: Arrival) -> Result<(), Instant> {
        self.context.confirm_read_group(group, arrival)
    }

    /// Returns whether the leases of `group` cover `arrival`. [`Self::confirm_read_group`] then succeeds.
    #[inline]
    pub fn has_group_granted(&self, group: ReadGroup, arrival: Arrival) -> bool {
        group.iter_peers().all(|peer| self.context.has_granted(peer, arrival))
    }

    /// Counts a read of `arrival` that this server has answered as the primary.
    #[inline]
    pub fn record_read(&mut self, partition: PartitionId, arrival: Arrival) {
        let state = self.context.reads.modify_state(partition);
        (state.read_count, state.last_arrival) = (state.read_count + 1, state.last_arrival.max(arrival.time));
    }

    /// Records the end of a turn, whether it left client requests for the next one, and whether any request waits
    /// for an engine read.
    #[inline]
    pub fn record_turn(&mut self, has_backlog: bool, has_pending_read: bool) {
        let (now, context) = (self.context.clock.run_time, &mut self.context);
        context.health.saturation.record_turn(has_backlog, now);
        context.health.disk.record_jobs(has_pending_read || context.pending_job_count > 0, now);
    }

    /// Records the load jobs that the store has submitted, and whether its writes wait for a checkpoint.
    #[inline]
    pub fn observe_store(&mut self, loads: impl Iterator<Item = JobProgress>, is_write_throttled: bool) {
        let (now, engine) = (self.context.clock.run_time, &mut self.context.health.engine);
        loads.for_each(|progress| engine.observe_load(progress, now));
        engine.is_write_throttled = is_write_throttled;
    }

    /// Returns whether the time of this primary is at least that of `arrival`, so that a TTL may count from it. Only the
    /// followers can show that both local clocks have stopped. If it returns false, [`Notification::RouteChanged`] follows.
    #[inline]
    pub fn confirm_ttl_origin(&mut self, partition: PartitionId, arrival: Arrival) -> bool {
        let (primary, state) =
            self.replicas.find_primary(partition).expect("a served partition has a primary");
        primary.require_round_trip(state, &mut self.context, arrival.time)
    }

    /// Returns whether each member of `group` has answered a frame from after `arrival`.
    #[inline]
    pub fn has_group_answered(&self, group: ReadGroup, arrival: Arrival) -> bool {
        group.iter_peers().all(|peer| self.context.peers[peer].monitor.has_answered_since(arrival.time))
    }

    /// Probes the members of `group` that have not answered a frame from after `arrival`. Call it before each
    /// [`Self::flush_output`] until [`Self::has_group_answered`] is true.
    #[inline]
    pub fn request_round_trip(&mut self, group: ReadGroup, arrival: Arrival) {
        group.iter_peers().for_each(|peer| _ = self.context.require_answer(peer, arrival.time));
    }

    /// Records answered client requests, of which `slow_count` missed the latency target. Copies yield to them.
    #[inline]
    pub fn record_requests(&mut self, request_count: u64, slow_count: u64) {
        self.context.copies.record_requests(request_count, slow_count);
    }

    /// Requests a comparison of the clocks with the followers, if this server serves `partition` without a current lease.
    pub fn renew_clock_comparison(&mut self, partition: PartitionId) {
        let now = self.context.clock.now;
        if let Some((primary, state)) =
            self.replicas.find_primary(partition).filter(|(primary, _)| primary.is_serving)
        {
            primary.require_lease(state, &mut self.context, now);
        }
    }

    /// Returns the version of the next write of a partition whose route is [`Route::Serve`]. Returns
    /// `None` under backpressure or before a comparison of the clocks, and [`Notification::RouteChanged`] follows when that ends.
    #[inline]
    pub fn get_next_version(&mut self, partition: PartitionId) -> Option<Version> {
        let (primary, state) =
            self.replicas.find_primary(partition).expect("a served partition has a primary");
        if !primary.require_clock_comparison(state, &mut self.context) {
            return None;
        }
        if primary.has_write_capacity(state, &self.context) {
            return Some(state.log.get_last().version + 1);
        }
        self.context.count_event("replication_write_backpressure");
        primary.has_held_write = true;
        state.request_tick(&mut self.context);
        None
    }

    /// Returns whether the pacing for a learner lets a request of `class` write to a served partition now. If not,
    /// [`Notification::RouteChanged`] follows.
    #[inline]
    pub fn admit_paced_write(&mut self, partition: PartitionId, class: SizeClass) -> bool {
        let (primary, state) =
            self.replicas.find_primary(partition).expect("a served partition has a primary");
        let is_admitted = primary.learner_pacer.admit_write(class, self.context.get_run_time());
        if !is_admitted {
            primary.has_held_write = true;
            state.request_tick(&mut self.context);
        }
        is_admitted
    }

    /// Returns the size of the largest long write that `partition` can start now, or `None` if no log replica limits it.
    pub fn compute_long_write_limit(&self, partition: PartitionId) -> Option<u64> {
        self.replicas.get(partition)?.as_primary()?.compute_long_write_limit(self.context.get_run_time())
    }

    /// Records the start of a long write of `byte_count` bytes.
    pub fn pace_long_writes(&mut self, partition: PartitionId, byte_count: usize) {
        if let Some((primary, _)) = self.replicas.find_primary(partition) {
            primary.pace_long_writes(byte_count, self.context.get_run_time());
        }
    }

    /// Returns a member of a served partition whose disk has no room for new data.
    #[inline]
    pub fn find_full_member(&mut self, partition: PartitionId) -> Option<StoreId> {
        let context = &self.context;
        if context.checkpoint.is_disk_full() {
            return Some(context.member.store);
        }
        let (primary, _) = self.replicas.find_primary(partition).filter(|_| context.health.has_full_peer)?;
        let mut members = primary.iter_required().map(|member| &context.peers[member.peer]);
        members.find(|peer| peer.has_full_disk()).map(|peer| peer.member.store)
    }

    /// Logs and replicates `payload` at the version that [`Self::get_next_version`] returned.
    #[inline]
    pub fn append_entry(&mut self, partition: PartitionId, payload: &[u8]) -> EntryId {
        let (primary, state) =
            self.replicas.find_primary(partition).expect("a served partition has a primary");
        primary.charge_write(&mut self.context, payload.len());
        primary.append_entry(state, &mut self.context, payload)
    }

    /// Starts a checkpoint as soon as possible, if anything has committed since the last one.
    #[inline]
    pub fn request_checkpoint(&mut self) {
        self.context.checkpoint.is_requested |= self.context.checkpoint.has_changes;
    }

    /// Returns the fate of an entry that was uncommitted at [`Notification::Demoted`].
    pub fn get_write_outcome(&self, partition: PartitionId, entry: EntryId) -> WriteOutcome {
        let Some(replica) = self.replicas.get(partition) else { return WriteOutcome::Unknown };
        match replica.state.log.get_id(entry.version.min(replica.state.commit_version)) {
            None => WriteOutcome::Unknown,
            Some(committed) if committed == entry => WriteOutcome::Committed,
            Some(committed) if committed.version == entry.version || committed.epoch > entry.epoch => {
                WriteOutcome::Discarded
            }
            Some(_) => WriteOutcome::Pending,
        }
    }

    /// Forwards a JSON request to the managers. [`Notification::AdminReply`] carries the returned id.
    pub fn send_admin_request(&mut self, body: String) -> u64 {
        let request_id = self.context.random.draw_u64();
        self.context.manager.add_admin_request(request_id, body, self.context.clock.run_time);
        request_id
    }

    /// Stops retransmitting a request. A manager that has already received it may still apply it.
    pub fn cancel_admin_request(&mut self, request_id: u64) {
        self.context.manager.finish_admin_request(request_id);
    }

    /// Starts or joins a digest comparison of a partition whose route is [`Route::Serve`].
    /// [`Notification::Verified`] follows.
    pub fn start_verification(&mut self, partition: PartitionId) {
        let (primary, state) =
            self.replicas.find_primary(partition).expect("a served partition has a primary");
        primary.start_comparison(state, &mut self.context);
    }

    /// Returns the version of `replica` in a snapshot whose job on the engine-write lane has just completed, or
    /// `None` if the snapshot must not be used.
    pub fn get_snapshot_version(&self, partition: PartitionId, replica: ReplicaId) -> Option<Version> {
        let replica = self.replicas.get(partition).filter(|current| current.state.id == replica)?;
        Some(replica.state.get_snapshot_entry(&self.context)?.version)
    }

    /// Iterates over the partitions of which this server holds a replica.
    pub fn iter_partitions(&self) -> impl Iterator<Item = PartitionId> + '_ {
        self.replicas.iter().map(|replica| replica.state.partition)
    }

    /// Returns a summary of the local replica of `partition`.
    pub fn inspect_replica(&self, partition: PartitionId) -> Option<ReplicaStatus> {
        let replica = self.replicas.get(partition)?;
        let configuration = self.context.map.find_configuration(partition);
        let role = match &replica.role {
            Role::Primary(_) => ReplicaRole::Primary,
            Role::Follower(follower) if follower.succession_index.is_some() => ReplicaRole::Backup,
            Role::Follower(_) => ReplicaRole::Learner,
            Role::Detached => ReplicaRole::Detached,
        };
        Some(ReplicaStatus {
            replica: replica.state.id,
            role,
            epoch: configuration.map(|configuration| configuration.epoch).unwrap_or_default(),
            last_entry: replica.state.log.get_last(),
            durable_version: replica.state.durable_version,
            commit_version: replica.state.commit_version,
            applied_version: replica.state.applied_version,
            recovery_epoch: replica.state.recovery_epoch,
            is_log_replica: replica.state.log_start.is_some(),
            is_reconciled: replica.as_primary().is_some_and(|primary| primary.is_reconciled),
            last_read_arrival: self.context.reads.get_state(partition).last_arrival,
            read_count: self.context.reads.get_state(partition).read_count,
            last_backup_read: replica.state.last_backup_read,
        })
    }

    /// Returns the entries after `version` that the local replica of `partition` has in memory.
    pub fn inspect_entries(&self, partition: PartitionId, version: Version) -> EntryRange {
        self.replicas.get(partition).map_or_else(EntryRange::default, |replica| {
            replica.state.log.get_range(
                version.max(replica.state.log.get_base().version),
                replica.state.log.get_last().version,
            )
        })
    }

    /// Begins a transaction of several requests in a served partition. Returns `None` if a planned change of primary is
    /// imminent; the caller then tries again after [`Notification::Demoted`], or periodically.
    pub fn begin_transaction(&self, partition: PartitionId) -> Option<crate::TransactionToken> {
        self.replicas.get(partition).and_then(Replica::as_primary)?.begin_transaction(&self.context)
    }

    /// Like [`Self::begin_transaction`], for a request whose published messages only this server can release.
    pub fn begin_publication(&self, partition: PartitionId) -> Option<crate::TransactionToken> {
        self.replicas.get(partition).and_then(Replica::as_primary)?.begin_publication(&self.context)
    }

    /// Answers [`Notification::SuccessorChosen`]. The successor gets `hint` in [`Notification::PromotionExpected`].
    pub fn send_succession_hint(&mut self, partition: PartitionId, hint: &[u8]) {
        if let Some((Primary { successor: Some(successor), .. }, state)) =
            self.replicas.find_primary(partition)
        {
            state.send_message(&mut self.context, successor.peer, Message::SuccessionHint(hint));
        }
    }

    /// Answers [`Notification::PromotionExpected`] once the server has prepared.
    pub fn confirm_preparation(&mut self, partition: PartitionId) {
        if let Some((follower, state)) = self.replicas.find_follower(partition) {
            tracing::debug!(partition = partition.0, "prepared");
            state.send_message(&mut self.context, follower.primary, Message::SuccessorReady);
        }
    }
}
