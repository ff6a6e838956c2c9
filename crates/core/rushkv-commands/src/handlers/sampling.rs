//! Commands that choose members at random.
//!
//! Members are ordered by hash. A sample is drawn uniformly from a window of consecutive members that starts
//! at a random hash, so its cost does not depend on the size of the collection. It is exactly uniform if the
//! window covers the collection, and approximately uniform otherwise.

use rushkv_types::Random;

use crate::arguments::{parse_i64, parse_pop_count};
use crate::collection::{Collection, Member};
use crate::context::Context;
use crate::error::{CORRUPT_DATA, Result, SYNTAX_ERROR, fail_with};
use crate::view::ObjectType;

const MIN_WINDOW_MEMBERS: u64 = 128;

/// Returns the window for a sample of `sample_count` members.
fn read_window<'a>(
    collection: &Collection<'a>,
    sample_count: u64,
    random: &mut Random,
) -> Result<Vec<Member<'a>>> {
    let window_size = sample_count.max(MIN_WINDOW_MEMBERS).min(collection.member_count);
    let start_hash = if window_size == collection.member_count { 0 } else { random.draw_u64() as u32 };
    let mut window = collection.read_members(start_hash, window_size)?;
    window.extend(collection.read_members(0, window_size - window.len() as u64)?);
    if window.len() as u64 == window_size { Ok(window) } else { fail_with(CORRUPT_DATA) }
}

fn draw_distinct_members<'a>(collection: &Collection<'a>, count: u64, seed: u64) -> Result<Vec<Member<'a>>> {
    let mut random = Random::new(seed);
    let mut window = read_window(collection, count, &mut random)?;
    let count = window.len().min(count as usize);
    for index in 0..count {
        let chosen_index = random.draw_between(index as u64, window.len() as u64 - 1);
        window.swap(index, chosen_index as usize);
    }
    window.truncate(count);
    Ok(window)
}

pub(crate) fn execute_spop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let count = match arguments[2..] {
        [] => None,
        [count] => Some(parse_pop_count(count)?),
        _ => return fail_with(SYNTAX_ERROR),
    };
    let set = context.open_collection(arguments[1], ObjectType::Set)?;
    let members = draw_distinct_members(&set, count.unwrap_or(1), context.environment.seed)?;
    if count.is_some() {
        context.reply.write_set_header(members.len());
    } else if members.is_empty() {
        context.reply.write_null();
    }
    for member in &members {
        context.reply.write_bulk(member.name);
        context.delete_member(&set, (member.name, 1.0));
        context.check_output_size()?;
    }
    context.save_removals(&set, members.len() as u64)
}

pub(crate) fn execute_srandmember(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    if arguments.len() > 3 {
        return fail_with(SYNTAX_ERROR);
    }
    write_sample(context, arguments, ObjectType::Set, b"")
}

pub(crate) fn execute_hrandfield(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_sample(context, arguments, ObjectType::Hash, b"withvalues")
}

pub(crate) fn execute_zrandmember(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_sample(context, arguments, ObjectType::SortedSet, b"withscores")
}

/// `values_keyword` is the option that adds the values or scores. A negative count allows repetitions.
fn write_sample(
    context: &mut Context<'_>,
    arguments: &[&[u8]],
    object_type: ObjectType,
    values_keyword: &[u8],
) -> Result {
    let seed = context.environment.seed;
    let Some(count) = arguments.get(2) else {
        let members = draw_distinct_members(&context.open_collection(arguments[1], object_type)?, 1, seed)?;
        context.reply.write_optional_bulk(members.first().map(|member| member.name));
        return Ok(());
    };
    let count = parse_i64(count)?;
    if count == i64::MIN {
        return fail_with(format!(
            "ERR value is out of range, value must between {} and {}",
            -i64::MAX,
            i64::MAX
        ));
    }
    let has_values = match arguments[3..] {
        [] => false,
        [option] if option.eq_ignore_ascii_case(values_keyword) => true,
        _ => return fail_with(SYNTAX_ERROR),
    };
    if has_values && count.abs() > i64::MAX / 2 {
        return fail_with("ERR value is out of range");
    }
    let collection = context.open_collection(arguments[1], object_type)?;
    let mut random = Random::new(seed);
    let members = match count {
        0.. => draw_distinct_members(&collection, count.unsigned_abs(), seed)?,
        _ => read_window(&collection, count.unsigned_abs(), &mut random)?,
    };
    let reply_count =
        if count < 0 && !members.is_empty() { count.unsigned_abs() as usize } else { members.len() };
    context.view.charge_work(reply_count as u64)?;
    context.reply.write_array_header(context.get_array_length(reply_count, has_values));
    for index in 0..reply_count {
        let member =
            members[if count < 0 { random.draw_below(members.len() as u64) as usize } else { index }];
        if object_type == ObjectType::Hash && has_values {
            if context.reply.is_resp3() {
                context.reply.write_array_header(2);
            }
            context.reply.write_bulk(member.name);
            context.reply.write_bulk(member.value);
            context.check_output_size()?;
        } else {
            context.write_scored_member((member.name, member.get_score()), has_values)?;
        }
    }
    Ok(())
}
