//! The last time on which the middle clocks agreed, and when a majority may replace it.
//!
//! A majority that has left the agreed time by `distance` replaces it in two cases:
//!
//! - **Drift explains the distance.** So while some clock stays, wrong clocks gain no more by a jump than by drifting.
//! - **No clock has shown the agreed time for as long as `distance`,** within [`MIN_JUMP_DELAY`] and [`MAX_JUMP_DELAY`]. A
//!   suspension of all machines has the same readings as a jump of all clocks, and must end without an operator.

use rushkv_types::{Duration, Instant};

use crate::offset_range::{OffsetRange, TOLERANCE_MS, compute_max_drift};
use crate::sample::ClockSample;
use crate::timeouts::{MAX_JUMP_DELAY, MAX_SAMPLE_AGE, MIN_JUMP_DELAY};

#[derive(Clone, Copy, Debug)]
pub struct AgreedTime {
    pub range: OffsetRange,
    /// Only the clock of the local machine has voted for it, so any other clock replaces it.
    pub is_provisional: bool,
    agreed_at: Instant,
    /// A vote since then has had no agreement.
    is_contested: bool,
    /// The latest vote in which no clock showed this time, and for how long the votes until then had shown none.
    absence: Option<(Instant, Duration)>,
}

impl AgreedTime {
    pub fn new(range: OffsetRange, is_provisional: bool, now: Instant) -> Self {
        Self { range, is_provisional, agreed_at: now, is_contested: false, absence: None }
    }

    /// Returns whether the skew of correct clocks and the drift since the agreement explain that a clock is in `range`.
    pub fn explains_range(&self, range: OffsetRange, now: Instant) -> bool {
        range.compute_lead(self.range).abs() <= TOLERANCE_MS + compute_max_drift(now - self.agreed_at)
    }

    /// Returns whether no clock showed this time in the latest vote.
    pub fn has_no_supporter(&self) -> bool {
        self.absence.is_some()
    }

    /// Returns whether the `lower` middle clock has jumped back from this time, or stood still, while the `upper` one kept it.
    /// Time does not go back, so `lower` is wrong. After a gradual divergence, this time may have followed the wrong clock.
    pub fn refutes_lower_clock(&self, lower: OffsetRange, upper: OffsetRange, now: Instant) -> bool {
        !self.is_contested
            && upper.agrees_with(self.range)
            && self.range.compute_lead(lower) > TOLERANCE_MS + 2 * compute_max_drift(now - self.agreed_at)
    }

    /// Follows a clock that showed this time at `previous`, and has jumped ahead to `sample` without a step. No monotonic clock
    /// jumps ahead, so the local one has stopped.
    pub fn follow_running_clock(&mut self, sample: &ClockSample, previous: &ClockSample) {
        if sample.is_continuation_of(previous)
            && self.agreed_at - previous.received_at < MAX_SAMPLE_AGE
            && previous.extrapolate_range(sample.received_at).agrees_with(self.range)
        {
            self.range = OffsetRange::from_offset(sample.range.earliest);
        }
    }

    /// Records a vote of `clocks`, whose `middle` has not replaced this time. Returns whether it may still be the true one.
    pub fn record_vote(&mut self, clocks: &[OffsetRange], middle: OffsetRange, now: Instant) -> bool {
        self.is_contested = true;
        if clocks.iter().any(|&clock| self.explains_range(clock, now)) {
            self.absence = None;
            return true;
        }
        // A server that was frozen or cut off has not observed the clocks meanwhile.
        let duration = (self.absence)
            .map_or(Duration::ZERO, |(time, duration)| duration + (now - time).min(MAX_SAMPLE_AGE));
        self.absence = Some((now, duration));
        let distance = Duration::from_millis(middle.compute_lead(self.range).unsigned_abs());
        duration < distance.clamp(MIN_JUMP_DELAY, MAX_JUMP_DELAY)
    }
}
