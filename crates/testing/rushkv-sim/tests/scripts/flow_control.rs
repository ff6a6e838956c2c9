//! The bounds on the memory of replication, and the repairs that must end under steady writes.

use std::cell::Cell;
use std::rc::Rc;

use rushkv_replication::ReplicaStatus;
use rushkv_sim::driver::{Endpoint, JobClass, LinkEffect, SECOND};
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::frame::{FrameKind, split_frame};
use rushkv_types::{PartitionId, Version, compute_slot, get_partition};

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script};

fn use_large_segments(plan: &mut Plan) {
    plan.tuning.segment_bytes = 1 << 20;
}

fn list_partitions(script: &Script) -> Vec<PartitionId> {
    script.simulation.cluster.map.iter_partition_ids().collect()
}

/// Returns the machines of the members of `partition`, starting with its primary.
fn list_partition_members(script: &Script, partition: PartitionId) -> Vec<Endpoint> {
    let simulation = &script.simulation;
    let members = simulation.cluster.map.partitions[partition].iter_members();
    members.filter_map(|member| simulation.cluster.find_store(&simulation.world, member.store)).collect()
}

fn build_set_command(
    script: &Script,
    partition: PartitionId,
    key_index: usize,
    value_bytes: usize,
) -> String {
    let partition_count = script.simulation.cluster.map.get_partition_count();
    let is_in_partition =
        |tag: &String| get_partition(compute_slot(tag.as_bytes()), partition_count) == partition;
    let tag = (0..).map(|index| format!("flow{index}")).find(is_in_partition).unwrap();
    format!("SET {{{tag}}}:key{key_index} {}", "x".repeat(value_bytes))
}

/// Returns the size of the entries that `machine` has in memory, after the version that `get_start` selects.
fn count_entry_bytes(
    script: &Script,
    machine: Endpoint,
    get_start: impl Fn(ReplicaStatus) -> Version,
) -> usize {
    let replicator = script.simulation.cluster.get_replicator(machine).expect("the server runs");
    let count_bytes = |partition| {
        let entries =
            replicator.inspect_entries(partition, get_start(replicator.inspect_replica(partition).unwrap()));
        entries.iter_entries().map(|(_, payload)| payload.len()).sum::<usize>()
    };
    replicator.iter_partitions().map(count_bytes).sum()
}

/// Calls `keeps_frame` with the size of each peer frame to `receiver`, and drops the frame if it returns false.
fn filter_peer_frames(
    script: &mut Script,
    receiver: Option<Endpoint>,
    keeps_frame: impl Fn(usize) -> bool + 'static,
) {
    script.simulation.world.network.frame_filter = Some(Box::new(move |destination, frame| {
        let is_selected = receiver.is_none_or(|receiver| receiver == destination);
        if is_selected && matches!(split_frame(frame), Ok((FrameKind::Peer, _))) && !keeps_frame(frame.len())
        {
            frame.clear();
        }
    }));
}

/// Sends writes of `value_bytes` without a pause until `machine` is a member. Each must complete within 3 s.
#[track_caller]
fn write_until_admission(script: &mut Script, machine: Endpoint, value_bytes: usize) {
    let command = build_set_command(script, PartitionId(0), 0, value_bytes);
    let deadline = script.simulation.world.now + 8 * SECOND;
    while !script.is_verified_member(machine) {
        assert!(script.simulation.world.now < deadline, "machine {machine} is no member after 8 s");
        let write = script.submit_command(&command);
        assert!(script.wait_until(|script| script.is_finished(write)) < 3_000);
    }
}

#[test]
fn stalled_member_bounds_uncommitted_writes_and_stops_no_other_partition() {
    let adjust_plan = |plan: &mut Plan| {
        use_large_segments(plan);
        (plan.topology.server_count, plan.topology.partition_count) = (5, 20);
    };
    run_adjusted_script(adjust_plan, |script| {
        let members = script.get_members();
        let find_unaffected = |stalled: Endpoint| {
            let is_unaffected = |&partition: &PartitionId| {
                let other_members = list_partition_members(script, partition);
                other_members[0] == members[0] && !other_members.contains(&stalled)
            };
            Some((stalled, list_partitions(script).into_iter().find(is_unaffected)?))
        };
        let (stalled, partition) = members[1..].iter().copied().find_map(find_unaffected).unwrap();
        script.inject_fault(&MANAGERS, FaultKind::Freeze, 3_000);
        script.inject_fault(&[stalled], FaultKind::StallDisk, 3_000);
        for key_index in 0..80 {
            let session = script.open_session(members[0]);
            script.send_lines(session, &build_set_command(script, PartitionId(0), key_index, 50_000));
        }
        script.run_for(500);
        let uncommitted_bytes = count_entry_bytes(script, members[0], |replica| replica.commit_version);
        assert!(
            (500_000..1_200_000).contains(&uncommitted_bytes),
            "{uncommitted_bytes} bytes are uncommitted"
        );
        let write = script.submit_command(&build_set_command(script, partition, 0, 50_000));
        assert!(script.wait_until(|script| script.is_finished(write)) < 100);
    });
}

