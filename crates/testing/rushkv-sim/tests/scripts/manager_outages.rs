//! Changes that are in flight when all managers fail.

use rushkv_manager::admin::AdminRequest;

use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::{FaultKind, Plan};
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
    let pause_ms = script.wait_until(|script| script.is_serving_primary(primary));
    assert!(pause_ms <= timeout_ms, "the partition paused for {pause_ms} ms; expected at most {timeout_ms}");
    script.assert_throughout(3_000, |script| script.is_serving_primary(primary));
    assert_eq!(script.execute_command("SET {s}:a 1"), "OK");
    assert_no_failed_request(script);
}

#[track_caller]
fn assert_no_failed_request(script: &Script) {
    for name in ["server_hold_timeout", "server_write_timeout", "server_orphan_unknown"] {
        assert_eq!(script.count_probe(name), 0, "{name}");
    }
}

#[test]
fn primary_resumes_if_the_managers_fail_during_a_role_swap() {
    run_swap_script(|script| {
        let primary = script.get_primary();
        script.inject_fault(&MANAGERS, CRASH, OUTAGE_MS);
        let write = script.submit_command("SET {s}:a 0");
        assert!(script.wait_until(|script| script.is_finished(write)) <= 60);
        assert_service_resumes(script, primary, 0);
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
        let elapsed_ms = script.wait_for_probe("replication_failover_proposed");
        script.inject_fault(&MANAGERS, CRASH, OUTAGE_MS);
        // A hedge can cause the proposal before the lease of the frozen primary has ended.
        let elapsed_ms = elapsed_ms + script.wait_until(|script| !script.is_serving_primary(primary));
        assert_service_resumes(script, primary, 400 - elapsed_ms + 5);
    });
}

#[test]
fn primary_keeps_serving_if_the_managers_fail_during_an_eviction_or_an_admission() {
    // Without managers, reads need the frozen backup as soon as its lease has ended.
    let outlast_freeze = |plan: &mut Plan| plan.tuning.lease_period_ms = 150;
    for probe in ["replication_eviction_proposed", "replication_admission_proposed"] {
        run_adjusted_script(outlast_freeze, |script| {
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
fn learner_that_catches_up_and_fails_without_managers_stops_no_request() {
    run_script(|script| {
        let [primary, _, learner] = script.get_members();
        script.evict_backup(learner, 1_500);
        script.inject_fault(&MANAGERS, CRASH, 3 * OUTAGE_MS);
        script.run_load(2_500);
        script.inject_fault(&[learner], CRASH, 3 * OUTAGE_MS);
        let session = script.open_session(primary);
        assert_eq!(script.execute_in_session(session, "SET {learner} 1"), "OK");
        assert_eq!(script.execute_in_session(session, "GET {learner}"), "1");
    });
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

#[test]
#[should_panic(expected = "the write waits for the managers")]
fn known_issue_restart_of_a_member_without_managers_stops_writes() {
    let mut script = Script::start_cluster(1, |_| {});
    script.inject_fault(&MANAGERS, CRASH, 30_000);
    script.inject_fault(&[script.get_members()[1]], CRASH, 100);
    script.run_for(1_000);
    let write = script.submit_command("SET {s}:a 1");
    script.run_for(10_000);
    assert!(script.is_finished(write), "the write waits for the managers");
}

#[test]
#[should_panic(expected = "the write has waited for 10 s")]
fn known_issue_learner_that_is_proposed_as_the_managers_fail_is_needed_for_writes() {
    run_script(|script| {
        let [_, _, learner] = script.get_members();
        script.evict_backup(learner, 500);
        script.wait_for_probe("replication_admission_proposed");
        script.inject_fault(&MANAGERS, CRASH, 3 * OUTAGE_MS);
        script.inject_fault(&[learner], CRASH, 3 * OUTAGE_MS);
        let write = script.submit_command("SET {s}:a 1");
        script.run_for(10_000);
        assert!(script.is_finished(write), "the write has waited for 10 s");
    });
}
