//! The hashes of Redis 8.10 and later whose field names are in a shared *template*.
//!
//! A file has each template before its keys, which refer to its id. A payload has the names itself.

use crate::packed::Packing::Listpack;
use crate::reader::Reader;
use crate::{Bytes, Error, Result, Value};

pub(crate) const TEMPLATE_LISTPACK: u8 = 29;
const TEMPLATE_LISTPACK_REFERENCE: u8 = 30;
const TEMPLATE_ARRAY: u8 = 31;
pub(crate) const TEMPLATE_ARRAY_REFERENCE: u8 = 32;

const UNKNOWN_TEMPLATE: Error = Error::Malformed("a hash refers to an unknown template");

impl<'a> Reader<'a> {
    /// Reads the id and the field names of a template.
    pub(crate) fn read_template(&mut self) -> Result<()> {
        let (id, names) = (self.input.read_length()?, self.read_counted(Self::read_string)?);
        match self.templates.insert(id, names) {
            None => Ok(()),
            Some(_) => Err(Error::Malformed("two templates have one id")),
        }
    }

    pub(crate) fn read_template_hash(&mut self, type_number: u8) -> Result<Value<'a>> {
        let (names, values) = match type_number {
            TEMPLATE_LISTPACK => (self.read_field_names()?, self.read_template_listpack()?.1),
            TEMPLATE_LISTPACK_REFERENCE => {
                let (id, values) = self.read_template_listpack()?;
                (self.get_template(id)?, values)
            }
            _ => {
                let names = match type_number {
                    TEMPLATE_ARRAY => self.read_field_names()?,
                    _ => self.input.read_length().and_then(|id| self.get_template(id))?,
                };
                let values = names.iter().map(|_| self.read_string()).collect::<Result<_>>()?;
                (names, values)
            }
        };
        match names.len() == values.len() {
            true => Ok(Value::Hash(names.into_iter().zip(values).collect())),
            false => Err(Error::Malformed("a hash and its template have different numbers of fields")),
        }
    }

    fn get_template(&self, id: usize) -> Result<Vec<Bytes<'a>>> {
        self.templates.get(&id).cloned().ok_or(UNKNOWN_TEMPLATE)
    }

    fn read_field_names(&mut self) -> Result<Vec<Bytes<'a>>> {
        match self.input.read_length()? {
            0 => self.read_packed(Listpack),
            1 => self.read_counted(Self::read_string),
            _ => Err(Error::Malformed("the field names of a hash have an unknown encoding")),
        }
    }

    /// Returns the id of the template, and the values.
    fn read_template_listpack(&mut self) -> Result<(usize, Vec<Bytes<'a>>)> {
        let mut items = self.read_packed(Listpack)?.into_iter();
        let id = items.next().and_then(|text| str::from_utf8(&text).ok()?.parse().ok());
        Ok((id.ok_or(UNKNOWN_TEMPLATE)?, items.collect()))
    }
}
