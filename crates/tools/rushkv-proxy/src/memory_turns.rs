//! The memory of data whose size is unknown until its end: a request with many arguments, a transaction, or a merged reply.
//!
//! If such data grew on all connections at once, it would fill the budget before any is complete. Under pressure, they therefore
//! take turns. A *slow* input would delay all others, so it needs a turn only under high pressure, and has its own queue.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rushkv_runtime::read_clock;
use rushkv_session::Pressure;
use rushkv_types::{Duration, Instant};
use tokio::sync::{AcquireError, Semaphore, SemaphorePermit};

use super::budget::MemoryAccount;
use super::socket::CHUNK_BYTES;
use super::tcp_state::TcpState;

/// The longest turn, so that a slow client does not block the others.
const MAX_TURN_DURATION: Duration = Duration::from_millis(500);
/// An input is slow if it has grown by less than [`CHUNK_BYTES`] in this time of its turn, or has used up a turn.
const SLOW_INPUT_TIMEOUT: Duration = Duration::from_millis(25);
/// The interval at which a connection checks the end of its turn.
pub const TURN_CHECK_INTERVAL: Duration = Duration::from_millis(5);

static INPUT_PERMIT: Semaphore = Semaphore::const_new(1);
static SLOW_INPUT_PERMIT: Semaphore = Semaphore::const_new(1);
pub static REPLY_PERMIT: Semaphore = Semaphore::const_new(1);

/// The position of one connection in the queue of a permit.
#[derive(Default)]
pub enum Turn {
    #[default]
    Absent,
    Queued(Pin<Box<dyn Future<Output = Result<SemaphorePermit<'static>, AcquireError>>>>),
    Running {
        _permit: SemaphorePermit<'static>,
        started_at: Instant,
    },
}

impl Turn {
    pub fn is_running(&self) -> bool {
        matches!(self, Self::Running { .. })
    }

    /// Returns whether [`Self::expire_turn`] must be called again soon.
    pub fn needs_timer(&self) -> bool {
        !matches!(self, Self::Absent)
    }

    #[inline]
    pub fn expire_turn(&mut self, now: Instant) {
        if matches!(*self, Self::Running { started_at, .. } if now - started_at >= MAX_TURN_DURATION) {
            *self = Self::Absent;
        }
    }

    /// Returns whether the turn is running, and otherwise queues for `permit`.
    pub fn request_turn(&mut self, permit: &'static Semaphore) -> bool {
        if let Self::Absent = self {
            *self = Self::Queued(Box::pin(permit.acquire()));
        }
        self.is_running()
    }

    /// Is ready when the turn starts.
    #[inline]
    pub fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Self::Queued(acquisition) = self else { return Poll::Pending };
        let _permit = ready!(acquisition.as_mut().poll(context)).expect("the semaphore is never closed");
        *self = Self::Running { _permit, started_at: read_clock() };
        Poll::Ready(())
    }
}

/// The incomplete request or transaction of one connection.
#[derive(Default)]
pub struct InputGrowth {
    /// The size that has been admitted. A further [`CHUNK_BYTES`] need no admission.
    pub admitted_bytes: usize,
    pub turn: Turn,
    admitted_at: Instant,
    is_slow: bool,
}

impl InputGrowth {
    /// Ends the turn if it has lasted too long or waits for the client of `tcp_state`, or if the input has shrunk to `byte_count`
    /// because it was complete.
    #[inline]
    pub fn update_turn(&mut self, byte_count: usize, tcp_state: TcpState, now: Instant) {
        if byte_count <= self.admitted_bytes / 2 {
            *self = Self::default();
        }
        let Turn::Running { started_at, .. } = self.turn else { return };
        if !self.is_slow
            && !self.needs_admission(byte_count)
            && now - started_at.max(self.admitted_at) >= SLOW_INPUT_TIMEOUT
            && tcp_state.count_unread_bytes().is_ok_and(|unread_bytes| unread_bytes < CHUNK_BYTES / 2)
        {
            self.turn = Turn::Absent;
        }
        self.turn.expire_turn(now);
        self.is_slow |= !self.turn.is_running();
    }

    /// Returns whether input of `byte_count` bytes needs [`Self::admit_growth`].
    #[inline]
    pub fn needs_admission(&self, byte_count: usize) -> bool {
        byte_count > self.admitted_bytes + CHUNK_BYTES
    }

    /// Returns whether the input may grow to `byte_count`, or else queues for a turn. The caller holds the lock of large charges.
    pub fn admit_growth(&mut self, byte_count: usize, account: &MemoryAccount) -> bool {
        let permit = if self.is_slow { &SLOW_INPUT_PERMIT } else { &INPUT_PERMIT };
        let is_admitted = match account.get_pressure() {
            pressure if pressure == Pressure::Low || pressure == Pressure::Moderate && self.is_slow => {
                self.turn = Turn::Absent;
                true
            }
            _ if !self.turn.request_turn(permit) => false,
            Pressure::Low | Pressure::Moderate => true,
            Pressure::High => account.try_acquire_request_reserve(2 * (byte_count - self.admitted_bytes)),
        };
        if is_admitted {
            (self.admitted_bytes, self.admitted_at) = (byte_count, read_clock());
        }
        is_admitted
    }
}
