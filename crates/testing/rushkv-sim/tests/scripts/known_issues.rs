//! Open bugs, each as a script of the correct behavior that is expected to fail. Others are beside the scripts of their rule.

use rushkv_sim::driver::{Endpoint, LinkEffect};

use crate::harness::{CRASH, MANAGERS, POWER_LOSS, Script};

const LONG_OUTAGE_MS: u64 = 600_000;

/// Returns a cluster of five servers, and the two that are no members of its partition.
fn start_cluster_with_spares() -> (Script, Vec<Endpoint>) {
    let script = Script::start_cluster(1, |plan| plan.topology.server_count = 5);
    let servers = script.simulation.cluster.get_servers();
    let spares = servers.filter(|server| !script.list_members().contains(server)).collect();
    (script, spares)
}

#[track_caller]
fn require_write_within_10_s(script: &mut Script) {
    let write = script.submit_command("SET {s}:key 1");
    script.run_for(10_000);
    assert!(script.is_finished(write), "the write has waited for 10 s");
}

#[test]
#[should_panic(expected = "the write has waited for 10 s")]
fn known_issue_restarted_managers_wait_for_most_servers() {
    let (mut script, spares) = start_cluster_with_spares();
    script.inject_fault(&[&spares[..], &[script.get_primary()]].concat(), CRASH, LONG_OUTAGE_MS);
    script.inject_fault(&MANAGERS, POWER_LOSS, 50);
    require_write_within_10_s(&mut script);
}

#[test]
#[should_panic(expected = "the write has waited for 10 s")]
fn known_issue_second_member_is_not_replaced_while_most_servers_are_down() {
    let (mut script, spares) = start_cluster_with_spares();
    let [_, first, second] = script.get_members();
    script.inject_fault(&[first, second, spares[0]], CRASH, LONG_OUTAGE_MS);
    require_write_within_10_s(&mut script);
}

#[test]
#[should_panic(expected = "the write has waited for 10 s")]
fn known_issue_restarted_manager_needs_both_others() {
    let mut script = Script::start_cluster(1, |_| {});
    script.inject_fault(&MANAGERS[..1], CRASH, LONG_OUTAGE_MS);
    script.inject_fault(&MANAGERS[1..2], CRASH, 50);
    script.run_for(3_000);
    script.inject_fault(&[script.get_primary()], CRASH, LONG_OUTAGE_MS);
    require_write_within_10_s(&mut script);
}

#[test]
#[should_panic(expected = "an unrelated transaction has failed")]
fn known_issue_abandoned_watch_fails_unrelated_transactions() {
    let mut script = Script::start_cluster(1, |_| {});
    let [watcher, writer] = [(); 2].map(|()| script.open_session(script.get_primary()));
    assert_eq!(script.execute_in_session(watcher, "WATCH {w}:watched"), "OK");
    script.simulation.world.close_client_end(watcher);
    script.run_for(300);
    assert_eq!(script.execute_in_session(writer, "SET {w}:watched 1"), "OK");
    script.send_lines(writer, "MULTI\nINCR {w}:other\nEXEC");
    let [_, _, reply] = [(); 3].map(|()| script.read_session_text(writer));
    assert_ne!(reply, "UNCERTAIN", "an unrelated transaction has failed");
}

#[test]
#[should_panic(expected = "the server does not count the keys")]
fn known_issue_server_refuses_dbsize() {
    let mut script = Script::start_cluster(1, |_| {});
    let session = script.open_session(script.get_primary());
    assert_ne!(script.execute_in_session(session, "DBSIZE"), "ERR", "the server does not count the keys");
}

#[test]
#[should_panic(expected = "the backup redirects a read-only script")]
fn known_issue_backup_redirects_read_only_scripts_before_the_finalization() {
    let mut script = Script::start_cluster(1, |plan| plan.has_upgrade = true);
    let session = script.open_session(script.get_members()[1]);
    assert_eq!(script.execute_in_session(session, "READONLY"), "OK");
    let reply = script.execute_in_session(session, "EVAL_RO return(7) 1 {a}");
    assert_ne!(reply, "MOVED", "the backup redirects a read-only script");
}

#[test]
fn write_right_after_config_set_at_a_server_has_its_event() {
    let mut script = Script::start_cluster(1, |_| {});
    let [primary, backup, _] = script.get_members();
    let [writer, subscriber, operator] = [primary, backup, backup].map(|server| script.open_session(server));
    script.execute_in_session(subscriber, "SUBSCRIBE __keyevent@0__:set");
    script.impair_link(&[backup], &[primary], LinkEffect::DelayMs(10), 1_000);
    assert_eq!(script.execute_in_session(operator, "CONFIG SET notify-keyspace-events E$"), "OK");
    assert_eq!(script.execute_in_session(writer, "SET {e} 1"), "OK");
    script.run_for(2_000);
    assert!(!script.simulation.operator.sessions[&subscriber].0.is_empty(), "the write has no event");
}

#[test]
fn flush_succeeds_after_the_correction_of_clocks_that_were_ahead() {
    let mut script = Script::start_cluster(1, |_| {});
    script.simulation.ignore_histories();
    for (offset_ms, command) in [(3_600_000, "SET {s}:key 1"), (0, "FLUSHALL")] {
        script.simulation.world.clocks.iter_mut().for_each(|clock| clock.wall_offset_ms = offset_ms);
        script.run_for(61_000);
        let session = script.open_session(script.get_primary());
        let reply = script.execute_in_session(session, command);
        assert!(reply == "OK" || command != "FLUSHALL", "the flush fails after the correction: {reply}");
    }
}
