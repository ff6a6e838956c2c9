//! Confirmations for reads that have already executed, and whose replies the server holds.
//!
//! Such a read may be answered once every follower that was required at its execution has granted a lease that covers it, or the
//! manager has confirmed it. A member that is proposed later cannot have committed anything at its arrival.
//!
//! The grants belong to pairs of servers, so all partitions with the same followers share them. They continue after a
//! [`crate::Notification::Demoted`], at which the server must therefore discard the replies of that partition.

use rushkv_types::Instant;

use super::context::Context;
use super::peers::PeerIndex;
use super::primary::Primary;
use super::read_states::ReadGroup;
use super::reads::subtract_write_margin;
use crate::Arrival;
use crate::settings::TICK_INTERVAL;

impl Primary {
    /// Returns the group of the reads that execute now, if the partition is served.
    pub fn find_read_group(&self) -> Option<ReadGroup> {
        ReadGroup::from_peers(self.iter_required().map(|follower| follower.peer)).filter(|_| self.is_serving)
    }
}

impl Context {
    /// Returns whether the lease from `group` does not cover `arrival`, and is so recent that one round trip will probably renew it.
    #[inline]
    pub fn is_renewal_expected(&self, group: ReadGroup, arrival: Instant) -> bool {
        let deadline = group.iter_peers().map(|peer| self.peers[peer].holder.get_deadline()).min();
        deadline.is_some_and(|deadline| {
            subtract_write_margin(arrival.max(self.clock.now)) < deadline && deadline <= arrival
        })
    }

    /// Returns whether the lease from `peer` covers `arrival`.
    #[inline]
    pub fn has_granted(&self, peer: PeerIndex, arrival: Arrival) -> bool {
        arrival.time < self.peers[peer].holder.get_deadline()
    }

    /// Succeeds if the reads of `group` up to `arrival` are confirmed. Otherwise asks the peers, and the manager if one of them is
    /// late, and returns the time of the next check.
    #[inline]
    pub fn confirm_read_group(&mut self, group: ReadGroup, arrival: Arrival) -> Result<(), Instant> {
        let mut is_granted = true;
        for peer in group.iter_peers() {
            if self.has_granted(peer, arrival) {
                continue;
            }
            is_granted = false;
            self.request_grant(peer, arrival.time);
            // The grant may have been requested only in a frame that needs no answer, such as an acknowledgement.
            if self.peers[peer].monitor.needs_probe_since(arrival.time) {
                self.peers.queue_probe(peer, &self.clock);
            }
        }
        if is_granted {
            return Ok(());
        }
        if self.confirmation.is_confirmed(arrival.round) {
            self.count_event("replication_lease_replaced_by_manager");
            return Ok(());
        }
        // The timeout of a peer on a bad link is long, so that of any other counts too.
        if group.iter_peers().any(|peer| self.is_answer_late(peer, arrival)) {
            self.confirmation.request_round(arrival.round);
            return Err(self.clock.now + TICK_INTERVAL);
        }
        let timeout = group.iter_peers().map(|peer| self.get_answer_timeout(peer)).min();
        Err(arrival.time + timeout.expect("a primary has a backup"))
    }
}
