//! The memory limit that the connections of one thread share.
//!
//! Pipelines shorten as the memory fills up, and large transfers wait for spare memory. Closing a connection is the
//! last resort.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use rushkv_session::{ConnectionMemory, MEMORY_WAIT_TIMEOUT, Pressure};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::backends::Backends;
use super::metrics::ThreadState;

/// The memory of one connection.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub total_bytes: usize,
    /// The part that does not end with an unfinished call, and may stay until the client reads or sends more.
    pub buffered_bytes: usize,
}

/// The usage of a connection, or `None` once it has been closed to free memory.
type Charge = Rc<Cell<Option<Usage>>>;

pub struct MemoryBudget {
    memory: Cell<ConnectionMemory>,
    connections: RefCell<BTreeMap<u64, (Charge, AbortHandle)>>,
    /// When to close the largest connections, if connections are waiting for memory.
    admission_deadline: Cell<Option<Instant>>,
    spare_memory: Notify,
    eviction_count: Cell<u64>,
    /// See [`MemoryAccount::try_acquire_drain_permit`].
    drain_permits: Semaphore,
    finished_drain_count: Cell<u64>,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Rc<Self> {
        let (connections, admission_deadline, spare_memory, eviction_count) = Default::default();
        Rc::new(Self {
            memory: Cell::new(ConnectionMemory::new(limit_bytes)),
            connections,
            admission_deadline,
            spare_memory,
            eviction_count,
            drain_permits: Semaphore::new(1),
            finished_drain_count: Cell::new(0),
        })
    }

    /// Spawns the task of the connection `id`. It is aborted if its memory is needed.
    pub fn spawn_connection<Task: Future + 'static>(
        self: &Rc<Self>,
        id: u64,
        create_task: impl FnOnce(MemoryAccount) -> Task,
    ) {
        let charge = Rc::new(Cell::new(Some(Usage::default())));
        let task = create_task(MemoryAccount { budget: self.clone(), id, charge: charge.clone() });
        self.connections.borrow_mut().insert(id, (charge, tokio::task::spawn_local(task).abort_handle()));
    }

    /// Ends the task of the connection `id`, if it still exists.
    pub fn close_connection(&self, id: u64) {
        self.connections.borrow().get(&id).inspect(|(_, task)| task.abort());
    }

    /// Ends the tasks of all connections, and waits until their state has been dropped.
    pub async fn close_all_connections(&self) {
        let tasks: Vec<_> = self.connections.borrow().values().map(|(_, task)| task.clone()).collect();
        tasks.iter().for_each(AbortHandle::abort);
        while !tasks.iter().all(AbortHandle::is_finished) {
            tokio::task::yield_now().await;
        }
    }

    pub fn describe_thread(&self, backends: &Backends) -> ThreadState {
        ThreadState {
            connection_count: self.connections.borrow().len(),
            used_bytes: self.memory.get().get_used_bytes(),
            limit_bytes: self.memory.get().get_limit_bytes(),
            eviction_count: self.eviction_count.get(),
            client_counters: backends.list_counters(),
            has_routes: backends
                .get_default_client()
                .is_none_or(|client| client.get_partition_count().is_some()),
        }
    }

    fn get_pressure(&self) -> Pressure {
        self.memory.get().get_pressure()
    }

    fn replace_charge(&self, charge: &Charge, usage: Option<Usage>) {
        let Some(old_usage) = charge.get() else { return };
        charge.set(usage);
        self.memory.update(|memory| {
            memory.replace_charge(old_usage.total_bytes, usage.unwrap_or_default().total_bytes)
        });
        if self.get_pressure() < Pressure::High && self.admission_deadline.take().is_some() {
            self.spare_memory.notify_waiters();
        }
    }

    fn sum_buffered_bytes(&self) -> usize {
        let connections = self.connections.borrow();
        connections.values().filter_map(|(charge, _)| charge.get()).map(|usage| usage.buffered_bytes).sum()
    }

    #[cold]
    fn close_largest_connection(&self, get_size: fn(Usage) -> usize) {
        let connections = self.connections.borrow();
        let largest = connections.iter().max_by_key(|(_, (charge, _))| charge.get().map(get_size));
        let (id, (charge, task)) = largest.expect("memory is charged to a connection");
        tracing::warn!(
            "client buffers hold {} of {} bytes; closing connection {id}, which holds {}",
            self.memory.get().get_used_bytes(),
            self.memory.get().get_limit_bytes(),
            charge.get().unwrap_or_default().total_bytes
        );
        self.replace_charge(charge, None);
        self.eviction_count.set(self.eviction_count.get() + 1);
        task.abort();
    }
}

