//! Pipelines that a stock library would repeat wrongly after a redirect.

use rushkv_sim::plan::FaultKind;
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, Script, run_adjusted_script, run_script};

/// Sends `command_count` copies of `command` together, and returns their replies without consecutive duplicates.
fn execute_pipeline(
    script: &mut Script,
    session: ConnectionId,
    command: &str,
    command_count: usize,
) -> Vec<String> {
    script.send_lines(session, &vec![command; command_count].join("\n"));
    let mut replies: Vec<_> = (0..command_count).map(|_| script.read_session_text(session)).collect();
    replies.dedup();
    replies
}

#[test]
fn partly_applied_pipeline_of_redis_rs_gets_no_redirect() {
    for (library_name, expected_code) in [("redis-py", "MOVED"), ("redis-rs", "TIMEDOUT")] {
        run_adjusted_script(
            |plan| plan.topology.server_count = 4,
            |script| {
                let primary = script.get_primary();
                let session = script.open_library_session(primary, library_name);
                // The pop delays the rest of the pipeline until the move.
                script.send_lines(session, "SET {p} 1\nBLPOP {p}:absent 0\nGET {p}");
                assert_eq!(script.read_session_text(session), "OK");
                script.inject_fault(&[primary], FaultKind::Drain, 3_000);
                assert_eq!([(); 2].map(|()| script.read_session_text(session)), [expected_code; 2]);
                assert_eq!(execute_pipeline(script, session, "SET {p} 2", 3), ["MOVED"]);
            },
        );
    }
}

#[test]
fn only_the_first_of_several_writes_at_a_random_server_is_redirected() {
    run_script(|script| {
        let [former_primary, first, second] = script.get_members();
        script.inject_fault(&[former_primary], CRASH, 3_000);
        script.run_for(2_000);
        let backup = if script.get_primary() == first { second } else { first };
        for (library_name, expected_codes) in [
            ("redis-py", &["MOVED"][..]),
            ("ioredis", &["MOVED", "TIMEDOUT"]),
            ("GlidePy", &["MOVED", "TIMEDOUT"]),
        ] {
            let session = script.open_library_session(backup, library_name);
            assert_eq!(execute_pipeline(script, session, "SET {p} 1", 3), expected_codes);
            assert_eq!(execute_pipeline(script, session, "GET {p}", 3), ["MOVED"]);
            script.run_for(100);
            assert_eq!(script.execute_in_session(session, "SET {p} 1"), "MOVED");
        }
    });
}
