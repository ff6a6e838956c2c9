//! Retries of the native client.

use rushkv_sim::driver::LinkEffect;
use rushkv_sim::plan::{FaultKind, Plan};

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script};

#[test]
fn write_whose_reply_is_lost_in_a_failover_is_applied_once() {
    run_script(|script| {
        let primary = script.get_primary();
        let version = script.get_replica(primary).commit_version;
        script.impair_link(&[primary], &[script.get_auditor()], LinkEffect::Drop, 1_000);
        let write = script.submit_command("INCR {s}:n");
        script.wait_until(|script| script.get_replica(primary).commit_version > version);
        script.assert_throughout(20, |script| !script.is_finished(write));
        script.inject_fault(&[primary], CRASH, 1_000);
        assert_eq!(script.wait_for_reply(write), "1");
        assert_eq!(script.execute_command("GET {s}:n"), "1");
    });
}

#[test]
fn client_leaves_a_primary_that_only_stays_silent() {
    run_script(|script| {
        let primary = script.get_primary();
        script.inject_fault(&[primary], FaultKind::Freeze, 15_000);
        script.check_service();
        assert_ne!(script.get_primary(), primary);
    });
}

#[test]
fn native_writes_succeed_while_partition_time_is_an_hour_ahead() {
    // The keys of the load would expire early, so this script ends without the history check.
    let mut script = Script::start_cluster(1, |_| {});
    let shift_clocks = |script: &mut Script, shift_ms: i64| {
        for machine in script.get_members() {
            script.simulation.world.clocks[machine].wall_offset_ms += shift_ms;
        }
        script.run_for(15_000);
    };
    shift_clocks(&mut script, 3_600_000);
    assert_eq!(script.execute_command("INCR {s}:n"), "1");
    shift_clocks(&mut script, -3_600_000);
    script.inject_fault(&script.get_members(), CRASH, 12_000);
    script.run_for(13_000);
    assert_eq!(script.execute_command("INCR {s}:n"), "2");
}

#[test]
fn new_request_does_not_wait_for_all_held_requests() {
    let slow_down =
        |plan: &mut Plan| (plan.tuning.max_requests_per_turn, plan.hardware.event_cost_ns) = (2, 50_000);
    run_adjusted_script(slow_down, |script| {
        let [primary, first, second] = script.get_members();
        script.execute_command("SET {s}:a 1");
        script.inject_fault(&[first, second], FaultKind::Freeze, 800);
        // The managers would confirm the reads.
        script.cut_link(&MANAGERS, &[primary], 1_000);
        script.wait_until(|script| !script.is_serving_primary(primary));
        let held_reads: Vec<_> = (0..400).map(|_| script.submit_command("GET {s}:a")).collect();
        script.wait_for_reply(held_reads[0]);
        script.wait_until(|script| script.is_serving_primary(primary));
        script.execute_command("GET {s}:a");
        assert!(!script.is_finished(held_reads[399]));
        script.wait_for_reply(held_reads[399]);
    });
}
