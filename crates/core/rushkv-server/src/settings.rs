//! Timeouts and memory limits of a server.

use std::num::NonZero;
use std::sync::Arc;

use rushkv_archive::ObjectStore;
use rushkv_replication::ReplicationSettings;
use rushkv_resp::limits::MAX_REQUEST_BYTES;
use rushkv_store::StoreSettings;
use rushkv_types::Duration;

use crate::User;

/// The smallest `client_buffer_bytes` at which a request of the maximum size can be received and held.
const MIN_CLIENT_BUFFER_BYTES: usize = 4 * MAX_REQUEST_BYTES;
/// The code, the stacks, and the buffers whose size does not depend on the budget.
const FIXED_MEMORY_BYTES: usize = 48 << 20;

/// The default of [`ServerSettings::reply_timeout`], and of the proxy. Jedis sends a request again after 2 s without a
/// reply, and redis-py and go-redis after 5 s.
pub const DEFAULT_REPLY_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The smallest [`ServerSettings::reply_timeout`] that permits the default [`ServerSettings::pipeline_silence`].
pub const MIN_SERVER_REPLY_TIMEOUT: Duration = Duration::from_millis(500);

/// The settings of a [`crate::Server`].
#[derive(Clone, Debug)]
pub struct ServerSettings {
    /// The value of `notify-keyspace-events`, which selects the notifications for the clients that subscribe at this server.
    pub event_flags: rushkv_commands::notifications::EventFlags,
    /// Addresses, leases, the log and copies.
    pub replication: ReplicationSettings,
    /// The object cache and the expiry sweep.
    pub store: StoreSettings,
    /// The users. If there are none, every connection has the admin role without authentication.
    pub users: Vec<User>,
    /// Receives the continuous backup while the cluster has one.
    pub archive: Option<Arc<dyn ObjectStore>>,
    /// The process id that INFO reports.
    pub process_id: u32,
    /// If present, every server also listens this far above its client port, and CLUSTER SLOTS lists backups there.
    pub replica_port_offset: Option<NonZero<u16>>,
    /// The number of client connections above which new ones are refused.
    pub max_connections: usize,
    /// The memory of all connections together. Above it, the connection that holds the most is closed.
    pub client_buffer_bytes: usize,
    /// The size of unsent replies at which a connection stops executing requests.
    pub connection_output_bytes: usize,
    /// The number of unanswered requests at which a connection gets backpressure. At least 1.
    pub max_waiting_requests: usize,
    /// The most bytes that the driver reads from a connection at once. Such a read shows a backlog in the socket.
    pub full_read_bytes: usize,
    /// The number of requests after which a turn yields to replication traffic. At least 1.
    pub max_requests_per_turn: usize,
    /// The execution time after which a turn yields to replication traffic.
    pub max_turn_duration: Duration,
    /// How long a RESP pipeline with a write may wait for its next reply. It must be below the clients' timeouts.
    pub reply_timeout: Duration,
    /// The time without input that ends a pipeline whose requests the server holds. At most half of `reply_timeout`.
    pub pipeline_silence: Duration,
    /// How long any request may wait before it is refused with `TRYAGAIN`.
    pub hold_timeout: Duration,
    /// The age from which a write of a stock client is late. It must be below the clients' timeouts.
    pub late_write_timeout: Duration,
    /// How long a logged write may wait for its outcome before it is answered with `UNCERTAIN`.
    pub write_timeout: Duration,
    /// How long a connection may stay unauthenticated.
    pub authentication_timeout: Duration,
    /// How long a stopping server tries to hand over its primaries.
    pub handover_timeout: Duration,
    /// How long a stopping server keeps answering with redirects after the handover.
    pub shutdown_linger: Duration,
    /// The duration from which a request enters the slow log.
    pub slow_log_threshold: Duration,
}

impl ServerSettings {
    /// Returns the default settings around `replication`.
    pub fn new(replication: ReplicationSettings) -> Self {
        Self {
            event_flags: Default::default(),
            replication,
            store: StoreSettings::default(),
            users: Vec::new(),
            archive: None,
            process_id: 0,
            replica_port_offset: None,
            max_connections: 32_768,
            client_buffer_bytes: 256 << 20,
            connection_output_bytes: 1 << 20,
            max_waiting_requests: 4096,
            full_read_bytes: rushkv_types::driver::CLIENT_READ_BYTES,
            max_requests_per_turn: 1024,
            max_turn_duration: rushkv_types::CLIENT_TIME_PER_TURN,
            reply_timeout: DEFAULT_REPLY_TIMEOUT,
            // It exceeds TCP's retransmission timeout of 200 ms, and fits into a stop.
            pipeline_silence: MIN_SERVER_REPLY_TIMEOUT / 2,
            // redis-py and go-redis re-send a request after 5 s without a reply.
            hold_timeout: Duration::from_secs(4),
            // The documented timeouts of stock clients are 1 s. The rest covers transit, and the part of a freeze that
            // precedes the next timer.
            late_write_timeout: Duration::from_millis(700),
            write_timeout: Duration::from_secs(10),
            authentication_timeout: rushkv_session::AUTHENTICATION_TIMEOUT,
            handover_timeout: Duration::from_secs(3),
            shutdown_linger: Duration::from_millis(500),
            slow_log_threshold: Duration::from_millis(10),
        }
    }

    /// Divides the resident memory of the process, `memory_bytes`, among the object cache, the in-memory log and
    /// the client buffers. Returns the share of the engine's block cache. `docs/design/storage.md` explains the shares.
    pub fn set_memory_budget(&mut self, memory_bytes: usize) -> usize {
        let share = memory_bytes.saturating_sub(FIXED_MEMORY_BYTES) / 64;
        self.store.memory_bytes = 40 * share;
        self.replication.retained_log_bytes = 4 * share as u64;
        self.replication.checkpoint_bytes = self.replication.checkpoint_bytes.min(3 * share as u64);
        self.replication.chunk_bytes = self.replication.chunk_bytes.min(share / 32);
        self.client_buffer_bytes = (4 * share).max(MIN_CLIENT_BUFFER_BYTES);
        6 * share
    }
}
