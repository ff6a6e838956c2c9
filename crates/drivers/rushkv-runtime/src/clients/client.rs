//! One client connection, whose stream is either here or in a [`Transfer`].

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

use rushkv_types::driver::ConnectionId;
use socket2::SockRef;

use super::transfers::{MAX_BATCH_BYTES, Operation, Transfer};
use crate::stream::{ReadBuffers, Readiness, Stream};
use crate::system::count_unacknowledged_bytes;

/// A connection whose reads are all transfers has two inputs within this many turns. One that waits for each reply needs more.
const PIPELINING_TURN_COUNT: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Open,
    Paused,
    /// The node must still be told that the connection is closed.
    Failed,
    /// The node has closed the connection.
    Lingering,
}

enum Location {
    Local(Stream),
    /// A transfer has the stream, which lacks the `readiness` of the events since.
    Transfer {
        descriptor: RawFd,
        is_read: bool,
        readiness: Readiness,
    },
}

pub(super) struct Client {
    location: Location,
    /// The result of a read that the node has not got yet.
    input: Option<io::Result<Vec<u8>>>,
    /// The bytes that the node has written and the stream has not accepted yet.
    output: Vec<u8>,
    pub listener_index: usize,
    pub state: State,
    pub is_queued: bool,
    /// A write was short, so the node expects [`rushkv_types::driver::Event::ClientWritable`].
    pub is_write_blocked: bool,
    /// An event has shown the end of the input or an error. Bytes before it may still be unread.
    pub is_read_closed: bool,
    /// A read has returned the end of the input.
    pub has_input_ended: bool,
    /// Whether the output of a lingering connection cannot be delivered.
    has_output_failed: bool,
    /// The numbers of the last two turns in which the node got input.
    input_turns: [u64; 2],
}

impl Client {
    pub fn new(mut stream: Stream, listener_index: usize) -> Self {
        Self {
            is_read_closed: stream.detect_input_end(),
            location: Location::Local(stream),
            input: None,
            output: Vec::new(),
            listener_index,
            state: State::Open,
            is_queued: false,
            is_write_blocked: false,
            has_input_ended: false,
            has_output_failed: false,
            input_turns: [0; 2],
        }
    }

    fn get_stream(&self) -> Option<&Stream> {
        if let Location::Local(stream) = &self.location { Some(stream) } else { None }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.output.len() + self.input.iter().flatten().map(Vec::len).sum::<usize>()
    }

    pub fn record_input(&mut self, turn_number: u64) {
        self.input_turns = [self.input_turns[1], turn_number];
    }

    /// Returns whether input arrives in about every turn. A transfer would then delay the next read by a turn.
    pub fn is_pipelining(&self, turn_number: u64) -> bool {
        self.input_turns[0] != 0 && turn_number - self.input_turns[0] <= PIPELINING_TURN_COUNT
    }

    fn is_reading(&self) -> bool {
        self.state != State::Paused && !self.has_input_ended
    }

    /// Returns whether a write would reach the stream, and that may accept it.
    pub fn is_writable(&self) -> bool {
        self.output.is_empty() && self.get_stream().is_some_and(Stream::is_writable)
    }

    /// Returns whether the next work is a read of the socket.
    pub fn needs_read(&self) -> bool {
        self.is_reading()
            && self.state != State::Failed
            && self.input.is_none()
            && !(self.is_write_blocked && self.is_writable())
            && self.get_stream().is_some_and(Stream::is_readable)
    }

    /// Returns whether the next work is a read whose bytes may have arrived after the latest poll, and are for the node.
    pub fn needs_read_ahead(&self) -> bool {
        self.needs_read() && !self.is_read_closed && self.state != State::Lingering && !self.is_handshaking()
    }

    /// Reads the socket, keeps the result for [`Self::read_bytes`], and returns its size. [`Self::needs_read`] must hold.
    pub fn read_ahead(&mut self, buffers: &mut ReadBuffers) -> usize {
        self.input = Some(self.read_bytes(buffers).map(<[u8]>::to_vec));
        self.input.iter().flatten().map(Vec::len).sum()
    }

    pub fn has_work(&self) -> bool {
        self.state == State::Failed
            || (self.is_write_blocked && self.is_writable())
            || (self.is_reading()
                && (self.input.is_some() || self.get_stream().is_some_and(Stream::is_readable)))
    }

    pub fn is_handshaking(&self) -> bool {
        self.get_stream().is_some_and(Stream::is_handshaking)
    }

    /// Returns true after a reset or another error.
    pub fn has_stream_failed(&self) -> bool {
        match &self.location {
            Location::Local(stream) => stream.has_failed(),
            Location::Transfer { readiness, .. } => readiness.has_failed,
        }
    }

    /// Returns whether the socket is known to have refused bytes that the node has written.
    pub fn is_socket_full(&self) -> bool {
        self.get_stream().is_some() && self.has_unsent_bytes()
    }

    /// Returns whether bytes that the node has written may not have reached the socket.
    pub fn has_unsent_bytes(&self) -> bool {
        !self.output.is_empty() || self.get_stream().is_none_or(Stream::has_unsent_bytes)
    }

