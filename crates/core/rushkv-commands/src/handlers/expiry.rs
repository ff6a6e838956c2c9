//! Commands that set and report expiry deadlines.

use rushkv_types::WallTime;

use crate::arguments::{Keyword, parse_i64};
use crate::context::{Context, Environment};
use crate::error::{Result, fail_with, quote_argument};
use crate::view::{Header, Key};

/// The meaning of a time in an argument or a reply.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct TimeFormat {
    unit_ms: i64,
    is_relative: bool,
}

impl TimeFormat {
    pub(super) const SECONDS: Self = Self { unit_ms: 1000, is_relative: true };
    pub(super) const MILLISECONDS: Self = Self { unit_ms: 1, is_relative: true };
    pub(super) const UNIX_SECONDS: Self = Self { unit_ms: 1000, is_relative: false };
    pub(super) const UNIX_MILLISECONDS: Self = Self { unit_ms: 1, is_relative: false };

    #[inline]
    pub(super) fn from_keyword(keyword: &[u8]) -> Option<Self> {
        match keyword {
            b"ex" => Some(Self::SECONDS),
            b"px" => Some(Self::MILLISECONDS),
            b"exat" => Some(Self::UNIX_SECONDS),
            b"pxat" => Some(Self::UNIX_MILLISECONDS),
            _ => None,
        }
    }

    /// Returns the deadline that `amount` denotes, or `None` if it overflows. A TTL of 0 or less has already ended.
    #[inline]
    pub(super) fn compute_deadline(self, amount: i64, environment: &Environment) -> Option<i64> {
        self.add_origin(amount, self.get_origin(environment))
    }

    #[inline]
    fn add_origin(self, amount: i64, origin: WallTime) -> Option<i64> {
        amount.checked_mul(self.unit_ms)?.checked_add_unsigned(if amount > 0 { origin } else { 0 })
    }

    #[inline]
    fn get_origin(self, environment: &Environment) -> WallTime {
        if self.is_relative { environment.get_ttl_origin() } else { 0 }
    }

    /// Fails if `amount` is a TTL that is too short for the doubt about the time.
    #[inline]
    pub(super) fn require_precise_deadline(self, amount: i64, environment: &Environment) -> Result {
        match self.is_relative && amount > 0 {
            true => environment.require_precise_ttl(amount.saturating_mul(self.unit_ms).unsigned_abs()),
            false => Ok(()),
        }
    }

    /// Returns the result of the monotonic function `compute` for the origin of this format, unless that is doubtful.
    fn compute_exact_result<T: PartialEq>(
        self,
        environment: &Environment,
        compute: impl Fn(WallTime) -> T,
    ) -> Result<T> {
        if self.is_relative { environment.compute_exact_result(compute) } else { Ok(compute(0)) }
    }
}

pub(super) fn describe_invalid_time(command_name: &str) -> String {
    format!("ERR invalid expire time in '{command_name}' command")
}

/// Changes the deadline of `key`. A deadline that has passed deletes it.
pub(super) fn set_deadline(
    context: &mut Context<'_>,
    key: &[u8],
    header: Header<'_>,
    expires_at: Option<WallTime>,
) -> Result {
    let header = Header { expires_at, ..header };
    if header.is_expired(context.environment.now) {
        return context.delete_key(key, Some(header));
    }
    context.put_header(Key::from_user(key), header);
    if header.object_type.is_queue() { context.record_queue_deadline(key, expires_at) } else { Ok(()) }
}

/// The options `NX`, `XX`, `GT` and `LT`.
#[derive(Clone, Copy)]
pub(super) struct ExpiryCondition {
    if_persistent: bool,
    if_volatile: bool,
    if_later: bool,
    if_earlier: bool,
}

impl ExpiryCondition {
    #[inline]
    pub(super) fn parse_options(options: &[&[u8]]) -> Result<Self> {
        let (mut if_persistent, mut if_volatile, mut if_later, mut if_earlier) = (false, false, false, false);
        for option in options {
            match Keyword::new(option).as_bytes() {
                b"nx" => if_persistent = true,
                b"xx" => if_volatile = true,
                b"gt" => if_later = true,
                b"lt" => if_earlier = true,
                _ => return fail_with(format!("ERR Unsupported option {}", quote_argument(option))),
            }
        }
        if if_persistent && (if_volatile || if_later || if_earlier) {
            return fail_with("ERR NX and XX, GT or LT options at the same time are not compatible");
        }
        if if_later && if_earlier {
            return fail_with("ERR GT and LT options at the same time are not compatible");
        }
        Ok(Self { if_persistent, if_volatile, if_later, if_earlier })
    }

