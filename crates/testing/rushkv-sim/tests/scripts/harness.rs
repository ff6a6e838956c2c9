//! Drives a simulation with one partition step by step.

use rushkv_check::history::{Outcome, Reply, Request};
use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_replication::ReplicaStatus;
use rushkv_sim::Simulation;
use rushkv_sim::driver::{Endpoint, Hardware, LinkEffect, LinkRule, MICROSECOND, MILLISECOND, SECOND, Time};
use rushkv_sim::plan::{Fault, FaultKind, Load, Plan, Rollback, StopKind, Target, Topology, Tuning};
use rushkv_sim::report::Violation;
use rushkv_sim::swarm::draw_plan;
use rushkv_sim::trace::{Recorder, Recording};
use rushkv_types::{Configuration, Instant, PartitionId};

pub const MANAGERS: [Endpoint; 3] = [0, 1, 2];
pub const CRASH: FaultKind = FaultKind::Stop(StopKind::Crash);
pub const POWER_LOSS: FaultKind = FaultKind::Stop(StopKind::PowerLoss);

const LEASE_MS: u64 = 40;
/// Each script runs with this many latency seeds.
const SEED_COUNT: u64 = 4;
const WAIT_TIMEOUT: Time = 10 * SECOND;
/// Shorter than any network latency, so that a script acts before the next message arrives.
const POLL_INTERVAL: Time = 50 * MICROSECOND;

const HARDWARE: Hardware = Hardware {
    network_latency_us: 300,
    link_bytes_per_us: 1_250,
    sync_latency_us: 500,
    read_latency_us: 100,
    disk_bytes_per_us: 1_000,
    event_cost_ns: 1_000,
    execution_cost_ns: 0,
    socket_buffer_bytes: 64 << 10,
    fragmentation_percent: 0,
    calibration: None,
};

pub struct Script {
    pub simulation: Simulation,
    plan: Plan,
    fault_end_time: Time,
}

/// Returns a plan with three servers, the product's default timeouts and no faults.
fn create_plan(seed: u64) -> Plan {
    let tuning = Tuning {
        lease_period_ms: 0,
        min_failure_timeout_ms: 24,
        max_failure_timeout_ms: 120,
        takeover_delay_ms: 1_000,
        idle_timeout_ms: 2_000,
        heartbeat_interval_ms: 200,
        checkpoint_bytes: 1 << 20,
        checkpoint_interval_ms: 20_000,
        retained_log_bytes: 1 << 20,
        segment_bytes: 64 << 10,
        max_spare_segments: 2,
        chunk_bytes: 256,
        copy_rate: 32 << 20,
        digest_interval_ms: 600_000,
        cache_bytes: 4 << 20,
        page_elements: 64,
        connection_output_bytes: 1 << 20,
        max_waiting_requests: 4_096,
        max_requests_per_turn: 1_024,
        hold_timeout_ms: 4_000,
        write_timeout_ms: 10_000,
        reply_timeout_ms: None,
        election_timeout_ms: 200,
        absence_timeout_ms: 1_000,
        replacement_timeout_ms: 60_000,
        stability_period_ms: 2_000,
        manager_checkpoint_bytes: 64 << 10,
        manager_retained_entry_count: 1_024,
        placement_group_size: None,
        has_map_relays: false,
        record_grace_period_ms: None,
    };
    let load = Load {
        native_client_count: 2,
        stock_client_count: 2,
        read_only_client_count: 0,
        sequential_client_count: 0,
        library_pauses: None,
        has_surges: false,
        burst_interval_us: 10_000,
        max_burst_size: 1,
        max_pending_count: 2,
        call_timeout_ms: 15_000,
        expiry_margin_ms: None,
        hash_key_count: 4,
        max_value_bytes: 0,
        has_streams: false,
        has_field_expiry: false,
    };
    let topology = Topology {
        manager_count: MANAGERS.len(),
        server_count: 3,
        servers_per_host: 1,
        zone_count: 1,
        partition_count: 1,
    };
    // The oracles keep the payloads that `accept_data_loss` needs only if `lost_partition` is set.
    Plan {
        topology,
        hardware: HARDWARE,
        tuning,
        load,
        has_upgrade: false,
        upgrade_source: Default::default(),
        rollback: None,
        lost_partition: Some(PartitionId(0)),
        faults: Vec::new(),
        outages: Vec::new(),
        ..draw_plan(seed)
    }
}

