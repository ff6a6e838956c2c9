//! The redirects that move a stock client away from a server which it would otherwise keep asking.

use rushkv_resp::native::ReadMode;
use rushkv_types::driver::Host;
use rushkv_types::{Duration, Instant, Member, PartitionId, StoreId};

use crate::Server;
use crate::executor::request::{Destination, Origin, RequestHeader, WatchRole};
use crate::frontend::topology::split_address;

/// The time for which a backup must have left a probe unanswered to count as unreachable.
const MIN_SILENCE_DURATION: Duration = Duration::from_secs(1);

/// The primaries that `MOVED` has named to the replica reads of a connection, at one revision of the map.
#[derive(Default)]
pub(crate) struct AnnouncedPrimaries {
    map_revision: u64,
    /// Each primary, with the arrival of the input that got the first such reply.
    arrivals: Vec<(StoreId, Instant)>,
}

/// ioredis and its fork drop the promise of their `ASKING`, so a failure of the primary would end the Node.js process with an
/// unhandled rejection. Their older versions send no library name.
fn supports_ask(library_name: &str) -> bool {
    !library_name.is_empty() && !matches_library(library_name, &["ioredis", "iovalkey"])
}

/// Returns whether `library_name` is one of `names`. A framework may append its own name.
pub(crate) fn matches_library(library_name: &str, names: &[&str]) -> bool {
    names.iter().any(|name| library_name.starts_with(name))
}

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

    /// Redirects a new request to a backup instead of holding it, if the managers and its partition's backups are silent.
    /// Returns whether it did. Some libraries reload the slot map only after a redirect or a failed connect.
    #[inline]
    pub(crate) fn redirect_if_isolated(&mut self, host: &mut dyn Host, header: &RequestHeader) -> bool {
        let RequestHeader { origin, partition, slot, .. } = *header;
        let is_permitted = matches!(origin.destination, Destination::Next | Destination::Reserved(_))
            && origin.watch_role == WatchRole::None
            && self.topology.is_health_outdated(self.now)
            && self.is_map_primary(partition)
            && self.are_backups_silent(partition)
            && !self.is_late(host, origin)
            && !self.follows_logged_write(origin, partition);
        if !is_permitted {
            return false;
        }
        let map = self.replicator.get_map();
        let Some(record) = map.stores.get(&map.partitions[partition].backups[0].store) else { return false };
        let (backup_host, port) = split_address(&record.info.client_address);
        self.counters.redirects += 1;
        host.count_event("server_isolated_redirect");
        self.send_error(host, origin, format!("MOVED {slot} {backup_host}:{port}"));
        self.record_retryable_reply(origin, partition);
        true
    }

    /// Returns the code of the error that sends the RESP request of `origin` to the primary of `partition`.
    ///
    /// After `MOVED`, a library chooses among the replicas again, so a read that needs the primary might never get
    /// there. After `ASK` it goes to the named server, but redis-py fails if it does not know that server. So a backup
    /// names each primary with `MOVED` first. It does so for a whole pipeline, because ioredis repeats one only if its
    /// errors are equal.
    pub(crate) fn choose_redirect_code(&mut self, origin: Origin, partition: PartitionId) -> &'static str {
        let (map, own_member) = (self.replicator.get_map(), self.replicator.get_member());
        let configuration = &map.partitions[partition];
        if origin.read_mode == ReadMode::Spread
            && configuration.iter_full_members().any(|member| member == own_member)
            && let Some(connection) = self.clients.modify_connection(origin.connection)
            && supports_ask(&connection.description.library_name)
        {
            let (announced, arrival) =
                (&mut connection.announced_primaries, connection.description.last_input_at);
            if std::mem::replace(&mut announced.map_revision, map.revision) != map.revision {
                announced.arrivals.clear();
            }
            match announced.arrivals.iter().find(|(store, _)| *store == configuration.primary.store) {
                Some(&(_, first_arrival)) if first_arrival < arrival => return "ASK",
                Some(_) => {}
                None => announced.arrivals.push((configuration.primary.store, arrival)),
            }
        }
        "MOVED"
    }
}
