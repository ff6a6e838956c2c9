//! The order of blocked clients, and their effect on other requests.

mod receipts;

use rushkv_manager::admin::AdminRequest;
use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::FeatureVersion;
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script, use_long_lease};

/// Sends `command` to the primary on a new connection, and waits until it has arrived.
fn block_session(script: &mut Script, command: &str) -> ConnectionId {
    let session = script.open_session(script.get_primary());
    // Both commands are in one segment.
    assert_eq!(script.execute_in_session(session, &format!("PING\n{command}")), "PONG");
    session
}

/// Creates a cluster whose pops have no receipts.
fn use_feature_version_1(plan: &mut Plan) {
    (plan.has_upgrade, plan.upgrade_source) = (true, FeatureVersion::V1);
}

/// Gives the links between the members a round trip of 60 ms.
fn delay_members(script: &mut Script, duration_ms: u64) {
    let members = script.get_members();
    script.impair_link(&members, &members, LinkEffect::DelayMs(30), duration_ms);
    script.run_load(3_000);
}

#[track_caller]
fn assert_popped(script: &mut Script, session: ConnectionId, element: &str) {
    let reply = script.read_session_text(session);
    assert!(reply.ends_with(&format!(",\"{element}\"]")), "got {reply}; expected the element {element}");
}

#[test]
fn pushes_within_one_round_trip_serve_clients_in_order() {
    for has_delay in [false, true] {
        run_script(|script| {
            if has_delay {
                delay_members(script, 6_000);
            }
            let sessions = [(); 20].map(|()| block_session(script, "BLPOP {q} 0"));
            let producer = script.open_session(script.get_primary());
            // The pushes overlap the first rechecks.
            script.run_for(960);
            for index in 0..sessions.len() {
                script.send_lines(producer, &format!("RPUSH {{q}} {index}"));
                script.run_for(if has_delay { 5 } else { index as u64 % 2 });
            }
            for (index, session) in sessions.into_iter().enumerate() {
                assert_popped(script, session, &index.to_string());
            }
        });
    }
}

#[test]
fn blocked_client_precedes_the_writes_behind_the_push() {
    // With the small cache, the move has to load its destination.
    for cache_bytes in [4 << 20, 1] {
        run_adjusted_script(
            |plan| plan.tuning.cache_bytes = cache_bytes,
            |script| {
                let session = block_session(script, "BLMOVE {q} {q}:active LEFT LEFT 0");
                let producer = block_session(script, "RPUSH {q} a\nLPOP {q}\nRPUSH {q} b\nBLPOP {q} 1");
                assert_eq!(script.read_session_text(session), "a");
                assert_eq!([(); 3].map(|()| script.read_session_text(producer)), ["1", "null", "1"]);
                assert_popped(script, producer, "b");
            },
        );
    }
}

#[test]
fn script_wakes_only_the_clients_of_the_keys_that_it_has_written() {
    // The second script is long, and is logged in fragments.
    for (element_count, max_recheck_count) in [(1, 0), (20_000, 20)] {
        run_script(|script| {
            let idle_sessions: Vec<_> =
                (0..20).map(|index| block_session(script, &format!("BLPOP {{q}}:{index} 0"))).collect();
            let session = block_session(script, "BLPOP {q}:undeclared 0");
            let producer = script.open_session(script.get_primary());
            script.run_for(10);
            let count_reads = |script: &Script| {
                script
                    .simulation
                    .cluster
                    .get_server(script.get_primary())
                    .unwrap()
                    .get_statistics()
                    .counters
                    .reads
            };
            let read_count = count_reads(script);
            let source =
                format!("for i=1,{element_count} do redis.call('RPUSH','{{q}}:undeclared','a') end return 1");
            assert_eq!(script.execute_in_session(producer, &format!("EVAL \"{source}\" 1 {{q}}")), "1");
            assert_popped(script, session, "a");
            let recheck_count = count_reads(script) - read_count;
            assert!(recheck_count <= max_recheck_count, "{recheck_count} blocked requests ran in vain");
            idle_sessions.into_iter().for_each(|session| script.simulation.world.close_client_end(session));
        });
    }
}

