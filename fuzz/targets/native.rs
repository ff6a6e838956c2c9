//! The codec of the native protocol.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| rushkv_sim::fuzzing::parse_native_input(input));
