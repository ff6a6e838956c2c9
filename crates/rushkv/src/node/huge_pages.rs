//! Faults in huge pages ahead of the allocator.
//!
//! The first access to a huge page clears 2 MiB, which takes several milliseconds in a virtual machine. mimalloc
//! fills its arenas in chunks of 32 MiB, each from its start. So once a chunk is in use, another thread can fault
//! in the rest of it before the event loop gets there.

use std::collections::BTreeSet;
use std::ffi::c_void;
use std::ops::Range;

const CHUNK_BYTES: usize = 32 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// mimalloc reserves at least 1 GiB at a time. No other mapping of a server is this large.
const MIN_ARENA_BYTES: usize = 512 << 20;

/// Remembers the addresses of the chunks that have been faulted in, so that purged pages stay purged.
#[derive(Default)]
pub(super) struct Prefaulter(BTreeSet<usize>);

/// Returns the mappings that belong to the arenas of the allocator.
fn list_arenas() -> Vec<Range<usize>> {
    let parse_mapping = |line: &str| {
        let (start, end) = line.split_once(" rw-p ")?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let mappings = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let is_arena = |mapping: &Range<usize>| mapping.len() >= MIN_ARENA_BYTES;
    mappings.lines().filter_map(parse_mapping).filter(is_arena).collect()
}

fn is_resident(address: usize) -> bool {
    let mut residency = 0;
    // SAFETY: the range has one page, so `mincore` writes one byte. It fails if the page is not mapped.
    unsafe { libc::mincore(address as *mut c_void, 1, &mut residency) == 0 && residency & 1 == 1 }
}

impl Prefaulter {
    /// Faults in the chunks that have come into use, up to `max_bytes` in total.
    pub fn prefault_chunks(&mut self, max_bytes: usize) {
        let list_chunks = |arena: Range<usize>| {
            (arena.start.next_multiple_of(CHUNK_BYTES)..=arena.end - CHUNK_BYTES).step_by(CHUNK_BYTES)
        };
        // The first huge page can also hold the end of the previous chunk, so the second one is examined.
        let is_new = |chunk: &usize| !self.0.contains(chunk) && is_resident(chunk + HUGE_PAGE_BYTES);
        let chunks = list_arenas().into_iter().flat_map(list_chunks).filter(is_new);
        let chunks: Vec<_> = chunks.take(max_bytes / CHUNK_BYTES).collect();
        for offset in (0..CHUNK_BYTES).step_by(HUGE_PAGE_BYTES) {
            for chunk in &chunks {
                // SAFETY: populating leaves the contents unchanged. It fails harmlessly before Linux 5.14.
                unsafe {
                    libc::madvise((chunk + offset) as *mut c_void, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE)
                };
            }
        }
        self.0.extend(chunks);
    }
}
