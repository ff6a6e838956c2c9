//! The metrics of the event loop. The loop owns them, so counting needs no atomic operation; a scrape asks the loop
//! for a report.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use rushkv_metrics::{DurationHistogram, PauseDetector, Report};
use rushkv_types::driver::SyncedWrite;
use rushkv_types::{Duration, Instant};

use crate::clients::Clients;
use crate::peers::Peers;
use crate::system::read_clock;

const TURN_BOUNDS_US: [u64; 8] = [100, 250, 500, 1_000, 2_500, 5_000, 20_000, 100_000];
const PAUSE_BOUNDS_US: [u64; 5] = [50_000, 100_000, 250_000, 1_000_000, 10_000_000];
const LOG_WRITE_BOUNDS_US: [u64; 9] = [250, 500, 1_000, 2_000, 3_000, 5_000, 20_000, 100_000, 1_000_000];

/// The durations of log writes, which finish on the log thread or on the event loop.
pub(crate) struct LogWriteTimer {
    durations: Mutex<DurationHistogram>,
    longest_duration_us: AtomicU64,
}

impl LogWriteTimer {
    /// Returns `write` with a completion that records its duration.
    pub fn time_write(self: &Arc<Self>, write: SyncedWrite) -> SyncedWrite {
        let (timer, started_at, finish) = (self.clone(), read_clock(), write.finish);
        let finish = Box::new(move |bytes, result| {
            let duration = read_clock() - started_at;
            timer.lock_durations().record_duration(duration);
            timer.longest_duration_us.fetch_max(duration.as_micros() as u64, Relaxed);
            finish(bytes, result)
        });
        SyncedWrite { finish, ..write }
    }

    /// Returns the longest duration since the previous call.
    pub fn take_longest_duration(&self) -> Duration {
        Duration::from_micros(self.longest_duration_us.swap(0, Relaxed))
    }

    fn lock_durations(&self) -> std::sync::MutexGuard<'_, DurationHistogram> {
        self.durations.lock().expect("no thread panics while it records a duration")
    }
}

pub(crate) struct Counters {
    events: BTreeMap<&'static str, u64>,
    pause_detector: PauseDetector,
    turn_durations: DurationHistogram,
    pause_durations: DurationHistogram,
    pub log_writes: Arc<LogWriteTimer>,
    pub peer_received_bytes: u64,
    pub peer_sent_bytes: u64,
    pub transfer_count: u64,
}

impl Default for Counters {
    fn default() -> Self {
        let create_histogram = |name, help, bounds_us| DurationHistogram::new(name, help, &[], bounds_us);
        let pause_help = "Slow turns, and periods in which the process was frozen or had no core.";
        let log_write_durations =
            create_histogram("log_write_seconds", "Log writes, with their sync.", &LOG_WRITE_BOUNDS_US[..]);
        Self {
            events: BTreeMap::new(),
            pause_detector: PauseDetector::default(),
            turn_durations: create_histogram("turn_duration_seconds", "Event loop turns.", &TURN_BOUNDS_US),
            pause_durations: create_histogram("pause_seconds", pause_help, &PAUSE_BOUNDS_US),
            log_writes: Arc::new(LogWriteTimer {
                durations: Mutex::new(log_write_durations),
                longest_duration_us: AtomicU64::new(0),
            }),
            peer_received_bytes: 0,
            peer_sent_bytes: 0,
            transfer_count: 0,
        }
    }
}

impl Counters {
    pub fn count_event(&mut self, name: &'static str) {
        *self.events.entry(name).or_default() += 1;
    }

    /// Records a turn, and logs it if it was late or slow. The next one is due at `deadline`.
    pub fn record_turn(&mut self, started_at: Instant, duration: Duration, deadline: Instant) {
        self.turn_durations.record_duration(duration);
        if let Some(pause) = self.pause_detector.begin_turn(started_at) {
            self.pause_durations.record_duration(pause.duration);
            let duration_ms = pause.duration.as_millis() as u64;
            tracing::warn!(duration_ms, "the process was paused: it was frozen, swapped out or had no core");
        }
        if self.pause_detector.finish_turn(started_at, started_at + duration, deadline).is_some() {
            self.pause_durations.record_duration(duration);
            self.count_event("runtime_slow_turn");
            let duration_ms = duration.as_millis() as u64;
            tracing::warn!(duration_ms, "an event loop turn was slow, or the process was paused during it");
        }
    }

    pub fn build_report(&self, peers: &Peers, clients: &Clients) -> Report {
        let mut report = Report::default();
        report.add_gauge("client_connections", "Open client connections.", clients.get_connection_count());
        report.add_gauge("peer_connections", "Open peer connections.", peers.get_connection_count());
        report.add_counter("peer_rejections", "Peer connections rejected as invalid.", peers.rejected_count);
        report.add_counter("peer_received_bytes", "Bytes read from peers.", self.peer_received_bytes);
        report.add_counter("peer_sent_bytes", "Bytes written to peers.", self.peer_sent_bytes);
        report.add_counter(
            "io_thread_transfers",
            "Client reads and writes of I/O threads.",
            self.transfer_count,
        );
        self.turn_durations.describe_histogram(&mut report);
        self.pause_durations.describe_histogram(&mut report);
        let (events, log_writes) = (self.events.clone(), self.log_writes.clone());
        report.defer_metrics(move |report| {
            log_writes.lock_durations().describe_histogram(report);
            for (name, count) in events {
                report.add_labeled_counter("events", "Rare events, by name.", &[("event", name)], count);
            }
        });
        report
    }
}
