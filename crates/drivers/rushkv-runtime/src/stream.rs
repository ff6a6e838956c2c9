//! A non-blocking TCP stream with optional TLS, for edge-triggered polling.
//!
//! A read that returns less than it asked for has emptied the socket, and new data raises a new event. The
//! stream therefore never makes the extra call that would only return `EAGAIN`. Writes work the same way.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::time::Duration;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};

/// The most ciphertext that a stream holds while its socket is full.
const TLS_SEND_BUFFER_BYTES: usize = 64 << 10;
/// The limit of a client's TLS handshake. It sends under 4 KiB, also with two post-quantum key shares. TLS itself allows
/// messages of 64 KiB.
pub const MAX_TLS_HANDSHAKE_BYTES: usize = 8 << 10;
/// The limit of the bytes between two pieces of plaintext after the handshake. It exceeds the largest record.
const MAX_UNDECRYPTED_BYTES: usize = 20 << 10;

/// Buffers that all connections share, so that an idle connection holds none.
pub struct ReadBuffers {
    socket_bytes: Box<[u8]>,
    plaintext: Vec<u8>,
    stored_bytes: Vec<u8>,
}

impl ReadBuffers {
    /// Creates buffers for reads of up to `max_read_bytes`.
    pub fn new(max_read_bytes: usize) -> Self {
        Self { socket_bytes: vec![0; max_read_bytes].into(), plaintext: Vec::new(), stored_bytes: Vec::new() }
    }

    /// Keeps `bytes` until the next read, like the result of one.
    pub(crate) fn store_bytes(&mut self, bytes: Vec<u8>) -> &[u8] {
        self.stored_bytes = bytes;
        &self.stored_bytes
    }
}

/// What the poll events of a socket have shown.
#[derive(Clone, Copy, Default)]
pub(crate) struct Readiness {
    is_readable: bool,
    is_writable: bool,
    /// The end of the input or an error has been signalled, and no further event will repeat that.
    pub is_read_closed: bool,
    pub has_failed: bool,
}

impl From<&Event> for Readiness {
    fn from(event: &Event) -> Self {
        Self {
            is_readable: event.is_readable(),
            is_writable: event.is_writable() || event.is_write_closed(),
            is_read_closed: event.is_read_closed() || event.is_error(),
            has_failed: event.is_error(),
        }
    }
}

impl Readiness {
    pub fn merge_from(&mut self, other: Self) {
        self.is_read_closed |= other.is_read_closed;
        self.has_failed |= other.has_failed;
        self.is_readable |= other.is_readable || other.is_read_closed;
        self.is_writable |= other.is_writable;
    }
}

/// A registered socket and its readiness.
pub struct Stream {
    socket: TcpStream,
    tls: Option<Box<rustls::Connection>>,
    /// The ciphertext that has arrived since the last plaintext or the end of the handshake, and that `tls` may hold.
    undecrypted_bytes: usize,
    /// Copies of the state of `tls`, whose memory may be in the cache of another core.
    is_handshaking: bool,
    has_unsent_bytes: bool,
    readiness: Readiness,
    is_output_finished: bool,
}

impl Stream {
    /// Registers `socket`. An idle connection is probed after `keepalive_time`, which finds vanished peers.
    pub fn register(
        mut socket: TcpStream,
        tls: Option<rustls::Connection>,
        keepalive_time: Duration,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let keepalive =
            TcpKeepalive::new().with_time(keepalive_time).with_interval(keepalive_time / 3).with_retries(3);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let mut tls = tls.map(Box::new);
        tls.iter_mut().for_each(|tls| tls.set_buffer_limit(Some(TLS_SEND_BUFFER_BYTES)));
        Ok(Self {
            socket,
            is_handshaking: tls.is_some(),
            has_unsent_bytes: tls.as_ref().is_some_and(|tls| tls.wants_write()),
            tls,
            undecrypted_bytes: 0,
            readiness: Readiness { is_writable: true, ..Readiness::default() },
            is_output_finished: false,
        })
    }

    /// Returns the socket.
    pub fn get_socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Updates the readiness from a poll event for this stream.
    pub fn record_event(&mut self, event: &Event) {
        self.record_readiness(event.into());
    }

    pub(crate) fn record_readiness(&mut self, readiness: Readiness) {
        self.readiness.merge_from(readiness);
    }

    /// Returns whether the TLS handshake is incomplete.
    pub(crate) fn is_handshaking(&self) -> bool {
        self.is_handshaking
    }

    /// Asks the kernel for the end of the input, without an event. Returns whether it has arrived.
    pub(crate) fn detect_input_end(&mut self) -> bool {
        let fd = std::os::fd::AsRawFd::as_raw_fd(self.get_socket());
        let mut entry = libc::pollfd { fd, events: libc::POLLRDHUP, revents: 0 };
        // SAFETY: The call writes only to `entry`.
        self.readiness.is_read_closed |= unsafe { libc::poll(&mut entry, 1, 0) } > 0;
        self.readiness.is_readable |= self.readiness.is_read_closed;
        self.readiness.is_read_closed
    }

