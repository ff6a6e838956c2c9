//! Confirms batches of client reads for servers that hold no lease, with a linearizable read of the map's revision.
//!
//! The requests of one turn share one check of the leader's term. It involves neither a disk nor a clock. A read needs only
//! the changes of its server's own partitions, so the answer also names the revision of the latest of those.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rushkv_types::control::{ConfirmationDetails, ManagerReply};
use rushkv_types::extension::Extensions;
use rushkv_types::{Address, Duration, Instant, Member, StoreId};

use crate::consensus::Consensus;

/// Beyond this many unanswered requests, the oldest is dropped. Servers repeat theirs.
const MAX_REQUEST_COUNT: usize = 4096;
/// The interval between the requests of one server, per server that has asked recently. It bounds the leader's load
/// to 10,000 requests per second, which a small machine can still answer between its heartbeats.
const INTERVAL_PER_REQUESTER: Duration = Duration::from_micros(100);
/// A server counts as a requester for one to two such periods.
const REQUESTER_PERIOD: Duration = Duration::from_millis(100);

/// One server's request.
pub struct ConfirmationRequest {
    pub member: Member,
    pub reply_address: Address,
    pub round: u64,
}

/// The unanswered requests of one term, in the order of their arrival.
pub struct Confirmations {
    /// Each request has the number of the first read that started after its arrival, or `None` until one has.
    requests: VecDeque<(Option<u64>, ConfirmationRequest)>,
    /// The revision at the start of the term, and that of the latest change since then that has involved each store.
    first_revision: u64,
    own_revisions: BTreeMap<StoreId, u64>,
    /// The requesters of the current period, their number in the previous one, and the end of the period.
    requesters: (BTreeSet<StoreId>, usize, Instant),
}

impl Confirmations {
    /// Starts a term at `first_revision`.
    pub fn new(first_revision: u64) -> Self {
        Self {
            requests: VecDeque::new(),
            first_revision,
            own_revisions: BTreeMap::new(),
            requesters: Default::default(),
        }
    }

    /// Records that the changes up to `revision` have involved `stores`.
    pub fn record_changes(&mut self, stores: &[StoreId], revision: u64) {
        self.own_revisions.extend(stores.iter().map(|&store| (store, revision)));
    }

    /// Returns the answer to `request`, given that all changes up to `revision` are recorded.
    pub fn build_reply(&self, request: &ConfirmationRequest, revision: u64) -> ManagerReply {
        let (&ConfirmationRequest { member, round, .. }, (stores, previous_count, _)) =
            (request, &self.requesters);
        let details = ConfirmationDetails {
            own_revision: self.own_revisions.get(&member.store).copied().unwrap_or(self.first_revision),
            min_interval: INTERVAL_PER_REQUESTER * stores.len().max(*previous_count) as u32,
        };
        ManagerReply::Confirmation {
            member,
            round,
            revision,
            extensions: Extensions::default().with(&details),
        }
    }

    pub fn add_request(&mut self, request: ConfirmationRequest, now: Instant) {
        let (stores, previous_count, period_end) = &mut self.requesters;
        if now >= *period_end {
            let count = std::mem::take(stores).len();
            *previous_count = if now - *period_end < REQUESTER_PERIOD { count } else { 0 };
            *period_end = now + REQUESTER_PERIOD;
        }
        stores.insert(request.member.store);
        if self.requests.len() == MAX_REQUEST_COUNT {
            self.requests.pop_front();
        }
        self.requests.push_back((None, request));
    }

    /// Starts one read for the requests that have none.
    pub fn start_read(&mut self, consensus: &mut Consensus) {
        let mut new_requests =
            self.requests.iter_mut().rev().take_while(|(read, _)| read.is_none()).peekable();
        if new_requests.peek().is_some() {
            let number = consensus.start_read();
            new_requests.for_each(|(read, _)| *read = number);
        }
    }

    /// Removes and returns the requests that the current state of `consensus` may answer.
    pub fn take_confirmed_requests(&mut self, consensus: &Consensus) -> Vec<ConfirmationRequest> {
        let is_complete = |read: Option<u64>| read.is_some_and(|read| read <= consensus.get_completed_read());
        let confirmed = std::iter::from_fn(|| self.requests.pop_front_if(|(read, _)| is_complete(*read)));
        confirmed.map(|(_, request)| request).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_request(store: u64) -> ConfirmationRequest {
        let member = Member { store: StoreId(store), incarnation: 1 };
        ConfirmationRequest { member, reply_address: Address::new(), round: 1 }
    }

    #[test]
    fn interval_grows_with_the_recent_requesters_and_not_with_the_stores() {
        let mut confirmations = Confirmations::new(1);
        confirmations.record_changes(&(1..=1_000).map(StoreId).collect::<Vec<_>>(), 2);
        let mut measure_interval = |requester_count, period_index: u32| {
            let now = Instant::default() + REQUESTER_PERIOD * period_index;
            (1..=requester_count).for_each(|store| confirmations.add_request(create_request(store), now));
            let ManagerReply::Confirmation { extensions, .. } =
                confirmations.build_reply(&create_request(1), 2)
            else {
                panic!("the reply is no confirmation")
            };
            extensions.get::<ConfirmationDetails>().unwrap().unwrap().min_interval
        };
        let intervals =
            [(1, 0), (300, 1), (1, 2), (1, 3)].map(|(count, index)| measure_interval(count, index));
        assert_eq!(intervals, [1, 300, 300, 1].map(|count| INTERVAL_PER_REQUESTER * count));
    }
}
