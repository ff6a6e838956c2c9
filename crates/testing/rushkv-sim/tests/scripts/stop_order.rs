//! Concurrent writes of a library that repeats redirected requests in any order, while their primary stops.

use rushkv_sim::plan::FaultKind;

use crate::harness::run_script;

#[test]
fn stopping_server_forwards_concurrent_writes_until_their_library_has_reloaded_its_slot_map() {
    run_script(|script| {
        let primary = script.get_primary();
        let session = script.open_library_session(primary, "ioredis");
        script.inject_fault(&[primary], FaultKind::Shutdown, 3_000);
        // The documented interval of the reload is 1 s.
        for index in 0..60 {
            script.send_lines(session, "INCR {a}\nINCR {a}");
            script.run_for(20);
            let expected = [2 * index + 1, 2 * index + 2].map(|count| count.to_string());
            assert_eq!([(); 2].map(|()| script.read_session_text(session)), expected);
        }
        let exit_ms = script.wait_until(|script| script.simulation.operator.sessions[&session].1);
        assert!(exit_ms < 1_000, "the idle connection was closed after {exit_ms} ms");
    });
}
