//! The partitions that are standbys of another cluster, as their primaries report them.

use rushkv_types::control::Heartbeat;
use rushkv_types::standby::{ActivityChanges, InactivePartitions};
use rushkv_types::{FeatureVersion, Member};

use super::{ClusterState, Command, Effects};

impl ClusterState {
    /// Removes from `changes` those that the map has, and those of partitions whose primary is not `primary`.
    fn retain_new_activity(&self, primary: Member, changes: &mut ActivityChanges) {
        let recorded = InactivePartitions::read_from(&self.map).0;
        changes.0.retain(|&(partition, is_inactive)| {
            self.map
                .find_configuration(partition)
                .is_some_and(|configuration| configuration.primary == primary)
                && is_inactive != recorded.contains(&partition)
        });
    }

    /// Returns the command that records the changes in `heartbeat`, if the map lacks any.
    pub fn find_activity_change(&self, primary: Member, heartbeat: &Heartbeat) -> Option<Command> {
        let mut changes = heartbeat.extensions.get::<ActivityChanges>().ok()??;
        self.retain_new_activity(primary, &mut changes);
        (!changes.0.is_empty() && self.get_feature_version() >= FeatureVersion::V2)
            .then_some(Command::RecordActivity { primary, changes })
    }

    pub(super) fn record_activity(
        &mut self,
        primary: Member,
        mut changes: ActivityChanges,
        effects: &mut Effects,
    ) {
        self.retain_new_activity(primary, &mut changes);
        if changes.0.is_empty() {
            return;
        }
        let mut partitions = InactivePartitions::read_from(&self.map);
        for (partition, is_inactive) in changes.0 {
            _ = if is_inactive { partitions.0.insert(partition) } else { partitions.0.remove(&partition) };
        }
        // An empty set stays, because a delta cannot remove an extension of the map.
        self.map.extensions.set(&partitions);
        self.map.revision += 1;
        effects.involved_stores.push(primary.store);
    }
}
