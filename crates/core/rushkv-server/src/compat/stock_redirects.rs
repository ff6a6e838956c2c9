//! The redirects that move a stock client away from a server which it would otherwise keep asking.

use rushkv_types::driver::Host;
use rushkv_types::{Duration, Member, PartitionId};

use crate::Server;
use crate::executor::request::{Destination, RequestHeader, WatchRole};
use crate::frontend::topology::split_address;

/// The time for which a backup must have left a probe unanswered to count as unreachable.
const MIN_SILENCE_DURATION: Duration = Duration::from_secs(1);
/// The same for a redirect while another backup answers. That is more often an outage of the managers, in which the silent backup
/// has not taken over, and a client is better off here.
const MIN_PARTIAL_SILENCE_DURATION: Duration = Duration::from_secs(30);

impl Server {
    /// Returns whether the managers and all backups of a partition that this server leads have stopped answering.
    /// The cluster has then probably moved that partition, and this server cannot learn it. The primary of a partition
    /// whose members all work is not isolated, because clients need its slot map to reach that partition.
    pub(crate) fn detect_isolation(&mut self) -> bool {
        if !self.topology.is_health_outdated(self.now)
            || !self
                .iter_led_partitions(PartitionId::FIRST)
                .any(|partition| self.are_backups_silent(partition))
        {
            return false;
        }
        // The backups of an idle partition count as working until they have been probed.
        self.replicator.watch_peers();
        self.iter_led_partitions(PartitionId::FIRST).all(|partition| {
            let backups = &self.replicator.get_map().partitions[partition].backups;
            backups.is_empty() || backups.iter().any(|&backup| self.is_peer_silent(backup))
        })
    }

    fn is_peer_silent(&self, peer: Member) -> bool {
        self.replicator.get_peer_silence(peer).is_some_and(|duration| duration >= MIN_SILENCE_DURATION)
    }

    fn are_backups_silent(&self, partition: PartitionId) -> bool {
        let backups = &self.replicator.get_map().partitions[partition].backups;
        !backups.is_empty() && backups.iter().all(|&backup| self.is_peer_silent(backup))
    }

    /// Returns a backup that has probably taken over, if the managers are silent too.
    fn find_successor(&self, partition: PartitionId) -> Option<Member> {
        let backups = &self.replicator.get_map().partitions[partition].backups;
        let min_duration = if self.are_backups_silent(partition) {
            MIN_SILENCE_DURATION
        } else {
            MIN_PARTIAL_SILENCE_DURATION
        };
        backups.iter().copied().find(|&backup| self.replicator.get_peer_silence(backup) >= Some(min_duration))
    }

    /// Returns whether this server leads `partition`, and can serve no request, because a backup and the managers are silent.
    #[inline]
    pub(crate) fn is_isolated_primary(&self, partition: PartitionId) -> bool {
        self.topology.is_health_outdated(self.now)
            && self.is_map_primary(partition)
            && self.find_successor(partition).is_some()
    }

    /// Redirects a new request to a silent backup, which may have taken over, if this server is an isolated primary.
    /// Returns whether it did. Some libraries reload the slot map only after a redirect or a failed connect.
    #[inline]
    pub(crate) fn redirect_if_isolated(&mut self, host: &mut dyn Host, header: &RequestHeader) -> bool {
        let RequestHeader { origin, partition, slot, .. } = *header;
        let is_permitted = matches!(origin.destination, Destination::Next | Destination::Reserved(_))
            && origin.watch_role == WatchRole::None
            && self.is_isolated_primary(partition)
            && !self.is_late(host, origin)
            && !self.follows_applied_write(origin);
        if !is_permitted {
            return false;
        }
        let map = self.replicator.get_map();
        let record = self.find_successor(partition).and_then(|backup| map.stores.get(&backup.store));
        let Some(record) = record else { return false };
        let (backup_host, port) = split_address(&record.info.client_address);
        self.counters.redirects += 1;
        host.count_event("server_isolated_redirect");
        self.send_error(host, origin, format!("MOVED {slot} {backup_host}:{port}"));
        self.record_rejection(origin, true);
        true
    }
}
