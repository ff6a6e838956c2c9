//! The messages by which the managers relieve a server that lacks CPU time.

use serde::{Deserialize, Serialize};

use crate::Duration;
use crate::extension::Extension;

/// The extension of a heartbeat with the time for which the event loop has recently had work but no core, beyond a
/// tolerated share. It is absent below [`Self::NEGLIGIBLE`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CpuDeficit(pub Duration);

impl CpuDeficit {
    /// A server with less has spare CPU time.
    pub const NEGLIGIBLE: Self = Self(Duration::from_millis(50));
    /// An outlier with this much loses its primaries.
    pub const STARVED: Self = Self(Duration::from_millis(200));
    /// An outlier with this much also leaves as a backup.
    pub const LASTING: Self = Self(Duration::from_millis(700));
    /// The upper bound, which limits the time until a server that has recovered returns.
    pub const MAX: Self = Self(Duration::from_secs(1));
}

impl Extension for CpuDeficit {
    const TAG: &'static str = "cpu-deficit";
}

/// The extension of a heartbeat's reply that makes the server unfit for as long as it has a [`CpuDeficit`].
#[derive(Serialize, Deserialize)]
pub struct Exclusion;

impl Extension for Exclusion {
    const TAG: &'static str = "exclusion";
}
