//! Injects the faults of a plan, and supervises the processes.
//!
//! The supervisor restarts a process only after that process has ended, so no restart ever helps a node
//! that is running but stuck.

mod effects;
mod policy;
mod server_quorum;
mod supervisor;
mod targets;

use std::collections::BTreeSet;

pub use policy::MAX_WALL_CLOCK_SKEW_MS;
use rushkv_types::{Configuration, Random, StoreId, WallTime};

use crate::clients::{Clients, Operator, Polling};
use crate::cluster::Cluster;
use crate::driver::{Device, Endpoint, MICROSECOND, MILLISECOND, Step, Time, World};
use crate::plan::{Fault, Plan, StopKind};
use crate::report::Violation;

/// The parts of the simulation that a fault acts on.
pub struct Scope<'a> {
    /// The hardware.
    pub world: &'a mut World,
    /// The nodes.
    pub cluster: &'a mut Cluster,
    /// The administrator's client.
    pub operator: &'a mut Operator,
    /// The other clients.
    pub clients: &'a mut Clients,
}

#[derive(Clone, Copy)]
enum Timer {
    /// Starts the fault at this index, or arms its trigger.
    BeginFault(usize),
    /// Starts the fault at this index, whose trigger the machine has hit.
    InjectTriggered(usize, Endpoint),
    StartNode(Endpoint),
    FreeDisk(Endpoint),
    RevertWallClock(Endpoint, i64),
    ResumeWallClock(Endpoint),
    ActivateServer(Endpoint),
    /// Repeats `admin remove` until the given time, and then replaces the disk.
    ContinueRemoval(Endpoint, Time),
    ContinuePolling(Polling),
    /// Repeats `admin upgrade finalize` until the given time.
    ContinueFinalization(Time),
}

/// The latest period in which a machine is suspended without interruption.
#[derive(Default)]
struct Suspension {
    start_wall_time: WallTime,
    start_wall_offset_ms: i64,
    end_time: Time,
}

/// The injector's state of one machine.
#[derive(Default)]
struct MachineState {
    suspension: Suspension,
    /// The supervisor does not start the node before this time.
    down_until: Time,
    disk_full_until: Time,
    /// The operator has requested a graceful stop of the running process.
    is_stopping: bool,
    /// Ends the next recovery after this many storage operations.
    recovery_interruption: Option<(StopKind, u64)>,
    disk_image: Option<Device>,
    /// The disk has lost synced data, and the cluster may still rely on that data.
    unrepaired_loss: Option<policy::Loss>,
    has_flipped_bits: bool,
    /// The operator is removing this store, so the cluster may not count on its data.
    removed_store: Option<StoreId>,
}

/// Runs the fault schedule.
pub struct Injector {
    faults: Vec<Fault>,
    load_client_count: usize,
    timers: Vec<Timer>,
    /// The faults that wait for their trigger, with the probes seen so far.
    armed_faults: Vec<(usize, BTreeSet<&'static str>)>,
    machines: Vec<MachineState>,
    /// The configurations at the latest `FaultKind::SaveRoles`.
    saved_configurations: Vec<Configuration>,
    random: Random,
    has_leases: bool,
    /// The time from which no wall clock is far from true time.
    wall_clock_jump_end: Time,
    /// The end of the fault phase.
    end_time: Time,
    /// The machines that an outage currently affects.
    pub unavailable_machines: Vec<Endpoint>,
    /// The pairs of servers that an outage currently cuts off from each other, in both orders.
    cut_links: Vec<(Endpoint, Endpoint)>,
}

impl Injector {
    /// Creates an injector whose schedule has not started.
    pub fn new(plan: &Plan, random: Random) -> Self {
        let machine_count = plan.topology.manager_count + plan.topology.server_count;
        Self {
            faults: plan.faults.clone(),
            load_client_count: plan.load.count_clients(),
            timers: Vec::new(),
            armed_faults: Vec::new(),
            machines: (0..machine_count).map(|_| MachineState::default()).collect(),
            saved_configurations: Vec::new(),
            random,
            has_leases: plan.tuning.lease_period_ms > 0,
            wall_clock_jump_end: 0,
            end_time: 0,
            unavailable_machines: Vec::new(),
            cut_links: Vec::new(),
        }
    }

