//! Commands that wait for one of their keys to exist, or for an entry of a stream.
//!
//! A handler makes one attempt. The server keeps the request, and repeats it after a write to one of the keys.

use rushkv_resp::encode_request;
use rushkv_types::Duration;

use super::streams::reads::ReadArguments;
use super::{lists, sorted_sets};
use crate::arguments::{MultiPop, parse_saturating_double};
use crate::command::Command;
use crate::context::Context;
use crate::error::{Failure, Result, fail_with};
use crate::item_return::check_pop_size;
use crate::list::End;
use crate::spec::TimeoutPosition;
use crate::view::ObjectType;

/// What a blocking command does if all its keys are absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BlockingMode {
    /// It replies like the command that does not block, as inside a transaction or a script.
    #[default]
    Disabled,
    /// The request yields neither a reply nor a mutation.
    Enabled,
    /// The same, for a request that a write has woken.
    Resumed,
    /// It replies that its timeout has passed.
    TimedOut,
}

/// What a blocking command waits for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockingCondition<'a> {
    /// One of these keys must exist, or have a new entry.
    pub keys: Vec<&'a [u8]>,
    /// `None` means no timeout.
    pub timeout: Option<Duration>,
    /// For a read of streams, the id of each key. Otherwise it is empty.
    pub stream_ids: &'a [&'a [u8]],
    /// The group and the consumer of `XREADGROUP`.
    pub group_member: Option<[&'a [u8]; 2]>,
}

impl BlockingCondition<'_> {
    /// Returns a read that replies with a key once the condition holds, or with null after `timeout`.
    pub fn encode_wait(&self, timeout: Duration) -> Vec<u8> {
        // A timeout of 0 would mean none.
        let timeout = timeout.max(Duration::from_millis(1));
        let (seconds, milliseconds) = (timeout.as_secs_f64().to_string(), timeout.as_millis().to_string());
        let arguments: &[&[&[u8]]] = match (self.stream_ids, &self.group_member) {
            ([], _) => &[&[b"RKV.AWAIT"], &self.keys, &[seconds.as_bytes()]],
            (ids, None) => {
                &[&[b"RKV.XAWAIT", b"BLOCK", milliseconds.as_bytes(), b"STREAMS"], &self.keys, ids]
            }
            (ids, Some(member)) => &[
                &[b"RKV.XAWAIT", b"GROUP"],
                member,
                &[b"BLOCK", milliseconds.as_bytes(), b"STREAMS"],
                &self.keys,
                ids,
            ],
        };
        let mut frame = Vec::new();
        encode_request(&mut frame, &arguments.concat());
        frame
    }
}

impl<'a> Command<'a> {
    /// Returns what the command, or the one that it wraps, waits for. Returns `None` if it cannot block.
    #[inline]
    pub fn get_blocking_condition(&self) -> Option<BlockingCondition<'a>> {
        let Some(position) = self.spec.timeout else {
            return self.get_inner_command()?.get_blocking_condition();
        };
        if position == TimeoutPosition::BlockOption {
            let ReadArguments { keys, ids, timeout, member, .. } =
                ReadArguments::parse_arguments(self.arguments).ok()?;
            return Some(BlockingCondition {
                timeout: timeout?,
                keys: keys.to_vec(),
                stream_ids: ids,
                group_member: member,
            });
        }
        let timeout_index = if position == TimeoutPosition::First { 1 } else { self.arguments.len() - 1 };
        let timeout = parse_timeout(self.arguments[timeout_index]).ok()?;
        let mut keys = self.get_keys().into_vec();
        if matches!(self.spec.name, "blmove" | "brpoplpush") {
            keys.truncate(1);
        }
        Some(BlockingCondition { keys, timeout, stream_ids: &[], group_member: None })
    }

    /// Returns false for a write that never ends the wait of a blocked command, although it changes its key.
    pub fn may_unblock(&self) -> bool {
        self.is_write()
            && !self.changes_only_receipt()
            && !matches!(self.spec.name, "xack" | "xreadgroup" | "xclaim" | "xautoclaim" | "xdel" | "xtrim")
    }
}

fn parse_timeout(argument: &[u8]) -> Result<Option<Duration>> {
    let seconds = parse_saturating_double(argument).ok_or("ERR timeout is not a float or out of range")?;
    match (seconds * 1000.0).ceil() {
        0.0 => Ok(None),
        ..0.0 => fail_with("ERR timeout is negative"),
        milliseconds if milliseconds >= i64::MAX as f64 => fail_with("ERR timeout is out of range"),
        milliseconds => Ok(Some(Duration::from_millis(milliseconds as u64))),
    }
}

