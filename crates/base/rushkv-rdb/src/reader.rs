//! The primitives of the format: lengths, and plain, integer and LZF-compressed strings.

use std::collections::BTreeMap;

use crate::{Bytes, Error, Result};

const LZF_TAG: u8 = 0xc3;
/// The longest LZF back reference yields 264 bytes from 3.
const MAX_LZF_RATIO: usize = 88;
/// The memory that a decoded string occupies besides its contents.
const STRING_OVERHEAD_BYTES: usize = size_of::<Bytes<'_>>();

/// The unread part of the input.
pub(crate) struct Input<'a>(pub(crate) &'a [u8]);

impl<'a> Input<'a> {
    pub(crate) fn read_slice(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or(Error::Truncated)
    }

    pub(crate) fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.read_slice(N)?.try_into().expect("the slice has N bytes"))
    }

    pub(crate) fn read_byte(&mut self) -> Result<u8> {
        self.0.split_off_first().copied().ok_or(Error::Truncated)
    }

    /// Reads a little-endian signed integer of `width` bytes, from 1 to 8.
    pub(crate) fn read_signed(&mut self, width: usize) -> Result<i64> {
        let mut bytes = [0; 8];
        bytes[8 - width..].copy_from_slice(self.read_slice(width)?);
        Ok(i64::from_le_bytes(bytes) >> (64 - 8 * width))
    }

    pub(crate) fn read_length(&mut self) -> Result<usize> {
        match self.read_byte()? {
            byte @ ..0x40 => Ok(byte.into()),
            byte @ 0x40..0x80 => Ok(u16::from_be_bytes([byte & 0x3f, self.read_byte()?]).into()),
            0x80 => Ok(u32::from_be_bytes(self.read_array()?) as usize),
            0x81 => Ok(u64::from_be_bytes(self.read_array()?) as usize),
            _ => Err(Error::Malformed("a length has an unknown encoding")),
        }
    }

    pub(crate) fn skip_lengths(&mut self, count: usize) -> Result<()> {
        (0..count).try_for_each(|_| self.read_length().map(drop))
    }
}

/// An input, and the memory that its decoded strings may still occupy.
pub(crate) struct Reader<'a> {
    pub(crate) input: Input<'a>,
    /// Selects between Redis's and Valkey's meanings of the type numbers from 22 on.
    pub(crate) version: u16,
    /// The field names of each hash template so far, by its id.
    pub(crate) templates: BTreeMap<usize, Vec<Bytes<'a>>>,
    limit_bytes: usize,
    decoded_bytes: usize,
}

impl<'a> Reader<'a> {
    pub(crate) fn new(input: &'a [u8], version: u16, limit_bytes: usize) -> Self {
        Self { input: Input(input), version, templates: BTreeMap::new(), limit_bytes, decoded_bytes: 0 }
    }

    /// Counts a decoded string of `length` bytes against the limit.
    pub(crate) fn charge_string(&mut self, length: usize) -> Result<()> {
        self.decoded_bytes = self.decoded_bytes.saturating_add(length + STRING_OVERHEAD_BYTES);
        if self.decoded_bytes > self.limit_bytes { Err(Error::TooLarge(self.limit_bytes)) } else { Ok(()) }
    }

    pub(crate) fn read_string(&mut self) -> Result<Bytes<'a>> {
        let string = match self.input.0.first() {
            Some(&tag @ 0xc0..=0xc2) => {
                self.input.read_byte()?;
                format_integer(self.input.read_signed(1 << (tag & 3))?)
            }
            Some(&LZF_TAG) => {
                let (compressed, length) = self.read_compressed_string()?;
                if length > compressed.len() * MAX_LZF_RATIO {
                    return Err(INVALID_LZF);
                }
                self.charge_string(length)?;
                return decompress_lzf(Input(compressed), length).map(Bytes::Owned);
            }
            _ => {
                let length = self.input.read_length()?;
                self.input.read_slice(length)?.into()
            }
        };
        self.charge_string(string.len())?;
        Ok(string)
    }

    /// Skips a string without decompressing it.
    pub(crate) fn skip_string(&mut self) -> Result<()> {
        if self.input.0.first() != Some(&LZF_TAG) {
            return self.read_string().map(drop);
        }
        self.read_compressed_string().map(drop)
    }

    /// Returns the bytes of an LZF-compressed string, and its decompressed length.
    fn read_compressed_string(&mut self) -> Result<(&'a [u8], usize)> {
        self.input.read_byte()?;
        let (compressed_length, length) = (self.input.read_length()?, self.input.read_length()?);
        Ok((self.input.read_slice(compressed_length)?, length))
    }

    /// Reads a count, and then calls `read_item` that often. Each call must consume input.
    pub(crate) fn read_counted<T>(
        &mut self,
        mut read_item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = Vec::new();
        for _ in 0..self.input.read_length()? {
            items.push(read_item(self)?);
        }
        Ok(items)
    }
}

pub(crate) fn format_integer(value: i64) -> Bytes<'static> {
    itoa::Buffer::new().format(value).as_bytes().to_vec().into()
}

const INVALID_LZF: Error = Error::Malformed("a compressed string is invalid");

fn decompress_lzf(mut input: Input<'_>, length: usize) -> Result<Vec<u8>> {
    let mut output = Vec::with_capacity(length);
    while let Ok(control) = input.read_byte() {
        let (run_tag, low_bits) = (usize::from(control >> 5), usize::from(control & 0x1f));
        if run_tag == 0 {
            output.extend_from_slice(input.read_slice(low_bits + 1)?);
        } else {
            let run_length = 2 + run_tag + if run_tag == 7 { input.read_byte()?.into() } else { 0 };
            let distance = (low_bits << 8 | usize::from(input.read_byte()?)) + 1;
            let start = output.len().checked_sub(distance).ok_or(INVALID_LZF)?;
            let end = output.len() + run_length;
            // A run may overlap its own output.
            while output.len() < end {
                output.extend_from_within(start..output.len().min(start + end - output.len()));
            }
        }
        if output.len() > length {
            return Err(INVALID_LZF);
        }
    }
    if output.len() == length { Ok(output) } else { Err(INVALID_LZF) }
}
