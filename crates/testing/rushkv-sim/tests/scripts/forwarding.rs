//! Requests of stock clients at a server that is not their primary. All keys are in the one partition, and `{a}` and `{b}` in two slots.

use rushkv_sim::driver::{Endpoint, LinkEffect, MICROSECOND, MILLISECOND};
use rushkv_sim::plan::{FaultKind, PausePositions, Plan};
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script, use_long_lease};

fn add_server(plan: &mut Plan) {
    plan.topology.server_count = 4;
}

/// Sends the inline commands in `lines` together, and returns their replies.
fn execute_pipeline(script: &mut Script, session: ConnectionId, lines: &str) -> Vec<String> {
    script.send_lines(session, lines);
    lines.lines().map(|_| script.read_session_text(session)).collect()
}

/// Returns the milliseconds until the reply to `command`.
fn time_request(script: &mut Script, session: ConnectionId, command: &str) -> u64 {
    let start_time = script.simulation.world.now;
    script.execute_in_session(session, command);
    (script.simulation.world.now - start_time) / MILLISECOND
}

/// Drains the primary for `duration_ms`, and waits until it has no replica, so that only forwarding uses its links. Returns it.
fn drain_primary(script: &mut Script, duration_ms: u64) -> Endpoint {
    let primary = script.get_primary();
    script.inject_fault(&[primary], FaultKind::Drain, duration_ms);
    script.wait_until(|script| script.get_primary() != primary && !script.list_members().contains(&primary));
    script.run_for(20);
    primary
}

/// Returns a drained former primary, and a session at it whose latest request has set `{a}` to 2 through the new primary.
fn start_forwarding(script: &mut Script) -> (Endpoint, ConnectionId) {
    let session = script.open_session(script.get_primary());
    assert_eq!(script.execute_in_session(session, "INCR {a}"), "1");
    let former_primary = drain_primary(script, 30_000);
    assert_eq!(script.execute_in_session(session, "INCR {a}"), "2");
    (former_primary, session)
}

#[test]
fn run_with_an_applied_write_gets_no_redirect_after_any_gap() {
    run_adjusted_script(add_server, |script| {
        let (_, session) = start_forwarding(script);
        // The tunnel has been closed by then.
        script.run_for(15_000);
        assert_eq!(script.execute_in_session(session, "GET {a}"), "2");
        assert_eq!(script.execute_in_session(session, "INCR {a}"), "3");
        assert_eq!(script.execute_command("GET {s}:absent"), "null");
    });
}

#[test]
fn sequential_client_is_redirected_in_its_next_run_and_stays_so() {
    run_adjusted_script(add_server, |script| {
        let (_, session) = start_forwarding(script);
        assert_eq!(script.execute_in_session(session, "GET {b}"), "MOVED");
        assert_eq!(execute_pipeline(script, session, "INCR {b}\nINCR {b}\nGET {b}"), ["MOVED"; 3]);
    });
}

#[test]
fn pipelining_client_is_redirected_only_in_slots_without_concurrent_writes() {
    run_adjusted_script(add_server, |script| {
        let (_, session) = start_forwarding(script);
        let mut round_count = 0;
        for round in 0..200 {
            let replies =
                execute_pipeline(script, session, &format!("INCR {{a}}\nINCR {{a}}\nEXISTS k{round}"));
            assert_eq!(replies[..2], [(2 * round + 3).to_string(), (2 * round + 4).to_string()]);
            round_count += usize::from(replies[2] != "MOVED");
        }
        assert_eq!(round_count, 42, "128 requests are forwarded first");
    });
}

#[test]
fn pipeline_at_any_server_is_applied_in_order() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 5);
    let first_primary = drain_primary(&mut script, 30_000);
    let second_primary = drain_primary(&mut script, 30_000);
    for server in [first_primary, second_primary, script.get_members()[1]] {
        let session = script.open_library_session(server, "GlidePy");
        let replies = execute_pipeline(&mut script, session, "DEL {a}\nINCR {a}\nGET {a}\nINCR {a}");
        assert_eq!(replies[1..], ["1", "1", "2"]);
    }
}

#[test]
fn pipelines_with_pauses_are_applied_once_through_drains_and_unreliable_frames() {
    let effects =
        [LinkEffect::LosePercent(5), LinkEffect::DuplicatePercent(30), LinkEffect::ReorderPercent(3)];
    for effect in effects {
        let adjust_plan = |plan: &mut Plan| {
            (plan.topology.server_count, plan.load.library_pauses) = (4, Some(PausePositions::Anywhere));
        };
        run_adjusted_script(adjust_plan, |script| {
            script.set_load_enabled(true);
            for _ in 0..4 {
                let former_primary = drain_primary(script, 2_500);
                let members = script.list_members();
                script.impair_link(&[former_primary], &members, effect, 700);
                script.impair_link(&members, &[former_primary], effect, 700);
                script.run_for(3_000);
            }
            assert!(script.count_probe("server_request_forwarded") > 100);
            assert_eq!(script.count_probe("sim_library_pipeline_failed"), 0);
        });
    }
}

