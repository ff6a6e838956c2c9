//! A mergeable, serializable latency histogram.

use std::fmt;

use hdrhistogram::Histogram;
use rushkv_types::Duration;
use serde::{Deserialize, Serialize};

/// Longer latencies, about 19 hours, are recorded as this value.
const MAX_MICROSECONDS: u64 = 1 << 36;

/// Latencies in microseconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "SparseHistogram", try_from = "SparseHistogram")]
pub struct LatencyHistogram(Histogram<u64>);

/// The stored form: each occupied bucket as (microseconds, count).
#[derive(Serialize, Deserialize)]
struct SparseHistogram {
    significant_digits: u8,
    buckets: Vec<(u64, u64)>,
}

/// The percentiles that reports show, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The maximum.
    pub max_ms: f64,
}

impl LatencyHistogram {
    /// Creates a histogram whose values are accurate to `significant_digits` (at most 5) decimal digits.
    pub fn with_precision(significant_digits: u8) -> Self {
        Self(Histogram::new(significant_digits).expect("significant_digits exceeds 5"))
    }

    /// Adds one sample, rounded up to a microsecond.
    #[inline]
    pub fn record_latency(&mut self, latency: Duration) {
        let nanoseconds = u64::try_from(latency.as_nanos()).unwrap_or(u64::MAX);
        self.record_samples(nanoseconds.div_ceil(1000), 1);
    }

    #[inline]
    fn record_samples(&mut self, microseconds: u64, count: u64) {
        self.0.record_n(microseconds.min(MAX_MICROSECONDS), count).expect("the histogram resizes itself");
    }

    /// Adds the samples of `other`.
    pub fn merge_histogram(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// Returns the number of samples.
    pub fn get_sample_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns the percentiles, which are zero without samples.
    pub fn compute_percentiles(&self) -> Percentiles {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0);
        Percentiles { p50_ms, p99_ms, p999_ms, max_ms }
    }

    /// Returns the 99th percentile of the samples without the `excluded_count` highest, in milliseconds.
    pub fn compute_partial_p99(&self, excluded_count: u64) -> f64 {
        let share = 1.0 - excluded_count as f64 / self.0.len().max(1) as f64;
        self.0.value_at_quantile(0.99 * share) as f64 / 1000.0
    }
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self::with_precision(3)
    }
}

impl From<LatencyHistogram> for SparseHistogram {
    fn from(LatencyHistogram(histogram): LatencyHistogram) -> Self {
        let buckets =
            histogram.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        Self { significant_digits: histogram.sigfig(), buckets: buckets.collect() }
    }
}

impl TryFrom<SparseHistogram> for LatencyHistogram {
    type Error = hdrhistogram::CreationError;

    fn try_from(sparse: SparseHistogram) -> Result<Self, Self::Error> {
        let mut histogram = Self(Histogram::new(sparse.significant_digits)?);
        sparse
            .buckets
            .into_iter()
            .for_each(|(microseconds, count)| histogram.record_samples(microseconds, count));
        Ok(histogram)
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, p999_ms, max_ms } = self;
        write!(formatter, "p50 {p50_ms:.3} ms, p99 {p99_ms:.3} ms, p99.9 {p999_ms:.3} ms, max {max_ms:.3} ms")
    }
}
