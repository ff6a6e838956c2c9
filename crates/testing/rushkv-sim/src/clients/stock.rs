//! A pipelining Redis Cluster client that sends each request once.
//!
//! It learns routes only from `MOVED`, and keeps a route until its connection fails. It therefore keeps
//! reading from a replaced primary for as long as that primary answers, which exposes lease bugs. With
//! `READONLY`, it stays with a random server for its reads in the same way, which may be an evicted backup.
//!
//! Like many libraries, it sends a write transaction without its `WATCH` if it has changed the connection in between. The history still
//! has the watch, so its check finds a lost update.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rushkv_check::history::{Outcome, Reply, Request};
use rushkv_client::parse_moved_error;
use rushkv_resp::{ReplyFramer, encode_request};
use rushkv_types::driver::ConnectionId;
use rushkv_types::{PartitionId, Random, Version};

use super::{Completion, Session};
use crate::driver::{Endpoint, StreamEvent, Time, World};
use crate::report::{Violation, ViolationKind};

/// A `READONLY` client chooses another server after one read in this many.
const READ_ROUTE_LIFETIME: u64 = 200;
/// The client reconnects before one watched transaction in this many.
const RECONNECT_INTERVAL: u64 = 4;

struct PendingRequest {
    operation: usize,
    /// An index into [`StockClient::routes`].
    route_index: usize,
    is_write: bool,
    /// The number of replies to `READONLY`, to `UNWATCH`, to `MULTI` and to queued commands that precede the final reply.
    preceding_reply_count: usize,
    /// The server refused a queued command, so `EXEC` must abort.
    is_refused: bool,
    deadline: Time,
}

#[derive(Default)]
struct Link {
    id: ConnectionId,
    pending: VecDeque<PendingRequest>,
    framer: ReplyFramer,
    input: Vec<u8>,
    output: Vec<u8>,
    /// The last `WATCH` command, until its transaction is sent.
    watch: Option<String>,
}

pub(super) struct StockClient {
    endpoint: Endpoint,
    servers: Range<Endpoint>,
    timeout: Time,
    random: Random,
    /// Whether every connection starts with `READONLY`.
    pub is_read_only: bool,
    partition_count: usize,
    /// The assumed primary of each partition, and then the server for the `READONLY` reads of each.
    routes: Vec<Option<Endpoint>>,
    links: BTreeMap<Endpoint, Link>,
    /// The latest connection that the client has left without a close, as if that had been lost.
    half_open_connection: Option<ConnectionId>,
}

fn create_violation(message: String) -> Violation {
    Violation::new(ViolationKind::ClientProtocol, None, message)
}

impl StockClient {
    pub fn new(
        endpoint: Endpoint,
        servers: Range<Endpoint>,
        partition_count: u32,
        timeout: Time,
        random: Random,
    ) -> Self {
        let routes = vec![None; 2 * partition_count as usize];
        Self {
            endpoint,
            servers,
            timeout,
            random,
            is_read_only: false,
            partition_count: partition_count as usize,
            routes,
            links: BTreeMap::new(),
            half_open_connection: None,
        }
    }

    fn abandon_link(&mut self, server: Endpoint, completions: &mut Vec<Completion>) {
        for request in self.links.remove(&server).into_iter().flat_map(|link| link.pending) {
            completions.push((
                request.operation,
                if request.is_write { Outcome::Uncertain } else { Outcome::Failed },
            ));
        }
        self.routes.iter_mut().filter(|route| **route == Some(server)).for_each(|route| *route = None);
    }

    /// Returns the server whose connection has `watch`, unless that connection has ended or the client now leaves it.
    fn choose_watching_server(&mut self, world: &mut World, watch: &str) -> Option<Endpoint> {
        let (&server, link) = self.links.iter().find(|(_, link)| link.watch.as_deref() == Some(watch))?;
        if !link.pending.is_empty() || !self.random.draw_chance(1, RECONNECT_INTERVAL) {
            return Some(server);
        }
        let id = self.links.remove(&server)?.id;
        let closed_connection =
            if self.random.draw_chance(1, 2) { Some(id) } else { self.half_open_connection.replace(id) };
        closed_connection.into_iter().for_each(|id| world.close_client_end(id));
        None
    }

