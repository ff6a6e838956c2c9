//! Runs one turn of a node, and implements [`Host`] for it.
//!
//! A [`Turn`] owns everything that the node can observe, and only records effects. It therefore runs without the
//! [`World`], on any thread.

use std::collections::VecDeque;
use std::sync::Arc;

use rushkv_store::MemoryEngine;
use rushkv_types::driver::{
    ConnectionId, Event, FrameLane, Host, Job, JobLane, JobOutput, MAX_FRAME_BYTES, Node, ScanJob,
    ScanOutcome,
};
use rushkv_types::storage::{DiskSpace, Engine};
use rushkv_types::{Duration, Instant, LARGE_OUTPUT_BYTES, WallTime, prefetch_value};

use super::machine::Input;
use super::stream::Sockets;
use super::{Action, Addresses, Clock, ClockFreeze, Endpoint, Frame, Hardware, Time, World};
use crate::trace::Trace;

/// The most inputs that one turn delivers.
const MAX_TURN_INPUT_COUNT: u64 = 64;
/// The time for which a turn on calibrated hardware reads from clients, as in the runtime.
const CLIENT_TIME_PER_TURN: Time = rushkv_types::CLIENT_TIME_PER_TURN.as_nanos() as Time;
const MAX_SPARE_BUFFER_COUNT: usize = 32;
/// The CPU cost of copying and parsing.
const BYTES_PER_NANOSECOND: u64 = 2;

enum Effect {
    SendFrame { destination: Endpoint, accounted_bytes: usize, frame: Frame },
    SubmitJob(JobLane, Job),
    WriteClient(ConnectionId, Vec<u8>),
    CloseClient(ConnectionId),
    CountProbe(&'static str),
    SampleFrame(Vec<u8>),
}

/// The inputs, the progress and the effects of one turn. It is reused for later turns of any machine.
#[repr(C, align(64))]
pub struct Turn {
    /// The machine whose node runs.
    pub machine: Endpoint,
    /// The time that the turn has reached.
    cursor: Time,
    /// The inbox and the sockets belong to the process between its turns.
    inbox: VecDeque<Input>,
    inbox_bytes: usize,
    input_count: u64,
    sockets: Sockets,
    clock: Clock,
    start_time: Time,
    /// The number of accounted bytes for each byte of a bulk frame.
    bulk_scale: u64,
    disk_space: DiskSpace,
    deadline: Instant,
    effects: Vec<(Time, Effect)>,
    /// The time that the turn has spent on reading from clients, and its limit.
    client_time: Time,
    max_client_time: Time,
    /// The time that writes of at least [`LARGE_OUTPUT_BYTES`] have taken.
    large_output_time: Time,
    has_client_data: bool,
    was_frozen: bool,
    core_user_count: u64,
    cpu_time: Time,
    trace: Trace,
    clock_freeze: Option<ClockFreeze>,
    /// The contents of the engine at the start of the turn, if the page cache holds them.
    cached_engine: Option<MemoryEngine>,
    stop_result: Option<Result<(), String>>,
    spare_buffers: Vec<Vec<u8>>,
    is_sampling_frames: bool,
    addresses: Arc<Addresses>,
    hardware: Hardware,
}

impl World {
    /// Returns a turn with the waiting inputs of a machine. [`Self::finish_turn`] must follow before the next event,
    /// unless the turn is passed to [`Self::defer_turn`].
    pub fn begin_turn(&mut self, index: Endpoint) -> Box<Turn> {
        let input_count = self.select_inputs(index);
        self.prepare_turn(index, input_count)
    }

