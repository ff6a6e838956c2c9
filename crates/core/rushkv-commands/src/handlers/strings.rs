//! String commands.

use rushkv_resp::limits::{MAX_VALUE_BYTES, check_limit};
use rushkv_types::WallTime;

use super::expiry::{TimeFormat, describe_invalid_time, set_deadline};
use crate::arguments::{ArgumentMap, Keyword, parse_i64};
use crate::context::{Context, Environment};
use crate::decimal::Decimal;
use crate::error::{
    CommandError, INTEGER_OVERFLOW, NOT_A_FLOAT, Result, SYNTAX_ERROR, fail_with, refuse_with,
};
use crate::unsupported::MAX_REDIS_VALUE_BYTES;
use crate::view::{Header, Key, ObjectType};

const COPIED_BYTES_PER_WORK_UNIT: usize = 256;

/// What `SET`, `GETEX` or their forms for fields do with the expiry.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum ExpiryOption<'a> {
    #[default]
    Absent,
    Keep,
    Persist,
    Deadline(TimeFormat, &'a [u8]),
}

impl ExpiryOption<'_> {
    /// Replaces the option. The same option may be repeated, but different ones conflict.
    #[inline]
    pub(super) fn replace_with(&mut self, option: Self) -> Result {
        match (*self, option) {
            (Self::Deadline(old_format, _), Self::Deadline(new_format, _)) if old_format == new_format => {}
            (old_option, _) if old_option == Self::Absent || old_option == option => {}
            _ => return fail_with(SYNTAX_ERROR),
        }
        *self = option;
        Ok(())
    }

    #[inline]
    fn compute_deadline(self, environment: &Environment, command_name: &str) -> Result<Option<WallTime>> {
        let Self::Deadline(format, argument) = self else { return Ok(None) };
        let amount = parse_i64(argument)?;
        match format.compute_deadline(amount, environment).filter(|_| amount > 0) {
            Some(deadline) => {
                format.require_precise_deadline(amount, environment).map(|()| Some(deadline as WallTime))
            }
            None => fail_with(describe_invalid_time(command_name)),
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Condition<'a> {
    #[default]
    Always,
    IfAbsent,
    IfPresent,
    IfEqual(&'a [u8]),
}

#[derive(Default)]
struct SetOptions<'a> {
    condition: Condition<'a>,
    expiry: ExpiryOption<'a>,
    returns_old_value: bool,
}

#[inline]
fn parse_options<'a>(mut arguments: &[&'a [u8]], is_set: bool) -> Result<SetOptions<'a>> {
    let mut options = SetOptions::default();
    while let Some(option) = arguments.split_off_first() {
        let mut read_operand = || arguments.split_off_first().copied().ok_or(SYNTAX_ERROR);
        match (Keyword::new(option).as_bytes(), is_set, options.condition) {
            (b"nx", true, Condition::Always | Condition::IfAbsent) => options.condition = Condition::IfAbsent,
            (b"xx", true, Condition::Always | Condition::IfPresent) => {
                options.condition = Condition::IfPresent
            }
            (b"ifeq", true, Condition::Always) => options.condition = Condition::IfEqual(read_operand()?),
            (b"ifne" | b"ifdeq" | b"ifdne", true, Condition::Always) => {
                read_operand()?;
                return refuse_with(SYNTAX_ERROR);
            }
            (b"get", true, _) => options.returns_old_value = true,
            (b"keepttl", true, _) => options.expiry.replace_with(ExpiryOption::Keep)?,
            (b"persist", false, _) => options.expiry.replace_with(ExpiryOption::Persist)?,
            (keyword, ..) => {
                let format = TimeFormat::from_keyword(keyword).ok_or(SYNTAX_ERROR)?;
                options.expiry.replace_with(ExpiryOption::Deadline(format, read_operand()?))?;
            }
        }
    }
    Ok(options)
}

#[inline]
pub(super) fn get_string<'a>(context: &Context<'a>, key: &[u8]) -> Result<Option<Header<'a>>> {
    context.get_typed_header(key, ObjectType::String)
}

/// Replies with the value of `key`, and returns its header.
#[inline]
fn write_value<'a>(context: &mut Context<'a>, key: &[u8]) -> Result<Option<Header<'a>>> {
    let header = get_string(context, key)?;
    context.reply.write_optional_bulk(header.map(|header| header.value));
    Ok(header)
}

/// Stores a string over `old_header`, whatever its type.
#[inline]
pub(super) fn replace_value(
    context: &mut Context<'_>,
    key: &[u8],
    old_header: Option<Header<'_>>,
    value: &[u8],
    expires_at: Option<WallTime>,
) -> Result {
    if let Some(old_header) = old_header.filter(|header| header.member_count > 0) {
        context.mutations.push_element_deletion(Key::from_user(key), &old_header);
        context.cancel_item_returns(key)?;
    }
    context.put_string(Key::from_user(key), value, expires_at);
    Ok(())
}

