//! Managers and servers that return with earlier disks, and so with another history of the map.

use rushkv_manager::admin::{AdminReply, AdminRequest, RebuildOptions};
use rushkv_sim::driver::{Device, Endpoint, SECOND};
use rushkv_sim::plan::{FaultKind, Plan, Rollback};
use rushkv_types::storage::{WriteBatch, get_replica_prefix};
use rushkv_types::superseded::SupersessionReason;
use rushkv_types::{Epoch, PartitionId};

use crate::harness::{CRASH, MANAGERS, POWER_LOSS, Script, run_adjusted_script, run_script};
use crate::manager_rebuild::{
    assert_refused, copy_manager_disks, declare_gone, request_rebuild, swap_manager_disks, use_four_servers,
    write_after_evictions,
};

fn use_five_servers(plan: &mut Plan) {
    plan.topology.server_count = 5;
}

fn has_leader(script: &Script) -> bool {
    MANAGERS
        .iter()
        .filter_map(|&machine| script.simulation.cluster.get_manager(machine))
        .any(|manager| manager.is_leader())
}

fn list_spare_servers(script: &Script) -> Vec<Endpoint> {
    script.simulation.cluster.get_servers().filter(|server| !script.list_members().contains(server)).collect()
}

/// Requires that no manager leads for 4 s, and returns the error of `admin status`.
#[track_caller]
fn expect_inactive_managers(script: &mut Script) -> String {
    script.assert_throughout(4_000, |script| !has_leader(script));
    match script.execute_admin_request(&AdminRequest::Status) {
        AdminReply::Error { message } => message,
        reply => panic!("expected an error: {reply:?}"),
    }
}

fn fetch_warnings(script: &mut Script) -> String {
    match script.execute_admin_request(&AdminRequest::Status) {
        AdminReply::Status(status) => status.warnings.join("\n"),
        reply => panic!("expected a status: {reply:?}"),
    }
}

#[test]
fn outdated_managers_wait_while_the_later_maps_are_down_and_stop_when_one_returns() {
    run_adjusted_script(use_four_servers, |script| {
        let images = copy_manager_disks(script);
        let [primary, first, second] = script.get_members();
        script.inject_fault(&[first, second], CRASH, 5_500);
        script.run_for(5_000);
        assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
        let backup = script.list_members()[1];
        script.inject_fault(&[primary, backup], POWER_LOSS, 9_000);
        swap_manager_disks(script, images);
        let message = expect_inactive_managers(script);
        assert!(message.contains("wait for more than half of the servers"), "{message}");
        script.wait_until(|script| script.simulation.cluster.get_replicator(primary).is_some());
        let message = expect_inactive_managers(script);
        assert!(message.contains("lack changes that these servers have stored"), "{message}");
        request_rebuild(script, first, RebuildOptions::default()).unwrap();
        assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
    });
}

#[test]
#[should_panic(expected = "the outdated managers act")]
fn known_issue_rollback_of_the_managers_is_not_detected_before_the_finalization() {
    let script = &mut Script::start_cluster(1, |plan| {
        use_four_servers(plan);
        plan.has_upgrade = true;
    });
    let images = copy_manager_disks(script);
    let [primary, first, second] = script.get_members();
    script.inject_fault(&[first, second], CRASH, 5_500);
    script.run_for(5_000);
    assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
    script.inject_fault(&[primary, script.list_members()[1]], POWER_LOSS, 600_000);
    swap_manager_disks(script, images);
    for _ in 0..4_000 {
        script.run_for(1);
        assert!(!has_leader(script), "the outdated managers act");
    }
}

#[test]
fn empty_disks_do_not_verify_outdated_managers() {
    let mut script = Script::start_cluster(1, use_four_servers);
    let images = copy_manager_disks(&mut script);
    let [primary, first, second] = script.get_members();
    script.inject_fault(&[first, second], CRASH, 5_500);
    script.run_for(5_000);
    assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
    let members = [primary, script.list_members()[1]];
    script.inject_fault(&members, POWER_LOSS, 50);
    members.iter().for_each(|&machine| script.simulation.world.machines[machine].device = Device::default());
    swap_manager_disks(&mut script, images);
    let message = expect_inactive_managers(&mut script);
    assert!(message.contains("wait for more than half of the servers"), "{message}");
    let options = declare_gone(&script, &members);
    assert_refused(&mut script, first, options, "--accept-data-loss");
}