    /// Returns whether the time `amount` in `format` may replace the deadline `current`.
    #[inline]
    pub(super) fn is_satisfied(
        self,
        current: Option<WallTime>,
        (format, amount): (TimeFormat, i64),
        environment: &Environment,
    ) -> Result<bool> {
        let Self { if_persistent, if_volatile, if_later, if_earlier } = self;
        let Some(current) = current else { return Ok(!if_volatile && !if_later) };
        format.compute_exact_result(environment, |origin| {
            let deadline =
                format.add_origin(amount, origin).map_or(WallTime::MAX, |time| time.max(0) as WallTime);
            !if_persistent && (!if_later || deadline > current) && (!if_earlier || deadline < current)
        })
    }
}

fn expire_key(
    context: &mut Context<'_>,
    arguments: &[&[u8]],
    format: TimeFormat,
    command_name: &str,
) -> Result {
    let condition = ExpiryCondition::parse_options(&arguments[3..])?;
    let amount = parse_i64(arguments[2])?;
    let deadline = format.compute_deadline(amount, &context.environment);
    let deadline = deadline.ok_or_else(|| describe_invalid_time(command_name))?.max(0) as WallTime;
    let header = context.get_header(arguments[1])?;
    let is_permitted = condition.is_satisfied(
        header.and_then(|header| header.expires_at),
        (format, amount),
        &context.environment,
    )?;
    let header = header.filter(|_| is_permitted);
    if let Some(header) = header {
        format.require_precise_deadline(amount, &context.environment)?;
        set_deadline(context, arguments[1], header, Some(deadline))?;
    }
    context.reply.write_integer(header.is_some().into());
    Ok(())
}

pub(crate) fn execute_expire(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    expire_key(context, arguments, TimeFormat::SECONDS, "expire")
}

pub(crate) fn execute_pexpire(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    expire_key(context, arguments, TimeFormat::MILLISECONDS, "pexpire")
}

pub(crate) fn execute_expireat(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    expire_key(context, arguments, TimeFormat::UNIX_SECONDS, "expireat")
}

pub(crate) fn execute_pexpireat(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    expire_key(context, arguments, TimeFormat::UNIX_MILLISECONDS, "pexpireat")
}

pub(crate) fn execute_persist(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let header = context.get_header(arguments[1])?.filter(|header| header.expires_at.is_some());
    if let Some(header) = header {
        set_deadline(context, arguments[1], header, None)?;
    }
    context.reply.write_integer(header.is_some().into());
    Ok(())
}

fn write_key_deadline(context: &mut Context<'_>, key: &[u8], format: TimeFormat) -> Result {
    write_deadline(context, context.get_header(key)?.map(|header| header.expires_at), format)
}

/// Replies with `deadline`, which is `None` if its key or field is absent.
pub(super) fn write_deadline(
    context: &mut Context<'_>,
    deadline: Option<Option<WallTime>>,
    format: TimeFormat,
) -> Result {
    match deadline {
        None => context.reply.write_integer(-2),
        Some(None) => context.reply.write_integer(-1),
        Some(Some(deadline)) => {
            let unit_ms = format.unit_ms.unsigned_abs();
            let compute_amount =
                |origin| deadline.saturating_sub(origin).saturating_add(unit_ms / 2) / unit_ms;
            let environment = &context.environment;
            // A TTL that is far from the doubt is reported as its lower bound.
            let amount = format.compute_exact_result(environment, compute_amount).or_else(|_| {
                let origin = environment.get_ttl_origin();
                environment
                    .require_precise_ttl(deadline.saturating_sub(origin))
                    .map(|()| compute_amount(origin))
            })?;
            context.reply.write_unsigned(amount);
        }
    }
    Ok(())
}

pub(crate) fn execute_ttl(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_key_deadline(context, arguments[1], TimeFormat::SECONDS)
}

pub(crate) fn execute_pttl(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_key_deadline(context, arguments[1], TimeFormat::MILLISECONDS)
}

pub(crate) fn execute_expiretime(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_key_deadline(context, arguments[1], TimeFormat::UNIX_SECONDS)
}

pub(crate) fn execute_pexpiretime(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    write_key_deadline(context, arguments[1], TimeFormat::UNIX_MILLISECONDS)
}
