//! Commands and transactions with decoded replies.

use rushkv_commands::{CommandError, NO_SCRIPT_ERROR, resolve_command};
use rushkv_resp::native::Watches;
use rushkv_resp::{Arguments, Reply, encode_request};
use rushkv_types::{Slot, Version, compute_slot};

use super::{Client, RawResponse};
use crate::{CallError, Request};

/// The result of a command or transaction.
#[derive(Clone, Debug, PartialEq)]
pub struct Response {
    /// The reply, in the shape of RESP2. For a transaction it is the array of the commands' replies.
    pub reply: Reply<'static>,
    /// The version of the write in its partition, or 0 for a read.
    pub version: u64,
}

/// Why a command or transaction has no [`Response`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request was not sent: the command is unknown or malformed, or its keys are not in one slot.
    #[error("{0}")]
    InvalidRequest(#[from] CommandError),
    /// The server answered with this error, such as `WRONGTYPE`. Nothing was changed.
    #[error("{0}")]
    Server(String),
    /// A script that may write has ended with this error. The writes that it had made remain.
    #[error("{0}")]
    Script(String),
    /// A key that the transaction watched has another version. Nothing was changed.
    #[error("a watched key has changed")]
    WatchConflict,
    /// No reply arrived, or it could not be decoded.
    #[error(transparent)]
    Call(#[from] CallError),
}

/// Commands on the keys of one slot that take effect atomically and in order.
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    slot: Option<Slot>,
    is_write: bool,
    has_script: bool,
    watches: Vec<u8>,
    commands: Vec<u8>,
    /// The first error, which execution reports.
    error: Option<CommandError>,
}

impl Transaction {
    /// Creates an empty transaction.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends a command.
    #[must_use]
    pub fn add_command(mut self, arguments: &[impl AsRef<[u8]>]) -> Self {
        let arguments: Arguments<'_> = arguments.iter().map(AsRef::as_ref).collect();
        let result = resolve_command(&arguments).and_then(|command| {
            if !command.spec.is_executable() {
                return Err(
                    format!("ERR '{}' needs a plain connection to a server", command.spec.name).into()
                );
            }
            self.is_write |= command.is_write();
            self.has_script |= command.get_script_command().is_some();
            command.compute_slot()?.map_or(Ok(()), |slot| self.require_slot(slot))
        });
        encode_request(&mut self.commands, &arguments);
        self.error = self.error.or(result.err());
        self
    }

    /// Makes the transaction depend on `key` being at `version`, which [`Client::get_key_version`] returns.
    #[must_use]
    pub fn watch_key(mut self, key: impl AsRef<[u8]>, version: u64) -> Self {
        let result = self.require_slot(compute_slot(key.as_ref()));
        Watches::append_watch(&mut self.watches, key.as_ref(), Version(version));
        self.error = self.error.or(result.err());
        self
    }

    fn build_request(&self, is_transaction: bool) -> Result<Request<'_>, CommandError> {
        self.error.clone().map_or(Ok(()), Err)?;
        Ok(Request {
            slot: self.slot.ok_or_else(|| CommandError::from("ERR the request names no key"))?,
            is_write: self.is_write,
            is_transaction,
            watches: Watches::parse_watches(&self.watches).expect("append_watch encoded the watches"),
            commands: &self.commands,
            ..Request::default()
        })
    }

    /// `is_wrapped` states that a single command was sent as a transaction.
    fn decode_response(
        &self,
        mut response: RawResponse,
        is_transaction: bool,
        is_wrapped: bool,
    ) -> Result<Response, Error> {
        if is_wrapped {
            response = RawResponse { version: response.version, bytes: response.into_command_reply() };
        }
        match response.decode_reply().ok_or_else(create_decode_error)? {
            Reply::Error(message) => {
                let message = String::from_utf8_lossy(&message).into_owned();
                // A refusal has no version, and a transaction puts the errors of its commands in its array.
                let has_run = response.version > 0 && !is_transaction && message != NO_SCRIPT_ERROR;
                Err(if self.has_script && self.is_write && has_run {
                    Error::Script(message)
                } else {
                    Error::Server(message)
                })
            }
            reply => Ok(Response { reply, version: response.version }),
        }
    }

    fn require_slot(&mut self, slot: Slot) -> Result<(), CommandError> {
        if *self.slot.get_or_insert(slot) == slot { Ok(()) } else { Err(CommandError::CROSS_SLOT) }
    }
}

