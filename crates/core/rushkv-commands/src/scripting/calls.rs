//! One run of a script, and the commands that it calls.

use std::borrow::Borrow;
use std::cell::RefCell;

use mlua::{Function, LightUserData, Lua, LuaString, Value, Variadic};
use rushkv_resp::limits::{MAX_REQUEST_BYTES, check_limit};
use rushkv_resp::{Arguments, Protocol, ReplyWriter};
use rushkv_types::{Random, compute_slot};
use smallvec::SmallVec;

use super::budget::{
    BYTES_PER_INSTRUCTION, Budget, INSTRUCTIONS_PER_WORK_UNIT, MAX_SCRIPT_INSTRUCTIONS,
    MAX_SCRIPT_MEMORY_BYTES, Stop,
};
use super::cache::Script;
use super::conversion::{ResultWriter, append_argument, convert_reply, convert_strings};
use super::interpreter::Interpreter;
use super::json_settings::Settings;
use super::key_scope::KeyScope;
use super::slot_probe::ScriptSlot;
use crate::command::{Command, resolve_command};
use crate::context::Context;
use crate::error::{CommandError, Failure, Result, quote_argument, refuse_with};
use crate::execute::{Abort, Execution, RequestOptions};
use crate::mutation::MutationBuffer;
use crate::publications::{CHANNEL_PERMISSION_ERROR, is_channel_permitted};
use crate::spec::KeyPositions;
use crate::table::find_command;
use crate::view::View;

/// The cost of a call, without the work that the view counts, and of each of its arguments.
const INSTRUCTIONS_PER_CALL: u64 = 128;
const INSTRUCTIONS_PER_ARGUMENT: u64 = 8;
/// A call with this many bytes of arguments and reply collects garbage without waiting for the hook.
const LARGE_CALL_BYTES: usize = 64 << 10;
/// After a miss, a script continues with `false` as the reply, so that the view learns more of what it needs. It
/// gets this many instructions, or three times those before the miss, which keeps the repeated runs linear.
const MIN_SPECULATIVE_INSTRUCTIONS: u64 = 32_768;

/// A value that scripts cannot reach. A call with it and a boolean is `redis.setresp`, which selects the protocol of
/// later replies.
pub(super) const PROTOCOL_MARKER: LightUserData = LightUserData(std::ptr::without_provenance_mut(1));
/// Another such value. A call with it, a table and a count takes its arguments from that table.
pub(super) const ARGUMENT_TABLE_MARKER: LightUserData = LightUserData(std::ptr::without_provenance_mut(2));
/// A third such value. A call with it and a command is `redis.acl_check_cmd`.
pub(super) const PERMISSION_MARKER: LightUserData = LightUserData(std::ptr::without_provenance_mut(3));

/// What the calls of a script may do.
#[derive(Clone, Copy)]
pub(super) struct CallPermissions<'a> {
    pub(super) slot: ScriptSlot,
    pub(super) key_prefixes: &'a [String],
    pub(super) key_scope: Option<&'a KeyScope>,
    pub(super) may_write: bool,
}

