//! The requests whose jobs were aborted for lack of memory. See [`crate::job_memory`].
//!
//! Their tickets are not live, so they pin nothing. They get the overdraft in the order of their arrival.

use std::collections::VecDeque;
use std::sync::Arc;

use rushkv_types::{Instant, PartitionId};

use super::Store;
use crate::job_memory::Reservation;
use crate::{StoreEvent, Ticket};

struct QueuedRequest {
    partition: PartitionId,
    ticket: Ticket,
    /// Its job can start while an exclusive write is pending.
    allows_committed_read: bool,
}

#[derive(Default)]
pub(super) struct MemoryQueue {
    requests: VecDeque<QueuedRequest>,
    /// The overdraft, from the [`StoreEvent::Ready`] of its request until the end of that turn.
    pub grant: Option<(Ticket, Arc<Reservation>)>,
}

impl MemoryQueue {
    pub fn push_ticket(&mut self, partition: PartitionId, ticket: Ticket, allows_committed_read: bool) {
        self.requests.push_back(QueuedRequest { partition, ticket, allows_committed_read });
    }

    #[inline]
    pub fn is_granted(&self, ticket: Option<Ticket>) -> bool {
        self.grant.as_ref().is_some_and(|(granted_ticket, _)| ticket == Some(*granted_ticket))
    }
}

impl Store {
    /// Returns whether the [`StoreEvent::Ready`] of `ticket` ends a wait for memory, so that its job starts now.
    #[inline]
    pub fn has_overdraft_grant(&self, ticket: Ticket) -> bool {
        self.memory_queue.is_granted(Some(ticket))
    }

    /// Gives the overdraft to the first request whose partition can start a job, or else offers it to running jobs.
    pub(super) fn assign_overdraft(&mut self, now: Instant) {
        // The loads of the previous holder are now in the cache, and a job would keep them from being evicted.
        let is_evicting = now >= self.eviction.paused_until
            && self.statistics.used_bytes > self.settings.memory_bytes + self.job_memory.get_budget_bytes();
        let index =
            self.memory_queue.requests.iter().position(|request| match request.allows_committed_read {
                true => self.is_partition_open(request.partition),
                false => !self.is_partition_occupied(request.partition),
            });
        self.job_memory.set_overdraft_offered(index.is_none() && !is_evicting);
        if let Some(index) = index.filter(|_| !is_evicting)
            && let Some(reservation) = self.job_memory.reserve_overdraft()
        {
            let QueuedRequest { partition, ticket, .. } =
                self.memory_queue.requests.remove(index).expect("the index was just found");
            self.memory_queue.grant = Some((ticket, Arc::new(reservation)));
            self.events.push_back((partition, StoreEvent::Ready(ticket)));
        }
    }

    /// Makes the queued requests of a demoted partition ready.
    pub(super) fn release_memory_waiters(&mut self, id: PartitionId) {
        self.memory_queue.requests.retain(|&QueuedRequest { partition: waiting_id, ticket, .. }| {
            if waiting_id == id {
                self.events.push_back((id, StoreEvent::Ready(ticket)));
            }
            waiting_id != id
        });
    }
}
