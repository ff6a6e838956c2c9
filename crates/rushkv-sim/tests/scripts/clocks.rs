//! Expiry while clocks are wrong or commits are late.

use rushkv_check::history::Reply;
use rushkv_sim::plan::FaultKind;

use crate::harness::{CRASH, MANAGERS, Script, run_script};

const HOUR_MS: i64 = 3_600_000;
const KEY_SCAN: &str = "RKV.PARTITION 0 SCAN 0 MATCH {s}* COUNT 1000";

/// Restarts two members while the third stays down, so each has two clocks to compare and no earlier time. The wall
/// clock of the member at `index` is shifted for 8 s.
fn restart_with_two_clocks(script: &mut Script, index: usize, shift_ms: i64) {
    // The keys of the load have expired by then, and partition time has fallen behind.
    script.run_for(20_000);
    let members = script.get_members();
    script.inject_fault(&[members[index]], FaultKind::ShiftWallClockMs(shift_ms), 8_000);
    script.inject_fault(&members[..2], CRASH, 100);
    script.inject_fault(&members[2..], CRASH, 20_000);
    script.run_for(200);
    script.wait_until(Script::is_serving);
}

/// Requires a key with a TTL of `ttl_ms` to expire within 20 ms of that time.
#[track_caller]
fn assert_timely_expiry(script: &mut Script, ttl_ms: u64) {
    script.check_service();
    script.execute_command(&format!("SET {{s}}:k v PX {ttl_ms}"));
    script.run_for(ttl_ms - 20);
    assert_eq!(script.execute_command("EXISTS {s}:k"), "1", "the key expired early");
    script.run_for(40);
    assert_eq!(script.execute_command("EXISTS {s}:k"), "0", "the key expired late");
}

#[test]
fn ttl_survives_the_correction_of_one_of_two_clocks() {
    for (index, shift_ms) in [(0, -HOUR_MS), (1, -HOUR_MS), (0, HOUR_MS), (1, HOUR_MS)] {
        run_script(|script| {
            restart_with_two_clocks(script, index, shift_ms);
            script.inject_fault(&MANAGERS, FaultKind::Freeze, 12_000);
            assert_timely_expiry(script, 10_000);
        });
    }
}

#[test]
fn monotonic_drift_changes_no_ttl() {
    for rate_permille in [900, 1_100] {
        run_script(|script| {
            let members = script.get_members();
            script.inject_fault(&members, FaultKind::SetClockRate(rate_permille), 10_000);
            (0..4).for_each(|_| assert_timely_expiry(script, 700));
            script.inject_fault(&members, FaultKind::Freeze, 5_000);
            assert_timely_expiry(script, 700);
        });
    }
}

/// Suspends the members at `indexes` for 8 s, and the managers too, so that the primary keeps its role.
fn suspend_members(script: &mut Script, indexes: &[usize]) {
    let members = script.get_members();
    let mut machines: Vec<_> = indexes.iter().map(|&index| members[index]).collect();
    machines.extend(MANAGERS);
    script.run_load(300);
    script.inject_fault(&machines, FaultKind::Suspend, 8_000);
    script.run_for(8_000);
}

#[test]
fn stop_of_monotonic_clocks_changes_no_ttl() {
    for indexes in [&[0, 1, 2][..], &[0, 1], &[0], &[1, 2]] {
        run_script(|script| {
            suspend_members(script, indexes);
            script.execute_command("SET {s}:first v PX 6000");
            assert_timely_expiry(script, 700);
            script.run_load(3_000);
            assert_eq!(script.execute_command("EXISTS {s}:first"), "1", "the first key expired early");
        });
    }
}

