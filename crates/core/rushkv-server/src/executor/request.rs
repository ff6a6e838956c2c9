//! A request for one partition, in its borrowed and its parked form.

use std::ops::Range;

use rushkv_commands::{Command, RequestBody, SharedBuffer, Watch, resolve_command};
use rushkv_replication::{Arrival, SizeClass};
use rushkv_resp::limits::{LimitError, MAX_REQUEST_BYTES, check_limit};
use rushkv_resp::native::{Batch, Envelope, ReadMode, Tag};
use rushkv_resp::{Protocol, peek_request, split_arguments};
pub(crate) use rushkv_session::{merge_slots, visit_commands};
use rushkv_store::Ticket;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Instant, PartitionId, Slot, Version};

use crate::admin::monitoring::RequestTiming;
use crate::compat::reply_timeouts::ReplyTimeouts;
use crate::executor::blocking::BlockingOrder;
use crate::forwarding::pipelines::PipelinePosition;
use crate::frontend::clients::Clients;
use crate::frontend::reply_queue::ReplyIndex;

/// Where within its connection a reply goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Destination {
    /// After all earlier replies. Valid only until the connection's next request is parsed.
    Next,
    Reserved(ReplyIndex),
    /// The return with this id. See [`crate::compat::undelivered_items`].
    Return(u64),
    /// The relay of published messages to the channels of this slot.
    Relay(Slot),
    /// The timely deletion of an expired key.
    Expiry,
    /// A native reply frame.
    Tag(Tag),
    /// The connection's [`crate::executor::tasks::Task`].
    Task,
    /// The server that has sent the request with this id. See [`crate::compat::forwarded_scans`].
    Peer(u64),
}

/// How a request depends on the watches of its RESP connection. A client library that repeats it on another server
/// would continue the transaction there without them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WatchRole {
    None,
    /// A command for the watched partition, between WATCH and EXEC. A backup may answer it. Otherwise it is refused
    /// with an error that no library retries.
    Command,
    /// An EXEC with watches, which replies with null instead of an error that libraries retry.
    Exec(Protocol),
}

/// The receiver of a reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    pub connection: ConnectionId,
    pub destination: Destination,
    /// Present for a command or a transaction with keys. Its reply ends the measurement.
    pub timing: Option<RequestTiming>,
    /// The adjusted time from which the request is a late write. See [`crate::compat::late_writes`].
    pub late_at: Instant,
    /// Whether the client accepts the answer of a backup, and the request was sent to one.
    pub read_mode: ReadMode,
    pub watch_role: WatchRole,
    /// Present for a RESP request with keys.
    pub pipeline_position: Option<PipelinePosition>,
}

impl Origin {
    /// Returns the origin of the RESP request that is being executed.
    pub(crate) fn new_ordered(connection: ConnectionId) -> Self {
        Self {
            connection,
            destination: Destination::Next,
            timing: None,
            late_at: Instant::NEVER,
            read_mode: ReadMode::Primary,
            watch_role: WatchRole::None,
            pipeline_position: None,
        }
    }

    /// Returns whether the request must take effect after the earlier ones of its connection and partition.
    #[inline]
    pub(crate) fn is_ordered(self) -> bool {
        !matches!(
            self.destination,
            Destination::Tag(_)
                | Destination::Return(_)
                | Destination::Relay(_)
                | Destination::Expiry
                | Destination::Peer(_)
        )
    }
}

/// What a request does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Command,
    /// The version is [`rushkv_commands::Watch::partition_version`].
    Transaction(Version),
    Batch(Batch),
    CountKeys,
    Clear,
    /// One step from this cursor. The request's command is a SCAN, whose own cursor is ignored.
    ScanKeys(u64),
    Verify,
    GetCommitVersion,
    /// The same with the version offset, for [`rushkv_commands::Watch::partition_version`].
    GetWatchVersion,
    /// See [`crate::retention::transfer`].
    Transfer,
    /// See [`crate::Server::submit_watch_check`].
    CheckWatches,
    /// The snapshot must hold at least this version.
    OpenExport(Version),
}

/// The part of a request that borrows nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RequestHeader {
    pub origin: Origin,
    pub operation: Operation,
    pub partition: PartitionId,
    pub slot: Slot,
    pub protocol: Protocol,
    pub envelope: Option<Envelope>,
    pub received_at: Instant,
    /// The adjusted time from which the write does not start if its input has ended. See [`crate::compat::late_writes`].
    pub start_deadline: Instant,
    /// The same if its connection has been reset. It is at most `start_deadline`.
    pub reset_deadline: Instant,
    /// The adjusted time from which a native client may have reported the write as uncertain. See [`crate::compat::write_deadlines`].
    pub write_deadline: Instant,
    /// The time that the lease or a confirmation must cover: the receipt, or the timeout of a blocking command.
    pub ready_at: Arrival,
    /// The load that the previous attempt waited for.
    pub ticket: Option<Ticket>,
    /// The request has passed the queue of [`crate::admission::long_requests`].
    pub has_passed_long_queue: bool,
    /// The request has been woken by a write, and the writes of its slot wait for it. See [`crate::executor::blocking`].
    pub has_precedence: bool,
    /// Whether the feature version had receipts when the current execution began. See [`crate::compat::pop_receipts`].
    pub permits_receipt: bool,
}

