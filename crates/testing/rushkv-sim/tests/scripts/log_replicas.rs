//! Partitions that lose two members, and serve before a copy has finished.

use std::cell::Cell;
use std::rc::Rc;

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_sim::driver::{Device, Endpoint, LinkEffect, SECOND};
use rushkv_sim::plan::{DataLoss, FaultKind, Plan};
use rushkv_types::PartitionId;
use rushkv_types::frame::{FrameKind, split_frame};

use crate::harness::{CRASH, POWER_LOSS, Script, run_adjusted_script};
use crate::manager_rebuild::{declare_gone, erase_managers, request_rebuild};
use crate::superseded::{export_commands, wait_for_superseded};

/// No other frame of these scripts is about as long as a chunk.
const CHUNK_BYTES: usize = 4_000;

fn adjust_plan(plan: &mut Plan) {
    plan.topology.server_count = 4;
    (plan.tuning.checkpoint_interval_ms, plan.tuning.chunk_bytes) = (100, CHUNK_BYTES);
}

fn use_five_servers(plan: &mut Plan) {
    adjust_plan(plan);
    plan.topology.server_count = 5;
}

/// Stores data that a new learner can get only from a snapshot, and withholds all snapshots.
fn withhold_snapshots(script: &mut Script) {
    for index in 0..8 {
        script.execute_command(&format!("SET {{s}}:large{index} {}", "x".repeat(1_000)));
    }
    script.execute_command("SET {s}:old 1");
    script.run_for(1_500);
    script.simulation.world.network.frame_filter = Some(Box::new(|_, frame| {
        if (CHUNK_BYTES..5 * CHUNK_BYTES).contains(&frame.len())
            && matches!(split_frame(frame), Ok((FrameKind::Peer, _)))
        {
            frame.clear();
        }
    }));
}

/// Stops both backups for `duration_ms`, and withholds all snapshots. Returns the primary, a former backup and the log
/// replica, once a write has committed on it.
fn admit_log_replica(script: &mut Script, duration_ms: u64) -> [Endpoint; 3] {
    withhold_snapshots(script);
    let [primary, first, second] = script.get_members();
    script.inject_fault(&[first, second], CRASH, duration_ms);
    let write = script.submit_command("SET {s}:new 2");
    let outage_ms = script.wait_until(|script| script.is_finished(write));
    assert!(outage_ms <= 500, "the write took {outage_ms} ms");
    let log_replica = script.list_members()[1];
    assert!(script.get_replica(log_replica).is_log_replica);
    assert_eq!(script.get_configuration().log_replicas, [script.get_configuration().backups[0].store]);
    [primary, first, log_replica]
}

fn release_snapshots(script: &mut Script) {
    script.simulation.world.network.frame_filter = None;
}

#[track_caller]
fn assert_values(script: &mut Script) {
    assert_eq!([script.execute_command("GET {s}:old"), script.execute_command("GET {s}:new")], ["1", "2"]);
}

fn describe_problem(script: &mut Script) -> String {
    let AdminReply::Status(status) = script.execute_admin_request(&AdminRequest::Status) else {
        panic!("no status")
    };
    status.partitions[0].problem.clone().expect("the partition has a problem")
}

#[test]
fn log_replica_keeps_its_later_entries_when_its_snapshot_arrives() {
    run_adjusted_script(adjust_plan, |script| {
        let [primary, _, log_replica] = admit_log_replica(script, 15_000);
        script.run_load(500);
        let problem = describe_problem(script);
        assert!(problem.starts_with("degraded, 1 of 3 full copies work"), "{problem}");
        release_snapshots(script);
        script.wait_until(|script| script.get_configuration().log_replicas.is_empty());
        assert_eq!(script.count_probe("replication_snapshot_attached"), 1);
        script.inject_fault(&[primary, log_replica], POWER_LOSS, 100);
        assert_values(script);
    });
}

#[test]
fn log_replica_does_not_replace_a_late_primary_that_delivers_chunks() {
    run_adjusted_script(adjust_plan, |script| {
        for index in 0..200 {
            script.execute_command(&format!("SET {{s}}:chunk{index} {}", "x".repeat(CHUNK_BYTES)));
        }
        let [primary, _, log_replica] = admit_log_replica(script, 15_000);
        let has_sent_chunk = Rc::new(Cell::new(false));
        let filter_flag = has_sent_chunk.clone();
        script.simulation.world.network.frame_filter =
            Some(Box::new(move |_, frame| filter_flag.set(filter_flag.get() || frame.len() >= CHUNK_BYTES)));
        script.wait_until(|_| has_sent_chunk.get());
        script.impair_link(&[primary], &[log_replica], LinkEffect::DelayMs(800), 10_000);
        script.assert_throughout(3_000, |script| script.get_primary() == primary);
        assert!(script.get_replica(log_replica).is_log_replica, "the copy ended within 3 s");
        script.wait_until(|script| !script.get_replica(log_replica).is_log_replica);
        assert_eq!(script.count_probe("replication_copy_aborted"), 0);
    });
}

