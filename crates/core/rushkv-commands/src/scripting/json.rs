//! `cjson`, which follows Lua CJSON.

use std::cell::Cell;
use std::fmt;
use std::io::Write;

use mlua::{Error, Function, Lua, LuaString, Table, Value};
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};

use super::budget::Budget;
use super::conversion::{check_excess_nesting, get_number, get_type_name, refuse_nesting};
use super::json_settings::{InvalidNumbers, MAX_PRECISION, Settings, SharedSettings, add_functions};
use super::lenient_json::{extract_structure, read_scalar};
use super::libraries::MAX_NESTING_DEPTH;

/// A table whose metatable has this field is encoded as an array even if it is empty.
const ARRAY_FIELD: &str = "__is_cjson_array";
/// The cost of `cjson.new`.
const INSTRUCTIONS_PER_LIBRARY: u64 = 4_096;

pub(super) fn create_library(lua: &Lua, budget: &Budget, settings: &SharedSettings) -> mlua::Result<Table> {
    let [encoding_budget, decoding_budget, library_budget] = [budget.clone(), budget.clone(), budget.clone()];
    let [encoding_settings, decoding_settings] = [settings.clone(), settings.clone()];
    let encode_value = move |lua: &Lua, value: Value| {
        let settings = *encoding_settings.lock_settings();
        let mut encoder = Encoder { lua, budget: &encoding_budget, settings, output: Vec::new() };
        encoder.write_value(&value, 0)?;
        lua.create_string(encoder.output)
    };
    let decode_text = move |lua: &Lua, text: LuaString| {
        let (bytes, budget) = (text.as_bytes(), &decoding_budget);
        budget.charge_instructions(bytes.len() as u64 / 2)?;
        let settings = &{ *decoding_settings.lock_settings() };
        parse_json(lua, budget, settings, &bytes, None)?.or_else(|error| {
            budget.charge_instructions(bytes.len() as u64)?;
            let structure =
                extract_structure(&bytes).ok_or_else(|| Error::runtime(format!("invalid JSON: {error}")))?;
            parse_json(lua, budget, settings, &structure, Some(&bytes))?
                .map_err(|_| refuse_nesting(MAX_NESTING_DEPTH - 1, budget))
        })
    };
    let library = lua.create_table()?;
    library.set("encode", lua.create_function(encode_value)?)?;
    library.set("decode", lua.create_function(decode_text)?)?;
    let create_copy = move |lua: &Lua, ()| {
        library_budget.charge_instructions(INSTRUCTIONS_PER_LIBRARY)?;
        create_library(lua, &library_budget, &SharedSettings::default())
    };
    library.set("new", lua.create_function(create_copy)?)?;
    library.set("null", Value::NULL)?;
    library.set("_NAME", "cjson")?;
    library.set("_VERSION", "2.1.0")?;
    add_functions(lua, &library, budget, settings)?;
    Ok(library)
}

/// Decodes `json`, which may be the structure of `lenient_text`. The outer error is a failure of Lua.
fn parse_json(
    lua: &Lua,
    budget: &Budget,
    settings: &Settings,
    json: &[u8],
    lenient_text: Option<&[u8]>,
) -> mlua::Result<serde_json::Result<Value>> {
    let (mut deserializer, mut lua_error) = (serde_json::Deserializer::from_slice(json), None);
    let lenient_text = lenient_text.map(Cell::new);
    let value = Decoder {
        lua,
        budget,
        settings,
        depth: 0,
        lua_error: &mut lua_error,
        lenient_text: lenient_text.as_ref(),
    }
    .deserialize(&mut deserializer);
    lua_error.map_or_else(|| Ok(value.and_then(|value| deserializer.end().map(|()| value))), Err)
}

fn refuse_value(value: &Value, reason: &str) -> Error {
    Error::runtime(format!("Cannot serialise {}: {reason}", get_type_name(value)))
}

struct Encoder<'a> {
    lua: &'a Lua,
    budget: &'a Budget,
    settings: Settings,
    output: Vec<u8>,
}

