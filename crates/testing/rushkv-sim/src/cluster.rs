//! The product's nodes, and what the simulator knows about their disks.

use std::ops::Range;
use std::sync::Arc;

use rushkv_log::LogSettings;
use rushkv_manager::{Manager, ManagerSettings};
use rushkv_replication::{DAMAGED_MARKER, Quarantine, ReplicationSettings, Replicator, Timeouts, has_marker};
use rushkv_server::{Server, ServerSettings};
use rushkv_types::driver::Node;
use rushkv_types::storage::{Storage, StorageResult};
use rushkv_types::survey::LOST_HISTORY_INCREMENT;
use rushkv_types::{Address, ClusterMap, Duration, FeatureVersion, Member, PartitionId, StoreId, StoreInfo};

use crate::archive::SimulatedStore;
use crate::driver::{Endpoint, Padding, World};
use crate::plan::{Plan, Topology, Tuning};

/// A running node.
pub enum ClusterNode {
    /// A manager.
    Manager(Box<Manager>),
    /// A server.
    Server(Box<Server>),
    /// The stand-in of a server whose store is damaged.
    Quarantine(Quarantine),
}

/// Which members' synced data a server's disk still holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskLineage {
    /// The store on the disk, once a server has opened it.
    pub store: Option<StoreId>,
    /// Earlier incarnations have lost synced data. It is `u64::MAX` until the next one has registered.
    pub first_intact_incarnation: u64,
}

/// The nodes, indexed by endpoint. Managers come first.
pub struct Cluster {
    /// Receives the continuous backup.
    pub archive_store: Arc<SimulatedStore>,
    /// The running nodes.
    pub nodes: Vec<Option<ClusterNode>>,
    /// The lineage of each server's disk.
    pub lineages: Vec<DiskLineage>,
    /// The latest map that any manager has applied.
    pub map: ClusterMap,
    /// The highest feature version of the release that each machine starts next.
    pub releases: Vec<FeatureVersion>,
    initial_version: FeatureVersion,
    topology: Topology,
    /// The settings of each node that starts from now on.
    pub tuning: Tuning,
    /// Present in a fleet scenario, which uses the default settings instead of `tuning`.
    padding: Option<Padding>,
    client_read_bytes: usize,
}

impl Cluster {
    /// Creates a cluster whose nodes are all stopped.
    pub fn new(plan: &Plan) -> Self {
        let machine_count = plan.topology.manager_count + plan.topology.server_count;
        Self {
            archive_store: Arc::new(SimulatedStore::new(plan.seed)),
            nodes: (0..machine_count).map(|_| None).collect(),
            lineages: vec![DiskLineage::default(); machine_count],
            map: ClusterMap::default(),
            releases: vec![FeatureVersion::LATEST; machine_count],
            initial_version: if plan.has_upgrade { plan.upgrade_source } else { FeatureVersion::LATEST },
            topology: plan.topology.clone(),
            tuning: plan.tuning.clone(),
            client_read_bytes: plan.hardware.get_calibration().client_read_bytes,
            padding: plan.benchmark.as_ref().map(|benchmark| benchmark.padding),
        }
    }

    /// Returns the first endpoint of the host of `endpoint`. Only servers share hosts.
    pub fn find_host(&self, endpoint: Endpoint) -> Endpoint {
        let servers = self.get_servers();
        endpoint
            - if servers.contains(&endpoint) {
                (endpoint - servers.start) % self.topology.servers_per_host
            } else {
                0
            }
    }

    /// Returns the zone of the server on `machine`.
    pub fn find_zone(&self, machine: Endpoint) -> usize {
        let first_server = self.get_servers().start;
        (first_server + (machine - first_server) / self.topology.servers_per_host) % self.topology.zone_count
    }

    /// Returns the names of the machines.
    pub fn list_machine_names(&self) -> Vec<String> {
        let managers = (0..self.topology.manager_count).map(|index| format!("manager-{index}"));
        managers.chain((0..self.topology.server_count).map(|index| format!("server-{index}"))).collect()
    }

    /// Returns the endpoints of the managers.
    pub fn get_managers(&self) -> Range<Endpoint> {
        0..self.topology.manager_count
    }

    /// Returns the endpoints of the servers.
    pub fn get_servers(&self) -> Range<Endpoint> {
        self.topology.manager_count..self.nodes.len()
    }

    /// Returns the node that runs on `machine`.
    pub fn get_node(&mut self, machine: Endpoint) -> Option<&mut dyn Node> {
        Some(match self.nodes[machine].as_mut()? {
            ClusterNode::Manager(manager) => manager.as_mut(),
            ClusterNode::Server(server) => server.as_mut(),
            ClusterNode::Quarantine(quarantine) => quarantine,
        })
    }

