//! The simulated clients, and the history that they record.
//!
//! Load clients send bursts of generated requests over the native or the stock protocol. Sequential clients
//! send watched transactions and scans over the stock protocol, one request at a time. The `library` client checks
//! its own pipelines. One more native client, the auditor, sends the requests of the availability and final checks, and
//! no fault targets it.

mod item_returns;
mod library;
mod native;
mod open_loop;
mod operator;
mod polling;
mod pubsub;
mod stock;
mod window;

use std::collections::BTreeMap;

use library::LibraryClient;
use native::NativeClient;
pub(crate) use native::{EncodedRequest, convert_result};
pub use open_loop::{OpenLoopLoad, WindowId};
pub use operator::Operator;
pub use polling::Polling;
pub use pubsub::PubSubLoad;
use rushkv_check::history::{GeneratorSettings, History, Outcome, Reply, Request, RequestGenerator};
use rushkv_client::ClientSettings;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, PartitionId, Random, Slot, compute_slot, get_partition};
use stock::StockClient;
pub use window::WindowResult;

use crate::driver::{Endpoint, MICROSECOND, MILLISECOND, Step, StreamEvent, Time, World};
use crate::plan::{Load, Plan};
use crate::report::Violation;

/// The longest TTL that a request sets.
pub const MAX_TTL: Duration = Duration::from_millis(1_500);
/// The most writes of one slot that may be unfinished or uncertain. The cost of the history check is
/// exponential in their number, so further writes go to other hash keys.
const MAX_UNRESOLVED_WRITE_COUNT: u32 = 8;
/// The most unfinished requests of one client.
const MAX_PENDING_COUNT: usize = 48;
const ROTATION_PERIOD: Duration = Duration::from_secs(1);
/// The longest pause between two requests of a sequential client, except before `EXEC`.
const MAX_SEQUENTIAL_PAUSE: Time = 500 * MILLISECOND;
/// The longest pause before `EXEC`. It lets the partition leave the server that holds the watch, and return.
const MAX_WATCH_PAUSE: Time = 8_000 * MILLISECOND;
/// The longest time between two pipelines of the library client.
const MAX_LIBRARY_INTERVAL: Time = 20 * MILLISECOND;
const MAX_SURGE_INTERVAL: Time = 4 * MILLISECOND;
const AUDITOR_TIMEOUT_MS: u64 = 15_000;

/// The index of an operation in the history, and its outcome.
type Completion = (usize, Outcome);

/// The protocol side of a client.
trait Session {
    /// Sends `request`, which later completes exactly once.
    fn submit_request(&mut self, world: &mut World, operation: usize, request: &Request);

    /// Sends requests that the session generates and checks itself.
    fn send_own_requests(&mut self, _world: &mut World) {}

    /// Makes the next request for `partition` go to `server`. A native client keeps its own routes.
    fn set_route(&mut self, _partition: PartitionId, _server: Endpoint) {}

    fn handle_stream(
        &mut self,
        world: &mut World,
        connection: ConnectionId,
        event: StreamEvent,
        completions: &mut Vec<Completion>,
    ) -> Result<(), Violation>;

    /// Runs timers, flushes output and returns the time of the next turn.
    fn finish_turn(&mut self, world: &mut World, completions: &mut Vec<Completion>) -> Time;
}

struct Client {
    session: Box<dyn Session>,
    generator: RequestGenerator,
    generator_settings: GeneratorSettings,
    random: Random,
    pending_count: usize,
    next_burst_time: Time,
    wake_time: Time,
}

/// All clients except the operator.
pub struct Clients {
    /// The load clients, the polling clients if the plan has any, and the auditor.
    clients: Vec<Client>,
    first_endpoint: Endpoint,
    /// The connections up to this one belong to clients that these have replaced.
    last_foreign_connection: ConnectionId,
    load: Load,
    partition_count: u32,
    completions: Vec<Completion>,
    /// Whether each operation of the history has its final outcome.
    finished_flags: Vec<bool>,
    recorded_returns: item_returns::RecordedReturns,
    /// The key and the items of each confirmed receipt.
    confirmed_pops: Vec<(String, Vec<String>)>,
    unresolved_write_counts: BTreeMap<Slot, u32>,
    /// Every request so far.
    pub history: History,
    /// The number of operations that received a reply.
    pub completed_count: u64,
}

