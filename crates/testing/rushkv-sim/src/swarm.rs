//! Draws a [`Plan`] from a seed.
//!
//! Each seed enables only a random subset of the fault kinds, because faults mask each other: a run with
//! frequent crashes never reaches the states that a long freeze produces. Faults come in bursts that
//! concentrate on one partition, since most protocol bugs need a second fault during the first recovery.
//! One plan in three has `sequences` of faults in a fixed order, in addition to the bursts or instead of them.

mod probes;
mod retention;
mod sequences;
mod standby;
mod upgrades;

use rushkv_types::{FeatureVersion, PartitionId, Random};
use sequences::{SEQUENCE_KINDS, SequenceKind};
pub use standby::draw_standby_plan;

use crate::driver::{EngineOperation, Hardware, LinkEffect};
use crate::plan::{
    DataLoss, Fault, FaultKind, LinkDirection, Load, Outage, OutageKind, PLAN_FORMAT_VERSION, PausePositions,
    Plan, Rollback, StopKind, Target, Topology, Trigger, Tuning,
};

/// A family of faults that a seed enables or disables as a whole.
#[derive(Clone, Copy)]
enum FaultClass {
    Crash,
    PowerLoss,
    InterruptedRecovery,
    EmptyDisk,
    OldDisk,
    BitFlips,
    Shutdown,
    Freeze,
    FreezeInTurn,
    StalledDisk,
    SlowDisk,
    FullDisk,
    DiskError,
    Split,
    HeldLink,
    SlowLink,
    UnreliableLink,
    Reset,
    ClockRate,
    WallClockJump,
    Drain,
    Remove,
    DelayedCompletions,
    DelayedConnection,
}

/// Splits are listed twice, because they have the most variants.
const FAULT_CLASSES: [FaultClass; 25] = {
    use FaultClass::*;
    [
        Crash,
        PowerLoss,
        InterruptedRecovery,
        EmptyDisk,
        OldDisk,
        BitFlips,
        Shutdown,
        Freeze,
        FreezeInTurn,
        StalledDisk,
        SlowDisk,
        FullDisk,
        DiskError,
        Split,
        Split,
        HeldLink,
        SlowLink,
        UnreliableLink,
        Reset,
        ClockRate,
        WallClockJump,
        Drain,
        Remove,
        DelayedCompletions,
        DelayedConnection,
    ]
};

/// Returns the plan of the `swarm` scenario for `seed`.
pub fn draw_plan(seed: u64) -> Plan {
    let mut random = Random::new(seed ^ 0x5eed_91a2_5eed_91a2);
    let topology = draw_topology(&mut random);
    let mut plan = Plan {
        format_version: PLAN_FORMAT_VERSION,
        seed,
        hardware: draw_hardware(&mut random),
        tuning: draw_tuning(&mut random),
        load: draw_load(&mut random, topology.partition_count),
        topology,
        fault_phase_ms: choose_value(&mut random, &[2_000, 4_000, 6_000, 10_000]),
        benchmark: None,
        checks_only_safety: false,
        has_faults_during_init: seed.is_multiple_of(8),
        has_upgrade: false,
        upgrade_source: Default::default(),
        has_pubsub: false,
        retained_log_bytes: None,
        archive: None,
        standby: None,
        is_standby_cluster: false,
        lost_partition: (seed % 16 == 1).then_some(PartitionId::FIRST),
        // The library client of an even seed checks counters that a rollback of the servers would reset.
        rollback: match seed % 32 {
            6 => Some(Rollback::Managers),
            21 => Some(Rollback::AllButOneServer),
            _ => None,
        },
        faults: Vec::new(),
        outages: Vec::new(),
    };
    plan.tuning.has_map_relays = seed % 3 == 1;
    // From six servers on, such groups split, and dissolve when a server is removed.
    plan.tuning.placement_group_size = [None, Some(3), Some(3), Some(4)][(seed / 32 % 4) as usize];
    if random.draw_chance(1, 16) {
        enable_large_values(&mut plan, choose_value(&mut random, &[32 << 10, 128 << 10, 512 << 10, 2 << 20]));
    }
    let sequence_kind = random.draw_chance(1, 3).then(|| choose_value(&mut random, &SEQUENCE_KINDS));
    sequence_kind.inspect(|kind| kind.adapt_plan(&mut plan));
    let mut generator = FaultGenerator { random, plan: &plan, partition: PartitionId::FIRST };
    let has_bursts = sequence_kind.is_none() || generator.random.draw_chance(1, 3);
    let mut faults = if has_bursts { generator.draw_schedule() } else { generator.draw_background_faults() };
    faults.extend(sequence_kind.into_iter().flat_map(|kind| generator.draw_sequences(kind)));
    let mut outages = generator.draw_outages(60);
    if generator.random.draw_chance(1, 8) {
        faults.extend(generator.draw_undecided_proposal());
    }
    if generator.random.draw_chance(1, 40) {
        let (isolation, loss) = generator.draw_loss_of_all_members();
        faults.push(isolation);
        outages = vec![loss];
    }
    if seed % 8 == 3 || seed % 64 == 2 {
        faults.extend(generator.draw_suspensions());
    }
    if seed % 16 == 7 {
        faults.push(generator.draw_silent_stall());
    }
    faults.sort_by_key(|fault| fault.at_ms);
    (plan.faults, plan.outages) = (faults, outages);
    plan.load.library_pauses = seed.is_multiple_of(2).then_some(PausePositions::WithinRequests);
    if seed % 32 == 4 {
        (plan.load.has_surges, plan.hardware.execution_cost_ns) = (true, 30_000);
    }
    upgrades::add_upgrade(&mut plan);
    plan.load.has_field_expiry = seed % 5 == 3 && !plan.has_upgrade;
    plan.load.has_streams = seed % 5 == 4 && !plan.has_upgrade;
    plan.has_pubsub = seed % 5 == 2 && !plan.has_upgrade && !plan.has_faults_during_init;
    retention::add_retention(&mut plan);
    plan.tuning.record_grace_period_ms =
        choose_value(&mut Random::new(seed ^ 0x06ac_e06a_ce06_ace0), &[Some(0), Some(0), Some(300), None]);
    plan
}

