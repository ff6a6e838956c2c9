//! Prepares the next primary of a partition while the current one still serves.
//!
//! Before a planned change, the primary sends its successor a hint, which only the servers understand, and waits
//! until the successor has built its cache. A backup whose primary has gone silent prepares without a hint. None of
//! this affects safety: after a lost message or a timeout, the change proceeds with a cold cache.

use rushkv_types::{Duration, PartitionId, Version};

use crate::clock::RunTime;
use crate::context::Context;
use crate::messages::Message;
use crate::peers::PeerIndex;
use crate::replica::{Replica, Role};
use crate::{Notification, Replicator};

/// How long a role swap waits for its successor.
pub(crate) const SWAP_PREPARATION_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a stopping server, which must hand over all its partitions within a few seconds.
pub(crate) const HANDOVER_PREPARATION_TIMEOUT: Duration = Duration::from_millis(500);
/// A follower keeps what it has prepared for at least this long.
const PREPARATION_LIFETIME: Duration = Duration::from_millis(2500);

/// The follower that a primary has asked to prepare.
#[derive(Clone, Copy)]
pub(crate) struct Successor {
    peer: PeerIndex,
    asked_at: RunTime,
    is_ready: bool,
    /// The empty entry whose commit shows that the disks of all members work.
    test_version: Option<Version>,
}

impl Replica {
    /// Returns whether the role may pass to `peer` now. If not, it sees to it that `peer` prepares.
    pub fn prepare_successor(&mut self, context: &mut Context, peer: PeerIndex, timeout: Duration) -> bool {
        let (now, primary) = (context.get_run_time(), self.role.expect_primary());
        if !primary.is_reconciled {
            return true;
        }
        match primary.successor.filter(|successor| successor.peer == peer) {
            Some(successor) if successor.is_ready => return true,
            Some(successor) if now - successor.asked_at >= timeout => {
                context.count_event("replication_successor_unprepared");
                return true;
            }
            None if context.swap_pacer.acquire_start() => {
                primary.successor =
                    Some(Successor { peer, asked_at: now, is_ready: false, test_version: None });
                context.notify_server(Notification::SuccessorChosen(self.partition));
            }
            _ => {}
        }
        false
    }

    /// Returns whether an entry that follows the successor's preparation has committed, and appends it at first. A new
    /// primary answers no read until all members have synced an entry, so a stalled member must be evicted before.
    pub fn test_members(&mut self, context: &mut Context) -> bool {
        let next_version = self.log.get_last().version + 1;
        if let Some(Successor { test_version: version @ None, .. }) =
            &mut self.role.expect_primary().successor
        {
            *version = Some(next_version);
            self.append_as_primary(context, &[]);
        }
        self.has_tested_members()
    }

    /// Returns whether the entry of [`Self::test_members`] has committed.
    #[inline]
    pub fn has_tested_members(&mut self) -> bool {
        let test_version = self.role.expect_primary().successor.and_then(|successor| successor.test_version);
        test_version.is_some_and(|version| version <= self.commit_version)
    }

    pub fn handle_successor_ready(&mut self, context: &mut Context, peer: PeerIndex) {
        let successor = self.role.expect_primary().successor.as_mut();
        if let Some(successor) = successor.filter(|successor| successor.peer == peer) {
            successor.is_ready = true;
            // Waiting for the next tick would gather the changes of several partitions into a burst.
            self.review_membership(context);
        }
    }

    /// Tells the server of a backup that it is likely to become the primary.
    pub fn prepare_promotion(&mut self, context: &mut Context, hint: &[u8]) {
        let follower = self.role.expect_follower();
        if follower.succession_index.is_some() {
            follower.prepared_at = Some(context.get_run_time());
            context.notify_server(Notification::PromotionExpected {
                partition: self.partition,
                replica: self.id,
                applied_version: self.applied_version,
                entries: self.log.get_range(self.applied_version, self.commit_version),
                hint: hint.to_vec(),
            });
        }
    }

    /// Prepares the first backup of a silent primary, unless it has just done so.
    pub fn prepare_failover(&mut self, context: &mut Context) {
        let (now, follower) = (context.get_run_time(), self.role.expect_follower());
        if follower.succession_index == Some(0)
            && follower.prepared_at.is_none_or(|prepared_at| now - prepared_at >= PREPARATION_LIFETIME)
        {
            self.prepare_promotion(context, &[]);
        }
    }
}

impl Replicator {
    /// Answers [`Notification::SuccessorChosen`]. The successor gets `hint` in [`Notification::PromotionExpected`].
    pub fn send_succession_hint(&mut self, partition: PartitionId, hint: &[u8]) {
        if let Some(replica) = self.replicas.get(partition)
            && let Role::Primary(primary) = &replica.role
            && let Some(successor) = primary.successor
        {
            replica.send_message(&mut self.context, successor.peer, Message::SuccessionHint(hint));
        }
    }

    /// Answers [`Notification::PromotionExpected`] once the server has prepared.
    pub fn confirm_preparation(&mut self, partition: PartitionId) {
        if let Some(replica) = self.replicas.get(partition)
            && let Role::Follower(follower) = &replica.role
        {
            tracing::debug!(partition, "prepared");
            replica.send_message(&mut self.context, follower.primary, Message::SuccessorReady);
        }
    }
}
