//! Latency, outage and load measurements, and their text, JSON and HTML forms.
//!
//! Each load generator feeds a [`Recorder`], which yields a [`Measurement`]. Measurements of several threads
//! or machines merge without loss, because they hold histograms rather than percentiles.

mod histogram;
mod html;
mod measurement;
mod recorder;
#[cfg(test)]
mod tests;

pub use histogram::{LatencyHistogram, Percentiles};
pub use html::{Marker, Verdict, render_html};
pub use measurement::{Measurement, Outage, RequestSummary, Summary};
pub use recorder::{FAILURE_LATENCY, Recorder, RequestLabel, SLOW_LATENCY};
