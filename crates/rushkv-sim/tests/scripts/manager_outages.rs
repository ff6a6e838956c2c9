//! Changes that are in flight when all managers fail.

use rushkv_manager::admin::AdminRequest;
use rushkv_replication::ReplicaRole;
use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::FaultKind;
use rushkv_types::StoreState;

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script};

const OUTAGE_MS: u64 = 5_000;

/// Runs `steps` under load, from the moment at which the primary proposes a role swap.
fn run_swap_script(steps: impl Fn(&mut Script)) {
    run_adjusted_script(
        |plan| plan.topology.server_count = 4,
        |script| {
            script.set_load_enabled(true);
            script.inject_fault(&[script.get_primary()], FaultKind::Drain, 3 * OUTAGE_MS);
            script.wait_for_probe("replication_role_swap_proposed");
            steps(script);
        },
    );
}

/// Requires `primary` to serve within `timeout_ms`, and then without a pause or an error for 3 s.
#[track_caller]
fn assert_service_resumes(script: &mut Script, primary: Endpoint, timeout_ms: u64) {
    let pause_ms = script.wait_until(|script| script.has_lease(primary));
    assert!(pause_ms <= timeout_ms, "the partition paused for {pause_ms} ms; expected at most {timeout_ms}");
    script.assert_throughout(3_000, |script| script.has_lease(primary));
    assert_eq!(script.execute_command("SET {s}:a 1"), "OK");
    assert_no_failed_request(script);
}

#[track_caller]
fn assert_no_failed_request(script: &Script) {
    for name in ["server_hold_timeout", "server_write_timeout", "server_orphan_unknown"] {
        assert_eq!(script.count_probe(name), 0, "{name}");
    }
}

/// Returns the primary and its successor once a handover is withdrawn. The proposal reaches the managers 1 s after the
/// start, and the primary does not hear them for 3 s.
fn withdraw_handover(script: &mut Script) -> (Endpoint, Endpoint) {
    let [primary, successor, _] = script.get_members();
    script.set_load_enabled(true);
    script.impair_link(&[primary], &MANAGERS, LinkEffect::Hold, 1_000);
    script.inject_fault(&[primary], FaultKind::StallDisk, 100);
    script.wait_for_probe("replication_handover_proposed");
    script.impair_link(&MANAGERS, &[primary], LinkEffect::Drop, 3_000);
    script.wait_until(|script| script.has_lease(primary));
    (primary, successor)
}

#[test]
fn primary_resumes_if_the_managers_fail_during_a_role_swap() {
    run_swap_script(|script| {
        let primary = script.get_primary();
        script.inject_fault(&MANAGERS, CRASH, OUTAGE_MS);
        assert!(!script.is_serving());
        assert_service_resumes(script, primary, 120);
        script.wait_until(|script| script.get_primary() != primary && script.is_serving());
        script.run_for(1_000);
        assert_no_failed_request(script);
    });
}

#[test]
fn role_swap_completes_if_the_managers_have_told_only_one_member() {
    for informed_index in 0..3 {
        run_swap_script(|script| {
            let members = script.list_members();
            let servers = script.simulation.cluster.get_servers();
            let others: Vec<_> = servers.filter(|&server| server != members[informed_index]).collect();
            script.impair_link(&MANAGERS, &others, LinkEffect::Drop, OUTAGE_MS);
            let epoch = script.get_replica(members[0]).epoch;
            script.wait_until(|script| script.get_replica(members[informed_index]).epoch > epoch);
            script.inject_fault(&MANAGERS, CRASH, OUTAGE_MS);
            assert_ne!(script.get_primary(), members[0]);
            assert_service_resumes(script, script.get_primary(), 400);
        });
    }
}

#[test]
fn primary_resumes_if_the_managers_fail_during_a_handover() {
    run_script(|script| {
        let primary = script.get_primary();
        script.set_load_enabled(true);
        script.inject_fault(&[primary], FaultKind::StallDisk, 300);
        script.wait_for_probe("replication_handover_proposed");
        script.inject_fault(&MANAGERS, CRASH, OUTAGE_MS);
        assert_service_resumes(script, primary, 300);
    });
}

