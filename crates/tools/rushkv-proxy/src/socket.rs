//! The byte stream of one client, and its buffers. An idle connection holds none.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use rushkv_pubsub::OutputSink;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::pauses::find_recent_stall;
use super::tcp_state::{MAX_TICK_DURATION, TcpState};
use super::unwritten_pops::UnwrittenPops;

/// The most bytes of one read, and of a chunk of copied replies.
pub const CHUNK_BYTES: usize = 64 << 10;
/// The size up to which a request, or the oldest reply, never waits for memory. Every connection may hold it at once.
pub const SMALL_TRANSFER_BYTES: usize = 4 << 10;
/// A reply of this size is not copied.
const MIN_ADOPTED_BYTES: usize = 4 << 10;
const MAX_CHUNKS_PER_WRITE: usize = 32;
/// Closing a socket with unread input resets it, which can destroy the last replies. Input is therefore discarded
/// until the client closes too, for at most this long.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ACKNOWLEDGEMENT_POLL_INTERVAL: Duration = Duration::from_millis(16);

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]);
}

enum Chunk {
    /// Copies of small replies.
    Owned(Vec<u8>),
    /// A reply that has not been copied.
    Whole(Cow<'static, [u8]>),
    /// A message that other connections send too, and the part of its size that they are charged.
    Shared(Arc<Vec<u8>>, usize),
}

impl std::ops::Deref for Chunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Owned(bytes) => bytes,
            Self::Whole(bytes) => bytes,
            Self::Shared(bytes, _) => bytes,
        }
    }
}

/// Replies that have not been sent.
#[derive(Default)]
pub struct Output {
    chunks: VecDeque<Chunk>,
    /// The length of the prefix of the first chunk that has been sent.
    offset: usize,
    /// The total length of the chunks.
    byte_count: usize,
    /// The part of `byte_count` that other connections are charged.
    uncharged_bytes: usize,
    /// The total length of the chunks that have been sent and removed.
    removed_bytes: u64,
    /// Whether the last byte is not sent for now. See [`super::failed_slots`].
    pub withholds_last_byte: bool,
    pub unwritten_pops: UnwrittenPops,
}

impl Output {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.byte_count - self.uncharged_bytes
    }

    /// Returns the offset of the next reply among all replies of the connection.
    pub fn get_end_offset(&self) -> u64 {
        self.removed_bytes + self.byte_count as u64
    }

    /// Returns the offset of the first unsent byte.
    pub fn get_sent_offset(&self) -> u64 {
        self.removed_bytes + self.offset as u64
    }

    fn has_sendable_bytes(&self) -> bool {
        self.byte_count - self.offset > usize::from(self.withholds_last_byte)
    }

    pub fn copy_reply(&mut self, reply: &[u8]) {
        self.byte_count += reply.len();
        match self.chunks.back_mut() {
            Some(Chunk::Owned(chunk)) if chunk.len() + reply.len() <= CHUNK_BYTES => {
                chunk.extend_from_slice(reply)
            }
            _ => self.chunks.push_back(Chunk::Owned(reply.to_vec())),
        }
    }

    pub fn adopt_reply(&mut self, reply: Vec<u8>) {
        self.push_reply(reply.into());
    }

    pub fn push_constant_reply(&mut self, reply: &'static [u8]) {
        self.push_reply(reply.into());
    }

    #[inline]
    fn push_reply(&mut self, reply: Cow<'static, [u8]>) {
        if reply.len() < MIN_ADOPTED_BYTES {
            return self.copy_reply(&reply);
        }
        self.byte_count += reply.len();
        self.chunks.push_back(Chunk::Whole(reply));
    }

    /// Writes the first chunks to `stream` with one system call.
    fn poll_write(
        &self,
        stream: Pin<&mut impl AsyncWrite>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<usize>> {
        let first_bytes = &self.chunks[0][self.offset..];
        if self.withholds_last_byte {
            let length = first_bytes.len() - usize::from(self.chunks.len() == 1);
            return stream.poll_write(context, &first_bytes[..length]);
        }
        if self.chunks.len() == 1 {
            return stream.poll_write(context, first_bytes);
        }
        let mut slices = [IoSlice::new(first_bytes); MAX_CHUNKS_PER_WRITE];
        slices.iter_mut().zip(&self.chunks).skip(1).for_each(|(slice, chunk)| *slice = IoSlice::new(chunk));
        stream.poll_write_vectored(context, &slices[..self.chunks.len().min(MAX_CHUNKS_PER_WRITE)])
    }

    /// Removes the first `byte_count` unsent bytes.
    fn consume_bytes(&mut self, byte_count: usize) {
        self.offset += byte_count;
        self.unwritten_pops.record_output(self.get_sent_offset());
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= self.offset) {
            self.offset -= chunk.len();
            self.byte_count -= chunk.len();
            self.removed_bytes += chunk.len() as u64;
            if let Chunk::Shared(_, uncharged_bytes) = chunk {
                self.uncharged_bytes -= uncharged_bytes;
            }
        }
    }
}

