//! Commands on the bits of a string. Bit 0 is the highest bit of the first byte.

use std::ops::RangeInclusive;

use rushkv_resp::parse_integer;

use super::strings::{charge_string_work, copy_padded_value, get_string, replace_value, update_value};
use crate::arguments::{Keyword, parse_i64};
use crate::context::Context;
use crate::error::{Result, SYNTAX_ERROR, fail_with, refuse_with};
use crate::unsupported::MAX_REDIS_VALUE_BYTES;

/// Parses the offset of a bit. With a `field_width`, `#N` is that of the Nth field.
fn parse_offset(argument: &[u8], field_width: Option<u32>) -> Result<usize> {
    let offset = match (argument, field_width) {
        ([b'#', index @ ..], Some(width)) => {
            parse_integer(index).and_then(|index| index.checked_mul(width.into()))
        }
        _ => parse_integer(argument),
    };
    let offset = offset
        .and_then(|offset| usize::try_from(offset).ok())
        .filter(|offset| offset / 8 < MAX_REDIS_VALUE_BYTES);
    Ok(offset.ok_or("ERR bit offset is not an integer or out of range")?)
}

fn get_bit(value: &[u8], offset: usize) -> bool {
    value.get(offset / 8).is_some_and(|byte| byte & 0x80 >> (offset % 8) != 0)
}

fn set_bit(value: &mut [u8], offset: usize, is_set: bool) {
    let mask = 0x80 >> (offset % 8);
    value[offset / 8] = if is_set { value[offset / 8] | mask } else { value[offset / 8] & !mask };
}

pub(crate) fn execute_getbit(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let offset = parse_offset(arguments[2], None)?;
    let is_set = get_string(context, arguments[1])?.is_some_and(|header| get_bit(header.value, offset));
    context.reply.write_integer(is_set.into());
    Ok(())
}

pub(crate) fn execute_setbit(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let offset = parse_offset(arguments[2], None)?;
    let Some(bit @ (0 | 1)) = parse_integer(arguments[3]) else {
        return fail_with("ERR bit is not an integer or out of range");
    };
    let header = get_string(context, arguments[1])?;
    let old_value = header.map_or(&[][..], |header| header.value);
    let old_bit = i64::from(get_bit(old_value, offset));
    if old_bit != bit || offset / 8 >= old_value.len() {
        let mut value = copy_padded_value(context, header, offset / 8 + 1)?;
        set_bit(&mut value, offset, bit == 1);
        update_value(context, arguments[1], header, &value);
    }
    context.reply.write_integer(old_bit);
    Ok(())
}

/// The operands `[start [end [BYTE | BIT]]]`.
struct BitRange {
    start: i64,
    end: Option<i64>,
    bits_per_unit: i64,
}

impl BitRange {
    fn parse_operands(operands: &[&[u8]]) -> Result<Self> {
        if operands.len() > 3 {
            return fail_with(SYNTAX_ERROR);
        }
        let start = operands.first().map_or(Ok(0), |start| parse_i64(start))?;
        let bits_per_unit =
            match operands.get(2).map(|unit| Keyword::new(unit)).as_ref().map(Keyword::as_bytes) {
                None | Some(b"byte") => 8,
                Some(b"bit") => 1,
                _ => return fail_with(SYNTAX_ERROR),
            };
        Ok(Self { start, end: operands.get(1).map(|end| parse_i64(end)).transpose()?, bits_per_unit })
    }

    /// Returns the offsets of the selected bits of `value`, unless there are none.
    fn select_offsets(&self, value: &[u8]) -> Option<RangeInclusive<usize>> {
        let unit_count = value.len() as i64 * 8 / self.bits_per_unit;
        let resolve_index = |index: i64| if index < 0 { (index + unit_count).max(0) } else { index };
        let (start, end) =
            (resolve_index(self.start), resolve_index(self.end.unwrap_or(-1)).min(unit_count - 1));
        (start <= end)
            .then(|| (start * self.bits_per_unit) as usize..=((end + 1) * self.bits_per_unit - 1) as usize)
    }
}

/// Divides `offsets` into those before the whole bytes, the indexes of those bytes, and the offsets after them.
fn split_offsets(offsets: RangeInclusive<usize>) -> [std::ops::Range<usize>; 3] {
    let (start, end) = (*offsets.start(), offsets.end() + 1);
    let head_end = start.next_multiple_of(8).min(end);
    let tail_start = (end - end % 8).max(head_end);
    [start..head_end, head_end / 8..tail_start / 8, tail_start..end]
}

