//! The messages of Raft.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::log::{Entry, LogPoint};
use crate::state::{ClusterState, ManagerId};

/// No correct manager reaches this term or index, and arithmetic below it cannot overflow.
const MAX_COUNTER: u64 = u64::MAX / 2;

/// A message to the manager `receiver`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Message {
    pub receiver: ManagerId,
    /// The sender's term. A pre-vote request and its grant carry the term of the intended election.
    pub term: u64,
    pub content: Content,
}

/// The contents of a [`Message`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Content {
    /// Asks whether a vote would be granted. It changes nothing at the receiver.
    PreVoteRequest {
        last_entry: LogPoint,
    },
    PreVoteGranted,
    VoteRequest {
        last_entry: LogPoint,
        /// The leader has asked for this election, so its followers take part.
        is_transfer: bool,
    },
    VoteGranted,
    /// Tells a manager that its term is outdated.
    TermOutdated,
    /// Without entries, this is the heartbeat.
    Append {
        previous: LogPoint,
        entries: Vec<Entry>,
        commit_index: u64,
    },
    Snapshot {
        point: LogPoint,
        state: Arc<ClusterState>,
    },
    /// The sender's synced log equals the leader's up to `index`.
    AppendAccepted {
        index: u64,
    },
    /// The sender lacks the leader's entry at `previous_index`, and may have the one at `hint_index`.
    AppendRejected {
        previous_index: u64,
        hint_index: u64,
    },
    /// Asks the receiver to start an election at once.
    Transfer,
    /// Asks whether the sender's term is still the latest.
    TermCheck {
        number: u64,
    },
    TermConfirmed {
        number: u64,
    },
}

impl Message {
    /// Returns false if no correct manager can have sent this message.
    pub fn is_valid(&self) -> bool {
        let is_point_valid = |point: &LogPoint| point.term <= self.term && point.index < MAX_COUNTER;
        let is_content_valid = match &self.content {
            Content::Append { previous, entries, .. } => {
                let points = || std::iter::once(previous).chain(entries.iter().map(|entry| &entry.point));
                points().all(is_point_valid)
                    && points()
                        .zip(points().skip(1))
                        .all(|(first, second)| second.index == first.index + 1 && second.term >= first.term)
            }
            Content::Snapshot { point, .. } => is_point_valid(point),
            _ => true,
        };
        (1..MAX_COUNTER).contains(&self.term) && is_content_valid
    }
}
