//! The complete description of one run.
//!
//! A seed only generates a [`Plan`]; the run is a function of the plan. A plan stays meaningful when the
//! generator changes, so it is the unit that is saved, edited, shrunk and kept as a regression test.

use rushkv_types::retention::ArchivePolicy;
use rushkv_types::{FeatureVersion, PartitionId};
use serde::{Deserialize, Serialize};

use crate::driver::{EngineOperation, Hardware, JobClass, LinkEffect, Padding};
use crate::scenarios::{FleetSize, Scenario};

/// The version of the JSON form of [`Plan`].
pub const PLAN_FORMAT_VERSION: u32 = 1;

/// Everything that determines a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// Must be [`PLAN_FORMAT_VERSION`].
    pub format_version: u32,
    /// Seeds the latencies, the nodes and the workload.
    pub seed: u64,
    /// The size of the cluster.
    pub topology: Topology,
    /// The hardware.
    pub hardware: Hardware,
    /// The nodes' settings.
    pub tuning: Tuning,
    /// The clients.
    pub load: Load,
    /// Runs the script of a fleet scenario with the product's default settings, instead of `tuning` and the faults.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub benchmark: Option<Benchmark>,
    /// The length of the fault phase. Every fault in `faults` ends by then.
    pub fault_phase_ms: u64,
    /// Starts the fault phase before the cluster exists, so that faults hit `admin init` and the placement.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_faults_during_init: bool,
    /// A missed deadline ends the run, but is no violation. The history up to that point is still checked.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_only_safety: bool,
    /// Creates the cluster at `upgrade_source`, and requires a finalization to succeed once it is healthy again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_upgrade: bool,
    /// The feature version at which a plan with `has_upgrade` starts.
    #[serde(default, skip_serializing_if = "is_version_zero")]
    pub upgrade_source: FeatureVersion,
    /// Adds publishers and subscribers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_pubsub: bool,
    /// Makes each partition retain this much of its log, and adds a consumer of the change feed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retained_log_bytes: Option<u64>,
    /// Turns the continuous backup on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchivePlan>,
    /// Adds a second cluster, and replaces the phases and the clients with those of the `standby-swarm` scenario.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<StandbyPlan>,
    /// This is the plan of that second cluster, whose machines need other names.
    #[serde(skip)]
    pub is_standby_cluster: bool,
    /// Before the fault phase, stops all members of this partition and recovers it with data loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_partition: Option<PartitionId>,
    /// Before the fault phase, returns all managers to earlier disks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollback: Option<Rollback>,
    /// The fault schedule.
    pub faults: Vec<Fault>,
    /// Faults that start when the fault phase ends, and last until every recoverable partition serves.
    pub outages: Vec<Outage>,
}

/// The second cluster of a run, and the agents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StandbyPlan {
    /// The fault schedule of the second cluster.
    pub faults: Vec<Fault>,
    /// The one-way latency between the regions.
    pub latency_ms: u64,
    /// The log that each partition of both clusters retains.
    pub retained_log_bytes: u64,
    /// See [`rushkv_standby::AgentSettings::max_read_bytes`].
    pub max_read_bytes: u32,
    /// The number of agents that replicate at once.
    pub daemon_count: usize,
    /// Ends with a forced promotion and a failback.
    pub has_promotion: bool,
}

/// The continuous backup of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivePlan {
    /// Its settings.
    pub policy: ArchivePolicy,
    /// The share of the store's calls that fail until the final checks.
    pub failure_percent: u64,
}

/// The nodes that return to earlier disks together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rollback {
    /// Only the managers. They must not act, and the operator rebuilds them.
    Managers,
    /// They continue with another history, and the remaining server returns later.
    AllButOneServer,
}

/// The size of the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// The number of managers.
    pub manager_count: usize,
    /// The number of servers.
    pub server_count: usize,
    /// The number of consecutive servers that share a host label, a zone and a packet queue.
    #[serde(default = "get_default_servers_per_host")]
    pub servers_per_host: usize,
    /// The number of zones, over which the hosts are spread in turn.
    pub zone_count: usize,
    /// The number of partitions.
    pub partition_count: u32,
}

fn get_default_servers_per_host() -> usize {
    1
}

