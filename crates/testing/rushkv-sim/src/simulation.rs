//! One simulated cluster with its clients, faults and oracles, and the loop that advances it.

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_types::Random;

use crate::clients::{Clients, OpenLoopLoad, Operator};
use crate::cluster::{Cluster, ClusterNode};
use crate::driver::{Endpoint, MILLISECOND, SECOND, Step, Time, Turn, World};
use crate::faults::{Injector, Scope};
use crate::feed::FeedConsumer;
use crate::oracles::Oracles;
use crate::plan::{Benchmark, Plan};
use crate::report::{Violation, ViolationKind};
use crate::retention::HeldWrites;
use crate::trace::{Recorder, Recording, Trace};
use crate::turn_pool::TurnPool;
use crate::upgrade::VersionOracle;

/// The interval at which [`Simulation::wait_until`] evaluates its condition.
const POLL_INTERVAL: Time = 10 * MILLISECOND;
/// The time for which the operator waits for one reply.
const ADMIN_TIMEOUT: Time = SECOND;
/// A status reply needs hundreds of round trips through the smallest socket buffers.
const STATUS_TIMEOUT: Time = 5 * SECOND;
/// A rebuild waits for a leader, and then has two rounds.
const REBUILD_TIMEOUT: Time = 10 * SECOND;
/// The number of consecutive turns without input and without idle time that counts as a busy loop.
const MAX_SPIN_COUNT: u32 = 10_000;
/// A smaller cluster has too few simultaneous turns to keep other threads busy.
const MIN_PARALLEL_SERVER_COUNT: usize = 100;

const FORBIDDEN_PROBES: [&str; 4] = [
    "manager_frame_invalid",
    "replication_digest_mismatch",
    "replication_invalid_frame",
    "server_protocol_error",
];

/// A running simulation. Scenarios drive it with [`Simulation::run_until`] and inspect its parts.
pub struct Simulation {
    /// The hardware.
    pub world: World,
    /// The nodes.
    pub cluster: Cluster,
    /// The clients and their history.
    pub clients: Clients,
    /// The faults and the process supervisor.
    pub injector: Injector,
    /// The load of a fleet scenario. Its endpoints follow the operator's.
    pub open_loop: Option<OpenLoopLoad>,
    /// The operator is running a recovery that accepts data loss.
    pub is_data_loss_permitted: bool,
    pub(crate) held_writes: Vec<HeldWrites>,
    /// The administrator's client.
    pub operator: Operator,
    /// The consumer of the change feed.
    pub feed: Option<FeedConsumer>,
    /// The publishers and subscribers.
    pub(crate) pubsub: Option<crate::clients::PubSubLoad>,
    pub(crate) oracles: Oracles,
    version_oracle: Option<VersionOracle>,
    turn_pool: TurnPool,
    random: Random,
}

impl Simulation {
    /// Creates the machines and clients of `plan`. No node is running yet.
    pub fn new(plan: &Plan, recording: Recording, recorder: &Recorder) -> Self {
        let mut random = Random::new(plan.seed);
        let cluster = Cluster::new(plan);
        let prefix = if plan.is_standby_cluster { "standby-" } else { "" };
        let machine_names: Vec<_> =
            cluster.list_machine_names().iter().map(|name| format!("{prefix}{name}")).collect();
        let (machine_count, client_count) = (machine_names.len(), Clients::count_endpoints(plan));
        let client_names = (0..client_count - 1).map(|index| format!("client-{index}"));
        let names = machine_names
            .iter()
            .cloned()
            .chain(client_names)
            .chain(["auditor", "operator"].map(String::from));
        let open_loop_count = plan.benchmark.as_ref().map_or(0, |benchmark| benchmark.client_count);
        let names = names.chain((0..open_loop_count).map(|index| format!("bench-{index}")));
        let trace = Trace::new(recording, recorder.clone(), names.collect());
        let mut world = World::new(
            machine_names,
            client_count + 1 + open_loop_count,
            plan.hardware.clone(),
            trace,
            &mut random,
        );
        if let Some(costs) = plan.hardware.calibration.and_then(|calibration| calibration.packet_costs) {
            let host_indexes = (0..world.clocks.len()).map(|endpoint| cluster.find_host(endpoint)).collect();
            world.network.limit_packets(costs, host_indexes);
        }
        Self {
            clients: Clients::new(plan, &world, &mut random),
            injector: Injector::new(plan, random.fork_stream()),
            operator: Operator::new(machine_count + client_count),
            open_loop: None,
            feed: None,
            pubsub: None,
            is_data_loss_permitted: false,
            held_writes: Vec::new(),
            oracles: Oracles::new(plan, machine_count),
            version_oracle: plan.has_upgrade.then(|| VersionOracle::new(&mut world, plan.upgrade_source)),
            // Recorded lines need the order of one thread.
            turn_pool: TurnPool::new(
                plan.topology.server_count,
                plan.topology.server_count >= MIN_PARALLEL_SERVER_COUNT && recording == Recording::Nothing,
            ),
            world,
            cluster,
            random,
        }
    }

