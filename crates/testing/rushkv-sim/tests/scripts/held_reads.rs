//! Reads that execute before their confirmation, and are recalled.

use rushkv_sim::driver::LinkEffect;
use rushkv_sim::plan::{FaultKind, Plan};

use crate::harness::{MANAGERS, run_adjusted_script, run_script};

#[test]
fn recalled_reads_precede_the_later_write_of_their_pipeline() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        assert_eq!(script.execute_in_session(session, "INCR {held}"), "1");
        script.inject_fault(&[&MANAGERS[..], &[first, second]].concat(), FaultKind::Freeze, 300);
        script.send_lines(session, "GET {held}\nGET {held}\nINCR {held}\nGET {held}");
        script.wait_for_probe("server_held_read_recalled");
        assert_eq!([(); 4].map(|()| script.read_session_text(session)), ["1", "1", "2", "2"]);
    });
}

#[test]
fn held_reply_shows_no_key_that_has_expired_during_a_stop_of_both_clocks() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        assert_eq!(script.execute_in_session(session, "SET {held} 1 PX 1000"), "OK");
        script.inject_fault(&MANAGERS, FaultKind::Freeze, 3_000);
        // The read precedes the frames that show the stop.
        script.impair_link(&[first, second], &[primary], LinkEffect::Hold, 2_005);
        script.inject_fault(&[primary], FaultKind::Suspend, 2_000);
        script.run_for(100);
        script.simulation.world.clocks[primary].wall_offset_ms -= 2_000;
        assert_eq!(script.execute_in_session(session, "GET {held}"), "null");
    });
}

#[test]
fn write_uses_no_key_that_has_expired_during_a_stop_of_both_clocks() {
    for (command, expected_reply, expected_value) in
        [("INCR {held}", "1", "1"), ("PERSIST {held}", "0", "null")]
    {
        run_script(|script| {
            let [primary, first, second] = script.get_members();
            let session = script.open_session(primary);
            assert_eq!(script.execute_in_session(session, "SET {held} 100 PX 1000"), "OK");
            script.inject_fault(&MANAGERS, FaultKind::Freeze, 3_000);
            // The write precedes the frames that show the stop.
            script.impair_link(&[first, second], &[primary], LinkEffect::Hold, 2_005);
            script.inject_fault(&[primary], FaultKind::Suspend, 2_000);
            script.run_for(100);
            script.simulation.world.clocks[primary].wall_offset_ms -= 2_000;
            assert_eq!(script.execute_in_session(session, command), expected_reply);
            assert_eq!(script.execute_in_session(session, "GET {held}"), expected_value);
        });
    }
}

#[test]
fn delivery_right_after_a_stop_of_both_clocks_is_not_dated_early() {
    for is_blocked in [false, true] {
        run_script(|script| {
            let [primary, first, second] = script.get_members();
            let [session, consumer] = [(); 2].map(|()| script.open_session(primary));
            assert_eq!(script.execute_in_session(session, "XGROUP CREATE {held} group 0 MKSTREAM"), "OK");
            let (add, read) =
                ("XADD {held} 1-1 f v", "XREADGROUP GROUP group first BLOCK 0 STREAMS {held} >");
            script
                .send_lines(if is_blocked { consumer } else { session }, if is_blocked { read } else { add });
            script.run_for(100);
            script.inject_fault(&MANAGERS, FaultKind::Freeze, 6_000);
            script.impair_link(&[first, second], &[primary], LinkEffect::Hold, 5_005);
            script.inject_fault(&[primary], FaultKind::Suspend, 5_000);
            script.run_for(100);
            script.simulation.world.clocks[primary].wall_offset_ms -= 5_000;
            script
                .send_lines(if is_blocked { session } else { consumer }, if is_blocked { add } else { read });
            script.run_for(7_000);
            assert_eq!(script.read_session_text(session), "1-1");
            assert!(script.read_session_text(consumer).contains("1-1"));
            let claimant = script.open_session(script.get_primary());
            let claim = "XCLAIM {held} group second 4000 1-1 JUSTID";
            assert!(!script.execute_in_session(claimant, claim).contains("1-1"), "is_blocked={is_blocked}");
            script.run_for(5_000);
            assert!(script.execute_in_session(claimant, claim).contains("1-1"));
        });
    }
}

#[test]
fn blocked_move_uses_no_destination_that_has_expired_during_a_stop_of_both_clocks() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let [session, blocked_session] = [(); 2].map(|()| script.open_session(primary));
        assert_eq!(script.execute_in_session(session, "RPUSH {held}:destination old"), "1");
        assert_eq!(script.execute_in_session(session, "PEXPIRE {held}:destination 1000"), "1");
        script.send_lines(blocked_session, "BLMOVE {held}:source {held}:destination LEFT RIGHT 0");
        script.run_for(100);
        script.inject_fault(&MANAGERS, FaultKind::Freeze, 3_000);
        script.impair_link(&[first, second], &[primary], LinkEffect::Hold, 2_005);
        script.inject_fault(&[primary], FaultKind::Suspend, 2_000);
        script.run_for(100);
        script.simulation.world.clocks[primary].wall_offset_ms -= 2_000;
        assert_eq!(script.execute_in_session(session, "RPUSH {held}:source item"), "1");
        assert_eq!(script.read_session_text(blocked_session), "item");
        assert_eq!(script.execute_in_session(session, "LINDEX {held}:destination 0"), "item");
    });
}

#[test]
fn only_a_write_that_depends_on_a_deadline_waits_for_a_round_trip() {
    run_script(|script| {
        let session = script.open_session(script.get_primary());
        let initial_count = script.count_probe("server_deadline_awaits_round_trip");
        for (command, expected_count) in
            [("INCR {plain}", 0), ("SET {held} 1 EX 100", 0), ("INCR {held}", 1), ("SET {held} 1", 1)]
        {
            script.execute_in_session(session, command);
            let count = script.count_probe("server_deadline_awaits_round_trip") - initial_count;
            assert_eq!(count, expected_count, "{command}");
        }
    });
}

#[test]
fn discarded_replies_keep_no_write_waiting_for_room() {
    let limit_output = |plan: &mut Plan| plan.tuning.connection_output_bytes = 64;
    run_adjusted_script(limit_output, |script| {
        let session = script.open_session(script.get_primary());
        assert_eq!(
            script.execute_in_session(session, &format!("SET {{held}}:text {}", "x".repeat(100))),
            "OK"
        );
        script.send_lines(session, "CLIENT REPLY OFF");
        for _ in 0..10 {
            let round = "GET {held}:text\nSET {held}:lease 1 PX 9000\nGET {held}:text\nINCR {held}";
            script.send_lines(session, &[round; 2].join("\n"));
            script.run_for(1);
        }
        script.run_for(1_000);
        let observer = script.open_session(script.get_primary());
        assert_eq!(script.execute_in_session(observer, "GET {held}"), "20");
        assert_eq!(script.execute_in_session(session, "CLIENT REPLY ON"), "OK");
    });
}
