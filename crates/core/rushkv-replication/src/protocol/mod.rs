//! The rules of PacificA for one partition. No rule in this directory depends on a timeout, except the lease.
//!
//! | Rule | Module |
//! |---|---|
//! | An entry commits when the primary and every required follower have synced it | [`primary`] |
//! | A new primary serves once its first entry has committed, and not during a fence | [`reconciliation`] |
//! | A read needs a lease from every required follower, and a fence outlasts the former primary's lease | [`lease`], [`reads`] |
//! | A read at a backup needs a confirmation by the primary or the manager | [`backup_reads`] |
//! | A follower truncates its log only where an entry of its primary conflicts with it | [`follower`] |
//! | Only the primary adds a member, and only one that has every entry that may have committed | [`membership`] |
//! | A log replica counts for commits and leases, but applies nothing and serves nothing | [`log_replica`] |

pub(crate) mod backup_reads;
mod classification;
pub(crate) mod context;
mod copy_receiver;
mod copy_sender;
pub(crate) mod digest;
pub(crate) mod follower;
mod frame_pacing;
mod lag;
mod learner_log;
pub(crate) mod lease;
pub(crate) mod log_replica;
mod membership;
pub(crate) mod messages;
pub(crate) mod peers;
pub(crate) mod primary;
pub(crate) mod progress;
pub(crate) mod read_groups;
pub(crate) mod read_states;
pub(crate) mod reads;
mod reconciliation;
mod reference_probes;
pub(crate) mod replica;
pub(crate) mod roles;
pub(crate) mod state;
mod succession;
mod supersession;
mod suspicion;
mod unacknowledged;
pub(crate) mod validation;
mod watch_list;
