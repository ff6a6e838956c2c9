//! Runs background work in the scheduling class `SCHED_IDLE`, without starving it.
//!
//! A nice value limits a thread's share of a core, but the scheduler still counts that core as busy, and wakes an
//! event loop on the core of another one. A core that runs only `SCHED_IDLE` threads counts as idle. On saturated
//! cores such a thread gets almost no time, so a watchdog thread then returns all of them to the normal class for a
//! while. The measurements are in `journal/background-priority.md`.
//!
//! Their I/O keeps its class. A busy device serves no request of the idle class for up to 10 s, and a sync of the log waits
//! for such a request if it writes the same block of metadata.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{fs, io};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A runnable thread that gets less CPU time than this in one [`CHECK_INTERVAL`] is starved.
const MIN_CPU_TIME: Duration = Duration::from_micros(500);
/// How long all threads stay in the normal class after one was starved.
const SUSPENSION_DURATION: Duration = Duration::from_millis(500);

/// The definitions of `linux/ioprio.h`.
const IOPRIO_WHO_PROCESS: libc::c_int = 1;
const IOPRIO_CLASS_SHIFT: u32 = 13;
const IOPRIO_CLASS_NONE: libc::c_long = 0;
const IOPRIO_CLASS_BE: libc::c_long = 2;

type ThreadId = libc::pid_t;

/// A thread leaves `SCHED_IDLE` before it locks this state, so a starved thread never blocks the watchdog.
struct State {
    /// The threads that have an [`IdlePriority`], each with its CPU time if it was runnable at the last check.
    threads: BTreeMap<ThreadId, Option<Duration>>,
}

static STATE: Mutex<State> = Mutex::new(State { threads: BTreeMap::new() });
static IS_SUSPENDED: AtomicBool = AtomicBool::new(false);
static STARVATION_COUNT: AtomicU64 = AtomicU64::new(0);
static WATCHDOG: OnceLock<Thread> = OnceLock::new();

/// Lets the background threads of this process use `SCHED_IDLE`. Otherwise they only have their nice values.
/// It fails unless the process may leave that class, which needs `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20.
pub fn enable_idle_priority() -> io::Result<()> {
    let try_classes = || set_policy(0, libc::SCHED_IDLE).and_then(|()| set_policy(0, libc::SCHED_OTHER));
    thread::Builder::new().spawn(try_classes)?.join().expect("setting a policy does not panic")?;
    let watchdog = thread::Builder::new().name("priority".to_owned()).spawn(run_watchdog)?;
    WATCHDOG.set(watchdog.thread().clone()).map_err(|_| io::ErrorKind::AlreadyExists.into())
}

/// Returns whether a thread has recently been starved, so that background work now competes with requests.
pub fn are_cores_saturated() -> bool {
    IS_SUSPENDED.load(Ordering::Relaxed)
}

/// Returns how often a thread with idle priority has been starved of CPU time.
pub fn get_starvation_count() -> u64 {
    STARVATION_COUNT.load(Ordering::Relaxed)
}

/// Keeps the thread that created it in `SCHED_IDLE` until it is dropped.
pub struct IdlePriority(ThreadId, PhantomData<*const ()>);

impl IdlePriority {
    /// Returns `None` unless [`enable_idle_priority`] has succeeded, or if the thread already has one.
    pub fn enter() -> Option<Self> {
        let watchdog = WATCHDOG.get()?;
        let thread_id = rustix::thread::gettid().as_raw_nonzero().get();
        let mut state = lock_state();
        if state.threads.insert(thread_id, None).is_some() {
            return None;
        }
        drop(state);
        watchdog.unpark();
        if !are_cores_saturated() {
            set_policy(thread_id, libc::SCHED_IDLE).ok();
        }
        Some(Self(thread_id, PhantomData))
    }

    /// Enters or leaves the class, if `priority` does not match `is_idle`.
    pub fn update(priority: &mut Option<Self>, is_idle: bool) {
        if priority.is_some() != is_idle {
            *priority = is_idle.then(Self::enter).flatten();
        }
    }
}

impl Drop for IdlePriority {
    fn drop(&mut self) {
        set_policy(self.0, libc::SCHED_OTHER).ok();
        let mut state = lock_state();
        state.threads.remove(&self.0);
        // The watchdog may have ended a suspension since the first call.
        set_policy(self.0, libc::SCHED_OTHER).ok();
    }
}

