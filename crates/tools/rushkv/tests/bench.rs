//! End-to-end tests of `rushkv bench`.

mod common;

use std::process::{Command, Output, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value;

use self::common::{BINARY, ClusterSettings, PlainClient, TestCluster};

/// Returns `rushkv bench` with the main workload, reduced to 500 keys per service.
fn create_bench_command(cluster: &TestCluster, arguments: &str) -> Command {
    let path = cluster.get_directory().join("workload.json");
    if !path.exists() {
        let mut workload: Value =
            serde_json::from_str(include_str!("../../../../workloads/peak.json")).unwrap();
        workload["services"]
            .as_array_mut()
            .unwrap()
            .iter_mut()
            .for_each(|service| service["key_count"] = 500.into());
        std::fs::write(&path, workload.to_string()).unwrap();
    }
    let mut command = cluster.create_tool_command("bench");
    command.current_dir(cluster.get_directory()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.args(["--json", "--rate", "2000", "--workload"]).arg(path).args(arguments.split(' '));
    command
}

#[track_caller]
fn parse_report(output: &Output, expects_success: bool) -> Value {
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert_eq!(output.status.success(), expects_success, "{stdout}{stderr}");
    serde_json::from_str(stdout.lines().last().unwrap()).unwrap()
}

#[test]
fn both_protocols_validate_replies() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 3, ..Default::default() });
    let run_bench = |arguments| create_bench_command(&cluster, arguments).output().unwrap();
    let report = parse_report(&run_bench("--duration 0.3 --preloaded"), false);
    assert!(report["wrong_count"].as_u64().unwrap() > 0, "missing keys were not detected");
    for arguments in [
        "--duration 0.5 --preload --threads 2",
        "--duration 0.5 --preloaded --stock",
        "--duration 0.5 --preloaded --stock --connections 60 --pipeline 1 --waitaof 1",
    ] {
        let report = parse_report(&run_bench(arguments), true);
        for kind in ["reads", "writes"] {
            assert!(report[kind]["count"].as_u64().unwrap() > 100, "{arguments}: {report}");
            assert_eq!(report[kind]["failed_count"], 0, "{arguments}: {report}");
        }
    }
}

#[test]
fn application_keys_are_never_touched() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let connect_primary = || PlainClient::connect(&cluster.fetch_status().unwrap().partitions[0].primary);
    connect_primary().assert_replies(&[("SET sessions:1 token", "OK"), ("SET profiles:0 name", "OK")]);
    let mut command = create_bench_command(&cluster, "--duration 0.5 --preload --history-rate 200");
    parse_report(&command.output().unwrap(), true);
    let mut client = connect_primary();
    client.assert_replies(&[("GET sessions:1", "token"), ("GET profiles:0", "name")]);
    let keys = client.execute_command("KEYS *").replace(['[', ']', '{'], "");
    let mut other_keys: Vec<_> = keys.split(' ').filter(|key| !key.starts_with("rkv.bench:")).collect();
    other_keys.sort_unstable();
    assert_eq!(other_keys, ["profiles:0", "sessions:1"]);
}

#[test]
fn results_of_two_machines_merge_with_their_histories() {
    let cluster = TestCluster::start(3);
    let start_time = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(5)).as_secs();
    let children = [0, 1].map(|index| {
        let arguments = format!(
            "--duration 1 --history-rate 500 --machine-count 2 --machine-index {index} --start-at {start_time} --output {index}.json"
        );
        create_bench_command(&cluster, &arguments).spawn().unwrap()
    });
    let reports = children.map(|child| parse_report(&child.wait_with_output().unwrap(), true));
    std::fs::write(cluster.get_directory().join("markers"), format!("{start_time}.5 an event\n")).unwrap();
    let run_merge = |arguments: &str| {
        let mut command = Command::new(BINARY);
        command
            .current_dir(cluster.get_directory())
            .args(["bench", "merge", "--json"])
            .args(arguments.split(' '));
        command.output().unwrap()
    };
    let merged = parse_report(&run_merge("0.json 1.json --html report.html --markers markers"), true);
    let get_read_count = |report: &Value| report["reads"]["count"].as_u64().unwrap();
    assert_eq!(get_read_count(&merged), reports.iter().map(get_read_count).sum::<u64>());
    assert!(merged["history"]["completed_count"].as_u64().unwrap() > 0);
    let page = std::fs::read_to_string(cluster.get_directory().join("report.html")).unwrap();
    assert!(page.contains("0.50 s: an event"));
    assert!(parse_report(&run_merge("0.json"), false)["history"].is_null());
    assert!(!run_merge("0.json 0.json").status.success());
}

#[test]
fn floor_of_a_write_includes_a_round_trip() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["bench", "floor", "--json", "--duration", "0.2", "--directory"]).arg(directory.path());
    let report = parse_report(&command.output().unwrap(), true);
    let get_median = |name: &str| report[name]["p50_ms"].as_f64().unwrap();
    assert!(get_median("write_floor") >= get_median("round_trip") && get_median("round_trip") > 0.0);
}
