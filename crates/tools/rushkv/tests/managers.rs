//! The manager procedures of `docs/operations/procedures.md`, on real processes.

mod common;

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::ensure;
use common::{BINARY, Role, TIMEOUT, TestCluster, wait_until};

const OPERATIONS_MANUAL: &str = include_str!("../../../../docs/operations/procedures.md");

/// Runs the manual's health loop.
fn run_health_loop(cluster: &TestCluster) {
    let mut blocks = OPERATIONS_MANUAL.split("```sh\n").filter_map(|text| text.split("```").next());
    let script = blocks.find(|block| block.starts_with("until rushkv admin status")).unwrap();
    let search_path =
        format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut command = Command::new("timeout");
    command.args([&TIMEOUT.as_secs().to_string(), "bash", "-c", script]).stdout(Stdio::null());
    command.env("PATH", search_path).env("RUSHKV_ADDRESS", cluster.list_addresses().join(","));
    assert!(command.status().unwrap().success(), "the health loop did not end");
}

fn start_cluster_with_keys() -> (TestCluster, Vec<String>) {
    let cluster = TestCluster::start(4);
    common::write_keys(&cluster.get_node("server-0").address);
    let managers = cluster.list_nodes(Role::Manager);
    (cluster, managers)
}

/// Gives the stopped manager `name` an empty directory and a new address, which every node has in its `--managers` from
/// its next start. Returns the old address.
fn move_manager(cluster: &mut TestCluster, name: &str) -> String {
    let old_address = cluster.get_node(name).address.clone();
    let (host, port) = old_address.rsplit_once(':').unwrap();
    // The ports after those of the three managers belong to this cluster, and are unused.
    let new_address = format!("{host}:{}", port.parse::<u16>().unwrap() + 3);
    cluster.wipe_node(name).unwrap();
    let names = [cluster.list_nodes(Role::Manager), cluster.list_nodes(Role::Server)].concat();
    names.iter().for_each(|other| cluster.replace_address(other, &old_address, &new_address));
    old_address
}

/// Requires a backup, three managers that carry out a failover, and all keys.
fn check_cluster(cluster: &mut TestCluster) {
    run_health_loop(cluster);
    assert_eq!(cluster.fetch_status().unwrap().managers.len(), 3);
    let backup_directory = tempfile::tempdir().unwrap();
    cluster.run_admin(&["backup", backup_directory.path().to_str().unwrap()]).unwrap();
    cluster.kill_nodes(&["server-1"]).unwrap();
    let check_failover = || {
        let (status, address) = (cluster.fetch_status()?, &cluster.get_node("server-1").address);
        ensure!(
            status.partitions.iter().all(|partition| partition.primary != *address),
            "{address} is a primary"
        );
        Ok(())
    };
    wait_until(TIMEOUT, check_failover).unwrap();
    cluster.restart_nodes(&["server-1"]).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    assert_eq!(common::count_keys(&cluster.get_node("server-0").address), common::KEY_COUNT);
    common::write_keys(&cluster.get_node("server-0").address);
    assert_eq!(cluster.list_crashed_nodes(), [""; 0]);
}

fn run_rebuild(cluster: &TestCluster, options: &[&str]) -> anyhow::Result<String> {
    cluster.run_admin(&[&["recover", "--managers"], options].concat())
}

#[test]
fn scripted_replacement_at_the_same_addresses_keeps_the_state() {
    let (mut cluster, managers) = start_cluster_with_keys();
    for name in managers.iter().chain(&managers) {
        run_health_loop(&cluster);
        cluster.stop_node(name).unwrap();
        cluster.wipe_node(name).unwrap();
        cluster.restart_nodes(&[name]).unwrap();
    }
    check_cluster(&mut cluster);
}

#[test]
fn running_servers_follow_managers_that_move_one_by_one() {
    let (mut cluster, managers) = start_cluster_with_keys();
    for name in &managers {
        run_health_loop(&cluster);
        cluster.stop_node(name).unwrap();
        let old_address = move_manager(&mut cluster, name);
        cluster.restart_nodes(&[name]).unwrap();
        wait_until(TIMEOUT, || cluster.run_admin(&["remove", &old_address])).unwrap();
    }
    run_health_loop(&cluster);
    let leader = cluster.find_node(&cluster.fetch_status().unwrap().manager_leader).unwrap();
    cluster.kill_nodes(&[&leader]).unwrap();
    // The servers were started with neither of the remaining addresses.
    wait_until(TIMEOUT, || cluster.fetch_status()).unwrap();
    cluster.restart_nodes(&[&leader]).unwrap();
    check_cluster(&mut cluster);
}

