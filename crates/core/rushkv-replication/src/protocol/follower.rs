//! A backup or a learner: accepting entries, acknowledging them, and proposing itself as the primary.

use rushkv_types::control::ChangeReason;
use rushkv_types::{Duration, EntryId, Epoch, Member, Version};

use super::context::Context;
use super::messages::{Acknowledgement, Message, Position};
use super::peers::PeerIndex;
use super::state::ReplicaState;
use crate::Notification;
use crate::clock::RunTime;
use crate::health::backoff::BackoffRule;
use crate::health::classifier::Health;
use crate::health::policy::{BackupView, Change, choose_failover_delay};
use crate::settings::TICK_INTERVAL;
use crate::snapshot::incoming::IncomingCopy;

/// Two members that cannot reach each other would otherwise exchange the role too fast for either to find a third.
pub(crate) const FAILOVER_RULE: BackoffRule = BackoffRule {
    free_count: 1,
    step_count: 5,
    decay_period: Duration::from_secs(4),
    merge_period: Duration::ZERO,
};

#[derive(Default)]
pub(crate) struct Follower {
    pub primary: PeerIndex,
    /// The rank among the backups, or `None` for a learner.
    pub succession_index: Option<u32>,
    /// The log equals the primary's up to this version. While it is `None`, nothing has been acknowledged.
    pub matched_version: Option<Version>,
    /// No further prepare is rejected before this time, so a gap causes one retransmission.
    pub next_rejection_at: RunTime,
    /// Since when this backup has had a reason to replace the primary.
    pub suspected_since: Option<RunTime>,
    /// Since when that reason has been an unreachable primary.
    pub unreachable_since: Option<RunTime>,
    /// This backup has proposed itself. Its reason may have ended before the managers decide.
    pub has_proposed_failover: bool,
    /// The server holds requests, because a failover is likely.
    pub has_held_request: bool,
    pub copy: Option<Box<IncomingCopy>>,
    pub last_copy_attempt: u64,
    pub next_space_report_at: RunTime,
}

impl Follower {
    #[inline]
    pub fn handle_message(&mut self, state: &mut ReplicaState, context: &mut Context, message: Message<'_>) {
        match message {
            Message::Prepare { previous, commit_version, epoch, payload } => {
                self.handle_prepare(state, context, previous, commit_version, epoch, payload);
            }
            Message::Probe { previous, commit_version } => {
                state.adopt_history(context, previous);
                if !state.contains_entry(context, previous) {
                    return self.send_position(state, context, Some(previous.version));
                }
                self.record_match(state, context, previous.version, commit_version);
                self.send_acknowledgement(state, context);
            }
            Message::Commit { entry, round } => self.handle_commit(state, context, entry, round),
            Message::StartLog { base } => self.start_log(state, context, base),
            Message::SnapshotOffer(offer) => self.handle_snapshot_offer(state, context, offer),
            Message::SnapshotChunk(chunk) => self.handle_snapshot_chunk(state, context, &chunk),
            Message::SuccessionHint(hint) => self.prepare_promotion(state, context, hint),
            Message::DigestRequest { version } => self.handle_digest_request(state, context, version),
            Message::DigestMatch { version } => state.confirm_copy(context, version),
            Message::DigestMismatch { version } => self.handle_digest_mismatch(state, context, version),
            _ => {}
        }
    }

    #[inline]
    fn handle_prepare(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        previous: EntryId,
        commit_version: Version,
        epoch: Epoch,
        payload: &[u8],
    ) {
        if context.checkpoint.is_overfull(&context.settings) || context.health.failure.is_some() {
            return;
        }
        if !state.contains_entry(context, previous) {
            if context.get_run_time() >= self.next_rejection_at {
                self.next_rejection_at = context.get_run_time() + TICK_INTERVAL;
                context.count_event("replication_prepare_rejected");
                self.send_position(state, context, Some(previous.version));
            }
            return;
        }
        let entry = EntryId { epoch, version: previous.version + 1 };
        let is_duplicate =
            previous.version < state.log.get_last().version && state.contains_entry(context, entry);
        if !is_duplicate {
            if previous.version < state.log.get_last().version {
                state.truncate_log(context, previous.version);
            }
            self.record_match(state, context, previous.version, commit_version);
            state.append_entry(context, epoch, payload);
            context.health.backup_write_count += 1;
        }
        self.record_match(state, context, entry.version, commit_version);
        if is_duplicate && entry.version <= state.durable_version {
            self.send_acknowledgement(state, context);
        }
    }

