//! The rule that decides whether cached knowledge may be forgotten.
//!
//! Correctness rests on one invariant: *whatever the cache does not know has the same value in the engine and
//! in the committed state, and has had it since the oldest unfinished read began.* So knowledge that a write
//! created stays until that write was persisted before every unfinished read. Progress needs a second rule:
//! loaded knowledge stays until the requests that waited for the load, and all older ones, have finished.

use rushkv_types::Version;

use crate::Ticket;

/// The reasons to keep an object.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Pin {
    /// The last write that changed it.
    pub version: Version,
    /// The newest ticket that has waited for a load which filled it.
    pub ticket: Ticket,
}

/// The pins of one partition that have been released.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Horizon {
    /// The version that was persisted when the oldest live ticket was issued, or else now.
    pub persisted_version: Version,
    /// The oldest live ticket, or else `Ticket::MAX`.
    pub oldest_ticket: Ticket,
}

impl Horizon {
    pub fn is_evictable(self, pin: Pin) -> bool {
        pin.version <= self.persisted_version && pin.ticket < self.oldest_ticket
    }
}
