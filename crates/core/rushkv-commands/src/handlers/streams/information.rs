//! `XINFO`.

use rushkv_rdb::{GroupPosition, StreamId};
use rushkv_resp::ReplyWriter;

use super::{
    Subcommand, convert_count, describe_absent_group, describe_subcommand_syntax, match_subcommand,
    write_entries, write_entry, write_id,
};
use crate::arguments::parse_i64;
use crate::context::Context;
use crate::error::Result;
use crate::stream::group::Group;
use crate::stream::layout::PendingEntry;
use crate::stream::{ALL_IDS, Stream};

pub(crate) const SUBCOMMANDS: &[Subcommand] = &[
    ("consumers", 4, "<key> <groupname>"),
    ("groups", 3, "<key>"),
    ("stream", -3, "<key> [FULL [COUNT <count>]]"),
];
const DEFAULT_FULL_COUNT: i64 = 10;
/// There is no radix tree. Its size is reported as that of Valkey's, which has a key for this many entries.
const ENTRIES_PER_RADIX_KEY: u64 = 100;

/// The value of a field of a reply.
enum Field<'a> {
    Text(&'a [u8]),
    Id(StreamId),
    Count(u64),
    /// `None` is null.
    Estimate(Option<i64>),
    /// `None` is -1.
    Time(Option<u64>),
}

fn write_fields(reply: &mut ReplyWriter<'_>, fields: &[(&str, Field<'_>)]) {
    for (name, field) in fields {
        reply.write_bulk(name);
        match *field {
            Field::Text(text) => reply.write_bulk(text),
            Field::Id(id) => write_id(reply, id),
            Field::Count(count) | Field::Time(Some(count)) => reply.write_unsigned(count),
            Field::Estimate(Some(count)) => reply.write_integer(count),
            Field::Estimate(None) => reply.write_null(),
            Field::Time(None) => reply.write_integer(-1),
        }
    }
}

fn list_position_fields(stream: &Stream<'_>, group: &Group<'_>) -> [(&'static str, Field<'static>); 3] {
    let (counters, GroupPosition { last_id, read_count }) = (&stream.state.counters, group.state.position);
    let exact_count = read_count.filter(|_| counters.added_count > 0 && !counters.has_gap_from(last_id));
    let lag = exact_count
        .or(counters.estimate_read_count(last_id))
        .map(|count| counters.added_count.wrapping_sub(count) as i64);
    [
        ("last-delivered-id", Field::Id(last_id)),
        ("entries-read", Field::Estimate(read_count.map(|count| count as i64))),
        ("lag", Field::Estimate(lag)),
    ]
}

pub(crate) fn execute_xinfo(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let Some(subcommand) = match_subcommand(context, arguments, SUBCOMMANDS) else { return Ok(()) };
    let stream = Stream::open(context, arguments[2])?.ok_or("ERR no such key")?;
    match (subcommand, &arguments[3..]) {
        ("consumers", &[name]) => {
            let group = stream.open_group(name)?.ok_or_else(|| describe_absent_group(arguments[2], name))?;
            write_consumers(context, &stream, &group)
        }
        ("groups", _) => write_groups(context, &stream),
        (_, []) => write_summary(context, &stream),
        (_, [full]) if full.eq_ignore_ascii_case(b"full") => {
            write_details(context, &stream, DEFAULT_FULL_COUNT)
        }
        (_, [full, option, count])
            if full.eq_ignore_ascii_case(b"full") && option.eq_ignore_ascii_case(b"count") =>
        {
            write_details(
                context,
                &stream,
                Some(parse_i64(count)?).filter(|&count| count >= 0).unwrap_or(DEFAULT_FULL_COUNT),
            )
        }
        _ => Err(describe_subcommand_syntax(arguments[1], "XINFO")),
    }
}

fn write_consumers<'a>(context: &mut Context<'_>, stream: &Stream<'a>, group: &Group<'a>) -> Result {
    let (consumers, now) = (group.read_consumers(stream)?, context.environment.now);
    context.reply.write_array_header(consumers.len());
    consumers.into_iter().try_for_each(|(name, state)| {
        let fields = [
            ("name", Field::Text(name)),
            ("pending", Field::Count(state.pending_count)),
            ("idle", Field::Count(now.saturating_sub(state.times.seen_at))),
            ("inactive", Field::Time(state.times.active_at.map(|time| now.saturating_sub(time)))),
        ];
        context.reply.write_map_header(fields.len());
        write_fields(&mut context.reply, &fields);
        context.check_output_size()
    })
}

