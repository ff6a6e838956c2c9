//! The clocks of one server.

use rushkv_clock::WallClock;
use rushkv_types::{Duration, Instant};

/// Shorter pauses are the ordinary delays of a busy host.
const MIN_PAUSE: Duration = Duration::from_millis(25);

/// A reading of the run clock, which stops while the process is frozen or starved.
///
/// All accusations use this clock, so a server does not blame its peers for its own pause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RunTime(Instant);

impl std::ops::Add<Duration> for RunTime {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl std::ops::Sub for RunTime {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        self.0 - earlier.0
    }
}

#[derive(Debug, Default)]
pub(crate) struct Clock {
    /// The latest reading of the monotonic clock.
    pub now: Instant,
    pub run_time: RunTime,
    /// The end of the last pause of this process that was long enough to distort a round trip.
    pub resumed_at: Instant,
    pub wall: WallClock,
}

impl Clock {
    /// Takes a reading. Time beyond `deadline`, or beyond the previous reading if that is later, counts
    /// as run time only up to `tolerance`. Returns whether a pause has ended.
    pub fn advance_to(&mut self, now: Instant, deadline: Instant, tolerance: Duration) -> bool {
        let (elapsed, limit) = (now - self.now, (deadline - self.now) + tolerance);
        self.run_time = self.run_time + elapsed.min(limit);
        let has_resumed = elapsed > limit + MIN_PAUSE;
        if has_resumed {
            self.resumed_at = now;
        }
        self.now = now;
        has_resumed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_time_excludes_a_freeze() {
        let mut clock = Clock::default();
        let deadline = Instant::ZERO + Duration::from_millis(25);
        clock.advance_to(Instant::ZERO + Duration::from_secs(3), deadline, Duration::from_millis(5));
        assert_eq!(clock.run_time - RunTime::default(), Duration::from_millis(30));
    }
}
