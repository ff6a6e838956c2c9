//! Tells all native clients of a server which partitions it has given away, and its subscribers of a new feature version.
//!
//! A client subscribes to a few servers, and those learn of a planned change only with their next heartbeat. Until
//! then the client depends on a redirect, which never comes if the former primary freezes. So the former primary
//! sends the new routes itself. That costs one write per client instead of a misdirected call and its redirect.
//!
//! Changes are sent in rounds, which keep the work per turn and the share of the event loop small however many
//! clients there are.

use std::collections::BTreeSet;

use rushkv_resp::native;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, FeatureVersion, Instant, PartitionId};

use crate::Server;

const CONNECTIONS_PER_TURN: usize = 32;
/// The least time per connection between the starts of two rounds. It is about ten times the cost of a write.
const ROUND_INTERVAL_PER_CONNECTION: Duration = Duration::from_micros(50);

#[derive(Default)]
pub(crate) struct Departures {
    /// The partitions that the next round announces.
    pub partitions: BTreeSet<PartitionId>,
    /// The routes of the current round, and the connections that still lack them.
    frame: Vec<u8>,
    recipients: Vec<ConnectionId>,
    next_round_at: Instant,
    /// The latest one that the subscribers have been sent. A new subscriber asks for it.
    announced_version: FeatureVersion,
}

impl Server {
    /// Sends a `Pong` to the subscribers. Until they have it, their writes lack deadlines, and their pops lack receipts.
    #[cold]
    fn announce_feature_version(&mut self) {
        self.departures.announced_version = self.replicator.get_feature_version();
        self.clients.subscribers.clone().into_iter().for_each(|id| self.send_pong(id));
    }

    /// Sends the wall time and the feature version to the native connection `id`.
    pub(crate) fn send_pong(&mut self, id: ConnectionId) {
        let wall_time = self.replicator.get_wall_time(self.now);
        let connection = self.clients.modify_connection(id).expect("the recipient is connected");
        let output = connection.output.get_unordered_buffer();
        native::write_pong(output, wall_time, self.replicator.get_feature_version());
    }

    /// Continues or starts a round, and returns the time by which it must be called again.
    #[inline]
    pub(crate) fn announce_departures(&mut self) -> Instant {
        if self.departures.announced_version != self.replicator.get_feature_version() {
            self.announce_feature_version();
        }
        let Departures { partitions, frame, recipients, next_round_at, .. } = &mut self.departures;
        if recipients.is_empty() && !partitions.is_empty() && self.now >= *next_round_at {
            frame.clear();
            native::write_map_routes(frame, self.replicator.get_map(), std::mem::take(partitions));
            let clients = &self.clients;
            let native_connections =
                clients.iter_connections().filter(|(_, connection)| connection.is_native);
            recipients
                .extend(native_connections.map(|(id, _)| id).filter(|id| !clients.subscribers.contains(id)));
            *next_round_at = self.now + ROUND_INTERVAL_PER_CONNECTION * recipients.len() as u32;
        }
        for id in recipients.drain(recipients.len().saturating_sub(CONNECTIONS_PER_TURN)..) {
            if let Some(connection) = self.clients.modify_connection(id) {
                connection.output.get_unordered_buffer().extend_from_slice(frame);
            }
        }
        match (recipients.is_empty(), partitions.is_empty()) {
            (false, _) => self.now,
            (true, false) => *next_round_at,
            (true, true) => Instant::NEVER,
        }
    }
}
