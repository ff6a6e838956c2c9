//! Failed syncs, power loss, damage and full disks.

use rushkv_sim::driver::{Endpoint, SECOND};
use rushkv_sim::plan::{DataLoss, FaultKind, StopKind};
use rushkv_sim::report::ViolationKind;
use rushkv_types::Version;
use rushkv_types::storage::{Disk, WriteBatch, get_replica_prefix};

use crate::harness::{MANAGERS, POWER_LOSS, Script, run_adjusted_script, run_script};

/// Restarts `machine` with flipped bits until they hit a synced batch that a later batch follows.
fn damage_log(script: &mut Script, machine: Endpoint) {
    for _ in 0..20 {
        script.run_load(200);
        script.inject_fault(&[machine], FaultKind::LoseData(DataLoss::BitFlips(512)), 10);
        script.wait_until(|script| script.is_verified_member(machine));
        if script.count_probe("replication_damaged_log_registered") > 0 {
            return;
        }
    }
    panic!("20 restarts with flipped bits reported no damage");
}

#[test]
fn failed_sync_ends_the_service_of_the_store() {
    run_script(|script| {
        let [_, _, backup] = script.get_members();
        let durable_version = script.get_replica(backup).durable_version;
        script.inject_fault(&[backup], FaultKind::FailSync, 0);
        script.set_load_enabled(true);
        script.wait_for_probe("replication_store_failed");
        script.wait_until(|script| {
            script.find_replica(backup).is_none_or(|status| status.durable_version != durable_version)
        });
        assert!(script.find_replica(backup).is_none(), "the store synced again instead of stopping");
    });
}

#[test]
fn write_in_a_new_segment_survives_power_loss() {
    run_adjusted_script(
        |plan| plan.tuning.segment_bytes = 8 << 10,
        |script| {
            let members = script.get_members();
            let count_files = |script: &Script| {
                script.simulation.world.machines[members[0]].device.filesystem.borrow().list_files().len()
            };
            let (file_count, mut write_count) = (count_files(script), 0);
            // Two spare segments exist already, so the third new file proves that the first is in use.
            while count_files(script) < file_count + 3 {
                script.execute_command("INCR {s}:n");
                write_count += 1;
            }
            script.inject_fault(&members, POWER_LOSS, 10);
            assert_eq!(script.execute_command("GET {s}:n"), write_count.to_string());
        },
    );
}

#[test]
fn unsynced_tail_is_dropped_without_a_report_of_damage() {
    run_script(|script| {
        let [_, _, backup] = script.get_members();
        for _ in 0..5 {
            script.submit_command("INCR {s}:n");
            script.wait_until(|script| {
                script.get_replica(backup).durable_version < script.get_replica(backup).last_entry.version
            });
            script.inject_fault(&[backup], POWER_LOSS, 10);
            script.wait_until(|script| script.is_verified_member(backup));
            script.run_for(20_000);
        }
        assert_eq!(script.count_probe("replication_damaged_log_registered"), 0);
    });
}

#[test]
fn damaged_log_is_repaired_and_then_counts_for_recovery() {
    run_script(|script| {
        let [first, second, damaged] = script.get_members();
        damage_log(script, damaged);
        script.inject_fault(&[first], FaultKind::LoseData(DataLoss::EmptyDisk), 10);
        script.inject_fault(&[second, damaged], POWER_LOSS, 10);
        assert_eq!(script.count_probe("sim_empty_disk"), 1);
        script.check_service();
    });
}

/// Damages a table of `machine`, and runs load until the server has found that and exited.
fn damage_table(script: &mut Script, machine: Endpoint) {
    script.inject_fault(&[machine], FaultKind::DamageTable, 0);
    script.set_load_enabled(true);
    script.wait_for_probe("replication_table_damaged");
    script.wait_until(|script| script.find_replica(machine).is_none());
    script.set_load_enabled(false);
}

