//! Role changes: bringing each replica in line with the configuration in the map.

use rushkv_types::{Configuration, EntryId, Instant, Member, PartitionId, REPLICA_COUNT, Version};

use crate::context::Context;
use crate::digest::DigestState;
use crate::follower::Follower;
use crate::primary::{Primary, Progress, Standing};
use crate::replica::{Replica, Role};
use crate::shared_log::LogRecord;
use crate::{Notification, Replicator};

impl Replicator {
    /// Creates, reconfigures or drops the replica of each of `partitions`, and relinks the peers.
    pub(crate) fn apply_configurations(&mut self, partitions: impl Iterator<Item = PartitionId>) {
        let context = &mut self.context;
        let mut has_changes = false;
        for partition in partitions {
            let Some(configuration) = context.map.partitions.get(partition as usize) else { continue };
            let store = context.member.store;
            let is_involved = configuration.contains_store(store) || configuration.targets.contains(&store);
            let replica = match self.replicas.get_mut(partition) {
                Some(replica) => replica,
                None if is_involved => {
                    let (recovery_epoch, id) = (configuration.recovery_epoch, context.allocate_replica_id());
                    let replica = self.replicas.create_replica(partition);
                    replica.install_state(context, id, EntryId::default(), recovery_epoch);
                    replica
                }
                None => continue,
            };
            has_changes = true;
            let configuration = context.map.partitions[partition as usize].clone();
            replica.apply_configuration(context, &configuration);
            if !is_involved && is_fully_replicated(context, &configuration) {
                tracing::debug!(partition, "dropping the replica");
                context.count_event("replication_replica_dropped");
                context.checkpoint.retire_replica(replica.id);
                self.replicas.remove_replica(partition);
            }
        }
        if has_changes {
            self.relink_peers();
        }
    }

    fn relink_peers(&mut self) {
        let mut linked = Vec::new();
        for replica in self.replicas.iter() {
            match &replica.role {
                Role::Primary(primary) => {
                    linked.extend(primary.followers.iter().map(|follower| follower.peer))
                }
                Role::Follower(follower) => linked.push(follower.primary),
                Role::Detached => {}
            }
        }
        let context = &mut self.context;
        // A new link needs time for the peer's map to arrive and for a connection.
        let first_answer_at =
            context.get_run_time() + context.settings.grace_period + context.get_initial_slack();
        context.peers.set_links(linked, &context.map, first_answer_at);
    }
}

/// Returns whether the partition has all the verified members that it should have.
pub(crate) fn is_fully_replicated(context: &Context, configuration: &Configuration) -> bool {
    let verified_count =
        configuration.iter_members().filter(|&member| context.map.is_current(member)).count();
    verified_count >= configuration.targets.len().min(REPLICA_COUNT)
}

impl Replica {
    fn apply_configuration(&mut self, context: &mut Context, configuration: &Configuration) {
        if configuration.primary_epoch != self.primary_epoch {
            self.fence_former_primary(context);
        }
        let has_new_epoch = configuration.epoch != self.epoch;
        if has_new_epoch {
            self.epoch = configuration.epoch;
            self.proposal = None;
            if let Role::Primary(primary) = &mut self.role {
                primary.is_withdrawing = false;
            }
        }
        let member = context.member;
        let is_follower = configuration.primary.store != member.store
            && (configuration.backups.contains(&member) || configuration.targets.contains(&member.store));
        let has_left = !is_follower && matches!(self.role, Role::Follower(_));
        if configuration.primary_epoch != self.primary_epoch || has_left {
            let is_failover = match &self.role {
                Role::Primary(primary) => !primary.is_resigning,
                _ => self.is_primary_silent(context),
            };
            if is_failover {
                self.failover_backoff.record_failover(context.get_run_time());
            }
            self.leave_role(context);
            self.primary_epoch = configuration.primary_epoch;
        }
        if configuration.primary == member {
            self.apply_as_primary(context, configuration);
        } else if is_follower {
            self.apply_as_follower(context, configuration, has_new_epoch);
        }
        self.request_review(context);
    }

