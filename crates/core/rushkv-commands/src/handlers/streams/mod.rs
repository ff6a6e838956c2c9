//! Stream commands, and the ids and entries in their arguments and replies.

pub(crate) mod claims;
pub(crate) mod entries;
pub(crate) mod groups;
pub(crate) mod information;
pub(crate) mod reads;

use std::ops::RangeInclusive;

use rushkv_rdb::StreamId;
use rushkv_resp::ReplyWriter;
use smallvec::SmallVec;

use crate::context::Context;
use crate::error::{Failure, Result, quote_argument};
use crate::spec::Subcommand;
use crate::stream::group::Group;
use crate::stream::layout::iter_entry_strings;
use crate::stream::{Entry, Stream};

const INVALID_ID: &str = "ERR Invalid stream ID specified as stream command argument";
const MAX_ID_BYTES: usize = 127;
/// The work of encoding this many bytes of an entry is that of visiting one element.
const ENTRY_BYTES_PER_WORK_UNIT: usize = 128;

fn parse_id_part(text: &[u8]) -> Result<u64> {
    let text = str::from_utf8(text).ok().filter(|text| text.len() <= MAX_ID_BYTES);
    Ok(text.and_then(|text| text.parse().ok()).ok_or(INVALID_ID)?)
}

/// Parses `milliseconds-sequence`, or `milliseconds` with the sequence `default_sequence`.
fn parse_partial_id(text: &[u8], default_sequence: u64) -> Result<StreamId> {
    let mut parts = text.splitn(2, |&byte| byte == b'-').map(parse_id_part);
    let milliseconds = parts.next().expect("a split has a part")?;
    Ok(StreamId { milliseconds, sequence: parts.next().unwrap_or(Ok(default_sequence))? })
}

fn parse_id(text: &[u8]) -> Result<StreamId> {
    parse_partial_id(text, 0)
}

fn parse_ids(texts: &[&[u8]]) -> Result<Vec<StreamId>> {
    texts.iter().map(|text| parse_id(text)).collect()
}

/// Like [`parse_partial_id`], but also accepts `-` and `+`.
fn parse_inclusive_bound(text: &[u8], default_sequence: u64) -> Result<StreamId> {
    match text {
        b"-" => Ok(StreamId::ZERO),
        b"+" => Ok(StreamId::MAX),
        _ => parse_partial_id(text, default_sequence),
    }
}

fn parse_start(text: &[u8]) -> Result<StreamId> {
    match text {
        [b'(', id @ ..] => {
            Ok(parse_id(id)?.add_distance(1).ok_or("ERR invalid start ID for the interval")?)
        }
        _ => parse_inclusive_bound(text, 0),
    }
}

fn parse_range(start: &[u8], end: &[u8]) -> Result<RangeInclusive<StreamId>> {
    let start = parse_start(start)?;
    Ok(start..=match end {
        [b'(', id @ ..] => {
            parse_partial_id(id, u64::MAX)?.add_distance(-1).ok_or("ERR invalid end ID for the interval")?
        }
        _ => parse_inclusive_bound(end, u64::MAX)?,
    })
}

/// Converts a `COUNT`, for which 0 or less means all.
fn convert_count(count: i64) -> u64 {
    if count > 0 { count as u64 } else { u64::MAX }
}

/// Returns the results of `lookups`. All of them precede the first failure, so that their misses share a round of loads.
fn collect_lookups<T>(lookups: impl Iterator<Item = Result<T>>) -> Result<Vec<T>> {
    lookups.collect::<Vec<_>>().into_iter().collect()
}

#[inline]
fn write_id(reply: &mut ReplyWriter<'_>, id: StreamId) {
    let mut text = SmallVec::<[u8; 48]>::from_slice(itoa::Buffer::new().format(id.milliseconds).as_bytes());
    text.push(b'-');
    text.extend_from_slice(itoa::Buffer::new().format(id.sequence).as_bytes());
    reply.write_bulk(text);
}

#[inline]
fn write_entry(context: &mut Context<'_>, (id, value): Entry<'_>) -> Result {
    if value.len() > ENTRY_BYTES_PER_WORK_UNIT {
        context.view.charge_work((value.len() / ENTRY_BYTES_PER_WORK_UNIT) as u64)?;
    }
    context.reply.write_array_header(2);
    write_id(&mut context.reply, id);
    context.reply.write_array_header(iter_entry_strings(value).count());
    iter_entry_strings(value).for_each(|string| context.reply.write_bulk(string));
    context.check_output_size()
}

fn write_entries(context: &mut Context<'_>, entries: &[Entry<'_>]) -> Result {
    context.reply.write_array_header(entries.len());
    entries.iter().try_for_each(|&entry| write_entry(context, entry))
}

/// Returns the stream in `key` and its group `name`, if both exist.
fn find_group<'a>(
    context: &Context<'a>,
    key: &'a [u8],
    name: &'a [u8],
) -> Result<Option<(Stream<'a>, Group<'a>)>> {
    let Some(stream) = Stream::open(context, key)? else { return Ok(None) };
    Ok(stream.open_group(name)?.map(|group| (stream, group)))
}

/// Like [`find_group`], but fails with an error that ends with `suffix`.
fn require_group<'a>(
    context: &Context<'a>,
    key: &'a [u8],
    name: &'a [u8],
    suffix: &str,
) -> Result<(Stream<'a>, Group<'a>)> {
    find_group(context, key, name)?.ok_or_else(|| {
        format!(
            "NOGROUP No such key '{}' or consumer group '{}'{suffix}",
            quote_argument(key),
            quote_argument(name)
        )
        .into()
    })
}

fn describe_absent_group(key: &[u8], name: &[u8]) -> Failure {
    format!(
        "NOGROUP No such consumer group '{}' for key name '{}'",
        quote_argument(name),
        quote_argument(key)
    )
    .into()
}

fn save_group<'a>(context: &mut Context<'_>, mut stream: Stream<'a>, group: Group<'a>) -> Result {
    group.save_changes(context, &mut stream)?;
    stream.save_header(context);
    Ok(())
}

/// Returns the name of the subcommand in `arguments`, or `None` after the reply to `HELP`.
fn match_subcommand(
    context: &mut Context<'_>,
    arguments: &[&[u8]],
    subcommands: &[Subcommand],
) -> Option<&'static str> {
    if let Some((name, ..)) =
        subcommands.iter().find(|(name, ..)| name.as_bytes().eq_ignore_ascii_case(arguments[1]))
    {
        return Some(name);
    }
    let name = quote_argument(arguments[0]).to_ascii_uppercase();
    context.reply.write_array_header(1 + subcommands.len());
    context.reply.write_simple(format!("{name} <subcommand> [<arg> [value] [opt] ...]. Subcommands are:"));
    for (subcommand, _, operands) in subcommands {
        context.reply.write_simple(format!("{} {operands}", subcommand.to_ascii_uppercase()));
    }
    None
}

fn describe_subcommand_syntax(subcommand: &[u8], upper_name: &str) -> Failure {
    let subcommand = quote_argument(subcommand);
    format!("ERR unknown subcommand or wrong number of arguments for '{subcommand}'. Try {upper_name} HELP.")
        .into()
}
