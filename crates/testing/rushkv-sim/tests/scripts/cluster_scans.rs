//! Commands that a stock client sends to one server after another, while primaries move.

use std::collections::BTreeSet;

use rushkv_check::history::Reply;
use rushkv_sim::driver::{Endpoint, LinkEffect, MILLISECOND};
use rushkv_sim::plan::{DataLoss, FaultKind};
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, Script, run_adjusted_script, run_script};

const KEY_COUNT: usize = 20;

fn write_keys(script: &mut Script) {
    let session = script.open_session(script.get_primary());
    for index in 0..KEY_COUNT {
        assert_eq!(script.execute_in_session(session, &format!("SET scanned:{index} 1")), "OK");
    }
}

fn list_texts(reply: &Reply) -> Vec<String> {
    let Reply::Array(items) = reply else { panic!("the reply is {reply}, expected an array") };
    items.iter().map(Reply::to_string).collect()
}

/// Adds the keys of the page at `cursor` to `keys`, and returns the next cursor.
fn scan_page(script: &mut Script, session: ConnectionId, cursor: &str, keys: &mut Vec<String>) -> String {
    script.send_lines(session, &format!("SCAN {cursor} MATCH scanned:* COUNT 4"));
    let reply = script.read_session_reply(session);
    let Reply::Array(parts) = &reply else { panic!("the reply is {reply}, expected a page") };
    let [Reply::Text(next_cursor), page] = &parts[..] else { panic!("{reply} is no page") };
    assert!(
        next_cursor.parse::<u64>().unwrap() < 1 << f64::MANTISSA_DIGITS,
        "{next_cursor} does not fit a double"
    );
    keys.extend(list_texts(page));
    next_cursor.clone()
}

fn scan_to_end(script: &mut Script, session: ConnectionId, cursor: &str, mut keys: Vec<String>) -> usize {
    let mut cursor = scan_page(script, session, cursor, &mut keys);
    while cursor != "0" {
        cursor = scan_page(script, session, &cursor, &mut keys);
    }
    assert_eq!(BTreeSet::from_iter(&keys).len(), keys.len(), "one server returned a key twice");
    keys.len()
}

fn count_scanned_keys(script: &mut Script, session: ConnectionId) -> usize {
    scan_to_end(script, session, "0", Vec::new())
}

/// Replaces the primary through `fault`, and waits until it is a backup.
fn replace_primary(script: &mut Script, fault: FaultKind) -> Endpoint {
    let primary = script.get_primary();
    script.inject_fault(&[primary], fault, 1_000);
    script.run_for(1);
    script.execute_command("SET {s}:a 1");
    assert_ne!(script.get_primary(), primary);
    script.run_for(1_000);
    script.wait_until(|script| script.is_verified_member(primary));
    primary
}

#[test]
fn scan_covers_a_partition_that_moved_to_a_server_that_the_client_has_passed() {
    for fault in [FaultKind::Freeze, CRASH, FaultKind::LoseData(DataLoss::EmptyDisk)] {
        run_script(|script| {
            write_keys(script);
            let [_, first, second] = script.get_members();
            for backup in [first, second] {
                let session = script.open_session(backup);
                assert_eq!(count_scanned_keys(script, session), 0);
            }
            let former_primary = replace_primary(script, fault.clone());
            let session = script.open_session(former_primary);
            assert_eq!(count_scanned_keys(script, session), KEY_COUNT, "{fault:?}");
            script.send_lines(session, "KEYS scanned:*");
            assert_eq!(list_texts(&script.read_session_reply(session)).len(), KEY_COUNT);
        });
    }
}

#[test]
fn scan_continues_on_another_connection_after_its_partition_has_moved() {
    run_script(|script| {
        write_keys(script);
        let (session, mut keys) = (script.open_session(script.get_primary()), Vec::new());
        let cursor = scan_page(script, session, "0", &mut keys);
        let former_primary = replace_primary(script, FaultKind::Freeze);
        script.impair_link(&[former_primary], &[script.get_primary()], LinkEffect::Drop, 20);
        let session = script.open_session(former_primary);
        assert_eq!(scan_to_end(script, session, &cursor, keys), KEY_COUNT);
    });
}