#[test]
fn retransmission_to_a_member_takes_several_frames() {
    let adjust_plan = |plan: &mut Plan| {
        use_large_segments(plan);
        plan.topology.partition_count = 9;
        (plan.tuning.checkpoint_bytes, plan.tuning.cache_bytes) = (128 << 20, 128 << 20);
    };
    run_adjusted_script(adjust_plan, |script| {
        let [primary, backup, _] = script.get_members();
        script.inject_fault(&MANAGERS, FaultKind::Freeze, 2_000);
        filter_peer_frames(script, Some(backup), |frame_bytes| frame_bytes < 10_000);
        let mut partitions = list_partitions(script);
        partitions.retain(|&partition| list_partition_members(script, partition)[0] == primary);
        for index in 0..240 {
            let session = script.open_session(primary);
            script.send_lines(
                session,
                &build_set_command(script, partitions[index % partitions.len()], 0, 50_000),
            );
        }
        script.run_for(100);
        // The requests for a retransmission of all partitions then arrive together.
        script.impair_link(&[backup], &[primary], LinkEffect::Hold, 100);
        let max_frame_bytes = Rc::new(Cell::new(0));
        let recorded_bytes = max_frame_bytes.clone();
        filter_peer_frames(script, Some(backup), move |frame_bytes| {
            recorded_bytes.set(recorded_bytes.get().max(frame_bytes));
            true
        });
        script.wait_until(|script| count_entry_bytes(script, primary, |replica| replica.commit_version) == 0);
        let frame_bytes = max_frame_bytes.get();
        assert!((1 << 20..9 << 20).contains(&frame_bytes), "the largest frame has {frame_bytes} bytes");
    });
}

#[test]
fn distant_learner_is_admitted_under_steady_writes() {
    run_script(|script| {
        let [primary, backup, learner] = script.get_members();
        script.evict_backup(learner, 500);
        script.impair_link(&[primary, backup], &[learner], LinkEffect::DelayMs(25), 9_000);
        script.impair_link(&[learner], &[primary, backup], LinkEffect::DelayMs(25), 9_000);
        write_until_admission(script, learner, 10);
    });
}

/// Stores `value_count` values of `value_bytes` while a backup is down, and returns it when its copy starts.
fn start_copy(script: &mut Script, value_count: usize, value_bytes: usize) -> Endpoint {
    let [_, _, learner] = script.get_members();
    script.inject_fault(&[learner], CRASH, 2_000);
    for key_index in 0..value_count {
        script.execute_command(&build_set_command(script, PartitionId(0), key_index, value_bytes));
    }
    script.wait_for_probe("replication_copy_started");
    learner
}

fn retain_short_log(plan: &mut Plan) {
    use_large_segments(plan);
    (plan.tuning.retained_log_bytes, plan.tuning.checkpoint_bytes) = (128 << 10, 64 << 10);
    plan.tuning.copy_rate = 256 << 10;
}

#[test]
fn writes_slow_down_until_the_copy_has_ended() {
    run_adjusted_script(retain_short_log, |script| {
        let (primary, learner) = (script.get_primary(), start_copy(script, 400, 1_000));
        script.run_for(100);
        // The writes then outrun even an urgent copy.
        script.impair_link(&[primary], &[learner], LinkEffect::DelayMs(10), 9_000);
        write_until_admission(script, learner, 8_000);
        assert_eq!(script.count_probe("replication_copy_started"), 1);
        assert!(script.count_probe("replication_writes_paced_for_learner") > 0);
    });
}

