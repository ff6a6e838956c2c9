//! Listening sockets, and the poll tokens of all sockets.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use anyhow::Context;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};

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

pub(crate) struct Listener {
    socket: TcpListener,
    /// Connections may be waiting.
    pub is_ready: bool,
}

impl Listener {
    pub fn register(socket: std::net::TcpListener, registry: &Registry, source: Source) -> io::Result<Self> {
        let mut socket = TcpListener::from_std(socket);
        registry.register(&mut socket, source.into(), Interest::READABLE)?;
        Ok(Self { socket, is_ready: true })
    }

    /// Returns a waiting connection. After an error such as `EMFILE`, the next connection causes a retry.
    pub fn accept_connection(&mut self) -> Option<(TcpStream, SocketAddr)> {
        while self.is_ready {
            match self.socket.accept() {
                Ok(connection) => return Some(connection),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    self.is_ready = false;
                    if error.kind() != ErrorKind::WouldBlock {
                        tracing::warn!(%error, "cannot accept a connection");
                    }
                }
            }
        }
        None
    }
}
