//! Joining the cluster, following the map, and reporting to the manager.
//!
//! A server first stores the cluster id, then asks for a new incarnation. It takes part in replication
//! only once its map shows that incarnation, so its map is at least as new as anything that its previous
//! run can have seen.

use std::collections::BTreeSet;

use rushkv_clock::Doubt;
use rushkv_types::change_log::{CheckedDelta, MapChange};
use rushkv_types::control::{
    FromManager, Heartbeat, LogDetails, LogSuffix, ManagerReply, ManagerRequest, PrimaryReport,
    ReplicaPosition, StoreReport, ToManager,
};
use rushkv_types::driver::{FrameLane, Host};
use rushkv_types::frame::{FrameError, FrameKind, encode_frame};
use rushkv_types::server_details::{PendingReturnCount, ServerDetails};
use rushkv_types::starvation::{CpuDeficit, CpuUsage, Exclusion, WaitTolerance};
use rushkv_types::survey::LOST_HISTORY_INCREMENT;
use rushkv_types::{Address, ClusterId, Epoch, MapDelta, PartitionId, StoreId, StoreState, Version};

use super::feature_version::is_release_refusal;
use crate::clock::RunTime;
use crate::cluster::manager_link::compute_rate;
use crate::health::classifier::Health;
use crate::protocol::context::Context;

use crate::protocol::lease::{MAX_LEASE, add_max_drift};
use crate::protocol::replica::{Replica, Role};
use crate::storage::catalog::UNKNOWN_INCARNATION;
use crate::{Notification, Replicator};

impl Replicator {
    /// Returns the cluster that the store has joined.
    pub fn get_cluster(&self) -> Option<ClusterId> {
        self.context.checkpoint.cluster
    }

    /// Returns [`LogDetails::has_dropped_tail`].
    pub fn has_dropped_tail(&self) -> bool {
        self.log_markers.has_dropped_tail
    }

    pub(crate) fn is_registered(&self) -> bool {
        self.context.member.incarnation != 0
    }

    pub(super) fn has_history(&self) -> bool {
        self.replicas.iter().any(|replica| replica.state.log.get_last().version > Version::NONE)
    }

    pub(crate) fn handle_manager_message(&mut self, host: &mut dyn Host, message: FromManager) {
        let own_store = self.context.member.store;
        // A manager also sends to the addresses of its former servers, so only an answer to this store introduces it.
        let is_answer = matches!(message.reply, ManagerReply::Heartbeat { store, .. } if store == own_store);
        let checkpoint = &mut self.context.checkpoint;
        match (checkpoint.cluster, message.cluster) {
            _ if is_release_refusal(&message.reply) => return,
            (Some(local), Some(remote)) if local == remote => {}
            (None, Some(remote)) if is_answer => {
                checkpoint.cluster = Some(remote);
                checkpoint.is_requested = true;
            }
            (Some(local), Some(remote)) if is_answer && !self.is_registered() => {
                return host.stop_node(Err(format!(
                    "the data directory belongs to cluster {local}, but manager {} serves cluster {remote}",
                    message.sender
                )));
            }
            // The random request id shows that the reply is meant for this process.
            (None, _) | (_, None) if matches!(message.reply, ManagerReply::Admin { .. }) => {}
            _ => return host.count_event("replication_foreign_manager_ignored"),
        }
        match self.check_manager_versions(host, &message.reply) {
            Ok(true) => {}
            Ok(false) => return,
            Err(_) => return host.count_event("replication_invalid_frame"),
        }
        match message.reply {
            reply @ ManagerReply::Heartbeat { .. } if is_answer => {
                self.record_manager_answer(message.sender, reply)
            }
            ManagerReply::StoreInUse { store, address } if store == own_store && !self.is_registered() => {
                if self.context.manager.record_refusal(self.context.clock.run_time) {
                    host.stop_node(Err(format!(
                        "store {store} is running at {address}, so this data directory is a copy; start with an \
                         empty data directory, or stop that server first"
                    )));
                }
            }
            ManagerReply::Confirmation { member, round, revision, extensions }
                if member == self.context.member =>
            {
                self.record_confirmation(round, revision, extensions.get().ok().flatten())
            }
            ManagerReply::Fork { store, point, may_rejoin } if store == own_store => {
                self.handle_fork(host, point, may_rejoin)
            }
            ManagerReply::Heartbeat { .. }
            | ManagerReply::Fork { .. }
            | ManagerReply::Confirmation { .. }
            | ManagerReply::StoreInUse { .. }
            | ManagerReply::Release { .. } => {}
            ManagerReply::RelayHealth { addresses, health } => {
                let frame = encode_frame(FrameKind::Health, &health);
                addresses.iter().for_each(|address| host.send_frame(address, FrameLane::Control, &frame));
            }
            ManagerReply::Survey(request) => self.handle_survey(host, &message.sender, request),
            ManagerReply::Map(delta) => {
                if self.handle_manager_delta(host, message.sender, delta).is_err() {
                    host.count_event("replication_invalid_frame");
                }
            }
            ManagerReply::Admin { request_id, body } => {
                if self.context.manager.finish_admin_request(request_id) {
                    self.context.notify_server(Notification::AdminReply { request_id, body: Some(body) });
                }
            }
        }
    }

