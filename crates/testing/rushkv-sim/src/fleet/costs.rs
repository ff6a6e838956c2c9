//! What a period without faults costs: packets, confirmations by the manager, and the use of each kind of resource.

use super::{Bound, Fleet, ScriptResult};
use crate::clients::WindowResult;
use crate::driver::Time;

const MANAGER_READ_EVENTS: [&str; 2] =
    ["replication_lease_replaced_by_manager", "server_backup_read_confirmed_by_manager"];

/// The totals since the start of the run.
struct Totals {
    packet_count: u64,
    frame_count: u64,
    manager_read_count: u64,
    /// The busy times of the managers' event loops, of the servers' event loops, and of their hosts' packet queues.
    busy_times: [Vec<Time>; 3],
}

impl Fleet<'_> {
    /// Measures all requests for `duration`, and adds the figures of their costs.
    pub(super) fn measure_costs(
        &mut self,
        duration: Time,
        packet_target: Option<Bound>,
    ) -> ScriptResult<WindowResult> {
        let (window, first) = (self.open_window(true), self.read_totals());
        self.run_for(duration)?;
        let (last, result) = (self.read_totals(), self.close_window(window)?);
        let (read_count, write_count) =
            (result.summary.reads.count as f64, result.summary.writes.count as f64);
        let manager_share = (last.manager_read_count - first.manager_read_count) as f64 / read_count;
        self.require_at_most("reads_confirmed_by_manager_percent", 100.0 * manager_share, 1.0);
        let packet_count = (last.packet_count - first.packet_count) as f64;
        self.add_figure("packets_per_request", packet_count / (read_count + write_count), packet_target);
        let frame_count = (last.frame_count - first.frame_count) as f64;
        self.add_figure("frames_per_request", frame_count / (read_count + write_count), None);
        let resources = ["manager_loop", "server_loop", "packet_queue"]
            .into_iter()
            .zip(first.busy_times)
            .zip(last.busy_times);
        for ((name, first_times), last_times) in resources {
            let mut times: Vec<_> =
                last_times.iter().zip(first_times).map(|(last, first)| last - first).collect();
            times.sort_unstable();
            for (rank, time) in [("median", times[times.len() / 2]), ("busiest", times[times.len() - 1])] {
                if time > 0 {
                    self.add_figure(
                        &format!("{rank}_{name}_percent"),
                        100.0 * time as f64 / duration as f64,
                        None,
                    );
                }
            }
        }
        Ok(result)
    }

    fn read_totals(&self) -> Totals {
        let (world, cluster) = (&self.simulation.world, &self.simulation.cluster);
        let get_loop_time = |machine: usize| world.machines[machine].busy_time;
        Totals {
            packet_count: world.network.packet_count,
            frame_count: world.network.frame_count,
            manager_read_count: MANAGER_READ_EVENTS
                .iter()
                .filter_map(|name| world.probe_counts.get(name))
                .sum(),
            busy_times: [
                cluster.get_managers().map(get_loop_time).collect(),
                cluster.get_servers().map(get_loop_time).collect(),
                cluster.get_servers().map(|machine| world.network.get_busy_time(machine)).collect(),
            ],
        }
    }
}
