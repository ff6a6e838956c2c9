//! Histograms of durations that one thread records.

use prometheus::core::Metric;
use prometheus::local::LocalHistogram;
use prometheus::{Histogram, HistogramOpts};
use rushkv_types::Duration;
use serde::{Deserialize, Serialize};

use crate::report::build_options;
use crate::{INVALID_METRIC, Report};

/// The target for the p99 of reads and of writes.
pub const LATENCY_TARGET: Duration = Duration::from_millis(5);

/// The upper bounds of the buckets of request latency. One of them is [`LATENCY_TARGET`].
const LATENCY_BOUNDS_US: [u64; 19] = [
    100, 250, 500, 1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 7_500, 10_000, 25_000, 50_000, 100_000, 250_000,
    500_000, 1_000_000, 2_500_000, 10_000_000,
];

/// Converts with one rounding, so that a bound prints as its decimal value and a duration equal to it falls below it.
#[inline]
fn convert_to_seconds(duration: Duration) -> f64 {
    duration.as_nanos() as i64 as f64 / 1e9
}

/// One series of a histogram.
pub struct DurationHistogram {
    local: LocalHistogram,
    shared: Histogram,
}

impl DurationHistogram {
    /// Creates a histogram whose buckets end at `bounds_us`, in microseconds.
    pub fn new(name: &str, help: &str, labels: &[(&str, &str)], bounds_us: &[u64]) -> Self {
        let bounds = bounds_us.iter().map(|&bound| convert_to_seconds(Duration::from_micros(bound)));
        let options = HistogramOpts::from(build_options(name, help, labels)).buckets(bounds.collect());
        let shared = Histogram::with_opts(options).expect(INVALID_METRIC);
        Self { local: shared.local(), shared }
    }

    /// Adds a sample.
    #[inline]
    pub fn record_duration(&self, duration: Duration) {
        self.local.observe(convert_to_seconds(duration));
    }

    /// Adds the histogram to `report`.
    pub fn describe_histogram(&self, report: &mut Report) {
        self.local.flush();
        report.add_collector(self.shared.clone());
    }
}

/// Whether a request may change data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// No command of the request is a write command.
    Read,
    /// At least one is.
    Write,
}

impl RequestKind {
    /// Both kinds, in the order of their indexes.
    pub const ALL: [Self; 2] = [Self::Read, Self::Write];

    /// Returns the kind of a request.
    #[inline]
    pub fn new(is_write: bool) -> Self {
        Self::ALL[usize::from(is_write)]
    }

    /// Returns the value of the label `kind`.
    pub fn get_name(self) -> &'static str {
        ["read", "write"][self as usize]
    }
}

/// Request latency by command and kind. A series appears with its first request.
pub struct RequestHistograms {
    name: &'static str,
    help: &'static str,
    get_command_name: fn(usize) -> &'static str,
    /// Indexed by command, then by kind.
    series: Vec<[Option<DurationHistogram>; 2]>,
}

impl RequestHistograms {
    /// Creates the metric `name`. `get_command_name` maps the index of a command to its label.
    pub fn new(name: &'static str, help: &'static str, get_command_name: fn(usize) -> &'static str) -> Self {
        Self { name, help, get_command_name, series: Vec::new() }
    }

    /// Adds a sample.
    #[inline]
    pub fn record_request(&mut self, command_index: usize, kind: RequestKind, latency: Duration) {
        match self.series.get(command_index).and_then(|series| series[kind as usize].as_ref()) {
            Some(histogram) => histogram.record_duration(latency),
            None => self.add_series(command_index, kind).record_duration(latency),
        }
    }

    #[cold]
    fn add_series(&mut self, command_index: usize, kind: RequestKind) -> &DurationHistogram {
        self.series.resize_with(self.series.len().max(command_index + 1), Default::default);
        let labels = [("command", (self.get_command_name)(command_index)), ("kind", kind.get_name())];
        let histogram = DurationHistogram::new(self.name, self.help, &labels, &LATENCY_BOUNDS_US);
        self.series[command_index][kind as usize].insert(histogram)
    }

