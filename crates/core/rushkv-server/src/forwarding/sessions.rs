//! The execution of forwarded requests. The server is a native client of the primaries, like the proxy.
//!
//! Each connection with unanswered forwarded requests has a *session*, whose [`Pipeline`] keeps their order within a slot and bounds the
//! memory of their replies. The sessions of a user share one [`ClientCore`], which repeats calls exactly once over tunnels.

use std::collections::{BTreeMap, VecDeque};

use rushkv_client::{
    BatchId, CallError, CallResult, Cause, ClientCore, ClientSettings, Pipeline, ReferralPolicy,
    ReplyAllowance, Transport,
};
use rushkv_commands::{MAX_REPLY_BYTES, ScriptEngine, resolve_command};
use rushkv_resp::{Protocol, split_arguments};
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::standby::Referral;
use rushkv_types::{ClusterMap, Duration, Instant, PartitionId, Random, Slot, Version, get_slot_range};

use super::transactions::remove_annotation_reply;
use super::tunnel::{Principal, Tunnel, TunnelEnd, TunnelId, TunnelMessage};
use super::{Forwarding, Peer};
use crate::Server;
use crate::executor::request::{Destination, Operation, Origin, Request, RequestHeader};
use crate::executor::waiting::Wait;
use crate::frontend::clients::{LARGE_TRANSFER_BYTES, PEER_CONNECTION_ID};
use crate::frontend::connection::Identity;

/// The time after its last session for which the client of a user keeps its tunnels.
const CLIENT_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Pairs the result of a call with its batch.
#[derive(Clone, Copy)]
struct CallToken {
    connection: ConnectionId,
    /// A result can outlast its session, if an earlier batch has made it irrelevant.
    session_number: u64,
    batch: BatchId,
}

struct ForwardedRequest {
    origin: Origin,
    partition: PartitionId,
    slot: Slot,
    /// The position among all requests that the server has forwarded.
    number: u64,
    forwarded_at: Instant,
    is_transaction: bool,
}

/// The unanswered requests of a session in one slot.
#[derive(Clone, Copy, Default)]
pub(super) struct SlotLoad {
    request_count: usize,
    /// Whether any was a write, since the count was last 0.
    pub has_write: bool,
}

struct Session {
    /// The number of the first request.
    number: u64,
    user: Principal,
    protocol: Protocol,
    pipeline: Pipeline<()>,
    /// The requests in `pipeline`, in its order.
    requests: VecDeque<ForwardedRequest>,
    slot_loads: BTreeMap<Slot, SlotLoad>,
    /// The part of the connection's `parked_bytes` that is due to `pipeline`.
    charged_bytes: usize,
    /// Whether the client has probably given up, so that no further attempt may start.
    is_abandoned: bool,
}

struct UserClient {
    core: ClientCore<CallToken>,
    tunnels: BTreeMap<ConnectionId, Tunnel>,
    last_used_at: Instant,
}

/// All sessions and clients of a server.
#[derive(Default)]
pub(super) struct Sessions {
    sessions: BTreeMap<ConnectionId, Session>,
    clients: BTreeMap<Principal, UserClient>,
    /// The number of requests that have been forwarded.
    pub request_count: u64,
}

fn complete_call(
    sessions: &mut BTreeMap<ConnectionId, Session>,
    scripts: &ScriptEngine,
    token: CallToken,
    result: CallResult<'_>,
) {
    let session =
        sessions.get_mut(&token.connection).filter(|session| session.number == token.session_number);
    if let Some(session) = session {
        let result = result.map(|reply| reply.bytes.to_vec());
        session.pipeline.complete_batch_with_scripts(token.batch, result, &|frame| {
            scripts.expand_script(resolve_command(&split_arguments(frame)).ok()?)
        });
    }
}

impl Sessions {
    #[inline]
    pub(super) fn has_requests(&self) -> bool {
        !self.sessions.is_empty()
    }

    /// Returns the unanswered forwarded requests of `connection` in `slot`, if there are any.
    #[inline]
    pub(super) fn find_slot_load(&self, connection: ConnectionId, slot: Slot) -> Option<SlotLoad> {
        self.sessions.get(&connection)?.slot_loads.get(&slot).copied()
    }