/// The settings of servers and managers. Each field sets the product setting of the same name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the product's settings document these fields")]
pub struct Tuning {
    pub lease_period_ms: u64,
    pub min_failure_timeout_ms: u64,
    pub max_failure_timeout_ms: u64,
    pub takeover_delay_ms: u64,
    pub idle_timeout_ms: u64,
    pub heartbeat_interval_ms: u64,
    pub checkpoint_bytes: u64,
    pub checkpoint_interval_ms: u64,
    pub retained_log_bytes: u64,
    pub segment_bytes: u64,
    pub max_spare_segments: usize,
    pub chunk_bytes: usize,
    pub copy_rate: u64,
    pub digest_interval_ms: u64,
    pub cache_bytes: usize,
    pub page_elements: usize,
    pub connection_output_bytes: usize,
    pub max_waiting_requests: usize,
    pub max_requests_per_turn: usize,
    pub hold_timeout_ms: u64,
    pub write_timeout_ms: u64,
    /// By default it has the same ratio to `hold_timeout_ms` as in the server's defaults.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reply_timeout_ms: Option<u64>,
    pub election_timeout_ms: u64,
    pub absence_timeout_ms: u64,
    pub replacement_timeout_ms: u64,
    pub stability_period_ms: u64,
    pub manager_checkpoint_bytes: usize,
    pub manager_retained_entry_count: usize,
    /// Replaces the default size of the placement groups.
    #[serde(default)]
    pub placement_group_size: Option<usize>,
    /// Makes the manager leader spread the map through relays, as it does by default only in a large cluster.
    #[serde(default)]
    pub has_map_relays: bool,
    /// Replaces the default grace period of hidden records, which exceeds most runs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub record_grace_period_ms: Option<u64>,
}

impl Tuning {
    /// Returns the time within which a silent primary is replaced, without the manager's decision.
    pub fn compute_failover_ms(&self) -> u64 {
        (self.lease_period_ms * 11).div_ceil(9).max(2 * self.min_failure_timeout_ms).max(40)
    }
}

/// The clients and their requests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    /// The number of clients that use the native protocol.
    pub native_client_count: usize,
    /// The number of clients that use the Redis Cluster protocol.
    pub stock_client_count: usize,
    /// The number of those stock clients that send `READONLY`, and read at any server.
    #[serde(default)]
    pub read_only_client_count: usize,
    /// The number of further stock clients, which send watched transactions and scans.
    #[serde(default)]
    pub sequential_client_count: usize,
    /// If present, one more stock client repeats whole pipelines after a redirect, and pauses in them at these positions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub library_pauses: Option<PausePositions>,
    /// Whether two more such clients periodically overload one partition, without waiting for their replies.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_surges: bool,
    /// The mean interval between two bursts of one client.
    pub burst_interval_us: u64,
    /// The largest number of requests in a burst.
    pub max_burst_size: u64,
    /// The number of unfinished requests at which a client sends only reads.
    pub max_pending_count: usize,
    /// The time after which a client abandons a request.
    pub call_timeout_ms: u64,
    /// Replaces the time by which the exactly-once records of native load clients outlive their calls.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expiry_margin_ms: Option<u64>,
    /// The number of hash keys that requests use.
    pub hash_key_count: u32,
    /// The size of the largest values. Zero keeps all values short.
    #[serde(default)]
    pub max_value_bytes: u64,
    /// See [`rushkv_check::history::GeneratorSettings::has_streams`].
    #[serde(default)]
    pub has_streams: bool,
    /// See [`rushkv_check::history::GeneratorSettings::has_field_expiry`].
    #[serde(default)]
    pub has_field_expiry: bool,
}

/// Where the TCP segments of a pipeline end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PausePositions {
    /// The server sees that the pipeline continues, and protects it under any fault.
    WithinRequests,
    /// Also between two requests. The server protects such a pipeline only while it can forward.
    Anywhere,
}

impl Load {
    /// Returns whether the client at `index` sends `READONLY`.
    pub fn is_read_only_client(&self, index: usize) -> bool {
        let end = self.native_client_count + self.stock_client_count;
        let is_polling_client = index >= self.count_clients() && self.read_only_client_count > 0;
        is_polling_client || (end.saturating_sub(self.read_only_client_count)..end).contains(&index)
    }

    /// Returns whether the client at `index` is the one of `library_pauses`, or one of `has_surges`.
    pub fn is_library_client(&self, index: usize) -> bool {
        (self.native_client_count + self.stock_client_count + self.sequential_client_count
            ..self.count_clients())
            .contains(&index)
    }

    /// Returns whether the client at `index` is one of `has_surges`.
    pub fn is_surge_client(&self, index: usize) -> bool {
        self.has_surges && self.is_library_client(index) && index + 2 >= self.count_clients()
    }

    /// Returns the number of clients of all kinds.
    pub fn count_clients(&self) -> usize {
        self.native_client_count
            + self.stock_client_count
            + self.sequential_client_count
            + usize::from(self.library_pauses.is_some())
            + 2 * usize::from(self.has_surges)
    }
}