#[test]
fn every_server_briefly_covers_the_partitions_of_one_that_has_left_the_slot_map() {
    let mut script = Script::start_cluster(1, |_| {});
    write_keys(&mut script);
    let [_, first, second] = script.get_members();
    let fetch_epochs = |script: &mut Script| {
        [first, second].map(|server| {
            let session = script.open_session(server);
            script.execute_in_session(session, "CLUSTER INFO").split_once("my_epoch").unwrap().1.to_owned()
        })
    };
    let former_epochs = fetch_epochs(&mut script);
    replace_primary(&mut script, CRASH);
    let (epochs, backup_index) = (fetch_epochs(&mut script), usize::from(script.get_primary() == first));
    assert_eq!(epochs[backup_index], former_epochs[backup_index]);
    assert_ne!(epochs[1 - backup_index], former_epochs[1 - backup_index]);

    let session = script.open_session([first, second][backup_index]);
    assert_eq!(count_scanned_keys(&mut script, session), KEY_COUNT);
    script.run_for(61_000);
    assert_eq!(count_scanned_keys(&mut script, session), 0);
}

#[test]
fn scan_in_progress_adds_the_partitions_of_servers_that_leave_the_slot_map() {
    run_adjusted_script(
        |plan| plan.topology.partition_count = 3,
        |script| {
            let mut key_counts = Vec::new();
            for server in script.get_members() {
                let session = script.open_session(server);
                let is_written = |index: &usize| {
                    script.execute_in_session(session, &format!("SET scanned:{index} 1")) == "OK"
                };
                key_counts.push((0..3 * KEY_COUNT).filter(is_written).count());
            }
            let ([departing_server, first, second], mut scans) = (script.get_members(), Vec::new());
            for server in [first, second] {
                let (session, mut keys) = (script.open_session(server), Vec::new());
                let mut cursor = "0".to_owned();
                while keys.is_empty() {
                    cursor = scan_page(script, session, &cursor, &mut keys);
                }
                assert_ne!(cursor, "0");
                scans.push((session, cursor, keys));
            }
            script.inject_fault(&[departing_server], CRASH, 5_000);
            script.run_for(3_000);
            for (index, (session, cursor, keys)) in scans.into_iter().enumerate() {
                assert_eq!(
                    scan_to_end(script, session, &cursor, keys),
                    key_counts[0] + key_counts[1 + index]
                );
            }
        },
    );
}

#[test]
fn scan_with_a_forgotten_cursor_fails_if_a_server_has_left_the_slot_map() {
    for has_departure in [false, true] {
        let mut script = Script::start_cluster(1, |plan| plan.topology.partition_count = 3);
        // A failover during the start counts as a departure for 10 minutes.
        script.run_for(601_000);
        let [departing_server, server, _] = script.get_members();
        let session = script.open_session(server);
        for index in 0..3 * KEY_COUNT {
            script.execute_in_session(session, &format!("SET scanned:{index} 1"));
        }
        let cursor = scan_page(&mut script, session, "0", &mut Vec::new());
        // The server forgets a cursor with its first reply, which this client loses.
        assert_ne!(scan_page(&mut script, session, &cursor, &mut Vec::new()), "0");
        if has_departure {
            script.inject_fault(&[departing_server], CRASH, 5_000);
        }
        script.run_for(3_000);
        let reply = script.execute_in_session(session, &format!("SCAN {cursor} COUNT 1000"));
        assert_eq!(reply == "UNCERTAIN", has_departure, "the last page is {reply}");
    }
}

/// Writes the keys that `server` leads, and returns their number.
fn write_led_keys(script: &mut Script, server: Endpoint) -> usize {
    let session = script.open_session(server);
    let is_written =
        |index: &usize| script.execute_in_session(session, &format!("SET scanned:{index} 1")) == "OK";
    (0..10 * KEY_COUNT).filter(is_written).count()
}

#[test]
fn scan_is_complete_or_fails_if_its_server_restarts_after_another_has_left() {
    let mut script = Script::start_cluster(1, |plan| {
        (plan.topology.server_count, plan.topology.partition_count) = (6, 24)
    });
    let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
    let key_count: usize = servers.iter().map(|&server| write_led_keys(&mut script, server)).sum();
    let session = script.open_session(servers[1]);
    let cursor = scan_page(&mut script, session, "0", &mut Vec::new());
    assert_ne!(cursor, "0");
    for (server, duration_ms) in [(servers[0], 60_000), (servers[1], 100)] {
        script.inject_fault(&[server], CRASH, duration_ms);
        script.run_for(3_000);
    }
    let session = script.open_session(servers[1]);
    assert_eq!(script.execute_in_session(session, &format!("SCAN {cursor} COUNT 1000")), "UNCERTAIN");
    assert_eq!(count_scanned_keys(&mut script, session), key_count);
}

