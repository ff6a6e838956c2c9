//! The open-loop load of the fleet scenarios: the traffic of `rushkv bench`, from simulated native clients.

use rushkv_check::report::{Measurement, Recorder, RequestLabel};
use rushkv_check::workload::{Generator, Operation, ReplyError, Workload};
use rushkv_client::{CallResult, Request};
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant, Random, get_partition};

use super::native::NativeClient;
use crate::driver::{Endpoint, MICROSECOND, Step, StreamEvent, Time, World};
use crate::plan::{Benchmark, Plan};
use crate::report::{Violation, ViolationKind};

const WORKLOAD_JSON: &str = include_str!("../../../../workloads/peak.json");

type Token = (Operation, RequestLabel);

struct Client {
    native: NativeClient<Token>,
    generator: Generator,
    next_arrival_time: Time,
    wake_time: Time,
}

/// Validates and records replies.
struct ReplySink {
    workload: Workload,
    recorder: Recorder,
    first_server: Endpoint,
    pending_count: u64,
    completed_count: u64,
    violation: Option<Violation>,
    /// The requests that finished in the current step, with the client's index of the answering server.
    finished: Vec<(RequestLabel, Option<u32>)>,
}

impl ReplySink {
    fn accept_result(&mut self, (operation, label): Token, result: CallResult<'_>) {
        let server =
            result.ok().and_then(|reply| match self.workload.validate_reply(&operation, reply.bytes) {
                Ok(()) => Some(reply.server),
                Err(error @ ReplyError::Wrong(_)) => {
                    self.violation = Some(Violation::new(
                        ViolationKind::History,
                        Some(label.partition),
                        error.to_string(),
                    ));
                    None
                }
                Err(_) => None,
            });
        self.finished.push((label, server));
    }
}

/// Sends Poisson arrivals regardless of replies, and measures latency from the scheduled times.
pub struct OpenLoopLoad {
    clients: Vec<Client>,
    first_endpoint: Endpoint,
    partition_count: u32,
    end_time: Time,
    sink: ReplySink,
    buffer: Vec<u8>,
}

impl OpenLoopLoad {
    /// Starts the clients, which send until the end of `measured_period`.
    pub fn start_load(
        world: &mut World,
        (plan, benchmark): (&Plan, &Benchmark),
        first_endpoint: Endpoint,
        measured_period: std::ops::Range<Time>,
        random: &mut Random,
    ) -> Self {
        let workload = Workload::parse_json(WORKLOAD_JSON).expect("the embedded workload is valid");
        let first_server = plan.topology.manager_count;
        let addresses: Vec<_> =
            world.machines[first_server..].iter().map(|server| server.client_address.clone()).collect();
        let client_rate = benchmark.rate_ops_per_s as f64 / benchmark.client_count as f64;
        let create_client = |endpoint| {
            world.schedule_step(world.now, Step::ClientTimer(endpoint));
            Client {
                native: NativeClient::new(
                    endpoint,
                    addresses.clone(),
                    plan.load.call_timeout_ms,
                    random.draw_u64(),
                ),
                generator: Generator::new(&workload, random.draw_u64() >> 32, client_rate, None),
                next_arrival_time: world.now,
                wake_time: world.now,
            }
        };
        let clients = (first_endpoint..first_endpoint + benchmark.client_count).map(create_client).collect();
        let partition_count = plan.topology.partition_count;
        let duration = Duration::from_nanos(measured_period.end - measured_period.start);
        let sink = ReplySink {
            workload,
            recorder: Recorder::new(partition_count, Instant(measured_period.start), duration),
            first_server,
            pending_count: 0,
            completed_count: 0,
            violation: None,
            finished: Vec::new(),
        };
        Self {
            clients,
            first_endpoint,
            partition_count,
            end_time: measured_period.end,
            sink,
            buffer: Vec::new(),
        }
    }

    /// Returns the number of unfinished requests.
    pub fn get_pending_count(&self) -> u64 {
        self.sink.pending_count
    }

    /// Returns the measurement and the number of valid replies. No request may be unfinished.
    pub fn finish_measurement(self, world: &World) -> (Measurement, u64) {
        let get_name = |index: u32| world.get_name(self.sink.first_server + index as usize);
        (self.sink.recorder.finish_measurement(get_name), self.sink.completed_count)
    }

    /// Handles [`Step::Stream`].
    pub fn handle_stream(
        &mut self,
        world: &mut World,
        endpoint: Endpoint,
        connection: ConnectionId,
        event: StreamEvent,
    ) -> Result<(), Violation> {
        let native = &mut self.clients[endpoint - self.first_endpoint].native;
        native.handle_event(world, connection, event, &mut |token, result| {
            self.sink.accept_result(token, result)
        });
        self.finish_turn(world, endpoint)
    }

    /// Handles [`Step::ClientTimer`].
    pub fn handle_timer(&mut self, world: &mut World, endpoint: Endpoint) -> Result<(), Violation> {
        let client = &mut self.clients[endpoint - self.first_endpoint];
        if client.wake_time != world.now {
            return Ok(());
        }
        client.wake_time = Time::MAX;
        while client.next_arrival_time <= world.now {
            self.buffer.clear();
            let operation = client
                .generator
                .generate_operation(world.clocks[endpoint].read_wall(world.now), &mut self.buffer);
            let (slot, is_write) = (operation.slot, operation.is_write());
            let partition = get_partition(slot, self.partition_count);
            let label = RequestLabel { partition, is_write, scheduled_at: Instant(world.now) };
            self.sink.recorder.begin_request(label);
            self.sink.pending_count += 1;
            let request = Request { slot, is_write, commands: &self.buffer, ..Request::default() };
            if let Err((token, error)) = client.native.submit_call(world, request, (operation, label)) {
                self.sink.accept_result(token, Err(error));
            }
            let arrival_time =
                client.next_arrival_time + client.generator.draw_interarrival().as_nanos() as u64;
            client.next_arrival_time = if arrival_time < self.end_time { arrival_time } else { Time::MAX };
        }
        self.finish_turn(world, endpoint)
    }

    fn finish_turn(&mut self, world: &mut World, endpoint: Endpoint) -> Result<(), Violation> {
        let (client, sink) = (&mut self.clients[endpoint - self.first_endpoint], &mut self.sink);
        let deadline =
            client.native.flush_output(world, &mut |token, result| sink.accept_result(token, result));
        for (label, server) in sink.finished.drain(..) {
            sink.pending_count -= 1;
            sink.completed_count += u64::from(server.is_some());
            // The client numbers its seed addresses in order, and they are all the servers.
            sink.recorder.complete_request(label, Instant(world.now), server);
        }
        let wake_time = deadline.max(world.now + MICROSECOND).min(client.next_arrival_time);
        if wake_time < client.wake_time {
            client.wake_time = wake_time;
            world.schedule_step(wake_time, Step::ClientTimer(endpoint));
        }
        sink.violation.take().map_or(Ok(()), Err)
    }
}
