//! The assignment of threads to cores.

use std::sync::OnceLock;

use anyhow::{Context, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The cores of all threads except the event loop, once one is reserved for it.
static WORKER_CPUS: OnceLock<Vec<usize>> = OnceLock::new();

/// Returns the cores on which the calling thread may run, in ascending order.
pub fn list_allowed_cpus() -> anyhow::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
}

/// Restricts the calling thread, and the threads and processes that it starts, to `cpus`.
pub fn set_allowed_cpus(cpus: &[usize]) -> anyhow::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().filter(|&&cpu| cpu < CpuSet::MAX_CPU).for_each(|&cpu| set.set(cpu));
    sched_setaffinity(None, &set).with_context(|| format!("cannot run on the cores {cpus:?}"))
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
        set_allowed_cpus(WORKER_CPUS.get_or_init(|| worker_cpus))?;
        Ok(Self(cpu))
    }

    pub(crate) fn pin_thread(self) -> anyhow::Result<()> {
        set_allowed_cpus(&[self.0])
    }
}

/// Undoes the affinity that a new thread has inherited from the event loop.
pub(crate) fn leave_loop_cpu() {
    if let Some(Err(error)) = WORKER_CPUS.get().map(|cpus| set_allowed_cpus(cpus)) {
        tracing::warn!("a worker thread shares the core of the event loop: {error:#}");
    }
}
