//! Transactions that may have lost their `WATCH`.
//!
//! Libraries such as ioredis and redis-rs send `MULTI` on another connection than `WATCH` if they reconnect or learn of a new primary in between.
//! That transaction equals one without a watch. So a server sends a *notice* of each open watch of these libraries to the
//! members of its partition, and withdraws it when the watch ends. If its connection ends first, the notice stays, and the server
//! stores it too. While a slot has a notice, each connection of the same library has one write transaction refused.
//! That includes a transaction with watches, which may be only those that followed the loss.
//!
//! The end of a connection can arrive after its replacement. So the server also applies the notice of its own open watch to the newer
//! connections with a matching [`ClientFingerprint`], as long as the watching one sends nothing. After a loss only the library
//! counts, because a credentials provider can change the user at a reconnect, and an application can generate a new client name.
//!
//! A notice precedes the confirmation of its `WATCH` on the same lane, and is repeated in case it was lost.

mod proxy;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_types::driver::{ConnectionId, FrameLane, Host};
use rushkv_types::frame::{FrameKind, encode_frame, take_value};
use rushkv_types::{ClientFingerprint, ClusterId, Duration, Instant, PartitionId, Random, Slot};
use serde::{Deserialize, Serialize};

use crate::Server;
use crate::compat::stock_redirects::matches_library;
use crate::executor::request::{Operation, Request, RequestHeader};
use crate::executor::waiting::Wait;
use crate::frontend::connection::{Barrier, Connection};

const REPETITION_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time that a client is assumed to need from the loss of its watch to `EXEC`.
pub const NOTICE_LIFETIME: Duration = Duration::from_secs(60);
/// How long a transaction waits for a withdrawal that may be in flight.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a transaction waits for a watch that is older than its connection and still open. It is below the documented client timeouts of 1 s.
pub const OPEN_WATCH_TIMEOUT: Duration = Duration::from_millis(500);
/// The longest time that a library is assumed to need from its connect until it uses the connection. redis-rs opens two at once
/// after a redirect, and keeps the one that is ready last.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// Further notices are dropped. It is the default limit of connections of eight servers.
const MAX_NOTICE_COUNT: usize = 1 << 18;

/// The body of a [`FrameKind::WatchNotice`] frame. A [`ClientFingerprint`] follows it, except from earlier builds.
#[derive(Serialize, Deserialize)]
struct Message {
    cluster: Option<ClusterId>,
    slot: Slot,
    watch_id: u64,
    is_open: bool,
}

/// The watches of one connection of this server in one slot.
#[derive(Clone, Copy)]
struct OpenWatch {
    id: u64,
    partition: PartitionId,
    started_at: Instant,
    client: ClientFingerprint,
}

struct Notice {
    expires_at: Instant,
    /// A connection that was ready before this time cannot have replaced the watching one.
    min_connected_at: Instant,
    library: ClientFingerprint,
    refused_connections: BTreeSet<ConnectionId>,
    /// The connection of this server on which the watch is still open.
    watching_connection: Option<ConnectionId>,
}

pub(crate) struct WatchNotices {
    open_watches: BTreeMap<(ConnectionId, Slot), OpenWatch>,
    /// The open watches of proxies with their native connections, keyed like `notices`.
    proxy_watches: BTreeMap<(Slot, u64), (ConnectionId, OpenWatch)>,
    /// The notices by their slot and the random id of their watch.
    notices: BTreeMap<(Slot, u64), Notice>,
    next_repetition_at: Instant,
    random: Random,
}

impl WatchNotices {
    pub(crate) fn new(random: Random) -> Self {
        Self {
            open_watches: BTreeMap::new(),
            proxy_watches: BTreeMap::new(),
            notices: BTreeMap::new(),
            next_repetition_at: Instant::ZERO,
            random,
        }
    }

    /// Returns the time by which [`Server::update_watch_notices`] must be called again.
    pub(crate) fn get_deadline(&self) -> Instant {
        if self.open_watches.is_empty() && self.proxy_watches.is_empty() {
            Instant::NEVER
        } else {
            self.next_repetition_at
        }
    }

    fn remove_notice(&mut self, key: (Slot, u64)) {
        self.proxy_watches.remove(&key);
        self.notices.remove(&key);
    }

