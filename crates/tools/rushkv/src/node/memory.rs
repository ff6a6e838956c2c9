//! Keeps the resident memory of a server within its budget.
//!
//! The limits of the cache and of the buffers count requested bytes. Freed pages that the allocator keeps, and
//! partly used ones, come on top and depend on the workload. So a thread watches the resident size. Near the budget
//! it returns the free pages, and if that is not enough, it lowers the limit of the object cache, which then rises
//! again slowly. The measurements are in `journal/resident-memory.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use libmimalloc_sys as mimalloc;

use super::heap_reserve::{HeapReserve, RESERVE_BYTES, RESERVE_INTERVAL};

/// The smallest budget with transparent huge pages. They make cache misses cheaper, but the unused parts of the
/// allocator's pages are then resident too, which costs about 70 MiB.
const MIN_HUGE_PAGE_BUDGET_BYTES: usize = 1 << 30;
/// With a smaller budget, the reserve starts only once the heap has grown, so that an idle server stays small.
const MIN_IDLE_RESERVE_BUDGET_BYTES: usize = 2 << 30;
/// The memory that a burst may need before a lower cache limit takes effect, in addition to a 16th of the budget. Copies
/// and long requests allocate tens of megabytes at once. A small budget spares only a fifth of itself.
const BURST_BYTES: usize = 64 << 20;
/// The next sample is taken before the process can reach the threshold at this rate, in bytes per microsecond.
const MAX_GROWTH_RATE: usize = 1_000;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Returning pages to the system takes tens of milliseconds, and touching them again takes longer. With this delay
/// the allocator never does it by itself, possibly on the event loop. Only the monitor does, near the budget.
const PURGE_DELAY: Duration = Duration::from_secs(100 * 365 * 86_400);
/// A small budget returns a freed block of this fraction at once. A few of them would exceed it before the next sample.
const RETURNED_BLOCK_DIVISOR: usize = 64;
/// The time in which the cache limit would rise from zero to its maximum.
const RECOVERY_TIME: Duration = Duration::from_secs(20);

/// Configures the allocators for a budget of `memory_bytes`. Call it before any thread starts.
pub(super) fn configure_allocators(memory_bytes: usize) {
    let uses_huge_pages = memory_bytes >= MIN_HUGE_PAGE_BUDGET_BYTES;
    // SAFETY: these calls take only integers, and no other thread exists.
    unsafe {
        mimalloc::mi_option_set(mimalloc::mi_option_purge_delay, PURGE_DELAY.as_millis() as libc::c_long);
        // Only `HeapReserve` asks for huge pages.
        mimalloc::mi_option_set(mimalloc::mi_option_allow_thp, 0);
        if uses_huge_pages {
            // By default, large blocks are returned at once, and so would be the probes of `HeapReserve`.
            mimalloc::mi_option_set(
                mimalloc::mi_option_arena_purge_immediate_size,
                (memory_bytes >> 10) as _,
            );
        } else {
            mimalloc::mi_option_set(
                mimalloc::mi_option_arena_purge_immediate_size,
                ((memory_bytes / RETURNED_BLOCK_DIVISOR) >> 10) as _,
            );
            libc::prctl(libc::PR_SET_THP_DISABLE, 1_u64, 0_u64, 0_u64, 0_u64);
        }
    }
}

/// Derives the limit of the object cache from samples of the resident size.
struct CacheController {
    threshold_bytes: usize,
    max_limit_bytes: usize,
    limit_bytes: usize,
}

impl CacheController {
    fn new(memory_bytes: usize, max_limit_bytes: usize) -> Self {
        let threshold_bytes = memory_bytes - memory_bytes / 16 - BURST_BYTES.min(memory_bytes / 5);
        Self { threshold_bytes, max_limit_bytes, limit_bytes: max_limit_bytes }
    }

    /// Returns the limit of the cache, which yields the current excess at once. `limit_bytes` follows only a lasting one.
    fn compute_cache_limit(&self, resident_bytes: usize) -> usize {
        let excess_bytes = resident_bytes.saturating_sub(self.threshold_bytes);
        self.limit_bytes.saturating_sub(2 * excess_bytes).max(self.max_limit_bytes / 8)
    }

