//! The lease of one partition, and the requests that wait for it.
//!
//! A read is *covered* if it arrived before the end of the lease from every required follower. No other primary had
//! committed anything at that time, so this primary's committed state is a correct answer at any later time. A read that
//! is not covered waits for a renewal, which costs one round trip. If a follower is late with it, the manager
//! confirms the read instead: this server is still the primary, so it has no successor.

use rushkv_types::{Duration, Instant};

use super::context::Context;
use super::peers::PeerIndex;
use super::primary::Primary;
use super::state::ReplicaState;
use crate::health::classifier::Health;
use crate::{Arrival, Notification};

/// A write needs no lease. It still waits if the last one ended this long before it arrived, because a primary that has
/// been replaced could not say for a long time whether the write was applied.
const WRITE_LEASE_MARGIN: Duration = Duration::from_millis(40);
/// A primary logs no entry, and so no expiry, once it has not heard the clock of a follower for this long.
const MAX_CLOCK_COMPARISON_AGE: Duration = Duration::from_millis(300);

/// Returns the time that the lease must cover for a write that arrived at `arrival`.
#[inline]
pub(crate) fn subtract_write_margin(arrival: Instant) -> Instant {
    Instant(arrival.0.saturating_sub(WRITE_LEASE_MARGIN.as_nanos() as u64))
}

impl Context {
    /// Keeps the renewals by `peer` going, and starts one unless a grant or a request covers `arrival`.
    #[inline]
    pub fn request_grant(&mut self, peer: PeerIndex, arrival: Instant) {
        self.record_activity(peer);
        let holder = &self.peers[peer].holder;
        if arrival >= holder.get_deadline() && !holder.has_requested(arrival) {
            self.peers.queue_probe(peer, &self.clock);
        }
    }

    /// Returns whether `peer` has answered a frame from after `arrival`, and otherwise probes it.
    #[inline]
    pub fn require_answer(&mut self, peer: PeerIndex, arrival: Instant) -> bool {
        let monitor = &self.peers[peer].monitor;
        if monitor.has_answered_since(arrival) {
            return true;
        }
        if monitor.needs_probe_since(arrival) {
            self.peers.queue_probe(peer, &self.clock);
        }
        self.record_activity(peer);
        false
    }
}

impl Primary {
    #[inline]
    pub fn compute_lease_deadline(&self, context: &Context) -> Instant {
        let deadlines =
            self.iter_required().map(|follower| context.peers[follower.peer].holder.get_deadline());
        deadlines.min().expect("a primary has a backup")
    }

    /// Returns whether the partition is open, and its lease can be renewed.
    pub fn is_available(&self, context: &Context) -> bool {
        self.is_serving
            && self.iter_required().all(|member| member.get_health(context) != Health::Unreachable)
    }

    /// Returns whether a read that arrived before the clock reading `arrival` is covered.
    #[inline]
    pub fn is_covered(&self, context: &Context, arrival: Instant) -> bool {
        self.is_serving && (arrival < self.lease_deadline || arrival < self.compute_lease_deadline(context))
    }

    /// Returns whether a request that arrived before the clock reading `arrival` is covered. If not, the server must hold
    /// it until [`Notification::RouteChanged`].
    #[inline]
    pub fn require_lease(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        arrival: Instant,
    ) -> bool {
        if self.is_serving && arrival < self.lease_deadline || self.renew_lease(context, arrival) {
            return true;
        }
        // The lease may have been requested only in a frame that needs no answer, such as an acknowledgement.
        self.probe_followers(context, arrival.min(subtract_write_margin(context.clock.now)));
        self.held_arrival = Some(self.held_arrival.map_or(arrival, |held| held.min(arrival)));
        state.await_header(context);
        false
    }

