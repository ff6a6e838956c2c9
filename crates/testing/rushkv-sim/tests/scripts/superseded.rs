//! Replicas whose partition has continued without their writes.

use rushkv_manager::admin::{AdminReply, AdminRequest, ClusterStatus, SupersededStatus};
use rushkv_replication::{DAMAGED_MARKER, SUPERSEDED_MARKER, mark_damage};
use rushkv_resp::parse_reply;
use rushkv_sim::driver::{Device, Endpoint};
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::storage::{Scan, StorageError, get_replica_range};
use rushkv_types::superseded::{RecoveryPoints, SupersessionReason};
use rushkv_types::{PartitionId, ReplicaId};

use crate::harness::{MANAGERS, POWER_LOSS, Script, run_script};

fn fetch_status(script: &mut Script) -> Box<ClusterStatus> {
    match script.execute_admin_request(&AdminRequest::Status) {
        AdminReply::Status(status) => status,
        reply => panic!("expected a status: {reply:?}"),
    }
}

fn count_superseded(script: &Script, machine: Endpoint) -> usize {
    script.simulation.cluster.get_replicator(machine).map_or(0, |server| server.iter_superseded().count())
}

/// Waits for the only superseded replica of `machine`, and returns it as `admin status` lists it.
pub fn wait_for_superseded(script: &mut Script, machine: Endpoint) -> SupersededStatus {
    script.wait_until(|script| count_superseded(script, machine) > 0);
    script.run_for(1_500);
    let (address, status) =
        (script.simulation.world.machines[machine].client_address.clone(), fetch_status(script));
    let replicas: Vec<_> =
        status.superseded.into_iter().filter(|replica| replica.server == address).collect();
    let [replica] = replicas.try_into().expect("the server has one superseded replica");
    let has_warning = status.warnings.iter().any(|warning| warning.contains("superseded"));
    assert_eq!(has_warning, !replica.is_unconfirmed, "{:?}", status.warnings);
    replica
}

fn build_command(subcommand: &str, replica: &SupersededStatus) -> String {
    format!("RKV.EXPORT {subcommand} {}", replica.id.replace('-', " "))
}

/// Returns the commands in the export of `replica`, each with spaces between its arguments.
pub fn export_commands(script: &mut Script, machine: Endpoint, replica: &SupersededStatus) -> Vec<String> {
    let session = script.open_session(machine);
    let mut execute_command = |command: String| {
        script.send_lines(session, &command);
        script.wait_until(|script| {
            parse_reply(&script.simulation.operator.sessions[&session].0).unwrap().is_some()
        });
        std::mem::take(&mut script.simulation.operator.sessions.get_mut(&session).unwrap().0)
    };
    let reply = execute_command(build_command("OPEN-SUPERSEDED", replica));
    let export_id = parse_reply(&reply).unwrap().unwrap().0.as_array().unwrap()[0].as_integer().unwrap();
    let reply = execute_command(format!("RKV.EXPORT READ {export_id} 0"));
    let (chunk, _) = parse_reply(&reply).unwrap().unwrap();
    let Some([commands, _, _, is_last]) = chunk.as_array() else { panic!("{chunk:?}") };
    assert_eq!(is_last.as_integer(), Some(1));
    let (mut input, mut lines) = (commands.as_bytes().unwrap(), Vec::new());
    while let Some((command, length)) = parse_reply(input).unwrap() {
        let arguments = command
            .as_array()
            .unwrap()
            .iter()
            .map(|argument| argument.as_bytes().unwrap().escape_ascii().to_string());
        lines.push(arguments.collect::<Vec<_>>().join(" "));
        input = &input[length..];
    }
    lines
}

#[track_caller]
pub fn assert_command(commands: &[String], expected: &str) {
    assert!(commands.iter().any(|command| command == expected), "{commands:?} lacks {expected}");
}

/// Acknowledges a write, and then restarts two members from disks without it. The third stays down for 5 s, and is
/// returned. `knows_commit` selects whether it has logged that the write is committed.
fn lose_write_to_two_old_disks(script: &mut Script, knows_commit: bool) -> Endpoint {
    let [first, second, third] = script.get_members();
    script.execute_command("SET {s}:earlier 1");
    let images = [first, second]
        .map(|machine| script.simulation.world.machines[machine].device.create_durable_image());
    script.execute_command("SET {s}:k acknowledged");
    if knows_commit {
        script.execute_command("SET {s}:later 1");
    }
    script.simulation.ignore_replicas();
    script.inject_fault(&[first, second], POWER_LOSS, 10);
    script.inject_fault(&[third], POWER_LOSS, 5_000);
    for (machine, image) in [first, second].into_iter().zip(images) {
        script.simulation.world.machines[machine].device = image;
    }
    assert_eq!(script.execute_command("EXISTS {s}:k"), "0");
    third
}

