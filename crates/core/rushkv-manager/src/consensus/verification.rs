//! The rule that lets a restarted manager, whose disk may be old, take part in Raft again.
//!
//! An old disk has forgotten votes and acknowledgements. The manager ignores Raft until it has learned an
//! upper bound on both:
//!
//! 1. It waits out a *quarantine*, after which its old messages have expired and no candidate counts its old
//!    vote.
//! 2. It collects hellos from a majority of the other managers. That set intersects every quorum to which
//!    it belonged. A manager that came back empty, or knows that its log is damaged, is not needed and does
//!    not count. If this manager's own log is damaged, such managers and itself must be a minority.
//! 3. No leader may still count an old acknowledgement. Either that majority includes the leader of its
//!    highest term, which has reset this manager's progress, or it moves to a higher *fence term*.
//!
//! From then on it acknowledges entries. It votes only in later terms, and only for a log that is as recent
//! as the most recent one it has seen.

use rushkv_types::{Duration, Instant};

use super::raft::LogPoint;
use super::wire::Hello;

/// How long a bare majority of unverified managers waits for the others, in case several disks are old.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);

/// What one of the other managers has said since the quarantine.
#[derive(Clone, Copy, Debug)]
pub enum Answer<'a> {
    Silent,
    /// The manager has not been a voter.
    Learner,
    /// The voter's disk is empty or damaged.
    Lost,
    Present(&'a Hello),
}

/// Whether a manager may take part in Raft.
#[derive(Clone, Copy, Debug)]
pub enum Verification {
    Pending {
        /// The term to which the others must advance, or 0.
        fence_term: u64,
        majority_since: Option<Instant>,
    },
    Verified {
        /// The highest term in which the manager may have voted.
        voted_term: u64,
        /// An upper bound on the committed entries that the manager may have acknowledged.
        floor: LogPoint,
    },
}

impl Verification {
    /// The state after a restart.
    pub const RESTARTED: Self = Self::Pending { fence_term: 0, majority_since: None };

    /// The state of a manager with a new id, which has promised nothing.
    pub const NEW: Self = Self::Verified { voted_term: 0, floor: LogPoint { term: 0, index: 0 } };

