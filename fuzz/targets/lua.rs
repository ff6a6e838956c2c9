//! The Lua compiler, the sandbox and its libraries.
#![no_main]

thread_local!(static ENGINE: rushkv_commands::ScriptEngine = Default::default());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    ENGINE.with(|engine| rushkv_sim::value_fuzzing::run_lua_input(engine, input));
});
