//! Commands that manage consumer groups and their pending entries.

use rushkv_rdb::{ConsumerTimes, Delivery, GroupPosition, StreamId};

use super::{
    Subcommand, collect_lookups, describe_absent_group, describe_subcommand_syntax, find_group,
    match_subcommand, parse_id, parse_ids, parse_inclusive_bound, parse_range, require_group, save_group,
    write_id,
};
use crate::arguments::{Keyword, parse_count, parse_i64};
use crate::context::Context;
use crate::error::{CORRUPT_DATA, NOT_AN_INTEGER, Result, SYNTAX_ERROR, fail_with};
use crate::stream::group::Group;
use crate::stream::layout::PendingEntry;
use crate::stream::{ALL_IDS, Stream};

pub(crate) const SUBCOMMANDS: &[Subcommand] = &[
    ("create", -5, "<key> <groupname> <id|$> [MKSTREAM] [ENTRIESREAD <count>]"),
    ("createconsumer", 5, "<key> <groupname> <consumer>"),
    ("delconsumer", 5, "<key> <groupname> <consumer>"),
    ("destroy", 4, "<key> <groupname>"),
    ("setid", -5, "<key> <groupname> <id|$> [ENTRIESREAD <count>]"),
];
/// `XPENDING` with `IDLE` reads at least this many entries at a time.
const MIN_PENDING_PAGE_SIZE: u64 = 128;

/// Parses a number for which -1 means none.
fn parse_optional_number(argument: &[u8]) -> Result<Option<u64>> {
    match parse_i64(argument)? {
        ..-1 => fail_with("ERR value for ENTRIESREAD must be positive or -1"),
        number => Ok(number.try_into().ok()),
    }
}

pub(crate) fn execute_xgroup(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let Some(subcommand) = match_subcommand(context, arguments, SUBCOMMANDS) else {
        return Ok(());
    };
    let (key, name, mut options) = (arguments[2], arguments[3], arguments.get(5..).unwrap_or_default());
    let (mut may_create, mut read_count) = (false, None);
    while let Some(option) = options.split_off_first() {
        match (Keyword::new(option).as_bytes(), options) {
            (b"mkstream", _) if subcommand == "create" => may_create = true,
            (b"entriesread", [count, rest @ ..]) => {
                (read_count, options) = (parse_optional_number(count)?, rest)
            }
            _ => return Err(describe_subcommand_syntax(arguments[1], "XGROUP")),
        }
    }
    let mut stream = match Stream::open(context, key)? {
        Some(stream) => stream,
        None if may_create => Stream::create(context, key, None)?,
        None => {
            return fail_with(
                "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM \
                 option to create an empty stream automatically.",
            );
        }
    };
    let last_id = stream.state.counters.last_id;
    let group = match (subcommand, stream.open_group(name)?) {
        ("destroy", group) => {
            context.reply.write_integer(group.is_some().into());
            group.map_or(Ok(()), |group| group.delete_group(context, &mut stream))?;
            stream.save_header(context);
            return Ok(());
        }
        ("create", _) if arguments.len() > 8 => {
            return Err(describe_subcommand_syntax(arguments[1], "XGROUP"));
        }
        ("create", group) => {
            let last_id = if arguments[4] == b"$" { last_id } else { parse_id(arguments[4])? };
            if group.is_some() {
                return fail_with("BUSYGROUP Consumer Group name already exists");
            }
            context.reply.write_ok();
            stream.create_group(name, GroupPosition { last_id, read_count })?
        }
        (_, None) => return Err(describe_absent_group(key, name)),
        ("setid", _) if arguments.len() > 7 => {
            return Err(describe_subcommand_syntax(arguments[1], "XGROUP"));
        }
        ("setid", Some(mut group)) => {
            let last_id =
                if arguments[4] == b"$" { last_id } else { parse_inclusive_bound(arguments[4], 0)? };
            group.state.position = GroupPosition { last_id, read_count };
            context.reply.write_ok();
            group
        }
        ("createconsumer", Some(mut group)) => {
            context.reply.write_integer(group.load_consumer(&stream, arguments[4])?.is_none().into());
            group.require_consumer(&stream, arguments[4], context.environment.get_timestamp()?)?;
            group
        }
        (_, Some(mut group)) => {
            let pending_count = group.delete_consumer(context, &mut stream, arguments[4])?;
            context.reply.write_unsigned(pending_count);
            group
        }
    };
    save_group(context, stream, group)
}

