//! The cache of a backup. It is a partition like a primary's, under the same budget, but it only follows committed entries.
//! A promotion keeps it. See `journal/backup-reads.md`.

use rushkv_commands::{Key, Request};
use rushkv_types::driver::Host;
use rushkv_types::{PartitionId, Version, WallTime};
use smallvec::SmallVec;

use super::Store;
use crate::payload::{Mode, Payload};
use crate::{StoreEvent, UnappliedEntries};

/// Uncommitted entries and mutations beyond this number count as touching every key.
const MAX_INSPECTED_COUNT: usize = 1024;

impl Store {
    /// Starts to cache a partition that is not promoted. Its requests must be reads without a version.
    pub fn open_backup(&mut self, host: &mut dyn Host, id: PartitionId, entries: UnappliedEntries) {
        self.insert_partition(host, id, entries);
        self.update_partition(id, |partition, _| partition.backup_joiner = Some(Default::default()));
    }

    /// Returns whether `id` has a backup's cache.
    #[inline]
    pub fn has_backup(&self, id: PartitionId) -> bool {
        self.partitions
            .get(id.to_index())
            .and_then(Option::as_ref)
            .is_some_and(|partition| partition.is_backup())
    }

    /// Applies the next committed entry to a backup's cache.
    pub fn commit_backup_entry(&mut self, id: PartitionId, version: Version, entry: Vec<u8>) {
        let (max_work_units, max_bytes) = (self.settings.max_inline_work, self.settings.max_inline_bytes);
        let result = self.update_partition(id, |partition, _| {
            partition.stage_backup_entry(version, entry, max_work_units, max_bytes)
        });
        if let Err(error) = result {
            self.events.push_front((id, StoreEvent::Failed(error)));
        }
        self.commit_version(id, version);
    }
}

/// Iterates over the name of the key of each mutation in `entry`, which this server has just encoded. Returns `None` for a
/// fragment, which may complete a write of any key.
pub fn iter_written_keys(entry: &[u8]) -> Option<impl Iterator<Item = &[u8]>> {
    let mutations = Payload::decode_payload(entry).ok()?.iter_mutations();
    Some(mutations.map(|mutation| mutation.expect("the store encoded the mutation").key.name))
}

/// Returns the latest partition time in the uncommitted `entries`, or `None` if one may change a key of `request`.
///
/// The request must then run at that time or later, so that it also notices a key that expires by one of the entries.
pub fn compute_untouched_time<'a>(
    request: &Request<'_>,
    entries: impl Iterator<Item = &'a [u8]>,
) -> Option<WallTime> {
    let names = request.body.get_commands().iter().flat_map(|command| command.get_keys());
    let mut keys: SmallVec<[_; 4]> = names.map(Key::from_user).collect();
    keys.sort_unstable();
    let (mut time, mut remaining_count) = (0, MAX_INSPECTED_COUNT);
    for entry in entries {
        remaining_count = remaining_count.checked_sub(1)?;
        if entry.is_empty() {
            continue;
        }
        // A fragment is no payload, and may complete a write of any key.
        let payload = Payload::decode_payload(entry).ok().filter(|payload| !payload.clears_partition)?;
        // After a seal, the other cluster may change any key.
        if payload.state.mode != Mode::Active {
            return None;
        }
        time = time.max(payload.state.time);
        for mutation in payload.iter_mutations() {
            remaining_count = remaining_count.checked_sub(1)?;
            keys.binary_search(&mutation.ok()?.key).err()?;
        }
    }
    Some(time)
}
