//! Real managers and scripted servers on virtual time. The servers register and send heartbeats; each test
//! makes their proposals.

use std::collections::{BTreeMap, VecDeque};

use rushkv_log::LogSettings;
use rushkv_manager::admin::{AdminReply, AdminRequest, ClusterStatus};
use rushkv_manager::{Manager, ManagerSettings};
use rushkv_store::MemoryEngine;
use rushkv_types::change_log::{ChangeLog, Recipients};
use rushkv_types::control::{
    ChangeReason, FromManager, Heartbeat, ManagerReply, ManagerRequest, PrimaryReport, Proposal,
    ReplicaPosition, StoreReport, ToManager,
};
use rushkv_types::driver::{ConnectionId, Event, FrameLane, Host, Job, JobLane, Node};
use rushkv_types::frame::{FrameKind, encode_frame, split_frame, take_value};
use rushkv_types::history::HistoryReport;
use rushkv_types::storage::Storage;
use rushkv_types::survey::SurveyReport;
use rushkv_types::{
    ClusterId, ClusterMap, Configuration, Duration, EntryId, Epoch, FeatureVersion, Instant, Member,
    NodeVersions, PartitionId, Random, StoreId, StoreInfo, Version, WallTime,
};

use crate::disk::MemoryDisk;

/// The duration of one step. A frame, and a job, take one step.
const STEP: Duration = Duration::from_micros(500);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct TestHost {
    now: Instant,
    frames: Vec<(String, Vec<u8>)>,
    /// Each job with the time of its submission.
    jobs: VecDeque<(Instant, Job)>,
}

impl Host for TestHost {
    fn read_clock(&mut self) -> Instant {
        self.now
    }
    fn read_wall_clock(&mut self) -> WallTime {
        self.now.0 / 1_000_000
    }
    fn send_frame(&mut self, address: &str, _lane: FrameLane, frame: &[u8]) {
        self.frames.push((address.to_owned(), frame.to_vec()));
    }
    fn submit_job(&mut self, _lane: JobLane, job: Job) {
        self.jobs.push_back((self.now, job));
    }
    fn write_client(&mut self, _connection: ConnectionId, _bytes: &[u8]) -> usize {
        unreachable!("a manager has no clients")
    }
    fn set_client_paused(&mut self, _connection: ConnectionId, _is_paused: bool) {}
    fn close_client(&mut self, _connection: ConnectionId) {}
    fn count_event(&mut self, _: &'static str) {}
    fn stop_node(&mut self, result: Result<(), String>) {
        result.expect("the manager failed");
    }
}

#[derive(Default)]
pub struct ManagerNode {
    pub manager: Option<Manager>,
    pub disk: MemoryDisk,
    pub is_isolated: bool,
    /// The addresses to which the manager's frames are lost.
    pub blocked_addresses: Vec<String>,
    pub is_cut_off_from_servers: bool,
    pub is_frozen: bool,
    pub is_disk_stalled: bool,
    /// The time that each job takes.
    pub disk_latency: Duration,
    /// The real time of each turn, and of each job.
    pub turn_durations: Vec<Duration>,
    pub job_durations: Vec<Duration>,
    host: TestHost,
    inbox: Vec<Vec<u8>>,
    deadline: Instant,
}

#[derive(Default)]
pub struct ServerNode {
    pub is_stopped: bool,
    pub is_receive_blocked: bool,
    pub is_unfit: bool,
    pub withholds_positions: bool,
    /// A manager to which the server sends nothing.
    pub unlisted_manager: Option<usize>,
    pub member: Member,
    pub cluster: Option<ClusterId>,
    pub map: ClusterMap,
    changes: ChangeLog,
    /// The last entry that the server reports for every partition, and whether its log is damaged.
    pub position: Option<(EntryId, bool)>,
    /// The committed entry that the server reports for `reported_partitions`, whether or not it is their primary.
    pub committed: Option<EntryId>,
    pub reported_partitions: Vec<PartitionId>,
    /// The receiver and the sent bytes of each copy that it reports for those partitions.
    pub reported_copies: Vec<(StoreId, u64)>,
    next_report_at: Instant,
    boot_id: u64,
    next_heartbeat_at: Instant,
}

impl ServerNode {
    fn build_history_report(&self) -> HistoryReport {
        HistoryReport { point: self.map.get_point(), stored_revision: self.map.revision, is_damaged: false }
    }
}

pub struct Cluster {
    pub now: Instant,
    pub random: Random,
    pub managers: Vec<ManagerNode>,
    pub servers: Vec<ServerNode>,
    /// The share of frames that are lost, and the share that are delayed, in percent.
    pub fault_percent: u64,
    /// The number of maps that servers have sent to a rebuild.
    pub surveyed_map_count: usize,
    initial_manager_count: usize,
    /// Makes checkpoints and snapshots frequent, in a cluster small enough for that.
    has_small_limits: bool,
    network: BTreeMap<(Instant, u64), (String, Vec<u8>)>,
    admin_replies: BTreeMap<u64, AdminReply>,
    /// Every configuration that any server has received. One epoch must never name two.
    history: BTreeMap<(PartitionId, Epoch), Configuration>,
}

impl Cluster {
    /// Starts the nodes, without creating a cluster.
    pub fn start_nodes(seed: u64, manager_count: usize, server_count: usize) -> Self {
        let mut cluster = Self {
            now: Instant::ZERO + Duration::from_secs(1),
            random: Random::new(seed),
            managers: (0..manager_count).map(|_| ManagerNode::default()).collect(),
            servers: (0..server_count).map(|_| ServerNode::default()).collect(),
            fault_percent: 0,
            surveyed_map_count: 0,
            initial_manager_count: manager_count,
            has_small_limits: server_count < 100,
            network: BTreeMap::new(),
            admin_replies: BTreeMap::new(),
            history: BTreeMap::new(),
        };
        (0..manager_count).for_each(|index| cluster.start_manager(index));
        (0..server_count).for_each(|index| cluster.wipe_server(index));
        cluster
    }

