//! Commands that add, list and delete the entries of a stream.

use std::collections::BTreeSet;

use rushkv_rdb::StreamId;
use rushkv_types::WallTime;

use super::{collect_lookups, parse_id, parse_id_part, parse_ids, parse_range, write_entries, write_id};
use crate::arguments::{Keyword, parse_i64};
use crate::context::Context;
use crate::error::{CommandError, Result, SYNTAX_ERROR, fail_with};
use crate::stream::{ALL_IDS, Stream};

/// A trim with `~` ends after a multiple of this many of the entries that were ever added, like one of Valkey's nodes.
const APPROXIMATE_TRIM_STEP: u64 = 100;
/// The default `LIMIT` of `XTRIM`, and that of `XADD`, which keeps an append on the event loop.
const DEFAULT_TRIM_LIMIT: u64 = 10_000;
const DEFAULT_APPEND_TRIM_LIMIT: u64 = 500;

#[derive(Clone, Copy)]
enum Threshold {
    MaxLength(u64),
    MinId(StreamId),
}

#[derive(Clone, Copy)]
enum NewId {
    Automatic,
    AutomaticSequence(u64),
    Explicit(StreamId),
}

/// The options of `XADD` and `XTRIM`.
struct TrimOptions {
    threshold: Option<Threshold>,
    /// Present for `~`.
    limit: Option<u64>,
    may_create: bool,
    new_id: NewId,
}

/// Parses the options at the start of `arguments`, for `XADD` through its id, and removes them.
#[inline]
fn parse_options(arguments: &mut &[&[u8]], is_append: bool) -> Result<TrimOptions> {
    let mut options =
        TrimOptions { threshold: None, limit: None, may_create: true, new_id: NewId::Automatic };
    let mut is_approximate = false;
    while let Some(&option) = arguments.split_off_first() {
        if is_append && option == b"*" {
            break;
        }
        match (Keyword::new(option).as_bytes(), *arguments) {
            (b"maxlen" | b"minid", [_, ..]) if options.threshold.is_some() => {
                return fail_with(
                    "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
                );
            }
            (keyword @ (b"maxlen" | b"minid"), [first, ..]) => {
                let has_operator = arguments.len() >= 2 && matches!(*first, b"~" | b"=");
                let operand = arguments[usize::from(has_operator)];
                (is_approximate, *arguments) =
                    (has_operator && *first == b"~", &arguments[1 + usize::from(has_operator)..]);
                options.threshold = Some(match keyword {
                    b"minid" => Threshold::MinId(parse_id(operand)?),
                    _ => Threshold::MaxLength(
                        parse_i64(operand)?
                            .try_into()
                            .map_err(|_| "ERR The MAXLEN argument must be >= 0.")?,
                    ),
                });
            }
            (b"limit", [limit, rest @ ..]) => {
                options.limit =
                    Some(parse_i64(limit)?.try_into().map_err(|_| "ERR The LIMIT argument must be >= 0.")?);
                *arguments = rest;
            }
            _ if !is_append => return fail_with(SYNTAX_ERROR),
            (b"nomkstream", _) => options.may_create = false,
            _ => {
                options.new_id = match option.strip_suffix(b"-*") {
                    Some(milliseconds) => NewId::AutomaticSequence(parse_id_part(milliseconds)?),
                    None => NewId::Explicit(parse_id(option)?),
                };
                break;
            }
        }
    }
    options.limit = match (options.threshold, options.limit) {
        (None, Some(1..)) => {
            return fail_with(
                "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy",
            );
        }
        (None, _) if !is_append => {
            return fail_with("ERR syntax error, XTRIM must be called with a trimming strategy");
        }
        (_, Some(_)) if !is_approximate => {
            return fail_with("ERR syntax error, LIMIT cannot be used without the special ~ option");
        }
        (_, Some(0)) => Some(u64::MAX),
        (_, None) if is_approximate => {
            Some(if is_append { DEFAULT_APPEND_TRIM_LIMIT } else { DEFAULT_TRIM_LIMIT })
        }
        (_, limit) => limit,
    };
    Ok(options)
}

