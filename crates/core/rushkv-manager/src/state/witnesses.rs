//! Keeps managers that have all restarted from acting on a configuration that they may have replaced before a rollback.
//!
//! A single failover does not wait for a [stable revision](super::history), so the servers' quorum can miss it. But whatever
//! has committed since did so on all but one member of the configuration that the managers know. Any two of its members
//! therefore include one that has stored the change. A member is a *witness* once it has followed the restarted managers with
//! an intact log, which shows that it has stored no such change and will accept none.
//!
//! Until a partition has two witnesses, the managers accept no proposal for it and confirm none of its reads.

use std::collections::BTreeSet;

use rushkv_types::extension::Extension;
use rushkv_types::{Member, PartitionId};
use serde::{Deserialize, Serialize};

use super::{ClusterState, Effects, Recovery};

/// The progress since the latest restart of all managers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WitnessState {
    /// The first revision after that restart.
    pub restart_revision: u64,
    /// The partitions that have not had two witnesses yet.
    pub pending_partitions: BTreeSet<PartitionId>,
}

impl Extension for WitnessState {
    const TAG: &'static str = "witness-state";
}

impl ClusterState {
    pub(super) fn record_restart(&mut self, effects: &mut Effects) {
        self.map.revision += 1;
        self.witnesses = WitnessState {
            restart_revision: self.map.revision,
            pending_partitions: self.map.iter_partition_ids().collect(),
        };
        self.announce_revision(self.map.revision, effects);
    }

    /// Records that `partitions` have two witnesses of the restart at `restart_revision`.
    pub(super) fn record_witnesses(&mut self, restart_revision: u64, partitions: &[PartitionId]) {
        if restart_revision == self.witnesses.restart_revision {
            for partition in partitions {
                self.witnesses.pending_partitions.remove(partition);
            }
        }
    }

    /// Ends the wait of the partition of the forced `recovery`, and returns whether that suffices, because the chosen
    /// primary is a verified member.
    pub(super) fn waive_witnesses(&mut self, recovery: &Recovery, effects: &mut Effects) -> bool {
        let Recovery { partition, primary, .. } = *recovery;
        let is_sufficient = self.witnesses.pending_partitions.remove(&partition)
            && self.map.partitions[partition].iter_members().any(|member| member == primary);
        if is_sufficient {
            let description = format!("operator: accepted the log of {}", self.get_address(primary.store));
            self.events.record_event(description, Some(partition), effects);
        }
        is_sufficient
    }

    /// Returns whether the configuration of `partition` may have been replaced before a rollback.
    pub fn lacks_witnesses(&self, partition: PartitionId) -> bool {
        self.witnesses.pending_partitions.contains(&partition)
    }

    /// Returns whether `member` belongs to a partition that [lacks witnesses](Self::lacks_witnesses).
    pub fn may_be_replaced(&self, member: Member) -> bool {
        let mut partitions = self.witnesses.pending_partitions.iter();
        partitions
            .any(|&partition| self.map.partitions[partition].iter_members().any(|other| other == member))
    }
}
