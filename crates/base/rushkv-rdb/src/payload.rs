//! The payload of `DUMP` and `RESTORE`: a type number, a value, the format version and a checksum.

use crate::reader::Reader;
use crate::{CHECKSUM, Error, Result, Value, value};

/// The version of Redis 5. Every later Redis and Valkey accepts it.
const WRITTEN_VERSION: u16 = 9;

/// Decodes `payload`. The value may occupy about `limit_bytes` of memory.
///
/// Any version is accepted, because a type number never changes its encoding.
pub fn decode_payload(payload: &[u8], limit_bytes: usize) -> Result<Value<'_>> {
    let (contents, &checksum) = payload.split_last_chunk().ok_or(Error::WrongChecksum)?;
    let (body, &version) = contents.split_last_chunk().ok_or(Error::WrongChecksum)?;
    if CHECKSUM.checksum(contents) != u64::from_le_bytes(checksum) {
        return Err(Error::WrongChecksum);
    }
    let mut reader = Reader::new(body, u16::from_le_bytes(version), limit_bytes);
    let type_number = reader.input.read_byte()?;
    let value = reader.read_value(type_number)?;
    if reader.input.0.is_empty() { Ok(value) } else { Err(Error::Malformed("bytes follow the value")) }
}

/// Builds a payload in the plain encodings. A collection's constructor is followed by the calls for its members.
pub struct PayloadWriter {
    pub(crate) bytes: Vec<u8>,
    pub(crate) version: u16,
}

impl PayloadWriter {
    /// Starts and completes a string.
    pub fn from_string(string: &[u8]) -> Self {
        let mut writer = Self { bytes: vec![value::STRING], version: WRITTEN_VERSION };
        writer.write_string(string);
        writer
    }

    /// Starts a list. An item is one string.
    pub fn start_list(item_count: u64) -> Self {
        Self::start_collection(value::LIST, item_count)
    }

    /// Starts a set. A member is one string.
    pub fn start_set(member_count: u64) -> Self {
        Self::start_collection(value::SET, member_count)
    }

    /// Starts a hash. A field is two strings.
    pub fn start_hash(field_count: u64) -> Self {
        Self::start_collection(value::HASH, field_count)
    }

    /// Starts a hash in the encoding of Valkey 9. A field is two strings and a deadline.
    pub fn start_expiring_hash(field_count: u64) -> Self {
        Self {
            version: value::FIRST_VALKEY_VERSION,
            ..Self::start_collection(value::VALKEY_EXPIRING_HASH, field_count)
        }
    }

    /// Starts a sorted set. A member is a string and a score.
    pub fn start_sorted_set(member_count: u64) -> Self {
        Self::start_collection(value::SORTED_SET, member_count)
    }

    pub(crate) fn start_collection(type_number: u8, count: u64) -> Self {
        let mut writer = Self { bytes: vec![type_number], version: WRITTEN_VERSION };
        writer.write_length(count);
        writer
    }

    pub(crate) fn write_length(&mut self, length: u64) {
        match length {
            ..0x40 => self.bytes.push(length as u8),
            0x40..0x4000 => self.bytes.extend((length as u16 | 0x4000).to_be_bytes()),
            0x4000..0x1_0000_0000 => {
                self.bytes.extend([0x80].into_iter().chain((length as u32).to_be_bytes()))
            }
            _ => self.bytes.extend([0x81].into_iter().chain(length.to_be_bytes())),
        }
    }

    /// Appends a string.
    pub fn write_string(&mut self, string: &[u8]) {
        self.write_length(string.len() as u64);
        self.bytes.extend_from_slice(string);
    }

    /// Appends the deadline of a field.
    pub fn write_deadline(&mut self, deadline: Option<u64>) {
        self.bytes.extend(deadline.unwrap_or(u64::MAX).to_le_bytes());
    }

    /// Appends a score.
    pub fn write_score(&mut self, score: f64) {
        self.bytes.extend(score.to_le_bytes());
    }

    /// Returns the size so far.
    pub fn get_size(&self) -> usize {
        self.bytes.len()
    }

    /// Appends the version and the checksum, and returns the payload.
    pub fn finish_payload(mut self) -> Vec<u8> {
        self.bytes.extend(self.version.to_le_bytes());
        self.bytes.extend(CHECKSUM.checksum(&self.bytes).to_le_bytes());
        self.bytes
    }
}
