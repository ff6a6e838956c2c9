//! Client connections: reliable byte streams with fragmentation, flow control and resets.

use std::collections::VecDeque;
use std::ops::Range;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use rushkv_types::driver::ConnectionId;

use super::machine::Input;
use super::{Action, Endpoint, MILLISECOND, Step, Time, World};

/// The interval at which a segment is retransmitted across a split, or to a machine without power.
const RETRANSMISSION_INTERVAL: Time = 40 * MILLISECOND;

/// One unit of a stream, in either direction.
#[derive(Debug)]
pub enum StreamEvent {
    /// The connection is requested, or was accepted.
    Opened,
    /// Bytes arrived.
    Data(Vec<u8>),
    /// The connection was refused, closed or reset.
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    ToServer,
    ToClient,
}

struct Segment {
    departure_time: Time,
    arrival_time: Time,
    event: StreamEvent,
}

#[derive(Default)]
struct Pipe {
    segments: VecDeque<Segment>,
    is_pump_queued: bool,
    /// No further segment arrives before this time.
    delayed_until: Time,
}

/// The two directions of a connection.
#[derive(Default)]
pub(super) struct Connection {
    pub client: Endpoint,
    server: Endpoint,
    pipes: [Pipe; 2],
    /// The client has seen the end of the connection, or has closed it.
    is_client_closed: bool,
    /// The next [`StreamEvent::Closed`] that reaches the server is a reset, and not only the end of its input.
    is_reset: bool,
    /// A running process has accepted the connection and has not closed it.
    pub is_server_open: bool,
}

/// The open connections of a process.
pub(super) type Sockets = HashMap<ConnectionId, Socket, FixedState>;

/// The kernel state of the server's end of a connection.
#[derive(Default)]
pub(super) struct Socket {
    /// Segments that have arrived at the server and were not yet read.
    pub received: VecDeque<Vec<u8>>,
    /// The end of the stream follows `received`.
    pub has_received_end: bool,
    /// The node has been told of that end.
    pub has_reported_end: bool,
    /// The client accepts no more output.
    pub is_reset: bool,
    pub is_paused: bool,
    pub unacknowledged_bytes: usize,
    is_write_blocked: bool,
}

impl Socket {
    /// Removes and joins received segments until they have at least `byte_count` bytes.
    pub fn take_received(&mut self, byte_count: usize) -> Option<Vec<u8>> {
        let mut bytes = self.received.pop_front()?;
        while let Some(segment) = self.received.pop_front_if(|_| bytes.len() < byte_count) {
            bytes.extend_from_slice(&segment);
        }
        Some(bytes)
    }

    /// Returns how many of `byte_count` bytes a buffer of `buffer_bytes` accepts, and counts them as in flight.
    pub fn reserve_output(&mut self, byte_count: usize, buffer_bytes: usize) -> usize {
        let length = byte_count.min(buffer_bytes - self.unacknowledged_bytes);
        self.unacknowledged_bytes += length;
        self.is_write_blocked |= length < byte_count;
        length
    }
}

impl Connection {
    fn get_link(&self, direction: Direction) -> (Endpoint, Endpoint) {
        match direction {
            Direction::ToServer => (self.client, self.server),
            Direction::ToClient => (self.server, self.client),
        }
    }
}

impl World {
    /// Starts a connection from `client` to `server`. The client may write to it immediately.
    pub fn open_connection(&mut self, client: Endpoint, server: Endpoint) -> ConnectionId {
        self.next_connection += 1;
        self.connections.insert(self.next_connection, Connection { client, server, ..Connection::default() });
        self.send_segment(self.next_connection, Direction::ToServer, self.now, StreamEvent::Opened);
        self.next_connection
    }

    /// Returns the id of the latest connection, or 0.
    pub fn get_last_connection(&self) -> ConnectionId {
        self.next_connection
    }

    /// Sends bytes from the client.
    pub fn write_to_server(&mut self, id: ConnectionId, bytes: &[u8]) {
        self.send_bytes(id, Direction::ToServer, self.now, bytes.to_vec());
    }

    /// Sends bytes from the client that the server receives together.
    pub fn write_segment_to_server(&mut self, id: ConnectionId, bytes: Vec<u8>) {
        if !bytes.is_empty() {
            self.send_segment(id, Direction::ToServer, self.now, StreamEvent::Data(bytes));
        }
    }