    /// Advances the state. Each of `answer_lists` has one answer for each of the other managers of a member list.
    pub fn process_answers(&mut self, answer_lists: &[Vec<Answer<'_>>], is_damaged: bool, now: Instant) {
        let has_majority = |condition: &dyn Fn(&Hello) -> bool| {
            answer_lists.iter().all(|answers| has_witness_majority(answers, condition))
        };
        let hellos = answer_lists.iter().flatten().filter_map(|answer| match answer {
            Answer::Present(hello) => Some(*hello),
            Answer::Silent | Answer::Learner | Answer::Lost => None,
        });
        if !has_majority(&|_| true)
            || is_damaged && answer_lists.iter().any(|answers| is_quorum_lost(answers))
        {
            return;
        }
        let highest_term = hellos.clone().map(|hello| hello.term).max().unwrap_or(0);
        let latest_entry = hellos.clone().map(|hello| hello.last_entry).max().unwrap_or_default();
        match self {
            // The bound may name an uncommitted entry whose only holder has failed since.
            Self::Verified { floor, .. } => *floor = latest_entry.min(*floor),
            Self::Pending { fence_term, majority_since } => {
                if answer_lists.iter().flatten().any(|answer| matches!(answer, Answer::Silent))
                    && !has_majority(&|hello| hello.is_verified)
                    && now - *majority_since.get_or_insert(now) < STRAGGLER_TIMEOUT
                {
                    return;
                }
                // Other restarted managers may have moved to a fence term that a working leader ignores.
                let is_current_leader =
                    |leader: &Hello| leader.is_leader && has_majority(&|hello| hello.term <= leader.term);
                if !hellos.clone().any(is_current_leader) {
                    if *fence_term == 0 {
                        *fence_term = highest_term + 1;
                    }
                    if !has_majority(&|hello| hello.term >= *fence_term) {
                        return;
                    }
                }
                *self = Self::Verified { voted_term: highest_term, floor: latest_entry };
            }
        }
    }

    /// Returns whether the manager may vote in `term` for a log that ends with `last_entry`.
    pub fn permits_vote(&self, term: u64, last_entry: LogPoint) -> bool {
        matches!(*self, Self::Verified { voted_term, floor } if term > voted_term && last_entry >= floor)
    }

    /// Returns whether the manager may acknowledge entries.
    pub fn is_verified(&self) -> bool {
        matches!(self, Self::Verified { .. })
    }
}

/// Returns whether `condition` holds for a majority of the other managers, or for all whose answers can count.
fn has_witness_majority(answers: &[Answer<'_>], condition: &dyn Fn(&Hello) -> bool) -> bool {
    let remaining_count =
        answers.iter().filter(|answer| matches!(answer, Answer::Silent | Answer::Present(_))).count();
    let witnesses =
        answers.iter().filter(|answer| matches!(answer, Answer::Present(hello) if condition(hello)));
    witnesses.count() >= remaining_count.min(answers.len() / 2 + 1)
}

/// Returns whether a damaged manager and the lost ones among its `answers` can have committed an entry alone.
fn is_quorum_lost(answers: &[Answer<'_>]) -> bool {
    let voter_count = 1 + answers.iter().filter(|answer| !matches!(answer, Answer::Learner)).count();
    let lost_count = 1 + answers.iter().filter(|answer| matches!(answer, Answer::Lost)).count();
    lost_count > voter_count / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_hello(term: u64, index: u64, is_leader: bool) -> Hello {
        Hello {
            term,
            last_entry: LogPoint { term: 3, index },
            is_leader,
            is_verified: true,
            ..Hello::default()
        }
    }

    #[test]
    fn leader_alone_does_not_verify_one_of_three() {
        let mut verification = Verification::RESTARTED;
        let leader = build_hello(3, 9, true);
        verification.process_answers(&[vec![Answer::Present(&leader), Answer::Silent]], false, Instant::ZERO);
        assert!(!verification.is_verified());
        verification.process_answers(&[vec![Answer::Present(&leader), Answer::Lost]], false, Instant::ZERO);
        assert!(verification.permits_vote(4, leader.last_entry));
        assert!(!verification.permits_vote(3, leader.last_entry));
        assert!(!verification.permits_vote(4, LogPoint { term: 3, index: 8 }));
    }

    #[test]
    fn majority_without_leader_must_reach_the_fence_term() {
        let mut verification = Verification::RESTARTED;
        for (term, is_expected) in [(3, false), (3, false), (4, true)] {
            let hello = build_hello(term, 9, false);
            let present = Answer::Present(&hello);
            verification.process_answers(
                &[vec![present, present, present, Answer::Silent]],
                false,
                Instant::ZERO,
            );
            assert_eq!(verification.is_verified(), is_expected);
        }
    }

    #[test]
    fn fence_term_of_another_restarted_manager_does_not_hide_the_leader() {
        let mut verification = Verification::RESTARTED;
        let hellos = [
            build_hello(3, 9, true),
            build_hello(3, 9, false),
            build_hello(3, 9, false),
            build_hello(4, 2, false),
        ];
        verification.process_answers(
            &[hellos.each_ref().map(Answer::Present).to_vec()],
            false,
            Instant::ZERO,
        );
        assert!(verification.is_verified());
    }

    #[test]
    fn empty_manager_does_not_count_toward_the_majority() {
        let mut verification = Verification::RESTARTED;
        let leader = build_hello(3, 9, true);
        let follower = build_hello(3, 9, false);
        let answers = [Answer::Present(&leader), Answer::Present(&follower), Answer::Lost, Answer::Silent];
        verification.process_answers(&[answers.to_vec()], false, Instant::ZERO);
        assert!(!verification.is_verified());
    }
}
