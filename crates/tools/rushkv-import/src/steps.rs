//! The commands that write a key, and those that compare it. A collection of any size takes many short commands.

use rushkv_commands::check_value_sizes;
use rushkv_rdb::{Entry, Value};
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

/// An item, field or member, with the field's value or the text of the score.
struct Member<'a> {
    name: &'a [u8],
    value: &'a [u8],
    score: DoubleText,
}

fn get_member_count(value: &Value<'_>) -> usize {
    match value {
        Value::List(members) | Value::Set(members) => members.len(),
        Value::Hash(fields) => fields.len(),
        Value::SortedSet(members) => members.len(),
        Value::String(_) | Value::Unsupported(_) => 0,
    }
}

/// Yields the members of `value` in chunks, each with the index of its first member.
fn split_members<'a>(
    value: &'a Value<'_>,
    limits: ChunkLimits,
) -> impl Iterator<Item = (usize, Vec<Member<'a>>)> {
    let get_member = move |index: usize| match value {
        Value::List(members) | Value::Set(members) => {
            Member { name: &members[index], value: &[], score: DoubleText::new() }
        }
        Value::Hash(fields) => {
            Member { name: &fields[index].0, value: &fields[index].1, score: DoubleText::new() }
        }
        // The cluster stores -0 as 0.
        Value::SortedSet(members) => {
            Member { name: &members[index].0, value: &[], score: format_double(members[index].1 + 0.0) }
        }
        Value::String(_) | Value::Unsupported(_) => unreachable!("the value has no member {index}"),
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

    /// Queues the creation of `entry`, which is supported and absent.
    pub fn write_entry(&mut self, Entry { key, value, expires_at }: &Entry<'_>) -> anyhow::Result<()> {
        let deadline = expires_at.map(|time| time.max(1).to_string());
        let mut push_write = |arguments: &[&[u8]]| self.push_command(key, arguments, Expectation::Required);
        let name: &[u8] = match (value, &deadline) {
            (Value::String(string), None) => return push_write(&[b"SET", key, string]),
            (Value::String(string), Some(time)) => {
                return push_write(&[b"SET", key, string, b"PXAT", time.as_bytes()]);
            }
            (Value::List(_), _) => b"RPUSH",
            (Value::Set(_), _) => b"SADD",
            (Value::Hash(_), _) => b"HSET",
            (Value::SortedSet(_), _) => b"ZADD",
            (Value::Unsupported(name), _) => unreachable!("the type {name} cannot be written"),
        };
        let member_count = SHORT_CHUNK.member_count.min(CHUNK_NAME_BYTES / key.len().max(1));
        for (_, chunk) in split_members(value, ChunkLimits { member_count, ..SHORT_CHUNK }) {
            let mut arguments = vec![name, key];
            for member in &chunk {
                match value {
                    Value::Hash(_) => arguments.extend([member.name, member.value]),
                    Value::SortedSet(_) => arguments.extend([&member.score, member.name]),
                    _ => arguments.push(member.name),
                }
            }
            push_write(&arguments)?;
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
            Value::String(_) => (b"", b"GET"),
            _ if member_count == 0 => return self.check_absence(key, tag),
            Value::List(_) => (b"LLEN", b"LRANGE"),
            Value::Set(_) => (b"SCARD", b"SMISMEMBER"),
            Value::Hash(_) => (b"HLEN", b"HMGET"),
            _ => (b"ZCARD", b"ZMSCORE"),
        };
        self.check_reply(tag, &[b"PEXPIRETIME", key], |reply| reply.write_integer(expires_at.unwrap_or(-1)))?;
        if let Value::String(string) = value {
            return self.check_reply(tag, &[read_name, key], |reply| reply.write_bulk(string));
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
                    Value::Hash(_) => reply.write_bulk(member.value),
                    _ => reply.write_bulk(&member.score),
                });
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
