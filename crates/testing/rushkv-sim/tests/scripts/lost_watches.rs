//! Transactions of stock clients that arrive on another connection than their `WATCH`. No client sends a library name.

use std::collections::BTreeMap;

use rushkv_sim::plan::FaultKind;
use rushkv_types::compute_slot;
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, Script, run_adjusted_script, run_script};

const COMMITTED: &str = r#"["OK"]"#;

fn connect_to_primary(script: &mut Script) -> ConnectionId {
    let session = script.open_session(script.get_primary());
    assert_eq!(script.execute_in_session(session, "PING"), "PONG");
    session
}

fn execute_transaction(script: &mut Script, session: ConnectionId) -> String {
    script.send_lines(session, "MULTI\nSET {w} lost\nEXEC");
    let [_, _, reply] = [(); 3].map(|()| script.read_session_text(session));
    reply
}

fn execute_on_new_connection(script: &mut Script) -> String {
    let session = connect_to_primary(script);
    execute_transaction(script, session)
}

/// Returns a new connection that watches the existing `key`.
fn watch_key(script: &mut Script, key: &str) -> ConnectionId {
    let session = connect_to_primary(script);
    for command in [format!("SET {key} old"), format!("WATCH {key}")] {
        assert_eq!(script.execute_in_session(session, &command), "OK");
    }
    session
}

fn change_key(script: &mut Script, key: &str) {
    let session = connect_to_primary(script);
    assert_eq!(script.execute_in_session(session, &format!("SET {key} new")), "OK");
}

fn replace_primary(script: &mut Script, fault: FaultKind) {
    let primary = script.get_primary();
    script.inject_fault(&[primary], fault, 3_000);
    script.execute_command("SET {s}:a 1");
    script.wait_until(|script| script.get_primary() != primary);
    script.run_for(200);
}

#[test]
fn transaction_that_follows_a_new_primary_without_its_watch_is_refused_once() {
    for fault in [CRASH, FaultKind::Freeze, FaultKind::Drain] {
        run_adjusted_script(
            |plan| plan.topology.server_count = 4,
            |script| {
                let old_sessions: Vec<_> =
                    (3..7).map(|server| (server, script.open_session(server))).collect();
                script.run_for(2_100);
                watch_key(script, "{w}");
                replace_primary(script, fault.clone());
                change_key(script, "{w}");
                let old_session =
                    old_sessions.iter().find(|(server, _)| *server == script.get_primary()).unwrap().1;
                for session in [old_session, connect_to_primary(script)] {
                    assert_eq!(execute_transaction(script, session), "UNCERTAIN", "{fault:?}");
                    assert_eq!(script.execute_in_session(session, "GET {w}"), "new");
                }
                assert_eq!(execute_transaction(script, old_session), COMMITTED);
            },
        );
    }
}

#[test]
fn transaction_that_another_server_forwards_from_an_old_connection_is_refused() {
    run_script(|script| {
        let old_session = script.open_session(script.get_members()[1]);
        script.run_for(2_100);
        let session = watch_key(script, "{w}");
        script.simulation.world.close_client_end(session);
        change_key(script, "{w}");
        script.send_lines(old_session, "SET {w}:other 1\nMULTI\nSET {w} lost\nEXEC");
        let replies = [(); 4].map(|()| script.read_session_text(old_session));
        assert_eq!(replies, ["OK", "OK", "QUEUED", "UNCERTAIN"]);
        assert!(script.count_probe("server_request_forwarded") > 0);
    });
}

#[test]
fn transaction_that_follows_a_long_outage_of_all_members_is_refused() {
    let mut script = Script::start_cluster(1, |_| {});
    watch_key(&mut script, "{w}");
    script.inject_fault(&script.get_members(), CRASH, 700_000);
    script.run_for(705_000);
    change_key(&mut script, "{w}");
    assert_eq!(execute_on_new_connection(&mut script), "UNCERTAIN");
}

#[test]
fn lost_watch_with_unchanged_keys_causes_no_refusal() {
    for has_failover in [false, true] {
        run_script(|script| {
            let session = watch_key(script, "{w}:other");
            script.simulation.world.close_client_end(session);
            if has_failover {
                replace_primary(script, CRASH);
            }
            assert_eq!([(); 3].map(|()| execute_on_new_connection(script)), [COMMITTED; 3]);
        });
    }
}

