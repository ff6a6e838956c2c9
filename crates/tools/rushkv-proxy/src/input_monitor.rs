//! Detects that the client of a blocking command has left.
//!
//! The end of the input follows all its bytes, so it stays in the client's kernel while the proxy applies backpressure.
//! That does no harm during a wait. Before the pop that follows, the proxy reads as much as both kernels can hold.

use std::io;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, Sleep, sleep};

use super::blocking::{BlockingPhase, InputState};
use super::budget::MemoryAccount;
use super::socket::{CHUNK_BYTES, Socket};

/// The most input that is read behind a blocking command before its keys are ready.
const MAX_READ_AHEAD_BYTES: usize = 32 << 20;
/// The most bytes that a closed socket is assumed to hold. The default limit of Linux is 4 MiB.
const MAX_SEND_BUFFER_BYTES: usize = 32 << 20;
/// The interval at which a connection with backpressure checks its socket and the spare memory.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After backpressure, the client's kernel counts as empty once no bytes have arrived for this long.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(300);
/// The most input that a woken pop reads without [`MemoryAccount::try_acquire_drain_permit`].
const SHORT_INPUT_BYTES: usize = 512 << 10;
/// A woken pop fails if it waits for memory, and no other one has finished reading its input for this time.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(15);

/// The progress of reading the input before a woken pop.
struct Drain<'a> {
    /// The size of the input that proves that the client has sent bytes after the latest wait.
    proof_bytes: usize,
    memory_deadline: Instant,
    /// [`MemoryAccount::get_finished_drain_count`] when that deadline was set.
    finished_count: u64,
    permit: Option<SemaphorePermit<'a>>,
}

/// Reads ahead behind one blocking command.
pub struct InputMonitor<'a> {
    /// Until this time, earlier backpressure may hide the end of the input.
    drain_deadline: Option<Instant>,
    drain: Option<Drain<'a>>,
    timer: Pin<Box<Sleep>>,
}

impl<'a> InputMonitor<'a> {
    pub fn new() -> Self {
        Self { drain_deadline: None, drain: None, timer: Box::pin(sleep(CHECK_INTERVAL)) }
    }

    /// Returns the size up to which the input is read in `phase`.
    fn compute_max_input_bytes(
        &mut self,
        socket: &Socket<impl AsyncRead + AsyncWrite + Unpin>,
        phase: BlockingPhase,
        account: &'a MemoryAccount,
    ) -> io::Result<usize> {
        let input_bytes = socket.input.get_bytes().len();
        if phase != BlockingPhase::Woken {
            self.drain = None;
            return Ok(
                (input_bytes + account.get_read_ahead_bytes()).clamp(CHUNK_BYTES, MAX_READ_AHEAD_BYTES)
            );
        }
        let drain = match &mut self.drain {
            Some(drain) => drain,
            None => self.drain.insert(Drain {
                proof_bytes: input_bytes + socket.tcp_state.count_unread_bytes()? + MAX_SEND_BUFFER_BYTES,
                memory_deadline: Instant::now() + MEMORY_TIMEOUT,
                finished_count: account.get_finished_drain_count(),
                permit: None,
            }),
        };
        if drain.finished_count != account.get_finished_drain_count() {
            drain.finished_count = account.get_finished_drain_count();
            drain.memory_deadline = Instant::now() + MEMORY_TIMEOUT;
        }
        if drain.permit.is_none() && input_bytes >= SHORT_INPUT_BYTES {
            drain.permit = account.try_acquire_drain_permit();
        }
        let max_bytes = if drain.permit.is_some() { drain.proof_bytes } else { SHORT_INPUT_BYTES };
        Ok((input_bytes + account.get_drain_bytes()).clamp(CHUNK_BYTES, max_bytes))
    }

    /// Reads what `phase` requires and `account` allows. The task is woken when the result may have changed.
    pub fn poll_state(
        &mut self,
        context: &mut Context<'_>,
        socket: &mut Socket<impl AsyncRead + AsyncWrite + Unpin>,
        phase: BlockingPhase,
        account: &'a MemoryAccount,
    ) -> io::Result<InputState> {
        let (now, previous_bytes) = (Instant::now(), socket.input.get_bytes().len());
        let max_bytes = self.compute_max_input_bytes(socket, phase, account)?;
        while !socket.input.is_closed
            && socket.input.get_bytes().len() < max_bytes
            && socket.poll_input(context)?.is_ready()
        {}
        let input_bytes = socket.input.get_bytes().len();
        let is_proven = self.drain.as_ref().is_some_and(|drain| input_bytes >= drain.proof_bytes);
        let is_full = input_bytes >= max_bytes;
        let has_backpressure = is_full && socket.tcp_state.count_unread_bytes()? > 0;
        let has_timed_out = self.drain.as_ref().is_some_and(|drain| now >= drain.memory_deadline);
        // A client that sends a few bytes at a time does not extend the deadline, because it has no backlog.
        if has_backpressure
            || (self.drain_deadline.is_some() && input_bytes / CHUNK_BYTES > previous_bytes / CHUNK_BYTES)
        {
            self.drain_deadline = Some(Instant::now() + DRAIN_TIMEOUT);
        }
        self.drain_deadline.take_if(|deadline| now >= *deadline);
        let has_ended = socket.input.is_closed || socket.tcp_state.has_input_ended()?;
        let (state, wake_at) = match (has_ended, is_full) {
            (true, _) => (InputState::Ended, None),
            (_, true) if is_proven || self.drain_deadline.is_none() => {
                (InputState::Open, Some(now + CHECK_INTERVAL))
            }
            (_, true) if has_timed_out => (InputState::Unreadable, None),
            (_, true) => (InputState::Unknown, Some(now + CHECK_INTERVAL)),
            _ if self.drain_deadline.is_some() => (InputState::Unknown, self.drain_deadline),
            _ => (InputState::Open, None),
        };
        if matches!(state, InputState::Open | InputState::Ended)
            && self.drain.as_ref().is_some_and(|drain| drain.permit.is_some())
        {
            account.record_finished_drain();
        }
        if let Some(wake_at) = wake_at {
            self.timer.as_mut().reset(wake_at);
            if self.timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
        Ok(state)
    }
}
