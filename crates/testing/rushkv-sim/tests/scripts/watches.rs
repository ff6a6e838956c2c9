//! Watched transactions of stock clients while the primary changes. A redirect would make a library drop the watches.

use rushkv_sim::driver::Endpoint;
use rushkv_sim::plan::FaultKind;
use rushkv_types::PartitionId;
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script};

/// Watches `{w}` on the primary, and then replaces that server, which returns as a backup.
fn watch_key_and_replace_primary(script: &mut Script) -> ConnectionId {
    let primary = script.get_primary();
    let session = script.open_session(primary);
    for command in ["SET {w} old", "WATCH {w}"] {
        assert_eq!(script.execute_in_session(session, command), "OK");
    }
    script.inject_fault(&[primary], FaultKind::Freeze, 300);
    script.execute_command("SET {s}:a 1");
    let writer = script.open_session(script.get_primary());
    assert_eq!(script.execute_in_session(writer, "SET {w} new"), "OK");
    script.wait_until(|script| script.is_verified_member(primary));
    script.run_for(500);
    session
}

fn execute_transaction(script: &mut Script, session: ConnectionId) -> String {
    script.send_lines(session, "MULTI\nSET {w} lost\nEXEC");
    let [_, _, reply] = [(); 3].map(|()| script.read_session_text(session));
    reply
}

#[test]
fn former_primary_answers_the_reads_after_watch_and_aborts_the_transaction() {
    run_script(|script| {
        let session = watch_key_and_replace_primary(script);
        assert_eq!(script.execute_in_session(session, "GET {w}"), "new");
        assert_eq!(execute_transaction(script, session), "null");
        assert_eq!(script.execute_in_session(session, "WATCH {w}"), "MOVED");
        assert_eq!(script.execute_in_session(session, "GET {w}"), "MOVED");
        assert_eq!(execute_transaction(script, session), "MOVED");
    });
}

#[test]
fn command_after_watch_that_needs_the_primary_fails_before_it_is_redirected() {
    run_script(|script| {
        let session = watch_key_and_replace_primary(script);
        for expected in ["TIMEDOUT", "MOVED"] {
            assert_eq!(script.execute_in_session(session, "INCR {w}:counter"), expected);
        }
        assert_eq!(execute_transaction(script, session), "null");
    });
}

#[test]
fn read_after_watch_that_is_held_gets_no_retryable_error() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        assert_eq!(script.execute_in_session(session, "WATCH {w}"), "OK");
        script.cut_link(&[primary], &[&MANAGERS[..], &[first, second]].concat(), 6_000);
        assert_eq!(script.execute_in_session(session, "GET {w}"), "TIMEDOUT");
    });
}

