//! Recorded client histories and their checks.

mod command;
mod generator;
mod record;

pub use generator::{GeneratorSettings, RequestGenerator, build_audit_requests};
pub use record::{History, Operation, Outcome, Reply, Request, Timestamp};
