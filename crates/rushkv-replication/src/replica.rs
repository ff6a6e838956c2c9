//! The state of one replica that does not depend on its role, and the table of all replicas.

use std::collections::BTreeSet;

use rushkv_types::{EntryId, Epoch, PartitionId, ReplicaId, Version};

use crate::Notification;
use crate::context::Context;
use crate::digest::DigestState;
use crate::entries::EntryLog;
use crate::follower::{FailoverBackoff, Follower};
use crate::manager_link::OpenProposal;
use crate::messages::{Envelope, Message};
use crate::peers::PeerIndex;
use crate::primary::Primary;
use crate::shared_log::{LogRecord, SyncMark};
use crate::withdrawal::Fence;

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
    pub partition: PartitionId,
    pub id: ReplicaId,
    pub log: EntryLog,
    pub log_generation: u64,
    pub durable_version: Version,
    pub commit_version: Version,
    /// The last version that the engine holds.
    pub applied_version: Version,
    /// The applied version once the checkpoint in flight, if any, has been written.
    pub applying_version: Version,
    /// The latest recovery with data loss that this replica's history includes.
    pub recovery_epoch: Epoch,
    /// The catalog record is out of date.
    pub is_dirty: bool,
    /// The epoch of the configuration that `role` reflects.
    pub epoch: Epoch,
    pub primary_epoch: Epoch,
    pub role: Role,
    pub failover_backoff: FailoverBackoff,
    pub proposal: Option<Box<OpenProposal>>,
    /// The latest epoch for which this replica has confirmed a withdrawal, or 0.
    pub withdrawn_epoch: Epoch,
    pub fences: Vec<Fence>,
    pub digest: DigestState,
    pub size_bytes: u64,
    pub read_count: u64,
    /// The last entry that this server appended before a demotion, while its outcome is unknown.
    pub unresolved_entry: Option<EntryId>,
    has_waiter: bool,
    pub is_watched: bool,
    pub needs_review: bool,
}

impl Replica {
    /// Starts a new log at `applied` under the replica id `id`, and retires the previous id, if any.
    pub fn install_state(&mut self, context: &mut Context, id: ReplicaId, applied: EntryId, recovery: Epoch) {
        if self.log_generation != 0 {
            context.checkpoint.retire_replica(self.id);
        }
        self.id = id;
        self.log = EntryLog::new(applied);
        self.log_generation = context.log.start_generation();
        self.durable_version = 0;
        self.commit_version = applied.version;
        self.applied_version = applied.version;
        self.applying_version = applied.version;
        self.recovery_epoch = recovery;
        self.digest = DigestState::default();
        let partition = self.partition;
        self.write_record(
            context,
            &LogRecord::Install { partition, replica: id, applied, recovery_epoch: recovery },
            &[],
        );
    }

    #[inline]
    pub fn append_entry(&mut self, context: &mut Context, epoch: Epoch, payload: &[u8]) -> EntryId {
        context.health.link.record_activity();
        let entry = self.log.push_entry(epoch, payload);
        let record =
            LogRecord::Append { partition: self.partition, entry, commit_version: self.commit_version };
        self.write_record(context, &record, payload);
        entry
    }

    /// Drops the entries after `version`. The next appended entry makes that durable.
    pub fn truncate_log(&mut self, context: &mut Context, version: Version) {
        assert!(version >= self.commit_version, "partition {} truncates committed entries", self.partition);
        tracing::debug!(partition = self.partition, version, "truncating a divergent tail");
        context.count_event("replication_tail_truncated");
        self.log.truncate_after(version);
        self.durable_version = self.durable_version.min(version);
        self.log_generation = context.log.start_generation();
    }

    #[inline]
    pub fn write_record(&mut self, context: &mut Context, record: &LogRecord, payload: &[u8]) {
        let version = self.log.get_last().version;
        let mark = SyncMark { partition: self.partition, generation: self.log_generation, version };
        let byte_count = context.log.append_record(record, payload, mark, context.clock.run_time);
        context.checkpoint.logged_bytes += byte_count;
        self.is_dirty = true;
    }

