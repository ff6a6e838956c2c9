//! The change feed of pipelined writes.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::common::{TIMEOUT, TestCluster, wait_until};
use crate::support::Proxy;

#[test]
fn each_write_of_a_pipeline_has_its_own_event_and_version() {
    let (cluster, directory) = (TestCluster::start(3), tempfile::tempdir().unwrap());
    cluster.run_admin(&["changes", "enable"]).unwrap();
    let (cursor, mut command) = (directory.path().join("cursor"), Command::new(env!("CARGO_BIN_EXE_rushkv")));
    command.args(["changes", "--address", &cluster.list_addresses().join(","), "--cursor"]).arg(&cursor);
    let mut consumer = command.stdout(Stdio::piped()).spawn().unwrap();
    wait_until(TIMEOUT, || Ok(cursor.metadata()?)).unwrap();

    // The large value moves its batch to a job.
    let large_value = "v".repeat(60_000);
    let mut commands: Vec<_> =
        (1..=300).flat_map(|_| ["INCR {a}".to_owned(), "GET {a}".to_owned()]).collect();
    commands.extend(["x", &large_value, &large_value, "y"].map(|value| format!("SET {{a}} {value}")));
    commands.extend(
        ["DEL {a}:absent", "SET {a}:first 1", "SET {a}:second 1", "LPUSH {a} wrong", "SET {a} end"]
            .map(str::to_owned),
    );
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    client.execute_pipeline(&commands);

    let mut events = Vec::<Value>::new();
    let mut lines = BufReader::new(consumer.stdout.take().unwrap()).lines();
    while events.last().is_none_or(|event| event["value"] != "end") {
        events.push(serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap());
    }
    consumer.kill().and_then(|()| consumer.wait()).unwrap();
    let expected = (1..=300).map(|count| count.to_string());
    let expected = expected.chain(["x", &large_value, &large_value, "y", "1", "1", "end"].map(str::to_owned));
    assert!(
        events.iter().map(|event| event["value"].as_str().unwrap()).eq(expected),
        "{} events",
        events.len()
    );
    assert!(events.is_sorted_by(|earlier, later| earlier["version"].as_u64() < later["version"].as_u64()));
    for event in &events[events.len() - 3..] {
        let version = client.execute_command(&format!("RKV.VERSION {}", event["key"].as_str().unwrap()));
        assert_eq!(version, event["version"].to_string());
    }
}
