//! Framing of client input, and the dispatch of each RESP command or native call.
//!
//! Requests run directly from the driver's receive buffer. Only a partial request, or the input that is
//! left when a limit is reached, is copied into the connection.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use rushkv_commands::{Command, SharedBuffer, is_transaction_delimiter, resolve_command};
use rushkv_resp::native::{self, ClientFrame};
use rushkv_resp::{ParsedRequest, Protocol, encode_request, split_arguments};
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Instant, PartitionId, Version};

use crate::Server;
use crate::admission::scheduler::Round;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, visit_commands};
use crate::forwarding::tunnel::is_tunnel;
use crate::frontend::connection::{Barrier, Connection, Identity};
use crate::frontend::local::{CommandResult, needs_earlier_replies, needs_map};
use crate::frontend::memory::Admission;
use crate::frontend::parsing_jobs::needs_parsing_job;
use crate::server::Phase;

/// A parked request keeps an input buffer of this size instead of a copy. A smaller one would be mostly spare capacity.
pub(crate) const MIN_SHARED_INPUT_BYTES: usize = 2 << 20;
/// A native client gets a frame for each part of this size of an incomplete call, because its ping waits behind that call.
const PROGRESS_REPORT_BYTES: usize = 64 << 10;

/// Why the execution of a connection's input ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stop {
    /// The rest of the input is at most a part of one request.
    NeedsInput,
    /// A limit or a barrier was reached.
    Blocked,
}

/// The number of input bytes consumed, or the reason for consuming none.
type Step = ControlFlow<Stop, usize>;

impl Server {
    pub(crate) fn accept_connection(&mut self, host: &mut dyn Host, id: ConnectionId, address: &str) {
        // The tunnels of other servers carry the requests of clients that those have admitted.
        if self.clients.get_connection_count() >= self.settings.max_connections && !is_tunnel(id) {
            self.counters.rejected_connections += 1;
            host.write_client(id, b"-ERR max number of clients reached\r\n");
            return host.close_client(id);
        }
        self.counters.accepted_connections += 1;
        self.arrival_clock.record_input(self.now);
        self.clients.add_connection(id, address, self.get_initial_identity(), self.now);
    }

    pub(crate) fn handle_client_data(&mut self, host: &mut dyn Host, id: ConnectionId, bytes: &[u8]) {
        self.counters.input_bytes += bytes.len() as u64;
        let (arrived_at, now) =
            (self.arrival_clock.record_input(self.now), self.arrival_clock.adjust_time(self.now));
        let (is_first_in_line, is_draining) = (!self.clients.has_scheduled(), self.is_draining());
        let Some(connection) = self.clients.modify_connection(id) else { return };
        connection.progress.record_transfer(bytes.len(), self.now);
        let previous_read_at = std::mem::replace(&mut connection.description.last_read_at, self.now);
        connection.description.last_input_at = self.monitor.estimate_arrival(previous_read_at, self.now);
        if connection.barrier == Barrier::Closing {
            return;
        }
        let is_full_read = bytes.len() >= self.settings.full_read_bytes;
        // The window of a native client hides its demand, so it counts as excess only while it sheds.
        if !connection.is_native {
            connection.schedule.input.record_read(bytes.len(), is_full_read, self.now);
        }
        connection.schedule.record_read(is_full_read, self.now);
        let (has_input, follows_silence) =
            (!connection.input.is_empty(), self.now - previous_read_at >= self.settings.pipeline_silence);
        connection.pipelines.record_input(host, id, bytes.len(), has_input, follows_silence, self.now);
        let is_idle = connection.input.is_empty()
            && connection.output.get_reservation_count() + connection.output.get_sendable_bytes() == 0;
        connection.resend_risk.record_input(bytes.len(), is_idle, self.now);
        // Its library sends these requests again, to another server. A busy client would otherwise delay the exit.
        if is_draining && !connection.is_native && !connection.resend_risk.has_write() {
            connection.barrier = Barrier::Closing;
            return;
        }
        if is_first_in_line && connection.input.is_empty() {
            let (consumed_bytes, stop) = self.execute_input(host, id, bytes);
            let Some(connection) = self.clients.modify_connection(id) else { return };
            connection.input.extend_from_slice(&bytes[consumed_bytes..]);
            connection.has_backlog = stop == Stop::Blocked;
            connection.input_ages.add_bytes(bytes.len() - consumed_bytes, arrived_at, now);
            connection.input_ages.stalled_since = connection.has_backlog.then_some(now);
        } else {
            let reports_progress = connection.is_native
                && !connection.has_backlog
                && connection.input.len() % PROGRESS_REPORT_BYTES + bytes.len() >= PROGRESS_REPORT_BYTES;
            connection.append_input(bytes);
            connection.input_ages.add_bytes(bytes.len(), arrived_at, now);
            connection.input_ages.stalled_since.get_or_insert(now);
            connection
                .schedule
                .input
                .record_input(connection.input.len() - connection.input_offset, self.now);
            connection.has_backlog = true;
            if reports_progress {
                self.send_routes(id, []);
            }
            if is_first_in_line {
                self.execute_buffered_input(host, id);
            }
        }
        self.clients.schedule_connection(id, self.now);
    }