/// Returns how many entries a trim deletes. They include `new_id`, which follows the stored ones, if they exceed those.
#[inline]
fn count_trimmed_entries(
    stream: &Stream<'_>,
    options: &TrimOptions,
    new_id: Option<StreamId>,
) -> Result<u64> {
    let counters = stream.state.counters;
    let (length, limit) = (counters.length + u64::from(new_id.is_some()), options.limit.unwrap_or(u64::MAX));
    let count = match options.threshold {
        None => return Ok(0),
        Some(Threshold::MaxLength(max_length)) => length.saturating_sub(max_length),
        Some(Threshold::MinId(min_id)) if min_id > new_id.unwrap_or(counters.last_id) => length,
        Some(Threshold::MinId(min_id)) => match min_id.add_distance(-1) {
            Some(max_id) => stream.read_entries(StreamId::ZERO..=max_id, false, limit)?.len() as u64,
            None => 0,
        },
    };
    let count = count.min(limit);
    let excess_count = (counters.added_count.saturating_sub(counters.length) + count) % APPROXIMATE_TRIM_STEP;
    Ok(if options.limit.is_none() || count == length { count } else { count.saturating_sub(excess_count) })
}

#[inline]
fn choose_id(new_id: NewId, last_id: StreamId, now: WallTime) -> Result<StreamId> {
    let next_id = last_id
        .add_distance(1)
        .ok_or("ERR The stream has exhausted the last possible ID, unable to add more items")?;
    let id = match new_id {
        NewId::Automatic => next_id.max(StreamId { milliseconds: now, sequence: 0 }),
        NewId::AutomaticSequence(milliseconds) if milliseconds == next_id.milliseconds => next_id,
        NewId::AutomaticSequence(milliseconds) => StreamId { milliseconds, sequence: 0 },
        NewId::Explicit(id) => id,
    };
    if id > last_id {
        Ok(id)
    } else {
        fail_with("ERR The ID specified in XADD is equal or smaller than the target stream top item")
    }
}

pub(crate) fn execute_xadd(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (key, mut strings) = (arguments[1], &arguments[2..]);
    let options = parse_options(&mut strings, true)?;
    if strings.is_empty() || !strings.len().is_multiple_of(2) {
        return fail_with(CommandError::from_arity("xadd"));
    } else if let NewId::Explicit(StreamId::ZERO) = options.new_id {
        return fail_with("ERR The ID specified in XADD must be greater than 0-0");
    }
    let mut stream = match Stream::open(context, key)? {
        Some(stream) => stream,
        None if options.may_create => Stream::create(context, key, None)?,
        None => {
            context.reply.write_null();
            return Ok(());
        }
    };
    let counters = stream.state.counters;
    let id = choose_id(options.new_id, counters.last_id, context.environment.now)?;
    let trimmed_count = count_trimmed_entries(&stream, &options, Some(id))?;
    stream.remove_first_entries(context, trimmed_count.min(counters.length))?;
    if trimmed_count <= counters.length {
        stream.append_entry(context, id, strings)?;
    }
    stream.state.counters.last_id = id;
    stream.state.counters.added_count = (counters.added_count + 1).min(i64::MAX as u64);
    stream.is_changed = true;
    stream.save_header(context);
    write_id(&mut context.reply, id);
    Ok(())
}

pub(crate) fn execute_xtrim(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (options, mut trimmed_count) = (parse_options(&mut &arguments[2..], false)?, 0);
    if let Some(mut stream) = Stream::open(context, arguments[1])? {
        trimmed_count = count_trimmed_entries(&stream, &options, None)?;
        stream.remove_first_entries(context, trimmed_count)?;
        stream.save_header(context);
    }
    context.reply.write_unsigned(trimmed_count);
    Ok(())
}

