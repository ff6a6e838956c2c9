//! Runs [`ScanJob`]s, whose device reads go through one io_uring at the same time.
//!
//! A blocking read costs two context switches, and a hand-over to its thread two more. The event loop has a runner for the jobs
//! of a quiet turn, and each read thread one for a batch. The measurements are in `journal/device-reads.md`.

use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use io_uring::{IoUring, opcode, types};
use rushkv_types::driver::{ScanJob, ScanOutcome};

use crate::fetched_blocks::{BlockRead, BlockState, DeviceEngine, FetchedBlocks, FileLease};
use crate::write_ring::{create_ring, submit_entries};

/// The most reads in flight. A scan that needs more is declined.
const RING_ENTRY_COUNT: usize = 128;

/// A job that has no read in flight.
pub struct AttemptedJob {
    /// The job.
    pub job: Box<dyn ScanJob>,
    /// Whether [`ScanJob::finish_job`] needs the engine, and may block.
    pub has_declined_scan: bool,
}

struct RunningJob {
    attempted: AttemptedJob,
    /// The blocks of each scan, and the number of its reads in flight.
    scans: Vec<(FetchedBlocks, usize)>,
    read_count: usize,
}

struct RunningRead {
    job_index: usize,
    scan_index: usize,
    block_index: usize,
    read: BlockRead,
    _file: FileLease,
}

/// Values with stable indexes.
struct Slots<T> {
    values: Vec<Option<T>>,
    free_indexes: Vec<usize>,
}

impl<T> Slots<T> {
    fn new() -> Self {
        Self { values: Vec::new(), free_indexes: Vec::new() }
    }

    fn get_count(&self) -> usize {
        self.values.len() - self.free_indexes.len()
    }

    fn insert_value(&mut self, value: T) -> usize {
        let index = self.free_indexes.pop().unwrap_or(self.values.len());
        self.values.resize_with(self.values.len().max(index + 1), || None);
        self.values[index] = Some(value);
        index
    }

    fn get_value(&mut self, index: usize) -> &mut T {
        self.values[index].as_mut().expect("the slot is in use")
    }

    fn remove_value(&mut self, index: usize) -> T {
        self.free_indexes.push(index);
        self.values[index].take().expect("the slot is in use")
    }
}

/// See the module documentation.
pub struct ScanRunner {
    engine: Arc<dyn DeviceEngine>,
    /// Without one, each scan that needs the device is declined. Its attempt has then started the read into the page cache.
    ring: Option<IoUring>,
    jobs: Slots<RunningJob>,
    reads: Slots<RunningRead>,
}

impl ScanRunner {
    /// Creates a runner for the scans of `engine`.
    pub fn new(engine: Arc<dyn DeviceEngine>, uses_io_uring: bool) -> Self {
        let ring = uses_io_uring.then(|| create_ring(RING_ENTRY_COUNT as u32).ok()).flatten();
        Self { engine, ring, jobs: Slots::new(), reads: Slots::new() }
    }

    /// Returns the descriptor that is readable while reads have finished.
    pub fn get_descriptor(&self) -> Option<RawFd> {
        self.ring.as_ref().map(AsRawFd::as_raw_fd)
    }

    /// Returns whether a further job would probably get its reads.
    pub fn has_room(&self) -> bool {
        self.reads.get_count() < RING_ENTRY_COUNT / 2
    }

    /// Attempts all scans of `job`, and returns it unless it waits for reads. Those start with [`Self::submit_reads`].
    pub fn start_job(&mut self, job: Box<dyn ScanJob>) -> Option<AttemptedJob> {
        let scan_count = job.get_scan_count();
        let job_index = self.jobs.insert_value(RunningJob {
            attempted: AttemptedJob { job, has_declined_scan: false },
            scans: std::iter::repeat_with(Default::default).take(scan_count).collect(),
            read_count: 0,
        });
        (0..scan_count).for_each(|scan_index| self.attempt_scan(job_index, scan_index));
        self.take_attempted_job(job_index)
    }

