//! The effect of each kind of fault and outage.

use rushkv_manager::admin::AdminRequest;
use rushkv_types::{FeatureVersion, PartitionId, StoreState};

use super::{Injector, Scope, Timer};
use crate::clients::Polling;
use crate::cluster::DiskLineage;
use crate::driver::{
    ClockFreeze, CompletionDelay, Device, Endpoint, LinkEffect, LinkRule, MILLISECOND, Time, World,
};
use crate::plan::{DataLoss, FaultKind, LinkDirection, Outage, OutageKind, StopKind, Target};

const REMOVAL_RETRY_INTERVAL: Time = 150 * MILLISECOND;
const FINALIZATION_RETRY_INTERVAL: Time = 150 * MILLISECOND;
const MAX_POLLING_INTERVAL: Time = 8 * MILLISECOND;

fn add_link_rule(
    world: &mut World,
    (targets, mut peers): (Vec<Endpoint>, Vec<Endpoint>),
    direction: LinkDirection,
    effect: LinkEffect,
    end_time: Time,
) {
    // Links among the targets stay intact, unless they are the only links that the fault names.
    if peers.iter().any(|peer| !targets.contains(peer)) {
        peers.retain(|peer| !targets.contains(peer));
    }
    let (sources, destinations) =
        if direction == LinkDirection::Inbound { (peers, targets) } else { (targets, peers) };
    let is_one_way = direction != LinkDirection::Both;
    world.network.rules.push(LinkRule { sources, destinations, is_one_way, effect, end_time });
}

fn format_names(world: &World, endpoints: &[Endpoint]) -> String {
    endpoints.iter().map(|&endpoint| world.get_name(endpoint)).collect::<Vec<_>>().join(", ")
}

impl Injector {
    pub(super) fn inject_fault(
        &mut self,
        scope: &mut Scope<'_>,
        index: usize,
        trigger_source: Option<Endpoint>,
    ) {
        let (fault, now) = (self.faults[index].clone(), scope.world.now);
        let end_time = self.end_time.min(now + fault.duration_ms * MILLISECOND);
        let targets = self.resolve_target(scope, &fault.target, trigger_source);
        let (names, duration_ms) = (format_names(scope.world, &targets), (end_time - now) / MILLISECOND);
        let text = format_args!("FAULT {:?} on [{names}] for {duration_ms} ms", fault.kind);
        scope.world.trace.add_note(now, None, None, text);
        if let FaultKind::Link { peers, direction, effect } = &fault.kind {
            let peers = self.resolve_target(scope, peers, trigger_source);
            let names = format_names(scope.world, &peers);
            scope.world.trace.add_note(now, None, None, format_args!("      with peers [{names}]"));
            return add_link_rule(scope.world, (targets, peers), *direction, *effect, end_time);
        }
        if fault.kind == FaultKind::SaveRoles {
            return self.saved_configurations.clone_from(&scope.cluster.map.partitions);
        }
        for endpoint in targets {
            match fault.kind {
                FaultKind::ResetConnections => reset_connections(scope.world, endpoint),
                FaultKind::SetClockRate(rate_permille) => scope.world.set_clock_rate(endpoint, rate_permille),
                _ if endpoint >= self.machines.len() => {}
                _ => self.inject_machine_fault(scope, endpoint, &fault.kind, end_time),
            }
        }
    }