    /// Returns whether this server has long had no answer from a manager.
    pub fn has_lost_managers(&self) -> bool {
        self.context.has_lost_managers()
    }

    /// Records the `reply` of `sender` to a heartbeat.
    fn record_manager_answer(&mut self, sender: Address, reply: ManagerReply) {
        let ManagerReply::Heartbeat {
            sent_at, suspects, wall_time, group, link_check_id, extensions, ..
        } = reply
        else {
            return;
        };
        link_check_id.inspect(|&id| self.start_link_check(id));
        self.context.health.is_excluded = matches!(extensions.get(), Ok(Some(Exclusion)));
        // A server whose peers tolerate a pause as long as the largest deficit must not lose its roles for shorter ones.
        self.context.health.starvation.tolerance = match self.context.settings.timeouts.min_failure_timeout {
            timeout if timeout > CpuDeficit::MAX.0 => WaitTolerance(u8::MAX),
            _ => extensions.get().ok().flatten().unwrap_or_default(),
        };
        self.context.manager.learn_addresses(group.addresses, &self.context.settings);
        self.context.manager.needs_broadcast = group.needs_broadcast;
        for store in suspects {
            self.context.peers.find_link(store).inspect(|&peer| self.context.watch_peer(peer));
        }
        let Context { manager, clock, .. } = &mut self.context;
        manager.relay.record_manager_answer(sent_at);
        let needs_tick = manager.record_answer(sender, clock.now - sent_at, clock.run_time);
        if needs_tick {
            self.request_immediate_tick(false);
        }
        self.record_manager_clock(wall_time, &extensions, sent_at);
    }

    /// Requires a later map than `delta` if a log has an epoch above its configuration. No map is stored at feature version 0, so
    /// after a restart only the logs can expose outdated managers. The heartbeats then stop them.
    fn detect_outdated_map(&mut self, delta: &MapDelta) {
        if self.is_registered() || delta.revision < self.promise.min_revision {
            return;
        }
        let has_later_log = delta.partitions.iter().any(|(partition, configuration)| {
            self.replicas.get(*partition).is_some_and(|Replica { state: replica, .. }| {
                replica.log.get_last().epoch.max(replica.recovery_epoch) > configuration.epoch
            })
        });
        // A removed store exits instead. Its logs may belong to a history that the operator has rolled back.
        let is_removed = delta.stores.iter().any(|record| {
            record.member.store == self.context.member.store && record.state == StoreState::Removed
        });
        if has_later_log && !is_removed {
            tracing::warn!(revision = delta.revision, "ignoring a map that is older than the logs");
            self.promise.min_revision = delta.revision.saturating_add(1);
        }
    }

    /// Returns the update that `delta` yields, if it is from managers that are neither rolled back nor replaced.
    fn admit_delta(
        &mut self,
        host: &mut dyn Host,
        delta: MapDelta,
    ) -> Result<Option<CheckedDelta>, FrameError> {
        if delta.base_revision > self.get_base_map().revision {
            host.count_event("replication_map_gap");
            self.context.manager.request_contact();
            return Ok(None);
        }
        if self.contradicts_stored_map(&delta) {
            host.count_event("replication_map_of_other_history_ignored");
            return Ok(None);
        }
        let Some(update) = self.get_base_map().check_delta(delta)? else { return Ok(None) };
        self.detect_outdated_map(&update.delta);
        if update.delta.revision < self.promise.min_revision {
            host.count_event("replication_map_of_former_managers_ignored");
            return Ok(None);
        }
        Ok(Some(update))
    }