    fn prepare_turn(&mut self, index: Endpoint, input_count: u64) -> Box<Turn> {
        let mut turn = self.spare_turns.pop().unwrap_or_else(|| Box::new(Turn::new(self)));
        let machine = &mut self.machines[index];
        let process = machine.process.as_mut().expect("only a running process takes turns");
        std::mem::swap(&mut turn.inbox, &mut process.inbox);
        std::mem::swap(&mut turn.sockets, &mut process.sockets);
        (turn.machine, turn.start_time, turn.cursor) = (index, self.now, self.now);
        (turn.input_count, turn.inbox_bytes) = (input_count, process.inbox_bytes);
        (turn.clock, turn.clock_freeze) = (self.clocks[index].clone(), machine.clock_freeze);
        (turn.core_user_count, turn.cpu_time) = (machine.core_user_count, process.cpu_time);
        turn.max_client_time = CLIENT_TIME_PER_TURN * Time::from(process.client_share.get_factor());
        (turn.client_time, turn.has_client_data, turn.was_frozen) = (0, false, false);
        // Calibrated hardware models loads as jobs. Otherwise every second machine has a warm page cache.
        let is_cached =
            self.hardware.calibration.is_none() && index % 2 == 1 && self.now >= machine.disk_stalled_until;
        turn.cached_engine = is_cached.then(|| machine.device.copy_readable_engine()).flatten();
        // The final reads enlarge the buffers.
        turn.hardware.socket_buffer_bytes = self.hardware.socket_buffer_bytes;
        turn.disk_space = machine.device.space;
        turn.bulk_scale = machine.device.padding.map_or(1, |padding| padding.scale);
        turn
    }

    /// Orders the inbox and returns the number of inputs that this turn delivers.
    ///
    /// Sockets become readable in no particular order, so client requests may overtake older frames. A
    /// backlog is split at a random point, so timers may run before frames that are already waiting.
    /// Calibrated hardware instead has the runtime's usual order: all other inputs, and then the clients.
    fn select_inputs(&mut self, index: Endpoint) -> u64 {
        let machine = &mut self.machines[index];
        let inbox = &mut machine.process.as_mut().expect("only a running process takes turns").inbox;
        let waiting_count = inbox.len() as u64;
        let is_request =
            |input: &Input| matches!(input, Input::ClientConnected(..) | Input::ClientReadable(_));
        if waiting_count > 1 && self.hardware.calibration.is_some() {
            inbox.make_contiguous().sort_by_key(is_request);
            return waiting_count;
        }
        if waiting_count <= 2 {
            return waiting_count;
        }
        let (input_count, are_clients_first) =
            (machine.random.draw_between(1, MAX_TURN_INPUT_COUNT), machine.random.draw_chance(1, 2));
        if are_clients_first {
            inbox
                .make_contiguous()
                .sort_by_key(|input| (!matches!(input, Input::ClientInputEnding(_)), !is_request(input)));
        }
        input_count
    }

    /// Applies the effects of a turn that has run. Returns the argument of `stop_node`, if the node called it; the
    /// caller must then end the process.
    pub fn finish_turn(&mut self, mut turn: Box<Turn>) -> Option<Result<(), String>> {
        // Another core may have written the turn.
        prefetch_value(&*turn);
        prefetch_value(turn.effects.as_slice());
        let (index, machine) = (turn.machine, &mut self.machines[turn.machine]);
        self.deferred_turns.remove_turn(index);
        turn.cached_engine = None;
        machine.longest_turn = machine.longest_turn.max(turn.cursor - turn.start_time);
        machine.busy_time += turn.cursor - turn.start_time;
        let process = machine.process.as_mut().expect("a process outlives its turn");
        std::mem::swap(&mut turn.inbox, &mut process.inbox);
        std::mem::swap(&mut turn.sockets, &mut process.sockets);
        let is_spinning =
            turn.input_count == 0 && process.busy_until == turn.start_time && !turn.has_written_to_client();
        process.spin_count = if is_spinning { process.spin_count + 1 } else { 0 };
        let client_time = turn.client_time + std::mem::take(&mut turn.large_output_time);
        let other_duration =
            Duration::from_nanos((turn.cursor - turn.start_time).saturating_sub(client_time));
        process.client_share.record_turn(other_duration, Duration::from_nanos(CLIENT_TIME_PER_TURN));
        (process.busy_until, process.deadline, process.cpu_time) =
            (turn.cursor, turn.deadline, turn.cpu_time);
        (process.inbox_bytes, machine.clock_freeze) = (turn.inbox_bytes, turn.clock_freeze);
        self.trace.join_events(&mut turn.trace);
        turn.effects.drain(..).for_each(|(time, effect)| self.apply_effect(index, time, effect));
        self.schedule_wake(index);
        let stop_result = turn.stop_result.take();
        self.spare_turns.push(turn);
        stop_result
    }

    /// Runs a turn whose only input is `frame`.  Its effects are queued as usual.
    pub fn run_turn_with_frame(
        &mut self,
        index: Endpoint,
        node: &mut dyn Node,
        frame: &[u8],
    ) -> Option<Result<(), String>> {
        let mut turn = self.prepare_turn(index, 1);
        turn.cursor = turn.cursor.max(self.machines[index].get_turn_end());
        node.handle_event(&mut *turn, Event::Frame(frame));
        turn.deadline = node.finish_turn(&mut *turn);
        self.finish_turn(turn)
    }

