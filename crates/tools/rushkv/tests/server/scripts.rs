//! Scripts on a running cluster: the cache, long scripts, and blocked clients.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::{Duration, Instant};

use rushkv_types::{compute_slot, get_partition};

use crate::common::{ClusterSettings, PlainClient, TestCluster};
use crate::reconfiguration::{execute_with_retries, list_other_servers, wait_for_parked_requests};
use crate::{fetch_info_field, find_primary, start_cluster_without_failover};

#[test]
fn script_cache_belongs_to_one_server_and_long_scripts_run_in_jobs() {
    let cluster = start_cluster_without_failover();
    let primary = find_primary(&cluster);
    let mut client = PlainClient::connect(&primary);
    let source = r#""for i = 1, ARGV[1] do redis.call('RPUSH', KEYS[1] .. ':jobs', i) end return 1""#;
    let digest = client.execute_command(&format!("SCRIPT LOAD {source}"));
    let mut backup =
        PlainClient::connect(&cluster.get_node(&list_other_servers(&cluster, &primary)[0]).address);
    backup.assert_replies(&[
        (&format!("SCRIPT EXISTS {digest}"), "[0]"),
        ("SCRIPT LOAD (", "-ERR Error compiling script"),
    ]);
    backup.assert_replies(&[(&format!("EVALSHA {digest} 1 {{q}} 1"), "-MOVED")]);

    let mut consumer = PlainClient::connect(&primary);
    consumer.stream.write_all(b"BLPOP {q}:jobs 0\r\n").unwrap();
    wait_for_parked_requests(&mut client, 1);
    client.assert_replies(&[(&format!("EVALSHA {digest} 1 {{q}} 20000"), "1")]);
    assert_eq!(consumer.read_reply().unwrap(), "[{q}:jobs 1]");
    client.assert_replies(&[
        (r#"EVAL "local sum = 0 for i = 1, 1e6 do sum = sum + i end return sum" 0"#, "500000500000"),
        (
            r#"EVAL "redis.call('DEL', KEYS[1]) string.rep('x', 1e9)" 1 {q}:jobs"#,
            "-ERR script exceeds the limit",
        ),
        ("MULTI", "OK"),
        (&format!("EVALSHA {digest} 1 {{q}} 2"), "QUEUED"),
        (r#"EVAL_RO "return redis.call('LLEN', KEYS[1])" 1 {q}:jobs"#, "QUEUED"),
        ("EXEC", "[1 20001]"),
        ("SCRIPT FLUSH", "OK"),
        (&format!("EVALSHA {digest} 1 {{q}} 1"), "-NOSCRIPT"),
    ]);
}

/// Returns the address of a server, and keys in two partitions of which it is the primary.
fn find_keys_of_one_primary(cluster: &TestCluster) -> (String, [usize; 2]) {
    let partitions = cluster.fetch_status().unwrap().partitions;
    let address = &partitions[0].primary;
    let keys_by_partition: BTreeMap<_, _> = (0..2000)
        .map(|index| (get_partition(compute_slot(index.to_string().as_bytes()), 64).to_index(), index))
        .filter(|&(partition, _)| partitions[partition].primary == *address)
        .collect();
    let [first_key, second_key, ..] = keys_by_partition.into_values().collect::<Vec<_>>()[..] else {
        panic!("{address} leads one partition")
    };
    (address.clone(), [first_key, second_key])
}

#[test]
fn endless_script_with_slow_instructions_is_cancelled_and_delays_no_other_partition() {
    let settings = ClusterSettings { server_count: 3, partition_count: 64, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let (ref address, [busy_key, idle_key]) = find_keys_of_one_primary(&cluster);
    // The instruction limit alone would end this after many minutes.
    let source = "redis.call('SET', KEYS[1], 1) local a = ('x'):rep(999):rep(4000) local b = a .. 'y' while a < b do end";
    let (mut busy, mut idle) = (PlainClient::connect(address), PlainClient::connect(address));
    write!(busy.stream, "EVAL \"{source}\" 1 {busy_key}\r\n").unwrap();
    wait_for_parked_requests(&mut idle, 1);
    idle.assert_replies(&[(&format!("INCR {idle_key}"), "1")]);
    assert_eq!(
        fetch_info_field(&mut idle, "parked_requests"),
        1,
        "the script has ended before the other write"
    );
    let reply = busy.read_reply().unwrap();
    assert!(reply.starts_with("-TIMEDOUT"), "{reply}");
    assert_eq!(execute_with_retries(address, &format!("EXISTS {busy_key}")), "0");
}

#[test]
fn script_that_has_waited_for_memory_gets_a_new_hold_timeout() {
    const HOLD_TIMEOUT: Duration = Duration::from_secs(4);

    let settings = ClusterSettings {
        server_count: 3,
        partition_count: 64,
        extra_arguments: vec!["--memory=256MiB".into()],
        ..ClusterSettings::default()
    };
    let cluster = TestCluster::start_without_failover(settings);
    let (ref address, keys) = find_keys_of_one_primary(&cluster);
    // No reply timeout applies to `RKV.ONCE`. Each heap of 24 MB exceeds the shared budget, and only the timeout ends the loop.
    let source = "local a, values = ('x'):rep(999):rep(4000), {} \
        for i = 1, 5 do values[i] = a .. i end while a < values[1] do end";
    let start_time = Instant::now();
    let clients = keys.map(|key| {
        let mut client = PlainClient::connect(address);
        write!(client.stream, "RKV.ONCE {{{key}}}:ids id EVAL \"{source}\" 1 {key}\r\n").unwrap();
        std::thread::sleep(HOLD_TIMEOUT * 5 / 8);
        client
    });
    for mut client in clients {
        let reply = client.read_reply().unwrap();
        assert!(reply.starts_with("-TIMEDOUT"), "{reply}");
    }
    // The second script starts when the first has timed out. A timeout from its arrival would end after 6.5 s.
    let elapsed = start_time.elapsed();
    assert!(elapsed >= HOLD_TIMEOUT * 15 / 8, "the second script was cancelled after {elapsed:?}");
}
