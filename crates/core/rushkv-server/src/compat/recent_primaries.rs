//! The file that tells a restarted server which partitions it has recently led, for [`crate::compat::scan_coverage`].
//!
//! The file has a format version, and one bit per partition. It is written when the server gains a partition, which precedes
//! the loss of that partition's replica by at least a copy.

use std::collections::BTreeSet;

use rushkv_types::driver::{Host, JobLane};
use rushkv_types::storage::{Disk, StorageError, StorageResult};
use rushkv_types::{PartitionId, SLOT_COUNT};

use crate::Server;

const FILE_NAME: &str = "recent-primaries";
const TEMPORARY_FILE_NAME: &str = "recent-primaries.tmp";
const FORMAT_VERSION: u8 = 1;
/// A cluster has at most one partition per slot.
const FILE_BYTES: usize = 1 + SLOT_COUNT as usize / 8;

pub(crate) struct RecentPrimaries {
    /// The contents of the latest write.
    pub partitions: BTreeSet<PartitionId>,
    is_writing: bool,
}

/// The output of the job that writes the file.
pub(crate) struct PrimariesWritten(StorageResult<()>);

impl RecentPrimaries {
    /// Reads the file. An invalid one stands for all partitions, which costs only duplicates in scans.
    pub(crate) fn read_from(disk: &dyn Disk) -> StorageResult<Self> {
        let mut partitions = BTreeSet::new();
        if disk.list_files()?.iter().any(|(name, _)| name == FILE_NAME) {
            let bytes = disk.read_file(FILE_NAME)?;
            let is_valid = bytes.len() == FILE_BYTES && bytes[0] == FORMAT_VERSION;
            let is_listed = |index: usize| !is_valid || bytes[1 + index / 8] & 1 << (index % 8) != 0;
            partitions.extend(PartitionId::iter_all(SLOT_COUNT).filter(|id| is_listed(id.to_index())));
        }
        Ok(Self { partitions, is_writing: false })
    }
}

fn write_file(disk: &dyn Disk, partitions: &BTreeSet<PartitionId>) -> StorageResult<()> {
    let mut bytes = [0; FILE_BYTES];
    bytes[0] = FORMAT_VERSION;
    partitions.iter().map(|id| id.to_index()).for_each(|index| bytes[1 + index / 8] |= 1 << (index % 8));
    disk.write_at(TEMPORARY_FILE_NAME, 0, &bytes)?;
    disk.sync_file(TEMPORARY_FILE_NAME)?;
    disk.rename_file(TEMPORARY_FILE_NAME, FILE_NAME)?;
    disk.sync_directory()
}

impl Server {
    /// Rewrites the file if it lacks a partition that a scan must cover after a restart.
    pub(crate) fn save_recent_primaries(&mut self, host: &mut dyn Host) {
        let RecentPrimaries { partitions, is_writing } = &mut self.recent_primaries;
        let iter_partitions = || self.scan_coverage.iter_recent_partitions(self.now);
        if *is_writing || iter_partitions().all(|partition| partitions.contains(&partition)) {
            return;
        }
        (*partitions, *is_writing) = (iter_partitions().collect(), true);
        let partitions = partitions.clone();
        host.submit_job(
            JobLane::Bulk,
            Box::new(move |storage| Box::new(PrimariesWritten(write_file(storage.disk, &partitions)))),
        );
    }

    pub(crate) fn handle_primaries_written(
        &mut self,
        host: &mut dyn Host,
        PrimariesWritten(result): PrimariesWritten,
    ) {
        self.recent_primaries.is_writing = false;
        match result {
            Ok(()) => self.save_recent_primaries(host),
            // The next change of a primary repeats the write.
            Err(StorageError::NoSpace) => self.recent_primaries.partitions.clear(),
            Err(error) => self.replicator.fail_store(error),
        }
    }
}
