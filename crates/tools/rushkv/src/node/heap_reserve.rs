//! Backs the heap with huge pages before the event loop touches it.
//!
//! The first touch of a huge page clears 2 MiB, and takes 10 ms in a virtual machine whose host backs memory on
//! demand. So only this module creates huge pages. A thread that outruns it gets small ones, and pays for what it touches.
//!
//! The allocator fills each arena from its start, but keeps several partly used regions for its size classes.
//! So everything from the start of the arena to beyond the first large gap is populated. See `journal/throughput.md` and
//! `journal/bugs/0.4.0-U2-false-failovers-under-load.md`.

use std::ops::Range;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

/// The free memory that is kept resident.
pub(super) const RESERVE_BYTES: usize = 64 << 20;
/// The interval at which the reserve must be extended.
pub(super) const RESERVE_INTERVAL: Duration = Duration::from_millis(50);
const HUGE_PAGE_BYTES: usize = 2 << 20;
const PAGE_BYTES: usize = 4 << 10;

pub(super) struct HeapReserve {
    /// The resident prefix of the arena that had the first large gap.
    populated: Range<usize>,
}

impl HeapReserve {
    /// Stops page faults from creating huge pages in the arena that the allocator has made before its configuration.
    pub fn new() -> Self {
        let block = std::hint::black_box(Box::new(0_u8));
        if let Some(arena) = read_mapping((&raw const *block).addr()) {
            advise_range(&arena, libc::MADV_NOHUGEPAGE);
        }
        Self { populated: 0..0 }
    }

    /// Populates pages while `has_room` permits one more. The probe also passes blocks that are allocated but not resident.
    pub fn extend_reserve(&mut self, mut has_room: impl FnMut() -> bool) {
        let probe = std::hint::black_box(Vec::<u8>::with_capacity(RESERVE_BYTES));
        let last_address = probe.as_ptr().addr() + RESERVE_BYTES - 1;
        if self.populated.contains(&last_address) {
            return;
        }
        let mapping = read_mapping(last_address);
        drop(probe);
        // The allocator never unmaps an arena, and unmaps any other block when it is freed.
        let Some(arena) = read_mapping(last_address).filter(|arena| Some(arena) == mapping.as_ref()) else {
            return;
        };
        if self.populated.start != arena.start {
            advise_range(&arena, libc::MADV_NOHUGEPAGE);
            self.populated = arena.start..arena.start;
        }
        // The probe skips the end of an arena, where smaller blocks still fit.
        let end = if arena.end - last_address <= 2 * RESERVE_BYTES { arena.end } else { last_address };
        while self.populated.end < end && has_room() {
            let page_end = (self.populated.end + 1).next_multiple_of(HUGE_PAGE_BYTES).min(arena.end);
            // SAFETY: the range is part of a writable arena.
            unsafe { populate_huge_page(self.populated.end..page_end) };
            self.populated.end = page_end;
        }
    }
}

fn advise_range(range: &Range<usize>, advice: libc::c_int) {
    // SAFETY: the advice about huge pages changes no contents. A failure leaves the size of the pages unchanged.
    unsafe { libc::madvise(range.start as *mut _, range.len(), advice) };
}

/// Makes `range` resident, as a huge page unless a part of it is resident already.
///
/// A page fault locks only its mapping. `MADV_POPULATE_WRITE` would lock the address space, and so keep the event loop from
/// starting a thread for as long as this thread waits for the host or for a core.
///
/// # Safety
///
/// `range` must stay mapped and writable.
unsafe fn populate_huge_page(range: Range<usize>) {
    advise_range(&range, libc::MADV_HUGEPAGE);
    for address in range.clone().step_by(PAGE_BYTES) {
        // SAFETY: the byte is writable. The atomic addition of zero keeps its value, also while its owner writes it. The compiler
        // would replace it with a load if it knew the operand.
        unsafe { AtomicU8::from_ptr(address as *mut u8) }
            .fetch_add(std::hint::black_box(0), Ordering::Relaxed);
        if address == range.start {
            advise_range(&range, libc::MADV_NOHUGEPAGE);
        }
    }
}

/// Returns the writable mapping of this process that contains `address`.
fn read_mapping(address: usize) -> Option<Range<usize>> {
    find_mapping(&std::fs::read_to_string("/proc/self/maps").ok()?, address)
}

/// Returns the writable mapping that contains `address`. `mappings` has the format of `/proc/self/maps`.
fn find_mapping(mappings: &str, address: usize) -> Option<Range<usize>> {
    let parse_range = |line: &str| {
        let (start, end) = line.split_once(" rw-p ")?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    mappings.lines().filter_map(parse_range).find(|range| range.contains(&address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_keeps_the_heap_unchanged_and_lets_no_other_fault_create_a_huge_page() {
        let block = vec![7_u8; 1 << 20];
        let mut reserve = HeapReserve::new();
        // Other tests allocate concurrently.
        while reserve.populated.is_empty() {
            reserve.extend_reserve(|| true);
        }
        assert!(reserve.populated.len() >= RESERVE_BYTES - 1, "{:?}", reserve.populated);
        assert!(block.iter().all(|&byte| byte == 7));
        let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let (_, details) = mappings.split_once(&format!("{:x}-", reserve.populated.start)).unwrap();
        let flags = details.lines().find(|line| line.starts_with("VmFlags:")).unwrap();
        assert!(!flags.contains(" hg"), "{flags}");
    }

    #[test]
    fn reserve_stops_at_the_first_page_without_room() {
        let (mut reserve, mut check_count) = (HeapReserve::new(), 0);
        while check_count == 0 {
            reserve.extend_reserve(|| {
                check_count += 1;
                check_count <= 3
            });
        }
        assert!(reserve.populated.len() <= 3 * HUGE_PAGE_BYTES, "{:?}", reserve.populated);
    }

    #[test]
    fn finds_the_mapping_of_an_address() {
        let mappings = "1000-3000 r--p 00000000 fe:00 12 /usr/bin/a-b\n3000-a000 rw-p 00000000 00:00 0\n";
        assert_eq!(find_mapping(mappings, 0x3000), Some(0x3000..0xa000));
        assert_eq!([0x1000, 0xa000].map(|address| find_mapping(mappings, address)), [None, None]);
    }
}
