//! The commands of one connection: dispatch and transactions.
//!
//! Most requests join the pipeline of [`Requests`]. An *exclusive* one changes the state of the connection, spans
//! the cluster or blocks. It starts after all earlier ones have their replies, and later ones wait for it.

use std::cell::Cell;
use std::rc::Rc;

use rushkv_client::{Client, ReplyAllowance, Request};
use rushkv_commands::{Command, CommandError, resolve_command};
use rushkv_resp::{
    Arguments, HTTP_ERROR, Protocol, ReplyWriter, append_arguments, is_http_line, split_arguments,
};
use rushkv_types::{Slot, compute_slot};

use super::backends::Backends;
use super::blocking::{BlockedCommand, BlockingPhase, INPUT_ENDED_ERROR, InputState};
use super::key_counts::{WINDOW_KEY_COUNT, execute_long_count, is_long_count};
use super::keyspace::Keyspace;
use super::metrics::ThreadMetrics;
use super::multi_key::SplitRequest;
use super::requests::Requests;
use super::scripts::expand_script;
use super::watches::WatchSession;
use super::{CommandResult, convert_call_error, write_constant_reply};

/// What [`Session::dispatch_request`] has done.
pub enum Dispatch {
    Started,
    /// Nothing. The request must be passed to [`Session::execute_exclusive_request`] once the pipeline is empty.
    Exclusive {
        argument_count: usize,
        can_block: bool,
    },
}

/// The state of one client connection.
pub struct Session {
    pub requests: Requests,
    /// Whether the connection closes once all its requests have been answered.
    pub is_closing: bool,
    pub(super) id: u64,
    pub(super) name: Vec<u8>,
    /// The address that the replies of `CLUSTER` name.
    pub(super) advertised_address: String,
    pub(super) protocol: Protocol,
    pub(super) backends: Rc<Backends>,
    /// `None` until the connection is authenticated.
    pub(super) client: Option<Client>,
    pub(super) watches: WatchSession,
    allows_non_atomic: bool,
    /// The reply to the current request, if the proxy composes it.
    reply: Vec<u8>,
    /// The watched keys and the queued commands.
    transaction: SplitRequest,
    is_queueing: bool,
    is_aborted: bool,
    /// Whether the end of the input has interrupted a blocking command. The writes behind it were meant to follow its
    /// result, and nobody may receive what they remove. Also set if the input has ended during a pause of the proxy.
    refuses_writes: bool,
}

impl Drop for Session {
    fn drop(&mut self) {
        self.backends.remove_login(self.id);
    }
}

impl Session {
    pub fn new(id: u64, backends: Rc<Backends>, metrics: Rc<ThreadMetrics>, allows_non_atomic: bool) -> Self {
        Self {
            requests: Requests::new(metrics),
            is_closing: false,
            id,
            name: Vec::new(),
            advertised_address: String::new(),
            protocol: Protocol::Resp2,
            client: backends.get_default_client(),
            backends,
            watches: WatchSession::default(),
            allows_non_atomic,
            reply: Vec::new(),
            transaction: SplitRequest::default(),
            is_queueing: false,
            is_aborted: false,
            refuses_writes: false,
        }
    }

    pub fn is_authenticated(&self) -> bool {
        self.client.is_some()
    }

    /// Returns whether a command of the client has ended its recorded watch.
    pub fn has_finished_watch(&self) -> bool {
        self.watches.has_open_watch() && !self.transaction.has_watches()
    }

    pub fn get_transaction_bytes(&self) -> usize {
        self.transaction.get_memory_bytes()
    }

