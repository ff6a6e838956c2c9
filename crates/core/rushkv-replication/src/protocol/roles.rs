//! Role changes: bringing each replica in line with the configuration in the map.

use rushkv_types::superseded::SupersessionReason;
use rushkv_types::{Configuration, Instant, Member, REPLICA_COUNT, Version};

use super::context::Context;
use super::follower::{FAILOVER_RULE, Follower};
use super::primary::Primary;
use super::progress::{CommitRole, Progress};
use super::replica::{Replica, Role};
use super::state::ReplicaState;
use crate::Notification;
use crate::snapshot::digest::DigestState;
use crate::storage::shared_log::LogRecord;

/// Returns whether the partition has all the full copies that it should have.
pub(crate) fn is_fully_replicated(context: &Context, configuration: &Configuration) -> bool {
    let copy_count =
        configuration.iter_full_members().filter(|&member| context.map.is_current(member)).count();
    copy_count >= configuration.targets.len().min(REPLICA_COUNT)
}

impl Replica {
    pub fn apply_configuration(&mut self, context: &mut Context, configuration: &Configuration) {
        let member = context.member;
        let is_follower = configuration.primary.store != member.store
            && (configuration.backups.contains(&member) || configuration.targets.contains(&member.store));
        let has_new_primary = configuration.primary_epoch != self.state.primary_epoch;
        if has_new_primary || (!is_follower && matches!(self.role, Role::Follower(_))) {
            self.leave_role(context, has_new_primary, configuration.primary == member);
        }
        let state = &mut self.state;
        let has_new_epoch = std::mem::replace(&mut state.epoch, configuration.epoch) != configuration.epoch;
        state.primary_epoch = configuration.primary_epoch;
        state.proposal.take_if(|_| has_new_epoch);
        if configuration.primary != member {
            state.check_recovery_points(context);
        }
        if !state.is_full_member(context) {
            state.close_cache(context);
        }
        match &mut self.role {
            Role::Detached if configuration.primary == member => {
                self.role = Role::Primary(Primary::start_tenure(state, context, configuration));
            }
            Role::Detached if is_follower => {
                let primary = context.peers.ensure_peer(configuration.primary, &context.map);
                let mut follower = Follower { primary, ..Follower::default() };
                follower.apply_configuration(state, context, configuration, has_new_epoch);
                self.role = Role::Follower(follower);
            }
            Role::Detached => {}
            Role::Follower(follower) => {
                follower.apply_configuration(state, context, configuration, has_new_epoch)
            }
            Role::Primary(primary) => {
                context.reads.modify_state(state.partition).group = None;
                primary.update_followers(
                    context,
                    configuration,
                    state.log.get_last().version + 1,
                    has_new_epoch,
                );
                // An eviction releases the entries that waited only for the evicted member.
                primary.advance_commit(state, context);
                primary.release_held_requests(state, context);
            }
        }
        state.request_review(context);
    }

    fn leave_role(&mut self, context: &mut Context, has_new_primary: bool, is_appointed: bool) {
        let state = &mut self.state;
        state.digest = DigestState::default();
        match std::mem::take(&mut self.role) {
            Role::Primary(mut primary) => {
                tracing::debug!(partition = state.partition.0, epoch = state.epoch.0, "demoted");
                primary.followers.iter_mut().for_each(|follower| follower.release_copy(context));
                if primary.comparison.is_some() {
                    context.notify_server(Notification::Verified {
                        partition: state.partition,
                        verification: None,
                    });
                }
                primary.stop_serving(state, context);
            }
            Role::Follower(follower) => {
                if has_new_primary {
                    state.update_fences(context);
                    let peer = &mut context.peers[follower.primary];
                    state.fences.push(peer.grantor.revoke_lease(peer.member, context.map.revision));
                }
                if is_appointed && follower.has_proposed_failover {
                    state.failover_backoff.record_failure(&FAILOVER_RULE, context.get_run_time());
                }
                if let Some(copy) = follower.copy {
                    copy.abort_copy(context);
                }
            }
            Role::Detached => {}
        }
    }
}

impl Primary {
    /// Closes the partition for the rest of this tenure.
    pub fn stop_serving(&mut self, state: &mut ReplicaState, context: &mut Context) {
        if std::mem::take(&mut self.is_serving) {
            context.reads.modify_state(state.partition).group = None;
            let last_entry = state.log.get_last();
            state.unresolved_entry = (last_entry.version > state.commit_version).then_some(last_entry);
            let is_planned = self.is_change_planned(state, context);
            context.notify_server(Notification::Demoted { partition: state.partition, is_planned });
        }
        context.manager.request_report();
    }

