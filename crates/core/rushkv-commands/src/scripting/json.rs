//! `cjson`, with the default settings of Lua CJSON.

use std::cell::Cell;
use std::fmt;
use std::io::Write;

use mlua::{Error, Lua, LuaString, Table, Value};
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};

use super::budget::Budget;
use super::conversion::{check_excess_nesting, get_number, get_type_name, refuse_nesting};
use super::lenient_json::{extract_structure, read_scalar};
use super::libraries::MAX_NESTING_DEPTH;

/// An array may have holes if its length is at most this, or at most twice its number of items.
const MAX_SPARSE_LENGTH: u64 = 10;

pub(super) fn create_library(lua: &Lua, budget: &Budget) -> mlua::Result<Table> {
    let [encoding_budget, decoding_budget] = [budget.clone(), budget.clone()];
    let encode_value = move |lua: &Lua, value: Value| {
        let mut encoder = Encoder { lua, budget: &encoding_budget, output: Vec::new() };
        encoder.write_value(&value, 0)?;
        lua.create_string(encoder.output)
    };
    let decode_text = move |lua: &Lua, text: LuaString| {
        let (bytes, budget) = (text.as_bytes(), &decoding_budget);
        budget.charge_instructions(bytes.len() as u64 / 2)?;
        parse_json(lua, budget, &bytes, None)?.or_else(|error| {
            budget.charge_instructions(bytes.len() as u64)?;
            let structure =
                extract_structure(&bytes).ok_or_else(|| Error::runtime(format!("invalid JSON: {error}")))?;
            parse_json(lua, budget, &structure, Some(&bytes))?
                .map_err(|_| refuse_nesting(MAX_NESTING_DEPTH - 1, budget))
        })
    };
    let library = lua.create_table()?;
    library.set("encode", lua.create_function(encode_value)?)?;
    library.set("decode", lua.create_function(decode_text)?)?;
    library.set("null", Value::NULL)?;
    Ok(library)
}

/// Decodes `json`, which may be the structure of `lenient_text`. The outer error is a failure of Lua.
fn parse_json(
    lua: &Lua,
    budget: &Budget,
    json: &[u8],
    lenient_text: Option<&[u8]>,
) -> mlua::Result<serde_json::Result<Value>> {
    let (mut deserializer, mut lua_error) = (serde_json::Deserializer::from_slice(json), None);
    let lenient_text = lenient_text.map(Cell::new);
    let value = Decoder { lua, budget, lua_error: &mut lua_error, lenient_text: lenient_text.as_ref() }
        .deserialize(&mut deserializer);
    lua_error.map_or_else(|| Ok(value.and_then(|value| deserializer.end().map(|()| value))), Err)
}

fn refuse_value(value: &Value, reason: &str) -> Error {
    Error::runtime(format!("Cannot serialise {}: {reason}", get_type_name(value)))
}

struct Encoder<'a> {
    lua: &'a Lua,
    budget: &'a Budget,
    output: Vec<u8>,
}

impl Encoder<'_> {
    fn write_value(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        let old_bytes = self.output.len();
        match value {
            Value::Nil | Value::LightUserData(_) => self.output.extend_from_slice(b"null"),
            Value::Boolean(value) => write!(self.output, "{value}")?,
            Value::Integer(number) if number.unsigned_abs() < 100_000_000_000_000 => {
                write!(self.output, "{number}")?
            }
            Value::Number(number) if !number.is_finite() => {
                return Err(refuse_value(value, "must not be NaN or Inf"));
            }
            // Both Lua and Lua CJSON print 14 significant digits.
            Value::Integer(_) | Value::Number(_) => {
                let text = self.lua.coerce_string(value.clone())?.expect("a number has a text");
                self.output.extend_from_slice(&text.as_bytes());
            }
            Value::String(text) => self.write_string(&text.as_bytes())?,
            Value::Table(table) if depth == MAX_NESTING_DEPTH => {
                check_excess_nesting(self.lua, table, depth, self.budget)?;
                return Err(Error::runtime(format!("Cannot serialise, excessive nesting ({})", depth + 1)));
            }
            Value::Table(table) => self.write_table(table, depth + 1)?,
            _ => return Err(refuse_value(value, "type not supported")),
        }
        self.budget.charge_encoding(old_bytes, self.output.len())
    }

    fn write_string(&mut self, text: &[u8]) -> mlua::Result<()> {
        self.output.push(b'"');
        for &byte in text {
            match byte {
                b'"' | b'\\' | b'/' => self.output.extend([b'\\', byte]),
                8..=10 | 12 | 13 => self.output.extend([b'\\', b"btn fr"[usize::from(byte - 8)]]),
                ..32 | 127 => write!(self.output, "\\u{byte:04x}")?,
                _ => self.output.push(byte),
            }
        }
        self.output.push(b'"');
        Ok(())
    }

    fn write_table(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        let Some((length @ 1.., item_count)) = measure_array(table)? else {
            return self.write_object(table, depth);
        };
        if length > MAX_SPARSE_LENGTH.max(2 * item_count) {
            return Err(Error::runtime("Cannot serialise table: excessively sparse array"));
        }
        for index in 1..=length {
            self.output.push(if index == 1 { b'[' } else { b',' });
            self.write_value(&table.raw_get(index)?, depth)?;
        }
        self.output.push(b']');
        Ok(())
    }

    fn write_object(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        self.output.push(b'{');
        let mut separator: &[u8] = b"";
        table.for_each(|key: Value, value: Value| {
            let quote: &[u8] = match key {
                Value::String(_) => b"",
                Value::Integer(_) | Value::Number(_) => b"\"",
                _ => return Err(refuse_value(&key, "table key must be a number or string")),
            };
            self.output.extend(std::mem::replace(&mut separator, b",").iter().chain(quote));
            self.write_value(&key, depth)?;
            self.output.extend(quote.iter().chain(b":"));
            self.write_value(&value, depth)
        })?;
        self.output.push(b'}');
        Ok(())
    }
}

