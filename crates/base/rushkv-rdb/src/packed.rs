//! The encodings that pack a small collection into one string.

use crate::reader::{Input, Reader, format_integer};
use crate::{Bytes, Error, Result};

const END_MARKER: u8 = 0xff;
const INVALID_ENTRY: Error = Error::Malformed("an entry of a packed collection has an unknown encoding");
const WRONG_SIZE: Error = Error::Malformed("the header of a packed collection does not match its contents");

/// The lengths of strings whose listpack entry ends with a size of all 1 bits. Valkey 9.1.0 to 9.1.2 and Redis 8.8 to 8.10 expect
/// that size in one byte less than other versions, and each version aborts when it reads the other form.
const UNPORTABLE_STRING_LENGTHS: [usize; 3] = [0x3fff - 5, 0x1f_ffff - 5, 0xfff_ffff - 5];

/// Fails if no listpack with `string` is valid in all versions of Redis and Valkey.
pub(crate) fn check_portable_string(string: &[u8]) -> Result<()> {
    match UNPORTABLE_STRING_LENGTHS.contains(&string.len()) {
        true => Err(Error::UnportableString(string.len())),
        false => Ok(()),
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Packing {
    /// Redis 7 and later.
    Listpack,
    /// Before Redis 7.
    Ziplist,
    Intset,
    /// Hashes before Redis 2.6.
    Zipmap,
}

impl<'a> Reader<'a> {
    /// Reads one packed string, and returns its items.
    pub(crate) fn read_packed(&mut self, packing: Packing) -> Result<Vec<Bytes<'a>>> {
        let string = self.read_string()?;
        let (mut input, mut items) = (Input(&string), Vec::new());
        let mut push_item = |item: Bytes<'a>| self.charge_string(item.len()).map(|()| items.push(item));
        if packing == Packing::Zipmap {
            let _approximate_count = input.read_byte()?;
            while input.0 != [END_MARKER] {
                let field_length = read_zipmap_length(&mut input)?;
                push_item(copy_string(&mut input, field_length)?)?;
                let (value_length, padding_length) = (read_zipmap_length(&mut input)?, input.read_byte()?);
                push_item(copy_string(&mut input, value_length)?)?;
                input.read_slice(padding_length.into())?;
            }
            return Ok(items);
        }
        // It is the width of the integers of an intset, and otherwise the size of the string.
        let size = u32::from_le_bytes(input.read_array()?) as usize;
        if packing == Packing::Intset {
            let count = u32::from_le_bytes(input.read_array()?) as usize;
            if !matches!(size, 2 | 4 | 8) || input.0.len() != count * size {
                return Err(WRONG_SIZE);
            }
            (0..count).try_for_each(|_| push_item(format_integer(input.read_signed(size)?)))?;
            return Ok(items);
        }
        if packing == Packing::Ziplist {
            let _tail_offset = input.read_slice(4)?;
        }
        let count = u16::from_le_bytes(input.read_array()?);
        while input.0 != [END_MARKER] {
            push_item(match packing {
                Packing::Ziplist => read_ziplist_entry(&mut input)?,
                _ => read_listpack_entry(&mut input)?,
            })?;
        }
        let is_count_valid = count == u16::MAX || usize::from(count) == items.len();
        if size == string.len() && is_count_valid { Ok(items) } else { Err(WRONG_SIZE) }
    }
}

fn copy_string(input: &mut Input<'_>, length: usize) -> Result<Bytes<'static>> {
    Ok(input.read_slice(length)?.to_vec().into())
}

fn read_zipmap_length(input: &mut Input<'_>) -> Result<usize> {
    match input.read_byte()? {
        length @ ..0xfe => Ok(length.into()),
        0xfe => Ok(u32::from_le_bytes(input.read_array()?) as usize),
        END_MARKER => Err(INVALID_ENTRY),
    }
}

fn read_listpack_entry(input: &mut Input<'_>) -> Result<Bytes<'static>> {
    let previous_length = input.0.len();
    let item = match input.read_byte()? {
        tag @ ..0x80 => format_integer(tag.into()),
        tag @ 0x80..0xc0 => copy_string(input, usize::from(tag & 0x3f))?,
        tag @ 0xc0..0xe0 => format_integer((i16::from_be_bytes([tag, input.read_byte()?]) << 3 >> 3).into()),
        tag @ 0xe0..0xf0 => {
            let length = u16::from_be_bytes([tag & 0xf, input.read_byte()?]);
            copy_string(input, length.into())?
        }
        0xf0 => {
            let length = u32::from_le_bytes(input.read_array()?);
            copy_string(input, length as usize)?
        }
        tag @ 0xf1..=0xf4 => format_integer(input.read_signed([2, 3, 4, 8][usize::from(tag - 0xf1)])?),
        _ => return Err(INVALID_ENTRY),
    };
    // The entry's size follows, in groups of 7 bits of which all but the first have the high bit set. Versions differ
    // in the number of groups for sizes such as 16,383, so the groups are read until they give the size.
    let (entry_size, mut recorded_size) = (previous_length - input.0.len(), 0);
    for _ in 0..5 {
        recorded_size = recorded_size << 7 | usize::from(input.read_byte()? & 0x7f);
        if recorded_size == entry_size {
            return Ok(item);
        }
    }
    Err(INVALID_ENTRY)
}

fn read_ziplist_entry(input: &mut Input<'_>) -> Result<Bytes<'static>> {
    // The size of the previous entry has one byte, or this marker and four.
    if input.read_byte()? == 0xfe {
        input.read_slice(4)?;
    }
    if let Some(..=0x80) = input.0.first() {
        let length = input.read_length()?;
        return copy_string(input, length);
    }
    Ok(format_integer(match input.read_byte()? {
        0xfe => input.read_signed(1)?,
        0xc0 => input.read_signed(2)?,
        0xf0 => input.read_signed(3)?,
        0xd0 => input.read_signed(4)?,
        0xe0 => input.read_signed(8)?,
        tag @ 0xf1..=0xfd => (tag - 0xf1).into(),
        _ => return Err(INVALID_ENTRY),
    }))
}

/// Builds a listpack.
#[derive(Default)]
pub(crate) struct ListpackWriter {
    entries: Vec<u8>,
    pub(crate) item_count: usize,
}

impl ListpackWriter {
    pub(crate) fn push_integer(&mut self, integer: i64) {
        match integer {
            0..0x80 => self.push_entry(&[integer as u8], &[]),
            _ => self.push_entry(&[0xf4], &integer.to_le_bytes()),
        }
    }

    pub(crate) fn push_string(&mut self, string: &[u8]) {
        let [first, second, third, fourth] = (string.len() as u32).to_le_bytes();
        match string.len() {
            ..0x40 => self.push_entry(&[0x80 | first], string),
            _ => self.push_entry(&[0xf0, first, second, third, fourth], string),
        }
    }

    fn push_entry(&mut self, tag: &[u8], contents: &[u8]) {
        let size = tag.len() + contents.len();
        self.entries.extend_from_slice(tag);
        self.entries.extend_from_slice(contents);
        let last_group =
            [0x80, 0x4000, 0x20_0000, 0x1000_0000].into_iter().filter(|&limit| size >= limit).count();
        for group in (0..=last_group).rev() {
            self.entries.push((size >> (7 * group)) as u8 & 0x7f | u8::from(group < last_group) << 7);
        }
        self.item_count += 1;
    }

    pub(crate) fn finish_listpack(self) -> Vec<u8> {
        let (size, count) =
            (self.entries.len() as u32 + 7, u16::try_from(self.item_count).unwrap_or(u16::MAX));
        [&size.to_le_bytes()[..], &count.to_le_bytes(), &self.entries, &[END_MARKER]].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn portable_strings_are_those_whose_entry_size_has_the_length_that_redis_7_expects() {
        let string = vec![b'x'; 2_097_150];
        for length in (16_370..16_390).chain(2_097_140..2_097_150) {
            let (mut writer, entry_size) = (ListpackWriter::default(), length + 5);
            writer.push_string(&string[..length]);
            let expected_length =
                2 + usize::from(entry_size >= 16_383) + usize::from(entry_size >= 2_097_151);
            let is_portable = writer.entries.len() - entry_size == expected_length;
            assert_eq!(check_portable_string(&string[..length]).is_ok(), is_portable, "{length}");
        }
    }
}
