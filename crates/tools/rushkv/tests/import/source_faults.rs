//! Faults and limits of the source. A restart or a failover ends a live import, and the import disturbs no source.

use std::sync::mpsc::{self, TryRecvError};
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
fn fails_if_a_promoted_replica_has_forgotten_its_former_primary() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    let replica = start_replica(&source);
    let chained_replica = start_replica(&replica);
    let importer = start_import(&cluster, &source);
    chained_replica.run_script("REPLICAOF NO ONE\nINCR counter");
    let chained_replica = chained_replica.restart_process();
    importer.send_signal(SIGINT);
    let expected_error = format!("its replica {} has become a primary", chained_replica.get_address());
    importer.assert_exit(1, &[INCOMPLETE, &expected_error]);
}

#[test]
fn unreachable_replica_fails_the_cut_over_unless_it_is_ignored() {
    for (options, expected_code) in [(&[][..], 1), (&["--ignore-unreachable-replicas"], 0)] {
        let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
        let replica = start_replica(&source);
        source.run_script("SET counter 1");
        let importer = Importer::start(&cluster, &[&["--source", &source.get_address()], options].concat());
        importer.wait_for_output(READY);
        let expected_warning =
            format!("cannot exclude a failover to its former replica {}", replica.get_address());
        drop(replica);
        importer.send_signal(SIGINT);
        importer.assert_exit(expected_code, &[&expected_warning]);
        assert_identical(&cluster, &[source], 1);
    }
}

#[test]
fn continues_after_the_source_was_busy() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start("--busy-reply-threshold 10"));
    let importer = start_import(&cluster, &source);
    source.run_script(
        "EVAL_RO \"local start = os.clock() while os.clock() - start < 1 do end\" 0\nINCR counter",
    );
    importer.send_signal(SIGINT);
    importer.assert_exit(0, &["imported and verified"]);
    assert_identical(&cluster, &[source], 1);
}

fn read_statistic(server: &Valkey, name: &str) -> u64 {
    let info = server.connect().execute_command("INFO");
    info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')?.parse().ok()).unwrap()
}

/// Starts a source that evicts keys when it needs `free_bytes` more than it does after `script`.
fn start_limited_source(script: &str, free_bytes: u64) -> Valkey {
    let source = Valkey::start("--rdbcompression no --maxmemory-policy allkeys-lru");
    source.run_script(script);
    source
        .run_script(&format!("CONFIG SET maxmemory {}", read_statistic(&source, "used_memory") + free_bytes));
    source
}

#[test]
fn copies_large_keys_after_small_ones_without_an_eviction() {
    let script = "EVAL \"for i = 1, 100 do redis.call('SETRANGE', 'large:' .. i, 500000, 'x') end\" 0";
    let (cluster, source) = (TestCluster::start(3), start_limited_source(script, 12 << 20));
    let importer = start_import(&cluster, &source);
    // Copies of small keys raise the number of keys that the import takes at once.
    source.run_script("EVAL \"for i = 1, 2000 do redis.call('PFADD', 'small:' .. i, 'a') end\" 0");
    importer.wait_for_output("2000 keys copied");
    // The import cannot replay MOVE, so it copies each key again.
    let move_keys = |database| format!("for i = 1, 100 do redis.call('MOVE', 'large:' .. i, {database}) end");
    source.run_script(&format!("EVAL \"{} redis.call('SELECT', 1) {}\" 0", move_keys(1), move_keys(0)));
    importer.send_signal(SIGINT);
    importer.assert_exit(0, &["a source of 2101 keys"]);
    assert_eq!(read_statistic(&source, "evicted_keys"), 0);
}