impl CallPermissions<'_> {
    fn resolve_call<'c>(&self, arguments: &'c [&'c [u8]]) -> std::result::Result<Command<'c>, CommandError> {
        let name = arguments.first().ok_or("ERR Please specify at least one argument for this call")?;
        let command = resolve_command(arguments).map_err(|error| match find_command(name) {
            None => match CommandError::from("ERR Unknown command called from script").classify_command(name)
            {
                error if error.is_refusal => CommandError::from(format!(
                    "ERR RushKV lacks the command '{}' that the script calls",
                    quote_argument(name)
                ))
                .into_refusal(),
                error => error,
            },
            Some(spec) if error == CommandError::from_arity(spec.name) => {
                "ERR Wrong number of args calling command from script".into()
            }
            Some(_) => error,
        })?;
        if !command.spec.is_executable()
            || command.spec.is_script
            || command.spec.keys == KeyPositions::Wrapper
        {
            let message = format!("ERR '{}' is not allowed from script", command.spec.name);
            return Err(CommandError::from(message).classify_command(name));
        }
        if command.is_write() && !self.may_write {
            return Err("ERR Write commands are not allowed from read-only scripts.".into());
        }
        if !command.iter_channels().all(|channel| is_channel_permitted(self.key_prefixes, channel)) {
            return Err(CHANNEL_PERMISSION_ERROR.into());
        }
        // The server relays a message to a channel of another slot.
        if command.spec.name == "publish" && self.slot != ScriptSlot::None {
            return Ok(command);
        }
        for key in command.get_keys() {
            if !is_key_permitted(self.key_prefixes, key) {
                return Err("NOPERM No permissions to access a key".into());
            }
            if self.slot != ScriptSlot::Only(compute_slot(key)) && self.slot != ScriptSlot::Any {
                return Err(CommandError::new_refusal(
                    "ERR Script attempted to access a key outside the hash slot of its declared keys",
                ));
            }
            if let Some(key_scope) = self.key_scope {
                key_scope.add_key(self.key_prefixes, key);
            }
        }
        Ok(command)
    }

    /// Returns whether the script's user may run the command in `arguments`. Only the script's own permissions are known
    /// here, so a command that those exclude for a reason other than its keys is refused.
    fn is_call_permitted(&self, arguments: &[&[u8]]) -> std::result::Result<bool, CommandError> {
        let command = resolve_command(arguments)?;
        if !command.spec.is_executable() || (command.is_write() && !self.may_write) {
            return Err(CommandError::new_refusal(
                "ERR redis.acl_check_cmd supports only the commands that the script could call",
            ));
        }
        Ok(command.get_keys().iter().all(|key| is_key_permitted(self.key_prefixes, key)))
    }
}

/// Returns whether `key` starts with one of `key_prefixes`, or there are none.
pub fn is_key_permitted(key_prefixes: &[String], key: &[u8]) -> bool {
    key_prefixes.is_empty() || key_prefixes.iter().any(|prefix| key.starts_with(prefix.as_bytes()))
}

pub(super) struct Session<'a> {
    view: &'a dyn View,
    execution: Execution<'a>,
    permissions: CallPermissions<'a>,
    budget: &'a Budget,
    random: Random,
    argument_bytes: Vec<u8>,
    /// The part of the instruction count that the view has counted itself.
    view_instruction_count: u64,
    /// Why the run has no result.
    abort: Option<Abort>,
}

