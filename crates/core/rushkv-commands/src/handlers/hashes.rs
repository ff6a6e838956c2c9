//! Hash commands.

use rushkv_resp::parse_integer;

use crate::arguments::{ArgumentMap, parse_i64};
use crate::collection::Collection;
use crate::context::Context;
use crate::decimal::Decimal;
use crate::error::{CommandError, Failure, INTEGER_OVERFLOW, NOT_A_FLOAT, Result, fail_with};
use crate::field_deadlines::{ExpiringHash, Field};
use crate::scan::scan_collection;
use crate::view::ObjectType::Hash;
use crate::view::{Header, Key};

impl<'a> Context<'a> {
    /// Opens the hash `key` for a command whose result depends only on the fields `names`. Other fields may have a
    /// doubtful deadline, or remain from a purge of this request that has reached its limit.
    #[inline]
    fn open_hash_fields<'k>(
        &self,
        key: &'k [u8],
        names: impl Iterator<Item = &'k [u8]> + Clone,
    ) -> Result<Collection<'k>>
    where
        'a: 'k,
    {
        match self.open_collection(key, Hash) {
            Err(failure @ (Failure::DoubtfulTime | Failure::ExpiredKey)) => {
                self.open_unexpired_fields(key, names, failure)
            }
            result => result,
        }
    }

    /// Opens the hash `key`, for which [`Self::get_header`] has returned `failure`, if neither it nor one of `names` may have expired.
    #[cold]
    fn open_unexpired_fields<'k>(
        &self,
        key: &'k [u8],
        names: impl Iterator<Item = &'k [u8]> + Clone,
        failure: Failure,
    ) -> Result<Collection<'k>>
    where
        'a: 'k,
    {
        let Some(header) = self.view.get_header(Key::from_user(key))? else { return Err(failure) };
        let is_purged = header.version == self.environment.get_write_version();
        let needs_purge = matches!(failure, Failure::ExpiredKey) && !is_purged;
        if needs_purge
            || header.get_field_deadlines().is_none()
            || header.is_hash_without_members()
            || self.environment.has_passed(header.get_deadline())?
        {
            return Err(failure);
        }
        let Header { member_count, expires_at, value: header_value, .. } = header;
        let hash = Collection {
            view: self.view,
            key: Key::from_user(key),
            object_type: Hash,
            member_count,
            expires_at,
            header_value,
        };
        let mut fields = ExpiringHash::new(hash);
        fields.load_fields(names.clone())?;
        for name in names {
            if self.environment.has_passed(fields.load_field(name)?.and_then(|field| field.deadline))? {
                return Err(failure);
            }
        }
        Ok(hash)
    }
}

/// Opens the hash in argument 1, and reads the field in argument 2.
#[inline]
fn read_field<'a, 'c: 'a>(
    context: &Context<'c>,
    arguments: &[&'a [u8]],
) -> Result<(Collection<'a>, Option<&'a [u8]>)> {
    let hash = context.open_hash_fields(arguments[1], std::iter::once(arguments[2]))?;
    Ok((hash, hash.get_value(arguments[2])?))
}

fn save_field(context: &mut Context<'_>, hash: &Collection<'_>, field: &[u8], value: &[u8], is_new: bool) {
    context.put_member(hash.key, field, value);
    context.save_collection(hash, hash.member_count + u64::from(is_new));
}

pub(crate) fn execute_hget(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (_, value) = read_field(context, arguments)?;
    context.reply.write_optional_bulk(value);
    Ok(())
}

pub(crate) fn execute_hmget(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let hash = context.open_hash_fields(arguments[1], arguments[2..].iter().copied())?;
    context.reply.write_array_header(arguments.len() - 2);
    for field in &arguments[2..] {
        context.reply.write_optional_bulk(hash.get_value(field)?);
        context.check_output_size()?;
    }
    Ok(())
}

pub(crate) fn execute_hexists(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (_, value) = read_field(context, arguments)?;
    context.reply.write_integer(value.is_some().into());
    Ok(())
}

pub(crate) fn execute_hstrlen(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (_, value) = read_field(context, arguments)?;
    context.reply.write_unsigned(value.map_or(0, |value| value.len() as u64));
    Ok(())
}

pub(crate) fn execute_hlen(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    context.write_member_count(arguments[1], Hash)
}

pub(crate) fn execute_hgetall(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let hash = context.open_collection(arguments[1], Hash)?;
    context.reply.write_map_header(hash.member_count as usize);
    hash.visit_members(|field| {
        context.reply.write_bulk(field.name);
        context.reply.write_bulk(field.value);
        context.check_output_size()
    })
}

