//! `XREAD` and `XREADGROUP`, and the reads with which a client waits for them.

use rushkv_rdb::{Delivery, StreamId};
use rushkv_resp::{encode_request, parse_integer};
use rushkv_types::{Duration, WallTime};

use super::{
    collect_lookups, convert_count, find_group, parse_id, require_group, save_group, write_entries,
    write_entry, write_id,
};
use crate::arguments::{ArgumentMap, Keyword, parse_i64};
use crate::command::Command;
use crate::context::Context;
use crate::error::{Failure, Result, SYNTAX_ERROR, fail_with, refuse_with};
use crate::handlers::blocking::{BlockingMode, finish_attempt};
use crate::stream::Stream;
use crate::stream::group::Group;
use crate::stream::layout::{PendingEntry, StreamState, decode_state};
use crate::view::{Key, Miss, ObjectType, View};

/// The arguments of `XREAD`, `XREADGROUP` or `RKV.XAWAIT`.
#[derive(Default)]
pub(crate) struct ReadArguments<'a> {
    /// The group and the consumer.
    pub(crate) member: Option<[&'a [u8]; 2]>,
    /// Present with `BLOCK`. `Some(None)` means no timeout.
    pub(crate) timeout: Option<Option<Duration>>,
    count: i64,
    is_acknowledged: bool,
    pub(crate) keys: &'a [&'a [u8]],
    pub(crate) ids: &'a [&'a [u8]],
}

fn parse_timeout(argument: &[u8]) -> Result<Option<Duration>> {
    /// Valkey refuses a timeout whose deadline overflows. No date before the year 2109 needs a lower limit.
    const MAX_TIMEOUT_MS: i64 = i64::MAX - (1 << 42);

    match parse_integer(argument).ok_or("ERR timeout is not an integer or out of range")? {
        ..0 => fail_with("ERR timeout is negative"),
        0 => Ok(None),
        MAX_TIMEOUT_MS.. => fail_with("ERR timeout is out of range"),
        milliseconds => Ok(Some(Duration::from_millis(milliseconds as u64))),
    }
}

impl<'a> ReadArguments<'a> {
    pub(crate) fn parse_arguments(arguments: &'a [&'a [u8]]) -> Result<Self> {
        let (mut parsed, mut options) = (Self::default(), &arguments[1..]);
        let [is_xread, is_xreadgroup] =
            [&b"xread"[..], b"xreadgroup"].map(|name| arguments[0].eq_ignore_ascii_case(name));
        loop {
            let option = options.split_off_first().ok_or(SYNTAX_ERROR)?;
            match (Keyword::new(option).as_bytes(), options) {
                (b"block", [timeout, rest @ ..]) => {
                    (parsed.timeout, options) = (Some(parse_timeout(timeout)?), rest)
                }
                (b"count", [count, rest @ ..]) => (parsed.count, options) = (parse_i64(count)?, rest),
                (b"streams", [_, ..]) => break,
                (keyword @ b"group", [_, _, ..]) | (keyword @ b"noack", _) if is_xread => {
                    let name = keyword.to_ascii_uppercase().escape_ascii().to_string();
                    return fail_with(format!(
                        "ERR The {name} option is only supported by XREADGROUP. You called XREAD instead."
                    ));
                }
                (b"group", [group, consumer, rest @ ..]) => {
                    (parsed.member, options) = (Some([*group, *consumer]), rest)
                }
                (b"noack", _) => parsed.is_acknowledged = true,
                _ => return fail_with(SYNTAX_ERROR),
            }
        }
        if !options.len().is_multiple_of(2) {
            let (name, symbol) = if is_xreadgroup { ("xreadgroup", '>') } else { ("xread", '$') };
            return fail_with(format!(
                "ERR Unbalanced '{name}' list of streams: for each stream key an ID or '{symbol}' must be specified."
            ));
        } else if is_xreadgroup && parsed.member.is_none() {
            return fail_with("ERR Missing GROUP option for XREADGROUP");
        }
        (parsed.keys, parsed.ids) = options.split_at(options.len() / 2);
        Ok(parsed)
    }
}

