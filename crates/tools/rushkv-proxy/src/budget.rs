//! The memory limit that the connections of all threads share.
//!
//! Pipelines shorten as the memory fills up, and large transfers wait for spare memory. Closing a connection is the
//! last resort.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rushkv_session::{ConnectionMemory, MEMORY_WAIT_TIMEOUT, Pressure};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::backends::Backends;
use super::metrics::ThreadState;
use super::socket::CHUNK_BYTES;

/// A thread changes the shared total only in steps of at least this size, so that small requests write no shared cache line.
const MIN_PUBLISHED_BYTES: usize = 256 << 10;
/// For this long before connections would be closed, no large reply gets memory. Clients that read thus relieve the pressure in time.
const DRAIN_DURATION: Duration = Duration::from_millis(1_500);
/// The value of [`Charge::total_bytes`] once the connection has been closed.
const CLOSED: usize = usize::MAX;

/// The memory of one connection.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub total_bytes: usize,
    /// The part that does not end with an unfinished call, and may stay until the client reads or sends more.
    pub buffered_bytes: usize,
}

/// The [`Usage`] of a connection, which any thread can end.
#[derive(Default)]
struct Charge {
    total_bytes: AtomicUsize,
    buffered_bytes: AtomicUsize,
}

impl Charge {
    /// Returns `None` once the connection has been closed.
    fn get_usage(&self) -> Option<Usage> {
        let total_bytes = self.total_bytes.load(Relaxed);
        (total_bytes != CLOSED)
            .then(|| Usage { total_bytes, buffered_bytes: self.buffered_bytes.load(Relaxed) })
    }
}

type Connections = BTreeMap<u64, (Arc<Charge>, AbortHandle)>;

/// The budget of the process.
pub struct SharedBudget {
    limit_bytes: usize,
    /// The sum of all charges, without each thread's [`MemoryBudget::unpublished_bytes`].
    used_bytes: AtomicIsize,
    /// The sum of [`MemoryAccount::set_backlog_bytes`].
    backlog_bytes: AtomicUsize,
    /// The sum of [`MemoryAccount::try_acquire_request_reserve`].
    reserve_bytes: AtomicUsize,
    connections: Mutex<Connections>,
    /// When to close the largest connections, if connections are waiting for memory.
    admission_deadline: Mutex<Option<Instant>>,
    spare_memory: Notify,
    /// See [`MemoryAccount::lock_large_charges`].
    large_charge_lock: Mutex<()>,
    /// See [`MemoryAccount::try_acquire_drain_permit`].
    drain_permits: Semaphore,
    finished_drain_count: AtomicU64,
}

fn lock_mutex<Value>(mutex: &Mutex<Value>) -> MutexGuard<'_, Value> {
    mutex.lock().expect("a panic ends the process")
}

impl SharedBudget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            limit_bytes,
            used_bytes: AtomicIsize::new(0),
            backlog_bytes: AtomicUsize::new(0),
            reserve_bytes: AtomicUsize::new(0),
            connections: Mutex::default(),
            admission_deadline: Mutex::default(),
            spare_memory: Notify::new(),
            large_charge_lock: Mutex::default(),
            drain_permits: Semaphore::new(1),
            finished_drain_count: AtomicU64::new(0),
        })
    }

    fn get_memory(&self) -> ConnectionMemory {
        self.create_memory(self.used_bytes.load(Relaxed))
    }

    fn create_memory(&self, used_bytes: isize) -> ConnectionMemory {
        ConnectionMemory::new(self.limit_bytes).replace_charge(0, used_bytes.max(0) as usize)
    }
}

/// One thread's access to the [`SharedBudget`].
pub struct MemoryBudget {
    shared: Arc<SharedBudget>,
    /// The changes of the charges that this thread has made, in total and since it last changed the shared total.
    used_bytes: Cell<isize>,
    unpublished_bytes: Cell<isize>,
    connection_count: Cell<usize>,
    eviction_count: Cell<u64>,
}

impl MemoryBudget {
    pub fn new(shared: Arc<SharedBudget>) -> Rc<Self> {
        let (used_bytes, unpublished_bytes, connection_count, eviction_count) = Default::default();
        Rc::new(Self { shared, used_bytes, unpublished_bytes, connection_count, eviction_count })
    }

