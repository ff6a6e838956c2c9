//! Restarts after which the remaining logs do not prove that they hold every acknowledged write.

use rushkv_manager::admin::{AdminReply, AdminRequest, PartitionRecovery};
use rushkv_sim::driver::Endpoint;
use rushkv_sim::plan::{DataLoss, FaultKind};

use crate::harness::{CRASH, MANAGERS, POWER_LOSS, Script, run_script};

const EMPTY_DISK: FaultKind = FaultKind::LoseData(DataLoss::EmptyDisk);
const OLD_DISK: FaultKind = FaultKind::LoseData(DataLoss::OldDisk);
const COMMAND: &str = "`rushkv admin recover --accept-data-loss`";

fn get_address(script: &Script, machine: Endpoint) -> String {
    script.simulation.world.machines[machine].client_address.clone()
}

/// Requires the partition not to serve for 5 s, and returns the problem that `admin status` then reports.
pub fn expect_refusal(script: &mut Script) -> String {
    script.assert_throughout(5_000, |script| !script.is_serving());
    let AdminReply::Status(mut status) = script.execute_admin_request(&AdminRequest::Status) else {
        panic!("expected a status");
    };
    assert!(!status.healthy);
    status.partitions.remove(0).problem.expect("the partition has a problem")
}

fn preview_recovery(script: &mut Script) -> PartitionRecovery {
    let request = AdminRequest::Recover { partitions: Vec::new(), accept_data_loss: false };
    match script.execute_admin_request(&request) {
        AdminReply::Recovery { mut partitions, .. } => partitions.remove(0),
        reply => panic!("expected a preview: {reply:?}"),
    }
}

#[test]
fn old_disk_among_empty_disks_is_refused_right_after_the_write() {
    for (seed, old_index) in [(1, 0), (2, 1), (3, 2)] {
        let mut script = Script::start_cluster(seed, |_| {});
        let mut members = script.list_members();
        let old = members.remove(old_index);
        script.execute_command("SET {s}:k old");
        script.inject_fault(&[old], FaultKind::SaveDiskImage, 0);
        script.execute_command("SET {s}:k new");
        script.inject_fault(&[old], OLD_DISK, 10);
        script.inject_fault(&members, EMPTY_DISK, 10);
        assert_eq!((script.count_probe("sim_old_disk"), script.count_probe("sim_empty_disk")), (1, 2));

        let problem = expect_refusal(&mut script);
        let (first, second) = (members[0].min(members[1]), members[0].max(members[1]));
        let missing_logs =
            format!("the logs of {}, {} are gone", get_address(&script, first), get_address(&script, second));
        assert!(problem.contains(&missing_logs) && problem.contains(COMMAND), "{problem}");
    }
}

#[test]
fn old_disk_and_one_empty_disk_are_refused_after_an_eviction() {
    let mut script = Script::start_cluster(1, |_| {});
    let [old, emptied, evicted] = script.get_members();
    script.evict_backup(evicted, 1_000);
    script.inject_fault(&[old], FaultKind::SaveDiskImage, 0);
    script.execute_command("SET {s}:k new");
    script.inject_fault(&[old], OLD_DISK, 10);
    script.inject_fault(&[emptied], EMPTY_DISK, 10);
    assert!(expect_refusal(&mut script).contains(COMMAND));
}

#[test]
fn removal_of_the_other_members_does_not_make_one_log_a_proof() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    let [survivor, first, second] = script.get_members();
    script.inject_fault(&[first, second], FaultKind::Remove, 12_000);
    script.inject_fault(&[first, second], CRASH, 12_000);
    script.inject_fault(&[survivor], POWER_LOSS, 10);
    assert!(expect_refusal(&mut script).contains("are gone"));
    assert_eq!(preview_recovery(&mut script).primary, get_address(&script, survivor));
}

#[test]
fn recorded_commit_survives_the_managers_and_shows_the_missing_writes() {
    // The restarted managers need the reports of three stores.
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 5);
    let [primary, first, old] = script.get_members();
    script.inject_fault(&[old], FaultKind::SaveDiskImage, 0);
    let old_version = script.get_replica(old).durable_version;
    script.run_for(3_000);
    let revision = script.simulation.cluster.map.revision;
    script.run_load(500);
    script.run_for(2_000);
    let version = script.get_replica(primary).commit_version;
    assert_eq!(script.simulation.cluster.map.revision, revision, "recording a commit changed the map");
    script.inject_fault(&MANAGERS, POWER_LOSS, 10);
    script.inject_fault(&[old], OLD_DISK, 10);
    script.inject_fault(&[primary, first], EMPTY_DISK, 10);

    let problem = expect_refusal(&mut script);
    assert!(problem.contains("lacks acknowledged writes"), "{problem}");
    let recovery = preview_recovery(&mut script);
    assert_eq!((recovery.last_version, recovery.known_committed_version), (old_version, version));
}

