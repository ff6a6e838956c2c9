//! Raft, with pre-votes, a quorum check and leadership transfer. This file has the elections.
//!
//! Membership follows chapter 4 of Ongaro's dissertation:
//!
//! - A manager uses the members after its *last* entry, committed or not. The survivors of a failed leader therefore
//!   need not know its commit index to agree on the voters.
//! - A manager answers every candidate and leader, also when its own log does not list it as a voter.
//! - A change adds or removes one voter. A leader proposes one only after it has applied the previous change and an
//!   entry of its own term.
//!
//! A sync may take longer than the election timeout, so a candidate that times out asks again in the same term, while it
//! also asks for pre-votes for the next. Each such round counts only its own votes.
//!
//! The caller makes [`RaftLog::take_record`] durable before it sends the messages of a follower or candidate. Only a vote
//! request may precede that, because the winner sends nothing else until its term is durable.

mod backoff;
mod log;
mod messages;
mod replication;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use rushkv_types::{Duration, Instant, Random};

use crate::state::{ManagerId, is_voter, iter_voters};
use backoff::LeaderBackoff;
pub use log::{Entry, HardState, Image, LogPoint, RaftLog, Record};
pub use messages::{Content, Message};
use replication::Leadership;

/// The number of ticks in the election timeout.
pub const ELECTION_TICKS: u32 = 10;
/// No candidate keeps a vote for longer. No follower waits longer for its leader, unless leaders keep changing.
pub const MAX_ELECTION_TICKS: u32 = 17;

enum Role {
    Follower { leader: Option<(ManagerId, Instant)> },
    PreCandidate { votes: BTreeSet<ManagerId> },
    Candidate { votes: BTreeSet<ManagerId>, pre_votes: BTreeSet<ManagerId>, round_started_at: Instant },
    Leader(Leadership),
}

/// One manager's Raft state machine.
pub struct Raft {
    pub log: RaftLog,
    /// The messages to send.
    pub outbox: Vec<Message>,
    tick: Duration,
    random: Random,
    role: Role,
    /// When a manager that does not lead starts an election. Absent before the first turn.
    election_deadline: Option<Instant>,
    backoff: LeaderBackoff,
}

impl Raft {
    /// Starts as a follower without a leader.
    pub fn new(image: Image, tick: Duration, random: Random) -> Self {
        let role = Role::Follower { leader: None };
        Self {
            log: RaftLog::new(image),
            outbox: Vec::new(),
            tick,
            random,
            role,
            election_deadline: None,
            backoff: LeaderBackoff::default(),
        }
    }

    /// Returns the current term.
    pub fn get_term(&self) -> u64 {
        self.log.get_hard_state().term
    }

    /// Returns the leader of the current term, if it is known to work.
    pub fn get_leader(&self) -> Option<ManagerId> {
        match self.role {
            Role::Follower { leader } => leader.map(|(id, _)| id),
            Role::PreCandidate { .. } | Role::Candidate { .. } => None,
            Role::Leader(_) => Some(self.log.get_id()),
        }
    }

    /// Returns whether this manager is the leader.
    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    /// Returns the time of the next required call of [`Self::run_timers`].
    pub fn get_deadline(&self) -> Instant {
        match &self.role {
            Role::Leader(leadership) => leadership.next_heartbeat_at,
            _ => self.election_deadline.unwrap_or(Instant::ZERO),
        }
    }

    /// Runs the timers that are due. An election starts only if `may_campaign`.
    pub fn run_timers(&mut self, may_campaign: bool, now: Instant) {
        if self.is_leader() {
            self.run_leader_timers(now);
        } else if now >= self.get_deadline() {
            let has_started = self.election_deadline.is_some();
            let is_candidate = matches!(self.role, Role::Candidate { .. });
            if is_candidate {
                self.request_votes(false, now);
            } else {
                self.step_down(self.get_term(), now);
            }
            if may_campaign && has_started && self.is_own_voter() {
                if !is_candidate {
                    self.role = Role::PreCandidate { votes: BTreeSet::new() };
                }
                let last_entry = self.log.get_last();
                self.send_to_voters(self.get_term() + 1, || Content::PreVoteRequest { last_entry });
                self.count_pre_vote(self.log.get_id(), now);
            }
        }
    }

