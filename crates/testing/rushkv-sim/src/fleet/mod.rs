//! Scripted scenarios at production scale, with the product's default settings.
//!
//! A script drives a [`Fleet`]: it starts the open-loop load, injects faults, measures the requests of chosen
//! periods and partitions in windows, and records figures. A figure that misses its target is a violation.
//!
//! Every reply is validated, and three more clients record a history that is checked at the end. The oracles
//! check all configurations, and the replicas of the watched partitions, at which the faults are aimed.

mod balance;
mod copies;
mod costs;
mod failures;
mod profiles;
mod report;
mod restarts;
mod slow_servers;
mod stalling_machines;
mod steady;
mod trials;

pub use profiles::HardwareProfile;
pub(crate) use profiles::slow_down_processors;
pub use report::{Bound, Figure, FleetReport};
use rushkv_check::workload::{Generator, Workload};
use rushkv_manager::admin::{AdminReply, AdminRequest, ClusterStatus, Counters};
use rushkv_types::{Configuration, PartitionId, Random, StoreId, get_partition};

use crate::clients::{OpenLoopLoad, WindowId, WindowResult};
use crate::driver::{Endpoint, MILLISECOND, SECOND, Time};
use crate::plan::{Benchmark, Fault, FaultKind, Plan, Target};
use crate::report::{Violation, ViolationKind};
use crate::scenarios::{FleetSize, Scenario};
use crate::simulation::Simulation;

const WORKLOAD_JSON: &str = include_str!("../../../../../workloads/peak.json");
/// The time that the clients get to connect and to learn the routes.
const WARM_UP_DURATION: Time = 300 * MILLISECOND;
const POLL_INTERVAL: Time = 10 * MILLISECOND;
const ADMIN_ATTEMPT_COUNT: usize = 20;

type ScriptResult<T = ()> = Result<T, Violation>;

fn load_peak_workload() -> Workload {
    Workload::parse_json(WORKLOAD_JSON).expect("the embedded workload is valid")
}

/// Returns the partitions whose replicas the oracles check. The first is the hottest under the peak workload.
pub(crate) fn list_watched_partitions(plan: &Plan) -> Vec<PartitionId> {
    // The oracles cost about as much per partition as the product does. Trials need a choice of servers.
    let scenario = plan.benchmark.as_ref().map(|benchmark| benchmark.scenario);
    let has_no_faults =
        matches!(scenario, Some(Scenario::Fleet | Scenario::Endurance | Scenario::ShiftingLoad));
    let (partition_count, watched_count) =
        (plan.topology.partition_count, if has_no_faults { 16 } else { 64 });
    let (mut generator, mut counts) =
        (Generator::new(&load_peak_workload(), 0, 1.0, None), vec![0; partition_count as usize]);
    for _ in 0..20_000 {
        let operation = generator.generate_operation(0, &mut Vec::new());
        counts[get_partition(operation.slot, partition_count)] += 1;
    }
    let hottest = PartitionId::iter_all(partition_count)
        .max_by_key(|&partition| counts[partition])
        .expect("a plan has a partition");
    let others =
        PartitionId::iter_all(partition_count).step_by((partition_count / watched_count).max(4) as usize);
    [hottest].into_iter().chain(others.filter(|&partition| partition != hottest)).collect()
}

fn convert_to_ms(time: Time) -> f64 {
    time as f64 / MILLISECOND as f64
}

fn convert_to_seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}

/// A cluster under open-loop load, and the report that its script fills.
struct Fleet<'a> {
    simulation: &'a mut Simulation,
    plan: &'a Plan,
    benchmark: &'a Benchmark,
    watched_partitions: Vec<PartitionId>,
    random: Random,
    /// The current workload and rate.
    traffic: (Workload, u64),
    /// The window of all requests, and its start.
    measurement: Option<(WindowId, Time)>,
    /// The counters at the previous call of [`Fleet::take_counters`].
    counters: Counters,
    report: FleetReport,
}