fn write_column(context: &mut Context<'_>, key: &[u8], is_values: bool) -> Result {
    let hash = context.open_collection(key, Hash)?;
    context.reply.write_array_header(hash.member_count as usize);
    hash.visit_members(|field| {
        context.reply.write_bulk(if is_values { field.value } else { field.name });
        context.check_output_size()
    })
}

pub(crate) fn execute_hkeys(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_column(context, arguments[1], false)
}

pub(crate) fn execute_hvals(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_column(context, arguments[1], true)
}

/// Sets the fields, and returns the number of new ones.
#[inline]
fn set_fields(context: &mut Context<'_>, arguments: &[&[u8]], command_name: &str) -> Result<u64> {
    let (pairs, []) = arguments[2..].as_chunks() else {
        return fail_with(CommandError::from_arity(command_name));
    };
    let hash = context.open_hash_fields(arguments[1], pairs.iter().map(|&[name, _]| name))?;
    if !hash.header_value.is_empty() {
        let fields = pairs.iter().map(|&[name, value]| (name, Some(Field { value, deadline: None })));
        return replace_expiring_fields(context, hash, fields).map(|[added_count, _]| added_count);
    }
    let mut added_fields = ArgumentMap::new();
    let mut added_count = 0;
    for &[field, value] in pairs {
        added_count += u64::from(hash.get_value(field)?.is_none() && added_fields.insert_value(field, ()));
        context.put_member(hash.key, field, value);
    }
    context.save_collection(&hash, hash.member_count + added_count);
    Ok(added_count)
}

pub(crate) fn execute_hset(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let added_count = set_fields(context, arguments, "hset")?;
    context.reply.write_unsigned(added_count);
    Ok(())
}

pub(crate) fn execute_hmset(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    set_fields(context, arguments, "hmset")?;
    context.reply.write_ok();
    Ok(())
}

pub(crate) fn execute_hsetnx(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (hash, old_value) = read_field(context, arguments)?;
    if old_value.is_none() {
        save_field(context, &hash, arguments[2], arguments[3], true);
    }
    context.reply.write_integer(old_value.is_none().into());
    Ok(())
}

pub(crate) fn execute_hdel(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let hash = context.open_hash_fields(arguments[1], arguments[2..].iter().copied())?;
    if hash.header_value.is_empty() {
        return context.remove_members(arguments, Hash);
    }
    let [_, removed_count] =
        replace_expiring_fields(context, hash, arguments[2..].iter().map(|&name| (name, None)))?;
    context.reply.write_unsigned(removed_count);
    Ok(())
}

/// Sets or deletes `fields` of a hash that has deadlines. Returns how many were absent, and how many were present.
#[cold]
fn replace_expiring_fields<'a>(
    context: &mut Context<'_>,
    hash: Collection<'a>,
    fields: impl Iterator<Item = (&'a [u8], Option<Field<'a>>)> + Clone,
) -> Result<[u64; 2]> {
    let (mut hash, mut counts, mut is_written) = (ExpiringHash::new(hash), [0; 2], false);
    hash.load_fields(fields.clone().map(|(name, _)| name))?;
    for (name, field) in fields {
        counts[usize::from(std::mem::replace(hash.load_field(name)?, field).is_some())] += 1;
        is_written |= field.is_some();
    }
    hash.save_changes(context, is_written).map(|()| counts)
}

pub(crate) fn execute_hincrby(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let increment = parse_i64(arguments[3])?;
    let (hash, old_value) = read_field(context, arguments)?;
    let old_number = old_value.map_or(Some(0), parse_integer).ok_or("ERR hash value is not an integer")?;
    let new_number = old_number.checked_add(increment).ok_or(INTEGER_OVERFLOW)?;
    save_field(
        context,
        &hash,
        arguments[2],
        itoa::Buffer::new().format(new_number).as_bytes(),
        old_value.is_none(),
    );
    context.reply.write_integer(new_number);
    Ok(())
}

pub(crate) fn execute_hincrbyfloat(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let increment = Decimal::parse_text(arguments[3]).ok_or(NOT_A_FLOAT)?;
    if !increment.is_finite() {
        return fail_with("ERR value is NaN or Infinity");
    }
    let (hash, old_value) = read_field(context, arguments)?;
    let old_number =
        old_value.map(|text| Decimal::parse_text(text).ok_or("ERR hash value is not a float")).transpose()?;
    let new_value = increment.format_sum(old_number)?;
    save_field(context, &hash, arguments[2], new_value.as_bytes(), old_value.is_none());
    context.reply.write_bulk(new_value);
    Ok(())
}

pub(crate) fn execute_hscan(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    scan_collection(context, arguments, Hash)
}
