//! The measurement of the open-loop requests of one period and one set of partitions.

use std::ops::Range;

use rushkv_check::report::{Measurement, Recorder, RequestLabel, Summary};
use rushkv_types::{Duration, Instant, PartitionId};

use crate::driver::Time;

/// Records the requests that are scheduled in its period while their partition is included.
pub(super) struct Window {
    recorder: Recorder,
    period: Range<Time>,
    included_flags: Vec<bool>,
    partition_counts: Vec<u64>,
    server_counts: Vec<u64>,
    pub pending_count: u64,
}

/// The result of a window.
pub struct WindowResult {
    /// The latencies over time.
    pub measurement: Measurement,
    /// The figures of `measurement`.
    pub summary: Summary,
    /// The longest outage of the reads and of the writes of each partition.
    pub partition_outages: Vec<[Duration; 2]>,
    hottest_partition_count: u64,
    busiest_server_count: u64,
}

impl Window {
    pub fn new(period: Range<Time>, partition_count: u32, has_all_partitions: bool) -> Self {
        let duration = Duration::from_nanos(period.end - period.start);
        Self {
            recorder: Recorder::new(partition_count, Instant(period.start), duration),
            period,
            included_flags: vec![has_all_partitions; partition_count as usize],
            partition_counts: vec![0; partition_count as usize],
            server_counts: Vec::new(),
            pending_count: 0,
        }
    }

    pub fn set_partition_included(&mut self, partition: PartitionId, is_included: bool) {
        self.included_flags[partition] = is_included;
    }

    /// Ends the period after `now`, unless it has ended.
    pub fn end_period(&mut self, now: Time) {
        self.period.end = self.period.end.min(now + 1);
        self.recorder.shorten_period(Instant(self.period.end));
    }

    /// Returns whether the request belongs to the window. If so, its completion must be recorded.
    #[inline]
    pub fn begin_request(&mut self, label: RequestLabel) -> bool {
        let is_included = self.period.contains(&label.scheduled_at.0) && self.included_flags[label.partition];
        if is_included {
            self.recorder.begin_request(label);
            self.pending_count += 1;
        }
        is_included
    }

    #[inline]
    pub fn complete_request(&mut self, label: RequestLabel, now: Time, server_index: Option<u32>) {
        self.recorder.complete_request(label, Instant(now), server_index);
        self.pending_count -= 1;
        self.partition_counts[label.partition] += 1;
        if let Some(index) = server_index.map(|index| index as usize) {
            self.server_counts.resize(self.server_counts.len().max(index + 1), 0);
            self.server_counts[index] += 1;
        }
    }

    pub fn finish_window(self, get_server_name: impl Fn(u32) -> String) -> WindowResult {
        let partition_outages = self.recorder.list_longest_outages();
        let measurement = self.recorder.finish_measurement(get_server_name);
        WindowResult {
            summary: measurement.compute_summary(),
            measurement,
            partition_outages,
            hottest_partition_count: self.partition_counts.into_iter().max().unwrap_or(0),
            busiest_server_count: self.server_counts.into_iter().max().unwrap_or(0),
        }
    }
}

impl WindowResult {
    /// Returns the longest time for which a partition completed no read, or no write.
    pub fn get_longest_outage_ms(&self) -> f64 {
        self.summary.reads.longest_outage.duration_ms.max(self.summary.writes.longest_outage.duration_ms)
    }

    /// Returns the number of requests without a valid reply.
    pub fn count_failures(&self) -> u64 {
        self.summary.reads.failed_count + self.summary.writes.failed_count
    }

    /// Returns the load of the busiest server, relative to the larger of the mean and the hottest partition.
    pub fn compute_imbalance(&self, server_count: usize) -> f64 {
        let mean_count = (self.summary.reads.count + self.summary.writes.count) as f64 / server_count as f64;
        self.busiest_server_count as f64 / mean_count.max(self.hottest_partition_count as f64).max(1.0)
    }
}
