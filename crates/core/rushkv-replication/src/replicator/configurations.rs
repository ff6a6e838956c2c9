//! Creates, reconfigures and drops replicas as the map changes.

use rushkv_types::{EntryId, PartitionId};

use super::Replicator;
use crate::protocol::replica::Role;
use crate::protocol::roles::is_fully_replicated;

impl Replicator {
    /// Creates, reconfigures or drops the replica of each of `partitions`, and relinks the peers.
    pub(crate) fn apply_configurations(&mut self, partitions: impl Iterator<Item = PartitionId>) {
        let context = &mut self.context;
        let mut has_changes = false;
        for partition in partitions {
            let Some(configuration) = context.map.find_configuration(partition) else { continue };
            let store = context.member.store;
            let is_involved = configuration.contains_store(store) || configuration.targets.contains(&store);
            let replica = match self.replicas.get_mut(partition) {
                Some(replica) => replica,
                None if is_involved => {
                    let (recovery_epoch, id) = (configuration.recovery_epoch, context.allocate_replica_id());
                    let replica = self.replicas.create_replica(partition);
                    replica.state.install_state(
                        context,
                        id,
                        EntryId::default(),
                        recovery_epoch,
                        Default::default(),
                    );
                    replica
                }
                None => continue,
            };
            has_changes = true;
            let configuration = context.map.partitions[partition].clone();
            replica.apply_configuration(context, &configuration);
            if !is_involved && is_fully_replicated(context, &configuration) {
                tracing::debug!(partition = partition.0, "dropping the replica");
                context.count_event("replication_replica_dropped");
                replica.state.release_data(context);
                self.replicas.remove_replica(partition);
            }
        }
        if has_changes {
            self.relink_peers();
        }
    }

    fn relink_peers(&mut self) {
        let mut linked = Vec::new();
        for replica in self.replicas.iter() {
            match &replica.role {
                Role::Primary(primary) => {
                    linked.extend(primary.followers.iter().map(|follower| follower.peer))
                }
                Role::Follower(follower) => linked.push(follower.primary),
                Role::Detached => {}
            }
        }
        self.context.peers.set_links(linked, &self.context.map);
    }
}
