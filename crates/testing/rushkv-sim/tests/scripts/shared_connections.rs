//! Calls that share one native connection, as those of a proxy's clients do.

use rushkv_sim::plan::FaultKind;

use crate::harness::{MANAGERS, run_adjusted_script};

#[test]
fn uncommitted_replies_do_not_pause_a_native_connection() {
    run_adjusted_script(
        |plan| plan.tuning.connection_output_bytes = 4_000,
        |script| {
            let [primary, _, backup] = script.get_members();
            let session = script.open_session(primary);
            assert_eq!(
                script.execute_in_session(session, &format!("RPUSH {{n}} {}", "x".repeat(3_000))),
                "1"
            );
            script.switch_to_native_protocol(session);
            script.inject_fault(&MANAGERS, FaultKind::Freeze, 3_000);
            script.inject_fault(&[backup], FaultKind::StallDisk, 3_000);
            let version = script.get_replica(primary).last_entry.version;
            (0..20).for_each(|tag| script.send_call(session, tag, "LMOVE {n} {n} LEFT RIGHT"));
            script.send_call(session, 20, "ECHO unrelated");
            let delay_ms = script.wait_until(|script| script.find_call_reply(session, 20).is_some());
            assert!(delay_ms < 200, "the call waited for {delay_ms} ms");
            let entry_count = script.get_replica(primary).last_entry.version - version;
            assert!(entry_count <= 2, "{entry_count} replies wait for a commit");
            script.wait_until(|script| (0..20).all(|tag| script.find_call_reply(session, tag).is_some()));
        },
    );
}

#[test]
fn unsent_replies_do_not_repeat_a_long_write() {
    run_adjusted_script(
        |plan| (plan.tuning.page_elements, plan.tuning.connection_output_bytes) = (2, 4_000),
        |script| {
            let primary = script.get_primary();
            let session = script.open_session(primary);
            script.switch_to_native_protocol(session);
            let job_count = script.count_probe("store_request_offloaded");
            script.send_call(session, 0, &format!("SET {{n}} {}", "x".repeat(40_000)));
            script.wait_for_probe("store_request_offloaded");
            // The replies fill the socket while the write logs its fragments.
            (1..100).for_each(|tag| script.send_call(session, tag, &format!("ECHO {}", "x".repeat(10_000))));
            script.wait_until(|script| script.find_call_reply(session, 0).is_some());
            assert_eq!(script.count_probe("store_request_offloaded") - job_count, 1);
        },
    );
}

#[test]
fn one_reply_in_each_of_many_consecutive_turns_is_no_busy_loop() {
    run_adjusted_script(
        |plan| {
            plan.tuning.max_requests_per_turn = 1;
            // The whole pipeline arrives at once, and its turns fit between two frames of other nodes.
            let hardware = &mut plan.hardware;
            (hardware.socket_buffer_bytes, hardware.fragmentation_percent, hardware.event_cost_ns) =
                (1 << 20, 0, 50);
        },
        |script| {
            let session = script.open_session(script.get_primary());
            let request_count = 30_000;
            script.send_lines(session, &vec!["PING"; request_count].join("\n"));
            (0..request_count).for_each(|_| assert_eq!(script.read_session_text(session), "PONG"));
        },
    );
}