#[test]
fn two_old_manager_disks_do_not_act_without_the_third() {
    let mut script = Script::start_cluster(1, use_four_servers);
    let images = copy_manager_disks(&mut script);
    write_after_evictions(&mut script);
    script.inject_fault(&MANAGERS, POWER_LOSS, 50);
    let [first, second, _] = images;
    for (machine, image) in MANAGERS.into_iter().zip([first, second, Device::default()]) {
        script.simulation.world.machines[machine].device = image;
    }
    script.assert_throughout(8_000, |script| !has_leader(script));
}

#[test]
fn managers_that_restart_one_by_one_need_no_server_quorum() {
    let mut script = Script::start_cluster(1, use_five_servers);
    let [_, _, backup] = script.get_members();
    let stopped_servers = [list_spare_servers(&script), vec![backup]].concat();
    script.inject_fault(&stopped_servers, CRASH, 600_000);
    for manager in MANAGERS {
        script.inject_fault(&[manager], POWER_LOSS, 50);
        script.run_for(2_000);
    }
    assert!(has_leader(&script));
    script.inject_fault(&MANAGERS, POWER_LOSS, 50);
    expect_inactive_managers(&mut script);
    assert_eq!(script.execute_command("SET {s}:key 1"), "OK");
}

#[test]
fn second_member_leaves_only_once_half_of_the_servers_have_stored_the_first_departure() {
    let mut script = Script::start_cluster(1, use_five_servers);
    let ([primary, first, second], spares) = (script.get_members(), list_spare_servers(&script));
    script.inject_fault(&[first, second, spares[0]], CRASH, 600_000);
    script.wait_for_probe("manager_stable_revision_awaited");
    let operation = script.submit_command("SET {s}:key 1");
    script.assert_throughout(3_000, |script| !script.is_finished(operation));
    let warnings = fetch_warnings(&mut script);
    assert!(warnings.contains("half of the servers have stored the map"), "{warnings}");
    let server = script.simulation.world.machines[spares[0]].client_address.clone();
    script.execute_admin_request(&AdminRequest::Remove { server });
    assert_eq!(script.wait_for_reply(operation), "OK");
    assert_eq!(script.list_members(), [primary, spares[1]]);
}

#[test]
fn removed_servers_count_again_only_once_they_have_stored_the_map() {
    let mut script = Script::start_cluster(1, use_five_servers);
    let ([primary, first, second], spares) = (script.get_members(), list_spare_servers(&script));
    let (images, removed_servers) = (copy_manager_disks(&mut script), [first, second, spares[0]]);
    script.inject_fault(&removed_servers, CRASH, 8_000);
    script.run_for(2_000);
    let addresses =
        removed_servers.map(|machine| script.simulation.world.machines[machine].client_address.clone());
    for server in addresses.clone() {
        script.execute_admin_request(&AdminRequest::Remove { server });
    }
    assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
    for server in addresses {
        let reply = script.execute_admin_request(&AdminRequest::Activate { server });
        assert!(matches!(reply, AdminReply::Done { .. }), "{reply:?}");
    }
    // A registration is then faster than the sync of the map.
    script.wait_until(|script| script.simulation.cluster.get_replicator(first).is_some());
    script.inject_fault(&removed_servers, FaultKind::SlowDiskMs(300), 3_000);
    script.wait_until(|script| script.simulation.cluster.map.iter_current_stores().count() == 5);
    // The returned servers are a majority, and include two members of the configuration in `images`.
    script.inject_fault(&removed_servers, POWER_LOSS, 50);
    script.inject_fault(&[primary, spares[1]], POWER_LOSS, 600_000);
    swap_manager_disks(&mut script, images);
    let message = expect_inactive_managers(&mut script);
    assert!(message.contains("lack changes that these servers have stored"), "{message}");
}

#[test]
fn servers_that_joined_unknown_to_the_others_are_no_quorum() {
    let mut script = Script::start_cluster(1, use_four_servers);
    let ([_, first, second], spare) = (script.get_members(), list_spare_servers(&script)[0]);
    script.inject_fault(&[first, second], CRASH, 600_000);
    script.inject_fault(&[spare], POWER_LOSS, 50);
    script.simulation.world.machines[spare].device = Device::default();
    script.wait_for_probe("manager_stable_revision_awaited");
    let operation = script.submit_command("SET {s}:key 1");
    script.assert_throughout(3_000, |script| !script.is_finished(operation));
}

