//! What a server reports only for the operator.

use serde::{Deserialize, Serialize};

use crate::PartitionId;
use crate::extension::Extension;

/// A server reports its certificate from this many seconds before the expiry on.
pub const CERTIFICATE_WARNING_SECONDS: u64 = 7 * 86_400;

/// The extension of a heartbeat with a report. It is absent if it has the default value.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerDetails {
    /// The reads per second that the server has answered as a backup, for the partitions that had any.
    pub backup_read_rates: Vec<(PartitionId, u32)>,
    /// The seconds until the loaded certificate expires, if at most [`CERTIFICATE_WARNING_SECONDS`].
    pub certificate_lifetime_s: Option<u64>,
    /// The requests per second that the server or its native clients have shed, for the users that had any.
    pub shed_rates: Vec<(String, u32)>,
}

impl Extension for ServerDetails {
    const TAG: &'static str = "details";
}

/// The problems of a server's continuous backup. Each heartbeat with a report has it, while there are any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// The age of the oldest write that the archive may lack, if the interval does not explain it.
    pub lag_s: Option<u64>,
    /// The latest error of the store during that time.
    pub error: Option<String>,
    /// The server has left a gap within the last hour.
    pub has_gap: bool,
    /// An unfinished restore keeps objects that have left the retention.
    pub is_pinned: bool,
}

impl Extension for ArchiveReport {
    const TAG: &'static str = "archive-report";
}

/// A hash of the users that a server has loaded. Each heartbeat with a report has it, if there are any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UsersDigest(pub u64);

impl Extension for UsersDigest {
    const TAG: &'static str = "users-digest";
}

/// The number of pops whose undelivered items are only on the server's disk. Each heartbeat with a report has it, unless it is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingReturnCount(pub u32);

impl Extension for PendingReturnCount {
    const TAG: &'static str = "pending-returns";
}
