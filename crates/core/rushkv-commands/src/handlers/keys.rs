//! Commands on keys of any type.

use super::keyless::describe_unknown_subcommand;
use crate::arguments::{ArgumentMap, Keyword, parse_i64};
use crate::collection::{MEMBERS_START, SCORES_END};
use crate::context::Context;
use crate::error::{CommandError, Result, SYNTAX_ERROR, fail_with};
use crate::mutation::Change;
use crate::view::{ElementScan, Header, Key};

/// The assumed size of the prefix and bookkeeping of one header or element in the storage engine.
const RECORD_OVERHEAD_BYTES: u64 = 24;

pub(crate) fn execute_del(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let mut deleted_keys = ArgumentMap::new();
    let mut deleted_count = 0;
    for &key in &arguments[1..] {
        if deleted_keys.insert_value(key, ()) {
            let header = context.get_header(key)?;
            context.delete_key(key, header)?;
            deleted_count += u64::from(header.is_some());
        }
    }
    context.reply.write_unsigned(deleted_count);
    Ok(())
}

pub(crate) fn execute_exists(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let mut existing_count = 0;
    for key in &arguments[1..] {
        existing_count += u64::from(context.get_header(key)?.is_some());
    }
    context.reply.write_unsigned(existing_count);
    Ok(())
}

pub(crate) fn execute_type(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let type_name = context.get_header(arguments[1])?.map_or("none", |header| header.object_type.get_name());
    context.reply.write_simple(type_name);
    Ok(())
}

pub(crate) fn execute_rename(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    rename_key(context, arguments[1], arguments[2], true)?;
    context.reply.write_ok();
    Ok(())
}

pub(crate) fn execute_renamenx(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let is_renamed = rename_key(context, arguments[1], arguments[2], false)?;
    context.reply.write_integer(is_renamed.into());
    Ok(())
}

pub(crate) fn execute_copy(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (mut options, mut may_replace) = (&arguments[3..], false);
    while let Some(option) = options.split_off_first() {
        match Keyword::new(option).as_bytes() {
            b"replace" => may_replace = true,
            b"db" if parse_i64(options.split_off_first().ok_or(SYNTAX_ERROR)?)? == 0 => {}
            b"db" => return fail_with("ERR DB index is out of range"),
            _ => return fail_with(SYNTAX_ERROR),
        }
    }
    let (source, destination) = (arguments[1], arguments[2]);
    if source == destination {
        return fail_with("ERR source and destination objects are the same");
    }
    let is_copied = match context.get_header(source)? {
        Some(header) => copy_key(context, (source, header), destination, may_replace)?,
        None => false,
    };
    context.reply.write_integer(is_copied.into());
    Ok(())
}

/// Returns false if nothing changed.
fn rename_key(
    context: &mut Context<'_>,
    source: &[u8],
    destination: &[u8],
    may_replace: bool,
) -> Result<bool> {
    let header = context.get_header(source)?.ok_or("ERR no such key")?;
    let is_copied = copy_key(context, (source, header), destination, may_replace)?;
    if is_copied {
        context.replace_key(source, Some(header))?;
    }
    Ok(is_copied)
}

/// Copies `source` with all its elements. Returns false if nothing changed.
fn copy_key(
    context: &mut Context<'_>,
    (source, header): (&[u8], Header<'_>),
    destination: &[u8],
    may_replace: bool,
) -> Result<bool> {
    match context.get_header(destination)? {
        Some(_) if !may_replace || source == destination => return Ok(false),
        replaced_header => context.replace_key(destination, replaced_header)?,
    }
    let destination = Key::from_user(destination);
    context.open_collection(source, header.object_type)?.visit_all_elements(|element, value| {
        context.mutations.push_change(destination, Change::PutElement { element, value });
        context.check_output_size()
    })?;
    context.put_header(destination, header);
    Ok(true)
}

/// `MEMORY USAGE` estimates the uncompressed size of one copy of a key from a sample of its members.
pub(crate) fn execute_memory(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    if !arguments[1].eq_ignore_ascii_case(b"usage") {
        let error = CommandError::from(describe_unknown_subcommand(arguments[1], "MEMORY"));
        return fail_with(error.classify_name(arguments[1], "doctor help malloc-stats purge stats"));
    }
    let key = *arguments.get(2).ok_or_else(|| CommandError::from_arity("memory|usage"))?;
    let mut sample_count = 5;
    for option in arguments[3..].chunks(2) {
        sample_count = match option {
            [name, count] if name.eq_ignore_ascii_case(b"samples") => match parse_i64(count)? {
                0 => u64::MAX,
                count => u64::try_from(count).map_err(|_| SYNTAX_ERROR)?,
            },
            _ => return fail_with(SYNTAX_ERROR),
        };
    }
    let Some(header) = context.get_header(key)? else {
        context.reply.write_null();
        return Ok(());
    };
    let (mut sampled_bytes, mut sampled_count) = (0, 0);
    let limit = sample_count.min(header.member_count);
    let scan = ElementScan { start: MEMBERS_START, end: SCORES_END, is_reverse: false, limit };
    context.open_collection(key, header.object_type)?.scan_elements(scan, |element, value| {
        // The record's overhead covers the hash before the name.
        sampled_bytes += element.len().saturating_sub(5) + value.len();
        sampled_count += 1;
        Ok(())
    })?;
    let element_bytes = sampled_bytes / sampled_count.max(1);
    let record_bytes = RECORD_OVERHEAD_BYTES + key.len() as u64;
    let header_bytes = record_bytes + header.value.len() as u64;
    context
        .reply
        .write_unsigned(header_bytes + header.get_element_count() * (record_bytes + element_bytes as u64));
    Ok(())
}
