//! Commands on individual members of a sorted set, and on its two ends.

use smallvec::SmallVec;

use super::selection::{compute_rank, visit_ranks};
use crate::arguments::{ArgumentMap, Keyword, MultiPop, parse_pop_count, parse_score};
use crate::collection::{Collection, ScoredMember};
use crate::context::Context;
use crate::error::{CORRUPT_DATA, CommandError, Result, SYNTAX_ERROR, fail_with};
use crate::scan::scan_collection;
use crate::view::ObjectType::SortedSet;

#[derive(Default)]
struct AddOptions {
    only_new: bool,
    only_existing: bool,
    only_greater: bool,
    only_less: bool,
    counts_updates: bool,
    is_increment: bool,
}

impl AddOptions {
    #[inline]
    fn check_conflicts(&self, pair_count: usize) -> Result {
        if self.only_new && self.only_existing {
            return fail_with("ERR XX and NX options at the same time are not compatible");
        }
        if u8::from(self.only_new) + u8::from(self.only_greater) + u8::from(self.only_less) > 1 {
            return fail_with("ERR GT, LT, and/or NX options at the same time are not compatible");
        }
        if self.is_increment && pair_count > 1 {
            return fail_with("ERR INCR option supports a single increment-element pair");
        }
        Ok(())
    }

    /// Returns the new score of a member, or `None` if the options forbid the change.
    #[inline]
    fn compute_score(&self, old_score: Option<f64>, operand: f64) -> Result<Option<f64>> {
        let Some(old_score) = old_score else { return Ok((!self.only_existing).then_some(operand)) };
        if self.only_new {
            return Ok(None);
        }
        let score = if self.is_increment { old_score + operand } else { operand };
        if score.is_nan() {
            return fail_with("ERR resulting score is not a number (NaN)");
        }
        let is_refused = (self.only_greater && score <= old_score) || (self.only_less && score >= old_score);
        Ok((!is_refused).then_some(score))
    }
}

pub(crate) fn execute_zadd(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    add_members(context, arguments, AddOptions::default())
}

pub(crate) fn execute_zincrby(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    add_members(context, arguments, AddOptions { is_increment: true, ..AddOptions::default() })
}

fn add_members(context: &mut Context<'_>, arguments: &[&[u8]], mut options: AddOptions) -> Result {
    let mut operands = &arguments[2..];
    while let [option @ [b'A'..=b'z', ..], rest @ ..] = operands {
        match Keyword::new(option).as_bytes() {
            b"nx" => options.only_new = true,
            b"xx" => options.only_existing = true,
            b"gt" => options.only_greater = true,
            b"lt" => options.only_less = true,
            b"ch" => options.counts_updates = true,
            b"incr" => options.is_increment = true,
            _ => break,
        }
        operands = rest;
    }
    let (pairs @ [_, ..], []) = operands.as_chunks() else { return fail_with(SYNTAX_ERROR) };
    options.check_conflicts(pairs.len())?;
    let mut members = SmallVec::<[ScoredMember<'_>; 8]>::new();
    for &[score, member] in pairs {
        members.push((member, parse_score(score)?));
    }

    let set = context.open_collection(arguments[1], SortedSet)?;
    let mut written_scores = ArgumentMap::new();
    let (mut added_count, mut updated_count, mut new_score) = (0, 0, None);
    for &(member, operand) in &members {
        let old_score = written_scores
            .get_value(member)
            .map_or_else(|| set.get_score(member), |score| Ok(Some(score)))?;
        new_score = options.compute_score(old_score, operand)?;
        let Some(score) = new_score.filter(|_| new_score != old_score) else { continue };
        if let Some(old_score) = old_score {
            context.delete_score_element(set.key, (member, old_score));
            updated_count += 1;
        } else {
            added_count += 1;
        }
        context.put_scored_member(set.key, (member, score));
        written_scores.insert_value(member, score);
    }
    if added_count + updated_count > 0 {
        context.save_collection(&set, set.member_count + added_count);
    }
    if options.is_increment {
        write_optional_score(context, new_score);
    } else {
        context.reply.write_unsigned(added_count + if options.counts_updates { updated_count } else { 0 });
    }
    Ok(())
}

fn write_optional_score(context: &mut Context<'_>, score: Option<f64>) {
    match score {
        Some(score) => context.reply.write_double(score),
        None => context.reply.write_null(),
    }
}

pub(crate) fn execute_zrem(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    context.remove_members(arguments, SortedSet)
}

pub(crate) fn execute_zcard(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    context.write_member_count(arguments[1], SortedSet)
}

pub(crate) fn execute_zscore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let set = context.open_collection(arguments[1], SortedSet)?;
    for member in &arguments[2..] {
        write_optional_score(context, set.get_score(member)?);
    }
    Ok(())
}

