//! Reads at a full member that does not serve: a backup, or a new primary before its reconciliation.
//!
//! It holds no lease, so each read needs a confirmation that was requested after its arrival. Either one suffices:
//!
//! - A reconciled primary whose lease covers the request names its last committed entry. Once the member has committed
//!   that entry, it has every write that was acknowledged before the read arrived.
//! - The manager shows that the member's map is complete. Every such write is then in the member's log, so the committed
//!   state is right for the keys that no later entry touches.
//!
//! The server answers from a cache, which follows the commits while it is in use.

use rushkv_types::{Duration, EntryId, Version};

use super::context::Context;
use super::follower::Follower;
use super::messages::Message;
use super::peers::PeerIndex;
use super::primary::Primary;
use super::state::{BackupCache, ReplicaState};
use crate::{Arrival, Notification};

/// How long a cache is kept after a read that any member may answer, or after the news of a planned promotion.
pub(crate) const LONG_CACHE_LIFETIME: Duration = Duration::from_secs(10);
/// The same after a sign of a silent primary. Most of these are false, and a cache applies every write once more.
pub(crate) const SHORT_CACHE_LIFETIME: Duration = Duration::from_secs(1);

impl ReplicaState {
    /// Makes the server keep a cache of this full member for at least `lifetime`.
    pub fn use_cache(&mut self, context: &mut Context, lifetime: Duration) -> &mut BackupCache {
        if self.cache.is_none() {
            let version = self.find_last_complete_version();
            context.count_event("replication_backup_cache_opened");
            context.notify_server(Notification::BackupOpened(self.describe_entries(version)));
            self.announce_payloads(context, version);
        }
        let cache = self.cache.get_or_insert_default();
        cache.expires_at = cache.expires_at.max(context.get_run_time() + lifetime);
        cache
    }

    /// Passes the committed entries after `version` to the server's cache.
    pub fn announce_payloads(&self, context: &mut Context, version: Version) {
        for (version, payload) in self.log.iter_payloads(version, self.commit_version) {
            let (partition, payload) = (self.partition, payload.to_vec());
            context.notify_server(Notification::BackupCommitted { partition, version, payload });
        }
    }

    pub fn close_cache(&mut self, context: &mut Context) {
        if self.cache.take().is_some() {
            context.notify_server(Notification::BackupClosed(self.partition));
        }
    }

    pub fn close_idle_cache(&mut self, context: &mut Context) {
        if self.cache.as_ref().is_some_and(|cache| context.get_run_time() >= cache.expires_at) {
            self.close_cache(context);
        }
    }
}

impl Follower {
    /// Lets the first backup of an unreachable primary build its cache.
    pub fn prepare_failover(&self, state: &mut ReplicaState, context: &mut Context) {
        if self.succession_index == Some(0) && state.is_full_member(context) {
            state.use_cache(context, SHORT_CACHE_LIFETIME);
        }
    }

    /// Asks the primary to confirm the read of `arrival`, unless a recent request covers it.
    pub fn request_confirmation(&self, state: &mut ReplicaState, context: &mut Context, arrival: Arrival) {
        let (round, now, timeout) =
            (context.round, context.get_run_time(), context.get_answer_timeout(self.primary));
        let cache = state.cache.as_mut().expect("a read has opened the cache");
        if cache.requested_round < arrival.round || now - cache.requested_at >= timeout * 2 {
            (cache.requested_round, cache.requested_at) = (round, now);
            state.send_message(context, self.primary, Message::ConfirmationRequest { round });
        }
    }

    /// Processes the news that `entry` has committed, which confirms the reads up to `round`.
    #[inline]
    pub fn handle_commit(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        entry: EntryId,
        round: u64,
    ) {
        if !state.contains_entry(context, entry) {
            return;
        }
        self.record_match(state, context, entry.version, entry.version);
        if let Some(cache) = state.cache.as_mut().filter(|cache| cache.confirmed_round < round) {
            cache.confirmed_round = round.min(cache.requested_round);
            context.notify_server(Notification::RouteChanged(state.partition));
        }
    }
}

impl Primary {
    /// Confirms the reads of the follower at `index` up to `round`, as soon as the lease covers this moment.
    pub fn handle_confirmation_request(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        index: usize,
        round: u64,
    ) {
        let follower = &mut self.followers[index];
        follower.reading_until = context.get_run_time() + context.settings.timeouts.idle_timeout;
        // The older request stays, so that a stream of requests cannot outrun the renewals.
        follower.held_rounds.truncate(1);
        follower.held_rounds.push((round, context.clock.now));
        self.confirm_held_rounds(state, context);
    }

    /// Answers the followers' requests that the lease covers.
    pub fn confirm_held_rounds(&mut self, state: &mut ReplicaState, context: &mut Context) {
        for index in 0..self.followers.len() {
            while let Some(&(round, arrival)) = self.followers[index].held_rounds.first()
                && self.require_lease(state, context, arrival)
            {
                self.followers[index].held_rounds.remove(0);
                state.send_commit(context, self.followers[index].peer, round, true);
            }
        }
    }

    /// Tells the members about a commit, which shrinks the set of keys that they could not answer without this primary.
    /// The news rides on the next frame, unless the member answers reads.
    #[inline]
    pub fn announce_commit(&self, state: &ReplicaState, context: &mut Context) {
        for follower in self.iter_required() {
            state.send_commit(context, follower.peer, 0, context.get_run_time() < follower.reading_until);
        }
    }
}

impl ReplicaState {
    #[inline]
    fn send_commit(&self, context: &mut Context, peer: PeerIndex, round: u64, is_urgent: bool) {
        let entry = self.log.get_id(self.commit_version).expect("the commit point is in the log");
        context.peers.defer_message(peer, &self.build_envelope(Message::Commit { entry, round }));
        if is_urgent {
            context.peers.queue_frame(peer);
        }
    }
}
