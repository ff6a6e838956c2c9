//! The phases of a fleet scenario: creation, warm-up, the measured period with its faults, and settling.

use std::fmt;

use rushkv_check::report::Measurement;
use rushkv_manager::admin::{ClusterStatus, Counters, ServerStatus};
use serde::{Deserialize, Serialize};

use crate::driver::{MILLISECOND, SECOND, Time};
use crate::plan::{Benchmark, Plan};
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

/// The time that the clients get to connect and to learn the routes.
const WARM_UP_DURATION: Time = 300 * MILLISECOND;

/// The figures of a fleet scenario.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BenchmarkReport {
    /// Latencies and outages.
    pub measurement: Measurement,
    /// The number of valid replies.
    pub operation_count: u64,
    /// The reconfigurations from the start of the load until the cluster has settled.
    pub counters: Counters,
    /// The time from the end of the measured period until the cluster is healthy and no move is pending.
    pub settle_ms: u64,
    /// The smallest and the largest number of primaries on a server at the end.
    pub primary_count_range: (u32, u32),
    /// The same for replicas.
    pub replica_count_range: (u32, u32),
}

impl fmt::Display for BenchmarkReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { counters: Counters { evictions, failovers, role_swaps, copies, .. }, settle_ms, .. } =
            self;
        let (primaries, replicas) = (self.primary_count_range, self.replica_count_range);
        writeln!(formatter, "{}", self.measurement.compute_summary())?;
        writeln!(
            formatter,
            "{evictions} evictions, {failovers} failovers, {role_swaps} role swaps, {copies} copies"
        )?;
        write!(
            formatter,
            "settled {settle_ms} ms after the load, with {}-{} primaries",
            primaries.0, primaries.1
        )?;
        write!(formatter, " and {}-{} replicas per server", replicas.0, replicas.1)
    }
}

fn compute_range(status: &ClusterStatus, get_count: fn(&ServerStatus) -> u32) -> (u32, u32) {
    status
        .servers
        .iter()
        .map(get_count)
        .fold((u32::MAX, 0), |(low, high), count| (low.min(count), high.max(count)))
}

impl Simulation {
    /// Runs `plan` under open-loop load. The fault phase is the measured period.
    pub fn run_benchmark(
        &mut self,
        plan: &Plan,
        benchmark: &Benchmark,
    ) -> Result<BenchmarkReport, Violation> {
        let founding_machine_count = self.world.machines.len() - benchmark.joining_server_count;
        self.start_nodes(founding_machine_count)?;
        self.create_cluster(plan, founding_machine_count)?;
        let initial = self.wait_for_health()?.counters;
        let start_time = self.world.now + WARM_UP_DURATION;
        let end_time = start_time + plan.fault_phase_ms * MILLISECOND;
        self.start_open_loop_load(plan, benchmark, start_time..end_time);
        self.clients.set_load_enabled(&mut self.world, true);
        self.run_until(start_time)?;
        self.start_nodes(self.world.machines.len())?;
        self.injector.begin_fault_phase(&mut self.world, end_time);
        self.run_until(end_time)?;
        self.injector.end_fault_phase(&mut self.world);
        self.clients.set_load_enabled(&mut self.world, false);
        let is_drained = |simulation: &mut Self| {
            simulation.open_loop.as_ref().is_some_and(|load| load.get_pending_count() == 0)
        };
        if !self.wait_until(end_time + 10 * SECOND, is_drained)? {
            let message = "requests are unanswered 10 s after the last fault".to_owned();
            return Err(Violation::new(ViolationKind::Availability, None, message));
        }
        let status = self.wait_for_health()?;
        let settle_ms = (self.world.now - end_time) / MILLISECOND;
        self.read_all_keys()?;
        self.check_client_history(plan)?;
        let load = self.open_loop.take().expect("the load was started");
        let (measurement, operation_count) = load.finish_measurement(&self.world);
        let counters = Counters {
            evictions: status.counters.evictions - initial.evictions,
            failovers: status.counters.failovers - initial.failovers,
            role_swaps: status.counters.role_swaps - initial.role_swaps,
            copies: status.counters.copies - initial.copies,
        };
        Ok(BenchmarkReport {
            measurement,
            operation_count,
            counters,
            settle_ms,
            primary_count_range: compute_range(&status, |server| server.primary_count),
            replica_count_range: compute_range(&status, |server| server.replica_count),
        })
    }
}
