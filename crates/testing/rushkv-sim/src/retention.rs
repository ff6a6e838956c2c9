//! Checks that no acknowledged write disappears from a disk that had it while the partition lacks it, and that a server
//! keeps nothing without a cause.
//!
//! A disk that has since lost data through an injected fault is exempt.

use rushkv_replication::{RecoveredStore, read_store};
use rushkv_types::superseded::{SupersededReplica, SupersessionReason};
use rushkv_types::{EntryId, Epoch, FeatureVersion, PartitionId};

use crate::cluster::DiskLineage;
use crate::driver::Endpoint;
use crate::oracles::CommittedEntry;
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

/// The acknowledged writes of one partition that a disk held before a forced recovery.
pub(crate) struct HeldWrites {
    machine: Endpoint,
    lineage: DiskLineage,
    partition: PartitionId,
    /// The committed log then.
    commits: Vec<CommittedEntry>,
    last_write: EntryId,
}

/// Returns whether the replica of `partition` in `store` has the entry `id` of the log `commits`.
fn holds_entry(
    store: &RecoveredStore,
    partition: PartitionId,
    commits: &[CommittedEntry],
    id: EntryId,
) -> bool {
    store.get_entries(partition).is_some_and(|(applied, entries)| {
        let has_data = !store.is_log_replica(partition) && find_commit(commits, applied).is_some();
        has_data && applied.version >= id.version || entries.iter_entries().any(|(entry, _)| entry == id)
    })
}

fn find_commit(commits: &[CommittedEntry], id: EntryId) -> Option<&CommittedEntry> {
    commits.get((id.version.0 as usize).checked_sub(1)?).filter(|entry| entry.id == id)
}

impl Simulation {
    /// Ends the checks of replicas, for a test that loses acknowledged writes without an operator.
    pub fn ignore_replicas(&mut self) {
        self.oracles.ignores_replicas = true;
    }

    /// Records the last acknowledged write of `partition` on each disk.
    pub(crate) fn record_held_writes(&mut self, partition: PartitionId) {
        if self.cluster.map.get_feature_version() < FeatureVersion::V1 {
            return;
        }
        let commits = self.oracles.list_commits(partition);
        // A write that an earlier recovery has kept may have moved to other disks since.
        self.held_writes
            .retain(|held| held.partition != partition || find_commit(&commits, held.last_write).is_none());
        for machine in self.cluster.get_servers() {
            let Some(store) = self.read_intact_store(machine) else { continue };
            let mut writes = commits.iter().rev().filter(|entry| entry.completes_write).map(|entry| entry.id);
            if let Some(last_write) = writes.find(|&id| holds_entry(&store, partition, &commits, id)) {
                let (lineage, commits) = (self.cluster.lineages[machine], commits.clone());
                self.held_writes.push(HeldWrites { machine, lineage, partition, commits, last_write });
            }
        }
    }

    fn read_intact_store(&self, machine: Endpoint) -> Option<RecoveredStore> {
        let device = &self.world.machines[machine].device;
        let is_intact = device.table_damage.is_none()
            && self.cluster.lineages[machine].first_intact_incarnation != u64::MAX;
        device.read_durable_state(read_store).ok().filter(|_| is_intact)
    }

    /// Checks the superseded replicas of a cluster that is healthy.
    pub fn check_retention(&mut self) -> Result<(), Violation> {
        for held in std::mem::take(&mut self.held_writes) {
            self.check_held_writes(&held)?;
        }
        for machine in self.cluster.get_servers() {
            let mut replicas =
                self.cluster.get_replicator(machine).into_iter().flat_map(|server| server.iter_superseded());
            if let Some(replica) = replicas.find(|replica| !self.has_cause(replica)) {
                let message = format!("{} keeps {replica:?} without a cause", self.world.get_name(machine));
                return Err(Violation::new(ViolationKind::State, Some(replica.partition), message));
            }
        }
        Ok(())
    }

    fn has_cause(&self, replica: &SupersededReplica) -> bool {
        match replica.reason {
            SupersessionReason::ForcedRecovery => {
                self.cluster.map.partitions[replica.partition].recovery_epoch != Epoch::NONE
            }
            SupersessionReason::MissedRecovery => {
                // A manager that applies the recovery before it leads counts no probe.
                replica.is_unconfirmed
                    && (self.oracles.has_seen_recovery
                        || self.world.probe_counts.contains_key("manager_partition_recovered"))
            }
            SupersessionReason::ForkedHistory => true,
            SupersessionReason::ConflictingEntry
            | SupersessionReason::DigestMismatch
            | SupersessionReason::DamagedTable
            | SupersessionReason::LostCatalog => false,
        }
    }

    fn check_held_writes(&mut self, held: &HeldWrites) -> Result<(), Violation> {
        let &HeldWrites { machine, partition, last_write, ref commits, .. } = held;
        let is_lost = find_commit(&self.oracles.list_commits(partition), last_write).is_none();
        let store = self
            .read_intact_store(machine)
            .filter(|_| is_lost && self.cluster.lineages[machine] == held.lineage);
        let Some(store) = store.filter(|store| !holds_entry(store, partition, commits, last_write)) else {
            return Ok(());
        };
        let engine = self.world.machines[machine].device.get_engine();
        let is_stored = |replica: &SupersededReplica| {
            self.cluster
                .get_replicator(machine)
                .is_some_and(|server| server.find_superseded(replica.id).is_some())
        };
        let has_write = |replica: SupersededReplica| {
            let last_commit = find_commit(commits, replica.last_entry);
            replica.partition == partition
                && replica.last_entry >= last_write
                && match replica.log_start {
                    Some(version) => version < last_write.version,
                    None => last_commit
                        .is_none_or(|entry| !is_stored(&replica) || entry.matches_engine(engine, replica.id)),
                }
        };
        if !store.iter_superseded().any(has_write) {
            let (name, replicas) = (self.world.get_name(machine), Vec::from_iter(store.iter_superseded()));
            let message = format!(
                "{name} has destroyed {last_write:?}, which the partition lacks; it keeps {replicas:?}"
            );
            return Err(Violation::new(ViolationKind::Durability, Some(partition), message));
        }
        self.world.count_probe("sim_lost_write_retained", machine, self.world.now);
        Ok(())
    }
}
