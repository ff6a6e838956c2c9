//! The primary's write path: appending entries and committing them.

use rushkv_types::{EntryId, Instant, Version};
use smallvec::SmallVec;

use crate::snapshot::digest::{Comparison, MemberDigest};
use crate::storage::copy_origin::UnverifiedCopy;

use super::context::Context;
use super::messages::Message;
use super::peers::PeerIndex;
use super::progress::{CommitRole, Progress};
use super::state::ReplicaState;
use crate::SizeClass;
use crate::clock::RunTime;
use crate::{Notification, TransactionToken};

/// Bounds on the uncommitted entries of one partition.
const MAX_UNCOMMITTED_ENTRIES: u64 = 16_384;
const MAX_UNCOMMITTED_BYTES: u64 = 8 << 20;
const MAX_UNSYNCED_BYTES: usize = 32 << 20;

/// The follower that a primary has asked to prepare for its promotion.
#[derive(Clone, Copy)]
pub(crate) struct Successor {
    pub peer: PeerIndex,
    pub asked_at: RunTime,
    pub is_ready: bool,
    /// The empty entry whose commit shows that the disks of all members work.
    pub barrier_version: Option<Version>,
    /// The time since which the change waits only for open transactions, and for the manager.
    pub draining_since: Option<RunTime>,
}

/// A member that has lacked `version` since all other members had it.
#[derive(Clone, Copy)]
pub(crate) struct Lag {
    /// `None` stands for the local disk.
    pub peer: Option<PeerIndex>,
    pub version: Version,
    pub since: RunTime,
}

/// Slows the writes of a partition until its learner has caught up.
#[derive(Default)]
pub(crate) struct LearnerPacer {
    pub started_at: RunTime,
    pub ends_at: RunTime,
    /// For each size class, the time until which its writes so far have used up its share of the rate.
    pub busy_until: [RunTime; SizeClass::COUNT],
    /// The class of the latest admitted request.
    pub admitted_class: SizeClass,
    /// The last entry is part of a write of several entries.
    pub is_inside_write: bool,
}

#[derive(Default)]
pub(crate) struct Primary {
    /// The version of the empty entry that this primary appended at its appointment.
    pub first_version: Version,
    /// That entry has committed.
    pub is_reconciled: bool,
    /// It is reconciled and no log replica, so the server has opened the partition.
    pub is_serving: bool,
    /// A lower bound of the end of the lease. It is reset when a follower becomes required.
    pub lease_deadline: Instant,
    pub followers: SmallVec<[Progress; 3]>,
    /// The earliest time that the lease must cover for a request that the server holds.
    pub held_arrival: Option<Instant>,
    /// The earliest arrival of a request that waits in [`Self::require_round_trip`].
    pub unanswered_arrival: Option<Instant>,
    pub has_held_write: bool,
    /// New writes wait until this time, because a successor has been proposed.
    pub paused_until: RunTime,
    /// The least [`super::messages::Acknowledgement::free_log_bytes`] of a required follower, and the next write that it allows.
    pub free_log_bytes: Option<u64>,
    pub paced_until: RunTime,
    /// The same for long writes.
    pub next_long_write_at: RunTime,
    pub learner_pacer: LearnerPacer,
    pub lag: Option<Lag>,
    /// Since when no required follower has been healthy, and none has let the partition serve.
    pub blocked_since: Option<RunTime>,
    /// That has lasted for the replacement delay.
    pub is_blocked: bool,
    /// Since when this log replica has been replicating to no full copy.
    pub searching_since: Option<RunTime>,
    /// The heartbeats ask the manager for another target.
    pub needs_target: bool,
    /// The commit point at the previous tick.
    pub recent_commit_version: Version,
    pub comparison: Option<Box<Comparison>>,
    pub successor: Option<Successor>,
    /// Each open transaction of a client holds a clone.
    pub transaction_token: TransactionToken,
    /// The same for the published messages that have not been released.
    pub publication_token: TransactionToken,
    pub has_digest_mismatch: bool,
    /// The partition's `read_count` at the previous report.
    pub reported_read_count: u64,
    pub is_reported_available: bool,
    pub write_count: u64,
}

impl Primary {
    #[inline]
    pub fn iter_required(&self) -> impl Iterator<Item = &Progress> + Clone {
        self.followers.iter().filter(|follower| follower.is_required())
    }

    #[inline]
    pub fn has_write_capacity(&self, state: &ReplicaState, context: &Context) -> bool {
        state.log.get_last().version - state.commit_version < MAX_UNCOMMITTED_ENTRIES
            && state.log.get_bytes_after(state.commit_version) < MAX_UNCOMMITTED_BYTES
            && context.log.file.get_unsynced_bytes() < MAX_UNSYNCED_BYTES
            && self.is_within_write_limits(context)
            && self.is_within_unacknowledged_limit(context)
            && !context.log.file.is_out_of_space()
            && context.health.failure.is_none()
            && self.has_log_space(context.get_run_time())
            && context.get_run_time() >= self.paused_until
    }

    #[inline]
    fn is_within_write_limits(&self, context: &Context) -> bool {
        let (now, checkpoint) = (context.checkpoint.pacing_time, &context.checkpoint);
        let mut peers = self.iter_required().map(|member| &context.peers[member.peer]);
        checkpoint.write_pacer.permits_write(checkpoint.compute_write_limit(&context.settings), now)
            && (!context.health.has_backlogged_peer
                || peers.all(|peer| peer.write_pacer.permits_write(peer.get_write_limit(), now)))
    }

