//! Keeps one frame in flight between two servers while that shortens a queue.
//!
//! Every read probes two peers, so at a moderate rate few reads share a frame. A paced frame waits for the answer to the
//! previous probe. That answer is usually a probe too, so the pair exchanges one frame per direction and round trip. This
//! saves half of the frames, and costs a request about two thirds of a round trip per exchange. It therefore applies only while
//! the event loop is busy, or the link's median round trip shows a queue. A client that waits for each reply finds no probe in
//! flight. See `journal/frame-pacing.md`.

use std::ops::Range;

use rushkv_types::{Duration, Instant};

use crate::FramePacing;
use crate::health::peer::Echo;

/// On a faster link, the turns of a busy server already batch its messages.
const MIN_ROUND_TRIP: Duration = Duration::from_micros(500);
/// A link whose tail is within this multiple of its floor has no queue.
const MIN_TAIL_FACTOR: u32 = 4;
/// A link is congested if its median round trip exceeds this share of its baseline. Pacing adds about as much.
const CONGESTION_PERCENT: u32 = 150;
/// Without a queue, wake-ups can make the median this multiple of the floor.
const MAX_BASELINE_FACTOR: u32 = 3;
/// A new link counts as congested for this many samples, so that its first baseline has no queue.
const WARM_UP_SAMPLE_COUNT: u32 = 128;
/// Pacing empties the queue that has started it, so it continues for one to two times this long.
const CONGESTION_MEMORY: Duration = Duration::from_secs(5);
/// An answer is no longer awaited after this multiple of the median round trip, or after [`MAX_DELAY`].
const DELAY_FACTOR: u32 = 3;
const MAX_DELAY: Duration = Duration::from_millis(10);
/// A frame of this size fills several packets, so a delay would save none.
const MAX_DELAYED_BYTES: usize = 16 << 10;
/// One sample moves the median, and raises the floor and the baseline, by at most its value divided by these.
const MEDIAN_STEP_DIVISOR: u32 = 32;
const FLOOR_STEP_DIVISOR: u32 = 4_096;
/// The event loop is busy from the first share of a period in turns, until the share falls below the second. Pacing saves a third.
const BUSY_PERCENT: u32 = 50;
const IDLE_PERCENT: u32 = 30;
const LOAD_PERIOD: Duration = Duration::from_millis(250);

/// Measures whether the event loop is so busy that requests queue for it.
#[derive(Debug, Default)]
pub(crate) struct LoopLoad {
    period_started_at: Instant,
    turn_duration: Duration,
    pub is_busy: bool,
}

impl LoopLoad {
    #[inline]
    pub fn record_turn(&mut self, turn: &Range<Instant>) {
        self.turn_duration += turn.end - turn.start;
        let elapsed = turn.end - self.period_started_at;
        if elapsed >= LOAD_PERIOD {
            let min_percent = if self.is_busy { IDLE_PERCENT } else { BUSY_PERCENT };
            self.is_busy = std::mem::take(&mut self.turn_duration) >= elapsed * min_percent / 100;
            self.period_started_at = turn.end;
        }
    }
}

/// Estimates the round trips of a link. Unlike the latencies of failure detection, they exclude the delays of both pacers,
/// which would otherwise lengthen themselves.
#[derive(Debug, Default)]
struct RoundTrips {
    floor: Duration,
    median: Duration,
    /// The lowest recent median, which stands for the link without a queue.
    baseline: Duration,
    sample_count: u32,
    sampled_at: Instant,
}

impl RoundTrips {
    /// Takes at most one sample per round trip, so that a stall counts once.
    #[inline]
    fn record_echo(&mut self, echo: Echo, now: Instant) {
        // The drift of the peer's clock would distort a long delay.
        let delay = Duration::from_micros(echo.delay_us.into());
        if echo.time < self.sampled_at || echo.time == Instant::ZERO || delay > MAX_DELAY * 2 {
            return;
        }
        let sample = (now - echo.time).saturating_sub(delay);
        if self.floor.is_zero() {
            *self = Self { floor: sample, median: sample, ..Self::default() };
        }
        (self.sample_count, self.sampled_at) = (self.sample_count.saturating_add(1), now);
        let step = self.median / MEDIAN_STEP_DIVISOR;
        self.median = sample.clamp(self.median - step, self.median + step);
        self.floor = sample.min(self.floor + self.floor / FLOOR_STEP_DIVISOR);
        let max_baseline = self.median.min(self.floor * MAX_BASELINE_FACTOR);
        self.baseline = match self.sample_count <= WARM_UP_SAMPLE_COUNT {
            true => max_baseline,
            false => max_baseline.min(self.baseline + self.baseline / FLOOR_STEP_DIVISOR),
        };
    }

