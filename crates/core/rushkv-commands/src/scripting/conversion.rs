//! Conversions between Lua values and the arguments and replies of commands, by Valkey's rules.

use std::borrow::Cow;

use mlua::{BorrowedBytes, IntoLua, Lua, LuaString, Table, Value};
use rushkv_resp::{Protocol, Reply, ReplyWriter, format_double, parse_integer, parse_reply};

use super::budget::Budget;
use super::libraries::MAX_REDIS_NESTING_DEPTH;
use crate::error::CommandError;

/// The deepest nesting of a script's reply. Inside a transaction, it is what the native client can decode.
const MAX_REPLY_DEPTH: usize = 30;
/// The length of the format of a verbatim string, such as `txt`.
const VERBATIM_FORMAT_BYTES: usize = 3;

/// Returns the number in `value`. The binding turns some numbers into integers, although Lua 5.1 has none.
pub(super) fn get_number(value: &Value) -> Option<f64> {
    value.as_number().or(value.as_integer().map(|integer| integer as f64))
}

fn get_text_field(table: &Table, field: &str) -> mlua::Result<Option<BorrowedBytes>> {
    table.raw_get(field).map(|value: Value| value.as_string().map(LuaString::as_bytes))
}

/// Returns the name that `type` gives.
pub(super) fn get_type_name(value: &Value) -> &'static str {
    match value {
        Value::Integer(_) => "number",
        Value::LightUserData(_) => "userdata",
        _ => value.type_name(),
    }
}

/// Stops the script for a key whose position in a table depends on its address.
pub(super) fn check_table_key(key: &Value, budget: &Budget) -> mlua::Result<()> {
    match key {
        Value::Boolean(_) | Value::Integer(_) | Value::Number(_) | Value::String(_) => Ok(()),
        _ => {
            Err(budget
                .refuse_script(format!("cannot encode a table with a key of type {}", get_type_name(key))))
        }
    }
}

/// Is called for a `table` whose `depth` is the limit of an encoder. Stops the script, unless the nesting is too deep for
/// Redis too, as that of a cycle is.
pub(super) fn check_excess_nesting(
    lua: &Lua,
    table: &Table,
    depth: usize,
    budget: &Budget,
) -> mlua::Result<()> {
    // The keys of this table are the distinct tables at one depth.
    let mut level = lua.create_table_from([(table, true)])?;
    for _ in depth..MAX_REDIS_NESTING_DEPTH {
        let next_level = lua.create_table()?;
        level.for_each(|parent: Table, _: bool| {
            parent.for_each(|_: Value, child: Value| {
                budget.charge_encoding(0, 0)?;
                if child.is_table() { next_level.raw_set(child, true) } else { Ok(()) }
            })
        })?;
        if next_level.is_empty() {
            return Err(refuse_nesting(depth, budget));
        }
        level = next_level;
        budget.handle_tick(lua, 0)?;
    }
    Ok(())
}

pub(super) fn refuse_nesting(max_depth: usize, budget: &Budget) -> mlua::Error {
    budget.refuse_script(format!("the nesting of tables exceeds the limit of {max_depth} levels"))
}

pub(super) fn append_argument(output: &mut Vec<u8>, value: &Value) -> Result<(), CommandError> {
    match (value, get_number(value)) {
        (Value::String(text), _) => output.extend_from_slice(&text.as_bytes()),
        (_, Some(number)) => output.extend_from_slice(&format_double(number + 0.0)),
        _ => return Err("ERR Command arguments must be strings or integers".into()),
    }
    Ok(())
}

/// Returns the Lua value of the encoded `reply`, or raises it if it is an error.
pub(super) fn convert_reply(
    lua: &Lua,
    budget: &Budget,
    reply: &[u8],
    protocol: Protocol,
) -> mlua::Result<Value> {
    match parse_reply(reply).ok().flatten().expect("a command has one reply").0 {
        Reply::Error(message) => {
            Err(mlua::Error::external(CommandError::from(String::from_utf8_lossy(&message).into_owned())))
        }
        reply => ReplyValue(Cow::Borrowed(&reply), protocol, budget).into_lua(lua),
    }
}