impl Client {
    /// Executes one command that has a key.
    ///
    /// ```no_run
    /// # async fn run_example() -> Result<(), rushkv_client::Error> {
    /// use rushkv_client::{Client, ClientConfig};
    ///
    /// let client = Client::new(ClientConfig::new(vec!["127.0.0.1:7000".into()]));
    /// let response = client.execute_command(&["INCR", "{user:7}:unread"]).await?;
    /// println!("count {:?} at version {}", response.reply.as_integer(), response.version);
    /// # Ok(())
    /// # }
    /// ```
    pub async fn execute_command(&self, arguments: &[impl AsRef<[u8]>]) -> Result<Response, Error> {
        let arguments: Arguments<'_> = arguments.iter().map(AsRef::as_ref).collect();
        let (batch, command) = (Transaction::new().add_command(&arguments), resolve_command(&arguments)?);
        match command.get_blocking_condition() {
            None => self.execute_commands(&batch, false).await,
            Some(_) if command.get_inner_command().is_some() => {
                let name = command.spec.name;
                let message =
                    format!("ERR the client cannot block inside '{name}'; it pops exactly once by itself");
                Err(CommandError::from(message).into())
            }
            Some(_) => match self.resolve_last_ids(batch.build_request(true)?.slot, command).await? {
                Some(frame) => self.execute_blocking_command(&rushkv_resp::split_arguments(&frame)).await,
                None => self.execute_blocking_command(&arguments).await,
            },
        }
    }

    /// Runs a blocking command in transactions, where it does not block, and waits for its keys between them.
    async fn execute_blocking_command(&self, arguments: &[&[u8]]) -> Result<Response, Error> {
        let batch = Transaction::new().add_command(arguments);
        let command = resolve_command(arguments)?;
        let condition = command.get_blocking_condition().expect("the command can block");
        let read_id = command.build_noack_read_id();
        let request = batch.build_request(true)?;
        let mut attempted_at = tokio::time::Instant::now();
        let deadline = condition.timeout.and_then(|timeout| attempted_at.checked_add(timeout));
        loop {
            let response = match &read_id {
                Some(id) => self.retained_reads.execute_attempt(id, || self.submit_request(request)).await?,
                None => self.execute_abandonable_request(request, std::future::pending()).await?,
            };
            let response = batch.decode_response(response, false, true)?;
            if response.reply != Reply::Null
                || !self.wait_for_condition(request.slot, &condition, attempted_at, deadline).await?
            {
                return Ok(response);
            }
            attempted_at = tokio::time::Instant::now();
        }
    }

    /// Executes a transaction. As in Redis, a command that fails puts an error in the array of replies, and
    /// the other commands still take effect.
    pub async fn execute_transaction(&self, transaction: &Transaction) -> Result<Response, Error> {
        let response = self.execute_commands(transaction, true).await?;
        if response.reply == Reply::Null { Err(Error::WatchConflict) } else { Ok(response) }
    }

    /// Returns the version of the last write to `key`, or 0 if the key is absent.
    pub async fn get_key_version(&self, key: impl AsRef<[u8]>) -> Result<u64, Error> {
        let reply = self.execute_command(&[b"RKV.VERSION", key.as_ref()]).await?.reply;
        Ok(reply.as_integer().ok_or_else(create_decode_error)? as u64)
    }

    async fn execute_commands(&self, batch: &Transaction, is_transaction: bool) -> Result<Response, Error> {
        // Inside an array, the error of a script that logs nothing differs from a refusal.
        let is_wrapped = !is_transaction && batch.has_script && !batch.is_write;
        let response = self.submit_request(batch.build_request(is_transaction || is_wrapped)?).await?;
        batch.decode_response(response, is_transaction, is_wrapped)
    }
}

fn create_decode_error() -> CallError {
    CallError::Uncertain(crate::Cause::Refused("the server's reply is malformed".to_owned()))
}
