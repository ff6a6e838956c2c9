//! The primary's data path: appending, streaming to followers, committing, and the lease.

use rushkv_types::{Duration, EntryId, Epoch, Instant, Version};
use smallvec::SmallVec;

use crate::Notification;
use crate::clock::RunTime;
use crate::context::Context;
use crate::copy_sender::OutgoingCopy;
use crate::digest::Comparison;
use crate::messages::{Acknowledgement, Envelope, Message, Position};
use crate::peers::{PeerIndex, TimedEntry};
use crate::replica::{Replica, Role};
use crate::succession::Successor;

/// Bounds on the uncommitted entries of one partition.
const MAX_UNCOMMITTED_ENTRIES: u64 = 16_384;
const MAX_UNCOMMITTED_BYTES: u64 = 8 << 20;
const MAX_UNSYNCED_BYTES: usize = 32 << 20;
/// The unacknowledged bytes that may be in flight to a follower that is catching up.
const CATCH_UP_WINDOW_BYTES: u64 = 2 << 20;

pub(crate) enum Stream {
    /// Waiting to learn whether the follower has the entry before `next_version`.
    Probing,
    /// Sending entries from `next_version` on.
    Replicating,
    /// The follower lacks entries that are no longer in memory.
    AwaitingSnapshot,
    Copying(Box<OutgoingCopy>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// In the configuration or in the open proposal. Commits and leases need it.
    Required,
    /// A learner that delays no commit.
    Learning,
    /// A nearly level learner that commits have waited for since the given time.
    Joining(RunTime),
}

/// What the primary knows about one follower.
pub(crate) struct Progress {
    pub peer: PeerIndex,
    pub standing: Standing,
    pub stream: Stream,
    pub next_version: Version,
    pub acknowledged: Acknowledgement,
    /// The lease generation under which the follower last acknowledged this partition, or 0.
    pub confirmed_generation: u64,
    /// When the follower last made progress or was probed.
    pub active_at: RunTime,
    /// The learner may not delay commits again before this time.
    pub next_join_at: RunTime,
    /// The epoch for which the follower has confirmed a withdrawal, or 0.
    pub withdrawn_epoch: Epoch,
}

impl Progress {
    pub fn new(peer: PeerIndex, standing: Standing, next_version: Version, now: RunTime) -> Self {
        Self {
            peer,
            standing,
            stream: if standing == Standing::Required { Stream::Replicating } else { Stream::Probing },
            next_version,
            acknowledged: Acknowledgement::default(),
            confirmed_generation: 0,
            active_at: now,
            next_join_at: now,
            withdrawn_epoch: 0,
        }
    }

    pub fn is_required(&self) -> bool {
        self.standing == Standing::Required
    }

    /// Returns the end of the lease that the follower has granted for this partition.
    pub fn get_lease_deadline(&self, context: &Context) -> Instant {
        let peer = &context.peers[self.peer];
        if self.confirmed_generation == peer.held_generation { peer.lease_deadline } else { Instant::ZERO }
    }
}

/// A member that has lacked `version` since all other members had it.
#[derive(Clone, Copy)]
pub(crate) struct Lag {
    /// `None` stands for the local disk.
    pub peer: Option<PeerIndex>,
    pub version: Version,
    pub since: RunTime,
}

#[derive(Default)]
pub(crate) struct Primary {
    /// The version of the empty entry that this primary appended at its appointment.
    pub first_version: Version,
    pub is_reconciled: bool,
    /// An open proposal names another primary, which may already be serving.
    pub is_resigning: bool,
    /// Such a proposal is being withdrawn, and some backup has not confirmed that yet.
    pub is_withdrawing: bool,
    /// A lower bound of the end of the lease. It is reset when a follower becomes required.
    pub lease_deadline: Instant,
    pub followers: SmallVec<[Progress; 3]>,
    pub lag: Option<Lag>,
    /// The commit point at the previous tick.
    pub recent_commit_version: Version,
    pub comparison: Option<Box<Comparison>>,
    pub successor: Option<Successor>,
    /// No role swap is proposed before this time.
    pub next_swap_at: RunTime,
    pub has_digest_mismatch: bool,
    /// The replica's `read_count` at the previous report.
    pub reported_read_count: u64,
    pub write_count: u64,
}

impl Role {
    #[inline]
    pub fn expect_primary(&mut self) -> &mut Primary {
        let Role::Primary(primary) = self else { panic!("the replica is not a primary") };
        primary
    }
}

impl Replica {
    #[inline]
    fn compute_lease_deadline(primary: &Primary, context: &Context) -> Instant {
        let required = primary.followers.iter().filter(|follower| follower.is_required());
        required.map(|follower| follower.get_lease_deadline(context)).min().expect("a primary has a backup")
    }