impl crate::Command<'_> {
    /// Returns the arguments of an `XREADGROUP` with `NOACK`, without its timeout. The reply of one such read suits any other with them.
    pub fn build_noack_read_id(&self) -> Option<Vec<u8>> {
        let read =
            (self.spec.name == "xreadgroup").then(|| ReadArguments::parse_arguments(self.arguments))?.ok()?;
        let (member, mut id) = (read.member.filter(|_| read.is_acknowledged)?, Vec::new());
        rushkv_resp::encode_request(
            &mut id,
            &[&member[..], &[&read.count.to_le_bytes()], read.keys, read.ids].concat(),
        );
        Some(id)
    }
}

/// Returns the keys of a stream read even if an operand of its options is invalid, so that the primary reports that.
pub(crate) fn find_stream_keys<'a>(arguments: &'a [&'a [u8]]) -> &'a [&'a [u8]] {
    let mut options = &arguments[1..];
    while let Some(option) = options.split_off_first() {
        let operand_count = match Keyword::new(option).as_bytes() {
            b"streams" if options.len().is_multiple_of(2) => return &options[..options.len() / 2],
            b"block" | b"count" => 1,
            b"group" => 2,
            b"noack" => 0,
            _ => break,
        };
        options = options.get(operand_count..).unwrap_or_default();
    }
    &[]
}

/// Returns the stream in `key` unless it is absent, and the id after which `XREAD` reads it. For a read that
/// `is_waiting`, a key of another type counts as absent.
fn open_stream_read<'a>(
    context: &Context<'a>,
    key: &'a [u8],
    id: &[u8],
    is_waiting: bool,
) -> Result<Option<(Stream<'a>, StreamId)>> {
    let has_other_type =
        is_waiting && context.get_header(key)?.is_some_and(|header| header.object_type != ObjectType::Stream);
    let stream = if has_other_type { None } else { Stream::open(context, key)? };
    let last_id = stream.as_ref().map_or(StreamId::ZERO, |stream| stream.state.counters.last_id);
    let id = match id {
        b"$" => last_id,
        b"+" => last_id.add_distance(-1).unwrap_or(last_id),
        b">" => {
            return fail_with(
                "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.",
            );
        }
        _ => parse_id(id)?,
    };
    Ok(stream.map(|stream| (stream, id)))
}

/// Returns the stream in `key`, its group, and the id after which the history is read, or `None` for new entries.
fn open_group_read<'a>(
    context: &Context<'a>,
    key: &'a [u8],
    group: &'a [u8],
    id: &[u8],
) -> Result<(Stream<'a>, Group<'a>, Option<StreamId>)> {
    let (stream, group) = require_group(context, key, group, " in XREADGROUP with GROUP option")?;
    let id = match id {
        &[symbol @ (b'$' | b'+')] => {
            let symbol = char::from(symbol);
            return fail_with(format!(
                "ERR The {symbol} ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer \
                 by specifying a proper ID, or use the > ID to get new messages. The {symbol} ID would just return an empty result set."
            ));
        }
        b">" => StreamId::MAX,
        _ => parse_id(id)?,
    };
    Ok((stream, group, Some(id).filter(|&id| id != StreamId::MAX)))
}

/// The reply of a read: the streams that have a result.
struct StreamResults {
    reply_offset: usize,
    stream_count: usize,
}

impl StreamResults {
    fn new(context: &Context<'_>) -> Self {
        Self { reply_offset: context.reply.buffer.len(), stream_count: 0 }
    }

    fn write_key(&mut self, context: &mut Context<'_>, key: &[u8]) {
        if !context.reply.is_resp3() {
            context.reply.write_array_header(2);
        }
        context.reply.write_bulk(key);
        self.stream_count += 1;
    }

    fn finish_reply(self, context: &mut Context<'_>) -> Result {
        if self.stream_count > 0 {
            context.reply.insert_array_header(self.reply_offset, self.stream_count);
            if context.reply.is_resp3() {
                context.reply.buffer[self.reply_offset] = b'%';
            }
        }
        finish_attempt(context, self.stream_count > 0)
    }
}

