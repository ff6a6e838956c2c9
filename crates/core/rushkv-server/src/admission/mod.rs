//! The rules that decide whether a request may use the time and the memory of the server yet.

pub(crate) mod long_requests;
pub(crate) mod scheduler;
pub(crate) mod shedding;
pub(crate) mod user_accounts;