impl OutputSink for Output {
    fn copy_bytes(&mut self, bytes: &[u8]) {
        self.copy_reply(bytes);
    }

    fn share_bytes(&mut self, bytes: Arc<Vec<u8>>, charged_bytes: usize) {
        let uncharged_bytes = bytes.len() - charged_bytes;
        self.byte_count += bytes.len();
        self.uncharged_bytes += uncharged_bytes;
        self.chunks.push_back(Chunk::Shared(bytes, uncharged_bytes));
    }
}

/// Received bytes that have not been executed.
#[derive(Default)]
pub struct Input {
    bytes: Vec<u8>,
    /// The length of the prefix of `bytes` that has been executed.
    offset: usize,
    /// Whether the client has shut down its side of the connection.
    pub is_closed: bool,
}

impl Input {
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes[self.offset..]
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.offset += byte_count;
        // Copying the rest only after half is consumed keeps the work linear, and frees a large buffer.
        if self.offset > 0 && self.offset * 2 >= self.bytes.len() {
            self.bytes = self.bytes[std::mem::take(&mut self.offset)..].to_vec();
        }
    }
}

pub struct Socket<Stream> {
    stream: Stream,
    pub tcp_state: TcpState,
    pub input: Input,
    pub output: Output,
    /// Whether the last attempt to send was refused, because the client is not reading.
    pub is_write_blocked: bool,
    /// At most [`CHUNK_BYTES`].
    pub max_read_bytes: usize,
    needs_flush: bool,
    /// The start of the latest stall of the thread for which the socket has been checked.
    checked_stall: Option<Instant>,
    /// Whether input has waited in the kernel since that stall.
    has_stalled_input: bool,
}

impl<Stream: AsyncRead + AsyncWrite + Unpin> Socket<Stream> {
    pub fn new(stream: Stream, tcp_state: TcpState) -> Self {
        Self {
            stream,
            tcp_state,
            input: Input::default(),
            output: Output::default(),
            is_write_blocked: false,
            max_read_bytes: CHUNK_BYTES,
            needs_flush: false,
            checked_stall: None,
            has_stalled_input: false,
        }
    }

