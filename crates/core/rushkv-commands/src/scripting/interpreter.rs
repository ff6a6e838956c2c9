//! A sandboxed Lua 5.1 state, which runs any number of scripts. `sandbox.lua` builds their environment.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use mlua::chunk::ChunkMode;
use mlua::{Function, Lua, LuaOptions, RegistryKey, StdLib, Table, Value};

use super::budget::{Budget, INSTRUCTIONS_PER_TICK, Stop};
use super::cache::{Digest, Script};
use super::json_settings::SharedSettings;
use super::libraries::{RandomState, create_native_functions};
use crate::error::CommandError;

const CHUNK_NAME: &str = "@user_script";
/// The sum of the source sizes at which an interpreter is replaced. Each collection visits all compiled scripts.
const MAX_COMPILED_BYTES: usize = 1 << 20;
const COMPILED_OVERHEAD_BYTES: usize = 512;
/// The error handler looks for the script's line in this many stack frames.
const MAX_INSPECTED_FRAMES: usize = 8;
/// The value that Lua raises if an allocation fails.
const MEMORY_ERROR: &str = "not enough memory";
/// The texts in the errors that follow a failed `lua_checkstack`: that of `unpack`, and that of all other callers. They
/// are the same for a failed allocation as for too many values.
const STACK_ERRORS: [&str; 2] = ["too many results to unpack", "stack overflow ("];

/// The compiled `sandbox.lua`. Each script that runs in a job has its own interpreter, most of whose cost would be the parsing.
static SANDBOX_BYTECODE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let lua = Lua::new();
    let sandbox = lua.load(include_str!("sandbox.lua")).set_name("=sandbox").into_function();
    sandbox.expect("the sandbox is valid Lua").dump(false)
});

pub(super) struct Interpreter {
    pub(super) lua: Lua,
    pub(super) budget: Budget,
    pub(super) random: RandomState,
    pub(super) json_settings: SharedSettings,
    /// Takes a compiled script, `redis.call`, `KEYS`, `ARGV`, and whether to pack long argument lists into tables.
    /// Returns the result, or else an error message, and whether `redis.setresp` has selected RESP3.
    pub(super) runner: Function,
    environment: Table,
    compiled_scripts: BTreeMap<Digest, RegistryKey>,
    compiled_bytes: usize,
}

impl Interpreter {
    pub(super) fn new() -> Self {
        Self::create_sandbox().expect("the sandbox is valid Lua, and has no memory limit yet")
    }

    fn create_sandbox() -> mlua::Result<Self> {
        let lua = Lua::new_with(StdLib::TABLE | StdLib::STRING | StdLib::MATH, LuaOptions::default())?;
        lua.gc_stop();
        let (budget, random) = (Budget::default(), RandomState::default());
        let json_settings = SharedSettings::default();
        let native = create_native_functions(&lua, &budget, &random, &json_settings)?;
        let error_budget = budget.clone();
        native.set(
            "describe_error",
            lua.create_function(move |lua, error| describe_error(lua, &error_budget, error))?,
        )?;
        native.set("find_line", lua.create_function(|lua, ()| Ok(find_script_line(lua)))?)?;
        let (runner, environment) =
            lua.load(&SANDBOX_BYTECODE[..]).set_name("=sandbox").set_mode(ChunkMode::Binary).call(native)?;
        Ok(Self {
            lua,
            budget,
            random,
            json_settings,
            runner,
            environment,
            compiled_scripts: BTreeMap::new(),
            compiled_bytes: 0,
        })
    }

    pub(super) fn is_full(&self) -> bool {
        self.compiled_bytes > MAX_COMPILED_BYTES
    }

    /// Returns the function of `script`, after compiling it if this is its first use.
    pub(super) fn compile_script(&mut self, script: &Script) -> Result<Function, CommandError> {
        let describe_failure = |error| {
            let message = match error {
                mlua::Error::SyntaxError { message, .. } => message,
                error => error.to_string(),
            };
            CommandError::from(format!("ERR Error compiling script (new function): {message}"))
        };
        if let Some(key) = self.compiled_scripts.get(&script.digest) {
            return self.lua.registry_value(key).map_err(describe_failure);
        }
        self.compiled_bytes += script.source.len() + COMPILED_OVERHEAD_BYTES;
        let chunk = self.lua.load(&script.source[script.shebang_length..]).set_name(CHUNK_NAME);
        // Lua does not validate bytecode.
        let chunk = chunk.set_mode(ChunkMode::Text).set_environment(self.environment.clone());
        let function = chunk.into_function().map_err(describe_failure)?;
        self.compiled_scripts
            .insert(script.digest, self.lua.create_registry_value(&function).map_err(describe_failure)?);
        Ok(function)
    }
}

fn find_script_line(lua: &Lua) -> Option<usize> {
    (1..=MAX_INSPECTED_FRAMES).find_map(|level| {
        lua.inspect_stack(level, |frame| {
            frame.current_line().filter(|_| frame.source().source.as_deref() == Some(CHUNK_NAME))
        })?
    })
}

fn is_stack_error(message: &[u8]) -> bool {
    STACK_ERRORS.iter().any(|text| memchr::memmem::find(message, text.as_bytes()).is_some())
}

/// Returns the message of `error` if a native function raised it, and whether it starts with an error code. Fails
/// if the script may not catch `error`.
fn describe_error(lua: &Lua, budget: &Budget, error: Value) -> mlua::Result<(Value, bool)> {
    let mut cause = error.as_error();
    while let Some(mlua::Error::CallbackError { cause: inner_cause, .. }) = cause {
        cause = Some(inner_cause);
    }
    let root_cause = match cause {
        Some(mlua::Error::BadArgument { cause, .. }) => Some(&**cause),
        cause => cause,
    };
    // mlua holds each string or table that a native function receives on a stack of 8,000 slots.
    if matches!(root_cause, Some(mlua::Error::StackError)) {
        budget.lock_usage().has_stack_error = true;
        if !budget.may_lack_stack_memory(lua) {
            return Err(budget.refuse_script("too many strings or tables in one call"));
        }
    }
    if matches!(root_cause, Some(mlua::Error::MemoryError(_) | mlua::Error::StackError))
        || error.as_string().is_some_and(|message| {
            *message == MEMORY_ERROR
                || (budget.may_lack_stack_memory(lua) && is_stack_error(&message.as_bytes()))
        })
    {
        return Err(budget.lock_usage().stop_run(Stop::Memory));
    }
    budget.charge_instructions(INSTRUCTIONS_PER_TICK.into())?;
    let message = match cause {
        None => return Ok((error, false)),
        Some(mlua::Error::RuntimeError(message)) => message.clone(),
        Some(cause) => cause.to_string(),
    };
    let has_code = cause.is_some_and(|cause| cause.downcast_ref::<CommandError>().is_some());
    Ok((Value::String(lua.create_string(message)?), has_code))
}