    /// Starts the nodes and creates a cluster of `partition_count` partitions.
    pub fn create(seed: u64, manager_count: usize, server_count: usize, partition_count: u32) -> Self {
        let mut cluster = Self::start_nodes(seed, manager_count, server_count);
        let request = AdminRequest::Init { partition_count, server_count: server_count as u32 };
        while !matches!(cluster.run_admin(&request), AdminReply::Done { .. }) {
            assert!(cluster.now < Instant::ZERO + Duration::from_secs(5), "the cluster was not created");
            cluster.run_for(50);
        }
        cluster.run_for(300);
        cluster
    }

    /// Starts, or restarts, a manager on its current disk.
    pub fn start_manager(&mut self, index: usize) {
        let addresses = (0..self.initial_manager_count).map(|index| format!("manager-{index}")).collect();
        self.start_manager_with_list(index, addresses);
    }

    /// Starts a manager whose `--managers` option is `addresses`.
    pub fn start_manager_with_list(&mut self, index: usize, addresses: Vec<String>) {
        let mut settings = ManagerSettings::new(format!("manager-{index}"), addresses);
        if self.has_small_limits {
            settings.checkpoint_bytes = 4096;
            settings.retained_entry_count = 4;
            settings.log = LogSettings {
                segment_bytes: 16 << 10,
                initial_segment_bytes: 8 << 10,
                max_spare_segments: 2,
            };
            settings.replacement_timeout = Duration::from_secs(10);
        }
        let disk = std::mem::take(&mut self.managers[index].disk);
        let storage = Storage { disk: &disk, engine: &MemoryEngine::default() };
        let manager = Some(Manager::open(settings, storage, self.random.draw_u64()).unwrap());
        self.managers[index] = ManagerNode { manager, disk, ..ManagerNode::default() };
    }

    pub fn start_manager_with_disk(&mut self, index: usize, disk: MemoryDisk) {
        self.managers[index].disk = disk;
        self.start_manager(index);
    }

    pub fn restart_server(&mut self, index: usize) {
        let ServerNode { member, cluster, .. } = self.servers[index];
        let (member, boot_id) = (Member { incarnation: 0, ..member }, self.random.draw_u64());
        self.servers[index] = ServerNode { member, cluster, boot_id, ..ServerNode::default() };
    }

    pub fn wipe_server(&mut self, index: usize) {
        self.servers[index].member.store = StoreId(self.random.draw_u64());
        self.servers[index].cluster = None;
        self.restart_server(index);
    }

    pub fn find_leader(&self) -> Option<usize> {
        self.managers.iter().position(|node| node.manager.as_ref().is_some_and(Manager::is_leader))
    }

    pub fn count_voters(&self) -> usize {
        self.managers.iter().filter(|node| node.manager.as_ref().is_some_and(Manager::is_voting)).count()
    }