    fn start_tenure(state: &mut ReplicaState, context: &mut Context, configuration: &Configuration) -> Self {
        let (partition, recovery_epoch) = (state.partition, configuration.recovery_epoch);
        // This log is the partition's history from here on, which repairs no differing data.
        if state.recovery_epoch != recovery_epoch
            || state.divergence != Some(SupersessionReason::DigestMismatch)
        {
            state.set_divergence(context, None);
        }
        if std::mem::replace(&mut state.recovery_epoch, recovery_epoch) != recovery_epoch {
            if state.log_start.is_some() && configuration.log_replicas.contains(&context.member.store) {
                // `LogRecord::Adopt` discards the log, so the catalog stores the epoch. An earlier crash leaves it obsolete.
                context.checkpoint.is_requested = true;
            } else {
                if let Some(start) = state.log_start.take() {
                    state.keep_log(context, SupersessionReason::ForcedRecovery);
                    state.restart_log(context, start.stored_entry);
                }
                state.write_record(context, &LogRecord::Adopt { partition, recovery_epoch }, &[]);
            }
        }
        let first_version = state.log.get_last().version + 1;
        let (epoch, version) = (state.epoch.0, first_version.0);
        tracing::debug!(partition = partition.0, epoch, first_version = version, "appointed");
        if state.is_log_replica() {
            context.count_event("replication_log_replica_appointed");
        }
        let reported_read_count = context.reads.get_state(partition).read_count;
        let mut primary = Self { first_version, reported_read_count, ..Self::default() };
        primary.update_followers(context, configuration, first_version, true);
        primary.append_entry(state, context, &[]);
        primary
    }

    /// Makes the followers equal to the members, the members proposed at this epoch, and the other targets.
    fn update_followers(
        &mut self,
        context: &mut Context,
        configuration: &Configuration,
        next_version: Version,
        has_new_epoch: bool,
    ) {
        let mut members: Vec<(Member, CommitRole)> = Vec::new();
        let proposed = self
            .iter_required()
            .filter(|_| !has_new_epoch)
            .map(|follower| context.peers[follower.peer].member);
        let required = configuration
            .backups
            .iter()
            .copied()
            .chain(proposed)
            .map(|member| (member, CommitRole::Required));
        let targets = configuration.targets.iter().filter_map(|&store| context.map.get_current_member(store));
        for (member, role) in required.chain(targets.map(|member| (member, CommitRole::Learning))) {
            if member != context.member && members.iter().all(|listed| listed.0 != member) {
                members.push((member, role));
            }
        }
        (self.lease_deadline, self.lag) = (Instant::ZERO, None);
        let mut previous = std::mem::take(&mut self.followers);
        for (member, role) in members {
            let peer = context.peers.ensure_peer(member, &context.map);
            self.followers.push(match previous.iter().position(|follower| follower.peer == peer) {
                Some(index) => Progress { role, ..previous.swap_remove(index) },
                None => Progress::new(peer, role, next_version, context.get_run_time()),
            });
        }
        previous.iter_mut().for_each(|follower| follower.release_copy(context));
    }
}

impl Follower {
    fn apply_configuration(
        &mut self,
        state: &ReplicaState,
        context: &mut Context,
        configuration: &Configuration,
        has_new_epoch: bool,
    ) {
        let position = configuration.backups.iter().position(|&member| member == context.member);
        self.succession_index = position.map(|position| position as u32);
        if !has_new_epoch {
            return;
        }
        context.watch_peer(self.primary);
        if position.is_some() {
            context.choose_reference(self.primary, configuration);
        }
        // A failover would otherwise wait for the connection to the other backups, with its handshakes.
        for &backup in configuration.backups.iter().skip(1).filter(|_| position == Some(0)) {
            let peer = context.peers.ensure_peer(backup, &context.map);
            context.peers.queue_frame(peer);
        }
        // Messages that arrived before the map were ignored, so the primary is prompted to repeat them.
        match self.matched_version {
            Some(_) => self.send_acknowledgement(state, context),
            None => self.send_position(state, context, None),
        }
    }
}
