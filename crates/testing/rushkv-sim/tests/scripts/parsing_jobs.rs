//! Requests with so many arguments that a job parses them.

use rushkv_resp::encode_request;
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::driver::ConnectionId;

use crate::harness::{MANAGERS, Script};

const PROBE: &str = "server_request_parsed_in_job";
const KEY_COUNT: usize = 40_000;

fn start_session() -> (Script, ConnectionId) {
    let adjust_plan = |plan: &mut Plan| plan.tuning.segment_bytes = 1 << 20;
    let mut script = Script::start_cluster(1, adjust_plan);
    assert_eq!(script.execute_command("SET {k}0 v"), "OK");
    let session = script.open_session(script.get_primary());
    (script, session)
}

/// Returns an `EXISTS` of one existing key `key_count` times, and then of `last_key`.
fn build_command(key_count: usize, last_key: &str) -> String {
    format!("EXISTS{} {last_key}", " {k}0".repeat(key_count))
}

fn send_pipeline(script: &mut Script, session: ConnectionId, commands: &[&str]) {
    let mut frames = Vec::new();
    commands.iter().for_each(|line| encode_request(&mut frames, &line.split(' ').collect::<Vec<_>>()));
    script.simulation.world.write_to_server(session, &frames);
}

#[test]
fn large_command_is_parsed_once_and_keeps_its_position_in_the_pipeline() {
    let (script, session) = &mut start_session();
    let [valid, invalid] = ["{k}1", "other"].map(|key| build_command(KEY_COUNT, key));
    send_pipeline(script, *session, &["SET {k}1 v", &valid, "DEL {k}1", &invalid, &valid, "PING"]);
    for expected_reply in ["OK", "40001", "1", "CROSSSLOT", "40000", "PONG"] {
        assert_eq!(script.read_session_text(*session), expected_reply);
    }
    assert_eq!(script.count_probe(PROBE), 3);
}

#[test]
fn large_transaction_is_parsed_once_and_applied_atomically() {
    let (script, session) = &mut start_session();
    let read = build_command(KEY_COUNT / 4, "{k}1");
    for (last_command, expected_text) in [("GET other", "CROSSSLOT"), ("INCR {k}2", "10001")] {
        let commands = ["MULTI", "INCR {k}1", &read, &read, &read, &read, last_command, "EXEC", "PING"];
        send_pipeline(script, *session, &commands);
        let replies = commands.map(|_| script.read_session_text(*session));
        assert!(replies[7].contains(expected_text) && replies[8] == "PONG", "{replies:?}");
    }
    assert_eq!(script.execute_in_session(*session, "GET {k}1"), "1");
    assert_eq!(script.count_probe(PROBE), 2);
}

#[test]
fn large_native_call_is_parsed_once() {
    let (script, session) = &mut start_session();
    script.switch_to_native_protocol(*session);
    script.send_call(*session, 1, &build_command(KEY_COUNT, "{k}1"));
    script.send_call(*session, 2, &build_command(KEY_COUNT, "other"));
    script.send_call(*session, 3, &build_command(10, "{k}1"));
    for (tag, expected_prefix) in [(1, ":40000\r\n"), (2, "-CROSSSLOT"), (3, ":10\r\n")] {
        script.wait_until(|script| script.find_call_reply(*session, tag).is_some());
        assert!(script.find_call_reply(*session, tag).unwrap().starts_with(expected_prefix.as_bytes()));
    }
    assert_eq!(script.count_probe(PROBE), 2);
}

#[test]
fn transaction_that_publishes_or_has_no_keys_keeps_the_result_of_its_job() {
    let [read, script_call] =
        [build_command(KEY_COUNT, "{k}1"), format!("EVAL return(#ARGV) 0{}", " {k}0".repeat(KEY_COUNT + 1))];
    for commands in
        [["MULTI", "PUBLISH channel message", &read, "EXEC"], ["MULTI", "PING", &script_call, "EXEC"]]
    {
        let (script, session) = &mut start_session();
        let [primary, first, second] = script.get_members();
        script.cut_link(&[primary], &[&MANAGERS[..], &[first, second]].concat(), 1_000);
        script.run_for(200);
        send_pipeline(script, *session, &commands);
        script.run_for(200);
        // Each argument has 10 bytes in the request, and 16 in its parsed form.
        let byte_count =
            script.simulation.cluster.get_server(primary).unwrap().get_statistics().client_buffer_bytes;
        assert!(byte_count > 26 * KEY_COUNT, "the waiting {:?} has only {byte_count} bytes", commands[1]);
    }
}

#[test]
fn large_transaction_publishes_in_the_slot_of_its_first_key() {
    let (script, session) = &mut start_session();
    let subscriber = script.open_session(script.get_primary());
    script.execute_in_session(subscriber, "SUBSCRIBE channel");
    let read = build_command(KEY_COUNT, "{k}1");
    let commands = ["MULTI", "PUBLISH channel first", &read, "PUBLISH channel second", "INCR {k}1", "EXEC"];
    send_pipeline(script, *session, &commands);
    let replies = commands.map(|_| script.read_session_text(*session));
    assert!(replies[5].contains("40000"), "{replies:?}");
    for payload in ["first", "second"] {
        assert!(script.read_session_text(subscriber).contains(payload));
    }
    assert_eq!(script.execute_in_session(*session, "GET {k}1"), "1");
}

#[test]
fn transaction_that_runs_in_a_job_caches_all_its_scripts() {
    let (script, session) = &mut start_session();
    let calls: Vec<_> =
        (0..5).map(|index| format!("EVAL return({index})--{} 1 {{k}}", "x".repeat(200_000))).collect();
    let evalsha = "EVALSHA b1838ce958826950f07de57cc744515a9d8232dc 1 {k}";
    let commands: Vec<_> =
        ["MULTI"].into_iter().chain(calls.iter().map(String::as_str)).chain(["EXEC", evalsha]).collect();
    send_pipeline(script, *session, &commands);
    let replies: Vec<_> = commands.iter().map(|_| script.read_session_text(*session)).collect();
    assert_eq!(replies[7], "4", "{replies:?}");
}

#[test]
fn large_write_counts_as_one_of_all_keys_of_its_slot_after_the_end_of_an_input() {
    let large_write = &*format!("DEL{}", " {k}0".repeat(KEY_COUNT));
    // The hash key `k1967` has the slot of `k`.
    for (earlier_write, later_write, expected_reply) in [
        ("SET {k}0 earlier", large_write, "TIMEDOUT"),
        ("SET {k1967} earlier", large_write, "TIMEDOUT"),
        ("SET {other} earlier", large_write, "OK"),
        (large_write, "SET {k}0 later", "TIMEDOUT"),
        (large_write, "SET {other} later", "0"),
    ] {
        let script = &mut Script::start_cluster(1, |plan| {
            (plan.tuning.segment_bytes, plan.hardware.socket_buffer_bytes) = (1 << 20, 1 << 20);
            (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (3_000, 3_000);
        });
        let [ended, open] = [(); 2].map(|()| script.open_session(script.get_primary()));
        script.inject_fault(&script.get_members()[1..], FaultKind::SlowDiskMs(150), 300);
        // `WAIT` keeps the write in the input until the slow commit.
        send_pipeline(script, ended, &["SET {first} 1", "WAIT 0 0", earlier_write]);
        script.simulation.world.shut_down_client_output(ended);
        script.run_for(50);
        send_pipeline(script, open, &[later_write]);
        let replies = [(); 3].map(|()| script.read_session_text(ended));
        assert_eq!(replies[2], expected_reply, "{earlier_write:.20} before {later_write:.20}");
    }
}
