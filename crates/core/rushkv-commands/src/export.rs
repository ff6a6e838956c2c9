//! Turns stored objects into the standard commands that recreate them.
//!
//! | Object | Commands |
//! |---|---|
//! | string | `SET`, with `PXAT` if it expires |
//! | collection | any number of `HSET`, `SADD`, `ZADD` or `RPUSH`, then `PEXPIREAT` if it expires |
//! | deadline of a field | `HPEXPIREAT`, after all fields |
//! | stream | those of [`crate::stream::export`], then `PEXPIREAT` if it expires |
//!
//! The expiry of a collection comes last, so that it cannot remove only the first members during a replay.

use rushkv_resp::encode_request;

use crate::collection::{MEMBERS_START, SCORES_START, decode_member_element};
use crate::field_deadlines::{INDEX_START, decode_deadline, decode_deadline_element};
use crate::stream::export::{export_counters, export_deletions, export_elements};
use crate::{DecodeError, Header, ObjectType};

/// The names of all commands that an export contains. Only that of a log deletes anything.
pub const EXPORT_COMMAND_NAMES: &[&str] = &[
    "set",
    "hset",
    "sadd",
    "zadd",
    "rpush",
    "pexpireat",
    "del",
    "hdel",
    "srem",
    "zrem",
    "hpexpireat",
    "hpersist",
    "xadd",
    "xsetid",
    "xgroup",
    "rkv.xrestore",
    "xdel",
    "xack",
];

/// The range of the elements that hold each member of a collection once.
pub const MEMBER_ELEMENTS: std::ops::Range<&[u8]> = MEMBERS_START..SCORES_START;

/// Returns the range of the elements that an export of a collection of `object_type` reads.
pub fn get_exported_elements(object_type: ObjectType) -> std::ops::Range<&'static [u8]> {
    if object_type == ObjectType::Hash { MEMBERS_START..INDEX_START } else { MEMBER_ELEMENTS }
}

/// Appends the commands that add `elements`, which are sorted (name, value) pairs in [`get_exported_elements`], to `key`.
pub fn export_members(
    output: &mut Vec<u8>,
    key: &[u8],
    object_type: ObjectType,
    elements: &[(Vec<u8>, Vec<u8>)],
) -> Result<(), DecodeError> {
    if object_type == ObjectType::Stream {
        return export_elements(output, key, elements);
    }
    let (elements, deadlines) =
        elements.split_at(elements.partition_point(|(element, _)| **element < *SCORES_START));
    if !deadlines.is_empty() {
        if !elements.is_empty() {
            export_members(output, key, object_type, elements)?;
        }
        return deadlines.iter().try_for_each(|(element, value)| {
            let (field, deadline) =
                decode_deadline_element(element).zip(decode_deadline(value)).ok_or(DecodeError)?;
            encode_request(
                output,
                &[b"HPEXPIREAT", key, deadline.to_string().as_bytes(), b"FIELDS", b"1", field],
            );
            Ok(())
        });
    }
    let members = elements.iter().map(|(element, value)| decode_member_element(element, value));
    let members = members.collect::<Option<Vec<_>>>().ok_or(DecodeError)?;
    let scores: Vec<String>;
    let (name, operands): (&[u8], Vec<&[u8]>) = match object_type {
        ObjectType::String | ObjectType::Stream => return Err(DecodeError),
        ObjectType::Hash => (b"HSET", members.iter().flat_map(|field| [field.name, field.value]).collect()),
        ObjectType::Set => (b"SADD", members.iter().map(|member| member.name).collect()),
        ObjectType::List => (b"RPUSH", members.iter().map(|item| item.value).collect()),
        ObjectType::SortedSet => {
            // `Debug` writes the shortest text that parses to the same double.
            scores = members.iter().map(|member| format!("{:?}", member.get_score())).collect();
            let pairs = scores.iter().zip(&members);
            (b"ZADD", pairs.flat_map(|(score, member)| [score.as_bytes(), member.name]).collect())
        }
    };
    encode_request(output, &[&[name, key], &operands[..]].concat());
    Ok(())
}

/// Appends the command that recreates what `header` holds, if anything. It follows the members of `key`.
pub fn export_header(output: &mut Vec<u8>, key: &[u8], header: &Header<'_>) {
    if header.object_type == ObjectType::Stream {
        export_counters(output, key, header.value);
    }
    let expires_at = header.expires_at.map(|expires_at| expires_at.to_string());
    match (header.object_type, expires_at.as_ref().map(String::as_bytes)) {
        (ObjectType::String, None) => encode_request(output, &[b"SET", key, header.value]),
        (ObjectType::String, Some(time)) => {
            encode_request(output, &[b"SET", key, header.value, b"PXAT", time])
        }
        (_, Some(time)) => encode_request(output, &[b"PEXPIREAT", key, time]),
        (_, None) => {}
    }
}

/// Appends the command that deletes `elements`, which are sorted and in [`get_exported_elements`], from `key`. A list has none, because
/// the index of an element depends on the rest of the list.
pub fn export_member_deletions(
    output: &mut Vec<u8>,
    key: &[u8],
    object_type: ObjectType,
    elements: &[&[u8]],
) -> Result<(), DecodeError> {
    let name: &[u8] = match object_type {
        ObjectType::String | ObjectType::List => return Ok(()),
        ObjectType::Stream => return export_deletions(output, key, elements),
        ObjectType::Hash => b"HDEL",
        ObjectType::Set => b"SREM",
        ObjectType::SortedSet => b"ZREM",
    };
    let (elements, deadlines) =
        elements.split_at(elements.partition_point(|&element| element < SCORES_START));
    for element in deadlines {
        encode_request(
            output,
            &[b"HPERSIST", key, b"FIELDS", b"1", decode_deadline_element(element).ok_or(DecodeError)?],
        );
    }
    if elements.is_empty() {
        return Ok(());
    }
    let members = elements.iter().map(|element| Some(decode_member_element(element, &[])?.name));
    let members = members.collect::<Option<Vec<_>>>().ok_or(DecodeError)?;
    encode_request(output, &[&[name, key], &members[..]].concat());
    Ok(())
}
