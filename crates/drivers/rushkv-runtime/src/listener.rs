//! Listening sockets, and the poll tokens of all sockets.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use anyhow::Context;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use rushkv_types::{Duration, Instant};
use socket2::{Domain, SockRef, Socket, Type};

use crate::system::{count_queued_connections, read_clock, read_file_limit};

/// The reply to a client that is refused at the limit of connections or of open files.
pub const CLIENT_LIMIT_REPLY: &[u8] = b"-ERR max number of clients reached\r\n";
/// The time after which a listener is tried again if it could neither accept nor refuse a connection.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Descriptors that client connections may not use, so that peers and storage never run out.
const RESERVED_DESCRIPTORS: u64 = 4096;
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 16_384;

/// What a poll token refers to.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    Mailbox,
    PeerListener,
    ClientListener,
    Peer(u64),
    Client(u64),
}

impl From<Source> for Token {
    fn from(source: Source) -> Self {
        Self(match source {
            Source::Mailbox => 0,
            Source::PeerListener => 1,
            Source::ClientListener => 2,
            Source::Peer(id) => 4 + 2 * id as usize,
            Source::Client(id) => 5 + 2 * id as usize,
        })
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Self {
        match token {
            0 => Self::Mailbox,
            1 => Self::PeerListener,
            2 => Self::ClientListener,
            _ if token % 2 == 0 => Self::Peer((token as u64 - 4) / 2),
            _ => Self::Client((token as u64 - 5) / 2),
        }
    }
}

/// Binds a non-blocking listening socket that a restarted process can bind again at once.
pub fn bind_listener(address: SocketAddr) -> anyhow::Result<std::net::TcpListener> {
    let bind_socket = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        io::Result::Ok(socket.into())
    };
    bind_socket().with_context(|| format!("cannot listen on {address}"))
}

/// Returns the number of client connections that a process with `file_limit` open files can have.
pub fn compute_max_clients(file_limit: u64) -> usize {
    (file_limit - compute_reserved_descriptors(file_limit)) as usize
}

/// Returns whether `socket` has one of the last descriptors under the limit in effect, which no client may keep.
///
/// The kernel assigns the lowest free number. So a quarter of the reserve remains for storage and peers even if
/// [`compute_max_clients`] is too high, because the limit was lowered later or other files exceed the reserve.
pub fn has_reserved_descriptor(socket: &impl AsRawFd) -> bool {
    let file_limit = read_file_limit();
    socket.as_raw_fd() as u64 >= file_limit - compute_reserved_descriptors(file_limit) / 4
}

/// Returns the part of `file_limit` that is kept for peers and storage. It grows with a high limit, for large stores.
pub fn compute_reserved_descriptors(file_limit: u64) -> u64 {
    RESERVED_DESCRIPTORS.min(file_limit.div_ceil(2)).max(file_limit / 8)
}

/// Returns the limit of accepted peer connections that have not authenticated. The engine has half of the reserve.
pub(crate) fn compute_max_peer_handshakes() -> usize {
    (compute_reserved_descriptors(read_file_limit()) / 4).clamp(1, 4096) as usize
}

/// Returns the limit of connections to one HTTP port.
pub(crate) fn compute_max_http_connections() -> usize {
    (compute_reserved_descriptors(read_file_limit()) / 16).clamp(1, 256) as usize
}

/// A descriptor that is given up to refuse a connection at the limit on open files. Without it, the connection would
/// stay in the backlog, and its client would wait for a timeout.
pub struct DescriptorReserve(Option<OwnedFd>);

impl DescriptorReserve {
    /// Reserves a duplicate of the descriptor of `listener`.
    pub fn new(listener: &impl AsFd) -> Self {
        Self(listener.as_fd().try_clone_to_owned().ok())
    }

    /// If `accept_error` is a lack of descriptors, accepts one connection of the non-blocking `listener`, sends `reply`
    /// and closes it. Otherwise returns `accept_error`.
    pub fn refuse_connection(
        &mut self,
        listener: &impl AsFd,
        accept_error: io::Error,
        reply: &[u8],
    ) -> io::Result<()> {
        if !matches!(accept_error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) {
            return Err(accept_error);
        }
        self.0 = None;
        let flags = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL;
        let result =
            SockRef::from(listener).accept().map(|(socket, _)| _ = socket.send_with_flags(reply, flags));
        *self = Self::new(listener);
        result
    }
}