#[test]
fn single_failures_wait_for_no_server() {
    run_adjusted_script(use_five_servers, |script| {
        script.set_load_enabled(true);
        for index in [0, 1, 0] {
            let member = script.get_members()[index];
            script.inject_fault(&[member], CRASH, 1_000);
            script.wait_until(|script| !script.list_members().contains(&member));
            script.wait_until(|script| script.is_verified_member(member));
        }
        assert_eq!(script.count_probe("manager_stable_revision_awaited"), 0);
    });
}

#[test]
fn stored_map_survives_checkpoints_and_compactions() {
    let mut script = Script::start_cluster(1, |plan| {
        (plan.tuning.checkpoint_interval_ms, plan.topology.partition_count) = (100, 16);
    });
    let [restarted, observer, _] = script.get_members();
    for _ in 0..12 {
        script.inject_fault(&[restarted], CRASH, 200);
        script.run_load(1_000);
    }
    script.run_for(1_000);
    let map = script.simulation.cluster.get_replicator(observer).unwrap().get_map().clone();
    script.inject_fault(&MANAGERS, CRASH, 600_000);
    for _ in 0..2 {
        script.inject_fault(&[observer], POWER_LOSS, 10);
        script.run_for(100);
        assert_eq!(script.simulation.cluster.get_replicator(observer).unwrap().get_latest_map(), &map);
    }
}

fn list_supersessions(script: &Script, machine: Endpoint) -> Vec<SupersessionReason> {
    let replicator = script.simulation.cluster.get_replicator(machine).unwrap();
    replicator.iter_superseded().map(|replica| replica.reason).collect()
}

#[test]
fn admin_init_names_the_servers_that_restarted_managers_wait_for() {
    let mut script = Script::start_cluster(1, |_| {});
    script.inject_fault(&script.get_members()[1..], CRASH, 600_000);
    script.inject_fault(&MANAGERS, POWER_LOSS, 50);
    let (gateway, request) =
        (script.get_primary(), AdminRequest::Init { partition_count: 1, server_count: 3 });
    script.run_for(2_000);
    let (_, scope) = script.simulation.get_injector();
    let ticket = scope.operator.send_request(scope.world, gateway, &request);
    script.wait_until(|script| script.simulation.operator.is_finished(ticket));
    let (_, scope) = script.simulation.get_injector();
    let reply = scope.operator.take_result(scope.world, ticket).unwrap();
    assert!(
        matches!(&reply, AdminReply::Pending { message } if message.contains("more than half of the servers")),
        "{reply:?}"
    );
}

#[test]
fn server_of_an_abandoned_history_supersedes_its_replica_and_rejoins() {
    run_script(|script| {
        script.run_rollback_phase(Rollback::AllButOneServer);
        let reasons = script.get_members().map(|machine| list_supersessions(script, machine)).concat();
        assert_eq!(reasons, [SupersessionReason::ForkedHistory]);
    });
}

/// Adds a key to the engine of `machine` that its log lacks.
fn corrupt_replica(script: &mut Script, machine: Endpoint) {
    let (mut batch, replica) = (WriteBatch::default(), script.get_replica(machine).replica);
    batch.push_operation(&[&get_replica_prefix(replica), b"\0\0extra"], Some(b"value"));
    script.simulation.world.machines[machine].device.get_engine().write_batch(&batch).unwrap();
}

fn has_open_primary(script: &Script) -> bool {
    let cluster = &script.simulation.cluster;
    let mut replicators = cluster.get_servers().filter_map(|server| cluster.get_replicator(server));
    replicators.any(|replicator| replicator.is_serving(PartitionId::FIRST))
}

fn verify_partition(script: &mut Script) {
    let session = script.open_session(script.get_primary());
    script.send_lines(session, "RKV.VERIFY 0");
    script.run_for(1_000);
}

/// Makes the member at `index` differ from the only other one, compares them, and returns the third, which is down.
fn compare_two_differing_members(script: &mut Script, index: usize, downtime_ms: u64) -> Endpoint {
    let members @ [_, _, third] = script.get_members();
    script.inject_fault(&[third], CRASH, downtime_ms);
    assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
    script.simulation.ignore_replicas();
    corrupt_replica(script, members[index]);
    verify_partition(script);
    assert_eq!(script.count_probe("replication_digest_mismatch"), 1);
    script.assert_throughout(3_000, |script| !has_open_primary(script));
    third
}