    /// Returns the injector together with the parts that it acts on.
    pub fn get_injector(&mut self) -> (&mut Injector, Scope<'_>) {
        (
            &mut self.injector,
            Scope {
                world: &mut self.world,
                cluster: &mut self.cluster,
                operator: &mut self.operator,
                clients: &mut self.clients,
            },
        )
    }

    /// Starts the nodes of the first `machine_count` machines that are not running.
    pub fn start_nodes(&mut self, machine_count: usize) -> Result<(), Violation> {
        let (injector, mut scope) = self.get_injector();
        (0..machine_count).try_for_each(|machine| injector.start_node(&mut scope, machine))
    }

    /// Creates the idle open-loop clients of `benchmark`.
    pub fn create_open_loop_load(&mut self, plan: &Plan, benchmark: &Benchmark) {
        let first_endpoint = self.operator.endpoint + 1;
        self.open_loop =
            Some(OpenLoopLoad::new(&self.world, plan, benchmark, first_endpoint, &mut self.random));
    }

    /// Processes all events up to `end_time`, or up to the first violation.
    pub fn run_until(&mut self, end_time: Time) -> Result<(), Violation> {
        while let Some(step) = self.world.advance_time(end_time) {
            match step {
                Step::Turn(machine) => self.run_turn(machine)?,
                Step::DeferredTurnEnd => self.finish_deferred_turn()?,
                Step::Stream(_, connection, event)
                    if let Some(feed) = self.feed.as_mut().filter(|feed| feed.has_connection(connection)) =>
                {
                    feed.handle_stream(&mut self.world, &self.oracles, connection, event)?;
                }
                Step::Stream(_, connection, event)
                    if let Some(load) =
                        self.pubsub.as_mut().filter(|load| load.has_connection(connection)) =>
                {
                    load.handle_stream(&mut self.world, connection, event)?;
                }
                Step::PubSubTimer => {
                    self.pubsub.iter_mut().try_for_each(|load| load.handle_timer(&mut self.world))?;
                    self.check_hub_evictions()?
                }
                Step::ClientTimer(endpoint) if endpoint == self.operator.endpoint => {
                    self.feed.iter_mut().for_each(|feed| feed.handle_timer(&mut self.world))
                }
                Step::Stream(endpoint, connection, event) if endpoint == self.operator.endpoint => {
                    self.operator.handle_stream(&mut self.world, connection, event)?;
                }
                Step::Stream(endpoint, connection, event) if endpoint > self.operator.endpoint => {
                    if let Some(load) = &mut self.open_loop {
                        load.handle_stream(&mut self.world, endpoint, connection, event)?;
                    }
                }
                Step::ClientTimer(endpoint) if endpoint > self.operator.endpoint => {
                    if let Some(load) = &mut self.open_loop {
                        load.handle_timer(&mut self.world, endpoint)?;
                    }
                }
                Step::Stream(endpoint, connection, event) => {
                    self.clients.handle_stream(&mut self.world, endpoint, connection, event)?;
                }
                Step::ClientTimer(endpoint) => self.clients.handle_timer(&mut self.world, endpoint),
                Step::FaultTimer(token) => {
                    let (injector, mut scope) = self.get_injector();
                    injector.handle_timer(&mut scope, token)?;
                }
            }
            if !self.world.probe_hits.is_empty() {
                self.check_probe_hits()?;
                self.injector.handle_probe_hits(&mut self.world);
            }
        }
        Ok(())
    }