    /// Yields each connection with unanswered requests in `partition`, and the number of its oldest request in any partition.
    pub(super) fn iter_connections(
        &self,
        partition: PartitionId,
        partition_count: u32,
    ) -> impl Iterator<Item = (ConnectionId, u64)> {
        let slots = get_slot_range(partition, partition_count);
        self.sessions.iter().filter_map(move |(&id, session)| {
            session.slot_loads.range(slots.clone()).next()?;
            Some((id, session.requests.front()?.number))
        })
    }

    /// Closes the tunnels to the server with the peer `address`.
    pub(super) fn close_tunnels(&mut self, host: &mut dyn Host, address: &str, now: Instant) {
        for client in self.clients.values_mut() {
            client.close_tunnels(host, now, "the server is unreachable", |tunnel| {
                tunnel.peer.address == address
            });
        }
    }
}

impl Session {
    /// Returns whether the oldest request was forwarded at least `timeout` before `now`.
    fn is_late(&self, now: Instant, timeout: Duration) -> bool {
        self.requests.front().is_some_and(|request| now - request.forwarded_at >= timeout)
    }

    /// Starts no further attempt for the connection `id`. The tunnels close, so that no challenge for its writes is answered.
    fn abandon_calls(
        &mut self,
        host: &mut dyn Host,
        clients: &mut BTreeMap<Principal, UserClient>,
        id: ConnectionId,
        now: Instant,
    ) {
        host.count_event("server_forwarding_abandoned");
        self.is_abandoned = true;
        let client = clients.get_mut(&self.user).expect("a session has a client");
        client.close_tunnels(host, now, "the client of a write has ended its input", |_| true);
        client.core.abandon_calls(now, |token| token.connection == id);
    }
}

impl UserClient {
    fn close_tunnels(
        &mut self,
        host: &mut dyn Host,
        now: Instant,
        reason: &str,
        is_selected: impl Fn(&Tunnel) -> bool,
    ) {
        for (connection, tunnel) in self.tunnels.extract_if(.., |_, tunnel| is_selected(tunnel)) {
            tunnel.close_tunnel(host);
            self.core.handle_closed(now, connection, reason);
        }
    }
}

/// The [`Transport`] of one client during one turn.
pub(super) struct TunnelTransport<'a> {
    pub host: &'a mut dyn Host,
    pub map: &'a ClusterMap,
    pub header: &'a [u8],
    pub user: &'a Principal,
    pub random: &'a mut Random,
    pub tunnels: &'a mut BTreeMap<ConnectionId, Tunnel>,
    /// The connections to addresses that the map lacks.
    pub refused_connections: Vec<ConnectionId>,
}

impl Transport for TunnelTransport<'_> {
    fn open_connection(&mut self, connection: ConnectionId, address: &str) {
        let records = self.map.stores.values().filter(|record| record.info.client_address == address);
        let Some(record) = records.max_by_key(|record| self.map.is_current(record.member)) else {
            return self.refused_connections.push(connection);
        };
        let peer = Peer { address: record.info.peer_address.clone(), header: self.header.to_vec() };
        let tunnel = Tunnel::new(self.random.draw_u64(), peer, TunnelEnd::Server);
        tunnel.send_message(self.host, TunnelMessage::Open(self.user.clone()));
        self.tunnels.insert(connection, tunnel);
    }

    fn write_connection(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize {
        self.tunnels.get_mut(&connection).map_or(0, |tunnel| tunnel.write_bytes(self.host, bytes))
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        if let Some(tunnel) = self.tunnels.remove(&connection) {
            tunnel.close_tunnel(self.host);
        }
    }
}

