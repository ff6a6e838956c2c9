//! The execution of requests in their partitions, and the requests and replies that wait.

pub(crate) mod backup_reads;
pub(crate) mod blocking;
mod box_pool;
pub(crate) mod broadcasts;
pub(crate) mod commits;
mod doubtful_time;
pub(crate) mod execution;
pub(crate) mod forced_recoveries;
pub(crate) mod held_reads;
pub(crate) mod request;
pub(crate) mod tasks;
mod ttl_writes;
pub(crate) mod uncertain_writes;
pub(crate) mod waiting;
