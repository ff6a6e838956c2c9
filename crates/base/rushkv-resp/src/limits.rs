//! Size limits of requests.

/// The maximum size of a key, a hash field, or a member of a set or sorted set.
pub const MAX_KEY_BYTES: usize = 64 << 10;

/// The maximum size of a string or of a hash field's value.
pub const MAX_VALUE_BYTES: usize = 8 << 20;

/// The maximum encoded size of one command, or of all commands of one transaction.
pub const MAX_REQUEST_BYTES: usize = 32 << 20;

/// The maximum number of commands in one transaction. The event loop parses them at once, and a longer pause would cost
/// the server its roles.
pub const MAX_TRANSACTION_COMMANDS: usize = 100_000;

/// The maximum size of an inline command.
pub const MAX_INLINE_BYTES: usize = 64 << 10;

/// The maximum size of a request, and of the unsent replies, of a connection that has not authenticated.
pub const MAX_UNAUTHENTICATED_BYTES: usize = 4 << 10;

/// The maximum size of a client name, a library name or a library version.
pub const MAX_CLIENT_NAME_BYTES: usize = 256;

/// A size that is over its limit. It displays as an error reply, without the `ERR` prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{subject} size of {actual_bytes} bytes exceeds the limit of {limit_bytes} bytes")]
pub struct LimitError {
    /// What was measured, such as `key`.
    pub subject: &'static str,
    /// The size at which the violation was detected.
    pub actual_bytes: usize,
    /// The largest size that is allowed.
    pub limit_bytes: usize,
}

/// Returns an error if `actual_bytes` exceeds `limit_bytes`.
#[inline]
pub fn check_limit(subject: &'static str, actual_bytes: usize, limit_bytes: usize) -> Result<(), LimitError> {
    if actual_bytes > limit_bytes { Err(LimitError { subject, actual_bytes, limit_bytes }) } else { Ok(()) }
}
