//! Writes get a reply before a library would send them again.

use rushkv_sim::driver::{EngineOperation, LinkEffect, MILLISECOND};
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::driver::ConnectionId;

use crate::harness::{MANAGERS, Script, run_adjusted_script, run_script};

/// Jedis has the shortest timeout after which a library sends a request again.
const LIBRARY_TIMEOUT_MS: u64 = 2_000;

#[test]
fn pipeline_is_answered_before_the_library_timeout_in_an_outage() {
    // The first write is logged unless the backups have been silent for long.
    for (delay_ms, expected_for_write) in [(0, "UNCERTAIN"), (1_000, "TIMEDOUT")] {
        run_script(|script| {
            let [primary, first, second] = script.get_members();
            let session = script.open_session(primary);
            assert_eq!(script.execute_in_session(session, "SET {t} 0"), "OK");
            script.inject_fault(&[&MANAGERS[..], &[first, second]].concat(), FaultKind::Freeze, 7_000);
            script.run_for(delay_ms);
            let start_time = script.simulation.world.now;
            script.send_lines(session, "INCR {t}\nGET {t}\nINCR {t}");
            let replies = [(); 3].map(|()| script.read_session_text(session));
            let duration_ms = (script.simulation.world.now - start_time) / MILLISECOND;
            assert_eq!(replies, [expected_for_write, "TIMEDOUT", "TIMEDOUT"]);
            assert!((1_500..LIBRARY_TIMEOUT_MS - 300).contains(&duration_ms), "{duration_ms} ms");
        });
    }
}

#[test]
fn read_of_another_connection_does_not_pass_an_uncertain_write() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let [writer, reader] = [(); 2].map(|()| script.open_session(primary));
        assert_eq!(script.execute_in_session(writer, "MSET {t} 0 {t}:other 0"), "OK");
        script.inject_fault(&[first, second], FaultKind::Freeze, 2_500);
        assert_eq!(script.execute_in_session(writer, "INCR {t}"), "UNCERTAIN");
        // The manager confirms the reads.
        assert_eq!(script.execute_in_session(reader, "GET {t}:other"), "0");
        assert_eq!(script.execute_in_session(reader, "GET {t}"), "1");
    });
}

#[test]
fn reply_timeout_covers_a_forwarded_read_a_count_and_a_scan() {
    for (earlier_lines, later_lines) in
        [("GET {t}", "INCR {t}"), ("INCR {t}", "RKV.DBSIZE"), ("INCR {t}", "SCAN 0")]
    {
        run_adjusted_script(
            |plan| plan.topology.server_count = 4,
            |script| {
                let server = script.get_primary();
                let session = script.open_session(server);
                assert_eq!(script.execute_in_session(session, "SET {t} 0"), "OK");
                script.inject_fault(&[server], FaultKind::Drain, 30_000);
                script.wait_until(|script| !script.list_members().contains(&server));
                script.run_for(20);
                assert_eq!(script.execute_in_session(session, "INCR {t}"), "1");
                script.cut_link(&[server], &script.list_members(), 6_000);
                let start_time = script.simulation.world.now;
                script.send_lines(session, earlier_lines);
                script.run_for(20);
                script.send_lines(session, later_lines);
                for line in [earlier_lines, later_lines] {
                    let reply = script.read_session_text(session);
                    assert!(reply == "TIMEDOUT" || reply == "UNCERTAIN", "{line} got {reply}");
                }
                let duration_ms = (script.simulation.world.now - start_time) / MILLISECOND;
                assert!(
                    duration_ms < 3_500,
                    "the replies to {earlier_lines} and {later_lines} took {duration_ms} ms"
                );
            },
        );
    }
}

