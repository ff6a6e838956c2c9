//! The decoder of RDB files and of `RESTORE` payloads.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    rushkv_sim::value_fuzzing::decode_rdb_input(input);
});
