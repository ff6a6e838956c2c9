//! Readings of the wall clocks of other nodes.

use rushkv_types::{Duration, Instant, WallTime};

use crate::offset_range::{OffsetRange, TOLERANCE_MS, compute_max_drift, compute_offset, is_step};

/// One reading of another node's wall clock.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    pub(crate) range: OffsetRange,
    /// The clock was read between these two times.
    pub(crate) requested_at: Instant,
    pub(crate) received_at: Instant,
    /// The node's monotonic clock at the reading, and the offset of its wall clock from that.
    remote_reading: Option<(Instant, i64)>,
}

impl ClockSample {
    /// Describes a clock that showed `wall_time` at most `max_age` before `now`. `remote_time` is what the monotonic clock
    /// of the same node showed then.
    #[inline]
    pub fn new(wall_time: WallTime, remote_time: Option<Instant>, max_age: Duration, now: Instant) -> Self {
        let earliest = compute_offset(wall_time, now);
        let latest = earliest + max_age.as_millis() as i64 + compute_max_drift(max_age);
        Self {
            range: OffsetRange { earliest, latest }.add_margin(1),
            requested_at: Instant(now.0.saturating_sub(max_age.as_nanos() as u64)),
            received_at: now,
            remote_reading: remote_time.map(|time| (time, compute_offset(wall_time, time))),
        }
    }

    /// Returns the sample that was requested later.
    pub fn select_later(first: Self, second: Self) -> Self {
        if second.is_requested_after(first.requested_at) { second } else { first }
    }

    /// Returns whether the clock was read after `time`.
    pub fn is_requested_after(&self, time: Instant) -> bool {
        self.requested_at > time
    }

    /// Returns the earliest start and the length of a stop of the local monotonic clock that would explain a jump ahead since
    /// the `previous` sample of the same clock.
    #[inline]
    pub fn measure_stop(&self, previous: &Self) -> Option<(Instant, Duration)> {
        let jump_ms = self.range.compute_lead(previous.extrapolate_range(self.received_at));
        (jump_ms > TOLERANCE_MS / 2).then(|| (previous.requested_at, Duration::from_millis(jump_ms as u64)))
    }

    /// Returns whether the node's own monotonic clock shows that its wall clock has made no step since `previous`.
    pub(crate) fn is_continuation_of(&self, previous: &Self) -> bool {
        (self.remote_reading.zip(previous.remote_reading)).is_some_and(
            |((time, offset), (previous_time, previous_offset))| {
                !is_step(offset - previous_offset, time - previous_time)
            },
        )
    }

    #[inline]
    pub(crate) fn extrapolate_range(&self, now: Instant) -> OffsetRange {
        self.range.add_margin(compute_max_drift(now - self.received_at))
    }
}

/// What a server knows about the wall clock of one other node. [`crate::WallClock::record_sample`] updates it.
#[derive(Clone, Copy, Debug, Default)]
pub struct RemoteClock {
    pub(crate) sample: Option<ClockSample>,
    /// `sample` reflects every stop of the local monotonic clock that was suspected until this time.
    pub(crate) valid_at: Instant,
    /// The range of the latest sample that caused a vote.
    pub(crate) voted_range: OffsetRange,
}

impl RemoteClock {
    /// Returns the latest sample, however old it is.
    #[inline]
    pub fn get_sample(&self) -> Option<ClockSample> {
        self.sample
    }
}
