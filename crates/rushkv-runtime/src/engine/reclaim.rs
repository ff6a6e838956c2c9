//! Frees the space of compacted tables in small steps.
//!
//! A file system that is mounted with `discard` passes a deletion to the device, where 64 MB delay every log write
//! by 25 ms. An open descriptor keeps the space of a deleted table allocated until it is truncated here.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::system::spawn_thread;

const STEP_BYTES: u64 = 1 << 20;
const STEP_INTERVAL: Duration = Duration::from_millis(8);
/// Further tables are freed at once.
const MAX_QUEUED_TABLES: usize = 48;
/// An input that still has a name after this time is being scanned, or was in the tree when another compaction began.
const DELETION_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct TableReclaimer(SyncSender<(File, Instant)>);

impl TableReclaimer {
    /// Starts a thread, which ends when the value is dropped.
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = sync_channel::<(File, Instant)>(MAX_QUEUED_TABLES);
        spawn_thread("reclaim", move || {
            for (table, deadline) in receiver {
                if let Err(error) = truncate_if_deleted(&table, deadline) {
                    tracing::debug!(%error, "cannot truncate a deleted table");
                }
            }
        })?;
        Ok(Self(sender))
    }

    /// Opens the inputs of a compaction that need more than one step.
    pub fn open_tables(&self, directory: &Path, names: &[String]) -> Vec<File> {
        let open_table = |name: &String| {
            OpenOptions::new().write(true).open(directory.join(name.trim_start_matches('/'))).ok()
        };
        names
            .iter()
            .filter_map(open_table)
            .filter(|table| table.metadata().is_ok_and(|metadata| metadata.len() > STEP_BYTES))
            .collect()
    }

    /// Frees the inputs of a compaction that has succeeded.
    pub fn reclaim_tables(&self, tables: Vec<File>) {
        tables.into_iter().for_each(|table| _ = self.0.try_send((table, Instant::now() + DELETION_TIMEOUT)));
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
