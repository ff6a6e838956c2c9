//! The `standby-swarm` scenario: two clusters, each with its own faults and oracles, that advance in lockstep.
//!
//! 1. Clients write to the first cluster, and the operator attaches the second.
//! 2. During the faults of both clusters, the operator repeats switchovers and repairs stranded partitions. Agents and commands are
//!    killed and cut off at random. The one history of the clients must be linearizable.
//! 3. Some plans then promote the standby under load, supersede and reseed the former side, and switch back to it.

mod actors;
mod oracle;
mod remote;

use rushkv_check::history::{GeneratorSettings, History, Outcome, build_audit_requests};
use rushkv_standby::{Agent, AgentSettings, Goal, PairState, Replacement, Side};
use rushkv_types::standby::{Activation, Role};
use rushkv_types::{Duration, Instant, PartitionId, Random, get_partition};

use self::actors::{AgentProcess, LoadClient, create_settings};
use self::oracle::StandbyOracle;
use self::remote::{Clusters, RemoteClient};
use crate::Simulation;
use crate::clients::MAX_TTL;
use crate::driver::{MILLISECOND, SECOND, Time};
use crate::phases::{CONVERGENCE_DEADLINE, check_recorded_history};
use crate::plan::{Plan, StandbyPlan};
use crate::report::{Violation, ViolationKind};
use crate::trace::{Recorder, Recording};

/// The clusters exchange bytes with the clients and the agents at this interval.
const STEP_DURATION: Time = MILLISECOND;
const CLIENT_COUNT: u64 = 3;
/// The mean number of steps between two faults of a client, an agent or a command.
const STEPS_PER_FAULT: u64 = 400;

struct Pair<'a> {
    clusters: Clusters<'a>,
    plan: &'a Plan,
    standby: &'a StandbyPlan,
    random: Random,
    oracle: StandbyOracle,
    history: History,
    clients: Vec<LoadClient>,
    is_load_enabled: bool,
    /// The processes that run [`Goal::Replicate`].
    daemons: Vec<AgentProcess>,
    /// The process of the operator's command.
    command: Option<AgentProcess>,
    faults_end_at: Time,
}

impl Simulation {
    /// Runs a plan that has a `standby`, with this simulation as the first cluster.
    pub(crate) fn run_standby_phases(
        &mut self,
        plan: &Plan,
        standby: &StandbyPlan,
        recording: (Recording, &Recorder),
    ) -> Result<(), Violation> {
        let second_plan = Plan {
            seed: !plan.seed,
            faults: standby.faults.clone(),
            is_standby_cluster: true,
            ..plan.clone()
        };
        let mut second = Simulation::new(&second_plan, recording.0, recording.1);
        for (cluster, plan) in [(&mut *self, plan), (&mut second, &second_plan)] {
            let machine_count = cluster.world.machines.len();
            cluster.start_nodes(machine_count)?;
            cluster.create_cluster(plan, machine_count)?;
            cluster.enable_retention(standby.retained_log_bytes)?;
        }
        let mut pair = Pair {
            clusters: [self, &mut second],
            plan,
            standby,
            random: Random::new(plan.seed ^ 0x57a9_db11),
            oracle: StandbyOracle::new(plan.topology.partition_count),
            history: History::default(),
            clients: Vec::new(),
            is_load_enabled: true,
            daemons: Vec::new(),
            command: None,
            faults_end_at: 0,
        };
        let result = pair.run_phases();
        for (name, count) in second.world.probe_counts {
            *self.world.probe_counts.entry(name).or_default() += count;
        }
        result
    }
}

