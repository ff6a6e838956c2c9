//! The settings of `cjson`. Each run starts with the defaults, so no script depends on an earlier one.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};

use mlua::{Error, IntoLuaMulti, Lua, MultiValue, Table, Value, Variadic};

use super::budget::Budget;
use super::libraries::MAX_REDIS_NESTING_DEPTH;

/// The significant digits with which Lua itself prints a number.
pub(super) const MAX_PRECISION: u64 = 14;
const MAX_INTEGER: u64 = i32::MAX as u64;

/// What `cjson.encode` does with NaN and the infinities.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum InvalidNumbers {
    Error,
    Literal,
    Null,
}

#[derive(Clone, Copy)]
pub(super) struct Settings {
    /// An excessively sparse array becomes an object instead of an error.
    pub converts_sparse_arrays: bool,
    /// An array is excessively sparse if its length exceeds both this many times its number of items and
    /// `safe_sparse_length`. With 0, none is.
    pub sparse_ratio: u64,
    pub safe_sparse_length: u64,
    pub max_encoding_depth: u64,
    pub max_decoding_depth: u64,
    pub precision: u64,
    pub invalid_numbers: InvalidNumbers,
    /// Decoded arrays get a metatable, with which an empty one is encoded as an array again.
    pub marks_arrays: bool,
    /// It has no effect.
    keeps_buffer: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            converts_sparse_arrays: false,
            sparse_ratio: 2,
            safe_sparse_length: 10,
            max_encoding_depth: MAX_REDIS_NESTING_DEPTH as u64,
            max_decoding_depth: MAX_REDIS_NESTING_DEPTH as u64,
            precision: MAX_PRECISION,
            invalid_numbers: InvalidNumbers::Error,
            marks_arrays: false,
            keeps_buffer: true,
        }
    }
}

/// The settings that the functions of one `cjson` table share.
#[derive(Clone, Default)]
pub(super) struct SharedSettings(Arc<Mutex<Settings>>);

impl SharedSettings {
    pub(super) fn lock_settings(&self) -> MutexGuard<'_, Settings> {
        self.0.lock().expect("a panic ends the process")
    }
}

/// One call of a function that changes the settings for which it has an argument other than nil, and returns all of its own.
struct Call<'a> {
    lua: &'a Lua,
    budget: &'a Budget,
    name: &'a str,
    arguments: &'a [Value],
}

impl Call<'_> {
    fn get_argument(&self, index: usize) -> Option<&Value> {
        self.arguments.get(index).filter(|value| !value.is_nil())
    }

    fn reject_argument(&self, index: usize, reason: &str) -> Error {
        Error::runtime(format!("bad argument #{} to '{}' ({reason})", index + 1, self.name))
    }

    /// Sets `flag` from the first argument, and returns it.
    fn update_flag(&self, flag: &mut bool) -> mlua::Result<bool> {
        match self.get_argument(0) {
            None => {}
            Some(Value::Boolean(value)) => *flag = *value,
            Some(Value::String(text)) if *text == "on" || *text == "off" => *flag = *text == "on",
            Some(_) => return Err(self.reject_argument(0, "invalid option")),
        }
        Ok(*flag)
    }

    /// Sets `setting` from the argument at `index`, and returns it.
    fn update_integer(
        &self,
        index: usize,
        range: RangeInclusive<u64>,
        setting: &mut u64,
    ) -> mlua::Result<u64> {
        if let Some(value) = self.get_argument(index) {
            let (min, max) = range.into_inner();
            let number = self.lua.coerce_number(value.clone())?;
            let number = number.filter(|number| (min as f64..=max as f64).contains(&number.trunc()));
            let describe_range =
                || self.reject_argument(index, &format!("expected integer between {min} and {max}"));
            *setting = number.ok_or_else(describe_range)? as u64;
        }
        Ok(*setting)
    }

    fn update_depth(&self, depth: &mut u64) -> mlua::Result<MultiValue> {
        if self.update_integer(0, 1..=MAX_INTEGER, depth)? > MAX_REDIS_NESTING_DEPTH as u64 {
            let message = format!("cjson.{} exceeds the limit of {MAX_REDIS_NESTING_DEPTH}", self.name);
            return Err(self.budget.refuse_script(message));
        }
        depth.into_lua_multi(self.lua)
    }

    fn update_invalid_numbers(&self, setting: &mut InvalidNumbers) -> mlua::Result<MultiValue> {
        *setting = match self.get_argument(0) {
            None => *setting,
            Some(Value::String(text)) if *text == "null" => InvalidNumbers::Null,
            Some(_) if self.update_flag(&mut false)? => InvalidNumbers::Literal,
            Some(_) => InvalidNumbers::Error,
        };
        match *setting {
            InvalidNumbers::Null => "null".into_lua_multi(self.lua),
            setting => (setting == InvalidNumbers::Literal).into_lua_multi(self.lua),
        }
    }
}

type UpdateSettings = fn(&Call<'_>, &mut Settings) -> mlua::Result<MultiValue>;

/// The name, the number of parameters and the body of each function.
const FUNCTIONS: [(&str, usize, UpdateSettings); 8] = [
    ("encode_sparse_array", 3, |call, settings| {
        let converts_sparse_arrays = call.update_flag(&mut settings.converts_sparse_arrays)?;
        let ratio = call.update_integer(1, 0..=MAX_INTEGER, &mut settings.sparse_ratio)?;
        let safe_length = call.update_integer(2, 0..=MAX_INTEGER, &mut settings.safe_sparse_length)?;
        (converts_sparse_arrays, ratio, safe_length).into_lua_multi(call.lua)
    }),
    ("encode_max_depth", 1, |call, settings| call.update_depth(&mut settings.max_encoding_depth)),
    ("decode_max_depth", 1, |call, settings| call.update_depth(&mut settings.max_decoding_depth)),
    ("encode_number_precision", 1, |call, settings| {
        call.update_integer(0, 1..=MAX_PRECISION, &mut settings.precision)?.into_lua_multi(call.lua)
    }),
    ("encode_keep_buffer", 1, |call, settings| {
        call.update_flag(&mut settings.keeps_buffer)?.into_lua_multi(call.lua)
    }),
    ("encode_invalid_numbers", 1, |call, settings| {
        call.update_invalid_numbers(&mut settings.invalid_numbers)
    }),
    ("decode_array_with_array_mt", 1, |call, settings| {
        call.update_flag(&mut settings.marks_arrays)?.into_lua_multi(call.lua)
    }),
    ("decode_invalid_numbers", 1, |call, _| match call.update_flag(&mut true)? {
        true => true.into_lua_multi(call.lua),
        false => {
            Err(call.budget.refuse_script("cjson.decode_invalid_numbers(false) is not supported".to_owned()))
        }
    }),
];

/// Adds the functions that read and change `settings` to `library`.
pub(super) fn add_functions(
    lua: &Lua,
    library: &Table,
    budget: &Budget,
    settings: &SharedSettings,
) -> mlua::Result<()> {
    for (name, parameter_count, update_settings) in FUNCTIONS {
        let (budget, settings) = (budget.clone(), settings.clone());
        let run_function = move |lua: &Lua, arguments: Variadic<Value>| {
            let call = Call { lua, budget: &budget, name, arguments: &arguments };
            if arguments.len() > parameter_count {
                return Err(call.reject_argument(parameter_count, "found too many arguments"));
            }
            update_settings(&call, &mut settings.lock_settings())
        };
        library.set(name, lua.create_function(run_function)?)?;
    }
    Ok(())
}
