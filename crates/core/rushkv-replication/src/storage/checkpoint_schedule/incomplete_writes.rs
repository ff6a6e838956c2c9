//! The writes of several entries whose last entry has not committed.
//!
//! A checkpoint frees none of their memory. It copies all their entries into the catalog, which compactions then copy again. So
//! they count toward a checkpoint only once they are complete, and one that is not urgent waits for them.

use std::collections::BTreeMap;

use rushkv_types::{Duration, PartitionId, Version};

use crate::clock::RunTime;

/// A write that has logged no entry for this long counts as complete, so that it cannot keep the log from being trimmed.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

struct IncompleteWrite {
    byte_count: u64,
    last_version: Version,
    logged_at: RunTime,
}

/// See the module documentation.
#[derive(Default)]
pub(crate) struct IncompleteWrites(BTreeMap<PartitionId, IncompleteWrite>);

impl IncompleteWrites {
    /// Records the entry at `version`, which a later one continues. Returns the size of an earlier write that it follows.
    pub fn record_entry(
        &mut self,
        partition: PartitionId,
        version: Version,
        byte_count: u64,
        now: RunTime,
    ) -> u64 {
        let (old_bytes, ended_bytes) = match self.0.get(&partition) {
            Some(write) if write.last_version + 1 == version => (write.byte_count, 0),
            write => (0, write.map_or(0, |write| write.byte_count)),
        };
        self.0.insert(
            partition,
            IncompleteWrite { byte_count: old_bytes + byte_count, last_version: version, logged_at: now },
        );
        ended_bytes
    }

    /// Forgets the writes whose last entry has committed, or that make no progress, and returns their size.
    #[inline]
    pub fn remove_ended_writes(
        &mut self,
        now: RunTime,
        get_commit_version: impl Fn(PartitionId) -> Option<Version>,
    ) -> u64 {
        let has_ended = |&partition: &PartitionId, write: &mut IncompleteWrite| {
            now - write.logged_at >= PROGRESS_TIMEOUT
                || get_commit_version(partition).is_none_or(|version| version > write.last_version)
        };
        self.0.extract_if(.., has_ended).map(|(_, write)| write.byte_count).sum()
    }

    pub fn sum_bytes(&self) -> u64 {
        self.0.values().map(|write| write.byte_count).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_ends_with_its_commit_a_later_write_or_a_timeout() {
        let (mut writes, partition, now) =
            (IncompleteWrites::default(), PartitionId::FIRST, RunTime::default());
        let ended_bytes =
            [1, 2, 4, 5].map(|version| writes.record_entry(partition, Version(version), 10, now));
        assert_eq!((ended_bytes, writes.sum_bytes()), ([0, 0, 20, 0], 20));
        assert_eq!(
            [5, 6].map(|version| writes.remove_ended_writes(now, |_| Some(Version(version)))),
            [0, 20]
        );
        writes.record_entry(partition, Version(7), 10, now);
        assert_eq!(writes.remove_ended_writes(now + PROGRESS_TIMEOUT, |_| Some(Version(6))), 10);
    }
}
