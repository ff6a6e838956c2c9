//! Logs that differ when the primary changes.

use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::{DataLoss, FaultKind};
use rushkv_types::{EntryId, PartitionId, Version};

use crate::harness::{CRASH, MANAGERS, POWER_LOSS, Script, run_script};

/// Crashes the primary while a write is on only one backup, and returns the write's entry.
fn crash_primary_with_partial_write(script: &mut Script, reached: Endpoint, missed: Endpoint) -> EntryId {
    let primary = script.get_primary();
    let version = script.get_replica(primary).last_entry.version;
    script.impair_link(&[primary], &[missed], LinkEffect::Drop, 20);
    script.submit_command("INCR {s}:n");
    script.wait_until(|script| script.get_replica(reached).durable_version > version);
    assert_eq!(script.get_replica(missed).last_entry.version, version);
    script.inject_fault(&[primary], CRASH, 1_000);
    script.get_replica(reached).last_entry
}

fn contains_entry(script: &Script, machine: Endpoint, entry: EntryId) -> bool {
    let replicator = script.simulation.cluster.get_replicator(machine).unwrap();
    replicator.inspect_entries(PartitionId(0), Version::NONE).iter_entries().any(|(other, _)| other == entry)
}

#[test]
fn restarted_primary_never_reuses_an_entry_id() {
    run_script(|script| {
        let [primary, backup, _] = script.get_members();
        let version = script.get_replica(primary).last_entry.version;
        script.inject_fault(&[primary], FaultKind::SaveDiskImage, 0);
        script.submit_command("INCR {s}:n");
        script.wait_until(|script| script.get_replica(backup).durable_version > version);
        let entry = script.get_replica(backup).last_entry;
        // A power loss drops the unsynced entry only by chance, whereas the image never has it.
        script.inject_fault(&[primary], FaultKind::LoseData(DataLoss::OldDisk), 20);
        script.wait_until(|script| script.find_replica(primary).is_some());
        assert_eq!(script.get_replica(primary).last_entry.version, version);

        script.wait_until(Script::is_serving);
        assert!(script.get_configuration().primary_epoch > entry.epoch);
        assert_eq!(script.execute_command("GET {s}:n"), "1");
    });
}

#[test]
fn new_primary_commits_its_tail_under_the_original_epoch() {
    run_script(|script| {
        let [_, successor, other] = script.get_members();
        let entry = crash_primary_with_partial_write(script, successor, other);
        script.wait_until(|script| script.is_serving_primary(successor));
        assert!(script.get_replica(successor).commit_version > entry.version);
        assert!(contains_entry(script, successor, entry) && contains_entry(script, other, entry));
    });
}

#[test]
fn backup_drops_what_the_new_primary_lacks_before_it_serves() {
    run_script(|script| {
        let [_, successor, other] = script.get_members();
        let entry = crash_primary_with_partial_write(script, other, successor);
        script.wait_until(|script| script.is_serving_primary(successor));
        assert!(!contains_entry(script, other, entry));
        assert_eq!(script.count_probe("replication_tail_truncated"), 1);
    });
}

#[test]
fn restart_keeps_entries_beyond_the_local_commit_point() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        script.execute_command("SET {s}:a acknowledged");
        script.inject_fault(&[first, second], POWER_LOSS, 10);
        script.inject_fault(&[primary], FaultKind::LoseData(DataLoss::EmptyDisk), 3_000);
        script.run_for(11);
        for status in [first, second].map(|backup| script.get_replica(backup)) {
            assert!(status.commit_version < status.last_entry.version, "{status:?}");
        }
        assert_eq!(script.execute_command("GET {s}:a"), "acknowledged");
    });
}

#[test]
fn logs_of_equal_length_from_successive_primaries_are_reconciled() {
    run_script(|script| {
        let [first, second, third] = script.get_members();
        let version = script.get_replica(first).last_entry.version + 1;
        script.cut_link(&[first], &[second, third], 20);
        script.cut_link(&[second], &[third], 400);
        script.submit_command("INCR {s}:n");
        script.wait_until(|script| script.get_replica(first).durable_version == version);
        let first_entry = script.get_replica(first).last_entry;
        script.inject_fault(&[first], CRASH, 1_000);
        script.wait_until(|script| script.get_replica(second).durable_version == version);
        let second_entry = script.get_replica(second).last_entry;
        script.inject_fault(&[second], CRASH, 1_000);
        script.wait_until(|script| script.get_replica(third).durable_version == version);
        let third_entry = script.get_replica(third).last_entry;
        assert!(first_entry.epoch < second_entry.epoch && second_entry.epoch < third_entry.epoch);

        script.wait_until(|script| script.is_verified_member(first) && script.is_verified_member(second));
        assert_eq!(script.count_probe("replication_tail_truncated"), 2);
    });
}

#[test]
fn write_of_a_demoted_primary_is_answered_with_its_true_outcome() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        script.set_load_enabled(true);
        script.cut_link(&[primary], &MANAGERS, 400);
        script.impair_link(&[primary], &[first, second], LinkEffect::Drop, 400);
        // The random load may send no write before the primary starts to hold them.
        script.send_lines(session, "SET {orphan} 1");
        script.wait_for_probe("server_orphan_discarded");
        assert_eq!(script.read_session_text(session), "MOVED");
        assert_eq!(
            script.count_probe("server_orphan_unknown") + script.count_probe("server_hold_timeout"),
            0
        );
    });
}
