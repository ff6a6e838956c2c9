//! The configuration manager: a Raft group that stores the cluster map and decides where replicas live.
//!
//! The manager is off the data path. It arbitrates between competing configuration proposals, and healthy
//! partitions serve without it.
//!
//! | Module | Job |
//! |---|---|
//! | `state` | The replicated state and its commands. Every safety check on a proposal is here |
//! | `consensus` | Raft, its files, and the rules for managers that return with an old or empty disk |
//! | `leader` | Server messages, handled by the leader of one term |
//! | `publisher` | Map deltas to servers |
//! | `commit_reports` | Batches the primaries' committed entries into the commit floors |
//! | `confirmations` | Linearizable reads of the map's revision, which confirm client reads at servers |
//! | `liveness`, `load`, `reach` | Soft state from heartbeats |
//! | `supervisor`, `recovery` | The background job that places, recovers and plans partitions |
//! | `history` | The comparison with the servers' stored maps, which reveals a rollback |
//! | `rebuild` | The state of a new group, from the servers' maps and logs |
//! | [`admin`] | Administrative requests |
//!
//! Timeouts affect only when a command is proposed. Each command is checked against the state when applied.

mod accusations;
pub mod admin;
mod broken_links;
mod client_addresses;
mod commit_reports;
mod confirmations;
mod consensus;
mod follower_checks;
mod health_reports;
mod history;
mod leader;
mod link_checks;
mod liveness;
mod load;
mod lost_replies;
mod manager;
mod outliers;
mod publisher;
mod reach;
mod rebuild;
mod recovery;
mod settings;
mod state;
mod supervisor;
mod suspects;
mod upgrade;
mod view;

pub use manager::Manager;
pub use settings::ManagerSettings;
pub use upgrade::find_newer_command;
