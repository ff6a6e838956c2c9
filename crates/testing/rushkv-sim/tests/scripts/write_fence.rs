//! A write whose client has got `UNCERTAIN` or has closed takes no effect after a later command, whatever its origin.

use rushkv_check::history::Outcome;
use rushkv_sim::driver::{Endpoint, LinkEffect, MICROSECOND};
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::driver::ConnectionId;

use crate::harness::{CRASH, MANAGERS, Script, run_script};

fn add_server(plan: &mut Plan) {
    plan.topology.server_count = 4;
}

fn find_non_member(script: &Script) -> Endpoint {
    let members = script.get_members();
    script.simulation.cluster.get_servers().find(|server| !members.contains(server)).unwrap()
}

/// Starts a cluster for flushes, which the model of the clients' history lacks. `{a}` is `old`.
fn start_flush_cluster(seed: u64) -> Script {
    let mut script = Script::start_cluster(seed, add_server);
    let session = script.open_session(script.get_primary());
    assert_eq!(script.execute_in_session(session, "SET {a} old"), "OK");
    script
}

#[test]
fn uncertain_flush_does_not_take_effect_after_a_later_command_under_any_wall_clock() {
    // The network delays the flush itself, its challenge, or the answer to that.
    for (delay_start_us, is_reply_delayed) in [(0, false), (0, true), (600, false), (900, false)] {
        for (seed, command) in [(1, "GET {a}"), (2, "SET {a} new")] {
            let mut script = start_flush_cluster(seed);
            let mut link = [find_non_member(&script), script.get_primary()];
            let [flusher, writer] = link.map(|server| script.open_session(server));
            link.rotate_left(usize::from(is_reply_delayed));
            script.simulation.world.clocks.iter_mut().for_each(|clock| clock.wall_offset_ms -= 30_000);
            script.execute_in_session(writer, "SET {b} 1");
            script.send_lines(flusher, "FLUSHALL");
            script.simulation.run_until(script.simulation.world.now + delay_start_us * MICROSECOND).unwrap();
            script.impair_link(&link[..1], &link[1..], LinkEffect::Hold, 2_500);
            script.read_session_text(flusher);
            script.execute_in_session(writer, command);
            let value = script.execute_in_session(writer, "GET {a}");
            script.run_for(4_000);
            assert_eq!(script.execute_in_session(writer, "GET {a}"), value, "{delay_start_us} us");
        }
    }
}

#[test]
fn forwarded_write_of_a_closed_connection_is_applied_only_if_its_slot_has_no_later_write() {
    // The first write of the pipeline makes the server forward the second.
    for (lines, result) in [("FLUSHALL", "null"), ("EVAL_RO return(1) 1 {a}\nSET {a} closed", "closed")] {
        for (later_command, expected) in [("SET {a} new", "new"), ("PING", result)] {
            let mut script = start_flush_cluster(1);
            script.run_for(100);
            let link @ [server, primary] = [find_non_member(&script), script.get_primary()];
            let [closed, open] = link.map(|server| script.open_session(server));
            script.impair_link(&[server], &[primary], LinkEffect::DelayMs(10), 1_000);
            script.send_lines(closed, lines);
            script.run_for(3);
            script.simulation.world.close_client_end(closed);
            script.run_for(2);
            script.execute_in_session(open, later_command);
            script.run_for(3_000);
            assert_eq!(script.execute_in_session(open, "GET {a}"), expected, "{lines}");
        }
    }
}

#[test]
fn flush_of_a_closed_connection_does_not_delete_a_later_write_that_is_still_waiting() {
    const FORWARDED_WRITE: &str = "EVAL_RO return(1) 1 {a}\nSET {a} new";
    // A direct write waits for the barrier, and a forwarded one for the answer to its challenge.
    for is_forwarded in [true, false] {
        let mut script = start_flush_cluster(1);
        let (server, [primary, backup, _]) = (find_non_member(&script), script.get_members());
        let forwarder = if is_forwarded { backup } else { server };
        let [closed, direct, forwarded] = [server, primary, forwarder].map(|each| script.open_session(each));
        let write_through_forwarder = |script: &mut Script| {
            script.send_lines(forwarded, FORWARDED_WRITE);
            assert_eq!([(); 2].map(|()| script.read_session_text(forwarded)), ["1", "OK"]);
        };
        write_through_forwarder(&mut script);
        script.run_for(500);
        script.impair_link(&[server], &[primary], LinkEffect::DelayMs(12), 1_000);
        script.impair_link(&[primary], &[backup], LinkEffect::DelayMs(12), 1_000);
        script.send_lines(closed, "FLUSHALL");
        script.run_for(1);
        script.simulation.world.close_client_end(closed);
        script.run_for(2);
        match is_forwarded {
            true => write_through_forwarder(&mut script),
            false => assert_eq!(script.execute_in_session(direct, "SET {a} new"), "OK"),
        }
        script.run_for(3_000);
        assert_eq!(script.execute_in_session(direct, "GET {a}"), "new", "is_forwarded: {is_forwarded}");
    }
}

