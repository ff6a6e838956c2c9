//! A restart or a failover of the source ends a live import with an error, and the import does not disturb either.

use std::time::Duration;

use libc::{SIGCONT, SIGINT, SIGSTOP};

use crate::common::TestCluster;
use crate::support::{Importer, Valkey, assert_identical};
use crate::{READY, wait_for_condition};

const INCOMPLETE: &str = "the import is incomplete";

fn start_import(cluster: &TestCluster, source: &Valkey) -> Importer {
    source.run_script("SET counter 1");
    let importer = Importer::start(cluster, &["--source", &source.get_address()]);
    importer.wait_for_output(READY);
    importer
}

fn wait_for_replication_state(server: &Valkey, expected_text: &str) {
    wait_for_condition(|| server.connect().execute_command("INFO replication").contains(expected_text));
}

fn start_replica(primary: &Valkey) -> Valkey {
    let replica = Valkey::start(&format!("--replicaof 127.0.0.1 {}", primary.port));
    wait_for_replication_state(&replica, "master_link_status:up");
    replica
}

#[test]
fn fails_after_a_restart_that_loses_writes() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    let importer = start_import(&cluster, &source);
    source.run_script("SAVE\nSET lost 1");
    importer.send_signal(SIGSTOP);
    // The file restores the replication offset, and this write has the size of the lost one.
    let source = source.restart_process();
    wait_for_condition(|| source.connect().execute_command("SET kept 1") == "OK");
    importer.send_signal(SIGINT);
    importer.send_signal(SIGCONT);
    importer.assert_exit(1, &[INCOMPLETE, "it has restarted"]);
}

#[test]
fn is_not_the_target_of_a_coordinated_failover() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    let importer = start_import(&cluster, &source);
    // `FAILOVER` chooses the first replica that has acknowledged all writes, and the import has connected first.
    let replica = start_replica(&source);
    std::thread::sleep(Duration::from_millis(500));
    source.run_script("FAILOVER");
    wait_for_replication_state(&replica, "role:master");
    importer.assert_exit(1, &[INCOMPLETE, "failed over"]);
}

#[test]
fn fails_if_a_replica_is_promoted_while_the_source_remains_a_primary() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    let replica = start_replica(&source);
    let importer = start_import(&cluster, &source);
    replica.run_script("REPLICAOF NO ONE\nINCR counter");
    importer.send_signal(SIGINT);
    importer.assert_exit(1, &[INCOMPLETE, &format!("failed over: its replica {}", replica.get_address())]);
}

#[test]
fn only_warns_of_an_unreachable_replica() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    let replica = start_replica(&source);
    let importer = start_import(&cluster, &source);
    let expected_warning =
        format!("cannot exclude a failover to its former replica {}", replica.get_address());
    drop(replica);
    importer.send_signal(SIGINT);
    importer.assert_exit(0, &[&expected_warning]);
    assert_identical(&cluster, &[source], 1);
}
