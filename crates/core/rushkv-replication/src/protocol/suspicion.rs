//! Shares the verdict that a peer has failed.
//!
//! Each pair has its own timeout, which the stalls of either server lengthen, and an idle pair has none running. The outage of a
//! failed server would last for the longest of them. So the first server that finds it silent tells its other peers, and those
//! need only one late probe to confirm that. See `journal/shared-suspicion.md`.

use rushkv_types::{Duration, Epoch, FeatureVersion, PartitionId};

use super::context::Context;
use super::messages::{Envelope, Message, Suspicion};
use super::peers::PeerIndex;
use crate::health::peer::PeerMonitor;

impl Context {
    /// Tells the working peers that `suspect` is unreachable, or has closed its connection.
    pub fn spread_suspicion(&mut self, suspect: PeerIndex) {
        if self.get_feature_version() < FeatureVersion::V1 {
            return;
        }
        let store = self.peers[suspect].member.store;
        let has_working_link = self.peers.iter_current().any(|peer| {
            peer.member.store != store
                && self.clock.now - peer.monitor.get_receipt_time() <= self.health.common_timeout / 2
        });
        // A sparse pair has too few samples to learn its timeout, so the shortest of several is often too short.
        let monitor = &self.peers[suspect].monitor;
        let is_accusation = has_working_link && (monitor.is_reset || !monitor.is_sparse());
        let message = Message::Suspicion(Suspicion { store, is_accusation });
        let envelope = Envelope { partition: PartitionId::FIRST, primary_epoch: Epoch::NONE, message };
        for index in self.peers.get_linked_indices().to_vec() {
            if self.peers[index].health.is_working() {
                self.peers.queue_message(index, &envelope);
            }
        }
    }

    /// Returns the time for which the peer of `monitor` may leave a probe unanswered, if another server has already waited for a
    /// whole timeout. A peer whose frames still arrive is only late, and keeps its own timeout.
    pub fn compute_confirmation_timeout(&self, monitor: &PeerMonitor) -> Option<Duration> {
        if !monitor.is_accused() || monitor.is_reset {
            return monitor.is_accused().then_some(Duration::ZERO);
        }
        let is_saturated =
            monitor.report.is_saturated || self.health.saturation.is_saturated(self.get_run_time());
        let timeout = self.health.common_timeout / if is_saturated || monitor.is_sparse() { 1 } else { 2 };
        (self.clock.now - monitor.get_receipt_time() >= timeout * 3 / 2).then_some(timeout)
    }

    /// Checks the suspect of another server. Returns whether its health must be classified again.
    pub fn handle_suspicion(&mut self, Suspicion { store, is_accusation }: Suspicion) -> bool {
        let Some(suspect) = self.peers.find_link(store) else { return false };
        self.watch_peer(suspect);
        let is_new = is_accusation && self.peers[suspect].monitor.record_accusation(&self.clock);
        if is_new {
            self.peers.queue_probe(suspect, &self.clock);
        }
        is_new
    }
}
