//! Frees the space of compacted tables in small steps.
//!
//! A file system that is mounted with `discard` passes a deletion to the device, where 64 MB delay every log write
//! by 25 ms. An open descriptor keeps the space of a deleted table allocated until it is truncated here.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Sender, channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rushkv_runtime::spawn_thread;
use rustix::fs::fstatvfs;

use super::descriptors::{DescriptorLimits, DescriptorPermit, DescriptorPool};

const STEP_BYTES: u64 = 1 << 20;
/// The backlog is freed at the rate that would end it in this time, but at least at [`MIN_RATE`] bytes per second.
const DRAIN_TIME: Duration = Duration::from_secs(4);
const MIN_RATE: u64 = 32 << 20;
/// A backlog beyond this fraction of the free space is freed without pauses.
const MAX_BACKLOG_DIVISOR: u64 = 8;
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(8);
/// An input that still has a name after this time is being scanned, or was in the tree when another compaction began.
const DELETION_TIMEOUT: Duration = Duration::from_millis(500);

struct QueuedTable {
    file: File,
    _permit: DescriptorPermit,
    byte_count: u64,
    deletion_deadline: Instant,
}

pub(super) struct TableReclaimer {
    sender: Sender<QueuedTable>,
    /// A table that gets no permit is freed at once.
    descriptors: DescriptorPool,
    /// The size of the queued tables, without the one that is being truncated.
    queued_bytes: Arc<AtomicU64>,
}

impl TableReclaimer {
    /// Starts a thread, which ends when the value is dropped.
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = channel::<QueuedTable>();
        let descriptors = DescriptorPool::new(DescriptorLimits::from_file_limit().reclaimed_count);
        let reclaimer = Self { sender, descriptors, queued_bytes: Arc::default() };
        let queued_bytes = reclaimer.queued_bytes.clone();
        spawn_thread("reclaim", move || {
            for table in receiver {
                queued_bytes.fetch_sub(table.byte_count, Ordering::Relaxed);
                if let Err(error) = truncate_if_deleted(&table.file, table.deletion_deadline, &queued_bytes) {
                    tracing::debug!(%error, "cannot truncate a deleted table");
                }
            }
        })?;
        Ok(reclaimer)
    }

    /// Opens the inputs of a compaction that need more than one step.
    pub fn open_tables(&self, directory: &Path, names: &[String]) -> Vec<(File, DescriptorPermit)> {
        let open_table = |name: &String| {
            let permit = self.descriptors.acquire_permit()?;
            let file =
                OpenOptions::new().write(true).open(directory.join(name.trim_start_matches('/'))).ok()?;
            (file.metadata().ok()?.len() > STEP_BYTES).then_some((file, permit))
        };
        names.iter().filter_map(open_table).collect()
    }

    /// Frees the inputs of a compaction that has succeeded.
    pub fn reclaim_tables(&self, tables: Vec<(File, DescriptorPermit)>) {
        let deletion_deadline = Instant::now() + DELETION_TIMEOUT;
        for (file, _permit) in tables {
            let byte_count = file.metadata().map_or(0, |metadata| metadata.len());
            self.queued_bytes.fetch_add(byte_count, Ordering::Relaxed);
            if self.sender.send(QueuedTable { file, _permit, byte_count, deletion_deadline }).is_err() {
                self.queued_bytes.fetch_sub(byte_count, Ordering::Relaxed);
            }
        }
    }
}

/// Returns the pause after one step.
fn compute_pause(backlog_bytes: u64, free_bytes: u64) -> Duration {
    if backlog_bytes > free_bytes / MAX_BACKLOG_DIVISOR {
        return Duration::ZERO;
    }
    let rate = (backlog_bytes / DRAIN_TIME.as_secs()).max(MIN_RATE);
    Duration::from_secs_f64(STEP_BYTES as f64 / rate as f64)
}

/// RocksDB deletes a table only when no reader can reach it, so a table without a name may be truncated.
fn truncate_if_deleted(table: &File, deadline: Instant, queued_bytes: &AtomicU64) -> io::Result<()> {
    while table.metadata()?.nlink() > 0 {
        if Instant::now() >= deadline {
            return Ok(());
        }
        sleep(DELETION_POLL_INTERVAL);
    }
    for step_index in (0..table.metadata()?.len().div_ceil(STEP_BYTES)).rev() {
        table.set_len(step_index * STEP_BYTES)?;
        let backlog_bytes = queued_bytes.load(Ordering::Relaxed) + step_index * STEP_BYTES;
        let disk = fstatvfs(table)?;
        sleep(compute_pause(backlog_bytes, disk.f_bavail.saturating_mul(disk.f_frsize)));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_accelerate_with_the_backlog_and_on_a_full_disk() {
        let pauses_us = [(1 << 20, 1 << 40), (1 << 30, 1 << 40), (1 << 30, 4 << 30)]
            .map(|(backlog_bytes, free_bytes)| compute_pause(backlog_bytes, free_bytes).as_micros());
        assert_eq!(pauses_us, [31_250, 3_906, 0]);
    }

    #[test]
    fn truncates_only_a_table_without_a_name() {
        let named_file = tempfile::NamedTempFile::new().unwrap();
        let table = named_file.reopen().unwrap();
        table.set_len(STEP_BYTES + 1).unwrap();
        truncate_if_deleted(&table, Instant::now(), &AtomicU64::new(0)).unwrap();
        assert_eq!(table.metadata().unwrap().len(), STEP_BYTES + 1);
        named_file.close().unwrap();
        truncate_if_deleted(&table, Instant::now(), &AtomicU64::new(0)).unwrap();
        assert_eq!(table.metadata().unwrap().len(), 0);
    }
}
