//! Makes heap memory resident before the event loop touches it.
//!
//! The first touch of a huge page clears 2 MiB, and takes 10 ms in a virtual machine whose host backs memory on
//! demand. The allocator fills each arena from its start, but keeps several partly used regions for its size classes.
//! So everything from the start of the arena to beyond the first large gap is populated. See `journal/throughput.md`.

use std::ops::Range;
use std::time::Duration;

/// The free memory that is kept resident.
pub(super) const RESERVE_BYTES: usize = 64 << 20;
/// The interval at which the reserve must be extended.
pub(super) const RESERVE_INTERVAL: Duration = Duration::from_millis(50);
const HUGE_PAGE_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(super) struct HeapReserve {
    /// The resident prefix of the arena that had the first large gap.
    populated: Range<usize>,
}

impl HeapReserve {
    pub fn extend_reserve(&mut self) {
        let probe = std::hint::black_box(Vec::<u8>::with_capacity(RESERVE_BYTES));
        let last_address = probe.as_ptr().addr() + RESERVE_BYTES - 1;
        drop(probe);
        if self.populated.contains(&last_address) {
            return;
        }
        let mappings = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let Some(arena) = find_mapping(&mappings, last_address) else { return };
        if self.populated.start != arena.start {
            self.populated = arena.start..arena.start;
        }
        // The probe skips the end of an arena, where smaller blocks still fit.
        let end = if arena.end - last_address <= 2 * RESERVE_BYTES { arena.end } else { last_address };
        // One call per page, because a call blocks changes of the address space by other threads.
        while self.populated.end < end {
            let byte_count = HUGE_PAGE_BYTES.min(arena.end - self.populated.end);
            // SAFETY: populating changes no contents, and only fails if the range is no longer mapped.
            unsafe { libc::madvise(self.populated.end as *mut _, byte_count, libc::MADV_POPULATE_WRITE) };
            self.populated.end += byte_count;
        }
    }
}

/// Returns the mapping that contains `address`. `mappings` has the format of `/proc/self/maps`.
fn find_mapping(mappings: &str, address: usize) -> Option<Range<usize>> {
    let parse_range = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    mappings.lines().filter_map(parse_range).find(|range| range.contains(&address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_mapping_of_an_address() {
        let mappings = "1000-3000 r--p 00000000 fe:00 12 /usr/bin/a-b\n3000-a000 rw-p 00000000 00:00 0\n";
        assert_eq!(find_mapping(mappings, 0x3000), Some(0x3000..0xa000));
        assert_eq!(find_mapping(mappings, 0xa000), None);
    }
}
