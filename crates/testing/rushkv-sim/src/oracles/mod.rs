//! Invariants that are checked after every turn, with access to all nodes and disks.
//!
//! They report a protocol bug at the step that causes it, even if no client happens to observe it.

mod backup_reads;
mod departures;
mod durability;
mod fenced_writes;
mod pop_receipts;
mod reference;

use std::collections::BTreeMap;

use backup_reads::CommitTimes;
use departures::Departures;
pub use fenced_writes::FencedWrites;
pub use pop_receipts::ReceiptEffect;
use pop_receipts::ReceiptLedger;
pub use reference::CommittedEntry;
use reference::ReferenceLog;
use rushkv_manager::Manager;
use rushkv_replication::{ReplicaRole, ReplicaStatus, Replicator};
use rushkv_types::frame::append_value;
use rushkv_types::{
    ClusterMap, Configuration, EntryId, Epoch, Instant, Member, PartitionId, ReplicaId, Version,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::Cluster;
use crate::driver::{Endpoint, Time, World};
use crate::plan::Plan;
use crate::report::{Violation, ViolationKind};

/// One commit in this many is checked by running recovery, in addition to the search for its bytes.
const RECOVERY_SAMPLE_INTERVAL: u64 = 128;
/// The same with the default settings, under which recovery reads up to a gigabyte of log.
const FLEET_RECOVERY_SAMPLE_INTERVAL: u64 = 16_384;

/// The part of a replica's state that has been checked.
#[derive(Clone, Copy, Default)]
struct Observation {
    replica: ReplicaId,
    commit_version: Version,
    applied_version: Version,
    read_count: u64,
    last_backup_read: Option<(Instant, EntryId)>,
    /// The epoch of the last entry, which on a primary is the epoch of its appointment.
    entry_epoch: Epoch,
    /// The server held requests at the end of its previous turn.
    had_waiting_request: bool,
}

/// The first commit of one primary.
struct FirstCommit {
    epoch: Epoch,
    /// The end of the turn of that commit.
    turn_end: Time,
    /// The clock reading of each past primary then, or at the end of its own turn if that is later.
    readings: Vec<(Endpoint, Instant)>,
}

/// What the oracles remember about one partition.
struct PartitionRecord {
    reference: ReferenceLog,
    /// The latest recovery with data loss that `reference` reflects.
    recovery_epoch: Epoch,
    /// The reference as it was before each such recovery, by the recovery epoch that it reflected.
    abandoned_references: BTreeMap<Epoch, ReferenceLog>,
    /// The machines whose replicas belong to one of those.
    abandoned_machines: BTreeMap<Endpoint, Epoch>,
    /// The recovery epoch of the latest log replica on each machine.
    log_epochs: BTreeMap<Endpoint, Epoch>,
    observations: BTreeMap<Endpoint, Observation>,
    /// The machines that have been primary. A stale one may still believe so.
    past_primaries: Vec<Endpoint>,
    first_commits: Vec<FirstCommit>,
    commit_times: CommitTimes,
    receipts: ReceiptLedger,
    /// The effects of commits that [`Oracles::take_receipt_effects`] has not returned.
    receipt_effects: Vec<ReceiptEffect>,
    recovery_sample_interval: u64,
}

/// The partitions whose replicas are checked.
struct WatchList {
    partitions: Vec<PartitionId>,
    /// Those of which each machine has ever been a target.
    partitions_by_machine: Vec<Vec<PartitionId>>,
    /// Whether each machine has ever been the primary of one of them.
    primary_flags: Vec<bool>,
}

impl WatchList {
    fn add_targets(&mut self, world: &World, cluster: &Cluster, partition: PartitionId) {
        if !self.partitions.contains(&partition) {
            return;
        }
        let Configuration { primary, targets, .. } = &cluster.map.partitions[partition];
        if let Some(machine) = cluster.find_store(world, primary.store) {
            self.primary_flags[machine] = true;
        }
        for machine in targets.iter().filter_map(|&store| cluster.find_store(world, store)) {
            if !self.partitions_by_machine[machine].contains(&partition) {
                self.partitions_by_machine[machine].push(partition);
            }
        }
    }
}

/// The state of all invariant checks.
pub struct Oracles {
    partitions: Vec<PartitionRecord>,
    /// Restricts the checks of replicas in a fleet scenario.
    watch_list: Option<WatchList>,
    /// The hash of the map at each revision that a manager has applied.
    map_hashes: BTreeMap<u64, u64>,
    /// The latest checked revision of each node.
    checked_revisions: Vec<u64>,
    departures: Departures,
    receipt_effects: Vec<ReceiptEffect>,
    /// Some partition has had a primary whose incarnation was no member before, which only a recovery appoints.
    pub has_seen_recovery: bool,
    /// A test has exceeded the fault model, so the replicas may contradict the reference.
    pub ignores_replicas: bool,
    /// The same for the managers' maps.
    pub ignores_maps: bool,
    /// The server whose disk has an abandoned history, until it registers.
    pub forked_machine: Option<Endpoint>,
}

impl Oracles {
    /// Creates the checks for a cluster that does not exist yet.
    pub fn new(plan: &Plan, machine_count: usize) -> Self {
        let partition_count = plan.topology.partition_count;
        let recovery_sample_interval =
            if plan.benchmark.is_some() { FLEET_RECOVERY_SAMPLE_INTERVAL } else { RECOVERY_SAMPLE_INTERVAL };
        let create_record = |_| PartitionRecord {
            reference: ReferenceLog::new(plan.benchmark.is_none()),
            recovery_epoch: Epoch::NONE,
            abandoned_references: BTreeMap::new(),
            abandoned_machines: BTreeMap::new(),
            log_epochs: BTreeMap::new(),
            observations: BTreeMap::new(),
            past_primaries: Vec::new(),
            first_commits: Vec::new(),
            commit_times: CommitTimes::default(),
            receipts: ReceiptLedger::default(),
            receipt_effects: Vec::new(),
            recovery_sample_interval,
        };
        Self {
            partitions: PartitionId::iter_all(partition_count).map(create_record).collect(),
            watch_list: plan.benchmark.as_ref().map(|_| WatchList {
                partitions: crate::fleet::list_watched_partitions(plan),
                partitions_by_machine: vec![Vec::new(); machine_count],
                primary_flags: vec![false; machine_count],
            }),
            map_hashes: BTreeMap::new(),
            checked_revisions: vec![0; machine_count],
            ignores_replicas: false,
            ignores_maps: false,
            has_seen_recovery: false,
            forked_machine: None,
            departures: Departures::default(),
            receipt_effects: Vec::new(),
        }
    }

    /// Returns the checks for a cluster whose nodes all restart from their current disks.
    pub fn copy_commits(&self, plan: &Plan, machine_count: usize) -> Self {
        let mut copy = Self::new(plan, machine_count);
        for (record, PartitionRecord { reference, receipts, .. }) in
            copy.partitions.iter_mut().zip(&self.partitions)
        {
            record.reference = reference.copy_prefix(reference.get_last_entry().version);
            record.receipts = receipts.clone();
        }
        copy
    }

    /// Records that the operator forces the recovery of `partition`.
    pub fn record_forced_recovery(&mut self, partition: PartitionId) {
        self.departures.unchanged_partitions.remove(&partition);
    }

    /// Returns what the commits since the last call have done to the items of receipts.
    pub fn take_receipt_effects(&mut self) -> Vec<ReceiptEffect> {
        std::mem::take(&mut self.receipt_effects)
    }

    /// Returns a partition without a recovery that has an open receipt.
    pub fn find_open_receipt(&self) -> Option<usize> {
        self.partitions
            .iter()
            .position(|record| record.recovery_epoch == Epoch::NONE && record.receipts.has_open_receipt())
    }

    /// Returns the committed log of `partition`.
    pub fn list_commits(&self, partition: PartitionId) -> Vec<CommittedEntry> {
        self.partitions[partition].reference.entries.clone()
    }

    /// Returns whether [`Self::check_turn`] of a server needs other nodes. Only the checks of a primary do.
    pub fn inspects_other_nodes(&self, machine: Endpoint) -> bool {
        self.watch_list.as_ref().is_none_or(|list| list.primary_flags[machine])
    }

    /// Returns whether the checks of `machine` may need the node of `other`.
    pub fn shares_watched_partition(&self, machine: Endpoint, other: Endpoint) -> bool {
        self.watch_list.as_ref().is_none_or(|WatchList { partitions_by_machine: partitions, .. }| {
            partitions[other].iter().any(|partition| partitions[machine].contains(partition))
        })
    }

    /// Checks the node of `machine` after its turn.
    pub fn check_turn(
        &mut self,
        world: &mut World,
        cluster: &mut Cluster,
        machine: Endpoint,
    ) -> Result<(), Violation> {
        cluster.update_lineage(machine);
        let Some(replicator) = cluster.get_replicator(machine) else {
            return self.check_manager(world, cluster, machine);
        };
        self.departures.record_server(replicator);
        self.check_server_map(world, cluster, machine, replicator.get_map())?;
        self.forked_machine.take_if(|forked| *forked == machine && replicator.get_member().incarnation > 0);
        if self.ignores_replicas || self.forked_machine == Some(machine) {
            return Ok(());
        }
        let watched = self.watch_list.as_ref().map(|list| &list.partitions_by_machine[machine]);
        let all = watched.is_none().then(|| replicator.iter_partitions());
        for partition in all.into_iter().flatten().chain(watched.into_iter().flatten().copied()) {
            let Some(status) = replicator.inspect_replica(partition) else { continue };
            let record = &mut self.partitions[partition];
            let replica = InspectedReplica { world, cluster, replicator, machine, partition, status };
            if !record.follow_recovery(machine, status) {
                continue;
            }
            record.check_commits(&replica)?;
            self.receipt_effects.append(&mut record.receipt_effects);
            record.check_reads(&replica)?;
            record.check_backup_reads(&replica)?;
            record.check_checkpoint(&replica)?;
            if status.role == ReplicaRole::Primary {
                record.check_exclusive_lease(&replica)?;
            }
        }
        Ok(())
    }

    /// Checks that the `map` of a server equals that of the managers if it has their latest revision. A fleet checks a sample.
    fn check_server_map(
        &mut self,
        world: &World,
        cluster: &Cluster,
        machine: Endpoint,
        map: &ClusterMap,
    ) -> Result<(), Violation> {
        let is_sampled = self.watch_list.is_none() || machine.is_multiple_of(64);
        if is_sampled
            && std::mem::replace(&mut self.checked_revisions[machine], map.revision) != map.revision
            && !self.ignores_maps
            && map.get_point() == cluster.map.get_point()
            && !map.history.is_empty()
            && *map != cluster.map
        {
            let message = format!("{} has another map at revision {}", world.get_name(machine), map.revision);
            return Err(Violation::new(ViolationKind::Configuration, None, message));
        }
        Ok(())
    }

    /// Returns the entries that `partition` has committed since its latest recovery with data loss, and before it.
    pub(crate) fn get_reference_entries(&self, partition: PartitionId) -> &[CommittedEntry] {
        &self.partitions[partition].reference.entries
    }

    /// Returns the payloads of [`Self::get_reference_entries`].
    pub(crate) fn get_reference_payloads(&self, partition: PartitionId) -> &[Vec<u8>] {
        self.partitions[partition].reference.payloads.as_deref().expect("no fleet scenario reads its log")
    }

    /// Returns the epoch of the latest recovery with data loss of `partition`.
    pub(crate) fn get_recovery_epoch(&self, partition: PartitionId) -> Epoch {
        self.partitions[partition].recovery_epoch
    }

    /// Checks that managers agree on each revision, and that every new member holds all committed entries.
    fn check_manager(
        &mut self,
        world: &mut World,
        cluster: &mut Cluster,
        machine: Endpoint,
    ) -> Result<(), Violation> {
        let Some(map) = cluster.get_manager(machine).map(Manager::get_map).filter(|_| !self.ignores_maps)
        else {
            return Ok(());
        };
        if std::mem::replace(&mut self.checked_revisions[machine], map.revision) == map.revision {
            return Ok(());
        }
        let mut bytes = Vec::new();
        append_value(&mut bytes, map);
        if *self.map_hashes.entry(map.revision).or_insert(xxh3_64(&bytes)) != xxh3_64(&bytes) {
            let message = format!("{} has another map at revision {}", world.get_name(machine), map.revision);
            return Err(Violation::new(ViolationKind::Configuration, None, message));
        }
        if map.revision <= cluster.map.revision {
            return Ok(());
        }
        let map = map.clone();
        let old_map = std::mem::replace(&mut cluster.map, map);
        (self.departures.check_change(&old_map, &cluster.map)).map_err(|(partition, message)| {
            Violation::new(ViolationKind::Configuration, Some(partition), message)
        })?;
        let restart_revision = cluster.get_manager(machine).map_or(0, Manager::get_restart_revision);
        self.departures.record_restart(&cluster.map, restart_revision);
        for (partition, configuration) in cluster.map.iter_configurations() {
            let old = old_map.find_configuration(partition);
            if old == Some(configuration) {
                continue;
            }
            if let Some(list) = &mut self.watch_list {
                list.add_targets(world, cluster, partition);
            }
            record_configuration(world, &cluster.map, machine, partition);
            if old.is_some_and(|old| old.primary_epoch != configuration.primary_epoch) {
                world.count_probe("sim_primary_changed", machine, world.now);
            }
            self.has_seen_recovery |=
                old.is_some_and(|old| old.iter_members().all(|member| member != configuration.primary));
            check_transition(old, configuration)
                .map_err(|message| Violation::new(ViolationKind::Configuration, Some(partition), message))?;
            let record = &self.partitions[partition];
            if record.recovery_epoch != configuration.recovery_epoch || self.ignores_replicas {
                continue;
            }
            let last_commit = record.reference.get_last_entry();
            // Incarnation 0 marks a member whose log counts for nothing.
            for member in configuration.iter_members().filter(|member| member.incarnation != 0) {
                if old.is_some_and(|old| old.iter_members().all(|other| other != member)) {
                    durability::check_by_recovery(world, cluster, member, partition, last_commit)?;
                    // A new member has no fence, and may become the primary at once.
                    if let Some(other) = record.find_lease_holder(
                        world,
                        cluster,
                        machine,
                        partition,
                        configuration.primary_epoch,
                    ) {
                        let message = format!(
                            "{member:?} became a member while {} holds a lease",
                            world.get_name(other)
                        );
                        return Err(Violation::new(ViolationKind::DualPrimary, Some(partition), message));
                    }
                }
            }
        }
        Ok(())
    }
}

fn record_configuration(world: &mut World, map: &ClusterMap, manager: Endpoint, partition: PartitionId) {
    world.count_probe("sim_configuration_changed", manager, world.now);
    if !world.trace.has_timeline() {
        return;
    }
    let configuration = &map.partitions[partition];
    let get_host = |store| &map.stores[store].info.host;
    let describe = |member: Member| {
        let suffix = if map.is_current(member) { "" } else { " (unverified)" };
        format!("{}#{}{suffix}", map.stores[&member.store].info.host, member.incarnation)
    };
    let members: Vec<_> = configuration.iter_members().map(describe).collect();
    let targets: Vec<_> = configuration.targets.iter().map(get_host).collect();
    let (epoch, preferred) = (configuration.epoch, configuration.preferred_primary.as_ref().map(get_host));
    let text =
        format_args!("EPOCH {epoch}: members {members:?}, targets {targets:?}, preferred {preferred:?}");
    world.trace.add_note(world.now, Some(manager), Some(partition), text);
}

fn check_transition(old: Option<&Configuration>, new: &Configuration) -> Result<(), String> {
    let stores: Vec<_> = new.iter_members().map(|member| member.store).collect();
    if stores.len() < 2 || (1..stores.len()).any(|index| stores[..index].contains(&stores[index])) {
        return Err(format!("a configuration needs at least two members, all on different stores: {new:?}"));
    }
    match old {
        Some(old) if new.epoch <= old.epoch => {
            Err(format!("the epoch did not increase from {old:?} to {new:?}"))
        }
        _ => Ok(()),
    }
}

/// One replica at the end of its server's turn.
struct InspectedReplica<'a> {
    world: &'a World,
    cluster: &'a Cluster,
    replicator: &'a Replicator,
    machine: Endpoint,
    partition: PartitionId,
    status: ReplicaStatus,
}