/// Returns the plan of the `outage-swarm` scenario for `seed`. Its fault phase ends right after a fault, and the lasting
/// outage hits the same partition. In the `swarm` scenario, most partitions have recovered by then.
pub fn draw_outage_plan(seed: u64) -> Plan {
    let mut random = Random::new(seed ^ 0x0074_a6e5_0074_a6e5);
    let fault_phase_ms = choose_value(&mut random, &[500, 1_500, 3_000]);
    let mut plan =
        Plan { has_faults_during_init: false, lost_partition: None, rollback: None, ..draw_plan(seed) };
    let sequence_kind = seed.is_multiple_of(4).then_some(SequenceKind::LostBackups);
    sequence_kind.inspect(|kind| kind.adapt_plan(&mut plan));
    plan.fault_phase_ms = fault_phase_ms;
    let mut generator = FaultGenerator { random, plan: &plan, partition: PartitionId::FIRST };
    let mut faults = match sequence_kind {
        Some(kind) => {
            let at_ms = generator.random.draw_below(fault_phase_ms) + 1_000;
            generator.draw_sequence(kind, at_ms)
        }
        None => generator.draw_schedule(),
    };
    faults.sort_by_key(|fault| fault.at_ms);
    let outages = generator.draw_outages(100);
    let last_fault_ms = faults.last().expect("a schedule has at least one burst").at_ms;
    // A log replica starts only after a quarter of the takeover delay, and takes over after another half.
    let min_delay_ms = if sequence_kind.is_some() { plan.tuning.takeover_delay_ms / 2 } else { 10 };
    let fault_phase_ms = last_fault_ms + draw_magnitude(&mut generator.random, min_delay_ms, 1_000);
    Plan { fault_phase_ms, faults, outages, ..plan }
}

/// Returns the plan of the `timeout-swarm` scenario for `seed`. Servers and managers then accuse each other at any moment.
pub fn draw_timeout_plan(seed: u64) -> Plan {
    let mut random = Random::new(seed ^ 0x0071_3e07_0071_3e07);
    let mut plan = Plan { checks_only_safety: true, rollback: None, ..draw_plan(seed) };
    let tuning = &mut plan.tuning;
    for timeout_ms in [
        &mut tuning.min_failure_timeout_ms,
        &mut tuning.max_failure_timeout_ms,
        &mut tuning.takeover_delay_ms,
        &mut tuning.idle_timeout_ms,
        &mut tuning.heartbeat_interval_ms,
        &mut tuning.absence_timeout_ms,
        &mut tuning.replacement_timeout_ms,
        &mut tuning.stability_period_ms,
    ] {
        let shortened_ms = draw_magnitude(&mut random, 1, *timeout_ms);
        *timeout_ms = choose_value(&mut random, &[0, shortened_ms, *timeout_ms]);
    }
    tuning.min_failure_timeout_ms = tuning.min_failure_timeout_ms.min(tuning.max_failure_timeout_ms);
    plan
}

