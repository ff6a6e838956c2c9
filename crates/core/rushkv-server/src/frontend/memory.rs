//! The admission of requests and replies to the memory that all client connections share.
//!
//! Memory is reserved before it is used: for a large request before the rest of it is read, and for a large reply before its
//! request takes effect. Below half of the limit, everything is admitted. Above, transfers wait in turn, and those in progress
//! take at most a further eighth. So they advance even if the waiting ones hold most of the memory.
//!
//! A connection is closed only if it holds memory that others wait for, and its client does not advance.

use std::collections::VecDeque;

use rushkv_resp::limits::MAX_REQUEST_BYTES;
use rushkv_resp::native::peek_frame_size;
use rushkv_session::{ConnectionMemory, MEMORY_WAIT_TIMEOUT, Pressure};
use rushkv_types::driver::{CLIENT_READ_BYTES, ConnectionId, Host};
use rushkv_types::{Duration, Instant};

use crate::frontend::clients::{Clients, LARGE_TRANSFER_BYTES};
use crate::frontend::connection::{Barrier, Connection};

/// The size from which a reply needs spare memory while three quarters of the limit are in use.
const LOW_MEMORY_REPLY_BYTES: usize = 4 << 10;
/// The factor by which a grant grows when its request turns out to be larger.
const GRANT_GROWTH_FACTOR: usize = 4;
/// The input and output that count as progress. A client cannot keep its memory with single bytes.
const MIN_PROGRESS_BYTES: usize = 4 << 10;
/// Replaces [`MEMORY_WAIT_TIMEOUT`] for a connection whose close would discard the reply of a write, or whose client cannot send.
const LONG_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The interval at which waiting transfers look for stalled connections, after [`MEMORY_WAIT_TIMEOUT`].
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Whether a connection may receive the rest of a large request or transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Admission {
    /// No large request is arriving.
    #[default]
    Unneeded,
    /// The connection is paused until it can be granted this size.
    Waiting(usize),
    /// The connection is charged for a request of this size, and receives up to that.
    Granted(usize),
}

/// The memory of one connection, or the sum over all.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Charge {
    pub total_bytes: usize,
    /// The part of admitted requests that have not executed.
    request_bytes: usize,
    /// The part of replies that have not been sent.
    reply_bytes: usize,
}

/// When a client last sent or received [`MIN_PROGRESS_BYTES`], or got a grant.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Progress {
    advanced_at: Instant,
    byte_count: usize,
}

impl Progress {
    #[inline]
    pub(crate) fn record_transfer(&mut self, byte_count: usize, now: Instant) {
        self.byte_count += byte_count;
        if self.byte_count >= MIN_PROGRESS_BYTES {
            self.restart_timeout(now);
        }
    }

    #[inline]
    fn restart_timeout(&mut self, now: Instant) {
        *self = Self { advanced_at: now, byte_count: 0 };
    }
}

/// The charges of all connections, and the transfers that wait for memory.
pub(crate) struct ClientMemory {
    pub total: ConnectionMemory,
    request_bytes: usize,
    reply_bytes: usize,
    /// The connections in [`Admission::Waiting`], in the order of their admission.
    admission_queue: VecDeque<ConnectionId>,
    /// When to close stalled connections, if transfers are waiting for memory.
    pub stall_deadline: Instant,
    /// Whether requests hold so much memory that only connections with a grant are read.
    pub is_input_paused: bool,
}

