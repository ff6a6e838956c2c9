//! Commands that set and report the deadlines of hash fields.

use rushkv_resp::limits::{MAX_KEY_BYTES, check_limit};
use rushkv_types::WallTime;

use super::expiry::{ExpiryCondition, TimeFormat, describe_invalid_time, write_deadline};
use super::strings::ExpiryOption;
use crate::arguments::{Keyword, parse_i64};
use crate::context::Context;
use crate::error::{Result, SYNTAX_ERROR, fail_with};
use crate::field_deadlines::{ExpiringHash, Field};
use crate::view::ObjectType;

const WRONG_FIELD_COUNT: &str =
    "ERR numfields should be greater than 0 and match the provided number of fields";
/// The replies for one field.
const ABSENT_FIELD: i64 = -2;
const NO_DEADLINE: i64 = -1;
const CONDITION_FAILED: i64 = 0;
const DEADLINE_CHANGED: i64 = 1;
const FIELD_DELETED: i64 = 2;

type Operands<'a> = &'a [&'a [u8]];

/// Splits `arguments` into the options before `FIELDS` and what follows that keyword.
fn split_options(arguments: Operands<'_>) -> Result<(Operands<'_>, Operands<'_>)> {
    let index =
        arguments[..arguments.len() - 1].iter().position(|argument| argument.eq_ignore_ascii_case(b"fields"));
    Ok(index.map(|index| (&arguments[..index], &arguments[index + 1..])).ok_or(WRONG_FIELD_COUNT)?)
}

/// Parses a count, and returns the arguments after it, of which each field has `width`.
fn parse_fields<'a>(arguments: Operands<'a>, width: usize, message: &'static str) -> Result<Operands<'a>> {
    let (count, fields) = (parse_i64(arguments[0])?, &arguments[1..]);
    for name in fields.iter().step_by(width) {
        check_limit("field or member", name.len(), MAX_KEY_BYTES)?;
    }
    if count > 0 && count.checked_mul(width as i64) == Some(fields.len() as i64) {
        Ok(fields)
    } else {
        fail_with(message)
    }
}

fn compute_deadline(
    context: &Context<'_>,
    format: TimeFormat,
    argument: &[u8],
    command_name: &[u8],
) -> Result<(i64, WallTime)> {
    let amount = parse_i64(argument)?;
    let deadline = format.compute_deadline(amount, &context.environment).filter(|_| amount >= 0);
    let describe_error =
        || describe_invalid_time(&String::from_utf8_lossy(command_name).to_ascii_lowercase());
    let deadline = deadline.ok_or_else(describe_error)?;
    format.require_precise_deadline(amount, &context.environment)?;
    Ok((amount, deadline as WallTime))
}

/// Opens the hash in `key`, and replies with an array for `names`. `visit` writes the reply for one field, and returns its
/// new state.
fn update_fields<'a, 'c: 'a>(
    context: &mut Context<'c>,
    key: &'a [u8],
    names: Operands<'a>,
    mut visit: impl FnMut(&mut Context<'c>, Option<Field<'a>>) -> Result<Option<Field<'a>>>,
) -> Result {
    let mut hash = ExpiringHash::new(context.open_collection(key, ObjectType::Hash)?);
    hash.load_fields(names.iter().copied())?;
    context.reply.write_array_header(names.len());
    for name in names {
        let field = visit(context, *hash.load_field(name)?)?;
        hash.set_field(name, field, context.environment.now)?;
        context.check_output_size()?;
    }
    hash.save_changes(context, false)
}

fn expire_fields(context: &mut Context<'_>, arguments: &[&[u8]], format: TimeFormat) -> Result {
    let (options, fields) = split_options(&arguments[3..])?;
    let (condition, names) =
        (ExpiryCondition::parse_options(options)?, parse_fields(fields, 1, WRONG_FIELD_COUNT)?);
    let (amount, deadline) = compute_deadline(context, format, arguments[2], arguments[0])?;
    update_fields(context, arguments[1], names, |context, field| {
        let (result, field) = match field {
            None => (ABSENT_FIELD, None),
            Some(field)
                if !condition.is_satisfied(field.deadline, (format, amount), &context.environment)? =>
            {
                (CONDITION_FAILED, Some(field))
            }
            Some(_) if deadline <= context.environment.now => (FIELD_DELETED, None),
            Some(field) => (DEADLINE_CHANGED, Some(Field { deadline: Some(deadline), ..field })),
        };
        context.reply.write_integer(result);
        Ok(field)
    })
}

pub(crate) fn execute_hexpire(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    expire_fields(context, arguments, TimeFormat::SECONDS)
}

pub(crate) fn execute_hpexpire(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    expire_fields(context, arguments, TimeFormat::MILLISECONDS)
}

pub(crate) fn execute_hexpireat(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    expire_fields(context, arguments, TimeFormat::UNIX_SECONDS)
}

pub(crate) fn execute_hpexpireat(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    expire_fields(context, arguments, TimeFormat::UNIX_MILLISECONDS)
}

fn write_deadlines(context: &mut Context<'_>, arguments: &[&[u8]], format: TimeFormat) -> Result {
    update_fields(context, arguments[1], parse_fields(&arguments[3..], 1, SYNTAX_ERROR)?, |context, field| {
        write_deadline(context, field.map(|field| field.deadline), format).map(|()| field)
    })
}

