//! List commands that never block.

use super::selection::resolve_ranks;
use crate::arguments::{Keyword, MultiPop, parse_count, parse_i64, parse_pop_count};
use crate::context::Context;
use crate::error::{CommandError, Result, SYNTAX_ERROR, fail_with};
use crate::list::{End, Item, Items, List};

pub(super) fn parse_end(argument: &[u8]) -> Result<End> {
    match Keyword::new(argument).as_bytes() {
        b"left" => Ok(End::Left),
        b"right" => Ok(End::Right),
        _ => fail_with(SYNTAX_ERROR),
    }
}

fn write_items(context: &mut Context<'_>, items: &[Item<'_>]) -> Result {
    context.reply.write_array_header(items.len());
    items.iter().try_for_each(|item| {
        context.reply.write_bulk(item.value);
        context.check_output_size()
    })
}

#[inline]
fn push_values(context: &mut Context<'_>, arguments: &[&[u8]], end: End, may_create: bool) -> Result {
    let mut list = List::open(context, arguments[1])?;
    if may_create || list.length > 0 {
        arguments[2..].iter().try_for_each(|value| list.push_item(context, end, value))?;
        list.save_header(context);
    }
    context.reply.write_unsigned(list.length);
    Ok(())
}

pub(crate) fn execute_lpush(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    push_values(context, arguments, End::Left, true)
}

pub(crate) fn execute_rpush(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    push_values(context, arguments, End::Right, true)
}

pub(crate) fn execute_lpushx(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    push_values(context, arguments, End::Left, false)
}

pub(crate) fn execute_rpushx(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    push_values(context, arguments, End::Right, false)
}

/// Removes up to `count` items at `end` of the list in `key`. Returns `None` if the key is absent.
#[inline]
pub(super) fn pop_from_key<'k, 'a: 'k>(
    context: &mut Context<'a>,
    key: &'k [u8],
    end: End,
    count: u64,
) -> Result<Option<Items<'k>>> {
    let mut list = List::open(context, key)?;
    if list.length == 0 {
        return Ok(None);
    }
    let items = list.pop_items(context, end, count)?;
    if count > 0 {
        list.save_header(context);
    }
    Ok(Some(items))
}

#[inline]
fn pop_values(context: &mut Context<'_>, arguments: &[&[u8]], end: End) -> Result {
    match arguments[2..] {
        [] => {
            let items = pop_from_key(context, arguments[1], end, 1)?;
            context.reply.write_optional_bulk(items.map(|items| items[0].value));
        }
        [count] => match pop_from_key(context, arguments[1], end, parse_pop_count(count)?)? {
            Some(items) => write_items(context, &items)?,
            None => context.reply.write_null_array(),
        },
        _ => return fail_with(CommandError::from_arity(if end == End::Left { "lpop" } else { "rpop" })),
    }
    Ok(())
}

pub(crate) fn execute_lpop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    pop_values(context, arguments, End::Left)
}

pub(crate) fn execute_rpop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    pop_values(context, arguments, End::Right)
}

/// Pops from the first of the keys that exists, replies, and returns that key. Has no reply if none exists.
pub(super) fn pop_from_first_list<'k>(
    context: &mut Context<'_>,
    pop: &MultiPop<'k, End>,
) -> Result<Option<&'k [u8]>> {
    for key in pop.keys {
        if let Some(items) = pop_from_key(context, key, pop.end, pop.count)? {
            context.reply.write_array_header(2);
            context.reply.write_bulk(key);
            return write_items(context, &items).and(Ok(Some(key)));
        }
    }
    Ok(None)
}

pub(crate) fn execute_lmpop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    if pop_from_first_list(context, &MultiPop::parse_arguments(&arguments[1..], parse_end)?)?.is_none() {
        context.reply.write_null_array();
    }
    Ok(())
}

/// Moves one item from the list in `arguments[1]` to that in `arguments[2]`, and replies with it. Returns false,
/// without a reply, if the source is absent.
pub(super) fn move_item(context: &mut Context<'_>, arguments: &[&[u8]], ends: [End; 2]) -> Result<bool> {
    let mut list = List::open(context, arguments[1])?;
    let Some(&Item { value, .. }) = list.pop_items(context, ends[0], 1)?.first() else { return Ok(false) };
    if arguments[1] != arguments[2] {
        list.save_header(context);
        list = List::open(context, arguments[2])?;
    }
    list.push_item(context, ends[1], value)?;
    list.save_header(context);
    context.reply.write_bulk(value);
    Ok(true)
}

fn move_item_or_write_null(context: &mut Context<'_>, arguments: &[&[u8]], ends: [End; 2]) -> Result {
    if !move_item(context, arguments, ends)? {
        context.reply.write_null();
    }
    Ok(())
}

pub(crate) fn execute_lmove(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    move_item_or_write_null(context, arguments, [parse_end(arguments[3])?, parse_end(arguments[4])?])
}

pub(crate) fn execute_rpoplpush(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    move_item_or_write_null(context, arguments, [End::Right, End::Left])
}

pub(crate) fn execute_llen(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    context.write_member_count(arguments[1], crate::ObjectType::List)
}

fn find_item<'a>(list: &List<'a>, index: &[u8]) -> Result<Option<Item<'a>>> {
    let Some(index) = list.resolve_index(parse_i64(index)?) else { return Ok(None) };
    Ok(list.read_items(End::Left, index, 1)?.pop())
}