    /// Runs one round on the input that the connection `id` has buffered.
    pub(crate) fn execute_buffered_input(&mut self, host: &mut dyn Host, id: ConnectionId) {
        let Some(connection) = self.clients.modify_connection(id) else { return };
        let (input, start) = (Arc::new(std::mem::take(&mut connection.input)), connection.input_offset);
        // A client that does not read its replies causes the stall itself.
        let now = self.arrival_clock.adjust_time(self.now);
        if !connection.is_write_blocked && connection.unblocked_at <= connection.input_ages.stalled_since {
            connection.input_ages.record_stall(now);
        }
        self.shared_input = (input.len() >= MIN_SHARED_INPUT_BYTES).then(|| SharedBuffer::new(input.clone()));
        let (consumed_bytes, stop) = self.execute_input(host, id, &input[start..]);
        self.shared_input = None;
        let Some(connection) = self.clients.modify_connection(id) else { return };
        connection.has_backlog = stop == Stop::Blocked;
        connection.input_ages.remove_bytes(consumed_bytes);
        if consumed_bytes > 0 || !connection.has_backlog {
            connection.is_stalled = false;
            connection.input_ages.stalled_since = connection.has_backlog.then_some(now);
        }
        // A grant covers one request or transaction.
        if consumed_bytes > 0 && !connection.session.is_queuing() {
            connection.admission = Admission::Unneeded;
        }
        connection.input_offset += consumed_bytes;
        // Copying the rest only after half is consumed keeps the work linear, and frees a large buffer.
        connection.input = match connection.input_offset * 2 >= input.len() {
            true => input[std::mem::take(&mut connection.input_offset)..].to_vec(),
            false => Arc::unwrap_or_clone(input),
        };
    }

    /// Executes requests from the start of `input`, and returns the number of bytes consumed.
    fn execute_input(&mut self, host: &mut dyn Host, id: ConnectionId, input: &[u8]) -> (usize, Stop) {
        let Some(mut round) = self.begin_round(id) else { return (0, Stop::Blocked) };
        let (byte_count, stop) = self.execute_requests(host, id, input, &mut round);
        self.end_round(id, &round, byte_count, (stop == Stop::Blocked).then_some(input.len() - byte_count));
        if self.clients.get_connection(id).is_some_and(|connection| connection.is_native) {
            self.record_native_input(host, id, byte_count, stop == Stop::Blocked);
        }
        (byte_count, stop)
    }

