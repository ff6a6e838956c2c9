//! The phases of a run: creation, faults, outages, convergence and the final audit.

use std::collections::BTreeSet;

use rushkv_check::history::{CheckSettings, History, Outcome, Request, build_audit_requests, check_history};
use rushkv_manager::admin::{AdminReply, AdminRequest, ClusterStatus};
use rushkv_types::{Duration, PartitionId, StoreState};

use crate::clients::{Clients, MAX_TTL};
use crate::driver::{MICROSECOND, MILLISECOND, SECOND, Time};
use crate::faults::MAX_WALL_CLOCK_SKEW_MS;
use crate::plan::{FaultKind, Plan, Topology};
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

/// The documented time for which a server keeps a wrong agreed time.
const WRONG_TIME_DEADLINE: Time = 60 * SECOND;
/// The time within which a recoverable partition must serve.
const SERVICE_DEADLINE: Time = 10 * SECOND;
/// The timeout of a receipt, which a planned change of primary can restart, and the time for its dead letter.
const RECEIPT_DEADLINE: Time = 30 * SECOND;
/// The time within which a cluster without faults must become healthy. It covers readmission backoff.
pub(crate) const CONVERGENCE_DEADLINE: Time = 120 * SECOND;
/// The size of a `WRONGTYPE` error, which is the reply to most commands of the final reads.
const AUDIT_REPLY_BYTES: u64 = 68;
/// The number of final reads that share a deadline. With the lowest work limit, a partition runs only 30 per second.
const AUDIT_BATCH_SIZE: usize = 128;
const ADMIN_RETRY_INTERVAL: Time = 100 * MILLISECOND;

/// The progress of one partition's availability check: a write, and then a read.
struct ServiceProbe {
    partition: PartitionId,
    remaining_requests: Vec<Request>,
    operation: Option<usize>,
}

impl ServiceProbe {
    fn new(clients: &Clients, partition: PartitionId, now: Time) -> Self {
        let key = clients.find_key(&format!("probe.{now}"), partition);
        let remaining_requests =
            [format!("GET {key}"), format!("SET {key} t{now}")].map(Request::Command).into();
        Self { partition, remaining_requests, operation: None }
    }

    /// Sends the next request when the previous one has finished. Returns whether all have succeeded.
    fn poll_progress(&mut self, simulation: &mut Simulation) -> bool {
        match self.operation.map(|operation| simulation.clients.get_outcome(operation)) {
            Some(None) => return false,
            Some(Some(Outcome::Completed { .. })) => drop(self.remaining_requests.pop()),
            _ => {}
        }
        let submit = |request| simulation.clients.submit_audit_request(&mut simulation.world, request);
        self.operation = self.remaining_requests.last().cloned().map(submit);
        self.operation.is_none()
    }
}

impl Simulation {
    /// Runs all phases of `plan`.
    pub fn run_phases(&mut self, plan: &Plan) -> Result<(), Violation> {
        let machine_count = self.world.machines.len();
        self.start_nodes(machine_count)?;
        if !plan.has_faults_during_init {
            self.create_cluster(plan, machine_count)?;
        }
        if let Some(partition) = plan.lost_partition.filter(|_| !plan.has_faults_during_init) {
            self.run_data_loss_phase(plan, PartitionId(partition.0 % plan.topology.partition_count))?;
        }
        if let Some(rollback) = plan.rollback.filter(|_| !plan.has_faults_during_init && !plan.has_upgrade) {
            self.run_rollback_phase(plan, rollback)?;
        }
        if let Some(max_bytes) = plan.retained_log_bytes {
            self.start_feed(max_bytes, Some(plan.seed))?;
        }
        if plan.has_pubsub {
            self.start_pubsub(plan.seed)?;
        }
        if let Some(archive) = plan.archive {
            self.enable_archive(archive.policy)?;
            self.cluster.archive_store.set_failure_percent(archive.failure_percent);
        }
        let end_time = self.world.now + plan.fault_phase_ms * MILLISECOND;
        self.clients.set_load_enabled(&mut self.world, true);
        self.injector.begin_fault_phase(&mut self.world, end_time);
        let is_created =
            !plan.has_faults_during_init || self.repeat_init(plan, machine_count, end_time)?.is_ok();
        self.run_until(end_time)?;
        self.injector.end_fault_phase(&mut self.world);
        if !is_created {
            self.finish_interrupted_init(plan, machine_count)?;
        }
        if !plan.outages.is_empty() {
            let (injector, mut scope) = self.get_injector();
            injector.begin_outages(&mut scope, &plan.outages);
            self.check_service(plan.topology.partition_count)?;
        }
        self.injector.end_outages(&mut self.world);
        self.rebuild_unverifiable_managers()?;
        // A partition with one member cannot serve while all other servers are draining.
        for _ in self.cluster.get_servers() {
            self.end_forgotten_drain()?;
        }
        self.check_service(plan.topology.partition_count)?;
        // A graceful restart can outlast that check, because the server keeps serving until it exits.
        if self.injector.has_pending_shutdown() {
            let deadline = self.world.now + SERVICE_DEADLINE;
            self.wait_until(deadline, |simulation| !simulation.injector.has_pending_shutdown())?;
            self.check_service(plan.topology.partition_count)?;
        }
        self.clients.set_load_enabled(&mut self.world, false);
        self.set_publishers_paused(true);
        self.repair_cluster(plan)?;
        self.finish_pubsub()?;
        if plan.has_upgrade {
            self.finish_upgrade()?;
        }
        self.wait_for_host_spread(&plan.topology)?;
        self.check_retention()?;
        self.finish_feed()?;
        if plan.archive.is_some() {
            self.finish_archive(plan)?;
        }
        self.run_audit_phase(plan)
    }

