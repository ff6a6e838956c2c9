//! The operator's steps for partitions that cannot recover by themselves, and the check of what those steps lose.
//!
//! The operator acts only on a partition that the managers report as stuck and that the fault policy does not require
//! to serve. `admin recover --accept-data-loss` may lose only the entries after the last one that it announces.

use std::collections::BTreeMap;

use rushkv_manager::admin::{AdminReply, AdminRequest, PartitionRecovery};
use rushkv_replication::{DAMAGED_MARKER, RELEASED_MARKER, SUPERSEDED_MARKER};
use rushkv_types::superseded::RecoveryPoints;
use rushkv_types::{Configuration, Epoch, Member, PartitionId};

use crate::cluster::ClusterNode;
use crate::driver::{Endpoint, SECOND, Time};
use crate::oracles::CommittedEntry;
use crate::phases::CONVERGENCE_DEADLINE;
use crate::plan::{Outage, OutageKind, Plan, StopKind, Target};
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

/// The time for which the cluster is unhealthy before each step. It exceeds the timeout of every client, so no request
/// is in flight during a step.
const OPERATOR_DELAY: Time = 20 * SECOND;
/// The time for which `admin status` may still report a partition as healthy after its members have stopped.
const DETECTION_DELAY: Time = 3 * SECOND;
/// The events after which some server has writes that its partition lacks.
const SUPERSESSION_PROBES: [&str; 3] =
    ["replication_replica_diverged", "replication_replica_superseded", "replication_tail_superseded"];

/// A recovery with data loss whose effect has not been checked yet.
struct AcceptedLoss {
    announcement: PartitionRecovery,
    /// The committed log before the recovery.
    entries: Vec<CommittedEntry>,
    /// A running member had all of them.
    has_intact_member: bool,
    /// The start of the recovery. The new primary can write a dead letter before the cluster is healthy.
    recovery_time: Time,
}

impl Simulation {
    /// Requires the cluster to become healthy within [`CONVERGENCE_DEADLINE`], and takes the steps that it needs for
    /// that. Rolls the history back to what an accepted data loss has left.
    pub(crate) fn repair_cluster(&mut self, plan: &Plan) -> Result<(), Violation> {
        let (injector, scope) = self.get_injector();
        if !PartitionId::iter_all(plan.topology.partition_count)
            .all(|partition| injector.is_recoverable(&scope, partition))
        {
            self.run_until(self.world.now + DETECTION_DELAY)?;
        }
        let deadline = self.world.now + CONVERGENCE_DEADLINE;
        let mut losses = Vec::new();
        while let Err(violation) = self.wait_for_health_until(deadline.min(self.world.now + OPERATOR_DELAY)) {
            if violation.kind != ViolationKind::Convergence || self.world.now >= deadline {
                return Err(violation);
            }
            self.discard_quarantined_replicas()?;
            self.rebuild_unverifiable_managers()?;
            let partitions = self.list_stuck_partitions()?;
            if !partitions.is_empty() {
                self.check_client_history(plan)?;
                losses.extend(self.recover_with_data_loss(partitions)?);
            }
        }
        losses.iter().try_for_each(|loss| self.check_accepted_loss(plan, loss))
    }

    /// Returns the partitions that `admin recover` lists, except those that must recover without an operator.
    fn list_stuck_partitions(&mut self) -> Result<Vec<PartitionId>, Violation> {
        let request = AdminRequest::Recover { partitions: Vec::new(), accept_data_loss: false };
        let mut result = self.execute_admin_request(&request)?;
        if matches!(&result, Ok(AdminReply::Error { message }) | Err(message) if message.contains("damaged table"))
        {
            self.pause_quarantined_servers()?;
            result = self.execute_admin_request(&request)?;
        }
        let Ok(AdminReply::Recovery { partitions, .. }) = result else {
            return Ok(Vec::new());
        };
        let (injector, scope) = self.get_injector();
        let partitions = partitions.iter().map(|recovery| recovery.partition);
        Ok(partitions.filter(|&partition| !injector.is_recoverable(&scope, partition)).collect())
    }

    /// Lets each damaged store be emptied although it has superseded replicas or a recovery point, as its log and the status
    /// advise.
    pub(crate) fn discard_quarantined_replicas(&mut self) -> Result<(), Violation> {
        for machine in self.cluster.get_servers() {
            let disk = self.world.machines[machine].device.get_storage().disk;
            let discard_data =
                || match self.is_kept_by_managers(machine) && self.may_have_abandoned_writes(machine) {
                    true => disk.rename_file(DAMAGED_MARKER, RELEASED_MARKER),
                    false => disk.remove_file(SUPERSEDED_MARKER),
                };
            if matches!(self.cluster.nodes[machine], Some(ClusterNode::Quarantine(_)))
                && discard_data().and_then(|()| disk.sync_directory()).is_ok()
            {
                let target = Target::Server(machine - self.cluster.get_servers().start);
                let (injector, mut scope) = self.get_injector();
                injector
                    .begin_outages(&mut scope, &[Outage { target, kind: OutageKind::Stop(StopKind::Crash) }]);
                self.injector.end_outages(&mut self.world);
                // The next preview must include what the managers learn from the restarted process.
                self.run_until(self.world.now + DETECTION_DELAY)?;
            }
        }
        Ok(())
    }

