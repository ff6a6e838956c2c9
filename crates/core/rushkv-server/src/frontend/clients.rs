//! The table of client connections: batched output, backpressure and the total memory limit.
//!
//! Replies accumulate during a turn, and [`Clients::flush_connections`] writes each connection once. A
//! connection that reaches a limit stops executing, its input accumulates, and the driver then stops reading
//! from it, so TCP flow control slows the client down.
//!
//! [`super::memory`] admits large transfers to the total memory.

use std::collections::{BTreeSet, VecDeque};

use rushkv_resp::limits::MAX_UNAUTHENTICATED_BYTES;
use rushkv_session::{PIPELINE_INPUT_BYTES, Pressure, Session};
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, Instant, LARGE_OUTPUT_BYTES};

use crate::admission::scheduler::Scheduler;
use crate::compat::late_writes::MIN_FREEZE_DURATION;
use crate::frontend::connection::{Barrier, Connection, ConnectionLimits, Identity};
use crate::frontend::memory::{Charge, ClientMemory};
use crate::{HashMap, ServerSettings, create_hash_map};

/// The size from which a request or a reply is large.
pub(crate) const LARGE_TRANSFER_BYTES: usize = 256 << 10;
/// The size of unexecuted input at which the driver stops reading from a connection. Below a quarter of the total memory, a stalled
/// connection and one behind a blocking command have [`PIPELINE_INPUT_BYTES`], because the end of the input arrives only after all its bytes.
const PAUSE_INPUT_BYTES: usize = 16 << 10;
/// The limit of unsent replies per connection while more than three quarters of the total memory are in use.
const LOW_MEMORY_OUTPUT_BYTES: usize = 16 << 10;
/// The most output of one connection that a turn writes. Copying it into the socket takes about 0.3 ms.
const MAX_WRITE_BYTES_PER_TURN: usize = 512 << 10;
/// The bounds of the pool of output buffers.
const MAX_POOLED_BUFFERS: usize = 128;
const MAX_POOLED_BUFFER_BYTES: usize = 128 << 10;
/// The ordering state that a connection keeps while it has no request in progress.
const RETAINED_RESERVATION_BYTES: usize = 1 << 10;
/// The total memory for which one more unauthenticated connection is permitted. Its TLS state is not charged.
const BYTES_PER_UNAUTHENTICATED_CONNECTION: usize = 16 << 10;
const MIN_UNAUTHENTICATED_LIMIT: usize = 8192;
/// The most unauthenticated connections that a turn closes. It exceeds the number that a turn accepts.
const MAX_EVICTIONS_PER_TURN: usize = 128;

/// The id of the connection that the requests of other servers belong to. No driver knows it.
pub(crate) const PEER_CONNECTION_ID: ConnectionId = ConnectionId::MAX;

/// All client connections of a server.
pub(crate) struct Clients {
    connections: HashMap<ConnectionId, Box<Connection>>,
    peer_connection: Box<Connection>,
    /// The connections whose state changed in this turn.
    dirty: Vec<ConnectionId>,
    /// The connections whose output the last flush cut off at [`MAX_WRITE_BYTES_PER_TURN`].
    unflushed: Vec<ConnectionId>,
    pub scheduler: Scheduler,
    /// The native connections that receive route changes.
    pub subscribers: BTreeSet<ConnectionId>,
    /// The unauthenticated connections, ordered by [`Connection::unauthenticated_since`].
    unauthenticated: BTreeSet<(Instant, ConnectionId)>,
    /// Their part of `memory`.
    unauthenticated_bytes: usize,
    /// The paused RESP connections that are not stalled yet.
    paused: BTreeSet<ConnectionId>,
    /// The connections with [`Connection::is_reset`], in the order of the times at which they are removed.
    reset_connections: VecDeque<(Instant, ConnectionId)>,
    max_output_bytes: usize,
    buffer_pool: Vec<Vec<u8>>,
    pub limits: ConnectionLimits,
    pub memory: ClientMemory,
    /// The number of bytes written since the server started.
    pub output_bytes: u64,
    /// The time that writes of at least [`LARGE_OUTPUT_BYTES`] have taken in this turn.
    pub large_output_duration: Duration,
    /// Whether a connection closed while it had parked requests.
    pub has_abandoned_requests: bool,
    /// The links and subscribers that have closed since the last turn of pub/sub.
    pub closed_pubsub_connections: Vec<(ConnectionId, Option<rushkv_pubsub::SubscriberId>)>,
}

