//! Standard output that knows which of its bytes survive a crash of the writer and of the reader.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileTypeExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// During a shutdown, a reader that takes no byte for this long is not waited for.
const SHUTDOWN_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// The unbuffered standard output.
pub struct TrackedOutput(Arc<OutputProgress>);

/// The side of a [`TrackedOutput`] for other threads.
pub struct OutputProgress {
    file: File,
    written_bytes: AtomicU64,
    is_shutting_down: AtomicBool,
}

impl TrackedOutput {
    pub fn open_stdout() -> io::Result<Self> {
        let file = io::stdout().as_fd().try_clone_to_owned()?.into();
        Ok(Self(Arc::new(OutputProgress { file, written_bytes: 0.into(), is_shutting_down: false.into() })))
    }

    pub fn get_progress(&self) -> Arc<OutputProgress> {
        self.0.clone()
    }
}

impl Write for TrackedOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = (&self.0.file).write(bytes)?;
        self.0.written_bytes.fetch_add(byte_count as u64, Ordering::SeqCst);
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl OutputProgress {
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::SeqCst)
    }

    /// Makes [`Self::wait_for_delivery`] give up on a reader that has stopped.
    pub fn begin_shutdown(&self) {
        self.is_shutting_down.store(true, Ordering::SeqCst);
    }

    /// Blocks until the first `offset` bytes have left the pipe or the socket, or are synced in the file. Returns whether they have.
    pub fn wait_for_delivery(&self, offset: u64) -> io::Result<bool> {
        let request = match self.file.metadata()?.file_type() {
            file_type if file_type.is_fifo() => libc::FIONREAD,
            file_type if file_type.is_socket() => libc::TIOCOUTQ,
            file_type if file_type.is_file() => return self.file.sync_data().map(|()| true),
            _ => return Ok(true),
        };
        let (mut delivered_bytes, mut advanced_at) = (0, Instant::now());
        loop {
            // In this order, a concurrent write can only lower the result.
            let (written_bytes, mut queued_bytes) = (self.get_written_bytes(), 0 as libc::c_int);
            // SAFETY: Both requests write one `c_int`.
            if unsafe { libc::ioctl(self.file.as_raw_fd(), request, &raw mut queued_bytes) } != 0 {
                return Err(io::Error::last_os_error());
            }
            let byte_count = written_bytes.saturating_sub(queued_bytes as u64);
            if byte_count >= offset {
                return self.has_clean_connection(request);
            }
            if byte_count > delivered_bytes {
                (delivered_bytes, advanced_at) = (byte_count, Instant::now());
            }
            if self.is_shutting_down.load(Ordering::SeqCst) && advanced_at.elapsed() >= SHUTDOWN_READ_TIMEOUT
            {
                return Ok(false);
            }
            sleep(POLL_INTERVAL);
        }
    }

    /// Returns false for a socket whose queue is empty because its peer has closed it with unread bytes.
    fn has_clean_connection(&self, request: libc::Ioctl) -> io::Result<bool> {
        if request == libc::FIONREAD {
            return Ok(true);
        }
        let mut descriptor = libc::pollfd { fd: self.file.as_raw_fd(), events: 0, revents: 0 };
        // SAFETY: The array has one element.
        match unsafe { libc::poll(&raw mut descriptor, 1, 0) } {
            -1 => Err(io::Error::last_os_error()),
            ready_count => Ok(ready_count == 0),
        }
    }
}
