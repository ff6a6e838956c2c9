//! Writes that are logged in fragments.

use rushkv_check::history::Outcome;
use rushkv_sim::driver::{JobClass, LinkEffect};
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::feed::{FeedRequest, FeedStart, Subscription};
use rushkv_types::retention::LogCursor;
use rushkv_types::{EntryId, PartitionId, Version};

use crate::backup_reads::time_command;
use crate::harness::{CRASH, Script, run_adjusted_script};

const FRAGMENT_COUNT: u64 = 6;
const HOLD_TIMEOUT_MS: u64 = 150;
const ROUND_TRIP_MS: u64 = 60;
const QUEUED_WRITE_COUNT: usize = 12;

/// Gives a write `FRAGMENT_COUNT` fragments, of which one is in flight. The round trips cause no failover.
fn adjust_plan(plan: &mut Plan) {
    (plan.tuning.page_elements, plan.tuning.hold_timeout_ms) = (4, HOLD_TIMEOUT_MS);
    (plan.tuning.min_failure_timeout_ms, plan.tuning.lease_period_ms) = (120, 200);
}

fn get_last_version(script: &Script) -> Version {
    script.get_replica(script.get_primary()).last_entry.version
}

/// Runs until a write of 60 fields has logged its first fragment. Returns the operation and the version before it.
fn start_large_write(script: &mut Script) -> (usize, Version) {
    let [primary, backups @ ..] = script.get_members();
    script.impair_link(&[primary], &backups, LinkEffect::DelayMs(ROUND_TRIP_MS), 1_000);
    let fields: String = (0..60).map(|index| format!(" field{index} {index}")).collect();
    let version = get_last_version(script);
    let write = script.submit_command(&format!("HSET {{s}}:large{fields}"));
    script.wait_for_probe("store_write_fragmented");
    assert_eq!(get_last_version(script), version + 1);
    (write, version)
}

#[test]
fn write_that_keeps_logging_fragments_outlasts_the_hold_timeout() {
    run_adjusted_script(adjust_plan, |script| {
        let (write, version) = start_large_write(script);
        script.assert_throughout(2 * HOLD_TIMEOUT_MS, |script| !script.is_finished(write));
        assert_eq!(script.wait_for_reply(write), "60");
        assert_eq!(get_last_version(script), version + FRAGMENT_COUNT, "the write ran more than once");
    });
}

#[test]
fn write_of_a_closed_connection_logs_no_further_fragment() {
    run_adjusted_script(adjust_plan, |script| {
        let (write, version) = start_large_write(script);
        let (primary, auditor) = (script.get_primary(), script.get_auditor());
        script.simulation.world.reset_connections(auditor);
        script.impair_link(&[primary], &[auditor], LinkEffect::Drop, 800);
        script.run_for(700);
        // The second entry is empty, and ends the sequence.
        assert_eq!(get_last_version(script), version + 2);
        assert_eq!(script.wait_for_reply(write), "60");
    });
}

#[test]
fn write_whose_fragments_stop_committing_is_refused_and_has_no_effect() {
    run_adjusted_script(adjust_plan, |script| {
        let (write, _) = start_large_write(script);
        script.inject_fault(&script.list_members(), FaultKind::StallDisk, 250);
        assert!(script.wait_for_probe("server_hold_timeout") <= HOLD_TIMEOUT_MS + 50);
        assert_eq!(script.execute_command("EXISTS {s}:large"), "0");
        assert_eq!(script.wait_for_reply(write), "60");
    });
}

