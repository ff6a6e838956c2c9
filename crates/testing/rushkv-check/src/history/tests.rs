//! The checker must accept correct histories, and reject each kind of defect.

use rushkv_types::{Duration, PartitionId, Random, Version};

use super::state::{Call, State};
use super::*;

const MILLISECOND: u64 = 1_000_000;

/// Parses lines of the form `START END REQUEST -> OUTCOME [@VERSION]`, with times in milliseconds. The
/// outcome is a JSON reply, `failed` or `uncertain`. Semicolons separate the commands of a transaction.
fn parse_script(script: &str) -> History {
    let mut history = History::default();
    for (client, line) in script.lines().map(str::trim).filter(|line| !line.is_empty()).enumerate() {
        let (call, result) = line.split_once(" -> ").unwrap();
        let [start, end, commands] = call.splitn(3, ' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
        let request = match commands.contains(';') {
            true => Request::Transaction(commands.split("; ").map(str::to_owned).collect()),
            false => Request::Command(commands.to_owned()),
        };
        let (reply, version) = result.split_once(" @").unwrap_or((result, "0"));
        let outcome = match reply {
            "failed" => Outcome::Failed,
            "uncertain" => Outcome::Uncertain,
            _ => Outcome::from_reply(serde_json::from_str(reply).unwrap(), version.parse().unwrap()),
        };
        let index =
            history.begin_operation(client as u64, request, start.parse::<u64>().unwrap() * MILLISECOND);
        history.complete_operation(index, outcome, end.parse::<u64>().unwrap() * MILLISECOND);
    }
    history
}

fn list_violations(history: &History, settings: &CheckSettings) -> Vec<ViolationKind> {
    check_history(history, settings).violations.iter().map(|violation| violation.kind).collect()
}

/// Asserts that `script` passes with `valid_text` in place of `?`, and fails with `invalid_text`.
#[track_caller]
fn assert_detection(script: &str, valid_text: &str, invalid_text: &str, kind: ViolationKind) {
    let settings = CheckSettings { partition_count: 1, ..CheckSettings::default() };
    assert_eq!(check_history(&parse_script(&script.replace('?', valid_text)), &settings).violations, []);
    assert_eq!(list_violations(&parse_script(&script.replace('?', invalid_text)), &settings), [kind]);
}

#[track_caller]
fn assert_nonlinearizable(script: &str, valid_text: &str, invalid_text: &str) {
    assert_detection(script, valid_text, invalid_text, ViolationKind::NotLinearizable);
}

#[test]
fn detects_lost_write_and_stale_read() {
    assert_nonlinearizable("0 1 SET k x -> \"OK\" \n 2 3 GET k -> ?", "\"x\"", "null");
    assert_nonlinearizable("0 9 INCR k -> 1 \n 1 2 GET k -> \"1\" \n 3 4 GET k -> ?", "\"1\"", "null");
}

#[test]
fn detects_wrong_payloads_positions_pops_and_random_keys() {
    let restore = "0 1 RESTORE {k}z 0 payload:zset:a=2,b=1 -> \"OK\" \n 2 3";
    for (call, valid_text, invalid_text) in [
        ("DUMP {k}z -> \"payload:zset:?\"", "a=2,b=1", "a=2"),
        ("RESTORE {k}z 0 payload:set:a -> ?", r#"{"error":"BUSYKEY"}"#, "\"OK\""),
        ("BZPOPMAX {k}z 1 -> [\"{k}z\",?]", r#""a","2""#, r#""b","1""#),
        ("BZMPOP 1 2 {k}y {k}z MIN COUNT 1 -> ?", r#"["{k}z",[["b","1"]]]"#, "null"),
        ("RPUSH {k}l a b a -> 3 \n 4 5 LPOS {k}l a RANK -1 COUNT 0 -> ?", "[2,0]", "[0,2]"),
        ("DEL {k}z -> 1 \n ? 5 RANDOMKEY -> \"{k}z\"", "2", "4"),
        (
            "EVALSHA x 1 {k}z 2 DEL {k}z TYPE {k}z -> ? \n 4 5 ZCARD {k}z -> 0",
            r#"[1,"none"]"#,
            r#"{"error":"NOSCRIPT"}"#,
        ),
    ] {
        assert_nonlinearizable(&format!("{restore} {call}"), valid_text, invalid_text);
    }
}

#[test]
fn detects_dead_letter_without_recorded_write() {
    let scan = r#"4 5 SCAN 0 MATCH {k}* -> ["0",["{k}l:rkv-undelivered"]]"#;
    let dead_letter = "2 2 HSET {k}l:rkv-undelivered 7@3:0 a -> uncertain";
    assert_nonlinearizable(&format!("0 1 BLPOP {{k}}l 1 -> uncertain \n ? \n {scan}"), dead_letter, "");
    // A dead letter that one scan has found exists for all later reads.
    let script = format!("{dead_letter} \n {scan} \n 6 7 ?");
    assert_nonlinearizable(&script, scan.trim_start_matches("4 5 "), r#"SCAN 0 MATCH {k}* -> ["0",[]]"#);
    let read = r#"6 7 HGETALL {k}l:rkv-undelivered -> ["7@3:0","?"]"#;
    assert_nonlinearizable(&format!("{dead_letter} \n {read}"), "a", "b");
}

#[test]
fn counterexample_shows_earlier_failed_writes_of_its_keys() {
    let script = "0 1 SET {k}a x -> failed \n 0 1 SET {k}b y -> failed \n 2 3 GET {k}a -> \"x\" \n 4 5 SET {k}a z -> failed";
    let report = check_history(&parse_script(script), &CheckSettings::default());
    let description = &report.violations[0].description;
    let expected =
        "the latest failed writes of these keys:\n  [0.000000, 0.001000] client 0: SET {k}a x -> failed";
    assert!(description.ends_with(expected), "{description}");
}

#[test]
fn rollback_keeps_earlier_writes_and_forbids_later_ones() {
    let settings = CheckSettings { partition_count: 1, ..CheckSettings::default() };
    let script = "0 1 INCR k -> 1 \n 2 6 INCR k -> 2 \n 7 8 INCR k -> 3 \n 8 9 GET k -> \"3\"";
    for (reply, is_valid) in [("null", false), ("\"1\"", true), ("\"2\"", true), ("\"3\"", false)] {
        let mut history = parse_script(script);
        history.merge_history(parse_script(&format!("20 21 GET k -> {reply}")));
        history.roll_back_partition(PartitionId(0), 1, 5 * MILLISECOND, 10 * MILLISECOND);
        assert_eq!(list_violations(&history, &settings).is_empty(), is_valid, "the final read is {reply}");
    }
}

#[test]
fn detects_torn_multi_key_write() {
    let script = "0 9 MSET {k}a x {k}b x -> uncertain \n 1 2 MGET {k}a {k}b -> ?";
    assert_nonlinearizable(script, r#"["x","x"]"#, r#"["x",null]"#);
    let script = "0 9 INCR {k}a; SADD {k}b x -> [1,1] \n 1 2 GET {k}a -> \"1\" \n 3 4 SCARD {k}b -> ?";
    assert_nonlinearizable(script, "1", "0");
}

#[test]
fn uncertain_write_applies_at_most_once_and_after_its_invocation() {
    let script = "0 1 INCR k -> uncertain \n 5 6 GET k -> null \n 7 8 GET k -> ?";
    assert_nonlinearizable(script, "\"1\"", "\"2\"");
    assert_nonlinearizable("0 4 GET k -> \"1\" \n ? 6 INCR k -> uncertain", "3", "5");
    assert_nonlinearizable("0 1 INCR k -> ? \n 2 3 GET k -> \"1\"", "uncertain", "failed");
}

#[test]
fn detects_early_late_and_undone_expiry() {
    assert_nonlinearizable("0 1 SET k x PX 100 -> \"OK\" \n ? GET k -> null", "99 100", "90 91");
    assert_nonlinearizable("0 1 SET k x PX 100 -> \"OK\" \n ? GET k -> \"x\"", "100 101", "110 111");
    let script = "0 50 SET k x PX 100 -> \"OK\" \n 110 111 GET k -> null \n 120 121 GET k -> ?";
    assert_nonlinearizable(script, "null", "\"x\"");
    assert_nonlinearizable("0 1 SET k x PX 100 -> \"OK\" \n 40 41 PTTL k -> ?", "60", "100");
    assert_nonlinearizable("0 1 SET k x PX 100 -> uncertain \n 500 501 PTTL k -> ?", "100", "110");
    let script = "0 1 SET k x -> \"OK\" \n 2 2 PEXPIRE k 1 100 -> uncertain \n 10 11 PTTL k -> ?";
    assert_nonlinearizable(script, "50", "110");
}

#[test]
fn detects_early_late_and_undone_expiry_of_a_field() {
    let start = "0 1 HSET k a 1 b 2 -> 2 \n 2 3 HPEXPIRE k 100 FIELDS 1 a -> [1] \n";
    for (calls, valid_text, invalid_text) in [
        ("? HGET k a -> null", "101 102", "90 91"),
        ("? HLEN k -> 2", "100 101", "110 111"),
        ("40 41 HPTTL k FIELDS 1 a -> ?", "[62]", "[100]"),
        ("4 5 HINCRBY k a 1 -> 2 \n 110 111 HGET k a -> ?", "null", "\"2\""),
        ("4 5 HSET k a 1 -> 0 \n 110 111 HGET k a -> ?", "\"1\"", "null"),
        ("4 5 PERSIST k -> 0 \n 6 7 HDEL k b -> 1 \n 110 111 EXISTS k -> ?", "0", "1"),
        (
            "4 50 HGETEX k PX 100 FIELDS 1 b -> [\"2\"] \n 110 111 HLEN k -> 0 \n 120 121 HLEN k -> ?",
            "0",
            "1",
        ),
    ] {
        assert_nonlinearizable(&format!("{start} {calls}"), valid_text, invalid_text);
    }
}

#[test]
fn call_that_does_not_observe_an_overdue_key_leaves_it_to_a_pending_write() {
    // The read of `{k}n` orders the pending write after the call in question.
    let script = "0 1 SET {k}a x PX 100 -> \"OK\"
                  50 900 INCR {k}n; PERSIST {k}a -> [1, 1]
                  500 501 ? -> null
                  600 601 GET {k}n -> null";
    assert_nonlinearizable(script, "WATCH {k}b 7; DEL {k}a", "GET {k}a");
}

#[test]
fn tolerances_widen_the_accepted_times() {
    let history = parse_script("0 1 SET k x PX 100 -> \"OK\" \n 60 61 GET k -> null");
    let settings = CheckSettings { expiry_tolerance: Duration::from_millis(50), ..CheckSettings::default() };
    assert_eq!(list_violations(&history, &settings), []);
    let history = parse_script("0 1 SET k x -> \"OK\" \n 4 5 GET k -> null");
    let settings = CheckSettings { clock_error: Duration::from_millis(3), ..CheckSettings::default() };
    assert_eq!(list_violations(&history, &settings), []);
}

#[test]
fn detects_wrong_versions() {
    let script = "0 1 INCR a -> 1 @5 \n 2 3 INCR b -> 1 @?";
    assert_detection(script, "6", "5", ViolationKind::DuplicateVersion);
    assert_detection(script, "6", "4", ViolationKind::VersionOrder);
    assert_nonlinearizable("0 9 INCR k -> 1 @5 \n 0 9 INCR k -> 2 @?", "6", "4");
    assert_nonlinearizable("0 1 INCR k -> 1 @5 \n 2 3 RKV.VERSION k -> ?", "5", "6");
    assert_nonlinearizable("0 1 INCR k -> 1 @5 \n 2 3 INCR k -> 2 \n 4 5 RKV.VERSION k -> ?", "9", "5");
    assert_nonlinearizable("0 1 INCR k -> 1 @5 \n 2 3 RKV.IFVERSION k ? INCR k -> 2", "5", "4");
}

#[test]
fn detects_commit_despite_changed_watch() {
    let script = "0 1 INCR k -> 1 @5 \n 2 3 INCR k -> 2 @6 \n 4 5 WATCH k ?; INCR k -> [3]";
    assert_nonlinearizable(script, "6", "5");
    let script = "0 1 WATCH k 0; INCR k -> null \n 2 3 GET k -> ?";
    assert_nonlinearizable(script, "null", "\"1\"");
}

#[test]
fn detects_commit_despite_changed_connection_watch() {
    let script = "? WATCH k w -> \"OK\" \n 2 3 INCR k -> 1 \n 4 5 DEL k -> 1 \n 8 9 WATCH k w; INCR k -> [1]";
    assert_nonlinearizable(script, "0 4", "0 3");
    let script = "0 1 SET k x PX 50 -> \"OK\" \n ? WATCH k w -> \"OK\" \n 80 81 WATCH k w; INCR k -> [1]";
    assert_nonlinearizable(script, "60 61", "40 41");
}

#[test]
fn detects_scan_that_misses_repeats_or_invents_a_name() {
    let key_scan = r#"0 1 MSET {k}a x {k}b x {k}c x -> "OK"
        2 3 RKV.PARTITION 0 SCAN 0 MATCH * -> ["7",["{k}a"]]
        4 5 DEL {k}c -> 1
        6 7 RKV.PARTITION 0 SCAN 7 MATCH * -> ["0",[?]]"#;
    let member_scan = r#"0 1 SADD s {k}a {k}b -> 2
        2 3 SSCAN s 0 -> ["7",["{k}a"]]
        6 7 SSCAN s 7 -> ["0",[?]]"#;
    for invalid_text in ["", r#""{k}a","{k}b""#, r#""{k}b","{k}d""#] {
        assert_nonlinearizable(key_scan, r#""{k}b""#, invalid_text);
        assert_nonlinearizable(member_scan, r#""{k}b""#, invalid_text);
    }
}

#[test]
fn detects_stale_value_or_score_in_a_page() {
    for script in [
        r#"0 1 HSET k e 1 -> 1
        2 3 HSET k e 2 -> 0
        4 5 HSCAN k 0 -> ["7",["e",?]]"#,
        r#"0 1 ZADD k 1 e -> 1
        2 3 ZADD k 2 e -> 0
        4 5 ZSCAN k 0 -> ["7",["e",?]]"#,
    ] {
        assert_nonlinearizable(script, r#""2""#, r#""1""#);
    }
}

#[test]
fn detects_reordered_pipeline() {
    let mut history = parse_script("0 1 INCR k -> 1 \n 0 1 GET k -> null");
    assert_eq!(list_violations(&history, &CheckSettings::default()), []);
    for (operation, index) in history.operations.iter_mut().zip(0..) {
        (operation.client, operation.pipeline_index) = (0, Some(index));
    }
    assert_eq!(list_violations(&history, &CheckSettings::default()), [ViolationKind::NotLinearizable]);
}

#[test]
fn detects_repeated_once_command() {
    assert_nonlinearizable("0 1 RKV.ONCE k id INCR k -> 1 \n 2 3 RKV.ONCE k id INCR k -> ?", "1", "2");
}

#[test]
fn write_refused_on_a_full_disk_must_have_no_effect() {
    let script = "0 1 SET k 1 -> {\"error\": \"OOM the request was not applied\"} \n 2 3 GET k -> ?";
    assert_nonlinearizable(script, "null", "\"1\"");
}

#[test]
fn unknown_command_and_malformed_reply_fail() {
    assert_nonlinearizable("0 1 ? k -> 0", "STRLEN", "PFCOUNT");
    let mut history = parse_script("0 1 GET k -> null");
    history.operations[0].outcome = Outcome::from_resp(b"$-1\r\n+OK\r\n", Version::NONE);
    assert_eq!(list_violations(&history, &CheckSettings::default()), [ViolationKind::NotLinearizable]);
}

#[test]
fn exhausted_search_is_not_a_pass() {
    let writes: String = (0..12).map(|index| format!("0 1 APPEND k v{index} -> uncertain\n")).collect();
    let history = parse_script(&format!("{writes} 2 3 GET k -> \"x\""));
    let settings = CheckSettings { max_search_steps: 1000, ..CheckSettings::default() };
    assert_eq!(list_violations(&history, &settings), [ViolationKind::Inconclusive]);
}

#[test]
fn uncertain_write_before_many_overlapping_writes_is_found() {
    let writes: String = (0..30).map(|index| format!("2 11 SADD {{k}}s e{index} -> 1\n")).collect();
    let script = format!("0 1 SET {{k}}a x -> uncertain \n {writes} 2 10 EXISTS {{k}}a {{k}}s -> 2");
    assert_eq!(list_violations(&parse_script(&script), &CheckSettings::default()), []);
}

#[test]
fn wrong_choice_is_revised_before_the_orders_of_another_key() {
    let writes: String = (0..20).map(|index| format!("3 4 SET {{k}}b v{index} -> \"OK\"\n")).collect();
    let script = format!(
        r#"0 1 SET {{k}}a x -> "OK"
        0 2 SET {{k}}a y -> "OK"
        {writes} 5 6 MGET {{k}}a {{k}}b -> ["x","v19"]"#
    );
    let settings = CheckSettings { max_search_steps: 1000, ..CheckSettings::default() };
    assert_eq!(list_violations(&parse_script(&script), &settings), []);
}

/// Returns `round_count` rounds of concurrent writes of `key` from `start_ms` on. Each round has 720 valid orders.
fn build_concurrent_writes(key: &str, start_ms: u64, round_count: u64) -> String {
    let build_write = |index: u64| {
        let invoked_ms = start_ms + index / 6 * 2;
        format!("{invoked_ms} {} SET {key} v{index} -> \"OK\"\n", invoked_ms + 1)
    };
    (0..6 * round_count).map(build_write).collect()
}

#[test]
fn long_read_that_needs_an_expiry_is_tried_before_the_next_write() {
    let script = format!(
        r#"0 1 SET {{k}}a x PX 5 -> "OK"
        0 1 SET {{k}}b first -> "OK"
        2 900 MGET {{k}}a {{k}}b -> [null,"?"]
        {}"#,
        build_concurrent_writes("{k}b", 10, 50)
    );
    let settings = CheckSettings { max_search_steps: 0, ..CheckSettings::default() };
    let report = check_history(&parse_script(&script.replace('?', "first")), &settings);
    assert_eq!(report.violations, []);
    assert!(report.step_count < 3_000, "the search took {} steps", report.step_count);
    assert_nonlinearizable(&script, "first", "never");
}

/// The history is from the simulator. The replies on three connections took up to a second, and overlap about 90 reads.
#[test]
fn history_with_delayed_replies_gets_a_verdict() {
    let mut history = History::read_lines(&include_bytes!("../../tests/delayed_replies.jsonl")[..]).unwrap();
    let settings = CheckSettings {
        expiry_tolerance: Duration::from_millis(285),
        max_search_steps: 0,
        ..CheckSettings::default()
    };
    assert_eq!(check_history(&history, &settings).violations, []);
    let stale_read = "2400 2440 GET {k.2.0}:b -> \"v4.88\"";
    history.merge_history(parse_script(stale_read));
    let settings = CheckSettings { max_search_steps: 200_000, ..settings };
    assert_eq!(list_violations(&history, &settings), [ViolationKind::NotLinearizable]);
}

#[test]
fn read_of_a_version_follows_the_writes_up_to_that_version() {
    // The version of `{k}a` is not reported, so only the write of `{k}b` bounds it.
    let script = "0 1 SET {k}a x -> \"OK\" \n 2 3 RKV.VERSION {k}a -> ? \n 4 5 SET {k}b y -> \"OK\" @7";
    assert_nonlinearizable(script, "6", "8");
}

#[test]
fn counterexample_names_the_operations() {
    let history = parse_script("0 1 SET k x -> \"OK\" @7 \n 2 3 GET k -> null");
    let text = check_history(&history, &CheckSettings::default()).violations[0].to_string();
    for part in
        ["[0.002000, 0.003000] client 1: GET k -> null", "expects \"x\"", "SET k x -> \"OK\" (version 7)"]
    {
        assert!(text.contains(part), "{part} is missing from {text}");
    }
}

/// A single-threaded server built on the model. It applies each request at a random time within the
/// request's interval, and forgets one write in `loss_period`.
fn simulate_history(seed: u64, operation_count: usize, uncertain_percent: u64, loss_period: u64) -> History {
    let mut random = Random::new(seed);
    let settings = GeneratorSettings {
        hash_key_count: 2,
        rotation_period: Duration::from_millis(100),
        max_ttl: Duration::from_millis(100),
        ..GeneratorSettings::default()
    };
    let mut generator = RequestGenerator::new(settings, 0, seed);
    let mut history = History::default();
    let mut schedule = Vec::new();
    for now in (0..operation_count as u64).map(|index| index * MILLISECOND / 4) {
        let index = history.begin_operation(0, generator.generate_request(now), now);
        schedule.push((now + random.draw_below(2 * MILLISECOND), index));
    }
    schedule.sort();
    let requests = history.clone();
    let mut states = std::collections::BTreeMap::<_, State<'_>>::new();
    for (version, (now, index)) in (1..).zip(schedule) {
        let mut operation = requests.operations[index].clone();
        operation.outcome = Outcome::Completed { reply: Reply::Null, version: Some(Version(version)) };
        let operation: &Operation = Box::leak(Box::new(operation));
        let call = Call { reply: None, ..Call::parse_operation(operation, 0).unwrap() };
        let state = states.entry(operation.request.compute_slot()).or_default();
        let time = model::Interval { earliest: now, latest: now };
        let (next_state, expected) = state.list_successors(&call, time, Default::default()).swap_remove(0);
        let is_uncertain = random.draw_chance(uncertain_percent, 100);
        if !(is_uncertain && random.draw_chance(1, 2)) && version % loss_period != 0 {
            *state = next_state;
        }
        let reported_version = if call.is_write && random.draw_chance(1, 2) { version } else { 0 };
        let outcome = match is_uncertain {
            true => Outcome::Uncertain,
            false => Outcome::from_reply(expected.build_example(), Version(reported_version)),
        };
        history.complete_operation(index, outcome, now + random.draw_below(2 * MILLISECOND));
    }
    history
}

#[test]
fn accepts_concurrent_histories_of_a_correct_server() {
    for seed in 0..20 {
        let history = simulate_history(seed, 3000, seed % 4, u64::MAX);
        let report = check_history(&history, &CheckSettings::default());
        assert_eq!(report.violations.first().map(Violation::to_string), None, "seed {seed}");
    }
}

#[test]
fn rejects_concurrent_histories_of_a_server_that_loses_writes() {
    for seed in 0..20 {
        let kinds = list_violations(&simulate_history(seed, 2000, 1, 50), &CheckSettings::default());
        assert!(kinds.contains(&ViolationKind::NotLinearizable), "seed {seed}: {kinds:?}");
    }
}

#[test]
fn history_files_round_trip_and_concatenate() {
    let history = simulate_history(1, 500, 5, u64::MAX);
    let mut bytes = Vec::new();
    history.write_lines(&mut bytes).unwrap();
    assert_eq!(History::read_lines(&bytes[..]).unwrap(), history);
    assert_eq!(History::read_lines(&bytes.repeat(2)[..]).unwrap().operations.len(), 1000);
    assert!(History::read_lines(&bytes[1..]).unwrap_err().to_string().starts_with("line 1"));
}

#[test]
fn audit_reads_every_written_key() {
    let history = parse_script("0 1 RENAME {k}a {k}b -> uncertain \n 0 1 GET other -> null");
    let [request] = &build_audit_requests(&history)[..] else { panic!("expected one request") };
    assert!(!request.is_write());
    assert!(
        ["GET {k}a", "HGETALL {k}b"]
            .iter()
            .all(|read| request.get_commands().iter().any(|text| text == read))
    );
}
