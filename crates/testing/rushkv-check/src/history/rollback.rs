//! Adjusts a history to a recovery that has discarded the end of one partition's log.

use std::collections::BTreeSet;

use rushkv_types::PartitionId;

use super::record::{History, Operation, Outcome, Timestamp};
use super::scans::find_page;

impl History {
    /// Removes all operations on each slot of `partition` that has a write whose outcome arrived at or after `time`.
    pub fn remove_slots_written_since(
        &mut self,
        partition: PartitionId,
        partition_count: u32,
        time: Timestamp,
    ) {
        let is_late_write = |operation: &&Operation| {
            operation.completed_at >= time
                && operation.request.is_write()
                && operation.request.compute_partition(partition_count) == partition
        };
        let late_writes = self.operations.iter().filter(is_late_write);
        let slots: BTreeSet<_> = late_writes.map(|operation| operation.request.compute_slot()).collect();
        self.operations.retain(|operation| !slots.contains(&operation.request.compute_slot()));
    }

    /// Rewrites the outcomes as if `partition` had stopped at `commit_time`, when its first lost entry committed, until its
    /// recovery at `recovery_time`. The operations that began after that keep their outcomes.
    ///
    /// Later reads must then find every write that completed before `commit_time`, and none that began in between. This
    /// discards replies and all scans, so check the history first.
    pub fn roll_back_partition(
        &mut self,
        partition: PartitionId,
        partition_count: u32,
        commit_time: Timestamp,
        recovery_time: Timestamp,
    ) {
        for operation in self.operations.iter_mut().filter(|operation| operation.invoked_at <= recovery_time)
        {
            if find_page(operation).is_some() {
                operation.outcome = Outcome::Failed;
            } else if operation.request.compute_partition(partition_count) != partition {
                continue;
            } else if operation.invoked_at > commit_time {
                operation.outcome = Outcome::Failed;
            } else if operation.completed_at >= commit_time && operation.outcome != Outcome::Failed {
                operation.outcome = Outcome::Uncertain;
            }
        }
    }
}