#[test]
fn log_replica_passes_its_entries_to_a_former_member_if_the_primary_is_lost() {
    run_adjusted_script(adjust_plan, |script| {
        let [primary, former_backup, log_replica] = admit_log_replica(script, 4_000);
        script.inject_fault(&[primary], FaultKind::LoseData(DataLoss::EmptyDisk), 15_000);
        script.inject_fault(&[primary], CRASH, 15_000);
        script.wait_until(|script| script.get_primary() == log_replica);
        let read = script.submit_command("GET {s}:old");
        script.assert_throughout(1_500, |script| !script.is_finished(read));
        assert!(describe_problem(script).contains("has only the recent log"));
        script.wait_until(|script| script.find_replica(former_backup).is_some());
        assert!(script.wait_until(|script| script.is_finished(read)) <= 500);
        assert_values(script);
        release_snapshots(script);
    });
}

#[test]
fn log_replica_hands_over_to_one_whose_log_reaches_a_former_member() {
    run_adjusted_script(use_five_servers, |script| {
        let [primary, former_backup, earlier] = admit_log_replica(script, 6_000);
        script.run_for(500);
        script.inject_fault(&[earlier], CRASH, 3_000);
        script.execute_command("SET {s}:newest 3");
        let later = script.list_members()[1];
        assert!(later != earlier && script.get_replica(later).is_log_replica);
        script.inject_fault(&[primary], CRASH, 20_000);
        script.wait_until(|script| script.get_primary() == later);
        script.wait_until(|script| script.find_replica(former_backup).is_some());
        assert!(
            script.get_replica(former_backup).last_entry.version < script.get_replica(later).applied_version
        );
        let read = script.submit_command("GET {s}:newest");
        assert!(script.wait_until(|script| script.is_finished(read)) <= 1_000);
        assert_eq!(script.wait_for_reply(read), "3");
        assert_values(script);
        release_snapshots(script);
    });
}

#[test]
fn draining_server_completes_the_log_replica_that_replaced_it_as_the_primary() {
    run_adjusted_script(use_five_servers, |script| {
        withhold_snapshots(script);
        let [primary, backup, draining] = script.get_members();
        let store = script.get_configuration().backups[1].store;
        script.execute_admin_request(&AdminRequest::Drain { server: store.to_string() });
        script.wait_until(|script| !script.get_configuration().targets.contains(&store));
        script.inject_fault(&[primary, backup], CRASH, 20_000);
        script.execute_command("SET {s}:new 2");
        assert_eq!(script.get_primary(), draining);
        assert!(!script.get_configuration().targets.contains(&store));
        script.inject_fault(&[draining], CRASH, 2_000);
        script.wait_until(|script| script.get_primary() != draining);
        script.wait_until(|script| script.find_replica(draining).is_some());
        let read = script.submit_command("GET {s}:old");
        assert!(script.wait_until(|script| script.is_finished(read)) <= 1_000);
        assert_values(script);
        release_snapshots(script);
    });
}

#[test]
fn recovery_with_data_loss_uses_the_outdated_data_of_a_running_log_replica() {
    let retain_no_log = |plan: &mut Plan| {
        adjust_plan(plan);
        plan.tuning.retained_log_bytes = 0;
    };
    run_adjusted_script(retain_no_log, |script| {
        withhold_snapshots(script);
        let [primary, backup, outdated] = script.get_members();
        let stored_version = script.get_replica(outdated).applied_version;
        script.inject_fault(&[outdated], CRASH, 1_500);
        script.run_load(2_000);
        script.inject_fault(&[backup], CRASH, 15_000);
        script.execute_command("SET {s}:new 2");
        script.inject_fault(&[primary], CRASH, 15_000);
        script.wait_until(|script| script.get_primary() == outdated);
        assert!(script.get_replica(outdated).is_log_replica);
        script.run_for(3_500);
        let preview = AdminRequest::Recover { partitions: Vec::new(), accept_data_loss: false };
        let AdminReply::Recovery { partitions, .. } = script.execute_admin_request(&preview) else {
            panic!("no preview")
        };
        assert!(partitions[0].last_version >= stored_version, "{partitions:?} lacks {stored_version}");
        script.simulation.accept_data_loss(PartitionId(0)).expect("the recovery appoints a primary");
        release_snapshots(script);
        assert_eq!(
            [script.execute_command("GET {s}:old"), script.execute_command("EXISTS {s}:new")],
            ["1", "0"]
        );
        script.inject_fault(&[outdated], POWER_LOSS, 100);
        assert_eq!(script.execute_command("GET {s}:old"), "1");
        script.simulation.clients.restart_history("after-loss");
    });
}

