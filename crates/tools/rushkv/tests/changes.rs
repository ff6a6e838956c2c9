//! `rushkv changes` with TLS and users.

mod common;

use std::io::{BufRead, BufReader, Lines};
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::ensure;
use common::secure_cluster::SecureCluster;
use common::{Cluster, ClusterSettings, Role, TIMEOUT, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

struct Consumer {
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
    /// A second descriptor of the pipe.
    output: OwnedFd,
}

impl Consumer {
    /// Returns once the file `cursor` exists.
    fn start(cluster: &SecureCluster, user: &str, cursor: &Path, arguments: &[&str]) -> Self {
        let mut command = cluster.create_user_command(user, "changes");
        let consumer = Self::spawn_command(command.arg("--cursor").arg(cursor).args(arguments));
        wait_until(TIMEOUT, || Ok(cursor.metadata()?)).unwrap();
        consumer
    }

    fn spawn_command(command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let stdout = process.stdout.take().unwrap();
        let output = stdout.as_fd().try_clone_to_owned().unwrap();
        Self { lines: BufReader::new(stdout).lines(), output, process }
    }

    /// Returns the next event without its position.
    fn read_event(&mut self) -> Value {
        let mut event: Value =
            serde_json::from_str(&self.lines.next().expect("the feed has ended").unwrap()).unwrap();
        event
            .as_object_mut()
            .unwrap()
            .retain(|name, _| !["partition", "version", "time_ms"].contains(&name.as_str()));
        event
    }

    fn stop_process(mut self) {
        kill_process(Pid::from_child(&self.process), Signal::TERM).unwrap();
        assert!(self.process.wait().unwrap().success());
    }
}

impl Drop for Consumer {
    fn drop(&mut self) {
        _ = (self.process.kill(), self.process.wait());
    }
}

fn build_string_event(key: &str, value: &str) -> Value {
    json!({"op": "update", "key": key, "expires_at_ms": null, "type": "string", "value": value})
}

/// Also makes all members write a checkpoint.
fn wait_for_health(cluster: &SecureCluster) {
    let require_health = || {
        ensure!(cluster.run_admin_line("status --json")?.contains(r#""healthy":true"#), "not healthy");
        cluster.run_admin_line("verify")
    };
    wait_until(TIMEOUT, require_health).unwrap();
}

fn check_each_type(cluster: &SecureCluster, consumer: &mut Consumer) {
    let build_event = |key: &str, length: u64, written: Value, removed: Value| {
        json!({
            "op": "update", "key": key, "expires_at_ms": null, "type": key,
            "length": length, "is_replaced": false, "written": written, "removed": removed,
        })
    };
    for (command, expected) in [
        ("SET text value", build_string_event("text", "value")),
        ("DEL text", json!({"op": "delete", "key": "text"})),
        ("HSET hash field value", build_event("hash", 1, json!([["field", "value"]]), json!([]))),
        ("SADD set member", build_event("set", 1, json!(["member"]), json!([]))),
        ("ZADD zset +inf member", build_event("zset", 1, json!([["member", "inf"]]), json!([]))),
        ("RPUSH list a b", build_event("list", 2, json!([[0, "a"], [65536, "b"]]), json!([]))),
        ("LPOP list", build_event("list", 1, json!([]), json!([0]))),
    ] {
        cluster.execute_line(command);
        let event = consumer.read_event();
        assert!(
            expected.as_object().unwrap().iter().all(|(name, value)| event[name] == *value),
            "{command}: {event}"
        );
    }
    let value = "v".repeat(3 << 20);
    cluster.execute_line(&format!("SET fragmented {value}"));
    assert!(consumer.read_event() == build_string_event("fragmented", &value));
}

#[test]
fn feed_has_each_permitted_write_once_across_restarts_and_reports_gaps() {
    let mut cluster = SecureCluster::start(ClusterSettings {
        server_count: 3,
        partition_count: 4,
        ..ClusterSettings::default()
    });
    let output = cluster.create_user_command("admin", "changes").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("admin changes enable"), "{output:?}");
    cluster.run_admin_line("changes enable").unwrap();
    let [cursor, inbox_cursor] = ["cursor", "inbox-cursor"].map(|name| cluster.directory.path().join(name));
    let mut consumer = Consumer::start(&cluster, "admin", &cursor, &[]);
    drop(Consumer::start(&cluster, "inbox", &inbox_cursor, &[]));
    check_each_type(&cluster, &mut consumer);

    for (index, name) in ["server-0", "server-1"].into_iter().enumerate() {
        cluster.kill_nodes(&[name]).unwrap();
        for key in (0..20).map(|number| format!("inbox:{index}:{number}")) {
            cluster.execute_line(&format!("SET {key} 1"));
            assert_eq!(consumer.read_event(), build_string_event(&key, "1"));
        }
        consumer.stop_process();
        cluster.restart_nodes(&[name]).unwrap();
        wait_for_health(&cluster);
        consumer = Consumer::start(&cluster, "admin", &cursor, &[]);
    }

    // These writes come from the engines. The user's prefix hides all earlier keys.
    let mut inbox_consumer = Consumer::start(&cluster, "inbox", &inbox_cursor, &["--prefix", "inbox:1"]);
    let mut keys: Vec<_> = (0..20).map(|_| inbox_consumer.read_event()["key"].to_string()).collect();
    keys.sort();
    keys.dedup();
    assert!(keys.len() == 20 && keys.iter().all(|key| key.starts_with("\"inbox:1:")), "{keys:?}");
    drop(inbox_consumer);
    let mut inbox_consumer =
        Consumer::start(&cluster, "inbox", &cluster.directory.path().join("new"), &["--from-start"]);
    assert!((0..40).all(|_| inbox_consumer.read_event()["key"].as_str().unwrap().starts_with("inbox:")));

    consumer.stop_process();
    cluster.run_admin_line("changes enable --max-size 1").unwrap();
    cluster.execute_line(&format!("SET lost {}", "v".repeat(200_000)));
    cluster.execute_line("SET lost 1");
    let require_gap = || {
        cluster.run_admin_line("verify")?;
        let copy = cluster.directory.path().join("copy");
        std::fs::copy(&cursor, &copy)?;
        let mut command = cluster.create_user_command("admin", "changes");
        let mut consumer = Consumer::spawn_command(command.arg("--cursor").arg(&copy).stderr(Stdio::piped()));
        ensure!(consumer.lines.next().is_none(), "a member still has the write");
        let message = std::io::read_to_string(consumer.process.stderr.take().unwrap())?;
        assert!(message.contains("no longer retained") && !consumer.process.wait()?.success(), "{message}");
        let event = Consumer::start(&cluster, "admin", &copy, &["--skip-gaps"]).read_event();
        ensure!(event == json!({"op": "gap", "cause": "trimmed"}), "a member still has the write");
        Ok(())
    };
    wait_until(TIMEOUT, require_gap).unwrap();
}

fn start_small_cluster() -> SecureCluster {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = SecureCluster::start(settings);
    cluster.run_admin_line("changes enable").unwrap();
    cluster
}

#[test]
fn cursor_does_not_pass_the_events_that_are_still_in_the_pipe() {
    let cluster = start_small_cluster();
    let cursor = cluster.directory.path().join("cursor");
    let consumer = Consumer::start(&cluster, "admin", &cursor, &[]);
    cluster.execute_line("SET unread 1");
    let require_output = || {
        ensure!(rustix::io::ioctl_fionread(&consumer.output)? > 0, "the pipe is empty");
        Ok(())
    };
    wait_until(TIMEOUT, require_output).unwrap();
    consumer.stop_process();
    cluster.execute_line("SET later 1");
    assert_eq!(
        Consumer::start(&cluster, "admin", &cursor, &[]).read_event(),
        build_string_event("unread", "1")
    );
}

#[test]
fn first_cursor_of_a_feed_from_the_start_names_an_entry() {
    let cluster = start_small_cluster();
    let cursor = cluster.directory.path().join("cursor");
    cluster.execute_line("SET unread 1");
    let _consumer = Consumer::start(&cluster, "admin", &cursor, &["--from-start"]);
    // A later start from a cursor without an entry could not notice that writes have been trimmed.
    let saved_cursor: Value = serde_json::from_slice(&std::fs::read(&cursor).unwrap()).unwrap();
    assert!(saved_cursor["partitions"]["0"].is_object(), "{saved_cursor}");
}

#[test]
fn cursor_from_before_a_rollback_of_all_nodes_is_a_gap_although_its_entry_id_repeats() {
    let settings = ClusterSettings {
        server_count: 3,
        manager_count: 1,
        partition_count: 1,
        ..ClusterSettings::default()
    };
    let mut cluster = SecureCluster::start(settings);
    cluster.run_admin_line("changes enable").unwrap();
    let (nodes, cursor) = (
        [Role::Server, Role::Manager].map(|role| cluster.list_nodes(role)).concat(),
        cluster.directory.path().join("cursor"),
    );
    let restart_cluster = |cluster: &mut SecureCluster,
                           change_disk: fn(&Cluster, &str) -> anyhow::Result<()>| {
        cluster.kill_nodes(&nodes).unwrap();
        nodes.iter().for_each(|name| change_disk(cluster, name).unwrap());
        cluster.restart_nodes(&nodes).unwrap();
        wait_for_health(cluster);
    };
    restart_cluster(&mut cluster, Cluster::save_disk);
    let mut consumer = Consumer::start(&cluster, "admin", &cursor, &[]);
    cluster.execute_line("SET abandoned 1");
    assert_eq!(consumer.read_event(), build_string_event("abandoned", "1"));
    consumer.stop_process();
    restart_cluster(&mut cluster, Cluster::restore_disk);
    cluster.reconnect_client();
    (0..10).for_each(|index| _ = cluster.execute_line(&format!("SET key {index}")));
    let mut consumer = Consumer::start(&cluster, "admin", &cursor, &["--skip-gaps"]);
    assert_eq!(consumer.read_event(), json!({"op": "gap", "cause": "diverged"}));
    assert_eq!(consumer.read_event(), build_string_event("key", "0"));
}
