//! The RESP request and reply parsers.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| rushkv_sim::fuzzing::parse_resp_input(input));
