//! `DUMP` and `RESTORE`, in Redis's format.

use rushkv_rdb::{Error as PayloadError, PayloadWriter, Value, decode_payload};
use rushkv_resp::limits::{LimitError, MAX_KEY_BYTES, MAX_REQUEST_BYTES, MAX_VALUE_BYTES, check_limit};
use rushkv_types::WallTime;

use super::expiry::{TimeFormat, describe_invalid_time};
use crate::arguments::{Keyword, parse_i64};
use crate::collection::{Collection, encode_score, hash_member};
use crate::context::{Context, MAX_REPLY_BYTES};
use crate::error::{CORRUPT_DATA, Failure, Result, SYNTAX_ERROR, fail_with, refuse_with};
use crate::field_deadlines::{ExpiringHash, Field};
use crate::list::{End, List};
use crate::stream::Stream;
use crate::stream::value::put_stream;
use crate::view::{Header, Key, ObjectType, View};

const BAD_FORMAT: &str = "ERR Bad data format";
/// Low, because a payload may be compressed 88-fold.
const PAYLOAD_BYTES_PER_WORK_UNIT: usize = 2;
/// The decoder counts 24 bytes for each string, which is more than its mutation needs. Every value of `DUMP` whose
/// mutations fit in one request decodes to less than this.
pub(crate) const MAX_DECODED_BYTES: usize = 128 << 20;
/// A stream entry fits in one `XADD` with any key, if each of its strings counts with [`ARGUMENT_OVERHEAD_BYTES`].
const MAX_ENTRY_BYTES: usize = MAX_REQUEST_BYTES - 4 * MAX_KEY_BYTES;
const ARGUMENT_OVERHEAD_BYTES: usize = 12;
/// The lowest limit of an attempt to decode a payload.
const MIN_DECODED_BYTES: usize = 256 << 10;
/// The decoded value, the copy that is sorted, and the mutations.
const MEMORY_PER_DECODED_BYTE: usize = 3;

pub(crate) fn execute_dump(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let Some(Header { object_type, member_count, value, .. }) = context.get_header(arguments[1])? else {
        context.reply.write_null();
        return Ok(());
    };
    let mut writer = match object_type {
        ObjectType::String => PayloadWriter::from_string(value),
        ObjectType::Hash if !value.is_empty() => PayloadWriter::start_expiring_hash(member_count),
        ObjectType::Hash => PayloadWriter::start_hash(member_count),
        ObjectType::Set => PayloadWriter::start_set(member_count),
        ObjectType::SortedSet => PayloadWriter::start_sorted_set(member_count),
        ObjectType::List => PayloadWriter::start_list(member_count),
        ObjectType::Stream => PayloadWriter::from_stream(
            &Stream::open(context, arguments[1])?.ok_or(CORRUPT_DATA)?.read_value()?,
        )
        .map_err(|error| format!("ERR the stream cannot be dumped: {error}; read it with XRANGE"))?,
    };
    let check_size = |writer: &PayloadWriter| {
        check_limit("reply", writer.get_size(), MAX_REPLY_BYTES).map_err(Failure::Oversized)
    };
    if object_type == ObjectType::List {
        let mut remaining_count = member_count;
        List::open(context, arguments[1])?.scan_items(End::Left, member_count, |item| {
            writer.write_string(item.value);
            remaining_count -= 1;
            check_size(&writer).is_ok()
        })?;
        check_size(&writer)?;
        if remaining_count > 0 {
            return fail_with(CORRUPT_DATA);
        }
    } else if object_type != ObjectType::Stream {
        let collection = context.open_collection(arguments[1], object_type)?;
        let is_expiring_hash = object_type == ObjectType::Hash && !value.is_empty();
        let deadlines =
            is_expiring_hash.then(|| ExpiringHash::new(collection).read_deadlines()).transpose()?;
        collection.visit_members(|member| {
            writer.write_string(member.name);
            match object_type {
                ObjectType::Hash => writer.write_string(member.value),
                ObjectType::SortedSet => writer.write_score(member.get_score()),
                _ => {}
            }
            deadlines
                .as_ref()
                .inspect(|deadlines| writer.write_deadline(deadlines.get(member.name).copied()));
            check_size(&writer)
        })?;
    }
    context.reply.write_bulk(writer.finish_payload());
    Ok(())
}