    fn read_replies(
        &mut self,
        world: &World,
        server: Endpoint,
        completions: &mut Vec<Completion>,
    ) -> Result<(), String> {
        let link = self.links.get_mut(&server).expect("the link was just found");
        while let Some(length) =
            link.framer.find_reply_length(&link.input).map_err(|error| error.to_string())?
        {
            let reply = Reply::read_reply(&mut &link.input[..length]).ok_or("a reply is malformed")?;
            link.input.drain(..length);
            let request = link.pending.front_mut().ok_or_else(|| format!("reply {reply} has no request"))?;
            if request.route_index >= self.partition_count {
                if matches!(reply.get_error_code(), Some("MOVED" | "ASK"))
                    || self.random.draw_chance(1, READ_ROUTE_LIFETIME)
                {
                    self.routes[request.route_index] = None;
                }
            } else if let Reply::Error { error } = &reply
                && error.starts_with("MOVED ")
            {
                let primary = parse_moved_error(error.as_bytes())
                    .and_then(|(_, address)| world.resolve_address(address));
                self.routes[request.route_index] =
                    Some(primary.ok_or_else(|| format!("{error} names no server"))?);
            }
            let is_aborted = request.is_refused && reply.get_error_code() == Some("EXECABORT");
            let outcome =
                if is_aborted { Outcome::Failed } else { Outcome::from_reply(reply, Version::NONE) };
            if request.preceding_reply_count > 0 {
                request.preceding_reply_count -= 1;
                request.is_refused |= outcome == Outcome::Failed;
            } else {
                completions.push((request.operation, outcome));
                link.pending.pop_front();
            }
        }
        Ok(())
    }
}

impl Session for StockClient {
    fn submit_request(&mut self, world: &mut World, operation: usize, request: &Request) {
        let partition = request.compute_partition(self.partition_count as u32).to_index();
        let route_index =
            partition + usize::from(self.is_read_only && !request.is_write()) * self.partition_count;
        let watched_key = request.get_connection_watch().map(|(key, _)| key);
        let watch = watched_key.map(|_| request.get_commands()[0].clone());
        let watching_server = watch
            .as_ref()
            .filter(|_| request.is_transaction())
            .and_then(|watch| self.choose_watching_server(world, watch));
        let server = watching_server.unwrap_or_else(|| {
            *self.routes[route_index].get_or_insert_with(|| {
                self.servers.start + self.random.draw_below(self.servers.len() as u64) as usize
            })
        });
        let open_link = || Link { id: world.open_connection(self.endpoint, server), ..Link::default() };
        let mut preceding_reply_count = usize::from(self.is_read_only && !self.links.contains_key(&server));
        let link = self.links.entry(server).or_insert_with(open_link);
        if preceding_reply_count > 0 {
            encode_request(&mut link.output, &["READONLY"]);
        }
        // The connection may still have the watch of an abandoned transaction.
        if watch.is_some() && link.watch.is_some() && link.watch != watch {
            preceding_reply_count += 1;
            encode_request(&mut link.output, &["UNWATCH"]);
        }
        if request.is_transaction() {
            preceding_reply_count += 1 + request.get_commands().len() - usize::from(watch.is_some());
            encode_request(&mut link.output, &["MULTI"]);
            request.encode_commands(&mut link.output);
            encode_request(&mut link.output, &["EXEC"]);
            link.watch = None;
        } else if let Some(key) = watched_key {
            link.watch = watch;
            // A second key of the same slot, which nothing writes, must not change the outcome.
            let other_key = &format!("{key}.unused");
            match self.random.draw_below(4) {
                0 => encode_request(&mut link.output, &["WATCH", other_key, key]),
                1 => encode_request(&mut link.output, &["WATCH", key, other_key]),
                _ => encode_request(&mut link.output, &["WATCH", key]),
            }
        } else {
            request.encode_commands(&mut link.output);
        }
        link.pending.push_back(PendingRequest {
            operation,
            route_index,
            is_write: request.is_write(),
            preceding_reply_count,
            is_refused: false,
            deadline: world.now + self.timeout,
        });
    }

    fn set_route(&mut self, partition: PartitionId, server: Endpoint) {
        self.routes[partition] = Some(server);
        self.routes[partition.to_index() + self.partition_count] = Some(server);
    }

    fn handle_stream(
        &mut self,
        world: &mut World,
        connection: ConnectionId,
        event: StreamEvent,
        completions: &mut Vec<Completion>,
    ) -> Result<(), Violation> {
        if self.half_open_connection == Some(connection) {
            self.half_open_connection.take_if(|_| matches!(event, StreamEvent::Closed));
            return Ok(());
        }
        let found = self.links.iter_mut().find(|(_, link)| link.id == connection);
        let (&server, link) = found.expect("a closed connection has no events");
        match event {
            StreamEvent::Opened => {}
            StreamEvent::Closed => self.abandon_link(server, completions),
            StreamEvent::Data(bytes) => {
                link.input.extend_from_slice(&bytes);
                let result = self.read_replies(world, server, completions);
                result.map_err(|error| create_violation(format!("{}: {error}", world.get_name(server))))?;
            }
        }
        Ok(())
    }

    fn finish_turn(&mut self, world: &mut World, completions: &mut Vec<Completion>) -> Time {
        let get_deadline = |link: &Link| link.pending.front().map_or(Time::MAX, |request| request.deadline);
        while let Some((&server, link)) = self.links.iter().find(|(_, link)| get_deadline(link) <= world.now)
        {
            world.close_client_end(link.id);
            self.abandon_link(server, completions);
        }
        for link in self.links.values_mut().filter(|link| !link.output.is_empty()) {
            world.write_to_server(link.id, &link.output);
            link.output.clear();
        }
        self.links.values().map(get_deadline).min().unwrap_or(Time::MAX)
    }
}