    #[inline]
    pub fn has_lease(&self, context: &Context, now: Instant) -> bool {
        let Role::Primary(primary) = &self.role else { return false };
        primary.is_reconciled
            && !primary.is_resigning
            && !primary.is_withdrawing
            && (now < primary.lease_deadline || now < Self::compute_lease_deadline(primary, context))
    }

    /// The same as `has_lease`, but caches the deadline.
    #[inline]
    pub fn refresh_lease(&mut self, context: &Context, now: Instant) -> bool {
        if let Role::Primary(primary) = &mut self.role
            && now >= primary.lease_deadline
        {
            primary.lease_deadline = Self::compute_lease_deadline(primary, context);
        }
        self.has_lease(context, now)
    }

    #[inline]
    pub fn has_write_capacity(&self, context: &Context) -> bool {
        self.log.get_last().version - self.commit_version < MAX_UNCOMMITTED_ENTRIES
            && self.log.get_bytes_after(self.commit_version) < MAX_UNCOMMITTED_BYTES
            && context.log.file.get_unsynced_bytes() < MAX_UNSYNCED_BYTES
            && !context.checkpoint.is_backlogged(&context.settings)
            && !(context.health.has_backlogged_peer && self.has_backlogged_member(context))
            && !context.log.file.is_out_of_space()
            && context.health.failure.is_none()
    }

    #[cold]
    fn has_backlogged_member(&self, context: &Context) -> bool {
        let Role::Primary(primary) = &self.role else { return false };
        let mut members = primary.followers.iter().filter(|follower| follower.is_required());
        members.any(|member| context.peers[member.peer].needs_backpressure())
    }

    #[inline]
    pub fn append_as_primary(&mut self, context: &mut Context, payload: &[u8]) -> EntryId {
        let entry = self.append_entry(context, self.primary_epoch, payload);
        let primary = self.role.expect_primary();
        assert!(!primary.is_resigning, "partition {} appends while resigning", self.partition);
        primary.write_count += 1;
        for index in 0..primary.followers.len() {
            self.send_entries(context, index);
        }
        self.request_tick(context);
        entry
    }

    /// Sends the follower at `index` as many entries as flow control allows.
    pub fn send_entries(&mut self, context: &mut Context, index: usize) {
        let (partition, primary_epoch, commit_version) =
            (self.partition, self.primary_epoch, self.commit_version);
        let (log, now) = (&self.log, context.get_run_time());
        let follower = &mut self.role.expect_primary().followers[index];
        while matches!(follower.stream, Stream::Replicating)
            && follower.next_version <= log.get_last().version
        {
            let version = follower.next_version;
            let (Some(previous), Some((epoch, payload))) = (log.get_id(version - 1), log.get_entry(version))
            else {
                // The entry was trimmed. A probe at the base shows whether a snapshot is needed.
                follower.next_version = log.get_base().version + 1;
                follower.stream = Stream::Probing;
                return;
            };
            let durable_version = follower.acknowledged.durable_version;
            if !follower.is_required() {
                let in_flight_bytes =
                    log.get_bytes_through(version - 1).saturating_sub(log.get_bytes_through(durable_version));
                let is_live = version == log.get_last().version;
                if in_flight_bytes >= CATCH_UP_WINDOW_BYTES || (!is_live && context.catch_up_budget == 0) {
                    return;
                }
                let cost = if is_live { 0 } else { payload.len() as u64 + 32 };
                context.catch_up_budget = context.catch_up_budget.saturating_sub(cost);
            }
            if durable_version + 1 == version {
                follower.active_at = now;
            }
            let message = Message::Prepare { previous, commit_version, epoch, payload };
            context.peers.queue_message(follower.peer, &Envelope { partition, primary_epoch, message });
            let sample = &mut context.peers[follower.peer].latency_sample;
            if sample.is_none() && follower.is_required() {
                *sample = Some(TimedEntry { partition, version, time: now });
            }
            follower.next_version += 1;
        }
    }