    /// Sends as much output as the client accepts. It is ready if any was sent, or the client has stopped reading.
    pub fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (output, mut has_progress) = (&mut self.output, false);
        while output.has_sendable_bytes()
            && let Poll::Ready(size) = output.poll_write(Pin::new(&mut self.stream), context)?
        {
            if size == 0 {
                return Poll::Ready(Err(ErrorKind::WriteZero.into()));
            }
            (has_progress, self.needs_flush) = (true, true);
            output.consume_bytes(size);
        }
        if self.needs_flush && !output.has_sendable_bytes() {
            self.needs_flush = Pin::new(&mut self.stream).poll_flush(context)?.is_pending();
        }
        if output.unwritten_pops.has_written_pop() {
            if !self.needs_flush {
                output.unwritten_pops.confirm_pops(self.tcp_state)?;
            }
            output.unwritten_pops.schedule_poll(context);
        }
        let was_write_blocked = std::mem::replace(&mut self.is_write_blocked, output.has_sendable_bytes());
        if has_progress || self.is_write_blocked != was_write_blocked {
            Poll::Ready(Ok(()))
        } else {
            Poll::Pending
        }
    }

    /// Checks once per stall whether the unread input has arrived before its end. A read lets further input arrive, which hides that.
    fn check_stall(&mut self) -> io::Result<()> {
        if let Some((started_at, ended_at)) = find_recent_stall()
            && self.checked_stall.replace(started_at) != Some(started_at)
        {
            let min_age = ended_at.elapsed() + MAX_TICK_DURATION;
            self.has_stalled_input =
                self.tcp_state.count_unread_bytes()? > 0 && self.tcp_state.measure_input_age() >= min_age;
        }
        Ok(())
    }

    /// Returns the start of a recent stall during which input has arrived, once.
    pub fn take_input_stall(&mut self) -> io::Result<Option<Instant>> {
        self.check_stall()?;
        let has_stalled_input = std::mem::take(&mut self.has_stalled_input);
        Ok(self.checked_stall.filter(|_| has_stalled_input && find_recent_stall().is_some()))
    }

    /// Appends one read to the input, and returns its size.
    pub fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        self.check_stall()?;
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(&mut buffer[..self.max_read_bytes]);
            match ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer)) {
                // A TLS client may shut down its side without announcing that.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {}
                result => result?,
            }
            self.input.bytes.extend_from_slice(buffer.filled());
            self.input.is_closed = buffer.filled().is_empty();
            Poll::Ready(Ok(buffer.filled().len()))
        })
    }

    /// Returns whether the input has ended. Its end wakes `context` if it follows less than `max_bytes` of input.
    pub fn detect_input_end(&mut self, context: &mut Context<'_>, max_bytes: usize) -> io::Result<bool> {
        while !self.input.is_closed && self.input.get_bytes().len() < max_bytes {
            if self.poll_input(context)?.is_pending() {
                return Ok(false);
            }
        }
        Ok(self.input.is_closed || self.tcp_state.has_input_ended()?)
    }

    /// Returns the offset up to which the client has read its replies, or the kernel of a remote one has acknowledged them. With
    /// TLS it is too low while any is unread.
    pub fn estimate_read_offset(&self) -> io::Result<u64> {
        if self.needs_flush {
            return Ok(0);
        }
        Ok(self.output.get_sent_offset().saturating_sub(self.tcp_state.count_unread_output_bytes()? as u64))
    }

    /// Returns whether the client's kernel has acknowledged all output. Fails after a reset, which also empties the send queue.
    pub fn is_output_delivered(&self) -> io::Result<bool> {
        let is_delivered = self.output.byte_count == 0
            && !self.needs_flush
            && self.tcp_state.count_unacknowledged_bytes()? == 0;
        self.tcp_state.has_input_ended().map(|_| is_delivered)
    }

    /// Sends the output, and waits until the client's kernel has acknowledged it. Fails if the client has closed its socket.
    /// If `discards_input`, a client that sends before it reads makes progress too.
    pub async fn confirm_delivery(&mut self, discards_input: bool) -> io::Result<()> {
        let mut interval = Duration::from_millis(1);
        loop {
            _ = std::future::poll_fn(|context| Poll::Ready(self.poll_output(context))).await?;
            if self.is_output_delivered()? {
                return self.output.unwritten_pops.confirm_pops(self.tcp_state);
            }
            while discards_input
                && !self.input.is_closed
                && std::future::poll_fn(|context| Poll::Ready(self.poll_input(context))).await?.is_ready()
            {
                self.input = Input { is_closed: self.input.is_closed, ..Input::default() };
            }
            tokio::time::sleep(interval).await;
            interval = MAX_ACKNOWLEDGEMENT_POLL_INTERVAL.min(2 * interval);
        }
    }

    /// Ends the output, which must have been sent.
    pub async fn shut_down_output(&mut self) -> io::Result<()> {
        // A client that closes with the `close_notify` of TLS unread sends a reset instead of the acknowledgment of its items.
        if self.output.unwritten_pops.has_written_pop() {
            self.stream.flush().await?;
            self.needs_flush = false;
            return self.tcp_state.shut_down_output();
        }
        self.stream.shutdown().await
    }

    /// Discards the input until the client has closed its end, for at most `timeout`.
    pub async fn discard_input(&mut self, timeout: Duration) -> io::Result<()> {
        let discard_input = async {
            while !self.input.is_closed {
                self.input = Input::default();
                std::future::poll_fn(|context| self.poll_input(context)).await?;
            }
            Ok(())
        };
        tokio::time::timeout(timeout, discard_input).await.unwrap_or(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn partial_writes_keep_the_order_and_the_charge_of_all_kinds_of_chunks() {
        let (mut client, stream) = tokio::io::duplex(7_001);
        let (mut socket, mut expected_bytes) = (Socket::new(stream, TcpState::default()), Vec::new());
        for index in 0..200 {
            let reply = vec![index; 1 + usize::from(index) * 97];
            expected_bytes.extend_from_slice(&reply);
            match index % 3 {
                0 => socket.output.copy_reply(&reply),
                1 => socket.output.adopt_reply(reply),
                _ => socket.output.share_bytes(Arc::new(reply), 1),
            }
        }
        let mut bytes = vec![0; expected_bytes.len()];
        let write_output = std::future::poll_fn(|context| {
            _ = socket.poll_output(context)?;
            if socket.is_write_blocked { Poll::Pending } else { Poll::Ready(io::Result::Ok(())) }
        });
        tokio::try_join!(write_output, client.read_exact(&mut bytes)).unwrap();
        assert!(bytes == expected_bytes);
        assert_eq!(
            (socket.output.get_memory_bytes(), socket.output.get_end_offset()),
            (0, bytes.len() as u64)
        );
    }
}