/// Returns the plan of the `delay-swarm` scenario for `seed`. Client connections deliver writes after their exactly-once records
/// have been deleted. The cluster has no write deadlines until the fault phase ends, so only the expiry of an envelope refuses them.
pub fn draw_delay_plan(seed: u64) -> Plan {
    let mut plan = Plan {
        has_faults_during_init: false,
        has_upgrade: true,
        upgrade_source: FeatureVersion::V1,
        has_pubsub: false,
        retained_log_bytes: None,
        archive: None,
        lost_partition: None,
        rollback: None,
        outages: Vec::new(),
        ..draw_plan(seed)
    };
    SequenceKind::DelayedConnections.adapt_plan(&mut plan);
    (plan.load.expiry_margin_ms, plan.tuning.record_grace_period_ms) = (Some(100), Some(0));
    let random = Random::new(seed ^ 0x00de_1a75_00de_1a75);
    let mut generator = FaultGenerator { random, plan: &plan, partition: PartitionId::FIRST };
    let mut faults = generator.draw_sequences(SequenceKind::DelayedConnections);
    let Plan { fault_phase_ms, .. } = plan;
    faults.push(create_fault(
        fault_phase_ms - 10,
        Target::Manager(0),
        FaultKind::FinalizeUpgrade,
        fault_phase_ms,
    ));
    faults.sort_by_key(|fault| fault.at_ms);
    Plan { faults, ..plan }
}

fn choose_value<T: Clone>(random: &mut Random, values: &[T]) -> T {
    values[random.draw_below(values.len() as u64) as usize].clone()
}

/// Draws from `low..=high` so that each order of magnitude is about equally likely.
fn draw_magnitude(random: &mut Random, low: u64, high: u64) -> u64 {
    let bound = (low << random.draw_between(1, u64::from((high / low).ilog2()) + 1)).min(high);
    random.draw_between((bound / 2).max(low), bound)
}

/// Draws the size of the cluster. A large one costs several times as much, so it is rare.
fn draw_topology(random: &mut Random) -> Topology {
    let topology = Topology {
        manager_count: choose_value(random, &[1, 3, 3, 3, 3, 5]),
        server_count: choose_value(random, &[3, 3, 4, 4, 4, 5, 5, 6]),
        servers_per_host: 1,
        zone_count: choose_value(random, &[1, 1, 3]),
        partition_count: choose_value(random, &[1, 1, 2, 3, 4, 8]),
    };
    if !random.draw_chance(1, 40) {
        return topology;
    }
    Topology {
        server_count: random.draw_between(7, 14) as usize,
        servers_per_host: choose_value(random, &[1, 2, 2, 3]),
        zone_count: choose_value(random, &[1, 2, 3, 3, 4]),
        partition_count: choose_value(random, &[4, 11, 16, 32]),
        ..topology
    }
}

/// Adds large values to the load, and raises each bandwidth at which their transfer alone would miss a deadline.
fn enable_large_values(plan: &mut Plan, max_value_bytes: u64) {
    let Plan { hardware, tuning, load, .. } = plan;
    load.max_value_bytes = max_value_bytes;
    hardware.socket_buffer_bytes = hardware.socket_buffer_bytes.max(max_value_bytes as usize / 8);
    hardware.link_bytes_per_us = hardware.link_bytes_per_us.max(max_value_bytes >> 14);
    tuning.copy_rate = tuning.copy_rate.max(8 * max_value_bytes);
}

fn draw_hardware(random: &mut Random) -> Hardware {
    Hardware {
        network_latency_us: draw_magnitude(random, 30, 4_000),
        link_bytes_per_us: draw_magnitude(random, 5, 1_250),
        sync_latency_us: draw_magnitude(random, 100, 8_000),
        read_latency_us: draw_magnitude(random, 20, 5_000),
        disk_bytes_per_us: draw_magnitude(random, 20, 2_000),
        execution_cost_ns: 0,
        event_cost_ns: draw_magnitude(random, 500, 50_000),
        socket_buffer_bytes: choose_value(random, &[64, 1 << 10, 64 << 10, 64 << 10]),
        fragmentation_percent: choose_value(random, &[0, 0, 5, 50]),
        calibration: None,
    }
}

