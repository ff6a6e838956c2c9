//! Adapts the commands of a backup or an export, also of an earlier release, so that a server accepts them.

use std::borrow::Cow;

use rushkv_resp::limits::{MAX_KEY_BYTES, MAX_REQUEST_BYTES};
use rushkv_resp::{encode_request, split_arguments};

/// The largest command that is sent whole. The rest of a request is for its envelope, and for two more commands with its key.
const MAX_COMMAND_BYTES: usize = MAX_REQUEST_BYTES - 2 * MAX_KEY_BYTES - (16 << 10);
/// An upper bound of the encoding of an argument, without its contents.
const ARGUMENT_OVERHEAD_BYTES: usize = 16;
/// The group that exists while a stream without entries is created.
const TEMPORARY_GROUP: &[u8] = b"rushkv:restore:8f1c5a0e7b3d4296";

/// Converts consecutive commands.
#[derive(Default)]
pub struct CommandAdapter {
    /// The last stream that a command has created.
    created_stream: Option<Vec<u8>>,
}

impl CommandAdapter {
    /// Returns the commands that have the effect of `command`.
    pub fn adapt_command<'a>(&mut self, command: &'a [u8]) -> Vec<Cow<'a, [u8]>> {
        let arguments = split_arguments(command);
        let key = arguments[1];
        match arguments[0] {
            b"XADD" | b"RKV.XRESTORE" => self.created_stream = Some(key.to_vec()),
            // The export of a log, or of a salvaged replica, may have a stream's header and none of its elements.
            b"XSETID" if self.created_stream.take().is_none_or(|created| created != key) => {
                return vec![
                    encode_command(&[b"XGROUP", b"CREATE", key, TEMPORARY_GROUP, b"0", b"MKSTREAM"]),
                    encode_command(&[b"XGROUP", b"DESTROY", key, TEMPORARY_GROUP]),
                    command.into(),
                ];
            }
            _ => {}
        }
        if command.len() <= MAX_COMMAND_BYTES { vec![command.into()] } else { split_command(&arguments) }
    }
}

fn encode_command(arguments: &[&[u8]]) -> Cow<'static, [u8]> {
    let mut command = Vec::new();
    encode_request(&mut command, arguments);
    command.into()
}

/// Divides the members of a command, or the fields of a stream entry, among commands of at most [`MAX_COMMAND_BYTES`].
fn split_command(arguments: &[&[u8]]) -> Vec<Cow<'static, [u8]>> {
    let (mut prefix, later_prefix): (&[&[u8]], &[&[u8]]) = match arguments[0] {
        b"XADD" => (&arguments[..3], &[b"RKV.XRESTORE", arguments[1], arguments[2], b"FIELDS"]),
        _ => (&arguments[..2], &arguments[..2]),
    };
    let measure_arguments = |arguments: &[&[u8]]| {
        arguments.iter().map(|each| each.len() + ARGUMENT_OVERHEAD_BYTES).sum::<usize>()
    };
    // A chunk of two arguments is a field with its value, a score with its member, or two members.
    let (mut pairs, mut commands) = (arguments[prefix.len()..].chunks(2).peekable(), Vec::new());
    while let Some(first_pair) = pairs.next() {
        let mut part = [prefix, first_pair].concat();
        let mut byte_count = measure_arguments(&part);
        while let Some(pair) = pairs.next_if(|pair| byte_count + measure_arguments(pair) <= MAX_COMMAND_BYTES)
        {
            byte_count += measure_arguments(pair);
            part.extend(pair);
        }
        commands.push(encode_command(&part));
        prefix = later_prefix;
    }
    commands
}

/// Returns whether the error `message` only says that a partial export deletes something that it lacks, or has a header that
/// is older than its entries. The stream then keeps the counters of those entries.
pub fn is_error_harmless(message: &[u8]) -> bool {
    const PREFIXES: [&str; 4] = [
        "ERR The XGROUP subcommand requires the key to exist",
        "NOGROUP No such consumer group",
        "ERR The ID specified in XSETID is smaller than the target stream top item",
        "ERR The entries_added specified in XSETID is smaller than the target stream length",
    ];
    PREFIXES.iter().any(|prefix| message.starts_with(prefix.as_bytes()))
}
