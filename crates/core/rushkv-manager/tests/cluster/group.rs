//! The manager group: creation, elections, and managers that return with old or empty disks.

use rushkv_manager::admin::{AdminReply, AdminRequest, RebuildOptions};
use rushkv_types::{Configuration, Duration, Epoch, Member, PartitionId};

use crate::disk::MemoryDisk;
use crate::harness::{Cluster, ManagerNode};

/// The epoch of every partition after the first rebuild.
const REBUILT_EPOCH: u64 = 2 << 30;

/// Commits a new epoch of partition 0, and returns it.
pub fn advance_epoch(cluster: &mut Cluster) -> Epoch {
    let configuration = cluster.servers[0].map.partitions[0].clone();
    let members: Vec<Member> = configuration.iter_members().collect();
    let primary = cluster.find_server(configuration.primary.store);
    assert!(cluster.run_proposal(primary, PartitionId(0), &members));
    cluster.servers[primary].map.partitions[0].epoch
}

pub fn wait_for_voters(cluster: &mut Cluster, expected_count: usize) {
    cluster.wait_until(5_000, "all managers vote", |cluster| {
        cluster.count_voters() == expected_count && cluster.find_leader().is_some()
    });
}

pub fn assert_error(reply: AdminReply, expected_text: &str) {
    assert!(matches!(&reply, AdminReply::Error { message } if message.contains(expected_text)), "{reply:?}");
}

#[test]
fn only_init_creates_a_cluster_and_only_once() {
    let mut cluster = Cluster::start_nodes(1, 3, 3);
    cluster.run_for(3_000);
    assert_eq!(cluster.find_leader(), None);
    assert_error(cluster.run_admin(&AdminRequest::Status), "not initialized");
    assert_error(
        cluster.run_admin(&AdminRequest::Init { partition_count: 0, server_count: 3 }),
        "partition_count is 0",
    );

    let mut cluster = Cluster::create(1, 3, 3, 8);
    let request = AdminRequest::Init { partition_count: 16, server_count: 3 };
    assert_error(cluster.run_admin(&request), "already exists");
    (0..3).for_each(|index| cluster.start_manager_with_disk(index, MemoryDisk::default()));
    cluster.run_for(2_000);
    assert_error(cluster.run_admin(&request), "running servers belong to cluster");
}

#[test]
fn group_survives_a_crashed_leader_and_a_whole_restart() {
    for manager_count in [1, 3, 5] {
        let mut cluster = Cluster::create(2, manager_count, 3, 8);
        for _ in 0..100 {
            advance_epoch(&mut cluster);
        }
        if manager_count > 1 {
            let leader = cluster.find_leader().unwrap();
            cluster.managers[leader].manager = None;
            cluster.wait_until(500, "a leader is elected", |cluster| cluster.find_leader().is_some());
        }
        let epoch = advance_epoch(&mut cluster);
        (0..manager_count).for_each(|index| cluster.start_manager(index));
        wait_for_voters(&mut cluster, manager_count);
        assert_eq!(cluster.get_configuration(PartitionId(0)).epoch, epoch);
    }
}

#[test]
fn leader_with_a_stalled_disk_steps_down() {
    let mut cluster = Cluster::create(3, 3, 3, 8);
    let leader = cluster.find_leader().unwrap();
    cluster.managers[leader].is_disk_stalled = true;
    advance_epoch(&mut cluster);
    cluster.wait_until(300, "the leader steps down", |cluster| cluster.find_leader() != Some(leader));

    cluster.managers[leader].is_disk_stalled = false;
    cluster.run_for(1_000);
    let idle_leader = cluster.find_leader().unwrap();
    cluster.managers[idle_leader].is_disk_stalled = true;
    cluster.wait_until(1_500, "the idle leader steps down", |cluster| {
        cluster.find_leader() != Some(idle_leader)
    });
}

#[test]
fn managers_with_slow_disks_keep_their_leader_and_elect_another() {
    for (seed, latency_ms) in [250, 400, 700].into_iter().cycle().take(12).enumerate() {
        let mut cluster = Cluster::create(seed as u64, [3, 5][seed % 2], 3, 8);
        let leader = cluster.find_leader().unwrap();
        cluster.managers.iter_mut().for_each(|node| node.disk_latency = Duration::from_millis(latency_ms));
        for _ in 0..5 {
            advance_epoch(&mut cluster);
            assert_eq!(cluster.find_leader(), Some(leader), "seed {seed}");
        }
        cluster.managers[leader].manager = None;
        cluster.wait_until(5_000, "a leader is elected", |cluster| cluster.find_leader().is_some());
        advance_epoch(&mut cluster);
    }
}

