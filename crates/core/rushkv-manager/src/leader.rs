//! What the leader of one term does for servers: heartbeats, registrations, proposals and map pushes.

use std::collections::BTreeMap;

use rushkv_types::control::{FromManager, Heartbeat, ManagerReply, ManagerRequest, Proposal, ToManager};
use rushkv_types::driver::{FrameLane, Host, JobLane};
use rushkv_types::extension::Extensions;
use rushkv_types::frame::{FrameKind, encode_frame};
use rushkv_types::{Address, Duration, Epoch, Instant, Member, PartitionId, StoreId, StoreInfo, StoreState};

use crate::ManagerSettings;
use crate::admin::{ClusterStatus, LearnerProgress, PendingRequests, ServiceTimes, build_status};
use crate::client_addresses::ClientAddresses;
use crate::commit_reports::CommitReports;
use crate::confirmations::{ConfirmationRequest, Confirmations};
use crate::consensus::Consensus;
use crate::follower_checks::FollowerChecks;
use crate::health_reports::HealthReports;
use crate::history::HistoryMonitor;
use crate::liveness::Liveness;
use crate::lost_replies::LostReplies;
use crate::publisher::Publisher;
use crate::state::{ClusterState, Command, Effects, Release};
use crate::supervisor::{Findings, Supervisor, inspect_cluster};
use crate::suspects::Suspects;
use crate::upgrade::UpgradeCoordinator;
use crate::view::ClusterView;

/// Every running server has sent a heartbeat within this time.
pub const HEARTBEAT_WINDOW: Duration = Duration::from_millis(300);
/// A heartbeat that arrives within this time after a restart may be a delayed one of the stopped process.
const MAX_HEARTBEAT_DELAY: Duration = Duration::from_secs(5);
/// The interval of the entries that reveal a manager's stalled disk in a stable cluster.
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// The bound on the total length of a server's addresses and domain names.
const MAX_STORE_INFO_BYTES: usize = 2048;

/// The output of a leader's job.
pub struct LeaderOutput {
    pub leader_id: u64,
    pub result: JobResult,
}

/// What a leader's job has computed.
pub enum JobResult {
    Findings(Findings),
    /// The encoded reply to an administrative request.
    Reply {
        request_id: u64,
        frame: Vec<u8>,
    },
    /// The command that carries out an administrative request.
    Command {
        request_id: u64,
        command: Option<Command>,
    },
}

/// The soft state of one term of leadership.
pub struct Leader {
    /// Distinguishes this instance from earlier ones, whose jobs may still be running.
    pub id: u64,
    pub term: u64,
    pub address: Address,
    pub liveness: Liveness,
    pub follower_checks: FollowerChecks,
    pub requests: PendingRequests,
    client_addresses: ClientAddresses,
    commit_reports: CommitReports,
    confirmations: Confirmations,
    service_times: ServiceTimes,
    learner_progress: LearnerProgress,
    health_reports: HealthReports,
    history: HistoryMonitor,
    lost_replies: LostReplies,
    publisher: Publisher,
    supervisor: Supervisor,
    suspects: Suspects,
    upgrade: UpgradeCoordinator,
    /// The proposal in the Raft log for each partition: its precondition, and the index of the entry.
    /// Retransmissions are dropped until that entry is applied.
    proposed_epochs: BTreeMap<PartitionId, (Epoch, u64)>,
    /// The same for the registration at each peer address. A second one would replace a store that it has not checked.
    proposed_registrations: BTreeMap<Address, u64>,
    absence_timeout: Duration,
    placement_group_size: usize,
    last_turn_at: Instant,
    next_transfer_at: Instant,
    next_disk_probe_at: Instant,
}

