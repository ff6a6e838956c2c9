//! An archive whose store fails or loses objects.

use rushkv_archive::{KeySelection, ObjectStore, TimeRange, intersect_ranges};
use rushkv_types::PartitionId;
use rushkv_types::retention::ArchivePolicy;
use rushkv_types::storage::DiskSpace;

use crate::harness::{POWER_LOSS, Script, run_adjusted_script};
use crate::status_advice::fetch_status;

/// Runs `steps` once the archive has a snapshot with pages, and a log after it.
fn run_archive_script(steps: impl Fn(&mut Script)) {
    run_adjusted_script(
        |plan| plan.tuning.checkpoint_interval_ms = 100,
        |script| {
            script.simulation.enable_retention(u64::MAX).unwrap();
            script.run_load(500);
            let policy = ArchivePolicy { retention_ms: 3_600_000, interval_ms: 200 };
            script.simulation.enable_archive(policy).unwrap();
            script.wait_for_probe("server_archive_snapshot_written");
            script.run_load(1_000);
            script.wait_until(is_restorable);
            steps(script)
        },
    );
}

/// Returns whether the store has all objects for a restore to its end.
fn is_restorable(script: &Script) -> bool {
    let (progress, listing) = script.simulation.read_archive(PartitionId::FIRST).unwrap();
    let store = &*script.simulation.cluster.archive_store;
    let plan = listing.plan_restore(&progress, None).ok().flatten();
    plan.is_some_and(|mut plan| plan.verify_objects(store, &KeySelection::All).is_ok())
}

fn fetch_archive_warnings(script: &mut Script) -> Vec<String> {
    fetch_status(script).warnings.into_iter().filter(|warning| warning.starts_with("the archive")).collect()
}

#[test]
fn idle_primary_replaces_the_objects_that_the_store_has_lost() {
    // The retained log still has the writes of the log objects.
    for (pattern, has_gap) in [("/log/", false), ("/pages/", true), ("/snapshots/", true), ("/", true)] {
        run_archive_script(|script| {
            script.simulation.cluster.archive_store.remove_objects(pattern);
            assert!(!is_restorable(script), "{pattern}");
            script.run_for(15_000);
            assert!(is_restorable(script), "{pattern}");
            let warnings = fetch_archive_warnings(script);
            assert_eq!(
                warnings.iter().any(|text| text.contains("has had a gap")),
                has_gap,
                "{pattern}: {warnings:?}"
            );
        });
    }
}

#[test]
fn failing_store_is_reported_with_its_lag_across_a_change_of_primary() {
    run_archive_script(|script| {
        script.simulation.cluster.archive_store.set_failure_percent(100);
        script.run_for(15_000);
        let primary = script.get_primary();
        script.inject_fault(&[primary], POWER_LOSS, 6_000);
        script.wait_until(|script| script.get_primary() != primary && script.is_serving());
        let server = script.simulation.cluster.get_server(script.get_primary()).unwrap();
        assert!(server.get_statistics().archive_lag_seconds >= 15);
        let warnings = fetch_archive_warnings(script);
        assert!(
            matches!(&warnings[..], [text] if text.contains("the simulated store has failed")),
            "{warnings:?}"
        );
        script.simulation.cluster.archive_store.set_failure_percent(0);
        script.run_for(15_000);
        assert_eq!(fetch_archive_warnings(script), [""; 0]);
    });
}

#[test]
fn new_primary_continues_the_live_generation_instead_of_an_abandoned_later_one() {
    run_archive_script(|script| {
        let store = script.simulation.cluster.archive_store.clone();
        // A deposed primary has finished an empty snapshot, which no log continues.
        let name = store.list_names("/snapshots/").pop().unwrap();
        let mut fields: Vec<_> = name.split('-').collect();
        let first_field = format!("{}2", fields[0].strip_suffix('1').unwrap());
        (fields[0], fields[8]) = (&first_field, "0");
        store.put_object(&fields.join("-"), Vec::new()).unwrap();
        script.inject_fault(&[script.get_primary()], POWER_LOSS, 2_000);
        script.run_load(4_000);
        assert_eq!(store.list_names("/log/0000000002"), [""; 0]);
        assert_eq!(script.count_probe("server_archive_gap"), 0);
    });
}

/// The injector permits no fault of all clocks.
fn shift_clocks(script: &mut Script, shift_ms: i64) {
    script.simulation.world.clocks.iter_mut().for_each(|clock| clock.wall_offset_ms += shift_ms)
}