    /// Returns the samples of all commands of `kind`.
    pub fn count_latencies(&self, kind: RequestKind) -> LatencyCounts {
        let mut totals = LatencyCounts::default();
        for histogram in self.series.iter().filter_map(|series| series[kind as usize].as_ref()) {
            histogram.local.flush();
            let metric = histogram.shared.metric();
            let histogram = metric.get_histogram();
            let cumulative_counts = histogram.get_bucket().iter().map(|bucket| bucket.cumulative_count());
            let mut previous_count = 0;
            for (total, count) in
                totals.0.iter_mut().zip(cumulative_counts.chain([histogram.get_sample_count()]))
            {
                *total += count - std::mem::replace(&mut previous_count, count);
            }
        }
        totals
    }

    /// Adds every series to `report`.
    pub fn describe_histograms(&self, report: &mut Report) {
        self.series.iter().flatten().flatten().for_each(|histogram| histogram.describe_histogram(report));
    }
}

/// The number of requests in each bucket of [`RequestHistograms`]. The last bucket has no upper bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyCounts([u64; LATENCY_BOUNDS_US.len() + 1]);

impl LatencyCounts {
    /// Adds the requests of `other`.
    pub fn add_counts(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, other)| *count = count.saturating_add(other));
    }

    /// Returns the requests that were added after `earlier` was taken.
    pub fn subtract_counts(&self, earlier: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] - earlier.0[index]))
    }

    /// Returns the number of requests.
    pub fn get_request_count(&self) -> u64 {
        self.0.iter().copied().fold(0, u64::saturating_add)
    }

    /// Returns the p99, or `None` without requests. Like Prometheus, it interpolates linearly within a bucket. The
    /// result exceeds [`LATENCY_TARGET`] exactly if more than 1% of the requests do.
    pub fn estimate_p99(&self) -> Option<Duration> {
        let request_count = self.get_request_count();
        let mut rank = u128::from(request_count) * 99;
        let mut lower_us = 0;
        for (count, upper_us) in self.0.into_iter().zip(LATENCY_BOUNDS_US) {
            let weight = u128::from(count) * 100;
            if count > 0 && rank <= weight {
                let offset_us = (u128::from(upper_us - lower_us) * rank).div_ceil(weight);
                return Some(Duration::from_micros(lower_us + offset_us as u64));
            }
            (rank, lower_us) = (rank - weight, upper_us);
        }
        (request_count > 0).then_some(Duration::from_micros(lower_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_reads(samples: &[(usize, u64)]) -> RequestHistograms {
        let mut histograms =
            RequestHistograms::new("latency_seconds", "Latency.", |index| ["get", "hget"][index]);
        for (index, &(count, latency_us)) in samples.iter().enumerate() {
            for _ in 0..count {
                histograms.record_request(index % 2, RequestKind::Read, Duration::from_micros(latency_us));
            }
        }
        histograms
    }

    #[test]
    fn p99_exceeds_the_target_exactly_if_one_percent_of_the_requests_do() {
        for (samples, expected_us) in [
            (&[][..], None),
            (&[(100, 50)], Some(99)),
            (&[(990, 5_000), (10, 5_001)], Some(5_000)),
            (&[(989, 5_000), (11, 5_001)], Some(5_228)),
            (&[(1, 60_000_000)], Some(10_000_000)),
        ] {
            let counts = record_reads(samples).count_latencies(RequestKind::Read);
            assert_eq!(counts.estimate_p99(), expected_us.map(Duration::from_micros), "{samples:?}");
        }
    }

    #[test]
    fn report_has_one_series_per_used_command() {
        let mut report = Report::default();
        record_reads(&[(3, 5_000), (2, 5_001)]).describe_histograms(&mut report);
        let text = report.encode_metrics();
        for expected in [
            "rushkv_latency_seconds_bucket{command=\"get\",kind=\"read\",le=\"0.005\"} 3\n",
            "rushkv_latency_seconds_bucket{command=\"hget\",kind=\"read\",le=\"0.005\"} 0\n",
            "rushkv_latency_seconds_count{command=\"hget\",kind=\"read\"} 2\n",
        ] {
            assert!(text.contains(expected), "{text}");
        }
        assert!(!text.contains("write"), "{text}");
    }
}
