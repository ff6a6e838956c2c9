//! The bound on the entries that all primaries of a server have appended and a member has not synced.
//!
//! Above the budget, only the partitions of a member that lacks more than its share hold their writes. The total is thus at most
//! twice the budget plus one entry per member, and a stalled member stops no partition that does not include it.

use super::context::Context;
use super::primary::Primary;
use super::state::ReplicaState;

/// The memory of an uncommitted write besides its payload.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

impl Primary {
    #[inline]
    pub fn is_within_unacknowledged_limit(&self, context: &Context) -> bool {
        let max_bytes = context.settings.get_max_unacknowledged_bytes();
        context.memory_use.unacknowledged_bytes < max_bytes || {
            let share_bytes = max_bytes / context.peers.linked.len().max(1) as u64;
            self.iter_required().all(|member| context.peers[member.peer].unacknowledged_bytes < share_bytes)
        }
    }

    #[inline]
    pub fn charge_unacknowledged_entry(&self, context: &mut Context, payload_bytes: usize) {
        let byte_count = payload_bytes as u64 + ENTRY_OVERHEAD_BYTES;
        for member in self.iter_required() {
            context.peers[member.peer].unacknowledged_bytes += byte_count;
            context.memory_use.unacknowledged_bytes += byte_count;
        }
    }

    /// Adds the uncommitted entries of this partition to the counts of the members that lack them.
    pub fn measure_unacknowledged_entries(&self, state: &ReplicaState, context: &mut Context) {
        let last_version = state.log.get_last().version;
        // The tail of an unreconciled primary does not grow, and its size says nothing about the members.
        for member in self.iter_required().filter(|_| self.is_reconciled) {
            let version = member.acknowledged.durable_version.clamp(state.commit_version, last_version);
            let byte_count =
                state.log.get_bytes_after(version) + (last_version - version) * ENTRY_OVERHEAD_BYTES;
            context.peers[member.peer].unacknowledged_bytes += byte_count;
            context.memory_use.unacknowledged_bytes += byte_count;
        }
    }
}
