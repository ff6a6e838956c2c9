//! The allocator of the simulator's executable: mimalloc behind a per-thread LIFO cache of small blocks.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page, so most of the simulator's short-lived
//! allocations miss the CPU cache. See `journal/ci-duration.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// The alignment of cached blocks, and the difference between the sizes of two consecutive classes.
const BLOCK_ALIGNMENT: usize = 16;
const SIZE_CLASS_COUNT: usize = 128;
/// The most free blocks per size class and thread. They leak when their thread exits.
const MAX_FREE_BLOCK_COUNT: usize = 256;

/// A stack of free blocks, each of which begins with a pointer to the next one.
struct FreeList {
    head: Cell<*mut u8>,
    length: Cell<usize>,
}

thread_local! {
    static FREE_LISTS: [FreeList; SIZE_CLASS_COUNT] =
        const { [const { FreeList { head: Cell::new(ptr::null_mut()), length: Cell::new(0) } }; SIZE_CLASS_COUNT] };
}

/// Returns the size class of `layout`, or `None` if such blocks are not cached.
#[inline]
fn find_size_class(layout: Layout) -> Option<usize> {
    let size_class = layout.size().wrapping_sub(1) / BLOCK_ALIGNMENT;
    (size_class < SIZE_CLASS_COUNT && layout.align() <= BLOCK_ALIGNMENT).then_some(size_class)
}

#[inline]
fn get_block_layout(size_class: usize) -> Layout {
    Layout::from_size_align((size_class + 1) * BLOCK_ALIGNMENT, BLOCK_ALIGNMENT).expect("the size is small")
}

/// Reuses the most recently freed block of a size class first.
pub struct CachingAllocator;

// SAFETY: All blocks of a size class come from `MiMalloc` with the layout of that class, which satisfies every layout in the
// class and has room for a pointer. A block is in at most one free list, and only between its `dealloc` and its next `alloc`.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller guarantees that `layout` is not empty.
        let Some(size_class) = find_size_class(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        FREE_LISTS.with(|lists| {
            let FreeList { head, length } = &lists[size_class];
            if head.get().is_null() {
                // SAFETY: No block layout is empty.
                return unsafe { MiMalloc.alloc(get_block_layout(size_class)) };
            }
            length.set(length.get() - 1);
            // SAFETY: `dealloc` has written the pointer to the next block.
            head.replace(unsafe { head.get().cast::<*mut u8>().read() })
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `alloc` has passed the same `layout` to `MiMalloc`.
        let Some(size_class) = find_size_class(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        FREE_LISTS.with(|lists| {
            let FreeList { head, length } = &lists[size_class];
            if length.get() == MAX_FREE_BLOCK_COUNT {
                // SAFETY: `alloc` has passed the same block layout to `MiMalloc`.
                return unsafe { MiMalloc.dealloc(block, get_block_layout(size_class)) };
            }
            length.set(length.get() + 1);
            // SAFETY: The caller has given up `block`.
            unsafe { block.cast::<*mut u8>().write(head.replace(block)) }
        });
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller guarantees that `block` has `layout`, and that `new_size` is valid for its alignment.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_size_class(layout), find_size_class(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (old_class, new_class) if old_class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}