/// One connection's share of a [`MemoryBudget`]. Dropping it releases the share.
pub struct MemoryAccount {
    budget: Rc<MemoryBudget>,
    id: u64,
    charge: Charge,
}

impl MemoryAccount {
    /// Returns the pressure on this connection. Its own memory does not make that moderate: a client that sends a whole
    /// pipeline before it reads could never relieve it.
    pub fn get_pressure(&self) -> Pressure {
        let (memory, own_bytes) =
            (self.budget.memory.get(), self.charge.get().unwrap_or_default().total_bytes);
        match memory.get_pressure() {
            Pressure::Moderate => memory.replace_charge(own_bytes, 0).get_pressure(),
            pressure => pressure,
        }
    }

    /// Returns the size of the largest reply for which a connection may reserve memory beyond its own limit.
    pub fn get_max_reply_bytes(&self) -> usize {
        match self.get_pressure() {
            Pressure::High => self.budget.memory.get().get_spare_bytes(3, 4),
            _ => usize::MAX,
        }
    }

    /// Returns how much input a connection may read before it can execute it. Such bytes take at most an eighth of the
    /// budget, which is half of the share from which [`Self::wait_for_spare_memory`] closes connections.
    pub fn get_read_ahead_bytes(&self) -> usize {
        self.budget.memory.get().get_spare_bytes(1, 8)
    }

    /// Returns whether a connection may read ahead to observe the growth of its backlog. The replies of the calls of many busy
    /// connections can reserve more than [`Self::get_read_ahead_bytes`] leaves.
    pub fn permits_observation(&self) -> bool {
        self.budget.memory.get().get_pressure() == Pressure::Low
    }

    /// Returns how much input a woken pop may read to find its end. The pressure stays below high, which closes connections.
    pub fn get_drain_bytes(&self) -> usize {
        self.budget.memory.get().get_spare_bytes(15, 32)
    }

    /// Returns the only permit to read a long input before a pop. Concurrent reads would use up the memory before any ends.
    pub fn try_acquire_drain_permit(&self) -> Option<SemaphorePermit<'_>> {
        self.budget.drain_permits.try_acquire().ok()
    }

    /// Records that the holder of that permit has found the end of its input.
    pub fn record_finished_drain(&self) {
        self.budget.finished_drain_count.update(|count| count + 1);
    }

    pub fn get_finished_drain_count(&self) -> u64 {
        self.budget.finished_drain_count.get()
    }

    /// Records that the connection has `usage`, and closes the largest connections while the limit is exceeded.
    pub fn set_charge(&self, usage: Usage) {
        self.budget.replace_charge(&self.charge, Some(usage));
        while self.budget.memory.get().is_exceeded() {
            self.budget.close_largest_connection(|usage| usage.total_bytes);
        }
    }

    /// Returns once the pressure is not high, which it enforces after [`MEMORY_WAIT_TIMEOUT`] if clients are the cause.
    pub async fn wait_for_spare_memory(&self) {
        let budget = &self.budget;
        while budget.get_pressure() == Pressure::High {
            let deadline =
                budget.admission_deadline.get().unwrap_or_else(|| Instant::now() + MEMORY_WAIT_TIMEOUT);
            budget.admission_deadline.set(Some(deadline));
            if Instant::now() < deadline {
                _ = tokio::time::timeout_at(deadline, budget.spare_memory.notified()).await;
                continue;
            }
            budget.admission_deadline.set(Some(Instant::now() + MEMORY_WAIT_TIMEOUT));
            while budget.sum_buffered_bytes() >= budget.memory.get().get_limit_bytes() / 4 {
                budget.close_largest_connection(|usage| usage.buffered_bytes);
            }
        }
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.budget.replace_charge(&self.charge, None);
        self.budget.connections.borrow_mut().remove(&self.id);
    }
}
