//! Commands for all servers, from clients with a wrong or outdated view of the cluster.

use crate::common::{ClusterSettings, KEY_COUNT, PlainClient, TestCluster, write_keys};

fn count_listed_keys(client: &mut PlainClient) -> usize {
    client.execute_command("KEYS *").matches("key").count()
}

#[test]
fn replica_port_stands_for_every_primary() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 3, ..Default::default() });
    let address = cluster.list_addresses().remove(0);
    write_keys(&address);
    let (host, port) = address.split_once(':').unwrap();
    let mut client = PlainClient::connect(&format!("{host}:{}", port.parse::<u16>().unwrap() + 150));
    assert_eq!(count_listed_keys(&mut client), KEY_COUNT);
    client.assert_replies(&[
        ("DBSIZE", "-ERR a replica port"),
        ("RKV.DBSIZE", &KEY_COUNT.to_string()),
        ("FLUSHALL", "OK"),
        ("RKV.DBSIZE", "0"),
    ]);
}

/// Returns the next cursor and the number of keys on the page at `cursor`.
fn scan_page(client: &mut PlainClient, cursor: &str, count: usize) -> (String, usize) {
    let reply = client.execute_command(&format!("SCAN {cursor} COUNT {count}")).replace(['[', ']'], "");
    assert!(!reply.starts_with('-'), "{reply}");
    (reply.split_whitespace().next().unwrap().to_owned(), reply.matches("key").count())
}

#[test]
fn replica_port_does_not_continue_with_the_partitions_of_a_scan_at_the_primary_port() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 3, ..Default::default() });
    let address = cluster.list_addresses().remove(0);
    write_keys(&address);
    let (host, port) = address.split_once(':').unwrap();
    let mut primary_client = PlainClient::connect(&address);
    let mut client = PlainClient::connect(&format!("{host}:{}", port.parse::<u16>().unwrap() + 150));
    // A cursor of another server can equal this one.
    let (mut cursor, mut key_count) = scan_page(&mut primary_client, "0", 1);
    while cursor != "0" {
        let (next_cursor, page_key_count) = scan_page(&mut client, &cursor, 100);
        (cursor, key_count) = (next_cursor, key_count + page_key_count);
    }
    assert!(key_count >= KEY_COUNT, "the replica port returned {key_count} of {KEY_COUNT} keys");
}

#[test]
fn one_server_covers_the_cluster_or_refuses_after_a_change_of_primary() {
    let cluster = TestCluster::start_in_memory(ClusterSettings { server_count: 4, ..Default::default() });
    let addresses = cluster.list_addresses();
    write_keys(&addresses[0]);
    cluster.run_admin(&["drain", &addresses[3]]).unwrap();
    let mut client = PlainClient::connect(&addresses[0]);
    client.assert_replies(&[("DBSIZE", "-ERR a sum of DBSIZE"), ("RKV.DBSIZE", &KEY_COUNT.to_string())]);
    assert_eq!(count_listed_keys(&mut client), KEY_COUNT);
    client.assert_replies(&[("FLUSHALL", "OK")]);
    PlainClient::connect(&addresses[1]).assert_replies(&[("KEYS *", "[]")]);
}

#[test]
fn libraries_that_split_pipelines_get_no_replica_ports() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 3, ..Default::default() });
    let address = cluster.list_addresses().remove(0);
    let replica_id_suffix = format!("{:024}", 1);
    for (library_name, has_replicas) in [("GlidePy", false), ("redis-py", false), ("ioredis", true)] {
        let mut client = PlainClient::connect(&address);
        client.assert_replies(&[(&format!("CLIENT SETINFO LIB-NAME {library_name}"), "OK")]);
        let reply = client.execute_command("CLUSTER SLOTS");
        assert_eq!(reply.contains(&replica_id_suffix), has_replicas, "{library_name} got {reply}");
    }
}
