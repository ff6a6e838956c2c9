//! The first state of a rebuilt manager group.

use rushkv_types::{Address, ClusterId, ClusterMap, WallTime};

use super::{ClusterState, Effects, GroupId, InitialSize, ManagerId};

impl ClusterState {
    /// Returns the state of a group whose only manager is `founder`, and whose generation is the revision of `map`. It
    /// keeps what this state knows beyond its map.
    pub fn rebuild_from_map(
        &self,
        cluster: ClusterId,
        map: ClusterMap,
        founder: (ManagerId, Address),
        manager_count: u32,
    ) -> Self {
        let (partition_count, server_count) = (map.get_partition_count(), map.stores.len() as u32);
        let size = InitialSize { partition_count, server_count, manager_count };
        let mut state = Self {
            group: Some(GroupId { cluster, generation: map.revision }),
            is_formed: true,
            recorded_commits: self.recorded_commits.clone(),
            snapshot_counts: self.snapshot_counts.clone(),
            partition_revisions: vec![map.revision; map.partitions.len()],
            store_revisions: map.stores.keys().map(|store| (*store, map.revision)).collect(),
            is_balance_paused: self.is_balance_paused,
            counters: self.counters,
            events: self.events.clone(),
            extensions: self.extensions.clone(),
            ..Self::create_cluster(cluster, size, founder.0, founder.1)
        };
        for configuration in &map.partitions {
            let pair = (configuration.primary.store, configuration.backups[0].store);
            *state.succession_counts.entry(pair).or_default() += 1;
        }
        Self { map, ..state }
    }

    /// Adds an operator's change that is not a command to the log of reconfigurations.
    pub fn record_operator_event(&mut self, time: WallTime, message: &str) {
        self.events.set_time(time);
        self.events.record_event(format!("operator: {message}"), None, &mut Effects::default());
    }
}