    pub fn handle_sync(&mut self, context: &mut Context, mark: SyncMark) {
        if mark.generation != self.log_generation {
            context.count_event("replication_stale_sync_ignored");
            return;
        }
        self.durable_version = mark.version;
        match self.role {
            Role::Primary(_) => self.advance_commit(context),
            Role::Follower(_) => self.send_acknowledgement(context),
            Role::Detached => {}
        }
    }

    #[inline]
    pub fn set_commit_version(&mut self, context: &mut Context, version: Version) {
        self.commit_version = version;
        self.is_dirty = true;
        context.checkpoint.has_changes = true;
        if self.digest.is_due(version) {
            context.checkpoint.has_due_digest = true;
        }
        if let Some(entry) = self.unresolved_entry {
            context.notify_server(Notification::RouteChanged(self.partition));
            if self.log.get_id(version).is_some_and(|committed| committed >= entry) {
                self.unresolved_entry = None;
            }
        }
    }

    #[inline]
    pub fn send_message(&self, context: &mut Context, peer: PeerIndex, message: Message<'_>) {
        let envelope = Envelope { partition: self.partition, primary_epoch: self.primary_epoch, message };
        context.peers.queue_message(peer, &envelope);
    }

    /// Makes the next tick reconsider the replica's membership.
    pub fn request_review(&mut self, context: &mut Context) {
        self.needs_review = true;
        self.request_tick(context);
    }

    /// Makes the next tick visit this replica.
    #[inline]
    pub fn request_tick(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_watched, true) {
            context.watched.push(self.partition);
        }
    }

    /// Notes that the server holds a request for this partition.
    pub fn register_waiter(&mut self, context: &mut Context) {
        self.has_waiter = true;
        self.request_tick(context);
    }

    /// Tells the server if its held requests can proceed, and returns whether any still wait.
    pub fn release_waiter(&mut self, context: &mut Context) -> bool {
        if !self.has_waiter {
            return false;
        }
        let is_ready = match self.role {
            Role::Primary(_) => {
                self.refresh_lease(context, context.clock.now) && self.has_write_capacity(context)
            }
            _ => !self.is_primary_silent(context),
        };
        if is_ready {
            self.has_waiter = false;
            context.notify_server(Notification::RouteChanged(self.partition));
        }
        !is_ready
    }

    /// Runs the replica's timers, and returns whether it needs another tick.
    pub fn run_tick(&mut self, context: &mut Context) -> bool {
        let has_role_work = match self.role {
            Role::Primary(_) => self.run_primary_tick(context),
            Role::Follower(_) => self.run_follower_tick(context),
            Role::Detached => false,
        };
        if let Some(proposal) = &mut self.proposal {
            context.manager.retransmit_proposal(proposal, context.clock.run_time);
        }
        self.release_waiter(context) || has_role_work || self.proposal.is_some()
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
        self.slots.get(partition as usize)?.as_deref()
    }

    #[inline]
    pub fn get_mut(&mut self, partition: PartitionId) -> Option<&mut Replica> {
        self.slots.get_mut(partition as usize)?.as_deref_mut()
    }

    pub fn create_replica(&mut self, partition: PartitionId) -> &mut Replica {
        let index = partition as usize;
        self.slots.resize_with(self.slots.len().max(index + 1), || None);
        self.partitions.insert(partition);
        self.slots[index].insert(Box::new(Replica { partition, ..Replica::default() }))
    }

    pub fn remove_replica(&mut self, partition: PartitionId) {
        self.partitions.remove(&partition);
        self.slots[partition as usize] = None;
    }

    pub fn get_count(&self) -> usize {
        self.partitions.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.partitions.iter().filter_map(|&partition| self.get(partition))
    }

    pub fn visit_all(&mut self, mut visit: impl FnMut(&mut Replica)) {
        for &partition in &self.partitions {
            visit(self.slots[partition as usize].as_mut().expect("listed partition has a replica"));
        }
    }
}
