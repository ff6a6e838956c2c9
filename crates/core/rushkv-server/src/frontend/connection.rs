//! The state of one client connection, and its limits.

use rushkv_resp::RequestParser;
use rushkv_resp::limits::{MAX_REQUEST_BYTES, MAX_VALUE_BYTES};
use rushkv_session::{ResendRisk, Session, get_max_request_bytes, may_repeat_slow_pipeline};
use rushkv_types::Instant;

use crate::admission::scheduler::ConnectionSchedule;
use crate::compat::abandoned_pops::PopState;
use crate::compat::input_ages::InputAges;
use crate::compat::keyspace_scope::Assignment;
use crate::compat::reply_timeouts::ReplyTimes;
use crate::compat::write_deadlines::ConnectionClock;
use crate::executor::tasks::Task;
use crate::forwarding::pipelines::Pipelines;
use crate::forwarding::tunnel::Tunnel;
use crate::frontend::clients::LARGE_TRANSFER_BYTES;
use crate::frontend::memory::{Admission, AdmissionWait, Charge, Progress};
use crate::frontend::parsing_jobs::ParsedFrames;
use crate::frontend::reply_queue::{ReplyIndex, ReplyQueue};
use crate::frontend::transaction::WatchState;

/// The size of parked requests at which a connection gets backpressure.
const MAX_PARKED_BYTES: usize = 8 << 20;
/// The sizes of parked requests from which a native connection refuses to hold a further large or small call. They
/// differ by more than the largest value, and are below the size at which the connection pauses.
const LARGE_CALL_HOLD_BYTES: usize = 4 << 20;
const SMALL_CALL_HOLD_BYTES: usize = 14 << 20;

/// The limits that currently apply to every connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ConnectionLimits {
    pub output_bytes: usize,
    pub waiting_requests: usize,
}

/// Who the client is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Identity {
    /// The server has users, and the client has not authenticated.
    #[default]
    Unauthenticated,
    /// The server has no users.
    Unrestricted,
    /// The index of a user in the settings.
    User(usize),
}

/// A reason, other than a limit, for which a connection executes no further request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Barrier {
    #[default]
    None,
    /// Execution resumes when every earlier request has its reply.
    EarlierReplies,
    /// The same, behind a command that may block.
    BlockingCommand,
    /// Execution resumes when the server has its first map, or has stopped waiting for it.
    FirstMap,
    /// Execution resumes when a job has parsed the next request.
    Parsing,
    /// The connection closes when its replies have been sent.
    Closing,
}

/// What CLIENT LIST shows besides the session.
#[derive(Debug, Default)]
pub(crate) struct ClientDescription {
    pub address: String,
    pub connected_at: Instant,
    /// The estimated arrival of the latest input, and the time at which it was read.
    pub last_input_at: Instant,
    pub last_read_at: Instant,
}

/// One client connection. An idle one holds no buffers.
#[derive(Default)]
pub(crate) struct Connection {
    pub parser: RequestParser,
    /// Received bytes that could not be executed on arrival.
    pub input: Vec<u8>,
    /// The length of the prefix of `input` that has been executed.
    pub input_offset: usize,
    /// Whether `input` may hold complete requests, as opposed to a part of one.
    pub has_backlog: bool,
    /// The next request, if a job has parsed it.
    pub parsed_frames: Option<Box<ParsedFrames>>,
    pub schedule: ConnectionSchedule,
    pub admission: Admission,
    pub admission_wait: AdmissionWait,
    pub output: ReplyQueue,
    pub session: Session<WatchState>,
    /// Whether the connection carries frames of the native protocol.
    pub is_native: bool,
    /// Whether the connection has subscribed to the members of all partitions.
    pub receives_members: bool,
    pub identity: Identity,
    pub barrier: Barrier,
    /// The number of transactions that have sent WATCH.
    pub watch_count: u64,
    /// Whether a transaction without keys has been checked for a lost watch.
    pub has_checked_watches: bool,
    pub task: Option<Box<Task>>,
    /// The number and the size of the requests that have been parsed and wait to be executed.
    pub parked_count: usize,
    pub parked_bytes: usize,
    /// Whether input has waited for the limit of those since there last were none.
    pub is_bulk_load: bool,
    /// The memory of the replies that wait for a commit.
    pub uncommitted_reply_bytes: usize,
    /// The same for a confirmation.
    pub held_reply_bytes: usize,
    /// The part of `uncommitted_reply_bytes` in stalled partitions, on a native connection. It holds only the writes of those partitions.
    pub stalled_reply_bytes: usize,
    /// Whether a parked request waits for this connection's output to drain.
    pub has_output_waiters: bool,
    /// Whether the driver refused bytes and has not yet reported the connection as writable.
    pub is_write_blocked: bool,
    /// The time at which the driver last reported the connection as writable.
    pub unblocked_at: Option<Instant>,
    pub is_paused: bool,
    /// Whether the client will send nothing more. The connection closes after its last reply.
    pub has_input_ended: bool,
    /// Whether the end of the input has ended a blocking command. The writes behind that were meant to follow its reply.
    pub refuses_writes: bool,
    /// Whether the driver has dropped the socket. The input has then ended, and replies are discarded.
    pub is_reset: bool,
    /// The ages of the bytes of `input` from `input_offset` on.
    pub input_ages: InputAges,
    /// Whether the connection has executed nothing for so long that the server reads ahead.
    pub is_stalled: bool,
    /// Whether the connection is paused behind a blocking command, so that the end of its input would go unnoticed.
    pub is_input_end_hidden: bool,
    /// The time since which the connection has not been authenticated, if it is not.
    pub unauthenticated_since: Option<Instant>,
    /// Whether the connection is in the list of connections to flush.
    pub is_dirty: bool,
    /// The connection's share of the total memory, as of its last flush.
    pub charge: Charge,
    pub progress: Progress,
    /// Held while the pub/sub hub has replies for the connection.
    pub hub_reservation: Option<ReplyIndex>,
    /// Whether the connection is the link of a hub.
    pub is_pubsub_link: bool,
    /// The size of the pub/sub messages in `output`.
    pub unsent_message_bytes: usize,
    pub pops: PopState,
    pub clock: ConnectionClock,
    pub resend_risk: ResendRisk,
    pub reply_times: ReplyTimes,
    /// The primaries in the last reply to `CLUSTER NODES`.
    pub listed_assignment: Option<Assignment>,
    pub pipelines: Pipelines,
    /// Present if the client is another server, so that the driver does not know the connection.
    pub tunnel: Option<Box<Tunnel>>,
    pub description: ClientDescription,
}