impl Clients {
    pub(crate) fn new(settings: &ServerSettings, seed: u64) -> Self {
        Self {
            connections: create_hash_map(seed),
            peer_connection: Box::new(Connection {
                identity: Identity::Unrestricted,
                ..Connection::default()
            }),
            dirty: Vec::new(),
            unflushed: Vec::new(),
            scheduler: Scheduler::new(&settings.users),
            subscribers: BTreeSet::new(),
            unauthenticated: BTreeSet::new(),
            unauthenticated_bytes: 0,
            paused: BTreeSet::new(),
            reset_connections: VecDeque::new(),
            max_output_bytes: settings.connection_output_bytes,
            buffer_pool: Vec::new(),
            limits: ConnectionLimits {
                output_bytes: settings.connection_output_bytes,
                waiting_requests: settings.max_waiting_requests,
            },
            memory: ClientMemory::new(settings.client_buffer_bytes),
            output_bytes: 0,
            large_output_duration: Duration::ZERO,
            has_abandoned_requests: false,
            closed_pubsub_connections: Vec::new(),
        }
    }

    pub(crate) fn get_connection_count(&self) -> usize {
        self.connections.len()
    }

    pub(crate) fn iter_connections(&self) -> impl Iterator<Item = (ConnectionId, &Connection)> {
        self.connections.iter().map(|(&id, connection)| (id, &**connection))
    }

    #[inline]
    pub(crate) fn get_connection(&self, id: ConnectionId) -> Option<&Connection> {
        let connection =
            if id == PEER_CONNECTION_ID { &self.peer_connection } else { self.connections.get(&id)? };
        Some(connection)
    }

    /// Returns whether the connection `id` is closed, or its client may have closed it.
    pub(crate) fn has_input_ended(&self, id: ConnectionId) -> bool {
        self.get_connection(id).is_none_or(|connection| connection.has_input_ended)
    }

    /// Returns the connection for modification, and includes it in this turn's flush.
    #[inline]
    pub(crate) fn modify_connection(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        if id == PEER_CONNECTION_ID {
            return Some(&mut self.peer_connection);
        }
        let connection = self.connections.get_mut(&id)?;
        if !connection.is_dirty {
            connection.is_dirty = true;
            self.dirty.push(id);
            let buffer = connection.output.get_unordered_buffer();
            if buffer.capacity() == 0 {
                *buffer = self.buffer_pool.pop().unwrap_or_default();
            }
        }
        Some(connection)
    }

    /// Returns the connections that the next flush includes.
    pub(crate) fn get_modified_connections(&self) -> &[ConnectionId] {
        &self.dirty
    }

    pub(crate) fn add_connection(
        &mut self,
        id: ConnectionId,
        address: &str,
        identity: Identity,
        now: Instant,
    ) {
        let mut connection = Box::<Connection>::default();
        connection.session = Session::new(id);
        connection.description.address = address.to_owned();
        (connection.description.connected_at, connection.description.last_input_at) = (now, now);
        connection.description.last_read_at = now;
        self.connections.insert(id, connection);
        self.set_identity(id, identity, now);
    }

