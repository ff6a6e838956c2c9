//! The file that tells a restarted server which partitions it has led, for [`crate::scan_coverage`].
//!
//! The file has a format version, and the bitmaps of the partitions that the server has covered recently and has ever led. Version 1
//! lacks the second. It is written when the server gains a partition, which precedes the loss of that partition's replica by at least a copy.

use std::collections::BTreeSet;

use rushkv_types::driver::{Host, JobLane};
use rushkv_types::storage::{Disk, StorageError, StorageResult};
use rushkv_types::{PartitionId, SLOT_COUNT};

use crate::Server;

const FILE_NAME: &str = "recent-primaries";
const TEMPORARY_FILE_NAME: &str = "recent-primaries.tmp";
const FORMAT_VERSION: u8 = 2;
/// A cluster has at most one partition per slot.
const BITMAP_BYTES: usize = SLOT_COUNT as usize / 8;

pub(crate) struct RecentPrimaries {
    /// The contents of the latest write.
    pub partitions: BTreeSet<PartitionId>,
    /// The partitions that this store is known to have led, in any process.
    pub ever_led_partitions: BTreeSet<PartitionId>,
    is_outdated: bool,
    is_writing: bool,
}

/// The output of the job that writes the file.
pub(crate) struct PrimariesWritten(StorageResult<()>);

impl RecentPrimaries {
    /// Reads the file. An invalid one stands for all partitions, which costs only duplicates in scans.
    pub(crate) fn read_from(disk: &dyn Disk) -> StorageResult<Self> {
        let has_file = disk.list_files()?.iter().any(|(name, _)| name == FILE_NAME);
        let [partitions, ever_led_partitions] =
            if has_file { decode_file(&disk.read_file(FILE_NAME)?) } else { Default::default() };
        Ok(Self { partitions, ever_led_partitions, is_outdated: false, is_writing: false })
    }
}

fn decode_file(bytes: &[u8]) -> [BTreeSet<PartitionId>; 2] {
    let bitmaps = match bytes {
        [1, bitmap @ ..] if bitmap.len() == BITMAP_BYTES => [bitmap; 2],
        [FORMAT_VERSION, bitmaps @ ..] if bitmaps.len() == 2 * BITMAP_BYTES => {
            bitmaps.split_at(BITMAP_BYTES).into()
        }
        _ => [&[u8::MAX; BITMAP_BYTES][..]; 2],
    };
    bitmaps.map(|bitmap| {
        let is_listed = |index: usize| bitmap[index / 8] & 1 << (index % 8) != 0;
        PartitionId::iter_all(SLOT_COUNT).filter(|id| is_listed(id.to_index())).collect()
    })
}

fn encode_file(partition_sets: [&BTreeSet<PartitionId>; 2]) -> Vec<u8> {
    let mut bytes = vec![0; 1 + 2 * BITMAP_BYTES];
    bytes[0] = FORMAT_VERSION;
    for (bitmap, partitions) in bytes[1..].chunks_mut(BITMAP_BYTES).zip(partition_sets) {
        partitions.iter().map(|id| id.to_index()).for_each(|index| bitmap[index / 8] |= 1 << (index % 8));
    }
    bytes
}

fn write_file(disk: &dyn Disk, bytes: &[u8]) -> StorageResult<()> {
    disk.write_at(TEMPORARY_FILE_NAME, 0, bytes)?;
    disk.sync_file(TEMPORARY_FILE_NAME)?;
    disk.rename_file(TEMPORARY_FILE_NAME, FILE_NAME)?;
    disk.sync_directory()
}

impl Server {
    /// Rewrites the file if it lacks a partition that a scan must cover after a restart.
    pub(crate) fn save_recent_primaries(&mut self, host: &mut dyn Host) {
        let led_partitions: BTreeSet<_> = self.iter_led_partitions(PartitionId::FIRST).collect();
        let RecentPrimaries { partitions, ever_led_partitions, is_outdated, is_writing } =
            &mut self.recent_primaries;
        let iter_partitions = || self.scan_coverage.iter_recent_partitions(self.now);
        *is_outdated |= !led_partitions.is_subset(ever_led_partitions)
            || iter_partitions().any(|partition| !partitions.contains(&partition));
        ever_led_partitions.extend(led_partitions);
        if *is_writing || !*is_outdated {
            return;
        }
        (*partitions, *is_outdated, *is_writing) = (iter_partitions().collect(), false, true);
        let bytes = encode_file([partitions, ever_led_partitions]);
        host.submit_job(
            JobLane::Bulk,
            Box::new(move |storage| Box::new(PrimariesWritten(write_file(storage.disk, &bytes)))),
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
            Err(StorageError::NoSpace) => self.recent_primaries.is_outdated = true,
            Err(error) => self.replicator.fail_store(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_format_versions_are_decoded() {
        let partition_sets = [[1, 9], [9, 16_383]].map(|ids| BTreeSet::from(ids.map(PartitionId)));
        let mut bytes = encode_file(partition_sets.each_ref());
        assert_eq!(decode_file(&bytes), partition_sets);
        bytes.truncate(1 + BITMAP_BYTES);
        assert_eq!(decode_file(&bytes).map(|partitions| partitions.len()), [SLOT_COUNT as usize; 2]);
        bytes[0] = 1;
        assert_eq!(decode_file(&bytes).each_ref(), [&partition_sets[0]; 2]);
    }
}
