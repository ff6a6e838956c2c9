//! The clocks of one server, and a decaying maximum of latency samples.

use rushkv_types::{Duration, Instant};

use crate::wall_clock::WallClock;

/// Shorter pauses are the ordinary delays of a busy host.
const MIN_PAUSE: Duration = Duration::from_millis(25);

/// A reading of the run clock, which stops while the process is frozen or starved.
///
/// All accusations use this clock, so a server does not blame its peers for its own pause. It never runs
/// faster than the monotonic clock, so a grace period measured on it is also safe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RunTime(Duration);

impl std::ops::Add<Duration> for RunTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl std::ops::Sub for RunTime {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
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

/// The largest recent latency. It halves every two seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LatencyPeak {
    latency: Duration,
    recorded_at: RunTime,
}

impl LatencyPeak {
    pub fn get_latency(&self, now: RunTime) -> Duration {
        self.latency / (1 << ((now - self.recorded_at).as_secs() / 2).min(31))
    }

    pub fn record_latency(&mut self, latency: Duration, now: RunTime) {
        if latency >= self.get_latency(now) {
            *self = Self { latency, recorded_at: now };
        }
    }
}

/// A lower bound of the eviction timeout, learned from evictions that proved needless.
///
/// A [`LatencyPeak`] concerns one peer and fades in seconds. It cannot anticipate a network or hypervisor
/// that stalls a different machine each time. See `journal/fleet.md`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TimeoutFloor {
    timeout: Duration,
    next_increase_at: RunTime,
}

impl TimeoutFloor {
    /// The peers on one stalled machine recover together, and count once.
    const INCREASE_INTERVAL: Duration = Duration::from_millis(250);

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Records that a peer exceeded `timeout` and then caught up by itself.
    pub fn record_needless_eviction(&mut self, timeout: Duration, now: RunTime) {
        if now >= self.next_increase_at {
            self.next_increase_at = now + Self::INCREASE_INTERVAL;
            self.timeout = self.timeout.max(timeout * 5 / 4);
        }
    }

    /// Call it once per second. One increase is undone after about a minute.
    pub fn decay_timeout(&mut self) {
        self.timeout -= self.timeout / 256;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_floor_rises_once_per_stall_and_decays() {
        let (mut floor, now) = (TimeoutFloor::default(), RunTime::default());
        floor.record_needless_eviction(Duration::from_millis(32), now);
        floor.record_needless_eviction(floor.get_timeout(), now + Duration::from_millis(10));
        assert_eq!(floor.get_timeout(), Duration::from_millis(40));
        floor.record_needless_eviction(floor.get_timeout(), now + Duration::from_secs(1));
        assert_eq!(floor.get_timeout(), Duration::from_millis(50));
        (0..60).for_each(|_| floor.decay_timeout());
        assert_eq!(floor.get_timeout().as_millis(), 39);
    }

    #[test]
    fn run_time_excludes_a_freeze() {
        let mut clock = Clock::default();
        let deadline = Instant::ZERO + Duration::from_millis(25);
        clock.advance_to(Instant::ZERO + Duration::from_secs(3), deadline, Duration::from_millis(5));
        assert_eq!(clock.run_time - RunTime::default(), Duration::from_millis(30));
    }
}