#[test]
fn direct_request_waits_for_the_requests_that_the_former_primary_has_received() {
    for has_forwarded_before in [false, true] {
        run_adjusted_script(add_server, |script| {
            let session = script.open_session(script.get_primary());
            script.execute_in_session(session, "SET {a} 0");
            let former_primary = drain_primary(script, 3_000);
            let direct_session = script.open_session(script.get_primary());
            if has_forwarded_before {
                assert_eq!(script.execute_in_session(direct_session, "GET {a}"), "0");
                script.execute_in_session(session, "SET {a} 0");
            }
            script.impair_link(&[former_primary], &[script.get_primary()], LinkEffect::Hold, 100);
            script.send_lines(session, "INCR {a}");
            script.run_for(2);
            assert_eq!(script.execute_in_session(direct_session, "INCR {a}"), "2");
            assert_eq!(script.read_session_text(session), "1");
        });
    }
}

#[test]
fn barrier_costs_a_connection_one_flush_per_slot_and_ends_with_the_forwarding() {
    run_adjusted_script(add_server, |script| {
        let (_, forwarded_session) = start_forwarding(script);
        let session = script.open_session(script.get_primary());
        let count_flushes = |script: &mut Script, key: &str| {
            let initial_count = script.count_probe("server_barrier_flush");
            script.execute_in_session(session, &format!("INCR {{{key}}}"));
            script.count_probe("server_barrier_flush") - initial_count
        };
        assert_eq!(["a", "a", "b", "b"].map(|key| count_flushes(script, key)), [1, 0, 1, 0]);
        script.run_for(10_000);
        assert_eq!(["a", "c"].map(|key| count_flushes(script, key)), [0, 0]);
        script.execute_in_session(forwarded_session, "INCR {a}");
        assert_eq!(["a", "a", "d"].map(|key| count_flushes(script, key)), [1, 0, 0]);
    });
}

#[test]
fn silent_former_primary_delays_one_direct_request() {
    run_adjusted_script(add_server, |script| {
        let (former_primary, _) = start_forwarding(script);
        let session = script.open_session(script.get_primary());
        script.inject_fault(&[former_primary], FaultKind::Freeze, 2_000);
        for (key, expected_range_ms) in [("a", 250..300), ("b", 0..50)] {
            let elapsed_ms = time_request(script, session, &format!("INCR {{{key}}}"));
            assert!(expected_range_ms.contains(&elapsed_ms), "{key} took {elapsed_ms} ms");
        }
    });
}

#[test]
fn server_that_becomes_the_primary_executes_a_pipeline_behind_its_forwarded_start() {
    run_script(|script| {
        let [primary, backups @ ..] = script.get_members();
        let sessions = backups.map(|backup| script.open_session(backup));
        script.inject_fault(&[primary], FaultKind::Freeze, 3_000);
        script.run_for(1);
        let mut values = [Vec::new(), Vec::new()];
        for _ in 0..400 {
            script.send_lines(sessions[0], "INCR {a}\nINCR {a}");
            script.send_lines(sessions[1], "INCR {b}\nINCR {b}");
            script.run_for(1);
        }
        for (values, session) in values.iter_mut().zip(sessions) {
            values.extend((0..800).map(|_| script.read_session_text(session)));
        }
        let expected: Vec<_> = (1..=800).map(|value| value.to_string()).collect();
        assert!(values == [expected.clone(), expected], "{values:?}");
        assert!(script.count_probe("server_request_forwarded") > 0);
        let session = script.open_session(script.get_primary());
        for key in ["a", "b"] {
            assert!(
                time_request(script, session, &format!("GET {{{key}}}")) < 50,
                "the barrier has timed out"
            );
        }
    });
}

#[test]
fn new_primary_refuses_the_rest_of_a_redirected_burst() {
    for first_command in ["INCR {a}", "GET {a}"] {
        run_script(|script| {
            let [primary, backups @ ..] = script.get_members();
            let sessions = backups.map(|backup| script.open_session(backup));
            for session in sessions {
                assert_eq!(script.execute_in_session(session, "GET {a}"), "MOVED");
                // The second request stays incomplete until the failover.
                script
                    .simulation
                    .world
                    .write_to_server(session, format!("{first_command}\nINCR ").as_bytes());
                assert_eq!(script.read_session_text(session), "MOVED");
            }
            script.inject_fault(&[primary], CRASH, 5_000);
            script.run_for(3_000);
            let session = sessions[usize::from(script.get_primary() == backups[1])];
            assert_eq!(execute_pipeline(script, session, "{a}\nGET {a}\nINCR {a}"), ["TRYAGAIN"; 3]);
            assert_eq!(execute_pipeline(script, session, "INCR {a}\nINCR {a}"), ["1", "2"]);
        });
    }
}

/// Returns a session of `library_name` at a primary that has answered its latest request, `INCR {a}`, with `MOVED` 1 s ago.
fn redirect_before_failover(script: &mut Script, library_name: &str) -> ConnectionId {
    let [primary, backups @ ..] = script.get_members();
    let sessions = backups.map(|backup| match library_name {
        "" => script.open_session(backup),
        name => script.open_library_session(backup, name),
    });
    assert_eq!(sessions.map(|session| script.execute_in_session(session, "INCR {a}")), ["MOVED"; 2]);
    script.inject_fault(&[primary], CRASH, 10_000);
    script.run_for(1_000);
    sessions[usize::from(script.get_primary() == backups[1])]
}