    /// Becomes a follower without a leader in `term`, which is at least the current one.
    pub fn step_down(&mut self, term: u64, now: Instant) {
        if term != self.get_term() {
            self.log.set_vote(term, 0);
        }
        self.role = Role::Follower { leader: None };
        self.reset_election_deadline(now);
    }

    /// Starts an election without a pre-vote.
    pub fn start_election(&mut self, is_transfer: bool, now: Instant) {
        self.log.set_vote(self.get_term() + 1, self.log.get_id());
        self.request_votes(is_transfer, now);
    }

    /// Returns whether a vote that was sent at `sent_at` or later belongs to the current round of this candidate.
    pub fn is_in_current_round(&self, sent_at: Instant) -> bool {
        matches!(self.role, Role::Candidate { round_started_at, .. } if sent_at >= round_started_at)
    }

    /// Starts a round of the election in the current term.
    fn request_votes(&mut self, is_transfer: bool, now: Instant) {
        self.role =
            Role::Candidate { votes: BTreeSet::new(), pre_votes: BTreeSet::new(), round_started_at: now };
        self.reset_election_deadline(now);
        let last_entry = self.log.get_last();
        self.send_to_voters(self.get_term(), || Content::VoteRequest { last_entry, is_transfer });
        self.count_vote(self.log.get_id(), now);
    }

    /// Processes a valid message from `sender`. The caller has run the timers, so an expired round has ended.
    pub fn handle_message(&mut self, sender: ManagerId, message: Message, now: Instant) {
        let Message { term, content, .. } = message;
        match content {
            Content::PreVoteRequest { .. } | Content::VoteRequest { is_transfer: false, .. }
                if self.has_working_leader(now) => {}
            Content::PreVoteRequest { last_entry } if term > self.get_term() => {
                if last_entry >= self.log.get_last() {
                    self.outbox.push(Message { receiver: sender, term, content: Content::PreVoteGranted });
                }
            }
            Content::PreVoteRequest { .. } => self.send_message(sender, Content::TermOutdated),
            Content::PreVoteGranted => {
                if term == self.get_term() + 1 {
                    self.count_pre_vote(sender, now);
                }
            }
            Content::Append { .. } | Content::Snapshot { .. } | Content::TermCheck { .. }
                if term < self.get_term() =>
            {
                self.send_message(sender, Content::TermOutdated);
            }
            _ if term < self.get_term() => {}
            content => {
                if term > self.get_term() {
                    self.step_down(term, now);
                }
                self.handle_current_message(sender, content, now);
            }
        }
    }

    fn handle_current_message(&mut self, sender: ManagerId, content: Content, now: Instant) {
        match (content, &self.role) {
            (Content::VoteRequest { last_entry, .. }, Role::Follower { .. } | Role::PreCandidate { .. })
                if [0, sender].contains(&self.log.get_hard_state().vote)
                    && last_entry >= self.log.get_last() =>
            {
                // A repeated request needs no sync, and must not delay this manager's own election for ever.
                if self.log.get_hard_state().vote != sender {
                    self.step_down(self.get_term(), now);
                    self.log.set_vote(self.get_term(), sender);
                }
                self.send_message(sender, Content::VoteGranted);
            }
            (Content::VoteGranted, Role::Candidate { .. }) => self.count_vote(sender, now),
            (Content::AppendAccepted { index }, Role::Leader(_)) => {
                self.handle_acceptance(sender, index, now)
            }
            (Content::AppendRejected { previous_index, hint_index }, Role::Leader(_)) => {
                self.handle_rejection(sender, previous_index, hint_index, now);
            }
            (Content::TermConfirmed { number }, Role::Leader(_)) => {
                self.handle_term_confirmation(sender, number)
            }
            (_, Role::Leader(_)) => {}
            (Content::TermCheck { number }, _) => {
                self.send_message(sender, Content::TermConfirmed { number })
            }
            (Content::Append { previous, entries, commit_index }, _) => {
                self.follow_leader(sender, now);
                let reply = self.append_entries(previous, entries, commit_index);
                self.send_message(sender, reply);
            }
            (Content::Snapshot { point, state }, _) => {
                if self.log.find_point(point.index) == Some(point) {
                    self.log.commit_entries(point.index);
                } else if point.index > self.log.get_hard_state().commit_index {
                    self.log.install_snapshot(point, state);
                }
                self.follow_leader(sender, now);
                self.send_message(sender, Content::AppendAccepted { index: point.index });
            }
            (Content::Transfer, _) if self.is_own_voter() => self.start_election(true, now),
            _ => {}
        }
    }

