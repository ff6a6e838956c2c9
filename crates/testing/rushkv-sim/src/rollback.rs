//! An optional phase before the faults, in which all managers return with earlier disks, and the operator's rebuild.

use rushkv_manager::admin::{AdminReply, AdminRequest, RebuildOptions};
use rushkv_types::Random;

use crate::clients::Clients;
use crate::driver::{Device, Endpoint, MILLISECOND, SECOND, Time};
use crate::plan::{OutageKind, Plan, Rollback, StopKind};
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

const LOAD_DURATION: Time = 300 * MILLISECOND;
/// Exceeds the time that restarted managers need to elect a leader and to recover a partition.
const OBSERVATION_PERIOD: Time = 4 * SECOND;
/// Exceeds the timeout of every client, and the duration of several attempts to rebuild the managers.
const STEP_DEADLINE: Time = 30 * SECOND;

impl Simulation {
    /// Ends the checks of replicas and maps, for a test in which two histories run at once.
    pub fn ignore_histories(&mut self) {
        (self.oracles.ignores_replicas, self.oracles.ignores_maps) = (true, true);
    }

    /// Rolls the managers back, and leaves a cluster that serves.
    pub fn run_rollback_phase(&mut self, plan: &Plan, rollback: Rollback) -> Result<(), Violation> {
        let mut random = Random::new(plan.seed);
        let mut servers: Vec<_> = self.cluster.get_servers().collect();
        servers.rotate_left(random.draw_below(plan.topology.server_count as u64) as usize);
        self.run_load_period(plan)?;
        match rollback {
            Rollback::Managers => {
                let count = random.draw_between(1, servers.len() as u64 / 2) as usize;
                self.roll_back_managers(plan, &servers[..count], &servers[count..])
            }
            Rollback::AllButOneServer => self.fork_history(plan, servers[0]),
        }
    }

    /// The `outdated_servers` miss all changes after the managers' images. Together they must not recover a partition.
    fn roll_back_managers(
        &mut self,
        plan: &Plan,
        outdated_servers: &[Endpoint],
        other_servers: &[Endpoint],
    ) -> Result<(), Violation> {
        let managers: Vec<_> = self.cluster.get_managers().collect();
        self.stop_machines(outdated_servers);
        let images = self.create_images(&managers);
        self.run_load_period(plan)?;
        // Each registration is a change that the images lack.
        self.stop_machines(other_servers);
        self.restart_machines_except(outdated_servers);
        self.wait_for_stored_maps(other_servers)?;
        self.run_load_period(plan)?;
        self.stop_machines(&[&managers, other_servers].concat());
        self.restore_images(images);
        self.restart_machines_except(other_servers);
        self.require_inactive_managers()?;
        self.restart_machines_except(&[]);
        self.require_inactive_managers()?;
        self.rebuild_managers(RebuildOptions::default())?;
        self.world.count_probe("sim_managers_rolled_back", 0, self.world.now);
        self.run_load_period(plan)
    }

    /// Rolls back all nodes but `newer_server`, which returns once the others have committed other entries.
    fn fork_history(&mut self, plan: &Plan, newer_server: Endpoint) -> Result<(), Violation> {
        self.wait_for_health()?;
        let machines: Vec<_> = (0..self.world.machines.len()).collect();
        let old_machines: Vec<_> =
            machines.iter().copied().filter(|&machine| machine != newer_server).collect();
        self.stop_machines(&machines);
        let (images, map) = (self.create_images(&old_machines), self.cluster.map.clone());
        let oracles = self.oracles.copy_commits(plan, machines.len());
        self.restart_machines_except(&[]);
        self.wait_for_stored_maps(&[newer_server])?;
        self.wait_for_health()?;
        self.run_load_period(plan)?;
        self.stop_machines(&machines);
        // A heartbeat that is still in flight would stop the managers.
        self.run_until(self.world.now + SECOND)?;
        self.restore_images(images);
        (self.oracles, self.cluster.map) = (oracles, map);
        self.oracles.forked_machine = Some(newer_server);
        self.cluster.lineages[newer_server].first_intact_incarnation = u64::MAX;
        // A native client replaces a route only by one with a higher epoch, so the operator restarts all clients.
        self.clients = Clients::new(plan, &self.world, &mut Random::new(!plan.seed));
        self.clients.restart_history("after-rollback");
        self.restart_machines_except(&[newer_server]);
        self.run_load_period(plan)?;
        self.restart_machines_except(&[]);
        self.wait_for_stored_maps(&[newer_server])?;
        self.wait_for_health()?;
        self.world.count_probe("sim_history_forked", 0, self.world.now);
        Ok(())
    }

