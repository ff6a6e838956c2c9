//! The state machine of a storage server: client connections and request execution.
//!
//! [`Server`] connects clients to the object cache (`rushkv-store`) and to replication
//! (`rushkv-replication`). It performs no I/O; a driver runs it as a [`rushkv_types::driver::Node`].
//!
//! # The path of a request
//!
//! 1. `input` frames it in the received bytes, as a RESP command or a native call, and checks permissions.
//!    Commands without keys, and those of a transaction, go through `local` to the connection's `rushkv-session`.
//! 2. `execution` asks the replicator for the route, and runs the request against the store. A read is
//!    answered if the lease covers the time of its arrival. A write is appended to the log.
//!    `backup_reads` answers confirmed reads at other members.
//!    `forwarding` passes on or redirects a request whose primary is another server.
//! 3. A request that cannot run yet is copied and parked in `waiting`. A reply that depends on an
//!    uncommitted entry is kept in `commits`.
//! 4. `replies` puts the reply into the connection's queue, and `clients` writes each connection once per turn.
//!
//! # Invariants
//!
//! - `MOVED`, `TRYAGAIN` and `TIMEDOUT` answer only requests that have had no effect and never will.
//! - The requests of one RESP connection take effect in order within a slot, and are answered in order.
//! - A turn executes a bounded number of requests, so client load cannot starve probes and acknowledgements.

mod admin;
mod admission;
mod compat;
mod executor;
mod forwarding;
mod frontend;
mod pubsub;
mod retention;
mod server;
mod settings;

pub use admin::statistics::{Metric, ServerCounters, ServerStatistics};
pub use admission::shedding::find_sheddable_command;

pub use compat::undelivered_items::SAVED_RETURNS_FILE_NAME;
pub use frontend::single_shard::execute_single_shard_command;
pub use frontend::users::{InvalidPasswordHash, PasswordHash, SALT_BYTES, User, UserRole};
pub use rushkv_session::DEFAULT_USER_NAME;
pub use server::Server;
pub use settings::{DEFAULT_REPLY_TIMEOUT, MIN_SERVER_REPLY_TIMEOUT, ServerSettings};

/// A hash map whose iteration order depends only on its seed and its history.
type HashMap<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;

fn create_hash_map<K, V>(seed: u64) -> HashMap<K, V> {
    HashMap::with_hasher(foldhash::fast::FixedState::with_seed(seed))
}