    /// Returns whether the managers keep the store of `machine`, although every partition has two other verified members.
    fn is_kept_by_managers(&self, machine: Endpoint) -> bool {
        let (map, store) = (&self.cluster.map, self.cluster.lineages[machine].store);
        let mut managers =
            (0..self.cluster.nodes.len()).filter_map(|machine| self.cluster.get_manager(machine));
        let is_other = |member: &Member| Some(member.store) != store && map.is_current(*member);
        managers.any(|manager| store.is_some_and(|store| manager.may_hold_only_copy(store)))
            && map
                .partitions
                .iter()
                .all(|configuration| configuration.iter_full_members().filter(is_other).count() >= 2)
    }

    /// Returns whether the faults can have left writes only in the store of `machine`. If the managers keep any other store, the
    /// operator does not empty it, and the cluster fails to converge.
    fn may_have_abandoned_writes(&self, machine: Endpoint) -> bool {
        let (map, store) = (&self.cluster.map, self.cluster.lineages[machine].store);
        let find_points =
            |configuration: &Configuration| configuration.extensions.get::<RecoveryPoints>().ok()?;
        let mut points = map.partitions.iter().filter_map(find_points).flat_map(|points| points.0);
        points.any(|point| Some(point.member.store) == store)
            || map.partitions.iter().any(|configuration| configuration.recovery_epoch != Epoch::NONE)
            || SUPERSESSION_PROBES.iter().any(|name| self.world.probe_counts.contains_key(name))
    }

    /// Stops the servers with a damaged table for the duration of a recovery, as the refusal of `admin recover` advises.
    fn pause_quarantined_servers(&mut self) -> Result<(), Violation> {
        for machine in self.cluster.get_servers() {
            if self.world.machines[machine].is_running() && self.cluster.get_replicator(machine).is_none() {
                self.world.freeze_process(machine, self.world.now + 2 * DETECTION_DELAY);
            }
        }
        self.run_until(self.world.now + DETECTION_DELAY)
    }

    fn recover_with_data_loss(
        &mut self,
        partitions: Vec<PartitionId>,
    ) -> Result<Vec<AcceptedLoss>, Violation> {
        self.is_data_loss_permitted = true;
        let list_state =
            |&partition| (self.oracles.list_commits(partition), self.has_intact_member(partition));
        let states: Vec<_> = partitions.iter().map(list_state).collect();
        let recovery_time = self.world.now;
        let announcements = match self.force_recovery(partitions.clone())? {
            Ok(AdminReply::Recovery { is_applied: true, partitions, .. }) => partitions,
            Ok(AdminReply::Pending { .. }) => return Ok(Vec::new()),
            result => {
                let message =
                    format!("the recovery of {partitions:?} returned {result:?} directly after its preview");
                return Err(Violation::new(ViolationKind::Convergence, None, message));
            }
        };
        self.world.count_probe("sim_stuck_partition_recovered", 0, self.world.now);
        // The reply omits a partition whose epoch has changed since the confirmation.
        let mut states: BTreeMap<_, _> = partitions.into_iter().zip(states).collect();
        let create_loss = |announcement: PartitionRecovery| {
            let (entries, has_intact_member) =
                states.remove(&announcement.partition).expect("the partition was requested");
            AcceptedLoss { announcement, entries, has_intact_member, recovery_time }
        };
        Ok(announcements.into_iter().map(create_loss).collect())
    }

    fn has_intact_member(&self, partition: PartitionId) -> bool {
        let (world, cluster) = (&self.world, &self.cluster);
        cluster.map.partitions[partition].iter_full_members().any(|member| {
            cluster.map.get_current_member(member.store).is_some()
                && cluster.find_intact_member(world, member).and_then(|m| cluster.get_replicator(m)).is_some()
        })
    }

    fn check_accepted_loss(&mut self, plan: &Plan, loss: &AcceptedLoss) -> Result<(), Violation> {
        let PartitionRecovery { partition, last_version, last_epoch, .. } = loss.announcement;
        let entries = self.oracles.list_commits(partition);
        let is_lost = |entry: &&CommittedEntry| {
            entries.get(entry.id.version.0 as usize - 1).is_none_or(|other| other.id != entry.id)
        };
        let Some(first_lost) = loss.entries.iter().find(is_lost) else { return Ok(()) };
        // A primary commits the entries that it has inherited together with its own first entry.
        let batch = loss.entries.iter().filter(|entry| entry.commit_time == first_lost.commit_time);
        let commit_epoch = batch.map(|entry| entry.id.epoch).max();
        if loss.has_intact_member
            || (first_lost.id.version <= last_version && commit_epoch <= Some(last_epoch))
        {
            let message = format!(
                "{:?} is lost after {:?}, and has_intact_member was {}",
                first_lost.id, loss.announcement, loss.has_intact_member
            );
            return Err(Violation::new(ViolationKind::Durability, Some(partition), message));
        }
        let has_diverged = first_lost.id.version <= last_version;
        let probe =
            if has_diverged { "sim_recovery_from_divergent_log" } else { "sim_recovery_from_short_log" };
        self.world.count_probe(probe, 0, self.world.now);
        let (partition_count, commit_time) = (plan.topology.partition_count, first_lost.commit_time);
        self.clients.edit_history(|history| {
            history.roll_back_partition(partition, partition_count, commit_time, loss.recovery_time);
            // The divergent entries hold an unknown subset of the later writes.
            if has_diverged {
                history.remove_slots_written_since(partition, partition_count, commit_time);
            }
        });
        Ok(())
    }
}
