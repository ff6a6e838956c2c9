//! Opening, authenticating and closing peer connections.

use std::io::{self, ErrorKind};

use mio::net::TcpStream;
use rushkv_types::{Duration, Instant};
use socket2::SockRef;

use super::framing::{FrameDecoder, SendQueue};
use super::handshake::{Handshake, Identity, MAX_HANDSHAKE_FRAME_BYTES};
use super::link::Outbound;
use super::{Connection, LinkIndex, PeerConnectionId, Peers};
use crate::listener::Source;
use crate::mailbox::Message;
use crate::stream::Stream;
use crate::system::{read_clock, spawn_thread};

/// Shorter than the kernel's first SYN retransmission, so a healed network split is noticed sooner.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE_TIME: Duration = Duration::from_secs(15);
/// The interval at which timeouts are checked while any handshake is pending.
const TIMER_INTERVAL: Duration = Duration::from_millis(100);
const REJECTION_LOG_INTERVAL: Duration = Duration::from_secs(1);
/// The age from which a new connection replaces a handshake at their limit. A dialer takes a closed connection for a
/// stopped node, so a burst of peers must wait in the backlog instead.
const MIN_HANDSHAKE_LIFETIME: Duration = Duration::from_millis(250);
const MAX_ACCEPTS_PER_TURN: usize = 16;

impl Peers {
    /// Accepts a bounded number of connections.
    pub fn accept_connections(&mut self) {
        for _ in 0..MAX_ACCEPTS_PER_TURN {
            let oldest = self.find_replaceable_handshake();
            if oldest.is_some_and(|(_, expires_at)| read_clock() < expires_at) {
                return;
            }
            let Some((socket, address)) = self.listener.accept_connection() else { return };
            if let Some((id, _)) = oldest {
                self.close_connection(id, &ErrorKind::TimedOut.into());
            }
            if let Err(error) = self.add_connection(socket, None) {
                tracing::warn!(%address, %error, "cannot set up a peer connection");
            }
        }
    }

    /// At the limit of accepted handshakes, returns the oldest one and the time from which it may be closed.
    fn find_replaceable_handshake(&self) -> Option<(PeerConnectionId, Instant)> {
        let (&id, &start_time) = self.accepted_handshakes.first_key_value()?;
        (self.accepted_handshakes.len() >= self.max_accepted_handshakes)
            .then(|| (id, start_time + MIN_HANDSHAKE_LIFETIME))
    }

    /// Returns the time from which [`Self::accept_connections`] may have work.
    pub(super) fn get_accept_deadline(&self) -> Instant {
        self.find_replaceable_handshake().map_or(Instant::ZERO, |(_, time)| time).max(self.listener.ready_at)
    }

    fn add_connection(
        &mut self,
        socket: TcpStream,
        dialed_link: Option<LinkIndex>,
    ) -> io::Result<PeerConnectionId> {
        let id = self.next_id;
        self.next_id += 1;
        let tls = if dialed_link.is_some() { self.security.dial_tls() } else { self.security.accept_tls() }?;
        let stream = Stream::register(socket, tls, KEEPALIVE_TIME, &self.registry, Source::Peer(id).into())?;
        let mut queue = SendQueue::default();
        let handshake =
            Handshake::start(dialed_link.map(|index| self.links[index].lane), &self.own_address, &mut queue);
        let connection = Connection {
            stream,
            link: dialed_link,
            handshake: Some(Box::new(handshake)),
            decoder: FrameDecoder::default(),
            queue,
            is_read_queued: false,
            is_write_queued: false,
        };
        self.connections.insert(id, connection);
        let now = read_clock();
        self.handshake_start_times.insert(id, now);
        self.accepted_handshakes.extend(dialed_link.is_none().then_some((id, now)));
        self.timer_deadline = self.timer_deadline.min(now + TIMER_INTERVAL);
        Ok(id)
    }

    /// Dials the link now, or when its backoff ends.
    pub(super) fn schedule_dial(&mut self, index: LinkIndex, now: Instant) {
        let link = &mut self.links[index];
        if !link.needs_dial() {
            return;
        }
        if now < link.next_dial_time {
            self.delayed_dials.insert(index);
            self.timer_deadline = self.timer_deadline.min(link.next_dial_time);
        } else if let Ok(address) = link.address.parse() {
            self.continue_dial(index, TcpStream::connect(address));
        } else {
            link.outbound = Outbound::Resolving;
            let (name, mailbox) = (link.address.clone(), self.mailbox.clone());
            let connect_to_name = move || {
                let result = rushkv_system::connect_to_address(&name, CONNECT_TIMEOUT)
                    .and_then(|socket| socket.set_nonblocking(true).map(|()| TcpStream::from_std(socket)));
                mailbox.post_message(Message::NameDialed(index, result));
            };
            if spawn_thread("dialer", connect_to_name).is_err() {
                link.record_dial_failure(now);
            }
        }
    }

    /// Starts the handshake on the socket that was opened for a link.
    pub fn continue_dial(&mut self, index: LinkIndex, socket: io::Result<TcpStream>) {
        match socket.and_then(|socket| self.add_connection(socket, Some(index))) {
            Ok(id) => self.links[index].outbound = Outbound::Connecting(id),
            Err(error) => self.fail_dial(index, &error),
        }
    }