impl Leader {
    /// Starts a term, and tells every server where the leader is.
    pub fn new(
        host: &mut dyn Host,
        settings: &ManagerSettings,
        state: &ClusterState,
        id: u64,
        term: u64,
        now: Instant,
    ) -> Self {
        tracing::info!(term, "this manager is the leader");
        host.count_event("manager_leader_elected");
        let frame = encode_server_frame(
            state,
            &settings.address,
            ManagerReply::Map(state.map.build_delta(state.map.revision, [].into_iter(), [].into_iter())),
        );
        for record in state.map.stores.values().filter(|record| state.map.is_current(record.member)) {
            host.send_frame(&record.info.peer_address, FrameLane::Control, &frame);
        }
        let mut supervisor = Supervisor::default();
        // A rebuild changes every partition, so the stores wait for the map as they do after the initial placement.
        if state.managers.len() == 1
            && state.group.is_some_and(|group| group.generation == state.map.revision)
        {
            supervisor.postpone_runs(now + state.map.estimate_distribution_time());
        }
        Self {
            id,
            term,
            address: settings.address.clone(),
            liveness: Liveness::new(settings, now),
            follower_checks: FollowerChecks::default(),
            requests: PendingRequests::default(),
            client_addresses: ClientAddresses::default(),
            commit_reports: CommitReports::default(),
            confirmations: Confirmations::new(state.map.revision),
            service_times: ServiceTimes::default(),
            learner_progress: LearnerProgress::default(),
            health_reports: HealthReports::default(),
            history: HistoryMonitor::default(),
            lost_replies: LostReplies::new(now),
            publisher: Publisher::new(settings, state),
            supervisor,
            suspects: Suspects::default(),
            upgrade: UpgradeCoordinator::new(settings.max_feature_version),
            proposed_epochs: BTreeMap::new(),
            proposed_registrations: BTreeMap::new(),
            absence_timeout: settings.absence_timeout,
            placement_group_size: settings.placement_group_size,
            last_turn_at: now,
            next_transfer_at: now,
            next_disk_probe_at: now + DISK_PROBE_INTERVAL,
        }
    }

    /// Processes a message from a server.
    pub fn handle_message(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        message: ToManager,
        now: Instant,
    ) {
        self.detect_freeze(now);
        if !self.upgrade.admit_message(host, consensus.get_state(), &self.address, &message)
            || !self.history.admit_message(host, consensus, &message, now)
        {
            return;
        }
        let ToManager { cluster, sender, reply_address, map_revision, request } = message;
        let state = consensus.get_state();
        if let ManagerRequest::Heartbeat(Heartbeat { sent_at, .. }) = request {
            let reply = self.build_heartbeat_reply(host, consensus, sender, sent_at, now);
            self.send_reply(host, state, &reply_address, reply);
        }
        if let ManagerRequest::Release { request_id } = request {
            if state.map.stores.contains_key(&sender.store) {
                self.liveness.record_quarantine(sender.store, now);
            }
            let members = state.map.stores.values().map(|record| record.member);
            let working_members = members.filter(|member| self.liveness.is_working(*member, now)).collect();
            let release = Release { store: sender.store, working_members, reply_address, request_id };
            // A forced recovery may have ignored a removed store, which then has the only copy of some writes.
            let is_removed =
                state.map.stores.get(&sender.store).is_some_and(|record| record.state == StoreState::Removed);
            if !is_removed && !state.may_hold_only_copy(sender.store) && state.permits_release(&release) {
                consensus.propose_command(host, &Command::Release(release));
            }
            return;
        }
        if cluster.is_some() && cluster != state.group.map(|group| group.cluster) {
            return host.count_event("manager_foreign_store_refused");
        }
        if self.refuse_copy(host, state, sender, &reply_address, now) {
            return host.count_event("manager_store_copy_refused");
        }
        self.publisher.record_revision(sender.store, &reply_address, map_revision, now);
        match request {
            ManagerRequest::Heartbeat(heartbeat) => {
                self.handle_heartbeat(host, consensus, sender, map_revision, heartbeat, now)
            }
            ManagerRequest::Register { info, boot_id, previous_incarnation, .. } => {
                if self.permits_registration(consensus, (sender.store, map_revision), &info, now)
                    && state.is_registration_applicable(sender.store, boot_id, previous_incarnation)
                    && !self.client_addresses.refuse_duplicate(
                        state,
                        &self.liveness,
                        sender.store,
                        &info,
                        now,
                    )
                {
                    let peer_address = info.peer_address.clone();
                    let command =
                        Command::Register { store: sender.store, info, boot_id, previous_incarnation };
                    if let Some(index) = consensus.propose_command(host, &command) {
                        self.proposed_registrations.insert(peer_address, index);
                        self.liveness.record_registration(sender.store, now);
                    }
                }
            }
            ManagerRequest::Propose(proposals) => self.handle_proposals(host, consensus, sender, proposals),
            ManagerRequest::Confirmation { round, .. } => self
                .confirmations
                .add_request(ConfirmationRequest { member: sender, reply_address, round }, now),
            ManagerRequest::Release { .. } | ManagerRequest::SurveyReport(_) => {}
            ManagerRequest::Admin { request_id, body } => {
                self.handle_admin_request(host, consensus, request_id, reply_address, body, now);
            }
        }
    }