#[test]
fn waiter_that_takes_nothing_wakes_the_next_one() {
    for (command, expected) in [("RKV.AWAIT {q} 0", "{q}"), ("BZPOPMIN {q} 0", "WRONGTYPE")] {
        run_script(|script| {
            let (first, second) = (block_session(script, command), block_session(script, "BLPOP {q} 0"));
            script.run_for(10);
            let producer = block_session(script, "RPUSH {q} a\nLPOP {q}");
            assert_eq!([(); 2].map(|()| script.read_session_text(producer)), ["1", "null"]);
            assert_eq!(script.read_session_text(first), expected);
            assert_popped(script, second, "a");
        });
    }
}

#[test]
fn write_to_several_keys_serves_the_oldest_clients_first() {
    run_script(|script| {
        let sessions =
            ["BLPOP {q}b 0", "BLPOP {q}b 0", "BLPOP {q}b {q}a 0"].map(|line| block_session(script, line));
        block_session(script, "MULTI\nRPUSH {q}a 2\nRPUSH {q}b 0 1\nEXEC");
        for (index, session) in sessions.into_iter().enumerate() {
            assert_popped(script, session, &index.to_string());
        }
    });
}

#[test]
fn idle_blocked_clients_delay_no_long_request() {
    run_adjusted_script(
        |plan| plan.tuning.page_elements = 2,
        |script| {
            delay_members(script, 12_000);
            let sessions = [(); 40].map(|()| {
                script.run_for(25);
                block_session(script, "BLPOP {q} 0")
            });
            script.run_for(1_000);
            let writer = block_session(script, &format!("SET {{q}}:large {}", "x".repeat(40_000)));
            assert_eq!(script.read_session_text(writer), "OK");
            sessions.into_iter().for_each(|session| script.simulation.world.close_client_end(session));
        },
    );
}

#[test]
fn blocked_client_of_an_isolated_primary_is_released_within_5_s() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = block_session(script, "BLPOP {q} 0");
        script.run_for(7_100);
        script.cut_link(&[primary], &[&MANAGERS[..], &[first, second]].concat(), 7_000);
        assert!(script.wait_for_probe("server_hold_timeout") <= 5_100);
        assert_eq!(script.read_session_text(session), "TRYAGAIN");
    });
}

#[test]
fn await_is_answered_only_by_a_serving_primary() {
    run_adjusted_script(use_long_lease, |script| {
        let [primary, successor, backup] = script.get_members();
        let read_only_session = script.open_session(backup);
        assert_eq!(script.execute_in_session(read_only_session, "READONLY"), "OK");
        assert_eq!(script.execute_in_session(read_only_session, "RKV.AWAIT {q} 1"), "MOVED");

        script.execute_command("SET {s}:a 1");
        script.inject_fault(&[primary], FaultKind::Freeze, 2_000);
        script.wait_until(|script| script.get_primary() == successor);
        let session = block_session(script, "RKV.AWAIT {q} 1");
        assert!(!script.get_replica(successor).is_reconciled);
        script.run_for(500);
        block_session(script, "RPUSH {q} a");
        assert_eq!(script.read_session_text(session), "{q}");
    });
}

#[test]
fn index_of_blocked_keys_counts_as_client_memory() {
    run_script(|script| {
        let keys: String = (0..2_000).map(|index| format!(" {{q}}{index}")).collect();
        let session = block_session(script, &format!("BLPOP{keys} 0"));
        script.run_for(10);
        let statistics = script.simulation.cluster.get_server(script.get_primary()).unwrap().get_statistics();
        assert!(statistics.client_buffer_bytes > 2_000 * 300, "{} bytes", statistics.client_buffer_bytes);
        script.simulation.world.close_client_end(session);
    });
}

