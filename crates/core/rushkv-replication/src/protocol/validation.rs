//! Checks of a decoded peer message against the replica that it addresses.
//!
//! A message that no correct peer sends is an error here, so that the handlers can assert their invariants.

use rushkv_types::EntryId;
use rushkv_types::storage::StorageError;
use rushkv_types::superseded::SupersessionReason;

use super::context::Context;
use super::messages::Message;
use super::replica::{Replica, Role};
use crate::storage::entries::MAX_VERSION;

impl Replica {
    /// Returns whether `message`, which carries this replica's `primary_epoch`, may be handled.
    #[inline]
    pub fn check_message(&mut self, context: &mut Context, message: &Message<'_>) -> bool {
        match (&self.role, message) {
            (Role::Primary(_), Message::Acknowledge(progress)) => {
                progress.durable_version <= progress.matched_version
                    && progress.matched_version <= self.state.log.get_last().version
            }
            (Role::Follower(_), &Message::Prepare { previous, epoch, .. }) => {
                previous.epoch <= epoch
                    && self.check_entry(context, previous)
                    && self.check_entry(context, EntryId { epoch, version: previous.version + 1 })
            }
            (
                Role::Follower(_),
                &(Message::Probe { previous, .. }
                | Message::StartLog { base: previous }
                | Message::Commit { entry: previous, .. }),
            ) => self.check_entry(context, previous),
            (Role::Follower(_), Message::SnapshotOffer(offer)) => self.check_entry(context, offer.last_entry),
            _ => true,
        }
    }

    /// Checks an entry of the primary. If it contradicts a committed one, the replica has diverged.
    #[inline]
    fn check_entry(&mut self, context: &mut Context, entry: EntryId) -> bool {
        if entry.version > self.state.commit_version {
            return entry.epoch <= self.state.primary_epoch && entry.version <= MAX_VERSION;
        }
        let Some(committed) = self.state.log.find_conflict(entry) else { return true };
        if self.state.is_obsolete(context) {
            return true;
        }
        let message = format!(
            "partition {} committed {committed:?}, but its primary has {entry:?}",
            self.state.partition
        );
        if context.can_supersede_replicas() {
            tracing::error!("{message}");
            self.state.mark_diverged(context, SupersessionReason::ConflictingEntry);
            return true;
        }
        let message =
            format!("{message}; keep this data directory, which may have the only copy of those writes");
        context.fail_store(StorageError::Corrupt(message));
        false
    }
}