#[test]
fn scans_long_key_names_without_an_eviction() {
    let script = "EVAL \"for i = 1, 6000 do redis.call('SET', i .. string.rep('x', 4000), i) end\" 0";
    let (cluster, source) = (TestCluster::start(3), start_limited_source(script, 3 << 20));
    // The source evicts only before a command, so a client reads until `_sender` is dropped.
    let (mut client, (_sender, receiver)) = (source.connect(), mpsc::channel::<()>());
    std::thread::spawn(move || {
        while receiver.try_recv() == Err(TryRecvError::Empty) {
            client.execute_command("GET absent");
        }
    });
    let importer = start_import(&cluster, &source);
    importer.send_signal(SIGINT);
    importer.assert_exit(0, &["a source of 6001 keys"]);
    assert_eq!(read_statistic(&source, "evicted_keys"), 0);
}

#[test]
fn does_not_read_a_key_that_exceeds_the_free_memory() {
    let source = start_limited_source("SET small 1\nSETRANGE large 8000000 x", 4 << 20);
    let cluster = TestCluster::start(3);
    let importer = Importer::start(&cluster, &["--source", &source.get_address()]);
    importer.assert_exit(1, &["reading the key \"large\"", "raise maxmemory"]);
    assert_eq!(read_statistic(&source, "evicted_keys"), 0);
}

#[test]
fn replica_at_the_address_of_another_primary_counts_as_unreachable() {
    for (options, expected_code) in [(&[][..], 1), (&["--ignore-unreachable-replicas"], 0)] {
        let (cluster, source, unrelated_server) =
            (TestCluster::start(3), Valkey::start(""), Valkey::start(""));
        let _replicas = [source.port, unrelated_server.port].map(|port| {
            let replica = Valkey::start(&format!(
                "--replicaof 127.0.0.1 {} --replica-announce-port {port}",
                source.port
            ));
            wait_for_replication_state(&replica, "master_link_status:up");
            replica
        });
        source.run_script("SET counter 1");
        let importer = Importer::start(&cluster, &[&["--source", &source.get_address()], options].concat());
        importer.wait_for_output(READY);
        importer.send_signal(SIGINT);
        let [first_warning, second_warning] = [&source, &unrelated_server]
            .map(|server| format!("{}: it has not synchronized, or another server", server.get_address()));
        importer.assert_exit(expected_code, &[&first_warning, &second_warning]);
    }
}

#[test]
fn skips_an_unsupported_hash_or_string_that_exceeds_the_free_memory() {
    let script = "SET small 1\nSETRANGE large 9000000 x
        EVAL \"for i = 1, 4000 do redis.call('HSET', 'fields', i, string.rep('x', 2000)) end\" 0
        EVAL \"redis.call('HSET', 'fields', string.rep('f', 65537), 1)\" 0";
    let (cluster, source) = (TestCluster::start(3), start_limited_source(script, 4 << 20));
    let importer = Importer::start(&cluster, &["--source", &source.get_address(), "--skip-unsupported"]);
    importer.wait_for_output("to cut over");
    importer.send_signal(SIGINT);
    importer.assert_exit(0, &["65536 bytes: 1 (\"fields\")", "8388608 bytes: 1 (\"large\")"]);
    assert_eq!(read_statistic(&source, "evicted_keys"), 0);
    source.run_script("DEL fields large");
    assert_identical(&cluster, &[source], 1);
}

#[test]
fn acknowledges_no_write_to_wait() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    let _importer = start_import(&cluster, &source);
    let mut client = source.connect();
    client.execute_command("INCR counter");
    assert_eq!(client.execute_command("WAIT 1 1500"), "0");
}

#[test]
fn fails_instead_of_replacing_a_replica_that_writes_require() {
    let (cluster, source) = (TestCluster::start(3), Valkey::start(""));
    let replica = start_replica(&source);
    source.run_script("CONFIG SET min-replicas-to-write 1");
    wait_for_replication_state(&source, "min_slaves_good_slaves:1");
    let importer = start_import(&cluster, &source);
    drop(replica);
    importer.assert_exit(1, &[INCOMPLETE, "it has 0 good replicas, but min-replicas-to-write needs 1"]);
    wait_for_replication_state(&source, "min_slaves_good_slaves:0");
    let empty_cluster = TestCluster::start(3);
    Importer::start(&empty_cluster, &["--source", &source.get_address()])
        .assert_exit(1, &["min-replicas-to-write needs 1"]);
}
