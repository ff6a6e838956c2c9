//! Group commit: one batch is being written while the next accumulates.

use rushkv_types::driver::{Host, JobLane, SyncedWrite};
use rushkv_types::storage::{Disk, StorageError, StorageResult};
use rushkv_types::{Duration, Instant};

use crate::format::{BatchLocation, HEADER_BYTES, SegmentId, encode_record, format_segment_name, seal_batch};
use crate::segments::{Segment, SegmentPool};
use crate::{BatchNumber, LogPosition, LogSettings};

const NO_SPACE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Damage to the last batch is indistinguishable from a torn write, so after this much idle time the log
/// writes an empty batch, which proves that its predecessor was synced.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(100);
/// A batch buffer with a larger capacity is freed instead of reused.
const MAX_REUSED_BUFFER_BYTES: usize = 4 << 20;

/// The output of the log's jobs. The owner passes it to [`Log::handle_completion`].
pub struct LogCompletion(Outcome);

pub(crate) enum Outcome {
    Written(BatchWrite, StorageResult<()>),
    Prepared(StorageResult<Segment>),
    Removed(StorageResult<()>),
}

impl LogCompletion {
    pub(crate) fn submit_job(
        host: &mut dyn Host,
        lane: JobLane,
        work: impl FnOnce(&dyn Disk) -> Outcome + Send + 'static,
    ) {
        host.submit_job(lane, Box::new(move |storage| Box::new(Self(work(storage.disk)))));
    }
}

pub(crate) struct BatchWrite {
    location: BatchLocation,
    next_segment: SegmentId,
    payload_bytes: usize,
    buffer: Vec<u8>,
}

impl BatchWrite {
    fn submit_write(mut self, host: &mut dyn Host) {
        let mut bytes = std::mem::take(&mut self.buffer);
        // A retry still has the padding of the previous attempt.
        bytes.truncate(HEADER_BYTES + self.payload_bytes);
        seal_batch(&mut bytes, self.location, self.next_segment);
        host.submit_write(SyncedWrite {
            file_name: format_segment_name(self.location.segment),
            offset: self.location.offset,
            bytes,
            finish: Box::new(move |buffer, result| {
                Box::new(LogCompletion(Outcome::Written(Self { buffer, ..self }, result)))
            }),
        });
    }
}

enum WriterState {
    Idle { confirmation_time: Instant },
    Writing,
    WaitingForSpace { write: BatchWrite, retry_time: Instant },
    Failed,
}

/// The writing side of the log.
pub struct Log {
    segments: SegmentPool,
    state: WriterState,
    /// Space for a header, followed by the records of the next batch.
    pending: Vec<u8>,
    pending_location: BatchLocation,
    idle_buffer: Vec<u8>,
    in_flight_bytes: usize,
    submitted_bytes: u64,
    synced_batch: BatchNumber,
    is_out_of_space: bool,
}

impl Log {
    /// Starts a new run with the random `run_id`, and returns its first position. The previous run remains
    /// replayable from `keep` until the first call of [`Self::trim_segments`].
    pub fn create(
        disk: &dyn Disk,
        settings: LogSettings,
        run_id: u64,
        keep: Option<LogPosition>,
    ) -> StorageResult<(Self, LogPosition)> {
        assert!(keep.is_none_or(|keep| keep.location.run_id != run_id), "run_id {run_id} was used before");
        let segments = SegmentPool::open(disk, settings, run_id, keep)?;
        let location =
            BatchLocation { run_id, number: 1, segment: segments.get_current_segment(), offset: 0 };
        let log = Self {
            segments,
            state: WriterState::Idle { confirmation_time: Instant::NEVER },
            pending: vec![0; HEADER_BYTES],
            pending_location: location,
            idle_buffer: Vec::new(),
            in_flight_bytes: 0,
            submitted_bytes: 0,
            synced_batch: 0,
            is_out_of_space: false,
        };
        Ok((log, LogPosition { location, payload_offset: 0 }))
    }

    /// Buffers one record, the concatenation of `parts`, and returns the batch that will hold it. The owner
    /// bounds the buffer by watching [`Self::get_unsynced_bytes`].
    #[inline]
    pub fn append_record(&mut self, parts: &[&[u8]]) -> BatchNumber {
        encode_record(&mut self.pending, parts);
        self.pending_location.number
    }

    /// Submits the buffered records unless a write is in flight, and runs due timers. The owner calls it at
    /// the end of each turn.
    pub fn flush_batch(&mut self, host: &mut dyn Host) {
        match self.state {
            WriterState::Idle { confirmation_time } => {
                if self.get_pending_bytes() > 0
                    || (confirmation_time != Instant::NEVER && confirmation_time <= host.read_clock())
                {
                    self.submit_pending(host);
                }
            }
            WriterState::WaitingForSpace { retry_time, .. } if retry_time <= host.read_clock() => {
                if let WriterState::WaitingForSpace { write, .. } =
                    std::mem::replace(&mut self.state, WriterState::Writing)
                {
                    write.submit_write(host);
                }
            }
            WriterState::Writing | WriterState::WaitingForSpace { .. } | WriterState::Failed => {}
        }
        if self.can_prepare_segments() {
            self.segments.prepare_spare(host);
        }
    }