    fn count_vote(&mut self, voter: ManagerId, now: Instant) {
        let Role::Candidate { votes, .. } = &mut self.role else { return };
        votes.insert(voter);
        if compute_quorum_value(&self.log, |id| votes.contains(&id)) {
            self.become_leader(now);
        }
    }

    fn count_pre_vote(&mut self, voter: ManagerId, now: Instant) {
        let (Role::PreCandidate { votes } | Role::Candidate { pre_votes: votes, .. }) = &mut self.role else {
            return;
        };
        votes.insert(voter);
        // A candidate asks for pre-votes, and grants its own, only after a round has failed.
        if votes.contains(&self.log.get_id()) && compute_quorum_value(&self.log, |id| votes.contains(&id)) {
            self.start_election(false, now);
        }
    }

    /// The followers of a leader take distinct timeouts in the cyclic order of their ids after the leader's, so the
    /// first election has one candidate, and two failing managers do not succeed each other for ever.
    fn follow_leader(&mut self, leader: ManagerId, now: Instant) {
        let get_distance = |id: ManagerId| id.wrapping_sub(leader);
        let closer_distances = 1..get_distance(self.log.get_id());
        let voters = iter_voters(self.log.get_members());
        let rank = voters.filter(|id| closer_distances.contains(&get_distance(*id))).count() as u32;
        self.role = Role::Follower { leader: Some((leader, now)) };
        self.backoff.record_leader(self.get_term(), now);
        let extra_ticks = (MAX_ELECTION_TICKS - ELECTION_TICKS).min(1 + 2 * rank);
        self.election_deadline = Some(now + self.get_leader_timeout(now) + self.tick * extra_ticks);
    }

    /// Returns the silence after which a follower no longer expects its leader to work.
    fn get_leader_timeout(&self, now: Instant) -> Duration {
        self.backoff.scale_timeout(self.tick * ELECTION_TICKS, now)
    }

    fn reset_election_deadline(&mut self, now: Instant) {
        let [low, high] =
            [ELECTION_TICKS + 1, MAX_ELECTION_TICKS].map(|count| (self.tick * count).as_nanos() as u64);
        self.election_deadline = Some(now + Duration::from_nanos(self.random.draw_between(low, high)));
    }

    fn has_working_leader(&self, now: Instant) -> bool {
        match self.role {
            Role::Follower { leader: Some((_, heard_at)) } => now - heard_at < self.get_leader_timeout(now),
            _ => self.is_leader(),
        }
    }

    fn is_own_voter(&self) -> bool {
        is_voter(self.log.get_members(), self.log.get_id())
    }

    fn send_message(&mut self, receiver: ManagerId, content: Content) {
        self.outbox.push(Message { receiver, term: self.get_term(), content });
    }

    fn send_to_voters(&mut self, term: u64, build_content: impl Fn() -> Content) {
        let others = iter_voters(self.log.get_members()).filter(|id| *id != self.log.get_id());
        self.outbox.extend(others.map(|receiver| Message { receiver, term, content: build_content() }));
    }
}

/// Returns the highest value that `get_value` reaches for a majority of the voters of `log`.
fn compute_quorum_value<T: Ord + Copy + Default>(log: &RaftLog, get_value: impl Fn(ManagerId) -> T) -> T {
    let mut values: Vec<T> = iter_voters(log.get_members()).map(get_value).collect();
    values.sort_unstable_by(|left, right| right.cmp(left));
    values.get(values.len() / 2).copied().unwrap_or_default()
}