fn create_generator_settings(plan: &Plan) -> GeneratorSettings {
    GeneratorSettings {
        hash_key_count: plan.load.hash_key_count.into(),
        max_ttl: MAX_TTL,
        rotation_period: ROTATION_PERIOD,
        max_value_bytes: plan.load.max_value_bytes,
        has_field_expiry: plan.load.has_field_expiry,
        has_streams: plan.load.has_streams,
        ..GeneratorSettings::default()
    }
}

impl Clients {
    /// Returns the number of endpoints that the clients of `plan` occupy.
    pub fn count_endpoints(plan: &Plan) -> usize {
        plan.load.count_clients() + polling::count_polling_clients(plan) + 1
    }

    /// Creates idle clients at the endpoints that follow the machines.
    pub fn new(plan: &Plan, world: &World, random: &mut Random) -> Self {
        let (first_endpoint, client_count) = (world.machines.len(), Self::count_endpoints(plan));
        let servers = plan.topology.manager_count..first_endpoint;
        let partition_count = plan.topology.partition_count;
        let settings = create_generator_settings(plan);
        let create_client = |index: usize| {
            let (endpoint, mut random) = (first_endpoint + index, random.fork_stream());
            let is_auditor = index == client_count - 1;
            let timeout_ms = if is_auditor { AUDITOR_TIMEOUT_MS } else { plan.load.call_timeout_ms };
            let is_native = is_auditor || index < plan.load.native_client_count;
            let session: Box<dyn Session> = if is_native {
                let addresses = servers.clone().map(|server| world.machines[server].client_address.clone());
                let mut settings = ClientSettings::new(addresses.collect());
                settings.call_timeout = Duration::from_millis(timeout_ms);
                if index.is_multiple_of(2) && timeout_ms < AUDITOR_TIMEOUT_MS {
                    settings.reply_timeout = Some(settings.call_timeout / 4);
                }
                if is_auditor {
                    // Scripts observe the primary through the auditor, request by request.
                    (settings.hedges_reads, settings.spreads_hot_keys, settings.shares_reads) =
                        (false, false, false);
                } else if index % 2 == 1 {
                    settings.zone = Some("zone-0".to_owned());
                }
                if let Some(margin_ms) = plan.load.expiry_margin_ms.filter(|_| !is_auditor) {
                    settings.expiry_margin = Duration::from_millis(margin_ms);
                }
                Box::new(NativeClient::new(endpoint, settings, random.draw_u64()))
            } else if plan.load.is_library_client(index) {
                let mut client = LibraryClient::new(endpoint, servers.clone(), plan, random.fork_stream());
                client.sends_surges = plan.load.is_surge_client(index);
                Box::new(client)
            } else {
                let (timeout, random) = (timeout_ms.min(3_000) * MILLISECOND, random.fork_stream());
                let mut client =
                    StockClient::new(endpoint, servers.clone(), partition_count, timeout, random);
                client.is_read_only = plan.load.is_read_only_client(index);
                Box::new(client)
            };
            let generator_settings = GeneratorSettings { has_watches: is_native, ..settings.clone() };
            let generator =
                RequestGenerator::new(generator_settings.clone(), index as u64, random.draw_u64());
            Client {
                session,
                generator,
                generator_settings,
                random,
                pending_count: 0,
                next_burst_time: Time::MAX,
                wake_time: Time::MAX,
            }
        };
        Self {
            clients: (0..client_count).map(create_client).collect(),
            first_endpoint,
            last_foreign_connection: world.get_last_connection(),
            load: plan.load.clone(),
            partition_count,
            completions: Vec::new(),
            finished_flags: Vec::new(),
            recorded_returns: Default::default(),
            confirmed_pops: Vec::new(),
            unresolved_write_counts: BTreeMap::new(),
            history: History::default(),
            completed_count: 0,
        }
    }

    /// Starts or stops the generation of requests.
    pub fn set_load_enabled(&mut self, world: &mut World, is_enabled: bool) {
        for index in 0..self.load.count_clients() {
            self.clients[index].next_burst_time = if is_enabled { world.now } else { Time::MAX };
            self.finish_turn(world, index);
        }
    }