impl InspectedReplica<'_> {
    fn create_violation(&self, kind: ViolationKind, message: &str) -> Violation {
        let name = self.world.get_name(self.machine);
        Violation::new(
            kind,
            Some(self.partition),
            format!("{name} {message}; its replica is {:?}", self.status),
        )
    }
}

impl PartitionRecord {
    /// Restarts the reference from the log of a primary that the operator has appointed. Returns whether the replica
    /// belongs to the history that the reference describes.
    #[inline]
    fn follow_recovery(&mut self, machine: Endpoint, status: ReplicaStatus) -> bool {
        if status.recovery_epoch > self.recovery_epoch && status.role == ReplicaRole::Primary {
            let old_epoch = std::mem::replace(&mut self.recovery_epoch, status.recovery_epoch);
            self.abandoned_references.insert(old_epoch, std::mem::take(&mut self.reference));
            self.commit_times = CommitTimes::default();
            // A primary that stays a log replica continues its log, and not the data in its engine.
            let epochs = if status.is_log_replica { &self.log_epochs } else { &self.abandoned_machines };
            let source_epoch = epochs.get(&machine).unwrap_or(&old_epoch);
            self.reference = self.abandoned_references[source_epoch].copy_prefix(status.commit_version);
            self.receipts.restart_log(&self.reference.fragments);
        }
        if status.is_log_replica {
            self.log_epochs.insert(machine, status.recovery_epoch);
        }
        match self.abandoned_references.contains_key(&status.recovery_epoch) {
            // The engine of a log replica keeps its former data, which a further recovery may use.
            _ if status.is_log_replica && self.abandoned_machines.contains_key(&machine) => None,
            true => self.abandoned_machines.insert(machine, status.recovery_epoch),
            false => self.abandoned_machines.remove(&machine),
        };
        status.recovery_epoch == self.recovery_epoch
    }