pub(crate) fn execute_httl(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_deadlines(context, arguments, TimeFormat::SECONDS)
}

pub(crate) fn execute_hpttl(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_deadlines(context, arguments, TimeFormat::MILLISECONDS)
}

pub(crate) fn execute_hexpiretime(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_deadlines(context, arguments, TimeFormat::UNIX_SECONDS)
}

pub(crate) fn execute_hpexpiretime(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_deadlines(context, arguments, TimeFormat::UNIX_MILLISECONDS)
}

pub(crate) fn execute_hpersist(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    update_fields(
        context,
        arguments[1],
        parse_fields(&arguments[3..], 1, WRONG_FIELD_COUNT)?,
        |context, field| {
            context.reply.write_integer(
                field.map_or(ABSENT_FIELD, |field| field.deadline.map_or(NO_DEADLINE, |_| DEADLINE_CHANGED)),
            );
            Ok(field.map(|field| Field { deadline: None, ..field }))
        },
    )
}

pub(crate) fn execute_hgetdel(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    update_fields(
        context,
        arguments[1],
        parse_fields(&arguments[3..], 1, WRONG_FIELD_COUNT)?,
        |context, field| {
            context.reply.write_optional_bulk(field.map(|field| field.value));
            Ok(None)
        },
    )
}

/// The options of `HSETEX` and `HGETEX`.
#[derive(Default)]
struct FieldOptions<'a> {
    expiry: ExpiryOption<'a>,
    /// Whether the key must exist or be absent, and the same for all fields.
    expects_key: Option<bool>,
    expects_fields: Option<bool>,
}

impl<'a> FieldOptions<'a> {
    fn parse_options(mut arguments: Operands<'a>, is_set: bool) -> Result<Self> {
        let mut options = Self::default();
        while let Some(option) = arguments.split_off_first() {
            match (Keyword::new(option).as_bytes(), is_set) {
                (keyword @ (b"nx" | b"xx" | b"fnx" | b"fxx"), true) => {
                    let expectation = if keyword[0] == b'f' {
                        &mut options.expects_fields
                    } else {
                        &mut options.expects_key
                    };
                    let must_exist = keyword.ends_with(b"xx");
                    if expectation.replace(must_exist) == Some(!must_exist) {
                        return fail_with(SYNTAX_ERROR);
                    }
                }
                (b"keepttl", true) => options.expiry.replace_with(ExpiryOption::Keep)?,
                (b"persist", false) => options.expiry.replace_with(ExpiryOption::Persist)?,
                (keyword, _) => {
                    let (format, operand) = TimeFormat::from_keyword(keyword)
                        .zip(arguments.split_off_first())
                        .ok_or(SYNTAX_ERROR)?;
                    options.expiry.replace_with(ExpiryOption::Deadline(format, operand))?;
                }
            }
        }
        Ok(options)
    }

    fn compute_deadline(&self, context: &Context<'_>, command_name: &[u8]) -> Result<Option<WallTime>> {
        let ExpiryOption::Deadline(format, argument) = self.expiry else { return Ok(None) };
        compute_deadline(context, format, argument, command_name).map(|(_, deadline)| Some(deadline))
    }
}

pub(crate) fn execute_hgetex(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (options, fields) = split_options(&arguments[2..])?;
    let (options, names) =
        (FieldOptions::parse_options(options, false)?, parse_fields(fields, 1, WRONG_FIELD_COUNT)?);
    context.get_typed_header(arguments[1], ObjectType::Hash)?;
    let deadline = options.compute_deadline(context, arguments[0])?;
    update_fields(context, arguments[1], names, |context, field| {
        context.reply.write_optional_bulk(field.map(|field| field.value));
        Ok(field.map(|field| {
            if options.expiry == ExpiryOption::Absent { field } else { Field { deadline, ..field } }
        }))
    })
}

pub(crate) fn execute_hsetex(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (options, fields) = split_options(&arguments[2..])?;
    let options = FieldOptions::parse_options(options, true)?;
    let pairs = parse_fields(fields, 2, WRONG_FIELD_COUNT)?.as_chunks::<2>().0;
    let collection = context.open_collection(arguments[1], ObjectType::Hash)?;
    let (mut hash, mut is_allowed) =
        (ExpiringHash::new(collection), options.expects_key != Some(collection.member_count == 0));
    if is_allowed {
        let deadline = options.compute_deadline(context, arguments[0])?;
        hash.load_fields(pairs.iter().map(|pair| pair[0]))?;
        for [name, _] in pairs {
            is_allowed &= options.expects_fields != Some(hash.load_field(name)?.is_none());
        }
        for &[name, value] in pairs.iter().filter(|_| is_allowed) {
            let kept_deadline = hash
                .load_field(name)?
                .filter(|_| options.expiry == ExpiryOption::Keep)
                .and_then(|field| field.deadline);
            hash.set_field(
                name,
                Some(Field { value, deadline: deadline.or(kept_deadline) }),
                context.environment.now,
            )?;
        }
    }
    context.reply.write_integer(is_allowed.into());
    hash.save_changes(context, is_allowed)
}
