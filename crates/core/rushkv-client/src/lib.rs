//! The native client: routing, batching and exactly-once retry.
//!
//! [`ClientCore`] is a state machine without I/O, which the simulator and the benchmark drive directly.
//! With the default feature `tokio`, [`Client`] is the asynchronous API on top of it.

#[cfg(feature = "tokio")]
mod asynchronous;
mod cluster_pin;
mod error;
mod feed;
mod fence_table;
mod pipeline;
mod sans_io;
mod settings;

#[cfg(feature = "tokio")]
pub use asynchronous::*;
pub use cluster_pin::{CLUSTER_COMMAND, ClusterPin};
pub use error::{CallError, Cause, is_retryable_error, parse_moved_error};
pub use feed::{FeedCore, FeedCursor, FeedError, FeedOptions};
pub use fence_table::FenceTable;
pub use pipeline::{BatchId, Pipeline, ReplyAllowance, StepResult};
pub use rushkv_commands::changes;
pub use sans_io::{
    CallReply, CallResult, ClientCore, ClientCounters, Flow, MIN_REPLY_TIMEOUT, Request, ServerIndex,
    Transport, WriteId,
};
pub use settings::{ClientSettings, Credentials, ReferralPolicy};