impl Pair<'_> {
    fn get_time(&self) -> Time {
        self.clusters[0].world.now
    }

    fn count_probe(&mut self, name: &'static str) {
        *self.clusters[0].world.probe_counts.entry(name).or_default() += 1;
    }

    fn run_phases(&mut self) -> Result<(), Violation> {
        self.synchronize_clusters()?;
        self.start_clients("k", Side::First);
        self.run_for(500 * MILLISECOND)?;
        self.require_command(Goal::Attach { side: Side::Second, replacement: Replacement::None })?;
        self.start_daemons();
        self.faults_end_at = self.get_time() + self.plan.fault_phase_ms * MILLISECOND;
        for cluster in &mut self.clusters {
            cluster.injector.begin_fault_phase(&mut cluster.world, self.faults_end_at);
        }
        let mut side = Side::Second;
        while self.get_time() < self.faults_end_at {
            let pause = self.random.draw_below(300 * MILLISECOND);
            self.run_for(pause)?;
            match self.run_command(Goal::Switch(side), self.faults_end_at)? {
                Ok(_) => {
                    self.count_probe("sim_standby_switched");
                    side = side.get_other();
                }
                Err(_) => self.repair_partitions(self.faults_end_at)?,
            }
        }
        self.stop_load()?;
        // The `swarm` scenario checks that a cluster recovers, with the operator's steps that this one lacks.
        if !self.wait_for_health()? {
            self.count_probe("sim_standby_cluster_unhealthy");
            return check_recorded_history(&self.history, self.plan);
        }
        self.wait_for_standby()?;
        self.require_switchover(side)?;
        self.audit_history()?;
        if self.standby.has_promotion {
            self.run_promotion(side.get_other())?;
        }
        Ok(())
    }

    fn synchronize_clusters(&mut self) -> Result<(), Violation> {
        let now = self.clusters[0].world.now.max(self.clusters[1].world.now);
        self.clusters.iter_mut().try_for_each(|cluster| cluster.run_until(now))
    }

    /// Returns the latencies of a process in a random region.
    fn draw_latencies(&mut self) -> [Time; 2] {
        let latency = self.standby.latency_ms * MILLISECOND;
        if self.random.draw_chance(1, 2) { [0, latency] } else { [latency, 0] }
    }

    /// Starts another history, with clients that know only the addresses of `side`.
    fn start_clients(&mut self, namespace: &str, side: Side) {
        self.history = History::default();
        self.clients.drain(..).for_each(|mut old| old.client.reset_connections(&mut self.clusters));
        let generator_settings = GeneratorSettings {
            namespace: namespace.to_owned(),
            hash_key_count: self.plan.load.hash_key_count.into(),
            max_ttl: MAX_TTL,
            rotation_period: Duration::from_secs(1),
            max_value_bytes: self.plan.load.max_value_bytes,
            has_streams: self.plan.load.has_streams,
            has_watches: true,
            ..GeneratorSettings::default()
        };
        for index in 0..CLIENT_COUNT {
            let mut settings = create_settings(&self.clusters, side as usize);
            // Those read at backups.
            settings.zone = (index > 0).then(|| format!("zone-{}", index - 1));
            let client = RemoteClient::new(settings, self.draw_latencies(), self.random.draw_u64());
            self.clients.push(LoadClient::new(
                client,
                index,
                generator_settings.clone(),
                self.random.draw_u64(),
            ));
        }
        self.is_load_enabled = true;
    }

    fn start_agent(&mut self, goal: Goal, partition: Option<PartitionId>) -> AgentProcess {
        let settings = AgentSettings {
            poll_interval: Duration::from_millis(20),
            max_read_bytes: self.standby.max_read_bytes,
            max_large_read_count: 2,
            max_seeding_count: 4,
            max_switching_count: 4,
        };
        let partition_count = self.plan.topology.partition_count;
        let partitions = PartitionId::iter_all(partition_count)
            .filter(|&other| partition.is_none_or(|selected| selected == other));
        let agent = Agent::new(goal, settings, (partitions, partition_count), Instant(self.get_time()));
        let latencies = self.draw_latencies();
        AgentProcess::new(agent, &self.clusters, latencies, &mut self.random)
    }

    fn start_daemons(&mut self) {
        while self.daemons.len() < self.standby.daemon_count {
            let daemon = self.start_agent(Goal::Replicate, None);
            self.daemons.push(daemon);
        }
    }

    fn run_step(&mut self) -> Result<(), Violation> {
        let now = self.get_time() + STEP_DURATION;
        self.clusters.iter_mut().try_for_each(|cluster| cluster.run_until(now))?;
        self.oracle.check_commits(&self.clusters)?;
        if now < self.faults_end_at && self.random.draw_chance(1, STEPS_PER_FAULT) {
            self.inject_fault();
        }
        for client in &mut self.clients {
            if self.is_load_enabled {
                client.generate_load(&mut self.history, now, &mut self.random);
            }
            let completed_count = client.run_turn(&mut self.clusters, &mut self.history);
            self.clusters[0].clients.completed_count += completed_count;
        }
        self.daemons
            .iter_mut()
            .chain(&mut self.command)
            .for_each(|process| process.run_turn(&mut self.clusters));
        Ok(())
    }

    fn inject_fault(&mut self) {
        let (side_index, end_time) =
            (self.random.draw_below(2) as usize, self.get_time() + self.random.draw_below(SECOND));
        let client = &mut self.clients[self.random.draw_below(CLIENT_COUNT) as usize].client;
        match self.random.draw_below(6) {
            0 => client.reset_connections(&mut self.clusters),
            1 => client.stalled_until[side_index] = end_time,
            2 => self.daemons[0].clients[side_index].stalled_until[side_index] = end_time,
            3 => self
                .command
                .iter_mut()
                .for_each(|command| command.clients[side_index].stalled_until[side_index] = end_time),
            4 => self
                .command
                .take()
                .into_iter()
                .for_each(|command| drop(command.kill_process(&mut self.clusters))),
            _ => {
                self.daemons.remove(0).kill_process(&mut self.clusters);
                self.start_daemons();
            }
        }
    }

    fn run_for(&mut self, duration: Time) -> Result<(), Violation> {
        (0..duration / STEP_DURATION).try_for_each(|_| self.run_step())
    }

    fn run_command(&mut self, goal: Goal, deadline: Time) -> Result<Result<Agent, String>, Violation> {
        self.run_partition_command(goal, None, deadline)
    }

    /// Runs a command until it ends, is killed or reaches `deadline`. The inner error says why it has not succeeded.
    fn run_partition_command(
        &mut self,
        goal: Goal,
        partition: Option<PartitionId>,
        deadline: Time,
    ) -> Result<Result<Agent, String>, Violation> {
        self.command = Some(self.start_agent(goal, partition));
        while self.get_time() < deadline
            && self.command.as_ref().is_some_and(|command| command.agent.get_result().is_none())
        {
            self.run_step()?;
        }
        let Some(command) = self.command.take() else { return Ok(Err("the command was killed".to_owned())) };
        let agent = command.kill_process(&mut self.clusters);
        Ok(match agent.get_result() {
            Some(Ok(())) => Ok(agent),
            Some(Err(refusal)) => Err(refusal.to_owned()),
            None => Err(format!("it timed out: {:?}", agent.iter_partitions().collect::<Vec<_>>())),
        })
    }

    fn require_command(&mut self, goal: Goal) -> Result<Agent, Violation> {
        self.run_command(goal, self.get_time() + CONVERGENCE_DEADLINE)?.map_err(|cause| {
            Violation::new(ViolationKind::Convergence, None, format!("standby: {goal:?} failed: {cause}"))
        })
    }

    /// Starts a switchover under load, and finishes it without. With small reads, the standby may not keep up with the load.
    fn require_switchover(&mut self, side: Side) -> Result<(), Violation> {
        self.is_load_enabled = true;
        // Expirations and the last calls can exceed a small retention again.
        for timeout in [2 * SECOND, 10 * SECOND, 10 * SECOND] {
            if self.run_command(Goal::Switch(side), self.get_time() + timeout)?.is_ok() {
                return Ok(());
            }
            self.stop_load()?;
            self.wait_for_standby()?;
        }
        self.require_command(Goal::Switch(side)).map(drop)
    }

    /// Seeds the stranded and the superseded partitions again.
    fn repair_partitions(&mut self, deadline: Time) -> Result<(), Violation> {
        let Ok(inspection) = self.run_command(Goal::Inspect, deadline)? else { return Ok(()) };
        for (partition, pair, _) in inspection.iter_partitions() {
            let Some(source) = pair
                .find_source()
                .filter(|_| matches!(pair.get_state(), PairState::Stranded | PairState::Superseded))
            else {
                continue;
            };
            if self.standby.retained_log_bytes == u64::MAX && !self.oracle.permits_two_active_sides {
                return Err(Violation::new(
                    ViolationKind::State,
                    Some(partition),
                    format!("standby: nothing was lost, but the sides are {pair:?}"),
                ));
            }
            self.count_probe("sim_standby_reseeded");
            // This undoes a seal. The other side cannot become active, so nothing is lost.
            for goal in [
                Goal::Promote(source),
                Goal::Attach { side: source.get_other(), replacement: Replacement::All },
            ] {
                if self.run_partition_command(goal, Some(partition), deadline)?.is_err() {
                    break;
                }
            }
        }
        Ok(())
    }

    fn stop_load(&mut self) -> Result<(), Violation> {
        self.is_load_enabled = false;
        while self.clients.iter().any(|load| load.client.core.get_call_count() > 0) {
            self.run_step()?;
        }
        Ok(())
    }

    /// Ends the faults, and returns whether both clusters become healthy without an operator.
    fn wait_for_health(&mut self) -> Result<bool, Violation> {
        for cluster in &mut self.clusters {
            cluster.injector.end_fault_phase(&mut cluster.world);
            cluster.injector.end_outages(&mut cluster.world);
        }
        let start_time = self.get_time();
        loop {
            self.run_for(SECOND)?;
            let mut is_recoverable = true;
            let mut problem = None;
            for cluster in &mut self.clusters {
                cluster.rebuild_unverifiable_managers()?;
                let (injector, scope) = cluster.get_injector();
                is_recoverable &= PartitionId::iter_all(self.plan.topology.partition_count)
                    .all(|partition| injector.is_recoverable(&scope, partition));
                match cluster.wait_for_health_until(cluster.world.now) {
                    Err(violation) if violation.kind == ViolationKind::Convergence => {
                        problem = Some(violation)
                    }
                    result => drop(result?),
                }
            }
            self.synchronize_clusters()?;
            let deadline = start_time + if is_recoverable { 30 * SECOND } else { 5 * SECOND };
            match problem {
                None => return Ok(true),
                Some(violation) if self.get_time() >= deadline => {
                    let world = &mut self.clusters[0].world;
                    world.trace.add_note(world.now, None, None, format_args!("{violation:?}"));
                    return Ok(false);
                }
                Some(_) => {}
            }
        }
    }

    /// Requires all partitions to follow, with exact key counts.
    fn wait_for_standby(&mut self) -> Result<(), Violation> {
        let deadline = self.get_time() + CONVERGENCE_DEADLINE;
        loop {
            self.repair_partitions(deadline)?;
            let inspection = self.require_command(Goal::Inspect)?;
            let mut partitions = inspection.iter_partitions();
            match partitions.find(|(_, pair, _)| pair.get_state() != PairState::Following) {
                None => return self.check_key_counts(&inspection),
                Some((partition, pair, error)) if self.get_time() >= deadline => {
                    let message = format!("standby: the partition does not follow: {pair:?}, {error:?}");
                    return Err(Violation::new(ViolationKind::Convergence, Some(partition), message));
                }
                Some(_) => self.run_for(200 * MILLISECOND)?,
            }
        }
    }

    fn check_key_counts(&self, inspection: &Agent) -> Result<(), Violation> {
        for (partition, pair, _) in inspection.iter_partitions() {
            let side = pair.find_source().expect("the partition follows").get_other();
            let status = pair.get_status(side).expect("the partition follows");
            let expected = self.oracle.count_keys(partition, side as usize);
            if status.record.as_ref() == self.oracle.get_record(partition, side as usize)
                && status.key_count != expected
            {
                let message = format!("standby: the key count is {}, expected {expected}", status.key_count);
                return Err(Violation::new(ViolationKind::State, Some(partition), message));
            }
        }
        Ok(())
    }

    /// Reads every key that was written, and checks the history.
    fn audit_history(&mut self) -> Result<(), Violation> {
        self.run_for(200 * MILLISECOND)?;
        self.stop_load()?;
        let first_index = self.history.operations.len();
        for requests in build_audit_requests(&self.history).chunks(64) {
            let now = self.get_time();
            requests
                .iter()
                .for_each(|request| self.clients[0].submit_request(&mut self.history, request.clone(), now));
            self.stop_load()?;
        }
        check_recorded_history(&self.history, self.plan)?;
        let mut operations = self.history.operations[first_index..].iter();
        operations.find(|operation| !matches!(operation.outcome, Outcome::Completed { .. })).map_or(
            Ok(()),
            |operation| {
                Err(Violation::new(
                    ViolationKind::Availability,
                    None,
                    format!("standby: healthy clusters did not answer {}", operation.request),
                ))
            },
        )
    }

    /// Promotes `side` while the clients write to the other one, and then returns to that.
    fn run_promotion(&mut self, side: Side) -> Result<(), Violation> {
        self.wait_for_standby()?;
        self.daemons.drain(..).for_each(|daemon| drop(daemon.kill_process(&mut self.clusters)));
        self.is_load_enabled = true;
        self.run_for(300 * MILLISECOND)?;
        self.stop_load()?;
        let partitions = || PartitionId::iter_all(self.plan.topology.partition_count);
        let find_position =
            |pair: &Self, partition| pair.oracle.get_record(partition, side as usize)?.role.get_position();
        let positions: Vec<_> = partitions().map(|partition| find_position(self, partition)).collect();
        self.oracle.permits_two_active_sides = true;
        let promotion = self.require_command(Goal::Promote(side))?;
        self.count_probe("sim_standby_promoted");
        // The oracle has compared the data with the other side at that position, so the loss is exactly what follows it.
        for (partition, pair, _) in promotion.iter_partitions() {
            let role = pair.get_status(side).and_then(|status| Some(&status.record.as_ref()?.role));
            if role != Some(&Role::Active(Activation::Promotion(positions[partition]))) {
                let message =
                    format!("standby: the promotion reports {role:?}, expected {:?}", positions[partition]);
                return Err(Violation::new(ViolationKind::State, Some(partition), message));
            }
        }
        // Each partition has its own sequence of versions, and an earlier promotion may have raised only some of them.
        let partition_count = self.plan.topology.partition_count;
        let list_versions = |history: &History, partition| {
            (history.operations.iter())
                .filter(|operation| {
                    get_partition(operation.request.compute_slot(), partition_count) == partition
                })
                .filter_map(|operation| operation.get_write_version())
                .collect::<Vec<_>>()
        };
        let old_versions: Vec<_> = PartitionId::iter_all(partition_count)
            .map(|partition| (partition, list_versions(&self.history, partition).into_iter().max()))
            .collect();
        self.start_clients("p", side);
        self.start_daemons();
        self.run_for(500 * MILLISECOND)?;
        for (partition, old_version) in old_versions {
            if list_versions(&self.history, partition).into_iter().any(|version| Some(version) <= old_version)
            {
                let message = format!("standby: a version up to {old_version:?} was reused");
                return Err(Violation::new(ViolationKind::History, Some(partition), message));
            }
        }
        self.is_load_enabled = false;
        self.wait_for_standby()?;
        self.oracle.permits_two_active_sides = false;
        self.require_switchover(side.get_other())?;
        self.audit_history()
    }
}