/// Returns the highest key and the number of keys of `table`, if all of them are positive integers.
pub(super) fn measure_array(table: &Table) -> mlua::Result<Option<(u64, u64)>> {
    let mut measures = Some((0u64, 0));
    table.for_each(|key: Value, _: Value| {
        let index = get_number(&key).filter(|&index| index >= 1.0 && index.fract() == 0.0);
        measures = measures
            .zip(index)
            .map(|((length, item_count), index)| (length.max(index as u64), item_count + 1));
        Ok(())
    })?;
    Ok(measures)
}

struct Decoder<'a, 't> {
    lua: &'a Lua,
    budget: &'a Budget,
    /// The failure of Lua that ended the decoding. The error type of the parser cannot carry it.
    lua_error: &'a mut Option<Error>,
    /// The unread part of the text whose structure is being decoded.
    lenient_text: Option<&'a Cell<&'t [u8]>>,
}

impl<'t> Decoder<'_, 't> {
    fn check_result<T, E: de::Error>(&mut self, result: mlua::Result<T>) -> Result<T, E> {
        result.and_then(|value| self.budget.charge_encoding(0, 0).and(Ok(value))).map_err(|error| {
            *self.lua_error = Some(error);
            E::custom("Lua failed")
        })
    }

    /// Returns the value that the current placeholder stands for, if a structure is being decoded.
    fn resolve_placeholder<E: de::Error>(&mut self) -> Option<Result<Value, E>> {
        let mut rest = self.lenient_text?.get();
        let value = read_scalar(self.lua, &mut rest);
        self.lenient_text?.set(rest);
        Some(self.check_result(value))
    }

    fn borrow_decoder(&mut self) -> Decoder<'_, 't> {
        Decoder { lua_error: self.lua_error, ..*self }
    }
}

impl<'de> DeserializeSeed<'de> for Decoder<'_, '_> {
    type Value = Value;

    fn deserialize<D: de::Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Decoder<'_, '_> {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::NULL)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(Value::Boolean(value))
    }

    fn visit_i64<E>(self, number: i64) -> Result<Value, E> {
        Ok(Value::Number(number as f64))
    }

    fn visit_u64<E: de::Error>(mut self, number: u64) -> Result<Value, E> {
        self.resolve_placeholder().unwrap_or(Ok(Value::Number(number as f64)))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Value, E> {
        Ok(Value::Number(number))
    }

    fn visit_str<E: de::Error>(mut self, text: &str) -> Result<Value, E> {
        self.resolve_placeholder()
            .unwrap_or_else(|| self.check_result(self.lua.create_string(text)).map(Value::String))
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Value, A::Error> {
        let table = self.check_result(self.lua.create_table())?;
        while let Some(item) = items.next_element_seed(self.borrow_decoder())? {
            self.check_result(table.raw_push(item))?;
        }
        Ok(Value::Table(table))
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut pairs: A) -> Result<Value, A::Error> {
        let table = self.check_result(self.lua.create_table())?;
        while let Some(key) = pairs.next_key_seed(self.borrow_decoder())? {
            let value = pairs.next_value_seed(self.borrow_decoder())?;
            self.check_result(table.raw_set(key, value))?;
        }
        Ok(Value::Table(table))
    }
}
