//! A server whose RocksDB table is damaged is rebuilt from the other members, but only once they can do without it.

mod common;

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use common::{PlainClient, TIMEOUT, TestCluster, wait_until};

const DAMAGED_SERVER: &str = "server-0";
const KEY_COUNT: usize = 2000;

fn build_value(index: usize) -> String {
    (0..20_u64)
        .map(|part| format!("{:x}", (index as u64 * 20 + part).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
        .collect()
}

/// Sends one command per key of the hash key `t` to the server that answers for it.
fn execute_for_keys(cluster: &TestCluster, build_command: impl Fn(usize) -> String) -> Vec<String> {
    let commands: Vec<String> = (0..KEY_COUNT).map(build_command).collect();
    let mut addresses = cluster.list_addresses().into_iter().cycle();
    let attempt = || {
        let replies = PlainClient::connect(&addresses.next().unwrap()).execute_pipeline(&commands);
        ensure!(replies.iter().all(|reply| !reply.starts_with('-')), "the first reply is {}", replies[0]);
        Ok(replies)
    };
    wait_until(TIMEOUT, attempt).unwrap()
}

/// Returns the size and the path of the table that holds the keys.
fn find_largest_table(cluster: &TestCluster) -> (u64, PathBuf) {
    let entries = fs::read_dir(cluster.get_node(DAMAGED_SERVER).data_dir.join("engine")).unwrap();
    let tables =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("sst".as_ref()));
    tables.filter_map(|path| Some((fs::metadata(&path).ok()?.len(), path))).max().unwrap()
}

/// Writes the keys, damages their table, and runs comparisons, which read it, until the damaged server has exited.
fn damage_table_and_wait_for_exit(cluster: &mut TestCluster) {
    execute_for_keys(cluster, |index| format!("SET {{t}}:{index} {}", build_value(index)));
    // The comparison makes every member write a checkpoint.
    wait_until(TIMEOUT, || cluster.run_admin(&["verify"])).unwrap();
    let attempt = || {
        // A compaction that has already read the table replaces it with an intact one.
        let (size_bytes, path) = find_largest_table(cluster);
        OpenOptions::new().write(true).open(path)?.write_all_at(&[0xa5; 64], size_bytes / 2)?;
        drop(cluster.run_admin(&["verify"]));
        ensure!(cluster.list_crashed_nodes() == [DAMAGED_SERVER], "{DAMAGED_SERVER} is still running");
        Ok(())
    };
    wait_until(TIMEOUT, attempt).unwrap();
    assert!(cluster.get_node(DAMAGED_SERVER).data_dir.join("log/damaged").exists());
    cluster.accept_exit(DAMAGED_SERVER);
}

/// Acts as the supervisor of a server that is in quarantine, and checks the rebuilt store.
fn assert_repair(cluster: &mut TestCluster) {
    let attempt = || {
        ensure!(cluster.list_crashed_nodes() == [DAMAGED_SERVER], "{DAMAGED_SERVER} has not been released");
        Ok(())
    };
    wait_until(TIMEOUT, attempt).unwrap();
    cluster.accept_exit(DAMAGED_SERVER);
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    wait_until(TIMEOUT, || cluster.wait_until_healthy(TIMEOUT).and_then(|_| cluster.run_admin(&["verify"])))
        .unwrap();
    let replies = execute_for_keys(cluster, |index| format!("GET {{t}}:{index}"));
    assert!(replies.iter().enumerate().all(|(index, reply)| reply.contains(&build_value(index))));
}

#[test]
fn damaged_store_is_rebuilt_from_the_other_members() {
    let mut cluster = TestCluster::start(3);
    damage_table_and_wait_for_exit(&mut cluster);
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    assert_repair(&mut cluster);
}

#[test]
fn damaged_store_is_kept_while_a_partition_has_one_working_member() {
    let mut cluster = TestCluster::start(3);
    damage_table_and_wait_for_exit(&mut cluster);
    let (_, table_path) = find_largest_table(&cluster);
    cluster.kill_nodes(&["server-1"]).unwrap();
    // The manager counts a server as working for 1 s after its last heartbeat.
    std::thread::sleep(Duration::from_secs(2));
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    assert!(cluster.list_crashed_nodes().is_empty() && table_path.exists());
    cluster.restart_nodes(&["server-1"]).unwrap();
    assert_repair(&mut cluster);
}