    /// Like [`Self::require_lease`], but also requires an answer of every follower to a frame from after `arrival`. Unlike
    /// a lease, it shows a stop of both local clocks.
    #[inline]
    pub fn require_round_trip(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        arrival: Instant,
    ) -> bool {
        if !self.require_lease(state, context, arrival) {
            return false;
        }
        let is_complete = self.probe_followers(context, arrival);
        if !is_complete {
            self.unanswered_arrival = Some(self.unanswered_arrival.map_or(arrival, |held| held.min(arrival)));
            state.await_header(context);
        }
        is_complete
    }

    /// Returns whether every follower has answered a frame from after `arrival`, and probes those that have not.
    fn probe_followers(&self, context: &mut Context, arrival: Instant) -> bool {
        let mut is_complete = true;
        for follower in self.iter_required() {
            is_complete &= context.require_answer(follower.peer, arrival);
        }
        is_complete
    }

    /// Returns whether the wall time of this server has recently been compared with the followers' clocks, which each
    /// renewal does. If not, the server must hold its entry until [`Notification::RouteChanged`].
    #[inline]
    pub fn require_clock_comparison(&mut self, state: &mut ReplicaState, context: &mut Context) -> bool {
        let now = context.clock.now;
        now - self.lease_deadline < MAX_CLOCK_COMPARISON_AGE
            || (self.iter_required())
                .all(|follower| now - context.peers[follower.peer].renewed_at < MAX_CLOCK_COMPARISON_AGE)
            || self.require_lease(state, context, now)
    }

    /// Returns whether the lease or the manager shows that no other primary had committed anything at `arrival`. If not,
    /// the server must hold the read until [`Notification::RouteChanged`].
    #[inline]
    pub fn require_confirmation(
        &mut self,
        state: &mut ReplicaState,
        context: &mut Context,
        arrival: Arrival,
    ) -> bool {
        if self.require_lease(state, context, arrival.time) {
            return true;
        }
        if self.is_serving && context.confirmation.is_confirmed(arrival.round) {
            context.count_event("replication_lease_replaced_by_manager");
            return true;
        }
        if self.is_serving {
            let is_late = self.iter_required().any(|follower| context.is_answer_late(follower.peer, arrival));
            state.await_confirmation(context, is_late.then_some(arrival));
        }
        false
    }

    /// Keeps the renewals going, starts one that `arrival` needs, and returns whether `arrival` is covered.
    fn renew_lease(&mut self, context: &mut Context, arrival: Instant) -> bool {
        // A grant that covers only the held requests would make new ones queue behind them.
        let needed =
            if context.settings.lease_period.is_zero() { arrival } else { arrival.max(context.clock.now) };
        for follower in self.iter_required() {
            context.request_grant(follower.peer, needed);
        }
        self.lease_deadline = self.compute_lease_deadline(context);
        self.is_covered(context, arrival)
    }

    /// Tells the server if its held requests can proceed, and returns whether any still wait.
    #[inline]
    pub fn release_held_requests(&mut self, state: &mut ReplicaState, context: &mut Context) -> bool {
        if !self.has_held_request() {
            return false;
        }
        let is_covered =
            self.held_arrival.take().is_some_and(|arrival| self.require_lease(state, context, arrival));
        if is_covered {
            self.confirm_held_rounds(state, context);
        }
        let is_answered = (self.unanswered_arrival.take())
            .is_some_and(|arrival| self.require_round_trip(state, context, arrival));
        let has_capacity = self.has_held_write && self.has_write_capacity(state, context);
        self.has_held_write &= !has_capacity;
        if self.has_held_write {
            // Only a frame can show that the backpressure of a member has ended.
            self.iter_required().for_each(|follower| context.record_activity(follower.peer));
        }
        if is_covered || is_answered || has_capacity {
            context.notify_server(Notification::RouteChanged(state.partition));
        }
        self.has_held_request()
    }

    #[inline]
    pub fn has_held_request(&self) -> bool {
        self.held_arrival.is_some() || self.unanswered_arrival.is_some() || self.has_held_write
    }
}