pub(crate) fn execute_xread(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let ReadArguments { keys, ids, count, .. } = ReadArguments::parse_arguments(arguments)?;
    let streams = keys
        .iter()
        .zip(ids)
        .map(|(key, id)| {
            open_stream_read(context, key, id, context.options.blocking_mode == BlockingMode::Resumed)
        })
        .collect::<Result<Vec<_>>>()?;
    let (mut results, mut first_failure) = (StreamResults::new(context), None);
    for (key, (stream, id)) in keys.iter().zip(streams).filter_map(|(key, read)| Some((key, read?))) {
        match stream.read_entries_after(id, convert_count(count)) {
            Ok(entries) if entries.is_empty() => {}
            Ok(entries) => {
                results.write_key(context, key);
                write_entries(context, &entries)?;
            }
            // The misses of later streams share a round of loads with the first.
            Err(failure) => _ = first_failure.get_or_insert(failure),
        }
    }
    first_failure.map_or(Ok(()), Err)?;
    results.finish_reply(context)
}

pub(crate) fn execute_xreadgroup(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let ReadArguments { member, keys, ids, count, is_acknowledged, .. } =
        ReadArguments::parse_arguments(arguments)?;
    let ([group, consumer], now) =
        (member.expect("XREADGROUP has a group"), context.environment.get_timestamp()?);
    let reads = keys
        .iter()
        .zip(ids)
        .map(|(key, id)| open_group_read(context, key, group, id))
        .collect::<Result<Vec<_>>>()?;
    let (mut results, mut read_keys, count) =
        (StreamResults::new(context), ArgumentMap::new(), convert_count(count));
    for (&key, (mut stream, mut group, history_id)) in keys.iter().zip(reads) {
        if !read_keys.insert_value(key, ()) {
            return refuse_with("ERR XREADGROUP names a key twice");
        }
        if let Some(id) = history_id {
            group.record_attempt(&stream, consumer, now, false)?;
            results.write_key(context, key);
            deliver_history(context, &mut stream, &mut group, (consumer, id), count)?;
        } else {
            let entries = stream.read_entries_after(group.state.position.last_id, count)?;
            group.record_attempt(&stream, consumer, now, !entries.is_empty() && !is_acknowledged)?;
            let pending_entry =
                PendingEntry { consumer, delivery: Delivery { delivered_at: now, delivery_count: 1 } };
            for &(id, _) in &entries {
                advance_group(&stream, &mut group, id);
                if !is_acknowledged {
                    group.set_pending_entry(&stream, id, Some(pending_entry))?;
                    group.limit_changed_entries(context, &mut stream)?;
                }
            }
            if !entries.is_empty() {
                results.write_key(context, key);
                write_entries(context, &entries)?;
            }
        }
        save_group(context, stream, group)?;
    }
    results.finish_reply(context)
}

/// Records that `group` has read the next entry, which has `id`.
fn advance_group(stream: &Stream<'_>, group: &mut Group<'_>, id: StreamId) {
    let (counters, position) = (&stream.state.counters, &mut group.state.position);
    position.read_count = match position.read_count {
        Some(count) if position.last_id >= counters.first_id && !counters.has_gap_from(position.last_id) => {
            Some((count + 1).min(i64::MAX as u64))
        }
        _ => counters.estimate_read_count(id),
    };
    position.last_id = id;
}

/// Replies with up to `count` pending entries of `consumer` above `id`.
fn deliver_history<'a>(
    context: &mut Context<'_>,
    stream: &mut Stream<'a>,
    group: &mut Group<'a>,
    (consumer, id): (&[u8], StreamId),
    count: u64,
) -> Result {
    let start = id.add_distance(1).expect("the highest id means new entries");
    let pending_entries = group.read_consumer_entries(stream, consumer, start..=StreamId::MAX, count)?;
    let values = collect_lookups(pending_entries.iter().map(|&(id, _)| stream.get_entry(id)))?;
    context.reply.write_array_header(values.len());
    for ((id, entry), value) in pending_entries.into_iter().zip(values) {
        if let Some(value) = value {
            write_entry(context, (id, value))?;
            let delivery_count = (entry.delivery.delivery_count + 1).min(i64::MAX as u64);
            let delivery = Delivery { delivered_at: context.environment.get_timestamp()?, delivery_count };
            group.set_pending_entry(stream, id, Some(PendingEntry { delivery, ..entry }))?;
            group.limit_changed_entries(context, stream)?;
        } else {
            context.reply.write_array_header(2);
            write_id(&mut context.reply, id);
            context.reply.write_null_array();
        }
    }
    Ok(())
}