pub(crate) fn execute_bitcount(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let range = BitRange::parse_operands(&arguments[2..])?;
    let value = get_string(context, arguments[1])?.map_or(&[][..], |header| header.value);
    let is_inverted = range.end.is_some_and(|end| range.start < 0 && end < range.start);
    let mut count = 0;
    if let Some([head, bytes, tail]) = range.select_offsets(value).filter(|_| !is_inverted).map(split_offsets)
    {
        charge_string_work(context, bytes.len())?;
        let (words, rest) = value[bytes].as_chunks();
        count = head.chain(tail).filter(|&offset| get_bit(value, offset)).count() as u32
            + words.iter().map(|&word| u64::from_ne_bytes(word).count_ones()).sum::<u32>()
            + rest.iter().map(|byte| byte.count_ones()).sum::<u32>();
    }
    context.reply.write_unsigned(count.into());
    Ok(())
}

pub(crate) fn execute_bitpos(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    let is_set = match parse_i64(arguments[2])? {
        bit @ (0 | 1) => bit == 1,
        _ => return fail_with("ERR The bit argument must be 1 or 0."),
    };
    let range = BitRange::parse_operands(&arguments[3..])?;
    let position = match get_string(context, arguments[1])?
        .map(|header| (header.value, range.select_offsets(header.value)))
    {
        None => (!is_set).then_some(0),
        Some((_, None)) => None,
        Some((value, Some(offsets))) => {
            let [head, bytes, tail] = split_offsets(offsets);
            charge_string_work(context, bytes.len())?;
            let other_byte = if is_set { 0 } else { u8::MAX };
            let index = value[bytes.clone()]
                .iter()
                .position(|&byte| byte != other_byte)
                .map(|index| bytes.start + index);
            let mut candidates =
                head.chain(index.into_iter().flat_map(|index| index * 8..index * 8 + 8)).chain(tail);
            // Without an end, the string counts as padded with zeros.
            let padding_offset = (!is_set && range.end.is_none()).then_some(value.len() * 8);
            candidates.find(|&offset| get_bit(value, offset) == is_set).or(padding_offset)
        }
    };
    context.reply.write_integer(position.map_or(-1, |position| position as i64));
    Ok(())
}

pub(crate) fn execute_bitop(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    type Operation = fn(&mut [u8], &[u8]);

    fn combine_bytes(result: &mut [u8], source: &[u8], combine: impl Fn(u8, u8) -> u8) {
        let (common, rest) = result.split_at_mut(source.len());
        common.iter_mut().zip(source).for_each(|(byte, &other)| *byte = combine(*byte, other));
        rest.iter_mut().for_each(|byte| *byte = combine(*byte, 0));
    }

    let (initial_byte, combine): (u8, Operation) = match Keyword::new(arguments[1]).as_bytes() {
        b"and" => (u8::MAX, |result, source| combine_bytes(result, source, |left, right| left & right)),
        b"or" => (0, |result, source| combine_bytes(result, source, |left, right| left | right)),
        b"xor" => (0, |result, source| combine_bytes(result, source, |left, right| left ^ right)),
        b"not" if arguments.len() == 4 => {
            (0, |result, source| combine_bytes(result, source, |_, right| !right))
        }
        b"not" => return fail_with("ERR BITOP NOT must be called with a single source key."),
        b"diff" | b"diff1" | b"andor" | b"one" => return refuse_with(SYNTAX_ERROR),
        _ => return fail_with(SYNTAX_ERROR),
    };
    let read_source = |key: &&[u8]| Ok(get_string(context, key)?.map_or(&[][..], |header| header.value));
    let sources = arguments[3..].iter().map(read_source).collect::<Result<Vec<_>>>()?;
    let length = sources.iter().map(|source| source.len()).max().unwrap_or(0);
    // Each pass is charged separately, so that a cancelled job ends.
    charge_string_work(context, length)?;
    let mut result = vec![initial_byte; length];
    for source in sources {
        charge_string_work(context, length)?;
        combine(&mut result, source);
    }
    context.reply.write_unsigned(length as u64);
    let header = context.get_header(arguments[2])?;
    if length == 0 {
        context.delete_key(arguments[2], header)
    } else {
        replace_value(context, arguments[2], header, &result, None)
    }
}

#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

#[derive(Clone, Copy)]
enum FieldAction {
    Get,
    Set(i64),
    Increment(i64),
}

/// One operation of `BITFIELD`.
struct FieldOperation {
    offset: usize,
    width: u32,
    is_signed: bool,
    action: FieldAction,
    overflow: Overflow,
}

impl FieldOperation {
    fn get_bounds(&self) -> (i128, i128) {
        let minimum = if self.is_signed { -(1 << (self.width - 1)) } else { 0 };
        (minimum, minimum + (1 << self.width) - 1)
    }

