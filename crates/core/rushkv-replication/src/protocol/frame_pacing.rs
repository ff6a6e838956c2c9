//! Keeps one probe in flight between two servers whose link is slow and congested.
//!
//! Every read probes two peers, so at a moderate rate few reads share a frame. A frame therefore waits for the answer to the
//! previous probe. That answer is usually a probe too, so the pair exchanges one frame per direction and round trip, without
//! a timer. A client that waits for each reply finds no probe in flight.
//!
//! A write needs two frames per backup, or four if it starts a TTL, and would wait before each. A frame with entries or
//! acknowledgements therefore waits only for a minimum gap after the previous such frame. See `journal/frame-pacing.md`.

use rushkv_types::{Duration, Instant};

use super::messages::Message;
use crate::FramePacing;
use crate::health::peer::Echo;

/// On a faster link, the turns of a busy server already batch its messages.
const MIN_ROUND_TRIP: Duration = Duration::from_micros(500);
/// A link is congested if its tail exceeds this multiple of its floor. A later answer is no longer awaited.
const CONGESTION_FACTOR: u32 = 4;
const MAX_DELAY: Duration = Duration::from_millis(10);
/// A frame of this size fills several packets, so a delay would save none.
const MAX_DELAYED_BYTES: usize = 16 << 10;

/// The bounds on the delay of the frames of one link.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FrameDelays {
    /// The longest time for which a probe delays later frames.
    pub max_delay: Duration,
    /// The time after a frame with entries or acknowledgements from which the next such frame does not wait for an answer.
    write_gap: Option<Duration>,
}

impl FrameDelays {
    /// Derives the bounds from the `floor` and the `tail` of the link's round trips. The tail bounds the delay, so a link
    /// without queueing has none, and it is small against the p99 of any other.
    #[inline]
    pub fn from_round_trips(pacing: FramePacing, floor: Duration, tail: Duration) -> Self {
        if floor < MIN_ROUND_TRIP || pacing == FramePacing::Off {
            return Self::default();
        }
        let threshold = floor * CONGESTION_FACTOR;
        Self {
            max_delay: tail.saturating_sub(threshold).min(threshold).min(MAX_DELAY),
            write_gap: (pacing == FramePacing::Reads).then_some(floor / 2),
        }
    }
}

/// Decides when the next frame to one peer may leave.
#[derive(Debug, Default)]
pub(crate) struct FramePacer {
    /// The send time of the latest probe, until it is answered.
    probe_sent_at: Option<Instant>,
    /// The next frame has an entry or an acknowledgement.
    has_write: bool,
    /// The send time of the latest frame that had one.
    write_sent_at: Instant,
}

impl FramePacer {
    #[inline]
    pub fn record_sent_frame(&mut self, echo: Echo, now: Instant) {
        if echo.is_probe {
            self.probe_sent_at = Some(now);
        }
        if std::mem::take(&mut self.has_write) {
            self.write_sent_at = now;
        }
    }

    /// Records a `message` of the next frame.
    #[inline]
    pub fn record_message(&mut self, message: &Message<'_>) {
        self.has_write |= matches!(message, Message::Prepare { .. } | Message::Acknowledge(_));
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
    pub fn get_release_time(&self, delays: FrameDelays, byte_count: usize) -> Instant {
        let is_delayed = byte_count < MAX_DELAYED_BYTES && !delays.max_delay.is_zero();
        let Some(sent_at) = self.probe_sent_at.filter(|_| is_delayed) else { return Instant::ZERO };
        let write_gap = delays.write_gap.filter(|_| self.has_write);
        (sent_at + delays.max_delay).min(write_gap.map_or(Instant::NEVER, |gap| self.write_sent_at + gap))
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

    fn create_delays(pacing: FramePacing, floor_us: u64, tail_us: u64) -> FrameDelays {
        FrameDelays::from_round_trips(pacing, Duration::from_micros(floor_us), Duration::from_micros(tail_us))
    }

    #[test]
    fn acknowledgement_waits_only_for_half_a_round_trip_after_the_previous_one() {
        for (pacing, expected_times_ms) in
            [(FramePacing::Reads, [1, 12, 15]), (FramePacing::All, [15; 3]), (FramePacing::Off, [0; 3])]
        {
            let (mut pacer, delays) = (FramePacer::default(), create_delays(pacing, 2_000, 13_000));
            pacer.record_sent_frame(create_echo(0, true), create_instant(10));
            for (message, expected_ms) in [
                Message::Acknowledge(Default::default()),
                Message::Acknowledge(Default::default()),
                Message::SuccessorReady,
            ]
            .iter()
            .zip(expected_times_ms)
            {
                pacer.record_message(message);
                assert_eq!(pacer.get_release_time(delays, 0), create_instant(expected_ms));
                pacer.record_sent_frame(create_echo(0, false), create_instant(11));
            }
        }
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
            let delays = create_delays(FramePacing::Reads, floor_us, tail_us);
            assert_eq!(delays.max_delay.as_micros(), expected_us);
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
                pacer.get_release_time(create_delays(FramePacing::Reads, 2_000, 13_000), byte_count),
                create_instant(expected_ms)
            );
        }
    }
}
