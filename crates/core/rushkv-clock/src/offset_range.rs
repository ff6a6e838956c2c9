//! An *offset* is a wall time minus the local monotonic clock, in milliseconds. It is constant while both run evenly.

use rushkv_types::{CLOCK_ROUNDING_ERROR_MS, Duration, Instant, MAX_CLOCK_SKEW_MS, WallTime};

pub const ROUNDING_ERROR_MS: i64 = CLOCK_ROUNDING_ERROR_MS as i64;
/// Clocks whose offsets differ by at most this much agree.
pub const TOLERANCE_MS: i64 = MAX_CLOCK_SKEW_MS as i64 + ROUNDING_ERROR_MS;

/// Bounds of an offset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OffsetRange {
    pub earliest: i64,
    pub latest: i64,
}

impl OffsetRange {
    pub fn from_offset(offset: i64) -> Self {
        Self { earliest: offset, latest: offset }
    }

    #[inline]
    pub fn get_width(self) -> i64 {
        self.latest - self.earliest
    }

    pub fn add_shift(self, shift: i64) -> Self {
        Self { earliest: self.earliest + shift, latest: self.latest + shift }
    }

    pub fn add_margin(self, margin: i64) -> Self {
        Self { earliest: self.earliest - margin, latest: self.latest + margin }
    }

    pub fn compute_span(self, other: Self) -> Self {
        Self { earliest: self.earliest.min(other.earliest), latest: self.latest.max(other.latest) }
    }

    /// Returns by how much this range follows `other`. It is negative if it precedes `other`, and 0 if they overlap.
    pub fn compute_lead(self, other: Self) -> i64 {
        (self.earliest - other.latest).max(0) + (self.latest - other.earliest).min(0)
    }

    pub fn agrees_with(self, other: Self) -> bool {
        self.compute_lead(other).abs() <= TOLERANCE_MS
    }

    /// Returns the part of this range that is nearest to `other`, unless the two disagree.
    pub fn find_nearest_part(self, other: Self) -> Option<Self> {
        let clamp_offset = |offset: i64| offset.clamp(self.earliest, self.latest);
        self.agrees_with(other)
            .then(|| Self { earliest: clamp_offset(other.earliest), latest: clamp_offset(other.latest) })
    }
}

/// Returns bounds of the lower and the upper median of the clocks that lie in `ranges`, which must not be empty.
pub fn find_middle_clocks(ranges: &[OffsetRange]) -> [OffsetRange; 2] {
    let (mut earliest, mut latest): (Vec<_>, Vec<_>) =
        ranges.iter().map(|range| (range.earliest, range.latest)).unzip();
    earliest.sort_unstable();
    latest.sort_unstable();
    [(ranges.len() - 1) / 2, ranges.len() / 2]
        .map(|index| OffsetRange { earliest: earliest[index], latest: latest[index] })
}

/// Returns the largest error of `duration` on a monotonic clock whose rate is within 10%, in milliseconds.
#[inline]
pub fn compute_max_drift(duration: Duration) -> i64 {
    duration.as_millis() as i64 / 9
}

/// Returns whether an offset has changed by more than drift during `elapsed` explains.
#[inline]
pub fn is_step(change: i64, elapsed: Duration) -> bool {
    change.abs() > ROUNDING_ERROR_MS && change.abs() > ROUNDING_ERROR_MS + compute_max_drift(elapsed)
}

/// The limit on `wall_time` keeps all sums of offsets from overflowing, whatever a peer sends.
#[inline]
pub fn compute_offset(wall_time: WallTime, now: Instant) -> i64 {
    wall_time.min(1 << 60) as i64 - get_milliseconds(now)
}

#[inline]
pub fn add_offset(instant: Instant, offset: i64) -> WallTime {
    (get_milliseconds(instant) + offset).max(0) as WallTime
}

#[inline]
fn get_milliseconds(instant: Instant) -> i64 {
    (instant.0 / 1_000_000) as i64
}
