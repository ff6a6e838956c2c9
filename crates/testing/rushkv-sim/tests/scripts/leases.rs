//! Reads on a primary that is being replaced.

use rushkv_replication::ReplicaRole;
use rushkv_sim::driver::LinkEffect;
use rushkv_sim::plan::FaultKind;

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script, use_lease, use_long_lease};

#[test]
fn lease_ends_while_the_primary_is_frozen() {
    run_adjusted_script(use_lease, |script| {
        let [primary, successor, _] = script.get_members();
        script.set_load_enabled(true);
        script.inject_fault(&[primary], FaultKind::Freeze, 1_000);
        let lease_ms = script.wait_until(|script| !script.has_lease(primary));
        let fence_ms = lease_ms + script.wait_until(|script| script.get_replica(successor).is_reconciled);
        assert!(
            lease_ms <= 40 && (lease_ms * 11 / 9..=60).contains(&fence_ms),
            "lease {lease_ms} ms, fence {fence_ms} ms"
        );
        script.execute_command("SET {s}:a 1");
        assert!(script.has_lease(successor));
        assert_eq!(script.get_replica(primary).role, ReplicaRole::Primary);
    });
}

#[test]
fn read_is_answered_after_a_freeze_only_if_it_arrived_during_the_lease() {
    for (skip_count, is_answered) in [(0, false), (1, true)] {
        run_adjusted_script(use_lease, |script| {
            let primary = script.get_primary();
            script.execute_command("SET {s}:a old");
            script.run_for(10);
            let read_count = script.get_replica(primary).read_count;
            // The first reading of the turn is the arrival time of the request.
            let freeze = FaultKind::FreezeAtClockRead {
                skip_count,
                requires_client_data: true,
                is_after_reading: false,
            };
            script.inject_fault(&[primary], freeze, 1_000);
            script.submit_command("GET {s}:a");
            script.wait_until(|script| script.get_primary() != primary);
            script.execute_command("SET {s}:a new");
            script.run_for(1_100);
            assert_eq!(script.get_replica(primary).read_count, read_count + u64::from(is_answered));
        });
    }
}

#[test]
fn lease_of_length_zero_confirms_every_read_with_the_backups() {
    run_script(|script| {
        let [primary, _, backup] = script.get_members();
        script.execute_command("SET {s}:a 1");
        script.impair_link(&[&MANAGERS[..], &[backup]].concat(), &[primary], LinkEffect::Hold, 15);
        let read = script.submit_command("GET {s}:a");
        script.assert_throughout(14, |script| !script.is_finished(read) && !script.has_lease(primary));
        assert_eq!(script.wait_for_reply(read), "1");
    });
}

#[test]
fn step_of_the_wall_clock_ends_the_lease() {
    run_adjusted_script(use_long_lease, |script| {
        let [primary, backups @ ..] = script.get_members();
        script.execute_command("SET {s}:a 1");
        script.impair_link(&[&MANAGERS[..], &backups].concat(), &[primary], LinkEffect::Hold, 15);
        // The server cannot tell this from a pause during which its monotonic clock has stopped.
        script.inject_fault(&[primary], FaultKind::ShiftWallClockMs(50), 100);
        let read = script.submit_command("GET {s}:a");
        script.assert_throughout(14, |script| !script.is_finished(read));
        assert!(script.count_probe("replication_leases_dropped") > 0);
        assert_eq!(script.wait_for_reply(read), "1");
    });
}

#[test]
fn new_primary_reads_nothing_until_its_tail_has_committed() {
    run_script(|script| {
        let [primary, successor, other] = script.get_members();
        script.execute_command("SET {s}:a acknowledged");
        script.inject_fault(&[primary], CRASH, 2_000);
        script.impair_link(&[other], &[successor], LinkEffect::Hold, 300);
        let read = script.submit_command("GET {s}:a");
        script.wait_until(|script| script.get_replica(successor).role == ReplicaRole::Primary);
        let status = script.get_replica(successor);
        assert!(status.commit_version + 1 < status.last_entry.version, "{status:?}");
        script.assert_throughout(50, |script| !script.is_finished(read));
        assert_eq!(script.wait_for_reply(read), "acknowledged");
    });
}

