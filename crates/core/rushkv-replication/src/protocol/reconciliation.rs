//! The start of a primary's tenure.
//!
//! A new primary appends an empty entry, and serves once that entry commits. This commits its whole tail, and makes every
//! member durably drop whatever lay beyond.
//!
//! It neither commits nor admits a member during a *fence*: until each former primary that it has followed has
//! acknowledged the change, or the lease that it granted to that primary has expired. A former primary needs a grant
//! from every member, and a member that joins later does so after a fence. Any member may therefore become the primary
//! at any time, and may keep acknowledging and granting leases until it learns that it has.

use rushkv_types::Version;

use super::context::Context;
use super::lease::Fence;
use super::primary::Primary;
use super::state::ReplicaState;
use crate::Notification;

impl ReplicaState {
    /// Forgets the fences that have ended, and returns whether any remains.
    pub fn update_fences(&mut self, context: &mut Context) -> bool {
        let has_ended = |fence: &Fence| {
            let former_primary = context.peers.find_peer(fence.former_primary);
            fence.has_ended(
                context.clock.now,
                former_primary.map_or(0, |peer| context.peers[peer].map_revision),
            )
        };
        self.fences.retain(|fence| !has_ended(fence));
        !self.fences.is_empty()
    }

    /// Returns whether a fence lasts, and if so arranges for a visit at its end.
    pub fn await_fences(&mut self, context: &mut Context) -> bool {
        let is_fenced = self.update_fences(context);
        if let Some(deadline) = self.fences.iter().map(Fence::get_deadline).max() {
            context.wake_at = context.wake_at.min(deadline);
            self.await_header(context);
        }
        is_fenced
    }
}

impl Primary {
    /// Finishes the reconciliation if `synced_version`, which every member has synced, and the fences permit that.
    pub fn advance_reconciliation(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        synced_version: Version,
    ) {
        if synced_version < self.first_version || state.await_fences(context) {
            return;
        }
        tracing::debug!(partition = state.partition.0, version = synced_version.0, "reconciled");
        state.set_commit_version(context, synced_version);
        (self.is_reconciled, self.is_serving) =
            (true, state.log_start.is_none() && state.divergence.is_none());
        if self.is_serving {
            state.cache = None;
            context.notify_server(Notification::Promoted(state.describe_entries(synced_version)));
        }
        context.manager.request_report();
        // A former primary among the followers is waiting to answer its last writes.
        self.followers.iter_mut().for_each(|follower| follower.send_probe(state, context));
    }
}
