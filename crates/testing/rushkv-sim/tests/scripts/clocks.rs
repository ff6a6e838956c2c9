//! Expiry while clocks are wrong or commits are late.

use rushkv_check::history::Reply;
use rushkv_sim::driver::{Endpoint, LinkEffect, MILLISECOND, SECOND, START_WALL_TIME};
use rushkv_sim::plan::FaultKind;
use rushkv_types::MAX_CLOCK_SKEW_MS;

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script, use_lease};
use crate::status_advice::fetch_status;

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

/// Repeats `line` while it is refused, for at most 62 s, and returns the reply.
#[track_caller]
fn execute_after_doubt(script: &mut Script, line: &str) -> String {
    let end_time = script.simulation.world.now + 62 * SECOND;
    loop {
        let reply = execute_lines(script, line);
        if reply != "TRYAGAIN" && reply != "TIMEDOUT" {
            return reply;
        }
        assert!(script.simulation.world.now < end_time, "`{line}` is still refused after 62 s");
        script.run_for(100);
    }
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
            assert_eq!(execute_after_doubt(script, "SET {unchecked}:k v PX 3000"), "OK");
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

/// Runs `steps` without and with a lease.
fn run_in_both_lease_modes(steps: impl Fn(&mut Script)) {
    run_script(&steps);
    run_adjusted_script(use_lease, &steps);
}

/// Sets the wall clock of `machine` without the injector, which permits only one wrong clock at a time.
fn set_wall_clock_error(script: &mut Script, machine: Endpoint, error_ms: i64) {
    script.simulation.world.clocks[machine].wall_offset_ms = error_ms;
}

/// Returns the true time at which the key `{s}:k` expires, in milliseconds since the start of the simulation.
fn read_deadline(script: &mut Script) -> i64 {
    let start_time = script.simulation.world.clocks[MANAGERS[0]].read_wall(0) as i64;
    script.execute_command("PEXPIRETIME {s}:k").parse::<i64>().unwrap() - start_time
}

/// Runs `steps` on a cluster whose history is not checked, because the model lacks their commands.
fn run_unchecked_script(steps: impl Fn(&mut Script)) {
    for seed in 1..=4 {
        steps(&mut Script::start_cluster(seed, |_| {}));
        steps(&mut Script::start_cluster(seed, use_lease));
    }
}

/// Requires a TTL that is set now to end no earlier than it should.
#[track_caller]
fn assert_complete_ttl(script: &mut Script) {
    let expected = (script.simulation.world.now / 1_000_000) as i64 + 60_000;
    script.execute_command("SET {s}:k v PX 60000");
    let deadline = read_deadline(script);
    assert!(deadline >= expected - 10, "the deadline is {deadline} ms; expected at least {expected} ms");
}

/// Requires that `{s}:k` is not reported absent while clocks are wrong.
#[track_caller]
fn assert_no_expiry(script: &mut Script) {
    let reply = execute_lines(script, "EXISTS {s}:k");
    assert!(reply == "1" || reply == "TRYAGAIN", "the key expired early: EXISTS is {reply}");
}

/// Like [`assert_no_expiry`], and requires that the key exists once all wall clocks have been corrected.
#[track_caller]
fn assert_key_is_kept(script: &mut Script) {
    assert_no_expiry(script);
    (0..script.simulation.world.machines.len()).for_each(|machine| set_wall_clock_error(script, machine, 0));
    // A server that has only seen the wrong time doubts the correction.
    assert_eq!(execute_after_doubt(script, "EXISTS {s}:k"), "1", "the key expired early");
}

fn get_time_ms(script: &Script) -> u64 {
    script.simulation.world.now / MILLISECOND
}

/// Requires that `key` exists, or that the reply has waited until `deadline_ms` since the start of the simulation.
#[track_caller]
fn assert_no_expiry_before(script: &mut Script, key: &str, deadline_ms: u64) {
    let reply = script.execute_command(&format!("EXISTS {key}"));
    let time_ms = get_time_ms(script);
    assert!(
        reply == "1" || time_ms >= deadline_ms,
        "the key expired at {time_ms} ms; expected {deadline_ms} ms"
    );
}

#[test]
fn idle_primary_with_a_fast_clock_sweeps_no_key_early() {
    run_unchecked_script(|script| {
        let primary = script.get_primary();
        script.execute_command("SET {s}:k v PX 40000");
        for step in 1..=385 {
            set_wall_clock_error(script, primary, step * 8 - 4);
            script.run_for(50);
            set_wall_clock_error(script, primary, step * 8);
            script.run_for(50);
        }
        assert_eq!(script.execute_command("EXISTS {s}:k"), "1", "the key expired early");
    });
}

#[test]
fn idle_primary_with_a_drifting_clock_ends_no_ttl_early_if_its_backups_answer_slowly() {
    for sign in [-1, 1] {
        run_unchecked_script(|script| {
            let members = script.get_members();
            script.execute_command("SET {s}:earlier v PX 40000");
            for step in 1..=760 {
                set_wall_clock_error(script, members[0], sign * step * 4);
                if step == 700 {
                    script.inject_fault(&MANAGERS, FaultKind::Freeze, 10_000);
                    script.impair_link(&members, &members, LinkEffect::DelayMs(150), 10_000);
                }
                script.run_for(50);
            }
            let min_deadline = (script.simulation.world.now / 1_000_000) as i64 + 60_000;
            script.execute_command("SET {s}:k v PX 60000");
            assert_eq!(script.execute_command("EXISTS {s}:earlier"), "1", "the key expired early");
            let deadline = read_deadline(script);
            assert!(
                deadline >= min_deadline,
                "the deadline is {deadline} ms; expected at least {min_deadline} ms"
            );
        });
    }
}

#[test]
fn idle_primary_sweeps_an_expired_key() {
    run_in_both_lease_modes(|script| {
        let primary = script.get_primary();
        script.execute_command("SET {s}:k v PX 60000");
        // By then a checkpoint has stored the key, and the keys of the load are gone.
        script.run_for(59_000);
        let version = script.get_replica(primary).commit_version;
        script.wait_until(|script| script.get_replica(primary).commit_version > version);
    });
}

#[test]
fn two_clocks_that_jump_ahead_expire_no_key() {
    for indexes in [[0, 1], [1, 2]] {
        run_unchecked_script(|script| {
            let members = script.get_members();
            script.execute_command("SET {s}:k v PX 600000");
            move_clocks_ahead(script, &indexes.map(|index| members[index]));
            script.run_load(4_000);
            assert_key_is_kept(script);
            script.run_load(4_000);
            assert_key_is_kept(script);
        });
    }
}

#[test]
fn two_clocks_that_jump_ahead_expire_no_key_of_an_idle_partition() {
    for backup_index in [1, 2] {
        run_unchecked_script(|script| {
            let members = script.get_members();
            script.execute_command("SET {s}:k v PX 600000");
            script.run_for(30_000);
            [0, backup_index].iter().for_each(|&index| set_wall_clock_error(script, members[index], HOUR_MS));
            for _ in 0..4 {
                script.run_for(4_000);
                assert_no_expiry(script);
            }
            assert_key_is_kept(script);
        });
    }
}

#[test]
fn two_clocks_that_jump_ahead_expire_no_key_while_the_third_server_answers_late() {
    run_unchecked_script(|script| {
        let members = script.get_members();
        script.execute_command("SET {s}:k v PX 600000");
        members[..2].iter().for_each(|&member| set_wall_clock_error(script, member, HOUR_MS));
        script.run_load(3_000);
        script.inject_fault(&members[2..], FaultKind::Freeze, 300);
        script.run_load(3_000);
        assert_key_is_kept(script);
    });
}

#[test]
fn two_clocks_that_jump_ahead_expire_no_key_while_the_third_server_is_silent() {
    for seed in 1..=4 {
        let script = &mut Script::start_cluster(seed, |plan| plan.topology.server_count = 3);
        let members = script.get_members();
        script.execute_command("SET {s}:k v PX 600000");
        members[..2].iter().for_each(|&member| set_wall_clock_error(script, member, HOUR_MS));
        script.run_load(3_000);
        script.inject_fault(&members[2..], FaultKind::Freeze, 3_000);
        script.run_load(4_000);
        assert_key_is_kept(script);
    }
}

#[test]
fn two_clocks_that_jump_by_120_ms_shorten_no_ttl() {
    for indexes in [[0, 1], [1, 2]] {
        for error_ms in [-120, -112, 112, 120] {
            run_unchecked_script(|script| {
                let members = script.get_members();
                script.run_load(300);
                let deadline_ms = get_time_ms(script) + 3_000;
                script.execute_command("SET {s}:earlier v PX 3000");
                indexes.iter().for_each(|&index| set_wall_clock_error(script, members[index], error_ms));
                script.run_load(2_970);
                assert_no_expiry_before(script, "{s}:earlier", deadline_ms - 2);
                assert_complete_ttl(script);
            });
        }
    }
}

#[test]
fn primary_whose_wall_clock_runs_at_half_its_rate_shortens_no_ttl() {
    run_unchecked_script(|script| {
        let (primary, start_time) = (script.get_primary(), script.simulation.world.now);
        for _ in 0..300 {
            script.run_for(1);
            let elapsed_ms = ((script.simulation.world.now - start_time) / 1_000_000) as i64;
            set_wall_clock_error(script, primary, -elapsed_ms / 2);
            assert_complete_ttl(script);
        }
    });
}

#[test]
fn backup_whose_clock_jumped_ahead_with_that_of_its_primary_expires_no_key_after_a_failover() {
    for backup_index in [1, 2] {
        run_unchecked_script(|script| {
            let members = script.get_members();
            script.execute_command("SET {s}:k v PX 600000");
            [0, backup_index].iter().for_each(|&index| set_wall_clock_error(script, members[index], HOUR_MS));
            script.run_load(4_000);
            script.inject_fault(&members[..1], CRASH, 20_000);
            script.run_load(4_000);
            assert_key_is_kept(script);
        });
    }
}

fn move_clocks_ahead(script: &mut Script, machines: &[Endpoint]) {
    machines.iter().for_each(|&machine| set_wall_clock_error(script, machine, HOUR_MS));
}

/// Requires a key with a TTL of 600 s to outlive `steps`, which get the members, in a cluster of `server_count` servers.
fn assert_key_survives(server_count: usize, steps: impl Fn(&mut Script, [Endpoint; 3])) {
    for seed in 1..=3 {
        let script = &mut Script::start_cluster(seed, |plan| plan.topology.server_count = server_count);
        script.execute_command("SET {s}:k v PX 600000");
        steps(script, script.get_members());
        script.run_load(4_000);
        assert_key_is_kept(script);
    }
}

#[test]
fn two_clocks_that_jump_ahead_expire_no_key_after_a_restart_of_any_member() {
    for (correct_index, restarted_index) in [(2, 2), (0, 0), (2, 0), (2, 1), (0, 1)] {
        for (server_count, downtime_ms) in [(3, 100), (3, 3_000), (4, 3_000)] {
            assert_key_survives(server_count, |script, members| {
                let mut machines = [MANAGERS, members].concat();
                machines.retain(|&machine| machine != members[correct_index]);
                move_clocks_ahead(script, &machines);
                script.run_load(3_000);
                script.inject_fault(&[members[restarted_index]], CRASH, downtime_ms);
                script.run_load(downtime_ms);
            });
        }
    }
}

#[test]
fn restarted_server_that_becomes_primary_learns_that_the_other_clocks_have_jumped() {
    assert_key_survives(3, |script, members| {
        move_clocks_ahead(script, &[&MANAGERS, &members[..2]].concat());
        script.run_load(3_000);
        script.inject_fault(&members[2..], CRASH, 100);
        script.run_load(4_000);
        for _ in 0..4 {
            if script.get_primary() != members[2] {
                script.inject_fault(&[script.get_primary()], FaultKind::Freeze, 500);
                script.run_load(4_000);
            }
        }
        assert_eq!(script.get_primary(), members[2]);
    });
}

#[test]
fn two_clocks_that_jump_ahead_expire_no_key_if_the_third_server_was_already_silent() {
    // Either the manager's clock or the interval between the jumps shows that they are no suspension.
    for (managers, interval_ms) in [(&[][..], 0), (&MANAGERS, 300)] {
        assert_key_survives(3, |script, members| {
            script.inject_fault(&members[2..], CRASH, 60_000);
            script.run_load(5_000);
            move_clocks_ahead(script, &[managers, &members[..1]].concat());
            script.run_load(interval_ms);
            move_clocks_ahead(script, &members[1..2]);
        });
    }
}

#[test]
fn two_clocks_that_jump_ahead_just_after_a_suspension_expire_no_key() {
    for indexes in [[0, 1], [1, 2]] {
        assert_key_survives(3, |script, members| {
            script.run_load(300);
            script.inject_fault(&MANAGERS, FaultKind::Freeze, 20_000);
            script.inject_fault(&members, FaultKind::Suspend, 8_000);
            script.run_load(8_200);
            move_clocks_ahead(script, &indexes.map(|index| members[index]));
        });
    }
}

#[test]
fn two_clocks_that_drift_ahead_expire_no_key_while_the_manager_confirms_the_third() {
    for indexes in [[0, 1], [1, 2]] {
        assert_key_survives(3, |script, members| {
            let deadline_ms = get_time_ms(script) + 10_000;
            script.execute_command("SET {s}:short v PX 10000");
            for step in 1..=970 {
                indexes.iter().for_each(|&index| set_wall_clock_error(script, members[index], step));
                script.run_load(10);
            }
            assert_no_expiry_before(script, "{s}:short", deadline_ms - MAX_CLOCK_SKEW_MS);
        });
    }
}

#[test]
fn two_clocks_that_start_ahead_expire_no_key_while_the_manager_confirms_the_third() {
    for indexes in [[0, 1], [1, 2]] {
        assert_key_survives(3, |script, members| {
            script.inject_fault(&members, CRASH, 500);
            script.run_for(100);
            move_clocks_ahead(script, &indexes.map(|index| members[index]));
        });
    }
}

#[test]
fn only_running_host_expires_no_key_while_the_manager_contradicts_its_clock() {
    for (seed, has_restart) in [(1, true), (2, true), (1, false), (2, false)] {
        let script = &mut Script::start_cluster(seed, |plan| plan.topology.servers_per_host = 2);
        let mut members = script.get_members();
        members.sort_unstable();
        let deadline_ms = get_time_ms(script) + 10_000;
        script.execute_command("SET {s}:k v PX 10000");
        script.inject_fault(&members[2..], CRASH, if has_restart { 5_000 } else { 11_000 });
        if has_restart {
            script.inject_fault(&members[..2], CRASH, 500);
        }
        for step in 1..=970 {
            let error_ms = if has_restart { HOUR_MS } else { step };
            members[..2].iter().for_each(|&member| set_wall_clock_error(script, member, error_ms));
            script.run_load(10);
        }
        assert_no_expiry_before(script, "{s}:k", deadline_ms - MAX_CLOCK_SKEW_MS);
        script.run_load(500);
        assert_eq!(script.execute_command("EXISTS {s}:k"), "0", "the key expired late");
    }
}

#[test]
fn two_servers_whose_clocks_both_stop_shorten_no_ttl() {
    run_unchecked_script(|script| {
        let members = script.get_members();
        script.run_load(300);
        script.inject_fault(&MANAGERS, FaultKind::Freeze, 20_000);
        script.inject_fault(&members[..2], FaultKind::Suspend, 5_000);
        script.run_for(4_999);
        members[..2].iter().for_each(|&member| set_wall_clock_error(script, member, -5_000));
        for _ in 0..5 {
            assert_complete_ttl(script);
            script.run_load(800);
        }
    });
}

#[test]
fn backup_whose_clock_jumped_ahead_with_that_of_its_primary_reports_no_ttl() {
    assert_key_survives(3, |script, members| {
        let session = script.open_session(members[1]);
        script.execute_in_session(session, "READONLY");
        for machine in [&MANAGERS, &members[..2]].concat() {
            set_wall_clock_error(script, machine, 60_000);
        }
        script.run_load(3_000);
        // The primary refuses the forwarded read too.
        assert_eq!(script.execute_in_session(session, "TTL {s}:k"), "TIMEDOUT");
    });
}

#[test]
fn clocks_of_all_servers_that_jump_ahead_expire_no_key_if_those_of_the_managers_stay() {
    assert_key_survives(3, |script, members| move_clocks_ahead(script, &members));
}

/// The limits of the fault model. In both cases, the readings equal those of a run in which the key must expire.
#[test]
fn key_expires_if_most_clocks_start_ahead_or_all_stay_ahead_for_a_minute() {
    for is_start in [true, false] {
        let script = &mut Script::start_cluster(1, |plan| plan.topology.server_count = 3);
        let members = script.get_members();
        script.execute_command("SET {s}:k v PX 600000");
        if is_start {
            script.inject_fault(&members, CRASH, 500);
            script.run_for(100);
        }
        move_clocks_ahead(script, &[&MANAGERS, &members[..if is_start { 2 } else { 3 }]].concat());
        script.run_for(if is_start { 4_000 } else { 61_000 });
        assert_eq!(script.execute_command("EXISTS {s}:k"), "0");
    }
}

#[test]
#[should_panic(expected = "a short TTL is refused after 10 s")]
fn known_issue_step_of_all_clocks_refuses_short_ttls_for_over_10_s() {
    let script = &mut Script::start_cluster(1, |_| {});
    move_clocks_ahead(script, &[MANAGERS, script.get_members()].concat());
    script.run_load(10_000);
    assert_ne!(
        execute_lines(script, "SET {s}:lock v EX 10"),
        "TRYAGAIN",
        "a short TTL is refused after 10 s"
    );
}

#[test]
fn jump_of_all_clocks_ends_no_ttl_or_request_id_and_fails_only_doubtful_requests() {
    for servers_per_host in [1, 3] {
        let script = &mut Script::start_cluster(1, |plan| {
            (plan.topology.server_count, plan.topology.servers_per_host) = (3, servers_per_host)
        });
        let machines = [MANAGERS, script.get_members()].concat();
        execute_lines(script, "SET {s}:k v EX 600\nSET {s}:far v EX 86400\nRKV.ONCE {s}:n id INCR {s}:n");
        move_clocks_ahead(script, &machines);
        script.run_load(4_000);
        for (line, expected) in [
            ("GET {s}:k", "TRYAGAIN"),
            ("BLPOP {s}:k 0", "TRYAGAIN"),
            (KEY_SCAN, "TRYAGAIN"),
            ("SET {s}:lock v EX 10", "TRYAGAIN"),
            ("GET {s}:far", "v"),
            ("TTL {s}:far", "82796"),
            ("EXPIRE {s}:far 90000", "1"),
            ("RKV.ONCE {s}:n id INCR {s}:n", "1"),
        ] {
            assert_eq!(execute_lines(script, line), expected, "{line}");
        }
        script.run_for(50_000);
        assert_key_is_kept(script);
        assert_eq!(execute_lines(script, "RKV.ONCE {s}:n id INCR {s}:n"), "1");
    }
}

#[test]
fn suspension_of_all_machines_needs_no_operator_and_shows_no_expired_key() {
    for (suspension_ms, doubt_ms) in [(2_000, 2_000), (8 * HOUR_MS as u64, 60_000)] {
        let script = &mut Script::start_cluster(1, |plan| {
            (plan.topology.server_count, plan.topology.servers_per_host) = (3, 3)
        });
        execute_lines(script, "SET {s}:k v PX 1000\nSET {s}:far v EX 86400");
        script.inject_fault(&[MANAGERS, script.get_members()].concat(), FaultKind::Suspend, suspension_ms);
        script.run_for(suspension_ms);
        let end_ms = get_time_ms(script) + doubt_ms + 500;
        assert_eq!(execute_lines(script, "GET {s}:far"), "v");
        while get_time_ms(script) < end_ms {
            let reply = execute_lines(script, "EXISTS {s}:k");
            assert!(reply == "0" || reply == "TRYAGAIN", "the key expired late: EXISTS is {reply}");
            script.run_for(100);
        }
        assert_eq!(execute_lines(script, "EXISTS {s}:k"), "0");
        assert_timely_expiry(script, 700);
    }
}

#[test]
fn blocking_pop_waits_for_a_doubtful_list_and_delays_no_other_write() {
    run_unchecked_script(|script| {
        let machines = [MANAGERS, script.get_members()].concat();
        execute_lines(script, "RPUSH {s}:list a\nEXPIRE {s}:list 600");
        move_clocks_ahead(script, &machines);
        script.run_for(100);
        let session = script.open_session(script.get_primary());
        script.send_lines(session, "BLPOP {s}:list 0");
        script.run_for(500);
        assert_eq!(execute_lines(script, "SET {s}:other v"), "OK");
        machines.iter().for_each(|&machine| set_wall_clock_error(script, machine, 0));
        assert_eq!(script.read_session_reply(session).to_string(), r#"["{s}:list","a"]"#);
    });
}

#[test]
fn wall_clock_that_drifts_during_a_freeze_of_its_server_changes_no_ttl() {
    for error_ms in [2_000, -2_000] {
        run_unchecked_script(|script| {
            let members = script.get_members();
            script.execute_command("SET {s}:old v PX 21500");
            let session = script.open_session(members[0]);
            script.inject_fault(&MANAGERS, FaultKind::Freeze, 20_005);
            // The renewals for this read arrive during the freeze, so their samples are 20 s wide.
            script.impair_link(&members[1..], &members[..1], LinkEffect::Hold, 10);
            script.send_lines(session, "PTTL {s}:old");
            script.run_for(5);
            script.inject_fault(&members[..1], FaultKind::Freeze, 20_000);
            script.run_for(19_000);
            set_wall_clock_error(script, members[0], error_ms);
            script.run_for(1_000);
            let reply = script.read_session_text(session);
            // With a lease, the read is answered before the freeze.
            let is_complete = reply.parse::<i64>().is_ok_and(|ttl_ms| ttl_ms >= 1_400);
            assert!(is_complete || reply == "TRYAGAIN", "PTTL is {reply}; expected at least 1,400");
            assert_eq!(script.execute_command("EXISTS {s}:old"), "1", "the key expired early");
            assert_timely_expiry(script, 3_000);
        });
    }
}

#[test]
fn two_clocks_that_jump_back_shorten_no_ttl() {
    for indexes in [[0, 1], [1, 2]] {
        run_unchecked_script(|script| {
            let members = script.get_members();
            indexes.iter().for_each(|&index| set_wall_clock_error(script, members[index], -HOUR_MS));
            script.run_load(4_000);
            assert_complete_ttl(script);
        });
    }
}

#[test]
fn wall_clock_that_stops_with_the_monotonic_clocks_shortens_no_ttl() {
    // The index of the stopped wall clock, the suspended members, and whether the third member is down.
    let cases: [(usize, &[usize], bool); 5] =
        [(0, &[0], false), (0, &[0, 1, 2], false), (0, &[0], true), (0, &[0, 1], true), (1, &[0, 1], true)];
    for (index, suspended_indexes, has_two_clocks) in cases {
        run_unchecked_script(|script| {
            let members = script.get_members();
            if has_two_clocks {
                script.inject_fault(&members[2..], CRASH, 60_000);
                script.run_load(2_000);
            }
            script.execute_command("SET {s}:other v");
            let machines: Vec<_> = suspended_indexes.iter().map(|&index| members[index]).collect();
            script.inject_fault(&machines, FaultKind::Suspend, 5_000);
            script.inject_fault(&MANAGERS, FaultKind::Freeze, 10_000);
            // The request precedes the frames that show the stop.
            script.impair_link(&members[1..], &members[..1], LinkEffect::Hold, 5_005);
            script.run_for(4_999);
            set_wall_clock_error(script, members[index], -5_000);
            for _ in 0..4 {
                assert_complete_ttl(script);
                script.run_load(800);
            }
        });
    }
}

#[test]
fn one_of_two_clocks_that_jumps_ahead_changes_no_ttl_once_the_manager_has_answered() {
    for index in [0, 1] {
        run_in_both_lease_modes(|script| {
            let members = script.get_members();
            script.inject_fault(&members[2..], CRASH, 6_000);
            script.run_load(2_000);
            script.inject_fault(&[members[index]], FaultKind::ShiftWallClockMs(HOUR_MS), 3_000);
            script.run_load(30);
            assert_timely_expiry(script, 700);
        });
    }
}

/// Sets a TTL of 600 s, moves the wall clock of `machine` 60 s ahead while no manager answers, and requires `read_ttl`
/// to return the remaining milliseconds.
fn assert_reported_ttl(script: &mut Script, machine: Endpoint, read_ttl: impl Fn(&mut Script) -> String) {
    script.execute_command("SET {s}:k v PX 600000");
    script.inject_fault(&MANAGERS, FaultKind::Freeze, 3_000);
    set_wall_clock_error(script, machine, 60_000);
    script.run_load(500);
    let ttl_ms: u64 = read_ttl(script).parse().unwrap();
    assert!((599_000..=599_510).contains(&ttl_ms), "PTTL is {ttl_ms}; expected about 599,500");
}

#[test]
fn backup_whose_compared_clocks_disagree_reports_no_short_ttl() {
    for index in [0, 1] {
        run_unchecked_script(|script| {
            let members = script.get_members();
            let session = script.open_session(members[1]);
            script.execute_in_session(session, "READONLY");
            assert_reported_ttl(script, members[index], |script| {
                match script.execute_in_session(session, "PTTL {s}:k") {
                    reply if reply == "MOVED" => script.execute_command("PTTL {s}:k"),
                    reply => reply,
                }
            });
        });
    }
}

#[test]
fn primary_whose_clock_jumped_ahead_reports_a_ttl_only_after_its_backups_have_answered() {
    run_unchecked_script(|script| {
        let members = script.get_members();
        let session = script.open_session(members[0]);
        script.execute_command("SET {s}:k v PX 600000");
        script.impair_link(&members[1..], &members[..1], LinkEffect::Hold, 20);
        set_wall_clock_error(script, members[0], 60_000);
        script.run_for(6);
        assert_eq!(script.execute_in_session(session, "TTL {s}:k"), "600");
    });
}

/// Sends `lines` and returns the reply to the last one.
fn execute_lines(script: &mut Script, lines: &str) -> String {
    let session = script.open_session(script.get_primary());
    script.send_lines(session, lines);
    lines.lines().fold(String::new(), |_, _| script.read_session_text(session))
}

/// Sets a TTL of 600 s, and leaves two clocks and no manager to compare. That of the member at `index` is 60 s ahead.
/// The readings equal those after a stop of both monotonic clocks and the other wall clock.
fn start_tie(script: &mut Script, index: usize) -> Endpoint {
    let members = script.get_members();
    script.inject_fault(&members[2..], CRASH, 60_000);
    script.run_load(2_000);
    script.execute_command("SET {s}:k v PX 600000");
    script.inject_fault(&MANAGERS, FaultKind::Freeze, 20_000);
    set_wall_clock_error(script, members[index], 60_000);
    script.run_load(500);
    members[index]
}

#[test]
fn request_that_depends_on_a_remaining_ttl_fails_without_effect_during_a_tie() {
    for index in [0, 1] {
        run_unchecked_script(|script| {
            start_tie(script, index);
            for (lines, expected) in [
                ("PTTL {s}:k", "TRYAGAIN"),
                ("TTL {s}:k", "TRYAGAIN"),
                ("EXPIRE {s}:k 570 GT", "TRYAGAIN"),
                ("EXPIRE {s}:k 570 LT", "TRYAGAIN"),
                ("MULTI\nAPPEND {s}:k x\nTTL {s}:k\nEXEC", "TRYAGAIN"),
                (
                    "EVAL redis.call([[APPEND]],KEYS[1],[[x]]);pcall(redis.pcall,[[TTL]],KEYS[1]) 1 {s}:k",
                    "TRYAGAIN",
                ),
                ("RKV.ONCE {s}:k id EVAL return(redis.call([[TTL]],KEYS[1])) 1 {s}:k", "TRYAGAIN"),
                ("RKV.ONCE {s}:k id EVAL return(redis.call([[GET]],KEYS[1])) 1 {s}:k", "v"),
                ("TTL {s}:absent", "-2"),
                ("EXPIRE {s}:k 900 GT", "1"),
                ("PERSIST {s}:k\nTTL {s}:k", "-1"),
            ] {
                assert_eq!(execute_lines(script, lines), expected, "{lines}");
            }
        });
    }
}

#[test]
fn ttl_waits_for_the_end_of_a_short_tie_and_delays_no_other_connection() {
    run_unchecked_script(|script| {
        let primary = start_tie(script, 0);
        let session = script.open_session(primary);
        script.send_lines(session, "TTL {s}:k");
        script.run_for(1_300);
        assert_eq!(execute_lines(script, "EVAL return(redis.call([[GET]],KEYS[1])) 1 {s}:k"), "v");
        set_wall_clock_error(script, primary, 0);
        assert_eq!(script.read_session_text(session), "598");
    });
}

/// Requires `PTTL {s}:k` to be within `tolerance_ms` of the time until the key's deadline.
#[track_caller]
fn assert_exact_ttl(script: &mut Script, tolerance_ms: u64) {
    let reply = execute_lines(script, "PTTL {s}:k");
    let now_ms = (script.simulation.world.now / 1_000_000) as i64;
    let expected = read_deadline(script) - now_ms;
    let is_exact = reply.parse::<i64>().is_ok_and(|ttl_ms| ttl_ms.abs_diff(expected) <= tolerance_ms);
    assert!(is_exact, "PTTL is {reply}; expected {expected}");
}

#[test]
fn ttl_is_reported_with_skew_or_one_wrong_clock_of_three_on_fast_and_slow_links() {
    for errors_ms in [[HOUR_MS, -50, 50], [-HOUR_MS, 0, 0], [50, HOUR_MS, -50], [-50, 50, 50]] {
        for delay_ms in [0, 80] {
            let script = &mut Script::start_cluster(1, |plan| {
                (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (400, 400)
            });
            let members = script.get_members();
            script.execute_command("SET {s}:k v PX 600000");
            script.inject_fault(&MANAGERS, FaultKind::Freeze, 60_000);
            script.impair_link(&members, &members, LinkEffect::DelayMs(delay_ms), 60_000);
            (0..3).for_each(|index| set_wall_clock_error(script, members[index], errors_ms[index]));
            for _ in 0..2 {
                script.run_for(3_000);
                assert_exact_ttl(script, 60 + 2 * delay_ms);
                script.inject_fault(&members, FaultKind::Suspend, 5_000);
                script.run_for(5_000);
                assert_exact_ttl(script, 60 + 2 * delay_ms);
            }
        }
    }
}

#[test]
fn pttl_is_reported_with_a_constant_skew_of_150_ms_in_half_of_the_clocks() {
    run_unchecked_script(|script| {
        script.execute_command("SET {s}:k v PX 600000");
        for machine in [&MANAGERS, &script.get_members()[2..]].concat() {
            set_wall_clock_error(script, machine, -150);
        }
        script.run_load(11_000);
        assert_exact_ttl(script, 400);
    });
}

#[test]
fn tie_reports_only_a_ttl_that_is_far_from_the_doubt_after_a_drift_or_a_jump() {
    for (step_ms, step_count, interval_ms) in
        [(1, 250, 60), (1, 400, 100), (300, 1, 8_000), (2, 200, 20), (1, 600, 60)]
    {
        for index in [0, 1] {
            let script = &mut Script::start_cluster(1, |_| {});
            let members = script.get_members();
            script.inject_fault(&members[2..], CRASH, 90_000);
            script.run_load(2_000);
            script.execute_command("SET {s}:k v PX 600000");
            script.inject_fault(&MANAGERS, FaultKind::Freeze, 90_000);
            for step in 1..=step_count {
                set_wall_clock_error(script, members[index], step * step_ms);
                script.run_load(interval_ms);
            }
            let doubt_ms = step_count * step_ms;
            let ttl_ms: i64 = execute_lines(script, "PTTL {s}:k").parse().unwrap();
            let expected = read_deadline(script) - get_time_ms(script) as i64;
            assert!(
                (expected - doubt_ms - 15..=expected + 15).contains(&ttl_ms),
                "PTTL is {ttl_ms}; expected {expected}"
            );
            let lines = format!(
                "SET {{s}}:near v PXAT {}\nPTTL {{s}}:near",
                START_WALL_TIME + get_time_ms(script) + 6 * doubt_ms as u64 + 1_000
            );
            assert_eq!(
                execute_lines(script, &lines),
                "TIMEDOUT",
                "{step_count} steps of {step_ms} ms, member {index}"
            );
        }
    }
}

#[test]
fn status_is_unhealthy_exactly_while_a_primary_refuses_pttl() {
    run_unchecked_script(|script| {
        let machines = [&MANAGERS, &script.get_members()[2..]].concat();
        script.execute_command("SET {s}:k v PX 600000");
        for (error_ms, has_disagreement) in [(-50, false), (120_000, true), (0, false)] {
            machines.iter().for_each(|&machine| set_wall_clock_error(script, machine, error_ms));
            // The warning must persist, and end, in an idle cluster too.
            if error_ms != 0 {
                script.run_load(4_000);
            }
            script.run_for(6_000);
            let status = fetch_status(script);
            let has_warning = status.warnings.iter().any(|warning| warning.contains("wall clocks"));
            let is_refused = execute_lines(script, "PTTL {s}:k") == "TRYAGAIN";
            assert_eq!([!status.healthy, has_warning, is_refused], [has_disagreement; 3], "{error_ms} ms");
        }
    });
}

/// Stops one server for `downtime_ms`, steps all clocks ahead by 2 s one after another, and requires a TTL 11 s later.
fn assert_ttl_after_consecutive_steps(downtime_ms: u64) {
    run_unchecked_script(|script| {
        let members = script.get_members();
        script.execute_command("SET {s}:k v PX 600000");
        script.inject_fault(&members[2..], CRASH, downtime_ms);
        for machine in [members, MANAGERS].concat() {
            script.run_load(1_000);
            set_wall_clock_error(script, machine, 2_000);
        }
        script.run_load(11_000);
        assert_exact_ttl(script, 60);
    });
}

#[test]
fn ttl_is_reported_after_consecutive_steps_of_all_clocks_whether_a_failed_server_returns_or_not() {
    [10_000, 60_000].into_iter().for_each(assert_ttl_after_consecutive_steps);
}

#[test]
fn idle_primary_reports_a_ttl_without_its_backups_only_if_the_manager_agrees_with_its_clock() {
    for (drift_ms, freeze_ms) in [(-4, 300), (0, 10_000)] {
        run_unchecked_script(|script| {
            let members = script.get_members();
            script.execute_command("SET {s}:k v PX 600000");
            for step in 1..=600 {
                set_wall_clock_error(script, members[0], step * drift_ms);
                script.run_for(50);
            }
            script.inject_fault(&members[1..], FaultKind::Freeze, freeze_ms);
            assert_exact_ttl(script, 400);
        });
    }
}

#[test]
fn ttl_is_reported_after_a_suspension_of_two_servers_with_skew() {
    run_unchecked_script(|script| {
        let members = script.get_members();
        set_wall_clock_error(script, members[0], -50);
        set_wall_clock_error(script, members[1], 50);
        script.execute_command("SET {s}:k v PX 600000");
        script.inject_fault(&members[2..], CRASH, 60_000);
        for _ in 0..2 {
            script.run_load(300);
            script.inject_fault(&[&MANAGERS, &members[..2]].concat(), FaultKind::Suspend, 8_000);
            script.run_for(8_000);
            assert_exact_ttl(script, 60);
        }
    });
}

#[test]
fn primary_whose_wall_clock_stands_still_serves_writes() {
    run_in_both_lease_modes(|script| {
        let members = script.get_members();
        script.impair_link(&members, &members, LinkEffect::DelayMs(5), 12_000);
        script.run_load(500);
        script.inject_fault(&members[..1], FaultKind::StopWallClock, 11_000);
        script.run_for(200);
        let write = script.submit_command("SET {s}:k v PX 2000");
        let duration_ms = script.wait_until(|script| script.is_finished(write));
        assert!(duration_ms < 1_000, "the write took {duration_ms} ms; expected less than 1,000 ms");
        for expected in ["1", "0"] {
            script.run_for(1_500);
            assert_eq!(script.execute_command("EXISTS {s}:k"), expected);
        }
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
fn key_scan_omits_a_hash_whose_last_field_has_expired() {
    run_script(|script| {
        script.execute_command("HSET {s}:kept lasting v");
        script.execute_command("HSETEX {s}:kept PX 5 FIELDS 1 f v");
        script.execute_command("HSETEX {s}:expired PX 5 FIELDS 1 f v");
        script.run_for(10);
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
        // The stop is doubted for its length, which ends between the two readings.
        for duration_ms in [8_000, 2_500] {
            script.run_for(duration_ms);
            script.send_lines(session, "TIME");
            let Reply::Array(time) = script.read_session_reply(session) else {
                panic!("TIME returned no array")
            };
            let Reply::Text(seconds) = &time[0] else { panic!("TIME returned {time:?}") };
            let world = &script.simulation.world;
            let expected_seconds = world.clocks[members[0]].read_wall(world.now) / 1_000;
            assert!(
                seconds.parse::<u64>().unwrap().abs_diff(expected_seconds) <= 1,
                "TIME is {seconds}; expected {expected_seconds}"
            );
        }
    });
}

#[test]
fn timestamp_ignores_a_backup_whose_clock_is_ahead() {
    for down_count in [0, 1] {
        run_script(|script| {
            let members = script.get_members();
            script.inject_fault(&members[3 - down_count..], CRASH, 60_000);
            script.run_load(3_000);
            let session = script.open_session(script.get_primary());
            script.inject_fault(&members[1..2], FaultKind::ShiftWallClockMs(HOUR_MS), 2_000);
            for _ in 0..100 {
                let reply =
                    script.execute_in_session(session, "EVAL return(redis.call([[TIME]])[1]) 1 {s}:k");
                let world = &script.simulation.world;
                let expected_seconds = world.clocks[members[0]].read_wall(world.now) / 1_000;
                assert!(
                    reply.parse().is_ok_and(|seconds| expected_seconds.abs_diff(seconds) <= 1),
                    "TIME is {reply}; expected {expected_seconds}"
                );
                script.run_for(10);
            }
        });
    }
}

/// Suspends all nodes for 5 s. The wall clock of the only backup is then 5 s behind for another 500 ms.
fn stop_wall_clock_of_only_backup(script: &mut Script) {
    let members = script.get_members();
    script.inject_fault(&members[2..], CRASH, 60_000);
    script.run_load(2_000);
    script.inject_fault(&[&MANAGERS, &members[..2]].concat(), FaultKind::Suspend, 5_000);
    script.run_for(4_999);
    script.inject_fault(&members[1..2], FaultKind::ShiftWallClockMs(-5_000), 1_500);
    script.run_for(1_000);
}

#[test]
fn long_ttl_lasts_if_the_wall_clock_of_the_only_backup_stops_in_a_suspension() {
    run_script(|script| {
        stop_wall_clock_of_only_backup(script);
        let session = script.open_session(script.get_primary());
        assert_eq!(script.execute_in_session(session, "SET {s}:lock owner EX 60"), "OK");
        script.run_for(20_000);
        let ttl_ms: u64 = script.execute_in_session(session, "PTTL {s}:lock").parse().unwrap();
        assert!((39_500..=40_100).contains(&ttl_ms), "PTTL is {ttl_ms}; expected 40,000");
    });
}

#[test]
fn ttl_is_refused_or_lasts_if_the_wall_clock_of_the_only_backup_stops_in_a_suspension() {
    run_script(|script| {
        stop_wall_clock_of_only_backup(script);
        let session = script.open_session(script.get_primary());
        let reply = script.execute_in_session(session, "SET {s}:lock owner EX 6");
        script.run_for(if reply == "OK" { 5_000 } else { 10_000 });
        assert!(reply == "OK" || reply == "TIMEDOUT", "SET returned {reply}");
        assert_eq!(script.execute_command("EXISTS {s}:lock"), if reply == "OK" { "1" } else { "0" });
    });
}