    /// Checks that a primary answered no read that arrived after the first commit of a successor.
    ///
    /// A client notices such a read only if the successor has changed that very key. A server cannot be appointed
    /// and serve within one turn, so its previous turn shows in which epoch it served.
    #[inline]
    fn check_reads(&mut self, replica: &InspectedReplica<'_>) -> Result<(), Violation> {
        let InspectedReplica { world, cluster, machine, status, .. } = *replica;
        let observation = self.observations.entry(machine).or_default();
        let epoch = std::mem::replace(&mut observation.entry_epoch, status.last_entry.epoch);
        let has_waiting_request =
            cluster.get_server(machine).is_some_and(|server| server.has_waiting_request());
        let had_waiting_request =
            std::mem::replace(&mut observation.had_waiting_request, has_waiting_request);
        if std::mem::replace(&mut observation.read_count, status.read_count) >= status.read_count {
            return Ok(());
        }
        let Some(commit) = self.first_commits.iter().find(|commit| commit.epoch > epoch) else {
            return Ok(());
        };
        // The server's own record of the arrival counts only for a request that it can have received in an earlier turn.
        let is_earlier =
            |&(other, reading): &(Endpoint, Instant)| other == machine && status.last_read_arrival <= reading;
        // Any other arrived by the start of this turn, at which the successor may still be frozen inside its commit.
        let is_concurrent = match had_waiting_request {
            true => commit.readings.iter().any(is_earlier),
            false => world.now < commit.turn_end,
        };
        if is_concurrent {
            return Ok(());
        }
        let message = format!(
            "answered a read as the primary of epoch {epoch} that arrived after the first commit of epoch {}",
            commit.epoch
        );
        Err(replica.create_violation(ViolationKind::DualPrimary, &message))
    }