impl Simulation {
    /// Runs the script of `benchmark.scenario`. The caller checks the targets in the report.
    pub fn run_fleet_scenario(&mut self, plan: &Plan, benchmark: &Benchmark) -> ScriptResult<FleetReport> {
        self.world.machines.iter_mut().for_each(|machine| machine.device.padding = Some(benchmark.padding));
        let founding_machine_count = self.world.machines.len() - benchmark.joining_server_count;
        self.start_nodes(founding_machine_count)?;
        self.create_cluster(plan, founding_machine_count)?;
        let counters = self.wait_for_health()?.counters;
        self.injector.begin_fault_phase(&mut self.world, Time::MAX);
        let mut fleet = Fleet {
            simulation: self,
            plan,
            benchmark,
            watched_partitions: list_watched_partitions(plan),
            random: Random::new(!plan.seed),
            traffic: (load_peak_workload(), benchmark.rate_ops_per_s),
            measurement: None,
            counters,
            report: FleetReport::default(),
        };
        fleet.describe_cluster();
        fleet.wait_for_checkpoints()?;
        fleet.run_script()?;
        fleet.finish_run()
    }
}

impl Fleet<'_> {
    fn run_script(&mut self) -> ScriptResult {
        match self.benchmark.scenario {
            Scenario::Swarm
            | Scenario::OutageSwarm
            | Scenario::TimeoutSwarm
            | Scenario::DelaySwarm
            | Scenario::StandbySwarm => {
                unreachable!("a swarm plan has no benchmark")
            }
            Scenario::Fleet => self.run_peak(),
            Scenario::FrozenBackup => self.run_frozen_backup(),
            Scenario::FrozenPrimary => self.run_frozen_primary(),
            Scenario::StalledDisk => self.run_stalled_disk(),
            Scenario::ServerLoss => self.run_server_loss(),
            Scenario::Maintenance => self.run_maintenance(),
            Scenario::ManagersDown => self.run_managers_down(),
            Scenario::LeaderLoss => self.run_leader_loss(),
            Scenario::DoubleFailure => self.run_double_failure(),
            Scenario::PartitionCopy => self.run_partition_copy(),
            Scenario::ScaleOut => self.run_scale_out(),
            Scenario::Rebalance => self.run_rebalance(),
            Scenario::ShiftingLoad => self.run_shifting_load(),
            Scenario::Overload => self.run_overload(),
            Scenario::Endurance => self.run_endurance(),
            Scenario::FlappingServer => self.run_flapping_server(),
            Scenario::PausingServer => self.run_pausing_server(),
            Scenario::SlowServer => self.run_slow_server(),
            Scenario::ZoneLoss => self.run_zone_loss(),
            Scenario::PowerLoss => self.run_power_loss(),
            Scenario::OverlappingRestarts => self.run_overlapping_restarts(),
            Scenario::Fleet1000 | Scenario::Fleet3000 => self.run_large_fleet(),
            Scenario::SmallMachines => self.run_small_machines(),
            Scenario::StallingMachines => self.run_stalling_machines(),
            Scenario::HotServer => self.run_hot_server(),
            Scenario::FullRestart => self.run_full_restart(),
        }
    }

    fn describe_cluster(&mut self) {
        let (topology, benchmark) = (&self.plan.topology, self.benchmark);
        self.report.notes.push(format!(
            "{} servers, {} managers, {} partitions of {} MB accounted, {} ops/s at the full rate",
            topology.server_count - benchmark.joining_server_count,
            topology.manager_count,
            topology.partition_count,
            benchmark.padding.replica_bytes / 1_000_000,
            benchmark.rate_ops_per_s
        ));
    }

    /// Stops the load, and runs the final audit.
    fn finish_run(mut self) -> ScriptResult<FleetReport> {
        let (window, _) = self.measurement.expect("every script starts the load");
        let (load, world) =
            (self.simulation.open_loop.as_mut().expect("the load has started"), &mut self.simulation.world);
        load.stop_arrivals();
        self.simulation.clients.set_load_enabled(world, false);
        let result = self.close_window(window)?;
        // These scenarios exceed the capacity on purpose.
        let target = (!matches!(self.benchmark.scenario, Scenario::Overload | Scenario::HotServer))
            .then_some(Bound::AtMost(0.0));
        self.add_figure("failed_request_count", result.count_failures() as f64, target);
        self.report.measurement = result.measurement;
        let servers = &self.simulation.world.machines[self.plan.topology.manager_count..];
        self.report.measurement.include_servers(servers.iter().map(|server| server.name.clone()));
        self.simulation.read_all_keys()?;
        self.simulation.check_client_history(self.plan)?;
        Ok(self.report)
    }

    fn get_time(&self) -> Time {
        self.simulation.world.now
    }

    /// Returns the value for the size of the run.
    fn select_by_size<T>(&self, full: T, small: T) -> T {
        if self.benchmark.size == FleetSize::Full { full } else { small }
    }

    /// Returns the length of the steady phase, whose default depends on the size of the run.
    fn select_steady_duration(&self, full_s: u64, small_s: u64) -> Time {
        self.benchmark.duration_s.unwrap_or(self.select_by_size(full_s, small_s)) * SECOND
    }

    fn add_figure(&mut self, name: &str, value: f64, target: Option<Bound>) {
        self.report.figures.push(Figure { name: name.to_owned(), value, target });
    }

    fn require_at_most(&mut self, name: &str, value: f64, limit: f64) {
        self.add_figure(name, value, Some(Bound::AtMost(limit)));
    }

    fn require_at_least(&mut self, name: &str, value: f64, limit: f64) {
        self.add_figure(name, value, Some(Bound::AtLeast(limit)));
    }

    fn add_marker(&mut self, label: String) {
        let start_time = self.measurement.map_or(self.get_time(), |(_, start_time)| start_time);
        self.report.markers.push((convert_to_seconds(self.get_time() - start_time), label));
    }

    fn get_load(&mut self) -> &mut OpenLoopLoad {
        self.simulation.open_loop.as_mut().expect("the load has started")
    }

    /// Starts the load and the measurement. `max_duration` bounds the script, and sets the resolution of
    /// the timeline.
    fn start_load(&mut self, max_duration: Time) -> ScriptResult {
        self.simulation.create_open_loop_load(self.plan, self.benchmark);
        self.apply_traffic();
        self.simulation.clients.set_load_enabled(&mut self.simulation.world, true);
        self.run_for(WARM_UP_DURATION)?;
        let now = self.get_time();
        self.measurement = Some((self.get_load().open_window(now..now + max_duration, true), now));
        Ok(())
    }

    /// Sends `self.traffic` from now on, if the load has started.
    fn apply_traffic(&mut self) {
        if let Some(load) = &mut self.simulation.open_loop {
            load.set_traffic(&mut self.simulation.world, &self.traffic.0, self.traffic.1, &mut self.random);
        }
    }

    fn set_rate(&mut self, rate_ops_per_s: u64) {
        self.traffic.1 = rate_ops_per_s;
        self.apply_traffic();
    }

    /// Divides the full rate by `divisor` for a `phase` that is too long to simulate otherwise.
    fn lower_rate(&mut self, divisor: u64, phase: &str) {
        let rate = self.benchmark.rate_ops_per_s.div_ceil(self.select_by_size(divisor, 2));
        self.set_rate(rate);
        self.report.notes.push(format!("the rate is lowered to {rate} ops/s for {phase}"));
    }

    /// Starts to measure all requests, or if `has_all_partitions` is false those of partitions yet to be
    /// included.
    fn open_window(&mut self, has_all_partitions: bool) -> WindowId {
        let now = self.get_time();
        self.get_load().open_window(now..now + 3_600 * SECOND, has_all_partitions)
    }

    /// Ends a window, and runs until its requests have finished or timed out.
    fn close_window(&mut self, window: WindowId) -> ScriptResult<WindowResult> {
        let now = self.get_time();
        self.get_load().end_window(window, now);
        let timeout = self.plan.load.call_timeout_ms * MILLISECOND + SECOND;
        self.wait_until("every request finishes", timeout, |fleet| {
            fleet.get_load().is_window_drained(window)
        })?;
        let load = self.simulation.open_loop.as_mut().expect("the load has started");
        Ok(load.take_window(window, &self.simulation.world))
    }

    /// Measures all requests for `duration`.
    fn measure_for(&mut self, duration: Time) -> ScriptResult<WindowResult> {
        let window = self.open_window(true);
        self.run_for(duration)?;
        self.close_window(window)
    }

    fn run_for(&mut self, duration: Time) -> ScriptResult {
        self.simulation.run_until(self.get_time() + duration)
    }

    /// Runs until `condition` holds, and returns the elapsed time. Exceeding `timeout` is a violation.
    fn wait_until(
        &mut self,
        description: &str,
        timeout: Time,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> ScriptResult<Time> {
        let start_time = self.get_time();
        while !condition(self) {
            if self.get_time() - start_time >= timeout {
                let message = format!("timeout after {} s waiting until {description}", timeout / SECOND);
                return Err(Violation::new(ViolationKind::Convergence, None, message));
            }
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(self.get_time() - start_time)
    }

    /// Runs until the cluster is healthy and no move is pending. Returns the time until the last change of
    /// the map. It polls the map rather than `admin status`, whose large replies would disturb the gateways.
    fn wait_until_settled(&mut self, timeout: Time) -> ScriptResult<Time> {
        let (start_time, mut revision) = (self.get_time(), 0);
        let (mut change_time, mut is_complete) = (start_time, false);
        loop {
            let remaining = (start_time + timeout).saturating_sub(self.get_time());
            let earliest_time = self.get_time() + POLL_INTERVAL;
            self.wait_until("no move is pending", remaining, |fleet| {
                let map = &fleet.simulation.cluster.map;
                if std::mem::replace(&mut revision, map.revision) != map.revision {
                    change_time = fleet.get_time();
                    is_complete = map.partitions.iter().all(|configuration| {
                        fleet.is_complete(configuration) && configuration.preferred_primary.is_none()
                    });
                }
                is_complete && fleet.get_time() >= earliest_time.max(change_time + 500 * MILLISECOND)
            })?;
            let status = self.fetch_status()?;
            if status.healthy && status.pending_moves == 0 {
                return Ok(change_time - start_time);
            }
            self.run_for(500 * MILLISECOND)?;
        }
    }

    /// Returns whether the members of `configuration` are its three targets, in their current incarnations.
    fn is_complete(&self, configuration: &Configuration) -> bool {
        let map = &self.simulation.cluster.map;
        (configuration.targets.len(), configuration.backups.len()) == (3, 2)
            && configuration
                .iter_members()
                .all(|member| configuration.targets.contains(&member.store) && map.is_current(member))
    }

    /// Runs without load until every replica has had a checkpoint, which makes its size known and its log
    /// insufficient for a new replica. The balancer must not see the sizes while only some are known.
    fn wait_for_checkpoints(&mut self) -> ScriptResult {
        self.execute_admin_request(&AdminRequest::SetBalancePaused { is_paused: true })?;
        for _ in 0..30 {
            if self.fetch_status()?.partitions.iter().all(|partition| partition.size_bytes > 0) {
                return self
                    .execute_admin_request(&AdminRequest::SetBalancePaused { is_paused: false })
                    .map(drop);
            }
            self.run_for(2 * SECOND)?;
        }
        Err(Violation::new(
            ViolationKind::Convergence,
            None,
            "partitions report no size after 60 s".to_owned(),
        ))
    }

    /// Repeats `request` until it takes effect.
    fn execute_admin_request(&mut self, request: &AdminRequest) -> ScriptResult<AdminReply> {
        let mut last_result = Err(String::new());
        for _ in 0..ADMIN_ATTEMPT_COUNT {
            last_result = self.simulation.execute_admin_request(request)?;
            match last_result {
                Ok(reply @ (AdminReply::Done { .. } | AdminReply::Status(_))) => return Ok(reply),
                _ => self.run_for(100 * MILLISECOND)?,
            }
        }
        Err(Violation::new(
            ViolationKind::Availability,
            None,
            format!("{request:?} returned {last_result:?}"),
        ))
    }

    fn fetch_status(&mut self) -> ScriptResult<Box<ClusterStatus>> {
        match self.execute_admin_request(&AdminRequest::Status)? {
            AdminReply::Status(status) => Ok(status),
            reply => Err(Violation::new(
                ViolationKind::ClientProtocol,
                None,
                format!("admin status returned {reply:?}"),
            )),
        }
    }

    /// Returns the reconfigurations since the previous call.
    fn take_counters(&mut self) -> Counters {
        // On slowed processors, a server that relays `admin status` stalls for long enough to lose its roles.
        let cluster = &self.simulation.cluster;
        let managers = cluster.get_managers().filter_map(|machine| cluster.get_manager(machine));
        let current =
            managers.max_by_key(|manager| manager.get_map().revision).expect("a manager runs").get_counters();
        let previous = std::mem::replace(&mut self.counters, current);
        Counters {
            evictions: current.evictions - previous.evictions,
            failovers: current.failovers - previous.failovers,
            role_swaps: current.role_swaps - previous.role_swaps,
            copies: current.copies - previous.copies,
        }
    }

    fn inject_fault(&mut self, target: Target, kind: FaultKind, duration: Time) {
        let fault = Fault { at_ms: 0, trigger: None, target, kind, duration_ms: duration / MILLISECOND };
        let (injector, mut scope) = self.simulation.get_injector();
        injector.inject_fault_now(&mut scope, fault);
    }

    fn inject_server_fault(&mut self, store: StoreId, kind: FaultKind, duration: Time) {
        let machine = self.find_machine(store);
        self.add_marker(format!("{kind:?} {}", self.simulation.world.get_name(machine)));
        self.inject_fault(Target::Server(machine - self.plan.topology.manager_count), kind, duration);
    }

    fn find_machine(&self, store: StoreId) -> Endpoint {
        self.simulation.cluster.find_store(&self.simulation.world, store).expect("the store is in the map")
    }

    fn get_configuration(&self, partition: PartitionId) -> &Configuration {
        &self.simulation.cluster.map.partitions[partition]
    }

    /// Returns the partitions of which `store` is a target.
    fn list_partitions(&self, store: StoreId) -> Vec<PartitionId> {
        let partitions = PartitionId::iter_all(self.plan.topology.partition_count);
        partitions.filter(|&partition| self.get_configuration(partition).targets.contains(&store)).collect()
    }

    /// Returns the servers of the first zone.
    fn list_zone_servers(&self) -> Vec<usize> {
        let cluster = &self.simulation.cluster;
        let find_zone = |server| cluster.find_zone(cluster.get_servers().start + server);
        (0..self.plan.topology.server_count).filter(|&server| find_zone(server) == find_zone(0)).collect()
    }

    /// Requires a p99 of at most 5 ms for the reads and for the writes of a window.
    fn require_low_latency(&mut self, result: &WindowResult) {
        self.require_at_most("read_p99_ms", result.summary.reads.latency.p99_ms, 5.0);
        self.require_at_most("write_p99_ms", result.summary.writes.latency.p99_ms, 5.0);
    }
}