    /// Processes the output of one of this term's jobs.
    pub fn handle_job(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        result: JobResult,
        now: Instant,
    ) {
        match result {
            JobResult::Findings(mut findings) => {
                if let Some(health) = findings.health.take() {
                    self.health_reports.publish_health(
                        host,
                        consensus.get_state(),
                        &self.address,
                        health,
                        now,
                    );
                }
                for command in self.supervisor.finish_run(findings, now) {
                    if let Some(index) = consensus.propose_command(host, &command) {
                        self.supervisor.awaited_index = index;
                    }
                }
            }
            JobResult::Reply { request_id, frame } => self.requests.send_reply(host, request_id, &frame),
            JobResult::Command { request_id, command } => {
                self.propose_for_request(host, consensus, request_id, command);
            }
        }
    }

    /// Checks that this manager is fit to lead, and records the reported commits.
    pub fn run_timers(&mut self, host: &mut dyn Host, consensus: &mut Consensus, now: Instant) {
        self.detect_freeze(now);
        let has_send_failure = self.lost_replies.detect_send_failure(now);
        // Raft refuses proposals during a transfer, so one that fails is not repeated at once.
        if now >= self.next_transfer_at
            && self.liveness.get_listening_duration(now) >= self.absence_timeout
            && consensus.transfer_to_reachable_manager(host, has_send_failure, now)
        {
            self.next_transfer_at = now + self.absence_timeout;
        }
        self.follower_checks.update_checks(consensus, &self.liveness, now);
        self.confirmations.start_read(consensus);
        self.upgrade.advance_activation(host, consensus, now);
        self.history.run_timers(host, consensus, (&self.liveness, &self.address), now);
        for command in self.commit_reports.take_commands(now) {
            consensus.propose_command(host, &command);
        }
        // Only a write reveals a stalled disk. An overdue job may be blocked by that of the leader.
        if self.supervisor.poll_overdue_run(now) || now >= self.next_disk_probe_at {
            self.next_disk_probe_at = now + DISK_PROBE_INTERVAL;
            consensus.propose_command(host, &Command::ProbeDisk);
        }
    }

    /// Acts on the commands applied in this turn, and returns the time of the next required turn.
    pub fn finish_turn(
        &mut self,
        host: &mut dyn Host,
        consensus: &Consensus,
        effects: &Effects,
        now: Instant,
    ) -> Instant {
        let state = consensus.get_state();
        self.publisher.record_effects(effects);
        self.confirmations.record_changes(&effects.involved_stores, state.map.revision);
        // Stores that are still waiting for the placement look unfit, and must not be repaired.
        if effects.has_placed_partitions {
            self.supervisor.postpone_runs(now + state.map.estimate_distribution_time());
        }
        // A confirmation counts once its server has the map, so the map precedes it.
        let confirmed_requests = self.confirmations.take_confirmed_requests(consensus);
        confirmed_requests.iter().for_each(|request| self.publisher.prioritize_store(request.member.store));
        let deadline = self.publisher.send_deltas(host, state, &self.address, now);
        for request in confirmed_requests {
            let reply = self.confirmations.build_reply(&request, state.map.revision);
            self.send_reply(host, state, &request.reply_address, reply);
        }
        effects.faulty_stores.iter().for_each(|store| self.liveness.record_fault(*store, now));
        effects.evicted_stores.iter().for_each(|store| self.liveness.record_eviction(*store, now));
        effects.event_names.iter().for_each(|name| host.count_event(name));
        effects.descriptions.iter().for_each(|description| tracing::info!("{description}"));
        for Release { reply_address, request_id, .. } in &effects.releases {
            self.send_reply(host, state, reply_address, ManagerReply::Release { request_id: *request_id });
        }
        self.advance_requests(host, consensus, now);
        if !effects.involved_stores.is_empty() {
            self.supervisor.request_run();
        }
        if self.supervisor.try_start_run(consensus.get_applied_index(), now) {
            let settled_hash = self.supervisor.settled_hash;
            let can_place = state.map.partitions.is_empty()
                && self.liveness.get_listening_duration(now) >= HEARTBEAT_WINDOW
                && !self.publisher.has_unregistered_server(state, now);
            self.submit_job(host, consensus, now, move |view| {
                JobResult::Findings(inspect_cluster(view, can_place, settled_hash))
            });
        }
        deadline
    }

    /// Runs `compute` in the background on a view of the cluster.
    pub fn submit_job(
        &mut self,
        host: &mut dyn Host,
        consensus: &Consensus,
        now: Instant,
        compute: impl FnOnce(&ClusterView) -> JobResult + Send + 'static,
    ) {
        let (view, leader_id) = (self.build_view(consensus, now), self.id);
        host.submit_job(
            JobLane::Bulk,
            Box::new(move |_| Box::new(LeaderOutput { leader_id, result: compute(&view) })),
        );
    }

