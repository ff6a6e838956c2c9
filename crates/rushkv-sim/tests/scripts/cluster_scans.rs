//! Commands that a stock client sends to one server after another, while primaries move.

use std::collections::BTreeSet;

use rushkv_check::history::Reply;
use rushkv_sim::driver::{Endpoint, LinkEffect, MILLISECOND};
use rushkv_sim::plan::{DataLoss, FaultKind};
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, Script, run_script};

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
        let session = script.open_session(primary);
        assert_ne!(script.execute_in_session(session, "DBSIZE"), "0");
        replace_primary(script, FaultKind::Freeze);
        for (command, expected) in
            [("DBSIZE", "CLUSTERDOWN"), ("DBSIZE", "UNCERTAIN"), ("FLUSHALL", "UNCERTAIN")]
        {
            assert_eq!(script.execute_in_session(session, command), expected, "{command}");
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
