//! The memory that jobs hold besides the object cache: the loads, the Lua heap and the write of a request, or the entries
//! that a reader of the log has copied. The decoded payload of `RESTORE` counts as a Lua heap.
//!
//! The jobs of one kind share one budget. One at a time may exceed it, with the *overdraft*, up to the limits of a single request.
//! Any other that does not fit is aborted, and returns its cache before it waits for the overdraft.
//!
//! A write keeps its reservation until its last fragment is logged. That needs the backups, so its overdraft then excludes only
//! other writes.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

/// The number of jobs that can run at once. Each is guaranteed its share of their budget.
const MAX_JOB_COUNT: usize = 16;
/// A write is in its payload, the log and the cache. A reader of the log holds two copies, and a third while a buffer grows.
const MEMORY_PER_WRITE_BYTE: usize = 3;

#[derive(Default)]
struct Totals {
    /// The size of the requests without the overdraft.
    shared_bytes: usize,
    /// The size of the request that has the overdraft.
    overdraft_bytes: Option<usize>,
    /// The size of the writes in [`Account::LoggingOverdraft`].
    logging_bytes: usize,
    /// Whether a running request may take the overdraft if it is free.
    is_overdraft_offered: bool,
}

impl Totals {
    fn is_overdraft_free(&self, is_write: bool) -> bool {
        self.overdraft_bytes.is_none() && (!is_write || self.logging_bytes == 0)
    }

    fn add_usage(&mut self, usage: &Usage) {
        match usage.account {
            Account::Shared => self.shared_bytes += usage.sum_bytes(),
            Account::Overdraft => self.overdraft_bytes = Some(usage.sum_bytes()),
            Account::LoggingOverdraft => self.logging_bytes += usage.sum_bytes(),
        }
    }

    fn remove_usage(&mut self, usage: &Usage) {
        match usage.account {
            Account::Shared => self.shared_bytes -= usage.sum_bytes(),
            Account::Overdraft => self.overdraft_bytes = None,
            Account::LoggingOverdraft => self.logging_bytes -= usage.sum_bytes(),
        }
    }
}

/// A budget for jobs whose size is unknown before they run.
#[derive(Clone)]
pub struct JobMemory {
    budget_bytes: usize,
    totals: Arc<Mutex<Totals>>,
}

impl JobMemory {
    /// Returns an unused budget whose overdraft is offered.
    pub fn new(budget_bytes: usize) -> Self {
        let totals = Totals { is_overdraft_offered: true, ..Totals::default() };
        Self { budget_bytes, totals: Arc::new(Mutex::new(totals)) }
    }

    pub(crate) fn get_budget_bytes(&self) -> usize {
        self.budget_bytes
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        let totals = self.lock_totals();
        totals.shared_bytes + totals.overdraft_bytes.unwrap_or(0) + totals.logging_bytes
    }

    /// Sets whether a running job may take the overdraft. It must not while an aborted one waits for it.
    pub fn set_overdraft_offered(&self, is_offered: bool) {
        self.lock_totals().is_overdraft_offered = is_offered;
    }

    /// Returns an empty reservation in the shared budget.
    pub fn create_reservation(&self, is_write: bool) -> Reservation {
        Reservation { memory: self.clone(), is_write, usage: Mutex::default(), cancellation: Arc::default() }
    }

    /// Returns an empty reservation that has the overdraft, if that is free.
    pub fn reserve_overdraft(&self, is_write: bool) -> Option<Reservation> {
        let mut totals = self.lock_totals();
        totals.is_overdraft_free(is_write).then(|| {
            totals.overdraft_bytes = Some(0);
            let reservation = self.create_reservation(is_write);
            reservation.lock_usage().account = Account::Overdraft;
            reservation
        })
    }

    /// Returns whether a write that exceeds the budget is being logged.
    pub(crate) fn has_logging_overdraft(&self) -> bool {
        self.lock_totals().logging_bytes > 0
    }

    /// Returns whether the shared budget has room for a write of `byte_count`.
    pub(crate) fn fits_write(&self, byte_count: usize) -> bool {
        self.fits_budget(&self.lock_totals(), MEMORY_PER_WRITE_BYTE * byte_count)
    }