    /// Returns the leader's configuration of `partition`.
    pub fn get_configuration(&self, partition: PartitionId) -> Configuration {
        let leader = &self.managers[self.find_leader().expect("there is a leader")];
        leader.manager.as_ref().unwrap().get_map().partitions[partition].clone()
    }

    pub fn find_server(&self, store: StoreId) -> usize {
        self.servers.iter().position(|server| server.member.store == store).unwrap()
    }

    /// Returns the servers of `partition`, primary first.
    pub fn list_members(&self, partition: PartitionId) -> Vec<usize> {
        self.get_configuration(partition)
            .iter_members()
            .map(|member| self.find_server(member.store))
            .collect()
    }

    /// Sends one proposal from `proposer`, based on its map, and returns the base epoch.
    pub fn send_proposal(&mut self, proposer: usize, partition: PartitionId, members: &[Member]) -> Epoch {
        let base_epoch = self.servers[proposer].map.partitions[partition].epoch;
        let (primary, backups) = (members[0], members[1..].to_vec());
        let committed = EntryId { epoch: Epoch(1), version: Version(10) };
        let proposal = Proposal {
            partition,
            base_epoch,
            primary,
            backups,
            log_replicas: Vec::new(),
            committed,
            reason: ChangeReason::Eviction,
        };
        self.send_request(proposer, ManagerRequest::Propose(vec![proposal]));
        base_epoch
    }

    /// Sends the registration of a second process that has the store and the addresses of the server `index`.
    pub fn send_registration_of_copy(&mut self, index: usize) {
        let previous_incarnation = std::mem::take(&mut self.servers[index].member.incarnation);
        let info = build_store_info(index);
        self.send_request(index, build_registration(info, 1, previous_incarnation));
        self.servers[index].member.incarnation = previous_incarnation;
    }

    /// Retransmits a proposal until it is decided, and returns whether it was accepted.
    pub fn run_proposal(&mut self, proposer: usize, partition: PartitionId, members: &[Member]) -> bool {
        let base_epoch = self.send_proposal(proposer, partition, members);
        self.wait_until(3_000, "the proposal is decided", |cluster| {
            let is_decided = cluster.servers[proposer].map.partitions[partition].epoch > base_epoch;
            if !is_decided && cluster.random.draw_chance(1, 20) {
                cluster.send_proposal(proposer, partition, members);
            }
            is_decided
        });
        let configuration = &self.servers[proposer].map.partitions[partition];
        configuration.primary == members[0]
            && configuration.backups.len() + 1 == members.len()
            && configuration.backups.iter().all(|backup| members.contains(backup))
    }

    /// Retransmits `request` through a running server until it is answered.
    pub fn run_admin(&mut self, request: &AdminRequest) -> AdminReply {
        self.run_concurrent_admin(std::slice::from_ref(request)).remove(0)
    }

    /// Sends all `requests` at the same instant, and returns their replies in order.
    pub fn run_concurrent_admin(&mut self, requests: &[AdminRequest]) -> Vec<AdminReply> {
        let request_ids: Vec<u64> = requests.iter().map(|_| self.random.draw_u64()).collect();
        let server =
            self.servers.iter().position(|server| !server.is_stopped && !server.is_receive_blocked).unwrap();
        for _ in 0..160 {
            for (&request_id, request) in request_ids.iter().zip(requests) {
                if !self.admin_replies.contains_key(&request_id) {
                    let body = serde_json::to_string(request).unwrap();
                    self.send_request(server, ManagerRequest::Admin { request_id, body });
                }
            }
            self.run_for(50);
            if request_ids.iter().all(|id| self.admin_replies.contains_key(id)) {
                return request_ids.iter().filter_map(|id| self.admin_replies.remove(id)).collect();
            }
        }
        panic!("no reply to one of {requests:?}");
    }