pub(crate) fn execute_lindex(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let list = List::open(context, arguments[1])?;
    let item = if list.length == 0 { None } else { find_item(&list, arguments[2])? };
    context.reply.write_optional_bulk(item.map(|item| item.value));
    Ok(())
}

pub(crate) fn execute_lset(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let list = List::open(context, arguments[1])?;
    if list.length == 0 {
        return fail_with("ERR no such key");
    }
    let item = find_item(&list, arguments[2])?.ok_or("ERR index out of range")?;
    list.put_item(context, Item { value: arguments[3], ..item });
    list.save_header(context);
    context.reply.write_ok();
    Ok(())
}

pub(crate) fn execute_lrange(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (first, last) = (parse_i64(arguments[2])?, parse_i64(arguments[3])?);
    let list = List::open(context, arguments[1])?;
    let (offset, count) = resolve_ranks(first, last, list.length);
    write_items(context, &list.read_items(End::Left, offset, count)?)
}

pub(crate) fn execute_ltrim(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (first, last) = (parse_i64(arguments[2])?, parse_i64(arguments[3])?);
    let mut list = List::open(context, arguments[1])?;
    let (offset, count) = resolve_ranks(first, last, list.length);
    if count < list.length {
        list.retain_range(context, offset, count)?;
        list.save_header(context);
    }
    context.reply.write_ok();
    Ok(())
}

pub(crate) fn execute_linsert(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let is_after = match Keyword::new(arguments[2]).as_bytes() {
        b"before" => false,
        b"after" => true,
        _ => return fail_with(SYNTAX_ERROR),
    };
    let mut list = List::open(context, arguments[1])?;
    let (mut is_found, mut index, mut previous_position) = (false, 0, 0);
    list.scan_items(End::Left, u64::MAX, |item| {
        is_found = item.value == arguments[3];
        if is_after || !is_found {
            (index, previous_position) = (index + 1, item.position);
        }
        !is_found
    })?;
    if !is_found {
        context.reply.write_integer(if list.length == 0 { 0 } else { -1 });
        return Ok(());
    }
    match index {
        0 => list.push_item(context, End::Left, arguments[4])?,
        _ if index == list.length => list.push_item(context, End::Right, arguments[4])?,
        _ => list.insert_item(context, previous_position, arguments[4])?,
    }
    list.save_header(context);
    context.reply.write_unsigned(list.length);
    Ok(())
}

/// Splits a count whose sign selects the end to start from.
fn parse_directed_count(argument: &[u8]) -> Result<(End, u64)> {
    match parse_i64(argument)? {
        i64::MIN => {
            fail_with(format!("ERR value is out of range, value must between {} and {}", -i64::MAX, i64::MAX))
        }
        count => Ok((if count < 0 { End::Right } else { End::Left }, count.unsigned_abs())),
    }
}

pub(crate) fn execute_lrem(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (end, max_count) = parse_directed_count(arguments[2])?;
    let mut list = List::open(context, arguments[1])?;
    let (mut matches, mut visited_count, mut leading_count) = (Vec::new(), 0, 0);
    list.scan_items(end, u64::MAX, |item| {
        if item.value == arguments[3] {
            leading_count += usize::from(leading_count == visited_count);
            matches.push(item);
        }
        visited_count += 1;
        max_count == 0 || (matches.len() as u64) < max_count
    })?;
    if !matches.is_empty() {
        list.remove_end_items(context, end, &matches[..leading_count])?;
        list.remove_inner_items(context, &matches[leading_count..])?;
        list.save_header(context);
    }
    context.reply.write_unsigned(matches.len() as u64);
    Ok(())
}

pub(crate) fn execute_lpos(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (mut end, mut rank, mut count, mut max_length) = (End::Left, 1, None, 0);
    for option in arguments[3..].chunks(2) {
        match (Keyword::new(option[0]).as_bytes(), &option[1..]) {
            (b"rank", [operand]) => (end, rank) = parse_directed_count(operand)?,
            (b"count", [operand]) => count = Some(parse_count(operand, 0, "ERR COUNT can't be negative")?),
            (b"maxlen", [operand]) => max_length = parse_count(operand, 0, "ERR MAXLEN can't be negative")?,
            _ => return fail_with(SYNTAX_ERROR),
        }
        if rank == 0 {
            return fail_with(
                "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list",
            );
        }
    }
    let list = List::open(context, arguments[1])?;
    let (mut indexes, mut visited_count) = (Vec::new(), 0);
    list.scan_items(end, if max_length == 0 { u64::MAX } else { max_length }, |item| {
        visited_count += 1;
        match (item.value == arguments[2], rank) {
            (false, _) => {}
            (true, 1) if end == End::Left => indexes.push(visited_count - 1),
            (true, 1) => indexes.push(list.length - visited_count),
            (true, _) => rank -= 1,
        }
        count == Some(0) || (indexes.len() as u64) < count.unwrap_or(1)
    })?;
    match count {
        Some(_) => context.reply.write_array_header(indexes.len()),
        None if indexes.is_empty() => context.reply.write_null(),
        None => {}
    }
    indexes.into_iter().for_each(|index| context.reply.write_unsigned(index));
    Ok(())
}