#[test]
fn handover_ends_the_lease_before_the_successor_serves_and_waits_for_no_expiry() {
    run_adjusted_script(use_long_lease, |script| {
        let [primary, successor, _] = script.get_members();
        script.set_load_enabled(true);
        // The primary learns of the handover only from its successor.
        script.impair_link(&MANAGERS, &[primary], LinkEffect::Hold, 100);
        script.inject_fault(&[primary], FaultKind::Shutdown, 2_000);
        script.wait_for_probe("replication_handover_proposed");
        assert!(script.wait_until(|script| script.get_replica(successor).is_reconciled) <= 30);
        assert_ne!(script.get_replica(primary).role, ReplicaRole::Primary);
    });
}

#[test]
fn only_the_granting_backup_renews_its_lease() {
    run_adjusted_script(use_lease, |script| {
        let [primary, silent, _] = script.get_members();
        script.inject_fault(&[silent], FaultKind::Freeze, 800);
        // The primary still exchanges frames with its other backup and hears the manager, but cannot evict.
        script.impair_link(&[primary], &MANAGERS, LinkEffect::Drop, 800);
        script.run_for(150);
        script.assert_throughout(600, |script| !script.is_serving());
    });
}

#[test]
fn partition_serves_without_managers_and_no_proposal_outlives_its_cause() {
    run_script(|script| {
        let (primary, epoch) = (script.get_primary(), script.get_configuration().epoch);
        script.inject_fault(&MANAGERS, CRASH, 12_000);
        script.set_load_enabled(true);
        script.assert_throughout(8_000, |script| script.is_serving_primary(primary));
        script.inject_fault(&[primary], FaultKind::Freeze, 1_000);
        script.run_for(1_100);
        script.assert_throughout(6_000, |script| script.is_serving_primary(primary));
        assert_eq!(script.get_configuration().epoch, epoch);
    });
}

#[test]
fn read_ignores_an_uncommitted_write_and_a_failed_condition_waits_for_it() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        script.inject_fault(&[first, second], FaultKind::StallDisk, 100);
        script.submit_command("SET {s}:a pending");
        script.run_for(5);
        let status = script.get_replica(primary);
        assert!(status.commit_version < status.durable_version);
        let condition = script.submit_command("SET {s}:a other NX");
        assert_eq!(script.execute_command("GET {s}:a"), "null");
        script.assert_throughout(50, |script| !script.is_finished(condition));
        assert_eq!(script.wait_for_reply(condition), "null");
    });
}

#[test]
fn primary_that_sends_frames_but_cannot_serve_is_replaced() {
    let stall_disk =
        |script: &mut Script| script.inject_fault(&[script.get_primary()], FaultKind::StallDisk, 15_000);
    let drop_inbound_frames = |script: &mut Script| {
        let [primary, first, second] = script.get_members();
        script.impair_link(&[first, second], &[primary], LinkEffect::Drop, 15_000);
    };
    for inject_fault in [stall_disk, drop_inbound_frames] {
        run_script(|script| {
            let primary = script.get_primary();
            inject_fault(script);
            script.check_service();
            assert_ne!(script.get_primary(), primary);
        });
    }
}

#[test]
fn write_does_not_wait_for_a_periodic_probe() {
    for failure_timeout_ms in [120, 500] {
        let mut script = Script::start_cluster(1, |plan| {
            plan.topology.partition_count = 3;
            plan.tuning.min_failure_timeout_ms = failure_timeout_ms;
            plan.tuning.max_failure_timeout_ms = failure_timeout_ms;
        });
        for index in 0..300 {
            script.run_for(index % 60);
            let write = script.submit_command(&format!("SET {{{index}}}:probe 1"));
            let latency_ms = script.wait_until(|script| script.is_finished(write));
            assert_eq!(script.wait_for_reply(write), "OK");
            assert!(
                latency_ms < 15,
                "a write waited for a probe: {latency_ms} ms with failure_timeout_ms={failure_timeout_ms}"
            );
        }
    }
}