    /// Turns the product's own reports of corruption into violations. No injected fault can cause them.
    fn check_probe_hits(&self) -> Result<(), Violation> {
        let is_forbidden = |name| {
            (FORBIDDEN_PROBES.contains(&name)
                && !(name == "replication_digest_mismatch" && self.oracles.ignores_replicas))
                || (name == "manager_data_loss_accepted" && !self.is_data_loss_permitted)
        };
        let Some(hit) = self.world.probe_hits.iter().find(|hit| is_forbidden(hit.name)) else {
            return Ok(());
        };
        let message = format!("{} counted the event {}", self.world.get_name(hit.machine), hit.name);
        Err(Violation::new(ViolationKind::ForbiddenEvent, None, message))
    }

    fn run_turn(&mut self, machine: Endpoint) -> Result<(), Violation> {
        let mut turn = self.world.begin_turn(machine);
        if self.can_defer_turn(machine)
            && let Some(ClusterNode::Server(server)) =
                self.cluster.nodes[machine].take_if(|node| matches!(node, ClusterNode::Server(_)))
        {
            self.world.defer_turn(machine);
            self.turn_pool.submit_turn(turn, server);
            return Ok(());
        }
        turn.run_node(self.cluster.get_node(machine).expect("a running process has a node"));
        while self
            .world
            .iter_deferred_machines()
            .any(|other| self.oracles.shares_watched_partition(machine, other))
        {
            self.finish_deferred_turn()?;
        }
        self.finish_turn(turn)
    }

    fn can_defer_turn(&self, machine: Endpoint) -> bool {
        self.cluster.get_servers().len() >= MIN_PARALLEL_SERVER_COUNT
            && !self.oracles.inspects_other_nodes(machine)
    }

    fn finish_deferred_turn(&mut self) -> Result<(), Violation> {
        let (turn, server) = self.turn_pool.take_turn();
        self.cluster.nodes[turn.machine] = Some(ClusterNode::Server(server));
        self.finish_turn(turn)
    }

    fn finish_turn(&mut self, turn: Box<Turn>) -> Result<(), Violation> {
        let machine = turn.machine;
        let stop_result = self.world.finish_turn(turn);
        self.oracles.check_turn(&mut self.world, &mut self.cluster, machine)?;
        self.clients.record_receipt_effects(self.oracles.take_receipt_effects(), self.world.now);
        if let Some(server) = self.cluster.get_server(machine) {
            self.clients.record_item_returns(machine, server, self.world.now);
        }
        if let Some(oracle) = &mut self.version_oracle {
            oracle.check_turn(&self.world, &self.cluster)?;
        }
        if self.world.machines[machine].get_spin_count() > MAX_SPIN_COUNT {
            let name = self.world.get_name(machine);
            let message =
                format!("{name} returned a past deadline from {MAX_SPIN_COUNT} turns without input");
            return Err(Violation::new(ViolationKind::BusyLoop, None, message));
        }
        let Some(result) = stop_result else { return Ok(()) };
        while self.world.iter_deferred_machines().next().is_some() {
            self.finish_deferred_turn()?;
        }
        let (injector, mut scope) = self.get_injector();
        injector.handle_exit(&mut scope, machine, result)
    }

    /// Runs until `condition` holds, and returns false if `deadline` comes first.
    pub fn wait_until(
        &mut self,
        deadline: Time,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Result<bool, Violation> {
        while !condition(self) {
            if self.world.now >= deadline {
                return Ok(false);
            }
            self.run_until(deadline.min(self.world.now + POLL_INTERVAL))?;
        }
        Ok(true)
    }

    /// Sends `request` through a random running server and runs until it finishes. The inner error says why there
    /// is no reply.
    pub fn execute_admin_request(
        &mut self,
        request: &AdminRequest,
    ) -> Result<Result<AdminReply, String>, Violation> {
        let servers = self.cluster.get_servers();
        // A quarantined server has no replicator, and accepts no clients.
        let running: Vec<_> =
            servers.filter(|&server| self.cluster.get_replicator(server).is_some()).collect();
        let Some(&gateway) = running.get(self.random.draw_below(running.len() as u64) as usize) else {
            return Ok(Err("no server is running".to_owned()));
        };
        let timeout = match request {
            AdminRequest::Status => STATUS_TIMEOUT,
            AdminRequest::RecoverManagers(_) => REBUILD_TIMEOUT,
            _ => ADMIN_TIMEOUT,
        };
        let ticket = self.operator.send_request(&mut self.world, gateway, request);
        self.wait_until(self.world.now + timeout, |simulation| simulation.operator.is_finished(ticket))?;
        Ok(self.operator.take_result(&mut self.world, ticket))
    }
}