    #[inline]
    fn check_backup_reads(&mut self, replica: &InspectedReplica<'_>) -> Result<(), Violation> {
        let observation = self.observations.entry(replica.machine).or_default();
        let read = replica.status.last_backup_read;
        let Some(read) = read.filter(|_| std::mem::replace(&mut observation.last_backup_read, read) != read)
        else {
            return Ok(());
        };
        let result = self.commit_times.check_read(replica.machine, read);
        result.map_err(|message| replica.create_violation(ViolationKind::StaleBackupRead, &message))
    }

    /// Checks that the replica commits the same entries as all others, and that a first commit is durable.
    #[inline]
    fn check_commits(&mut self, replica: &InspectedReplica<'_>) -> Result<(), Violation> {
        let InspectedReplica { world, cluster, partition, status, .. } = *replica;
        let observation = self.observations.entry(replica.machine).or_default();
        if observation.replica != status.replica {
            *observation = Observation {
                replica: status.replica,
                commit_version: Version::NONE,
                applied_version: Version::NONE,
                ..*observation
            };
        }
        let checked_version = std::mem::replace(&mut observation.commit_version, status.commit_version);
        if checked_version >= status.commit_version {
            return Ok(());
        }
        let entries = replica.replicator.inspect_entries(partition, checked_version);
        for (entry, payload) in
            entries.iter_entries().take_while(|(entry, _)| entry.version <= status.commit_version)
        {
            let result = self.reference.record_commit(entry, payload, world.now);
            if !result.map_err(|message| replica.create_violation(ViolationKind::Order, &message))? {
                continue;
            }
            let result = self.receipts.record_commit(payload, &mut self.receipt_effects);
            result.map_err(|message| replica.create_violation(ViolationKind::History, &message))?;
            // A recovery with data loss may commit the tail of a former member.
            if self.recovery_epoch == Epoch::NONE {
                let result = world.fenced_writes.check_commit(payload);
                result.map_err(|message| replica.create_violation(ViolationKind::History, &message))?;
            }
            self.commit_times.record_commit(world, replica.machine, entry, self.observations.keys().copied());
            if self.first_commits.last().is_none_or(|commit| commit.epoch < entry.epoch) {
                let turn_end = world.machines[replica.machine].get_turn_end();
                let read_clock = |&other: &Endpoint| {
                    let time = turn_end.max(world.machines[other].get_turn_end());
                    (other, world.clocks[other].read_monotonic(time))
                };
                let readings = self.past_primaries.iter().map(read_clock).collect();
                self.first_commits.push(FirstCommit { epoch: entry.epoch, turn_end, readings });
            }
            let is_sampled = entry.version.0.is_multiple_of(self.recovery_sample_interval);
            for member in cluster.map.partitions[partition].iter_members() {
                if is_sampled
                    || !durability::is_in_synced_log(world, cluster, member, partition, entry, payload)
                {
                    durability::check_by_recovery(world, cluster, member, partition, entry)?;
                }
            }
        }
        if status.commit_version > self.reference.get_last_entry().version {
            return Err(
                replica.create_violation(ViolationKind::Order, "committed entries that it does not hold")
            );
        }
        Ok(())
    }

