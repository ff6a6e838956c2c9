//! Identifiers, time, the cluster map, manager messages and the driver interface.

pub mod change_log;
pub mod control;
pub mod driver;
pub mod extension;
mod feature_version;
pub mod feed;
pub mod frame;
pub mod history;
mod ids;
mod map;
mod patch;
mod prefetch;
mod progress;
mod random;
pub mod retention;
pub mod server_details;
mod slot;
pub mod standby;
pub mod starvation;
pub mod storage;
pub mod superseded;
pub mod survey;
mod time;
mod turn_share;

pub use feature_version::{ClusterVersions, FeatureVersion, NodeVersions, ReleaseRefusal};
pub use ids::{Address, ClusterId, EntryId, Epoch, Member, PartitionId, ReplicaId, StoreId, Version};
pub use map::{
    ClusterMap, Configuration, DeletionRevision, MapDelta, REPLICA_COUNT, StoreInfo, StoreRecord, StoreState,
};
pub use prefetch::{prefetch_start, prefetch_tail, prefetch_value};
pub use progress::JobProgress;
pub use random::Random;
pub use slot::{
    SLOT_COUNT, Slot, append_slot_suffix, compute_slot, get_hash_key, get_partition, get_slot_range,
};
pub use time::{
    CLOCK_ROUNDING_ERROR_MS, Duration, Instant, MAX_CLOCK_SKEW_MS, ManagerInstant, WallTime,
    compute_min_peer_duration,
};
pub use turn_share::{CLIENT_TIME_PER_TURN, LARGE_OUTPUT_BYTES, TurnShare};

/// Returns the form in which the labels of hosts and zones are compared.
pub fn normalize_label(label: &str) -> String {
    label.trim().to_lowercase()
}
