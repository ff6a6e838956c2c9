//! What operators and tools read from a server: statistics, latency history and exports.

pub(crate) mod exports;
pub(crate) mod hot_keys;
pub(crate) mod monitoring;
pub(crate) mod slow_log;
pub(crate) mod statistics;
