//! Shows whether a connection sends more than it did while it was served without a backlog.

use rushkv_types::{Duration, Instant};

use crate::tuning::{DEMAND_BURST_BYTES, DEMAND_BURST_DURATION, DEMAND_PERIOD, USUAL_DEMAND_PERCENT};

const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// A leaky bucket whose rate follows the connection's average. That of a new connection is one burst per second.
#[derive(Default)]
pub(crate) struct UsualDemand {
    /// [`USUAL_DEMAND_PERCENT`] of the average.
    permitted_bytes_per_second: u64,
    excess_bytes: u64,
    updated_at: Instant,
    /// The start of the current period, and its bytes.
    period: Option<(Instant, u64)>,
}

impl UsualDemand {
    /// Records `byte_count` bytes of input. The average ignores a period at whose end the connection `is_excess`.
    #[inline]
    pub(crate) fn record_arrival(&mut self, byte_count: u64, is_excess: bool, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.excess_bytes = (self.excess_bytes + byte_count)
            .saturating_sub(self.compute_permitted_bytes(elapsed))
            .min(2 * self.get_burst_bytes());
        let (started_at, period_bytes) = self.period.get_or_insert((now, 0));
        let duration = now - *started_at;
        if duration >= DEMAND_PERIOD {
            let rate = std::mem::take(period_bytes) * USUAL_DEMAND_PERCENT * 10 / duration.as_millis() as u64;
            *started_at = now;
            if !is_excess {
                // It rises quickly, so that neither the start of a connection nor its idle periods make its demand unusual.
                let (previous, weight) = (
                    self.permitted_bytes_per_second,
                    if rate > self.permitted_bytes_per_second { 6 } else { 1 },
                );
                self.permitted_bytes_per_second = (previous * (8 - weight) + rate * weight) / 8;
            }
        }
        *period_bytes += byte_count;
    }

    #[inline]
    pub(crate) fn is_exceeded(&self) -> bool {
        self.excess_bytes > self.get_burst_bytes()
    }

    /// Returns whether the bucket is full. The random bursts of a usual demand rarely fill it.
    #[inline]
    pub(crate) fn is_far_exceeded(&self) -> bool {
        self.excess_bytes >= 2 * self.get_burst_bytes()
    }

    #[inline]
    fn get_burst_bytes(&self) -> u64 {
        DEMAND_BURST_BYTES + self.compute_permitted_bytes(DEMAND_BURST_DURATION)
    }

    #[inline]
    fn compute_permitted_bytes(&self, duration: Duration) -> u64 {
        self.permitted_bytes_per_second.max(DEMAND_BURST_BYTES).saturating_mul(duration.as_nanos() as u64)
            / NANOSECONDS_PER_SECOND
    }
}
