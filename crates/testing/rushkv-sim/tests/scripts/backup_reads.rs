//! Reads that a primary or the manager confirms.

use rushkv_check::history::{Reply, Request};
use rushkv_sim::driver::{Endpoint, LinkEffect, MILLISECOND};
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script, use_lease, use_long_lease};

const CONFIRMED_BY_MANAGER: &str = "server_backup_read_confirmed_by_manager";

/// Keeps the configuration unchanged through the faults of a script.
fn use_long_timeouts(plan: &mut Plan) {
    (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (400, 400);
}

fn open_read_only_session(script: &mut Script, server: Endpoint) -> ConnectionId {
    let session = script.open_session(server);
    assert_eq!(script.execute_in_session(session, "READONLY"), "OK");
    session
}

/// Returns the reply to `command`, and the milliseconds that it took.
pub fn time_command(script: &mut Script, session: ConnectionId, command: &str) -> (String, u64) {
    let start_time = script.simulation.world.now;
    let reply = script.execute_in_session(session, command);
    (reply, (script.simulation.world.now - start_time) / MILLISECOND)
}

fn count_backup_caches(script: &Script, server: Endpoint) -> usize {
    script.simulation.cluster.get_server(server).unwrap().get_statistics().store.backup_count
}

/// Commits `command`, and freezes the primary before it has told `backup` so.
fn commit_without_announcement(script: &mut Script, backup: Endpoint, command: &str) {
    let primary = script.get_primary();
    let (session, version) = (script.open_session(primary), script.get_replica(backup).last_entry.version);
    script.send_lines(session, command);
    script.wait_until(|script| script.get_replica(backup).last_entry.version > version);
    script.impair_link(&[primary], &[backup], LinkEffect::Drop, 200);
    script.read_session_text(session);
    script.inject_fault(&[primary], FaultKind::Freeze, 200);
    assert_eq!(script.get_replica(backup).commit_version, version);
}

/// Writes `{s}:a`, freezes the primary, and reads that key before the fence of its successor has ended.
fn read_during_fence(script: &mut Script) {
    let [primary, successor, _] = script.get_members();
    script.execute_command("SET {s}:a 1");
    script.run_for(30);
    script.inject_fault(&[primary], FaultKind::Freeze, 1_000);
    script.wait_until(|script| script.get_primary() == successor);
    assert_eq!(script.execute_command("GET {s}:a"), "1");
    assert!(!script.get_replica(successor).is_reconciled);
}

#[test]
fn backup_answers_only_read_only_connections_and_sees_each_acknowledged_write() {
    run_script(|script| {
        let [_, _, backup] = script.get_members();
        script.inject_fault(&MANAGERS, CRASH, 1_000);
        let session = open_read_only_session(script, backup);
        for value in 0..20 {
            script.execute_command(&format!("SET {{s}}:a {value}"));
            assert_eq!(script.execute_in_session(session, "GET {s}:a"), value.to_string());
        }
        assert_eq!(script.execute_in_session(session, "SET {s}:a 1"), "MOVED");
        assert_eq!(script.execute_in_session(session, "READWRITE"), "OK");
        assert_eq!(script.execute_in_session(session, "GET {s}:a"), "MOVED");
        assert_eq!(count_backup_caches(script, backup), 1);
        script.run_for(11_500);
        assert_eq!(count_backup_caches(script, backup), 0);
    });
}

#[test]
fn untouched_key_is_read_through_a_frozen_primary_and_a_touched_key_waits() {
    run_adjusted_script(use_long_timeouts, |script| {
        let [_, backup, _] = script.get_members();
        script.execute_command("SET {s}:idle 1");
        script.run_for(500);
        let (touched, untouched) =
            (open_read_only_session(script, backup), open_read_only_session(script, backup));
        commit_without_announcement(script, backup, "SET {x}:busy new");
        let count = script.count_probe(CONFIRMED_BY_MANAGER);
        script.send_lines(touched, "MGET {x}:idle {x}:busy");
        let (reply, elapsed_ms) = time_command(script, untouched, "GET {s}:idle");
        assert!(reply == "1" && elapsed_ms <= 15, "{reply} after {elapsed_ms} ms");
        script.assert_throughout(150, |script| script.count_probe(CONFIRMED_BY_MANAGER) == count + 1);
        assert!(script.read_session_text(touched).contains("new"));
    });
}

#[test]
fn uncommitted_flush_touches_every_key() {
    // The script's own session writes the keys, since the history model has no flush.
    let mut script = Script::start_cluster(1, use_long_timeouts);
    let [primary, backup, _] = script.get_members();
    let (writer, reader) = (script.open_session(primary), open_read_only_session(&mut script, backup));
    script.execute_in_session(writer, "SET key 1");
    script.run_for(500);
    commit_without_announcement(&mut script, backup, "FLUSHALL");
    let (reply, elapsed_ms) = time_command(&mut script, reader, "EXISTS key");
    assert!(reply == "0" && elapsed_ms >= 190, "{reply} after {elapsed_ms} ms");
}

#[test]
fn backup_leaves_an_expired_key_to_the_primary_until_a_later_time_has_committed() {
    run_script(|script| {
        let [primary, backup, _] = script.get_members();
        let (writer, reader) = (script.open_session(primary), open_read_only_session(script, backup));
        script.execute_in_session(writer, "SET {x}:a 1 PX 20");
        assert_eq!(script.execute_in_session(reader, "GET {x}:a"), "1");
        script.run_for(25);
        let initial_count = script.count_probe("server_request_forwarded");
        assert_eq!(script.execute_in_session(reader, "GET {x}:a"), "null");
        assert_eq!(script.count_probe("server_request_forwarded"), initial_count + 1);
        script.execute_in_session(writer, "SET {x}:b 1");
        assert_eq!(script.execute_in_session(reader, "EXISTS {x}:a"), "0");
        assert_eq!(script.count_probe("server_request_forwarded"), initial_count + 1);
    });
}

#[test]
fn evicted_backup_that_has_not_heard_of_it_answers_nothing() {
    run_script(|script| {
        let [primary, other, backup] = script.get_members();
        script.execute_command("SET {s}:a old");
        let session = open_read_only_session(script, backup);
        assert_eq!(script.execute_in_session(session, "GET {s}:a"), "old");
        script.cut_link(&[backup], &[primary, other], 1_000);
        script.cut_link(&[backup], &MANAGERS, 300);
        script.execute_command("SET {s}:a new");
        assert!(!script.list_members().contains(&backup));
        assert_eq!(script.execute_in_session(session, "GET {s}:a"), "MOVED");
    });
}

#[test]
fn new_primary_answers_untouched_keys_during_its_fence_from_the_cache_that_it_keeps() {
    run_adjusted_script(use_long_lease, |script| {
        read_during_fence(script);
        script.wait_for_probe("store_backup_cache_promoted");
    });
}

#[test]
fn manager_confirms_the_reads_of_a_primary_whose_backup_is_frozen_but_releases_no_write() {
    run_adjusted_script(use_long_timeouts, |script| {
        let [primary, backup, _] = script.get_members();
        script.execute_command("SET {s}:a 1");
        let (writer, reader) = (script.open_session(primary), script.open_session(primary));
        let version = script.get_replica(primary).last_entry.version;
        script.inject_fault(&[backup], FaultKind::Freeze, 300);
        script.run_for(100);
        script.send_lines(writer, "SET {x}:a 1");
        for _ in 0..20 {
            let (reply, elapsed_ms) = time_command(script, reader, "GET {s}:a");
            assert!(reply == "1" && elapsed_ms <= 10, "{reply} after {elapsed_ms} ms");
        }
        assert!(
            !script.is_serving_primary(primary) && script.get_replica(primary).last_entry.version == version
        );
        assert_eq!(script.read_session_text(writer), "OK");
    });
}

#[test]
fn manager_without_a_majority_confirms_nothing() {
    run_adjusted_script(use_long_timeouts, |script| {
        let [primary, backup, _] = script.get_members();
        let session = open_read_only_session(script, backup);
        MANAGERS.iter().for_each(|&manager| script.impair_link(&[manager], &MANAGERS, LinkEffect::Drop, 100));
        script.inject_fault(&[primary], FaultKind::Freeze, 300);
        let (_, elapsed_ms) = time_command(script, session, "GET {x}:a");
        assert!((100..150).contains(&elapsed_ms), "answered after {elapsed_ms} ms");
    });
}

#[test]
fn new_primary_does_not_ignore_the_watch_of_a_read_only_transaction_during_its_fence() {
    run_adjusted_script(use_long_lease, |script| {
        read_during_fence(script);
        // Version 0 is that of an absent key.
        let request = Request::Transaction(vec!["WATCH {s}:a 0".to_owned(), "GET {s}:a".to_owned()]);
        let operation = script.simulation.clients.submit_audit_request(&mut script.simulation.world, request);
        assert_eq!(script.wait_for_reply(operation), Reply::Null.to_string());
    });
}

#[test]
fn delayed_lease_grant_confirms_only_the_reads_that_preceded_its_end() {
    let add_server = |plan: &mut Plan| {
        use_lease(plan);
        plan.topology.server_count = 4;
    };
    run_adjusted_script(add_server, |script| {
        let [primary, successor, backup] = script.get_members();
        script.execute_command("SET {s}:a old");
        let (early, late) = (open_read_only_session(script, backup), open_read_only_session(script, backup));
        // The pairs become idle, so the lease lapses.
        script.run_for(3_000);
        let pair = [primary, backup];
        let others: Vec<_> = (0..script.simulation.world.machines.len())
            .filter(|machine| !pair.contains(machine) && *machine != successor)
            .collect();
        script.cut_link(&pair, &others, 3_000);
        script.cut_link(&[backup], &[successor], 3_000);
        script.impair_link(&[successor], &[primary], LinkEffect::Hold, 2_500);
        script.send_lines(early, "GET {s}:a");
        script.run_for(5);
        script.impair_link(&[primary], &[successor], LinkEffect::Drop, 3_000);
        script.wait_until(|script| !script.list_members().contains(&backup));
        let writer = script.open_session(successor);
        assert_eq!(script.execute_in_session(writer, "SET {x}:a new"), "OK");
        script.send_lines(late, "GET {x}:a");
        assert!(script.read_session_text(early).contains("old"));
        assert!(script.read_session_text(late).contains("MOVED"));
    });
}

#[test]
fn read_whose_expiry_cannot_commit_gets_the_error_of_a_read() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_library_session(primary, "ioredis");
        assert_eq!(script.execute_in_session(session, "SET {x} 1 PX 200"), "OK");
        script.inject_fault(&[first, second], FaultKind::Freeze, 12_000);
        script.run_for(500);
        script.send_lines(session, "GET {x}");
        script.run_for(1_000);
        assert_eq!(script.read_session_text(session), "TRYAGAIN");
    });
}

#[test]
#[should_panic(expected = "the read of the expired key failed")]
fn known_issue_read_of_a_newly_expired_key_needs_a_backup() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        script.execute_in_session(session, "SET {x} 1 PX 200");
        script.inject_fault(&[first, second], FaultKind::Freeze, 12_000);
        script.run_for(500);
        script.send_lines(session, "EXISTS {x}");
        script.run_for(1_000);
        assert_eq!(script.read_session_text(session), "0", "the read of the expired key failed");
    });
}

#[test]
fn backup_redirects_the_reads_of_redis_py_unless_its_name_permits_any_order() {
    run_script(|script| {
        for (library_name, expected) in [("redis-py", "MOVED"), ("redis-py(unordered)", "0")] {
            let session = script.open_library_session(script.get_members()[1], library_name);
            assert_eq!(script.execute_in_session(session, "READONLY"), "OK");
            assert_eq!(script.execute_in_session(session, "EXISTS {x}"), expected, "{library_name}");
        }
    });
}
