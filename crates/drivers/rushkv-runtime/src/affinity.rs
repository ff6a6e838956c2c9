//! The assignment of threads to cores.

use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Context, ensure};
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

/// The cores of all threads except the event loop, once they have been restricted.
static WORKER_CPUS: Mutex<Option<Vec<usize>>> = Mutex::new(None);

fn lock_worker_cpus() -> MutexGuard<'static, Option<Vec<usize>>> {
    WORKER_CPUS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns the cores on which the calling thread may run, in ascending order.
pub fn list_allowed_cpus() -> anyhow::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
}

/// Restricts the calling thread, and the threads and processes that it starts, to `cpus`.
pub fn set_allowed_cpus(cpus: &[usize]) -> anyhow::Result<()> {
    set_thread_cpus(gettid(), cpus)
}

fn set_thread_cpus(thread_id: Pid, cpus: &[usize]) -> anyhow::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().filter(|&&cpu| cpu < CpuSet::MAX_CPU).for_each(|&cpu| set.set(cpu));
    sched_setaffinity(Some(thread_id), &set).with_context(|| format!("cannot run on the cores {cpus:?}"))
}

/// Restricts `loop_thread` to `loop_cpus`, and every other thread except the calling one to `worker_cpus`.
pub(crate) fn assign_thread_cpus(loop_thread: Pid, loop_cpus: &[usize], worker_cpus: &[usize]) {
    let mut new_thread_cpus = lock_worker_cpus();
    *new_thread_cpus = Some(worker_cpus.to_vec());
    let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let thread_ids = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
    for thread_id in thread_ids.filter(|&thread_id| thread_id != gettid()) {
        // The thread may have ended.
        set_thread_cpus(thread_id, if thread_id == loop_thread { loop_cpus } else { worker_cpus }).ok();
    }
}

/// Converts `cpus` to the type that io_uring takes.
pub(crate) fn build_libc_set(cpus: &[usize]) -> libc::cpu_set_t {
    // SAFETY: zero is the empty set, and `CPU_SET` checks its index.
    unsafe {
        let mut set = std::mem::zeroed();
        cpus.iter().for_each(|&cpu| libc::CPU_SET(cpu, &mut set));
        set
    }
}

/// A core that no thread of this process uses, except the event loop.
#[derive(Clone, Copy, Debug)]
pub struct LoopCpu(usize);

impl LoopCpu {
    /// Moves the process off `cpu`, which need not be among its cores. Call it before any thread starts.
    pub fn reserve(cpu: usize) -> anyhow::Result<Self> {
        let mut worker_cpus = list_allowed_cpus()?;
        worker_cpus.retain(|&worker_cpu| worker_cpu != cpu);
        ensure!(!worker_cpus.is_empty(), "loop-cpu {cpu} leaves no core for the other threads");
        Self(cpu).pin_thread()?;
        set_allowed_cpus(lock_worker_cpus().insert(worker_cpus))?;
        Ok(Self(cpu))
    }

    pub(crate) fn pin_thread(self) -> anyhow::Result<()> {
        set_allowed_cpus(&[self.0])
    }
}

/// Undoes the affinity that a new thread has inherited from the event loop.
pub(crate) fn leave_loop_cpu() {
    if let Some(Err(error)) = lock_worker_cpus().as_deref().map(set_allowed_cpus) {
        tracing::warn!("a worker thread shares the core of the event loop: {error:#}");
    }
}