    /// Returns a function that describes the cluster as of the latest turn.
    pub fn prepare_status(&mut self, consensus: &Consensus) -> impl FnOnce() -> ClusterStatus + use<> {
        let (address, managers) = (self.address.clone(), consensus.describe_managers(self.last_turn_at));
        let view = self.build_view(consensus, self.last_turn_at);
        move || build_status(&view, address, managers)
    }

    fn build_view(&mut self, consensus: &Consensus, now: Instant) -> ClusterView {
        if self.supervisor.is_repair_suspended {
            self.liveness.postpone_replacements(now);
        }
        let state = consensus.get_state().clone();
        ClusterView {
            stores: self.liveness.build_views(&state.map, now),
            primary_limits: self.liveness.update_primary_limits(now),
            loads: self.liveness.loads.publish_loads(now),
            overdue_reports: self
                .service_times
                .list_overdue_reports(self.liveness.get_listening_duration(now), now),
            stuck_learners: self.learner_progress.list_stuck_learners(now),
            recent_rates: self.liveness.loads.list_recent_rates(),
            failed_stores: self.liveness.accusations.list_failed_stores(now),
            links: self.liveness.build_link_view(now),
            link_results: self.liveness.link_checks.results.clone(),
            registration_warnings: self.client_addresses.list_warnings(&state, now),
            history_warnings: self.history.list_warnings(consensus, &self.liveness, now),
            unwitnessed_partitions: self.history.witnesses.list_unwitnessed_partitions(&state),
            follower_warnings: self.follower_checks.list_warnings(consensus, now),
            version_reports: self.upgrade.collect_reports(consensus, now).clone(),
            placement_group_size: self.placement_group_size,
            is_complete: self.liveness.get_listening_duration(now) >= self.absence_timeout,
            state,
        }
    }

    fn build_heartbeat_reply(
        &mut self,
        host: &mut dyn Host,
        consensus: &Consensus,
        sender: Member,
        sent_at: Instant,
        now: Instant,
    ) -> ManagerReply {
        let (map, mut extensions) = (&consensus.get_state().map, Extensions::default());
        map.get_versions().write_to(&mut extensions);
        self.liveness.outliers.write_extensions(sender, &mut extensions);
        ManagerReply::Heartbeat {
            store: sender.store,
            sent_at,
            suspects: self.suspects.list_stores(
                map,
                sender.store,
                |store| self.liveness.is_suspect(store, now),
                now,
            ),
            wall_time: host.read_wall_clock(),
            group: consensus.describe_group(self.follower_checks.needs_broadcast(), now),
            link_check_id: self.liveness.link_checks.latest_id,
            extensions: extensions.with(&rushkv_types::ManagerInstant(now)),
        }
    }

    fn send_reply(&self, host: &mut dyn Host, state: &ClusterState, address: &str, reply: ManagerReply) {
        host.send_frame(address, FrameLane::Control, &encode_server_frame(state, &self.address, reply));
    }

    /// Returns whether `sender` is an unregistered process whose store may still run elsewhere. Its data
    /// directory is then a copy, which must not displace the original.
    fn refuse_copy(
        &mut self,
        host: &mut dyn Host,
        state: &ClusterState,
        sender: Member,
        reply_address: &str,
        now: Instant,
    ) -> bool {
        let Member { store, incarnation: 0 } = sender else { return false };
        let Some(address) = state.map.stores.get(&store).map(|record| &record.info.peer_address) else {
            return false;
        };
        // At the same address this is a restart, unless the registered process keeps sending heartbeats.
        if address == reply_address {
            let appeared_at = self.liveness.record_unregistered_process(store, now);
            let heard_at = self.liveness.find_heartbeat_time(store);
            if heard_at.is_none_or(|time| time <= appeared_at) {
                return heard_at.is_some_and(|time| now - time < HEARTBEAT_WINDOW);
            }
            if heard_at.is_some_and(|time| time <= appeared_at + MAX_HEARTBEAT_DELAY) {
                return self.liveness.is_recently_active(store, self.absence_timeout, now);
            }
        }
        if !self.liveness.is_recently_active(store, self.absence_timeout, now) {
            return false;
        }
        // A new leader assumes that every store runs. Only a heartbeat proves it.
        if self.liveness.get_silence(store, now) < self.liveness.get_listening_duration(now) {
            let reply = ManagerReply::StoreInUse { store, address: address.clone() };
            self.send_reply(host, state, reply_address, reply);
        }
        true
    }

