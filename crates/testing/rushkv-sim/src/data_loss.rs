//! An optional phase before the faults: a partition loses all its members, and the operator accepts the loss.
//!
//! The run then continues with a new history, so every promise must hold again from that point on. The fault
//! phase follows at once, while replicas of the abandoned history are still being replaced.

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_types::{Configuration, FeatureVersion, PartitionId, StoreId};

use crate::driver::{MILLISECOND, SECOND, Time};
use crate::plan::{LinkDirection, Outage, OutageKind, Plan, StopKind, Target};
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

/// The time within which the managers must accept the command.
const RECOVERY_DEADLINE: Time = 10 * SECOND;
/// Exceeds the timeout of every client.
const DRAIN_DEADLINE: Time = 20 * SECOND;
/// Exceeds the time after which the managers permit the removal of a stopped server.
const ABSENCE_DELAY: Time = 5 * SECOND;
const LOAD_DURATION: Time = 300 * MILLISECOND;

impl Simulation {
    /// Stops all members of `partition`, recovers it from another server, and starts a new history.
    pub fn run_data_loss_phase(&mut self, plan: &Plan, partition: PartitionId) -> Result<(), Violation> {
        self.clients.set_load_enabled(&mut self.world, true);
        self.run_until(self.world.now + LOAD_DURATION)?;
        // The eviction leaves a replica that is no member and lacks acknowledged writes.
        self.start_outage(Target::Backup(partition, 0), OutageKind::Isolate(LinkDirection::Both));
        self.run_until(self.world.now + 2 * LOAD_DURATION)?;
        self.injector.end_outages(&mut self.world);
        let backups = (0..3).map(|index| Target::Backup(partition, index));
        let members = Target::Union(backups.chain([Target::Primary(partition)]).collect());
        self.start_outage(members, OutageKind::Stop(StopKind::PowerLoss));
        self.clients.set_load_enabled(&mut self.world, false);
        if self.injector.unavailable_machines.len() < plan.topology.server_count {
            self.accept_data_loss(partition)?;
        }
        self.injector.end_outages(&mut self.world);
        self.check_service(plan.topology.partition_count)?;
        self.wait_until(self.world.now + DRAIN_DEADLINE, |simulation| {
            simulation.clients.count_pending() == 0
        })?;
        self.clients.restart_history("after-loss");
        Ok(())
    }

    fn start_outage(&mut self, target: Target, kind: OutageKind) {
        let (injector, mut scope) = self.get_injector();
        injector.begin_outages(&mut scope, &[Outage { target, kind }]);
    }

    /// Repeats `admin recover --accept-data-loss` until `partition` has a running primary that has data and has
    /// logged its appointment.
    pub fn accept_data_loss(&mut self, partition: PartitionId) -> Result<(), Violation> {
        self.is_data_loss_permitted = true;
        let deadline = self.world.now + RECOVERY_DEADLINE;
        let mut result: Result<AdminReply, String> = Err("no request was sent".to_owned());
        while !self.has_synced_primary(&self.cluster.map.partitions[partition], partition) {
            if self.world.now >= deadline {
                let message = format!("admin recover appointed no primary; the last result is {result:?}");
                return Err(Violation::new(ViolationKind::Availability, Some(partition), message));
            }
            result = self.force_recovery(vec![partition])?;
            self.run_until(self.world.now + LOAD_DURATION)?;
        }
        self.is_data_loss_permitted = false;
        Ok(())
    }

