//! Measures [`crate::memory_use::MemoryUse`].

use crate::Replicator;
use crate::protocol::replica::{Replica, Role};

impl Replicator {
    /// Visits only the watched replicas, which include all that hold such memory.
    pub(crate) fn measure_memory_use(&mut self) {
        let context = &mut self.context;
        if std::mem::take(&mut context.memory_use).unacknowledged_bytes > 0 {
            context.peers.reset_unacknowledged_bytes();
        }
        for partition in context.watched.list_partitions() {
            let Some(Replica { state, role }) = self.replicas.get_mut(partition) else { continue };
            if state.log_start.is_some() {
                context.memory_use.log_replica_bytes += state.log.get_bytes_after(state.applied_version);
                context.memory_use.log_replica_count += 1;
            }
            if let Role::Primary(primary) = role {
                primary.measure_unacknowledged_entries(state, context);
                primary.measure_learner_log(state, context);
            }
        }
    }
}
