//! The commands of one connection: their dispatch, on top of `rushkv-session`.
//!
//! Most requests join the pipeline of [`Requests`]. An *exclusive* one changes the state of the connection, spans
//! the cluster or blocks. It starts after all earlier ones have their replies, and later ones wait for it.

use std::cell::Cell;
use std::rc::Rc;

use rushkv_client::{Client, Delivery, MIN_REPLY_TIMEOUT, ReplyAllowance, Request};
use rushkv_commands::{Command, CommandError, resolve_command};
use rushkv_resp::{
    Arguments, HTTP_ERROR, Protocol, ReplyWriter, append_arguments, is_http_line, split_arguments,
};
use rushkv_session::{
    Action, Endpoint, KeyspaceCommand, NOT_AUTHENTICATED_ERROR, ReplyMode, needs_authentication,
    needs_earlier_replies,
};
use rushkv_types::{Slot, compute_slot};

use super::backends::Backends;
use super::blocking::{BlockedCommand, BlockingPhase, INPUT_ENDED_ERROR, InputState};
use super::key_counts::{WINDOW_KEY_COUNT, execute_long_count, is_long_count};
use super::keyspace::Keyspace;
use super::metrics::ThreadMetrics;
use super::multi_key::SplitRequest;
use super::pubsub::{Attachment, wait_for_event_flags};
use super::requests::{MAX_SHED_RUN_LENGTH, PIPELINE_TIMEOUT_REASON, Requests};
use super::scripts::{check_keyless_script, declare_first_key, expand_script, may_script_publish};
use super::superseded_writes::compute_key_hash;
use super::transactions::{is_exclusive_transaction, summarize_transaction};
use super::unfinished_writes::{EARLIER_WRITE_REASON, ExclusiveWrites, FLUSH_HASH, WRITE_CHECK_INTERVAL};
use super::watches::WatchSession;
use super::{CommandResult, convert_call_error, write_constant_reply};

/// What [`Session::dispatch_request`] has done.
pub enum Dispatch {
    Started,
    /// Nothing. The request must wait for the earlier replies, and later ones for it.
    Deferred,
    /// Nothing. The request must be passed to [`Session::execute_exclusive_request`] once the pipeline is empty.
    Exclusive {
        argument_count: usize,
        can_block: bool,
    },
}

fn is_config_set(command: Command<'_>) -> bool {
    command.spec.name == "config" && command.arguments[1].eq_ignore_ascii_case(b"set")
}

fn is_flush(command: Command<'_>) -> bool {
    matches!(command.spec.name, "flushall" | "flushdb")
}

/// The state of one client connection.
pub struct Session {
    pub requests: Requests,
    /// Whether the connection closes once all its requests have been answered.
    pub is_closing: bool,
    pub(super) state: rushkv_session::Session<()>,
    pub(super) endpoint: Endpoint<'static>,
    pub(super) peer_address: String,
    /// The address that the replies of `CLUSTER` name.
    pub(super) advertised_address: String,
    pub(super) backends: Rc<Backends>,
    /// `None` until the connection is authenticated.
    pub(super) client: Option<Client>,
    pub(super) watches: WatchSession,
    /// Present together with the subscriber of `state`.
    pub(super) attachment: Option<Rc<Attachment>>,
    pub(super) allows_non_atomic: bool,
    /// The reply to the current request, if the proxy composes it.
    pub(super) reply: Vec<u8>,
    /// Whether the end of the input has interrupted a blocking command. The writes behind it were meant to follow its
    /// result, and nobody may receive what they remove. Also set if the input has ended during a pause of the proxy.
    refuses_writes: bool,
    pub(super) write_order: super::superseded_writes::WriteOrder,
    /// Whether a write has started since the connection was last idle.
    pub(super) has_pipelined_write: bool,
}

impl Drop for Session {
    fn drop(&mut self) {
        self.requests.close_connection(self.state.id);
        self.end_subscriptions();
        self.backends.remove_login(self.state.id);
    }
}

