//! The commands that write a key, and those that compare it. A collection of any size takes many short commands.

use rushkv_commands::{check_value_sizes, visit_stream_commands};
use rushkv_rdb::{Entry, StreamId, StreamValue, Value};
use rushkv_resp::limits::MAX_KEY_BYTES;
use rushkv_resp::{DoubleText, Protocol, ReplyWriter, format_double};

use super::target::{Expectation, Tag, Target};

/// A chunk ends with the member that reaches either limit.
struct ChunkLimits {
    member_count: usize,
    size_bytes: usize,
}

const SHORT_CHUNK: ChunkLimits = ChunkLimits { member_count: 512, size_bytes: 64 << 10 };
/// A long key counts toward the size of a write once or twice per member.
const CHUNK_NAME_BYTES: usize = 2 << 20;
/// After a change of an inner item, each `LRANGE` walks the list from its nearer end, so a list is read in few chunks.
const LIST_READ_CHUNK: ChunkLimits = ChunkLimits { member_count: 1 << 18, size_bytes: 8 << 20 };

/// Returns why `entry` cannot be stored, if so.
pub fn find_unsupported_cause(entry: &Entry<'_>) -> Option<String> {
    match (&entry.value, check_value_sizes(&entry.value)) {
        (Value::Unsupported(name), _) => Some((*name).to_owned()),
        _ if entry.key.len() > MAX_KEY_BYTES => Some(format!("key of over {MAX_KEY_BYTES} bytes")),
        (_, Err(error)) => Some(format!("{} of over {} bytes", error.subject, error.limit_bytes)),
        (_, Ok(())) => None,
    }
}

/// Returns the first time at which `entry` or one of its fields expires.
pub fn find_next_deadline(entry: &Entry<'_>) -> Option<i64> {
    let Value::ExpiringHash(fields) = &entry.value else { return entry.expires_at };
    fields.iter().filter_map(|field| field.2.map(|time| time as i64)).chain(entry.expires_at).min()
}

/// An item, field or member, with the field's value or the text of the score.
struct Member<'a> {
    name: &'a [u8],
    value: &'a [u8],
    score: DoubleText,
    deadline: Option<u64>,
}

fn get_member_count(value: &Value<'_>) -> usize {
    match value {
        Value::List(members) | Value::Set(members) => members.len(),
        Value::Hash(fields) => fields.len(),
        Value::ExpiringHash(fields) => fields.len(),
        Value::SortedSet(members) => members.len(),
        Value::String(_) | Value::Stream(_) | Value::Unsupported(_) => 0,
    }
}

/// Yields the members of `value` in chunks, each with the index of its first member.
fn split_members<'a>(
    value: &'a Value<'_>,
    limits: ChunkLimits,
) -> impl Iterator<Item = (usize, Vec<Member<'a>>)> {
    let get_member = move |index: usize| match value {
        Value::List(members) | Value::Set(members) => {
            Member { name: &members[index], value: &[], score: DoubleText::new(), deadline: None }
        }
        Value::Hash(fields) => Member {
            name: &fields[index].0,
            value: &fields[index].1,
            score: DoubleText::new(),
            deadline: None,
        },
        Value::ExpiringHash(fields) => {
            let (name, value, deadline) = &fields[index];
            Member { name, value, score: DoubleText::new(), deadline: *deadline }
        }
        // The cluster stores -0 as 0.
        Value::SortedSet(members) => Member {
            name: &members[index].0,
            value: &[],
            score: format_double(members[index].1 + 0.0),
            deadline: None,
        },
        Value::String(_) | Value::Stream(_) | Value::Unsupported(_) => {
            unreachable!("the value has no member {index}")
        }
    };
    let mut indexes = 0..get_member_count(value);
    std::iter::from_fn(move || {
        let (first_index, mut chunk, mut chunk_bytes) = (indexes.start, Vec::new(), 0);
        while chunk.len() < limits.member_count
            && chunk_bytes < limits.size_bytes
            && let Some(member) = indexes.next().map(get_member)
        {
            chunk_bytes += member.name.len() + member.value.len();
            chunk.push(member);
        }
        (!chunk.is_empty()).then_some((first_index, chunk))
    })
}

impl Target {
    /// Queues the deletion of `key`.
    pub fn delete_key(&mut self, key: &[u8]) -> anyhow::Result<()> {
        match key.len() {
            ..=MAX_KEY_BYTES => self.push_command(key, &[b"DEL", key], Expectation::Required),
            _ => Ok(()),
        }
    }

    /// Fails unless the cluster accepts a stream in the absent `key`. Expiring fields need the same feature version.
    pub fn require_streams(&mut self, key: &[u8]) -> anyhow::Result<()> {
        self.push_command(key, &[b"XADD", key, b"*", b"field", b"value"], Expectation::Required)?;
        self.delete_key(key)?;
        self.finish_commands().map(drop)
    }

