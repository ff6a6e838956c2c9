//! The named scenarios, and the plans that they generate. The scripts of all but the swarms are in
//! [`crate::fleet`].

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::driver::Padding;
use crate::fleet::HardwareProfile;
use crate::plan::{Benchmark, Load, PLAN_FORMAT_VERSION, Plan, Topology, Tuning};

/// The clients whose history a fleet scenario checks, beside its open-loop load.
const CHECKED_LOAD: Load = Load {
    read_only_client_count: 0,
    native_client_count: 2,
    stock_client_count: 1,
    sequential_client_count: 0,
    library_pauses: None,
    has_surges: false,
    burst_interval_us: 10_000,
    max_burst_size: 1,
    max_pending_count: 8,
    call_timeout_ms: 15_000,
    expiry_margin_ms: None,
    hash_key_count: 64,
    max_value_bytes: 0,
    has_streams: false,
    has_field_expiry: false,
};

/// A generator of plans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// A small cluster with faults, settings and clients drawn from the seed.
    Swarm,
    /// Like `swarm`, but a lasting outage starts while the cluster recovers from a burst of faults.
    OutageSwarm,
    /// Like `swarm`, but every timeout of failure detection is drawn from zero upward, and only safety is checked.
    TimeoutSwarm,
    /// Like `swarm`, but the only faults are client connections that deliver writes after their expiry, before a finalization.
    DelaySwarm,
    /// Two clusters like those of `swarm`, which repeatedly exchange the roles of the active one and the standby.
    StandbySwarm,
    /// 300 servers and 2,048 partitions at 850,000 operations per second, without faults.
    Fleet,
    /// Backups freeze for 3 s.
    FrozenBackup,
    /// Primaries freeze for 3 s.
    FrozenPrimary,
    /// The disks of primaries and backups stall for 3 s.
    StalledDisk,
    /// Servers lose power for 3 s, and then one is lost permanently.
    ServerLoss,
    /// A rolling restart with its role swaps, and then a drain.
    Maintenance,
    /// All managers are down for 60 s.
    ManagersDown,
    /// The manager leader and a server lose power together.
    LeaderLoss,
    /// Two members of a partition lose power together.
    DoubleFailure,
    /// The hottest partition is copied at the full rate.
    PartitionCopy,
    /// 30 empty servers join 300.
    ScaleOut,
    /// A third of the servers have no primaries, under uniform load.
    Rebalance,
    /// The hot keys change, and then the load is steady for 10 minutes.
    ShiftingLoad,
    /// Three times the peak rate for 30 s.
    Overload,
    /// 30 minutes without faults.
    Endurance,
    /// One server freezes every second, and then another has a slow disk.
    FlappingServer,
    /// One server pauses for 50 ms of every 100.
    PausingServer,
    /// One server loses three quarters of its core.
    SlowServer,
    /// A third of the servers lose power for 65 to 70 s.
    ZoneLoss,
    /// All servers and managers lose power for 2 to 4 s.
    PowerLoss,
    /// One host restarts every second, before the previous one has returned.
    OverlappingRestarts,
    /// 1,000 servers and 16,384 partitions, with one server failure.
    #[value(name = "fleet-1000")]
    #[serde(rename = "fleet-1000")]
    Fleet1000,
    /// The same with 3,000 servers.
    #[value(name = "fleet-3000")]
    #[serde(rename = "fleet-3000")]
    Fleet3000,
    /// 1,000 servers with 16,384 partitions and all managers lose power, and start at the same moment.
    FullRestart,
    /// Like `fleet`, but always on `small-machines` with one server per host, and with the targets for those.
    SmallMachines,
    /// 27 such machines, of which some stall for up to 480 ms: no fault, faults of single servers, and a rolling restart.
    StallingMachines,
    /// One key receives more requests than its server can execute.
    HotServer,
}

/// The size of a fleet scenario.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FleetSize {
    /// 300 servers, 2,048 partitions of 1.5 GB, 850,000 operations per second and 20 trials.
    #[default]
    Full,
    /// 12 servers, 96 partitions of 150 MB, 24,000 operations per second, 3 trials and shorter phases.
    Small,
}

/// The options of the fleet scenarios.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct FleetOptions {
    /// The size of a fleet scenario.
    #[arg(long, value_enum, default_value_t)]
    pub size: FleetSize,
    /// The hardware of a fleet scenario.
    #[arg(long, value_enum, default_value_t)]
    pub hardware: HardwareProfile,
    /// Replaces the arrival rate of a fleet scenario, in operations per second.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub rate: Option<u64>,
    /// Replaces the length of the steady phase of `fleet`, `endurance` and `shifting-load`.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=3_600))]
    pub duration: Option<u64>,
    /// Replaces the number of servers of a fleet scenario.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(6..=3_000))]
    pub servers: Option<u16>,
    /// Replaces the number of servers on each host of a fleet scenario.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    pub servers_per_host: Option<u8>,
    /// Replaces the number of load clients of a fleet scenario.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=5_000))]
    pub clients: Option<u16>,
    /// Replaces the number of partitions of a fleet scenario.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=16_384))]
    pub partitions: Option<u32>,
}

/// Returns the command-line form of `value`.
pub fn format_value(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}

