//! The parsing of arguments, and the errors that name them.

use std::borrow::Cow;

use rushkv_commands::CommandError;
use rushkv_resp::parse_integer;

use crate::CommandResult;

/// Returns at most 128 bytes of `argument` as text, for an error message.
pub fn format_argument(argument: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&argument[..argument.len().min(128)])
}

/// Parses a signed integer argument.
pub fn parse_integer_argument(argument: &[u8]) -> CommandResult<i64> {
    Ok(parse_integer(argument).ok_or("ERR value is not an integer or out of range")?)
}

/// Returns the argument after the command name in lower case.
pub fn get_subcommand(arguments: &[&[u8]]) -> String {
    format_argument(arguments[1]).to_ascii_lowercase()
}

/// Returns the error for a subcommand that matched no pattern. `known_names` are those that exist.
pub fn create_subcommand_error(arguments: &[&[u8]], known_names: &[&str]) -> CommandError {
    let (command, subcommand) = (format_argument(arguments[0]), get_subcommand(arguments));
    if known_names.contains(&&*subcommand) {
        return CommandError::from_arity(&format!("{}|{subcommand}", command.to_ascii_lowercase()));
    }
    let (given, supported) = (format_argument(arguments[1]), known_names.join(", ").to_ascii_uppercase());
    format!("ERR unknown subcommand '{given}'. {} supports {supported}.", command.to_ascii_uppercase()).into()
}
