//! Remembers that a start has dropped an invalid last batch of the log, until no configuration relies on that log.
//!
//! The batch may have been acknowledged and damaged afterwards. An empty file keeps the fact across further restarts.

use rushkv_types::Configuration;
use rushkv_types::driver::JobLane;
use rushkv_types::storage::{Disk, StorageResult};

use crate::jobs::Completion;
use crate::protocol::context::Context;

const MARKER: &str = "dropped-tail";

/// Whether an earlier incarnation of this store may have acknowledged a batch that its log lacks.
pub(crate) struct DroppedTail {
    pub is_present: bool,
}

impl DroppedTail {
    /// Reads the marker, and writes it if this start `has_dropped_tail`. Call it before a checkpoint passes that batch.
    pub fn open_marker(disk: &dyn Disk, has_dropped_tail: bool) -> StorageResult<Self> {
        if has_dropped_tail {
            tracing::warn!("dropped the invalid last batch of the log, as is usual after a power loss");
            disk.write_at(MARKER, 0, &[])?;
            disk.sync_directory()?;
        }
        Ok(Self { is_present: disk.list_files()?.iter().any(|(name, _)| name == MARKER) })
    }

    /// Removes the marker if the map of this registered process lists no earlier incarnation as a member.
    pub fn remove_unneeded_marker(&mut self, context: &mut Context) {
        let own = context.member;
        let lists_earlier_run = |configuration: &Configuration| {
            configuration.iter_members().any(|member| member.store == own.store && member != own)
        };
        if !self.is_present || own.incarnation == 0 || context.map.partitions.iter().any(lists_earlier_run) {
            return;
        }
        self.is_present = false;
        context.submit_job(JobLane::EngineWrite, |storage| {
            if let Err(error) = storage.disk.remove_file(MARKER).and_then(|()| storage.disk.sync_directory())
            {
                tracing::warn!(%error, "cannot remove the file {MARKER}");
            }
            Completion::Released
        });
    }
}
