//! The hardware of the fleet scenarios. `docs/results/scenarios.md` compares each profile with its measurements.

use crate::driver::{Calibration, Hardware, LatencyTail, PacketCosts};

/// The factor by which the overload scenario slows the processors, so that a rate that the simulator can
/// afford saturates them.
pub(super) const PROCESSOR_SLOWDOWN: u64 = 20;

/// A set of latencies and costs that was fitted to real runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum HardwareProfile {
    /// Servers on one 32-core machine, over loopback.
    #[default]
    Loopback,
    /// Small virtual machines with three servers each, a round trip of 2 ms, and a limit on packets.
    SmallMachines,
    /// A network that is congested at any load: a round trip takes 50 ms at p99 and 110 ms at p99.9.
    Congested,
}

impl HardwareProfile {
    /// Returns the number of servers that share a host.
    pub fn get_servers_per_host(self) -> usize {
        if self == Self::SmallMachines { 3 } else { 1 }
    }

    /// Returns the number of load clients. On small machines each has its own host, and they need many.
    pub fn count_clients(self, server_count: usize) -> usize {
        if self == Self::SmallMachines { (server_count * 3 / 10).min(90) } else { 4 }
    }

    /// Returns the parameters of the profile.
    pub fn create_hardware(self) -> Hardware {
        let loopback = Hardware {
            network_latency_us: 35,
            link_bytes_per_us: 1_250,
            sync_latency_us: 400,
            read_latency_us: 30,
            disk_bytes_per_us: 1_000,
            event_cost_ns: 4_000,
            execution_cost_ns: 0,
            socket_buffer_bytes: 1 << 20,
            fragmentation_percent: 0,
            calibration: Some(Calibration {
                byte_cost_ns: 6,
                wake_latency_us: 50,
                client_read_bytes: 32 << 10,
                network_tail: LatencyTail { frequency: 16, factor: 16 },
                disk_tail: LatencyTail { frequency: 8, factor: 9 },
                network_stall_us: 0,
                packet_costs: None,
            }),
        };
        match self {
            Self::Loopback => loopback,
            Self::SmallMachines => Hardware {
                network_latency_us: 900,
                sync_latency_us: 1_700,
                event_cost_ns: 36_000,
                calibration: loopback.calibration.map(|calibration| Calibration {
                    network_tail: LatencyTail { frequency: 0, factor: 1 },
                    packet_costs: Some(PacketCosts {
                        message_cost_ns: 7_000,
                        batch_cost_ns: 20_000,
                        stall_interval_us: 300_000,
                        stall_duration_us: 5_000,
                    }),
                    ..calibration
                }),
                ..loopback
            },
            Self::Congested => Hardware {
                network_latency_us: 1_100,
                sync_latency_us: 1_000,
                event_cost_ns: 50_000,
                calibration: loopback
                    .calibration
                    .map(|calibration| Calibration { network_stall_us: 15_000, ..calibration }),
                ..loopback
            },
        }
    }
}

/// Multiplies the CPU costs of `hardware` by the slowdown of the overload scenario.
pub(crate) fn slow_down_processors(hardware: &mut Hardware) {
    hardware.event_cost_ns *= PROCESSOR_SLOWDOWN;
    if let Some(calibration) = &mut hardware.calibration {
        calibration.byte_cost_ns *= PROCESSOR_SLOWDOWN;
        calibration.client_read_bytes /= PROCESSOR_SLOWDOWN as usize;
    }
}
