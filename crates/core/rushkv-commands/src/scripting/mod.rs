//! Lua scripts: `EVAL`, `EVALSHA`, their read-only forms, and `SCRIPT`.
//!
//! A script is one command. Its calls run like those of a transaction, so its effects are one list of mutations,
//! and a run that misses data is abandoned and repeated. A script that exceeds the work which the view allows is
//! abandoned in the same way, and the store then runs it in a job.

mod budget;
mod cache;
mod calls;
mod conversion;
mod interpreter;
mod json;
mod json_settings;
mod key_scope;
mod lenient_json;
mod libraries;
mod msgpack;
mod patterns;
mod publishers;
mod slot_probe;
mod string_table;

use std::cell::RefCell;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rushkv_resp::ReplyWriter;
use rushkv_types::compute_slot;

pub use self::budget::{MAX_SCRIPT_INSTRUCTIONS, MAX_SCRIPT_MEMORY_BYTES};
use self::cache::{Script, ScriptCache, compute_digest, estimate_jump_work};
pub use self::calls::is_key_permitted;
use self::calls::{CallPermissions, Session};
pub(crate) use self::conversion::convert_result_to_resp2;
use self::interpreter::Interpreter;
pub(crate) use self::key_scope::KeyScope;
pub(crate) use self::slot_probe::{ScriptSlot, execute_inslot};
use crate::arguments::{Keyword, parse_i64};
use crate::command::Command;
use crate::context::Context;
use crate::error::{CommandError, Result, fail_with};
use crate::handlers::keyless::describe_unknown_subcommand;

/// The reply to `EVALSHA` of a script that is not cached.
pub const NO_SCRIPT_ERROR: &str = "NOSCRIPT No matching script.";

/// Any run may have to compile its script. This charge bounds the compilations of one request on the event loop.
const SOURCE_BYTES_PER_WORK_UNIT: usize = 32;
/// The event loop compiles new scripts of about this size for a request that waits. Its execution caches the later ones.
const MAX_REMEMBERED_BYTES: usize = 256 << 10;
/// Any compilation takes as long as this many bytes of source.
const COMPILATION_OVERHEAD_BYTES: usize = 512;

/// What a request needs in order to run scripts.
#[derive(Clone, Copy, Debug)]
pub struct ScriptAccess<'a> {
    /// The cached scripts and the interpreter.
    pub engine: &'a ScriptEngine,
    /// A script may use only keys that start with one of these, unless there are none.
    pub key_prefixes: &'a [String],
}

/// The cached scripts of one process, and the interpreter that runs them.
#[derive(Default)]
pub struct ScriptEngine {
    cache: Arc<Mutex<ScriptCache>>,
    /// In the engine of a job, the cache of its process, which also gets the scripts that the job compiles.
    process_cache: Option<Arc<Mutex<ScriptCache>>>,
    /// Created on first use, and replaced when it holds too many compiled scripts.
    interpreter: RefCell<Option<Interpreter>>,
}

impl std::fmt::Debug for ScriptEngine {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ScriptEngine")
    }
}

#[inline]
fn lock_cache(cache: &Mutex<ScriptCache>) -> MutexGuard<'_, ScriptCache> {
    cache.lock().unwrap_or_else(PoisonError::into_inner)
}

impl ScriptEngine {
    /// Executes `SCRIPT`. `arguments` include the command name.
    pub fn execute_script_command(
        &self,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter<'_>,
    ) -> std::result::Result<(), CommandError> {
        let subcommand = Keyword::new(arguments[1]);
        match (subcommand.as_bytes(), &arguments[2..]) {
            (b"load", [source]) => reply.write_bulk(self.load_script(source, true)?.digest),
            (b"exists", digests @ [_, ..]) => {
                reply.write_array_header(digests.len());
                digests
                    .iter()
                    .for_each(|digest| reply.write_integer(self.find_source(digest).is_some().into()));
            }
            (b"show", [digest]) => reply.write_bulk(self.find_source(digest).ok_or(NO_SCRIPT_ERROR)?),
            (b"flush", modes) => {
                if !matches!(modes, [] | [_])
                    || modes.iter().any(|mode| !matches!(Keyword::new(mode).as_bytes(), b"sync" | b"async"))
                {
                    return Err("ERR SCRIPT FLUSH only support SYNC|ASYNC option".into());
                }
                *lock_cache(&self.cache) = ScriptCache::default();
                self.interpreter.take();
                reply.write_ok();
            }
            (b"kill", []) => return Err("NOTBUSY No scripts in execution right now.".into()),
            (name @ (b"load" | b"exists" | b"show" | b"kill"), _) => {
                return Err(CommandError::from_arity(&format!("script|{}", name.escape_ascii())));
            }
            _ => return Err(describe_unknown_subcommand(arguments[1], "SCRIPT").into()),
        }
        Ok(())
    }