#[test]
fn restarted_server_covers_a_lost_partition_that_it_no_longer_stores() {
    run_adjusted_script(
        |plan| plan.topology.server_count = 4,
        |script| {
            write_keys(script);
            let former_primary = script.get_primary();
            script.inject_fault(&[former_primary], FaultKind::Drain, 60_000);
            script.wait_until(|script| script.find_replica(former_primary).is_none());
            script.run_for(25_000);
            script.inject_fault(&[former_primary], CRASH, 100);
            script.run_for(3_000);
            let session = script.open_session(former_primary);
            assert_eq!(count_scanned_keys(script, session), KEY_COUNT);
        },
    );
}

#[test]
fn old_move_is_covered_only_for_clients_that_may_have_missed_it() {
    let mut script = Script::start_cluster(1, |_| {});
    write_keys(&mut script);
    let (session, mut keys) = (script.open_session(script.get_primary()), Vec::new());
    let cursor = scan_page(&mut script, session, "0", &mut keys);
    let former_primary = replace_primary(&mut script, FaultKind::Freeze);
    script.run_for(601_000);
    assert_ne!(script.get_primary(), former_primary);
    let new_session = script.open_session(former_primary);
    assert_eq!(count_scanned_keys(&mut script, new_session), 0);
    assert_eq!(scan_to_end(&mut script, new_session, &cursor, keys), KEY_COUNT);
    // The slot map of the first connection lacks the new primary until it is reloaded.
    assert_eq!([(); 2].map(|()| count_scanned_keys(&mut script, session)), [KEY_COUNT; 2]);
    script.execute_in_session(session, "CLUSTER SLOTS");
    assert_eq!(count_scanned_keys(&mut script, session), 0);
}

#[test]
fn count_and_flush_fail_if_the_client_may_miss_a_partition() {
    // The oracles expect no flush, so only a server without partitions gets one.
    run_script(|script| {
        let primary = script.get_primary();
        let session = script.open_library_session(primary, "redis-py");
        assert_ne!(script.execute_in_session(session, "DBSIZE"), "0");
        replace_primary(script, FaultKind::Freeze);
        for (command, expected) in
            [("DBSIZE", "CLUSTERDOWN"), ("DBSIZE", "UNCERTAIN"), ("FLUSHALL", "UNCERTAIN")]
        {
            assert_eq!(script.execute_in_session(session, command), expected, "{command}");
            script.run_for(250);
        }
        script.run_for(2_000);
        assert_eq!(script.execute_in_session(session, "DBSIZE"), "0");
    });
}

#[test]
fn one_confirmation_covers_all_partitions_of_a_scan() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.partition_count = 64);
    let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
    script.impair_link(&servers, &servers, LinkEffect::DelayMs(5), 3_000);
    script.run_load(1_000);
    let session = script.open_session(servers[0]);
    let start_time = script.simulation.world.now;
    assert_eq!(script.execute_in_session(session, "KEYS absent:*"), "[]");
    let round_trip_count = (script.simulation.world.now - start_time) / (10 * MILLISECOND);
    assert!(round_trip_count <= 3, "KEYS took {round_trip_count} round trips");
}

#[test]
fn new_connection_of_a_library_gets_all_keys_or_an_error_for_ten_minutes() {
    for (fault, delay_ms) in
        [(FaultKind::Freeze, 3_000), (CRASH, 3_000), (FaultKind::Freeze, 580_000), (CRASH, 580_000)]
    {
        let mut script = Script::start_cluster(1, |_| {});
        write_keys(&mut script);
        // A client that loads the slot map now knows only this server.
        let former_primary = replace_primary(&mut script, fault);
        script.run_for(delay_ms);
        for (library_name, expected_codes) in [
            ("redis-py", ["CLUSTERDOWN"; 2]),
            ("ioredis", ["UNCERTAIN"; 2]),
            ("node-redis", ["MOVED", "UNCERTAIN"]),
        ] {
            for command in ["DBSIZE", "FLUSHALL"] {
                let session = script.open_library_session(former_primary, library_name);
                assert_eq!(
                    [(); 2].map(|()| script.execute_in_session(session, command)),
                    expected_codes,
                    "{library_name}"
                );
                script.run_for(250);
                assert_eq!(script.execute_in_session(session, "DBSIZE"), "0");
            }
        }
        let session = script.open_library_session(former_primary, "ioredis");
        assert_eq!(count_scanned_keys(&mut script, session), KEY_COUNT);
        let reply = script.execute_in_session(session, "KEYS scanned:*");
        assert!(
            reply == "UNCERTAIN" || reply.matches("scanned:").count() == KEY_COUNT,
            "KEYS returned {reply}"
        );

        let session = script.open_library_session(former_primary, "ioredis");
        script.execute_in_session(session, "CLUSTER SLOTS");
        assert_eq!(script.execute_in_session(session, "DBSIZE"), "0");
    }
}