#[test]
fn write_that_two_old_disks_lose_is_kept_by_the_third_member() {
    for seed in 1..=8 {
        let (knows_commit, retains_log, is_moved) = (seed & 1 == 0, seed & 2 == 0, seed & 4 == 0);
        println!("knows_commit {knows_commit}, retains_log {retains_log}, is_moved {is_moved}");
        let mut script = Script::start_cluster(seed, |plan| {
            plan.topology.server_count = if is_moved { 4 } else { 3 };
            plan.tuning.replacement_timeout_ms = 1_000;
        });
        let third = lose_write_to_two_old_disks(&mut script, knows_commit);
        for _ in 0..if retains_log { 1 } else { 12 } {
            script.execute_command(&format!("SET {{s}}:filler {}", "x".repeat(300_000)));
        }
        let replica = wait_for_superseded(&mut script, third);
        assert_eq!(
            (replica.reason, replica.is_unconfirmed),
            (SupersessionReason::MissedRecovery, !knows_commit)
        );
        let commands = export_commands(&mut script, third, &replica);
        assert_command(&commands, "SET {s}:k acknowledged");
        if knows_commit {
            assert_command(&commands, "SET {s}:earlier 1");
        }
        assert!(fetch_status(&mut script).healthy);
        assert_eq!(script.count_probe("replication_replica_dropped") > 0, is_moved);
    }
}

#[test]
fn third_member_keeps_the_lost_write_through_its_removal() {
    for knows_commit in [false, true] {
        let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
        let third = lose_write_to_two_old_disks(&mut script, knows_commit);
        let server = script.simulation.world.machines[third].client_address.clone();
        script.run_for(1_000);
        let reply = script.execute_admin_request(&AdminRequest::Remove { server: server.clone() });
        assert!(matches!(reply, AdminReply::Done { .. }), "{reply:?}");
        script
            .wait_until(|script| script.list_members().len() == 3 && !script.list_members().contains(&third));
        script.execute_admin_request(&AdminRequest::Activate { server });
        let replica = wait_for_superseded(&mut script, third);
        assert_command(&export_commands(&mut script, third, &replica), "SET {s}:k acknowledged");
    }
}

#[test]
fn third_member_with_a_damaged_table_is_not_emptied_before_it_has_compared_its_log() {
    let mut script = Script::start_cluster(1, |_| {});
    let third = lose_write_to_two_old_disks(&mut script, true);
    let error = StorageError::DamagedTable("a checksum differs".to_owned());
    mark_damage(&script.simulation.world.machines[third].device, &error);
    script.run_for(8_000);
    assert_eq!(script.count_probe("replication_damaged_store_released"), 0);
    let warnings = fetch_status(&mut script).warnings;
    assert!(warnings.iter().any(|warning| warning.contains("are not emptied")), "{warnings:?}");
    let disk = script.simulation.world.machines[third].device.get_storage().disk;
    disk.remove_file(DAMAGED_MARKER).and_then(|()| disk.sync_directory()).unwrap();
    script.inject_fault(&[third], POWER_LOSS, 100);
    let replica = wait_for_superseded(&mut script, third);
    assert_command(&export_commands(&mut script, third, &replica), "SET {s}:k acknowledged");
}

#[test]
fn replica_whose_committed_entry_conflicts_with_its_primary_is_superseded() {
    let mut script = Script::start_cluster(1, |_| {});
    let [first, second, evicted] = script.get_members();
    script.evict_backup(evicted, 500);
    script.wait_until(|script| script.list_members().len() == 3);
    script.simulation.ignore_replicas();
    // A learner is no member, so no recovery point names it.
    script.inject_fault(&[evicted], FaultKind::StallDisk, 300);
    script.execute_command("SET {s}:earlier 1");
    let images = [first, second]
        .map(|machine| script.simulation.world.machines[machine].device.create_durable_image());
    script.cut_link(&MANAGERS, &[first, second], 1_000);
    script.run_for(700);
    script.execute_command("SET {s}:k acknowledged");
    script.execute_command("SET {s}:later 1");
    script.run_for(50);
    assert_eq!(script.list_members().len(), 2);
    script.inject_fault(&[first, second], POWER_LOSS, 10);
    script.inject_fault(&[evicted], POWER_LOSS, 5_000);
    for (machine, image) in [first, second].into_iter().zip(images) {
        script.simulation.world.machines[machine].device = image;
    }
    let replica = wait_for_superseded(&mut script, evicted);
    assert_eq!(replica.reason, SupersessionReason::ConflictingEntry);
    assert_command(&export_commands(&mut script, evicted, &replica), "SET {s}:k acknowledged");
    assert!(script.is_verified_member(evicted));
}