pub(crate) fn execute_restore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (key, payload) = (arguments[1], arguments[3]);
    let (may_replace, time_format) = parse_restore_options(&arguments[4..])?;
    let previous_header = context.get_header(key)?;
    if previous_header.is_some() && !may_replace {
        return fail_with("BUSYKEY Target key name already exists.");
    }
    let expires_at = match parse_i64(arguments[2])? {
        ..0 => return fail_with("ERR Invalid TTL value, must be >= 0"),
        0 => None,
        time => {
            time_format.require_precise_deadline(time, &context.environment)?;
            let deadline = time_format.compute_deadline(time, &context.environment);
            Some(deadline.ok_or_else(|| describe_invalid_time("restore"))? as WallTime)
        }
    };
    context.view.charge_work((payload.len() / PAYLOAD_BYTES_PER_WORK_UNIT) as u64)?;
    let mut value = decode_value(context.view, payload)?;
    let (object_type, member_count) = prepare_value(&mut value)?;
    context.view.charge_work(member_count as u64)?;
    context.replace_key(key, previous_header)?;
    let header = Header {
        object_type,
        expires_at,
        version: context.environment.get_write_version(),
        member_count: member_count as u64,
        value: &[],
    };
    if !header.is_expired(context.environment.now) {
        put_value(context, Key::from_user(key), header, &value)?;
    }
    context.reply.write_ok();
    Ok(())
}

/// Decodes `payload`. Its decoded size is unknown, so the limit doubles until it suffices. Each attempt first reserves the
/// memory that the command needs at that limit.
fn decode_value<'a>(view: &dyn View, payload: &'a [u8]) -> Result<Value<'a>> {
    let mut limit_bytes = (2 * payload.len()).clamp(MIN_DECODED_BYTES, MAX_DECODED_BYTES);
    let observer = view.get_memory_observer();
    loop {
        if let Some(observe_memory) = &observer {
            observe_memory(MEMORY_PER_DECODED_BYTE * limit_bytes);
        }
        // This fails if the observer has cancelled the request.
        view.charge_work(0)?;
        match decode_payload(payload, limit_bytes) {
            Ok(value) => return Ok(value),
            Err(PayloadError::TooLarge(_)) if limit_bytes < MAX_DECODED_BYTES => {
                limit_bytes = MAX_DECODED_BYTES.min(2 * limit_bytes)
            }
            Err(error @ PayloadError::TooLarge(_)) => return refuse_with(format!("ERR {error}")),
            Err(PayloadError::WrongChecksum) => {
                return fail_with("ERR DUMP payload version or checksum are wrong");
            }
            // The checksum is right, so a later version of Redis has made the payload.
            Err(PayloadError::UnknownType(_)) => return refuse_with(BAD_FORMAT),
            Err(_) => return fail_with(BAD_FORMAT),
        }
    }
}

/// Returns whether `REPLACE` is present, and the format of the TTL. Nothing is evicted, so `IDLETIME` and `FREQ` are
/// only validated.
fn parse_restore_options(mut options: &[&[u8]]) -> Result<(bool, TimeFormat)> {
    let (mut may_replace, mut time_format) = (false, TimeFormat::MILLISECONDS);
    let (mut has_idle_time, mut has_frequency) = (false, false);
    while let Some(option) = options.split_off_first() {
        let mut parse_operand = || parse_i64(options.split_off_first().ok_or(SYNTAX_ERROR)?);
        match Keyword::new(option).as_bytes() {
            b"replace" => may_replace = true,
            b"absttl" => time_format = TimeFormat::UNIX_MILLISECONDS,
            b"idletime" if !has_frequency => match parse_operand()? {
                0.. => has_idle_time = true,
                _ => return fail_with("ERR Invalid IDLETIME value, must be >= 0"),
            },
            b"freq" if !has_idle_time => match parse_operand()? {
                0..=255 => has_frequency = true,
                _ => return fail_with("ERR Invalid FREQ value, must be >= 0 and <= 255"),
            },
            _ => return fail_with(SYNTAX_ERROR),
        }
    }
    Ok((may_replace, time_format))
}

/// Fails if a string, item, field, member or stream entry of `value` is too large to be stored.
pub fn check_value_sizes(value: &Value<'_>) -> std::result::Result<(), LimitError> {
    let check_name = |name: &[u8]| check_limit("field or member", name.len(), MAX_KEY_BYTES);
    let check_string = |string: &[u8]| check_limit("value", string.len(), MAX_VALUE_BYTES);
    match value {
        Value::String(string) => check_string(string),
        Value::List(items) => items.iter().try_for_each(|item| check_string(item)),
        Value::Set(members) => members.iter().try_for_each(|member| check_name(member)),
        Value::Hash(fields) => {
            fields.iter().try_for_each(|field| check_name(&field.0).and(check_string(&field.1)))
        }
        Value::ExpiringHash(fields) => {
            fields.iter().try_for_each(|field| check_name(&field.0).and(check_string(&field.1)))
        }
        Value::SortedSet(members) => members.iter().try_for_each(|member| check_name(&member.0)),
        Value::Stream(stream) => {
            for (_, strings) in &stream.entries {
                strings.iter().try_for_each(|string| check_string(string))?;
                let entry_bytes = strings.iter().map(|string| string.len() + ARGUMENT_OVERHEAD_BYTES).sum();
                check_limit("stream entry", entry_bytes, MAX_ENTRY_BYTES)?;
            }
            let consumers =
                stream.groups.iter().flat_map(|group| &group.consumers).map(|consumer| &consumer.name);
            stream
                .groups
                .iter()
                .map(|group| &group.name)
                .chain(consumers)
                .try_for_each(|name| check_name(name))
        }
        Value::Unsupported(_) => Ok(()),
    }
}

