//! The state and the commands of a RESP connection. The server and the proxy, called *endpoints*, both use it, and so answer alike.
//!
//! An endpoint passes each command to [`Session::handle_command`], which validates it, changes the state of the connection, and either
//! writes the reply or returns the [`Action`] that needs the endpoint. Only a command with keys outside a transaction may bypass it.
//! The crate performs no I/O and reads no clock.

mod arguments;
mod client;
mod cluster;
mod handshake;
mod information;
mod keyspace;
mod library;
mod memory;
mod publications;
mod resend_risk;
mod session;
mod subscriptions;
mod transaction;

pub use arguments::{create_subcommand_error, format_argument, get_subcommand, parse_integer_argument};
pub use client::ReplyMode;
pub use cluster::{ClusterCommand, WaitCommand};
pub use handshake::{DEFAULT_USER_NAME, Login, NOT_AUTHENTICATED_ERROR, needs_authentication};
pub use information::{COMMAND_STATISTICS_TITLE, Endpoint, Fields, Information};
pub use keyspace::{KeyspaceCommand, is_keyspace_command};
pub use library::{RetryStyle, matches_library, may_repeat_slow_pipeline, repeats_slow_bulk_load};
pub use memory::{
    AUTHENTICATION_TIMEOUT, ConnectionMemory, MEMORY_WAIT_TIMEOUT, PIPELINE_INPUT_BYTES, Pressure,
    get_max_request_bytes,
};
pub use resend_risk::{ResendRisk, UnfinishedWork};
pub use session::{Action, Session, needs_earlier_replies};
pub use subscriptions::{Subscriber, USER_CHANGE_ERROR};
pub use transaction::{Transaction, merge_slots, visit_commands};

/// The result of a command. The error is the reply.
pub type CommandResult<T = ()> = Result<T, rushkv_commands::CommandError>;
