//! `cmsgpack`: `pack` and the `unpack` functions.

use mlua::{Error, Lua, LuaString, MultiValue, Table, Value, Variadic};
use rmp::{Marker, decode, encode};

use super::budget::Budget;
use super::conversion::{check_table_key, get_number, refuse_nesting};
use super::json::measure_array;
use super::libraries::MAX_NESTING_DEPTH;

/// As in Valkey, a table at this depth is packed as nil, which also ends a cycle.
const MAX_PACKED_DEPTH: usize = 16;

pub(super) fn create_library(lua: &Lua, budget: &Budget) -> mlua::Result<Table> {
    let [packing_budget, all_budget, one_budget, limit_budget] = std::array::from_fn(|_| budget.clone());
    let pack_values = move |lua: &Lua, values: Variadic<Value>| {
        let mut output = Vec::new();
        values.iter().try_for_each(|value| pack_value(&mut output, value, 0, &packing_budget))?;
        lua.create_string(output)
    };
    let unpack_all = move |lua: &Lua, text| unpack_values(lua, &text, (0, 0), &all_budget);
    let unpack_one = move |lua: &Lua, (text, offset): (LuaString, Option<f64>)| {
        unpack_values(lua, &text, (offset.unwrap_or(0.0) as i64, 1), &one_budget)
    };
    let unpack_limit = move |lua: &Lua, (text, limit, offset): (LuaString, f64, Option<f64>)| {
        unpack_values(lua, &text, (offset.unwrap_or(0.0) as i64, limit as i64), &limit_budget)
    };
    let library = lua.create_table()?;
    library.set("pack", lua.create_function(pack_values)?)?;
    library.set("unpack", lua.create_function(unpack_all)?)?;
    library.set("unpack_one", lua.create_function(unpack_one)?)?;
    library.set("unpack_limit", lua.create_function(unpack_limit)?)?;
    Ok(library)
}

/// Returns the next offset, or -1 at the end of `text`, and at most `limit` values from `offset` on. If both are 0, returns
/// all values and no offset.
fn unpack_values(
    lua: &Lua,
    text: &LuaString,
    (offset, limit): (i64, i64),
    budget: &Budget,
) -> mlua::Result<MultiValue> {
    let bytes = text.as_bytes();
    if offset < 0 || limit < 0 {
        return Err(Error::runtime(format!(
            "Invalid request to unpack with offset of {offset} and limit of {limit}."
        )));
    }
    let describe_offset =
        || Error::runtime(format!("Start offset {offset} greater than input length {}.", bytes.len()));
    let mut input = bytes.get(offset as usize..).ok_or_else(describe_offset)?;
    let is_unlimited = (offset, limit) == (0, 0);
    let mut values = MultiValue::new();
    while !input.is_empty() && (is_unlimited || values.len() < limit as usize) {
        values.push_back(unpack_value(lua, &mut input, 0, budget)?);
    }
    if !is_unlimited {
        values.push_front(Value::Number(if input.is_empty() {
            -1.0
        } else {
            (bytes.len() - input.len()) as f64
        }));
    }
    Ok(values)
}

fn pack_value(output: &mut Vec<u8>, value: &Value, depth: usize, budget: &Budget) -> mlua::Result<()> {
    let old_bytes = output.len();
    match (value, get_number(value)) {
        (_, Some(number))
            if number.fract() == 0.0 && (i64::MIN as f64..i64::MAX as f64).contains(&number) =>
        {
            _ = encode::write_sint(output, number as i64).map_err(Error::external)?
        }
        (_, Some(number)) if f64::from(number as f32) == number => {
            encode::write_f32(output, number as f32).map_err(Error::external)?
        }
        (_, Some(number)) => encode::write_f64(output, number).map_err(Error::external)?,
        (Value::Boolean(value), _) => encode::write_bool(output, *value)?,
        (Value::String(text), _) => {
            encode::write_str_len(output, text.as_bytes().len() as u32).map_err(Error::external)?;
            output.extend_from_slice(&text.as_bytes());
        }
        (Value::Table(table), _) if depth < MAX_PACKED_DEPTH => pack_table(output, table, depth + 1, budget)?,
        _ => encode::write_nil(output)?,
    }
    budget.charge_encoding(old_bytes, output.len())
}

fn pack_table(output: &mut Vec<u8>, table: &Table, depth: usize, budget: &Budget) -> mlua::Result<()> {
    if let Some((length, _)) = measure_array(table)?.filter(|(length, item_count)| length == item_count) {
        encode::write_array_len(output, length as u32).map_err(Error::external)?;
        return table.sequence_values().try_for_each(|item| pack_value(output, &item?, depth, budget));
    }
    let mut pair_count = 0;
    table.for_each(|key: Value, _: Value| check_table_key(&key, budget).map(|()| pair_count += 1))?;
    encode::write_map_len(output, pair_count).map_err(Error::external)?;
    table.for_each(|key: Value, value: Value| {
        [key, value].iter().try_for_each(|part| pack_value(output, part, depth, budget))
    })
}

fn report_missing_bytes<E>(_: E) -> Error {
    Error::runtime("Missing bytes in input.")
}

fn unpack_value(lua: &Lua, input: &mut &[u8], depth: usize, budget: &Budget) -> mlua::Result<Value> {
    use Marker::{
        Array16, Array32, Bin8, Bin16, Bin32, FixArray, FixMap, FixStr, Map16, Map32, Str8, Str16, Str32,
    };

    budget.charge_encoding(0, 0)?;
    let marker = decode::read_marker(&mut { *input }).map_err(report_missing_bytes)?;
    Ok(match marker {
        Marker::Null => decode::read_nil(input).map(|()| Value::Nil).map_err(report_missing_bytes)?,
        Marker::True | Marker::False => {
            Value::Boolean(decode::read_bool(input).map_err(report_missing_bytes)?)
        }
        Marker::F32 => Value::Number(decode::read_f32(input).map_err(report_missing_bytes)?.into()),
        Marker::F64 => Value::Number(decode::read_f64(input).map_err(report_missing_bytes)?),
        FixStr(_) | Str8 | Str16 | Str32 | Bin8 | Bin16 | Bin32 => {
            let is_binary = matches!(marker, Bin8 | Bin16 | Bin32);
            let length = if is_binary { decode::read_bin_len(input) } else { decode::read_str_len(input) };
            let bytes = input.split_off(..length.map_err(report_missing_bytes)? as usize);
            Value::String(lua.create_string(bytes.ok_or_else(|| report_missing_bytes(()))?)?)
        }
        FixArray(_) | Array16 | Array32 | FixMap(_) | Map16 | Map32 => {
            if depth == MAX_NESTING_DEPTH {
                return Err(refuse_nesting(depth, budget));
            }
            let (table, is_map) = (lua.create_table()?, matches!(marker, FixMap(_) | Map16 | Map32));
            let length = if is_map { decode::read_map_len(input) } else { decode::read_array_len(input) };
            for index in 1..=length.map_err(report_missing_bytes)? {
                let key = if is_map {
                    unpack_value(lua, input, depth + 1, budget)?
                } else {
                    Value::Integer(index.into())
                };
                table.raw_set(key, unpack_value(lua, input, depth + 1, budget)?)?;
            }
            Value::Table(table)
        }
        _ => Value::Number(decode::read_int(input).map_err(|error| match error {
            decode::NumValueReadError::TypeMismatch(_) => Error::runtime("Bad data format in input."),
            error => report_missing_bytes(error),
        })?),
    })
}