    /// Compares the engine with the reference after each checkpoint and each installed snapshot.
    #[inline]
    fn check_checkpoint(&mut self, replica: &InspectedReplica<'_>) -> Result<(), Violation> {
        let ReplicaStatus { replica: id, applied_version, .. } = replica.status;
        let observation = self.observations.entry(replica.machine).or_default();
        if replica.status.is_log_replica
            || std::mem::replace(&mut observation.applied_version, applied_version) == applied_version
        {
            return Ok(());
        }
        let engine = replica.world.machines[replica.machine].device.get_engine();
        if self.reference.matches_engine(applied_version, engine, id) {
            return Ok(());
        }
        Err(replica
            .create_violation(ViolationKind::State, "has engine data that its applied entries do not yield"))
    }

    /// Checks that no primary would answer a read while a later one can commit. This replica may be either.
    #[inline]
    fn check_exclusive_lease(&mut self, replica: &InspectedReplica<'_>) -> Result<(), Violation> {
        let InspectedReplica { world, cluster, machine, partition, status, .. } = *replica;
        if !self.past_primaries.contains(&machine) {
            self.past_primaries.push(machine);
        }
        let epoch = status.last_entry.epoch;
        if status.is_reconciled
            && let Some(other) = self.find_lease_holder(world, cluster, machine, partition, epoch)
        {
            let message = format!("has reconciled while {} holds a lease", world.get_name(other));
            return Err(replica.create_violation(ViolationKind::DualPrimary, &message));
        }
        // A late grant may arrive, and its lease may end, between two turns of the successor.
        let is_reconciled_successor = |&other: &Endpoint| {
            let other_status =
                cluster.get_replicator(other).and_then(|server| server.inspect_replica(partition));
            other_status.is_some_and(|other_status| {
                other_status.is_reconciled && other_status.last_entry.epoch > epoch
            })
        };
        let others = self.past_primaries.iter().copied().filter(|&other| other != machine);
        match others
            .filter(is_reconciled_successor)
            .find(|&other| has_lease(world, cluster, machine, other, partition))
        {
            Some(other) => {
                let message = format!("holds a lease although {} has reconciled", world.get_name(other));
                Err(replica.create_violation(ViolationKind::DualPrimary, &message))
            }
            None => Ok(()),
        }
    }

