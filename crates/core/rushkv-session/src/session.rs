//! The state of a connection, and the dispatch of its commands.

use rushkv_commands::Command;
use rushkv_commands::notifications::EventFlags;
use rushkv_pubsub::HubCommand;
use rushkv_resp::{Protocol, ReplyWriter};

use crate::publications::PublicationRoute;
use crate::subscriptions::{Subscriber, is_hub_command, parse_hub_command};
use crate::{
    ClusterCommand, CommandResult, KeyspaceCommand, Login, ReplyMode, Transaction, WaitCommand,
    is_keyspace_command,
};

/// The state that a client has set on its connection. `WatchState` is that of [`Transaction`].
#[derive(Default)]
pub struct Session<WatchState> {
    /// The reply to `CLIENT ID`.
    pub id: u64,
    /// The encoding of replies.
    pub protocol: Protocol,
    /// The value of `CLIENT SETNAME`.
    pub name: String,
    /// The value of `CLIENT SETINFO LIB-NAME`.
    pub library_name: String,
    pub(crate) library_version: String,
    /// Whether the client has sent `READONLY`.
    pub is_read_only: bool,
    /// Present from `WATCH` or `MULTI` until the end of the transaction.
    pub transaction: Option<Box<Transaction<WatchState>>>,
    /// Present while the connection has a subscription, or a pub/sub command without a reply.
    pub subscriber: Option<Subscriber>,
    /// The route of the unanswered requests that may publish.
    pub(crate) publication_route: Option<PublicationRoute>,
}

/// What the endpoint must do for a command. It writes the reply, unless the variant says that it has been written.
pub enum Action<'a, WatchState> {
    /// Nothing. The reply has been written.
    None,
    /// Execute the command, which [is executable](rushkv_commands::CommandSpec::is_executable).
    Execute,
    /// Execute the transaction, which has left the session.
    Commit(Box<Transaction<WatchState>>),
    /// Read the versions of these keys, and pass them to [`Transaction::add_watch`].
    Watch(&'a [&'a [u8]]),
    /// Verify the credentials, if any, and call [`Session::complete_login`].
    Login(Login<'a>),
    /// Call [`ReplyMode::set_mode`]. The reply, if any, has been written.
    SetReplyMode(ReplyMode),
    /// Restore the identity and the [`ReplyMode`] of a new connection, and call [`Session::leave_hub`]. The reply has been written.
    Reset,
    /// Call [`Session::leave_hub`], execute nothing more, and close the connection after the reply, which has been written.
    Close,
    /// Let backups answer reads, or clear [`Session::is_read_only`]. The reply has been written.
    PermitBackupReads,
    /// Reply with the line of [`Session::format_client`].
    DescribeClient,
    /// Call [`crate::Information::write_sections`] with these names.
    DescribeEndpoint(&'a [&'a [u8]]),
    /// Call [`crate::Endpoint::write_parameters`] with these patterns.
    ListParameters(&'a [&'a [u8]]),
    /// Change `notify-keyspace-events`.
    SetEventFlags(EventFlags),
    /// Call [`Session::push_hub_command`].
    PubSub(HubCommand),
    /// Describe the cluster.
    Cluster(ClusterCommand),
    /// Call [`WaitCommand::write_reply`].
    Wait(WaitCommand),
    /// Execute a command that covers many partitions.
    Keyspace(KeyspaceCommand<'a>),
    /// Execute or refuse a command that depends on the endpoint, such as an administrative one.
    Delegate,
}

/// Returns whether `command` may run only when all earlier requests of its connection have their replies.
pub fn needs_earlier_replies(command: Command<'_>) -> bool {
    is_keyspace_command(command)
        || matches!(command.spec.name, "auth" | "hello" | "reset" | "watch" | "wait" | "waitaof")
        || (command.spec.name == "client" && command.arguments[1].eq_ignore_ascii_case(b"reply"))
}

impl<WatchState: Default> Session<WatchState> {
    /// Returns the state of a new connection.
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    /// Returns whether the connection is between `MULTI` and `EXEC`.
    #[inline]
    pub fn is_queuing(&self) -> bool {
        self.transaction.as_ref().is_some_and(|transaction| transaction.is_queuing())
    }

