//! Admission and rate control for the snapshot copies that one server sends and receives.

use std::collections::BTreeMap;

use rushkv_types::driver::JobLane;
use rushkv_types::{Duration, StoreId};

use crate::clock::RunTime;
use crate::settings::TICK_INTERVAL;
use crate::{CopyPacing, ReplicationSettings};

/// Copies hold slots according to their size: many small ones run at once, but few large ones.
pub(crate) const LARGE_COPY_BYTES: u64 = 4 << 20;
const LARGE_COPY_SLOTS: u32 = 16;
pub(crate) const SENDER_SLOTS: u32 = 32;
pub(crate) const RECEIVER_SLOTS: u32 = 64;
/// The size of a copy is that of its compressed tables, and its chunks may be far larger. A small copy therefore needs one
/// of the receiver's buffer slots in order to request more than this.
pub(crate) const MAX_UNRESERVED_BYTES: u64 = 512 << 10;
pub(crate) const BUFFER_SLOTS: u32 = 4;
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
/// On a fast disk, a quarter of the log latency is less than its noise. See `journal/copy-pacing.md`.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(1);
/// The number of chunks that may be requested but not yet received.
pub(crate) const WINDOW_CHUNKS: u64 = 8;
/// The same for an urgent copy. On saturated cores, a round trip includes two waits for the scheduler.
const URGENT_WINDOW_CHUNKS: u64 = 32;
/// A smaller buffer would save no memory, and cost round trips.
const MIN_BUFFER_BYTES: usize = 64 << 10;
/// Either side abandons a copy after this long without a message from the other.
pub(crate) const COPY_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn get_window_chunks(is_urgent: bool) -> u64 {
    if is_urgent { URGENT_WINDOW_CHUNKS } else { WINDOW_CHUNKS }
}

/// Returns the size at which a buffer for `chunk_count` chunks is full. A chunk exceeds `chunk_bytes` by up to one value, so a
/// count alone bounds nothing.
pub(crate) fn compute_buffer_bytes(chunk_count: u64, chunk_bytes: usize) -> usize {
    (chunk_count as usize * chunk_bytes * 3 / 2).max(MIN_BUFFER_BYTES)
}

/// A copy may make this share of the client requests slow, in addition to 5/4 of the share without a copy.
const TOLERATED_SLOW_SHARE: f64 = 0.003;
/// The baseline averages this many intervals, and the excess is that of at most as many.
const HISTORY_INTERVALS: f64 = 32.0;

/// Compares the slow client requests during a copy with those before it. One stall delays many requests at once, so the
/// excess accumulates until later intervals have made up for it.
#[derive(Default)]
struct SlowRequestBudget {
    request_count: u64,
    slow_count: u64,
    /// The moving sums of both counts while nothing is copied.
    baseline_counts: (f64, f64),
    excess_count: f64,
}

impl SlowRequestBudget {
    /// Ends an interval, and returns whether the copy has made too many requests slow.
    fn finish_interval(&mut self, is_copying: bool) -> bool {
        let request_count = std::mem::take(&mut self.request_count) as f64;
        let slow_count = std::mem::take(&mut self.slow_count) as f64;
        let (baseline_count, baseline_slow_count) = &mut self.baseline_counts;
        if is_copying {
            let tolerated_count = request_count
                * (*baseline_slow_count / baseline_count.max(1.0) * 1.25 + TOLERATED_SLOW_SHARE);
            let max_excess = request_count * TOLERATED_SLOW_SHARE * HISTORY_INTERVALS;
            self.excess_count =
                (self.excess_count + slow_count - tolerated_count).clamp(-max_excess, max_excess);
        } else {
            *baseline_count += request_count - *baseline_count / HISTORY_INTERVALS;
            *baseline_slow_count += slow_count - *baseline_slow_count / HISTORY_INTERVALS;
            self.excess_count = 0.0;
        }
        self.excess_count > 0.0
    }
}

pub(crate) fn compute_slot_count(size_bytes: u64) -> u32 {
    if size_bytes >= LARGE_COPY_BYTES { LARGE_COPY_SLOTS } else { 1 }
}

/// Returns the lane of a copy's scans and imports. On saturated cores, a bulk job gets a tenth of a foreground share.
pub(crate) fn select_copy_lane(is_urgent: bool) -> JobLane {
    if is_urgent { JobLane::UrgentCopy } else { JobLane::Bulk }
}

/// Takes `slot_count` of `limit` slots. Urgent copies have twice the limit.
pub(crate) fn acquire_slots(used: &mut u32, slot_count: u32, limit: u32, is_urgent: bool) -> bool {
    let is_available = *used < if is_urgent { limit * 2 } else { limit };
    if is_available {
        *used += slot_count;
    }
    is_available
}

