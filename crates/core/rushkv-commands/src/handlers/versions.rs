//! Commands that expose the version of a key.

use rushkv_types::Version;

use crate::arguments::parse_count;
use crate::command::resolve_command;
use crate::context::Context;
use crate::error::{NOT_AN_INTEGER, Result, SYNTAX_ERROR, fail_with};
use crate::execute::Watch;
use crate::view::Key;

fn get_key_version(context: &mut Context<'_>, key: &[u8]) -> Result<Version> {
    let version = context.get_header(key)?.map(|header| header.version);
    context.mutations.is_version_reported |= version == Some(context.environment.get_write_version());
    Ok(version.unwrap_or(Version::NONE))
}

pub(crate) fn execute_version(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    match arguments[2..] {
        [] => {
            let version = get_key_version(context, arguments[1])?;
            context.reply.write_unsigned(version.0);
        }
        [option] if option.eq_ignore_ascii_case(b"watch") => {
            let version = read_watch_version(context, arguments[1])?;
            context.reply.write_integer(version.0.cast_signed());
        }
        _ => return fail_with(SYNTAX_ERROR),
    }
    Ok(())
}

/// Returns the [`Watch::key_version`] of a watch that starts now.
fn read_watch_version(context: &mut Context<'_>, key: &[u8]) -> Result<Version> {
    // As for a write, an expired key is deleted first. Its later deletion would count as a change.
    context.is_write = true;
    let version = get_key_version(context, key)?;
    if version != Version::NONE {
        return Ok(version);
    }
    let has_mutations = !context.mutations.is_empty();
    context.mutations.is_version_reported |= has_mutations;
    Ok(Watch::encode_absence(match has_mutations {
        true => context.environment.get_write_version(),
        false => context.view.get_deletion_version(Key::from_user(key)),
    }))
}

pub(crate) fn execute_ifversion(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let expected_version = parse_count(arguments[2], 0, NOT_AN_INTEGER)?;
    let version = get_key_version(context, arguments[1])?;
    if version != Version(expected_version) {
        return fail_with(format!("CONFLICT key is at version {version}, expected {expected_version}"));
    }
    context.run_handler(resolve_command(&arguments[3..])?)
}