    /// Changes the identity of a connection between two requests.
    pub(crate) fn set_identity(&mut self, id: ConnectionId, identity: Identity, now: Instant) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.set_identity(identity);
        if identity == Identity::Unauthenticated {
            if self.unauthenticated.insert((*connection.unauthenticated_since.get_or_insert(now), id)) {
                self.unauthenticated_bytes += connection.charge.total_bytes;
            }
        } else if let Some(time) = connection.unauthenticated_since.take() {
            self.unauthenticated.remove(&(time, id));
            self.unauthenticated_bytes -= connection.charge.total_bytes;
        }
    }

    /// Keeps a RESP connection whose socket is gone until its received requests have run, at most until `deadline`.
    pub(crate) fn reset_connection(&mut self, id: ConnectionId, deadline: Instant) {
        let Some(connection) = self.modify_connection(id) else { return };
        if connection.is_native || (connection.parked_count == 0 && !connection.has_backlog) {
            return self.remove_connection(id);
        }
        (connection.is_reset, connection.has_input_ended, connection.is_write_blocked) = (true, true, false);
        self.reset_connections.push_back((deadline, id));
    }

    /// Removes the reset connections whose deadline has passed at `now`.
    pub(crate) fn expire_reset_connections(&mut self, now: Instant) {
        while let Some((_, id)) = self.reset_connections.pop_front_if(|(deadline, _)| *deadline <= now) {
            self.remove_connection(id);
        }
    }

    /// Forgets a connection. Replies to it are dropped from now on.
    fn remove_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.remove(&id) else { return };
        self.memory.replace_charge(connection.charge, Charge::default());
        self.has_abandoned_requests |= connection.parked_count > 0;
        if connection.is_pubsub_link || connection.session.subscriber.is_some() {
            self.closed_pubsub_connections
                .push((id, connection.session.subscriber.map(|subscriber| subscriber.id)));
        }
        self.subscribers.remove(&id);
        self.paused.remove(&id);
        if let Some(time) = connection.unauthenticated_since {
            self.unauthenticated.remove(&(time, id));
            self.unauthenticated_bytes -= connection.charge.total_bytes;
        }
    }

    /// Closes a connection without sending its remaining replies.
    pub(crate) fn close_connection(&mut self, host: &mut dyn Host, id: ConnectionId) {
        match self.connections.get(&id).filter(|connection| !connection.is_reset).map(|each| &each.tunnel) {
            Some(Some(tunnel)) => tunnel.close_tunnel(host),
            Some(None) => host.close_client(id),
            None => {}
        }
        self.remove_connection(id);
    }

    /// Returns the connection that has been unauthenticated for the longest time, with the start of that time.
    pub(crate) fn get_oldest_unauthenticated(&self) -> Option<(Instant, ConnectionId)> {
        self.unauthenticated.first().copied()
    }

    /// Returns the oldest unauthenticated connection if those are too many, or hold more than 1/16 of the total memory
    /// while a quarter is in use, from which on the limits of other connections fall.
    fn find_excess_unauthenticated(&self) -> Option<ConnectionId> {
        let (_, id) = self.get_oldest_unauthenticated()?;
        let max_count = (self.memory.total.get_limit_bytes() / BYTES_PER_UNAUTHENTICATED_CONNECTION)
            .max(MIN_UNAUTHENTICATED_LIMIT);
        let has_excess_bytes = self.unauthenticated_bytes > self.memory.total.get_limit_bytes() / 16
            && self.memory.total.get_pressure() > Pressure::Low;
        (has_excess_bytes || self.unauthenticated.len() > max_count).then_some(id)
    }

    pub(crate) fn has_paused_connection(&self) -> bool {
        !self.paused.is_empty()
    }

    /// Starts to read ahead on the paused connections that are stalled at the adjusted time `now`.
    pub(crate) fn detect_stalls(&mut self, now: Instant) {
        let is_stalled = |id: &ConnectionId| {
            self.connections[id]
                .input_ages
                .stalled_since
                .is_some_and(|time| now - time >= MIN_FREEZE_DURATION)
        };
        for id in self.paused.extract_if(.., is_stalled).collect::<Vec<_>>() {
            self.modify_connection(id).expect("a paused connection is open").is_stalled = true;
        }
    }

    /// Lets the connections that wait for the first map continue.
    pub(crate) fn release_map_waiters(&mut self) {
        let waiters =
            self.iter_connections().filter(|(_, connection)| connection.barrier == Barrier::FirstMap);
        for id in waiters.map(|(id, _)| id).collect::<Vec<_>>() {
            self.modify_connection(id).expect("the id was just listed").barrier = Barrier::None;
        }
    }

    /// Queues a connection with a backlog for its next round, unless it cannot execute.
    pub(crate) fn schedule_connection(&mut self, id: ConnectionId, now: Instant) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.has_backlog && connection.can_execute(self.limits) {
            self.scheduler.schedule_connection(id, connection, now);
        }
    }

    /// Returns the connection `id` together with the scheduler. Unlike [`Self::modify_connection`], it causes no flush.
    #[inline]
    pub(crate) fn get_scheduled_connection(
        &mut self,
        id: ConnectionId,
    ) -> Option<(&mut Connection, &mut Scheduler)> {
        Some((self.connections.get_mut(&id)?, &mut self.scheduler))
    }

    #[inline]
    pub(crate) fn has_scheduled(&self) -> bool {
        self.scheduler.has_scheduled()
    }

    /// Writes the output of every modified connection, and applies the limits. Calls `wake_output_waiters`
    /// with each connection whose parked requests may now have room for their replies.
    pub(crate) fn flush_connections(
        &mut self,
        host: &mut dyn Host,
        now: Instant,
        mut wake_output_waiters: impl FnMut(ConnectionId),
    ) {
        std::mem::take(&mut self.unflushed).into_iter().for_each(|id| _ = self.modify_connection(id));
        while let Some(id) = self.scheduler.pop_due_read(now) {
            self.modify_connection(id);
        }
        let mut dirty = std::mem::take(&mut self.dirty);
        for id in dirty.drain(..) {
            if self.flush_connection(host, id, now) {
                wake_output_waiters(id);
            }
            self.schedule_connection(id, now);
        }
        self.dirty = dirty;
        for _ in 0..MAX_EVICTIONS_PER_TURN {
            let Some(id) = self.find_excess_unauthenticated() else { break };
            host.count_event("server_unauthenticated_connection_evicted");
            self.close_connection(host, id);
        }
        // A connection that exceeds only the lowered limit has unsent replies, so it is flushed and
        // scheduled again when they drain. Raising the limit therefore needs no scan.
        self.limits.output_bytes = match self.memory.total.get_spare_bytes(3, 4) == 0 {
            true => self.max_output_bytes.min(LOW_MEMORY_OUTPUT_BYTES),
            false => self.max_output_bytes,
        };
    }

    /// Returns whether a connection could accept more of its output in the next turn.
    #[inline]
    pub(crate) fn has_unflushed_output(&self) -> bool {
        !self.unflushed.is_empty()
    }

    /// Returns whether less than half of the total memory is in use.
    #[inline]
    pub(crate) fn has_spare_memory(&self) -> bool {
        self.has_spare_memory_after(0)
    }

    /// The same, with `uncharged_bytes` of replies that no flush has counted yet.
    #[inline]
    pub(crate) fn has_spare_memory_after(&self, uncharged_bytes: usize) -> bool {
        self.memory.total.replace_charge(0, uncharged_bytes).get_pressure() < Pressure::High
    }

    /// Pauses or resumes the open connection `id` according to its input, and updates its charge.
    pub(super) fn apply_input_limits(&mut self, host: &mut dyn Host, id: ConnectionId, now: Instant) {
        let (has_spare_memory, can_read_ahead) =
            (self.has_spare_memory(), self.memory.total.get_pressure() == Pressure::Low);
        let connection = self.connections.get_mut(&id).expect("the connection is open");
        let input_bytes = connection.input.len() - connection.input_offset;
        self.memory.update_admission(id, connection, now);
        let is_behind_blocking_command = connection.barrier == Barrier::BlockingCommand;
        let max_backlog_bytes = if connection.is_write_blocked && has_spare_memory
            || (connection.is_stalled || is_behind_blocking_command) && can_read_ahead
        {
            PIPELINE_INPUT_BYTES
        } else if can_read_ahead {
            PAUSE_INPUT_BYTES.max(connection.schedule.input.get_read_ahead_bytes(now))
        } else {
            PAUSE_INPUT_BYTES
        };
        let is_read_delayed =
            !connection.is_native && self.scheduler.delays_read(id, &mut connection.schedule, now);
        let is_backlog_full = connection.has_backlog && input_bytes >= max_backlog_bytes;
        if is_backlog_full && !connection.is_native && connection.schedule.input.is_shedding(now) {
            self.scheduler.surges.cancel_probe(now);
        }
        let should_pause = !connection.is_reset
            && (is_read_delayed || self.memory.must_pause_input(connection) || is_backlog_full);
        connection.is_input_end_hidden = should_pause && is_behind_blocking_command;
        if should_pause && !connection.is_stalled && !connection.is_native {
            self.paused.insert(id);
        } else if connection.is_paused {
            self.paused.remove(&id);
        }
        if should_pause != connection.is_paused {
            connection.is_paused = should_pause;
            // The client could not send during the pause.
            if !should_pause && !connection.is_write_blocked {
                connection.progress.restart_timeout(now);
            }
            match &mut connection.tunnel {
                Some(tunnel) => tunnel.set_paused(host, should_pause),
                None => host.set_client_paused(id, should_pause),
            }
        }
        self.update_charge(id);
    }

    fn update_charge(&mut self, id: ConnectionId) {
        let connection = self.connections.get_mut(&id).expect("the connection is open");
        let charge = connection.compute_charge();
        self.memory.replace_charge(connection.charge, charge);
        if connection.unauthenticated_since.is_some() {
            self.unauthenticated_bytes =
                self.unauthenticated_bytes - connection.charge.total_bytes + charge.total_bytes;
        }
        connection.charge = charge;
    }

    /// Returns whether the connection's output waiters should run again.
    fn flush_connection(&mut self, host: &mut dyn Host, id: ConnectionId, now: Instant) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        connection.is_dirty = false;
        if connection.is_native {
            self.scheduler.report_load(connection, now);
        }
        let mut written_bytes = 0;
        while !connection.is_write_blocked && connection.output.get_sendable_bytes() > 0 {
            if written_bytes == MAX_WRITE_BYTES_PER_TURN {
                self.unflushed.push(id);
                break;
            }
            let bytes = connection.output.get_sendable();
            connection.reply_times.record_output(bytes, now);
            let bytes = &bytes[..bytes.len().min(MAX_WRITE_BYTES_PER_TURN - written_bytes)];
            let started_at = (bytes.len() >= LARGE_OUTPUT_BYTES).then(|| host.read_clock());
            let accepted_bytes = match &mut connection.tunnel {
                Some(tunnel) => tunnel.write_bytes(host, bytes),
                None if connection.is_reset => bytes.len(),
                None => host.write_client(id, bytes),
            };
            self.large_output_duration += started_at.map_or(Duration::ZERO, |time| host.read_clock() - time);
            connection.is_write_blocked = accepted_bytes < bytes.len();
            connection.output.consume_sendable(accepted_bytes);
            written_bytes += accepted_bytes;
        }
        self.output_bytes += written_bytes as u64;
        connection.progress.record_transfer(written_bytes, now);
        let message_bytes = connection.unsent_message_bytes.min(written_bytes);
        connection.unsent_message_bytes -= message_bytes;
        self.scheduler.accounts.get_account(connection.identity).record_output(
            written_bytes,
            message_bytes,
            now,
        );
        let unsent_bytes = connection.output.get_sendable_bytes();
        let is_drained = unsent_bytes == 0 && connection.output.get_reservation_count() == 0;
        connection.reply_times.record_flush(!is_drained || connection.has_backlog, now);
        let is_over_limit = connection.identity == Identity::Unauthenticated
            && unsent_bytes > 0
            && connection.compute_charge().total_bytes > 4 * MAX_UNAUTHENTICATED_BYTES;
        let is_finished =
            connection.barrier == Barrier::Closing || (connection.has_input_ended && !connection.has_backlog);
        if is_over_limit || (is_drained && is_finished && !connection.output.has_unacknowledged_pop) {
            self.close_connection(host, id);
            return false;
        }
        if unsent_bytes == 0 {
            let buffer = std::mem::take(connection.output.get_unordered_buffer());
            if self.buffer_pool.len() < MAX_POOLED_BUFFERS && buffer.capacity() <= MAX_POOLED_BUFFER_BYTES {
                self.buffer_pool.push(buffer);
            }
            if !connection.has_backlog {
                connection.output.shrink_reservations(RETAINED_RESERVATION_BYTES);
            }
        }
        // Replies that `CLIENT REPLY OFF` discards make room without a write.
        let has_discarded =
            std::mem::take(&mut connection.output.has_released_reservation) && unsent_bytes == 0;
        let has_room = (written_bytes > 0 || has_discarded) && unsent_bytes < self.limits.output_bytes;
        let should_wake = has_room && std::mem::take(&mut connection.has_output_waiters);
        self.apply_input_limits(host, id, now);
        should_wake
    }
}