    #[inline]
    fn execute_requests(
        &mut self,
        host: &mut dyn Host,
        id: ConnectionId,
        input: &[u8],
        round: &mut Round,
    ) -> (usize, Stop) {
        let (mut offset, mut prefetched_offset) = (0, 0);
        let is_native = self.clients.get_connection(id).is_some_and(|connection| connection.is_native);
        while offset < input.len() {
            if round.refused_offsets.contains(&offset)
                && let byte_count @ 1.. =
                    self.shed_commands(host, id, &input[offset..], round.refused_offsets.end - offset)
            {
                (offset, round.shed_bytes) = (offset + byte_count, round.shed_bytes + byte_count);
                continue;
            }
            let has_share = round.request_count < round.max_request_count
                && self.turn.reply_bytes < round.max_reply_bytes;
            let has_budget = has_share && self.has_turn_budget();
            if offset >= prefetched_offset && has_budget {
                prefetched_offset = offset + self.prefetch_requests(&input[offset..], is_native);
            }
            let (start, limits) = (self.now, self.clients.limits);
            let connection = self.clients.modify_connection(id);
            let Some(connection) =
                connection.filter(|connection| has_budget && connection.can_execute(limits))
            else {
                return (offset, Stop::Blocked);
            };
            connection.barrier = Barrier::None;
            self.monitor.input_arrived_at = connection.description.last_input_at;
            let arrived_at = self.arrival_clock.record_input(self.now);
            let now = self.arrival_clock.adjust_time(self.now);
            let (age, buffered_at) = connection.input_ages.get_age_and_arrival(offset);
            (self.input_age, self.input_arrived_at) =
                (age.max(now - arrived_at).max(connection.get_admission_wait()), buffered_at.min(arrived_at));
            let caller = Caller::new(id, connection);
            let step = match connection.is_native {
                true => {
                    connection.pops.is_executing_input = true;
                    self.execute_frame(host, caller, &input[offset..])
                }
                false => {
                    let parsed = connection.parser.parse_request(&input[offset..]);
                    self.forwarding.has_following_input = matches!(parsed, Ok(ParsedRequest::Request { length, .. }) if offset + length < input.len());
                    self.execute_parsed_request(host, caller, parsed)
                }
            };
            self.charge_turn(start);
            round.request_count += 1;
            if self.now < self.clients.scheduler.accounts.get_account(caller.identity).ready_at {
                round.max_request_count = 0;
            }
            match step {
                Continue(length) => offset += length,
                Break(stop) => return (offset, stop),
            }
        }
        (offset, Stop::NeedsInput)
    }

    #[inline]
    fn execute_parsed_request(
        &mut self,
        host: &mut dyn Host,
        caller: Caller,
        parsed: Result<ParsedRequest<'_>, rushkv_resp::ProtocolError>,
    ) -> Step {
        let (length, result) = match parsed {
            Ok(ParsedRequest::Incomplete) => return Break(Stop::NeedsInput),
            Ok(ParsedRequest::Skipped { length }) => return Continue(length),
            Ok(ParsedRequest::Oversized { length, error }) => (length, Err(error.into())),
            Ok(ParsedRequest::Request { length, frame }) if needs_parsing_job(&frame) => {
                (length, self.execute_large_command(host, caller, &frame)?)
            }
            Ok(ParsedRequest::Request { length, frame }) => {
                let arguments = split_arguments(&frame);
                let result = match resolve_command(&arguments) {
                    Ok(command) => self.attempt_command(host, caller, command, &frame, length)?,
                    Err(_) if rushkv_resp::is_http_line(&arguments) => {
                        return self.fail_connection(host, caller.id, rushkv_resp::HTTP_ERROR);
                    }
                    Err(error) => Err(error),
                };
                (length, result)
            }
            Err(error) => return self.fail_connection(host, caller.id, &error.to_string()),
        };
        self.counters.commands += 1;
        if let Err(error) = result {
            if let Some(connection) = self.clients.modify_connection(caller.id) {
                connection.session.record_refusal();
            }
            self.send_error(host, Origin::new_ordered(caller.id), error);
        }
        Continue(length)
    }

    /// Executes `command`, which is `length` bytes of the input, unless it must stay there.
    #[inline(always)]
    fn attempt_command(
        &mut self,
        host: &mut dyn Host,
        caller: Caller,
        command: Command<'_>,
        frame: &[u8],
        length: usize,
    ) -> ControlFlow<Stop, CommandResult> {
        if self.await_transaction_parsing(host, caller, command) || self.raise_barrier(caller, command) {
            return Break(Stop::Blocked);
        }
        let started_at = self.now;
        let result = self.execute_command(host, caller, command, frame);
        if command.spec.is_executable() && command.arguments.len() > 1 {
            self.clients.scheduler.has_read |= !command.is_write();
            self.replicator.record_stock_request();
        }
        self.record_usage(caller, &[command], length, started_at);
        Continue(result)
    }

    /// Like [`Self::attempt_command`], for a `frame` that a job parses. An inline command is too short for that.
    #[cold]
    fn execute_large_command(
        &mut self,
        host: &mut dyn Host,
        caller: Caller,
        frame: &[u8],
    ) -> ControlFlow<Stop, CommandResult> {
        let result = match self.await_parsing(host, caller, frame) {
            true => Break(Stop::Blocked),
            false => self
                .visit_parsed_frames(caller, frame, |server, frame, commands| {
                    server.attempt_command(host, caller, commands[0], frame, frame.len())
                })
                .unwrap_or_else(|error| Continue(Err(error))),
        };
        if result.is_break() {
            let connection = self.clients.modify_connection(caller.id).expect("the caller is connected");
            connection.parser.repeat_request(frame.len());
        }
        result
    }

