//! The simulated driver: everything that the runtime and the hardware provide to a node.
//!
//! [`World`] owns the event queue, the network, the client streams and the machines. It knows nothing about
//! the protocol. [`World::advance_time`] processes internal events until one needs the caller, which owns
//! the nodes, the clients and the oracles.
//!
//! A turn runs to completion in one step, but it has a duration: a cursor advances with each unit of CPU
//! work and with each freeze inside the turn, and every effect is stamped with the cursor. If the process is
//! killed before an effect's time, the effect is discarded. A crash can therefore split a turn anywhere.

mod bandwidth;
mod clock;
mod deferral;
mod device;
mod filesystem;
mod jobs;
mod machine;
mod network;
mod packet_path;
mod padding;
mod queue;
mod sparse;
mod stream;
mod turn;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use clock::{Clock, MICROSECOND, MILLISECOND, SECOND, START_WALL_TIME, Time};
use deferral::DeferredTurns;
pub use device::Device;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
pub use jobs::{CompletionDelay, EngineOperation, JobClass};
use machine::Input;
pub use machine::{ClockFreeze, Machine};
pub use network::{LinkEffect, LinkRule, Network};
pub use packet_path::PacketCosts;
pub use padding::Padding;
use queue::EventQueue;
use rushkv_types::Random;
use rushkv_types::driver::{ConnectionId, FrameLane, JobLane, JobOutput};
use serde::{Deserialize, Serialize};
pub use stream::StreamEvent;
use stream::{Connection, Direction};
pub use turn::Turn;
use xxhash_rust::xxh3::xxh3_64;

use crate::trace::Trace;

/// The index of a machine or of a client. Machines come first.
pub type Endpoint = usize;

/// The capacities and mean latencies of the simulated hardware.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hardware {
    /// The one-way network latency.
    pub network_latency_us: u64,
    /// The egress bandwidth of each endpoint.
    pub link_bytes_per_us: u64,
    /// The latency of a sync.
    pub sync_latency_us: u64,
    /// The latency of an engine read.
    pub read_latency_us: u64,
    /// The disk bandwidth of each machine, shared by all job lanes.
    pub disk_bytes_per_us: u64,
    /// The CPU time of one input or one output of the event loop.
    pub event_cost_ns: u64,
    /// The further CPU time before each clock reading. A server takes one for each request that it executes.
    #[serde(default)]
    pub execution_cost_ns: u64,
    /// The bytes that a server can have in flight to one client before its writes are short.
    pub socket_buffer_bytes: usize,
    /// The percentage of stream writes that arrive in two fragments.
    pub fragmentation_percent: u64,
    /// Refinements that only the calibrated profiles use.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub calibration: Option<Calibration>,
}

/// The parameters that fit [`Hardware`] to measurements.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Calibration {
    /// The CPU time for each byte of a request, a reply or a received control frame. It stands for their execution.
    pub byte_cost_ns: u64,
    /// The time that an idle event loop needs to start a turn.
    pub wake_latency_us: u64,
    /// The most bytes that one turn reads from one client.
    pub client_read_bytes: usize,
    /// The outliers of the network latency.
    pub network_tail: LatencyTail,
    /// The outliers of the disk latencies.
    pub disk_tail: LatencyTail,
    /// The scale of the stalls of each endpoint's packet path, or 0 for none.
    #[serde(default)]
    pub network_stall_us: u64,
    /// The packet processing of each host, if it is a limit.
    #[serde(default)]
    pub packet_costs: Option<PacketCosts>,
}

/// The outliers of a latency distribution.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LatencyTail {
    /// The number of outliers in 1,024 draws.
    pub frequency: u64,
    /// The factor by which an outlier's range is wider.
    pub factor: u64,
}

impl Hardware {
    /// Returns `calibration`, or its default.
    pub fn get_calibration(&self) -> Calibration {
        let tail = LatencyTail { frequency: 8, factor: 10 };
        self.calibration.unwrap_or(Calibration {
            byte_cost_ns: 0,
            wake_latency_us: 0,
            client_read_bytes: usize::MAX,
            network_tail: tail,
            disk_tail: tail,
            network_stall_us: 0,
            packet_costs: None,
        })
    }
}

/// The machine of each address. It is keyed by a hash, which saves a cache miss per frame.
struct Addresses(HashMap<u64, Endpoint, FixedState>);

