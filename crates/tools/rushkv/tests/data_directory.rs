//! A node refuses a data directory that is not its own to use, and the cluster is unharmed.

mod common;

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use anyhow::Context;
use common::{BINARY, TIMEOUT, TestCluster, wait_until};

/// Runs the stopped node `name` on `data_directory`, and returns its output. It must exit with an error.
fn run_until_refusal(cluster: &TestCluster, name: &str, data_directory: &Path) -> String {
    let mut arguments = cluster.get_node(name).command[1..].to_vec();
    let option_index = arguments.iter().position(|argument| argument == "--data-dir").unwrap();
    arguments[option_index + 1] = data_directory.display().to_string();
    let log_path = cluster.get_directory().join("refusal.log");
    let mut child =
        Command::new(BINARY).args(arguments).stderr(File::create(&log_path).unwrap()).spawn().unwrap();
    let status = wait_until(TIMEOUT, || child.try_wait()?.context("the node is still running"));
    child.kill().unwrap();
    child.wait().unwrap();
    let output = fs::read_to_string(log_path).unwrap();
    assert!(status.as_ref().is_ok_and(|status| status.code() == Some(1)), "{name}: {status:?}\n{output}");
    output
}

fn assert_recovery(cluster: &mut TestCluster, name: &str) {
    cluster.restart_nodes(&[name]).unwrap();
    wait_until(TIMEOUT, || cluster.wait_until_healthy(TIMEOUT).and_then(|_| cluster.run_admin(&["verify"])))
        .unwrap();
}

#[test]
fn refuses_a_directory_in_use() {
    let mut cluster = TestCluster::start(3);
    for (name, owner) in [("server-0", "server-1"), ("manager-0", "manager-1")] {
        cluster.kill_nodes(&[name]).unwrap();
        let output = run_until_refusal(&cluster, name, &cluster.get_node(owner).data_dir);
        assert!(output.contains("in use") && output.contains(owner), "{output}");
        assert_recovery(&mut cluster, name);
    }
}

#[test]
fn refuses_a_directory_of_another_cluster() {
    let (mut cluster, mut other_cluster) = (TestCluster::start(3), TestCluster::start(3));
    for name in ["server-0", "manager-0"] {
        cluster.kill_nodes(&[name]).unwrap();
        other_cluster.kill_nodes(&[name]).unwrap();
        let output = run_until_refusal(&cluster, name, &other_cluster.get_node(name).data_dir);
        let error = output.lines().last().unwrap_or_default();
        assert!(error.contains("cluster") || error.contains("--managers"), "{output}");
        assert_recovery(&mut cluster, name);
        assert_recovery(&mut other_cluster, name);
    }
}
