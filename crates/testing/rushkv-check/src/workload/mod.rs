//! Load described by a workload file.
//!
//! A [`Preloader`] creates every key, a [`Generator`] draws operations and their arrival times, and
//! [`Workload::validate_reply`] checks each reply. Commands and replies are RESP bytes.
//!
//! Validation shares no state between generators, because every stored value is a function of its key, its
//! field, its length and a stamp that it carries. A reply therefore proves that it is intact and belongs to
//! the requested key, whichever thread or machine wrote it. It does not prove that it is the latest value;
//! that takes a recorded [`history`](crate::history).

mod file;
mod generator;
#[cfg(test)]
mod tests;
mod validate;
mod value;
mod zipf;

pub use file::{DataType, OperationWeights, Service, Workload, WorkloadError};
pub use generator::{Generator, KEY_PREFIX, Operation, OperationKind, Preloader};
pub use validate::ReplyError;
