//! Simulated time, and the clocks of one endpoint.

use rushkv_types::{Instant, WallTime};

/// True time in nanoseconds since the start of the simulation. No node can read it.
pub type Time = u64;

/// One microsecond of [`Time`].
pub const MICROSECOND: Time = 1_000;
/// One millisecond of [`Time`].
pub const MILLISECOND: Time = 1_000_000;
/// One second of [`Time`].
pub const SECOND: Time = 1_000_000_000;

/// The true wall time at which every simulation starts.
pub const START_WALL_TIME: WallTime = 1_800_000_000_000;

const NOMINAL_RATE_PERMILLE: u64 = 1_000;

/// A monotonic clock with an offset and a rate, and a wall clock with an offset.
#[derive(Clone, Debug)]
pub struct Clock {
    base_time: Time,
    base_reading: u64,
    rate_permille: u64,
    /// The difference between the wall clock and true wall time.
    pub wall_offset_ms: i64,
    /// The time since which the wall clock has stood still.
    pub wall_stop_time: Option<Time>,
}

impl Default for Clock {
    fn default() -> Self {
        Self {
            base_time: 0,
            base_reading: 0,
            rate_permille: NOMINAL_RATE_PERMILLE,
            wall_offset_ms: 0,
            wall_stop_time: None,
        }
    }
}

impl Clock {
    /// Returns the monotonic reading at `time`.
    #[inline]
    pub fn read_monotonic(&self, time: Time) -> Instant {
        let elapsed = time.saturating_sub(self.base_time);
        Instant(self.base_reading + elapsed * self.rate_permille / NOMINAL_RATE_PERMILLE)
    }

    /// Returns the wall clock reading at `time`.
    #[inline]
    pub fn read_wall(&self, time: Time) -> WallTime {
        let time = self.wall_stop_time.map_or(time, |stop_time| time.min(stop_time));
        (START_WALL_TIME + time / MILLISECOND).saturating_add_signed(self.wall_offset_ms)
    }

    /// Returns the earliest time at which the monotonic reading is at least `reading`.
    #[inline]
    pub fn convert_to_time(&self, reading: Instant) -> Time {
        let scaled = reading.0.saturating_sub(self.base_reading).checked_mul(NOMINAL_RATE_PERMILLE);
        scaled.map_or(Time::MAX, |scaled| self.base_time.saturating_add(scaled.div_ceil(self.rate_permille)))
    }

    /// Changes the rate from `time` on, without a step in the reading.
    pub fn set_rate(&mut self, time: Time, rate_permille: u64) {
        self.stop_monotonic(time, time);
        self.rate_permille = rate_permille;
    }

    /// Keeps the monotonic reading constant from `start_time` until `end_time`, or until an earlier stop ends.
    pub fn stop_monotonic(&mut self, start_time: Time, end_time: Time) {
        self.set_reading(end_time.max(start_time).max(self.base_time), self.read_monotonic(start_time));
    }

    /// Returns the time from which the monotonic clock runs.
    #[inline]
    pub fn get_resume_time(&self) -> Time {
        self.base_time
    }

    /// Sets the monotonic reading, as a reboot does.
    pub fn set_reading(&mut self, time: Time, reading: Instant) {
        (self.base_time, self.base_reading) = (time, reading.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversion_returns_the_first_time_that_reaches_a_reading() {
        for rate_permille in [900, 997, 1_000, 1_100] {
            let mut clock = Clock::default();
            clock.set_reading(0, Instant(12_345));
            clock.set_rate(SECOND, rate_permille);
            for reading in (2 * SECOND..2 * SECOND + 50).map(Instant) {
                let time = clock.convert_to_time(reading);
                assert!(clock.read_monotonic(time) >= reading);
                assert!(clock.read_monotonic(time - 1) < reading);
            }
            assert_eq!(clock.convert_to_time(Instant::NEVER), Time::MAX);
        }
    }
}