/// Selects a lease of the recommended length.
pub fn use_lease(plan: &mut Plan) {
    plan.tuning.lease_period_ms = LEASE_MS;
}

/// Makes a lease outlast the detection of a failure, so that only the fence separates two primaries.
pub fn use_long_lease(plan: &mut Plan) {
    plan.tuning.lease_period_ms = 300;
}

#[track_caller]
fn expect_no_violation<T>(result: Result<T, Violation>) -> T {
    match result {
        Ok(value) => value,
        Err(violation) => panic!("{violation}"),
    }
}

/// Runs `steps` on a healthy cluster that has served some load and is now idle.
pub fn run_script(steps: impl Fn(&mut Script)) {
    run_adjusted_script(|_| {}, steps);
}

/// The same as [`run_script`], with a plan that `adjust_plan` has changed.
pub fn run_adjusted_script(adjust_plan: impl Fn(&mut Plan), steps: impl Fn(&mut Script)) {
    for seed in 1..=SEED_COUNT {
        println!("seed {seed}");
        let mut script = Script::start_cluster(seed, &adjust_plan);
        steps(&mut script);
        script.check_final_state();
    }
}

impl Script {
    pub fn start_cluster(seed: u64, adjust_plan: impl Fn(&mut Plan)) -> Self {
        Self::start_prepared_cluster(seed, adjust_plan, |_| {})
    }

    /// Like [`Self::start_cluster`], but calls `prepare_simulation` before any node starts.
    pub fn start_prepared_cluster(
        seed: u64,
        adjust_plan: impl Fn(&mut Plan),
        prepare_simulation: impl FnOnce(&mut Simulation),
    ) -> Self {
        let mut plan = create_plan(seed);
        adjust_plan(&mut plan);
        let mut simulation = Simulation::new(&plan, Recording::Nothing, &Recorder::default());
        prepare_simulation(&mut simulation);
        let machine_count = simulation.world.machines.len();
        expect_no_violation(simulation.start_nodes(machine_count));
        expect_no_violation(simulation.create_cluster(&plan, machine_count));
        simulation.injector.begin_fault_phase(&mut simulation.world, Time::MAX);
        let mut script = Self { simulation, plan, fault_end_time: 0 };
        script.check_service();
        script.run_load(500);
        script.run_for(100);
        script
    }

    pub fn check_final_state(&mut self) {
        self.set_load_enabled(false);
        expect_no_violation(self.simulation.run_until(self.fault_end_time.max(self.simulation.world.now)));
        self.check_service();
        expect_no_violation(self.simulation.wait_for_health());
        expect_no_violation(self.simulation.check_retention());
        expect_no_violation(self.simulation.read_all_keys());
        expect_no_violation(self.simulation.check_client_history(&self.plan));
    }

    /// Requires a write and a read to complete within 10 s.
    #[track_caller]
    pub fn check_service(&mut self) {
        assert!(expect_no_violation(self.simulation.check_service(1)), "the partition has no intact member");
    }

    #[track_caller]
    pub fn run_for(&mut self, duration_ms: u64) {
        expect_no_violation(self.simulation.run_until(self.simulation.world.now + duration_ms * MILLISECOND));
    }

    pub fn set_load_enabled(&mut self, is_enabled: bool) {
        self.simulation.clients.set_load_enabled(&mut self.simulation.world, is_enabled);
    }

    pub fn run_load(&mut self, duration_ms: u64) {
        self.set_load_enabled(true);
        self.run_for(duration_ms);
        self.set_load_enabled(false);
    }

