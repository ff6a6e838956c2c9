//! The text form of the payloads of `DUMP` and `RESTORE`, such as `payload:hash:e1=x,e2=y`.
//!
//! Servers encode one value in different ways, so histories hold this form, in which unordered members are sorted.
//! No member contains `,` or `=`.

use std::collections::BTreeMap;

use rushkv_rdb::{Bytes, PayloadWriter, Value as Decoded, decode_payload};

use super::model::Value;

const PREFIX: &str = "payload:";

/// Returns the text form of `value`.
pub(super) fn format_payload(value: &Value) -> String {
    fn format_pairs(pairs: &BTreeMap<String, impl std::fmt::Display>) -> Vec<String> {
        pairs.iter().map(|(name, value)| format!("{name}={value}")).collect()
    }

    let (type_name, members) = match value {
        Value::String(text) => ("string", vec![text.clone()]),
        Value::Hash(fields) => ("hash", format_pairs(fields)),
        Value::SortedSet(scores) => ("zset", format_pairs(scores)),
        Value::Set(members) => ("set", members.iter().cloned().collect()),
        Value::List(items) => ("list", items.iter().cloned().collect()),
        Value::Stream(stream) => {
            let entries = stream.entries.iter().map(|(sequence, value)| format!("1-{sequence}=f={value}"));
            let owners = stream.group.iter().flat_map(|group| &group.owners);
            (
                "stream",
                entries
                    .chain(owners.map(|(sequence, consumer)| format!("1-{sequence}={consumer}")))
                    .collect(),
            )
        }
    };
    format!("{PREFIX}{type_name}:{}", members.join(","))
}

/// Returns the value that `text` denotes, or `None` if `text` is not the text form of a payload.
pub(super) fn parse_payload(text: &str) -> Option<Value> {
    let (type_name, contents) = text.strip_prefix(PREFIX)?.split_once(':')?;
    let members = contents.split(',').map(str::to_owned);
    let pairs = contents.split(',').filter_map(|pair| pair.split_once('='));
    Some(match type_name {
        "string" => Value::String(contents.to_owned()),
        "hash" => Value::Hash(pairs.map(|(name, value)| (name.into(), value.into())).collect()),
        "zset" => Value::SortedSet(
            pairs.map(|(name, score)| Some((name.into(), score.parse().ok()?))).collect::<Option<_>>()?,
        ),
        "set" => Value::Set(members.collect()),
        "list" => Value::List(members.collect()),
        _ => return None,
    })
}

/// Returns the binary payload of `value`.
pub(super) fn encode_payload(value: &Value) -> Vec<u8> {
    let write_strings = |mut writer: PayloadWriter, strings: &mut dyn Iterator<Item = &String>| {
        strings.for_each(|string| writer.write_string(string.as_bytes()));
        writer
    };
    let writer = match value {
        Value::String(text) => PayloadWriter::from_string(text.as_bytes()),
        Value::List(items) => write_strings(PayloadWriter::start_list(items.len() as u64), &mut items.iter()),
        Value::Stream(_) => unreachable!("no history restores a stream"),
        Value::Set(members) => {
            write_strings(PayloadWriter::start_set(members.len() as u64), &mut members.iter())
        }
        Value::Hash(fields) => write_strings(
            PayloadWriter::start_hash(fields.len() as u64),
            &mut fields.iter().flat_map(|(name, value)| [name, value]),
        ),
        Value::SortedSet(scores) => {
            let mut writer = PayloadWriter::start_sorted_set(scores.len() as u64);
            for (member, &score) in scores {
                writer.write_string(member.as_bytes());
                writer.write_score(score as f64);
            }
            writer
        }
    };
    writer.finish_payload()
}

/// Returns the text form of `bytes`, or `None` unless they are a valid payload. A repeated member stays repeated.
pub(super) fn describe_payload(bytes: &[u8]) -> Option<String> {
    // The high byte of the format version is 0, which no other reply contains.
    bytes.iter().nth_back(8).filter(|&&byte| byte == 0)?;
    let format_text = |bytes: &Bytes<'_>| bytes.escape_ascii().to_string();
    let (type_name, mut members): (_, Vec<_>) = match decode_payload(bytes, usize::MAX).ok()? {
        Decoded::String(text) => ("string", vec![format_text(&text)]),
        Decoded::List(items) => ("list", items.iter().map(format_text).collect()),
        Decoded::Set(members) => ("set", members.iter().map(format_text).collect()),
        Decoded::Hash(fields) => {
            ("hash", fields.iter().map(|(name, value)| [name, value].map(format_text).join("=")).collect())
        }
        Decoded::SortedSet(scores) => {
            ("zset", scores.iter().map(|(name, score)| format!("{}={score}", format_text(name))).collect())
        }
        Decoded::Stream(stream) => {
            let consumers = stream.groups.iter().flat_map(|group| &group.consumers);
            let owners: BTreeMap<_, _> = consumers
                .flat_map(|consumer| {
                    consumer.pending_entries.iter().map(|entry| (entry.0, vec![consumer.name.clone()]))
                })
                .collect();
            let format_entry = |(id, strings): (_, Vec<_>)| {
                format!("{id}={}", strings.iter().map(format_text).collect::<Vec<_>>().join("="))
            };
            ("stream", stream.entries.into_iter().chain(owners).map(format_entry).collect())
        }
        Decoded::ExpiringHash(_) | Decoded::Unsupported(_) => return None,
    };
    if !matches!(type_name, "list" | "stream") {
        members.sort_by(|first, second| first.split('=').next().cmp(&second.split('=').next()));
    }
    Some(format!("{PREFIX}{type_name}:{}", members.join(",")))
}
