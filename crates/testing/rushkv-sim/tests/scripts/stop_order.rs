//! The order of the writes that a library repeats after a redirect, above all while their primary stops.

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

#[test]
#[should_panic(expected = "redis-rs would repeat the applied write")]
fn known_issue_pipeline_of_redis_rs_that_pauses_at_a_stop_is_redirected_behind_its_write() {
    run_script(|script| {
        let primary = script.get_primary();
        let session = script.open_library_session(primary, "redis-rs");
        assert_eq!(script.execute_in_session(session, "INCR {a}"), "1");
        script.inject_fault(&[primary], FaultKind::Shutdown, 3_000);
        script.run_for(150);
        // All three writes are one pipeline, and the reply to the second takes 250 ms.
        script.execute_in_session(session, "INCR {a}");
        assert_ne!(
            script.execute_in_session(session, "INCR {a}"),
            "MOVED",
            "redis-rs would repeat the applied write"
        );
    });
}

#[test]
#[should_panic(expected = "a write has passed the redirected one")]
fn known_issue_pipeline_of_redis_py_is_reordered_after_5_s() {
    run_script(|script| {
        let [primary, backup, _] = script.get_members();
        let session = script.open_library_session(backup, "redis-py");
        assert_eq!(script.execute_in_session(session, "SET {a} 1"), "MOVED");
        script.inject_fault(&[primary], crate::harness::CRASH, 8_000);
        script.execute_command("SET {s}:a 1");
        assert_eq!(script.get_primary(), backup);
        script.run_for(5_100);
        assert_ne!(
            script.execute_in_session(session, "SET {a} 2"),
            "OK",
            "a write has passed the redirected one"
        );
    });
}