    pub fn send_probe(&mut self, context: &mut Context, index: usize) {
        let follower = &mut self.role.expect_primary().followers[index];
        follower.next_version = follower.next_version.max(self.log.get_base().version + 1);
        follower.active_at = context.get_run_time();
        let previous = self.log.get_id(follower.next_version - 1).expect("next_version is within the log");
        let peer = follower.peer;
        self.send_message(context, peer, Message::Probe { previous, commit_version: self.commit_version });
    }

    pub fn handle_primary_message(
        &mut self,
        context: &mut Context,
        peer: PeerIndex,
        generation: u64,
        message: Message<'_>,
    ) {
        let followers = &self.role.expect_primary().followers;
        let Some(index) = followers.iter().position(|follower| follower.peer == peer) else { return };
        match message {
            Message::Acknowledge(acknowledgement) => {
                self.handle_acknowledgement(context, index, generation, acknowledgement);
            }
            Message::Position(position) => self.handle_position(context, index, position),
            Message::SnapshotRequest(request) => self.handle_snapshot_request(context, request),
            Message::SuccessorReady => self.handle_successor_ready(context, peer),
            Message::WithdrawalRequest { epoch } => self.handle_withdrawal_request(context, index, epoch),
            Message::WithdrawalConfirmed { epoch } if epoch == self.epoch => {
                self.role.expect_primary().followers[index].withdrawn_epoch = epoch;
            }
            Message::DigestReply { version, digest } => {
                self.record_digest(context, context.peers[peer].member.store, version, digest);
            }
            _ => {}
        }
    }

    fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        index: usize,
        generation: u64,
        received: Acknowledgement,
    ) {
        let now = context.get_run_time();
        let follower = &mut self.role.expect_primary().followers[index];
        let known = &mut follower.acknowledged;
        if received.epoch < known.epoch {
            return;
        }

        if received.durable_version > known.durable_version {
            follower.active_at = now;
        }
        if received.epoch > known.epoch {
            // A learner may have dropped and recreated its replica between two epochs.
            *known = received;
        } else {
            known.matched_version = known.matched_version.max(received.matched_version);
            known.durable_version = known.durable_version.max(received.durable_version);
            known.commit_version = known.commit_version.max(received.commit_version);
        }
        follower.confirmed_generation = follower.confirmed_generation.max(generation);
        let peer = &mut context.peers[follower.peer];
        if let Some(lag_duration) = peer.record_progress(self.partition, known.durable_version, now) {
            context.record_recovery(follower.peer, lag_duration);
        }
        let matched_version = known.matched_version;
        if !matches!(follower.stream, Stream::Replicating)
            && received.matched_version >= self.log.get_base().version
        {
            std::mem::replace(&mut follower.stream, Stream::Replicating).release_copy(context);
            follower.next_version = matched_version + 1;
        }
        let is_required = follower.is_required();
        self.send_entries(context, index);
        self.advance_commit(context);
        if (!is_required || self.has_tested_members()) && self.review_membership(context) {
            self.request_review(context);
        }
        self.release_waiter(context);
    }

    fn handle_position(&mut self, context: &mut Context, index: usize, position: Position) {
        let base_version = self.log.get_base().version;
        let follower = &mut self.role.expect_primary().followers[index];
        if matches!(follower.stream, Stream::AwaitingSnapshot | Stream::Copying(_)) {
            return;
        }
        let last_entry = position.last_entry;
        let common_version = if position.is_obsolete {
            None
        } else if self.log.get_id(last_entry.version) == Some(last_entry) {
            Some(last_entry.version)
        } else if last_entry.version < base_version || position.rejected_version == Some(base_version) {
            None
        } else {
            Some(position.commit_version.clamp(base_version, self.log.get_last().version))
        };
        match common_version {
            // On a lossy link, the two further messages of a probe would make each repair four times rarer.
            Some(version)
                if follower.is_required()
                    && self.log.get_id(version) == Some(last_entry)
                    && position.rejected_version.is_some() =>
            {
                follower.stream = Stream::Replicating;
                follower.next_version = version.max(follower.acknowledged.matched_version) + 1;
                self.send_entries(context, index);
            }
            Some(version) => {
                follower.stream = Stream::Probing;
                follower.next_version = version + 1;
                self.send_probe(context, index);
            }
            None if follower.is_required() => context.count_event("replication_stale_position_ignored"),
            None => {
                follower.standing = Standing::Learning;
                follower.stream = Stream::AwaitingSnapshot;
                self.advance_copy(context, index);
            }
        }
        self.request_tick(context);
    }

