//! Reads and writes of client sockets, with their TLS, on other threads.
//!
//! A *transfer* owns the stream of its connection until it has finished, so no stream has a lock. The event loop still polls all
//! sockets, and therefore sees their events in one order. The measurements are in `journal/io-threads.md`.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use rushkv_types::driver::ConnectionId;

use super::READ_BYTES;
use crate::mailbox::{Mailbox, Message};
use crate::stream::{ReadBuffers, Stream};
use crate::workers::{TaskQueue, WorkerPool, WorkerSettings};

/// A batch takes about 100 µs, ten times the cost of its hand-over.
const MAX_BATCH_LENGTH: usize = 16;
/// A handshake takes ten times as long as a transfer of data.
const MAX_HANDSHAKE_BATCH_LENGTH: usize = 4;
/// A batch takes no further output, and makes no further read, once it has this many bytes.
pub(super) const MAX_BATCH_BYTES: usize = 64 << 10;
/// Bounds the memory of the batches that have not finished.
const MAX_BATCH_COUNT: usize = 96;

pub(super) enum Operation {
    /// It has no result if its batch was full.
    Read(Option<io::Result<Vec<u8>>>),
    /// The bytes that have not been written, or the error.
    Write(io::Result<Vec<u8>>),
}

pub(super) struct Transfer {
    pub id: ConnectionId,
    pub stream: Stream,
    pub operation: Operation,
}

#[derive(Default)]
struct Batch {
    transfers: Vec<Transfer>,
    output_bytes: usize,
    has_read: bool,
}

impl Batch {
    fn run_transfers(&mut self, buffers: &mut ReadBuffers) {
        let mut input_bytes = 0;
        for Transfer { stream, operation, .. } in &mut self.transfers {
            match operation {
                Operation::Read(result) if input_bytes < MAX_BATCH_BYTES => {
                    let bytes = stream.read_bytes(buffers).inspect(|bytes| input_bytes += bytes.len());
                    *result = Some(bytes.map(<[u8]>::to_vec));
                }
                Operation::Write(Ok(bytes)) => {
                    let remainder = stream.write_bytes(bytes).map(|byte_count| bytes.split_off(byte_count));
                    *operation = Operation::Write(remainder);
                }
                _ => {}
            }
        }
    }
}

/// The transfers of one pool of threads.
pub(super) struct Transfers {
    pool: WorkerPool<Batch>,
    max_batch_length: usize,
    max_batch_count: usize,
    /// The transfers that have not been submitted.
    open_batch: Batch,
    /// The submitted batches that have not been taken from `finished_batches`, and those of them that have a read.
    batch_count: usize,
    reading_batch_count: usize,
    finished_batches: (Sender<Batch>, Receiver<Batch>),
}

impl Transfers {
    /// Creates the transfers of established connections. With a `thread_count` of 0, there is never room for one.
    pub fn for_data(thread_count: usize, mailbox: Arc<Mailbox>) -> Self {
        let settings = WorkerSettings { thread_name: "io", max_threads: thread_count, nice_increment: 0 };
        Self::new(settings, MAX_BATCH_LENGTH, if thread_count == 0 { 0 } else { MAX_BATCH_COUNT }, mailbox)
    }

    /// Creates the transfers of TLS handshakes. They have a lower priority than the event loop, also on a single core.
    pub fn for_handshakes(thread_count: usize, mailbox: Arc<Mailbox>) -> Self {
        let settings =
            WorkerSettings { thread_name: "handshake", max_threads: thread_count, nice_increment: 5 };
        Self::new(settings, MAX_HANDSHAKE_BATCH_LENGTH, 4 * thread_count, mailbox)
    }

    fn new(
        settings: WorkerSettings,
        max_batch_length: usize,
        max_batch_count: usize,
        mailbox: Arc<Mailbox>,
    ) -> Self {
        let finished_batches = channel();
        let sender = finished_batches.0.clone();
        let run_worker = move |queue: &TaskQueue<Batch>| {
            let mut buffers = ReadBuffers::new(READ_BYTES);
            while let Some(mut batch) = queue.wait_for_task() {
                batch.run_transfers(&mut buffers);
                sender.send(batch).ok();
                mailbox.post_message(Message::TransfersFinished);
            }
        };
        Self {
            pool: WorkerPool::new(settings, run_worker),
            max_batch_length,
            max_batch_count,
            open_batch: Batch::default(),
            batch_count: 0,
            reading_batch_count: 0,
            finished_batches,
        }
    }

    pub fn has_room(&self) -> bool {
        self.batch_count < self.max_batch_count
    }

    /// Returns whether any transfer has not been taken back.
    pub fn is_active(&self) -> bool {
        self.batch_count > 0 || !self.open_batch.transfers.is_empty()
    }

    pub fn has_unfinished_read(&self) -> bool {
        self.reading_batch_count > 0 || self.open_batch.has_read
    }

    /// Adds `transfer`, which starts at the latest with [`Self::submit_batch`].
    pub fn push_transfer(&mut self, transfer: Transfer) {
        let batch = &mut self.open_batch;
        match &transfer.operation {
            Operation::Write(bytes) => batch.output_bytes += bytes.as_ref().map_or(0, Vec::len),
            Operation::Read(_) => batch.has_read = true,
        }
        batch.transfers.reserve(self.max_batch_length - batch.transfers.len());
        batch.transfers.push(transfer);
        if batch.transfers.len() == self.max_batch_length || batch.output_bytes >= MAX_BATCH_BYTES {
            self.submit_batch();
        }
    }

    pub fn submit_batch(&mut self) {
        if !self.open_batch.transfers.is_empty() {
            self.batch_count += 1;
            self.reading_batch_count += usize::from(self.open_batch.has_read);
            self.pool.submit_task(std::mem::take(&mut self.open_batch));
        }
    }

    /// Runs a batch that no thread has started, and returns whether there was one.
    pub fn run_waiting_batch(&mut self, buffers: &mut ReadBuffers) -> bool {
        let Some(mut batch) = self.is_active().then(|| self.pool.take_task()).flatten() else { return false };
        batch.run_transfers(buffers);
        self.finished_batches.0.send(batch).is_ok()
    }

    /// Returns the transfers of a finished batch.
    pub fn take_finished_batch(&mut self) -> Option<Vec<Transfer>> {
        let batch = self.finished_batches.1.try_recv().ok()?;
        self.batch_count -= 1;
        self.reading_batch_count -= usize::from(batch.has_read);
        Some(batch.transfers)
    }
}
