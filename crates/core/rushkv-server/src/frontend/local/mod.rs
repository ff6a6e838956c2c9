//! The commands that depend on the state of the server or of a connection, and not on one partition.
//!
//! Their names, arities and roles are in the command table of `rushkv-commands`.

mod client;
mod cluster;
mod information;

use std::borrow::Cow;

use rushkv_commands::{Command, CommandError, execute_keyless_command};
use rushkv_resp::{ReplyWriter, parse_integer};
use rushkv_types::Version;
use rushkv_types::driver::{ConnectionId, Host};

pub use self::client::write_hello_reply;
pub use self::information::REDIS_VERSION;
use crate::Server;
use crate::admin::{exports, monitoring};
use crate::executor::request::Origin;
use crate::executor::{broadcasts, tasks};
use crate::frontend::connection::Connection;
use crate::frontend::input::Caller;
use crate::frontend::transaction;

/// The result of a command. The error is the reply.
pub(crate) type CommandResult<T = ()> = Result<T, CommandError>;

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

fn find_handler(name: &str) -> Option<Handler> {
    Some(match name {
        "multi" => transaction::run_multi,
        "exec" => transaction::run_exec,
        "discard" => transaction::run_discard,
        "watch" => transaction::run_watch,
        "unwatch" => transaction::run_unwatch,
        "auth" => client::run_auth,
        "hello" => client::run_hello,
        "quit" => client::run_quit,
        "reset" => client::run_reset,
        "client" => client::run_client,
        "rkv.cluster" => client::run_cluster_check,
        "rkv.native" => client::run_native_handshake,
        "cluster" => cluster::run_cluster,
        "asking" | "readonly" | "readwrite" => cluster::run_routing_hint,
        "wait" => cluster::run_wait,
        "waitaof" => cluster::run_waitaof,
        "rkv.admin" => cluster::run_admin,
        "rkv.verify" => cluster::run_verify,
        "rkv.export" => exports::run_export,
        "rkv.partition" => cluster::run_partition_command,
        "script" => crate::frontend::scripts::run_script,
        "config" => information::run_config,
        "info" => information::run_info,
        "slowlog" => information::run_slowlog,
        "rkv.hot" => information::run_hot,
        "rkv.history" => monitoring::run_history,
        "dbsize" => broadcasts::run_dbsize,
        "rkv.dbsize" => broadcasts::run_cluster_dbsize,
        "flushall" | "flushdb" => broadcasts::run_flush,
        "keys" => tasks::run_keys,
        "randomkey" => tasks::run_randomkey,
        "scan" => tasks::run_scan,
        _ => return None,
    })
}

/// Returns whether `command` covers many partitions.
fn covers_all_partitions(command: Command<'_>) -> bool {
    matches!(
        command.spec.name,
        "dbsize" | "rkv.dbsize" | "flushall" | "flushdb" | "keys" | "randomkey" | "scan"
    )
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
    covers_all_partitions(command)
        || matches!(command.spec.name, "cluster" | "rkv.native")
        || !command.get_keys().is_empty()
}

/// Returns whether `command` may run only when all earlier requests of its connection have their replies.
#[inline]
pub(crate) fn needs_earlier_replies(command: Command<'_>) -> bool {
    !command.spec.is_executable()
        && (covers_all_partitions(command)
            || is_slot_map_request(command)
            || matches!(
                command.spec.name,
                "auth"
                    | "hello"
                    | "reset"
                    | "script"
                    | "watch"
                    | "wait"
                    | "waitaof"
                    | "rkv.native"
                    | "rkv.partition"
            ))
}

impl Server {
    /// Runs an authorized RESP command that has no keys or that the server implements, and sends its reply.
    pub(crate) fn run_local_command(&mut self, host: &mut dyn Host, caller: Caller, command: Command<'_>) {
        let mut reply = Vec::new();
        let writer = ReplyWriter::new(&mut reply, caller.protocol);
        let mut call =
            Invocation { host, connection: caller.id, caller, arguments: command.arguments, writer };
        match find_handler(command.spec.name) {
            Some(handler) => handler(self, &mut call).unwrap_or_else(|error| call.writer.write_error(error)),
            None => {
                execute_keyless_command(command, self.replicator.get_wall_time(self.now), &mut call.writer)
            }
        }
        if !reply.is_empty() {
            self.send_reply(host, Origin::new_ordered(caller.id), Version::NONE, &reply);
        }
        self.now = host.read_clock();
    }

    /// Returns the connection that sent the command.
    pub(crate) fn get_caller(&mut self, call: &Invocation<'_>) -> &mut Connection {
        self.clients.modify_connection(call.connection).expect("the caller is connected")
    }
}

impl Invocation<'_> {
    /// Returns the first argument in lower case.
    pub(crate) fn get_subcommand(&self) -> String {
        format_argument(self.arguments[1]).to_ascii_lowercase()
    }

    /// Returns the error for a subcommand that matched no pattern. `known_names` are those that exist.
    pub(crate) fn create_subcommand_error(&self, known_names: &[&str]) -> CommandError {
        let (command, subcommand) = (format_argument(self.arguments[0]), self.get_subcommand());
        if known_names.contains(&&*subcommand) {
            return CommandError::from_arity(&format!("{}|{subcommand}", command.to_ascii_lowercase()));
        }
        let (given, supported) =
            (format_argument(self.arguments[1]), known_names.join(", ").to_ascii_uppercase());
        format!("ERR unknown subcommand '{given}'. {} supports {supported}.", command.to_ascii_uppercase())
            .into()
    }
}

/// Returns at most 128 bytes of `argument` as text, for an error message.
fn format_argument(argument: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&argument[..argument.len().min(128)])
}

/// Parses a signed integer argument.
pub(crate) fn parse_integer_argument(argument: &[u8]) -> CommandResult<i64> {
    Ok(parse_integer(argument).ok_or("ERR value is not an integer or out of range")?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_in_the_table_has_an_implementation() {
        for spec in rushkv_commands::get_commands() {
            assert!(spec.is_executable() || find_handler(spec.name).is_some(), "{}", spec.name);
        }
    }
}