    fn store_notice(
        &mut self,
        key: (Slot, u64),
        client: ClientFingerprint,
        min_connected_at: Instant,
        now: Instant,
    ) {
        let expires_at = now + NOTICE_LIFETIME;
        if let Some(notice) = self.notices.get_mut(&key) {
            (notice.expires_at, notice.watching_connection) = (expires_at, None);
        } else if self.notices.len() < MAX_NOTICE_COUNT {
            let (refused_connections, watching_connection) = Default::default();
            let library = client.extract_library();
            self.notices.insert(
                key,
                Notice { expires_at, min_connected_at, library, refused_connections, watching_connection },
            );
        }
    }
}

/// Returns whether `library_name` names a library, other than one that is known to fail a transaction whose connection has ended.
pub fn can_library_lose_watches(library_name: &str) -> bool {
    !library_name.is_empty() && !matches_library(library_name, &["redis-py", "valkey-py"])
}

fn can_lose_watches(connection: &Connection) -> bool {
    !connection.is_native && can_library_lose_watches(&connection.description.library_name)
}

impl Server {
    fn compute_fingerprint(&self, connection: &Connection) -> ClientFingerprint {
        let mut client = connection.description.library_fingerprint;
        client.set_user_name(self.get_user_name(connection.identity).as_bytes());
        client.set_client_name(connection.description.name.as_bytes());
        client
    }

    /// Announces a `WATCH` of the connection `id`, if its library can lose it.
    pub(crate) fn announce_watch(
        &mut self,
        host: &mut dyn Host,
        id: ConnectionId,
        partition: PartitionId,
        slot: Slot,
    ) {
        let connection = self.clients.get_connection(id).filter(|connection| can_lose_watches(connection));
        let Some(client) = connection.map(|connection| self.compute_fingerprint(connection)) else { return };
        let WatchNotices { open_watches, random, .. } = &mut self.watch_notices;
        if let Entry::Vacant(entry) = open_watches.entry((id, slot)) {
            let watch =
                *entry.insert(OpenWatch { id: random.draw_u64(), partition, started_at: self.now, client });
            self.send_watch_notice(host, slot, watch, true);
        }
        let watch = self.watch_notices.open_watches[&(id, slot)];
        self.watch_notices.store_notice((slot, watch.id), watch.client, watch.started_at, self.now);
        if let Some(notice) = self.watch_notices.notices.get_mut(&(slot, watch.id)) {
            notice.watching_connection = Some(id);
        }
    }

    /// Sends a notice, or its withdrawal, to the other members and targets of the partition of `watch`.
    fn send_watch_notice(&self, host: &mut dyn Host, slot: Slot, watch: OpenWatch, is_open: bool) {
        let message = Message { cluster: self.replicator.get_cluster(), slot, watch_id: watch.id, is_open };
        let frame = encode_frame(FrameKind::WatchNotice, &(message, watch.client));
        self.send_frame_to_members(host, watch.partition, &frame);
    }

    /// Sends `frame` to the other members and targets of `partition`.
    pub(crate) fn send_frame_to_members(&self, host: &mut dyn Host, partition: PartitionId, frame: &[u8]) {
        let map = self.replicator.get_map();
        let Some(configuration) = map.find_configuration(partition) else { return };
        let mut stores: BTreeSet<_> = configuration.iter_members().map(|member| member.store).collect();
        stores.extend(&configuration.targets);
        stores.remove(&self.replicator.get_member().store);
        for record in stores.iter().filter_map(|store| map.stores.get(store)) {
            host.send_frame(&record.info.peer_address, FrameLane::Control, frame);
        }
    }

    pub(crate) fn handle_watch_frame(&mut self, host: &mut dyn Host, mut body: &[u8]) {
        match take_value(&mut body) {
            Ok(Message { cluster, .. }) if cluster != self.replicator.get_cluster() => {}
            Ok(Message { slot, watch_id, is_open: true, .. }) => {
                let client = take_value(&mut body).unwrap_or_default();
                self.watch_notices.store_notice((slot, watch_id), client, Instant::ZERO, self.now)
            }
            Ok(Message { slot, watch_id, .. }) => self.watch_notices.remove_notice((slot, watch_id)),
            Err(_) => host.count_event("server_invalid_frame"),
        }
    }

