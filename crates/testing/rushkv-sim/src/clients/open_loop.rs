//! The open-loop load of the fleet scenarios: the traffic of `rushkv bench`, from simulated native clients.

use std::ops::Range;

use rushkv_check::report::RequestLabel;
use rushkv_check::workload::{Generator, Operation, ReplyError, Workload};
use rushkv_client::{CallResult, ClientSettings, Request};
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant, PartitionId, Random, get_partition};

use super::native::NativeClient;
use super::window::{Window, WindowResult};
use crate::driver::{Endpoint, MICROSECOND, Step, StreamEvent, Time, World};
use crate::plan::{Benchmark, Plan};
use crate::report::{Violation, ViolationKind};

const MAX_WINDOW_COUNT: usize = 8;
/// A client sends at multiples of this interval. It models the scheduling lag of `rushkv bench`.
const SEND_INTERVAL: Time = 100 * MICROSECOND;

/// Names an open measurement window.
#[derive(Clone, Copy, Debug)]
pub struct WindowId(usize);

struct Token {
    operation: Operation,
    label: RequestLabel,
    workload_index: usize,
    /// One bit for each window that the request belongs to.
    window_mask: u8,
}

struct Client {
    native: NativeClient<Token>,
    generator: Option<Generator>,
    next_arrival_time: Time,
    wake_time: Time,
}

impl Client {
    /// Ensures that a turn starts at the first send time after `time`.
    fn schedule_turn(&mut self, world: &mut World, endpoint: Endpoint, time: Time) {
        let wake_time = (time.max(world.now) / SEND_INTERVAL + 1).saturating_mul(SEND_INTERVAL);
        if wake_time < self.wake_time {
            self.wake_time = wake_time;
            world.schedule_step(wake_time, Step::ClientTimer(endpoint));
        }
    }
}

/// Validates and records replies.
#[derive(Default)]
struct ReplySink {
    /// Every workload so far. The last one generates new requests.
    workloads: Vec<Workload>,
    windows: [Option<Window>; MAX_WINDOW_COUNT],
    completed_count: u64,
    violation: Option<Violation>,
}

impl ReplySink {
    fn begin_request(&mut self, operation: Operation, label: RequestLabel) -> Token {
        let mut window_mask = 0;
        for (index, window) in self.windows.iter_mut().enumerate() {
            window_mask |=
                u8::from(window.as_mut().is_some_and(|window| window.begin_request(label))) << index;
        }
        Token { operation, label, workload_index: self.workloads.len() - 1, window_mask }
    }

    fn accept_result(&mut self, now: Time, token: Token, result: CallResult<'_>) {
        let workload = &self.workloads[token.workload_index];
        // The client numbers its seed addresses in order, and they are all the servers.
        let server =
            result.ok().and_then(|reply| match workload.validate_reply(&token.operation, reply.bytes) {
                Ok(()) => Some(reply.server),
                Err(error @ ReplyError::Wrong(_)) => {
                    self.violation = Some(Violation::new(
                        ViolationKind::History,
                        Some(token.label.partition),
                        error.to_string(),
                    ));
                    None
                }
                Err(_) => None,
            });
        self.completed_count += u64::from(server.is_some());
        for index in (0..MAX_WINDOW_COUNT).filter(|index| token.window_mask >> index & 1 == 1) {
            self.get_window(WindowId(index)).complete_request(token.label, now, server);
        }
    }

    fn get_window(&mut self, id: WindowId) -> &mut Window {
        self.windows[id.0].as_mut().expect("the window is open")
    }
}

/// Sends Poisson arrivals regardless of replies, and measures latency from the scheduled times.
pub struct OpenLoopLoad {
    clients: Vec<Client>,
    first_endpoint: Endpoint,
    first_server: Endpoint,
    partition_count: u32,
    sink: ReplySink,
    buffer: Vec<u8>,
}

impl OpenLoopLoad {
    /// Creates idle clients at the endpoints from `first_endpoint` on.
    pub fn new(
        world: &World,
        plan: &Plan,
        benchmark: &Benchmark,
        first_endpoint: Endpoint,
        random: &mut Random,
    ) -> Self {
        let first_server = plan.topology.manager_count;
        let addresses: Vec<_> =
            world.machines[first_server..].iter().map(|server| server.client_address.clone()).collect();
        let call_timeout = Duration::from_millis(plan.load.call_timeout_ms);
        let settings = ClientSettings { call_timeout, ..ClientSettings::new(addresses) };
        let create_client = |endpoint| Client {
            native: NativeClient::new(endpoint, settings.clone(), random.draw_u64()),
            generator: None,
            next_arrival_time: Time::MAX,
            wake_time: Time::MAX,
        };
        Self {
            clients: (first_endpoint..first_endpoint + benchmark.client_count).map(create_client).collect(),
            first_endpoint,
            first_server,
            partition_count: plan.topology.partition_count,
            sink: ReplySink::default(),
            buffer: Vec::new(),
        }
    }