/// Returns the type and the member count of `value`, and sorts its members like their elements, which the cache then
/// only appends. Fails unless it can be stored.
fn prepare_value(value: &mut Value<'_>) -> Result<(ObjectType, usize)> {
    /// Returns the member count, or `None` if a name is repeated.
    fn sort_members<T>(members: &mut Vec<T>, get_name: fn(&T) -> &[u8]) -> Option<usize> {
        let mut hashed: Vec<_> =
            members.drain(..).map(|member| (hash_member(get_name(&member)), member)).collect();
        hashed
            .sort_unstable_by(|left, right| (left.0, get_name(&left.1)).cmp(&(right.0, get_name(&right.1))));
        let is_repeated =
            |pair: &[(u32, T)]| pair[0].0 == pair[1].0 && get_name(&pair[0].1) == get_name(&pair[1].1);
        let has_repetition = hashed.windows(2).any(is_repeated);
        members.extend(hashed.into_iter().map(|(_, member)| member));
        (!has_repetition).then_some(members.len())
    }

    check_value_sizes(value)?;
    let (object_type, member_count) = match value {
        Value::String(_) => return Ok((ObjectType::String, 0)),
        Value::Stream(stream) => return Ok((ObjectType::Stream, stream.entries.len())),
        Value::List(items) => (ObjectType::List, Some(items.len())),
        Value::Set(members) => (ObjectType::Set, sort_members(members, |member| member)),
        Value::Hash(fields) => (ObjectType::Hash, sort_members(fields, |field| &field.0)),
        Value::ExpiringHash(fields) => (ObjectType::Hash, sort_members(fields, |field| &field.0)),
        Value::SortedSet(members) => (ObjectType::SortedSet, sort_members(members, |member| &member.0)),
        Value::Unsupported(name) => return refuse_with(format!("ERR the type '{name}' is not supported")),
    };
    Ok((object_type, member_count.filter(|&count| count > 0).ok_or(BAD_FORMAT)?))
}

/// Stores `value`, which [`prepare_value`] has accepted, in `key`, which has no elements.
fn put_value(context: &mut Context<'_>, key: Key<'_>, header: Header<'_>, value: &Value<'_>) -> Result {
    match value {
        Value::String(value) => {
            context.put_header(key, Header { value, ..header });
            return Ok(());
        }
        Value::List(items) => {
            let mut list = List::create(context, key, header.expires_at);
            for item in items {
                list.push_item(context, End::Right, item)?;
                context.check_output_size()?;
            }
            list.save_header(context);
            return Ok(());
        }
        Value::ExpiringHash(fields) => {
            let Header { object_type, expires_at, .. } = header;
            let mut hash = ExpiringHash::new(Collection {
                view: context.view,
                key,
                object_type,
                member_count: 0,
                expires_at,
                header_value: &[],
            });
            for (name, value, deadline) in fields {
                hash.set_field(name, Some(Field { value, deadline: *deadline }), context.environment.now)?;
            }
            return hash.save_changes(context, false);
        }
        Value::Stream(stream) => return put_stream(context, key.name, header.expires_at, stream),
        Value::Set(members) => members.iter().try_for_each(|member| {
            context.put_member(key, member, &[]);
            context.check_output_size()
        })?,
        Value::Hash(fields) => fields.iter().try_for_each(|(name, value)| {
            context.put_member(key, name, value);
            context.check_output_size()
        })?,
        Value::SortedSet(members) => {
            let mut scored: Vec<_> =
                members.iter().map(|(member, score)| (encode_score(*score), &**member)).collect();
            for (encoded_score, member) in &scored {
                context.put_member(key, member, &encoded_score.to_be_bytes());
                context.check_output_size()?;
            }
            scored.sort_unstable();
            for (encoded_score, member) in scored {
                context.put_score_element(key, encoded_score, member);
                context.check_output_size()?;
            }
        }
        Value::Unsupported(name) => unreachable!("prepare_value has accepted the type {name}"),
    }
    context.put_header(key, header);
    Ok(())
}

#[cfg(test)]
mod tests {
    use rushkv_rdb::{StreamId, StreamValue};

    use super::*;

    #[test]
    fn stream_entry_must_fit_in_one_request() {
        let string = vec![0; 7 << 20];
        let check_entry = |string_count| {
            let entries = vec![(StreamId::MAX, vec![string[..].into(); string_count])];
            check_value_sizes(&Value::Stream(StreamValue {
                counters: Default::default(),
                entries,
                groups: Vec::new(),
            }))
        };
        assert_eq!(check_entry(4), Ok(()));
        assert_eq!(check_entry(6).unwrap_err().subject, "stream entry");
    }
}
