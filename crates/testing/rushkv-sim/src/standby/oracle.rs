//! Checks the committed logs of both clusters against each other.
//!
//! 1. A side whose record has a position has exactly the keys that the other side had there, including the hidden ones.
//! 2. Without a promotion, at most one side is active.
//! 3. A switchover activates a side only after the map of the sealed one has listed the partition as inactive, unless its managers fail.

use rushkv_commands::{Change, Keyspace, MutationBuffer};
use rushkv_store::{CONTROL_KEY, MemoryEngine, apply_payloads, iter_entry_mutations, read_transfer_page};
use rushkv_types::standby::{Activation, ControlRecord, InactivePartitions, Role, decode_message};
use rushkv_types::storage::{Engine, WriteBatch, is_continued_payload};
use rushkv_types::{PartitionId, ReplicaId};

use super::remote::Clusters;
use crate::Simulation;
use crate::report::{Violation, ViolationKind};

const REPLICA: ReplicaId = ReplicaId(1);

/// The result of a prefix of one log.
#[derive(Default)]
struct Mirror {
    engine: MemoryEngine,
    entry_count: usize,
}

/// The keys of a [`Mirror`].
struct Contents {
    record: Option<ControlRecord>,
    /// Puts all keys but the record.
    mutations: MutationBuffer,
    user_key_count: u64,
}

impl Mirror {
    /// Applies `entries`, which end with a write, from the first that it lacks.
    fn apply_entries(&mut self, entries: &[Vec<u8>]) {
        if entries.len() < self.entry_count {
            *self = Self::default();
        }
        let payloads: Vec<_> = entries[self.entry_count..].iter().map(Vec::as_slice).collect();
        let batch =
            WriteBatch::collect_operations(|writer| apply_payloads(&self.engine, REPLICA, &payloads, writer));
        batch
            .and_then(|batch| self.engine.write_batch(&batch))
            .expect("the reference has applied the entries");
        self.entry_count = entries.len();
    }

    fn read_contents(&self) -> Contents {
        let (page, _) =
            read_transfer_page(&self.engine, REPLICA, &[], usize::MAX).expect("the engine is in memory");
        let mut contents = Contents { record: None, mutations: MutationBuffer::default(), user_key_count: 0 };
        for mutation in iter_entry_mutations(&page).expect("a page is a payload") {
            match mutation.change {
                Change::PutHeader(header) if mutation.key == CONTROL_KEY => {
                    contents.record = decode_message(header.value)
                }
                change => {
                    contents.user_key_count += u64::from(
                        mutation.key.keyspace == Keyspace::User && matches!(change, Change::PutHeader(_)),
                    );
                    contents.mutations.push_change(mutation.key, change)
                }
            }
        }
        contents
    }
}

#[derive(Default)]
struct SideRecord {
    checked_count: usize,
    /// At the last entry that has written the record.
    own: Mirror,
    /// At the position of the other side.
    source: Mirror,
    record: Option<ControlRecord>,
    /// The version of the entry that has last changed `record`.
    record_version: u64,
    /// Whether a node's map has listed the partition as inactive, or its primary has lost the managers, since the record is sealed.
    has_recorded_seal: bool,
}

pub(super) struct StandbyOracle {
    partitions: Vec<[SideRecord; 2]>,
    /// A side has been promoted while the other may be active.
    pub permits_two_active_sides: bool,
}

impl StandbyOracle {
    pub fn new(partition_count: u32) -> Self {
        Self {
            partitions: (0..partition_count).map(|_| Default::default()).collect(),
            permits_two_active_sides: false,
        }
    }

    /// Returns the committed record of one side.
    pub fn get_record(&self, partition: PartitionId, side_index: usize) -> Option<&ControlRecord> {
        self.partitions[partition][side_index].record.as_ref()
    }

    /// Returns the number of user keys of an inactive side.
    pub fn count_keys(&self, partition: PartitionId, side_index: usize) -> u64 {
        self.partitions[partition][side_index].own.read_contents().user_key_count
    }

