//! The reader of RocksDB's tables, on blocks that are malformed and have correct checksums.
#![no_main]

use rushkv_engine::TableFuzzer;

thread_local!(static FUZZER: TableFuzzer = TableFuzzer::default());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    FUZZER.with(|fuzzer| fuzzer.read_edited_table(input));
});
