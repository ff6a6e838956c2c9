//! The change feed, whose oracle checks every event, and the archive.

use rushkv_manager::admin::AdminRequest;
use rushkv_sim::driver::MILLISECOND;
use rushkv_types::PartitionId;
use rushkv_types::retention::{ArchivePolicy, LogGap, LogRetention};
use rushkv_types::storage::{DiskSpace, Scan, SpaceLevel, get_replica_data_range, get_replica_range};

use crate::harness::{POWER_LOSS, Script, run_adjusted_script, run_script};

fn list_gaps(script: &Script) -> &[(PartitionId, LogGap)] {
    &script.simulation.feed.as_ref().expect("the feed has started").gaps
}

fn measure_retained_bytes(script: &Script) -> u64 {
    let (machine, replica) = (script.get_primary(), script.get_replica(script.get_primary()).replica);
    let engine = script.simulation.world.machines[machine].device.get_engine();
    let (start, end) = (get_replica_data_range(replica).end, get_replica_range(replica).end);
    let (scan, mut byte_count) = (Scan { start: &start, end: &end, is_reverse: false, snapshot: None }, 0);
    let mut count_entry = |_: &[u8], value: &[u8]| {
        byte_count += value.len() as u64;
        true
    };
    engine.scan_range(scan, &mut count_entry).unwrap();
    byte_count
}

#[test]
fn feed_follows_a_failover_within_200_ms_of_the_first_write() {
    run_script(|script| {
        script.simulation.start_feed(u64::MAX, None).unwrap();
        script.run_load(300);
        script.inject_fault(&[script.get_primary()], POWER_LOSS, 2_000);
        script.execute_command("SET key value");
        let start_time = script.simulation.world.now;
        script.simulation.wait_for_feed().unwrap();
        assert!(script.simulation.world.now - start_time < 200 * MILLISECOND);
        assert_eq!(list_gaps(script), []);
    });
}

#[test]
fn forced_recovery_is_a_gap() {
    run_script(|script| {
        script.simulation.start_feed(u64::MAX, None).unwrap();
        script.accept_data_loss();
        script.run_load(200);
        script.simulation.wait_for_feed().unwrap();
        assert_eq!(list_gaps(script), [(PartitionId(0), LogGap::Diverged)]);
    });
}

#[test]
fn retained_log_is_bounded_and_is_deleted_when_the_feed_is_off() {
    run_adjusted_script(
        |plan| plan.tuning.checkpoint_interval_ms = 100,
        |script| {
            assert_eq!(measure_retained_bytes(script), 0);
            script.simulation.enable_retention(32 << 10).unwrap();
            for _ in 0..12 {
                script.execute_command(&format!("SET key {}", "v".repeat(4_000)));
                script.wait_until(|script| {
                    let status = script.get_replica(script.get_primary());
                    status.applied_version == status.commit_version
                });
                assert!((4_000..33 << 10).contains(&measure_retained_bytes(script)));
            }
            script.execute_admin_request(&AdminRequest::SetLogRetention { retention: None });
            script.wait_until(|script| measure_retained_bytes(script) == 0);
        },
    );
}

/// Checks that a consumer that has read all writes has no gap once the entries of `log_entries` have expired.
fn check_cursor_after_expiry(log_entries: impl Fn(&mut Script)) {
    let script = &mut Script::start_cluster(1, |plan| plan.tuning.checkpoint_interval_ms = 100);
    let retention = Some(LogRetention { duration_ms: 10_000, ..LogRetention::default() });
    script.execute_admin_request(&AdminRequest::SetLogRetention { retention });
    script.run_for(1_000);
    script.execute_command(&format!("SET key {}", "v".repeat(1_000)));
    script.wait_until(|script| measure_retained_bytes(script) > 1_000);
    let replicator = script.simulation.cluster.get_replicator(script.get_primary()).unwrap();
    let cursor = replicator.get_commit_cursor(PartitionId(0));
    log_entries(script);
    script.run_for(30_000);
    assert!(measure_retained_bytes(script) < 1_000, "the write has not expired");
    let replicator = script.simulation.cluster.get_replicator(script.get_primary()).unwrap();
    let log = replicator.open_retained_log(PartitionId(0), Some(cursor)).unwrap().unwrap();
    let engine = script.simulation.world.machines[script.get_primary()].device.get_engine();
    log.visit_entries(engine, &mut |_, _| Ok(true))
        .unwrap()
        .unwrap_or_else(|gap| panic!("the consumer has a gap: {gap}"));
}