    /// Returns true if a read may return bytes or an error.
    pub fn is_readable(&self) -> bool {
        self.readiness.is_readable
    }

    /// Returns true after a reset or another error. A read may still return the end of the input instead of that error.
    pub fn has_failed(&self) -> bool {
        self.readiness.has_failed
    }

    /// Returns whether an event has shown the end of the input or an error. Bytes before it may still be unread.
    pub fn is_read_closed(&self) -> bool {
        self.readiness.is_read_closed
    }

    /// Returns false from a short write until the next event.
    pub fn is_writable(&self) -> bool {
        self.readiness.is_writable
    }

    /// Makes one read call and returns the plaintext, which may be empty. The end of the input is an error.
    pub fn read_bytes<'a>(&mut self, buffers: &'a mut ReadBuffers) -> io::Result<&'a [u8]> {
        let byte_count = match self.socket.read(&mut buffers.socket_bytes) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(byte_count) => byte_count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        self.readiness.is_readable =
            byte_count == buffers.socket_bytes.len() || (self.readiness.is_read_closed && byte_count > 0);
        let received = &buffers.socket_bytes[..byte_count];
        let Some(tls) = &mut self.tls else { return Ok(received) };
        let result = decrypt_records(tls, received, &mut buffers.plaintext, &mut self.undecrypted_bytes);
        (self.is_handshaking, self.has_unsent_bytes) = (tls.is_handshaking(), tls.wants_write());
        // Sends handshake messages, or the alert that explains an error.
        result.and(self.flush_tls())?;
        Ok(&buffers.plaintext)
    }

    /// Writes a prefix of `bytes` and returns its length. After a short write, the stream is not writable.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut written_count = 0;
        self.flush_tls()?;
        while self.readiness.is_writable && written_count < bytes.len() {
            let remainder = &bytes[written_count..];
            if let Some(tls) = &mut self.tls {
                let accepted_count = tls.writer().write(remainder)?;
                written_count += accepted_count;
                self.has_unsent_bytes = tls.wants_write();
                // Nothing is accepted only while the handshake is incomplete, and that ends with an event.
                self.readiness.is_writable = accepted_count > 0;
                self.flush_tls()?;
            } else {
                written_count += ignore_would_block(self.socket.write(remainder))?;
                self.readiness.is_writable = written_count == bytes.len();
            }
        }
        Ok(written_count)
    }

    /// Writes the ciphertext that is waiting for space in the socket.
    pub fn flush_tls(&mut self) -> io::Result<()> {
        while let Some(tls) = &mut self.tls
            && self.readiness.is_writable
            && self.has_unsent_bytes
        {
            self.readiness.is_writable = ignore_would_block(tls.write_tls(&mut self.socket))? > 0;
            self.has_unsent_bytes = tls.wants_write();
        }
        Ok(())
    }

    /// Returns true if bytes that [`Self::write_bytes`] accepted have not reached the socket.
    pub fn has_unsent_bytes(&self) -> bool {
        self.has_unsent_bytes
    }

    /// Ends the output once everything accepted has reached the socket. Call it again after each event.
    pub fn finish_output(&mut self) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            self.has_unsent_bytes = tls.wants_write();
        }
        self.flush_tls()?;
        // Each shutdown raises an event, so repeating it after each event would never end.
        if self.has_unsent_bytes() || std::mem::replace(&mut self.is_output_finished, true) {
            return Ok(());
        }
        self.socket.shutdown(Shutdown::Write)
    }
}

fn ignore_would_block(result: io::Result<usize>) -> io::Result<usize> {
    result.or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}

fn decrypt_records(
    tls: &mut rustls::Connection,
    mut ciphertext: &[u8],
    plaintext: &mut Vec<u8>,
    undecrypted_bytes: &mut usize,
) -> io::Result<()> {
    plaintext.clear();
    // `read_tls` consumes nothing after the peer's close_notify alert.
    while !ciphertext.is_empty()
        && let byte_count @ 1.. = tls.read_tls(&mut ciphertext)?
    {
        let was_handshaking = tls.is_handshaking();
        let state =
            tls.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        let has_progress = state.plaintext_bytes_to_read() > 0 || was_handshaking != tls.is_handshaking();
        *undecrypted_bytes = if has_progress { 0 } else { *undecrypted_bytes + byte_count };
        let max_bytes = if was_handshaking { MAX_TLS_HANDSHAKE_BYTES } else { MAX_UNDECRYPTED_BYTES };
        // A server's certificate chain may be longer.
        if *undecrypted_bytes > max_bytes && matches!(tls, rustls::Connection::Server(_)) {
            let message = format!("the client sent over {max_bytes} bytes of TLS messages without data");
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        let expected_length = plaintext.len() + state.plaintext_bytes_to_read();
        let mut reader = tls.reader();
        while plaintext.len() < expected_length {
            let chunk = reader.fill_buf()?;
            plaintext.extend_from_slice(chunk);
            let chunk_length = chunk.len();
            reader.consume(chunk_length);
        }
    }
    Ok(())
}
