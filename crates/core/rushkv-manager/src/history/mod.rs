//! Compares the [history](rushkv_types::history) of the managers with those of the servers.
//!
//! A server's point that the managers lack shows that some disks were rolled back. [`verification`] stops restarted
//! managers for such a point. Once they have passed it, their history holds, and [`monitor`] excludes the server instead.
//! `state::history` and `state::witnesses` have the rules that make the verification sufficient.

mod monitor;
mod verification;
mod witnesses;

pub use monitor::HistoryMonitor;
use rushkv_types::control::{ManagerRequest, ToManager};
use rushkv_types::history::HistoryReport;
pub use verification::HistoryVerification;

/// The number of servers that a message names.
const MAX_NAMED_SERVER_COUNT: usize = 8;
/// Bounds the memory for the reports of stores that the map lacks.
const MAX_REPORT_COUNT: usize = 16_384;

/// Returns the report in `message`. A heartbeat of release 0.3.0 has none.
fn find_report(message: &ToManager) -> Option<HistoryReport> {
    let ManagerRequest::Heartbeat(heartbeat) = &message.request else { return None };
    heartbeat.extensions.get().ok().flatten()
}

/// Joins the first of `addresses`, and counts the others.
pub fn join_addresses<'a>(mut addresses: impl Iterator<Item = &'a str>) -> String {
    let named_addresses = addresses.by_ref().take(MAX_NAMED_SERVER_COUNT).collect::<Vec<_>>().join(", ");
    match addresses.count() {
        0 => named_addresses,
        count => format!("{named_addresses} and {count} more"),
    }
}
