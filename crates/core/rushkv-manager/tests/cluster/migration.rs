//! Opens the files of a sole manager in format 1.
//!
//! Both directories in `format1/` hold the same history: a placement of two partitions on four servers, an eviction, a
//! recovery and a drain. In `log` all of it is in log records; in `checkpoint` most of it is in the state file.

use std::fs;
use std::path::Path;

use rushkv_manager::admin::Counters;
use rushkv_types::{PartitionId, Version};

use crate::disk::MemoryDisk;
use crate::harness::Cluster;

fn read_disk(name: &str) -> MemoryDisk {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/format1").join(name);
    let files = fs::read_dir(directory).unwrap().map(|entry| {
        let entry = entry.unwrap();
        (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap())
    });
    MemoryDisk(files.collect::<std::collections::BTreeMap<_, _>>().into())
}

#[test]
fn state_of_format_1_opens_whole_and_is_rewritten() {
    for name in ["log", "checkpoint"] {
        let mut cluster = Cluster::start_nodes(1, 1, 4);
        // The servers only forward requests. A registration would change the state.
        cluster.servers.iter_mut().for_each(|server| server.member.incarnation = 1);
        cluster.start_manager_with_disk(0, read_disk(name));
        assert_eq!(cluster.managers[0].disk.0.borrow()["manager-state"][0], 3, "{name}");
        // Format 2 has the same encoding, and only lacks commands.
        if let Some(bytes) = cluster.managers[0].disk.0.borrow_mut().get_mut("manager-state") {
            bytes.truncate(bytes.len() - 4);
            bytes[0] = 2;
            bytes.extend(crc32c::crc32c(bytes).to_le_bytes());
        }
        cluster.start_manager(0);

        let status = cluster.fetch_status();
        assert_eq!(
            (&*status.cluster, status.revision, status.is_balance_paused),
            ("c7061b1b93322ba9", 13, true)
        );
        assert_eq!(status.counters, Counters { evictions: 1, failovers: 1, role_swaps: 0, copies: 0 });
        assert_eq!(
            (status.events.len(), status.servers.len(), &*status.servers[0].state),
            (13, 4, "draining")
        );
        let partitions = status.partitions.iter();
        let partitions: Vec<_> = partitions
            .map(|partition| {
                format!("{} {} {}", partition.epoch, partition.primary, partition.backups.join(" "))
            })
            .collect();
        assert_eq!(partitions, ["3 client-2 client-3", "3 client-1 client-3 client-0"]);
        assert_eq!(cluster.get_configuration(PartitionId(0)).committed.version, Version(10));
    }
}
