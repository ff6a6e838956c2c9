//! Distinguishes a surge of the caller's demand from a fault, which only lowers the capacity.
//!
//! The usual rate is kept per partition. A failover therefore is no surge at the new primary, whereas a key that becomes hot is one.

use rushkv_types::{Duration, Instant};

use super::ClientCore;

/// The interval at which the usual rates are updated, and the number of intervals in their moving average.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const AVERAGED_INTERVAL_COUNT: u64 = 8;
/// The rates are calls per this time, so that an integer resolves the rate of a rarely used partition.
const RATE_UNIT_MS: u64 = 1_000_000;
/// A surge has at least this percentage of the usual rate.
const SURGE_PERCENT: u64 = 130;
/// A sample has at least this duration, and this many actual or expected calls, which bounds the error of random arrivals.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(40);
const MIN_SAMPLE_CALL_COUNT: u64 = 128;
/// A tick that is this late shows a pause of the process. The caller then submits the calls of that time at once.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(100);

/// The calls for one partition.
#[derive(Clone, Copy, Default)]
pub(super) struct PartitionDemand {
    /// The calls since the last update of `usual_rate`.
    pub call_count: u64,
    pub usual_rate: u64,
}

/// The calls for the partitions of which one server is the primary.
#[derive(Default)]
pub(super) struct ServerDemand {
    /// The sum over those partitions.
    pub usual_rate: u64,
    /// The calls of the current sample.
    pub call_count: u64,
    sample_started_at: Instant,
    /// Whether each of the last two samples was above the usual rate.
    are_samples_high: [bool; 2],
}

impl ServerDemand {
    /// Returns whether the demand is above the usual one. A single sample would be so by chance about once in 3,000.
    pub fn is_surge(&self) -> bool {
        self.are_samples_high == [true; 2]
    }

    fn finish_due_sample(&mut self, now: Instant) {
        let duration = now - self.sample_started_at;
        let expected_count = self.usual_rate.saturating_mul(duration.as_millis() as u64) / RATE_UNIT_MS;
        if duration >= MIN_SAMPLE_DURATION && expected_count.max(self.call_count) >= MIN_SAMPLE_CALL_COUNT {
            let is_high = self.call_count * 100 >= expected_count * SURGE_PERCENT;
            self.are_samples_high = [self.are_samples_high[1], is_high];
            (self.call_count, self.sample_started_at) = (0, now);
        }
    }
}

/// The schedule of the samples and updates.
#[derive(Default)]
pub(super) struct DemandSchedule {
    updated_at: Instant,
    /// The number of updates so far that had calls.
    update_count: u64,
    /// No sample ends before this time, so one sample includes both a pause and the calls that it has delayed.
    suspended_until: Instant,
}

impl<Token> ClientCore<Token> {
    /// Ends the due samples and updates the usual rates, in a tick that is late by `tick_delay`.
    pub(super) fn update_demand(&mut self, now: Instant, tick_delay: Duration) {
        let schedule = &mut self.demand_schedule;
        if tick_delay >= MIN_PAUSE_DURATION && !self.partitions.is_empty() {
            schedule.suspended_until = now + tick_delay.min(UPDATE_INTERVAL);
        }
        if now < schedule.suspended_until {
            return;
        }
        self.links.iter_mut().for_each(|link| link.demand.finish_due_sample(now));
        let duration = now - schedule.updated_at;
        if duration < UPDATE_INTERVAL {
            return;
        }
        schedule.updated_at = now;
        schedule.update_count += u64::from(self.partitions.iter().any(|state| state.demand.call_count > 0));
        // The load of a new client counts as a surge until its first whole interval. The one before may have been mostly idle.
        let divisor = schedule.update_count.saturating_sub(1).clamp(1, AVERAGED_INTERVAL_COUNT);
        for state in &mut self.partitions {
            let rate =
                std::mem::take(&mut state.demand.call_count) * RATE_UNIT_MS / duration.as_millis() as u64;
            // A rate that the server does not keep up with never becomes the usual one.
            if let Some(link) = self.links.get_mut(state.server as usize)
                && !link.load.is_shedding
                && (link.queue.is_empty() || !link.load.has_report())
            {
                let usual_rate = (state.demand.usual_rate * (divisor - 1) + rate) / divisor;
                link.demand.usual_rate = link.demand.usual_rate - state.demand.usual_rate + usual_rate;
                state.demand.usual_rate = usual_rate;
            }
        }
    }
}