    /// Queues the creation of `entry`, which is supported and absent.
    pub fn write_entry(&mut self, Entry { key, value, expires_at }: &Entry<'_>) -> anyhow::Result<()> {
        let deadline = expires_at.map(|time| time.max(1).to_string());
        let mut push_write = |arguments: &[&[u8]]| self.push_command(key, arguments, Expectation::Required);
        let name: &[u8] = match (value, &deadline) {
            (Value::String(string), None) => return push_write(&[b"SET", key, string]),
            (Value::String(string), Some(time)) => {
                return push_write(&[b"SET", key, string, b"PXAT", time.as_bytes()]);
            }
            (Value::Stream(stream), _) => {
                let mut result = Ok(());
                visit_stream_commands(key, stream, |arguments| {
                    if result.is_ok() {
                        result = push_write(arguments);
                    }
                });
                // A stream has no members in the sense of the loop below.
                result.map(|()| b"")?
            }
            (Value::List(_), _) => b"RPUSH",
            (Value::Set(_), _) => b"SADD",
            (Value::Hash(_) | Value::ExpiringHash(_), _) => b"HSET",
            (Value::SortedSet(_), _) => b"ZADD",
            (Value::Unsupported(name), _) => unreachable!("the type {name} cannot be written"),
        };
        let member_count = SHORT_CHUNK.member_count.min(CHUNK_NAME_BYTES / key.len().max(1));
        for (_, chunk) in split_members(value, ChunkLimits { member_count, ..SHORT_CHUNK }) {
            let mut arguments = vec![name, key];
            for member in &chunk {
                match value {
                    Value::Hash(_) | Value::ExpiringHash(_) => arguments.extend([member.name, member.value]),
                    Value::SortedSet(_) => arguments.extend([&member.score, member.name]),
                    _ => arguments.push(member.name),
                }
            }
            push_write(&arguments)?;
            for (name, time) in
                chunk.iter().filter_map(|member| Some((member.name, member.deadline?.to_string())))
            {
                push_write(&[b"HPEXPIREAT", key, time.as_bytes(), b"FIELDS", b"1", name])?;
            }
        }
        // The expiry comes last, so that it cannot remove only the first members.
        deadline.map_or(Ok(()), |time| push_write(&[b"PEXPIREAT", key, time.as_bytes()]))
    }

    /// Queues a read that reports `tag` if `key` exists.
    pub fn check_absence(&mut self, key: &[u8], tag: Tag) -> anyhow::Result<()> {
        self.check_reply(tag, &[b"EXISTS", key], |reply| reply.write_integer(0))
    }

    /// Queues reads that report `tag` unless the cluster has exactly the type, contents and deadline of `entry`.
    pub fn check_entry(
        &mut self,
        Entry { key, value, expires_at }: &Entry<'_>,
        tag: Tag,
    ) -> anyhow::Result<()> {
        let member_count = get_member_count(value);
        let (count_name, read_name): (&[u8], &[u8]) = match value {
            Value::String(_) | Value::Stream(_) => (b"", b"GET"),
            _ if member_count == 0 => return self.check_absence(key, tag),
            Value::List(_) => (b"LLEN", b"LRANGE"),
            Value::Set(_) => (b"SCARD", b"SMISMEMBER"),
            Value::Hash(_) | Value::ExpiringHash(_) => (b"HLEN", b"HMGET"),
            _ => (b"ZCARD", b"ZMSCORE"),
        };
        self.check_reply(tag, &[b"PEXPIRETIME", key], |reply| reply.write_integer(expires_at.unwrap_or(-1)))?;
        if let Value::String(string) = value {
            return self.check_reply(tag, &[read_name, key], |reply| reply.write_bulk(string));
        } else if let Value::Stream(stream) = value {
            return self.check_stream(key, stream, tag);
        }
        self.check_reply(tag, &[count_name, key], |reply| reply.write_unsigned(member_count as u64))?;
        let limits = if matches!(value, Value::List(_)) { LIST_READ_CHUNK } else { SHORT_CHUNK };
        for (first_index, chunk) in split_members(value, limits) {
            let bounds = [first_index, first_index + chunk.len() - 1].map(|index| index.to_string());
            let mut arguments = vec![read_name, key];
            match value {
                Value::List(_) => arguments.extend(bounds.iter().map(String::as_bytes)),
                _ => arguments.extend(chunk.iter().map(|member| member.name)),
            }
            self.check_reply(tag, &arguments, |reply| {
                reply.write_array_header(chunk.len());
                chunk.iter().for_each(|member| match value {
                    Value::List(_) => reply.write_bulk(member.name),
                    Value::Set(_) => reply.write_integer(1),
                    Value::Hash(_) | Value::ExpiringHash(_) => reply.write_bulk(member.value),
                    _ => reply.write_bulk(&member.score),
                });
            })?;
            if let Value::ExpiringHash(_) = value {
                let count = chunk.len().to_string();
                let arguments =
                    [&[&b"HPEXPIRETIME"[..], key, b"FIELDS", count.as_bytes()], &arguments[2..]].concat();
                self.check_reply(tag, &arguments, |reply| {
                    reply.write_array_header(chunk.len());
                    chunk
                        .iter()
                        .for_each(|field| reply.write_integer(field.deadline.map_or(-1, |time| time as i64)));
                })?;
            }
        }
        Ok(())
    }

