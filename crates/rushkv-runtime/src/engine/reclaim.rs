//! Frees the space of compacted tables in small steps.
//!
//! A file system that is mounted with `discard` passes a deletion to the device, where 64 MB delay every log write
//! by 25 ms. An open descriptor keeps the space of a deleted table allocated until it is truncated here.

use std::ffi::OsStr;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener};

use crate::system::spawn_thread;

const STEP_BYTES: u64 = 1 << 20;
const STEP_INTERVAL: Duration = Duration::from_millis(8);
/// The inputs of further compactions are freed at once.
const MAX_QUEUED_COMPACTIONS: usize = 2;
/// An input that still has a name after this time was moved to another level, or is being scanned.
const DELETION_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct TableReclaimer(SyncSender<(Vec<File>, Instant)>);

impl TableReclaimer {
    /// Starts a thread, which ends when the value is dropped.
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = sync_channel::<(Vec<File>, Instant)>(MAX_QUEUED_COMPACTIONS);
        spawn_thread("reclaim", move || {
            for (tables, deadline) in receiver {
                if let Err(error) = tables.iter().try_for_each(|table| truncate_if_deleted(table, deadline)) {
                    tracing::debug!(%error, "cannot truncate a deleted table");
                }
            }
        })?;
        Ok(Self(sender))
    }
}

impl EventListener for TableReclaimer {
    fn on_compaction_completed(&self, compaction: &CompactionJobInfo) {
        let open_table = |path| OpenOptions::new().write(true).open(OsStr::from_bytes(path)).ok();
        let tables = compaction.input_files().filter_map(open_table).collect();
        self.0.try_send((tables, Instant::now() + DELETION_TIMEOUT)).ok();
    }
}

/// RocksDB deletes a table only when no reader can reach it, so a table without a name may be truncated.
fn truncate_if_deleted(table: &File, deadline: Instant) -> io::Result<()> {
    while table.metadata()?.nlink() > 0 {
        if Instant::now() >= deadline {
            return Ok(());
        }
        sleep(STEP_INTERVAL);
    }
    for step_index in (0..table.metadata()?.len().div_ceil(STEP_BYTES)).rev() {
        table.set_len(step_index * STEP_BYTES)?;
        sleep(STEP_INTERVAL);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncates_only_a_table_without_a_name() {
        let named_file = tempfile::NamedTempFile::new().unwrap();
        let table = named_file.reopen().unwrap();
        table.set_len(STEP_BYTES + 1).unwrap();
        truncate_if_deleted(&table, Instant::now()).unwrap();
        assert_eq!(table.metadata().unwrap().len(), STEP_BYTES + 1);
        named_file.close().unwrap();
        truncate_if_deleted(&table, Instant::now()).unwrap();
        assert_eq!(table.metadata().unwrap().len(), 0);
    }
}
