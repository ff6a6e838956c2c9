//! Learners, snapshots and their interruption.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_sim::driver::{Endpoint, LinkEffect, MILLISECOND};
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::storage::{REPLICA_PREFIX_BYTES, Scan};

use crate::harness::{CRASH, POWER_LOSS, Script, run_adjusted_script, run_script};

/// Makes the primary free its log at once, and stretches a copy to about a second.
fn require_slow_snapshots(plan: &mut Plan) {
    plan.tuning.retained_log_bytes = 0;
    plan.tuning.checkpoint_interval_ms = 50;
    plan.tuning.chunk_bytes = 64;
    plan.tuning.copy_rate = 2 << 10;
}

/// Returns an evicted backup at the start of its snapshot copy.
fn start_snapshot(script: &mut Script) -> Endpoint {
    let [_, _, learner] = script.get_members();
    script.inject_fault(&[learner], CRASH, 600);
    script.run_load(400);
    script.wait_for_probe("replication_copy_started");
    learner
}

#[test]
fn messages_of_an_earlier_copy_attempt_are_ignored() {
    run_adjusted_script(require_slow_snapshots, |script| {
        let (primary, learner) = (script.get_primary(), start_snapshot(script));
        // Only a duplicate with a long delay outlives its attempt, so all frames of the first attempt are duplicated.
        script.impair_link(&[primary], &[learner], LinkEffect::DuplicatePercent(100), 2_000);
        let first_frames = Rc::new(RefCell::new(Vec::new()));
        let recorded_frames = first_frames.clone();
        script.simulation.world.network.frame_filter = Some(Box::new(move |destination, frame| {
            recorded_frames.borrow_mut().extend((destination == learner).then(|| frame.clone()));
        }));
        script.run_for(100);
        script.simulation.world.network.frame_filter = None;
        // The next checkpoints free the log that follows the snapshot, so the primary starts another attempt.
        script.set_load_enabled(true);
        script.wait_for_probe("replication_copy_started");
        script.set_load_enabled(false);
        // Few of the duplicates are late enough, so those frames also replace every second one of the new attempt.
        let is_replaced = Cell::new(false);
        script.simulation.world.network.frame_filter = Some(Box::new(move |destination, frame| {
            if destination == learner
                && is_replaced.replace(!is_replaced.get())
                && let Some(first_frame) = first_frames.borrow_mut().pop()
            {
                *frame = first_frame;
            }
        }));
        script.wait_until(|script| script.is_verified_member(learner));
        assert!(script.count_probe("replication_stale_copy_message_ignored") > 0);
    });
}

#[test]
fn learner_survives_power_loss_at_installation_and_at_admission() {
    for probe in ["replication_snapshot_installed", "replication_admission_proposed"] {
        run_adjusted_script(require_slow_snapshots, |script| {
            let (primary, learner) = (script.get_primary(), start_snapshot(script));
            let (old_replica, commit_version) =
                (script.get_replica(learner), script.get_replica(primary).commit_version);
            script.wait_for_probe(probe);
            script.inject_fault(&[learner], POWER_LOSS, 10);
            script.wait_until(|script| script.find_replica(learner).is_some());
            let recovered = script.get_replica(learner);
            let is_complete = recovered.last_entry.version >= commit_version;
            let is_unchanged = recovered.replica == old_replica.replica;
            assert!(
                is_complete || (is_unchanged && probe == "replication_snapshot_installed"),
                "{recovered:?}"
            );
        });
    }
}

#[test]
fn aborted_copies_release_their_slots_and_block_nothing() {
    // The last copy must outlast the link check of the status, which takes up to two heartbeat intervals.
    let adjust_plan = |plan: &mut Plan| {
        require_slow_snapshots(plan);
        plan.tuning.copy_rate /= 2;
    };
    run_adjusted_script(adjust_plan, |script| {
        let learner = start_snapshot(script);
        // A server has 32 slots for outgoing copies.
        for _ in 0..40 {
            script.inject_fault(&[learner], CRASH, 1);
            script.wait_for_probe("replication_copy_started");
        }
        assert!(matches!(script.execute_admin_request(&AdminRequest::Status), AdminReply::Status(_)));
        assert_eq!(script.execute_command("INCR {s}:n"), "1");
        assert_eq!(script.count_probe("replication_snapshot_installed"), 0);
        script.wait_for_probe("replication_snapshot_installed");
    });
}

#[test]
fn copy_that_restores_service_is_not_paced() {
    run_adjusted_script(require_slow_snapshots, |script| {
        let ([_, backup, _], learner) = (script.get_members(), start_snapshot(script));
        script.assert_throughout(100, |script| !script.is_verified_member(learner));
        script.inject_fault(&[backup], CRASH, 3_000);
        let duration_ms = script.wait_until(|script| script.is_verified_member(learner));
        assert!(duration_ms < 400, "the copy took another {duration_ms} simulated ms");
        assert_eq!(script.list_members().len(), 2);
    });
}