    fn inject_machine_fault(
        &mut self,
        scope: &mut Scope<'_>,
        machine: Endpoint,
        kind: &FaultKind,
        end_time: Time,
    ) {
        let now = scope.world.now;
        let (hardware, state) = (&mut scope.world.machines[machine], &mut self.machines[machine]);
        match *kind {
            FaultKind::Stop(stop_kind) => self.stop_node(scope, machine, stop_kind, end_time),
            FaultKind::StopDuringRecovery(stop_kind, operation_count) => {
                state.recovery_interruption = Some((stop_kind, operation_count));
                self.stop_node(scope, machine, stop_kind, end_time);
            }
            FaultKind::LoseData(loss) => self.lose_data(scope, machine, loss, end_time),
            FaultKind::SaveDiskImage => state.disk_image = Some(hardware.device.create_durable_image()),
            FaultKind::Shutdown if hardware.is_running() => {
                (state.is_stopping, state.down_until) = (true, end_time);
                scope.world.request_shutdown(machine);
            }
            FaultKind::Freeze => scope.world.freeze_process(machine, end_time),
            FaultKind::Suspend => self.begin_suspension(scope.world, machine, end_time),
            FaultKind::FreezeAtClockRead { skip_count, requires_client_data, is_after_reading } => {
                let (duration, end_limit) = (end_time - now, self.end_time);
                hardware.clock_freeze = Some(ClockFreeze {
                    skip_count,
                    requires_client_data,
                    is_after_reading,
                    duration,
                    end_limit,
                });
            }
            FaultKind::StallDisk => scope.world.stall_disk(machine, end_time),
            FaultKind::StallEngine(operation) => hardware.engine_stall = Some((operation, end_time)),
            FaultKind::SlowDiskMs(delay_ms) => hardware.disk_delay = (delay_ms * MILLISECOND, end_time),
            FaultKind::DelayCompletions { class, job_count } => {
                hardware.completion_delay = Some(CompletionDelay { class, job_count, end_time });
            }
            FaultKind::DelayConnection(direction) => {
                let clients = self.machines.len()..self.machines.len() + self.load_client_count;
                let directions = [direction != LinkDirection::Outbound, direction != LinkDirection::Inbound];
                scope.world.delay_connection(machine, clients, directions, end_time);
            }
            FaultKind::PollPartition(partition) if !scope.cluster.map.partitions.is_empty() => {
                let partition = PartitionId(partition.0 % scope.cluster.map.get_partition_count());
                self.continue_polling(scope, Polling { partition, server: machine, end_time });
            }
            FaultKind::FillDisk => {
                hardware.device.is_full.set(true);
                state.disk_full_until = end_time;
                self.set_timer(scope.world, end_time, Timer::FreeDisk(machine));
            }
            FaultKind::FailSync => hardware.device.has_pending_sync_error.set(true),
            FaultKind::FailRead => hardware.device.has_pending_read_error.set(true),
            FaultKind::DamageTable => self.damage_table(scope, machine),
            FaultKind::ShiftWallClockMs(shift_ms)
                if self.reserve_wall_clock_shift(shift_ms, now, end_time) =>
            {
                self.shift_wall_clock(scope.world, machine, shift_ms, end_time)
            }
            FaultKind::StopWallClock if self.reserve_wall_clock_shift(i64::MIN, now, end_time) => {
                self.stop_wall_clock(scope.world, machine, end_time)
            }
            FaultKind::Drain if scope.cluster.get_servers().contains(&machine) => {
                self.send_drain_request(scope, machine, true);
                self.set_timer(scope.world, end_time, Timer::ActivateServer(machine));
            }
            FaultKind::Remove => self.begin_removal(scope, machine, end_time),
            FaultKind::InstallRelease(version) => scope.cluster.releases[machine] = version,
            FaultKind::FinalizeUpgrade => self.continue_finalization(scope, end_time),
            _ => {
                scope.world.trace.add_note(now, Some(machine), None, format_args!("the fault does not apply"))
            }
        }
    }

    fn shift_wall_clock(&mut self, world: &mut World, machine: Endpoint, shift_ms: i64, end_time: Time) {
        world.clocks[machine].wall_offset_ms += shift_ms;
        self.set_timer(world, end_time, Timer::RevertWallClock(machine, shift_ms));
        self.extend_undetectable_suspension(world, machine);
    }

    fn begin_suspension(&mut self, world: &mut World, machine: Endpoint, end_time: Time) {
        let (now, state) = (world.now, &mut self.machines[machine]);
        if state.suspension.end_time <= now {
            let clock = &world.clocks[machine];
            state.suspension.start_wall_time = clock.read_wall(now);
            state.suspension.start_wall_offset_ms = clock.wall_offset_ms;
        }
        self.suspend_machine(world, machine, end_time);
        self.extend_undetectable_suspension(world, machine);
    }

    /// Suspends `machine` until `end_time`.
    pub(super) fn suspend_machine(&mut self, world: &mut World, machine: Endpoint, end_time: Time) {
        let state = &mut self.machines[machine];
        state.suspension.end_time = state.suspension.end_time.max(end_time);
        world.suspend_machine(machine, end_time);
    }

    fn stop_wall_clock(&mut self, world: &mut World, machine: Endpoint, end_time: Time) {
        world.clocks[machine].wall_stop_time = Some(world.now);
        self.set_timer(world, end_time, Timer::ResumeWallClock(machine));
    }

    pub(super) fn continue_polling(&mut self, scope: &mut Scope<'_>, polling: Polling) {
        let primary = self.resolve_target(scope, &Target::Primary(polling.partition), None).pop();
        scope.clients.poll_partition(scope.world, polling, primary);
        let next_time = scope.world.now + self.random.draw_between(1, MAX_POLLING_INTERVAL);
        if next_time < polling.end_time {
            self.set_timer(scope.world, next_time, Timer::ContinuePolling(polling));
        }
    }