#[test]
fn deletion_expiry_and_flush_are_changes() {
    for (watched_value, command) in
        [("old", "DEL {w}"), ("old PX 300", "PING"), ("old", "RKV.PARTITION 0 FLUSHALL")]
    {
        let mut script = Script::start_cluster(1, |_| {});
        let [session, writer] = [(); 2].map(|()| connect_to_primary(&mut script));
        script.execute_in_session(session, &format!("SET {{w}} {watched_value}"));
        assert_eq!(script.execute_in_session(session, "WATCH {w}"), "OK");
        script.simulation.world.close_client_end(session);
        script.execute_in_session(writer, command);
        script.run_for(400);
        assert_eq!(execute_on_new_connection(&mut script), "UNCERTAIN", "{command}");
    }
}

#[test]
fn lost_watch_concerns_the_connections_of_its_first_minute_for_ten_minutes() {
    let mut script = Script::start_cluster(1, |_| {});
    let older = connect_to_primary(&mut script);
    script.run_for(2_100);
    let concurrent = connect_to_primary(&mut script);
    let closed = watch_key(&mut script, "{w}");
    script.simulation.world.close_client_end(closed);
    change_key(&mut script, "{w}");
    assert_eq!(execute_transaction(&mut script, older), COMMITTED);
    assert_eq!(execute_transaction(&mut script, concurrent), "UNCERTAIN");
    script.run_for(58_000);
    let [slow, slower] = [(); 2].map(|()| connect_to_primary(&mut script));
    script.run_for(4_000);
    assert_eq!(execute_on_new_connection(&mut script), COMMITTED);
    script.run_for(530_000);
    assert_eq!(execute_transaction(&mut script, slow), "UNCERTAIN");
    script.run_for(12_000);
    assert_eq!(execute_transaction(&mut script, slower), COMMITTED);
}

#[test]
#[should_panic(expected = "an update was lost")]
fn known_issue_transaction_that_reconnects_after_a_minute_loses_an_update() {
    let mut script = Script::start_cluster(1, |_| {});
    let closed = watch_key(&mut script, "{w}");
    script.simulation.world.close_client_end(closed);
    change_key(&mut script, "{w}");
    script.run_for(62_000);
    assert_ne!(execute_on_new_connection(&mut script), COMMITTED, "an update was lost");
}

#[test]
fn open_watch_does_not_end_by_age_but_a_lost_one_does() {
    let mut script = Script::start_cluster(1, |_| {});
    let session = watch_key(&mut script, "{w}");
    change_key(&mut script, "{w}");
    script.run_for(700_000);
    assert_eq!(execute_on_new_connection(&mut script), "UNCERTAIN");
    script.simulation.world.close_client_end(session);
    assert_eq!(execute_on_new_connection(&mut script), "UNCERTAIN");
    replace_primary(&mut script, CRASH);
    assert_eq!(execute_on_new_connection(&mut script), "UNCERTAIN");
    script.run_for(62_000);
    replace_primary(&mut script, CRASH);
    assert_eq!(execute_on_new_connection(&mut script), COMMITTED);
}

#[test]
fn transaction_that_precedes_the_end_of_its_watching_connection_is_refused() {
    run_script(|script| {
        let older = connect_to_primary(script);
        watch_key(script, "{w}");
        change_key(script, "{w}");
        let session = connect_to_primary(script);
        assert_eq!(
            [session, session, older].map(|session| execute_transaction(script, session)),
            ["UNCERTAIN", COMMITTED, COMMITTED]
        );
    });
}

#[test]
fn idle_watch_with_unchanged_keys_causes_no_refusal() {
    run_script(|script| {
        watch_key(script, "{w}:other");
        assert_eq!([(); 3].map(|()| execute_on_new_connection(script)), [COMMITTED; 3]);
    });
}

#[test]
fn transaction_succeeds_if_an_open_watch_with_a_changed_key_ends_within_500_ms() {
    run_script(|script| {
        let watching_session = watch_key(script, "{w}:other");
        change_key(script, "{w}:other");
        let session = connect_to_primary(script);
        script.send_lines(session, "MULTI\nSET {w} 1\nEXEC");
        script.run_for(400);
        assert_eq!(script.execute_in_session(watching_session, "EXISTS {w}"), "0");
        assert_eq!(script.execute_in_session(watching_session, "UNWATCH"), "OK");
        assert_eq!([(); 3].map(|()| script.read_session_text(session))[2], COMMITTED);
    });
}

