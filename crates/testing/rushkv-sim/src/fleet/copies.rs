//! Scenarios in which an operator's action moves roles and data.

use rushkv_check::workload::{Generator, OperationWeights, Service, Workload};
use rushkv_manager::admin::AdminRequest;
use rushkv_types::{Configuration, PartitionId, StoreId, get_partition};

use super::trials::{TrialPlan, Victims};
use super::{Fleet, ScriptResult, convert_to_seconds};
use crate::clients::WindowResult;
use crate::driver::SECOND;
use crate::plan::FaultKind;
use crate::scenarios::FleetSize;

impl Fleet<'_> {
    pub(super) fn run_maintenance(&mut self) -> ScriptResult {
        self.start_load(240 * SECOND)?;
        let baseline_ms = self.measure_for(SECOND)?.get_longest_outage_ms();
        self.add_figure("baseline_outage_ms", baseline_ms, None);
        let window = self.open_window(true);
        let plan = self.plan_trials(Victims::Primary, FaultKind::Shutdown);
        self.run_trials(&TrialPlan { duration: SECOND, ..plan })?;
        self.wait_until_settled(30 * SECOND)?;
        let (restarts, counters) = (self.close_window(window)?, self.take_counters());
        self.require_at_most("restart_added_outage_ms", restarts.get_longest_outage_ms() - baseline_ms, 10.0);
        self.add_figure("restart_role_swap_count", counters.role_swaps as f64, None);
        self.require_at_most("restart_copy_count", counters.copies as f64, 0.0);

        self.lower_rate(10, "the drain");
        let store = self.get_configuration(self.watched_partitions[0]).primary.store;
        let replica_count = self.list_partitions(store).len();
        let window = self.open_window(true);
        self.drain_server(store)?;
        let drain_time = self.wait_until_settled(180 * SECOND)?;
        let (drain, drain_counters) = (self.close_window(window)?, self.take_counters());
        self.require_at_most("drain_added_outage_ms", drain.get_longest_outage_ms() - baseline_ms, 10.0);
        self.add_figure("drain_time_s", convert_to_seconds(drain_time), None);
        self.require_at_most(
            "drain_copy_count",
            drain_counters.copies as f64,
            (replica_count as f64 * 1.1).ceil(),
        );
        self.require_at_most(
            "replicas_left_on_drained_server",
            self.list_partitions(store).len() as f64,
            0.0,
        );
        self.require_at_most("failover_count", (counters.failovers + drain_counters.failovers) as f64, 0.0);
        Ok(())
    }

    /// Drains a backup of the hottest partition, and measures that partition while it is copied. The oracles
    /// compare the new replica with the reference, which proves that it missed no write. The drained backup is
    /// the one that leaves the primary the most copies to send.
    pub(super) fn run_partition_copy(&mut self) -> ScriptResult {
        let partition = self.watched_partitions[0];
        if self.benchmark.size == FleetSize::Small {
            self.add_hot_writes(partition, 0.1);
            // The balancer would leave the primary of the hot partition no other partition to send.
            self.execute_admin_request(&AdminRequest::SetBalancePaused { is_paused: true })?;
        }
        self.start_load(90 * SECOND)?;
        let window = self.open_window(false);
        self.get_load().set_partition_included(window, partition, true);
        self.run_for(self.select_by_size(3, 10) * SECOND)?;
        let baseline = self.close_window(window)?;
        let Configuration { primary, backups, targets: old_targets, .. } =
            self.get_configuration(partition).clone();
        let count_copies = |store| {
            let partitions = self.list_partitions(store).into_iter();
            partitions.filter(|&other| self.get_configuration(other).primary == primary).count()
        };
        let choices = backups.iter().map(|backup| (count_copies(backup.store), backup.store));
        let (copy_count, store) = choices.max().expect("a partition has a backup");
        self.add_figure("copy_count_of_the_sender", copy_count as f64, None);
        self.drain_server(store)?;
        self.wait_until("the copy starts", 60 * SECOND, |fleet| {
            fleet.get_configuration(partition).targets != old_targets
        })?;
        self.add_marker(format!("the copy of partition {partition} starts"));
        let window = self.open_window(false);
        self.get_load().set_partition_included(window, partition, true);
        let copy_time = self.wait_until("the copy finishes", 60 * SECOND, |fleet| {
            fleet.is_complete(fleet.get_configuration(partition))
        })?;
        self.add_marker("the copy ends".to_owned());
        let result = self.close_window(window)?;
        self.require_at_least(
            "partition_writes_per_s",
            result.summary.writes.count as f64 / result.summary.duration_s,
            2_000.0,
        );
        let megabytes = self.benchmark.padding.replica_bytes as f64 / 1e6;
        self.require_at_least("copy_rate_mb_per_s", megabytes / convert_to_seconds(copy_time), 100.0);
        self.require_unaffected_latency(&result, &baseline);
        Ok(())
    }

    /// Adds writes of one key of `partition`, whose rate is `share` times that of the other requests.
    pub(super) fn add_hot_writes(&mut self, partition: PartitionId, share: f64) {
        let (workload, partition_count) = (&mut self.traffic.0, self.plan.topology.partition_count);
        let template = workload.services[0].clone();
        let operations = OperationWeights { read: 0.0, ..template.operations };
        let mut services = (0..).map(|index| Service {
            name: format!("hot-{index}"),
            share,
            key_count: 1,
            operations,
            ..template.clone()
        });
        let service = services.find(|service| {
            let candidate = Workload { services: vec![service.clone()], ..workload.clone() };
            let operation = Generator::new(&candidate, 0, 1.0, None).generate_operation(0, &mut Vec::new());
            get_partition(operation.slot, partition_count) == partition
        });
        workload.services.extend(service);
    }

    pub(super) fn run_scale_out(&mut self) -> ScriptResult {
        self.lower_rate(20, "the whole run");
        self.start_load(600 * SECOND)?;
        let baseline = self.measure_for(10 * SECOND)?;
        self.take_counters();
        let (topology, joining_count) = (&self.plan.topology, self.benchmark.joining_server_count);
        self.add_marker(format!("{joining_count} servers join"));
        let window = self.open_window(true);
        self.simulation.start_nodes(self.simulation.world.machines.len())?;
        self.wait_until("the first copy starts", 30 * SECOND, |fleet| {
            !fleet
                .simulation
                .cluster
                .map
                .partitions
                .iter()
                .all(|configuration| fleet.is_complete(configuration))
        })?;
        let copy_time = self.wait_until_settled(500 * SECOND)?;
        self.add_marker("no move is pending".to_owned());
        let (result, counters) = (self.close_window(window)?, self.take_counters());
        let minimum_count =
            (3 * topology.partition_count as usize * joining_count).div_ceil(topology.server_count);
        self.require_at_most("copy_count", counters.copies as f64, 1.1 * minimum_count as f64);
        self.add_figure("role_swap_count", counters.role_swaps as f64, None);
        self.add_figure("copy_time_s", convert_to_seconds(copy_time), None);
        self.require_unaffected_latency(&result, &baseline);
        let status = self.fetch_status()?;
        self.require_even_counts(
            "replica_count_spread",
            status.servers.iter().map(|server| server.replica_count),
        );
        self.run_for(self.select_by_size(30, 10) * SECOND)?;
        let counters = self.take_counters();
        self.require_at_most("later_move_count", (counters.copies + counters.role_swaps) as f64, 0.0);
        Ok(())
    }

    fn drain_server(&mut self, store: StoreId) -> ScriptResult {
        self.add_marker(format!("drain {}", self.simulation.world.get_name(self.find_machine(store))));
        self.execute_admin_request(&AdminRequest::Drain { server: store.to_string() }).map(drop)
    }

    fn require_unaffected_latency(&mut self, result: &WindowResult, baseline: &WindowResult) {
        self.require_low_latency(result);
        let (summary, baseline) = (&result.summary, &baseline.summary);
        self.require_at_most(
            "read_p99_ratio",
            summary.reads.latency.p99_ms / baseline.reads.latency.p99_ms,
            1.25,
        );
        self.require_at_most(
            "write_p99_ratio",
            summary.writes.latency.p99_ms / baseline.writes.latency.p99_ms,
            1.25,
        );
    }
}
