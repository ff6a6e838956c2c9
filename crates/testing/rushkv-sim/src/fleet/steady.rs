//! Scenarios without faults.

use rushkv_check::report::Summary;

use super::profiles::PROCESSOR_SLOWDOWN;
use super::{Fleet, ScriptResult};
use crate::driver::{MILLISECOND, SECOND, Time};

/// The p99 of the reads above which a rate is beyond the peak.
const SATURATION_LATENCY_MS: f64 = 5.0;
/// The same without a lease. A read then takes four turns instead of one, and exceeds 5 ms far below the peak.
const CONFIRMED_SATURATION_LATENCY_MS: f64 = 4.0 * SATURATION_LATENCY_MS;

impl Fleet<'_> {
    pub(super) fn run_peak(&mut self) -> ScriptResult {
        self.run_without_faults(self.select_steady_duration(5, 5))
    }

    pub(super) fn run_endurance(&mut self) -> ScriptResult {
        self.run_without_faults(self.select_steady_duration(1_800, 60))
    }

    fn run_without_faults(&mut self, duration: Time) -> ScriptResult {
        self.start_load(duration)?;
        let result = self.measure_costs(duration)?;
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
