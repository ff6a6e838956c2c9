//! Time values. State machines receive them from their driver and never read a system clock.

use std::ops::{Add, AddAssign, Sub};
pub use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::extension::Extension;

/// Milliseconds since the Unix epoch.
pub type WallTime = u64;

/// Correct wall clocks differ by at most this many milliseconds.
pub const MAX_CLOCK_SKEW_MS: WallTime = 100;
/// The error of a comparison of two wall clocks, which is made of readings in whole milliseconds.
pub const CLOCK_ROUNDING_ERROR_MS: WallTime = 3;

/// Returns the least that another monotonic clock advances while one advances by `duration`. Each is within 10% of the true rate.
#[inline]
pub fn compute_min_peer_duration(duration: Duration) -> Duration {
    duration / 11 * 9
}

/// A reading of one node's monotonic clock, in nanoseconds. The clock advances while the node is frozen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instant(pub u64);

impl Instant {
    /// Earlier than every clock reading.
    pub const ZERO: Self = Self(0);
    /// Later than every clock reading.
    pub const NEVER: Self = Self(u64::MAX);
}

/// The manager's monotonic clock in its answer to a heartbeat. It shows whether the manager's wall clock has stepped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ManagerInstant(pub Instant);

impl Extension for ManagerInstant {
    const TAG: &'static str = "instant";
}

impl Add<Duration> for Instant {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for Instant {
    #[inline]
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Returns the time elapsed since `earlier`, or zero if `earlier` is later than `self`.
    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}
