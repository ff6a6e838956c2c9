//! What the subcommands of `rushkv` share: output, option values, credentials and the client of the managers.

// The macros apply to the modules that are declared after this one.
#[macro_use]
pub mod output;

pub mod address;
pub mod admin_client;
pub mod duration;
pub mod frontend;
pub mod progress;
pub mod reload;
pub mod size;
pub mod transfer_status;
