//! The native functions from which `sandbox.lua` builds the libraries, and the small ones among those.

use std::sync::{Arc, Mutex};

use mlua::{Lua, Table, Value, Variadic};
use rushkv_types::Random;

use super::budget::Budget;
use super::cache::compute_digest;
use super::calls::{ARGUMENT_TABLE_MARKER, PERMISSION_MARKER, PROTOCOL_MARKER};
use super::json_settings::SharedSettings;
use super::{json, msgpack, patterns};

/// The deepest nesting that `cjson` and `cmsgpack` encode or decode.
pub(super) const MAX_NESTING_DEPTH: usize = 128;
/// The deepest nesting that the `cjson` of Redis encodes or decodes.
pub(super) const MAX_REDIS_NESTING_DEPTH: usize = 1000;

/// The generator of `math.random`. Each run seeds it from its request.
#[derive(Clone)]
pub(super) struct RandomState(Arc<Mutex<Random>>);

impl Default for RandomState {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Random::new(0))))
    }
}

impl RandomState {
    pub(super) fn set_seed(&self, seed: u64) {
        *self.0.lock().expect("a panic ends the process") = Random::new(seed);
    }

    fn draw_number(&self, bounds: &[f64]) -> mlua::Result<f64> {
        let fraction =
            (self.0.lock().expect("a panic ends the process").draw_u64() >> 11) as f64 / (1u64 << 53) as f64;
        let (low, high) = match *bounds {
            [] => return Ok(fraction),
            [high] => (1.0, high.trunc()),
            [low, high] => (low.trunc(), high.trunc()),
            _ => return Err(mlua::Error::runtime("wrong number of arguments")),
        };
        if low > high {
            return Err(mlua::Error::runtime(format!(
                "bad argument #{} to 'random' (interval is empty)",
                bounds.len()
            )));
        }
        Ok(low + (fraction * (high - low + 1.0)).floor())
    }
}

pub(super) fn create_native_functions(
    lua: &Lua,
    budget: &Budget,
    random: &RandomState,
    json_settings: &SharedSettings,
) -> mlua::Result<Table> {
    let native = lua.create_table()?;
    let [plain_budget, digest_budget, refusal_budget] = [budget.clone(), budget.clone(), budget.clone()];
    let refuse_script = move |_: &Lua, message: String| Err::<(), _>(refusal_budget.refuse_script(message));
    native.set("refuse_script", lua.create_function(refuse_script)?)?;
    native.set(
        "charge",
        lua.create_function(move |_, count: f64| plain_budget.charge_instructions(count as u64))?,
    )?;
    let hash_text = move |lua: &Lua, value: Value| {
        // Redis hashes a value of any other type, such as the `false` of an absent key, like an empty string.
        let text = lua.coerce_string(value)?.map_or_else(|| lua.create_string(""), Ok)?;
        digest_budget.charge_instructions(text.as_bytes().len() as u64 / 2)?;
        lua.create_string(compute_digest(&text.as_bytes()))
    };
    native.set("sha1hex", lua.create_function(hash_text)?)?;
    let [drawn, seeded] = [random.clone(), random.clone()];
    native.set("random", lua.create_function(move |_, bounds: Variadic<f64>| drawn.draw_number(&bounds))?)?;
    let set_seed = move |_: &Lua, seed: f64| {
        seeded.set_seed(seed.to_bits());
        Ok(())
    };
    native.set("randomseed", lua.create_function(set_seed)?)?;
    native.set("charge_pattern", patterns::create_charge_function(lua, budget.clone())?)?;
    native.set("protocol_marker", PROTOCOL_MARKER)?;
    native.set("permission_marker", PERMISSION_MARKER)?;
    native.set("argument_table_marker", ARGUMENT_TABLE_MARKER)?;
    native.set("cjson", json::create_library(lua, budget, json_settings)?)?;
    native.set("cmsgpack", msgpack::create_library(lua, budget)?)?;
    native.set("bit", create_bit_library(lua)?)?;
    Ok(native)
}

/// Returns the low 32 bits of the integer nearest to `number`. From 2^51 on, the result is only that of LuaBitOp.
fn convert_to_bits(number: f64) -> i32 {
    // The sum has the integer in the low bits of its mantissa.
    (number + (3u64 << 51) as f64).to_bits() as i32
}

/// Returns the functions of LuaBitOp.
fn create_bit_library(lua: &Lua) -> mlua::Result<Table> {
    type UnaryOperator = fn(i32) -> i32;
    type Operator = fn(i32, i32) -> i32;
    let unary_operators: [(_, UnaryOperator); 3] =
        [("tobit", |bits| bits), ("bnot", |bits| !bits), ("bswap", i32::swap_bytes)];
    let binary_operators: [(_, Operator); 3] = [
        ("band", |left, right| left & right),
        ("bor", |left, right| left | right),
        ("bxor", |left, right| left ^ right),
    ];
    let shift_operators: [(_, Operator); 5] = [
        ("lshift", |bits, count| bits.wrapping_shl(count as u32)),
        ("rshift", |bits, count| (bits as u32).wrapping_shr(count as u32) as i32),
        ("arshift", |bits, count| bits.wrapping_shr(count as u32)),
        ("rol", |bits, count| bits.rotate_left(count as u32)),
        ("ror", |bits, count| bits.rotate_right(count as u32)),
    ];
    let library = lua.create_table()?;
    for (name, operator) in unary_operators {
        library.set(name, lua.create_function(move |_, number| Ok(operator(convert_to_bits(number))))?)?;
    }
    for (name, operator) in binary_operators {
        let apply_operator = move |_: &Lua, (first, others): (f64, Variadic<f64>)| {
            Ok(others.into_iter().map(convert_to_bits).fold(convert_to_bits(first), operator))
        };
        library.set(name, lua.create_function(apply_operator)?)?;
    }
    for (name, operator) in shift_operators {
        let shift_bits =
            move |_: &Lua, (number, count)| Ok(operator(convert_to_bits(number), convert_to_bits(count)));
        library.set(name, lua.create_function(shift_bits)?)?;
    }
    let format_hex = |_: &Lua, (number, digit_count): (f64, Option<f64>)| {
        let (bits, digit_count) = (convert_to_bits(number), digit_count.map_or(8, convert_to_bits));
        let digits = if digit_count < 0 { format!("{bits:08X}") } else { format!("{bits:08x}") };
        Ok(digits[8 - digit_count.unsigned_abs().min(8) as usize..].to_owned())
    };
    library.set("tohex", lua.create_function(format_hex)?)?;
    Ok(library)
}
