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
use super::reads::subtract_write_margin;
use crate::Arrival;
use crate::settings::TICK_INTERVAL;

/// The required followers of a primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReadGroup([u16; 4]);

/// Fills the unused positions of a [`ReadGroup`].
const NO_PEER: u16 = u16::MAX;

impl ReadGroup {
    /// Returns `None` if `peers` do not fit.
    fn from_peers(peers: impl Iterator<Item = PeerIndex>) -> Option<Self> {
        let mut indexes = [NO_PEER; 4];
        for (position, peer) in peers.enumerate() {
            *indexes.get_mut(position)? = u16::try_from(peer).ok().filter(|&index| index != NO_PEER)?;
        }
        indexes.sort_unstable();
        Some(Self(indexes))
    }

    #[inline]
    fn iter_peers(self) -> impl Iterator<Item = PeerIndex> {
        self.0.into_iter().take_while(|&index| index != NO_PEER).map(usize::from)
    }
}

impl Primary {
    /// Returns the group that can confirm a read of `arrival` within a round trip, unless the lease already covers it.
    #[inline]
    pub fn find_read_group(&mut self, context: &Context, arrival: Instant) -> Option<ReadGroup> {
        let has_lease = !context.settings.lease_period.is_zero();
        let recent_time = subtract_write_margin(arrival.max(context.clock.now));
        if self.lease_deadline <= if has_lease { arrival } else { recent_time } {
            self.lease_deadline = self.compute_lease_deadline(context);
        }
        if self.read_group.is_none() {
            self.read_group = ReadGroup::from_peers(self.iter_required().map(|follower| follower.peer));
        }
        let is_renewable = recent_time < self.lease_deadline && self.lease_deadline <= arrival;
        self.read_group.filter(|_| self.is_serving && is_renewable)
    }
}

impl Context {
    /// Succeeds if the reads of `group` up to `arrival` are confirmed. Otherwise asks the peers, and the manager if one of them is
    /// late, and returns the time of the next check.
    #[inline]
    pub fn confirm_read_group(&mut self, group: ReadGroup, arrival: Arrival) -> Result<(), Instant> {
        let mut is_granted = true;
        for peer in group.iter_peers() {
            if arrival.time < self.peers[peer].holder.get_deadline() {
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
