//! Conversions between Lua values and the arguments and replies of commands, by Valkey's rules.

use mlua::{IntoLua, Lua, LuaString, Table, Value};
use rushkv_resp::{Protocol, Reply, ReplyWriter, format_double, parse_reply};

use super::budget::Budget;
use crate::error::CommandError;

/// The deepest nesting of a script's reply. Inside a transaction, it is what the native client can decode.
const MAX_REPLY_DEPTH: usize = 30;

/// Returns the number in `value`. The binding turns some numbers into integers, although Lua 5.1 has none.
pub(super) fn get_number(value: &Value) -> Option<f64> {
    value.as_number().or(value.as_integer().map(|integer| integer as f64))
}

/// Returns the name that `type` gives.
pub(super) fn get_type_name(value: &Value) -> &'static str {
    match value {
        Value::Integer(_) => "number",
        Value::LightUserData(_) => "userdata",
        _ => value.type_name(),
    }
}

/// Returns an error for a key whose position in a table depends on its address.
pub(super) fn check_table_key(key: &Value) -> mlua::Result<()> {
    match key {
        Value::Boolean(_) | Value::Integer(_) | Value::Number(_) | Value::String(_) => Ok(()),
        _ => Err(mlua::Error::runtime(format!(
            "cannot encode a table with a key of type {}",
            get_type_name(key)
        ))),
    }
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
pub(super) fn convert_reply(lua: &Lua, reply: &[u8], protocol: Protocol) -> mlua::Result<Value> {
    match parse_reply(reply).ok().flatten().expect("a command has one reply").0 {
        Reply::Error(message) => {
            Err(mlua::Error::external(CommandError::from(String::from_utf8_lossy(&message).into_owned())))
        }
        reply => ReplyValue(&reply, protocol).into_lua(lua),
    }
}

struct ReplyValue<'a>(&'a Reply<'a>, Protocol);

impl IntoLua for ReplyValue<'_> {
    fn into_lua(self, lua: &Lua) -> mlua::Result<Value> {
        let Self(reply, protocol) = self;
        let wrap_reply = |reply| ReplyValue(reply, protocol);
        let (field, value) = match reply {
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

/// Writes the result of a script as its reply.
pub(super) struct ResultWriter<'a, 'b> {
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
            Value::Table(_) if depth == MAX_REPLY_DEPTH => {
                self.reply.write_error("ERR reached lua stack limit")
            }
            Value::Table(table) => self.write_table(table, depth + 1)?,
            _ => self.reply.write_null(),
        }
        self.budget.charge_encoding(old_bytes, self.reply.buffer.len())
    }

    /// A table with one of the fields that `redis.call` creates is that type of reply. Any other is an array.
    fn write_table(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        let get_text =
            |field| table.raw_get(field).map(|value: Value| value.as_string().map(LuaString::as_bytes));
        if let Some(message) = get_text("err")? {
            self.reply.write_error(&*message);
        } else if let Some(text) = get_text("ok")? {
            self.reply.write_simple(&*text);
        } else if let Some(number) = get_number(&table.raw_get("double")?) {
            self.reply.write_double(number);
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

    fn write_pairs(&mut self, table: &Table, has_values: bool, depth: usize) -> mlua::Result<()> {
        let (mut pair_count, mut has_valid_keys) = (0, true);
        table.for_each(|key: Value, _: Value| {
            (pair_count, has_valid_keys) = (pair_count + 1, has_valid_keys && check_table_key(&key).is_ok());
            Ok(())
        })?;
        if !has_valid_keys {
            self.reply.write_error("ERR the keys of a map or set must be strings, numbers or booleans");
            return self.budget.charge_instructions(pair_count as u64);
        }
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
