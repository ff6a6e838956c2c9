//! A machine, the process that runs on it, and the scheduling of that process's turns.

use std::collections::VecDeque;

use rushkv_types::driver::{ConnectionId, JobOutput};
use rushkv_types::{Address, Instant, Random, TurnShare};

use super::bandwidth::BandwidthQueue;
use super::jobs::{CompletionDelay, JobQueues};
use super::stream::Sockets;
use super::{Action, Device, Endpoint, Frame, MICROSECOND, SECOND, Step, Time, World};

/// The receive buffers of one process. Frames that arrive while they are full are lost.
const MAX_INBOX_BYTES: usize = 16 << 20;

/// An event that waits for the next turn.
pub(super) enum Input {
    Frame(Endpoint, Frame),
    PeerUnreachable(Endpoint, Address),
    JobFinished(JobOutput),
    ClientConnected(ConnectionId, Address),
    ClientReadable(ConnectionId),
    ClientWritable(ConnectionId),
    ClientInputEnding(ConnectionId),
    ShutdownRequested,
}

/// A freeze that starts inside a turn, at a call of `read_clock`.
#[derive(Clone, Copy, Debug)]
pub struct ClockFreeze {
    /// The number of calls to let pass first.
    pub skip_count: u64,
    /// Counts only the calls in turns that have received client data.
    pub requires_client_data: bool,
    /// Starts after the clock was read, so that the node receives a stale reading.
    pub is_after_reading: bool,
    /// The length of the freeze.
    pub duration: Time,
    /// The time by which the freeze ends, whenever it starts.
    pub end_limit: Time,
}

/// The driver's state of one run of a node.
pub(super) struct Process {
    pub inbox: VecDeque<Input>,
    pub inbox_bytes: usize,
    pub sockets: Sockets,
    pub jobs: JobQueues,
    /// The end of the latest turn.
    pub busy_until: Time,
    pub frozen_until: Time,
    /// The result of the latest `finish_turn`.
    pub deadline: Instant,
    /// The number of consecutive turns that had no input and no idle time before them.
    pub spin_count: u32,
    pub client_share: TurnShare,
    pub cpu_time: Time,
    /// The time of the earliest queued [`Action::WakeMachine`].
    wake_time: Time,
}

/// The hardware of one server or manager.
pub struct Machine {
    /// The name in addresses and timelines.
    pub name: String,
    /// The address that clients connect to.
    pub client_address: Address,
    /// The address that frames are sent to.
    pub peer_address: Address,
    /// The storage device.
    pub device: Device,
    /// A machine without power does not even refuse connections.
    pub is_powered: bool,
    /// The latency added to each job, and the time until which it applies.
    pub disk_delay: (Time, Time),
    /// The jobs whose results are still to be delayed.
    pub completion_delay: Option<CompletionDelay>,
    /// The engine operation that hangs, and until when.
    pub engine_stall: Option<(super::EngineOperation, Time)>,
    /// The time for which each job of the bulk lane waits for a core, because of its low priority.
    pub bulk_job_delay: Time,
    /// A freeze that waits for its call of `read_clock`.
    pub clock_freeze: Option<ClockFreeze>,
    /// The number of busy processes that share the core of the node, including it.
    pub core_user_count: u64,
    /// The source of the machine's latencies and of its nodes' seeds.
    pub random: Random,
    /// The longest duration of a turn so far.
    pub longest_turn: Time,
    /// The total duration of all turns.
    pub busy_time: Time,
    pub(super) disk_stalled_until: Time,
    pub(super) disk_queue: BandwidthQueue,
    pub(super) process: Option<Process>,
    /// The time at which each earlier run ended. Its length is the number of the current or next run.
    kill_times: Vec<Time>,
}

impl Machine {
    pub(super) fn new(name: String, random: Random) -> Self {
        Self {
            client_address: format!("{name}:7000"),
            peer_address: format!("{name}:7300"),
            name,
            device: Device::default(),
            is_powered: true,
            longest_turn: 0,
            busy_time: 0,
            disk_delay: (0, 0),
            completion_delay: None,
            engine_stall: None,
            bulk_job_delay: 0,
            clock_freeze: None,
            core_user_count: 1,
            random,
            disk_stalled_until: 0,
            disk_queue: BandwidthQueue::default(),
            process: None,
            kill_times: Vec::new(),
        }
    }

    /// Returns whether a process exists.
    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Returns the number of the current run, or of the next one if no process exists.
    pub fn get_run(&self) -> usize {
        self.kill_times.len()
    }

    /// Returns the time at which the latest turn ends, or 0 if no process exists.
    pub fn get_turn_end(&self) -> Time {
        self.process.as_ref().map_or(0, |process| process.busy_until)
    }

    /// Returns the number of consecutive turns that had no input and no idle time before them.
    pub fn get_spin_count(&self) -> u32 {
        self.process.as_ref().map_or(0, |process| process.spin_count)
    }

    pub(super) fn get_process(&mut self, run: usize) -> Option<&mut Process> {
        self.process.as_mut().filter(|_| run == self.kill_times.len())
    }

    pub(super) fn was_killed_before(&self, run: usize, time: Time) -> bool {
        self.kill_times.get(run).is_some_and(|&kill_time| kill_time < time)
    }
}