#[test]
fn leader_stays_while_each_sync_takes_1400_ms() {
    for seed in 0..6 {
        let mut cluster = Cluster::create(seed, 3, 3, 8);
        let leader = cluster.find_leader().unwrap();
        cluster.managers.iter_mut().for_each(|node| node.disk_latency = Duration::from_millis(1_400));
        for step in 0..300 {
            // Each registration appends an entry, so some entries wait for the sync of an earlier one.
            if step % 20 == 0 {
                cluster.restart_server(step % 3);
            }
            cluster.run_for(50);
            assert_eq!(cluster.find_leader(), Some(leader), "seed {seed}");
        }
    }
}

#[test]
fn leader_whose_majority_needs_a_stalled_disk_steps_down() {
    for seed in 0..10 {
        let mut cluster = Cluster::create(seed, 5, 3, 8);
        let leader = cluster.find_leader().unwrap();
        let [stalled, separated @ ..] = [1, 2, 3].map(|offset| (leader + offset) % 5);
        cluster.managers[stalled].is_disk_stalled = true;
        for index in separated {
            cluster.managers[leader].blocked_addresses.push(format!("manager-{index}"));
            cluster.managers[index].blocked_addresses.push(format!("manager-{leader}"));
        }
        let configuration = cluster.servers[0].map.partitions[0].clone();
        let members: Vec<Member> = configuration.iter_members().collect();
        let primary = cluster.find_server(configuration.primary.store);
        cluster.send_proposal(primary, PartitionId(0), &members);
        cluster.wait_until(6_000, "another manager leads", |cluster| {
            cluster.find_leader().is_some_and(|index| index != leader)
        });
        advance_epoch(&mut cluster);
    }
}

#[test]
fn leader_that_servers_cannot_reach_steps_down() {
    let mut cluster = Cluster::create(9, 3, 3, 8);
    let leader = cluster.find_leader().unwrap();
    cluster.managers[leader].is_cut_off_from_servers = true;
    advance_epoch(&mut cluster);
    assert_ne!(cluster.find_leader(), Some(leader));
}

#[test]
fn forwarded_frames_do_not_count_toward_the_reach_of_the_leader() {
    let mut cluster = Cluster::create(9, 3, 3, 8);
    let leader = cluster.find_leader().unwrap();
    cluster.managers[leader].is_cut_off_from_servers = true;
    for _ in 0..100 {
        (0..3).for_each(|server| cluster.send_registration_of_copy(server));
        cluster.run_for(50);
    }
    assert!(cluster.find_leader().is_some_and(|successor| successor != leader));
}