    fn fail_dial(&mut self, index: LinkIndex, error: &io::Error) {
        let link = &mut self.links[index];
        if link.failure_count == 0 {
            tracing::info!(peer = link.address, %error, "cannot connect to a peer");
        }
        link.record_dial_failure(read_clock());
        self.report_if_unreachable(index, error);
    }

    fn report_if_unreachable(&mut self, index: LinkIndex, error: &io::Error) {
        use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
        if matches!(error.kind(), ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof)
            && self.links[index].get_active_connection().is_none()
        {
            self.unreachable_links.insert(index);
        }
    }

    /// Consumes handshake frames from `input`, until the handshake is complete or `input` is empty.
    pub(super) fn advance_handshake(&mut self, id: PeerConnectionId, input: &mut &[u8]) -> io::Result<()> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        while let Some(handshake) = &mut connection.handshake
            && let Some(frame) = connection.decoder.take_frame(input, MAX_HANDSHAKE_FRAME_BYTES)?
        {
            let result = handshake.handle_frame(frame, self.security.get_peer_key(), &mut connection.queue);
            // Written at once, so that the peer can also diagnose a wrong secret.
            connection.queue.write_to_stream(&mut connection.stream).ok();
            if let Some(identity) = result? {
                return self.establish_connection(id, &identity);
            }
        }
        Ok(())
    }

    fn establish_connection(&mut self, id: PeerConnectionId, identity: &Identity) -> io::Result<()> {
        self.handshake_start_times.remove(&id);
        self.accepted_handshakes.remove(&id);
        let dialed_link = self.connections[&id].link;
        let index = dialed_link.unwrap_or_else(|| self.find_or_add_link(&identity.address, identity.lane));
        let link = &mut self.links[index];
        if dialed_link.is_some() {
            link.outbound = Outbound::Established(id);
        } else {
            // A replaced connection stays open for reading: the peer may know this node by two names.
            link.inbound = Some(id);
        }
        link.failure_count = 0;
        let connection = self.connections.get_mut(&id).expect("the connection is in its handshake");
        connection.link = Some(index);
        connection.handshake = None;
        connection.queue.append_queue(std::mem::take(&mut link.backlog));
        connection.enqueue_if_writable(id, &mut self.write_queue);
        SockRef::from(connection.stream.get_socket()).set_tcp_user_timeout(Some(link.get_transmit_timeout()))
    }

    /// Closes this node's own connection if both nodes dialed and the peer sends on `receiving_id`, the
    /// preferred one.
    pub(super) fn close_redundant_connection(&mut self, index: LinkIndex, receiving_id: PeerConnectionId) {
        let link = &mut self.links[index];
        if link.prefers_inbound
            && link.inbound == Some(receiving_id)
            && let Outbound::Established(id) = link.outbound
            && let Some(connection) = self.connections.get_mut(&id)
            && connection.queue.get_byte_count() == 0
            && !connection.stream.has_unsent_bytes()
        {
            // Frames in transit are still delivered; the peer closes when it reads the end of the input.
            link.outbound = Outbound::Absent;
            connection.stream.finish_output().ok();
        }
    }

    pub fn close_connection(&mut self, id: PeerConnectionId, error: &io::Error) {
        let Some(connection) = self.connections.remove(&id) else { return };
        self.handshake_start_times.remove(&id);
        self.accepted_handshakes.remove(&id);
        let now = read_clock();
        if error.kind() == ErrorKind::InvalidData {
            self.rejected_count += 1;
            if now >= self.next_rejection_log_time {
                self.next_rejection_log_time = now + REJECTION_LOG_INTERVAL;
                let address = connection.stream.get_socket().peer_addr().map(|address| address.to_string());
                tracing::warn!(address = address.unwrap_or_default(), %error, "rejected a peer connection");
            }
        }
        let Some(index) = connection.link else { return };
        let link = &mut self.links[index];
        if link.outbound == Outbound::Connecting(id) {
            return self.fail_dial(index, error);
        } else if link.outbound == Outbound::Established(id) {
            link.outbound = Outbound::Absent;
        } else if link.inbound == Some(id) {
            link.inbound = None;
        } else {
            return;
        }
        tracing::debug!(peer = link.address, %error, "a peer connection ended");
        self.report_if_unreachable(index, error);
    }

    /// Starts the delayed dials that are due, and ends the handshakes that have timed out.
    pub fn run_timers(&mut self, now: Instant) {
        if now < self.timer_deadline {
            return;
        }
        let mut expired = Vec::new();
        for (&id, &start_time) in &self.handshake_start_times {
            let is_connected = || self.connections[&id].stream.get_socket().peer_addr().is_ok();
            if now - start_time > HANDSHAKE_TIMEOUT || (now - start_time > CONNECT_TIMEOUT && !is_connected())
            {
                expired.push(id);
            }
        }
        expired.into_iter().for_each(|id| self.close_connection(id, &ErrorKind::TimedOut.into()));
        self.timer_deadline =
            if self.handshake_start_times.is_empty() { Instant::NEVER } else { now + TIMER_INTERVAL };
        for index in std::mem::take(&mut self.delayed_dials) {
            self.schedule_dial(index, now);
        }
    }
}