/// The parameters of a fleet scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Benchmark {
    /// The script.
    pub scenario: Scenario,
    /// Selects the number of trials and the lengths of the phases.
    pub size: FleetSize,
    /// The accounted size of the replicas.
    pub padding: Padding,
    /// The total arrival rate, before the script lowers it.
    pub rate_ops_per_s: u64,
    /// Replaces the length of the steady phase of `fleet`, `endurance` and `shifting-load`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duration_s: Option<u64>,
    /// The number of native clients that share it.
    pub client_count: usize,
    /// The number of servers that only the script starts.
    pub joining_server_count: usize,
}

/// One scheduled fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The start, or the time from which `trigger` applies, counted from the start of the fault phase.
    pub at_ms: u64,
    /// Delays the start until a probe is hit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trigger: Option<Trigger>,
    /// The affected endpoints.
    pub target: Target,
    /// What happens to them.
    pub kind: FaultKind,
    /// The time until the fault ends or the process restarts.
    pub duration_ms: u64,
}

/// Aims a fault at a moment in the protocol.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trigger {
    /// Only probes whose name starts with this text count.
    pub probe_prefix: String,
    /// The number of distinct probes to let pass first. Counting names keeps frequent probes from dominating.
    pub skip_count: usize,
    /// The time between the hit and the fault.
    pub delay_us: u64,
}

/// Selects endpoints. Roles are resolved when the fault starts, and indexes wrap around.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// One server.
    Server(usize),
    /// One manager.
    Manager(usize),
    /// One client.
    Client(usize),
    /// The primary of a partition.
    Primary(PartitionId),
    /// The backup of a partition at an index in its succession order.
    Backup(PartitionId, usize),
    /// A store that a partition is being copied to.
    Learner(PartitionId),
    /// The manager that leads.
    ManagerLeader,
    /// The machine that hit the trigger's probe.
    TriggerSource,
    /// All servers.
    Servers,
    /// All managers.
    Managers,
    /// All servers and managers.
    Machines,
    /// A target whose roles are those at the latest [`FaultKind::SaveRoles`].
    Saved(Box<Target>),
    /// The union of several targets.
    Union(Vec<Target>),
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StopKind {
    /// The process is killed. The page cache survives.
    Crash,
    /// The machine loses power.
    PowerLoss,
}

/// How synced data is lost while a process is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DataLoss {
    /// The disk is replaced with an empty one.
    EmptyDisk,
    /// The disk returns to its latest image from [`FaultKind::SaveDiskImage`].
    OldDisk,
    /// One bit flips in each of this many consecutive synced log bytes.
    BitFlips(usize),
}

/// The effect of a fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Ends the process, and restarts it later.
    Stop(StopKind),
    /// Ends the process, and ends its recovery again after this many storage operations.
    StopDuringRecovery(StopKind, u64),
    /// Ends the process and loses synced data, if the cluster must survive that.
    LoseData(DataLoss),
    /// Records an image of the disk for [`DataLoss::OldDisk`].
    SaveDiskImage,
    /// Requests a graceful stop, and restarts the process later.
    Shutdown,
    /// Suspends the process between two turns.
    Freeze,
    /// Suspends the process inside a turn, at a call of `read_clock`.
    FreezeAtClockRead {
        /// The number of calls to let pass first.
        skip_count: u64,
        /// Counts only the calls in turns that have received client data.
        requires_client_data: bool,
        /// Suspends after the reading is taken instead of before.
        is_after_reading: bool,
    },
    /// Makes all jobs wait.
    StallDisk,
    /// Makes the jobs that begin this operation hang in it, while the log works.
    StallEngine(EngineOperation),
    /// Adds this many milliseconds to each job.
    SlowDiskMs(u64),
    /// Lets a few jobs run on time, and reports their results only when the fault ends.
    DelayCompletions {
        /// The lanes of the jobs.
        class: JobClass,
        /// The largest number of delayed jobs.
        job_count: u64,
    },
    /// Refuses writes that allocate space.
    FillDisk,
    /// Fails the next sync.
    FailSync,
    /// Fails the next engine read.
    FailRead,
    /// Damages a block of a server's engine for good, if no other disk has lost data.
    DamageTable,
    /// Affects the traffic between the target and `peers`, excluding the target itself.
    Link {
        /// The other side.
        peers: Target,
        /// The affected directions.
        direction: LinkDirection,
        /// The effect.
        effect: LinkEffect,
    },
    /// Resets the target's client connections, and reports its peer connections as reset.
    ResetConnections,
    /// Delivers the bytes of one random client connection of a server only when the fault ends.
    DelayConnection(LinkDirection),
    /// Sets the rate of the monotonic clock, in thousandths of the true rate, for the rest of the run.
    SetClockRate(u64),
    /// Freezes the machine and stops its monotonic clock, while its wall clock keeps running.
    Suspend,
    /// Shifts the wall clock by this many milliseconds for the duration.
    ShiftWallClockMs(i64),
    /// Stops the wall clock, and corrects it after the duration.
    StopWallClock,
    /// Drains the server, and activates it again after the duration.
    Drain,
    /// Cuts the server off from the managers and sends `admin remove`, if the cluster must survive the loss
    /// of its data. After the duration, it returns with an empty disk.
    Remove,
    /// Limits the node to this feature version from its next start on.
    InstallRelease(FeatureVersion),
    /// Repeats `admin upgrade finalize` for the duration.
    FinalizeUpgrade,
    /// Records the configurations for [`Target::Saved`].
    SaveRoles,
    /// One client keeps reading a key of this partition from the server. Once another server is the primary, a second
    /// client keeps writing the key there.
    PollPartition(PartitionId),
}

