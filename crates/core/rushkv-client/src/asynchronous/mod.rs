//! The tokio API: the native client, and plain connections for commands addressed to one server.

mod client;
mod commands;
mod config;
mod connection;
mod delivery;
mod discovery;
mod driver;
mod feed;
mod race;
mod retained_reads;
mod socket;
mod waiting;

pub use client::{BatchSender, Client, PendingCall, RawResponse};
pub use commands::{Error, Response, Transaction};
pub use config::{ClientConfig, ClientOptions, ReadOptions, get_server_name};
pub use connection::{Connection, ConnectionPool};
pub use delivery::Delivery;
pub use driver::draw_client_seed;
pub use feed::ChangeFeed;
pub use race::race_attempts;
pub use rushkv_resp::Reply;
