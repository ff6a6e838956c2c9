//! A sequential model of the commands, written from the Redis command reference.
//!
//! The model is exact except where a client cannot know the truth. An expiry deadline is an interval,
//! because the server read its clock at an unknown moment. A key's version is a lower bound until a reply
//! reveals it.

mod field_expiry;
mod lists;
mod pops;
pub(super) mod streams;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::rc::Rc;

use rushkv_types::Version;

use super::command::{list_keys, split_script_calls};
use super::payload::{format_payload, parse_payload};
use super::record::{Reply, Timestamp};

const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

/// The replies that the model allows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Expected {
    Exact(Reply),
    /// An integer in this inclusive range.
    Range(i64, i64),
    /// An error with this code.
    Error(&'static str),
    /// An array of these tuples, flattened, in this order.
    Ordered(Vec<Vec<Reply>>),
    /// An array of these sorted tuples, flattened, in any order.
    Unordered(Vec<Vec<Reply>>),
    /// One of these replies. Errors are compared by their codes.
    Alternatives(Vec<Reply>),
    Transaction(Vec<Expected>),
}

impl Expected {
    pub fn matches_reply(&self, reply: &Reply) -> bool {
        match (self, reply) {
            (Self::Exact(expected), _) => expected == reply,
            (Self::Range(low, high), Reply::Integer(number)) => (low..=high).contains(&number),
            (Self::Alternatives(replies), _) => replies.iter().any(|other| {
                other == reply
                    || other.get_error_code().is_some_and(|code| reply.get_error_code() == Some(code))
            }),
            (Self::Error(code), _) => reply.get_error_code() == Some(code),
            (Self::Ordered(tuples), Reply::Array(elements)) => {
                // RESP3 nests each member with its score, and RESP2 does not.
                let elements = elements.iter().flat_map(|element| match element {
                    Reply::Array(pair) => pair.as_slice(),
                    _ => std::slice::from_ref(element),
                });
                elements.eq(tuples.iter().flatten())
            }
            (Self::Unordered(tuples), Reply::Array(elements)) => {
                let mut actual: Vec<&[Reply]> = elements.chunks(tuples.first().map_or(1, Vec::len)).collect();
                actual.sort();
                actual.into_iter().eq(tuples.iter().map(Vec::as_slice))
            }
            (Self::Transaction(expected), Reply::Array(replies)) => {
                expected.len() == replies.len()
                    && expected.iter().zip(replies).all(|(expected, reply)| expected.matches_reply(reply))
            }
            _ => false,
        }
    }

    /// Returns one of the allowed replies.
    pub fn build_example(&self) -> Reply {
        match self {
            Self::Exact(reply) => reply.clone(),
            Self::Alternatives(replies) => replies[0].clone(),
            Self::Range(low, _) => Reply::Integer(*low),
            Self::Error(code) => Reply::Error { error: (*code).to_owned() },
            Self::Ordered(tuples) | Self::Unordered(tuples) => Reply::Array(tuples.concat()),
            Self::Transaction(replies) => Reply::Array(replies.iter().map(Self::build_example).collect()),
        }
    }
}

