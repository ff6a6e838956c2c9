//! Unreliable frames between nodes, over TCP.
//!
//! A *link* is a peer address and a lane. The node that sends first dials, and announces its own address in
//! the handshake, so that one connection carries both directions and TCP acknowledgements ride on replies.
//! Frames are queued during a turn and written with one call per connection. A frame is dropped, always as
//! a whole, if its queue is full or its connection fails; the protocols above retransmit.

mod framing;
mod handshake;
mod lifecycle;
mod link;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use mio::Registry;
use rushkv_types::Instant;
use rushkv_types::driver::{FrameLane, MAX_FRAME_BYTES};

use self::framing::{FrameDecoder, SendQueue};
use self::handshake::Handshake;
use self::link::Link;
use crate::faults::NetworkFaults;
use crate::listener::{Listener, compute_max_peer_handshakes};
use crate::mailbox::Mailbox;
use crate::metrics::Counters;
use crate::security::Security;
use crate::stream::{ReadBuffers, Stream};
use crate::system::read_clock;

/// A queue at or above its limit drops further frames, so it exceeds the limit by at most one frame.
const MAX_QUEUE_BYTES: usize = 64 << 20;
const MAX_BACKLOG_BYTES: usize = 4 << 20;

pub(crate) type LinkIndex = usize;
pub(crate) type PeerConnectionId = u64;

struct Connection {
    stream: Stream,
    /// Unknown for an accepted connection until its handshake is complete.
    link: Option<LinkIndex>,
    /// `None` once the peer is authenticated.
    handshake: Option<Box<Handshake>>,
    decoder: FrameDecoder,
    queue: SendQueue,
    is_read_queued: bool,
    is_write_queued: bool,
}

impl Connection {
    fn enqueue_if_readable(&mut self, id: PeerConnectionId, read_queue: &mut VecDeque<PeerConnectionId>) {
        if !self.is_read_queued && self.stream.is_readable() {
            self.is_read_queued = true;
            read_queue.push_back(id);
        }
    }

    fn enqueue_if_writable(&mut self, id: PeerConnectionId, write_queue: &mut VecDeque<PeerConnectionId>) {
        let has_output = self.queue.get_byte_count() > 0 || self.stream.has_unsent_bytes();
        if !self.is_write_queued && has_output && self.stream.is_writable() {
            self.is_write_queued = true;
            write_queue.push_back(id);
        }
    }
}

/// The bytes of one read from an authenticated peer. It borrows nothing from [`Peers`], so the node can
/// send frames while it handles these.
pub(crate) struct Input<'a> {
    id: PeerConnectionId,
    bytes: &'a [u8],
    decoder: FrameDecoder,
    is_blocked: bool,
}

impl Input<'_> {
    /// Calls `visit` with each complete frame.
    pub fn visit_frames(&mut self, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
        while let Some(frame) = self.decoder.take_frame(&mut self.bytes, MAX_FRAME_BYTES)? {
            if !self.is_blocked {
                visit(frame);
            }
        }
        Ok(())
    }
}

pub(crate) struct Peers {
    pub listener: Listener,
    pub faults: NetworkFaults,
    /// The number of connections that failed authentication or broke the framing.
    pub rejected_count: u64,
    own_address: String,
    registry: Registry,
    security: Arc<Security>,
    mailbox: Arc<Mailbox>,
    links: Vec<Link>,
    /// The index of each address's control link. Its bulk link follows it.
    link_indexes: HashMap<String, LinkIndex>,
    connections: HashMap<PeerConnectionId, Connection>,
    next_id: PeerConnectionId,
    read_queue: VecDeque<PeerConnectionId>,
    write_queue: VecDeque<PeerConnectionId>,
    handshake_start_times: HashMap<PeerConnectionId, Instant>,
    /// The part of `handshake_start_times` that this node has accepted, oldest first.
    accepted_handshakes: BTreeMap<PeerConnectionId, Instant>,
    max_accepted_handshakes: usize,
    delayed_dials: BTreeSet<LinkIndex>,
    unreachable_links: BTreeSet<LinkIndex>,
    timer_deadline: Instant,
    next_rejection_log_time: Instant,
}

impl Peers {
    pub fn new(
        listener: Listener,
        own_address: String,
        registry: Registry,
        security: Arc<Security>,
        mailbox: Arc<Mailbox>,
    ) -> Self {
        Self {
            listener,
            faults: NetworkFaults::default(),
            rejected_count: 0,
            own_address,
            registry,
            security,
            mailbox,
            links: Vec::new(),
            link_indexes: HashMap::default(),
            connections: HashMap::default(),
            next_id: 0,
            read_queue: VecDeque::new(),
            write_queue: VecDeque::new(),
            handshake_start_times: HashMap::default(),
            accepted_handshakes: BTreeMap::new(),
            max_accepted_handshakes: compute_max_peer_handshakes(),
            delayed_dials: BTreeSet::new(),
            unreachable_links: BTreeSet::new(),
            timer_deadline: Instant::NEVER,
            next_rejection_log_time: Instant::ZERO,
        }
    }

