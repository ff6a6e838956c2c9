//! Classifies the commands of the replication stream. It does no I/O.
//!
//! From version 7 on, a source sends the effects of scripts, random and blocking commands, and only absolute times.

use rushkv_commands::resolve_command;
use rushkv_resp::limits::MAX_REQUEST_BYTES;
use rushkv_resp::parse_integer;

use super::tracker::Effect;

/// What the import does with a command.
#[derive(Debug, PartialEq)]
pub enum Action<'a> {
    /// It changes no key.
    Ignore,
    /// It changes the functions, which are not imported.
    WarnOfFunctions,
    Select(usize),
    Flush,
    /// The cluster executes it as it is.
    Replay(Vec<&'a [u8]>, Effect),
    /// The cluster executes it separately for each group of this many arguments, which starts with a key.
    Split(usize, Effect),
    /// These keys are copied from the source.
    Copy(Vec<&'a [u8]>),
    /// The keys that the source names for it are copied.
    CopyUnknownKeys,
    /// It changes a database that is not imported.
    OtherDatabase,
    /// The import cannot continue.
    Fail,
}

/// Classifies the command `arguments`, of `frame_bytes`, which the source executed in `selected_database`.
pub fn classify_command<'a>(
    arguments: &'a [&'a [u8]],
    frame_bytes: usize,
    selected_database: usize,
    imported_database: usize,
) -> Action<'a> {
    let parse_database = |text| parse_integer(text).and_then(|number| usize::try_from(number).ok());
    let name = arguments[0].to_ascii_lowercase();
    match (&name[..], &arguments[1..]) {
        // Nobody reads the cluster before the cut-over, so a transaction need not be atomic.
        (b"ping" | b"replconf" | b"multi" | b"exec" | b"publish" | b"spublish" | b"script", _) => {
            Action::Ignore
        }
        (b"function", _) => Action::WarnOfFunctions,
        (b"select", [database]) => parse_database(database).map_or(Action::Fail, Action::Select),
        (b"flushall", _) => Action::Flush,
        (b"swapdb", databases) => {
            match databases.iter().any(|text| parse_database(text) == Some(imported_database)) {
                true => Action::Fail,
                false => Action::Ignore,
            }
        }
        // These two can write to the imported database from another.
        (b"move", [key, _]) => Action::Copy(vec![key]),
        (b"copy", [_, destination, options @ ..]) if has_option(options, &["db"]) => {
            Action::Copy(vec![destination])
        }
        _ if selected_database != imported_database => Action::OtherDatabase,
        (b"flushdb", _) => Action::Flush,
        (b"del" | b"unlink", _) => Action::Split(1, Effect::Delete),
        (b"mset", _) => Action::Split(2, Effect::Overwrite(None)),
        _ => match resolve_command(arguments) {
            Ok(command) if command.is_write() && !command.get_keys().is_empty() => {
                let keys = command.get_keys().to_vec();
                let is_replayable = command.compute_slot().is_ok()
                    && command.get_blocking_condition().is_none()
                    && frame_bytes < MAX_REQUEST_BYTES / 2;
                match find_effect(command.spec.name, arguments).filter(|_| is_replayable) {
                    Some(effect) => Action::Replay(keys, effect),
                    None => Action::Copy(keys),
                }
            }
            _ => Action::CopyUnknownKeys,
        },
    }
}

fn has_option(options: &[&[u8]], names: &[&str]) -> bool {
    options.iter().any(|option| names.iter().any(|name| option.eq_ignore_ascii_case(name.as_bytes())))
}

/// Returns `None` if the result of the command depends on when or where it runs, or its deadline is not evident.
fn find_effect(name: &str, arguments: &[&[u8]]) -> Option<Effect> {
    Some(match (name, &arguments[2..]) {
        ("set", [_]) => Effect::Overwrite(None),
        ("set", [_, option, time]) if option.eq_ignore_ascii_case(b"pxat") => {
            Effect::Overwrite(Some(parse_integer(time)?))
        }
        ("set", [_, options @ ..]) if has_option(options, &["ex", "px", "exat", "pxat"]) => return None,
        ("pexpireat", [time, ..]) => Effect::SetDeadline(Some(parse_integer(time)?)),
        ("hdel", _) => Effect::DeleteFields,
        ("persist", _) => Effect::SetDeadline(None),
        ("rename" | "renamenx" | "copy", _) => Effect::Transfer,
        ("expire" | "pexpire" | "expireat" | "setex" | "psetex" | "getex" | "restore", _) => return None,
        ("hexpire" | "hpexpire" | "hexpireat" | "hpexpireat" | "hsetex" | "hgetex", _) => return None,
        // The bytes of a sparse counter depend on the server.
        ("pfadd" | "pfmerge", _) => return None,
        ("spop" | "eval" | "evalsha" | "xreadgroup" | "xautoclaim", _) => return None,
        // Lexicographic ranges over different scores, and negative offsets, select other members than in the source.
        ("zremrangebylex" | "zrangestore", _) => return None,
        _ => Effect::Modify,
    })
}
