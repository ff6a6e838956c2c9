//! Allocator settings that keep the resident memory of a server close to its live memory.
//!
//! The measurements are in `journal/resident-memory.md`.

use libmimalloc_sys as mimalloc;

/// The smallest budget with transparent huge pages. They make cache misses cheaper, but every partly used page
/// of the allocator is then resident, and memory is returned only in aligned units of 2 MiB.
const MIN_HUGE_PAGE_BUDGET_BYTES: u64 = 1 << 30;
/// The time for which freed memory stays resident, with small pages and with huge pages.
const PURGE_DELAYS_MS: [libc::c_long; 2] = [10, 100];
/// RocksDB's allocations from this size on are mapped individually, so that freeing them returns the memory.
#[cfg(target_env = "gnu")]
const MMAP_THRESHOLD_BYTES: libc::c_int = 256 << 10;

/// Configures the allocators for a budget of `memory_bytes`. Call it before any thread starts.
pub(super) fn configure_allocators(memory_bytes: u64) {
    let uses_huge_pages = memory_bytes >= MIN_HUGE_PAGE_BUDGET_BYTES;
    // SAFETY: these calls take only integers, and no other thread exists.
    unsafe {
        mimalloc::mi_option_set(
            mimalloc::mi_option_purge_delay,
            PURGE_DELAYS_MS[usize::from(uses_huge_pages)],
        );
        if !uses_huge_pages {
            libc::prctl(libc::PR_SET_THP_DISABLE, 1_u64, 0_u64, 0_u64, 0_u64);
            mimalloc::mi_option_set(mimalloc::mi_option_allow_thp, 0);
        }
        // Blocks of RocksDB's cache move between threads, and each arena would keep its own peak.
        #[cfg(target_env = "gnu")]
        {
            libc::mallopt(libc::M_ARENA_MAX, if uses_huge_pages { 4 } else { 1 });
            libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
        }
    }
}
