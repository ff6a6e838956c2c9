//! Client connections. Ready connections wait in a queue and get one read each, which makes service fair.
//!
//! A few reads and writes per turn are cheapest on the event loop. Further ones, and all TLS handshakes, become [`transfers`], except
//! those of the few connections that have input in every turn.
//!
//! A poll separates each read from the delivery of its bytes, so [`Event::ClientInputEnding`] precedes all bytes that arrive later.

mod client;
mod transfers;

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Write};
use std::sync::Arc;

use foldhash::HashMap;
use mio::Registry;
use rushkv_types::driver::{ConnectionId, Event};
use rushkv_types::{Duration, Instant};
use socket2::SockRef;

use self::client::{Client, State};
use self::transfers::{MAX_BATCH_BYTES, Operation, Transfers};
use crate::listener::{CLIENT_LIMIT_REPLY, Listener, Source, has_reserved_descriptor};
use crate::mailbox::Mailbox;
use crate::metrics::Counters;
use crate::security::Security;
use crate::stream::{ReadBuffers, Readiness, Stream};
use crate::system::read_clock;

/// The size of one read.
pub(crate) const READ_BYTES: usize = rushkv_types::driver::CLIENT_READ_BYTES;
/// The reads, and likewise the writes, that the event loop makes itself in a turn while the I/O threads are idle.
const INLINE_TRANSFER_COUNT: usize = 6;
/// The most connections that the event loop reads before one poll.
const READ_AHEAD_COUNT: usize = 32;
/// From this much undelivered input and unwritten output on, the event loop makes all reads and writes of established connections.
const MAX_BUFFERED_BYTES: usize = 4 << 20;
/// No handshake continues while this many connections are ready, because its last read can add one with input.
const MAX_READY_COUNT_FOR_HANDSHAKES: usize = 1024;
/// The connections that get their first read after the end of their input in one turn. Each costs several system calls.
const CLOSING_READS_PER_TURN: usize = 12;
const KEEPALIVE_TIME: Duration = Duration::from_secs(120);
/// The limit of the bytes that the kernel holds for a client and cannot send yet. Without it, a client that does not read
/// makes the event loop fill megabytes of socket buffer.
const MAX_UNSENT_SOCKET_BYTES: u32 = 256 << 10;
/// Closing a socket with unread input resets it, which can destroy the last reply. A connection that the
/// node has closed therefore discards input until the client closes too, for at most this long.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// The limit instead of [`LINGER_TIMEOUT`] while encrypted replies wait for space in the socket, and at a stopping node.
const UNSENT_OUTPUT_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Clients {
    pub listeners: Vec<Listener>,
    /// Whether a shutdown has been requested. The node then waits for the delivery of replies on closed connections.
    pub is_stopping: bool,
    registry: Registry,
    security: Arc<Security>,
    max_clients: usize,
    clients: HashMap<ConnectionId, Client>,
    ready_queue: VecDeque<ConnectionId>,
    /// The number of connections at the front of `ready_queue` that [`Self::start_reads`] has left there.
    examined_count: usize,
    /// The connections whose [`Event::ClientInputEnding`] is due.
    ending_queue: VecDeque<ConnectionId>,
    /// Those that then get one read ahead of the ready ones, and the number of such reads that this turn still allows.
    closing_queue: VecDeque<ConnectionId>,
    closing_read_count: usize,
    /// The connections that have input for their handshake.
    handshake_queue: VecDeque<ConnectionId>,
    transfers: Transfers,
    handshakes: Transfers,
    /// The writes that the event loop has made itself in this turn.
    inline_write_count: usize,
    turn_number: u64,
    /// See [`MAX_BUFFERED_BYTES`].
    buffered_bytes: usize,
    /// Each with whether it is that of [`UNSENT_OUTPUT_TIMEOUT`].
    linger_deadlines: BTreeSet<(Instant, ConnectionId, bool)>,
    next_id: ConnectionId,
}