#[test]
fn old_disk_does_not_form_a_majority_with_a_lagging_manager() {
    let mut cluster = Cluster::create(4, 3, 3, 8);
    let leader = cluster.find_leader().unwrap();
    let (restored, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
    let old_disk = cluster.managers[restored].disk.clone();
    cluster.managers[lagging].is_isolated = true;
    let epoch = advance_epoch(&mut cluster);
    cluster.servers.iter_mut().for_each(|server| server.is_stopped = true);
    cluster.managers[leader].manager = None;
    cluster.managers[lagging].is_isolated = false;
    cluster.start_manager_with_disk(restored, old_disk);
    cluster.run_for(5_000);
    assert_eq!(cluster.find_leader(), None);
    cluster.start_manager(leader);
    wait_for_voters(&mut cluster, 3);
    assert_eq!(cluster.get_configuration(PartitionId(0)).epoch, epoch);
}

#[test]
fn empty_or_corrupt_manager_rejoins_and_a_new_address_replaces_a_dead_one() {
    let mut cluster = Cluster::create(5, 3, 3, 8);
    for index in 0..3 {
        if index == 0 {
            cluster.managers[index].disk.0.borrow_mut().get_mut("manager-state").unwrap()[9] ^= 1;
            cluster.start_manager(index);
        } else {
            cluster.start_manager_with_disk(index, MemoryDisk::default());
        }
        wait_for_voters(&mut cluster, 3);
        advance_epoch(&mut cluster);
    }
    let removal = AdminRequest::Remove { server: "manager-1".to_owned() };
    assert_error(cluster.run_admin(&removal), "is up");
    cluster.managers[1].manager = None;
    cluster.managers.push(ManagerNode::default());
    cluster.start_manager(3);
    wait_for_voters(&mut cluster, 3);
    cluster.run_for(1_000);
    assert!(matches!(cluster.run_admin(&removal), AdminReply::Done { .. }));
    // Servers reach a leader at the new address only through the other managers.
    while let Some(leader) = cluster.find_leader().filter(|leader| *leader != 3) {
        cluster.start_manager(leader);
        wait_for_voters(&mut cluster, 3);
    }
    advance_epoch(&mut cluster);
    assert_eq!(cluster.fetch_status().managers.len(), 3);
}

#[test]
fn operator_rebuilds_a_group_that_lost_its_majority() {
    let mut cluster = Cluster::create(6, 3, 3, 8);
    assert_error(
        cluster.run_admin(&AdminRequest::RecoverManagers(RebuildOptions::default())),
        "have a leader",
    );
    advance_epoch(&mut cluster);
    let configuration = cluster.get_configuration(PartitionId(0));
    let survivor = cluster.find_leader().unwrap();
    (1..3).for_each(|offset| cluster.start_manager_with_disk((survivor + offset) % 3, MemoryDisk::default()));
    cluster.run_for(3_000);
    assert_error(cluster.run_admin(&AdminRequest::Status), "no leader");
    assert!(matches!(
        cluster.run_admin(&AdminRequest::RecoverManagers(RebuildOptions::default())),
        AdminReply::Done { .. }
    ));
    wait_for_voters(&mut cluster, 3);
    assert_eq!(
        cluster.get_configuration(PartitionId(0)),
        Configuration { epoch: Epoch(REBUILT_EPOCH), ..configuration }
    );
    cluster.wait_until(5_000, "all servers have the rebuilt map", |cluster| {
        cluster.servers.iter().all(|server| server.map.partitions[0].epoch == Epoch(REBUILT_EPOCH))
    });
    assert_eq!(advance_epoch(&mut cluster), Epoch(REBUILT_EPOCH + 1));
}

#[test]
fn disk_from_before_a_rebuild_counts_as_an_empty_one() {
    let mut cluster = Cluster::create(6, 3, 3, 8);
    let old_disk = cluster.managers[0].disk.clone();
    (0..3).for_each(|index| cluster.start_manager_with_disk(index, MemoryDisk::default()));
    cluster.run_for(3_000);
    let reply = cluster.run_admin(&AdminRequest::RecoverManagers(RebuildOptions::default()));
    assert!(matches!(reply, AdminReply::Done { .. }), "{reply:?}");
    wait_for_voters(&mut cluster, 3);
    cluster.run_for(1_000);
    let epoch = advance_epoch(&mut cluster);
    cluster.start_manager_with_disk(0, old_disk);
    (1..3).for_each(|index| cluster.start_manager(index));
    wait_for_voters(&mut cluster, 3);
    assert_eq!(cluster.get_configuration(PartitionId(0)).epoch, epoch);
}

#[test]
fn operator_rebuilds_the_group_from_a_survivor_that_servers_do_not_list() {
    let mut cluster = Cluster::create(12, 3, 3, 8);
    cluster.managers.push(ManagerNode::default());
    cluster.start_manager(3);
    wait_for_voters(&mut cluster, 4);
    advance_epoch(&mut cluster);
    let configuration = cluster.get_configuration(PartitionId(0));
    cluster.run_for(100);
    (0..3).for_each(|index| cluster.start_manager_with_disk(index, MemoryDisk::default()));
    cluster.run_for(3_000);
    assert!(matches!(
        cluster.run_admin(&AdminRequest::RecoverManagers(RebuildOptions::default())),
        AdminReply::Done { .. }
    ));
    wait_for_voters(&mut cluster, 4);
    assert_eq!(
        cluster.get_configuration(PartitionId(0)),
        Configuration { epoch: Epoch(REBUILT_EPOCH), ..configuration }
    );
    assert_eq!(advance_epoch(&mut cluster), Epoch(REBUILT_EPOCH + 1));
}

#[test]
fn rebuild_of_a_large_cluster_fetches_one_map_and_moves_no_replica() {
    let mut cluster = Cluster::create(13, 3, 200, 16_384);
    let has_current_maps = |cluster: &mut Cluster| {
        let leader = cluster.find_leader().and_then(|index| cluster.managers[index].manager.as_ref());
        let revision = leader.map(|manager| manager.get_map().revision);
        cluster.servers.iter().all(|server| Some(server.map.revision) == revision)
    };
    cluster.wait_until(10_000, "all servers have the map", has_current_maps);
    (0..3).for_each(|index| cluster.start_manager_with_disk(index, MemoryDisk::default()));
    // The server that forwards the request has no map.
    cluster.restart_server(0);
    let reply = cluster.run_admin(&AdminRequest::RecoverManagers(RebuildOptions::default()));
    assert!(matches!(reply, AdminReply::Done { .. }), "{reply:?}");
    assert_eq!(cluster.surveyed_map_count, 1);
    cluster.wait_until(10_000, "all servers have the rebuilt map", has_current_maps);
    assert!(
        cluster.servers[1]
            .map
            .partitions
            .iter()
            .all(|configuration| configuration.epoch == Epoch(REBUILT_EPOCH))
    );
}

#[test]
fn sole_manager_with_an_old_disk_does_not_act_until_overridden() {
    let mut cluster = Cluster::create(7, 1, 3, 8);
    let old_disk = cluster.managers[0].disk.clone();
    let epoch = advance_epoch(&mut cluster);
    cluster.start_manager_with_disk(0, old_disk);
    cluster.run_for(2_000);
    assert_error(cluster.run_admin(&AdminRequest::Status), "lack changes that these servers have stored");
    assert!(matches!(
        cluster.run_admin(&AdminRequest::RecoverManagers(RebuildOptions::default())),
        AdminReply::Done { .. }
    ));
    assert!(cluster.get_configuration(PartitionId(0)).epoch > epoch);
}

#[test]
#[should_panic(expected = "most of --managers serve cluster")]
fn disk_of_another_cluster_at_the_same_address_is_refused() {
    let foreign_disk = Cluster::create(10, 3, 3, 8).managers.remove(0).disk;
    let mut cluster = Cluster::create(11, 3, 3, 8);
    cluster.start_manager_with_disk(0, foreign_disk);
    cluster.run_for(500);
}

#[test]
fn malformed_frames_are_dropped() {
    let mut cluster = Cluster::create(8, 3, 3, 8);
    for length in 0..2_000 {
        let mut frame = vec![1, length as u8 % 5];
        frame.extend((0..length % 90).map(|_| cluster.random.draw_below(4) as u8 * 0x55));
        let leader = cluster.find_leader().unwrap();
        cluster.send_frame(format!("manager-{leader}"), frame);
    }
    advance_epoch(&mut cluster);
}

/// Injects random faults with at most one old or empty disk at a time. The harness checks that no epoch ever
/// names two configurations.
fn run_random_faults(seed: u64) {
    let manager_count = [3, 5][seed as usize % 2];
    let mut cluster = Cluster::create(seed, manager_count, 3, 4);
    let mut old_disks = vec![MemoryDisk::default(); manager_count];
    let primary = cluster.list_members(PartitionId(0))[0];
    let members: Vec<Member> = cluster.get_configuration(PartitionId(0)).iter_members().collect();
    for _ in 0..6 {
        cluster.fault_percent = cluster.random.draw_below(3) * 5;
        let disk_victim = cluster.random.draw_below(manager_count as u64) as usize;
        let is_wiped = cluster.random.draw_chance(1, 3);
        let mut restored_disk =
            Some(if is_wiped { MemoryDisk::default() } else { old_disks[disk_victim].clone() });
        for _ in 0..12 {
            let index = cluster.random.draw_below(manager_count as u64) as usize;
            match cluster.random.draw_below(9) {
                0 => cluster.managers[index].manager = None,
                1 | 2 => cluster.start_manager(index),
                3 => cluster.managers[index].is_isolated ^= true,
                4 => cluster.managers[index].is_frozen ^= true,
                5 => cluster.managers[index].is_disk_stalled ^= true,
                6 => old_disks[index] = cluster.managers[index].disk.clone(),
                7 => restored_disk
                    .take()
                    .into_iter()
                    .for_each(|disk| cluster.start_manager_with_disk(disk_victim, disk)),
                _ => {}
            }
            for _ in 0..cluster.random.draw_below(40) {
                cluster.send_proposal(primary, PartitionId(0), &members);
                cluster.run_for(15);
            }
        }
        cluster.fault_percent = 0;
        for index in 0..manager_count {
            let node = &mut cluster.managers[index];
            (node.is_isolated, node.is_frozen, node.is_disk_stalled) = (false, false, false);
            if node.manager.is_none() {
                cluster.start_manager(index);
            }
        }
        cluster.run_for(1_500);
        wait_for_voters(&mut cluster, manager_count);
        advance_epoch(&mut cluster);
        cluster.run_for(200);
    }
}

#[test]
fn random_faults_never_lose_a_committed_configuration() {
    let read_variable = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first_seed = read_variable("RUSHKV_FIRST_SEED", 0);
    for seed in first_seed..first_seed + read_variable("RUSHKV_SEED_COUNT", 100) {
        println!("seed {seed}");
        run_random_faults(seed);
    }
}
