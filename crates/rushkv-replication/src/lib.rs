//! PacificA replication for all partitions of one server.
//!
//! # Writes
//!
//! The primary appends an entry to the server's shared log and sends it to its followers in parallel. The
//! entry commits when it is synced on the primary and on every *required* follower: the members of the
//! configuration, plus those that an open proposal would add. Logs are matched on (epoch, version), and a
//! follower truncates only where an entry from its current primary conflicts with its own.
//!
//! A new primary appends an empty entry and serves once that entry commits. This commits its whole tail,
//! and makes every member durably drop whatever lay beyond.
//!
//! # Reads
//!
//! The primary serves while it holds a lease from every required follower. Leases belong to server pairs
//! (`peers`); an acknowledgement ties one partition to the pair's current lease generation.
//!
//! # Membership
//!
//! Every change is a compare-and-swap at the manager (`membership`). A restarted server is a different
//! [`rushkv_types::Member`], so nothing that its previous run acknowledged or promised applies to it. It
//! returns as a learner, from the primary's in-memory log or from a snapshot (`copy_sender`). A change of
//! primary that the managers leave unfinished is withdrawn (`withdrawal`) or completed (`map_relay`) without them.
//!
//! # Storage
//!
//! Payloads are opaque. Committed entries stay in memory until a checkpoint writes them to the engine
//! together with the replica catalog (`checkpoint`), which lets the shared log be trimmed.

mod api;
mod catalog;
mod checkpoint;
mod clock;
mod context;
mod copy_pacing;
mod copy_receiver;
mod copy_sender;
mod digest;
mod disk_health;
mod entries;
mod follower;
mod jobs;
mod link_health;
mod manager_link;
mod map_relay;
mod membership;
mod messages;
mod peers;
mod primary;
mod quarantine;
mod recovery;
mod registration;
mod replica;
mod replicator;
mod requests;
mod roles;
mod saturation;
mod settings;
mod shared_log;
mod start_pacing;
mod succession;
mod survey;
mod timers;
mod validation;
mod wall_clock;
mod withdrawal;

pub use api::{Notification, ReplicaRole, ReplicaStatus, Route, Verification, WriteOutcome};
pub use digest::COMPARISON_TIMEOUT;
pub use entries::EntryRange;
pub use quarantine::{DAMAGED_MARKER, Quarantine, RELEASED_MARKER, has_marker, mark_damage};
pub use recovery::{RecoveredStore, read_store};
pub use replicator::Replicator;
pub use settings::{CopyPacing, ReplicationSettings};
