//! A manager's part in the identity of the history: it labels its term, and knows whether its state is the latest.

use rushkv_types::driver::Host;
use rushkv_types::extension::Extensions;
use rushkv_types::history::HistoryPoint;
use rushkv_types::{FeatureVersion, Instant};

use super::Consensus;
use crate::state::Command;

/// What one process knows about the history.
#[derive(Default)]
pub(super) struct HistoryStatus {
    /// The Raft term in which this process has proposed [`Command::StartTerm`].
    labelled_term: Option<u64>,
    /// The servers, or a manager that has asked them, have shown that the group was not rolled back.
    is_verified: bool,
}

impl Consensus {
    /// Returns whether the group is known not to have been rolled back.
    pub fn is_history_verified(&self) -> bool {
        self.history.is_verified
    }

    /// Records that enough servers have reported, and that the state includes their maps.
    pub fn record_history_verification(&mut self) {
        self.history.is_verified = true;
    }

    /// Proposes the id of the current term unless that is done, and returns whether further commands may follow.
    pub fn label_term(&mut self, host: &mut dyn Host) -> bool {
        let term = Some(self.raft.get_term());
        if self.history.labelled_term == term || self.get_state().get_feature_version() < FeatureVersion::V1 {
            return true;
        }
        let command = Command::StartTerm { term_id: self.random.draw_u64() | 1 };
        self.history.labelled_term = self.raft.propose_command(host.read_wall_clock(), &command).and(term);
        self.history.labelled_term.is_some()
    }

    /// Adds the point of a verified manager to the `extensions` of its hello.
    pub(super) fn announce_history(&self, extensions: Extensions) -> Extensions {
        if self.history.is_verified { extensions.with(&self.get_state().map.get_point()) } else { extensions }
    }

    /// Adopts the verification of another manager once this state includes that manager's. A restart of fewer than all
    /// managers thus needs no server.
    pub(super) fn adopt_history_verification(&mut self, now: Instant) {
        let state = self.get_state();
        self.history.is_verified = self.history.is_verified
            || self.peers.iter_announcements(now).any(|(_, peer)| {
                let point = peer.hello.extensions.get::<HistoryPoint>().ok().flatten();
                peer.group == state.group && point.is_some_and(|point| state.map.contains_point(point))
            });
    }
}
