//! Finds the slots that take a large part of the client's reads, and decides which part of them goes to other members.
//!
//! A read at a backup costs a further round trip, so it pays only while the primary has a queue. The part therefore
//! follows the latencies that the slot's own reads show on both paths, and settles where they are equal. See
//! `journal/hot-keys.md`.

use rushkv_types::{Duration, Instant, Slot};

/// A slot wins the majority vote of its bucket if it has more than one in this many reads.
const BUCKET_COUNT: usize = 128;
const HOT_VOTE_COUNT: u8 = 16;
const MAX_VOTE_COUNT: u8 = 32;
/// A slot at level `n` spreads `n` of this many reads.
const LEVEL_DENOMINATOR: i8 = 24;
/// More than two thirds, so that a primary can work off its backlog.
const MAX_LEVEL: i8 = 18;
/// Spreading starts only after this many slow periods, which one short pause of the primary does not cause.
const MIN_LEVEL: i8 = -8;
/// A period ends once it has this length, and this many replies to reads that were not spread.
const MIN_PERIOD: Duration = Duration::from_millis(2);
const MIN_SAMPLE_COUNT: u32 = 4;
/// Spread reads must be faster by this much, because they cost the servers more.
const MIN_GAIN: Duration = Duration::from_millis(1);
/// Without samples, the estimate for spread reads decays with this time constant, which causes a new trial.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
struct LatencySum {
    total: Duration,
    count: u32,
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    slot: Slot,
    vote_count: u8,
    level: i8,
    /// The sum of the level over all reads, modulo [`LEVEL_DENOMINATOR`].
    remainder: i8,
}

/// The latencies of one hot slot.
#[derive(Clone, Copy, Default)]
struct Observations {
    period_start: Instant,
    /// The current period's reads that were not spread, and the spread ones.
    sums: [LatencySum; 2],
    spread_latency: Duration,
    /// The shortest latency of any read.
    min_latency: Option<Duration>,
}

pub(super) struct HotSlots {
    buckets: Box<[Bucket; BUCKET_COUNT]>,
    observations: Box<[Observations; BUCKET_COUNT]>,
    /// The moving average of the latencies of all other slots.
    ordinary_latency_ns: u64,
}

impl HotSlots {
    pub fn new() -> Self {
        Self {
            buckets: Box::new([Bucket::default(); _]),
            observations: Box::new([Observations::default(); _]),
            ordinary_latency_ns: 0,
        }
    }

    /// Counts a read, and returns whether to spread it.
    #[inline]
    pub fn record_read(&mut self, slot: Slot) -> bool {
        let bucket = &mut self.buckets[usize::from(slot) % BUCKET_COUNT];
        if bucket.vote_count == 0 {
            *bucket = Bucket { slot, level: MIN_LEVEL, ..Bucket::default() };
        }
        if bucket.slot != slot {
            bucket.vote_count -= 1;
            return false;
        }
        bucket.vote_count = (bucket.vote_count + 1).min(MAX_VOTE_COUNT);
        if bucket.level <= 0 {
            return false;
        }
        let sum = bucket.remainder + bucket.level;
        bucket.remainder = sum % LEVEL_DENOMINATOR;
        sum >= LEVEL_DENOMINATOR
    }

    /// Records the `latency` of a read from its submission on.
    #[inline]
    pub fn record_reply(&mut self, now: Instant, slot: Slot, is_spread: bool, latency: Duration) {
        let bucket_index = usize::from(slot) % BUCKET_COUNT;
        let bucket = &mut self.buckets[bucket_index];
        if bucket.slot != slot || (bucket.vote_count < HOT_VOTE_COUNT && bucket.level <= 0) {
            self.ordinary_latency_ns = (self.ordinary_latency_ns * 63 + latency.as_nanos() as u64) / 64;
            return;
        }
        let observations = &mut self.observations[bucket_index];
        observations.min_latency = Some(observations.min_latency.map_or(latency, |min| min.min(latency)));
        let sum = &mut observations.sums[usize::from(is_spread)];
        (sum.total, sum.count) = (sum.total + latency, sum.count + 1);
        if now - observations.period_start >= MIN_PERIOD && observations.sums[0].count >= MIN_SAMPLE_COUNT {
            let ordinary_latency = Duration::from_nanos(self.ordinary_latency_ns);
            let step = if observations.finish_period(now, ordinary_latency) { 1 } else { -1 };
            bucket.level = (bucket.level + step).clamp(MIN_LEVEL, MAX_LEVEL);
        }
    }
}

impl Observations {
    /// Returns whether spread reads are faster than the others. Without samples, each is taken to cost two ordinary ones.
    fn finish_period(&mut self, now: Instant, ordinary_latency: Duration) -> bool {
        let length = now - std::mem::replace(&mut self.period_start, now);
        let [direct, spread] = std::mem::take(&mut self.sums);
        self.spread_latency = spread.total.checked_div(spread.count).unwrap_or_else(|| {
            let decay_factor = 1.0 - length.div_duration_f64(ESTIMATE_LIFETIME).min(1.0);
            self.spread_latency
                .mul_f64(decay_factor)
                .max(self.min_latency.unwrap_or_default().max(ordinary_latency) * 2)
        });
        self.spread_latency + MIN_GAIN < direct.total / direct.count
    }
}
