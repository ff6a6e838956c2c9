//! Commands for all servers, from clients with a wrong or outdated view of the cluster.

use anyhow::ensure;

use crate::common::{KEY_COUNT, PlainClient, TIMEOUT, TestCluster, wait_until, write_keys};

fn count_listed_keys(client: &mut PlainClient) -> usize {
    client.execute_command("KEYS *").matches("key").count()
}

#[test]
fn replica_port_stands_for_every_primary_unless_the_client_tracks_the_server() {
    let cluster = TestCluster::start(3);
    let address = cluster.list_addresses().remove(0);
    write_keys(&address);
    let (host, port) = address.split_once(':').unwrap();
    let mut client = PlainClient::connect(&format!("{host}:{}", port.parse::<u16>().unwrap() + 150));
    assert_eq!(count_listed_keys(&mut client), KEY_COUNT);
    client.assert_replies(&[("DBSIZE", "-ERR a replica port"), ("FLUSHALL", "-ERR a replica port")]);
    client.execute_command("CLUSTER INFO");
    assert_eq!(count_listed_keys(&mut client), count_listed_keys(&mut PlainClient::connect(&address)));
}

#[test]
fn new_connection_is_warned_of_an_added_server() {
    let mut cluster = TestCluster::start(4);
    let (address, replaced_address) =
        (cluster.list_addresses().remove(0), cluster.list_addresses().remove(3));
    cluster.run_admin(&["drain", &replaced_address]).unwrap();
    cluster.kill_nodes(&["server-3"]).unwrap();
    cluster.wipe_node("server-3").unwrap();
    cluster.restart_nodes(&["server-3"]).unwrap();
    let mut client = wait_until(TIMEOUT, || {
        let (mut client, mut informed_client) =
            (PlainClient::connect(&address), PlainClient::connect(&address));
        informed_client.execute_command("CLUSTER SLOTS");
        let replies = [&mut client, &mut informed_client].map(|client| client.execute_command("DBSIZE"));
        ensure!(replies[0].starts_with("-CLUSTERDOWN") && replies[1] == "0", "the replies are {replies:?}");
        Ok(client)
    })
    .unwrap();
    wait_until(TIMEOUT, || Ok(client.execute_command("DBSIZE").parse::<u64>()?)).unwrap();
}