impl Server {
    /// Adds `request` to the session of its connection. It is sent at the end of the turn.
    pub(super) fn forward_request(&mut self, host: &mut dyn Host, request: &Request<'_>) {
        host.count_event("server_request_forwarded");
        let RequestHeader { origin, partition, slot, protocol, .. } = request.header;
        let (origin, is_write) = (self.defer_reply(origin), request.is_write());
        let (number, forwarded_at) = (self.forwarding.sessions.request_count, self.now);
        self.forwarding.sessions.request_count += 1;
        let is_transaction = request.header.operation != Operation::Command;
        let expanded_frames = self.expand_scripts(request);
        let frames = expanded_frames.as_deref().unwrap_or(request.frames);
        let transaction_step = is_transaction.then(|| self.encode_transaction_step(&request.header, frames));
        // A change of the user or the protocol waits for all replies, and so for the end of the session.
        if !self.forwarding.sessions.sessions.contains_key(&origin.connection) {
            let user = self.prepare_user_client(origin.connection, partition);
            let pipeline = Pipeline::with_separate_writes();
            let (requests, slot_loads, charged_bytes, is_abandoned) = Default::default();
            let session = Session {
                number,
                user,
                protocol,
                pipeline,
                requests,
                slot_loads,
                charged_bytes,
                is_abandoned,
            };
            self.forwarding.sessions.sessions.insert(origin.connection, session);
        }
        let session = self.forwarding.sessions.sessions.get_mut(&origin.connection).expect("it was added");
        session.pipeline.push_step(slot, is_write, transaction_step.as_deref().unwrap_or(frames), ());
        session.requests.push_back(ForwardedRequest {
            origin,
            partition,
            slot,
            number,
            forwarded_at,
            is_transaction,
        });
        let load = session.slot_loads.entry(slot).or_default();
        (load.request_count, load.has_write) = (load.request_count + 1, load.has_write || is_write);
        let connection =
            self.clients.modify_connection(origin.connection).expect("a request has a connection");
        if is_write {
            connection.resend_risk.record_write();
        }
        connection.pipelines.count_forwarded_request(self.forwarding.demotion_count);
        if load.request_count > 1 && load.has_write {
            connection.pipelines.concurrent_slots.insert(slot);
        }
        self.charge_session(origin.connection);
        self.now = host.read_clock();
    }

    /// Returns the user of `connection`. If that has no client, starts one that knows the members of `partition`.
    fn prepare_user_client(&mut self, connection: ConnectionId, partition: PartitionId) -> Principal {
        let user = match self.get_identity(connection) {
            _ if connection == PEER_CONNECTION_ID => Principal::Server,
            identity @ Identity::User(_) => Principal::User(self.get_user_name(identity).to_owned()),
            Identity::Unrestricted | Identity::Unauthenticated => Principal::Anonymous,
        };
        let Forwarding { sessions, random, .. } = &mut self.forwarding;
        sessions.clients.entry(user.clone()).or_insert_with(|| {
            let map = self.replicator.get_map();
            let records =
                map.partitions[partition].iter_members().filter_map(|each| map.stores.get(&each.store));
            let settings = ClientSettings {
                call_timeout: self.settings.hold_timeout,
                reply_timeout: Some(self.settings.reply_timeout),
                // A tunnel shows the loss of its last message only by its silence. The call is repeated before it is late.
                connection_timeout: self.settings.late_write_timeout / 2,
                subscription_count: 1,
                // Tunnels reach only the servers of this cluster.
                referral_policy: ReferralPolicy::Retry,
                // The limits of the connections bound the calls.
                max_queue_delay: Duration::MAX,
                max_request_bytes: self.settings.client_buffer_bytes,
                hedges_reads: false,
                spreads_hot_keys: false,
                shares_reads: false,
                ..ClientSettings::new(records.map(|record| record.info.client_address.clone()).collect())
            };
            let core = ClientCore::new(settings, random.draw_u64());
            UserClient { core, tunnels: BTreeMap::new(), last_used_at: self.now }
        });
        user
    }

    /// Counts the memory of the session of the connection `id` as parked requests, which gives that connection backpressure.
    fn charge_session(&mut self, id: ConnectionId) {
        let session = self.forwarding.sessions.sessions.get_mut(&id).expect("the connection has a session");
        let memory_bytes = if session.requests.is_empty() { 0 } else { session.pipeline.get_memory_bytes() };
        let former_bytes = std::mem::replace(&mut session.charged_bytes, memory_bytes);
        if former_bytes != memory_bytes
            && let Some(connection) = self.clients.modify_connection(id)
        {
            connection.parked_bytes = connection.parked_bytes - former_bytes + memory_bytes;
        }
    }