    /// Returns the manager that runs on `machine`.
    pub fn get_manager(&self, machine: Endpoint) -> Option<&Manager> {
        match &self.nodes[machine] {
            Some(ClusterNode::Manager(manager)) => Some(manager),
            _ => None,
        }
    }

    /// Returns the server that runs on `machine`.
    pub fn get_server(&self, machine: Endpoint) -> Option<&Server> {
        match &self.nodes[machine] {
            Some(ClusterNode::Server(server)) => Some(server),
            _ => None,
        }
    }

    /// Returns the replicator of the server that runs on `machine`.
    pub fn get_replicator(&self, machine: Endpoint) -> Option<&Replicator> {
        self.get_server(machine).map(Server::get_replicator)
    }

    /// Returns whether the log replica of `partition` on `machine` and the full replica on `other` together hold every entry.
    pub fn completes_log_replica(&self, partition: PartitionId, machine: Endpoint, other: Endpoint) -> bool {
        let inspect_replica = |machine| self.get_replicator(machine)?.inspect_replica(partition);
        inspect_replica(machine).zip(inspect_replica(other)).is_some_and(|(log, full)| {
            !full.is_log_replica
                && full.recovery_epoch == log.recovery_epoch
                && full.commit_version >= log.applied_version
        })
    }

    /// Returns the largest amount of memory that one server uses for its clients' buffers.
    pub fn compute_max_client_buffer_bytes(&self) -> usize {
        let get_bytes = |node: &ClusterNode| match node {
            ClusterNode::Server(server) => server.get_statistics().client_buffer_bytes,
            ClusterNode::Manager(_) | ClusterNode::Quarantine(_) => 0,
        };
        self.nodes.iter().flatten().map(get_bytes).max().unwrap_or(0)
    }

    /// Returns the machine at which `store` registered.
    pub fn find_store(&self, world: &World, store: StoreId) -> Option<Endpoint> {
        world.resolve_address(&self.map.stores.get(&store)?.info.peer_address)
    }

    /// Returns the machine of `member`, if its disk holds everything that the member has synced.
    pub fn find_intact_member(&self, world: &World, member: Member) -> Option<Endpoint> {
        self.find_store(world, member.store).filter(|&machine| {
            let lineage = self.lineages[machine];
            // A rebuild lists all earlier incarnations under one number.
            let incarnation = if member.incarnation.is_multiple_of(LOST_HISTORY_INCREMENT) {
                0
            } else {
                member.incarnation
            };
            // Incarnation 0 marks a member whose log counts for nothing.
            member.incarnation != 0
                && lineage.store == Some(member.store)
                && incarnation >= lineage.first_intact_incarnation
        })
    }

    /// Records the identity of the server that runs on `machine`.
    #[inline]
    pub fn update_lineage(&mut self, machine: Endpoint) {
        let Some(member) = self.get_replicator(machine).map(Replicator::get_member) else { return };
        let lineage = &mut self.lineages[machine];
        if lineage.store != Some(member.store) {
            *lineage = DiskLineage { store: Some(member.store), first_intact_incarnation: 0 };
        } else if member.incarnation > 0 {
            lineage.first_intact_incarnation = lineage.first_intact_incarnation.min(member.incarnation);
        }
    }

    /// Runs the recovery of the node of `machine` on `storage`.
    pub fn open_node(
        &self,
        world: &World,
        machine: Endpoint,
        storage: Storage<'_>,
        seed: u64,
    ) -> StorageResult<ClusterNode> {
        let managers = self.get_managers().map(|index| world.machines[index].peer_address.clone()).collect();
        let hardware = &world.machines[machine];
        if self.get_managers().contains(&machine) {
            let settings = ManagerSettings {
                max_feature_version: self.releases[machine],
                initial_feature_version: self.initial_version,
                ..self.build_manager_settings(hardware.peer_address.clone(), managers)
            };
            return Ok(ClusterNode::Manager(Box::new(Manager::open(settings, storage, seed)?)));
        }
        let info = StoreInfo {
            client_address: hardware.client_address.clone(),
            peer_address: hardware.peer_address.clone(),
            host: world.machines[self.find_host(machine)].name.clone(),
            zone: format!("zone-{}", self.find_zone(machine)),
        };
        let mut settings = self.build_server_settings(info, managers);
        settings.archive = Some(self.archive_store.clone());
        settings.replication.max_feature_version = self.releases[machine];
        if has_marker(storage.disk, DAMAGED_MARKER)? {
            return Ok(ClusterNode::Quarantine(Quarantine::open(&settings.replication, storage.disk, seed)?));
        }
        Ok(ClusterNode::Server(Box::new(Server::open(settings, storage, seed)?)))
    }

