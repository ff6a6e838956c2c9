//! Remembers what a start has found wrong with the log, until no configuration relies on that log.
//!
//! An empty file keeps each fact across further restarts, which find a valid log.

use rushkv_types::Configuration;
use rushkv_types::driver::JobLane;
use rushkv_types::storage::{Disk, StorageResult};

use crate::jobs::Completion;
use crate::protocol::context::Context;
use crate::storage::catalog::UNKNOWN_INCARNATION;
use crate::storage::recovery::RecoveredStore;
use crate::storage::superseded::SUPERSEDED_MARKER;

const DROPPED_TAIL_MARKER: &str = "dropped-tail";
const LOST_RECORDS_MARKER: &str = "lost-records";

/// The reasons why the log may lack entries that were acknowledged before this process started.
pub(crate) struct LogMarkers {
    /// The last batch was invalid. It may have been acknowledged, and damaged afterwards.
    pub has_dropped_tail: bool,
    /// Synced records were lost.
    pub has_lost_records: bool,
    /// The store has a superseded replica that is not just an unconfirmed tail.
    has_superseded_replicas: bool,
}

impl LogMarkers {
    /// Adds the findings of `recovered` to the stored ones. Call it before a checkpoint passes the end of that log.
    pub fn open_markers(disk: &dyn Disk, recovered: &RecoveredStore) -> StorageResult<Self> {
        let open_marker = |marker: &str, is_found: bool| -> StorageResult<bool> {
            if is_found {
                disk.write_at(marker, 0, &[])?;
                disk.sync_directory()?;
            }
            Ok(disk.list_files()?.iter().any(|(name, _)| name == marker))
        };
        if recovered.has_dropped_tail {
            tracing::warn!("dropped the invalid last batch of the log, as is usual after a power loss");
        }
        let is_damaged = recovered.first_intact_incarnation == UNKNOWN_INCARNATION;
        Ok(Self {
            has_dropped_tail: open_marker(DROPPED_TAIL_MARKER, recovered.has_dropped_tail)?,
            has_lost_records: open_marker(LOST_RECORDS_MARKER, is_damaged)?,
            has_superseded_replicas: open_marker(SUPERSEDED_MARKER, false)?,
        })
    }

    /// Creates or removes [`SUPERSEDED_MARKER`], to match the stored superseded replicas.
    pub fn update_superseded_marker(&mut self, context: &mut Context) {
        let is_needed = context.checkpoint.stored_superseded.values().any(|replica| !replica.is_unconfirmed);
        if std::mem::replace(&mut self.has_superseded_replicas, is_needed) != is_needed {
            store_marker(context, SUPERSEDED_MARKER, is_needed);
        }
    }

    /// Removes the markers if the map of this registered process lists no earlier incarnation as a member.
    pub fn remove_unneeded_markers(&mut self, context: &mut Context) {
        let own = context.member;
        let lists_earlier_run = |configuration: &Configuration| {
            configuration.iter_members().any(|member| member.store == own.store && member != own)
        };
        let markers = [
            (DROPPED_TAIL_MARKER, &mut self.has_dropped_tail),
            (LOST_RECORDS_MARKER, &mut self.has_lost_records),
        ];
        for (marker, is_present) in markers {
            if !*is_present || own.incarnation == 0 || context.map.partitions.iter().any(lists_earlier_run) {
                continue;
            }
            *is_present = false;
            store_marker(context, marker, false);
        }
    }
}

/// Creates the file `marker` if `is_present`, and otherwise removes it.
fn store_marker(context: &mut Context, marker: &'static str, is_present: bool) {
    context.submit_job(JobLane::EngineWrite, move |storage| {
        let disk = storage.disk;
        let result = if is_present { disk.write_at(marker, 0, &[]) } else { disk.remove_file(marker) };
        if let Err(error) = result.and_then(|()| disk.sync_directory()) {
            tracing::warn!(%error, is_present, "cannot update the file {marker}");
        }
        Completion::Released
    });
}
