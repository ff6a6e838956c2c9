//! Scenarios without faults.

use rushkv_check::report::Summary;

use super::profiles::PROCESSOR_SLOWDOWN;
use super::{Bound, Fleet, ScriptResult};
use crate::driver::{MILLISECOND, SECOND, Time};

/// The p99 of the reads above which a rate is beyond the peak.
const SATURATION_LATENCY_MS: f64 = 5.0;
/// The same without a lease. A read then takes four turns instead of one, and exceeds 5 ms far below the peak.
const CONFIRMED_SATURATION_LATENCY_MS: f64 = 4.0 * SATURATION_LATENCY_MS;
/// The rate at which the slowed processor of one server cannot keep up.
const HOT_KEY_RATE: u64 = 16_000;

impl Fleet<'_> {
    pub(super) fn run_peak(&mut self) -> ScriptResult {
        self.run_without_faults(self.select_steady_duration(5, 5))
    }

    pub(super) fn run_endurance(&mut self) -> ScriptResult {
        self.run_without_faults(self.select_steady_duration(1_800, 60))
    }

    fn run_without_faults(&mut self, duration: Time) -> ScriptResult {
        self.start_load(duration)?;
        let result = self.measure_costs(duration, None)?;
        let counters = self.take_counters();
        self.require_low_latency(&result);
        self.require_at_most("failover_count", counters.failovers as f64, 0.0);
        self.add_figure("eviction_count", counters.evictions as f64, None);
        self.add_figure("role_swap_count", counters.role_swaps as f64, None);
        self.add_figure(
            "busiest_server_ratio",
            result.compute_imbalance(self.plan.topology.server_count),
            None,
        );
        Ok(())
    }

    /// The load starts at its full rate, on new connections and untrained timeouts, so its start is measured separately.
    pub(super) fn run_small_machines(&mut self) -> ScriptResult {
        let duration = self.select_steady_duration(3, 2);
        self.start_load(duration + 4 * SECOND)?;
        let start = self.measure_for(2 * SECOND)?.summary;
        let start_counters = self.take_counters();
        self.add_figure("start_read_p99_ms", start.reads.latency.p99_ms, None);
        self.add_figure("start_failover_count", start_counters.failovers as f64, None);
        let (summary, counters) =
            (self.measure_costs(duration, Some(Bound::AtMost(3.0)))?.summary, self.take_counters());
        self.add_figure("read_p50_ms", summary.reads.latency.p50_ms, None);
        self.require_at_most("read_p99_ms", summary.reads.latency.p99_ms, 40.0);
        self.add_figure("write_p50_ms", summary.writes.latency.p50_ms, None);
        self.add_figure("write_p99_ms", summary.writes.latency.p99_ms, None);
        self.add_figure("failover_count", counters.failovers as f64, None);
        self.add_figure("eviction_count", counters.evictions as f64, None);
        Ok(())
    }

    /// Saturates the primary of one partition for 5 s, and measures the partitions that it has no part in.
    pub(super) fn run_hot_server(&mut self) -> ScriptResult {
        self.report.notes.push(format!("the processors are {PROCESSOR_SLOWDOWN} times slower"));
        self.start_load(30 * SECOND)?;
        self.run_for(2 * SECOND)?;
        let baseline = self.measure_for(2 * SECOND)?.summary;
        self.take_counters();
        let (normal_traffic, partition) = (self.traffic.clone(), self.watched_partitions[0]);
        let primary = self.get_configuration(partition).primary.store;
        let (window, own_partitions) = (self.open_window(true), self.list_partitions(primary));
        own_partitions
            .iter()
            .for_each(|&partition| self.get_load().set_partition_included(window, partition, false));
        self.add_marker(format!("one key receives {HOT_KEY_RATE} writes per second"));
        self.add_hot_writes(partition, HOT_KEY_RATE as f64 / normal_traffic.1 as f64);
        self.set_rate(normal_traffic.1 + HOT_KEY_RATE);
        let machine = self.find_machine(primary);
        let earlier_time = self.simulation.world.machines[machine].busy_time;
        self.run_for(5 * SECOND)?;
        let busy_time = self.simulation.world.machines[machine].busy_time - earlier_time;
        let hot_primary = self.get_configuration(partition).primary.store;
        self.require_at_most("hot_server_primary_count", self.count_primaries(hot_primary) as f64, 1.0);
        self.traffic = normal_traffic;
        self.apply_traffic();
        let (others, counters) = (self.close_window(window)?, self.take_counters());
        self.add_figure("hot_server_loop_percent", 100.0 * busy_time as f64 / (5 * SECOND) as f64, None);
        self.require_at_most("other_failed_request_count", others.count_failures() as f64, 0.0);
        self.add_figure(
            "other_read_p99_ratio",
            others.summary.reads.latency.p99_ms / baseline.reads.latency.p99_ms,
            None,
        );
        self.require_at_most("failover_count", counters.failovers as f64, 0.0);
        self.add_figure("eviction_count", counters.evictions as f64, None);
        self.add_figure("role_swap_count", counters.role_swaps as f64, None);
        Ok(())
    }

    pub(super) fn run_overload(&mut self) -> ScriptResult {
        self.report
            .notes
            .push(format!("the processors are {PROCESSOR_SLOWDOWN} times slower, which lowers the peak"));
        self.set_rate(self.benchmark.rate_ops_per_s.div_ceil(20));
        self.start_load(90 * SECOND)?;
        let peak_rate = self.find_peak_rate()?;
        self.set_rate(peak_rate / 2);
        self.run_for(SECOND)?;
        let baseline = self.measure_for(2 * SECOND)?.summary;
        self.take_counters();
        self.add_figure("peak_ops_per_s", peak_rate as f64, None);

        let goodput =
            self.measure_overload("", peak_rate, self.select_by_size(30, 5), peak_rate / 2, &baseline)?;
        // Three times the peak saturates only the hottest servers. Three times that goodput saturates more.
        self.measure_overload("second_", goodput, 5, peak_rate / 2, &baseline)?;
        let longest_turn = self.simulation.world.machines.iter().map(|machine| machine.longest_turn).max();
        self.add_figure("longest_turn_ms", longest_turn.unwrap_or(0) as f64 / MILLISECOND as f64, None);
        Ok(())
    }

    /// Offers three times `peak_rate` for `duration_s`, and then `normal_rate`, at which `baseline` was measured.
    /// Returns the goodput. `prefix` distinguishes the figures.
    fn measure_overload(
        &mut self,
        prefix: &str,
        peak_rate: u64,
        duration_s: u64,
        normal_rate: u64,
        baseline: &Summary,
    ) -> ScriptResult<u64> {
        self.add_marker(format!("an overload of {} ops/s starts", 3 * peak_rate));
        self.set_rate(3 * peak_rate);
        let (window, mut max_buffer_bytes) = (self.open_window(true), 0);
        for _ in 0..duration_s {
            self.run_for(SECOND)?;
            max_buffer_bytes =
                max_buffer_bytes.max(self.simulation.cluster.compute_max_client_buffer_bytes());
        }
        self.add_marker("the overload ends".to_owned());
        self.set_rate(normal_rate);
        let now = self.get_time();
        self.get_load().end_window(window, now);
        self.run_for(2 * SECOND)?;
        let recovery = self.measure_for(2 * SECOND)?.summary;
        let (overload, counters) = (self.close_window(window)?.summary, self.take_counters());
        let goodput = overload.achieved_ops_per_s;
        self.require_at_least(&format!("{prefix}goodput_to_peak_ratio"), goodput / peak_rate as f64, 0.8);
        // One eviction of one server from all its partitions is not a storm.
        let replica_count = 3 * self.plan.topology.partition_count as usize / self.plan.topology.server_count;
        for (name, value, limit) in [
            ("failover_count", counters.failovers as f64, 0.0),
            ("eviction_count", counters.evictions as f64, replica_count as f64),
            ("largest_client_buffers_mib", (max_buffer_bytes >> 20) as f64, 256.0),
            ("recovered_read_p99_ratio", recovery.reads.latency.p99_ms / baseline.reads.latency.p99_ms, 1.5),
            (
                "recovered_write_p99_ratio",
                recovery.writes.latency.p99_ms / baseline.writes.latency.p99_ms,
                1.5,
            ),
        ] {
            self.require_at_most(&format!("{prefix}{name}"), value, limit);
        }
        Ok(goodput as u64)
    }

    /// Raises the rate in steps of a quarter, and returns the last one at which the reads are fast.
    fn find_peak_rate(&mut self) -> ScriptResult<u64> {
        let max_latency_ms = match self.plan.tuning.lease_period_ms {
            0 => CONFIRMED_SATURATION_LATENCY_MS,
            _ => SATURATION_LATENCY_MS,
        };
        loop {
            let rate = self.traffic.1;
            self.set_rate(rate + rate.div_ceil(4));
            if self.measure_for(500 * MILLISECOND)?.summary.reads.latency.p99_ms > max_latency_ms {
                return Ok(rate.max(2));
            }
        }
    }
}