impl State {
    /// Records one sample per thread, and returns whether any thread has been starved since the previous one.
    fn detect_starvation(&mut self, read_cpu_time: impl Fn(ThreadId) -> Option<Duration>) -> bool {
        let mut is_starved = false;
        for (&thread_id, sample) in &mut self.threads {
            let previous_sample = std::mem::replace(sample, read_cpu_time(thread_id));
            is_starved |= previous_sample.zip(*sample).is_some_and(|(old, new)| new < old + MIN_CPU_TIME);
        }
        is_starved
    }

    fn set_suspended(&mut self, is_suspended: bool) {
        IS_SUSPENDED.store(is_suspended, Ordering::Relaxed);
        let policy = if is_suspended { libc::SCHED_OTHER } else { libc::SCHED_IDLE };
        self.threads.keys().for_each(|&thread_id| _ = set_policy(thread_id, policy));
    }
}

fn run_watchdog() {
    let mut suspension_end = Instant::now();
    loop {
        thread::sleep(CHECK_INTERVAL);
        let mut state = lock_state();
        if are_cores_saturated() {
            if Instant::now() >= suspension_end {
                state.set_suspended(false);
            }
        } else if state.detect_starvation(read_runnable_cpu_time) {
            STARVATION_COUNT.fetch_add(1, Ordering::Relaxed);
            state.set_suspended(true);
            suspension_end = Instant::now() + SUSPENSION_DURATION;
        } else if state.threads.is_empty() {
            drop(state);
            thread::park();
        }
    }
}

fn lock_state() -> MutexGuard<'static, State> {
    STATE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns the CPU time of a thread of this process, unless it is blocked.
fn read_runnable_cpu_time(thread_id: ThreadId) -> Option<Duration> {
    let read_file = |name| fs::read_to_string(format!("/proc/self/task/{thread_id}/{name}")).ok();
    read_file("stat")?.rsplit_once(") ")?.1.strip_prefix('R')?;
    // Without scheduler statistics, every runnable thread counts as starved.
    let nanoseconds = read_file("schedstat").and_then(|text| text.split(' ').next()?.parse().ok());
    Some(Duration::from_nanos(nanoseconds.unwrap_or(0)))
}

fn read_io_priority(thread_id: ThreadId) -> libc::c_long {
    // SAFETY: the call takes only integers.
    unsafe { libc::syscall(libc::SYS_ioprio_get, IOPRIO_WHO_PROCESS, thread_id) }
}

/// Makes the I/O priority of a thread explicit. Linux otherwise derives it from the scheduling class and the nice value.
fn keep_io_priority(thread_id: ThreadId) {
    let mut priority = read_io_priority(thread_id);
    if priority >> IOPRIO_CLASS_SHIFT == IOPRIO_CLASS_NONE {
        // SAFETY: the call takes only integers.
        let nice_value = unsafe { libc::getpriority(libc::PRIO_PROCESS, thread_id as libc::id_t) };
        priority = (IOPRIO_CLASS_BE << IOPRIO_CLASS_SHIFT) | libc::c_long::from((nice_value + 20) / 5);
    }
    // SAFETY: the call takes only integers. A failure leaves the priority unchanged.
    unsafe { libc::syscall(libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS, thread_id, priority) };
}

/// Sets the class of a thread, or of the calling thread for 0. Its nice value and its I/O priority are kept.
fn set_policy(thread_id: ThreadId, policy: libc::c_int) -> io::Result<()> {
    if policy == libc::SCHED_IDLE {
        keep_io_priority(thread_id);
    }
    // SAFETY: the pointer refers to a whole `sched_param`.
    match unsafe { libc::sched_setscheduler(thread_id, policy, &libc::sched_param { sched_priority: 0 }) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_stays_runnable_without_cpu_time_is_starved() {
        let mut state = State { threads: BTreeMap::from([(1, None)]) };
        let samples_ms = [Some(10), Some(20), None, Some(20), Some(20)];
        let results = samples_ms.map(|sample| state.detect_starvation(|_| sample.map(Duration::from_millis)));
        assert_eq!(results, [false, false, false, false, true]);
    }

    #[test]
    fn idle_thread_keeps_the_best_effort_class_for_its_io() {
        let read_io_class = || {
            set_policy(0, libc::SCHED_IDLE).unwrap();
            read_io_priority(0) >> IOPRIO_CLASS_SHIFT
        };
        assert_eq!(thread::spawn(read_io_class).join().unwrap(), IOPRIO_CLASS_BE);
    }

    #[test]
    fn reads_the_cpu_time_of_a_running_thread() {
        assert!(read_runnable_cpu_time(rustix::thread::gettid().as_raw_nonzero().get()).is_some());
    }
}