/// Shifts all clocks by `shift_ms` after 25 s without a write, and writes a key 3 s later. The step is undone after
/// `duration_ms`, if given. Returns the restorable times, and the time of the write by the clocks before the step.
fn write_during_clock_step(
    script: &mut Script,
    shift_ms: i64,
    duration_ms: Option<u64>,
) -> (Vec<TimeRange>, u64) {
    script.execute_command("SET {s}:key first");
    script.run_for(25_000);
    let (world, primary) = (&script.simulation.world, script.get_primary());
    let time = world.clocks[primary].read_wall(world.now) + 3_000;
    shift_clocks(script, shift_ms);
    script.run_for(3_000);
    script.execute_command("SET {s}:key second");
    if let Some(duration_ms) = duration_ms {
        script.run_for(duration_ms - 3_000);
        shift_clocks(script, -shift_ms);
    }
    script.run_for(50_000);
    assert!(is_restorable(script));
    assert!(fetch_archive_warnings(script).iter().any(|text| text.contains("has had a gap")));
    let (progress, listing) = script.simulation.read_archive(PartitionId::FIRST).unwrap();
    (listing.list_ranges(&progress), time)
}

#[test]
fn writes_that_a_step_of_all_clocks_misdates_are_not_restorable() {
    for (shift_ms, duration_ms) in [(20_000, None), (-20_000, None), (-20_000, Some(6_000))] {
        run_archive_script(|script| {
            let (ranges, time) = write_during_clock_step(script, shift_ms, duration_ms);
            let stepped_time = time.saturating_add_signed(shift_ms);
            let misdated_times = time.min(stepped_time)..=time.max(stepped_time);
            assert!(
                ranges.len() == 2
                    && intersect_ranges(&ranges, std::slice::from_ref(&misdated_times)).is_empty(),
                "{misdated_times:?} {ranges:?}"
            );
        });
    }
}

#[test]
fn step_of_all_clocks_that_is_undone_excludes_only_the_times_around_its_writes() {
    // After a backward step, the write has the time of its predecessor.
    for (shift_ms, max_gap_ms) in [(600_000, 3_000), (-600_000, 31_000)] {
        run_archive_script(|script| {
            let (ranges, time) = write_during_clock_step(script, shift_ms, Some(6_000));
            let [before, after] = &ranges[..] else { panic!("{ranges:?}") };
            assert!(*before.end() < time && time < *after.start(), "{time} {ranges:?}");
            assert!(after.start() - before.end() < max_gap_ms, "{ranges:?}");
        });
    }
}

#[test]
#[should_panic(expected = "a time before the step is not restorable")]
fn known_issue_backward_step_of_all_clocks_excludes_the_time_since_the_previous_write() {
    run_archive_script(|script| {
        let (ranges, time) = write_during_clock_step(script, -600_000, Some(6_000));
        assert!(
            ranges.iter().any(|range| range.contains(&(time - 10_000))),
            "a time before the step is not restorable"
        );
    });
}

/// Cuts the power of all members for 30 s after a write during a step of 20 s, which is undone unless `is_permanent`. Returns whether
/// the time 10 s after the write, by the clocks before the step, is restorable.
fn restart_during_clock_step(script: &mut Script, is_permanent: bool) -> bool {
    let (world, primary) = (&script.simulation.world, script.get_primary());
    let time = world.clocks[primary].read_wall(world.now) + 13_000;
    shift_clocks(script, 20_000);
    script.run_for(3_000);
    script.execute_command("SET {s}:key value");
    script.run_for(1_000);
    script.inject_fault(&script.get_members(), POWER_LOSS, 30_000);
    shift_clocks(script, if is_permanent { 0 } else { -20_000 });
    script.run_for(45_000);
    let (progress, listing) = script.simulation.read_archive(PartitionId::FIRST).unwrap();
    let ranges = listing.list_ranges(&progress);
    assert!(*ranges.last().unwrap().end() > time, "{ranges:?}");
    ranges.iter().any(|range| range.contains(&time))
}

#[test]
fn restart_during_a_step_of_all_clocks_keeps_its_exclusion() {
    run_archive_script(|script| assert!(!restart_during_clock_step(script, true)));
}

#[test]
#[should_panic(expected = "a time after the step is not restorable")]
fn known_issue_restart_during_a_step_that_is_undone_keeps_its_exclusion() {
    run_archive_script(|script| {
        assert!(restart_during_clock_step(script, false), "a time after the step is not restorable")
    });
}

#[test]
fn log_is_uploaded_early_before_a_small_disk_trims_it() {
    let script = &mut Script::start_cluster(1, |plan| plan.tuning.checkpoint_interval_ms = 100);
    for machine in script.get_members() {
        let space = DiskSpace { capacity_bytes: Some(1 << 20), ..DiskSpace::default() };
        script.simulation.world.machines[machine].device.space = space;
    }
    script.simulation.enable_retention(u64::MAX).unwrap();
    script.simulation.enable_archive(ArchivePolicy { retention_ms: 600_000, interval_ms: 10_000 }).unwrap();
    script.wait_for_probe("server_archive_snapshot_written");
    for _ in 0..250 {
        script.execute_command(&format!("SET key {}", "v".repeat(4_000)));
        script.run_for(20);
    }
    script.run_for(11_000);
    assert_eq!(script.count_probe("server_archive_gap"), 0);
}
