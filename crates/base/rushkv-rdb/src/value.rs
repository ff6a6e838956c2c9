//! The encodings of values, by type number.

use crate::packed::Packing::{self, Intset, Listpack, Ziplist, Zipmap};
use crate::reader::Reader;
use crate::template::{TEMPLATE_ARRAY_REFERENCE, TEMPLATE_LISTPACK};
use crate::{Bytes, Error, Result, Value};

pub(crate) const STRING: u8 = 0;
pub(crate) const LIST: u8 = 1;
pub(crate) const SET: u8 = 2;
const SORTED_SET_TEXT: u8 = 3;
pub(crate) const HASH: u8 = 4;
pub(crate) const SORTED_SET: u8 = 5;
const MODULE: u8 = 7;
const HASH_ZIPMAP: u8 = 9;
const LIST_ZIPLIST: u8 = 10;
const SET_INTSET: u8 = 11;
const SORTED_SET_ZIPLIST: u8 = 12;
const HASH_ZIPLIST: u8 = 13;
const LIST_OF_ZIPLISTS: u8 = 14;
pub(crate) const STREAM_1: u8 = 15;
const HASH_LISTPACK: u8 = 16;
const SORTED_SET_LISTPACK: u8 = 17;
const LIST_OF_LISTPACKS: u8 = 18;
const STREAM_2: u8 = 19;
const SET_LISTPACK: u8 = 20;
pub(crate) const STREAM_3: u8 = 21;
pub(crate) const VALKEY_EXPIRING_HASH: u8 = 22;
const REDIS_EXPIRING_HASH: u8 = 24;
const REDIS_EXPIRING_HASH_LISTPACK: u8 = 25;
pub(crate) const REDIS_STREAM_4: u8 = 26;
pub(crate) const REDIS_STREAM_5: u8 = 27;
const REDIS_ARRAY: u8 = 28;

pub(crate) const FIRST_VALKEY_VERSION: u16 = 80;
const INVALID_SCORE: Error = Error::Malformed("a score is not a number");