#[test]
fn forwarded_writes_of_a_half_closed_connection_do_not_supersede_each_other() {
    let mut script = start_flush_cluster(1);
    script.run_for(100);
    let (server, primary) = (find_non_member(&script), script.get_primary());
    let session = script.open_session(server);
    script.impair_link(&[server], &[primary], LinkEffect::DelayMs(10), 1_000);
    script.send_lines(session, &format!("EVAL_RO return(0) 1 {{b}}{}", "\nINCR {b}".repeat(100)));
    script.run_for(3);
    script.simulation.world.shut_down_client_output(session);
    (0..=100).for_each(|count| assert_eq!(script.read_session_text(session), count.to_string()));
}

#[test]
fn flush_of_a_client_that_closed_during_a_short_freeze_deletes_no_later_write() {
    for freeze_ms in [50, 190, 400] {
        let mut script = start_flush_cluster(1);
        script.run_for(3_000);
        let link @ [server, _] = [find_non_member(&script), script.get_primary()];
        let [closed, open] = link.map(|server| script.open_session(server));
        script.inject_fault(&[server], FaultKind::Freeze, freeze_ms);
        script.send_lines(closed, "FLUSHALL");
        script.simulation.world.close_client_end(closed);
        script.run_for(2);
        assert_eq!(script.execute_in_session(open, "SET {a} new"), "OK");
        script.run_for(3_000);
        assert_eq!(script.execute_in_session(open, "GET {a}"), "new", "{freeze_ms} ms");
    }
}

