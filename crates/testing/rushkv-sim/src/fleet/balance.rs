//! Scenarios about the balance of primaries and load.

use rushkv_manager::admin::AdminRequest;

use super::{Fleet, ScriptResult, convert_to_seconds};
use crate::driver::{MILLISECOND, SECOND};
use crate::plan::{FaultKind, StopKind, Target};

impl Fleet<'_> {
    /// Restarts a zone while the balancer is paused, which leaves its servers with backups only.
    pub(super) fn run_rebalance(&mut self) -> ScriptResult {
        self.execute_admin_request(&AdminRequest::SetBalancePaused { is_paused: true })?;
        let zone = Target::Union(self.list_zone_servers().into_iter().map(Target::Server).collect());
        self.inject_fault(zone, FaultKind::Stop(StopKind::Crash), 500 * MILLISECOND);
        self.run_for(2 * SECOND)?;
        self.wait_until_settled(30 * SECOND)?;
        self.traffic.0.services.iter_mut().for_each(|service| service.zipf_theta = 0.0);
        self.start_load(45 * SECOND)?;
        let baseline_ms = self.measure_for(2 * SECOND)?.get_longest_outage_ms();
        self.take_counters();
        let status = self.fetch_status()?;
        let initial_spread = compute_spread(status.servers.iter().map(|server| server.primary_count));
        self.require_at_least("initial_primary_count_spread", initial_spread.into(), 2.0);
        self.add_marker("the balancer resumes".to_owned());
        let window = self.open_window(true);
        self.execute_admin_request(&AdminRequest::SetBalancePaused { is_paused: false })?;
        let balance_time = self.wait_until_settled(30 * SECOND)?;
        let (result, counters) = (self.close_window(window)?, self.take_counters());
        self.require_at_most("balance_time_s", convert_to_seconds(balance_time), 10.0);
        self.add_figure("role_swap_count", counters.role_swaps as f64, None);
        self.require_at_most("copy_count", counters.copies as f64, 0.0);
        self.require_at_most("added_outage_ms", result.get_longest_outage_ms() - baseline_ms, 10.0);
        let status = self.fetch_status()?;
        self.require_even_counts(
            "primary_count_spread",
            status.servers.iter().map(|server| server.primary_count),
        );
        Ok(())
    }

    /// Under the peak skew the hottest partition is the lower bound. The shift moves the hot keys and
    /// flattens the skew, so that the mean is about as high and most servers matter.
    pub(super) fn run_shifting_load(&mut self) -> ScriptResult {
        self.start_load(720 * SECOND)?;
        self.require_balanced_load("skewed")?;
        self.add_marker("the hot keys change".to_owned());
        let peak_workload = self.traffic.0.clone();
        for service in &mut self.traffic.0.services {
            service.name.push_str("-shifted");
            service.zipf_theta = 0.7;
        }
        self.apply_traffic();
        self.require_balanced_load("shifted")?;

        self.add_marker("the load is steady".to_owned());
        self.traffic.0 = peak_workload;
        self.lower_rate(10, "the steady phase");
        // This is a shift too. The manager needs a few seconds to notice it, and more to fix its estimates.
        self.run_for(20 * SECOND)?;
        self.take_counters();
        let result = self.measure_for(self.select_steady_duration(600, 20))?;
        let counters = self.take_counters();
        self.require_at_most(
            "steady_busiest_server_ratio",
            result.compute_imbalance(self.plan.topology.server_count),
            1.15,
        );
        self.require_at_most("steady_move_count", (counters.copies + counters.role_swaps) as f64, 0.0);
        Ok(())
    }

    /// Gives the balancer 10 s, as for uneven primary counts, and then measures the busiest server.
    fn require_balanced_load(&mut self, phase: &str) -> ScriptResult {
        self.run_for(10 * SECOND)?;
        let result = self.measure_for(2 * SECOND)?;
        let (imbalance, counters) =
            (result.compute_imbalance(self.plan.topology.server_count), self.take_counters());
        self.require_at_most(&format!("{phase}_busiest_server_ratio"), imbalance, 1.15);
        self.add_figure(&format!("{phase}_role_swap_count"), counters.role_swaps as f64, None);
        self.add_figure(&format!("{phase}_copy_count"), counters.copies as f64, None);
        Ok(())
    }

    pub(super) fn require_even_counts(&mut self, name: &str, counts: impl Iterator<Item = u32> + Clone) {
        self.require_at_most(name, compute_spread(counts).into(), 1.0);
    }
}

/// Returns the difference between the largest and the smallest of `counts`.
fn compute_spread(counts: impl Iterator<Item = u32> + Clone) -> u32 {
    counts.clone().max().unwrap_or(0) - counts.min().unwrap_or(0)
}
