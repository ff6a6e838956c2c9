//! The memory of the loads of requests on the event loop, from the read until eviction may free the result.
//!
//! The size of a load is unknown until it has been read. Above their budget, only the oldest requests therefore load,
//! in one job at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::Ticket;

/// The total of one store.
#[derive(Clone)]
pub(crate) struct LoadMemory {
    budget_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

impl LoadMemory {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, used_bytes: Arc::default() }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }

    pub fn is_over_budget(&self) -> bool {
        self.get_used_bytes() > self.budget_bytes
    }

    /// Counts `byte_count` until the result is dropped.
    pub fn create_charge(&self, byte_count: usize) -> LoadCharge {
        let mut charge = LoadCharge { memory: self.clone(), byte_count: 0 };
        charge.add_bytes(byte_count);
        charge
    }
}

/// A part of [`LoadMemory`].
pub(crate) struct LoadCharge {
    memory: LoadMemory,
    byte_count: usize,
}

impl LoadCharge {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        self.memory.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }
}

impl Drop for LoadCharge {
    fn drop(&mut self) {
        self.memory.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// What the loading requests of one partition keep pinned.
#[derive(Default)]
pub(crate) struct PinnedLoads {
    /// The size of each request's own loads, and the charge for those and for the loads of later, finished requests.
    requests: BTreeMap<Ticket, (usize, LoadCharge)>,
}

impl PinnedLoads {
    pub fn insert_request(&mut self, ticket: Ticket, memory: &LoadMemory) {
        self.requests.entry(ticket).or_insert_with(|| (0, memory.create_charge(0)));
    }

    pub fn get_loaded_bytes(&self, ticket: Ticket) -> usize {
        self.requests.get(&ticket).map_or(0, |(loaded_bytes, _)| *loaded_bytes)
    }

    /// Records a load for which `tickets` have waited. It is pinned until the newest of them has finished.
    pub fn record_load(&mut self, tickets: &[Ticket], newest_ticket: Ticket, byte_count: usize) {
        for ticket in tickets {
            self.get_request(*ticket).0 += byte_count;
        }
        self.get_request(newest_ticket).1.add_bytes(byte_count);
    }

    /// Forgets a request that no longer loads on the event loop. Its loads stay pinned while an older request does.
    pub fn remove_request(&mut self, ticket: Ticket) {
        if let Some((_, charge)) = self.requests.remove(&ticket)
            && let Some((_, (_, older_charge))) = self.requests.range_mut(..ticket).next_back()
        {
            older_charge.add_bytes(charge.get_byte_count());
        }
    }

    fn get_request(&mut self, ticket: Ticket) -> &mut (usize, LoadCharge) {
        self.requests.get_mut(&ticket).expect("a request that waits for a load is registered")
    }
}