    pub(super) fn create_writer(&mut self) -> ReplyWriter<'_> {
        ReplyWriter::new(&mut self.reply, self.protocol)
    }

    /// See [`rushkv_client::Pipeline::send_batches`].
    pub fn send_requests(&mut self, allowance: ReplyAllowance) -> bool {
        self.client.as_ref().is_none_or(|client| self.requests.send_batches(client, self.protocol, allowance))
    }

    /// Adds the request in `frame` to the pipeline, unless it is exclusive.
    pub fn dispatch_request(&mut self, frame: &[u8]) -> Dispatch {
        let mut arguments = Arguments::new();
        append_arguments(&mut arguments, frame);
        let result = match resolve_command(&arguments) {
            Ok(command)
                if self.refuses_writes
                    && (command.is_write() || matches!(command.spec.name, "flushall" | "flushdb")) =>
            {
                Err(INPUT_ENDED_ERROR.into())
            }
            Ok(command) if self.follows_failure(command) => {
                self.is_aborted |= self.is_queueing;
                match command.spec.name {
                    "exec" => self.start_command(command, frame),
                    _ => Err("TIMEDOUT an earlier command in its slot has failed; it was not applied".into()),
                }
            }
            Ok(command) if self.is_exclusive(command) => {
                let can_block = command.get_blocking_condition().is_some();
                return Dispatch::Exclusive { argument_count: arguments.len(), can_block };
            }
            Ok(command)
                if self
                    .get_queued_script(command)
                    .is_some_and(|(slot, digest)| self.transaction.has_script(slot, digest)) =>
            {
                self.start_command(command, frame)
            }
            Ok(command) => match self.expand_script(command) {
                Some(frame) => {
                    let dispatch = self.dispatch_request(&frame);
                    if let Some((slot, digest)) = self.get_queued_script(command) {
                        self.transaction.set_script_digest(slot, Some(digest));
                    }
                    return dispatch;
                }
                None => self.start_command(command, frame),
            },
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

    fn list_slots(&self, command: Command<'_>) -> Vec<Slot> {
        match command.spec.name {
            "exec" => self.transaction.list_slots(),
            _ => command.get_keys().into_iter().map(compute_slot).collect(),
        }
    }

    fn follows_failure(&self, command: Command<'_>) -> bool {
        let failed_slots = &self.requests.failed_slots;
        !failed_slots.is_empty()
            && self.list_slots(command).into_iter().any(|slot| failed_slots.contains_slot(slot))
    }

    /// Refuses all later writes, and aborts an open transaction.
    pub fn refuse_remaining_writes(&mut self) {
        self.refuses_writes = true;
        self.is_aborted |= self.is_queueing;
    }

    /// Answers a request with `error`, which also aborts an open transaction.
    pub fn refuse_request(&mut self, error: CommandError) {
        let reply = self.encode_refusal(error);
        self.requests.push_reply(&reply);
    }

    fn encode_refusal(&mut self, error: CommandError) -> Vec<u8> {
        self.is_aborted |= self.is_queueing;
        self.reply.clear();
        self.create_writer().write_error(error);
        std::mem::take(&mut self.reply)
    }

    fn expand_script(&self, command: Command<'_>) -> Option<Vec<u8>> {
        self.is_authenticated().then(|| expand_script(command))?
    }

    /// Returns the slot and the digest of an `EVALSHA` in a transaction. Inside a wrapper, it might not run.
    fn get_queued_script<'a>(&self, command: Command<'a>) -> Option<(Slot, &'a [u8])> {
        if !self.is_queueing || !matches!(command.spec.name, "evalsha" | "evalsha_ro") {
            return None;
        }
        Some((command.compute_slot().ok()??, command.arguments[1]))
    }

    fn is_exclusive(&self, command: Command<'_>) -> bool {
        if command.spec.is_executable() {
            // A script without keys, or `TIME`, belongs to no partition, so it cannot be part of a batch.
            let is_keyless_script = command.get_script_command().is_some() && command.get_keys().is_empty();
            return (is_keyless_script
                || command.spec.name == "time"
                || is_long_count(command)
                || command.get_blocking_condition().is_some())
                && !self.is_queueing
                && self.is_authenticated();
        }
        match command.spec.name {
            "reset" => true,
            "exec" => {
                self.is_queueing
                    && !self.is_aborted
                    && (self.transaction.is_exclusive() || self.needs_watch_check())
            }
            "auth" | "hello" => !self.is_queueing,
            "watch" | "scan" | "keys" | "randomkey" | "dbsize" | "rkv.dbsize" | "flushall" | "flushdb" => {
                !self.is_queueing && self.is_authenticated()
            }
            _ => false,
        }
    }

    fn needs_watch_check(&self) -> bool {
        !self.transaction.has_keys() && !self.watches.has_checked_partitions
    }

    /// Adds a command to the pipeline, or writes its reply.
    fn start_command(&mut self, command: Command<'_>, frame: &[u8]) -> CommandResult {
        if command.spec.is_executable() && self.is_authenticated() && !self.is_queueing {
            if command.spec.name == "unwatch" {
                self.transaction = SplitRequest::default();
            }
            return self.start_executable_command(command, frame);
        }
        match command.spec.name {
            "quit" => {
                self.watches.end_watch();
                self.is_closing = true;
            }
            _ if !self.is_authenticated() => return Err("NOAUTH Authentication required.".into()),
            _ if self.is_queueing => return self.continue_transaction(command),
            "multi" => self.is_queueing = true,
            "exec" => return Err("ERR EXEC without MULTI".into()),
            "discard" => return Err("ERR DISCARD without MULTI".into()),
            _ => return self.execute_local_command(command),
        }
        self.create_writer().write_ok();
        Ok(())
    }

    fn start_executable_command(&mut self, command: Command<'_>, frame: &[u8]) -> CommandResult {
        match command.compute_slot() {
            Ok(Some(slot)) => self.requests.push_command(slot, command, frame),
            Ok(None) => write_constant_reply(command, &mut self.create_writer()),
            Err(error) if command.spec.name == "mset" && !self.allows_non_atomic => return Err(error),
            Err(_) => {
                let mut request = SplitRequest::default();
                request.add_command(command, true, self.protocol)?;
                self.requests.push_split_request(request, command.spec, self.protocol);
            }
        }
        Ok(())
    }

    fn continue_transaction(&mut self, command: Command<'_>) -> CommandResult {
        match command.spec.name {
            name @ ("exec" | "discard") => {
                let (mut transaction, is_aborted) = (std::mem::take(&mut self.transaction), self.is_aborted);
                (self.is_queueing, self.is_aborted) = (false, false);
                match (name, is_aborted) {
                    ("discard", _) => self.create_writer().write_ok(),
                    (_, true) => {
                        return Err("EXECABORT Transaction discarded because of previous errors.".into());
                    }
                    (_, false) => {
                        transaction.add_annotation(self.watches.create_annotation());
                        self.requests.push_split_request(transaction, command.spec, self.protocol)
                    }
                }
            }
            _ if !command.spec.is_executable() => {
                return Err("ERR Command not allowed inside a transaction".into());
            }
            _ => {
                if !self.is_aborted {
                    self.transaction.add_command(command, self.allows_non_atomic, self.protocol)?;
                }
                self.create_writer().write_simple("QUEUED");
            }
        }
        Ok(())
    }

    /// Executes a request for which [`Self::dispatch_request`] has returned [`Dispatch::Exclusive`], and returns its
    /// reply, which starts at `reply_offset`. A command that blocks sets `phase`, and ends when `input_state` changes.
    pub async fn execute_exclusive_request(
        &mut self,
        frame: &[u8],
        reply_offset: u64,
        input_state: &Cell<InputState>,
        phase: &Cell<BlockingPhase>,
    ) -> Vec<u8> {
        let arguments = split_arguments(frame);
        let command = resolve_command(&arguments).expect("dispatch_request has resolved the command");
        let metrics = self.requests.metrics.clone();
        let is_write = command.is_write() || (command.spec.name == "exec" && self.transaction.is_write());
        self.requests.has_new_write |= is_write || matches!(command.spec.name, "flushall" | "flushdb");
        let timing = metrics.begin_request(command.spec, is_write);
        metrics.finish_pass();
        let slots = self.list_slots(command);
        let result = self.execute_exclusive_command(command, frame, input_state, phase).await;
        metrics.finish_request(timing.filter(|_| command.get_blocking_condition().is_none()));
        let reply = match result {
            Ok(()) => std::mem::take(&mut self.reply),
            Err(error) => self.encode_refusal(error),
        };
        if reply.starts_with(b"-TIMEDOUT ") || reply.starts_with(b"-UNCERTAIN ") {
            self.requests.failed_slots.add_slots(slots);
            self.requests.failed_slots.record_failure(reply_offset);
        }
        reply
    }

    async fn execute_exclusive_command(
        &mut self,
        command: Command<'_>,
        frame: &[u8],
        input_state: &Cell<InputState>,
        phase: &Cell<BlockingPhase>,
    ) -> CommandResult {
        match (command.spec.name, self.client.clone()) {
            ("reset", _) => {
                let (refuses_writes, failed_slots) =
                    (self.refuses_writes, std::mem::take(&mut self.requests.failed_slots));
                let watches = std::mem::take(&mut self.watches);
                let advertised_address = std::mem::take(&mut self.advertised_address);
                *self = Self::new(
                    self.id,
                    self.backends.clone(),
                    self.requests.metrics.clone(),
                    self.allows_non_atomic,
                );
                self.advertised_address = advertised_address;
                (self.refuses_writes, self.requests.failed_slots) = (refuses_writes, failed_slots);
                self.watches = watches;
                self.create_writer().write_simple("RESET");
            }
            ("auth", _) => self.execute_auth(command.arguments).await?,
            ("hello", _) => self.execute_hello(command.arguments).await?,
            (name, None) => unreachable!("'{name}' is exclusive only after authentication"),
            ("watch", Some(client)) => self.watch_keys(&client, command).await?,
            ("exec", Some(client)) => self.execute_transaction(&client, command).await?,
            (_, Some(client)) if command.get_blocking_condition().is_some() => {
                let mut blocked = BlockedCommand {
                    client: &client,
                    protocol: self.protocol,
                    input_state,
                    phase,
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
            (_, Some(client)) if command.spec.is_executable() => {
                let expanded_frame = expand_script(command);
                let (commands, is_resp3) =
                    (expanded_frame.as_deref().unwrap_or(frame), self.protocol == Protocol::Resp3);
                let request = Request { is_resp3, is_transaction: true, commands, ..Request::default() };
                self.reply =
                    client.submit_request(request).await.map_err(convert_call_error)?.into_command_reply();
            }
            (_, Some(client)) => {
                let (keyspace, backends) = (Keyspace::open(&client).await?, self.backends.clone());
                let mut writer = self.create_writer();
                let execution = keyspace.execute_command(command, &mut writer);
                match keyspace.count_parallel_calls(command) {
                    Some(call_count) => backends.fan_out_limiter.run_command(call_count, execution).await?,
                    None => execution.await?,
                }
            }
        }
        Ok(())
    }

    async fn execute_transaction(&mut self, client: &Client, command: Command<'_>) -> CommandResult {
        let needs_watch_check = self.needs_watch_check();
        self.is_queueing = false;
        let mut transaction = std::mem::take(&mut self.transaction);
        if needs_watch_check {
            let keyspace = Keyspace::open(client).await?;
            let call_count = keyspace.count_parallel_calls(command).expect("EXEC calls all partitions");
            self.backends
                .fan_out_limiter
                .run_command(call_count, self.watches.check_partitions(&keyspace))
                .await?;
        }
        transaction.add_annotation(self.watches.create_annotation());
        self.reply = transaction.execute_exclusive(client, self.protocol).await;
        Ok(())
    }

    /// Records the current versions of the keys and of their partition. `EXEC` then requires the same versions of the
    /// keys, and that no absent key has been deleted since.
    async fn watch_keys(&mut self, client: &Client, command: Command<'_>) -> CommandResult {
        let (slot, keys) = (command.compute_slot()?.expect("WATCH has a key"), command.get_keys());
        let partition_version = Keyspace::open(client).await?.fetch_commit_version(slot);
        if !self.transaction.has_watches() {
            self.watches.begin_watch(client, keys[0]);
        } else if !self.transaction.list_slots().contains(&slot) {
            return Err(CommandError::CROSS_SLOT);
        }
        let versions = self.watches.fetch_versions(client, slot, &keys).await?;
        let partition_version = partition_version.await?;
        for (key, version) in keys.iter().zip(versions) {
            self.transaction.add_watch(slot, key, version, partition_version)?;
        }
        self.create_writer().write_ok();
        Ok(())
    }
}