#[test]
fn new_primary_refuses_the_rest_of_a_paused_redis_py_pipeline_until_a_request_is_repeated() {
    run_script(|script| {
        let session = redirect_before_failover(script, "redis-py");
        assert_eq!(script.execute_in_session(session, "INCRBY {a} 2"), "TRYAGAIN");
        assert_eq!(execute_pipeline(script, session, "INCR {b}\nINCRBY {a} 2"), ["1", "TRYAGAIN"]);
        script.run_for(1_000);
        assert_eq!(script.execute_in_session(session, "GET {a}"), "TRYAGAIN");
        assert_eq!([(); 2].map(|()| script.execute_in_session(session, "INCR {a}")), ["TRYAGAIN", "1"]);
        assert_eq!(script.execute_in_session(session, "INCRBY {a} 2"), "3");
    });
}

#[test]
fn redirected_redis_py_pipeline_ends_at_a_transaction_and_after_the_timeout_of_the_library() {
    for (delay_ms, lines) in [(0, "MULTI\nINCR {a}\nEXEC\nGET {a}"), (4_000, "INCR {a}")] {
        let mut script = Script::start_cluster(1, |_| {});
        let session = redirect_before_failover(&mut script, "redis-py");
        script.run_for(delay_ms);
        assert_eq!(execute_pipeline(&mut script, session, lines).last().unwrap(), "1");
    }
}

#[test]
fn new_primary_refuses_the_rest_of_a_paused_redis_rs_pipeline_until_the_client_is_silent() {
    run_script(|script| {
        let session = redirect_before_failover(script, "redis-rs");
        script.send_lines(session, "INCR {a}");
        script.run_for(50);
        script.send_lines(session, "INCR {a}");
        assert_eq!([(); 2].map(|()| script.read_session_text(session)), ["TRYAGAIN"; 2]);
        assert_eq!(execute_pipeline(script, session, "INCR {a}\nINCR {a}"), ["1", "2"]);
    });
}

#[test]
fn new_primary_refuses_the_rest_of_a_paused_pipeline_of_an_unknown_library_across_slots() {
    for library_name in ["", "other"] {
        run_script(|script| {
            let session = redirect_before_failover(script, library_name);
            // Neither another slot nor an equal request ends the pipelines of all libraries.
            for line in ["INCR {b}", "INCR {a}", "INCR {b}", "INCR {a}"] {
                script.send_lines(session, line);
                script.run_for(100);
            }
            let replies = [(); 4].map(|()| script.read_session_text(session));
            assert_eq!(replies, ["1", "TIMEDOUT", "2", "TRYAGAIN"]);
            assert_eq!(execute_pipeline(script, session, "INCR {a}\nINCR {a}"), ["1", "2"]);
        });
    }
}

#[test]
fn new_primary_refuses_the_rest_of_an_unnamed_pipeline_after_any_pause_until_a_request_is_repeated() {
    run_script(|script| {
        let session = redirect_before_failover(script, "");
        for line in ["INCRBY {a} 10", "INCRBY {a} 100", "INCRBY {a} 1000"] {
            script.send_lines(session, line);
            script.run_for(600);
        }
        assert_eq!([(); 3].map(|()| script.read_session_text(session)), ["TRYAGAIN"; 3]);
        // redis-py repeats each failed request alone, starting with the redirected one.
        assert_eq!([(); 2].map(|()| script.execute_in_session(session, "INCR {a}")), ["TRYAGAIN", "1"]);
        assert_eq!(script.execute_in_session(session, "INCRBY {a} 10"), "11");
    });
}

#[test]
#[should_panic(expected = "the new primary still refuses the slot")]
fn known_issue_new_primary_refuses_an_unknown_library_that_neither_pauses_nor_repeats() {
    let script = &mut Script::start_cluster(1, |_| {});
    let session = redirect_before_failover(script, "");
    (0..100).for_each(|number| {
        script.send_lines(session, &format!("SET {{a}} {number}"));
        script.run_for(20);
    });
    let last_reply = (0..100).map(|_| script.read_session_text(session)).last();
    assert_eq!(last_reply.as_deref(), Some("OK"), "the new primary still refuses the slot");
}

#[test]
fn new_primary_serves_a_redirected_connection_that_is_never_silent() {
    // With the second text, each read ends within a request, so the burst never ends either.
    for (prefix, text) in [("", "INCR {a}\n"), ("INCR ", "{a}\nINCR ")] {
        let script = &mut Script::start_cluster(1, |_| {});
        let session = redirect_before_failover(script, "");
        script.simulation.world.write_to_server(session, prefix.as_bytes());
        for _ in 0..400 {
            script.simulation.world.write_to_server(session, text.as_bytes());
            script.run_for(20);
        }
        let replies: Vec<_> = (0..400).map(|_| script.read_session_text(session)).collect();
        let refused_count = replies.iter().take_while(|reply| *reply == "TIMEDOUT").count();
        assert!(refused_count <= 250, "{refused_count} requests were refused");
        assert_eq!(replies[399], (400 - refused_count).to_string());
    }
}

