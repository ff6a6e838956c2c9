//! A native client that reaches both clusters. Each cluster has its own [`crate::driver::World`], so its connections are sessions of
//! their operators, and it adds the latency between the regions itself.

use std::collections::{BTreeMap, VecDeque};

use rushkv_client::{CallResult, ClientCore, ClientSettings, Transport};
use rushkv_types::Instant;
use rushkv_types::driver::ConnectionId;

use crate::Simulation;
use crate::driver::Time;

/// The two clusters, whose worlds have the same time.
pub(super) type Clusters<'a> = [&'a mut Simulation; 2];

struct Link {
    side_index: usize,
    session: ConnectionId,
    /// Bytes in transit, each with the time of their arrival. `None` is the end of the connection.
    requests: VecDeque<(Time, Vec<u8>)>,
    replies: VecDeque<(Time, Option<Vec<u8>>)>,
}

pub(super) struct RemoteClient<Token> {
    pub core: ClientCore<Token>,
    /// The one-way latency to each cluster.
    latencies: [Time; 2],
    links: BTreeMap<ConnectionId, Link>,
    /// Nothing passes between the client and each cluster before this time.
    pub stalled_until: [Time; 2],
}

struct RemoteTransport<'a, 'b> {
    clusters: &'a mut Clusters<'b>,
    latencies: [Time; 2],
    links: &'a mut BTreeMap<ConnectionId, Link>,
}

impl Transport for RemoteTransport<'_, '_> {
    fn open_connection(&mut self, connection: ConnectionId, address: &str) {
        let find_server = |index: usize| Some((index, self.clusters[index].world.resolve_address(address)?));
        let (side_index, server) =
            (0..2).find_map(find_server).unwrap_or_else(|| panic!("the address {address:?} is unknown"));
        let Simulation { world, operator, .. } = &mut *self.clusters[side_index];
        let session = operator.open_session(world, server);
        self.links.insert(
            connection,
            Link { side_index, session, requests: VecDeque::new(), replies: VecDeque::new() },
        );
    }

    fn write_connection(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize {
        if let Some(link) = self.links.get_mut(&connection) {
            link.requests
                .push_back((self.clusters[0].world.now + self.latencies[link.side_index], bytes.to_vec()));
        }
        bytes.len()
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.links.remove(&connection).into_iter().for_each(|link| link.close_session(self.clusters));
    }
}

impl Link {
    fn close_session(self, clusters: &mut Clusters<'_>) {
        let Simulation { world, operator, .. } = &mut *clusters[self.side_index];
        // What has been written still arrives.
        self.requests.iter().for_each(|(_, bytes)| world.write_to_server(self.session, bytes));
        world.close_client_end(self.session);
        operator.sessions.remove(&self.session);
    }
}

impl<Token> RemoteClient<Token> {
    pub fn new(settings: ClientSettings, latencies: [Time; 2], seed: u64) -> Self {
        Self {
            core: ClientCore::new(settings, seed),
            latencies,
            links: BTreeMap::new(),
            stalled_until: [0; 2],
        }
    }

    /// Ends all connections, and loses the replies in transit.
    pub fn reset_connections(&mut self, clusters: &mut Clusters<'_>) {
        for (connection, link) in std::mem::take(&mut self.links) {
            link.close_session(clusters);
            self.core.handle_closed(Instant(clusters[0].world.now), connection, "connection reset");
        }
    }

    /// Moves the bytes that are due, and runs a turn of the client.
    pub fn run_turn(
        &mut self,
        clusters: &mut Clusters<'_>,
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) {
        let (now, mut closed_connections) = (clusters[0].world.now, Vec::new());
        for (&connection, link) in
            self.links.iter_mut().filter(|(_, link)| now >= self.stalled_until[link.side_index])
        {
            let Simulation { world, operator, .. } = &mut *clusters[link.side_index];
            while let Some((_, bytes)) = link.requests.pop_front_if(|(time, _)| *time <= now) {
                world.write_to_server(link.session, &bytes);
            }
            let (input, is_closed) = operator.sessions.get_mut(&link.session).expect("a link has a session");
            let arrival_time = now + self.latencies[link.side_index];
            link.replies.extend((!input.is_empty()).then(|| (arrival_time, Some(std::mem::take(input)))));
            link.replies.extend(std::mem::take(is_closed).then_some((arrival_time, None)));
            while let Some((_, reply)) = link.replies.pop_front_if(|(time, _)| *time <= now) {
                match reply {
                    Some(bytes) => self.core.handle_data(Instant(now), connection, &bytes, complete),
                    None => closed_connections.push(connection),
                }
            }
        }
        let mut transport = RemoteTransport { clusters, latencies: self.latencies, links: &mut self.links };
        for connection in closed_connections {
            transport.close_connection(connection);
            self.core.handle_closed(Instant(now), connection, "connection reset");
        }
        self.core.finish_turn(Instant(now), &mut transport, complete);
    }
}