impl Addresses {
    fn resolve_address(&self, address: &str) -> Option<Endpoint> {
        self.0.get(&xxh3_64(address.as_bytes())).copied()
    }
}

/// A frame in transit.
#[derive(Clone)]
struct Frame {
    bytes: Vec<u8>,
    lane: FrameLane,
}

/// An internal event.
enum Action {
    DeliverFrame { source: Endpoint, destination: Endpoint, run: usize, departure_time: Time, frame: Frame },
    NotifyUnreachable { machine: Endpoint, run: usize, peer: Endpoint },
    WakeMachine(Endpoint),
    RunJob { machine: Endpoint, run: usize, job_id: u64 },
    CompleteJob { machine: Endpoint, run: usize, lane: JobLane, output: JobOutput },
    ResumeDisk(Endpoint),
    PumpStream { id: ConnectionId, direction: Direction, server: Endpoint },
    Yield(Step),
}

/// An event that the owner of the [`World`] must handle.
#[derive(Debug)]
pub enum Step {
    /// The machine is ready for [`World::begin_turn`].
    Turn(Endpoint),
    /// The oldest deferred turn must be passed to [`World::finish_turn`].
    DeferredTurnEnd,
    /// Something arrived on a client's connection.
    Stream(Endpoint, ConnectionId, StreamEvent),
    /// A timer of a client expired.
    ClientTimer(Endpoint),
    /// The timer of the publishers and subscribers expired.
    PubSubTimer,
    /// A timer of the fault injector expired. The value is its token.
    FaultTimer(usize),
}

/// One call of `count_event`.
#[derive(Clone, Copy, Debug)]
pub struct ProbeHit {
    /// The name of the probe.
    pub name: &'static str,
    /// The machine that reached it.
    pub machine: Endpoint,
    /// The time within the turn.
    pub time: Time,
}

/// The simulated hardware and operating systems.
pub struct World {
    /// The current time.
    pub now: Time,
    /// The machines, indexed by endpoint.
    pub machines: Vec<Machine>,
    /// The clocks of all endpoints.
    pub clocks: Vec<Clock>,
    /// The network.
    pub network: Network,
    /// The hash and the records of the run.
    pub trace: Trace,
    /// The uncertain writes that must not commit any more.
    pub fenced_writes: crate::oracles::FencedWrites,
    /// The number of hits of each probe.
    pub probe_counts: BTreeMap<&'static str, u64>,
    /// The probe hits that the owner has not yet drained.
    pub probe_hits: Vec<ProbeHit>,
    /// If present, collects the latest frame of each length that each machine has received.
    pub sample_frames: Option<BTreeMap<(Endpoint, usize), Vec<u8>>>,
    /// The capacities and latencies.
    pub hardware: Hardware,
    queue: EventQueue<Action>,
    addresses: Arc<Addresses>,
    connections: HashMap<ConnectionId, Connection, FixedState>,
    next_connection: ConnectionId,
    stream_random: Random,
    deferred_turns: DeferredTurns,
    #[expect(clippy::vec_box, reason = "a turn moves between threads")]
    spare_turns: Vec<Box<Turn>>,
}

impl World {
    /// Creates stopped machines with empty devices, followed by `client_count` client endpoints.
    pub fn new(
        machine_names: Vec<String>,
        client_count: usize,
        hardware: Hardware,
        trace: Trace,
        random: &mut Random,
    ) -> Self {
        let endpoint_count = machine_names.len() + client_count;
        let machines: Vec<_> =
            machine_names.into_iter().map(|name| Machine::new(name, random.fork_stream())).collect();
        let mut addresses = HashMap::with_hasher(FixedState::with_seed(0));
        for (index, machine) in machines.iter().enumerate() {
            for address in [&machine.client_address, &machine.peer_address] {
                let previous = addresses.insert(xxh3_64(address.as_bytes()), index);
                assert_eq!(previous, None, "the hash of the address {address} is not unique");
            }
        }
        Self {
            now: 0,
            deferred_turns: DeferredTurns::new(machines.len()),
            machines,
            clocks: vec![Clock::default(); endpoint_count],
            network: Network::new(endpoint_count, &hardware, random.fork_stream()),
            trace,
            fenced_writes: Default::default(),
            probe_counts: BTreeMap::new(),
            probe_hits: Vec::new(),
            sample_frames: None,
            hardware,
            queue: EventQueue::default(),
            addresses: Arc::new(Addresses(addresses)),
            connections: HashMap::with_hasher(FixedState::with_seed(0)),
            next_connection: 0,
            stream_random: random.fork_stream(),
            spare_turns: Vec::new(),
        }
    }

