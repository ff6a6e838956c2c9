//! Client connections: input, authentication, the commands that need no partition, and output.

pub(crate) mod clients;
pub(crate) mod connection;
pub(crate) mod departures;
pub(crate) mod input;
pub(crate) mod local;
pub(crate) mod lookahead;
pub(crate) mod memory;
pub(crate) mod parsing_jobs;
pub(crate) mod permissions;
pub(crate) mod replies;
pub(crate) mod reply_queue;
pub(crate) mod scripts;
pub(crate) mod shutdown;
pub(crate) mod single_shard;
pub(crate) mod topology;
pub(crate) mod transaction;
pub(crate) mod users;