    fn apply_effect(&mut self, index: Endpoint, time: Time, effect: Effect) {
        match effect {
            Effect::SendFrame { destination, accounted_bytes, mut frame } => {
                if let Some(filter_frame) = &self.network.frame_filter {
                    filter_frame(destination, &mut frame.bytes);
                    if frame.bytes.is_empty() {
                        return;
                    }
                }
                let run = self.machines[index].get_run();
                let create_action = |frame| Action::DeliverFrame {
                    source: index,
                    destination,
                    run,
                    departure_time: time,
                    frame,
                };
                let [Some(arrival_time), duplicate_time] =
                    self.network.route_frame((index, destination), frame.lane, time, accounted_bytes)
                else {
                    return;
                };
                let duplicate = duplicate_time.map(|time| (time, frame.clone()));
                self.queue.push_event(arrival_time, create_action(frame));
                if let Some((time, frame)) = duplicate {
                    self.queue.push_event(time, create_action(frame));
                }
            }
            Effect::SubmitJob(lane, job) => self.submit_job(index, lane, time, job),
            Effect::WriteClient(id, bytes) => self.write_to_client(id, time, bytes),
            Effect::CloseClient(id) => self.close_server_end(id, time),
            Effect::CountProbe(name) => self.count_probe(name, index, time),
            Effect::SampleFrame(bytes) => {
                self.sample_frames.get_or_insert_default().insert((index, bytes.len()), bytes);
            }
        }
    }
}

impl Turn {
    fn new(world: &World) -> Self {
        Self {
            machine: 0,
            cursor: 0,
            inbox: VecDeque::new(),
            inbox_bytes: 0,
            input_count: 0,
            sockets: Sockets::default(),
            clock: Clock::default(),
            start_time: 0,
            bulk_scale: 1,
            disk_space: DiskSpace::default(),
            deadline: Instant::ZERO,
            effects: Vec::new(),
            client_time: 0,
            max_client_time: 0,
            large_output_time: 0,
            has_client_data: false,
            was_frozen: false,
            core_user_count: 1,
            cpu_time: 0,
            trace: world.trace.create_branch(),
            clock_freeze: None,
            cached_engine: None,
            stop_result: None,
            spare_buffers: Vec::new(),
            is_sampling_frames: world.sample_frames.is_some(),
            addresses: world.addresses.clone(),
            hardware: world.hardware.clone(),
        }
    }

    /// Delivers the inputs to `node`, and lets it finish the turn.
    pub fn run_node(&mut self, node: &mut dyn Node) {
        // With hundreds of nodes, none is in the CPU cache when its turn starts.
        prefetch_value(node);
        prefetch_value(self);
        self.trace.enter_endpoint(self.cursor, self.machine);
        let client_time = if self.hardware.calibration.is_some() { self.max_client_time } else { Time::MAX };
        let mut client_start_time = self.cursor;
        for _ in 0..self.input_count {
            let Some(input) = self.inbox.pop_front() else { break };
            if !self.has_client_data {
                client_start_time = self.cursor;
            }
            self.deliver_input(node, input);
            if self.was_frozen || self.cursor - client_start_time >= client_time && self.has_client_data {
                break;
            }
        }
        self.client_time = if self.has_client_data { self.cursor - client_start_time } else { 0 };
        self.charge_cpu(0);
        // After a freeze, the runtime reads sockets that have filled in the meantime before it finishes the
        // turn. The next call continues this turn in the same way.
        self.deadline = if self.was_frozen { Instant::ZERO } else { node.finish_turn(self) };
        self.trace.record_event(self.cursor, self.machine, "deadline", self.deadline.0, &[]);
    }

    /// Returns whether a client's socket has accepted at least one byte in this turn.
    fn has_written_to_client(&self) -> bool {
        self.effects
            .iter()
            .any(|(_, effect)| matches!(effect, Effect::WriteClient(_, bytes) if !bytes.is_empty()))
    }

