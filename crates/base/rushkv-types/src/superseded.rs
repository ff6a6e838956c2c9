//! Data that a server keeps although its partition has continued without it, and the recoveries that cause this.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::extension::Extension;
use crate::{EntryId, Epoch, Member, PartitionId, ReplicaId, Slot, Version};

/// Why a replica is no part of its partition's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SupersessionReason {
    /// An operator has recovered the partition from another log.
    ForcedRecovery,
    /// The partition has recovered from the shorter logs of other members, while this one was silent.
    MissedRecovery,
    /// A committed entry differs from the primary's entry at the same version.
    ConflictingEntry,
    /// The store belongs to a history of the cluster that was rolled back.
    ForkedHistory,
    /// Its digest differs from those of the other members.
    DigestMismatch,
    /// A lost table or block held a part of its keys, so others may have outdated values.
    DamagedTable,
    /// A salvage has found its keys or its entries without a usable catalog record. The partition of keys is unknown.
    LostCatalog,
}

/// As an extension of a replica, the reason why it has diverged.
impl Extension for SupersessionReason {
    const TAG: &'static str = "divergence";
}

/// A replica, or the end of its log, that only an operator discards. It never changes and never serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupersededReplica {
    /// Prefixes its engine keys.
    pub id: ReplicaId,
    /// The partition.
    pub partition: PartitionId,
    /// The cause.
    pub reason: SupersessionReason,
    /// If present, the engine keys hold only the log entries after this version, and not the data before them.
    pub log_start: Option<Version>,
    /// The last entry that it includes.
    pub last_entry: EntryId,
    /// It is only the end of a log that was not known to be committed, as an ordinary power loss leaves it. Its writes
    /// were acknowledged only if the disks of two other members were old or damaged.
    pub is_unconfirmed: bool,
}

/// The superseded replicas of a store. Each heartbeat with a report has them, unless there are none.
#[derive(Default, Serialize, Deserialize)]
pub struct SupersededReplicas(pub Vec<SupersededReplica>);

impl Extension for SupersededReplicas {
    const TAG: &'static str = "superseded";
}

/// The number of a store's replicas that are not among its [`SupersededReplicas`] yet, but will be. Each heartbeat with a
/// report has it, unless it is 0.
#[derive(Default, Serialize, Deserialize)]
pub struct ObsoleteReplicaCount(pub u32);

impl Extension for ObsoleteReplicaCount {
    const TAG: &'static str = "obsolete-replicas";
}

/// As an extension of a replica, the slots that a salvage has removed from it. They may extend beyond its partition.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedSlots(pub Vec<Range<Slot>>);

impl Extension for RemovedSlots {
    const TAG: &'static str = "removed-slots";
}

/// The extension of a heartbeat that describes the salvaged replicas among its positions.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SalvagedReplicas(pub BTreeMap<PartitionId, RemovedSlots>);

impl Extension for SalvagedReplicas {
    const TAG: &'static str = "salvaged";
}

/// The end of the log from which the managers have recovered a partition, for a member that may have a longer one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPoint {
    /// The member, as the configuration listed it then.
    pub member: Member,
    /// The epoch of the recovery.
    pub epoch: Epoch,
    /// The last entry of the appointed primary.
    pub last_entry: EntryId,
}

impl RecoveryPoint {
    /// Returns whether `entry` is from before the recovery, and follows the recovered log.
    pub fn abandons_entry(&self, entry: EntryId) -> bool {
        entry.epoch < self.epoch && entry > self.last_entry
    }
}

/// The extension of a configuration that lists the recoveries which some member may not have compared with its log.
#[derive(Default, Serialize, Deserialize)]
pub struct RecoveryPoints(pub Vec<RecoveryPoint>);

impl Extension for RecoveryPoints {
    const TAG: &'static str = "recovery-points";
}
