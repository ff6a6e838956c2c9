//! Confirmations by the manager: which reads arrived while this server's map was complete.
//!
//! A *round* is one turn of the server. A request is sent at the end of its round, so its answer covers the reads of that
//! round and of all earlier ones. One request serves all partitions.

use rushkv_types::Duration;

use crate::clock::RunTime;

/// The least time between two requests, per store in the map. It bounds the leader's load in a cluster of any size.
const INTERVAL_PER_STORE: Duration = Duration::from_micros(20);
/// A request without an answer is repeated after this time, plus two round trips.
const RETRY_INTERVAL: Duration = Duration::from_millis(8);

#[derive(Default)]
pub(crate) struct ManagerConfirmation {
    /// The local map includes every change that had committed when a read up to this round arrived.
    confirmed_round: u64,
    /// The round and the revision of the oldest answer whose revision the local map lacks.
    early_answer: Option<(u64, u64)>,
    needed_round: u64,
    requested_round: u64,
    requested_at: RunTime,
}

impl ManagerConfirmation {
    #[inline]
    pub fn is_confirmed(&self, round: u64) -> bool {
        round <= self.confirmed_round
    }

    /// Asks for a confirmation of the reads of `round`. Call it again if none follows.
    pub fn request_round(&mut self, round: u64) {
        self.needed_round = self.needed_round.max(round);
    }

    /// Returns the time at which a request is due, if one is needed. At most one is in flight.
    pub fn get_due_time(&self, store_count: usize, round_trip: Duration) -> Option<RunTime> {
        let interval = match self.is_confirmed(self.requested_round) {
            true => Duration::ZERO,
            false => RETRY_INTERVAL + round_trip * 2,
        };
        (!self.is_confirmed(self.needed_round))
            .then(|| self.requested_at + interval.max(INTERVAL_PER_STORE * store_count as u32))
    }

    /// Records a request that is sent at the end of `round`. Returns whether the previous one is unanswered.
    pub fn record_request(&mut self, round: u64, now: RunTime) -> bool {
        let is_retry = !self.is_confirmed(self.requested_round);
        (self.needed_round, self.requested_round, self.requested_at) = (0, round, now);
        is_retry
    }

    /// Records an answer, if any, and returns whether the map at `local_revision` confirms further rounds.
    pub fn record_progress(&mut self, answer: Option<(u64, u64)>, local_revision: u64) -> bool {
        let previous_round = self.confirmed_round;
        let answers = self.early_answer.take().into_iter().chain(answer);
        for (round, revision) in answers.filter(|&(round, _)| round <= self.requested_round) {
            if revision <= local_revision {
                self.confirmed_round = self.confirmed_round.max(round);
            } else {
                self.early_answer.get_or_insert((round, revision));
            }
        }
        self.confirmed_round > previous_round
    }
}
