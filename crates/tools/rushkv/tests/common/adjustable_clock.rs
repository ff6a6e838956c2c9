//! One wall clock for all nodes, which a test can set forward.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::{Role, TIMEOUT, TestCluster};

/// Restarts all nodes with `wall_clock_step.c`, and returns the file whose size is the error of their clock in seconds.
pub fn restart_with_adjustable_clock(cluster: &mut TestCluster) -> File {
    let source_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/common/wall_clock_step.c");
    let [library_path, step_path] = list_paths(cluster);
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
    start_with_adjustable_clock(cluster, &names);
    File::create(step_path).unwrap()
}

/// Starts the nodes `names`, which have been killed after [`restart_with_adjustable_clock`].
pub fn start_with_adjustable_clock(cluster: &mut TestCluster, names: &[String]) {
    let [library_path, step_path] = list_paths(cluster);
    let adjust_command = |command: &mut Command| {
        _ = command.env("LD_PRELOAD", &library_path).env("CLOCK_STEP_PATH", &step_path)
    };
    cluster.restart_adjusted_nodes(names, adjust_command).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
}

fn list_paths(cluster: &TestCluster) -> [PathBuf; 2] {
    ["wall_clock_step.so", "step"].map(|name| cluster.get_directory().join(name))
}
