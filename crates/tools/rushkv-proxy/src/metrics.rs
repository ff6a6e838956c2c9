//! The metrics of the proxy. A scrape asks each thread for its state, which also shows that the thread runs.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rushkv_client::{CallError, ClientCounters};
use rushkv_commands::{CommandSpec, get_commands};
use rushkv_metrics::{Report, RequestHistograms, RequestKind};

/// What is known of a request when it starts.
#[derive(Clone, Copy)]
pub struct RequestTiming {
    started_at: Instant,
    command_index: u16,
    kind: RequestKind,
}

/// One thread's answer to a scrape.
pub struct ThreadState {
    pub connection_count: usize,
    /// Negative if the thread has closed the connections of others.
    pub used_bytes: isize,
    pub eviction_count: u64,
    pub client_counters: Vec<ClientCounters>,
    /// False while the client of unauthenticated connections has not reached the cluster.
    pub has_routes: bool,
}

/// The metrics that all threads update.
pub struct SharedMetrics {
    latencies: Mutex<RequestHistograms>,
    pub refused_connection_count: AtomicU64,
    shed_count: AtomicU64,
    /// The failed requests that were not applied, and the uncertain ones.
    failure_counts: [AtomicU64; 2],
}

impl SharedMetrics {
    pub fn new() -> Arc<Self> {
        let help = "The time from the start of a request in the proxy to its reply, with all retries.";
        let latencies =
            RequestHistograms::new("proxy_request_latency_seconds", help, |index| get_commands()[index].name);
        let (refused_connection_count, shed_count, failure_counts) = Default::default();
        Arc::new(Self {
            latencies: Mutex::new(latencies),
            refused_connection_count,
            shed_count,
            failure_counts,
        })
    }

    fn lock_latencies(&self) -> std::sync::MutexGuard<'_, RequestHistograms> {
        self.latencies.lock().expect("no thread panics while it records a latency")
    }

    pub fn build_report(
        &self,
        threads: &[ThreadState],
        max_connection_count: usize,
        limit_bytes: usize,
    ) -> Report {
        let mut report = Report::default();
        report.is_ready = threads.iter().all(|thread| thread.has_routes);
        let sum_threads = |get_value: fn(&ThreadState) -> usize| threads.iter().map(get_value).sum::<usize>();
        report.add_gauge(
            "proxy_connections",
            "Open client connections.",
            sum_threads(|each| each.connection_count),
        );
        report.add_gauge("proxy_max_connections", "The limit of client connections.", max_connection_count);
        let help = "The memory that requests and replies hold or have reserved.";
        let used_bytes: isize = threads.iter().map(|thread| thread.used_bytes).sum();
        report.add_gauge("proxy_buffer_bytes", help, used_bytes.max(0) as usize);
        report.add_gauge("proxy_buffer_limit_bytes", "The limit of that memory.", limit_bytes);
        let help = "Connections that were refused at the limit of connections or of open files.";
        report.add_counter("proxy_refused_connections", help, self.refused_connection_count.load(Relaxed));
        report.add_counter(
            "proxy_shed_commands",
            "Commands refused with OVERLOADED.",
            self.shed_count.load(Relaxed),
        );
        let eviction_count = threads.iter().map(|thread| thread.eviction_count).sum();
        report.add_counter(
            "proxy_evicted_connections",
            "Connections that were closed to free memory.",
            eviction_count,
        );
        for (index, (name, help, _)) in ClientCounters::default().list_counts().into_iter().enumerate() {
            let clients = threads.iter().flat_map(|thread| &thread.client_counters);
            let count = clients.map(|counters| counters.list_counts()[index].2).sum();
            report.add_counter(&format!("proxy_{name}"), help, count);
        }
        for (outcome, count) in ["not_applied", "uncertain"].into_iter().zip(&self.failure_counts) {
            let help = "Commands and transactions that got no reply from the cluster.";
            report.add_labeled_counter("proxy_failures", help, &[("outcome", outcome)], count.load(Relaxed));
        }
        rushkv_cli_support::reload::describe_reload(&mut report);
        self.lock_latencies().describe_histograms(&mut report);
        report
    }
}

/// Collects the samples of one thread, so that a whole pipeline needs two clock readings and one lock.
pub struct ThreadMetrics {
    /// `None` unless the metrics are served.
    shared: Option<Arc<SharedMetrics>>,
    /// The clock reading of the current pass over a connection.
    now: Cell<Option<Instant>>,
    answered_requests: RefCell<Vec<RequestTiming>>,
}

impl ThreadMetrics {
    pub fn new(shared: Option<Arc<SharedMetrics>>) -> Self {
        Self { shared, now: Cell::new(None), answered_requests: RefCell::default() }
    }

    fn read_clock(&self) -> Instant {
        let now = self.now.get().unwrap_or_else(Instant::now);
        self.now.set(Some(now));
        now
    }

    pub fn begin_request(&self, spec: &CommandSpec, is_write: bool) -> Option<RequestTiming> {
        self.shared.as_ref()?;
        let (command_index, kind) = (spec.index as u16, RequestKind::new(is_write));
        Some(RequestTiming { started_at: self.read_clock(), command_index, kind })
    }

    pub fn finish_request(&self, timing: Option<RequestTiming>) {
        if let Some(timing) = timing {
            self.answered_requests.borrow_mut().push(timing);
        }
    }

    pub fn count_shed_commands(&self, count: u64) {
        if let Some(shared) = &self.shared {
            shared.shed_count.fetch_add(count, Relaxed);
        }
    }

    pub fn count_failure(&self, error: &CallError) {
        if let Some(shared) = &self.shared {
            shared.failure_counts[usize::from(matches!(error, CallError::Uncertain(_)))]
                .fetch_add(1, Relaxed);
        }
    }

    /// Records the finished requests, and forgets the clock reading. It must be called before a task waits.
    pub fn finish_pass(&self) {
        let mut requests = self.answered_requests.borrow_mut();
        if let Some(shared) = self.shared.as_ref().filter(|_| !requests.is_empty()) {
            let (now, mut latencies) = (self.read_clock(), shared.lock_latencies());
            for timing in requests.drain(..) {
                latencies.record_request(timing.command_index.into(), timing.kind, now - timing.started_at);
            }
        }
        self.now.set(None);
    }
}