    /// Closes the client's end. Bytes already written may still reach the server.
    pub fn close_client_end(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.is_client_closed = true;
            self.send_segment(id, Direction::ToServer, self.now, StreamEvent::Closed);
        }
    }

    /// Ends the client's output, and keeps its end open for replies.
    pub fn shut_down_client_output(&mut self, id: ConnectionId) {
        self.send_segment(id, Direction::ToServer, self.now, StreamEvent::Closed);
    }

    /// Resets all connections of `endpoint`, losing the bytes in flight.
    pub fn reset_connections(&mut self, endpoint: Endpoint) {
        for id in self.find_connections(endpoint) {
            for direction in [Direction::ToServer, Direction::ToClient] {
                let connection = self.connections.get_mut(&id).expect("the connection was just listed");
                connection.pipes[direction as usize].segments.clear();
                connection.is_reset = true;
                self.send_segment(id, direction, self.now, StreamEvent::Closed);
            }
        }
    }

    /// Delays what is sent from now on over one random open connection from `clients` to `server`, until `end_time`.
    /// `directions` selects the requests and the replies.
    pub fn delay_connection(
        &mut self,
        server: Endpoint,
        clients: Range<Endpoint>,
        directions: [bool; 2],
        end_time: Time,
    ) {
        let mut ids = self.find_connections(server);
        ids.retain(|id| {
            clients.contains(&self.connections[id].client) && !self.connections[id].is_client_closed
        });
        let Some(id) = ids.get(self.stream_random.draw_below(ids.len() as u64) as usize) else { return };
        let connection = self.connections.get_mut(id).expect("the connection was just listed");
        for (pipe, _) in connection.pipes.iter_mut().zip(directions).filter(|(_, is_selected)| *is_selected) {
            pipe.delayed_until = end_time;
        }
        self.count_probe("sim_connection_delayed", server, self.now);
    }

    /// Discards what a process had not written by `end_time`, and closes its connections if `sends_reset`.
    pub(super) fn abort_server_streams(&mut self, server: Endpoint, end_time: Time, sends_reset: bool) {
        for id in self.find_connections(server) {
            let connection = self.connections.get_mut(&id).expect("the connection was just listed");
            let segments = &mut connection.pipes[Direction::ToClient as usize].segments;
            segments.retain(|segment| segment.departure_time <= end_time);
            connection.is_server_open = false;
            if sends_reset {
                self.send_segment(id, Direction::ToClient, self.now, StreamEvent::Closed);
            }
        }
    }

    fn find_connections(&self, endpoint: Endpoint) -> Vec<ConnectionId> {
        let connections = self.connections.iter();
        let matching =
            connections.filter(|(_, connection)| [connection.client, connection.server].contains(&endpoint));
        let mut ids: Vec<_> = matching.map(|(&id, _)| id).collect();
        ids.sort_unstable();
        ids
    }

    pub(super) fn write_to_client(&mut self, id: ConnectionId, departure_time: Time, bytes: Vec<u8>) {
        self.send_bytes(id, Direction::ToClient, departure_time, bytes);
    }

    fn get_socket(&mut self, server: Endpoint, id: ConnectionId) -> Option<&mut Socket> {
        self.machines[server].process.as_mut()?.sockets.get_mut(&id)
    }

    pub(super) fn close_server_end(&mut self, id: ConnectionId, departure_time: Time) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.is_server_open)
        {
            connection.is_server_open = false;
            self.send_segment(id, Direction::ToClient, departure_time, StreamEvent::Closed);
        }
    }

    fn send_bytes(
        &mut self,
        id: ConnectionId,
        direction: Direction,
        departure_time: Time,
        mut bytes: Vec<u8>,
    ) {
        let is_fragmented = self.stream_random.draw_chance(self.hardware.fragmentation_percent, 100);
        let split_index = if is_fragmented { self.stream_random.draw_below(bytes.len() as u64) } else { 0 };
        let head = bytes.drain(..split_index as usize).collect();
        for fragment in [head, bytes].into_iter().filter(|fragment| !fragment.is_empty()) {
            self.send_segment(id, direction, departure_time, StreamEvent::Data(fragment));
        }
    }

    fn send_segment(
        &mut self,
        id: ConnectionId,
        direction: Direction,
        departure_time: Time,
        event: StreamEvent,
    ) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let byte_count = if let StreamEvent::Data(bytes) = &event { bytes.len() } else { 0 };
        let arrival_time =
            self.network.route_segment(connection.get_link(direction), departure_time, byte_count);
        let pipe = &mut connection.pipes[direction as usize];
        let arrival_time = arrival_time.max(pipe.delayed_until);
        pipe.segments.push_back(Segment { departure_time, arrival_time, event });
        if !std::mem::replace(&mut pipe.is_pump_queued, true) {
            self.queue
                .push_event(arrival_time, Action::PumpStream { id, direction, server: connection.server });
        }
    }

    /// Delivers the first segment of a pipe if it is due.
    pub(super) fn pump_stream(&mut self, id: ConnectionId, direction: Direction) -> Option<Step> {
        let connection = self.connections.get_mut(&id)?;
        let (source, destination) = connection.get_link(direction);
        let is_blocked = self.network.find_split(source, destination).is_some()
            || (direction == Direction::ToServer && !self.machines[destination].is_powered);
        let pipe = &mut connection.pipes[direction as usize];
        let segment = pipe.segments.pop_front_if(|segment| !is_blocked && segment.arrival_time <= self.now);
        pipe.is_pump_queued = !pipe.segments.is_empty();
        if let Some(next) = pipe.segments.front() {
            let earliest_time = self.now + if is_blocked { RETRANSMISSION_INTERVAL } else { 0 };
            self.queue.push_event(
                next.arrival_time.max(earliest_time),
                Action::PumpStream { id, direction, server: connection.server },
            );
        }
        let step = match direction {
            Direction::ToServer => self.receive_at_server(id, segment?.event),
            Direction::ToClient => self.receive_at_client(id, segment?.event),
        };
        let connection = &self.connections[&id];
        let has_pending_request = connection.pipes[Direction::ToServer as usize].is_pump_queued;
        if connection.is_client_closed && !connection.is_server_open && !has_pending_request {
            self.connections.remove(&id);
        }
        step
    }

    fn receive_at_server(&mut self, id: ConnectionId, event: StreamEvent) -> Option<Step> {
        let connection = self.connections.get_mut(&id)?;
        let (server, is_reset) = (connection.server, connection.is_reset);
        if let (StreamEvent::Opened, Some(process)) = (&event, &mut self.machines[server].process) {
            let client = connection.client;
            connection.is_server_open = true;
            process.sockets.insert(id, Socket::default());
            self.send_segment(id, Direction::ToClient, self.now, StreamEvent::Opened);
            let address = format!("{}:{}", self.get_name(client), 1024 + id % 60_000);
            return self.push_input(server, Input::ClientConnected(id, address));
        }
        let Some(socket) = self.get_socket(server, id) else {
            self.send_segment(id, Direction::ToClient, self.now, StreamEvent::Closed);
            return None;
        };
        match event {
            // Bytes written after a reset follow a gap, and TCP never delivers them.
            StreamEvent::Data(_) if socket.has_received_end => return None,
            StreamEvent::Data(bytes) => {
                socket.received.push_back(bytes);
                if socket.received.len() > 1 {
                    return None;
                }
            }
            StreamEvent::Opened | StreamEvent::Closed => {
                socket.is_reset = is_reset;
                if !std::mem::replace(&mut socket.has_received_end, true) {
                    let step = self.push_input(server, Input::ClientReadable(id));
                    let inbox = &mut self.machines[server].process.as_mut()?.inbox;
                    let index =
                        inbox.iter().take_while(|input| matches!(input, Input::ClientInputEnding(_))).count();
                    inbox.insert(index, Input::ClientInputEnding(id));
                    return step;
                }
            }
        }
        self.push_input(server, Input::ClientReadable(id))
    }

    fn receive_at_client(&mut self, id: ConnectionId, event: StreamEvent) -> Option<Step> {
        let connection = self.connections.get_mut(&id)?;
        if connection.is_client_closed {
            if matches!(event, StreamEvent::Data(_)) && !std::mem::replace(&mut connection.is_reset, true) {
                self.send_segment(id, Direction::ToServer, self.now, StreamEvent::Closed);
            }
            return None;
        }
        let (client, server) = (connection.client, connection.server);
        match &event {
            StreamEvent::Opened => {}
            StreamEvent::Closed => connection.is_client_closed = true,
            StreamEvent::Data(bytes) => {
                if let Some(socket) = self.get_socket(server, id) {
                    socket.unacknowledged_bytes -= bytes.len();
                    if std::mem::take(&mut socket.is_write_blocked) {
                        self.queue_input(server, Input::ClientWritable(id));
                    }
                }
                self.trace.record_event(self.now, client, "reply", id, bytes);
            }
        }
        Some(Step::Stream(client, id, event))
    }
}
