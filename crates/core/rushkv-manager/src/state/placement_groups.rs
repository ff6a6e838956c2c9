//! The stored placement groups. Only the planner reads them, so they are no part of the map.

use rushkv_placement::GroupAssignment;
use rushkv_types::extension::Extension;
use serde::{Deserialize, Serialize};

use super::{ClusterState, Effects};

#[derive(Default, Serialize, Deserialize)]
struct StoredGroups(GroupAssignment);

impl Extension for StoredGroups {
    const TAG: &'static str = "placement-groups";
}

impl ClusterState {
    /// Returns the placement group of each store.
    pub fn get_placement_groups(&self) -> GroupAssignment {
        let groups = self.extensions.get::<StoredGroups>().expect("only this module writes the extension");
        groups.unwrap_or_default().0
    }

    pub(super) fn set_placement_groups(&mut self, groups: GroupAssignment, effects: &mut Effects) {
        self.extensions.set(&StoredGroups(groups));
        effects.event_names.push("manager_groups_assigned");
    }
}
