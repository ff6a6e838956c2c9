//! The progress lines on standard error, and the `--trace` file.

use std::fs::File;
use std::io::Write;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};

use rushkv_check::report::SLOW_LATENCY;
use rushkv_types::{Duration, Instant};

use super::Clock;

const TRACE_INTERVAL: Duration = Duration::from_millis(5);

/// What one worker thread publishes. The alignment gives each thread its own cache lines.
#[derive(Default)]
#[repr(align(128))]
pub struct Counters {
    succeeded_count: AtomicU64,
    failed_count: AtomicU64,
    slow_count: AtomicU64,
    waiting_count: AtomicU64,
    /// The largest read and write latencies since the last line.
    max_latencies_ns: [AtomicU64; 2],
}

impl Counters {
    /// Counts a finished request. Only the owning thread may call this.
    #[inline]
    pub fn count_request(&self, has_succeeded: bool, is_write: bool, latency: Duration) {
        let counter = if has_succeeded { &self.succeeded_count } else { &self.failed_count };
        counter.store(counter.load(Relaxed) + 1, Relaxed);
        if latency > SLOW_LATENCY {
            self.slow_count.store(self.slow_count.load(Relaxed) + 1, Relaxed);
        }
        let (maximum, latency_ns) =
            (&self.max_latencies_ns[usize::from(is_write)], latency.as_nanos() as u64);
        if latency_ns > maximum.load(Relaxed) {
            maximum.store(latency_ns, Relaxed);
        }
    }

    /// Publishes the number of unfinished requests.
    pub fn set_waiting_count(&self, count: usize) {
        self.waiting_count.store(count as u64, Relaxed);
    }
}

enum Phase {
    Preload { total_count: u64 },
    Load { measurement_start: Instant },
}

/// The counters of all worker threads in one phase.
pub struct Progress {
    phase: Phase,
    threads: Vec<Counters>,
}

impl Progress {
    /// Creates the counters for a preload of `total_count` commands.
    pub fn for_preload(thread_count: usize, total_count: u64) -> Self {
        Self::new(thread_count, Phase::Preload { total_count })
    }

    /// Creates the counters for the load. Lines show the time relative to `measurement_start`.
    pub fn for_load(thread_count: usize, measurement_start: Instant) -> Self {
        Self::new(thread_count, Phase::Load { measurement_start })
    }

    fn new(thread_count: usize, phase: Phase) -> Self {
        Self { phase, threads: (0..thread_count).map(|_| Counters::default()).collect() }
    }

    /// Returns the counters of one thread.
    pub fn get_counters(&self, thread_index: usize) -> &Counters {
        &self.threads[thread_index]
    }

    /// Prints one line per second until every sender of `running` is dropped.
    pub fn print_until_disconnected(&self, clock: Clock, running: &Receiver<()>) {
        let (mut previous_time, mut previous_count) = (clock.read_time(), 0);
        while running.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout) {
            let (now, count) = (clock.read_time(), self.sum_counter(|thread| &thread.succeeded_count));
            let rate = (count - previous_count) as f64 / (now - previous_time).as_secs_f64();
            (previous_time, previous_count) = (now, count);
            match self.phase {
                Phase::Preload { total_count } => {
                    eprintln!("preload: {count} of {total_count} commands, {rate:.0} per second");
                }
                Phase::Load { measurement_start } => {
                    let time_s =
                        (now - measurement_start).as_secs_f64() - (measurement_start - now).as_secs_f64();
                    let [read_ms, write_ms] = [0, 1].map(|kind_index| self.take_max_latency_ms(kind_index));
                    let waiting_count = self.sum_counter(|thread| &thread.waiting_count);
                    let failed_count = self.sum_counter(|thread| &thread.failed_count);
                    eprintln!(
                        "{time_s:5.0} s {rate:9.0} ops/s, max read {read_ms:7.2} ms, max write {write_ms:7.2} ms, \
                         {waiting_count} waiting, {failed_count} failed or wrong"
                    );
                }
            }
        }
    }

    /// Appends one line to `file` per [`TRACE_INTERVAL`] until every sender of `running` is dropped.
    pub fn trace_until_disconnected(
        &self,
        clock: Clock,
        running: &Receiver<()>,
        mut file: File,
    ) -> std::io::Result<()> {
        while running.recv_timeout(TRACE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let [read_ms, write_ms] = [0, 1].map(|kind_index| self.take_max_latency_ms(kind_index));
            let line = format!(
                "{:.4} {} {} {} {read_ms:.2} {write_ms:.2}\n",
                (clock.read_time() - Instant::ZERO).as_secs_f64(),
                self.sum_counter(|thread| &thread.succeeded_count),
                self.sum_counter(|thread| &thread.failed_count),
                self.sum_counter(|thread| &thread.slow_count),
            );
            file.write_all(line.as_bytes())?;
        }
        Ok(())
    }

    fn sum_counter(&self, select_counter: impl Fn(&Counters) -> &AtomicU64) -> u64 {
        self.threads.iter().map(|thread| select_counter(thread).load(Relaxed)).sum()
    }

    fn take_max_latency_ms(&self, kind_index: usize) -> f64 {
        let maxima = self.threads.iter().map(|thread| thread.max_latencies_ns[kind_index].swap(0, Relaxed));
        maxima.max().unwrap_or(0) as f64 / 1e6
    }
}