impl ClientMemory {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self {
            total: ConnectionMemory::new(limit_bytes),
            request_bytes: 0,
            reply_bytes: 0,
            admission_queue: VecDeque::new(),
            stall_deadline: Instant::NEVER,
            is_input_paused: false,
        }
    }

    #[inline]
    pub(crate) fn replace_charge(&mut self, old: Charge, new: Charge) {
        self.total = self.total.replace_charge(old.total_bytes, new.total_bytes);
        self.request_bytes = self.request_bytes - old.request_bytes + new.request_bytes;
        self.reply_bytes = self.reply_bytes - old.reply_bytes + new.reply_bytes;
    }

    /// Returns the memory that admitted transfers may take under [`Pressure::High`].
    fn get_reserve_bytes(&self) -> usize {
        self.total.get_limit_bytes() / 8
    }

    fn can_admit_request(&self) -> bool {
        self.total.get_pressure() < Pressure::High
            || self.request_bytes + self.reply_bytes < self.get_reserve_bytes()
    }

    /// Returns the size from which a reply must wait, or `None` if none must. No flush has counted `uncharged_bytes` of replies yet.
    #[inline]
    pub(crate) fn find_reply_limit(&self, uncharged_bytes: usize) -> Option<usize> {
        let total = self.total.replace_charge(0, uncharged_bytes);
        (total.get_pressure() == Pressure::High
            && self.reply_bytes + uncharged_bytes >= self.get_reserve_bytes())
        .then(|| if total.get_spare_bytes(3, 4) == 0 { LOW_MEMORY_REPLY_BYTES } else { LARGE_TRANSFER_BYTES })
    }

    /// Grants or queues the request that is arriving on the connection `id`, if it is large.
    #[inline]
    pub(crate) fn update_admission(&mut self, id: ConnectionId, connection: &mut Connection, now: Instant) {
        let needed_bytes = connection.get_incomplete_bytes();
        match connection.admission {
            _ if needed_bytes <= CLIENT_READ_BYTES => connection.admission = Admission::Unneeded,
            // The buffered input executes first, and is not read further until then.
            _ if connection.has_backlog => {}
            Admission::Waiting(_) => {}
            Admission::Granted(granted_bytes) if needed_bytes <= granted_bytes => {}
            // A request that holds memory precedes those that hold none.
            Admission::Granted(granted_bytes) => {
                let grown_bytes = MAX_REQUEST_BYTES.min(GRANT_GROWTH_FACTOR * granted_bytes);
                connection.admission = Admission::Waiting(grown_bytes.max(needed_bytes + CLIENT_READ_BYTES));
                self.admission_queue.push_front(id);
            }
            Admission::Unneeded if self.admission_queue.is_empty() && self.can_admit_request() => {
                connection.grant_input(needed_bytes + CLIENT_READ_BYTES, now)
            }
            Admission::Unneeded => {
                connection.admission = Admission::Waiting(needed_bytes + CLIENT_READ_BYTES);
                self.admission_queue.push_back(id);
            }
        }
    }
}

impl Connection {
    /// Returns the size that the open transaction and the unexecuted input are known to reach.
    #[inline]
    fn get_incomplete_bytes(&self) -> usize {
        let input = &self.input[self.input_offset..];
        let declared_bytes = match self.is_native {
            _ if input.is_empty() || self.has_backlog => 0,
            true => peek_frame_size(input).unwrap_or(0).min(MAX_REQUEST_BYTES),
            false => self.parser.get_expected_bytes(),
        };
        self.get_queued_bytes() + input.len().max(declared_bytes)
    }

    #[inline]
    fn get_queued_bytes(&self) -> usize {
        if self.session.is_queuing() { self.session.get_memory_bytes() } else { 0 }
    }

    fn grant_input(&mut self, granted_bytes: usize, now: Instant) {
        self.progress.restart_timeout(now);
        self.admission = Admission::Granted(granted_bytes);
        // Growing by doubling would copy a large value, and fault in its pages, twice.
        self.input.reserve(granted_bytes.saturating_sub(self.get_queued_bytes() + self.input.len()));
    }

    /// Returns the memory that the connection holds or has been granted.
    #[inline]
    pub(crate) fn compute_charge(&self) -> Charge {
        let (granted_bytes, unused_bytes) = match self.admission {
            Admission::Granted(bytes) => {
                (bytes, bytes.saturating_sub(self.input.len() + self.get_queued_bytes()))
            }
            _ => (0, 0),
        };
        let reply_bytes =
            self.output.get_memory_bytes() + self.uncommitted_reply_bytes + self.held_reply_bytes;
        let has_replies = self.output.get_sendable_bytes() + self.output.get_reservation_count() > 0;
        let request_bytes = granted_bytes + self.parked_bytes;
        Charge {
            // Capacity that has never been written is not resident, so the input counts by its length.
            total_bytes: self.input.len()
                + unused_bytes
                + self.parked_bytes
                + reply_bytes
                + self.get_state_bytes(),
            request_bytes,
            reply_bytes: if has_replies || self.is_native { reply_bytes } else { 0 },
        }
    }

    /// Returns whether the memory of the connection is freed without an action of its client. A blocked command has no such end.
    fn is_waiting_for_server(&self) -> bool {
        let has_requests = self.parked_count + self.output.get_reservation_count() > 0 || self.has_backlog;
        !self.is_write_blocked
            && (matches!(self.admission, Admission::Waiting(_))
                || self.uncommitted_reply_bytes + self.held_reply_bytes + self.output.get_sendable_bytes()
                    > 0
                || has_requests && self.barrier != Barrier::BlockingCommand)
    }

    fn has_undelivered_write(&self) -> bool {
        self.resend_risk.has_write() && self.get_reply_bytes() + self.stalled_reply_bytes > 0
    }

