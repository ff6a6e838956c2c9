//! Pipelines that a stock library would repeat wrongly after a redirect.

use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::FaultKind;
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, Script, run_adjusted_script, run_script, use_long_lease};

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
fn request_that_precedes_a_logged_write_of_its_pipeline_gets_no_retryable_error() {
    for (outage_ms, expected) in
        [(1_000, ["1", "0", "1", "2"]), (12_000, ["UNCERTAIN", "TIMEDOUT", "TIMEDOUT", "UNCERTAIN"])]
    {
        run_adjusted_script(use_long_lease, |script| {
            let [primary, backups @ ..] = script.get_members();
            let session = script.open_library_session(primary, "redis-py");
            assert_eq!(script.execute_in_session(session, "LLEN {p}"), "0");
            // The backups log both writes, and one of them commits these as the next primary.
            let senders: Vec<_> = script.simulation.cluster.get_managers().chain(backups).collect();
            script.impair_link(&senders, &[primary], LinkEffect::Drop, outage_ms);
            script.send_lines(session, "LPUSH {p} a\nLREM {p} 0 b\nLLEN {p}\nLPUSH {p} b");
            script.run_for(5);
            script.impair_link(&[primary], &senders, LinkEffect::Drop, outage_ms);
            script.run_for(outage_ms);
            assert_eq!([(); 4].map(|()| script.read_session_text(session)), expected);
        });
    }
}

#[test]
fn new_primary_refuses_the_rest_of_a_redirected_pipeline_until_its_repetition() {
    for (delay_ms, is_refused) in [(1_000, true), (2_500, false)] {
        run_script(|script| {
            let [primary, backups @ ..] = script.get_members();
            let sessions = backups.map(|backup| script.open_library_session(backup, "redis-py"));
            for session in sessions {
                assert_eq!(script.execute_in_session(session, "SET {p} 1"), "MOVED");
            }
            script.inject_fault(&[primary], CRASH, 5_000);
            script.run_for(delay_ms);
            let session = sessions[usize::from(script.get_primary() == backups[1])];
            if is_refused {
                assert_eq!(execute_pipeline(script, session, "SET {p} 2", 1), ["TRYAGAIN"]);
                assert_eq!(
                    [(); 2].map(|()| script.execute_in_session(session, "SET {p} 1")),
                    ["TRYAGAIN", "OK"]
                );
            }
            assert_eq!(execute_pipeline(script, session, "SET {p} 2", 3), ["OK"]);
        });
    }
}

#[test]
fn new_primary_refuses_the_rest_of_a_redirected_pipeline_of_redis_rs() {
    for first_command in ["INCR {p}", "GET {p}"] {
        run_script(|script| {
            let [primary, backups @ ..] = script.get_members();
            let sessions = backups.map(|backup| script.open_library_session(backup, "redis-rs"));
            for session in sessions {
                // The second request stays incomplete until the failover.
                script
                    .simulation
                    .world
                    .write_to_server(session, format!("{first_command}\nINCR ").as_bytes());
                assert_eq!(script.read_session_text(session), "MOVED");
            }
            script.inject_fault(&[primary], CRASH, 5_000);
            script.run_for(1_000);
            let session = sessions[usize::from(script.get_primary() == backups[1])];
            script.send_lines(session, "{p}\nGET {p}\nINCR {p}");
            // The read gets `TIMEDOUT`, because a write waits behind it.
            assert_eq!(
                [(); 3].map(|()| script.read_session_text(session)),
                ["TRYAGAIN", "TIMEDOUT", "TRYAGAIN"]
            );
            assert_eq!(execute_pipeline(script, session, "INCR {p}", 3), ["1", "2", "3"]);
        });
    }
}

