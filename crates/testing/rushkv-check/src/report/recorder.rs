//! Records the requests of one open-loop generator.
//!
//! An outage runs from the moment a partition has a request waiting, or from its last success if that is
//! later, to its next success. Idle time is excluded, so the figure is meaningful at a low rate per
//! partition. A failed request does not end an outage.

use rushkv_types::{Duration, Instant, PartitionId};

use super::measurement::{Interval, Measurement, Outage};

/// Requests that take longer than this are counted separately.
pub const SLOW_LATENCY: Duration = Duration::from_millis(5);
/// The least latency that is recorded for a failed request, so that failing fast improves no percentile.
pub const FAILURE_LATENCY: Duration = Duration::from_secs(10);

const MIN_INTERVAL_MS: u64 = 50;
const MAX_INTERVAL_COUNT: u64 = 600;
/// The bounds of [`Measurement::long_outages`].
const LONG_OUTAGE: Duration = Duration::from_millis(100);
const MAX_LONG_OUTAGE_COUNT: usize = 30_000;

/// What a [`Recorder`] needs to know about a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestLabel {
    /// The partition of the request's keys.
    pub partition: PartitionId,
    /// Whether it is a write.
    pub is_write: bool,
    /// The time at which it should have been sent.
    pub scheduled_at: Instant,
}

/// The waiting reads, or the waiting writes, of one partition.
#[derive(Clone, Copy, Default)]
struct WaitState {
    waiting_since: Instant,
    waiting_count: u32,
    has_failed: bool,
    longest_outage: Duration,
}

/// Accumulates a [`Measurement`]. It ignores requests that are scheduled outside the measured period.
pub struct Recorder {
    start: Instant,
    end: Instant,
    measurement: Measurement,
    wait_states: Vec<[WaitState; 2]>,
    longest_outages: [Duration; 2],
    server_counts: Vec<[u64; 2]>,
}

impl Recorder {
    /// Creates a recorder for the period of `duration` from `start`.
    pub fn new(partition_count: u32, start: Instant, duration: Duration) -> Self {
        let duration_ms = duration.as_nanos().div_ceil(1_000_000) as u64;
        let interval_ms = duration_ms.div_ceil(MAX_INTERVAL_COUNT).max(1).next_multiple_of(MIN_INTERVAL_MS);
        let timeline = vec![Interval::default(); duration_ms.div_ceil(interval_ms) as usize];
        Self {
            start,
            end: start + duration,
            measurement: Measurement { duration_ms, interval_ms, timeline, ..Measurement::default() },
            wait_states: vec![Default::default(); partition_count as usize],
            longest_outages: [Duration::ZERO; 2],
            server_counts: Vec::new(),
        }
    }

    /// Ends the period at `end` if that is earlier. No request from `end` on may have begun.
    pub fn shorten_period(&mut self, end: Instant) {
        self.end = self.end.min(end.max(self.start));
        let measurement = &mut self.measurement;
        measurement.duration_ms = (self.end - self.start).as_nanos().div_ceil(1_000_000) as u64;
        measurement.timeline.truncate(measurement.duration_ms.div_ceil(measurement.interval_ms) as usize);
    }

    /// Returns the longest outage of the reads and of the writes of each partition.
    pub fn list_longest_outages(&self) -> Vec<[Duration; 2]> {
        self.wait_states.iter().map(|states| states.map(|state| state.longest_outage)).collect()
    }

    /// Records that a request is waiting. Requests must begin in the order of their scheduled times.
    #[inline]
    pub fn begin_request(&mut self, label: RequestLabel) {
        if !(self.start..self.end).contains(&label.scheduled_at) {
            return;
        }
        let state = &mut self.wait_states[label.partition][usize::from(label.is_write)];
        if state.waiting_count == 0 && !state.has_failed {
            state.waiting_since = state.waiting_since.max(label.scheduled_at);
        }
        state.waiting_count += 1;
    }

    /// Records the end of a request. `server_index` is the server that gave a valid reply, or `None` if the
    /// request failed.
    #[inline]
    pub fn complete_request(&mut self, label: RequestLabel, now: Instant, server_index: Option<u32>) {
        let kind_index = usize::from(label.is_write);
        if server_index.is_some()
            && let Some(interval) = self.find_interval(now)
        {
            interval.completed_count += 1;
        }
        let latency =
            (now - label.scheduled_at).max(server_index.map_or(FAILURE_LATENCY, |_| Duration::ZERO));
        let Some(interval) = self.find_interval(label.scheduled_at) else { return };
        interval.latencies[kind_index].record_latency(latency);
        interval.failed_count += u64::from(server_index.is_none());
        let totals = &mut self.measurement.totals[kind_index];
        totals.latency.record_latency(latency);
        totals.slow_count += u64::from(latency > SLOW_LATENCY);
        let state = &mut self.wait_states[label.partition][kind_index];
        let outage = now - state.waiting_since;
        let start_index = (state.waiting_since.0 - self.start.0) / (self.measurement.interval_ms * 1_000_000);
        if let Some(interval) = self.measurement.timeline.get_mut(start_index as usize) {
            let longest_us = &mut interval.longest_outages_us[kind_index];
            *longest_us = (outage.as_micros() as u64).max(*longest_us);
        }
        let describe_outage = || Outage {
            duration_ms: outage.as_micros() as f64 / 1e3,
            start_s: (state.waiting_since - self.start).as_millis() as f64 / 1e3,
            partition: label.partition,
        };
        if outage > self.longest_outages[kind_index] {
            self.longest_outages[kind_index] = outage;
            totals.longest_outage = describe_outage();
        }
        if outage >= LONG_OUTAGE && self.measurement.long_outages.len() < MAX_LONG_OUTAGE_COUNT {
            self.measurement.long_outages.push(describe_outage());
        }
        state.longest_outage = state.longest_outage.max(outage);
        state.waiting_count -= 1;
        state.has_failed = server_index.is_none();
        let Some(server_index) = server_index.map(|index| index as usize) else {
            totals.failed_count += 1;
            return;
        };
        state.waiting_since = now;
        if server_index >= self.server_counts.len() {
            self.server_counts.resize(server_index + 1, [0; 2]);
        }
        self.server_counts[server_index][kind_index] += 1;
    }

    #[inline]
    fn find_interval(&mut self, time: Instant) -> Option<&mut Interval> {
        let interval_ns = self.measurement.interval_ms * 1_000_000;
        let index = (self.start..self.end).contains(&time).then(|| (time.0 - self.start.0) / interval_ns)?;
        self.measurement.timeline.get_mut(index as usize)
    }

    /// Returns the measurement, with a `start_time` of 0. Every request must have completed.
    pub fn finish_measurement(mut self, get_server_name: impl Fn(u32) -> String) -> Measurement {
        let used_servers = self.server_counts.into_iter().zip(0..).filter(|(counts, _)| *counts != [0; 2]);
        self.measurement.server_counts =
            used_servers.map(|(counts, index)| (get_server_name(index), counts)).collect();
        self.measurement
    }
}
