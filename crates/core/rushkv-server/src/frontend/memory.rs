//! The admission of requests and replies to the memory that all client connections share.
//!
//! Memory is reserved before it is used: for a large request before the rest of it is read, and for a large reply before its
//! request takes effect. Below half of the limit, everything is admitted. Above, a transfer may take only a fraction of the free
//! memory, so those of one size always leave room for smaller ones. Larger transfers wait in turn until those in progress hold
//! less than an eighth, so they advance even if the waiting ones hold most of the memory. A small request that has begun is
//! always read to its end.
//!
//! A connection is closed only if it holds memory that others wait for, and its client does not advance.

use std::collections::{BTreeSet, VecDeque};

use rushkv_resp::limits::MAX_REQUEST_BYTES;
use rushkv_resp::native::peek_frame_size;
use rushkv_session::{ConnectionMemory, MEMORY_WAIT_TIMEOUT, Pressure};
use rushkv_types::driver::{CLIENT_READ_BYTES, ConnectionId, Host};
use rushkv_types::{Duration, Instant};

use crate::frontend::clients::Clients;
use crate::frontend::connection::{Barrier, Connection};

/// The size below which a reply never waits.
const LOW_MEMORY_REPLY_BYTES: usize = 4 << 10;
/// The ratio of the free memory to the largest transfer that may take a part of it under [`Pressure::High`].
const FREE_MEMORY_DIVISOR: usize = 32;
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

/// The waits for memory of the arriving request. It is valid unless the admission is [`Admission::Unneeded`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AdmissionWait {
    first_started_at: Option<Instant>,
    last_started_at: Instant,
    /// The sum of the finished waits.
    duration: Duration,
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
    pub(crate) fn restart_timeout(&mut self, now: Instant) {
        *self = Self { advanced_at: now, byte_count: 0 };
    }
}

/// A request that needs a grant of `byte_count`.
#[derive(Clone, Copy, Debug)]
struct WaitingRequest {
    id: ConnectionId,
    byte_count: usize,
    is_native: bool,
}

/// Returns the size from which a transfer must not take free memory of `total`. The last eighth is left for ungranted input.
fn compute_transfer_limit(total: ConnectionMemory) -> usize {
    total.get_spare_bytes(7, 8) / FREE_MEMORY_DIVISOR
}

/// The charges of all connections, and the transfers that wait for memory.
pub(crate) struct ClientMemory {
    pub total: ConnectionMemory,
    request_bytes: usize,
    reply_bytes: usize,
    /// The connections in [`Admission::Waiting`], in the order of their arrival.
    admission_queue: VecDeque<WaitingRequest>,
    /// Includes the RESP connections that have a [`Connection::find_admission_wait_start`].
    delayed_ids: BTreeSet<ConnectionId>,
    /// When to close stalled connections, if transfers are waiting for memory.
    pub stall_deadline: Instant,
    /// Whether requests hold so much memory that no new one is read.
    is_input_paused: bool,
}

impl ClientMemory {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self {
            total: ConnectionMemory::new(limit_bytes),
            request_bytes: 0,
            reply_bytes: 0,
            admission_queue: VecDeque::new(),
            delayed_ids: BTreeSet::new(),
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

    /// Returns whether a wait for memory may be hiding the end of an input.
    pub(crate) fn has_delayed_request(&self) -> bool {
        !self.delayed_ids.is_empty()
    }

    /// Returns the memory that admitted transfers may take under [`Pressure::High`].
    fn get_reserve_bytes(&self) -> usize {
        self.total.get_limit_bytes() / 8
    }

    /// Returns whether `request` may be granted. Only the oldest waiting one may have any size.
    fn can_admit_request(&self, request: WaitingRequest, is_oldest: bool) -> bool {
        let has_reserve = self.total.get_pressure() < Pressure::High
            || self.request_bytes + self.reply_bytes < self.get_reserve_bytes();
        is_oldest && has_reserve
            || request.byte_count < compute_transfer_limit(self.total)
            // Its pause would also stop the small calls of all clients that share the connection.
            || request.is_native && request.byte_count < self.total.get_spare_bytes(3, 4)
    }

    /// Removes the oldest waiting request that may be granted.
    fn pop_admitted_request(&mut self) -> Option<WaitingRequest> {
        let mut requests = self.admission_queue.iter().enumerate();
        let index = requests.position(|(index, &request)| self.can_admit_request(request, index == 0))?;
        self.admission_queue.remove(index)
    }

    /// Returns `true` once all but the replies take the whole limit, until they take 7/8. Each connection could otherwise add a read.
    fn needs_input_pause(&self) -> bool {
        let max_eighths = if self.is_input_paused { 7 } else { 8 };
        self.total.replace_charge(self.reply_bytes, 0).get_spare_bytes(max_eighths, 8) == 0
    }

