//! Confirms batches of client reads for servers that hold no lease, with a linearizable read of the map's revision.
//!
//! The requests of one turn share one check of the leader's term. It involves neither a disk nor a clock.

use std::collections::VecDeque;

use rushkv_types::{Address, Member};

use crate::consensus::Consensus;

/// Beyond this many unanswered requests, the oldest is dropped. Servers repeat theirs.
const MAX_REQUEST_COUNT: usize = 4096;

/// One server's request.
pub struct ConfirmationRequest {
    pub member: Member,
    pub reply_address: Address,
    pub round: u64,
}

/// The unanswered requests of one term, in the order of their arrival.
#[derive(Default)]
pub struct Confirmations {
    /// Each request has the number of the first read that started after its arrival, or `None` until one has.
    requests: VecDeque<(Option<u64>, ConfirmationRequest)>,
}

impl Confirmations {
    pub fn add_request(&mut self, request: ConfirmationRequest) {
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