    fn build_log_settings(&self) -> LogSettings {
        let Tuning { segment_bytes, max_spare_segments, .. } = self.tuning;
        LogSettings { segment_bytes, initial_segment_bytes: segment_bytes.min(8 << 10), max_spare_segments }
    }

    fn build_manager_settings(&self, address: Address, managers: Vec<Address>) -> ManagerSettings {
        let mut defaults = ManagerSettings::new(address, managers);
        defaults.placement_group_size =
            self.tuning.placement_group_size.unwrap_or(defaults.placement_group_size);
        if self.tuning.has_map_relays {
            defaults.max_direct_server_count = 0;
        }
        if self.padding.is_some() {
            return defaults;
        }
        let tuning = &self.tuning;
        ManagerSettings {
            election_timeout: Duration::from_millis(tuning.election_timeout_ms),
            absence_timeout: Duration::from_millis(tuning.absence_timeout_ms),
            replacement_timeout: Duration::from_millis(tuning.replacement_timeout_ms),
            stability_period: Duration::from_millis(tuning.stability_period_ms),
            checkpoint_bytes: tuning.manager_checkpoint_bytes,
            retained_entry_count: tuning.manager_retained_entry_count,
            log: self.build_log_settings(),
            ..defaults
        }
    }

    fn build_server_settings(&self, info: StoreInfo, managers: Vec<Address>) -> ServerSettings {
        if let Some(Padding { scale, .. }) = self.padding {
            let mut replication = ReplicationSettings::new(info, managers);
            replication.lease_period = Duration::from_millis(self.tuning.lease_period_ms);
            replication.chunk_bytes /= scale as usize;
            replication.min_copy_rate /= scale;
            replication.max_copy_rate /= scale;
            return ServerSettings {
                full_read_bytes: self.client_read_bytes,
                ..ServerSettings::new(replication)
            };
        }
        let tuning = &self.tuning;
        let mut settings = ServerSettings::new(ReplicationSettings {
            log: self.build_log_settings(),
            lease_period: Duration::from_millis(tuning.lease_period_ms),
            timeouts: Timeouts {
                min_failure_timeout: Duration::from_millis(tuning.min_failure_timeout_ms),
                max_failure_timeout: Duration::from_millis(tuning.max_failure_timeout_ms),
                takeover_delay: Duration::from_millis(tuning.takeover_delay_ms),
                idle_timeout: Duration::from_millis(tuning.idle_timeout_ms),
            },
            heartbeat_interval: Duration::from_millis(tuning.heartbeat_interval_ms),
            checkpoint_bytes: tuning.checkpoint_bytes,
            checkpoint_interval: Duration::from_millis(tuning.checkpoint_interval_ms),
            retained_log_bytes: tuning.retained_log_bytes,
            chunk_bytes: tuning.chunk_bytes,
            min_copy_rate: tuning.copy_rate,
            max_copy_rate: 8 * tuning.copy_rate,
            digest_interval: Duration::from_millis(tuning.digest_interval_ms),
            ..ReplicationSettings::new(info, managers)
        });
        settings.store.memory_bytes = tuning.cache_bytes;
        settings.store.chunk_entries = tuning.page_elements + 1;
        settings.store.whole_load_elements = tuning.page_elements;
        settings.store.page_elements = tuning.page_elements;
        settings.store.max_inline_work = 16 * tuning.page_elements as u64;
        if tuning.page_elements <= 2 {
            settings.store.max_inline_bytes = (16 << 10) * tuning.page_elements;
        }
        settings.store.fragment_count = 2 + tuning.page_elements % 5;
        // Half of the seeds keep the default window, in which all fragments of a write are uncommitted at once.
        if tuning.chunk_bytes.is_multiple_of(2) {
            settings.store.fragment_window_bytes = 16 * tuning.page_elements;
        }
        if let Some(period_ms) = tuning.record_grace_period_ms {
            settings.store.record_grace_period = Duration::from_millis(period_ms);
        }
        settings.connection_output_bytes = tuning.connection_output_bytes;
        settings.max_waiting_requests = tuning.max_waiting_requests;
        settings.max_requests_per_turn = tuning.max_requests_per_turn;
        settings.hold_timeout = Duration::from_millis(tuning.hold_timeout_ms);
        settings.write_timeout = Duration::from_millis(tuning.write_timeout_ms);
        settings.reply_timeout =
            tuning.reply_timeout_ms.map_or(settings.hold_timeout * 3 / 8, Duration::from_millis);
        settings.pipeline_silence = settings.pipeline_silence.min(settings.reply_timeout / 2);
        settings
    }
}