    /// Returns whether closing the socket loses no output that can still be delivered.
    pub fn is_finished(&self) -> bool {
        self.state == State::Lingering
            && self.has_input_ended
            && (self.has_output_failed || !self.has_unsent_bytes())
    }

    /// A reset leaves the count of the kernel unchanged.
    pub fn count_unacknowledged_bytes(&self) -> Option<usize> {
        let stream = self.get_stream().filter(|_| !self.has_output_failed && !self.has_unsent_bytes())?;
        count_unacknowledged_bytes(stream.get_socket()).ok()
    }

    pub fn has_undelivered_output(&self) -> bool {
        let count_bytes = |stream: &Stream| count_unacknowledged_bytes(stream.get_socket()).ok();
        self.has_unsent_bytes() || self.get_stream().and_then(count_bytes).is_some_and(|count| count > 0)
    }

    pub fn has_unread_input(&self) -> bool {
        let descriptor = match &self.location {
            _ if self.input.iter().flatten().any(|bytes| !bytes.is_empty()) => return true,
            Location::Transfer { is_read: true, .. } => return true,
            Location::Transfer { descriptor, .. } => *descriptor,
            Location::Local(stream) => stream.get_socket().as_raw_fd(),
        };
        // SAFETY: Only this thread drops a stream, also that of a transfer.
        let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
        // The recorded readiness may be from before a freeze.
        matches!(SockRef::from(&socket).peek(&mut [std::mem::MaybeUninit::uninit()]), Ok(1))
    }

    pub fn record_readiness(&mut self, readiness: Readiness) {
        self.is_read_closed |= readiness.is_read_closed;
        match &mut self.location {
            Location::Local(stream) => stream.record_readiness(readiness),
            Location::Transfer { readiness: former, .. } => former.merge_from(readiness),
        }
        self.flush_output();
        if readiness.has_failed && !self.is_reading() {
            self.record_failure();
        }
    }

    fn record_failure(&mut self) {
        match self.state {
            State::Lingering => self.has_output_failed = true,
            _ => self.state = State::Failed,
        }
    }

    /// Passes the buffered output to the stream, if that is here, and then ends the output of a lingering connection.
    /// Returns whether that has succeeded so far.
    pub fn flush_output(&mut self) -> bool {
        let Location::Local(stream) = &mut self.location else { return true };
        let result = stream.write_bytes(&self.output).and_then(|byte_count| {
            if byte_count > 0 {
                self.output = self.output.split_off(byte_count);
            }
            let is_last = self.state == State::Lingering && self.output.is_empty();
            if is_last { stream.finish_output() } else { Ok(()) }
        });
        result.inspect_err(|_| self.record_failure()).is_ok()
    }

    /// Accepts a prefix of `bytes`, and returns its length. While a transfer has the stream, that needs `may_buffer`.
    pub fn write_bytes(&mut self, bytes: &[u8], may_buffer: bool) -> usize {
        let result = match &mut self.location {
            Location::Local(stream) if self.output.is_empty() => stream.write_bytes(bytes),
            Location::Transfer { .. } if may_buffer => {
                let byte_count = bytes.len().min(MAX_BATCH_BYTES.saturating_sub(self.output.len()));
                self.output.extend_from_slice(&bytes[..byte_count]);
                Ok(byte_count)
            }
            _ => Ok(0),
        };
        let byte_count = result.inspect_err(|_| self.record_failure()).unwrap_or(0);
        self.is_write_blocked |= byte_count < bytes.len();
        byte_count
    }

    /// Returns the next input. It must be present, or [`Self::needs_read`] must hold.
    pub fn read_bytes<'a>(&mut self, buffers: &'a mut ReadBuffers) -> io::Result<&'a [u8]> {
        match (self.input.take(), &mut self.location) {
            (Some(result), _) => result.map(|bytes| buffers.store_bytes(bytes)),
            (None, Location::Local(stream)) => stream.read_bytes(buffers),
            (None, Location::Transfer { .. }) => unreachable!("a stream in a transfer is not readable"),
        }
    }

    /// Gives the stream, which must be here, to a transfer.
    pub fn begin_transfer(&mut self, id: ConnectionId, operation: Operation) -> Transfer {
        let location = Location::Transfer {
            descriptor: self.get_stream().expect("a stream has one transfer").get_socket().as_raw_fd(),
            is_read: matches!(operation, Operation::Read(_)),
            readiness: Readiness::default(),
        };
        let Location::Local(stream) = std::mem::replace(&mut self.location, location) else { unreachable!() };
        Transfer { id, stream, operation }
    }

    pub fn finish_transfer(&mut self, Transfer { mut stream, operation, .. }: Transfer) {
        if let Location::Transfer { readiness, .. } = self.location {
            stream.record_readiness(readiness);
        }
        self.location = Location::Local(stream);
        match operation {
            Operation::Read(result) => self.input = result,
            Operation::Write(Ok(remainder)) => _ = self.output.splice(..0, remainder),
            Operation::Write(Err(_)) => self.record_failure(),
        }
        self.flush_output();
    }
}