/// The directions of a link that a fault affects, seen from its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkDirection {
    /// What the target sends and receives.
    Both,
    /// What the target sends.
    Outbound,
    /// What the target receives.
    Inbound,
}

/// A machine that stays unavailable while the rest of the cluster must restore service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    /// The affected machines.
    pub target: Target,
    /// Why they are unavailable.
    pub kind: OutageKind,
}

/// The cause of an [`Outage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutageKind {
    /// The process is down.
    Stop(StopKind),
    /// The process is down, and returns with an empty disk even if no other member is left. It is an ordinary stop
    /// while another server lacks synced data.
    LoseDisk,
    /// The process is suspended.
    Freeze,
    /// All jobs wait.
    StallDisk,
    /// Frames to or from all other machines are lost.
    Isolate(LinkDirection),
    /// The same, but the target's machines still reach each other.
    IsolateGroup(LinkDirection),
    /// Writes that allocate space are refused.
    FillDisk,
    /// Each job takes this many more milliseconds.
    SlowDiskMs(u64),
    /// This percentage of the frames to and from all other machines is lost.
    LosePercent(u64),
    /// Frames to and from all other machines take this many more milliseconds.
    DelayMs(u64),
    /// Frames to and from the managers are lost.
    CutOffFromManagers,
    /// Frames between the target's machines are lost. All their other links work.
    Separate,
}

impl Plan {
    /// Parses and validates the JSON form.
    pub fn parse_json(text: &str) -> Result<Self, String> {
        let plan: Self = serde_json::from_str(text).map_err(|error| error.to_string())?;
        let Topology { manager_count, server_count, servers_per_host, zone_count, partition_count } =
            plan.topology;
        if plan.format_version != PLAN_FORMAT_VERSION {
            return Err(format!("format_version is {}; expected {PLAN_FORMAT_VERSION}", plan.format_version));
        }
        if [manager_count, servers_per_host, zone_count].contains(&0)
            || server_count < 3
            || partition_count == 0
        {
            return Err(format!(
                "{:?} needs a manager, three servers, a server per host, a zone and a partition",
                plan.topology
            ));
        }
        if let Some(Benchmark { scenario, padding, rate_ops_per_s, client_count, .. }) = plan.benchmark
            && (matches!(
                scenario,
                Scenario::Swarm
                    | Scenario::OutageSwarm
                    | Scenario::TimeoutSwarm
                    | Scenario::DelaySwarm
                    | Scenario::StandbySwarm
            ) || rate_ops_per_s == 0
                || client_count == 0
                || !padding.scale.is_power_of_two()
                || padding.scale > 1_024)
        {
            return Err(format!(
                "{:?} needs a fleet scenario, a rate, a client, and a scale that is a power of two of at most 1024",
                plan.benchmark
            ));
        }
        Ok(plan)
    }

    /// Returns the JSON form, with one line for each section and each fault.
    pub fn format_json(&self) -> String {
        let serde_json::Value::Object(fields) = serde_json::to_value(self).expect("a plan is serializable")
        else {
            unreachable!("a struct serializes to an object")
        };
        let format_field = |(name, value): (&String, &serde_json::Value)| match value.as_array() {
            Some(items) if !items.is_empty() => {
                let lines: Vec<_> = items.iter().map(|item| format!("    {item}")).collect();
                format!("  \"{name}\": [\n{}\n  ]", lines.join(",\n"))
            }
            _ => format!("  \"{name}\": {value}"),
        };
        format!("{{\n{}\n}}\n", fields.iter().map(format_field).collect::<Vec<_>>().join(",\n"))
    }
}

fn is_version_zero(version: &FeatureVersion) -> bool {
    *version == FeatureVersion::V0
}