#[test]
fn new_primary_refuses_the_rest_of_a_redis_py_burst_of_any_duration() {
    let script = &mut Script::start_cluster(1, |_| {});
    let session = redirect_before_failover(script, "redis-py");
    script.simulation.world.write_to_server(session, b"INCRBY ");
    for _ in 0..8 {
        script.simulation.world.write_to_server(session, b"{a} 2\nINCRBY ");
        script.run_for(1_000);
        assert_eq!(script.read_session_text(session), "TRYAGAIN");
    }
}

#[test]
fn redirected_unnamed_pipeline_ends_at_a_transaction_behind_a_silence() {
    let script = &mut Script::start_cluster(1, |_| {});
    let session = redirect_before_failover(script, "");
    assert_eq!(script.execute_in_session(session, "INCRBY {a} 10"), "TRYAGAIN");
    assert_eq!(execute_pipeline(script, session, "MULTI\nINCR {a}\nEXEC"), ["OK", "QUEUED", "[1]"]);
}

#[test]
fn unknown_library_with_concurrent_requests_gets_no_retryable_error_after_a_planned_change() {
    run_adjusted_script(add_server, |script| {
        let [_, backups @ ..] = script.get_members();
        let sessions = backups.map(|backup| script.open_session(backup));
        assert_eq!(sessions.map(|session| script.execute_in_session(session, "INCR {a}")), ["MOVED"; 2]);
        script.inject_fault(&[script.get_primary()], FaultKind::Drain, 3_000);
        script.wait_until(|script| backups.contains(&script.get_primary()));
        script.run_for(20);
        let session = sessions[usize::from(script.get_primary() == backups[1])];
        assert_eq!(execute_pipeline(script, session, "INCR {a}\nINCR {a}"), ["TIMEDOUT"; 2]);
        assert_eq!(execute_pipeline(script, session, "INCR {a}\nINCR {a}"), ["1", "2"]);
    });
}

#[test]
fn library_that_repeats_each_request_at_once_is_not_held() {
    run_script(|script| {
        let session = redirect_before_failover(script, "ioredis");
        assert_eq!(script.execute_in_session(session, "INCR {a}"), "1");
    });
}

#[test]
fn primary_refuses_the_rest_of_a_burst_after_a_retryable_error() {
    let mut script = Script::start_cluster(1, |_| {});
    let [primary, backups @ ..] = script.get_members();
    let session = script.open_session(primary);
    let machines: Vec<_> = MANAGERS.into_iter().chain(backups).collect();
    script.inject_fault(&machines, FaultKind::Freeze, 6_000);
    script.run_for(100);
    script.simulation.world.write_to_server(session, b"GET {a}\nGET ");
    script.run_for(9_000);
    assert_eq!(script.read_session_text(session), "TRYAGAIN");
    assert_eq!(execute_pipeline(&mut script, session, "{a}\nINCR {a}"), ["null", "TRYAGAIN"]);
    assert_eq!(script.execute_in_session(session, "INCR {a}"), "1");
}

#[test]
fn blocking_command_behind_an_applied_write_of_its_burst_gets_no_redirect() {
    run_adjusted_script(add_server, |script| {
        let session = script.open_session(script.get_primary());
        script.send_lines(session, "SET {a} 1\nBLPOP {a}:absent 0\nGET {a}");
        assert_eq!(script.read_session_text(session), "OK");
        drain_primary(script, 3_000);
        assert_eq!([(); 2].map(|()| script.read_session_text(session)), ["TIMEDOUT"; 2]);
        assert_eq!(execute_pipeline(script, session, "SET {a} 2\nBLPOP {a}:absent 0"), ["MOVED"; 2]);
    });
}