#[test]
fn learner_without_progress_stops_delaying_writes() {
    run_adjusted_script(retain_short_log, |script| {
        let (primary, learner) = (script.get_primary(), start_copy(script, 400, 1_000));
        script.run_for(200);
        filter_peer_frames(script, Some(learner), |frame_bytes| frame_bytes < 300);
        let (command, end_time) =
            (build_set_command(script, PartitionId(0), 0, 8_000), script.simulation.world.now + 11 * SECOND);
        while script.simulation.world.now < end_time {
            script.execute_command(&command);
            script.run_for(20);
        }
        assert!(script.count_probe("replication_writes_paced_for_learner") > 0);
        script.run_for(1_000);
        for _ in 0..100 {
            let write = script.submit_command(&command);
            assert!(script.wait_until(|script| script.is_finished(write)) < 50);
        }
        assert!(count_entry_bytes(script, primary, |_| Version::NONE) < 400_000);
        script.simulation.world.network.frame_filter = None;
    });
}

/// Counts the bytes of the peer frames above `min_frame_bytes` to `receiver`.
fn count_received_bytes(script: &mut Script, receiver: Endpoint, min_frame_bytes: usize) -> Rc<Cell<usize>> {
    let byte_count = Rc::new(Cell::new(0));
    let recorded_count = byte_count.clone();
    filter_peer_frames(script, Some(receiver), move |frame_bytes| {
        recorded_count.update(|count| count + if frame_bytes > min_frame_bytes { frame_bytes } else { 0 });
        true
    });
    byte_count
}

#[test]
fn receiver_of_large_values_buffers_few_of_them() {
    run_adjusted_script(retain_short_log, |script| {
        let learner = start_copy(script, 40, 100_000);
        let received_bytes = count_received_bytes(script, learner, 50_000);
        script.inject_fault(&[learner], FaultKind::StallDisk, 1_000);
        script.run_for(900);
        // One value is being written, and one is unconfirmed.
        assert!((100_000..300_000).contains(&received_bytes.get()), "{received_bytes:?} bytes arrived");
    });
}

#[test]
fn receiver_buffers_few_small_copies_at_once() {
    let adjust_plan = |plan: &mut Plan| {
        retain_short_log(plan);
        (plan.topology.partition_count, plan.tuning.checkpoint_bytes) = (16, 1 << 20);
        plan.tuning.checkpoint_interval_ms = 50;
        (plan.tuning.chunk_bytes, plan.tuning.copy_rate) = (256 << 10, 1 << 30);
    };
    run_adjusted_script(adjust_plan, |script| {
        let [_, _, learner] = script.get_members();
        script.inject_fault(&[learner], CRASH, 4_000);
        for partition in list_partitions(script) {
            for key_index in 0..16 {
                script.execute_command(&build_set_command(script, partition, key_index, 132_000));
            }
        }
        let received_bytes = count_received_bytes(script, learner, 100_000);
        script.wait_for_probe("replication_copy_started");
        let class = JobClass::Write;
        script.inject_fault(&[learner], FaultKind::DelayCompletions { class, job_count: 100 }, 2_000);
        script.run_for(1_900);
        // Four copies have 2.1 MB each, and the others two chunks. A copy that has ended lets another continue.
        let buffered_bytes =
            received_bytes.get() as u64 - script.count_probe("replication_snapshot_installed") * 2_100_000;
        assert!((8_000_000..16_000_000).contains(&buffered_bytes), "{buffered_bytes} bytes are buffered");
    });
}

#[test]
fn log_replicas_of_a_server_share_one_bound() {
    const CHECKPOINT_BYTES: usize = 128 << 10;
    let adjust_plan = |plan: &mut Plan| {
        (plan.topology.server_count, plan.topology.partition_count) = (4, 16);
        (plan.tuning.checkpoint_bytes, plan.tuning.checkpoint_interval_ms) = (CHECKPOINT_BYTES as u64, 100);
        plan.tuning.chunk_bytes = 20_000;
    };
    run_adjusted_script(adjust_plan, |script| {
        let partitions = list_partitions(script);
        for &partition in &partitions {
            script.execute_command(&build_set_command(script, partition, 1, 100_000));
        }
        script.run_for(1_500);
        filter_peer_frames(script, None, |frame_bytes| frame_bytes < 100_000);
        let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
        script.inject_fault(&servers[2..], CRASH, 16_000);
        for &partition in partitions.iter().cycle().take(1_000) {
            script.submit_command(&build_set_command(script, partition, 0, 4_000));
            script.run_for(15);
        }
        let get_start = |replica: ReplicaStatus| match replica.is_log_replica {
            true => replica.applied_version,
            false => replica.last_entry.version,
        };
        let log_bytes =
            servers[..2].iter().map(|&server| count_entry_bytes(script, server, get_start)).max().unwrap();
        assert!(
            (CHECKPOINT_BYTES..3 * CHECKPOINT_BYTES).contains(&log_bytes),
            "the logs have {log_bytes} bytes"
        );
        script.simulation.world.network.frame_filter = None;
    });
}

