//! The commands of one connection: dispatch and transactions.
//!
//! Commands within one slot go through the [`Pipeline`]. Every other command waits for all earlier ones.

use std::rc::Rc;

use rushkv_client::{Client, Request};
use rushkv_commands::{Command, CommandError, execute_keyless_command, resolve_command};
use rushkv_resp::{Protocol, ReplyWriter, encode_request, split_arguments};
use rushkv_types::WallTime;

use super::CommandResult;
use super::backends::Backends;
use super::batch::Batch;
use super::keyspace::Keyspace;
use super::pipeline::Pipeline;

/// The state of one client connection.
pub struct Session {
    /// Encoded replies.
    pub output: Vec<u8>,
    /// Whether the connection closes once `output` is sent.
    pub is_closing: bool,
    pub(super) id: u64,
    pub(super) name: Vec<u8>,
    pub(super) protocol: Protocol,
    pub(super) backends: Rc<Backends>,
    /// `None` until the connection is authenticated.
    pub(super) client: Option<Client>,
    allows_non_atomic: bool,
    pipeline: Pipeline,
    /// The watched keys and the queued commands.
    transaction: Batch,
    is_queueing: bool,
    is_aborted: bool,
}

impl Session {
    pub fn new(id: u64, backends: Rc<Backends>, allows_non_atomic: bool) -> Self {
        Self {
            output: Vec::new(),
            is_closing: false,
            id,
            name: Vec::new(),
            protocol: Protocol::Resp2,
            client: backends.get_default_client(),
            backends,
            allows_non_atomic,
            pipeline: Pipeline::default(),
            transaction: Batch::default(),
            is_queueing: false,
            is_aborted: false,
        }
    }

    pub fn is_authenticated(&self) -> bool {
        self.client.is_some()
    }

    pub(super) fn create_writer(&mut self) -> ReplyWriter<'_> {
        ReplyWriter::new(&mut self.output, self.protocol)
    }

    /// Starts the request in `frame`. Its reply is in `output` after [`Self::collect_replies`].
    pub async fn execute_request(&mut self, frame: &[u8]) {
        let arguments = split_arguments(frame);
        let result = match resolve_command(&arguments) {
            Ok(command) => self.execute_command(command, frame).await,
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            self.refuse_request(error).await;
        }
    }

    /// Answers a request with `error`, which also aborts an open transaction.
    pub async fn refuse_request(&mut self, error: CommandError) {
        self.collect_replies().await;
        self.is_aborted |= self.is_queueing;
        self.create_writer().write_error(error);
    }

    /// Waits for all started requests, and appends their replies to `output`.
    pub async fn collect_replies(&mut self) {
        while self.pipeline.collect_reply(&mut ReplyWriter::new(&mut self.output, self.protocol)).await {}
    }

    async fn execute_command(&mut self, command: Command<'_>, frame: &[u8]) -> CommandResult {
        if command.spec.is_executable()
            && !self.is_queueing
            && let Some(client) = &self.client
            && let Ok(Some(slot)) = command.compute_slot()
        {
            if self.pipeline.is_full() {
                self.pipeline.collect_reply(&mut ReplyWriter::new(&mut self.output, self.protocol)).await;
            }
            let (is_write, is_resp3) = (command.is_write(), self.protocol == Protocol::Resp3);
            let request = Request { slot, is_write, is_resp3, commands: frame, ..Request::default() };
            self.pipeline.add_request(client, request);
            return Ok(());
        }
        self.collect_replies().await;
        // Boxing the rare paths keeps the future of an idle connection small.
        Box::pin(self.execute_exclusive_command(command)).await
    }

    /// Executes a command while no other call of this connection is unfinished.
    async fn execute_exclusive_command(&mut self, command: Command<'_>) -> CommandResult {
        match (command.spec.name, self.client.clone()) {
            ("quit", _) => {
                self.is_closing = true;
                self.create_writer().write_ok();
            }
            ("reset", _) => {
                let output = std::mem::take(&mut self.output);
                *self = Self { output, ..Self::new(self.id, self.backends.clone(), self.allows_non_atomic) };
                self.create_writer().write_simple("RESET");
            }
            ("auth", _) if !self.is_queueing => self.execute_auth(command.arguments).await?,
            ("hello", _) if !self.is_queueing => self.execute_hello(command.arguments).await?,
            (_, None) => return Err("NOAUTH Authentication required.".into()),
            (_, Some(client)) if self.is_queueing => self.continue_transaction(&client, command).await?,
            (_, Some(client)) => self.execute_standalone_command(&client, command).await?,
        }
        Ok(())
    }

    async fn execute_standalone_command(&mut self, client: &Client, command: Command<'_>) -> CommandResult {
        let mut writer = ReplyWriter::new(&mut self.output, self.protocol);
        match command.spec.name {
            "multi" => self.is_queueing = true,
            "watch" => self.watch_keys(client, command).await?,
            "unwatch" => self.transaction = Batch::default(),
            "exec" => return Err("ERR EXEC without MULTI".into()),
            "discard" => return Err("ERR DISCARD without MULTI".into()),
            "scan" | "keys" | "dbsize" | "flushall" | "flushdb" => {
                return Keyspace::open(client).await?.execute_command(command, &mut writer).await;
            }
            _ if !command.spec.is_executable() => return self.execute_local_command(command),
            _ if command.get_keys().is_empty() => {
                execute_keyless_command(command, read_wall_time(), &mut writer);
                return Ok(());
            }
            name => {
                if name == "mset" && !self.allows_non_atomic {
                    return Err(CommandError::CROSS_SLOT);
                }
                let mut batch = Batch::default();
                batch.add_command(command, true, self.protocol)?;
                return batch.execute_batch(client, false, &mut writer).await;
            }
        }
        self.create_writer().write_ok();
        Ok(())
    }

    async fn continue_transaction(&mut self, client: &Client, command: Command<'_>) -> CommandResult {
        let mut writer = ReplyWriter::new(&mut self.output, self.protocol);
        match command.spec.name {
            name @ ("exec" | "discard") => {
                let (batch, is_aborted) = (std::mem::take(&mut self.transaction), self.is_aborted);
                (self.is_queueing, self.is_aborted) = (false, false);
                match (name, is_aborted) {
                    ("discard", _) => writer.write_ok(),
                    (_, true) => {
                        writer.write_error("EXECABORT Transaction discarded because of previous errors.")
                    }
                    (_, false) => batch.execute_batch(client, true, &mut writer).await?,
                }
            }
            _ if !command.spec.is_executable() => {
                return Err("ERR Command not allowed inside a transaction".into());
            }
            _ => {
                if !self.is_aborted {
                    self.transaction.add_command(command, self.allows_non_atomic, self.protocol)?;
                }
                writer.write_simple("QUEUED");
            }
        }
        Ok(())
    }

    /// Records the current version of each key. `EXEC` then requires the same versions.
    async fn watch_keys(&mut self, client: &Client, command: Command<'_>) -> CommandResult {
        let slot = command.compute_slot()?.expect("WATCH has a key");
        for key in command.get_keys() {
            let mut commands = Vec::new();
            encode_request(&mut commands, &[b"RKV.VERSION", key]);
            let reply =
                super::fetch_reply(client, Request { slot, commands: &commands, ..Request::default() })
                    .await?;
            let version = reply.as_integer().ok_or(super::UNEXPECTED_REPLY)?;
            self.transaction.add_watch(slot, key, version as u64)?;
        }
        Ok(())
    }
}

pub(super) fn read_wall_time() -> WallTime {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as WallTime
}