pub(crate) fn execute_zmscore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    context.reply.write_array_header(arguments.len() - 2);
    execute_zscore(context, arguments)
}

fn write_rank(context: &mut Context<'_>, arguments: &[&[u8]], is_reverse: bool) -> Result {
    let has_score = match arguments[3..] {
        [] => false,
        [option] if option.eq_ignore_ascii_case(b"withscore") => true,
        [_] => return fail_with(SYNTAX_ERROR),
        _ => return fail_with(CommandError::from_arity(if is_reverse { "zrevrank" } else { "zrank" })),
    };
    let set = context.open_collection(arguments[1], SortedSet)?;
    let Some(score) = set.get_score(arguments[2])? else {
        if has_score {
            context.reply.write_null_array()
        } else {
            context.reply.write_null()
        }
        return Ok(());
    };
    let rank = compute_rank(&set, (arguments[2], score))?;
    if has_score {
        context.reply.write_array_header(2);
    }
    context.reply.write_unsigned(if is_reverse { set.member_count.saturating_sub(rank + 1) } else { rank });
    if has_score {
        context.reply.write_double(score);
    }
    Ok(())
}

pub(crate) fn execute_zrank(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_rank(context, arguments, false)
}

pub(crate) fn execute_zrevrank(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_rank(context, arguments, true)
}

/// Removes `count` members from one end, and writes them without an array header. `is_nested` makes each an array.
pub(super) fn pop_member_run(
    context: &mut Context<'_>,
    set: &Collection<'_>,
    is_max: bool,
    count: u64,
    is_nested: bool,
) -> Result {
    let mut removed_count = 0;
    visit_ranks(set, is_max, 0, count, |(member, score)| {
        if is_nested {
            context.reply.write_array_header(2);
        }
        context.reply.write_bulk(member);
        context.reply.write_double(score);
        context.delete_member(set, (member, score));
        removed_count += 1;
        context.check_output_size()
    })?;
    if removed_count == count { context.save_removals(set, count) } else { fail_with(CORRUPT_DATA) }
}

/// Removes up to `count` members from one end, and replies with an array of them.
fn pop_members(
    context: &mut Context<'_>,
    set: &Collection<'_>,
    is_max: bool,
    count: u64,
    is_nested: bool,
) -> Result {
    let count = count.min(set.member_count);
    context.reply.write_array_header(count as usize * if is_nested { 1 } else { 2 });
    pop_member_run(context, set, is_max, count, is_nested)
}

fn pop_from_key(context: &mut Context<'_>, arguments: &[&[u8]], is_max: bool) -> Result {
    let (count, is_nested) = match arguments[2..] {
        [] => (1, false),
        [count] => (parse_pop_count(count)?, context.reply.is_resp3()),
        _ => return fail_with(SYNTAX_ERROR),
    };
    let set = context.open_collection(arguments[1], SortedSet)?;
    pop_members(context, &set, is_max, count, is_nested)
}

pub(crate) fn execute_zpopmin(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    pop_from_key(context, arguments, false)
}

pub(crate) fn execute_zpopmax(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    pop_from_key(context, arguments, true)
}

pub(super) fn parse_is_max(argument: &[u8]) -> Result<bool> {
    match Keyword::new(argument).as_bytes() {
        b"min" => Ok(false),
        b"max" => Ok(true),
        _ => fail_with(SYNTAX_ERROR),
    }
}

/// Pops from the first of the keys that exists, replies, and returns that key. Has no reply if none exists.
pub(super) fn pop_from_first_set<'k>(
    context: &mut Context<'_>,
    pop: &MultiPop<'k, bool>,
) -> Result<Option<&'k [u8]>> {
    for key in pop.keys {
        let set = context.open_collection(key, SortedSet)?;
        if set.member_count > 0 {
            context.reply.write_array_header(2);
            context.reply.write_bulk(key);
            return pop_members(context, &set, pop.end, pop.count, true).and(Ok(Some(key)));
        }
    }
    Ok(None)
}

pub(crate) fn execute_zmpop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    if pop_from_first_set(context, &MultiPop::parse_arguments(&arguments[1..], parse_is_max)?)?.is_none() {
        context.reply.write_null_array();
    }
    Ok(())
}

pub(crate) fn execute_zscan(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    scan_collection(context, arguments, SortedSet)
}
