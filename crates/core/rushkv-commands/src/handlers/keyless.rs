//! Commands that need neither data nor the state of a connection.

use crate::arguments::{Keyword, parse_i64};
use crate::command::resolve_command;
use crate::context::Context;
use crate::error::{CommandError, Result, SYNTAX_ERROR, fail_with, quote_argument};
use crate::table::{COMMAND_COUNT, find_command, get_commands};

pub(crate) fn describe_unknown_subcommand(subcommand: &[u8], command_name: &str) -> String {
    format!("ERR unknown subcommand '{}'. Try {command_name} HELP.", quote_argument(subcommand))
}

pub(crate) fn execute_ping(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    match arguments {
        [_] => context.reply.write_simple("PONG"),
        [_, message] => context.reply.write_bulk(message),
        _ => return fail_with(CommandError::from_arity("ping")),
    }
    Ok(())
}

pub(crate) fn execute_echo(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    context.reply.write_bulk(arguments[1]);
    Ok(())
}

pub(crate) fn execute_time(context: &mut Context<'_>, _: &[&[u8]]) -> Result {
    let now = context.environment.get_timestamp()?;
    context.reply.write_array_header(2);
    context.reply.write_bulk(itoa::Buffer::new().format(now / 1000));
    context.reply.write_bulk(itoa::Buffer::new().format(now % 1000 * 1000));
    Ok(())
}

pub(crate) fn execute_select(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    if parse_i64(arguments[1])? != 0 {
        return fail_with("ERR SELECT is not allowed in cluster mode");
    }
    context.reply.write_ok();
    Ok(())
}

/// Inside a transaction, `UNWATCH` has no effect. Outside, the server also clears the connection's watches.
pub(crate) fn execute_unwatch(context: &mut Context<'_>, _: &[&[u8]]) -> Result {
    context.reply.write_ok();
    Ok(())
}

pub(crate) fn execute_command(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let keyword = Keyword::new(arguments.get(1).copied().unwrap_or(b"info"));
    let reply = &mut context.reply;
    match (keyword.as_bytes(), arguments.get(2..).unwrap_or_default()) {
        (b"info", []) => {
            reply.write_array_header(COMMAND_COUNT);
            get_commands().iter().for_each(|spec| spec.write_info(reply));
        }
        (b"info", names) => {
            reply.write_array_header(names.len());
            for name in names {
                match find_command(name) {
                    Some(spec) => spec.write_info(&mut context.reply),
                    None => context.reply.write_null(),
                }
                context.check_output_size()?;
            }
        }
        (b"count", []) => reply.write_unsigned(COMMAND_COUNT as u64),
        (b"list", []) => {
            reply.write_array_header(COMMAND_COUNT);
            get_commands().iter().for_each(|spec| reply.write_bulk(spec.name));
        }
        (b"list", [option, ..]) => {
            return fail_with(CommandError::from(SYNTAX_ERROR).classify_name(option, "filterby"));
        }
        (b"docs", _) => reply.write_map_header(0),
        (b"getkeys", described @ [name, ..]) => {
            find_command(name).ok_or_else(|| {
                let error = CommandError::from("ERR Invalid command specified").classify_command(name);
                error.classify_name(name, "fcall fcall_ro")
            })?;
            let command = resolve_command(described).map_err(|error| match error.is_refusal {
                true => error,
                false => "ERR Invalid number of arguments specified for command".into(),
            })?;
            let keys = command.get_keys();
            if keys.is_empty() {
                return fail_with("ERR The command has no key arguments");
            }
            reply.write_array_header(keys.len());
            keys.iter().for_each(|key| reply.write_bulk(key));
        }
        (b"count", _) => return fail_with(CommandError::from_arity("command|count")),
        (b"getkeys", _) => return fail_with(CommandError::from_arity("command|getkeys")),
        _ => {
            let error = CommandError::from(describe_unknown_subcommand(arguments[1], "COMMAND"));
            return fail_with(error.classify_name(arguments[1], "getkeysandflags help"));
        }
    }
    Ok(())
}
