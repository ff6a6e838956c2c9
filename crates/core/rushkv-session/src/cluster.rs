//! `CLUSTER`, `WAIT` and `WAITAOF`.

use rushkv_commands::Command;
use rushkv_resp::ReplyWriter;
use rushkv_types::compute_slot;

use crate::{Action, CommandResult, create_subcommand_error, get_subcommand, parse_integer_argument};

/// A subcommand of `CLUSTER` that depends on the topology.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClusterCommand {
    /// `CLUSTER SLOTS`.
    Slots,
    /// `CLUSTER SHARDS`.
    Shards,
    /// `CLUSTER NODES`.
    Nodes,
    /// `CLUSTER INFO`.
    Info,
    /// `CLUSTER MYID`.
    MyId,
}

pub(crate) fn handle_cluster_command<'a, WatchState>(
    arguments: &[&[u8]],
    writer: &mut ReplyWriter<'_>,
) -> CommandResult<Action<'a, WatchState>> {
    Ok(Action::Cluster(match (&*get_subcommand(arguments), &arguments[2..]) {
        ("slots", []) => ClusterCommand::Slots,
        ("shards", []) => ClusterCommand::Shards,
        ("nodes", []) => ClusterCommand::Nodes,
        ("info", []) => ClusterCommand::Info,
        ("myid", []) => ClusterCommand::MyId,
        ("keyslot", [key]) => {
            writer.write_unsigned(compute_slot(key).into());
            return Ok(Action::None);
        }
        _ => {
            return Err(create_subcommand_error(
                arguments,
                &["info", "keyslot", "myid", "nodes", "shards", "slots"],
            ));
        }
    }))
}

/// A valid `WAIT` or `WAITAOF`. It runs after the replies of all earlier writes, each of which is then synced on every member.
#[derive(Clone, Copy, Debug)]
pub struct WaitCommand {
    includes_primary: bool,
}

impl WaitCommand {
    pub(crate) fn parse_command(command: Command<'_>) -> CommandResult<Self> {
        let values = command.arguments[1..].iter().map(|argument| parse_integer_argument(argument));
        if values.collect::<CommandResult<Vec<_>>>()?.last().is_some_and(|&timeout| timeout < 0) {
            return Err("ERR timeout is negative".into());
        }
        Ok(Self { includes_primary: command.spec.name == "waitaof" })
    }

    /// Writes the reply for a cluster in which each partition has at least `backup_count` backups.
    pub fn write_reply(self, backup_count: u64, writer: &mut ReplyWriter<'_>) {
        if self.includes_primary {
            writer.write_array_header(2);
            writer.write_unsigned(1);
        }
        writer.write_unsigned(backup_count);
    }
}
