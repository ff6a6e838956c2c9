//! The commands that depend on the state of the server or of a connection, and not on one partition.
//!
//! Their names, arities and roles are in the command table of `rushkv-commands`. `rushkv-session` has what the proxy shares.

mod client;
mod cluster;
mod information;

use rushkv_commands::{Command, CommandError, execute_keyless_command};
use rushkv_resp::ReplyWriter;
use rushkv_session::{Action, KeyspaceCommand, ReplyMode, is_keyspace_command};
pub(crate) use rushkv_session::{CommandResult, parse_integer_argument};
use rushkv_types::Version;
use rushkv_types::driver::{ConnectionId, Host};

use crate::Server;
use crate::admin::{exports, monitoring};
use crate::executor::request::Origin;
use crate::executor::{broadcasts, tasks};
use crate::frontend::connection::{Barrier, Connection};
use crate::frontend::input::Caller;
use crate::frontend::transaction;

/// One execution of a local command.
pub(crate) struct Invocation<'a> {
    pub host: &'a mut dyn Host,
    pub connection: ConnectionId,
    pub caller: Caller,
    /// The command name and its arguments. Their number satisfies the command's arity.
    pub arguments: &'a [&'a [u8]],
    /// The reply. A handler that writes nothing has arranged for the reply to be sent separately.
    pub writer: ReplyWriter<'a>,
}

