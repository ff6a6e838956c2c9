//! The frames that a manager receives from servers and managers.
#![no_main]

use std::cell::RefCell;

use rushkv_sim::fuzzing::NodeFuzzer;

thread_local!(static FUZZER: RefCell<NodeFuzzer> = RefCell::new(NodeFuzzer::new(std::process::id().into())));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    FUZZER.with_borrow_mut(|fuzzer| fuzzer.deliver_edited_frame(false, input));
});
