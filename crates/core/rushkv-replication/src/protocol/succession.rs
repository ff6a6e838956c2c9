//! Prepares the next primary of a partition while the current one still serves.
//!
//! Before a planned change, the primary sends its successor a hint, which only the servers understand, and waits
//! until the successor has filled its cache. None of this affects
//! safety: after a lost message or a timeout, the change proceeds with a cold cache.
//!
//! It then lets the open transactions of its clients finish, and begins no new one. A client library that learns the new
//! primary in the middle of a transaction would continue it there without its watches.

use rushkv_types::control::ChangeReason;
use rushkv_types::{Duration, StoreState};

use super::backup_reads::LONG_CACHE_LIFETIME;
use super::context::Context;
use super::follower::Follower;
use super::peers::PeerIndex;
use super::primary::{Primary, Successor};
use super::state::ReplicaState;
use crate::clock::RunTime;
use crate::health::policy::Change;
use crate::{Notification, TransactionToken};

/// How long a role swap waits for its successor.
const SWAP_PREPARATION_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a stopping server, which must hand over all its partitions within a few seconds.
const HANDOVER_PREPARATION_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a planned change waits for open transactions.
const TRANSACTION_DRAIN_TIMEOUT: Duration = Duration::from_millis(100);
/// How long it keeps new transactions waiting, which includes the manager's decision.
const TRANSACTION_PAUSE_TIMEOUT: Duration = Duration::from_millis(250);
/// The same two for published messages. Those of a request that the successor commits are lost, so the waits cover slow disks.
const PUBLICATION_DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const PUBLICATION_PAUSE_TIMEOUT: Duration = Duration::from_secs(4);

impl Primary {
    /// Returns whether `change` should be proposed now. Only a planned change of primary has to wait.
    pub fn prepare_change(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        change: &Change,
    ) -> bool {
        let is_swap = change.reason == ChangeReason::RoleSwap;
        let is_stopping = context.health.is_stopping && context.health.failure.is_none();
        let is_planned = is_swap || (is_stopping && change.reason == ChangeReason::Handover);
        let is_open = state.proposal.as_ref().is_some_and(|open| open.proposal.primary == change.primary);
        if !is_planned || is_open {
            return true;
        }
        let successor = context.peers.find_peer(change.primary).expect("the successor is a follower");
        if !is_swap {
            return self.prepare_successor(state, context, successor, HANDOVER_PREPARATION_TIMEOUT)
                && self.drain_transactions(context);
        }
        self.is_serving
            && context.is_manager_responsive()
            && self.prepare_successor(state, context, successor, SWAP_PREPARATION_TIMEOUT)
            && self.pass_barrier(state, context)
            && self.drain_transactions(context)
    }

    /// Returns whether this primary has begun to pass its role on for a role swap, a drain or a stop.
    /// Any other handover is the failover of an unfit primary.
    pub fn is_change_planned(&self, state: &ReplicaState, context: &Context) -> bool {
        let store = context.map.stores.get(&context.member.store);
        let is_leaving =
            context.health.is_stopping || store.is_some_and(|record| record.state == StoreState::Draining);
        let proposal = state.proposal.as_ref().map(|open| &open.proposal);
        let change = proposal.filter(|proposal| proposal.primary != context.member);
        self.successor.is_some_and(|successor| successor.draining_since.is_some())
            || change.is_some_and(|change| is_leaving || change.reason == ChangeReason::RoleSwap)
    }

    /// Returns whether no transaction is open and no message is unreleased, or the change has waited long enough for them.
    fn drain_transactions(&mut self, context: &Context) -> bool {
        let Some(successor) = &mut self.successor else { return true };
        let now = context.get_run_time();
        let duration = now - *successor.draining_since.get_or_insert(now);
        (duration >= TRANSACTION_DRAIN_TIMEOUT || !self.transaction_token.has_clones())
            && (duration >= PUBLICATION_DRAIN_TIMEOUT || !self.publication_token.has_clones())
    }