#[test]
fn second_watch_does_not_hide_the_loss_of_the_first() {
    for has_failover in [false, true] {
        run_script(|script| {
            watch_key(script, "{w}");
            if has_failover {
                replace_primary(script, CRASH);
            }
            change_key(script, "{w}");
            let session = connect_to_primary(script);
            for expected in ["null", COMMITTED] {
                assert_eq!(script.execute_in_session(session, "WATCH {w}:other"), "OK");
                assert_eq!(execute_transaction(script, session), expected);
            }
        });
    }
}

#[test]
fn record_has_the_keys_of_every_watch_of_its_transaction() {
    let many_keys: String = (0..3_000).map(|index| format!(" {{w}}:{index}")).collect();
    for second_watch in ["WATCH {w}".to_owned(), format!("WATCH{many_keys} {{w}}")] {
        run_script(|script| {
            let watching_session = watch_key(script, "{w}:other");
            assert_eq!(script.execute_in_session(watching_session, &second_watch), "OK");
            change_key(script, "{w}");
            assert_eq!(execute_on_new_connection(script), "UNCERTAIN");
            assert_eq!(execute_transaction(script, watching_session), "null");
        });
    }
}

#[test]
fn transaction_that_is_repeated_after_a_crash_during_its_commit_is_refused() {
    run_script(|script| {
        let session = watch_key(script, "{w}");
        let backup = script.get_members()[1];
        let version = script.get_replica(backup).last_entry.version;
        script.send_lines(session, "MULTI\nSET {w} lost\nEXEC");
        script.wait_until(|script| script.get_replica(backup).last_entry.version > version);
        replace_primary(script, CRASH);
        change_key(script, "{w}");
        assert_eq!(execute_on_new_connection(script), "UNCERTAIN");
    });
}

#[test]
fn watch_that_has_ended_causes_no_refusal() {
    for lines in
        ["UNWATCH", "QUIT", "RESET", "MULTI\nDISCARD", "MULTI\nUNKNOWN\nEXEC", "MULTI\nSET {w} 1\nEXEC"]
    {
        run_script(|script| {
            let session = watch_key(script, "{w}");
            lines.lines().for_each(|line| _ = script.execute_in_session(session, line));
            script.simulation.world.close_client_end(session);
            change_key(script, "{w}");
            assert_eq!(execute_on_new_connection(script), COMMITTED, "{lines:?}");
            replace_primary(script, CRASH);
            assert_eq!(execute_on_new_connection(script), COMMITTED, "{lines:?}");
        });
    }
}

#[test]
fn records_are_invisible_and_change_no_watched_key() {
    run_script(|script| {
        let [first, second] = [(); 2].map(|()| connect_to_primary(script));
        let list_keys = |script: &mut Script| {
            ["RKV.PARTITION 0 DBSIZE", "RKV.PARTITION 0 SCAN 0 COUNT 1000"]
                .map(|command| script.execute_in_session(second, command))
        };
        let initial_keys = list_keys(script);
        for (session, command) in [(first, "WATCH {w}"), (second, "WATCH {w} {w}:other"), (second, "UNWATCH")]
        {
            assert_eq!(script.execute_in_session(session, command), "OK");
        }
        assert_eq!(list_keys(script), initial_keys);
        assert_eq!(execute_transaction(script, first), COMMITTED);
    });
}

#[test]
fn watch_is_refused_at_the_limit_of_its_user_and_all_records_outlast_a_failover() {
    let mut script = Script::start_cluster(1, |_| {});
    let first_session = watch_key(&mut script, "{w}");
    let (session, padding) = (connect_to_primary(&mut script), "x".repeat(1_900));
    let tags_by_slot: BTreeMap<_, _> =
        (0..16_384).map(|tag| (compute_slot(tag.to_string().as_bytes()), tag)).collect();
    let mut replies = tags_by_slot
        .values()
        .map(|tag| script.execute_in_session(session, &format!("WATCH {{{tag}}}{padding}")));
    assert_eq!(replies.find(|reply| reply != "OK").as_deref(), Some("ERR"));
    script.execute_in_session(first_session, "UNWATCH");
    assert_eq!(script.execute_in_session(first_session, "WATCH {w}"), "OK");
    replace_primary(&mut script, CRASH);
    change_key(&mut script, "{w}");
    assert_eq!(execute_on_new_connection(&mut script), "UNCERTAIN");
    script.run_for(605_000);
    watch_key(&mut script, &format!("{{w}}{padding}"));
}