    /// Returns whether the connection watches a key.
    pub fn has_watches(&self) -> bool {
        self.transaction.as_ref().is_some_and(|transaction| transaction.has_watches())
    }

    /// Returns the memory of the watches, the subscriptions and the queued commands.
    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        self.transaction.as_ref().map_or(0, |transaction| transaction.get_memory_bytes())
            + self.subscriber.as_ref().map_or(0, |subscriber| subscriber.status.memory_bytes)
    }

    /// Records that a request has been refused. After `MULTI`, that frees the transaction and makes its `EXEC` fail.
    pub fn record_refusal(&mut self) {
        if self.is_queuing() {
            self.transaction = Some(Box::new(Transaction::new_aborted()));
        }
    }

    /// Handles an authorized `command`, whose encoding is `frame`. An error has been [recorded](Self::record_refusal), but not written.
    pub fn handle_command<'a>(
        &mut self,
        command: Command<'a>,
        frame: &[u8],
        writer: &mut ReplyWriter<'_>,
    ) -> CommandResult<Action<'a, WatchState>> {
        let result = match command.spec.name {
            "quit" => {
                self.transaction = None;
                writer.write_ok();
                Ok(Action::Close)
            }
            "reset" => {
                (self.transaction, self.protocol, self.is_read_only) = (None, Protocol::Resp2, false);
                self.name.clear();
                writer.write_simple("RESET");
                Ok(Action::Reset)
            }
            _ if self.is_in_subscribed_mode() => Self::handle_subscribed_command(command, writer),
            _ if self.is_queuing() => self.continue_transaction(command, frame, writer),
            _ => self.start_command(command, writer),
        };
        result.inspect_err(|_| self.record_refusal())
    }

    fn continue_transaction<'a>(
        &mut self,
        command: Command<'_>,
        frame: &[u8],
        writer: &mut ReplyWriter<'_>,
    ) -> CommandResult<Action<'a, WatchState>> {
        match command.spec.name {
            "exec" => {
                let transaction = self.transaction.take().filter(|transaction| !transaction.is_aborted());
                let mut transaction =
                    transaction.ok_or("EXECABORT Transaction discarded because of previous errors.")?;
                transaction.bind_publications()?;
                return Ok(Action::Commit(transaction));
            }
            "discard" => {
                self.transaction = None;
                writer.write_ok();
            }
            _ => {
                self.transaction.get_or_insert_default().queue_command(command, frame)?;
                writer.write_simple("QUEUED");
            }
        }
        Ok(Action::None)
    }

    fn start_command<'a>(
        &mut self,
        command: Command<'a>,
        writer: &mut ReplyWriter<'_>,
    ) -> CommandResult<Action<'a, WatchState>> {
        let arguments = command.arguments;
        match command.spec.name {
            "multi" => self.transaction.get_or_insert_default().begin_queuing(),
            "unwatch" => self.transaction = None,
            "asking" => {}
            "readwrite" => self.is_read_only = false,
            "readonly" => {
                self.is_read_only = true;
                writer.write_ok();
                return Ok(Action::PermitBackupReads);
            }
            "watch" => {
                self.transaction.get_or_insert_default().reserve_watches(&arguments[1..])?;
                return Ok(Action::Watch(&arguments[1..]));
            }
            "exec" => return Err("ERR EXEC without MULTI".into()),
            "discard" => return Err("ERR DISCARD without MULTI".into()),
            "auth" => return Login::parse_auth(arguments).map(Action::Login),
            "hello" => return Login::parse_hello(arguments, self.protocol).map(Action::Login),
            "client" => return self.handle_client_command(arguments, writer),
            "info" => return Ok(Action::DescribeEndpoint(&arguments[1..])),
            "config" => return crate::information::parse_config(arguments),
            "cluster" => return crate::cluster::handle_cluster_command(arguments, writer),
            "wait" | "waitaof" => return WaitCommand::parse_command(command).map(Action::Wait),
            _ if command.spec.is_executable() => return Ok(Action::Execute),
            _ if is_hub_command(command) => return parse_hub_command(command).map(Action::PubSub),
            _ if is_keyspace_command(command) => {
                return KeyspaceCommand::parse_command(command).map(Action::Keyspace);
            }
            _ => return Ok(Action::Delegate),
        }
        writer.write_ok();
        Ok(Action::None)
    }
}