#[test]
fn primary_resumes_if_the_managers_fail_during_a_failover() {
    run_script(|script| {
        let primary = script.get_primary();
        script.set_load_enabled(true);
        script.inject_fault(&[primary], FaultKind::Freeze, 400);
        script.wait_for_probe("replication_failover_proposed");
        script.inject_fault(&MANAGERS, CRASH, OUTAGE_MS);
        assert_service_resumes(script, primary, 260);
    });
}

#[test]
fn primary_keeps_serving_if_the_managers_fail_during_an_eviction_or_an_admission() {
    for probe in ["replication_eviction_proposed", "replication_admission_proposed"] {
        run_script(|script| {
            let [primary, _, backup] = script.get_members();
            script.set_load_enabled(true);
            script.inject_fault(&[backup], FaultKind::Freeze, 100);
            script.wait_for_probe(probe);
            script.inject_fault(&MANAGERS, CRASH, OUTAGE_MS);
            assert_service_resumes(script, primary, 0);
        });
    }
}

#[test]
fn successor_waits_for_the_lease_of_a_primary_that_has_withdrawn() {
    for is_revocation_lost in [false, true] {
        run_script(|script| {
            let backups = script.list_members().split_off(1);
            let (primary, successor) = withdraw_handover(script);
            script.wait_until(|script| script.get_primary() == successor);
            if is_revocation_lost {
                script.impair_link(&backups, &[primary], LinkEffect::Drop, 1_000);
            }
            script.wait_until(|script| script.get_replica(successor).role == ReplicaRole::Primary);
            assert!(script.has_lease(primary) || !is_revocation_lost);
            let fence_ms = script.wait_until(|script| script.has_lease(successor));
            assert!((170..=210).contains(&fence_ms), "the fence lasted {fence_ms} ms");
            assert_eq!(script.get_replica(primary).role, ReplicaRole::Primary);
        });
    }
}

#[test]
fn acknowledgement_of_the_former_primary_ends_the_fence() {
    run_script(|script| {
        let (_, successor) = withdraw_handover(script);
        script.simulation.world.network.rules.retain(|rule| rule.effect != LinkEffect::Drop);
        script.wait_until(|script| script.get_primary() == successor);
        assert!(script.wait_until(|script| script.has_lease(successor)) <= 10);
        assert_eq!(script.count_probe("replication_former_primary_fenced"), 2);
        script.run_for(1_000);
        assert_no_failed_request(script);
    });
}

#[test]
fn primary_resumes_only_when_every_backup_has_confirmed_the_withdrawal() {
    run_script(|script| {
        let [primary, proposer, other] = script.get_members();
        script.cut_link(&[primary], &MANAGERS, OUTAGE_MS);
        script.cut_link(&[primary], &[proposer], 400);
        let elapsed_ms = script.wait_for_probe("replication_failover_proposed");
        script.inject_fault(&MANAGERS, CRASH, OUTAGE_MS);
        script.run_for(400 - elapsed_ms);
        // The lease from `other` lasts, but `other` could later take over without a fence.
        script.impair_link(&[primary], &[other], LinkEffect::Drop, 110);
        script.wait_for_probe("replication_failover_withdrawn");
        script.assert_throughout(30, |script| !script.has_lease(primary));
        assert_service_resumes(script, primary, 120);
    });
}

#[test]
fn fenced_primary_admits_no_learner() {
    run_script(|script| {
        let [primary, successor, learner] = script.get_members();
        script.evict_backup(learner, 500);
        script.cut_link(&[primary], &MANAGERS, OUTAGE_MS);
        script.cut_link(&[primary], &[learner], OUTAGE_MS);
        script.cut_link(&[primary], &[successor], 300);
        script.wait_for_probe("replication_failover_proposed");
        script.inject_fault(&MANAGERS, FaultKind::StallDisk, 190);
        script.wait_for_probe("replication_former_primary_fenced");
        assert_eq!(script.get_primary(), successor);
        let delay_ms = script.wait_for_probe("replication_admission_proposed");
        assert!(delay_ms >= 170, "the admission was proposed {delay_ms} ms into the fence");
    });
}

