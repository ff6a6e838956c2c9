//! A manager of another cluster runs at the address of a dead manager.

use rushkv_manager::admin::{AdminReply, AdminRequest};

use crate::disk::MemoryDisk;
use crate::group::wait_for_voters;
use crate::harness::{Cluster, ManagerNode};

/// Returns a cluster of five managers in which the sole manager of another cluster has replaced the first.
fn create_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::create(seed, 5, 3, 1);
    wait_for_voters(&mut cluster, 5);
    cluster.managers[0] = Cluster::create(seed + 100, 1, 3, 1).managers.remove(0);
    cluster.run_for(2_000);
    cluster
}

#[test]
fn manager_of_another_cluster_is_down() {
    assert_eq!(create_cluster(1).fetch_status().managers[0].state, "down");
}

#[test]
fn empty_manager_joins_the_cluster_of_most_listed_managers() {
    for seed in 1..=10 {
        let mut cluster = create_cluster(seed);
        cluster.start_manager_with_disk(4, MemoryDisk::default());
        cluster.run_for(3_000);
        assert_eq!(cluster.fetch_status().managers[4].state, "follower", "seed {seed}");
    }
}

#[test]
fn empty_manager_of_a_new_cluster_ignores_a_group_that_it_does_not_list() {
    for is_removed in [false, true] {
        let mut cluster = Cluster::create(1, 4, 3, 1);
        let retired = (cluster.find_leader().unwrap() + 1) % 4;
        let address = format!("manager-{retired}");
        cluster.managers[retired] = ManagerNode::default();
        cluster.run_for(1_000);
        if is_removed {
            let reply = cluster.run_admin(&AdminRequest::Remove { server: address.clone() });
            assert!(matches!(reply, AdminReply::Done { .. }), "{reply:?}");
        }
        let expected_managers = cluster.fetch_status().managers;
        cluster.start_manager_with_list(retired, vec![address]);
        cluster.run_for(3_000);
        assert_eq!(cluster.fetch_status().managers, expected_managers);
        assert_eq!(cluster.managers[retired].manager.as_ref().unwrap().get_map().revision, 0);
    }
}
