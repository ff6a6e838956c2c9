//! The named scenarios. All but the swarm run `workloads/peak.json` on a fleet with the default settings.

use rushkv_manager::ManagerSettings;
use rushkv_replication::ReplicationSettings;
use rushkv_server::ServerSettings;
use rushkv_types::{Duration, Random, StoreInfo};

use crate::driver::Hardware;
use crate::plan::{
    Benchmark, Fault, FaultKind, Load, PLAN_FORMAT_VERSION, Plan, StopKind, Target, Topology, Tuning,
};

/// The time from the start of the measurement to a scenario's fault.
const FAULT_START_MS: u64 = 500;

/// A generator of plans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// A small cluster with faults, settings and clients drawn from the seed.
    Swarm,
    /// 300 servers and 2,048 partitions at 850,000 operations per second, without faults.
    Fleet,
    /// In the fleet, a backup of a random partition freezes for 3 s.
    FrozenBackup,
    /// In the fleet, the primary of a random partition freezes for 3 s.
    FrozenPrimary,
    /// In the fleet, a server loses power for 3 s.
    ServerLoss,
    /// 30 empty servers join the fleet.
    ScaleOut,
    /// Ten servers of the fleet restart in turn, and return without primaries.
    Rebalance,
    /// 1,000 servers and 16,384 partitions, without faults.
    #[value(name = "fleet-1000")]
    Fleet1000,
}

impl Scenario {
    /// Returns the plan for `seed`.
    pub fn create_plan(self, seed: u64) -> Plan {
        let mut plan = create_fleet_plan(seed);
        let benchmark = plan.benchmark.as_mut().expect("a fleet plan has a benchmark");
        let index = Random::new(seed).draw_below(plan.topology.partition_count.into());
        let create_fault =
            |target, kind| Fault { at_ms: FAULT_START_MS, trigger: None, target, kind, duration_ms: 3_000 };
        match self {
            Self::Swarm => return crate::swarm::draw_plan(seed),
            Self::Fleet => plan.fault_phase_ms = 2_000,
            Self::FrozenBackup => {
                plan.faults.push(create_fault(Target::Backup(index as u32, 0), FaultKind::Freeze))
            }
            Self::FrozenPrimary => {
                plan.faults.push(create_fault(Target::Primary(index as u32), FaultKind::Freeze))
            }
            Self::ServerLoss => {
                plan.faults
                    .push(create_fault(Target::Server(index as usize), FaultKind::Stop(StopKind::PowerLoss)));
            }
            Self::ScaleOut => {
                benchmark.joining_server_count = 30;
                plan.topology.server_count += benchmark.joining_server_count;
            }
            Self::Rebalance => plan.faults.extend((0..10).map(|position| Fault {
                at_ms: FAULT_START_MS + 200 * position,
                duration_ms: 100,
                ..create_fault(Target::Server((index + 3 * position) as usize), FaultKind::Shutdown)
            })),
            Self::Fleet1000 => {
                (plan.topology.server_count, plan.topology.partition_count) = (1_000, 16_384);
                plan.fault_phase_ms = 1_000;
            }
        }
        plan
    }
}

fn create_fleet_plan(seed: u64) -> Plan {
    Plan {
        format_version: PLAN_FORMAT_VERSION,
        seed,
        topology: Topology { manager_count: 5, server_count: 300, zone_count: 3, partition_count: 2_048 },
        hardware: Hardware {
            network_latency_us: 100,
            link_bytes_per_us: 1_250,
            sync_latency_us: 250,
            read_latency_us: 100,
            disk_bytes_per_us: 1_000,
            event_cost_ns: 2_000,
            socket_buffer_bytes: 1 << 20,
            fragmentation_percent: 0,
        },
        tuning: create_default_tuning(),
        load: Load {
            native_client_count: 2,
            stock_client_count: 1,
            burst_interval_us: 2_000,
            max_burst_size: 1,
            max_pending_count: 8,
            call_timeout_ms: 15_000,
            hash_key_count: 64,
        },
        benchmark: Some(Benchmark { rate_ops_per_s: 850_000, client_count: 16, joining_server_count: 0 }),
        fault_phase_ms: 4_500,
        has_faults_during_init: false,
        faults: Vec::new(),
        outages: Vec::new(),
    }
}

/// Returns the product's defaults, except for smaller log segments, which the simulator keeps in memory.
fn create_default_tuning() -> Tuning {
    let server = ServerSettings::new(ReplicationSettings::new(StoreInfo::default(), Vec::new()));
    let (replication, manager) = (&server.replication, ManagerSettings::default());
    let convert_to_ms = |duration: Duration| duration.as_millis() as u64;
    Tuning {
        beacon_interval_ms: convert_to_ms(replication.beacon_interval),
        lease_period_ms: convert_to_ms(replication.lease_period),
        grace_period_ms: convert_to_ms(replication.grace_period),
        min_eviction_timeout_ms: convert_to_ms(replication.min_eviction_timeout),
        max_eviction_timeout_ms: convert_to_ms(replication.max_eviction_timeout),
        heartbeat_interval_ms: convert_to_ms(replication.heartbeat_interval),
        checkpoint_bytes: replication.checkpoint_bytes,
        checkpoint_interval_ms: convert_to_ms(replication.checkpoint_interval),
        retained_log_bytes: replication.retained_log_bytes,
        segment_bytes: 256 << 10,
        max_spare_segments: 4,
        chunk_bytes: replication.chunk_bytes,
        copy_rate: replication.min_copy_rate,
        digest_interval_ms: convert_to_ms(replication.digest_interval),
        cache_bytes: server.store.memory_bytes,
        page_elements: server.store.page_elements,
        connection_output_bytes: server.connection_output_bytes,
        max_waiting_requests: server.max_waiting_requests,
        max_requests_per_turn: server.max_requests_per_turn,
        hold_timeout_ms: convert_to_ms(server.hold_timeout),
        write_timeout_ms: convert_to_ms(server.write_timeout),
        election_timeout_ms: convert_to_ms(manager.election_timeout),
        absence_timeout_ms: convert_to_ms(manager.absence_timeout),
        replacement_timeout_ms: convert_to_ms(manager.replacement_timeout),
        stability_period_ms: convert_to_ms(manager.stability_period),
        manager_checkpoint_bytes: manager.checkpoint_bytes,
        manager_retained_entry_count: manager.retained_entry_count,
    }
}