#[test]
fn two_differing_members_stop_serving_until_the_third_has_caught_up() {
    for index in [0, 1] {
        let mut script = Script::start_cluster(1, |_| {});
        let [first, second, _] = script.get_members();
        let third = compare_two_differing_members(&mut script, index, 8_000);
        assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
        script.simulation.wait_for_health().unwrap();
        verify_partition(&mut script);
        assert_eq!(script.count_probe("replication_digest_mismatch"), 1);
        let counts = [first, second, third].map(|machine| list_supersessions(&script, machine).len());
        assert_eq!(counts, [1, 1, 0]);
    }
}

#[test]
fn differing_primary_stops_serving_before_the_first_finalization() {
    let mut script = Script::start_cluster(1, |plan| plan.has_upgrade = true);
    let primary = script.get_primary();
    script.simulation.ignore_replicas();
    corrupt_replica(&mut script, primary);
    verify_partition(&mut script);
    script.assert_throughout(3_000, |script| !has_open_primary(script));
    script.inject_fault(&[primary], CRASH, 600_000);
    assert_eq!(script.execute_command("SET {s}:key 1"), "OK");
}

#[test]
#[should_panic(expected = "the differing backup remains")]
fn known_issue_differing_backup_remains_a_member_before_the_first_finalization() {
    let mut script = Script::start_cluster(1, |plan| plan.has_upgrade = true);
    let [_, backup, _] = script.get_members();
    script.simulation.ignore_replicas();
    corrupt_replica(&mut script, backup);
    verify_partition(&mut script);
    assert!(script.count_probe("replication_eviction_proposed") > 0, "the differing backup remains");
}

#[test]
fn forced_recovery_chooses_one_of_two_differing_members_and_keeps_the_other() {
    let mut script = Script::start_cluster(1, |_| {});
    let [first, second, _] = script.get_members();
    let third = compare_two_differing_members(&mut script, 1, 600_000);
    script.inject_fault(&[first, second], CRASH, 100);
    script.assert_throughout(4_000, |script| !has_open_primary(script));
    let server = script.simulation.world.machines[third].client_address.clone();
    script.execute_admin_request(&AdminRequest::Remove { server });
    let preview = AdminRequest::Recover { partitions: Vec::new(), accept_data_loss: false };
    let AdminReply::Recovery { plan: Some(plan), .. } = script.execute_admin_request(&preview) else {
        panic!("the preview has no plan");
    };
    script.simulation.is_data_loss_permitted = true;
    script.execute_admin_request(&AdminRequest::ConfirmRecovery { partitions: Vec::new(), plan });
    assert_eq!(script.execute_command("GET {s}:key"), "acknowledged");
    script.wait_until(|script| list_supersessions(script, second) == [SupersessionReason::DigestMismatch]);
}

#[test]
fn copy_is_no_vote_for_its_source_until_three_members_have_agreed() {
    for is_verified in [false, true] {
        let mut script = Script::start_cluster(1, |plan| plan.tuning.checkpoint_interval_ms = 100);
        let [_, _, third] = script.get_members();
        script.run_load(500);
        script.run_for(1_000);
        script.inject_fault(&[third], POWER_LOSS, 50);
        script.simulation.world.machines[third].device = Device::default();
        script.run_for(2_000);
        script.simulation.wait_for_health().unwrap();
        if is_verified {
            verify_partition(&mut script);
            assert_eq!(script.count_probe("replication_copy_verified"), 1);
        }
        // The primary cannot tell this from an error of the other member, which the copy has repeated.
        let outlier = script.list_members().into_iter().rfind(|&member| member != third).unwrap();
        script.simulation.ignore_replicas();
        corrupt_replica(&mut script, outlier);
        verify_partition(&mut script);
        script.run_for(4_000);
        assert_eq!(has_open_primary(&script), is_verified);
        assert_eq!(list_supersessions(&script, outlier).len(), usize::from(is_verified));
    }
}

