//! The primary's decisions about its configuration: eviction, admission, role swap and handover.

use rushkv_types::control::{ChangeReason, Proposal};
use rushkv_types::{Configuration, Duration, Instant, Member, REPLICA_COUNT};
use smallvec::SmallVec;

use crate::context::Context;
use crate::peers::{PeerIndex, TimedEntry};
use crate::primary::{Lag, Progress, Standing, Stream};
use crate::replica::{Replica, Role};
use crate::succession::{HANDOVER_PREPARATION_TIMEOUT, SWAP_PREPARATION_TIMEOUT};

type PeerList = SmallVec<[PeerIndex; 4]>;

impl Replica {
    /// Proposes a configuration. Until the epoch changes, commits and leases need every proposed backup.
    pub fn open_proposal(
        &mut self,
        context: &mut Context,
        primary: Member,
        backups: Vec<Member>,
        reason: ChangeReason,
    ) {
        assert!(self.proposal.is_none() && !backups.is_empty(), "invalid proposal for {}", self.partition);
        if let Role::Primary(state) = &mut self.role {
            state.is_resigning = primary != context.member;
            state.lease_deadline = Instant::ZERO;
            for follower in &mut state.followers {
                if backups.contains(&context.peers[follower.peer].member) {
                    follower.standing = Standing::Required;
                }
            }
        }
        tracing::debug!(
            partition = self.partition,
            epoch = self.epoch,
            ?reason,
            ?primary,
            ?backups,
            "proposing"
        );
        context.count_event(match reason {
            ChangeReason::Eviction => "replication_eviction_proposed",
            ChangeReason::Admission => "replication_admission_proposed",
            ChangeReason::Retirement => "replication_retirement_proposed",
            ChangeReason::Failover => "replication_failover_proposed",
            ChangeReason::RoleSwap => "replication_role_swap_proposed",
            ChangeReason::Handover => "replication_handover_proposed",
        });
        let committed = self.log.get_id(self.commit_version).expect("the commit point is in the log");
        let proposal = Proposal {
            partition: self.partition,
            base_epoch: self.epoch,
            primary,
            backups,
            committed,
            reason,
        };
        self.proposal = Some(Box::new(context.manager.open_proposal(proposal, context.clock.run_time)));
        self.request_review(context);
    }

    /// Finds the member, or the local disk, that alone delays the commit point for too long.
    pub fn detect_lag(&mut self, context: &mut Context) {
        let now = context.get_run_time();
        let primary = self.role.expect_primary();
        let required = primary.followers.iter().filter(|follower| follower.is_required());
        // A backup that has withdrawn its lease blocks the partition even if it has every entry.
        let get_version = |follower: &Progress| {
            let is_confirmed = follower.confirmed_generation >= context.peers[follower.peer].held_generation;
            if is_confirmed { follower.acknowledged.durable_version } else { 0 }
        };
        let mut versions: SmallVec<[_; 4]> =
            required.map(|follower| (get_version(follower), Some(follower.peer))).collect();
        versions.push((self.durable_version, None));
        versions.sort();
        let ((lowest_version, slowest), next_version) = (versions[0], versions[1].0);
        if lowest_version == next_version {
            primary.lag = None;
            return;
        }
        let lag = primary.lag.filter(|lag| lag.peer == slowest && lowest_version < lag.version);
        let lag =
            *primary.lag.insert(lag.unwrap_or(Lag { peer: slowest, version: next_version, since: now }));
        match slowest {
            // With a single backup, the slow part could be this server's own link.
            Some(_) if versions.len() < REPLICA_COUNT => {}
            Some(index) => {
                let peak = context.peers[index].latency_peak.get_latency(now);
                // A follower that has not answered this primary yet may be waiting for its map.
                let timeout = if lowest_version == 0 {
                    context.settings.grace_period
                } else if context.peers[index].is_saturated {
                    context.get_max_lag_timeout()
                } else {
                    context.compute_lag_timeout(peak)
                };
                let slack = context.peers[index].get_lag_slack(&context.health.link);
                if now - lag.since >= timeout + slack {
                    let entry = TimedEntry { partition: self.partition, version: lag.version, time: now };
                    let peer = &mut context.peers[index];
                    if peer.late_entry.replace(entry).is_none() {
                        tracing::debug!(address = peer.address, ?timeout, ?peak, ?slack, "a backup is late");
                        peer.lagging_since = lag.since;
                    }
                }
            }
            None => {
                let timeout = context.compute_lag_timeout(context.log.latency_peak.get_latency(now)) * 3 / 2;
                if now - lag.since >= timeout
                    && let Some((batch, _)) = context.log.get_oldest_unsynced()
                {
                    context.log.late_batch = batch;
                }
            }
        }
    }