    /// Returns a primary from before `epoch` that would answer a read that arrives after the turn of `machine`.
    #[inline]
    fn find_lease_holder(
        &self,
        world: &World,
        cluster: &Cluster,
        machine: Endpoint,
        partition: PartitionId,
        epoch: Epoch,
    ) -> Option<Endpoint> {
        self.past_primaries.iter().copied().filter(|&other| other != machine).find(|&other| {
            let inspect_replica = || cluster.get_replicator(other)?.inspect_replica(partition);
            has_lease(world, cluster, other, machine, partition)
                && inspect_replica().is_some_and(|status| status.last_entry.epoch < epoch)
        })
    }
}

/// Returns whether `holder` would answer a read that arrives at the first instant at which neither it nor `other` is inside
/// a turn. Suspending both until then is a legal execution.
#[inline]
fn has_lease(
    world: &World,
    cluster: &Cluster,
    holder: Endpoint,
    other: Endpoint,
    partition: PartitionId,
) -> bool {
    let time = world.machines[holder].get_turn_end().max(world.machines[other].get_turn_end());
    // A machine whose clock is stopped answers nothing before it resumes.
    let time = time.max(world.clocks[holder].get_resume_time());
    let arrival = world.clocks[holder].read_monotonic(time);
    cluster.get_replicator(holder).is_some_and(|server| {
        server.has_lease(partition, arrival)
            && !server.has_clock_stepped(world.clocks[holder].read_wall(time), arrival)
    })
}