#[test]
fn fragments_do_not_wait_for_a_cache_that_their_request_has_pinned() {
    let adjust_plan = |plan: &mut Plan| {
        (plan.tuning.page_elements, plan.tuning.cache_bytes) = (4, 1 << 10);
        (plan.tuning.segment_bytes, plan.tuning.checkpoint_bytes) = (1 << 20, 16 << 20);
        plan.tuning.checkpoint_interval_ms = 60_000;
    };
    run_adjusted_script(adjust_plan, |script| {
        for index in 0..40 {
            script.execute_command(&format!("SET {{s}}:key{index} {}", "x".repeat(50_000)));
        }
        script.run_for(1_000);
        // A full cache holds writes only while one is unpersisted.
        script.execute_command("SET {s}:small 1");
        let pairs: String = (0..40).map(|index| format!(" {{s}}:key{index} {}", "y".repeat(1_000))).collect();
        let get_applied_version = |script: &Script| script.get_replica(script.get_primary()).applied_version;
        let applied_version = get_applied_version(script);
        script.execute_command(&format!("MSET{pairs}"));
        assert_eq!(get_applied_version(script), applied_version, "the write waited for a checkpoint");
    });
}

/// Makes every write of a new key wait for a load of about 5 ms.
fn require_slow_loads(plan: &mut Plan) {
    (plan.tuning.page_elements, plan.tuning.cache_bytes) = (4, 1 << 10);
    plan.hardware.read_latency_us = 2_500;
}

/// Submits `QUEUED_WRITE_COUNT` large writes, and runs until the first logs fragments. Each takes about 100 ms.
fn start_write_queue(script: &mut Script) -> Vec<usize> {
    let [primary, backups @ ..] = script.get_members();
    script.impair_link(&[primary], &backups, LinkEffect::DelayMs(15), 3_000);
    let fields: String = (0..60).map(|index| format!(" field{index} {index}")).collect();
    let submit_write = |index| script.submit_command(&format!("HSET {{queue{index}}}:large{fields}"));
    let writes = (0..QUEUED_WRITE_COUNT).map(submit_write).collect();
    script.wait_for_probe("store_write_fragmented");
    writes
}

fn count_finished(script: &Script, operations: &[usize]) -> usize {
    operations.iter().filter(|&&operation| script.is_finished(operation)).count()
}

#[test]
fn small_write_waits_for_only_one_write_of_a_queue() {
    run_adjusted_script(require_slow_loads, |script| {
        let writes = start_write_queue(script);
        for expected_count in 1..=3 {
            assert_eq!(script.execute_command("INCR {s}:small"), expected_count.to_string());
            assert_eq!(count_finished(script, &writes), expected_count);
        }
    });
}

#[test]
fn queued_native_writes_keep_their_position_beyond_the_hold_timeout() {
    run_adjusted_script(adjust_plan, |script| {
        let version = get_last_version(script);
        for write in start_write_queue(script) {
            assert_eq!(script.wait_for_reply(write), "60");
        }
        assert_eq!(script.count_probe("server_hold_timeout"), 0);
        assert_eq!(get_last_version(script), version + QUEUED_WRITE_COUNT as u64 * FRAGMENT_COUNT);
    });
}

