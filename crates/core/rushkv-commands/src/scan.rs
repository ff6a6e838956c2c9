//! The options of the `SCAN` family, and the scan of one collection.

use rushkv_resp::parse_integer;

use crate::arguments::Keyword;
use crate::collection::Member;
use crate::context::Context;
use crate::error::{CommandError, NOT_AN_INTEGER, Result, SYNTAX_ERROR, quote_argument};
use crate::glob::match_glob_until;
use crate::view::ObjectType;

/// `COUNT` is a hint. Larger values are reduced to this, which bounds the work of one call.
const MAX_SCAN_COUNT: usize = 10_000;
/// The worst case of a match is the product of the two lengths, and typical patterns stay far below it.
const GLOB_STEPS_PER_WORK_UNIT: u64 = 128;

/// The arguments of `SCAN`, `HSCAN`, `SSCAN` or `ZSCAN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanOptions<'a> {
    /// The position to resume from. It is 0 at the start.
    pub cursor: u64,
    /// The number of keys or members to examine, from 1 to 10,000.
    pub count: usize,
    /// The pattern that names must match.
    pub pattern: Option<&'a [u8]>,
    /// The name of the type that keys must have.
    pub type_name: Option<&'a [u8]>,
    omits_values: bool,
}

impl<'a> ScanOptions<'a> {
    /// Parses the arguments of `SCAN`, including the command name.
    pub fn parse_key_scan(arguments: &[&'a [u8]]) -> std::result::Result<Self, CommandError> {
        let cursor = parse_cursor(arguments.get(1).copied().unwrap_or_default())?;
        Self::parse_options(cursor, &arguments[2..], None)
    }

    /// Returns true if a key of `object_type` passes the `TYPE` filter.
    pub fn matches_type(&self, object_type: ObjectType) -> bool {
        self.type_name
            .is_none_or(|type_name| type_name.eq_ignore_ascii_case(object_type.get_name().as_bytes()))
    }

    fn parse_options(
        cursor: u64,
        mut arguments: &[&'a [u8]],
        collection_type: Option<ObjectType>,
    ) -> std::result::Result<Self, CommandError> {
        let mut options = Self { cursor, count: 10, pattern: None, type_name: None, omits_values: false };
        while let Some(option) = arguments.split_off_first() {
            let keyword = Keyword::new(option);
            match (keyword.as_bytes(), collection_type) {
                (b"novalues", Some(ObjectType::Hash)) | (b"noscores", Some(ObjectType::SortedSet)) => {
                    options.omits_values = true
                }
                (b"novalues", _) => return Err("ERR NOVALUES option can only be used in HSCAN".into()),
                (b"noscores", _) => return Err("ERR NOSCORES option can only be used in ZSCAN".into()),
                (b"match", _) => options.pattern = Some(arguments.split_off_first().ok_or(SYNTAX_ERROR)?),
                (b"count", _) => match parse_integer(arguments.split_off_first().ok_or(SYNTAX_ERROR)?) {
                    None => return Err(NOT_AN_INTEGER.into()),
                    Some(..1) => return Err(SYNTAX_ERROR.into()),
                    Some(count) => options.count = (count as usize).min(MAX_SCAN_COUNT),
                },
                (b"type", None) => {
                    let type_name = arguments.split_off_first().ok_or(SYNTAX_ERROR)?;
                    if !matches!(
                        Keyword::new(type_name).as_bytes(),
                        b"string" | b"hash" | b"set" | b"zset" | b"list" | b"stream"
                    ) {
                        return Err(format!("ERR unknown type name '{}'", quote_argument(type_name)).into());
                    }
                    options.type_name = Some(type_name);
                }
                _ => return Err(SYNTAX_ERROR.into()),
            }
        }
        Ok(options)
    }
}

fn parse_cursor(argument: &[u8]) -> std::result::Result<u64, CommandError> {
    Ok(str::from_utf8(argument).ok().and_then(|text| text.parse().ok()).ok_or("ERR invalid cursor")?)
}

/// Executes `HSCAN`, `SSCAN` or `ZSCAN`. The cursor is the member hash to resume from. A page ends only between
/// different hashes, so a member that exists throughout is returned exactly once.
pub(crate) fn scan_collection(
    context: &mut Context<'_>,
    arguments: &[&[u8]],
    object_type: ObjectType,
) -> Result {
    /// Like Valkey, return a small collection in one page.
    const SINGLE_PAGE_MEMBERS: u64 = 128;

    let cursor = parse_cursor(arguments[2])?;
    let collection = context.open_collection(arguments[1], object_type)?;
    let option_arguments = if collection.member_count == 0 { &[] } else { &arguments[3..] };
    let options = ScanOptions::parse_options(cursor, option_arguments, Some(object_type))?;
    let page_size = if collection.member_count <= SINGLE_PAGE_MEMBERS {
        SINGLE_PAGE_MEMBERS
    } else {
        options.count as u64
    };
    let mut members: Vec<Member<'_>> = Vec::new();
    let mut next_cursor = 0;
    if let Ok(start_hash) = u32::try_from(cursor) {
        let mut limit = page_size + 1;
        loop {
            members = collection.read_members(start_hash, limit)?;
            let Some(last_hash) = members.get(limit as usize - 1).map(|member| member.hash) else { break };
            members.retain(|member| member.hash < last_hash);
            if !members.is_empty() {
                next_cursor = last_hash;
                break;
            }
            limit *= 2;
        }
    }
    if let Some(pattern) = options.pattern {
        let name_bytes: u64 = members.iter().map(|member| member.name.len() as u64).sum();
        context.view.charge_work(name_bytes * pattern.len() as u64 / GLOB_STEPS_PER_WORK_UNIT)?;
        members
            .retain(|member| match_glob_until(pattern, member.name, || context.view.charge_work(0).is_err()));
        // A cancelled match has dropped members.
        context.view.charge_work(0)?;
    }

    let has_values = object_type != ObjectType::Set && !options.omits_values;
    context.reply.write_array_header(2);
    context.reply.write_bulk(itoa::Buffer::new().format(next_cursor));
    context.reply.write_array_header(members.len() * if has_values { 2 } else { 1 });
    for member in members {
        context.reply.write_bulk(member.name);
        match object_type {
            ObjectType::SortedSet if has_values => {
                context.reply.write_bulk(rushkv_resp::format_double(member.get_score()))
            }
            ObjectType::Hash if has_values => context.reply.write_bulk(member.value),
            _ => {}
        }
        context.check_output_size()?;
    }
    Ok(())
}
