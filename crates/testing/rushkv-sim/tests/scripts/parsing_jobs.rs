//! Requests with so many arguments that a job parses them.

use rushkv_resp::encode_request;
use rushkv_sim::plan::Plan;
use rushkv_types::driver::ConnectionId;

use crate::harness::Script;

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