#[test]
fn superseded_replica_survives_a_power_loss_before_its_checkpoint() {
    for delay_ms in [0, 1, 2, 3, 5, 10] {
        let mut script = Script::start_cluster(1, |_| {});
        let third = lose_write_to_two_old_disks(&mut script, true);
        script.wait_for_probe("replication_replica_superseded");
        script.run_for(delay_ms);
        script.inject_fault(&[third], POWER_LOSS, 100);
        let replica = wait_for_superseded(&mut script, third);
        assert_command(&export_commands(&mut script, third, &replica), "SET {s}:k acknowledged");
    }
}

#[test]
fn only_the_operator_discards_a_superseded_replica() {
    let mut script = Script::start_cluster(1, |plan: &mut Plan| plan.topology.server_count = 4);
    let third = lose_write_to_two_old_disks(&mut script, true);
    let replica = wait_for_superseded(&mut script, third);
    let removal = AdminRequest::Remove { server: replica.server.clone() };
    script.execute_admin_request(&AdminRequest::Drain { server: replica.server.clone() });
    script.wait_until(|script| script.find_replica(third).is_none());
    let reply = script.execute_admin_request(&removal);
    assert!(
        matches!(&reply, AdminReply::Error { message } if message.contains("1 superseded replicas")),
        "{reply:?}"
    );

    let session = script.open_session(third);
    assert_eq!(script.execute_in_session(session, "RKV.EXPORT DISCARD-SUPERSEDED 1 1"), "ERR");
    assert_eq!(script.execute_in_session(session, &build_command("DISCARD-SUPERSEDED", &replica)), "1");
    script.wait_until(|script| count_superseded(script, third) == 0);
    assert_eq!(script.execute_in_session(session, &build_command("DISCARD-SUPERSEDED", &replica)), "0");
    assert_eq!(script.execute_in_session(session, &build_command("OPEN-SUPERSEDED", &replica)), "ERR");
    script.inject_fault(&[third], POWER_LOSS, 100);
    script.run_for(2_000);
    assert!(fetch_status(&mut script).superseded.is_empty());
    let range = get_replica_range(ReplicaId(replica.id.split_once('-').unwrap().1.parse().unwrap()));
    let scan = Scan { start: &range.start, end: &range.end, is_reverse: false, snapshot: None };
    let engine = script.simulation.world.machines[third].device.get_engine();
    engine.scan_range(scan, &mut |key, _| panic!("the key {key:?} remains")).unwrap();
}

#[test]
fn new_manager_leader_refuses_to_remove_a_stopped_server_with_a_superseded_replica() {
    let mut script = Script::start_cluster(1, |plan: &mut Plan| plan.topology.server_count = 4);
    let third = lose_write_to_two_old_disks(&mut script, true);
    let server = wait_for_superseded(&mut script, third).server;
    script.inject_fault(&[third], POWER_LOSS, 20_000);
    script.inject_fault(&MANAGERS, POWER_LOSS, 100);
    script.run_for(10_000);
    let warnings = fetch_status(&mut script).warnings;
    assert!(
        warnings.iter().any(|text| text.contains("1 superseded") && text.contains(&server)),
        "{warnings:?}"
    );
    let reply = script.execute_admin_request(&AdminRequest::Remove { server: server.clone() });
    assert!(
        matches!(&reply, AdminReply::Error { message } if message.contains("--accept-data-loss")),
        "{reply:?}"
    );
    let reply = script.execute_admin_request(&AdminRequest::Abandon { server });
    assert!(matches!(reply, AdminReply::Done { .. }), "{reply:?}");
}

#[test]
fn forced_recovery_supersedes_the_replicas_of_the_members_that_return() {
    run_script(|script| {
        script.execute_command("SET {s}:k 1");
        script.accept_data_loss();
        script.run_for(1_500);
        let reasons: Vec<_> = fetch_status(script).superseded.iter().map(|replica| replica.reason).collect();
        assert_eq!(reasons, [SupersessionReason::ForcedRecovery; 2]);
    });
}

#[test]
fn failovers_and_restarts_under_load_supersede_nothing() {
    run_script(|script| {
        script.set_load_enabled(true);
        for fault in [POWER_LOSS, FaultKind::Freeze, POWER_LOSS] {
            let [primary, first, second] = script.get_members();
            // The primary logs writes that no backup receives.
            script.cut_link(&[primary], &[first, second], 15);
            script.submit_command("SET {s}:uncommitted 1");
            script.run_for(10);
            script.inject_fault(&[primary], fault, 1_000);
            script.run_for(3_000);
        }
        assert!(script.count_probe("replication_tail_truncated") > 0);
        let members = script.get_members();
        script.inject_fault(&members, POWER_LOSS, 100);
        script.run_for(4_000);
        assert!(fetch_status(script).superseded.is_empty());
        assert!(script.get_configuration().extensions.get::<RecoveryPoints>().unwrap().is_none());
    });
}