fn draw_tuning(random: &mut Random) -> Tuning {
    let min_failure_timeout_ms = random.draw_between(10, 60);
    // A lease that outlasts the detection of a failure leaves safety to the fence alone.
    let lease_period_ms = choose_value(random, &[0, 10, 0, 0, 40, 150, 150, 400]);
    // Without a lease every read is held for a round trip, which takes up to 210 ms on a slow network.
    let short_hold_timeout_ms = if lease_period_ms == 0 { 500 } else { 200 };
    Tuning {
        lease_period_ms,
        min_failure_timeout_ms,
        max_failure_timeout_ms: min_failure_timeout_ms.max(choose_value(random, &[50, 120, 120, 400])),
        takeover_delay_ms: choose_value(random, &[200, 1_000, 1_000]),
        idle_timeout_ms: choose_value(random, &[20, 300, 2_000]),
        heartbeat_interval_ms: choose_value(random, &[100, 200]),
        checkpoint_bytes: draw_magnitude(random, 2 << 10, 1 << 20),
        checkpoint_interval_ms: draw_magnitude(random, 100, 20_000),
        retained_log_bytes: choose_value(random, &[0, 1 << 10, 16 << 10, 1 << 20]),
        segment_bytes: draw_magnitude(random, 8 << 10, 128 << 10),
        max_spare_segments: choose_value(random, &[1, 2, 8]),
        chunk_bytes: draw_magnitude(random, 64, 16 << 10) as usize,
        copy_rate: draw_magnitude(random, 32 << 10, 32 << 20),
        digest_interval_ms: choose_value(random, &[200, 2_000, 600_000]),
        cache_bytes: draw_magnitude(random, 1 << 10, 4 << 20) as usize,
        page_elements: choose_value(random, &[1, 2, 64]),
        connection_output_bytes: choose_value(random, &[64, 1 << 20, 1 << 20]),
        max_waiting_requests: choose_value(random, &[2, 4_096, 4_096]),
        max_requests_per_turn: choose_value(random, &[1, 1_024, 1_024]),
        hold_timeout_ms: choose_value(random, &[short_hold_timeout_ms, 4_000]),
        write_timeout_ms: choose_value(random, &[500, 10_000]),
        reply_timeout_ms: None,
        election_timeout_ms: choose_value(random, &[150, 200, 200, 400]),
        absence_timeout_ms: choose_value(random, &[600, 1_000]),
        replacement_timeout_ms: choose_value(random, &[1_000, 1_000, 2_500, 60_000]),
        stability_period_ms: choose_value(random, &[50, 200, 1_000]),
        manager_checkpoint_bytes: draw_magnitude(random, 256, 64 << 10) as usize,
        manager_retained_entry_count: choose_value(random, &[1, 4, 1_024]),
        placement_group_size: None,
        has_map_relays: false,
        record_grace_period_ms: None,
    }
}

fn draw_load(random: &mut Random, partition_count: u32) -> Load {
    let client_count = random.draw_between(2, 5);
    let native_client_count = random.draw_between(0, client_count);
    let max_burst_size = choose_value(random, &[1, 1, 3, 7]);
    let request_rate = draw_magnitude(random, 60, 600);
    let read_only_client_count = choose_value(random, &[0, 1, 2]);
    Load {
        native_client_count: native_client_count as usize,
        stock_client_count: (client_count - native_client_count) as usize + read_only_client_count,
        read_only_client_count,
        sequential_client_count: choose_value(random, &[0, 1, 4, 8]),
        library_pauses: None,
        has_surges: false,
        burst_interval_us: 500_000 * client_count * (max_burst_size + 1) / request_rate,
        max_burst_size,
        max_pending_count: choose_value(random, &[2, 4, 8]),
        call_timeout_ms: choose_value(random, &[300, 2_000, 15_000]),
        // With the default margin, no exactly-once record expires during a run.
        expiry_margin_ms: choose_value(random, &[None, Some(100)]),
        hash_key_count: partition_count * choose_value(random, &[1, 2, 4]),
        max_value_bytes: 0,
        has_streams: false,
        has_field_expiry: false,
    }
}

struct FaultGenerator<'a> {
    random: Random,
    plan: &'a Plan,
    /// The partition on which the current burst concentrates.
    partition: PartitionId,
}