    /// Starts the schedule now. Every fault ends by `end_time`.
    pub fn begin_fault_phase(&mut self, world: &mut World, end_time: Time) {
        self.end_time = end_time;
        for index in 0..self.faults.len() {
            self.set_timer(
                world,
                world.now + self.faults[index].at_ms * MILLISECOND,
                Timer::BeginFault(index),
            );
        }
    }

    /// Starts `fault` now, regardless of its start time and its trigger.
    pub fn inject_fault_now(&mut self, scope: &mut Scope<'_>, fault: Fault) {
        self.faults.push(fault);
        self.inject_fault(scope, self.faults.len() - 1, None);
    }

    /// Cancels the faults that still wait for a probe, a sync, a read or a clock reading.
    pub fn end_fault_phase(&mut self, world: &mut World) {
        self.armed_faults.clear();
        for (machine, state) in world.machines.iter_mut().zip(&mut self.machines) {
            machine.clock_freeze = None;
            machine.device.has_pending_sync_error.set(false);
            machine.device.has_pending_read_error.set(false);
            state.recovery_interruption = None;
        }
    }

    fn set_timer(&mut self, world: &mut World, time: Time, timer: Timer) {
        world.schedule_step(time, Step::FaultTimer(self.timers.len()));
        self.timers.push(timer);
    }

    /// Handles [`Step::FaultTimer`].
    pub fn handle_timer(&mut self, scope: &mut Scope<'_>, token: usize) -> Result<(), Violation> {
        let now = scope.world.now;
        match self.timers[token] {
            Timer::BeginFault(_) | Timer::InjectTriggered(..) if now >= self.end_time => {}
            Timer::BeginFault(index) if self.faults[index].trigger.is_some() => {
                self.armed_faults.push((index, BTreeSet::new()));
            }
            Timer::BeginFault(index) => self.inject_fault(scope, index, None),
            Timer::InjectTriggered(index, source) => self.inject_fault(scope, index, Some(source)),
            Timer::StartNode(machine) => self.start_node(scope, machine)?,
            Timer::FreeDisk(machine) => {
                scope.world.machines[machine]
                    .device
                    .is_full
                    .set(now < self.machines[machine].disk_full_until);
            }
            Timer::RevertWallClock(endpoint, shift_ms) => {
                scope.world.clocks[endpoint].wall_offset_ms -= shift_ms;
                self.extend_undetectable_suspension(scope.world, endpoint);
            }
            Timer::ResumeWallClock(machine) => scope.world.clocks[machine].wall_stop_time = None,
            Timer::ActivateServer(server) => self.send_drain_request(scope, server, false),
            Timer::ContinueRemoval(server, end_time) => self.continue_removal(scope, server, end_time),
            Timer::ContinuePolling(polling) => self.continue_polling(scope, polling),
            Timer::ContinueFinalization(end_time) => self.continue_finalization(scope, end_time),
        }
        Ok(())
    }

    /// Drains the probe hits, and schedules the faults that they trigger.
    pub fn handle_probe_hits(&mut self, world: &mut World) {
        for hit in std::mem::take(&mut world.probe_hits) {
            let mut triggered_faults = Vec::new();
            self.armed_faults.retain_mut(|(index, seen_probes)| {
                let trigger = self.faults[*index].trigger.as_ref().expect("an armed fault has a trigger");
                let is_new_match =
                    hit.name.starts_with(&trigger.probe_prefix) && seen_probes.insert(hit.name);
                let is_triggered = is_new_match && seen_probes.len() > trigger.skip_count;
                triggered_faults.extend(is_triggered.then_some((*index, trigger.delay_us * MICROSECOND)));
                !is_triggered
            });
            for (index, delay) in triggered_faults {
                self.set_timer(world, hit.time + delay, Timer::InjectTriggered(index, hit.machine));
            }
        }
    }
}