impl Session {
    pub fn new(id: u64, backends: Rc<Backends>, metrics: Rc<ThreadMetrics>, allows_non_atomic: bool) -> Self {
        Self {
            requests: Requests::new(metrics),
            is_closing: false,
            state: rushkv_session::Session::new(id),
            endpoint: Endpoint::default(),
            peer_address: String::new(),
            advertised_address: String::new(),
            client: backends.get_default_client(),
            backends,
            watches: WatchSession::default(),
            attachment: None,
            allows_non_atomic,
            reply: Vec::new(),
            refuses_writes: false,
            write_order: Default::default(),
            has_pipelined_write: false,
        }
    }

    pub fn is_authenticated(&self) -> bool {
        self.client.is_some()
    }

    /// Returns whether a command of the client has ended its recorded watch.
    pub fn has_finished_watch(&self) -> bool {
        self.watches.has_open_watch() && !self.state.has_watches()
    }

    pub fn get_transaction_bytes(&self) -> usize {
        self.state.get_memory_bytes()
    }

    pub(super) fn create_writer(&mut self) -> ReplyWriter<'_> {
        ReplyWriter::new(&mut self.reply, self.state.protocol)
    }

    /// See [`rushkv_client::Pipeline::send_batches`].
    pub fn send_requests(&mut self, allowance: ReplyAllowance) -> bool {
        if self.requests.is_empty() && !self.state.is_queuing() {
            self.requests.unfinished_writes.cancel_wait();
        }
        self.client.as_ref().is_none_or(|client| {
            self.requests.send_batches(client, self.state.id, self.state.protocol, allowance)
        })
    }

    /// Refuses the commands that start in the first `max_bytes` of `input`, up to one that must run. They have waited too long under
    /// overload. Returns their number and their size.
    pub fn shed_commands(&mut self, input: &[u8], max_bytes: usize) -> (usize, usize) {
        let (mut count, mut offset) = (0, 0);
        while offset < max_bytes
            && count < MAX_SHED_RUN_LENGTH
            && let Some((_, length)) = rushkv_server::find_sheddable_command(&input[offset..])
        {
            (count, offset) = (count + 1, offset + length);
        }
        if count > 0 {
            self.state.record_refusal();
            self.requests.push_shed_commands(count);
        }
        (count, offset)
    }

    /// Returns false if `command` is a write or a flush that the end of the input forbids.
    #[inline]
    fn admit_command(&mut self, command: Command<'_>) -> bool {
        if !is_flush(command) && !command.is_write() {
            if self.state.is_queuing() && command.spec.name == "exec" {
                self.admit_transaction();
            }
            return true;
        }
        if self.refuses_writes || !self.is_authenticated() {
            return !self.refuses_writes;
        }
        match is_flush(command) {
            true => self.admit_write(FLUSH_HASH),
            false => command.get_keys().iter().all(|key| self.admit_write(compute_key_hash(key))),
        }
    }

    /// Records a write of the hash key with `hash`. Returns false if the end of the input forbids it.
    #[inline]
    fn admit_write(&mut self, hash: u64) -> bool {
        self.requests.unfinished_writes.push_write(hash);
        match hash {
            FLUSH_HASH => self.write_order.admit_flush(self.state.id),
            _ => self.write_order.admit_write(self.state.id, hash),
        }
    }

    /// Admits the queued writes again, because they start only at `EXEC`. Aborts the transaction if one is refused.
    fn admit_transaction(&mut self) {
        let hashes = self.requests.unfinished_writes.take_unstarted_writes();
        if !hashes.into_iter().all(|hash| self.admit_write(hash)) {
            self.state.record_refusal();
        }
    }

    /// Adds the request in `frame` to the pipeline, unless it is exclusive.
    pub fn dispatch_request(&mut self, frame: &[u8]) -> Dispatch {
        let dispatch = self.dispatch_command(frame);
        if !self.state.is_queuing() {
            self.requests.record_write_start();
        }
        dispatch
    }

    #[inline]
    fn dispatch_command(&mut self, frame: &[u8]) -> Dispatch {
        let mut arguments = Arguments::new();
        append_arguments(&mut arguments, frame);
        let result = match resolve_command(&arguments) {
            Ok(command) if !self.admit_command(command) => Err(INPUT_ENDED_ERROR.into()),
            Ok(command)
                if self.is_authenticated()
                    && !self.state.is_queuing()
                    && let Some(frame) = declare_first_key(command) =>
            {
                return self.dispatch_command(&frame);
            }
            Ok(command)
                if (command.spec.involves_pubsub || self.attachment.is_some())
                    && self.state.must_await_pubsub(
                        command,
                        !self.requests.is_empty(),
                        may_script_publish,
                    ) =>
            {
                return Dispatch::Deferred;
            }
            Ok(command) if self.state.is_in_subscribed_mode() => {
                self.handle_command(command, frame).map(drop)
            }
            Ok(command) if self.follows_failure(command) => {
                self.state.record_refusal();
                match command.spec.name {
                    "exec" => self.start_command(command, frame),
                    _ if self.requests.has_timed_out => {
                        Err(format!("TIMEDOUT {PIPELINE_TIMEOUT_REASON}; the command was not applied").into())
                    }
                    _ => Err("TIMEDOUT an earlier command in its slot has failed; it was not applied".into()),
                }
            }
            Ok(command) if self.is_exclusive(command) => {
                let can_block = command.get_blocking_condition().is_some();
                return Dispatch::Exclusive { argument_count: arguments.len(), can_block };
            }
            Ok(command) => self.start_command(command, frame),
            Err(_) if is_http_line(&arguments) => {
                self.is_closing = true;
                Err(format!("ERR {HTTP_ERROR}").into())
            }
            Err(error) => Err(error),
        };
        match result {
            Err(error) => self.refuse_request(error),
            Ok(()) if self.reply.is_empty() => {}
            Ok(()) => self.requests.push_reply(&std::mem::take(&mut self.reply)),
        }
        Dispatch::Started
    }

    /// Returns the slots of `command`, and whether it writes.
    fn summarize_command(&self, command: Command<'_>) -> (Vec<Slot>, bool) {
        match &self.state.transaction {
            Some(transaction) if command.spec.name == "exec" => summarize_transaction(transaction),
            _ => (command.get_keys().into_iter().map(compute_slot).collect(), command.is_write()),
        }
    }

    fn follows_failure(&self, command: Command<'_>) -> bool {
        let Requests { failed_slots, has_timed_out, .. } = &self.requests;
        (*has_timed_out || !failed_slots.is_empty())
            && (self.summarize_command(command).0.into_iter())
                .any(|slot| *has_timed_out || failed_slots.contains_slot(slot))
    }

    /// Refuses all later writes, and aborts an open transaction.
    pub fn refuse_remaining_writes(&mut self) {
        self.refuses_writes = true;
        self.state.record_refusal();
    }

    /// Answers a request with `error`, which also aborts an open transaction.
    pub fn refuse_request(&mut self, error: CommandError) {
        let reply = self.encode_refusal(error);
        self.requests.push_reply(&reply);
    }

    fn encode_refusal(&mut self, error: CommandError) -> Vec<u8> {
        self.state.record_refusal();
        self.reply.clear();
        self.create_writer().write_error(error);
        std::mem::take(&mut self.reply)
    }

    fn is_exclusive(&self, command: Command<'_>) -> bool {
        if command.spec.is_executable() {
            // A script without keys, or `TIME`, belongs to no partition, so it cannot be part of a batch.
            let is_keyless_script = command.get_script_command().is_some() && command.get_keys().is_empty();
            return (is_keyless_script
                || command.spec.name == "time"
                || is_long_count(command)
                || command.get_blocking_condition().is_some())
                && !self.state.is_queuing()
                && self.is_authenticated();
        }
        match self.state.transaction.as_deref() {
            Some(transaction) if command.spec.name == "exec" => {
                is_exclusive_transaction(transaction, self.watches.has_checked_partitions)
            }
            _ => needs_earlier_replies(command) || is_config_set(command),
        }
    }

    /// Passes `command` to the session layer. Returns its action if that needs a call.
    fn handle_command<'a>(
        &mut self,
        command: Command<'a>,
        frame: &[u8],
    ) -> CommandResult<Option<Action<'a, ()>>> {
        if !self.is_authenticated() && needs_authentication(command) {
            return Err(NOT_AUTHENTICATED_ERROR.into());
        }
        let may_span_slots = match self.state.is_queuing() {
            true => self.allows_non_atomic && !self.state.has_watches(),
            false => command.spec.is_executable(),
        };
        if !may_span_slots {
            command.compute_slot()?;
        }
        let mut writer = ReplyWriter::new(&mut self.reply, self.state.protocol);
        let action = self.state.handle_command(command, frame, &mut writer)?;
        self.perform_local_action(command, action)
    }

    /// Adds a command that is not exclusive to the pipeline, or writes its reply.
    fn start_command(&mut self, command: Command<'_>, frame: &[u8]) -> CommandResult {
        if command.spec.is_executable()
            && self.is_authenticated()
            && !self.state.is_queuing()
            && let Ok(Some(slot)) = command.compute_slot()
        {
            self.requests.push_command(slot, command, expand_script(command).as_deref().unwrap_or(frame));
            return Ok(());
        }
        let request = match self.handle_command(command, frame)? {
            None => return Ok(()),
            Some(Action::Commit(transaction)) => self.split_transaction(*transaction)?,
            Some(Action::Execute) => match command.compute_slot() {
                Ok(_) => {
                    write_constant_reply(command, &mut self.create_writer());
                    return Ok(());
                }
                Err(error) if command.spec.name == "mset" && !self.allows_non_atomic => return Err(error),
                Err(_) => {
                    let mut request = SplitRequest::default();
                    request.add_command(command, true, self.state.protocol)?;
                    request
                }
            },
            Some(_) => unreachable!("'{}' is exclusive", command.spec.name),
        };
        self.requests.push_split_request(request, command.spec, self.state.protocol);
        Ok(())
    }

    /// Returns the writes of the exclusive request in `frame`, which is about to start. The client abandons a blocking one by itself.
    pub fn prepare_exclusive_writes(&mut self, frame: &[u8]) -> ExclusiveWrites {
        let arguments = split_arguments(frame);
        let command = resolve_command(&arguments).expect("dispatch_request has resolved the command");
        self.requests.update_writes(self.state.id);
        let hashes = match command.spec.name {
            _ if is_flush(command) => vec![FLUSH_HASH],
            "exec" => self.requests.unfinished_writes.take_unstarted_writes(),
            _ if command.is_write() && command.get_blocking_condition().is_none() => {
                command.get_keys().into_iter().map(compute_key_hash).collect()
            }
            _ => Vec::new(),
        };
        ExclusiveWrites::new(self.state.id, hashes)
    }

    /// Executes a request for which [`Self::dispatch_request`] has returned [`Dispatch::Exclusive`], and returns its
    /// reply, which starts at `reply_offset`. A command that blocks sets `phase` and `delivery`, and ends when `input_state` changes.
    pub async fn execute_exclusive_request(
        &mut self,
        frame: &[u8],
        reply_offset: u64,
        input_state: &Cell<InputState>,
        phase: &Cell<BlockingPhase>,
        delivery: &Cell<Option<Delivery>>,
    ) -> Vec<u8> {
        let arguments = split_arguments(frame);
        let command = resolve_command(&arguments).expect("dispatch_request has resolved the command");
        let metrics = self.requests.metrics.clone();
        let (slots, is_write) = self.summarize_command(command);
        self.requests.has_new_write |= is_write || is_flush(command);
        let timing = metrics.begin_request(command.spec, is_write);
        metrics.finish_pass();
        let may_start = !(is_write || is_flush(command)) || self.wait_for_earlier_writes().await;
        let result = match may_start || command.spec.name == "exec" {
            true => self.execute_exclusive_command(command, frame, input_state, phase, delivery).await,
            false => Err(format!("TIMEDOUT {EARLIER_WRITE_REASON}; the command was not applied").into()),
        };
        if !self.state.is_queuing() {
            self.requests.record_write_start();
        }
        metrics.finish_request(timing.filter(|_| command.get_blocking_condition().is_none()));
        let reply = match result {
            Ok(()) => std::mem::take(&mut self.reply),
            Err(error) => self.encode_refusal(error),
        };
        if reply.starts_with(b"-TIMEDOUT ") || reply.starts_with(b"-UNCERTAIN ") {
            self.requests.failed_slots.add_slots(slots);
            if self.requests.reply_mode == ReplyMode::On {
                self.requests.failed_slots.record_failure(reply_offset);
            }
        }
        if reply.is_empty() || self.requests.reply_mode.admit_reply() { reply } else { Vec::new() }
    }

    /// Waits for the writes that an exclusive one must follow, at the expense of its reply timeout. Returns false if that has
    /// elapsed, which aborts an open transaction.
    async fn wait_for_earlier_writes(&mut self) -> bool {
        let Some(client) = self.client.as_mut().filter(|_| self.requests.unfinished_writes.may_wait()) else {
            return true;
        };
        let Some(timeout) = client.reply_timeout.or(client.get_default_reply_timeout()) else { return true };
        let started_at = tokio::time::Instant::now();
        while self.requests.unfinished_writes.must_wait() {
            if started_at.elapsed() >= timeout {
                self.state.record_refusal();
                return false;
            }
            tokio::time::sleep(WRITE_CHECK_INTERVAL).await;
        }
        client.reply_timeout = Some(timeout.saturating_sub(started_at.elapsed()));
        true
    }

    async fn execute_exclusive_command(
        &mut self,
        command: Command<'_>,
        frame: &[u8],
        input_state: &Cell<InputState>,
        phase: &Cell<BlockingPhase>,
        delivery: &Cell<Option<Delivery>>,
    ) -> CommandResult {
        let Some(action) = self.handle_command(command, frame)? else {
            if is_config_set(command) {
                wait_for_event_flags().await;
            }
            return Ok(());
        };
        match (action, self.client.clone()) {
            (Action::Login(login), _) => self.execute_login(login).await?,
            (_, None) => unreachable!("'{}' needs authentication", command.spec.name),
            (Action::Watch(keys), Some(client)) => self.watch_keys(&client, keys).await?,
            (Action::Commit(transaction), Some(client)) => {
                self.execute_transaction(&client, transaction).await?
            }
            (Action::Wait(command), Some(client)) => {
                let backup_count = Keyspace::open(&client).await?.fetch_backup_count(self.state.id).await?;
                command.write_reply(backup_count, &mut self.create_writer());
            }
            (Action::Keyspace(keyspace_command), Some(client)) => {
                self.execute_keyspace_command(&client, keyspace_command, command.arguments).await?
            }
            (_, Some(client)) if command.get_blocking_condition().is_some() => {
                let mut blocked = BlockedCommand {
                    client: &client,
                    protocol: self.state.protocol,
                    input_state,
                    phase,
                    delivery,
                    was_interrupted: false,
                };
                let result = blocked.execute_command(command, frame).await;
                self.refuses_writes |= blocked.was_interrupted;
                self.reply = result?;
            }
            (_, Some(client)) if is_long_count(command) => {
                let execution = execute_long_count(&client, command);
                let count = self.backends.fan_out_limiter.run_command(WINDOW_KEY_COUNT, execution).await?;
                self.create_writer().write_integer(count);
            }
            (_, Some(client)) => {
                check_keyless_script(command)?;
                let expanded_frame = expand_script(command);
                let (commands, is_resp3) =
                    (expanded_frame.as_deref().unwrap_or(frame), self.state.protocol == Protocol::Resp3);
                let request = Request { is_resp3, is_transaction: true, commands, ..Request::default() };
                self.reply =
                    client.submit_request(request).await.map_err(convert_call_error)?.into_command_reply();
            }
        }
        Ok(())
    }

    async fn execute_keyspace_command(
        &mut self,
        client: &Client,
        command: KeyspaceCommand<'_>,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let keyspace = Keyspace::open(client).await?;
        let mut writer = ReplyWriter::new(&mut self.reply, self.state.protocol);
        let execution = keyspace.execute_command(&command, arguments, &mut writer);
        match command {
            KeyspaceCommand::Scan(_) | KeyspaceCommand::ListKeys(_) | KeyspaceCommand::DrawKey => {
                // Each of their consecutive calls would get the whole reply timeout.
                let Some(timeout) = client.reply_timeout.filter(|_| self.has_pipelined_write) else {
                    return execution.await;
                };
                let result = tokio::time::timeout(timeout.max(MIN_REPLY_TIMEOUT), execution).await;
                result.map_err(|_| format!("TIMEDOUT {PIPELINE_TIMEOUT_REASON}"))?
            }
            _ => self.backends.fan_out_limiter.run_command(keyspace.get_partition_count(), execution).await,
        }
    }
}
