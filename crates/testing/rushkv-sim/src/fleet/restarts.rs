//! Scenarios in which all servers restart under load.

use rushkv_types::PartitionId;

use super::failures::{MAX_OUTAGE_MS, POWER_LOSS};
use super::{Fleet, ScriptResult, convert_to_seconds};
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

    /// All nodes start at once. The load is low meanwhile, so the traffic is that of the restart.
    pub(super) fn run_full_restart(&mut self) -> ScriptResult {
        self.start_load(45 * SECOND)?;
        self.run_for(SECOND)?;
        self.take_counters();
        self.lower_rate(100, "the restart");
        self.add_marker("all machines lose power".to_owned());
        let managers = (0..self.plan.topology.manager_count).map(Target::Manager);
        managers
            .chain(self.list_server_hosts())
            .for_each(|target| self.inject_fault(target, POWER_LOSS, SECOND));
        self.run_for(SECOND)?;
        self.simulation.world.network.frame_bytes.fill((0, 0));
        let mut waiting_partitions: Vec<_> = self.simulation.cluster.map.iter_partition_ids().collect();
        let service_time = self.wait_until("every partition serves", 60 * SECOND, |fleet| {
            while waiting_partitions.pop_if(|&mut partition| fleet.is_serving(partition)).is_some() {}
            waiting_partitions.is_empty()
        })?;
        let mut waiting_partitions: Vec<_> = self.simulation.cluster.map.iter_partition_ids().collect();
        let repair_time = self.wait_until("every partition has three members", 60 * SECOND, |fleet| {
            while waiting_partitions
                .pop_if(|&mut partition| fleet.is_complete(fleet.get_configuration(partition)))
                .is_some()
            {}
            waiting_partitions.is_empty()
        })?;
        // The last changes reach all servers within a heartbeat interval.
        self.run_for(300 * MILLISECOND)?;
        let (cluster, frame_bytes) = (&self.simulation.cluster, &self.simulation.world.network.frame_bytes);
        let server_count = self.plan.topology.server_count;
        let sent_bytes: u64 = frame_bytes[cluster.get_managers()].iter().map(|bytes| bytes.0).sum();
        let internal_bytes: u64 = frame_bytes[cluster.get_servers()].iter().map(|bytes| bytes.1).sum();
        let convert_to_share = |bytes: u64| bytes as f64 / 1e3 / server_count as f64;
        self.require_at_most(
            "service_time_s",
            convert_to_seconds(service_time),
            if server_count > 1_000 { 10.0 } else { 5.0 },
        );
        self.add_figure("full_redundancy_time_s", convert_to_seconds(service_time + repair_time), None);
        self.require_at_most("kb_sent_by_managers_per_server", convert_to_share(sent_bytes), 50.0);
        self.add_figure("kb_received_from_all_nodes_per_server", convert_to_share(internal_bytes), None);
        let counters = self.take_counters();
        self.require_at_most("copy_count", counters.copies as f64, 0.0);
        Ok(())
    }

    fn is_serving(&self, partition: PartitionId) -> bool {
        let machine = self.find_machine(self.get_configuration(partition).primary.store);
        self.simulation
            .cluster
            .get_replicator(machine)
            .is_some_and(|replicator| replicator.is_serving(partition))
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
