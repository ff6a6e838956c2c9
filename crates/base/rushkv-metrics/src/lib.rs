//! Metrics, and the latency history of a server. This crate does no I/O and reads no clock.
//!
//! Each histogram belongs to one thread, so recording needs no atomic operation. A scrape asks that thread for a
//! [`Report`], and another thread encodes it.

mod histograms;
pub mod history;
mod pause;
mod report;

pub use histograms::{DurationHistogram, LATENCY_TARGET, LatencyCounts, RequestHistograms, RequestKind};
pub use pause::{Pause, PauseDetector};
pub use report::Report;

/// The prefix of every metric name.
const NAMESPACE: &str = "rushkv";
/// Names and labels are constants, so the library rejects one only after a programming error.
const INVALID_METRIC: &str = "a metric has an invalid or duplicate name, or the wrong number of labels";
