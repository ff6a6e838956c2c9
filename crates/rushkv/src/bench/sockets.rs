//! Non-blocking TCP and TLS connections for one worker thread.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::ToSocketAddrs;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use rushkv_client::{Transport, get_server_name};
use rushkv_types::driver::ConnectionId;

const READ_BUFFER_BYTES: usize = 64 << 10;

/// Something that happened to a connection.
pub enum SocketEvent<'a> {
    /// Bytes arrived.
    Data(&'a [u8]),
    /// The connection accepts bytes.
    Writable,
    /// The connection is gone, for this reason.
    Closed(&'a str),
}

struct Socket {
    stream: TcpStream,
    tls: Option<Box<rustls::ClientConnection>>,
}

impl Socket {
    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut offset = 0;
        while offset < bytes.len() {
            let size = match &mut self.tls {
                Some(tls) => tls.writer().write(&bytes[offset..])?,
                None => ignore_would_block(self.stream.write(&bytes[offset..]))?.unwrap_or(0),
            };
            self.flush_tls()?;
            if size == 0 {
                break;
            }
            offset += size;
        }
        Ok(offset)
    }

    fn flush_tls(&mut self) -> io::Result<()> {
        while let Some(tls) = &mut self.tls
            && tls.wants_write()
            && ignore_would_block(tls.write_tls(&mut self.stream))?.is_some()
        {}
        Ok(())
    }

    /// Passes all available bytes to `visit`. The end of the stream is an error.
    fn read_bytes(
        &mut self,
        buffer: &mut [u8],
        is_closing: bool,
        mut visit: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        loop {
            let result = match &mut self.tls {
                Some(tls) => tls.read_tls(&mut self.stream),
                None => self.stream.read(buffer),
            };
            let size = match ignore_would_block(result)? {
                None => return Ok(()),
                Some(0) => return Err(io::Error::other("closed by the server")),
                Some(size) => size,
            };
            if let Some(tls) = &mut self.tls {
                tls.process_new_packets().map_err(io::Error::other)?;
                while let Some(size @ 1..) = ignore_would_block(tls.reader().read(buffer))? {
                    visit(&buffer[..size]);
                }
            } else {
                visit(&buffer[..size]);
                // A short read has drained the socket, which saves the system call that would say so.
                if size < buffer.len() && !is_closing {
                    return Ok(());
                }
            }
        }
    }
}

fn ignore_would_block(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

/// The connections of one thread.
pub struct Sockets {
    poll: Poll,
    events: Events,
    tls: Option<Arc<rustls::ClientConfig>>,
    sockets: HashMap<ConnectionId, Socket>,
    /// Failures that the next poll reports.
    failures: Vec<(ConnectionId, io::Error)>,
    read_buffer: Vec<u8>,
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
            read_buffer: vec![0; READ_BUFFER_BYTES],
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
            let Some(socket) = self.sockets.get_mut(&connection) else { continue };
            let is_closing = event.is_read_closed() || event.is_error();
            let mut result = Ok(());
            if event.is_readable() || is_closing {
                let visit_data = |bytes: &[u8]| visit(connection, SocketEvent::Data(bytes));
                result = socket.read_bytes(&mut self.read_buffer, is_closing, visit_data);
            }
            match result.and_then(|()| socket.flush_tls()) {
                Ok(()) if event.is_writable() => visit(connection, SocketEvent::Writable),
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

    fn connect_socket(&mut self, connection: ConnectionId, address: &str) -> io::Result<Socket> {
        let resolved_address = address.to_socket_addrs()?.min().ok_or(ErrorKind::AddrNotAvailable)?;
        let mut stream = TcpStream::connect(resolved_address)?;
        stream.set_nodelay(true)?;
        let interests = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut stream, Token(connection as usize), interests)?;
        let tls = self.tls.clone().map(|config| rustls::ClientConnection::new(config, get_server_name()));
        Ok(Socket { stream, tls: tls.transpose().map_err(io::Error::other)?.map(Box::new) })
    }
}

impl Transport for Sockets {
    fn open_connection(&mut self, connection: ConnectionId, address: &str) {
        match self.connect_socket(connection, address) {
            Ok(socket) => drop(self.sockets.insert(connection, socket)),
            Err(error) => self.failures.push((connection, error)),
        }
    }

    fn write_connection(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize {
        let Some(socket) = self.sockets.get_mut(&connection) else { return 0 };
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
