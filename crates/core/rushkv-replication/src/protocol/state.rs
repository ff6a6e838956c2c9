//! The state of one replica that does not depend on its role.

use rushkv_types::extension::Extensions;
use rushkv_types::storage::is_continued_payload;
use rushkv_types::superseded::SupersessionReason;
use rushkv_types::{Configuration, EntryId, Epoch, Instant, PartitionId, ReplicaId, Version};

use super::context::Context;
use super::lease::Fence;
use super::messages::{Envelope, Message};
use super::peers::PeerIndex;
use crate::clock::RunTime;
use crate::cluster::manager_link::OpenProposal;
use crate::health::backoff::Backoff;
use crate::snapshot::digest::DigestState;
use crate::storage::catalog::LogStart;
use crate::storage::copy_origin::{UnverifiedCopy, record_origin};
use crate::storage::entries::EntryLog;
use crate::storage::shared_log::{LogRecord, SyncMark};
use crate::{Arrival, CommittedEntries, Notification};

/// The state of a replica whose server has a backup's cache.
#[derive(Default)]
pub(crate) struct BackupCache {
    pub expires_at: RunTime,
    /// The latest round for which a primary has been asked, and when.
    pub requested_round: u64,
    pub requested_at: RunTime,
    /// The replica has committed everything that had committed when a read up to this round arrived.
    pub confirmed_round: u64,
}

#[derive(Default)]
pub(crate) struct ReplicaState {
    pub partition: PartitionId,
    pub id: ReplicaId,
    pub log: EntryLog,
    pub log_generation: u64,
    pub durable_version: Version,
    pub commit_version: Version,
    /// The last version that the engine holds. On a log replica, it is the version at which the log starts.
    pub applied_version: Version,
    /// The applied version once the checkpoint in flight, if any, has been written.
    pub applying_version: Version,
    /// Present on a log replica.
    pub log_start: Option<LogStart>,
    /// The record that gives a log replica its snapshot is not synced yet.
    pub is_attaching: bool,
    /// The latest recovery with data loss that this replica's history includes.
    pub recovery_epoch: Epoch,
    /// Stored with the catalog record, from feature version 1 on.
    pub extensions: Extensions,
    /// Why the replica is known to differ from its partition. `extensions` has the same value.
    pub divergence: Option<SupersessionReason>,
    /// The catalog record is out of date.
    pub is_dirty: bool,
    /// The epoch of the configuration that the role reflects.
    pub epoch: Epoch,
    pub primary_epoch: Epoch,
    /// One for each former primary that this replica has followed.
    pub fences: Vec<Fence>,
    /// The change that this replica currently asks for.
    pub proposal: Option<Box<OpenProposal>>,
    pub failover_backoff: Backoff,
    pub digest: DigestState,
    pub size_bytes: u64,
    /// The size of the payloads in its retained log at the latest checkpoint.
    pub retained_bytes: u64,
    /// The reads that it has answered as a backup since the last report.
    pub backup_read_count: u64,
    /// Present while the server has a cache of this replica, and does not serve it as the primary.
    pub cache: Option<BackupCache>,
    pub last_backup_read: Option<(Instant, EntryId)>,
    /// The last entry that this server appended before a demotion, while its outcome is unknown.
    pub unresolved_entry: Option<EntryId>,
    pub needs_review: bool,
    /// The partition is in [`Context::header_waiters`].
    pub is_awaiting_header: bool,
    /// The partition is in [`Context::confirmation_waiters`].
    pub is_awaiting_confirmation: bool,
}