    /// Returns the number in the field's range that has the same low bits as `number`.
    fn wrap_number(&self, number: i128) -> i128 {
        let minimum = self.get_bounds().0;
        (number - minimum).rem_euclid(1 << self.width) + minimum
    }

    fn read_field(&self, value: &[u8]) -> i128 {
        let offsets = self.offset..self.offset + self.width as usize;
        self.wrap_number(offsets.fold(0, |bits, offset| bits << 1 | i128::from(get_bit(value, offset))))
    }

    /// Returns the reply, which is `None` after an overflow that fails.
    fn apply_action(&self, value: &mut [u8]) -> Option<i128> {
        let (old_number, (minimum, maximum)) = (self.read_field(value), self.get_bounds());
        let number = match self.action {
            FieldAction::Get => return Some(old_number),
            FieldAction::Set(number) if self.is_signed => number.into(),
            FieldAction::Set(number) => number.cast_unsigned().into(),
            FieldAction::Increment(increment) => old_number + i128::from(increment),
        };
        let number = match self.overflow {
            Overflow::Wrap => self.wrap_number(number),
            Overflow::Saturate => number.clamp(minimum, maximum),
            Overflow::Fail => (minimum..=maximum).contains(&number).then_some(number)?,
        };
        (0..self.width).for_each(|index| {
            set_bit(value, self.offset + index as usize, number >> (self.width - 1 - index) & 1 == 1)
        });
        Some(if let FieldAction::Set(_) = self.action { old_number } else { number })
    }
}

fn parse_field_operations(mut arguments: &[&[u8]]) -> Result<Vec<FieldOperation>> {
    const INVALID_TYPE: &str =
        "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.";

    let (mut operations, mut overflow) = (Vec::new(), Overflow::Wrap);
    while let Some(name) = arguments.split_off_first().map(|name| Keyword::new(name)) {
        let operand_count = match name.as_bytes() {
            b"overflow" => 1,
            b"get" => 2,
            b"set" | b"incrby" => 3,
            _ => return fail_with(SYNTAX_ERROR),
        };
        let operands = arguments.split_off(..operand_count).ok_or(SYNTAX_ERROR)?;
        if let [mode] = operands {
            overflow = match Keyword::new(mode).as_bytes() {
                b"wrap" => Overflow::Wrap,
                b"sat" => Overflow::Saturate,
                b"fail" => Overflow::Fail,
                _ => return fail_with("ERR Invalid OVERFLOW type specified"),
            };
            continue;
        }
        let (is_signed, width) =
            match operands[0].split_first().map(|(sign, width)| (sign, parse_integer(width))) {
                Some((b'i', Some(width @ 1..=64))) => (true, width as u32),
                Some((b'u', Some(width @ 1..=63))) => (false, width as u32),
                _ => return fail_with(INVALID_TYPE),
            };
        let offset = parse_offset(operands[1], Some(width))?;
        let action = match operands.get(2).map(|number| parse_i64(number)).transpose()? {
            None => FieldAction::Get,
            Some(number) if name.as_bytes() == b"set" => FieldAction::Set(number),
            Some(increment) => FieldAction::Increment(increment),
        };
        operations.push(FieldOperation { offset, width, is_signed, action, overflow });
    }
    Ok(operations)
}

fn execute_field_operations(context: &mut Context<'_>, arguments: &[&[u8]], may_write: bool) -> Result {
    let operations = parse_field_operations(&arguments[2..])?;
    let writes = operations.iter().filter(|operation| !matches!(operation.action, FieldAction::Get));
    let written_length =
        writes.map(|operation| (operation.offset + operation.width as usize).div_ceil(8)).max();
    if written_length.is_some() && !may_write {
        return fail_with("ERR BITFIELD_RO only supports the GET subcommand");
    }
    let header = get_string(context, arguments[1])?;
    let old_value = header.map_or(&[][..], |header| header.value);
    let mut new_value =
        written_length.map(|length| copy_padded_value(context, header, length)).transpose()?;
    context.reply.write_array_header(operations.len());
    for operation in operations {
        match new_value
            .as_mut()
            .map_or_else(|| Some(operation.read_field(old_value)), |value| operation.apply_action(value))
        {
            Some(number) => context.reply.write_integer(number as i64),
            None => context.reply.write_null(),
        }
    }
    new_value
        .filter(|value| value != old_value)
        .inspect(|value| update_value(context, arguments[1], header, value));
    Ok(())
}

pub(crate) fn execute_bitfield(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    execute_field_operations(context, arguments, true)
}

pub(crate) fn execute_bitfield_ro(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    execute_field_operations(context, arguments, false)
}