#[test]
fn count_and_scan_wait_for_an_uncertain_write_but_a_read_of_another_slot_does_not() {
    for (command, expected) in [("RKV.DBSIZE", "2"), ("KEYS {large}", r#"["{large}"]"#)] {
        let mut script = Script::start_cluster(1, |plan| plan.tuning.page_elements = 2);
        let [primary, first, second] = script.get_members();
        let [writer, reader] = [(); 2].map(|()| script.open_session(primary));
        assert_eq!(
            ["FLUSHALL", "SET {a} old"].map(|line| script.execute_in_session(writer, line)),
            ["OK"; 2]
        );
        let fields: String = (0..100).map(|index| format!(" {index} value")).collect();
        script.send_lines(writer, &format!("HSET {{large}}{fields}"));
        let count_writes = |script: &Script| {
            script.simulation.cluster.get_server(primary).unwrap().get_statistics().counters.writes
        };
        let write_count = count_writes(&script);
        script.wait_until(|script| count_writes(script) > write_count);
        script.inject_fault(&[first, second], FaultKind::Freeze, 3_000);
        assert_eq!(script.read_session_text(writer), "UNCERTAIN");
        assert_eq!(script.execute_in_session(reader, "GET {a}"), "old");
        assert_eq!(script.execute_in_session(reader, "EXISTS {b}"), "0");
        let commit_version = script.get_replica(primary).commit_version;
        assert!(commit_version < script.get_replica(primary).last_entry.version, "the reads have waited");
        assert_eq!(script.execute_in_session(reader, command), expected);
    }
}

#[test]
fn unreconciled_primary_does_not_show_an_uncertain_write_as_absent() {
    run_script(|script| {
        let [primary, backup, crashed] = script.get_members();
        script.inject_fault(&[crashed], CRASH, 20_000);
        script.execute_command("SET {s}:a 1");
        let [writer, reader] = [primary, backup].map(|server| script.open_session(server));
        script.execute_in_session(writer, "SET {b} 1");
        script.cut_link(&[primary], &[backup], 8_000);
        assert_eq!(script.execute_in_session(writer, "INCR {a}"), "UNCERTAIN");
        script.wait_until(|script| script.get_primary() == backup);
        script.run_for(10);
        let first_value = script.execute_in_session(reader, "GET {a}");
        assert!(!script.get_replica(backup).is_reconciled);
        assert_ne!(first_value, "null");
    });
}

#[test]
fn read_waits_for_a_logged_uncertain_flush() {
    let mut script = Script::start_cluster(1, |_| {});
    let [primary, first, second] = script.get_members();
    let session = script.open_session(primary);
    assert_eq!(script.execute_in_session(session, "SET {a} old"), "OK");
    script.inject_fault(&[first, second], FaultKind::Freeze, 3_000);
    assert_eq!(script.execute_in_session(session, "FLUSHALL"), "UNCERTAIN");
    assert_eq!(script.execute_in_session(session, "GET {a}"), "null");
}

/// Sends `command` from the auditor, and runs until its call timeout of 15 s has made it uncertain.
fn submit_uncertain_write(script: &mut Script, command: &str) {
    let write = script.submit_command(command);
    script.run_for(15_010);
    assert_eq!(script.simulation.clients.get_outcome(write), Some(&Outcome::Uncertain));
}

/// Returns a script whose servers wait for a commit for longer than the auditor, and a session at the primary. `{s}:a` is `old`.
fn start_native_cluster(seed: u64) -> (Script, ConnectionId) {
    let mut script = Script::start_cluster(seed, |plan| plan.tuning.write_timeout_ms = 30_000);
    script.execute_command("SET {s}:a old");
    let session = script.open_session(script.get_primary());
    (script, session)
}

#[test]
fn uncertain_native_write_does_not_take_effect_after_a_write_of_another_client() {
    for seed in 1..=4 {
        let (mut script, session) = start_native_cluster(seed);
        let (auditor, primary) = (script.get_auditor(), script.get_primary());
        script.simulation.world.clocks.iter_mut().for_each(|clock| clock.wall_offset_ms -= 30_000);
        script.impair_link(&[auditor], &[primary], LinkEffect::Hold, 15_100);
        submit_uncertain_write(&mut script, "SET {s}:a uncertain");
        assert_eq!(script.execute_in_session(session, "SET {s}:a new"), "OK");
        script.run_for(3_000);
        assert_eq!(script.execute_in_session(session, "GET {s}:a"), "new");
    }
}

#[test]
#[should_panic(expected = "the uncertain write has overwritten a later one")]
fn known_issue_stop_of_both_clocks_extends_the_deadline_of_an_uncertain_write() {
    let (mut script, session) = start_native_cluster(1);
    let (auditor, [primary, first, second]) = (script.get_auditor(), script.get_members());
    script.impair_link(&[auditor], &[primary], LinkEffect::Hold, 15_110);
    let write = script.submit_command("SET {s}:a uncertain");
    script.run_for(10_000);
    // An idle primary asks its backups before a write, which would show the stop.
    assert_eq!(script.execute_in_session(session, "SET other 1"), "OK");
    script.inject_fault(&MANAGERS, FaultKind::Freeze, 7_000);
    script.impair_link(&[first, second], &[primary], LinkEffect::Drop, 5_120);
    script.inject_fault(&[primary], FaultKind::Suspend, 5_100);
    script.simulation.world.clocks[primary].wall_offset_ms -= 5_100;
    script.run_for(5_101);
    assert_eq!(script.simulation.clients.get_outcome(write), Some(&Outcome::Uncertain));
    assert_eq!(script.execute_in_session(session, "SET {s}:a new"), "OK");
    script.run_for(3_000);
    let value = script.execute_in_session(session, "GET {s}:a");
    assert_eq!(value, "new", "the uncertain write has overwritten a later one");
}

#[test]
fn read_of_another_client_waits_for_a_logged_uncertain_native_write() {
    for seed in 1..=4 {
        let (mut script, session) = start_native_cluster(seed);
        script.inject_fault(&script.get_members()[1..], FaultKind::Freeze, 16_000);
        submit_uncertain_write(&mut script, "SET {s}:a uncertain");
        assert_eq!(script.execute_in_session(session, "GET {s}:a"), "uncertain");
    }
}

#[test]
fn native_write_needs_no_further_attempt_after_an_idle_minute_and_succeeds_after_a_clock_step() {
    let (mut script, _) = start_native_cluster(1);
    script.run_for(60_000);
    script.execute_command("SET {s}:a 1");
    assert_eq!(script.count_probe("server_abandoned_write_refused"), 0);
    script.simulation.world.clocks.iter_mut().for_each(|clock| clock.wall_offset_ms += 5_000);
    assert_eq!(script.execute_command("SET {s}:a 2"), "OK");
}
