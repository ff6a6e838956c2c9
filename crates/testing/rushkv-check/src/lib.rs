//! Load generation and correctness checks, shared by simulated and real runs.
//!
//! - [`workload`] turns a workload file into a stream of commands, and validates each reply on its own.
//! - [`history`] generates loosely shaped requests, records them, and checks the record as a whole.
//! - [`report`] measures latency, outages and load, and renders them.
//!
//! Everything here is deterministic and free of I/O. The crate depends on none of the product's command or
//! protocol code, so a defect there cannot cancel itself out in a check.

pub mod history;
pub mod report;
mod wire;
pub mod workload;
