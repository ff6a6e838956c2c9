//! Evidence that the middle clocks are wrong, although this server has not seen them jump.
//!
//! Each kind yields a time that the bounds of [`super::WallClock`] then include. One wrong clock alone causes none of them.
//!
//! - A peer reports a time from which it has seen a clock jump away, and which another clock has kept.
//! - The clock of a manager on another host agrees with an outvoted clock.
//! - An outvoted clock has advanced by the stop of the local monotonic clock that a peer has shown.

use std::collections::BTreeMap;

use rushkv_types::{Duration, Instant, StoreId};

use super::{MAX_SKEW_MS, OffsetRange, WallSample};

/// The latest stop of the local monotonic clock that a peer has shown.
#[derive(Clone, Copy, Debug)]
struct Stop {
    /// The agreed offset before the stop.
    former_offset: i64,
    duration: Duration,
}

/// A time from which a peer has seen a clock jump away.
#[derive(Clone, Copy, Debug)]
struct FormerTime {
    sample: WallSample,
    /// The highest offset that any sample of this time has proved, plus [`MAX_SKEW_MS`]. The upper bound of a sample that
    /// spans a pause is too high by that pause, and a TTL that counted from it would keep that error.
    max_offset: i64,
}

impl FormerTime {
    fn new(sample: WallSample, previous: Option<Self>) -> Self {
        let max_offset = sample.range.earliest + MAX_SKEW_MS;
        Self {
            sample,
            max_offset: previous.map_or(max_offset, |previous| previous.max_offset.max(max_offset)),
        }
    }

    fn extrapolate_range(&self, now: Instant) -> OffsetRange {
        let range = self.sample.extrapolate_range(now);
        OffsetRange { latest: range.latest.min(self.max_offset), ..range }
    }
}

#[derive(Debug, Default)]
pub(super) struct MinorityEvidence {
    /// The latest report of each peer that has seen a jump.
    former_times: BTreeMap<StoreId, FormerTime>,
    stop: Option<Stop>,
    stopped_at: Instant,
}

impl MinorityEvidence {
    /// Records a report of `store`, and returns whether that needs a vote.
    pub fn record_former_time(&mut self, store: StoreId, sample: WallSample) -> bool {
        let previous = self.former_times.get(&store).copied();
        self.former_times.insert(store, FormerTime::new(sample, previous));
        previous.is_none_or(|previous| {
            !previous.sample.range.agrees_with(sample.range)
                || previous.max_offset < previous.sample.range.latest
        })
    }

    /// Records a stop of at least `duration`. `agreed_offset` is absent if an earlier frame has shown the same stop.
    pub fn record_stop(&mut self, agreed_offset: Option<i64>, duration: Duration, now: Instant) {
        let previous = self.stop.map(|stop| Stop { duration: stop.duration.max(duration), ..stop });
        self.stop = agreed_offset.map(|former_offset| Stop { former_offset, duration }).or(previous);
        self.stopped_at = now;
    }

    /// Returns the span of the supported offsets that contradict `range`. `clocks` includes the local clock, and
    /// `has_agreed_offset` tells whether the votes have reflected the latest stop.
    pub fn compute_range(
        &mut self,
        range: OffsetRange,
        clocks: impl Iterator<Item = WallSample> + Clone,
        manager: Option<WallSample>,
        has_agreed_offset: bool,
        now: Instant,
    ) -> Option<OffsetRange> {
        let is_outvoted = |sample: &WallSample| !sample.extrapolate_range(now).agrees_with(range);
        let outvoted_clocks = clocks.clone().filter(is_outvoted);
        let offset_after_stop = self.stop.and_then(|stop| {
            let offset = stop.former_offset + stop.duration.as_millis() as i64;
            outvoted_clocks
                .clone()
                .find_map(|clock| clock.extrapolate_range(now).find_agreeing_offset(offset))
        });
        self.stop.take_if(|_| has_agreed_offset && offset_after_stop.is_none());
        let manager =
            manager.filter(|manager| manager.requested_at >= self.stopped_at && is_outvoted(manager));
        let confirmed = outvoted_clocks.filter(|clock| {
            manager.is_some_and(|manager| {
                let offsets = clock.extrapolate_range(now);
                offsets.agrees_with(manager.extrapolate_range(now))
                    && are_simultaneous(clock, &manager, offsets.is_ahead_of(range))
            })
        });
        self.update_former_times(clocks, now);
        (self.former_times.values().filter(|report| is_outvoted(&report.sample)))
            .map(|report| report.extrapolate_range(now))
            .chain(confirmed.map(|sample| sample.extrapolate_range(now)))
            .chain(offset_after_stop.map(OffsetRange::from_offset))
            .reduce(OffsetRange::compute_span)
    }

    /// Drops the outdated reports. One remains while some but not all of `clocks` keep its time, because its sender may
    /// have failed.
    fn update_former_times(&mut self, clocks: impl Iterator<Item = WallSample> + Clone, now: Instant) {
        self.former_times.retain(|_, report| {
            let sample = report.sample;
            let is_agreeing =
                |clock: &WallSample| clock.extrapolate_range(now).agrees_with(sample.extrapolate_range(now));
            let steady_clock =
                clocks.clone().filter(is_agreeing).find(|clock| clock.jumped_at <= sample.received_at);
            let is_contested = !clocks.clone().all(|clock| is_agreeing(&clock));
            if let Some(clock) =
                steady_clock.filter(|clock| is_contested && clock.received_at > sample.received_at)
            {
                *report = FormerTime::new(clock, Some(*report));
            }
            report.sample.is_recent(now)
        });
    }
}

/// Returns whether two clocks have shown their offsets at the same time, and were not wrong one after another. Unless
/// `needs_proof` is set, a clock counts as constant before its first sample, because an expiry cannot be undone.
fn are_simultaneous(first: &WallSample, second: &WallSample, needs_proof: bool) -> bool {
    let get_start = |sample: &WallSample| match needs_proof {
        true => sample.get_constant_since(),
        false => sample.jumped_at,
    };
    get_start(first) <= second.requested_at && get_start(second) <= first.requested_at
}