    /// Queues reads of the entries, the last id, and each group's position and pending entries. A source does not replicate
    /// all times and counts of deliveries, so those are not compared. Nor does it replicate every consumer without entries, so
    /// those are created.
    fn check_stream(&mut self, key: &[u8], stream: &StreamValue<'_>, tag: Tag) -> anyhow::Result<()> {
        let write_id = |reply: &mut ReplyWriter<'_>, id: StreamId| reply.write_bulk(id.to_string());
        self.check_reply(tag, &[b"XLEN", key], |reply| reply.write_unsigned(stream.counters.length))?;
        self.check_reply(tag, &[b"RKV.XLASTID", key], |reply| write_id(reply, stream.counters.last_id))?;
        let mut entries = &stream.entries[..];
        while let Some((first_id, _)) = entries.first() {
            let mut chunk_bytes = 0;
            let chunk_length = (entries.iter().take(SHORT_CHUNK.member_count))
                .take_while(|(_, strings)| {
                    let entry_bytes: usize = strings.iter().map(|string| string.len()).sum();
                    let total_bytes = chunk_bytes + entry_bytes;
                    std::mem::replace(&mut chunk_bytes, total_bytes) < SHORT_CHUNK.size_bytes
                })
                .count();
            let chunk = entries.split_off(..chunk_length).expect("the chunk is a prefix");
            let (start, count) = (first_id.to_string(), chunk_length.to_string());
            self.check_reply(
                tag,
                &[b"XRANGE", key, start.as_bytes(), b"+", b"COUNT", count.as_bytes()],
                |reply| {
                    reply.write_array_header(chunk.len());
                    for (id, strings) in chunk {
                        reply.write_array_header(2);
                        write_id(reply, *id);
                        reply.write_array_header(strings.len());
                        strings.iter().for_each(|string| reply.write_bulk(string));
                    }
                },
            )?;
        }
        for group in &stream.groups {
            self.check_reply(tag, &[b"RKV.XLASTID", key, &group.name], |reply| {
                write_id(reply, group.position.last_id)
            })?;
            for consumer in group.consumers.iter().filter(|consumer| consumer.pending_entries.is_empty()) {
                let arguments = [b"XGROUP", &b"CREATECONSUMER"[..], key, &group.name, &consumer.name];
                self.push_command(key, &arguments, Expectation::Attempted(tag))?;
            }
            let owners = || group.consumers.iter().filter(|consumer| !consumer.pending_entries.is_empty());
            let ids = || owners().flat_map(|consumer| &consumer.pending_entries).map(|entry| entry.0);
            self.check_reply(tag, &[b"XPENDING", key, &group.name], |reply| {
                reply.write_array_header(4);
                reply.write_unsigned(ids().count() as u64);
                let Some((first_id, last_id)) = ids().min().zip(ids().max()) else {
                    return reply.write_raw(b"$-1\r\n$-1\r\n*-1\r\n");
                };
                write_id(reply, first_id);
                write_id(reply, last_id);
                reply.write_array_header(owners().count());
                for consumer in owners() {
                    reply.write_array_header(2);
                    reply.write_bulk(&consumer.name);
                    reply.write_bulk(consumer.pending_entries.len().to_string());
                }
            })?;
        }
        Ok(())
    }

    fn check_reply(
        &mut self,
        tag: Tag,
        arguments: &[&[u8]],
        write_expected: impl FnOnce(&mut ReplyWriter<'_>),
    ) -> anyhow::Result<()> {
        let mut expected = Vec::new();
        write_expected(&mut ReplyWriter::new(&mut expected, Protocol::Resp2));
        self.push_command(arguments[1], arguments, Expectation::Reply(tag, expected.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_list_is_read_in_few_chunks() {
        let list = Value::List(vec![[b'x'; 100][..].into(); 1_000_000]);
        let sizes: Vec<_> = split_members(&list, LIST_READ_CHUNK).map(|(_, chunk)| chunk.len()).collect();
        assert_eq!((sizes.len(), sizes.iter().sum()), (12, 1_000_000));
    }
}
