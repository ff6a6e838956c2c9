//! `rushkv admin` against real processes.

mod common;

use anyhow::ensure;
use common::{
    ClusterSettings, KEY_COUNT, PlainClient, Role, TIMEOUT, TestCluster, count_keys, execute_on_primary,
    wait_until, write_keys,
};
use rushkv_manager::admin::ServerStatus;

fn find_server(cluster: &TestCluster, address: &str) -> Option<ServerStatus> {
    cluster.fetch_status().unwrap().servers.into_iter().find(|server| server.address == address)
}

fn assert_refusal(cluster: &TestCluster, arguments: &[&str], expected_text: &str) {
    let error = cluster.run_admin(arguments).unwrap_err().to_string();
    assert!(error.contains(expected_text), "{error}");
}

#[test]
fn drain_rebalance_and_removal_keep_the_data() {
    // A stall of the shared disk leaves the managers without a leader, which each single command reports as an error.
    let mut cluster =
        TestCluster::start_in_memory(ClusterSettings { server_count: 4, ..ClusterSettings::default() });
    let [address, drained] = ["server-0", "server-3"].map(|name| cluster.get_node(name).address.clone());
    write_keys(&address);
    assert_refusal(&cluster, &["init", "--partitions=7"], "already exists");
    assert_refusal(&cluster, &["drain", "nowhere"], "no server");

    // A drain is refused while another server is unfit.
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    cluster.run_admin(&["drain", &drained]).unwrap();
    assert_eq!(find_server(&cluster, &drained).unwrap().state, "drained");
    assert_refusal(&cluster, &["drain", &address], "3 are needed");

    cluster.run_admin(&["balance", "pause"]).unwrap();
    cluster.run_admin(&["drain", "--cancel", &drained]).unwrap();
    let find_planned_copy = || {
        let plan = cluster.run_admin(&["balance", "plan"])?;
        ensure!(plan.contains(&format!("copy to {drained}")), "{plan}");
        Ok(())
    };
    wait_until(TIMEOUT, find_planned_copy).unwrap();
    assert_eq!(find_server(&cluster, &drained).unwrap().replica_count, 0);
    cluster.run_admin(&["balance", "resume"]).unwrap();
    cluster.run_admin(&["balance", "wait"]).unwrap();
    assert!(find_server(&cluster, &drained).unwrap().replica_count > 0);

    cluster.wait_until_healthy(TIMEOUT).unwrap();
    cluster.run_admin(&["drain", &drained]).unwrap();
    cluster.stop_node("server-3").unwrap();
    cluster.run_admin(&["remove", &drained]).unwrap();
    assert_eq!(find_server(&cluster, &drained), None);
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    cluster.run_admin(&["verify"]).unwrap();
    assert_eq!(count_keys(&address), KEY_COUNT);
}

fn fetch_metric(address: &str, name: &str) -> u64 {
    let info = PlainClient::connect(address).execute_command("INFO RushKV");
    info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')?.parse().ok()).expect(name)
}

/// Returns a cluster, and the name of a server with a popped item that has no receipt, and that its dead letters do not accept.
fn start_cluster_with_undelivered_item() -> (TestCluster, String) {
    let settings = ClusterSettings { server_count: 4, partition_count: 4, ..ClusterSettings::default() };
    let (mut cluster, name) = (TestCluster::start_in_memory(settings), "server-0");
    let address = cluster.get_node(name).address.clone();
    execute_on_primary(&address, "SET {q}:rkv-undelivered text");
    cluster.stop_node(name).unwrap();
    common::saved_returns::save_return(&cluster.get_node(name).data_dir, 4);
    cluster.restart_nodes(&[name]).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    assert_eq!(fetch_metric(&address, "pending_returns"), 1);
    (cluster, name.to_owned())
}

#[test]
fn server_with_undelivered_items_is_neither_reported_as_drained_nor_removed() {
    let (cluster, name) = start_cluster_with_undelivered_item();
    let address = cluster.get_node(&name).address.clone();
    assert_refusal(&cluster, &["drain", &address], "undelivered items of 1 pops");
    assert_refusal(&cluster, &["remove", &address], "undelivered items of 1 pops");
    execute_on_primary(&address, "DEL {q}:rkv-undelivered");
    wait_until(TIMEOUT, || cluster.run_admin(&["drain", &address])).unwrap();
    assert_eq!(execute_on_primary(&address, "HVALS {q}:rkv-undelivered"), "[item]");
    // The managers learn of the return with the next heartbeat.
    wait_until(TIMEOUT, || cluster.run_admin(&["remove", &address])).unwrap();
}

