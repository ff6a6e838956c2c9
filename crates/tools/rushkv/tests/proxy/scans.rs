//! Scans over partitions with few keys.

use anyhow::ensure;
use rushkv_types::{compute_slot, get_partition};

use crate::common::{Cluster, ClusterSettings, PlainClient, TIMEOUT, TestCluster, wait_until};
use crate::support::Proxy;

const PARTITION_COUNT: u32 = 64;

fn count_server_reads(cluster: &Cluster) -> u64 {
    let count_reads = |address: &String| {
        let info = PlainClient::connect(address).execute_command("INFO");
        info.lines().find_map(|line| line.strip_prefix("reads:")).unwrap().parse::<u64>().unwrap()
    };
    cluster.list_addresses().iter().map(count_reads).sum()
}

#[test]
fn scan_reads_empty_partitions_in_parallel() {
    let settings =
        ClusterSettings { server_count: 3, partition_count: PARTITION_COUNT, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    let mut keys = (0..).map(|index| format!("key{index}"));
    let key = keys.find(|key| get_partition(compute_slot(key.as_bytes()), PARTITION_COUNT).0 == 24).unwrap();
    client.assert_replies(&[(&format!("SET {key} 1"), "OK")]);

    let read_count = count_server_reads(&cluster);
    let page = client.execute_command("SCAN 0 COUNT 1");
    assert!(page.ends_with(&format!("[{key}]]")), "{page}");
    // A sequential scan would have stopped after 25 partitions.
    wait_until(TIMEOUT, || {
        let page_count = count_server_reads(&cluster) - read_count;
        ensure!(page_count >= 40, "the servers have read {page_count} pages; expected at least 40");
        Ok(())
    })
    .unwrap();
    client.assert_replies(&[("KEYS *", &format!("[{key}]")), ("RANDOMKEY", &key), ("RANDOMKEY", &key)]);
}