    fn has_stalled_client(&self, now: Instant) -> bool {
        let is_protected = self.has_undelivered_write() || self.is_paused && !self.has_backlog;
        let timeout = if is_protected { LONG_STALL_TIMEOUT } else { MEMORY_WAIT_TIMEOUT };
        !self.is_waiting_for_server() && now - self.progress.advanced_at >= timeout
    }

    /// Returns whether the connection can grow without an admission, and a close would discard no reply of a write and no message.
    fn has_unadmitted_memory(&self) -> bool {
        (self.is_write_blocked || self.task.is_some() || self.barrier == Barrier::BlockingCommand)
            && !self.has_undelivered_write()
            && !self.is_pubsub_link
    }
}

impl Clients {
    /// Passes the memory that a flush has freed to the requests that wait for it, and enforces the limit.
    pub(crate) fn admit_large_requests(
        &mut self,
        host: &mut dyn Host,
        now: Instant,
        has_waiting_replies: bool,
    ) {
        while self.memory.total.is_exceeded()
            && let Some(&(_, id)) = self.list_by_charge(Connection::has_unadmitted_memory).last()
        {
            self.evict_connection(host, id);
        }
        if now >= self.memory.stall_deadline {
            self.memory.stall_deadline = now + STALL_CHECK_INTERVAL;
            self.close_stalled_connections(host, now);
        }
        while self.memory.can_admit_request()
            && let Some(id) = self.memory.admission_queue.pop_front()
        {
            if let Some((connection, _)) = self.get_scheduled_connection(id)
                && let Admission::Waiting(bytes) = connection.admission
            {
                connection.grant_input(bytes, now);
                self.apply_input_limits(host, id, now);
            }
        }
        self.update_input_pause(host, now);
        self.memory.stall_deadline = match self.has_waiting_transfers(has_waiting_replies) {
            true => self.memory.stall_deadline.min(now + MEMORY_WAIT_TIMEOUT),
            false => Instant::NEVER,
        };
    }

    fn has_waiting_transfers(&self, has_waiting_replies: bool) -> bool {
        let memory = &self.memory;
        !memory.admission_queue.is_empty()
            || memory.is_input_paused
            || memory.total.is_exceeded()
            || has_waiting_replies && memory.find_reply_limit(0).is_some()
    }

    /// Stops reading once all but the replies take 3/4 of the limit, until they take 5/8. Each connection could otherwise add a read.
    fn update_input_pause(&mut self, host: &mut dyn Host, now: Instant) {
        let memory = &mut self.memory;
        let max_eighths = if memory.is_input_paused { 5 } else { 6 };
        let is_input_paused =
            memory.total.replace_charge(memory.reply_bytes, 0).get_spare_bytes(max_eighths, 8) == 0;
        if is_input_paused != std::mem::replace(&mut memory.is_input_paused, is_input_paused) {
            let mut ids: Vec<_> = self.iter_connections().map(|(id, _)| id).collect();
            ids.sort_unstable();
            ids.into_iter().for_each(|id| self.apply_input_limits(host, id, now));
        }
    }

    /// Closes the largest connections with a stalled client, while memory is short and those hold half of the reserve.
    #[cold]
    fn close_stalled_connections(&mut self, host: &mut dyn Host, now: Instant) {
        let mut stalled = self.list_by_charge(|connection| connection.has_stalled_client(now));
        let mut stalled_bytes: usize = stalled.iter().map(|(bytes, _)| bytes).sum();
        while !self.has_spare_memory()
            && stalled_bytes >= self.memory.get_reserve_bytes() / 2
            && let Some((bytes, id)) = stalled.pop()
        {
            stalled_bytes -= bytes;
            self.evict_connection(host, id);
        }
    }

    /// Returns the charge and the id of each connection that `is_selected` accepts, the largest last.
    #[cold]
    fn list_by_charge(&self, is_selected: impl Fn(&Connection) -> bool) -> Vec<(usize, ConnectionId)> {
        let selected = self.iter_connections().filter(|(_, connection)| is_selected(connection));
        let mut charges: Vec<_> =
            selected.map(|(id, connection)| (connection.charge.total_bytes, id)).collect();
        charges.sort_unstable();
        charges
    }

    #[cold]
    fn evict_connection(&mut self, host: &mut dyn Host, id: ConnectionId) {
        let connection = self.get_connection(id).expect("the id was just listed");
        tracing::warn!(
            client = connection.description.address,
            connection_bytes = connection.charge.total_bytes,
            limit_bytes = self.memory.total.get_limit_bytes(),
            "client buffers are exhausted; closing a connection that does not free its memory"
        );
        host.count_event("server_connection_evicted");
        self.close_connection(host, id);
    }
}
