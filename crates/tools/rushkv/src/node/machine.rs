//! The processors and the memory that this process may use, which a container can limit.

use std::num::NonZero;

use anyhow::ensure;
use rushkv_cli_support::size::format_bytes;
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, RefreshKind, System};

pub(super) const MIN_MEMORY_BYTES: u64 = 128 << 20;
/// One event loop cannot occupy more.
const MAX_IO_THREAD_COUNT: usize = 7;

/// Returns the default number of I/O threads: one per core beside the event loop, within the affinity and the CPU quota.
pub(super) fn compute_io_thread_count() -> usize {
    (std::thread::available_parallelism().map_or(1, NonZero::get) - 1).min(MAX_IO_THREAD_COUNT)
}

/// Returns the memory limit of this process's cgroup, if that is below the memory of the machine.
pub fn read_memory_limit() -> Option<u64> {
    let memory = RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram());
    let (mut system, id) = (System::new_with_specifics(memory).ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), false, ProcessRefreshKind::nothing());
    Some(system.process(id)?.cgroup_limits()?.total_memory).filter(|&bytes| bytes < system.total_memory())
}

/// Returns the part of `requested_bytes` that fits into `limit_bytes`. An eighth of the limit is left for the kernel's buffers.
pub(super) fn fit_memory_budget(requested_bytes: u64, limit_bytes: Option<u64>) -> anyhow::Result<u64> {
    ensure!(
        requested_bytes >= MIN_MEMORY_BYTES,
        "memory is {requested_bytes} bytes, expected at least 128MiB"
    );
    let Some(limit_bytes) = limit_bytes else { return Ok(requested_bytes) };
    let max_bytes = limit_bytes / 8 * 7;
    ensure!(
        max_bytes >= MIN_MEMORY_BYTES,
        "the container's memory limit is {}, expected at least {}",
        format_bytes(limit_bytes),
        format_bytes(MIN_MEMORY_BYTES.div_ceil(7 << 20) * (8 << 20))
    );
    Ok(requested_bytes.min(max_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_stays_below_the_limit_of_a_container() {
        let fit_mebibytes = |limit: Option<u64>| fit_memory_budget(1 << 30, limit.map(|each| each << 20));
        let budgets =
            [None, Some(2048), Some(512), Some(152)].map(|limit| fit_mebibytes(limit).unwrap() >> 20);
        assert_eq!(budgets, [1024, 1024, 448, 133]);
        assert!(fit_mebibytes(Some(128)).unwrap_err().to_string().contains("container's memory limit"));
    }
}
