//! Error replies, and the other ways in which a command stops early.

use std::borrow::Cow;
use std::fmt;

use rushkv_resp::limits::LimitError;

use crate::view::Miss;

/// The text of an error reply, with its code.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommandError {
    message: Cow<'static, str>,
    /// See [`Self::into_refusal`].
    pub(crate) is_refusal: bool,
}

impl CommandError {
    /// The keys of a request are in different slots.
    pub const CROSS_SLOT: Self = Self {
        message: Cow::Borrowed("CROSSSLOT Keys in request don't hash to the same slot"),
        is_refusal: false,
    };

    /// Marks the error as one that Redis does not raise, such as a lower limit or a missing feature. Programs cannot
    /// expect it, so it refuses the whole transaction or script, which then has no effect.
    pub(crate) fn into_refusal(self) -> Self {
        Self { is_refusal: true, ..self }
    }

    /// Returns a [refusal](Self::into_refusal) with `message`.
    pub(crate) const fn new_refusal(message: &'static str) -> Self {
        Self { message: Cow::Borrowed(message), is_refusal: true }
    }

    /// Returns the message, for `ReplyWriter::write_error`.
    pub fn as_bytes(&self) -> &[u8] {
        self.message.as_bytes()
    }

    /// Returns the error for a wrong number of arguments to the command `name`.
    pub fn from_arity(name: &str) -> Self {
        format!("ERR wrong number of arguments for '{name}' command").into()
    }
}

impl AsRef<[u8]> for CommandError {
    fn as_ref(&self) -> &[u8] {
        self.as_bytes()
    }
}

impl fmt::Display for CommandError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for CommandError {}

impl From<&'static str> for CommandError {
    fn from(message: &'static str) -> Self {
        Self { message: message.into(), is_refusal: false }
    }
}

impl From<String> for CommandError {
    fn from(message: String) -> Self {
        Self { message: message.into(), is_refusal: false }
    }
}

impl From<LimitError> for CommandError {
    fn from(error: LimitError) -> Self {
        Self::from(format!("ERR {error}")).into_refusal()
    }
}

/// Why a handler stopped. The executor discards the reply and the mutations that it had produced.
#[derive(Debug)]
pub(crate) enum Failure {
    /// The command is answered with an error. Unless that is a refusal, a transaction or script continues.
    Error(CommandError),
    /// The reply or the mutations of the request are too large. The whole request is refused.
    Oversized(LimitError),
    /// The view lacks data.
    Miss,
    /// A key has expired, and must be deleted before the command runs.
    ExpiredKey,
    /// A hash is inconsistent, and must be [repaired](crate::hash_repair) before the command runs.
    DamagedHash,
    /// The command must wait for its keys. The request has no reply and no effect.
    Blocked,
    /// The result depends on which clock is correct. The request has no reply and no effect.
    DoubtfulTime,
}

pub(crate) type Result<T = ()> = std::result::Result<T, Failure>;

impl<T: Into<CommandError>> From<T> for Failure {
    #[cold]
    fn from(error: T) -> Self {
        Self::Error(error.into())
    }
}

impl From<Miss> for Failure {
    fn from(_: Miss) -> Self {
        Self::Miss
    }
}

/// Returns an error reply with `message`.
pub(crate) fn fail_with<T>(message: impl Into<CommandError>) -> Result<T> {
    Err(Failure::Error(message.into()))
}

/// Returns a [refusal](CommandError::into_refusal) with `message`.
pub(crate) fn refuse_with<T>(message: impl Into<CommandError>) -> Result<T> {
    fail_with(message.into().into_refusal())
}

/// Returns at most 128 bytes of `argument`, up to its first zero byte, for an error message.
pub(crate) fn quote_argument(argument: &[u8]) -> Cow<'_, str> {
    let length = argument.iter().take(128).take_while(|&&byte| byte != 0).count();
    String::from_utf8_lossy(&argument[..length])
}

/// The reply to a request in which a command has panicked.
pub const PANIC_ERROR: &str = "ERR internal error, see the server's log; the request was not applied";
/// The reply to a command with an invalid combination of arguments.
pub const SYNTAX_ERROR: &str = "ERR syntax error";
pub(crate) const WRONG_TYPE: &str = "WRONGTYPE Operation against a key holding the wrong kind of value";
pub(crate) const NOT_AN_INTEGER: &str = "ERR value is not an integer or out of range";
pub(crate) const NOT_A_FLOAT: &str = "ERR value is not a valid float";
pub(crate) const INTEGER_OVERFLOW: &str = "ERR increment or decrement would overflow";
pub(crate) const CORRUPT_DATA: CommandError =
    CommandError::new_refusal("ERR stored data of the key is malformed");
