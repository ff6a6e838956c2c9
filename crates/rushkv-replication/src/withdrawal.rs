//! Lets a partition serve again when no manager decides a proposal for a new primary.
//!
//! Such a proposal ends the primary's lease first, so that the new primary can serve as soon as it is appointed. If it
//! stays undecided, its proposer *withdraws* it. The managers may still commit it, or may have done so already, so the
//! primary resumes only when every backup has confirmed the withdrawal.
//!
//! A backup that has confirmed, and then learns of a new primary, revokes its lease and keeps a [`Fence`] until that
//! lease has expired. As a primary, it neither commits nor admits a learner during a fence, unless the former primary
//! has acknowledged its appointment. Every later primary is such a backup, was admitted after a fence, or has restarted.
//! See `journal/role-changes.md`.

use rushkv_types::{Duration, Epoch, Member};

use crate::clock::RunTime;
use crate::context::Context;
use crate::messages::Message;
use crate::primary::Progress;
use crate::replica::{Replica, Role};

/// The time from a withdrawal to the next role swap. It outlasts a manager leader that has lost its quorum.
const SWAP_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The time for which a former primary may still serve on a lease from this replica.
pub(crate) struct Fence {
    former_primary: Member,
    deadline: RunTime,
}

impl Replica {
    fn is_proposal_overdue(&self, context: &Context) -> bool {
        let timeout = context.settings.grace_period / 2 + context.health.link.slack;
        self.proposal.as_ref().is_some_and(|open| context.get_run_time() - open.opened_at >= timeout)
    }

    /// Withdraws the primary's overdue proposal of a successor, and asks the backups to confirm a withdrawal. Returns
    /// whether a confirmation is outstanding.
    pub fn drive_withdrawal(&mut self, context: &mut Context) -> bool {
        let (now, epoch) = (context.get_run_time(), self.epoch);
        let is_due = self.is_proposal_overdue(context) && context.health.unfit_since.is_none();
        let primary = self.role.expect_primary();
        if primary.is_resigning && is_due {
            tracing::debug!(partition = self.partition, epoch, "withdrawing the proposal of a successor");
            context.count_event("replication_resignation_withdrawn");
            self.proposal = None;
            (primary.is_resigning, primary.is_withdrawing) = (false, true);
            (primary.successor, primary.next_swap_at) = (None, now + SWAP_RETRY_DELAY);
        }
        if !primary.is_withdrawing {
            return false;
        }
        let is_unconfirmed =
            |follower: &&Progress| follower.is_required() && follower.withdrawn_epoch != epoch;
        let unconfirmed: Vec<_> =
            primary.followers.iter().filter(is_unconfirmed).map(|backup| backup.peer).collect();
        primary.is_withdrawing = !unconfirmed.is_empty();
        for &peer in &unconfirmed {
            if !context.peers[peer].is_silent(now, &context.settings) {
                self.send_message(context, peer, Message::Withdrawal { epoch });
            }
        }
        !unconfirmed.is_empty()
    }

    /// Starts the withdrawal of a backup's failover, which was proposed at `epoch`.
    pub fn handle_withdrawal_request(&mut self, context: &mut Context, index: usize, epoch: Epoch) {
        if epoch == self.epoch {
            let primary = self.role.expect_primary();
            (primary.is_withdrawing, primary.next_swap_at) =
                (true, context.get_run_time() + SWAP_RETRY_DELAY);
            // The backup drops its proposal only on a further `Message::Withdrawal`.
            primary.followers[index].withdrawn_epoch = 0;
            self.request_review(context);
        }
    }

    /// Handles a message of the primary on a backup that has proposed itself, and so acknowledges nothing.
    pub fn handle_message_as_proposer(&mut self, context: &mut Context, message: &Message<'_>) {
        if !self.is_proposal_overdue(context) || self.is_primary_silent(context) {
            return;
        }
        match *message {
            Message::Probe { .. } => {
                let primary = self.role.expect_follower().primary;
                self.send_message(context, primary, Message::WithdrawalRequest { epoch: self.epoch });
            }
            Message::Withdrawal { epoch } if epoch == self.epoch => {
                tracing::debug!(partition = self.partition, epoch, "withdrawing the failover");
                context.count_event("replication_failover_withdrawn");
                self.proposal = None;
                self.confirm_withdrawal(context, epoch);
            }
            _ => {}
        }
    }

    /// Promises a fence if the configuration of `epoch` is the last one of the current primary.
    pub fn confirm_withdrawal(&mut self, context: &mut Context, epoch: Epoch) {
        self.withdrawn_epoch = self.withdrawn_epoch.max(epoch);
        let primary = self.role.expect_follower().primary;
        self.send_message(context, primary, Message::WithdrawalConfirmed { epoch });
    }

    /// Keeps the promise of [`Self::confirm_withdrawal`]. Call it before the replica adopts the epoch of a new primary.
    pub fn fence_former_primary(&mut self, context: &mut Context) {
        let Role::Follower(follower) = &self.role else { return };
        if self.withdrawn_epoch < self.epoch {
            return;
        }
        context.count_event("replication_former_primary_fenced");
        // The beacons of the pair would otherwise keep renewing the lease.
        context.peers.start_generation(follower.primary);
        let peer = &context.peers[follower.primary];
        self.fences.retain(|fence| context.get_run_time() < fence.deadline);
        let deadline = peer.granted_at + context.settings.grace_period;
        self.fences.push(Fence { former_primary: peer.member, deadline });
    }

    /// Returns whether this replica is a primary, and a former primary may still be serving.
    pub fn is_fenced(&self, context: &Context) -> bool {
        let Role::Primary(primary) = &self.role else { return false };
        self.fences.iter().any(|fence| {
            let has_released = |follower: &Progress| {
                context.peers[follower.peer].member == fence.former_primary
                    && follower.acknowledged.epoch != 0
            };
            context.get_run_time() < fence.deadline && !primary.followers.iter().any(has_released)
        })
    }
}
