//! The interface between a node's state machine and its driver, which is the runtime or the simulator.
//!
//! A driver runs a node in turns: it delivers the events that are ready with [`Node::handle_event`], then
//! calls [`Node::finish_turn`]. The node requests effects through [`Host`], and no call blocks.

use std::any::Any;

use crate::storage::{DiskSpace, Engine, Scan, Storage, StorageError, StorageResult, Visit};
use crate::{Instant, WallTime};

/// Identifies a client connection. A driver never reuses an id within one run of a node.
pub type ConnectionId = u64;

/// The result of a [`Job`]. The node recovers its type with `downcast`.
pub type JobOutput = Box<dyn Any + Send>;

/// Blocking storage work that the driver runs outside the event loop.
pub type Job = Box<dyn FnOnce(Storage<'_>) -> JobOutput + Send>;

/// Turns the bytes and the result of a [`SyncedWrite`] into its output.
pub type FinishWrite = Box<dyn FnOnce(Vec<u8>, StorageResult<()>) -> JobOutput + Send>;

/// A write to a file, followed by a sync of that file.
pub struct SyncedWrite {
    /// The file, which exists.
    pub file_name: String,
    /// The position in the file.
    pub offset: u64,
    /// The data.
    pub bytes: Vec<u8>,
    /// Builds the output.
    pub finish: FinishWrite,
}

impl SyncedWrite {
    /// Returns a job that performs the write.
    pub fn into_job(self) -> Job {
        Box::new(move |Storage { disk, .. }| {
            let result = disk.write_at(&self.file_name, self.offset, &self.bytes);
            (self.finish)(self.bytes, result.and_then(|()| disk.sync_file(&self.file_name)))
        })
    }
}

/// The result of a scan that never blocks. Unless it is complete, the keys that it has visited do not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanOutcome {
    /// The scan has reached its end, or its visitor has stopped it.
    Complete,
    /// The driver reads what the scan lacks from the device, and then attempts it again.
    Reading,
    /// Only a blocking scan can do it.
    Declined,
}

/// Attempts a forward scan within one object.
pub type AttemptScan<'a> = &'a mut dyn FnMut(Scan<'_>, Visit<'_>) -> ScanOutcome;

/// Independent scans of single objects. A driver can attempt them without blocking, so that their device reads overlap.
pub trait ScanJob: Send {
    /// Returns the number of scans.
    fn get_scan_count(&self) -> usize;

    /// Attempts the scan at `index` with at most one call of `attempt`.
    fn attempt_scan(&mut self, index: usize, attempt: AttemptScan<'_>) -> ScanOutcome;

    /// Performs the scans that are not complete, which needs `engine` and may block. Returns the output.
    fn finish_job(self: Box<Self>, engine: Option<&dyn Engine>) -> JobOutput;
}

impl dyn ScanJob {
    /// Returns a job that performs the remaining scans.
    pub fn into_job(self: Box<Self>) -> Job {
        Box::new(move |storage| self.finish_job(Some(storage.engine)))
    }

    /// Attempts each scan once, and returns whether all are complete.
    pub fn attempt_all_scans(&mut self, attempt: AttemptScan<'_>) -> bool {
        (0..self.get_scan_count()).all(|index| self.attempt_scan(index, attempt) == ScanOutcome::Complete)
    }
}

/// The largest frame that a node may send.
pub const MAX_FRAME_BYTES: usize = 256 << 20;
/// The most bytes of one [`Event::ClientData`] of the runtime.
pub const CLIENT_READ_BYTES: usize = 32 << 10;

/// Selects the worker that runs a job. Lanes do not wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobLane {
    /// Log writes. Jobs run and complete in submission order.
    Log,
    /// Engine writes. Jobs run and complete in submission order.
    EngineWrite,
    /// Foreground engine reads, in any order.
    Read,
    /// Background work such as snapshot scans, digests and log file preparation, in any order.
    Bulk,
    /// The scans and imports of a copy without which a partition cannot serve, in any order. They have foreground
    /// priority, and their own workers, so that they do not occupy those of [`Self::Read`].
    UrgentCopy,
    /// Long requests of clients, such as scripts, in any order. Those of many partitions could otherwise occupy all workers of [`Self::Read`].
    Script,
    /// Requests to the store of the continuous backup, in any order. They can block for many seconds.
    Archive,
}

/// Selects the connection that carries a frame, so that copies never delay replication.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FrameLane {
    /// Replication, probes and manager traffic.
    Control,
    /// Snapshot chunks.
    Bulk,
}