    #[inline]
    fn record_usage(
        &mut self,
        caller: Caller,
        commands: &[Command<'_>],
        byte_count: usize,
        started_at: Instant,
    ) {
        let account = self.clients.scheduler.accounts.get_account(caller.identity);
        account.record_request(commands, byte_count, started_at, self.now);
    }

    /// Returns whether `command` must stay in the input for now, and if so blocks the connection.
    #[inline]
    fn raise_barrier(&mut self, caller: Caller, command: Command<'_>) -> bool {
        let barrier = if self.phase == Phase::AwaitingMap && needs_map(command) {
            Barrier::FirstMap
        } else if caller.has_unanswered_requests
            && (needs_earlier_replies(command) || (command.get_pop_source().is_some() && !caller.is_queuing))
            || (command.spec.involves_pubsub || caller.is_subscriber)
                && self.must_await_pubsub(caller.id, command)
        {
            Barrier::EarlierReplies
        } else {
            return false;
        };
        self.clients.modify_connection(caller.id).expect("the caller is connected").barrier = barrier;
        true
    }

    #[inline]
    fn execute_command(
        &mut self,
        host: &mut dyn Host,
        caller: Caller,
        command: Command<'_>,
        frame: &[u8],
    ) -> CommandResult {
        let slot = self.authorize_command(caller.identity, command)?;
        let is_keyless = slot.is_none() && command.get_script_command().is_none();
        let is_subscribed_mode = caller.is_subscriber && caller.protocol == Protocol::Resp2;
        if caller.is_queuing || is_subscribed_mode || is_keyless || !command.spec.is_executable() {
            self.run_local_command(host, caller, command, frame);
            return Ok(());
        }
        let submission = Submission {
            origin: Origin::new_ordered(caller.id),
            operation: Operation::Command,
            protocol: caller.protocol,
            envelope: None,
            watches: &[],
            frames: frame,
            commands: &[command],
        };
        self.submit_commands(host, slot, submission)
    }

    #[inline]
    fn execute_frame(&mut self, host: &mut dyn Host, caller: Caller, input: &[u8]) -> Step {
        let (frame, length) = match native::parse_client_frame(input) {
            Ok(Some(parsed)) => parsed,
            Ok(None) => return Break(Stop::NeedsInput),
            Err(error) => return self.fail_connection(host, caller.id, &error.to_string()),
        };
        match frame {
            ClientFrame::Call(call) if let Some(tag) = native::parse_abandonment(&call) => {
                self.abandon_pop(caller.id, tag)
            }
            ClientFrame::Call(call)
                if needs_parsing_job(call.commands) && self.await_parsing(host, caller, call.commands) =>
            {
                return Break(Stop::Blocked);
            }
            ClientFrame::Call(call) => {
                self.counters.commands += 1;
                let origin = Origin {
                    destination: Destination::Tag(call.tag),
                    read_mode: call.read_mode,
                    ..Origin::new_ordered(caller.id)
                };
                let execute = |server: &mut Self, frames: &[u8], commands: &[Command<'_>]| {
                    let (started_at, call) = (server.now, native::Call { commands: frames, ..call });
                    let result = server.execute_call(host, caller.identity, origin, &call, commands);
                    server.record_usage(caller, commands, length, started_at);
                    result
                };
                if let Err(error) = self.visit_parsed_frames(caller, call.commands, execute).flatten() {
                    self.send_error(host, origin, error);
                }
            }
            ClientFrame::Subscribe | ClientFrame::SubscribeMembers => {
                self.clients.subscribers.insert(caller.id);
                if let Some((connection, scheduler)) = self.clients.get_scheduled_connection(caller.id) {
                    scheduler.report_rate_limit(connection);
                }
                let connection = self.clients.modify_connection(caller.id).expect("the caller is connected");
                connection.receives_members = frame == ClientFrame::SubscribeMembers;
                if let Ok(partition_count) = self.get_partition_count() {
                    self.send_routes(caller.id, PartitionId::iter_all(partition_count));
                    self.publish_members([caller.id], PartitionId::iter_all(partition_count));
                    self.now = host.read_clock();
                }
            }
            ClientFrame::Unsubscribe => _ = self.clients.subscribers.remove(&caller.id),
            ClientFrame::Shed(call_count) => self.record_client_refusals(caller, call_count),
            ClientFrame::Deadline(deadline) => self.record_write_deadline(caller.id, deadline),
            ClientFrame::Ping => self.send_pong(caller.id),
        }
        Continue(length)
    }

    #[inline]
    fn execute_call(
        &mut self,
        host: &mut dyn Host,
        identity: Identity,
        origin: Origin,
        call: &native::Call<'_>,
        commands: &[Command<'_>],
    ) -> CommandResult {
        let operation = match (commands, call.batch) {
            _ if call.is_transaction => Operation::Transaction(call.watch_version.unwrap_or(Version::MAX)),
            (_, Some(batch)) => Operation::Batch(batch),
            ([command], _) if command.spec.name == "rkv.partition" => {
                return self.submit_partition_command(host, origin, call.envelope, command.arguments);
            }
            ([_], _) => Operation::Command,
            _ => {
                return Err(
                    format!("ERR a call that is no transaction has {} commands", commands.len()).into()
                );
            }
        };
        if call.envelope.is_some() {
            // An envelope is logged even around a read.
            self.check_role(
                identity,
                crate::UserRole::ReadWrite,
                commands.first().map_or("exec", |c| c.spec.name),
            )?;
        }
        let slot = match operation {
            Operation::Batch(_) => match self.validate_batch(identity, commands) {
                // A refusal would leave the outcome of the permitted steps unknown if an earlier attempt is unanswered.
                Err(_) if let prefix @ [_, ..] = self.find_permitted_prefix(identity, commands) => {
                    let mut frames = Vec::new();
                    prefix.iter().for_each(|command| encode_request(&mut frames, command.arguments));
                    let call = native::Call { commands: &frames, ..*call };
                    return visit_commands(&frames, |prefix| {
                        self.execute_call(host, identity, origin, &call, prefix)
                    })?;
                }
                result => Some(result?),
            },
            _ => self.validate_commands(identity, call.watches, commands)?,
        };
        let submission = Submission {
            origin,
            operation,
            protocol: if call.is_resp3 { Protocol::Resp3 } else { Protocol::Resp2 },
            envelope: call.envelope,
            watches: call.watches.as_bytes(),
            frames: call.commands,
            commands,
        };
        self.submit_commands(host, slot, submission)
    }

    /// Returns the steps of a batch before the first one that `identity` may not run. It is empty if there is no such step.
    #[cold]
    fn find_permitted_prefix<'a, 'c>(
        &self,
        identity: Identity,
        commands: &'a [Command<'c>],
    ) -> &'a [Command<'c>] {
        let (mut step_start, mut is_in_transaction) = (0, false);
        for (index, &command) in commands.iter().enumerate() {
            if !is_in_transaction {
                step_start = index;
            }
            if is_transaction_delimiter(&command) {
                is_in_transaction = !is_in_transaction;
            } else if self.check_command(identity, command).is_err() {
                return &commands[..step_start];
            }
        }
        &[]
    }