impl RequestHeader {
    /// Returns whether the request is long, and continues an attempt whose work a wait for anything else would discard.
    #[inline]
    pub(crate) fn has_long_work(&self) -> bool {
        self.has_passed_long_queue && self.ticket.is_some()
    }
}

/// A validated and authorized request.
pub(crate) struct Request<'a> {
    pub header: RequestHeader,
    /// The encoding of [`rushkv_resp::native::Watches`].
    pub watches: &'a [u8],
    /// The concatenated RESP arrays.
    pub frames: &'a [u8],
    /// The commands in `frames`.
    pub commands: &'a [Command<'a>],
    /// The buffer that holds `frames`, if they are too large to be copied.
    pub buffer: Option<&'a SharedBuffer>,
}

impl<'a> Request<'a> {
    /// Returns the class in which a write is paced for a learner. The size of a long request does not predict its output.
    #[inline]
    pub(crate) fn get_size_class(&self) -> SizeClass {
        match self.header.has_passed_long_queue {
            true => SizeClass::LARGEST,
            false => SizeClass::from_request_bytes(self.frames.len()),
        }
    }

    /// Returns the body of a command, a transaction with `watches`, or a batch.
    #[inline]
    pub(crate) fn get_body(&self, watches: &'a [Watch<'a>]) -> RequestBody<'a> {
        match self.header.operation {
            Operation::Transaction(_) => RequestBody::Transaction { commands: self.commands, watches },
            Operation::Batch(batch) => RequestBody::Batch(self.commands, batch),
            _ => RequestBody::Command(self.commands[0]),
        }
    }

    /// Returns whether the request is a blocking command outside a transaction.
    #[inline]
    pub(crate) fn can_block(&self) -> bool {
        self.header.operation == Operation::Command && self.commands[0].get_blocking_condition().is_some()
    }

    /// Returns whether the request would change the data again if its library repeated it.
    #[inline]
    pub(crate) fn is_unrepeatable(&self) -> bool {
        self.header.operation == Operation::Clear
            || self.commands.iter().any(|command| command.is_write() && !command.is_once())
    }

    pub(crate) fn is_write(&self) -> bool {
        self.commands.iter().any(|command| command.is_write())
    }
}

/// The writes of all connections with this much parked memory have equal priority.
const BULK_BACKLOG_BYTES: usize = 512 << 10;
/// See [`ParkedRequest::is_reusable`].
const MAX_REUSED_BYTES: usize = 512;

/// A copy of a request that waits.
pub(crate) struct ParkedRequest {
    pub header: RequestHeader,
    /// The start of the hold timeout: the time at which the request left the long queue, or else arrived, plus the
    /// durations of [`Self::reduce_age`].
    pub held_since: Instant,
    /// The time of the request's latest fragment, grant of memory or wait for output, or else `held_since`.
    pub progressed_at: Instant,
    /// The end of the request's latest wait for output, or else its arrival.
    pub output_ready_at: Instant,
    /// The time since which a RESP request has waited only for turn budget or for its connection's output.
    pub ready_since: Option<Instant>,
    /// The sum of the durations of [`Self::reduce_age`].
    excluded_duration: Duration,
    /// Whether the request has been executed, in a pipeline that may take any time.
    pub restarts_successor: bool,
    /// See [`Self::yield_to_lighter_connections`].
    yield_duration: Duration,
    pub is_write: bool,
    pub has_script: bool,
    /// The position among the blocked requests, once the request has blocked.
    pub blocking_order: Option<BlockingOrder>,
    /// See [`Request::compute_index_bytes`].
    index_bytes: Option<usize>,
    watch_bytes: usize,
    /// The watches, followed by the frames unless those are shared.
    bytes: Vec<u8>,
    shared_frames: Option<Box<(SharedBuffer, Range<usize>)>>,
    /// Replaces the frames once a blocked `XREAD` has fixed its ids.
    pub resolved_frame: Option<Box<[u8]>>,
}