    #[inline]
    fn is_congested(&self) -> bool {
        self.sample_count <= WARM_UP_SAMPLE_COUNT || self.median * 100 > self.baseline * CONGESTION_PERCENT
    }
}

/// Decides when the next frame to one peer may leave.
#[derive(Debug, Default)]
pub(crate) struct FramePacer {
    round_trips: RoundTrips,
    congested_until: Instant,
    /// The longest time for which a probe delays later frames. It is zero while the link is not paced.
    pub max_delay: Duration,
    /// The send times of the latest frame, and of the latest probe until it is answered.
    sent_at: Instant,
    probe_sent_at: Option<Instant>,
}

impl FramePacer {
    #[inline]
    pub fn record_sent_frame(&mut self, echo: Echo, now: Instant) {
        self.sent_at = now;
        if echo.is_probe {
            self.probe_sent_at = Some(now);
        }
    }

    /// Records the `echo` of a received frame. If the probes of a pair cross, the side that `has_priority` answers first,
    /// and the other one after that answer.
    #[inline]
    pub fn record_received_frame(&mut self, echo: Echo, has_priority: bool, now: Instant) {
        self.probe_sent_at.take_if(|sent_at| echo.time >= *sent_at || echo.is_probe && has_priority);
        self.round_trips.record_echo(echo, now);
    }

    /// Ends the delay of the next frame.
    pub fn release_frame(&mut self) {
        (self.sent_at, self.probe_sent_at) = (Instant::ZERO, None);
    }

    /// Decides whether the link is paced. `tail` is the latency that it reaches repeatedly.
    #[inline]
    pub fn update_max_delay(
        &mut self,
        pacing: FramePacing,
        tail: Duration,
        is_loop_busy: bool,
        now: Instant,
    ) {
        let RoundTrips { floor, median, .. } = self.round_trips;
        if floor < MIN_ROUND_TRIP || tail <= floor * MIN_TAIL_FACTOR || pacing == FramePacing::Off {
            self.max_delay = Duration::ZERO;
            return;
        }
        if self.congested_until < now + CONGESTION_MEMORY && self.round_trips.is_congested() {
            // The low digits of the clock make the links of a server end their pacing one by one.
            self.congested_until = now + CONGESTION_MEMORY + CONGESTION_MEMORY * (now.0 % 997) as u32 / 997;
        }
        let is_paced = pacing == FramePacing::All || is_loop_busy || now < self.congested_until;
        self.max_delay = if is_paced { (median * DELAY_FACTOR).min(MAX_DELAY) } else { Duration::ZERO };
    }

