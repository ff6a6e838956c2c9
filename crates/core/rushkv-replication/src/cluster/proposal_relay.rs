//! Finds a server that passes proposals on to the managers, for a server that reaches none of them.
//!
//! The only member that can restore a partition may be such a server. A proposal is a compare-and-swap that may be delayed or
//! duplicated, so its route does not affect safety. Heartbeats are not relayed, so the managers still report the server as absent.

use rushkv_types::{Duration, Instant, Member};

use crate::clock::RunTime;

/// The bounds of the interval between queries. It grows with the age of the search, because all managers may be down.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// An offer shows for this long that a manager works.
const OFFER_LIFETIME: Duration = Duration::from_millis(300);
/// A server makes an offer only if a manager has answered a heartbeat of at most this age.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct ProposalRelay {
    /// The server that has last offered to relay proposals, and the arrival time of that offer.
    offer: Option<(Member, RunTime)>,
    searching_since: Option<RunTime>,
    queried_at: RunTime,
    /// This server may make offers until this reading of the monotonic clock, which also counts a freeze.
    offer_deadline: Instant,
}

impl ProposalRelay {
    /// Records that a manager has answered the heartbeat from `sent_at`.
    pub fn record_manager_answer(&mut self, sent_at: Instant) {
        self.offer_deadline = self.offer_deadline.max(sent_at + MAX_HEARTBEAT_AGE);
    }

    pub fn can_offer(&self, now: Instant) -> bool {
        now < self.offer_deadline
    }

    pub fn record_offer(&mut self, forwarder: Member, now: RunTime) {
        (self.offer, self.searching_since) = (Some((forwarder, now)), None);
    }

    /// Returns the server whose offer is younger than [`OFFER_LIFETIME`].
    pub fn find_forwarder(&self, now: RunTime) -> Option<Member> {
        self.offer.filter(|&(_, time)| now - time < OFFER_LIFETIME).map(|(forwarder, _)| forwarder)
    }

    pub fn has_offer_since(&self, time: RunTime) -> bool {
        self.offer.is_some_and(|(_, offered_at)| offered_at >= time)
    }

    /// Returns whether to ask for offers now. No query is due unless the server `is_isolated`.
    pub fn poll_query(&mut self, is_isolated: bool, now: RunTime) -> bool {
        self.searching_since = is_isolated.then(|| self.searching_since.unwrap_or(now));
        let is_due = self.searching_since.is_some_and(|since| {
            now - self.queried_at >= ((now - since) / 16).clamp(MIN_QUERY_INTERVAL, MAX_QUERY_INTERVAL)
        });
        if is_due {
            self.queried_at = now;
        }
        is_due
    }
}