/// Returns the Lua array of `strings`, such as `ARGV`.
pub(super) fn convert_strings(lua: &Lua, budget: &Budget, strings: &[&[u8]]) -> mlua::Result<Table> {
    let replies = strings
        .iter()
        .map(|&string| ReplyValue(Cow::Owned(Reply::Bulk(string.into())), Protocol::Resp2, budget));
    lua.create_sequence_from(replies)
}

struct ReplyValue<'a>(Cow<'a, Reply<'a>>, Protocol, &'a Budget);

impl IntoLua for ReplyValue<'_> {
    fn into_lua(self, lua: &Lua) -> mlua::Result<Value> {
        let Self(reply, protocol, budget) = self;
        // No hook runs during a conversion, so this is what notices a cancellation.
        budget.charge_instructions(1)?;
        let wrap_reply = |reply| ReplyValue(Cow::Borrowed(reply), protocol, budget);
        let (field, value) = match &*reply {
            Reply::Null if protocol == Protocol::Resp3 => return Ok(Value::Nil),
            Reply::Null => return Ok(Value::Boolean(false)),
            Reply::Boolean(value) => return Ok(Value::Boolean(*value)),
            Reply::Integer(number) => return Ok(Value::Number(*number as f64)),
            Reply::Bulk(bytes) => return lua.create_string(bytes).map(Value::String),
            Reply::Array(items) | Reply::Push(items) => {
                return lua.create_sequence_from(items.iter().map(wrap_reply)).map(Value::Table);
            }
            Reply::Simple(text) => ("ok", Value::String(lua.create_string(text)?)),
            Reply::Error(text) => ("err", Value::String(lua.create_string(text)?)),
            Reply::Double(number) => ("double", Value::Number(*number)),
            Reply::Set(items) => (
                "set",
                Value::Table(lua.create_table_from(items.iter().map(|item| (wrap_reply(item), true)))?),
            ),
            Reply::Map(pairs) => {
                let pairs = pairs.iter().map(|(key, value)| (wrap_reply(key), wrap_reply(value)));
                ("map", Value::Table(lua.create_table_from(pairs)?))
            }
        };
        lua.create_table_from([(field, value)]).map(Value::Table)
    }
}

/// Returns the RESP2 form of `resp3_reply`, which a [`ResultWriter`] has written.
pub(crate) fn convert_result_to_resp2(mut resp3_reply: &[u8]) -> Vec<u8> {
    let mut resp2_reply = Vec::with_capacity(resp3_reply.len());
    let mut writer = ReplyWriter::new(&mut resp2_reply, Protocol::Resp2);
    while let Some(line_end) = memchr::memchr(b'\n', resp3_reply) {
        let (line, rest) = resp3_reply.split_at(line_end + 1);
        let text = &line[1..line_end - 1];
        let parse_length = || parse_integer(text).expect("the header has a length") as usize;
        resp3_reply = rest;
        match line[0] {
            b'$' | b'=' => {
                let format_bytes = if line[0] == b'=' { VERBATIM_FORMAT_BYTES + 1 } else { 0 };
                writer.write_bulk(&rest[format_bytes..parse_length()]);
                resp3_reply = &rest[parse_length() + 2..];
            }
            b',' | b'(' => writer.write_bulk(text),
            b'_' => writer.write_null(),
            b'#' => writer.write_integer((text == b"t").into()),
            b'%' => writer.write_map_header(parse_length()),
            b'~' => writer.write_set_header(parse_length()),
            _ => writer.write_raw(line),
        }
    }
    resp2_reply
}

/// Writes the result of a script as its reply.
pub(super) struct ResultWriter<'a, 'b> {
    pub(super) lua: &'a Lua,
    pub(super) reply: &'a mut ReplyWriter<'b>,
    pub(super) budget: &'a Budget,
    /// The script has selected RESP3, in which `false` is not null.
    pub(super) has_booleans: bool,
}

