//! Replaces `fsync` and `fdatasync` of the test executable, which links RocksDB statically.

use std::cell::Cell;

use libc::c_int;

/// Consecutive syncs that fail. The data of their files stays in the page cache.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyncFault {
    /// The syncs that succeed first.
    pub skipped_count: u64,
    pub failed_count: u64,
    pub errno: c_int,
}

thread_local! {
    /// `None` on threads whose syncs reach the kernel.
    static FAULT: Cell<Option<SyncFault>> = const { Cell::new(None) };
}

/// Calls `run` with `fault` in effect for this thread, and returns whether a sync has failed. The other syncs do nothing,
/// which only a power loss could reveal.
pub fn run_with_fault<T>(fault: SyncFault, run: impl FnOnce() -> T) -> (T, bool) {
    let outer_fault = FAULT.replace(Some(fault));
    let result = run();
    let rest = FAULT.replace(outer_fault).expect("the fault is in effect");
    (result, rest.failed_count < fault.failed_count)
}

fn run_sync(call_number: libc::c_long, descriptor: c_int) -> c_int {
    // SAFETY: both system calls take one integer.
    let Some(mut fault) = FAULT.get() else {
        return unsafe { libc::syscall(call_number, descriptor) as c_int };
    };
    let is_failing = fault.skipped_count == 0 && fault.failed_count > 0;
    fault.skipped_count = fault.skipped_count.saturating_sub(1);
    fault.failed_count -= u64::from(is_failing);
    FAULT.set(Some(fault));
    if is_failing {
        // SAFETY: the pointer is valid for the life of the thread.
        unsafe { *libc::__errno_location() = fault.errno };
    }
    -c_int::from(is_failing)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    run_sync(libc::SYS_fsync, descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    run_sync(libc::SYS_fdatasync, descriptor)
}