    /// Charges a client's write to the limits of all members.
    #[inline]
    pub fn charge_write(&self, context: &mut Context, byte_count: usize) {
        let (now, limit) =
            (context.checkpoint.pacing_time, context.checkpoint.compute_write_limit(&context.settings));
        context.checkpoint.write_pacer.charge_write(limit, byte_count, now);
        if context.health.has_backlogged_peer {
            for member in self.iter_required() {
                let peer = &mut context.peers[member.peer];
                peer.write_pacer.charge_write(peer.get_write_limit(), byte_count, now);
            }
        }
    }

    #[inline]
    pub fn append_entry(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        payload: &[u8],
    ) -> EntryId {
        let entry = state.append_entry(context, state.primary_epoch, payload);
        self.write_count += 1;
        self.pace_writes(payload, context.get_run_time());
        self.learner_pacer.charge_write(context, payload);
        self.charge_unacknowledged_entry(context, payload.len());
        self.followers.iter_mut().for_each(|follower| follower.send_entries(state, context));
        state.request_tick(context);
        entry
    }

    #[inline]
    pub fn handle_message(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        peer: PeerIndex,
        message: Message<'_>,
    ) {
        let Some(index) = self.followers.iter().position(|follower| follower.peer == peer) else { return };
        let follower = &mut self.followers[index];
        match message {
            Message::Acknowledge(acknowledgement) => {
                let was_log_replica = follower.acknowledged.log_start.is_some();
                follower.handle_acknowledgement(state, context, acknowledgement);
                let needs_review = was_log_replica || follower.needs_snapshot() || !follower.is_required();
                self.advance_commit(state, context);
                if (needs_review || self.has_passed_barrier(state)) && self.review_membership(state, context)
                {
                    state.request_review(context);
                }
                self.release_held_requests(state, context);
            }
            Message::Position(position) => {
                follower.handle_position(state, context, position);
                state.request_review(context);
            }
            Message::SnapshotRequest(request) => self.handle_snapshot_request(state, context, request),
            Message::ConfirmationRequest { round } => {
                self.handle_confirmation_request(state, context, index, round)
            }
            Message::SuccessorReady => self.handle_successor_ready(state, context, peer),
            Message::DigestReply { version, digest } => {
                let store = context.peers[peer].member.store;
                let digest = digest.map(|digest| MemberDigest { store, digest, origin: None });
                self.record_digest(state, context, version, digest);
            }
            Message::CopyDigestReply { version, digest, source } => {
                let digest = MemberDigest {
                    store: context.peers[peer].member.store,
                    digest,
                    origin: Some(UnverifiedCopy { source }),
                };
                self.record_digest(state, context, version, Some(digest));
            }
            _ => {}
        }
    }

    /// Returns the last version that is durable here and on every follower that commits wait for.
    #[inline]
    pub fn compute_synced_version(&self, state: &ReplicaState) -> Version {
        let awaited = self.followers.iter().filter(|follower| follower.role != CommitRole::Learning);
        awaited.fold(state.durable_version, |version, follower| {
            version.min(follower.acknowledged.durable_version)
        })
    }

    /// Commits the entries up to [`Self::compute_synced_version`].
    #[inline]
    pub fn advance_commit(&mut self, state: &mut ReplicaState, context: &mut Context) {
        let version = self.compute_synced_version(state);
        if version <= state.commit_version {
            return;
        }
        if !self.is_reconciled {
            return self.advance_reconciliation(state, context, version);
        }
        state.set_commit_version(context, version);
        self.announce_commit(state, context);
        if self.is_serving {
            context.notify_server(Notification::Committed { partition: state.partition, version });
            if self.is_settled(state) && !self.has_held_request() {
                self.lag = None;
                context.watched.cancel_tick(state.partition);
            }
        }
    }

    /// Returns whether all entries have committed, and no change of the members or comparison is in progress.
    #[inline]
    fn is_settled(&self, state: &ReplicaState) -> bool {
        state.log.get_last().version == state.commit_version
            && !state.needs_review
            && self.comparison.is_none()
            && self.followers.iter().all(Progress::is_required)
    }

    /// Runs the primary's timers, and returns whether it needs another tick.
    pub fn run_tick(&mut self, state: &mut ReplicaState, context: &mut Context) -> bool {
        if self.is_settled(state) {
            self.lag = None;
            return self.release_held_requests(state, context);
        }
        let is_idle = state.log.get_last().version == state.commit_version;
        let mut has_work = !is_idle;
        for follower in &mut self.followers {
            has_work |= follower.drive_stream(state, context);
        }
        let is_copying = self.drive_copies(state, context);
        self.review_learner_pacing(state, context);
        if !self.is_reconciled {
            // A fence may have expired.
            self.advance_commit(state, context);
        }
        self.detect_lag(state, context);
        if state.needs_review {
            // The review repeats until no change is expected and the followers are up to date.
            state.needs_review =
                self.review_membership(state, context) || is_copying || (is_idle && has_work);
        }
        self.recent_commit_version = state.commit_version;
        has_work
            | is_copying
            | state.needs_review
            | self.drive_comparison(state, context)
            | self.release_held_requests(state, context)
    }
}