    /// Sends `workload` at a total of `rate_ops_per_s` from now on.
    pub fn set_traffic(
        &mut self,
        world: &mut World,
        workload: &Workload,
        rate_ops_per_s: u64,
        random: &mut Random,
    ) {
        self.sink.workloads.push(workload.clone());
        let client_rate = rate_ops_per_s as f64 / self.clients.len() as f64;
        for (endpoint, client) in (self.first_endpoint..).zip(&mut self.clients) {
            client.generator = Some(Generator::new(workload, random.draw_u64() >> 32, client_rate, None));
            (client.next_arrival_time, client.wake_time) = (world.now, world.now);
            world.schedule_step(world.now, Step::ClientTimer(endpoint));
        }
    }

    /// Sends no further request.
    pub fn stop_arrivals(&mut self) {
        self.clients.iter_mut().for_each(|client| client.next_arrival_time = Time::MAX);
    }

    /// Returns the number of valid replies.
    pub fn get_completed_count(&self) -> u64 {
        self.sink.completed_count
    }

    /// Starts to measure the requests of `period`, for all partitions or for none yet.
    pub fn open_window(&mut self, period: Range<Time>, has_all_partitions: bool) -> WindowId {
        let index =
            self.sink.windows.iter().position(Option::is_none).expect("fewer than 8 windows are open");
        self.sink.windows[index] = Some(Window::new(period, self.partition_count, has_all_partitions));
        WindowId(index)
    }

    /// Selects whether later requests of `partition` belong to a window.
    pub fn set_partition_included(&mut self, id: WindowId, partition: PartitionId, is_included: bool) {
        self.sink.get_window(id).set_partition_included(partition, is_included);
    }

    /// Adds no request that is scheduled after `now` to a window.
    pub fn end_window(&mut self, id: WindowId, now: Time) {
        self.sink.get_window(id).end_period(now);
    }

    /// Returns whether all requests of a window have finished.
    pub fn is_window_drained(&mut self, id: WindowId) -> bool {
        self.sink.get_window(id).pending_count == 0
    }

    /// Removes a drained window, and returns its result.
    pub fn take_window(&mut self, id: WindowId, world: &World) -> WindowResult {
        let window = self.sink.windows[id.0].take().expect("the window is open");
        window.finish_window(|index| world.get_name(self.first_server + index as usize))
    }

    /// Handles [`Step::Stream`].
    pub fn handle_stream(
        &mut self,
        world: &mut World,
        endpoint: Endpoint,
        connection: ConnectionId,
        event: StreamEvent,
    ) -> Result<(), Violation> {
        let client = &mut self.clients[endpoint - self.first_endpoint];
        client.native.handle_event(world, connection, event, &mut |token, result| {
            self.sink.accept_result(world.now, token, result)
        });
        client.schedule_turn(world, endpoint, world.now);
        self.sink.violation.take().map_or(Ok(()), Err)
    }

    /// Handles [`Step::ClientTimer`].
    pub fn handle_timer(&mut self, world: &mut World, endpoint: Endpoint) -> Result<(), Violation> {
        let (client, now) = (&mut self.clients[endpoint - self.first_endpoint], world.now);
        if client.wake_time != now {
            return Ok(());
        }
        client.wake_time = Time::MAX;
        while let Some(generator) = client.generator.as_mut().filter(|_| client.next_arrival_time <= now) {
            self.buffer.clear();
            let operation =
                generator.generate_operation(world.clocks[endpoint].read_wall(now), &mut self.buffer);
            let (slot, is_write) = (operation.slot, operation.is_write());
            let partition = get_partition(slot, self.partition_count);
            let token = self.sink.begin_request(
                operation,
                RequestLabel { partition, is_write, scheduled_at: Instant(client.next_arrival_time) },
            );
            let request = Request { slot, is_write, commands: &self.buffer, ..Request::default() };
            if let Err((token, error)) = client.native.submit_call(world, request, token) {
                self.sink.accept_result(now, token, Err(error));
            }
            client.next_arrival_time += generator.draw_interarrival().as_nanos() as u64;
        }
        let deadline = client
            .native
            .flush_output(world, &mut |token, result| self.sink.accept_result(now, token, result));
        client.schedule_turn(world, endpoint, deadline.min(client.next_arrival_time));
        self.sink.violation.take().map_or(Ok(()), Err)
    }
}