impl ResultWriter<'_, '_> {
    pub(super) fn write_value(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        let old_bytes = self.reply.buffer.len();
        match value {
            Value::Boolean(value) if self.has_booleans && self.reply.is_resp3() => {
                self.reply.write_raw(if *value { b"#t\r\n" } else { b"#f\r\n" })
            }
            Value::Boolean(value) if self.has_booleans || *value => self.reply.write_integer((*value).into()),
            Value::Integer(number) => self.reply.write_integer(*number),
            Value::Number(number) => self.reply.write_integer(*number as i64),
            Value::String(text) => self.reply.write_bulk(&*text.as_bytes()),
            Value::Table(table) if depth == MAX_REPLY_DEPTH => {
                check_excess_nesting(self.lua, table, depth, self.budget)?;
                self.reply.write_error("ERR reached lua stack limit")
            }
            Value::Table(table) => self.write_table(table, depth + 1)?,
            _ => self.reply.write_null(),
        }
        self.budget.charge_encoding(old_bytes, self.reply.buffer.len())
    }

    /// A table with one of the fields that `redis.call` creates is that type of reply. Any other is an array.
    fn write_table(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        if let Some(message) = get_text_field(table, "err")? {
            self.reply.write_error(&*message);
        } else if let Some(text) = get_text_field(table, "ok")? {
            self.reply.write_simple(&*text);
        } else if let Some(number) = get_number(&table.raw_get("double")?) {
            self.reply.write_double(number);
        } else if let Some(digits) = get_text_field(table, "big_number")? {
            self.write_big_number(&digits);
        } else if let Value::Table(fields) = table.raw_get("verbatim_string")?
            && let Some(format) = get_text_field(&fields, "format")?
            && let Some(text) = get_text_field(&fields, "string")?
        {
            self.write_verbatim_string(&format, &text);
        } else if let Value::Table(pairs) = table.raw_get("map")? {
            self.write_pairs(&pairs, true, depth)?;
        } else if let Value::Table(pairs) = table.raw_get("set")? {
            self.write_pairs(&pairs, false, depth)?;
        } else {
            let (offset, mut length) = (self.reply.buffer.len(), 0);
            for item in table.sequence_values() {
                self.write_value(&item?, depth)?;
                length += 1;
            }
            self.reply.insert_array_header(offset, length);
        }
        Ok(())
    }

    /// Line breaks in `digits` become spaces.
    fn write_big_number(&mut self, digits: &[u8]) {
        let digits: Vec<_> =
            digits.iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }).collect();
        match self.reply.protocol {
            Protocol::Resp2 => self.reply.write_bulk(digits),
            Protocol::Resp3 => self.reply.write_raw(&[b"(", &*digits, b"\r\n"].concat()),
        }
    }

    /// `format` is truncated, or padded with spaces, to [`VERBATIM_FORMAT_BYTES`].
    fn write_verbatim_string(&mut self, format: &[u8], text: &[u8]) {
        self.reply.write_verbatim(text);
        if self.reply.is_resp3() {
            let format_end = self.reply.buffer.len() - text.len() - b":\r\n".len();
            let target = &mut self.reply.buffer[format_end - VERBATIM_FORMAT_BYTES..format_end];
            let format = format.iter().take_while(|&&byte| byte != 0).chain(std::iter::repeat(&b' '));
            target.iter_mut().zip(format).for_each(|(target, &byte)| *target = byte);
        }
    }

    fn write_pairs(&mut self, table: &Table, has_values: bool, depth: usize) -> mlua::Result<()> {
        let mut pair_count = 0;
        table
            .for_each(|key: Value, _: Value| check_table_key(&key, self.budget).map(|()| pair_count += 1))?;
        if has_values {
            self.reply.write_map_header(pair_count)
        } else {
            self.reply.write_set_header(pair_count)
        }
        table.for_each(|key: Value, value: Value| {
            self.write_value(&key, depth)?;
            if has_values { self.write_value(&value, depth) } else { Ok(()) }
        })
    }
}
