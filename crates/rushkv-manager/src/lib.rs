//! Configuration manager state machine on Raft.

pub mod admin;
mod manager;
mod settings;

pub use manager::Manager;
pub use settings::ManagerSettings;
