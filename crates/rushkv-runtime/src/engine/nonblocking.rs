//! Lets the event loop read tables from the page cache, without ever waiting for the device.
//!
//! The C API of RocksDB cannot replace its file system. RocksDB is linked statically and reads tables with `pread`,
//! so this module defines that function, which then takes precedence over the one in the C library.

use std::cell::Cell;

use libc::{c_int, c_void, off_t, size_t, ssize_t};

/// A larger block would hold the event loop for too long.
const MAX_READ_BYTES: usize = 128 << 10;

thread_local! {
    static IS_NONBLOCKING: Cell<bool> = const { Cell::new(false) };
}

/// Runs `read`, during which a read of RocksDB on this thread fails unless the page cache has its data.
pub(super) fn forbid_blocking_reads<T>(read: impl FnOnce() -> T) -> T {
    IS_NONBLOCKING.set(true);
    let result = read();
    IS_NONBLOCKING.set(false);
    result
}

/// # Safety
///
/// `buffer` must be valid for writes of `byte_count` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn pread(
    descriptor: c_int,
    buffer: *mut c_void,
    byte_count: size_t,
    offset: off_t,
) -> ssize_t {
    let vector = libc::iovec { iov_base: buffer, iov_len: byte_count };
    // SAFETY: the caller vouches for the buffer, and `errno` is a valid thread-local variable.
    unsafe {
        if !IS_NONBLOCKING.get() {
            libc::pread64(descriptor, buffer, byte_count, offset)
        } else if byte_count <= MAX_READ_BYTES {
            libc::preadv2(descriptor, &vector, 1, offset, libc::RWF_NOWAIT)
        } else {
            *libc::__errno_location() = libc::EAGAIN;
            -1
        }
    }
}
