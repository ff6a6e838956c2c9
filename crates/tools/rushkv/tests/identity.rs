//! End-to-end tests in which an address or a data directory is not what it was.

mod common;
#[path = "proxy/support.rs"]
#[allow(dead_code, reason = "the tests of the proxy use the rest")]
mod support;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};

use anyhow::{Context, ensure};
use rushkv_chaos::NodeDescription;

use self::common::{BINARY, PlainClient, Role, TIMEOUT, TestCluster, wait_until};
use self::support::Proxy;

const KEY_COUNT: usize = 200;

/// A server that the cluster's harness does not know. Dropping it ends the process.
struct ExtraServer {
    child: Child,
    log_path: PathBuf,
}

impl ExtraServer {
    /// Runs the command of `template` on `data_directory`, at the addresses of `location`.
    fn start(template: &NodeDescription, data_directory: &Path, location: &NodeDescription) -> Self {
        let get_value = |node: &NodeDescription, option: &str| {
            node.command[node.command.iter().position(|argument| argument == option).unwrap() + 1].clone()
        };
        let log_path = data_directory.with_extension("extra.log");
        let mut command = Command::new(BINARY);
        command.args(["server", "--listen", &location.address, "--peer-listen", &location.peer_address]);
        command.args(["--managers", &get_value(template, "--managers"), "--memory", "256MiB"]);
        command.args(["--host", &template.name, "--data-dir"]).arg(data_directory);
        Self { child: command.stderr(File::create(&log_path).unwrap()).spawn().unwrap(), log_path }
    }
}

impl Drop for ExtraServer {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
    }
}

fn write_keys(proxy: &Proxy, value: &str) {
    let commands: Vec<_> = (0..KEY_COUNT).map(|index| format!("SET key:{index} {value}")).collect();
    assert_eq!(proxy.connect().execute_pipeline(&commands), ["OK"; KEY_COUNT]);
}

#[track_caller]
fn assert_values(proxy: &Proxy, expected: &str) {
    let commands: Vec<_> = (0..KEY_COUNT).map(|index| format!("GET key:{index}")).collect();
    assert_eq!(proxy.connect().execute_pipeline(&commands), [expected; KEY_COUNT]);
}

fn run_admin(addresses: &[&str], arguments: &[&str]) -> Output {
    Command::new(BINARY).args(["admin", "--address", &addresses.join(",")]).args(arguments).output().unwrap()
}

#[track_caller]
fn assert_failure(output: &Output, expected: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected), "{}: {stderr}", output.status);
}

#[test]
fn server_of_another_cluster_at_a_known_address_is_refused() {
    let (mut own, mut other) = (TestCluster::start(4), TestCluster::start(3));
    let (own_id, other_id) = (own.fetch_status().unwrap().cluster, other.fetch_status().unwrap().cluster);
    let (own_proxy, other_proxy) = (Proxy::start(&own, &[]), Proxy::start(&other, &[]));
    write_keys(&own_proxy, "own");
    write_keys(&other_proxy, "other");
    // Restarts give the other cluster the higher epochs.
    for name in ["server-1", "server-2", "server-1", "server-2"] {
        other.stop_node(name).unwrap();
        other.restart_nodes(&[name]).unwrap();
        other.wait_until_healthy(TIMEOUT).unwrap();
    }
    own.kill_nodes(&["server-0"]).unwrap();
    other.kill_nodes(&["server-0"]).unwrap();
    let (location, moved) = (own.get_node("server-0"), other.get_node("server-0"));
    let _server = ExtraServer::start(moved, &moved.data_dir, location);
    wait_until(TIMEOUT, || {
        let status = other.fetch_status()?;
        ensure!(status.healthy && status.servers.iter().any(|server| server.address == location.address));
        Ok(())
    })
    .unwrap();

    // One proxy knew the former server, and the other starts with the foreign one as its first address.
    for proxy in [&own_proxy, &Proxy::start(&own, &[])] {
        assert_values(proxy, "own");
        write_keys(proxy, "own");
    }
    assert_values(&other_proxy, "other");

    let directory = own.get_directory().join("backup");
    own.run_admin(&["backup", directory.to_str().unwrap()]).unwrap();
    let files = fs::read_dir(&directory).unwrap().map(|entry| fs::read(entry.unwrap().path()).unwrap());
    let text = String::from_utf8_lossy(&files.collect::<Vec<_>>().concat()).into_owned();
    assert_eq!((text.matches("\r\nown\r\n").count(), text.contains(&own_id)), (KEY_COUNT, true));
    own.run_admin(&["verify"]).unwrap();

    let (foreign_address, own_address) = (&*location.address, &*own.get_node("server-1").address);
    assert_failure(&run_admin(&[foreign_address, own_address], &["status"]), "belong to different clusters");
    let mismatch = format!("belongs to cluster {other_id}, not {own_id}");
    assert_failure(&run_admin(&[foreign_address], &["balance", "pause", "--cluster", &own_id]), &mismatch);
    assert!(run_admin(&[foreign_address, own_address], &["status", "--cluster", &own_id]).status.success());

    let mut client = PlainClient::connect(foreign_address);
    client.assert_replies(&[("RKV.CLUSTER", &other_id), (&format!("RKV.CLUSTER {other_id}"), &other_id)]);
    let reply = client.execute_command(&format!("RKV.CLUSTER {own_id}\r\nFLUSHALL"));
    assert_eq!((reply, client.read_reply()), (format!("-WRONGCLUSTER this server {mismatch}"), None));
    assert_values(&other_proxy, "other");
}

