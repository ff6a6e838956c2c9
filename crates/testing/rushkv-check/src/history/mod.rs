//! Recorded client histories and their checks.
//!
//! Clients draw requests from a [`RequestGenerator`] and record each one, with its times and its outcome, in
//! a [`History`]. After the last fault they send the reads of [`build_audit_requests`]. [`check_history`]
//! then looks, for each hash key, for a sequential order that respects real time and the reported versions,
//! and in which an independent model gives every recorded reply. That one search covers several promises:
//!
//! | Defect | Why no order exists |
//! |---|---|
//! | Lost write, stale read | A later read, or the audit, misses an acknowledged write |
//! | Torn multi-key write | A request is one transition of the model |
//! | Repeated write | An operation appears in the order at most once, and most writes are not idempotent |
//! | Refused write that was applied | A failed operation is not in the order |
//! | Early, late or undone expiry | A key leaves the model only within its deadline interval, and for good |
//! | Commit despite a changed watch | A change of a key removes its watches from the model |
//! | Scan that misses or repeats a name | Each finished scan becomes one read per name |
//!
//! Not checked: needless aborts after `WATCH`, the order between different hash keys (except through versions), and
//! the text of an error after its code.

mod checker;
mod command;
mod generator;
mod model;
mod payload;
mod record;
mod rollback;
mod scans;
mod search;
mod state;
#[cfg(test)]
mod tests;

pub use checker::{CheckReport, CheckSettings, Violation, ViolationKind, check_history};
pub use generator::{GeneratorSettings, RequestGenerator, build_audit_requests};
pub use record::{History, Operation, Outcome, Reply, Request, Timestamp};