#[test]
fn status_names_the_command_and_its_risk_while_one_restarted_member_waits() {
    run_script(|script| {
        let [restarted, evicted, dead] = script.get_members();
        script.evict_backup(evicted, 1_000);
        script.inject_fault(&[dead], CRASH, 7_000);
        script.inject_fault(&[restarted, evicted], POWER_LOSS, 10);
        let problem = expect_refusal(script);
        let expected_parts = [
            format!("start {}", get_address(script, dead)),
            COMMAND.to_owned(),
            format!("loses acknowledged writes if the disk of {} is old", get_address(script, restarted)),
        ];
        assert!(expected_parts.iter().all(|part| problem.contains(part)), "{problem}");
        assert_eq!(problem.matches("rushkv admin").count(), 1, "{problem}");
        assert_eq!(preview_recovery(script).primary, get_address(script, restarted));
    });
}

/// Inverts one bit of `value` in the log of the stopped server on `machine`.
pub fn damage_value(script: &mut Script, machine: Endpoint, value: &str) {
    script.simulation.cluster.lineages[machine].first_intact_incarnation = u64::MAX;
    let disk = script.simulation.world.machines[machine].device.get_storage().disk;
    for (name, _) in disk.list_files().unwrap() {
        let bytes = disk.read_file(&name).unwrap();
        if let Some(offset) = bytes.windows(value.len()).position(|window| window == value.as_bytes()) {
            disk.write_at(&name, offset as u64, &[bytes[offset] ^ 1]).unwrap();
            return disk.sync_file(&name).unwrap();
        }
    }
    panic!("no file of machine {machine} has {value}");
}

#[test]
fn two_logs_with_a_damaged_last_batch_wait_for_the_third() {
    run_script(|script| {
        let [first, second, third] = script.get_members();
        script.execute_command("SET {s}:k acknowledged");
        script.inject_fault(&[first, second], CRASH, 10);
        script.inject_fault(&[third], CRASH, 9_000);
        [first, second].into_iter().for_each(|machine| damage_value(script, machine, "acknowledged"));
        script.run_for(500);
        // The second start finds a valid log.
        script.inject_fault(&[first, second], POWER_LOSS, 10);
        let problem = expect_refusal(script);
        assert!(problem.contains("truncated after an invalid last batch"), "{problem}");
        assert_eq!(script.execute_command("GET {s}:k"), "acknowledged");
        script.wait_until(|script| {
            !script.simulation.cluster.get_replicator(first).unwrap().has_dropped_tail()
        });
    });
}

#[test]
fn old_disk_does_not_confirm_a_log_with_a_damaged_last_batch() {
    run_script(|script| {
        let [old, damaged, intact] = script.get_members();
        let image = script.simulation.world.machines[old].device.create_durable_image();
        script.execute_command("SET {s}:k earlier");
        script.run_for(3_000);
        script.execute_command("SET {s}:k acknowledged");
        script.inject_fault(&[old], POWER_LOSS, 10);
        script.inject_fault(&[damaged], CRASH, 10);
        script.inject_fault(&[intact], CRASH, 9_000);
        damage_value(script, damaged, "acknowledged");
        script.simulation.world.machines[old].device = image;
        script.simulation.cluster.lineages[old].first_intact_incarnation = u64::MAX;
        script.run_for(500);
        let problem = expect_refusal(script);
        let expected = format!("the log of {} is truncated", get_address(script, damaged));
        assert!(problem.contains(&expected), "{problem}");
        assert_eq!(script.execute_command("GET {s}:k"), "acknowledged");
    });
}

#[test]
#[should_panic(expected = "the condition is still false")]
fn known_issue_sole_restarted_member_waits_for_an_operator() {
    let mut script = Script::start_cluster(1, |plan| plan.topology.server_count = 4);
    let [first, second, third] = script.get_members();
    script.inject_fault(&[second, third], POWER_LOSS, 20_000);
    script.inject_fault(&[first], POWER_LOSS, 10);
    script.execute_command("GET {s}:k");
}