#[test]
fn stopped_server_with_undelivered_items_is_removed_only_with_data_loss() {
    let (mut cluster, name) = start_cluster_with_undelivered_item();
    let address = cluster.get_node(&name).address.clone();
    assert_refusal(&cluster, &["drain", &address], "undelivered items");
    assert!(
        cluster.fetch_status().unwrap().warnings.iter().any(|warning| warning.contains("undelivered items"))
    );
    cluster.stop_node(&name).unwrap();
    assert_refusal(&cluster, &["drain", &address], "undelivered items of 1 pops");
    assert_refusal(&cluster, &["remove", &address], "undelivered items of 1 pops");

    // A new leader has received no report of that server.
    let managers = cluster.list_nodes(Role::Manager);
    cluster.kill_nodes(&managers).unwrap();
    cluster.restart_nodes(&managers).unwrap();
    wait_until(TIMEOUT, || cluster.run_admin(&["balance", "pause"])).unwrap();
    assert_refusal(&cluster, &["remove", &address], "undelivered items of 1 pops");
    cluster.run_admin(&["remove", &address, "--accept-data-loss"]).unwrap();
}

fn start_cluster_with_slow_copies() -> TestCluster {
    let extra_arguments =
        ["min", "max"].map(|bound| format!("--server-option={bound}-copy-rate=8MiB")).to_vec();
    let settings = ClusterSettings {
        server_count: 4,
        partition_count: 4,
        extra_arguments,
        ..ClusterSettings::default()
    };
    // On a busy disk, the large values can make a server unfit. That prevents a drain, or costs a copy after it.
    TestCluster::start_in_memory(settings)
}

/// Makes each copy last for seconds.
fn write_large_values(address: &str) {
    let value = "x".repeat(60_000);
    for index in 0..1_600 {
        execute_on_primary(address, &format!("SET key{index} {value}"));
    }
}

fn assert_drain_leaves_all_copies(cluster: &TestCluster, drained: &str) {
    cluster.run_admin(&["drain", drained]).unwrap();
    for partition in cluster.fetch_status().unwrap().partitions {
        assert_eq!(partition.backups.len(), 2, "{partition:?}");
    }
}

#[test]
fn drain_of_a_stopped_server_waits_for_the_copies() {
    let mut cluster = start_cluster_with_slow_copies();
    let [address, drained] = ["server-0", "server-3"].map(|name| cluster.get_node(name).address.clone());
    cluster.stop_node("server-3").unwrap();
    let require_absence = || {
        let server = find_server(&cluster, &drained).unwrap();
        ensure!(server.state == "down" && server.primary_count == 0, "{server:?}");
        Ok(())
    };
    wait_until(TIMEOUT, require_absence).unwrap();
    // The writes cause the evictions.
    write_large_values(&address);
    let require_fit_servers = || {
        let servers = cluster.fetch_status()?.servers;
        ensure!(servers.iter().filter(|server| server.state == "up").count() == 3, "{servers:?}");
        Ok(())
    };
    wait_until(TIMEOUT, require_fit_servers).unwrap();
    assert_drain_leaves_all_copies(&cluster, &drained);
}

#[test]
fn drain_of_an_evicted_running_server_waits_for_the_copies() {
    let cluster = start_cluster_with_slow_copies();
    let [address, drained] = ["server-0", "server-3"].map(|name| cluster.get_node(name).address.clone());
    write_large_values(&address);
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| assert_drain_leaves_all_copies(&cluster, &drained));
        let require_no_primary = || {
            let server = find_server(&cluster, &drained).unwrap();
            ensure!(server.primary_count == 0, "{server:?}");
            Ok(())
        };
        wait_until(TIMEOUT, require_no_primary).unwrap();
        // The writes cause the evictions before the managers miss the server.
        cluster.freeze_node("server-3").unwrap();
        for index in 0..32 {
            execute_on_primary(&address, &format!("SET key{index} 1"));
        }
        cluster.resume_node("server-3").unwrap();
    });
}

#[test]
fn recovery_promotes_an_evicted_replica_only_when_the_loss_is_accepted() {
    let mut cluster = TestCluster::start(3);
    let address = cluster.get_node("server-0").address.clone();
    write_keys(&address);
    // If server-0 was evicted during the writes, it has all keys only after its readmission.
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    cluster.kill_nodes(&["server-0"]).unwrap();
    let wait_for_eviction = || {
        let status = cluster.fetch_status()?;
        ensure!(status.servers.iter().any(|server| server.address == address && server.replica_count == 0));
        Ok(())
    };
    wait_until(TIMEOUT, wait_for_eviction).unwrap();
    cluster.kill_nodes(&["server-1", "server-2"]).unwrap();
    for name in ["server-1", "server-2"] {
        cluster.wipe_node(name).unwrap();
    }
    cluster.restart_nodes(&["server-0", "server-1", "server-2"]).unwrap();

    let wait_for_preview = || {
        let preview = cluster.run_admin(&["recover"])?;
        ensure!(
            preview.matches(&address).count() == 32 && preview.contains("nothing was changed"),
            "{preview}"
        );
        Ok(())
    };
    wait_until(TIMEOUT, wait_for_preview).unwrap();
    assert!(cluster.run_admin(&["status"]).unwrap().contains("--accept-data-loss"));
    cluster.accept_data_loss(&[]).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    cluster.run_admin(&["verify"]).unwrap();
    assert_eq!(count_keys(&address), KEY_COUNT);
}

