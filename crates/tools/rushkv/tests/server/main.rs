//! End-to-end tests of a server's client port, on real clusters.

mod backup_reads;
mod blocking;
mod certificates;
#[path = "../common/mod.rs"]
mod common;
mod disk_space;
mod limits;
mod protocol;
mod reconfiguration;
mod scans;
mod scripts;
mod slot_maps;
mod users;

use self::common::{Cluster, ClusterSettings, PlainClient, TestCluster, parse_redirect};

/// Returns the settings of a three-server cluster in which one server is the primary of every key.
fn create_single_partition_settings(extra_arguments: &[&str]) -> ClusterSettings {
    let extra_arguments = extra_arguments.iter().map(|&argument| argument.to_owned()).collect();
    ClusterSettings { server_count: 3, partition_count: 1, extra_arguments, ..ClusterSettings::default() }
}

fn start_single_partition_cluster(extra_arguments: &[&str]) -> TestCluster {
    TestCluster::start_in_memory(create_single_partition_settings(extra_arguments))
}

/// Starts a single-partition cluster whose primary and backups do not change.
fn start_cluster_without_failover() -> TestCluster {
    TestCluster::start_without_failover(create_single_partition_settings(&[]))
}

/// Returns the client address of the primary of a single-partition cluster.
fn find_primary(cluster: &Cluster) -> String {
    let address = cluster.list_addresses().remove(0);
    let reply = PlainClient::connect(&address).execute_command("EXISTS key");
    parse_redirect(&reply).map_or(address, str::to_owned)
}

/// Returns the value of the INFO field `name`.
fn fetch_info_field(client: &mut PlainClient, name: &str) -> u64 {
    let info = client.execute_command("INFO");
    let value = info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    value.unwrap_or_else(|| panic!("INFO has no field {name}")).parse().unwrap()
}
