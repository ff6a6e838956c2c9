//! The worker threads that run jobs. Threads start on demand, so an idle node has few.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Thread};

use rushkv_types::Duration;
use rushkv_types::driver::{Job, JobLane};
use rushkv_types::storage::{Engine, Storage};

use crate::disk::FileDisk;

use crate::delays::DelayLogger;
use crate::faults::DiskFaults;
use crate::idle_priority::IdlePriority;
use crate::mailbox::{Mailbox, Message};
use crate::system::{lower_thread_priority, read_clock, request_time_slice, spawn_thread};

/// Foreground jobs mostly wait for the disk, and should continue as soon as it answers.
const FOREGROUND_TIME_SLICE: Duration = Duration::from_micros(200);

/// The storage that all lanes of a node share.
#[derive(Clone)]
pub struct SharedStorage {
    /// The log directory.
    pub disk: Arc<FileDisk>,
    /// The key-value engine.
    pub engine: Arc<dyn Engine + Send + Sync>,
}

impl SharedStorage {
    /// Borrows the storage in the form that nodes and jobs take.
    pub fn borrow_storage(&self) -> Storage<'_> {
        Storage { disk: &*self.disk, engine: &*self.engine }
    }
}

struct LaneSettings {
    lane: JobLane,
    thread_name: &'static str,
    max_threads: usize,
    /// Background lanes get a smaller share of a contended core. Unlike `SCHED_IDLE`, a nice value does not
    /// starve them: 5 leaves a quarter of the core against one busy thread, and 10 leaves a tenth.
    nice_increment: i32,
}

static LANE_SETTINGS: [LaneSettings; 6] = [
    LaneSettings { lane: JobLane::Log, thread_name: "log", max_threads: 1, nice_increment: 0 },
    LaneSettings {
        lane: JobLane::EngineWrite,
        thread_name: "engine-write",
        max_threads: 1,
        nice_increment: 5,
    },
    // A load blocks for one or two reads. Eight threads could not keep up with 10,000 per second on a busy device,
    // and each one keeps about 0.7 MB of heap resident.
    LaneSettings { lane: JobLane::Read, thread_name: "read", max_threads: 16, nice_increment: 0 },
    LaneSettings { lane: JobLane::Bulk, thread_name: "bulk", max_threads: 3, nice_increment: 10 },
    LaneSettings { lane: JobLane::UrgentCopy, thread_name: "urgent-copy", max_threads: 3, nice_increment: 0 },
    LaneSettings { lane: JobLane::Script, thread_name: "script", max_threads: 16, nice_increment: 5 },
];

/// The node bounds the number of jobs that it has outstanding.
#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    thread_count: usize,
    /// The last one is woken first. Its memory is the most likely to be in the processor's cache.
    idle_threads: Vec<Thread>,
    is_closed: bool,
}

struct Lane {
    settings: &'static LaneSettings,
    queue: Mutex<Queue>,
    storage: SharedStorage,
    mailbox: Arc<Mailbox>,
    faults: Arc<DiskFaults>,
}

impl Lane {
    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wait_for_job(&self) -> Option<Job> {
        let (mut queue, current) = (self.lock_queue(), thread::current());
        while !queue.is_closed {
            if let Some(job) = queue.jobs.pop_front() {
                return Some(job);
            }
            queue.idle_threads.push(current.clone());
            drop(queue);
            thread::park();
            queue = self.lock_queue();
            // The wake-up may have been spurious.
            queue.idle_threads.retain(|idle| idle.id() != current.id());
        }
        None
    }

    fn run_worker(&self) {
        match self.settings.nice_increment {
            0 => request_time_slice(FOREGROUND_TIME_SLICE),
            increment => lower_thread_priority(increment),
        }
        let mut delay_logger = DelayLogger::open().filter(|_| self.settings.nice_increment == 0);
        while let Some(job) = self.wait_for_job() {
            let start_time = read_clock();
            self.faults.delay_job(self.settings.lane);
            let priority = (self.settings.lane == JobLane::Bulk).then(IdlePriority::enter);
            let output = job(self.storage.borrow_storage());
            // The event loop needs the locks of the mailbox and of the queue.
            drop(priority);
            self.mailbox.post_message(Message::JobFinished(output));
            if let Some(logger) = &mut delay_logger {
                logger.record_work(self.settings.thread_name, read_clock() - start_time);
            }
        }
    }
}

/// Dropping the lanes discards the queued jobs; running jobs finish in the background.
pub(crate) struct Lanes([Arc<Lane>; LANE_SETTINGS.len()]);

impl Lanes {
    pub fn new(storage: &SharedStorage, mailbox: &Arc<Mailbox>, faults: &Arc<DiskFaults>) -> Self {
        Self(LANE_SETTINGS.each_ref().map(|settings| {
            Arc::new(Lane {
                settings,
                queue: Mutex::default(),
                storage: storage.clone(),
                mailbox: mailbox.clone(),
                faults: faults.clone(),
            })
        }))
    }

    pub fn submit_job(&self, lane: JobLane, job: Job) {
        let lane =
            self.0.iter().find(|candidate| candidate.settings.lane == lane).expect("every lane has settings");
        let mut queue = lane.lock_queue();
        queue.jobs.push_back(job);
        if let Some(worker) = queue.idle_threads.pop() {
            drop(queue);
            worker.unpark();
        } else if queue.thread_count < lane.settings.max_threads {
            let worker = lane.clone();
            match spawn_thread(lane.settings.thread_name, move || worker.run_worker()) {
                Ok(()) => queue.thread_count += 1,
                Err(error) => assert!(queue.thread_count > 0, "cannot start a worker thread: {error}"),
            }
        }
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        for lane in &self.0 {
            let mut queue = lane.lock_queue();
            queue.is_closed = true;
            queue.idle_threads.iter().for_each(Thread::unpark);
        }
    }
}