    fn lose_data(&mut self, scope: &mut Scope<'_>, machine: Endpoint, loss: DataLoss, end_time: Time) {
        let is_permitted = self.permits_data_loss(scope, machine, loss);
        self.stop_node(scope, machine, StopKind::PowerLoss, end_time);
        let (device, state) = (&mut scope.world.machines[machine].device, &mut self.machines[machine]);
        let probe = match (loss, &state.disk_image) {
            _ if !is_permitted => None,
            (DataLoss::EmptyDisk, _) => Some("sim_empty_disk"),
            (DataLoss::OldDisk, None) => None,
            (DataLoss::OldDisk, Some(image)) => {
                *device = image.clone();
                Some("sim_old_disk")
            }
            (DataLoss::BitFlips(byte_count), _) => {
                let is_flipped = device.filesystem.get_mut().flip_bits(&mut self.random, byte_count);
                state.has_flipped_bits |= is_flipped;
                is_flipped.then_some("sim_bit_flip")
            }
        };
        let now = scope.world.now;
        let Some(probe) = probe else {
            return scope.world.trace.add_note(
                now,
                Some(machine),
                None,
                format_args!("the disk stays intact"),
            );
        };
        scope.world.count_probe(probe, machine, now);
        self.record_data_loss(scope, machine, loss);
        if loss == DataLoss::EmptyDisk {
            self.replace_disk(scope, machine);
        }
    }

    fn damage_table(&mut self, scope: &mut Scope<'_>, machine: Endpoint) {
        // Only an operator can empty a damaged store that the managers do not know.
        if scope.cluster.lineages[machine]
            .store
            .is_some_and(|store| scope.cluster.map.stores.contains_key(&store))
            && self.permits_data_loss(scope, machine, DataLoss::BitFlips(1))
            && scope.world.machines[machine].device.damage_table(&mut self.random)
        {
            scope.world.count_probe("sim_table_damaged", machine, scope.world.now);
        }
    }

    /// The server keeps running, and serves for as long as its backups grant leases.
    fn begin_removal(&mut self, scope: &mut Scope<'_>, machine: Endpoint, end_time: Time) {
        let store = scope.cluster.lineages[machine].store;
        if store.is_none() || !self.permits_data_loss(scope, machine, DataLoss::EmptyDisk) {
            return;
        }
        self.record_data_loss(scope, machine, DataLoss::EmptyDisk);
        self.machines[machine].removed_store = store;
        let sides = (vec![machine], scope.cluster.get_managers().collect());
        add_link_rule(scope.world, sides, LinkDirection::Both, LinkEffect::Drop, end_time);
        self.continue_removal(scope, machine, end_time);
    }

    pub(super) fn continue_removal(&mut self, scope: &mut Scope<'_>, machine: Endpoint, end_time: Time) {
        let (store, now) =
            (self.machines[machine].removed_store.expect("a removal has begun"), scope.world.now);
        if now < end_time {
            self.send_admin_request(scope, &AdminRequest::Remove { server: store.to_string() });
            let timer = Timer::ContinueRemoval(machine, end_time);
            return self.set_timer(scope.world, end_time.min(now + REMOVAL_RETRY_INTERVAL), timer);
        }
        if scope.cluster.map.stores.get(&store).is_some_and(|record| record.state == StoreState::Removed) {
            scope.world.count_probe("sim_server_removed", machine, now);
        }
        self.machines[machine].removed_store = None;
        self.stop_node(scope, machine, StopKind::PowerLoss, now);
        self.replace_disk(scope, machine);
    }

    /// Gives a stopped machine an empty disk.
    pub(super) fn replace_disk(&mut self, scope: &mut Scope<'_>, machine: Endpoint) {
        scope.world.machines[machine].device = Device::default();
        scope.cluster.lineages[machine] = DiskLineage::default();
        let state = &mut self.machines[machine];
        (state.disk_image, state.has_flipped_bits) = (None, false);
    }

    pub(super) fn send_drain_request(&mut self, scope: &mut Scope<'_>, machine: Endpoint, is_draining: bool) {
        let server = scope.world.machines[machine].client_address.clone();
        let request =
            if is_draining { AdminRequest::Drain { server } } else { AdminRequest::Activate { server } };
        self.send_admin_request(scope, &request);
    }

    pub(super) fn continue_finalization(&mut self, scope: &mut Scope<'_>, end_time: Time) {
        let now = scope.world.now;
        if now < end_time && scope.cluster.map.get_versions().prepared < FeatureVersion::LATEST {
            self.send_admin_request(scope, &AdminRequest::FinalizeUpgrade);
            self.set_timer(
                scope.world,
                now + FINALIZATION_RETRY_INTERVAL,
                Timer::ContinueFinalization(end_time),
            );
        }
    }

