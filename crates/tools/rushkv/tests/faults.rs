//! Real processes fail under load, and the recorded history must keep every promise.

mod common;

use std::process::Command;

use common::{BINARY, TestCluster};
use rushkv_chaos::{ChaosSettings, Fault, Schedule, run_chaos};

/// Injects each of `faults` in turn. The run checks P1 to P5, healing and `admin verify`.
fn assert_survival(cluster: &mut TestCluster, faults: &[Fault]) {
    let settings = ChaosSettings { rate: 2000, ..ChaosSettings::new(1, Schedule::Sequence(faults.to_vec())) };
    let report = run_chaos(cluster, &settings, &mut |record| println!("{record:?}")).unwrap();
    assert!(report.violations.is_empty(), "{}", report.violations.join("\n"));
    assert_eq!(report.faults.len(), faults.len());
}

#[test]
fn survives_crash_freeze_wipe_and_loss_of_the_manager_leader() {
    let mut cluster = TestCluster::start(4);
    assert_survival(
        &mut cluster,
        &[Fault::KillServer, Fault::FreezeServer, Fault::WipeServer, Fault::KillManagerLeader],
    );
    let counters = cluster.fetch_status().unwrap().counters;
    assert!(counters.failovers > 0 && counters.copies > 0, "the faults had no effect: {counters:?}");
}

#[test]
fn keeps_acknowledged_writes_when_every_process_is_killed() {
    assert_survival(&mut TestCluster::start(4), &[Fault::KillAll]);
}

#[test]
fn keeps_acknowledged_writes_when_all_servers_but_one_return_empty() {
    assert_survival(&mut TestCluster::start(3), &[Fault::KillAllAndWipeTwo]);
}

#[test]
fn survives_old_and_stalled_server_disks() {
    assert_survival(&mut TestCluster::start(4), &[Fault::RollBackServer, Fault::StallServerDisk]);
}

#[test]
fn survives_network_splits() {
    assert_survival(
        &mut TestCluster::start(4),
        &[Fault::IsolateServer, Fault::IsolateServerOneWay, Fault::CutLink, Fault::IsolateManager],
    );
}

#[test]
fn survives_empty_and_old_manager_disks() {
    let faults = [Fault::WipeManager, Fault::RollBackManager, Fault::KillLeaderAndServer];
    assert_survival(&mut TestCluster::start(4), &faults);
}

#[test]
fn chaos_command_merges_recorders_and_rejects_a_falsified_history() {
    let cluster = TestCluster::start(3);
    let start_seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let paths = ["first", "second"].map(|name| cluster.get_directory().join(name));
    let recorders = [0, 1].map(|index| {
        let mut command = cluster.create_tool_command("chaos");
        command.args([
            "--duration=1",
            &format!("--shared-start={start_seconds}"),
            &format!("--recorder-index={index}"),
        ]);
        command.arg("--history").arg(&paths[index]).spawn().unwrap()
    });
    assert_eq!(recorders.map(|mut recorder| recorder.wait().unwrap().code()), [Some(0); 2]);

    let check_files = |paths: &[_]| {
        let arguments = ["chaos", "--partitions=32", "--clock-error=1", "--check"];
        let output = Command::new(BINARY).args(arguments).args(paths).output().unwrap();
        (output.status.code(), String::from_utf8(output.stdout).unwrap())
    };
    let (exit_code, output) = check_files(&paths);
    assert_eq!(exit_code, Some(0), "{output}");
    // One file alone has reads of values that nobody in it wrote.
    let (exit_code, output) = check_files(&paths[..1]);
    assert!(exit_code == Some(1) && output.contains("no valid order explains"), "{output}");
}