    pub(crate) fn handle_map_delta(
        &mut self,
        host: &mut dyn Host,
        delta: MapDelta,
    ) -> Result<(), FrameError> {
        let Some(update) = self.admit_delta(host, delta)? else { return Ok(()) };
        let has_history = !self.is_registered() && self.has_history();
        let context = &mut self.context;
        let was_unplaced = context.map.partitions.is_empty();
        let change = context.log.map.apply_update(&mut context.map, update);
        let MapChange { ref partitions, has_store_changes, .. } = change;
        let was_registered = context.member.incarnation != 0;
        if was_registered && was_unplaced {
            context.health.placement_pending_until =
                context.get_run_time() + context.map.estimate_distribution_time();
        }
        let store = context.member.store;
        match context.map.stores.get(&store) {
            Some(record) if record.state == StoreState::Removed => {
                host.stop_node(Err(format!(
                    "store {store} was removed from the cluster. If it may hold writes that the cluster lacks, run \
                     `rushkv admin drain --cancel {store}` and start it again; otherwise start with an empty data directory"
                )));
            }
            Some(record) if record.boot_id == self.boot_id && context.map.is_current(record.member) => {
                context.member = record.member;
                if context.checkpoint.first_intact_incarnation == UNKNOWN_INCARNATION {
                    context.checkpoint.first_intact_incarnation = record.member.incarnation;
                    context.checkpoint.is_requested = true;
                    context.count_event("replication_damaged_log_registered");
                }
            }
            None if has_history && context.map.get_deletion_revision() > 0 => {
                host.stop_node(Err(format!(
                    "store {store} was removed from the cluster or replaced, and its record has been deleted since; start with \
                     an empty data directory, and keep this one if it may hold writes that the cluster lacks"
                )));
            }
            // Its entries may contradict those that the cluster has committed without it.
            None if has_history && context.map.revision >= LOST_HISTORY_INCREMENT => {
                host.stop_node(Err(format!(
                    "store {store} was removed from the cluster by a rebuild of the managers, in which it took no part; \
                     start with an empty data directory, and keep this one if it may hold writes that the cluster lacks"
                )));
            }
            _ if was_registered => {
                host.stop_node(Err(format!(
                    "another process has registered with the id or the address of store {store}"
                )));
            }
            _ => {}
        }
        self.adopt_versions(self.context.map.get_versions());
        self.store_map();
        if was_registered && !has_store_changes {
            self.apply_configurations(partitions.iter().copied());
        } else if was_registered {
            let held_partitions: Vec<PartitionId> = self.iter_partitions().collect();
            self.apply_configurations(held_partitions.into_iter().chain(partitions.iter().copied()));
        } else if self.is_registered() {
            tracing::info!(member = ?self.context.member, "registered");
            self.apply_configurations(self.context.map.iter_partition_ids());
        }
        self.context.notify_server(Notification::MapChanged(change));
        self.apply_confirmations();
        self.request_immediate_tick(has_store_changes);
        Ok(())
    }

