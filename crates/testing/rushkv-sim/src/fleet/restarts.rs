//! Scenarios in which all servers restart under load.

use super::failures::{MAX_OUTAGE_MS, POWER_LOSS};
use super::{Fleet, ScriptResult};
use crate::clients::WindowId;
use crate::driver::{MILLISECOND, SECOND};
use crate::plan::{FaultKind, Target};

impl Fleet<'_> {
    /// Each host returns after 2 to 4 s, to the requests that the clients have queued meanwhile.
    pub(super) fn run_power_loss(&mut self) -> ScriptResult {
        let window = self.start_restart_load()?;
        self.add_marker("all machines lose power".to_owned());
        let managers = (0..self.plan.topology.manager_count).map(Target::Manager);
        for target in managers.chain(self.list_server_hosts()) {
            let duration = self.random.draw_between(2 * SECOND, 4 * SECOND);
            self.inject_fault(target, POWER_LOSS, duration);
        }
        self.run_for(12 * SECOND)?;
        self.require_restart_outage(window, MAX_OUTAGE_MS)
    }

    /// One host stops every second and stays down for 1.5 s, regardless of the cluster's health.
    pub(super) fn run_overlapping_restarts(&mut self) -> ScriptResult {
        let window = self.start_restart_load()?;
        self.add_marker("the restarts begin".to_owned());
        for target in self.list_server_hosts().into_iter().take(20) {
            self.inject_fault(target, FaultKind::Shutdown, 1_500 * MILLISECOND);
            self.run_for(SECOND)?;
        }
        self.run_for(3 * SECOND)?;
        // A partition with members on two consecutive hosts waits for the first of them.
        self.require_restart_outage(window, 2_000.0)
    }

    /// Starts the load, lets the timeouts adapt to it, and opens a window.
    fn start_restart_load(&mut self) -> ScriptResult<WindowId> {
        self.start_load(45 * SECOND)?;
        self.run_for(3 * SECOND)?;
        self.take_counters();
        Ok(self.open_window(true))
    }

    fn list_server_hosts(&self) -> Vec<Target> {
        let servers: Vec<_> = (0..self.plan.topology.server_count).map(Target::Server).collect();
        servers.chunks(self.plan.topology.servers_per_host).map(|host| Target::Union(host.to_vec())).collect()
    }

    fn require_restart_outage(&mut self, window: WindowId, limit_ms: f64) -> ScriptResult {
        let (summary, counters) = (self.close_window(window)?.summary, self.take_counters());
        self.require_at_most("read_outage_ms", summary.reads.longest_outage.duration_ms, limit_ms);
        self.require_at_most("write_outage_ms", summary.writes.longest_outage.duration_ms, limit_ms);
        self.add_figure("failover_count", counters.failovers as f64, None);
        self.add_figure("eviction_count", counters.evictions as f64, None);
        self.require_at_most("copy_count", counters.copies as f64, 0.0);
        Ok(())
    }
}