    /// Requires the recoverable partitions to serve, runs the load, and waits for its last request.
    fn run_load_period(&mut self, plan: &Plan) -> Result<(), Violation> {
        self.check_service(plan.topology.partition_count)?;
        self.clients.set_load_enabled(&mut self.world, true);
        self.run_until(self.world.now + LOAD_DURATION)?;
        self.clients.set_load_enabled(&mut self.world, false);
        self.wait_until(self.world.now + STEP_DEADLINE, |simulation| simulation.clients.count_pending() == 0)
            .map(drop)
    }

    fn stop_machines(&mut self, machines: &[Endpoint]) {
        let (injector, mut scope) = self.get_injector();
        for &machine in machines {
            injector.begin_outage(&mut scope, machine, OutageKind::Stop(StopKind::PowerLoss), &[]);
        }
    }

    fn restart_machines_except(&mut self, stopped_servers: &[Endpoint]) {
        self.injector.end_outages(&mut self.world);
        self.stop_machines(stopped_servers);
    }

    fn create_images(&mut self, machines: &[Endpoint]) -> Vec<(Endpoint, Device)> {
        machines
            .iter()
            .map(|&machine| (machine, self.world.machines[machine].device.create_durable_image()))
            .collect()
    }

    fn restore_images(&mut self, images: Vec<(Endpoint, Device)>) {
        images.into_iter().for_each(|(machine, image)| self.world.machines[machine].device = image);
    }

    /// Waits until each of `servers` has registered and has stored a map that shows it.
    fn wait_for_stored_maps(&mut self, servers: &[Endpoint]) -> Result<(), Violation> {
        let revision = self.cluster.map.revision;
        let is_stored = self.wait_until(self.world.now + STEP_DEADLINE, |simulation| {
            servers.iter().all(|&server| {
                simulation.cluster.get_replicator(server).is_some_and(|run| {
                    run.get_member().incarnation > 0 && run.build_history_report().stored_revision > revision
                })
            })
        })?;
        let message =
            format!("the servers {servers:?} have not registered and stored a revision above {revision}");
        if is_stored { Ok(()) } else { Err(Violation::new(ViolationKind::Availability, None, message)) }
    }

    fn require_inactive_managers(&mut self) -> Result<(), Violation> {
        let has_leader = self
            .wait_until(self.world.now + OBSERVATION_PERIOD, |simulation| simulation.has_manager_leader())?;
        let message = "a manager leads although half of the servers have stored a later map".to_owned();
        if has_leader { Err(Violation::new(ViolationKind::Configuration, None, message)) } else { Ok(()) }
    }

    fn has_manager_leader(&self) -> bool {
        let mut managers =
            self.cluster.get_managers().filter_map(|machine| self.cluster.get_manager(machine));
        managers.any(|manager| manager.is_leader())
    }

    /// Rebuilds the managers if they have all restarted, and half of the servers have lost their disks.
    pub(crate) fn rebuild_unverifiable_managers(&mut self) -> Result<(), Violation> {
        let is_unverifiable = |simulation: &mut Self| {
            let (injector, scope) = simulation.get_injector();
            injector.lacks_reporting_servers(&scope)
        };
        if self.wait_until(self.world.now + OBSERVATION_PERIOD, |simulation| !is_unverifiable(simulation))? {
            return Ok(());
        }
        let (injector, mut scope) = self.get_injector();
        injector.empty_unjoined_servers(&mut scope);
        let stores = scope
            .cluster
            .map
            .iter_current_stores()
            .filter(|&store| !injector.is_store_available(&scope, store));
        let gone_servers = stores.map(|store| store.to_string()).collect();
        self.world.count_probe("sim_unverifiable_managers_rebuilt", 0, self.world.now);
        self.rebuild_managers(RebuildOptions {
            gone_servers,
            accept_data_loss: true,
            ..RebuildOptions::default()
        })
    }

    fn rebuild_managers(&mut self, options: RebuildOptions) -> Result<(), Violation> {
        let (request, deadline) = (AdminRequest::RecoverManagers(options), self.world.now + STEP_DEADLINE);
        loop {
            match self.execute_admin_request(&request)? {
                Ok(AdminReply::Done { .. }) => return Ok(()),
                _ if self.has_manager_leader() => return Ok(()),
                result if self.world.now >= deadline => {
                    let message = format!("the managers were not rebuilt; the last result is {result:?}");
                    return Err(Violation::new(ViolationKind::Convergence, None, message));
                }
                _ => self.run_until(self.world.now + LOAD_DURATION)?,
            }
        }
    }
}