#[test]
fn store_with_a_damaged_table_is_rebuilt() {
    run_adjusted_script(
        |plan| plan.tuning.checkpoint_interval_ms = 100,
        |script| {
            let [damaged, ..] = script.get_members();
            let store = script.get_configuration().primary.store;
            damage_table(script, damaged);
            script.wait_until(|script| script.is_verified_member(damaged));
            assert_eq!(script.count_probe("replication_damaged_store_released"), 1);
            assert!(!script.get_configuration().contains_store(store));
        },
    );
}

#[test]
fn store_with_a_damaged_table_is_kept_until_two_other_members_work() {
    run_adjusted_script(
        |plan| plan.tuning.checkpoint_interval_ms = 100,
        |script| {
            let [_, absent, damaged] = script.get_members();
            script.evict_backup(absent, 9_000);
            damage_table(script, damaged);
            script.assert_throughout(3_000, |script| script.find_replica(damaged).is_none());
            assert_eq!(script.count_probe("replication_damaged_store_released"), 0);
            script.wait_for_probe("replication_damaged_store_released");
            assert!(script.is_verified_member(absent));
        },
    );
}

#[test]
fn store_with_a_damaged_table_is_kept_until_its_replacement_is_a_member() {
    run_adjusted_script(
        |plan| {
            plan.topology.server_count = 4;
            (plan.tuning.checkpoint_interval_ms, plan.tuning.replacement_timeout_ms) = (100, 1_500);
        },
        |script| {
            let [primary, backup, damaged] = script.get_members();
            let store = script.get_configuration().backups[1].store;
            let spare = (MANAGERS.len()..).find(|machine| ![primary, backup, damaged].contains(machine));
            script.cut_link(&[damaged], &MANAGERS, 7_000);
            script.cut_link(&[spare.unwrap()], &[primary, backup], 9_000);
            damage_table(script, damaged);
            script.wait_until(|script| !script.get_configuration().targets.contains(&store));
            // The damaged store now has the only copy that is running.
            script.inject_fault(&[primary, backup], FaultKind::Freeze, 9_000);
            script.run_for(8_000);
            assert_eq!(script.count_probe("replication_damaged_store_released"), 0);
            script.wait_for_probe("replication_damaged_store_released");
        },
    );
}

#[test]
fn store_with_a_damaged_table_is_not_released_by_a_leader_without_a_quorum() {
    run_adjusted_script(
        |plan| plan.tuning.checkpoint_interval_ms = 100,
        |script| {
            let [_, _, damaged] = script.get_members();
            let end_time = script.simulation.world.now + 9 * SECOND;
            script.cut_link(&[damaged], &MANAGERS, 9_000);
            damage_table(script, damaged);
            script.wait_until(|script| script.simulation.world.now >= end_time);
            let cluster = &script.simulation.cluster;
            let is_follower = |&machine: &Endpoint| !cluster.get_manager(machine).unwrap().is_leader();
            let followers: Vec<_> = MANAGERS.into_iter().filter(is_follower).collect();
            script.inject_fault(&followers, FaultKind::Freeze, 3_000);
            script.run_for(2_900);
            assert_eq!(script.count_probe("replication_damaged_store_released"), 0);
            script.wait_for_probe("replication_damaged_store_released");
        },
    );
}

#[test]
fn applied_version_matches_the_data_after_interrupted_checkpoints() {
    run_adjusted_script(
        |plan| plan.tuning.checkpoint_bytes = 512,
        |script| {
            let members = script.get_members();
            for operation_count in 0..8 {
                script.run_load(100);
                let applied_version = script.get_replica(members[0]).applied_version;
                script.inject_fault(
                    &members,
                    FaultKind::StopDuringRecovery(StopKind::PowerLoss, operation_count),
                    10,
                );
                script.check_service();
                assert!(
                    applied_version > Version::NONE
                        && script.get_replica(members[0]).applied_version >= applied_version
                );
            }
            assert_eq!(script.count_probe("sim_recovery_interrupted"), 3 * 8);
        },
    );
}

