//! Commands that transfer pending entries to another consumer.

use rushkv_rdb::{Delivery, StreamId};
use rushkv_resp::parse_integer;
use rushkv_types::WallTime;

use super::{collect_lookups, parse_id, parse_start, require_group, save_group, write_entries, write_id};
use crate::arguments::Keyword;
use crate::context::{Context, Environment};
use crate::error::{Result, SYNTAX_ERROR, fail_with, quote_argument};
use crate::stream::group::Group;
use crate::stream::layout::PendingEntry;
use crate::stream::{Entry, Stream};

/// `XAUTOCLAIM` examines at most this many pending entries for each one of its `COUNT`.
const ATTEMPTS_PER_CLAIM: u64 = 10;

/// The options and the results of one command.
#[derive(Default)]
struct Claim<'a> {
    consumer: &'a [u8],
    now: WallTime,
    min_idle_ms: u64,
    delivered_at: WallTime,
    delivery_count: Option<u64>,
    is_forced: bool,
    has_only_ids: bool,
    claimed_entries: Vec<Entry<'a>>,
    /// The pending entries that were removed because the stream no longer has them.
    deleted_ids: Vec<StreamId>,
}

fn parse_operand(argument: &[u8], subject: &str, command_name: &str) -> Result<i64> {
    parse_integer(argument).ok_or_else(|| format!("ERR Invalid {subject} argument for {command_name}").into())
}

impl<'a> Claim<'a> {
    fn new(arguments: &[&'a [u8]], command_name: &str, environment: &Environment) -> Result<Self> {
        let min_idle_ms = parse_operand(arguments[4], "min-idle-time", command_name)?.max(0) as u64;
        let now = environment.get_timestamp()?;
        Ok(Self { consumer: arguments[3], now, min_idle_ms, delivered_at: now, ..Self::default() })
    }

    fn claim_entry(&mut self, stream: &Stream<'a>, group: &mut Group<'a>, id: StreamId) -> Result {
        let (entry, value) = (group.get_pending_entry(stream, id), stream.get_entry(id));
        let (previous_count, value) = match (entry?.map(|entry| entry.delivery), value?) {
            (Some(_), None) => {
                self.deleted_ids.push(id);
                return group.set_pending_entry(stream, id, None).map(drop);
            }
            (Some(delivery), Some(value))
                if self.now.saturating_sub(delivery.delivered_at) >= self.min_idle_ms =>
            {
                (delivery.delivery_count, value)
            }
            (None, Some(value)) if self.is_forced => (1, value),
            _ => return Ok(()),
        };
        let next_count = (previous_count + u64::from(!self.has_only_ids)).min(i64::MAX as u64);
        let delivery = Delivery {
            delivered_at: self.delivered_at,
            delivery_count: self.delivery_count.unwrap_or(next_count),
        };
        group.record_attempt(stream, self.consumer, self.now, true)?;
        self.claimed_entries.push((id, value));
        group
            .set_pending_entry(stream, id, Some(PendingEntry { consumer: self.consumer, delivery }))
            .map(drop)
    }

    fn write_claimed_entries(&self, context: &mut Context<'_>) -> Result {
        if !self.has_only_ids {
            return write_entries(context, &self.claimed_entries);
        }
        context.reply.write_array_header(self.claimed_entries.len());
        self.claimed_entries.iter().for_each(|&(id, _)| write_id(&mut context.reply, id));
        Ok(())
    }
}

pub(crate) fn execute_xclaim(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let (stream, mut group) = require_group(context, arguments[1], arguments[2], "")?;
    let (mut claim, mut last_id) = (Claim::new(arguments, "XCLAIM", &context.environment)?, StreamId::ZERO);
    let ids: Vec<_> = arguments[5..].iter().map_while(|argument| parse_id(argument).ok()).collect();
    let (mut options, mut delivered_at) = (&arguments[5 + ids.len()..], None);
    while let Some(option) = options.split_off_first() {
        let keyword = Keyword::new(option);
        let has_operand = !matches!(keyword.as_bytes(), b"force" | b"justid");
        match (keyword.as_bytes(), if has_operand { options.split_off_first() } else { None }) {
            (b"force", _) => claim.is_forced = true,
            (b"justid", _) => claim.has_only_ids = true,
            (b"idle", Some(time)) => {
                delivered_at = (claim.now as i64).checked_sub(parse_operand(time, "IDLE option", "XCLAIM")?)
            }
            (b"time", Some(time)) => delivered_at = Some(parse_operand(time, "TIME option", "XCLAIM")?),
            (b"retrycount", Some(count)) => {
                claim.delivery_count = parse_operand(count, "RETRYCOUNT option", "XCLAIM")?.try_into().ok()
            }
            (b"lastid", Some(id)) => last_id = parse_id(id)?,
            _ => return fail_with(format!("ERR Unrecognized XCLAIM option '{}'", quote_argument(option))),
        }
    }
    claim.delivered_at =
        delivered_at.and_then(|time| u64::try_from(time).ok()).map_or(claim.now, |time| time.min(claim.now));
    group.state.position.last_id = group.state.position.last_id.max(last_id);
    group.record_attempt(&stream, claim.consumer, claim.now, false)?;
    collect_lookups(ids.into_iter().map(|id| claim.claim_entry(&stream, &mut group, id)))?;
    claim.write_claimed_entries(context)?;
    save_group(context, stream, group)
}

pub(crate) fn execute_xautoclaim(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let mut claim = Claim::new(arguments, "XAUTOCLAIM", &context.environment)?;
    let (start, mut options, mut count) = (parse_start(arguments[5])?, &arguments[6..], 100);
    while let Some(option) = options.split_off_first() {
        match (Keyword::new(option).as_bytes(), options) {
            (b"count", [operand, rest @ ..]) => {
                let operand = parse_integer(operand).filter(|count| (1..=i64::MAX / 16).contains(count));
                (count, options) = (operand.ok_or("ERR COUNT must be > 0")? as u64, rest);
            }
            (b"justid", _) => claim.has_only_ids = true,
            _ => return fail_with(SYNTAX_ERROR),
        }
    }
    let (mut stream, mut group) = require_group(context, arguments[1], arguments[2], "")?;
    group.record_attempt(&stream, claim.consumer, claim.now, false)?;
    let attempt_count = count * ATTEMPTS_PER_CLAIM;
    let pending_entries =
        group.read_pending_entries(&stream, start..=StreamId::MAX, false, attempt_count + 1)?;
    let (mut next_id, mut first_failure, mut failure_count) = (StreamId::ZERO, None, 0);
    for (index, &(id, _)) in pending_entries.iter().enumerate() {
        let result_count = claim.claimed_entries.len() + claim.deleted_ids.len() + failure_count;
        if index as u64 == attempt_count || result_count as u64 >= count {
            next_id = id;
            break;
        }
        // The later misses share a round of loads with the first.
        if let Err(failure) = claim.claim_entry(&stream, &mut group, id) {
            first_failure.get_or_insert(failure);
            failure_count += 1;
        }
        group.limit_changed_entries(context, &mut stream)?;
    }
    first_failure.map_or(Ok(()), Err)?;
    context.reply.write_array_header(3);
    write_id(&mut context.reply, next_id);
    claim.write_claimed_entries(context)?;
    context.reply.write_array_header(claim.deleted_ids.len());
    claim.deleted_ids.iter().for_each(|&id| write_id(&mut context.reply, id));
    save_group(context, stream, group)
}
