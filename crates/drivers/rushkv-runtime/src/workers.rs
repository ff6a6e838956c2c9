//! A queue of tasks, and the threads that run them. Threads start on demand, so an idle node has few.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Thread};

use rushkv_types::Duration;

use crate::system::{lower_thread_priority, request_time_slice, spawn_thread};

/// Foreground tasks are short or wait for the disk, and should start as soon as they can.
const FOREGROUND_TIME_SLICE: Duration = Duration::from_micros(200);

/// The threads of a [`WorkerPool`].
#[derive(Clone, Copy)]
pub(crate) struct WorkerSettings {
    pub thread_name: &'static str,
    pub max_threads: usize,
    /// Background threads get a smaller share of a contended core. Unlike `SCHED_IDLE`, a nice value does not
    /// starve them: 5 leaves a quarter of the core against one busy thread, and 10 leaves a tenth.
    pub nice_increment: i32,
}

struct QueueState<T> {
    tasks: VecDeque<T>,
    thread_count: usize,
    /// The last one is woken first. Its memory is the most likely to be in the processor's cache.
    idle_threads: Vec<Thread>,
    is_closed: bool,
}

/// The tasks that no thread has started. Their submitter bounds their number.
pub(crate) struct TaskQueue<T>(Mutex<QueueState<T>>);

impl<T> TaskQueue<T> {
    fn lock_state(&self) -> MutexGuard<'_, QueueState<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the oldest task, or `None` once the pool has been dropped.
    pub fn wait_for_task(&self) -> Option<T> {
        let (mut state, current) = (self.lock_state(), thread::current());
        while !state.is_closed {
            if let Some(task) = state.tasks.pop_front() {
                return Some(task);
            }
            state.idle_threads.push(current.clone());
            drop(state);
            thread::park();
            state = self.lock_state();
            // The wake-up may have been spurious.
            state.idle_threads.retain(|idle| idle.id() != current.id());
        }
        None
    }
}

type RunWorker<T> = dyn Fn(&TaskQueue<T>) + Send + Sync;

/// Dropping a pool discards its queued tasks; running ones finish in the background.
pub(crate) struct WorkerPool<T> {
    settings: WorkerSettings,
    queue: Arc<TaskQueue<T>>,
    run_worker: Arc<RunWorker<T>>,
}

impl<T: Send + 'static> WorkerPool<T> {
    /// Creates a pool each of whose threads calls `run_worker` once.
    pub fn new(settings: WorkerSettings, run_worker: impl Fn(&TaskQueue<T>) + Send + Sync + 'static) -> Self {
        let state = QueueState {
            tasks: VecDeque::new(),
            thread_count: 0,
            idle_threads: Vec::new(),
            is_closed: false,
        };
        Self { settings, queue: Arc::new(TaskQueue(Mutex::new(state))), run_worker: Arc::new(run_worker) }
    }

    pub fn submit_task(&self, task: T) {
        let mut state = self.queue.lock_state();
        state.tasks.push_back(task);
        if let Some(worker) = state.idle_threads.pop() {
            drop(state);
            worker.unpark();
        } else if state.thread_count < self.settings.max_threads {
            let (queue, run_worker, settings) = (self.queue.clone(), self.run_worker.clone(), self.settings);
            let run_thread = move || {
                match settings.nice_increment {
                    0 => request_time_slice(FOREGROUND_TIME_SLICE),
                    increment => lower_thread_priority(increment),
                }
                run_worker(&queue);
            };
            match spawn_thread(settings.thread_name, run_thread) {
                Ok(()) => state.thread_count += 1,
                Err(error) => assert!(state.thread_count > 0, "cannot start a worker thread: {error}"),
            }
        }
    }

    /// Removes the oldest task that no thread has started.
    pub fn take_task(&self) -> Option<T> {
        self.queue.lock_state().tasks.pop_front()
    }
}

impl<T> Drop for WorkerPool<T> {
    fn drop(&mut self) {
        let mut state = self.queue.lock_state();
        state.is_closed = true;
        state.idle_threads.iter().for_each(Thread::unpark);
    }
}