    /// Returns the source of the cached script whose SHA-1 is `digest`, in hexadecimal.
    pub fn find_source(&self, digest: &[u8]) -> Option<Arc<[u8]>> {
        lock_cache(&self.cache).find_by_digest(digest).map(|script| script.source)
    }

    /// Returns whether the script of `command` may call `PUBLISH`. A server may have one whose source is unknown here.
    pub fn may_publish(&self, command: Command<'_>) -> bool {
        match command.has_script_source() {
            true => publishers::may_publish(command.arguments[1]),
            false => lock_cache(&self.cache)
                .find_by_digest(command.arguments[1])
                .is_none_or(|script| script.may_publish),
        }
    }

    /// For an `EVALSHA` of a cached script, returns the equivalent request with `EVAL`, which any server can run.
    pub fn expand_script(&self, command: Command<'_>) -> Option<Vec<u8>> {
        let script_command = command.get_script_command().filter(|command| !command.has_script_source())?;
        let name: &[u8] = if script_command.spec.name == "evalsha" { b"EVAL" } else { b"EVAL_RO" };
        let source = self.find_source(script_command.arguments[1])?;
        let wrapper = &command.arguments[..command.arguments.len() - script_command.arguments.len()];
        let mut frame = Vec::new();
        rushkv_resp::encode_request(
            &mut frame,
            &[wrapper, &[name, &source], &script_command.arguments[2..]].concat(),
        );
        Some(frame)
    }

    /// Fails with `NOSCRIPT` if `command` names a script that is not cached.
    pub fn check_script(&self, command: Command<'_>) -> std::result::Result<(), CommandError> {
        match command.get_script_command().filter(|command| !command.has_script_source()) {
            Some(command) if self.find_source(command.arguments[1]).is_none() => Err(NO_SCRIPT_ERROR.into()),
            _ => Ok(()),
        }
    }

    /// Caches the script of `command` if it is an `EVAL`, so that a later `EVALSHA` finds it even if `command` has not run.
    pub fn remember_script(&self, command: Command<'_>) {
        if let Some(command) = command.get_script_command().filter(Command::has_script_source) {
            let _ = self.load_script(command.arguments[1], false);
        }
    }

