//! Evictions, admissions, and proposals whose outcome is unknown.

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::{DataLoss, FaultKind};
use rushkv_types::StoreState;

use crate::harness::{CRASH, MANAGERS, POWER_LOSS, Script, run_adjusted_script, run_script, use_lease};

/// Evicts a backup, and returns it once its readmission is proposed. The proposal arrives after `hold_ms`.
fn hold_admission(script: &mut Script, hold_ms: u64) -> Endpoint {
    let [primary, _, learner] = script.get_members();
    script.evict_backup(learner, 100);
    script.impair_link(&[primary], &MANAGERS, LinkEffect::Hold, hold_ms);
    script.wait_for_probe("replication_admission_proposed");
    learner
}

#[test]
fn commit_waits_until_the_eviction_is_recorded_and_no_longer() {
    run_script(|script| {
        let [primary, _, backup] = script.get_members();
        script.impair_link(&MANAGERS, &script.list_members(), LinkEffect::Hold, 500);
        script.inject_fault(&[backup], FaultKind::Freeze, 1_000);
        let write = script.submit_command("SET {s}:a 1");
        script.wait_for_probe("replication_eviction_proposed");
        let waiting = script.get_replica(primary);
        assert!(waiting.commit_version < waiting.durable_version);
        script.assert_throughout(400, |script| !script.is_finished(write));

        script.wait_until(|script| script.get_replica(primary).epoch > waiting.epoch);
        assert_eq!(script.get_replica(primary).commit_version, waiting.durable_version);
    });
}

#[test]
fn commit_needs_a_proposed_member_while_the_outcome_is_unknown() {
    run_script(|script| {
        let members @ [primary, _, learner] = script.get_members();
        script.evict_backup(learner, 100);
        script.impair_link(&MANAGERS, &members, LinkEffect::Hold, 900);
        script.wait_until(|script| script.is_verified_member(learner));
        assert!(script.get_replica(primary).epoch < script.get_configuration().epoch);
        assert_eq!(script.execute_command("SET {s}:a 1"), "OK");

        script.inject_fault(&[learner], FaultKind::Freeze, 1_000);
        let write = script.submit_command("SET {s}:a 2");
        script.assert_throughout(500, |script| !script.is_finished(write));
        assert_eq!(script.count_probe("replication_admission_proposed"), 1);
    });
}

#[test]
fn learner_of_a_new_primary_needs_the_whole_inherited_log() {
    run_script(|script| {
        let [primary, successor, learner] = script.get_members();
        script.evict_backup(learner, 600);
        // The successor has the last acknowledged write, but does not learn of its commit.
        let (version, write) =
            (script.get_replica(successor).durable_version, script.submit_command("SET {s}:a 1"));
        script.wait_until(|script| script.get_replica(successor).durable_version > version);
        script.impair_link(&[primary], &[successor], LinkEffect::Drop, 100);
        assert_eq!(script.wait_for_reply(write), "OK");
        let acknowledged_version = script.get_replica(primary).commit_version;
        script.inject_fault(&[primary], CRASH, 2_000);
        script.wait_for_probe("replication_failover_without_backup");
        assert!(script.get_replica(successor).commit_version < acknowledged_version);

        script.wait_for_probe("replication_admission_proposed");
        assert!(script.get_replica(learner).durable_version > acknowledged_version);
    });
}

#[test]
fn delayed_admission_does_not_add_a_draining_server() {
    run_adjusted_script(
        |plan| plan.topology.server_count = 4,
        |script| {
            let learner = hold_admission(script, 5_000);
            let primary = script.get_primary();
            let store = script.simulation.cluster.get_replicator(learner).unwrap().get_member().store;
            let (_, scope) = script.simulation.get_injector();
            scope.operator.send_request(
                scope.world,
                learner,
                &AdminRequest::Drain { server: store.to_string() },
            );

            script.wait_until(|script| !script.get_configuration().targets.contains(&store));
            assert_eq!(script.get_primary(), primary);

            script.inject_fault(&MANAGERS, POWER_LOSS, 100);
            script.assert_throughout(6_000, |script| !script.is_verified_member(learner));
            assert_eq!(script.simulation.cluster.map.stores[&store].state, StoreState::Draining);
        },
    );
}

#[test]
fn delayed_admission_does_not_add_a_server_that_lost_its_data() {
    for loss in [DataLoss::OldDisk, DataLoss::EmptyDisk] {
        run_script(|script| {
            script.inject_fault(&script.get_members(), FaultKind::SaveDiskImage, 0);
            let learner = hold_admission(script, 950);
            let proposed = script.simulation.cluster.get_replicator(learner).unwrap().get_member();
            script.inject_fault(&[learner], FaultKind::LoseData(loss), 10);
            script.assert_throughout(1_500, |script| {
                script.get_configuration().iter_members().all(|member| member != proposed)
            });
            // An empty disk is a new store and a new target, so the proposal already fails on its epoch.
            assert_eq!(script.count_probe("manager_proposal_rejected"), u64::from(loss == DataLoss::OldDisk));
            assert_eq!(script.count_probe("sim_old_disk") + script.count_probe("sim_empty_disk"), 1);
        });
    }
}