#[test]
#[should_panic(expected = "the copy has started again")]
fn known_issue_writes_at_the_minimum_rate_restart_a_slow_copy() {
    run_adjusted_script(retain_short_log, |script| {
        let (primary, learner) = (script.get_primary(), start_copy(script, 400, 8_000));
        script.run_for(100);
        script.impair_link(&[primary], &[learner], LinkEffect::DelayMs(100), 12_000);
        script.run_for(1_000);
        let command = build_set_command(script, PartitionId(0), 0, 200_000);
        (0..5).for_each(|_| drop(script.execute_command(&command)));
        script.run_for(100);
        assert_eq!(script.count_probe("replication_copy_abandoned"), 0, "the copy has started again");
    });
}

#[test]
fn small_write_does_not_wait_for_the_delay_of_a_long_write_beside_a_learner() {
    run_adjusted_script(retain_short_log, |script| {
        let (primary, learner) = (script.get_primary(), start_copy(script, 400, 8_000));
        script.run_for(100);
        script.impair_link(&[primary], &[learner], LinkEffect::DelayMs(100), 12_000);
        script.run_for(1_000);
        for value_bytes in [270_000, 100_000, 100_000, 270_000] {
            script.submit_command(&build_set_command(script, PartitionId(0), 0, value_bytes));
            script.run_for(100);
        }
        assert!(script.count_probe("replication_writes_paced_for_learner") > 0);
        for _ in 0..10 {
            let write = script.submit_command(&build_set_command(script, PartitionId(0), 1, 10));
            let duration_ms = script.wait_until(|script| script.is_finished(write));
            assert!(duration_ms < 500, "the small write waited for {duration_ms} simulated ms");
        }
    });
}

#[test]
fn small_write_passes_writes_that_are_paced_for_a_learner() {
    run_adjusted_script(retain_short_log, |script| {
        let (primary, learner) = (script.get_primary(), start_copy(script, 400, 8_000));
        script.run_for(100);
        script.impair_link(&[primary], &[learner], LinkEffect::DelayMs(100), 12_000);
        script.run_for(1_000);
        let command = build_set_command(script, PartitionId(0), 0, 8_000);
        for _ in 0..100 {
            let session = script.open_session(primary);
            script.send_lines(session, &command);
            script.run_for(5);
        }
        let write = script.submit_command(&build_set_command(script, PartitionId(0), 1, 10));
        let duration_ms = script.wait_until(|script| script.is_finished(write));
        assert!(duration_ms < 500, "the small write waited for {duration_ms} simulated ms");
    });
}

#[test]
fn learner_with_an_old_snapshot_becomes_a_log_replica_when_the_last_backup_fails() {
    let adjust_plan = |plan: &mut Plan| {
        retain_short_log(plan);
        (plan.tuning.retained_log_bytes, plan.tuning.chunk_bytes) = (3 << 20, 4_000);
        plan.tuning.checkpoint_bytes = 256 << 10;
    };
    run_adjusted_script(adjust_plan, |script| {
        let [_, backup, learner] = script.get_members();
        filter_peer_frames(script, Some(learner), |frame_bytes| !(4_000..90_000).contains(&frame_bytes));
        start_copy(script, 500, 8_000);
        script.run_for(100);
        let command = build_set_command(script, PartitionId(0), 0, 100_000);
        (0..28).for_each(|_| drop(script.execute_command(&command)));
        script.inject_fault(&[backup], CRASH, 3_000);
        let write = script.submit_command(&command);
        script.run_for(1_000);
        assert!(script.is_finished(write), "the write has waited for 1 s");
        assert!(script.get_replica(learner).is_log_replica);
        script.simulation.world.network.frame_filter = None;
    });
}