#[test]
fn background_comparison_reports_a_replica_that_differs() {
    let mut script = Script::start_cluster(1, |plan| plan.tuning.digest_interval_ms = 1_000);
    let [_, _, backup] = script.get_members();

    let mut batch = WriteBatch::default();
    batch.push_operation(
        &[&get_replica_prefix(script.get_replica(backup).replica), b"\0\0extra"],
        Some(b"value"),
    );
    script.simulation.world.machines[backup].device.get_engine().write_batch(&batch).unwrap();
    let end_time = script.simulation.world.now + 5 * SECOND;
    // The simulator's own comparison comes first.
    assert_eq!(script.simulation.run_until(end_time).unwrap_err().kind, ViolationKind::State);
    let violation = script.simulation.run_until(end_time).unwrap_err();
    assert_eq!(violation.kind, ViolationKind::ForbiddenEvent);
    assert!(violation.message.ends_with("replication_digest_mismatch"), "{violation}");
}

#[test]
fn full_disks_refuse_writes_until_there_is_space() {
    run_adjusted_script(
        |plan| plan.tuning.segment_bytes = 8 << 10,
        |script| {
            script.inject_fault(&script.get_members(), FaultKind::FillDisk, 3_000);
            script.set_load_enabled(true);
            script.wait_for_probe("log_write_no_space");
            let write = script.submit_command("SET {s}:a 1");
            script.assert_throughout(1_000, |script| !script.is_finished(write));
            assert_eq!(script.wait_for_reply(write), "OK");
            assert_eq!(script.count_probe("replication_store_failed"), 0);
        },
    );
}

#[test]
fn disks_that_become_slow_together_make_no_server_unfit() {
    run_script(|script| {
        script.set_load_enabled(true);
        script.run_for(2_000);
        script.inject_fault(&script.get_members(), FaultKind::SlowDiskMs(20), 6_000);
        script.run_for(5_000);
        assert_eq!(script.count_probe("replication_disk_slow"), 0);
    });
}

#[test]
fn last_disk_to_recover_from_a_common_slowdown_is_not_slow() {
    run_script(|script| {
        script.set_load_enabled(true);
        script.run_for(2_000);
        for (member, duration_ms) in script.get_members().into_iter().zip([3_000, 3_000, 3_100]) {
            script.inject_fault(&[member], FaultKind::SlowDiskMs(40), duration_ms);
        }
        script.run_for(4_000);
        assert_eq!(script.count_probe("replication_disk_slow"), 0);
    });
}

#[test]
fn stall_of_a_shared_device_changes_no_configuration() {
    run_script(|script| {
        script.set_load_enabled(true);
        script.run_for(2_000);
        let epoch = script.get_configuration().epoch;
        for durations_ms in
            [[400, 300, 300], [100, 100, 170], [170, 100, 100], [1_800, 1_400, 1_400], [700, 700, 1_500]]
        {
            for (member, duration_ms) in script.get_members().into_iter().zip(durations_ms) {
                script.inject_fault(&[member], FaultKind::StallDisk, duration_ms);
            }
            script.run_for(20_000);
            assert_eq!(script.get_configuration().epoch, epoch, "after stalls of {durations_ms:?} ms");
        }
    });
}

#[test]
fn small_writes_keep_the_log_within_its_space() {
    const MAX_LOG_BYTES: u64 = 256 << 10;
    run_script(|script| {
        // The primary must also respect the space of a backup.
        let [_, _, backup] = script.get_members();
        script.simulation.world.machines[backup].device.space.max_log_bytes = Some(MAX_LOG_BYTES);
        for count in 1..=1_000 {
            assert_eq!(script.execute_command("INCR counter"), count.to_string());
            let files = script.simulation.world.machines[backup].device.list_files().unwrap();
            let log_bytes: u64 = files.iter().map(|(_, byte_count)| byte_count).sum();
            assert!(log_bytes <= 3 * MAX_LOG_BYTES, "the log has {log_bytes} bytes after {count} writes");
        }
    });
}