    /// Applies `edit`, which may remove operations. None may be in progress.
    pub fn edit_history(&mut self, edit: impl FnOnce(&mut History)) {
        assert_eq!(self.count_pending(), 0, "an operation outlived the timeout of its client");
        edit(&mut self.history);
        // The edit may have removed their replies.
        self.confirmed_pops.clear();
        self.finished_flags.truncate(self.history.operations.len());
    }

    /// Discards the history, and moves the load to hash keys that start with `namespace`.
    pub fn restart_history(&mut self, namespace: &str) {
        self.edit_history(|history| history.operations.clear());
        self.unresolved_write_counts.clear();
        for (index, client) in (0..).zip(&mut self.clients) {
            namespace.clone_into(&mut client.generator_settings.namespace);
            client.generator =
                RequestGenerator::new(client.generator_settings.clone(), index, client.random.draw_u64());
        }
    }

    /// Returns a key of `partition` whose hash key starts with `namespace`.
    pub fn find_key(&self, namespace: &str, partition: PartitionId) -> String {
        let mut keys = (0..).map(|index| format!("{{{namespace}.{index}}}:a"));
        let is_in_partition =
            |key: &String| get_partition(compute_slot(key.as_bytes()), self.partition_count) == partition;
        keys.find(is_in_partition).expect("every partition has a key")
    }

    /// Returns the number of unfinished operations.
    pub fn count_pending(&self) -> usize {
        self.clients.iter().map(|client| client.pending_count).sum()
    }

    /// Returns the outcome of an operation, or `None` while it is in progress.
    pub fn get_outcome(&self, operation: usize) -> Option<&Outcome> {
        self.finished_flags[operation].then(|| &self.history.operations[operation].outcome)
    }

    /// Sends `request` from the auditor, and returns the index of the operation.
    pub fn submit_audit_request(&mut self, world: &mut World, request: Request) -> usize {
        let auditor = self.clients.len() - 1;
        let operation = self.submit_request(world, auditor, request);
        self.schedule_wake(world, auditor, world.now);
        operation
    }

    /// Handles [`Step::Stream`].
    pub fn handle_stream(
        &mut self,
        world: &mut World,
        endpoint: Endpoint,
        connection: ConnectionId,
        event: StreamEvent,
    ) -> Result<(), Violation> {
        if connection <= self.last_foreign_connection {
            return Ok(());
        }
        let index = endpoint - self.first_endpoint;
        world.trace.enter_endpoint(world.now, endpoint);
        self.clients[index].session.handle_stream(world, connection, event, &mut self.completions)?;
        self.finish_turn(world, index);
        Ok(())
    }

    /// Handles [`Step::ClientTimer`].
    pub fn handle_timer(&mut self, world: &mut World, endpoint: Endpoint) {
        let index = endpoint - self.first_endpoint;
        let client = &mut self.clients[index];
        if client.wake_time != world.now {
            return;
        }
        world.trace.enter_endpoint(world.now, endpoint);
        client.wake_time = Time::MAX;
        if client.next_burst_time <= world.now {
            match index < self.load.native_client_count + self.load.stock_client_count {
                true => self.send_burst(world, index),
                false if self.load.is_library_client(index) => {
                    let max_interval = if self.load.is_surge_client(index) {
                        MAX_SURGE_INTERVAL
                    } else {
                        MAX_LIBRARY_INTERVAL
                    };
                    client.next_burst_time = world.now + client.random.draw_between(1, max_interval);
                    client.session.send_own_requests(world);
                }
                false => self.send_sequential_request(world, index),
            }
        }
        self.finish_turn(world, index);
    }

    fn send_sequential_request(&mut self, world: &mut World, index: usize) {
        let client = &mut self.clients[index];
        if client.pending_count == 0 {
            let request = client.generator.generate_sequential_request(world.now, self.partition_count);
            if !(request.is_write() && self.has_max_unresolved_writes(&request)) {
                self.submit_request(world, index, request);
            }
        }
        let Client { generator, random, next_burst_time, .. } = &mut self.clients[index];
        let max_pause = match generator.is_transaction_next() && random.draw_chance(1, 2) {
            true => MAX_WATCH_PAUSE >> random.draw_below(3),
            false => MAX_SEQUENTIAL_PAUSE >> random.draw_below(12),
        };
        *next_burst_time = world.now + random.draw_between(1, max_pause);
    }

