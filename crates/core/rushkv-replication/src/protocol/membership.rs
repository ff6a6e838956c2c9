//! Proposals of a new configuration, and the rule for admitting a member.
//!
//! A proposal is a compare-and-swap on the epoch, and may commit at any time until the epoch changes. One that removes
//! members or names another primary binds its proposer to nothing. One that adds a member does: the learner must have
//! every entry that may have committed, and commits and leases need it from then on.

use rushkv_types::control::{ChangeReason, Proposal};
use rushkv_types::starvation::CpuDeficit;
use rushkv_types::{Duration, Epoch, Instant, StoreId, Version};
use smallvec::SmallVec;

use super::context::Context;
use super::primary::Primary;
use super::progress::{CommitRole, Progress, Stream};
use super::state::ReplicaState;
use crate::health::classifier::Health;
use crate::health::policy::{
    Candidate, Change, Fitness, Membership, PrimaryView, choose_change, is_admissible,
};

/// Commits wait for a nearly level learner for this long plus twice its lag.
const MIN_JOIN_TIMEOUT: Duration = Duration::from_millis(10);
/// They do so again after this many such timeouts.
const JOIN_RETRY_FACTOR: u32 = 10;
/// No learner is proposed while a heartbeat has been unanswered for this long, unless a forwarder reaches a manager.
const MAX_MANAGER_SILENCE: Duration = Duration::from_millis(500);

impl ReplicaState {
    /// Sends `change` to the manager, or repeats it if that is due. Returns whether it is a new proposal.
    pub fn propose_change(
        &mut self,
        context: &mut Context,
        change: Change,
        log_replicas: Vec<StoreId>,
    ) -> bool {
        let (Change { primary, backups, reason }, now) = (change, context.get_run_time());
        context.health.needed_manager_at = Some(now);
        self.request_review(context);
        if let Some(open) = &mut self.proposal
            && (open.proposal.primary, &open.proposal.backups, &open.proposal.log_replicas)
                == (primary, &backups, &log_replicas)
        {
            context.manager.repeat_proposal(open, now);
            return false;
        }
        let (partition, base_epoch) = (self.partition.0, self.epoch.0);
        tracing::debug!(partition, base_epoch, ?reason, ?primary, ?backups, ?log_replicas, "proposing");
        context.count_event(match reason {
            ChangeReason::Eviction => "replication_eviction_proposed",
            ChangeReason::Admission => "replication_admission_proposed",
            ChangeReason::Retirement => "replication_retirement_proposed",
            ChangeReason::Failover => "replication_failover_proposed",
            ChangeReason::RoleSwap => "replication_role_swap_proposed",
            ChangeReason::Handover => "replication_handover_proposed",
            ChangeReason::SnapshotInstalled => "replication_full_membership_proposed",
        });
        let committed = self.log.get_id(self.commit_version).expect("the commit point is in the log");
        // A server that receives nothing finds all others silent. It would remove the members that work, and never learn of it.
        let has_removal =
            self.get_configuration(context).backups.iter().any(|backup| !backups.contains(backup));
        let needs_answer = primary == context.member && has_removal;
        let (partition, base_epoch) = (self.partition, self.epoch);
        let proposal = Proposal { partition, base_epoch, primary, backups, log_replicas, committed, reason };
        self.proposal = Some(Box::new(context.manager.open_proposal(proposal, needs_answer, now)));
        true
    }
}

impl Primary {
    /// Proposes the next change, if any. Returns whether a change is expected without a further event.
    pub fn review_membership(&mut self, state: &mut ReplicaState, context: &mut Context) -> bool {
        let fitness = get_fitness(state, context);
        let best_health = self.iter_required().map(|follower| follower.get_health(context)).min();
        let best_health = best_health.expect("a primary has a backup");
        self.review_log_replicas(state, context, best_health);
        self.request_routes(state, context);
        let is_search_over = self.review_search(state, context);
        let is_eligible = |learner: &Progress, context: &Context| {
            !learner.is_required() && is_admissible(learner.get_health(context), best_health, fitness)
        };
        let has_learner = self.followers.iter().any(|learner| is_eligible(learner, context));
        // A new member has no fence, so it could take over and serve too early.
        let can_admit = has_learner && !state.await_fences(context) && !await_manager(context);
        let is_current = |learner: &Progress, context: &Context| {
            can_admit
                && is_eligible(learner, context)
                && learner.stream == Stream::Replicating
                && learner.acknowledged.epoch == state.epoch
        };
        // Before reconciliation, an earlier primary may have committed anything in this primary's log.
        let required_version = state.commit_version.max(self.first_version);
        let is_level = |learner: &Progress| {
            is_current(learner, context) && learner.acknowledged.durable_version >= required_version
        };
        let candidates =
            self.followers.iter().filter(|follower| follower.is_required() || is_level(follower));
        let mut candidates: SmallVec<[_; 4]> =
            candidates.map(|follower| describe_candidate(follower, state, context)).collect();
        // Such a backup may not know yet that it must not take over.
        for candidate in candidates.iter_mut().filter(|candidate| self.is_diverged(candidate.member.store)) {
            (candidate.health, candidate.is_prompt) = (Health::Unreachable, false);
        }
        let joiners: SmallVec<[_; 4]> =
            self.followers.iter().map(|learner| is_current(learner, context)).collect();
        let is_future_successor = |learner: &Progress| {
            is_eligible(learner, context)
                && learner.get_health(context).is_working()
                && !learner.needs_snapshot()
        };
        let change = choose_change(&PrimaryView {
            configuration: state.get_configuration(context),
            fitness,
            is_blocked: self.is_blocked,
            is_search_over,
            awaits_successor: fitness == Fitness::LogReplica
                && self.followers.iter().any(is_future_successor),
            candidates: &candidates,
        });
        let has_change = change.is_some();
        let change = change.filter(|change| !self.is_removal_premature(context, change));
        match change.filter(|change| self.prepare_change(state, context, change)) {
            Some(change) => self.propose_as_primary(state, context, change, &candidates),
            None => state.proposal = None,
        }
        if !has_change {
            self.successor = None;
        }
        self.update_joiners(state, context, &joiners, required_version);
        let has_failed_member =
            self.iter_required().any(|follower| !follower.get_health(context).is_working());
        has_change || has_learner || has_failed_member || fitness != Fitness::Fit
    }