#[test]
fn erased_state_is_rebuilt_from_running_and_from_restarted_servers() {
    let (mut cluster, managers) = start_cluster_with_keys();
    let servers = cluster.list_nodes(Role::Server);
    for restarted_names in [managers.clone(), [managers.clone(), servers.clone()].concat()] {
        cluster.kill_nodes(&restarted_names).unwrap();
        managers.iter().for_each(|name| cluster.wipe_node(name).unwrap());
        cluster.restart_nodes(&restarted_names).unwrap();
        let message = wait_until(TIMEOUT, || run_rebuild(&cluster, &[])).unwrap();
        let kept_count = if restarted_names == managers { 32 } else { 0 };
        assert!(
            message.contains(&format!("; {kept_count} of 32 partitions kept their primary")),
            "{message}"
        );
        run_health_loop(&cluster);
    }
    check_cluster(&mut cluster);
}

#[test]
fn all_managers_move_at_once_while_a_server_is_gone() {
    let (mut cluster, managers) = start_cluster_with_keys();
    cluster.kill_nodes(&managers).unwrap();
    cluster.kill_nodes(&["server-3"]).unwrap();
    managers.iter().for_each(|name| drop(move_manager(&mut cluster, name)));
    cluster.restart_nodes(&managers).unwrap();
    let addresses: Vec<_> = managers.iter().map(|name| cluster.get_node(name).address.clone()).collect();
    let (addresses, gone) = (addresses.join(","), cluster.get_node("server-3").address.clone());
    let error = run_rebuild(&cluster, &[&addresses]).unwrap_err().to_string();
    assert!(error.contains(&format!("--gone {gone}")), "{error}");
    run_rebuild(&cluster, &[&addresses, "--gone", &gone]).unwrap();
    check_cluster(&mut cluster);
}

#[test]
fn manager_is_replaced_at_a_new_address_although_another_has_restarted() {
    let (mut cluster, managers) = start_cluster_with_keys();
    cluster.kill_nodes(&managers[..2]).unwrap();
    // If the remaining manager was the leader, it refuses a rebuild until it has noticed the loss of its quorum.
    let require_no_leader = || {
        let result = cluster.fetch_status();
        ensure!(result.as_ref().is_err_and(|error| error.to_string().contains("no leader")), "{result:?}");
        Ok(())
    };
    wait_until(TIMEOUT, require_no_leader).unwrap();
    move_manager(&mut cluster, &managers[0]);
    cluster.restart_nodes(&managers[..2]).unwrap();
    run_rebuild(&cluster, &[]).unwrap();
    check_cluster(&mut cluster);
}

#[test]
fn rebuild_at_new_addresses_uses_a_server_that_has_a_map() {
    let (mut cluster, managers) = start_cluster_with_keys();
    cluster.kill_nodes(&managers).unwrap();
    cluster.kill_nodes(&["server-0"]).unwrap();
    managers.iter().for_each(|name| drop(move_manager(&mut cluster, name)));
    cluster.restart_nodes(&managers).unwrap();
    cluster.restart_nodes(&["server-0"]).unwrap();
    let addresses: Vec<_> = managers.iter().map(|name| cluster.get_node(name).address.clone()).collect();
    // The restarted server is the first of `--address`.
    wait_until(TIMEOUT, || Ok(std::net::TcpStream::connect(&cluster.list_addresses()[0])?)).unwrap();
    wait_until(TIMEOUT, || run_rebuild(&cluster, &[&addresses.join(",")])).unwrap();
    check_cluster(&mut cluster);
}

#[test]
fn refused_rebuild_leaves_the_servers_their_learned_managers() {
    let (mut cluster, managers) = start_cluster_with_keys();
    for name in &managers {
        run_health_loop(&cluster);
        cluster.stop_node(name).unwrap();
        let old_address = move_manager(&mut cluster, name);
        cluster.restart_nodes(&[name]).unwrap();
        wait_until(TIMEOUT, || cluster.run_admin(&["remove", &old_address])).unwrap();
    }
    let leader = cluster.find_node(&cluster.fetch_status().unwrap().manager_leader).unwrap();
    let leader_address = cluster.get_node(&leader).address.clone();
    cluster.kill_nodes(&[&leader]).unwrap();
    wait_until(TIMEOUT, || cluster.fetch_status()).unwrap();
    let new_leader = cluster.find_node(&cluster.fetch_status().unwrap().manager_leader).unwrap();
    cluster.kill_nodes(&[&new_leader]).unwrap();
    // Every server forwards a request that names only a stopped manager, and is interrupted.
    let run_request = |address: &String| {
        let mut command = Command::new("timeout");
        command.args(["1", BINARY, "admin", "--address", address, "recover", "--managers", &leader_address]);
        assert!(!command.output().unwrap().status.success());
    };
    cluster.list_addresses().iter().for_each(run_request);
    let follower = managers.iter().find(|name| ![&leader, &new_leader].contains(name)).unwrap();
    let follower_address = cluster.get_node(follower).address.clone();
    let error = cluster.fetch_status().unwrap_err().to_string();
    assert!(error.contains("the managers have no leader"), "{follower_address} was not asked: {error}");
}