    /// Processes a `message` from the server end of the tunnel `id`, which is at the peer address `sender`.
    pub(super) fn handle_tunnel_output(
        &mut self,
        host: &mut dyn Host,
        sender: &str,
        id: TunnelId,
        message: TunnelMessage<'_>,
    ) {
        match message {
            TunnelMessage::Challenge { slot, .. } => self.abandon_ended_sessions(host, slot, Duration::ZERO),
            TunnelMessage::IdleChallenge { slot, idle_duration, .. } => {
                self.abandon_ended_sessions(host, slot, idle_duration)
            }
            _ => {}
        }
        let Sessions { sessions, clients, .. } = &mut self.forwarding.sessions;
        for UserClient { core, tunnels, .. } in clients.values_mut() {
            let Some((&connection, tunnel)) = tunnels.iter_mut().find(|(_, tunnel)| tunnel.id == id) else {
                continue;
            };
            let Some(bytes) = tunnel.receive_message(host, message) else {
                tunnel.close_tunnel(host);
                tunnels.remove(&connection);
                return core.handle_closed(self.now, connection, "the tunnel was closed");
            };
            core.handle_writable(self.now, connection);
            let complete =
                &mut |token, result: CallResult<'_>| complete_call(sessions, &self.scripts, token, result);
            return core.handle_data(self.now, connection, bytes, complete);
        }
        if !matches!(message, TunnelMessage::Close) {
            Tunnel::new(id, self.create_peer(sender), TunnelEnd::Server).close_tunnel(host);
        }
    }

    /// Delivers the finished replies, sends the next batches, and returns the time by which it must be called again.
    #[inline]
    pub(super) fn advance_sessions(&mut self, host: &mut dyn Host) -> Instant {
        if self.forwarding.sessions.clients.is_empty() {
            return Instant::NEVER;
        }
        let (mut reserved_bytes, mut deadline) = (0, Instant::NEVER);
        for id in self.forwarding.sessions.sessions.keys().copied().collect::<Vec<_>>() {
            self.deliver_forwarded_replies(host, id);
            self.enforce_reply_timeout(id);
            if self.is_draining() {
                self.abandon_session_for_exit(host, id);
            }
            if !self.send_forwarded_batches(id, &mut reserved_bytes) {
                deadline = self.now;
            }
            self.charge_session(id);
        }
        self.forwarding.sessions.sessions.retain(|_, session| !session.requests.is_empty());
        deadline.min(self.finish_client_turns(host))
    }

    fn deliver_forwarded_replies(&mut self, host: &mut dyn Host, id: ConnectionId) {
        let Sessions { sessions, clients, .. } = &mut self.forwarding.sessions;
        let session = sessions.get_mut(&id).expect("the connection has a session");
        let (mut results, mut uncertain_slots) = (Vec::new(), Vec::new());
        session.pipeline.drain_results(|(), result| {
            let request = session.requests.pop_front().expect("each step has a request");
            let load = session.slot_loads.get_mut(&request.slot).expect("each request is counted");
            load.request_count -= 1;
            let is_slot_idle = load.request_count == 0;
            if is_slot_idle {
                session.slot_loads.remove(&request.slot);
            }
            if matches!(result.as_ref().map_err(|error| &**error), Err(CallError::Uncertain(_))) {
                uncertain_slots.push(request.slot);
            }
            results.push((request, is_slot_idle, result.map(std::mem::take)));
        });
        // No challenge for these writes may be answered from now on. The other calls are repeated on new tunnels.
        if !uncertain_slots.is_empty() {
            let client = clients.get_mut(&session.user).expect("a session has a client");
            client.close_tunnels(host, self.now, "a write has become uncertain", |_| true);
            let is_uncertain =
                |token: &CallToken| token.connection == id && uncertain_slots.contains(&token.batch.slot);
            client.core.abandon_calls(self.now, is_uncertain);
        }
        for (ForwardedRequest { origin, partition, is_transaction, .. }, is_slot_idle, mut result) in results
        {
            if is_transaction
                && let Ok(reply) = &mut result
                && let Some(plain_reply) = remove_annotation_reply(reply)
            {
                *reply = plain_reply.into();
            }
            match result {
                Ok(reply) if reply.len() >= LARGE_TRANSFER_BYTES => {
                    self.send_large_reply(host, origin, Version::NONE, reply.into_vec())
                }
                Ok(reply) => self.send_reply(host, origin, Version::NONE, &reply),
                Err(error) => self.report_forwarding_failure(host, origin, partition, &error),
            }
            self.waiting.record_remote_reply(origin, partition, self.replicator.get_arrival(self.now));
            if is_slot_idle {
                self.waiting.wake_whole_queue(Wait::Forwarding(partition));
            }
        }
    }

