//! The finalization of an upgrade, and what it means for nodes of the previous release.

use rushkv_manager::admin::{AdminReply, AdminRequest, RebuildOptions};
use rushkv_sim::driver::Endpoint;
use rushkv_sim::plan::{DataLoss, FaultKind, Plan};
use rushkv_types::{ClusterVersions, FeatureVersion};

use crate::harness::{CRASH, MANAGERS, POWER_LOSS, Script, run_adjusted_script, run_script};
use crate::manager_rebuild::{erase_managers, request_rebuild};

const V0: FeatureVersion = FeatureVersion::V0;
const LATEST: FeatureVersion = FeatureVersion::LATEST;

fn start_at_version_zero(plan: &mut Plan) {
    plan.has_upgrade = true;
}

/// Restarts `machine` with the release whose highest feature version is `version`.
fn install_release(script: &mut Script, machine: Endpoint, version: FeatureVersion) {
    script.inject_fault(&[machine], FaultKind::InstallRelease(version), 0);
    script.inject_fault(&[machine], CRASH, 10);
    script.run_for(2_500);
}

#[track_caller]
fn assert_versions(script: &Script, prepared: FeatureVersion, active: FeatureVersion) {
    assert_eq!(script.simulation.cluster.map.get_versions(), ClusterVersions { prepared, active });
}

#[track_caller]
fn assert_finalization_reply(script: &mut Script, expected_text: &str) {
    let reply = format!("{:?}", script.execute_admin_request(&AdminRequest::FinalizeUpgrade));
    assert!(reply.contains(expected_text), "{reply}");
}

fn get_client_address(script: &Script, machine: Endpoint) -> String {
    script.simulation.world.machines[machine].client_address.clone()
}

#[test]
fn finalization_is_refused_while_a_node_is_old_or_down() {
    run_adjusted_script(start_at_version_zero, |script| {
        let [_, _, server] = script.get_members();
        let address = get_client_address(script, server);
        install_release(script, server, V0);
        assert_finalization_reply(script, &format!("do not support feature version 2: server {address}."));
        script.inject_fault(&[server], FaultKind::InstallRelease(LATEST), 0);
        script.inject_fault(&[server], CRASH, 2_500);
        script.run_for(2_000);
        assert_finalization_reply(script, &format!("release is unknown: server {address}."));
        let is_follower =
            |&machine: &Endpoint| !script.simulation.cluster.get_manager(machine).unwrap().is_leader();
        let follower = MANAGERS.into_iter().find(is_follower).unwrap();
        install_release(script, follower, V0);
        assert_finalization_reply(script, "do not support feature version 2: manager ");
        assert_versions(script, V0, V0);
        install_release(script, follower, LATEST);
        script.simulation.finish_upgrade().unwrap();
        assert_versions(script, LATEST, LATEST);
    });
}

#[test]
fn activation_waits_for_a_server_that_is_rolled_back_during_the_finalization() {
    run_adjusted_script(start_at_version_zero, |script| {
        let [_, _, server] = script.get_members();
        script.run_for(1_000);
        script.inject_fault(&[server], FaultKind::InstallRelease(V0), 0);
        script.inject_fault(&[server], CRASH, 3_000);
        assert_finalization_reply(script, "preparing feature version 2");
        script.run_for(2_000);
        assert_finalization_reply(
            script,
            &format!("waits for server {}\"", get_client_address(script, server)),
        );
        assert_versions(script, LATEST, V0);
        // The supervisor upgrades the server after its exit, and no further request is needed.
        script.wait_for_probe("sim_old_release_refused");
        script.wait_until(|script| script.simulation.cluster.map.get_feature_version() == LATEST);
    });
}

#[test]
fn old_manager_with_an_empty_disk_does_not_join() {
    run_script(|script| {
        script.inject_fault(&[MANAGERS[0]], FaultKind::InstallRelease(V0), 0);
        script.inject_fault(&[MANAGERS[0]], FaultKind::LoseData(DataLoss::EmptyDisk), 10);
        script.run_for(4_000);
        let AdminReply::Status(status) = script.execute_admin_request(&AdminRequest::Status) else {
            panic!()
        };
        let is_upgrade_advice =
            |warning: &String| warning.ends_with("does not support feature version 2; upgrade it");
        assert!(status.warnings.iter().any(is_upgrade_advice), "{:?}", status.warnings);
        assert_eq!(script.simulation.cluster.get_manager(MANAGERS[0]).unwrap().get_map().revision, 0);
        install_release(script, MANAGERS[0], LATEST);
    });
}

#[test]
fn rebuild_of_the_managers_keeps_the_version() {
    for version in [V0, LATEST] {
        run_adjusted_script(start_at_version_zero, |script| {
            if version == LATEST {
                script.simulation.finish_upgrade().unwrap();
                script.run_for(200);
            }
            let (servers, revision) = (script.get_members(), script.simulation.cluster.map.revision);
            erase_managers(script);
            // At version 0, only a running server has the map.
            script.inject_fault(&servers[usize::from(version == V0)..], POWER_LOSS, 50);
            script.run_for(300);
            request_rebuild(script, servers[0], RebuildOptions::default()).unwrap();
            assert!(script.simulation.cluster.map.revision > revision);
            assert_versions(script, version, version);
        });
    }
}

#[test]
fn forced_recovery_is_refused_until_the_finalization() {
    let mut script = Script::start_cluster(1, start_at_version_zero);
    let servers = script.get_members();
    script.simulation.ignore_replicas();
    script.inject_fault(&servers, POWER_LOSS, 50);
    for &machine in &servers[1..] {
        script.simulation.world.machines[machine].device = Default::default();
    }
    script.run_for(8_000);
    let preview = AdminRequest::Recover { partitions: Vec::new(), accept_data_loss: false };
    let AdminReply::Recovery { plan: Some(plan), .. } = script.execute_admin_request(&preview) else {
        panic!("expected a plan");
    };
    let confirmation = AdminRequest::ConfirmRecovery { partitions: Vec::new(), plan };
    let reply = format!("{:?}", script.execute_admin_request(&confirmation));
    assert!(reply.contains("admin upgrade finalize"), "{reply}");
}

#[test]
fn forced_recovery_succeeds_after_a_finalization_without_the_absent_members() {
    let mut script =
        Script::start_cluster(1, |plan| (plan.has_upgrade, plan.topology.server_count) = (true, 3));
    script.execute_command("SET {s}:k 1");
    script.accept_data_loss();
    assert_versions(&script, LATEST, LATEST);
}

#[test]
fn rebuild_without_any_map_names_the_previous_release() {
    let mut script = Script::start_cluster(1, start_at_version_zero);
    let servers = script.get_members();
    erase_managers(&mut script);
    script.inject_fault(&servers, POWER_LOSS, 50);
    script.run_for(300);
    let message = request_rebuild(&mut script, servers[0], RebuildOptions::default()).unwrap_err();
    assert!(message.contains("run the rebuild with release 0.3.0"), "{message}");
}

#[test]
fn servers_ignore_a_rebuild_by_old_managers() {
    run_script(|script| {
        let primary = script.get_primary();
        script.inject_fault(&MANAGERS, FaultKind::InstallRelease(V0), 0);
        erase_managers(script);
        request_rebuild(script, primary, RebuildOptions::default()).unwrap_err();
        assert_eq!(script.count_probe("manager_group_rebuilt"), 0);
        script.inject_fault(&MANAGERS, FaultKind::InstallRelease(LATEST), 0);
        erase_managers(script);
        request_rebuild(script, primary, RebuildOptions::default()).unwrap();
        assert_versions(script, LATEST, LATEST);
    });
}