#[test]
fn last_working_member_stops_instead_of_committing_alone() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        script.inject_fault(&[first, second], CRASH, 4_000);
        let write = script.submit_command("SET {s}:a 1");
        script.assert_throughout(3_000, |script| {
            script.list_members().len() >= 2 && !script.is_finished(write)
        });
        assert!(!script.is_serving());
        script.inject_fault(&[primary], POWER_LOSS, 500);
    });
}

#[test]
fn evicted_replica_is_never_promoted_automatically() {
    run_script(|script| {
        let [primary, backup, evicted] = script.get_members();
        script.evict_backup(evicted, 300);
        let stale_entry = script.get_replica(evicted).last_entry;
        script.inject_fault(&[primary, backup], CRASH, 8_000);
        script.assert_throughout(5_000, |script| script.get_primary() == primary && !script.is_serving());

        let request = AdminRequest::Recover { partitions: Vec::new(), accept_data_loss: false };
        let reply = script.execute_admin_request(&request);
        let AdminReply::Recovery { is_applied: false, partitions, .. } = &reply else { panic!("{reply:?}") };
        assert!(partitions[0].last_version >= stale_entry.version);
        assert_eq!(script.execute_command("GET {s}:eviction"), "2");
    });
}

#[test]
fn primary_with_a_local_failure_blames_no_backup() {
    for fault in [FaultKind::FailSync, FaultKind::StallDisk, FaultKind::Freeze] {
        run_script(|script| {
            let [primary, first, second] = script.get_members();
            script.set_load_enabled(true);
            script.run_for(50);
            // The freeze exceeds the failure timeout. The proposals of the backups do not arrive.
            let is_frozen = fault == FaultKind::Freeze;
            if is_frozen {
                script.impair_link(&[first, second], &MANAGERS, LinkEffect::Drop, 200);
            }
            script.inject_fault(&[primary], fault.clone(), if is_frozen { 140 } else { 1_000 });
            script.assert_throughout(900, |script| {
                script.is_verified_member(first) && script.is_verified_member(second)
            });
            assert_eq!(script.count_probe("replication_eviction_proposed"), 0);
            assert_eq!(script.count_probe("replication_handover_proposed"), u64::from(!is_frozen));
        });
    }
}

#[test]
fn eviction_delays_reads_by_less_than_10_ms() {
    run_adjusted_script(use_lease, |script| {
        let [primary, _, backup] = script.get_members();
        script.set_load_enabled(true);
        script.inject_fault(&[backup], FaultKind::Freeze, 1_000);
        let mut uncovered_ms = 0;
        for _ in 0..2_000 {
            script.run_for(1);
            uncovered_ms += u64::from(!script.has_lease(primary));
        }
        assert!(uncovered_ms < 10, "the primary had no lease for {uncovered_ms} ms");
        assert_eq!(script.count_probe("replication_eviction_proposed"), 1);
        assert!(script.is_verified_member(backup));
    });
}

#[test]
fn readmission_of_a_flapping_backup_backs_off() {
    run_script(|script| {
        let [_, _, backup] = script.get_members();
        let measure_absence = |_| {
            script.evict_backup(backup, 200);
            script.wait_until(|script| script.is_verified_member(backup))
        };
        let absences_ms: Vec<u64> = (0..5).map(measure_absence).collect();
        assert!(absences_ms[0] < 500 && absences_ms[4] > 1_000, "{absences_ms:?}");
    });
}

#[test]
fn members_that_cannot_reach_each_other_get_a_third_target() {
    run_adjusted_script(
        |plan| plan.topology.server_count = 4,
        |script| {
            let [primary, backup, absent] = script.get_members();
            script.evict_backup(absent, 15_000);
            script.cut_link(&[primary], &[backup], 15_000);
            script.wait_for_probe("replication_failover_without_backup");
            script.check_service();
            assert!(script.list_members().iter().any(|member| ![primary, backup].contains(member)));
        },
    );
}

#[test]
fn role_swap_beside_a_stalled_backup_pauses_no_read() {
    run_adjusted_script(
        |plan| {
            use_lease(plan);
            plan.topology.server_count = 4;
        },
        |script| {
            let primary = script.get_primary();
            script.inject_fault(&[primary], FaultKind::Drain, 15_000);
            script.wait_until(|script| script.get_configuration().preferred_primary.is_some());
            let (configuration, members) = (script.get_configuration(), script.list_members());
            let is_successor = configuration.preferred_primary == Some(configuration.backups[1].store);
            script.inject_fault(&[members[if is_successor { 1 } else { 2 }]], FaultKind::StallDisk, 1_000);
            script.wait_for_probe("replication_role_swap_proposed");
            let pause_ms = script.wait_until(Script::is_serving);
            assert!(pause_ms < 10, "the role swap paused reads for {pause_ms} ms");
        },
    );
}

#[test]
fn server_subscribes_to_the_map_as_soon_as_a_long_freeze_ends() {
    run_script(|script| {
        let [_, frozen, restarted] = script.get_members();
        script.inject_fault(&[frozen], FaultKind::Freeze, 3_000);
        script.run_for(2_000);
        script.inject_fault(&[restarted], CRASH, 100);
        script.run_for(1_000);
        let revision = script.simulation.cluster.map.revision;
        let delay_ms = script.wait_until(|script| {
            script.simulation.cluster.get_replicator(frozen).unwrap().get_map().revision >= revision
        });
        assert!(delay_ms < 10, "the map arrived {delay_ms} ms after the freeze");
    });
}