    fn run_audit_phase(&mut self, plan: &Plan) -> Result<(), Violation> {
        self.wait_for_agreed_time(plan)?;
        self.wait_for_receipts(plan)?;
        self.read_all_keys()?;
        self.check_client_history(plan)
    }

    /// Requires the items of every pop to be confirmed, returned or dead letters within [`RECEIPT_DEADLINE`].
    fn wait_for_receipts(&mut self, plan: &Plan) -> Result<(), Violation> {
        let find_receipt = |simulation: &Self| {
            simulation.oracles.find_open_receipt().filter(|_| !simulation.oracles.ignores_replicas)
        };
        self.wait_until(self.world.now + RECEIPT_DEADLINE, |simulation| find_receipt(simulation).is_none())?;
        find_receipt(self).map_or(Ok(()), |partition| {
            let message = format!("nobody decides the items of an open receipt in partition {partition}");
            // Its items are lost, unless short timeouts keep the partition from serving.
            let kind =
                if plan.checks_only_safety { ViolationKind::Availability } else { ViolationKind::History };
            Err(Violation::new(kind, None, message))
        })
    }

    /// Requires `admin init` for the first `machine_count` machines to succeed within [`SERVICE_DEADLINE`].
    pub fn create_cluster(&mut self, plan: &Plan, machine_count: usize) -> Result<(), Violation> {
        self.repeat_init(plan, machine_count, self.world.now + SERVICE_DEADLINE)?.map_err(|result| {
            let message = format!("admin init did not finish; the last result is {result}");
            Violation::new(ViolationKind::Availability, None, message)
        })
    }

    /// Like [`Self::create_cluster`], but rebuilds the managers if the faults have left them too few servers as witnesses.
    fn finish_interrupted_init(&mut self, plan: &Plan, machine_count: usize) -> Result<(), Violation> {
        // Managers that have not started yet show no need for a rebuild, and neither does an old disk before its server runs.
        self.wait_until(self.world.now + SERVICE_DEADLINE, |simulation| {
            let Self { cluster, injector, .. } = &*simulation;
            let is_decided =
                |machine| !injector.has_old_disk(machine) || cluster.get_replicator(machine).is_some();
            cluster.get_managers().any(|machine| cluster.get_manager(machine).is_some())
                && cluster.get_servers().all(is_decided)
        })?;
        self.rebuild_unverifiable_managers()?;
        let was_unplaced = self.cluster.map.partitions.is_empty();
        let Err(violation) = self.create_cluster(plan, machine_count) else { return Ok(()) };
        // Nor does a placement that is in the managers' logs, but commits only after their election.
        let (injector, scope) = self.get_injector();
        if violation.kind != ViolationKind::Availability
            || !was_unplaced
            || !injector.lacks_reporting_servers(&scope)
        {
            return Err(violation);
        }
        self.rebuild_unverifiable_managers()?;
        self.create_cluster(plan, machine_count)
    }

    /// Repeats `admin init` until it succeeds. At `deadline`, the inner error describes the last result.
    fn repeat_init(
        &mut self,
        plan: &Plan,
        machine_count: usize,
        deadline: Time,
    ) -> Result<Result<(), String>, Violation> {
        let server_count = (machine_count - plan.topology.manager_count) as u32;
        let request = AdminRequest::Init { partition_count: plan.topology.partition_count, server_count };
        loop {
            self.end_forgotten_drain()?;
            match self.execute_admin_request(&request)? {
                Ok(AdminReply::Done { .. }) => return Ok(Ok(())),
                result if self.world.now >= deadline => return Ok(Err(format!("{result:?}"))),
                _ => self.run_until(self.world.now + ADMIN_RETRY_INTERVAL)?,
            }
        }
    }