/// `RKV.XRESTORE key group record` sets one record of a group, and creates the stream, the group and the consumer if necessary.
/// The record is `GROUP id entries_read`, `CONSUMER name seen_time active_time` or `PENDING name id time delivery_count`.
///
/// `RKV.XRESTORE key id FIELDS field value ...` adds fields to an entry that is too large for one request.
pub(crate) fn execute_xrestore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    if arguments[3].eq_ignore_ascii_case(b"fields") && arguments.len().is_multiple_of(2) {
        let mut stream = Stream::open(context, arguments[1])?.ok_or("ERR no such key")?;
        stream.extend_entry(context, parse_id(arguments[2])?, &arguments[4..])?;
        stream.save_header(context);
        context.reply.write_ok();
        return Ok(());
    }
    let parse_number = |argument| parse_count(argument, 0, NOT_AN_INTEGER);
    let mut stream = match Stream::open(context, arguments[1])? {
        Some(stream) => stream,
        None => Stream::create(context, arguments[1], None)?,
    };
    let mut group = match stream.open_group(arguments[2])? {
        Some(group) => group,
        None => stream.create_group(arguments[2], GroupPosition::default())?,
    };
    match (Keyword::new(arguments[3]).as_bytes(), &arguments[4..]) {
        (b"group", &[id, count]) => {
            group.state.position =
                GroupPosition { last_id: parse_id(id)?, read_count: parse_optional_number(count)? }
        }
        (b"consumer", &[consumer, seen_at, active_at]) => {
            *group.require_consumer(&stream, consumer, 0)? = ConsumerTimes {
                seen_at: parse_number(seen_at)?,
                active_at: parse_optional_number(active_at)?,
            }
        }
        (b"pending", &[consumer, id, time, count]) => {
            let delivery =
                Delivery { delivered_at: parse_number(time)?, delivery_count: parse_number(count)? };
            group.require_consumer(&stream, consumer, context.environment.get_timestamp()?)?;
            group.set_pending_entry(&stream, parse_id(id)?, Some(PendingEntry { consumer, delivery }))?;
        }
        _ => return fail_with(SYNTAX_ERROR),
    }
    context.reply.write_ok();
    save_group(context, stream, group)
}

pub(crate) fn execute_xack(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let mut acknowledged_count = 0;
    if let Some((stream, mut group)) = find_group(context, arguments[1], arguments[2])? {
        let ids = parse_ids(&arguments[3..])?;
        let removals = collect_lookups(ids.into_iter().map(|id| group.set_pending_entry(&stream, id, None)))?;
        acknowledged_count = removals.into_iter().map(u64::from).sum();
        save_group(context, stream, group)?;
    }
    context.reply.write_unsigned(acknowledged_count);
    Ok(())
}

fn write_pending_summary<'a>(context: &mut Context<'_>, stream: &Stream<'a>, group: &Group<'a>) -> Result {
    context.reply.write_array_header(4);
    context.reply.write_unsigned(group.state.pending_count);
    if group.state.pending_count == 0 {
        context.reply.write_null();
        context.reply.write_null();
        context.reply.write_null_array();
        return Ok(());
    }
    let ends = [false, true].map(|is_reverse| group.read_pending_entries(stream, ALL_IDS, is_reverse, 1));
    let mut consumers = group.read_consumers(stream)?;
    for entries in ends {
        write_id(&mut context.reply, entries?.first().ok_or(CORRUPT_DATA)?.0);
    }
    consumers.retain(|(_, state)| state.pending_count > 0);
    context.reply.write_array_header(consumers.len());
    for (name, state) in consumers {
        context.reply.write_array_header(2);
        context.reply.write_bulk(name);
        context.reply.write_bulk(state.pending_count.to_string());
        context.check_output_size()?;
    }
    Ok(())
}

pub(crate) fn execute_xpending(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (min_idle_ms, operands) = match &arguments[3..] {
        [] => {
            let (stream, group) = require_group(context, arguments[1], arguments[2], "")?;
            return write_pending_summary(context, &stream, &group);
        }
        operands if !(3..=6).contains(&operands.len()) => return fail_with(SYNTAX_ERROR),
        [option, time, rest @ ..] if option.eq_ignore_ascii_case(b"idle") => {
            (parse_i64(time)?.max(0) as u64, rest)
        }
        operands => (0, operands),
    };
    let [start, end, count, consumer @ ..] = operands else { return fail_with(SYNTAX_ERROR) };
    let (count, ids) = (parse_i64(count)?.max(0) as u64, parse_range(start, end)?);
    let (stream, group) = require_group(context, arguments[1], arguments[2], "")?;
    let (reply_offset, mut listed_count) = (context.reply.buffer.len(), 0);
    let page_size = if min_idle_ms == 0 { count } else { count.max(MIN_PENDING_PAGE_SIZE) };
    let mut next_id: Option<StreamId> = Some(*ids.start());
    while let Some(start) = next_id.filter(|_| listed_count < count) {
        let page = match consumer.first() {
            Some(consumer) => {
                group.read_consumer_entries(&stream, consumer, start..=*ids.end(), page_size)?
            }
            None => group.read_pending_entries(&stream, start..=*ids.end(), false, page_size)?,
        };
        next_id =
            page.last().filter(|_| page.len() as u64 == page_size).and_then(|(id, _)| id.add_distance(1));
        for (id, PendingEntry { consumer, delivery }) in page {
            let idle_ms = context.environment.now.saturating_sub(delivery.delivered_at);
            if idle_ms >= min_idle_ms && listed_count < count {
                listed_count += 1;
                context.reply.write_array_header(4);
                write_id(&mut context.reply, id);
                context.reply.write_bulk(consumer);
                context.reply.write_unsigned(idle_ms);
                context.reply.write_unsigned(delivery.delivery_count);
                context.check_output_size()?;
            }
        }
    }
    context.reply.insert_array_header(reply_offset, listed_count as usize);
    Ok(())
}
