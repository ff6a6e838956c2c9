//! The native client: routing, batching and exactly-once retry.
//!
//! [`ClientCore`] is a state machine without I/O, which the simulator and the benchmark drive directly.

mod error;
mod sans_io;
mod settings;

pub use error::{CallError, Cause};
pub use sans_io::{
    CallReply, CallResult, ClientCore, ClientCounters, Request, ServerIndex, Transport, is_retryable_error,
};
pub use settings::{ClientSettings, Credentials};
