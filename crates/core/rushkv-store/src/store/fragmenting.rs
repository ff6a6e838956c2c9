//! Logs the write of a request that ran in a job as many entries, a few per turn.
//!
//! Such a write can have tens of megabytes, and every member copies an entry several times on its event loop. The
//! job assumes the version of the last fragment. The store logs the others while the request keeps waiting and
//! later writes are blocked. The request's next attempt logs the last one, so a request that is refused or dropped
//! before that has had no effect. See `journal/long-requests.md`.

use rushkv_types::{Duration, PartitionId, Version};

use super::{Store, get_partition_mut};
use crate::Ticket;
use crate::fragments::encode_fragment;

/// The window of a write doubles with each second of its request, this many times. A write on slow disks then ends
/// before its client and the writes behind it time out.
const MAX_WINDOW_DOUBLINGS: u64 = 3;

/// The progress of one partition's write.
pub(super) struct FragmentedWrite {
    ticket: Ticket,
    first_version: Version,
    /// The number of fragments that have been logged.
    logged_count: usize,
}

impl FragmentedWrite {
    pub fn new(ticket: Ticket, first_version: Version) -> Self {
        Self { ticket, first_version, logged_count: 0 }
    }

    /// Returns whether the next fragment of the request with `ticket` belongs at `next_version`.
    pub fn is_continued_by(&self, ticket: Ticket, next_version: Option<Version>) -> bool {
        self.ticket == ticket && next_version == Some(self.first_version + self.logged_count as u64)
    }
}

impl Store {
    /// Returns the partitions for which [`Self::take_fragment`] must be called in every turn, each with the ticket
    /// of its request.
    #[inline]
    pub fn list_fragmented_writes(&self) -> Vec<(PartitionId, Ticket)> {
        self.fragmented_writes.iter().map(|(&id, write)| (id, write.ticket)).collect()
    }

    /// Returns whether the request with `ticket` has executed, and is logging its write in fragments.
    #[inline]
    pub fn has_fragmented_write(&self, id: PartitionId, ticket: Ticket) -> bool {
        self.fragmented_writes.get(&id).is_some_and(|write| write.ticket == ticket)
    }

    /// Discards the rest of the write of a request that will not run again.
    pub fn cancel_fragmented_write(&mut self, id: PartitionId, ticket: Ticket) {
        if let Some(waiter) = get_partition_mut(&mut self.partitions, id).waiters.get_mut(&ticket) {
            waiter.execution = None;
        }
    }

    /// Returns an entry that the caller must append at `next_version`, if one is due. Events may follow.
    pub fn take_fragment(
        &mut self,
        id: PartitionId,
        next_version: Version,
        request_age: Duration,
    ) -> Option<Vec<u8>> {
        let fragment_count = self.settings.fragment_count;
        let write = self.fragmented_writes.get_mut(&id)?;
        let (ticket, partition) = (write.ticket, get_partition_mut(&mut self.partitions, id));
        if !write.is_continued_by(ticket, Some(next_version)) {
            // Another entry has abandoned the write. Its request will run again.
            self.fragmented_writes.remove(&id);
            self.release_writes(id, ticket);
            return None;
        }
        let Some(payload) =
            partition.waiters.get(&ticket).and_then(|waiter| waiter.execution.as_ref()?.get_payload())
        else {
            // The request is gone. An empty entry ends the sequence, so that checkpoints can pass it.
            let has_started = write.logged_count > 0;
            self.fragmented_writes.remove(&id);
            self.release_writes(id, ticket);
            return has_started.then(Vec::new);
        };
        if write.logged_count + 1 == fragment_count {
            self.release_writes(id, ticket);
            return None;
        }
        let uncommitted_count = (next_version - 1).count_since(partition.committed_version) as usize;
        let window_bytes =
            self.settings.fragment_window_bytes << request_age.as_secs().min(MAX_WINDOW_DOUBLINGS);
        if uncommitted_count.min(write.logged_count) * (payload.len() / fragment_count) >= window_bytes {
            return None;
        }
        write.logged_count += 1;
        Some(encode_fragment(payload, write.logged_count - 1, fragment_count))
    }

    /// Makes the request with `ticket` ready, and then the writes that it has blocked, unless that has been done.
    fn release_writes(&mut self, id: PartitionId, ticket: Ticket) {
        if std::mem::take(&mut get_partition_mut(&mut self.partitions, id).is_fragmenting) {
            self.finish_wait(id, ticket);
            self.unblock_requests(id);
        }
    }
}