/// Makes writes of 40 kB long requests, which keep their members.
fn use_long_writes(plan: &mut Plan) {
    plan.tuning.page_elements = 2;
    (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (400, 400);
}

/// Sends `write_count` long writes on `sessions` in turn, and returns their replies and the milliseconds that they take.
fn execute_long_writes(
    script: &mut Script,
    sessions: &[ConnectionId],
    write_count: usize,
) -> (Vec<String>, u64) {
    script.inject_fault(&script.get_members(), FaultKind::SlowDiskMs(25), 8_000);
    let (start_time, sessions) = (script.simulation.world.now, sessions.iter().cycle().take(write_count));
    for (index, &session) in sessions.clone().enumerate() {
        script.send_lines(session, &format!("SET {{t}}:{index} {}", "x".repeat(40_000)));
    }
    let replies = sessions.map(|&session| script.read_session_text(session)).collect();
    (replies, (script.simulation.world.now - start_time) / MILLISECOND)
}

#[test]
fn pipeline_that_keeps_committing_outlasts_the_reply_timeout() {
    run_adjusted_script(use_long_writes, |script| {
        let session = script.open_session(script.get_primary());
        let (replies, duration_ms) = execute_long_writes(script, &[session], 20);
        assert_eq!(replies, ["OK"; 20]);
        assert!(duration_ms > LIBRARY_TIMEOUT_MS, "the writes took only {duration_ms} ms");
    });
}

#[test]
fn pipelines_of_20_connections_that_keep_committing_outlast_the_reply_timeout() {
    let adjust_plan = |plan: &mut Plan| {
        use_long_writes(plan);
        plan.tuning.max_waiting_requests = 2;
    };
    run_adjusted_script(adjust_plan, |script| {
        let sessions = [(); 20].map(|()| script.open_session(script.get_primary()));
        script.inject_fault(&script.get_members(), FaultKind::SlowDiskMs(50), 8_000);
        let start_time = script.simulation.world.now;
        for (index, &session) in sessions.iter().enumerate() {
            script.send_lines(session, &vec![format!("INCR {{t}}:{index}"); 100].join("\n"));
        }
        for session in sessions {
            (1..=100).for_each(|value| assert_eq!(script.read_session_text(session), value.to_string()));
        }
        let duration_ms = (script.simulation.world.now - start_time) / MILLISECOND;
        assert!(duration_ms > LIBRARY_TIMEOUT_MS, "the writes took only {duration_ms} ms");
    });
}

#[test]
#[should_panic(expected = "writes have failed behind a backlog that advances")]
fn known_issue_clients_that_never_send_again_also_get_the_reply_timeout() {
    let script = &mut Script::start_cluster(1, use_long_writes);
    let sessions = [(); 20].map(|()| script.open_session(script.get_primary()));
    let (replies, _) = execute_long_writes(script, &sessions, 20);
    assert_eq!(replies, ["OK"; 20], "writes have failed behind a backlog that advances");
}

#[test]
fn short_pipeline_of_slow_writes_is_answered_within_the_timeout_of_go_redis() {
    run_adjusted_script(use_long_writes, |script| {
        let session = script.open_library_session(script.get_primary(), "go-redis");
        let (replies, duration_ms) = execute_long_writes(script, &[session], 55);
        assert_eq!([&replies[0], &replies[54]], ["OK", "TIMEDOUT"]);
        assert!(duration_ms < 5_000, "go-redis would have sent the pipeline again after {duration_ms} ms");
    });
}

#[test]
fn bulk_load_of_go_redis_is_answered_within_its_timeout() {
    let script = &mut Script::start_cluster(1, |plan| {
        (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (400, 400);
        plan.tuning.max_waiting_requests = 2;
    });
    let session = script.open_library_session(script.get_primary(), "go-redis");
    script.inject_fault(&script.get_members(), FaultKind::SlowDiskMs(50), 8_000);
    let start_time = script.simulation.world.now;
    script.send_lines(session, &["INCR {t}"; 1_000].join("\n"));
    let replies: Vec<_> = (0..1_000).map(|_| script.read_session_text(session)).collect();
    let duration_ms = (script.simulation.world.now - start_time) / MILLISECOND;
    assert!(duration_ms < 5_000, "go-redis would have sent the pipeline again after {duration_ms} ms");
    let applied_count = replies.iter().take_while(|reply| *reply != "TIMEDOUT").count();
    assert!(applied_count > 0 && replies[applied_count..].iter().all(|reply| reply == "TIMEDOUT"));
    assert_eq!(script.execute_in_session(session, "INCR {t}"), (applied_count + 1).to_string());
}

#[test]
fn write_in_flight_survives_a_freeze_of_the_whole_cluster() {
    run_script(|script| {
        let members @ [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        assert_eq!(script.execute_in_session(session, "SET {t} 0"), "OK");
        script.impair_link(&[first, second], &[primary], LinkEffect::Hold, 3_010);
        script.send_lines(session, "INCR {t}");
        script.run_for(2);
        script.inject_fault(&[MANAGERS, members].concat(), FaultKind::Freeze, 3_000);
        assert_eq!(script.read_session_text(session), "1");
    });
}

#[test]
fn write_in_the_queue_of_long_requests_is_answered_before_the_library_timeout() {
    run_adjusted_script(use_long_writes, |script| {
        let members = script.get_members();
        let sessions = [(); 24].map(|()| script.open_library_session(members[0], "jedis"));
        script.inject_fault(&members, FaultKind::SlowDiskMs(25), 5_000);
        for (index, &session) in sessions.iter().enumerate() {
            script.send_lines(session, &format!("APPEND {{t}}:{index} {}", "x".repeat(40_000)));
        }
        script.run_for(LIBRARY_TIMEOUT_MS - 200);
        let has_reply = |session| !script.simulation.operator.sessions[session].0.is_empty();
        assert!(sessions.iter().all(has_reply), "the library would have sent the write again");
        script.run_for(4_000);
        for (index, &session) in sessions.iter().enumerate() {
            let reply = script.read_session_text(session);
            let length = script.execute_in_session(session, &format!("STRLEN {{t}}:{index}"));
            let outcome = (reply.as_str(), length.as_str());
            assert!(
                matches!(outcome, ("40000", "40000") | ("TIMEDOUT", "0") | ("UNCERTAIN", _)),
                "{outcome:?}"
            );
        }
    });
}

#[test]
fn write_under_backpressure_is_answered_before_the_library_timeout() {
    run_adjusted_script(
        |plan| (plan.tuning.checkpoint_bytes, plan.tuning.cache_bytes) = (4 << 10, 1 << 10),
        |script| {
            let members = script.get_members();
            let session = script.open_session(members[0]);
            script.inject_fault(&members, FaultKind::StallEngine(EngineOperation::Write), 3_000);
            let failure = (0..1_000).find_map(|index| {
                let start_time = script.simulation.world.now;
                let reply =
                    script.execute_in_session(session, &format!("SET {{t}}:{index} {}", "x".repeat(200)));
                let duration_ms = (script.simulation.world.now - start_time) / MILLISECOND;
                assert!(duration_ms < LIBRARY_TIMEOUT_MS - 200, "a write took {duration_ms} ms");
                (reply != "OK").then_some(reply)
            });
            assert_eq!(failure.as_deref(), Some("TIMEDOUT"));
        },
    );
}
