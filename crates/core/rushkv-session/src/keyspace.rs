//! The arguments of the commands that cover many partitions.

use rushkv_commands::{Command, SYNTAX_ERROR, ScanOptions};

use crate::CommandResult;

/// A valid command that covers many partitions.
pub enum KeyspaceCommand<'a> {
    /// `SCAN`.
    Scan(ScanOptions<'a>),
    /// `KEYS` with this pattern.
    ListKeys(&'a [u8]),
    /// `RANDOMKEY`.
    DrawKey,
    /// `DBSIZE`, which covers the keys of the endpoint.
    CountEndpointKeys,
    /// `RKV.DBSIZE`.
    CountClusterKeys,
    /// `FLUSHALL` or `FLUSHDB`.
    Flush,
}

/// Returns whether `command` covers many partitions.
pub fn is_keyspace_command(command: Command<'_>) -> bool {
    matches!(
        command.spec.name,
        "scan" | "keys" | "randomkey" | "dbsize" | "rkv.dbsize" | "flushall" | "flushdb"
    )
}

impl<'a> KeyspaceCommand<'a> {
    /// Parses a `command` for which [`is_keyspace_command`] holds.
    pub(crate) fn parse_command(command: Command<'a>) -> CommandResult<Self> {
        let is_flush_mode =
            |mode: &[u8]| mode.eq_ignore_ascii_case(b"sync") || mode.eq_ignore_ascii_case(b"async");
        Ok(match (command.spec.name, command.arguments) {
            ("scan", arguments) => Self::Scan(ScanOptions::parse_key_scan(arguments)?),
            ("keys", arguments) => Self::ListKeys(arguments[1]),
            ("randomkey", _) => Self::DrawKey,
            ("dbsize", _) => Self::CountEndpointKeys,
            ("rkv.dbsize", _) => Self::CountClusterKeys,
            (_, [_]) => Self::Flush,
            (_, [_, mode]) if is_flush_mode(mode) => Self::Flush,
            _ => return Err(SYNTAX_ERROR.into()),
        })
    }
}
