//! Admission and rate control for the snapshot copies that one server sends and receives.

use rushkv_types::Duration;
use rushkv_types::driver::JobLane;

use crate::clock::RunTime;
use crate::settings::TICK_INTERVAL;
use crate::{CopyPacing, ReplicationSettings};

/// Copies hold slots according to their size: many small ones run at once, but few large ones.
const LARGE_COPY_BYTES: u64 = 4 << 20;
const LARGE_COPY_SLOTS: u32 = 16;
pub(crate) const SENDER_SLOTS: u32 = 32;
pub(crate) const RECEIVER_SLOTS: u32 = 64;
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
/// On a fast disk, a quarter of the log latency is less than its noise. See `journal/copy-pacing.md`.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(1);
/// The number of chunks that may be requested but not yet received.
pub(crate) const WINDOW_CHUNKS: u64 = 8;
/// The same for an urgent copy. On saturated cores, a round trip includes two waits for the scheduler.
const URGENT_WINDOW_CHUNKS: u64 = 32;
/// Either side abandons a copy after this long without a message from the other.
pub(crate) const COPY_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn get_window_chunks(is_urgent: bool) -> u64 {
    if is_urgent { URGENT_WINDOW_CHUNKS } else { WINDOW_CHUNKS }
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
    pub last_attempt: u64,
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
}

impl CopyScheduler {
    pub fn record_log_latency(&mut self, latency: Duration) {
        self.latency_sum += latency;
        self.latency_count += 1;
    }

    /// Charges a transfer to the rate limit, and returns whether it may start now.
    pub fn acquire_bandwidth(&mut self, byte_count: usize, is_urgent: bool) -> bool {
        let is_allowed = is_urgent || self.balance > 0;
        if is_allowed && !is_urgent {
            self.balance -= byte_count as i64;
        }
        self.has_transferred |= is_allowed;
        is_allowed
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

    /// Increases the rate additively while the log latency is near its baseline, else cuts it by a quarter.
    fn adjust_rate(&mut self, settings: &ReplicationSettings) {
        let latency =
            std::mem::take(&mut self.latency_sum).checked_div(std::mem::take(&mut self.latency_count));
        let rate = if settings.copy_pacing == CopyPacing::Fixed {
            settings.max_copy_rate
        } else if !std::mem::take(&mut self.has_transferred) {
            if let Some(latency) = latency {
                self.baseline_latency = Some((self.baseline_latency.unwrap_or(latency) * 7 + latency) / 8);
            }
            settings.max_copy_rate
        } else if latency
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
