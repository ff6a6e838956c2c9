//! The tokio API: the native client, and plain connections for commands addressed to one server.

mod client;
mod config;
mod connection;
mod driver;

pub use client::{Client, PendingCall, RawResponse};
pub use config::{ClientConfig, ClientOptions, get_server_name};
pub use connection::{Connection, ConnectionPool};
pub use driver::draw_client_seed;
