//! Clocks, random numbers and process settings from the operating system.

use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ring::rand::{SecureRandom, SystemRandom};
use rushkv_types::{Instant, WallTime};

use crate::affinity::leave_loop_cpu;

/// Covers the default limit of client connections. The table takes 8 bytes of kernel memory per descriptor.
const RESERVED_DESCRIPTOR_COUNT: u64 = 65_536;

/// Reads `CLOCK_BOOTTIME`, which unlike `CLOCK_MONOTONIC` advances while the machine is suspended.
#[inline]
pub fn read_clock() -> Instant {
    Instant(read_nanoseconds(libc::CLOCK_BOOTTIME))
}

/// Returns the CPU time of the calling thread.
pub(crate) fn read_cpu_time() -> Duration {
    Duration::from_nanos(read_nanoseconds(libc::CLOCK_THREAD_CPUTIME_ID))
}

#[inline]
fn read_nanoseconds(clock: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid destination.
    let status = unsafe { libc::clock_gettime(clock, &mut time) };
    assert_eq!(status, 0, "clock {clock} is unavailable");
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

#[inline]
pub(crate) fn read_wall_clock() -> WallTime {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Returns cryptographically secure random bytes.
pub fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    SystemRandom::new().fill(&mut bytes).expect("the system random number generator is unavailable");
    bytes
}

fn read_file_limits() -> libc::rlimit {
    let mut limits = libc::rlimit { rlim_cur: 1024, rlim_max: 1024 };
    // SAFETY: `limits` is a valid destination.
    unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &mut limits) };
    limits
}

/// Returns the limit on open files that is in effect.
pub fn read_file_limit() -> u64 {
    read_file_limits().rlim_cur
}

/// Raises the soft limit on open files to the hard limit, makes room for them, and returns the limit in effect.
pub fn raise_file_limit() -> u64 {
    let hard_limit = read_file_limits().rlim_max;
    // SAFETY: the call receives a pointer to a valid `rlimit`. A failure leaves the limit unchanged.
    unsafe {
        libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: hard_limit, rlim_max: hard_limit })
    };
    let file_limit = read_file_limit();
    reserve_descriptors(file_limit.min(RESERVED_DESCRIPTOR_COUNT));
    file_limit
}

/// Grows the kernel's descriptor table, which never shrinks. Each doubling in a process with several threads blocks
/// every thread that opens a file or a socket for an RCU grace period, 15 to 55 ms. See `journal/role-changes.md`.
fn reserve_descriptors(descriptor_count: u64) {
    let minimum = descriptor_count.saturating_sub(1) as i32;
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), minimum).ok();
}

/// Adds `increment` to the nice value of the calling thread. On Linux, other threads are unaffected.
pub fn lower_thread_priority(increment: i32) {
    // SAFETY: `nice` has no memory effects. A failure leaves the priority unchanged.
    unsafe { libc::nice(increment) };
}

/// Asks the scheduler for time slices of `slice` for the calling thread. From Linux 6.12 on, a thread that
/// wakes up preempts a running thread with a longer slice instead of waiting up to 3 ms. Its share of the
/// core is unchanged. Threads that it starts later get the default slice.
pub(crate) fn request_time_slice(slice: Duration) {
    // SAFETY: zero is valid for every field, and both calls receive a pointer to a whole `sched_attr`. A
    // failure leaves the slice unchanged.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of::<libc::sched_attr>(), 0)
            == 0
        {
            attributes.sched_flags = libc::SCHED_FLAG_RESET_ON_FORK as u64;
            attributes.sched_runtime = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

/// Sleeps until `poll` has events or `timeout` has passed, without rounding `timeout` to milliseconds.
pub(crate) fn wait_until_readable(poll: &mio::Poll, timeout: Duration) {
    let mut descriptor = libc::pollfd { fd: poll.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    let timeout = libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos().into() };
    // SAFETY: both pointers are valid, and the signal mask may be null. An error only ends the sleep early.
    unsafe { libc::ppoll(&mut descriptor, 1, &timeout, std::ptr::null()) };
}

/// Starts a named thread, which does not share the reserved core of the event loop.
pub fn spawn_thread(name: &str, body: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    let run_thread = || {
        leave_loop_cpu();
        body();
    };
    std::thread::Builder::new().name(name.to_owned()).spawn(run_thread).map(drop)
}

/// Returns the number of connections in the accept queue of `listener`.
pub(crate) fn count_queued_connections(listener: &impl AsRawFd) -> std::io::Result<u32> {
    // SAFETY: Zero is valid for every field, and the call writes at most `size` bytes.
    unsafe {
        let (mut info, mut size) = (std::mem::zeroed::<libc::tcp_info>(), size_of::<libc::tcp_info>() as _);
        let pointer = (&raw mut info).cast();
        match libc::getsockopt(listener.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut size) {
            ..0 => Err(std::io::Error::last_os_error()),
            _ => Ok(info.tcpi_unacked),
        }
    }
}

/// Returns the bytes that were written to `socket`, and that its peer has not acknowledged.
pub(crate) fn count_unacknowledged_bytes(socket: &impl std::os::fd::AsRawFd) -> std::io::Result<usize> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: The request writes one `c_int`.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut byte_count) } {
        ..0 => Err(std::io::Error::last_os_error()),
        _ => Ok(byte_count as usize),
    }
}