#[test]
fn request_that_precedes_a_logged_write_of_its_pipeline_gets_no_retryable_error() {
    for (outage_ms, expected) in
        [(1_000, ["1", "0", "1", "2"]), (12_000, ["UNCERTAIN", "TIMEDOUT", "TIMEDOUT", "UNCERTAIN"])]
    {
        run_adjusted_script(use_long_lease, |script| {
            let [primary, backups @ ..] = script.get_members();
            let session = script.open_session(primary);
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
fn read_behind_a_write_that_the_next_primary_commits_is_answered() {
    run_adjusted_script(use_long_lease, |script| {
        let [primary, backups @ ..] = script.get_members();
        let session = script.open_session(primary);
        assert_eq!(script.execute_in_session(session, "EXISTS {a}"), "0");
        let senders: Vec<_> = MANAGERS.into_iter().chain(backups).collect();
        script.impair_link(&senders, &[primary], LinkEffect::Drop, 1_000);
        script.send_lines(session, "INCR {a}\nGET {a}");
        script.run_for(5);
        script.impair_link(&[primary], &senders, LinkEffect::Drop, 1_000);
        assert_eq!([(); 2].map(|()| script.read_session_text(session)), ["1", "1"]);
        assert_ne!(script.get_primary(), primary);
    });
}

#[test]
fn discarded_write_behind_an_applied_one_gets_no_redirect_although_a_later_request_has() {
    run_script(|script| {
        let [primary, backups @ ..] = script.get_members();
        let session = script.open_session(primary);
        script.simulation.world.write_to_server(session, b"INCR {a}\nINCR ");
        assert_eq!(script.read_session_text(session), "1");
        let others: Vec<_> = MANAGERS.into_iter().chain(backups).collect();
        script.cut_link(&[primary], &others, 400);
        script.send_lines(session, "{a}");
        script.run_for(5);
        script.send_lines(session, "EXISTS {b}\nBLPOP {a}:absent 0");
        script.execute_command("SET {s}:a 1");
        let replies = [(); 3].map(|()| script.read_session_text(session));
        assert_eq!([&replies[0], &replies[2]], ["TIMEDOUT", "MOVED"]);
    });
}

#[test]
fn held_read_gets_no_retryable_error_if_a_write_waits_behind_it() {
    for (next_command, expected_code) in [("GET {p}", "TRYAGAIN"), ("DEL {p}", "TIMEDOUT")] {
        let mut script = Script::start_cluster(1, |_| {});
        let [primary, backups @ ..] = script.get_members();
        let session = script.open_session(primary);
        let machines: Vec<_> = script.simulation.cluster.get_managers().chain(backups).collect();
        script.inject_fault(&machines, FaultKind::Freeze, 6_000);
        script.run_for(100);
        script.send_lines(session, &format!("GET {{p}}\n{next_command}"));
        script.run_for(4_500);
        assert_eq!(script.read_session_text(session), expected_code);
    }
}

#[test]
fn client_is_redirected_after_the_primary_has_been_unreachable_for_its_server() {
    run_adjusted_script(add_server, |script| {
        let (former_primary, session) = start_forwarding(script);
        script.cut_link(&[former_primary], &[script.get_primary()], 5_000);
        assert_eq!(execute_pipeline(script, session, "INCR {a}\nGET {a}"), ["UNCERTAIN", "TIMEDOUT"]);
        assert_eq!(script.execute_in_session(session, "INCR {b}"), "MOVED");
    });
}

#[test]
fn uncertain_forwarded_write_does_not_take_effect_after_a_later_direct_command() {
    // The network delays the write itself, its challenge, or the answer to that.
    for (delay_start_us, is_reply_delayed) in
        [(0, false), (0, true), (600, false), (900, false), (1_200, false)]
    {
        for command in ["GET {a}", "SET {a} 7"] {
            run_adjusted_script(add_server, |script| {
                let (former_primary, session) = start_forwarding(script);
                let mut link = [former_primary, script.get_primary()];
                let direct_session = script.open_session(link[1]);
                link.rotate_left(usize::from(is_reply_delayed));
                // An idle primary would still wait for its backups when the close of the tunnel arrives.
                script.set_load_enabled(true);
                script.send_lines(session, "INCR {a}\nINCR {a}");
                script
                    .simulation
                    .run_until(script.simulation.world.now + delay_start_us * MICROSECOND)
                    .unwrap();
                script.impair_link(&link[..1], &link[1..], LinkEffect::Hold, 3_000);
                // The close of the tunnel is lost. This rule must end before the delayed frames arrive, or it drops them too.
                script.run_for(100);
                script.impair_link(&link[..1], &link[1..], LinkEffect::Drop, 2_899);
                script.read_session_text(session);
                script.read_session_text(session);
                script.execute_in_session(direct_session, command);
                let value = script.execute_in_session(direct_session, "GET {a}");
                script.run_for(3_000);
                assert_eq!(script.execute_in_session(direct_session, "GET {a}"), value);
            });
        }
    }
}

#[test]
fn direct_read_waits_for_a_logged_forwarded_write_whose_server_is_gone() {
    run_adjusted_script(add_server, |script| {
        let (former_primary, session) = start_forwarding(script);
        let [primary, backups @ ..] = script.get_members();
        let direct_session = script.open_session(primary);
        // The managers still confirm reads.
        script.inject_fault(&backups, FaultKind::Freeze, 1_000);
        script.send_lines(session, "INCR {a}");
        script.run_for(5);
        script.inject_fault(&[former_primary], CRASH, 3_000);
        assert_eq!(script.execute_in_session(direct_session, "GET {a}"), "3");
    });
}

#[test]
fn forwarded_write_of_a_closed_connection_is_applied_only_if_it_is_not_late() {
    for (cut_ms, expected) in [(300, "3"), (1_200, "2")] {
        run_adjusted_script(add_server, |script| {
            let (former_primary, session) = start_forwarding(script);
            script.cut_link(&[former_primary], &[script.get_primary()], cut_ms);
            script.send_lines(session, "INCR {a}");
            script.wait_for_probe("server_request_forwarded");
            script.simulation.world.close_client_end(session);
            script.run_for(3_000);
            let direct_session = script.open_session(script.get_primary());
            assert_eq!(script.execute_in_session(direct_session, "GET {a}"), expected, "{cut_ms} ms");
        });
    }
}

#[test]
fn forwarded_replies_for_a_client_that_does_not_read_take_bounded_memory() {
    const VALUE_BYTES: usize = 2 << 20;
    let mut script = Script::start_cluster(1, add_server);
    let (former_primary, session) = start_forwarding(&mut script);
    let mut request = Vec::new();
    rushkv_resp::encode_request(&mut request, &["SET", "{a}", &"v".repeat(VALUE_BYTES)]);
    script.simulation.world.write_to_server(session, &request);
    assert_eq!(script.read_session_text(session), "OK");
    script.impair_link(&[former_primary], &[script.simulation.operator.endpoint], LinkEffect::Hold, 3_000);
    script.send_lines(session, &["GET {a}"; 20].join("\n"));
    script.assert_throughout(2_900, |script| {
        let server = script.simulation.cluster.get_server(former_primary).expect("the server is running");
        server.get_statistics().client_buffer_bytes < 4 * VALUE_BYTES
    });
    assert!((0..20).all(|_| script.read_session_text(session).len() == VALUE_BYTES));
}

#[test]
fn forwarded_script_runs_at_a_primary_that_lacks_it() {
    run_adjusted_script(add_server, |script| {
        let (_, session) = start_forwarding(script);
        let digest = script.execute_in_session(session, "SCRIPT LOAD return(7)");
        let call = format!("EVALSHA {digest} 1 {{a}}");
        assert_eq!(execute_pipeline(script, session, &format!("MULTI\n{call}\n{call}\nEXEC"))[3], "[7,7]");
        let digest = script.execute_in_session(session, "SCRIPT LOAD return(8)");
        assert_eq!(script.execute_in_session(session, &format!("EVALSHA {digest} 1 {{a}}")), "8");
    });
}

#[test]
fn forwarded_script_that_the_primary_lacks_keeps_its_position_and_runs_once() {
    run_adjusted_script(add_server, |script| {
        let (_, session) = start_forwarding(script);
        let digest = script.execute_in_session(session, "SCRIPT LOAD return(redis.call([[INCR]],KEYS[1]))");
        let (call, unknown_call) =
            (format!("EVALSHA {digest} 1 {{a}}"), format!("EVALSHA {} 1 {{a}}", "0".repeat(40)));
        let pipeline = format!("GET {{a}}\n{call}\nINCR {{a}}\n{unknown_call}\n{call}\nGET {{a}}");
        assert_eq!(execute_pipeline(script, session, &pipeline), ["2", "3", "4", "NOSCRIPT", "5", "5"]);
    });
}

#[test]
fn transaction_is_forwarded_within_its_pipeline() {
    run_adjusted_script(add_server, |script| {
        let (_, session) = start_forwarding(script);
        let replies = execute_pipeline(script, session, "INCR {a}\nMULTI\nINCR {a}\nINCR {a}\nEXEC\nGET {a}");
        assert_eq!(replies, ["3", "OK", "QUEUED", "QUEUED", "[4,5]", "5"]);
    });
}

#[test]
fn forwarded_transaction_that_has_lost_its_watch_is_refused() {
    run_adjusted_script(add_server, |script| {
        let former_primary = drain_primary(script, 3_000);
        let [watcher, writer] = [(); 2].map(|()| script.open_session(script.get_primary()));
        assert_eq!(script.execute_in_session(watcher, "WATCH {a}"), "OK");
        script.execute_in_session(writer, "SET {a} 1");
        script.simulation.world.close_client_end(watcher);
        let session = script.open_session(former_primary);
        let replies = execute_pipeline(script, session, "MULTI\nSET {a} 2\nEXEC\nGET {a}");
        assert_eq!(replies[2..], ["UNCERTAIN", "1"]);
    });
}

#[test]
fn former_primary_returns_the_item_of_a_pop_that_its_successor_has_committed() {
    run_adjusted_script(use_long_lease, |script| {
        let [primary, backups @ ..] = script.get_members();
        let session = script.open_session(primary);
        assert_eq!(script.execute_in_session(session, "RPUSH {a} item"), "1");
        // The backups log the pop, and one of them commits it as the next primary.
        let senders: Vec<_> = MANAGERS.into_iter().chain(backups).collect();
        script.impair_link(&senders, &[primary], LinkEffect::Drop, 1_000);
        script.send_lines(session, "BLPOP {a} 0");
        script.run_for(5);
        script.impair_link(&[primary], &senders, LinkEffect::Drop, 995);
        script.simulation.world.close_client_end(session);
        script.wait_for_probe("server_items_returned");
        assert_ne!(script.get_primary(), primary);
        let session = script.open_session(script.get_primary());
        assert_eq!(script.execute_in_session(session, "LPOP {a}"), "item");
    });
}

#[test]
fn forwarded_reply_has_the_protocol_of_its_connection() {
    let mut script = Script::start_cluster(1, add_server);
    let (_, session) = start_forwarding(&mut script);
    script.send_lines(session, "HELLO 3");
    script.read_session_reply(session);
    script.send_lines(session, "GET {a}:absent");
    script.run_for(50);
    assert_eq!(script.simulation.operator.sessions[&session].0, b"_\r\n");
}

#[test]
fn replica_read_sees_the_forwarded_write_of_its_pipeline_and_reaches_the_primary_if_necessary() {
    run_script(|script| {
        let session = script.open_session(script.get_members()[1]);
        assert_eq!(execute_pipeline(script, session, "READONLY\nSET {a} 1\nEXISTS {a}"), ["OK", "OK", "1"]);
        let session = script.open_session(script.get_members()[1]);
        script.execute_in_session(session, "READONLY");
        assert_eq!(script.execute_in_session(session, "EVAL_RO return(7) 1 {a}"), "7");
    });
}

#[test]
fn replica_read_that_outwaits_the_forwarded_write_of_its_pipeline_sees_that_write() {
    run_script(|script| {
        let [primary, backup, _] = script.get_members();
        let (direct_session, session) = (script.open_session(primary), script.open_session(backup));
        script.execute_in_session(direct_session, "SETRANGE {b} 600000 x");
        assert_eq!(execute_pipeline(script, session, "READONLY\nEXISTS {a}"), ["OK", "0"]);
        // The replies for `{b}` fill the output, so the last read resumes only after the reply to the write. That can
        // arrive without the announcement of its commit.
        script.impair_link(&[primary], &[backup], LinkEffect::LosePercent(10), 5_000);
        for round in 1..=40 {
            let replies = execute_pipeline(script, session, "INCR {a}\nGET {b}\nGET {b}\nGET {a}");
            assert_eq!([&replies[0], &replies[3]], [&round.to_string(); 2]);
        }
    });
}

/// Sends 100 copies of `command`, which can fill a TCP segment, and returns their replies without consecutive duplicates.
fn execute_long_burst(script: &mut Script, session: ConnectionId, command: &str) -> Vec<String> {
    let mut replies = execute_pipeline(script, session, &[command; 100].join("\n"));
    replies.dedup();
    replies
}

#[test]
fn unnamed_request_that_cannot_be_forwarded_fails_once_behind_a_long_burst() {
    for (has_upgrade, command) in [(true, "SET {a} 2"), (false, "BLPOP {a}:absent 0")] {
        let mut script = Script::start_cluster(1, |plan| {
            (plan.topology.server_count, plan.has_upgrade) = (4, has_upgrade)
        });
        let session = script.open_session(script.get_primary());
        assert_eq!(execute_long_burst(&mut script, session, "SET {a} 1"), ["OK"]);
        drain_primary(&mut script, 3_000);
        script.run_for(600);
        assert_eq!(
            [(); 2].map(|()| execute_long_burst(&mut script, session, command).concat()),
            ["TIMEDOUT", "MOVED"]
        );
    }
}

#[test]
fn unnamed_client_is_refused_once_behind_a_redirected_long_burst() {
    run_script(|script| {
        let [primary, backups @ ..] = script.get_members();
        let sessions = backups.map(|backup| script.open_session(backup));
        for session in sessions {
            assert_eq!(script.execute_in_session(session, "GET {a}"), "MOVED");
            assert_eq!(execute_long_burst(script, session, "SET {a} 1"), ["MOVED"]);
        }
        script.inject_fault(&[primary], CRASH, 5_000);
        script.run_for(3_000);
        let session = sessions[usize::from(script.get_primary() == backups[1])];
        assert_eq!(
            [(); 2].map(|()| execute_long_burst(script, session, "SET {a} 2").concat()),
            ["TRYAGAIN", "OK"]
        );
    });
}

/// Returns a session of redis-rs at the primary, whose latest request has set `{a}` to 1.
fn start_written_run(script: &mut Script) -> ConnectionId {
    let session = script.open_library_session(script.get_primary(), "redis-rs");
    assert_eq!(script.execute_in_session(session, "INCR {a}"), "1");
    session
}

#[test]
fn stopping_server_forwards_a_paused_redis_rs_pipeline_until_the_client_is_silent() {
    run_script(|script| {
        let (primary, session) = (script.get_primary(), start_written_run(script));
        script.inject_fault(&[primary], FaultKind::Shutdown, 3_000);
        script.run_for(130);
        assert_ne!(script.get_primary(), primary);
        script.send_lines(session, "INCR {a}");
        script.run_for(50);
        script.send_lines(session, "INCR {a}");
        assert_eq!([(); 2].map(|()| script.read_session_text(session)), ["2", "3"]);
        assert_eq!(script.execute_in_session(session, "INCR {a}"), "MOVED");
    });
}

#[test]
fn stopping_server_does_not_redirect_a_redis_rs_pipeline_after_a_long_pause() {
    run_script(|script| {
        let (primary, session) = (script.get_primary(), start_written_run(script));
        script.inject_fault(&[primary], FaultKind::Shutdown, 3_000);
        script.run_for(400);
        assert_eq!(script.execute_in_session(session, "INCR {a}"), "TIMEDOUT");
    });
}

#[test]
fn redis_rs_request_that_cannot_be_forwarded_fails_once_after_any_pause() {
    for (has_upgrade, command) in [(true, "INCR {a}"), (false, "BLPOP {a}:absent 0")] {
        let mut script = Script::start_cluster(1, |plan| {
            (plan.topology.server_count, plan.has_upgrade) = (4, has_upgrade)
        });
        let session = start_written_run(&mut script);
        drain_primary(&mut script, 30_000);
        script.run_for(10_000);
        assert_eq!([(); 2].map(|()| script.execute_in_session(session, command)), ["TIMEDOUT", "MOVED"]);
    }
}

#[test]
fn unnamed_request_that_cannot_be_forwarded_fails_once_behind_a_single_write() {
    let mut script =
        Script::start_cluster(1, |plan| (plan.topology.server_count, plan.has_upgrade) = (4, true));
    let session = script.open_session(script.get_primary());
    assert_eq!(script.execute_in_session(session, "INCR {a}"), "1");
    drain_primary(&mut script, 30_000);
    assert_eq!([(); 2].map(|()| script.execute_in_session(session, "INCR {a}")), ["TIMEDOUT", "MOVED"]);
}

#[test]
fn pipeline_with_two_pauses_gets_no_redirect_with_the_minimum_reply_timeout() {
    let mut script = Script::start_cluster(1, |plan| {
        (plan.topology.server_count, plan.has_upgrade) = (4, true);
        plan.tuning.reply_timeout_ms = Some(rushkv_server::MIN_SERVER_REPLY_TIMEOUT.as_millis() as u64);
    });
    let session = start_written_run(&mut script);
    drain_primary(&mut script, 30_000);
    script.send_lines(session, "INCR {a}");
    script.run_for(240);
    assert_eq!(script.execute_in_session(session, "INCR {a}"), "TIMEDOUT");
    assert_eq!(script.read_session_text(session), "TIMEDOUT");
}

#[test]
fn redis_rs_client_that_is_never_silent_gets_errors_before_its_redirect() {
    // Long bursts may be the segments of one pipeline.
    for (burst_length, expected_range) in [(1, 4..=5), (100, 53..=56)] {
        let mut script =
            Script::start_cluster(1, |plan| (plan.topology.server_count, plan.has_upgrade) = (4, true));
        let session = start_written_run(&mut script);
        drain_primary(&mut script, 30_000);
        for _ in 0..60 {
            script.send_lines(session, &vec!["INCR {a}"; burst_length].join("\n"));
            script.run_for(100);
        }
        let replies: Vec<_> = (0..60 * burst_length).map(|_| script.read_session_text(session)).collect();
        let error_count = replies.iter().take_while(|reply| *reply == "TIMEDOUT").count();
        assert!(expected_range.contains(&(error_count / burst_length)), "{error_count} errors");
        assert!(replies[error_count..].iter().all(|reply| reply == "MOVED"));
    }
}

#[test]
fn isolated_primary_redirects_redis_rs_only_after_the_end_of_its_run() {
    let mut script = Script::start_cluster(1, |_| {});
    let [primary, backups @ ..] = script.get_members();
    let session = start_written_run(&mut script);
    let others: Vec<_> = MANAGERS.into_iter().chain(backups).collect();
    script.cut_link(&[primary], &others, 20_000);
    let other_session = script.open_session(primary);
    while script.execute_in_session(other_session, "GET {a}") != "MOVED" {}
    assert_eq!([(); 2].map(|()| script.execute_in_session(session, "GET {a}")), ["TIMEDOUT", "MOVED"]);
}

#[test]
fn pipelines_with_pauses_are_applied_once_through_stops_and_before_the_upgrade_is_finalized() {
    for has_upgrade in [false, true] {
        let adjust_plan = |plan: &mut Plan| {
            (plan.topology.server_count, plan.has_upgrade) = (4, has_upgrade);
            plan.load.library_pauses = Some(PausePositions::Anywhere);
        };
        run_adjusted_script(adjust_plan, |script| {
            script.set_load_enabled(true);
            for _ in 0..4 {
                script.inject_fault(&[script.get_primary()], FaultKind::Shutdown, 2_000);
                script.run_for(4_000);
            }
            assert!(script.count_probe("sim_library_pipeline_repeated") > 0);
        });
    }
}

#[test]
fn forwarded_writes_get_a_version_each() {
    let mut script = Script::start_cluster(1, add_server);
    let (_, session) = start_forwarding(&mut script);
    let initial_version: u64 = script.execute_in_session(session, "RKV.VERSION {a}").parse().unwrap();
    assert_eq!(execute_long_burst(&mut script, session, "SET {a} 1"), ["OK"]);
    let version: u64 = script.execute_in_session(session, "RKV.VERSION {a}").parse().unwrap();
    assert!(version >= initial_version + 100, "the version went from {initial_version} to {version}");
}

#[test]
fn server_refuses_the_rest_of_a_partly_applied_burst_before_the_upgrade_is_finalized() {
    let mut script =
        Script::start_cluster(1, |plan| (plan.topology.server_count, plan.has_upgrade) = (4, true));
    let session = script.open_session(script.get_primary());
    script.simulation.world.write_to_server(session, b"INCR {a}\nINCR ");
    assert_eq!(script.read_session_text(session), "1");
    drain_primary(&mut script, 3_000);
    assert_eq!(execute_pipeline(&mut script, session, "{a}\nGET {a}"), ["TIMEDOUT"; 2]);
    assert_eq!(execute_pipeline(&mut script, session, "INCR {a}\nGET {a}"), ["MOVED"; 2]);
}