/// Restarts `machine` with a damaged table, and requires that it is not emptied.
#[track_caller]
fn assert_damaged_store_is_kept(script: &mut Script, machine: Endpoint) {
    let error = StorageError::DamagedTable("a checksum differs".to_owned());
    mark_damage(&script.simulation.world.machines[machine].device, &error);
    script.run_for(15_000);
    assert_eq!(script.count_probe("replication_damaged_store_released"), 0);
    let warnings = fetch_status(script).warnings;
    assert!(warnings.iter().any(|warning| warning.contains("are not emptied")), "{warnings:?}");
}

#[test]
fn damaged_store_with_a_superseded_replica_is_kept_without_its_marker() {
    let mut script = Script::start_cluster(1, |_| {});
    let third = lose_write_to_two_old_disks(&mut script, true);
    wait_for_superseded(&mut script, third);
    script.wait_until(|script| script.is_verified_member(third));
    script.inject_fault(&[third], POWER_LOSS, 100);
    let disk = script.simulation.world.machines[third].device.get_storage().disk;
    disk.remove_file(SUPERSEDED_MARKER).and_then(|()| disk.sync_directory()).unwrap();
    assert_damaged_store_is_kept(&mut script, third);
}

#[test]
fn damaged_former_member_is_kept_after_a_forced_recovery() {
    let mut script = Script::start_cluster(1, |_| {});
    let [primary, backup, evicted] = script.get_members();
    script.execute_command("SET {s}:k acknowledged");
    script.inject_fault(&[evicted], POWER_LOSS, 12_000);
    script.execute_command("SET {s}:later 1");
    script.inject_fault(&[primary, backup], POWER_LOSS, 100);
    for machine in [primary, backup] {
        script.simulation.world.machines[machine].device = Device::default();
    }
    script.run_for(2_000);
    script.simulation.accept_data_loss(PartitionId::FIRST).unwrap();
    assert_damaged_store_is_kept(&mut script, evicted);
}

#[test]
fn obsolete_replica_prevents_the_removal_of_its_server_before_it_is_superseded() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    let third = lose_write_to_two_old_disks(&mut script, true);
    let others: Vec<_> = script.simulation.cluster.get_servers().filter(|&server| server != third).collect();
    // Without a copy from the others, the replica is not replaced.
    script.cut_link(&[third], &others, 600_000);
    script.wait_for_probe("replication_replica_diverged");
    script.run_for(1_500);
    assert_eq!(count_superseded(&script, third), 0);
    let server = script.simulation.world.machines[third].client_address.clone();
    let reply = script.execute_admin_request(&AdminRequest::Remove { server });
    assert!(
        matches!(&reply, AdminReply::Error { message } if message.contains("1 superseded replicas")),
        "{reply:?}"
    );
}

#[test]
fn writes_of_removed_servers_that_were_only_cut_off_are_kept() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 7);
    let members @ [primary, ..] = script.get_members();
    let spares = script.simulation.cluster.get_servers().filter(|server| !members.contains(server));
    let others: Vec<_> = spares.chain(MANAGERS).collect();
    let session = script.open_session(primary);
    script.simulation.ignore_replicas();
    script.cut_link(&members, &others, 15_000);
    script.run_for(3_000);
    let preview = AdminRequest::Recover { partitions: Vec::new(), accept_data_loss: false };
    let reply = script.execute_admin_request(&preview);
    assert!(matches!(reply, AdminReply::Recovery { plan: None, .. }), "{reply:?}");
    let servers = members.map(|machine| script.simulation.world.machines[machine].client_address.clone());
    for server in servers.clone() {
        script.execute_admin_request(&AdminRequest::Remove { server });
    }
    let AdminReply::Recovery { plan: Some(plan), .. } = script.execute_admin_request(&preview) else {
        panic!("the preview has no plan");
    };
    script.simulation.is_data_loss_permitted = true;
    script.execute_admin_request(&AdminRequest::ConfirmRecovery { partitions: Vec::new(), plan });
    assert_eq!(script.execute_in_session(session, "SET {s}:k acknowledged"), "OK");
    script.inject_fault(&members, POWER_LOSS, 1_000);
    for server in servers {
        script.execute_admin_request(&AdminRequest::Activate { server });
    }
    let replica = wait_for_superseded(&mut script, primary);
    assert_command(&export_commands(&mut script, primary, &replica), "SET {s}:k acknowledged");
}