    pub fn get_connection_count(&self) -> usize {
        self.connections.len()
    }

    pub fn get_ready_count(&self) -> usize {
        self.read_queue.len()
    }

    pub fn get_deadline(&self) -> Instant {
        let is_idle =
            self.read_queue.is_empty() && self.write_queue.is_empty() && self.unreachable_links.is_empty();
        if is_idle { self.timer_deadline.min(self.get_accept_deadline()) } else { Instant::ZERO }
    }

    fn find_or_add_link(&mut self, address: &str, lane: FrameLane) -> LinkIndex {
        let control_index = self.link_indexes.get(address).copied().unwrap_or_else(|| {
            let index = self.links.len();
            self.links.extend(
                [FrameLane::Control, FrameLane::Bulk].map(|lane| Link::new(address, lane, &self.own_address)),
            );
            self.link_indexes.insert(address.to_owned(), index);
            index
        });
        control_index + usize::from(lane == FrameLane::Bulk)
    }

    pub fn send_frame(&mut self, address: &str, lane: FrameLane, frame: &[u8], counters: &mut Counters) {
        assert!(frame.len() <= MAX_FRAME_BYTES, "frame of {} bytes exceeds MAX_FRAME_BYTES", frame.len());
        if self.faults.blocked_receivers.matches_address(address) {
            return;
        }
        let index = self.find_or_add_link(address, lane);
        let link = &mut self.links[index];
        match link.get_active_connection() {
            Some(id)
                if let Some(connection) = self.connections.get_mut(&id)
                    && connection.queue.get_byte_count() < MAX_QUEUE_BYTES =>
            {
                connection.queue.push_frame(frame);
                connection.enqueue_if_writable(id, &mut self.write_queue);
            }
            None if link.backlog.get_byte_count() < MAX_BACKLOG_BYTES => {
                link.backlog.push_frame(frame);
                self.schedule_dial(index, read_clock());
            }
            _ => counters.count_event("runtime_frame_dropped"),
        }
    }

    pub fn record_event(&mut self, id: PeerConnectionId, event: &mio::event::Event) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.stream.record_event(event);
        connection.enqueue_if_readable(id, &mut self.read_queue);
        connection.enqueue_if_writable(id, &mut self.write_queue);
    }

    /// Makes one write call on each connection that has output.
    pub fn flush_connections(&mut self, counters: &mut Counters) {
        for _ in 0..self.write_queue.len() {
            let Some(id) = self.write_queue.pop_front() else { break };
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.is_write_queued = false;
            match connection.queue.write_to_stream(&mut connection.stream) {
                Ok(byte_count) => {
                    counters.peer_sent_bytes += byte_count as u64;
                    connection.enqueue_if_writable(id, &mut self.write_queue);
                }
                Err(error) => self.close_connection(id, &error),
            }
        }
    }

    /// Reads from the connection that has waited longest. The caller passes the result to
    /// [`Self::finish_input`].
    pub fn read_input<'a>(
        &mut self,
        buffers: &'a mut ReadBuffers,
        counters: &mut Counters,
    ) -> Option<Input<'a>> {
        let id = self.read_queue.pop_front()?;
        let connection = self.connections.get_mut(&id)?;
        connection.is_read_queued = false;
        let result = connection.stream.read_bytes(buffers);
        connection.enqueue_if_readable(id, &mut self.read_queue);
        let result = result.and_then(|mut bytes| self.advance_handshake(id, &mut bytes).map(|()| bytes));
        let bytes = result.inspect_err(|error| self.close_connection(id, error)).ok()?;
        counters.peer_received_bytes += bytes.len() as u64;
        let connection = self.connections.get_mut(&id)?;
        let index = connection.link.filter(|_| !bytes.is_empty())?;
        let decoder = std::mem::take(&mut connection.decoder);
        self.close_redundant_connection(index, id);
        let is_blocked = self.faults.blocked_senders.matches_address(&self.links[index].address);
        Some(Input { id, bytes, decoder, is_blocked })
    }

    /// Stores the incomplete frame at the end of `input`, or closes the connection if `result` is an error.
    pub fn finish_input(&mut self, input: Input<'_>, result: io::Result<()>) {
        if let Err(error) = result {
            self.close_connection(input.id, &error);
        } else if let Some(connection) = self.connections.get_mut(&input.id) {
            connection.decoder = input.decoder;
        }
    }

    /// Returns the address of a peer that refused or reset a connection.
    pub fn take_unreachable_address(&mut self) -> Option<String> {
        self.unreachable_links.pop_first().map(|index| self.links[index].address.clone())
    }
}