impl<'a> Reader<'a> {
    pub(crate) fn read_value(&mut self, type_number: u8) -> Result<Value<'a>> {
        let is_valkey = self.version >= FIRST_VALKEY_VERSION;
        Ok(match type_number {
            STRING => Value::String(self.read_string()?),
            LIST => Value::List(self.read_counted(Self::read_string)?),
            LIST_ZIPLIST => Value::List(self.read_packed(Ziplist)?),
            LIST_OF_ZIPLISTS => self.read_list_nodes(|reader| reader.read_packed(Ziplist))?,
            LIST_OF_LISTPACKS => self.read_list_nodes(|reader| match reader.input.read_length()? {
                1 => Ok(vec![reader.read_string()?]),
                2 => reader.read_packed(Listpack),
                _ => Err(Error::Malformed("a node of a list has an unknown encoding")),
            })?,
            SET => Value::Set(self.read_counted(Self::read_string)?),
            SET_INTSET => Value::Set(self.read_packed(Intset)?),
            SET_LISTPACK => Value::Set(self.read_packed(Listpack)?),
            HASH => Value::Hash(self.read_counted(Self::read_field)?),
            HASH_ZIPMAP => Value::Hash(self.read_packed_pairs(Zipmap, Ok)?),
            HASH_ZIPLIST => Value::Hash(self.read_packed_pairs(Ziplist, Ok)?),
            HASH_LISTPACK => Value::Hash(self.read_packed_pairs(Listpack, Ok)?),
            SORTED_SET => self.read_sorted_set(Self::read_binary_score)?,
            SORTED_SET_TEXT => self.read_sorted_set(Self::read_text_score)?,
            SORTED_SET_ZIPLIST => Value::SortedSet(self.read_packed_pairs(Ziplist, parse_score)?),
            SORTED_SET_LISTPACK => Value::SortedSet(self.read_packed_pairs(Listpack, parse_score)?),
            MODULE => self.skip_module_data().map(|()| Value::Unsupported("module value"))?,
            STREAM_1 | STREAM_2 | STREAM_3 => self.read_stream(type_number)?,
            REDIS_STREAM_4 | REDIS_STREAM_5 if !is_valkey => self.read_stream(type_number)?,
            VALKEY_EXPIRING_HASH if is_valkey => build_hash(self.read_counted(|reader| {
                Ok((reader.read_field()?, u64::try_from(reader.input.read_signed(8)?).ok()))
            })?),
            REDIS_EXPIRING_HASH if !is_valkey => {
                let earliest_deadline = u64::from_le_bytes(self.input.read_array()?);
                build_hash(self.read_counted(|reader| {
                    // It is 0 without a deadline, and otherwise 1 more than the distance from the earliest.
                    let distance = (reader.input.read_length()? as u64).checked_sub(1);
                    Ok((
                        reader.read_field()?,
                        distance.map(|distance| earliest_deadline.saturating_add(distance)),
                    ))
                })?)
            }
            REDIS_EXPIRING_HASH_LISTPACK if !is_valkey => self.read_expiring_listpack()?,
            REDIS_ARRAY if !is_valkey => self.skip_array()?,
            TEMPLATE_LISTPACK..=TEMPLATE_ARRAY_REFERENCE if !is_valkey => {
                self.read_template_hash(type_number)?
            }
            _ => return Err(Error::UnknownType(type_number)),
        })
    }

    /// Skips a value. A large one is not held in memory.
    pub(crate) fn skip_value(&mut self, type_number: u8) -> Result<()> {
        let skip_member: fn(&mut Self) -> Result<()> = match type_number {
            STRING | HASH_ZIPMAP | LIST_ZIPLIST | SET_INTSET | SET_LISTPACK | HASH_ZIPLIST
            | HASH_LISTPACK | SORTED_SET_ZIPLIST | SORTED_SET_LISTPACK => return self.skip_string(),
            LIST | SET | LIST_OF_ZIPLISTS => Self::skip_string,
            LIST_OF_LISTPACKS => |reader| reader.input.skip_lengths(1).and_then(|()| reader.skip_string()),
            HASH => |reader| reader.skip_string().and_then(|()| reader.skip_string()),
            SORTED_SET => |reader| reader.skip_string().and_then(|()| reader.skip_bytes(size_of::<f64>())),
            _ => return self.read_value(type_number).map(drop),
        };
        self.read_counted(skip_member).map(drop)
    }

    /// Reads the earliest deadline, and triples of a field, its value and its deadline, which is 0 if it has none.
    fn read_expiring_listpack(&mut self) -> Result<Value<'a>> {
        self.skip_bytes(8)?;
        let (mut items, mut fields) = (self.read_packed(Listpack)?.into_iter(), Vec::new());
        while let Some(name) = items.next() {
            let rest = items.next().zip(items.next());
            let (value, deadline) = rest.ok_or(Error::Malformed("a field has no value or deadline"))?;
            let deadline = str::from_utf8(&deadline).ok().and_then(|text| text.parse().ok());
            fields.push((
                (name, value),
                Some(deadline.ok_or(Error::Malformed("a deadline is not a number"))?)
                    .filter(|&time| time > 0),
            ));
        }
        Ok(build_hash(fields))
    }

    /// Skips the element count, an optional insertion index, and each element's index, tag and value.
    fn skip_array(&mut self) -> Result<Value<'a>> {
        let (element_count, has_insertion_index) =
            (self.input.read_length()?, self.input.read_length()? != 0);
        self.input.skip_lengths(has_insertion_index.into())?;
        for _ in 0..element_count {
            self.input.skip_lengths(1)?;
            match self.input.read_length()? {
                0 | 3 => self.skip_string()?,
                1 | 2 => self.skip_bytes(8)?,
                _ => return Err(Error::Malformed("an element of an array has an unknown tag")),
            }
        }
        Ok(Value::Unsupported("array"))
    }

    fn skip_bytes(&mut self, length: usize) -> Result<()> {
        self.input.read_slice(length).map(drop)
    }

    pub(crate) fn read_field(&mut self) -> Result<(Bytes<'a>, Bytes<'a>)> {
        Ok((self.read_string()?, self.read_string()?))
    }

    fn read_list_nodes(&mut self, read_node: fn(&mut Self) -> Result<Vec<Bytes<'a>>>) -> Result<Value<'a>> {
        let mut items = Vec::new();
        self.read_counted(|reader| read_node(reader).map(|node| items.extend(node)))?;
        Ok(Value::List(items))
    }

    fn read_packed_pairs<T>(
        &mut self,
        packing: Packing,
        convert: fn(Bytes<'a>) -> Result<T>,
    ) -> Result<Vec<(Bytes<'a>, T)>> {
        let mut items = self.read_packed(packing)?.into_iter();
        let mut pairs = Vec::with_capacity(items.len() / 2);
        while let Some(name) = items.next() {
            let value = items.next().ok_or(Error::Malformed("a field or member has no value"))?;
            pairs.push((name, convert(value)?));
        }
        Ok(pairs)
    }

    fn read_sorted_set(&mut self, read_score: fn(&mut Self) -> Result<f64>) -> Result<Value<'a>> {
        self.read_counted(|reader| Ok((reader.read_string()?, read_score(reader)?))).map(Value::SortedSet)
    }

    fn read_binary_score(&mut self) -> Result<f64> {
        Some(f64::from_le_bytes(self.input.read_array()?))
            .filter(|score| !score.is_nan())
            .ok_or(INVALID_SCORE)
    }

    fn read_text_score(&mut self) -> Result<f64> {
        match self.input.read_byte()? {
            253 => Err(INVALID_SCORE),
            254 => Ok(f64::INFINITY),
            255 => Ok(f64::NEG_INFINITY),
            length => parse_score(self.input.read_slice(length.into())?.into()),
        }
    }

    /// Skips a module's id, and its tagged fields.
    pub(crate) fn skip_module_data(&mut self) -> Result<()> {
        self.input.read_length()?;
        loop {
            match self.input.read_length()? {
                0 => return Ok(()),
                1 | 2 => self.input.skip_lengths(1)?,
                3 => self.skip_bytes(size_of::<f32>())?,
                4 => self.skip_bytes(size_of::<f64>())?,
                5 => drop(self.read_string()?),
                _ => return Err(Error::Malformed("a field of a module has an unknown tag")),
            }
        }
    }
}

type Field<'a> = (Bytes<'a>, Bytes<'a>);

/// Builds a hash from fields with their deadlines. The encoding outlives the last deadline.
fn build_hash(fields: Vec<(Field<'_>, Option<u64>)>) -> Value<'_> {
    if fields.iter().all(|(_, deadline)| deadline.is_none()) {
        return Value::Hash(fields.into_iter().map(|(field, _)| field).collect());
    }
    let convert_field = |((name, value), deadline): (_, Option<u64>)| {
        (name, value, deadline.map(|time| time.min(i64::MAX as u64)))
    };
    Value::ExpiringHash(fields.into_iter().map(convert_field).collect())
}

fn parse_score(text: Bytes<'_>) -> Result<f64> {
    let score = str::from_utf8(&text).ok().and_then(|text| text.parse::<f64>().ok());
    score.filter(|score| !score.is_nan()).ok_or(INVALID_SCORE)
}
