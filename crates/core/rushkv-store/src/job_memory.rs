//! The memory that the requests in jobs hold besides the object cache: their loads and their Lua heaps. The decoded
//! payload of `RESTORE` counts as a Lua heap.
//!
//! They share one budget. One request at a time may exceed it, with the *overdraft*, up to the limits of a single request.
//! Any other that does not fit is aborted, and returns its cache before it waits for the overdraft.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Default)]
struct Totals {
    /// The size of the requests without the overdraft.
    shared_bytes: usize,
    /// The size of the request that has the overdraft.
    overdraft_bytes: Option<usize>,
    /// Whether a running request may take the overdraft if it is free.
    is_overdraft_offered: bool,
}

/// See the module documentation.
#[derive(Clone)]
pub(crate) struct JobMemory {
    budget_bytes: usize,
    /// A request of at most this size is never aborted.
    exempt_bytes: usize,
    totals: Arc<Mutex<Totals>>,
}

impl JobMemory {
    pub fn new(budget_bytes: usize, exempt_bytes: usize) -> Self {
        Self { budget_bytes, exempt_bytes, totals: Arc::default() }
    }

    pub fn get_budget_bytes(&self) -> usize {
        self.budget_bytes
    }

    pub fn get_used_bytes(&self) -> usize {
        let totals = self.lock_totals();
        totals.shared_bytes + totals.overdraft_bytes.unwrap_or(0)
    }

    pub fn set_overdraft_offered(&self, is_offered: bool) {
        self.lock_totals().is_overdraft_offered = is_offered;
    }

    /// Returns an empty reservation in the shared budget.
    pub fn create_reservation(&self) -> Reservation {
        Reservation { memory: self.clone(), usage: Mutex::default(), cancellation: Arc::default() }
    }

    /// Returns an empty reservation that has the overdraft, if that is free.
    pub fn reserve_overdraft(&self) -> Option<Reservation> {
        let mut totals = self.lock_totals();
        totals.overdraft_bytes.is_none().then(|| {
            totals.overdraft_bytes = Some(0);
            let reservation = self.create_reservation();
            reservation.lock_usage().has_overdraft = true;
            reservation
        })
    }

    fn lock_totals(&self) -> MutexGuard<'_, Totals> {
        self.totals.lock().expect("no holder of the lock panics")
    }
}

#[derive(Default)]
struct Usage {
    loaded_bytes: usize,
    script_bytes: usize,
    has_overdraft: bool,
    is_denied: bool,
}

/// The memory of one request. It only grows, and is released by the drop.
pub(crate) struct Reservation {
    memory: JobMemory,
    usage: Mutex<Usage>,
    /// Aborts the request. It is also set if the request does not fit.
    pub cancellation: Arc<AtomicBool>,
}

impl Reservation {
    /// Returns whether the request was aborted because it did not fit.
    pub fn is_denied(&self) -> bool {
        self.lock_usage().is_denied
    }

    pub fn has_overdraft(&self) -> bool {
        self.lock_usage().has_overdraft
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancellation.load(Ordering::Relaxed)
    }

    /// Records that the request's loads and its Lua heap have at least these sizes.
    pub fn record_usage(&self, loaded_bytes: usize, script_bytes: usize) {
        let (mut totals, mut usage) = (self.memory.lock_totals(), self.lock_usage());
        let old_bytes = usage.loaded_bytes + usage.script_bytes;
        usage.loaded_bytes = usage.loaded_bytes.max(loaded_bytes);
        usage.script_bytes = usage.script_bytes.max(script_bytes);
        let new_bytes = usage.loaded_bytes + usage.script_bytes;
        if usage.has_overdraft {
            return totals.overdraft_bytes = Some(new_bytes);
        }
        totals.shared_bytes += new_bytes - old_bytes;
        if new_bytes <= old_bytes.max(self.memory.exempt_bytes)
            || totals.shared_bytes <= self.memory.budget_bytes
        {
            return;
        }
        if totals.is_overdraft_offered && totals.overdraft_bytes.is_none() {
            totals.shared_bytes -= new_bytes;
            (totals.overdraft_bytes, usage.has_overdraft) = (Some(new_bytes), true);
        } else {
            usage.is_denied = true;
            self.cancellation.store(true, Ordering::Relaxed);
        }
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let (mut totals, usage) = (self.memory.lock_totals(), self.lock_usage());
        match usage.has_overdraft {
            true => totals.overdraft_bytes = None,
            false => totals.shared_bytes -= usage.loaded_bytes + usage.script_bytes,
        }
    }
}
