//! The memory limit that the connections of an endpoint share, and the limits of one connection that do not depend on the endpoint.
//!
//! As the memory fills up, an endpoint reads less ahead, then lets large transfers wait, and closes the largest connection last.

use rushkv_resp::limits::{MAX_REQUEST_BYTES, MAX_UNAUTHENTICATED_BYTES};
use rushkv_types::Duration;

/// How long transfers wait without any spare memory before a connection is closed.
pub const MEMORY_WAIT_TIMEOUT: Duration = Duration::from_secs(2);
/// The time from a connect or a `RESET` after which an unauthenticated connection is closed.
pub const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(30);
/// The limit of unexecuted input of a client that is not reading, below [`Pressure::High`]. Many clients send a whole pipeline
/// before they read, and would deadlock if the endpoint stopped reading too.
pub const PIPELINE_INPUT_BYTES: usize = 32 << 20;

/// Returns the size limit of a request.
pub fn get_max_request_bytes(is_authenticated: bool) -> usize {
    if is_authenticated { MAX_REQUEST_BYTES } else { MAX_UNAUTHENTICATED_BYTES }
}

/// How much of a [`ConnectionMemory`] is in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    /// Less than a quarter.
    Low,
    /// Less than half.
    Moderate,
    /// Half or more. Large transfers wait.
    High,
}

/// The sum of the charges of all connections, and its limit.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionMemory {
    limit_bytes: usize,
    used_bytes: usize,
}

impl ConnectionMemory {
    /// Returns an unused memory of `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: 0 }
    }

    /// Returns the limit.
    pub fn get_limit_bytes(self) -> usize {
        self.limit_bytes
    }

    /// Returns the sum of the charges.
    pub fn get_used_bytes(self) -> usize {
        self.used_bytes
    }

    /// Returns the memory in which a charge of `old_bytes` has become `new_bytes`.
    #[inline]
    #[must_use]
    pub fn replace_charge(self, old_bytes: usize, new_bytes: usize) -> Self {
        Self { used_bytes: self.used_bytes - old_bytes + new_bytes, ..self }
    }

    /// Returns how much is in use.
    #[inline]
    pub fn get_pressure(self) -> Pressure {
        match self.used_bytes {
            used_bytes if used_bytes < self.limit_bytes / 4 => Pressure::Low,
            used_bytes if used_bytes < self.limit_bytes / 2 => Pressure::Moderate,
            _ => Pressure::High,
        }
    }

    /// Returns how many more bytes fit into `numerator / denominator` of the limit.
    #[inline]
    pub fn get_spare_bytes(self, numerator: usize, denominator: usize) -> usize {
        (self.limit_bytes / denominator * numerator).saturating_sub(self.used_bytes)
    }

    /// Returns whether the largest connection must be closed at once.
    #[inline]
    pub fn is_exceeded(self) -> bool {
        self.used_bytes > self.limit_bytes
    }
}
