//! Counters, and their Prometheus text format. The event loop owns the counters, so counting needs no
//! atomic operation; a scrape asks the loop for a report.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use crate::clients::Clients;
use crate::peers::Peers;

const BUCKET_BOUNDS_US: [u64; 8] = [100, 250, 500, 1_000, 2_500, 5_000, 20_000, 100_000];

#[derive(Default)]
pub(crate) struct Histogram {
    /// The last bucket has no upper bound.
    bucket_counts: [u64; BUCKET_BOUNDS_US.len() + 1],
    total: Duration,
}

impl Histogram {
    #[inline]
    pub fn record_duration(&mut self, duration: Duration) {
        self.bucket_counts
            [BUCKET_BOUNDS_US.partition_point(|&bound| Duration::from_micros(bound) < duration)] += 1;
        self.total += duration;
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    events: BTreeMap<&'static str, u64>,
    pub turn_durations: Histogram,
    pub peer_received_bytes: u64,
    pub peer_sent_bytes: u64,
}

impl Counters {
    pub fn count_event(&mut self, name: &'static str) {
        *self.events.entry(name).or_default() += 1;
    }

    pub fn build_report(&self, peers: &Peers, clients: &Clients) -> Report {
        let mut report = Report::default();
        report.add_gauge("client_connections", "Open client connections.", clients.get_connection_count());
        report.add_gauge("peer_connections", "Open peer connections.", peers.get_connection_count());
        report.add_counter("peer_rejections", "Peer connections rejected as invalid.", peers.rejected_count);
        report.add_counter("peer_received_bytes", "Bytes read from peers.", self.peer_received_bytes);
        report.add_counter("peer_sent_bytes", "Bytes written to peers.", self.peer_sent_bytes);
        let bounds = BUCKET_BOUNDS_US.into_iter().map(Duration::from_micros).map(Some).chain([None]);
        let Histogram { bucket_counts, total } = self.turn_durations;
        report.add_histogram("turn_duration_seconds", "Event loop turns.", bounds.zip(bucket_counts), total);
        report.add_family("events_total", "counter", "Rare events, by name.");
        for (name, count) in &self.events {
            report.add_sample(format_args!("events_total{{event=\"{name}\"}}"), count);
        }
        report
    }
}

/// A node's readiness and metrics at one moment. Metric names get the prefix `rushkv_`.
#[derive(Debug, Default)]
pub struct Report {
    /// The node can do its work: it has joined the cluster and is not shutting down.
    pub is_ready: bool,
    /// The metrics in the Prometheus text format.
    pub metrics: String,
}

impl Report {
    fn add_family(&mut self, name: &str, kind: &str, help: &str) {
        self.metrics += &format!("# HELP rushkv_{name} {help}\n# TYPE rushkv_{name} {kind}\n");
    }

    fn add_sample(&mut self, name: impl Display, value: impl Display) {
        self.metrics += &format!("rushkv_{name} {value}\n");
    }

    /// Adds a number that can rise and fall.
    pub fn add_gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.add_family(name, "gauge", help);
        self.add_sample(name, value);
    }

    /// Adds a number that only rises. The name gets the suffix `_total`.
    pub fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        let name = format!("{name}_total");
        self.add_family(&name, "counter", help);
        self.add_sample(name, value);
    }

    /// Adds a histogram of durations. Each bucket has its upper bound, `None` for the last, and the number
    /// of samples in that bucket alone. `total` is the sum of all samples.
    pub fn add_histogram(
        &mut self,
        name: &str,
        help: &str,
        buckets: impl Iterator<Item = (Option<Duration>, u64)>,
        total: Duration,
    ) {
        self.add_family(name, "histogram", help);
        let mut cumulative_count = 0;
        for (bound, count) in buckets {
            cumulative_count += count;
            let bound = bound.map_or("+Inf".into(), |bound| bound.as_secs_f64().to_string());
            self.add_sample(format_args!("{name}_bucket{{le=\"{bound}\"}}"), cumulative_count);
        }
        self.add_sample(format_args!("{name}_sum"), total.as_secs_f64());
        self.add_sample(format_args!("{name}_count"), cumulative_count);
    }
}