/// `RKV.XAWAIT` takes the arguments of `XREAD` or `XREADGROUP`, and replies with the first key for which that command would
/// have a result or an error. It is a read, so a client can abandon it.
pub(crate) fn execute_xawait(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let ReadArguments { member, keys, ids, .. } = ReadArguments::parse_arguments(arguments)?;
    let has_result = |context: &Context<'_>, key, id| {
        let (stream, id) = match member {
            None => match open_stream_read(context, key, id, true)? {
                Some(read) => read,
                None => return Ok(false),
            },
            Some([group, _]) => match open_group_read(context, key, group, id)? {
                (stream, group, None) => (stream, group.state.position.last_id),
                _ => return Ok(true),
            },
        };
        Ok(!stream.read_entries_after(id, 1)?.is_empty())
    };
    for (key, id) in keys.iter().zip(ids) {
        match has_result(context, key, id) {
            Ok(false) => {}
            Ok(true) | Err(Failure::Error(_)) => {
                context.reply.write_bulk(key);
                return Ok(());
            }
            Err(failure) => return Err(failure),
        }
    }
    finish_attempt(context, false)
}

/// `RKV.XLASTID key [group]` replies with the id that `$` denotes, or with the last id that `group` has read.
pub(crate) fn execute_xlastid(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let id = match arguments[1..] {
        [key] => Stream::open(context, key)?.map(|stream| stream.state.counters.last_id),
        [key, group] => find_group(context, key, group)?.map(|(_, group)| group.state.position.last_id),
        _ => return fail_with(SYNTAX_ERROR),
    };
    write_id(&mut context.reply, id.unwrap_or_default());
    Ok(())
}

impl<'a> Command<'a> {
    /// Returns the keys for which a blocking `XREAD` has the id `$`. Their ids must be fixed before its first wait.
    #[inline]
    pub fn list_unresolved_streams(&self) -> Vec<&'a [u8]> {
        let read = (self.spec.name == "xread")
            .then(|| ReadArguments::parse_arguments(self.arguments).ok())
            .flatten();
        let Some(ReadArguments { keys, ids, timeout: Some(_), .. }) = read else { return Vec::new() };
        keys.iter().zip(ids).filter(|(_, id)| **id == b"$").map(|(key, _)| *key).collect()
    }

    /// Returns the encoded command with `last_ids`, one for each of [`Self::list_unresolved_streams`], in place of `$`.
    pub fn encode_with_last_ids(&self, last_ids: &[impl AsRef<[u8]>]) -> Vec<u8> {
        let (mut arguments, mut frame) = (self.arguments.to_vec(), Vec::new());
        let ids = &mut arguments[self.arguments.len() - find_stream_keys(self.arguments).len()..];
        ids.iter_mut()
            .filter(|id| **id == b"$")
            .zip(last_ids)
            .for_each(|(id, last_id)| *id = last_id.as_ref());
        encode_request(&mut frame, &arguments);
        frame
    }
}

/// Returns the text of the id that `$` denotes for `key` at `now`.
pub fn read_last_stream_id(view: &dyn View, key: &[u8], now: WallTime) -> std::result::Result<String, Miss> {
    let header = view.get_header(Key::from_user(key))?;
    let header = header.filter(|header| header.object_type == ObjectType::Stream && !header.is_expired(now));
    let state = header.and_then(|header| decode_state::<StreamState>(header.value).ok());
    Ok(state.unwrap_or_default().counters.last_id.to_string())
}