impl FleetOptions {
    /// Returns the arguments that differ from the defaults, each after a space.
    pub fn format_arguments(&self) -> String {
        let arguments = [
            (self.size != FleetSize::default()).then(|| format!(" --size {}", format_value(self.size))),
            (self.hardware != HardwareProfile::default())
                .then(|| format!(" --hardware {}", format_value(self.hardware))),
            self.rate.map(|rate| format!(" --rate {rate}")),
            self.duration.map(|duration| format!(" --duration {duration}")),
            self.servers.map(|count| format!(" --servers {count}")),
            self.servers_per_host.map(|count| format!(" --servers-per-host {count}")),
            self.clients.map(|count| format!(" --clients {count}")),
            self.partitions.map(|count| format!(" --partitions {count}")),
        ];
        arguments.into_iter().flatten().collect()
    }
}

impl Scenario {
    /// Returns the managers, servers, partitions, operations per second and bytes per replica of a fleet scenario.
    fn get_dimensions(self, size: FleetSize) -> (usize, usize, u32, u64, u64) {
        match (self, size) {
            (Self::Fleet1000, FleetSize::Full) => (5, 1_000, 16_384, 850_000, 1_500_000_000),
            (Self::Fleet3000, FleetSize::Full) => (5, 3_000, 16_384, 850_000, 1_500_000_000),
            (Self::FullRestart, FleetSize::Full) => (5, 1_000, 16_384, 85_000, 1_500_000_000),
            (Self::FullRestart, FleetSize::Small) => (5, 100, 683, 24_000, 150_000_000),
            (Self::Fleet1000 | Self::Fleet3000, FleetSize::Small) => (5, 40, 640, 24_000, 150_000_000),
            (Self::PartitionCopy, FleetSize::Small) => (3, 12, 96, 24_000, 500_000_000),
            // At the peak rate, 30 minutes take hours to simulate.
            (Self::Endurance, FleetSize::Full) => (5, 300, 2_048, 21_250, 1_500_000_000),
            (Self::Endurance, FleetSize::Small) => (3, 12, 96, 12_000, 150_000_000),
            (Self::SmallMachines, FleetSize::Small) => (3, 18, 123, 51_000, 150_000_000),
            (Self::StallingMachines, FleetSize::Full) => (5, 27, 184, 76_500, 150_000_000),
            (Self::StallingMachines, FleetSize::Small) => (3, 9, 61, 12_000, 150_000_000),
            // The processors are slowed down as much as the rate.
            (Self::HotServer, FleetSize::Full) => (5, 300, 2_048, 42_500, 1_500_000_000),
            (Self::HotServer, FleetSize::Small) => (3, 18, 123, 2_550, 150_000_000),
            (_, FleetSize::Full) => (5, 300, 2_048, 850_000, 1_500_000_000),
            (_, FleetSize::Small) => (3, 12, 96, 24_000, 150_000_000),
        }
    }

    /// Returns the plan for `seed`.
    pub fn create_plan(self, seed: u64, options: &FleetOptions) -> Plan {
        let (manager_count, server_count, partition_count, rate, replica_bytes) = match self {
            Self::Swarm => return crate::swarm::draw_plan(seed),
            Self::OutageSwarm => return crate::swarm::draw_outage_plan(seed),
            Self::DelaySwarm => return crate::swarm::draw_delay_plan(seed),
            Self::TimeoutSwarm => return crate::swarm::draw_timeout_plan(seed),
            Self::StandbySwarm => return crate::swarm::draw_standby_plan(seed),
            _ => self.get_dimensions(options.size),
        };
        let server_count = options.servers.map_or(server_count, usize::from);
        let joining_server_count = if self == Self::ScaleOut { (server_count / 10).max(3) } else { 0 };
        let profile = if matches!(self, Self::SmallMachines | Self::StallingMachines) {
            HardwareProfile::SmallMachines
        } else {
            options.hardware
        };
        let mut hardware = profile.create_hardware();
        if self == Self::SlowServer {
            // The servers then use over a quarter of a core at a rate that the simulator can afford.
            hardware.event_cost_ns *= 4;
        }
        if matches!(self, Self::Overload | Self::HotServer) {
            crate::fleet::slow_down_processors(&mut hardware);
        }
        // Scenarios about a single copy move every byte through the product's code.
        let scale = if matches!(self, Self::PartitionCopy | Self::DoubleFailure) { 1 } else { 256 };
        Plan {
            format_version: PLAN_FORMAT_VERSION,
            seed,
            topology: Topology {
                manager_count,
                server_count: server_count + joining_server_count,
                servers_per_host: options
                    .servers_per_host
                    .map_or(options.hardware.get_servers_per_host(), usize::from),
                zone_count: 3,
                partition_count: options.partitions.unwrap_or(partition_count),
            },
            hardware,
            tuning: Tuning::default(),
            load: CHECKED_LOAD,
            benchmark: Some(Benchmark {
                scenario: self,
                size: options.size,
                rate_ops_per_s: options.rate.unwrap_or(rate),
                duration_s: options.duration,
                client_count: options.clients.map_or(profile.count_clients(server_count), usize::from),
                joining_server_count,
                padding: Padding { replica_bytes, scale },
            }),
            has_faults_during_init: false,
            checks_only_safety: false,
            has_upgrade: false,
            upgrade_source: Default::default(),
            has_pubsub: false,
            retained_log_bytes: None,
            archive: None,
            standby: None,
            is_standby_cluster: false,
            lost_partition: None,
            rollback: None,
            fault_phase_ms: 0,
            faults: Vec::new(),
            outages: Vec::new(),
        }
    }
}
