//! The metrics of one process at one moment.

use prometheus::core::Collector;
use prometheus::{Counter, Gauge, IntCounter, IntGauge, Opts, Registry, TextEncoder};

use crate::{INVALID_METRIC, NAMESPACE};

type DeferredSection = Box<dyn FnOnce(&mut Report) + Send>;

/// The readiness and the metrics of a process. Metric names get the prefix `rushkv_`.
#[derive(Default)]
pub struct Report {
    /// The process can do its work.
    pub is_ready: bool,
    collectors: Vec<Box<dyn Collector>>,
    deferred_sections: Vec<DeferredSection>,
}

/// Returns the description of a metric.
pub(crate) fn build_options(name: &str, help: &str, labels: &[(&str, &str)]) -> Opts {
    let options = Opts::new(name, help).namespace(NAMESPACE);
    labels.iter().fold(options, |options, &(name, value)| options.const_label(name, value))
}

impl Report {
    /// Adds a number that can rise and fall.
    pub fn add_gauge(&mut self, name: &str, help: &str, value: impl TryInto<i64>) {
        self.add_labeled_gauge(name, help, &[], value);
    }

    /// Adds one series of a gauge.
    pub fn add_labeled_gauge(
        &mut self,
        name: &str,
        help: &str,
        labels: &[(&str, &str)],
        value: impl TryInto<i64>,
    ) {
        let gauge = IntGauge::with_opts(build_options(name, help, labels)).expect(INVALID_METRIC);
        gauge.set(value.try_into().unwrap_or(i64::MAX));
        self.add_collector(gauge);
    }

    /// Adds a time that can rise and fall. The name gets the suffix `_seconds`.
    pub fn add_duration_gauge(&mut self, name: &str, help: &str, value: std::time::Duration) {
        let gauge =
            Gauge::with_opts(build_options(&format!("{name}_seconds"), help, &[])).expect(INVALID_METRIC);
        gauge.set(value.as_secs_f64());
        self.add_collector(gauge);
    }

    /// Adds a number that only rises. The name gets the suffix `_total`.
    pub fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        self.add_labeled_counter(name, help, &[], value);
    }

    /// Adds one series of a counter. The name gets the suffix `_total`.
    pub fn add_labeled_counter(&mut self, name: &str, help: &str, labels: &[(&str, &str)], value: u64) {
        let options = build_options(&format!("{name}_total"), help, labels);
        let counter = IntCounter::with_opts(options).expect(INVALID_METRIC);
        counter.inc_by(value);
        self.add_collector(counter);
    }

    /// Adds one series of a counter of time. The name gets the suffix `_seconds_total`.
    pub fn add_labeled_duration(
        &mut self,
        name: &str,
        help: &str,
        labels: &[(&str, &str)],
        value: std::time::Duration,
    ) {
        let counter = Counter::with_opts(build_options(&format!("{name}_seconds_total"), help, labels))
            .expect(INVALID_METRIC);
        counter.inc_by(value.as_secs_f64());
        self.add_collector(counter);
    }

    /// Runs `add_metrics` in [`Self::encode_metrics`], so that slow or blocking work stays off the event loop.
    pub fn defer_metrics(&mut self, add_metrics: impl FnOnce(&mut Self) + Send + 'static) {
        self.deferred_sections.push(Box::new(add_metrics));
    }

    pub(crate) fn add_collector(&mut self, collector: impl Collector + 'static) {
        self.collectors.push(Box::new(collector));
    }

    /// Returns the metrics in the Prometheus text format.
    pub fn encode_metrics(mut self) -> String {
        while let Some(add_metrics) = self.deferred_sections.pop() {
            add_metrics(&mut self);
        }
        let version = [("version", env!("CARGO_PKG_VERSION"))];
        self.add_labeled_gauge("build_info", "Always 1. The label is the version of RushKV.", &version, 1);
        self.add_gauge("ready", "1 if /ready answers 200.", self.is_ready);
        let registry = Registry::new();
        self.collectors.into_iter().for_each(|collector| registry.register(collector).expect(INVALID_METRIC));
        TextEncoder::new().encode_to_string(&registry.gather()).expect(INVALID_METRIC)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_of_one_metric_share_a_header_and_labels_are_escaped() {
        let mut report = Report::default();
        report.add_labeled_counter("events", "Events.", &[("event", "a")], 1);
        report
            .defer_metrics(|report| report.add_labeled_counter("events", "Events.", &[("event", "b\"")], 2));
        let expected = "# HELP rushkv_events_total Events.\n# TYPE rushkv_events_total counter\n\
            rushkv_events_total{event=\"a\"} 1\nrushkv_events_total{event=\"b\\\"\"} 2\n";
        let text = report.encode_metrics();
        assert!(text.contains(expected), "{text}");
    }
}
