//! The ways in which a call can fail.

use rushkv_types::{SLOT_COUNT, Slot};

/// Why a call has no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// The call timeout elapsed. The text describes the last obstacle.
    #[error("the call timed out: {0}")]
    TimedOut(String),
    /// The client already holds its maximum number of calls or request bytes.
    #[error("the client's call queue is full")]
    QueueFull,
    /// The server answers calls more slowly than they arrive, and this one has waited for `max_queue_delay`.
    #[error("the server is overloaded")]
    Overloaded,
    /// The caller has abandoned the write, so it was not sent, or not sent again.
    #[error("the caller has abandoned the call")]
    Abandoned,
    /// The request does not fit in one frame.
    #[error("the request of {size} bytes exceeds the limit of {limit} bytes")]
    TooLarge {
        /// The encoded size of the request.
        size: usize,
        /// The largest encoded size.
        limit: usize,
    },
    /// A server refused the credentials or the call. The text is its error reply.
    #[error("{0}")]
    Refused(String),
    /// A server refused a batch of the pipeline after an unanswered attempt. The text is its error reply, which may concern another step.
    #[error("a batch of the pipeline was refused: {0}")]
    BatchRefused(String),
}

/// A call that ended without a reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The call had no effect and never will. Every failed read reports this.
    #[error("not applied: {0}")]
    NotApplied(Cause),
    /// The write takes effect at most once, and before any later call of its slot.
    #[error("outcome uncertain: {0}")]
    Uncertain(Cause),
}

/// Returns whether the encoded RESP `reply` is an error that means "not applied, send it again".
pub fn is_retryable_error(reply: &[u8]) -> bool {
    matches!(
        get_error_code(reply),
        Some(
            b"MOVED"
                | b"ASK"
                | b"TRYAGAIN"
                | b"TIMEDOUT"
                | b"CLUSTERDOWN"
                | b"LOADING"
                | b"READONLY"
                | b"MASTERDOWN"
        )
    )
}

/// Returns the slot and the address in the error message `MOVED <slot> <address>`.
pub fn parse_moved_error(message: &[u8]) -> Option<(Slot, &str)> {
    let (slot, address) =
        str::from_utf8(message.strip_prefix(b"MOVED ")?).ok()?.trim_end().split_once(' ')?;
    Some((slot.parse().ok().filter(|&slot| u32::from(slot) < SLOT_COUNT)?, address))
}

/// Returns the first word of the encoded RESP `reply`, if it is an error.
pub(crate) fn get_error_code(reply: &[u8]) -> Option<&[u8]> {
    reply.strip_prefix(b"-")?.split(u8::is_ascii_whitespace).next()
}