impl Connection {
    /// Returns whether the next request in the input may be executed.
    #[inline]
    pub(crate) fn can_execute(&self, limits: ConnectionLimits) -> bool {
        let reservation_count = self.output.get_reservation_count();
        let is_barrier_open = match self.barrier {
            Barrier::None => true,
            Barrier::EarlierReplies | Barrier::BlockingCommand => reservation_count == 0,
            Barrier::FirstMap | Barrier::Parsing | Barrier::Closing => false,
        };
        // A native connection refuses calls for stalled partitions before it pauses at twice the limit.
        // Stalled partitions therefore never pause it.
        let factor = if self.is_native { 2 } else { 1 };
        is_barrier_open
            && self.get_reply_bytes() < limits.output_bytes
            && reservation_count < limits.waiting_requests
            && self.parked_count < factor * limits.waiting_requests
            && self.parked_bytes < factor * MAX_PARKED_BYTES
    }

    /// Returns whether the pipeline may take any time while it advances. That of go-redis has one timeout, unless it is a bulk load.
    pub(crate) fn check_unlimited_pipeline(&mut self, limits: ConnectionLimits) -> bool {
        self.is_bulk_load |= self.has_backlog
            && (self.parked_count >= limits.waiting_requests || self.parked_bytes >= MAX_PARKED_BYTES);
        self.is_bulk_load || !may_repeat_slow_pipeline(&self.session.library_name)
    }

    /// Adds received bytes to `input`.
    #[inline]
    pub(crate) fn append_input(&mut self, bytes: &[u8]) {
        // A request that outgrows the largest value is copied once, instead of at every doubling.
        if self.input.len() >= MAX_VALUE_BYTES && self.input.len() + bytes.len() > self.input.capacity() {
            self.input.reserve(MAX_REQUEST_BYTES - MAX_VALUE_BYTES);
        }
        self.input.extend_from_slice(bytes);
    }

    /// Returns whether a native call that has to be held should be refused instead.
    pub(crate) fn is_hold_queue_full(&self, limits: ConnectionLimits, call_bytes: usize) -> bool {
        let max_bytes =
            if call_bytes >= LARGE_TRANSFER_BYTES { LARGE_CALL_HOLD_BYTES } else { SMALL_CALL_HOLD_BYTES };
        self.is_native && (self.parked_count >= limits.waiting_requests || self.parked_bytes >= max_bytes)
    }

    /// Returns the size of all replies that exist and have not been sent, without [`Self::stalled_reply_bytes`].
    #[inline]
    pub(crate) fn get_reply_bytes(&self) -> usize {
        self.output.get_sendable_bytes()
            + self.output.get_delayed_bytes()
            + self.uncommitted_reply_bytes
            + self.held_reply_bytes
            - self.stalled_reply_bytes
    }

    /// Returns the memory that the connection holds beside its requests and replies. Subscriptions have their own limit.
    pub(crate) fn get_state_bytes(&self) -> usize {
        self.pipelines.get_memory_bytes() + self.session.get_memory_bytes()
            - self.session.subscriber.map_or(0, |subscriber| subscriber.status.subscription_bytes)
            + self
                .session
                .transaction
                .as_ref()
                .map_or(0, |transaction| transaction.watch_state.get_memory_bytes())
            + self.task.as_ref().map_or(0, |task| task.get_memory_bytes())
    }

    /// Sets the identity, and the request size limit that goes with it.
    pub(crate) fn set_identity(&mut self, identity: Identity) {
        self.identity = identity;
        self.parser = RequestParser::new(get_max_request_bytes(identity != Identity::Unauthenticated));
    }
}
