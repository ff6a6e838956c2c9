//! One replica with its role, and the table of all replicas.

use std::collections::BTreeSet;

use rushkv_types::PartitionId;

use super::context::Context;
use super::follower::Follower;
use super::messages::Message;
use super::peers::PeerIndex;
use super::primary::Primary;
use super::state::ReplicaState;
use crate::storage::shared_log::SyncMark;

#[derive(Default)]
#[expect(clippy::large_enum_variant, reason = "a box would add a cache miss to every request")]
pub(crate) enum Role {
    Primary(Primary),
    Follower(Follower),
    /// No live primary replicates to this replica.
    #[default]
    Detached,
}

#[derive(Default)]
pub(crate) struct Replica {
    pub state: ReplicaState,
    pub role: Role,
}

impl Replica {
    #[inline]
    pub fn as_primary(&self) -> Option<&Primary> {
        if let Role::Primary(primary) = &self.role { Some(primary) } else { None }
    }

    #[inline]
    pub fn handle_message(&mut self, context: &mut Context, peer: PeerIndex, message: Message<'_>) {
        match &mut self.role {
            Role::Primary(primary) => primary.handle_message(&mut self.state, context, peer, message),
            Role::Follower(follower) if follower.primary == peer => {
                follower.handle_message(&mut self.state, context, message)
            }
            Role::Follower(_) | Role::Detached => {}
        }
    }

    pub fn handle_sync(&mut self, context: &mut Context, mark: SyncMark) {
        if mark.generation != self.state.log_generation {
            return context.count_event("replication_stale_sync_ignored");
        }
        (self.state.durable_version, self.state.is_attaching) = (mark.version, false);
        match &mut self.role {
            Role::Primary(primary) => primary.advance_commit(&mut self.state, context),
            Role::Follower(follower) => follower.send_acknowledgement(&self.state, context),
            Role::Detached => {}
        }
    }

    /// Runs the replica's timers, and returns whether it needs another tick.
    pub fn run_tick(&mut self, context: &mut Context) -> bool {
        let has_work = match &mut self.role {
            Role::Primary(primary) => primary.run_tick(&mut self.state, context),
            Role::Follower(follower) => follower.run_tick(&mut self.state, context),
            Role::Detached => false,
        };
        // Each tick measures the memory of a log replica.
        has_work || self.state.log_start.is_some()
    }
}

/// The replicas of one server, indexed by partition.
#[derive(Default)]
pub(crate) struct Replicas {
    slots: Vec<Option<Box<Replica>>>,
    partitions: BTreeSet<PartitionId>,
}

impl Replicas {
    #[inline]
    pub fn get(&self, partition: PartitionId) -> Option<&Replica> {
        self.slots.get(partition.to_index())?.as_deref()
    }

    #[inline]
    pub fn get_mut(&mut self, partition: PartitionId) -> Option<&mut Replica> {
        self.slots.get_mut(partition.to_index())?.as_deref_mut()
    }

    #[inline]
    pub fn find_primary(&mut self, partition: PartitionId) -> Option<(&mut Primary, &mut ReplicaState)> {
        let Replica { state, role: Role::Primary(primary) } = self.get_mut(partition)? else { return None };
        Some((primary, state))
    }

    pub fn find_follower(&mut self, partition: PartitionId) -> Option<(&mut Follower, &mut ReplicaState)> {
        let Replica { state, role: Role::Follower(follower) } = self.get_mut(partition)? else { return None };
        Some((follower, state))
    }

    pub fn create_replica(&mut self, partition: PartitionId) -> &mut Replica {
        let index = partition.to_index();
        self.slots.resize_with(self.slots.len().max(index + 1), || None);
        self.partitions.insert(partition);
        let state = ReplicaState { partition, ..ReplicaState::default() };
        self.slots[index].insert(Box::new(Replica { state, role: Role::Detached }))
    }

    pub fn remove_replica(&mut self, partition: PartitionId) {
        self.partitions.remove(&partition);
        self.slots[partition] = None;
    }

    pub fn get_count(&self) -> usize {
        self.partitions.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.partitions.iter().filter_map(|&partition| self.get(partition))
    }

    pub fn visit_all(&mut self, mut visit: impl FnMut(&mut Replica)) {
        for &partition in &self.partitions {
            visit(self.slots[partition].as_mut().expect("listed partition has a replica"));
        }
    }
}