#[test]
fn primary_refuses_the_rest_of_a_pipeline_of_redis_rs_after_a_retryable_error() {
    let mut script = Script::start_cluster(1, |_| {});
    let [primary, backups @ ..] = script.get_members();
    let session = script.open_library_session(primary, "redis-rs");
    let machines: Vec<_> = script.simulation.cluster.get_managers().chain(backups).collect();
    script.inject_fault(&machines, FaultKind::Freeze, 6_000);
    script.run_for(100);
    script.simulation.world.write_to_server(session, b"GET {p}\nINCR ");
    script.run_for(9_000);
    assert_eq!(script.read_session_text(session), "TRYAGAIN");
    assert_eq!(script.execute_in_session(session, "{p}"), "TRYAGAIN");
    assert_eq!(script.execute_in_session(session, "INCR {p}"), "1");
}

/// Sends `write_count` writes as redis-rs, drains the primary, and returns the reply to a further write `gap_ms` after the move.
fn continue_pipeline_after_move(write_count: usize, gap_ms: u64) -> String {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    let primary = script.get_primary();
    let session = script.open_library_session(primary, "redis-rs");
    assert_eq!(execute_pipeline(&mut script, session, "SET {p} 1", write_count), ["OK"]);
    script.inject_fault(&[primary], FaultKind::Drain, 3_000);
    script.wait_until(|script| script.get_primary() != primary);
    script.run_for(gap_ms);
    script.execute_in_session(session, "SET {p} 2")
}

#[test]
fn pipeline_of_redis_rs_continues_after_a_short_gap_behind_a_full_segment() {
    assert_eq!(continue_pipeline_after_move(100, 50), "TIMEDOUT");
    assert_eq!(continue_pipeline_after_move(3, 50), "MOVED");
}

#[test]
#[should_panic(expected = "the rest of the pipeline got MOVED")]
fn known_issue_long_gap_ends_a_pipeline_of_redis_rs() {
    let reply = continue_pipeline_after_move(100, 600);
    assert!(reply == "TIMEDOUT", "the rest of the pipeline got {reply}");
}

#[test]
fn errors_do_not_extend_a_pipeline_of_redis_rs() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    let members = script.get_members();
    let sessions = members.map(|member| script.open_library_session(member, "redis-rs"));
    let replies = sessions.map(|session| execute_pipeline(&mut script, session, "SET {p} 1", 100));
    assert_eq!(replies, [["OK"], ["MOVED"], ["MOVED"]]);
    script.inject_fault(&members[..1], FaultKind::Drain, 3_000);
    script.wait_until(|script| script.get_primary() != members[0]);
    let sessions = [sessions[0], sessions[1 + usize::from(script.get_primary() == members[2])]];
    let mut replies = Vec::new();
    for _ in 0..12 {
        script.run_for(50);
        replies
            .push(sessions.map(|session| execute_pipeline(&mut script, session, "SET {p} 1", 100).concat()));
    }
    assert_eq!(replies[0], ["TIMEDOUT", "TRYAGAIN"]);
    assert_eq!(replies[11], ["MOVED", "OK"]);
}

#[test]
fn sequential_commands_of_redis_rs_form_no_pipeline() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    let primary = script.get_primary();
    let session = script.open_library_session(primary, "redis-rs");
    assert_eq!(script.execute_in_session(session, "EXISTS {p}"), "0");
    assert_eq!(script.execute_in_session(session, &format!("SET {{p}} {}", "v".repeat(1000))), "OK");
    script.inject_fault(&[primary], FaultKind::Drain, 3_000);
    script.wait_until(|script| script.get_primary() != primary);
    script.run_for(50);
    assert_eq!(script.execute_in_session(session, "EXISTS {p}"), "MOVED");
}

fn crash_primary_and_find_backup(script: &mut Script) -> Endpoint {
    let [former_primary, first, second] = script.get_members();
    script.inject_fault(&[former_primary], CRASH, 3_000);
    script.run_for(2_000);
    if script.get_primary() == first { second } else { first }
}

