//! The loads of a request that runs in a job, and their limits.

use std::sync::atomic::{AtomicBool, Ordering};

use rushkv_commands::Keyspace;
use rushkv_resp::limits::{LimitError, check_limit};
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{JobProgress, ReplicaId};

use crate::cache::Cache;
use crate::job_memory::Reservation;
use crate::load::{Load, Loaded};
use crate::object::Workspace;
use crate::pin::Horizon;
use crate::{StoreSettings, Ticket};

/// A request may load as much as the cache holds, but at least this much. Beyond that it is refused.
const MIN_LOAD_LIMIT_BYTES: usize = if cfg!(test) { 4 << 20 } else { 32 << 20 };
/// Read-ahead does not count toward that limit, and ends at this fraction of it.
const READ_AHEAD_DIVISOR: usize = 8;
/// The first revolution of the clock is partial, the second may only clear reference bits, and a large collection loses its
/// segments in the third and its header in the fourth.
const MAX_EVICTION_REVOLUTIONS: usize = 4;

/// Fills the cache that a job holds.
pub(super) struct JobLoader<'a> {
    pub engine: &'a dyn Engine,
    /// Each load is one step.
    pub progress: &'a JobProgress,
    pub replica: ReplicaId,
    pub settings: &'a StoreSettings,
    pub ticket: Ticket,
    /// Set before the engine can contradict the view. For a committed read, it is the flag that cancels the job.
    pub is_demoted: &'a AtomicBool,
    pub reservation: &'a Reservation,
    /// The size of the cache at the start of the job.
    pub initial_bytes: usize,
    pub read_ahead_bytes: usize,
    /// The pins that had been released at the start of the job. `None` once all that they allow has been evicted.
    pub horizon: Option<Horizon>,
    pub evicted_bytes: usize,
}

impl JobLoader<'_> {
    /// Fails if the request has loaded too much into `cache`.
    pub fn check_loaded_bytes(&self, cache: &Cache) -> Result<(), LimitError> {
        let exempt_bytes = self.initial_bytes + self.read_ahead_bytes;
        check_limit(
            "uncached data",
            (cache.get_byte_count() + self.evicted_bytes).saturating_sub(exempt_bytes),
            self.get_limit_bytes(),
        )
    }

    /// Performs `load`. Returns `None` after a demotion.
    pub fn read_load(&self, load: &Load) -> StorageResult<Option<Loaded>> {
        let whole_load_elements =
            if self.allows_read_ahead() { self.settings.whole_load_elements } else { 0 };
        let loaded =
            self.progress.run_step(|| load.read_engine(self.engine, self.replica, whole_load_elements))?;
        Ok(Some(loaded).filter(|_| !self.is_demoted.load(Ordering::SeqCst)))
    }

    pub fn merge_load(&mut self, cache: &mut Cache, load: &Load, loaded: &Loaded, workspace: &mut Workspace) {
        let old_bytes = cache.get_byte_count();
        loaded.merge_into(cache, load.get_key(), self.ticket, workspace);
        if let Some(page) = loaded.get_page().filter(|_| self.allows_read_ahead()) {
            self.read_ahead_bytes +=
                page.read_ahead_bytes.min(cache.get_byte_count().saturating_sub(old_bytes));
        }
        self.reservation.record_usage(cache.get_byte_count().saturating_sub(self.initial_bytes), 0);
    }

    /// Performs and merges `loads`, until the request has loaded too much or is aborted.
    pub fn run_loads(
        &mut self,
        cache: &mut Cache,
        mut loads: Vec<Load>,
        workspace: &mut Workspace,
    ) -> StorageResult<()> {
        // In key order, the read-ahead of one load makes the next ones unnecessary.
        loads.sort();
        self.evict_objects(cache, workspace);
        for load in loads {
            let mut next_load = Some(load).filter(|load| !load.is_cached(cache));
            // A refused request still needs its exactly-once record.
            while let Some(mut load) = next_load.filter(|load| {
                !self.reservation.is_cancelled()
                    && (load.keyspace == Keyspace::Hidden || self.check_loaded_bytes(cache).is_ok())
            }) {
                if !self.allows_read_ahead() {
                    load.remove_read_ahead();
                }
                self.evict_objects(cache, workspace);
                let Some(loaded) = self.read_load(&load)? else { return Ok(()) };
                self.merge_load(cache, &load, &loaded, workspace);
                next_load = load.continue_after(loaded);
            }
        }
        Ok(())
    }

    /// Evicts from `cache` while it alone exceeds the budget. The event loop can evict only from other partitions.
    fn evict_objects(&mut self, cache: &mut Cache, workspace: &Workspace) {
        let (old_bytes, mut revolution_count) = (cache.get_byte_count(), 0);
        while let Some(horizon) = self.horizon
            && cache.get_byte_count() > self.settings.get_budget_bytes()
        {
            revolution_count +=
                usize::from(cache.run_eviction_step(horizon, workspace).is_revolution_complete);
            self.horizon.take_if(|_| revolution_count == MAX_EVICTION_REVOLUTIONS);
        }
        self.evicted_bytes += old_bytes.saturating_sub(cache.get_byte_count());
    }

    fn get_limit_bytes(&self) -> usize {
        self.settings.memory_bytes.max(MIN_LOAD_LIMIT_BYTES)
    }

    fn allows_read_ahead(&self) -> bool {
        self.read_ahead_bytes < self.get_limit_bytes() / READ_AHEAD_DIVISOR
    }
}