type Handler = fn(&mut Server, &mut Invocation<'_>) -> CommandResult;

/// Returns the handler of a command that the session delegates.
fn find_handler(name: &str) -> Option<Handler> {
    Some(match name {
        "client" => client::run_client,
        "rkv.cluster" => client::run_cluster_check,
        "rkv.native" => client::run_native_handshake,
        "rkv.admin" => cluster::run_admin,
        "rkv.verify" => cluster::run_verify,
        "rkv.changes" => crate::retention::feed::run_changes,
        "rkv.link" => crate::pubsub::run_link,
        "rkv.export" => exports::run_export,
        "rkv.partition" => cluster::run_partition_command,
        "script" => crate::frontend::scripts::run_script,
        "slowlog" => information::run_slowlog,
        "rkv.returns" => crate::compat::undelivered_items::run_returns,
        "rkv.hot" => information::run_hot,
        "rkv.history" => monitoring::run_history,
        _ => return None,
    })
}

/// Returns whether the reply of `command` is large and shared by connections, so that it cannot wait behind another.
fn is_slot_map_request(command: Command<'_>) -> bool {
    command.spec.name == "cluster"
        && [&b"slots"[..], b"shards", b"nodes"]
            .iter()
            .any(|name| command.arguments[1].eq_ignore_ascii_case(name))
}

/// Returns whether the reply of `command` depends on the cluster map.
pub(crate) fn needs_map(command: Command<'_>) -> bool {
    is_keyspace_command(command)
        || matches!(command.spec.name, "cluster" | "rkv.native" | "rkv.link")
        || command.spec.involves_pubsub && !command.spec.is_executable() && command.spec.name != "exec"
        || !command.get_keys().is_empty()
}

/// Returns whether `command` may run only when all earlier requests of its connection have their replies.
#[inline]
pub(crate) fn needs_earlier_replies(command: Command<'_>) -> bool {
    !command.spec.is_executable()
        && (rushkv_session::needs_earlier_replies(command)
            || is_slot_map_request(command)
            || matches!(command.spec.name, "script" | "rkv.native" | "rkv.partition"))
}

impl Server {
    /// Runs an authorized RESP command that has no keys, follows MULTI or is not executable, and sends its reply.
    pub(crate) fn run_local_command(
        &mut self,
        host: &mut dyn Host,
        caller: Caller,
        command: Command<'_>,
        frame: &[u8],
    ) {
        let mut reply = Vec::new();
        let writer = ReplyWriter::new(&mut reply, caller.protocol);
        let mut call =
            Invocation { host, connection: caller.id, caller, arguments: command.arguments, writer };
        let action = self.get_caller(&call).session.handle_command(command, frame, &mut call.writer);
        if let Err(error) = action.and_then(|action| self.perform_action(&mut call, command, action)) {
            call.writer.write_error(error);
        }
        if !reply.is_empty() {
            self.send_reply(host, Origin::new_ordered(caller.id), Version::NONE, &reply);
        }
        self.now = host.read_clock();
    }

    fn perform_action(
        &mut self,
        call: &mut Invocation<'_>,
        command: Command<'_>,
        action: Action<'_, transaction::WatchState>,
    ) -> CommandResult {
        match action {
            Action::None => {}
            Action::Execute => execute_keyless_command(
                command,
                self.replicator.get_wall_clock().get_timestamp(self.now),
                &mut call.writer,
            ),
            Action::Commit(mut transaction) => transaction::run_exec(self, call, &mut transaction)?,
            Action::Watch(keys) => transaction::run_watch(self, call, keys)?,
            Action::Login(login) => client::run_login(self, call, login)?,
            Action::SetReplyMode(mode) => self.get_caller(call).output.reply_mode.set_mode(mode),
            Action::Reset if self.has_fixed_user(call.connection) => {
                self.get_caller(call).barrier = Barrier::Closing
            }
            Action::Reset => {
                self.get_caller(call).output.reply_mode = ReplyMode::On;
                self.end_subscriptions(call.connection);
                self.clients.set_identity(call.connection, self.get_initial_identity(), self.now)
            }
            Action::Close => {
                self.end_subscriptions(call.connection);
                self.get_caller(call).barrier = Barrier::Closing
            }
            Action::PubSub(command) => crate::pubsub::run_hub_command(self, call, command)?,
            Action::SetEventFlags(event_flags) => {
                self.check_role(call.caller.identity, crate::UserRole::Admin, "config|set")?;
                self.set_event_flags(call, event_flags);
            }
            Action::PermitBackupReads => cluster::restrict_backup_reads(&mut self.get_caller(call).session),
            Action::DescribeClient => {
                call.writer.write_verbatim(client::format_clients(self, |id| id == call.connection))
            }
            Action::DescribeEndpoint(names) => {
                information::build_information(self).write_sections(names, &mut call.writer)
            }
            Action::ListParameters(patterns) => {
                information::write_parameters(self, patterns, &mut call.writer)
            }
            Action::Cluster(command) => cluster::run_cluster(self, call, command)?,
            Action::Wait(command) => command.write_reply(self.count_guaranteed_backups(), &mut call.writer),
            Action::Keyspace(KeyspaceCommand::Scan(options)) => tasks::run_scan(self, call, &options)?,
            Action::Keyspace(KeyspaceCommand::ListKeys(pattern)) => tasks::run_keys(self, call, pattern)?,
            Action::Keyspace(KeyspaceCommand::DrawKey) => tasks::run_randomkey(self, call)?,
            Action::Keyspace(KeyspaceCommand::CountEndpointKeys) => broadcasts::run_dbsize(self, call)?,
            Action::Keyspace(KeyspaceCommand::CountClusterKeys) => {
                broadcasts::run_cluster_dbsize(self, call)?
            }
            Action::Keyspace(KeyspaceCommand::Flush) => broadcasts::run_flush(self, call)?,
            Action::Delegate => {
                find_handler(command.spec.name).expect("a delegated command has a handler")(self, call)?
            }
        }
        Ok(())
    }

    /// Returns the connection that sent the command.
    pub(crate) fn get_caller(&mut self, call: &Invocation<'_>) -> &mut Connection {
        self.clients.modify_connection(call.connection).expect("the caller is connected")
    }
}

impl Invocation<'_> {
    /// Returns the first argument in lower case.
    pub(crate) fn get_subcommand(&self) -> String {
        rushkv_session::get_subcommand(self.arguments)
    }

    /// Returns the error for a subcommand that matched no pattern. `known_names` are those that exist.
    pub(crate) fn create_subcommand_error(&self, known_names: &[&str]) -> CommandError {
        rushkv_session::create_subcommand_error(self.arguments, known_names)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_in_the_table_has_an_implementation() {
        for spec in rushkv_commands::get_commands().iter().filter(|spec| !spec.is_executable()) {
            let (arguments, mut reply) = ([spec.name.as_bytes(), b"1", b"1", b"1"], Vec::new());
            let mut writer = ReplyWriter::new(&mut reply, Default::default());
            let command = Command { spec, arguments: &arguments };
            let action = rushkv_session::Session::<()>::new(1).handle_command(command, b"", &mut writer);
            assert!(
                !matches!(action, Ok(Action::Delegate)) || find_handler(spec.name).is_some(),
                "{}",
                spec.name
            );
        }
    }
}