impl Session<'_> {
    /// Runs `script` with the keys and the other arguments in `inputs`, and adds its reply and mutations to `context`.
    pub(super) fn run_script(
        context: &mut Context<'_>,
        interpreter: &mut Interpreter,
        script: &Script,
        permissions: CallPermissions<'_>,
        inputs: [&[&[u8]]; 2],
    ) -> Result {
        let function = interpreter.compile_script(script)?;
        // Only a second attempt packs arguments, because a tail call of a Lua wrapper hides the line of an error.
        match Self::run_attempt(context, interpreter, &function, permissions, inputs, false) {
            Err(failure)
                if !matches!(failure, Failure::Miss) && interpreter.budget.lock_usage().has_stack_error =>
            {
                Self::run_attempt(context, interpreter, &function, permissions, inputs, true)
            }
            result => result,
        }
    }

    /// Runs `function` once. With `packs_arguments`, `redis.call` receives a long argument list as one table.
    fn run_attempt(
        context: &mut Context<'_>,
        interpreter: &Interpreter,
        function: &Function,
        permissions: CallPermissions<'_>,
        inputs: [&[&[u8]]; 2],
        packs_arguments: bool,
    ) -> Result {
        let (mut reply, mut mutations) = (Vec::new(), MutationBuffer::default());
        let options = RequestOptions { audience: context.options.audience, ..RequestOptions::default() };
        let (view, mut random) = (context.view, Random::new(context.environment.seed));
        interpreter.random.set_seed(random.draw_u64());
        *interpreter.json_settings.lock_settings() = Settings::default();
        let writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
        let session = RefCell::new(Session {
            view,
            execution: Execution::new(view, context.environment, &options, writer, &mut mutations),
            permissions,
            budget: &interpreter.budget,
            random,
            argument_bytes: Vec::new(),
            view_instruction_count: 0,
            abort: None,
        });
        let result = interpreter.budget.begin_run(&interpreter.lua, view);
        let result = result.and_then(|()| {
            run_function(interpreter, function, &session, inputs, packs_arguments, &mut context.reply)
        });
        Budget::end_run(&interpreter.lua);
        session.into_inner().finish_run(result)?;
        context.mutations.append_mutations(mutations);
        Ok(())
    }

    /// Returns the failure of a run that has been stopped, or else charges the view for it.
    fn finish_run(self, result: mlua::Result<()>) -> Result {
        let usage = self.budget.lock_usage();
        // Outside the script's own protected call, only an allocation can fail.
        match (self.abort, usage.stop.clone().or(result.err().map(|_| Stop::Memory))) {
            (Some(Abort::Oversized(error)), _) => Err(Failure::Oversized(error)),
            (Some(Abort::Refused(error)), _) => refuse_with(format!("{error}; the script had no effect")),
            (Some(Abort::Blocked), _) => Err(Failure::Blocked),
            (Some(Abort::DoubtfulTime), _) => Err(Failure::DoubtfulTime),
            (Some(Abort::Miss), _) => Err(Failure::Miss),
            (None, Some(Stop::Unsupported(message))) => {
                refuse_with(format!("ERR {message}; the script had no effect"))
            }
            (None, None) => {
                let instruction_count = usage.instruction_count - self.view_instruction_count;
                Ok(self.view.charge_work(instruction_count / INSTRUCTIONS_PER_WORK_UNIT)?)
            }
            (None, Some(_)) if usage.is_inline => {
                Err(self.view.charge_work(u64::MAX).expect_err("the view limits the work").into())
            }
            (None, Some(Stop::Cancellation)) => refuse_with("ERR script was cancelled, and had no effect"),
            (None, Some(Stop::Memory)) => refuse_with(format!(
                "ERR script exceeds the memory limit of {MAX_SCRIPT_MEMORY_BYTES} bytes, and had no effect"
            )),
            (None, Some(_)) => refuse_with(format!(
                "ERR script exceeds the limit of {MAX_SCRIPT_INSTRUCTIONS} instructions, and had no effect"
            )),
        }
    }

    /// Implements `redis.call`.
    fn call_command(&mut self, lua: &Lua, values: &[Value]) -> mlua::Result<Value> {
        match values {
            [Value::LightUserData(PROTOCOL_MARKER), Value::Boolean(is_resp3)] => {
                self.execution.reply.protocol = if *is_resp3 { Protocol::Resp3 } else { Protocol::Resp2 };
                Ok(Value::Nil)
            }
            [Value::LightUserData(ARGUMENT_TABLE_MARKER), Value::Table(table), Value::Integer(count)] => {
                self.execute_values(lua, (1..=*count).map(|index| table.raw_get::<Value>(index)))
            }
            [Value::LightUserData(PERMISSION_MARKER), values @ ..] => self.check_permission(values),
            _ => self.execute_values(lua, values.iter().map(Ok)),
        }
    }

    /// Implements `redis.acl_check_cmd`.
    fn check_permission(&mut self, values: &[Value]) -> mlua::Result<Value> {
        let (mut words, mut byte_count) = (vec![Vec::new(); values.len().max(1)], 0);
        for (word, value) in words.iter_mut().zip(values) {
            append_argument(word, value).map_err(mlua::Error::external)?;
            byte_count += word.len();
            self.check_request_size(byte_count)?;
        }
        let argument_count = INSTRUCTIONS_PER_ARGUMENT * words.len() as u64;
        self.budget.charge_instructions(
            INSTRUCTIONS_PER_CALL + argument_count + (byte_count / BYTES_PER_INSTRUCTION) as u64,
        )?;
        let arguments: Arguments<'_> = words.iter().map(Vec::as_slice).collect();
        self.permissions
            .is_call_permitted(&arguments)
            .map(Value::Boolean)
            .map_err(|error| self.raise_error(error))
    }

    /// Returns `error` as a Lua error, which the script can catch unless it is a refusal.
    fn raise_error(&mut self, error: CommandError) -> mlua::Error {
        if error.is_refusal { self.abort_run(Abort::Refused(error)) } else { mlua::Error::external(error) }
    }

    fn execute_values(
        &mut self,
        lua: &Lua,
        values: impl Iterator<Item = mlua::Result<impl Borrow<Value>>>,
    ) -> mlua::Result<Value> {
        let mut bytes = std::mem::take(&mut self.argument_bytes);
        let mut ends = SmallVec::<[usize; 16]>::new();
        bytes.clear();
        for value in values {
            append_argument(&mut bytes, value?.borrow()).map_err(mlua::Error::external)?;
            self.check_request_size(bytes.len())?;
            ends.push(bytes.len());
        }
        let mut start = 0;
        let arguments: Arguments<'_> =
            ends.iter().map(|&end| &bytes[std::mem::replace(&mut start, end)..end]).collect();
        let command = self.permissions.resolve_call(&arguments).map_err(|error| self.raise_error(error))?;
        let result = self.execute_call(lua, command, bytes.len());
        drop(arguments);
        self.argument_bytes = bytes;
        result
    }

    fn check_request_size(&mut self, byte_count: usize) -> mlua::Result<()> {
        check_limit("request", byte_count, MAX_REQUEST_BYTES)
            .map_err(|error| self.abort_run(Abort::Oversized(error)))
    }

    fn abort_run(&mut self, abort: Abort) -> mlua::Error {
        self.abort.get_or_insert(abort);
        self.budget.lock_usage().stop_run(Stop::Session)
    }

    fn execute_call(
        &mut self,
        lua: &Lua,
        command: Command<'_>,
        argument_bytes: usize,
    ) -> mlua::Result<Value> {
        let initial_work = self.view.get_remaining_work();
        self.execution.reply.buffer.clear();
        let result = self.execution.run_next_command(command, self.random.draw_u64());
        // A command may announce any amount of work, and one unit above the limit already stops the script.
        let work_units = (initial_work - self.view.get_remaining_work()).min(MAX_SCRIPT_INSTRUCTIONS);
        let view_count = work_units * INSTRUCTIONS_PER_WORK_UNIT;
        self.view_instruction_count += view_count;
        let value = match result {
            Ok(()) => None,
            Err(abort @ (Abort::Oversized(_) | Abort::Refused(_) | Abort::DoubtfulTime)) => {
                return Err(self.abort_run(abort));
            }
            Err(abort) if self.view.get_remaining_work() == 0 => return Err(self.abort_run(abort)),
            Err(abort) => {
                if self.abort.replace(abort).is_none() {
                    let mut usage = self.budget.lock_usage();
                    let extra_count =
                        MIN_SPECULATIVE_INSTRUCTIONS.max(usage.instruction_count.saturating_mul(3));
                    let limit = usage.instruction_count.saturating_add(extra_count);
                    usage.instruction_limit = usage.instruction_limit.min(limit);
                }
                Some(Value::Boolean(false))
            }
        };
        let call_count = INSTRUCTIONS_PER_CALL + INSTRUCTIONS_PER_ARGUMENT * command.arguments.len() as u64;
        let copied_bytes = argument_bytes + self.execution.reply.buffer.len();
        self.budget
            .charge_instructions(call_count + view_count + (copied_bytes / BYTES_PER_INSTRUCTION) as u64)?;
        if copied_bytes >= LARGE_CALL_BYTES {
            self.budget.handle_tick(lua, 0)?;
        }
        let ReplyWriter { buffer, protocol } = &self.execution.reply;
        value.map_or_else(|| convert_reply(lua, self.budget, buffer, *protocol), Ok)
    }
}

fn run_function(
    interpreter: &Interpreter,
    function: &Function,
    session: &RefCell<Session<'_>>,
    inputs: [&[&[u8]]; 2],
    packs_arguments: bool,
    reply: &mut ReplyWriter<'_>,
) -> mlua::Result<()> {
    let Interpreter { lua, budget, runner, .. } = interpreter;
    let [keys, values] = inputs.map(|input| convert_strings(lua, budget, input));
    let (result, error, is_resp3): (Value, Option<LuaString>, bool) = lua.scope(|scope| {
        let call = |lua: &Lua, values: Variadic<Value>| session.borrow_mut().call_command(lua, &values);
        runner.call((function, scope.create_function(call)?, keys?, values?, packs_arguments))
    })?;
    match error {
        Some(message) => reply.write_error(&*message.as_bytes()),
        None => ResultWriter { lua, reply, budget, has_booleans: is_resp3 }.write_value(&result, 0)?,
    }
    Ok(())
}