#[test]
#[should_panic(expected = "the recovery has kept the wrong member")]
fn known_issue_forced_recovery_can_keep_the_member_that_differs_from_a_copy_and_its_source() {
    let mut script = Script::start_cluster(1, |plan| plan.tuning.checkpoint_interval_ms = 100);
    let members @ [source, outlier, copy] = script.get_members();
    script.run_load(500);
    script.run_for(1_000);
    script.inject_fault(&[copy], POWER_LOSS, 50);
    script.simulation.world.machines[copy].device = Device::default();
    script.run_for(2_000);
    script.simulation.wait_for_health().unwrap();
    script.inject_fault(&[source], FaultKind::Freeze, 300);
    script.execute_command("SET {s}:key 1");
    script.wait_until(|script| script.list_members().len() == 3);
    assert_eq!(script.get_primary(), outlier);
    script.simulation.ignore_replicas();
    corrupt_replica(&mut script, outlier);
    verify_partition(&mut script);
    script.inject_fault(&members, CRASH, 100);
    script.assert_throughout(4_000, |script| !has_open_primary(script));
    script.simulation.is_data_loss_permitted = true;
    let reply = script.simulation.force_recovery(Vec::new()).unwrap();
    assert!(matches!(reply, Ok(AdminReply::Recovery { is_applied: true, .. })), "{reply:?}");
    assert_ne!(script.get_primary(), outlier, "the recovery has kept the wrong member");
}

#[test]
fn copy_votes_against_its_source_also_after_a_restart() {
    for checkpoint_interval_ms in [100, 60_000] {
        let mut script =
            Script::start_cluster(1, |plan| plan.tuning.checkpoint_interval_ms = checkpoint_interval_ms);
        let [source, _, third] = script.get_members();
        script.run_load(500);
        verify_partition(&mut script);
        script.run_for(1_000);
        script.inject_fault(&[third], POWER_LOSS, 50);
        script.simulation.world.machines[third].device = Device::default();
        script.run_for(2_000);
        script.simulation.wait_for_health().unwrap();
        script.inject_fault(&[third], POWER_LOSS, 50);
        script.run_for(2_000);
        script.simulation.wait_for_health().unwrap();
        assert_eq!(script.count_probe("replication_snapshot_installed"), 1);
        script.simulation.ignore_replicas();
        corrupt_replica(&mut script, source);
        verify_partition(&mut script);
        script.run_for(4_000);
        assert!(has_open_primary(&script));
        assert_eq!(list_supersessions(&script, source).len(), 1);
    }
}

#[test]
fn digests_of_many_partitions_leave_a_worker_for_other_jobs() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.partition_count = 16);
    let primary = script.get_primary();
    let store = script.get_configuration().primary.store;
    let map = &script.simulation.cluster.map;
    let partitions: Vec<_> = map
        .iter_partition_ids()
        .filter(|&partition| map.partitions[partition].primary.store == store)
        .collect();
    let sessions: Vec<_> = partitions.iter().map(|_| script.open_session(primary)).collect();
    script.simulation.world.machines[primary].bulk_job_delay = SECOND / 2;
    for (partition, &session) in partitions.iter().zip(&sessions) {
        script.send_lines(session, &format!("RKV.VERIFY {partition}"));
    }
    for session in sessions {
        let reply = script.read_session_text(session);
        assert!(reply.contains("digests"), "{reply}");
    }
    assert!(script.count_probe("replication_digest_queued") as usize >= partitions.len() - 2);
}

#[test]
fn member_whose_digest_differs_from_two_equal_ones_leaves_and_keeps_its_data() {
    for (seed, index) in [(1, 0), (2, 0), (3, 1), (4, 2)] {
        let mut script = Script::start_cluster(seed, |plan| plan.tuning.digest_interval_ms = 1_000);
        let member = script.get_members()[index];
        script.simulation.ignore_replicas();
        let replica = script.get_replica(member).replica;
        corrupt_replica(&mut script, member);
        script.set_load_enabled(seed % 2 == 0);
        script.wait_for_probe("replication_replica_diverged");
        script.wait_until(|script| {
            let is_replaced = script.get_replica(member).replica != replica;
            assert!(is_replaced || !script.is_serving_primary(member), "the diverged member serves");
            is_replaced && script.is_verified_member(member)
        });
        script.run_for(4_000);
        assert_eq!(list_supersessions(&script, member), [SupersessionReason::DigestMismatch]);
        assert_eq!(script.count_probe("replication_digest_mismatch"), 1);
        script.set_load_enabled(false);
        script.simulation.wait_for_health().unwrap();
        script.check_service();
    }
}