    fn detect_freeze(&mut self, now: Instant) {
        let gap = now - std::mem::replace(&mut self.last_turn_at, now);
        if gap >= self.absence_timeout / 2 {
            self.liveness.excuse_silence(gap, now);
            self.lost_replies = LostReplies::new(now);
        }
    }

    fn handle_heartbeat(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        sender: Member,
        map_revision: u64,
        mut heartbeat: Heartbeat,
        now: Instant,
    ) {
        let state = consensus.get_state();
        let Some(record) = state.map.stores.get(&sender.store) else { return };
        self.liveness.record_process(sender.store, now);
        if record.member != sender {
            return;
        }
        // A store is not at fault while its delta waits in the publisher's queue.
        heartbeat.is_unfit |=
            self.liveness.detect_receive_failure(&state.map, sender.store, map_revision, now)
                && self.publisher.has_lost_deltas(sender.store);
        let snapshot_count =
            heartbeat.report.as_ref().map_or(0, |report| report.replaced_replica_count.min(1 << 40));
        if let Some(report) = &heartbeat.report {
            self.commit_reports.add_reports(state, sender, &report.primaries);
            for primary in &report.primaries {
                let is_working = |member| self.liveness.is_working(member, now);
                self.learner_progress.record_report((&state.map, sender), primary, is_working, now);
            }
        }
        if let Some(report) = &heartbeat.link_report {
            self.lost_replies.record_heartbeat(sender.store, report.unanswered_duration);
        }
        let kept_data_change = state.find_kept_data_change(sender, &heartbeat);
        let activity_change = state.find_activity_change(sender, &heartbeat);
        self.service_times.record_heartbeat(&state.map, sender, &heartbeat, now);
        if self.liveness.record_heartbeat(&state.map, sender, heartbeat, now) {
            self.supervisor.request_run();
        }
        if state.count_new_snapshots(sender, snapshot_count) > 0 {
            consensus.propose_command(host, &Command::CountSnapshots { member: sender, snapshot_count });
        }
        for command in kept_data_change.into_iter().chain(activity_change) {
            consensus.propose_command(host, &command);
        }
    }

    /// A delayed request of a dead store must not replace the store that now runs at its address. Its map lacks that store.
    fn permits_registration(
        &self,
        consensus: &Consensus,
        (store, map_revision): (StoreId, u64),
        info: &StoreInfo,
        now: Instant,
    ) -> bool {
        let fields = [&info.client_address, &info.peer_address, &info.host, &info.zone];
        let mut replaced_stores = consensus.get_state().iter_replaced_stores(store, &info.peer_address);
        fields.iter().map(|field| field.len()).sum::<usize>() <= MAX_STORE_INFO_BYTES
            && self
                .proposed_registrations
                .get(&info.peer_address)
                .is_none_or(|index| *index <= consensus.get_applied_index())
            && !replaced_stores.any(|other| {
                consensus.get_state().get_store_revision(other) > map_revision
                    || self.liveness.is_recently_active(other, HEARTBEAT_WINDOW, now)
            })
    }

    fn handle_proposals(
        &mut self,
        host: &mut dyn Host,
        consensus: &mut Consensus,
        proposer: Member,
        mut proposals: Vec<Proposal>,
    ) {
        let applied_index = consensus.get_applied_index();
        proposals.retain(|proposal| {
            let earlier = self.proposed_epochs.get(&proposal.partition);
            consensus.get_state().get_proposal_base(proposer, proposal).is_some()
                && earlier
                    .is_none_or(|&(epoch, index)| epoch != proposal.base_epoch || index <= applied_index)
        });
        if proposals.is_empty() {
            return;
        }
        let bases: Vec<_> =
            proposals.iter().map(|proposal| (proposal.partition, proposal.base_epoch)).collect();
        if let Some(index) = consensus.propose_command(host, &Command::Propose { proposer, proposals }) {
            self.proposed_epochs
                .extend(bases.into_iter().map(|(partition, epoch)| (partition, (epoch, index))));
        }
    }
}

/// Returns the frame that carries `reply` from the manager at `sender` to a server.
pub fn encode_server_frame(state: &ClusterState, sender: &str, reply: ManagerReply) -> Vec<u8> {
    // A server joins a cluster durably, so it must not learn the id before the managers hold it durably.
    let cluster = state.group.filter(|_| state.is_formed).map(|group| group.cluster);
    encode_frame(FrameKind::FromManager, &FromManager { cluster, sender: sender.to_owned(), reply })
}
