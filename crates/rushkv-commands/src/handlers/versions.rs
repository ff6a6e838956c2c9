//! Commands that expose the version of a key.

use rushkv_types::Version;

use crate::arguments::parse_count;
use crate::command::resolve_command;
use crate::context::Context;
use crate::error::{NOT_AN_INTEGER, Result, fail_with};

fn get_key_version(context: &mut Context<'_>, key: &[u8]) -> Result<Version> {
    let version = context.get_header(key)?.map(|header| header.version);
    context.mutations.is_version_reported |= version == Some(context.environment.next_version);
    Ok(version.unwrap_or(Version::NONE))
}

pub(crate) fn execute_version(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let version = get_key_version(context, arguments[1])?;
    context.reply.write_unsigned(version.0);
    Ok(())
}

pub(crate) fn execute_ifversion(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let expected_version = parse_count(arguments[2], 0, NOT_AN_INTEGER)?;
    let version = get_key_version(context, arguments[1])?;
    if version != Version(expected_version) {
        return fail_with(format!("CONFLICT key is at version {version}, expected {expected_version}"));
    }
    context.run_handler(resolve_command(&arguments[3..])?)
}