#[test]
fn count_of_glide_fails_until_it_has_reloaded_the_slot_map() {
    let mut script = Script::start_cluster(1, |_| {});
    let former_primary = replace_primary(&mut script, FaultKind::Freeze);
    let session = script.open_library_session(former_primary, "GlidePy");
    for (delay_ms, expected) in
        [(3_000, "UNCERTAIN"), (60_000, "UNCERTAIN"), (30_000, "UNCERTAIN"), (250, "0")]
    {
        script.run_for(delay_ms);
        assert_eq!(script.execute_in_session(session, "DBSIZE"), expected);
    }
}

#[test]
fn errors_and_duplicates_end_for_connections_that_start_ten_minutes_after_a_restart() {
    let mut script = Script::start_cluster(1, |_| {});
    write_keys(&mut script);
    let former_primary = replace_primary(&mut script, CRASH);
    let early_session = script.open_library_session(former_primary, "ioredis");
    script.run_for(601_000);
    for library_name in ["redis-py", "ioredis", "node-redis", "redis-rs", "GlidePy", "predis"] {
        let session = script.open_library_session(former_primary, library_name);
        for (command, expected) in [("DBSIZE", "0"), ("KEYS scanned:*", "[]"), ("FLUSHALL", "OK")] {
            assert_eq!(script.execute_in_session(session, command), expected, "{command} of {library_name}");
        }
        assert_eq!(count_scanned_keys(&mut script, session), 0);
    }
    assert_eq!(count_scanned_keys(&mut script, early_session), KEY_COUNT);
    assert_eq!(script.execute_in_session(early_session, "DBSIZE"), "UNCERTAIN");
}

/// Sends `DBSIZE` on a new connection to a server that lost its partition `delay_ms` earlier.
fn check_count_on_new_connection(delay_ms: u64) {
    let mut script = Script::start_cluster(1, |_| {});
    // A client that loads the slot map now knows only this server.
    let former_primary = replace_primary(&mut script, FaultKind::Freeze);
    script.run_for(delay_ms);
    let session = script.open_session(former_primary);
    assert_ne!(script.execute_in_session(session, "DBSIZE"), "0", "the client misses the partition");
}

#[test]
fn count_with_an_outdated_slot_map_fails_on_a_new_connection() {
    check_count_on_new_connection(3_000);
}

#[test]
#[should_panic(expected = "the client misses the partition")]
fn known_issue_count_on_a_new_connection_misses_a_partition_that_moved_ten_minutes_ago() {
    check_count_on_new_connection(601_000);
}

#[test]
fn forgotten_cursor_does_not_continue_with_the_plan_of_a_later_scan() {
    for is_restart in [false, true] {
        let mut script = Script::start_cluster(1, |plan| plan.topology.partition_count = 3);
        let [server, departing_server, _] = script.get_members();
        write_led_keys(&mut script, server);
        let mut session = script.open_session(server);
        let cursor = scan_page(&mut script, session, "0", &mut Vec::new());
        if is_restart {
            script.inject_fault(&[server], CRASH, 100);
        } else {
            // The server forgets a cursor with its first reply, which this client loses.
            scan_page(&mut script, session, &cursor, &mut Vec::new());
            script.inject_fault(&[departing_server], CRASH, 5_000);
        }
        script.run_for(3_000);
        session = script.open_session(server);
        for _ in 0..100 {
            scan_page(&mut script, session, "0", &mut Vec::new());
        }
        let reply = script.execute_in_session(session, &format!("SCAN {cursor} MATCH absent:* COUNT 1000"));
        assert_eq!(reply, "UNCERTAIN", "is_restart is {is_restart}");
    }
}

#[test]
fn cursor_does_not_continue_with_the_plan_of_another_scan_after_two_restarts() {
    let mut script = Script::start_cluster(1, |_| {});
    write_keys(&mut script);
    let (server, mut cursors) = (script.get_primary(), Vec::new());
    // All scans reach the same position, and their cursors outnumber the values of a 6-bit tag.
    for restart_count in 0..65 {
        let session = script.open_session(server);
        let new_cursor = scan_page(&mut script, session, "0", &mut Vec::new());
        for cursor in &cursors {
            let reply =
                script.execute_in_session(session, &format!("SCAN {cursor} MATCH absent:* COUNT 1000"));
            assert_eq!(reply, "UNCERTAIN", "restart_count is {restart_count}");
        }
        cursors.push(new_cursor);
        script.inject_fault(&[server], CRASH, 100);
        script.run_for(3_000);
    }
}