    /// Sends an error that libraries do not repeat. Further requests get `MOVED`, because the client may reach the primary itself.
    #[cold]
    fn report_forwarding_failure(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        error: &CallError,
    ) {
        host.count_event("server_forwarding_failed");
        // A referral has come from the primary, so that is reachable.
        if Referral::parse_error(&error.to_string()).is_none() {
            let epoch = self.replicator.get_map().partitions[partition].epoch;
            self.forwarding.failed_epochs.insert(partition, epoch);
        }
        let message = match error {
            CallError::NotApplied(cause) => {
                self.counters.refusals += 1;
                format!(
                    "TIMEDOUT partition {partition} did not take the forwarded request ({cause}); the request was not applied"
                )
            }
            CallError::Uncertain(cause) => {
                self.counters.uncertain_writes += 1;
                format!(
                    "UNCERTAIN partition {partition} did not confirm the forwarded write ({cause}); it may or may not be applied"
                )
            }
        };
        self.send_error(host, origin, message);
    }

    /// Precedes the answer to a challenge for `slot`, which has had no write for `idle_duration`. Stops the sessions whose write
    /// is late or could undo a later one, because their client has ended its input. Their tunnels close instead of answering.
    fn abandon_ended_sessions(&mut self, host: &mut dyn Host, slot: Slot, idle_duration: Duration) {
        let partition = rushkv_types::get_partition(slot, self.replicator.get_map().get_partition_count());
        let Sessions { sessions, clients, .. } = &mut self.forwarding.sessions;
        for (&id, session) in sessions {
            if session.is_abandoned || !session.slot_loads.get(&slot).is_some_and(|load| load.has_write) {
                continue;
            }
            let is_late = session.is_late(self.now, self.settings.late_write_timeout);
            let idle_duration = if is_late { Duration::ZERO } else { idle_duration };
            // A client that applies backpressure is still reading.
            if self.clients.get_connection(id).is_none_or(|connection| {
                !connection.is_write_blocked
                    && (self.superseded_writes.is_forwarded_write_superseded(id, idle_duration, self.now)
                        || self.superseded_writes.has_later_arrival(id, partition, slot))
            }) {
                session.abandon_calls(host, clients, id, self.now);
            }
        }
    }

    /// Stops the late session of the connection `id` if its client has ended its input, because it delays the exit of the server.
    #[cold]
    fn abandon_session_for_exit(&mut self, host: &mut dyn Host, id: ConnectionId) {
        let Sessions { sessions, clients, .. } = &mut self.forwarding.sessions;
        let session = sessions.get_mut(&id).expect("the connection has a session");
        if !session.is_abandoned
            && session.is_late(self.now, self.settings.late_write_timeout)
            && (self.clients.get_connection(id))
                .is_none_or(|connection| connection.has_input_ended && !connection.is_write_blocked)
        {
            session.abandon_calls(host, clients, id, self.now);
        }
    }

    /// Extends the reply timeout to the calls that the connection `id` has sent before its pipeline had a write.
    fn enforce_reply_timeout(&mut self, id: ConnectionId) {
        if self.compute_reply_timeout(id).is_some_and(|timeout| timeout.is_zero()) {
            let Sessions { sessions, clients, .. } = &mut self.forwarding.sessions;
            let client = clients.get_mut(&sessions[&id].user).expect("a session has a client");
            let complete =
                &mut |token, result: CallResult<'_>| complete_call(sessions, &self.scripts, token, result);
            client.core.expire_untimed_calls(|token| token.connection == id, complete);
        }
    }