#[test]
#[should_panic(expected = "after the crash")]
fn known_issue_queued_long_writes_finish_over_10_s_after_a_failover() {
    let script = &mut Script::start_cluster(1, |plan| {
        plan.tuning.page_elements = 4;
        (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (400, 400);
    });
    let members = script.get_members();
    script.impair_link(&members, &members, LinkEffect::DelayMs(80), 60_000);
    let writes: Vec<_> = (0..3).flat_map(|_| start_write_queue(script)).collect();
    script.inject_fault(&members[..1], CRASH, 60_000);
    script.run_for(10_000);
    let finished_count = count_finished(script, &writes);
    assert!(finished_count > 3, "the new primary has finished no write");
    assert_eq!(finished_count, writes.len(), "finished writes 10 s after the crash");
}

#[test]
fn small_requests_do_not_starve_a_queue() {
    run_adjusted_script(require_slow_loads, |script| {
        let writes = start_write_queue(script);
        for index in 0..1_500 {
            script.submit_command(&format!("SET {{small{index}}}:key 1"));
            script.run_for(2);
        }
        assert_eq!(count_finished(script, &writes), QUEUED_WRITE_COUNT);
    });
}

#[test]
fn queued_writes_follow_a_handover() {
    run_adjusted_script(adjust_plan, |script| {
        let (primary, writes) = (script.get_primary(), start_write_queue(script));
        script.inject_fault(&[primary], FaultKind::StallDisk, 5_000);
        let duration_ms = script.wait_until(|script| count_finished(script, &writes) == QUEUED_WRITE_COUNT);
        assert!(duration_ms < 3_000, "the queue took {duration_ms} simulated ms");
    });
}

#[test]
fn small_write_passes_large_values_that_wait_for_write_capacity() {
    check_small_writes_beside_large_values(|plan| {
        (plan.tuning.checkpoint_bytes, plan.tuning.segment_bytes) = (64 << 10, 1 << 20);
        plan.hardware.sync_latency_us = 5_000;
    });
}

#[test]
fn small_write_passes_large_values_that_wait_in_the_client() {
    check_small_writes_beside_large_values(|plan| {
        (plan.tuning.checkpoint_bytes, plan.tuning.segment_bytes) = (64 << 10, 1 << 20);
        plan.hardware.socket_buffer_bytes = 8 << 10;
    });
}

fn get_version(script: &Script, operation: usize) -> Option<Version> {
    match script.simulation.clients.get_outcome(operation)? {
        Outcome::Completed { version, .. } => *version,
        _ => None,
    }
}

fn check_small_writes_beside_large_values(adjust_plan: impl Fn(&mut Plan)) {
    run_adjusted_script(adjust_plan, |script| {
        // These exceed what the server holds for one connection, so some wait in the client.
        let command = format!("SET {{large}}:value {}", "x".repeat(256 << 10));
        let writes: Vec<_> = (0..60).map(|_| script.submit_command(&command)).collect();
        for expected_count in 1..=8 {
            let old_count = count_finished(script, &writes);
            let small_write = script.submit_command("INCR {s}:small");
            assert_eq!(script.wait_for_reply(small_write), expected_count.to_string());
            // A large write that follows in the log can finish in the same group commit.
            let small_version = get_version(script, small_write).expect("the write has a version");
            let versions = writes.iter().filter_map(|&write| get_version(script, write));
            let preceding_count = versions.filter(|&version| version < small_version).count() - old_count;
            // The first small write finds the large ones still in the client's queue.
            let max_count = if expected_count == 1 { 2 } else { 3 };
            assert!(
                preceding_count <= max_count,
                "{preceding_count} large writes preceded write {expected_count}"
            );
        }
        // Two precede each small write on average.
        let preceding_count = count_finished(script, &writes);
        assert!(preceding_count <= 20, "{preceding_count} large writes preceded 8 small writes");
        script.wait_until(|script| count_finished(script, &writes) == writes.len());
    });
}

#[test]
fn long_read_passes_writes_that_wait_for_capacity() {
    let adjust_plan = |plan: &mut Plan| (plan.tuning.page_elements, plan.tuning.segment_bytes) = (4, 1 << 20);
    run_adjusted_script(adjust_plan, |script| {
        let members: String = (0..200).map(|index| format!(" {index} member{index}")).collect();
        assert_eq!(script.execute_command(&format!("ZADD {{s}}:large{members}")), "200");
        script.inject_fault(&script.list_members()[1..], FaultKind::StallDisk, 2_000);
        // These exceed the write capacity, so the last ones wait in the long queue.
        let command = format!("SET {{large}}:value {}", "x".repeat(1 << 20));
        let writes: Vec<_> = (0..11).map(|_| script.submit_command(&command)).collect();
        script.wait_for_probe("server_hold_queue_full");
        script.run_for(200);
        let read = script.submit_command("ZRANGEBYSCORE {s}:large 1 150");
        assert!(script.wait_for_probe("store_request_offloaded") < 50);
        assert_eq!(script.wait_for_reply(read).matches("member").count(), 150);
        assert_eq!(count_finished(script, &writes), 0);
    });
}

#[test]
fn long_read_passes_writes_that_wait_for_frozen_backups() {
    run_adjusted_script(
        |plan| plan.tuning.page_elements = 4,
        |script| {
            let fields: String = (0..80).map(|index| format!(" field{index} {index}")).collect();
            assert_eq!(script.execute_command(&format!("HSET {{s}}:large{fields}")), "80");
            let [primary, backups @ ..] = script.get_members();
            let (writer, reader) = (script.open_session(primary), script.open_session(primary));
            script.inject_fault(&backups, FaultKind::Freeze, 2_000);
            script.run_for(500);
            script.send_lines(writer, "SET {x}:a 1");
            script.run_for(10);
            let (reply, elapsed_ms) = time_command(script, reader, "HKEYS {s}:large");
            assert!(reply.contains("field79") && elapsed_ms <= 50, "{reply} after {elapsed_ms} ms");
        },
    );
}

#[test]
fn feed_refuses_a_prefix_that_is_longer_than_any_key() {
    let script = &mut Script::start_cluster(1, |_| {});
    script.simulation.enable_retention(u64::MAX).unwrap();
    let (session, mut frame) = (script.open_session(script.get_primary()), Vec::new());
    let request = FeedRequest { key_prefix: vec![b'x'; (64 << 10) + 1].into(), ..FeedRequest::default() };
    rushkv_resp::encode_request(&mut frame, &[&b"RKV.CHANGES"[..], &request.encode_argument()]);
    script.simulation.world.write_to_server(session, &frame);
    assert!(script.read_session_reply(session).to_string().contains("key prefix"));
}

#[test]
fn long_script_of_an_idle_partition_runs_once() {
    let mut delayed_count = 0;
    for seed in 1..=20 {
        let script = &mut Script::start_cluster(seed, |_| {});
        let primary = script.get_primary();
        let session = script.open_session(primary);
        script.run_for(3_000);
        // It delays half of the jobs.
        let delay = FaultKind::DelayCompletions { class: JobClass::Read, job_count: 1 };
        script.inject_fault(&[primary], delay.clone(), 700);
        script.send_lines(session, "EVAL \"local n = 0 for i = 1, 1000000 do n = n + 1 end return n\" 1 {t}");
        script.run_for(650);
        delayed_count += script.count_probe("sim_completion_delayed");
        // A second run would outlast the reply timeout.
        script.inject_fault(&[primary], delay, 5_000);
        assert_eq!(script.read_session_text(session), "1000000");
    }
    assert!(delayed_count > 0, "no script has run in a delayed job");
}

#[test]
fn feed_cursor_at_any_version_stops_no_server() {
    for is_stored in [false, true] {
        let adjust_plan = |plan: &mut Plan| {
            adjust_plan(plan);
            plan.tuning.checkpoint_interval_ms = if is_stored { 100 } else { 60_000 };
        };
        run_adjusted_script(adjust_plan, |script| {
            script.simulation.enable_retention(u64::MAX).unwrap();
            let (write, version) = start_large_write(script);
            script.wait_for_reply(write);
            script.execute_command("SET {s}:later 1");
            script.run_for(1_500);
            let primary = script.get_primary();
            let replicator = script.simulation.cluster.get_replicator(primary).unwrap();
            let cursor = replicator.get_commit_cursor(PartitionId(0));
            for version in version.iter_through(cursor.entry.version + 1).chain([Version::NONE, Version::MAX])
            {
                let start =
                    FeedStart::After(LogCursor { entry: EntryId { version, ..cursor.entry }, ..cursor });
                let subscriptions = vec![Subscription { partition: PartitionId(0), id: 1, start }];
                let (session, mut frames) = (script.open_session(primary), Vec::new());
                // The first reply has only the topology.
                for request in
                    [FeedRequest { subscriptions, ..FeedRequest::default() }, FeedRequest::default()]
                {
                    rushkv_resp::encode_request(
                        &mut frames,
                        &[&b"RKV.CHANGES"[..], &request.encode_argument()],
                    );
                }
                script.simulation.world.write_to_server(session, &frames);
                script.assert_throughout(50, |script| script.find_replica(primary).is_some());
            }
        });
    }
}
