//! Lengthens the tolerated silence of a leader while leaders keep changing.
//!
//! On machines that stall, each successor is as late as its predecessor, and starts with more work and less knowledge.
//! Only the waits for an elected leader and for its quorum grow. The round of a candidate, on which the quarantine of a
//! restarted manager depends, does not.

use rushkv_types::{Duration, Instant};

/// Each new leader adds this duration to the penalty, which drains in real time.
const PENALTY_PER_LEADER: Duration = Duration::from_secs(5);
/// This many leaders in quick succession leave the timeouts unchanged, so that one election and two failures do.
const TOLERATED_LEADER_COUNT: u32 = 3;
const MAX_FACTOR: u32 = 6;

/// The recent leaders that one manager has seen.
#[derive(Default)]
pub(super) struct LeaderBackoff {
    last_term: u64,
    penalty_end: Instant,
}

impl LeaderBackoff {
    /// Records that `term` has a leader.
    pub fn record_leader(&mut self, term: u64, now: Instant) {
        if std::mem::replace(&mut self.last_term, term) != term {
            let max_penalty = PENALTY_PER_LEADER * (TOLERATED_LEADER_COUNT + MAX_FACTOR - 1);
            self.penalty_end = (self.penalty_end.max(now) + PENALTY_PER_LEADER).min(now + max_penalty);
        }
    }

    /// Returns `timeout`, plus as much again for each recent leader beyond the tolerated ones.
    pub fn scale_timeout(&self, timeout: Duration, now: Instant) -> Duration {
        let leader_count = (self.penalty_end - now).as_nanos().div_ceil(PENALTY_PER_LEADER.as_nanos()) as u32;
        timeout * (1 + leader_count.saturating_sub(TOLERATED_LEADER_COUNT))
    }
}
