//! Session slots and the cluster time estimate, the two inputs of an exactly-once envelope.

use rushkv_types::{Duration, Instant, WallTime};
use smallvec::SmallVec;

use super::calls::CallIndex;
use super::{ClientCore, ServerIndex};

/// The session slots of one partition that hold an unfinished write, as a bitmap, and the call that has last acquired each.
///
/// The partition stores one record per slot that was ever used, so the lowest free slot is always chosen.
#[derive(Clone, Default)]
pub(super) struct SessionSlots(SmallVec<[u64; 2]>, SmallVec<[CallIndex; 4]>);

impl SessionSlots {
    pub fn acquire_slot(&mut self, index: CallIndex) -> u32 {
        let word_index = self.0.iter().position(|&word| word != u64::MAX).unwrap_or_else(|| {
            self.0.push(0);
            self.0.len() - 1
        });
        let bit = self.0[word_index].trailing_ones();
        self.0[word_index] |= 1 << bit;
        let slot = word_index as u32 * u64::BITS + bit;
        match self.1.get_mut(slot as usize) {
            Some(call) => *call = index,
            None => self.1.push(index),
        }
        slot
    }

    /// Returns the call that has acquired `slot`, unless that is free.
    pub fn find_call(&self, slot: u32) -> Option<CallIndex> {
        let word = self.0.get((slot / u64::BITS) as usize)?;
        (word >> (slot % u64::BITS) & 1 == 1).then(|| self.1[slot as usize])
    }

    pub fn release_slot(&mut self, slot: u32) {
        self.0[(slot / u64::BITS) as usize] &= !(1 << (slot % u64::BITS));
    }
}

const MAX_SAMPLE_COUNT: usize = 5;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);
/// A smaller rise of the estimate is no jump.
const MIN_JUMP_MS: i128 = 100;

struct ClockSample {
    server: ServerIndex,
    received_at: Instant,
    /// The server's wall time minus the client's monotonic time, in milliseconds.
    offset: i128,
}

/// Estimates the cluster's wall time from the servers' reports. The client's own wall clock is never read.
#[derive(Default)]
pub(super) struct ClusterClock {
    /// The latest sample of each of the last few servers, oldest first.
    samples: Vec<ClockSample>,
    median_offset: i128,
    max_offset: i128,
    /// The time of the latest jump ahead of `median_offset`, and its value before that.
    latest_jump: Option<(Instant, i128)>,
}

impl ClusterClock {
    pub fn record_sample(&mut self, now: Instant, server: ServerIndex, wall_time: WallTime) {
        let former_offset = (!self.samples.is_empty()).then_some(self.median_offset);
        self.samples.retain(|sample| sample.server != server && now - sample.received_at < MAX_SAMPLE_AGE);
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.remove(0);
        }
        let offset = i128::from(wall_time) - convert_to_milliseconds(now);
        self.samples.push(ClockSample { server, received_at: now, offset });
        let mut offsets: SmallVec<[i128; MAX_SAMPLE_COUNT]> =
            self.samples.iter().map(|sample| sample.offset).collect();
        offsets.sort_unstable();
        // Ties go to the later clock: a late expiry only keeps a record longer, an early one refuses writes.
        self.median_offset = offsets[offsets.len() / 2];
        self.max_offset = offsets[offsets.len() - 1];
        if let Some(offset) = former_offset.filter(|offset| self.median_offset - offset >= MIN_JUMP_MS) {
            self.latest_jump = Some((now, offset));
        }
    }

    /// Returns the wall time at `now` without a jump ahead in the last `duration`, or `None` before the first sample.
    pub fn estimate_time_before_jump(&self, now: Instant, duration: Duration) -> Option<WallTime> {
        let jump = self.latest_jump.filter(|&(jumped_at, _)| now - jumped_at < duration);
        let offset = jump.map_or(self.median_offset, |(_, offset)| offset);
        (!self.samples.is_empty()).then(|| add_offset(now, offset))
    }

    /// Returns the wall time at `instant` by the median clock, or by the latest one if `uses_latest_clock`.
    pub fn estimate_wall_time(&self, instant: Instant, uses_latest_clock: bool) -> WallTime {
        let offset = if uses_latest_clock { self.max_offset } else { self.median_offset };
        add_offset(instant, offset)
    }
}

impl<Token> ClientCore<Token> {
    /// Returns the cluster's time at `now` by the servers' earlier reports, without a jump ahead in the last `duration`. If
    /// the true time is much later, the clock of `now` has stopped.
    pub fn estimate_time_before_jump(&self, now: Instant, duration: Duration) -> Option<WallTime> {
        self.clock.estimate_time_before_jump(now, duration)
    }
}

fn add_offset(instant: Instant, offset: i128) -> WallTime {
    (convert_to_milliseconds(instant) + offset).clamp(0, i64::MAX.into()) as WallTime
}

fn convert_to_milliseconds(instant: Instant) -> i128 {
    (instant.0 / 1_000_000).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_free_slot_is_reused() {
        let mut slots = SessionSlots::default();
        assert!((0..200).all(|expected| slots.acquire_slot(0) == expected));
        slots.release_slot(130);
        slots.release_slot(7);
        assert_eq!([slots.acquire_slot(0), slots.acquire_slot(0), slots.acquire_slot(0)], [7, 130, 200]);
    }

    #[test]
    fn recent_jump_can_be_excluded_from_the_estimate() {
        let (mut clock, second) = (ClusterClock::default(), Duration::from_secs(1));
        assert_eq!(clock.estimate_time_before_jump(Instant::ZERO, second), None);
        [5_000, 9_000].into_iter().for_each(|wall_time| clock.record_sample(Instant::ZERO, 0, wall_time));
        let estimates =
            [second / 2, second].map(|age| clock.estimate_time_before_jump(Instant::ZERO + age, second));
        assert_eq!(estimates, [Some(5_500), Some(10_000)]);
    }

    #[test]
    fn one_wrong_clock_does_not_move_the_estimate() {
        for wrong_time in [0, u64::MAX] {
            let mut clock = ClusterClock::default();
            for (server, wall_time) in [(0, 5_000), (1, wrong_time), (2, 5_000), (1, wrong_time)] {
                clock.record_sample(Instant::ZERO, server, wall_time);
            }
            assert_eq!(clock.estimate_wall_time(Instant::ZERO + Duration::from_secs(1), false), 6_000);
        }
    }
}
