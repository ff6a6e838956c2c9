//! Commands for all servers, from clients with a wrong or outdated view of the cluster.

use anyhow::ensure;

use crate::common::{ClusterSettings, KEY_COUNT, PlainClient, TIMEOUT, TestCluster, wait_until, write_keys};

const SLOT_MAP_WARNING: &str = "-UNCERTAIN the slot map of this client may lack a server";

fn count_listed_keys(client: &mut PlainClient) -> usize {
    client.execute_command("KEYS *").matches("key").count()
}

#[test]
fn replica_port_stands_for_every_primary_unless_the_client_tracks_the_server() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 3, ..Default::default() });
    let address = cluster.list_addresses().remove(0);
    write_keys(&address);
    let (host, port) = address.split_once(':').unwrap();
    let mut client = PlainClient::connect(&format!("{host}:{}", port.parse::<u16>().unwrap() + 150));
    assert_eq!(count_listed_keys(&mut client), KEY_COUNT);
    client.assert_replies(&[("DBSIZE", "-ERR a replica port"), ("FLUSHALL", "-ERR a replica port")]);
    client.execute_command("CLUSTER INFO");
    assert_eq!(count_listed_keys(&mut client), count_listed_keys(&mut PlainClient::connect(&address)));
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
    assert!(key_count > KEY_COUNT / 2, "the replica port returned {key_count} of {KEY_COUNT} keys");
}

/// Replaces a server, and returns the address of another one and a new connection to it that has just been warned.
fn start_cluster_with_added_server() -> (TestCluster, String, PlainClient) {
    let mut cluster = TestCluster::start_in_memory(ClusterSettings { server_count: 4, ..Default::default() });
    let mut addresses = cluster.list_addresses();
    let replaced_address = addresses.remove(3);
    cluster.run_admin(&["drain", &replaced_address]).unwrap();
    cluster.kill_nodes(&["server-3"]).unwrap();
    cluster.wipe_node("server-3").unwrap();
    cluster.restart_nodes(&["server-3"]).unwrap();
    // Only a server that loses a partition to the new one warns, and the balancer chooses those servers.
    let mut addresses = addresses.into_iter().cycle();
    let (address, client) = wait_until(TIMEOUT, || {
        let address = addresses.next().unwrap();
        let (mut client, mut informed_client) =
            (PlainClient::connect(&address), PlainClient::connect(&address));
        informed_client.execute_command("CLUSTER SLOTS");
        let replies = [&mut client, &mut informed_client].map(|client| client.execute_command("DBSIZE"));
        ensure!(replies[0].starts_with(SLOT_MAP_WARNING) && replies[1] == "0", "the replies are {replies:?}");
        Ok((address, client))
    })
    .unwrap();
    (cluster, address, client)
}

#[test]
fn new_connection_is_warned_of_an_added_server() {
    let (_cluster, _, mut client) = start_cluster_with_added_server();
    wait_until(TIMEOUT, || Ok(client.execute_command("DBSIZE").parse::<u64>()?)).unwrap();
}

#[test]
#[should_panic(expected = "a client with a current slot map got")]
fn known_issue_client_that_loads_the_slot_map_on_another_connection_is_warned_of_an_added_server() {
    let (_cluster, address, mut discovery_client) = start_cluster_with_added_server();
    // A false failover can return the lost partitions for a moment, and with them end the warning.
    for _ in 0..50 {
        discovery_client.execute_command("CLUSTER SLOTS");
        let reply = PlainClient::connect(&address).execute_command("DBSIZE");
        assert!(!reply.starts_with(SLOT_MAP_WARNING), "a client with a current slot map got {reply}");
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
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