    fn fits_budget(&self, totals: &Totals, byte_count: usize) -> bool {
        byte_count <= self.budget_bytes / MAX_JOB_COUNT
            || totals.shared_bytes + byte_count <= self.budget_bytes
    }

    fn lock_totals(&self) -> MutexGuard<'_, Totals> {
        self.totals.lock().expect("no holder of the lock panics")
    }
}

/// The total to which a reservation is charged.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Account {
    #[default]
    Shared,
    Overdraft,
    /// The job had the overdraft, and its write does not fit in the shared budget.
    LoggingOverdraft,
}

#[derive(Default)]
struct Usage {
    loaded_bytes: usize,
    script_bytes: usize,
    write_bytes: usize,
    account: Account,
    is_denied: bool,
}

impl Usage {
    fn sum_bytes(&self) -> usize {
        self.loaded_bytes + self.script_bytes + MEMORY_PER_WRITE_BYTE * self.write_bytes
    }
}

/// The memory of one job. It only grows during the job, and is released by the drop.
pub struct Reservation {
    memory: JobMemory,
    pub(crate) is_write: bool,
    usage: Mutex<Usage>,
    /// Aborts the request. It is also set if the request does not fit.
    pub(crate) cancellation: Arc<AtomicBool>,
}

impl Reservation {
    /// Returns whether the job was aborted because it did not fit.
    pub fn is_denied(&self) -> bool {
        self.lock_usage().is_denied
    }

    pub(crate) fn has_overdraft(&self) -> bool {
        self.lock_usage().account == Account::Overdraft
    }

    pub(crate) fn get_write_bytes(&self) -> usize {
        self.lock_usage().write_bytes
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.cancellation.load(Ordering::Relaxed)
    }

    /// Records that the request's loads and its Lua heap have at least these sizes.
    pub(crate) fn record_usage(&self, loaded_bytes: usize, script_bytes: usize) {
        self.grow_usage(|usage| {
            usage.loaded_bytes = usage.loaded_bytes.max(loaded_bytes);
            usage.script_bytes = usage.script_bytes.max(script_bytes);
        });
    }

    /// Reserves the copies of writes that have at least `byte_count` in total. Returns whether the job may continue.
    pub fn reserve_writes(&self, byte_count: usize) -> bool {
        self.grow_usage(|usage| usage.write_bytes = usage.write_bytes.max(byte_count))
    }

    /// Releases all but the memory of a write whose payload has `byte_count`, which [`Self::reserve_writes`] has admitted.
    pub(crate) fn start_logging(&self, byte_count: usize) {
        let (mut totals, mut usage) = (self.memory.lock_totals(), self.lock_usage());
        totals.remove_usage(&usage);
        (usage.loaded_bytes, usage.script_bytes, usage.write_bytes) = (0, 0, byte_count);
        let is_shared =
            usage.account == Account::Shared || self.memory.fits_budget(&totals, usage.sum_bytes());
        usage.account = if is_shared { Account::Shared } else { Account::LoggingOverdraft };
        totals.add_usage(&usage);
    }

    /// Applies `update`, and returns false if the job has been denied.
    fn grow_usage(&self, update: impl FnOnce(&mut Usage)) -> bool {
        let (mut totals, mut usage) = (self.memory.lock_totals(), self.lock_usage());
        let old_bytes = usage.sum_bytes();
        totals.remove_usage(&usage);
        update(&mut usage);
        let new_bytes = usage.sum_bytes();
        if usage.account == Account::Shared
            && new_bytes > old_bytes
            && !self.memory.fits_budget(&totals, new_bytes)
        {
            if totals.is_overdraft_offered && totals.is_overdraft_free(self.is_write) {
                usage.account = Account::Overdraft;
            } else {
                usage.is_denied = true;
                self.cancellation.store(true, Ordering::Relaxed);
            }
        }
        totals.add_usage(&usage);
        !usage.is_denied
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.memory.lock_totals().remove_usage(&self.lock_usage());
    }
}