/// Replaces the primary while it is cut off and both spare servers are down, so that only two of five servers store the
/// failover. Then rolls the managers back, and cuts those two servers off for `isolation_ms`.
fn roll_back_past_an_unstable_failover(isolation_ms: u64) -> Script {
    let mut script = Script::start_cluster(1, use_five_servers);
    let ([primary, first, second], spares) = (script.get_members(), list_spare_servers(&script));
    let images = copy_manager_disks(&mut script);
    script.inject_fault(&spares, CRASH, 1_500);
    script.cut_link(&[primary], &[&MANAGERS[..], &[first, second]].concat(), 1_500);
    script.execute_command("SET {s}:failover 1");
    assert_eq!(script.execute_command("SET {s}:key acknowledged"), "OK");
    script.simulation.ignore_histories();
    script.cut_link(&[first, second], &[&MANAGERS[..], &spares, &[primary]].concat(), isolation_ms);
    swap_manager_disks(&mut script, images);
    script
}

#[test]
fn running_server_exits_when_verified_managers_lack_its_map() {
    let mut script = roll_back_past_an_unstable_failover(2_000);
    let violation = script.simulation.run_until(script.simulation.world.now + 5 * SECOND).unwrap_err();
    assert!(violation.message.contains("the managers' history lacks revision"), "{violation}");
}

#[test]
fn replaced_primary_does_not_serve_after_a_rollback_past_an_unstable_failover() {
    let mut script = roll_back_past_an_unstable_failover(600_000);
    let mut servers = script.simulation.cluster.get_servers();
    let primary = servers
        .find(|&server| script.find_replica(server).is_some_and(|replica| replica.epoch == Epoch::FIRST));
    script.run_for(5_000);
    assert!(has_leader(&script));
    for command in ["GET {s}:key", "SET {s}:key outdated"] {
        let session = script.open_session(primary.unwrap());
        let reply = script.execute_in_session(session, command);
        assert!(reply.contains("TRYAGAIN") || reply.contains("TIMEDOUT"), "{command}: {reply}");
    }
}

#[test]
fn restarted_managers_need_no_operator_if_one_member_stays_down() {
    for (index, is_total_power_loss) in [(0, false), (1, false), (0, true), (2, true)] {
        let mut script = Script::start_cluster(1, use_five_servers);
        assert_eq!(script.execute_command("SET {s}:key 1"), "OK");
        script.inject_fault(&[script.get_members()[index]], POWER_LOSS, 600_000);
        let servers = script.simulation.cluster.get_servers().filter(|_| is_total_power_loss);
        script.inject_fault(&servers.chain(MANAGERS).collect::<Vec<_>>(), POWER_LOSS, 50);
        assert_eq!(script.execute_command("INCR {s}:key"), "2");
    }
}

#[test]
fn single_member_takes_over_after_a_restart_of_all_managers_once_the_operator_confirms() {
    let mut script = Script::start_cluster(1, use_five_servers);
    assert_eq!(script.execute_command("SET {s}:key 1"), "OK");
    let [primary, first, second] = script.get_members();
    script.inject_fault(&[primary, first], POWER_LOSS, 600_000);
    script.inject_fault(&MANAGERS, POWER_LOSS, 50);
    script.wait_until(has_leader);
    // A successor of the leader must know that the partition waits.
    let is_leader = |machine: &Endpoint| script.simulation.cluster.get_manager(*machine).unwrap().is_leader();
    let leader = MANAGERS.into_iter().find(is_leader).unwrap();
    script.run_for(1_000);
    script.inject_fault(&[leader], CRASH, 50);
    script.assert_throughout(4_000, |script| script.get_primary() == primary);
    let AdminReply::Status(status) = script.execute_admin_request(&AdminRequest::Status) else {
        panic!("expected a status")
    };
    let problem = status.partitions[0].problem.as_ref().unwrap();
    assert!(problem.contains("no second member") && problem.contains("admin recover"), "{problem}");
    for machine in [primary, first] {
        let server = script.simulation.world.machines[machine].client_address.clone();
        script.execute_admin_request(&AdminRequest::Remove { server });
    }
    script.assert_throughout(1_000, |script| script.get_primary() == primary);
    let partition = status.partitions[0].id;
    let reply = script.simulation.force_recovery(vec![partition]).unwrap();
    assert!(matches!(reply, Ok(AdminReply::Recovery { is_applied: true, .. })), "{reply:?}");
    assert_eq!(script.execute_command("INCR {s}:key"), "2");
    assert_eq!(script.get_primary(), second);
}