#[test]
fn copy_of_a_running_servers_directory_stops_and_may_take_over_later() {
    let mut cluster = TestCluster::start(4);
    let proxy = Proxy::start(&cluster, &[]);
    write_keys(&proxy, "old");
    // A drain is refused while another server is unfit.
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    // The addresses of this server are free for the copy.
    cluster.run_admin(&["drain", &cluster.get_node("server-3").address]).unwrap();
    cluster.stop_node("server-3").unwrap();
    cluster.run_admin(&["remove", &cluster.get_node("server-3").address]).unwrap();
    cluster.stop_node("server-0").unwrap();
    cluster.save_disk("server-0").unwrap();
    cluster.restart_nodes(&["server-0"]).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    write_keys(&proxy, "new");

    let (original, location) = (cluster.get_node("server-0").clone(), cluster.get_node("server-3").clone());
    let copy_directory = cluster.get_directory().join("server-0.saved");
    let mut copy = ExtraServer::start(&original, &copy_directory, &location);
    let status = wait_until(TIMEOUT, || {
        assert_eq!(cluster.list_crashed_nodes(), [""; 0], "the copy displaced the original");
        copy.child.try_wait()?.context("the copy is running")
    });
    let log = fs::read_to_string(&copy.log_path).unwrap();
    assert!(
        !status.unwrap().success() && log.contains(&format!("is running at {}", original.peer_address)),
        "{log}"
    );
    cluster.wait_until_healthy(TIMEOUT).unwrap();

    cluster.kill_nodes(&["server-0"]).unwrap();
    let _copy = ExtraServer::start(&original, &copy_directory, &location);
    wait_until(TIMEOUT, || {
        let status = cluster.fetch_status()?;
        ensure!(status.healthy && status.servers.iter().any(|server| server.address == location.address));
        Ok(())
    })
    .unwrap();
    assert_values(&proxy, "new");
    cluster.run_admin(&["verify"]).unwrap();
}

#[test]
fn old_directory_beside_empty_ones_waits_for_the_operator() {
    let mut cluster = TestCluster::start(3);
    let (proxy, servers) = (Proxy::start(&cluster, &[]), cluster.list_nodes(Role::Server));
    write_keys(&proxy, "old");
    // If server-0 was evicted during the writes, it has all keys only after its readmission.
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    cluster.stop_node("server-0").unwrap();
    cluster.save_disk("server-0").unwrap();
    cluster.restart_nodes(&["server-0"]).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    write_keys(&proxy, "new");
    cluster.kill_nodes(&servers).unwrap();
    cluster.restore_disk("server-0").unwrap();
    servers[1..].iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.restart_nodes(&servers).unwrap();

    wait_until(TIMEOUT, || {
        let partitions = cluster.fetch_status()?.partitions;
        let is_blocked = |problem: &String| problem.contains("gone; restore a member's disk, or run");
        ensure!(
            partitions.iter().all(|partition| partition.problem.as_ref().is_some_and(is_blocked)),
            "{partitions:?}"
        );
        Ok(())
    })
    .unwrap();
    wait_until(TIMEOUT, || cluster.accept_data_loss(&[])).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    assert_values(&proxy, "old");
}
