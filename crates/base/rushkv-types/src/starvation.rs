//! The messages by which the managers relieve a server that lacks CPU time.

use serde::{Deserialize, Serialize};

use crate::Duration;
use crate::extension::Extension;

/// The extension of a heartbeat with the time for which the event loop has recently had work but no core, beyond the
/// [`WaitTolerance`]. It is absent below [`Self::NEGLIGIBLE`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CpuDeficit(pub Duration);

impl CpuDeficit {
    /// A server with less has spare CPU time.
    pub const NEGLIGIBLE: Self = Self(Duration::from_millis(50));
    /// An outlier with this much loses its primaries.
    pub const STARVED: Self = Self(Duration::from_millis(200));
    /// An outlier with this much also leaves as a backup.
    pub const LASTING: Self = Self(Duration::from_millis(600));
    /// The upper bound, which limits the time until a server that has recovered returns.
    pub const MAX: Self = Self(Duration::from_secs(1));
}

impl Extension for CpuDeficit {
    const TAG: &'static str = "cpu-deficit";
}

/// The extension of a heartbeat with a report, which describes the event loop since the previous report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuUsage {
    /// The share of the time in which it had work but no core.
    pub wait_percent: u8,
    /// The share of the time in which it had work, or 0 unless it has recently had a backlog of requests.
    pub busy_percent: u8,
    /// The entries per second that it received from primaries.
    pub backup_write_rate: u32,
}

impl Extension for CpuUsage {
    const TAG: &'static str = "cpu";
}

/// The extension of a heartbeat's reply with the percentage of the time for which an event loop may wait for a core
/// without a [`CpuDeficit`]. It is absent if it has the default value, which is the minimum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaitTolerance(pub u8);

impl Default for WaitTolerance {
    fn default() -> Self {
        Self(30)
    }
}

impl Extension for WaitTolerance {
    const TAG: &'static str = "wait-tolerance";
}

/// The extension of a heartbeat's reply that makes the server unfit for as long as it has a [`CpuDeficit`].
#[derive(Serialize, Deserialize)]
pub struct Exclusion;

impl Extension for Exclusion {
    const TAG: &'static str = "exclusion";
}