impl Encoder<'_> {
    fn write_value(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        let old_bytes = self.output.len();
        match value {
            Value::Nil | Value::LightUserData(_) => self.output.extend_from_slice(b"null"),
            Value::Boolean(value) => write!(self.output, "{value}")?,
            Value::Integer(number) if number.unsigned_abs() < 10u64.pow(self.settings.precision as u32) => {
                write!(self.output, "{number}")?
            }
            Value::Number(number) if !number.is_finite() => match self.settings.invalid_numbers {
                InvalidNumbers::Error => return Err(refuse_value(value, "must not be NaN or Inf")),
                InvalidNumbers::Null => self.output.extend_from_slice(b"null"),
                InvalidNumbers::Literal if number.is_nan() => self.output.extend_from_slice(b"nan"),
                InvalidNumbers::Literal => write!(self.output, "{number}")?,
            },
            Value::Integer(_) | Value::Number(_) => {
                let text = self.format_number(value)?;
                self.output.extend_from_slice(&text.as_bytes());
            }
            Value::String(text) => self.write_string(&text.as_bytes())?,
            Value::Table(table)
                if depth == MAX_NESTING_DEPTH.min(self.settings.max_encoding_depth as usize) =>
            {
                if depth < self.settings.max_encoding_depth as usize {
                    check_excess_nesting(self.lua, table, depth, self.budget)?;
                }
                return Err(Error::runtime(format!("Cannot serialise, excessive nesting ({})", depth + 1)));
            }
            Value::Table(table) => self.write_table(table, depth + 1)?,
            _ => return Err(refuse_value(value, "type not supported")),
        }
        self.budget.charge_encoding(old_bytes, self.output.len())
    }

    fn format_number(&self, number: &Value) -> mlua::Result<LuaString> {
        if self.settings.precision == MAX_PRECISION {
            return Ok(self.lua.coerce_string(number.clone())?.expect("a number has a text"));
        }
        let format_text: Function = self.lua.globals().get::<Table>("string")?.get("format")?;
        format_text.call((format!("%.{}g", self.settings.precision), number))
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
        let (length, item_count) = match measure_array(table)? {
            Some((0, _)) if is_marked_array(table)? => return Ok(self.output.write_all(b"[]")?),
            // Lua CJSON keeps an index in an `int`.
            Some((length @ 1..=0x7fff_ffff, item_count)) => (length, item_count),
            _ => return self.write_object(table, depth),
        };
        let Settings { sparse_ratio, safe_sparse_length, converts_sparse_arrays, .. } = self.settings;
        if sparse_ratio > 0 && length > safe_sparse_length.max(sparse_ratio * item_count) {
            return match converts_sparse_arrays {
                true => self.write_object(table, depth),
                false => Err(Error::runtime("Cannot serialise table: excessively sparse array")),
            };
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

fn is_marked_array(table: &Table) -> mlua::Result<bool> {
    table.metatable().map_or(Ok(false), |metatable| metatable.raw_get(ARRAY_FIELD))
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
    settings: &'a Settings,
    /// The number of tables around the next value.
    depth: u64,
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
        Decoder { lua_error: self.lua_error, depth: self.depth + 1, ..*self }
    }

    fn create_table(&self, is_array: bool) -> mlua::Result<Table> {
        if self.depth == self.settings.max_decoding_depth {
            return Err(Error::runtime(format!(
                "Found too many nested data structures ({})",
                self.depth + 1
            )));
        }
        let table = self.lua.create_table()?;
        if is_array && self.settings.marks_arrays {
            table.set_metatable(Some(self.lua.create_table_from([(ARRAY_FIELD, true)])?))?;
        }
        Ok(table)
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
        let table = self.check_result(self.create_table(true))?;
        while let Some(item) = items.next_element_seed(self.borrow_decoder())? {
            self.check_result(table.raw_push(item))?;
        }
        Ok(Value::Table(table))
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut pairs: A) -> Result<Value, A::Error> {
        let table = self.check_result(self.create_table(false))?;
        while let Some(key) = pairs.next_key_seed(self.borrow_decoder())? {
            let value = pairs.next_value_seed(self.borrow_decoder())?;
            self.check_result(table.raw_set(key, value))?;
        }
        Ok(Value::Table(table))
    }
}