    #[inline]
    pub fn record_match(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        version: Version,
        primary_commit_version: Version,
    ) {
        let matched_version = self.matched_version.map_or(version, |matched| matched.max(version));
        self.matched_version = Some(matched_version);
        let commit_version = primary_commit_version.min(matched_version);
        if commit_version > state.commit_version {
            state.set_commit_version(context, commit_version);
        }
    }

    #[inline]
    pub fn send_acknowledgement(&self, state: &ReplicaState, context: &mut Context) {
        let Some(matched_version) = self.matched_version else { return };
        if context.checkpoint.has_unbounded_damage || state.is_attaching || state.divergence.is_some() {
            return;
        }
        let acknowledgement = Acknowledgement {
            epoch: state.epoch,
            matched_version,
            durable_version: matched_version.min(state.durable_version),
            commit_version: state.commit_version,
            log_start: state.log_start.map(|_| state.applied_version),
            free_log_bytes: state.compute_free_log_bytes(context, self.succession_index.is_some()),
        };
        state.send_message(context, self.primary, Message::Acknowledge(acknowledgement));
    }

    pub fn send_position(
        &self,
        state: &ReplicaState,
        context: &mut Context,
        rejected_version: Option<Version>,
    ) {
        let position = Position {
            last_entry: state.log.get_last(),
            commit_version: state.commit_version,
            rejected_version,
            is_obsolete: state.is_obsolete(context),
        };
        state.send_message(context, self.primary, Message::Position(position));
    }

    /// Returns whether this replica is a backup that is likely to take over soon.
    pub fn expects_failover(&self, context: &Context) -> bool {
        self.succession_index.is_some() && context.peers[self.primary].health == Health::Unreachable
    }

    /// Runs the follower's timers, and returns whether it needs another tick.
    pub fn run_tick(&mut self, state: &mut ReplicaState, context: &mut Context) -> bool {
        let is_copying = self.drive_incoming_copy(state, context);
        self.report_free_space(state, context);
        // The frames tell a primary that does not know of its appointment where to fetch the map.
        let is_unmatched = self.succession_index.is_some() && self.matched_version.is_none();
        if is_unmatched {
            context.watch_peer(self.primary);
        }
        if self.succession_index.is_some() && context.has_slow_link(self.primary) {
            context.probe_other_backups(state);
        }
        if self.expects_failover(context) {
            self.prepare_failover(state, context);
        } else if std::mem::take(&mut self.has_held_request) {
            context.notify_server(Notification::RouteChanged(state.partition));
        }
        self.review_primary(state, context) || is_copying || is_unmatched || self.has_held_request
    }

