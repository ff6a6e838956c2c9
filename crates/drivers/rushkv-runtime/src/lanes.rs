//! The worker threads that run jobs.

use std::sync::Arc;

use rushkv_types::driver::{Job, JobLane};
use rushkv_types::storage::Storage;

use crate::delays::DelayLogger;
use crate::disk::FileDisk;
use crate::faults::DiskFaults;
use crate::fetched_blocks::DeviceEngine;
use crate::idle_priority::IdlePriority;
use crate::mailbox::{Mailbox, Message};
use crate::system::read_clock;
use crate::workers::{TaskQueue, WorkerPool, WorkerSettings};

/// The storage that all lanes of a node share.
#[derive(Clone)]
pub struct SharedStorage {
    /// The log directory.
    pub disk: Arc<FileDisk>,
    /// The key-value engine.
    pub engine: Arc<dyn DeviceEngine>,
}

impl SharedStorage {
    /// Borrows the storage in the form that nodes and jobs take.
    pub fn borrow_storage(&self) -> Storage<'_> {
        Storage { disk: &*self.disk, engine: &*self.engine }
    }
}

const fn create_settings(
    thread_name: &'static str,
    max_threads: usize,
    nice_increment: i32,
) -> WorkerSettings {
    WorkerSettings { thread_name, max_threads, nice_increment }
}

const LANE_SETTINGS: [(JobLane, WorkerSettings); 7] = [
    (JobLane::Log, create_settings("log", 1, 0)),
    (JobLane::EngineWrite, create_settings("engine-write", 1, 5)),
    // A load blocks for one or two reads. Eight threads could not keep up with 10,000 per second on a busy device,
    // and each one keeps about 0.7 MB of heap resident.
    (JobLane::Read, create_settings("read", 16, 0)),
    (JobLane::Bulk, create_settings("bulk", 3, 10)),
    (JobLane::UrgentCopy, create_settings("urgent-copy", 3, 0)),
    (JobLane::Script, create_settings("script", 16, 5)),
    (JobLane::Archive, create_settings("archive", 14, 10)),
];

/// The node bounds the number of jobs that it has outstanding.
pub(crate) struct Lanes([(JobLane, WorkerPool<Job>); LANE_SETTINGS.len()]);

impl Lanes {
    pub fn new(storage: &SharedStorage, mailbox: &Arc<Mailbox>, faults: &Arc<DiskFaults>) -> Self {
        Self(LANE_SETTINGS.map(|(lane, settings)| {
            let (storage, mailbox, faults) = (storage.clone(), mailbox.clone(), faults.clone());
            let run_worker = move |queue: &TaskQueue<Job>| {
                let mut delay_logger = DelayLogger::open().filter(|_| settings.nice_increment == 0);
                while let Some(job) = queue.wait_for_task() {
                    let start_time = read_clock();
                    faults.delay_job(lane);
                    let priority = matches!(lane, JobLane::Bulk | JobLane::Archive).then(IdlePriority::enter);
                    let output = job(storage.borrow_storage());
                    // The event loop needs the locks of the mailbox and of the queue.
                    drop(priority);
                    mailbox.post_message(Message::JobFinished(output));
                    if let Some(logger) = &mut delay_logger {
                        logger.record_work(settings.thread_name, read_clock() - start_time);
                    }
                }
            };
            (lane, WorkerPool::new(settings, run_worker))
        }))
    }

    pub fn submit_job(&self, lane: JobLane, job: Job) {
        let (_, pool) = self.0.iter().find(|(each, _)| *each == lane).expect("every lane has settings");
        pool.submit_task(job);
    }
}