#[test]
fn planned_change_waits_for_an_open_transaction_and_holds_a_new_one() {
    for fault in [FaultKind::Drain, FaultKind::Shutdown] {
        run_adjusted_script(
            |plan| plan.topology.server_count = 4,
            |script| {
                let primary = script.get_primary();
                let [open, new] = [(); 2].map(|()| script.open_session(primary));
                assert_eq!(script.execute_in_session(open, "WATCH {w}"), "OK");
                script.inject_fault(&[primary], fault.clone(), 5_000);
                script.wait_until(|script| is_change_imminent(script, primary));
                script.send_lines(new, "WATCH {w}");
                script.assert_throughout(50, |script| script.get_primary() == primary);
                assert_eq!(execute_transaction(script, open), r#"["OK"]"#);
                assert_eq!(script.read_session_text(new), "MOVED");
            },
        );
    }
}

#[test]
fn watch_that_never_ends_delays_a_planned_change_by_100_ms() {
    run_adjusted_script(
        |plan| plan.topology.server_count = 4,
        |script| {
            let primary = script.get_primary();
            let session = script.open_session(primary);
            assert_eq!(script.execute_in_session(session, "WATCH {w}"), "OK");
            script.inject_fault(&[primary], FaultKind::Drain, 5_000);
            script.wait_until(|script| is_change_imminent(script, primary));
            let delay_ms = script.wait_until(|script| script.get_primary() != primary);
            assert!((100..120).contains(&delay_ms), "the change took {delay_ms} ms");
        },
    );
}

fn is_change_imminent(script: &Script, primary: Endpoint) -> bool {
    script.simulation.cluster.get_replicator(primary).unwrap().begin_transaction(PartitionId(0)).is_none()
}

#[test]
fn watch_on_a_server_that_slot_maps_may_lack_fails_if_its_connection_closes() {
    run_script(|script| {
        let [primary, successor, _] = script.get_members();
        let [closed, open] = [(); 2].map(|()| script.open_session(successor));
        script.inject_fault(&[primary], FaultKind::Freeze, 1_000);
        script.execute_command("SET {s}:a 1");
        [closed, open].into_iter().for_each(|session| script.send_lines(session, "WATCH {w}"));
        script.run_for(30);
        script.simulation.world.shut_down_client_output(closed);
        assert_eq!([closed, open].map(|session| script.read_session_text(session)), ["TRYAGAIN", "OK"]);
    });
}

fn open_library_session(script: &mut Script, library_name: &str) -> ConnectionId {
    script.open_library_session(script.get_primary(), library_name)
}

#[test]
fn transaction_that_follows_a_new_primary_without_its_watch_is_refused_once() {
    for (fault, library_name) in [
        (CRASH, "ioredis"),
        (FaultKind::Freeze, "GlideJS"),
        (FaultKind::Drain, "iovalkey"),
        (CRASH, "redis-rs"),
        (CRASH, "unknown"),
    ] {
        run_adjusted_script(
            |plan| plan.topology.server_count = 4,
            |script| {
                let (primary, session) = (script.get_primary(), open_library_session(script, library_name));
                assert_eq!(script.execute_in_session(session, "WATCH {w}"), "OK");
                script.inject_fault(&[primary], fault.clone(), 3_000);
                script.execute_command("SET {s}:a 1");
                script.wait_until(|script| script.get_primary() != primary);
                script.run_for(100);
                let [session, exempt_session, other_session] =
                    [library_name, "redis-py", "jedis"].map(|name| open_library_session(script, name));
                assert_eq!(execute_transaction(script, session), "UNCERTAIN", "{fault:?}");
                assert_eq!(script.execute_in_session(session, "EXISTS {w}"), "0");
                for session in [session, exempt_session, other_session] {
                    assert_eq!(execute_transaction(script, session), r#"["OK"]"#);
                }
            },
        );
    }
}

#[test]
#[should_panic(expected = "the transaction of an unrelated client failed")]
fn known_issue_client_that_exits_with_an_open_watch_fails_a_transaction_of_another_client() {
    let mut script = Script::start_cluster(1, |_| {});
    let closed = open_library_session(&mut script, "ioredis");
    assert_eq!(script.execute_in_session(closed, "WATCH {w}"), "OK");
    script.simulation.world.close_client_end(closed);
    script.run_for(1_000);
    let session = open_library_session(&mut script, "ioredis");
    let reply = execute_transaction(&mut script, session);
    assert_eq!(reply, r#"["OK"]"#, "the transaction of an unrelated client failed");
}

#[test]
fn transaction_that_follows_a_reconnect_without_its_watch_is_refused_for_a_minute() {
    let mut script = Script::start_cluster(1, |_| {});
    let older = open_library_session(&mut script, "ioredis");
    script.run_for(2_100);
    let [concurrent, closed] = [(); 2].map(|()| open_library_session(&mut script, "ioredis"));
    assert_eq!(script.execute_in_session(closed, "WATCH {w}"), "OK");
    script.simulation.world.close_client_end(closed);
    for (delay_ms, expected) in [(10, "UNCERTAIN"), (61_000, r#"["OK"]"#)] {
        script.run_for(delay_ms);
        let session = open_library_session(&mut script, "ioredis");
        assert_eq!(execute_transaction(&mut script, session), expected);
        assert_eq!(execute_transaction(&mut script, concurrent), expected);
        assert_eq!(execute_transaction(&mut script, older), r#"["OK"]"#);
    }
}

#[test]
fn transaction_that_precedes_the_end_of_its_watching_connection_is_refused() {
    let mut script = Script::start_cluster(1, |_| {});
    let [older, abandoned] = [(); 2].map(|()| open_library_session(&mut script, "ioredis"));
    script.run_for(10);
    assert_eq!(script.execute_in_session(abandoned, "WATCH {w}"), "OK");
    let [session, other_session] = ["ioredis", "jedis"].map(|name| open_library_session(&mut script, name));
    assert_eq!(execute_transaction(&mut script, session), "UNCERTAIN");
    for session in [session, other_session, older] {
        assert_eq!(execute_transaction(&mut script, session), r#"["OK"]"#);
    }
    script.run_for(61_000);
    let session = open_library_session(&mut script, "ioredis");
    assert_eq!(execute_transaction(&mut script, session), r#"["OK"]"#);
}

fn open_named_session(script: &mut Script, library_name: &str, client_name: &str) -> ConnectionId {
    let session = open_library_session(script, library_name);
    if !client_name.is_empty() {
        assert_eq!(script.execute_in_session(session, &format!("CLIENT SETNAME {client_name}")), "OK");
    }
    session
}

#[test]
fn open_watch_affects_only_its_client_name_and_lost_watch_only_its_library() {
    let mut script = Script::start_cluster(1, |_| {});
    let watching_session = open_named_session(&mut script, "ioredis(framework)", "first");
    assert_eq!(script.execute_in_session(watching_session, "WATCH {w}"), "OK");
    for is_lost in [false, true] {
        if is_lost {
            script.simulation.world.close_client_end(watching_session);
        }
        for (library_name, client_name, is_refused) in [
            ("ioredis", "first", true),
            ("ioredis", "", true),
            ("ioredis", "second", is_lost),
            ("jedis", "first", false),
        ] {
            let session = open_named_session(&mut script, library_name, client_name);
            let expected = if is_refused { "UNCERTAIN" } else { r#"["OK"]"# };
            let reply = execute_transaction(&mut script, session);
            assert_eq!(reply, expected, "{library_name} {client_name:?}, is_lost is {is_lost}");
        }
    }
}

#[test]
fn transaction_of_a_newer_connection_succeeds_if_a_silent_watch_ends_within_500_ms() {
    run_script(|script| {
        let watching_session = open_library_session(script, "ioredis");
        assert_eq!(script.execute_in_session(watching_session, "WATCH {w}:other"), "OK");
        let session = open_library_session(script, "ioredis");
        script.send_lines(session, "MULTI\nSET {w} 1\nEXEC");
        script.run_for(400);
        assert_eq!(script.execute_in_session(watching_session, "UNWATCH"), "OK");
        assert_eq!([(); 3].map(|()| script.read_session_text(session))[2], r#"["OK"]"#);
    });
}

#[test]
#[should_panic(expected = "the transaction of an unrelated client failed")]
fn known_issue_idle_watch_fails_a_transaction_of_a_newer_client_with_the_same_names() {
    let mut script = Script::start_cluster(1, |_| {});
    let idle_session = open_library_session(&mut script, "ioredis");
    assert_eq!(script.execute_in_session(idle_session, "WATCH {w}:other"), "OK");
    let session = open_library_session(&mut script, "ioredis");
    let reply = execute_transaction(&mut script, session);
    assert_eq!(reply, r#"["OK"]"#, "the transaction of an unrelated client failed");
}

#[test]
#[should_panic(expected = "the transaction ignored its first watch")]
fn known_issue_second_watch_hides_the_loss_of_the_first_while_its_connection_appears_open() {
    let mut script = Script::start_cluster(1, |_| {});
    let abandoned_session = open_library_session(&mut script, "ioredis");
    assert_eq!(script.execute_in_session(abandoned_session, "WATCH {w}"), "OK");
    let writer = script.open_session(script.get_primary());
    assert_eq!(script.execute_in_session(writer, "SET {w} new"), "OK");
    let session = open_library_session(&mut script, "ioredis");
    assert_eq!(script.execute_in_session(session, "WATCH {w}:other"), "OK");
    let reply = execute_transaction(&mut script, session);
    assert_ne!(reply, r#"["OK"]"#, "the transaction ignored its first watch");
}

#[test]
fn second_watch_does_not_hide_the_loss_of_the_first() {
    run_script(|script| {
        let session = open_library_session(script, "ioredis");
        assert_eq!(script.execute_in_session(session, "WATCH {w}"), "OK");
        script.inject_fault(&[script.get_primary()], CRASH, 3_000);
        script.run_for(2_000);
        let session = open_library_session(script, "ioredis");
        for expected in ["null", r#"["OK"]"#] {
            assert_eq!(script.execute_in_session(session, "WATCH {w}:other"), "OK");
            assert_eq!(execute_transaction(script, session), expected);
        }
    });
}

#[test]
#[should_panic(expected = "the transaction ignored its watch")]
fn known_issue_transaction_that_follows_a_restart_of_all_members_loses_its_watch() {
    let mut script = Script::start_cluster(1, |_| {});
    let session = open_library_session(&mut script, "ioredis");
    assert_eq!(script.execute_in_session(session, "WATCH {w}"), "OK");
    script.inject_fault(&script.get_members(), CRASH, 100);
    script.run_for(5_000);
    let session = open_library_session(&mut script, "ioredis");
    assert_ne!(execute_transaction(&mut script, session), r#"["OK"]"#, "the transaction ignored its watch");
}

#[test]
fn watch_that_has_ended_causes_no_refusal() {
    for lines in ["UNWATCH", "QUIT", "MULTI\nSET {w} 1\nEXEC"] {
        run_script(|script| {
            let session = open_named_session(script, "ioredis", "first");
            assert_eq!(script.execute_in_session(session, "WATCH {w}:other"), "OK");
            let unrelated_session = open_named_session(script, "ioredis", "second");
            assert_eq!(execute_transaction(script, unrelated_session), r#"["OK"]"#);
            let concurrent_session = open_library_session(script, "ioredis");
            script.run_for(10);
            assert_eq!(script.execute_in_session(session, "PING"), "PONG");
            assert_eq!(execute_transaction(script, concurrent_session), r#"["OK"]"#);
            lines.lines().for_each(|line| _ = script.execute_in_session(session, line));
            script.simulation.world.close_client_end(session);
            script.run_for(10);
            script.inject_fault(&[script.get_primary()], CRASH, 1_000);
            script.run_for(1);
            script.execute_command("SET {s}:a 1");
            let session = open_library_session(script, "ioredis");
            assert_eq!(execute_transaction(script, session), r#"["OK"]"#, "{lines:?}");
        });
    }
}

/// Imitates a library without a name that reloads its slot map after a failover, and sends the transaction to the new primary.
#[test]
#[should_panic(expected = "the transaction ignored its watch")]
fn known_issue_transaction_that_follows_a_failover_loses_its_watch() {
    run_script(|script| {
        watch_key_and_replace_primary(script);
        let session = script.open_session(script.get_primary());
        assert_eq!(execute_transaction(script, session), "null", "the transaction ignored its watch");
    });
}