    /// Commits what is durable here and on every follower that commits wait for.
    #[inline]
    pub fn advance_commit(&mut self, context: &mut Context) {
        let primary = self.role.expect_primary();
        let awaited = primary.followers.iter().filter(|follower| follower.standing != Standing::Learning);
        let version = awaited.fold(self.durable_version, |version, follower| {
            version.min(follower.acknowledged.durable_version)
        });
        if version <= self.commit_version || version < primary.first_version {
            return;
        }
        if primary.is_reconciled {
            self.set_commit_version(context, version);
            context.notify_server(Notification::Committed { partition: self.partition, version });
        } else if !self.is_fenced(context) {
            self.set_commit_version(context, version);
            self.finish_reconciliation(context);
        }
    }

    fn finish_reconciliation(&mut self, context: &mut Context) {
        tracing::debug!(partition = self.partition, version = self.commit_version, "reconciled");
        self.role.expect_primary().is_reconciled = true;
        context.notify_server(Notification::Promoted {
            partition: self.partition,
            replica: self.id,
            applied_version: self.applied_version,
            entries: self.log.get_range(self.applied_version, self.commit_version),
        });
        context.manager.request_report();
        // A former primary among the followers is waiting to answer its last writes.
        for index in 0..self.role.expect_primary().followers.len() {
            self.send_probe(context, index);
        }
    }

    /// Runs the primary's timers, and returns whether it needs another tick.
    pub fn run_primary_tick(&mut self, context: &mut Context) -> bool {
        let is_idle = self.log.get_last().version == self.commit_version;
        let primary = self.role.expect_primary();
        // The usual case under load: the writes that caused this tick have committed.
        if is_idle
            && !self.needs_review
            && primary.comparison.is_none()
            && primary.followers.iter().all(Progress::is_required)
        {
            primary.lag = None;
            return false;
        }
        let (mut has_work, is_reconciled) = (!is_idle, primary.is_reconciled);
        for index in 0..primary.followers.len() {
            has_work |= self.drive_follower(context, index);
        }
        if !is_reconciled {
            // A fence may have expired.
            self.advance_commit(context);
        }
        self.detect_lag(context);
        if self.needs_review {
            let is_withdrawing = self.drive_withdrawal(context);
            // The review repeats until no change is expected and the followers are up to date.
            self.needs_review = self.review_membership(context) || is_withdrawing || (is_idle && has_work);
            has_work |= self.needs_review;
        }
        has_work |= self.drive_comparison(context);
        self.role.expect_primary().recent_commit_version = self.commit_version;
        has_work
    }

    /// Retransmits to one follower, and returns whether anything is outstanding.
    fn drive_follower(&mut self, context: &mut Context, index: usize) -> bool {
        let follower = &self.role.expect_primary().followers[index];
        let peer = &context.peers[follower.peer];
        let is_silent = peer.is_silent(context.get_run_time(), &context.settings);
        if matches!(follower.stream, Stream::AwaitingSnapshot | Stream::Copying(_)) {
            return self.advance_copy(context, index);
        }
        if is_silent {
            return false;
        }
        let delay =
            Self::get_probe_delay(follower, context, self.epoch, self.log.get_last(), self.commit_version);
        if delay.is_some_and(|delay| context.get_run_time() - follower.active_at >= delay) {
            self.send_probe(context, index);
        }
        self.send_entries(context, index);
        delay.is_some()
    }

    /// Returns how long a follower may be inactive before it is probed, or `None` if it is up to date.
    fn get_probe_delay(
        follower: &Progress,
        context: &Context,
        epoch: Epoch,
        last: EntryId,
        commit_version: Version,
    ) -> Option<Duration> {
        let known = follower.acknowledged;
        if follower.confirmed_generation < context.peers[follower.peer].held_generation
            || matches!(follower.stream, Stream::Probing)
            || (!follower.is_required() && known.epoch != epoch)
        {
            Some(context.settings.get_tick_interval() * 2)
        } else if known.durable_version < last.version {
            // An acknowledgement is far more often slow than lost, and probes add to the congestion.
            let timeout =
                context.compute_lag_timeout(Duration::ZERO).min(context.settings.max_eviction_timeout);
            Some((timeout + context.health.link.slack) / 3)
        } else {
            (known.commit_version < commit_version).then_some(context.settings.beacon_interval)
        }
    }
}