#[test]
fn blocked_calls_never_stop_a_native_connection() {
    for command in ["BLPOP {q} 0", "RKV.AWAIT {q} 0"] {
        run_adjusted_script(
            |plan| plan.tuning.max_waiting_requests = 8,
            |script| {
                let session = script.open_session(script.get_primary());
                script.switch_to_native_protocol(session);
                (0..40).for_each(|tag| script.send_call(session, tag, command));
                script.send_call(session, 40, "PING");
                script.wait_until(|script| script.find_call_reply(session, 40).is_some());
                script.simulation.world.close_client_end(session);
            },
        );
    }
}

#[test]
fn write_behind_woken_clients_is_refused_after_the_hold_timeout() {
    run_adjusted_script(
        |plan| {
            (plan.tuning.hold_timeout_ms, plan.tuning.max_requests_per_turn) = (100, 1);
            plan.tuning.reply_timeout_ms = Some(4_000);
            plan.hardware.event_cost_ns = 1_000_000;
        },
        |script| {
            let consumers: Vec<_> = (0..600).map(|_| block_session(script, "BLPOP {q} 0")).collect();
            let session =
                block_session(script, &format!("RPUSH {{q}}{}\nSET {{q}}:next 1", " a".repeat(600)));
            assert_eq!([(); 2].map(|()| script.read_session_text(session)), ["600", "TIMEDOUT"]);
            consumers.into_iter().for_each(|consumer| assert_popped(script, consumer, "a"));
        },
    );
}

#[test]
fn pop_of_a_first_attempt_wakes_its_retries_behind_other_consumers() {
    run_script(|script| {
        let (once, plain) = ("RKV.ONCE {q}:ids id BLPOP {q} 0", "BLPOP {q} 0");
        let [first_attempt, first_consumer, retry, second_consumer, second_retry] =
            [once, plain, once, plain, once].map(|command| block_session(script, command));
        block_session(script, "RPUSH {q} a");
        for session in [first_attempt, retry, second_retry] {
            assert_popped(script, session, "a");
        }
        block_session(script, "RPUSH {q} b c");
        assert_popped(script, first_consumer, "b");
        assert_popped(script, second_consumer, "c");
    });
}

#[test]
fn attempt_in_a_transaction_wakes_a_blocked_attempt_through_their_record() {
    run_script(|script| {
        let once = "RKV.ONCE {q}:ids id BLPOP {q} 0";
        // The push wakes only `consumer`, which blocks again.
        let [consumer, blocked_attempt] = ["BLPOP {q} 0", once].map(|command| block_session(script, command));
        block_session(script, &format!("MULTI\nRPUSH {{q}} a\n{once}\nEXEC"));
        assert_popped(script, blocked_attempt, "a");
        block_session(script, "RPUSH {q} b");
        assert_popped(script, consumer, "b");
    });
}

/// A library with a socket timeout, such as redis-py 8, closes the connection and repeats the pop on a new one.
#[test]
fn elements_return_if_their_client_leaves_during_the_commit() {
    for (pop, write, read, expected) in [
        ("BLPOP {q} 0", "RPUSH {q} a b", "LRANGE {q} 0 -1", r#"["a","b"]"#),
        ("BLMPOP 0 1 {q} RIGHT COUNT 2", "RPUSH {q} a b c", "LRANGE {q} 0 -1", r#"["a","b","c"]"#),
        ("BZPOPMAX {q} 0", "ZADD {q} 1.5 a", "ZRANGE {q} 0 -1 WITHSCORES", r#"["a","1.5"]"#),
    ] {
        for is_half_close in [false, true] {
            let mut script = Script::start_cluster(1, |_| {});
            let consumer = block_session(&mut script, pop);
            script.inject_fault(&script.get_members(), FaultKind::SlowDiskMs(10), 1_000);
            script.run_for(1);
            let producer = block_session(&mut script, write);
            script.run_for(5);
            assert!(script.simulation.operator.sessions[&consumer].0.is_empty(), "the reply has arrived");
            if is_half_close {
                script.simulation.world.shut_down_client_output(consumer);
                assert_eq!(script.read_session_text(consumer), "UNCERTAIN");
            } else {
                script.simulation.world.close_client_end(consumer);
            }
            script.read_session_text(producer);
            script.run_for(100);
            assert_eq!(script.execute_in_session(producer, read), expected, "{pop}");
        }
    }
}

#[test]
fn element_returns_if_its_pop_commits_after_an_uncertain_reply() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        assert_eq!(script.execute_in_session(session, "RPUSH {q} a"), "1");
        script.inject_fault(&[&MANAGERS[..], &[first, second]].concat(), FaultKind::Freeze, 11_000);
        script.send_lines(session, "BLPOP {q} 0");
        script.run_for(5_000);
        assert_eq!(script.read_session_text(session), "UNCERTAIN");
        script.wait_for_probe("server_items_returned");
        assert_eq!(script.execute_in_session(session, "LLEN {q}"), "1");
    });
}