impl ParkedRequest {
    /// Copies `request`, into the buffer of `former` if there is one.
    #[inline]
    pub(crate) fn new(request: &Request<'_>, former: Option<&mut Self>) -> Self {
        let shared_frames = request
            .buffer
            .and_then(|buffer| Some(Box::new((buffer.clone(), buffer.find_range(request.frames)?))));
        let frames = if shared_frames.is_some() { &[] } else { request.frames };
        let mut bytes = former.map(|former| std::mem::take(&mut former.bytes)).unwrap_or_default();
        bytes.clear();
        bytes.reserve_exact(request.watches.len() + frames.len());
        bytes.extend_from_slice(request.watches);
        bytes.extend_from_slice(frames);
        Self {
            header: request.header,
            held_since: request.header.received_at,
            progressed_at: request.header.received_at,
            output_ready_at: request.header.received_at,
            ready_since: None,
            excluded_duration: Duration::ZERO,
            restarts_successor: false,
            yield_duration: Duration::ZERO,
            is_write: request.is_write(),
            has_script: request.commands.iter().any(|command| command.get_script_command().is_some()),
            blocking_order: None,
            index_bytes: request.compute_index_bytes(),
            watch_bytes: request.watches.len(),
            bytes,
            shared_frames,
            resolved_frame: None,
        }
    }

    /// Returns whether the request owns so little memory that a later one may reuse it without a charge.
    #[inline]
    pub(crate) fn is_reusable(&self) -> bool {
        self.bytes.capacity() <= MAX_REUSED_BYTES
            && self.shared_frames.is_none()
            && self.resolved_frame.is_none()
    }

    /// Returns the first argument of the first command, which is usually its key.
    #[inline]
    pub(crate) fn peek_key(&self) -> Option<&[u8]> {
        peek_request(&self.bytes[self.watch_bytes..]).map(|([_, key], _)| key)
    }

    /// Excludes `duration` from the hold timeout, and from the age that makes a write late.
    pub(crate) fn reduce_age(&mut self, duration: Duration) {
        self.excluded_duration += duration;
        self.held_since += duration;
        self.progressed_at = self.progressed_at.max(self.held_since);
        self.header.start_deadline += duration;
        self.header.origin.late_at += duration;
    }

    /// Makes the request the first of its connection and partition at `now`. It is then no older than `predecessor`.
    pub(crate) fn succeed_request(&mut self, predecessor: &Self, now: Instant) {
        self.reduce_age(
            predecessor.header.received_at + predecessor.excluded_duration - self.header.received_at,
        );
        self.ready_since = Some(now);
        // The pipelines then take turns in the queues of writes, and none reaches the hold timeout while it advances.
        if predecessor.restarts_successor {
            (self.held_since, self.progressed_at) = (now, now);
        }
    }

    /// Lets later writes pass this one, the longer the more of its connection's requests already wait. A client that
    /// writes little then does not wait for the backlog of a bulk load, which still advances within `reply_timeout`.
    pub(crate) fn yield_to_lighter_connections(&mut self, parked_bytes: usize, reply_timeout: Duration) {
        let max_delay = reply_timeout / 2;
        self.yield_duration =
            max_delay * parked_bytes.min(BULK_BACKLOG_BYTES) as u32 / BULK_BACKLOG_BYTES as u32;
    }

    /// Returns the sort key among the writes that wait for capacity.
    pub(crate) fn get_write_order(&self) -> Instant {
        self.held_since + self.yield_duration
    }

    /// Returns whether the request is a blocking command outside a transaction.
    pub(crate) fn can_block(&self) -> bool {
        self.index_bytes.is_some()
    }

    /// See [`ReplyTimeouts::is_overdue`].
    #[inline]
    pub(crate) fn is_overdue(&self, timeouts: &ReplyTimeouts, clients: &Clients) -> bool {
        !self.can_block() && timeouts.is_overdue(clients, self.header.origin, self.header.received_at)
    }

    /// Checks that the keys of a blocking command fit into the client buffers once they are indexed.
    pub(crate) fn check_index_size(&self) -> Result<(), LimitError> {
        check_limit(
            "index of the keys of a blocking command",
            self.index_bytes.unwrap_or(0),
            MAX_REQUEST_BYTES,
        )
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.index_bytes.unwrap_or(0)
            + self.bytes.len()
            + self.shared_frames.as_ref().map_or(0, |shared| shared.1.len() + shared.0.get_index_bytes())
    }

    /// Calls `visit` with the borrowed form of the request.
    pub(crate) fn visit_request<T>(&self, visit: impl FnOnce(&Request<'_>) -> T) -> T {
        let (watches, frames) = self.bytes.split_at(self.watch_bytes);
        let (buffer, frames) = match self.shared_frames.as_deref() {
            _ if let Some(frame) = &self.resolved_frame => (None, &**frame),
            Some((buffer, range)) => (Some(buffer), &buffer.0[range.clone()]),
            None => (None, frames),
        };
        let visit = |commands: &[Command<'_>]| {
            visit(&Request { header: self.header, watches, frames, commands, buffer })
        };
        if let Some(commands) = buffer.and_then(SharedBuffer::get_commands) {
            return visit(commands);
        }
        // One command needs no framing, which would be a further pass over all its arguments.
        if self.header.operation == Operation::Command {
            let arguments = split_arguments(frames);
            return visit(&[resolve_command(&arguments).expect("a parked request has been validated")]);
        }
        visit_commands(frames, visit).expect("a parked request has been validated")
    }
}
