//! Runs one turn of a node, and implements [`Host`] for it.

use rushkv_types::driver::{ConnectionId, Event, FrameLane, Host, Job, JobLane, MAX_FRAME_BYTES, Node};
use rushkv_types::{Instant, WallTime, prefetch_value};

use super::machine::{Input, Process};
use super::{Action, Endpoint, Frame, MILLISECOND, Time, World};

/// The most inputs that one turn delivers.
const MAX_TURN_INPUT_COUNT: u64 = 64;
/// The time for which a turn on calibrated hardware reads from clients, as in the runtime.
const CLIENT_TIME_PER_TURN: Time = MILLISECOND;
const MAX_SPARE_BUFFER_COUNT: usize = 1024;
/// The CPU cost of copying and parsing.
const BYTES_PER_NANOSECOND: u64 = 2;

struct TurnHost<'a> {
    world: &'a mut World,
    index: Endpoint,
    /// The time that the turn has reached.
    cursor: Time,
    has_client_data: bool,
    was_frozen: bool,
    stop_result: Option<Result<(), String>>,
}

impl World {
    /// Delivers the waiting inputs of a machine to `node` and finishes the turn. Returns the argument of
    /// `stop_node`, if the node called it; the caller must then end the process.
    pub fn run_turn(&mut self, index: Endpoint, node: &mut dyn Node) -> Option<Result<(), String>> {
        // With hundreds of nodes, none is in the CPU cache when its turn starts.
        prefetch_value(node);
        let cursor = self.now;
        self.trace.enter_endpoint(cursor, index);
        let mut host = TurnHost::new(self, index);
        let input_count = host.select_inputs();
        let client_time =
            if host.world.hardware.calibration.is_some() { CLIENT_TIME_PER_TURN } else { Time::MAX };
        let mut client_deadline = Time::MAX;
        for _ in 0..input_count {
            let Some(input) = host.get_process().inbox.pop_front() else { break };
            if !host.has_client_data {
                client_deadline = host.cursor.saturating_add(client_time);
            }
            host.deliver_input(node, input);
            if host.was_frozen || host.cursor >= client_deadline && host.has_client_data {
                break;
            }
        }
        host.charge_cpu(0);
        // After a freeze, the runtime reads sockets that have filled in the meantime before it finishes the
        // turn. The next call continues this turn in the same way.
        let deadline = if host.was_frozen { Instant::ZERO } else { node.finish_turn(&mut host) };
        let end_time = host.cursor;
        let process = host.get_process();
        process.spin_count =
            if input_count == 0 && process.busy_until == cursor { process.spin_count + 1 } else { 0 };
        (process.busy_until, process.deadline) = (end_time, deadline);
        let stop_result = host.stop_result;
        self.trace.record_event(end_time, index, "deadline", deadline.0, &[]);
        self.schedule_wake(index);
        stop_result
    }

    /// Runs a turn whose only input is `frame`.  Its effects are queued as usual.
    pub fn run_turn_with_frame(
        &mut self,
        index: Endpoint,
        node: &mut dyn Node,
        frame: &[u8],
    ) -> Option<Result<(), String>> {
        let mut host = TurnHost::new(self, index);
        host.cursor = host.cursor.max(host.get_process().busy_until);
        node.handle_event(&mut host, Event::Frame(frame));
        node.finish_turn(&mut host);
        host.get_process().busy_until = host.cursor;
        host.stop_result
    }
}

impl<'a> TurnHost<'a> {
    fn new(world: &'a mut World, index: Endpoint) -> Self {
        Self { cursor: world.now, world, index, has_client_data: false, was_frozen: false, stop_result: None }
    }

    fn get_process(&mut self) -> &mut Process {
        self.world.machines[self.index].process.as_mut().expect("only a running process takes turns")
    }

