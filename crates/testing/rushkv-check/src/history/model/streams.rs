//! The model of streams. Every id is `1-N`, and `XADD` chooses `N`, so an id that repeats or goes back fails the check.
//! A stream has at most the group `g`. Times, delivery counts and consumers without entries are not modelled.

use std::collections::BTreeMap;

use super::{
    Executor, Expected, GENERIC_ERROR, Reply, Step, UNSUPPORTED, Value, WRONG_TYPE, create_text,
    expect_integer, expect_text, parse_integer,
};

const NO_GROUP: Expected = Expected::Error("NOGROUP");

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::history) struct Stream {
    /// The value of the only field `f`, by sequence number.
    pub entries: BTreeMap<i64, String>,
    pub next_sequence: i64,
    pub group: Option<Group>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::history) struct Group {
    /// The lowest sequence number that has not been delivered.
    pub next_sequence: i64,
    /// The consumer of each pending entry.
    pub owners: BTreeMap<i64, String>,
}

fn parse_sequence(id: &str) -> Step<i64> {
    parse_integer(id.strip_prefix("1-").ok_or(UNSUPPORTED)?)
}

fn create_id(sequence: i64) -> Reply {
    create_text(format!("1-{sequence}"))
}

/// The reply of a read has one stream: as a map in RESP3, and in a nested array in RESP2.
fn expect_read(key: &str, entries: Reply) -> Expected {
    let pair = Reply::Array(vec![create_text(key), entries]);
    Expected::Alternatives(vec![Reply::Array(vec![pair.clone()]), pair])
}

impl Stream {
    fn list_entries(&self, sequences: impl IntoIterator<Item = i64>) -> Reply {
        let describe_entry = |sequence| {
            let fields = self
                .entries
                .get(&sequence)
                .map(|value| Reply::Array(vec![create_text("f"), create_text(value)]));
            Reply::Array(vec![create_id(sequence), fields.unwrap_or(Reply::Null)])
        };
        Reply::Array(sequences.into_iter().map(describe_entry).collect())
    }

    fn select_sequences(&self, first_sequence: i64, count: &str) -> Step<Vec<i64>> {
        Ok(self
            .entries
            .range(first_sequence..)
            .map(|entry| *entry.0)
            .take(parse_integer(count)? as usize)
            .collect())
    }

    fn trim_entries(&mut self, max_length: &str) -> Step<usize> {
        let count = self.entries.len().saturating_sub(parse_integer(max_length)? as usize);
        Ok((0..count).filter_map(|_| self.entries.pop_first()).count())
    }

    fn execute_command(&mut self, words: &[&str]) -> Step {
        Ok(match *words {
            ["XADD", _, ref options @ .., "1-*", "f", value] => {
                self.entries.insert(self.next_sequence, value.into());
                self.next_sequence += 1;
                options.last().map(|max_length| self.trim_entries(max_length)).transpose()?;
                Expected::Exact(create_id(self.next_sequence - 1))
            }
            ["XTRIM", _, "MAXLEN", max_length] => expect_integer(self.trim_entries(max_length)?),
            ["XDEL", _, id] => expect_integer(self.entries.remove(&parse_sequence(id)?).is_some()),
            ["XLEN", _] => expect_integer(self.entries.len()),
            ["XRANGE", _, "-", "+"] => Expected::Exact(self.list_entries(self.entries.keys().copied())),
            ["XREVRANGE", _, "+", "-", "COUNT", "1"] => {
                Expected::Exact(self.list_entries(self.entries.keys().copied().next_back()))
            }
            ["XREAD", "COUNT", count, "BLOCK", _, "STREAMS", key, id] => {
                match self.select_sequences(parse_sequence(id)? + 1, count)? {
                    sequences if sequences.is_empty() => Expected::Exact(Reply::Null),
                    sequences => expect_read(key, self.list_entries(sequences)),
                }
            }
            ["XGROUP", "CREATE", ..] if self.group.is_some() => Expected::Error("BUSYGROUP"),
            ["XGROUP", "CREATE", _, "g", "0", "MKSTREAM"] => {
                self.group = Some(Group::default());
                expect_text(Some("OK"))
            }
            ["XGROUP", "DESTROY", _, "g"] => expect_integer(self.group.take().is_some()),
            ["XACK", ..] if self.group.is_none() => expect_integer(0),
            _ => {
                let mut group = self.group.clone().ok_or(NO_GROUP)?;
                let reply = self.execute_group_command(&mut group, words)?;
                self.group = Some(group);
                reply
            }
        })
    }

