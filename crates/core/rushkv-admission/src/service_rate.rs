//! Shows whether a server with a backlog has become slower, or has more to do.

use rushkv_types::Instant;

use crate::Capacity;
use crate::tuning::{AVERAGED_PERIOD_COUNT, DEGRADED_RATE_PERCENT, SERVICE_RATE_PERIOD};

/// The current and the average rate at which one server starts requests.
#[derive(Default)]
pub struct ServiceRate {
    /// The start of the current period, and the total then.
    period_start: (Instant, u64),
    /// The moving average of the requests per second, times [`AVERAGED_PERIOD_COUNT`].
    scaled_average: u64,
    capacity: Capacity,
}

impl ServiceRate {
    /// Records that the server has started `total_count` requests since it began to run.
    #[inline]
    pub fn record_total(&mut self, total_count: u64, now: Instant) {
        let (duration, count) = (now - self.period_start.0, total_count - self.period_start.1);
        if duration < SERVICE_RATE_PERIOD {
            return;
        }
        let (rate, average) =
            (count * 1000 / duration.as_millis() as u64, self.scaled_average / AVERAGED_PERIOD_COUNT);
        self.capacity =
            if rate * 100 < average * DEGRADED_RATE_PERCENT { Capacity::Degraded } else { Capacity::Normal };
        (self.period_start, self.scaled_average) = ((now, total_count), self.scaled_average - average + rate);
    }

    /// Returns the state in the last period.
    #[inline]
    pub fn get_capacity(&self) -> Capacity {
        self.capacity
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::get_time;

    #[test]
    fn server_is_degraded_while_its_rate_is_below_the_average() {
        let (mut rate, mut total_count, mut time_ms) = (ServiceRate::default(), 0, 0);
        for (count_per_ms, duration_ms, expected) in
            [(100, 10_000, Capacity::Normal), (40, 2_000, Capacity::Degraded), (150, 100, Capacity::Normal)]
        {
            for _ in 0..duration_ms {
                (total_count, time_ms) = (total_count + count_per_ms, time_ms + 1);
                rate.record_total(total_count, get_time(time_ms));
            }
            assert_eq!(rate.get_capacity(), expected);
        }
    }
}