    /// Orders the inbox and returns the number of inputs that this turn delivers.
    ///
    /// Sockets become readable in no particular order, so client requests may overtake older frames. A
    /// backlog is split at a random point, so timers may run before frames that are already waiting.
    /// Calibrated hardware instead has the runtime's usual order: all other inputs, and then the clients.
    fn select_inputs(&mut self) -> u64 {
        let waiting_count = self.get_process().inbox.len() as u64;
        let is_request =
            |input: &Input| matches!(input, Input::ClientConnected(_) | Input::ClientReadable(_));
        if waiting_count > 1 && self.world.hardware.calibration.is_some() {
            self.get_process().inbox.make_contiguous().sort_by_key(is_request);
            return waiting_count;
        }
        if waiting_count <= 2 {
            return waiting_count;
        }
        let random = &mut self.world.machines[self.index].random;
        let (input_count, are_clients_first) =
            (random.draw_between(1, MAX_TURN_INPUT_COUNT), random.draw_chance(1, 2));
        if are_clients_first {
            self.get_process().inbox.make_contiguous().sort_by_key(|input| !is_request(input));
        }
        input_count
    }

    fn charge_cpu(&mut self, byte_count: usize) {
        let (hardware, byte_count) = (&self.world.hardware, byte_count as u64);
        let execution_time = byte_count * hardware.get_calibration().byte_cost_ns;
        self.cursor += hardware.event_cost_ns + byte_count / BYTES_PER_NANOSECOND + execution_time;
    }

    /// Charges the CPU for copying a frame, and returns its accounted size.
    fn charge_copy(&mut self, lane: FrameLane, byte_count: usize) -> usize {
        let padding = self.world.machines[self.index].device.padding.filter(|_| lane == FrameLane::Bulk);
        let byte_count = byte_count as u64 * padding.map_or(1, |padding| padding.scale);
        self.cursor += self.world.hardware.event_cost_ns + byte_count / BYTES_PER_NANOSECOND;
        byte_count as usize
    }

    fn record_event(&mut self, kind: &'static str, argument: u64, bytes: &[u8]) {
        self.charge_cpu(bytes.len());
        self.world.trace.record_event(self.cursor, self.index, kind, argument, bytes);
    }

    fn deliver_input(&mut self, node: &mut dyn Node, input: Input) {
        match input {
            Input::Frame(source, Frame { bytes, lane }) => {
                self.get_process().inbox_bytes -= bytes.len();
                match lane {
                    FrameLane::Bulk => _ = self.charge_copy(lane, bytes.len()),
                    FrameLane::Control => self.charge_cpu(bytes.len()),
                }
                self.world.trace.record_event(self.cursor, self.index, "frame", source as u64, &bytes);
                node.handle_event(self, Event::Frame(&bytes));
                if let Some(samples) = &mut self.world.sample_frames {
                    samples.insert((self.index, bytes.len()), bytes.clone());
                }
                if self.world.spare_buffers.len() < MAX_SPARE_BUFFER_COUNT {
                    self.world.spare_buffers.push(bytes);
                }
            }
            Input::PeerUnreachable(peer) => {
                self.record_event("unreachable", peer as u64, &[]);
                let address = self.world.machines[peer].peer_address.clone();
                node.handle_event(self, Event::PeerUnreachable(&address));
            }
            Input::JobFinished(output) => {
                self.record_event("completion", 0, &[]);
                node.handle_event(self, Event::JobFinished(output));
            }
            Input::ClientConnected(id) => {
                let Some(connection) = self.world.connections.get(&id) else { return };
                let address = format!("{}:{}", self.world.get_name(connection.client), 1024 + id % 60_000);
                self.record_event("connect", id, &[]);
                node.handle_event(self, Event::ClientConnected(id, &address));
            }
            Input::ClientReadable(id) => self.read_connection(node, id),
            Input::ClientWritable(id) => {
                if self.world.connections.get(&id).is_some_and(|connection| connection.is_server_open) {
                    self.record_event("writable", id, &[]);
                    node.handle_event(self, Event::ClientWritable(id));
                }
            }
            Input::ShutdownRequested => {
                self.record_event("shutdown", 0, &[]);
                node.handle_event(self, Event::ShutdownRequested);
            }
        }
    }