#[cfg(test)]
mod tests {
    use rushkv_replication::ReplicationSettings;

    use super::*;

    #[test]
    fn authentication_timeout_starts_when_the_identity_is_lost() {
        let mut clients =
            Clients::new(&ServerSettings::new(ReplicationSettings::new(Default::default(), Vec::new())), 1);
        clients.add_connection(7, "client", Identity::Unauthenticated, Instant(1));
        for (identity, time, expected_start) in [
            (Identity::Unauthenticated, 2, Some(1)),
            (Identity::User(0), 3, None),
            (Identity::Unauthenticated, 4, Some(4)),
        ] {
            clients.set_identity(7, identity, Instant(time));
            assert_eq!(clients.get_oldest_unauthenticated(), expected_start.map(|start| (Instant(start), 7)));
        }
        clients.remove_connection(7);
        assert_eq!(clients.get_oldest_unauthenticated(), None);
    }

    #[test]
    fn unauthenticated_connections_are_limited_in_count_and_cannot_exhaust_the_memory() {
        let mut settings = ServerSettings::new(ReplicationSettings::new(Default::default(), Vec::new()));
        settings.client_buffer_bytes = 64 << 20;
        for (input_bytes, authenticated_bytes, expected_count) in
            [(0, 0, 8192), (4096, 0, 4095), (4096, 20 << 20, 1024)]
        {
            let mut clients = Clients::new(&settings, 1);
            for id in 0..10_000 {
                let identity = if id == 0 { Identity::User(0) } else { Identity::Unauthenticated };
                clients.add_connection(id, "client", identity, Instant(id));
                clients.connections.get_mut(&id).unwrap().input =
                    vec![0; if id == 0 { authenticated_bytes } else { input_bytes }];
                clients.update_charge(id);
            }
            while let Some(id) = clients.find_excess_unauthenticated() {
                clients.remove_connection(id);
            }
            assert_eq!(clients.get_connection_count(), 1 + expected_count);
            assert!(clients.has_spare_memory() && clients.get_connection(0).is_some());
            clients.set_identity(9_999, Identity::User(0), Instant::ZERO);
            assert_eq!(clients.unauthenticated_bytes, (expected_count - 1) * input_bytes);
        }
    }
}