#[test]
fn pop_behind_unread_replies_takes_no_element_before_they_are_written() {
    run_adjusted_script(
        |plan| plan.hardware.socket_buffer_bytes = 512,
        |script| {
            let (primary, client) = (script.get_primary(), script.simulation.operator.endpoint);
            let session = script.open_session(primary);
            assert_eq!(script.execute_in_session(session, "RPUSH {q} a"), "1");
            script.impair_link(&[primary], &[client], LinkEffect::Hold, 200);
            script.send_lines(session, &format!("ECHO {}\nBLPOP {{q}} 0", "x".repeat(2_000)));
            script.run_for(100);
            script.simulation.world.reset_connections(client);
            script.run_for(200);
            let session = script.open_session(primary);
            assert_eq!(script.execute_in_session(session, "LLEN {q}"), "1");
        },
    );
}

#[test]
fn element_does_not_return_to_a_list_that_was_deleted_during_its_pop() {
    for (command, expected_length) in [
        ("DEL {q}", "0"),
        ("RKV.PARTITION 0 FLUSHALL", "0"),
        (r#"EVAL "redis.call('DEL', KEYS[1])" 1 {q}"#, "0"),
        ("DEL {q}:other", "1"),
    ] {
        let mut script = Script::start_cluster(1, |_| {});
        let consumer = block_session(&mut script, "BLPOP {q} 0");
        script.inject_fault(&script.get_members(), FaultKind::SlowDiskMs(10), 1_000);
        script.run_for(1);
        let producer = block_session(&mut script, "RPUSH {q} a");
        script.simulation.world.shut_down_client_output(consumer);
        let deleter = block_session(&mut script, command);
        assert_eq!(script.read_session_text(consumer), "UNCERTAIN");
        assert_eq!(script.read_session_text(producer), "1");
        script.read_session_text(deleter);
        script.run_for(100);
        assert_eq!(script.execute_in_session(producer, "LLEN {q}"), expected_length, "{command}");
    }
}

#[test]
fn deletion_and_deadline_of_an_emptied_list_survive_a_change_of_primary() {
    let deletion = r#"EVAL "redis.call('DEL', KEYS[1])" 1 {q}"#;
    for (write, expected_deadline) in [(deletion, "-2"), ("DEL {q}:other", "4000000000000")] {
        let mut script = Script::start_cluster(1, |_| {});
        let primary = script.get_primary();
        let session = script.open_session(primary);
        script.execute_in_session(session, "RPUSH {q} a");
        script.execute_in_session(session, "PEXPIREAT {q} 4000000000000");
        let version: u64 = script.execute_in_session(session, "RKV.VERSION {q}").parse().unwrap();
        script.execute_in_session(session, "BLPOP {q} 0");
        script.execute_in_session(session, write);
        script.inject_fault(&[primary], FaultKind::Freeze, 10_000);
        script.run_for(5_000);
        let session = script.open_session(script.get_primary());
        script.execute_in_session(session, &format!("RKV.RETURN {{q}} {} LPUSH {{q}} a", version + 1));
        assert_eq!(script.execute_in_session(session, "PEXPIRETIME {q}"), expected_deadline, "{write}");
    }
}

/// Abandons a pop while the primary hears nobody for `outage_ms`. The pop commits at its successor if the entry is sent.
fn check_return_after_isolation(mut script: Script, outage_ms: u64, is_entry_sent: bool) {
    let [primary, first, second] = script.get_members();
    let session = script.open_session(primary);
    script.send_lines(session, "RPUSH {q} a b c\nBLPOP {q} 0");
    _ = [(); 2].map(|()| script.read_session_text(session));
    let others = [&MANAGERS[..], &[first, second]].concat();
    script.impair_link(&others, &[primary], LinkEffect::Drop, outage_ms);
    if !is_entry_sent {
        script.impair_link(&[primary], &others, LinkEffect::Drop, outage_ms);
    }
    script.run_for(1);
    script.send_lines(session, "BLPOP {q} 0");
    script.run_for(5);
    script.simulation.world.shut_down_client_output(session);
    script.run_load(outage_ms + 15_000);
    let session = script.open_session(script.get_primary());
    let items = script.execute_in_session(session, "LRANGE {q} 0 -1");
    assert!(items != r#"["c"]"#, "the item is lost after {outage_ms} ms");
    assert_eq!(items, r#"["b","c"]"#, "{outage_ms} ms");
}

#[test]
fn element_returns_once_after_its_primary_is_replaced() {
    for (outage_ms, is_entry_sent) in
        [(800, true), (3_000, true), (12_000, true), (40_000, true), (40_000, false)]
    {
        for adjust_plan in [use_feature_version_1, |_: &mut Plan| {}] {
            check_return_after_isolation(Script::start_cluster(1, adjust_plan), outage_ms, is_entry_sent);
        }
    }
}

/// Abandons a pop that the successor of the primary commits. Returns the former primary, which is cut off for `outage_ms`.
fn abandon_pop_at_isolated_primary(script: &mut Script, outage_ms: u64) -> Endpoint {
    let [primary, first, second] = script.get_members();
    let session = script.open_session(primary);
    assert_eq!(script.execute_in_session(session, "RPUSH {q} a b"), "2");
    let others = [&MANAGERS[..], &[first, second]].concat();
    script.impair_link(&others, &[primary], LinkEffect::Drop, outage_ms);
    script.run_for(1);
    script.send_lines(session, "BLPOP {q} 0");
    script.run_for(5);
    script.impair_link(&[primary], &others, LinkEffect::Drop, outage_ms - 6);
    script.simulation.world.close_client_end(session);
    script.execute_command("SET {s}:a 1");
    assert_eq!(read_queue(script), r#"["b"]"#);
    primary
}

fn read_queue(script: &mut Script) -> String {
    let session = script.open_session(script.get_primary());
    script.execute_in_session(session, "LRANGE {q} 0 -1")
}

#[test]
fn element_returns_after_an_outage_that_outlasts_the_record_of_its_pop() {
    let script = &mut Script::start_cluster(1, |_| {});
    let [_, first, second] = script.get_members();
    abandon_pop_at_isolated_primary(script, 730_000);
    // The sweep of the successor has over 10 s before the former primary reaches it.
    script.inject_fault(&[&MANAGERS[..], &[first, second]].concat(), FaultKind::Freeze, 715_000);
    script.run_for(745_000);
    assert_eq!(read_queue(script), r#"["a","b"]"#);
}

#[test]
fn element_returns_after_a_restart_of_its_isolated_server() {
    for (delay_ms, fault) in [(1_000, FaultKind::Shutdown), (11_000, CRASH)] {
        let script = &mut Script::start_cluster(1, |_| {});
        let former_primary = abandon_pop_at_isolated_primary(script, 20_000);
        script.run_for(delay_ms);
        script.inject_fault(&[former_primary], fault, 1_000);
        script.run_for(30_000);
        assert_eq!(read_queue(script), r#"["a","b"]"#, "after {delay_ms} ms");
    }
}

#[test]
fn element_returns_if_the_backups_have_changed_under_its_primary() {
    let script = &mut Script::start_cluster(1, |_| {});
    let [primary, backup, _] = script.get_members();
    script.evict_backup(backup, 1_000);
    script.wait_until(|script| script.list_members().len() == 3 && script.is_verified_member(backup));
    script.run_for(2_000);
    let configuration = script.get_configuration();
    assert!(configuration.epoch > configuration.primary_epoch);
    assert_eq!(abandon_pop_at_isolated_primary(script, 20_000), primary);
    script.run_for(1_000);
    script.inject_fault(&[primary], FaultKind::Shutdown, 1_000);
    script.run_for(30_000);
    assert_eq!(read_queue(script), r#"["a","b"]"#);
}

#[test]
fn stopping_server_returns_an_element_before_its_exit() {
    let script = &mut Script::start_cluster(1, |_| {});
    let former_primary = abandon_pop_at_isolated_primary(script, 3_700);
    script.inject_fault(&[former_primary], FaultKind::Shutdown, 60_000);
    script.run_for(10_000);
    assert!(script.simulation.cluster.get_server(former_primary).is_none(), "the server is running");
    assert_eq!(read_queue(script), r#"["a","b"]"#);
}

fn read_dead_letters(script: &mut Script) -> String {
    let session = script.open_session(script.get_primary());
    script.execute_in_session(session, "HVALS {q}:rkv-undelivered")
}

fn list_returns(script: &mut Script, server: Endpoint) -> String {
    let session = script.open_session(server);
    script.execute_in_session(session, "RKV.RETURNS LIST")
}

#[test]
fn element_of_a_former_primary_is_kept_until_the_upgrade_is_finalized_and_becomes_a_dead_letter() {
    let script = &mut Script::start_cluster(1, |plan| plan.has_upgrade = true);
    // Otherwise the former primary regains its role, and needs no finalization.
    script.execute_admin_request(&AdminRequest::SetBalancePaused { is_paused: true });
    let former_primary = abandon_pop_at_isolated_primary(script, 12_000);
    script.run_for(11_000);
    script.inject_fault(&[former_primary], CRASH, 1_000);
    script.run_for(5_000);
    let returns = list_returns(script, former_primary);
    assert!(returns.ends_with(r#""LPUSH","{q}","a"]]]"#), "{returns}");
    script.simulation.finish_upgrade().unwrap();
    script.run_for(1_000);
    assert_eq!([read_queue(script), read_dead_letters(script)], [r#"["b"]"#, r#"["a"]"#]);
    assert_eq!(list_returns(script, former_primary), "[]");
}

#[test]
fn element_becomes_a_dead_letter_if_its_server_outlasts_the_record_of_its_pop() {
    for has_later_pop in [false, true] {
        let script = &mut Script::start_cluster(1, |_| {});
        let former_primary = abandon_pop_at_isolated_primary(script, 12_000);
        script.run_for(11_000);
        script.inject_fault(&[former_primary], CRASH, 800_000);
        // The sweep needs commits.
        for _ in 0..79 {
            script.execute_command("SET {s}:a 1");
            script.run_for(10_000);
        }
        if has_later_pop {
            let session = block_session(script, "BLPOP {q} 0");
            assert_popped(script, session, "b");
        }
        script.run_for(20_000);
        assert_eq!(read_dead_letters(script), r#"["a"]"#, "has_later_pop is {has_later_pop}");
    }
}

#[test]
fn return_that_no_primary_accepts_stays_until_the_operator_discards_it() {
    let script = &mut Script::start_cluster(1, use_feature_version_1);
    let former_primary = abandon_pop_at_isolated_primary(script, 3_000);
    let session = block_session(script, "LPOP {q}\nSADD {q} member\nSET {q}:rkv-undelivered text");
    assert_eq!([(); 3].map(|()| script.read_session_text(session)), ["b", "1", "OK"]);
    script.run_for(20_000);
    let returns = list_returns(script, former_primary);
    assert!(
        returns.starts_with(r#"[[1,["HSET","{q}:rkv-undelivered""#) && returns.ends_with(r#""a"]]]"#),
        "{returns}"
    );
    let session = script.open_session(former_primary);
    assert_eq!([(); 2].map(|()| script.execute_in_session(session, "RKV.RETURNS DISCARD 1")), ["1", "0"]);
    script.run_for(1_000);
    script.inject_fault(&[former_primary], CRASH, 1_000);
    script.run_for(3_000);
    assert_eq!(list_returns(script, former_primary), "[]");
}