    fn read_connection(&mut self, node: &mut dyn Node, id: ConnectionId) {
        while let Some(connection) = self.world.connections.get_mut(&id).filter(|open| open.is_server_open) {
            if !connection.is_paused
                && let Some(bytes) =
                    connection.take_received(self.world.hardware.get_calibration().client_read_bytes)
            {
                let has_more = !connection.received.is_empty();
                self.has_client_data = true;
                self.record_event("request", id, &bytes);
                node.handle_event(self, Event::ClientData(id, &bytes));
                if has_more {
                    return self.get_process().inbox.push_back(Input::ClientReadable(id));
                }
            } else if connection.has_received_end {
                self.world.close_server_end(id, self.cursor);
                self.record_event("disconnect", id, &[]);
                node.handle_event(self, Event::ClientClosed(id));
            } else {
                return;
            }
        }
    }

    /// Advances the cursor by the pending freeze if it starts at this call, and returns whether the
    /// reading precedes it.
    #[cold]
    fn apply_clock_freeze(&mut self) -> bool {
        let pending = &mut self.world.machines[self.index].clock_freeze;
        let Some(freeze) =
            pending.as_mut().filter(|freeze| self.has_client_data || !freeze.requires_client_data)
        else {
            return false;
        };
        if freeze.skip_count > 0 {
            freeze.skip_count -= 1;
            return false;
        }
        let freeze = pending.take().expect("the freeze was just inspected");
        self.count_event("sim_frozen_inside_turn");
        self.was_frozen = true;
        self.cursor = self.cursor.max(freeze.end_limit.min(self.cursor + freeze.duration));
        self.world.trace.enter_endpoint(self.cursor, self.index);
        freeze.is_after_reading
    }
}

impl Host for TurnHost<'_> {
    fn read_clock(&mut self) -> Instant {
        self.cursor += 20;
        let call_time = self.cursor;
        let is_stale = self.world.machines[self.index].clock_freeze.is_some() && self.apply_clock_freeze();
        self.world.clocks[self.index].read_monotonic(if is_stale { call_time } else { self.cursor })
    }

    fn read_wall_clock(&mut self) -> WallTime {
        self.world.clocks[self.index].read_wall(self.cursor)
    }

    fn send_frame(&mut self, address: &str, lane: FrameLane, frame: &[u8]) {
        assert!(frame.len() <= MAX_FRAME_BYTES, "frame of {} bytes exceeds MAX_FRAME_BYTES", frame.len());
        let destination = self.world.resolve_address(address);
        // An edited frame can name any address.
        if destination.is_none() && self.world.sample_frames.is_some() {
            return;
        }
        let destination = destination.unwrap_or_else(|| panic!("frame sent to unknown address {address:?}"));
        let byte_count = self.charge_copy(lane, frame.len());
        let (source, departure_time) = (self.index, self.cursor);
        let run = self.world.machines[source].get_run();
        let arrival_times =
            self.world.network.route_frame((source, destination), lane, departure_time, byte_count);
        for arrival_time in arrival_times.into_iter().flatten() {
            let mut bytes = self.world.spare_buffers.pop().unwrap_or_default();
            bytes.clear();
            bytes.extend_from_slice(frame);
            let action = Action::DeliverFrame {
                source,
                destination,
                run,
                departure_time,
                frame: Frame { bytes, lane },
            };
            self.world.queue.push_event(arrival_time, action);
        }
    }

    fn submit_job(&mut self, lane: JobLane, job: Job) {
        self.charge_cpu(0);
        self.world.submit_job(self.index, lane, self.cursor, job);
    }

    fn write_client(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize {
        self.charge_cpu(bytes.len());
        self.world.write_to_client(connection, self.cursor, bytes)
    }

    fn set_client_paused(&mut self, id: ConnectionId, is_paused: bool) {
        let Some(connection) = self.world.connections.get_mut(&id) else { return };
        if std::mem::replace(&mut connection.is_paused, is_paused) && !is_paused {
            self.get_process().inbox.push_back(Input::ClientReadable(id));
        }
    }

    fn close_client(&mut self, connection: ConnectionId) {
        self.world.close_server_end(connection, self.cursor);
    }

    fn count_event(&mut self, name: &'static str) {
        self.world.count_probe(name, self.index, self.cursor);
        self.world.trace.add_note(self.cursor, Some(self.index), None, format_args!("probe {name}"));
    }

    fn stop_node(&mut self, result: Result<(), String>) {
        self.stop_result.get_or_insert(result);
    }
}
