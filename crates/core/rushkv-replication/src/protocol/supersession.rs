//! The rule that a server never destroys data which its partition may lack.
//!
//! A replica is *obsolete* after a forced recovery from another log, or once it has *diverged*: it is known to differ from
//! the partition's history. It acknowledges nothing and needs a snapshot. Whatever then replaces or drops it first makes
//! it a superseded replica, which only an operator discards.
//!
//! A recovery from two restarted members can lack entries of the third, so the configuration names the end of the
//! recovered log. If the third knows that one of its later entries is committed, it has diverged. Otherwise it keeps
//! only those entries. A failover keeps nothing, because a verified member has every acknowledged entry.

use rushkv_types::superseded::{RecoveryPoints, RemovedSlots, SupersededReplica, SupersessionReason};
use rushkv_types::{EntryId, FeatureVersion, ReplicaId, Version};

use super::context::Context;
use super::state::ReplicaState;
use crate::storage::entries::EntryRange;
use crate::storage::shared_log::LogRecord;
use crate::storage::superseded::SupersededUpdate;

impl Context {
    /// Returns whether the store may use the formats of superseded replicas.
    pub fn can_supersede_replicas(&self) -> bool {
        self.get_feature_version() >= FeatureVersion::V1
    }
}

impl ReplicaState {
    /// Makes this replica obsolete, also across restarts from the next checkpoint on. A primary must hand over first.
    pub fn mark_diverged(&mut self, context: &mut Context, reason: SupersessionReason) {
        if self.divergence.is_none() {
            tracing::error!(
                partition = self.partition.0,
                ?reason,
                "the replica has diverged from its partition"
            );
            context.count_event("replication_replica_diverged");
            self.set_divergence(context, Some(reason));
            self.close_cache(context);
        }
    }

    pub(super) fn set_divergence(&mut self, context: &mut Context, divergence: Option<SupersessionReason>) {
        if std::mem::replace(&mut self.divergence, divergence) != divergence {
            match divergence {
                Some(reason) => self.extensions.set(&reason),
                None => {
                    self.extensions.remove::<SupersessionReason>();
                    self.extensions.remove::<RemovedSlots>();
                }
            }
            (self.is_dirty, context.checkpoint.is_requested) = (true, true);
        }
    }

    /// Marks the replica as diverged if a recovery without this store has lost one of its committed entries.
    pub fn check_recovery_points(&mut self, context: &mut Context) {
        if self.log.get_id(self.commit_version).is_some_and(|entry| self.is_entry_abandoned(context, entry)) {
            self.mark_diverged(context, SupersessionReason::MissedRecovery);
        }
    }

    fn is_entry_abandoned(&self, context: &Context, entry: EntryId) -> bool {
        let configuration = self.get_configuration(context);
        let points = configuration.extensions.get::<RecoveryPoints>();
        let points = points.expect("the extension is validated with the map").unwrap_or_default().0;
        // After a forced recovery, the whole replica is obsolete.
        let mut points = points.iter().filter(|point| point.epoch > configuration.recovery_epoch);
        points.any(|point| point.member.store == context.member.store && point.abandons_entry(entry))
    }

    /// Returns whether this replica is obsolete, and has data that [`Self::release_data`] would keep.
    pub fn has_obsolete_data(&self, context: &Context) -> bool {
        context.can_supersede_replicas()
            && context.map.find_configuration(self.partition).is_some()
            && self.is_obsolete(context)
            && (self.applying_version > Version::NONE
                || has_writes(&self.log.collect_whole_writes(self.applying_version).0))
    }

    /// Precedes the end of this replica, and deletes its engine keys unless they become a superseded replica.
    pub fn release_data(&mut self, context: &mut Context) {
        let is_obsolete = self.divergence.is_some() || self.is_obsolete(context);
        let reason = self.divergence.unwrap_or(SupersessionReason::ForcedRecovery);
        if !is_obsolete {
            self.keep_abandoned_tail(context);
        } else if self.log_start.is_some() {
            self.keep_log(context, reason);
        }
        if !(is_obsolete && self.keep_data(context, reason)) {
            context.checkpoint.retire_replica(self.id);
        }
    }

    /// Precedes the loss of the uncommitted entries, and keeps them if a recovery without this store has abandoned them.
    pub fn keep_abandoned_tail(&mut self, context: &mut Context) {
        if self.is_entry_abandoned(context, self.log.get_last()) {
            self.keep_entries(
                context,
                SupersessionReason::MissedRecovery,
                self.find_last_complete_version(),
                true,
            );
        }
    }

    /// Precedes the loss of the log of this log replica.
    pub fn keep_log(&mut self, context: &mut Context, reason: SupersessionReason) {
        self.keep_entries(context, reason, self.applied_version, false);
    }

    fn keep_entries(
        &mut self,
        context: &mut Context,
        reason: SupersessionReason,
        after: Version,
        is_unconfirmed: bool,
    ) {
        let (entries, last_entry) = self.log.collect_whole_writes(after);
        if context.can_supersede_replicas() && has_writes(&entries) {
            let replica = self.describe_superseded(context.allocate_replica_id(), reason, last_entry);
            let replica = SupersededReplica { log_start: Some(after), is_unconfirmed, ..replica };
            self.record_supersession(context, SupersededUpdate { replica, entries });
        }
    }

    /// Supersedes the engine keys, with the entries that continue them, and returns whether there was anything to keep.
    fn keep_data(&mut self, context: &mut Context, reason: SupersessionReason) -> bool {
        let (stored_version, (entries, last_entry)) = match self.log_start {
            Some(start) => (start.stored_entry.version, (EntryRange::default(), start.stored_entry)),
            // The checkpoint in flight is written first.
            None => (self.applying_version, self.log.collect_whole_writes(self.applying_version)),
        };
        let is_kept =
            context.can_supersede_replicas() && (stored_version > Version::NONE || has_writes(&entries));
        if is_kept {
            let replica = self.describe_superseded(self.id, reason, last_entry);
            self.record_supersession(context, SupersededUpdate { replica, entries });
        }
        is_kept
    }

    fn describe_superseded(
        &self,
        id: ReplicaId,
        reason: SupersessionReason,
        last_entry: EntryId,
    ) -> SupersededReplica {
        SupersededReplica {
            id,
            partition: self.partition,
            reason,
            log_start: None,
            last_entry,
            is_unconfirmed: false,
        }
    }

    fn record_supersession(&mut self, context: &mut Context, update: SupersededUpdate) {
        let replica = update.replica;
        if replica.is_unconfirmed {
            tracing::info!(?replica, "keeping the uncommitted end of a log");
            context.count_event("replication_tail_superseded");
        } else {
            tracing::warn!(?replica, "keeping a superseded replica; see `rushkv admin superseded`");
            context.count_event("replication_replica_superseded");
            context.checkpoint.unstored_superseded_count += 1;
        }
        self.write_record(context, &LogRecord::Supersede(replica), &[]);
        context.checkpoint.superseded.push(update);
        context.checkpoint.is_requested = true;
    }
}

fn has_writes(entries: &EntryRange) -> bool {
    entries.iter_entries().any(|(_, payload)| !payload.is_empty())
}