    pub fn fetch_status(&mut self) -> ClusterStatus {
        match self.run_admin(&AdminRequest::Status) {
            AdminReply::Status(status) => *status,
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    pub fn run_for(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        while self.now < end {
            self.run_step();
        }
    }

    /// Runs until `condition` holds, for at most `timeout_ms` of virtual time.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        timeout_ms: u64,
        description: &str,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) {
        let deadline = self.now + Duration::from_millis(timeout_ms);
        while !condition(self) {
            assert!(self.now < deadline, "timed out waiting until {description}");
            self.run_step();
        }
    }

    pub fn send_frame(&mut self, address: String, frame: Vec<u8>) {
        if self.random.draw_chance(self.fault_percent, 100) {
            return;
        }
        let is_delayed = self.random.draw_chance(self.fault_percent, 100);
        let delay = if is_delayed { Duration::from_millis(1 << self.random.draw_below(11)) } else { STEP };
        let sequence =
            self.network.range(..(self.now + delay, u64::MAX)).next_back().map_or(0, |(key, _)| key.1 + 1);
        self.network.insert((self.now + delay, sequence), (address, frame));
    }

    fn encode_request(&self, index: usize, request: ManagerRequest) -> Vec<u8> {
        let ServerNode { member: sender, cluster, ref map, .. } = self.servers[index];
        let reply_address = format!("server-{index}");
        let message = ToManager { cluster, sender, reply_address, map_revision: map.revision, request };
        encode_frame(FrameKind::ToManager, &message)
    }

    fn send_request(&mut self, index: usize, request: ManagerRequest) {
        let frame = self.encode_request(index, request);
        for manager in 0..self.initial_manager_count {
            if self.managers[manager].is_cut_off_from_servers
                || self.servers[index].unlisted_manager == Some(manager)
            {
                continue;
            }
            self.send_frame(format!("manager-{manager}"), frame.clone());
        }
    }

    fn run_step(&mut self) {
        self.now += STEP;
        while let Some(entry) = self.network.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let (address, frame) = entry.remove();
            let (role, index) = address.split_once('-').unwrap();
            let index: usize = index.parse().unwrap();
            if role == "server" {
                self.deliver_to_server(index, &frame);
            } else if self.managers[index].manager.is_some() && !self.managers[index].is_isolated {
                self.managers[index].inbox.push(frame);
            }
        }
        (0..self.managers.len()).for_each(|index| self.run_manager(index));
        (0..self.servers.len()).for_each(|index| self.run_server(index));
    }

    fn run_manager(&mut self, index: usize) {
        let node = &mut self.managers[index];
        let Some(manager) = node.manager.as_mut().filter(|_| !node.is_frozen) else { return };
        let is_due =
            |(time, _): &mut (Instant, Job)| !node.is_disk_stalled && self.now - *time >= node.disk_latency;
        let jobs: Vec<_> =
            std::iter::from_fn(|| node.host.jobs.pop_front_if(is_due)).map(|(_, job)| job).collect();
        if jobs.is_empty() && node.inbox.is_empty() && self.now < node.deadline {
            return;
        }
        node.host.now = self.now;
        let storage = Storage { disk: &node.disk, engine: &MemoryEngine::default() };
        let outputs: Vec<_> =
            jobs.into_iter().map(|job| measure_duration(&mut node.job_durations, || job(storage))).collect();
        node.deadline = measure_duration(&mut node.turn_durations, || {
            outputs
                .into_iter()
                .for_each(|output| manager.handle_event(&mut node.host, Event::JobFinished(output)));
            node.inbox.drain(..).for_each(|frame| manager.handle_event(&mut node.host, Event::Frame(&frame)));
            manager.finish_turn(&mut node.host)
        });
        let mut frames = std::mem::take(&mut node.host.frames);
        frames.retain(|(address, _)| !node.blocked_addresses.contains(address));
        if !node.is_isolated {
            frames.into_iter().for_each(|(address, frame)| self.send_frame(address, frame));
        }
    }

