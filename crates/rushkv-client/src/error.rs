//! The ways in which a call can fail.

/// Why a call has no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// The call timeout elapsed. The text describes the last obstacle.
    #[error("the call timed out: {0}")]
    TimedOut(String),
    /// The client already holds its maximum number of calls or request bytes.
    #[error("the client's call queue is full")]
    QueueFull,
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
}

/// A call that ended without a reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The call had no effect and never will. Every failed read reports this.
    #[error("not applied: {0}")]
    NotApplied(Cause),
    /// The write was applied once, will be applied once, or will never be applied.
    #[error("outcome uncertain: {0}")]
    Uncertain(Cause),
}
