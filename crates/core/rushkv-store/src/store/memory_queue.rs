//! The requests whose jobs were aborted or not started for lack of memory. See [`crate::job_memory`].
//!
//! Their tickets are not live, so they pin nothing. They get the overdraft in the order of their arrival.

use std::collections::VecDeque;
use std::sync::Arc;

use rushkv_types::{Instant, PartitionId};

use super::{Store, get_partition_mut};
use crate::job_memory::Reservation;
use crate::{Call, StoreEvent, Ticket};

/// What a queued request waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Demand {
    /// The overdraft, and a writable partition.
    Read,
    /// The overdraft. Its job can start while an exclusive write is pending.
    CommittedRead,
    /// The overdraft of writes, or room in the shared budget if this size was denied before its job.
    Write(Option<usize>),
}

struct QueuedRequest {
    partition: PartitionId,
    ticket: Ticket,
    demand: Demand,
}

#[derive(Default)]
pub(super) struct MemoryQueue {
    requests: VecDeque<QueuedRequest>,
    /// A reservation, from the [`StoreEvent::Ready`] of its request until the end of that turn.
    pub grant: Option<(Ticket, Arc<Reservation>)>,
}

impl MemoryQueue {
    pub fn push_ticket(&mut self, partition: PartitionId, ticket: Ticket, demand: Demand) {
        self.requests.push_back(QueuedRequest { partition, ticket, demand });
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

    /// Returns the reservation of the request of `call`, which has `write_bytes` of data if it is a write. Otherwise the request
    /// waits for memory with the returned ticket.
    pub(super) fn reserve_memory(
        &mut self,
        call: Call,
        write_bytes: Option<usize>,
    ) -> Result<Arc<Reservation>, Ticket> {
        let grant =
            self.memory_queue.grant.take_if(|(granted_ticket, _)| call.ticket == Some(*granted_ticket));
        let reservation = grant.map_or_else(
            || Arc::new(self.job_memory.create_reservation(write_bytes.is_some())),
            |grant| grant.1,
        );
        if write_bytes.is_none_or(|byte_count| reservation.reserve_writes(byte_count)) {
            return Ok(reservation);
        }
        let ticket = self.begin_wait(call.partition, call.ticket, 1);
        let partition = get_partition_mut(&mut self.partitions, call.partition);
        partition.waiters.remove(&ticket);
        partition.pinned_loads.remove_request(ticket);
        self.memory_queue.push_ticket(call.partition, ticket, Demand::Write(write_bytes));
        Err(ticket)
    }

    /// Gives the overdraft to the first request whose partition can start a job, or else offers it to running jobs.
    /// A write of a known size also starts once it fits in the shared budget.
    pub(super) fn assign_overdraft(&mut self, now: Instant) {
        // The loads of the previous holder are now in the cache, and a job would keep them from being evicted.
        let is_evicting = now >= self.eviction.paused_until
            && self.statistics.used_bytes > self.settings.memory_bytes + self.job_memory.get_budget_bytes();
        let requests = &self.memory_queue.requests;
        let index = requests.iter().position(|request| match request.demand {
            Demand::CommittedRead => self.is_partition_open(request.partition),
            Demand::Write(_) if self.job_memory.has_logging_overdraft() => false,
            Demand::Read | Demand::Write(_) => !self.is_partition_occupied(request.partition),
        });
        self.job_memory.set_overdraft_offered(index.is_none() && !is_evicting);
        if requests.is_empty() || is_evicting || self.memory_queue.grant.is_some() {
            return;
        }
        let reserve_overdraft = |index: usize| {
            let is_write = matches!(requests[index].demand, Demand::Write(_));
            Some((index, self.job_memory.reserve_overdraft(is_write)?))
        };
        let reserve_shared = |(index, request): (usize, &QueuedRequest)| {
            let Demand::Write(Some(byte_count)) = request.demand else { return None };
            (self.job_memory.fits_write(byte_count) && !self.is_partition_occupied(request.partition))
                .then(|| (index, self.job_memory.create_reservation(true)))
        };
        if let Some((index, reservation)) =
            index.and_then(reserve_overdraft).or_else(|| requests.iter().enumerate().find_map(reserve_shared))
        {
            let QueuedRequest { partition, ticket, demand } =
                self.memory_queue.requests.remove(index).expect("the index was just found");
            if let Demand::Write(Some(byte_count)) = demand {
                reservation.reserve_writes(byte_count);
            }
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
