//! The counters and gauges that INFO and the metrics endpoint report.

use rushkv_store::StoreStatistics;

/// Totals since the server started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServerCounters {
    /// Accepted connections.
    pub accepted_connections: u64,
    /// Connections refused at `max_connections`.
    pub rejected_connections: u64,
    /// Commands and native calls.
    pub commands: u64,
    /// Requests answered without a log entry.
    pub reads: u64,
    /// The part of `reads` that was answered from a backup's cache.
    pub backup_reads: u64,
    /// Spread reads and hedges that were left to the primary.
    pub declined_reads: u64,
    /// Requests that made a log entry.
    pub writes: u64,
    /// `MOVED` replies and native redirects.
    pub redirects: u64,
    /// `TRYAGAIN` replies.
    pub refusals: u64,
    /// `OVERLOADED` replies, and the calls that native clients have shed for this server.
    pub shed_requests: u64,
    /// `UNCERTAIN` replies to writes that the client cannot retry safely.
    pub uncertain_writes: u64,
    /// Failed authentication attempts.
    pub authentication_failures: u64,
    /// Bytes received from clients.
    pub input_bytes: u64,
}

/// A snapshot of a server's state, from [`crate::Server::get_statistics`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServerStatistics {
    /// The totals.
    pub counters: ServerCounters,
    /// The cache.
    pub store: StoreStatistics,
    /// Bytes sent to clients.
    pub output_bytes: u64,
    /// Open client connections.
    pub connection_count: usize,
    /// The memory of all client connections.
    pub client_buffer_bytes: usize,
    /// Requests that wait to be executed.
    pub parked_request_count: usize,
    /// Pops whose undelivered items only this server has.
    pub pending_return_count: usize,
    /// Partitions that this server has reconciled as their primary.
    pub primary_count: usize,
    /// Partitions of which this server holds a replica.
    pub replica_count: usize,
    /// Keys in the partitions counted by `primary_count`, including expired keys not yet deleted.
    pub key_count: u64,
    /// The age of the oldest write to those partitions that the archive may not restore, or 0 if it is off.
    pub archive_lag_seconds: u64,
    /// The server has a store for the continuous backup.
    pub has_archive_store: bool,
    /// The times that a partition could not continue its archived log.
    pub archive_gap_count: u64,
    /// The revision of this server's map.
    pub map_revision: u64,
}

/// One named value of [`ServerStatistics`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metric {
    /// The name, without a prefix or a `_total` suffix.
    pub name: &'static str,
    /// One sentence that describes the value.
    pub help: &'static str,
    /// Whether the value only grows, as opposed to a gauge.
    pub is_counter: bool,
    /// The value.
    pub value: u64,
}

impl ServerStatistics {
    /// Returns every scalar value with its name.
    pub fn list_metrics(&self) -> Vec<Metric> {
        let counter = |name, help, value| Metric { name, help, is_counter: true, value };
        let gauge = |name, help, value| Metric { name, help, is_counter: false, value };
        let Self { counters, store, .. } = self;
        vec![
            counter("accepted_connections", "Accepted client connections.", counters.accepted_connections),
            counter(
                "rejected_connections",
                "Connections refused at the limit.",
                counters.rejected_connections,
            ),
            counter("commands", "Commands and native calls.", counters.commands),
            counter("reads", "Requests answered without a log entry.", counters.reads),
            counter("backup_reads", "Reads answered as a backup, or during a fence.", counters.backup_reads),
            counter(
                "declined_reads",
                "Spread reads and hedges left to the primary.",
                counters.declined_reads,
            ),
            counter("writes", "Requests that made a log entry.", counters.writes),
            counter("redirects", "Requests sent to another primary.", counters.redirects),
            counter("refusals", "Requests refused with TRYAGAIN.", counters.refusals),
            counter(
                "shed_requests",
                "Requests that the server or a native client has shed.",
                counters.shed_requests,
            ),
            counter("uncertain_writes", "Writes answered with UNCERTAIN.", counters.uncertain_writes),
            counter("authentication_failures", "Failed authentications.", counters.authentication_failures),
            counter("client_input_bytes", "Bytes received from clients.", counters.input_bytes),
            counter("client_output_bytes", "Bytes sent to clients.", self.output_bytes),
            counter("cache_hits", "Request attempts that needed no load.", store.hit_count),
            counter("cache_misses", "Request attempts that needed a load.", store.miss_count),
            counter(
                "cache_inline_loads",
                "Loads that the event loop read from the page cache.",
                store.inline_load_count,
            ),
            counter("cache_evictions", "Objects and chunks evicted from the cache.", store.eviction_count),
            counter("swept_keys", "Expired keys deleted by the sweep.", store.swept_key_count),
            gauge("cache_bytes", "Memory of the object cache.", store.used_bytes as u64),
            gauge("cache_budget_bytes", "The current limit of the object cache.", store.budget_bytes as u64),
            gauge("cache_objects", "Objects in the cache.", store.object_count as u64),
            gauge("connections", "Open client connections.", self.connection_count as u64),
            gauge("client_buffer_bytes", "Memory of client connections.", self.client_buffer_bytes as u64),
            gauge("parked_requests", "Requests that wait to be executed.", self.parked_request_count as u64),
            gauge("pending_returns", "Pops with undelivered items.", self.pending_return_count as u64),
            gauge("primaries", "Partitions of which this server is the primary.", self.primary_count as u64),
            gauge(
                "backup_caches",
                "Partitions that this server caches as a backup.",
                store.backup_count as u64,
            ),
            gauge("replicas", "Partitions of which this server has a replica.", self.replica_count as u64),
            gauge("keys", "Keys in partitions of which this server is the primary.", self.key_count),
            gauge(
                "archive_stores",
                "1 if this server has the option --archive.",
                self.has_archive_store.into(),
            ),
            counter("archive_gaps", "Gaps that this server has left in the archive.", self.archive_gap_count),
            gauge(
                "archive_lag_seconds",
                "Age of the oldest write that the archive may lack.",
                self.archive_lag_seconds,
            ),
            gauge("map_revision", "Revision of this server's cluster map.", self.map_revision),
        ]
    }
}