    /// Proposes the next change, if any. Returns whether a change is expected without a further event.
    pub fn review_membership(&mut self, context: &mut Context) -> bool {
        let followers = &self.role.expect_primary().followers;
        let members =
            followers.iter().filter(|follower| follower.is_required()).map(|follower| follower.peer);
        let (suspects, healthy): (PeerList, PeerList) =
            members.partition(|&peer| context.peers[peer].is_suspect);
        if self.proposal.is_some() || !suspects.is_empty() {
            context.health.blocked_at = Some(context.get_run_time());
        }
        if self.proposal.is_some() || self.propose_handover(context, &healthy) {
            return true;
        }
        // A handover needs two backups, so an unfit primary also ignores the readmission delay.
        let is_blocked = !suspects.is_empty() || context.health.unfit_since.is_some();
        let (admitted, has_learner) = self.select_learners(context, is_blocked);
        let configuration = &context.map.partitions[self.partition as usize];
        let get_member = |&peer: &PeerIndex| context.peers[peer].member;
        let mut backups: Vec<Member> = healthy.iter().chain(&admitted).map(get_member).collect();
        let is_complete = has_enough_targets(configuration, &backups);
        if is_complete && backups.iter().any(|backup| configuration.targets.contains(&backup.store)) {
            backups.retain(|backup| configuration.targets.contains(&backup.store));
        }
        let now = context.get_run_time();
        // If the remaining backups are going silent too, the failed link is this server's own.
        let is_corroborated = !context.health.link.is_degraded
            && healthy.iter().any(|&peer| context.peers[peer].is_prompt(now, &context.settings));
        let reason = if !admitted.is_empty() {
            ChangeReason::Admission
        } else if !is_corroborated || suspects.iter().any(|&peer| context.is_awaiting_placement(peer)) {
            return has_learner || !healthy.is_empty();
        } else if !suspects.is_empty() {
            ChangeReason::Eviction
        } else if backups.len() < healthy.len() {
            ChangeReason::Retirement
        } else {
            return self.propose_role_swap(context, &healthy, is_complete)
                || has_learner
                || context.health.unfit_since.is_some();
        };
        for &peer in &suspects {
            context.peers[peer].record_eviction(now);
        }
        self.open_proposal(context, context.member, backups, reason);
        true
    }

    /// Returns the learners that can be proposed now, and whether any learner is responsive.
    fn select_learners(&mut self, context: &mut Context, is_blocked: bool) -> (PeerList, bool) {
        let (now, tick) = (context.get_run_time(), context.settings.get_tick_interval());
        // A new member has no fence, so it could take over and serve too early.
        let is_fenced = self.is_fenced(context);
        let primary = self.role.expect_primary();
        // Before reconciliation, an earlier primary may have committed anything in this primary's log.
        let required_version = self.commit_version.max(primary.first_version);
        let (mut admitted, mut has_learner, mut has_stopped_waiting) = (PeerList::new(), false, false);
        for learner in primary.followers.iter_mut().filter(|follower| !follower.is_required()) {
            let peer = &context.peers[learner.peer];
            has_learner |= !peer.is_suspect;
            let is_eligible = !peer.is_suspect
                && !is_fenced
                && (is_blocked || now >= peer.readmit_at)
                && matches!(learner.stream, Stream::Replicating)
                && learner.acknowledged.epoch == self.epoch
                && learner.get_lease_deadline(context) > context.clock.now + context.settings.beacon_interval;
            let durable_version = learner.acknowledged.durable_version;
            if is_eligible && durable_version >= required_version {
                admitted.push(learner.peer);
            } else if let Standing::Joining(since) = learner.standing {
                if !is_eligible || now - since > tick * 2 {
                    learner.standing = Standing::Learning;
                    learner.next_join_at = now + tick * 20;
                    has_stopped_waiting = true;
                }
            } else if is_eligible
                && now >= learner.next_join_at
                && durable_version >= primary.recent_commit_version.max(primary.first_version)
            {
                learner.standing = Standing::Joining(now);
                context.count_event("replication_learner_joining");
            }
        }
        // Committing more now could leave an admitted learner behind; the next acknowledgement does it.
        if has_stopped_waiting && admitted.is_empty() {
            self.advance_commit(context);
        }
        (admitted, has_learner)
    }

