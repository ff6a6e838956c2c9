//! Decides where a [`ScanJob`] runs: on the event loop, or on a read thread.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use mio::unix::SourceFd;
use mio::{Interest, Registry};
use rushkv_types::Instant;
use rushkv_types::driver::{JobLane, JobOutput, ScanJob};

use crate::fetched_blocks::DeviceEngine;
use crate::lanes::Lanes;
use crate::listener::Source;
use crate::scan_runner::{AttemptedJob, ScanRunner};
use crate::system::read_clock;
use crate::write_ring::RESUBMIT_INTERVAL;

thread_local! {
    /// The runner of a read thread.
    static THREAD_RUNNER: RefCell<Option<ScanRunner>> = const { RefCell::new(None) };
}

pub(crate) struct ScanJobs {
    engine: Arc<dyn DeviceEngine>,
    uses_io_uring: bool,
    loop_runner: ScanRunner,
}

impl ScanJobs {
    /// Finished reads wake the poll of `registry`.
    pub fn new(engine: Arc<dyn DeviceEngine>, uses_io_uring: bool, registry: &Registry) -> io::Result<Self> {
        let loop_runner = ScanRunner::new(engine.clone(), uses_io_uring);
        if let Some(descriptor) = loop_runner.get_descriptor() {
            registry.register(&mut SourceFd(&descriptor), Source::Mailbox.into(), Interest::READABLE)?;
        }
        Ok(Self { engine, uses_io_uring, loop_runner })
    }

    /// See [`rushkv_types::driver::Host::run_scan_job`].
    pub fn start_job(
        &mut self,
        job: Box<dyn ScanJob>,
        may_run_inline: bool,
        lanes: &Lanes,
    ) -> Option<JobOutput> {
        if may_run_inline && self.loop_runner.has_room() {
            return finish_inline_job(self.loop_runner.start_job(job)?, lanes);
        }
        let (engine, uses_io_uring) = (self.engine.clone(), self.uses_io_uring);
        let run_job = move |runner: &mut Option<ScanRunner>| {
            runner.get_or_insert_with(|| ScanRunner::new(engine, uses_io_uring)).run_job(job).job
        };
        lanes.submit_job(
            JobLane::Read,
            Box::new(|storage| THREAD_RUNNER.with_borrow_mut(run_job).finish_job(Some(storage.engine))),
        );
        None
    }

    /// Starts the reads that this turn has requested, and returns the time by which it must be called again.
    pub fn submit_reads(&mut self) -> Instant {
        if self.loop_runner.submit_reads() { Instant::NEVER } else { read_clock() + RESUBMIT_INTERVAL }
    }

    /// Returns the output of a job of the event loop that has finished.
    pub fn poll_job(&mut self, lanes: &Lanes) -> Option<JobOutput> {
        std::iter::from_fn(|| self.loop_runner.poll_job()).find_map(|job| finish_inline_job(job, lanes))
    }
}

fn finish_inline_job(
    AttemptedJob { job, has_declined_scan }: AttemptedJob,
    lanes: &Lanes,
) -> Option<JobOutput> {
    if has_declined_scan {
        lanes.submit_job(JobLane::Read, job.into_job());
        return None;
    }
    Some(job.finish_job(None))
}