    /// Makes the next [`Self::flush_batch`] submit a batch, even an empty one, if the last one is synced and has records.
    pub fn request_confirmation(&mut self) {
        if let WriterState::Idle { confirmation_time } = &mut self.state
            && *confirmation_time != Instant::NEVER
        {
            *confirmation_time = Instant::ZERO;
        }
    }

    fn can_prepare_segments(&self) -> bool {
        !self.is_out_of_space && !matches!(self.state, WriterState::Failed)
    }

    fn submit_pending(&mut self, host: &mut dyn Host) {
        let (location, payload_bytes) = (self.pending_location, self.get_pending_bytes());
        let end_offset = location.compute_end_offset(payload_bytes);
        let next_segment = self.segments.select_next_segment(location.number, location.offset, end_offset);
        self.pending_location = location.compute_successor(payload_bytes, next_segment);
        let buffer = std::mem::replace(&mut self.pending, std::mem::take(&mut self.idle_buffer));
        self.pending.resize(HEADER_BYTES, 0);
        self.in_flight_bytes = payload_bytes;
        self.submitted_bytes += end_offset - location.offset;
        self.state = WriterState::Writing;
        BatchWrite { location, next_segment, payload_bytes, buffer }.submit_write(host);
    }

    /// Processes the output of one of the log's jobs. After an error the log syncs nothing more, and the
    /// owner must leave service. A full disk is not an error: the write is retried.
    #[expect(clippy::boxed_local, reason = "job outputs are downcast to boxes")]
    pub fn handle_completion(
        &mut self,
        host: &mut dyn Host,
        completion: Box<LogCompletion>,
    ) -> StorageResult<()> {
        if matches!(self.state, WriterState::Failed) {
            return Ok(());
        }
        let result = match completion.0 {
            Outcome::Written(write, result) => self.finish_write(host, write, result),
            Outcome::Prepared(result) => self.segments.finish_preparation(host, result),
            Outcome::Removed(Err(StorageError::NoSpace)) => Ok(()),
            Outcome::Removed(result) => result,
        };
        result.inspect_err(|_| self.state = WriterState::Failed)
    }

    fn finish_write(
        &mut self,
        host: &mut dyn Host,
        write: BatchWrite,
        result: StorageResult<()>,
    ) -> StorageResult<()> {
        self.is_out_of_space = result == Err(StorageError::NoSpace);
        if self.is_out_of_space {
            host.count_event("log_write_no_space");
            self.segments.remove_spares(host, 0);
            self.state = WriterState::WaitingForSpace {
                write,
                retry_time: host.read_clock() + NO_SPACE_RETRY_INTERVAL,
            };
            return Ok(());
        }
        result?;
        self.synced_batch = write.location.number;
        self.in_flight_bytes = 0;
        let confirmation_time =
            if write.payload_bytes == 0 { Instant::NEVER } else { host.read_clock() + CONFIRMATION_DELAY };
        self.state = WriterState::Idle { confirmation_time };
        if write.buffer.capacity() <= MAX_REUSED_BUFFER_BYTES {
            self.idle_buffer = write.buffer;
        }
        Ok(())
    }

    /// Returns the highest durable batch, or 0.
    #[inline]
    pub fn get_synced_batch(&self) -> BatchNumber {
        self.synced_batch
    }

    /// Returns the size of the records that are not yet durable.
    #[inline]
    pub fn get_unsynced_bytes(&self) -> usize {
        self.in_flight_bytes + self.get_pending_bytes()
    }

    /// Returns the space that this run has used in its segments, with the padding of each batch. A trim does not lower it.
    #[inline]
    pub fn get_appended_bytes(&self) -> u64 {
        self.submitted_bytes + self.get_pending_bytes() as u64
    }

    #[inline]
    fn get_pending_bytes(&self) -> usize {
        self.pending.len() - HEADER_BYTES
    }

    /// Returns true from a write that failed for lack of space until its retry succeeds.
    pub fn is_out_of_space(&self) -> bool {
        self.is_out_of_space
    }

    /// Returns the time by which [`Self::flush_batch`] must be called again.
    pub fn get_deadline(&self) -> Instant {
        let write_deadline = match self.state {
            WriterState::Idle { .. } if self.get_pending_bytes() > 0 => Instant::ZERO,
            WriterState::Idle { confirmation_time } => confirmation_time,
            WriterState::WaitingForSpace { retry_time, .. } => retry_time,
            WriterState::Writing | WriterState::Failed => Instant::NEVER,
        };
        if self.can_prepare_segments() {
            write_deadline.min(self.segments.get_deadline())
        } else {
            write_deadline
        }
    }

    /// Returns the position after the last appended record, and the batch that must be synced before the
    /// owner stores that position.
    pub fn mark_position(&self) -> (LogPosition, BatchNumber) {
        let (location, payload_offset) = (self.pending_location, self.get_pending_bytes() as u64);
        (LogPosition { location, payload_offset }, location.number - u64::from(payload_offset == 0))
    }

    /// Recycles the segments before `position`, which the owner has stored durably.
    pub fn trim_segments(&mut self, host: &mut dyn Host, position: LogPosition) {
        assert_eq!(position.location.run_id, self.pending_location.run_id, "position belongs to another run");
        assert!(position.location.number <= self.synced_batch + 1, "position follows an unsynced batch");
        self.segments.trim_before(host, position.location.number);
    }
}
