//! Tests that drive a whole [`crate::Store`] the way a server does.

mod backups;
mod damaged_hashes;
mod extreme_arguments;
mod harness;
mod host;
mod long_requests;
mod memory;
mod model;
mod randomized;
mod recoveries;
mod scenarios;