pub(crate) fn execute_xdel(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let mut deleted_ids = BTreeSet::new();
    if let Some(mut stream) = Stream::open(context, arguments[1])? {
        let ids = parse_ids(&arguments[2..])?;
        let values = collect_lookups(ids.iter().map(|&id| stream.get_entry(id)))?;
        deleted_ids.extend(ids.iter().zip(values).filter_map(|(&id, value)| value.and(Some(id))));
        let mut first_id = Some(stream.state.counters.first_id);
        if deleted_ids.first().copied() == first_id {
            let entries = stream.read_entries(ALL_IDS, false, deleted_ids.len() as u64 + 1)?;
            first_id = entries.iter().map(|entry| entry.0).find(|id| !deleted_ids.contains(id));
        }
        let max_deleted_id = &mut stream.state.counters.max_deleted_id;
        *max_deleted_id = deleted_ids.last().map_or(*max_deleted_id, |&id| id.max(*max_deleted_id));
        stream.delete_entries(context, deleted_ids.iter().copied(), first_id)?;
        stream.save_header(context);
    }
    context.reply.write_unsigned(deleted_ids.len() as u64);
    Ok(())
}

pub(crate) fn execute_xlen(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let length = Stream::open(context, arguments[1])?.map_or(0, |stream| stream.state.counters.length);
    context.reply.write_unsigned(length);
    Ok(())
}

fn write_range(context: &mut Context<'_>, arguments: &[&[u8]], is_reverse: bool) -> Result {
    let ids = parse_range(arguments[2 + usize::from(is_reverse)], arguments[3 - usize::from(is_reverse)])?;
    let mut count = u64::MAX;
    for option in arguments[4..].chunks(2) {
        count = match option {
            [name, operand] if name.eq_ignore_ascii_case(b"count") => parse_i64(operand)?.max(0) as u64,
            _ => return fail_with(SYNTAX_ERROR),
        };
    }
    match Stream::open(context, arguments[1])? {
        None => context.reply.write_array_header(0),
        Some(_) if count == 0 => context.reply.write_null_array(),
        Some(stream) => write_entries(context, &stream.read_entries(ids, is_reverse, count)?)?,
    }
    Ok(())
}

pub(crate) fn execute_xrange(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_range(context, arguments, false)
}

pub(crate) fn execute_xrevrange(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_range(context, arguments, true)
}

pub(crate) fn execute_xsetid(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let fail_as_smaller =
        |subject| fail_with(format!("ERR The ID specified in XSETID is smaller than {subject}"));
    let (last_id, mut added_count, mut max_deleted_id) = (parse_id(arguments[2])?, None, StreamId::ZERO);
    for option in arguments[3..].chunks(2) {
        match (Keyword::new(option[0]).as_bytes(), option.get(1)) {
            (b"entriesadded", Some(count)) => {
                added_count =
                    Some(u64::try_from(parse_i64(count)?).map_err(|_| "ERR entries_added must be positive")?)
            }
            (b"maxdeletedid", Some(id)) => max_deleted_id = parse_id(id)?,
            _ => return fail_with(SYNTAX_ERROR),
        }
        if last_id < max_deleted_id {
            return fail_as_smaller("the provided max_deleted_entry_id");
        }
    }
    let mut stream = Stream::open(context, arguments[1])?.ok_or("ERR no such key")?;
    if last_id < stream.state.counters.max_deleted_id {
        return fail_as_smaller("current max_deleted_entry_id");
    } else if !stream.read_entries_after(last_id, 1)?.is_empty() {
        return fail_as_smaller("the target stream top item");
    }
    let counters = &mut stream.state.counters;
    if added_count.is_some_and(|count| count < counters.length) {
        return fail_with(
            "ERR The entries_added specified in XSETID is smaller than the target stream length",
        );
    }
    (counters.last_id, counters.added_count) = (last_id, added_count.unwrap_or(counters.added_count));
    if max_deleted_id != StreamId::ZERO {
        counters.max_deleted_id = max_deleted_id;
    }
    stream.is_changed = true;
    stream.save_header(context);
    context.reply.write_ok();
    Ok(())
}