impl World {
    /// Creates the process of a node that has just opened. Its first turn follows the metered recovery work.
    pub fn start_process(&mut self, index: Endpoint) {
        let busy_until = self.charge_usage(index, 0, false);
        let machine = &mut self.machines[index];
        assert!(machine.process.is_none(), "{} is already running", machine.name);
        if !machine.is_powered {
            machine.is_powered = true;
            self.clocks[index]
                .set_reading(self.now, Instant(machine.random.draw_between(SECOND, 100 * SECOND)));
        }
        machine.process = Some(Process {
            inbox: VecDeque::new(),
            inbox_bytes: 0,
            sockets: Sockets::default(),
            jobs: JobQueues::default(),
            busy_until,
            frozen_until: 0,
            deadline: Instant::ZERO,
            spin_count: 0,
            client_share: TurnShare::default(),
            cpu_time: 0,
            wake_time: Time::MAX,
        });
        self.schedule_wake(index);
    }

    /// Ends the process, if any, in the middle of its running jobs. A power loss also drops unsynced data,
    /// and closes no connection.
    pub fn kill_process(&mut self, index: Endpoint, is_power_loss: bool) {
        self.end_process(index, self.now, is_power_loss);
    }

    /// Ends the process after the effects of its latest turn.
    pub fn exit_process(&mut self, index: Endpoint) {
        self.end_process(index, self.machines[index].get_turn_end().max(self.now), false);
    }

    fn end_process(&mut self, index: Endpoint, end_time: Time, is_power_loss: bool) {
        let machine = &mut self.machines[index];
        let was_running = machine.is_running();
        if let Some(process) = machine.process.take() {
            process.jobs.interrupt_jobs(self.now, &machine.device, &mut machine.random);
            machine.kill_times.push(end_time);
            machine.clock_freeze = None;
        }
        machine.device.release_process_state();
        if is_power_loss {
            machine.is_powered = false;
            machine.device.filesystem.get_mut().lose_power(&mut machine.random);
        }
        if was_running {
            self.abort_server_streams(index, end_time, !is_power_loss);
        }
        if was_running && !is_power_loss {
            for peer in 0..self.machines.len() {
                if self.machines[peer].is_running() && self.machines[peer].random.draw_chance(3, 4) {
                    self.notify_unreachable(peer, index);
                }
            }
        }
    }

    /// Suspends the event loop until `end_time`, replacing any earlier freeze between turns.
    pub fn freeze_process(&mut self, index: Endpoint, end_time: Time) {
        if let Some(process) = &mut self.machines[index].process {
            process.frozen_until = end_time;
            self.schedule_wake(index);
        }
    }

    /// Stops a machine's monotonic clock, and with it the event loop, until `end_time`. Its wall clock keeps running.
    pub fn suspend_machine(&mut self, index: Endpoint, end_time: Time) {
        self.clocks[index].stop_monotonic(self.now.max(self.machines[index].get_turn_end()), end_time);
        self.schedule_wake(index);
    }

    /// Asks the process to stop gracefully.
    pub fn request_shutdown(&mut self, index: Endpoint) {
        self.queue_input(index, Input::ShutdownRequested);
    }

    /// Changes the rate of an endpoint's monotonic clock.
    pub fn set_clock_rate(&mut self, endpoint: Endpoint, rate_permille: u64) {
        // The node may already have read the clock up to the end of its turn.
        let turn_end = self.machines.get(endpoint).map_or(0, Machine::get_turn_end);
        self.clocks[endpoint].set_rate(self.now.max(turn_end), rate_permille);
        if endpoint < self.machines.len() {
            self.schedule_wake(endpoint);
        }
    }

    /// Queues `input`, and returns a turn if the process can take one immediately.
    pub(super) fn push_input(&mut self, index: Endpoint, input: Input) -> Option<Step> {
        let process = self.machines[index].process.as_mut()?;
        if let Input::Frame(_, Frame { bytes, .. }) = &input {
            if process.inbox_bytes > MAX_INBOX_BYTES {
                return None;
            }
            process.inbox_bytes += bytes.len();
        }
        process.inbox.push_back(input);
        if process.busy_until.max(process.frozen_until).max(self.clocks[index].get_resume_time()) <= self.now
        {
            let wake_latency = self.hardware.get_calibration().wake_latency_us * MICROSECOND;
            if wake_latency == 0 {
                return Some(Step::Turn(index));
            }
            if process.inbox.len() == 1 {
                process.frozen_until = self.now + wake_latency;
            }
        }
        self.schedule_wake(index);
        None
    }

    /// Queues `input` for a later step.
    pub(super) fn queue_input(&mut self, index: Endpoint, input: Input) {
        if self.push_input(index, input).is_some() {
            self.schedule_wake(index);
        }
    }

    fn compute_turn_time(&self, index: Endpoint) -> Option<Time> {
        let process = self.machines[index].process.as_ref()?;
        let due_time =
            if process.inbox.is_empty() { self.clocks[index].convert_to_time(process.deadline) } else { 0 };
        let resume_time = process.frozen_until.max(self.clocks[index].get_resume_time());
        Some(due_time.max(process.busy_until).max(resume_time).max(self.now))
    }

    /// Ensures that a wake event precedes the next turn. A deadline that moves later costs no queue entry.
    pub(super) fn schedule_wake(&mut self, index: Endpoint) {
        let Some(turn_time) = self.compute_turn_time(index) else { return };
        let process = self.machines[index].process.as_mut().expect("the turn time implies a process");
        if turn_time < process.wake_time {
            process.wake_time = turn_time;
            self.queue.push_event(turn_time, Action::WakeMachine(index));
        }
    }

    pub(super) fn handle_wake(&mut self, index: Endpoint) -> Option<Step> {
        let process =
            self.machines[index].process.as_mut().filter(|process| process.wake_time == self.now)?;
        process.wake_time = Time::MAX;
        if self.compute_turn_time(index)? == self.now {
            return Some(Step::Turn(index));
        }
        self.schedule_wake(index);
        None
    }
}
