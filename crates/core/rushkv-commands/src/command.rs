//! A request that has been matched with the command table: its validation, keys and slot.

use std::fmt::Write;

use rushkv_resp::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES, check_limit};
use rushkv_resp::parse_integer;
use rushkv_types::{Slot, compute_slot};
use smallvec::SmallVec;

use crate::error::{CommandError, quote_argument};
use crate::handlers::keyless::describe_unknown_subcommand;
use crate::handlers::streams::reads::find_stream_keys;
use crate::spec::{CommandSpec, KeyPositions};
use crate::table::find_command;

/// The index at which the inner command of `RKV.IFVERSION` and `RKV.ONCE` starts.
const INNER_COMMAND_INDEX: usize = 3;

/// A known command with an acceptable number and size of arguments. [`resolve_command`] makes it.
#[derive(Clone, Copy, Debug)]
pub struct Command<'a> {
    /// The entry in the command table.
    pub spec: &'static CommandSpec,
    /// The command name and its arguments.
    pub arguments: &'a [&'a [u8]],
}

/// Looks up the command that `arguments` start with, and checks its arity and the size limits. These are the
/// errors that abort a transaction before it runs.
#[inline(always)]
pub fn resolve_command<'a>(arguments: &'a [&'a [u8]]) -> Result<Command<'a>, CommandError> {
    let command = match_command(arguments)?;
    if command.spec.keys == KeyPositions::Wrapper {
        command.check_inner_command()?;
    }
    if arguments.iter().any(|argument| argument.len() > MAX_KEY_BYTES) {
        command.check_sizes()?;
    }
    Ok(command)
}

#[inline(always)]
fn match_command<'a>(arguments: &'a [&'a [u8]]) -> Result<Command<'a>, CommandError> {
    let spec = arguments
        .first()
        .and_then(|name| find_command(name))
        .ok_or_else(|| describe_unknown_command(arguments))?;
    if !matches_arity(spec.arity, arguments) {
        return Err(CommandError::from_arity(spec.name));
    } else if !spec.subcommands.is_empty() {
        check_subcommand(spec, arguments)?;
    }
    Ok(Command { spec, arguments })
}

#[inline(always)]
fn matches_arity(arity: i8, arguments: &[&[u8]]) -> bool {
    let required_count = usize::from(arity.unsigned_abs());
    arguments.len() == required_count || (arity < 0 && arguments.len() > required_count)
}

#[cold]
fn check_subcommand(spec: &CommandSpec, arguments: &[&[u8]]) -> Result<(), CommandError> {
    let mut subcommands = spec.subcommands.iter().chain(&[("help", 2, "")]);
    match subcommands.find(|(name, ..)| name.as_bytes().eq_ignore_ascii_case(arguments[1])) {
        Some(&(_, arity, _)) if matches_arity(arity, arguments) => Ok(()),
        Some((name, ..)) => Err(CommandError::from_arity(&format!("{}|{name}", spec.name))),
        None => Err(describe_unknown_subcommand(arguments[1], &spec.name.to_ascii_uppercase()).into()),
    }
}

#[cold]
fn describe_unknown_command(arguments: &[&[u8]]) -> CommandError {
    let mut quoted = String::new();
    for argument in arguments.iter().skip(1) {
        let Some(remaining_bytes @ 1..) = 128usize.checked_sub(quoted.len()) else { break };
        let prefix = quote_argument(&argument[..argument.len().min(remaining_bytes)]);
        write!(quoted, "'{prefix}' ").expect("writing to a string cannot fail");
    }
    let name = quote_argument(arguments.first().copied().unwrap_or_default());
    format!("ERR unknown command '{name}', with args beginning with: {quoted}").into()
}

/// Returns the keys that the first of `arguments` counts, or none if the count is invalid.
fn get_counted_keys<'a>(arguments: &'a [&'a [u8]]) -> &'a [&'a [u8]] {
    let key_count = parse_integer(arguments[0]).and_then(|count| usize::try_from(count).ok());
    arguments[1..].get(..key_count.unwrap_or(0)).unwrap_or_default()
}

impl<'a> Command<'a> {
    /// Returns true if the command may change its keys.
    #[inline]
    pub fn is_write(&self) -> bool {
        self.spec.is_write()
    }

    /// Returns true if the command may count a TTL, or the retention of a request id, from the current time.
    #[inline]
    pub fn may_start_ttl(&self) -> bool {
        match self.spec.name {
            "set" | "getex" | "hsetex" | "hgetex" => self.arguments[2..]
                .iter()
                .any(|argument| argument.eq_ignore_ascii_case(b"ex") || argument.eq_ignore_ascii_case(b"px")),
            "setex" | "psetex" | "expire" | "pexpire" | "hexpire" | "hpexpire" | "rkv.once" => true,
            "restore" => self.arguments[2] != b"0",
            _ => self.spec.is_script || self.get_inner_command().is_some_and(|inner| inner.may_start_ttl()),
        }
    }

    /// Returns true if the command may report the time that remains until a deadline.
    #[inline]
    pub fn may_report_ttl(&self) -> bool {
        matches!(self.spec.name, "ttl" | "pttl" | "httl" | "hpttl") || self.get_script_command().is_some()
    }

    /// Returns the keys, with repetitions. If a key count in the arguments is invalid, the keys that it counts
    /// are left out, and executing the command yields an error.
    #[inline]
    pub fn get_keys(&self) -> SmallVec<[&'a [u8]; 4]> {
        let arguments = self.arguments;
        let mut keys = SmallVec::new();
        match self.spec.keys {
            KeyPositions::None => {}
            KeyPositions::Range { first: 1, last: 1, .. } => keys.push(arguments[1]),
            KeyPositions::Range { first, last, step } => {
                let end = usize::try_from(last)
                    .map_or_else(|_| arguments.len() + 1 - usize::from(last.unsigned_abs()), |last| last + 1);
                keys.extend(arguments.iter().take(end).skip(first.into()).step_by(step.into()).copied());
            }
            KeyPositions::Counted { count_index } => {
                keys.extend_from_slice(&arguments[1..count_index.into()]);
                keys.extend_from_slice(get_counted_keys(&arguments[count_index.into()..]));
            }
            KeyPositions::CountedAfterOperand => keys.extend_from_slice(get_counted_keys(&arguments[2..])),
            KeyPositions::Streams => keys.extend_from_slice(find_stream_keys(arguments)),
            KeyPositions::Wrapper => {
                keys.push(arguments[1]);
                keys.extend(self.get_inner_command().iter().flat_map(Command::get_keys));
            }
        }
        keys
    }

    /// Returns the slot of the keys, `None` if there is no key, or the `CROSSSLOT` error.
    #[inline]
    pub fn compute_slot(&self) -> Result<Option<Slot>, CommandError> {
        if let KeyPositions::Range { first: 1, last: 1, .. } = self.spec.keys {
            return Ok(Some(compute_slot(self.arguments[1])));
        }
        let keys = self.get_keys();
        let mut slots = keys.iter().map(|key| compute_slot(key));
        let first_slot = slots.next();
        if slots.all(|slot| Some(slot) == first_slot) {
            Ok(first_slot)
        } else {
            Err(CommandError::CROSS_SLOT)
        }
    }

    /// Returns the command that `RKV.IFVERSION` or `RKV.ONCE` wraps.
    #[inline]
    pub fn get_inner_command(&self) -> Option<Self> {
        if self.spec.keys != KeyPositions::Wrapper {
            return None;
        }
        match_command(&self.arguments[INNER_COMMAND_INDEX..]).ok()
    }

    /// Returns the fields or members that the command looks up by name.
    pub(crate) fn get_members(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let arguments = self.arguments;
        self.spec.members.get_indexes(arguments.len()).map(move |index| arguments[index])
    }

    /// The only nesting of wrappers is `RKV.ONCE` or `RKV.POP` around `RKV.IFVERSION`, which bounds the recursion.
    fn check_inner_command(&self) -> Result<(), CommandError> {
        let inner_arguments = &self.arguments[INNER_COMMAND_INDEX..];
        let command = match_command(inner_arguments)?;
        let inner = command.spec;
        let is_allowed = match inner.keys {
            _ if self.spec.name.starts_with("rkv.inslot") => {
                inner.is_script && inner.is_write() == self.is_write()
            }
            KeyPositions::None => false,
            KeyPositions::Wrapper => {
                matches!((self.spec.name, inner.name), ("rkv.once" | "rkv.pop", "rkv.ifversion"))
            }
            // The server would replace each `$`, so a retry would be a different command.
            _ => {
                inner.is_executable()
                    && !command.needs_admin_role()
                    && command.list_unresolved_streams().is_empty()
            }
        };
        if !is_allowed {
            return Err(format!("ERR '{}' cannot run inside '{}'", inner.name, self.spec.name).into());
        }
        resolve_command(inner_arguments).map(drop)
    }

    #[cold]
    fn check_sizes(&self) -> Result<(), CommandError> {
        for key in self.get_keys() {
            check_limit("key", key.len(), MAX_KEY_BYTES)?;
        }
        for member in self.get_members() {
            check_limit("field or member", member.len(), MAX_KEY_BYTES)?;
        }
        for argument in self.arguments {
            check_limit("value", argument.len(), MAX_VALUE_BYTES)?;
        }
        Ok(())
    }
}
