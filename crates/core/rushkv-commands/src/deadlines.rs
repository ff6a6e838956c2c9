//! The decisions that depend on the time.
//!
//! The true time lies between [`Environment::now`] and [`Environment::latest_wall_time`]. If these differ by more than
//! correct clocks do, that difference is the *doubt*. A request whose result depends on it has no reply and no effect.

use rushkv_types::{CLOCK_ROUNDING_ERROR_MS, MAX_CLOCK_SKEW_MS, WallTime};

use crate::context::Environment;
use crate::error::{Failure, Result};

/// A TTL is far from the doubt if it is this many times as long. A monotonic clock may cause the same error.
const MIN_TTL_PER_DOUBT: u64 = 10;

impl Environment {
    /// Returns the time from which a TTL counts, so that a correction of `now` cannot shorten it.
    #[inline]
    pub(crate) fn get_ttl_origin(&self) -> WallTime {
        self.now.max(self.latest_wall_time)
    }

    /// Returns the time that a client gets or that is stored. It may start or end a duration, so neither end of a doubt is safe,
    /// and the request waits unless the doubt is indefinite. A write also waits until the time is confirmed.
    #[inline]
    pub(crate) fn get_timestamp(&self) -> Result<WallTime> {
        if !self.is_time_unconfirmed && (self.get_doubt_ms() == 0 || self.is_doubt_indefinite) {
            Ok(self.now)
        } else {
            Err(Failure::DoubtfulTime)
        }
    }

    /// Returns the doubt in milliseconds, or 0 if the clocks agree.
    #[inline]
    fn get_doubt_ms(&self) -> u64 {
        let width_ms = self.latest_wall_time.saturating_sub(self.now);
        if width_ms > MAX_CLOCK_SKEW_MS + CLOCK_ROUNDING_ERROR_MS { width_ms } else { 0 }
    }

    /// Returns whether `deadline` has passed, unless it lies in the doubt or the time is unconfirmed.
    #[inline]
    pub(crate) fn has_passed(&self, deadline: Option<WallTime>) -> Result<bool> {
        match deadline {
            Some(deadline) if deadline <= self.now => Ok(true),
            Some(_) if self.is_time_unconfirmed => Err(Failure::DoubtfulTime),
            Some(deadline) if deadline <= self.latest_wall_time && self.get_doubt_ms() > 0 => {
                Err(Failure::DoubtfulTime)
            }
            _ => Ok(false),
        }
    }

    /// Fails unless a TTL of `ttl_ms` may count from [`Self::get_ttl_origin`]. It may then end late by the doubt.
    #[inline]
    pub(crate) fn require_precise_ttl(&self, ttl_ms: u64) -> Result {
        let doubt_ms = self.get_doubt_ms();
        let is_precise = doubt_ms == 0 || (!self.is_doubt_new && doubt_ms <= ttl_ms / MIN_TTL_PER_DOUBT);
        if is_precise { Ok(()) } else { Err(Failure::DoubtfulTime) }
    }

    /// Returns the result of the monotonic function `compute` for the time, unless that depends on the doubt.
    pub(crate) fn compute_exact_result<T: PartialEq>(&self, compute: impl Fn(WallTime) -> T) -> Result<T> {
        let result = compute(self.get_ttl_origin());
        if self.get_doubt_ms() == 0 || compute(self.now) == result {
            Ok(result)
        } else {
            Err(Failure::DoubtfulTime)
        }
    }
}
