//! A step of the wall clock of the only machine.

use std::fs::File;
use std::path::Path;
use std::process::Command;

use rushkv_resp::native::DOUBTFUL_EXPIRY_REASON;

use crate::common::{ClusterSettings, Role, TIMEOUT, TestCluster, wait_until};
use crate::support::Proxy;

/// Restarts all nodes with `wall_clock_step.c`, and returns the file whose size is the error of their clock in seconds.
fn restart_with_adjustable_clock(cluster: &mut TestCluster) -> File {
    let source_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/common/wall_clock_step.c");
    let [library_path, step_path] =
        ["wall_clock_step.so", "step"].map(|name| cluster.get_directory().join(name));
    let mut compiler = Command::new("cc");
    assert!(
        compiler
            .args(["-shared", "-fPIC", "-o"])
            .arg(&library_path)
            .arg(source_path)
            .status()
            .unwrap()
            .success()
    );
    let names = [cluster.list_nodes(Role::Manager), cluster.list_nodes(Role::Server)].concat();
    cluster.kill_nodes(&names).unwrap();
    let adjust_command = |command: &mut Command| {
        _ = command.env("LD_PRELOAD", &library_path).env("CLOCK_STEP_PATH", &step_path)
    };
    cluster.restart_adjusted_nodes(&names, adjust_command).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    File::create(step_path).unwrap()
}

#[test]
fn step_of_all_clocks_fails_only_doubtful_requests_and_expires_nothing() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let mut cluster = TestCluster::start_without_failover(settings);
    let step_file = restart_with_adjustable_clock(&mut cluster);
    let proxy = Proxy::start(&cluster, &["--reply-timeout", "10000"]);
    let mut client = proxy.connect();
    let once = "RKV.ONCE counter id INCR counter";
    client.assert_replies(&[("SET near 1 EX 600", "OK"), ("SET far 1 EX 86400", "OK"), (once, "1")]);

    step_file.set_len(3_600).unwrap();
    let reply = client.execute_command("INCR near");
    assert!(reply.starts_with("-TIMEDOUT") && reply.contains(DOUBTFUL_EXPIRY_REASON), "{reply}");
    client.assert_replies(&[("INCR far", "2"), ("EXPIRE far 90000", "1"), (once, "1")]);

    step_file.set_len(0).unwrap();
    let value = wait_until(TIMEOUT, || {
        let reply = client.execute_command("GET near");
        anyhow::ensure!(!reply.starts_with('-'), "{reply}");
        Ok(reply)
    });
    assert_eq!(value.unwrap(), "1");
    client.assert_replies(&[(once, "1")]);
}
