//! The faults of single servers and a rolling restart, on machines that also stall by themselves.
//!
//! The stalls follow those of the measured fleet: a few machines have most of the long ones.

use super::failures::POWER_LOSS;
use super::{Fleet, ScriptResult};
use crate::clients::WindowResult;
use crate::driver::{LinkEffect, MILLISECOND, SECOND, Time};
use crate::plan::{FaultKind, LinkDirection, Target};

/// One server in this many stalls, and so does the manager leader.
const STALLING_SERVER_STRIDE: usize = 10;
const MEAN_STALL_INTERVAL: Time = 5 * SECOND;
/// A stall lasts for one to two times one of these durations.
const STALL_DURATIONS_MS: [u64; 6] = [30, 30, 60, 60, 120, 240];
const STEP: Time = 20 * MILLISECOND;
const FAULT_DURATION: Time = 1_500 * MILLISECOND;

impl Fleet<'_> {
    pub(super) fn run_stalling_machines(&mut self) -> ScriptResult {
        self.start_load(120 * SECOND)?;
        self.run_with_stalls(4 * SECOND)?;
        self.take_counters();

        let window = self.open_window(true);
        self.run_with_stalls(self.select_steady_duration(15, 4))?;
        let result = self.close_window(window)?;
        self.add_phase_figures("steady", &result);

        let trial_count = self.select_by_size(11, 3);
        let outages_ms: ScriptResult<Vec<_>> =
            (0..trial_count).map(|index| self.measure_fault(index)).collect();
        let mut outages_ms = outages_ms?;
        outages_ms.sort_by(f64::total_cmp);
        self.require_at_most("median_fault_outage_ms", outages_ms[trial_count / 2], 150.0);
        self.require_at_most("worst_fault_outage_ms", outages_ms[trial_count - 1], 500.0);
        self.take_counters();

        let window = self.open_window(true);
        self.restart_zones()?;
        let result = self.close_window(window)?;
        self.add_phase_figures("restart", &result);
        Ok(())
    }

    /// Freezes a server or cuts its power, and returns the longest outage of its partitions in milliseconds.
    fn measure_fault(&mut self, trial_index: usize) -> ScriptResult<f64> {
        let partition = self.watched_partitions[trial_index % self.watched_partitions.len()];
        let (store, window) = (self.get_configuration(partition).primary.store, self.open_window(false));
        for partition in self.list_partitions(store) {
            self.get_load().set_partition_included(window, partition, true);
        }
        let kind = if trial_index.is_multiple_of(2) { FaultKind::Freeze } else { POWER_LOSS };
        self.inject_server_fault(store, kind, FAULT_DURATION);
        self.run_with_stalls(100 * MILLISECOND)?;
        let outage_ms = self.close_window(window)?.get_longest_outage_ms();
        self.run_with_stalls(FAULT_DURATION + SECOND / 2)?;
        Ok(outage_ms)
    }

    /// Restarts the servers of one zone after the other. The three servers of a zone in a group are 200 ms apart.
    fn restart_zones(&mut self) -> ScriptResult {
        let topology = &self.plan.topology;
        for zone in 0..topology.zone_count {
            self.add_marker(format!("zone {zone} restarts"));
            for server in (zone..topology.server_count).step_by(topology.zone_count) {
                self.inject_fault(Target::Server(server), FaultKind::Shutdown, SECOND);
                self.run_with_stalls(200 * MILLISECOND)?;
            }
            self.run_with_stalls(4 * SECOND)?;
        }
        Ok(())
    }

    /// Runs for `duration`. Half of the stalls freeze the process, and the others hold the traffic of its machine.
    fn run_with_stalls(&mut self, duration: Time) -> ScriptResult {
        for _ in 0..duration / STEP {
            let servers =
                (0..self.plan.topology.server_count).step_by(STALLING_SERVER_STRIDE).map(Target::Server);
            for target in servers.chain([Target::ManagerLeader]) {
                if !self.random.draw_chance(STEP, MEAN_STALL_INTERVAL) {
                    continue;
                }
                let min_ms =
                    STALL_DURATIONS_MS[self.random.draw_below(STALL_DURATIONS_MS.len() as u64) as usize];
                let duration = self.random.draw_between(min_ms, 2 * min_ms) * MILLISECOND;
                let (direction, effect) = (LinkDirection::Both, LinkEffect::Hold);
                let hold = FaultKind::Link { peers: Target::Machines, direction, effect };
                let kind = if self.random.draw_chance(1, 2) { FaultKind::Freeze } else { hold };
                self.inject_fault(target, kind, duration);
            }
            self.run_for(STEP)?;
        }
        Ok(())
    }

    fn add_phase_figures(&mut self, phase: &str, result: &WindowResult) {
        let (reads, writes, counters) = (result.summary.reads, result.summary.writes, self.take_counters());
        for (name, value) in [
            ("read_p99_ms", reads.latency.p99_ms),
            ("read_p999_ms", reads.latency.p999_ms),
            ("write_p99_ms", writes.latency.p99_ms),
            ("write_p999_ms", writes.latency.p999_ms),
            ("outage_ms", result.get_longest_outage_ms()),
            ("failover_count", counters.failovers as f64),
            ("eviction_count", counters.evictions as f64),
            ("role_swap_count", counters.role_swaps as f64),
        ] {
            self.add_figure(&format!("{phase}_{name}"), value, None);
        }
    }
}