    /// Returns the memory that the replies of the session of the connection `id` may take, after `reserved_bytes` for other sessions.
    fn compute_reply_allowance(&self, id: ConnectionId, reserved_bytes: usize) -> ReplyAllowance {
        let (sessions, limit_bytes) = (&self.forwarding.sessions.sessions, self.clients.limits.output_bytes);
        let has_memory = self.clients.has_spare_memory_after(reserved_bytes);
        let mut allowance = ReplyAllowance {
            total_bytes: limit_bytes.min(self.settings.client_buffer_bytes / 8 / sessions.len()),
            oldest_bytes: if has_memory { 2 * MAX_REPLY_BYTES } else { LARGE_TRANSFER_BYTES },
        };
        if let Some(connection) = self.clients.get_connection(id)
            && connection.get_reply_bytes() >= limit_bytes
        {
            let output = &connection.output;
            let is_first = |request: &ForwardedRequest| matches!(request.origin.destination, Destination::Reserved(index) if output.is_first_reservation(index));
            // The request with the first reservation delays all other output, so only sendable bytes count for it.
            if output.get_sendable_bytes() >= limit_bytes || !sessions[&id].requests.iter().any(is_first) {
                allowance.oldest_bytes = 0;
            }
            allowance.total_bytes = 0;
        }
        allowance
    }

    /// Starts the next calls of the connection `id`, and adds their memory to `reserved_bytes`. Returns false if one has failed.
    fn send_forwarded_batches(&mut self, id: ConnectionId, reserved_bytes: &mut usize) -> bool {
        if !self.forwarding.sessions.sessions[&id].pipeline.has_sendable_steps() {
            return true;
        }
        let allowance = self.compute_reply_allowance(id, *reserved_bytes);
        let reply_timeout = self.compute_reply_timeout(id);
        let Sessions { sessions, clients, .. } = &mut self.forwarding.sessions;
        let session = sessions.get_mut(&id).expect("the connection has a session");
        let client = clients.get_mut(&session.user).expect("a session has a client");
        let (former_bytes, mut failures) = (session.pipeline.get_reply_bytes(), Vec::new());
        session.pipeline.send_batches(allowance, |request, batch| {
            let token = CallToken { connection: id, session_number: session.number, batch };
            let is_resp3 = session.protocol == Protocol::Resp3;
            let request = rushkv_client::Request { is_resp3, reply_timeout, ..request };
            let result = match session.is_abandoned {
                true => Err((token, CallError::NotApplied(Cause::Abandoned))),
                false => client.core.submit_identified_call(self.now, request, token),
            };
            result.map_err(|(_, error)| failures.push((batch, error))).ok()?
        });
        *reserved_bytes += session.pipeline.get_reply_bytes() - former_bytes;
        client.last_used_at = self.now;
        let has_succeeded = failures.is_empty();
        failures.into_iter().for_each(|(batch, error)| session.pipeline.complete_batch(batch, Err(error)));
        has_succeeded
    }

    /// Runs the timers and writes the output of each client, drops the idle ones, and returns the earliest deadline.
    fn finish_client_turns(&mut self, host: &mut dyn Host) -> Instant {
        let (now, map, header) = (self.now, self.replicator.get_map(), &self.encode_forwarding_header());
        let Forwarding { sessions: Sessions { sessions, clients, .. }, random, .. } = &mut self.forwarding;
        let mut deadline = Instant::NEVER;
        clients.retain(|user, UserClient { core, tunnels, last_used_at }| {
            if now - *last_used_at >= CLIENT_IDLE_TIMEOUT && sessions.values().all(|each| each.user != *user)
            {
                tunnels.values().for_each(|tunnel| tunnel.close_tunnel(host));
                return false;
            }
            let refused_connections = Vec::new();
            let mut transport =
                TunnelTransport { host, map, header, user, random, tunnels, refused_connections };
            let client_deadline = core.finish_turn(now, &mut transport, &mut |token, result| {
                complete_call(sessions, &self.scripts, token, result);
                deadline = now;
            });
            deadline = deadline.min(client_deadline);
            for connection in transport.refused_connections {
                core.handle_closed(now, connection, "the map has no such server");
            }
            true
        });
        deadline
    }
}
