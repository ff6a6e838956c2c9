//! A plain Redis client, so that the same generator measures Valkey, the proxy and stock connections.
//!
//! It behaves like a well-tuned stock client: it follows `MOVED`, re-sends after a broken connection, and
//! reloads the slot map from another server while one is silent. Each server has a pool of connections and
//! one queue. With `--waitaof`, writes get a pool of their own, so that a blocked `WAITAOF` delays no read,
//! and each connection carries one group of writes at a time.

mod connection;
mod receive;
mod topology;

use std::collections::VecDeque;
use std::num::NonZeroUsize;

use rushkv_client::{CallError, Cause, ClientCounters, ClientSettings, ServerIndex, Transport};
use rushkv_resp::encode_request;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant};

use self::connection::{Connection, Expectation, StockCall};
use super::load_client::{Completion, LoadClient, Token};

const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// A server that is silent for this long triggers a reload of the slot map.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// Outages are measured for runs of 8 slots, the default size of a partition.
const PARTITION_COUNT: u32 = 2048;
const TOPOLOGY_CONNECTION: usize = 0;

/// The options of the plain Redis protocol.
#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct StockOptions {
    /// Speaks plain Redis or Redis Cluster instead of the native protocol.
    #[arg(long)]
    pub stock: bool,
    /// The total number of connections [default and minimum: one per thread and server, two with --waitaof].
    #[arg(long, value_name = "N", requires = "stock")]
    connections: Option<NonZeroUsize>,
    /// The most unanswered commands per connection; 1 disables pipelining.
    #[arg(long, value_name = "N", requires = "stock", default_value = "4096")]
    pipeline: NonZeroUsize,
    /// Sends `WAITAOF 1 REPLICAS 0` after each group of writes, and counts its latency as theirs.
    #[arg(long, value_name = "REPLICAS", requires = "stock", num_args = 0..=1, default_missing_value = "2")]
    waitaof: Option<u8>,
}

impl StockOptions {
    /// Returns whether a connection may carry several commands per system call.
    pub fn is_pipelined(&self) -> bool {
        self.pipeline.get() > 1
    }
}

/// The connections to one server that carry reads, writes or both.
#[derive(Default)]
struct Pool {
    queue: VecDeque<StockCall>,
    available_connections: VecDeque<usize>,
    is_dirty: bool,
}

/// The stock client's state machine.
pub struct StockClient {
    settings: ClientSettings,
    options: StockOptions,
    thread_count: usize,
    /// The primary of each slot. Empty until the first slot map arrives.
    slot_owners: Vec<ServerIndex>,
    server_addresses: Vec<String>,
    connections_per_pool: usize,
    pools: Vec<Pool>,
    dirty_pools: Vec<usize>,
    connections: Vec<Connection>,
    writable_connections: Vec<usize>,
    connections_to_close: Vec<ConnectionId>,
    /// Calls that the next tick routes again.
    delayed_calls: Vec<StockCall>,
    call_count: usize,
    retry_count: u64,
    topology_request_count: usize,
    needs_topology: bool,
    is_ready: bool,
    next_tick_at: Instant,
    last_obstacle: String,
}

impl StockClient {
    /// Creates the client of one of `thread_count` threads, which share the connections of `options`.
    pub fn new(settings: ClientSettings, options: &StockOptions, thread_count: usize) -> Self {
        Self {
            settings,
            options: options.clone(),
            thread_count,
            slot_owners: Vec::new(),
            server_addresses: Vec::new(),
            connections_per_pool: 1,
            pools: Vec::new(),
            dirty_pools: Vec::new(),
            connections: vec![Connection::default()],
            writable_connections: Vec::new(),
            connections_to_close: Vec::new(),
            delayed_calls: Vec::new(),
            call_count: 0,
            retry_count: 0,
            topology_request_count: 0,
            needs_topology: true,
            is_ready: false,
            next_tick_at: Instant::ZERO,
            last_obstacle: "no server has answered".to_owned(),
        }
    }

    fn get_pools_per_server(&self) -> usize {
        1 + usize::from(self.options.waitaof.is_some())
    }

    fn is_durable_pool(&self, pool_index: usize) -> bool {
        pool_index % self.get_pools_per_server() == 1
    }

    fn select_pool(&self, call: &StockCall) -> usize {
        let operation = call.token.operation;
        let server_index = self.slot_owners[usize::from(operation.slot)] as usize;
        server_index * self.get_pools_per_server()
            + usize::from(operation.is_write() && self.options.waitaof.is_some())
    }