#[test]
fn watch_of_very_many_keys_consists_of_short_requests_and_covers_its_last_key() {
    let mut script = Script::start_cluster(1, |_| {});
    let [session, other_session] = [(); 2].map(|()| connect_to_primary(&mut script));
    let keys = (0..100_000).map(|index| format!("{{w}}:{index}"));
    let arguments: Vec<_> = std::iter::once("WATCH".to_owned()).chain(keys).collect();
    let mut request = Vec::new();
    rushkv_resp::encode_request(&mut request, &arguments);
    for (command, expected) in [("SET {w}:other 1", COMMITTED), ("SET {w}:99999 1", "null")] {
        let job_count = script.count_probe("store_request_offloaded");
        script.simulation.world.write_to_server(session, &request);
        assert_eq!(script.read_session_text(session), "OK");
        // With the low limits of the simulator, each request of 1,024 keys is a job.
        assert_eq!(script.count_probe("store_request_offloaded") - job_count, 98);
        assert_eq!(script.execute_in_session(other_session, command), "OK");
        assert_eq!(execute_transaction(&mut script, session), expected);
    }
}

/// Returns the reply to `EXEC` of the `commands`, each of which ends with a line feed.
fn execute_commands(script: &mut Script, session: ConnectionId, commands: &str) -> String {
    let lines = format!("MULTI\n{commands}EXEC");
    script.send_lines(session, &lines);
    lines.lines().map(|_| script.read_session_text(session)).last().unwrap()
}

#[test]
fn transaction_without_writes_is_refused_once_if_its_lost_watch_has_failed() {
    for (commands, expected) in [
        ("GET {w}:absent\n", "[null]"),
        ("PING\n", r#"["PONG"]"#),
        ("", "[]"),
        ("PUBLISH channel message\n", "[0]"),
    ] {
        for has_failover in [false, true] {
            run_script(|script| {
                let watching_session = watch_key(script, "{w}");
                script.simulation.world.close_client_end(watching_session);
                if has_failover {
                    replace_primary(script, CRASH);
                }
                let [earlier, later] = [(); 2].map(|()| connect_to_primary(script));
                assert_eq!(execute_commands(script, earlier, commands), expected);
                change_key(script, "{w}");
                assert_eq!(
                    [(); 2].map(|()| execute_commands(script, later, commands)),
                    ["UNCERTAIN", expected]
                );
            });
        }
    }
}

#[test]
fn backup_answers_no_transaction_whose_lost_watch_has_failed() {
    for commands in ["GET {w}\n", ""] {
        run_script(|script| {
            let watching_session = watch_key(script, "{w}");
            script.simulation.world.close_client_end(watching_session);
            change_key(script, "{w}");
            let session = script.open_session(script.get_members()[1]);
            assert_eq!(
                ["READONLY", "GET {w}"].map(|line| script.execute_in_session(session, line)),
                ["OK", "new"]
            );
            assert_eq!(execute_commands(script, session, commands), "UNCERTAIN", "{commands:?}");
        });
    }
}

#[test]
fn later_transaction_without_keys_is_checked_at_a_new_primary() {
    run_script(|script| {
        let sessions = script.get_members().map(|server| (server, script.open_session(server)));
        sessions.iter().for_each(|&(_, session)| assert_eq!(execute_commands(script, session, ""), "[]"));
        watch_key(script, "{w}");
        replace_primary(script, CRASH);
        change_key(script, "{w}");
        let (_, session) = *sessions.iter().find(|(server, _)| *server == script.get_primary()).unwrap();
        assert_eq!([(); 2].map(|()| execute_commands(script, session, "")), ["UNCERTAIN", "[]"]);
    });
}