    /// Adjusts the limit, and returns the time until the next sample.
    fn record_sample(&mut self, resident_bytes: usize) -> Duration {
        let Some(spare_bytes) = self.threshold_bytes.checked_sub(resident_bytes) else {
            let reduction = (resident_bytes - self.threshold_bytes) / 8;
            self.limit_bytes = self.limit_bytes.saturating_sub(reduction).max(self.max_limit_bytes / 8);
            return MIN_SAMPLE_INTERVAL;
        };
        let interval = Duration::from_micros((spare_bytes / MAX_GROWTH_RATE) as u64)
            .clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL);
        let increment = self.max_limit_bytes as f64 * interval.div_duration_f64(RECOVERY_TIME);
        self.limit_bytes = (self.limit_bytes + increment as usize).min(self.max_limit_bytes);
        interval
    }
}

/// Returns the resident size of this process. `statm` is the open file `/proc/self/statm`.
fn read_resident_bytes(statm: &File) -> Option<usize> {
    let mut buffer = [0; 128];
    let length = statm.read_at(&mut buffer, 0).ok()?;
    let page_count: usize = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    // SAFETY: `sysconf` has no memory effects.
    Some(page_count * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize)
}

/// Returns all free pages to the system, also where that splits a huge page.
fn release_free_pages() {
    // SAFETY: options are atomic, and any thread may purge the arenas.
    unsafe {
        mimalloc::mi_option_set(mimalloc::mi_option_arena_purge_min_size, 4);
        mimalloc::mi_arenas_purge();
        mimalloc::mi_option_set(mimalloc::mi_option_arena_purge_min_size, 0);
    }
}

/// Starts the thread that watches the resident size. Returns the cache limit, which is at most `cache_bytes`.
pub(super) fn start_memory_monitor(
    memory_bytes: usize,
    cache_bytes: usize,
) -> anyhow::Result<Arc<AtomicUsize>> {
    let statm = File::open("/proc/self/statm").context("cannot open /proc/self/statm")?;
    let mut controller = CacheController::new(memory_bytes, cache_bytes);
    let shared_limit = Arc::new(AtomicUsize::new(cache_bytes));
    let cache_limit = shared_limit.clone();
    let mut reserve = (memory_bytes >= MIN_HUGE_PAGE_BUDGET_BYTES).then(HeapReserve::new);
    let run_monitor = move || {
        loop {
            let mut resident_bytes = read_resident_bytes(&statm).unwrap_or(0);
            // Near the budget, the heap has stopped growing.
            let max_reserving_bytes = controller.threshold_bytes.saturating_sub(2 * RESERVE_BYTES);
            reserve.take_if(|_| resident_bytes > max_reserving_bytes);
            if resident_bytes > controller.threshold_bytes {
                release_free_pages();
                resident_bytes = read_resident_bytes(&statm).unwrap_or(0);
            }
            let mut interval = controller.record_sample(resident_bytes);
            if let Some(reserve) = &mut reserve {
                if memory_bytes >= MIN_IDLE_RESERVE_BUDGET_BYTES || resident_bytes > 2 * RESERVE_BYTES {
                    reserve.extend_reserve(|| read_resident_bytes(&statm) <= Some(max_reserving_bytes));
                }
                interval = interval.min(RESERVE_INTERVAL);
            }
            shared_limit.store(controller.compute_cache_limit(resident_bytes), Ordering::Relaxed);
            std::thread::sleep(interval);
        }
    };
    std::thread::Builder::new().name("memory".to_owned()).spawn(run_monitor)?;
    Ok(cache_limit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_yields_to_a_burst_at_once() {
        let mut controller = CacheController::new(256 << 20, 130 << 20);
        let resident_bytes = controller.threshold_bytes + (30 << 20);
        controller.record_sample(resident_bytes);
        assert!(controller.compute_cache_limit(resident_bytes) <= 100 << 20);
    }

    #[test]
    fn the_cache_limit_follows_the_overhead() {
        let (memory_bytes, cache_bytes) = (1 << 30, 600 << 20);
        let mut controller = CacheController::new(memory_bytes, cache_bytes);
        for overhead_bytes in [500 << 20, 700 << 20, 100 << 20] {
            for _ in 0..3_000 {
                controller.record_sample(controller.limit_bytes + overhead_bytes);
            }
            let expected_bytes = cache_bytes.min(controller.threshold_bytes - overhead_bytes);
            assert!(controller.limit_bytes.abs_diff(expected_bytes) < 1 << 20, "overhead {overhead_bytes}");
        }
    }
}