impl fmt::Display for Expected {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Range(low, high) => write!(formatter, "{low}..={high}"),
            _ => self.build_example().fmt(formatter),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Value {
    String(String),
    Hash(BTreeMap<String, String>),
    SortedSet(BTreeMap<String, i64>),
    Set(BTreeSet<String>),
    List(VecDeque<String>),
    Stream(streams::Stream),
}

/// An inclusive range of times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Interval {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

/// What is known about the version of a key's last write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct VersionBound {
    pub minimum: Version,
    pub is_exact: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Object {
    pub value: Value,
    /// The key exists before this interval, and is gone after it.
    pub deadline: Option<Interval>,
    /// The same for the fields of a hash.
    pub field_deadlines: BTreeMap<String, Interval>,
    pub version: VersionBound,
}

/// The keys of one hash key.
pub(super) type Objects<'a> = BTreeMap<&'a str, Rc<Object>>;

/// `Err` ends a command early with its reply.
type Step<T = Expected> = Result<T, Expected>;

const WRONG_TYPE: Expected = Expected::Error("WRONGTYPE");
const GENERIC_ERROR: Expected = Expected::Error("ERR");
/// No reply matches this, so a command that the model lacks fails the check.
const UNSUPPORTED: Expected = Expected::Error("(the model does not support this command)");

fn expect_integer(number: impl TryInto<i64>) -> Expected {
    Expected::Exact(Reply::Integer(number.try_into().unwrap_or(i64::MAX)))
}

fn expect_text(text: Option<impl ToString>) -> Expected {
    Expected::Exact(text.map_or(Reply::Null, create_text))
}

fn create_text(text: impl ToString) -> Reply {
    Reply::Text(text.to_string())
}

fn parse_integer(text: &str) -> Step<i64> {
    text.parse().map_err(|_| GENERIC_ERROR)
}

fn add_integers(current: Option<&String>, increment: &str) -> Step<i64> {
    let current = current.map_or(Ok(0), |text| parse_integer(text))?;
    current.checked_add(parse_integer(increment)?).ok_or(GENERIC_ERROR)
}

/// Executes data commands on `objects`. It leaves versions and expiry to its caller.
pub(super) struct Executor<'a, 'b> {
    pub objects: &'b mut Objects<'a>,
    /// When the command takes effect.
    pub time: Interval,
    /// How far a deadline may be from the one that the reference clock implies, in nanoseconds.
    pub expiry_tolerance: u64,
}

impl<'a> Executor<'a, '_> {
    pub fn execute_command(&mut self, words: &[&'a str]) -> Expected {
        let [name, key, arguments @ ..] = words else { return UNSUPPORTED };
        let result = match *name {
            "MGET" | "MSET" | "MSETNX" | "DEL" | "EXISTS" | "RENAME" | "RENAMENX" | "COPY" => {
                self.execute_multi_key_command(name, &words[1..])
            }
            "TYPE" | "PEXPIRE" | "PERSIST" | "PTTL" => self.execute_key_command(name, key, arguments),
            "SADD" | "SREM" | "SMEMBERS" | "SISMEMBER" | "SCARD" | "SMOVE" => {
                self.execute_set_command(name, key, arguments)
            }
            "SET" | "SETNX" | "GETSET" => self.execute_assignment(name, key, arguments),
            "DUMP" => Ok(expect_text(self.get_value(key).map(format_payload))),
            "RESTORE" => self.restore_key(key, arguments),
            "BZPOPMIN" | "BZPOPMAX" => self.pop_scored_member(key, *name == "BZPOPMAX"),
            "BLMPOP" | "BZMPOP" => self.pop_from_first_key(arguments),
            "LMPOP" => self.pop_from_first_key(&words[1..]),
            "RPOPLPUSH" | "BRPOPLPUSH" if !arguments.is_empty() => {
                self.execute_list_command("LMOVE", key, &[arguments[0], "RIGHT", "LEFT"])
            }
            "EVAL" | "EVALSHA" | "EVAL_RO" | "EVALSHA_RO" => Ok(Expected::Transaction(
                split_script_calls(words).map(|call| self.execute_command(call)).into(),
            )),
            "RPUSH" | "RPUSHX" | "RPOP" => self.execute_list_command(name, key, arguments),
            _ if name.starts_with(['L', 'B']) => self.execute_list_command(name, key, arguments),
            "SCANNED" => Ok(self.count_scanned_name(key, arguments.first().copied())),
            // Pages are checked through `SCANNED`, so only a type error remains. `HSCAN` and `ZSCAN` end the same way.
            "SSCAN" => self.read_set(key).and(Err(UNSUPPORTED)),
            _ if name.starts_with('X') => self.execute_stream_command(list_keys(words)[0], words),
            "HSETEX" | "HGETEX" | "HGETDEL" | "HPEXPIRE" | "HPERSIST" | "HPTTL" => {
                self.execute_field_expiry_command(name, key, arguments)
            }
            _ if name.starts_with('H') => self.execute_hash_command(name, key, arguments),
            _ if name.starts_with('Z') => self.execute_sorted_set_command(name, key, arguments),
            _ => self.execute_string_command(name, key, arguments),
        };
        result.unwrap_or_else(|reply| reply)
    }

    fn count_scanned_name(&self, key: &str, element: Option<&str>) -> Expected {
        expect_integer(match (self.get_value(key), element) {
            (value, None) => value.is_some(),
            (Some(Value::Hash(fields)), Some(field)) => fields.contains_key(field),
            (Some(Value::SortedSet(scores)), Some(member)) => scores.contains_key(member),
            (Some(Value::Set(members)), Some(member)) => members.contains(member),
            (None | Some(Value::String(_) | Value::List(_) | Value::Stream(_)), Some(_)) => false,
        })
    }

    fn execute_multi_key_command(&mut self, name: &str, arguments: &[&'a str]) -> Step {
        Ok(match (name, arguments) {
            ("MGET", keys) => {
                let read_key =
                    |key: &&str| self.read_string(key).ok().flatten().map_or(Reply::Null, create_text);
                Expected::Exact(Reply::Array(keys.iter().map(read_key).collect()))
            }
            ("MSETNX", pairs) if pairs.iter().step_by(2).any(|key| self.objects.contains_key(key)) => {
                expect_integer(0)
            }
            ("MSET" | "MSETNX", pairs) => {
                for [key, value] in pairs.as_chunks().0 {
                    self.store_object(key, Value::String((*value).to_owned()), None);
                }
                if name == "MSET" { expect_text(Some("OK")) } else { expect_integer(1) }
            }
            ("DEL", keys) => expect_integer(keys.iter().filter_map(|key| self.objects.remove(key)).count()),
            ("EXISTS", keys) => expect_integer(keys.iter().filter_map(|key| self.objects.get(key)).count()),
            ("COPY", [source, destination, ..]) if source == destination => GENERIC_ERROR,
            ("COPY", [source, destination, options @ ..]) => {
                let is_allowed = options == ["REPLACE"] || !self.objects.contains_key(destination);
                let object = self.objects.get(source).filter(|_| is_allowed).cloned();
                expect_integer(object.map(|object| self.objects.insert(destination, object)).is_some())
            }
            ("RENAME" | "RENAMENX", [source, destination]) => {
                let object = self.objects.get(source).cloned().ok_or(GENERIC_ERROR)?;
                if name == "RENAMENX" && self.objects.contains_key(destination) {
                    return Ok(expect_integer(0));
                }
                self.objects.remove(source);
                self.objects.insert(destination, object);
                if name == "RENAME" { expect_text(Some("OK")) } else { expect_integer(1) }
            }
            _ => UNSUPPORTED,
        })
    }

    fn execute_key_command(&mut self, name: &str, key: &'a str, arguments: &[&str]) -> Step {
        let Some(object) = self.objects.get(key).cloned() else {
            return Ok(match name {
                "TYPE" => expect_text(Some("none")),
                "PTTL" => expect_integer(-2),
                _ => expect_integer(0),
            });
        };
        Ok(match (name, arguments, object.deadline) {
            ("TYPE", [], _) => expect_text(Some(match object.value {
                Value::String(_) => "string",
                Value::Hash(_) => "hash",
                Value::SortedSet(_) => "zset",
                Value::Set(_) => "set",
                Value::List(_) => "list",
                Value::Stream(_) => "stream",
            })),
            ("PTTL", [], None) => expect_integer(-1),
            ("PTTL", [], Some(deadline)) => self.expect_ttl(deadline),
            ("PERSIST", [], deadline) => {
                self.objects.insert(key, Rc::new(Object { deadline: None, ..Object::clone(&object) }));
                expect_integer(deadline.is_some())
            }
            // With two arguments, it stands for a write of the cluster that restores a TTL between them.
            ("PEXPIRE", [min_ttl @ max_ttl] | [min_ttl, max_ttl], _) => {
                let latest = self.compute_deadline(max_ttl)?.latest;
                let deadline = Some(Interval { latest, ..self.compute_deadline(min_ttl)? });
                self.objects.insert(key, Rc::new(Object { deadline, ..Object::clone(&object) }));
                expect_integer(1)
            }
            _ => UNSUPPORTED,
        })
    }

    fn restore_key(&mut self, key: &'a str, arguments: &[&str]) -> Step {
        let [ttl, payload, options @ ..] = arguments else { return Err(UNSUPPORTED) };
        if options != ["REPLACE"] && self.objects.contains_key(key) {
            return Err(Expected::Error("BUSYKEY"));
        }
        let deadline = (*ttl != "0").then(|| self.compute_deadline(ttl)).transpose()?;
        self.store_object(key, parse_payload(payload).ok_or(GENERIC_ERROR)?, deadline);
        Ok(expect_text(Some("OK")))
    }

    fn execute_assignment(&mut self, name: &str, key: &'a str, arguments: &[&str]) -> Step {
        let [value, options @ ..] = arguments else { return Err(UNSUPPORTED) };
        let returns_previous = name == "GETSET" || options.contains(&"GET");
        let previous_value = if returns_previous { self.read_string(key)?.cloned() } else { None };
        let is_refused = match self.objects.contains_key(key) {
            true => name == "SETNX" || options.contains(&"NX"),
            false => options.contains(&"XX"),
        };
        let deadline = match options {
            [.., "PX", ttl] => Some(self.compute_deadline(ttl)?),
            [.., "KEEPTTL"] => self.get_deadline(key),
            _ => None,
        };
        if !is_refused {
            self.store_object(key, Value::String((*value).to_owned()), deadline);
        }
        Ok(match name {
            "SETNX" => expect_integer(!is_refused),
            _ if returns_previous => expect_text(previous_value),
            _ => expect_text((!is_refused).then_some("OK")),
        })
    }

    fn execute_string_command(&mut self, name: &str, key: &'a str, arguments: &[&str]) -> Step {
        let current = self.read_string(key)?.cloned();
        let increment = match (name, arguments) {
            ("GET", []) => return Ok(expect_text(current)),
            ("STRLEN", []) => return Ok(expect_integer(current.map_or(0, |text| text.len()))),
            ("SUBSTR", [start, "-1"]) => {
                let (text, start) = (current.unwrap_or_default(), parse_integer(start)? as usize);
                return Ok(expect_text(Some(text.get(start..).unwrap_or_default())));
            }
            ("GETDEL", []) => {
                self.objects.remove(key);
                return Ok(expect_text(current));
            }
            ("DELIFEQ", [value]) => {
                return Ok(expect_integer(
                    current.as_deref() == Some(value) && self.objects.remove(key).is_some(),
                ));
            }
            ("APPEND", [suffix]) => {
                let text = current.unwrap_or_default() + suffix;
                let length = text.len();
                self.update_value(key, Value::String(text));
                return Ok(expect_integer(length));
            }
            ("INCR", []) => "1",
            ("DECR", []) => "-1",
            ("INCRBY", [increment]) => increment,
            _ => return Err(UNSUPPORTED),
        };
        let sum = add_integers(current.as_ref(), increment)?;
        self.update_value(key, Value::String(sum.to_string()));
        Ok(expect_integer(sum))
    }

    fn execute_hash_command(&mut self, name: &str, key: &'a str, arguments: &[&str]) -> Step {
        let mut fields = match self.get_value(key) {
            None => BTreeMap::new(),
            Some(Value::Hash(fields)) => fields.clone(),
            Some(_) => return Err(WRONG_TYPE),
        };
        let previous_count = fields.len();
        let reply = match (name, arguments) {
            ("HGET", [field]) => expect_text(fields.get(*field)),
            ("HLEN", []) => expect_integer(fields.len()),
            ("HMGET", names) => {
                let read_field = |field: &&str| fields.get(*field).map_or(Reply::Null, create_text);
                Expected::Exact(Reply::Array(names.iter().map(read_field).collect()))
            }
            ("HGETALL", []) => Expected::Unordered(
                fields.iter().map(|(field, value)| vec![create_text(field), create_text(value)]).collect(),
            ),
            ("HSETNX", [field, _]) if fields.contains_key(*field) => expect_integer(0),
            ("HSET" | "HSETNX", pairs) => {
                fields.extend(pairs.as_chunks().0.iter().map(|&[field, value]| (field.into(), value.into())));
                pairs.iter().step_by(2).for_each(|field| self.set_field_deadline(key, field, None));
                expect_integer(fields.len() - previous_count)
            }
            ("HDEL", names) => {
                names.iter().for_each(|field| self.set_field_deadline(key, field, None));
                expect_integer(names.iter().filter_map(|field| fields.remove(*field)).count())
            }
            ("HINCRBY", [field, increment]) => {
                let sum = add_integers(fields.get(*field), increment)?;
                fields.insert((*field).to_owned(), sum.to_string());
                expect_integer(sum)
            }
            _ => UNSUPPORTED,
        };
        self.update_value(key, Value::Hash(fields));
        Ok(reply)
    }

    fn execute_set_command(&mut self, name: &str, key: &'a str, arguments: &[&'a str]) -> Step {
        let mut members = self.read_set(key)?;
        let reply = match (name, arguments) {
            ("SCARD", []) => expect_integer(members.len()),
            ("SISMEMBER", [member]) => expect_integer(members.contains(*member)),
            ("SMEMBERS", []) => {
                Expected::Unordered(members.iter().map(|text| vec![create_text(text)]).collect())
            }
            ("SADD", names) => {
                expect_integer(names.iter().filter(|&&name| members.insert(name.into())).count())
            }
            ("SREM", names) => expect_integer(names.iter().filter(|&&name| members.remove(name)).count()),
            ("SMOVE", [_, _]) if members.is_empty() => expect_integer(0),
            ("SMOVE", [destination, member]) => {
                let mut destination_members = self.read_set(destination)?;
                let is_member = members.contains(*member);
                if is_member && *destination != key {
                    destination_members.extend(members.take(*member));
                    self.update_value(destination, Value::Set(destination_members));
                }
                expect_integer(is_member)
            }
            _ => UNSUPPORTED,
        };
        self.update_value(key, Value::Set(members));
        Ok(reply)
    }

    fn execute_sorted_set_command(&mut self, name: &str, key: &'a str, arguments: &[&str]) -> Step {
        let mut scores = match self.get_value(key) {
            None => BTreeMap::new(),
            Some(Value::SortedSet(scores)) => scores.clone(),
            Some(_) => return Err(WRONG_TYPE),
        };
        let mut entries: Vec<(i64, String)> =
            scores.iter().map(|(name, &score)| (score, name.clone())).collect();
        entries.sort();
        if matches!(name, "ZREVRANGE" | "ZPOPMAX") {
            entries.reverse();
        }
        let reply = match (name, arguments) {
            ("ZCARD", []) => expect_integer(scores.len()),
            ("ZSCORE", [member]) => expect_text(scores.get(*member)),
            ("ZRANK", [member]) => {
                let rank = entries.iter().position(|entry| entry.1 == *member);
                rank.map_or(Expected::Exact(Reply::Null), expect_integer)
            }
            ("ZRANGE" | "ZREVRANGE", [start, stop, options @ ..]) => {
                expect_entries(select_ranks(&entries, start, stop)?, options == ["WITHSCORES"])
            }
            ("ZRANGEBYSCORE" | "ZCOUNT", [min, max]) => {
                let score_range = parse_integer(min)?..=parse_integer(max)?;
                entries.retain(|entry| score_range.contains(&entry.0));
                if name == "ZCOUNT" { expect_integer(entries.len()) } else { expect_entries(&entries, false) }
            }
            ("ZADD", _) => add_members(&mut scores, arguments)?,
            ("ZINCRBY", [increment, member]) => {
                let score = scores.entry((*member).to_owned()).or_default();
                *score = score.checked_add(parse_integer(increment)?).ok_or(UNSUPPORTED)?;
                expect_text(Some(score))
            }
            ("ZREM", names) => expect_integer(names.iter().filter_map(|name| scores.remove(*name)).count()),
            ("ZPOPMIN" | "ZPOPMAX", []) => {
                entries.truncate(1);
                scores.retain(|name, _| *name != entries[0].1);
                expect_entries(&entries, true)
            }
            ("ZREMRANGEBYRANK", [start, stop]) => {
                let selection = select_ranks(&entries, start, stop)?;
                expect_integer(selection.iter().filter_map(|entry| scores.remove(&entry.1)).count())
            }
            _ => UNSUPPORTED,
        };
        self.update_value(key, Value::SortedSet(scores));
        Ok(reply)
    }

    fn get_value(&self, key: &str) -> Option<&Value> {
        self.objects.get(key).map(|object| &object.value)
    }

    fn get_deadline(&self, key: &str) -> Option<Interval> {
        self.objects.get(key)?.deadline
    }

    fn read_string(&self, key: &str) -> Step<Option<&String>> {
        match self.get_value(key) {
            None => Ok(None),
            Some(Value::String(text)) => Ok(Some(text)),
            Some(_) => Err(WRONG_TYPE),
        }
    }

    fn read_set(&self, key: &str) -> Step<BTreeSet<String>> {
        match self.get_value(key) {
            None => Ok(BTreeSet::new()),
            Some(Value::Set(members)) => Ok(members.clone()),
            Some(_) => Err(WRONG_TYPE),
        }
    }

    fn expect_ttl(&self, deadline: Interval) -> Expected {
        Expected::Range(
            (deadline.earliest.saturating_sub(self.time.latest) / NANOSECONDS_PER_MILLISECOND) as i64,
            (deadline.latest.saturating_sub(self.time.earliest) / NANOSECONDS_PER_MILLISECOND) as i64,
        )
    }

    fn compute_deadline(&self, ttl_ms: &str) -> Step<Interval> {
        let ttl = parse_integer(ttl_ms)?.unsigned_abs().saturating_mul(NANOSECONDS_PER_MILLISECOND);
        Ok(Interval {
            earliest: self.time.earliest.saturating_add(ttl).saturating_sub(self.expiry_tolerance),
            latest: self.time.latest.saturating_add(ttl).saturating_add(self.expiry_tolerance),
        })
    }

    /// Replaces the value of `key` and keeps its deadlines. An empty collection deletes the key.
    fn update_value(&mut self, key: &'a str, value: Value) {
        let is_empty = match &value {
            Value::String(_) | Value::Stream(_) => false,
            Value::Hash(fields) => fields.is_empty(),
            Value::SortedSet(scores) => scores.is_empty(),
            Value::Set(members) => members.is_empty(),
            Value::List(items) => items.is_empty(),
        };
        if is_empty {
            self.objects.remove(key);
        } else if self.get_value(key) != Some(&value) {
            let field_deadlines =
                self.objects.get(key).map(|object| object.field_deadlines.clone()).unwrap_or_default();
            let (deadline, version) = (self.get_deadline(key), VersionBound::default());
            self.objects.insert(key, Rc::new(Object { value, deadline, field_deadlines, version }));
        }
    }

    fn store_object(&mut self, key: &'a str, value: Value, deadline: Option<Interval>) {
        let (field_deadlines, version) = Default::default();
        self.objects.insert(key, Rc::new(Object { value, deadline, field_deadlines, version }));
    }
}

/// Returns the entries from rank `start` to rank `stop`. A negative rank counts from the end.
fn select_ranks<'a, T>(entries: &'a [T], start: &str, stop: &str) -> Step<&'a [T]> {
    let length = entries.len() as i64;
    let resolve_rank = |text| parse_integer(text).map(|rank| if rank < 0 { rank + length } else { rank });
    let (start, stop) = (resolve_rank(start)?.max(0), resolve_rank(stop)?.min(length - 1));
    Ok(if start > stop { &[] } else { &entries[start as usize..=stop as usize] })
}

fn expect_entries(entries: &[(i64, String)], has_scores: bool) -> Expected {
    let build_tuple = |(score, member): &(i64, String)| {
        std::iter::once(create_text(member)).chain(has_scores.then(|| create_text(score))).collect()
    };
    Expected::Ordered(entries.iter().map(build_tuple).collect())
}

fn add_members(scores: &mut BTreeMap<String, i64>, arguments: &[&str]) -> Step {
    let is_option = |word: &&&str| ["NX", "XX", "GT", "LT", "CH"].contains(word);
    let (options, pairs) = arguments.split_at(arguments.iter().take_while(is_option).count());
    let mut change_count = 0;
    for [score, member] in pairs.as_chunks().0 {
        let (score, current) = (parse_integer(score)?, scores.get(*member).copied());
        let is_refused = match current {
            None => options.contains(&"XX"),
            Some(current) if score > current => options.contains(&"NX") || options.contains(&"LT"),
            Some(current) if score < current => options.contains(&"NX") || options.contains(&"GT"),
            Some(_) => true,
        };
        if !is_refused {
            scores.insert((*member).to_owned(), score);
            change_count += i64::from(current.is_none() || options.contains(&"CH"));
        }
    }
    Ok(expect_integer(change_count))
}