    /// Activates one draining server. A drain request can overtake the request that ends it.
    fn end_forgotten_drain(&mut self) -> Result<(), Violation> {
        let mut records = self.cluster.map.stores.values();
        let Some(record) = records.find(|record| record.state == StoreState::Draining) else { return Ok(()) };
        let request = AdminRequest::Activate { server: record.member.store.to_string() };
        self.execute_admin_request(&request).map(drop)
    }

    /// Waits until the members of each partition are on different hosts, as far as there are enough. A healthy cluster
    /// may not be there yet, because a server that has just restarted receives no copy.
    fn wait_for_host_spread(&mut self, topology: &Topology) -> Result<(), Violation> {
        let host_count = topology.server_count.div_ceil(topology.servers_per_host);
        let (deadline, mut late_partition) = (self.world.now + CONVERGENCE_DEADLINE, None);
        let mut is_spread = |simulation: &mut Self| {
            let map = &simulation.cluster.map;
            late_partition = map.partitions.iter().position(|configuration| {
                let hosts: Vec<_> = configuration
                    .iter_members()
                    .filter_map(|member| Some(&map.stores.get(&member.store)?.info.host))
                    .collect();
                BTreeSet::from_iter(&hosts).len() < hosts.len().min(host_count)
            });
            late_partition.is_none()
        };
        while !self.wait_until(deadline.min(self.world.now + SECOND), &mut is_spread)?
            && self.world.now < deadline
        {
            self.end_forgotten_drain()?;
            // The only server of a host may be a damaged one that the managers keep, which leaves the cluster healthy.
            self.discard_quarantined_replicas()?;
        }
        let Some(partition) = late_partition else { return Ok(()) };
        let message = format!("two members stay on one host, although there are {host_count} hosts");
        Err(Violation::new(ViolationKind::Configuration, Some(PartitionId::from_index(partition)), message))
    }

    /// Requires every recoverable partition to complete a write and a read within [`SERVICE_DEADLINE`].
    /// Returns whether all partitions did.
    pub fn check_service(&mut self, partition_count: u32) -> Result<bool, Violation> {
        let start_time = self.world.now;
        let create_probe = |partition| ServiceProbe::new(&self.clients, partition, start_time);
        let mut probes: Vec<_> = PartitionId::iter_all(partition_count).map(create_probe).collect();
        let mut late_partition = None;
        self.wait_until(start_time + SERVICE_DEADLINE, |simulation| {
            probes.retain_mut(|probe| !probe.poll_progress(simulation));
            let (injector, scope) = simulation.get_injector();
            let mut partitions = probes.iter().map(|probe| probe.partition);
            late_partition = partitions.find(|&partition| injector.is_recoverable(&scope, partition));
            late_partition.is_none()
        })?;
        let Some(partition) = late_partition else { return Ok(probes.is_empty()) };
        let message = format!(
            "no write and read completed within 10 s although the partition is recoverable{}",
            self.describe_replicas(partition)
        );
        Err(Violation::new(ViolationKind::Availability, Some(partition), message))
    }

    /// Waits until the manager reports a healthy and settled cluster, and every manager votes.
    pub fn wait_for_health(&mut self) -> Result<Box<ClusterStatus>, Violation> {
        self.wait_for_health_until(self.world.now + CONVERGENCE_DEADLINE)
    }

    pub(crate) fn wait_for_health_until(&mut self, deadline: Time) -> Result<Box<ClusterStatus>, Violation> {
        loop {
            self.end_forgotten_drain()?;
            let result = self.execute_admin_request(&AdminRequest::Status)?;
            let is_voting =
                |machine| self.cluster.get_manager(machine).is_some_and(|manager| manager.is_voting());
            let are_managers_voting = self.cluster.get_managers().all(is_voting);
            let (partition, description) = match result {
                Ok(AdminReply::Status(status))
                    if status.healthy && status.pending_moves == 0 && are_managers_voting =>
                {
                    return Ok(status);
                }
                _ if self.world.now < deadline => {
                    self.run_until(self.world.now + ADMIN_RETRY_INTERVAL)?;
                    continue;
                }
                Ok(AdminReply::Status(status)) => {
                    let unhealthy =
                        status.partitions.iter().find(|p| p.problem.is_some() || p.backups.len() != 2);
                    let replicas =
                        unhealthy.map(|partition| self.describe_replicas(partition.id)).unwrap_or_default();
                    let (moves, managers, warnings) =
                        (status.pending_moves, &status.managers, &status.warnings);
                    (
                        unhealthy.map(|p| p.id),
                        format!("{moves} pending moves, {warnings:?}, {managers:?}, {unhealthy:?}{replicas}"),
                    )
                }
                result => (None, format!("admin status returned {result:?}")),
            };
            let message = format!(
                "the cluster is not healthy {} s after the last fault: ",
                CONVERGENCE_DEADLINE / SECOND
            );
            return Err(Violation::new(ViolationKind::Convergence, partition, message + &description));
        }
    }