    pub(crate) fn send_heartbeat(&mut self, host: &mut dyn Host) {
        if !self.is_registered() {
            self.context.manager.request_contact();
        }
        let Some(has_report) =
            self.context.manager.poll_heartbeat(&self.context.clock, &self.context.settings)
        else {
            return;
        };
        self.log_markers.remove_unneeded_markers(&mut self.context);
        self.log_deferred_map();
        let collected = self.collect_positions();
        let positions_revision = if collected.is_some() { self.context.map.revision } else { 0 };
        let (positions, unsynced_partitions) = collected.unwrap_or_default();
        let (report, details) = has_report.then(|| self.build_report()).unzip();
        let (details, usage) = details.unzip();
        let details = details.unwrap_or_default();
        let has_clock_disagreement = self.context.clock.wall.get_doubt() == Doubt::Persistent;
        let mut heartbeat = Heartbeat {
            sent_at: self.context.clock.now,
            // The manager cannot otherwise tell that a server with a current map receives nothing.
            is_unfit: self.context.health.unfit_since.is_some() || self.context.is_isolated(),
            report,
            backup_read_rate: details.backup_read_rates.iter().map(|(_, rate)| rate).sum(),
            log_suffixes: self.list_log_suffixes(&positions),
            positions,
            positions_revision,
            unsynced_partitions,
            min_revision: self.promise.min_revision,
            log_details: self.describe_logs(),
            unreachable_learners: self.list_unreachable_learners(),
            link_report: Some(self.link_check.report.clone()),
            has_clock_disagreement,
            extensions: self.build_version_extensions().with(&self.build_history_report()),
        };
        if details != ServerDetails::default() {
            heartbeat.extensions.set(&details);
        }
        if has_report && let Some(report) = &self.context.health.archive_report {
            heartbeat.extensions.set(report);
        }
        self.context
            .health
            .users_digest
            .filter(|_| has_report)
            .inspect(|digest| heartbeat.extensions.set(digest));
        usage.inspect(|usage| heartbeat.extensions.set(usage));
        self.report_kept_replicas(&mut heartbeat);
        if has_report && self.context.health.pending_return_count > 0 {
            heartbeat.extensions.set(&PendingReturnCount(self.context.health.pending_return_count));
        }
        if has_report && !self.context.health.activity_changes.0.is_empty() {
            heartbeat.extensions.set(&self.context.health.activity_changes);
        }
        self.context.health.starvation.get_deficit().inspect(|deficit| heartbeat.extensions.set(deficit));
        self.send_to_manager(host, ManagerRequest::Heartbeat(heartbeat), false);
        let (context, map) = (&self.context, self.get_base_map());
        // A store with a history has registered before, and its map shows whether the managers still know it.
        if !self.is_registered()
            && context.checkpoint.stored_cluster.is_some()
            && (map.stores.contains_key(&context.member.store)
                || !self.has_history()
                || (1..LOST_HISTORY_INCREMENT).contains(&map.revision) && map.get_deletion_revision() == 0)
        {
            let record = map.stores.get(&context.member.store);
            let request = ManagerRequest::Register {
                info: context.settings.info.clone(),
                boot_id: self.boot_id,
                previous_incarnation: record.map_or(0, |record| record.member.incarnation),
                extensions: self.build_version_extensions().with(&map.get_point()),
            };
            self.send_to_manager(host, request, false);
        }
    }

    pub(crate) fn send_to_manager(&self, host: &mut dyn Host, request: ManagerRequest, is_broadcast: bool) {
        let context = &self.context;
        let message = ToManager {
            cluster: context.checkpoint.stored_cluster,
            sender: context.member,
            reply_address: context.settings.info.peer_address.clone(),
            map_revision: self.get_base_map().revision,
            request,
        };
        context.manager.send_message(
            host,
            &message,
            is_broadcast,
            &context.settings.managers,
            context.get_run_time(),
        );
    }

    /// Returns the report, and the extensions that accompany it.
    fn build_report(&mut self) -> (StoreReport, (ServerDetails, CpuUsage)) {
        let context = &mut self.context;
        let interval = context.manager.record_report(&context.clock);
        let mut primaries = Vec::new();
        self.replicas.visit_all(|replica| {
            let Replica { state: replica, role: Role::Primary(primary) } = replica else { return };
            let copies = primary.followers.iter().filter_map(|follower| {
                Some((context.peers[follower.peer].member.store, follower.copy.as_ref()?.sent_bytes))
            });
            let copies = copies.collect();
            primary.is_reported_available = primary.is_available(context);
            primaries.push(PrimaryReport {
                partition: replica.partition,
                epoch: replica.epoch,
                committed: replica.log.get_id(replica.commit_version).unwrap_or_default(),
                is_serving: primary.is_reported_available,
                failed_stores: primary.list_failed_stores(context),
                copies,
                read_rate: {
                    let read_count = context.reads.get_state(replica.partition).read_count;
                    compute_rate(
                        interval,
                        read_count - std::mem::replace(&mut primary.reported_read_count, read_count),
                    )
                },
                write_rate: compute_rate(interval, std::mem::take(&mut primary.write_count)),
                size_bytes: replica.size_bytes,
                has_digest_mismatch: primary.has_digest_mismatch,
            });
        });
        let report = StoreReport {
            primaries,
            replaced_replica_count: context.copies.replaced_replica_count,
            is_saturated: context.health.saturation.is_saturated(context.get_run_time()),
            disk_space: context.checkpoint.disk_space,
        };
        let usage = context.health.take_cpu_usage(interval, context.clock.run_time);
        (report, (self.collect_details(interval), usage))
    }