    /// Ends the watches that have ended in this turn, and repeats the notices of the others. It must precede the flush.
    #[inline]
    pub(crate) fn update_watch_notices(&mut self, host: &mut dyn Host) {
        if !self.watch_notices.open_watches.is_empty() {
            for id in self.clients.get_modified_connections().to_vec() {
                self.end_watches(host, id);
            }
        }
        if self.now < self.watch_notices.next_repetition_at {
            return;
        }
        self.watch_notices.next_repetition_at = self.now + REPETITION_INTERVAL;
        self.watch_notices.notices.retain(|_, notice| self.now < notice.expires_at);
        for (id, _) in self.watch_notices.open_watches.keys().copied().collect::<Vec<_>>() {
            self.end_watches(host, id);
        }
        self.repeat_proxy_notices(host);
        // A library that has followed a new primary never ends its watch here.
        for (&(_, slot), &watch) in &self.watch_notices.open_watches {
            if self.promoted_partitions.contains(&watch.partition) {
                self.send_watch_notice(host, slot, watch, true);
            }
        }
    }

    /// Withdraws the notices of the connection `id` if it has finished its transaction, or stores them if it has ended before.
    fn end_watches(&mut self, host: &mut dyn Host, id: ConnectionId) {
        let is_lost = match self.clients.get_connection(id) {
            None => true,
            Some(connection) if connection.barrier == Barrier::Closing && !connection.is_reset => false,
            Some(connection) if connection.has_input_ended => true,
            Some(connection)
                if connection.output.get_reservation_count() > 0
                    || connection
                        .transaction
                        .as_ref()
                        .is_some_and(|transaction| transaction.has_watches()) =>
            {
                return;
            }
            Some(_) => false,
        };
        let watches = self.watch_notices.open_watches.extract_if((id, 0)..=(id, Slot::MAX), |_, _| true);
        for ((_, slot), watch) in watches.collect::<Vec<_>>() {
            match is_lost {
                true => self.watch_notices.store_notice(
                    (slot, watch.id),
                    watch.client,
                    watch.started_at,
                    self.now,
                ),
                false => {
                    self.watch_notices.remove_notice((slot, watch.id));
                    self.send_watch_notice(host, slot, watch, false);
                }
            }
        }
    }

    /// Decides whether the write `request` may run, if it is a transaction. Returns the reason to wait, or
    /// `None` after a refusal.
    #[inline]
    pub(crate) fn check_lost_watch(
        &mut self,
        host: &mut dyn Host,
        request: &Request<'_>,
    ) -> ControlFlow<Option<Wait>> {
        let RequestHeader { origin, operation, partition, slot, received_at, ticket, .. } = request.header;
        if !matches!(operation, Operation::Transaction(_)) || ticket.is_some() {
            return Continue(());
        }
        let connection = self.clients.get_connection(origin.connection);
        let Some(connection) = connection.filter(|connection| can_lose_watches(connection)) else {
            return Continue(());
        };
        let (has_watches, mut is_refused) = (!request.watches.is_empty(), false);
        let client = self.compute_fingerprint(connection);
        let WatchNotices { notices, open_watches, .. } = &mut self.watch_notices;
        let may_replace_connection = |(id, old): (ConnectionId, &Connection)| {
            connection.description.connected_at >= old.description.last_input_at
                && open_watches.get(&(id, slot)).is_none_or(|watch| watch.client.matches_client(client))
        };
        for (_, notice) in notices.range_mut((slot, 0)..=(slot, u64::MAX)) {
            let watching_connection =
                notice.watching_connection.and_then(|id| Some((id, self.clients.get_connection(id)?)));
            if self.now < notice.expires_at
                && notice.library.matches_client(client)
                && notice.watching_connection != Some(origin.connection)
                && watching_connection.is_none_or(|old| !has_watches && may_replace_connection(old))
                && connection.description.connected_at + HANDSHAKE_TIMEOUT >= notice.min_connected_at
                && !notice.refused_connections.contains(&origin.connection)
            {
                let timeout = watching_connection.map_or(WITHDRAWAL_TIMEOUT, |_| OPEN_WATCH_TIMEOUT);
                if !has_watches && self.now - received_at < timeout {
                    return Break(Some(Wait::Route(partition)));
                }
                is_refused |= notice.refused_connections.insert(origin.connection);
            }
        }
        if !is_refused {
            return Continue(());
        }
        host.count_event("server_lost_watch_refused");
        if self.refuse_watched_request(host, origin, partition, "may have lost a watch") {
            return Break(None);
        }
        // The library may be repeating a transaction that its former connection has applied.
        let message = format!(
            "UNCERTAIN the transaction may have lost a WATCH of slot {slot} to a reconnect or a change of primary; this attempt was not applied"
        );
        self.send_error(host, origin, message);
        Break(None)
    }
}