    /// Runs `job`, which must be the only one, until it needs no further read.
    pub fn run_job(&mut self, job: Box<dyn ScanJob>) -> AttemptedJob {
        let mut result = self.start_job(job);
        loop {
            if let Some(attempted) = result {
                return attempted;
            }
            // Waking up for each read would cost as much as blocking.
            submit_entries(self.ring.as_mut().expect("a job waits for a ring"), self.reads.get_count());
            result = self.poll_job();
        }
    }

    /// Starts the requested reads. Returns false if it must be called again soon.
    pub fn submit_reads(&mut self) -> bool {
        self.ring.as_mut().is_none_or(|ring| ring.submission().is_empty() || submit_entries(ring, 0))
    }

    /// Continues the scans whose reads have finished, until a job has no further one.
    pub fn poll_job(&mut self) -> Option<AttemptedJob> {
        loop {
            let completion = self.ring.as_mut()?.completion().next()?;
            let RunningRead { job_index, scan_index, block_index, read, .. } =
                self.reads.remove_value(completion.user_data() as usize);
            let running = self.jobs.get_value(job_index);
            let (blocks, read_count) = &mut running.scans[scan_index];
            // SAFETY: this is the result of that read.
            let bytes = unsafe { read.finish_read(completion.result() as isize) };
            blocks.blocks[block_index].1 = bytes.map_or(BlockState::Absent, BlockState::Stored);
            (*read_count, running.read_count) = (*read_count - 1, running.read_count - 1);
            if *read_count == 0 {
                self.attempt_scan(job_index, scan_index);
            }
            if let Some(attempted) = self.take_attempted_job(job_index) {
                return Some(attempted);
            }
        }
    }

    fn take_attempted_job(&mut self, index: usize) -> Option<AttemptedJob> {
        (self.jobs.get_value(index).read_count == 0).then(|| self.jobs.remove_value(index).attempted)
    }

    fn attempt_scan(&mut self, job_index: usize, scan_index: usize) {
        let running = self.jobs.get_value(job_index);
        let (blocks, read_count) = &mut running.scans[scan_index];
        let max_request_count = self.ring.as_ref().map_or(0, |_| RING_ENTRY_COUNT - self.reads.get_count());
        let outcome = running.attempted.job.attempt_scan(scan_index, &mut |scan, visit| match self
            .engine
            .scan_fetched_object(scan, blocks, visit)
        {
            true => ScanOutcome::Complete,
            false if (1..=max_request_count).contains(&blocks.requests.len()) => ScanOutcome::Reading,
            false => ScanOutcome::Declined,
        });
        running.attempted.has_declined_scan |= outcome == ScanOutcome::Declined;
        let Some(ring) = self.ring.as_mut().filter(|_| outcome == ScanOutcome::Reading) else {
            *blocks = FetchedBlocks::default();
            return;
        };
        *read_count = blocks.requests.len();
        running.read_count += *read_count;
        for (block_index, file, mut read) in blocks.requests.drain(..) {
            let descriptor = types::Fd(file.0.as_ref().expect("a lease has its file").as_raw_fd());
            let (destination, byte_count, offset) = read.get_arguments();
            let index = self.reads.insert_value(RunningRead {
                job_index,
                scan_index,
                block_index,
                read,
                _file: file,
            });
            let entry = opcode::Read::new(descriptor, destination, byte_count as u32).offset(offset).build();
            // SAFETY: `reads` keeps the buffer and the file until the completion, and `drop` never frees them.
            unsafe { ring.submission().push(&entry.user_data(index as u64)) }
                .expect("each read has an entry");
        }
    }
}

impl Drop for ScanRunner {
    fn drop(&mut self) {
        // The kernel may still write to their buffers.
        self.reads.values.drain(..).flatten().for_each(std::mem::forget);
    }
}