#[derive(Default)]
pub(crate) struct CopyScheduler {
    pub used_sender_slots: u32,
    pub used_receiver_slots: u32,
    pub used_buffer_slots: u32,
    pub last_attempt: u64,
    /// When each store last delivered a requested chunk, of any partition.
    pub chunk_times: BTreeMap<StoreId, RunTime>,
    pub replaced_replica_count: u64,
    /// Bytes per second, for both directions together.
    rate: u64,
    /// The bytes that may be transferred now. It is negative after a transfer that exceeded it.
    balance: i64,
    refilled_at: RunTime,
    adjusted_at: RunTime,
    has_transferred: bool,
    latency_sum: Duration,
    latency_count: u32,
    /// The moving average of the log latency while nothing is copied.
    baseline_latency: Option<Duration>,
    slow_requests: SlowRequestBudget,
}

impl CopyScheduler {
    pub fn record_log_latency(&mut self, latency: Duration) {
        self.latency_sum += latency;
        self.latency_count += 1;
    }

    #[inline]
    pub fn record_requests(&mut self, request_count: u64, slow_count: u64) {
        self.slow_requests.request_count += request_count;
        self.slow_requests.slow_count += slow_count;
    }

    /// Charges a transfer to the rate limit, and returns whether it may start now.
    pub fn acquire_bandwidth(&mut self, byte_count: usize, is_urgent: bool) -> bool {
        let is_allowed = is_urgent || self.balance > 0;
        if is_allowed {
            self.charge_bandwidth(byte_count, is_urgent);
        }
        is_allowed
    }

    /// Charges a transfer that has already started to the rate limit.
    pub fn charge_bandwidth(&mut self, byte_count: usize, is_urgent: bool) {
        self.balance -= if is_urgent { 0 } else { byte_count as i64 };
        self.has_transferred = true;
    }

    pub fn refill_balance(&mut self, now: RunTime, settings: &ReplicationSettings) {
        if now - self.adjusted_at >= ADJUSTMENT_INTERVAL {
            self.adjusted_at = now;
            self.adjust_rate(settings);
        }
        let compute_bytes =
            |period: Duration| (u128::from(self.rate) * period.as_micros() / 1_000_000) as i64;
        let earned = compute_bytes(now - std::mem::replace(&mut self.refilled_at, now));
        self.balance = (self.balance + earned).min(compute_bytes(TICK_INTERVAL * 5 / 2));
    }

    /// Increases the rate additively while the latencies of the log and the clients are near their baselines, else cuts it by a quarter.
    fn adjust_rate(&mut self, settings: &ReplicationSettings) {
        let latency =
            std::mem::take(&mut self.latency_sum).checked_div(std::mem::take(&mut self.latency_count));
        let are_clients_slow = self.slow_requests.finish_interval(self.has_transferred);
        let rate = if settings.copy_pacing == CopyPacing::Fixed {
            settings.max_copy_rate
        } else if !std::mem::take(&mut self.has_transferred) {
            if let Some(latency) = latency {
                self.baseline_latency = Some((self.baseline_latency.unwrap_or(latency) * 7 + latency) / 8);
            }
            settings.max_copy_rate
        } else if are_clients_slow
            || latency
                .zip(self.baseline_latency)
                .is_some_and(|(latency, baseline)| latency > baseline * 5 / 4 + LATENCY_TOLERANCE)
        {
            self.rate * 3 / 4
        } else {
            self.rate + settings.max_copy_rate / 8
        };
        self.rate = rate.clamp(settings.min_copy_rate, settings.max_copy_rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mean copy rate in MiB/s. `count_slow` gives the slow requests among 1,000, by interval and rate.
    fn measure_rate(count_slow: impl Fn(u32, Option<u64>) -> u64) -> u64 {
        let settings = ReplicationSettings::new(Default::default(), Vec::new());
        let (mut scheduler, mut rate_sum) = (CopyScheduler::default(), 0);
        for index in 1..=400 {
            let rate = (index > 100).then_some(scheduler.rate >> 20);
            if let Some(rate) = rate {
                scheduler.has_transferred = true;
                rate_sum += rate;
            }
            scheduler.record_requests(1_000, count_slow(index, rate));
            scheduler.refill_balance(RunTime::default() + ADJUSTMENT_INTERVAL * index, &settings);
        }
        rate_sum / 300
    }

    #[test]
    fn a_copy_slows_down_only_if_it_makes_requests_slow() {
        assert_eq!(measure_rate(|_, _| 0), 128);
        assert_eq!(measure_rate(|_, _| 300), 128, "the network alone is slow");
        let rate = measure_rate(|_, rate| if rate > Some(64) { 50 } else { 0 });
        assert!((32..=64).contains(&rate), "the rate is {rate} MiB/s");
        let rate = measure_rate(|index, rate| if rate.is_some() && index % 10 == 0 { 200 } else { 0 });
        assert!(rate <= 40, "one stall per second left a rate of {rate} MiB/s");
    }
}
