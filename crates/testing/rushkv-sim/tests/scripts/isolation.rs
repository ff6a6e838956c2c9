//! Requests with many bytes, beside the requests of other clients.

use rushkv_sim::plan::Plan;

use crate::harness::{Script, run_adjusted_script, use_lease};

/// The limit that `page_elements` implies for the bytes of a request on the event loop.
const MAX_INLINE_BYTES: usize = 32 << 10;
const FRAGMENT_COUNT: u64 = 4;

fn lower_inline_limits(plan: &mut Plan) {
    plan.tuning.page_elements = 2;
}

#[test]
fn write_of_many_bytes_is_logged_in_fragments() {
    run_adjusted_script(lower_inline_limits, |script| {
        let primary = script.get_primary();
        let session = script.open_session(primary);
        // The second write is short, but its mutation is not. The third shares its input buffer with the job.
        for (command, expected_reply, expected_entry_count) in [
            (format!("SET {{large}}:a {}", "x".repeat(MAX_INLINE_BYTES - 1_000)), "OK", 1),
            (format!("APPEND {{large}}:a {}", "x".repeat(2_000)), "33768", FRAGMENT_COUNT),
            (format!("APPEND {{large}}:b {}", "y".repeat(2_200_000)), "2200000", FRAGMENT_COUNT),
        ] {
            let version = script.get_replica(primary).last_entry.version;
            assert_eq!(script.execute_command(&command), expected_reply);
            assert_eq!(script.get_replica(primary).last_entry.version, version + expected_entry_count);
        }
        assert!(script.execute_in_session(session, "GET {large}:b") == "y".repeat(2_200_000));
    });
}

#[test]
fn read_of_several_large_values_runs_in_a_job() {
    run_adjusted_script(lower_inline_limits, |script| {
        let value = "x".repeat(2 * MAX_INLINE_BYTES);
        script.execute_command(&format!("MSET {{large}}:a {value} {{large}}:b {value}"));
        script.execute_command(&format!("HSET {{large}}:hash a {value} b {value}"));
        for (command, expected_value_count, expected_job_count) in
            [("GET {large}:a", 1, 0), ("MGET {large}:a {large}:b", 2, 1), ("HGETALL {large}:hash", 2, 1)]
        {
            let job_count = script.count_probe("store_request_offloaded");
            assert_eq!(script.execute_command(command).matches(&value).count(), expected_value_count);
            assert_eq!(
                script.count_probe("store_request_offloaded") - job_count,
                expected_job_count,
                "{command}"
            );
        }
    });
}

#[test]
fn short_input_precedes_the_backlogs_of_other_connections() {
    check_priority_of_short_input(use_lease, 200);
    // Without a lease, parking a read costs less than answering it, so a connection's first round has two reads.
    check_priority_of_short_input(|_| {}, 400);
}

fn check_priority_of_short_input(adjust_plan: fn(&mut Plan), max_preceding_count: u64) {
    let slow_down = |plan: &mut Plan| {
        adjust_plan(plan);
        (plan.tuning.max_requests_per_turn, plan.hardware.event_cost_ns) = (4, 50_000);
    };
    run_adjusted_script(slow_down, |script| {
        let primary = script.get_primary();
        script.execute_command(&format!("SET {{large}}:page {}", "x".repeat(10_000)));
        let session = script.open_session(primary);
        let readers: Vec<_> = (0..200).map(|_| script.open_session(primary)).collect();
        script.run_for(100);
        for &reader in &readers {
            script.send_lines(reader, &["GET {large}:page"; 40].join("\n"));
        }
        script.run_for(30);
        let get_counters = |script: &Script| {
            script.simulation.cluster.get_server(primary).unwrap().get_statistics().counters
        };
        let old_counters = get_counters(script);
        script.send_lines(session, "INCR {large}:counter");
        script.wait_until(|script| get_counters(script).writes > old_counters.writes);
        let preceding_count = get_counters(script).reads - old_counters.reads;
        assert!(get_counters(script).reads < 200 * 40, "the backlogs ended before the write");
        assert!(
            preceding_count < max_preceding_count,
            "{preceding_count} reads of 200 connections preceded the write"
        );
        assert_eq!(script.read_session_text(session), "1");
        readers.into_iter().for_each(|reader| script.simulation.world.close_client_end(reader));
    });
}