    /// Returns whether `connection` must not be read until memory is freed.
    #[inline]
    pub(crate) fn must_pause_input(&self, connection: &Connection) -> bool {
        match connection.admission {
            // A hub would replace its link after a silence, and miss messages. It has only one request in flight.
            _ if connection.is_pubsub_link => false,
            Admission::Unneeded => self.is_input_paused && !connection.needs_input_to_finish(),
            Admission::Waiting(_) => true,
            Admission::Granted(_) => false,
        }
    }

    /// Returns the size from which a reply must wait, or `None` if none must. No flush has counted `uncharged_bytes` of replies yet.
    #[inline]
    pub(crate) fn find_reply_limit(&self, uncharged_bytes: usize) -> Option<usize> {
        let total = self.total.replace_charge(0, uncharged_bytes);
        (total.get_pressure() == Pressure::High
            && self.reply_bytes + uncharged_bytes >= self.get_reserve_bytes())
        .then(|| compute_transfer_limit(total).max(LOW_MEMORY_REPLY_BYTES))
    }

    /// Grants or queues the request that is arriving on the connection `id`, if it is large.
    #[inline]
    pub(crate) fn update_admission(&mut self, id: ConnectionId, connection: &mut Connection, now: Instant) {
        let needed_bytes = connection.get_incomplete_bytes();
        let request = WaitingRequest {
            id,
            byte_count: needed_bytes + CLIENT_READ_BYTES,
            is_native: connection.is_native,
        };
        match connection.admission {
            _ if needed_bytes <= CLIENT_READ_BYTES => connection.admission = Admission::Unneeded,
            // The buffered input executes first, and is not read further until then.
            _ if connection.has_backlog => {}
            Admission::Waiting(_) => {}
            Admission::Granted(granted_bytes) if needed_bytes <= granted_bytes => {}
            // A request that holds memory precedes those that hold none.
            Admission::Granted(granted_bytes) => {
                let byte_count =
                    MAX_REQUEST_BYTES.min(GRANT_GROWTH_FACTOR * granted_bytes).max(request.byte_count);
                connection.await_grant(byte_count, now);
                self.admission_queue.push_front(WaitingRequest { byte_count, ..request });
            }
            Admission::Unneeded if self.can_admit_request(request, self.admission_queue.is_empty()) => {
                connection.grant_input(request.byte_count, now)
            }
            Admission::Unneeded => {
                connection.await_grant(request.byte_count, now);
                self.admission_queue.push_back(request);
            }
        }
        if matches!(connection.admission, Admission::Waiting(_)) && !connection.is_native {
            self.delayed_ids.insert(id);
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

    /// Returns whether the connection holds a part of a request or transaction, and no earlier request whose end would free memory.
    fn needs_input_to_finish(&self) -> bool {
        (self.input.len() > self.input_offset || self.session.is_queuing())
            && !self.has_backlog
            && self.parked_count + self.output.get_reservation_count() == 0
    }

    fn await_grant(&mut self, byte_count: usize, now: Instant) {
        self.progress.restart_timeout(now);
        if self.admission == Admission::Unneeded {
            self.admission_wait = AdmissionWait::default();
        }
        self.admission_wait.first_started_at.get_or_insert(now);
        self.admission_wait.last_started_at = now;
        self.admission = Admission::Waiting(byte_count);
    }

    /// Returns for how long the server has left the arriving request unread. The client may have closed its connection meanwhile.
    #[inline]
    pub(crate) fn get_admission_wait(&self) -> Duration {
        if matches!(self.admission, Admission::Granted(_)) {
            self.admission_wait.duration
        } else {
            Duration::ZERO
        }
    }

    /// Returns when the arriving request first waited for memory. The end of the input may have been hidden behind it since.
    pub(crate) fn find_admission_wait_start(&self) -> Option<Instant> {
        self.admission_wait.first_started_at.filter(|_| self.admission != Admission::Unneeded)
    }

    fn grant_input(&mut self, granted_bytes: usize, now: Instant) {
        match self.admission {
            Admission::Waiting(_) => {
                self.admission_wait.duration += now - self.admission_wait.last_started_at
            }
            _ => self.admission_wait = AdmissionWait::default(),
        }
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
    fn has_unadmitted_memory(&self, now: Instant) -> bool {
        (self.is_write_blocked && self.has_stalled_client(now)
            || self.task.is_some()
            || self.barrier == Barrier::BlockingCommand)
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
        if self.memory.total.is_exceeded() {
            let is_short = |clients: &Self| clients.memory.total.is_exceeded();
            self.evict_largest_connections(host, is_short, |connection| {
                connection.has_unadmitted_memory(now)
            });
        }
        if now >= self.memory.stall_deadline {
            self.memory.stall_deadline = now + STALL_CHECK_INTERVAL;
            let is_short = |clients: &Self| !clients.has_spare_memory();
            self.evict_largest_connections(host, is_short, |connection| connection.has_stalled_client(now));
        }
        while let Some(WaitingRequest { id, .. }) = self.memory.pop_admitted_request() {
            if let Some((connection, _)) = self.get_scheduled_connection(id)
                && let Admission::Waiting(bytes) = connection.admission
            {
                connection.grant_input(bytes, now);
                self.apply_input_limits(host, id, now);
            }
        }
        self.update_input_pause(host, now);
        if self.memory.has_delayed_request() {
            let mut ids = std::mem::take(&mut self.memory.delayed_ids);
            ids.retain(|&id| {
                self.get_connection(id).and_then(Connection::find_admission_wait_start).is_some()
            });
            self.memory.delayed_ids = ids;
        }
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

    /// Applies a change of [`ClientMemory::needs_input_pause`] to all connections.
    fn update_input_pause(&mut self, host: &mut dyn Host, now: Instant) {
        let is_input_paused = self.memory.needs_input_pause();
        if is_input_paused != std::mem::replace(&mut self.memory.is_input_paused, is_input_paused) {
            let mut ids: Vec<_> = self.iter_connections().map(|(id, _)| id).collect();
            ids.sort_unstable();
            ids.into_iter().for_each(|id| self.apply_input_limits(host, id, now));
        }
    }

    /// Closes the largest connections that `is_selected` accepts, while `is_short` holds and those hold half of the reserve.
    #[cold]
    fn evict_largest_connections(
        &mut self,
        host: &mut dyn Host,
        is_short: impl Fn(&Self) -> bool,
        is_selected: impl Fn(&Connection) -> bool,
    ) {
        let mut selected = self.list_by_charge(is_selected);
        let mut selected_bytes: usize = selected.iter().map(|(bytes, _)| bytes).sum();
        while is_short(self)
            && selected_bytes >= self.memory.get_reserve_bytes() / 2
            && let Some((bytes, id)) = selected.pop()
        {
            selected_bytes -= bytes;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_pause_lets_a_partial_request_finish() {
        let memory = ClientMemory { is_input_paused: true, ..ClientMemory::new(128 << 20) };
        let mut connection = Connection::default();
        assert!(memory.must_pause_input(&connection), "a new request waits");
        connection.input = vec![0; 27_000];
        assert!(!memory.must_pause_input(&connection), "only further input frees this memory");
        connection.parked_count = 1;
        assert!(memory.must_pause_input(&connection), "a pipeline first waits for its earlier requests");
    }

    #[test]
    fn output_does_not_shorten_the_wait_for_a_grant() {
        let create_instant = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        let mut connection = Connection::default();
        connection.await_grant(1 << 20, create_instant(1));
        connection.progress.record_transfer(MIN_PROGRESS_BYTES, create_instant(3));
        connection.grant_input(1 << 20, create_instant(4));
        assert_eq!(connection.get_admission_wait(), Duration::from_secs(3));
    }

    #[test]
    fn transfers_of_one_size_leave_room_for_smaller_ones() {
        let mut memory = ClientMemory::new(128 << 20);
        for byte_count in [8 << 20, 1 << 20, 200_000, 70_000] {
            let request = WaitingRequest { id: 1, byte_count, is_native: false };
            assert!(memory.can_admit_request(request, true), "no room for a request of {byte_count} bytes");
            assert!(memory.find_reply_limit(0).is_none_or(|limit_bytes| byte_count < limit_bytes));
            while memory.can_admit_request(request, true) {
                let (request_bytes, reply_bytes) = (byte_count / 2, byte_count / 2);
                let charge = Charge { total_bytes: byte_count, request_bytes, reply_bytes };
                memory.replace_charge(Charge::default(), charge);
            }
            memory.admission_queue.push_back(request);
        }
        assert!(!memory.total.is_exceeded() && memory.pop_admitted_request().is_none());
        memory.admission_queue.push_back(WaitingRequest { id: 2, byte_count: 50_000, is_native: false });
        assert_eq!(memory.pop_admitted_request().map(|request| request.id), Some(2));
    }

    #[test]
    #[should_panic(expected = "new requests are not read")]
    fn known_issue_thousands_of_waiting_large_requests_pause_small_ones() {
        let mut memory = ClientMemory::new(128 << 20);
        let slow_uploads = Charge { total_bytes: 64 << 20, request_bytes: 64 << 20, reply_bytes: 0 };
        let first_reads = Charge { total_bytes: 2_500 * CLIENT_READ_BYTES, ..Charge::default() };
        memory.replace_charge(Charge::default(), slow_uploads);
        memory.replace_charge(Charge::default(), first_reads);
        assert!(!memory.needs_input_pause(), "new requests are not read");
    }
}