/// An input to a node.
pub enum Event<'a> {
    /// A whole frame arrived from another node.
    Frame(&'a [u8]),
    /// The connection to this peer address was refused or reset. This is a hint, not proof of a crash.
    PeerUnreachable(&'a str),
    /// A job finished.
    JobFinished(JobOutput),
    /// A client connected from the given address.
    ClientConnected(ConnectionId, &'a str),
    /// Bytes arrived from a client.
    ClientData(ConnectionId, &'a [u8]),
    /// A connection that refused bytes in [`Host::write_client`] accepts more.
    ClientWritable(ConnectionId),
    /// The end of a client's input, or a reset, has arrived, possibly behind unread bytes. This precedes the bytes that arrive
    /// later on other connections, except for [`Host::get_accept_backlog_start`]. It may precede [`Self::ClientConnected`].
    ClientInputEnding(ConnectionId),
    /// A client has shut down its sending side, or closed its socket. The connection stays open for output.
    ClientInputEnded(ConnectionId),
    /// A connection was reset or has failed. No further event names it.
    ClientClosed(ConnectionId),
    /// The operator asked the node to stop. The node calls [`Host::stop_node`] when it is ready.
    ShutdownRequested,
}

/// The clocks and effects that a driver offers to a node.
pub trait Host {
    /// Takes a fresh reading of the monotonic clock.
    fn read_clock(&mut self) -> Instant;

    /// Takes a reading of the wall clock, which may jump in either direction.
    fn read_wall_clock(&mut self) -> WallTime;

    /// Returns the CPU time that the node's thread has used, if the driver measures it.
    fn read_cpu_time(&mut self) -> Option<crate::Duration> {
        None
    }

    /// Sends `frame` to the node at `address`. Frames may be lost, duplicated or reordered, never altered.
    fn send_frame(&mut self, address: &str, lane: FrameLane, frame: &[u8]);

    /// Runs `job` and later delivers its output as [`Event::JobFinished`].
    fn submit_job(&mut self, lane: JobLane, job: Job);

    /// Performs `write` like a job of [`JobLane::Log`]. That lane must be idle, so a driver may bypass it.
    fn submit_write(&mut self, write: SyncedWrite) {
        self.submit_job(JobLane::Log, write.into_job());
    }

    /// Runs `job` like one of [`JobLane::Read`]. With `may_run_inline`, the event loop may run it, and then returns its output at once
    /// if it needs no device read.
    fn run_scan_job(&mut self, job: Box<dyn ScanJob>, _may_run_inline: bool) -> Option<JobOutput> {
        self.submit_job(JobLane::Read, job.into_job());
        None
    }

    /// Calls [`crate::storage::Engine::record_backlog`].
    fn record_engine_backlog(&mut self) {}

    /// Calls [`crate::storage::Engine::get_damage`].
    fn get_engine_damage(&mut self) -> Option<StorageError> {
        None
    }

    /// Returns the latest measurement of the disk.
    fn get_disk_space(&mut self) -> DiskSpace {
        DiskSpace::default()
    }

    /// Writes a prefix of `bytes` and returns its length. A short write is followed by
    /// [`Event::ClientWritable`] or [`Event::ClientClosed`].
    fn write_client(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize;

    /// Returns whether `connection` was accepted at the server's second client port.
    fn is_replica_port(&mut self, _connection: ConnectionId) -> bool {
        false
    }

    /// Returns whether bytes of `connection` have arrived that no [`Event::ClientData`] has delivered yet. While
    /// another thread reads the connection, it is true even if that finds nothing.
    fn has_unread_input(&self, _connection: ConnectionId) -> bool {
        false
    }

    /// Returns whether the driver knows of input on any connection that it has not delivered, so that a turn without input does not
    /// show that the sockets are empty.
    fn has_pending_input(&self) -> bool {
        false
    }

    /// While connections wait to be accepted, returns a time from which delivered bytes may have arrived after the end of their
    /// input. The [`Event::ClientInputEnding`] of such a connection precedes its [`Event::ClientConnected`].
    fn get_accept_backlog_start(&self) -> Option<Instant> {
        None
    }

    /// Returns whether the client's kernel has not acknowledged all bytes written to `connection`. An exit can destroy those.
    fn has_undelivered_output(&self, _connection: ConnectionId) -> bool {
        false
    }

    /// Returns how many of the bytes written to `connection` the client's kernel has not acknowledged, or more. Returns `None` if that
    /// is unknown at the moment, and after a failure.
    fn count_unacknowledged_bytes(&self, _connection: ConnectionId) -> Option<usize> {
        Some(0)
    }

    /// Stops or resumes the delivery of [`Event::ClientData`] for `connection`.
    fn set_client_paused(&mut self, connection: ConnectionId, is_paused: bool);

    /// Returns whether the end of the input of `connection` has arrived, possibly behind bytes that are still unread.
    fn has_received_input_end(&self, _connection: ConnectionId) -> bool {
        false
    }

    /// Closes `connection` after the bytes already written. No further event names it.
    fn close_client(&mut self, connection: ConnectionId);

    /// Counts a rare event. The runtime exports the count; the simulator uses it as a coverage probe.
    fn count_event(&mut self, name: &'static str);

    /// Ends the node after this turn, with a message if it failed.
    fn stop_node(&mut self, result: Result<(), String>);
}

/// A server or a manager.
pub trait Node {
    /// Processes one event.
    fn handle_event(&mut self, host: &mut dyn Host, event: Event<'_>);

    /// Runs due timers, flushes batched output, and returns the time by which the next turn must start.
    fn finish_turn(&mut self, host: &mut dyn Host) -> Instant;
}