impl ReplicaState {
    pub fn get_configuration<'a>(&self, context: &'a Context) -> &'a Configuration {
        &context.map.partitions[self.partition]
    }

    /// Returns whether this replica's history predates a recovery that accepted data loss, or has diverged.
    #[inline]
    pub fn is_obsolete(&self, context: &Context) -> bool {
        self.get_configuration(context).recovery_epoch > self.recovery_epoch || self.divergence.is_some()
    }

    /// Returns whether this incarnation is a member that has all the data of the partition. A configuration lists
    /// incarnation 0 for a log that counts for nothing, and a process has that incarnation until it has registered.
    pub fn is_full_member(&self, context: &Context) -> bool {
        self.get_configuration(context).iter_members().any(|member| member == context.member)
            && context.member.incarnation != 0
            && !self.is_log_replica()
            && !self.is_obsolete(context)
    }

    /// Returns what a cache needs in order to reach the committed `version`.
    pub fn describe_entries(&self, version: Version) -> CommittedEntries {
        let (partition, applied_version) = (self.partition, self.applied_version);
        let entries = self.log.get_range(applied_version, version);
        CommittedEntries { partition, replica: self.id, applied_version, entries }
    }

    /// Returns the last committed version that is not inside a write of several entries.
    pub fn find_last_complete_version(&self) -> Version {
        let is_complete = |&version: &Version| {
            !self.log.get_entry(version).is_some_and(|entry| is_continued_payload(entry.1))
        };
        let mut versions = self.applied_version.iter_through(self.commit_version);
        versions.rfind(is_complete).unwrap_or(self.applied_version)
    }

    /// Returns whether the log includes `entry`, which is an entry of the current primary.
    #[inline]
    pub fn contains_entry(&self, context: &Context, entry: EntryId) -> bool {
        if self.is_obsolete(context) {
            return false;
        }
        // `check_message` has compared `entry` with the committed entries.
        entry.version <= self.commit_version || self.log.get_id(entry.version) == Some(entry)
    }

    /// Starts a new log at `applied` under the replica id `id`, and releases the previous data, if any.
    pub fn install_state(
        &mut self,
        context: &mut Context,
        id: ReplicaId,
        applied: EntryId,
        recovery: Epoch,
        origin: UnverifiedCopy,
    ) {
        if self.log_generation != 0 {
            self.release_data(context);
        }
        self.set_divergence(context, None);
        record_origin(&mut self.extensions, applied, origin);
        (self.id, self.recovery_epoch, self.log_start) = (id, recovery, None);
        self.restart_log(context, applied);
        let record =
            LogRecord::Install { partition: self.partition, replica: id, applied, recovery_epoch: recovery };
        self.write_record(context, &record, &origin.encode_payload());
    }

    /// Replaces the log with an empty one that follows `base`. The caller must write a record that does the same.
    pub fn restart_log(&mut self, context: &mut Context, base: EntryId) {
        self.close_cache(context);
        self.log = EntryLog::new(base);
        self.log_generation = context.log.start_generation();
        self.durable_version = Version::NONE;
        self.commit_version = base.version;
        self.applied_version = base.version;
        self.applying_version = base.version;
        self.digest = DigestState::default();
    }

    #[inline]
    pub fn append_entry(&mut self, context: &mut Context, epoch: Epoch, payload: &[u8]) -> EntryId {
        let entry = self.log.push_entry(epoch, payload);
        let record =
            LogRecord::Append { partition: self.partition, entry, commit_version: self.commit_version };
        self.write_record(context, &record, payload);
        entry
    }

    /// Drops the entries after `version`. The next appended entry makes that durable.
    pub fn truncate_log(&mut self, context: &mut Context, version: Version) {
        assert!(version >= self.commit_version, "partition {} truncates committed entries", self.partition);
        tracing::debug!(partition = self.partition.0, version = version.0, "truncating a divergent tail");
        context.count_event("replication_tail_truncated");
        self.keep_abandoned_tail(context);
        self.log.truncate_after(version);
        self.durable_version = self.durable_version.min(version);
        self.log_generation = context.log.start_generation();
    }

    #[inline]
    pub fn write_record(&mut self, context: &mut Context, record: &LogRecord, payload: &[u8]) {
        let version = self.log.get_last().version;
        let mark = SyncMark { partition: self.partition, generation: self.log_generation, version };
        let byte_count = context.log.append_record(record, payload, mark, context.clock.run_time);
        let checkpoint = &mut context.checkpoint;
        if matches!(record, LogRecord::Append { .. }) && is_continued_payload(payload) {
            let ended_bytes = checkpoint.incomplete_writes.record_entry(
                self.partition,
                version,
                byte_count,
                context.clock.run_time,
            );
            checkpoint.record_ended_write(ended_bytes, &context.settings);
        } else {
            checkpoint.logged_bytes += byte_count;
        }
        self.is_dirty = true;
    }

    #[inline]
    pub fn set_commit_version(&mut self, context: &mut Context, version: Version) {
        let previous_version = std::mem::replace(&mut self.commit_version, version);
        if self.cache.is_some() {
            self.announce_payloads(context, previous_version);
        }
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
        context.peers.queue_message(peer, &self.build_envelope(message));
    }

    #[inline]
    pub fn build_envelope<'a>(&self, message: Message<'a>) -> Envelope<'a> {
        Envelope { partition: self.partition, primary_epoch: self.primary_epoch, message }
    }

    /// Makes the next tick reconsider the replica's membership.
    pub fn request_review(&mut self, context: &mut Context) {
        self.needs_review = true;
        self.request_tick(context);
    }

    /// Makes the next tick visit this replica.
    #[inline]
    pub fn request_tick(&self, context: &mut Context) {
        context.watched.add_partition(self.partition);
    }

    /// Makes the server retry its held reads at the next tick or confirmation by the manager. It asks the manager to
    /// confirm the read of `arrival`, if there is one.
    pub fn await_confirmation(&mut self, context: &mut Context, arrival: Option<Arrival>) {
        arrival.inspect(|arrival| context.confirmation.request_round(arrival.round));
        if !std::mem::replace(&mut self.is_awaiting_confirmation, true) {
            context.confirmation_waiters.push(self.partition);
        }
    }

    /// Makes the next frame that extends a lease or may end a fence visit this replica.
    pub fn await_header(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_awaiting_header, true) {
            context.header_waiters.push(self.partition);
        }
        self.request_tick(context);
    }
}
