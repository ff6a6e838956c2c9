//! The memory of data whose size is unknown until its end: a request with many arguments, a transaction, or a merged reply.
//!
//! If such data grew on all connections at once, it would fill the budget before any is complete. Under pressure, they therefore
//! take turns.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rushkv_runtime::read_clock;
use rushkv_session::Pressure;
use rushkv_types::{Duration, Instant};
use tokio::sync::{AcquireError, Semaphore, SemaphorePermit};

use super::budget::MemoryAccount;
use super::socket::CHUNK_BYTES;

/// The longest turn, so that a slow client does not block the others.
const MAX_TURN_DURATION: Duration = Duration::from_millis(500);

static INPUT_PERMIT: Semaphore = Semaphore::const_new(1);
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
}

impl InputGrowth {
    /// Ends the turn if it has lasted too long, or if the input has shrunk to `byte_count` because it was complete.
    #[inline]
    pub fn update_turn(&mut self, byte_count: usize, now: Instant) {
        if byte_count <= self.admitted_bytes / 2 {
            *self = Self::default();
        }
        self.turn.expire_turn(now);
    }

    /// Returns whether input of `byte_count` bytes needs [`Self::admit_growth`].
    #[inline]
    pub fn needs_admission(&self, byte_count: usize) -> bool {
        byte_count > self.admitted_bytes + CHUNK_BYTES
    }

    /// Returns whether the input may grow to `byte_count`, or else queues for a turn. The caller holds the lock of large charges.
    pub fn admit_growth(&mut self, byte_count: usize, account: &MemoryAccount) -> bool {
        let is_admitted = match account.get_pressure() {
            Pressure::Low => {
                self.turn = Turn::Absent;
                true
            }
            _ if !self.turn.request_turn(&INPUT_PERMIT) => false,
            Pressure::Moderate => true,
            Pressure::High => account.try_acquire_request_reserve(2 * (byte_count - self.admitted_bytes)),
        };
        if is_admitted {
            self.admitted_bytes = byte_count;
        }
        is_admitted
    }
}