#[test]
fn only_the_first_of_several_writes_at_a_random_server_is_redirected() {
    run_script(|script| {
        let backup = crash_primary_and_find_backup(script);
        for (library_name, expected_codes) in [
            ("redis-py", &["MOVED"][..]),
            ("ioredis", &["MOVED", "UNCERTAIN"]),
            ("GlidePy", &["MOVED", "UNCERTAIN"]),
        ] {
            let session = script.open_library_session(backup, library_name);
            assert_eq!(execute_pipeline(script, session, "SET {p} 1", 3), expected_codes);
            assert_eq!(execute_pipeline(script, session, "GET {p}", 3), ["MOVED"]);
            script.run_for(100);
            assert_eq!(script.execute_in_session(session, "SET {p} 1"), "MOVED");
        }
    });
}

#[test]
fn repeated_pipeline_of_ioredis_gets_equal_redirects() {
    run_script(|script| {
        let backup = crash_primary_and_find_backup(script);
        for (library_name, expected_code_count) in [("ioredis", 1), ("GlidePy", 2)] {
            let session = script.open_library_session(backup, library_name);
            execute_pipeline(script, session, "SET {p} 1", 3);
            script.run_for(100);
            let codes = execute_pipeline(script, session, "SET {p} 1", 3);
            assert_eq!(
                (&*codes[0], codes.len()),
                ("MOVED", expected_code_count),
                "{library_name} got {codes:?}"
            );
        }
    });
}

#[test]
#[should_panic(expected = "a batch that followed its slot map was refused")]
fn known_issue_batch_of_glide_fails_at_a_former_primary_after_its_successor_has_left() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 5);
    let session = script.open_library_session(script.get_primary(), "GlidePy");
    for _ in 0..2 {
        script.inject_fault(&[script.get_primary()], FaultKind::Drain, 20_000);
        script.run_for(3_000);
    }
    let codes = execute_pipeline(&mut script, session, "SET {p} 1", 3);
    assert_eq!(codes[0], "MOVED");
    assert_eq!(codes, ["MOVED"], "a batch that followed its slot map was refused");
}

#[test]
fn held_read_gets_no_retryable_error_if_a_write_waits_behind_it() {
    for (next_command, expected_code) in [("GET {p}", "TRYAGAIN"), ("DEL {p}", "TIMEDOUT")] {
        let mut script = Script::start_cluster(1, |_| {});
        let [primary, backups @ ..] = script.get_members();
        let session = script.open_library_session(primary, "redis-py");
        let machines: Vec<_> = script.simulation.cluster.get_managers().chain(backups).collect();
        script.inject_fault(&machines, FaultKind::Freeze, 6_000);
        script.run_for(100);
        script.send_lines(session, &format!("GET {{p}}\n{next_command}"));
        script.run_for(4_500);
        assert_eq!(script.read_session_text(session), expected_code);
    }
}

#[test]
fn backup_redirects_the_reads_of_a_redis_py_pipeline_together_with_its_writes() {
    run_script(|script| {
        for (library_name, expected) in [("redis-py", "MOVED"), ("redis-py(unordered)", "0")] {
            let session = script.open_library_session(script.get_members()[1], library_name);
            script.send_lines(session, "READONLY\nSET {p} 1\nEXISTS {p}");
            assert_eq!([(); 3].map(|()| script.read_session_text(session)), ["OK", "MOVED", expected]);
        }
    });
}

#[test]
#[should_panic(expected = "the independent command got TIMEDOUT")]
fn known_issue_command_of_redis_rs_fails_behind_concurrent_writes_at_a_graceful_stop() {
    let mut script = Script::start_cluster(1, |_| {});
    let primary = script.get_primary();
    let session = script.open_library_session(primary, "redis-rs");
    assert_eq!(execute_pipeline(&mut script, session, "SET {p} 1", 100), ["OK"]);
    script.inject_fault(&[primary], FaultKind::Shutdown, 3_000);
    script.wait_until(|script| script.get_primary() != primary);
    script.run_for(50);
    let reply = script.execute_in_session(session, "GET {p}");
    assert!(reply == "MOVED", "the independent command got {reply}");
}