    /// Returns the earliest send time of a frame with `byte_count` bytes of messages.
    #[inline]
    pub fn get_release_time(&self, byte_count: usize) -> Instant {
        if self.max_delay.is_zero() || byte_count >= MAX_DELAYED_BYTES {
            return Instant::ZERO;
        }
        // A probe that closely follows a plain answer would often cross the peer's next one.
        let min_time = self.sent_at + self.max_delay / (2 * DELAY_FACTOR);
        self.probe_sent_at.map_or(min_time, |sent_at| min_time.max(sent_at + self.max_delay))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_instant(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(milliseconds)
    }

    fn create_echo(time: Instant, is_probe: bool) -> Echo {
        Echo { time, delay_us: 0, is_probe, is_active: true }
    }

    const LONG_TAIL: Duration = Duration::from_secs(1);

    struct Link {
        pacer: FramePacer,
        now: Instant,
    }

    impl Link {
        /// Creates a link whose round trips have all taken `round_trip_us`, and whose initial pacing has ended.
        fn new(round_trip_us: u64) -> Self {
            let mut link = Self { pacer: FramePacer::default(), now: create_instant(1) };
            assert_eq!(link.exchange_frames(round_trip_us, 200), round_trip_us >= 500);
            link.now += CONGESTION_MEMORY * 2;
            link
        }

        /// Completes `count` round trips in sequence, and returns whether the link is then paced.
        fn exchange_frames(&mut self, round_trip_us: u64, count: u32) -> bool {
            for _ in 0..count {
                let echo = create_echo(self.now, false);
                self.now += Duration::from_micros(round_trip_us);
                self.pacer.record_received_frame(echo, false, self.now);
                self.pacer.update_max_delay(FramePacing::Auto, LONG_TAIL, false, self.now);
            }
            !self.pacer.max_delay.is_zero()
        }
    }

    #[test]
    fn lasting_queue_starts_the_pacing_until_some_seconds_after_its_end() {
        let mut link = Link::new(1_000);
        assert!(!link.exchange_frames(1_400, 200));
        assert!(link.exchange_frames(2_000, 20));
        assert!(link.exchange_frames(1_000, 4_000));
        assert!(!link.exchange_frames(1_000, 7_000));
    }

    #[test]
    fn stall_that_delays_many_frames_starts_no_pacing() {
        let mut link = Link::new(1_000);
        let stalled_at = link.now;
        link.now += Duration::from_millis(300);
        for elapsed_ms in 0..200 {
            let echo = create_echo(stalled_at + Duration::from_millis(elapsed_ms), false);
            link.pacer.record_received_frame(echo, false, link.now);
        }
        assert!(!link.exchange_frames(1_000, 1));
    }

    #[test]
    fn only_a_slow_link_with_a_long_tail_is_paced_for_a_busy_loop_or_by_the_setting() {
        for (round_trip_us, pacing, is_loop_busy, expected_us) in [
            (80, FramePacing::All, true, 0),
            (1_000, FramePacing::Auto, false, 0),
            (1_000, FramePacing::Auto, true, 3_000),
            (1_000, FramePacing::All, false, 3_000),
            (1_000, FramePacing::Off, true, 0),
            (50_000, FramePacing::Auto, true, 10_000),
        ] {
            let Link { mut pacer, now } = Link::new(round_trip_us);
            pacer.update_max_delay(pacing, LONG_TAIL, is_loop_busy, now);
            assert_eq!(pacer.max_delay.as_micros(), expected_us);
            pacer.update_max_delay(pacing, Duration::from_micros(round_trip_us * 3), is_loop_busy, now);
            assert_eq!(pacer.max_delay, Duration::ZERO, "a link with a short tail must not be paced");
        }
    }

    #[test]
    fn loop_stays_busy_at_the_load_that_pacing_leaves() {
        let mut load = LoopLoad::default();
        for (index, (percent, is_expected)) in
            (0..).zip([(40, false), (70, true), (40, true), (20, false), (40, false)])
        {
            let ends_at = create_instant((index + 1) * 1_000);
            load.record_turn(&(create_instant((index + 1) * 1_000 - percent * 10)..ends_at));
            assert_eq!(load.is_busy, is_expected, "period {index} has {percent}% of turns");
        }
    }

    #[test]
    fn small_frame_waits_for_the_answer_and_one_side_answers_a_crossing_probe() {
        for (echo_time_ms, is_probe, has_priority, byte_count, expected_ms) in [
            (9, false, true, 0, 16),
            (9, true, false, 0, 16),
            (9, true, true, 0, 11),
            (10, false, false, 0, 11),
            (9, false, false, MAX_DELAYED_BYTES, 0),
        ] {
            let mut pacer = FramePacer { max_delay: Duration::from_millis(6), ..FramePacer::default() };
            pacer.record_sent_frame(create_echo(Instant::ZERO, true), create_instant(10));
            let echo = create_echo(create_instant(echo_time_ms), is_probe);
            pacer.record_received_frame(echo, has_priority, create_instant(11));
            assert_eq!(pacer.get_release_time(byte_count), create_instant(expected_ms));
        }
    }
}