    /// Spawns the task of the connection `id`. It is aborted if its memory is needed.
    pub fn spawn_connection<Task: Future + 'static>(
        self: &Rc<Self>,
        id: u64,
        create_task: impl FnOnce(MemoryAccount) -> Task,
    ) {
        let charge = Arc::<Charge>::default();
        self.connection_count.update(|count| count + 1);
        let task = create_task(MemoryAccount {
            budget: self.clone(),
            id,
            charge: charge.clone(),
            backlog_bytes: Cell::new(0),
            reserve_bytes: Cell::new(0),
        });
        let task = tokio::task::spawn_local(task).abort_handle();
        lock_mutex(&self.shared.connections).insert(id, (charge, task));
    }

    /// Ends the task of the connection `id`, if it still exists.
    pub fn close_connection(&self, id: u64) {
        lock_mutex(&self.shared.connections).get(&id).inspect(|(_, task)| task.abort());
    }

    /// Ends the tasks of all connections, and waits until the state of those of this thread has been dropped.
    pub async fn close_all_connections(&self) {
        lock_mutex(&self.shared.connections).values().for_each(|(_, task)| task.abort());
        while self.connection_count.get() > 0 {
            tokio::task::yield_now().await;
        }
    }

    pub fn describe_thread(&self, backends: &Backends) -> ThreadState {
        ThreadState {
            connection_count: self.connection_count.get(),
            used_bytes: self.used_bytes.get(),
            eviction_count: self.eviction_count.get(),
            client_counters: backends.list_counters(),
            has_routes: backends
                .get_default_client()
                .is_none_or(|client| client.get_partition_count().is_some()),
        }
    }

    fn get_pressure(&self) -> Pressure {
        self.shared.get_memory().get_pressure()
    }

    /// Sets the total of `charge` to `total_bytes` or [`CLOSED`], unless it has been closed.
    fn replace_charge(&self, charge: &Charge, total_bytes: usize) {
        let replace_total =
            |old_bytes| (old_bytes != CLOSED && old_bytes != total_bytes).then_some(total_bytes);
        let Ok(old_bytes) = charge.total_bytes.fetch_update(Relaxed, Relaxed, replace_total) else { return };
        let added_bytes = if total_bytes == CLOSED { 0 } else { total_bytes as isize } - old_bytes as isize;
        self.used_bytes.update(|bytes| bytes + added_bytes);
        self.unpublished_bytes.update(|bytes| bytes + added_bytes);
        if self.unpublished_bytes.get().unsigned_abs() < MIN_PUBLISHED_BYTES {
            return;
        }
        let (shared, added_bytes) = (&self.shared, self.unpublished_bytes.take());
        let old_bytes = shared.used_bytes.fetch_add(added_bytes, Relaxed);
        let is_high = |used_bytes| shared.create_memory(used_bytes).get_pressure() == Pressure::High;
        if is_high(old_bytes) && !is_high(old_bytes + added_bytes) {
            lock_mutex(&shared.admission_deadline).take();
            shared.spare_memory.notify_waiters();
        }
    }

    /// Closes the connections of any thread with the largest `get_size`, for as long as `is_needed`.
    #[cold]
    fn close_largest_connections(
        &self,
        get_size: fn(Usage) -> usize,
        is_needed: impl Fn(&Connections) -> bool,
    ) {
        let connections = lock_mutex(&self.shared.connections);
        while is_needed(&connections) {
            let open_connections =
                connections.iter().filter_map(|(id, entry)| Some((entry.0.get_usage()?, id, entry)));
            let Some((usage, id, (charge, task))) =
                open_connections.max_by_key(|(usage, ..)| get_size(*usage))
            else {
                return;
            };
            tracing::warn!(
                "client buffers hold {} of {} bytes; closing connection {id}, which holds {}",
                self.shared.get_memory().get_used_bytes(),
                self.shared.limit_bytes,
                usage.total_bytes
            );
            self.replace_charge(charge, CLOSED);
            self.eviction_count.update(|count| count + 1);
            task.abort();
        }
    }
}

