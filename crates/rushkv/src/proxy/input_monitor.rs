//! Detects that the client of a blocking command has left.
//!
//! The end of the input follows all its bytes, so it stays in the client's kernel while the proxy applies backpressure.
//! That does no harm during a wait. Before the pop that follows, the proxy reads as much as both kernels can hold.

use std::io;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, Sleep, sleep};

use super::blocking::{BlockingPhase, InputState};
use super::socket::{CHUNK_BYTES, Socket};

/// For this long after the last sign of its client, a blocking command may pop although the input has ended. That end
/// does not show whether the client has left, or has only shut down its sending side.
pub const HALF_CLOSE_PERIOD: Duration = Duration::from_millis(100);
/// The most input that is read behind a blocking command before its keys are ready.
const MAX_READ_AHEAD_BYTES: usize = 32 << 20;
/// The most bytes that a closed socket is assumed to hold. The default limit of Linux is 4 MiB.
const MAX_SEND_BUFFER_BYTES: usize = 32 << 20;
/// The interval at which a connection with backpressure checks its socket and the spare memory.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After backpressure, the client's kernel counts as empty once no bytes have arrived for this long.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(300);

/// Reads ahead behind one blocking command.
pub struct InputMonitor {
    half_close_deadline: Instant,
    /// Until this time, earlier backpressure may hide the end of the input.
    drain_deadline: Option<Instant>,
    /// The size of the input that proves that the client has sent bytes after the latest wait.
    proof_bytes: Option<usize>,
    timer: Pin<Box<Sleep>>,
}

impl InputMonitor {
    /// The client was still connected at `confirmed_at`.
    pub fn new(confirmed_at: Instant) -> Self {
        Self {
            half_close_deadline: confirmed_at + HALF_CLOSE_PERIOD,
            drain_deadline: None,
            proof_bytes: None,
            timer: Box::pin(sleep(CHECK_INTERVAL)),
        }
    }

    /// Reads what `phase` requires, or else up to `spare_bytes`. The task is woken when the result may have changed.
    pub fn poll_state(
        &mut self,
        context: &mut Context<'_>,
        socket: &mut Socket<impl AsyncRead + AsyncWrite + Unpin>,
        phase: BlockingPhase,
        spare_bytes: usize,
    ) -> io::Result<InputState> {
        let (now, previous_bytes) = (Instant::now(), socket.input.get_bytes().len());
        if phase != BlockingPhase::Woken {
            self.proof_bytes = None;
        } else if self.proof_bytes.is_none() {
            self.proof_bytes =
                Some(previous_bytes + socket.tcp_state.count_unread_bytes()? + MAX_SEND_BUFFER_BYTES);
        }
        let max_bytes = self
            .proof_bytes
            .unwrap_or((previous_bytes + spare_bytes).clamp(CHUNK_BYTES, MAX_READ_AHEAD_BYTES));
        while !socket.input.is_closed
            && socket.input.get_bytes().len() < max_bytes
            && socket.poll_input(context)?.is_ready()
        {}
        let input_bytes = socket.input.get_bytes().len();
        let is_full = input_bytes >= max_bytes;
        // A client that sends a few bytes at a time does not extend the deadline, because it has no backlog.
        if is_full
            || (self.drain_deadline.is_some() && input_bytes / CHUNK_BYTES > previous_bytes / CHUNK_BYTES)
        {
            self.drain_deadline = Some(Instant::now() + DRAIN_TIMEOUT);
        }
        self.drain_deadline.take_if(|deadline| now >= *deadline);
        let has_ended = socket.input.is_closed || (is_full && socket.tcp_state.has_input_ended()?);
        let (state, wake_at) = match (has_ended, is_full) {
            (true, _) if now >= self.half_close_deadline => (InputState::Ended, None),
            (true, _) => (InputState::JustEnded, Some(self.half_close_deadline)),
            (_, true) if self.proof_bytes.is_some() => (InputState::Open, Some(now + CHECK_INTERVAL)),
            (_, true) => (InputState::Unknown, Some(now + CHECK_INTERVAL)),
            _ if self.drain_deadline.is_some() => (InputState::Unknown, self.drain_deadline),
            _ => (InputState::Open, None),
        };
        if let Some(wake_at) = wake_at {
            self.timer.as_mut().reset(wake_at);
            if self.timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
        Ok(state)
    }
}