    fn has_max_unresolved_writes(&self, request: &Request) -> bool {
        self.unresolved_write_counts.get(&request.compute_slot()) >= Some(&MAX_UNRESOLVED_WRITE_COUNT)
    }

    fn send_burst(&mut self, world: &mut World, index: usize) {
        let client = &mut self.clients[index];
        let interval = client.random.draw_between(1, 2 * self.load.burst_interval_us * MICROSECOND);
        client.next_burst_time = world.now + interval;
        let burst_size = client.random.draw_between(1, self.load.max_burst_size) as usize;
        for position in 0..burst_size.min(MAX_PENDING_COUNT.saturating_sub(client.pending_count)) {
            let request = self.clients[index].generator.generate_request(world.now);
            // Reads continue, so that a frozen primary wakes to reads that are newer than its successor's writes.
            let is_saturated = self.clients[index].pending_count >= self.load.max_pending_count
                || self.has_max_unresolved_writes(&request);
            if is_saturated && request.is_write() {
                continue;
            }
            // A stock client sends the requests of a burst for one partition on one connection. With `READONLY`, its
            // writes take another.
            let is_pipelined = index >= self.load.native_client_count
                && burst_size > 1
                && !(request.is_write() && self.load.is_read_only_client(index));
            let operation = self.submit_request(world, index, request);
            self.history.operations[operation].pipeline_index = is_pipelined.then_some(position as u32);
        }
    }

    fn submit_request(&mut self, world: &mut World, index: usize, request: Request) -> usize {
        if request.is_write() {
            *self.unresolved_write_counts.entry(request.compute_slot()).or_default() += 1;
        }
        let operation = self.history.begin_operation(index as u64, request, world.now);
        self.finished_flags.push(false);
        self.clients[index].pending_count += 1;
        self.clients[index].session.submit_request(
            world,
            operation,
            &self.history.operations[operation].request,
        );
        operation
    }

    fn finish_turn(&mut self, world: &mut World, index: usize) {
        let client = &mut self.clients[index];
        let deadline = client.session.finish_turn(world, &mut self.completions).min(client.next_burst_time);
        for (operation, outcome) in self.completions.drain(..) {
            client.pending_count -= 1;
            self.finished_flags[operation] = true;
            self.completed_count += u64::from(matches!(outcome, Outcome::Completed { .. }));
            let operation = self.history.complete_operation(operation, outcome, world.now);
            client.generator.observe_outcome(operation);
            // The history check accepts any abort, so only this probe notices a server that aborts every transaction.
            if operation.request.get_connection_watch().is_some()
                && matches!(operation.outcome, Outcome::Completed { reply: Reply::Array(_), .. })
            {
                *world.probe_counts.entry("sim_watched_transaction_committed").or_default() += 1;
            }
            if operation.outcome != Outcome::Uncertain && operation.request.is_write() {
                self.unresolved_write_counts
                    .entry(operation.request.compute_slot())
                    .and_modify(|count| *count -= 1);
            }
            if world.trace.has_timeline() {
                let partition = operation.request.compute_partition(self.partition_count);
                let (request, outcome) = (operation.request.to_string(), format!("{:?}", operation.outcome));
                let latency_us = (world.now - operation.invoked_at) / MICROSECOND;
                let text = format_args!("{request:.400} -> {outcome:.400} after {latency_us} us");
                world.trace.add_note(world.now, Some(self.first_endpoint + index), Some(partition), text);
            }
        }
        self.schedule_wake(world, index, deadline);
    }

    fn schedule_wake(&mut self, world: &mut World, index: usize, time: Time) {
        let (client, time) = (&mut self.clients[index], time.max(world.now + MICROSECOND));
        if time < client.wake_time {
            client.wake_time = time;
            world.schedule_step(time, Step::ClientTimer(self.first_endpoint + index));
        }
    }
}