/// Admits a log replica, and then restarts it and stops its primary. The former backups return after `duration_ms`.
fn restart_log_replica_alone(script: &mut Script, duration_ms: u64) {
    let [primary, _, log_replica] = admit_log_replica(script, duration_ms);
    script.inject_fault(&[primary], POWER_LOSS, 20_000);
    script.inject_fault(&[log_replica], POWER_LOSS, 100);
    script.run_for(5_000);
}

#[test]
fn status_names_the_loss_of_a_log_that_no_full_copy_reaches() {
    run_adjusted_script(adjust_plan, |script| {
        restart_log_replica_alone(script, 10_000);
        let problem = describe_problem(script);
        assert!(problem.contains("has only the recent log"), "{problem}");
        assert!(
            problem.ends_with("loses every write that no running server has in a full copy"),
            "{problem}"
        );
        release_snapshots(script);
        script.run_for(15_000);
        assert_values(script);
    });
}

#[test]
fn writes_of_a_log_replica_can_be_exported_after_the_loss_of_the_only_full_copy() {
    let mut script = Script::start_cluster(1, adjust_plan);
    for command in ["HSET {s}:hash old 1 removed 1", "SET {s}:deleted 1", "ZADD {s}:ranks 1 old"] {
        script.execute_command(command);
    }
    let [primary, _, log_replica] = admit_log_replica(&mut script, 30_000);
    for command in [
        "HSET {s}:hash new 2",
        "HDEL {s}:hash removed",
        "DEL {s}:deleted",
        "ZADD {s}:ranks 2.5 new",
        "RPUSH {s}:list a b",
    ] {
        script.execute_command(command);
    }
    script.inject_fault(&[primary], POWER_LOSS, 30_000);
    script.run_for(5_000);
    script.simulation.accept_data_loss(PartitionId(0)).expect("the recovery appoints a primary");
    let replica = wait_for_superseded(&mut script, log_replica);
    let mut commands = export_commands(&mut script, log_replica, &replica);
    commands.sort();
    assert_eq!(
        commands,
        [
            "DEL {s}:deleted",
            "HDEL {s}:hash removed",
            "HSET {s}:hash new 2",
            "RPUSH {s}:list a b",
            "SET {s}:new 2",
            "ZADD {s}:ranks 2.5 new"
        ]
    );
}

#[test]
fn forced_recovery_joins_a_log_replica_and_a_full_copy() {
    run_adjusted_script(adjust_plan, |script| {
        restart_log_replica_alone(script, 3_000);
        let problem = describe_problem(script);
        assert!(problem.starts_with("down: no second log confirms"), "{problem}");
        script.simulation.accept_data_loss(PartitionId(0)).expect("the recovery appoints a primary");
        assert_eq!(script.count_probe("manager_data_loss_accepted"), 1);
        assert_values(script);
        let members = script.list_members();
        script.inject_fault(&members, POWER_LOSS, 100);
        assert_values(script);
        release_snapshots(script);
    });
}

#[test]
fn forced_recovery_joins_no_copy_of_an_abandoned_history() {
    run_adjusted_script(adjust_plan, |script| {
        withhold_snapshots(script);
        let [primary, backup, outdated] = script.get_members();
        script.inject_fault(&[outdated], CRASH, 3_000);
        script.execute_command("SET {s}:new 2");
        script.run_for(1_500);
        script.inject_fault(&[primary, backup], CRASH, 10_000);
        script.run_for(4_000);
        script.simulation.accept_data_loss(PartitionId(0)).expect("the first recovery appoints a primary");
        assert_eq!(script.get_primary(), outdated);
        script.execute_command("SET {s}:new 3");
        script.inject_fault(&[outdated], CRASH, 25_000);
        script.run_for(10_000);
        script.simulation.accept_data_loss(PartitionId(0)).expect("the second recovery appoints a primary");
        release_snapshots(script);
        assert_values(script);
        script.simulation.clients.restart_history("after-loss");
    });
}

