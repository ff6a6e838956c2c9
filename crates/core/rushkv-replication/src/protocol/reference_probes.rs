//! Probes of other servers, by which a backup distinguishes a failure of its primary from one of its own links.
//!
//! These probes start no failure timeout, so a late answer to one causes no eviction.

use rushkv_types::{Configuration, Duration, Member, StoreId};

use super::context::Context;
use super::peers::PeerIndex;
use super::state::ReplicaState;
use crate::health::classifier::Health;

const PROBE_INTERVAL: Duration = Duration::from_millis(25);
const RANDOM_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The number of random servers that a backup without a working link probes per [`RANDOM_PROBE_INTERVAL`].
const RANDOM_PROBE_COUNT: usize = 4;

impl Context {
    /// Returns whether another server has answered since the oldest unanswered probe of `primary`.
    pub fn has_working_link(&self, primary: PeerIndex) -> bool {
        let probed_at = self.peers[primary].monitor.get_first_probe_time();
        self.peers.iter_current().any(|peer| {
            peer.member != self.peers[primary].member && peer.monitor.has_answered_since(probed_at)
        })
    }

    /// Returns whether the round trips to `peer` are long enough to make it slow if other links are much faster.
    pub fn has_slow_link(&self, peer: PeerIndex) -> bool {
        let window = &self.peers[peer].monitor.window;
        window.is_current(self.get_run_time())
            && window.get_floor() > self.settings.timeouts.max_failure_timeout
    }

    /// Makes another backup of `configuration`, or else another target, the reference of `primary`.
    pub fn choose_reference(&mut self, primary: PeerIndex, configuration: &Configuration) {
        let backups = configuration.backups.iter().map(|backup| backup.store);
        let reference = (backups.chain(configuration.targets.iter().copied()))
            .filter(|&store| store != self.member.store && store != configuration.primary.store)
            .find(|&store| self.map.get_current_member(store).is_some());
        self.peers[primary].reference = reference.or(self.peers[primary].reference);
    }

    /// Probes the reference of `primary` after half of its timeout, so that a failover waits for no further round trip.
    pub fn probe_reference_of_late_peer(&mut self, primary: PeerIndex) {
        let peer = &self.peers[primary];
        let (window, timeout) = (&peer.monitor.window, peer.monitor.timeout);
        if window.get_pending_duration(self.get_run_time()) > window.get_floor() + timeout / 2
            && peer.health != Health::Unreachable
            && let Some(member) = peer.reference.and_then(|store| self.map.get_current_member(store))
            && !self.has_working_link(primary)
        {
            self.probe_reference(member);
        }
    }

    /// Probes the other backups of the partition of `state`, if that is due.
    pub fn probe_other_backups(&mut self, state: &ReplicaState) {
        for backup in state.get_configuration(self).backups.clone() {
            self.probe_reference(backup);
        }
    }

    /// Probes up to [`RANDOM_PROBE_COUNT`] servers other than `primary`, if that is due.
    pub fn probe_random_servers(&mut self, primary: PeerIndex) {
        if self.get_run_time() >= self.health.next_random_probe_at {
            self.health.next_random_probe_at = self.get_run_time() + RANDOM_PROBE_INTERVAL;
            for member in self.draw_third_servers(primary, RANDOM_PROBE_COUNT) {
                self.probe_reference(member);
            }
        }
    }

    /// Returns up to `count` distinct random servers, other than this one and `peer`.
    pub fn draw_third_servers(&mut self, peer: PeerIndex, count: usize) -> Vec<Member> {
        self.draw_other_servers(Some(self.peers[peer].member.store), count)
    }

    /// Returns up to `count` distinct random servers, other than this one and `excluded_store`.
    pub fn draw_other_servers(&mut self, excluded_store: Option<StoreId>, count: usize) -> Vec<Member> {
        let stores = self
            .map
            .stores
            .keys()
            .filter(|&&store| store != self.member.store && Some(store) != excluded_store);
        let mut members: Vec<_> = stores.filter_map(|&store| self.map.get_current_member(store)).collect();
        (0..count.min(members.len()))
            .map(|_| members.swap_remove(self.random.draw_below(members.len() as u64) as usize))
            .collect()
    }

    fn probe_reference(&mut self, member: Member) {
        if member == self.member || !self.map.is_current(member) {
            return;
        }
        let (now, index) = (self.get_run_time(), self.peers.ensure_peer(member, &self.map));
        let monitor = &mut self.peers[index].monitor;
        if monitor.reference_probed_at.is_none_or(|time| now - time >= PROBE_INTERVAL) {
            monitor.reference_probed_at = Some(now);
            monitor.request_answer();
            self.peers.queue_frame(index);
        }
    }
}
