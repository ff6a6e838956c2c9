//! Keeps one frame in flight between two servers whose link is slow and congested.
//!
//! Every read probes two peers, so at a moderate rate few reads share a frame. A frame therefore waits for the answer to the
//! previous probe. That answer is usually a probe too, so the pair exchanges one frame per direction and round trip, without
//! a timer. A client that waits for each reply finds no probe in flight. See `journal/frame-pacing.md`.

use rushkv_types::{Duration, Instant};

use crate::health::peer::Echo;

/// On a faster link, the turns of a busy server already batch its messages.
const MIN_ROUND_TRIP: Duration = Duration::from_micros(500);
/// A link is congested if its tail exceeds this multiple of its floor. A later answer is no longer awaited.
const CONGESTION_FACTOR: u32 = 4;
const MAX_DELAY: Duration = Duration::from_millis(10);
/// A frame of this size fills several packets, so a delay would save none.
const MAX_DELAYED_BYTES: usize = 16 << 10;

/// Returns the longest time for which a probe delays later frames, from the `floor` and the `tail` of the link's round trips.
/// The tail bounds it, so a link without queueing has no delay, and the delay is small against the p99 of any other.
#[inline]
pub(crate) fn compute_max_delay(floor: Duration, tail: Duration) -> Duration {
    if floor < MIN_ROUND_TRIP {
        return Duration::ZERO;
    }
    tail.saturating_sub(floor * CONGESTION_FACTOR).min(floor * CONGESTION_FACTOR).min(MAX_DELAY)
}

/// Decides when the next frame to one peer may leave.
#[derive(Debug, Default)]
pub(crate) struct FramePacer {
    /// The send time of the latest probe, until it is answered.
    probe_sent_at: Option<Instant>,
}

impl FramePacer {
    #[inline]
    pub fn record_sent_frame(&mut self, echo: Echo, now: Instant) {
        if echo.is_probe {
            self.probe_sent_at = Some(now);
        }
    }

    /// Records the `echo` of a received frame. If the probes of a pair cross, the side that `has_priority` answers at once,
    /// and the other one after that answer.
    #[inline]
    pub fn record_received_frame(&mut self, echo: Echo, has_priority: bool) {
        self.probe_sent_at.take_if(|sent_at| echo.time >= *sent_at || echo.is_probe && has_priority);
    }

    /// Ends the delay of the next frame.
    pub fn release_frame(&mut self) {
        self.probe_sent_at = None;
    }

    /// Returns the earliest send time of a frame with `byte_count` bytes of messages.
    #[inline]
    pub fn get_release_time(&self, max_delay: Duration, byte_count: usize) -> Instant {
        let sent_at = self.probe_sent_at.filter(|_| byte_count < MAX_DELAYED_BYTES && !max_delay.is_zero());
        sent_at.map_or(Instant::ZERO, |sent_at| sent_at + max_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_instant(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(milliseconds)
    }

    fn create_echo(time_ms: u64, is_probe: bool) -> Echo {
        Echo { time: create_instant(time_ms), delay_us: 0, is_probe, is_active: true }
    }

    #[test]
    fn delay_needs_a_slow_and_congested_link() {
        for (floor_us, tail_us, expected_us) in [
            (80, 20_000, 0),
            (1_000, 3_000, 0),
            (1_000, 6_000, 2_000),
            (2_000, 40_000, 8_000),
            (50_000, 400_000, 10_000),
        ] {
            let delay = compute_max_delay(Duration::from_micros(floor_us), Duration::from_micros(tail_us));
            assert_eq!(delay.as_micros(), expected_us);
        }
    }

    #[test]
    fn small_frame_waits_for_the_answer_and_one_side_answers_a_crossing_probe() {
        for (echo, has_priority, byte_count, expected_ms) in [
            (create_echo(9, false), true, 0, 15),
            (create_echo(9, true), false, 0, 15),
            (create_echo(9, true), true, 0, 0),
            (create_echo(10, false), false, 0, 0),
            (create_echo(9, false), false, MAX_DELAYED_BYTES, 0),
        ] {
            let mut pacer = FramePacer::default();
            pacer.record_sent_frame(create_echo(0, true), create_instant(10));
            pacer.record_received_frame(echo, has_priority);
            assert_eq!(
                pacer.get_release_time(Duration::from_millis(5), byte_count),
                create_instant(expected_ms)
            );
        }
    }
}
