//! Limits the number of turns per second while the event loop is busy.
//!
//! A turn costs a few system calls and wake-ups per connection, whatever it carries. An unpaced loop
//! therefore fills its core with small turns at a fraction of its capacity, and then competes with the log
//! and the other servers of its host. A paced loop sleeps without watching its sockets, so senders need not
//! wake it, and finds a larger batch. The figures are in `journal/throughput.md`.

use rushkv_types::{Duration, Instant};

/// The period grows after each window in which the loop was busy more than half of the time.
const WINDOW: Duration = Duration::from_millis(10);
const PERIOD_STEP: Duration = Duration::from_micros(25);
const MAX_PERIOD: Duration = Duration::from_micros(400);

#[derive(Default)]
pub(crate) struct TurnPacer {
    window_start: Instant,
    busy_time: Duration,
    /// The least time from the start of one turn to the start of the next.
    period: Duration,
}

impl TurnPacer {
    /// Records a turn, and returns the earliest start of the next one.
    pub fn record_turn(&mut self, start: Instant, end: Instant) -> Instant {
        self.busy_time += end - start;
        let elapsed = end - self.window_start;
        if elapsed >= WINDOW {
            let is_busy = std::mem::take(&mut self.busy_time) * 2 > elapsed;
            self.period = match is_busy {
                true => (self.period + PERIOD_STEP).min(MAX_PERIOD),
                false => self.period.saturating_sub(PERIOD_STEP),
            };
            self.window_start = end;
        }
        start + self.period
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs turns of `turn_duration` for a second, at most one per `interval`, and returns the last period.
    fn run_turns(pacer: &mut TurnPacer, turn_duration: Duration, interval: Duration) -> Duration {
        let mut start = pacer.window_start;
        let end = start + Duration::from_secs(1);
        while start < end {
            start = pacer.record_turn(start, start + turn_duration).max(start + interval);
        }
        pacer.period
    }

    #[test]
    fn only_a_busy_loop_is_paced() {
        let (mut pacer, turn_duration) = (TurnPacer::default(), Duration::from_micros(300));
        assert_eq!(run_turns(&mut pacer, turn_duration, turn_duration), MAX_PERIOD);
        assert_eq!(run_turns(&mut pacer, turn_duration, turn_duration * 3), Duration::ZERO);
    }
}