    fn leave_role(&mut self, context: &mut Context) {
        self.digest = DigestState::default();
        match std::mem::take(&mut self.role) {
            Role::Primary(primary) => {
                tracing::debug!(partition = self.partition, epoch = self.epoch, "demoted");
                primary.followers.into_iter().for_each(|follower| follower.stream.release_copy(context));
                if primary.comparison.is_some() {
                    context.notify_server(Notification::Verified {
                        partition: self.partition,
                        verification: None,
                    });
                }
                if primary.is_reconciled {
                    let last_entry = self.log.get_last();
                    self.unresolved_entry = (last_entry.version > self.commit_version).then_some(last_entry);
                    context.notify_server(Notification::Demoted(self.partition));
                }
                context.manager.request_report();
            }
            Role::Follower(follower) => {
                if let Some(copy) = follower.copy {
                    copy.abort_copy(context);
                }
            }
            Role::Detached => {}
        }
    }

    fn apply_as_primary(&mut self, context: &mut Context, configuration: &Configuration) {
        let next_version = self.log.get_last().version + 1;
        let is_appointed = matches!(self.role, Role::Detached);
        if is_appointed {
            tracing::debug!(partition = self.partition, epoch = self.epoch, next_version, "appointed");
            let recovery_epoch = configuration.recovery_epoch;
            if std::mem::replace(&mut self.recovery_epoch, recovery_epoch) != recovery_epoch {
                self.write_record(
                    context,
                    &LogRecord::Adopt { partition: self.partition, recovery_epoch },
                    &[],
                );
            }
            self.role = Role::Primary(Primary {
                first_version: next_version,
                reported_read_count: self.read_count,
                ..Primary::default()
            });
        }
        self.update_followers(context, configuration, next_version);
        if is_appointed {
            self.append_as_primary(context, &[]);
        }
        // An eviction releases the entries that waited only for the evicted member.
        self.advance_commit(context);
        self.release_waiter(context);
    }

    /// Makes the followers equal to the members, the proposed members and the other targets.
    fn update_followers(
        &mut self,
        context: &mut Context,
        configuration: &Configuration,
        next_version: Version,
    ) {
        let mut members: Vec<(Member, Standing)> = Vec::new();
        let proposed = self.proposal.iter().flat_map(|open| &open.proposal.backups);
        let required =
            configuration.backups.iter().chain(proposed).map(|&member| (member, Standing::Required));
        let targets = configuration.targets.iter().filter_map(|&store| context.map.get_current_member(store));
        for (member, standing) in required.chain(targets.map(|member| (member, Standing::Learning))) {
            if member != context.member && members.iter().all(|listed| listed.0 != member) {
                members.push((member, standing));
            }
        }
        let now = context.get_run_time();
        let primary = self.role.expect_primary();
        primary.is_resigning &= self.proposal.is_some();
        primary.lease_deadline = Instant::ZERO;
        primary.lag = None;
        let mut previous = std::mem::take(&mut primary.followers);
        for (member, standing) in members {
            let peer = context.peers.ensure_peer(member, &context.map, now);
            primary.followers.push(match previous.iter().position(|follower| follower.peer == peer) {
                Some(index) => Progress { standing, ..previous.swap_remove(index) },
                None => Progress::new(peer, standing, next_version, now),
            });
        }
        previous.into_iter().for_each(|follower| follower.stream.release_copy(context));
    }

    fn apply_as_follower(
        &mut self,
        context: &mut Context,
        configuration: &Configuration,
        has_new_epoch: bool,
    ) {
        if matches!(self.role, Role::Detached) {
            let now = context.get_run_time();
            let primary = context.peers.ensure_peer(configuration.primary, &context.map, now);
            let following_since = now + context.get_initial_slack();
            self.role = Role::Follower(Follower { following_since, ..Follower::new(primary, now) });
        }
        let follower = self.role.expect_follower();
        follower.succession_index = configuration.backups.iter().position(|&member| member == context.member);
        // Messages that arrived before the map were ignored, so the primary is prompted to repeat them.
        match follower.matched_version {
            Some(_) if has_new_epoch => self.send_acknowledgement(context),
            None if has_new_epoch => self.send_position(context, None),
            _ => {}
        }
    }
}
