//! Commands that read, count, copy or remove a range of a sorted set.

use super::selection::{Bounds, RangeType, Selection};
use crate::arguments::{Keyword, parse_i64};
use crate::context::Context;
use crate::error::{CORRUPT_DATA, Result, SYNTAX_ERROR, fail_with};
use crate::view::ObjectType::SortedSet;

/// The type and direction that the name of a command fixes. `ZRANGE` takes them from its options instead.
type FixedForm = Option<(RangeType, bool)>;

/// Parses the bounds and options in `arguments`. Returns the selection, and whether scores are requested.
#[inline]
fn parse_range<'a>(arguments: &[&'a [u8]], form: FixedForm, is_store: bool) -> Result<(Selection<'a>, bool)> {
    let (mut range_type, mut is_reverse) = form.unzip();
    let (mut offset, mut limit, mut has_scores) = (0, -1, false);
    let mut options = &arguments[2..];
    while let Some(option) = options.split_off_first() {
        match Keyword::new(option).as_bytes() {
            b"withscores" if !is_store => has_scores = true,
            b"limit" if options.len() >= 2 => {
                (offset, limit) = (parse_i64(options[0])?, parse_i64(options[1])?);
                options = &options[2..];
            }
            b"rev" if is_reverse.is_none() => is_reverse = Some(true),
            b"byscore" if range_type.is_none() => range_type = Some(RangeType::Score),
            b"bylex" if range_type.is_none() => range_type = Some(RangeType::Name),
            _ => return fail_with(SYNTAX_ERROR),
        }
    }
    let (range_type, is_reverse) = (range_type.unwrap_or(RangeType::Rank), is_reverse.unwrap_or(false));
    if limit != -1 && range_type == RangeType::Rank {
        return fail_with(
            "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
        );
    }
    if has_scores && range_type == RangeType::Name {
        return fail_with("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
    }
    let min_index = usize::from(is_reverse && range_type != RangeType::Rank);
    let bounds = Bounds::parse_arguments(range_type, arguments[min_index], arguments[1 - min_index])?;
    // A negative offset selects nothing, and a negative limit is no limit.
    let [offset, limit] = [offset, limit].map(|number| u64::try_from(number).unwrap_or(u64::MAX));
    Ok((Selection { bounds, is_reverse, offset, limit }, has_scores))
}

fn write_range(context: &mut Context<'_>, arguments: &[&[u8]], form: FixedForm) -> Result {
    let (selection, has_scores) = parse_range(&arguments[2..], form, false)?;
    let set = context.open_collection(arguments[1], SortedSet)?;
    let array_offset = context.reply.buffer.len();
    let predicted_count = selection.predict_count(set.member_count);
    if let Some(count) = predicted_count {
        context.reply.write_array_header(context.get_array_length(count as usize, has_scores));
    }
    let mut count = 0;
    selection.visit_members(&set, |member| {
        count += 1;
        context.write_scored_member(member, has_scores)
    })?;
    match predicted_count {
        None => context.reply.insert_array_header(array_offset, context.get_array_length(count, has_scores)),
        Some(predicted_count) if predicted_count != count as u64 => return fail_with(CORRUPT_DATA),
        Some(_) => {}
    }
    Ok(())
}

pub(crate) fn execute_zrange(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_range(context, arguments, None)
}

pub(crate) fn execute_zrevrange(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_range(context, arguments, Some((RangeType::Rank, true)))
}

pub(crate) fn execute_zrangebyscore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_range(context, arguments, Some((RangeType::Score, false)))
}

pub(crate) fn execute_zrevrangebyscore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_range(context, arguments, Some((RangeType::Score, true)))
}

pub(crate) fn execute_zrangebylex(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_range(context, arguments, Some((RangeType::Name, false)))
}

pub(crate) fn execute_zrevrangebylex(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_range(context, arguments, Some((RangeType::Name, true)))
}

pub(crate) fn execute_zrangestore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (selection, _) = parse_range(&arguments[3..], None, true)?;
    let members = selection.read_members(&context.open_collection(arguments[2], SortedSet)?)?;
    context.store_members(arguments[1], SortedSet, &members)
}

fn count_range(context: &mut Context<'_>, arguments: &[&[u8]], range_type: RangeType) -> Result {
    let selection = Selection::from_bounds(Bounds::parse_arguments(range_type, arguments[2], arguments[3])?);
    let set = context.open_collection(arguments[1], SortedSet)?;
    context.reply.write_unsigned(selection.count_members(&set)?);
    Ok(())
}

pub(crate) fn execute_zcount(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    count_range(context, arguments, RangeType::Score)
}

pub(crate) fn execute_zlexcount(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    count_range(context, arguments, RangeType::Name)
}

fn remove_range(context: &mut Context<'_>, arguments: &[&[u8]], range_type: RangeType) -> Result {
    let selection = Selection::from_bounds(Bounds::parse_arguments(range_type, arguments[2], arguments[3])?);
    let set = context.open_collection(arguments[1], SortedSet)?;
    if selection.predict_count(set.member_count) == Some(set.member_count) {
        context
            .get_header(arguments[1])?
            .inspect(|header| context.mutations.push_key_deletion(set.key, header));
        context.reply.write_unsigned(set.member_count);
        return Ok(());
    }
    let mut removed_count = 0;
    selection.visit_members(&set, |member| {
        removed_count += 1;
        context.delete_member(&set, member);
        context.check_output_size()
    })?;
    context.reply.write_unsigned(removed_count);
    context.save_removals(&set, removed_count)
}

pub(crate) fn execute_zremrangebyrank(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    remove_range(context, arguments, RangeType::Rank)
}

pub(crate) fn execute_zremrangebyscore(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    remove_range(context, arguments, RangeType::Score)
}

pub(crate) fn execute_zremrangebylex(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    remove_range(context, arguments, RangeType::Name)
}