    /// Passes the role on if this server is unfit, and returns whether it did.
    fn propose_handover(&mut self, context: &mut Context, healthy: &[PeerIndex]) -> bool {
        let (Some(unfit_since), [successor, others @ ..]) = (context.health.unfit_since, healthy) else {
            return false;
        };
        let now = context.get_run_time();
        let is_permanent = context.health.is_stopping
            || context.health.failure.is_some()
            || now - unfit_since > Duration::from_secs(1);
        // With no other backup, the successor cannot serve even reads until it has a learner.
        if (others.is_empty() && !is_permanent) || !context.manager.is_responsive(now, &context.settings) {
            return false;
        }
        if context.health.is_stopping
            && context.health.failure.is_none()
            && !self.prepare_successor(context, *successor, HANDOVER_PREPARATION_TIMEOUT)
        {
            return false;
        }
        let mut backups: Vec<Member> = others.iter().map(|&peer| context.peers[peer].member).collect();
        if backups.is_empty() {
            backups.push(context.member);
        }
        self.open_proposal(context, context.peers[*successor].member, backups, ChangeReason::Handover);
        true
    }

    /// Swaps roles as the manager asks, and returns whether a swap is due.
    fn propose_role_swap(&mut self, context: &mut Context, healthy: &[PeerIndex], is_complete: bool) -> bool {
        // The handover chooses its own successor.
        if context.health.is_stopping {
            return false;
        }
        let configuration = &context.map.partitions[self.partition as usize];
        let primary = self.role.expect_primary();
        let get_store = |follower: &Progress| context.peers[follower.peer].member.store;
        let mut backups = primary.followers.iter().filter(|follower| follower.is_required());
        let preferred =
            backups.clone().find(|backup| Some(get_store(backup)) == configuration.preferred_primary);
        // Only a new epoch ends a withdrawal that a backup of an earlier build never confirms.
        let must_leave =
            primary.is_withdrawing || (is_complete && !configuration.targets.contains(&context.member.store));
        let Some(successor) = preferred.or_else(|| backups.next().filter(|_| must_leave)) else {
            primary.successor = None;
            return false;
        };
        let now = context.get_run_time();
        let is_prompt = |&peer: &PeerIndex| context.peers[peer].is_prompt(now, &context.settings);
        let successor = successor.peer;
        if primary.is_reconciled
            && now >= primary.next_swap_at
            && healthy.iter().all(is_prompt)
            && context.manager.is_responsive(now, &context.settings)
            && self.prepare_successor(context, successor, SWAP_PREPARATION_TIMEOUT)
            && self.test_members(context)
        {
            let successor = context.peers[successor].member;
            let configuration = &context.map.partitions[self.partition as usize];
            let backups = configuration.iter_members().filter(|&member| member != successor).collect();
            self.open_proposal(context, successor, backups, ChangeReason::RoleSwap);
        }
        true
    }
}

/// Returns whether the primary and `backups` include enough targets to release every other member.
fn has_enough_targets(configuration: &Configuration, backups: &[Member]) -> bool {
    let members = backups.iter().chain([&configuration.primary]);
    let target_count = members.filter(|member| configuration.targets.contains(&member.store)).count();
    target_count >= configuration.targets.len().min(REPLICA_COUNT)
}
