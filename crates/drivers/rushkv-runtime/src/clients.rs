//! Client connections. Ready connections wait in a queue and get one read each, which makes service fair.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Write};
use std::sync::Arc;

use foldhash::HashMap;
use mio::Registry;
use rushkv_types::driver::{ConnectionId, Event};
use rushkv_types::{Duration, Instant};
use socket2::SockRef;

use crate::listener::{CLIENT_LIMIT_REPLY, Listener, Source, has_reserved_descriptor};
use crate::metrics::Counters;
use crate::security::Security;
use crate::stream::{ReadBuffers, Stream};
use crate::system::{count_unacknowledged_bytes, read_clock};

const KEEPALIVE_TIME: Duration = Duration::from_secs(120);
/// The limit of the bytes that the kernel holds for a client and cannot send yet. Without it, a client that does not read
/// makes the event loop fill megabytes of socket buffer.
const MAX_UNSENT_SOCKET_BYTES: u32 = 256 << 10;
/// Closing a socket with unread input resets it, which can destroy the last reply. A connection that the
/// node has closed therefore discards input until the client closes too, for at most this long.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// The limit instead of [`LINGER_TIMEOUT`] while encrypted replies wait for space in the socket, and at a stopping node.
const UNSENT_OUTPUT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Open,
    Paused,
    /// The node must still be told that the connection is closed.
    Failed,
    /// The node has closed the connection.
    Lingering,
}

struct Client {
    stream: Stream,
    listener_index: usize,
    state: State,
    is_queued: bool,
    /// A write was short, so the node expects [`Event::ClientWritable`].
    is_write_blocked: bool,
    /// A read has returned the end of the input.
    has_input_ended: bool,
}

impl Client {
    fn has_work(&self) -> bool {
        self.state == State::Failed
            || (self.is_write_blocked && self.stream.is_writable())
            || (self.is_reading() && self.stream.is_readable())
    }

    fn is_reading(&self) -> bool {
        self.state != State::Paused && !self.has_input_ended
    }

    /// Returns whether closing the socket loses no output.
    fn is_finished(&self) -> bool {
        self.state == State::Lingering && self.has_input_ended && !self.stream.has_unsent_bytes()
    }

    fn enqueue_if_ready(&mut self, id: ConnectionId, ready_queue: &mut VecDeque<ConnectionId>) {
        if !self.is_queued && self.has_work() {
            self.is_queued = true;
            ready_queue.push_back(id);
        }
    }
}

pub(crate) struct Clients {
    pub listeners: Vec<Listener>,
    /// Whether a shutdown has been requested. The node then waits for the delivery of replies on closed connections.
    pub is_stopping: bool,
    registry: Registry,
    security: Arc<Security>,
    max_clients: usize,
    clients: HashMap<ConnectionId, Client>,
    ready_queue: VecDeque<ConnectionId>,
    /// The connections whose [`Event::ClientInputEnding`] is due, and then those that get one read ahead of all others.
    ending_queue: VecDeque<ConnectionId>,
    priority_queue: VecDeque<ConnectionId>,
    linger_deadlines: BTreeSet<(Instant, ConnectionId)>,
    next_id: ConnectionId,
}

impl Clients {
    pub fn new(
        listeners: Vec<Listener>,
        registry: Registry,
        security: Arc<Security>,
        max_clients: usize,
    ) -> Self {
        Self {
            listeners,
            is_stopping: false,
            registry,
            security,
            max_clients,
            clients: HashMap::default(),
            ready_queue: VecDeque::new(),
            ending_queue: VecDeque::new(),
            priority_queue: VecDeque::new(),
            linger_deadlines: BTreeSet::new(),
            next_id: 1,
        }
    }

    pub fn get_connection_count(&self) -> usize {
        self.clients.len()
    }

    pub fn find_listener_index(&self, id: ConnectionId) -> Option<usize> {
        self.clients.get(&id).map(|client| client.listener_index)
    }

    pub fn get_ready_count(&self) -> usize {
        self.ready_queue.len() + 2 * self.ending_queue.len() + self.priority_queue.len()
    }

    pub fn get_deadline(&self) -> Instant {
        if self.get_ready_count() > 0 {
            return Instant::ZERO;
        }
        let accept_deadline =
            self.listeners.iter().map(|listener| listener.ready_at).fold(Instant::NEVER, Instant::min);
        self.linger_deadlines.first().map_or(Instant::NEVER, |&(deadline, _)| deadline).min(accept_deadline)
    }

