//! Tests that drive a whole [`crate::Store`] the way a server does.

mod backups;
mod extreme_arguments;
mod harness;
mod host;
mod model;
mod randomized;
mod scenarios;