    /// Lists the learners that do not answer. It also keeps them probed, since an idle learner would never appear here.
    fn list_unreachable_learners(&mut self) -> Vec<StoreId> {
        let followers =
            self.replicas.iter().filter_map(Replica::as_primary).flat_map(|primary| &primary.followers);
        let mut stores = BTreeSet::new();
        for learner in followers.filter(|follower| !follower.is_required()) {
            self.context.watch_peer(learner.peer);
            if learner.get_health(&self.context) == Health::Unreachable {
                stores.insert(self.context.peers[learner.peer].member.store);
            }
        }
        stores.into_iter().collect()
    }

    fn describe_logs(&self) -> LogDetails {
        let replicas = self.replicas.iter().map(|replica| &replica.state);
        let log_replicas = replicas.filter(|replica| replica.log_start.is_some());
        LogDetails {
            log_bases: log_replicas.map(|replica| (replica.partition, replica.log.get_base())).collect(),
            has_dropped_tail: self.has_dropped_tail(),
        }
    }

    fn list_log_suffixes(&self, positions: &[ReplicaPosition]) -> Vec<(PartitionId, LogSuffix)> {
        let partitions: BTreeSet<_> = positions.iter().map(|position| position.partition).collect();
        let replicas = self.replicas.iter().map(|replica| &replica.state);
        let suffixes = replicas.filter(|replica| partitions.contains(&replica.partition)).map(|replica| {
            let version = match replica.is_log_replica() {
                true => replica.log.get_base().version,
                false => replica.commit_version,
            };
            (replica.partition, replica.log.describe_suffix(version))
        });
        suffixes.collect()
    }

    /// Returns the positions of the synced logs and the partitions of the others, unless none may be reported yet.
    fn collect_positions(&self) -> Option<(Vec<ReplicaPosition>, Vec<PartitionId>)> {
        let context = &self.context;
        // A lease that the previous run granted may outlast the start of this run.
        if !self.is_registered()
            || context.checkpoint.has_unbounded_damage
            || context.get_run_time() - RunTime::default() < add_max_drift(MAX_LEASE)
        {
            return None;
        }
        let (mut positions, mut unsynced_partitions) = (Vec::new(), Vec::new());
        for Replica { state: replica, .. } in self.replicas.iter() {
            let Some(configuration) = context.map.find_configuration(replica.partition) else { continue };
            // A log replica cannot serve, so a recovery may need its log or its outdated data although it works.
            if replica.log_start.is_none()
                && configuration.iter_members().any(|member| member == context.member)
            {
                continue;
            }
            let earlier_run =
                configuration.iter_members().find(|member| member.store == context.member.store);
            let last_entry = replica.log.get_last();
            if replica.durable_version != last_entry.version {
                unsynced_partitions.push(replica.partition);
            } else if earlier_run.is_some() || last_entry.version > Version::NONE {
                let is_damaged = replica.is_obsolete(context)
                    || earlier_run.is_some_and(|member| {
                        // A rebuild lists every earlier incarnation under its revision, which a later rebuild may keep.
                        member.incarnation < context.checkpoint.first_intact_incarnation
                            || self.log_markers.has_lost_records
                                && member.incarnation.is_multiple_of(LOST_HISTORY_INCREMENT)
                    });
                positions.push(ReplicaPosition {
                    partition: replica.partition,
                    // Only a forced recovery uses a report at another epoch.
                    epoch: if replica.divergence.is_some() { Epoch::NONE } else { replica.epoch },
                    last_entry,
                    stored_entry: replica.log_start.map(|start| start.stored_entry),
                    is_damaged,
                });
            }
        }
        Some((positions, unsynced_partitions))
    }
}
