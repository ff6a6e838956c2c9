//! Runs the simulator's command line, and through it the swarm and the saved regression plans.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

/// Returns whether the command succeeded, and its standard output and standard error.
fn run_simulator(arguments: &[&str]) -> (bool, String, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_rushkv-sim")).args(arguments).output().unwrap();
    (
        output.status.success(),
        String::from_utf8(output.stdout).unwrap(),
        String::from_utf8(output.stderr).unwrap(),
    )
}

fn run_passing_simulation(arguments: &[&str]) -> Value {
    let (is_successful, stdout, stderr) = run_simulator(&[arguments, &["--json"]].concat());
    assert!(is_successful, "sim {arguments:?} failed:\n{stdout}\n{stderr}");
    serde_json::from_str(stdout.lines().last().unwrap()).unwrap()
}

#[test]
fn swarm_seeds_pass_and_repeat_in_another_process() {
    let summary = run_passing_simulation(&["--seeds", "32", "--check-determinism"]);
    assert_eq!(summary["violations"], serde_json::json!([]));
    assert!(summary["operations"].as_u64().unwrap() > 32 * 100, "{summary}");
}

#[test]
fn saved_plan_and_recorded_run_have_the_trace_of_their_seed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("plan.json");
    let original = run_passing_simulation(&["--seed", "7", "--save-plan", path.to_str().unwrap()]);
    let replayed = run_passing_simulation(&["--plan", path.to_str().unwrap()]);
    assert_eq!(original["trace_hash"], replayed["trace_hash"]);
    assert_ne!(original["trace_hash"], run_passing_simulation(&["--seed", "8"])["trace_hash"]);

    let plan = rushkv_sim::swarm::draw_plan(7);
    let recorded =
        rushkv_sim::run_recorded_plan(&plan, rushkv_sim::trace::Recording::Timeline, &Default::default());
    assert_eq!(original["trace_hash"], format!("{:016x}", recorded.trace_hash));
    assert!(recorded.lines.iter().any(|line| line.text.starts_with("EPOCH 1")));
}

#[test]
fn panic_in_a_node_is_reported_with_its_seed() {
    let mut plan = rushkv_sim::swarm::draw_plan(5);
    plan.tuning.min_failure_timeout_ms = plan.tuning.max_failure_timeout_ms + 1;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("plan.json");
    std::fs::write(&path, plan.format_json()).unwrap();
    let (is_successful, stdout, _) =
        run_simulator(&["--plan", path.to_str().unwrap(), "--seeds", "3", "--json"]);
    let summary: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    assert!(!is_successful);
    let violation = &summary["violations"][2];
    assert_eq!((&violation["seed"], &violation["kind"]), (&7.into(), &"panic".into()));
    assert!(violation["message"].as_str().unwrap().contains("min_failure_timeout"), "{violation}");
}

#[test]
fn missing_plan_file_is_an_error() {
    let (is_successful, _, stderr) = run_simulator(&["--plan", "missing.json"]);
    assert!(!is_successful && stderr.contains("cannot load the plan missing.json"), "{stderr}");
}

/// A fix changes the timing of a run, so each plan is repeated with several latency seeds.
#[test]
fn regression_plans_pass() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/regressions");
    let paths: Vec<_> = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty());
    for path in paths {
        run_passing_simulation(&["--plan", path.to_str().unwrap(), "--seeds", "16"]);
    }
}

/// These plans failed for at most three latency seeds in 100.
#[test]
fn regression_plans_of_rare_outages_pass() {
    for name in ["lossy_primary_with_one_backup", "only_copy_on_a_slow_link"] {
        let path = format!("{}/tests/regressions/{name}.json", env!("CARGO_MANIFEST_DIR"));
        run_passing_simulation(&["--plan", &path, "--seeds", "200"]);
    }
}

/// Runs the plan `name` of a known issue with `seed_count` seeds.
fn run_known_issue(name: &str, seed_count: usize) {
    let path = format!("{}/tests/known_issues/{name}.json", env!("CARGO_MANIFEST_DIR"));
    run_passing_simulation(&["--plan", &path, "--seeds", &seed_count.to_string()]);
}

#[test]
#[should_panic(expected = "no write and read completed within 10 s")]
fn known_issue_primary_with_a_delay_below_the_timeout_keeps_its_role() {
    run_known_issue("primary_with_a_delay_below_the_timeout", 200);
}

#[test]
#[should_panic(expected = "no write and read completed within 10 s")]
fn known_issue_partition_refuses_requests_while_a_tiny_hold_queue_stays_full() {
    run_known_issue("full_hold_queue_after_an_upgrade", 1);
}

#[test]
#[should_panic(expected = "a library would repeat the applied increments")]
fn known_issue_write_applies_behind_a_retryable_error_of_its_pipeline() {
    run_known_issue("write_applies_behind_a_retryable_error", 1);
}