    fn deliver_to_server(&mut self, index: usize, frame: &[u8]) {
        let (FrameKind::FromManager, mut body) = split_frame(frame).unwrap() else { return };
        let message: FromManager = take_value(&mut body).unwrap();
        let server = &mut self.servers[index];
        server.cluster = server.cluster.or(message.cluster);
        match message.reply {
            _ if server.is_stopped || server.is_receive_blocked => {}
            ManagerReply::Heartbeat { .. }
            | ManagerReply::StoreInUse { .. }
            | ManagerReply::Fork { .. }
            | ManagerReply::RelayHealth { .. }
            | ManagerReply::Confirmation { .. } => {}
            ManagerReply::Release { .. } => panic!("no scripted server asks for a release"),
            ManagerReply::Admin { request_id, body } => {
                self.admin_replies.entry(request_id).or_insert(serde_json::from_str(&body).unwrap());
            }
            ManagerReply::Survey(request) => {
                let map = (server.map.revision > request.map_revision).then(|| server.map.clone());
                let extensions = map.as_ref().map(ClusterMap::collect_extensions).unwrap_or_default();
                let report = SurveyReport {
                    survey_id: request.survey_id,
                    boot_id: server.boot_id,
                    info: build_store_info(index),
                    has_promised: request.min_revision.is_some(),
                    map,
                    extensions: extensions.with(&server.build_history_report()),
                    ..SurveyReport::default()
                };
                self.surveyed_map_count += usize::from(report.map.is_some());
                let frame = self.encode_request(index, ManagerRequest::SurveyReport(Box::new(report)));
                self.send_frame(message.sender, frame);
            }
            ManagerReply::Map(delta) => {
                let Recipients(recipients) = delta.extensions.get().unwrap().unwrap_or_default();
                let update = server.map.check_delta(delta).unwrap();
                for (partition, configuration) in update.iter().flat_map(|update| &update.delta.partitions) {
                    let key = (*partition, configuration.epoch);
                    assert_eq!(self.history.entry(key).or_insert(configuration.clone()), configuration);
                }
                if let Some(update) = update {
                    server.changes.apply_update(&mut server.map, update);
                }
                if let Some(record) = server.map.stores.get(&server.member.store)
                    && record.boot_id == server.boot_id
                {
                    server.member = record.member;
                }
                for (address, base_revision) in recipients {
                    let ServerNode { map, changes, .. } = &self.servers[index];
                    let reply = ManagerReply::Map(changes.build_delta(map, base_revision));
                    let message =
                        FromManager { cluster: message.cluster, sender: message.sender.clone(), reply };
                    self.send_frame(address, encode_frame(FrameKind::FromManager, &message));
                }
            }
        }
    }

    fn run_server(&mut self, index: usize) {
        let server = &mut self.servers[index];
        if server.is_stopped || self.now < server.next_heartbeat_at {
            return;
        }
        server.next_heartbeat_at = self.now + HEARTBEAT_INTERVAL + STEP * self.random.draw_below(40) as u32;
        let positions = server.map.iter_configurations().filter_map(|(partition, configuration)| {
            let (last_entry, is_damaged) = server.position?;
            Some(ReplicaPosition {
                partition,
                epoch: configuration.epoch,
                last_entry,
                stored_entry: None,
                is_damaged,
            })
        });
        let report = server.committed.filter(|_| self.now >= server.next_report_at).map(|committed| {
            server.next_report_at = self.now + REPORT_INTERVAL;
            let build_report = |&partition| PrimaryReport {
                partition,
                committed,
                copies: server.reported_copies.clone(),
                ..PrimaryReport::default()
            };
            let primaries = server.reported_partitions.iter().map(build_report).collect();
            StoreReport { primaries, ..StoreReport::default() }
        });
        let heartbeat = Heartbeat {
            report,
            sent_at: self.now,
            positions: positions.filter(|_| !server.withholds_positions).collect(),
            positions_revision: if server.withholds_positions { 0 } else { server.map.revision },
            is_unfit: server.is_unfit,
            extensions: SERVER_VERSIONS.build_extensions().with(&server.build_history_report()),
            ..Heartbeat::default()
        };
        let info = build_store_info(index);
        let record = server.map.stores.get(&server.member.store);
        let previous_incarnation = record.map_or(0, |record| record.member.incarnation);
        let registration = (server.cluster.is_some() && server.member.incarnation == 0)
            .then(|| build_registration(info, server.boot_id, previous_incarnation));
        self.send_request(index, ManagerRequest::Heartbeat(heartbeat));
        registration.into_iter().for_each(|request| self.send_request(index, request));
    }
}

const SERVER_VERSIONS: NodeVersions =
    NodeVersions { supported: FeatureVersion::LATEST, stored: FeatureVersion::LATEST };

fn build_registration(info: StoreInfo, boot_id: u64, previous_incarnation: u64) -> ManagerRequest {
    ManagerRequest::Register {
        info,
        boot_id,
        previous_incarnation,
        extensions: SERVER_VERSIONS.build_extensions(),
    }
}

fn build_store_info(index: usize) -> StoreInfo {
    let (client_address, peer_address) = (format!("client-{index}"), format!("server-{index}"));
    StoreInfo { client_address, peer_address, ..StoreInfo::default() }
}

#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the measurement steers nothing")]
fn measure_duration<T>(durations: &mut Vec<Duration>, run: impl FnOnce() -> T) -> T {
    let started_at = std::time::Instant::now();
    let result = run();
    durations.push(started_at.elapsed());
    result
}