    /// Accepts one connection. Returns `None` if none is waiting or it was refused.
    pub fn accept_client(&mut self, counters: &mut Counters) -> Option<(ConnectionId, String)> {
        let accept_connection =
            |(index, listener): (usize, &mut Listener)| Some((index, listener.accept_connection()?));
        let (listener_index, (mut socket, address)) =
            self.listeners.iter_mut().enumerate().find_map(accept_connection)?;
        if self.clients.len() >= self.max_clients || has_reserved_descriptor(&socket) {
            counters.count_event("runtime_client_refused");
            socket.write_all(CLIENT_LIMIT_REPLY).ok();
            return None;
        }
        let id = self.next_id;
        self.next_id += 1;
        let register_stream = || {
            let tls = self.security.accept_tls()?;
            SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)?;
            Stream::register(socket, tls, KEEPALIVE_TIME, &self.registry, Source::Client(id).into())
        };
        let stream = register_stream()
            .inspect_err(|error| tracing::warn!(%address, %error, "cannot set up a client"))
            .ok()?;
        self.clients.insert(
            id,
            Client {
                stream,
                listener_index,
                state: State::Open,
                is_queued: false,
                is_write_blocked: false,
                has_input_ended: false,
            },
        );
        // The end of an input that has waited in the listener's queue precedes later bytes of other connections.
        if self.clients.get_mut(&id).is_some_and(|client| client.stream.detect_input_end()) {
            self.ending_queue.push_back(id);
        }
        Some((id, address.to_string()))
    }

    pub fn record_event(&mut self, id: ConnectionId, event: &mio::event::Event) {
        let Some(client) = self.clients.get_mut(&id) else { return };
        let was_read_closed = client.stream.is_read_closed();
        client.stream.record_event(event);
        if !was_read_closed && client.stream.is_read_closed() && client.state != State::Lingering {
            self.ending_queue.push_back(id);
        }
        if client.state == State::Lingering {
            let has_failed = client.stream.finish_output().is_err() && client.has_input_ended;
            if has_failed || client.is_finished() {
                self.clients.remove(&id);
                return;
            }
        } else if client.stream.flush_tls().is_err() || (event.is_error() && !client.is_reading()) {
            client.state = State::Failed;
        }
        client.enqueue_if_ready(id, &mut self.ready_queue);
    }

    /// Serves the connection that has waited longest, and returns the event for the node, if there is one.
    pub fn poll_client<'a>(
        &mut self,
        buffers: &'a mut ReadBuffers,
        counters: &mut Counters,
    ) -> Option<Event<'a>> {
        if let Some(id) = self.ending_queue.pop_front() {
            self.priority_queue.push_back(id);
            let client = self.clients.get(&id)?;
            return (client.state != State::Lingering).then_some(Event::ClientInputEnding(id));
        }
        let priority_id = self.priority_queue.pop_front();
        let id = priority_id.or_else(|| self.ready_queue.pop_front())?;
        let client = self.clients.get_mut(&id)?;
        client.is_queued &= priority_id.is_some();
        if !client.has_work() {
            return None;
        }
        let is_visible = client.state != State::Lingering;
        let result = if client.state == State::Failed {
            Err(io::ErrorKind::BrokenPipe.into())
        } else if client.is_write_blocked && client.stream.is_writable() {
            client.is_write_blocked = false;
            Ok(Some(Event::ClientWritable(id)))
        } else {
            client
                .stream
                .read_bytes(buffers)
                .map(|bytes| (!bytes.is_empty()).then_some(Event::ClientData(id, bytes)))
        };
        let event = match result {
            Ok(event) => {
                client.enqueue_if_ready(id, &mut self.ready_queue);
                event
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof && !client.stream.has_failed() => {
                client.has_input_ended = true;
                if client.is_finished() {
                    self.clients.remove(&id);
                }
                Some(Event::ClientInputEnded(id))
            }
            Err(error) => {
                if error.kind() == io::ErrorKind::InvalidData {
                    counters.count_event("runtime_client_tls_error");
                }
                self.clients.remove(&id);
                Some(Event::ClientClosed(id))
            }
        };
        event.filter(|_| is_visible)
    }

    /// Runs `update` on a connection that the node may still use.
    fn update_client<T: Default>(&mut self, id: ConnectionId, update: impl FnOnce(&mut Client) -> T) -> T {
        match self.clients.get_mut(&id) {
            Some(client) if matches!(client.state, State::Open | State::Paused) => {
                let result = update(client);
                client.enqueue_if_ready(id, &mut self.ready_queue);
                result
            }
            _ => T::default(),
        }
    }

    pub fn write_client(&mut self, id: ConnectionId, bytes: &[u8]) -> usize {
        self.update_client(id, |client| {
            let written_count = client.stream.write_bytes(bytes).unwrap_or_else(|_| {
                client.state = State::Failed;
                0
            });
            client.is_write_blocked |= written_count < bytes.len();
            written_count
        })
    }

    pub fn has_unread_input(&self, id: ConnectionId) -> bool {
        // The recorded readiness may be from before a freeze.
        self.clients.get(&id).is_some_and(|client| matches!(client.stream.get_socket().peek(&mut [0]), Ok(1)))
    }

    pub fn has_undelivered_output(&self, id: ConnectionId) -> bool {
        self.clients.get(&id).is_some_and(|Client { stream, .. }| {
            stream.has_unsent_bytes()
                || count_unacknowledged_bytes(stream.get_socket()).is_ok_and(|count| count > 0)
        })
    }

    pub fn set_client_paused(&mut self, id: ConnectionId, is_paused: bool) {
        self.update_client(id, |client| client.state = if is_paused { State::Paused } else { State::Open });
    }

    pub fn has_received_input_end(&self, id: ConnectionId) -> bool {
        self.clients.get(&id).is_none_or(|client| client.stream.is_read_closed())
    }

    pub fn close_client(&mut self, id: ConnectionId) {
        let Some(client) = self.clients.get_mut(&id).filter(|client| client.state != State::Lingering) else {
            return;
        };
        let has_failed = client.state == State::Failed || client.stream.finish_output().is_err();
        client.state = State::Lingering;
        if has_failed || client.is_finished() {
            self.clients.remove(&id);
            return;
        }
        client.is_write_blocked = false;
        client.enqueue_if_ready(id, &mut self.ready_queue);
        let awaits_delivery = self.is_stopping || client.stream.has_unsent_bytes();
        let timeout = if awaits_delivery { UNSENT_OUTPUT_TIMEOUT } else { LINGER_TIMEOUT };
        self.linger_deadlines.insert((read_clock() + timeout, id));
    }

    pub fn run_timers(&mut self, now: Instant) {
        for (_, id) in self.linger_deadlines.extract_if(..=(now, ConnectionId::MAX), |_| true) {
            self.clients.remove(&id);
        }
    }
}