impl FaultGenerator<'_> {
    fn draw_schedule(&mut self) -> Vec<Fault> {
        let enabled_eighths = choose_value(&mut self.random, &[1, 2, 3, 4, 8]);
        let mut classes = vec![choose_value(&mut self.random, &FAULT_CLASSES)];
        classes.extend(FAULT_CLASSES.into_iter().filter(|_| self.random.draw_chance(enabled_eighths, 8)));
        let manager_percent = choose_value(&mut self.random, &[0, 10, 25, 60]);
        let trigger_percent = choose_value(&mut self.random, &[0, 25, 70]);
        let group_percent = choose_value(&mut self.random, &[0, 0, 15, 60]);
        let burst_interval_ms = choose_value(&mut self.random, &[300, 700, 1_500]);
        let damage_percent = choose_value(&mut self.random, &[0, 0, 0, 15]);
        let mut faults = self.draw_background_faults();
        let mut burst_start_ms = self.random.draw_below(500);
        while burst_start_ms < self.plan.fault_phase_ms {
            self.partition =
                PartitionId(self.random.draw_below(u64::from(self.plan.topology.partition_count)) as u32);
            if self.random.draw_chance(group_percent, 100) {
                faults.extend(self.draw_group_failure(burst_start_ms, manager_percent));
            } else {
                faults.extend(self.draw_burst(burst_start_ms, &classes, manager_percent, trigger_percent));
            }
            if self.random.draw_chance(damage_percent, 100) {
                faults.push(self.draw_table_damage(burst_start_ms));
            }
            burst_start_ms += self.random.draw_between(burst_interval_ms / 4, 2 * burst_interval_ms);
        }
        for index in 0..faults.len() {
            if faults[index].kind == FaultKind::LoseData(DataLoss::OldDisk) {
                let image_ms =
                    faults[index].at_ms.saturating_sub(draw_magnitude(&mut self.random, 10, 3_000));
                faults.push(create_fault(image_ms, Target::Machines, FaultKind::SaveDiskImage, 0));
            }
        }
        if self.plan.seed % 16 == 2 {
            faults.extend(self.draw_wall_clock_jumps());
        }
        faults.sort_by_key(|fault| fault.at_ms);
        faults
    }

    /// Draws a few faults of the enabled `classes` in quick succession.
    fn draw_burst(
        &mut self,
        mut at_ms: u64,
        classes: &[FaultClass],
        manager_percent: u64,
        trigger_percent: u64,
    ) -> Vec<Fault> {
        let fault_count = choose_value(&mut self.random, &[1, 2, 2, 3, 4, 6]);
        let draw_fault = |index| {
            let is_triggered = index > 0 && self.random.draw_chance(trigger_percent, 100);
            let trigger = is_triggered.then(|| self.draw_trigger());
            if index > 0 && !is_triggered {
                at_ms += draw_magnitude(&mut self.random, 1, 2 * self.plan.tuning.compute_failover_ms()) - 1;
            }
            let class = choose_value(&mut self.random, classes);
            let (target, kind) = (self.draw_target(manager_percent, is_triggered), self.draw_kind(class));
            // The managers refuse to remove a server until it is absent.
            let delay_ms = if kind == FaultKind::Remove { self.plan.tuning.absence_timeout_ms } else { 0 };
            Fault { at_ms, trigger, target, kind, duration_ms: delay_ms + self.draw_duration_ms() }
        };
        (0..fault_count).map(draw_fault).collect()
    }

    /// Draws a damaged table. It is added to a burst, so it does not reduce the share of any [`FaultClass`].
    fn draw_table_damage(&mut self, burst_start_ms: u64) -> Fault {
        let at_ms =
            burst_start_ms + draw_magnitude(&mut self.random, 1, 2 * self.plan.tuning.compute_failover_ms());
        let trigger = self.random.draw_chance(1, 4).then(|| self.draw_trigger());
        let target = self.draw_target(0, trigger.is_some());
        Fault { at_ms, trigger, target, kind: FaultKind::DamageTable, duration_ms: 0 }
    }

    /// Draws jumps that keep one wall clock or another wrong for most of the fault phase.
    fn draw_wall_clock_jumps(&mut self) -> Vec<Fault> {
        let (mut faults, mut at_ms) = (Vec::new(), 0);
        while at_ms < self.plan.fault_phase_ms {
            let (target, duration_ms) = (self.draw_target(10, false), self.draw_duration_ms());
            faults.push(create_fault(at_ms, target, self.draw_kind(FaultClass::WallClockJump), duration_ms));
            at_ms += duration_ms + draw_magnitude(&mut self.random, 1, 500);
        }
        faults
    }

    /// Draws a wall clock or an engine that stands still from some time until the end of the fault phase.
    fn draw_silent_stall(&mut self) -> Fault {
        let kinds = [
            FaultKind::StopWallClock,
            FaultKind::StallEngine(EngineOperation::Read),
            FaultKind::StallEngine(EngineOperation::Write),
        ];
        let kind = kinds[self.random.draw_below(kinds.len() as u64) as usize].clone();
        let at_ms = self.random.draw_below(self.plan.fault_phase_ms / 2);
        create_fault(at_ms, self.draw_server(), kind, self.plan.fault_phase_ms)
    }

    /// Draws stops of the monotonic clocks of one, several or all machines.
    fn draw_suspensions(&mut self) -> Vec<Fault> {
        let draw_fault = |_| {
            let targets = [Target::Machines, Target::Servers, self.draw_target(10, false)];
            let target = choose_value(&mut self.random, &targets);
            let at_ms = self.random.draw_below(self.plan.fault_phase_ms - 500);
            create_fault(at_ms, target, FaultKind::Suspend, draw_magnitude(&mut self.random, 50, 3_000))
        };
        (0..2).map(draw_fault).collect()
    }

    /// Takes out all members of a partition, or all managers, which then return at independent times. One
    /// of them loses synced data. Independent faults almost never reach the recovery rules in this way.
    fn draw_group_failure(&mut self, mut at_ms: u64, manager_percent: u64) -> Vec<Fault> {
        use FaultClass::{BitFlips, Crash, EmptyDisk, Freeze, OldDisk, PowerLoss, Split};
        let mut faults = Vec::new();
        let partition = self.partition;
        let mut group =
            vec![Target::Primary(partition), Target::Backup(partition, 0), Target::Backup(partition, 1)];
        let mut max_gap_ms = choose_value(&mut self.random, &[0, 0, 5, 300]);
        if self.random.draw_chance(manager_percent, 100) {
            group = (0..self.plan.topology.manager_count).map(Target::Manager).collect();
            // The managers need changes to commit while some of them are absent.
            faults.push(create_fault(at_ms, self.draw_server(), FaultKind::Stop(StopKind::Crash), 100));
            max_gap_ms = choose_value(&mut self.random, &[5, 300, 600]);
        }
        let lossy_position = self.random.draw_below(group.len() as u64) as usize;
        while !group.is_empty() {
            let target = group.swap_remove(self.random.draw_below(group.len() as u64) as usize);
            let classes: &[_] = if group.len() == lossy_position {
                &[EmptyDisk, OldDisk, OldDisk, BitFlips]
            } else {
                &[Crash, PowerLoss, PowerLoss, EmptyDisk, Freeze, Split]
            };
            let class = choose_value(&mut self.random, classes);
            let duration_ms = choose_value(&mut self.random, &[20, 300, 1_500, 3_000]);
            let duration_ms = self.random.draw_between(duration_ms / 2, duration_ms);
            faults.push(create_fault(at_ms, target, self.draw_kind(class), duration_ms));
            at_ms += self.random.draw_below(max_gap_ms + 1);
        }
        faults
    }

    /// Causes the proposal of a new primary, interrupts the managers while they decide it, and keeps the outcome from
    /// one server. Independent faults rarely lead to a proposal that commits after its cause has ended.
    fn draw_undecided_proposal(&mut self) -> [Fault; 3] {
        use FaultClass::{Crash, Freeze, StalledDisk};
        let (at_ms, failover_ms) =
            (self.random.draw_below(self.plan.fault_phase_ms / 2), self.plan.tuning.compute_failover_ms());
        let (cause, probe) = self.draw_proposal_cause(at_ms, Target::Primary(self.partition));
        let probe_prefix = probe.to_owned();
        let trigger = Some(Trigger { probe_prefix, skip_count: 0, ..self.draw_trigger() });
        let class = choose_value(&mut self.random, &[Crash, Freeze, StalledDisk, StalledDisk]);
        let outage_ms = self.random.draw_between(failover_ms, 3 * failover_ms);
        let delay = LinkEffect::DelayMs(draw_magnitude(&mut self.random, 5, 100));
        let (peers, effect) = choose_value(
            &mut self.random,
            &[(Target::Managers, LinkEffect::Drop), (Target::Machines, delay)],
        );
        let link_fault = FaultKind::Link { peers, direction: LinkDirection::Inbound, effect };
        [
            cause,
            Fault {
                trigger: trigger.clone(),
                ..create_fault(at_ms, Target::Managers, self.draw_kind(class), outage_ms)
            },
            Fault { trigger, ..create_fault(at_ms, self.draw_server(), link_fault, outage_ms + 1_500) },
        ]
    }

    /// Isolates a member at the end of the fault phase, and then empties the disks of the remaining members. The
    /// operator must recover from a log that is short or divergent, or from none.
    fn draw_loss_of_all_members(&mut self) -> (Fault, Outage) {
        let members = [
            Target::Primary(self.partition),
            Target::Backup(self.partition, 0),
            Target::Backup(self.partition, 1),
        ];
        let duration_ms = self.random.draw_between(100, 1_500);
        let (peers, direction) = (Target::Machines, LinkDirection::Both);
        let kind = FaultKind::Link { peers, direction, effect: LinkEffect::Drop };
        let target = choose_value(&mut self.random, &members[..2]);
        let isolation = create_fault(self.plan.fault_phase_ms - duration_ms, target, kind, duration_ms);
        (isolation, Outage { target: Target::Union(members.into()), kind: OutageKind::LoseDisk })
    }

    /// Draws the clock errors and link conditions that last for the whole fault phase.
    fn draw_background_faults(&mut self) -> Vec<Fault> {
        let mut faults = Vec::new();
        let mut add_fault =
            |target, kind| faults.push(create_fault(0, target, kind, self.plan.fault_phase_ms));
        let Topology { server_count, manager_count, .. } = self.plan.topology;
        let (has_drift, has_skew) = (self.random.draw_chance(1, 2), self.random.draw_chance(1, 2));
        for target in (0..server_count).map(Target::Server).chain((0..manager_count).map(Target::Manager)) {
            if has_drift {
                let rate_permille = choose_value(&mut self.random, &[900, 1_100, 900, 1_100, 990]);
                add_fault(target.clone(), FaultKind::SetClockRate(rate_permille));
            }
            if has_skew && matches!(target, Target::Server(_)) {
                add_fault(target, FaultKind::ShiftWallClockMs(self.random.draw_below(101) as i64 - 50));
            }
        }
        for effect in [LinkEffect::LosePercent, LinkEffect::DuplicatePercent, LinkEffect::ReorderPercent] {
            if self.random.draw_chance(1, 4) {
                let effect = effect(draw_magnitude(&mut self.random, 1, 12));
                let kind =
                    FaultKind::Link { peers: Target::Machines, direction: LinkDirection::Both, effect };
                add_fault(Target::Machines, kind);
            }
        }
        faults
    }

    fn draw_duration_ms(&mut self) -> u64 {
        let failover_ms = self.plan.tuning.compute_failover_ms();
        match self.random.draw_below(8) {
            0 | 1 => draw_magnitude(&mut self.random, 1, failover_ms),
            2..=4 => self.random.draw_between(failover_ms / 2, 2 * failover_ms),
            _ => draw_magnitude(&mut self.random, failover_ms, 3_500),
        }
    }

    fn draw_trigger(&mut self) -> Trigger {
        let probe_prefix = choose_value(&mut self.random, &probes::BURST_PREFIXES).to_owned();
        let is_single_probe = probe_prefix.starts_with("sim_");
        let round_trip_us = 2 * self.plan.hardware.network_latency_us + self.plan.hardware.sync_latency_us;
        Trigger {
            probe_prefix,
            skip_count: if is_single_probe {
                0
            } else {
                draw_magnitude(&mut self.random, 1, 12) as usize - 1
            },
            delay_us: self.random.draw_below(round_trip_us) * choose_value(&mut self.random, &[0, 1, 1, 3]),
        }
    }

    fn draw_server(&mut self) -> Target {
        match self.random.draw_below(10) {
            0..=3 => Target::Primary(self.partition),
            4..=6 => Target::Backup(self.partition, self.random.draw_below(2) as usize),
            7 => Target::Learner(self.partition),
            _ => Target::Server(self.random.draw_below(self.plan.topology.server_count as u64) as usize),
        }
    }

    fn draw_manager(&mut self) -> Target {
        let index = self.random.draw_below(self.plan.topology.manager_count as u64) as usize;
        choose_value(&mut self.random, &[Target::ManagerLeader, Target::Manager(index)])
    }

    fn draw_target(&mut self, manager_percent: u64, is_triggered: bool) -> Target {
        if is_triggered && self.random.draw_chance(1, 2) {
            return Target::TriggerSource;
        }
        match (self.random.draw_chance(manager_percent, 100), self.random.draw_below(24)) {
            (true, 0 | 1) => Target::Managers,
            (true, _) => self.draw_manager(),
            (false, 0) => Target::Servers,
            (false, 1) => Target::Machines,
            (false, 2..=4) => Target::Union(vec![self.draw_server(), self.draw_server()]),
            (false, 5..=12) if self.plan.topology.server_count > 6 => self.draw_failure_domain(),
            (false, _) => self.draw_server(),
        }
    }

    /// Draws all servers of one host or of one zone.
    fn draw_failure_domain(&mut self) -> Target {
        let Topology { server_count, servers_per_host, zone_count, .. } = self.plan.topology;
        let domain_count =
            choose_value(&mut self.random, &[server_count.div_ceil(servers_per_host), zone_count]);
        let domain = self.random.draw_below(domain_count as u64) as usize;
        let servers = (0..server_count).filter(|index| index / servers_per_host % domain_count == domain);
        Target::Union(servers.map(Target::Server).collect())
    }

    fn draw_stop_kind(&mut self) -> StopKind {
        choose_value(&mut self.random, &[StopKind::Crash, StopKind::PowerLoss])
    }

    fn draw_direction(&mut self) -> LinkDirection {
        use LinkDirection::{Both, Inbound, Outbound};
        choose_value(&mut self.random, &[Both, Both, Inbound, Outbound])
    }

    fn draw_link_fault(&mut self, effects: &[LinkEffect]) -> FaultKind {
        let client = Target::Client(self.random.draw_below(self.plan.load.count_clients() as u64) as usize);
        let peers = match self.random.draw_below(10) {
            0..=2 => Target::Machines,
            3 | 4 => Target::Servers,
            5 => Target::Managers,
            6 => Target::Union(vec![Target::Machines, client]),
            7 => client,
            _ => self.draw_server(),
        };
        FaultKind::Link {
            peers,
            direction: self.draw_direction(),
            effect: choose_value(&mut self.random, effects),
        }
    }

    fn draw_kind(&mut self, class: FaultClass) -> FaultKind {
        let percent = self.random.draw_between(10, 70);
        let delay_ms = draw_magnitude(&mut self.random, 5, 400);
        match class {
            FaultClass::Crash => FaultKind::Stop(StopKind::Crash),
            FaultClass::PowerLoss => FaultKind::Stop(StopKind::PowerLoss),
            FaultClass::InterruptedRecovery => {
                FaultKind::StopDuringRecovery(self.draw_stop_kind(), self.random.draw_below(8))
            }
            FaultClass::EmptyDisk => FaultKind::LoseData(DataLoss::EmptyDisk),
            FaultClass::OldDisk => FaultKind::LoseData(DataLoss::OldDisk),
            FaultClass::BitFlips => {
                FaultKind::LoseData(DataLoss::BitFlips(choose_value(&mut self.random, &[1, 1, 8, 512])))
            }
            FaultClass::Shutdown => FaultKind::Shutdown,
            FaultClass::Freeze => FaultKind::Freeze,
            FaultClass::FreezeInTurn => FaultKind::FreezeAtClockRead {
                skip_count: self.random.draw_below(6),
                requires_client_data: self.random.draw_chance(1, 2),
                is_after_reading: self.random.draw_chance(2, 3),
            },
            FaultClass::StalledDisk => FaultKind::StallDisk,
            FaultClass::SlowDisk => FaultKind::SlowDiskMs(delay_ms),
            FaultClass::FullDisk => FaultKind::FillDisk,
            FaultClass::DiskError => choose_value(
                &mut self.random,
                &[FaultKind::FailSync, FaultKind::FailSync, FaultKind::FailRead],
            ),
            FaultClass::Split => self.draw_link_fault(&[LinkEffect::Drop]),
            FaultClass::HeldLink => self.draw_link_fault(&[LinkEffect::Hold]),
            FaultClass::SlowLink => self.draw_link_fault(&[LinkEffect::DelayMs(delay_ms)]),
            FaultClass::UnreliableLink => self.draw_link_fault(
                &[LinkEffect::LosePercent, LinkEffect::DuplicatePercent, LinkEffect::ReorderPercent]
                    .map(|effect| effect(percent)),
            ),
            FaultClass::Reset => FaultKind::ResetConnections,
            FaultClass::ClockRate => FaultKind::SetClockRate(choose_value(&mut self.random, &[900, 1_100])),
            FaultClass::WallClockJump => {
                let shifts_ms = [-3_600_000, -2_000, -200, 200, 2_000, 3_600_000];
                FaultKind::ShiftWallClockMs(choose_value(&mut self.random, &shifts_ms))
            }
            FaultClass::Drain => FaultKind::Drain,
            FaultClass::Remove => FaultKind::Remove,
            FaultClass::DelayedCompletions => self.draw_completion_delay(),
            FaultClass::DelayedConnection => FaultKind::DelayConnection(self.draw_direction()),
        }
    }

    fn draw_outages(&mut self, server_percent: u64) -> Vec<Outage> {
        let mut outages = Vec::new();
        for (target, percent) in [(self.draw_server(), server_percent), (self.draw_manager(), 25)] {
            let kinds = [
                OutageKind::Stop(self.draw_stop_kind()),
                OutageKind::Freeze,
                OutageKind::StallDisk,
                OutageKind::FillDisk,
                OutageKind::SlowDiskMs(draw_magnitude(&mut self.random, 20, 2_000)),
                OutageKind::LosePercent(self.random.draw_between(20, 90)),
                OutageKind::DelayMs(draw_magnitude(&mut self.random, 20, 2_000)),
                OutageKind::CutOffFromManagers,
                OutageKind::Isolate(self.draw_direction()),
            ];
            if self.random.draw_chance(percent, 100) {
                outages.push(Outage { target, kind: choose_value(&mut self.random, &kinds) });
            }
        }
        if self.random.draw_chance(1, 5) {
            let target =
                Target::Union(vec![Target::Primary(self.partition), Target::Backup(self.partition, 0)]);
            let kinds =
                [OutageKind::Separate, OutageKind::Separate, OutageKind::IsolateGroup(self.draw_direction())];
            outages.push(Outage { target, kind: choose_value(&mut self.random, &kinds) });
        }
        outages
    }
}

fn create_fault(at_ms: u64, target: Target, kind: FaultKind, duration_ms: u64) -> Fault {
    Fault { at_ms, trigger: None, target, kind, duration_ms }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drawn_plans_survive_a_json_round_trip() {
        for plan in (0..200).map(draw_plan) {
            assert_eq!(Plan::parse_json(&plan.format_json()), Ok(plan));
        }
    }

    #[test]
    fn magnitudes_stay_within_their_bounds() {
        let mut random = Random::new(1);
        for (low, high) in [(1, 12), (30, 4_000), (700, 1_000)] {
            assert!((0..1_000).all(|_| (low..=high).contains(&draw_magnitude(&mut random, low, high))));
        }
    }
}
