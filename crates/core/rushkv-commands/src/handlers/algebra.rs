//! Union, intersection and difference of sets and sorted sets.
//!
//! Both families share one implementation, in which the members of a set have the score 1.

use crate::arguments::{Keyword, parse_count, parse_double, parse_i64};
use crate::collection::{Collection, ScoredMember, encode_score};
use crate::context::Context;
use crate::error::{Failure, Result, SYNTAX_ERROR, fail_with, refuse_with};
use crate::view::ObjectType::{Set, SortedSet};
use crate::view::View;

const NEGATIVE_LIMIT: &str = "ERR LIMIT can't be negative";

#[derive(Clone, Copy, PartialEq)]
enum Operation {
    Union,
    Intersection,
    Difference,
}

/// Combines two scores of one member.
type Aggregate = fn(f64, f64) -> f64;

fn add_scores(left: f64, right: f64) -> f64 {
    replace_nan(left + right)
}

fn replace_nan(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

struct Source<'a> {
    collection: Collection<'a>,
    weight: f64,
}

/// Lets a loop continue after a miss, so that the view learns all misses of the loop in one run.
struct MissCollector<'a> {
    view: &'a dyn View,
    has_missed: bool,
}

impl MissCollector<'_> {
    /// Replaces a miss with the default value, unless the request may do no more work.
    fn defer_miss<T: Default>(&mut self, result: Result<T>) -> Result<T> {
        if matches!(result, Err(Failure::Miss)) && self.view.get_remaining_work() > 0 {
            self.has_missed = true;
            return Ok(T::default());
        }
        result
    }

    fn finish_with<T>(self, value: T) -> Result<T> {
        if self.has_missed { Err(Failure::Miss) } else { Ok(value) }
    }
}

/// The hash and the name of a member, and its score so far.
type Candidate<'a> = ((u32, &'a [u8]), f64);

/// Sorts `candidates`, which consist of sorted runs, and aggregates the scores of each member in their order.
fn merge_candidates(candidates: &mut Vec<Candidate<'_>>, aggregate: Aggregate) {
    candidates.sort_by_key(|&(member, _)| member);
    candidates.dedup_by(|later, kept| {
        let is_duplicate = later.0 == kept.0;
        if is_duplicate {
            kept.1 = aggregate(kept.1, later.1);
        }
        is_duplicate
    });
}

/// Returns the distinct members of the result, in no particular order.
fn combine_sources<'a>(
    mut sources: Vec<Source<'a>>,
    operation: Operation,
    aggregate: Aggregate,
) -> Result<Vec<ScoredMember<'a>>> {
    if operation != Operation::Difference {
        sources.sort_by_key(|source| source.collection.member_count);
    }
    let mut misses = MissCollector { view: sources[0].collection.view, has_missed: false };
    let (mut candidates, mut merged_count) = (Vec::new(), 0);
    let (scanned_sources, probed_sources) =
        sources.split_at(if operation == Operation::Union { sources.len() } else { 1 });
    for source in scanned_sources {
        misses.defer_miss(source.collection.visit_members(|member| {
            candidates.push(((member.hash, member.name), replace_nan(member.get_score() * source.weight)));
            Ok(())
        }))?;
        // This keeps the memory proportional to the result, however often the sources repeat its members.
        if candidates.len() > 2 * merged_count {
            merge_candidates(&mut candidates, aggregate);
            merged_count = candidates.len();
        }
    }
    // The probes below then read their sources in order.
    merge_candidates(&mut candidates, aggregate);
    let mut members = Vec::new();
    for ((_, member), mut total) in candidates {
        let mut is_included = true;
        for source in probed_sources {
            match (misses.defer_miss(source.collection.get_score(member))?, operation) {
                (Some(score), Operation::Intersection) => total = aggregate(total, score * source.weight),
                (None, Operation::Difference) => {}
                _ => is_included = false,
            }
            if !is_included && !misses.has_missed {
                break;
            }
        }
        members.extend(is_included.then_some((member, total)));
    }
    misses.finish_with(members)
}

fn open_sources<'a, 'c: 'a>(
    context: &Context<'c>,
    keys: &[&'a [u8]],
    allows_sorted_sets: bool,
) -> Result<Vec<Source<'a>>> {
    let open_source = |key: &&'a [u8]| {
        let is_sorted_set = context.get_header(key)?.is_some_and(|header| header.object_type == SortedSet);
        let object_type = if is_sorted_set && allows_sorted_sets { SortedSet } else { Set };
        Ok(Source { collection: context.open_collection(key, object_type)?, weight: 1.0 })
    };
    keys.iter().map(open_source).collect()
}

fn write_set_result(context: &mut Context<'_>, arguments: &[&[u8]], operation: Operation) -> Result {
    let members = combine_sources(open_sources(context, &arguments[1..], false)?, operation, add_scores)?;
    context.reply.write_set_header(members.len());
    members.into_iter().try_for_each(|member| context.write_scored_member(member, false))
}

fn store_set_result(context: &mut Context<'_>, arguments: &[&[u8]], operation: Operation) -> Result {
    let members = combine_sources(open_sources(context, &arguments[2..], false)?, operation, add_scores)?;
    context.store_members(arguments[1], Set, &members)
}

