//! Confirmations by the manager: which reads arrived while this server's map had every change of its partitions.
//!
//! A *round* is one turn of the server. A request is sent at the end of its round, so its answer covers the reads of that
//! round and of all earlier ones. One request serves all partitions.

use rushkv_types::Duration;
use rushkv_types::control::ConfirmationDetails;

use crate::clock::RunTime;

/// A request without an answer is repeated after this time, plus two round trips. That doubles up to this often, because
/// a repetition goes to all managers, and the leader may be late only because all servers ask.
const RETRY_INTERVAL: Duration = Duration::from_millis(8);
const MAX_RETRY_EXPONENT: u32 = 3;
/// The least time between two requests if the manager names none, and its bound otherwise.
const DEFAULT_INTERVAL: Duration = Duration::from_millis(2);
const MAX_INTERVAL: Duration = Duration::from_millis(100);

/// The rounds for which the local map is known to have included some set of changes.
#[derive(Default)]
struct Progress {
    confirmed_round: u64,
    /// The round and the revision of the oldest and of the latest answer whose revision the local map lacks.
    early_answers: Vec<(u64, u64)>,
}

impl Progress {
    fn add_answer(&mut self, round: u64, revision: u64) {
        self.early_answers.truncate(1);
        self.early_answers.push((round, revision));
    }

    /// Returns whether the map at `local_revision` confirms further rounds.
    fn apply_answers(&mut self, local_revision: u64) -> bool {
        let previous_round = self.confirmed_round;
        self.early_answers.retain(|&(round, revision)| {
            if revision <= local_revision {
                self.confirmed_round = self.confirmed_round.max(round);
            }
            round > self.confirmed_round
        });
        self.confirmed_round > previous_round
    }
}

#[derive(Default)]
pub(crate) struct ManagerConfirmation {
    /// For the changes of this server's partitions, and for all changes.
    own_progress: Progress,
    map_progress: Progress,
    needed_round: u64,
    requested_round: u64,
    requested_at: RunTime,
    min_interval: Duration,
    /// The repetitions since an answer has arrived before the next request.
    retry_count: u32,
}

impl ManagerConfirmation {
    /// Returns whether the local map has every change of this server's partitions that had committed during `round`.
    #[inline]
    pub fn is_confirmed(&self, round: u64) -> bool {
        round <= self.own_progress.confirmed_round
    }

    /// The same for all changes.
    pub fn is_map_confirmed(&self, round: u64) -> bool {
        round <= self.map_progress.confirmed_round
    }

    /// Asks for a confirmation of the reads of `round`. Call it again if none follows.
    pub fn request_round(&mut self, round: u64) {
        self.needed_round = self.needed_round.max(round);
    }

    /// Returns the time at which a request is due, if one is needed. At most one is in flight.
    pub fn get_due_time(&self, round_trip: Duration) -> Option<RunTime> {
        let interval = match self.is_confirmed(self.requested_round) {
            true => Duration::ZERO,
            false => (RETRY_INTERVAL + round_trip * 2) * (1 << self.retry_count),
        };
        (!self.is_confirmed(self.needed_round)).then(|| self.requested_at + interval.max(self.min_interval))
    }

    /// Records a request that is sent at the end of `round`. Returns whether the previous one is unanswered.
    pub fn record_request(&mut self, round: u64, now: RunTime) -> bool {
        let is_retry = !self.is_confirmed(self.requested_round);
        self.retry_count = MAX_RETRY_EXPONENT.min(self.retry_count + u32::from(is_retry));
        (self.needed_round, self.requested_round, self.requested_at) = (0, round, now);
        is_retry
    }

    /// Records the answer that the map was at `revision` after `round`. A manager of release 0.3.0 sends no `details`.
    pub fn record_answer(&mut self, round: u64, revision: u64, details: Option<ConfirmationDetails>) {
        if round <= self.requested_round {
            self.own_progress.add_answer(round, details.map_or(revision, |details| details.own_revision));
            self.map_progress.add_answer(round, revision);
            if round == self.requested_round {
                self.retry_count = 0;
            }
            self.min_interval =
                details.map_or(DEFAULT_INTERVAL, |details| details.min_interval.min(MAX_INTERVAL));
        }
    }

    /// Returns whether the map at `local_revision` confirms further reads.
    pub fn apply_answers(&mut self, local_revision: u64) -> bool {
        self.map_progress.apply_answers(local_revision);
        self.own_progress.apply_answers(local_revision)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repetitions_slow_down_until_an_answer_is_in_time() {
        let mut confirmation = ManagerConfirmation::default();
        let mut measure_interval_ms = |round, answered_round| {
            confirmation.record_answer(answered_round, 0, None);
            confirmation.apply_answers(0);
            confirmation.record_request(round, RunTime::default());
            confirmation.request_round(round + 1);
            (confirmation.get_due_time(Duration::from_millis(1)).unwrap() - RunTime::default()).as_millis()
        };
        let intervals_ms = [(1, 0), (2, 0), (3, 1), (4, 1), (5, 1), (6, 5)]
            .map(|(round, answered_round)| measure_interval_ms(round, answered_round));
        assert_eq!(intervals_ms, [10, 20, 40, 80, 80, 10]);
    }

    #[test]
    fn read_waits_only_for_the_changes_of_its_own_server() {
        let mut confirmation = ManagerConfirmation::default();
        confirmation.record_request(5, RunTime::default());
        confirmation.record_answer(
            5,
            900,
            Some(ConfirmationDetails { own_revision: 7, min_interval: Duration::ZERO }),
        );
        let results = [6, 7, 900].map(|revision| {
            confirmation.apply_answers(revision);
            (confirmation.is_confirmed(5), confirmation.is_map_confirmed(5))
        });
        assert_eq!(results, [(false, false), (true, false), (true, true)]);
    }
}
