//! The tokio API: the native client, and plain connections for commands addressed to one server.

mod client;
mod commands;
mod config;
mod connection;
mod discovery;
mod driver;

pub use client::{BatchSender, Client, PendingCall, RawResponse};
pub use commands::{Error, Response, Transaction};
pub use config::{ClientConfig, ClientOptions, get_server_name};
pub use connection::{Connection, ConnectionPool};
pub use driver::draw_client_seed;
pub use rushkv_resp::Reply;