    /// Runs until `condition` holds, and returns the elapsed milliseconds.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> u64 {
        let start_time = self.simulation.world.now;
        while !condition(self) {
            let now = self.simulation.world.now;
            assert!(
                now < start_time + WAIT_TIMEOUT,
                "the condition is still false: {:?}",
                self.get_configuration()
            );
            expect_no_violation(self.simulation.run_until(now + POLL_INTERVAL));
        }
        (self.simulation.world.now - start_time) / MILLISECOND
    }

    /// Runs until the next hit of the probe `name`, and returns the elapsed milliseconds.
    #[track_caller]
    pub fn wait_for_probe(&mut self, name: &str) -> u64 {
        let hit_count = self.count_probe(name);
        self.wait_until(|script| script.count_probe(name) > hit_count)
    }

    /// Runs for `duration_ms`, and requires `condition` to hold throughout.
    #[track_caller]
    pub fn assert_throughout(&mut self, duration_ms: u64, condition: impl Fn(&Self) -> bool) {
        let end_time = self.simulation.world.now + duration_ms * MILLISECOND;
        let elapsed_ms =
            self.wait_until(|script| script.simulation.world.now >= end_time || !condition(script));
        assert!(
            elapsed_ms >= duration_ms,
            "the condition became false after {elapsed_ms} of {duration_ms} ms"
        );
    }

    pub fn inject_fault(&mut self, machines: &[Endpoint], kind: FaultKind, duration_ms: u64) {
        self.reserve_fault_time(duration_ms);
        let get_target = |&machine: &Endpoint| {
            machine.checked_sub(MANAGERS.len()).map_or(Target::Manager(machine), Target::Server)
        };
        let target = Target::Union(machines.iter().map(get_target).collect());
        let (injector, mut scope) = self.simulation.get_injector();
        injector.inject_fault_now(&mut scope, Fault { at_ms: 0, trigger: None, target, kind, duration_ms });
    }

    /// Applies `effect` to what `sources` send to `destinations`.
    pub fn impair_link(
        &mut self,
        sources: &[Endpoint],
        destinations: &[Endpoint],
        effect: LinkEffect,
        duration_ms: u64,
    ) {
        let end_time = self.reserve_fault_time(duration_ms);
        let (mut sources, mut destinations) = (sources.to_vec(), destinations.to_vec());
        sources.sort_unstable();
        destinations.sort_unstable();
        let rule = LinkRule { sources, destinations, is_one_way: true, effect, end_time };
        self.simulation.world.network.rules.push(rule);
    }

    /// Drops the frames between `first` and `second` in both directions.
    pub fn cut_link(&mut self, first: &[Endpoint], second: &[Endpoint], duration_ms: u64) {
        self.impair_link(first, second, LinkEffect::Drop, duration_ms);
        self.impair_link(second, first, LinkEffect::Drop, duration_ms);
    }

    fn reserve_fault_time(&mut self, duration_ms: u64) -> Time {
        let end_time = self.simulation.world.now + duration_ms * MILLISECOND;
        self.fault_end_time = self.fault_end_time.max(end_time);
        end_time
    }

    /// Freezes `backup` for `duration_ms`, and commits writes without it.
    pub fn evict_backup(&mut self, backup: Endpoint, duration_ms: u64) {
        self.inject_fault(&[backup], FaultKind::Freeze, duration_ms);
        self.execute_command("SET {s}:eviction 1");
        self.execute_command("SET {s}:eviction 2");
        assert!(!self.list_members().contains(&backup));
    }

    /// Stops all members, recovers the partition from an evicted replica, and waits for three members.
    pub fn accept_data_loss(&mut self) {
        expect_no_violation(self.simulation.run_data_loss_phase(&self.plan, PartitionId(0)));
        assert_eq!(self.count_probe("manager_data_loss_accepted"), 1);
        self.wait_until(|script| {
            script.simulation.cluster.get_servers().all(|server| script.is_verified_member(server))
        });
    }

    /// Returns the nodes of `rollback` to earlier disks, and waits until the cluster serves.
    pub fn run_rollback_phase(&mut self, rollback: Rollback) {
        expect_no_violation(self.simulation.run_rollback_phase(&self.plan, rollback));
    }

    /// Sends `command` from the auditor, a native client, and returns the index of the operation.
    pub fn submit_command(&mut self, command: &str) -> usize {
        let Simulation { clients, world, .. } = &mut self.simulation;
        clients.submit_audit_request(world, Request::Command(command.to_owned()))
    }

    pub fn is_finished(&self, operation: usize) -> bool {
        self.simulation.clients.get_outcome(operation).is_some()
    }

    #[track_caller]
    pub fn wait_for_reply(&mut self, operation: usize) -> String {
        self.wait_until(|script| script.is_finished(operation));
        match self.simulation.clients.get_outcome(operation) {
            Some(Outcome::Completed { reply: Reply::Text(text), .. }) => text.clone(),
            Some(Outcome::Completed { reply, .. }) => reply.to_string(),
            outcome => panic!("the operation ended with {outcome:?}; expected a reply"),
        }
    }

    #[track_caller]
    pub fn execute_command(&mut self, command: &str) -> String {
        let operation = self.submit_command(command);
        self.wait_for_reply(operation)
    }

    /// Repeats `request` until a server that reaches the managers forwards it.
    pub fn execute_admin_request(&mut self, request: &AdminRequest) -> AdminReply {
        let mut results =
            (0..10).map(|_| expect_no_violation(self.simulation.execute_admin_request(request)));
        results.find_map(Result::ok).expect("no attempt received a reply")
    }

    pub fn get_auditor(&self) -> Endpoint {
        self.simulation.world.machines.len() + self.plan.load.count_clients()
    }

    /// Returns the latest configuration that any manager has applied.
    pub fn get_configuration(&self) -> &Configuration {
        &self.simulation.cluster.map.partitions[0]
    }

    /// Returns the machines of the members: the primary, then the backups in succession order.
    pub fn list_members(&self) -> Vec<Endpoint> {
        let Simulation { cluster, world, .. } = &self.simulation;
        self.get_configuration()
            .iter_members()
            .filter_map(|member| cluster.find_store(world, member.store))
            .collect()
    }

    #[track_caller]
    pub fn get_members(&self) -> [Endpoint; 3] {
        self.list_members().try_into().expect("the partition has three members")
    }

    pub fn get_primary(&self) -> Endpoint {
        self.list_members()[0]
    }

    /// Returns whether the process that runs on `machine` is a member.
    pub fn is_verified_member(&self, machine: Endpoint) -> bool {
        let member =
            self.simulation.cluster.get_replicator(machine).map(|replicator| replicator.get_member());
        self.get_configuration().iter_members().any(|other| Some(other) == member)
    }

    pub fn find_replica(&self, machine: Endpoint) -> Option<ReplicaStatus> {
        self.simulation.cluster.get_replicator(machine)?.inspect_replica(PartitionId(0))
    }

    #[track_caller]
    pub fn get_replica(&self, machine: Endpoint) -> ReplicaStatus {
        self.find_replica(machine).expect("the server is running and has a replica")
    }

    pub fn has_lease(&self, machine: Endpoint) -> bool {
        let Simulation { cluster, world, .. } = &self.simulation;
        let now = world.clocks[machine].read_monotonic(world.now);
        cluster.get_replicator(machine).is_some_and(|replicator| replicator.has_lease(PartitionId(0), now))
    }

    /// Returns whether `machine` holds a lease. Without leases, returns whether its backups have confirmed it within
    /// the length of one.
    pub fn is_serving_primary(&self, machine: Endpoint) -> bool {
        let Simulation { cluster, world, .. } = &self.simulation;
        let margin = if self.plan.tuning.lease_period_ms == 0 { LEASE_MS * MILLISECOND } else { 0 };
        let arrival = Instant(world.clocks[machine].read_monotonic(world.now).0.saturating_sub(margin));
        cluster
            .get_replicator(machine)
            .is_some_and(|replicator| replicator.has_lease(PartitionId(0), arrival))
    }

    pub fn is_serving(&self) -> bool {
        self.simulation.cluster.get_servers().any(|machine| self.is_serving_primary(machine))
    }

    pub fn count_probe(&self, name: &str) -> u64 {
        self.simulation.world.probe_counts.get(name).copied().unwrap_or(0)
    }
}