/// Changes the value of a string that may be absent, and keeps its expiry.
pub(super) fn update_value(
    context: &mut Context<'_>,
    key: &[u8],
    old_header: Option<Header<'_>>,
    value: &[u8],
) {
    context.put_string(Key::from_user(key), value, old_header.and_then(|header| header.expires_at));
}

#[inline]
fn set_value(
    context: &mut Context<'_>,
    key: &[u8],
    value: &[u8],
    options: &SetOptions<'_>,
    command_name: &str,
) -> Result {
    let deadline = options.expiry.compute_deadline(&context.environment, command_name)?;
    let old_header = match options.condition {
        _ if options.returns_old_value => write_value(context, key)?,
        Condition::IfEqual(_) => get_string(context, key)?,
        Condition::Always if options.expiry != ExpiryOption::Keep => context.get_replaced_header(key)?,
        _ => context.get_header(key)?,
    };
    let is_allowed = match options.condition {
        Condition::Always => true,
        Condition::IfAbsent => old_header.is_none(),
        Condition::IfPresent => old_header.is_some(),
        Condition::IfEqual(expected_value) => old_header.is_some_and(|header| header.value == expected_value),
    };
    if !options.returns_old_value {
        if is_allowed { context.reply.write_ok() } else { context.reply.write_null() }
    }
    if !is_allowed {
        return Ok(());
    }
    if deadline.is_some_and(|deadline| deadline <= context.environment.now) {
        context.delete_key(key, old_header)?;
    } else {
        let kept_deadline =
            old_header.filter(|_| options.expiry == ExpiryOption::Keep).and_then(|header| header.expires_at);
        replace_value(context, key, old_header, value, deadline.or(kept_deadline))?;
    }
    Ok(())
}

pub(crate) fn execute_get(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_value(context, arguments[1]).map(drop)
}

pub(crate) fn execute_set(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    set_value(context, arguments[1], arguments[2], &parse_options(&arguments[3..], true)?, "set")
}

pub(crate) fn execute_setnx(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    set_if_all_absent(context, &arguments[1..])
}

pub(crate) fn execute_setex(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let expiry = ExpiryOption::Deadline(TimeFormat::SECONDS, arguments[2]);
    set_value(context, arguments[1], arguments[3], &SetOptions { expiry, ..SetOptions::default() }, "setex")
}

pub(crate) fn execute_psetex(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let expiry = ExpiryOption::Deadline(TimeFormat::MILLISECONDS, arguments[2]);
    set_value(context, arguments[1], arguments[3], &SetOptions { expiry, ..SetOptions::default() }, "psetex")
}

pub(crate) fn execute_getset(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let options = SetOptions { returns_old_value: true, ..SetOptions::default() };
    set_value(context, arguments[1], arguments[2], &options, "getset")
}

pub(crate) fn execute_getdel(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    if let Some(header) = write_value(context, arguments[1])? {
        context.delete_key(arguments[1], Some(header))?;
    }
    Ok(())
}

pub(crate) fn execute_delifeq(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let header = get_string(context, arguments[1])?.filter(|header| header.value == arguments[2]);
    if header.is_some() {
        context.delete_key(arguments[1], header)?;
    }
    context.reply.write_integer(header.is_some().into());
    Ok(())
}

pub(crate) fn execute_getex(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let expiry = parse_options(&arguments[2..], false)?.expiry;
    let deadline = expiry.compute_deadline(&context.environment, "getex")?;
    let Some(header) = write_value(context, arguments[1])? else { return Ok(()) };
    if deadline.is_some() || (expiry == ExpiryOption::Persist && header.expires_at.is_some()) {
        set_deadline(context, arguments[1], header, deadline)?;
    }
    Ok(())
}

pub(crate) fn execute_mget(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    context.reply.write_array_header(arguments.len() - 1);
    for key in &arguments[1..] {
        let header = context.get_header(key)?.filter(|header| header.object_type == ObjectType::String);
        context.reply.write_optional_bulk(header.map(|header| header.value));
        context.check_output_size()?;
    }
    Ok(())
}

pub(crate) fn execute_mset(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    if arguments.len().is_multiple_of(2) {
        return fail_with(CommandError::from_arity("mset"));
    }
    context.reply.write_ok();
    set_pairs(context, &arguments[1..])
}

pub(crate) fn execute_msetnx(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    if arguments.len().is_multiple_of(2) {
        return fail_with(CommandError::from_arity("msetnx"));
    }
    set_if_all_absent(context, &arguments[1..])
}

fn set_pairs(context: &mut Context<'_>, pairs: &[&[u8]]) -> Result {
    let mut written_keys = ArgumentMap::new();
    for &[key, value] in pairs.as_chunks().0.iter().rev() {
        if written_keys.insert_value(key, ()) {
            let old_header = context.get_replaced_header(key)?;
            replace_value(context, key, old_header, value, None)?;
        }
    }
    Ok(())
}