    /// Calls [`Self::remember_script`] for `commands`, until the new scripts have reached [`MAX_REMEMBERED_BYTES`].
    /// Returns whether it has reached the last script.
    #[inline]
    pub fn remember_scripts(&self, commands: &[Command<'_>]) -> bool {
        let mut byte_count = 0;
        for command in commands.iter().filter_map(Command::get_script_command) {
            if byte_count >= MAX_REMEMBERED_BYTES {
                return false;
            }
            let source = command.arguments[1];
            if command.has_script_source() && lock_cache(&self.cache).find_by_source(source, false).is_none()
            {
                self.remember_script(command);
                byte_count += source.len() + COMPILATION_OVERHEAD_BYTES;
                byte_count += estimate_jump_work(source) as usize * SOURCE_BYTES_PER_WORK_UNIT;
            }
        }
        true
    }

    /// Returns an engine for another thread, with the cached scripts that `commands` name.
    pub(crate) fn copy_for_commands(&self, commands: &[Command<'_>]) -> Self {
        let mut cache = ScriptCache::default();
        for command in commands.iter().filter_map(Command::get_script_command) {
            // An insertion reads the whole source.
            if cache.find_by_digest(command.arguments[1]).is_none()
                && let Some(script) = lock_cache(&self.cache).find_by_digest(command.arguments[1])
            {
                cache.insert_script(script, false);
            }
        }
        Self {
            cache: Arc::new(cache.into()),
            process_cache: Some(self.cache.clone()),
            interpreter: RefCell::default(),
        }
    }

    /// Returns the script `source`, after compiling and caching it if it is new.
    fn load_script(&self, source: &[u8], is_explicit: bool) -> std::result::Result<Script, CommandError> {
        if let Some(script) = lock_cache(&self.cache).find_by_source(source, is_explicit) {
            return Ok(script);
        }
        let script = Script::parse_source(source)?;
        self.use_interpreter(|interpreter| interpreter.compile_script(&script).map(drop))?;
        lock_cache(&self.cache).insert_script(script.clone(), is_explicit);
        if let Some(mut cache) = self.process_cache.as_deref().map(lock_cache)
            && cache.find_by_digest(&script.digest).is_none()
        {
            cache.insert_script(script.clone(), is_explicit);
        }
        Ok(script)
    }

    /// The interpreter is outside the engine during `run`, so a panic drops it.
    fn use_interpreter<T>(&self, run: impl FnOnce(&mut Interpreter) -> T) -> T {
        // A panic skips the end of its run.
        string_table::REMAINING_REUSE_BYTES.set(None);
        let interpreter = self.interpreter.take().filter(|interpreter| !interpreter.is_full());
        let mut interpreter = interpreter.unwrap_or_else(Interpreter::new);
        let result = run(&mut interpreter);
        self.interpreter.replace(Some(interpreter));
        result
    }
}

impl Command<'_> {
    /// Returns the command, or the one that it wraps, if that runs a script. A script may use any key of its slot.
    #[inline]
    pub fn get_script_command(&self) -> Option<Self> {
        if self.spec.is_script { Some(*self) } else { self.get_inner_command()?.get_script_command() }
    }

    /// Returns whether this command, which runs a script, contains its source and not its SHA-1.
    fn has_script_source(&self) -> bool {
        !self.spec.name.contains("sha")
    }
}

/// Returns the SHA-1 of the script that `command` names or contains, in lower-case hexadecimal.
pub(crate) fn get_script_digest(command: Command<'_>) -> Vec<u8> {
    match command.has_script_source() {
        true => compute_digest(command.arguments[1]).into(),
        false => command.arguments[1].to_ascii_lowercase(),
    }
}

fn run_script(
    context: &mut Context<'_>,
    arguments: &[&[u8]],
    has_digest: bool,
    is_read_only: bool,
) -> Result {
    let ScriptAccess { engine, key_prefixes } = context
        .options
        .scripts
        .ok_or(CommandError::new_refusal("ERR a script needs at least one key here"))?;
    let key_count =
        usize::try_from(parse_i64(arguments[2])?).map_err(|_| "ERR Number of keys can't be negative")?;
    let Some((keys, values)) = arguments[3..].split_at_checked(key_count) else {
        return fail_with("ERR Number of keys can't be greater than number of args");
    };
    let charge_source =
        |source: &[u8]| context.view.charge_work((source.len() / SOURCE_BYTES_PER_WORK_UNIT) as u64);
    let script = if has_digest {
        let script = lock_cache(&engine.cache).find_by_digest(arguments[1]).ok_or(NO_SCRIPT_ERROR)?;
        charge_source(&script.source)?;
        context.view.charge_work(script.jump_work)?;
        script
    } else {
        charge_source(arguments[1])?;
        let script = lock_cache(&engine.cache).find_by_source(arguments[1], false);
        let jump_work =
            script.as_ref().map_or_else(|| estimate_jump_work(arguments[1]), |each| each.jump_work);
        context.view.charge_work(jump_work)?;
        script.map_or_else(|| engine.load_script(arguments[1], false), Ok)?
    };
    let slot = keys.first().map_or(context.script_slot, |key| ScriptSlot::Only(compute_slot(key)));
    let permissions = CallPermissions {
        slot,
        key_prefixes,
        key_scope: context.key_scope,
        may_write: !is_read_only && !script.has_no_writes_flag,
    };
    engine.use_interpreter(|interpreter| {
        Session::run_script(context, interpreter, &script, permissions, [keys, values])
    })
}

pub(crate) fn execute_eval(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    run_script(context, arguments, false, false)
}

pub(crate) fn execute_evalsha(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    run_script(context, arguments, true, false)
}

pub(crate) fn execute_eval_ro(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    run_script(context, arguments, false, true)
}

pub(crate) fn execute_evalsha_ro(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    run_script(context, arguments, true, true)
}
