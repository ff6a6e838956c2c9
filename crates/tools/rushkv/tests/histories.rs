//! Managers and servers that return with earlier copies of their data directories, on real processes.

mod common;

use anyhow::ensure;
use common::{Role, TIMEOUT, TestCluster, execute_on_primary, wait_until};
use rushkv_chaos::ClusterSettings;
use rushkv_manager::admin::ClusterStatus;

const KEY_COUNT: usize = 40;

fn start_cluster(server_count: u16) -> (TestCluster, Vec<String>, Vec<String>) {
    let cluster =
        TestCluster::start_in_memory(ClusterSettings { server_count, ..ClusterSettings::default() });
    let (managers, servers) = (cluster.list_nodes(Role::Manager), cluster.list_nodes(Role::Server));
    (cluster, managers, servers)
}

fn wait_for_status(cluster: &TestCluster, is_expected: impl Fn(&ClusterStatus) -> bool) {
    let check_status = || {
        let status = cluster.fetch_status()?;
        ensure!(is_expected(&status), "unexpected status {status:?}");
        Ok(())
    };
    wait_until(TIMEOUT, check_status).unwrap();
}

/// Waits until every partition serves without `absent_servers`, and sets all keys to `value` through `gateway`.
fn write_values(cluster: &TestCluster, gateway: &str, absent_servers: &[String], value: &str) {
    let absent_addresses: Vec<_> =
        absent_servers.iter().map(|name| &cluster.get_node(name).address).collect();
    wait_for_status(cluster, |status| {
        status
            .partitions
            .iter()
            .all(|partition| partition.is_serving && !absent_addresses.contains(&&partition.primary))
    });
    for index in 0..KEY_COUNT {
        execute_on_primary(&cluster.get_node(gateway).address, &format!("SET key{index} {value}"));
    }
}

fn assert_values(cluster: &TestCluster, gateway: &str, expected_value: &str) {
    for index in 0..KEY_COUNT {
        let reply = execute_on_primary(&cluster.get_node(gateway).address, &format!("GET key{index}"));
        assert!(reply.contains(expected_value), "key{index} is {reply}");
    }
}

/// Repeats an admin command until it fails with `expected_text`. It must not succeed.
fn wait_for_refusal(cluster: &TestCluster, arguments: &[&str], expected_text: &str) {
    let run_command = || {
        let error = cluster.run_admin(arguments).expect_err("the command has succeeded").to_string();
        ensure!(error.contains(expected_text), "{error}");
        Ok(())
    };
    wait_until(TIMEOUT, run_command).unwrap();
}

/// Stops a cluster of three servers in which the last has `abandoned` values, and all other nodes have a history with
/// `acknowledged` ones.
fn fork_history() -> (TestCluster, Vec<String>, Vec<String>) {
    let (mut cluster, managers, servers) = start_cluster(3);
    let (all_nodes, old_nodes) = ([&managers[..], &servers].concat(), [&managers, &servers[..2]].concat());
    cluster.kill_nodes(&all_nodes).unwrap();
    old_nodes.iter().for_each(|name| cluster.save_disk(name).unwrap());
    cluster.restart_nodes(&all_nodes).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    write_values(&cluster, &servers[0], &[], "abandoned");
    cluster.kill_nodes(&all_nodes).unwrap();
    old_nodes.iter().for_each(|name| cluster.restore_disk(name).unwrap());
    cluster.restart_nodes(&old_nodes).unwrap();
    write_values(&cluster, &servers[0], &servers[2..], "acknowledged");
    (cluster, managers, servers)
}

#[test]
fn server_with_an_abandoned_history_keeps_its_data_and_serves_none_of_it() {
    let (mut cluster, _, servers) = fork_history();
    cluster.restart_nodes(&servers[2..]).unwrap();
    wait_for_status(&cluster, |status| {
        status.healthy && status.servers.iter().all(|server| server.primary_count > 0)
    });
    assert_values(&cluster, &servers[2], "acknowledged");
    wait_for_status(&cluster, |status| !status.superseded.is_empty());
    assert_eq!(cluster.list_crashed_nodes(), [""; 0]);
}

#[test]
fn rebuild_from_two_histories_needs_the_choice_of_the_operator() {
    let (mut cluster, managers, servers) = fork_history();
    cluster.kill_nodes(&[&managers, &servers[..2]].concat()).unwrap();
    cluster.restart_nodes(&[&managers, &servers[2..]].concat()).unwrap();
    wait_for_refusal(&cluster, &["status"], "lack changes that these servers have stored");
    cluster.restart_nodes(&servers[..2]).unwrap();
    wait_for_refusal(&cluster, &["recover", "--managers"], "the disks have two histories");
    cluster.kill_nodes(&servers[2..]).unwrap();
    let gone_address = cluster.get_node(&servers[2]).address.clone();
    wait_until(TIMEOUT, || cluster.run_admin(&["recover", "--managers", "--gone", &gone_address])).unwrap();
    wait_for_status(&cluster, |status| status.partitions.iter().all(|partition| partition.is_serving));
    assert_values(&cluster, &servers[0], "acknowledged");
}

#[test]
fn former_members_serve_neither_with_outdated_managers_nor_after_a_rebuild() {
    let (mut cluster, managers, servers) = start_cluster(4);
    let (former_members, members) = servers.split_at(2);
    write_values(&cluster, &servers[0], &[], "outdated");
    cluster.kill_nodes(&managers).unwrap();
    managers.iter().for_each(|name| cluster.save_disk(name).unwrap());
    cluster.kill_nodes(&former_members[..1]).unwrap();
    cluster.restart_nodes(&managers).unwrap();
    write_values(&cluster, &members[0], &former_members[..1], "outdated");
    cluster.kill_nodes(&former_members[1..]).unwrap();
    write_values(&cluster, &members[0], former_members, "acknowledged");
    cluster.kill_nodes(&[&managers, members].concat()).unwrap();
    managers.iter().for_each(|name| cluster.restore_disk(name).unwrap());

    cluster.restart_nodes(&[&managers, &former_members[..1]].concat()).unwrap();
    wait_for_refusal(&cluster, &["status"], "wait for more than half of the servers");
    cluster.kill_nodes(&managers).unwrap();
    managers.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.restart_nodes(&[&managers, &former_members[1..]].concat()).unwrap();
    let [gone_address, silent_address] =
        [0, 1].map(|index| cluster.get_node(&members[index]).address.clone());
    let expected_text = format!("these servers have not answered: {silent_address}.");
    wait_for_refusal(&cluster, &["recover", "--managers", "--gone", &gone_address], &expected_text);
    cluster.restart_nodes(members).unwrap();
    wait_until(TIMEOUT, || cluster.run_admin(&["recover", "--managers"])).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    assert_values(&cluster, &servers[0], "acknowledged");
}