    fn execute_group_command(&self, group: &mut Group, words: &[&str]) -> Step {
        Ok(match *words {
            ["XREADGROUP", "GROUP", "g", consumer, "COUNT", count, "BLOCK", _, "STREAMS", key, ">"] => {
                let sequences = self.select_sequences(group.next_sequence, count)?;
                let Some(last_sequence) = sequences.last() else { return Ok(Expected::Exact(Reply::Null)) };
                group.next_sequence = last_sequence + 1;
                group.owners.extend(sequences.iter().map(|&sequence| (sequence, consumer.into())));
                expect_read(key, self.list_entries(sequences))
            }
            ["XREADGROUP", "GROUP", "g", consumer, "STREAMS", key, "0"] => expect_read(
                key,
                self.list_entries(
                    group.owners.iter().filter(|entry| entry.1 == consumer).map(|entry| *entry.0),
                ),
            ),
            ["XACK", _, "g", ref ids @ ..] => {
                let sequences = ids.iter().map(|id| parse_sequence(id)).collect::<Step<Vec<_>>>()?;
                expect_integer(sequences.iter().filter_map(|sequence| group.owners.remove(sequence)).count())
            }
            ["XCLAIM", _, "g", consumer, "0", id] => {
                let sequence = parse_sequence(id)?;
                let is_claimed =
                    group.owners.remove(&sequence).is_some() && self.entries.contains_key(&sequence);
                group.owners.extend(is_claimed.then(|| (sequence, consumer.into())));
                Expected::Exact(self.list_entries(is_claimed.then_some(sequence)))
            }
            ["XPENDING", _, "g"] => {
                let mut counts = BTreeMap::<&str, usize>::new();
                group.owners.values().for_each(|consumer| *counts.entry(consumer).or_default() += 1);
                let counts: Vec<_> = counts
                    .iter()
                    .map(|(name, count)| Reply::Array(vec![create_text(name), create_text(count)]))
                    .collect();
                let [first_id, last_id] = [group.owners.keys().min(), group.owners.keys().max()]
                    .map(|id| id.map_or(Reply::Null, |&id| create_id(id)));
                let counts = if counts.is_empty() { Reply::Null } else { Reply::Array(counts) };
                Expected::Exact(Reply::Array(vec![
                    Reply::Integer(group.owners.len() as i64),
                    first_id,
                    last_id,
                    counts,
                ]))
            }
            _ => UNSUPPORTED,
        })
    }
}

impl<'a> Executor<'a, '_> {
    pub(super) fn execute_stream_command(&mut self, key: &'a str, words: &[&str]) -> Step {
        let (mut stream, exists) = match (self.get_value(key), words) {
            (Some(Value::Stream(stream)), _) => (stream.clone(), true),
            // A read that is already blocked ignores a key of another type.
            (Some(_), ["XREAD", ..]) => {
                return Err(Expected::Alternatives(vec![WRONG_TYPE.build_example(), Reply::Null]));
            }
            (Some(_), _) => return Err(WRONG_TYPE),
            (None, ["XGROUP", "DESTROY", ..]) => return Err(GENERIC_ERROR),
            (None, _) => (Stream::default(), false),
        };
        let reply = stream.execute_command(words)?;
        if exists || stream != Stream::default() {
            self.update_value(key, Value::Stream(stream));
        }
        Ok(reply)
    }
}
