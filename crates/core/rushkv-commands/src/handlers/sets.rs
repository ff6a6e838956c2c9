//! Commands on the members of one set.

use crate::arguments::ArgumentMap;
use crate::context::Context;
use crate::error::Result;
use crate::scan::scan_collection;
use crate::view::ObjectType::Set;

pub(crate) fn execute_sadd(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let set = context.open_collection(arguments[1], Set)?;
    let mut added_members = ArgumentMap::new();
    let mut added_count = 0;
    for &member in &arguments[2..] {
        if set.get_value(member)?.is_none() && added_members.insert_value(member, ()) {
            context.put_member(set.key, member, &[]);
            added_count += 1;
        }
    }
    if added_count > 0 {
        context.save_collection(&set, set.member_count + added_count);
    }
    context.reply.write_unsigned(added_count);
    Ok(())
}

pub(crate) fn execute_srem(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    context.remove_members(arguments, Set)
}

pub(crate) fn execute_scard(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    context.write_member_count(arguments[1], Set)
}

pub(crate) fn execute_sismember(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let set = context.open_collection(arguments[1], Set)?;
    for member in &arguments[2..] {
        context.reply.write_integer(set.get_value(member)?.is_some().into());
    }
    Ok(())
}

pub(crate) fn execute_smismember(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    context.reply.write_array_header(arguments.len() - 2);
    execute_sismember(context, arguments)
}

pub(crate) fn execute_smembers(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let set = context.open_collection(arguments[1], Set)?;
    context.reply.write_set_header(set.member_count as usize);
    set.visit_members(|member| {
        context.reply.write_bulk(member.name);
        context.check_output_size()
    })
}

pub(crate) fn execute_smove(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let member = arguments[3];
    let source = context.open_collection(arguments[1], Set)?;
    if source.member_count == 0 {
        context.reply.write_integer(0);
        return Ok(());
    }
    let destination = context.open_collection(arguments[2], Set)?;
    let is_member = source.get_value(member)?.is_some();
    if is_member && source.key != destination.key {
        context.delete_member(&source, (member, 1.0));
        context.save_removals(&source, 1)?;
        if destination.get_value(member)?.is_none() {
            context.put_member(destination.key, member, &[]);
            context.save_collection(&destination, destination.member_count + 1);
        }
    }
    context.reply.write_integer(is_member.into());
    Ok(())
}

pub(crate) fn execute_sscan(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    scan_collection(context, arguments, Set)
}