#[test]
fn manager_group_is_rebuilt_from_one_survivor() {
    let mut cluster = TestCluster::start(3);
    let address = cluster.get_node("server-0").address.clone();
    let survivor = cluster.find_node(&cluster.fetch_status().unwrap().manager_leader).unwrap();
    let mut lost_managers = cluster.list_nodes(common::Role::Manager);
    lost_managers.retain(|name| *name != survivor);
    cluster.kill_nodes(&lost_managers).unwrap();
    lost_managers.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.restart_nodes(&lost_managers).unwrap();

    wait_until(TIMEOUT, || cluster.run_admin(&["recover", "--managers", "--accept-data-loss"])).unwrap();
    let wait_for_followers = || {
        let managers = cluster.fetch_status()?.managers;
        ensure!(managers.iter().filter(|manager| manager.state == "follower").count() == 2, "{managers:?}");
        Ok(())
    };
    wait_until(TIMEOUT, wait_for_followers).unwrap();
    write_keys(&address);
    assert_eq!(count_keys(&address), KEY_COUNT);
}

#[test]
fn status_is_available_while_any_one_server_is_cut_off() {
    let cluster = TestCluster::start(3);
    for name in ["server-0", "server-1"] {
        cluster.set_faults(name, &["block *"]).unwrap();
        let wait_for_loss = || {
            let status = cluster.fetch_status().expect("another listed server reaches the managers");
            ensure!(!status.healthy, "{name} has not been missed yet");
            Ok(())
        };
        wait_until(TIMEOUT, wait_for_loss).unwrap();
        cluster.set_faults(name, &[]).unwrap();
        cluster.wait_until_healthy(TIMEOUT).unwrap();
    }
}

#[test]
fn status_is_available_while_the_first_listed_servers_reach_only_a_leaderless_manager() {
    let cluster = TestCluster::start(3);
    let rules = ["server-1", "server-2", "manager-1", "manager-2"]
        .map(|name| format!("block {}", cluster.get_node(name).peer_address));
    for name in ["server-0", "manager-0"] {
        cluster.set_faults(name, &rules.each_ref().map(String::as_str)).unwrap();
    }
    let run_status = |names: &[&str]| {
        let addresses: Vec<_> = names.iter().map(|name| cluster.get_node(name).address.as_str()).collect();
        let output = std::process::Command::new(common::BINARY)
            .args(["admin", "--address", &addresses.join(","), "status"])
            .output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    };
    let require_refusal = || {
        let result = run_status(&["server-0"]);
        ensure!(result.as_ref().is_err_and(|error| error.to_string().contains("no leader")), "{result:?}");
        Ok(())
    };
    wait_until(TIMEOUT, require_refusal).unwrap();
    // The repeated address stands for a zone of five servers.
    wait_until(TIMEOUT, || run_status(&[&["server-0"; 5][..], &["server-1"]].concat())).unwrap();
}

#[test]
fn timeout_of_init_and_of_finalize_ends_an_unanswered_request() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    for arguments in [&["init"][..], &["upgrade", "finalize"]] {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_rushkv"));
        let output =
            command.args(["admin", "--address", &address]).args(arguments).arg("--timeout=1").output();
        let error = String::from_utf8(output.unwrap().stderr).unwrap();
        // A request that reaches its own timeout gives "no reply within" instead.
        assert!(
            error.contains("timed out after 1 s: the server or the manager leader has not replied"),
            "{error}"
        );
    }
}

#[test]
fn init_repeats_a_request_whose_reply_is_late() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_rushkv"));
    let mut child = command.args(["admin", "--address", &address, "init", "--timeout=120"]).spawn().unwrap();
    let mut connections = Vec::new();
    let result = wait_until(TIMEOUT, || {
        connections.extend(listener.accept());
        ensure!(connections.len() >= 2, "admin init has opened {} connections", connections.len());
        Ok(())
    });
    child.kill().unwrap();
    child.wait().unwrap();
    result.unwrap();
}
