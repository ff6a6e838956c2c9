//! Reads and writes that the server makes on its own behalf.

use rushkv_commands::recovery::record_forced_recovery;
use rushkv_commands::{Key, Miss, MutationBuffer, View};
use rushkv_types::{ClusterId, Epoch, PartitionId, WallTime};

use super::{Store, get_partition, get_partition_mut};
use crate::payload::{Mode, PartitionState};
use crate::view::{CacheView, ViewLimits};
use crate::{Call, Ticket};

impl Store {
    /// Runs `execute` on the event loop against committed plus pending state. The caller must bound its work. Returns its result and,
    /// if it has produced mutations, the payload that the caller must append at [`Call::next_version`]. The error is the ticket of
    /// [`crate::Outcome::Waiting`].
    pub fn execute_internal<T>(
        &mut self,
        call: Call,
        execute: impl FnOnce(&dyn View, &mut MutationBuffer) -> Result<T, Miss>,
    ) -> Result<(T, Option<&[u8]>), Ticket> {
        let partition = get_partition(&self.partitions, call.partition);
        if !partition.is_writable() {
            return Err(self.block_request(call));
        }
        let limits = ViewLimits::for_job(self.settings.page_elements, &self.settings);
        let view = CacheView::new(&partition.cache, true, limits);
        self.mutations.clear();
        let Ok(result) = execute(&view, &mut self.mutations) else {
            let waiter = call.ticket.and_then(|ticket| partition.waiters.get(&ticket));
            let seed = waiter.and_then(|waiter| waiter.seed).unwrap_or_else(|| self.random.draw_u64());
            let loads = view.take_loads();
            return Err(self.wait_for_loads(call, loads, seed));
        };
        if self.mutations.is_empty() {
            return Ok((result, None));
        }
        let version = call.next_version.expect("an internal write has a version");
        Ok((result, Some(self.stage_mutations(call, version, false))))
    }

    /// Holds the writes of a promoted partition until [`Self::record_forced_recovery`] succeeds.
    pub fn await_recovery_check(&mut self, id: PartitionId) {
        get_partition_mut(&mut self.partitions, id).has_unchecked_recovery = true;
    }

    /// Returns the payload of [`record_forced_recovery`] if the partition needs one, or the ticket of [`crate::Outcome::Waiting`]. The
    /// caller must append it at [`Call::next_version`]. An inactive partition needs none, because its activation raises the versions.
    pub fn record_forced_recovery(
        &mut self,
        call: Call,
        recovery: (ClusterId, Epoch),
    ) -> Result<Option<&[u8]>, Ticket> {
        let partition = get_partition_mut(&mut self.partitions, call.partition);
        if !partition.is_open {
            return Err(self.block_read(call));
        }
        partition.has_unchecked_recovery = false;
        let PartitionState { time, mode, .. } = partition.pending_state;
        let environment = call.create_environment(call.wall_time.max(time), partition, 0);
        let result = self.execute_internal(call, |view, mutations| match mode {
            Mode::Active => record_forced_recovery(view, &environment, recovery, mutations),
            _ => Ok(()),
        });
        let result = result.map(|((), payload)| payload.is_some());
        get_partition_mut(&mut self.partitions, call.partition).has_unchecked_recovery = result.is_err();
        self.unblock_requests(call.partition);
        Ok(result?.then(|| get_partition(&self.partitions, call.partition).get_last_payload()))
    }

    /// Returns whether the partition is open, and its cache does not show that the user key `name` exists at `time`.
    pub fn may_be_absent(&self, id: PartitionId, name: &[u8], time: WallTime) -> bool {
        self.is_partition_open(id) && {
            let object = get_partition(&self.partitions, id).cache.find_object(Key::from_user(name));
            object.and_then(|object| object.get_header().ok()?).is_none_or(|header| header.is_expired(time))
        }
    }

    /// Returns whether a job has executed the request with `ticket`, and no other write has been logged since.
    pub fn has_current_execution(&self, id: PartitionId, ticket: Ticket) -> bool {
        let partition = get_partition(&self.partitions, id);
        let execution = partition.waiters.get(&ticket).and_then(|waiter| waiter.execution.as_ref());
        self.has_fragmented_write(id, ticket)
            || execution.is_some_and(|execution| execution.written_version == partition.written_version)
    }
}
