//! The script cache of the proxy.
//!
//! `EVALSHA` of a cached script is sent as `EVAL`, so it needs no particular server to have the script, and keeps
//! its position in a pipeline after a failover.

use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::SystemTime;

use rushkv_commands::{Command, ScriptEngine};
use rushkv_resp::ReplyWriter;

use super::CommandResult;

/// A client may load a script on one connection and run it on another, which another thread serves.
static SCRIPTS: LazyLock<Mutex<ScriptEngine>> = LazyLock::new(Mutex::default);

fn lock_scripts() -> MutexGuard<'static, ScriptEngine> {
    SCRIPTS.lock().expect("a panic ends the process")
}

/// Executes `SCRIPT`. The proxy does not know the roles of its users, so it shows them no source.
pub fn execute_script_command(arguments: &[&[u8]], writer: &mut ReplyWriter<'_>) -> CommandResult {
    if arguments[1].eq_ignore_ascii_case(b"show") {
        return Err("ERR the proxy does not support 'script|show'; send it to a server".into());
    }
    lock_scripts().execute_script_command(arguments, writer)
}

/// Caches the script of an `EVAL`. For an `EVALSHA` of a cached script, returns the equivalent request with `EVAL`.
#[inline]
pub fn expand_script(command: Command<'_>) -> Option<Vec<u8>> {
    command.get_script_command()?;
    let scripts = lock_scripts();
    scripts.remember_script(command);
    scripts.expand_script(command)
}

/// Refuses a script without keys whose source is unknown, because only that shows its slot.
pub fn check_keyless_script(command: Command<'_>) -> CommandResult {
    match command.get_script_command() {
        Some(_) if command.get_keys().is_empty() => lock_scripts().check_script(command),
        _ => Ok(()),
    }
}

/// See [`ScriptEngine::may_publish`].
pub fn may_script_publish(command: Command<'_>) -> bool {
    lock_scripts().may_publish(command)
}

/// For a script that declares no key but uses one, returns the request that runs it in that slot.
#[inline]
pub fn declare_first_key(command: Command<'_>) -> Option<Vec<u8>> {
    command.get_script_command().filter(|_| command.get_keys().is_empty())?;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    lock_scripts().declare_first_key(command, now.as_millis() as u64)
}