fn sum_buffered_bytes(connections: &Connections) -> usize {
    connections.values().filter_map(|(charge, _)| charge.get_usage()).map(|usage| usage.buffered_bytes).sum()
}

/// One connection's share of a [`MemoryBudget`]. Dropping it releases the share.
pub struct MemoryAccount {
    budget: Rc<MemoryBudget>,
    id: u64,
    charge: Arc<Charge>,
    backlog_bytes: Cell<usize>,
    reserve_bytes: Cell<usize>,
}

impl MemoryAccount {
    fn get_memory(&self) -> ConnectionMemory {
        self.budget.shared.get_memory()
    }

    /// Returns the pressure on this connection. Its own memory does not make that moderate: a client that sends a whole
    /// pipeline before it reads could never relieve it.
    pub fn get_pressure(&self) -> Pressure {
        let memory = self.get_memory();
        match memory.get_pressure() {
            Pressure::Moderate => {
                let own_bytes = self.charge.get_usage().unwrap_or_default().total_bytes;
                memory.replace_charge(own_bytes.min(memory.get_used_bytes()), 0).get_pressure()
            }
            pressure => pressure,
        }
    }

    /// Returns a lock to hold from a check of the pressure until the large charge that it permits. Two threads would otherwise
    /// take the same spare memory.
    pub fn lock_large_charges(&self) -> MutexGuard<'_, ()> {
        lock_mutex(&self.budget.shared.large_charge_lock)
    }

    /// Returns the size of the largest reply for which a connection may reserve memory beyond its own limit.
    pub fn get_max_reply_bytes(&self) -> usize {
        let is_draining = || {
            let deadline = *lock_mutex(&self.budget.shared.admission_deadline);
            deadline.is_some_and(|deadline| (deadline - DRAIN_DURATION..deadline).contains(&Instant::now()))
        };
        match self.get_pressure() {
            Pressure::High if is_draining() => 0,
            Pressure::High => self.get_memory().get_spare_bytes(3, 4),
            _ => usize::MAX,
        }
    }

    /// Returns the spare memory for a transfer that must advance under high pressure. Other replies leave an eighth of the budget for it.
    pub fn get_reserve_room(&self) -> usize {
        self.get_memory().get_spare_bytes(7, 8)
    }

    /// Returns whether a request may take `byte_count` bytes of [`Self::get_reserve_room`]. Several requests share an eighth of the budget,
    /// so that they cannot keep the pressure high. The caller holds [`Self::lock_large_charges`].
    pub fn try_acquire_request_reserve(&self, byte_count: usize) -> bool {
        let shared = &self.budget.shared;
        let used_bytes = shared.reserve_bytes.load(Relaxed);
        let has_room = byte_count <= self.get_reserve_room()
            && (used_bytes == self.reserve_bytes.get() || used_bytes + byte_count <= shared.limit_bytes / 8);
        if has_room {
            shared.reserve_bytes.fetch_add(byte_count, Relaxed);
            self.reserve_bytes.update(|bytes| bytes + byte_count);
        }
        has_room
    }

    /// Ends the share of [`Self::try_acquire_request_reserve`], if there is one.
    #[inline]
    pub fn release_request_reserve(&self) {
        if let byte_count @ 1.. = self.reserve_bytes.take() {
            self.budget.shared.reserve_bytes.fetch_sub(byte_count, Relaxed);
        }
    }

    /// Returns how much input a connection may read before it can execute it. Such bytes take at most an eighth of the
    /// budget, which is half of the share from which [`Self::wait_for_spare_memory`] closes connections.
    pub fn get_read_ahead_bytes(&self) -> usize {
        self.get_memory().get_spare_bytes(1, 8)
    }

    /// Returns whether a connection may read ahead to observe the growth of its backlog. An overload itself causes moderate
    /// pressure, so the backlogs then keep a share, which is below that from which [`Self::wait_for_spare_memory`] closes connections.
    pub fn permits_observation(&self) -> bool {
        let (memory, shared) = (self.get_memory(), &self.budget.shared);
        memory.get_pressure() == Pressure::Low
            || memory.get_spare_bytes(15, 32) > 0
                && shared.backlog_bytes.load(Relaxed) < shared.limit_bytes / 16 * 3
    }

    /// Records that `byte_count` bytes of the charge are input that has been read ahead. Only whole reads count.
    pub fn set_backlog_bytes(&self, byte_count: usize) {
        let byte_count = byte_count - byte_count % CHUNK_BYTES;
        let old_bytes = self.backlog_bytes.replace(byte_count);
        if byte_count != old_bytes {
            self.budget.shared.backlog_bytes.fetch_add(byte_count.wrapping_sub(old_bytes), Relaxed);
        }
    }

    /// Returns how much input a woken pop may read to find its end. The pressure stays below high, which closes connections.
    pub fn get_drain_bytes(&self) -> usize {
        self.get_memory().get_spare_bytes(15, 32)
    }

    /// Returns the only permit to read a long input before a pop. Concurrent reads would use up the memory before any ends.
    pub fn try_acquire_drain_permit(&self) -> Option<SemaphorePermit<'_>> {
        self.budget.shared.drain_permits.try_acquire().ok()
    }

    /// Records that the holder of that permit has found the end of its input.
    pub fn record_finished_drain(&self) {
        self.budget.shared.finished_drain_count.fetch_add(1, Relaxed);
    }

    pub fn get_finished_drain_count(&self) -> u64 {
        self.budget.shared.finished_drain_count.load(Relaxed)
    }

    /// Records that the connection has `usage`, and closes the largest connections while the limit is exceeded.
    pub fn set_charge(&self, usage: Usage) {
        self.charge.buffered_bytes.store(usage.buffered_bytes, Relaxed);
        self.budget.replace_charge(&self.charge, usage.total_bytes);
        if self.get_memory().is_exceeded() {
            self.budget
                .close_largest_connections(|usage| usage.total_bytes, |_| self.get_memory().is_exceeded());
        }
    }

    /// Returns once the pressure is not high, which it enforces after [`MEMORY_WAIT_TIMEOUT`] if clients are the cause.
    pub async fn wait_for_spare_memory(&self) {
        let (budget, shared) = (&self.budget, &self.budget.shared);
        loop {
            // Another thread may free memory right after the check.
            let notification = shared.spare_memory.notified();
            let (deadline, has_timed_out) = {
                let (mut admission_deadline, now) = (lock_mutex(&shared.admission_deadline), Instant::now());
                if budget.get_pressure() < Pressure::High {
                    return;
                }
                let has_timed_out = admission_deadline.take_if(|deadline| now >= *deadline).is_some();
                (*admission_deadline.get_or_insert(now + MEMORY_WAIT_TIMEOUT), has_timed_out)
            };
            if has_timed_out {
                let is_needed =
                    |connections: &Connections| sum_buffered_bytes(connections) >= shared.limit_bytes / 4;
                budget.close_largest_connections(|usage| usage.buffered_bytes, is_needed);
            }
            _ = tokio::time::timeout_at(deadline, notification).await;
        }
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.budget.replace_charge(&self.charge, CLOSED);
        self.set_backlog_bytes(0);
        self.release_request_reserve();
        lock_mutex(&self.budget.shared.connections).remove(&self.id);
        self.budget.connection_count.update(|count| count - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_replies_get_no_memory_before_connections_are_closed() {
        let (shared, charge) = (SharedBudget::new(256 << 20), Arc::default());
        let budget = MemoryBudget::new(shared.clone());
        budget.connection_count.set(1);
        let account =
            MemoryAccount { budget, id: 1, charge, backlog_bytes: Cell::new(0), reserve_bytes: Cell::new(0) };
        account.set_charge(Usage { total_bytes: 160 << 20, buffered_bytes: 160 << 20 });
        for (remaining_duration, expected_bytes) in [(DRAIN_DURATION * 100, 32 << 20), (DRAIN_DURATION, 0)] {
            // A stall of the test until the deadline invalidates the attempt.
            let max_bytes = std::iter::repeat_with(|| {
                let deadline = Instant::now() + remaining_duration;
                *lock_mutex(&shared.admission_deadline) = Some(deadline);
                Some(account.get_max_reply_bytes()).filter(|_| Instant::now() < deadline)
            });
            assert_eq!(
                max_bytes.flatten().next(),
                Some(expected_bytes),
                "{remaining_duration:?} before the deadline"
            );
        }
    }
}
