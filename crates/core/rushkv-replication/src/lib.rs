//! PacificA replication for all partitions of one server.
//!
//! Each directory imports only those below it, which `scripts/check_imports.py` enforces.
//!
//! | Directory | Job |
//! |---|---|
//! | `replicator` | The entry points, and the work that spans all replicas: registration, timers, checkpoints |
//! | `protocol` | The rules: commit, reconciliation, leases and fences, membership, log replicas, copies |
//! | `cluster` | The link to the managers, and the relay of the map |
//! | `health` | Ranks peers, managers and the disk, and chooses configuration changes. It cannot affect safety |
//! | `snapshot` | Reads, writes and hashes a replica's data |
//! | `storage` | The shared log, the catalog, checkpoints and recovery |
//!
//! Every change of a configuration is a compare-and-swap at the manager. A restarted server is a different
//! [`rushkv_types::Member`], so nothing that its previous run acknowledged or promised applies to it. It returns as a
//! learner, from the primary's in-memory log or from a snapshot.
//!
//! Payloads are opaque. Committed entries stay in memory until a checkpoint writes them to the engine together with the
//! replica catalog, which lets the shared log be trimmed.

mod api;
mod clock;
mod cluster;
mod health;
mod jobs;
mod memory_use;
mod protocol;
mod replicator;
mod settings;
mod size_class;
mod snapshot;
mod start_pacing;
mod storage;
mod version_audit;

pub use api::{
    Arrival, BackupRoute, ClockStop, CommittedEntries, Notification, ReplicaRole, ReplicaStatus, Route,
    TransactionToken, Verification, WriteOutcome,
};
pub use protocol::digest::COMPARISON_TIMEOUT;
pub use protocol::lease::MAX_LEASE;
pub use protocol::read_states::ReadGroup;
pub use replicator::{LogProgress, Replicator};
pub use settings::{CopyPacing, FramePacing, ReplicationSettings, Timeouts};
pub use size_class::SizeClass;
pub use storage::catalog_copy::remove_catalog_copy;
pub use storage::entries::EntryRange;
pub use storage::quarantine::{
    DAMAGED_MARKER, Quarantine, RELEASED_MARKER, SALVAGE_MARKER, check_store_marker, has_marker, mark_damage,
};
pub use storage::recovery::{RecoveredStore, read_store};
pub use storage::retained_log::RetainedLog;
pub use storage::salvage::{DataModel, salvage_replicas};
pub use storage::superseded::SUPERSEDED_MARKER;
pub use version_audit::{find_newer_message, find_newer_record};