/// The connections that wait in the accept queue of a listener.
#[derive(Clone, Copy)]
struct Backlog {
    /// No bytes that arrived after one of them were delivered before this time.
    started_at: Instant,
    /// Replaces `started_at` after `remaining_count` further accepts, so that a lasting backlog does not age.
    sampled_at: Instant,
    remaining_count: u32,
}

pub(crate) struct Listener {
    socket: TcpListener,
    reserve: DescriptorReserve,
    refusal_reply: &'static [u8],
    /// The time from which connections may be waiting and can be accepted.
    pub ready_at: Instant,
    /// Whether a failure has been logged since the last accepted connection.
    is_failing: bool,
    backlog: Option<Backlog>,
}

impl Listener {
    pub fn register(socket: std::net::TcpListener, registry: &Registry, source: Source) -> io::Result<Self> {
        let mut socket = TcpListener::from_std(socket);
        registry.register(&mut socket, source.into(), Interest::READABLE)?;
        let refusal_reply = if matches!(source, Source::ClientListener) { CLIENT_LIMIT_REPLY } else { b"" };
        let reserve = DescriptorReserve::new(&socket);
        Ok(Self { socket, reserve, refusal_reply, ready_at: Instant::ZERO, is_failing: false, backlog: None })
    }

    /// Records whether connections remain in the accept queue. It must run between a poll and the delivery of client bytes.
    pub fn update_backlog(&mut self) {
        if self.ready_at == Instant::NEVER {
            self.backlog = None;
        } else if self.backlog.is_none_or(|backlog| backlog.remaining_count == 0) {
            let sampled_at = read_clock();
            self.backlog = Some(Backlog {
                started_at: self.backlog.map_or(sampled_at, |backlog| backlog.sampled_at),
                sampled_at,
                remaining_count: count_queued_connections(&self.socket).unwrap_or(BACKLOG as u32),
            });
        }
    }

    /// See [`rushkv_types::driver::Host::get_accept_backlog_start`].
    pub fn get_backlog_start(&self) -> Option<Instant> {
        self.backlog.map(|backlog| backlog.started_at)
    }

    /// Returns a waiting connection. After `None`, it must be called again at `ready_at`, because the poll reports only
    /// new connections.
    pub fn accept_connection(&mut self) -> Option<(TcpStream, SocketAddr)> {
        if self.ready_at == Instant::NEVER || self.ready_at > read_clock() {
            return None;
        }
        // Another thread may have opened a file during a refusal. Once that is closed, no connection may take its descriptor.
        if self.reserve.0.is_none() {
            self.reserve = DescriptorReserve::new(&self.socket);
        }
        let error = match self.socket.accept() {
            Ok(connection) => {
                self.is_failing = false;
                if let Some(backlog) = &mut self.backlog {
                    backlog.remaining_count = backlog.remaining_count.saturating_sub(1);
                }
                return Some(connection);
            }
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => return None,
            Err(error) => error,
        };
        if error.kind() != ErrorKind::WouldBlock && !std::mem::replace(&mut self.is_failing, true) {
            tracing::warn!(%error, "cannot accept connections");
        }
        self.ready_at = match self.reserve.refuse_connection(&self.socket, error, self.refusal_reply) {
            Ok(()) => Instant::ZERO,
            Err(error) if error.kind() == ErrorKind::WouldBlock => Instant::NEVER,
            Err(_) => read_clock() + ACCEPT_RETRY_DELAY,
        };
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_refuses_a_connection_only_if_descriptors_are_exhausted() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut reserve = DescriptorReserve::new(&listener);
        for error_number in [libc::EMFILE, libc::ENFILE] {
            let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let mut refuse_client = |number| {
                reserve.refuse_connection(&listener, io::Error::from_raw_os_error(number), b"refused")
            };
            assert_eq!(refuse_client(libc::ENOMEM).unwrap_err().raw_os_error(), Some(libc::ENOMEM));
            refuse_client(error_number).unwrap();
            assert_eq!(io::read_to_string(client).unwrap(), "refused");
            assert!(reserve.0.is_some());
        }
    }
}