    /// Reports input that cannot be framed, and closes the connection after its earlier replies.
    #[cold]
    fn fail_connection(&mut self, host: &mut dyn Host, id: ConnectionId, reason: &str) -> Step {
        host.count_event("server_protocol_error");
        let connection = self.clients.modify_connection(id).expect("the caller is connected");
        tracing::debug!(client = connection.description.address, reason, "closing a client connection");
        connection.barrier = Barrier::Closing;
        if !connection.is_native {
            self.send_error(host, Origin::new_ordered(id), format!("ERR {reason}"));
        }
        Break(Stop::NeedsInput)
    }
}

/// The state of a connection at the start of one request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub id: ConnectionId,
    pub identity: Identity,
    pub protocol: Protocol,
    /// Whether the connection is between MULTI and EXEC.
    pub is_queuing: bool,
    pub has_unanswered_requests: bool,
    pub is_subscriber: bool,
    pub has_parsed_frames: bool,
}

impl Caller {
    #[inline]
    fn new(id: ConnectionId, connection: &Connection) -> Self {
        Self {
            id,
            identity: connection.identity,
            protocol: connection.session.protocol,
            is_queuing: connection.session.is_queuing(),
            has_unanswered_requests: connection.output.get_reservation_count() > 0,
            is_subscriber: connection.session.subscriber.is_some(),
            has_parsed_frames: connection.parsed_frames.is_some(),
        }
    }
}
