//! Watched transactions of stock clients while the primary changes. A redirect would make a library drop the watches.

use rushkv_sim::driver::Endpoint;
use rushkv_sim::plan::FaultKind;
use rushkv_types::PartitionId;
use rushkv_types::driver::ConnectionId;

use crate::harness::{MANAGERS, Script, run_adjusted_script, run_script};

/// Watches `{w}` on the primary, and then replaces that server, which returns as a backup.
fn watch_key_and_replace_primary(script: &mut Script) -> ConnectionId {
    let primary = script.get_primary();
    let session = script.open_library_session(primary, "ioredis");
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
fn command_after_watch_that_needs_the_primary_fails_before_it_is_forwarded() {
    run_script(|script| {
        let session = watch_key_and_replace_primary(script);
        for expected in ["TIMEDOUT", "1"] {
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
