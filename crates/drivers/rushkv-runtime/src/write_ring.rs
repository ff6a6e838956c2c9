//! Log writes through io_uring. On the log thread, each one needs three wake-ups, and each wake-up may wait for a core.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use io_uring::{IoUring, opcode, types};
use mio::unix::SourceFd;
use mio::{Interest, Registry};
use rushkv_types::driver::{JobOutput, SyncedWrite};
use rushkv_types::{Duration, Instant};

use crate::affinity::{build_libc_set, list_allowed_cpus};
use crate::disk::{DIRECT_ALIGNMENT, FileDisk};
use crate::faults::DiskFaults;
use crate::listener::Source;
use crate::system::read_clock;

/// Larger writes go to the log thread, so that the event loop does not copy them.
const MAX_WRITE_BYTES: usize = 256 << 10;
pub(crate) const RESUBMIT_INTERVAL: Duration = Duration::from_millis(1);

/// Fails if the kernel lacks io_uring, or forbids it to this process.
pub fn check_io_uring() -> io::Result<()> {
    create_ring(1).map(drop)
}

pub(crate) fn create_ring(entry_count: u32) -> io::Result<IoUring> {
    let ring = IoUring::builder().setup_coop_taskrun().build(entry_count);
    let ring = ring.map_err(|error| io::Error::other(format!("io_uring is unavailable: {error}")))?;
    // The kernel's worker threads would otherwise ignore the cores to which this process is restricted.
    let cpus = list_allowed_cpus().map_err(io::Error::other)?;
    ring.submitter().register_iowq_aff(&build_libc_set(&cpus))?;
    Ok(ring)
}

/// Submits the queued entries of `ring`, and waits for `completion_count` completions unless it is interrupted. Returns whether
/// the kernel has accepted all entries. Others stay in the queue.
pub(crate) fn submit_entries(ring: &mut IoUring, completion_count: usize) -> bool {
    if let Err(error) = ring.submit_and_wait(completion_count) {
        let is_transient = matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EINTR | libc::EBUSY));
        assert!(is_transient, "io_uring refused a submission: {error}");
    }
    ring.submission().is_empty()
}

/// Runs one [`SyncedWrite`] at a time.
pub(crate) struct WriteRing {
    ring: IoUring,
    disk: Arc<FileDisk>,
    faults: Arc<DiskFaults>,
    /// Aligned for direct I/O. It is never freed, because the kernel may still read it after the ring is dropped.
    buffer: &'static mut [u8],
    in_flight: Option<(SyncedWrite, Arc<File>)>,
    resubmit_at: Instant,
}

impl WriteRing {
    /// Creates a ring whose completions wake the poll of `registry`.
    pub fn new(disk: Arc<FileDisk>, faults: Arc<DiskFaults>, registry: &Registry) -> io::Result<Self> {
        let ring = create_ring(1)?;
        registry.register(&mut SourceFd(&ring.as_raw_fd()), Source::Mailbox.into(), Interest::READABLE)?;
        let buffer = vec![0; MAX_WRITE_BYTES + DIRECT_ALIGNMENT].leak();
        let start = buffer.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
        Ok(Self {
            ring,
            disk,
            faults,
            buffer: &mut buffer[start..][..MAX_WRITE_BYTES],
            in_flight: None,
            resubmit_at: Instant::NEVER,
        })
    }

    /// Starts `write`, or returns it if the log thread must perform it.
    pub fn submit_write(&mut self, write: SyncedWrite) -> Result<(), SyncedWrite> {
        assert!(self.in_flight.is_none(), "a log write is already in flight");
        let file = self.disk.find_direct_file(&write.file_name).filter(|_| !self.faults.is_active());
        let (Some(file), Some(buffer)) = (file, self.buffer.get_mut(..write.bytes.len())) else {
            return Err(write);
        };
        buffer.copy_from_slice(&write.bytes);
        let entry = opcode::Write::new(types::Fd(file.as_raw_fd()), buffer.as_ptr(), buffer.len() as u32);
        let entry = entry.offset(write.offset).rw_flags(libc::RWF_DSYNC).build();
        // SAFETY: the buffer stays unchanged and the file stays open until the completion is taken.
        unsafe { self.ring.submission().push(&entry) }.expect("the submission queue is empty");
        self.in_flight = Some((write, file));
        self.submit_queued_entry();
        Ok(())
    }

    /// Returns the time by which [`Self::poll_write`] must be called even if no completion wakes the poll.
    pub fn get_deadline(&self) -> Instant {
        self.resubmit_at
    }

    /// An entry that the kernel does not accept stays in the submission queue, and is submitted again later.
    fn submit_queued_entry(&mut self) {
        let is_accepted = submit_entries(&mut self.ring, 0);
        self.resubmit_at = if is_accepted { Instant::NEVER } else { read_clock() + RESUBMIT_INTERVAL };
    }

    /// Returns the output of the write once it has finished, or the write if the log thread must repeat it.
    pub fn poll_write(&mut self) -> Option<Result<JobOutput, SyncedWrite>> {
        if self.resubmit_at != Instant::NEVER {
            self.submit_queued_entry();
        }
        let return_value = self.ring.completion().next()?.result();
        let (write, _) = self.in_flight.take().expect("a completion has a write");
        let result = match -return_value {
            _ if return_value == write.bytes.len() as i32 => Ok(()),
            // After a short write, a full disk or a misalignment, only separate calls show whether the sync fails.
            ..=0 | libc::ENOSPC | libc::EDQUOT | libc::EINVAL => return Some(Err(write)),
            libc::EAGAIN | libc::EINTR | libc::ECANCELED => return Some(Err(write)),
            errno => {
                let error = io::Error::from_raw_os_error(errno);
                Err(self.disk.convert_fatal_error("write", &write.file_name, error))
            }
        };
        Some(Ok((write.finish)(write.bytes, result)))
    }
}