    /// Checks the entries that have committed since the previous call.
    pub fn check_commits(&mut self, clusters: &Clusters<'_>) -> Result<(), Violation> {
        for (sides, partition) in self.partitions.iter_mut().zip((0..).map(PartitionId)) {
            let logs = clusters.each_ref().map(|cluster| cluster.oracles.get_reference_payloads(partition));
            let create_violation =
                |kind, message| Violation::new(kind, Some(partition), format!("standby: {message}"));
            for index in 0..2 {
                check_side(sides, index, logs)
                    .map_err(|message| create_violation(ViolationKind::State, message))?;
            }
            for index in 0..2 {
                let find_record = |index: usize| sides[index].record.as_ref();
                let seal = find_record(index).filter(|record| record.role == Role::Sealed);
                let has_switched = seal.zip(find_record(1 - index)).is_some_and(|(seal, other)| {
                    matches!(other.role, Role::Active(Activation::Switchover(_)))
                        && other.generation == seal.generation + 1
                });
                sides[index].has_recorded_seal = seal.is_some()
                    && (sides[index].has_recorded_seal
                        || is_listed_as_inactive(clusters[index], partition)
                        || has_lost_managers(clusters[index], partition, sides[index].record_version));
                if has_switched && !sides[index].has_recorded_seal {
                    let message = format!("the map of the sealed side {index} has not listed it as inactive");
                    return Err(create_violation(ViolationKind::State, message));
                }
            }
            let is_active = |side: &SideRecord| {
                side.record.as_ref().is_some_and(|record| matches!(record.role, Role::Active(_)))
            };
            if sides.iter().all(is_active) && !self.permits_two_active_sides {
                let message =
                    format!("both sides are active: {:?} and {:?}", sides[0].record, sides[1].record);
                return Err(create_violation(ViolationKind::DualPrimary, message));
            }
        }
        Ok(())
    }
}

fn is_listed_as_inactive(Simulation { cluster, .. }: &Simulation, partition: PartitionId) -> bool {
    let managers = cluster.get_managers().filter_map(|machine| Some(cluster.get_manager(machine)?.get_map()));
    let servers =
        cluster.get_servers().filter_map(|machine| Some(cluster.get_replicator(machine)?.get_map()));
    managers.chain(servers).any(|map| InactivePartitions::read_from(map).0.contains(&partition))
}

/// Returns whether a primary of `partition` that has committed `seal_version` has lost its managers. One that was replaced before
/// the seal cannot report it to an agent.
fn has_lost_managers(
    Simulation { cluster, .. }: &Simulation,
    partition: PartitionId,
    seal_version: u64,
) -> bool {
    cluster.get_servers().filter_map(|machine| cluster.get_replicator(machine)).any(|replicator| {
        replicator.has_lost_managers()
            && replicator.inspect_replica(partition).is_some_and(|status| {
                status.role == rushkv_replication::ReplicaRole::Primary
                    && status.commit_version.0 >= seal_version
            })
    })
}

fn check_side(sides: &mut [SideRecord; 2], index: usize, logs: [&[Vec<u8>]; 2]) -> Result<(), String> {
    let log = logs[index];
    for entry_count in std::mem::replace(&mut sides[index].checked_count, log.len()) + 1..=log.len() {
        let (side, entry) = (&mut sides[index], &log[entry_count - 1]);
        if entry.is_empty() || is_continued_payload(entry) {
            continue;
        }
        let keys: Option<Vec<_>> =
            iter_entry_mutations(entry).map(|mutations| mutations.map(|mutation| mutation.key).collect());
        let is_inactive = side.record.as_ref().is_some_and(|record| !matches!(record.role, Role::Active(_)));
        match keys {
            Some(keys) if keys.contains(&CONTROL_KEY) => {}
            Some(keys) if is_inactive && !keys.is_empty() => {
                return Err(format!(
                    "entry {entry_count} of side {index} changes {keys:?}, although its record is {:?}",
                    side.record
                ));
            }
            // The last fragment of a write does not show its keys.
            None if is_inactive => {}
            _ => continue,
        }
        side.own.apply_entries(&log[..entry_count]);
        let Contents { record, mutations, .. } = side.own.read_contents();
        if side.record != record {
            (side.record, side.record_version) = (record, entry_count as u64);
        }
        let Some(position) = side.record.as_ref().and_then(|record| record.role.get_position()) else {
            continue;
        };
        let (source, version) = (&mut sides[1 - index].source, position.cursor.entry.version);
        let source_log = logs[1 - index].get(..version.0 as usize);
        source
            .apply_entries(source_log.ok_or(format!("side {index} has the uncommitted version {version}"))?);
        if source.read_contents().mutations.as_bytes() != mutations.as_bytes() {
            return Err(format!(
                "after entry {entry_count}, side {index} differs from the other one at version {version}"
            ));
        }
    }
    Ok(())
}