/// Starts an urgent copy of about ten pieces, and returns its learner.
fn start_urgent_snapshot(script: &mut Script) -> Endpoint {
    for index in 0..300 {
        script.execute_command(&format!("SET {{s}}:filler-{index} {index:064}"));
    }
    let [_, backup, learner] = script.get_members();
    script.inject_fault(&[learner], CRASH, 1_000);
    script.run_load(400);
    script.inject_fault(&[backup], CRASH, 8_000);
    script.wait_for_probe("replication_copy_started");
    learner
}

/// Returns the number of replicas that have keys in the engine of `machine`.
fn count_stored_replicas(script: &Script, machine: Endpoint) -> usize {
    let (scan, mut prefixes) =
        (Scan { start: &[1], end: &[2], is_reverse: false, snapshot: None }, BTreeSet::new());
    let mut collect_prefix = |key: &[u8], _: &[u8]| {
        prefixes.insert(key[..REPLICA_PREFIX_BYTES].to_vec());
        true
    };
    script.simulation.world.machines[machine]
        .device
        .get_engine()
        .scan_range(scan, &mut collect_prefix)
        .unwrap();
    prefixes.len()
}

#[test]
fn urgent_copy_sends_concurrent_reads_in_key_order() {
    run_adjusted_script(require_slow_snapshots, |script| {
        let learner = start_urgent_snapshot(script);
        script.wait_for_probe("replication_segment_read_out_of_order");
        script.wait_until(|script| script.is_verified_member(learner));
        assert_eq!(script.count_probe("replication_copy_aborted"), 0);
    });
}

#[test]
fn urgent_copy_does_not_run_at_background_priority() {
    run_adjusted_script(require_slow_snapshots, |script| {
        let learner = start_urgent_snapshot(script);
        for machine in [script.get_primary(), learner] {
            script.simulation.world.machines[machine].bulk_job_delay = 200 * MILLISECOND;
        }
        let duration_ms = script.wait_for_probe("replication_snapshot_installed");
        assert!(duration_ms < 200, "the copy took {duration_ms} simulated ms");
        script.simulation.world.machines.iter_mut().for_each(|machine| machine.bulk_job_delay = 0);
    });
}

#[test]
fn copy_whose_chunks_are_late_stops_requesting_duplicates() {
    run_adjusted_script(require_slow_snapshots, |script| {
        let (learner, primary) = (start_urgent_snapshot(script), script.get_primary());
        // Each window of 32 chunks then arrives after the first retry interval.
        script.impair_link(&[primary], &[learner], LinkEffect::DelayMs(250), 6_000);
        script.wait_for_probe("replication_snapshot_installed");
        let duplicate_count = script.count_probe("replication_duplicate_chunk_received");
        assert!((1..=64).contains(&duplicate_count), "the learner received {duplicate_count} duplicates");
    });
}

#[test]
fn retry_without_a_gap_requests_one_chunk() {
    run_adjusted_script(require_slow_snapshots, |script| {
        let (learner, primary) = (start_urgent_snapshot(script), script.get_primary());
        // The learner retries twice before its first window of 32 chunks arrives.
        script.impair_link(&[primary], &[learner], LinkEffect::DelayMs(450), 9_000);
        script.wait_for_probe("replication_snapshot_installed");
        let duplicate_count = script.count_probe("replication_duplicate_chunk_received");
        assert!((1..=5).contains(&duplicate_count), "the learner received {duplicate_count} duplicates");
    });
}

#[test]
fn import_that_outlasts_its_copy_leaves_no_keys() {
    run_adjusted_script(require_slow_snapshots, |script| {
        let learner = start_urgent_snapshot(script);
        // Imports that fail for lack of space abort the copy while slower ones still succeed.
        script.inject_fault(&[learner], FaultKind::SlowDiskMs(10), 6_000);
        while script.count_probe("replication_import_outlasted_copy") == 0 {
            script.wait_for_probe("replication_concurrent_import_started");
            script.simulation.world.machines[learner].device.is_full.set(true);
            script.wait_for_probe("replication_copy_aborted");
            script.simulation.world.machines[learner].device.is_full.set(false);
        }
        script.wait_until(|script| script.is_verified_member(learner));
        script.wait_until(|script| count_stored_replicas(script, learner) == 1);
    });
}

#[test]
fn stalled_backup_is_repaired_from_the_log() {
    run_script(|script| {
        let [_, _, backup] = script.get_members();
        let replica = script.get_replica(backup).replica;
        script.inject_fault(&[backup], FaultKind::StallDisk, 3_000);
        script.run_load(2_900);
        assert!(!script.is_verified_member(backup));
        script.wait_until(|script| script.is_verified_member(backup));
        assert_eq!(script.get_replica(backup).replica, replica);
    });
}

#[test]
fn learner_whose_disk_stalls_during_an_urgent_copy_is_replaced() {
    let adjust_plan = |plan: &mut Plan| {
        require_slow_snapshots(plan);
        plan.topology.server_count = 4;
    };
    run_adjusted_script(adjust_plan, |script| {
        let ([_, backup, _], learner) = (script.get_members(), start_snapshot(script));
        script.inject_fault(&[learner], FaultKind::StallDisk, 15_000);
        script.inject_fault(&[backup], CRASH, 15_000);
        script.check_service();
        assert!(!script.is_verified_member(learner));
    });
}
