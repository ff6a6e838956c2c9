//! PacificA replication for all partitions of one server.
//!
//! | Directory | Job |
//! |---|---|
//! | `protocol` | The rules: commit, reconciliation, leases and fences, membership, log replicas |
//! | `health` | Measures peers, managers and the disk, and chooses configuration changes. It cannot affect safety |
//! | `cluster` | Registration, heartbeats and the map |
//! | `snapshot` | Copies a replica's data |
//! | `storage` | The shared log, the catalog and recovery. It imports no other directory |
//!
//! Every change of a configuration is a compare-and-swap at the manager. A restarted server is a different
//! [`rushkv_types::Member`], so nothing that its previous run acknowledged or promised applies to it. It returns as a
//! learner, from the primary's in-memory log or from a snapshot.
//!
//! Payloads are opaque. Committed entries stay in memory until a checkpoint writes them to the engine together with the
//! replica catalog, which lets the shared log be trimmed.

mod api;
mod checkpoint;
mod clock;
mod cluster;
mod context;
mod health;
mod jobs;
mod protocol;
mod replicator;
mod requests;
mod settings;
mod snapshot;
mod start_pacing;
mod storage;
mod timers;
mod wall_clock;

pub use api::{Notification, ReplicaRole, ReplicaStatus, Route, Verification, WriteOutcome};
pub use protocol::digest::COMPARISON_TIMEOUT;
pub use protocol::lease::MAX_LEASE;
pub use replicator::Replicator;
pub use settings::{CopyPacing, ReplicationSettings, Timeouts};
pub use storage::entries::EntryRange;
pub use storage::quarantine::{DAMAGED_MARKER, Quarantine, RELEASED_MARKER, has_marker, mark_damage};
pub use storage::recovery::{RecoveredStore, read_store};
