//! A partition with a full disk refuses new data, and still reads and deletes.

use anyhow::ensure;

use crate::common::{ClusterSettings, PlainClient, Role, TIMEOUT, TestCluster, wait_until};

/// Sends `command` to the servers in turn until a reply starts with `expected_prefix`.
fn wait_for_any_reply(cluster: &TestCluster, command: &str, expected_prefix: &str) {
    let mut addresses = cluster.list_addresses().into_iter().cycle();
    let attempt = || {
        let reply = PlainClient::connect(&addresses.next().unwrap()).execute_command(command);
        ensure!(reply.starts_with(expected_prefix), "`{command}` returned `{reply}`");
        Ok(())
    };
    wait_until(TIMEOUT, attempt).unwrap()
}

#[test]
fn a_full_disk_of_any_member_refuses_only_writes_that_add_data() {
    let cluster = TestCluster::start_in_memory(ClusterSettings { server_count: 3, ..Default::default() });
    for name in cluster.list_nodes(Role::Server) {
        wait_for_any_reply(&cluster, "SET key value", "OK");
        let once_command = format!("RKV.ONCE {{key}}{name} id INCR {{key}}{name}");
        wait_for_any_reply(&cluster, &once_command, "1");
        cluster.set_faults(&name, &["full-disk"]).unwrap();
        let address = &cluster.get_node(&name).address;
        wait_for_any_reply(&cluster, "SET key value", &format!("-OOM the disk of {address} is full"));
        wait_for_any_reply(&cluster, &format!("RKV.ONCE {{key}}{name} new INCRBY {{key}}{name} 0"), "-OOM");
        wait_for_any_reply(&cluster, &once_command, "1");
        wait_for_any_reply(&cluster, "GET key", "value");
        wait_for_any_reply(&cluster, "DEL key", "1");
        let find_warning = || {
            let status = cluster.fetch_status()?;
            let expected = format!("the disks of {address} are full");
            ensure!(status.warnings.iter().any(|text| text.contains(&expected)), "{:?}", status.warnings);
            ensure!(status.healthy && status.servers.iter().all(|server| server.free_bytes.is_some()));
            let text = cluster.run_admin(&["status"])?;
            ensure!(text.contains("REFUSING NEW DATA") && text.contains("32 with a full disk"), "{text}");
            Ok(())
        };
        wait_until(TIMEOUT, find_warning).unwrap();
        cluster.set_faults(&name, &[]).unwrap();
    }
    wait_for_any_reply(&cluster, "SET key value", "OK");
}
