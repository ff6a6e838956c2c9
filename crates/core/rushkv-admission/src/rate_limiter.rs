//! A limit on a rate, by the generic cell rate algorithm. Work is charged after it is done, so its size may be unknown before.

use std::num::NonZero;

use rushkv_types::Instant;

use crate::tuning::BURST_DURATION;

const PICOSECONDS_PER_SECOND: u128 = 1_000_000_000_000;

/// The limit of one rate. The default has none.
#[derive(Clone, Copy, Default)]
pub struct RateLimiter {
    picoseconds_per_unit: u128,
    /// The time at which the work so far would have ended at the limit, in picoseconds.
    paid_until: u128,
}

impl RateLimiter {
    /// Creates a limit of `units_per_second`, if that is present.
    pub fn new(units_per_second: Option<NonZero<u64>>) -> Self {
        let picoseconds_per_unit =
            units_per_second.map_or(0, |rate| PICOSECONDS_PER_SECOND / u128::from(rate.get()));
        Self { picoseconds_per_unit, paid_until: 0 }
    }

    /// Records `unit_count` units of work.
    #[inline]
    pub fn charge_units(&mut self, unit_count: u64, now: Instant) {
        self.paid_until = self.paid_until.max(u128::from(now.0) * 1000)
            + self.picoseconds_per_unit * u128::from(unit_count);
    }

    /// Returns the time from which further work may start.
    #[inline]
    pub fn get_ready_time(&self) -> Instant {
        Instant(
            u64::try_from((self.paid_until / 1000).saturating_sub(BURST_DURATION.as_nanos()))
                .unwrap_or(u64::MAX),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::get_time;

    #[test]
    fn rate_is_limited_after_one_burst() {
        for (rate, expected_count) in [(1_000, 1_100), (10, 11)] {
            let (mut limiter, mut unit_count) = (RateLimiter::new(NonZero::new(rate)), 0);
            for now in (5_000..6_000).map(get_time) {
                while now >= limiter.get_ready_time() {
                    limiter.charge_units(1, now);
                    unit_count += 1;
                }
            }
            assert_eq!(unit_count, expected_count);
        }
    }
}
