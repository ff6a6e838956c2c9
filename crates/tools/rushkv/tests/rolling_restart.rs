//! The upgrade procedure of docs/operations/procedures.md, under recorded load whose history is checked.
//! tests/clients does the same with stock client libraries.

mod common;

use common::{Role, TIMEOUT, TestCluster};
use rushkv_chaos::{ChaosReport, Recorder, RecorderSettings};
use rushkv_check::history::CheckSettings;
use rushkv_client::ClientConfig;

#[test]
fn restarting_every_node_with_sigterm_fails_no_request() {
    let mut cluster = TestCluster::start(4);
    let recorder =
        Recorder::start(&RecorderSettings::new(ClientConfig::new(cluster.list_addresses()), 1)).unwrap();
    for name in [cluster.list_nodes(Role::Manager), cluster.list_nodes(Role::Server)].concat() {
        let operation_count = recorder.count_operations();
        cluster.stop_node(&name).unwrap();
        cluster.restart_nodes(&[&name]).unwrap();
        cluster.wait_until_healthy(TIMEOUT).unwrap();
        assert!(recorder.count_operations() > operation_count, "there was no load while {name} restarted");
    }
    let (recording, mut report) = (recorder.finish_recording(), ChaosReport::default());
    let partition_count = cluster.get_settings().partition_count;
    report.check_history(&recording.history, &CheckSettings { partition_count, ..CheckSettings::default() });
    assert!(report.violations.is_empty(), "{}", report.violations.join("\n"));
    assert_eq!(recording.unanswered_count, 0, "native requests failed");
    cluster.run_admin(&["verify"]).unwrap();
}