#[test]
fn rebuild_without_the_primary_keeps_its_running_log_replica() {
    run_adjusted_script(adjust_plan, |script| {
        let [primary, _, log_replica] = admit_log_replica(script, 2_000);
        erase_managers(script);
        script.inject_fault(&[primary], POWER_LOSS, 14_000);
        script.simulation.world.machines[primary].device = Device::default();
        script.run_for(2_500);
        request_rebuild(script, log_replica, declare_gone(script, &[primary])).unwrap();
        assert_values(script);
        release_snapshots(script);
    });
}

#[test]
fn former_backup_stores_its_committed_entries_before_it_becomes_a_log_replica() {
    let checkpoint_by_size = |plan: &mut Plan| {
        (plan.tuning.chunk_bytes, plan.tuning.retained_log_bytes) = (CHUNK_BYTES, 0);
    };
    run_adjusted_script(checkpoint_by_size, |script| {
        withhold_snapshots(script);
        script.execute_command("SET {s}:barrier 1");
        let [primary, backup, outdated] = script.get_members();
        let replica = script.get_replica(outdated);
        assert!(replica.applied_version < replica.commit_version);
        script.cut_link(&[outdated], &[primary, backup], 3_000);
        for _ in 0..8 {
            script.execute_command(&format!("SET {{s}}:filler {}", "y".repeat(300_000)));
        }
        script.execute_command("DEL {s}:filler");
        script.run_for(500);
        script.inject_fault(&[backup], CRASH, 20_000);
        script.execute_command("SET {s}:new 2");
        assert!(script.get_replica(outdated).is_log_replica, "{:?}", script.get_replica(outdated));
        script.inject_fault(&[primary], CRASH, 8_000);
        script.run_for(5_000);
        let preview = AdminRequest::Recover { partitions: Vec::new(), accept_data_loss: false };
        let AdminReply::Recovery { partitions, .. } = script.execute_admin_request(&preview) else {
            panic!("no preview")
        };
        assert!(partitions[0].last_version >= replica.commit_version, "{partitions:?} lacks {replica:?}");
        release_snapshots(script);
    });
}

#[test]
fn log_replica_survives_a_power_loss_and_counts_as_the_second_log() {
    run_adjusted_script(adjust_plan, |script| {
        let [primary, _, log_replica] = admit_log_replica(script, 15_000);
        // The first power loss replays the log, and the second reads the catalog.
        for _ in 0..2 {
            script.inject_fault(&[primary, log_replica], POWER_LOSS, 100);
            assert_values(script);
            assert!(script.get_replica(log_replica).is_log_replica);
        }
        release_snapshots(script);
    });
}

#[test]
fn log_replica_slows_short_writes_down_and_keeps_its_space_from_large_ones() {
    run_adjusted_script(adjust_plan, |script| {
        admit_log_replica(script, 30_000);
        let large_command = format!("SET {{s}}:large0 {}", "y".repeat(300_000));
        (0..4).for_each(|_| drop(script.execute_command(&large_command)));
        let (short_command, end_time) =
            (format!("SET {{s}}:large1 {}", "z".repeat(2_100)), script.simulation.world.now + 15 * SECOND);
        let mut large_write = None;
        while script.simulation.world.now < end_time {
            let write = script.submit_command(&short_command);
            assert!(script.wait_until(|script| script.is_finished(write)) < 200);
            if end_time < script.simulation.world.now + 3 * SECOND {
                large_write.get_or_insert_with(|| script.submit_command(&large_command));
            }
        }
        assert!(!script.is_finished(large_write.unwrap()));
        release_snapshots(script);
        assert_eq!(script.wait_for_reply(large_write.unwrap()), "OK");
    });
}

#[test]
fn half_full_log_replica_admits_large_writes_that_fit_one_at_a_time() {
    let adjust_log = |plan: &mut Plan| {
        adjust_plan(plan);
        (plan.tuning.checkpoint_bytes, plan.tuning.segment_bytes) = (4 << 20, 1 << 20);
    };
    run_adjusted_script(adjust_log, |script| {
        admit_log_replica(script, 15_000);
        let command = format!("SET {{s}}:large0 {}", "y".repeat(300_000));
        // The last of these is the first beyond half of the bound.
        (0..15).for_each(|_| drop(script.execute_command(&command)));
        let write = script.submit_command(&command);
        let duration_ms = script.wait_until(|script| script.is_finished(write));
        assert!((2_000..4_000).contains(&duration_ms), "the write took {duration_ms} ms");
        assert_eq!(script.wait_for_reply(write), "OK");
        release_snapshots(script);
    });
}