    /// Previews the recovery of `partitions`, and confirms it. The silent servers that prevent it are removed for its
    /// duration, so they return with their disks.
    pub fn force_recovery(
        &mut self,
        partitions: Vec<PartitionId>,
    ) -> Result<Result<AdminReply, String>, Violation> {
        let preview = AdminRequest::Recover { partitions: partitions.clone(), accept_data_loss: false };
        let mut removed_servers = self.finalize_without_absent_servers()?;
        let mut result = self.execute_admin_request(&preview)?;
        if let Ok(AdminReply::Recovery { silent_servers, plan: None, .. }) = result.clone() {
            // An operator does not remove a server that runs and is reachable: it is about to report its logs.
            let is_reachable = |address: &String| {
                self.cluster.map.stores.iter().filter(|(_, store)| store.info.client_address == *address).any(
                    |(&store, _)| {
                        self.cluster.find_store(&self.world, store).is_some_and(|machine| {
                            self.cluster
                                .get_replicator(machine)
                                .is_some_and(|replicator| replicator.get_member().store == store)
                                && !self.injector.unavailable_machines.contains(&machine)
                        })
                    },
                )
            };
            let (reachable_servers, absent_servers): (Vec<_>, Vec<_>) =
                silent_servers.into_iter().partition(is_reachable);
            for server in absent_servers {
                removed_servers.push(server.clone());
                self.repeat_admin_request(&AdminRequest::Abandon { server })?;
            }
            result = match self.execute_admin_request(&preview)? {
                // A removal can let a partition recover by itself, which outdates `partitions`.
                Ok(AdminReply::Error { message }) if message.contains("can recover without loss") => {
                    Ok(AdminReply::Pending { message })
                }
                Ok(AdminReply::Recovery { plan: None, .. }) if !reachable_servers.is_empty() => {
                    Ok(AdminReply::Pending { message: format!("{reachable_servers:?} have not reported") })
                }
                result => result,
            };
        }
        if let Ok(AdminReply::Recovery { plan: Some(plan), .. }) = result {
            for &partition in &partitions {
                self.record_held_writes(partition);
                self.oracles.record_forced_recovery(partition);
            }
            result = self.execute_admin_request(&AdminRequest::ConfirmRecovery { partitions, plan })?;
        }
        for server in removed_servers {
            self.repeat_admin_request(&AdminRequest::Activate { server })?;
        }
        Ok(result)
    }

    /// Finalizes the upgrade, which a forced recovery requires, and returns the servers that were removed for that.
    fn finalize_without_absent_servers(&mut self) -> Result<Vec<String>, Violation> {
        if self.cluster.map.get_feature_version() == FeatureVersion::LATEST {
            return Ok(Vec::new());
        }
        self.run_until(self.world.now + ABSENCE_DELAY)?;
        let is_absent = |store: &StoreId| {
            self.cluster
                .find_store(&self.world, *store)
                .and_then(|machine| self.cluster.get_replicator(machine))
                .is_none()
        };
        let servers: Vec<_> =
            self.cluster.map.iter_current_stores().filter(is_absent).map(|store| store.to_string()).collect();
        for server in servers.iter().cloned() {
            self.repeat_admin_request(&AdminRequest::Abandon { server })?;
        }
        self.finish_upgrade()?;
        Ok(servers)
    }

    /// Repeats `request` until the managers answer it.
    fn repeat_admin_request(&mut self, request: &AdminRequest) -> Result<(), Violation> {
        let deadline = self.world.now + RECOVERY_DEADLINE;
        while let Err(error) = self.execute_admin_request(request)? {
            if self.world.now >= deadline {
                return Err(Violation::new(
                    ViolationKind::Availability,
                    None,
                    format!("{request:?} failed: {error}"),
                ));
            }
            self.run_until(self.world.now + LOAD_DURATION)?;
        }
        Ok(())
    }

    fn has_synced_primary(&self, configuration: &Configuration, partition: PartitionId) -> bool {
        let machine = self.cluster.find_store(&self.world, configuration.primary.store);
        let status =
            machine.and_then(|machine| self.cluster.get_replicator(machine)?.inspect_replica(partition));
        status.is_some_and(|status| {
            status.last_entry.epoch == configuration.primary_epoch
                && !status.is_log_replica
                && status.durable_version == status.last_entry.version
        })
    }
}
