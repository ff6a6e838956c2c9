//! The superseded replicas of a store, as its server and the operator see them.

use rushkv_types::control::{Heartbeat, ReplicaPosition};
use rushkv_types::superseded::{
    ObsoleteReplicaCount, SalvagedReplicas, SupersededReplica, SupersededReplicas, SupersessionReason,
};
use rushkv_types::{EntryId, ReplicaId};

use super::Replicator;
use crate::storage::catalog::UNKNOWN_INCARNATION;
use crate::storage::checkpoint::Checkpoint;

impl Replicator {
    /// Iterates over the superseded replicas that the engine has completely.
    pub fn iter_superseded(&self) -> impl Iterator<Item = SupersededReplica> + '_ {
        self.context.checkpoint.stored_superseded.values().copied()
    }

    /// Returns the element of [`Self::iter_superseded`] with `id`.
    pub fn find_superseded(&self, id: ReplicaId) -> Option<SupersededReplica> {
        self.context.checkpoint.stored_superseded.get(&id).copied()
    }

    /// Makes the next checkpoint delete the superseded replica `id`. Returns false if it does not exist.
    pub fn discard_superseded(&mut self, id: ReplicaId) -> bool {
        let (replica, checkpoint) = (self.find_superseded(id), &mut self.context.checkpoint);
        if replica.is_some() && !checkpoint.retired.contains(&id) {
            tracing::warn!(?replica, "discarding a superseded replica");
            checkpoint.retire_replica(id);
            checkpoint.is_requested = true;
        }
        replica.is_some()
    }

    /// Supersedes every replica of this unregistered store, which then counts as one with a damaged log. It needs
    /// feature version 1.
    pub fn supersede_all_replicas(&mut self) {
        let context = &mut self.context;
        assert!(
            context.can_supersede_replicas() && context.member.incarnation == 0,
            "the store may be a member"
        );
        self.replicas.visit_all(|replica| {
            replica.state.divergence = Some(SupersessionReason::ForkedHistory);
            let id = context.allocate_replica_id();
            replica.state.install_state(
                context,
                id,
                EntryId::default(),
                Default::default(),
                Default::default(),
            );
        });
        let checkpoint = &mut context.checkpoint;
        checkpoint.first_intact_incarnation = UNKNOWN_INCARNATION;
        (checkpoint.has_unbounded_damage, checkpoint.is_requested) = (true, true);
    }

    /// Adds the salvaged replicas to `heartbeat`, and the superseded and obsolete ones if it has a report.
    pub(super) fn report_kept_replicas(&self, heartbeat: &mut Heartbeat) {
        if heartbeat.report.is_some() && self.iter_superseded().next().is_some() {
            heartbeat.extensions.set(&SupersededReplicas(self.iter_superseded().collect()));
        }
        if heartbeat.report.is_some() {
            let obsolete =
                self.replicas.iter().filter(|replica| replica.state.has_obsolete_data(&self.context));
            let count = obsolete.count() + self.context.checkpoint.unstored_superseded_count;
            if count > 0 {
                heartbeat.extensions.set(&ObsoleteReplicaCount(count as u32));
            }
        }
        let find_slots = |position: &ReplicaPosition| {
            Some((position.partition, self.replicas.get(position.partition)?.state.extensions.get().ok()??))
        };
        let salvaged = SalvagedReplicas(heartbeat.positions.iter().filter_map(find_slots).collect());
        if !salvaged.0.is_empty() {
            heartbeat.extensions.set(&salvaged);
        }
    }

    /// Records the superseded replicas that the written `checkpoint` has added and deleted.
    pub(super) fn update_superseded(&mut self, checkpoint: &Checkpoint) {
        let context = &mut self.context;
        let added_count =
            checkpoint.superseded.iter().filter(|update| !update.replica.is_unconfirmed).count();
        // The checkpoint of a start also has those of earlier runs.
        context.checkpoint.unstored_superseded_count =
            context.checkpoint.unstored_superseded_count.saturating_sub(added_count);
        let stored = &mut context.checkpoint.stored_superseded;
        let previous_count = stored.len();
        checkpoint.retired.iter().for_each(|id| _ = stored.remove(id));
        if stored.len() != previous_count || !checkpoint.superseded.is_empty() {
            stored.extend(checkpoint.superseded.iter().map(|update| (update.replica.id, update.replica)));
            context.manager.request_report();
        }
        self.log_markers.update_superseded_marker(context);
    }
}