#[test]
fn stop_of_monotonic_clocks_beside_a_wrong_wall_clock_changes_no_ttl() {
    for (index, shift_ms) in [(0, -HOUR_MS), (1, -HOUR_MS), (0, HOUR_MS), (1, HOUR_MS), (2, -8_000)] {
        run_script(|script| {
            script.run_load(300);
            script.inject_fault(
                &[script.get_members()[index]],
                FaultKind::ShiftWallClockMs(shift_ms),
                15_000,
            );
            suspend_members(script, &[0, 1, 2]);
            script.execute_command("SET {s}:first v PX 3000");
            script.run_load(2_500);
            assert_eq!(script.execute_command("EXISTS {s}:first"), "1", "the key expired early");
            script.run_for(600);
            assert_eq!(script.execute_command("EXISTS {s}:first"), "0", "the key expired late");
        });
    }
}

#[test]
fn request_id_outlives_a_stop_that_exceeds_its_retention() {
    run_script(|script| {
        let mut machines = script.get_members().to_vec();
        machines.extend(MANAGERS);
        script.run_load(300);
        script.inject_fault(&machines, FaultKind::Suspend, 700_000);
        script.run_for(700_000);
        for _ in 0..2 {
            assert_eq!(script.execute_command("RKV.ONCE {s}:n id INCR {s}:n"), "1");
            script.run_load(3_000);
        }
    });
}

#[test]
fn clocks_that_jump_one_after_another_form_no_majority() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        script.execute_command("SET {s}:k v PX 600000");
        script.inject_fault(&[first], FaultKind::ShiftWallClockMs(HOUR_MS), 300);
        script.run_for(299);
        // The primary keeps its last sample of the first clock, which is correct again by the second jump.
        script.cut_link(&[primary], &[first], 500);
        script.run_for(2);
        script.inject_fault(&[second], FaultKind::ShiftWallClockMs(HOUR_MS), 300);
        script.run_load(600);
        assert_eq!(script.execute_command("EXISTS {s}:k"), "1");
    });
}

#[test]
fn key_scan_omits_a_key_only_once_its_expiry_has_committed() {
    run_script(|script| {
        let members = script.get_members();
        script.execute_command("SET {s}:kept v PX 30");
        script.inject_fault(&members[1..], FaultKind::StallDisk, 100);
        let persist = script.submit_command("PERSIST {s}:kept");
        script.assert_throughout(50, |script| !script.is_finished(persist));
        assert_eq!(script.execute_command(KEY_SCAN), r#"["0",["{s}:kept"]]"#);
        script.execute_command("SET {s}:expired v PX 30");
        script.run_for(50);
        assert_eq!(script.execute_command(KEY_SCAN), r#"["0",["{s}:kept"]]"#);
    });
}

#[test]
fn key_scan_of_a_new_primary_with_a_slow_clock_revives_no_key() {
    run_script(|script| {
        let members = script.get_members();
        script.execute_command("SET {s}:expired v PX 30");
        script.run_for(50);
        script.execute_command("SET {s}:kept v");
        assert_eq!(script.execute_command("EXISTS {s}:expired"), "0");
        script.inject_fault(&members[..1], FaultKind::ShiftWallClockMs(-HOUR_MS), 8_000);
        script.inject_fault(&members[..2], CRASH, 100);
        script.inject_fault(&members[2..], CRASH, 8_000);
        script.run_for(50);
        assert_eq!(script.execute_command(KEY_SCAN), r#"["0",["{s}:kept"]]"#);
    });
}

#[test]
fn time_of_an_idle_server_follows_a_stop_of_the_monotonic_clocks() {
    run_script(|script| {
        let members = script.get_members();
        let session = script.open_session(members[0]);
        script.run_for(3_000);
        script.inject_fault(&[MANAGERS, members].concat(), FaultKind::Suspend, 5_000);
        script.run_for(8_000);
        script.send_lines(session, "TIME");
        let Reply::Array(time) = script.read_session_reply(session) else { panic!("TIME returned no array") };
        let Reply::Text(seconds) = &time[0] else { panic!("TIME returned {time:?}") };
        let world = &script.simulation.world;
        let expected_seconds = world.clocks[members[0]].read_wall(world.now) / 1_000;
        assert!(
            seconds.parse::<u64>().unwrap().abs_diff(expected_seconds) <= 1,
            "TIME is {seconds}; expected {expected_seconds}"
        );
    });
}
