//! Applies the rates of [`Debt`] to the threads that write tables and to those that compact them.

use std::ffi::CStr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rushkv_runtime::read_clock;
use rushkv_runtime::{IdlePriority, are_cores_saturated};
use rust_rocksdb::compaction_filter::{CompactionFilter, Decision};
use rust_rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

use super::debt::{Debt, MIN_COMPACTION_RATE};
use super::lock_mutex;

/// Threads report their progress, and possibly sleep, after this many bytes.
const STEP_BYTES: u64 = 256 << 10;
/// A thread that was delayed may exceed its rate until it has regained this much time.
const MAX_CREDIT: Duration = Duration::from_millis(20);
/// Each write counts as at least this many bytes, since a small one adds a run just as a large one does.
const MIN_WRITE_BYTES: u64 = if cfg!(test) { 0 } else { 1 << 20 };
/// Writers count as held for this long after a report. It covers the gaps between the reports of an overload.
const BACKLOG_DURATION: Duration = Duration::from_millis(700);

/// The time until which the bytes processed so far have used up a rate.
struct RateClock(Instant);

impl RateClock {
    /// Charges `byte_count` bytes at `rate` bytes per second, and returns how long the caller must sleep.
    fn charge_bytes(&mut self, byte_count: u64, rate: f64, now: Instant) -> Duration {
        let earliest_time = now.checked_sub(MAX_CREDIT).unwrap_or(now);
        self.0 = self.0.max(earliest_time) + Duration::from_secs_f64(byte_count as f64 / rate);
        self.0.saturating_duration_since(now)
    }
}

pub(super) struct PacerState {
    pub debt: Debt,
    compaction_clock: RateClock,
    last_write_start: Instant,
}

#[derive(Clone)]
pub(super) struct Pacer {
    state: Arc<Mutex<PacerState>>,
    /// The clock reading until which writers count as held. The event loop sets it, and so must not need the lock.
    backlog_end: Arc<AtomicU64>,
}

impl Pacer {
    pub fn new() -> Self {
        let now = Instant::now();
        let debt = Debt::new(now);
        let state = Arc::new(Mutex::new(PacerState {
            debt,
            compaction_clock: RateClock(now),
            last_write_start: now,
        }));
        Self { state, backlog_end: Arc::default() }
    }

    pub fn record_backlog(&self) {
        self.backlog_end.store((read_clock() + BACKLOG_DURATION).0, Ordering::Relaxed);
    }

    pub fn are_writers_held(&self) -> bool {
        read_clock().0 < self.backlog_end.load(Ordering::Relaxed)
    }

    /// Returns the state, with its averages advanced to the present.
    pub fn lock_state(&self) -> MutexGuard<'_, PacerState> {
        let mut state = lock_mutex(&self.state);
        state.debt.advance_time(Instant::now());
        state
    }
}

/// Limits the rate and the priority of one write, other than an import, until it is dropped.
pub(super) struct WritePacing<'a> {
    pacer: &'a Pacer,
    clock: RateClock,
    byte_count: u64,
    charged_bytes: u64,
    /// The write leaves `SCHED_IDLE` once it has taken half of the interval between writes. Otherwise busy cores could delay
    /// it until clients wait for it.
    idle_deadline: Instant,
    priority: Option<IdlePriority>,
}

impl<'a> WritePacing<'a> {
    pub fn start(pacer: &'a Pacer) -> Self {
        let now = Instant::now();
        let idle_deadline =
            now + (now - std::mem::replace(&mut pacer.lock_state().last_write_start, now)) / 2;
        Self { pacer, clock: RateClock(now), byte_count: 0, charged_bytes: 0, idle_deadline, priority: None }
    }

    /// Records that the tables have reached `byte_count` bytes, and sleeps if that exceeds the rate.
    #[inline]
    pub fn record_progress(&mut self, byte_count: u64) {
        self.byte_count = byte_count;
        if byte_count >= self.charged_bytes + STEP_BYTES {
            self.charge_progress();
        }
    }

    fn charge_progress(&mut self) {
        let now = Instant::now();
        let step_bytes = self.byte_count - std::mem::replace(&mut self.charged_bytes, self.byte_count);
        let mut state = self.pacer.lock_state();
        state.debt.record_write(step_bytes);
        let rate = state.debt.get_max_write_rate();
        drop(state);
        IdlePriority::update(&mut self.priority, now < self.idle_deadline && !self.pacer.are_writers_held());
        sleep(self.clock.charge_bytes(step_bytes, rate, now));
    }
}

impl Drop for WritePacing<'_> {
    fn drop(&mut self) {
        let rate = self.pacer.lock_state().debt.get_max_write_rate();
        sleep(self.clock.charge_bytes(
            MIN_WRITE_BYTES.saturating_sub(self.charged_bytes),
            rate,
            Instant::now(),
        ));
    }
}

/// Limits the rate and the priority of one compaction. It exists only while its thread does not hold the mutex of the
/// database. In a compaction that RocksDB runs itself, it is a filter that keeps every entry.
pub(super) struct CompactionPacing {
    pacer: Pacer,
    uncharged_bytes: u64,
    priority: Option<IdlePriority>,
}

impl CompactionFilterFactory for Pacer {
    type Filter = CompactionPacing;

    fn create(&mut self, _: CompactionFilterContext) -> CompactionPacing {
        CompactionPacing::new(self.clone())
    }

    fn name(&self) -> &CStr {
        c"rushkv.pacing"
    }
}

impl CompactionPacing {
    pub fn new(pacer: Pacer) -> Self {
        Self { pacer, uncharged_bytes: 0, priority: None }
    }

    /// Records an entry of `byte_count` bytes, and sleeps if that exceeds the rate.
    #[inline]
    pub fn record_input(&mut self, byte_count: usize) {
        self.uncharged_bytes += byte_count as u64;
        if self.uncharged_bytes >= STEP_BYTES {
            self.charge_progress();
        }
    }

    fn charge_progress(&mut self) {
        let byte_count = std::mem::take(&mut self.uncharged_bytes);
        let mut state = self.pacer.lock_state();
        let rate = state.debt.get_compaction_rate(self.pacer.are_writers_held());
        let rate = rate.map(|rate| if are_cores_saturated() { MIN_COMPACTION_RATE } else { rate });
        let delay = rate.map(|rate| state.compaction_clock.charge_bytes(byte_count, rate, Instant::now()));
        drop(state);
        IdlePriority::update(&mut self.priority, delay.is_some());
        sleep(delay.unwrap_or_default());
    }
}

impl CompactionFilter for CompactionPacing {
    #[inline]
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        self.record_input(key.len() + value.len());
        Decision::Keep
    }

    fn name(&self) -> &CStr {
        c"rushkv.pacing"
    }
}
