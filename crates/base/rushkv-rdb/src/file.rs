//! An RDB file: a signature with the version, keys between opcodes, and a checksum.

use crate::reader::Reader;
use crate::value::FIRST_VALKEY_VERSION;
use crate::{Bytes, CHECKSUM, Error, Result, Value};

const REDIS_HASH_TEMPLATE: u8 = 242;
const SLOT_SIZES: u8 = 244;
const FUNCTION_LIBRARY: u8 = 245;
const MODULE_DATA: u8 = 247;
const IDLE_TIME: u8 = 248;
const ACCESS_FREQUENCY: u8 = 249;
const AUXILIARY_FIELD: u8 = 250;
const DATABASE_SIZES: u8 = 251;
const EXPIRY_MILLISECONDS: u8 = 252;
const EXPIRY_SECONDS: u8 = 253;
const DATABASE_NUMBER: u8 = 254;
const END_OF_FILE: u8 = 255;

const SIGNATURE_BYTES: usize = 9;
const FIRST_VERSION_WITH_CHECKSUM: u16 = 5;

/// A key with its value.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry<'a> {
    /// The name.
    pub key: Bytes<'a>,
    /// The value.
    pub value: Value<'a>,
    /// The deadline, in milliseconds since 1970. It may have passed.
    pub expires_at: Option<i64>,
}

/// The user's data in a file.
#[derive(Clone, Debug, PartialEq)]
pub enum Record<'a> {
    /// A key of the database with this number.
    Key(usize, Entry<'a>),
    /// The source code of a library of functions.
    FunctionLibrary(Bytes<'a>),
}

/// Reads the records of a file in order.
pub struct FileReader<'a> {
    file: &'a [u8],
    reader: Reader<'a>,
    database: usize,
    verifies_checksum: bool,
    failed_key: Option<Bytes<'a>>,
}

impl<'a> FileReader<'a> {
    /// Reads the signature of `file`.
    pub fn open(file: &'a [u8]) -> Result<Self> {
        let signature = file.get(..SIGNATURE_BYTES).unwrap_or_default();
        let digits = signature.strip_prefix(b"REDIS").or_else(|| signature.strip_prefix(b"VALKEY"));
        let version = digits.and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
        let version = version.ok_or(Error::Malformed("it does not start like an uncompressed RDB file"))?;
        let reader = Reader::new(&file[SIGNATURE_BYTES..], version, usize::MAX);
        Ok(Self { file, reader, database: 0, verifies_checksum: true, failed_key: None })
    }

    /// Omits the checksum, for a file that another reader verifies.
    pub fn skip_checksum(&mut self) {
        self.verifies_checksum = false;
    }

    /// Returns the number of bytes that have been read.
    pub fn get_offset(&self) -> usize {
        self.file.len() - self.reader.input.0.len()
    }

    /// Returns the key whose value has caused an error, if any.
    pub fn get_failed_key(&self) -> Option<&[u8]> {
        self.failed_key.as_deref()
    }

    /// Returns the next record, or `None` at the end. Only the end checks the checksum, and it must not be passed.
    pub fn read_record(&mut self) -> Result<Option<Record<'a>>> {
        self.read_selected_record(|_| true)
    }

    /// Like [`Self::read_record`], but skips the keys that `is_selected` rejects. Their values may be invalid.
    pub fn read_selected_record(
        &mut self,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Record<'a>>> {
        let (reader, mut expires_at) = (&mut self.reader, None);
        loop {
            match reader.input.read_byte()? {
                REDIS_HASH_TEMPLATE if reader.version < FIRST_VALKEY_VERSION => reader.read_template()?,
                SLOT_SIZES => reader.input.skip_lengths(3)?,
                FUNCTION_LIBRARY => return Ok(Some(Record::FunctionLibrary(reader.read_string()?))),
                MODULE_DATA => reader.skip_module_data()?,
                IDLE_TIME => reader.input.skip_lengths(1)?,
                ACCESS_FREQUENCY => _ = reader.input.read_byte()?,
                AUXILIARY_FIELD => _ = reader.read_field()?,
                DATABASE_SIZES => reader.input.skip_lengths(2)?,
                EXPIRY_MILLISECONDS => expires_at = Some(reader.input.read_signed(8)?),
                EXPIRY_SECONDS => expires_at = Some(reader.input.read_signed(4)? * 1000),
                DATABASE_NUMBER => self.database = reader.input.read_length()?,
                END_OF_FILE => return self.check_end().map(|()| None),
                type_number @ ..0xf0 => {
                    let (key, expires_at) = (reader.read_string()?, expires_at.take());
                    let result = match is_selected(&key) {
                        true => reader.read_value(type_number).map(Some),
                        false => reader.skip_value(type_number).map(|()| None),
                    };
                    if let Some(value) = result.inspect_err(|_| self.failed_key = Some(key.clone()))? {
                        return Ok(Some(Record::Key(self.database, Entry { key, value, expires_at })));
                    }
                }
                opcode => return Err(Error::UnknownType(opcode)),
            }
        }
    }

    fn check_end(&mut self) -> Result<()> {
        let contents = &self.file[..self.get_offset()];
        if self.reader.version >= FIRST_VERSION_WITH_CHECKSUM {
            // `rdbchecksum no` writes 0.
            let checksum = u64::from_le_bytes(self.reader.input.read_array()?);
            if self.verifies_checksum && checksum != 0 && checksum != CHECKSUM.checksum(contents) {
                return Err(Error::WrongChecksum);
            }
        }
        match self.reader.input.0 {
            [] => Ok(()),
            _ => Err(Error::Malformed("bytes follow the checksum, as in an append-only file")),
        }
    }
}
