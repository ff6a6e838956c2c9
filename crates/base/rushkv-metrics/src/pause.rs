//! Finds the periods in which an event loop handled no input.

use rushkv_types::{Duration, Instant};

/// Shorter delays are ordinary on a busy machine.
const MIN_PAUSE: Duration = Duration::from_millis(20);

/// A period in which an event loop handled no input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pause {
    /// The start of the slow turn, or the time at which the late turn was due.
    pub started_at: Instant,
    /// The length.
    pub duration: Duration,
}

/// Compares the turns of an event loop with their deadlines.
pub struct PauseDetector {
    due_at: Instant,
}

impl Default for PauseDetector {
    fn default() -> Self {
        Self { due_at: Instant::NEVER }
    }
}

impl PauseDetector {
    /// Returns the pause of a turn that starts late, because the process was frozen or had no core. An idle loop may
    /// have been frozen before its deadline, so the duration is a lower bound.
    #[inline]
    pub fn begin_turn(&self, now: Instant) -> Option<Pause> {
        measure_pause(self.due_at, now)
    }

    /// Returns the pause of a slow turn. The next turn is due at `deadline`.
    #[inline]
    pub fn finish_turn(&mut self, started_at: Instant, now: Instant, deadline: Instant) -> Option<Pause> {
        self.due_at = deadline.max(now);
        measure_pause(started_at, now)
    }
}

#[inline]
fn measure_pause(started_at: Instant, now: Instant) -> Option<Pause> {
    (now > started_at + MIN_PAUSE).then(|| Pause { started_at, duration: now - started_at })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sleep_until_the_deadline_is_no_pause() {
        let get_time = |milliseconds| Instant::ZERO + Duration::from_millis(milliseconds);
        let mut detector = PauseDetector::default();
        assert_eq!(detector.begin_turn(get_time(1000)), None);
        assert_eq!(detector.finish_turn(get_time(1000), get_time(1001), get_time(1100)), None);
        assert_eq!(detector.begin_turn(get_time(1101)), None);
        let pause = Pause { started_at: get_time(1100), duration: Duration::from_millis(50) };
        assert_eq!(detector.begin_turn(get_time(1150)), Some(pause));
        // A deadline that passed during a slow turn does not report the same pause again.
        assert_eq!(detector.finish_turn(get_time(1100), get_time(1150), get_time(1110)), Some(pause));
        assert_eq!(detector.begin_turn(get_time(1151)), None);
    }
}
