//! Recognizes a constant skew of the compared clocks.
//!
//! A TTL starts at the latest time, and its remainder is measured from the latest time too. The width of a range that does
//! not change therefore causes no error in that remainder.

use rushkv_types::{Duration, Instant};

use super::{DISPUTE_TIMEOUT, MAX_SKEW_MS, OffsetRange, WallSample};

/// Limits the error for a TTL that started before the skew arose, by slow drift or by a jump that this server missed.
const MAX_CONSTANT_SKEW_MS: i64 = 500;
/// How far a bound of a constant range may vary. It can alternate between two clocks that agree, whose samples also age.
const MAX_VARIATION_MS: i64 = MAX_SKEW_MS * 3 / 2;
/// How long a range must last to count as constant. It ends before a waiting request fails.
const MIN_CONSTANT_DURATION: Duration = DISPUTE_TIMEOUT;

/// The values that each bound has had in consecutive votes.
#[derive(Clone, Copy, Debug)]
struct VoteSeries {
    earliest_values: OffsetRange,
    latest_values: OffsetRange,
    started_at: Instant,
}

impl VoteSeries {
    fn new(range: OffsetRange, now: Instant) -> Self {
        Self {
            earliest_values: OffsetRange::from_offset(range.earliest),
            latest_values: OffsetRange::from_offset(range.latest),
            started_at: now,
        }
    }

    /// Returns the series with `range` added, unless a bound would vary by more than [`MAX_VARIATION_MS`].
    fn add_range(mut self, range: OffsetRange) -> Option<Self> {
        self.earliest_values = self.earliest_values.compute_span(OffsetRange::from_offset(range.earliest));
        self.latest_values = self.latest_values.compute_span(OffsetRange::from_offset(range.latest));
        (self.earliest_values.get_width().max(self.latest_values.get_width()) <= MAX_VARIATION_MS)
            .then_some(self)
    }

    fn compute_midpoints(self) -> OffsetRange {
        let [earliest, latest] =
            [self.earliest_values, self.latest_values].map(|values| values.earliest + values.get_width() / 2);
        OffsetRange { earliest, latest }
    }
}

/// The stored ranges are relative to the local wall clock, so the drift and the stops of the monotonic clock cancel out.
#[derive(Debug, Default)]
pub(super) struct SkewDetector {
    series: Option<VoteSeries>,
    /// The latest constant range. It outlasts the first votes after an idle period, which lack some clocks.
    constant_range: Option<OffsetRange>,
    /// The latest vote without a disagreement.
    agreed_at: Instant,
    /// The latest jump of a clock that was then ahead of the earliest time.
    jumped_at: Option<Instant>,
}

impl SkewDetector {
    /// Records the `bounds` that a vote of `clocks` has yielded.
    pub fn record_vote(
        &mut self,
        bounds: OffsetRange,
        local_offset: i64,
        clocks: impl Iterator<Item = WallSample>,
        has_disagreement: bool,
        now: Instant,
    ) {
        let jump_times = clocks
            .filter(|clock| {
                clock.jumped_at > Instant::ZERO && clock.range.latest > bounds.earliest + MAX_SKEW_MS
            })
            .map(|clock| clock.jumped_at);
        self.jumped_at = self.jumped_at.max(jump_times.max());
        if !has_disagreement {
            self.agreed_at = now;
        } else if self.jumped_at.is_some_and(|time| time + MIN_CONSTANT_DURATION > self.agreed_at) {
            // The jump may have moved the latest time away from the origin of existing TTLs.
            self.series = None;
            return;
        }
        let range = subtract_offset(bounds, local_offset);
        let series =
            self.series.and_then(|series| series.add_range(range)).unwrap_or(VoteSeries::new(range, now));
        self.series = Some(series);
        if now - series.started_at >= MIN_CONSTANT_DURATION {
            self.constant_range = Some(series.compute_midpoints());
        }
    }

    /// Returns whether a constant skew explains the width of `bounds`.
    pub fn is_constant_skew(&self, bounds: OffsetRange, local_offset: i64) -> bool {
        bounds.get_width() <= MAX_CONSTANT_SKEW_MS
            && self
                .constant_range
                .is_some_and(|range| is_same_range(range, subtract_offset(bounds, local_offset)))
    }
}

fn subtract_offset(range: OffsetRange, offset: i64) -> OffsetRange {
    OffsetRange { earliest: range.earliest - offset, latest: range.latest - offset }
}

fn is_same_range(first: OffsetRange, second: OffsetRange) -> bool {
    (first.earliest - second.earliest).abs().max((first.latest - second.latest).abs()) <= MAX_SKEW_MS
}