    /// Returns whether `change` removes a silent member before any follower has acknowledged this primary. The others
    /// may then count as healthy only because their timeouts have started later.
    fn is_removal_premature(&self, context: &Context, change: &Change) -> bool {
        self.followers.iter().all(|follower| follower.acknowledged.epoch == Epoch::NONE)
            && self.iter_required().map(|follower| &context.peers[follower.peer]).any(|peer| {
                peer.is_current
                    && peer.health == Health::Unreachable
                    && !change.backups.contains(&peer.member)
            })
    }

    fn propose_as_primary(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        change: Change,
        candidates: &[Candidate],
    ) {
        for follower in self.followers.iter_mut().filter(|follower| !follower.is_required()) {
            if change.backups.contains(&context.peers[follower.peer].member) {
                follower.role = CommitRole::Required;
                self.lease_deadline = Instant::ZERO;
                context.reads.modify_state(state.partition).group = None;
            }
        }
        let log_replicas =
            candidates.iter().filter(|candidate| candidate.is_log_replica).map(|candidate| candidate.member);
        let log_replicas = log_replicas.chain(state.is_log_replica().then_some(context.member));
        let log_replicas =
            log_replicas.filter(|member| change.backups.contains(member) || *member == change.primary);
        let log_replicas = log_replicas.map(|member| member.store).collect();
        let has_successor = change.primary != context.member;
        if state.propose_change(context, change, log_replicas) && has_successor {
            self.pause_writes(context);
        }
    }

    /// Makes commits wait briefly for each learner with a short lag for which `eligible_flags` is true, so that it gets level.
    fn update_joiners(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        eligible_flags: &[bool],
        required_version: Version,
    ) {
        let (now, mut has_stopped_waiting) = (context.get_run_time(), false);
        // No healthy peer has a longer round trip and sync.
        let max_lag = context.settings.timeouts.max_failure_timeout.max(context.health.common_timeout) * 2;
        for (learner, &is_eligible) in self.followers.iter_mut().zip(eligible_flags) {
            match learner.role {
                CommitRole::Joining(deadline) if !is_eligible || now > deadline => {
                    (learner.role, has_stopped_waiting) = (CommitRole::Learning, true);
                }
                CommitRole::Learning if is_eligible && now >= learner.next_join_at => {
                    let (version, sampled_at) = *learner.lag_sample.get_or_insert((required_version, now));
                    if learner.acknowledged.durable_version < version {
                        continue;
                    }
                    learner.lag_sample = None;
                    if now - sampled_at <= max_lag {
                        let timeout = (now - sampled_at) * 2 + MIN_JOIN_TIMEOUT;
                        learner.role = CommitRole::Joining(now + timeout);
                        learner.next_join_at = now + timeout * (JOIN_RETRY_FACTOR + 1);
                        context.count_event("replication_learner_joining");
                    }
                }
                _ => learner.lag_sample = None,
            }
        }
        if has_stopped_waiting {
            self.advance_commit(state, context);
        }
    }
}

/// Returns whether admissions must wait for a manager, and if so requests a heartbeat. Commits would need a proposed
/// learner until the managers return.
fn await_manager(context: &mut Context) -> bool {
    let now = context.get_run_time();
    let is_silent = context.manager.window.get_pending_duration(now) >= MAX_MANAGER_SILENCE;
    if is_silent {
        context.health.needed_manager_at = Some(now);
        context.manager.request_contact();
    }
    is_silent && context.manager.relay.find_forwarder(now).is_none()
}

fn get_fitness(state: &ReplicaState, context: &Context) -> Fitness {
    let health = &context.health;
    match health.unfit_since {
        _ if state.is_log_replica() => Fitness::LogReplica,
        _ if state.divergence.is_some() => Fitness::Unfit,
        None => Fitness::Fit,
        Some(_) if health.is_stopping || health.failure.is_some() => Fitness::Unfit,
        Some(since) if context.get_run_time() - since >= context.settings.timeouts.takeover_delay => {
            Fitness::Unfit
        }
        Some(_) => Fitness::RecentlyUnfit,
    }
}

fn describe_candidate(follower: &Progress, state: &ReplicaState, context: &Context) -> Candidate {
    let peer = &context.peers[follower.peer];
    let membership = match follower.is_required() {
        true if state.get_configuration(context).backups.contains(&peer.member) => Membership::Backup,
        true => Membership::Proposed,
        false => Membership::Level,
    };
    Candidate {
        member: peer.member,
        membership,
        health: peer.health,
        is_prompt: peer.health != Health::Unreachable && peer.monitor.is_prompt(context.get_run_time()),
        is_busy: peer.monitor.report.is_saturated
            && context.health.starvation.get_deficit() < Some(CpuDeficit::STARVED),
        is_log_replica: follower.is_log_replica(state, context),
    }
}
