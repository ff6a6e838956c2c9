//! The `sim` subcommand. The simulator's own binary shares its implementation.

pub use rushkv_sim::{SimArguments, run_command};