    fn intern_server(&mut self, address: &str) -> ServerIndex {
        if let Some(index) = self.server_addresses.iter().position(|known_address| known_address == address) {
            return index as ServerIndex;
        }
        for _ in 0..self.get_pools_per_server() {
            let pool_index = Some(self.pools.len());
            let create_connection =
                || Connection { pool_index, address: address.to_owned(), ..Connection::default() };
            self.connections
                .resize_with(self.connections.len() + self.connections_per_pool, create_connection);
            self.pools.push(Pool::default());
        }
        self.server_addresses.push(address.to_owned());
        self.next_tick_at = Instant::ZERO;
        (self.server_addresses.len() - 1) as ServerIndex
    }

    fn route_call(&mut self, call: StockCall) {
        let pool_index = self.select_pool(&call);
        self.pools[pool_index].queue.push_back(call);
        self.mark_dirty(pool_index);
    }

    fn mark_dirty(&mut self, pool_index: usize) {
        if !std::mem::replace(&mut self.pools[pool_index].is_dirty, true) {
            self.dirty_pools.push(pool_index);
        }
    }

    /// Lists the connection at `index` as available if it has capacity for another call.
    fn update_availability(&mut self, index: usize) {
        let Some(pool_index) = self.connections[index].pool_index else { return };
        let limit = if self.is_durable_pool(pool_index) { 1 } else { self.options.pipeline.get() };
        let connection = &mut self.connections[index];
        if !connection.is_available && connection.expectations.len() < limit {
            connection.is_available = true;
            self.pools[pool_index].available_connections.push_back(index);
            self.mark_dirty(pool_index);
        }
    }

    /// Moves queued calls to available connections, one batch per connection.
    fn dispatch_calls(&mut self, now: Instant, pool_index: usize, transport: &mut impl Transport) {
        let replica_count = self.options.waitaof.filter(|_| self.is_durable_pool(pool_index));
        while let pool = &mut self.pools[pool_index]
            && !pool.queue.is_empty()
            && let Some(index) = pool.available_connections.pop_front()
        {
            let connection = &mut self.connections[index];
            if connection.expectations.is_empty() {
                connection.last_progress_at = now;
            }
            let batch_size =
                pool.queue.len().min(self.options.pipeline.get() - connection.expectations.len());
            for call in pool.queue.drain(..batch_size) {
                connection.output.extend_from_slice(&call.command);
                connection.expectations.push_back(Expectation::Call(call));
            }
            if let Some(replica_count) = replica_count {
                encode_request(&mut connection.output, &["WAITAOF", "1", &replica_count.to_string(), "0"]);
                connection.expectations.push_back(Expectation::Durability);
            }
            connection.is_available = false;
            connection.flush_output(index, transport);
            self.update_availability(index);
        }
        self.pools[pool_index].is_dirty = false;
    }

    fn close_connection(&mut self, index: usize, reason: &str) {
        let connection = &mut self.connections[index];
        self.last_obstacle = format!("connection to {}: {reason}", connection.address);
        self.connections_to_close.push(connection.get_id(index));
        if let Some(pool_index) = connection.pool_index.filter(|_| connection.is_available) {
            self.pools[pool_index].available_connections.retain(|&other_index| other_index != index);
        }
        let calls = connection.reset();
        self.retry_count += calls.len() as u64;
        self.delayed_calls.extend(calls);
        self.needs_topology = true;
    }

    /// Reconnects, abandons connections that cannot answer, and retries or expires waiting calls.
    fn run_tick(&mut self, now: Instant, transport: &mut impl Transport, complete: &mut impl Completion) {
        self.next_tick_at = now + TICK_INTERVAL;
        let mut is_primary = vec![false; self.server_addresses.len()];
        self.slot_owners.iter().for_each(|&server| is_primary[server as usize] = true);
        for index in 0..self.connections.len() {
            let connection = &self.connections[index];
            let is_silent =
                !connection.expectations.is_empty() && now - connection.last_progress_at > SILENCE_TIMEOUT;
            let is_needed =
                connection.pool_index.is_some_and(|pool| is_primary[pool / self.get_pools_per_server()]);
            self.needs_topology |= is_silent;
            if (is_silent && !is_needed)
                || connection.get_oldest_call().is_some_and(|call| call.deadline <= now)
            {
                self.close_connection(index, "the server does not answer");
            } else if is_needed && !connection.is_open {
                self.connections[index].open(now, index, &self.settings, transport);
                self.writable_connections.push(index);
            }
        }
        if self.needs_topology && !self.connections[TOPOLOGY_CONNECTION].is_open {
            self.request_topology(now, transport);
        }
        let mut calls = std::mem::take(&mut self.delayed_calls);
        for pool_index in 0..self.pools.len() {
            let is_obsolete = !is_primary[pool_index / self.get_pools_per_server()];
            let queue = &mut self.pools[pool_index].queue;
            calls.extend(std::iter::from_fn(|| {
                queue.pop_front_if(|call| is_obsolete || call.deadline <= now)
            }));
        }
        for call in calls {
            if call.deadline > now {
                self.route_call(call);
            } else {
                self.call_count -= 1;
                complete(call.token, Err(CallError::Uncertain(Cause::TimedOut(self.last_obstacle.clone()))));
            }
        }
        self.is_ready |=
            !self.pools.is_empty() && self.connections[1..].iter().all(|connection| connection.is_available);
    }