    /// Returns the token of a new transaction, or `None` while that must wait for a planned change.
    pub fn begin_transaction(&self, context: &Context) -> Option<TransactionToken> {
        (!self.is_draining_within(context, TRANSACTION_PAUSE_TIMEOUT)).then(|| self.transaction_token.clone())
    }

    /// The same for the messages of a request.
    pub fn begin_publication(&self, context: &Context) -> Option<TransactionToken> {
        (!self.is_draining_within(context, PUBLICATION_PAUSE_TIMEOUT)).then(|| self.publication_token.clone())
    }

    /// Returns whether a planned change has begun to drain the partition less than `timeout` ago.
    fn is_draining_within(&self, context: &Context, timeout: Duration) -> bool {
        let draining_since = self.successor.and_then(|successor| successor.draining_since);
        draining_since.is_some_and(|time| context.get_run_time() - time < timeout)
    }

    /// Holds new writes while the manager decides about a successor, which would discard those that it has not received.
    /// A manager that does not decide costs one pause.
    pub fn pause_writes(&mut self, context: &Context) {
        let (now, timeouts) = (context.get_run_time(), &context.settings.timeouts);
        if self.paused_until == RunTime::default() || now - self.paused_until >= timeouts.takeover_delay {
            self.paused_until = now + context.health.common_timeout * 2;
        }
    }

    /// Returns whether the role may pass to `peer` now. If not, it sees to it that `peer` prepares.
    fn prepare_successor(
        &mut self,
        state: &ReplicaState,
        context: &mut Context,
        peer: PeerIndex,
        timeout: Duration,
    ) -> bool {
        let now = context.get_run_time();
        match self.successor.filter(|successor| successor.peer == peer) {
            _ if !self.is_serving => return true,
            Some(successor) if successor.is_ready => return true,
            Some(successor) if now - successor.asked_at >= timeout => {
                context.count_event("replication_successor_unprepared");
                return true;
            }
            None if context.swap_pacer.acquire_start() => {
                self.successor = Some(Successor {
                    peer,
                    asked_at: now,
                    is_ready: false,
                    barrier_version: None,
                    draining_since: None,
                });
                context.record_activity(peer);
                context.notify_server(Notification::SuccessorChosen(state.partition));
            }
            _ => {}
        }
        false
    }

    /// Returns whether an entry that follows the successor's preparation has committed, and appends it at first. A new
    /// primary answers no read until all members have synced an entry, so a stalled member must be evicted before.
    fn pass_barrier(&mut self, state: &mut ReplicaState, context: &mut Context) -> bool {
        if let Some(Successor { barrier_version: version @ None, .. }) = &mut self.successor {
            *version = Some(state.log.get_last().version + 1);
            self.append_entry(state, context, &[]);
        }
        self.has_passed_barrier(state)
    }

    #[inline]
    pub fn has_passed_barrier(&self, state: &ReplicaState) -> bool {
        let barrier_version = self.successor.and_then(|successor| successor.barrier_version);
        barrier_version.is_some_and(|version| version <= state.commit_version)
    }

    pub fn handle_successor_ready(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        peer: PeerIndex,
    ) {
        if let Some(successor) = self.successor.as_mut().filter(|successor| successor.peer == peer) {
            successor.is_ready = true;
            // Waiting for the next tick would gather the changes of several partitions into a burst.
            self.review_membership(state, context);
        }
    }
}

impl Follower {
    /// Tells the server of a backup that it is about to become the primary.
    pub fn prepare_promotion(&self, state: &mut ReplicaState, context: &mut Context, hint: &[u8]) {
        if state.is_full_member(context) {
            state.use_cache(context, LONG_CACHE_LIFETIME);
            context.notify_server(Notification::PromotionExpected {
                partition: state.partition,
                hint: hint.to_vec(),
            });
        }
    }
}