fn set_if_all_absent(context: &mut Context<'_>, pairs: &[&[u8]]) -> Result {
    for key in pairs.iter().step_by(2) {
        if context.get_header(key)?.is_some() {
            context.reply.write_integer(0);
            return Ok(());
        }
    }
    context.reply.write_integer(1);
    set_pairs(context, pairs)
}

fn add_to_counter(context: &mut Context<'_>, key: &[u8], increment: i64) -> Result {
    let header = get_string(context, key)?;
    let old_value = header.map_or(Ok(0), |header| parse_i64(header.value))?;
    let new_value = old_value.checked_add(increment).ok_or(INTEGER_OVERFLOW)?;
    update_value(context, key, header, itoa::Buffer::new().format(new_value).as_bytes());
    context.reply.write_integer(new_value);
    Ok(())
}

pub(crate) fn execute_incr(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    add_to_counter(context, arguments[1], 1)
}

pub(crate) fn execute_decr(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    add_to_counter(context, arguments[1], -1)
}

pub(crate) fn execute_incrby(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    add_to_counter(context, arguments[1], parse_i64(arguments[2])?)
}

pub(crate) fn execute_decrby(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let increment = parse_i64(arguments[2])?.checked_neg().ok_or("ERR decrement would overflow")?;
    add_to_counter(context, arguments[1], increment)
}

pub(crate) fn execute_incrbyfloat(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let header = get_string(context, arguments[1])?;
    let old_value = header.map(|header| Decimal::parse_text(header.value).ok_or(NOT_A_FLOAT)).transpose()?;
    let new_value = Decimal::parse_text(arguments[2]).ok_or(NOT_A_FLOAT)?.format_sum(old_value)?;
    update_value(context, arguments[1], header, new_value.as_bytes());
    context.reply.write_bulk(new_value);
    Ok(())
}

pub(crate) fn execute_strlen(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let length = get_string(context, arguments[1])?.map_or(0, |header| header.value.len());
    context.reply.write_unsigned(length as u64);
    Ok(())
}

pub(crate) fn execute_getrange(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (start, end) = (parse_i64(arguments[2])?, parse_i64(arguments[3])?);
    let value = get_string(context, arguments[1])?.map_or(&[][..], |header| header.value);
    let resolve_index =
        |index: i64| if index < 0 { (index + value.len() as i64).max(0) } else { index } as usize;
    let range = resolve_index(start)..(resolve_index(end) + 1).min(value.len());
    let is_inverted = start < 0 && end < 0 && start > end;
    context.reply.write_bulk(value.get(range).filter(|_| !is_inverted).unwrap_or_default());
    Ok(())
}

pub(crate) fn execute_append(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let header = get_string(context, arguments[1])?;
    overwrite_range(
        context,
        arguments[1],
        header,
        header.map_or(0, |header| header.value.len()),
        arguments[2],
    )
}

pub(crate) fn execute_setrange(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let offset = usize::try_from(parse_i64(arguments[2])?).map_err(|_| "ERR offset is out of range")?;
    if arguments[3].is_empty() {
        return execute_strlen(context, arguments);
    }
    let header = get_string(context, arguments[1])?;
    overwrite_range(context, arguments[1], header, offset, arguments[3])
}

/// Writes `bytes` at `offset` of a string, padding it with zeros, and replies with the new length.
fn overwrite_range(
    context: &mut Context<'_>,
    key: &[u8],
    header: Option<Header<'_>>,
    offset: usize,
    bytes: &[u8],
) -> Result {
    let end = offset + bytes.len();
    let mut value = copy_padded_value(context, header, end)?;
    value[offset..end].copy_from_slice(bytes);
    update_value(context, key, header, &value);
    context.reply.write_unsigned(value.len() as u64);
    Ok(())
}

/// Announces a pass over `byte_count` bytes of a string.
pub(super) fn charge_string_work(context: &Context<'_>, byte_count: usize) -> Result {
    Ok(context.view.charge_work((byte_count / COPIED_BYTES_PER_WORK_UNIT) as u64)?)
}

/// Returns the value of a string that may be absent, padded with zeros to at least `min_length` bytes.
pub(super) fn copy_padded_value(
    context: &Context<'_>,
    header: Option<Header<'_>>,
    min_length: usize,
) -> Result<Vec<u8>> {
    check_limit("value", min_length, MAX_VALUE_BYTES).map_err(|error| {
        let mut error = CommandError::from(error);
        error.is_refusal = min_length <= MAX_REDIS_VALUE_BYTES;
        error
    })?;
    // The view counts neither the padding nor a value that an earlier command of the request has written.
    let length = header.map_or(0, |header| header.value.len()).max(min_length);
    context.reserve_mutations(length)?;
    charge_string_work(context, length)?;
    let mut value = header.map_or(Vec::new(), |header| header.value.to_vec());
    value.resize(length, 0);
    Ok(value)
}