    /// Sends one request, which may be lost, through a random server.
    fn send_admin_request(&mut self, scope: &mut Scope<'_>, request: &AdminRequest) {
        let servers = scope.cluster.get_servers();
        let gateway = servers.start + self.random.draw_below(servers.len() as u64) as usize;
        scope.operator.send_request(scope.world, gateway, request);
    }

    /// Starts the outages that leave the managers a quorum.
    pub fn begin_outages(&mut self, scope: &mut Scope<'_>, outages: &[Outage]) {
        for outage in outages {
            let mut machines = self.resolve_target(scope, &outage.target, None);
            machines.retain(|&machine| machine < self.machines.len());
            let kind = match outage.kind {
                OutageKind::LoseDisk if self.has_unrepaired_loss(scope) => {
                    OutageKind::Stop(StopKind::PowerLoss)
                }
                kind => kind,
            };
            for &machine in &machines {
                if self.permits_outage(scope, machine) {
                    self.begin_outage(scope, machine, kind, &machines);
                }
            }
        }
    }

    pub(crate) fn begin_outage(
        &mut self,
        scope: &mut Scope<'_>,
        machine: Endpoint,
        kind: OutageKind,
        targets: &[Endpoint],
    ) {
        let world = &mut *scope.world;
        world.trace.add_note(world.now, Some(machine), None, format_args!("OUTAGE {kind:?}"));
        if kind == OutageKind::Separate {
            self.cut_links
                .extend(targets.iter().filter(|&&other| other != machine).map(|&other| (machine, other)));
        } else {
            self.unavailable_machines.push(machine);
        }
        match kind {
            OutageKind::Stop(stop_kind) => self.stop_node(scope, machine, stop_kind, Time::MAX),
            OutageKind::LoseDisk => {
                self.stop_node(scope, machine, StopKind::PowerLoss, Time::MAX);
                self.record_data_loss(scope, machine, DataLoss::EmptyDisk);
                self.replace_disk(scope, machine);
            }
            OutageKind::Freeze => world.freeze_process(machine, Time::MAX),
            OutageKind::StallDisk => world.stall_disk(machine, Time::MAX),
            OutageKind::FillDisk => {
                world.machines[machine].device.is_full.set(true);
                self.machines[machine].disk_full_until = Time::MAX;
            }
            OutageKind::SlowDiskMs(delay_ms) => {
                world.machines[machine].disk_delay = (delay_ms * MILLISECOND, Time::MAX)
            }
            OutageKind::LosePercent(percent) => {
                let sides = (vec![machine], (0..self.machines.len()).collect());
                add_link_rule(world, sides, LinkDirection::Both, LinkEffect::LosePercent(percent), Time::MAX);
            }
            OutageKind::DelayMs(delay_ms) => {
                let sides = (vec![machine], (0..self.machines.len()).collect());
                add_link_rule(world, sides, LinkDirection::Both, LinkEffect::DelayMs(delay_ms), Time::MAX);
            }
            OutageKind::CutOffFromManagers => {
                let sides = (vec![machine], scope.cluster.get_managers().collect());
                add_link_rule(world, sides, LinkDirection::Both, LinkEffect::Drop, Time::MAX);
            }
            OutageKind::Separate => add_link_rule(
                world,
                (vec![machine], targets.to_vec()),
                LinkDirection::Both,
                LinkEffect::Drop,
                Time::MAX,
            ),
            OutageKind::IsolateGroup(direction) => {
                let others = (0..self.machines.len()).filter(|other| !targets.contains(other)).collect();
                add_link_rule(world, (vec![machine], others), direction, LinkEffect::Drop, Time::MAX);
            }
            OutageKind::Isolate(direction) => {
                let sides = (vec![machine], (0..self.machines.len()).collect());
                add_link_rule(world, sides, direction, LinkEffect::Drop, Time::MAX);
            }
        }
    }

    /// Ends all outages.
    pub fn end_outages(&mut self, world: &mut World) {
        world.trace.add_note(world.now, None, None, format_args!("ALL FAULTS HAVE ENDED"));
        world.network.rules.clear();
        self.cut_links.clear();
        for machine in std::mem::take(&mut self.unavailable_machines) {
            world.freeze_process(machine, 0);
            world.stall_disk(machine, 0);
            world.machines[machine].device.is_full.set(false);
            world.end_disk_delay(machine);
            (self.machines[machine].down_until, self.machines[machine].disk_full_until) = (0, 0);
            self.set_timer(world, world.now, Timer::StartNode(machine));
        }
    }
}

fn reset_connections(world: &mut World, endpoint: Endpoint) {
    world.reset_connections(endpoint);
    let machine_count = world.machines.len();
    for peer in (0..machine_count).filter(|&peer| peer != endpoint && endpoint < machine_count) {
        world.notify_unreachable(peer, endpoint);
        world.notify_unreachable(endpoint, peer);
    }
}
