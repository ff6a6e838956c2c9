//! Hints that let the processor overlap the cache misses of independent requests.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `value` into the processor's cache. It has no effect on the program's behavior.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_start(value, usize::MAX);
}

/// Like [`prefetch_value`], for at most the first `max_bytes` of `value`.
#[inline]
pub fn prefetch_start<T: ?Sized>(value: &T, max_bytes: usize) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value).min(max_bytes));
}

/// Prefetches the `byte_count` bytes behind `items`, which an append writes. A store that misses the cache blocks all later stores.
#[inline]
pub fn prefetch_tail<T>(items: &[T], byte_count: usize) {
    prefetch_bytes(items.as_ptr_range().end.cast(), byte_count);
}

#[inline]
fn prefetch_bytes(start: *const i8, byte_count: usize) {
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + byte_count).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: a prefetch never faults, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
