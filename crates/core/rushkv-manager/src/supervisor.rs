//! The leader's periodic job: initial placement, recovery and planning.

use std::collections::BTreeMap;

use rushkv_placement::{GroupAssignment, Move, Placement, Plan, place_partitions};
use rushkv_types::control::ClusterHealth;
use rushkv_types::{Duration, Instant, PartitionId, StoreId, StoreState};

use crate::health_reports::assess_health;
use crate::recovery::{Assessment, assess_partition};
use crate::state::{Command, Recovery};
use crate::view::ClusterView;

/// The interval between runs while anything is changing, and otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
/// Lengthens both intervals in a large cluster, so that the job uses a small share of one core.
const INTERVAL_PER_PARTITION: Duration = Duration::from_micros(10);

/// A run that takes longer may be waiting behind a stalled disk.
const RUN_TIMEOUT: Duration = Duration::from_millis(250);

/// The result of one run.
#[derive(Default)]
pub struct Findings {
    pub health: Option<ClusterHealth>,
    placement: Option<Vec<Vec<StoreId>>>,
    groups: Option<GroupAssignment>,
    recoveries: Vec<(Recovery, Duration)>,
    moves: Vec<Move>,
    settled_hash: Option<u64>,
    is_busy: bool,
    /// Absent if the planner did not run.
    is_repair_suspended: Option<bool>,
    partition_count: u32,
}

/// Schedules the job, and turns its findings into commands.
#[derive(Default)]
pub struct Supervisor {
    /// The time at which the current run counts as overdue. Absent between runs.
    overdue_at: Option<Instant>,
    finished_at: Instant,
    postponed_until: Instant,
    is_busy: bool,
    partition_count: u32,
    /// The Raft index of the last command. The next run must see its effect.
    pub awaited_index: u64,
    /// The hash of the last planner input, if it needed no move. Equal input is not planned again.
    pub settled_hash: Option<u64>,
    /// The latest plan found a mass failure.
    pub is_repair_suspended: bool,
    /// When each partition that waits for another witness became recoverable.
    recoverable_since: BTreeMap<PartitionId, Instant>,
}

impl Supervisor {
    /// Shortens the time until the next run.
    pub fn request_run(&mut self) {
        self.is_busy = true;
    }

    /// Starts no run before `time`.
    pub fn postpone_runs(&mut self, time: Instant) {
        self.postponed_until = time;
    }

    /// Returns whether a run should start now, and if so counts it as started.
    pub fn try_start_run(&mut self, applied_index: u64, now: Instant) -> bool {
        let interval = if self.is_busy { BUSY_INTERVAL } else { IDLE_INTERVAL };
        let is_due = now >= self.postponed_until
            && now - self.finished_at >= interval + INTERVAL_PER_PARTITION * self.partition_count;
        if self.overdue_at.is_some() || !is_due || applied_index < self.awaited_index {
            return false;
        }
        self.overdue_at = Some(now + RUN_TIMEOUT);
        self.is_busy = false;
        true
    }

    /// Returns true once per timeout while a run has not finished.
    pub fn poll_overdue_run(&mut self, now: Instant) -> bool {
        self.overdue_at.as_mut().filter(|time| now >= **time).map(|time| *time = now + RUN_TIMEOUT).is_some()
    }

    /// Ends a run, and returns the commands to propose.
    pub fn finish_run(&mut self, findings: Findings, now: Instant) -> Vec<Command> {
        self.overdue_at = None;
        self.finished_at = now;
        self.settled_hash = findings.settled_hash;
        self.is_busy |= findings.is_busy;
        self.is_repair_suspended = findings.is_repair_suspended.unwrap_or(self.is_repair_suspended);
        self.partition_count = findings.partition_count;
        let earlier_times = std::mem::take(&mut self.recoverable_since);
        let mut recoveries = Vec::new();
        for (recovery, delay) in findings.recoveries {
            let since = earlier_times.get(&recovery.partition).copied().unwrap_or(now);
            if now - since >= delay {
                recoveries.push(recovery);
            } else {
                self.recoverable_since.insert(recovery.partition, since);
            }
        }
        let commands = [
            findings.groups.map(Command::AssignGroups),
            findings.placement.map(Command::Place),
            (!recoveries.is_empty()).then_some(Command::Recover(recoveries)),
            (!findings.moves.is_empty()).then_some(Command::Move(findings.moves)),
        ];
        commands.into_iter().flatten().collect()
    }
}

/// The body of the job. `can_place` says that every running server has registered.
pub fn inspect_cluster(view: &ClusterView, can_place: bool, settled_hash: Option<u64>) -> Findings {
    let state = &view.state;
    if state.map.partitions.is_empty() {
        let records = state.map.stores.values();
        let stores: Vec<_> = records
            .filter(|record| record.state == StoreState::Active && view.stores[&record.member.store].is_up)
            .cloned()
            .collect();
        let is_ready = can_place && stores.len() >= state.initial_size.server_count as usize;
        if !is_ready {
            return Findings { is_busy: true, ..Findings::default() };
        }
        let Placement { partitions, groups } =
            place_partitions(&stores, state.initial_size.partition_count, view.get_group_size());
        let groups = Some(groups).filter(|groups| !groups.is_empty());
        return Findings { placement: Some(partitions), groups, is_busy: true, ..Findings::default() };
    }
    let recoveries: Vec<_> = view
        .iter_partitions()
        .filter_map(|partition| match assess_partition(view, partition) {
            Assessment::Possible { recovery, delay } => Some((recovery, delay)),
            _ => None,
        })
        .collect();
    let hash = view.is_complete.then(|| view.hash_plan_input());
    let needs_plan = view.is_complete && hash != settled_hash;
    let plan = if needs_plan { view.compute_plan(state.is_balance_paused) } else { Plan::default() };
    let is_settled = plan.ready.is_empty() && plan.deferred.is_empty() && plan.groups.is_none();
    Findings {
        health: assess_health(view),
        placement: None,
        groups: plan.groups,
        settled_hash: hash.filter(|_| is_settled),
        is_busy: !recoveries.is_empty() || !is_settled,
        is_repair_suspended: needs_plan.then_some(plan.is_repair_suspended),
        recoveries,
        moves: plan.ready,
        partition_count: state.map.get_partition_count(),
    }
}