#[test]
fn expired_entries_without_a_write_are_no_gap() {
    // The next primary logs an empty entry.
    check_cursor_after_expiry(|script| script.inject_fault(&[script.get_primary()], POWER_LOSS, 500));
}

#[test]
#[should_panic(expected = "the consumer has a gap")]
fn known_issue_expired_entry_with_only_an_internal_record_is_a_gap() {
    check_cursor_after_expiry(|script| _ = script.execute_command("RKV.ONCE absent id DEL absent"));
}

#[test]
fn writes_stay_for_one_retention_after_a_longer_outage() {
    let script = &mut Script::start_cluster(1, |plan| plan.tuning.checkpoint_interval_ms = 100);
    let retention = Some(LogRetention { duration_ms: 10_000, ..LogRetention::default() });
    script.execute_admin_request(&AdminRequest::SetLogRetention { retention });
    script.run_for(1_000);
    script.execute_command(&format!("SET key {}", "v".repeat(1_000)));
    script.wait_until(|script| measure_retained_bytes(script) > 1_000);
    script.run_for(1_000);
    script.inject_fault(&script.get_members(), POWER_LOSS, 15_000);
    script.run_for(22_000);
    script.execute_command("GET key");
    assert!(measure_retained_bytes(script) > 1_000, "the write has expired");
    script.run_for(10_000);
    assert!(measure_retained_bytes(script) < 1_000, "the write has not expired");
}

fn set_disk_space(script: &mut Script, space: DiskSpace) {
    for machine in script.get_members() {
        script.simulation.world.machines[machine].device.space = space;
    }
}

#[test]
fn retained_logs_take_at_most_a_quarter_of_the_disk() {
    let script = &mut Script::start_cluster(1, |plan| plan.tuning.checkpoint_interval_ms = 100);
    set_disk_space(script, DiskSpace { capacity_bytes: Some(128 << 10), ..DiskSpace::default() });
    script.simulation.enable_retention(u64::MAX).unwrap();
    (0..40).for_each(|_| _ = script.execute_command(&format!("SET key {}", "v".repeat(4_000))));
    script.run_for(1_000);
    assert!((24 << 10..33 << 10).contains(&measure_retained_bytes(script)));
}

#[test]
fn full_disk_keeps_the_entries_that_the_archive_has_not_uploaded() {
    let script = &mut Script::start_cluster(1, |plan| plan.tuning.checkpoint_interval_ms = 100);
    script.simulation.enable_retention(u64::MAX).unwrap();
    script.simulation.enable_archive(ArchivePolicy { retention_ms: 600_000, interval_ms: 2_000 }).unwrap();
    script.wait_for_probe("server_archive_snapshot_written");
    script.run_load(3_000);
    set_disk_space(script, DiskSpace { level: SpaceLevel::Full, ..DiskSpace::default() });
    script.run_for(5_000);
    let (progress, listing) = script.simulation.read_archive(PartitionId(0)).unwrap();
    assert_eq!(listing.list_ranges(&progress).len(), 1);
    assert_eq!(script.count_probe("server_archive_snapshot_written"), 1);
}

#[test]
fn change_of_primary_right_after_a_snapshot_leaves_no_gap_in_the_archive() {
    run_adjusted_script(
        |plan| plan.tuning.checkpoint_interval_ms = 100,
        |script| {
            script.simulation.enable_retention(u64::MAX).unwrap();
            // The second snapshot starts after the retention, between two uploads of the log.
            script
                .simulation
                .enable_archive(ArchivePolicy { retention_ms: 5_000, interval_ms: 2_000 })
                .unwrap();
            script.set_load_enabled(true);
            script.wait_until(|script| script.count_probe("server_archive_snapshot_written") == 2);
            script.inject_fault(&[script.get_primary()], POWER_LOSS, 2_000);
            script.run_load(1_500);
            let (progress, listing) = script.simulation.read_archive(PartitionId(0)).unwrap();
            let ranges = listing.list_ranges(&progress);
            assert!(matches!(&ranges[..], [range] if range.end() - range.start() > 5_000), "{ranges:?}");
        },
    );
}