    /// Proposes this backup as the primary if that is due. Returns whether it has a reason to.
    fn review_primary(&mut self, state: &mut ReplicaState, context: &mut Context) -> bool {
        let (now, health, timeouts) = (context.get_run_time(), &context.health, context.settings.timeouts);
        let peer = &context.peers[self.primary];
        // A primary that delivers requested chunks works in both directions, however late its frames are. A log replica
        // could only return the role to it, and each change of primary aborts the copy.
        let is_receiving_chunks = state.is_log_replica()
            && peer.health == Health::Unreachable
            && (context.copies.chunk_times.get(&peer.member.store))
                .is_some_and(|&time| now - time <= timeouts.takeover_delay);
        // Only a verified member can admit the restarted ones, so a stopping one does if no other is fit. It then hands over.
        let is_last_member = !peer.is_current && !has_fit_other_backup(state, context);
        let is_eligible = health.failure.is_none()
            && (!health.is_stopping || is_last_member)
            && !is_receiving_chunks
            && state.divergence.is_none();
        // The own link is not the cause if another server does not reach the primary either.
        let may_be_cause = !peer.monitor.is_accused()
            && (now < health.link_suspected_until || health.manager.health != Health::Healthy);
        let describe_view = |succession_index| BackupView {
            primary_health: peer.health,
            is_primary_stuck: peer.monitor.report.is_unfit
                || peer.monitor.report.is_isolated && !context.has_recent_manager_failure(),
            succession_index,
            timeout: if peer.monitor.is_accused() { health.common_timeout } else { peer.monitor.timeout },
            is_manager_lost: health.manager.get_failure_duration(now) > Some(timeouts.takeover_delay / 2),
            can_relieve_primary: health.unfit_since.is_none()
                && !has_handed_back(state, now)
                && self.copy.as_ref().is_none_or(|copy| now - copy.received_at > timeouts.takeover_delay),
            is_poor_successor: health.unfit_since.is_some() || state.is_log_replica() || may_be_cause,
        };
        let delay = (self.succession_index.filter(|_| is_eligible))
            .and_then(|index| choose_failover_delay(describe_view(index), &timeouts));
        // The answers of a flapping primary do not end the suspicion, or one on a lossy link would keep its role.
        self.suspected_since = match delay {
            Some(_) => self.suspected_since.or(Some(now)),
            None => self.suspected_since.filter(|_| peer.health == Health::Flapping),
        };
        self.unreachable_since =
            self.expects_failover(context).then(|| self.unreachable_since.unwrap_or(now));
        let is_due = |delay: Duration| {
            let backoff =
                state.failover_backoff.compute_delay(&FAILOVER_RULE, timeouts.min_failure_timeout * 4, now);
            let has_lasted =
                |since: Option<RunTime>, period| since.is_some_and(|since| now - since >= period + backoff);
            // A primary on a lossy link alternates between the two reasons.
            has_lasted(self.unreachable_since, delay)
                || has_lasted(self.suspected_since, delay.max(timeouts.takeover_delay))
        };
        // A backup that reaches no server can commit nothing, and its primary may be the only member that can. It keeps all
        // members, and does not repeat a recent failover, so that such a primary regains its role and admits a learner.
        let lacks_working_link =
            self.expects_failover(context) && peer.is_current && !context.has_working_link(self.primary);
        let awaits_reference = self.unreachable_since.is_some_and(|since| now - since < peer.monitor.timeout);
        let has_recent_failover = state.failover_backoff.count_failures(&FAILOVER_RULE, now) > 0;
        if !delay.is_some_and(is_due) || (lacks_working_link && (awaits_reference || has_recent_failover)) {
            state.proposal = None;
            if lacks_working_link {
                context.probe_other_backups(state);
            }
            if lacks_working_link && !awaits_reference {
                context.probe_random_servers(self.primary);
            }
            if delay.is_some() {
                context.manager.request_contact();
            }
            return delay.is_some();
        }
        self.has_proposed_failover = true;
        propose_failover(state, context, lacks_working_link);
        true
    }
}

/// Iterates over the current backups of the partition of `state`, except this server.
fn iter_other_backups<'a>(
    state: &'a ReplicaState,
    context: &'a Context,
) -> impl Iterator<Item = Member> + 'a {
    let backups = state.get_configuration(context).backups.iter().copied();
    backups.filter(|&backup| backup != context.member && context.map.is_current(backup))
}

/// Returns whether another current backup of the partition of `state` has not reported that it is unfit.
fn has_fit_other_backup(state: &ReplicaState, context: &Context) -> bool {
    iter_other_backups(state, context).any(|backup| {
        context.peers.find_peer(backup).is_none_or(|peer| !context.peers[peer].monitor.report.is_unfit)
    })
}

/// Proposes this backup as the primary. The former primary stays a member if `keeps_all_members` is true.
fn propose_failover(state: &mut ReplicaState, context: &mut Context, keeps_all_members: bool) {
    let configuration = state.get_configuration(context);
    let mut backups: Vec<_> = iter_other_backups(state, context).collect();
    // The second member is only ever replaced, so the partition then waits for a learner.
    let is_alone = backups.iter().all(|backup| configuration.log_replicas.contains(&backup.store))
        && (backups.is_empty() || state.is_log_replica());
    if is_alone || keeps_all_members {
        backups = configuration.iter_members().filter(|&member| member != context.member).collect();
    }
    let log_replicas =
        backups.iter().map(|backup| backup.store).filter(|store| configuration.log_replicas.contains(store));
    let log_replicas = log_replicas.chain(state.is_log_replica().then_some(context.member.store)).collect();
    let change = Change { primary: context.member, backups, reason: ChangeReason::Failover };
    if state.propose_change(context, change, log_replicas) && is_alone {
        context.count_event("replication_failover_without_backup");
    }
}

/// Returns whether `state` is a log replica that has recently found no better primary. It leaves a slow one time to serve,
/// unless the targets change.
fn has_handed_back(state: &ReplicaState, now: RunTime) -> bool {
    state.is_log_replica()
        && state.epoch == state.primary_epoch
        && state.failover_backoff.count_failures(&FAILOVER_RULE, now) > 0
}
