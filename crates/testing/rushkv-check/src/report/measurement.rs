//! The mergeable result of a run, and its summary.

use std::collections::BTreeMap;
use std::fmt;

use rushkv_types::{PartitionId, WallTime};
use serde::{Deserialize, Serialize};

use super::histogram::{LatencyHistogram, Percentiles};

/// Measurements whose timelines would need more intervals than this do not belong to one run.
const MAX_INTERVAL_COUNT: u64 = 100_000;

/// A period in which a partition had a request of one kind waiting, and completed none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    /// The length.
    pub duration_ms: f64,
    /// The start, from the start of the measurement.
    pub start_s: f64,
    /// The partition.
    pub partition: PartitionId,
}

/// The totals of reads, or of writes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RequestTotals {
    pub latency: LatencyHistogram,
    pub slow_count: u64,
    pub failed_count: u64,
    pub longest_outage: Outage,
}

/// One step of the timeline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Interval {
    /// The latencies of the reads and of the writes that were scheduled in the interval.
    pub latencies: [LatencyHistogram; 2],
    /// The number of requests that succeeded in the interval.
    pub completed_count: u64,
    /// The number of requests that were scheduled in the interval and failed.
    #[serde(default)]
    pub failed_count: u64,
    /// The longest outage of reads, and of writes, that began in the interval.
    pub longest_outages_us: [u64; 2],
}

impl Default for Interval {
    fn default() -> Self {
        Self {
            latencies: [1, 1].map(LatencyHistogram::with_precision),
            completed_count: 0,
            failed_count: 0,
            longest_outages_us: [0; 2],
        }
    }
}

/// Everything that one or more recorders observed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurement {
    /// The start of the measured period. It aligns the timelines of different machines.
    pub start_time: WallTime,
    pub(super) duration_ms: u64,
    pub(super) interval_ms: u64,
    /// Reads, then writes.
    pub(super) totals: [RequestTotals; 2],
    pub(super) timeline: Vec<Interval>,
    /// The first 30,000 outages of 100 ms or more of each recorder. They show which partitions a fault has stopped.
    #[serde(default)]
    pub(super) long_outages: Vec<Outage>,
    /// The successful reads and writes of each server.
    pub(super) server_counts: BTreeMap<String, [u64; 2]>,
}

/// The figures of reads, or of writes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestSummary {
    /// The number of requests.
    pub count: u64,
    /// The number of requests without a valid reply.
    pub failed_count: u64,
    /// The number of requests that failed or took longer than 5 ms.
    pub over_5ms_count: u64,
    /// The latency from the scheduled send time.
    #[serde(flatten)]
    pub latency: Percentiles,
    /// The 99th percentile of the requests that did not fail.
    #[serde(default)]
    pub admitted_p99_ms: f64,
    /// The longest outage of any partition.
    pub longest_outage: Outage,
}

/// The figures of a run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// The length of the measured period.
    pub duration_s: f64,
    /// The rate of scheduled requests.
    pub offered_ops_per_s: f64,
    /// The rate of requests that succeeded before the end of the period.
    pub achieved_ops_per_s: f64,
    /// The reads.
    pub reads: RequestSummary,
    /// The writes.
    pub writes: RequestSummary,
}

impl Measurement {
    /// Adds the servers that answered no request, so that they count in the mean load.
    pub fn include_servers(&mut self, names: impl Iterator<Item = String>) {
        names.for_each(|name| _ = self.server_counts.entry(name).or_default());
    }

    /// Adds a measurement of the same run. Returns an error if the timelines cannot be aligned.
    pub fn merge_measurement(&mut self, mut other: Self) -> Result<(), String> {
        if other.start_time < self.start_time {
            std::mem::swap(self, &mut other);
        }
        if other.interval_ms != self.interval_ms || self.interval_ms == 0 {
            let (first, second) = (self.interval_ms, other.interval_ms);
            return Err(format!("timeline intervals of {first} ms and {second} ms do not match"));
        }
        let offset_ms = other.start_time - self.start_time;
        if offset_ms > self.duration_ms || offset_ms / self.interval_ms > MAX_INTERVAL_COUNT {
            return Err(format!("the runs do not overlap: their start times differ by {offset_ms} ms"));
        }
        self.duration_ms = self.duration_ms.max(other.duration_ms.saturating_add(offset_ms));
        let first_index = ((offset_ms + self.interval_ms / 2) / self.interval_ms) as usize;
        self.timeline
            .resize_with(self.timeline.len().max(first_index + other.timeline.len()), Interval::default);
        for (interval, addition) in self.timeline[first_index..].iter_mut().zip(&other.timeline) {
            interval.completed_count += addition.completed_count;
            interval.failed_count += addition.failed_count;
            for (latency, addition) in interval.latencies.iter_mut().zip(&addition.latencies) {
                latency.merge_histogram(addition);
            }
            for (outage, addition) in interval.longest_outages_us.iter_mut().zip(addition.longest_outages_us)
            {
                *outage = addition.max(*outage);
            }
        }
        for (totals, addition) in self.totals.iter_mut().zip(other.totals) {
            totals.latency.merge_histogram(&addition.latency);
            totals.slow_count += addition.slow_count;
            totals.failed_count += addition.failed_count;
            if addition.longest_outage.duration_ms > totals.longest_outage.duration_ms {
                totals.longest_outage = addition.longest_outage;
                totals.longest_outage.start_s += offset_ms as f64 / 1000.0;
            }
        }
        let shift_outage =
            |outage: Outage| Outage { start_s: outage.start_s + offset_ms as f64 / 1000.0, ..outage };
        self.long_outages.extend(other.long_outages.into_iter().map(shift_outage));
        for (server, [read_count, write_count]) in other.server_counts {
            let counts = self.server_counts.entry(server).or_default();
            *counts = [counts[0] + read_count, counts[1] + write_count];
        }
        Ok(())
    }