/// Replies with the size of an intersection, reduced to `limit` unless that is 0.
fn write_intersection_size(context: &mut Context<'_>, sources: Vec<Source<'_>>, limit: u64) -> Result {
    let member_count = combine_sources(sources, Operation::Intersection, add_scores)?.len() as u64;
    context.reply.write_unsigned(if limit == 0 { member_count } else { member_count.min(limit) });
    Ok(())
}

/// Parses the options of `SINTERCARD` and `ZINTERCARD`. A limit of 0 is no limit.
fn parse_limit(options: &[&[u8]]) -> Result<u64> {
    options.chunks(2).try_fold(0, |_, option| match option {
        [name, limit] if name.eq_ignore_ascii_case(b"limit") => parse_count(limit, 0, NEGATIVE_LIMIT),
        _ => fail_with(SYNTAX_ERROR),
    })
}

pub(crate) fn execute_sunion(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_set_result(context, arguments, Operation::Union)
}

pub(crate) fn execute_sinter(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_set_result(context, arguments, Operation::Intersection)
}

pub(crate) fn execute_sdiff(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_set_result(context, arguments, Operation::Difference)
}

pub(crate) fn execute_sunionstore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    store_set_result(context, arguments, Operation::Union)
}

pub(crate) fn execute_sinterstore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    store_set_result(context, arguments, Operation::Intersection)
}

pub(crate) fn execute_sdiffstore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    store_set_result(context, arguments, Operation::Difference)
}

pub(crate) fn execute_sintercard(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let key_count = parse_count(arguments[1], 1, "ERR numkeys should be greater than 0")?;
    let (keys, options) = arguments[2..]
        .split_at_checked(key_count as usize)
        .ok_or("ERR Number of keys can't be greater than number of args")?;
    let limit = parse_limit(options)?;
    let sources = open_sources(context, keys, false)?;
    write_intersection_size(context, sources, limit)
}

/// Opens the sources of a sorted set command, whose `operands` start with the key count. Removes the count and
/// the keys from `operands`.
fn open_counted_sources<'a, 'c: 'a>(
    context: &Context<'c>,
    command_name: &[u8],
    operands: &mut &[&'a [u8]],
) -> Result<Vec<Source<'a>>> {
    let key_count = parse_i64(operands[0])?;
    if key_count < 1 {
        let command_name = String::from_utf8_lossy(command_name).to_lowercase();
        return fail_with(format!("ERR at least 1 input key is needed for '{command_name}' command"));
    }
    let (keys, options) = operands[1..].split_at_checked(key_count as usize).ok_or(SYNTAX_ERROR)?;
    *operands = options;
    open_sources(context, keys, true)
}

fn combine_sorted_sets(
    context: &mut Context<'_>,
    arguments: &[&[u8]],
    operation: Operation,
    is_store: bool,
) -> Result {
    let mut options = &arguments[1 + usize::from(is_store)..];
    let mut sources = open_counted_sources(context, arguments[0], &mut options)?;
    let mut aggregate: Aggregate = add_scores;
    let mut has_scores = false;
    while let Some(option) = options.split_off_first() {
        match Keyword::new(option).as_bytes() {
            b"weights" if operation != Operation::Difference => {
                let weights = options.split_off(..sources.len()).ok_or(SYNTAX_ERROR)?;
                for (source, weight) in sources.iter_mut().zip(weights) {
                    source.weight = parse_double(weight).ok_or("ERR weight value is not a float")?;
                }
            }
            b"aggregate" if operation != Operation::Difference => {
                aggregate = match Keyword::new(options.split_off_first().ok_or(SYNTAX_ERROR)?).as_bytes() {
                    b"sum" => add_scores,
                    b"min" => |total, score| if score < total { score } else { total },
                    b"max" => |total, score| if score > total { score } else { total },
                    b"count" => return refuse_with(SYNTAX_ERROR),
                    _ => return fail_with(SYNTAX_ERROR),
                };
            }
            b"withscores" if !is_store => has_scores = true,
            _ => return fail_with(SYNTAX_ERROR),
        }
    }
    let mut members = combine_sources(sources, operation, aggregate)?;
    if is_store {
        return context.store_members(arguments[1], SortedSet, &members);
    }
    members.sort_unstable_by_key(|&(member, score)| (encode_score(score), member));
    context.reply.write_array_header(context.get_array_length(members.len(), has_scores));
    members.into_iter().try_for_each(|member| context.write_scored_member(member, has_scores))
}

pub(crate) fn execute_zunion(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    combine_sorted_sets(context, arguments, Operation::Union, false)
}

pub(crate) fn execute_zinter(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    combine_sorted_sets(context, arguments, Operation::Intersection, false)
}

pub(crate) fn execute_zdiff(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    combine_sorted_sets(context, arguments, Operation::Difference, false)
}

pub(crate) fn execute_zunionstore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    combine_sorted_sets(context, arguments, Operation::Union, true)
}

pub(crate) fn execute_zinterstore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    combine_sorted_sets(context, arguments, Operation::Intersection, true)
}

pub(crate) fn execute_zdiffstore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    combine_sorted_sets(context, arguments, Operation::Difference, true)
}

pub(crate) fn execute_zintercard(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let mut options = &arguments[1..];
    let sources = open_counted_sources(context, arguments[0], &mut options)?;
    write_intersection_size(context, sources, parse_limit(options)?)
}