    /// Returns the machine that has `address` as its client or peer address.
    pub fn resolve_address(&self, address: &str) -> Option<Endpoint> {
        self.addresses.resolve_address(address)
    }

    /// Returns the name of a machine or a client.
    pub fn get_name(&self, endpoint: Endpoint) -> String {
        match self.machines.get(endpoint) {
            Some(machine) => machine.name.clone(),
            None => format!("client-{}", endpoint - self.machines.len()),
        }
    }

    /// Makes [`World::advance_time`] return `step` at `time`.
    pub fn schedule_step(&mut self, time: Time, step: Step) {
        self.queue.push_event(time.max(self.now), Action::Yield(step));
    }

    /// Counts a hit of a probe.
    pub fn count_probe(&mut self, name: &'static str, machine: Endpoint, time: Time) {
        *self.probe_counts.entry(name).or_default() += 1;
        self.probe_hits.push(ProbeHit { name, machine, time });
    }

    /// Processes events up to the next [`Step`]. Returns `None`, with the time at `limit`, if there is none.
    pub fn advance_time(&mut self, limit: Time) -> Option<Step> {
        loop {
            if self.is_deferred_turn_due(limit) {
                return Some(Step::DeferredTurnEnd);
            }
            let Some((time, action)) = self.queue.pop_event(limit) else { break };
            assert!(time >= self.now, "an event was scheduled in the past");
            self.now = time;
            if !self.network.rules.is_empty() {
                self.network.remove_ended_rules(time);
            }
            if let Some(step) = self.process_action(action) {
                return Some(step);
            }
        }
        self.now = self.now.max(limit);
        None
    }

    fn process_action(&mut self, action: Action) -> Option<Step> {
        match action {
            Action::DeliverFrame { source, destination, run, departure_time, frame } => {
                if self.machines[source].was_killed_before(run, departure_time) {
                    return None;
                }
                match self.network.find_split(source, destination) {
                    None => self.deliver_frame(source, destination, run, frame),
                    Some(&LinkRule { effect: LinkEffect::Hold, end_time, .. }) => {
                        let action = Action::DeliverFrame { source, destination, run, departure_time, frame };
                        self.queue.push_event(end_time, action);
                        None
                    }
                    Some(_) => None,
                }
            }
            Action::NotifyUnreachable { machine, run, peer } => {
                self.machines[machine].get_process(run)?;
                self.push_input(
                    machine,
                    Input::PeerUnreachable(peer, self.machines[peer].peer_address.clone()),
                )
            }
            Action::WakeMachine(machine) => self.handle_wake(machine),
            Action::RunJob { machine, run, job_id } => {
                self.run_job(machine, run, job_id);
                None
            }
            Action::CompleteJob { machine, run, lane, output } => {
                self.complete_job(machine, run, lane, output)
            }
            Action::ResumeDisk(machine) => {
                self.resume_disk(machine);
                None
            }
            Action::PumpStream { id, direction, .. } => self.pump_stream(id, direction),
            Action::Yield(step) => Some(step),
        }
    }

    fn deliver_frame(
        &mut self,
        source: Endpoint,
        destination: Endpoint,
        run: usize,
        frame: Frame,
    ) -> Option<Step> {
        let receiver = &self.machines[destination];
        if receiver.is_running() {
            return self.push_input(destination, Input::Frame(source, frame));
        }
        if receiver.is_powered && self.machines[source].get_process(run).is_some() {
            self.notify_unreachable(source, destination);
        }
        None
    }

    /// Tells the process on `machine` that its connection to `peer` was refused or reset.
    pub fn notify_unreachable(&mut self, machine: Endpoint, peer: Endpoint) {
        if self.network.find_split(peer, machine).is_none() {
            let action = Action::NotifyUnreachable { machine, run: self.machines[machine].get_run(), peer };
            self.queue.push_event(self.now + self.network.draw_latency(), action);
        }
    }
}

/// Draws a latency between half and one and a half times `mean`, or an outlier of `tail`.
#[inline]
fn draw_latency(random: &mut Random, mean: Time, tail: LatencyTail) -> Time {
    let bits = random.draw_u64();
    let spread = if bits & 1023 < tail.frequency { tail.factor * mean } else { mean };
    mean / 2 + (((bits >> 48) * spread) >> 16)
}