impl Clients {
    pub fn new(
        listeners: Vec<Listener>,
        registry: Registry,
        security: Arc<Security>,
        max_clients: usize,
        io_thread_count: usize,
        mailbox: &Arc<Mailbox>,
    ) -> Self {
        Self {
            listeners,
            is_stopping: false,
            registry,
            security,
            max_clients,
            clients: HashMap::default(),
            ready_queue: VecDeque::new(),
            examined_count: 0,
            ending_queue: VecDeque::new(),
            closing_queue: VecDeque::new(),
            closing_read_count: 0,
            handshake_queue: VecDeque::new(),
            transfers: Transfers::for_data(io_thread_count, mailbox.clone()),
            handshakes: Transfers::for_handshakes(io_thread_count.max(1), mailbox.clone()),
            inline_write_count: 0,
            turn_number: 0,
            buffered_bytes: 0,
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
        self.ready_queue.len() + self.ending_queue.len() + self.closing_queue.len()
    }

    /// Returns whether input that a poll has reported may not have been delivered.
    pub fn has_pending_input(&self) -> bool {
        self.get_ready_count() + self.handshake_queue.len() > 0
            || self.transfers.has_unfinished_read()
            || self.handshakes.has_unfinished_read()
    }

    pub fn get_deadline(&self) -> Instant {
        if self.get_ready_count() > 0 || (!self.handshake_queue.is_empty() && self.handshakes.has_room()) {
            return Instant::ZERO;
        }
        let accept_deadline =
            self.listeners.iter().map(|listener| listener.ready_at).fold(Instant::NEVER, Instant::min);
        self.linger_deadlines.first().map_or(Instant::NEVER, |&(deadline, ..)| deadline).min(accept_deadline)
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
        let client = Client::new(stream, listener_index);
        // The end of an input that has waited in the listener's queue precedes later bytes of other connections.
        if client.is_read_closed {
            self.ending_queue.push_back(id);
        }
        self.clients.insert(id, client);
        Some((id, address.to_string()))
    }

    /// Runs `update` on the connection `id`, if that exists, and then queues or removes it as necessary.
    fn update_client<T>(&mut self, id: ConnectionId, update: impl FnOnce(&mut Client) -> T) -> Option<T> {
        let client = self.clients.get_mut(&id)?;
        let (former_bytes, was_read_closed) = (client.get_buffered_bytes(), client.is_read_closed);
        let result = update(client);
        self.buffered_bytes = self.buffered_bytes - former_bytes + client.get_buffered_bytes();
        if client.is_finished() {
            self.remove_client(id);
        } else if client.is_read_closed && !was_read_closed {
            self.ending_queue.push_back(id);
        } else if !client.is_queued && client.has_work() {
            client.is_queued = true;
            match client.needs_read() && client.is_handshaking() {
                true => self.handshake_queue.push_back(id),
                false => self.ready_queue.push_back(id),
            }
        }
        Some(result)
    }

    fn remove_client(&mut self, id: ConnectionId) {
        self.buffered_bytes -= self.clients.remove(&id).map_or(0, |client| client.get_buffered_bytes());
    }

    pub fn record_event(&mut self, id: ConnectionId, event: &mio::event::Event) {
        self.update_client(id, |client| client.record_readiness(Readiness::from(event)));
    }

    /// Takes the streams of the finished transfers back. A poll must follow.
    pub fn finish_transfers(&mut self) {
        while let Some(batch) =
            self.transfers.take_finished_batch().or_else(|| self.handshakes.take_finished_batch())
        {
            for transfer in batch {
                self.update_client(transfer.id, |client| client.finish_transfer(transfer));
            }
        }
    }

    /// Runs transfers that wait for an I/O thread, and returns whether there were any. Call it instead of sleeping.
    pub fn run_waiting_transfers(&mut self, buffers: &mut ReadBuffers) -> bool {
        self.transfers.run_waiting_batch(buffers)
    }

    fn may_start_transfer(&self, inline_count: usize) -> bool {
        (inline_count >= INLINE_TRANSFER_COUNT || self.transfers.is_active())
            && self.transfers.has_room()
            && self.buffered_bytes < MAX_BUFFERED_BYTES
    }

    /// Passes the reads of the newly ready connections to other threads, unless they are few.
    pub fn start_reads(&mut self, counters: &mut Counters) {
        (self.closing_read_count, self.inline_write_count) = (CLOSING_READS_PER_TURN, 0);
        self.turn_number += 1;
        if self.may_start_transfer(self.ready_queue.len() / 2) {
            for id in self.ready_queue.split_off(self.examined_count) {
                let may_start = self.may_start_transfer(self.ready_queue.len());
                let client = self.clients.get_mut(&id).filter(|client| may_start && client.needs_read());
                match client.filter(|client| !client.is_pipelining(self.turn_number)) {
                    Some(client) => {
                        client.is_queued = false;
                        counters.transfer_count += 1;
                        self.transfers.push_transfer(client.begin_transfer(id, Operation::Read(None)));
                    }
                    None => self.ready_queue.push_back(id),
                }
            }
            self.examined_count = self.ready_queue.len();
        }
        while self.handshakes.has_room()
            && self.ready_queue.len() < MAX_READY_COUNT_FOR_HANDSHAKES
            && let Some(id) = self.handshake_queue.pop_front()
        {
            let transfer = self.update_client(id, |client| {
                client.is_queued = false;
                client.needs_read().then(|| client.begin_transfer(id, Operation::Read(None)))
            });
            transfer.flatten().into_iter().for_each(|transfer| self.handshakes.push_transfer(transfer));
        }
        self.submit_transfers();
    }

    /// Starts the transfers that fill no batch.
    pub fn submit_transfers(&mut self) {
        self.transfers.submit_batch();
        self.handshakes.submit_batch();
    }

    /// Returns the next connection whose [`Event::ClientInputEnding`] is due.
    pub fn take_input_end(&mut self) -> Option<ConnectionId> {
        while let Some(id) = self.ending_queue.pop_front() {
            self.closing_queue.push_back(id);
            if self.clients.get(&id).is_some_and(|client| client.state != State::Lingering) {
                return Some(id);
            }
        }
        None
    }

    /// If the first ready connection needs a read, reads it and the following ones, up to about `max_bytes`. Returns whether it did.
    /// A poll must then follow.
    pub fn read_ahead(&mut self, buffers: &mut ReadBuffers, max_bytes: usize) -> bool {
        let first_client = self.ready_queue.front().and_then(|id| self.clients.get(id));
        if !first_client.is_some_and(Client::needs_read_ahead) {
            return false;
        }
        let mut byte_count = 0;
        for id in self.ready_queue.iter().take(READ_AHEAD_COUNT) {
            if let Some(client) = self.clients.get_mut(id).filter(|client| client.needs_read_ahead()) {
                byte_count += client.read_ahead(buffers);
            }
            if byte_count >= max_bytes {
                break;
            }
        }
        self.buffered_bytes += byte_count;
        true
    }

    /// Serves the connection that has waited longest, and returns the event for the node, if there is one.
    pub fn poll_client<'a>(
        &mut self,
        buffers: &'a mut ReadBuffers,
        counters: &mut Counters,
    ) -> Option<Event<'a>> {
        let closing_id =
            self.closing_queue.pop_front_if(|_| self.closing_read_count > 0 || self.ready_queue.is_empty());
        match closing_id {
            Some(_) => self.closing_read_count = self.closing_read_count.saturating_sub(1),
            None => self.examined_count = self.examined_count.saturating_sub(1),
        }
        let id = closing_id.or_else(|| self.ready_queue.pop_front())?;
        let turn_number = self.turn_number;
        let (result, is_visible) = self.update_client(id, |client| {
            client.is_queued &= closing_id.is_some();
            let result = poll_event(id, client, buffers);
            if matches!(result, Ok(Some(Event::ClientData(..)))) {
                client.record_input(turn_number);
            }
            (result, client.state != State::Lingering)
        })?;
        let event = result.unwrap_or_else(|error| {
            if error.kind() == io::ErrorKind::InvalidData {
                counters.count_event("runtime_client_tls_error");
            }
            self.remove_client(id);
            Some(Event::ClientClosed(id))
        });
        event.filter(|_| is_visible)
    }

    pub fn write_client(&mut self, id: ConnectionId, bytes: &[u8], counters: &mut Counters) -> usize {
        let may_start = self.may_start_transfer(self.inline_write_count) && bytes.len() <= MAX_BATCH_BYTES;
        let may_buffer = self.buffered_bytes < MAX_BUFFERED_BYTES;
        let (mut transfer, turn_number) = (None, self.turn_number);
        let byte_count = self.update_client(id, |client| match client.state {
            State::Failed | State::Lingering => 0,
            _ if may_start && client.is_writable() && !client.is_pipelining(turn_number) => {
                transfer = Some(client.begin_transfer(id, Operation::Write(Ok(bytes.to_vec()))));
                bytes.len()
            }
            _ => client.write_bytes(bytes, may_buffer),
        });
        match transfer {
            Some(transfer) => {
                counters.transfer_count += 1;
                self.transfers.push_transfer(transfer)
            }
            None => self.inline_write_count += 1,
        }
        byte_count.unwrap_or(0)
    }

    pub fn has_unread_input(&self, id: ConnectionId) -> bool {
        self.clients.get(&id).is_some_and(Client::has_unread_input)
    }

    pub fn count_unacknowledged_bytes(&self, id: ConnectionId) -> Option<usize> {
        self.clients.get(&id)?.count_unacknowledged_bytes()
    }

    pub fn has_undelivered_output(&self, id: ConnectionId) -> bool {
        self.clients.get(&id).is_some_and(Client::has_undelivered_output)
    }

    pub fn set_client_paused(&mut self, id: ConnectionId, is_paused: bool) {
        self.update_client(id, |client| {
            if matches!(client.state, State::Open | State::Paused) {
                client.state = if is_paused { State::Paused } else { State::Open };
            }
        });
    }

    pub fn has_received_input_end(&self, id: ConnectionId) -> bool {
        self.clients.get(&id).is_none_or(|client| client.is_read_closed)
    }

    pub fn close_client(&mut self, id: ConnectionId) {
        if self.clients.get(&id).is_none_or(|client| client.state == State::Lingering) {
            return;
        }
        let has_failed = self.update_client(id, |client| {
            client.is_write_blocked = false;
            std::mem::replace(&mut client.state, State::Lingering) == State::Failed || !client.flush_output()
        });
        if has_failed == Some(true) {
            self.remove_client(id);
        } else if let Some(client) = self.clients.get(&id) {
            let awaits_delivery = self.is_stopping || client.is_socket_full();
            let timeout = if awaits_delivery { UNSENT_OUTPUT_TIMEOUT } else { LINGER_TIMEOUT };
            self.linger_deadlines.insert((read_clock() + timeout, id, awaits_delivery));
        }
    }

    pub fn run_timers(&mut self, now: Instant) {
        while let Some(&(_, id, is_final)) = self.linger_deadlines.first().filter(|(time, ..)| *time <= now) {
            self.linger_deadlines.pop_first();
            // A transfer may have found the socket full after the close.
            if !is_final && self.clients.get(&id).is_some_and(Client::has_unsent_bytes) {
                self.linger_deadlines.insert((now + UNSENT_OUTPUT_TIMEOUT, id, true));
            } else {
                self.remove_client(id);
            }
        }
    }
}

/// Does the next work of `client`, and returns its event, or the error that closes it.
fn poll_event<'a>(
    id: ConnectionId,
    client: &mut Client,
    buffers: &'a mut ReadBuffers,
) -> io::Result<Option<Event<'a>>> {
    if !client.has_work() || client.needs_read_ahead() || (client.needs_read() && client.is_handshaking()) {
        return Ok(None);
    }
    if client.state == State::Failed {
        return Err(io::ErrorKind::BrokenPipe.into());
    }
    if client.is_write_blocked && client.is_writable() {
        client.is_write_blocked = false;
        return Ok(Some(Event::ClientWritable(id)));
    }
    match client.read_bytes(buffers) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof && !client.has_stream_failed() => {
            client.has_input_ended = true;
            Ok(Some(Event::ClientInputEnded(id)))
        }
        result => result.map(|bytes| (!bytes.is_empty()).then_some(Event::ClientData(id, bytes))),
    }
}