#[test]
fn full_log_replica_holds_writes_but_not_reads() {
    let limit_log = |plan: &mut Plan| {
        adjust_plan(plan);
        plan.tuning.checkpoint_bytes = 2 << 10;
    };
    run_adjusted_script(limit_log, |script| {
        admit_log_replica(script, 15_000);
        let command = format!("SET {{s}}:large0 {}", "y".repeat(2_100));
        (0..2).for_each(|_| drop(script.execute_command(&command)));
        let write = script.submit_command(&command);
        script.assert_throughout(1_000, |script| !script.is_finished(write));
        assert_values(script);
        release_snapshots(script);
        assert_eq!(script.wait_for_reply(write), "OK");
    });
}

#[test]
#[should_panic(expected = "the write has waited for 10 s")]
fn known_issue_write_above_a_quarter_of_the_free_log_space_waits_for_the_copy() {
    run_adjusted_script(adjust_plan, |script| {
        admit_log_replica(script, 30_000);
        let command = format!("SET {{s}}:large0 {}", "y".repeat(300_000));
        (0..4).for_each(|_| drop(script.execute_command(&command)));
        let write = script.submit_command(&command);
        script.run_for(10_000);
        assert!(script.is_finished(write), "the write has waited for 10 s");
        release_snapshots(script);
    });
}

#[test]
fn log_replica_reaches_a_full_copy_through_a_third_server() {
    run_adjusted_script(use_five_servers, |script| {
        let [_, first, second] = script.get_members();
        let [primary, _, log_replica] = admit_log_replica(script, 2_000);
        script.inject_fault(&[primary], CRASH, 20_000);
        script.cut_link(&[log_replica], &[first, second], 20_000);
        release_snapshots(script);
        script.run_for(3_000);
        let read = script.submit_command("GET {s}:new");
        script.run_for(10_000);
        assert!(script.is_finished(read), "the read has waited for 10 s");
        assert_values(script);
        let frame_count = script.count_probe("replication_frame_relayed");
        script.run_load(2_000);
        assert_eq!(script.count_probe("replication_frame_relayed"), frame_count, "the route has not expired");
    });
}

fn defer_checkpoints(plan: &mut Plan) {
    adjust_plan(plan);
    (plan.tuning.checkpoint_interval_ms, plan.tuning.checkpoint_bytes) = (20_000, 8 << 20);
}

/// Stops both backups while the unapplied log exceeds the bound of the spare server, which it returns.
fn stop_backups_beside_small_server(script: &mut Script) -> Endpoint {
    let members @ [primary, first, second] = script.get_members();
    let spare = script.simulation.cluster.get_servers().find(|server| !members.contains(server)).unwrap();
    script.simulation.cluster.tuning.checkpoint_bytes = 16 << 10;
    script.inject_fault(&[spare], CRASH, 100);
    withhold_snapshots(script);
    let command = format!("SET {{s}}:unapplied {}", "x".repeat(7 * CHUNK_BYTES));
    let applied_version = script.get_replica(primary).applied_version;
    while script.get_replica(primary).applied_version == applied_version {
        script.execute_command(&command);
    }
    // These writes follow a checkpoint, and are too few to cause the next one.
    (0..100).for_each(|_| drop(script.execute_command(&command)));
    script.execute_command("SET {s}:new 2");
    script.inject_fault(&[first, second], CRASH, 3_000);
    spare
}

#[test]
fn server_with_less_memory_than_the_unapplied_log_becomes_a_log_replica() {
    run_adjusted_script(defer_checkpoints, |script| {
        let spare = stop_backups_beside_small_server(script);
        let write = script.submit_command("SET {s}:latest 3");
        script.run_for(1_000);
        assert!(script.is_finished(write), "the write has waited for 1 s");
        assert!(script.get_replica(spare).is_log_replica);
        release_snapshots(script);
        script.wait_until(|script| !script.get_replica(spare).is_log_replica);
        assert_values(script);
        assert_eq!(script.execute_command("GET {s}:latest"), "3");
    });
}

#[test]
fn power_loss_while_a_full_log_starts_again_loses_no_write() {
    for delay_ms in [0, 1, 3, 20] {
        for is_primary_stopped in [false, true] {
            run_adjusted_script(defer_checkpoints, |script| {
                let (primary, spare) = (script.get_primary(), stop_backups_beside_small_server(script));
                script.set_load_enabled(true);
                script.wait_for_probe("replication_full_log_restart_requested");
                script.run_for(delay_ms);
                script.inject_fault(&[if is_primary_stopped { primary } else { spare }], POWER_LOSS, 300);
                release_snapshots(script);
                script.run_for(3_000);
                assert_values(script);
            });
        }
    }
}