#[test]
fn partition_serves_again_if_a_backup_of_an_earlier_build_ignores_the_withdrawal() {
    const WITHDRAWAL_TAG: u8 = 12;
    for (fault, proposal_probe, withdrawal_probe) in [
        (FaultKind::StallDisk, "replication_handover_proposed", "replication_resignation_withdrawn"),
        (FaultKind::Freeze, "replication_failover_proposed", "replication_failover_withdrawn"),
    ] {
        run_script(|script| {
            let ([primary, _, old_backup], configuration) =
                (script.get_members(), script.get_configuration());
            let withdrawal =
                [0, configuration.primary_epoch as u8, WITHDRAWAL_TAG, configuration.epoch as u8];
            // An earlier build discards a frame from its first unknown message on.
            script.simulation.world.network.frame_filter = Some(Box::new(move |destination, frame| {
                let offset = frame.windows(withdrawal.len()).position(|bytes| bytes == withdrawal);
                frame.truncate(offset.filter(|_| destination == old_backup).unwrap_or(frame.len()));
            }));
            script.set_load_enabled(true);
            script.inject_fault(&[primary], fault.clone(), 300);
            script.wait_for_probe(proposal_probe);
            script.cut_link(&script.list_members(), &MANAGERS, 600);
            script.wait_for_probe(withdrawal_probe);
            script.assert_throughout(200, |script| !script.is_serving());
            let pause_ms = script.wait_until(Script::is_serving);
            assert!(pause_ms <= 1_000, "the partition paused for {pause_ms} ms more; expected at most 1000");
        });
    }
}

#[test]
fn failover_is_withdrawn_twice_in_one_epoch() {
    run_script(|script| {
        let ([primary, proposer, _], epoch) = (script.get_members(), script.get_configuration().epoch);
        script.cut_link(&[primary], &MANAGERS, 1_500);
        for _ in 0..2 {
            script.impair_link(&[primary], &[proposer], LinkEffect::Drop, 300);
            script.wait_for_probe("replication_failover_proposed");
            script.cut_link(&[proposer], &MANAGERS, 200);
            script.wait_for_probe("replication_failover_withdrawn");
            assert!(script.wait_until(|script| script.has_lease(primary)) <= 30);
        }
        assert_eq!(script.get_configuration().epoch, epoch);
    });
}

#[test]
fn fence_passes_to_a_backup_that_takes_over_from_the_successor() {
    run_adjusted_script(
        |plan| plan.topology.server_count = 4,
        |script| {
            let [_, _, backup] = script.get_members();
            let (primary, successor) = withdraw_handover(script);
            script.wait_until(|script| script.get_primary() == successor);
            script.impair_link(&[successor, backup], &[primary], LinkEffect::Drop, 1_000);
            script.inject_fault(&[successor], FaultKind::Shutdown, 100);
            script.wait_until(|script| script.get_replica(backup).role == ReplicaRole::Primary);
            assert!(script.has_lease(primary));
            let commit_version = script.get_replica(backup).commit_version;
            script
                .assert_throughout(150, |script| script.get_replica(backup).commit_version == commit_version);
        },
    );
}

#[test]
fn drain_that_is_interrupted_without_managers_never_takes_effect() {
    run_adjusted_script(
        |plan| plan.topology.server_count = 4,
        |script| {
            let gateway = script.get_primary();
            script.inject_fault(&MANAGERS, CRASH, 500);
            let (_, scope) = script.simulation.get_injector();
            let request =
                AdminRequest::Drain { server: scope.world.machines[gateway].client_address.clone() };
            let ticket = scope.operator.send_request(scope.world, gateway, &request);
            script.run_for(100);
            let (_, scope) = script.simulation.get_injector();
            assert!(scope.operator.take_result(scope.world, ticket).is_err());
            script.assert_throughout(5_000, |script| {
                script.simulation.cluster.map.stores.values().all(|record| record.state == StoreState::Active)
            });
        },
    );
}