    /// Returns the figures of each interval as CSV. The latencies are accurate to one significant digit.
    pub fn format_timeline(&self) -> String {
        let mut text = "time_ms,ops_per_s,read_p50_ms,read_p99_ms,read_max_ms,read_outage_ms,\
            write_p50_ms,write_p99_ms,write_max_ms,write_outage_ms,failed_count\n"
            .to_owned();
        for (interval, index) in self.timeline.iter().zip(0..) {
            let time_ms = self.start_time + index * self.interval_ms;
            text += &format!("{time_ms},{}", interval.completed_count * 1000 / self.interval_ms.max(1));
            for (latency, outage_us) in interval.latencies.iter().zip(interval.longest_outages_us) {
                let Percentiles { p50_ms, p99_ms, max_ms, .. } = latency.compute_percentiles();
                text += &format!(",{p50_ms},{p99_ms},{max_ms},{}", outage_us as f64 / 1000.0);
            }
            text += &format!(",{}\n", interval.failed_count);
        }
        text
    }

    /// Returns the figures of the whole period.
    pub fn compute_summary(&self) -> Summary {
        let [reads, writes] = self.totals.each_ref().map(|totals| RequestSummary {
            count: totals.latency.get_sample_count(),
            failed_count: totals.failed_count,
            over_5ms_count: totals.slow_count,
            latency: totals.latency.compute_percentiles(),
            admitted_p99_ms: totals.latency.compute_partial_p99(totals.failed_count),
            longest_outage: totals.longest_outage,
        });
        let duration_s = self.duration_ms.max(1) as f64 / 1000.0;
        let completed_count: u64 = self.timeline.iter().map(|interval| interval.completed_count).sum();
        Summary {
            duration_s,
            offered_ops_per_s: ((reads.count + writes.count) as f64 / duration_s).round(),
            achieved_ops_per_s: (completed_count as f64 / duration_s).round(),
            reads,
            writes,
        }
    }
}

impl Summary {
    /// Returns the column names and the rows of the table of reads and writes.
    pub(super) fn build_table(&self) -> [[String; 9]; 3] {
        let build_row = |name: &str, summary: &RequestSummary| {
            let Percentiles { p50_ms, p99_ms, p999_ms, max_ms } = summary.latency;
            let Outage { duration_ms, start_s, partition } = summary.longest_outage;
            let [p50, p99, p999, max] = [p50_ms, p99_ms, p999_ms, max_ms].map(|value| format!("{value:.3}"));
            let [count, slow, failed] =
                [summary.count, summary.over_5ms_count, summary.failed_count].map(|count| count.to_string());
            let outage = format!("{duration_ms:.1} ms (partition {partition} at {start_s:.2} s)");
            [name.to_owned(), count, p50, p99, p999, max, slow, failed, outage]
        };
        let header =
            ["", "count", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "over 5 ms", "failed", "longest outage"];
        [header.map(str::to_owned), build_row("reads", &self.reads), build_row("writes", &self.writes)]
    }

    pub(super) fn describe_rates(&self) -> String {
        let Self { duration_s, offered_ops_per_s, achieved_ops_per_s, .. } = self;
        format!("{achieved_ops_per_s} of {offered_ops_per_s} offered ops/s succeeded within {duration_s} s")
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.describe_rates())?;
        for [name, figures @ .., outage] in self.build_table() {
            write!(formatter, "\n{name:6}")?;
            figures.iter().try_for_each(|figure| write!(formatter, " {figure:>10}"))?;
            write!(formatter, "  {outage}")?;
        }
        Ok(())
    }
}