fn write_groups(context: &mut Context<'_>, stream: &Stream<'_>) -> Result {
    let groups = stream.read_groups()?;
    context.reply.write_array_header(groups.len());
    groups.iter().try_for_each(|group| {
        let fields = [
            ("name", Field::Text(group.name)),
            ("consumers", Field::Count(group.state.consumer_count)),
            ("pending", Field::Count(group.state.pending_count)),
        ];
        context.reply.write_map_header(6);
        write_fields(&mut context.reply, &fields);
        write_fields(&mut context.reply, &list_position_fields(stream, group));
        context.check_output_size()
    })
}

/// Starts a map with the counters of `stream` and `further_count` more fields.
fn write_counters(reply: &mut ReplyWriter<'_>, stream: &Stream<'_>, further_count: usize) {
    let counters = stream.state.counters;
    let radix_key_count = counters.length.div_ceil(ENTRIES_PER_RADIX_KEY);
    let fields = [
        ("length", Field::Count(counters.length)),
        ("radix-tree-keys", Field::Count(radix_key_count)),
        ("radix-tree-nodes", Field::Count(radix_key_count + 1)),
        ("last-generated-id", Field::Id(counters.last_id)),
        ("max-deleted-entry-id", Field::Id(counters.max_deleted_id)),
        ("entries-added", Field::Count(counters.added_count)),
        ("recorded-first-entry-id", Field::Id(counters.first_id)),
    ];
    reply.write_map_header(fields.len() + further_count);
    write_fields(reply, &fields);
}

fn write_summary(context: &mut Context<'_>, stream: &Stream<'_>) -> Result {
    write_counters(&mut context.reply, stream, 3);
    write_fields(&mut context.reply, &[("groups", Field::Count(stream.state.group_count))]);
    let ends = [false, true].map(|is_reverse| stream.read_entries(ALL_IDS, is_reverse, 1));
    for (name, entries) in ["first-entry", "last-entry"].into_iter().zip(ends) {
        context.reply.write_bulk(name);
        match entries?.first() {
            Some(&entry) => write_entry(context, entry)?,
            None => context.reply.write_null(),
        }
    }
    Ok(())
}

fn write_details(context: &mut Context<'_>, stream: &Stream<'_>, count: i64) -> Result {
    let (count, groups) = (convert_count(count), stream.read_groups()?);
    write_counters(&mut context.reply, stream, 2);
    context.reply.write_bulk("entries");
    write_entries(context, &stream.read_entries(ALL_IDS, false, count)?)?;
    context.reply.write_bulk("groups");
    context.reply.write_array_header(groups.len());
    for group in groups {
        context.reply.write_map_header(7);
        write_fields(&mut context.reply, &[("name", Field::Text(group.name))]);
        write_fields(&mut context.reply, &list_position_fields(stream, &group));
        write_pending_entries(
            context,
            group.state.pending_count,
            &group.read_pending_entries(stream, ALL_IDS, false, count)?,
            true,
        )?;
        let consumers = group.read_consumers(stream)?;
        context.reply.write_bulk("consumers");
        context.reply.write_array_header(consumers.len());
        for (name, state) in consumers {
            let fields = [
                ("name", Field::Text(name)),
                ("seen-time", Field::Count(state.times.seen_at)),
                ("active-time", Field::Time(state.times.active_at)),
            ];
            context.reply.write_map_header(5);
            write_fields(&mut context.reply, &fields);
            let entries =
                group.read_consumer_entries(stream, name, ALL_IDS, count.min(state.pending_count))?;
            write_pending_entries(context, state.pending_count, &entries, false)?;
        }
    }
    Ok(())
}

fn write_pending_entries(
    context: &mut Context<'_>,
    total_count: u64,
    entries: &[(StreamId, PendingEntry<'_>)],
    has_consumers: bool,
) -> Result {
    write_fields(&mut context.reply, &[("pel-count", Field::Count(total_count))]);
    context.reply.write_bulk("pending");
    context.reply.write_array_header(entries.len());
    for &(id, PendingEntry { consumer, delivery }) in entries {
        context.reply.write_array_header(3 + usize::from(has_consumers));
        write_id(&mut context.reply, id);
        if has_consumers {
            context.reply.write_bulk(consumer);
        }
        context.reply.write_unsigned(delivery.delivered_at);
        context.reply.write_unsigned(delivery.delivery_count);
        context.check_output_size()?;
    }
    context.check_output_size()
}
