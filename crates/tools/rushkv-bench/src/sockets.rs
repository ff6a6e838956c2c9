//! Non-blocking TCP and TLS connections for one worker thread.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Events, Poll, Token};
use rushkv_client::{Transport, get_server_name};
use rushkv_runtime::{ReadBuffers, Stream};
use rushkv_system::AcknowledgementDelay;
use rushkv_types::driver::ConnectionId;

const READ_BUFFER_BYTES: usize = 64 << 10;
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(12);
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);

/// Something that happened to a connection.
pub enum SocketEvent<'a> {
    /// Bytes arrived.
    Data(&'a [u8]),
    /// The connection accepts bytes.
    Writable,
    /// The connection is gone, for this reason.
    Closed(&'a str),
}

/// The connections of one thread.
pub struct Sockets {
    poll: Poll,
    events: Events,
    tls: Option<Arc<rustls::ClientConfig>>,
    sockets: HashMap<ConnectionId, (Stream, AcknowledgementDelay)>,
    /// Failures that the next poll reports.
    failures: Vec<(ConnectionId, io::Error)>,
    read_buffers: ReadBuffers,
}

impl Sockets {
    /// Creates an empty set. Its connections use TLS if `tls` is given.
    pub fn new(tls: Option<Arc<rustls::ClientConfig>>) -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(1024),
            tls,
            sockets: HashMap::new(),
            failures: Vec::new(),
            read_buffers: ReadBuffers::new(READ_BUFFER_BYTES),
        })
    }

    /// Waits for at most `timeout`, and passes each event to `visit`.
    pub fn poll_events(
        &mut self,
        timeout: Duration,
        mut visit: impl FnMut(ConnectionId, SocketEvent<'_>),
    ) -> io::Result<()> {
        if timeout.is_zero() || !self.failures.is_empty() || self.wait_until_ready(timeout) {
            match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => result?,
            }
        }
        for event in &self.events {
            let connection = event.token().0 as ConnectionId;
            let Some((socket, _)) = self.sockets.get_mut(&connection) else { continue };
            socket.record_event(event);
            let mut result = socket.flush_tls();
            while result.is_ok() && socket.is_readable() {
                let bytes = socket.read_bytes(&mut self.read_buffers);
                result = bytes.map(|bytes| visit(connection, SocketEvent::Data(bytes)));
            }
            match result {
                Ok(()) if socket.is_writable() => visit(connection, SocketEvent::Writable),
                Ok(()) => {}
                Err(error) => self.failures.push((connection, error)),
            }
        }
        self.events.clear();
        for (connection, error) in self.failures.drain(..) {
            self.sockets.remove(&connection);
            visit(connection, SocketEvent::Closed(&error.to_string()));
        }
        Ok(())
    }

    /// Returns whether an event arrived within `timeout`. `epoll_wait` would round it up to a millisecond.
    fn wait_until_ready(&self, timeout: Duration) -> bool {
        let mut descriptor = libc::pollfd { fd: self.poll.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        let timeout =
            libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos().into() };
        // SAFETY: the pointers refer to one valid `pollfd` and one valid `timespec`; the mask may be null.
        unsafe { libc::ppoll(&mut descriptor, 1, &timeout, std::ptr::null()) != 0 }
    }

    fn connect_socket(&mut self, connection: ConnectionId, address: &str) -> io::Result<Stream> {
        let resolved_address = rushkv_system::resolve_address(address, RESOLUTION_TIMEOUT)?[0];
        let tls = self.tls.clone().map(|config| rustls::ClientConnection::new(config, get_server_name()));
        let tls = tls.transpose().map_err(io::Error::other)?.map(Into::into);
        let (socket, token) = (TcpStream::connect(resolved_address)?, Token(connection as usize));
        Stream::register(socket, tls, KEEPALIVE_TIME, self.poll.registry(), token)
    }
}

impl Transport for Sockets {
    fn open_connection(&mut self, connection: ConnectionId, address: &str) {
        match self.connect_socket(connection, address) {
            Ok(socket) => drop(self.sockets.insert(connection, (socket, AcknowledgementDelay::default()))),
            Err(error) => self.failures.push((connection, error)),
        }
    }

    fn write_connection(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize {
        let Some((socket, delay)) = self.sockets.get_mut(&connection) else { return 0 };
        delay.record_write(socket.get_socket());
        socket.write_bytes(bytes).unwrap_or_else(|error| {
            self.failures.push((connection, error));
            0
        })
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.sockets.remove(&connection);
    }
}

/// Makes the calling thread's timeouts precise. Linux otherwise extends each by 50 µs.
pub fn minimize_timer_slack() {
    // SAFETY: this request takes one integer and accesses no memory of the process.
    unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, 1 as libc::c_ulong) };
}
