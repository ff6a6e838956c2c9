//! The commit floor of a partition: the latest entry that the managers know to be committed.
//!
//! It is not part of the map, so raising it costs no epoch and sends nothing to the servers.

use rushkv_types::{EntryId, PartitionId};

use super::ClusterState;

impl ClusterState {
    /// Returns the entry below which a log of `partition` lacks acknowledged writes.
    pub fn get_commit_floor(&self, partition: PartitionId) -> EntryId {
        let configuration = &self.map.partitions[partition];
        // A recovery with data loss abandons the entries of earlier epochs.
        let recorded = self.recorded_commits.get(partition.to_index()).copied();
        let recorded = recorded.filter(|entry| entry.epoch >= configuration.recovery_epoch);
        configuration.committed.max(recorded.unwrap_or_default())
    }

    /// Returns whether `entry` was created by the current primary of `partition`, and is above the commit floor.
    pub fn raises_commit_floor(&self, partition: PartitionId, entry: EntryId) -> bool {
        let configuration = self.map.find_configuration(partition);
        configuration.is_some_and(|configuration| configuration.primary_epoch == entry.epoch)
            && entry > self.get_commit_floor(partition)
    }

    pub(super) fn record_commits(&mut self, commits: Vec<(PartitionId, EntryId)>) {
        self.recorded_commits.resize(self.map.partitions.len(), EntryId::default());
        for (partition, entry) in commits {
            if self.raises_commit_floor(partition, entry) {
                self.recorded_commits[partition] = entry;
            }
        }
    }
}