    /// Asks the next seed or known server for the slot map.
    fn request_topology(&mut self, now: Instant, transport: &mut impl Transport) {
        let mut addresses = self.settings.addresses.iter().chain(&self.server_addresses);
        let address_count = self.settings.addresses.len() + self.server_addresses.len();
        let Some(address) = addresses.nth(self.topology_request_count % address_count.max(1)) else { return };
        (self.needs_topology, self.topology_request_count) = (false, self.topology_request_count + 1);
        let connection = &mut self.connections[TOPOLOGY_CONNECTION];
        connection.address.clone_from(address);
        connection.open(now, TOPOLOGY_CONNECTION, &self.settings, transport);
        encode_request(&mut connection.output, &["CLUSTER", "SLOTS"]);
        connection.expectations.push_back(Expectation::Topology);
        self.writable_connections.push(TOPOLOGY_CONNECTION);
    }

    fn find_connection(&self, id: ConnectionId) -> Option<usize> {
        let index = id as u32 as usize;
        (self.connections[index].is_open && self.connections[index].get_id(index) == id).then_some(index)
    }
}

impl LoadClient for StockClient {
    const PROTOCOL: &'static str = "stock";

    fn submit_call(&mut self, now: Instant, command: &[u8], token: Token) -> Result<(), CallError> {
        if self.call_count
            >= self.settings.max_call_count.min(self.settings.max_request_bytes / command.len())
        {
            return Err(CallError::NotApplied(Cause::QueueFull));
        }
        self.call_count += 1;
        self.route_call(StockCall {
            command: command.to_vec(),
            token,
            deadline: now + self.settings.call_timeout,
        });
        Ok(())
    }

    fn handle_data(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        bytes: &[u8],
        complete: &mut impl Completion,
    ) {
        let Some(index) = self.find_connection(connection) else { return };
        self.connections[index].last_progress_at = now;
        match self.consume_replies(index, bytes, complete) {
            Ok(()) => self.update_availability(index),
            Err(reason) => self.close_connection(index, &reason),
        }
    }

    fn handle_writable(&mut self, _now: Instant, connection: ConnectionId) {
        self.writable_connections.extend(self.find_connection(connection));
    }

    fn handle_closed(&mut self, _now: Instant, connection: ConnectionId, reason: &str) {
        if let Some(index) = self.find_connection(connection) {
            self.close_connection(index, reason);
        }
    }

    fn finish_turn(
        &mut self,
        now: Instant,
        transport: &mut impl Transport,
        complete: &mut impl Completion,
    ) -> Instant {
        if now >= self.next_tick_at {
            self.run_tick(now, transport, complete);
        }
        self.connections_to_close.drain(..).for_each(|connection| transport.close_connection(connection));
        while let Some(pool_index) = self.dirty_pools.pop() {
            self.dispatch_calls(now, pool_index, transport);
        }
        for index in self.writable_connections.drain(..) {
            self.connections[index].flush_output(index, transport);
        }
        self.next_tick_at
    }

    fn get_call_count(&self) -> usize {
        self.call_count
    }

    fn get_server_address(&self, server: ServerIndex) -> &str {
        &self.server_addresses[server as usize]
    }

    fn get_counters(&self) -> ClientCounters {
        ClientCounters { retry_count: self.retry_count, ..ClientCounters::default() }
    }

    fn get_last_obstacle(&self) -> &str {
        &self.last_obstacle
    }

    fn get_partition_count(&self) -> Option<u32> {
        self.is_ready.then_some(PARTITION_COUNT)
    }
}