    /// Waits while a server keeps an agreed time that is far from its own, by now correct, clock. It gets one if most clocks
    /// that it hears at its start are wrong within one second, and then refuses the keys in between for a minute.
    fn wait_for_agreed_time(&mut self, plan: &Plan) -> Result<(), Violation> {
        let has_wrong_clock = plan.faults.iter().any(|fault| {
            matches!(fault.kind, FaultKind::ShiftWallClockMs(shift_ms) if shift_ms.unsigned_abs() >= SERVICE_DEADLINE / MILLISECOND)
        });
        if !has_wrong_clock {
            return Ok(());
        }
        let is_corrected = self.wait_until(self.world.now + WRONG_TIME_DEADLINE, |simulation| {
            let cluster = &simulation.cluster;
            cluster.get_servers().filter_map(|machine| cluster.get_replicator(machine)).all(|replicator| {
                let (clock, now) = (replicator.get_wall_clock(), rushkv_types::Instant::ZERO);
                clock.get_estimated_time(now).abs_diff(clock.get_local_time(now))
                    < SERVICE_DEADLINE / MILLISECOND
            })
        })?;
        let message = "a server keeps a wrong agreed time although all clocks are correct".to_owned();
        if is_corrected { Ok(()) } else { Err(Violation::new(ViolationKind::Convergence, None, message)) }
    }

    /// Reads every key that was ever written, so that the history check notices a lost write. Each batch of reads must
    /// complete within [`SERVICE_DEADLINE`].
    pub fn read_all_keys(&mut self) -> Result<(), Violation> {
        let requests = build_audit_requests(&self.clients.history);
        // A connection carries one socket buffer per round trip. The replies may take half of the deadline.
        let command_count: usize = requests.iter().map(|request| request.get_commands().len()).sum();
        let hardware = &mut self.world.hardware;
        let round_trip = 2 * hardware.network_latency_us * MICROSECOND;
        let min_buffer_bytes = command_count as u64 * AUDIT_REPLY_BYTES * round_trip / (SERVICE_DEADLINE / 2);
        hardware.socket_buffer_bytes = hardware.socket_buffer_bytes.max(min_buffer_bytes as usize);
        requests.chunks(AUDIT_BATCH_SIZE).try_for_each(|batch| self.run_audit_batch(batch))
    }

    fn run_audit_batch(&mut self, requests: &[Request]) -> Result<(), Violation> {
        let submit = |request: &Request| self.clients.submit_audit_request(&mut self.world, request.clone());
        let operations: Vec<_> = requests.iter().map(submit).collect();
        self.wait_until(self.world.now + SERVICE_DEADLINE, |simulation| {
            simulation.clients.count_pending() == 0
        })?;
        let has_reply = |&operation: &usize| {
            matches!(self.clients.get_outcome(operation), Some(Outcome::Completed { .. }))
        };
        let Some(operation) = operations.into_iter().find(|operation| !has_reply(operation)) else {
            return Ok(());
        };
        let message = format!(
            "a healthy cluster did not answer {}",
            self.clients.history.operations[operation].request
        );
        Err(Violation::new(ViolationKind::Availability, None, message))
    }

    /// Checks the recorded history against the model of the commands.
    pub fn check_client_history(&self, plan: &Plan) -> Result<(), Violation> {
        self.clients.check_item_returns()?;
        check_recorded_history(&self.clients.history, plan)
    }

    fn describe_replicas(&self, partition: PartitionId) -> String {
        let describe = |machine| {
            let replicator = self.cluster.get_replicator(machine)?;
            let (name, incarnation) = (self.world.get_name(machine), replicator.get_member().incarnation);
            Some(format!("\n  {name}#{incarnation}: {:?}", replicator.inspect_replica(partition)?))
        };
        self.cluster.get_servers().filter_map(describe).collect()
    }
}

/// Checks `history` against the model of the commands.
pub(crate) fn check_recorded_history(history: &History, plan: &Plan) -> Result<(), Violation> {
    // No wrong or stopped clock may move an expiry by more than skew and drift do.
    let skew = Duration::from_millis(2 * MAX_WALL_CLOCK_SKEW_MS);

    let settings = CheckSettings {
        partition_count: plan.topology.partition_count,
        expiry_tolerance: skew + MAX_TTL / 10,
        max_search_steps: 200_000_000,
        ..CheckSettings::default()
    };
    let Some(violation) = check_history(history, &settings).violations.into_iter().next() else {
        return Ok(());
    };
    let message = format!("{:?}: {}", violation.kind, violation.description);
    Err(Violation {
        time: violation.time,
        ..Violation::new(ViolationKind::History, Some(violation.partition), message)
    })
}