    fn charge_cpu(&mut self, byte_count: usize) {
        let (hardware, byte_count) = (&self.hardware, byte_count as u64);
        let execution_time = byte_count * hardware.get_calibration().byte_cost_ns;
        self.use_cpu(hardware.event_cost_ns + byte_count / BYTES_PER_NANOSECOND + execution_time);
    }

    fn use_cpu(&mut self, cost: Time) {
        self.cursor += cost * self.core_user_count;
        self.cpu_time += cost;
    }

    /// Charges the CPU for copying a frame, and returns its accounted size.
    fn charge_copy(&mut self, lane: FrameLane, byte_count: usize) -> usize {
        let byte_count = byte_count as u64 * if lane == FrameLane::Bulk { self.bulk_scale } else { 1 };
        self.use_cpu(self.hardware.event_cost_ns + byte_count / BYTES_PER_NANOSECOND);
        byte_count as usize
    }

    fn record_event(&mut self, kind: &'static str, argument: u64, bytes: &[u8]) {
        self.charge_cpu(bytes.len());
        self.trace.record_event(self.cursor, self.machine, kind, argument, bytes);
    }

    fn push_effect(&mut self, effect: Effect) {
        self.effects.push((self.cursor, effect));
    }

    fn deliver_input(&mut self, node: &mut dyn Node, input: Input) {
        match input {
            Input::Frame(source, Frame { bytes, lane }) => {
                self.inbox_bytes -= bytes.len();
                match lane {
                    FrameLane::Bulk => _ = self.charge_copy(lane, bytes.len()),
                    FrameLane::Control => self.charge_cpu(bytes.len()),
                }
                self.trace.record_event(self.cursor, self.machine, "frame", source as u64, &bytes);
                node.handle_event(self, Event::Frame(&bytes));
                if self.is_sampling_frames {
                    self.push_effect(Effect::SampleFrame(bytes));
                } else if self.spare_buffers.len() < MAX_SPARE_BUFFER_COUNT {
                    self.spare_buffers.push(bytes);
                }
            }
            Input::PeerUnreachable(peer, address) => {
                self.record_event("unreachable", peer as u64, &[]);
                node.handle_event(self, Event::PeerUnreachable(&address));
            }
            Input::JobFinished(output) => {
                self.record_event("completion", 0, &[]);
                node.handle_event(self, Event::JobFinished(output));
            }
            Input::ClientConnected(id, address) => {
                self.record_event("connect", id, &[]);
                node.handle_event(self, Event::ClientConnected(id, &address));
            }
            Input::ClientReadable(id) => self.read_socket(node, id),
            Input::ClientInputEnding(id) => {
                if self.sockets.contains_key(&id) {
                    node.handle_event(self, Event::ClientInputEnding(id));
                }
                // As in the runtime, the connection gets one read ahead of all others.
                if !self
                    .inbox
                    .iter()
                    .any(|input| matches!(input, Input::ClientConnected(other, _) if *other == id))
                {
                    self.read_socket(node, id);
                }
            }
            Input::ClientWritable(id) => {
                if self.sockets.contains_key(&id) {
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

    fn read_socket(&mut self, node: &mut dyn Node, id: ConnectionId) {
        while let Some(socket) = self.sockets.get_mut(&id) {
            if !socket.is_paused
                && let Some(bytes) = socket.take_received(self.hardware.get_calibration().client_read_bytes)
            {
                let has_more = !socket.received.is_empty();
                self.has_client_data = true;
                self.record_event("request", id, &bytes);
                node.handle_event(self, Event::ClientData(id, &bytes));
                if has_more {
                    return self.inbox.push_back(Input::ClientReadable(id));
                }
            } else if socket.is_reset {
                self.close_client(id);
                self.record_event("disconnect", id, &[]);
                node.handle_event(self, Event::ClientClosed(id));
            } else if socket.has_received_end && !socket.is_paused && !socket.has_reported_end {
                socket.has_reported_end = true;
                self.record_event("end", id, &[]);
                node.handle_event(self, Event::ClientInputEnded(id));
            } else {
                return;
            }
        }
    }

    /// Advances the cursor by the pending freeze if it starts at this call, and returns whether the
    /// reading precedes it.
    #[cold]
    fn apply_clock_freeze(&mut self) -> bool {
        let pending = &mut self.clock_freeze;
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
        self.trace.enter_endpoint(self.cursor, self.machine);
        freeze.is_after_reading
    }
}

impl Host for Turn {
    fn read_clock(&mut self) -> Instant {
        self.cursor += 20 + self.hardware.execution_cost_ns;
        let call_time = self.cursor;
        let is_stale = self.clock_freeze.is_some() && self.apply_clock_freeze();
        self.clock.read_monotonic(if is_stale { call_time } else { self.cursor })
    }

    fn read_wall_clock(&mut self) -> WallTime {
        self.clock.read_wall(self.cursor)
    }

    fn get_disk_space(&mut self) -> DiskSpace {
        self.disk_space
    }

    fn read_cpu_time(&mut self) -> Option<Duration> {
        Some(Duration::from_nanos(self.cpu_time))
    }

    fn send_frame(&mut self, address: &str, lane: FrameLane, frame: &[u8]) {
        assert!(frame.len() <= MAX_FRAME_BYTES, "frame of {} bytes exceeds MAX_FRAME_BYTES", frame.len());
        let Some(destination) = self.addresses.resolve_address(address) else {
            // An edited frame can name any address.
            return assert!(self.is_sampling_frames, "frame sent to unknown address {address:?}");
        };
        let accounted_bytes = self.charge_copy(lane, frame.len());
        let mut bytes = self.spare_buffers.pop().unwrap_or_default();
        bytes.clear();
        bytes.extend_from_slice(frame);
        self.push_effect(Effect::SendFrame { destination, accounted_bytes, frame: Frame { bytes, lane } });
    }

    /// One key in four is missing from the page cache, also in the middle of a collection.
    fn run_scan_job(&mut self, mut job: Box<dyn ScanJob>, may_run_inline: bool) -> Option<JobOutput> {
        if let Some(engine) = self.cached_engine.as_ref().filter(|_| may_run_inline) {
            let is_complete = job.attempt_all_scans(&mut |scan, visit| {
                let mut is_cached = true;
                let result = engine.scan_range(scan, &mut |key, value| {
                    is_cached = key.last().is_some_and(|byte| byte % 4 != 0);
                    is_cached && visit(key, value)
                });
                if result.is_ok() && is_cached { ScanOutcome::Complete } else { ScanOutcome::Declined }
            });
            self.count_event(if is_complete {
                "sim_inline_scan_completed"
            } else {
                "sim_inline_scan_failed"
            });
            if is_complete {
                return Some(job.finish_job(None));
            }
        }
        self.submit_job(JobLane::Read, job.into_job());
        None
    }

    fn submit_job(&mut self, lane: JobLane, job: rushkv_types::driver::Job) {
        self.charge_cpu(0);
        self.push_effect(Effect::SubmitJob(lane, job));
    }

    fn write_client(&mut self, id: ConnectionId, bytes: &[u8]) -> usize {
        let start_time = self.cursor;
        self.charge_cpu(bytes.len());
        if bytes.len() >= LARGE_OUTPUT_BYTES {
            self.large_output_time += self.cursor - start_time;
        }
        let Some(socket) = self.sockets.get_mut(&id) else { return 0 };
        let length = socket.reserve_output(bytes.len(), self.hardware.socket_buffer_bytes);
        self.push_effect(Effect::WriteClient(id, bytes[..length].to_vec()));
        length
    }

    fn set_client_paused(&mut self, id: ConnectionId, is_paused: bool) {
        let Some(socket) = self.sockets.get_mut(&id) else { return };
        if std::mem::replace(&mut socket.is_paused, is_paused) && !is_paused {
            self.inbox.push_back(Input::ClientReadable(id));
        }
    }

    fn has_received_input_end(&self, id: ConnectionId) -> bool {
        self.sockets.get(&id).is_none_or(|socket| socket.has_received_end || socket.is_reset)
    }

    fn count_unacknowledged_bytes(&self, id: ConnectionId) -> Option<usize> {
        self.sockets.get(&id).filter(|socket| !socket.is_reset).map(|socket| socket.unacknowledged_bytes)
    }

    fn close_client(&mut self, id: ConnectionId) {
        if self.sockets.remove(&id).is_some() {
            self.push_effect(Effect::CloseClient(id));
        }
    }

    fn count_event(&mut self, name: &'static str) {
        self.push_effect(Effect::CountProbe(name));
        self.trace.add_note(self.cursor, Some(self.machine), None, format_args!("probe {name}"));
    }

    fn stop_node(&mut self, result: Result<(), String>) {
        self.stop_result.get_or_insert(result);
    }
}