/// Blocks or replies with null, unless the attempt `has_replied`.
pub(super) fn finish_attempt(context: &mut Context<'_>, has_replied: bool) -> Result {
    match context.options.blocking_mode {
        _ if has_replied => {}
        BlockingMode::Enabled | BlockingMode::Resumed => return Err(Failure::Blocked),
        BlockingMode::Disabled | BlockingMode::TimedOut => context.reply.write_null_array(),
    }
    Ok(())
}

/// Executes a command whose arguments are keys and a timeout. `attempt` returns whether it replied for a key.
fn attempt_keys(
    context: &mut Context<'_>,
    arguments: &[&[u8]],
    attempt: impl Fn(&mut Context<'_>, &[u8]) -> Result<bool>,
) -> Result {
    let (timeout, keys) = arguments[1..].split_last().expect("the arity includes the timeout");
    parse_timeout(timeout)?;
    for key in keys {
        if attempt(context, key)? {
            return Ok(());
        }
    }
    finish_attempt(context, false)
}

fn pop_list_item(context: &mut Context<'_>, key: &[u8], end: End) -> Result<bool> {
    let Some(items) = lists::pop_from_key(context, key, end, 1)? else { return Ok(false) };
    context.reply.write_array_header(2);
    context.reply.write_bulk(key);
    context.reply.write_bulk(items[0].value);
    context.record_pop(key)?;
    Ok(true)
}

pub(crate) fn execute_blpop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    attempt_keys(context, arguments, |context, key| pop_list_item(context, key, End::Left))
}

pub(crate) fn execute_brpop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    attempt_keys(context, arguments, |context, key| pop_list_item(context, key, End::Right))
}

fn pop_scored_member(context: &mut Context<'_>, key: &[u8], is_max: bool) -> Result<bool> {
    let set = context.open_collection(key, ObjectType::SortedSet)?;
    if set.member_count > 0 {
        context.reply.write_array_header(3);
        context.reply.write_bulk(key);
        sorted_sets::pop_member_run(context, &set, is_max, 1, false)?;
        context.record_pop(key)?;
    }
    Ok(set.member_count > 0)
}

pub(crate) fn execute_bzpopmin(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    attempt_keys(context, arguments, |context, key| pop_scored_member(context, key, false))
}

pub(crate) fn execute_bzpopmax(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    attempt_keys(context, arguments, |context, key| pop_scored_member(context, key, true))
}

/// `RKV.AWAIT key... timeout` replies with the first key that exists. It is a read, so a client can abandon it.
pub(crate) fn execute_await(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    attempt_keys(context, arguments, |context, key| {
        Ok(context.get_header(key)?.inspect(|_| context.reply.write_bulk(key)).is_some())
    })
}

fn move_item(context: &mut Context<'_>, arguments: &[&[u8]], ends: [End; 2]) -> Result {
    parse_timeout(arguments[arguments.len() - 1])?;
    let is_moved = lists::move_item(context, arguments, ends)?;
    if !is_moved && context.options.blocking_mode == BlockingMode::Disabled {
        context.reply.write_null();
        return Ok(());
    }
    finish_attempt(context, is_moved)
}

pub(crate) fn execute_blmove(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    move_item(context, arguments, [lists::parse_end(arguments[3])?, lists::parse_end(arguments[4])?])
}

pub(crate) fn execute_brpoplpush(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    move_item(context, arguments, [End::Right, End::Left])
}

/// Runs `pop_items`, which takes up to `max_count` items and returns their key. It may take only what can be put back.
fn attempt_multi_pop<'k>(
    context: &mut Context<'_>,
    max_count: usize,
    pop_items: impl FnOnce(&mut Context<'_>) -> Result<Option<&'k [u8]>>,
) -> Result {
    let reply_offset = context.reply.buffer.len();
    let Some(key) = pop_items(context)? else { return finish_attempt(context, false) };
    let member_count = context.get_header(key)?.map_or(0, |header| header.member_count as usize);
    check_pop_size(key, context.reply.buffer.len() - reply_offset, max_count.min(member_count))?;
    context.record_pop(key)
}

pub(crate) fn execute_blmpop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let pop = MultiPop::parse_arguments(&arguments[2..], lists::parse_end)?;
    parse_timeout(arguments[1])?;
    attempt_multi_pop(context, pop.count as usize, |context| lists::pop_from_first_list(context, &pop))
}

pub(crate) fn execute_bzmpop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let pop = MultiPop::parse_arguments(&arguments[2..], sorted_sets::parse_is_max)?;
    parse_timeout(arguments[1])?;
    attempt_multi_pop(context, pop.count as usize, |context| sorted_sets::pop_from_first_set(context, &pop))
}
